//! Changes of the members, with the conditions that execution adds to rule 11 (rule 37).

use super::mutation::Mutation;
use super::state::{Epoch, State};
use super::{Action, Execution};
use crate::replica_set::ReplicaSet;
use crate::search::Emit;

impl Execution {
    pub(super) fn get_eligible_verifiers(&self, epoch: &Epoch) -> ReplicaSet {
        let verifiers = match self.mutation {
            _ if epoch.proposed_members.is_empty() => epoch.members,
            // The only follower is replaced. Two members need not survive a drift and a crash.
            _ if (epoch.members.get_count(), epoch.proposed_members.get_count()) == (2, 2) => {
                epoch.members
            }
            Some(Mutation::VerifyOnLeavingMember) => epoch.members,
            Some(Mutation::VerifyOnLearner) => epoch.proposed_members,
            _ => epoch.members & epoch.proposed_members,
        };
        verifiers - epoch.primary
    }

    pub(super) fn list_changes(&self, state: &State, primary: usize, emit: &mut Emit<'_, Self>) {
        let index = state.get_accepted_epoch(primary);
        let epoch = &state.epochs[index];
        let mut next = *state;
        if epoch.proposed_members.is_empty() {
            self.list_proposals(state, primary, emit);
        } else if epoch.is_proposal_stored {
            next.epochs[index].members = std::mem::take(&mut next.epochs[index].proposed_members);
            next.epochs[index].is_proposal_stored = false;
            emit(Action::FinishChange { primary }, next);
        } else if index == usize::from(state.last_epoch) {
            next.members = epoch.proposed_members;
            next.epochs[index].is_proposal_stored = true;
            emit(Action::StoreMembers { primary }, next);
        }
    }

    fn list_proposals(&self, state: &State, primary: usize, emit: &mut Emit<'_, Self>) {
        let (log, index) = (state.replicas[primary].log, state.get_accepted_epoch(primary));
        let epoch = &state.epochs[index];
        if state.change_count >= self.max_change_count
            || !(state.has_reproduced(primary, log)
                || self.has_mutation(Mutation::ChangeByUnverifiedPrimary))
        {
            return;
        }
        let holders = match epoch.released_entry {
            Some(entry) => state.entries[usize::from(entry)].holders,
            None => epoch.takeover_holders,
        };
        let verified_followers = (self.get_replicas() - epoch.primary).filter_replicas(|replica| {
            log.binding_entries == 0
                || (state.replicas[replica].log == log && state.has_reproduced(replica, log))
                || self.has_mutation(Mutation::ChangeWithoutVerifiedFollower)
        });
        let learners = self.get_replicas() - epoch.members;
        let certified_learners =
            learners.filter_replicas(|replica| state.replicas[replica].process.is_some());
        for members in (epoch.members | certified_learners).list_subsets() {
            if members != epoch.members
                && members.is_valid_member_set(primary)
                && holders.is_commit_quorum(members)
                && !(members & verified_followers).is_empty()
            {
                let mut next = *state;
                next.change_count += 1;
                next.epochs[index].proposed_members = members;
                emit(Action::ProposeMembers { primary, members }, next);
            }
        }
    }
}
