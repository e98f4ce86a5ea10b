//! The connections and lookups of one match. Each runs in a task of its own, so a slow backend delays
//! no other.

mod connection;
mod datagram;
mod destinations;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use understudy_protocol::codec::{DecodeError, decode_value, encode_value};
use understudy_protocol::destination::{Destination, FailureCause};
use understudy_protocol::gateway::{
    GatewayFrame, MAX_CONNECTION_COUNT, MAX_LOOKUP_COUNT, MatchFrame, RESERVED_LOOKUP_COUNT,
    RequestId, Target,
};
use understudy_protocol::program::Transport;

use self::connection::{Channel, Command, ConnectionHandle, QueueError};
use self::destinations::Destinations;
use crate::resources::Resources;

/// The frames that wait for the session. A task with a further one waits, and so stops reading.
const MAX_QUEUED_FRAME_COUNT: usize = 8;

/// The connections of one match: the open ones, and closed ones whose backends have not taken all data.
const MAX_TASK_COUNT: usize = 4 * MAX_CONNECTION_COUNT;

/// The aborted connections among them. Beyond it, the oldest is reset without the rest of its data.
const MAX_ABORTED_COUNT: usize = MAX_CONNECTION_COUNT;

/// The closed connections of one match that only wait for replies. A further one does not wait.
const MAX_REPLYING_COUNT: usize = MAX_CONNECTION_COUNT;

/// More than the buffers of the connections of one match can hold.
const MATCH_BUFFER_PERMIT_COUNT: usize = Semaphore::MAX_PERMITS;

/// The refusals that wait for the session. With this many, the relay takes no frame.
const MAX_REFUSAL_COUNT: usize = MAX_CONNECTION_COUNT;

/// A frame that the virtual kernel never sends. The session must end.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The frame cannot be decoded.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The frame has data beyond the window of its connection, or credits data that was not sent.
    #[error("the match exceeds the window of connection {}", .0.0)]
    WindowExceeded(RequestId),
    /// The frame opens a connection that is open.
    #[error("the match opens connection {} twice", .0.0)]
    DuplicateRequest(RequestId),
}

/// What the connections know of the session.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum SessionState {
    /// The match cannot have replaced this gateway before the deadline, if there is one.
    Running(Option<Instant>),
    Ended,
}

impl SessionState {
    fn allows_writes(&self) -> bool {
        !matches!(self, Self::Running(Some(deadline)) if *deadline <= Instant::now())
    }
}

/// What the tasks of one match share.
#[derive(Debug)]
struct Shared {
    destinations: Destinations,
    frames: mpsc::Sender<Vec<u8>>,
    resources: Arc<Resources>,
    session: watch::Sender<SessionState>,
    /// Cancelled to reset all connections at once.
    discarded: CancellationToken,
    /// Its missing permits are the buffer space that the match holds.
    buffer_permits: Arc<Semaphore>,
    reply_permits: Semaphore,
}

impl Shared {
    async fn wait_for_session(&self, condition: impl FnMut(&SessionState) -> bool) {
        let _ = self.session.subscribe().wait_for(condition).await;
    }

    fn reserve_buffer(&self, byte_count: usize) -> Option<[OwnedSemaphorePermit; 2]> {
        let byte_count = byte_count as u32;
        let held_bytes = MATCH_BUFFER_PERMIT_COUNT - self.buffer_permits.available_permits();
        let permit = self.resources.reserve_buffer(byte_count, held_bytes)?;
        Some([self.buffer_permits.clone().try_acquire_many_owned(byte_count).ok()?, permit])
    }

    /// Queues `frame` for the match. After the end of the session it is discarded.
    async fn send_frame(&self, frame: &GatewayFrame<'_>) {
        let _ = self.frames.send(encode_value(frame)).await;
    }

    async fn send_failure(&self, request: RequestId, cause: FailureCause) {
        self.resources.metrics.record_failure(cause);
        self.send_frame(&GatewayFrame::Failed(request, cause)).await;
    }
}

/// Serves the frames of one match. When it is dropped, each connection writes what it has received and
/// is reset, unless the program has closed it. If the write deadline has passed, all are reset at once.
#[derive(Debug)]
pub struct Relay {
    shared: Arc<Shared>,
    frames: mpsc::Receiver<Vec<u8>>,
    refusals: VecDeque<(RequestId, FailureCause)>,
    /// The connections that the match has not closed. Failed ones are removed when another is opened.
    connections: HashMap<RequestId, ConnectionHandle>,
    /// Oldest first. Flushed ones are removed when another is added.
    aborted_channels: VecDeque<Arc<Channel>>,
    task_permits: Arc<Semaphore>,
    lookup_permits: Arc<Semaphore>,
}

impl Drop for Relay {
    fn drop(&mut self) {
        if self.shared.session.borrow().allows_writes() {
            self.shared.session.send_replace(SessionState::Ended);
        } else {
            self.shared.discarded.cancel();
        }
    }
}

impl Relay {
    /// Creates the relay of a match that may reach `destinations`, and nothing else.
    pub fn new(destinations: Vec<Destination>, resources: Arc<Resources>) -> Self {
        let (sender, frames) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
        let lookup_count = MAX_LOOKUP_COUNT + destinations.len() * RESERVED_LOOKUP_COUNT;
        let shared = Shared {
            destinations: Destinations::new(destinations),
            frames: sender,
            resources,
            session: watch::Sender::new(SessionState::Running(None)),
            discarded: CancellationToken::new(),
            buffer_permits: Arc::new(Semaphore::new(MATCH_BUFFER_PERMIT_COUNT)),
            reply_permits: Semaphore::new(MAX_REPLYING_COUNT),
        };
        Self {
            shared: Arc::new(shared),
            aborted_channels: VecDeque::new(),
            lookup_permits: Arc::new(Semaphore::new(lookup_count)),
            frames,
            refusals: VecDeque::new(),
            connections: HashMap::new(),
            task_permits: Arc::new(Semaphore::new(MAX_TASK_COUNT)),
        }
    }

    /// Holds all writes to backends from `deadline` on. After that time the match may have replaced this
    /// gateway, so that a write could undo a later one.
    pub(crate) fn set_write_deadline(&self, deadline: Option<Instant>) {
        self.shared.session.send_if_modified(|state| {
            // Only a held write waits for a change, and every connection would wake.
            !std::mem::replace(state, SessionState::Running(deadline)).allows_writes()
        });
    }

    /// Resets the TCP connections that the program has not closed, without the rest of their data.
    pub(crate) fn reset_streams(&self) {
        let streams = self.connections.values().filter(|it| it.transport == Transport::Tcp);
        streams.for_each(|stream| stream.channel.discarded.cancel());
    }

    /// Returns whether [`Self::handle_frame`] may be called. Otherwise frames must be taken first.
    pub fn accepts_frames(&self) -> bool {
        self.refusals.len() < MAX_REFUSAL_COUNT
    }

    /// Returns whether the match has a TCP connection, which the end of its session would reset.
    pub fn has_streams(&self) -> bool {
        self.connections.values().any(|it| it.transport == Transport::Tcp && !it.has_ended())
    }

    /// Handles an encoded [`MatchFrame`]. It never waits, and needs a tokio runtime.
    pub fn handle_frame(&mut self, bytes: &[u8]) -> Result<(), FrameError> {
        match decode_value(bytes)? {
            MatchFrame::Connect(request, _) if self.connections.contains_key(&request) => {
                return Err(FrameError::DuplicateRequest(request));
            }
            MatchFrame::Connect(request, target) => {
                let result = self.open_connection(request, target);
                self.refuse_on_error(request, result);
            }
            MatchFrame::Resolve(request, destination_index) => {
                let result = self.start_lookup(request, destination_index);
                self.refuse_on_error(request, result);
            }
            MatchFrame::Data(request, payload) => self.queue_payload(request, payload)?,
            MatchFrame::Credit(request, byte_count) => {
                if self.connections.get(&request).is_some_and(|it| !it.add_credit(byte_count)) {
                    return Err(FrameError::WindowExceeded(request));
                }
            }
            MatchFrame::End(request) => {
                self.connections.get_mut(&request).map(ConnectionHandle::end_stream);
            }
            MatchFrame::Close(request) => {
                self.connections.remove(&request).inspect(|it| it.send_command(Command::Close));
            }
            MatchFrame::Abort(request) => self.abort_connection(request),
        }
        Ok(())
    }

    /// Returns the next encoded [`GatewayFrame`], if one is ready.
    pub fn take_frame(&mut self) -> Option<Vec<u8>> {
        // A refusal ends its connection, so it follows the frames that the connection has queued.
        self.frames.try_recv().ok().or_else(|| {
            let (request, cause) = self.refusals.pop_front()?;
            Some(encode_value(&GatewayFrame::Failed(request, cause)))
        })
    }

    /// Waits for the next encoded [`GatewayFrame`]. A cancelled call loses none.
    pub async fn receive_frame(&mut self) -> Vec<u8> {
        match self.take_frame() {
            Some(frame) => frame,
            None => self.frames.recv().await.expect("the relay holds a sender"),
        }
    }

    fn refuse_on_error(&mut self, request: RequestId, result: Result<(), FailureCause>) {
        if let Err(cause) = result {
            self.shared.resources.metrics.record_failure(cause);
            self.abort_connection(request);
            self.refusals.push_back((request, cause));
        }
    }

    fn abort_connection(&mut self, request: RequestId) {
        let Some(connection) = self.connections.remove(&request) else { return };
        self.aborted_channels.retain(|channel| !channel.is_flushed());
        self.aborted_channels.push_back(connection.channel.clone());
        if self.aborted_channels.len() > MAX_ABORTED_COUNT {
            self.aborted_channels.pop_front().inspect(|oldest| oldest.discarded.cancel());
        }
    }

    fn open_connection(&mut self, request: RequestId, target: Target) -> Result<(), FailureCause> {
        let task_permit = Arc::new(reserve_task(&self.task_permits)?);
        let connection_permit = self.shared.resources.reserve_connection(target.transport)?;
        self.connections.retain(|_, connection| !connection.has_ended());
        let (handle, endpoint) =
            connection::create_connection(request, target, &self.shared, &task_permit);
        self.connections.insert(request, handle);
        self.shared.resources.tasks.spawn(async move {
            endpoint.run_to_completion(task_permit).await;
            drop(connection_permit);
        });
        Ok(())
    }

    fn start_lookup(&self, request: RequestId, destination_index: u8) -> Result<(), FailureCause> {
        let (permit, shared) = (reserve_task(&self.lookup_permits)?, self.shared.clone());
        tokio::spawn(async move {
            let lookups = &shared.resources.lookups;
            match shared.destinations.resolve_destination(lookups, destination_index).await {
                Ok(addresses) => {
                    shared.send_frame(&GatewayFrame::Resolved(request, addresses)).await
                }
                Err(cause) => shared.send_failure(request, cause).await,
            }
            drop(permit);
        });
        Ok(())
    }

    fn queue_payload(&mut self, request: RequestId, payload: &[u8]) -> Result<(), FrameError> {
        // The match may not have heard yet that the connection has failed.
        let Some(connection) = self.connections.get(&request) else { return Ok(()) };
        match connection.queue_payload(&self.shared, payload) {
            Ok(()) => {}
            Err(QueueError::WindowExceeded) => return Err(FrameError::WindowExceeded(request)),
            Err(QueueError::BufferLimit) => {
                self.refuse_on_error(request, Err(FailureCause::BufferLimit));
            }
        }
        Ok(())
    }
}

fn reserve_task(permits: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, FailureCause> {
    permits.clone().try_acquire_owned().map_err(|_| FailureCause::ConnectionLimit)
}
