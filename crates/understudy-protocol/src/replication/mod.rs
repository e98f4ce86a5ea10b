//! The messages and log entries of quorum replication. Messages may be lost, duplicated or reordered.
//! The module `quorum` of `understudy-core` describes the protocol.

mod configuration;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::configuration::{Configuration, DriftCounts, RecordState};
use crate::backlog::BacklogLimits;
use crate::ids::{Epoch, OutputDigest, ReplicaId, Revision, Step};
use crate::records::{HostIdentity, Member, ReconfigurationCause, ReconfigurationReport};
use crate::time::{GuestTime, HostTime};

/// The largest fragment of the log in one message.
pub const MAX_FRAGMENT_BYTES: usize = 1_024;

/// The end of a log entry. Two logs that contain one position are equal up to it. Of two logs, the
/// one with the greater end is adopted in a takeover.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryPosition {
    /// The epoch in which the entry was appended.
    pub epoch: Epoch,
    /// The stream offset after the entry, which serves as its index.
    pub offset: u64,
}

/// An entry of the log. In the stream it follows its length, as 32 little-endian bits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// The input of the next step.
    Record(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The same for a record that refers to a file. It counts as stored only on a host that has the file.
    FileRecord(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The result of the steps up to one.
    Digest(DigestEntry),
    /// The first entry of an epoch.
    Start {
        /// The epoch.
        epoch: Epoch,
        /// If present, the entry is also a retraction with this offset.
        retraction_offset: Option<u64>,
    },
    /// No digest entry between `offset` and this entry was released, or ever will be.
    Retraction {
        /// The end of the last digest entry that remains binding, or 0.
        offset: u64,
    },
}

/// The statement of a primary that its output up to `step` has `digest`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DigestEntry {
    /// The last step that `digest` covers.
    pub step: Step,
    /// The running output digest.
    pub digest: OutputDigest,
    /// The primary that appended the entry. No other replica releases it.
    pub author: ReplicaId,
    /// The follower that must reproduce `digest` before the release.
    pub verifier: ReplicaId,
}

/// One message between two replicas of a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message<'a> {
    /// The sending replica.
    pub sender: ReplicaId,
    /// The receiving replica.
    pub receiver: ReplicaId,
    /// The epoch of the sender.
    pub epoch: Epoch,
    /// The content.
    #[serde(borrow)]
    pub body: Body<'a>,
}

/// The content of a [`Message`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body<'a> {
    /// Primary to follower: log bytes, and a lease request.
    Append(#[serde(borrow)] Append<'a>),
    /// Primary to backup, once: log bytes that a later `Append` repeats. It need not wake the receiver.
    Preview(#[serde(borrow)] Fragment<'a>),
    /// Follower to primary: progress, and a lease grant.
    Acknowledgement(Report),
    /// The latest configuration that the sender knows. It also answers a message of another epoch.
    Configuration {
        /// The configuration.
        configuration: Box<Configuration>,
        /// Whether the sender is its primary, and has sealed the earlier epochs.
        is_sealed: bool,
        /// No primary of this epoch or an earlier one sends to players, or starts a generation.
        returned_epoch: Epoch,
    },
    /// Claimant to member: asks for `Sealed`.
    Seal,
    /// Member to claimant: the sender takes no further part in earlier epochs.
    Sealed(Box<SealReply>),
    /// Claimant to sealed member: asks for the log after the common prefix.
    Fetch {
        /// The last entry of the claimant that the receiver may have too.
        position: EntryPosition,
        /// The end of the bytes that the claimant has received.
        received_offset: u64,
    },
    /// Answers `Fetch`.
    Suffix {
        /// The last entry of the sender that the receiver may have too, or `None` if it is discarded.
        base: Option<EntryPosition>,
        /// Bytes after `base`.
        #[serde(borrow)]
        fragment: Fragment<'a>,
        /// Whether no further fragment answers the same request.
        is_last: bool,
    },
    /// Follower to follower: the opinion of the sender on the primary. It promises nothing.
    Poll {
        /// Present if the sender suspects the primary.
        priority: Option<ClaimPriority>,
        /// The end of the log of the sender, from which a successor can send its own without a seal reply.
        log_end: EntryPosition,
        /// Whether this answers a poll.
        is_answer: bool,
    },
    /// Primary to follower, repeatedly: asks the receiver to take over.
    HandOver(TakeoverCause),
    /// Follower to primary, repeatedly: asks to be removed from the members.
    Depart(Box<Departure>),
    /// Learner to primary: asks for the log. A former primary sends it once for each of its learners,
    /// and for each member whose host has failed.
    Offer {
        /// The learner.
        member: Box<Member>,
        /// The `sequence` of its latest report.
        sequence: u64,
        /// The time for which a former primary has had evidence that the host of `member` has failed.
        absence: Duration,
    },
    /// Answers `Offer`, or the `Depart` of a learner: the match does not need the receiver.
    Dismissed {
        /// The `sequence` of the offer, or 0.
        sequence: u64,
    },
    /// The sender does not exist. Its host answers for it.
    ReplicaNotFound,
    /// Primary to follower or learner: information on which replication does not depend.
    Notice(Notice),
}

/// The content of [`Body::Notice`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// Once: a change that the primary may not live to publish.
    Report(Box<ReconfigurationReport>),
    /// Repeatedly after the exit: a session that lacks its last updates still answers.
    SessionAnswered,
    /// Repeatedly: the least duration of the epoch before the reports of players cause a takeover.
    PlayerReportDelay(Duration),
    /// This host holds most pages of the match, and no replica.
    StagedPages(Box<HostIdentity>),
    /// Once: the match has no record, and never will.
    StartFailed,
    /// Once in each epoch after the first: the match has all its copies, or no host for a missing one.
    Settled,
}

/// A part of the log stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment<'a> {
    /// The stream offset of `bytes`.
    pub offset: u64,
    /// At most [`MAX_FRAGMENT_BYTES`], and possibly none.
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

/// The content of [`Body::Append`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append<'a> {
    /// Until the logs match: the last entry of the primary that the receiver may have too.
    pub base: Option<EntryPosition>,
    /// Whether `base` comes from a poll. It may then precede the common prefix, and counts only at the end of a log.
    pub is_base_presumed: bool,
    /// The log bytes.
    #[serde(borrow)]
    pub fragment: Fragment<'a>,
    /// The end of the latest digest entry that was released.
    pub released_offset: u64,
    /// The offset after which the primary retains the log. Followers do the same, for a successor.
    pub retained_offset: u64,
    /// The last step that the receiver runs at once. It runs released steps in batches.
    pub execution_limit: Step,
    /// What the primary has concluded about the process of the receiver.
    pub standing: Standing,
    /// When the receiver acknowledges.
    pub answer: AnswerMode,
    /// Whether the receiver must close the epoch, since the arbiter has lost the record.
    pub is_closing: bool,
    /// The lease that the primary asks for.
    pub lease: LeaseRequest,
    /// The clock of the match on the primary.
    pub clock: ClockSample,
}

/// What a primary has concluded about the process of a follower.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The [`ExecutionReport::snapshot_count`] for which the conclusions hold.
    pub snapshot_count: u32,
    /// The priority of the follower in a takeover.
    pub priority: ClaimPriority,
    /// Whether its state has matched that of a replica other than its source, or none was left.
    pub is_certified: bool,
}

/// The order in which followers claim, from last to first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClaimPriority {
    /// It has only the log.
    WithoutProcess,
    /// Its output has lost a vote, or a snapshot for it is under way. It runs no further step.
    Outvoted,
    /// Its memory differs, or it is a copy that is not certified.
    Unverified,
    /// It runs the log in batches.
    Lazy,
    /// It runs each step at once.
    Backup,
}

/// When a follower acknowledges an [`Append`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AnswerMode {
    /// Only if it lacks earlier bytes.
    Never,
    /// Once it has run `execution_limit`.
    AfterExecution,
    /// At once, and again once it has run `execution_limit`.
    Immediately,
}

/// An interval in which a follower lets no other primary send to players.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    /// The time of the request on the clock of the primary.
    pub requested_at: HostTime,
    /// The length of the interval.
    pub duration_microseconds: u32,
}

impl LeaseRequest {
    /// Returns the length of the interval.
    pub fn get_duration(self) -> Duration {
        Duration::from_micros(self.duration_microseconds.into())
    }
}

/// The clock of a match, from which a successor continues.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSample {
    /// The monotonic time that the match has reached. An idle match has no record with it.
    pub match_time: GuestTime,
    /// The lag of the wall clock of the match that its computation has caused.
    pub computation_lag_milliseconds: u16,
}

/// The content of [`Body::Acknowledgement`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// It increases with each report of the sender.
    pub sequence: u64,
    /// The latest lease request, which is hereby granted.
    pub lease: LeaseRequest,
    /// The time between the arrival of that request and this message.
    pub delay_microseconds: u32,
    /// The revision of the configuration of the sender.
    pub revision: Revision,
    /// Whether the sender has closed the epoch.
    pub is_closed: bool,
    /// The progress of its log.
    pub log: LogProgress,
    /// The start of the first record in its log whose file its host lacks.
    pub missing_file_offset: Option<u64>,
    /// The progress of its process.
    pub execution: ExecutionReport,
    /// The condition of its host.
    pub host: HostReport,
}

/// How much of the log of its primary a follower has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogProgress {
    /// The common prefix is unknown, and ends at this entry of the follower or earlier.
    Unmatched(EntryPosition),
    /// The log is a prefix of that of the primary.
    Matched {
        /// The length of the prefix.
        received_offset: u64,
        /// Whether later bytes are known to have been sent.
        has_gap: bool,
        /// Whether the bytes are only staged. They replace a conflicting suffix once they outrank it.
        is_staged: bool,
    },
}

/// What a replica has executed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionReport {
    /// The number of snapshots that the replica has loaded.
    pub snapshot_count: u32,
    /// The digest entries that it has confirmed as the verifier, or released as the author.
    pub attestations: Attestations,
    /// Its process, unless that has failed or was discarded.
    pub process: Option<ProcessReport>,
    /// Whether it knows that the exit of the program is released, so that it can record that.
    pub has_released_exit: bool,
}

/// The last digest entry that a replica has attested in each of the latest epochs in which it has
/// attested any, the latest first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestations([EntryPosition; 3]);

impl Attestations {
    /// Returns the last entry, or the default if there is none.
    pub fn get_latest(&self) -> EntryPosition {
        self.0[0]
    }

    /// Adds `position`, unless a later one is present.
    pub fn record_position(&mut self, position: EntryPosition) {
        if position.epoch > self.0[0].epoch {
            self.0.rotate_right(1);
            self.0[0] = position;
        }
        self.0[0] = self.0[0].max(position);
    }

    /// Returns whether the replica has attested neither the entry at `position` nor a later one of its epoch.
    pub fn is_denied(&self, position: EntryPosition) -> bool {
        self.0
            .iter()
            .find(|attested| attested.epoch <= position.epoch)
            .is_some_and(|attested| *attested < position)
    }
}

/// The state of a match process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessReport {
    /// The latest step that has run.
    pub step: Step,
    /// The number of further records that the process has been given.
    pub running_step_count: u32,
    /// The running output digest after `step`.
    pub digest: OutputDigest,
    /// The state of the program after `step`.
    pub program_state: ProgramState,
    /// The first step that was preempted at a point which no other process can reproduce.
    pub preempted_step: Option<Step>,
    /// The offset up to which its results have been compared with the digest entries.
    pub checked_offset: u64,
    /// The end of the last digest entry that the process has reproduced, whichever verifier it names.
    pub reproduced_offset: u64,
    /// The step of the latest memory digest, and the chained hash of all memory digests up to it.
    pub memory_digest: Option<(Step, u64)>,
    /// For a copy that is not certified: where the first whole scan of its memory ends.
    pub certification_position: Option<ScanPosition>,
    /// Whether it has been given records that a takeover has dropped. It can then take over, but not follow.
    pub is_ahead_of_log: bool,
}

/// Whether a program still runs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProgramState {
    /// It does.
    #[default]
    Running,
    /// It has exited by itself, or on request.
    Exited,
    /// A fault has ended it.
    Crashed,
}

/// The progress of the memory digests, which scan the memory cyclically.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScanPosition {
    /// The number of whole passes.
    pub pass_count: u64,
    /// The page at which the next digest starts.
    pub cursor: u64,
}

/// The condition of the host of a replica.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostReport {
    /// Whether the arbiter of the match has recently answered the host.
    pub is_arbiter_answering: bool,
    /// How busy its CPU is.
    pub cpu_pressure: CpuPressure,
    /// Whether the process has a step to run and cannot: it is stopped, or lacks a file.
    pub is_process_blocked: bool,
    /// The limits of the host, while it is short of memory for unacknowledged updates.
    pub backlog_limits: Option<BacklogLimits>,
}

/// What a slow primary gains by a hand-over to a host.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CpuPressure {
    /// Any slow primary gains.
    #[default]
    Low,
    /// Its own primaries are often late, so only a much slower one gains.
    Busy,
    /// It lacks CPU or has recently had a slow primary, so none gains.
    Overloaded,
}

/// The content of [`Body::Sealed`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealReply {
    /// The last entry of the sender.
    pub log_end: EntryPosition,
    /// The latest epoch in which it has granted a lease.
    pub granted_epoch: Epoch,
    /// The time until all its grants have expired.
    pub remaining_grant: Duration,
    /// No primary of this epoch or an earlier one sends to players again.
    pub returned_epoch: Epoch,
    /// What it has executed.
    pub execution: ExecutionReport,
    /// Whether its process had stalled when it was last the primary, and has finished no step since.
    pub is_process_stalled: bool,
}

/// Why a follower claims the next epoch.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum TakeoverCause {
    /// The failure detector has declared the host of the primary failed.
    HostFailed,
    /// The primary is silent on a live host.
    PrimarySilent,
    /// The primary no longer exists.
    PrimaryGone,
    /// Most players cannot hear or reach the primary.
    UnreachableForPlayers,
    /// The primary has no process that can continue the log.
    ProcessUnusable,
    /// The process of the primary does not finish a step.
    PrimaryStalled,
    /// The primary lacks CPU or loses packets.
    PrimarySlow,
    /// The primary has no commit quorum, and cannot change the members.
    QuorumUnavailable,
    /// The primary has lost a vote.
    Drift,
    /// The primary leaves its host.
    Departure,
    /// The follower must stop a frozen match.
    Stop,
}

impl From<TakeoverCause> for ReconfigurationCause {
    fn from(cause: TakeoverCause) -> Self {
        match cause {
            TakeoverCause::Drift => Self::Drift,
            TakeoverCause::Departure => Self::Migration,
            _ => Self::PrimaryLost,
        }
    }
}

impl Body<'_> {
    /// Returns whether it is one of the two messages that each commit takes.
    pub fn is_log_traffic(&self) -> bool {
        matches!(self, Self::Append(_) | Self::Acknowledgement(_))
    }
}

/// How a replica leaves its match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Departure {
    /// Once a new member takes its index in the record, on the named host if there is one. If that
    /// host has a later member, the two exchange their indexes instead.
    Migration(Option<String>),
    /// Once a new member replaces it, or without one if no host has capacity and two members remain.
    Drain,
    /// At once, if two members remain.
    Eviction,
    /// Like a migration to this host, which placement has chosen. It does not happen if it would separate
    /// the members less well, since only an operator may decide that.
    Relocation(String),
}

impl Departure {
    /// Returns the host that a migration or a relocation names.
    pub fn get_host_name(&self) -> Option<&str> {
        match self {
            Self::Migration(Some(name)) | Self::Relocation(name) => Some(name),
            Self::Migration(None) | Self::Drain | Self::Eviction => None,
        }
    }

    /// Returns whether the replica stays unless another takes its index.
    pub fn is_migration(&self) -> bool {
        matches!(self, Self::Migration(_) | Self::Relocation(_))
    }
}
