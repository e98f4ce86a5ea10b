//! Long runs: false reconfigurations on a busy machine, and memory growth under periodic failures.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

use super::control::ControlOptions;
use super::resource_meter::ResourceMeter;
use super::{ClusterArguments, Environment, get_default_match_count, parse_seconds};
use crate::experiment::Experiment;
use crate::load::plan::LoadOptions;
use crate::recording::FailureKind;
use crate::report::Report;
use crate::report::memory::{ResourceSample, compute_growth, compute_original_replica_growth};
use crate::testbed::cpu_load::CpuLoad;
use crate::testbed::usage::MachineMeter;
use crate::testbed::{ArbiterKind, DiskContent};

/// The number of samples of memory in a run.
const SAMPLE_COUNT: u32 = 100;
/// The growth for each replica that still counts as flat: a twentieth of what T11 allows in all.
const MAX_GROWTH_MIB: f64 = 0.1;
/// The time between adjustments of the background load.
const CONTROL_INTERVAL: Duration = Duration::from_millis(500);

/// The options of the benchmark of false reconfigurations.
#[derive(Debug, Clone, clap::Args)]
pub struct SteadyArguments {
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    #[command(flatten)]
    load: LoadOptions,
    /// The length of the run
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_seconds)]
    duration: Duration,
    /// The use of all cores that background threads fill the machine up to
    #[arg(long = "cpu", value_name = "PERCENT", default_value_t = 70, value_parser = clap::value_parser!(u8).range(0..=100))]
    cpu_percent: u8,
}

/// The options of the soak.
#[derive(Debug, Clone, clap::Args)]
pub struct SoakArguments {
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    control: ControlOptions,
    /// The length of the run
    #[arg(long, value_name = "SECONDS", default_value = "3600", value_parser = parse_seconds)]
    duration: Duration,
    /// The time between host failures
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
    interval: Duration,
}

/// Counts the reconfigurations without any fault while the machine is busy.
pub async fn run_steady(
    environment: &Environment,
    arguments: &SteadyArguments,
    report: &mut Report,
) -> Result<()> {
    let schedule = Schedule {
        duration: arguments.duration,
        failure_interval: Duration::MAX,
        cpu_percent: Some(arguments.cpu_percent),
    };
    schedule.run_schedule(environment, &arguments.cluster, &arguments.load, report).await
}

/// Plays the same matches through periodic host failures, and samples memory.
pub async fn run_soak(
    environment: &Environment,
    arguments: &SoakArguments,
    report: &mut Report,
) -> Result<()> {
    let schedule = Schedule {
        duration: arguments.duration,
        failure_interval: arguments.interval,
        cpu_percent: None,
    };
    schedule.run_schedule(environment, &arguments.cluster, &arguments.load, report).await?;
    let plans = arguments.load.plan_matches("match", get_default_match_count());
    arguments.control.evaluate_freeze(environment, &arguments.load, &plans, report).await
}

/// Adds the growth from the second quarter of the run to the last, with `replica_count` primaries
/// and backups.
fn add_memory_targets(report: &mut Report, replica_count: usize) {
    let samples = &report.resources;
    let surviving_replica_count =
        samples.last().map_or(1, |last| last.surviving_host.replica_count.max(1));
    let total_growth =
        compute_growth(samples, |sample| Some(sample.agent_mib + sample.replica_mib));
    let agent_growth = compute_growth(samples, |sample| Some(sample.surviving_host.agent_mib));
    for (subject, growth_mib, divisor) in [
        ("all processes", total_growth, replica_count),
        ("oldest agent", agent_growth, surviving_replica_count),
        ("oldest replicas", compute_original_replica_growth(samples), 1),
    ] {
        if let Some(growth_mib) = growth_mib {
            let name = format!("T11 growth per replica, {subject} (MiB)");
            report.add_target(&name, growth_mib / divisor as f64, MAX_GROWTH_MIB);
        }
    }
}

struct Schedule {
    duration: Duration,
    failure_interval: Duration,
    cpu_percent: Option<u8>,
}

impl Schedule {
    async fn run_schedule(
        &self,
        environment: &Environment,
        cluster: &ClusterArguments,
        load: &LoadOptions,
        report: &mut Report,
    ) -> Result<()> {
        let mut testbed = environment
            .start_testbed(cluster.create_options(environment, 4, ArbiterKind::Builtin)?)
            .await?;
        let plans = load.plan_matches("match", get_default_match_count());
        eprintln!("Playing {} matches for {:?}", plans.len(), self.duration);
        let mut experiment = Experiment::start_experiment(&mut testbed, load, &plans).await?;
        let outcome = self.play_matches(&mut experiment, &mut report.resources).await;
        let freeze = report.add_recording(experiment.load.finish_load(outcome).await?);

        report.add_target(
            "T10 reconfigurations without a fault",
            freeze.unexplained_reconfiguration_count as f64,
            0.0,
        );
        add_memory_targets(report, 2 * plans.len());
        Ok(())
    }

    async fn play_matches(
        &self,
        experiment: &mut Experiment<'_>,
        samples: &mut Vec<ResourceSample>,
    ) -> Result<()> {
        let cpu_load = self
            .cpu_percent
            .map(|percent| (CpuLoad::start_threads(crate::count_cores(), 0), f64::from(percent)));
        // The last host never fails, so that a leak in an agent is not erased by restarts.
        let surviving_host_index = experiment.testbed.list_hosts().len() - 1;
        let mut resource_meter = ResourceMeter::start_meter(surviving_host_index)?;
        let mut control_meter = MachineMeter::start_meter()?;
        let started_at = Instant::now();
        let (mut sampled_at, mut failed_at) = (started_at, started_at);
        while started_at.elapsed() < self.duration {
            sleep(CONTROL_INTERVAL).await;
            if let Some((cpu_load, target_percent)) = &cpu_load {
                cpu_load.adjust_duty(control_meter.read_percent()?, *target_percent);
            }
            if sampled_at.elapsed() >= self.duration / SAMPLE_COUNT {
                sampled_at = Instant::now();
                experiment.testbed.check_agents()?;
                samples.push(resource_meter.take_sample(experiment.testbed).await?);
                let matches = experiment.testbed.get_client().list_matches().await?;
                experiment.load.collect_reports(&matches).await?;
            }
            if failed_at.elapsed() >= self.failure_interval {
                let host_index = experiment.load.faults.len() % surviving_host_index;
                experiment.fail_hosts(&[host_index], DiskContent::Empty).await?;
                experiment.get_fault()?.kind = Some(FailureKind::Host);
                failed_at = Instant::now();
                eprintln!(
                    "Recovered from failure {} after {:.0?}",
                    experiment.load.faults.len(),
                    started_at.elapsed()
                );
            }
        }
        Ok(())
    }
}
