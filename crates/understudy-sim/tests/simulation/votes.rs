//! The clusters and the assertions that the tests of damaged replicas share.

use understudy_sim::Outcome;
use understudy_sim::scenario::{Copies, Fault, MatchPlan, PlannedFault, Target};

use crate::plans::{SETTLED_TIME, plan_fault};
use crate::variants::{assert_each, run_variants};

/// The time of the first fault.
pub const DAMAGE_TIME: u64 = SETTLED_TIME;

/// A number of hosts, and the copies that the match aims for.
pub type Layout = (usize, Copies);

pub const TWO_MEMBERS: [Layout; 2] = [(2, Copies::Four), (4, Copies::Pages)];
pub const THREE_MEMBERS: [Layout; 2] = [(3, Copies::Four), (4, Copies::Three)];
pub const FOUR_MEMBERS: [Layout; 2] = [(4, Copies::Four), (5, Copies::Four)];
pub const THREE_OR_FOUR_MEMBERS: [Layout; 3] =
    [(3, Copies::Four), (4, Copies::Three), (5, Copies::Four)];

/// Runs `faults` in each of `layouts`, with and without a step for each input.
#[track_caller]
pub fn run_with_plan(
    layouts: &[Layout],
    faults: &[PlannedFault],
    configure: impl Fn(&mut MatchPlan),
) -> Vec<Outcome> {
    run_variants(layouts[0].0, faults, |scenario| {
        let plan = &mut scenario.matches[0];
        let variant = plan.copies.get_member_count();
        let (host_count, copies) = layouts[variant % layouts.len()];
        (plan.copies, plan.wakes_on_input) = (copies, scenario.seed % 2 == 1);
        configure(plan);
        scenario.seed += 100 * variant as u64;
        (scenario.cluster.host_count, scenario.cluster.rack_count) = (host_count, host_count);
    })
}

#[track_caller]
pub fn run_layouts(layouts: &[Layout], faults: &[PlannedFault]) -> Vec<Outcome> {
    run_with_plan(layouts, faults, |_| {})
}

/// Returns a fault without an effect, which makes the run last for `milliseconds` after `DAMAGE_TIME`.
pub fn plan_run_length(milliseconds: u64) -> PlannedFault {
    plan_fault(DAMAGE_TIME + milliseconds, Target::Primary, Fault::StallTransfers, 0)
}

#[track_caller]
pub fn assert_intact_primary(outcomes: &[Outcome]) {
    for outcome in outcomes {
        assert!(!outcome.is_primary_damaged, "the damaged state has won: {outcome:?}");
    }
}

/// Asserts that equal results have decided against the damage, and that the record counts it.
#[track_caller]
pub fn assert_majority_wins(outcomes: &[Outcome]) {
    assert_intact_primary(outcomes);
    assert_each(outcomes, |it| it.drift_count > 0 && it.undecided_count == 0);
}

/// The same after a fault of `target` alone. Only a damaged primary causes a takeover.
#[track_caller]
pub fn assert_outvoted(outcomes: &[Outcome], target: Target) {
    assert_majority_wins(outcomes);
    assert_each(outcomes, |it| it.takeover_count == u64::from(target == Target::Primary));
}

#[track_caller]
pub fn assert_undecided(outcomes: &[Outcome]) {
    assert_each(outcomes, |it| it.undecided_count > 0);
}
