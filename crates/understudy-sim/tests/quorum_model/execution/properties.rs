//! The safety properties of the execution model.

use super::Execution;
use super::state::{Digest, State};
use crate::replica_set::ReplicaSet;

/// The released digest must bind the latest primary. That also gives a stop the released state (rule 28).
pub fn has_lost_output(state: &State) -> bool {
    let log = state.replicas[state.get_latest_primary()].log;
    state.released.is_some_and(|released| {
        state.get_binding_digest(log) != Some(released) || log.record != Some(released.record)
    })
}

/// Two equal drifts cannot be told from a correct result.
pub fn has_damaged_output(state: &State) -> bool {
    state.released.is_some_and(|digest| digest.is_damaged)
        && state.drift_count < 2
        && !state.is_undecided
}

/// Lists the survivors of each set of crashes that P6 covers.
///
/// A drift counts as a failure while a member is damaged, or is the author of a damaged digest entry. So does
/// a process that rule 19 has discarded or will discard, although its replica still holds the log. One that is only ahead of the log does not.
pub fn list_survivor_sets(state: &State) -> impl Iterator<Item = ReplicaSet> {
    let members = state.members;
    let record = state.select_log(members).record;
    let discarded_members =
        members.filter_replicas(|replica| match state.replicas[replica].process {
            Some(process) => !process.can_run_record(record),
            None => record.is_some() || !state.replicas[replica].is_discarded_early,
        });
    let damaged_entries = state.entries.iter().filter(|entry| entry.digest.is_damaged);
    let damaged_authors = damaged_entries.fold(ReplicaSet::EMPTY, |authors, entry| {
        authors | state.epochs[usize::from(entry.epoch)].primary
    });
    let is_damaged = |replica: usize| {
        state.replicas[replica].process.is_some_and(|process| process.is_damaged)
            || damaged_authors.contains_replica(replica)
    };
    let drift_count = members.filter_replicas(is_damaged).get_count().min(state.drift_count.into());
    members.list_subsets().filter(move |&survivors| {
        let failed_members = (members - survivors) | discarded_members;
        failed_members.get_count() + drift_count <= members.get_tolerated_failure_count()
    })
}

impl Execution {
    pub(super) fn is_unrecoverable(&self, state: &State) -> bool {
        list_survivor_sets(state).any(|survivors| !self.can_restore_state(state, survivors))
    }

    /// Returns whether, after a takeover, a survivor can produce each digest that the survivors cannot void.
    fn can_restore_state(&self, state: &State, survivors: ReplicaSet) -> bool {
        let mut sealed = *state;
        for replica in survivors.list_replicas() {
            sealed.replicas[replica].accepted_epoch = state.last_epoch + 1;
        }
        let log = self.apply_reports(&sealed, state.select_log(survivors), survivors);
        let binding_digest = state.get_binding_digest(log);
        survivors.list_replicas().filter_map(|replica| state.replicas[replica].process).any(
            |process| {
                let digest =
                    log.record.map(|record| Digest { record, is_damaged: process.is_damaged });
                process.can_run_record(log.record)
                    && [binding_digest, state.released]
                        .iter()
                        .all(|required| required.is_none() || *required == digest)
            },
        )
    }
}
