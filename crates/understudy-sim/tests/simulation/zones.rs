//! Matches in a fleet that declares zones. `Property::Recovery` checks the members of each run too.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Host, Member, Primary, Spare};
use understudy_sim::scenario::{Copies, FailureDomain, Fault, PlannedFault};

use crate::isolated_hosts::plan_arbiter_partition;
use crate::plans::{ISOLATION, SETTLED_TIME, plan_fault};
use crate::variants::{
    assert_each, assert_failovers, assert_freeze, assert_reconfigurations, can_lose_any_domain,
    run_choices, run_variants,
};

const ZONE_CRASH: Fault = Fault::CrashDomain(FailureDomain::Zone);

/// Runs `faults` on twelve hosts in twelve racks, with staged pages and with four members.
fn run_in_zones(zone_count: usize, faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(12, faults, |scenario| {
        scenario.cluster.zone_count = zone_count;
        if scenario.matches[0].copies == Copies::Three {
            scenario.matches[0].copies = Copies::Four;
        }
    })
}

fn has_separate_members(outcome: &Outcome, zone_count: usize) -> bool {
    (outcome.records.iter().map(|record| &record.member_hosts))
        .all(|hosts| can_lose_any_domain(hosts, zone_count))
}

fn count_largest_zone(hosts: &[usize], zone_count: usize) -> usize {
    let count_hosts = |zone| hosts.iter().filter(|host| *host % zone_count == zone).count();
    (0..zone_count).map(count_hosts).max().unwrap_or(0)
}

#[test]
fn match_survives_the_loss_of_any_of_three_zones() {
    for target in [Primary, Backup, Spare] {
        let outcomes = run_in_zones(3, &[plan_fault(SETTLED_TIME, target, ZONE_CRASH, 0)]);
        assert_each(&outcomes, |it| has_separate_members(it, 3));
        assert_each(&outcomes, |it| count_largest_zone(&it.member_hosts, 3) <= 2);
        // A detector waits 100 ms longer when hosts of several racks are silent at once.
        assert_freeze(&outcomes, 300);
    }
}

#[test]
fn match_survives_the_loss_of_one_of_two_zones() {
    for target in [Primary, Backup] {
        let outcomes = run_in_zones(2, &[plan_fault(SETTLED_TIME, target, ZONE_CRASH, 0)]);
        assert_each(&outcomes, |it| it.takeover_count == u64::from(target == Primary));
        // A detector waits 800 ms longer when most of its partners are silent.
        assert_freeze(&outcomes, 1_200);
    }
}

#[test]
fn no_repair_or_migration_puts_all_members_in_one_zone() {
    let migration = Fault::Migrate { destination: None };
    for target in [Primary, Backup] {
        for fault in [Fault::Crash, Fault::Pause, ISOLATION, migration, Fault::Drift] {
            let outcomes = run_in_zones(3, &[plan_fault(SETTLED_TIME, target, fault, 1_000)]);
            assert_each(&outcomes, |it| has_separate_members(it, 3));
            assert_each(&outcomes, |it| count_largest_zone(&it.member_hosts, 3) <= 2);
        }
    }
}

#[test]
fn members_in_one_zone_are_separated_once_another_returns() {
    let restart = Fault::Restart { keeps_disk: true };
    let faults = [1, 3, 5].map(|host| plan_fault(SETTLED_TIME, Host(host), restart, 2_000));
    let outcomes = run_variants(6, &faults, |scenario| scenario.cluster.zone_count = 2);
    assert_each(&outcomes, |it| {
        let sizes = it.records.iter().map(|record| count_largest_zone(&record.member_hosts, 2));
        let mut sizes = sizes.zip(it.records.iter().map(|record| record.member_hosts.len()));
        sizes.any(|(largest, all)| largest == all)
            && count_largest_zone(&it.member_hosts, 2) == it.member_hosts.len().div_ceil(2)
    });
}

#[test]
fn match_in_a_fleet_of_one_zone_does_not_move() {
    assert_reconfigurations(&run_in_zones(1, &[]), 0);
    let outcomes = run_in_zones(1, &[plan_fault(SETTLED_TIME, Primary, Fault::Crash, 0)]);
    assert_failovers(&outcomes, 1);
    assert_freeze(&outcomes, 120);
}

#[test]
fn match_without_room_for_a_fourth_member_survives_a_pause_and_then_a_zone() {
    for (crashed_index, paused_index) in (0..4).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let refuse_copies =
            |host| plan_fault(SETTLED_TIME, Host(host), Fault::RefuseSecondSpares, 0);
        let mut faults: Vec<_> = (0..12).map(refuse_copies).collect();
        faults.extend([
            plan_fault(SETTLED_TIME + 1, Member(crashed_index), Fault::Crash, 0),
            plan_fault(20_000, Member(paused_index), Fault::Pause, 2_000),
            plan_fault(20_400, Primary, ZONE_CRASH, 0),
        ]);
        let outcomes = run_choices(&[Copies::Four], 12, &faults, |it| it.cluster.zone_count = 3);
        assert_each(&outcomes, |it| !it.is_lost);
    }
}

/// Each move alone keeps the members in two zones, so the rebalancers of both hosts may choose it at once.
#[test]
fn two_moves_for_balance_to_one_zone_do_not_concentrate_the_members() {
    let start_late = |host| plan_fault(0, Host(host), Fault::Cordon, 1_000);
    let mut faults = vec![start_late(2), start_late(5)];
    faults.extend([(0, 2), (1, 5)].map(|(index, destination)| {
        let time = SETTLED_TIME + 2_000 * index as u64;
        plan_fault(time, Member(0), Fault::Rebalance { destination }, 10_000)
    }));
    let outcomes = run_choices(&[Copies::Two], 6, &faults, |it| it.cluster.zone_count = 3);
    assert_each(&outcomes, |it| has_separate_members(it, 3) && it.member_hosts.contains(&2));
}

#[test]
fn match_survives_a_crash_in_the_only_zone_that_reaches_the_arbiter() {
    let mut faults = Vec::from([1, 3, 5].map(|host| plan_arbiter_partition(Host(host))));
    // The hosts reconnect at different times, and members may still move then.
    faults.extend([
        plan_fault(38_000, Primary, Fault::Crash, 0),
        plan_fault(55_000, Primary, Fault::Pause, 1),
    ]);
    let choices = [Copies::Two, Copies::Pages, Copies::Three, Copies::Four];
    assert_freeze(&run_choices(&choices, 6, &faults, |it| it.cluster.zone_count = 2), 3_000);
}
