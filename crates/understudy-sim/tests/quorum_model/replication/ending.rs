//! The ends that name a final step: an exit, and the stop of a frozen match (rules 27 and 28).
//!
//! A forced stop or a loss names no step and only disables claims, so it needs no action. The `forced_stop`
//! model checks which files it exports. `progress` checks when a loss may be recorded.
//! A replica that learns of an end is one that takes no further action.

use super::log::Log;
use super::mutation::Mutation;
use super::state::{Phase, State};
use super::{Action, Replication};
use crate::replica_set::ReplicaSet;
use crate::search::Emit;

pub fn store_end(state: &State, final_steps: Log) -> State {
    let mut next = *state;
    next.record.has_end = true;
    next.claimed_members = ReplicaSet::EMPTY;
    next.has_changed_end |= *next.final_steps.get_or_insert(final_steps) != final_steps;
    next
}

impl Replication {
    pub(super) fn list_ends(&self, state: &State, emit: &mut Emit<'_, Self>) {
        if !self.has_ends || state.record.has_end {
            return;
        }
        // This claim is retried on any revision, so it can be stored at any later time.
        if let Some(exit_log) = state.exit_log
            && (state.released.has_prefix(exit_log)
                || self.has_mutation(Mutation::RecordUncommittedExit))
        {
            emit(Action::StoreExit, store_end(state, exit_log.remove_start_entries()));
        }
        for (index, epoch) in state.list_epochs() {
            if epoch.phase == Phase::Active {
                self.list_stops(state, index, emit);
            }
        }
        if self.has_mutation(Mutation::StopWithoutTakeover) {
            for replica in state.record.members.list_replicas() {
                let final_steps = state.replicas[replica].log.remove_start_entries();
                emit(Action::StoreStopOfFollower { replica }, store_end(state, final_steps));
            }
        }
    }

    fn list_stops(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let epoch = &state.epochs[index];
        if let Some(final_steps) = epoch.final_steps {
            if self.has_current_revision(state, index)
                || self.has_mutation(Mutation::RetryStopInLaterEpoch)
            {
                emit(Action::StoreStop { epoch: index }, store_end(state, final_steps));
            }
        } else if epoch.proposed_members.is_empty() && !self.lacks_revision(state, index) {
            // The earliest permitted step is the worst case.
            let mut final_length = epoch.committed_length;
            if !self.has_mutation(Mutation::StopAtCommitIndex) {
                final_length = final_length.max(epoch.log.get_start_length(index));
            }
            let mut next = *state;
            next.epochs[index].final_steps =
                Some(epoch.log.get_prefix(final_length).remove_start_entries());
            emit(Action::ClaimStop { epoch: index }, next);
        }
    }
}
