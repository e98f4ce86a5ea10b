//! The calls of a [`Node`] that concern records, the process, its output and its snapshots.

use std::time::Duration;

use understudy_protocol::ids::{ReplicaId, Step};
use understudy_protocol::replication::{Departure, DigestEntry};
use understudy_protocol::time::HostTime;

use super::environment::CopyRequest;
use super::node::{Node, Role};
use super::primary::Primary;
use super::process::StepResult;
use super::snapshot::Snapshot;
use super::timers::Timer;
use crate::authority::{CommittedStep, SendLease};

impl Node {
    /// Returns whether this is a primary whose process has run the whole log, and that may extend it.
    pub fn can_append_record(&self) -> bool {
        self.get_primary().is_some_and(|primary| primary.can_append_record(&self.state))
    }

    /// Returns whether this is a primary that appends no record until it has released some of its log.
    pub fn is_log_full(&self) -> bool {
        self.get_primary().is_some() && Primary::is_log_full(&self.state)
    }

    /// Appends the record of the next step. If it `is_urgent`, the backup runs it at the same time.
    ///
    /// # Panics
    /// Unless [`Self::can_append_record`] is true.
    pub fn append_record(&mut self, record: &[u8], is_urgent: bool) {
        let Role::Primary(primary) = &mut self.role else { panic!("only a primary appends") };
        primary.append_record(&mut self.state, record, is_urgent);
    }

    /// Like [`Self::append_record`], for a record that refers to a file of the local host.
    pub fn append_file_record(&mut self, record: &[u8]) {
        let Role::Primary(primary) = &mut self.role else { panic!("only a primary appends") };
        primary.append_file_record(&mut self.state, record);
    }

    /// Returns the first record whose file the driver must fetch from another member, with or without a process.
    pub fn peek_missing_file(&self) -> Option<&[u8]> {
        self.state.log.find_record(self.state.log.find_missing_file()?.step.get_next())
    }

    /// Notes that the local host has the file for the result of [`Self::peek_missing_file`].
    pub fn record_file(&mut self) {
        self.state.log.record_files(self.state.log.get_stored_end().step.get_next());
        if let Role::Follower(follower) = &mut self.role {
            follower.record_file();
        }
    }

    /// Returns the next record for the process, if it may run now.
    pub fn peek_record(&self) -> Option<&[u8]> {
        let step = self.state.process.as_ref()?.submitted_step.get_next();
        let limit = match &self.role {
            Role::Primary(_) => Step(u64::MAX),
            Role::Follower(follower) => follower.get_execution_limit(),
            // Adoption may drop any later record.
            Role::Claimant(_) => self.state.released?.entry.step,
            Role::Completed(_) => self.state.final_step,
        };
        (step <= limit.min(self.state.log.get_stored_end().step))
            .then(|| self.state.log.find_record(step))?
    }

    /// Returns the smoothed round trip to the backup, if this is a primary that has one.
    pub fn get_backup_round_trip(&self) -> Option<Duration> {
        self.get_primary()?.get_backup_round_trip()
    }

    /// Sets whether the backup of this primary keeps its role while it is only occasionally late, for this epoch.
    pub fn set_backup_retention(&mut self, is_enabled: bool) {
        if let Role::Primary(primary) = &mut self.role {
            primary.set_backup_retention(is_enabled);
        }
    }

    /// Makes each batch of a lazy follower due as soon as its steps are released, or withdraws that.
    pub fn set_execution_request(&mut self, is_requested: bool) {
        self.state.is_execution_requested = is_requested;
    }

    /// Returns whether a commit, a vote, a takeover or the driver may wait for the records that the process can run.
    pub fn is_execution_awaited(&self) -> bool {
        let Role::Follower(follower) = &self.role else { return true };
        follower.is_execution_awaited() || self.state.is_execution_requested
    }

    /// Returns whether this is a follower whose next acknowledgement waits for a step of its process.
    pub fn is_awaiting_step(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.is_awaiting_step(&self.state))
    }

    /// Returns whether this is the backup, and the driver may leave the results of its process unread until
    /// it has another reason to call this node.
    pub fn is_running_ahead(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.is_running_ahead())
            && self.peek_record().is_none()
    }

    /// Returns whether the appends and acknowledgements since the latest `send_messages` need no decision
    /// before the next input or deadline: a commit waits for a further answer, or an answer for a running step.
    pub fn can_postpone_update(&self, now: HostTime) -> bool {
        match &self.role {
            Role::Primary(primary) => primary.is_awaiting_commit(now, &self.state),
            Role::Follower(follower) => {
                follower.is_awaiting_step(&self.state)
                    && follower.get_suspicion_time().is_none()
                    && self.state.process.as_ref().is_some_and(|process| {
                        process.submitted_step >= follower.get_execution_limit()
                    })
                    && self.state.log.find_missing_file().is_none()
            }
            Role::Claimant(_) | Role::Completed(_) => false,
        }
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
    /// primary has replaced. The replica then stores the log until it loads a snapshot.
    pub fn has_process(&self) -> bool {
        self.state.process.is_some()
    }

    /// Returns whether this is a primary whose log may discard the process of another member. `is_process_blocked`
    /// of the host report must then cover an idle process too.
    pub fn is_process_contested(&self) -> bool {
        self.get_primary().is_some_and(Primary::is_process_contested)
    }

    /// Returns whether the driver should append a record at once, even if it holds output, to show that the process works.
    pub fn needs_probe_step(&self) -> bool {
        self.get_primary().is_some_and(|primary| primary.needs_probe_step(&self.state))
    }

    /// Returns whether the process is usable, and is an independent execution of the log.
    pub fn has_certified_process(&self) -> bool {
        self.state
            .process
            .as_ref()
            .is_some_and(|it| it.certification_position.is_none() && !it.is_ahead_of_log())
    }

    /// Returns whether the process has run a released step with another result than players have seen.
    pub fn contradicts_released_output(&self) -> bool {
        (self.state.process.as_ref().zip(self.state.released)).is_some_and(|(process, released)| {
            process.find_digest(released.entry.step).is_some_and(|it| it != released.entry.digest)
        })
    }

    /// Returns the step of the last digest entry in the local log. It covers all released steps that the log has.
    pub fn find_last_digest_step(&self) -> Option<Step> {
        Some(self.state.log.find_last_digest(|_| true)?.entry.step)
    }

    /// Returns whether the local log has a digest entry that is not retracted and satisfies `predicate`.
    pub fn has_digest_entry(&self, predicate: impl Fn(&DigestEntry) -> bool) -> bool {
        self.state.log.find_last_digest(|digest| predicate(&digest.entry)).is_some()
    }

    /// Lets the process of this completed replica run the stored records up to `step`.
    pub fn set_final_step(&mut self, step: Step) {
        self.state.final_step = step;
    }

    /// Notes that the process has failed, or that a transfer has begun to overwrite it.
    pub fn discard_process(&mut self) {
        self.state.discard_process();
    }

    /// Returns the latest step that is released, and that the local process has reproduced.
    pub fn get_released_step(&self) -> CommittedStep {
        CommittedStep(self.state.released_step)
    }

    /// Returns whether the exit of the program is released, and the latest local process has reproduced it.
    pub fn is_exit_released(&self) -> bool {
        self.state.find_released_exit().is_some()
    }

    /// Returns whether this is a primary whose working followers have all run the released steps.
    pub fn have_followers_caught_up(&self) -> bool {
        self.get_primary().is_some_and(|it| it.have_followers_run(self.state.released_step))
    }

    /// Returns the permission to send released output to players, if this primary has it at `now`.
    pub fn get_send_lease(&self, now: HostTime) -> Option<SendLease> {
        let expires_at = self.get_primary()?.find_lease_expiry(now, &self.state)?;
        (now < expires_at).then_some(SendLease { epoch: self.state.get_epoch(), expires_at })
    }

    /// Returns whether each record should hash a slice of memory, for the certification of a copy or a hand-over.
    pub fn needs_memory_scan(&self) -> bool {
        self.get_primary().is_some_and(|primary| {
            primary.needs_memory_scan(&self.state) || primary.needs_departure_scan(&self.state)
        })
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

    /// Ends request `id`, whose snapshot will not be loaded, through no fault of a follower. The next may follow at once.
    pub fn cancel_copy(&mut self, id: u64) {
        if let Role::Primary(primary) = &mut self.role {
            primary.cancel_copy(id);
        }
    }

    /// Makes a primary treat the follower `replica` as if it had asked for `departure`, unless it has
    /// another. Like such a request, it lapses unless it is repeated.
    pub fn request_replacement(
        &mut self,
        now: HostTime,
        replica: ReplicaId,
        departure: &Departure,
    ) {
        if let Role::Primary(primary) = &mut self.role {
            primary.request_replacement(now, replica, departure);
        }
    }

    /// Returns whether this is a primary whose members all work and stay, and that has no learner.
    pub fn are_members_stable(&self) -> bool {
        self.get_primary().is_some_and(Primary::are_members_stable)
    }

    /// Ends request `id`, whose target has no room for a further process.
    pub fn record_copy_refusal(&mut self, now: HostTime, id: u64) {
        if let Role::Primary(primary) = &mut self.role {
            primary.record_refusal(now, id);
        }
    }

    /// Like [`Self::are_members_stable`], but ignores learners on failed hosts. Those stay for 15 s, in which
    /// crowded members would risk the match.
    pub fn can_move_member(&self) -> bool {
        self.get_primary().is_some_and(Primary::can_move_member)
    }

    /// Handles the end of the transfer for request `id`. It `is_delivered` if the target has loaded it.
    pub fn finish_copy(&mut self, now: HostTime, id: u64, is_delivered: bool) {
        if let Role::Primary(primary) = &mut self.role {
            primary.finish_copy(now, id, is_delivered);
        }
    }
}
