//! The member whose files and output are those of a forced stop (rules 42 and 43).
//!
//! - Only the first primary appends, so a log is a length. The `replication` model has conflicting logs.
//! - Only the final replica learns of the end. Another that does merely takes no further action.
//! - An isolated member reaches the arbiter and no other member. One that is not isolated seals before the
//!   timeout of the stop, if it is a seal quorum together with the others.

use crate::replica_set::ReplicaSet;
use crate::search::{Emit, Specification, Violation, assert_no_violation, assert_violation};

const MAX_MEMBER_COUNT: usize = 4;
const MAX_LOG_LENGTH: u8 = 1;
const MAX_EPOCH: u8 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mutation {
    /// Rule 42: a follower of four members names itself.
    NameFollower,
    /// Rule 42: a claimant that has not sealed names itself.
    NameClaimant,
    /// Rule 42: the final replica exports without running the rest of its log.
    ExportWithoutCatchUp,
    /// Rule 43: an isolated follower takes over.
    ClaimWithoutAnswer,
}

/// Whether a member can be isolated between a claim and its seal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Interruption {
    Never,
    /// The claimant then records the stop before any other claim.
    ClaimantRecords,
    AnyMemberRecords,
}

#[derive(Debug, Clone, Copy)]
struct ForcedStop {
    member_count: usize,
    interruption: Interruption,
    mutation: Option<Mutation>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Replica {
    epoch: u8,
    log_length: u8,
    executed_length: u8,
    has_completed: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; MAX_MEMBER_COUNT],
    /// The primary of each epoch, and whether it has sealed.
    primaries: [(usize, bool); MAX_EPOCH as usize + 1],
    last_epoch: u8,
    isolated_members: ReplicaSet,
    released_length: u8,
    final_replica: Option<usize>,
    exported_length: Option<u8>,
}

impl State {
    fn is_active_primary(&self, member: usize) -> bool {
        self.primaries[usize::from(self.replicas[member].epoch)] == (member, true)
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    AppendRecord,
    ReplicateLog { primary: usize, follower: usize },
    ReleaseLog { primary: usize },
    ExecuteLog { member: usize },
    Isolate { member: usize },
    ReadRecord { member: usize },
    StoreTakeover { claimant: usize },
    Seal { members: ReplicaSet },
    StoreStop { member: usize },
    ExportFiles,
}

impl ForcedStop {
    fn get_members(&self) -> ReplicaSet {
        ReplicaSet::from_count(self.member_count)
    }

    /// Returns the members that answer `member`, including itself.
    fn list_reachable_members(&self, state: &State, member: usize) -> ReplicaSet {
        let is_connected = |index| !state.isolated_members.contains_replica(index);
        self.get_members().filter_replicas(|other| {
            other == member
                || (is_connected(member)
                    && is_connected(other)
                    && !state.replicas[other].has_completed)
        })
    }

    fn is_seal_quorum_alone(&self) -> bool {
        ReplicaSet::from_replica(0).is_seal_quorum(self.get_members())
    }

    fn can_seal(&self, state: &State, member: usize) -> bool {
        self.list_reachable_members(state, member).is_seal_quorum(self.get_members())
    }

    /// Rule 42.
    fn choose_final_replica(&self, state: &State, member: usize) -> usize {
        let (epoch, replica) = (usize::from(state.last_epoch), state.replicas[member]);
        let (primary, _) = state.primaries[epoch];
        let has_all_steps =
            self.is_seal_quorum_alone() && replica.executed_length == replica.log_length;
        match self.mutation {
            _ if state.is_active_primary(member) || has_all_steps => member,
            Some(Mutation::NameFollower) if member != primary => member,
            _ if member != primary => primary,
            Some(Mutation::NameClaimant) => member,
            _ => state.primaries[epoch - 1].0,
        }
    }

    fn list_replication(&self, state: &State, primary: usize, emit: &mut Emit<'_, Self>) {
        let Replica { epoch, log_length, .. } = state.replicas[primary];
        if epoch == 0 && log_length < MAX_LOG_LENGTH {
            let mut next = *state;
            next.replicas[primary].log_length += 1;
            emit(Action::AppendRecord, next);
        }
        for follower in self.list_reachable_members(state, primary).list_replicas() {
            let mut next = *state;
            let replica = &mut next.replicas[follower];
            if replica.epoch <= epoch {
                (replica.epoch, replica.log_length) = (epoch, replica.log_length.max(log_length));
                emit(Action::ReplicateLog { primary, follower }, next);
            }
        }
        let holders = self.get_members().filter_replicas(|member| {
            state.replicas[member].epoch == epoch && state.replicas[member].log_length >= log_length
        });
        if holders.is_commit_quorum(self.get_members()) {
            let released_length = state.released_length.max(log_length);
            emit(Action::ReleaseLog { primary }, State { released_length, ..*state });
        }
    }

    fn list_seals(&self, state: &State, claimant: usize, emit: &mut Emit<'_, Self>) {
        let subsets = self.list_reachable_members(state, claimant).list_subsets();
        for members in subsets
            .filter(|it| it.contains_replica(claimant) && it.is_seal_quorum(self.get_members()))
        {
            let mut next = *state;
            for member in members.list_replicas() {
                let log_length =
                    next.replicas[claimant].log_length.max(state.replicas[member].log_length);
                (next.replicas[member].epoch, next.replicas[claimant].log_length) =
                    (state.last_epoch, log_length);
            }
            next.primaries[usize::from(state.last_epoch)].1 = true;
            emit(Action::Seal { members }, next);
        }
    }

    /// Lists the claims of a `member` that knows the record.
    fn list_claims(&self, state: &State, member: usize, emit: &mut Emit<'_, Self>) {
        let (primary, is_sealed) = state.primaries[usize::from(state.last_epoch)];
        let is_preceded = !is_sealed
            && (self.can_seal(state, primary)
                || (self.interruption == Interruption::ClaimantRecords && member != primary));
        if is_preceded {
            return;
        }
        let final_replica = Some(self.choose_final_replica(state, member));
        emit(Action::StoreStop { member }, State { final_replica, ..*state });
        // Rule 43.
        let may_claim =
            self.can_seal(state, member) || self.mutation == Some(Mutation::ClaimWithoutAnswer);
        if member != primary && state.last_epoch < MAX_EPOCH && may_claim {
            let mut next = State { last_epoch: state.last_epoch + 1, ..*state };
            next.primaries[usize::from(next.last_epoch)] = (member, false);
            next.replicas[member].epoch = next.last_epoch;
            emit(Action::StoreTakeover { claimant: member }, next);
        }
    }
}

impl Specification for ForcedStop {
    type State = State;
    type Action = Action;

    const VIOLATIONS: &[Violation] = &[Violation::WrongFinalStep];

    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        state.primaries[0] = (0, true);
        state
    }

    fn list_transitions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        let (latest_primary, is_sealed) = state.primaries[usize::from(state.last_epoch)];
        for member in (0..self.member_count).filter(|it| !state.replicas[*it].has_completed) {
            let replica = state.replicas[member];
            // No rule reads the progress of other processes.
            if self.is_seal_quorum_alone() || state.final_replica == Some(member) {
                let mut next = *state;
                next.replicas[member].executed_length = replica.log_length;
                emit(Action::ExecuteLog { member }, next);
            }
            if state.final_replica.is_none()
                && (is_sealed || self.interruption != Interruption::Never)
            {
                let mut next = *state;
                next.isolated_members.insert_replica(member);
                emit(Action::Isolate { member }, next);
            }
            let mut next = *state;
            next.replicas[member].epoch = state.last_epoch;
            next.replicas[member].has_completed = state.final_replica == Some(member);
            emit(Action::ReadRecord { member }, next);
            if state.is_active_primary(member) {
                self.list_replication(state, member, emit);
            } else if member == latest_primary {
                self.list_seals(state, member, emit);
            }
            if replica.epoch == state.last_epoch && state.final_replica.is_none() {
                self.list_claims(state, member, emit);
            }
        }
        let final_replica = state.final_replica.map(|member| state.replicas[member]);
        if let Some(replica) = final_replica.filter(|replica| replica.has_completed) {
            let length = match self.mutation {
                Some(Mutation::ExportWithoutCatchUp) => replica.executed_length,
                _ => replica.log_length,
            };
            emit(Action::ExportFiles, State { exported_length: Some(length), ..*state });
        }
    }

    fn has_violation(&self, state: &State, _: Violation) -> bool {
        state.exported_length.is_some_and(|length| length < state.released_length)
    }
}

const BASE: ForcedStop =
    ForcedStop { member_count: 4, interruption: Interruption::Never, mutation: None };
const INTERRUPTED: ForcedStop = ForcedStop { interruption: Interruption::ClaimantRecords, ..BASE };

#[test]
fn files_of_a_forced_stop_have_all_released_steps() {
    assert_no_violation(BASE);
    assert_no_violation(INTERRUPTED);
    for member_count in [2, 3] {
        assert_no_violation(ForcedStop {
            member_count,
            interruption: Interruption::AnyMemberRecords,
            ..BASE
        });
    }
}

#[test]
fn each_rule_of_a_forced_stop_is_necessary() {
    for (model, mutation) in [
        (BASE, Mutation::NameFollower),
        (INTERRUPTED, Mutation::NameClaimant),
        (BASE, Mutation::ExportWithoutCatchUp),
        (BASE, Mutation::ClaimWithoutAnswer),
    ] {
        assert_violation(
            ForcedStop { mutation: Some(mutation), ..model },
            Violation::WrongFinalStep,
        );
    }
}

/// The bound of rule 42: an isolated member cannot tell whether the claimant in the record has sealed.
#[test]
fn stop_after_an_interrupted_seal_can_lack_released_steps() {
    let model = ForcedStop { interruption: Interruption::AnyMemberRecords, ..BASE };
    assert_violation(model, Violation::WrongFinalStep);
}
