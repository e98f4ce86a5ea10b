//! A primary whose program computes on where that of its backup has blocked.
//!
//! The runtime interrupts such a computation, so its steps end although it may be an endless loop. Unless a
//! spare contradicts the backup, the primary therefore wins a vote only once the computation has finished.

use understudy_protocol::ids::Step;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::time::HostTime;

use super::{DriftVote, Verdict};
use crate::replica::Replica;
use crate::replica::advance_context::AdvanceContext;
use crate::replica::execution::StepSummary;
use crate::replica::role::RoleState;
use crate::replica::spare::Spare;
use crate::replica::timeouts::{
    COMPUTATION_TIMEOUT, DRIFT_TAKEOVER_TIMEOUT, FIRST_DRIFT_VOTE_TIMEOUT,
};

/// Compares where the programs of the members block.
#[derive(Debug, Default)]
pub(in crate::replica) struct OverrunDetector {
    /// The latest local step that was not interrupted, or had output for players.
    finished_step: Step,
    /// The first later step that the backup has reported as not interrupted, and the time of that report.
    overrun_start: Option<(Step, HostTime)>,
    /// The latest step that the backup had finished long before the local process.
    pub(super) lagging_step: Step,
    /// The last step of the previous backup, if this one has exceeded the local time for it too.
    skipped_step: Option<Step>,
    /// Whether the first local preemption was in such a step, which no third replica had shown to be long.
    is_preemption_unconfirmed: bool,
}

impl Replica {
    /// Notes how the latest step of a primary has ended. `preempted_step` does not include it yet.
    pub(in crate::replica) fn record_step_end(&mut self, summary: &StepSummary) {
        let RoleState::Primary(state) = &mut self.role else { return };
        let (status, detector) = (&self.execution.metadata.status, &mut state.overrun_detector);
        if !status.was_interrupted || summary.has_player_output {
            detector.finished_step = status.step;
            detector.overrun_start = None;
        }
        if status.was_preempted && self.preempted_step.is_none() {
            detector.is_preemption_unconfirmed =
                status.step <= detector.lagging_step && state.overdue_step < Some(status.step);
        }
    }

    pub(super) fn detect_overrun(&mut self, now: HostTime) {
        let overdue_step = self.find_shared_overdue_step();
        let RoleState::Primary(state) = &mut self.role else { return };
        if overdue_step.is_some()
            && !state.was_previous_backup_starved
            && (state.progress.get_stall_deadline(&self.execution, self.observing_since))
                .is_some_and(|deadline| deadline <= state.progress.computing_at)
        {
            state.overrun_detector.skipped_step = overdue_step;
        }
        if let Some(backup) = state.progress.get_acknowledgement()
            && !backup.was_interrupted
            && backup.executed_step > state.overrun_detector.finished_step
        {
            state.overrun_detector.overrun_start.get_or_insert((backup.executed_step, now));
        }
    }

    /// Returns since when the local program has computed beyond a step that the backup has finished.
    fn find_overrun_start(&self) -> Option<HostTime> {
        let RoleState::Primary(state) = &self.role else { return None };
        let (step, started_at) = state.overrun_detector.overrun_start?;
        let backup = state.progress.get_acknowledgement()?;
        (step <= self.execution.get_executed_step() && !backup.has_exited).then_some(started_at)
    }

    /// Returns whether this primary runs further steps although its output is held, since a vote depends on
    /// whether its computation ends.
    pub(in crate::replica) fn should_continue_overrun(&self) -> bool {
        self.get_drift_verdict() == Some(Verdict::Pending) && self.find_overrun_start().is_some()
    }

    /// Returns whether one member was preempted in a step that was short on the other, and the fault may be
    /// this primary's: it alone was preempted, or it alone has finished that step.
    pub(in crate::replica) fn is_preemption_disputed(&self) -> bool {
        let RoleState::Primary(state) = &self.role else { return false };
        let detector = &state.overrun_detector;
        let has_crashed =
            matches!(self.execution.metadata.status.exit_status, Some(ExitStatus::Signaled(_)));
        state.progress.get_acknowledgement().is_some_and(|backup| match backup.was_preempted {
            _ if backup.has_exited => false,
            false => detector.is_preemption_unconfirmed,
            true => {
                self.preempted_step.is_none()
                    && state.progress.drift_step.is_some_and(|step| {
                        (has_crashed || Some(step) <= state.overdue_step)
                            && !self
                                .list_voters()
                                .filter_map(Spare::get_progress)
                                .any(|it| it.has_confirmed(step))
                    })
            }
        })
    }

    /// Returns whether the output differs in a step that was long on two backups in turn, and short here.
    fn has_skipped_long_step(&self) -> bool {
        let RoleState::Primary(state) = &self.role else { return false };
        state
            .progress
            .drift_step
            .is_some_and(|step| Some(step) <= state.overrun_detector.skipped_step)
    }

    /// Returns whether the preemption of a spare contradicts the backup. It shows only that the step is long.
    pub(super) fn is_long_step_disputed(&self) -> bool {
        let RoleState::Primary(state) = &self.role else { return false };
        self.preempted_step.is_some()
            || self.find_overrun_start().is_some()
            || state
                .progress
                .drift_step
                .is_some_and(|step| step <= state.overrun_detector.lagging_step)
    }

    /// Returns the verdict of a `vote` that has ended without a spare that confirms the backup.
    pub(super) fn decide_unconfirmed_vote<E>(
        &self,
        context: &mut AdvanceContext<'_, E>,
        vote: &DriftVote,
    ) -> Verdict {
        let timeout = if vote.is_repeated { COMPUTATION_TIMEOUT } else { FIRST_DRIFT_VOTE_TIMEOUT };
        let takeover = Verdict::PrimaryDrifted(DRIFT_TAKEOVER_TIMEOUT);
        match self.find_overrun_start() {
            _ if vote.is_contradiction_independent => Verdict::BackupDrifted,
            _ if self.is_preemption_disputed() && vote.is_backup_contradicted => {
                Verdict::BackupDrifted
            }
            // Other threads run after a preemption, so later steps do not show whether the computation ends.
            _ if self.is_preemption_disputed() => takeover,
            Some(started_at) if context.is_due(started_at + timeout) => takeover,
            Some(_) => Verdict::Pending,
            // The previous backup cannot vote if it was preempted, or has failed.
            None if self.has_skipped_long_step() && !vote.is_repeated => takeover,
            None => Verdict::BackupDrifted,
        }
    }
}
