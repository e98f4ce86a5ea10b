//! The disturbances under which latency is measured.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::TryFutureExt;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::experiment::Experiment;
use crate::history::latency::{LatencyHistogram, Measurements};
use crate::load::plan::LoadOptions;
use crate::report::Report;
use crate::report::distribution::Distribution;
use crate::report::overhead::LatencyRow;
use crate::testbed::network::{DropRule, Endpoint};
use crate::testbed::traffic::TrafficMeter;
use crate::testbed::{DiskContent, SETTLE_TIMEOUT, Testbed};

/// The host of the primaries of all measured matches.
pub(super) const PRIMARY_HOST_INDEX: usize = 0;
/// The host of their backups.
pub(super) const BACKUP_HOST_INDEX: usize = 1;
/// A host that holds no member of a measured match.
const OTHER_HOST_INDEX: usize = 2;

const STALL_INTERVAL_MILLISECONDS: std::ops::Range<u64> = 150..350;
/// The samples of an interval of this length count if pages were staged in it.
const STAGING_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Clone, Copy)]
pub(super) enum Condition {
    Normal,
    /// The host of all backups is stopped for this long, four times a second.
    Stalls(Duration),
    Loss(u32),
    /// The whole memory of the measured matches is copied to new spares.
    Staging,
    /// The hosts of the measured matches take over as many matches from a host that has died.
    HostFailure,
}

/// The parameters of one measurement.
pub(super) struct Trial<'a> {
    pub load: &'a LoadOptions,
    pub duration: Duration,
    pub random: Rng,
    pub report: &'a mut Report,
}

/// The samples of all runs under one condition.
pub(super) struct ConditionSamples {
    pub condition: Condition,
    measurements: Measurements,
    injected_stalls: LatencyHistogram,
}

impl ConditionSamples {
    pub fn new(condition: Condition) -> Self {
        Self {
            condition,
            measurements: Measurements::default(),
            injected_stalls: LatencyHistogram::default(),
        }
    }

    /// Applies the condition once, and returns the samples of that run.
    pub async fn measure_condition(
        &mut self,
        experiment: &mut Experiment<'_>,
        mut trial: Trial<'_>,
    ) -> Result<Measurements> {
        experiment.load.take_measurements().await?;
        let measurements = match self.condition {
            Condition::Normal => {
                sleep(trial.duration).await;
                experiment.load.take_measurements().await?
            }
            Condition::Stalls(length) => {
                self.measure_stalls(experiment, &mut trial, length).await?
            }
            Condition::Loss(loss_percent) => measure_loss(experiment, &trial, loss_percent).await?,
            Condition::Staging => measure_staging(experiment, &trial).await?,
            Condition::HostFailure => measure_host_failure(experiment, &mut trial).await?,
        };
        self.measurements.merge_measurements(&measurements);
        Ok(measurements)
    }

    async fn measure_stalls(
        &mut self,
        experiment: &mut Experiment<'_>,
        trial: &mut Trial<'_>,
        length: Duration,
    ) -> Result<Measurements> {
        let (testbed, deadline) = (&*experiment.testbed, Instant::now() + trial.duration);
        let stalls = stall_host(testbed, BACKUP_HOST_INDEX, length, deadline, &mut trial.random);
        self.injected_stalls.merge_histogram(&stalls.await?);
        experiment.load.take_measurements().await
    }

    pub fn summarize_samples(self, baseline: &Measurements) -> LatencyRow {
        let label = match self.condition {
            Condition::Normal => "protected".into(),
            Condition::Stalls(length) => format!("protected, {} ms stalls", length.as_millis()),
            Condition::Loss(loss_percent) => {
                format!("protected, {loss_percent}% loss between hosts")
            }
            Condition::Staging => "protected, while staging".into(),
            Condition::HostFailure => "protected, another host fails".into(),
        };
        LatencyRow::compare_measurements(
            label,
            self.measurements,
            baseline,
            Distribution::summarize_histogram(&self.injected_stalls),
        )
    }
}

/// Stops a host for `length`, about four times a second until `deadline`. Returns the actual lengths.
pub(super) async fn stall_host(
    testbed: &Testbed,
    host_index: usize,
    length: Duration,
    deadline: Instant,
    random: &mut Rng,
) -> Result<LatencyHistogram> {
    let mut lengths = LatencyHistogram::default();
    while Instant::now() < deadline {
        let stopped_at = Instant::now();
        testbed.signal_host(host_index, Signal::STOP)?;
        // The timer of the runtime would round up to a millisecond.
        std::thread::sleep(length);
        testbed.signal_host(host_index, Signal::CONT)?;
        lengths.add_sample(stopped_at.elapsed());
        sleep(Duration::from_millis(random.u64(STALL_INTERVAL_MILLISECONDS))).await;
    }
    Ok(lengths)
}

async fn measure_loss(
    experiment: &mut Experiment<'_>,
    trial: &Trial<'_>,
    loss_percent: u32,
) -> Result<Measurements> {
    let network = experiment.testbed.get_network()?;
    network.set_rules(&[DropRule {
        source: Endpoint::AllHosts,
        destination: Endpoint::AllHosts,
        loss_percent,
    }])?;
    sleep(trial.duration).await;
    let measurements = experiment.load.take_measurements().await?;
    network.set_rules(&[])?;
    Ok(measurements)
}

/// Drains hosts of spares in turn, so that their spares are staged anew on other hosts.
async fn measure_staging(
    experiment: &mut Experiment<'_>,
    trial: &Trial<'_>,
) -> Result<Measurements> {
    let client = experiment.testbed.get_client().clone();
    let meter = TrafficMeter::connect_hosts(experiment.testbed, [PRIMARY_HOST_INDEX])?;
    let mut measurements = Measurements::default();
    let started_at = Instant::now();
    while started_at.elapsed() < trial.duration {
        experiment.refresh_matches().await?;
        let host = experiment.matches.iter().find_map(|info| info.spare.clone());
        let host = host.context("no match has a spare")?;
        let mut staged_bytes = meter.read_staged_bytes().await?;
        let drained_at = Instant::now();
        let sample_staging = async {
            loop {
                sleep(STAGING_SAMPLE_INTERVAL).await;
                let samples = experiment.load.take_measurements().await?;
                let previous_bytes =
                    std::mem::replace(&mut staged_bytes, meter.read_staged_bytes().await?);
                if staged_bytes > previous_bytes {
                    measurements.merge_measurements(&samples);
                } else if (client.list_matches().await?.iter())
                    .all(|info| info.spare.as_ref().is_some_and(|spare| *spare != host))
                {
                    return Ok(());
                }
                ensure!(
                    drained_at.elapsed() < SETTLE_TIMEOUT,
                    "the spares of {host} were not staged elsewhere within {SETTLE_TIMEOUT:?}"
                );
            }
        };
        tokio::try_join!(client.drain_host(&host).err_into(), sample_staging)?;
        client.set_cordoned(&host, false).await?;
    }
    Ok(measurements)
}

/// Returns the samples from the death of the other host until every match is staged again.
async fn measure_host_failure(
    experiment: &mut Experiment<'_>,
    trial: &mut Trial<'_>,
) -> Result<Measurements> {
    let mut plans = trial.load.plan_matches("other", experiment.matches.len());
    for (plan, backup_index) in
        plans.iter_mut().zip([PRIMARY_HOST_INDEX, BACKUP_HOST_INDEX].into_iter().cycle())
    {
        let hosts = experiment.testbed.list_hosts();
        plan.primary_host = Some(hosts[OTHER_HOST_INDEX].name.clone());
        plan.backup_host = Some(hosts[backup_index].name.clone());
    }
    let mut other = Experiment::start_experiment(experiment.testbed, trial.load, &plans).await?;
    sleep(super::latency::WARM_UP_TIME).await;
    experiment.load.take_measurements().await?;
    other.stop_hosts("silent death", &[OTHER_HOST_INDEX])?;
    other.await_recovery().await?;
    let measurements = experiment.load.take_measurements().await?;

    let starter = other.load.starter.clone();
    other.restart_hosts(&[OTHER_HOST_INDEX], DiskContent::Empty).await?;
    trial.report.check_recording(&other.load.finish_load(Ok(())).await?);
    starter.remove_matches(plans.iter().map(|plan| plan.name.as_str())).await?;
    Ok(measurements)
}
