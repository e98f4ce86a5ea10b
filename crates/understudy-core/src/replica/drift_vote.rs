//! Decides which member has drifted, before one is replaced by a copy of the other.
//!
//! The primary gives its spare the records that the backup has run. Both members hold them, so either
//! can still use that spare. If it reproduces the result of the backup, the fault is the primary's,
//! which then asks to be replaced. No differing output has left, so either outcome keeps one history.

use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::peer::Acknowledgement;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::time::HostTime;

use super::Replica;
use super::advance_context::AdvanceContext;
use super::role::RoleState;
use super::spare::Spare;
use super::timeouts::{CRASH_TAKEOVER_TIMEOUT, DRIFT_TAKEOVER_TIMEOUT, DRIFT_VOTE_TIMEOUT};

/// The result of the backup that differs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Difference {
    /// Its output digest after this step.
    Output(Step, OutputDigest),
    Memory,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Pending,
    /// The primary asks to be replaced, from the end of its backoff until this time.
    PrimaryDrifted(HostTime),
    BackupDrifted,
}

#[derive(Debug)]
pub(super) struct DriftVote {
    difference: Difference,
    started_at: HostTime,
    verdict: Verdict,
}

impl Difference {
    /// Returns whether `spare` has the result of `backup`, once it has reached the same step.
    fn compare_results(self, backup: &Acknowledgement, spare: &Acknowledgement) -> Option<bool> {
        match self {
            Self::Output(step, digest) => (spare.executed_step >= step)
                .then(|| (spare.executed_step, spare.digest) == (step, digest)),
            Self::Memory => (spare.memory_digest.zip(backup.memory_digest))
                .filter(|(spare, backup)| spare.0 == backup.0)
                .map(|(spare, backup)| spare == backup),
        }
    }
}

impl Replica {
    fn get_drift_vote(&self) -> Option<&DriftVote> {
        let RoleState::Primary(state) = &self.role else { return None };
        state.drift_vote.as_ref()
    }

    pub(super) fn get_drift_verdict(&self) -> Option<Verdict> {
        self.get_drift_vote().map(|vote| vote.verdict)
    }

    /// Returns whether a spare that differs from this primary may be right, and so must be kept.
    pub(super) fn is_state_disputed(&self) -> bool {
        self.get_drift_verdict().is_some_and(|verdict| verdict != Verdict::BackupDrifted)
    }

    /// Returns the step up to which a spare runs uncommitted records for a vote.
    pub(super) fn get_disputed_step(&self) -> Option<Step> {
        match self.get_drift_vote().filter(|_| self.is_state_disputed())?.difference {
            Difference::Output(step, _) => Some(step),
            Difference::Memory => None,
        }
    }

    /// Opens a vote when the backup differs, and decides it.
    pub(super) fn advance_drift_vote<E>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let RoleState::Primary(state) = &mut self.role else { return };
        let Some(backup) = state.progress.get_acknowledgement() else { return };
        let difference = match (state.progress.drift_step, state.progress.memory_drift_step) {
            (Some(_), _) => Difference::Output(backup.executed_step, backup.digest),
            (None, Some(_)) => Difference::Memory,
            (None, None) => return,
        };
        state
            .drift_vote
            .take_if(|it| it.difference == Difference::Memory && difference != it.difference);
        let vote = state.drift_vote.get_or_insert(DriftVote {
            difference,
            started_at: context.now,
            verdict: Verdict::Pending,
        });
        // After a preemption the replicas differ without a fault.
        if self.stage.get_decision_time().is_some()
            || self.preempted_step.is_some()
            || backup.was_preempted
        {
            vote.verdict = Verdict::BackupDrifted;
        }
        if vote.verdict == Verdict::Pending {
            let is_overdue = context.is_due(vote.started_at + DRIFT_VOTE_TIMEOUT);
            let request_at = context.now.max(self.epoch_started_at + self.drift_backoff);
            let status = &self.execution.metadata.status;
            // A fault of one host is likelier to crash a program than to save it, so that needs no spare.
            let has_crashed =
                matches!(status.exit_status, Some(ExitStatus::Signaled(_))) && !backup.has_exited;
            let voter = (self.spares.spares.iter_mut().filter(|spare| spare.is_available()))
                .find_map(Spare::get_progress_mut);
            let has_voter = voter.is_some();
            let is_confirmed = voter.and_then(|progress| {
                progress.request_flush();
                vote.difference.compare_results(backup, progress.get_acknowledgement()?)
            });
            vote.verdict = match is_confirmed {
                _ if has_crashed && backup.executed_step >= status.step => {
                    Verdict::PrimaryDrifted(request_at + CRASH_TAKEOVER_TIMEOUT)
                }
                _ if has_crashed && !is_overdue => Verdict::Pending,
                Some(true) => Verdict::PrimaryDrifted(request_at + DRIFT_TAKEOVER_TIMEOUT),
                None if has_voter && !is_overdue => Verdict::Pending,
                _ => Verdict::BackupDrifted,
            };
        }
        if matches!(vote.verdict, Verdict::PrimaryDrifted(deadline) if context.is_due(deadline)) {
            vote.verdict = Verdict::BackupDrifted;
        }
    }
}
