//! Races that generated scenarios have found.

use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::MatchOutcome;
use understudy_sim::scenario::Target::{Backup, Candidate, Member, Primary, Seeder, Spare};
use understudy_sim::scenario::{Copies, Direction, Fault, Impairment, MEBIBYTE, Remote, Stage};
use understudy_sim::time::MILLISECOND;

use crate::plans::{SETTLED_TIME, START, aim_fault, plan_fault};
use crate::variants::{assert_each, assert_freeze, run_choices, run_with_copies};

#[test]
fn successor_drops_a_record_whose_file_only_the_crashed_primary_had() {
    for time in (START..START + 100).step_by(11) {
        let faults = [plan_fault(time, Primary, Fault::Crash, 0)];
        let outcomes = run_choices(&[Copies::Two, Copies::Four], 5, &faults, |scenario| {
            scenario.matches[0].ticks_per_file = Some(1);
        });
        assert_freeze(&outcomes, 300);
    }
}

#[test]
fn file_of_a_released_step_survives_the_crash_of_the_primary_and_its_verifier() {
    for time in (SETTLED_TIME..SETTLED_TIME + 100).step_by(11) {
        let faults = [Backup, Primary].map(|target| plan_fault(time, target, Fault::Crash, 0));
        let outcomes = run_choices(&[Copies::Three, Copies::Four], 6, &faults, |scenario| {
            scenario.matches[0].ticks_per_file = Some(1);
        });
        assert_freeze(&outcomes, 500);
    }
}

#[test]
fn learner_that_must_leave_stays_while_a_claim_may_have_named_it() {
    let delay = Impairment { delay: 2_100 * MILLISECOND, ..Impairment::default() };
    let slow_path = Fault::Network(Remote::Arbiter, Direction::Outbound, delay);
    let faults = [
        plan_fault(START - 1, Primary, slow_path, 500),
        plan_fault(START, Backup, Fault::Crash, 0),
        aim_fault(Stage::ClaimSent, Seeder, Fault::Pause, 4_000),
        aim_fault(Stage::ClaimSent, Candidate, Fault::Migrate { destination: None }, 4_000),
    ];
    assert_freeze(&run_with_copies(Copies::Two, 4, &faults), 4_300);
}

#[test]
fn pause_of_the_primary_does_not_make_a_dead_host_a_member_again() {
    let faults = [
        plan_fault(SETTLED_TIME, Spare, Fault::Crash, 0),
        plan_fault(SETTLED_TIME + 1_000, Primary, Fault::Pause, 200),
        plan_fault(SETTLED_TIME + 1_000, Backup, Fault::Pause, 200),
    ];
    // In an idle match, the dead member still holds all released entries.
    let outcomes = run_choices(&[Copies::Three], 3, &faults, |scenario| {
        (scenario.matches[0].is_ticking, scenario.matches[0].player_count) = (false, 0);
    });
    assert_each(&outcomes, |outcome| {
        let mut records =
            outcome.records.iter().filter(|it| it.stored_at > SETTLED_TIME * MILLISECOND);
        records.all(|record| record.member_hosts.len() == 2)
    });
}

#[test]
fn stop_after_a_takeover_keeps_the_exit_that_players_were_sent() {
    let outage = Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);
    for delay in [5, 10, 20] {
        let faults = [
            plan_fault(START - 1, Primary, outage, 1_000),
            plan_fault(START + delay, Primary, Fault::Crash, 0),
            aim_fault(Stage::ClaimStored, Seeder, Fault::Abort, 0),
        ];
        let outcomes = run_choices(&[Copies::Two, Copies::Four], 5, &faults, |scenario| {
            scenario.faults.push(plan_fault(START, Primary, Fault::Terminate, 0))
        });
        assert_each(&outcomes, |outcome| {
            let outcome = &outcome.records.last().unwrap().outcome;
            matches!(outcome, Some(MatchOutcome::Ended(ExitStatus::Signaled(_))))
        });
    }
}

#[test]
fn primary_without_a_process_requests_no_copy() {
    let partition = Fault::Network(Remote::Hosts, Direction::Both, Impairment::PARTITION);
    let faults = [
        plan_fault(START, Primary, partition, 1_000),
        plan_fault(START + 10, Primary, Fault::KillProcess, 0),
    ];
    // The copy for the third member is under way.
    run_choices(&[Copies::Three], 4, &faults, |it| it.matches[0].memory_bytes = 32 * MEBIBYTE);
}

#[test]
fn primary_that_receives_no_message_hands_over() {
    let faults = [plan_fault(SETTLED_TIME, Member(0), Fault::DropMessages, 10_000)];
    assert_freeze(&run_choices(&[Copies::Three, Copies::Four], 5, &faults, |_| {}), 2_000);
}

#[test]
fn starved_primary_hands_over_to_its_only_follower() {
    let faults = [plan_fault(START, Primary, Fault::StarveProcess, 10_000)];
    assert_freeze(&run_with_copies(Copies::Two, 3, &faults), 2_000);
}

/// The race of seed 12632. Only the former primary has the last file, and nobody can fetch it.
#[test]
fn claimant_that_lacks_a_file_does_not_resign_to_a_member_without_a_process() {
    let faults = [
        plan_fault(START, Primary, Fault::StallTransfers, 8_000),
        plan_fault(START + 70, Primary, Fault::KillProcess, 0),
    ];
    let outcomes = run_choices(&[Copies::Two, Copies::Three], 5, &faults, |scenario| {
        scenario.matches[0].ticks_per_file = Some(1);
    });
    assert_freeze(&outcomes, 3_000);
}
