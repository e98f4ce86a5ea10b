//! Where planned moves put the members, and which memory and clocks they keep.

use understudy_protocol::records::ReconfigurationCause;
use understudy_sim::scenario::Target::{Backup, Host, Member, Primary, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, Scenario, Target,
};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, StoredRecord, run_scenario};

use crate::plans::{SETTLED_TIME, START, plan_fault};
use crate::variants::{
    SEED_COUNT, assert_each, assert_failovers, assert_freeze, assert_reconfigurations,
    can_lose_any_domain, run_faults, run_variants, run_with_copies,
};

const MIGRATION: Fault = Fault::Migrate { destination: None };

/// A time at which the match of `enlarge_match` has a spare.
const LARGE_START: u64 = 2_500;

/// Makes the periodic digests take 16 s for the whole memory.
fn enlarge_match(scenario: &mut Scenario) {
    scenario.matches[0].memory_bytes = 64 * MEBIBYTE;
}

/// Runs `faults` on six hosts. The first primary is in the rack of the even ones.
#[track_caller]
fn run_in_two_racks(faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(6, faults, |scenario| scenario.cluster.rack_count = 2)
}

fn is_in_one_rack(record: &StoredRecord) -> bool {
    record.member_hosts.iter().all(|host| host % 2 == record.member_hosts[0] % 2)
}

#[test]
fn migration_keeps_the_members_in_separate_racks() {
    for target in [Primary, Backup] {
        let outcomes = run_in_two_racks(&[plan_fault(START, target, MIGRATION, 1_000)]);
        assert_failovers(&outcomes, 1);
        assert_each(&outcomes, |it| {
            it.records.iter().all(|record| can_lose_any_domain(&record.member_hosts, 2))
        });
    }
}

#[test]
fn members_are_separated_when_the_other_rack_returns() {
    for fault in [Fault::Pause, Fault::Restart { keeps_disk: true }, Fault::Cordon] {
        for duration in [3_000, 20_000] {
            let mut faults =
                [1, 3, 5].map(|host| plan_fault(START, Host(host), fault, duration)).to_vec();
            if fault == Fault::Cordon {
                faults.push(plan_fault(START + 500, Backup, MIGRATION, 1_000));
            }
            let outcomes = run_in_two_racks(&faults);
            assert_each(&outcomes, |it| {
                (fault == Fault::Cordon || it.records.iter().any(is_in_one_rack))
                    && !it.records.last().is_some_and(is_in_one_rack)
            });
        }
    }
}

#[test]
fn members_stay_in_the_rack_that_the_operator_has_named() {
    let faults = [
        plan_fault(START, Member(1), Fault::Migrate { destination: Some(2) }, 1_000),
        plan_fault(START + 15_000, Host(1), Fault::Pause, 1),
    ];
    let outcomes = run_in_two_racks(&faults);
    // Another member may leave that rack instead.
    assert_each(&outcomes, |it| {
        let changes = it.list_changes();
        changes.len() <= 2 && changes.iter().all(|record| record.member_hosts[..2] == [0, 2])
    });
    assert_each(&outcomes, |it| it.member_hosts[..2] == [0, 2]);
}

#[test]
fn migration_continues_after_its_target_has_taken_over() {
    let arbiter_loss = Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);
    let faults = [
        // Only host 3 can then take over.
        plan_fault(SETTLED_TIME, Host(1), arbiter_loss, 5_000),
        plan_fault(SETTLED_TIME, Host(2), arbiter_loss, 5_000),
        plan_fault(SETTLED_TIME + 3_000, Primary, Fault::Migrate { destination: Some(3) }, 1_500),
    ];
    assert_each(&run_with_copies(Copies::Four, 4, &faults), |it| {
        it.member_hosts[0] == 3 && it.member_hosts[1] != 0
    });
}

/// Returns a backup that stalls while no third host runs, and recovers before the primary can seal.
fn plan_spare_on_backup_host() -> Vec<PlannedFault> {
    vec![
        plan_fault(START, Spare, Fault::Restart { keeps_disk: true }, 4_000),
        plan_fault(START + 500, Primary, Fault::ArbiterOutage, 2_500),
        plan_fault(START + 1_500, Backup, Fault::StopProcess, 800),
    ]
}

#[test]
fn match_has_three_hosts_again_after_its_only_follower_has_stalled() {
    let outcomes = run_faults(3, &plan_spare_on_backup_host());
    assert_each(&outcomes, |it| {
        it.takeover_count == 0
            && (0..3).all(|host| it.member_hosts.contains(&host) || it.spare_host == Some(host))
    });
}

#[test]
fn follower_that_has_stalled_takes_over_without_a_third_host() {
    let mut faults = plan_spare_on_backup_host();
    faults.push(plan_fault(START + 2_200, Primary, Fault::Restart { keeps_disk: true }, 3_000));
    assert_each(&run_faults(3, &faults), |it| it.takeover_count == 1);
}

#[test]
fn migration_names_only_replicas_with_the_memory_of_the_primary() {
    for damaged in [Primary, Backup, Spare] {
        for leaving in [Primary, Backup] {
            let faults = [
                plan_fault(LARGE_START, leaving, MIGRATION, 4_000),
                plan_fault(LARGE_START - 1, damaged, Fault::DamageMemory, 0),
            ];
            // A spare that holds pages has no process that the fault could damage.
            let outcomes = run_variants(3, &faults, |scenario| {
                enlarge_match(scenario);
                if damaged == Spare {
                    scenario.matches[0].copies = Copies::Three;
                }
            });
            assert_each(&outcomes, |it| {
                // A primary that the spare outvotes leaves for drift instead.
                let has_moved = it.list_changes().iter().any(|record| {
                    record.cause == ReconfigurationCause::Migration || damaged == Primary
                });
                let max_bytes = if it.member_hosts.len() == 2 { MEBIBYTE } else { 0 };
                has_moved && it.page_bytes.foreground <= max_bytes
            });
            assert_freeze(&outcomes, 100);
        }
    }
}

#[test]
fn migration_reaches_its_named_host_after_a_damaged_backup_is_replaced() {
    for (host, outcome) in (1..3).flat_map(|host| {
        let faults = [
            plan_fault(LARGE_START - 1, Backup, Fault::DamageMemory, 0),
            plan_fault(LARGE_START, Primary, Fault::Migrate { destination: Some(host) }, 4_000),
        ];
        run_variants(3, &faults, enlarge_match).into_iter().map(move |outcome| (host, outcome))
    }) {
        let first_backup = outcome.records[0].member_hosts[1];
        let last_hosts = outcome.records.last().map(|record| &record.member_hosts);
        assert!(
            host == first_backup
                || last_hosts.is_some_and(
                    |it| [[first_backup, host], [host, first_backup]].contains(&[it[0], it[1]])
                ),
            "{outcome:?}"
        );
    }
}

#[test]
fn backup_whose_memory_differs_is_copied_in_place() {
    for host_count in [2, 3] {
        let outcomes = run_faults(host_count, &[plan_fault(START, Backup, Fault::DamageMemory, 0)]);
        assert_reconfigurations(&outcomes, 0);
        // The only follower is overwritten in place, so output waits for its changed pages.
        assert_each(&outcomes, |it| {
            let max_bytes = if it.member_hosts.len() == 2 { MEBIBYTE / 2 } else { 0 };
            it.drift_count == 1 && it.page_bytes.foreground <= max_bytes
        });
        assert_freeze(&outcomes, 100);
    }
}

#[test]
fn memory_that_keeps_differing_is_copied_with_backoff_and_can_migrate() {
    let mut faults: Vec<_> = (0..150)
        .flat_map(|index| {
            [Primary, Backup].map(|it| plan_fault(START + 100 * index, it, Fault::DamageMemory, 0))
        })
        .collect();
    faults.push(plan_fault(START + 13_000, Primary, MIGRATION, 1_500));
    let outcomes = run_faults(3, &faults);
    // Each of two followers is copied at most four times before the migration, and once after it.
    assert_each(&outcomes, |it| {
        it.drift_count <= 10
            && it.records.iter().any(|record| record.cause == ReconfigurationCause::Migration)
    });
}

#[test]
fn copy_of_an_idle_match_keeps_its_clock() {
    for fault in [MIGRATION, Fault::Crash] {
        let faults = [
            plan_fault(20_000, Spare, Fault::Crash, 0),
            plan_fault(22_000, Primary, fault, 1_000),
            plan_fault(24_000, Primary, fault, 1_000),
            plan_fault(26_000, Primary, Fault::Join, 0),
            plan_fault(27_000, Primary, Fault::Pause, 1),
        ];
        for seed in 0..SEED_COUNT {
            let mut scenario = Scenario::new(seed, 6, faults.to_vec());
            let plan = &mut scenario.matches[0];
            (plan.is_ticking, plan.answers_inputs, plan.player_count) = (false, true, 0);
            let outcomes = [run_scenario(scenario).unwrap()];
            assert_each(&outcomes, |it| it.takeover_count == 2);
            assert!(
                outcomes[0].clock_lag < 20 * MILLISECOND,
                "{fault:?}: {}",
                outcomes[0].clock_lag
            );
        }
    }
}

#[test]
fn an_idle_match_observes_at_most_100_ms_of_a_freeze() {
    assert_clocks_omit_freeze(Primary);
}

#[test]
fn an_idle_match_observes_at_most_100_ms_of_a_freeze_without_its_backup() {
    assert_clocks_omit_freeze(Backup);
}

fn assert_clocks_omit_freeze(target: Target) {
    const FREEZE: u64 = 5_000;
    let faults = vec![
        plan_fault(2_900, Primary, Fault::ArbiterOutage, FREEZE + 100),
        plan_fault(3_000, target, Fault::Crash, FREEZE),
        plan_fault(11_000, Primary, Fault::Pause, 1),
    ];
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::new(seed, 6, faults.clone());
        let plan = &mut scenario.matches[0];
        (plan.is_ticking, plan.answers_inputs, plan.player_count) = (false, true, 2);
        let clock_lag = run_scenario(scenario).unwrap().clock_lag;
        assert!(clock_lag >= (FREEZE - 100) * MILLISECOND, "the clocks omit {clock_lag} ns");
    }
}

#[test]
fn clocks_of_an_idle_match_stand_still_during_a_freeze() {
    const FREEZE: u64 = 5_000;
    for (target, fault) in [
        (Primary, Fault::Crash),
        (Primary, Fault::Pause),
        (Primary, Fault::StopProcess),
        (Backup, Fault::Pause),
        (Backup, Fault::StopProcess),
    ] {
        let faults = [
            plan_fault(2_900, Primary, Fault::ArbiterOutage, FREEZE + 200),
            plan_fault(3_000, target, fault, FREEZE),
            plan_fault(11_000, Primary, Fault::Pause, 1),
        ];
        for seed in 0..SEED_COUNT {
            let mut scenario = Scenario::new(seed, 6, faults.to_vec());
            let plan = &mut scenario.matches[0];
            (plan.is_ticking, plan.answers_inputs, plan.player_count) = (false, true, 2);
            // With a third member, a stopped process freezes nothing.
            plan.copies = Copies::Two;
            let clock_lag = run_scenario(scenario).unwrap().clock_lag;
            let expected_lag = (FREEZE - 650) * MILLISECOND..(FREEZE + 1_000) * MILLISECOND;
            assert!(expected_lag.contains(&clock_lag), "{target:?} {fault:?} {seed}: {clock_lag}");
        }
    }
}
