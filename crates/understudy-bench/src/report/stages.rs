//! The stages of the reconfigurations that faults caused, and the bytes that they sent.

use std::collections::HashMap;
use std::fmt;

use serde::Serialize;
use understudy_operator::api::Failover;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::time::WallTime;

use super::distribution::Distribution;
use crate::history::timeline::Timeline;
use crate::recording::{AffectedMatch, FaultRecord, Recording};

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
        // A takeover claims and then seals. A repair, and release 0.2.0, prepare the followers first.
        let (detected, seeded, claimed) =
            (report.detected_seconds, report.seeded_seconds, report.claimed_seconds);
        let (seeding_start, claim_start) =
            if seeded > claimed { (claimed, detected) } else { (detected, seeded.max(detected)) };
        Self {
            cause: report.cause,
            detection: measure_stage(0.0, detected),
            seeding: measure_stage(seeding_start, seeded),
            claim: measure_stage(claim_start, claimed),
            resumption: measure_stage(claimed.max(seeded), report.resumed_seconds),
            delivery: timeline.map(measure_delivery),
            sent_bytes: report.seeded_bytes,
        }
    }
}

/// The losses of members in some faults, by the name of the match.
pub(super) struct FaultEffects<'a>(HashMap<&'a str, Vec<&'a AffectedMatch>>);

impl<'a> FaultEffects<'a> {
    pub fn new(faults: impl IntoIterator<Item = &'a FaultRecord>) -> Self {
        let mut losses = HashMap::<_, Vec<_>>::new();
        for affected in faults.into_iter().flat_map(|fault| &fault.affected_matches) {
            losses.entry(affected.name.as_str()).or_default().push(affected);
        }
        Self(losses)
    }

    /// Returns whether a fault explains `report` of the match `name`. The loss of a follower explains no takeover.
    pub fn explains_report(&self, name: &str, report: &Failover) -> bool {
        self.0.get(name).into_iter().flatten().any(|affected| {
            let next_epoch = affected.epoch.get_next().0;
            match report.cause {
                ReconfigurationCause::PrimaryLost => {
                    report.epoch == next_epoch && affected.loss.is_none_or(|it| it.has_lost_primary)
                }
                _ => (affected.epoch.0..=next_epoch).contains(&report.epoch),
            }
        })
    }
}

/// Returns the stages of each reported reconfiguration that one of `faults` caused.
pub(super) fn list_stages<'a>(
    recording: &'a Recording,
    faults: impl IntoIterator<Item = &'a FaultRecord>,
) -> Vec<Stages> {
    let effects = FaultEffects::new(faults);
    // Only `bench load` samples hosts, and those have clocks of their own.
    let has_shared_clock = recording.hosts.is_empty();
    let mut stages = Vec::new();
    for recorded in &recording.matches {
        let timeline = has_shared_clock.then_some(&recorded.timeline);
        let reports = recorded.reconfigurations.iter();
        let caused = reports.filter(|it| effects.explains_report(&recorded.name, it));
        stages.extend(caused.map(|report| Stages::measure_stages(report, timeline)));
    }
    stages
}

/// The stages of some reconfigurations.
#[derive(Debug, Clone, Serialize)]
pub struct Breakdown {
    /// From the last message of the lost member to the decision.
    pub detection: Distribution,
    /// The seal of a takeover, or the preparation of the followers.
    pub seeding: Distribution,
    /// The compare-and-swap.
    pub claim: Distribution,
    /// From the end of both to the first output.
    pub resumption: Distribution,
    /// From the first output to the next update at the last player. It is measured on one machine only.
    pub delivery: Distribution,
    /// The sum of all stages but detection.
    pub after_detection: Distribution,
    /// The mean size of the snapshots.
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
        self.claim.write_row(formatter, "claim")?;
        self.seeding.write_row(formatter, "seal or copy")?;
        self.resumption.write_row(formatter, "first output")?;
        self.delivery.write_row(formatter, "first update at the last player")?;
        self.after_detection.write_row(formatter, "all that follows detection")?;
        writeln!(
            formatter,
            "  sent in snapshots: {:.1} KiB on average, {:.1} KiB at most",
            self.mean_seeded_mib * 1024.0,
            self.max_seeded_mib * 1024.0
        )
    }
}
