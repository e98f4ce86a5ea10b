//! What TCP connections and UDP flows share: the commands of the match, the windows, and the closing.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use understudy_protocol::gateway::{
    CONNECTION_WINDOW_BYTES, CREDIT_BYTES, GatewayFrame, RequestId, Target, get_charged_length,
};
use understudy_protocol::program::Transport;

use super::{Shared, datagram, stream};

/// The time that a backend has to take the rest of the data once the match has closed the connection.
const LINGER_TIMEOUT: Duration = Duration::from_secs(30);

/// The idle time after which less than `CREDIT_BYTES` is credited, so that `SIOCOUTQ` reaches 0.
const CREDIT_DELAY: Duration = Duration::from_millis(200);

/// An instruction of the match. If they end without [`Self::Close`], the connection is reset.
#[derive(Debug)]
pub(super) enum Command {
    /// A payload with its shares of the window and of the buffers of the gateway.
    Write(Vec<u8>, [OwnedSemaphorePermit; 2]),
    End,
    Close,
}

/// The relay's end of a connection.
#[derive(Debug)]
pub(super) struct ConnectionHandle {
    pub transport: Transport,
    /// The window bounds the writes in it, and each other command occurs at most once.
    commands: mpsc::UnboundedSender<Command>,
    write_window: Arc<Semaphore>,
    read_window: Arc<Semaphore>,
    has_sent_end: bool,
    _close_guard: DropGuard,
}

impl ConnectionHandle {
    pub fn has_ended(&self) -> bool {
        self.commands.is_closed()
    }

    /// A connection that has failed ignores `command`.
    pub fn send_command(&self, command: Command) {
        let _ = self.commands.send(command);
    }

    pub fn end_stream(&mut self) {
        if !std::mem::replace(&mut self.has_sent_end, true) {
            self.send_command(Command::End);
        }
    }

    pub fn reserve_window(&self, payload: &[u8]) -> Option<OwnedSemaphorePermit> {
        let byte_count = get_charged_length(self.transport, payload) as u32;
        self.write_window.clone().try_acquire_many_owned(byte_count).ok()
    }

    /// Lets the connection read `byte_count` more bytes. Returns false if that exceeds the window.
    pub fn add_credit(&self, byte_count: u32) -> bool {
        let is_valid =
            self.read_window.available_permits() + byte_count as usize <= CONNECTION_WINDOW_BYTES;
        if is_valid {
            self.read_window.add_permits(byte_count as usize);
        }
        is_valid
    }
}

/// The part of the task's end of a connection that both directions use.
#[derive(Debug)]
pub(super) struct Endpoint {
    pub request: RequestId,
    pub target: Target,
    pub shared: Arc<Shared>,
    /// One permit for each byte of a stream that the match has room for.
    pub read_window: Arc<Semaphore>,
    /// Cancelled once the match has closed the connection, or its session has ended.
    pub closed: CancellationToken,
}

/// The commands of a connection, with the credit for those that are done.
#[derive(Debug)]
pub(super) struct CommandQueue {
    commands: mpsc::UnboundedReceiver<Command>,
    uncredited_bytes: usize,
}

impl CommandQueue {
    /// Returns the next command. Meanwhile it credits the earlier ones.
    pub async fn receive_command(&mut self, endpoint: &Endpoint) -> Option<Command> {
        if self.uncredited_bytes > 0 {
            if self.uncredited_bytes < CREDIT_BYTES
                && let Ok(command) = timeout(CREDIT_DELAY, self.commands.recv()).await
            {
                return command;
            }
            let byte_count = std::mem::take(&mut self.uncredited_bytes) as u32;
            endpoint.shared.send_frame(&GatewayFrame::Credit(endpoint.request, byte_count)).await;
        }
        self.commands.recv().await
    }

    /// Records that the socket has accepted `payload`, which frees its `permits`.
    pub fn finish_write(
        &mut self,
        endpoint: &Endpoint,
        payload: &[u8],
        permits: [OwnedSemaphorePermit; 2],
    ) {
        drop(permits);
        self.uncredited_bytes += get_charged_length(endpoint.target.transport, payload);
        endpoint.shared.resources.metrics.sent_bytes.inc_by(payload.len() as u64);
    }
}

/// The task's end of a connection.
#[derive(Debug)]
pub(super) struct Connection {
    endpoint: Endpoint,
    queue: CommandQueue,
}

pub(super) fn create_connection(
    request: RequestId,
    target: Target,
    shared: &Arc<Shared>,
) -> (ConnectionHandle, Connection) {
    let (sender, commands) = mpsc::unbounded_channel();
    let read_window = Arc::new(Semaphore::new(CONNECTION_WINDOW_BYTES));
    let closed = CancellationToken::new();
    let handle = ConnectionHandle {
        transport: target.transport,
        commands: sender,
        write_window: Arc::new(Semaphore::new(CONNECTION_WINDOW_BYTES)),
        read_window: read_window.clone(),
        has_sent_end: false,
        _close_guard: closed.clone().drop_guard(),
    };
    let endpoint = Endpoint { request, target, shared: shared.clone(), read_window, closed };
    (handle, Connection { endpoint, queue: CommandQueue { commands, uncredited_bytes: 0 } })
}

impl Connection {
    pub async fn run_to_completion(self) {
        let Self { endpoint, mut queue } = self;
        let relay_data = async {
            match endpoint.target.transport {
                Transport::Tcp => stream::relay_stream(&endpoint, &mut queue).await,
                Transport::Udp => datagram::relay_datagrams(&endpoint, &mut queue).await,
            }
        };
        let wait_for_linger_timeout = async {
            endpoint.closed.cancelled().await;
            sleep(LINGER_TIMEOUT).await;
        };
        tokio::select! {
            result = relay_data => if let Err(cause) = result {
                tracing::debug!(address = %endpoint.target.address, %cause, "a connection failed");
                endpoint.shared.send_failure(endpoint.request, cause).await;
            },
            () = wait_for_linger_timeout => {}
        }
    }
}
