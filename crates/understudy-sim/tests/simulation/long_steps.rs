//! Damage that makes one member finish a long step early.

use understudy_sim::scenario::Target::{Backup, Primary};
use understudy_sim::scenario::{Fault, SpareMode, Target};
use understudy_sim::time::MILLISECOND;

use crate::plans::{START, plan_fault};
use crate::variants::{assert_freeze, assert_reconfigurations, run_variants};

const WITH_REPLAYING_SPARE: [(usize, SpareMode); 3] =
    [(3, SpareMode::Auto), (4, SpareMode::Replay), (5, SpareMode::Auto)];
const WITHOUT_REPLAYING_SPARE: [(usize, SpareMode); 2] =
    [(2, SpareMode::Auto), (4, SpareMode::Pages)];

#[track_caller]
fn assert_damage_is_discarded(clusters: &[(usize, SpareMode)], target: Target, is_fatal: bool) {
    let faults = [plan_fault(START, target, Fault::DamageSlowTick { is_fatal }, 0)];
    for &(host_count, spare_mode) in clusters {
        for milliseconds in [400, 550, 800, 2_000, 8_000] {
            let outcomes = run_variants(host_count, &faults, |scenario| {
                let plan = &mut scenario.matches[0];
                // Each kind of spare would otherwise repeat the same run.
                plan.wakes_on_input = plan.spare_mode == SpareMode::Pages;
                plan.slow_tick = Some((20, milliseconds * MILLISECOND));
                plan.spare_mode = spare_mode;
                scenario.cluster.rack_count = [host_count, 2][scenario.seed as usize % 2];
            });
            let index = outcomes.iter().position(|it| it.is_primary_damaged);
            assert_eq!(index, None, "{host_count} hosts, {spare_mode:?}, {milliseconds} ms");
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
        assert_damage_is_discarded(&WITHOUT_REPLAYING_SPARE, Backup, is_fatal);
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
