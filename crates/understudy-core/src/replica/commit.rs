//! Output commit: releases what the backup has verified, within the lease that it has granted.

use understudy_protocol::ids::Step;
use understudy_protocol::peer::PeerBody;
use understudy_protocol::time::HostTime;

use super::environment::{Action, Environment};
use super::follower::LeaderState;
use super::messages::Channel;
use super::turn::Turn;
use super::{Replica, Role};
use crate::authority::{CommittedStep, SendLease};

impl Replica {
    /// Compares the digests of each follower with the local ones.
    pub(super) fn verify_followers(&mut self, environment: &mut impl Environment) {
        if let Some(follower) = self.reconfiguration.get_follower_mut() {
            follower.verify_digests(&self.execution);
        }
        let Some(backup) = &mut self.backup else { return };
        let had_memory_drift = backup.memory_drift_step.is_some();
        backup.verify_digests(&self.execution);
        if let Some(step) = backup.memory_drift_step.filter(|_| !had_memory_drift) {
            tracing::warn!(name = self.descriptor.name, epoch = %self.epoch, %step, "memory digests of the members differ");
            environment.perform_action(Action::PublishStatus);
        }
    }

    /// Advances the committed step, and forgets the steps that no follower still has to verify.
    pub(super) fn commit_steps<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        let committable_step = match (&self.backup, &self.upstream) {
            (Some(backup), _) if self.sealed_step.is_none() => backup.verified_step,
            (_, Some(upstream)) => upstream.committed_step.min(self.execution.get_executed_step()),
            _ => Step(0),
        };
        let facts = &mut self.execution.facts;
        if committable_step > facts.committed_step {
            facts.committed_step = committable_step;
            facts.artifacts.release_bytes(committable_step, turn.environment);
            self.committed_at = turn.now;
            if self.role == Role::Primary {
                self.sessions.commit_step(CommittedStep(committable_step));
            }
        }
        let unverified_step = self
            .reconfiguration
            .get_follower()
            .map_or(Step(u64::MAX), |follower| follower.verified_step);
        self.execution.trim_history(unverified_step.min(self.execution.facts.committed_step));
    }

    /// Returns whether this primary has given up sending in its epoch.
    pub(super) fn is_fenced(&self) -> bool {
        self.peer.as_ref().is_some_and(|peer| peer.sealed_at.is_some())
    }

    /// Voids the leases that were requested before `resumed_at`, when the clock of the host had just
    /// stood still. They may have expired at the backup.
    pub fn record_clock_pause(&mut self, resumed_at: HostTime) {
        self.clock_resumed_at = resumed_at;
    }

    /// Sends committed output to the players. Returns whether some of it waits for a lease.
    pub(super) fn release_output<E: Environment>(&mut self, turn: &mut Turn<'_, E>) -> bool {
        if self.sessions.get_next_deadline().is_some_and(|deadline| deadline <= turn.now) {
            self.sessions.handle_timeout(turn.now);
        }
        let Some(backup) = &self.backup else { return false };
        if self.sealed_step.is_some() || self.is_fenced() || !turn.is_due(self.granted_lease_expiry)
        {
            return false;
        }
        let expires_at = backup.get_usable_lease_expiry(self.clock_resumed_at);
        let lease = SendLease { epoch: self.epoch, expires_at };
        if lease.authorize_send(turn.now).is_none() {
            return self.sessions.needs_lease() || self.reconfiguration.has_unfinished_report();
        }
        self.sessions.transmit_packets(turn.now, &lease, turn.environment);
        self.finish_report(turn);
        false
    }

    /// Sends the log and lease requests to the backup and to the candidate.
    pub(super) fn send_log<E: Environment>(&mut self, turn: &mut Turn<'_, E>, needs_lease: bool) {
        let mut leader = LeaderState {
            submitted_step: self.execution.submitted_step,
            committed_step: self.execution.facts.committed_step,
            needs_lease,
            inherited_lease_expiry: self.granted_lease_expiry,
        };
        let (sender, epoch) = (self.identity.replica, self.epoch);
        if let (Some(backup), Some(peer), None) = (&mut self.backup, &self.peer, self.sealed_step) {
            let channel = Channel { sender, epoch, receiver: &peer.member };
            backup.send_appends(turn, channel, &leader);
            if backup.get_known_spare() != self.spare.get_summary()
                && self.spare.is_announcement_due(turn)
            {
                channel.send_body(turn.environment, PeerBody::Spare(self.spare.location.clone()));
            }
        }
        if let Some((receiver, follower)) = self.reconfiguration.get_running_candidate() {
            leader.needs_lease =
                self.sealed_step.is_some() && follower.lease_expiry < self.granted_lease_expiry;
            follower.send_appends(turn, Channel { sender, epoch, receiver }, &leader);
        }
    }
}
