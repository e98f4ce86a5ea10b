//! The freeze at the players, pooled over failures, and its parts as the agents report them.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use understudy_operator::api::Failover;
use understudy_protocol::records::ReconfigurationCause;

use super::declared::{EARLY_TOLERANCE, round_down};
use super::distribution::{Distribution, Milliseconds};
use crate::recording::{FaultRecord, Recording};

/// The freezes of one failure, in milliseconds, one for each match that was being played.
#[derive(Debug, Clone, Default)]
pub struct FreezeSamples {
    /// The matches that lost a member.
    pub affected: Vec<f64>,
    /// The other matches.
    pub unaffected: Vec<f64>,
}

impl FreezeSamples {
    /// Collects the freezes in the window of `fault`.
    pub fn collect_samples(recording: &Recording, fault: &FaultRecord) -> Self {
        let names: HashSet<&str> =
            fault.affected_matches.iter().map(|affected| affected.name.as_str()).collect();
        let mut samples = Self::default();
        for recorded in &recording.matches {
            let group = if names.contains(recorded.name.as_str()) {
                &mut samples.affected
            } else {
                &mut samples.unaffected
            };
            group.extend(recorded.timeline.compute_freeze(fault.started_at, fault.ended_at));
        }
        samples
    }
}

/// Returns the freezes of all matches in a window as long as that of each failure, which ends before
/// the first fault or pause. It is empty unless every such window fits into the recording.
fn collect_control_samples(recording: &Recording) -> Vec<f64> {
    let start_times = recording.faults.iter().chain(&recording.pauses).map(|it| it.started_at);
    let Some(first_fault_at) = start_times.min() else { return Vec::new() };
    let quiet_duration = (first_fault_at - recording.started_at).saturating_sub(EARLY_TOLERANCE);
    let end = round_down(recording.started_at + quiet_duration, recording.gap_bucket);
    let mut samples = Vec::new();
    for fault in &recording.faults {
        let length = fault.ended_at.min(recording.ended_at) - fault.started_at;
        let Some(offset) = (end - recording.started_at).checked_sub(length) else {
            return Vec::new();
        };
        let timelines = recording.matches.iter().map(|recorded| &recorded.timeline);
        samples.extend(
            timelines.filter_map(|it| it.compute_freeze(recording.started_at + offset, end)),
        );
    }
    samples
}

/// The result of one failure.
#[derive(Debug, Clone, Serialize)]
pub struct FailureSummary {
    /// What happened.
    pub description: String,
    /// The freeze of the matches that lost a member.
    pub affected: Distribution,
    /// The freeze of the other matches.
    pub unaffected: Distribution,
    /// The time until every match was protected and staged again.
    pub restaging_seconds: Option<f64>,
}

/// The stages of the reconfigurations with one cause.
#[derive(Debug, Clone, Serialize)]
pub struct Breakdown {
    /// From the last message of the lost member to the decision.
    pub detection: Distribution,
    /// From the decision to the confirmation of the new backup.
    pub seeding: Distribution,
    /// From the confirmation to the won claim.
    pub claim: Distribution,
    /// From the won claim to the first output.
    pub resumption: Distribution,
    /// The mean size of the snapshot.
    pub mean_seeded_mib: f64,
}

impl Breakdown {
    fn summarize_reports(reports: &[&Failover]) -> Self {
        let summarize_stage = |index: usize| {
            Distribution::summarize_samples(reports.iter().map(|report| {
                let times = [
                    0.0,
                    report.detected_seconds,
                    report.seeded_seconds,
                    report.claimed_seconds,
                    report.resumed_seconds,
                ];
                (times[index + 1] - times[index]).max(0.0) * 1e3
            }))
        };
        let [detection, seeding, claim, resumption] = [0, 1, 2, 3].map(summarize_stage);
        let seeded_bytes: u64 = reports.iter().map(|report| report.seeded_bytes).sum();
        let mean_seeded_mib = seeded_bytes as f64 / reports.len() as f64 / f64::from(1 << 20);
        Self { detection, seeding, claim, resumption, mean_seeded_mib }
    }
}

/// The freeze and the figures that expose a match that only limps.
#[derive(Debug, Clone, Serialize)]
pub struct FreezeReport {
    /// The freeze of the matches that lost a member, pooled over all failures.
    pub affected: Distribution,
    /// The freeze of the other matches, pooled over all failures.
    pub unaffected: Distribution,
    /// The same statistic in windows of equal length before the first fault, if the run has room for them.
    pub control: Distribution,
    /// The longest gap of each match over the whole run.
    pub whole_run: Distribution,
    /// Each failure.
    pub failures: Vec<FailureSummary>,
    /// The freeze of the matches that lost a member in a declared pause, pooled over all pauses.
    pub paused: Distribution,
    /// The number of declared pauses.
    pub pause_count: usize,
    /// The stages, by the cause of the reconfiguration.
    pub breakdown: BTreeMap<String, Breakdown>,
    /// The reconfigurations that no failure explains and that no operator or rebalancer requested.
    pub unexplained_reconfiguration_count: usize,
    /// From sending an input to receiving an update that includes it.
    pub input_latency: Distribution,
    /// The lowest mean tick rate of any match.
    pub lowest_mean_tick_rate: Option<f64>,
    /// The lowest tick rate of any match over 2 s.
    pub lowest_window_tick_rate: Option<f64>,
    /// How late the bots sent inputs.
    pub bot_lateness: Distribution,
    /// The inputs that the client library refused.
    pub refused_input_count: u64,
}

impl FreezeReport {
    /// Summarizes the faults of `recording`.
    pub fn summarize_recording(recording: &Recording) -> Self {
        let mut pooled = FreezeSamples::default();
        let mut failures = Vec::new();
        for fault in &recording.faults {
            let samples = FreezeSamples::collect_samples(recording, fault);
            pooled.affected.extend(&samples.affected);
            pooled.unaffected.extend(&samples.unaffected);
            failures.push(FailureSummary {
                description: fault.description.clone(),
                affected: Distribution::summarize_samples(samples.affected),
                unaffected: Distribution::summarize_samples(samples.unaffected),
                restaging_seconds: fault.restaging_time.map(|time| {
                    if time == Duration::MAX { f64::INFINITY } else { time.as_secs_f64() }
                }),
            });
        }

        let failed_epochs = collect_successor_epochs(&recording.faults);
        let paused_epochs = collect_successor_epochs(&recording.pauses);
        let mut reports_by_cause: BTreeMap<String, Vec<&Failover>> = BTreeMap::new();
        let mut unexplained_reconfiguration_count = 0;
        for recorded in &recording.matches {
            for report in &recorded.reconfigurations {
                if failed_epochs.contains(&(recorded.name.as_str(), report.epoch)) {
                    reports_by_cause
                        .entry(describe_cause(report.cause).into())
                        .or_default()
                        .push(report);
                } else if !matches!(
                    report.cause,
                    ReconfigurationCause::Start | ReconfigurationCause::Migration
                ) && !paused_epochs.contains(&(recorded.name.as_str(), report.epoch))
                {
                    unexplained_reconfiguration_count += 1;
                }
            }
        }

        let timelines = || recording.matches.iter().map(|recorded| &recorded.timeline);
        Self {
            affected: Distribution::summarize_samples(pooled.affected),
            unaffected: Distribution::summarize_samples(pooled.unaffected),
            control: Distribution::summarize_samples(collect_control_samples(recording)),
            whole_run: Distribution::summarize_samples(timelines().filter_map(|timeline| {
                timeline.compute_freeze(recording.started_at, recording.ended_at)
            })),
            failures,
            paused: Distribution::summarize_samples(
                (recording.pauses.iter())
                    .flat_map(|pause| FreezeSamples::collect_samples(recording, pause).affected),
            ),
            pause_count: recording.pauses.len(),
            breakdown: reports_by_cause
                .into_iter()
                .map(|(cause, reports)| (cause, Breakdown::summarize_reports(&reports)))
                .collect(),
            unexplained_reconfiguration_count,
            input_latency: Distribution::summarize_histogram(&recording.measurements.input_latency),
            lowest_mean_tick_rate: timelines()
                .filter_map(|timeline| timeline.compute_mean_tick_rate())
                .reduce(f64::min),
            lowest_window_tick_rate: timelines()
                .filter_map(|timeline| timeline.slowest_tick_rate)
                .reduce(f64::min),
            bot_lateness: Distribution::summarize_histogram(&recording.measurements.bot_lateness),
            refused_input_count: recording.measurements.refused_input_count,
        }
    }

    /// Returns the longest time until every match was staged again, if any was observed.
    pub fn get_longest_restaging(&self) -> Option<Milliseconds> {
        let seconds = self
            .failures
            .iter()
            .filter_map(|failure| failure.restaging_seconds)
            .reduce(f64::max)?;
        Some(Milliseconds(seconds * 1e3))
    }
}

/// Returns the name and the next epoch of each match that lost a member in one of `faults`.
fn collect_successor_epochs(faults: &[FaultRecord]) -> HashSet<(&str, u64)> {
    let affected_matches = faults.iter().flat_map(|fault| &fault.affected_matches);
    affected_matches.map(|it| (it.name.as_str(), it.epoch.get_next().0)).collect()
}

/// Returns a short phrase for `cause`.
pub fn describe_cause(cause: ReconfigurationCause) -> &'static str {
    match cause {
        ReconfigurationCause::Start => "start",
        ReconfigurationCause::PrimaryLost => "primary lost",
        ReconfigurationCause::BackupLost => "backup lost",
        ReconfigurationCause::Drift => "drift",
        ReconfigurationCause::Preemption => "preemption",
        ReconfigurationCause::Migration => "migration",
    }
}

impl fmt::Display for FreezeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        /// More failures than this are listed in the JSON report only.
        const MAX_LISTED_FAILURE_COUNT: usize = 20;

        Distribution::write_heading(
            formatter,
            &format!("Freeze in ms (failures: {})", self.failures.len()),
        )?;
        self.affected.write_row(formatter, "affected matches")?;
        self.unaffected.write_row(formatter, "unaffected matches")?;
        self.control.write_row(formatter, "equal windows without a fault")?;
        self.whole_run.write_row(formatter, "every match, whole run")?;
        self.paused.write_row(formatter, &format!("matches hit by {} pauses", self.pause_count))?;
        if (2..=MAX_LISTED_FAILURE_COUNT).contains(&self.failures.len()) {
            for failure in &self.failures {
                failure.affected.write_row(formatter, &format!("{:.41}", failure.description))?;
                let label = failure.restaging_seconds.map_or("  unaffected".into(), |seconds| {
                    format!("  unaffected; staged again in {seconds:.1} s")
                });
                failure.unaffected.write_row(formatter, &label)?;
            }
        }
        for (cause, breakdown) in &self.breakdown {
            let title =
                format!("Stages in ms, {cause} ({:.1} MiB seeded)", breakdown.mean_seeded_mib);
            Distribution::write_heading(formatter, &title)?;
            breakdown.detection.write_row(formatter, "detection")?;
            breakdown.seeding.write_row(formatter, "seeding, after detection")?;
            breakdown.claim.write_row(formatter, "claim")?;
            breakdown.resumption.write_row(formatter, "first output")?;
        }
        Distribution::write_heading(formatter, "Play in ms")?;
        self.input_latency.write_row(formatter, "input to update")?;
        self.bot_lateness.write_row(formatter, "lateness of the bots' inputs")?;
        if let Some((mean, window)) = self.lowest_mean_tick_rate.zip(self.lowest_window_tick_rate) {
            writeln!(
                formatter,
                "  lowest tick rate: {mean:.1}/s over the run, {window:.1}/s over 2 s"
            )?;
        }
        if let Some(restaging) = self.get_longest_restaging() {
            writeln!(formatter, "  protected and staged again within {:.1} s", restaging.0 / 1e3)?;
        }
        if self.refused_input_count > 0 {
            writeln!(
                formatter,
                "  inputs refused by the client library: {}",
                self.refused_input_count
            )?;
        }
        writeln!(
            formatter,
            "  reconfigurations without a fault: {}",
            self.unexplained_reconfiguration_count
        )
    }
}
