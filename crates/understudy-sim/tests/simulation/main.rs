//! Runs the production core under generated faults and known races, and verifies the checkers.

mod aborts;
mod arbiter_data_loss;
mod arbiter_outages;
mod copies;
mod defects;
mod drift;
mod dropped_records;
mod fleet;
mod former_members;
mod frequent_drift;
mod gateways;
mod isolated_hosts;
mod known_issues;
mod large_matches;
mod last_successor;
mod long_steps;
mod migrations;
mod new_copies;
mod overload;
mod pauses;
mod plans;
mod players;
mod quorum_promises;
mod races;
mod racks;
mod regressions;
mod reports;
mod rival_search;
mod rivals;
mod scenarios;
mod spares;
mod stalls;
mod takeover_time;
mod variants;
mod votes;
mod zones;

use understudy_sim::{generate_scenario, run_seeds, run_with_spinning_variant};

#[test]
fn generated_scenarios_pass_all_checks() {
    let campaign = run_seeds(0..4_000, 8, generate_scenario);
    assert_eq!(campaign.failures, []);
    assert!(
        campaign.fault_count > 20_000 && campaign.reconfiguration_count > 8_000,
        "{campaign:?}"
    );
}

#[test]
fn seed_replays_exactly() {
    for seed in 0..100 {
        assert_eq!(
            run_with_spinning_variant(generate_scenario(seed)),
            run_with_spinning_variant(generate_scenario(seed))
        );
    }
}
