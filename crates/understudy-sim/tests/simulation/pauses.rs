//! Hosts that pause, and paths that stall or become slow.

use understudy_protocol::records::ReconfigurationCause;
use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Primary, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, Scenario,
};
use understudy_sim::time::MILLISECOND;

use crate::plans::{self, PAIR_PARTITION, plan_fault};
use crate::variants::{assert_each, assert_failovers, assert_freeze, run_choices};

/// A time at which a match of 32 MiB has its spare.
const START: u64 = 1_510;

fn enlarge_match(scenario: &mut Scenario) {
    let plan = &mut scenario.matches[0];
    (plan.memory_bytes, plan.changing_bytes) = (32 * MEBIBYTE, 2 * MEBIBYTE);
}

#[track_caller]
fn run_with_three_members(faults: &[PlannedFault]) -> Vec<Outcome> {
    run_choices(&[Copies::Three], 6, faults, enlarge_match)
}

#[test]
fn pause_of_one_of_four_members_causes_no_copy() {
    for target in [Primary, Backup, Spare] {
        let faults = [
            plan_fault(plans::SETTLED_TIME, Spare, Fault::Pause, 2_000),
            plan_fault(plans::SETTLED_TIME + 3_000, target, Fault::Pause, 2_000),
        ];
        let outcomes = run_choices(&[Copies::Four], 6, &faults, enlarge_match);
        assert_each(&outcomes, |it| it.page_bytes.since_first_fault == 0);
    }
}

#[test]
fn dead_host_gets_a_successor_soon_after_the_usual_pause() {
    let outcomes = run_with_three_members(&[
        plan_fault(START, Spare, Fault::Pause, 2_000),
        plan_fault(START + 3_000, Primary, Fault::Crash, 0),
        plan_fault(START + 6_300, Primary, Fault::Crash, 0),
    ]);
    assert_each(&outcomes, |it| it.page_bytes.foreground == 0);
    assert_freeze(&outcomes, 120);
}

#[test]
fn primary_keeps_its_role_if_only_the_path_to_the_backup_fails() {
    let outcomes = run_with_three_members(&[plan_fault(START, Primary, PAIR_PARTITION, 250)]);
    assert_failovers(&outcomes, 1);
    assert_each(&outcomes, |it| it.list_changes()[0].cause == ReconfigurationCause::BackupLost);
    assert_each(&outcomes, |it| it.page_bytes.since_first_fault == 0);
    assert_freeze(&outcomes, 120);
    let faults = [plan_fault(plans::SETTLED_TIME, Primary, PAIR_PARTITION, 250)];
    let outcomes = run_choices(&[Copies::Four], 6, &faults, enlarge_match);
    assert_failovers(&outcomes, 0);
    assert_each(&outcomes, |it| it.page_bytes.since_first_fault == 0);
    assert_freeze(&outcomes, 120);
}

#[test]
fn queue_on_the_path_to_the_backup_holds_the_output_for_at_most_two_round_trips() {
    for delay in [15, 20, 25, 30] {
        let queue = Impairment { delay: delay * MILLISECOND, ..Impairment::default() };
        let fault = Fault::Network(Remote::Host(Backup), Direction::Both, queue);
        let outcomes = run_with_three_members(&[plan_fault(START, Primary, fault, 1_000)]);
        assert_failovers(&outcomes, 0);
        // A tick, a round trip, and at most one more for a lease that is long enough.
        assert_freeze(&outcomes, 34 + 4 * delay);
    }
}

#[test]
fn paused_primary_that_has_run_inputs_since_its_tick_follows_again_without_a_copy() {
    for time in (plans::START..plans::START + 33).step_by(8) {
        let faults = [plan_fault(time, Primary, Fault::Pause, 250)];
        let outcomes = run_choices(&[Copies::Three, Copies::Four], 6, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.wakes_on_input, plan.player_count) = (true, 8);
        });
        assert_failovers(&outcomes, 1);
        assert_each(&outcomes, |it| it.page_bytes.since_first_fault == 0);
    }
}
