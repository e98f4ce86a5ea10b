//! A host that sends heartbeats, but cannot reach the arbiter.

use std::ops::RangeInclusive;

use understudy_sim::Outcome;
use understudy_sim::run_scenario;
use understudy_sim::scenario::Target::{Backup, Primary, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, PlannedFault, Remote, Scenario, Target,
};
use understudy_sim::time::MILLISECOND;

use crate::plans::{START, plan_fault};
use crate::variants::{
    assert_each, assert_failovers, assert_freeze, count_failovers, run_choices, run_faults,
    run_variants, run_with_copies,
};

pub fn plan_arbiter_partition(target: Target) -> PlannedFault {
    let fault = Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);
    plan_fault(START, target, fault, 45_000)
}

/// Checks that `faults` take `expected_counts` reconfigurations and no long freeze, with one rack and with five.
/// With one rack a spare stays on an isolated host, so a migration may follow a failover.
#[track_caller]
fn check_recovery(faults: &[PlannedFault], expected_counts: [RangeInclusive<u64>; 2]) {
    for (rack_count, expected_counts) in [1, 5].into_iter().zip(expected_counts) {
        let outcomes = run_variants(5, faults, |it| it.cluster.rack_count = rack_count);
        assert_freeze(&outcomes, 1_000);
        assert_each(&outcomes, |it| expected_counts.contains(&count_failovers(it)));
    }
}

#[test]
fn migration_skips_an_isolated_spare() {
    for target in [Primary, Backup] {
        let faults = [
            plan_arbiter_partition(Spare),
            plan_fault(14_000, target, Fault::Migrate { destination: None }, 2_000),
            plan_fault(17_000, Primary, Fault::Crash, 0),
        ];
        check_recovery(&faults, [2..=3, 2..=3]);
    }
}

#[test]
fn isolated_backup_is_replaced_before_it_must_take_over() {
    let faults = [plan_arbiter_partition(Backup), plan_fault(35_000, Primary, Fault::Crash, 0)];
    check_recovery(&faults, [2..=3, 2..=2]);
}

#[test]
fn match_with_an_isolated_spare_survives_consecutive_crashes() {
    let faults = [
        plan_arbiter_partition(Spare),
        plan_fault(25_000, Primary, Fault::Crash, 0),
        plan_fault(35_000, Primary, Fault::Crash, 0),
    ];
    // A spare that is a member leaves its isolated host by a further change.
    check_recovery(&faults, [2..=4, 2..=3]);
}

#[test]
fn isolated_backup_stays_if_there_is_no_other_host() {
    let outcomes = run_faults(2, &[plan_arbiter_partition(Backup)]);
    assert_freeze(&outcomes, 100);
    assert_failovers(&outcomes, 0);
}

#[test]
fn isolated_primary_is_replaced_before_its_backup_fails() {
    let faults = [plan_arbiter_partition(Primary), plan_fault(35_000, Backup, Fault::Crash, 0)];
    assert!(
        run_faults(5, &faults).iter().all(|outcome| outcome.longest_gap < 3_000 * MILLISECOND),
        "the match is frozen until the primary reaches the arbiter"
    );
}

#[test]
fn isolated_primary_hands_over_once() {
    check_recovery(&[plan_arbiter_partition(Primary)], [1..=1, 1..=1]);
}

#[test]
fn replaced_isolated_primary_does_not_block_a_repair_on_three_hosts() {
    for target in [Primary, Backup] {
        let faults = [plan_arbiter_partition(Primary), plan_fault(35_000, target, Fault::Crash, 0)];
        assert_freeze(&run_faults(3, &faults), 3_000);
    }
}

#[test]
fn isolated_primary_plays_on_if_no_member_can_claim_or_there_is_no_other_host() {
    let faults = [Primary, Backup].map(plan_arbiter_partition);
    let outcomes = run_faults(2, &faults[..1]);
    assert_freeze(&outcomes, 100);
    assert_each(&outcomes, |it| it.reconfiguration_count <= 1 && it.member_hosts.len() == 2);
    let outcomes = run_with_copies(Copies::Pages, 5, &faults);
    assert_freeze(&outcomes, 100);
    // The member whose host reconnects first may still replace the other.
    assert_each(&outcomes, |outcome| {
        outcome.records[1..].iter().all(|it| it.stored_at > 45_000 * MILLISECOND)
    });
}

#[test]
fn long_outage_of_the_arbiter_isolates_no_host() {
    let outcomes = run_faults(4, &[plan_fault(12_000, Primary, Fault::ArbiterOutage, 20_000)]);
    assert_freeze(&outcomes, 100);
    assert_failovers(&outcomes, 0);
}

/// Crashes two primaries before the isolation of the spare is detected.
pub fn run_early_crashes(choices: &[Copies]) -> Vec<Outcome> {
    let faults = [
        plan_arbiter_partition(Spare),
        plan_fault(2_500, Primary, Fault::Crash, 0),
        plan_fault(5_000, Primary, Fault::Crash, 0),
    ];
    run_choices(choices, 5, &faults, |_| {})
}

#[test]
fn match_survives_two_crashes_before_the_isolation_of_its_spare_is_detected() {
    assert_freeze(&run_early_crashes(&[Copies::Three, Copies::Four]), 3_000);
}

/// The rebalancer names the destination of each move, as a command can.
#[test]
fn isolated_backup_on_the_destination_of_a_migration_is_replaced() {
    let mut faults: Vec<_> = (0..3)
        .map(|host| {
            let migration = Fault::Migrate { destination: Some(host) };
            plan_fault(START + 2_000 * host as u64, Backup, migration, 1_500)
        })
        .collect();
    faults.push(plan_fault(7_000, Backup, plan_arbiter_partition(Backup).fault, 45_000));
    faults.push(plan_fault(42_000, Primary, Fault::Crash, 0));
    assert_freeze(&run_faults(5, &faults), 1_000);
}

#[test]
fn isolated_primary_hands_over_to_a_backup_that_asks_to_leave() {
    let faults = [
        plan_arbiter_partition(Primary),
        plan_fault(2_000, Backup, Fault::Migrate { destination: None }, 30_000),
    ];
    // A third member takes over instead. With six hosts, even four members can replace both.
    for rack_count in [1, 6] {
        let outcomes = run_variants(6, &faults, |it| it.cluster.rack_count = rack_count);
        assert_freeze(&outcomes, 1_000);
        assert_each(&outcomes, |it| count_failovers(it) <= 3);
        assert_each(&outcomes, |it| {
            let last_hosts = &it.list_changes().last().expect("the members change").member_hosts;
            it.get_initial_record().member_hosts[..2].iter().all(|host| !last_hosts.contains(host))
        });
    }
}

#[test]
fn isolated_spare_is_not_copied_to_another_isolated_host() {
    for seed in 0..10 {
        let run_plan = |faults| {
            let mut scenario = Scenario::new(seed, 5, faults);
            scenario.cluster.rack_count = 5;
            scenario.matches[0].copies = Copies::Three;
            run_scenario(scenario).unwrap()
        };
        let baseline = run_plan(Vec::new());
        let member_hosts = baseline.records[0].member_hosts.clone();
        let other_hosts = (0..5).filter(|host| !member_hosts.contains(host));
        let count_page_bytes = |spare_delay_milliseconds: u64| {
            let faults = other_hosts.clone().map(|host| {
                let is_spare_host = Some(host) == baseline.spare_host;
                let delay = if is_spare_host { spare_delay_milliseconds } else { 0 };
                let PlannedFault { target, fault, .. } = plan_arbiter_partition(Target::Host(host));
                plan_fault(START + delay, target, fault, 45_000 - 2 * delay)
            });
            let outcome = run_plan(faults.collect());
            assert_eq!(outcome.records[0].member_hosts, member_hosts, "seed {seed}");
            outcome.page_bytes.total
        };
        assert_eq!(count_page_bytes(5_000), baseline.page_bytes.total, "seed {seed}");
        // Simultaneous partitions are detected at different times, which allows a copy at each end.
        // The baseline has two copies. Later ones are larger, so the count is rounded down.
        let copy_count = count_page_bytes(0) / (baseline.page_bytes.total / 2);
        assert!(copy_count <= 4, "seed {seed}: {copy_count} copies");
    }
}
