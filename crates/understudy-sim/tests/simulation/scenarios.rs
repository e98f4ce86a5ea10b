//! Known races, each under many schedules. The checkers make most of the assertions.

use understudy_core::detector::DEFAULT_FAILURE_TIMEOUT;
use understudy_sim::run_scenario;
use understudy_sim::scenario::Target::{Backup, Candidate, Host, Primary, Seeder, Spare};
use understudy_sim::scenario::{
    Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, Scenario, SpareDamage, SpareMode,
    Stage, Trigger,
};
use understudy_sim::time::{MILLISECOND, SECOND};

use crate::plans::{ISOLATION, PAIR_PARTITION, START, aim_fault, plan_fault};
use crate::variants::{
    SEED_COUNT, assert_each, assert_freeze, assert_reconfigurations, run_faults, run_variants,
};

/// The failure timeout of the scenarios, in milliseconds.
const FAILURE_TIMEOUT: u64 = DEFAULT_FAILURE_TIMEOUT.as_millis() as u64;

#[test]
fn crash_of_either_member_freezes_the_match_for_less_than_300_ms() {
    for target in [Primary, Backup] {
        let outcomes = run_faults(4, &[plan_fault(START, target, Fault::Crash, 0)]);
        assert_reconfigurations(&outcomes, 1);
        assert_freeze(&outcomes, 300);
    }
}

#[test]
fn takeover_takes_the_timeout_the_claim_and_one_step() {
    let impairment = Impairment { delay: 20 * MILLISECOND, ..Impairment::default() };
    let slow_arbiter = Fault::Network(Remote::Arbiter, Direction::Both, impairment);
    // The crash falls between two ticks, so the backup holds no update that it could send instead.
    let faults = [
        plan_fault(START - 1, Backup, slow_arbiter, 1_000),
        plan_fault(START + 12, Primary, Fault::Crash, 0),
    ];
    // Beside the timeout, the freeze has about 18 ms before the crash, 42 ms for the claim and 20 ms for
    // the step, which both new members run at once. A spare that holds pages first needs 10 ms for them.
    // The write probe before the seal overlaps the timeout and those pages, and adds 5 ms without them.
    for (spare_mode, max_milliseconds) in [(SpareMode::Replay, 88), (SpareMode::Pages, 93)] {
        let outcomes = run_variants(4, &faults, |scenario| {
            scenario.matches[0].step_duration = 20 * MILLISECOND;
            scenario.matches[0].spare_mode = spare_mode;
        });
        let mean_freeze =
            outcomes.iter().map(|outcome| outcome.longest_gap).sum::<u64>() / outcomes.len() as u64;
        assert!(
            mean_freeze < (FAILURE_TIMEOUT + max_milliseconds) * MILLISECOND,
            "{spare_mode:?}: {mean_freeze} ns"
        );
    }
}

#[test]
fn match_survives_a_second_fault_at_each_stage() {
    for stage in Stage::ALL {
        for target in [Seeder, Candidate] {
            for fault in [Fault::Crash, Fault::Pause, ISOLATION] {
                let pause = plan_fault(START, Primary, Fault::Pause, 2_000);
                run_faults(5, &[pause, aim_fault(stage, target, fault, 1_000)]);
            }
        }
    }
}

#[test]
fn damaged_spare_costs_only_time() {
    use SpareDamage::*;
    for damage in [Dead, Stopped, Spinning, Stale, HalfStaged, Unloadable, Corrupt] {
        let damage = plan_fault(START - 1, Spare, Fault::DamageSpare(damage), 0);
        assert_freeze(
            &run_faults(3, &[damage, plan_fault(START, Primary, Fault::Crash, 0)]),
            3_000,
        );
    }
}

#[test]
fn spare_outlasts_a_short_pause_of_its_host() {
    let faults = [
        plan_fault(START + 5_000, Spare, Fault::Pause, 250),
        plan_fault(START + 5_280, Primary, Fault::Crash, 0),
    ];
    let enlarge_match = |scenario: &mut Scenario| scenario.matches[0].memory_bytes = 256 * MEBIBYTE;
    assert_freeze(&run_variants(4, &faults, enlarge_match), 500);
}

/// A time at which the match of `configure_slow_transfer` is staged.
const LARGE_START: u64 = 15_000;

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
        // The start sends 512 MiB, and the link takes 90 MiB during the pause.
        let outcomes = run_variants(6, &faults, configure_slow_transfer);
        assert!(outcomes.iter().all(|it| it.page_bytes.total < 610 * MEBIBYTE), "{outcomes:?}");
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
        assert_reconfigurations(&outcomes, 1);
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
    let faults = [plan_fault(LARGE_START, Primary, PAIR_PARTITION, 300)];
    for changing_bytes in [MEBIBYTE / 16, 8 * MEBIBYTE] {
        let outcomes = run_variants(6, &faults, |scenario| {
            configure_slow_transfer(scenario);
            scenario.matches[0].changing_bytes = changing_bytes;
        });
        assert_reconfigurations(&outcomes, 1);
        // The start sends 512 MiB. Up to two refreshes, one seeding and one pass follow.
        let max_bytes = 513 * MEBIBYTE + 4 * changing_bytes;
        assert!(outcomes.iter().all(|it| it.page_bytes.total <= max_bytes), "{outcomes:?}");
    }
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
fn claim_that_lands_after_its_timeout_names_a_surviving_candidate() {
    let delay = Impairment { delay: 5 * SECOND, ..Impairment::default() };
    let slow_path = Fault::Network(Remote::Arbiter, Direction::Outbound, delay);
    // The read before the seal leaves on the first suspicion, so only the claim is delayed.
    let faults = [
        plan_fault(START, Primary, Fault::Pause, 8_000),
        aim_fault(Stage::SnapshotOrdered, Seeder, slow_path, 3_000),
        plan_fault(START + 3_000, Backup, Fault::Crash, 0),
    ];
    assert_reconfigurations(&run_faults(4, &faults), 2);
}

#[test]
fn match_plays_on_without_the_arbiter() {
    let outcomes = run_faults(3, &[plan_fault(START, Primary, Fault::ArbiterOutage, 60_000)]);
    assert_reconfigurations(&outcomes, 0);
    assert_freeze(&outcomes, 100);
}

#[test]
fn two_hosts_resume_when_the_other_restarts() {
    let restart = plan_fault(START, Primary, Fault::Restart { keeps_disk: true }, 4_000);
    assert_reconfigurations(&run_faults(2, &[restart]), 1);
}

#[test]
fn slow_tick_is_no_failure() {
    let outcomes = run_variants(3, &[], |it| it.matches[0].slow_tick = Some((20, 2 * SECOND)));
    assert_reconfigurations(&outcomes, 0);
}

#[test]
fn cluster_settles_after_ten_minutes_of_pauses() {
    let faults = (0..200).map(|index| {
        plan_fault(START + 3_000 * index, Host(index as usize * 7 % 5), Fault::Pause, 2_000)
    });
    let outcome = run_scenario(Scenario::new(0, 5, faults.collect())).unwrap();
    assert!((40..=200).contains(&outcome.reconfiguration_count), "{outcome:?}");
    assert_freeze(&[outcome], 3_000);
}

#[test]
fn preemption_during_the_first_seeding_is_not_drift() {
    let outcomes = run_variants(3, &[], |scenario| {
        scenario.matches[0].preemption_tick = Some(2);
        scenario.matches[0].memory_bytes = 16 * MEBIBYTE;
    });
    assert_reconfigurations(&outcomes, 1);
}

#[test]
fn preemption_that_the_backup_reports_first_needs_a_snapshot_of_that_step() {
    // The snapshot of the spare is of the step before the first tick.
    let outcomes = run_variants(3, &[], |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.player_count, plan.preemption_tick) = (0, Some(1));
        (plan.tick_interval, plan.step_duration) = (200 * MILLISECOND, 20 * MILLISECOND);
        (plan.memory_bytes, plan.changing_bytes) = (MEBIBYTE, MEBIBYTE / 16);
        scenario.cluster.latency = MILLISECOND / 10;
    });
    assert_reconfigurations(&outcomes, 1);
    assert_each(&outcomes, |it| it.records[1].stored_at < 350 * MILLISECOND);
}

#[test]
fn backup_replaces_a_primary_that_stops_during_its_snapshot() {
    let stop = aim_fault(Stage::SnapshotOrdered, Seeder, Fault::StopProcess, 10_000);
    assert_freeze(&run_faults(4, &[plan_fault(START, Primary, Fault::Drift, 0), stop]), 2_000);
}

#[test]
fn partition_does_not_delay_the_detection_of_a_stopped_primary() {
    let stop = plan_fault(START, Primary, Fault::StopProcess, 20_000);
    run_faults(3, &[stop, plan_fault(START, Backup, ISOLATION, 4_000)]);
}

#[test]
fn drifted_candidate_writes_no_console_output() {
    let faults = [
        plan_fault(START - 1, Spare, Fault::DamageSpare(SpareDamage::Corrupt), 0),
        plan_fault(START, Backup, Fault::Migrate { destination: None }, 2_000),
    ];
    run_variants(3, &faults, |scenario| {
        scenario.matches[0].tick_interval = 5 * MILLISECOND;
        scenario.matches[0].changing_bytes = scenario.matches[0].memory_bytes;
    });
}

#[test]
fn reordered_log_fragments_cause_no_retransmission_storm() {
    let outcomes = run_variants(3, &[], |scenario| {
        scenario.matches[0].padding_bytes = 30_000;
        scenario.cluster.latency = 100_000;
    });
    assert_reconfigurations(&outcomes, 0);
}

#[test]
fn sealed_member_without_a_candidate_retires_when_it_is_omitted() {
    let partition = Fault::Network(Remote::Hosts, Direction::Both, Impairment::PARTITION);
    let migration = Fault::Migrate { destination: None };
    for withdrawal_delay in [0, 25, 50, 75, 100] {
        // The comparison of memory takes several steps before the seal. The second request sets the
        // end of the first.
        let faults = [
            plan_fault(START, Primary, migration, 250),
            aim_fault(Stage::Sealed, Seeder, migration, withdrawal_delay),
            aim_fault(Stage::Sealed, Candidate, Fault::Crash, 0),
            aim_fault(Stage::Sealed, Seeder, partition, 4_000),
        ];
        // The long steps keep the candidate from confirming the sealed step before it crashes.
        let outcomes = run_variants(6, &faults, |scenario| {
            scenario.matches[0].step_duration = 25 * MILLISECOND
        });
        assert!(outcomes.iter().all(|it| it.longest_retirement_delay < SECOND), "{outcomes:?}");
    }
}

#[test]
fn stopped_backup_is_replaced_1200_ms_after_its_last_step() {
    let outcomes = run_faults(4, &[plan_fault(START, Backup, Fault::StopProcess, 5_000)]);
    assert_freeze(&outcomes, 1_350);
}

#[test]
fn players_find_the_match_after_three_crashes_in_a_row() {
    let crash_winner = |not_before: u64| PlannedFault {
        trigger: Trigger::Stage {
            stage: Stage::ClaimStored,
            not_before: not_before * MILLISECOND,
            delay: 0,
        },
        ..plan_fault(0, Seeder, Fault::Crash, 0)
    };
    let faults = [
        plan_fault(START, Primary, Fault::Crash, 0),
        crash_winner(START),
        crash_winner(START + FAILURE_TIMEOUT + 50),
    ];
    let outcomes =
        run_variants(6, &faults, |scenario| scenario.cluster.player_latency = 75 * MILLISECOND);
    assert_freeze(&outcomes, 2_700);
}

#[test]
fn backup_that_gets_its_records_late_does_not_delay_the_detection_of_a_stopped_primary() {
    let stop = plan_fault(START + 50, Primary, Fault::StopProcess, 20_000);
    let faults = [plan_fault(START, Backup, ISOLATION, 4_000), stop];
    run_variants(2, &faults, |scenario| scenario.matches[0].step_duration = 10 * MILLISECOND);
}

#[test]
fn slow_reader_learns_its_reason_from_the_successor_of_an_unreachable_primary() {
    let partition = Fault::Network(Remote::Players, Direction::Outbound, Impairment::PARTITION);
    // The session ends about 15 s after the first fault, so some of the partitions cover its end.
    for partitioned_at in (13_500..17_000).step_by(500) {
        let faults = [
            plan_fault(START, Primary, Fault::StopReading, 0),
            plan_fault(partitioned_at, Primary, partition, 4_000),
            plan_fault(partitioned_at + 1_500, Primary, Fault::Migrate { destination: None }, 500),
        ];
        for seed in 0..SEED_COUNT {
            let outcome = run_scenario(Scenario::new(seed, 4, faults.to_vec())).unwrap();
            assert!(outcome.reconfiguration_count > 0);
        }
    }
}

#[test]
fn migration_does_not_seal_in_an_arbiter_outage_that_has_just_begun() {
    for target in [Primary, Backup] {
        let faults = [
            plan_fault(START + 1_000, Primary, Fault::ArbiterOutage, 5_000),
            plan_fault(START + 1_010, target, Fault::Migrate { destination: None }, 2_000),
        ];
        assert_freeze(&run_faults(4, &faults), 100);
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
        scenario.matches[0].spare_mode = SpareMode::Replay;
    });
    // A whole snapshot takes 890 ms, and a stall is noticed after 350 ms.
    assert_freeze(&outcomes, 600);
}
