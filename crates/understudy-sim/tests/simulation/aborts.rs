//! A member records the end of a match whose program has not ended.

use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::MatchOutcome;
use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Primary, Seeder};
use understudy_sim::scenario::{Direction, Fault, Impairment, PlannedFault, Remote, Stage};
use understudy_sim::time::MILLISECOND;

use crate::plans::{START, aim_fault, plan_fault};
use crate::variants::{assert_each, run_faults, run_variants};

#[track_caller]
fn assert_aborted_by(outcomes: &[Outcome], max_milliseconds: u64) {
    assert_each(outcomes, |outcome| {
        outcome.records.last().is_some_and(|record| {
            matches!(record.outcome, Some(MatchOutcome::Ended(ExitStatus::Aborted(_))))
                && record.stored_at <= max_milliseconds * MILLISECOND
        })
    });
}

#[test]
fn either_member_or_both_abort_a_running_match() {
    for targets in [&[Primary][..], &[Backup], &[Primary, Backup]] {
        let faults: Vec<_> =
            targets.iter().map(|it| plan_fault(START, *it, Fault::Abort, 0)).collect();
        assert_aborted_by(&run_faults(4, &faults), START + 20);
    }
}

#[test]
fn member_aborts_a_match_that_is_frozen_for_lack_of_a_host() {
    for (absent, survivor) in [(Primary, Backup), (Backup, Primary)] {
        let faults = [
            plan_fault(START, absent, Fault::Pause, 3_000),
            plan_fault(START + 1_000, survivor, Fault::Abort, 0),
        ];
        assert_aborted_by(&run_faults(2, &faults), START + 1_020);
    }
}

#[test]
fn member_aborts_a_match_whose_processes_are_both_stopped() {
    let faults = [
        plan_fault(START, Primary, Fault::StopProcess, 3_000),
        plan_fault(START, Backup, Fault::StopProcess, 3_000),
        plan_fault(START + 1_000, Primary, Fault::Abort, 0),
    ];
    assert_aborted_by(&run_faults(4, &faults), START + 1_020);
}

#[test]
fn abort_takes_effect_at_each_stage_of_a_failover() {
    for stage in
        [Stage::SeedingStarted, Stage::Sealed, Stage::ClaimSent, Stage::ClaimStored, Stage::Resumed]
    {
        let faults = [
            plan_fault(START, Primary, Fault::Crash, 0),
            aim_fault(stage, Seeder, Fault::Abort, 0),
        ];
        assert_aborted_by(&run_faults(4, &faults), START + 120);
    }
}

/// Runs `faults` on two hosts, and sends SIGTERM at `START`.
fn run_with_sigterm(faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(2, faults, |it| it.faults.push(plan_fault(START, Primary, Fault::Terminate, 0)))
}

fn has_recorded_signal(outcome: &Outcome) -> bool {
    outcome.records.last().is_some_and(|record| {
        matches!(record.outcome, Some(MatchOutcome::Ended(ExitStatus::Signaled(_))))
    })
}

#[test]
fn aborted_backup_records_an_exit_that_the_primary_has_not_reached() {
    let faults = [
        plan_fault(START, Primary, Fault::StopProcess, 3_000),
        plan_fault(START + 200, Backup, Fault::Abort, 0),
    ];
    // A primary that is stopped within a step logs no signal, and that match is aborted.
    assert!(run_with_sigterm(&faults).iter().any(has_recorded_signal));
}

#[test]
fn aborted_backup_records_the_exit_that_the_players_were_sent() {
    let arbiter_loss = Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);
    let faults = [
        plan_fault(START, Primary, arbiter_loss, 3_000),
        plan_fault(START + 500, Backup, Fault::Abort, 0),
    ];
    assert_each(&run_with_sigterm(&faults), has_recorded_signal);
}
