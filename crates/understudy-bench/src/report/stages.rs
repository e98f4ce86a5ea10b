//! The stages of the reconfigurations that faults caused, and the bytes that they sent.

use std::collections::HashSet;
use std::fmt;

use serde::Serialize;
use understudy_operator::api::Failover;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::time::WallTime;

use super::distribution::Distribution;
use crate::history::timeline::Timeline;
use crate::recording::{FaultRecord, Recording};

const MIB: f64 = (1 << 20) as f64;

/// The stages of one reconfiguration, in milliseconds.
pub(super) struct Stages {
    pub cause: ReconfigurationCause,
    detection: f64,
    seeding: f64,
    claim: f64,
    resumption: f64,
    delivery: Option<f64>,
    sent_bytes: u64,
}

impl Stages {
    /// `timeline` is present if the players and the agents share a clock.
    fn measure_stages(report: &Failover, timeline: Option<&Timeline>) -> Self {
        let measure_stage = |start: f64, end: f64| (end - start).max(0.0) * 1e3;
        let resumed_at = WallTime::from(report.completed_at);
        let measure_delivery = |timeline: &Timeline| {
            let stalls = timeline.stalls.iter();
            let pending = stalls.filter(|stall| stall.overlaps_interval(resumed_at, resumed_at));
            let remainders = pending.filter_map(|stall| Some(stall.ended_at? - resumed_at));
            remainders.max().unwrap_or_default().as_secs_f64() * 1e3
        };
        Self {
            cause: report.cause,
            detection: measure_stage(0.0, report.detected_seconds),
            seeding: measure_stage(report.detected_seconds, report.seeded_seconds),
            claim: measure_stage(report.seeded_seconds, report.claimed_seconds),
            resumption: measure_stage(report.claimed_seconds, report.resumed_seconds),
            delivery: timeline.map(measure_delivery),
            sent_bytes: report.seeded_bytes,
        }
    }
}

/// Returns the name and the next epoch of each match that lost a member in one of `faults`.
pub(super) fn collect_successor_epochs<'a>(
    faults: impl IntoIterator<Item = &'a FaultRecord>,
) -> HashSet<(&'a str, u64)> {
    let affected_matches = faults.into_iter().flat_map(|fault| &fault.affected_matches);
    affected_matches.map(|it| (it.name.as_str(), it.epoch.get_next().0)).collect()
}

/// Returns the stages of each reported reconfiguration that one of `faults` caused.
pub(super) fn list_stages<'a>(
    recording: &'a Recording,
    faults: impl IntoIterator<Item = &'a FaultRecord>,
) -> Vec<Stages> {
    let epochs = collect_successor_epochs(faults);
    // Only `bench load` samples hosts, and those have clocks of their own.
    let has_shared_clock = recording.hosts.is_empty();
    let mut stages = Vec::new();
    for recorded in &recording.matches {
        let timeline = has_shared_clock.then_some(&recorded.timeline);
        let reports = recorded.reconfigurations.iter();
        let caused = reports.filter(|it| epochs.contains(&(recorded.name.as_str(), it.epoch)));
        stages.extend(caused.map(|report| Stages::measure_stages(report, timeline)));
    }
    stages
}

/// The stages of some reconfigurations.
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
    /// From the first output to the next update at the last player. It is measured on one machine only.
    pub delivery: Distribution,
    /// The sum of all stages but detection.
    pub after_detection: Distribution,
    /// The mean size of what was sent to the new backup.
    pub mean_seeded_mib: f64,
    /// The largest such size.
    pub max_seeded_mib: f64,
}

impl Breakdown {
    pub(super) fn summarize_stages(all_stages: &[Stages]) -> Self {
        let summarize_stage = |get_stage: fn(&Stages) -> Option<f64>| {
            Distribution::summarize_samples(all_stages.iter().filter_map(get_stage))
        };
        let sizes = all_stages.iter().map(|stages| stages.sent_bytes as f64 / MIB);
        Self {
            detection: summarize_stage(|it| Some(it.detection)),
            seeding: summarize_stage(|it| Some(it.seeding)),
            claim: summarize_stage(|it| Some(it.claim)),
            resumption: summarize_stage(|it| Some(it.resumption)),
            delivery: summarize_stage(|it| it.delivery),
            after_detection: summarize_stage(|it| {
                Some(it.seeding + it.claim + it.resumption + it.delivery.unwrap_or(0.0))
            }),
            mean_seeded_mib: sizes.clone().sum::<f64>() / all_stages.len().max(1) as f64,
            max_seeded_mib: sizes.fold(0.0, f64::max),
        }
    }

    pub(super) fn write_table(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        cause: &str,
    ) -> fmt::Result {
        Distribution::write_heading(formatter, &format!("Stages in ms, {cause}"))?;
        self.detection.write_row(formatter, "detection")?;
        self.seeding.write_row(formatter, "seeding, after detection")?;
        self.claim.write_row(formatter, "claim")?;
        self.resumption.write_row(formatter, "first output")?;
        self.delivery.write_row(formatter, "first update at the last player")?;
        self.after_detection.write_row(formatter, "all that follows detection")?;
        writeln!(
            formatter,
            "  sent to the new backup: {:.1} KiB on average, {:.1} KiB at most",
            self.mean_seeded_mib * 1024.0,
            self.max_seeded_mib * 1024.0
        )
    }
}
