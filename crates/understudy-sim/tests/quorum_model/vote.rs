//! The vote on one disputed step (rules 22 and 23), for each order in which the members report.
//!
//! At least two members are intact, finish the step and answer. Each damaged member has a wrong digest of its
//! own, is preempted, or stays silent. Member 0 is the primary.

use crate::search::{Emit, Specification, Violation, assert_no_violation, assert_violation};

const MAX_MEMBER_COUNT: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mutation {
    /// Two preemptions decide before the other members have reported.
    DecideOnTwoPreemptions,
    /// The primary wins as soon as one result differs from its own, before the others have reported.
    DecideOnTie,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Report {
    CorrectDigest,
    WrongDigest,
    Preempted,
    /// No report for 15 s.
    Silent,
}

type Reports = [Option<Report>; MAX_MEMBER_COUNT];

#[derive(Debug, Clone, Copy)]
struct Vote {
    member_count: usize,
    mutation: Option<Mutation>,
}

impl Vote {
    fn select_winner(&self, reports: &Reports) -> Option<usize> {
        let reports = &reports[..self.member_count];
        let find_pair = |expected| {
            let mut members =
                (0..reports.len()).filter(|&member| reports[member] == Some(expected));
            members.next().filter(|_| members.next().is_some())
        };
        let is_due = match self.mutation {
            Some(Mutation::DecideOnTwoPreemptions) if find_pair(Report::Preempted).is_some() => {
                true
            }
            Some(Mutation::DecideOnTie) => {
                reports[0].is_some() && reports.iter().flatten().count() >= 2
            }
            _ => reports.iter().all(Option::is_some),
        };
        find_pair(Report::CorrectDigest)
            .or_else(|| is_due.then(|| find_pair(Report::Preempted).unwrap_or(0)))
    }
}

impl Specification for Vote {
    type State = Reports;
    type Action = (usize, Report);

    const VIOLATIONS: &[Violation] = &[Violation::DamagedOutput];

    fn create_initial_state(&self) -> Reports {
        Reports::default()
    }

    fn list_transitions(&self, reports: &Reports, emit: &mut Emit<'_, Self>) {
        if self.select_winner(reports).is_some() {
            return;
        }
        for member in (0..self.member_count).filter(|&member| reports[member].is_none()) {
            for report in
                [Report::CorrectDigest, Report::WrongDigest, Report::Preempted, Report::Silent]
            {
                let mut next = *reports;
                next[member] = Some(report);
                let damaged_count =
                    next.iter().flatten().filter(|&&other| other != Report::CorrectDigest).count();
                if damaged_count + 2 <= self.member_count {
                    emit((member, report), next);
                }
            }
        }
    }

    fn has_violation(&self, reports: &Reports, _: Violation) -> bool {
        self.select_winner(reports)
            .is_some_and(|winner| reports[winner] != Some(Report::CorrectDigest))
    }
}

#[test]
fn intact_member_wins_against_one_of_three_or_two_of_four() {
    for member_count in [3, 4] {
        assert_no_violation(Vote { member_count, mutation: None });
    }
}

#[test]
fn deciding_on_two_preemptions_lets_a_damaged_member_win() {
    let vote = Vote { member_count: 4, mutation: Some(Mutation::DecideOnTwoPreemptions) };
    assert_violation(vote, Violation::DamagedOutput);
}

#[test]
fn deciding_on_a_tie_lets_a_damaged_member_win() {
    assert_violation(
        Vote { member_count: 3, mutation: Some(Mutation::DecideOnTie) },
        Violation::DamagedOutput,
    );
}
