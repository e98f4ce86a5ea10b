//! Progress: in each state the failures that P6 covers occur, one new host appears, and all faults stop.
//!
//! The surviving members must then be able to release the step. Learners and removed members are gone.

use super::mutation::Mutation;
use super::properties::list_survivor_sets;
use super::state::{Replica, State};
use super::{Action, Execution};
use crate::replica_set::ReplicaSet;
use crate::search::{Recovery, Specification, can_complete};

#[derive(Hash)]
struct Survivors {
    model: Execution,
    replicas: ReplicaSet,
}

impl Execution {
    /// One takeover, one change of members and one digest entry must suffice.
    pub(super) fn can_stall(&self, state: &State) -> bool {
        let model = Execution {
            replica_count: self.replica_count + 1,
            max_epoch_count: state.last_epoch + 2,
            max_entry_count: state.entry_count + 1,
            max_change_count: state.change_count + 1,
            max_drift_count: 0,
            has_undecided_votes: true,
            ..*self
        };
        let new_replica = ReplicaSet::from_replica(self.replica_count);
        list_survivor_sets(state).any(|members| {
            !can_complete(&Survivors { model, replicas: members | new_replica }, state)
        })
    }
}

impl Survivors {
    fn get_live_members(&self, state: &State) -> ReplicaSet {
        state.members & self.replicas
    }

    /// Returns whether a further live replica has the process state of `replica`.
    fn is_matched(&self, state: &State, replica: usize) -> bool {
        let process = state.replicas[replica].process;
        let matching =
            self.replicas.filter_replicas(|other| state.replicas[other].process == process);
        process.is_some() && matching.get_count() >= 2
    }

    /// Rule 22. No vote overrules an adopted digest entry.
    fn is_outvoted(&self, state: &State, replica: usize) -> bool {
        let Replica { accepted_epoch, log, .. } = state.replicas[replica];
        let is_bound =
            log.list_binding_entries().any(|index| state.entries[index].epoch < accepted_epoch);
        if is_bound && !self.model.has_mutation(Mutation::OutvoteAdoptedDigest) {
            return false;
        }
        let digest = state.replicas[replica].get_digest();
        !self.is_matched(state, replica)
            && self.get_live_members(state).list_replicas().any(|other| {
                state.replicas[other].get_digest().is_some_and(|result| Some(result) != digest)
                    && self.is_matched(state, other)
            })
    }

    fn needs_takeover(&self, state: &State) -> bool {
        let primary = state.get_latest_primary();
        let leader = &state.replicas[primary];
        !self.replicas.contains_replica(primary)
            || leader.process.is_none()
            || (leader.get_digest().is_some()
                && (!state.has_reproduced(primary, leader.log) || self.is_outvoted(state, primary)))
    }

    fn takes_action(&self, state: &State, action: Action) -> bool {
        let is_live = |replica| self.replicas.contains_replica(replica);
        let is_leading = |primary| is_live(primary) && primary == state.get_latest_primary();
        let has_executed = |replica: usize| state.replicas[replica].get_digest().is_some();
        let has_commit_quorum = self.replicas.is_commit_quorum(state.members);
        match action {
            Action::AppendRecord { primary }
            | Action::ReleaseOutput { primary }
            | Action::StoreMembers { primary }
            | Action::FinishChange { primary } => is_leading(primary),
            Action::AcknowledgeLog { replica, primary }
            | Action::VoidEntry { primary, reporter: replica, .. } => {
                is_leading(primary) && is_live(replica)
            }
            Action::AppendDigest { primary, verifier } => {
                is_leading(primary)
                    && is_live(verifier)
                    && has_commit_quorum
                    && state.replicas[verifier].process == state.replicas[primary].process
            }
            Action::ExecuteStep { replica } => is_live(replica),
            Action::LoadCertifiedSnapshot { replica, source, certifier } => {
                [replica, source, certifier].into_iter().all(is_live) && has_executed(source)
            }
            Action::LoadUndecidedSnapshot { replica, primary } => {
                is_leading(primary)
                    && is_live(replica)
                    && has_executed(primary)
                    && !self.is_matched(state, primary)
                    && !self.is_outvoted(state, primary)
            }
            Action::ProposeMembers { primary, members } => {
                is_leading(primary) && self.replicas.contains_set(members) && !has_commit_quorum
            }
            Action::TakeOver { sealed_members, .. } => {
                sealed_members == self.get_live_members(state) && self.needs_takeover(state)
            }
            Action::Drift { .. }
            | Action::RetractEntries { .. }
            | Action::ReceiveAdoptedEntries { .. } => false,
        }
    }
}

impl Recovery for Survivors {
    type State = State;

    fn list_successors(&self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        self.model.list_transitions(state, &mut |action, next| {
            if self.takes_action(state, action) {
                successors.push(next);
            }
        });
        successors
    }

    fn is_complete(&self, state: &State) -> bool {
        self.replicas.contains_replica(state.get_latest_primary())
            && self.replicas.is_commit_quorum(state.members)
            && state.epochs[usize::from(state.last_epoch)].released_entry.is_some()
    }
}
