//! The framing of the datagrams between agents. Each holds one or more messages of [`crate::replication`],
//! each after a [`HostTag`].

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// The version of the messages between agents. It is part of the compatibility class.
pub const PEER_PROTOCOL_VERSION: u32 = 6;

/// Names the host that a datagram is for. Every agent can decrypt it, so one that is replayed to
/// another host would otherwise draw an authentic `Body::ReplicaNotFound` for a live replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostTag([u8; 8]);

impl HostTag {
    /// The tag of an answer, which goes to the source of a datagram and needs no answer itself.
    pub const ANSWER: Self = Self([0; 8]);

    /// Returns the tag of the host with `name`. It is the same after a restart of the agent.
    pub fn from_name(name: &str) -> Self {
        Self(XxHash3_64::oneshot(name.as_bytes()).to_le_bytes())
    }
}
