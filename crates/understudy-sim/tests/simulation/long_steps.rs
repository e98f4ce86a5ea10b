//! Damage that changes the duration of a step. Results decide a vote, and time does not.

use understudy_sim::Outcome;
use understudy_sim::scenario::Target::{Backup, Member, Primary, Spare};
use understudy_sim::scenario::{Copies, Fault, MEBIBYTE, PlannedFault, Target};
use understudy_sim::time::MILLISECOND;

use crate::plans::plan_fault;
use crate::variants::{assert_each, assert_freeze};
use crate::votes::*;

fn create_computation(step_count: u32, milliseconds: u64, is_preempted: bool) -> Fault {
    Fault::ProlongTick { step_count, step_duration: milliseconds * MILLISECOND, is_preempted }
}

/// Makes `target` end a long tick early with another result.
#[track_caller]
fn run_with_skipped_step(layouts: &[Layout], target: Target, is_fatal: bool) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    for milliseconds in [400, 550, 800, 1_700, 8_000] {
        let faults = [
            plan_fault(DAMAGE_TIME, target, Fault::DamageSlowTick { is_fatal }, 0),
            plan_run_length(500),
        ];
        outcomes.extend(run_with_plan(layouts, &faults, |plan| {
            plan.slow_tick = Some((65, milliseconds * MILLISECOND));
        }));
    }
    outcomes
}

#[test]
fn member_that_ends_a_long_step_early_is_outvoted() {
    for target in [Primary, Backup] {
        for is_fatal in [false, true] {
            assert_majority_wins(&run_with_skipped_step(&THREE_OR_FOUR_MEMBERS, target, is_fatal));
        }
    }
}

#[test]
fn primary_of_two_members_that_crashes_early_in_a_long_step_is_replaced() {
    assert_intact_primary(&run_with_skipped_step(&TWO_MEMBERS, Primary, true));
}

#[test]
fn only_follower_that_ends_a_long_step_early_does_not_replace_the_primary() {
    for is_fatal in [false, true] {
        let outcomes = run_with_skipped_step(&TWO_MEMBERS, Backup, is_fatal);
        assert_intact_primary(&outcomes);
        assert_undecided(&outcomes);
    }
}

/// Until then, this looks like a follower that has skipped a long step.
#[test]
fn primary_that_spins_is_replaced_after_15_s_if_only_one_follower_has_a_result() {
    let faults = [plan_fault(DAMAGE_TIME, Primary, Fault::SpinProcess, 30_000)];
    let outcomes = run_layouts(&TWO_MEMBERS, &faults);
    assert_each(&outcomes, |it| it.takeover_count == 1);
    // The successor then waits 1 s for the former primary, before it makes a copy.
    assert_freeze(&outcomes, 16_500);
}

#[test]
fn primary_that_spins_is_replaced_at_once_if_two_followers_finish_the_step() {
    let faults = [plan_fault(DAMAGE_TIME, Primary, Fault::SpinProcess, 5_000)];
    let outcomes = run_layouts(&THREE_OR_FOUR_MEMBERS, &faults);
    assert_each(&outcomes, |it| it.takeover_count == 1);
    assert_freeze(&outcomes, 500);
}

#[test]
fn backup_that_spins_delays_no_tick() {
    let faults = [plan_fault(DAMAGE_TIME, Backup, Fault::SpinProcess, 5_000)];
    let outcomes = run_layouts(&THREE_OR_FOUR_MEMBERS, &faults);
    assert_each(&outcomes, |it| it.takeover_count == 0);
    assert_freeze(&outcomes, 66);
}

#[test]
fn two_of_three_followers_that_spin_or_stop_in_one_step_delay_no_tick() {
    for fault in [Fault::SpinProcess, Fault::StarveProcess, Fault::StopProcess] {
        let faults = [
            plan_fault(DAMAGE_TIME, Backup, Fault::SpinProcess, 5_000),
            plan_fault(DAMAGE_TIME, Spare, fault, 5_000),
        ];
        assert_freeze(&run_layouts(&FOUR_MEMBERS, &faults), 66);
    }
}

/// The primary observes the same as if it had skipped a long step, which a copy would confirm.
#[test]
fn both_followers_that_spin_or_stop_in_one_step_are_replaced_after_15_s() {
    let faults = [
        plan_fault(DAMAGE_TIME, Backup, Fault::SpinProcess, 25_000),
        plan_fault(DAMAGE_TIME, Spare, Fault::StopProcess, 25_000),
    ];
    assert_freeze(&run_layouts(&[(4, Copies::Three)], &faults), 15_500);
}

#[test]
fn follower_that_was_stopped_confirms_the_backup_of_a_spinning_primary() {
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, Fault::SpinProcess, 5_000),
        plan_fault(DAMAGE_TIME, Spare, Fault::StopProcess, 700),
    ];
    assert_freeze(&run_layouts(&THREE_MEMBERS, &faults), 1_200);
}

#[test]
fn primary_that_spins_is_replaced_within_1_s_after_the_crash_of_one_of_three_followers() {
    let faults = [
        plan_fault(DAMAGE_TIME, Spare, Fault::Crash, 0),
        plan_fault(DAMAGE_TIME + 1_000, Primary, Fault::SpinProcess, 5_000),
    ];
    assert_freeze(&run_layouts(&FOUR_MEMBERS, &faults), 1_000);
}

/// Runs `spare_fault` on three members, or else has two. Then damages one member, and prolongs a tick on
/// `computing_targets`.
#[track_caller]
fn assert_intact_member_wins(
    spare_fault: Option<PlannedFault>,
    damaged_target: Target,
    computing_targets: &[Target],
    (step_count, step_milliseconds, is_preempted): (u32, u64, bool),
) {
    let computation = create_computation(step_count, step_milliseconds, is_preempted);
    let time = DAMAGE_TIME + 3_000;
    let mut faults = Vec::from_iter(spare_fault);
    faults.push(plan_fault(time, damaged_target, Fault::Drift, 0));
    faults.extend(computing_targets.iter().map(|it| plan_fault(time, *it, computation, 0)));
    faults.push(plan_run_length(23_000));
    let copies = if spare_fault.is_none() { Copies::Pages } else { Copies::Three };
    let outcomes = run_layouts(&[(3, copies)], &faults);
    let outcome = outcomes.iter().find(|it| it.is_primary_damaged);
    assert_eq!(outcome, None, "the damaged state has won: {faults:?}");
}

#[test]
fn interrupted_loop_of_the_primary_is_outvoted_by_a_member_that_returns() {
    let pause = plan_fault(DAMAGE_TIME + 2_900, Spare, Fault::Pause, 2_600);
    for computation in [(40, 1_000, false), (40, 1_000, true), (1_200, 30, false)] {
        assert_intact_member_wins(Some(pause), Primary, &[Primary], computation);
    }
}

#[test]
fn interrupted_loop_of_the_primary_against_one_follower_is_recorded_as_undecided() {
    for computation in [(10, 1_000, false), (10, 1_000, true), (300, 30, false)] {
        let (step_count, step_milliseconds, is_preempted) = computation;
        let computation = create_computation(step_count, step_milliseconds, is_preempted);
        let faults = [Fault::Drift, computation].map(|it| plan_fault(DAMAGE_TIME, Primary, it, 0));
        assert_undecided(&run_layouts(&TWO_MEMBERS, &faults));
    }
}

#[test]
fn only_follower_that_skips_an_interrupted_computation_loses() {
    let crash = plan_fault(DAMAGE_TIME, Spare, Fault::Crash, 0);
    assert_intact_member_wins(Some(crash), Backup, &[Primary], (5, 1_000, false));
    assert_intact_member_wins(None, Backup, &[Primary], (150, 30, false));
}

#[test]
fn backup_that_skips_an_interrupted_computation_is_outvoted() {
    for pause_milliseconds in [0, 2_600, 8_000] {
        let pause = plan_fault(DAMAGE_TIME + 3_001, Spare, Fault::Pause, pause_milliseconds);
        for computation in [
            (3, 1_000, false),
            (18, 1_000, false),
            (3, 1_000, true),
            (1, 1_000, true),
            (600, 30, false),
        ] {
            assert_intact_member_wins(Some(pause), Backup, &[Primary, Spare], computation);
        }
    }
}

#[test]
fn primary_that_skips_an_interrupted_computation_is_outvoted() {
    let empty_pause = plan_fault(DAMAGE_TIME, Spare, Fault::Pause, 0);
    for computation in [
        (2, 1_000, false),
        (8, 1_000, false),
        (100, 30, false),
        (1, 1_000, true),
        (3, 1_000, true),
        (1, 330, true),
        (1, 150, true),
    ] {
        assert_intact_member_wins(Some(empty_pause), Primary, &[Backup, Spare], computation);
    }
}

#[test]
fn preempted_follower_takes_over_from_a_primary_that_has_crashed_in_that_step() {
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, Fault::CrashProgram, 0),
        plan_fault(DAMAGE_TIME, Backup, create_computation(2, 1_000, true), 0),
    ];
    let outcomes = run_with_plan(&TWO_MEMBERS, &faults, |plan| plan.wakes_on_input = false);
    assert_intact_primary(&outcomes);
}

/// The copy replaces the only third member, so one result stands against one.
#[test]
fn uncertified_copy_of_a_damaged_primary_does_not_outvote_the_backup() {
    let faults = [
        plan_fault(2 * DAMAGE_TIME, Primary, Fault::DamageMemory, 0),
        plan_fault(2 * DAMAGE_TIME, Spare, Fault::KillProcess, 0),
    ];
    let outcomes = run_with_plan(&THREE_MEMBERS, &faults, |plan| plan.memory_bytes = 64 * MEBIBYTE);
    assert_undecided(&outcomes);
}

/// Plans a long step that a drifted primary skips. The host of one follower is slower, so only that one is preempted.
fn plan_single_preemption(member_count: usize, preempted_index: usize) -> Vec<PlannedFault> {
    let mut faults = vec![plan_fault(DAMAGE_TIME, Primary, Fault::Drift, 0)];
    faults.extend((1..member_count).map(|index| {
        let computation = create_computation(1, 900, index == preempted_index);
        plan_fault(DAMAGE_TIME, Member(index), computation, 0)
    }));
    faults.push(plan_run_length(5_000));
    faults
}

#[test]
fn preempted_follower_does_not_support_a_primary_that_skips_a_long_step() {
    for preempted_index in 1..4 {
        assert_intact_primary(&run_layouts(
            &FOUR_MEMBERS,
            &plan_single_preemption(4, preempted_index),
        ));
    }
}

#[test]
fn preempted_follower_of_three_members_does_not_let_a_damaged_primary_win() {
    for preempted_index in 1..3 {
        let outcomes = run_layouts(&THREE_MEMBERS, &plan_single_preemption(3, preempted_index));
        assert_intact_primary(&outcomes);
        assert_each(&outcomes, |it| it.takeover_count == 1 && it.undecided_count == 1);
    }
}

/// The preemption is reported before or after the primary has finished the step.
#[test]
fn preempted_follower_of_three_members_does_not_let_a_damaged_follower_win() {
    for (primary_milliseconds, preempted_milliseconds) in [(400, 1_000), (1_000, 400)] {
        let faults = [
            plan_fault(DAMAGE_TIME, Primary, create_computation(1, primary_milliseconds, false), 0),
            plan_fault(
                DAMAGE_TIME,
                Member(1),
                create_computation(1, preempted_milliseconds, true),
                0,
            ),
            plan_fault(DAMAGE_TIME, Member(2), Fault::Drift, 0),
            plan_run_length(5_000),
        ];
        assert_each(&run_layouts(&THREE_MEMBERS, &faults), |it| it.takeover_count == 0);
    }
}

#[test]
fn primary_that_shortens_a_long_step_loses_to_two_preempted_followers_after_an_arbiter_outage() {
    let computation = create_computation(1, 1_000, true);
    let faults = [
        plan_fault(DAMAGE_TIME, Primary, Fault::Drift, 0),
        plan_fault(DAMAGE_TIME, Backup, computation, 0),
        plan_fault(DAMAGE_TIME, Spare, computation, 0),
        plan_fault(DAMAGE_TIME + 250, Primary, Fault::ArbiterOutage, 2_000),
        plan_run_length(7_000),
    ];
    assert_intact_primary(&run_layouts(&THREE_MEMBERS, &faults));
}

#[test]
fn two_damaged_followers_that_prolong_one_step_do_not_replace_the_primary() {
    for (fault, milliseconds) in
        [(Fault::StarveProcess, 20_000), (create_computation(1, 20_000, false), 0)]
    {
        let faults = [
            plan_fault(DAMAGE_TIME, Backup, fault, milliseconds),
            plan_fault(DAMAGE_TIME, Spare, Fault::Drift, 0),
            plan_fault(DAMAGE_TIME, Spare, create_computation(1, 900, false), 0),
            plan_run_length(22_000),
        ];
        assert_intact_primary(&run_layouts(&THREE_OR_FOUR_MEMBERS, &faults));
    }
}

/// The race of seed 324956. The first follower claims, since the backup is paused.
#[test]
fn successor_that_spins_in_a_released_step_hands_over_to_one_member() {
    let faults = [
        plan_fault(DAMAGE_TIME, Spare, Fault::SpinProcess, 10_000),
        plan_fault(DAMAGE_TIME + 200, Backup, Fault::Pause, 1_000),
        plan_fault(DAMAGE_TIME + 200, Primary, Fault::Crash, 0),
    ];
    let outcomes = run_layouts(&THREE_OR_FOUR_MEMBERS, &faults);
    assert_each(&outcomes, |it| !it.is_lost);
    // The pause, the hand-over, and with three members the replacement of the stalled one take 1 s each.
    assert_freeze(&outcomes, 3_500);
}

#[test]
fn starved_backup_does_not_support_a_damaged_successor_in_a_long_step() {
    let faults = [
        plan_fault(DAMAGE_TIME, Backup, Fault::StarveProcess, 20_000),
        plan_fault(DAMAGE_TIME, Spare, create_computation(1, 900, false), 0),
        plan_fault(DAMAGE_TIME + 300, Spare, Fault::Drift, 0),
        plan_run_length(18_000),
    ];
    assert_intact_primary(&run_layouts(&THREE_OR_FOUR_MEMBERS, &faults));
}
