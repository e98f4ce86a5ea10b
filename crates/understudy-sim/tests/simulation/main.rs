//! Runs the production core under generated faults and known races, and verifies the checkers.

mod aborts;
mod arbiter_data_loss;
mod arbiter_outages;
mod copies;
mod defects;
mod drift;
mod fleet;
mod former_members;
mod gateways;
mod isolated_hosts;
mod long_steps;
mod migrations;
mod new_copies;
mod pauses;
mod plans;
mod players;
mod quorum_promises;
mod racks;
mod reports;
mod scenarios;
mod spares;
mod stalls;
mod variants;
mod zones;

use understudy_sim::scenario::SpareMode;
use understudy_sim::{generate_scenario, run_seeds, run_with_spinning_variant};

fn run_with_one_and_two_spares(seed: u64) {
    for spare_mode in [SpareMode::Replay, SpareMode::Auto] {
        let mut scenario = generate_scenario(seed);
        let plans = scenario.matches.iter_mut().filter(|it| it.spare_mode != SpareMode::Pages);
        plans.for_each(|plan| plan.spare_mode = spare_mode);
        assert_eq!(
            run_with_spinning_variant(scenario).err(),
            None,
            "seed {seed} with {spare_mode:?}"
        );
    }
}

#[test]
fn generated_scenarios_pass_all_checks() {
    let campaign = run_seeds(0..4_000, 4, generate_scenario);
    assert_eq!(campaign.failures, []);
    assert!(
        campaign.fault_count > 10_000 && campaign.reconfiguration_count > 4_000,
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

/// In the first three, a spare serves only a dead claimant, and ignores the survivor. In the others, a
/// pinned spare loses its process.
#[test]
fn rare_scenarios_of_a_pinned_spare_pass_all_checks() {
    for seed in [178_486, 267_397, 942_436, 108_080, 666_615] {
        run_with_one_and_two_spares(seed);
    }
}

/// The primary aborts the match after a preemption, in which the output of the backup has diverged.
#[test]
fn diverged_backup_writes_no_output_after_the_abort_of_its_primary() {
    run_with_one_and_two_spares(3_166);
}

/// A repair for drift avoids a draining host that has most pages, and copies to the host of the backup.
#[test]
fn pages_on_a_draining_host_do_not_restart_the_copy_that_avoids_it() {
    for seed in [30_207, 138_145, 346_688] {
        assert_eq!(run_with_spinning_variant(generate_scenario(seed)).err(), None, "seed {seed}");
    }
}
