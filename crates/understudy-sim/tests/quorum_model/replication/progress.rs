//! Progress: in each state any set of replicas crashes, one new host appears, and all other faults stop.
//!
//! Unless rule 30 then records a loss, the survivors must be able to resume or end the match. They may take
//! only the actions for which the protocol gives them a reason, and messages of crashed replicas are lost.

use super::mutation::Mutation;
use super::state::{Epoch, Phase, State};
use super::{Action, Replication};
use crate::replica_set::ReplicaSet;
use crate::search::{Recovery, Specification, can_complete};

/// One takeover or one generation, and one change of members, must suffice.
const RECOVERY_EPOCH_COUNT: u8 = 1;
const RECOVERY_CHANGE_COUNT: u8 = 1;

#[derive(Hash)]
struct Survivors {
    model: Replication,
    replicas: ReplicaSet,
}

impl Replication {
    fn list_survivor_sets(&self, state: &State) -> impl Iterator<Item = Survivors> {
        let model = Replication {
            replica_count: self.replica_count + 1,
            max_epoch_count: state.last_epoch + 1 + RECOVERY_EPOCH_COUNT,
            max_entry_count: 0,
            max_change_count: state.change_count + RECOVERY_CHANGE_COUNT,
            max_data_loss_count: 0,
            ..*self
        };
        let new_replica = ReplicaSet::from_replica(self.replica_count);
        self.get_replicas()
            .list_subsets()
            .map(move |set| Survivors { model, replicas: set | new_replica })
    }

    pub(super) fn can_stall(&self, state: &State) -> bool {
        self.list_survivor_sets(state).any(|survivors| {
            let must_resume = if state.record.is_stale {
                survivors.can_advance_generation(state)
            } else {
                !survivors.is_loss_recorded(state)
            };
            must_resume && !can_complete(&survivors, state)
        })
    }

    pub(super) fn can_record_needless_loss(&self, state: &State) -> bool {
        state.record.accepts_claims()
            && state.final_steps.is_none()
            && (self.list_survivor_sets(state)).any(|survivors| {
                survivors.is_loss_recorded(state) && can_complete(&survivors, state)
            })
    }
}

impl Survivors {
    /// Rule 30.
    fn is_loss_recorded(&self, state: &State) -> bool {
        let epoch = &state.epochs[state.get_record_epoch()];
        let mut answering_members = self.replicas;
        if self.has_live_primary(epoch) {
            if epoch.phase == Phase::Active
                && !self.model.has_mutation(Mutation::RecordLossWithActivePrimary)
            {
                return false;
            }
            answering_members = answering_members | epoch.sealed_members;
        }
        !self.model.has_seal_quorum(answering_members, state.record.members)
    }

    /// Returns whether a stale record must be replaced without an operator: a primary has a commit quorum,
    /// or no replica has crashed and no primary has resigned.
    fn can_advance_generation(&self, state: &State) -> bool {
        (self.replicas == self.model.get_replicas() && !self.model.has_lease_returns)
            || state.list_epochs().any(|(index, _)| self.can_commit(state, index))
    }

    fn has_live_primary(&self, epoch: &Epoch) -> bool {
        !(epoch.primary & self.replicas).is_empty()
    }

    fn can_commit(&self, state: &State, index: usize) -> bool {
        let epoch = &state.epochs[index];
        let followers =
            self.replicas.filter_replicas(|replica| state.get_accepted_epoch(replica) <= index);
        epoch.phase == Phase::Active
            && self.has_live_primary(epoch)
            && self.model.has_joint_quorum(followers, epoch)
    }

    /// Returns whether the record or a survivor can tell others of `epoch`.
    fn is_known(&self, state: &State, epoch: usize) -> bool {
        (!state.record.is_stale && state.get_record_epoch() == epoch)
            || self
                .replicas
                .list_replicas()
                .any(|replica| state.get_accepted_epoch(replica) == epoch)
    }

    /// A follower asks for the epoch if its primary is gone, and a primary if it cannot commit.
    fn asks_for_epoch(&self, state: &State, replica: usize) -> bool {
        let index = state.get_accepted_epoch(replica);
        if state.epochs[index].primary.contains_replica(replica) {
            !self.can_commit(state, index)
                && !self.model.has_mutation(Mutation::IgnoreRecordWhileFrozen)
        } else {
            !self.has_live_primary(&state.epochs[index])
        }
    }

    fn takes_action(&self, state: &State, action: Action) -> bool {
        let is_live = |replica| self.replicas.contains_replica(replica);
        let is_led = |epoch: usize| self.has_live_primary(&state.epochs[epoch]);
        match action {
            Action::ReleaseEntries { epoch, .. }
            | Action::AdoptLog { epoch }
            | Action::FinishLeaseWait { epoch }
            | Action::StoreMembers { epoch }
            | Action::FinishChange { epoch }
            | Action::StoreStop { epoch }
            | Action::StartClosing { epoch }
            | Action::AbandonClosing { epoch }
            | Action::AdvanceGeneration { epoch, .. }
            | Action::RewriteRecord { epoch } => is_led(epoch),
            Action::AcknowledgeAppend { replica, epoch, length } => {
                is_live(replica) && is_led(epoch) && length == state.epochs[epoch].log.get_length()
            }
            Action::AnswerSeal { replica, epoch } | Action::CloseGeneration { replica, epoch } => {
                is_live(replica) && is_led(epoch)
            }
            // The sender of the return is no longer known, so it counts as live only if all replicas are.
            Action::ReopenGeneration { .. } => self.replicas == self.model.get_replicas(),
            Action::LearnOwnEpoch { replica, epoch } => {
                is_live(replica) && self.is_known(state, epoch)
            }
            Action::LearnEpoch { replica, epoch } => {
                is_live(replica)
                    && self.is_known(state, epoch)
                    && self.asks_for_epoch(state, replica)
            }
            Action::StoreTakeover { claimant, .. } => {
                let epoch = state.get_record_epoch();
                is_live(claimant) && state.get_accepted_epoch(claimant) == epoch && !is_led(epoch)
            }
            Action::ProposeMembers { epoch, members } => {
                self.replicas.contains_set(members) && !self.can_commit(state, epoch)
            }
            Action::AppendEntry { .. }
            | Action::AppendExit { .. }
            | Action::StoreExit
            | Action::ClaimStop { .. }
            | Action::ReturnLeases { .. }
            | Action::RestartEmpty { .. }
            | Action::StoreStopOfFollower { .. }
            | Action::LoseArbiterData => false,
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
        let is_releasing = |(index, epoch): (usize, &Epoch)| {
            epoch.committed_length == epoch.log.get_length()
                && epoch.final_steps.is_none()
                && self.model.may_send(epoch)
                && self.can_commit(state, index)
        };
        state.final_steps.is_some()
            || (!state.record.is_stale && state.list_epochs().any(is_releasing))
    }
}
