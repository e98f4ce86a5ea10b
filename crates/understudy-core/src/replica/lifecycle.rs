//! The start, the signals and the end of a match, and replicas that wait for a decision of the arbiter.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Step};
use understudy_protocol::peer::PeerBody;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::{MatchEnd, MatchOutcome, MatchRecord};
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::{Action, Completion, Environment, StartFailure};
use super::role::RoleState;
use super::sequencer::MAX_HELD_BYTES;
use super::signals::{SIGNAL_RETENTION, SignalCommand, SignalState};
use super::timeouts::{MAX_POLL_INTERVAL, MIN_POLL_INTERVAL};
use super::{Replica, Role};

/// The time in which a program must listen on all its ports.
pub const LISTEN_TIMEOUT: Duration = Duration::from_secs(120);

/// The time in which a listening program must find a backup host and reach the arbiter.
const PROTECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// The time for which the last updates of an ended program are repeated.
const FINAL_DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);

/// The number of characters of the failure of a process that enter the record.
const MAX_FAILURE_LENGTH: usize = 500;

/// How a match ends that is aborted before its program has.
const ABORT_REASON: &str = "the match was stopped while it was frozen";

impl Replica {
    /// Queues `command`, unless it is a retry. Returns `None` if this replica is not the primary.
    pub fn request_signal(&mut self, now: HostTime, command: SignalCommand) -> Option<SignalState> {
        if self.get_role() != Role::Primary {
            return None;
        }
        let metadata = &self.execution.metadata;
        if let Some(step) = metadata.signals.find_step(command.id) {
            let is_committed = step <= metadata.committed_step;
            return Some(if is_committed { SignalState::Committed } else { SignalState::Pending });
        }
        let is_retained = |time| now < self.clock.get_due_time(time + SIGNAL_RETENTION);
        Some(self.sequencer.signals.push_signal(command, &metadata.signals, is_retained))
    }

    /// Makes this member record the end of the match, although its program may not have ended.
    pub fn request_abort(&mut self) {
        self.is_abort_requested = true;
    }

    /// Notes that `agent` has been replaced or removed, so that a member on it cannot say that it is gone.
    pub fn record_agent_removal(&mut self, agent: AgentId) {
        if let Some(peer) = self.role.get_peer_mut() {
            peer.is_gone |= peer.member.host.agent == agent;
        }
    }

    /// Fails a start that cannot succeed. Once the claim is sent, only its outcome decides.
    pub(super) fn check_start<E>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if !matches!(self.role, RoleState::Starting) || self.arbiter.claim.is_some() {
            return;
        }
        let metadata = &self.execution.metadata;
        let failure = if let Some(reason) = &self.process_failure {
            StartFailure::ProcessFailed(reason.clone())
        } else if let Some(reason) = &self.sequencer.files.fault {
            StartFailure::HostFault(reason.clone())
        } else if let Some(status) = &metadata.status.exit_status {
            StartFailure::ProgramEnded {
                status: status.clone(),
                console_tail: metadata
                    .outbound
                    .annotate_console(metadata.artifacts.get_console_tail()),
            }
        } else if let Some(listening_at) = self.stage.get_decision_time() {
            if !context.is_due(listening_at + PROTECTION_TIMEOUT) {
                return;
            }
            let has_target = self.provisioning.transfer.is_some()
                || self.spares.spares.iter().any(|spare| spare.is_replaying());
            match (self.arbiter.confirmed_at, has_target) {
                (None, _) => StartFailure::ArbiterUnavailable,
                (_, false) => StartFailure::NoBackupHost,
                (_, true) => return,
            }
        } else if !metadata.unopened_ports.is_empty()
            && ((self.sequencer.files.get_program_start(self.epoch_started_at))
                .is_some_and(|started_at| context.is_due(started_at + LISTEN_TIMEOUT))
                || self.execution.get_held_byte_count() >= MAX_HELD_BYTES)
        {
            StartFailure::NotListening {
                ports: metadata.unopened_ports.clone(),
                console_tail: metadata
                    .outbound
                    .annotate_console(metadata.artifacts.get_console_tail()),
            }
        } else {
            return;
        };
        self.completion = Some(Completion::StartFailed(failure));
    }

    /// Saves the written files after an exit. After its commit, delivers the last updates and records the end.
    pub(super) fn advance_ending<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if self.role.get_peer().is_none() {
            return;
        }
        self.advance_abort(context);
        let Some(status) = self.execution.metadata.status.exit_status.clone() else { return };
        self.export_files_once(context.environment);
        if self.get_role() != Role::Primary
            || self.execution.metadata.committed_step < self.execution.get_executed_step()
        {
            return;
        }
        let ending_since = *self.ending_since.get_or_insert_with(|| {
            self.sessions.end_match(&status);
            context.now
        });
        let is_delivered = self.sessions.is_flushed()
            || context.is_due(ending_since.max(self.epoch_started_at) + FINAL_DELIVERY_TIMEOUT);
        // Without a backup the last updates could not be sent. If they have been, none is needed.
        if is_delivered && (self.sessions.is_flushed() || !self.stage.is_repairing()) {
            self.claim_end(context, MatchOutcome::Ended(status));
        }
    }

    fn export_files_once(&mut self, environment: &mut impl Environment) {
        if !std::mem::replace(&mut self.has_exported_files, true) {
            environment.perform_action(Action::ExportFiles);
        }
    }

    /// Records the end that `request_abort` has asked for. It needs no other member and no step.
    fn advance_abort<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if !self.is_abort_requested || self.get_role() == Role::Spare {
            return;
        }
        let exit_status = self.execution.metadata.status.exit_status.clone();
        let status = (exit_status.filter(|_| self.are_executed_steps_final()))
            .unwrap_or_else(|| ExitStatus::Aborted(ABORT_REASON.into()));
        self.claim_end(context, MatchOutcome::Ended(status));
    }

    /// Returns whether both members have the records of all steps that this one has run.
    fn are_executed_steps_final(&self) -> bool {
        self.get_role() != Role::Primary
            || self.execution.metadata.committed_step >= self.execution.get_executed_step()
    }

    fn claim_end<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        outcome: MatchOutcome,
    ) {
        if self.arbiter.claim.is_some() || !self.arbiter.require_recent_read(context) {
            return;
        }
        let Some(current) = self.arbiter.get_current_record() else { return };
        let metadata = &self.execution.metadata;
        let is_final = self.are_executed_steps_final();
        let describe_loss = |failure| {
            let (host, peer) = (&self.identity.host.name, self.get_peer()?);
            let peer_host = &peer.host.name;
            Some(format!(
                "the replica on host {peer_host} is gone, and the process on host {host} failed: {failure:.MAX_FAILURE_LENGTH$}"
            ))
        };
        let end = MatchEnd {
            loss_reason: (self.process_failure.as_ref())
                .filter(|_| outcome == MatchOutcome::Lost)
                .and_then(describe_loss),
            artifact_lengths: (outcome != MatchOutcome::Lost).then(|| match is_final {
                true => metadata.artifacts.get_executed_lengths(),
                false => metadata.artifacts.get_committed_lengths(),
            }),
            latest_signal: metadata.signals.get_latest_id().filter(|_| is_final),
            ..MatchEnd::new(outcome, context.environment.get_wall_time())
        };
        self.arbiter.claim = Some(Box::new(MatchRecord {
            epoch: self.epoch.get_next(),
            end: Some(end),
            ..current.clone()
        }));
        self.cancel_transfer(context.environment);
    }

    /// Completes a member of a match whose end is recorded.
    pub(super) fn finish_match(&mut self, environment: &mut impl Environment) {
        let end = self.arbiter.get_current_record().and_then(|record| record.end.as_ref());
        if end.is_some_and(|end| end.outcome != MatchOutcome::Lost) {
            if self.are_executed_steps_final() {
                // The step that a backup has run during its claim is not part of the log.
                let sealed_step =
                    self.stage.get_sealed_step().filter(|_| self.get_role() == Role::Backup);
                let last_step = sealed_step.unwrap_or(Step(u64::MAX));
                self.execution.metadata.artifacts.release_bytes(last_step, environment);
            }
            self.export_files_once(environment);
        }
        self.send_to_peer(environment, PeerBody::Dismissed);
        self.completion = Some(Completion::MatchOver);
    }

    pub(super) fn poll_record<E>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        silence: Duration,
    ) {
        self.arbiter.require_read_within(
            context,
            (silence / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL),
        );
    }

    /// Frees the spares of a replica that has completed. Those of a member that has only retired serve its successor.
    pub(super) fn release_spares(&mut self, environment: &mut impl Environment) {
        let transfer = self.cancel_transfer(environment);
        if self.completion != Some(Completion::Retired) && self.arbiter.claim.is_none() {
            let sender = self.get_sender();
            self.spares.dismiss_spares(environment, sender, |_| true);
            transfer.inspect(|it| sender.send_body(environment, &it.target, PeerBody::Dismissed));
        }
    }

    /// Runs a replica that has lost its process. It stays until a record omits it, so that it can
    /// record the loss of the match if the other member is gone too.
    pub(super) fn advance_without_process<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        self.cancel_transfer(context.environment);
        if self.arbiter.claim.is_some() {
            return;
        }
        let Some(peer) = self.role.get_peer_mut() else { return self.watch_leaders(context) };
        let (is_peer_gone, silence) = (peer.is_gone, context.now - peer.heard_at);
        if peer.is_notice_due(context) {
            self.send_to_peer(context.environment, PeerBody::Gone);
            // Unlike `Gone`, this draws a refusal from a host that no longer has the other member.
            self.send_to_peer(context.environment, PeerBody::Sealed);
        }
        self.poll_record(context, silence);
        if is_peer_gone {
            self.claim_end(context, MatchOutcome::Lost);
        }
        self.advance_abort(context);
    }
}
