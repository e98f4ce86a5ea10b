//! The protocol between players and agents. `docs/protocol.md` specifies it.
//!
//! Each direction of a session is a reliable byte stream of frames ([`stream`]). Encrypted packets
//! ([`packet`]) carry ranges of the streams and acknowledgements ([`message`]). Any agent answers
//! the question where a match runs ([`locate`]). The packets of many sessions can share a datagram
//! ([`bundle`]).

pub mod bundle;
pub mod locate;
pub mod message;
pub mod packet;
pub mod source;
pub mod stream;
pub mod tunnel;
mod wire;

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

pub use self::locate::{LocateAnswer, LocateRequest, decode_locate_request, encode_locate_reply};
use self::packet::PacketType;
use self::wire::Reader;
use crate::ids::{Epoch, MatchId};
use crate::program::ExitStatus;

/// The largest UDP payload that either side accepts. A sender stays within
/// [`crate::sink::BASE_PACKET_BYTES`] unless it knows that the path carries more.
pub const MAX_PACKET_BYTES: usize = 1400;

/// The largest input or update. It is the largest payload of a UDP datagram over IPv4.
pub const MAX_MESSAGE_BYTES: usize = 65_507;

/// Further joins are refused when a match has this many sessions.
pub const MAX_SESSION_COUNT: usize = 4096;

/// The longest reported silence that a backup counts as evidence against the primary.
pub const MAX_COUNTED_SILENCE: std::time::Duration = std::time::Duration::from_secs(15);

/// The offset of the match identifier in every client packet: 8 big-endian bytes, not encrypted.
pub const MATCH_ID_OFFSET: usize = 1;

/// The identifier of a session in packets. It is derived from the token and the client's salt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// The player addresses of the hosts that hold a match.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The configuration that these addresses belong to.
    pub epoch: Epoch,
    /// The host that sends updates.
    pub primary: SocketAddr,
    /// The host that takes over if the primary fails.
    pub backup: SocketAddr,
    /// The host that is likely to be the next backup.
    pub spare: Option<SocketAddr>,
}

/// Why an agent ended or refused a session. Recordings store the index of the variant.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseReason {
    /// The player asked to leave.
    Left,
    /// The program closed the TCP connection, or does not listen on the port.
    ClosedByProgram,
    /// The program ended.
    MatchEnded(ExitStatus),
    /// The replicas are gone, or the match continues from before updates that the player has received.
    MatchLost,
    /// The player did not read its updates, or its inputs did not arrive.
    TooSlow,
    /// The agent received nothing from the player for too long.
    IdleTimeout,
    /// The player sent an invalid frame.
    ProtocolViolation,
    /// The session ended earlier, and the agent no longer has the reason.
    UnknownSession,
    /// The token had expired at the time of the join.
    TokenExpired,
    /// The player already has as many sessions as its token permits.
    SessionLimit,
    /// The match has the largest possible number of sessions.
    MatchFull,
    /// The match has no such port.
    UnknownPort,
    /// A later session has the same [`source::SourceId`].
    Replaced,
}

impl fmt::Display for CloseReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::MatchEnded(status) => {
                return write!(formatter, "the match ended: its program {status}");
            }
            Self::Left => "the player left",
            Self::ClosedByProgram => "the program closed the connection",
            Self::MatchLost => "the match is lost: the replicas with its latest state are gone",
            Self::TooSlow => "the player did not read its updates, or its inputs did not arrive",
            Self::IdleTimeout => "the agent received no packet from the player before the timeout",
            Self::ProtocolViolation => "the player sent an invalid frame",
            Self::UnknownSession => "the match no longer has this session",
            Self::TokenExpired => "the connect token has expired",
            Self::SessionLimit => "the player has reached the session limit of its connect token",
            Self::MatchFull => "the match has reached its session limit",
            Self::UnknownPort => "the match does not have the requested port",
            Self::Replaced => "another relay has opened a session for the same client",
        })
    }
}

/// The part of an agent that handles a client packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PacketClass {
    /// The replica of the match on this host, if there is one.
    Session,
    /// [`decode_locate_request`].
    Locate,
}

/// Returns the match and the class of a client packet, without authenticating it.
pub fn classify_packet(packet: &[u8]) -> Option<(MatchId, PacketClass)> {
    let mut reader = Reader::new(packet);
    let class = match PacketType::from_byte(reader.read_byte()?)? {
        PacketType::ClientData | PacketType::Join => PacketClass::Session,
        PacketType::LocateRequest => PacketClass::Locate,
        _ => return None,
    };
    Some((MatchId(reader.read_integer(8)?), class))
}

/// Returns the session that a packet from an agent is addressed to, without authenticating it.
pub fn get_recipient_session(packet: &[u8]) -> Option<SessionId> {
    Reader::new(packet.get(1..)?).read_integer(8).map(SessionId)
}
