//! Members whose process has been given other records than the log has. The log discards such a process, which may be
//! the last, so a primary sends it only once its own process has shown that it can continue.

use understudy_protocol::ids::Step;
use understudy_protocol::time::HostTime;

use super::Primary;
use super::progress::{Condition, Progress, Stream};
use crate::quorum::environment::Environment;
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{LATE_STEP_TIMEOUT, Timer};

impl Primary {
    /// Returns the last step of the common prefix of both logs, if the process of `member` has been given later records.
    fn find_divergence(&self, state: &ReplicaState, member: &Progress) -> Option<Step> {
        let step = match member.stream {
            Stream::Probing(Some(base)) => state.log.find_boundary(base.offset).step,
            // Only a further record discards a process that is ahead of the log.
            Stream::Replicating if member.is_ahead_of_log() => {
                Some(state.log.find_boundary(member.acknowledged_offset).step)
                    .filter(|step| *step < state.log.get_end().step)?
            }
            _ => return None,
        };
        let process = member.execution?.process?;
        (self.quorum.current.contains(member.get_id())
            && member.condition != Condition::Gone
            && process.step.0.saturating_add(process.running_step_count.into()) > step.0)
            .then_some(step)
    }

    /// Returns whether the log would discard the process of `member`, and leave so few that all may have failed.
    fn has_conflict(&self, state: &ReplicaState, member: &Progress) -> bool {
        self.find_divergence(state, member).is_some_and(|step| state.log.get_end().step > step)
            && self.list_members().filter(|it| it.is_log_matched() && self.can_verify(it)).count()
                < 2
    }

    /// Returns whether the process of `member` conflicts with the log, and the local one has finished no step since.
    pub(super) fn awaits_probe_step(&self, state: &ReplicaState, member: &Progress) -> bool {
        let executed_step = state.process.as_ref().map(|process| process.get_executed_step());
        self.has_conflict(state, member)
            && self.probe_step.is_none_or(|step| Some(step) > executed_step)
    }

    /// Starts or ends the wait for a step that shows that the local process works.
    pub(super) fn update_probe_step(&mut self, state: &ReplicaState) {
        let has_conflict = self.followers.iter().any(|it| self.has_conflict(state, it));
        self.probe_step = (state.process.as_ref().filter(|_| has_conflict))
            .map(|process| self.probe_step.unwrap_or(process.get_executed_step().get_next()));
    }

    /// Returns the probe step and the time of its start, if the local process runs it.
    pub fn find_running_probe(&self, state: &ReplicaState) -> Option<(Step, HostTime)> {
        let process = state.process.as_ref().filter(|process| !process.is_idle())?;
        let late_at = state.timers.get_deadline(Timer::LateStep)?;
        let started_at = HostTime(late_at.0.saturating_sub(LATE_STEP_TIMEOUT.as_nanos() as u64));
        self.probe_step.filter(|step| *step > process.get_executed_step()).zip(Some(started_at))
    }

    pub fn needs_probe_step(&self, state: &ReplicaState) -> bool {
        self.probe_step > Some(state.log.get_end().step)
    }

    /// Returns whether the process of a member conflicts with the local one, or may do so unknown to this primary.
    pub fn is_process_contested(&self) -> bool {
        self.probe_step.is_some()
            || (self.are_all_members_silent() && self.list_members().next().is_some())
    }

    /// Notes whether a contested process has stalled.
    pub(super) fn observe_stall(
        &self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &impl Environment,
    ) {
        if !self.is_process_contested() {
            return;
        }
        // An idle process may wait for a file before the probe step. No step runs during a snapshot.
        let is_step_due = self.needs_probe_step(state)
            && self.can_append_record(state)
            && self.copies.get_snapshot_offset().is_none();
        if let Some(process) = &mut state.process {
            let is_awaited = self.probe_step > Some(process.get_executed_step())
                || state.timers.has_expired(Timer::LateStep, now);
            process.is_stalled = (is_awaited && !process.is_idle())
                || is_step_due
                || environment.get_host_report().is_process_blocked;
        }
    }

    /// Returns whether the log could discard the process of `member`, while this primary has no working one.
    /// The member then gets no log.
    pub(super) fn endangers_process(&self, state: &ReplicaState, member: &Progress) -> bool {
        match &state.process {
            None => self.find_divergence(state, member).is_some(),
            Some(process) => process.is_stalled && self.has_conflict(state, member),
        }
    }
}
