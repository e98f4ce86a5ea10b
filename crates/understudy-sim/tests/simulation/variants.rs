//! Runs the faults of a named scenario under many schedules, and makes assertions on all outcomes.

use understudy_sim::scenario::{PlannedFault, Scenario, SpareMode};
use understudy_sim::time::MILLISECOND;
use understudy_sim::{Outcome, run_scenario};

pub const SEED_COUNT: u64 = 10;

/// Runs `faults` on `host_count` hosts with each kind of spare, after `configure`, and checks that each fault has happened.
#[track_caller]
pub fn run_variants(
    host_count: usize,
    faults: &[PlannedFault],
    configure: impl Fn(&mut Scenario),
) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    for seed in 0..2 * SEED_COUNT {
        let mut scenario = Scenario::new(seed / 2, host_count, faults.to_vec());
        scenario.matches[0].spare_mode = [SpareMode::Replay, SpareMode::Pages][seed as usize % 2];
        configure(&mut scenario);
        match run_scenario(scenario) {
            Ok(outcome) => outcomes.push(outcome),
            Err(violation) => panic!("seed {seed} with {faults:?}: {violation}"),
        }
    }
    assert!(
        outcomes.iter().all(|outcome| outcome.fault_count == faults.len() as u64),
        "{faults:?}"
    );
    outcomes
}

#[track_caller]
pub fn run_faults(host_count: usize, faults: &[PlannedFault]) -> Vec<Outcome> {
    run_variants(host_count, faults, |_| {})
}

#[track_caller]
pub fn assert_reconfigurations(outcomes: &[Outcome], expected_count: u64) {
    assert_each(outcomes, |it| it.reconfiguration_count == expected_count);
}

#[track_caller]
pub fn assert_freeze(outcomes: &[Outcome], max_milliseconds: u64) {
    assert_each(outcomes, |it| it.longest_gap <= max_milliseconds * MILLISECOND);
}

#[track_caller]
pub fn assert_each(outcomes: &[Outcome], condition: impl Fn(&Outcome) -> bool) {
    for outcome in outcomes {
        assert!(condition(outcome), "{outcome:?}");
    }
}
