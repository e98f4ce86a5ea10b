//! The protocol between a match and its gateway, which holds the real sockets of its outbound
//! connections.
//!
//! A gateway joins a match as a player does, with [`create_gateway_claims`] on [`GATEWAY_PORT`]. Each update of
//! that session is one [`MatchFrame`] from the virtual kernel, and each input one [`GatewayFrame`], so
//! frames are delivered exactly once and only after their commit. Recordings store both kinds, so a new
//! variant goes last.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::destination::{Destination, FailureCause};
use crate::ids::AgentId;
use crate::player::packet::SessionIdentity;
use crate::player::{MAX_MESSAGE_BYTES, Route};
use crate::program::{Port, Transport};
use crate::records::StoredRecord;
use crate::time::WallTime;
use crate::token::{ConnectToken, TokenClaims};

/// The port that a gateway joins. No match can declare it.
pub const GATEWAY_PORT: Port = Port { transport: Transport::Tcp, number: 0 };

/// What the claims of all gateways share. The operator API issues no token with a session limit of 0.
pub const GATEWAY_CLAIMS: TokenClaims =
    TokenClaims { player_id: 0, expires_at: WallTime(u64::MAX), session_limit: 0 };

/// Returns the claims of `gateway`.
pub fn create_gateway_claims(gateway: AgentId) -> TokenClaims {
    TokenClaims { player_id: gateway.0, ..GATEWAY_CLAIMS }
}

impl TokenClaims {
    /// Returns the gateway that has these claims, or `None` for those of a player.
    pub fn get_gateway(&self) -> Option<AgentId> {
        Some(AgentId(self.player_id)).filter(|&gateway| *self == create_gateway_claims(gateway))
    }
}

impl SessionIdentity {
    /// Returns whether this is the session of a gateway.
    pub fn is_gateway(&self) -> bool {
        self.claims.get_gateway().is_some()
    }
}

/// The largest number of TCP connections and UDP flows of one match.
pub const MAX_CONNECTION_COUNT: usize = 512;

/// The largest number of unanswered name lookups of one match, apart from the reserved ones.
pub const MAX_LOOKUP_COUNT: usize = 256;

/// The unanswered lookups that each name may have, whatever the other names have.
pub const RESERVED_LOOKUP_COUNT: usize = 8;

/// The largest number of addresses of each family in the answer to a lookup. With the longest name, a
/// DNS response then fits in 512 bytes.
pub const MAX_ADDRESS_COUNT: usize = 8;

/// The sender of a connection stays within this many bytes of those that the receiver has credited.
pub const CONNECTION_WINDOW_BYTES: usize = 256 << 10;

/// Once a write has failed, the gateway forwards the receive queue of its socket without credit, up to
/// this many bytes. The program would otherwise learn of the failure only by reading.
pub const MAX_FINAL_BYTES: usize = 32 << 20;

/// A match sends a credit once it has consumed this many bytes.
pub const CREDIT_BYTES: usize = 16 << 10;

/// The uncredited bytes that a stream may send while the window of the session is full. A gateway credits as
/// many without delay.
pub const STREAM_RESERVE_BYTES: usize = 4 << 10;

/// The largest payload of a data frame, which then fits in one message of the session.
pub const MAX_PAYLOAD_BYTES: usize = MAX_MESSAGE_BYTES - 16;

/// Returns what a data frame with `payload` counts against the window. An empty datagram counts too.
pub fn get_charged_length(transport: Transport, payload: &[u8]) -> usize {
    const DATAGRAM_OVERHEAD_BYTES: usize = 64;
    payload.len() + if transport == Transport::Udp { DATAGRAM_OVERHEAD_BYTES } else { 0 }
}

/// Identifies a connection or a lookup within its match. The kernel assigns it, and never reuses it.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RequestId(pub u64);

/// What a connection leads to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// The kind of socket.
    pub transport: Transport,
    /// The index among the destinations of the match.
    pub destination_index: u8,
    /// The address that the program has chosen for that destination.
    pub address: SocketAddr,
}

/// A message from the virtual kernel to the gateway.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MatchFrame<'a> {
    /// Opens a TCP connection or a UDP flow. TCP data follows only [`GatewayFrame::Connected`], so an
    /// unanswered request can be repeated to the next gateway.
    Connect(RequestId, Target),
    /// A stream segment or a datagram.
    Data(RequestId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The program has shut down its sending direction.
    End(RequestId),
    /// The program has read this many more bytes of a stream.
    Credit(RequestId, u32),
    /// The program has closed the socket. The earlier data is still sent.
    Close(RequestId),
    /// Like [`Self::Close`], but the connection ends with a reset.
    Abort(RequestId),
    /// Looks up the name of the destination with this index.
    Resolve(RequestId, u8),
}

/// A message from the gateway to the virtual kernel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatewayFrame<'a> {
    /// The TCP connection is established.
    Connected(RequestId),
    /// A stream segment or a datagram.
    Data(RequestId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The backend has shut down its sending direction.
    End(RequestId),
    /// The socket has accepted this many more bytes, as [`get_charged_length`] counts them.
    Credit(RequestId, u32),
    /// The connection, the flow or the lookup is over.
    Failed(RequestId, FailureCause),
    /// The answer to [`MatchFrame::Resolve`].
    Resolved(RequestId, Vec<IpAddr>),
    /// Has no effect. Its acknowledgement proves that the match had not replaced the gateway.
    Probe,
    /// The number of bytes of a stream that the backend has acknowledged, or `None` once that covers all
    /// credited bytes. It precedes a credit for bytes that are still in the send queue of the socket.
    Acknowledged(RequestId, Option<u64>),
}

/// The request of a primary's agent that a gateway join its match.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Invitation {
    /// A token with the claims from [`create_gateway_claims`].
    pub token: ConnectToken,
    /// The hosts of the match, so that the join does not depend on the arbiter.
    pub route: Route,
    /// The only destinations that the match may reach.
    pub destinations: Vec<Destination>,
}

/// The answer to an [`Invitation`]: the join is committed, or has failed for this reason.
pub type InvitationReply = Result<(), String>;

/// The registration of a gateway. It expires unless the gateway renews it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayRecord {
    /// The run of the gateway.
    pub agent: AgentId,
    /// The TCP address at which it accepts invitations.
    pub address: SocketAddr,
}

impl StoredRecord for GatewayRecord {
    const KEY_PREFIX: &'static str = "gateways/";
}
