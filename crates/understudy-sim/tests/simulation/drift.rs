//! Which member survives when the two differ.

use understudy_protocol::records::ReconfigurationCause;
use understudy_sim::scenario::Target::{Backup, Primary, Spare};
use understudy_sim::scenario::{
    Direction, Fault, Impairment, MEBIBYTE, PlannedFault, Remote, SpareMode, Stage,
};
use understudy_sim::time::SECOND;
use understudy_sim::{Outcome, generate_scenario, run_with_spinning_variant};

use crate::plans::{ISOLATION, START, aim_fault, plan_fault};
use crate::variants::{
    assert_each, assert_freeze, assert_reconfigurations, run_faults, run_variants,
};

/// Asserts that one reconfiguration for drift has replaced the first member with this index.
#[track_caller]
fn assert_replacement(outcomes: &[Outcome], member_index: usize) {
    assert_reconfigurations(outcomes, 1);
    assert_each(outcomes, |it| {
        matches!(&it.records[..], [start, repair] if repair.cause == ReconfigurationCause::Drift
            && repair.replaced_host == Some(start.member_hosts[member_index]))
    });
}

#[test]
fn member_that_differs_from_both_other_replicas_is_replaced() {
    for fault in [Fault::Drift, Fault::DamageMemory] {
        for (member_index, target) in [Primary, Backup].into_iter().enumerate() {
            let outcomes = run_variants(4, &[plan_fault(START, target, fault, 0)], |scenario| {
                scenario.matches[0].spare_mode = SpareMode::Replay;
            });
            assert_replacement(&outcomes, member_index);
            assert_freeze(&outcomes, 150);
        }
    }
}

#[test]
fn crash_of_the_program_on_one_member_needs_no_spare_to_be_survived() {
    for host_count in [2, 4] {
        for (member_index, target) in [Primary, Backup].into_iter().enumerate() {
            let outcomes =
                run_faults(host_count, &[plan_fault(START, target, Fault::CrashProgram, 0)]);
            assert_replacement(&outcomes, member_index);
            assert_freeze(&outcomes, 250);
        }
    }
}

const ARBITER_PARTITION: Fault =
    Fault::Network(Remote::Arbiter, Direction::Both, Impairment::PARTITION);

#[test]
fn spare_takes_over_from_an_outvoted_primary_whose_backup_cannot_claim() {
    for partition_milliseconds in [10_000, 25_000] {
        let faults = [
            plan_fault(START, Backup, ARBITER_PARTITION, partition_milliseconds),
            plan_fault(START + 1_000, Primary, Fault::Drift, 0),
        ];
        let outcomes = run_with_replaying_spare(&faults);
        assert_each(&outcomes, |it| !it.is_primary_damaged);
        assert_reconfigurations(&outcomes, 2);
        assert_freeze(&outcomes, 2_000);
    }
}

#[test]
fn outvoted_primary_waits_while_neither_follower_reaches_the_arbiter() {
    for (host_count, damage, backup_milliseconds, spare_milliseconds) in [
        (3, Fault::Drift, 25_000, 40_000),
        (3, Fault::Drift, 40_000, 25_000),
        (3, Fault::CrashProgram, 28_000, 28_000),
        (4, Fault::Drift, 25_000, 25_000),
    ] {
        let faults = [
            plan_fault(START, Backup, ARBITER_PARTITION, backup_milliseconds),
            plan_fault(START, Spare, ARBITER_PARTITION, spare_milliseconds),
            plan_fault(START + 3_000, Primary, damage, 0),
        ];
        let outcomes = run_variants(host_count, &faults, |scenario| {
            let mode = &mut scenario.matches[0].spare_mode;
            *mode = if *mode == SpareMode::Pages { SpareMode::Auto } else { *mode };
        });
        let outcome = outcomes.iter().find(|it| it.is_primary_damaged);
        assert_eq!(outcome, None, "{host_count} hosts, {faults:?}");
        // The first follower that reaches the arbiter ends the freeze.
        assert_freeze(&outcomes, 32_000);
    }
}

#[test]
fn outvoted_primary_continues_after_repeated_drift_if_its_backup_cannot_claim() {
    let faults = [
        plan_fault(START, Backup, Fault::Drift, 0),
        plan_fault(START + 2_000, Backup, ARBITER_PARTITION, 10_000),
        plan_fault(START + 3_000, Primary, Fault::Drift, 0),
    ];
    let outcomes = run_faults(4, &faults);
    assert_reconfigurations(&outcomes, 2);
    assert_each(&outcomes, |it| it.records[2].replaced_host == Some(it.records[1].member_hosts[1]));
    assert_freeze(&outcomes, 2_000);
}

#[track_caller]
fn run_with_replaying_spare(faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(4, faults, |scenario| scenario.matches[0].spare_mode = SpareMode::Replay)
}

#[test]
fn outvoted_primary_is_replaced_after_an_arbiter_outage() {
    for (fault, outage_milliseconds) in [
        (Fault::Drift, 1_500),
        (Fault::Drift, 6_000),
        (Fault::DamageMemory, 6_000),
        (Fault::CrashProgram, 25_000),
    ] {
        let faults = [
            plan_fault(START, Primary, Fault::ArbiterOutage, outage_milliseconds),
            plan_fault(START + 10, Primary, fault, 0),
        ];
        assert_replacement(&run_with_replaying_spare(&faults), 0);
    }
}

#[test]
fn outvoted_primary_does_not_compete_with_the_delayed_claim_of_its_backup() {
    for fault in [Fault::Drift, Fault::DamageMemory] {
        let faults = [
            plan_fault(START, Primary, fault, 0),
            aim_fault(Stage::Sealed, Primary, Fault::ArbiterOutage, 3_000),
        ];
        assert_replacement(&run_with_replaying_spare(&faults), 0);
    }
}

#[test]
fn vote_on_memory_waits_for_a_paused_spare() {
    let faults = [
        plan_fault(START, Primary, Fault::DamageMemory, 0),
        plan_fault(START + 400, Spare, Fault::Pause, 3_000),
    ];
    assert_replacement(&run_with_replaying_spare(&faults), 0);
}

#[test]
fn vote_waits_until_the_spare_has_run_a_long_step() {
    let faults = [plan_fault(START + 200, Primary, Fault::Drift, 0)];
    // The fault precedes one of these ticks directly.
    for tick in 18..24 {
        let outcomes = run_variants(4, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.spare_mode, plan.slow_tick) = (SpareMode::Replay, Some((tick, 2 * SECOND)));
        });
        assert_replacement(&outcomes, 0);
    }
}

#[test]
fn vote_on_output_waits_for_a_paused_spare() {
    for (host_count, pause_milliseconds) in [(3, 3_000), (4, 3_000), (4, 14_000)] {
        for (member_index, target) in [Primary, Backup].into_iter().enumerate() {
            let faults = [
                plan_fault(START, Spare, Fault::Pause, pause_milliseconds),
                plan_fault(START + 100, target, Fault::Drift, 0),
            ];
            let outcomes = run_variants(host_count, &faults, |scenario| {
                scenario.matches[0].spare_mode = SpareMode::Replay
            });
            assert_replacement(&outcomes, member_index);
        }
    }
}

#[test]
fn vote_on_output_waits_for_a_dead_spare_until_it_is_forgotten() {
    let faults = [
        plan_fault(START, Spare, Fault::Crash, 0),
        plan_fault(START + 100, Backup, Fault::Drift, 0),
    ];
    let outcomes = run_with_replaying_spare(&faults);
    assert_replacement(&outcomes, 1);
    assert_freeze(&outcomes, 15_500);
}

#[test]
fn vote_on_repeated_drift_waits_1_s_for_a_dead_spare() {
    let faults = [
        plan_fault(START, Backup, Fault::Drift, 0),
        plan_fault(START + 2_000, Spare, Fault::Crash, 0),
        plan_fault(START + 2_100, Backup, Fault::Drift, 0),
    ];
    assert_freeze(&run_with_replaying_spare(&faults), 1_500);
}

#[test]
fn crash_of_the_primary_ends_a_vote_that_waits_for_the_spare() {
    let faults = [
        plan_fault(START, Spare, Fault::Crash, 0),
        plan_fault(START + 100, Primary, Fault::Drift, 0),
        plan_fault(START + 2_100, Primary, Fault::Crash, 0),
    ];
    assert_freeze(&run_with_replaying_spare(&faults), 2_500);
}

/// Two states and no third replica do not show which member has drifted.
#[test]
#[should_panic(expected = "NC1")]
fn damaged_primary_of_a_match_without_a_spare_is_replaced() {
    for outcome in run_faults(2, &[plan_fault(START, Primary, Fault::Drift, 0)]) {
        let [start, repair] = &outcome.records[..] else { panic!("{outcome:?}") };
        assert_eq!(repair.replaced_host, Some(start.member_hosts[0]), "NC1");
    }
}

/// Runs `faults` on a match of 16 MiB, in whose last slice a digest finds damage within 4 s.
#[track_caller]
fn run_with_late_detection(host_count: usize, faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(host_count, faults, |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.spare_mode, plan.memory_bytes) = (SpareMode::Replay, 16 * MEBIBYTE);
    })
}

/// Asserts that the first reconfiguration has replaced the primary for drift.
#[track_caller]
fn assert_primary_is_outvoted(outcomes: &[Outcome]) {
    assert_each(outcomes, |it| {
        matches!(&it.records[..], [start, repair, ..] if repair.cause == ReconfigurationCause::Drift
            && repair.replaced_host == Some(start.member_hosts[0]))
    });
}

#[test]
fn copy_of_a_damaged_primary_does_not_outvote_the_absent_spare_that_it_replaces() {
    for (fault, milliseconds) in [
        (Fault::Pause, 2_000),
        (Fault::Pause, 12_000),
        (Fault::StopProcess, 3_000),
        (ISOLATION, 6_000),
    ] {
        let faults = [
            plan_fault(2 * START, Spare, fault, milliseconds),
            plan_fault(2 * START + 10, Primary, Fault::DamageMemory, 0),
        ];
        for host_count in [3, 4] {
            assert_replacement(&run_with_late_detection(host_count, &faults), 0);
        }
    }
}

#[test]
fn planned_move_does_not_replace_the_intact_replicas_with_copies_of_a_damaged_primary() {
    for target in [Primary, Backup] {
        for destination in 2..5 {
            let migration = Fault::Migrate { destination: Some(destination) };
            let faults = [
                plan_fault(2 * START, Primary, Fault::DamageMemory, 0),
                plan_fault(2 * START + 10, target, migration, 3_000),
            ];
            assert_primary_is_outvoted(&run_with_late_detection(5, &faults));
        }
    }
}

#[test]
fn spare_that_leaves_a_draining_host_votes_first() {
    let faults = [
        plan_fault(2 * START, Primary, Fault::DamageMemory, 0),
        plan_fault(2 * START + 10, Spare, Fault::Cordon, 3_000),
    ];
    assert_primary_is_outvoted(&run_with_late_detection(4, &faults));
}

#[test]
fn second_spare_votes_while_the_first_is_absent() {
    for fault in [Fault::Drift, Fault::DamageMemory] {
        for (member_index, target) in [Primary, Backup].into_iter().enumerate() {
            // The match has its second spare by then.
            let faults =
                [plan_fault(10_000, Spare, Fault::Crash, 0), plan_fault(10_100, target, fault, 0)];
            let outcomes = run_variants(5, &faults, |scenario| {
                scenario.matches[0].spare_mode = SpareMode::Auto
            });
            assert_replacement(&outcomes, member_index);
            assert_freeze(&outcomes, 300);
        }
    }
}

/// The race of seed 76887. A spare that lacks a long step gets more time only while its host is alive.
#[test]
fn backlog_of_a_dead_spare_does_not_prolong_a_vote() {
    let faults = [
        plan_fault(START, Backup, Fault::Drift, 0),
        plan_fault(START + 3_000, Backup, Fault::Drift, 0),
        plan_fault(START + 3_050, Spare, Fault::Crash, 0),
    ];
    let outcomes = run_variants(3, &faults, |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.spare_mode, plan.slow_tick) = (SpareMode::Replay, Some((60, 2 * SECOND)));
    });
    assert_reconfigurations(&outcomes, 2);
    // The tick takes up to 2.4 s.
    assert_freeze(&outcomes, 4_000);
}

#[test]
fn primary_that_drifts_in_every_tick_can_migrate() {
    for (host_count, destination) in [(3, None), (5, None), (5, Some(4))] {
        let faults = [
            plan_fault(START, Primary, Fault::PersistentDrift, 20_000),
            plan_fault(START + 1_000, Primary, Fault::Migrate { destination }, 15_000),
        ];
        for spare_mode in [SpareMode::Auto, SpareMode::Replay, SpareMode::Pages] {
            let outcomes =
                run_variants(host_count, &faults, |it| it.matches[0].spare_mode = spare_mode);
            assert_each(&outcomes, |it| {
                let primary = it.records[0].member_hosts[0];
                it.records.iter().find(|it| it.member_hosts[0] != primary).is_some_and(|record| {
                    record.stored_at < 16 * SECOND
                        && !record.member_hosts.contains(&primary)
                        && destination.is_none_or(|host| record.member_hosts.contains(&host))
                })
            });
        }
    }
}

#[test]
fn copy_of_a_damaged_primary_does_not_outvote_the_former_backup_that_has_returned() {
    for (host_count, spare_mode, pause_count) in
        [(4, SpareMode::Replay, 1), (6, SpareMode::Auto, 2)]
    {
        // The match has its second spare by then, and its digests reach the last slice after 30 s.
        let mut faults = vec![plan_fault(10_000, Primary, Fault::DamageMemory, 0)];
        faults.extend(
            (0..pause_count)
                .map(|index| plan_fault(10_010 + 7_000 * index, Backup, Fault::Pause, 5_000)),
        );
        let outcomes = run_variants(host_count, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.spare_mode, plan.memory_bytes) = (spare_mode, 128 * MEBIBYTE);
        });
        assert_each(&outcomes, |it| {
            let repair = it.records.iter().find(|it| it.cause == ReconfigurationCause::Drift);
            repair.is_some_and(|repair| repair.replaced_host == Some(it.records[0].member_hosts[0]))
        });
    }
}

/// The race of seed 280687. A backup that has sealed can no longer report that its process is blocked.
#[test]
fn backup_that_hangs_after_it_has_won_a_vote_does_not_seal() {
    run_with_hang_after_vote(Fault::StopProcess, 2_000);
}

fn run_with_hang_after_vote(hang: Fault, max_freeze_milliseconds: u64) {
    for delay in (0..50).step_by(5) {
        let faults = [
            plan_fault(START + delay, Primary, Fault::Drift, 0),
            aim_fault(Stage::SeedingStarted, Backup, hang, 5_000),
        ];
        let outcomes = run_variants(4, &faults, |scenario| {
            let plan = &mut scenario.matches[0];
            (plan.spare_mode, plan.wakes_on_input) = (SpareMode::Replay, true);
        });
        assert_freeze(&outcomes, max_freeze_milliseconds);
        assert_each(&outcomes, |it| !it.is_primary_damaged);
    }
}

#[test]
fn spare_takes_over_if_the_backup_fails_after_it_has_won_a_vote() {
    for damage in [Fault::Drift, Fault::DamageMemory, Fault::CrashProgram] {
        for failure in [Fault::Crash, Fault::KillProcess, Fault::Pause, Fault::StopProcess] {
            for host_count in [3, 5] {
                let faults = [
                    plan_fault(START, Primary, damage, 0),
                    aim_fault(Stage::SeedingStarted, Backup, failure, 5_000),
                ];
                let outcomes = run_variants(host_count, &faults, |scenario| {
                    let plan = &mut scenario.matches[0];
                    plan.wakes_on_input = plan.spare_mode == SpareMode::Pages;
                    plan.spare_mode = SpareMode::Auto;
                });
                assert!(
                    outcomes.iter().all(|it| !it.is_primary_damaged),
                    "{host_count} hosts, {faults:?}"
                );
                assert_freeze(&outcomes, 3_000);
            }
        }
    }
}

#[test]
fn spare_takes_over_if_the_backup_fails_before_that_spare_has_answered() {
    for failure in [Fault::Crash, Fault::Pause] {
        for absence in [Fault::Pause, ISOLATION] {
            let faults = [
                plan_fault(START, Spare, absence, 2_000),
                plan_fault(START + 100, Primary, Fault::Drift, 0),
                plan_fault(START + 500, Backup, failure, 20_000),
            ];
            let outcomes = run_variants(3, &faults, |scenario| {
                let plan = &mut scenario.matches[0];
                plan.wakes_on_input = plan.spare_mode == SpareMode::Pages;
                plan.spare_mode = SpareMode::Auto;
            });
            assert_each(&outcomes, |it| !it.is_primary_damaged);
        }
    }
}

#[test]
fn spare_takes_over_if_the_backup_fails_while_that_spare_runs_the_disputed_step() {
    let long_step =
        Fault::ProlongTick { step_count: 1, step_duration: SECOND * 3 / 10, is_preempted: false };
    let faults = [
        plan_fault(START, Primary, Fault::Drift, 0),
        plan_fault(START, Primary, long_step, 0),
        plan_fault(START, Backup, long_step, 0),
        plan_fault(START, Spare, long_step, 0),
        plan_fault(START + 480, Backup, Fault::KillProcess, 0),
    ];
    let outcomes = run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
    assert_each(&outcomes, |it| !it.is_primary_damaged);
}

/// The race of seeds 500957 and 503447.
#[test]
fn vote_waits_1_s_for_the_spare_of_a_migration_in_the_mode_pages() {
    let faults = [
        plan_fault(START, Primary, Fault::Migrate { destination: None }, 500),
        aim_fault(Stage::CandidateCreated, Backup, Fault::Drift, 0),
        aim_fault(Stage::CandidateCreated, Spare, Fault::StopProcess, 5_000),
    ];
    let outcomes = run_variants(4, &faults, |it| it.matches[0].spare_mode = SpareMode::Pages);
    assert_freeze(&outcomes, 2_000);
}

/// The race of seeds 466152 and 785075.
#[test]
fn outvoted_primary_does_not_wait_for_a_backup_that_spins() {
    run_with_hang_after_vote(Fault::SpinProcess, 3_000);
}

#[test]
fn failovers_do_not_prolong_the_vote_on_repeated_drift() {
    for targets in [&[Primary][..], &[Backup], &[Primary, Primary]] {
        let mut faults = vec![plan_fault(START, Backup, Fault::Drift, 0)];
        faults.extend(
            (targets.iter().zip([2_000, 4_000]))
                .map(|(target, time)| plan_fault(time, *target, Fault::Crash, 0)),
        );
        faults.push(plan_fault(6_000, Spare, Fault::Crash, 0));
        faults.push(plan_fault(6_100, Backup, Fault::Drift, 0));
        assert_freeze(&run_faults(6, &faults), 1_500);
    }
}

#[test]
fn backup_that_is_never_idle_takes_over_after_a_vote_on_memory() {
    let outcomes =
        run_variants(4, &[plan_fault(2 * START, Primary, Fault::DamageMemory, 0)], |it| {
            let plan = &mut it.matches[0];
            (plan.spare_mode, plan.step_duration) = (SpareMode::Replay, plan.tick_interval);
        });
    assert_replacement(&outcomes, 0);
}

/// A change of the generator changes what these seeds mean.
#[test]
fn seeds_with_a_drift_and_further_faults_resume_within_3_s() {
    for seed in [82_390, 126_278, 235_988, 785_075] {
        if let Err(violation) = run_with_spinning_variant(generate_scenario(seed)) {
            panic!("seed {seed}: {violation}");
        }
    }
}

#[test]
fn repair_uses_the_pages_of_a_second_spare_if_the_first_is_on_a_draining_host() {
    run_with_spinning_variant(generate_scenario(849_342)).unwrap();
}

#[test]
fn players_replace_a_primary_without_the_arbiter_after_a_tied_vote() {
    let create_partition = |remote| Fault::Network(remote, Direction::Both, Impairment::PARTITION);
    let faults = [
        plan_fault(START, Primary, create_partition(Remote::Arbiter), 8_000),
        plan_fault(START, Primary, create_partition(Remote::Players), 8_000),
        plan_fault(START, Primary, Fault::Drift, 0),
    ];
    let outcomes = run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Pages);
    assert_freeze(&outcomes, 3_000);
}
