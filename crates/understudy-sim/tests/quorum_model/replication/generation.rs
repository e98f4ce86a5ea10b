//! An arbiter that loses or rolls back its data, and the generation that follows (rules 31 to 36).
//!
//! No replica uses the content of a stale record, so an empty and an old arbiter are the same state.
//! Revisions may repeat, since each claim also compares the identity.

use super::ending::store_end;
use super::mutation::Mutation;
use super::state::{Epoch, GENERATION_STRIDE, Phase, Record, State};
use super::{Action, Replication};
use crate::replica_set::ReplicaSet;
use crate::search::Emit;

impl Replication {
    /// Returns whether `replica` ignores all messages of `epoch` except appends (rule 32).
    pub(super) fn is_closed_against(&self, state: &State, replica: usize, epoch: usize) -> bool {
        let accepted_epoch = state.get_accepted_epoch(replica);
        state.replicas[replica].is_closed
            && epoch > accepted_epoch
            && state.epochs[epoch].get_generation() == state.epochs[accepted_epoch].get_generation()
    }

    /// Returns whether the primary of `epoch` still waits for the first write of its generation.
    pub(super) fn lacks_revision(&self, state: &State, epoch: usize) -> bool {
        state.is_rewrite_in_flight && epoch == usize::from(state.last_epoch)
    }

    pub(super) fn list_generation_changes(&self, state: &State, emit: &mut Emit<'_, Self>) {
        if state.data_loss_count > 0 {
            for (index, epoch) in state.list_epochs() {
                if epoch.phase == Phase::Active {
                    self.list_rewrites(state, index, emit);
                    self.list_closing_decisions(state, index, emit);
                }
                self.list_closing_messages(state, index, emit);
            }
        }
        if state.data_loss_count < self.max_data_loss_count {
            let mut next = *state;
            next.data_loss_count += 1;
            next.record = if self.has_mutation(Mutation::ClaimOnStaleRecord) {
                Record { members: state.earlier_members, ..Record::default() }
            } else {
                Record { is_stale: true, ..Record::default() }
            };
            next.claimed_members = ReplicaSet::EMPTY;
            next.is_rewrite_in_flight = false;
            emit(Action::LoseArbiterData, next);
        }
    }

    /// Rules 32 and 33, for the active primary of the epoch at `index`.
    fn list_closing_decisions(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        if !epoch.is_closing {
            if state.record.is_stale
                && !self.lacks_revision(state, index)
                && !epoch.is_waiting_for_leases()
            {
                let mut next = *state;
                next.epochs[index].is_closing = true;
                next.replicas[epoch.primary.get_first()].is_closed = true;
                emit(Action::StartClosing { epoch: index }, next);
            }
            return;
        }
        let closed_replicas = epoch.closed_replicas | epoch.primary;
        let is_closed = match self.mutation {
            Some(Mutation::AdvanceWithoutQuorum) => {
                (closed_replicas & epoch.members).get_count() >= 2
            }
            Some(Mutation::CloseOldMembersOnly) => {
                self.has_commit_quorum(closed_replicas, epoch.members)
            }
            _ => self.has_joint_quorum(closed_replicas, epoch),
        };
        if is_closed && state.last_epoch + 1 < self.max_epoch_count {
            for members in [epoch.members, epoch.proposed_members] {
                if !members.is_empty() {
                    let next = self.advance_generation(state, index, members);
                    emit(Action::AdvanceGeneration { epoch: index, members }, next);
                }
            }
        }
        let replicas = self.get_replicas();
        let rejecting_replicas =
            replicas.filter_replicas(|replica| state.get_accepted_epoch(replica) > index);
        if !self.has_joint_quorum(closed_replicas | (replicas - rejecting_replicas), epoch)
            && !self.has_mutation(Mutation::NeverAbandonClosing)
        {
            let mut next = *state;
            next.epochs[index].has_returned_leases = true;
            next.end_epoch(index);
            emit(Action::AbandonClosing { epoch: index }, next);
        }
    }

    fn advance_generation(&self, state: &State, index: usize, members: ReplicaSet) -> State {
        let Epoch { number, primary, log, mut final_steps, .. } = state.epochs[index];
        let increment =
            if self.has_mutation(Mutation::RewriteWithNextEpoch) { 1 } else { GENERATION_STRIDE };
        if self.has_mutation(Mutation::RewriteWithoutEnd) {
            final_steps = None;
        }
        let mut next = *state;
        next.epochs[index].has_returned_leases = self.has_mutation(Mutation::ReturnLeasesOnAdvance);
        let (number, phase) = (number + increment, Phase::Active);
        let epoch = Epoch { number, phase, primary, members, log, final_steps, ..Epoch::default() };
        let new_index = next.issue_epoch(epoch);
        self.accept_epoch(&mut next, primary.get_first(), new_index);
        self.append_entry(&mut next, new_index);
        next.is_rewrite_in_flight = true;
        next
    }

    /// The request to close and the return of leases stay deliverable after their sender has stopped.
    fn list_closing_messages(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        for replica in (self.get_replicas() - epoch.primary).list_replicas() {
            let is_outdated = self.rejects_appends(state, replica, index);
            if epoch.has_returned_leases && state.replicas[replica].is_closed && !is_outdated {
                let mut next = *state;
                self.accept_epoch(&mut next, replica, index);
                next.replicas[replica].is_closed = false;
                emit(Action::ReopenGeneration { replica, epoch: index }, next);
            }
            if epoch.is_closing
                && (!is_outdated || self.has_mutation(Mutation::CloseForEarlierEpoch))
            {
                let mut next = *state;
                self.accept_epoch(&mut next, replica, index);
                next.replicas[replica].is_closed = true;
                if epoch.phase == Phase::Active {
                    next.epochs[index].closed_replicas.insert_replica(replica);
                }
                emit(Action::CloseGeneration { replica, epoch: index }, next);
            }
        }
    }

    /// Rules 33 to 35.
    fn list_rewrites(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        let is_repeated = self.has_mutation(Mutation::RewriteUnderAnyIdentity)
            && state.record.is_stale
            && epoch.get_generation() > 0;
        if state.record.has_end || !(self.lacks_revision(state, index) || is_repeated) {
            return;
        }
        let mut next = *state;
        next.is_rewrite_in_flight = false;
        next.record = Record { epoch: index as u8, members: epoch.members, ..Record::default() };
        if let Some(final_steps) = epoch.final_steps {
            next = store_end(&next, final_steps);
        }
        emit(Action::RewriteRecord { epoch: index }, next);
    }
}
