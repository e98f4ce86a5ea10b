//! Generated scenarios that have failed once. `understudy-sim export SEED` prints a line for `regressions.jsonl`.

use understudy_sim::scenario::{Copies, Scenario, Stage, Trigger};
use understudy_sim::{run_seeds, run_with_spinning_variant};

use crate::variants::run_with_trace;

fn list_scenarios() -> Vec<Scenario> {
    let lines = include_str!("regressions.jsonl").lines();
    lines.map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// A race rarely survives a change of the protocol, so each scenario also runs with other copies and delays.
fn list_variants(scenario: &Scenario) -> Vec<Scenario> {
    // When most of them were found, a takeover began at the stage `SeedingStarted`.
    let mut reaimed = scenario.clone();
    for fault in &mut reaimed.faults {
        if let Trigger::Stage { stage: stage @ Stage::SeedingStarted, .. } = &mut fault.trigger {
            *stage = Stage::Suspected;
        }
    }
    let mut variants = vec![scenario.clone()];
    for copies in [Copies::Two, Copies::Three, Copies::Four] {
        for (index, original) in [scenario, &reaimed].into_iter().enumerate() {
            let mut variant = Scenario { seed: original.seed + index as u64, ..original.clone() };
            variant.matches.iter_mut().for_each(|plan| plan.copies = copies);
            variants.push(variant);
        }
    }
    variants
}

#[test]
fn stored_scenarios_pass_all_checks() {
    let variants: Vec<_> = list_scenarios().iter().flat_map(list_variants).collect();
    let campaign = run_seeds(0..variants.len() as u64, 4, |index| variants[index as usize].clone());
    for (index, _) in campaign.failures.iter().take(1) {
        println!("{:?}", variants[*index as usize]);
        let _ = run_with_trace(variants[*index as usize].clone());
    }
    assert_eq!(campaign.failures, []);
}

/// In each, a process drifts during a failover, and the other members are intact.
#[test]
fn damaged_process_does_not_win_in_the_stored_scenarios_of_votes() {
    let mut scenarios = list_scenarios();
    scenarios.retain(|scenario| [201_941, 215_651].contains(&scenario.seed));
    assert_eq!(scenarios.len(), 2);
    for scenario in scenarios {
        let outcome = run_with_spinning_variant(scenario).unwrap();
        assert!(!outcome.is_primary_damaged, "{outcome:?}");
    }
}

/// Runs the stored scenario of each of `seeds` with the delays of 25 seeds, since only some of those show its race.
fn check_with_other_delays(seeds: &[u64]) {
    let scenarios = list_scenarios();
    for seed in seeds {
        let scenario = scenarios.iter().find(|it| it.seed == *seed).unwrap();
        let campaign = run_seeds(*seed..seed + 25, 2, |seed| Scenario { seed, ..scenario.clone() });
        assert_eq!(campaign.failures, []);
    }
}

#[test]
fn follower_that_lacks_a_file_replaces_a_primary_that_starves_or_has_no_process() {
    check_with_other_delays(&[1_080_253, 1_878_251, 2_458_962]);
}

#[test]
fn vote_ends_after_15_s_although_the_only_live_follower_is_cut_off() {
    check_with_other_delays(&[1_454_725, 1_725_291]);
}
