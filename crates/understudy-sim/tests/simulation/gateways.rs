//! The session of a gateway through faults. The checks of P1 to P3 cover its frames.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Primary, Seeder, Spare};
use understudy_sim::scenario::{Direction, Fault, Impairment, PlannedFault, Remote, Stage};
use understudy_sim::time::MILLISECOND;

use crate::plans::{ISOLATION, START, aim_fault, plan_fault};
use crate::variants::{
    assert_each, assert_failovers, assert_freeze, count_failovers, run_variants,
};

#[track_caller]
fn run_with_gateway(faults: &[PlannedFault], expected_gateway_count: usize) -> Vec<Outcome> {
    let outcomes = run_variants(4, faults, |scenario| scenario.matches[0].has_gateway = true);
    assert_each(&outcomes, |it| it.gateway_count == expected_gateway_count);
    outcomes
}

#[test]
fn gateway_keeps_its_session_through_failovers_and_migrations() {
    for target in [Primary, Backup] {
        for fault in [Fault::Crash, Fault::Pause, ISOLATION, Fault::Migrate { destination: None }] {
            let outcomes = run_with_gateway(&[plan_fault(START, target, fault, 2_000)], 1);
            // A silent follower of four may return before it is removed.
            assert_each(&outcomes, |it| {
                let may_return = target == Backup
                    && [Fault::Pause, ISOLATION].contains(&fault)
                    && it.member_hosts.len() == 4;
                (u64::from(!may_return)..=1).contains(&count_failovers(it))
            });
            assert_freeze(&outcomes, 150);
        }
    }
}

#[test]
fn gateway_keeps_its_session_through_a_pause_of_less_than_4_s() {
    let outcomes = run_with_gateway(&[plan_fault(START, Primary, Fault::PauseGateway, 3_900)], 1);
    assert_failovers(&outcomes, 0);
    assert_freeze(&outcomes, 50);
}

#[test]
fn paused_gateway_keeps_its_session_while_the_match_leaves_the_hosts_of_its_route() {
    let faults = [
        plan_fault(START, Primary, Fault::PauseGateway, 3_800),
        plan_fault(START + 100, Primary, Fault::Crash, 0),
        plan_fault(START + 1_100, Primary, Fault::Crash, 0),
        plan_fault(START + 2_100, Primary, Fault::Crash, 0),
    ];
    let outcomes = run_variants(7, &faults, |scenario| scenario.matches[0].has_gateway = true);
    assert_each(&outcomes, |it| it.gateway_count == 1);
}

#[test]
fn silent_gateway_is_replaced_and_players_do_not_notice() {
    for fault in [Fault::CrashGateway, Fault::PauseGateway] {
        let outcomes = run_with_gateway(&[plan_fault(START, Primary, fault, 8_000)], 2);
        assert_failovers(&outcomes, 0);
        assert_freeze(&outcomes, 50);
    }
}

#[test]
fn crashed_gateway_is_replaced_once_although_the_primary_crashes_too() {
    // The match ends the session 5 to 6 s after the first fault.
    for delay in [0, 3_000].into_iter().chain((5_000..6_200).step_by(200)) {
        let faults = [
            plan_fault(START, Primary, Fault::CrashGateway, 0),
            plan_fault(START + delay, Primary, Fault::Crash, 0),
        ];
        assert_freeze(&run_with_gateway(&faults, 2), 150);
    }
}

#[test]
fn backup_replaces_a_primary_that_is_partitioned_from_the_gateways() {
    for direction in [Direction::Both, Direction::Inbound] {
        let partition = Fault::Network(Remote::Players, direction, Impairment::PARTITION);
        for (target, expected_count) in [(Primary, 1), (Backup, 0)] {
            let faults = [plan_fault(START, target, partition, 40_000)];
            let outcomes = run_variants(4, &faults, |scenario| {
                (scenario.matches[0].has_gateway, scenario.matches[0].player_count) = (true, 0);
            });
            assert_failovers(&outcomes, expected_count);
        }
    }
}

#[test]
fn gateway_finds_the_match_after_all_hosts_of_its_route_have_crashed() {
    let faults = [
        plan_fault(START, Spare, Fault::Crash, 0),
        plan_fault(START, Primary, Fault::Crash, 0),
        aim_fault(Stage::ClaimStored, Seeder, Fault::Crash, 0),
    ];
    let outcomes = run_variants(6, &faults, |scenario| scenario.matches[0].has_gateway = true);
    assert_each(&outcomes, |it| it.gateway_count == 1);
    assert_freeze(&outcomes, 3_000);
}

#[test]
fn end_waits_for_a_gateway_that_pauses_at_the_exit() {
    let faults = [plan_fault(START, Primary, Fault::PauseGateway, 3_900)];
    let outcomes = run_variants(4, &faults, |scenario| {
        scenario.matches[0].has_gateway = true;
        scenario.faults.push(plan_fault(START + 100, Primary, Fault::Terminate, 0));
    });
    assert_each(&outcomes, |outcome| {
        outcome.records.last().unwrap().stored_at > (START + 3_900) * MILLISECOND
    });
}
