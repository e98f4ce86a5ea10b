//! Attributes the lost members in a recording to the failures and pauses that the user declares.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use understudy_protocol::time::WallTime;

use super::inference::{MAX_FAILURE_WINDOW, list_member_losses};
use super::staging::compute_restaging_time;
use crate::clock::NEVER;
use crate::history::RECOVERY_LIMIT;
use crate::recording::{FailureKind, FaultRecord, Recording};

/// How long before its declared time a fault may show at the players. It covers the tick that
/// precedes the fault, and the offsets between clocks.
pub(super) const EARLY_TOLERANCE: Duration = Duration::from_millis(500);
/// How long after its declared time a fault may cause the loss of a member.
const LATE_TOLERANCE: Duration = Duration::from_secs(2);

/// A fault that was injected from outside the benchmark.
#[derive(Debug, Clone)]
pub struct DeclaredFault {
    /// When it took effect.
    pub started_at: WallTime,
    /// The hosts and racks that it hit. If this is empty, it explains every loss at its time.
    pub names: Vec<String>,
    /// Its kind. By default a failure is of a rack if it names one, and otherwise of a host.
    pub kind: Option<FailureKind>,
}

/// A declared fault while losses are attributed to it.
struct Attribution {
    record: FaultRecord,
    is_pause: bool,
    hosts: BTreeSet<String>,
    loss_times: Vec<WallTime>,
}

impl Attribution {
    fn new(recording: &Recording, fault: &DeclaredFault, is_pause: bool) -> Result<Self> {
        let mut hosts = BTreeSet::new();
        for name in &fault.names {
            let rack_hosts = recording.hosts.iter().filter(|(_, host)| host.rack == *name);
            hosts.extend(rack_hosts.map(|(host_name, _)| host_name.clone()).chain([name.clone()]));
        }
        let unix_seconds = fault.started_at.0 as f64 / 1e9;
        ensure!(
            is_pause || (recording.started_at..recording.ended_at).contains(&fault.started_at),
            "--failure-at {unix_seconds} is outside the recordings, which span {:.3} to {:.3}",
            recording.started_at.0 as f64 / 1e9,
            recording.ended_at.0 as f64 / 1e9
        );
        let is_rack = recording.hosts.values().any(|host| fault.names.contains(&host.rack));
        let default_kind = match (is_pause, is_rack) {
            (true, _) => FailureKind::Pause,
            (false, true) => FailureKind::Rack,
            (false, false) => FailureKind::Host,
        };
        let record = FaultRecord {
            kind: fault.kind.or(Some(default_kind)),
            description: format!("{unix_seconds:.1} {}", fault.names.join(",")).trim_end().into(),
            started_at: fault.started_at,
            ..FaultRecord::default()
        };
        Ok(Self { record, is_pause, hosts, loss_times: Vec::new() })
    }

    /// The member that was lost at `lost_at` ran on one of `member_hosts`, if they are known.
    fn explains_loss(&self, lost_at: WallTime, member_hosts: Option<&[String]>) -> bool {
        let started_at = self.record.started_at;
        started_at - lost_at <= EARLY_TOLERANCE
            && lost_at - started_at <= LATE_TOLERANCE
            && (self.hosts.is_empty()
                || member_hosts.is_none_or(|hosts| hosts.iter().any(|it| self.hosts.contains(it))))
    }
}

/// Replaces the faults and the pauses of `recording` with the declared ones. Returns notes on them.
pub fn attribute_losses(
    recording: &mut Recording,
    failures: &[DeclaredFault],
    pauses: &[DeclaredFault],
) -> Result<Vec<String>> {
    let mut attributions = (failures.iter().map(|fault| Attribution::new(recording, fault, false)))
        .chain(pauses.iter().map(|fault| Attribution::new(recording, fault, true)))
        .collect::<Result<Vec<_>>>()?;
    attributions.sort_by_key(|attribution| attribution.record.started_at);
    let mut unreported_count = 0;
    for recorded in &recording.matches {
        for loss in list_member_losses(recorded) {
            let mut candidates = attributions.iter_mut().rev();
            match candidates.find(|it| it.explains_loss(loss.lost_at, loss.hosts.as_deref())) {
                Some(Attribution { record, loss_times, .. })
                    if record.affected_matches.last().is_none_or(|it| it.name != recorded.name) =>
                {
                    loss_times.push(loss.lost_at);
                    record.affected_matches.push(loss.describe_match(recorded));
                }
                None if loss.is_primary
                    && recorded.find_member_hosts(loss.epoch.get_next()).is_none() =>
                {
                    unreported_count += 1;
                }
                _ => {}
            }
        }
    }

    let mut notes = Vec::new();
    if unreported_count > 0 {
        notes.push(format!(
            "{unreported_count} further losses of a member have neither a fault nor a report of an agent"
        ));
    }
    (recording.faults, recording.pauses) = (Vec::new(), Vec::new());
    let mut next_start = NEVER;
    for Attribution { mut record, is_pause, mut loss_times, .. } in attributions.into_iter().rev() {
        record.ended_at = choose_window_end(record.started_at, next_start, recording.gap_bucket);
        next_start = record.started_at;
        if is_pause {
            recording.pauses.insert(0, record);
            continue;
        }
        loss_times.sort();
        let description = &record.description;
        match loss_times.first().zip(loss_times.last()) {
            Some((&first, &last)) => {
                let get_offset =
                    |time: WallTime| (time.0 as f64 - record.started_at.0 as f64) / 1e6;
                notes.push(format!(
                    "failure {description}: the last updates of the lost epochs arrived from {:+.0} to {:+.0} ms",
                    get_offset(first),
                    get_offset(last)
                ));
            }
            None => (recording.problems)
                .push(format!("no match lost a member at the failure {description}")),
        }
        let is_aligned = |time: WallTime| round_down(time, recording.gap_bucket) == time;
        if !is_aligned(record.started_at) || !is_aligned(record.ended_at) {
            notes.push(format!(
                "failure {description}: its window is not aligned to --gap-bucket, so the freezes \
                 of unaffected matches are lower bounds"
            ));
        }
        record.restaging_time = compute_restaging_time(recording, &record);
        recording.faults.insert(0, record);
    }
    Ok(notes)
}

pub(super) fn round_down(time: WallTime, gap_bucket: Option<Duration>) -> WallTime {
    let unit = gap_bucket.map_or(1, |bucket| bucket.as_nanos() as u64).max(1);
    WallTime(time.0 - time.0 % unit)
}

/// Returns the end of the window of a fault, on a multiple of `gap_bucket` if that leaves enough of it.
fn choose_window_end(
    started_at: WallTime,
    next_start: WallTime,
    gap_bucket: Option<Duration>,
) -> WallTime {
    let free_duration = (next_start - started_at).saturating_sub(EARLY_TOLERANCE);
    let end = started_at + free_duration.clamp(EARLY_TOLERANCE, MAX_FAILURE_WINDOW);
    let aligned_end = round_down(end, gap_bucket);
    if aligned_end - started_at >= RECOVERY_LIMIT { aligned_end } else { end }
}
