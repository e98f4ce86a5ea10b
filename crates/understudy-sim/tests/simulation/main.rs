//! Runs the production core under generated faults and known races, and verifies the checkers.

mod defects;
mod plans;
mod scenarios;

use understudy_sim::fleet::{FleetOptions, Profile, simulate_rack_loss};
use understudy_sim::time::SECOND;
use understudy_sim::{generate_scenario, run_scenario, run_seeds};

#[test]
fn generated_scenarios_pass_all_checks() {
    let campaign = run_seeds(0..4_000, 4);
    assert_eq!(campaign.failures, []);
    assert!(
        campaign.fault_count > 10_000 && campaign.reconfiguration_count > 4_000,
        "{campaign:?}"
    );
}

#[test]
fn seed_replays_exactly() {
    for seed in 0..100 {
        assert_eq!(run_scenario(generate_scenario(seed)), run_scenario(generate_scenario(seed)));
    }
}

#[test]
fn small_fleet_repairs_each_match_once_after_a_rack_loss() {
    let options = FleetOptions {
        host_count: 10,
        profile: Profile::Full,
        link_mebibytes: 1_192,
        loses_arbiter_leader: true,
        seed: 0,
    };
    let report = simulate_rack_loss(&options).unwrap();
    assert!(report.affected_freezes.len() >= 150, "{report:?}");
    assert_eq!(report.reconfiguration_count, report.affected_freezes.len() as u64);
    assert!(report.affected_freezes.iter().all(|freeze| *freeze < 3 * SECOND), "{report:?}");
}
