//! The freeze in the report of a reconfiguration.

use understudy_protocol::replication::TakeoverCause;
use understudy_sim::scenario::Target::{Backup, Primary, Seeder};
use understudy_sim::scenario::{Fault, Stage};
use understudy_sim::time::MILLISECOND;

use crate::plans::{ISOLATION, SETTLED_TIME, START, aim_fault, plan_fault};
use crate::variants::{assert_each, run_faults, run_variants};
use crate::votes::{THREE_OR_FOUR_MEMBERS, run_layouts};

#[test]
fn reported_freeze_omits_the_idle_time_before_a_fault() {
    for target in [Primary, Backup] {
        for fault in [Fault::Crash, Fault::KillProcess, Fault::Migrate { destination: None }] {
            let outcomes = run_variants(4, &[plan_fault(12_000, target, fault, 1_000)], |it| {
                (it.matches[0].is_ticking, it.matches[0].player_count) = (false, 0);
            });
            // A failed process of a follower is replaced without a change of the record.
            let min_count = if (target, fault) == (Backup, Fault::KillProcess) { 1 } else { 2 };
            assert_each(&outcomes, |it| it.report_count >= min_count);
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
fn takeover_reports_its_trigger() {
    for (fault, expected_cause) in [
        (Fault::Crash, TakeoverCause::HostFailed),
        (Fault::KillProcess, TakeoverCause::ProcessUnusable),
        (Fault::Migrate { destination: None }, TakeoverCause::Departure),
    ] {
        let outcomes = run_faults(5, &[plan_fault(SETTLED_TIME, Primary, fault, 3_000)]);
        assert_each(&outcomes, |it| it.takeover_causes == [expected_cause]);
    }
}

#[test]
fn epoch_whose_primary_is_replaced_before_output_resumes_is_reported() {
    for (stage, fault) in [
        (Stage::ClaimStored, Fault::KillProcess),
        (Stage::ClaimStored, ISOLATION),
        (Stage::Sealed, ISOLATION),
    ] {
        let faults = [
            plan_fault(SETTLED_TIME, Primary, Fault::Crash, 0),
            aim_fault(stage, Seeder, fault, 3_000),
        ];
        let outcomes = run_layouts(&THREE_OR_FOUR_MEMBERS, &faults);
        assert_each(&outcomes, |it| it.history_entry_count as u64 == 1 + it.takeover_count);
    }
}

#[test]
fn first_primary_learns_that_its_successor_has_all_copies() {
    for host_count in [3, 4] {
        let outcomes = run_faults(host_count, &[plan_fault(130, Primary, Fault::Pause, 400)]);
        assert_each(&outcomes, |it| it.takeover_count > 0 && !it.is_start_pending);
    }
}
