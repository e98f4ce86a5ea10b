//! The start and the end of a match, and replicas that wait for the arbiter to decide their fate.

use std::time::Duration;

use understudy_protocol::ids::{Epoch, Step};
use understudy_protocol::peer::PeerBody;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::{MatchEnd, MatchOutcome, MatchRecord};

use super::environment::{Action, Completion, Environment, StartFailure};
use super::sequencer::MAX_HELD_BYTES;
use super::turn::Turn;
use super::{Replica, Role};
use crate::detector::PeerHealth;

/// The time in which a program must listen on all its ports.
pub const LISTEN_TIMEOUT: Duration = Duration::from_secs(120);

/// The time in which a listening program must find a backup host and reach the arbiter.
const PROTECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// The time for which the last updates of an ended program are repeated.
const FINAL_DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);

/// The silence of its seeder after which a candidate reads the record.
const SEEDER_TIMEOUT: Duration = Duration::from_millis(400);

/// The bounds of the interval at which a replica without a peer reads the record. It grows with the silence.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The silence after which the first backup of a match assumes that its seeder will never claim.
const ABANDONED_START_TIMEOUT: Duration = Duration::from_secs(60);

/// The number of characters of the failure of a process that enter the record.
const MAX_FAILURE_LENGTH: usize = 500;

/// How a match ends that is aborted before its program has.
const ABORT_REASON: &str = "the match was stopped while it was frozen";

impl Replica {
    /// Makes this member record the end of the match, although its program may not have ended.
    pub fn request_abort(&mut self) {
        self.is_abort_requested = true;
    }

    /// Fails a start that cannot succeed. Once the claim is sent, only its outcome decides.
    pub(super) fn check_start<E>(&mut self, turn: &mut Turn<'_, E>) {
        if self.role != Role::Primary || self.epoch > Epoch(0) || self.arbiter.claim.is_some() {
            return;
        }
        let facts = &self.execution.facts;
        let failure = if let Some(reason) = &self.process_failure {
            StartFailure::ProcessFailed(reason.clone())
        } else if let Some(reason) = &self.sequencer.files.fault {
            StartFailure::HostFault(reason.clone())
        } else if let Some(status) = &facts.status.exit_status {
            StartFailure::ProgramEnded {
                status: status.clone(),
                console_tail: facts.outbound.annotate_console(facts.artifacts.get_console_tail()),
            }
        } else if let Some(listening_at) = self.reconfiguration.get_decision_time() {
            if !turn.is_due(listening_at + PROTECTION_TIMEOUT) {
                return;
            }
            match (self.arbiter.confirmed_at, &self.reconfiguration.candidate) {
                (None, _) => StartFailure::ArbiterUnavailable,
                (_, None) => StartFailure::NoBackupHost,
                (_, Some(_)) => return,
            }
        } else if !facts.unopened_ports.is_empty()
            && ((self.sequencer.files.get_program_start(self.epoch_started_at))
                .is_some_and(|started_at| turn.is_due(started_at + LISTEN_TIMEOUT))
                || self.execution.get_held_byte_count() >= MAX_HELD_BYTES)
        {
            StartFailure::NotListening {
                ports: facts.unopened_ports.clone(),
                console_tail: facts.outbound.annotate_console(facts.artifacts.get_console_tail()),
            }
        } else {
            return;
        };
        self.completion = Some(Completion::StartFailed(failure));
    }

    /// Saves the written files after an exit. After its commit, delivers the last updates and records the end.
    pub(super) fn advance_ending<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        if self.epoch == Epoch(0) {
            return;
        }
        self.advance_abort(turn);
        let Some(status) = self.execution.facts.status.exit_status.clone() else { return };
        self.export_files_once(turn.environment);
        if self.role != Role::Primary
            || self.execution.facts.committed_step < self.execution.get_executed_step()
        {
            return;
        }
        let ending_since = *self.ending_since.get_or_insert_with(|| {
            self.sessions.end_match(&status);
            turn.now
        });
        let is_delivered = self.sessions.is_flushed()
            || turn.is_due(ending_since.max(self.epoch_started_at) + FINAL_DELIVERY_TIMEOUT);
        // Without a backup the last updates could not be sent. If they have been, none is needed.
        if is_delivered && (self.sessions.is_flushed() || !self.reconfiguration.is_repairing()) {
            self.claim_end(turn, MatchOutcome::Ended(status));
        }
    }

    fn export_files_once(&mut self, environment: &mut impl Environment) {
        if !std::mem::replace(&mut self.has_exported_files, true) {
            environment.perform_action(Action::ExportFiles);
        }
    }

    /// Records the end that `request_abort` has asked for. It needs no other member and no step.
    fn advance_abort<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        if !self.is_abort_requested || self.role == Role::Candidate {
            return;
        }
        let exit_status = self.execution.facts.status.exit_status.clone();
        let status = (exit_status.filter(|_| self.are_executed_steps_final()))
            .unwrap_or_else(|| ExitStatus::Aborted(ABORT_REASON.into()));
        self.claim_end(turn, MatchOutcome::Ended(status));
    }

    /// Returns whether both members have the records of all steps that this one has run.
    fn are_executed_steps_final(&self) -> bool {
        self.role != Role::Primary
            || self.execution.facts.committed_step >= self.execution.get_executed_step()
    }

    fn claim_end<E: Environment>(&mut self, turn: &mut Turn<'_, E>, outcome: MatchOutcome) {
        if self.arbiter.claim.is_some() || !self.arbiter.require_recent_read(turn) {
            return;
        }
        let Some(current) = self.arbiter.get_current_record() else { return };
        let facts = &self.execution.facts;
        let is_final = self.are_executed_steps_final();
        let describe_loss = |failure| {
            let (host, peer) = (&self.identity.host.name, self.peer.as_ref()?);
            let peer_host = &peer.member.host.name;
            Some(format!(
                "the replica on host {peer_host} is gone, and the process on host {host} failed: {failure:.MAX_FAILURE_LENGTH$}"
            ))
        };
        let end = MatchEnd {
            loss_reason: (self.process_failure.as_ref())
                .filter(|_| outcome == MatchOutcome::Lost)
                .and_then(describe_loss),
            artifact_lengths: (outcome != MatchOutcome::Lost).then(|| match is_final {
                true => facts.artifacts.get_executed_lengths(),
                false => facts.artifacts.get_committed_lengths(),
            }),
            latest_signal: facts.signals.get_latest_id().filter(|_| is_final),
            ..MatchEnd::new(outcome, turn.environment.get_wall_time())
        };
        self.arbiter.claim = Some(Box::new(MatchRecord {
            epoch: self.epoch.get_next(),
            end: Some(end),
            ..current.clone()
        }));
        self.dismiss_candidate(turn.environment);
    }

    /// Completes a member of a match whose end is recorded.
    pub(super) fn finish_match(&mut self, environment: &mut impl Environment) {
        let end = self.arbiter.get_current_record().and_then(|record| record.end.as_ref());
        if end.is_some_and(|end| end.outcome != MatchOutcome::Lost) {
            if self.are_executed_steps_final() {
                self.execution.facts.artifacts.release_bytes(Step(u64::MAX), environment);
            }
            self.export_files_once(environment);
        }
        self.dismiss_candidate(environment);
        self.spare.drop_all_spares(environment);
        self.send_to_peer(environment, PeerBody::Dismissed);
        self.completion = Some(Completion::MatchOver);
    }

    fn poll_record<E>(&mut self, turn: &mut Turn<'_, E>, silence: Duration) {
        self.arbiter
            .require_read_within(turn, (silence / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
    }

    /// Lets a candidate whose seeder is silent find out whether it has been named. It never discards
    /// itself on a timeout, since a claim that names it may still take effect.
    pub(super) fn watch_seeder<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        let Some(seeder) = self.peer.as_mut().filter(|_| self.role == Role::Candidate) else {
            return;
        };
        if !seeder.is_gone
            && turn.environment.get_health(seeder.member.host.agent) == PeerHealth::Alive
            && !turn.is_due(seeder.heard_at + SEEDER_TIMEOUT)
        {
            return;
        }
        let silence = turn.now - seeder.heard_at;
        // The seeder answers with `Dismissed` if it has abandoned this attempt.
        if let Some(upstream) = self.upstream.as_mut().filter(|_| seeder.is_notice_due(turn)) {
            upstream.request_acknowledgement();
        }
        // Nothing is committed before epoch 1, so a start that is abandoned loses nothing.
        let is_unrecorded =
            self.arbiter.confirmed_at > Some(seeder.heard_at + ABANDONED_START_TIMEOUT);
        if self.epoch == Epoch(0) && is_unrecorded {
            self.completion = Some(Completion::Retired);
        }
        self.poll_record(turn, silence);
    }

    /// Runs a replica that has lost its process. It stays until a record omits it, so that it can
    /// record the loss of the match if the other member is gone too.
    pub(super) fn advance_without_process<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        self.spare.cancel_staging(turn.environment);
        if self.arbiter.claim.is_some() {
            return;
        }
        self.dismiss_candidate(turn.environment);
        let Some(peer) = &mut self.peer else { return };
        let (is_peer_gone, silence) = (peer.is_gone, turn.now - peer.heard_at);
        if peer.is_notice_due(turn) {
            self.send_to_peer(turn.environment, PeerBody::Gone);
            // Unlike `Gone`, this draws a refusal from a host that no longer has the other member.
            self.send_to_peer(turn.environment, PeerBody::Sealed);
        }
        if self.role == Role::Candidate {
            return self.watch_seeder(turn);
        }
        self.poll_record(turn, silence);
        if is_peer_gone {
            self.claim_end(turn, MatchOutcome::Lost);
        }
        self.advance_abort(turn);
    }
}
