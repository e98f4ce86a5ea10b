//! Processes: execution, drift, and their replacement by snapshots (rules 19 to 21, 23 and 41).

use super::mutation::Mutation;
use super::state::{Log, Process, Replica, State};
use super::{Action, Execution};
use crate::search::Emit;

/// Returns whether `replica` has the result of an entry that it has confirmed in an earlier epoch, and that
/// a takeover can still adopt. Only the author could void that entry then.
fn may_need_result(state: &State, replica: usize) -> bool {
    let follower = &state.replicas[replica];
    let epoch = &state.epochs[state.get_accepted_epoch(replica)];
    let is_takeover_committed = !epoch.members.is_empty()
        && epoch.takeover_holders.contains_replica(replica)
        && epoch.takeover_holders.is_commit_quorum(epoch.members)
        && epoch.takeover_holders.is_commit_quorum(epoch.proposed_members);
    !is_takeover_committed
        && state.entries.iter().any(|entry| {
            entry.is_confirmed
                && entry.verifier.contains_replica(replica)
                && entry.epoch < follower.accepted_epoch
                && follower.get_digest() == Some(entry.digest)
        })
}

impl Execution {
    /// Rules 19 and 41.
    pub(super) fn install_log(&self, replica: &mut Replica, log: Log) {
        replica.log = log;
        let Some(digest) = replica.get_digest() else { return };
        match log.record {
            Some(record)
                if record != digest.record && !self.has_mutation(Mutation::KeepProcess) =>
            {
                replica.process = None
            }
            None if self.has_mutation(Mutation::DiscardBeforeReplacement) => {
                (replica.process, replica.is_discarded_early) = (None, true)
            }
            _ => {}
        }
    }

    pub(super) fn list_executions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        for replica in 0..self.replica_count {
            let Replica { log, process: Some(process), .. } = state.replicas[replica] else {
                continue;
            };
            if process.executed_record.is_some() {
                continue;
            }
            let mut next = *state;
            if log.record.is_some() {
                next.replicas[replica].process =
                    Some(Process { executed_record: log.record, ..process });
                emit(Action::ExecuteStep { replica }, next);
            }
            if !process.is_damaged && state.drift_count < self.max_drift_count {
                next.drift_count += 1;
                next.replicas[replica].process = Some(Process { is_damaged: true, ..process });
                emit(Action::Drift { replica }, next);
            }
        }
    }

    pub(super) fn list_snapshots(&self, state: &State, emit: &mut Emit<'_, Self>) {
        for source in 0..self.replica_count {
            let Replica { accepted_epoch, process: Some(snapshot), .. } = state.replicas[source]
            else {
                continue;
            };
            // Rule 23.
            let may_win_undecided = self.has_undecided_votes && state.is_primary(source);
            for replica in (0..self.replica_count).filter(|&replica| replica != source) {
                // Rule 46. A verifier that has the retraction must keep its result until a later primary has committed.
                if self.has_retractions
                    && !(state.is_primary(source)
                        && state.replicas[replica].accepted_epoch == accepted_epoch)
                    && !self.has_mutation(Mutation::LoadFromOtherSource)
                {
                    continue;
                }
                let Some(mut next) = self.load_snapshot(state, replica, snapshot) else { continue };
                // Rule 21.
                for certifier in source..self.replica_count {
                    if state.replicas[certifier].process == Some(snapshot)
                        && (certifier != source || self.has_mutation(Mutation::CopyUncertified))
                    {
                        emit(Action::LoadCertifiedSnapshot { replica, source, certifier }, next);
                    }
                }
                if may_win_undecided && state.replicas[replica].accepted_epoch == accepted_epoch {
                    next.is_undecided = true;
                    emit(Action::LoadUndecidedSnapshot { replica, primary: source }, next);
                }
            }
        }
    }

    /// Returns `None` if `replica` refuses `snapshot`, or if the load would change nothing.
    fn load_snapshot(&self, state: &State, replica: usize, snapshot: Process) -> Option<State> {
        let Replica { log, process, .. } = state.replicas[replica];
        let mut next = *state;
        next.replicas[replica].process = Some(snapshot);
        next.replicas[replica].is_discarded_early = false;
        if self.has_mutation(Mutation::ForgetConfirmations) {
            for entry in
                next.entries.iter_mut().filter(|entry| entry.verifier.contains_replica(replica))
            {
                entry.is_confirmation_forgotten = entry.is_confirmed;
            }
        } else if process == Some(snapshot) {
            return None;
        }
        // Rule 20.
        let destroys_result =
            state.has_reproduced(replica, log) && !next.has_reproduced(replica, log);
        let is_refused = state.is_primary(replica)
            || snapshot.executed_record.is_some_and(|record| Some(record) != log.record)
            || (destroys_result && !self.has_mutation(Mutation::OverwriteReproduced))
            || (may_need_result(state, replica)
                && snapshot.get_digest() != state.replicas[replica].get_digest()
                && !self.has_mutation(Mutation::OverwriteBeforeVoidCommits));
        (!is_refused).then_some(next)
    }
}
