//! The freeze in the report of a reconfiguration.

use understudy_sim::scenario::Target::{Backup, Primary};
use understudy_sim::scenario::{Fault, Stage};
use understudy_sim::time::MILLISECOND;

use crate::plans::{ISOLATION, START, aim_fault, plan_fault};
use crate::variants::{assert_each, assert_reconfigurations, run_faults, run_variants};

#[test]
fn reported_freeze_omits_the_idle_time_before_a_fault() {
    for target in [Primary, Backup] {
        for fault in [Fault::Crash, Fault::KillProcess, Fault::Migrate { destination: None }] {
            let outcomes = run_variants(4, &[plan_fault(12_000, target, fault, 1_000)], |it| {
                (it.matches[0].is_ticking, it.matches[0].player_count) = (false, 0);
            });
            assert_reconfigurations(&outcomes, 1);
            assert_each(&outcomes, |it| it.longest_reported_freeze < 500 * MILLISECOND);
        }
    }
}

#[test]
fn reported_freeze_of_a_ticking_match_is_within_100_ms_of_the_gap_of_its_players() {
    for target in [Primary, Backup] {
        for fault in [Fault::Crash, Fault::StopProcess, Fault::DropMessages, Fault::Drift] {
            let outcomes = run_faults(4, &[plan_fault(START, target, fault, 3_000)]);
            assert_each(&outcomes, |it| {
                it.longest_reported_freeze + 100 * MILLISECOND > it.longest_gap
            });
        }
    }
}

#[test]
fn epoch_that_ends_before_output_resumes_is_reported() {
    let faults = [
        plan_fault(START, Primary, Fault::Crash, 0),
        aim_fault(Stage::ClaimStored, Backup, Fault::KillProcess, 0),
    ];
    let outcomes = run_variants(5, &faults, |_| {});
    assert_each(&outcomes, |it| (it.records.len(), it.report_count) == (3, 3));
}

#[test]
fn epoch_whose_primary_is_replaced_before_output_resumes_is_reported() {
    for stage in [Stage::ClaimSent, Stage::ClaimStored] {
        let faults = [
            plan_fault(START, Backup, Fault::KillProcess, 0),
            aim_fault(stage, Primary, ISOLATION, 3_000),
        ];
        let outcomes = run_faults(5, &faults);
        assert_each(&outcomes, |it| it.history_entry_count == it.records.len());
    }
}
