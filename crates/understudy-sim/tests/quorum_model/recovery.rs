//! The recovery of one name after a detected rollback of the arbiter: tombstones, reports and the marker.
//!
//! Matches use the name one after another, and each has copies on two of three hosts. A host may take any time
//! for any step, which includes being dead. The `data_loss` model covers the detection.

use crate::search::{Emit, Specification, Violation, assert_no_violation, assert_violation};

const HOST_COUNT: usize = 3;
const MATCH_COUNT: usize = 3;
const MAX_ROLLBACK_COUNT: u8 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mutation {
    /// The tombstone of any match of the name counts as a proof.
    ProveRemovalByName,
    /// The marker is written while two hosts have no report, as after a timeout.
    CompleteWithTwoUnreported,
    /// The marker in a backup counts.
    KeepMarker,
    /// The reports in a backup count.
    KeepReports,
    /// A host reports once the name has any record.
    ReportAnyRecord,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Store {
    /// The index of a match. A higher one has started later.
    record: Option<usize>,
    tombstones: [bool; MATCH_COUNT],
    reports: [bool; HOST_COUNT],
    is_recovering: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    store: Store,
    /// At first, an empty store.
    backup: Store,
    /// By host, the matches of which it has a replica or results, and that it does not know to be removed.
    copies: [[bool; MATCH_COUNT]; HOST_COUNT],
    started_count: usize,
    rollback_count: u8,
    /// For the properties only: the matches whose removal was confirmed.
    removals: [bool; MATCH_COUNT],
    has_false_removal: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    TakeBackup,
    RollBack,
    Start { omitted_host: usize },
    Remove,
    Restore { host: usize, index: usize },
    Report { host: usize },
    Complete,
}

#[derive(Debug, Clone, Copy)]
struct Recovery {
    mutation: Option<Mutation>,
}

impl Recovery {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn restore_copy(&self, state: &State, host: usize, index: usize) -> State {
        let (mut next, Store { record, tombstones, .. }) = (*state, state.store);
        let is_proven = match self.has_mutation(Mutation::ProveRemovalByName) {
            true => record != Some(index) && tombstones.contains(&true),
            false => tombstones[index],
        };
        if is_proven || record > Some(index) {
            next.copies[host][index] = false;
            next.has_false_removal |= !state.removals[index];
        } else if record != Some(index) {
            record.inspect(|&earlier| next.store.tombstones[earlier] = true);
            next.store.record = Some(index);
        }
        next
    }

    fn can_report(&self, state: &State, host: usize) -> bool {
        let is_shown = |index| match self.has_mutation(Mutation::ReportAnyRecord) {
            true => state.store.record.is_some(),
            false => state.store.record == Some(index),
        };
        (0..MATCH_COUNT).all(|index| !state.copies[host][index] || is_shown(index))
    }

    fn roll_back(&self, state: &State) -> State {
        let mut store = state.backup;
        store.is_recovering |= !self.has_mutation(Mutation::KeepMarker);
        if !self.has_mutation(Mutation::KeepReports) {
            store.reports = Default::default();
        }
        State { store, rollback_count: state.rollback_count + 1, ..*state }
    }
}

impl Specification for Recovery {
    type State = State;
    type Action = Action;

    const VIOLATIONS: &[Violation] = &[Violation::OmittedMatch, Violation::FalseRemoval];

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        if state.rollback_count < MAX_ROLLBACK_COUNT {
            emit(Action::TakeBackup, State { backup: state.store, ..*state });
            emit(Action::RollBack, self.roll_back(state));
        }
        for host in 0..HOST_COUNT {
            for index in (0..MATCH_COUNT).filter(|&index| state.copies[host][index]) {
                emit(Action::Restore { host, index }, self.restore_copy(state, host, index));
            }
            if state.store.is_recovering && self.can_report(state, host) {
                let mut next = *state;
                next.store.reports[host] = true;
                emit(Action::Report { host }, next);
            }
        }
        let mut next = *state;
        if state.store.is_recovering {
            let unreported_count = state.store.reports.iter().filter(|it| !**it).count();
            if unreported_count
                <= 1 + usize::from(self.has_mutation(Mutation::CompleteWithTwoUnreported))
            {
                next.store.is_recovering = false;
                emit(Action::Complete, next);
            }
        } else if let Some(index) = state.store.record {
            (next.store.record, next.store.tombstones[index], next.removals[index]) =
                (None, true, true);
            emit(Action::Remove, next);
        } else if state.started_count < MATCH_COUNT {
            (next.store.record, next.started_count) =
                (Some(state.started_count), state.started_count + 1);
            for omitted_host in 0..HOST_COUNT {
                for (host, copies) in next.copies.iter_mut().enumerate() {
                    copies[state.started_count] = host != omitted_host;
                }
                emit(Action::Start { omitted_host }, next);
            }
        }
    }

    fn has_violation(&self, state: &State, violation: Violation) -> bool {
        let is_omitted = |index: usize| !state.removals[index] && state.store.record != Some(index);
        match violation {
            Violation::FalseRemoval => state.has_false_removal,
            _ => !state.store.is_recovering && (0..state.started_count).any(is_omitted),
        }
    }
}

#[test]
fn complete_store_has_each_match_that_was_never_removed() {
    assert_no_violation(Recovery { mutation: None });
}

#[test]
fn removal_of_a_name_proves_nothing_about_a_later_match() {
    let model = Recovery { mutation: Some(Mutation::ProveRemovalByName) };
    assert_violation(model, Violation::FalseRemoval);
}

#[test]
fn each_weaker_rule_for_the_marker_omits_a_match() {
    use Mutation::{CompleteWithTwoUnreported, KeepMarker, KeepReports, ReportAnyRecord};
    for mutation in [CompleteWithTwoUnreported, KeepMarker, KeepReports, ReportAnyRecord] {
        assert_violation(Recovery { mutation: Some(mutation) }, Violation::OmittedMatch);
    }
}
