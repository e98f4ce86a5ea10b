//! The agreement of members on the files that they export (rules 44 and 45).
//!
//! - The files change in every step, and no output shows damage to them.
//! - One process can be damaged. Its copies have the same damage, and are never certified.
//! - A member runs a step before or after its release. Until then a takeover may drop it.

use crate::search::{Emit, Specification, Violation, assert_no_violation, assert_violation};

const MEMBER_COUNT: usize = 3;
const MAX_STEP: u8 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mutation {
    /// Rule 44: the files of one member are served.
    ServeUnconfirmed,
    /// Rule 44: an uncertified copy confirms files.
    ConfirmByCopy,
    /// Rule 44: an export does not wait for the release of its step.
    ServeUnreleased,
    /// Rule 44: different files of different steps count as damage.
    CompareDifferentSteps,
    /// Rule 45: the files of the final replica prevail over two equal others.
    PreferFinalReplica,
    /// Rule 45: final files that no second member has exported are not marked as unverified.
    OmitUnverifiedMark,
}

#[derive(Debug, Clone, Copy)]
struct Export {
    /// Whether the match is stopped after `MAX_STEP`. Member 0 is the final replica.
    is_final: bool,
    mutation: Option<Mutation>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Files {
    step: u8,
    is_damaged: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Member {
    files: Files,
    is_uncertified: bool,
    archive: Option<Files>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    members: [Member; MEMBER_COUNT],
    released_step: u8,
    has_damage: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    ReleaseStep,
    ExecuteStep { member: usize },
    Damage { member: usize },
    LoadSnapshot { member: usize, source: usize },
    Certify { member: usize },
    ExportFiles { member: usize },
}

impl Export {
    fn list_archives(&self, state: &State) -> impl Iterator<Item = Files> + Clone {
        let is_released = |files: &Files| {
            files.step <= state.released_step || self.mutation == Some(Mutation::ServeUnreleased)
        };
        state.members.iter().filter_map(|member| member.archive).filter(is_released)
    }

    /// Returns the files that a download gets now, and whether it presents them as verified.
    fn find_served_files(&self, state: &State) -> Option<(Files, bool)> {
        let archives = self.list_archives(state);
        let count_equal = |files: Files| archives.clone().filter(|it| *it == files).count();
        let confirmed = archives.clone().find(|files| count_equal(*files) >= 2);
        let first = archives.clone().next()?;
        match self.mutation {
            Some(Mutation::PreferFinalReplica) => Some((first, confirmed.is_some())),
            Some(Mutation::ServeUnconfirmed | Mutation::OmitUnverifiedMark) => {
                Some((confirmed.unwrap_or(first), true))
            }
            _ => confirmed.map(|files| (files, true)).or(self.is_final.then_some((first, false))),
        }
    }

    fn reports_damage(&self, state: &State) -> bool {
        let ignores_steps = self.mutation == Some(Mutation::CompareDifferentSteps);
        self.list_archives(state).any(|first| {
            self.list_archives(state)
                .any(|it| it != first && (it.step == first.step || ignores_steps))
        })
    }
}

impl Specification for Export {
    type State = State;
    type Action = Action;

    const VIOLATIONS: &[Violation] =
        &[Violation::DamagedOutput, Violation::Fork, Violation::FalseDamageReport];

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        let released_step = MAX_STEP.min(state.released_step + 1);
        emit(Action::ReleaseStep, State { released_step, ..*state });
        for (member, &current) in state.members.iter().enumerate() {
            let mut emit_member = |action, changed: Member| {
                let mut next = *state;
                next.members[member] = changed;
                next.has_damage |= changed.files.is_damaged;
                emit(action, next);
            };
            let files = Files { step: MAX_STEP.min(current.files.step + 1), ..current.files };
            emit_member(Action::ExecuteStep { member }, Member { files, ..current });
            if !state.has_damage {
                let files = Files { is_damaged: true, ..current.files };
                emit_member(Action::Damage { member }, Member { files, ..current });
            }
            for source in (0..MEMBER_COUNT).filter(|source| *source != member) {
                let copy =
                    Member { files: state.members[source].files, is_uncertified: true, ..current };
                emit_member(Action::LoadSnapshot { member, source }, copy);
            }
            if !current.files.is_damaged {
                emit_member(
                    Action::Certify { member },
                    Member { is_uncertified: false, ..current },
                );
            }
            if (!current.is_uncertified || self.mutation == Some(Mutation::ConfirmByCopy))
                && (!self.is_final || current.files.step == MAX_STEP)
            {
                let archive = Some(current.files);
                emit_member(Action::ExportFiles { member }, Member { archive, ..current });
            }
        }
    }

    fn has_violation(&self, state: &State, violation: Violation) -> bool {
        let served = self.find_served_files(state);
        match violation {
            Violation::DamagedOutput => {
                served.is_some_and(|(files, is_verified)| files.is_damaged && is_verified)
            }
            Violation::Fork => served.is_some_and(|(files, _)| files.step > state.released_step),
            Violation::FalseDamageReport => self.reports_damage(state) && !state.has_damage,
            _ => unreachable!("the model of exports does not detect {violation:?}"),
        }
    }
}

#[test]
fn verified_files_are_intact_and_of_a_released_step() {
    for is_final in [false, true] {
        assert_no_violation(Export { is_final, mutation: None });
    }
}

#[test]
fn each_rule_of_an_export_is_necessary() {
    for (is_final, mutation, expected) in [
        (false, Mutation::ServeUnconfirmed, Violation::DamagedOutput),
        (false, Mutation::ConfirmByCopy, Violation::DamagedOutput),
        (false, Mutation::ServeUnreleased, Violation::Fork),
        (false, Mutation::CompareDifferentSteps, Violation::FalseDamageReport),
        (true, Mutation::PreferFinalReplica, Violation::DamagedOutput),
        (true, Mutation::OmitUnverifiedMark, Violation::DamagedOutput),
    ] {
        assert_violation(Export { is_final, mutation: Some(mutation) }, expected);
    }
}
