//! Decides which member has drifted, before one is replaced by a copy of the other.
//!
//! The primary gives its spare the records that the backup has run. Both members hold them, so either
//! can still use that spare. If it reproduces the result of the backup, the fault is the primary's,
//! which then asks to be replaced. No differing output has left, so either outcome keeps one history.
//!
//! A timeout makes the state of the primary permanent, so it runs only while it could end a freeze.

use std::time::Duration;

use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::peer::Acknowledgement;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::time::HostTime;

use super::Replica;
use super::advance_context::AdvanceContext;
use super::arbitration::ArbiterAccess;
use super::role::RoleState;
use super::spare::Spare;
use super::timeouts::{CRASH_TAKEOVER_TIMEOUT, DRIFT_TAKEOVER_TIMEOUT, DRIFT_VOTE_TIMEOUT};

/// The interval at which a [`VoteTimer`] reads the record. Each answer counts for at most twice this.
const READ_INTERVAL: Duration = Duration::from_millis(100);

/// The result of the backup that differs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Difference {
    /// Its output digest after this step.
    Output(Step, OutputDigest),
    /// Its memory digest after this step.
    Memory(Step, u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Pending,
    /// The primary asks to be replaced, from the end of its backoff and with this timeout.
    PrimaryDrifted(Duration),
    BackupDrifted,
}

#[derive(Debug)]
pub(super) struct DriftVote {
    difference: Difference,
    verdict: Verdict,
    /// Present while `verdict` holds output.
    timer: Option<VoteTimer>,
}

/// Measures only time in which the arbiter answers, since no member can be replaced without it.
#[derive(Debug)]
struct VoteTimer {
    elapsed: Duration,
    updated_at: HostTime,
    /// The largest backlog of the spare so far.
    backlog: Duration,
}

impl VoteTimer {
    /// Returns whether `timeout` has passed, beyond the time that a spare needs for `backlog` at half speed.
    fn has_expired<E>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        arbiter: &mut ArbiterAccess,
        timeout: Duration,
        backlog: Duration,
    ) -> bool {
        if let Some(confirmed_at) = arbiter.confirmed_at.filter(|time| *time > self.updated_at) {
            self.elapsed += (confirmed_at - self.updated_at).min(2 * READ_INTERVAL);
            self.updated_at = confirmed_at;
        }
        if context.is_due(self.updated_at + READ_INTERVAL) {
            arbiter.require_read_within(context, READ_INTERVAL);
        }
        self.backlog = self.backlog.max(backlog);
        self.elapsed >= timeout + 2 * self.backlog
    }
}

impl Difference {
    /// Returns whether `spare` has the result of `backup`, once it has reached the same step.
    fn compare_results(
        &mut self,
        backup: &Acknowledgement,
        spare: &Acknowledgement,
    ) -> Option<bool> {
        // Memory digests are chained, so a later one replaces one that the spare has passed.
        if let (Self::Memory(step, _), Some(latest)) = (*self, backup.memory_digest)
            && spare.memory_digest.is_some_and(|(spare_step, _)| spare_step > step)
        {
            *self = Self::Memory(latest.0, latest.1);
        }
        match *self {
            Self::Output(step, digest) => (spare.executed_step >= step)
                .then(|| (spare.executed_step, spare.digest) == (step, digest)),
            Self::Memory(step, digest) => {
                (spare.executed_step >= step).then(|| spare.memory_digest == Some((step, digest)))
            }
        }
    }
}

/// A spare that does not answer may only be paused, so it counts until it is forgotten.
fn can_vote(spare: &Spare) -> bool {
    spare.is_ready && spare.get_progress().is_some()
}

impl Replica {
    fn get_drift_vote(&self) -> Option<&DriftVote> {
        let RoleState::Primary(state) = &self.role else { return None };
        state.drift_vote.as_ref()
    }

    /// A decision to replace the backup overrides the vote until it is withdrawn.
    pub(super) fn get_drift_verdict(&self) -> Option<Verdict> {
        self.get_drift_vote().map(|vote| match self.stage.get_decision_time() {
            Some(_) => Verdict::BackupDrifted,
            None => vote.verdict,
        })
    }

    /// Returns whether a spare that differs from this primary may be right, and so must be kept.
    pub(super) fn is_state_disputed(&self) -> bool {
        self.get_drift_verdict().is_some_and(|verdict| verdict != Verdict::BackupDrifted)
    }

    /// Returns whether a vote needs the spare. A new one would be a copy of this primary, and agree with it.
    pub(super) fn is_spare_voting(&self) -> bool {
        self.is_state_disputed() && self.spares.spares.iter().any(can_vote)
    }

    /// Returns the step up to which a spare runs uncommitted records for a vote.
    pub(super) fn get_disputed_step(&self) -> Option<Step> {
        match self.get_drift_vote().filter(|_| self.is_state_disputed())?.difference {
            Difference::Output(step, _) => Some(step),
            Difference::Memory(..) => None,
        }
    }

    /// Opens a vote when the backup differs, and decides it.
    pub(super) fn advance_drift_vote<E>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let RoleState::Primary(state) = &mut self.role else { return };
        let Some(backup) = state.progress.get_acknowledgement() else { return };
        let has_output_drift = state.progress.drift_step.is_some();
        let difference = match state.progress.memory_drift_step.and(backup.memory_digest) {
            _ if has_output_drift => Difference::Output(backup.executed_step, backup.digest),
            Some((step, digest)) => Difference::Memory(step, digest),
            None => return,
        };
        (state.drift_vote)
            .take_if(|vote| has_output_drift && matches!(vote.difference, Difference::Memory(..)));
        let vote = state.drift_vote.get_or_insert(DriftVote {
            difference,
            verdict: Verdict::Pending,
            timer: None,
        });
        // After a preemption the replicas differ without a fault.
        if self.preempted_step.is_some() || backup.was_preempted {
            vote.verdict = Verdict::BackupDrifted;
        }
        let voter = (self.spares.spares.iter_mut().filter(|spare| can_vote(spare)))
            .min_by_key(|spare| !spare.is_responsive())
            .and_then(Spare::get_progress_mut);
        let voter_step = voter.as_ref().and_then(|progress| progress.get_executed_step());
        if vote.verdict == Verdict::Pending {
            let status = &self.execution.metadata.status;
            // A fault of one host is likelier to crash a program than to save it, so that needs no spare.
            let has_crashed =
                matches!(status.exit_status, Some(ExitStatus::Signaled(_))) && !backup.has_exited;
            let has_voter = voter.is_some();
            let is_confirmed = voter.and_then(|progress| {
                progress.request_flush();
                vote.difference.compare_results(backup, progress.get_acknowledgement()?)
            });
            vote.verdict = match is_confirmed {
                _ if has_crashed && backup.executed_step >= status.step => {
                    Verdict::PrimaryDrifted(CRASH_TAKEOVER_TIMEOUT)
                }
                Some(true) if has_crashed => Verdict::PrimaryDrifted(CRASH_TAKEOVER_TIMEOUT),
                _ if has_crashed => Verdict::Pending,
                Some(true) => Verdict::PrimaryDrifted(DRIFT_TAKEOVER_TIMEOUT),
                None if has_voter => Verdict::Pending,
                _ => Verdict::BackupDrifted,
            };
            vote.timer.take_if(|_| vote.verdict != Verdict::Pending);
        }
        let (timeout, starts_at) = match vote.verdict {
            Verdict::Pending => (DRIFT_VOTE_TIMEOUT, context.now),
            Verdict::PrimaryDrifted(timeout) => {
                (timeout, context.now.max(self.epoch_started_at + self.drift_backoff))
            }
            Verdict::BackupDrifted => return,
        };
        if !has_output_drift && state.backup.sealed_at.is_none() {
            return;
        }
        let last_step = match (vote.verdict, vote.difference) {
            (Verdict::Pending, Difference::Output(step, _)) => step,
            _ => backup.executed_step,
        };
        let backlog = (self.execution.sum_work_after(voter_step.unwrap_or(last_step)))
            .saturating_sub(self.execution.sum_work_after(last_step));
        let timer = vote.timer.get_or_insert(VoteTimer {
            elapsed: Duration::ZERO,
            updated_at: starts_at,
            // The differing step may be long only on the intact replicas.
            backlog: state.progress.get_running_duration(),
        });
        if timer.has_expired(context, &mut self.arbiter, timeout, backlog) {
            vote.verdict = Verdict::BackupDrifted;
        }
    }
}
