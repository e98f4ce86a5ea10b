//! Changes of the members within an epoch (rules 11 and 12). A replica that is no member is a learner.

use super::mutation::Mutation;
use super::state::State;
use super::{Action, Replication};
use crate::replica_set::ReplicaSet;
use crate::search::Emit;

impl Replication {
    pub(super) fn list_stored_changes(&self, state: &State, emit: &mut Emit<'_, Self>) {
        if state.claimed_members.is_empty() {
            return;
        }
        let mut next = *state;
        if self.has_mutation(Mutation::CompareEpochOnly) {
            next.earlier_members = state.record.members;
        }
        next.record.members = std::mem::take(&mut next.claimed_members);
        let epoch = &mut next.epochs[state.get_record_epoch()];
        epoch.is_proposal_stored = !epoch.proposed_members.is_empty();
        emit(Action::StoreMembers { epoch: state.get_record_epoch() }, next);
    }

    /// Lists the actions of the active primary of the epoch at `index`.
    pub(super) fn list_changes(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        if epoch.proposed_members.is_empty() {
            self.list_proposals(state, index, emit);
        } else if epoch.is_proposal_stored || self.has_mutation(Mutation::AbandonChange) {
            let mut next = *state;
            if epoch.is_proposal_stored {
                next.epochs[index].members = epoch.proposed_members;
            }
            next.epochs[index].proposed_members = ReplicaSet::EMPTY;
            next.epochs[index].is_proposal_stored = false;
            emit(Action::FinishChange { epoch: index }, next);
        }
    }

    fn list_proposals(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        if state.change_count >= self.max_change_count
            || (epoch.is_waiting_for_leases()
                && !self.has_mutation(Mutation::ChangeDuringLeaseWait))
            || self.lacks_revision(state, index)
        {
            return;
        }
        let start_length = epoch.log.get_start_length(index);
        let required_length = match self.mutation {
            Some(Mutation::ChangeBeforeCatchUp) => start_length,
            Some(Mutation::ChangeBeforeStartEntry) => epoch.committed_length,
            _ => start_length.max(epoch.committed_length),
        };
        let holders = state.get_holders(index, required_length);
        if self.has_mutation(Mutation::RequireOldQuorumForChange)
            && !self.has_commit_quorum(holders, epoch.members)
        {
            return;
        }
        for members in self.get_replicas().list_subsets() {
            if members == epoch.members
                || !members.is_valid_member_set(epoch.primary.get_first())
                || !self.has_commit_quorum(holders, members)
            {
                continue;
            }
            let mut next = *state;
            next.change_count += 1;
            next.epochs[index].proposed_members = members;
            if self.has_current_revision(state, index) {
                next.claimed_members = members;
            }
            emit(Action::ProposeMembers { epoch: index, members }, next);
        }
    }

    /// Returns whether the arbiter would store a claim by the primary of `epoch`.
    pub(super) fn has_current_revision(&self, state: &State, epoch: usize) -> bool {
        state.record.accepts_claims()
            && state.get_record_epoch() == epoch
            && state.record.members == state.epochs[epoch].members
    }
}
