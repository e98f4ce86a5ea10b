//! Datagrams between the replicas of a match. They may be lost, duplicated or reordered.
//!
//! A *follower* is a backup or a spare, and a *leader* is a member that sends it the log. The primary
//! leads both. The backup leads the spare too, while it prepares a takeover.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::backlog::BacklogLimits;
use crate::ids::{Epoch, OutputDigest, ReplicaId, Revision, Step};
use crate::records::{HostIdentity, ReconfigurationCause, ReconfigurationReport};
use crate::time::{GuestTime, HostTime};

/// The version of the messages between agents. It is part of the compatibility class.
pub const PEER_PROTOCOL_VERSION: u32 = 5;

/// The largest `fragment` of an [`Append`].
pub const MAX_LOG_FRAGMENT_BYTES: usize = 1_056;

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
    /// Primary to backup: what a takeover needs to know in advance.
    Configuration(Box<Configuration>),
    /// Leader to spare: the sender, on this host, is about to send records. The answer is an `Offer`.
    Follow(Box<HostIdentity>),
    /// Spare to member: the sender can follow from its position.
    Offer(Box<Offer>),
    /// Member to member: the sender asks to be replaced.
    ReplaceMe {
        /// The host for the new backup, if the operator named one.
        target_host: Option<&'a str>,
        /// Whether the process of the sender makes no progress.
        is_stalled: bool,
        /// Whether it still computes a step that the receiver has long finished.
        is_lagging: bool,
        /// Present if the sender is the member that has drifted: its delay before a replacement for drift.
        drift_backoff: Option<Duration>,
        /// The spare that a primary has prepared as the new backup.
        spare: Option<ReplicaId>,
    },
    /// Member to member: the sender acknowledges and commits nothing more in its epoch.
    Sealed,
    /// Primary to sealed backup: the sender will never send to players again in its epoch.
    LeaseReturned,
    /// In the epoch of the sender, the receiver is neither a member nor a spare that the sender needs.
    Dismissed,
    /// The sender does not exist, or has lost its process.
    Gone,
    /// Primary to backup, once: how the epoch began.
    Report(Box<ReconfigurationReport>),
    /// Leader to spare: no claim relies on a [`FollowerRole::Candidate`] that the sender has sent before
    /// this time of its clock.
    Release(HostTime),
    /// Primary to backup, once: log bytes that a later `Append` repeats. They run only in a takeover.
    Preview {
        /// The stream offset of `fragment`.
        offset: u64,
        /// The bytes.
        #[serde(with = "serde_bytes")]
        fragment: &'a [u8],
    },
    /// Backup to primary, once: a takeover was withdrawn after it had sent most pages to this host.
    PartialCopy(Box<HostIdentity>),
    /// Primary to backup, repeatedly after the exit: a session that lacks its last updates still answers.
    SessionAnswered,
}

/// A part of the log, which is a byte stream of records that each follow a 32-bit little-endian length.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append<'a> {
    /// The stream offset of `fragment`. Offset 0 is the first record of the match.
    pub offset: u64,
    /// The bytes, which may be empty.
    #[serde(with = "serde_bytes")]
    pub fragment: &'a [u8],
    /// Whether the follower should answer before it has run the records.
    pub is_probe: bool,
    /// What waits for the follower.
    pub urgency: AppendUrgency,
    /// The latest step that is committed, and up to which the leader has verified the receiver.
    pub committed_step: Step,
    /// The step after which the leader keeps the records for spares. A backup keeps the same ones.
    pub retained_step: Step,
    /// The step whose digest a drift vote needs.
    pub disputed_step: Option<Step>,
    /// What the receiver is to the leader.
    pub role: FollowerRole,
    /// The lease that the leader asks for.
    pub lease: LeaseTerm,
    /// The monotonic time that the match has reached on the leader. An idle match has no record with it.
    pub match_time: GuestTime,
    /// The lag of the wall clock of the match that its computation has caused.
    pub computation_lag_milliseconds: u16,
}

/// What waits for the records of an [`Append`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AppendUrgency {
    /// Nothing does, and the follower is far behind.
    Backlog,
    /// The commit does if the follower is the backup.
    #[default]
    Normal,
    /// The leader prepares a claim that names the follower.
    Reconfiguration,
}

/// What a follower is to its leader.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FollowerRole {
    /// It does not count for commit.
    Spare,
    /// The same, and the leader prefers another spare. The host may end the receiver to make room.
    SecondSpare,
    /// The leader may name the receiver in a claim. The receiver must therefore stay until it learns
    /// of a later epoch, or gets a later [`Self::Spare`] or [`PeerBody::Release`] from that leader.
    Candidate,
    /// The leader has sent a claim that names the receiver, and the other member may lack these records.
    /// The receiver drops them if it is a candidate of that member too.
    Nominee,
    /// The record of the epoch of the leader names it.
    Backup,
}

/// The end of a record in the log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The step of the record.
    pub step: Step,
    /// The stream offset after the record.
    pub offset: u64,
    /// A chained hash of all records up to this one. A takeover step and the next step of the old
    /// primary have one number and may have equal outputs, so only this hash tells them apart.
    pub digest: u64,
}

/// The state of a spare that looks for a leader, or that answers [`PeerBody::Follow`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The host of the spare.
    pub host: HostIdentity,
    /// The last record that its process was given, or `None` if its state may not follow from the log.
    pub position: Option<LogPosition>,
    /// Whether it accepts records from the receiver.
    pub is_attached: bool,
}

/// The state of an epoch that only its primary would know otherwise.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// It starts at 1 in each epoch, and grows with each change.
    pub version: u32,
    /// The revision of the record of the epoch, which the next claim expects.
    pub revision: Revision,
    /// The `cause` of that record.
    pub cause: ReconfigurationCause,
    /// The `drift_count` of that record.
    pub drift_count: u32,
    /// The `preemption_count` of that record.
    pub preemption_count: u32,
    /// The least duration of the epoch before the reports of players cause a takeover.
    pub player_report_delay: Duration,
    /// The remaining time in which a drift counts as a repeat of the latest one.
    pub drift_repeat_time: Duration,
    /// The best spare.
    pub spare: Option<SpareLocation>,
    /// The spare for a takeover that cannot use `spare`.
    pub second_spare: Option<Box<SpareLocation>>,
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
    /// The `digest` of the [`LogPosition`] of `executed_step`.
    pub log_digest: u64,
    /// One byte of the running digest after each of the latest steps, at the index `step % 32`. It
    /// locates the first differing step.
    pub recent_checks: [u8; RECENT_CHECK_COUNT],
    /// The `disputed_step` of the latest [`Append`] and the running digest after it, if a later step has run.
    pub disputed_digest: Option<(Step, OutputDigest)>,
    /// The step of the latest memory digest, and a chained hash of all memory digests up to it.
    pub memory_digest: Option<(Step, u64)>,
    /// The latest lease request, which is hereby granted.
    pub lease: LeaseTerm,
    /// The time between the arrival of that request and this message.
    pub response_delay: Duration,
    /// Whether the next record waits for file content.
    pub is_fetching_content: bool,
    /// Whether the next record waits for other followers of the host, as [`AppendUrgency::Backlog`] allows.
    pub is_queued: bool,
    /// Whether the follower knows that it cannot run the next record: its process hangs, or it has failed
    /// to fetch the content from this leader.
    pub is_blocked: bool,
    /// A lower bound on the CPU time that the process has used in its running step.
    pub step_cpu_milliseconds: u16,
    /// Whether the latest append of the other member had [`AppendUrgency::Reconfiguration`].
    pub has_competing_leader: bool,
    /// Whether the follower has decided to take over, and lacks an answer of the arbiter for its seal.
    pub is_awaiting_arbiter: bool,
    /// Whether a thread of the follower has been preempted, which may explain unequal digests.
    pub was_preempted: bool,
    /// Whether the runtime has ended `executed_step` before all threads had blocked.
    pub was_interrupted: bool,
    /// Whether the program of the follower has ended.
    pub has_exited: bool,
    /// Whether the follower has accepted [`FollowerRole::Candidate`] from this leader, or is its backup.
    pub is_candidate: bool,
    /// The `version` of the latest [`Configuration`] that has arrived, or 0.
    pub configuration_version: u32,
    /// The limits of the host of the follower, while it is short of memory for unacknowledged updates.
    pub backlog_limits: Option<BacklogLimits>,
}

/// A spare, as the primary describes it to its backup.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpareLocation {
    /// The host.
    pub host: HostIdentity,
    /// The replica that replays the log, or `None` if the host holds only pages.
    pub replica: Option<ReplicaId>,
    /// Whether it has caught up, or has been staged, and answers.
    pub is_ready: bool,
    /// Whether a snapshot for it would be small.
    pub has_most_pages: bool,
    /// What its creation has cost, if a migration needed it.
    pub cost: TransferCost,
}

/// What the snapshot for a new replica has cost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferCost {
    /// The bytes that were sent.
    pub byte_count: u64,
    /// The longest time between two commits that it caused.
    pub freeze: Duration,
}
