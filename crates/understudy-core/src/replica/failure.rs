//! Decides whether the other member must be replaced, and asks it to replace this one.

use std::time::Duration;

use understudy_protocol::peer::PeerBody;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::time::HostTime;

use super::Replica;
use super::advance_context::AdvanceContext;
use super::drift_vote::{PrimaryLag, Verdict};
use super::environment::Environment;
use super::follower::FollowerProgress;
use super::role::{Role, RoleState};
use super::timeouts::{
    DRIFT_BACKOFF_RESET_TIME, MAX_DRIFT_BACKOFF, MAX_PLAYER_REPORT_DELAY, MIN_DRIFT_BACKOFF,
    MIN_PLAYER_REPORT_DELAY, PLAYER_REPORT_RESET_TIME, SEALED_PEER_TIMEOUT, SILENCE_TIMEOUT,
};
use super::transfer::Transfer;
use crate::detector::PeerHealth;

/// The evidence for a takeover that only the reports of players cause.
const PLAYER_EVIDENCE: &str = "unreachable_for_players";

/// The evidence for a takeover that needs the confirmation of a spare, since this backup may be damaged.
pub(super) const LAG_EVIDENCE: &str = "primary_lagging";

pub(super) const BACKUP_LAG_EVIDENCE: &str = "backup_lagging";

/// The evidence against a backup that has won a vote. Only the spare that has confirmed it may replace it.
pub(super) const TAKEOVER_EVIDENCE: &str = "takeover_overdue";

/// A reason to replace the other member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct ReplacementReason {
    pub cause: ReconfigurationCause,
    /// Whether to seal and claim. Otherwise the member is only suspected, and the spare only catches up.
    pub is_decided: bool,
}

impl Replica {
    /// Returns the strongest current reason to replace the other member.
    pub(super) fn evaluate_peer<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Option<ReplacementReason> {
        let decide = |cause| Some(ReplacementReason { cause, is_decided: true });
        let (peer, loss_cause, is_migration_due) = match &self.role {
            RoleState::Starting => {
                return decide(ReconfigurationCause::Start)
                    .filter(|_| self.needs_first_backup(context));
            }
            RoleState::Primary(state) => {
                let is_due = self.get_prepared_migration() == Some(Role::Backup);
                (&state.backup, ReconfigurationCause::BackupLost, is_due)
            }
            RoleState::Backup(state) => {
                // A request outlives its migration, and the primary has verified only the spare that it names.
                let spare = state.spare.as_ref().and_then(|spare| spare.replica);
                let is_due = state
                    .primary
                    .get_replacement_request(context)
                    .is_some_and(|it| !it.is_lagging && (spare.is_none() || it.spare == spare))
                    && (self.migration_request.is_none()
                        || self.is_host_isolated(context.environment, &state.primary.member.host));
                (&state.primary, ReconfigurationCause::PrimaryLost, is_due)
            }
            RoleState::Spare(_) => return None,
        };
        if self.find_loss_evidence(context).is_some() {
            return decide(loss_cause);
        }
        let backup = self.role.get_backup_progress();
        let was_preempted =
            self.preempted_step.is_some() || backup.is_some_and(FollowerProgress::was_preempted);
        if was_preempted && (!self.is_preemption_disputed() || self.has_backup_lost_vote()) {
            return decide(ReconfigurationCause::Preemption);
        }
        let has_backup_drifted =
            backup.is_some_and(|it| it.drift_step.is_some()) && self.has_backup_lost_vote();
        if (has_backup_drifted && context.is_due(self.epoch_started_at + self.drift_backoff))
            || peer.get_replacement_request(context).is_some_and(|it| it.drift_backoff.is_some())
        {
            return decide(ReconfigurationCause::Drift);
        }
        if is_migration_due {
            return decide(self.get_migration_cause());
        }
        (context.environment.get_health(peer.member.host.agent) == PeerHealth::Suspected)
            .then_some(ReplacementReason { cause: loss_cause, is_decided: false })
    }

    /// Returns why the other member counts as lost, in the words of the log.
    pub(super) fn find_loss_evidence<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Option<&'static str> {
        let peer = self.role.get_peer()?;
        let stall_deadline = self.get_backup_stall_deadline();
        if peer.is_gone {
            Some("replica_gone")
        } else if context.environment.get_health(peer.member.host.agent) == PeerHealth::Failed {
            Some("host_failed")
        } else if peer.get_replacement_request(context).is_some_and(|request| request.is_stalled) {
            Some("replica_stalled")
        } else if self.should_winner_replace_backup() {
            Some(TAKEOVER_EVIDENCE)
        } else if let Some(sealed_at) = peer.sealed_at {
            // An outvoted primary competes with the claim of its backup only after the timeout of the vote.
            let is_outvoted = matches!(self.get_drift_verdict(), Some(Verdict::PrimaryDrifted(_)));
            (!is_outvoted && context.is_due(sealed_at + self.get_sealed_peer_timeout()))
                .then_some("replica_sealed")
        } else if context.is_due(peer.heard_at.max(self.observing_since) + SILENCE_TIMEOUT) {
            Some("replica_silent")
        } else if self.is_log_interrupted(context) {
            Some("log_interrupted")
        } else if stall_deadline.is_some_and(|deadline| context.is_due(deadline))
            || self.was_backup_preempted_late()
        {
            Some(BACKUP_LAG_EVIDENCE)
        } else if self.should_use_player_reports()
            && self.sessions.is_primary_unreachable(context.now)
            && context.is_due(self.epoch_started_at + self.player_report_delay)
        {
            Some(PLAYER_EVIDENCE)
        } else if peer.get_replacement_request(context).is_some_and(|request| {
            // The request outlives the step, and a later spare may be a copy that has not run that.
            request.is_lagging
                && request.spare.is_some()
                && request.spare == self.get_spare().and_then(|it| it.replica)
        }) {
            Some(LAG_EVIDENCE)
        } else {
            None
        }
    }

    /// Returns whether this is a backup whose output no first vote disputes. Such a vote holds the output of
    /// a reachable primary too, and a takeover would decide it for this replica, which may be the damaged one.
    fn should_use_player_reports(&self) -> bool {
        matches!(&self.role, RoleState::Backup(state) if state.upstream.disputed_step.is_none())
    }

    /// Returns the time that this member leaves to the other, which has sealed. A primary that has not finished
    /// a step could win the claim sooner, since its spare need not run that step, but could not resume.
    fn get_sealed_peer_timeout(&self) -> Duration {
        (self.role.get_backup_progress())
            .filter(|backup| backup.get_executed_step() > Some(self.execution.get_executed_step()))
            .map_or(SEALED_PEER_TIMEOUT, |backup| {
                SILENCE_TIMEOUT + 2 * backup.get_running_duration()
            })
    }

    /// Returns whether this backup hears its primary, but has long received none of the records that it lacks.
    fn is_log_interrupted<E>(&self, context: &mut AdvanceContext<'_, E>) -> bool {
        let RoleState::Backup(state) = &self.role else { return false };
        state.interrupted_since.is_some_and(|since| {
            self.execution.is_idle()
                && context.is_due(since.max(self.observing_since) + SILENCE_TIMEOUT)
        })
    }

    /// Returns whether the local process does not list its snapshot. No step follows a snapshot, so the
    /// backup cannot notice that. A member whose host cannot provide a file has stalled too.
    fn is_stalled<E>(&self, context: &mut AdvanceContext<'_, E>) -> bool {
        let transfer = self.provisioning.transfer.as_ref();
        self.has_file_fault()
            || transfer.and_then(Transfer::get_listing_start).is_some_and(|started_at| {
                context.is_due(started_at.max(self.observing_since) + SILENCE_TIMEOUT)
            })
    }

    /// Repeats what the other member must know of this one until the epoch changes.
    pub(super) fn notify_peer<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let lag = self.measure_primary_lag(context);
        let is_stalled = self.is_stalled(context) || lag == Some(PrimaryLag::Stalled);
        let is_lagging = lag == Some(PrimaryLag::Computing);
        // The backup takes over with the spare that it knows, so a primary asks only once that is the destination.
        let is_spare_known = matches!(&self.role, RoleState::Primary(state) if state.is_configuration_acknowledged());
        let is_leaving = match &self.role {
            RoleState::Primary(_) => {
                self.get_prepared_migration() == Some(Role::Primary) && is_spare_known
            }
            _ => self.migration_request.is_some(),
        };
        let has_drifted = matches!(self.get_drift_verdict(), Some(Verdict::PrimaryDrifted(_)))
            && is_spare_known
            && context.is_due(self.epoch_started_at + self.drift_backoff);
        if !(self.stage.is_sealed() || is_stalled || is_lagging || is_leaving || has_drifted)
            || !self.role.get_peer_mut().is_some_and(|peer| peer.is_notice_due(context))
        {
            return;
        }
        let body = if self.stage.is_sealed() {
            PeerBody::Sealed
        } else {
            let request = self.migration_request.as_ref();
            let target_host = request.and_then(|request| request.target_host.as_deref());
            let drift_backoff = has_drifted.then(|| self.get_successor_backoff());
            let spare = self.provisioning.published_spare.as_ref().and_then(|it| it.replica);
            PeerBody::ReplaceMe { target_host, is_stalled, is_lagging, drift_backoff, spare }
        };
        self.send_to_peer(context.environment, body);
    }

    /// Returns the least duration of the next epoch before the reports of players cause a takeover, if
    /// this epoch ends now because of `evidence`.
    pub(super) fn get_next_report_delay(&self, now: HostTime, evidence: Option<&str>) -> Duration {
        if evidence != Some(PLAYER_EVIDENCE) {
            MIN_PLAYER_REPORT_DELAY
        } else if now - self.epoch_started_at >= PLAYER_REPORT_RESET_TIME {
            2 * MIN_PLAYER_REPORT_DELAY
        } else {
            (2 * self.player_report_delay).min(MAX_PLAYER_REPORT_DELAY)
        }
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
            let request = self.role.get_peer().and_then(|peer| peer.replacement_request.as_ref());
            let backoff = request.and_then(|it| it.drift_backoff).unwrap_or(self.drift_backoff);
            backoff.saturating_mul(2).clamp(MIN_DRIFT_BACKOFF, MAX_DRIFT_BACKOFF)
        }
    }
}
