//! Matches whose whole snapshot takes longer than P5 allows, so that they must reuse pages.

use understudy_sim::run_scenario;
use understudy_sim::scenario::Target::{Backup, Candidate, Primary, Seeder, Spare};
use understudy_sim::scenario::{Copies, Direction, Fault, Impairment, MEBIBYTE, Remote, Scenario};

use crate::plans::{FAILURE_TIMEOUT, ISOLATION, PAIR_PARTITION, START, plan_fault};
use crate::variants::{
    assert_each, assert_failovers, assert_freeze, count_failovers, run_variants,
};

#[test]
fn spare_outlasts_a_short_pause_of_its_host() {
    let faults = [
        plan_fault(START + 5_000, Spare, Fault::Pause, 250),
        plan_fault(START + 5_280, Primary, Fault::Crash, 0),
    ];
    let enlarge_match = |scenario: &mut Scenario| scenario.matches[0].memory_bytes = 256 * MEBIBYTE;
    assert_freeze(&run_variants(4, &faults, enlarge_match), 500);
}

/// A time at which the match of `configure_slow_transfer` has all its copies.
const LARGE_START: u64 = 19_000;

/// Makes a whole snapshot take 5.7 s.
fn configure_slow_transfer(scenario: &mut Scenario) {
    scenario.matches[0].memory_bytes = 256 * MEBIBYTE;
    scenario.cluster.link_bytes_per_second = 45 * MEBIBYTE;
}

#[test]
fn host_that_returns_becomes_the_spare_without_a_whole_pass() {
    for target in [Primary, Backup, Spare] {
        for fault in [Fault::Pause, ISOLATION] {
            let faults = [
                plan_fault(LARGE_START, target, fault, 2_000),
                plan_fault(LARGE_START + 3_000, Primary, Fault::Crash, 0),
            ];
            assert_freeze(&run_variants(6, &faults, configure_slow_transfer), 1_000);
        }
    }
}

#[test]
fn whole_pass_is_cancelled_when_a_former_host_returns() {
    for target in [Primary, Backup, Spare] {
        let faults = [plan_fault(LARGE_START, target, Fault::Pause, 2_000)];
        // The link takes 90 MiB during the pause.
        let outcomes = run_variants(6, &faults, configure_slow_transfer);
        assert!(
            outcomes.iter().all(|it| it.page_bytes.since_first_fault < 98 * MEBIBYTE),
            "{outcomes:?}"
        );
    }
}

#[test]
fn spare_that_returns_during_a_whole_snapshot_becomes_the_backup() {
    let faults = [
        plan_fault(LARGE_START, Spare, Fault::Pause, 1_000),
        plan_fault(LARGE_START + 500, Backup, Fault::Crash, 0),
    ];
    assert_freeze(&run_variants(9, &faults, configure_slow_transfer), 700);
}

#[test]
fn seeding_whose_first_target_crashes_prefers_a_former_host() {
    // The crash is noticed before or after the host of the spare returns.
    for crashed_at in [600, 800, 990] {
        let faults = [
            plan_fault(LARGE_START, Spare, Fault::Pause, 1_000),
            plan_fault(LARGE_START + 500, Backup, Fault::Crash, 0),
            plan_fault(LARGE_START + crashed_at, Candidate, Fault::Crash, 0),
        ];
        assert_freeze(&run_variants(9, &faults, configure_slow_transfer), 700);
    }
}

#[test]
fn seeding_that_advances_continues_without_the_heartbeats_of_its_sender() {
    let impairment = Impairment { drops_heartbeats: true, ..Impairment::default() };
    let fault = Fault::Network(Remote::Host(Candidate), Direction::Outbound, impairment);
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(LARGE_START, target, Fault::Crash, 0),
            plan_fault(LARGE_START + FAILURE_TIMEOUT + 20, Seeder, fault, 500),
        ];
        let outcomes = run_variants(6, &faults, |scenario| {
            configure_slow_transfer(scenario);
            scenario.matches[0].changing_bytes = 24 * MEBIBYTE;
        });
        assert_failovers(&outcomes, 1);
        // The changed pages take 533 ms.
        assert_freeze(&outcomes, 750);
    }
}

#[test]
fn whole_snapshot_is_cancelled_when_the_host_of_the_spare_returns() {
    // The second fault starts before the seeding, or in each of its phases.
    for delay in (0..=140).step_by(10) {
        for (target, fault) in [(Primary, Fault::Pause), (Backup, ISOLATION)] {
            let faults = [
                plan_fault(LARGE_START, target, Fault::Crash, 0),
                plan_fault(LARGE_START + delay, Spare, fault, 400),
            ];
            assert_freeze(&run_variants(6, &faults, configure_slow_transfer), 1_000);
        }
    }
}

#[test]
fn host_of_the_spare_that_keeps_failing_cancels_only_one_whole_snapshot() {
    // The host runs for 100 ms at a time, and the changed pages take 320 ms.
    let pauses = (0..10).map(|index| {
        plan_fault(LARGE_START + FAILURE_TIMEOUT + 20 + 400 * index, Spare, Fault::Pause, 300)
    });
    let crash = plan_fault(LARGE_START, Primary, Fault::Crash, 0);
    let outcomes = run_variants(6, &pauses.chain([crash]).collect::<Vec<_>>(), |scenario| {
        scenario.matches[0].memory_bytes = 64 * MEBIBYTE;
        scenario.matches[0].changing_bytes = 32 * MEBIBYTE;
    });
    assert_freeze(&outcomes, 1_500);
}

#[test]
fn race_of_both_members_sends_only_changed_pages() {
    check_race_of_members(&[Copies::Three, Copies::Four], "the race takes a second failover");
}

/// Checks that a race of the members sends only changed pages. Panics with `failover_message` if it takes a second failover.
pub fn check_race_of_members(choices: &[Copies], failover_message: &str) {
    let faults = [plan_fault(LARGE_START, Primary, PAIR_PARTITION, 300)];
    for changing_bytes in [MEBIBYTE / 16, 8 * MEBIBYTE] {
        let outcomes = crate::variants::run_choices(choices, 6, &faults, |scenario| {
            configure_slow_transfer(scenario);
            scenario.matches[0].changing_bytes = changing_bytes;
        });
        // Up to two refreshes, one seeding and one pass follow.
        let max_bytes = MEBIBYTE + 4 * changing_bytes;
        assert_each(&outcomes, |it| it.page_bytes.since_first_fault <= max_bytes);
        for outcome in &outcomes {
            assert!(count_failovers(outcome) <= 1, "{failover_message}: {outcome:?}");
        }
    }
}

#[test]
fn two_members_in_a_partition_do_not_keep_deposing_each_other() {
    let faults = [plan_fault(LARGE_START, Primary, PAIR_PARTITION, 10_000)];
    let outcomes = crate::variants::run_choices(&[Copies::Pages], 5, &faults, |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.memory_bytes, plan.changing_bytes) = (256 * MEBIBYTE, 16 * MEBIBYTE);
    });
    assert_freeze(&outcomes, 1_000);
    assert_each(&outcomes, |it| it.takeover_count <= 2);
}

#[test]
fn member_keeps_the_spare_if_the_other_crashes_during_their_race() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(LARGE_START, Primary, PAIR_PARTITION, 200),
            plan_fault(LARGE_START + FAILURE_TIMEOUT + 50, target, Fault::Crash, 0),
        ];
        let outcomes = run_variants(6, &faults, |scenario| {
            configure_slow_transfer(scenario);
            scenario.matches[0].changing_bytes = 8 * MEBIBYTE;
        });
        assert_freeze(&outcomes, 1_000);
    }
}

#[test]
fn displaced_member_seeds_the_spare_again() {
    // The backup takes the spare from the paused primary, and crashes before it has a candidate.
    let faults = [
        plan_fault(LARGE_START, Primary, PAIR_PARTITION, 800),
        plan_fault(LARGE_START + FAILURE_TIMEOUT + 150, Primary, Fault::Pause, 600),
        plan_fault(LARGE_START + FAILURE_TIMEOUT + 650, Backup, Fault::Crash, 0),
    ];
    let outcomes = run_variants(6, &faults, |scenario| {
        configure_slow_transfer(scenario);
        scenario.matches[0].changing_bytes = 32 * MEBIBYTE;
    });
    assert_freeze(&outcomes, 2_000);
}

#[test]
fn crash_during_the_precopy_of_a_migration_uses_the_spare() {
    for target in [Primary, Backup] {
        for destination in 0..6 {
            let migration = Fault::Migrate { destination: Some(destination) };
            let faults = [
                plan_fault(LARGE_START, target, migration, 8_000),
                plan_fault(LARGE_START + 20, target, Fault::Crash, 0),
            ];
            let outcomes = run_variants(6, &faults, |scenario| {
                configure_slow_transfer(scenario);
                scenario.matches[0].changing_bytes = 8 * MEBIBYTE;
            });
            assert_freeze(&outcomes, 1_000);
        }
    }
}

#[test]
fn migrated_member_replaces_the_spare_that_its_migration_used() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(LARGE_START, target, Fault::Migrate { destination: None }, 500),
            plan_fault(LARGE_START + 1_000, Primary, Fault::Crash, 0),
        ];
        assert_freeze(&run_variants(6, &faults, configure_slow_transfer), 500);
    }
}

#[test]
fn migration_to_a_dead_host_does_not_prevent_restaging() {
    let mut results = Vec::new();
    // One of the destinations is the host of the spare.
    for destination in 0..6 {
        let migration = Fault::Migrate { destination: Some(destination) };
        let faults = [
            plan_fault(LARGE_START, Spare, Fault::Crash, 0),
            plan_fault(LARGE_START, Backup, migration, 20_000),
            plan_fault(LARGE_START + 15_000, Primary, Fault::Crash, 0),
        ];
        let mut scenario = Scenario::new(0, 6, faults.to_vec());
        configure_slow_transfer(&mut scenario);
        results.push(run_scenario(scenario).map(|it| it.longest_gap));
    }
    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

#[test]
fn dead_former_host_does_not_delay_restaging() {
    for target in [Primary, Backup, Spare] {
        let faults = [
            plan_fault(LARGE_START, target, Fault::Crash, 0),
            plan_fault(LARGE_START + 6_800, Primary, Fault::Crash, 0),
        ];
        assert_freeze(&run_variants(6, &faults, configure_slow_transfer), 500);
    }
}

#[test]
fn takeover_does_not_wait_for_a_stalled_spare_that_is_being_replaced() {
    let faults = [
        plan_fault(LARGE_START, Spare, Fault::StopProcess, 20_000),
        plan_fault(LARGE_START + 1_500, Primary, Fault::Crash, 0),
    ];
    let outcomes = run_variants(5, &faults, |scenario| {
        configure_slow_transfer(scenario);
        scenario.matches[0].memory_bytes = 40 * MEBIBYTE;
        scenario.matches[0].copies = Copies::Three;
    });
    // A whole snapshot takes 890 ms, and a stall is noticed after 350 ms.
    assert_freeze(&outcomes, 600);
}
