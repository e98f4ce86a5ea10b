//! Takeovers, hand-overs and the return of leases (rules 6 to 10, 24 and 25).

use super::log::Log;
use super::mutation::Mutation;
use super::state::{Epoch, Phase, State};
use super::{Action, Replication};
use crate::replica_set::ReplicaSet;
use crate::search::Emit;

impl Replication {
    pub(super) fn list_takeovers(&self, state: &State, emit: &mut Emit<'_, Self>) {
        for (index, epoch) in state.list_epochs() {
            match epoch.phase {
                Phase::Stored => self.list_claim_replies(state, index, emit),
                Phase::Sealing => self.list_seal_actions(state, index, emit),
                Phase::Active if epoch.is_waiting_for_leases() => {
                    let mut next = *state;
                    self.wait_for_leases(&mut next, epoch.sealed_members, index);
                    next.epochs[index].sealed_members = ReplicaSet::EMPTY;
                    emit(Action::FinishLeaseWait { epoch: index }, next);
                }
                Phase::Active | Phase::Ended => {}
            }
            self.list_epoch_notices(state, index, emit);
            self.list_lease_returns(state, index, emit);
        }
        self.list_stored_takeovers(state, emit);
    }

    /// Rules 6, 7 and 24.
    fn list_stored_takeovers(&self, state: &State, emit: &mut Emit<'_, Self>) {
        if !state.record.accepts_claims() || state.last_epoch + 1 >= self.max_epoch_count {
            return;
        }
        let previous = &state.epochs[state.get_record_epoch()];
        let followers = state.record.members - previous.primary;
        for claimant in 0..self.replica_count {
            let primary = ReplicaSet::from_replica(claimant);
            let mutated_members = match self.mutation {
                Some(Mutation::CompareEpochOnly) => state.earlier_members,
                Some(Mutation::RemovePrimaryInTakeover) => followers,
                Some(Mutation::HandOverToLearner) if !followers.contains_replica(claimant) => {
                    followers | primary
                }
                _ => ReplicaSet::EMPTY,
            };
            for members in [state.record.members, mutated_members] {
                if !members.is_valid_member_set(claimant) {
                    continue;
                }
                let mut next = *state;
                let (number, phase) = (previous.number + 1, Phase::Stored);
                next.issue_epoch(Epoch { number, phase, primary, members, ..Epoch::default() });
                (next.record.epoch, next.record.members) = (next.last_epoch, members);
                next.claimed_members = ReplicaSet::EMPTY;
                if self.has_mutation(Mutation::CompareEpochOnly) {
                    next.earlier_members = ReplicaSet::EMPTY;
                }
                emit(Action::StoreTakeover { claimant, members }, next);
            }
        }
    }

    fn refuses_seal(&self, state: &State, replica: usize, epoch: usize) -> bool {
        state.get_accepted_epoch(replica) > epoch
            || (self.is_closed_against(state, replica, epoch)
                && !self.has_mutation(Mutation::AnswerSealWhileClosed))
    }

    fn list_claim_replies(&self, state: &State, epoch: usize, emit: &mut Emit<'_, Self>) {
        let replica = state.epochs[epoch].primary.get_first();
        if !self.refuses_seal(state, replica, epoch) {
            let mut next = *state;
            next.epochs[epoch].phase = Phase::Sealing;
            next.epochs[epoch].log = state.replicas[replica].log;
            self.answer_seal(&mut next, replica, epoch);
            emit(Action::LearnOwnEpoch { replica, epoch }, next);
        }
    }

    /// A read of the record, the reply to a failed claim, a rejection, or a seal whose answer is lost.
    fn list_epoch_notices(&self, state: &State, epoch: usize, emit: &mut Emit<'_, Self>) {
        for replica in (self.get_replicas() - state.epochs[epoch].primary).list_replicas() {
            if state.get_accepted_epoch(replica) < epoch
                && !self.is_closed_against(state, replica, epoch)
            {
                let mut next = *state;
                self.accept_epoch(&mut next, replica, epoch);
                emit(Action::LearnEpoch { replica, epoch }, next);
            }
        }
    }

    /// Rules 8 to 10.
    fn list_seal_actions(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        if self.has_seal_quorum(epoch.sealed_members, epoch.members) {
            let mut next = *state;
            next.epochs[index].phase = Phase::Active;
            if !self.defers_lease_wait {
                next.epochs[index].sealed_members = ReplicaSet::EMPTY;
            }
            self.append_entry(&mut next, index);
            emit(Action::AdoptLog { epoch: index }, next);
        }
        for replica in (epoch.members - epoch.sealed_members).list_replicas() {
            if !self.refuses_seal(state, replica, index) {
                let mut next = *state;
                self.answer_seal(&mut next, replica, index);
                emit(Action::AnswerSeal { replica, epoch: index }, next);
            }
        }
    }

    /// Lets the grants of `grantors` for the epochs before `epoch` expire, except those that were returned.
    fn wait_for_leases(&self, state: &mut State, grantors: ReplicaSet, epoch: usize) {
        let returned_epoch = state.epochs.iter().rposition(|other| other.has_returned_leases);
        let first_awaited_epoch = match (self.mutation, returned_epoch) {
            (Some(Mutation::SkipLeaseWait), _) | (Some(Mutation::VoidLaterGrants), Some(_)) => {
                epoch
            }
            (_, Some(returned_epoch)) => returned_epoch + 1,
            (_, None) => 0,
        };
        for earlier in first_awaited_epoch..epoch {
            state.epochs[earlier].grantors = state.epochs[earlier].grantors - grantors;
        }
    }

    fn answer_seal(&self, state: &mut State, replica: usize, epoch: usize) {
        self.accept_epoch(state, replica, epoch);
        if !self.defers_lease_wait {
            self.wait_for_leases(state, ReplicaSet::from_replica(replica), epoch);
        }
        let best_log = self.select_log(state.epochs[epoch].log, state.replicas[replica].log);
        state.epochs[epoch].sealed_members.insert_replica(replica);
        state.epochs[epoch].log = best_log;
    }

    /// Rule 9.
    pub(super) fn select_log(&self, own: Log, other: Log) -> Log {
        let is_other_better = match self.mutation {
            Some(Mutation::AdoptOwnLog) => false,
            Some(Mutation::AdoptLongestLog) => {
                (other.get_length(), other.get_last_epoch())
                    > (own.get_length(), own.get_last_epoch())
            }
            _ => {
                (other.get_last_epoch(), other.get_length())
                    > (own.get_last_epoch(), own.get_length())
            }
        };
        if is_other_better { other } else { own }
    }

    /// Rule 25. The return in the answer to a seal is this action, followed by `AnswerSeal`.
    fn list_lease_returns(&self, state: &State, epoch: usize, emit: &mut Emit<'_, Self>) {
        let may_return = match state.epochs[epoch].phase {
            Phase::Active => {
                !state.epochs[epoch].is_waiting_for_leases()
                    || self.has_mutation(Mutation::ReturnLeasesDuringWait)
            }
            Phase::Sealing => self.has_mutation(Mutation::ReturnLeasesWhileSealing),
            Phase::Stored | Phase::Ended => false,
        };
        if self.has_lease_returns && may_return {
            let mut next = *state;
            next.epochs[epoch].has_returned_leases = true;
            if !self.has_mutation(Mutation::SendAfterLeaseReturn) {
                next.end_epoch(epoch);
            }
            emit(Action::ReturnLeases { epoch }, next);
        }
    }
}
