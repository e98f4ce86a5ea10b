//! Output commit: serves the players while this replica is the primary, with what the node has released.

use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::Environment;
use super::{Replica, Role};
use crate::authority::CommittedStep;
use crate::quorum::Activity;

impl Replica {
    /// Makes the sessions and the clock active on a primary whose process has run the adopted log, and
    /// on no other replica.
    pub(super) fn update_activation(&mut self, now: HostTime) {
        let epoch = self.get_configuration().epoch;
        let is_primary = self.get_role() == Role::Primary
            && self.has_process()
            && self.node.get_completion().is_none()
            && self.get_activity() != Activity::Sealing;
        match self.active_epoch {
            Some(_) if !is_primary => {
                self.active_epoch = None;
                self.sessions.enter_standby();
                self.sequencer.signals = Default::default();
                self.sequencer.sdk_update = Default::default();
                self.ending.stop_delivery();
            }
            // The arbiter has lost the record, and this primary has started a new generation.
            Some(active_epoch) if active_epoch != epoch => self.activate_epoch(now),
            None if is_primary && self.get_executed_step() == self.node.get_last_step() => {
                self.clock = self.replay.take_clock(now, self.execution.metadata.header);
                self.sequencer.postpone_memory_digest(now);
                self.activate_epoch(now);
            }
            _ => {}
        }
    }

    pub(super) fn activate_epoch(&mut self, now: HostTime) {
        let epoch = self.get_configuration().epoch;
        self.active_epoch = Some(epoch);
        self.sessions.activate_epoch(now, epoch);
        self.sessions.commit_step(CommittedStep(self.get_committed_step()));
    }

    /// Advances the committed step.
    pub(super) fn commit_steps<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        // An earlier process may have reproduced steps that follow the snapshot of this one.
        let step = self.node.get_released_step().get_step().min(self.get_executed_step());
        if step > self.get_committed_step() && self.has_process() {
            self.execution.commit_step(step, context.environment);
            self.committed_at = context.now;
            if self.active_epoch.is_some() {
                self.sessions.commit_step(CommittedStep(step));
            }
        }
    }

    /// Sends committed output to the players, or asks for the lease that it waits for.
    pub(super) fn release_output<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let now = context.now;
        if self.sessions.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            self.sessions.handle_timeout(now);
        }
        self.observe_protection(context);
        let Some(lease) = self.node.get_send_lease(now) else {
            if self.sessions.needs_lease() || self.reporter.has_unfinished_reports() {
                self.node.request_lease(now);
            }
            return;
        };
        let timer = self.execution.metadata.status.next_timer.filter(|_| self.execution.is_idle());
        let tick_at = timer.map(|timer| self.clock.get_due_time(timer));
        let input_deadline = tick_at.filter(|&tick_at| self.can_defer_packets(now, tick_at));
        self.sessions.set_input_deadline(input_deadline);
        self.sessions.transmit_packets(now, &lease, context.environment);
        self.finish_reports(context);
    }
}
