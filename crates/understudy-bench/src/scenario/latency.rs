//! The latency that protection adds, in normal play and while replication is disturbed.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use arena::IoStyle;
use fastrand::Rng;
use tokio::time::sleep;
use understudy_protocol::time::WallTime;

use super::condition::{BACKUP_HOST_INDEX, Condition, ConditionSamples, PRIMARY_HOST_INDEX, Trial};
use super::{ClusterArguments, Environment, parse_seconds};
use crate::experiment::Experiment;
use crate::history::latency::Measurements;
use crate::load::plan::LoadOptions;
use crate::load::unprotected::UnprotectedLoad;
use crate::report::Report;
use crate::report::distribution::Distribution;
use crate::report::lateness::{MAX_OUTPUT_DELAY_MILLISECONDS, MAX_TICK_DELAY_MILLISECONDS};
use crate::report::overhead::{LatencyReport, LatencyRow};
use crate::testbed::usage::CpuMeter;
use crate::testbed::{ArbiterKind, SETTLE_TIMEOUT};

const DEFAULT_PING_RATE: f32 = 60.0;
/// Lets the joins and the first staging pass end before the measurement.
pub(super) const WARM_UP_TIME: Duration = Duration::from_secs(2);
const CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A clock that gains less than this between two samples has caught up.
const MAX_CLOCK_ADVANCE: Duration = Duration::from_micros(200);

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
    /// What to measure besides normal play
    #[arg(long, value_enum, value_delimiter = ',', num_args = 0.., default_values = ["stalls", "staging", "host-failure"])]
    pub disturbances: Vec<Disturbance>,
}

/// An event that may delay the measured matches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Disturbance {
    /// The host of the backups stops for 5 ms, then for 50 ms, four times a second.
    Stalls,
    /// The matches are copied to new spares.
    Staging,
    /// Their hosts take over as many matches from a host that has died.
    HostFailure,
}

impl LatencyArguments {
    fn list_conditions(&self) -> Vec<Condition> {
        let mut conditions = vec![Condition::Normal];
        conditions.extend(self.loss_percent.map(Condition::Loss));
        for disturbance in &self.disturbances {
            match disturbance {
                Disturbance::Stalls => {
                    conditions.extend([5, 50].map(Duration::from_millis).map(Condition::Stalls))
                }
                Disturbance::Staging => conditions.push(Condition::Staging),
                Disturbance::HostFailure => conditions.push(Condition::HostFailure),
            }
        }
        conditions
    }
}

/// Returns `load` with pings that the game answers at once, unless the options say otherwise.
pub(super) fn add_reply_defaults(load: &LoadOptions) -> LoadOptions {
    LoadOptions {
        io_style: load.io_style.or(Some(IoStyle::Wake)),
        ping_rate: load.ping_rate.or(Some(DEFAULT_PING_RATE)),
        ..load.clone()
    }
}

/// Measures the latency of tick updates and of replies against the unprotected binary.
pub async fn run_latency(
    environment: &Environment,
    arguments: &LatencyArguments,
    report: &mut Report,
) -> Result<()> {
    let options = arguments.cluster.create_options(environment, 4, ArbiterKind::Builtin)?;
    let rack_count = options.cluster.rack_count.unwrap_or(options.cluster.host_count);
    ensure!(
        rack_count >= 4 || !arguments.disturbances.contains(&Disturbance::Staging),
        "the disturbance staging needs at least 4 racks, but the cluster has {rack_count}; set --disturbances"
    );
    let mut testbed = environment.start_testbed(options).await?;
    let load = add_reply_defaults(&arguments.load);
    let mut samples: Vec<_> =
        arguments.list_conditions().into_iter().map(ConditionSamples::new).collect();

    let mut random = Rng::with_seed(load.seed);
    let mut baseline = Measurements::default();
    let (mut normal_runs, mut cores_by_run) = (Vec::new(), Vec::new());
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
            let meter = CpuMeter::start_meter(&experiment.testbed.list_processes()?.concat());
            let trial = Trial {
                load: &load,
                duration: arguments.runs.duration,
                random: random.fork(),
                report,
            };
            let measurements = condition_samples.measure_condition(&mut experiment, trial).await?;
            if matches!(condition_samples.condition, Condition::Normal) {
                cores_by_run.push(meter.read_cores().unwrap_or(f64::NAN));
                normal_runs.push(LatencyRow::compare_measurements(
                    String::new(),
                    measurements,
                    &run_baseline,
                    Distribution::default(),
                ));
            }
        }
        report_lagging_clocks(&experiment, report);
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
        cores_by_run,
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
/// On a machine that keeps stalling it never does, which sets [`Experiment::has_lagging_clocks`].
pub(super) async fn wait_for_match_clocks(experiment: &mut Experiment<'_>) -> Result<()> {
    let (started_at, mut previous_origins) = (Instant::now(), Vec::<WallTime>::new());
    while !experiment.has_lagging_clocks {
        let recordings = experiment.load.bots.list_recordings().await?;
        let origins: Vec<_> =
            recordings.iter().map(|recorded| recorded.timeline.schedule_origin).collect();
        let is_steady = origins.len() == previous_origins.len()
            && origins
                .iter()
                .zip(&previous_origins)
                .all(|(&origin, &previous)| origin - previous <= MAX_CLOCK_ADVANCE);
        if is_steady {
            break;
        }
        previous_origins = origins;
        sleep(CLOCK_SAMPLE_INTERVAL).await;
        experiment.has_lagging_clocks = started_at.elapsed() >= SETTLE_TIMEOUT;
    }
    Ok(())
}

/// Notes once in `report` that its latencies are too high, if that is so for `experiment`.
pub(super) fn report_lagging_clocks(experiment: &Experiment<'_>, report: &mut Report) {
    let note = format!(
        "the wall clock of a match did not catch up within {SETTLE_TIMEOUT:?}, as on a machine that \
         keeps stalling; the latencies of updates include its lag"
    );
    if experiment.has_lagging_clocks && !report.notes.contains(&note) {
        report.notes.push(note);
    }
}

fn add_latency_targets(report: &mut Report, latency: &LatencyReport) {
    let normal = &latency.protected[0];
    report.add_target("T7 added to tick updates p99 (ms)", normal.added_update.p99_ms.0, 1.0);
    if normal.reply.count > 0 {
        report.add_target("T7 added to replies p99 (ms)", normal.added_reply.p99_ms.0, 4.0);
    }
    for row in latency.protected.iter().filter(|row| row.injected_stall.count > 0) {
        let label = row.condition.trim_start_matches("protected, ");
        let output_delay = row.update.p99_ms.0 - normal.update.p99_ms.0;
        report.add_target(
            &format!("T8 {label}: further output delay p99 (ms)"),
            output_delay,
            MAX_OUTPUT_DELAY_MILLISECONDS,
        );
        let start_delay = row.tick_lateness.p99_ms.0 - normal.tick_lateness.p99_ms.0;
        report.add_target(
            &format!("T8 {label}: further tick lateness p99 (ms)"),
            start_delay,
            MAX_TICK_DELAY_MILLISECONDS,
        );
    }
}
