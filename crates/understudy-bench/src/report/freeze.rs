//! The freeze at the players, pooled over failures, and its parts as the agents report them.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use understudy_operator::api::Failover;
use understudy_protocol::records::ReconfigurationCause;

use super::declared::{EARLY_TOLERANCE, round_down};
use super::distribution::{Distribution, Milliseconds};
use super::roles::RoleSummary;
use super::stages::{Breakdown, FaultEffects, Stages, list_stages};
use crate::recording::{FailureKind, FaultRecord, MatchRecording, Recording};

/// The p99 of the unprotected control up to which the machines count as quiet.
const QUIET_CONTROL_MILLISECONDS: f64 = 40.0;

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

    /// Collects the freezes in the windows of all `faults`.
    pub fn pool_samples<'a>(
        recording: &Recording,
        faults: impl IntoIterator<Item = &'a FaultRecord>,
    ) -> Self {
        let mut pooled = Self::default();
        for samples in faults.into_iter().map(|fault| Self::collect_samples(recording, fault)) {
            pooled.affected.extend(samples.affected);
            pooled.unaffected.extend(samples.unaffected);
        }
        pooled
    }
}

/// Returns the freezes of the matches of `control` in consecutive windows of `window_lengths`, as
/// many as fit. If none fits, the whole of `control` is one window.
pub(super) fn collect_unprotected_samples(
    control: &Recording,
    window_lengths: impl IntoIterator<Item = Duration>,
) -> Vec<f64> {
    let mut windows = Vec::new();
    let mut start = control.started_at;
    for length in window_lengths {
        if start + length <= control.ended_at {
            windows.push((start, start + length));
            start = start + length;
        }
    }
    if windows.is_empty() {
        windows.push((control.started_at, control.ended_at));
    }
    let timelines = control.matches.iter().map(|recorded| &recorded.timeline);
    timelines
        .flat_map(|it| windows.iter().filter_map(|&(start, end)| it.compute_freeze(start, end)))
        .collect()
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
        let length = recording.get_window_length(fault);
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
    /// The affected matches by the role that they lost.
    #[serde(flatten)]
    pub roles: RoleSummary,
    /// The time until every match had all its copies again.
    pub restaging_seconds: Option<f64>,
}

/// The pooled results of the failures of one kind.
#[derive(Debug, Clone, Serialize)]
pub struct KindSummary {
    /// The number of failures.
    pub failure_count: usize,
    /// The freeze of the matches that lost a member.
    pub affected: Distribution,
    /// The freeze of the other matches.
    pub unaffected: Distribution,
    /// The affected matches by the role that they lost.
    #[serde(flatten)]
    pub roles: RoleSummary,
    /// The part of the freeze of a takeover that follows detection.
    pub after_detection: Distribution,
    /// The mean bytes that a takeover sent in snapshots, in KiB.
    pub mean_sent_kib: f64,
    /// The longest time until every match had all its copies again.
    pub restaging_seconds: Option<f64>,
}

impl KindSummary {
    fn summarize_faults(recording: &Recording, faults: &[&FaultRecord]) -> Self {
        let samples = FreezeSamples::pool_samples(recording, faults.iter().copied());
        let mut stages = list_stages(recording, faults.iter().copied());
        stages.retain(|stages| stages.cause != ReconfigurationCause::BackupLost);
        let breakdown = Breakdown::summarize_stages(&stages);
        Self {
            failure_count: faults.len(),
            affected: Distribution::summarize_samples(samples.affected),
            unaffected: Distribution::summarize_samples(samples.unaffected),
            roles: RoleSummary::summarize_faults(recording, faults.iter().copied()),
            after_detection: breakdown.after_detection,
            mean_sent_kib: breakdown.mean_seeded_mib * 1024.0,
            restaging_seconds: (faults.iter())
                .filter_map(|fault| get_restaging_seconds(fault))
                .reduce(f64::max),
        }
    }
}

fn get_restaging_seconds(fault: &FaultRecord) -> Option<f64> {
    let time = fault.restaging_time?;
    Some(if time == Duration::MAX { f64::INFINITY } else { time.as_secs_f64() })
}

/// The freeze and the figures that expose a match that only limps.
#[derive(Debug, Clone, Serialize)]
pub struct FreezeReport {
    /// The freeze of the matches that lost a member, pooled over all failures.
    pub affected: Distribution,
    /// The freeze of the other matches, pooled over all failures.
    pub unaffected: Distribution,
    /// The affected matches by the role that they lost.
    #[serde(flatten)]
    pub roles: RoleSummary,
    /// The same statistic in windows of equal length before the first fault, if the run has room for them.
    pub control: Distribution,
    /// The same statistic for the unprotected binary under the same load, if that was run.
    pub unprotected: Distribution,
    /// The longest gap of each match over the whole run.
    pub whole_run: Distribution,
    /// Each failure.
    pub failures: Vec<FailureSummary>,
    /// The failures and pauses, pooled by kind.
    pub by_kind: BTreeMap<FailureKind, KindSummary>,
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
                roles: RoleSummary::summarize_faults(recording, [fault]),
                restaging_seconds: get_restaging_seconds(fault),
            });
        }

        let all_faults = || recording.faults.iter().chain(&recording.pauses);
        let mut faults_by_kind: BTreeMap<FailureKind, Vec<&FaultRecord>> = BTreeMap::new();
        for (kind, fault) in all_faults().filter_map(|fault| Some((fault.kind?, fault))) {
            faults_by_kind.entry(kind).or_default().push(fault);
        }
        let mut stages_by_cause: BTreeMap<&str, Vec<Stages>> = BTreeMap::new();
        for stages in list_stages(recording, &recording.faults) {
            stages_by_cause.entry(describe_cause(stages.cause)).or_default().push(stages);
        }
        let effects = FaultEffects::new(all_faults());
        let count_unexplained = |recorded: &MatchRecording| {
            let is_unexplained = |report: &&Failover| {
                !matches!(
                    report.cause,
                    ReconfigurationCause::Start | ReconfigurationCause::Migration
                ) && !effects.explains_report(&recorded.name, report)
            };
            recorded.reconfigurations.iter().filter(is_unexplained).count()
        };

        let timelines = || recording.matches.iter().map(|recorded| &recorded.timeline);
        Self {
            affected: Distribution::summarize_samples(pooled.affected),
            unaffected: Distribution::summarize_samples(pooled.unaffected),
            roles: RoleSummary::summarize_faults(recording, &recording.faults),
            control: Distribution::summarize_samples(collect_control_samples(recording)),
            unprotected: Distribution::default(),
            whole_run: Distribution::summarize_samples(timelines().filter_map(|timeline| {
                timeline.compute_freeze(recording.started_at, recording.ended_at)
            })),
            failures,
            by_kind: (faults_by_kind.into_iter())
                .map(|(kind, faults)| (kind, KindSummary::summarize_faults(recording, &faults)))
                .collect(),
            paused: Distribution::summarize_samples(
                FreezeSamples::pool_samples(recording, &recording.pauses).affected,
            ),
            pause_count: recording.pauses.len(),
            breakdown: (stages_by_cause.into_iter())
                .map(|(cause, stages)| (cause.into(), Breakdown::summarize_stages(&stages)))
                .collect(),
            unexplained_reconfiguration_count: recording
                .matches
                .iter()
                .map(count_unexplained)
                .sum(),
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

    /// Returns the stalls of the machines themselves in milliseconds, which the limits of freezes allow for.
    pub fn get_control_excess(&self) -> f64 {
        (self.unprotected.p99_ms.0 - QUIET_CONTROL_MILLISECONDS).max(0.0)
    }

    /// Returns the longest time until every match had all its copies again, if any was observed.
    pub fn get_longest_restaging(&self) -> Option<Milliseconds> {
        let seconds = self
            .failures
            .iter()
            .filter_map(|failure| failure.restaging_seconds)
            .reduce(f64::max)?;
        Some(Milliseconds(seconds * 1e3))
    }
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
        self.roles.write_rows(formatter)?;
        self.unaffected.write_row(formatter, "unaffected matches")?;
        self.control.write_row(formatter, "equal windows without a fault")?;
        self.unprotected.write_row(formatter, "control: the unprotected binary")?;
        self.whole_run.write_row(formatter, "every match, whole run")?;
        self.paused.write_row(formatter, &format!("matches hit by {} pauses", self.pause_count))?;
        for (kind, summary) in self.by_kind.iter().filter(|_| self.by_kind.len() > 1) {
            let label = format!("{} (failures: {})", kind.get_label(), summary.failure_count);
            summary.affected.write_row(formatter, &label)?;
            summary.roles.write_rows(formatter)?;
            summary.unaffected.write_row(formatter, "  unaffected")?;
        }
        if (2..=MAX_LISTED_FAILURE_COUNT).contains(&self.failures.len()) {
            for failure in &self.failures {
                if failure.affected.count == 0 {
                    writeln!(formatter, "  {}", failure.description)?;
                }
                failure.affected.write_row(formatter, &format!("{:.41}", failure.description))?;
                failure.roles.write_rows(formatter)?;
                let label = failure.restaging_seconds.map_or("  unaffected".into(), |seconds| {
                    format!("  unaffected; all copies in {seconds:.1} s")
                });
                failure.unaffected.write_row(formatter, &label)?;
            }
        }
        if self.unprotected.count > 0 {
            writeln!(
                formatter,
                "  excess of the control's p99 over {QUIET_CONTROL_MILLISECONDS} ms, added to the limits of freezes: {:.1} ms",
                self.get_control_excess()
            )?;
        }
        for (cause, breakdown) in &self.breakdown {
            breakdown.write_table(formatter, cause)?;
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
            writeln!(formatter, "  all copies again within {:.1} s", restaging.0 / 1e3)?;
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
