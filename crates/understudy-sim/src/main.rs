//! The command line of the simulator.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use understudy_sim::fleet::{FleetOptions, format_causes, format_freezes, simulate_rack_losses};
use understudy_sim::scenario::Scenario;
use understudy_sim::time::{SECOND, Time};
use understudy_sim::{create_spinning_variant, generate_scenario, run_scenario, run_seeds};

/// Simulates clusters of Understudy under faults, on the production state machines.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds, and lists those that fail.
    Run {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// The number of seeds.
        #[arg(long, default_value_t = 10_000)]
        seed_count: u64,
        /// The number of threads.
        #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
        threads: u16,
    },
    /// Prints the scenario and the trace of one seed.
    Replay {
        /// The seed.
        seed: u64,
        /// Takes the scenario of the seed from this file of lines that `export` has printed.
        #[arg(long, value_name = "FILE")]
        stored: Option<PathBuf>,
        /// Also prints every message between replicas.
        #[arg(short, long)]
        verbose: bool,
        /// Makes the stopped spares of the scenario spin instead. `run` checks both variants.
        #[arg(long)]
        spinning_spares: bool,
    },
    /// Prints the scenario of one seed as a line of JSON, which stays valid when the generator changes.
    Export {
        /// The seed.
        seed: u64,
    },
    /// Stops hosts of a large fleet, and prints the freeze and the load on each host.
    Fleet(FleetOptions),
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Run { first_seed, seed_count, threads } => {
            run_range(first_seed, seed_count, threads.into())
        }
        Command::Replay { seed, stored, verbose, spinning_spares } => {
            match stored.map_or_else(|| Ok(generate_scenario(seed)), |it| load_scenario(&it, seed))
            {
                Ok(scenario) => replay_seed(scenario, verbose, spinning_spares),
                Err(error) => {
                    eprintln!("cannot load the scenario of seed {seed}: {error}");
                    false
                }
            }
        }
        Command::Export { seed } => {
            let line = serde_json::to_string(&generate_scenario(seed));
            println!("{}", line.expect("a scenario has only finite numbers"));
            true
        }
        Command::Fleet(options) => run_fleet(&options),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn load_scenario(path: &Path, seed: u64) -> Result<Scenario, Box<dyn Error>> {
    for line in std::fs::read_to_string(path)?.lines() {
        let scenario: Scenario = serde_json::from_str(line)?;
        if scenario.seed == seed {
            return Ok(scenario);
        }
    }
    Err(format!("no line of {} has it", path.display()).into())
}

fn run_range(first_seed: u64, seed_count: u64, thread_count: usize) -> bool {
    let started_at = Instant::now();
    let seeds = first_seed..first_seed.saturating_add(seed_count);
    let campaign = run_seeds(seeds, thread_count, generate_scenario);
    for (seed, violation) in &campaign.failures {
        println!("seed {seed}: {violation}");
    }
    println!(
        "{} seeds passed and {} failed in {:.1?}: {} simulated seconds, {} faults, {} \
         reconfigurations, {} updates",
        campaign.passed_count,
        campaign.failures.len(),
        started_at.elapsed(),
        campaign.duration / SECOND,
        campaign.fault_count,
        campaign.reconfiguration_count,
        campaign.update_count
    );
    campaign.failures.is_empty()
}

fn replay_seed(scenario: Scenario, is_verbose: bool, has_spinning_spares: bool) -> bool {
    let level = if is_verbose { tracing::Level::TRACE } else { tracing::Level::DEBUG };
    let subscriber = tracing_subscriber::fmt().with_max_level(level).with_ansi(false);
    subscriber.without_time().with_target(false).with_level(false).init();
    let scenario =
        create_spinning_variant(&scenario).filter(|_| has_spinning_spares).unwrap_or(scenario);
    println!("{:?}", scenario.cluster);
    scenario.matches.iter().for_each(|plan| println!("{plan:?}"));
    scenario.faults.iter().for_each(|fault| println!("{fault:?}"));
    let result = run_scenario(scenario);
    match &result {
        Ok(outcome) => println!("{outcome:?}"),
        Err(violation) => println!("{violation}"),
    }
    result.is_ok()
}

fn run_fleet(options: &FleetOptions) -> bool {
    let subscriber = tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false);
    let progress_filter = Targets::new().with_target("understudy_sim::fleet", tracing::Level::INFO);
    subscriber
        .without_time()
        .with_target(false)
        .with_level(false)
        .finish()
        .with(progress_filter)
        .init();
    let report = match simulate_rack_losses(options) {
        Ok(report) => report,
        Err(violation) => {
            println!("{violation}");
            return false;
        }
    };
    println!("Simulated: {} matches, {options:?}", report.match_count);
    let convert_to_seconds = |time: Time| time as f64 / SECOND as f64;
    if !report.warm_up_freezes.is_empty() {
        let counts = &report.primary_counts;
        println!("warm-up: freeze {}", format_freezes(&report.warm_up_freezes));
        println!("warm-up: triggers {}", format_causes(&report.warm_up_takeover_causes));
        println!("warm-up: {} to {} primaries on a host", counts[0], counts[counts.len() - 1]);
    }
    for loss in &report.losses {
        println!("lost their primary: freeze {}", format_freezes(&loss.affected_freezes));
        println!("lost only followers: freeze {}", format_freezes(&loss.follower_freezes));
        println!("lost nothing: freeze {}", format_freezes(&loss.unaffected_freezes));
        println!("triggers: {}", format_causes(&loss.takeover_causes));
        match loss.restaging_time.map(convert_to_seconds) {
            Some(seconds) => println!("every match had all its copies after {seconds:.1} s"),
            None => println!("some matches still lacked a copy when the run went on"),
        }
    }
    println!(
        "in {:.1} s: {} migrations",
        convert_to_seconds(report.duration),
        report.migration_count
    );
    println!("failure verdicts: {:?}", report.verdicts);
    println!("takeovers: {:?}", report.repairs);
    let partner_counts = &report.partner_counts;
    println!(
        "per host: {} to {} partners, {:.0} heartbeats/s, {:.2} arbiter requests/s",
        partner_counts[0],
        partner_counts[partner_counts.len() - 1],
        report.heartbeat_rate,
        report.arbiter_request_rate,
    );
    true
}
