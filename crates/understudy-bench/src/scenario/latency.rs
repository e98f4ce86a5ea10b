//! The latency that protection adds, in normal play and while replication is disturbed.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use arena::IoStyle;
use fastrand::Rng;
use rustix::process::{Signal, kill_process_group};
use tokio::time::sleep;
use understudy_protocol::time::WallTime;

use super::{ClusterArguments, Environment, parse_seconds};
use crate::experiment::Experiment;
use crate::history::latency::{LatencyHistogram, Measurements};
use crate::load::plan::LoadOptions;
use crate::load::unprotected::UnprotectedLoad;
use crate::report::Report;
use crate::report::distribution::Distribution;
use crate::report::overhead::{LatencyReport, LatencyRow};
use crate::testbed::network::{DropRule, Endpoint, Isolation};
use crate::testbed::{ArbiterKind, SETTLE_TIMEOUT};
use crate::wait::wait_until;

const DEFAULT_PING_RATE: u32 = 60;
/// Lets the joins and the first staging pass end before the measurement.
pub(super) const WARM_UP_TIME: Duration = Duration::from_secs(2);
const STALL_INTERVAL_MILLISECONDS: std::ops::Range<u64> = 150..350;
const CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A clock that gains less than this between two samples has caught up.
const MAX_CLOCK_ADVANCE: Duration = Duration::from_micros(200);
const PRIMARY_HOST_INDEX: usize = 0;
const BACKUP_HOST_INDEX: usize = 1;

/// How often and for how long the unprotected and the protected binary run in turn.
#[derive(Debug, Clone, clap::Args)]
pub struct RunArguments {
    /// The number of times that the unprotected and the protected binary run in turn
    #[arg(long = "runs", value_name = "N", default_value = "3")]
    pub run_count: NonZeroUsize,
    /// The length of each measurement
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = parse_seconds)]
    pub duration: Duration,
}

/// The options of the latency benchmark.
#[derive(Debug, Clone, clap::Args)]
pub struct LatencyArguments {
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// The load.
    #[command(flatten)]
    pub load: LoadOptions,
    /// The runs.
    #[command(flatten)]
    pub runs: RunArguments,
    /// Also measure with this loss between hosts; the whole benchmark then runs in a private network
    #[arg(long = "loss", value_name = "PERCENT", value_parser = clap::value_parser!(u32).range(1..=50))]
    pub loss_percent: Option<u32>,
}

#[derive(Debug, Clone, Copy)]
enum Condition {
    Normal,
    /// The host of all backups is stopped for this long, four times a second.
    Stalls(Duration),
    Loss(u32),
}

struct ConditionSamples {
    condition: Condition,
    measurements: Measurements,
    injected_stalls: LatencyHistogram,
}

impl ConditionSamples {
    async fn measure_condition(
        &mut self,
        experiment: &mut Experiment<'_>,
        duration: Duration,
        mut random: Rng,
    ) -> Result<Measurements> {
        experiment.load.take_measurements().await?;
        match self.condition {
            Condition::Normal => sleep(duration).await,
            Condition::Stalls(length) => {
                let agent_id = experiment.testbed.get_agent_id(BACKUP_HOST_INDEX)?;
                let deadline = Instant::now() + duration;
                while Instant::now() < deadline {
                    let stopped_at = Instant::now();
                    kill_process_group(agent_id, Signal::STOP)?;
                    // The timer of the runtime would round up to a millisecond.
                    std::thread::sleep(length);
                    kill_process_group(agent_id, Signal::CONT)?;
                    self.injected_stalls.add_sample(stopped_at.elapsed());
                    sleep(Duration::from_millis(random.u64(STALL_INTERVAL_MILLISECONDS))).await;
                }
            }
            Condition::Loss(loss_percent) => {
                let network = experiment.testbed.get_network()?;
                network.set_rules(&[DropRule {
                    source: Endpoint::AllHosts,
                    destination: Endpoint::AllHosts,
                    loss_percent,
                }])?;
                sleep(duration).await;
                network.set_rules(&[])?;
            }
        }
        let measurements = experiment.load.take_measurements().await?;
        self.measurements.merge_measurements(&measurements);
        Ok(measurements)
    }

    fn summarize_samples(self, baseline: &Measurements) -> LatencyRow {
        let label = match self.condition {
            Condition::Normal => "protected".into(),
            Condition::Stalls(length) => format!("protected, {} ms stalls", length.as_millis()),
            Condition::Loss(loss_percent) => {
                format!("protected, {loss_percent}% loss between hosts")
            }
        };
        LatencyRow::compare_measurements(
            label,
            self.measurements,
            baseline,
            Distribution::summarize_histogram(&self.injected_stalls),
        )
    }
}

/// Measures the latency of tick updates and of replies against the unprotected binary.
pub async fn run_latency(
    environment: &Environment,
    isolation: Option<Isolation>,
    arguments: &LatencyArguments,
    report: &mut Report,
) -> Result<()> {
    let mut options = arguments.cluster.create_options(environment, 4, ArbiterKind::Builtin)?;
    options.isolation = isolation;
    let mut testbed = environment.start_testbed(options).await?;
    let load = LoadOptions {
        io_style: arguments.load.io_style.or(Some(IoStyle::Wake)),
        ping_rate: arguments.load.ping_rate.or(Some(DEFAULT_PING_RATE)),
        ..arguments.load.clone()
    };
    let stalls = [5, 50].map(|milliseconds| Condition::Stalls(Duration::from_millis(milliseconds)));
    let conditions = [Condition::Normal]
        .into_iter()
        .chain(stalls)
        .chain(arguments.loss_percent.map(Condition::Loss));
    let mut samples: Vec<_> = conditions
        .map(|condition| ConditionSamples {
            condition,
            measurements: Measurements::default(),
            injected_stalls: LatencyHistogram::default(),
        })
        .collect();

    let mut random = Rng::with_seed(load.seed);
    let mut baseline = Measurements::default();
    let mut normal_runs = Vec::new();
    for run_index in 0..arguments.runs.run_count.get() {
        eprintln!("Measuring latency, run {} of {}", run_index + 1, arguments.runs.run_count);
        let mut plans = load
            .plan_matches(&format!("latency{run_index}"), (crate::count_cores() / 2).clamp(2, 16));
        let mut unprotected =
            UnprotectedLoad::start_load(&environment.executables.arena, &load, &plans).await?;
        sleep(WARM_UP_TIME).await;
        unprotected.bots.reset_timing().await?;
        sleep(arguments.runs.duration).await;
        let run_baseline = unprotected.finish_load(report).await?;
        baseline.merge_measurements(&run_baseline);

        for plan in &mut plans {
            plan.primary_host = Some(testbed.list_hosts()[PRIMARY_HOST_INDEX].name.clone());
            plan.backup_host = Some(testbed.list_hosts()[BACKUP_HOST_INDEX].name.clone());
        }
        let mut experiment = Experiment::start_experiment(&mut testbed, &load, &plans).await?;
        sleep(WARM_UP_TIME).await;
        for condition_samples in &mut samples {
            wait_for_match_clocks(&mut experiment).await?;
            let measurements = condition_samples
                .measure_condition(&mut experiment, arguments.runs.duration, random.fork())
                .await?;
            if matches!(condition_samples.condition, Condition::Normal) {
                normal_runs.push(LatencyRow::compare_measurements(
                    String::new(),
                    measurements,
                    &run_baseline,
                    Distribution::default(),
                ));
            }
        }
        let starter = experiment.load.starter.clone();
        let recording = experiment.load.finish_load(Ok(())).await?;
        let change_count: usize =
            recording.matches.iter().map(|recorded| recorded.reconfigurations.len()).sum();
        if change_count > 0 {
            report.notes.push(format!(
                "latency run {} includes {change_count} reconfigurations",
                run_index + 1
            ));
        }
        report.check_recording(&recording);
        starter.remove_matches(plans.iter().map(|plan| plan.name.as_str())).await?;
    }

    let latency = LatencyReport {
        protected: samples
            .into_iter()
            .map(|samples| samples.summarize_samples(&baseline))
            .collect(),
        unprotected: LatencyRow::compare_measurements(
            "unprotected".into(),
            baseline.clone(),
            &baseline,
            Distribution::default(),
        ),
        added_update_p99_ms_by_run: normal_runs
            .iter()
            .map(|row| row.added_update.p99_ms.0)
            .collect(),
        added_reply_p99_ms_by_run: normal_runs.iter().map(|row| row.added_reply.p99_ms.0).collect(),
    };
    ensure!(
        latency.list_rows().all(|row| row.update.count > 0),
        "a measurement of latency has no update; raise --duration"
    );
    add_latency_targets(report, &latency);
    report.latency = Some(latency);
    Ok(())
}

/// Waits until the wall clock of each match runs with that of the machine. It stands still while a
/// match starts or is frozen and then catches up slowly, and updates would seem late by the rest.
async fn wait_for_match_clocks(experiment: &mut Experiment<'_>) -> Result<()> {
    let mut previous_origins: Vec<WallTime> = Vec::new();
    let check_clocks = async || {
        let recordings = experiment.load.bots.list_recordings().await?;
        let origins: Vec<_> =
            recordings.iter().map(|recorded| recorded.timeline.schedule_origin).collect();
        let is_steady = origins.len() == previous_origins.len()
            && origins
                .iter()
                .zip(&previous_origins)
                .all(|(&origin, &previous)| origin - previous <= MAX_CLOCK_ADVANCE);
        previous_origins = origins;
        if !is_steady {
            sleep(CLOCK_SAMPLE_INTERVAL).await;
        }
        ensure!(is_steady, "the wall clock of a match is still catching up");
        Ok(())
    };
    wait_until(check_clocks, SETTLE_TIMEOUT).await
}

fn add_latency_targets(report: &mut Report, latency: &LatencyReport) {
    let normal = &latency.protected[0];
    report.add_target("T7 added to tick updates p99 (ms)", normal.added_update.p99_ms.0, 2.0);
    if normal.reply.count > 0 {
        report.add_target("T7 added to replies p99 (ms)", normal.added_reply.p99_ms.0, 5.0);
    }
    for row in latency.protected.iter().filter(|row| row.injected_stall.count > 0) {
        let label = row.condition.trim_start_matches("protected, ");
        let output_delay = row.update.p999_ms.0 - normal.update.p999_ms.0;
        report.add_target(
            &format!("T8 {label}: further output delay p99.9 (ms)"),
            output_delay,
            row.injected_stall.max_ms.0,
        );
        // The lateness is known to within the time between two inputs, about a millisecond.
        let start_delay = row.tick_lateness.p99_ms.0 - normal.tick_lateness.p99_ms.0;
        report.add_target(&format!("T8 {label}: further tick lateness p99 (ms)"), start_delay, 1.0);
    }
}
