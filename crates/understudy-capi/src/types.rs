//! The values that cross the C ABI.

use understudy_client::{CloseReason, DisconnectReason, SendError};

/// The largest input or update, in bytes.
pub const UNDERSTUDY_MAX_MESSAGE_BYTES: usize = 65_507;
const _: () = assert!(UNDERSTUDY_MAX_MESSAGE_BYTES == understudy_client::MAX_MESSAGE_BYTES);

/// The outcome of a call. After a failure, `understudy_get_error_message` gives the cause.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UnderstudyResult {
    /// The call succeeded.
    Ok = 0,
    /// Too many inputs are unacknowledged. The same input can be sent later.
    BufferFull = 1,
    /// The connection accepts no more inputs.
    Closed = 2,
    /// A pointer is null, or a token, an option or a payload is invalid.
    InvalidArgument = 3,
    /// A socket operation failed.
    SocketError = 4,
}

impl From<SendError> for UnderstudyResult {
    fn from(error: SendError) -> Self {
        match error {
            SendError::BufferFull => Self::BufferFull,
            SendError::Closed => Self::Closed,
            SendError::TooLarge(_) | SendError::EmptySegment | SendError::NotStream => {
                Self::InvalidArgument
            }
        }
    }
}

/// The settings of a client. A field that is 0 has its default.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default)]
pub struct UnderstudyOptions {
    /// The UDP port to join. Without a UDP or a TCP port, the client joins the first of the match.
    pub udp_port: u16,
    /// The TCP port to join instead.
    pub tcp_port: u16,
    /// The time within which the join must be accepted. The default is 30 s.
    pub join_timeout_milliseconds: u32,
    /// The longest silence of the match. The default is 15 minutes.
    pub silence_timeout_milliseconds: u32,
}

/// The type of an event.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UnderstudyEventType {
    /// No event is waiting.
    None = 0,
    /// The join is committed. This precedes every update.
    Connected = 1,
    /// The next datagram, or the next segment of the TCP stream.
    Update = 2,
    /// The program has ended its direction of the TCP stream.
    UpdateEnd = 3,
    /// The last event.
    Disconnected = 4,
}

/// Why a connection is over.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UnderstudyReason {
    /// The event is not a disconnection.
    None = 0,
    /// The client called `understudy_close_client`.
    Left = 1,
    /// The program closed the TCP connection, or does not listen on the port.
    ClosedByProgram = 2,
    /// The program ended, and all its updates have arrived.
    MatchEnded = 3,
    /// Both replicas of the match are gone.
    MatchLost = 4,
    /// The client did not read its updates, or its inputs did not arrive.
    TooSlow = 5,
    /// The match received nothing from the client for too long.
    IdleTimeout = 6,
    /// One side sent an invalid frame.
    ProtocolViolation = 7,
    /// The session ended earlier, and the match no longer has the reason.
    UnknownSession = 8,
    /// The token had expired at the time of the join.
    TokenExpired = 9,
    /// The player already has as many sessions as its token permits.
    SessionLimit = 10,
    /// The match has the largest possible number of sessions.
    MatchFull = 11,
    /// The match has no such port.
    UnknownPort = 12,
    /// The join was neither accepted nor refused in time.
    JoinTimeout = 13,
    /// The match was silent for too long.
    SilenceTimeout = 14,
    /// The match ended without closing the session, so its last updates may be missing.
    MatchEndedIncomplete = 15,
}

impl From<&DisconnectReason> for UnderstudyReason {
    fn from(reason: &DisconnectReason) -> Self {
        let reason = match reason {
            DisconnectReason::Closed(reason) => reason,
            DisconnectReason::JoinTimeout => return Self::JoinTimeout,
            DisconnectReason::SilenceTimeout => return Self::SilenceTimeout,
            DisconnectReason::MatchEndedIncomplete(_) => return Self::MatchEndedIncomplete,
            DisconnectReason::InvalidUpdate => return Self::ProtocolViolation,
        };
        match reason {
            CloseReason::Left => Self::Left,
            CloseReason::ClosedByProgram => Self::ClosedByProgram,
            CloseReason::MatchEnded(_) => Self::MatchEnded,
            CloseReason::MatchLost => Self::MatchLost,
            CloseReason::TooSlow => Self::TooSlow,
            CloseReason::IdleTimeout => Self::IdleTimeout,
            CloseReason::ProtocolViolation => Self::ProtocolViolation,
            // Only a relay has sessions that can be replaced.
            CloseReason::UnknownSession | CloseReason::Replaced => Self::UnknownSession,
            CloseReason::TokenExpired => Self::TokenExpired,
            CloseReason::SessionLimit => Self::SessionLimit,
            CloseReason::MatchFull => Self::MatchFull,
            CloseReason::UnknownPort => Self::UnknownPort,
        }
    }
}

/// Something that has happened on a connection.
#[repr(C)]
#[derive(Debug, Clone, Copy)]
pub struct UnderstudyEvent {
    /// The type.
    pub event_type: UnderstudyEventType,
    /// Why the connection is over, in a disconnection.
    pub reason: UnderstudyReason,
    /// The payload of an update, or the reason of a disconnection as UTF-8 text without a
    /// terminator. It is valid until the next call with the same client.
    pub data: *const u8,
    /// The length of `data`.
    pub length: usize,
}

impl UnderstudyEvent {
    pub(crate) fn new(event_type: UnderstudyEventType, data: &[u8]) -> Self {
        Self { event_type, reason: UnderstudyReason::None, data: data.as_ptr(), length: data.len() }
    }
}

/// The state of a client.
#[repr(C)]
#[derive(Debug, Clone, Copy)]
pub struct UnderstudyStatus {
    /// The number of inputs that the program has read, on both replicas.
    pub acknowledged_input_count: u64,
    /// The latest epoch from which a packet has arrived. It increases with each failover.
    pub epoch: u64,
    /// The UDP socket, for `poll`. The client owns it.
    pub socket_descriptor: i32,
    /// The time until `understudy_poll_socket` is due, rounded up; -1 if the connection is over.
    pub timeout_milliseconds: i32,
}
