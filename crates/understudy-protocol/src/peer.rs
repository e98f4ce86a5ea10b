//! Datagrams between the replicas of a match. They may be lost, duplicated or reordered.
//!
//! A *follower* is a backup, or a candidate for backup. Its *leader* is the replica that seeded it.
//! A follower receives the log from that one leader for its whole life.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::ids::{AgentId, Epoch, OutputDigest, ReplicaId, Step};
use crate::records::HostIdentity;
use crate::time::HostTime;

/// The version of the messages between agents. It is part of the compatibility class.
pub const PEER_PROTOCOL_VERSION: u32 = 2;

/// The largest `fragment` of an [`Append`].
pub const MAX_LOG_FRAGMENT_BYTES: usize = 1_072;

/// The number of steps that [`Acknowledgement::recent_checks`] covers.
pub const RECENT_CHECK_COUNT: usize = 32;

/// Names the host that a datagram is for. Every agent can decrypt it, so one that is replayed to
/// another host would otherwise draw an authentic [`PeerBody::Gone`] for a live replica.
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

/// One message. A datagram holds one or more, each after a [`HostTag`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage<'a> {
    /// The sending replica.
    pub sender: ReplicaId,
    /// The receiving replica.
    pub receiver: ReplicaId,
    /// The epoch of the sender.
    pub epoch: Epoch,
    /// The content.
    #[serde(borrow)]
    pub body: PeerBody<'a>,
}

/// The content of a [`PeerMessage`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerBody<'a> {
    /// Leader to follower: log bytes and a lease request.
    Append(#[serde(borrow)] Append<'a>),
    /// Follower to leader: progress and a lease grant.
    Acknowledgement(Acknowledgement),
    /// Primary to backup: the current spare.
    Spare(Option<SpareLocation>),
    /// Member to member: the sender asks to be replaced.
    ReplaceMe {
        /// The host for the new backup, if the operator named one.
        target_host: Option<&'a str>,
        /// Whether the process of the sender makes no progress.
        is_stalled: bool,
    },
    /// Member to member: the sender acknowledges and commits nothing more in its epoch.
    Sealed,
    /// Primary to sealed backup: the sender will never send to players again in its epoch.
    LeaseReturned,
    /// The receiver is not the backup, the candidate or the primary of the sender, and never will be.
    Dismissed,
    /// The sender does not exist, or has lost its process.
    Gone,
    /// Primary to backup, once: how the epoch began.
    Report(Box<crate::records::ReconfigurationReport>),
}

/// A part of the log, which is a byte stream of records that each follow a 32-bit little-endian length.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append<'a> {
    /// The stream offset of `fragment`. Offset 0 is the first record after the snapshot.
    pub offset: u64,
    /// The bytes, which may be empty.
    #[serde(with = "serde_bytes")]
    pub fragment: &'a [u8],
    /// Whether the follower should answer before it has run the records.
    pub is_probe: bool,
    /// The latest step that is committed, and up to which the leader has verified the receiver.
    pub committed_step: Step,
    /// The lease that the leader asks for.
    pub lease: LeaseTerm,
}

/// An interval in which a follower promises not to send to players.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseTerm {
    /// The time of the request on the clock of the leader.
    pub requested_at: HostTime,
    /// The length of the interval.
    pub duration: Duration,
}

/// The state of a follower.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The length of the contiguous prefix of the log stream that has arrived.
    pub received_offset: u64,
    /// Whether a later part of the stream is known to have been sent.
    pub has_gap: bool,
    /// The latest step that has run.
    pub executed_step: Step,
    /// The running digest after `executed_step`.
    pub digest: OutputDigest,
    /// One byte of the running digest after each of the latest steps, at the index `step % 32`. It
    /// locates the first differing step.
    pub recent_checks: [u8; RECENT_CHECK_COUNT],
    /// The latest memory digest, and its step.
    pub memory_digest: Option<(Step, u64)>,
    /// The latest lease request, which is hereby granted.
    pub lease: LeaseTerm,
    /// The time between the arrival of that request and this message.
    pub response_delay: Duration,
    /// Whether the next record waits for file content.
    pub is_fetching_content: bool,
    /// Whether a thread of the follower has been preempted, which may explain unequal digests.
    pub was_preempted: bool,
    /// The agent and the staging state of the spare that the follower knows.
    pub known_spare: Option<(AgentId, bool)>,
}

/// The host that holds a spare.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpareLocation {
    /// The host.
    pub host: HostIdentity,
    /// Whether a complete staging pass has finished.
    pub is_staged: bool,
}
