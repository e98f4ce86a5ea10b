//! Works out failures and their affected matches from a recording of hosts that nobody controlled.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::time::WallTime;

use super::declared::EARLY_TOLERANCE;
use super::stages::collect_successor_epochs;
use super::staging::compute_restaging_time;
use crate::recording::{AffectedMatch, FailureKind, FaultRecord, MatchRecording, Recording};

/// Losses of members that are at most this far apart belong to one failure.
const FAILURE_SEPARATION: Duration = Duration::from_secs(1);
/// The longest window after a failure in which stalls are attributed to it.
pub(super) const MAX_FAILURE_WINDOW: Duration = Duration::from_secs(30);

/// Returns one record for each burst of lost members.
pub fn infer_faults(recording: &Recording) -> Vec<FaultRecord> {
    let mut losses: Vec<(WallTime, AffectedMatch)> = Vec::new();
    for recorded in &recording.matches {
        let affected = |(epoch, time)| {
            (time, AffectedMatch { name: recorded.name.clone(), epoch, loss: None })
        };
        losses.extend(find_member_losses(recorded).into_iter().map(affected));
    }
    losses.sort_by_key(|&(time, _)| time);

    let mut faults: Vec<FaultRecord> = Vec::new();
    for burst in losses.chunk_by(|earlier, later| later.0 - earlier.0 <= FAILURE_SEPARATION) {
        let (started_at, last_loss_at) = (burst[0].0, burst[burst.len() - 1].0);
        if let Some(previous) = faults.last_mut() {
            previous.ended_at = previous.ended_at.min(started_at);
        }
        faults.push(FaultRecord {
            description: format!(
                "inferred at {:.3}, spread {} ms",
                started_at.0 as f64 / 1e9,
                (last_loss_at - started_at).as_millis()
            ),
            kind: Some(FailureKind::Host),
            started_at,
            ended_at: last_loss_at + MAX_FAILURE_WINDOW,
            affected_matches: burst.iter().map(|(_, affected)| affected.clone()).collect(),
            ..FaultRecord::default()
        });
    }
    for fault in &mut faults {
        fault.restaging_time = compute_restaging_time(recording, fault);
    }
    faults
}

/// Finds the affected matches of each second death: those that lost a member in its window, which
/// the first death does not explain. A listing between the deaths would delay the second.
pub fn attribute_second_deaths(recording: &mut Recording) {
    let explained_epochs = collect_successor_epochs(&recording.faults);
    let mut losses = Vec::new();
    for recorded in &recording.matches {
        for (epoch, lost_at) in find_member_losses(recorded) {
            if !explained_epochs.contains(&(recorded.name.as_str(), epoch.get_next().0)) {
                losses.push((
                    lost_at,
                    AffectedMatch { name: recorded.name.clone(), epoch, loss: None },
                ));
            }
        }
    }
    for fault in recording.faults.iter_mut().filter(|it| it.kind == Some(FailureKind::SecondDeath))
    {
        let is_in_window = |lost_at: WallTime| {
            fault.started_at - lost_at <= EARLY_TOLERANCE && lost_at < fault.ended_at
        };
        let caused = losses.iter().filter(|(lost_at, _)| is_in_window(*lost_at));
        fault.affected_matches = caused.map(|(_, affected)| affected.clone()).collect();
    }
}

/// Returns the time at which each epoch of the match lost a member. The players' clock is used
/// where they saw the epoch end, since the stalls are on that clock.
pub(super) fn find_member_losses(recorded: &MatchRecording) -> BTreeMap<Epoch, WallTime> {
    let spans = &recorded.timeline.epochs;
    let mut losses: BTreeMap<Epoch, WallTime> =
        spans.windows(2).map(|pair| (pair[0].epoch, pair[0].last_received_at)).collect();
    for report in &recorded.reconfigurations {
        let previous_epoch = Epoch(report.epoch.saturating_sub(1));
        if matches!(
            report.cause,
            ReconfigurationCause::PrimaryLost | ReconfigurationCause::BackupLost
        ) {
            let lost_at = WallTime::from(report.completed_at)
                .0
                .saturating_sub((report.resumed_seconds * 1e9) as u64);
            losses.entry(previous_epoch).or_insert(WallTime(lost_at));
        } else {
            losses.remove(&previous_epoch);
        }
    }
    if let Some(stall) = recorded.timeline.stalls.iter().find(|stall| stall.ended_at.is_none()) {
        losses.insert(spans.last().map_or(Epoch(0), |span| span.epoch), stall.started_at);
    }
    losses
}
