//! A member records the end of a match whose program has not ended, or whose players lack updates.

use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::MatchOutcome;
use understudy_sim::scenario::Target::{Backup, Host, Primary, Seeder};
use understudy_sim::scenario::{
    Direction, Fault, Impairment, PlannedFault, Remote, Scenario, Stage,
};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, run_scenario};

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
fn abort_within_a_step_never_depends_on_the_files_of_an_absent_backup() {
    let faults = [
        plan_fault(START, Primary, Fault::StopProcess, 3_000),
        plan_fault(START + 50, Backup, Fault::Pause, 3_000),
        plan_fault(START + 1_500, Primary, Fault::Abort, 0),
    ];
    assert_each(&run_faults(2, &faults), |outcome| {
        outcome.records.last().is_some_and(|it| it.final_host == Some(it.member_hosts[0]))
    });
}

#[test]
fn abort_within_a_step_accepts_the_files_of_a_member_that_answers() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(START, Primary, Fault::StopProcess, 3_000),
            plan_fault(START, Backup, Fault::StopProcess, 3_000),
            plan_fault(START + 1_500, target, Fault::Abort, 0),
        ];
        let outcomes = run_faults(2, &faults);
        assert_aborted_by(&outcomes, START + 1_520);
        assert!(outcomes.iter().any(|it| it.records.last().unwrap().final_host.is_none()));
    }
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
    run_with_exit(2, faults, START)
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

/// The backup receives the same messages as if both had crashed, and the players had been told so.
#[test]
fn aborted_backup_that_is_cut_off_records_its_own_crash() {
    let cut = Fault::Network(Remote::Hosts, Direction::Outbound, Impairment::PARTITION);
    let faults = [
        plan_fault(START, Backup, Fault::CrashProgram, 0),
        plan_fault(START, Backup, cut, 3_000),
        plan_fault(START + 200, Backup, Fault::Abort, 0),
    ];
    assert!(run_faults(2, &faults).iter().any(has_recorded_signal));
}

#[test]
fn match_does_not_play_on_while_its_abort_is_claimed() {
    let impair_arbiter = |impairment| Fault::Network(Remote::Arbiter, Direction::Both, impairment);
    let delay = Impairment { delay: 300 * MILLISECOND, ..Impairment::default() };
    let faults = [
        plan_fault(START, Primary, impair_arbiter(Impairment::PARTITION), 3_000),
        plan_fault(START, Backup, impair_arbiter(delay), 3_000),
        plan_fault(START + 10, Backup, Fault::Abort, 0),
    ];
    assert_aborted_by(&run_with_exit(2, &faults, START + 700), START + 1_500);
}

/// Runs `faults`, and sends SIGTERM at `exit_milliseconds`.
fn run_with_exit(
    host_count: usize,
    faults: &[PlannedFault],
    exit_milliseconds: u64,
) -> Vec<Outcome> {
    let sigterm = plan_fault(exit_milliseconds, Primary, Fault::Terminate, 0);
    run_variants(host_count, faults, |scenario| scenario.faults.push(sigterm))
}

/// Cuts all `host_count` hosts off from the players for `milliseconds`.
fn plan_player_outage(host_count: usize, milliseconds: u64) -> Vec<PlannedFault> {
    let outage = Fault::Network(Remote::Players, Direction::Both, Impairment::PARTITION);
    (0..host_count).map(|index| plan_fault(START, Host(index), outage, milliseconds)).collect()
}

#[track_caller]
fn assert_ended_within(outcomes: &[Outcome], milliseconds: std::ops::Range<u64>) {
    assert_each(outcomes, |outcome| {
        let stored_at = outcome.records.last().unwrap().stored_at;
        has_recorded_signal(outcome) && milliseconds.contains(&(stored_at / MILLISECOND - START))
    });
}

#[test]
fn end_waits_for_players_in_a_short_outage() {
    assert_ended_within(
        &run_with_exit(2, &plan_player_outage(2, 4_500), START + 100),
        4_500..6_000,
    );
}

#[test]
fn freeze_does_not_use_up_the_time_for_the_last_updates() {
    let mut faults = plan_player_outage(2, 11_000);
    faults.extend([Primary, Backup].map(|it| plan_fault(START + 500, it, Fault::Pause, 9_000)));
    assert_ended_within(&run_with_exit(2, &faults, START + 100), 11_000..13_000);
}

#[test]
fn new_primary_waits_for_a_player_that_has_answered_its_predecessor() {
    let outage = Fault::Network(Remote::Players, Direction::Both, Impairment::PARTITION);
    let faults = [
        plan_fault(START + 12_000, Backup, outage, 3_000),
        plan_fault(START + 12_000, Primary, Fault::Crash, 0),
    ];
    let outcomes = run_variants(4, &faults, |scenario| {
        // The updates of 5 s exceed the window of the player that does not read.
        scenario.matches[0].padding_bytes = 3_000;
        scenario.faults.push(plan_fault(START, Primary, Fault::StopReading, 0));
        scenario.faults.push(plan_fault(START + 5_000, Primary, Fault::Terminate, 0));
    });
    assert_ended_within(&outcomes, 15_000..130_000);
}

#[test]
fn members_without_processes_record_a_committed_exit() {
    let mut faults = plan_player_outage(2, 4_000);
    faults.extend([Primary, Backup].map(|it| plan_fault(START + 1_000, it, Fault::KillProcess, 0)));
    assert_ended_within(&run_with_exit(2, &faults, START + 100), 1_000..4_000);
}

#[test]
fn failovers_do_not_restart_the_wait_for_silent_players() {
    for target in [Primary, Backup] {
        let mut faults = plan_player_outage(4, 20_000);
        faults.extend((1..=3).map(|it| plan_fault(START + it * 1_700, target, Fault::Pause, 250)));
        assert_ended_within(&run_with_exit(4, &faults, START + 100), 6_000..10_000);
    }
}

/// The race of seed 747775. The backup does not learn that its primary has committed the exit.
#[test]
fn abort_keeps_the_exit_status_after_a_takeover_whose_process_has_failed() {
    let faults = [
        plan_fault(START, Primary, Fault::Terminate, 0),
        plan_fault(START + 15, Primary, Fault::Crash, 0),
        aim_fault(Stage::ClaimStored, Primary, Fault::KillProcess, 0),
        aim_fault(Stage::ClaimStored, Primary, Fault::Abort, 0),
    ];
    for seed in 0..40 {
        assert_eq!(
            run_scenario(Scenario::new(seed, 4, faults.to_vec())).err(),
            None,
            "seed {seed}"
        );
    }
}
