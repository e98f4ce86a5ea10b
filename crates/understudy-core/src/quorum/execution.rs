//! The calls of a [`Node`] that concern records, the process, its output and its snapshots.

use understudy_protocol::ids::Step;
use understudy_protocol::time::HostTime;

use super::environment::CopyRequest;
use super::node::{Node, Role};
use super::process::StepResult;
use super::snapshot::Snapshot;
use super::timers::Timer;
use crate::authority::{CommittedStep, SendLease};

impl Node {
    /// Returns whether this is a primary whose process has run the whole log, and that may extend it.
    pub fn can_append_record(&self) -> bool {
        self.get_primary().is_some_and(|primary| primary.can_append_record(&self.state))
    }

    /// Appends the record of the next step. If it `is_urgent`, the backup runs it at the same time.
    ///
    /// # Panics
    /// Unless [`Self::can_append_record`] is true.
    pub fn append_record(&mut self, record: &[u8], is_urgent: bool) {
        let Role::Primary(primary) = &mut self.role else { panic!("only a primary appends") };
        primary.append_record(&mut self.state, record, is_urgent);
    }

    /// Returns the next record for the process, if it may run now.
    pub fn peek_record(&self) -> Option<&[u8]> {
        let step = self.state.process.as_ref()?.submitted_step.get_next();
        let limit = match &self.role {
            Role::Primary(_) => Step(u64::MAX),
            Role::Follower(follower) => follower.get_execution_limit(),
            // Adoption may drop any later record.
            Role::Claimant(_) => self.state.released?.entry.step,
            Role::Completed(_) => return None,
        };
        (step <= limit).then(|| self.state.log.find_record(step))?
    }

    /// Notes that the process has been given the result of [`Self::peek_record`].
    pub fn record_submission(&mut self) {
        debug_assert!(self.peek_record().is_some());
        let process = self.state.process.as_mut().expect("only a process is given records");
        process.submitted_step = process.submitted_step.get_next();
    }

    /// Handles the result of the oldest running step. It is ignored if the process is discarded.
    ///
    /// # Panics
    /// If no step runs.
    pub fn handle_step_result(&mut self, now: HostTime, result: &StepResult) {
        let Some(process) = &mut self.state.process else { return };
        process.record_result(result);
        if let Role::Primary(primary) = &mut self.role {
            primary.record_step_result(now, &mut self.state, result);
            self.state.timers.stop_timer(Timer::LateStep);
        }
    }

    /// Returns whether the process is usable. If not, it has failed or has run a record that a later
    /// primary has dropped. The replica then stores the log until it loads a snapshot.
    pub fn has_process(&self) -> bool {
        self.state.process.is_some()
    }

    /// Notes that the process has failed, or that a transfer has begun to overwrite it.
    pub fn discard_process(&mut self) {
        self.state.process = None;
    }

    /// Returns the latest step that is released, and that the local process has reproduced.
    pub fn get_released_step(&self) -> CommittedStep {
        CommittedStep(self.state.released_step)
    }

    /// Returns the permission to send released output to players, if this primary has it at `now`.
    pub fn get_send_lease(&self, now: HostTime) -> Option<SendLease> {
        let expires_at = self.get_primary()?.find_lease_expiry(now, &self.state)?;
        (now < expires_at).then_some(SendLease { epoch: self.state.get_epoch(), expires_at })
    }

    /// Returns whether each record should hash a slice of memory, since a copy awaits certification.
    pub fn needs_memory_scan(&self) -> bool {
        self.get_primary().is_some_and(|primary| primary.needs_memory_scan(&self.state))
    }

    /// Returns the copy that the driver should make. It cancels any transfer with another `id`.
    pub fn get_copy_request(&self) -> Option<&CopyRequest> {
        self.get_primary()?.get_copy_request()
    }

    /// Returns the state that accompanies the snapshot of the process for request `id`, once. It is
    /// `None` while a step runs or the state is disputed.
    pub fn create_snapshot(&mut self, id: u64) -> Option<Snapshot> {
        let Role::Primary(primary) = &mut self.role else { return None };
        primary.create_snapshot(&self.state, id)
    }

    /// Handles the end of the transfer for request `id`. It `is_delivered` if the target has loaded it.
    pub fn finish_copy(&mut self, now: HostTime, id: u64, is_delivered: bool) {
        if let Role::Primary(primary) = &mut self.role {
            primary.finish_copy(now, id, is_delivered);
        }
    }
}
