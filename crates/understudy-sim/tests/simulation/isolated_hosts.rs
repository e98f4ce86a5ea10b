//! A host that sends heartbeats, but cannot reach the arbiter.

use std::ops::RangeInclusive;

use understudy_sim::scenario::Target::{Backup, Primary, Spare};
use understudy_sim::scenario::{Direction, Fault, Impairment, PlannedFault, Remote, Target};
use understudy_sim::time::MILLISECOND;

use crate::plans::{START, plan_fault};
use crate::variants::{
    assert_each, assert_freeze, assert_reconfigurations, run_faults, run_variants,
};

fn plan_arbiter_partition(target: Target) -> PlannedFault {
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
        assert_each(&outcomes, |it| expected_counts.contains(&it.reconfiguration_count));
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
    check_recovery(&faults, [2..=4, 2..=2]);
}

#[test]
fn isolated_backup_stays_if_there_is_no_other_host() {
    let outcomes = run_faults(2, &[plan_arbiter_partition(Backup)]);
    assert_freeze(&outcomes, 100);
    assert_reconfigurations(&outcomes, 0);
}

#[test]
#[should_panic(expected = "the match is frozen until the primary reaches the arbiter")]
fn isolated_primary_is_replaced_before_its_backup_fails() {
    let faults = [plan_arbiter_partition(Primary), plan_fault(35_000, Backup, Fault::Crash, 0)];
    assert!(
        run_faults(5, &faults).iter().all(|outcome| outcome.longest_gap < 3_000 * MILLISECOND),
        "the match is frozen until the primary reaches the arbiter"
    );
}
