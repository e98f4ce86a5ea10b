//! Output commit: releases what the backup has verified, within the lease that it has granted. Also
//! sends the log to all followers, and forgets the part that none can need.

use std::time::Duration;

use understudy_protocol::ids::Step;
use understudy_protocol::peer::{Configuration, FollowerRole, PeerBody};
use understudy_protocol::time::{GuestTime, HostTime};

use super::Replica;
use super::advance_context::AdvanceContext;
use super::environment::{Action, Environment};
use super::follower::{LeaderState, Pacing};
use super::role::RoleState;
use super::sequencer::MAX_HELD_BYTES;
use super::spare::{Holding, Spare};
use super::timeouts::{
    LOG_RETENTION, MAX_PROBE_TIMEOUT, MIN_PROBE_TIMEOUT, NOTICE_INTERVAL, SPARE_LAG,
};
use super::transfer::Transfer;
use crate::authority::{CommittedStep, SendLease};

impl Replica {
    /// Compares the digests of the backup with the local ones.
    pub(super) fn verify_backup(&mut self, environment: &mut impl Environment) {
        let Some(backup) = self.role.get_backup_progress_mut() else { return };
        let had_memory_drift = backup.memory_drift_step.is_some();
        backup.verify_digests(&self.execution, &self.log);
        if let Some(step) = backup.memory_drift_step.filter(|_| !had_memory_drift) {
            tracing::warn!(name = self.descriptor.name, epoch = %self.epoch, %step, "memory digests of the members differ");
            environment.perform_action(Action::PublishStatus);
        }
    }

    /// Advances the committed step.
    pub(super) fn commit_steps<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let committable_step = match (&self.role, self.role.get_replay()) {
            (RoleState::Primary(state), _) if !self.stage.is_sealed() => {
                state.progress.verified_step
            }
            (_, Some(replay)) => replay.committed_step.min(self.execution.get_executed_step()),
            _ => Step(0),
        };
        let metadata = &mut self.execution.metadata;
        if committable_step > metadata.committed_step {
            metadata.committed_step = committable_step;
            metadata.artifacts.release_bytes(committable_step, context.environment);
            self.committed_at = context.now;
            if let RoleState::Primary(_) = self.role {
                self.sessions.commit_step(CommittedStep(committable_step));
            }
        }
    }

    /// Forgets the records and digests that no follower needs. Those that a spare could need if it
    /// returned are kept for `LOG_RETENTION`, within `MAX_HELD_BYTES`.
    pub(super) fn trim_log(&mut self, now: HostTime) {
        let spares = &self.spares.spares;
        let snapshot =
            self.provisioning.transfer.as_ref().and_then(Transfer::get_snapshot_position);
        let needed_step = (spares.iter().filter_map(Spare::get_progress))
            .map(|progress| progress.verified_step)
            .chain(snapshot.map(|position| position.step))
            .fold(self.execution.metadata.committed_step, Step::min);
        let useful_step = match self.role.get_replay() {
            Some(replay) if self.stage.is_stable() => replay.retained_step,
            None if self.could_need_replaced_member() => Step(0),
            None if !spares.is_empty() && spares.iter().all(Spare::is_available) => needed_step,
            _ => Step(0),
        };
        while let step = self.log.get_start().step
            && step < needed_step
            && (step < useful_step
                || self.log.get_byte_count() as u64 > MAX_HELD_BYTES
                || (self.execution.find_step(step.get_next()))
                    .is_none_or(|oldest| now - oldest.finished_at > LOG_RETENTION))
        {
            self.log.discard_record();
        }
        self.execution.trim_history(self.log.get_start().step);
    }

    /// Returns whether this primary has given up sending in its epoch.
    pub(super) fn is_fenced(&self) -> bool {
        self.role.get_peer().is_some_and(|peer| peer.sealed_at.is_some())
    }

    /// Returns whether this primary was paused, and has not heard from its backup since. A step now
    /// might fork its log from that of a successor, and it could then not follow again without a copy.
    pub(super) fn is_unsure_of_role(&self) -> bool {
        matches!(&self.role, RoleState::Primary(state) if !state.progress.has_answered_since(state.resumed_at.max(self.clock_resumed_at)))
    }

    /// Voids the leases that were requested before `resumed_at`, when the clock of the host had just
    /// stood still. They may have expired at the backup.
    pub fn record_clock_pause(&mut self, resumed_at: HostTime) {
        self.clock_resumed_at = resumed_at;
    }

    /// Sends committed output to the players. Returns whether some of it waits for a lease.
    pub(super) fn release_output<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> bool {
        if self.sessions.get_next_deadline().is_some_and(|deadline| deadline <= context.now) {
            self.sessions.handle_timeout(context.now);
        }
        let Some(backup) = self.role.get_backup_progress() else { return false };
        if self.stage.is_sealed() || self.is_fenced() || !context.is_due(self.granted_lease_expiry)
        {
            return false;
        }
        let expires_at = backup.get_usable_lease_expiry(self.clock_resumed_at);
        let lease = SendLease { epoch: self.epoch, expires_at };
        if lease.authorize_send(context.now).is_none() {
            return self.sessions.needs_lease() || !self.unfinished_reports.is_empty();
        }
        let timer = self.execution.metadata.status.next_timer.filter(|_| self.execution.is_idle());
        let tick_at = timer.map(|timer| self.clock.get_due_time(timer));
        let input_deadline =
            tick_at.filter(|&tick_at| self.can_defer_packets(context.now, tick_at));
        self.sessions.set_input_deadline(input_deadline);
        self.sessions.transmit_packets(context.now, &lease, context.environment);
        self.finish_report(context);
        false
    }

    /// Sends the log, lease requests and the configuration to the backup.
    pub(super) fn send_to_backup<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        needs_lease: bool,
    ) {
        let (sender, needs_answer) = (self.get_sender(), needs_lease || self.is_unsure_of_role());
        let min_lease_duration = self.get_min_lease_duration(context.now);
        let match_time = self.get_match_time(context.now);
        // Either member may continue after a tie, so players may cause a takeover if this one cannot claim.
        let allows_takeover =
            self.has_won_tied_vote() && !self.is_arbiter_usable(context.environment);
        let RoleState::Primary(state) = &mut self.role else { return };
        if self.stage.is_sealed() {
            return;
        }
        let is_drift_disputed = !allows_takeover && context.now >= state.drift_repeats_until;
        let channel = sender.open_channel(state.backup.member.replica, &state.backup.member.host);
        let leader = LeaderState {
            log: &self.log,
            last_step: self.execution.submitted_step,
            committed_step: self.execution.metadata.committed_step,
            disputed_step: state
                .progress
                .predecessor_digest
                .map(|(step, _)| step)
                .filter(|step| *step > state.progress.verified_step)
                .or(state.progress.drift_step.filter(|_| is_drift_disputed)),
            role: FollowerRole::Backup,
            pacing: Pacing::OnOutput,
            needs_answer,
            min_lease_duration,
            match_time,
            computation_lag_milliseconds: self.clock.get_computation_lag_milliseconds(),
        };
        state.progress.send_appends(context, channel, &leader);
        if !state.is_configuration_acknowledged()
            && context.is_due(state.next_configuration_at)
            && let Some((record, revision)) = &self.arbiter.current
        {
            state.next_configuration_at = context.now + NOTICE_INTERVAL;
            context.wake_at(state.next_configuration_at);
            let configuration = Configuration {
                version: state.configuration_version,
                revision: *revision,
                cause: record.cause,
                drift_count: record.drift_count,
                preemption_count: record.preemption_count,
                player_report_delay: self.player_report_delay,
                drift_repeat_time: state.drift_repeats_until - context.now,
                spare: self.provisioning.published_spare.clone(),
                second_spare: self.provisioning.published_second_spare.clone(),
            };
            channel
                .send_body(context.environment, PeerBody::Configuration(Box::new(configuration)));
        }
    }

    /// Returns a monotonic time that no later record precedes.
    fn get_match_time(&self, now: HostTime) -> GuestTime {
        // A running step may set a timer that is already due.
        let time_limit = match self.execution.is_idle() {
            true => self.execution.metadata.status.get_time_limit(),
            false => Some(GuestTime(0)),
        };
        self.clock.get_time(now, time_limit)
    }

    /// Returns a lease that also covers the leases which this replica must wait out. A follower that
    /// succeeds it then waits them out too.
    fn get_min_lease_duration(&self, now: HostTime) -> Duration {
        self.base_lease_duration.max(self.granted_lease_expiry - now)
    }

    /// Sends each spare the records that both members hold. Either member can then continue its log.
    /// The spare that a sent claim names gets all records, and keeps a lease ready for the next epoch.
    pub(super) fn send_to_spares<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if self.spares.spares.is_empty() {
            return;
        }
        let (sender, sealed_step) = (self.get_sender(), self.stage.get_sealed_step());
        let committed_step = self.execution.metadata.committed_step;
        let is_stable = self.stage.is_stable();
        let leader = LeaderState {
            log: &self.log,
            last_step: sealed_step.unwrap_or(match self.role {
                RoleState::Backup(_) => self.execution.submitted_step,
                _ => (self.get_disputed_step().or_else(|| self.find_shared_overdue_step()))
                    .unwrap_or(committed_step),
            }),
            committed_step,
            disputed_step: self
                .get_disputed_step()
                .or(self.get_undecided_digest().map(|(step, _)| step)),
            role: if is_stable { FollowerRole::Spare } else { FollowerRole::Candidate },
            pacing: if is_stable { Pacing::Batched } else { Pacing::Immediate },
            needs_answer: false,
            min_lease_duration: self.get_min_lease_duration(context.now),
            match_time: self.get_match_time(context.now),
            computation_lag_milliseconds: self.clock.get_computation_lag_milliseconds(),
        };
        for spare in &mut self.spares.spares {
            let is_responsive = spare.is_responsive();
            match &mut spare.holding {
                Holding::Attaching { replica, started_at, next_request_at } => {
                    if context.is_due(*next_request_at) {
                        let max_delay = if is_responsive { MAX_PROBE_TIMEOUT } else { SPARE_LAG };
                        let delay = (context.now - *started_at).clamp(MIN_PROBE_TIMEOUT, max_delay);
                        *next_request_at = context.now + delay;
                        context.wake_at(*next_request_at);
                        let body = PeerBody::Follow(Box::new(self.identity.host.clone()));
                        sender
                            .open_channel(*replica, &spare.host)
                            .send_body(context.environment, body);
                    }
                }
                Holding::Following { replica, progress, .. } => {
                    let is_candidate =
                        progress.get_acknowledgement().is_some_and(|it| it.is_candidate);
                    let leader = if self.stage.get_nominee() == Some(*replica) {
                        let lead = self.base_lease_duration.as_nanos() as u64 / 2;
                        let renew_at = HostTime(progress.lease_expiry.0.saturating_sub(lead));
                        LeaderState {
                            // As for a backup, only a tick leaves before it has run here.
                            last_step: match self.role {
                                RoleState::Backup(_) => self.execution.submitted_step,
                                _ => self.execution.get_executed_step(),
                            },
                            role: FollowerRole::Nominee,
                            needs_answer: context.is_due(renew_at),
                            ..leader
                        }
                    } else if spare.is_second {
                        LeaderState {
                            role: FollowerRole::SecondSpare,
                            pacing: Pacing::Batched,
                            ..leader
                        }
                    } else {
                        let knows_leases =
                            self.granted_lease_expiry <= context.now.max(progress.lease_expiry);
                        let needs_answer = sealed_step.is_some() && !(is_candidate && knows_leases);
                        LeaderState { needs_answer, ..leader }
                    };
                    progress.send_appends(
                        context,
                        sender.open_channel(*replica, &spare.host),
                        &leader,
                    );
                }
                Holding::Pages { .. } => {}
            }
        }
    }
}
