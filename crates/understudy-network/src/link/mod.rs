//! Framed, mutually authenticated TLS connections for seeding, staging and file content.

mod buffered_socket;
mod framing;
mod handshake;
mod listener;
mod monitor;
mod pool;
mod tls;

use std::io;
use std::time::Duration;

pub use framing::{IDLE_TIMEOUT, Link, MAX_FRAME_BYTES};
pub use listener::LinkListener;
pub use monitor::LinkMonitor;
pub use pool::LinkPool;
use serde::{Deserialize, Serialize};
pub use tls::{HOST_DNS_NAME, TlsError, TlsIdentity};
use understudy_protocol::codec::DecodeError;
use understudy_protocol::ids::AgentId;

use crate::traffic_class::TrafficClass;

/// The urgency of the traffic on a link. Each has its own connections and packet marks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// State that a frozen match waits for.
    Seeding,
    /// Background refresh of a spare.
    Staging,
}

impl Priority {
    fn get_traffic_class(self) -> TrafficClass {
        match self {
            Self::Seeding => TrafficClass::Seeding,
            Self::Staging => TrafficClass::Staging,
        }
    }
}

/// The reason why a link could not be opened or used.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// The connection or its TLS session failed.
    #[error("link I/O failed: {0}")]
    Io(#[from] io::Error),
    /// The peer closed the connection.
    #[error("the peer closed the link")]
    Closed,
    /// The peer made no progress.
    #[error("the peer made no progress for {0:?}")]
    TimedOut(Duration),
    /// A frame exceeds [`MAX_FRAME_BYTES`].
    #[error("a frame of {0} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes")]
    FrameTooLarge(usize),
    /// An earlier send failed or was cancelled within a frame.
    #[error("an earlier send on the link did not complete")]
    IncompleteSend,
    /// A frame is not the expected message.
    #[error("invalid message on the link: {0}")]
    Malformed(#[from] DecodeError),
    /// The peer runs an incompatible release.
    #[error("the peer has link protocol version {actual}; expected {expected}")]
    UnsupportedVersion {
        /// The version of this release.
        expected: u32,
        /// The version of the peer.
        actual: u32,
    },
    /// Another agent now listens at the address.
    #[error("agent {actual} answered; expected agent {expected}")]
    UnexpectedAgent {
        /// The agent that the link was opened to.
        expected: AgentId,
        /// The agent that answered.
        actual: AgentId,
    },
}

async fn run_with_timeout<T, E: Into<LinkError>>(
    timeout: Duration,
    operation: impl Future<Output = Result<T, E>>,
) -> Result<T, LinkError> {
    let result = tokio::time::timeout(timeout, operation).await;
    result.map_err(|_| LinkError::TimedOut(timeout))?.map_err(Into::into)
}
