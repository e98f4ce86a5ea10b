//! The options, events and errors of a connection.

use std::fmt;
use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::player::message::InputDeadline;
use understudy_protocol::player::{CloseReason, MAX_MESSAGE_BYTES, Route};
use understudy_protocol::program::{ExitStatus, Port};

/// The settings of a connection.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ConnectOptions {
    /// The port to join. `None` selects the first port of the match.
    pub port: Option<Port>,
    /// The route that another connection to the match has learned. It saves a round trip.
    pub route: Option<Route>,
    /// The connection fails if the join is not accepted within this time.
    pub join_timeout: Duration,
    /// The connection fails if no primary is heard for this long. It should exceed the longest
    /// outage of the arbiter, during which a match may pause.
    pub silence_timeout: Duration,
}

impl Default for ConnectOptions {
    fn default() -> Self {
        Self {
            port: None,
            route: None,
            join_timeout: Duration::from_secs(30),
            silence_timeout: Duration::from_secs(15 * 60),
        }
    }
}

/// The reason why a connection cannot be created.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ConnectError {
    /// The token has no agent address.
    #[error("the connect token lists no agent address")]
    NoAgents,
    /// The token has no port.
    #[error("the connect token lists no port")]
    NoPorts,
    /// The requested port is not one of the match.
    #[error("the match does not have the port {0}")]
    UnknownPort(Port),
}

/// The reason why an input was not queued.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// Too many inputs are unacknowledged. The same input can be sent later.
    #[error("the send buffer is full of unacknowledged inputs")]
    BufferFull,
    /// The payload is longer than a datagram can be.
    #[error("the payload has {0} bytes; the limit is {MAX_MESSAGE_BYTES}")]
    TooLarge(usize),
    /// The payload for a TCP port is empty.
    #[error("the payload for a TCP port must not be empty")]
    EmptySegment,
    /// Only a TCP stream has an end.
    #[error("the inputs of a UDP port cannot be finished")]
    NotStream,
    /// The inputs were finished, or the connection is closing or closed.
    #[error("the connection accepts no more inputs")]
    Closed,
}

/// Why a connection is over.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DisconnectReason {
    /// The session ended, or the join was refused.
    Closed(CloseReason),
    /// No agent accepted or refused the join within `join_timeout`.
    JoinTimeout,
    /// No primary was heard within `silence_timeout`.
    SilenceTimeout,
    /// The primary sent an invalid frame.
    InvalidUpdate,
    /// The match has ended without closing this session, so its last updates may be missing.
    MatchEndedIncomplete(ExitStatus),
}

impl fmt::Display for DisconnectReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Closed(reason) => return reason.fmt(formatter),
            Self::MatchEndedIncomplete(status) => {
                let suffix = "its last updates may be missing";
                return write!(formatter, "the match ended: its program {status}; {suffix}");
            }
            Self::JoinTimeout => {
                "the join timed out: no agent is reachable, the match is paused, or the connect \
                 token belongs to another cluster"
            }
            Self::SilenceTimeout => "no packet arrived from the match within the silence timeout",
            Self::InvalidUpdate => "the match sent an invalid frame",
        })
    }
}

/// Something that has happened on a connection.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event<'a> {
    /// The join is committed. This precedes every update.
    Connected,
    /// The next datagram, or the next segment of the TCP stream.
    Update(&'a [u8]),
    /// The program has ended its direction of the TCP stream.
    UpdateEnd,
    /// The last event. It follows every update that has arrived.
    Disconnected(DisconnectReason),
}

/// What a data packet of a primary tells a relay about the time at which inputs must leave.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TimingSample {
    /// The epoch of the primary, whose clock `input_deadline` uses.
    pub epoch: Epoch,
    /// Absent if the program may read an input at any time.
    pub input_deadline: Option<InputDeadline>,
    /// The time since the latest input that the packet acknowledges was sent. It is at least a round trip.
    pub round_trip_time: Option<Duration>,
}

/// Counters of a connection.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Statistics {
    /// The packets that were sent.
    pub sent_packet_count: u64,
    /// The sent packets that repeated inputs in the same epoch.
    pub retransmitted_packet_count: u64,
    /// The authentic packets of the current epoch, at the time of their arrival.
    pub received_packet_count: u64,
    /// The authentic packets that were rejected because of their earlier epoch.
    pub stale_packet_count: u64,
}
