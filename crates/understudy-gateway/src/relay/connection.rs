//! What TCP connections and UDP flows share: the commands of the match, the windows, and the closing.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use understudy_network::send_queue::read_send_queue_length;
use understudy_protocol::destination::FailureCause;
use understudy_protocol::gateway::{
    CONNECTION_WINDOW_BYTES, GatewayFrame, RequestId, STREAM_RESERVE_BYTES, Target,
    get_charged_length,
};
use understudy_protocol::program::Transport;

use super::{SessionState, Shared, datagram, stream};

/// The time that a backend has to take the rest of the data once the session has ended.
pub(super) const LINGER_TIMEOUT: Duration = Duration::from_secs(300);

/// The time after which less than `STREAM_RESERVE_BYTES` is credited, so that `SIOCOUTQ` reaches 0.
const CREDIT_DELAY: Duration = Duration::from_millis(200);

/// The memory of a queued message beyond its payload.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// A queued segment that is shorter takes the next one too, so that small writes have no overhead.
const MAX_MERGED_BYTES: usize = 16 << 10;

/// A payload with its shares of the window, and of the buffers of the match and of the gateway.
#[derive(Debug)]
pub(super) struct Message {
    pub payload: Vec<u8>,
    permits: [OwnedSemaphorePermit; 3],
}

/// An instruction of the match.
#[derive(Debug)]
pub(super) enum Command {
    Write(Message),
    End,
    Close,
    Abort,
}

/// Why a payload is not queued.
pub(super) enum QueueError {
    WindowExceeded,
    BufferLimit,
}

/// What the relay and the task of a connection share.
#[derive(Debug)]
pub(super) struct Channel {
    /// The window bounds the writes in it, and each other command occurs at most once. It is absent once
    /// the task has ended.
    commands: Mutex<Option<VecDeque<Command>>>,
    command_added: Notify,
    /// The forwarded bytes of a stream that the match has not credited.
    pub unread_bytes: watch::Sender<usize>,
    /// Cancelled once the match has closed the connection, or its session has ended.
    pub closed: CancellationToken,
    /// Cancelled to reset the connection at once, whatever it has not delivered.
    pub discarded: CancellationToken,
    /// The task holds it until the backend has all data.
    task_permit: Weak<OwnedSemaphorePermit>,
}

impl Channel {
    fn lock_commands(&self) -> MutexGuard<'_, Option<VecDeque<Command>>> {
        self.commands.lock().expect("no code panics while it holds the lock")
    }

    /// Returns whether the backend has all data of a closed connection, or the connection has failed.
    pub fn is_flushed(&self) -> bool {
        self.task_permit.strong_count() == 0
    }
}

/// The relay's end of a connection. Dropping it aborts a connection that is not closed.
#[derive(Debug)]
pub(super) struct ConnectionHandle {
    pub transport: Transport,
    pub channel: Arc<Channel>,
    pub write_window: Arc<Semaphore>,
    has_sent_end: bool,
}

impl ConnectionHandle {
    pub fn has_ended(&self) -> bool {
        self.channel.lock_commands().is_none()
    }

    /// A connection that has failed ignores `command`.
    pub fn send_command(&self, command: Command) {
        if let Some(commands) = &mut *self.channel.lock_commands() {
            commands.push_back(command);
            self.channel.command_added.notify_one();
        }
    }

    pub fn end_stream(&mut self) {
        if !std::mem::replace(&mut self.has_sent_end, true) {
            self.send_command(Command::End);
        }
    }

    /// A connection that has failed ignores `payload`.
    pub fn queue_payload(&self, shared: &Shared, payload: &[u8]) -> Result<(), QueueError> {
        let Some(commands) = &mut *self.channel.lock_commands() else { return Ok(()) };
        let charged_length = get_charged_length(self.transport, payload) as u32;
        let window = (self.write_window.clone().try_acquire_many_owned(charged_length))
            .map_err(|_| QueueError::WindowExceeded)?;
        let reserve_permits = |byte_count| {
            let [match_buffer, buffer] =
                shared.reserve_buffer(byte_count).ok_or(QueueError::BufferLimit)?;
            Ok([window, match_buffer, buffer])
        };
        match commands.back_mut() {
            Some(Command::Write(last))
                if self.transport == Transport::Tcp && last.payload.len() < MAX_MERGED_BYTES =>
            {
                let permits = reserve_permits(payload.len())?;
                last.permits.iter_mut().zip(permits).for_each(|(held, permit)| held.merge(permit));
                last.payload.extend_from_slice(payload);
            }
            _ => {
                let permits = reserve_permits(payload.len() + MESSAGE_OVERHEAD_BYTES)?;
                commands.push_back(Command::Write(Message { payload: payload.to_vec(), permits }));
                self.channel.command_added.notify_one();
            }
        }
        Ok(())
    }

    /// Lets the connection read `byte_count` more bytes. Returns false if it has not forwarded as many.
    pub fn add_credit(&self, byte_count: u32) -> bool {
        self.channel.unread_bytes.send_if_modified(|unread_bytes| {
            let remainder = unread_bytes.checked_sub(byte_count as usize);
            remainder.map(|remainder| *unread_bytes = remainder).is_some()
        })
    }
}

impl Drop for ConnectionHandle {
    fn drop(&mut self) {
        self.send_command(Command::Abort);
        self.channel.closed.cancel();
    }
}

/// The part of the task's end of a connection that both directions use.
#[derive(Debug)]
pub(super) struct Endpoint {
    pub request: RequestId,
    pub target: Target,
    pub shared: Arc<Shared>,
    pub channel: Arc<Channel>,
    /// The bytes that the socket has accepted, and for which the match has no credit.
    uncredited_bytes: watch::Sender<usize>,
    /// All bytes that the socket has accepted, with those of a partly written message.
    written_bytes: AtomicU64,
}

impl Endpoint {
    /// Returns the address of the backend, if the match may reach it.
    pub async fn check_target(&self) -> Result<SocketAddr, FailureCause> {
        let Shared { destinations, resources, .. } = &*self.shared;
        let ip = destinations.check_target(&resources.lookups, &self.target).await?;
        Ok(SocketAddr::new(ip, self.target.address.port()))
    }

    pub async fn receive_command(&self) -> Command {
        loop {
            if let Some(command) =
                self.channel.lock_commands().as_mut().and_then(|it| it.pop_front())
            {
                return command;
            }
            self.channel.command_added.notified().await;
        }
    }

    /// Makes the non-blocking call `write` once the session allows it.
    pub async fn write_when_allowed(
        &self,
        write: impl FnOnce() -> io::Result<usize>,
    ) -> io::Result<Option<usize>> {
        self.shared.wait_for_session(SessionState::allows_writes).await;
        match write() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error),
            Ok(length) => {
                self.written_bytes.fetch_add(length as u64, Ordering::Relaxed);
                Ok(Some(length))
            }
        }
    }

    /// Records that the socket has accepted `message`, which frees its permits.
    pub fn finish_write(&self, message: Message) {
        let Message { payload, permits } = message;
        drop(permits);
        let charged_length = get_charged_length(self.target.transport, &payload);
        self.uncredited_bytes.send_modify(|byte_count| *byte_count += charged_length);
        self.shared.resources.metrics.sent_bytes.inc_by(payload.len() as u64);
    }

    /// Credits the finished writes, and reports those that are in the send queue of `stream`. It runs beside
    /// the writer, which a frozen match then does not delay.
    pub async fn send_credits(&self, stream: Option<&TcpStream>) -> Infallible {
        let mut receiver = self.uncredited_bytes.subscribe();
        let send_frames = async {
            let (mut credited_offset, mut reported_offset) = (0, None);
            loop {
                if reported_offset.is_none() {
                    let _ = receiver.wait_for(|&count| count > 0).await;
                }
                let _ = timeout(
                    CREDIT_DELAY,
                    receiver.wait_for(|&count| count >= STREAM_RESERVE_BYTES),
                )
                .await;
                let byte_count = self.uncredited_bytes.send_replace(0) as u32;
                credited_offset += u64::from(byte_count);
                let offset = (stream.map(|stream| self.read_acknowledged_offset(stream)))
                    .filter(|&offset| offset < credited_offset);
                if std::mem::replace(&mut reported_offset, offset) != offset {
                    self.shared.send_frame(&GatewayFrame::Acknowledged(self.request, offset)).await;
                }
                if byte_count > 0 {
                    self.shared.send_frame(&GatewayFrame::Credit(self.request, byte_count)).await;
                }
            }
        };
        self.channel.closed.run_until_cancelled(send_frames).await;
        std::future::pending().await
    }

    fn read_acknowledged_offset(&self, stream: &TcpStream) -> u64 {
        let queued_bytes = read_send_queue_length(stream).unwrap_or(0) as u64;
        self.written_bytes.load(Ordering::Relaxed).saturating_sub(queued_bytes)
    }

    /// Waits until the data that the backend has not taken must be discarded.
    pub async fn wait_for_discard(&self) {
        let wait_for_linger_timeout = async {
            self.shared.wait_for_session(|state| *state == SessionState::Ended).await;
            sleep(LINGER_TIMEOUT).await;
        };
        self.channel.discarded.run_until_cancelled(wait_for_linger_timeout).await;
    }

    pub async fn run_to_completion(self, task_permit: Arc<OwnedSemaphorePermit>) {
        let mut writer = WriterState {
            task_permit: Some(task_permit),
            byte_count: 0,
            last_write_at: Instant::now(),
            is_shut_down: false,
        };
        let result = match self.target.transport {
            Transport::Tcp => stream::relay_stream(&self, &mut writer).await,
            Transport::Udp => datagram::relay_datagrams(&self).await,
        };
        if let Err(cause) = result {
            tracing::debug!(address = %self.target.address, %cause, "a connection failed");
            self.shared.send_failure(self.request, cause).await;
        }
        *self.channel.lock_commands() = None;
    }
}

/// What the close of a TCP connection must know of its writes.
#[derive(Debug)]
pub(super) struct WriterState {
    pub task_permit: Option<Arc<OwnedSemaphorePermit>>,
    pub byte_count: u64,
    pub last_write_at: Instant,
    pub is_shut_down: bool,
}

pub(super) fn create_connection(
    request: RequestId,
    target: Target,
    shared: &Arc<Shared>,
    task_permit: &Arc<OwnedSemaphorePermit>,
) -> (ConnectionHandle, Endpoint) {
    let channel = Arc::new(Channel {
        commands: Mutex::new(Some(VecDeque::new())),
        command_added: Notify::new(),
        unread_bytes: watch::Sender::new(0),
        closed: CancellationToken::new(),
        discarded: shared.discarded.child_token(),
        task_permit: Arc::downgrade(task_permit),
    });
    let handle = ConnectionHandle {
        transport: target.transport,
        channel: channel.clone(),
        write_window: Arc::new(Semaphore::new(CONNECTION_WINDOW_BYTES)),
        has_sent_end: false,
    };
    let endpoint = Endpoint {
        request,
        target,
        shared: shared.clone(),
        channel,
        uncredited_bytes: watch::Sender::new(0),
        written_bytes: AtomicU64::new(0),
    };
    (handle, endpoint)
}
