//! The freeze and the balance of the hosts under constant pauses.

use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tokio::time::{Instant, sleep, sleep_until};

use super::control::ControlOptions;
use super::{ClusterArguments, Environment, get_default_match_count, parse_seconds};
use crate::experiment::Experiment;
use crate::load::plan::LoadOptions;
use crate::report::Report;
use crate::report::balance::BalanceSample;
use crate::testbed::ArbiterKind;

const DEFAULT_HOST_COUNT: usize = 8;
/// The largest distance of a balanced host from the mean, in percent.
const MAX_IMBALANCE: f64 = 10.0;

/// The options of the storm of pauses.
#[derive(Debug, Clone, clap::Args)]
pub struct StormArguments {
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    control: ControlOptions,
    /// The length of the storm
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_seconds)]
    duration: Duration,
    /// The length of each pause of a random host
    #[arg(long = "pause", value_name = "SECONDS", default_value = "2", value_parser = parse_seconds)]
    pause_duration: Duration,
    /// The time from the start of one pause to that of the next
    #[arg(long, value_name = "SECONDS", default_value = "3", value_parser = parse_seconds)]
    interval: Duration,
    /// The time without pauses before the final balance is taken
    #[arg(long = "rest", value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    rest_duration: Duration,
}

fn sample_balance(experiment: &Experiment<'_>, label: &str) -> BalanceSample {
    let host_names = experiment.testbed.list_hosts().iter().map(|host| host.name.clone());
    BalanceSample::count_members(label.into(), host_names, &experiment.matches)
}

impl StormArguments {
    /// Pauses hosts without waiting for the cluster to settle. Returns the balance at four times.
    async fn pause_hosts(&self, experiment: &mut Experiment<'_>) -> Result<[BalanceSample; 4]> {
        let mut random = Rng::with_seed(self.load.seed);
        let initial = sample_balance(experiment, "before the storm");
        let peak_label = "when a host had the most members";
        let mut peak = sample_balance(experiment, peak_label);
        let started_at = Instant::now();
        loop {
            let next_pause_at = Instant::now() + self.interval;
            let host_index = random.usize(..experiment.testbed.list_hosts().len());
            experiment.pause_host(host_index, self.pause_duration).await?;
            if next_pause_at - started_at >= self.duration {
                break;
            }
            // The arbiter keeps only the latest reports of a match. These calls delay no pause.
            let fetch_reports = experiment.load.collect_reports(&experiment.matches);
            tokio::time::timeout_at(next_pause_at, fetch_reports).await.unwrap_or(Ok(()))?;
            sleep_until(next_pause_at).await;
            experiment.testbed.check_agents()?;
            experiment.matches = experiment.testbed.get_client().list_matches().await?;
            let sample = sample_balance(experiment, peak_label);
            peak = std::cmp::max_by_key(peak, sample, BalanceSample::get_max_member_count);
        }
        experiment.await_recovery().await?;
        let last = sample_balance(experiment, "after the last pause");
        sleep(self.rest_duration).await;
        experiment.refresh_matches().await?;
        let label = format!("{} s later", self.rest_duration.as_secs_f64());
        Ok([initial, peak, last, sample_balance(experiment, &label)])
    }
}

/// Measures the freeze while one random host after another pauses, and the balance that this leaves.
pub async fn run_storm(
    environment: &Environment,
    arguments: &StormArguments,
    report: &mut Report,
) -> Result<()> {
    let StormArguments { cluster, load, control, pause_duration, interval, .. } = arguments;
    ensure!(
        !pause_duration.is_zero() && pause_duration <= interval,
        "--pause is {pause_duration:?}; expected more than 0 and at most --interval, {interval:?}"
    );
    let options = cluster.create_options(environment, DEFAULT_HOST_COUNT, ArbiterKind::Builtin)?;
    let mut testbed = environment.start_testbed(options).await?;
    let plans = load.plan_matches("match", get_default_match_count());
    eprintln!(
        "Playing {} matches for {:?}; the seed is {}",
        plans.len(),
        arguments.duration,
        load.seed
    );
    let mut experiment = Experiment::start_experiment(&mut testbed, load, &plans).await?;
    let outcome = arguments.pause_hosts(&mut experiment).await;
    let outcome = outcome.map(|samples| report.balance = samples.into());
    report.add_recording(experiment.load.finish_load(outcome).await?);
    drop(testbed);
    control.evaluate_freeze(environment, load, &plans, report).await?;
    if let Some(imbalance) = report.balance.last().map(BalanceSample::compute_imbalance) {
        report.add_target("final imbalance of the hosts (%)", imbalance, MAX_IMBALANCE);
    }
    Ok(())
}
