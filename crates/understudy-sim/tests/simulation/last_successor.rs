//! Repairs of the only follower that could continue, on a host without memory for a second process.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Primary};
use understudy_sim::scenario::{Copies, Fault, MEBIBYTE, PlannedFault};

use crate::plans::plan_fault;
use crate::variants::{assert_each, assert_freeze, run_choices};

const FAULT_TIME: u64 = 4_000;

/// Runs two members whose copy takes 1.3 s.
fn run_on_full_host(host_count: usize, faults: &[PlannedFault]) -> Vec<Outcome> {
    let mut faults = faults.to_vec();
    faults.push(plan_fault(FAULT_TIME - 1, Backup, Fault::RefuseSecondProcesses, 0));
    run_choices(&[Copies::Two], host_count, &faults, |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.memory_bytes, plan.changing_bytes) = (128 * MEBIBYTE, 128 * MEBIBYTE);
    })
}

#[test]
fn stalled_process_is_kept_and_survives_the_crash_of_the_primary() {
    for stall_duration in [600, 5_000] {
        let stall = plan_fault(FAULT_TIME, Backup, Fault::StopProcess, stall_duration);
        let outcomes = run_on_full_host(2, &[stall]);
        assert_freeze(&outcomes, stall_duration + 200);
        assert_each(&outcomes, |it| it.page_bytes.since_first_fault == 0);

        let restart = Fault::Restart { keeps_disk: true };
        let crash = plan_fault(FAULT_TIME + 500, Primary, restart, 100);
        assert_each(&run_on_full_host(2, &[stall, crash]), |it| !it.is_lost);
    }
}

#[test]
fn outvoted_process_is_kept_while_another_host_takes_the_copy() {
    let faults = [
        plan_fault(FAULT_TIME, Backup, Fault::Drift, 0),
        plan_fault(FAULT_TIME + 500, Primary, Fault::Crash, 0),
        plan_fault(FAULT_TIME + 20_000, Primary, Fault::Pause, 1),
    ];
    assert_each(&run_on_full_host(4, &faults), |it| !it.is_lost);
}

#[test]
fn process_that_cannot_resume_the_match_is_overwritten_if_no_host_has_room() {
    let hang = plan_fault(FAULT_TIME, Backup, Fault::StopProcess, 30_000);
    assert_freeze(&run_on_full_host(2, &[hang]), 17_500);
    assert_freeze(&run_on_full_host(2, &[plan_fault(FAULT_TIME, Backup, Fault::Drift, 0)]), 3_000);
}

#[test]
fn follower_with_other_memory_is_replaced_on_another_host() {
    let faults = [
        plan_fault(FAULT_TIME, Backup, Fault::RefuseSecondProcesses, 0),
        plan_fault(FAULT_TIME, Backup, Fault::DamageMemory, 0),
    ];
    let outcomes = run_choices(&[Copies::Two], 3, &faults, |_| {});
    assert_each(&outcomes, |it| it.member_hosts[1] != it.get_initial_record().member_hosts[1]);
    assert_freeze(&outcomes, 300);
}

#[test]
#[should_panic(expected = "BQ2: the overwrite loses the match")]
fn outvoted_process_survives_the_crash_of_the_primary_if_no_host_has_room() {
    let faults = [
        plan_fault(FAULT_TIME, Backup, Fault::Drift, 0),
        plan_fault(FAULT_TIME + 1_700, Primary, Fault::Restart { keeps_disk: true }, 100),
    ];
    let outcomes = run_on_full_host(2, &faults);
    assert!(outcomes.iter().all(|it| !it.is_lost), "BQ2: the overwrite loses the match");
}
