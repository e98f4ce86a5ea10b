//! Filters and dispatches peer messages.

use understudy_protocol::ids::Epoch;
use understudy_protocol::peer::{Configuration, PeerBody, PeerMessage};
use understudy_protocol::records::MatchRecord;
use understudy_protocol::time::HostTime;

use super::Replica;
use super::channel::Sender;
use super::environment::Environment;
use super::role::{ReplacementRequest, RoleState};
use super::timeouts::{DRIFT_BACKOFF_RESET_TIME, MAX_PLAYER_REPORT_DELAY};

/// Returns whether the sender of `body` waits for an answer. Refusals get none, so they cannot loop.
pub(super) fn expects_answer(body: &PeerBody<'_>) -> bool {
    !matches!(
        body,
        PeerBody::Gone | PeerBody::Dismissed | PeerBody::LeaseReturned | PeerBody::Release(_)
    )
}

pub(super) fn create_reply(
    message: &PeerMessage<'_>,
    epoch: Epoch,
    body: PeerBody<'static>,
) -> PeerMessage<'static> {
    PeerMessage { sender: message.receiver, receiver: message.sender, epoch, body }
}

/// Returns the answer of a host to a message for a replica that it does not have.
pub fn answer_for_missing_replica(message: &PeerMessage<'_>) -> Option<PeerMessage<'static>> {
    expects_answer(&message.body).then(|| create_reply(message, message.epoch, PeerBody::Gone))
}

impl Replica {
    /// Handles a message for this replica. Returns an answer for the address that it came from.
    pub fn handle_message(
        &mut self,
        now: HostTime,
        message: PeerMessage<'_>,
    ) -> Option<PeerMessage<'static>> {
        if self.completion.is_some()
            || (self.process_failure.is_some() && expects_answer(&message.body))
        {
            answer_for_missing_replica(&message)
        } else if let RoleState::Spare(_) = self.role {
            self.handle_leader_message(now, message)
        } else if self.get_peer().is_some_and(|peer| peer.replica == message.sender) {
            self.handle_peer_message(now, message)
        } else {
            self.handle_other_message(now, message)
        }
    }

    /// Handles a message to this member from a spare, or from a replica of another epoch.
    fn handle_other_message(
        &mut self,
        now: HostTime,
        message: PeerMessage<'_>,
    ) -> Option<PeerMessage<'static>> {
        let (sender, is_claiming) = (message.sender, self.arbiter.claim.is_some());
        // A claimed candidate may have read the record first, and the claim will show its outcome.
        if message.epoch > self.epoch && !is_claiming {
            self.arbiter.record_later_epoch(message.epoch);
        }
        let is_transfer_target =
            self.provisioning.transfer.as_ref().is_some_and(|it| it.target.replica == sender);
        let is_stale = message.epoch < self.epoch;
        let committed_step = self.execution.metadata.committed_step;
        let dismissal = create_reply(&message, self.epoch, PeerBody::Dismissed);
        let release = create_reply(&message, self.epoch, PeerBody::Release(now));
        match (message.body, self.spares.find_by_replica(sender)) {
            // A claim names only a spare that follows, and that has answered since it began to.
            (PeerBody::Acknowledgement(acknowledgement), spare)
                if acknowledgement.is_candidate
                    && message.epoch == self.epoch
                    && spare.as_ref().is_none_or(|it| it.get_progress().is_none()) =>
            {
                return Some(release);
            }
            (PeerBody::Acknowledgement(acknowledgement), Some(spare)) => {
                let progress = spare.get_progress_mut().filter(|_| !is_stale)?;
                progress.handle_acknowledgement(now, acknowledgement, &self.log);
            }
            // No later claim names it, so it need not stay.
            (PeerBody::Gone, _) if !is_claiming => {
                self.spares.handle_gone(sender);
                return Some(release);
            }
            // A spare of this epoch also answers so to a delayed message of an earlier one.
            (PeerBody::Dismissed, Some(_)) if !is_claiming && message.epoch > self.epoch => {
                self.spares.handle_gone(sender)
            }
            (PeerBody::Offer(mut offer), spare) if message.epoch <= self.epoch && !is_claiming => {
                offer.is_attached &= !is_stale;
                if spare.is_some() {
                    self.spares.accept_offer(now, sender, &offer, &self.log, committed_step);
                } else if is_transfer_target {
                    // The reply of the transfer is on its way.
                } else if self.epoch > Epoch(0) {
                    self.provisioning.offer = Some((sender, offer));
                } else {
                    return Some(dismissal);
                }
            }
            (PeerBody::LeaseReturned, _) => {
                if matches!(&self.role, RoleState::Primary(state) if state.predecessor == Some(sender))
                {
                    self.granted_lease_expiry = self.granted_lease_expiry.min(now);
                }
            }
            // A record that this replica knows omits the sender.
            (body, None)
                if is_stale && expects_answer(&body) && !matches!(body, PeerBody::Offer(_)) =>
            {
                return Some(dismissal);
            }
            _ => {}
        }
        None
    }

    /// Handles a message from the other member. Two replicas are members together in only one epoch.
    fn handle_peer_message(
        &mut self,
        now: HostTime,
        message: PeerMessage<'_>,
    ) -> Option<PeerMessage<'static>> {
        let peer = self.role.get_peer_mut()?;
        // A claimant that has not learned of its win sends in the previous epoch, and serves nobody.
        if expects_answer(&message.body) && message.epoch >= self.epoch {
            peer.heard_at = now;
        }
        match message.body {
            PeerBody::Append(append) => {
                if let (RoleState::Backup(state), false) = (&mut self.role, self.stage.is_sealed())
                {
                    let previous_offset = state.replay.receiver.received_offset;
                    let expiry = state.replay.handle_append(now, &mut state.upstream, &append);
                    let receiver = &state.replay.receiver;
                    state.interrupted_since = (receiver.has_gap()
                        && receiver.received_offset == previous_offset)
                        .then(|| state.interrupted_since.unwrap_or(now));
                    self.granted_lease_expiry = self.granted_lease_expiry.max(expiry);
                }
            }
            PeerBody::Acknowledgement(acknowledgement) => {
                let progress = self.role.get_backup_progress_mut()?;
                progress.handle_acknowledgement(now, acknowledgement, &self.log);
            }
            PeerBody::Preview { offset, fragment } => {
                if let RoleState::Backup(state) = &mut self.role {
                    let received_offset = state.replay.receiver.received_offset;
                    state.preview.receive_fragment(received_offset, offset, fragment);
                }
            }
            PeerBody::Configuration(configuration) => {
                self.handle_configuration(now, *configuration)
            }
            PeerBody::ReplaceMe { target_host, is_stalled, is_lagging, drift_backoff, spare } => {
                let target_host = target_host.map(str::to_owned);
                peer.replacement_request = Some(ReplacementRequest {
                    received_at: now,
                    target_host,
                    is_stalled,
                    is_lagging,
                    drift_backoff,
                    spare,
                });
            }
            // It refused this replica as a spare of an earlier epoch, before it needed it again.
            PeerBody::Dismissed if message.epoch < self.epoch => {}
            PeerBody::Sealed | PeerBody::Dismissed => {
                peer.sealed_at.get_or_insert(now);
                if message.body == PeerBody::Dismissed {
                    self.arbiter.is_dismissed |= message.epoch > self.epoch;
                    self.arbiter.request_read();
                }
                // A lease also stands for the leases of earlier primaries, until those have expired.
                let can_return_lease =
                    matches!(self.role, RoleState::Primary(_)) && self.granted_lease_expiry <= now;
                return can_return_lease
                    .then(|| create_reply(&message, self.epoch, PeerBody::LeaseReturned));
            }
            PeerBody::LeaseReturned => {
                if self.stage.is_sealed() {
                    self.granted_lease_expiry = self.granted_lease_expiry.min(now);
                }
            }
            PeerBody::PartialCopy(host) => self.provisioning.partial_copy_host = Some(host),
            PeerBody::SessionAnswered => self.execution.metadata.delivery_times.reset_silence(),
            PeerBody::Gone => peer.is_gone = true,
            PeerBody::Report(report) => self.inherited_report = Some(*report),
            // These were sent while the backup was a spare.
            PeerBody::Follow(_) | PeerBody::Offer(_) | PeerBody::Release(_) => {}
        }
        None
    }

    fn handle_configuration(&mut self, now: HostTime, configuration: Configuration) {
        let RoleState::Backup(state) = &mut self.role else { return };
        state.upstream.is_answer_due = true;
        if configuration.version <= state.configuration_version || self.arbiter.claim.is_some() {
            return;
        }
        state.configuration_version = configuration.version;
        self.player_report_delay = configuration.player_report_delay.min(MAX_PLAYER_REPORT_DELAY);
        state.drift_repeats_until =
            now + configuration.drift_repeat_time.min(DRIFT_BACKOFF_RESET_TIME);
        // A primary that suspects this replica may prepare its successor on this host. A takeover with
        // that spare would put both members on one host.
        state.spare = configuration.spare.filter(|it| it.host.name != self.identity.host.name);
        state.second_spare =
            configuration.second_spare.filter(|it| it.host.name != self.identity.host.name);
        if !self.stage.is_stable() {
            if !self.stage.is_sealed() && self.provisioning.transfer.is_none() {
                let replica = state.spare.as_ref().and_then(|spare| spare.replica);
                self.spares
                    .spares
                    .retain(|spare| replica.is_none() || spare.get_replica() == replica);
            }
            state.spare.iter().for_each(|location| self.spares.add_location(now, location));
        }
        self.arbiter.current.get_or_insert_with(|| {
            let record = MatchRecord {
                descriptor: self.descriptor.clone(),
                epoch: self.epoch,
                primary: state.primary.member.clone(),
                backup: self.identity.clone(),
                cause: configuration.cause,
                drift_count: configuration.drift_count,
                preemption_count: configuration.preemption_count,
                end: None,
                further_followers: Vec::new(),
                undecided_count: 0,
                is_unverified: false,
            };
            (Box::new(record), configuration.revision)
        });
    }

    pub(super) fn get_sender(&self) -> Sender {
        Sender { replica: self.identity.replica, epoch: self.epoch }
    }

    pub(super) fn send_to_peer(&self, environment: &mut impl Environment, body: PeerBody<'_>) {
        if let Some(peer) = self.get_peer() {
            self.get_sender().send_body(environment, peer, body);
        }
    }
}
