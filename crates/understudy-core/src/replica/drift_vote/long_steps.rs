//! A member that computes for much longer than the other. It may spin or lack CPU, but damage may also
//! have ended the step early on the other member. So it is replaced only with a third replica as evidence.

use std::time::Duration;

use understudy_protocol::ids::Step;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::time::HostTime;

use super::{Difference, Verdict};
use crate::replica::Replica;
use crate::replica::advance_context::AdvanceContext;
use crate::replica::role::RoleState;
use crate::replica::spare::Spare;
use crate::replica::timeouts::{
    COMPUTATION_TIMEOUT, COMPUTATION_VALIDITY, CONFIRMED_COMPUTATION_TIMEOUT,
    CRASH_COMPUTATION_TIMEOUT, MAX_BLOCKED_ALLOWANCE, MIN_EXCESS_CPU_TIME, MIN_PREEMPTION_LAG,
    SILENCE_TIMEOUT, STALL_TIMEOUT,
};

/// The state of a primary whose backup has long finished its running step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::replica) enum PrimaryLag {
    /// Its process computes. The backup may take over with a spare that has the same result.
    Computing,
    /// Its process is blocked, or has exceeded its timeout.
    Stalled,
}

fn get_computation_timeout(has_peer_exited: bool, is_confirmed: bool) -> Duration {
    match (has_peer_exited, is_confirmed) {
        (true, _) => CRASH_COMPUTATION_TIMEOUT,
        (false, true) => CONFIRMED_COMPUTATION_TIMEOUT,
        (false, false) => COMPUTATION_TIMEOUT,
    }
}

impl Replica {
    /// Returns the time at which the backup has stalled, unless it makes progress.
    pub(in crate::replica) fn get_backup_stall_deadline(&self) -> Option<HostTime> {
        let RoleState::Primary(state) = &self.role else { return None };
        let backup = Some(&state.progress).filter(|backup| backup.drift_step.is_none())?;
        let deadline = backup.get_stall_deadline(&self.execution, self.observing_since)?;
        // If a second backup receives no records either, the fault is here, and that backup should take over.
        if backup.get_executed_step() < state.undelivered_step
            && backup.get_acknowledgement().is_some_and(|it| it.has_gap)
        {
            return Some(deadline + SILENCE_TIMEOUT);
        }
        let has_crashed =
            matches!(self.execution.metadata.status.exit_status, Some(ExitStatus::Signaled(_)));
        // The first backup that lags is replaced by a spare, which runs the step too, and returns as a voter.
        if !has_crashed && backup.get_executed_step() >= state.overdue_step {
            return Some(deadline);
        }
        // A voter with the local result shows that the step is short, unless it may have copied damage that the backup lacks.
        if let Some(step) = self.find_shared_overdue_step()
            && self.list_voters().any(|spare| {
                spare.get_snapshot_step()
                    <= state
                        .previous_agreed_step
                        .max(state.backup_snapshot_step.unwrap_or_default())
                    && spare.get_progress().is_some_and(|it| it.has_confirmed(step))
            })
            && !has_crashed
        {
            return Some(deadline);
        }
        let last_deadline = deadline + get_computation_timeout(has_crashed, true);
        Some((backup.computing_at + STALL_TIMEOUT).clamp(deadline, last_deadline))
    }

    /// Returns whether the first backup to run a step was preempted long after this primary had finished it.
    /// It then counts as lagging, so that a spare runs that step too. A snapshot would overwrite that spare.
    pub(in crate::replica) fn was_backup_preempted_late(&self) -> bool {
        let RoleState::Primary(state) = &self.role else { return false };
        state
            .progress
            .preemption_lag
            .is_some_and(|(step, lag)| lag >= MIN_PREEMPTION_LAG && Some(step) > state.overdue_step)
            && self.preempted_step.is_none()
            && !self.is_preemption_disputed()
            && self.list_voters().any(Spare::is_responsive)
    }

    /// Returns whether the backup was preempted, or has used more CPU time in its running step than that took here.
    pub(in crate::replica) fn has_backup_exceeded_local_work(&self) -> bool {
        let answer = self.role.get_backup_progress().and_then(|it| it.get_acknowledgement());
        answer.is_some_and(|answer| {
            let local_work = (self.execution.sum_work_after(answer.executed_step))
                .saturating_sub(self.execution.sum_work_after(answer.executed_step.get_next()));
            let cpu_time = Duration::from_millis(answer.step_cpu_milliseconds.into());
            answer.was_preempted || cpu_time >= local_work + MIN_EXCESS_CPU_TIME
        })
    }

    /// Returns the last step of the previous backup, if this one holds its record too and has not run it.
    pub(in crate::replica) fn find_shared_overdue_step(&self) -> Option<Step> {
        let RoleState::Primary(state) = &self.role else { return None };
        let (step, backup) = (state.overdue_step?, state.progress.get_acknowledgement()?);
        (backup.executed_step < step
            && backup.received_offset >= self.log.find_position(step)?.offset)
            .then_some(step)
    }

    /// Returns whether a third replica has shown that the backup is damaged. Its step times are then no evidence,
    /// even once the repair has left no replaying spare.
    fn is_backup_outvoted(&self) -> bool {
        let RoleState::Primary(state) = &self.role else { return false };
        (self.preempted_step.is_some() && self.preempted_step <= state.overdue_step)
            || self.get_drift_vote().is_some_and(|vote| {
                matches!(vote.difference, Difference::Output(..))
                    && vote.verdict == Verdict::BackupDrifted
                    && vote.is_backup_contradicted
                    && !vote.is_repeated
            })
    }

    /// Returns how the local process lags behind the backup, if it does.
    pub(in crate::replica) fn measure_primary_lag<E>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Option<PrimaryLag> {
        let is_backup_outvoted = self.is_backup_outvoted();
        let RoleState::Primary(state) = &mut self.role else { return None };
        if !self.execution.is_blocked {
            state.computing_at = context.now;
        }
        let (backup, executed_step) = (&state.progress, self.execution.get_executed_step());
        let answer = backup.get_acknowledgement().filter(|it| it.executed_step > executed_step)?;
        let deadline = backup.stepped_at.max(self.observing_since) + STALL_TIMEOUT;
        let allowance = backup.get_running_duration();
        let blocked_deadline = (deadline + allowance.min(MAX_BLOCKED_ALLOWANCE))
            .max(state.computing_at + COMPUTATION_VALIDITY);
        // The backup has given the step to a spare at the first request.
        let end_offset = self.log.find_position(answer.executed_step)?.offset;
        let is_computing = |spare: &Spare| {
            let spare_answer = spare.get_progress().and_then(|it| it.get_acknowledgement());
            spare.is_responsive()
                && spare_answer.is_some_and(|it| {
                    it.received_offset >= end_offset && it.executed_step < answer.executed_step
                })
        };
        if context.is_due(deadline + allowance + STALL_TIMEOUT)
            && self.spares.spares.iter().any(is_computing)
        {
            state.overdue_step = Some(answer.executed_step);
            state.was_previous_backup_starved = false;
        }
        let is_confirmed = is_backup_outvoted || Some(executed_step) < state.overdue_step;
        let last_deadline =
            deadline + allowance + get_computation_timeout(answer.has_exited, is_confirmed);
        if context.is_due(blocked_deadline.min(last_deadline)) {
            return Some(PrimaryLag::Stalled);
        }
        if is_backup_outvoted || !context.is_due(deadline + allowance) {
            return None;
        }
        state.overrun_detector.lagging_step = answer.executed_step;
        // No third replica can show how long the step is, and a loop or a lack of CPU here is the likelier cause.
        let should_wait = answer.has_exited || self.spares.spares.iter().any(Spare::is_replaying);
        Some(if should_wait { PrimaryLag::Computing } else { PrimaryLag::Stalled })
    }

    /// Returns whether `spare` has run the steps of this backup in time, and with the same result.
    pub(in crate::replica) fn is_confirming_spare(&self, spare: &Spare) -> bool {
        let step = self.execution.get_executed_step();
        !spare.has_lagged_with_primary
            && spare.get_progress().is_some_and(|it| it.has_confirmed(step) && !it.has_drifted())
    }

    /// Returns the step after which a spare that differs from this replica may be right, and so must be kept.
    pub(in crate::replica) fn get_undisputed_step(&self) -> Step {
        match self.role.get_backup_progress() {
            _ if self.is_state_disputed() => Step(0),
            _ if self.has_vote_winner() => self.execution.metadata.committed_step,
            // A former backup can be ahead of the current one.
            Some(backup)
                if backup.drift_step.is_none() && self.stage.get_decision_time().is_none() =>
            {
                backup.verified_step
            }
            _ => Step(u64::MAX),
        }
    }
}
