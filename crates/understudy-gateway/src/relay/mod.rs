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

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use understudy_protocol::codec::{DecodeError, decode_value, encode_value};
use understudy_protocol::destination::{Destination, FailureCause};
use understudy_protocol::gateway::{
    GatewayFrame, MAX_CONNECTION_COUNT, MAX_LOOKUP_COUNT, MatchFrame, RequestId, Target,
};
use understudy_protocol::program::Transport;

use self::connection::{Command, ConnectionHandle};
use self::destinations::Destinations;
use crate::resources::Resources;

/// The frames that wait for the session. A task with a further one waits, and so stops reading.
const MAX_QUEUED_FRAME_COUNT: usize = 8;

/// The tasks of one match: its lookups, its connections, and as many closed ones that still write.
const MAX_TASK_COUNT: usize = 2 * MAX_CONNECTION_COUNT + MAX_LOOKUP_COUNT;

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

/// What the tasks of one match share.
#[derive(Debug)]
struct Shared {
    destinations: Destinations,
    frames: mpsc::Sender<Vec<u8>>,
    resources: Arc<Resources>,
}

impl Shared {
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
/// is reset, unless the program has closed it.
#[derive(Debug)]
pub struct Relay {
    shared: Arc<Shared>,
    frames: mpsc::Receiver<Vec<u8>>,
    refusals: VecDeque<(RequestId, FailureCause)>,
    /// The connections that the match has not closed. Failed ones are removed when another is opened.
    connections: HashMap<RequestId, ConnectionHandle>,
    task_permits: Arc<Semaphore>,
}

impl Relay {
    /// Creates the relay of a match that may reach `destinations`, and nothing else.
    pub fn new(destinations: Vec<Destination>, resources: Arc<Resources>) -> Self {
        let (sender, frames) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
        let destinations = Destinations::new(destinations);
        Self {
            shared: Arc::new(Shared { destinations, frames: sender, resources }),
            frames,
            refusals: VecDeque::new(),
            connections: HashMap::new(),
            task_permits: Arc::new(Semaphore::new(MAX_TASK_COUNT)),
        }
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
            MatchFrame::Abort(request) => drop(self.connections.remove(&request)),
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
            self.connections.remove(&request);
            self.refusals.push_back((request, cause));
        }
    }

    fn reserve_task(&self) -> Result<OwnedSemaphorePermit, FailureCause> {
        self.task_permits.clone().try_acquire_owned().map_err(|_| FailureCause::ConnectionLimit)
    }

    fn open_connection(&mut self, request: RequestId, target: Target) -> Result<(), FailureCause> {
        let permits = (self.reserve_task()?, self.shared.resources.reserve_connection()?);
        self.connections.retain(|_, connection| !connection.has_ended());
        let (handle, connection) = connection::create_connection(request, target, &self.shared);
        self.connections.insert(request, handle);
        self.shared.resources.tasks.spawn(async move {
            connection.run_to_completion().await;
            drop(permits);
        });
        Ok(())
    }

    fn start_lookup(&self, request: RequestId, destination_index: u8) -> Result<(), FailureCause> {
        let (permit, shared) = (self.reserve_task()?, self.shared.clone());
        tokio::spawn(async move {
            match shared.destinations.resolve_destination(destination_index).await {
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
        let window =
            connection.reserve_window(payload).ok_or(FrameError::WindowExceeded(request))?;
        match self.shared.resources.reserve_buffer(payload) {
            Some(buffer) => {
                connection.send_command(Command::Write(payload.to_vec(), [window, buffer]));
            }
            None => self.refuse_on_error(request, Err(FailureCause::BufferLimit)),
        }
        Ok(())
    }
}
