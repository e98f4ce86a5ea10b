//! Matches in a fleet that declares zones. `Property::Recovery` checks the members of each run too.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Host, Primary, Spare};
use understudy_sim::scenario::{FailureDomain, Fault, PlannedFault, SpareMode};

use crate::plans::{ISOLATION, SETTLED_TIME, plan_fault};
use crate::variants::{assert_each, assert_freeze, assert_reconfigurations, run_variants};

const ZONE_CRASH: Fault = Fault::CrashDomain(FailureDomain::Zone);

/// Runs `faults` on twelve hosts in twelve racks, with one spare that holds pages and with two that replay.
fn run_in_zones(zone_count: usize, faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(12, faults, |scenario| {
        scenario.cluster.zone_count = zone_count;
        if scenario.matches[0].spare_mode == SpareMode::Replay {
            scenario.matches[0].spare_mode = SpareMode::Auto;
        }
    })
}

fn has_separate_members(outcome: &Outcome, zone_count: usize) -> bool {
    (outcome.records.iter().map(|record| &record.member_hosts))
        .all(|hosts| hosts[0] % zone_count != hosts[1] % zone_count)
}

fn count_largest_zone(hosts: &[usize], zone_count: usize) -> usize {
    let count_hosts = |zone| hosts.iter().filter(|host| *host % zone_count == zone).count();
    (0..zone_count).map(count_hosts).max().unwrap_or(0)
}

#[test]
fn match_survives_the_loss_of_any_of_three_zones() {
    for target in [Primary, Backup, Spare] {
        let outcomes = run_in_zones(3, &[plan_fault(SETTLED_TIME, target, ZONE_CRASH, 0)]);
        assert_each(&outcomes, |it| has_separate_members(it, 3) && it.member_hosts.len() >= 2);
        assert_each(&outcomes, |it| count_largest_zone(&it.member_hosts, 3) <= 2);
        // A detector waits 100 ms longer when hosts of several racks are silent at once.
        assert_freeze(&outcomes, 300);
    }
}

#[test]
fn match_survives_the_loss_of_one_of_two_zones() {
    for target in [Primary, Backup] {
        let outcomes = run_in_zones(2, &[plan_fault(SETTLED_TIME, target, ZONE_CRASH, 0)]);
        assert_reconfigurations(&outcomes, 1);
    }
}

#[test]
fn no_repair_or_migration_puts_both_members_in_one_zone() {
    let migration = Fault::Migrate { destination: None };
    for target in [Primary, Backup] {
        for fault in [Fault::Crash, Fault::Pause, ISOLATION, migration, Fault::Drift] {
            let outcomes = run_in_zones(3, &[plan_fault(SETTLED_TIME, target, fault, 1_000)]);
            assert_each(&outcomes, |it| {
                it.reconfiguration_count > 0 && has_separate_members(it, 3)
            });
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
        sizes.eq([1, 2, 1])
    });
}

#[test]
fn match_in_a_fleet_of_one_zone_does_not_move() {
    assert_reconfigurations(&run_in_zones(1, &[]), 0);
    let outcomes = run_in_zones(1, &[plan_fault(SETTLED_TIME, Primary, Fault::Crash, 0)]);
    assert_reconfigurations(&outcomes, 1);
    assert_freeze(&outcomes, 120);
}
