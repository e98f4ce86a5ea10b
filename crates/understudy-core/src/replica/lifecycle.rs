//! The start, the signals and the end of a match, and replicas that wait for a decision of the arbiter.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, ReplicaId, Step};
use understudy_protocol::peer::PeerBody;
use understudy_protocol::records::{MatchEnd, MatchOutcome, MatchRecord};
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::{ArtifactKind, Completion, Environment, StartFailure};
use super::role::RoleState;
use super::sequencer::MAX_HELD_BYTES;
use super::signals::{SIGNAL_RETENTION, SignalCommand, SignalState};
use super::timeouts::{MAX_POLL_INTERVAL, MIN_POLL_INTERVAL};
use super::{Replica, Role};

/// The time in which a program must listen on all its ports.
pub const LISTEN_TIMEOUT: Duration = Duration::from_secs(120);

/// The time in which a listening program must find a backup host and reach the arbiter.
const PROTECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// The longest silence of the other member at which an abort still counts on its files.
const MAX_PEER_SILENCE: Duration = Duration::from_secs(1);

/// The number of characters of the failure of a process that enter the record.
const MAX_FAILURE_LENGTH: usize = 500;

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
        Some(self.sequencer.signals.push_signal(now, command, &metadata.signals, is_retained))
    }

    /// Returns a lower bound on the time since the program received the SIGTERM of a stop, or zero.
    /// It excludes freezes, in which the clocks of the match stand still.
    pub fn get_stop_age(&self, now: HostTime) -> Duration {
        let guest_time = self.execution.metadata.signals.find_time(SignalCommand::TERMINATE.id);
        (self.execution.stop_signaled_at.zip(guest_time)).map_or(
            Duration::ZERO,
            |(host_time, guest_time)| {
                (now - host_time).min(self.clock.get_time(now, None) - guest_time)
            },
        )
    }

    /// Returns whether the next signal waits for an answer of the backup. A primary runs a few steps after
    /// the failure of its backup, and an abort would make the effects of a signal in them final.
    pub(super) fn is_signal_deferred(&mut self) -> bool {
        let requested_at =
            self.sequencer.signals.find_request_time(&self.execution.metadata.signals);
        (requested_at.zip(self.role.get_backup_progress()))
            .is_some_and(|(requested_at, backup)| !backup.has_answered_since(requested_at))
    }

    /// Notes that `agent` has been replaced or removed, so that a member on it cannot say that it is gone.
    pub fn record_agent_removal(&mut self, agent: AgentId) {
        if let Some(peer) = self.role.get_peer_mut() {
            peer.is_gone |= peer.member.host.agent == agent;
        }
    }

    /// Returns whether this replica has sent a claim whose outcome it does not know.
    pub fn has_pending_claim(&self) -> bool {
        self.arbiter.claim.is_some()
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

    /// Returns whether both members have the records of all steps that this one has run.
    pub(super) fn are_executed_steps_final(&self) -> bool {
        self.get_role() != Role::Primary
            || self.execution.metadata.committed_step >= self.execution.get_executed_step()
    }

    /// Returns the member of `record` whose state an abort makes final, or `None` if the files of either
    /// one count. No history can follow a recorded end, so the claim of a primary commits the steps that it
    /// has run. Its process could not undo their writes.
    fn choose_final_replica(
        &self,
        now: HostTime,
        record: &MatchRecord,
        outcome: &MatchOutcome,
    ) -> Option<ReplicaId> {
        let has_exited = self.execution.metadata.status.exit_status.is_some();
        if *outcome == MatchOutcome::Lost || (has_exited && self.are_executed_steps_final()) {
            return None;
        }
        if self.process_failure.is_some() {
            // Only the other member has files. Its output then counts too, which can be longer.
            let mut replicas = record.list_members().map(|member| member.replica);
            return replicas.find(|replica| *replica != self.identity.replica);
        }
        // Members that hear each other run the same step, and the process of either one may hang in it.
        let is_peer_heard = (self.role.get_peer())
            .is_some_and(|peer| !peer.is_gone && now - peer.heard_at < MAX_PEER_SILENCE);
        (self.execution.is_idle() || !is_peer_heard).then_some(self.identity.replica)
    }

    pub(super) fn claim_end<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        outcome: MatchOutcome,
    ) {
        if self.arbiter.claim.is_some() || !self.arbiter.require_recent_read(context) {
            return;
        }
        let Some(current) = self.arbiter.get_current_record() else { return };
        let metadata = &self.execution.metadata;
        let final_replica = self.choose_final_replica(context.now, current, &outcome);
        let is_final =
            self.are_executed_steps_final() || final_replica == Some(self.identity.replica);
        let describe_loss = |failure| {
            let (host, peer) = (&self.identity.host.name, self.get_peer()?);
            let peer_host = &peer.host.name;
            Some(format!(
                "the replica on host {peer_host} is gone, and the process on host {host} failed: {failure:.MAX_FAILURE_LENGTH$}"
            ))
        };
        let (last_step, mut lengths) = match is_final {
            true => (metadata.status.step, metadata.artifacts.get_executed_lengths()),
            false => (metadata.committed_step, metadata.artifacts.get_committed_lengths()),
        };
        // Only a final exit has added the tail of a long output. The claim may lose, so the metadata stay.
        let mut console_tail = Vec::new();
        if outcome != MatchOutcome::Lost
            && final_replica.is_none_or(|replica| replica == self.identity.replica)
            && !(is_final && metadata.status.exit_status.is_some())
        {
            metadata.console_quota.write_tail(last_step, &mut console_tail);
        }
        let tail_offset = lengths[ArtifactKind::Console as usize];
        lengths[ArtifactKind::Console as usize] += console_tail.len() as u64;
        let end = MatchEnd {
            loss_reason: (self.process_failure.as_ref())
                .filter(|_| outcome == MatchOutcome::Lost)
                .and_then(describe_loss),
            artifact_lengths: (outcome != MatchOutcome::Lost).then_some(lengths),
            latest_signal: metadata.signals.get_latest_id().filter(|_| is_final),
            final_replica,
            has_listened: !self.descriptor.destinations.is_empty() && self.has_listened(),
            ..MatchEnd::new(outcome, context.environment.get_wall_time())
        };
        self.arbiter.claim = Some(Box::new(MatchRecord {
            epoch: self.epoch.get_next(),
            end: Some(end),
            ..current.clone()
        }));
        self.ending.console_tail = Some((tail_offset, console_tail));
        self.ending.claimed_step = last_step;
        self.cancel_transfer(context.environment);
    }

    /// Completes a member of a match whose end is recorded.
    pub(super) fn finish_match(&mut self, environment: &mut impl Environment, is_own_claim: bool) {
        self.ending.has_recorded_end = is_own_claim;
        let end = self.arbiter.get_current_record().and_then(|record| record.end.as_ref());
        if let Some(MatchEnd {
            outcome: MatchOutcome::Ended(recorded_status), final_replica, ..
        }) = end
        {
            let is_final_replica = final_replica.map(|replica| replica == self.identity.replica);
            let has_claimed_tail =
                self.ending.console_tail.as_ref().is_some_and(|it| !it.1.is_empty());
            if is_own_claim && is_final_replica == Some(true) && has_claimed_tail {
                // The claim has fixed the offset of the tail.
                self.execution
                    .metadata
                    .artifacts
                    .release_bytes(self.ending.claimed_step, environment);
            } else if is_final_replica == Some(true) {
                self.release_executed_bytes(environment);
            } else if is_final_replica == Some(false) && !is_own_claim {
                // Steps that were never compared can differ from those of `final_replica`.
            } else if self.are_executed_steps_final() {
                // The step that a backup has run during its claim is not part of the log.
                let sealed_step =
                    self.stage.get_sealed_step().filter(|_| self.get_role() == Role::Backup);
                let mut last_step = sealed_step.unwrap_or(Step(u64::MAX));
                // The tail of an exit that an abort has overtaken would take the offsets of another.
                let status = &self.execution.metadata.status;
                if status.exit_status.as_ref().is_some_and(|status| status != recorded_status) {
                    last_step = last_step.min(Step(status.step.0.saturating_sub(1)));
                }
                self.execution.metadata.artifacts.release_bytes(last_step, environment);
            }
            if let Some((offset, tail)) = self.ending.console_tail.take()
                && is_own_claim
                && !tail.is_empty()
            {
                environment.write_artifact(ArtifactKind::Console, offset, &tail);
            }
            let lengths = self.execution.metadata.artifacts.get_committed_lengths();
            self.export_files_once(environment, lengths);
        }
        self.send_to_peer(environment, PeerBody::Dismissed);
        self.completion = Some(Completion::MatchOver);
    }

    /// Writes all output of this replica, whose state the end has made final. No history can follow that end,
    /// and the process could not undo the writes of these steps to its files.
    fn release_executed_bytes(&mut self, environment: &mut impl Environment) {
        let metadata = &mut self.execution.metadata;
        let step = metadata.status.step;
        if metadata.status.exit_status.is_none() {
            metadata.artifacts.hold_bytes(ArtifactKind::Console, step, |buffer| {
                metadata.console_quota.write_tail(step, buffer)
            });
        }
        metadata.artifacts.release_bytes(step, environment);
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
    /// record the end of the match if the other member is gone too.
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
            let exit_status = self.execution.metadata.status.exit_status.clone();
            let committed_status = exit_status.filter(|_| self.is_exit_committed());
            self.claim_end(
                context,
                committed_status.map_or(MatchOutcome::Lost, MatchOutcome::Ended),
            );
        }
        self.advance_abort(context);
    }
}
