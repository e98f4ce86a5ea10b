//! A member records the end of a match whose program has not ended, or whose players lack updates.

use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::MatchOutcome;
use understudy_sim::scenario::Target::{Backup, Host, Member, Primary, Seeder};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, PlannedFault, Remote, Scenario, Stage,
};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, StoredRecord, run_scenario};

use crate::plans::{SETTLED_TIME, START, aim_fault, plan_fault};
use crate::variants::{assert_each, run_faults, run_variants, run_with_copies};

#[track_caller]
fn assert_aborted_by(outcomes: &[Outcome], max_milliseconds: u64) {
    assert_each(outcomes, |outcome| {
        outcome.records.last().is_some_and(|record| {
            matches!(record.outcome, Some(MatchOutcome::Ended(ExitStatus::Aborted(_))))
                && record.stored_at <= max_milliseconds * MILLISECOND
        })
    });
}

fn get_last_record(outcome: &Outcome) -> &StoredRecord {
    outcome.records.last().expect("the match has started")
}

/// The files of a stop are those of its primary, which has run exactly the log.
#[track_caller]
fn assert_final_primary(outcomes: &[Outcome]) {
    assert_each(outcomes, |it| {
        get_last_record(it).final_host == Some(get_last_record(it).member_hosts[0])
    });
}

#[test]
fn primary_aborts_a_running_match_at_once() {
    for targets in [&[Primary][..], &[Primary, Backup]] {
        let faults: Vec<_> =
            targets.iter().map(|it| plan_fault(START, *it, Fault::Abort, 0)).collect();
        let outcomes = run_faults(4, &faults);
        assert_aborted_by(&outcomes, START + 20);
        assert_final_primary(&outcomes);
    }
}

/// It first leaves 1 s to the primary, which usually has the same request.
#[test]
fn first_follower_takes_over_to_abort_a_running_match() {
    let outcomes = run_faults(4, &[plan_fault(START, Member(1), Fault::Abort, 0)]);
    assert_aborted_by(&outcomes, START + 1_100);
    assert_final_primary(&outcomes);
}

#[test]
fn member_aborts_a_match_that_is_frozen_for_lack_of_a_host() {
    for absent in [Primary, Backup] {
        // The survivor is the primary by then.
        let faults = [
            plan_fault(START, absent, Fault::Pause, 3_000),
            plan_fault(START + 1_000, Primary, Fault::Abort, 0),
        ];
        let outcomes = run_faults(2, &faults);
        assert_aborted_by(&outcomes, START + 1_020);
        assert_final_primary(&outcomes);
    }
}

#[test]
fn abort_waits_for_the_end_of_a_step_that_a_member_can_finish() {
    for host_count in [2, 4] {
        let faults = [
            plan_fault(START, Primary, Fault::StopProcess, 3_000),
            plan_fault(START, Backup, Fault::StopProcess, 3_000),
            plan_fault(START + 1_000, Primary, Fault::Abort, 0),
        ];
        let outcomes = run_faults(host_count, &faults);
        assert_aborted_by(&outcomes, START + 3_100);
        assert_final_primary(&outcomes);
    }
}

#[test]
fn abort_within_a_step_never_depends_on_the_files_of_an_absent_follower() {
    let faults = [
        plan_fault(START, Primary, Fault::StopProcess, 3_000),
        plan_fault(START + 50, Backup, Fault::Pause, 5_000),
        plan_fault(START + 1_500, Primary, Fault::Abort, 0),
    ];
    assert_final_primary(&run_faults(2, &faults));
}

#[test]
fn abort_of_a_match_whose_processes_all_hang_is_recorded_after_10_s() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(START, Primary, Fault::StopProcess, 14_000),
            plan_fault(START, Backup, Fault::StopProcess, 14_000),
            plan_fault(START + 1_500, target, Fault::Abort, 0),
        ];
        let outcomes = run_faults(2, &faults);
        assert_aborted_by(&outcomes, START + 11_620);
        assert_each(&outcomes, |it| get_last_record(it).final_host.is_some());
    }
}

#[test]
fn abort_takes_effect_at_each_stage_of_a_failover() {
    for stage in [Stage::ClaimSent, Stage::ClaimStored, Stage::Sealed, Stage::Resumed] {
        let faults = [
            plan_fault(START, Primary, Fault::Crash, 0),
            aim_fault(stage, Seeder, Fault::Abort, 0),
        ];
        assert_aborted_by(&run_faults(4, &faults), START + 120);
    }
    let faults = [
        plan_fault(START, Primary, Fault::Crash, 0),
        aim_fault(Stage::SeedingStarted, Seeder, Fault::Abort, 0),
    ];
    assert_aborted_by(&run_with_copies(Copies::Pages, 4, &faults), START + 120);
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
fn aborted_backup_records_the_exit_that_the_players_were_sent() {
    let arbiter_loss = Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);
    let faults = [
        plan_fault(START, Primary, arbiter_loss, 3_000),
        plan_fault(START + 500, Backup, Fault::Abort, 0),
    ];
    assert_each(&run_with_sigterm(&faults), has_recorded_signal);
}

/// Players have not been told of such an exit, and no second process has confirmed it.
#[test]
fn aborted_follower_does_not_record_an_exit_that_was_not_released() {
    let cut = Fault::Network(Remote::Hosts, Direction::Outbound, Impairment::PARTITION);
    let faults = [
        plan_fault(START, Backup, Fault::CrashProgram, 0),
        plan_fault(START, Backup, cut, 3_000),
        plan_fault(START + 200, Backup, Fault::Abort, 0),
    ];
    assert_aborted_by(&run_faults(2, &faults), START + 3_000);
}

#[test]
fn match_does_not_play_on_while_its_abort_is_claimed() {
    let delay = Impairment { delay: 300 * MILLISECOND, ..Impairment::default() };
    let faults = [
        plan_fault(START, Primary, Fault::Network(Remote::Arbiter, Direction::Both, delay), 3_000),
        plan_fault(START + 10, Primary, Fault::Abort, 0),
    ];
    assert_aborted_by(&run_with_exit(2, &faults, START + 100), START + 1_500);
}

/// The follower takes over after 1 s. The SIGTERM arrives while it claims the end.
#[test]
fn match_does_not_play_on_while_a_follower_claims_its_abort() {
    let impair_arbiter = |impairment| Fault::Network(Remote::Arbiter, Direction::Both, impairment);
    let delay = Impairment { delay: 300 * MILLISECOND, ..Impairment::default() };
    let faults = [
        plan_fault(START, Primary, impair_arbiter(Impairment::PARTITION), 3_000),
        plan_fault(START, Backup, impair_arbiter(delay), 3_000),
        plan_fault(START + 10, Backup, Fault::Abort, 0),
    ];
    assert_aborted_by(&run_with_exit(2, &faults, START + 1_800), START + 2_500);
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

#[test]
fn followers_that_have_the_log_confirm_the_files_of_a_stop() {
    let mut faults =
        [2, 3].map(|index| plan_fault(SETTLED_TIME, Member(index), Fault::Crash, 0)).to_vec();
    faults.push(plan_fault(SETTLED_TIME + 20, Primary, Fault::Abort, 0));
    assert_each(&run_with_copies(Copies::Four, 4, &faults), |it| it.export_count == 2);
}

/// The race of seed 99693. The member that records the end has run fewer steps than the one that it names.
#[test]
fn files_of_a_forced_stop_are_of_the_step_of_its_output() {
    let partition = Fault::Network(Remote::Hosts, Direction::Both, Impairment::PARTITION);
    for (copies, aborting_indexes) in [Copies::Three, Copies::Four]
        .into_iter()
        .flat_map(|copies| [&[1][..], &[2], &[1, 2], &[0, 1, 2]].map(|it| (copies, it)))
    {
        for delay in [0, 30, 60] {
            let time = SETTLED_TIME + delay;
            let mut faults: Vec<_> =
                (0..4).map(|host| plan_fault(time, Host(host), partition, 15_000)).collect();
            faults.extend(
                aborting_indexes
                    .iter()
                    .map(|it| plan_fault(time + 1, Member(*it), Fault::Abort, 0)),
            );
            assert_each(&run_with_copies(copies, 4, &faults), |it| it.export_count > 0);
        }
    }
}

/// Two followers get the stop, and neither could seal after a takeover. The log of member 3 ends
/// `lag_milliseconds` early.
fn run_forced_stop_with_isolated_members(lag_milliseconds: u64) {
    let partition = Fault::Network(Remote::Hosts, Direction::Both, Impairment::PARTITION);
    let time = SETTLED_TIME + lag_milliseconds;
    let mut faults = vec![plan_fault(SETTLED_TIME, Member(3), partition, 30_000)];
    faults.extend((0..3).map(|index| plan_fault(time, Member(index), partition, 30_000)));
    faults.extend(
        [(100, 1), (300, 3)]
            .map(|(delay, index)| plan_fault(time + delay, Member(index), Fault::Abort, 0)),
    );
    assert_each(&run_with_copies(Copies::Four, 4, &faults), |it| it.export_count == 1);
}

#[test]
fn final_replica_of_a_forced_stop_runs_the_released_steps_in_its_log() {
    run_forced_stop_with_isolated_members(0);
}

#[test]
fn files_of_a_forced_stop_have_the_released_steps_that_the_claimant_has_not_received() {
    run_forced_stop_with_isolated_members(500);
}
