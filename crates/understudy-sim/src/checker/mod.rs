//! The checks. They read the packets, the records of the arbiter and the state of the match
//! processes, and trust no replica's own account of what is committed.

mod claims;
mod damage;
mod exemptions;
mod lateness;
mod liveness;
mod members;
mod placement;
mod safety;

use understudy_protocol::ids::{Epoch, ReplicaId, Step};
use understudy_protocol::time::GuestTime;

pub(crate) use self::claims::classify_record;
use self::damage::Witness;
pub(crate) use self::exemptions::ImpairedPaths;
use crate::time::Time;

/// What a check establishes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// Two members of the current record have produced every byte that has been released.
    P1,
    /// An acknowledged input is applied exactly once.
    P2,
    /// Updates arrive in order, with no duplicate or gap.
    P3,
    /// At most one replica is authorised to send at any true time.
    P4,
    /// Output resumes within 3 s while a seal quorum can reach the arbiter and another host.
    P5,
    /// A commit quorum holds each step that is sent, so three or four members survive the failure of any two.
    P6,
    /// The fault of one follower among four members delays no tick.
    NoLateTick,
    /// A takeover has the next epoch and keeps the members, and any other change keeps the primary.
    OrderedEpochs,
    /// A process gets its records in order, with their file content, and no timer is passed.
    OrderedLog,
    /// A member disappears only through a fault, and a match is lost only through more than it tolerates.
    NoLoss,
    /// A session ends only with its match, at the request of its player, or if that stops reading.
    NoDisconnection,
    /// A close packet has the reason that two members have logged for the session.
    TrueCloseReason,
    /// Once the faults stop, every match has all its copies, with equal memory, and every input is
    /// acknowledged.
    Recovery,
    /// Once the faults stop, no replica remains that is not a member.
    NoLeak,
    /// No deadline stays in the past, and the rate of events is bounded.
    NoBusyLoop,
    /// No assertion fails.
    NoPanic,
    /// The members change only after a fault or a request.
    NoFalseReconfiguration,
    /// A migration hands over to no member whose memory already differed from the primary's at its request.
    VerifiedMigration,
    /// A damaged process never replaces two intact members that answer.
    MajorityWins,
    /// Once the faults stop, the members are in separate racks and zones if possible.
    Placement,
}

impl Property {
    pub(crate) fn create_violation(self, message: String) -> Violation {
        Violation { property: self, time: 0, message }
    }
}

/// A failed check.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{property:?} is violated at {:.6} s: {message}", *time as f64 / 1e9)]
pub struct Violation {
    /// The property.
    pub property: Property,
    /// The true time.
    pub time: Time,
    /// The evidence.
    pub message: String,
}

/// Returns a violation of `$property` from the enclosing function unless `$condition` holds.
macro_rules! check {
    ($condition:expr, $property:ident, $($argument:tt)*) => {
        if !$condition {
            return Err($crate::checker::Property::$property.create_violation(format!($($argument)*)));
        }
    };
}
use check;

#[derive(Debug, Default)]
pub(crate) struct MatchHistory {
    /// The console output that any host has written.
    console: Vec<u8>,
    /// The followers in the latest record of each epoch.
    epoch_followers: Vec<(Epoch, Vec<ReplicaId>)>,
    /// The primary in each record.
    epoch_primaries: Vec<(Epoch, ReplicaId)>,
    /// The `noise_hash` of the members when they last had the same, or of the last two that have committed a step.
    common_noise_hash: u64,
    /// The intact members that must outvote a damaged process.
    witnesses: Vec<Witness>,
    /// Whether the only fault so far has hit one of three followers.
    has_only_follower_fault: bool,
    /// The epoch and the slot of the latest sender.
    latest_sender: Option<(Epoch, usize)>,
    /// The latest step that a primary has given its process.
    sequenced_step: Step,
    committed_step: Step,
    committed_at: Time,
    /// The latest time at which a fault touched the match, or the conditions of P5 did not hold.
    excused_at: Time,
    /// When a vote first lacked a result, since the latest commit or fault of this match.
    vote_delayed_at: Option<Time>,
    /// The latest time at which such a vote has suspended P5.
    pub vote_awaited_at: Time,
    /// When the latest slow tick ends.
    pub slow_until: Time,
    /// Until when a member may lag because of that tick. A crash of the primary ends the tolerance.
    pub lag_tolerated_until: Time,
    /// Whether the match has recovered from all faults.
    is_settled: bool,
    /// Whether it has had all its copies after the faults, with a member that should move.
    pub was_crowded: bool,
    pub reconfiguration_count: u64,
    /// The time of the latest `Fault::DamageMemory`.
    pub damaged_at: Time,
    /// The true time and the clock sample of the first record.
    clock_origin: Option<(Time, GuestTime)>,
    /// The largest time by which a clock sample was behind the true time.
    pub clock_lag: Time,
    /// Whether any replica has been asked to abort the match.
    pub is_abort_requested: bool,
    /// Whether a player was sent the exit status.
    has_announced_exit: bool,
}

#[derive(Debug, Default)]
pub(crate) struct ReplicaHistory {
    /// Whether a fault has destroyed the replica.
    pub is_destroyed: bool,
    /// When the replica removed itself.
    completed_at: Option<Time>,
    /// When a record omitted this former member.
    omitted_at: Option<Time>,
    /// The step at which it first was the primary with a process that had drifted.
    drifted_primary_step: Option<Step>,
    pub has_exported_files: bool,
    /// The last step in its log when it last advanced.
    last_step: Step,
    pub is_abort_requested: bool,
    /// When the replica was first asked to migrate.
    pub first_migration_at: Option<Time>,
    /// The true time at which the lease from each follower ends, in each epoch.
    leases: Vec<((Epoch, ReplicaId), Time)>,
}

impl ReplicaHistory {
    /// Returns the time for which a former member has outlived its membership, if it has retired.
    pub fn get_retirement_delay(&self) -> Option<Time> {
        self.completed_at?.checked_sub(self.omitted_at?)
    }
}

#[derive(Debug, Default)]
pub(crate) struct PlayerHistory {
    /// The prefix of the update stream that any replica has sent.
    released_stream: Vec<u8>,
    /// The length of the prefix of the input stream that any replica has acknowledged.
    acknowledged_offset: u64,
    /// The length of the prefix of the update stream that the player has read.
    read_offset: usize,
    pub update_count: u32,
    tick: u32,
    /// The arrival of the latest update, or the start of the join.
    pub updated_at: Time,
    /// The longest time between two updates.
    pub longest_gap: Time,
    /// The number of inputs that had been sent when the faults stopped.
    input_count_at_calm: Option<u32>,
}

impl PlayerHistory {
    pub fn new(now: Time) -> Self {
        Self { updated_at: now, ..Self::default() }
    }
}
