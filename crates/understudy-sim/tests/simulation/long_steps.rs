//! Damage that makes one member finish a long step early.

use understudy_sim::scenario::Target::{Backup, Primary, Spare};
use understudy_sim::scenario::{Fault, PlannedFault, SpareDamage, SpareMode, Stage, Target};
use understudy_sim::time::MILLISECOND;

use crate::plans::{START, aim_fault, plan_fault};
use crate::variants::{assert_freeze, assert_reconfigurations, run_variants};

const DAMAGE_TIME: u64 = START + 3_000;

const WITH_REPLAYING_SPARE: [(usize, SpareMode); 3] =
    [(3, SpareMode::Auto), (4, SpareMode::Replay), (5, SpareMode::Auto)];
const WITHOUT_REPLAYING_SPARE: [(usize, SpareMode); 2] =
    [(2, SpareMode::Auto), (4, SpareMode::Pages)];

#[track_caller]
fn assert_damage_is_discarded(clusters: &[(usize, SpareMode)], target: Target, is_fatal: bool) {
    for &(host_count, spare_mode) in clusters {
        for milliseconds in [400, 550, 800, 1_700, 8_000] {
            let faults = [
                plan_fault(START, target, Fault::DamageSlowTick { is_fatal }, 0),
                // The run then continues until the tick is committed.
                plan_fault(2 * START, Primary, Fault::StallTransfers, 0),
            ];
            let outcomes = run_variants(host_count, &faults, |scenario| {
                let plan = &mut scenario.matches[0];
                // Each kind of spare would otherwise repeat the same run.
                plan.wakes_on_input = plan.spare_mode == SpareMode::Pages;
                plan.slow_tick = Some((20, milliseconds * MILLISECOND));
                plan.spare_mode = spare_mode;
                scenario.cluster.rack_count = [host_count, 2][scenario.seed as usize % 2];
            });
            let index = outcomes.iter().position(|it| it.is_primary_damaged);
            assert_eq!(
                index, None,
                "the damaged state has won: {host_count} hosts, {spare_mode:?}, {milliseconds} ms"
            );
        }
    }
}

#[test]
fn primary_that_crashes_early_in_a_long_step_is_replaced() {
    assert_damage_is_discarded(&WITH_REPLAYING_SPARE, Primary, true);
    assert_damage_is_discarded(&WITHOUT_REPLAYING_SPARE, Primary, true);
}

#[test]
fn primary_that_skips_a_long_step_is_outvoted() {
    assert_damage_is_discarded(&WITH_REPLAYING_SPARE, Primary, false);
}

#[test]
fn backup_that_ends_a_long_step_early_does_not_replace_the_primary() {
    for is_fatal in [false, true] {
        assert_damage_is_discarded(&WITH_REPLAYING_SPARE, Backup, is_fatal);
    }
    assert_damage_is_discarded(&WITHOUT_REPLAYING_SPARE, Backup, true);
}

/// The open part of YH4. Without a third replica, this looks like a primary that spins.
#[test]
#[should_panic(expected = "the damaged state has won")]
fn backup_that_skips_a_long_step_does_not_replace_a_primary_without_a_spare() {
    assert_damage_is_discarded(&WITHOUT_REPLAYING_SPARE, Backup, false);
}

/// The race of seed 30878.
#[test]
fn primary_that_spins_is_replaced_at_once_without_a_replaying_spare() {
    for (host_count, spare_mode) in WITHOUT_REPLAYING_SPARE {
        let faults = [plan_fault(START, Primary, Fault::SpinProcess, 5_000)];
        let outcomes =
            run_variants(host_count, &faults, |it| it.matches[0].spare_mode = spare_mode);
        assert_freeze(&outcomes, 600);
    }
}

#[test]
fn member_that_spins_is_replaced_at_once_if_a_spare_finishes_the_step() {
    for (host_count, spare_mode) in WITH_REPLAYING_SPARE {
        for target in [Primary, Backup] {
            let faults = [plan_fault(START, target, Fault::SpinProcess, 5_000)];
            let outcomes =
                run_variants(host_count, &faults, |it| it.matches[0].spare_mode = spare_mode);
            assert_reconfigurations(&outcomes, 1);
            assert_freeze(&outcomes, 500);
        }
    }
}

/// The race of seed 93465. It looks like a long step that a damaged primary has skipped.
#[test]
#[should_panic(expected = "P5 is violated")]
fn two_backups_that_spin_in_one_step_are_replaced_within_3_s() {
    let faults = [
        plan_fault(START, Backup, Fault::SpinProcess, 5_000),
        aim_fault(Stage::ClaimSent, Spare, Fault::SpinProcess, 5_000),
    ];
    run_variants(4, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
}

#[test]
fn stopped_successor_of_a_spinning_backup_is_replaced_within_1500_ms() {
    let stop = Fault::DamageSpare(SpareDamage::Stopped);
    let faults = [
        plan_fault(START, Backup, Fault::SpinProcess, 5_000),
        aim_fault(Stage::ClaimSent, Spare, stop, 0),
    ];
    let outcomes = run_variants(4, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
    assert_freeze(&outcomes, 1_500);
}

/// The race of seeds 65042 and 778361.
#[test]
fn second_spare_shows_that_two_spinning_backups_are_in_a_short_step() {
    let faults = [
        plan_fault(DAMAGE_TIME, Backup, Fault::SpinProcess, 5_000),
        plan_fault(DAMAGE_TIME + 250, Spare, Fault::SpinProcess, 5_000),
    ];
    let outcomes = run_variants(5, &faults, |it| it.matches[0].spare_mode = SpareMode::Auto);
    assert_freeze(&outcomes, 1_200);
}

#[test]
fn spare_that_was_stopped_confirms_the_backup_of_a_spinning_primary() {
    let faults = [
        plan_fault(START, Primary, Fault::SpinProcess, 5_000),
        plan_fault(START + 300, Spare, Fault::StopProcess, 700),
    ];
    let outcomes = run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
    assert_freeze(&outcomes, 1_200);
}

/// The open part of YL6. The crash looks like a pause, after which the spare could contradict the backup.
#[test]
#[should_panic(expected = "YL6")]
fn primary_that_spins_is_replaced_within_1_s_after_the_crash_of_its_spare() {
    let faults = [
        plan_fault(START, Spare, Fault::Crash, 0),
        plan_fault(START + 3_000, Primary, Fault::SpinProcess, 5_000),
    ];
    for outcome in run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay) {
        assert!(outcome.longest_gap < 1_000 * MILLISECOND, "YL6: {outcome:?}");
    }
}

/// Runs `spare_faults` on three hosts. Then damages one member, and prolongs a tick on `computing_targets`.
#[track_caller]
fn assert_intact_member_wins(
    spare_faults: &[PlannedFault],
    damaged_target: Target,
    computing_targets: &[Target],
    (step_count, step_milliseconds, is_preempted): (u32, u64, bool),
) {
    let step_duration = step_milliseconds * MILLISECOND;
    let computation = Fault::ProlongTick { step_count, step_duration, is_preempted };
    let mut faults = spare_faults.to_vec();
    faults.push(plan_fault(DAMAGE_TIME, damaged_target, Fault::Drift, 0));
    faults.extend(computing_targets.iter().map(|it| plan_fault(DAMAGE_TIME, *it, computation, 0)));
    // The run then continues until the vote has ended.
    faults.push(plan_fault(DAMAGE_TIME + 20_000, Primary, Fault::StallTransfers, 0));
    let spare_mode = if spare_faults.is_empty() { SpareMode::Pages } else { SpareMode::Replay };
    let outcomes = run_variants(3, &faults, |scenario| {
        let plan = &mut scenario.matches[0];
        plan.wakes_on_input = plan.spare_mode == SpareMode::Pages;
        plan.spare_mode = spare_mode;
    });
    let index = outcomes.iter().position(|it| it.is_primary_damaged);
    assert_eq!(index, None, "the damaged state has won: {faults:?}");
}

#[test]
fn interrupted_loop_of_the_primary_does_not_overwrite_the_backup() {
    let crash = plan_fault(START, Spare, Fault::Crash, 0);
    let pause = plan_fault(DAMAGE_TIME - 100, Spare, Fault::Pause, 2_600);
    for spare_faults in [&[crash][..], &[pause], &[]] {
        for computation in [(40, 1_000, false), (40, 1_000, true), (1_200, 30, false)] {
            assert_intact_member_wins(spare_faults, Primary, &[Primary], computation);
        }
    }
}

#[test]
fn backup_that_skips_an_interrupted_computation_loses_once_that_ends() {
    let crash = plan_fault(START, Spare, Fault::Crash, 0);
    assert_intact_member_wins(&[crash], Backup, &[Primary], (5, 1_000, false));
    assert_intact_member_wins(&[], Backup, &[Primary], (150, 30, false));
}

#[test]
fn backup_that_skips_an_interrupted_computation_is_outvoted() {
    for pause_milliseconds in [0, 2_600, 8_000] {
        let pause = plan_fault(DAMAGE_TIME + 1, Spare, Fault::Pause, pause_milliseconds);
        for computation in [
            (3, 1_000, false),
            (18, 1_000, false),
            (3, 1_000, true),
            (1, 1_000, true),
            (600, 30, false),
        ] {
            assert_intact_member_wins(&[pause], Backup, &[Primary, Spare], computation);
        }
    }
}

#[test]
fn primary_that_skips_an_interrupted_computation_is_outvoted() {
    let empty_pause = plan_fault(START, Spare, Fault::Pause, 0);
    for computation in
        [(2, 1_000, false), (8, 1_000, false), (1, 1_000, true), (3, 1_000, true), (100, 30, false)]
    {
        assert_intact_member_wins(&[empty_pause], Primary, &[Backup, Spare], computation);
    }
}

#[test]
fn preempted_backup_takes_over_from_a_primary_that_has_crashed_in_that_step() {
    let computation = Fault::ProlongTick {
        step_count: 2,
        step_duration: 1_000 * MILLISECOND,
        is_preempted: true,
    };
    let faults = [
        plan_fault(START, Primary, Fault::CrashProgram, 0),
        plan_fault(START, Backup, computation, 0),
    ];
    let outcomes = run_variants(2, &faults, |it| it.matches[0].wakes_on_input = false);
    assert!(outcomes.iter().all(|it| !it.is_primary_damaged), "the damaged state has won");
}

#[test]
fn unverified_copy_of_a_looping_primary_does_not_outvote_the_backup() {
    let computation = Fault::ProlongTick {
        step_count: 40,
        step_duration: 1_000 * MILLISECOND,
        is_preempted: false,
    };
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, Fault::DamageMemory, 0),
        plan_fault(DAMAGE_TIME, Spare, Fault::KillProcess, 0),
        plan_fault(DAMAGE_TIME + 3_000, Primary, computation, 0),
        plan_fault(DAMAGE_TIME + 3_000, Spare, computation, 0),
        // The run then continues until the vote has ended.
        plan_fault(DAMAGE_TIME + 23_000, Primary, Fault::StallTransfers, 0),
    ];
    let outcomes = run_variants(3, &faults, |scenario| {
        let plan = &mut scenario.matches[0];
        (plan.spare_mode, plan.memory_bytes) = (SpareMode::Replay, 64 << 20);
    });
    assert!(outcomes.iter().all(|it| !it.is_primary_damaged), "the damaged state has won");
}

/// The host of one follower is slower, so only that one is preempted.
#[test]
fn preempted_spare_does_not_support_a_primary_that_skips_a_long_step() {
    let create_computation = |is_preempted| Fault::ProlongTick {
        step_count: 1,
        step_duration: 900 * MILLISECOND,
        is_preempted,
    };
    for (preempted_target, other_target) in [(Backup, Spare), (Spare, Backup)] {
        let faults = [
            plan_fault(DAMAGE_TIME, Primary, Fault::Drift, 0),
            plan_fault(DAMAGE_TIME, preempted_target, create_computation(true), 0),
            plan_fault(DAMAGE_TIME, other_target, create_computation(false), 0),
            // The run then continues until the vote has ended.
            plan_fault(DAMAGE_TIME + 5_000, Primary, Fault::StallTransfers, 0),
        ];
        let outcomes = run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
        assert!(outcomes.iter().all(|it| !it.is_primary_damaged), "the damaged state has won");
    }
}

/// The backup is preempted before its stall deadline, or while its replacement waits for the arbiter.
#[test]
fn primary_that_shortens_a_long_step_does_not_overwrite_a_preempted_backup_and_its_spare() {
    let create_computation = |milliseconds: u64, is_preempted| Fault::ProlongTick {
        step_count: 1,
        step_duration: milliseconds * MILLISECOND,
        is_preempted,
    };
    for (step_milliseconds, outage_milliseconds) in [(1_000, 2_000), (330, 0)] {
        let computation = create_computation(step_milliseconds, true);
        let faults = [
            plan_fault(DAMAGE_TIME, Primary, Fault::Drift, 0),
            plan_fault(DAMAGE_TIME, Backup, computation, 0),
            plan_fault(DAMAGE_TIME, Spare, computation, 0),
            plan_fault(DAMAGE_TIME + 250, Primary, Fault::ArbiterOutage, outage_milliseconds),
            // The run then continues until the vote has ended.
            plan_fault(DAMAGE_TIME + 7_000, Primary, Fault::StallTransfers, 0),
        ];
        let outcomes = run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
        assert!(
            outcomes.iter().all(|it| !it.is_primary_damaged),
            "the damaged state has won: {faults:?}"
        );
    }
}

#[test]
#[should_panic(expected = "the damaged state has won")]
fn primary_that_ends_a_step_just_before_the_preemption_of_both_followers_loses() {
    let computation =
        Fault::ProlongTick { step_count: 1, step_duration: 150 * MILLISECOND, is_preempted: true };
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME, Backup, computation, 0),
        plan_fault(DAMAGE_TIME, Spare, computation, 0),
    ];
    let outcomes = run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
    assert!(outcomes.iter().all(|it| !it.is_primary_damaged), "the damaged state has won");
}

#[test]
fn starved_backup_does_not_support_a_damaged_successor_in_a_long_step() {
    let computation =
        Fault::ProlongTick { step_count: 1, step_duration: 900 * MILLISECOND, is_preempted: false };
    let faults = [
        plan_fault(DAMAGE_TIME, Backup, Fault::StarveProcess, 20_000),
        plan_fault(DAMAGE_TIME + 300, Spare, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME, Spare, computation, 0),
        // The run then continues until the vote has ended.
        plan_fault(DAMAGE_TIME + 18_000, Primary, Fault::StallTransfers, 0),
    ];
    let outcomes = run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
    assert!(outcomes.iter().all(|it| !it.is_primary_damaged), "the damaged state has won");
}

/// The primary observes the same as if it had skipped a step that is long on two intact followers.
#[test]
#[should_panic(expected = "the damaged state has won")]
fn two_damaged_followers_that_prolong_one_step_do_not_replace_the_primary() {
    let prolong_tick = |milliseconds: u64| Fault::ProlongTick {
        step_count: 1,
        step_duration: milliseconds * MILLISECOND,
        is_preempted: false,
    };
    let faults = [
        plan_fault(DAMAGE_TIME, Backup, prolong_tick(20_000), 0),
        plan_fault(DAMAGE_TIME + 300, Spare, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME, Spare, prolong_tick(900), 0),
        // The run then continues until the vote has ended.
        plan_fault(DAMAGE_TIME + 18_000, Primary, Fault::StallTransfers, 0),
    ];
    let outcomes = run_variants(3, &faults, |it| it.matches[0].spare_mode = SpareMode::Replay);
    assert!(outcomes.iter().all(|it| !it.is_primary_damaged), "the damaged state has won");
}
