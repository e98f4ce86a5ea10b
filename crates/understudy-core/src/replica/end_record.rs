//! The record of the end of a match, and what each replica does once that is stored.

use std::time::Duration;

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::{MatchEnd, MatchOutcome};
use understudy_protocol::replication::{Notice, RecordState};
use understudy_protocol::time::WallTime;

use super::advance_context::AdvanceContext;
use super::environment::{ArtifactKind, Completion, Environment};
use super::{Replica, Role};
use crate::quorum::{self, Activity, End, get_seal_size};

/// How a match ends that is stopped before its program has ended.
const STOP_REASON: &str = "the match was stopped while it was frozen";

/// The number of characters of the failure of a process that enter the record.
const MAX_FAILURE_LENGTH: usize = 500;

/// How long a member other than the final replica runs its log after a stop, to confirm the files.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

fn create_stop_outcome() -> MatchOutcome {
    MatchOutcome::Ended(ExitStatus::Aborted(STOP_REASON.into()))
}

impl Replica {
    /// Returns the details of `end`, which this replica claims.
    pub(super) fn describe_end(&self, end: End, ended_at: WallTime) -> MatchEnd {
        let final_replica = match end {
            End::Exit(_) | End::Loss => None,
            End::Stop(_) => Some(self.get_id()),
            End::ForcedStop => Some(self.find_latest_replica()),
        };
        let metadata = &self.execution.metadata;
        let has_listened = !self.descriptor.destinations.is_empty() && self.has_listened();
        let (outcome, last_step) = match end {
            End::Loss => {
                let loss = MatchEnd::new(MatchOutcome::Lost, ended_at);
                return MatchEnd { loss_reason: Some(self.describe_loss()), has_listened, ..loss };
            }
            End::Exit(step) => {
                let status = metadata.status.exit_status.clone();
                (MatchOutcome::Ended(status.expect("the process has reproduced the exit")), step)
            }
            // No history can follow a recorded end, so the claim commits the steps that have run. The
            // process could not undo their writes.
            End::Stop(step) => {
                // Players may have been sent an exit that is binding.
                let status = metadata.status.exit_status.clone();
                let status = status.filter(|_| self.node.is_step_binding(step));
                (status.map_or_else(create_stop_outcome, MatchOutcome::Ended), step)
            }
            End::ForcedStop => (create_stop_outcome(), metadata.committed_step),
        };
        let is_latest_step = last_step == metadata.status.step;
        let mut lengths = match is_latest_step {
            true => metadata.artifacts.get_executed_lengths(),
            false => metadata.artifacts.get_committed_lengths(),
        };
        // Only an exit has added the tail of a long output. The claim may lose, so the metadata stay.
        let mut console_tail = Vec::new();
        if !(is_latest_step && metadata.status.exit_status.is_some()) {
            metadata.console_quota.write_tail(last_step, &mut console_tail);
        }
        lengths[ArtifactKind::Console as usize] += console_tail.len() as u64;
        MatchEnd {
            artifact_lengths: Some(lengths),
            latest_signal: metadata.signals.get_latest_id().filter(|_| is_latest_step),
            final_replica,
            final_state: matches!(end, End::Stop(_)).then_some((last_step, metadata.digest)),
            has_listened,
            crash: metadata.crash.clone().filter(|_| is_latest_step),
            ..MatchEnd::new(outcome, ended_at)
        }
    }

    /// Returns the member whose process has most probably run all released steps. The results of a forced
    /// stop are its results, so they wait for its host if that is absent.
    fn find_latest_replica(&self) -> ReplicaId {
        let members = self.list_members();
        let is_primary = self.get_role() == Role::Primary;
        // The log of a member that is a seal quorum by itself has every released step.
        let has_released_steps = (is_primary && self.get_activity() != Activity::Sealing)
            || (get_seal_size(members.len()) == 1
                && self.execution.submitted_step >= self.node.get_last_step());
        match (has_released_steps && self.has_process(), is_primary) {
            (true, _) => self.get_id(),
            // A takeover puts the former primary last.
            (false, true) => members[members.len() - 1].replica,
            (false, false) => members[0].replica,
        }
    }

    /// Returns whether the files that this completed replica has exported are those of the end.
    pub fn has_final_files(&self) -> bool {
        match self.get_record().filter(|record| record.end.is_some()) {
            Some(record) => record.has_final_files(self.get_id()),
            None => self.get_configuration().state == RecordState::Ended,
        }
    }

    fn describe_loss(&self) -> String {
        let host = &self.node.get_identity().host.name;
        let other_hosts: Vec<_> = (self.list_members().iter())
            .filter(|member| member.replica != self.get_id())
            .map(|member| member.host.name.as_str())
            .collect();
        let local_state = match &self.process_failure {
            Some(failure) => {
                format!("the process on host {host} failed: {failure:.MAX_FAILURE_LENGTH$}")
            }
            None => {
                format!("the replica on host {host} may lack output that players have received")
            }
        };
        format!(
            "the other replicas ({}) are gone or cannot continue, and {local_state}",
            other_hosts.join(", ")
        )
    }

    /// Completes this replica after its node. A member first needs the record of an end, unless it has
    /// reproduced the released exit, which no end can change.
    pub(super) fn complete_replica<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        self.update_activation(context.now);
        if !std::mem::replace(&mut self.ending.has_informed_members, true) {
            self.send_node_messages(context);
        }
        let is_ended = self.get_configuration().state == RecordState::Ended;
        if self.node.get_completion() == Some(quorum::Completion::Retired)
            || (is_ended && self.get_role() == Role::Learner)
        {
            self.completion = Some(Completion::Retired);
        } else if is_ended && !self.arbiter.has_read_end && !self.node.is_exit_released() {
            self.request_end_record(context);
        } else if self.run_final_steps(context) {
            // A stopped process may never finish them, and then ends with the removal of the match.
            self.request_end_record(context);
        } else {
            self.commit_steps(context);
            self.save_results(context.environment);
            if is_ended && self.find_end().is_none() {
                self.derive_exit_record(context.environment.get_wall_time());
            }
            self.completion = Some(Completion::MatchOver);
        }
    }

    /// Describes the released exit as the claimant of the end has, so that this host too can restore the
    /// record after a data loss of the arbiter.
    fn derive_exit_record(&mut self, ended_at: WallTime) {
        let status = &self.execution.metadata.status;
        if self.node.is_exit_released() && status.exit_status.is_some() {
            self.set_end(self.describe_end(End::Exit(status.step), ended_at));
        }
    }

    fn find_end(&self) -> Option<&MatchEnd> {
        self.get_record()?.end.as_ref()
    }

    /// Returns whether the recorded end is a stop that names this replica. A process that contradicts
    /// released output supplies no results, as if it had failed.
    fn is_final_replica(&self) -> bool {
        self.find_end().is_some_and(|end| end.final_replica == Some(self.get_id()))
            && !self.node.contradicts_released_output()
    }

    /// Brings the process to the step of a recorded stop, and returns whether it is still running.
    ///
    /// A forced stop names no step. Its final replica may be a follower or a claimant that has not run all
    /// released steps, so it runs up to its last digest entry. It always finishes the steps that it has begun.
    fn run_final_steps<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) -> bool {
        let is_final_replica = self.is_final_replica();
        let step = match self.find_end().and_then(|end| end.final_state) {
            Some((step, _)) => step,
            None if is_final_replica => self.node.find_last_digest_step().unwrap_or_default(),
            None => return false,
        };
        self.node.set_final_step(step);
        self.end_transfers(context.environment);
        if let Err(error) = self.replay_records(context) {
            self.fail_process(format!("invalid log record: {error}"));
        }
        if !self.has_process() || !(self.is_running_step() || self.node.peek_record().is_some()) {
            return false;
        }
        if is_final_replica {
            // The files will have the writes of the running steps, so the output must have theirs.
            let metadata = &mut self.execution.metadata;
            metadata.artifacts.release_bytes(metadata.status.step, context.environment);
            return true;
        }
        let started_at = *self.ending.confirmation_started_at.get_or_insert(context.now);
        !context.is_due(started_at + CONFIRMATION_TIMEOUT)
    }

    /// Returns whether the recorded end is a stop, and the results of this replica are those of its step.
    fn has_stopped_state(&self) -> bool {
        let metadata = &self.execution.metadata;
        let state = Some((metadata.status.step, metadata.digest));
        self.is_final_replica()
            || (self.has_certified_process()
                && !self.is_running_step()
                && self.find_end().is_some_and(|end| end.final_state == state))
    }

    /// Writes the last output and exports the files, if this replica has the state of the recorded end.
    fn save_results(&mut self, environment: &mut impl Environment) {
        if self.get_configuration().state != RecordState::Ended {
            return;
        }
        let has_stopped_state = self.has_stopped_state();
        let metadata = &mut self.execution.metadata;
        if has_stopped_state {
            let step = metadata.status.step;
            if metadata.status.exit_status.is_none() {
                metadata.artifacts.hold_bytes(ArtifactKind::Console, step, |buffer| {
                    metadata.console_quota.write_tail(step, buffer)
                });
            }
            metadata.artifacts.release_bytes(step, environment);
        }
        let lengths = metadata.artifacts.get_committed_lengths();
        if self.has_process() && (has_stopped_state || self.node.is_exit_released()) {
            self.export_files_once(environment, lengths);
        }
    }

    /// Ends the transfers of a replica that has completed, and the learner of a failed start.
    pub(super) fn release_resources(&mut self, environment: &mut impl Environment) {
        self.ending.has_released_resources = true;
        if matches!(self.completion, Some(Completion::StartFailed(_))) {
            self.send_notice(environment, Notice::StartFailed);
        }
        self.end_transfers(environment);
    }
}
