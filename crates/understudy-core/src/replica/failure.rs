//! Decides whether the other member must be replaced, and asks it to replace this one.

use std::time::Duration;

use understudy_protocol::peer::PeerBody;
use understudy_protocol::records::{Member, ReconfigurationCause};
use understudy_protocol::time::HostTime;

use super::environment::Environment;
use super::follower::Follower;
use super::seeding::Candidate;
use super::turn::Turn;
use super::{Replica, Role};
use crate::detector::PeerHealth;

/// The time after which a silent replica on a live host has failed, as has one that lags by this much
/// more than the step took on the other. It leaves more than half of the 3 s of P5 for the repair.
pub(super) const REPLICA_TIMEOUT: Duration = Duration::from_millis(1_200);

/// The time for which a follower may fetch file content.
pub(super) const CONTENT_TIMEOUT: Duration = Duration::from_secs(60);

/// The time that a member leaves to the other, which has sealed, before it competes with it.
const SEALED_PEER_TIMEOUT: Duration = Duration::from_millis(300);

/// Early in an epoch, the reports of players describe the freeze that preceded it.
const PLAYER_REPORT_DELAY: Duration = Duration::from_secs(1);

/// The interval between repeats of `Sealed` and `ReplaceMe`.
const NOTICE_INTERVAL: Duration = Duration::from_millis(40);

/// A `ReplaceMe` that is not repeated within this time is withdrawn.
const REPLACEMENT_REQUEST_LIFETIME: Duration = Duration::from_millis(500);

/// The bounds of the delay before a backup is replaced for repeated drift. It doubles each time.
const MIN_DRIFT_BACKOFF: Duration = Duration::from_millis(50);
const MAX_DRIFT_BACKOFF: Duration = Duration::from_secs(2);

/// An epoch that lasts this long resets the drift backoff.
const DRIFT_BACKOFF_RESET_TIME: Duration = Duration::from_secs(30);

/// The latest `ReplaceMe` of the other member.
#[derive(Debug)]
pub(super) struct ReplacementRequest {
    pub received_at: HostTime,
    pub target_host: Option<String>,
    pub is_stalled: bool,
}

/// The other member, or the seeder of a candidate.
#[derive(Debug)]
pub(super) struct Peer {
    pub member: Member,
    pub heard_at: HostTime,
    /// When it was first known to have sealed the epoch.
    pub sealed_at: Option<HostTime>,
    pub is_gone: bool,
    pub replacement_request: Option<ReplacementRequest>,
    notified_at: Option<HostTime>,
}

impl Peer {
    pub fn new(now: HostTime, member: Member) -> Self {
        Self {
            member,
            heard_at: now,
            sealed_at: None,
            is_gone: false,
            replacement_request: None,
            notified_at: None,
        }
    }

    fn get_replacement_request<E>(&self, turn: &mut Turn<'_, E>) -> Option<&ReplacementRequest> {
        self.replacement_request
            .as_ref()
            .filter(|request| !turn.is_due(request.received_at + REPLACEMENT_REQUEST_LIFETIME))
    }

    /// Makes the next notice due at once.
    pub fn reset_notice_timer(&mut self) {
        self.notified_at = None;
    }

    /// Returns whether a repeated notice may be sent, and if so restarts its interval.
    pub fn is_notice_due<E>(&mut self, turn: &mut Turn<'_, E>) -> bool {
        let is_due =
            self.notified_at.is_none_or(|notified_at| turn.is_due(notified_at + NOTICE_INTERVAL));
        if is_due {
            self.notified_at = Some(turn.now);
            turn.wake_at(turn.now + NOTICE_INTERVAL);
        }
        is_due
    }
}

/// A reason to replace the other member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Verdict {
    /// The reason.
    pub cause: ReconfigurationCause,
    /// Whether to seal and claim. Otherwise the member is only suspected, and only seeding starts.
    pub is_decided: bool,
}

impl Replica {
    /// Returns the strongest current reason to replace the other member.
    pub(super) fn judge_peer<E: Environment>(&mut self, turn: &mut Turn<'_, E>) -> Option<Verdict> {
        let decide = |cause| Some(Verdict { cause, is_decided: true });
        let Some(peer) = &self.peer else {
            return decide(ReconfigurationCause::Start).filter(|_| self.needs_first_backup(turn));
        };
        let loss_cause = match self.role {
            Role::Primary => ReconfigurationCause::BackupLost,
            Role::Backup => ReconfigurationCause::PrimaryLost,
            Role::Candidate => return None,
        };
        if self.find_loss_evidence(turn).is_some() {
            return decide(loss_cause);
        }
        if self.preempted_step.is_some()
            || self.backup.as_ref().is_some_and(Follower::was_preempted)
        {
            return decide(ReconfigurationCause::Preemption);
        }
        if self.backup.as_ref().is_some_and(|backup| backup.drift_step.is_some())
            && turn.is_due(self.epoch_started_at + self.drift_backoff)
        {
            return decide(ReconfigurationCause::Drift);
        }
        // If both members ask to leave, the primary replaces the backup first.
        if peer.get_replacement_request(turn).is_some()
            && (self.role == Role::Primary || self.migration.is_none())
        {
            return decide(ReconfigurationCause::Migration);
        }
        (turn.environment.get_health(peer.member.host.agent) == PeerHealth::Suspected)
            .then_some(Verdict { cause: loss_cause, is_decided: false })
    }

    /// Returns why the other member counts as lost, in the words of the log.
    pub(super) fn find_loss_evidence<E: Environment>(
        &self,
        turn: &mut Turn<'_, E>,
    ) -> Option<&'static str> {
        let peer = self.peer.as_ref()?;
        if peer.is_gone {
            Some("replica_gone")
        } else if turn.environment.get_health(peer.member.host.agent) == PeerHealth::Failed {
            Some("host_failed")
        } else if peer.get_replacement_request(turn).is_some_and(|request| request.is_stalled) {
            Some("replica_stalled")
        } else if peer
            .sealed_at
            .is_some_and(|sealed_at| turn.is_due(sealed_at + SEALED_PEER_TIMEOUT))
        {
            Some("replica_sealed")
        } else if turn.is_due(peer.heard_at.max(self.observing_since) + REPLICA_TIMEOUT) {
            Some("replica_silent")
        } else if self.get_backup_lag_deadline().is_some_and(|deadline| turn.is_due(deadline)) {
            Some("backup_lagging")
        } else if self.role == Role::Backup
            && self.sessions.is_primary_unreachable(turn.now)
            && turn.is_due(self.epoch_started_at + PLAYER_REPORT_DELAY)
        {
            Some("unreachable_for_players")
        } else {
            None
        }
    }

    fn get_backup_lag_deadline(&self) -> Option<HostTime> {
        let backup = self.backup.as_ref().filter(|backup| backup.drift_step.is_none())?;
        let held = self.execution.find_step(backup.verified_step.get_next())?;
        let timeout = if backup.is_fetching_content() { CONTENT_TIMEOUT } else { REPLICA_TIMEOUT };
        let running_step =
            backup.get_executed_step().and_then(|step| self.execution.find_step(step.get_next()));
        let since = held.finished_at.max(backup.progressed_at).max(self.observing_since);
        Some(since + timeout + running_step.unwrap_or(held).duration)
    }

    /// Returns whether the backup has long finished the step that the local process still runs, or the
    /// process does not deliver its snapshot. No step follows a snapshot, so the backup cannot notice that.
    /// A member whose host cannot provide a file has stalled too.
    fn is_stalled<E>(&self, turn: &mut Turn<'_, E>) -> bool {
        if self.has_file_fault() {
            return true;
        }
        let candidate = self.reconfiguration.candidate.as_ref();
        if let Some(started_at) = candidate.and_then(Candidate::get_snapshot_start) {
            return turn.is_due(started_at.max(self.observing_since) + REPLICA_TIMEOUT);
        }
        self.backup.as_ref().is_some_and(|backup| {
            backup.get_executed_step() > Some(self.execution.get_executed_step())
                && turn.is_due(
                    backup.progressed_at.max(self.observing_since)
                        + REPLICA_TIMEOUT
                        + backup.get_running_duration(),
                )
        })
    }

    /// Repeats what the other member must know of this one until the epoch changes.
    pub(super) fn notify_peer<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        let is_stalled = self.is_stalled(turn);
        let has_notice = self.sealed_step.is_some() || is_stalled || self.migration.is_some();
        if self.role == Role::Candidate
            || !has_notice
            || !self.peer.as_mut().is_some_and(|peer| peer.is_notice_due(turn))
        {
            return;
        }
        let body = if self.sealed_step.is_some() {
            PeerBody::Sealed
        } else {
            let target_host =
                self.migration.as_ref().and_then(|migration| migration.target_host.as_deref());
            PeerBody::ReplaceMe { target_host, is_stalled }
        };
        self.send_to_peer(turn.environment, body);
    }

    /// Returns the least duration of the next epoch before its backup is replaced for drift.
    pub(super) fn get_next_drift_backoff(
        &self,
        now: HostTime,
        cause: ReconfigurationCause,
    ) -> Duration {
        if cause != ReconfigurationCause::Drift {
            Duration::ZERO
        } else if now - self.epoch_started_at >= DRIFT_BACKOFF_RESET_TIME {
            MIN_DRIFT_BACKOFF
        } else {
            (2 * self.drift_backoff).clamp(MIN_DRIFT_BACKOFF, MAX_DRIFT_BACKOFF)
        }
    }
}
