//! Log commit, takeovers, membership, leases, ends and generations (rules 1 to 12, 24, 25, 27 to 36, 39).
//!
//! - A crash or a pause is a replica that takes no action. `progress` examines the crashes in each state.
//! - Appends and acknowledgements stay deliverable, which covers delay, loss, reordering and duplication.
//! - Sending a takeover claim changes no replica, and a claim with a stale revision changes no record. A
//!   takeover or hand-over is therefore one action of the arbiter, which is enabled for each member at any
//!   time. The reply is another action, which may follow later epochs or never occur.
//! - Leases take their worst case: a replica grants one as soon as it accepts an epoch, and the grant expires
//!   only when a rule waits for it. A commit does not test the lease, so the log depends on no clock.
//! - Entries are opaque. The `execution` model has their results.

mod ending;
mod generation;
mod large_tests;
mod log;
mod membership;
mod mutation;
mod progress;
mod properties;
mod state;
mod takeover;
mod tests;

use self::log::{Log, MAX_EPOCH_LENGTH};
use self::mutation::Mutation;
use self::state::{Epoch, Phase, Record, State};
use crate::replica_set::{MAX_REPLICA_COUNT, ReplicaSet, Symmetric};
use crate::search::{Emit, Specification, Violation};

/// The bounds and the features of one search.
#[derive(Debug, Clone, Copy, Hash)]
struct Replication {
    replica_count: usize,
    initial_member_count: usize,
    max_epoch_count: u8,
    /// The limit on entries other than start entries.
    max_entry_count: u8,
    max_change_count: u8,
    max_data_loss_count: u8,
    /// Whether members answer a seal at once, and the winner appends while it waits out their grants.
    defers_lease_wait: bool,
    has_lease_returns: bool,
    has_ends: bool,
    checks_progress: bool,
    mutation: Option<Mutation>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    AppendEntry { epoch: usize },
    AcknowledgeAppend { replica: usize, epoch: usize, length: u8 },
    ReleaseEntries { epoch: usize, length: u8 },
    RestartEmpty { replica: usize },
    StoreTakeover { claimant: usize, members: ReplicaSet },
    LearnEpoch { replica: usize, epoch: usize },
    LearnOwnEpoch { replica: usize, epoch: usize },
    AnswerSeal { replica: usize, epoch: usize },
    AdoptLog { epoch: usize },
    FinishLeaseWait { epoch: usize },
    ReturnLeases { epoch: usize },
    ProposeMembers { epoch: usize, members: ReplicaSet },
    StoreMembers { epoch: usize },
    FinishChange { epoch: usize },
    AppendExit { epoch: usize },
    StoreExit,
    ClaimStop { epoch: usize },
    StoreStop { epoch: usize },
    StoreStopOfFollower { replica: usize },
    LoseArbiterData,
    StartClosing { epoch: usize },
    CloseGeneration { replica: usize, epoch: usize },
    AbandonClosing { epoch: usize },
    ReopenGeneration { replica: usize, epoch: usize },
    AdvanceGeneration { epoch: usize, members: ReplicaSet },
    RewriteRecord { epoch: usize },
}

impl Replication {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_replicas(&self) -> ReplicaSet {
        ReplicaSet::from_count(self.replica_count)
    }

    fn get_commit_quorum_size(&self, members: ReplicaSet) -> usize {
        match (self.mutation, members.get_count()) {
            (Some(Mutation::CommitOnTwoOfThree), 3) | (Some(Mutation::CommitOnTwoOfFour), 4) => 2,
            _ => members.get_commit_quorum_size(),
        }
    }

    /// Returns true for an empty set of `members`, so that an absent proposal imposes nothing.
    fn has_commit_quorum(&self, replicas: ReplicaSet, members: ReplicaSet) -> bool {
        (replicas & members).get_count() >= self.get_commit_quorum_size(members)
    }

    /// Rule 12.
    fn has_joint_quorum(&self, replicas: ReplicaSet, epoch: &Epoch) -> bool {
        self.has_commit_quorum(replicas, epoch.members)
            && self.has_commit_quorum(replicas, epoch.proposed_members)
    }

    /// A seal quorum is a set that intersects each commit quorum.
    fn has_seal_quorum(&self, replicas: ReplicaSet, members: ReplicaSet) -> bool {
        !self.has_commit_quorum(members - replicas, members)
            || (self.has_mutation(Mutation::SealOneOfFour) && !(replicas & members).is_empty())
    }

    /// Rule 3.
    fn accept_epoch(&self, state: &mut State, replica: usize, epoch: usize) {
        if state.epochs[epoch].phase != Phase::Ended {
            state.epochs[epoch].grantors.insert_replica(replica);
        }
        if epoch <= state.get_accepted_epoch(replica) {
            return;
        }
        state.replicas[replica].accepted_epoch = epoch as u8;
        state.replicas[replica].is_closed = false;
        let accepted_epochs = (0..self.replica_count).map(|index| state.get_accepted_epoch(index));
        let lowest_epoch = accepted_epochs.min().unwrap_or(0);
        for earlier in 0..epoch {
            if state.epochs[earlier].primary.contains_replica(replica) {
                // Rule 32. The primary of a new generation returns nothing.
                state.epochs[earlier].has_returned_leases |= state.epochs[earlier].is_closing
                    && !state.epochs[epoch].primary.contains_replica(replica)
                    && !self.has_mutation(Mutation::KeepLeasesWhenDeposed);
                state.end_epoch(earlier);
            }
            // No replica accepts these messages any more, so states that differ in them are equivalent.
            if state.epochs[earlier].phase == Phase::Ended && earlier < lowest_epoch {
                state.epochs[earlier].log = Log::EMPTY;
                state.epochs[earlier].is_closing = false;
            }
        }
    }

    fn append_entry(&self, state: &mut State, epoch: usize) {
        let log = state.epochs[epoch].log.append_entry(epoch);
        state.epochs[epoch].log = log;
        state.replicas[state.epochs[epoch].primary.get_first()].log = log;
    }

    fn list_appends(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        let has_exited = state.exit_log.is_some_and(|exit_log| epoch.log.has_prefix(exit_log));
        if state.entry_count >= self.max_entry_count
            || epoch.log.count_entries(index) >= MAX_EPOCH_LENGTH
            || has_exited
        {
            return;
        }
        let mut next = *state;
        next.entry_count += 1;
        self.append_entry(&mut next, index);
        emit(Action::AppendEntry { epoch: index }, next);
        if self.has_ends && state.exit_log.is_none() {
            next.exit_log = Some(next.epochs[index].log);
            emit(Action::AppendExit { epoch: index }, next);
        }
    }

    fn rejects_appends(&self, state: &State, replica: usize, epoch: usize) -> bool {
        match self.mutation {
            Some(Mutation::AcceptEarlierEpoch) => false,
            Some(Mutation::IgnoreAppendsWhileClosed)
                if self.is_closed_against(state, replica, epoch) =>
            {
                true
            }
            _ => state.get_accepted_epoch(replica) > epoch,
        }
    }

    /// Rule 4.
    fn list_acknowledgements(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        for replica in (self.get_replicas() - epoch.primary).list_replicas() {
            if self.rejects_appends(state, replica, index) {
                continue;
            }
            for length in
                state.replicas[replica].acknowledged_lengths[index] + 1..=epoch.log.get_length()
            {
                let mut next = *state;
                self.accept_epoch(&mut next, replica, index);
                let (prefix, follower) =
                    (epoch.log.get_prefix(length), &mut next.replicas[replica]);
                if self.has_mutation(Mutation::MatchByIndex) {
                    follower.log = follower.log.extend_by_index(prefix);
                } else if !follower.log.has_prefix(prefix) {
                    follower.log = prefix;
                }
                if epoch.phase == Phase::Active {
                    follower.acknowledged_lengths[index] = length;
                }
                emit(Action::AcknowledgeAppend { replica, epoch: index, length }, next);
            }
        }
    }

    /// Rules 2, 10 and 12.
    fn list_releases(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        let mut min_length = epoch.committed_length + 1;
        if !self.has_mutation(Mutation::ReleaseBeforeStartEntry) {
            min_length = min_length.max(epoch.log.get_start_length(index));
        }
        for length in min_length..=epoch.log.get_length() {
            let holders = state.get_holders(index, length);
            let is_committed = match self.mutation {
                Some(Mutation::CommitOnOldMembers) => {
                    self.has_commit_quorum(holders, epoch.members)
                }
                Some(Mutation::CommitOnNewMembers) if !epoch.proposed_members.is_empty() => {
                    self.has_commit_quorum(holders, epoch.proposed_members)
                }
                _ => self.has_joint_quorum(holders, epoch),
            };
            if !is_committed {
                break;
            }
            let mut next = *state;
            next.epochs[index].committed_length = length;
            let prefix = epoch.log.get_prefix(length);
            if prefix.has_prefix(state.released) {
                next.released = prefix;
            } else if !state.released.has_prefix(prefix) {
                next.has_forked = true;
            }
            emit(Action::ReleaseEntries { epoch: index, length }, next);
        }
    }

    fn list_restarts(&self, state: &State, emit: &mut Emit<'_, Self>) {
        for replica in 0..self.replica_count {
            if !state.epochs[state.get_accepted_epoch(replica)].primary.contains_replica(replica) {
                let mut next = *state;
                next.replicas[replica].log = Log::EMPTY;
                next.replicas[replica].accepted_epoch = 0;
                emit(Action::RestartEmpty { replica }, next);
            }
        }
    }
}

impl Specification for Replication {
    type State = State;
    type Action = Action;

    const VIOLATIONS: &[Violation] = &[
        Violation::Fork,
        Violation::LostOutput,
        Violation::TwoSenders,
        Violation::WrongFinalStep,
        Violation::ReissuedEpoch,
        Violation::Unrecoverable,
        Violation::Stall,
        Violation::NeedlessLoss,
    ];

    fn create_initial_state(&self) -> State {
        let members = ReplicaSet::from_count(self.initial_member_count);
        let mut state =
            State { record: Record { members, ..Record::default() }, ..State::default() };
        state.epochs[0] = Epoch {
            phase: Phase::Active,
            primary: ReplicaSet::from_replica(0),
            members,
            grantors: ReplicaSet::from_count(MAX_REPLICA_COUNT),
            ..Epoch::default()
        };
        if self.has_mutation(Mutation::ClaimOnStaleRecord) {
            state.earlier_members = members;
        }
        state
    }

    fn list_transitions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        // The order of indexes is no longer that of the epochs.
        if self.has_violation(state, Violation::ReissuedEpoch) {
            return;
        }
        self.list_stored_changes(state, emit);
        self.list_ends(state, emit);
        self.list_generation_changes(state, emit);
        for (index, epoch) in state.list_epochs() {
            if epoch.phase == Phase::Active
                && (epoch.final_steps.is_none()
                    || self.has_mutation(Mutation::ResumeAfterStopClaim))
            {
                if !epoch.is_waiting_for_leases() {
                    self.list_releases(state, index, emit);
                }
                self.list_appends(state, index, emit);
                self.list_changes(state, index, emit);
            }
            if matches!(epoch.phase, Phase::Active | Phase::Ended) {
                self.list_acknowledgements(state, index, emit);
            }
        }
        self.list_takeovers(state, emit);
        if self.has_mutation(Mutation::ReuseIdentifier) {
            self.list_restarts(state, emit);
        }
    }

    fn has_violation(&self, state: &State, violation: Violation) -> bool {
        match violation {
            Violation::Fork => state.has_forked,
            Violation::LostOutput => properties::has_lost_output(state),
            Violation::TwoSenders => self.has_two_senders(state),
            Violation::WrongFinalStep => properties::has_wrong_final_step(state),
            Violation::ReissuedEpoch => properties::has_reissued_epoch(state),
            Violation::Unrecoverable => self.is_unrecoverable(state),
            Violation::Stall => self.checks_progress && self.can_stall(state),
            Violation::NeedlessLoss => self.checks_progress && self.can_record_needless_loss(state),
            Violation::DamagedOutput
            | Violation::FalseDamageReport
            | Violation::OmittedMatch
            | Violation::FalseRemoval => false,
        }
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        state.sort_replicas(self.replica_count);
        state
    }
}
