//! Known races, each under many schedules. The checkers make most of the assertions.

use understudy_sim::run_scenario;
use understudy_sim::scenario::Target::{Backup, Candidate, Host, Primary, Seeder, Spare};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, MEBIBYTE, Remote, Scenario, SpareDamage, Stage,
};
use understudy_sim::time::{MILLISECOND, SECOND};

use crate::plans::{FAILURE_TIMEOUT, ISOLATION, START, aim_fault, plan_fault};
use crate::variants::{
    SEED_COUNT, assert_each, assert_failovers, assert_freeze, count_failovers, run_choices,
    run_faults, run_variants,
};

#[test]
fn crash_of_either_member_freezes_the_match_for_less_than_300_ms() {
    for target in [Primary, Backup] {
        let outcomes = run_faults(4, &[plan_fault(START, target, Fault::Crash, 0)]);
        assert_failovers(&outcomes, 1);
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
    // the step. Fewer than four members need a second claim, which removes the former primary. With pages,
    // the step runs before the snapshot, and so not during that claim.
    for (copies, max_milliseconds) in
        [(Copies::Four, 88), (Copies::Three, 88 + 42), (Copies::Pages, 93 + 42 + 20)]
    {
        let outcomes = run_choices(&[copies], 4, &faults, |scenario| {
            scenario.matches[0].step_duration = 20 * MILLISECOND;
        });
        let mean_freeze =
            outcomes.iter().map(|outcome| outcome.longest_gap).sum::<u64>() / outcomes.len() as u64;
        assert!(
            mean_freeze < (FAILURE_TIMEOUT + max_milliseconds) * MILLISECOND,
            "{copies:?}: {mean_freeze} ns"
        );
    }
}

/// Returns the copies with which a takeover reaches `stage`. Four members need no copy for it.
fn list_copies(stage: Stage) -> &'static [Copies] {
    match stage {
        Stage::SeedingStarted => &[Copies::Pages],
        Stage::SnapshotOrdered | Stage::CandidateCreated => &[Copies::Three, Copies::Pages],
        Stage::StagingStarted => &[Copies::Three, Copies::Pages],
        _ => &[Copies::Three, Copies::Pages, Copies::Four],
    }
}

#[test]
fn match_survives_a_second_fault_at_each_stage() {
    for stage in Stage::ALL {
        for target in [Seeder, Candidate] {
            for fault in [Fault::Crash, Fault::Pause, ISOLATION] {
                let pause = plan_fault(START, Primary, Fault::Pause, 2_000);
                let faults = [pause, aim_fault(stage, target, fault, 1_000)];
                run_choices(list_copies(stage), 5, &faults, |_| {});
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
fn match_survives_a_claim_that_lands_after_its_timeout_and_the_crash_of_its_sender() {
    let delay = Impairment { delay: 5 * SECOND, ..Impairment::default() };
    let slow_path = Fault::Network(Remote::Arbiter, Direction::Outbound, delay);
    let faults = [
        plan_fault(START, Primary, Fault::Pause, 8_000),
        aim_fault(Stage::Suspected, Seeder, slow_path, 3_000),
        plan_fault(START + 3_000, Backup, Fault::Crash, 0),
    ];
    assert_failovers(&run_choices(&[Copies::Pages], 4, &faults, |_| {}), 2);
    // Another follower claims first.
    let faults = [faults[0], plan_fault(START - 1, Backup, slow_path, 3_000)];
    assert_freeze(&run_choices(&[Copies::Three, Copies::Four], 4, &faults, |_| {}), 500);
}

#[test]
fn match_plays_on_without_the_arbiter() {
    let outcomes = run_faults(3, &[plan_fault(START, Primary, Fault::ArbiterOutage, 60_000)]);
    assert_failovers(&outcomes, 0);
    assert_freeze(&outcomes, 100);
}

#[test]
fn two_hosts_resume_when_the_other_restarts() {
    let restart = plan_fault(START, Primary, Fault::Restart { keeps_disk: true }, 4_000);
    assert_failovers(&run_faults(2, &[restart]), 1);
}

#[test]
fn slow_tick_is_no_failure() {
    let outcomes = run_variants(3, &[], |it| it.matches[0].slow_tick = Some((20, 2 * SECOND)));
    assert_failovers(&outcomes, 0);
}

#[test]
fn cluster_settles_after_ten_minutes_of_pauses() {
    let faults = (0..200).map(|index| {
        plan_fault(START + 3_000 * index, Host(index as usize * 7 % 5), Fault::Pause, 2_000)
    });
    let outcome = run_scenario(Scenario::new(0, 5, faults.collect())).unwrap();
    assert!((40..=200).contains(&count_failovers(&outcome)), "{outcome:?}");
    assert_freeze(&[outcome], 3_000);
}

#[test]
fn preemption_during_the_first_seeding_is_not_drift() {
    let outcomes = run_variants(3, &[], |scenario| {
        scenario.matches[0].preemption_tick = Some(2);
        scenario.matches[0].memory_bytes = 16 * MEBIBYTE;
    });
    assert_each(&outcomes, |it| (it.preemption_count, it.drift_count) == (1, 0));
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
    assert_each(&outcomes, |it| (it.preemption_count, it.drift_count) == (1, 0));
    assert_each(&outcomes, |it| it.records[1].stored_at < 350 * MILLISECOND);
}

#[test]
fn backup_replaces_a_primary_that_stops_during_its_snapshot() {
    let stop = aim_fault(Stage::SnapshotOrdered, Seeder, Fault::StopProcess, 10_000);

    let faults = [plan_fault(START, Primary, Fault::Drift, 0), stop];
    assert_freeze(&run_faults(4, &faults), 2_000);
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
    assert_failovers(&outcomes, 0);
}

#[test]
fn primary_that_is_cut_off_during_a_withdrawn_hand_over_retires_or_follows_again() {
    let partition = Fault::Network(Remote::Hosts, Direction::Both, Impairment::PARTITION);
    let migration = Fault::Migrate { destination: None };
    for withdrawal_delay in [0, 25, 50, 75, 100] {
        // The second request sets the end of the first.
        let faults = [
            plan_fault(START, Primary, migration, 1_000),
            aim_fault(Stage::ClaimSent, Primary, migration, withdrawal_delay),
            aim_fault(Stage::ClaimSent, Primary, partition, 4_000),
        ];
        let outcomes = run_variants(6, &faults, |scenario| {
            scenario.matches[0].step_duration = 25 * MILLISECOND
        });
        // It waits for the answer of the primary, since a vote may need it.
        assert_each(&outcomes, |it| it.longest_retirement_delay < 4 * SECOND + SECOND);
    }
}

#[test]
fn stopped_backup_is_replaced_1200_ms_after_its_last_step() {
    let outcomes = run_faults(4, &[plan_fault(START, Backup, Fault::StopProcess, 5_000)]);
    assert_freeze(&outcomes, 1_350);
}

#[test]
fn players_find_the_match_after_three_crashes_in_a_row() {
    // Each successor sends for less than a round trip to the players.
    let faults = [0, 210, 420].map(|delay| plan_fault(START + delay, Primary, Fault::Crash, 0));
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

/// A copy that waits for keepalives to report its memory digests needs 170 ms or more.
#[test]
fn new_match_has_four_members_within_130_ms_of_its_first_record() {
    let outcomes = run_variants(4, &[], |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.copies, plan.memory_bytes) = (Copies::Four, MEBIBYTE);
    });
    assert_each(&outcomes, |it| {
        let complete = it.records.iter().find(|record| record.member_hosts.len() == 4).unwrap();
        complete.stored_at - it.records[0].stored_at < 130 * MILLISECOND
    });
}
