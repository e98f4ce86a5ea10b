//! Works out failures and their affected matches from a recording of hosts that nobody controlled.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::time::WallTime;

use super::declared::EARLY_TOLERANCE;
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
        let member_losses = list_member_losses(recorded).into_iter();
        losses.extend(member_losses.map(|loss| (loss.lost_at, loss.describe_match(recorded))));
    }
    losses.sort_by_key(|&(time, _)| time);

    let mut faults: Vec<FaultRecord> = Vec::new();
    for burst in losses.chunk_by(|earlier, later| later.0 - earlier.0 <= FAILURE_SEPARATION) {
        let (started_at, last_loss_at) = (burst[0].0, burst[burst.len() - 1].0);
        if let Some(previous) = faults.last_mut() {
            previous.ended_at = previous.ended_at.min(started_at);
        }
        let mut names = HashSet::new();
        let affected_matches = burst.iter().map(|(_, affected)| affected.clone());
        faults.push(FaultRecord {
            description: format!(
                "inferred at {:.3}, spread {} ms",
                started_at.0 as f64 / 1e9,
                (last_loss_at - started_at).as_millis()
            ),
            kind: Some(FailureKind::Host),
            started_at,
            ended_at: last_loss_at + MAX_FAILURE_WINDOW,
            affected_matches: affected_matches.filter(|it| names.insert(it.name.clone())).collect(),
            ..FaultRecord::default()
        });
    }
    for fault in &mut faults {
        fault.restaging_time = compute_restaging_time(recording, fault);
    }
    faults
}

/// Adds to the affected matches of each second death those whose epoch ended in its window, unless the first
/// death explains that. A listing between the deaths would delay the second.
pub fn attribute_second_deaths(recording: &mut Recording) {
    let first_deaths =
        recording.faults.iter().filter(|it| it.kind != Some(FailureKind::SecondDeath));
    let explained: HashSet<_> = (first_deaths.flat_map(|fault| &fault.affected_matches))
        .filter(|affected| affected.loss.is_none_or(|loss| loss.has_lost_primary))
        .map(|affected| (&affected.name, affected.epoch))
        .collect();
    let mut losses = Vec::new();
    for recorded in &recording.matches {
        for loss in list_member_losses(recorded).into_iter().filter(|loss| loss.is_primary) {
            if !explained.contains(&(&recorded.name, loss.epoch)) {
                losses.push((loss.lost_at, loss.describe_match(recorded)));
            }
        }
    }
    for fault in recording.faults.iter_mut().filter(|it| it.kind == Some(FailureKind::SecondDeath))
    {
        for (lost_at, affected) in &losses {
            if fault.started_at - *lost_at <= EARLY_TOLERANCE && *lost_at < fault.ended_at {
                fault.affected_matches.retain(|listed| listed.name != affected.name);
                fault.affected_matches.push(affected.clone());
            }
        }
    }
}

/// The loss of one member, as the players or the agents show it.
pub(super) struct InferredLoss {
    pub epoch: Epoch,
    pub lost_at: WallTime,
    /// Whether the member was the primary, or is unknown.
    pub is_primary: bool,
    /// The hosts on one of which it ran, if they are known.
    pub hosts: Option<Vec<String>>,
}

impl InferredLoss {
    pub fn describe_match(&self, recorded: &MatchRecording) -> AffectedMatch {
        AffectedMatch { name: recorded.name.clone(), epoch: self.epoch, loss: None }
    }
}

/// Returns the losses of a match. The players' clock is used where they saw the epoch end, since the
/// stalls are on that clock.
pub(super) fn list_member_losses(recorded: &MatchRecording) -> Vec<InferredLoss> {
    let create_loss = |epoch, lost_at| {
        let hosts = recorded.find_member_hosts(epoch).map(Vec::from);
        InferredLoss { epoch, lost_at, is_primary: true, hosts }
    };
    let spans = &recorded.timeline.epochs;
    let mut epoch_ends: BTreeMap<_, _> = (spans.windows(2))
        .map(|pair| (pair[0].epoch, create_loss(pair[0].epoch, pair[0].last_received_at)))
        .collect();
    let mut follower_losses = Vec::new();
    let mut epoch = recorded.initial_members.as_ref().map_or(0, |members| members.epoch.0);
    for report in &recorded.reconfigurations {
        let elapsed_nanoseconds = (report.resumed_seconds * 1e9) as u64;
        let lost_at =
            WallTime(WallTime::from(report.completed_at).0.saturating_sub(elapsed_nanoseconds));
        let is_follower = report.cause == ReconfigurationCause::BackupLost;
        if std::mem::replace(&mut epoch, report.epoch) != report.epoch {
            let previous_epoch = Epoch(report.epoch.saturating_sub(1));
            // In release 0.2.0 the loss of a backup ends the epoch too.
            if is_follower || report.cause == ReconfigurationCause::PrimaryLost {
                let loss = epoch_ends
                    .entry(previous_epoch)
                    .or_insert_with(|| create_loss(previous_epoch, lost_at));
                loss.is_primary = !is_follower;
            } else {
                epoch_ends.remove(&previous_epoch);
            }
        } else if is_follower {
            let hosts = report.replaced_host.clone().map(|host| vec![host]);
            follower_losses.push(InferredLoss {
                epoch: Epoch(epoch),
                lost_at,
                is_primary: false,
                hosts,
            });
        }
    }
    if let Some(stall) = recorded.timeline.stalls.iter().find(|stall| stall.ended_at.is_none()) {
        let epoch = spans.last().map_or(Epoch(0), |span| span.epoch);
        epoch_ends.insert(epoch, create_loss(epoch, stall.started_at));
    }
    epoch_ends.into_values().chain(follower_losses).collect()
}
