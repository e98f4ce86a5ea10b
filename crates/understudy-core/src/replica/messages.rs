//! Filters and dispatches peer messages.

use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::peer::{PeerBody, PeerMessage};
use understudy_protocol::records::Member;
use understudy_protocol::time::HostTime;

use super::environment::{Completion, Environment};
use super::failure::ReplacementRequest;
use super::{Replica, Role};

/// The addressing of messages from this replica to another.
#[derive(Clone, Copy)]
pub(super) struct Channel<'a> {
    pub sender: ReplicaId,
    pub epoch: Epoch,
    pub receiver: &'a Member,
}

impl Channel<'_> {
    pub fn send_body(self, environment: &mut impl Environment, body: PeerBody<'_>) {
        let message = PeerMessage {
            sender: self.sender,
            receiver: self.receiver.replica,
            epoch: self.epoch,
            body,
        };
        environment.send_message(&self.receiver.host, &message);
    }
}

/// Returns whether the sender of `body` waits for an answer. Refusals get none, so they cannot loop.
fn expects_answer(body: &PeerBody<'_>) -> bool {
    !matches!(body, PeerBody::Gone | PeerBody::Dismissed | PeerBody::LeaseReturned)
}

fn create_reply(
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
        let is_from_peer =
            self.peer.as_ref().is_some_and(|peer| peer.member.replica == message.sender);
        if self.completion.is_some()
            || (self.process_failure.is_some() && expects_answer(&message.body))
        {
            return answer_for_missing_replica(&message);
        }
        if is_from_peer {
            return self.handle_peer_message(now, message);
        }
        if self.reconfiguration.get_candidate_id() == Some(message.sender) {
            self.handle_candidate_message(now, message.body);
            return None;
        }
        if message.body == PeerBody::LeaseReturned && self.predecessor == Some(message.sender) {
            self.granted_lease_expiry = self.granted_lease_expiry.min(now);
        }
        // The sender was never claimed, or a record that this replica has won omits it.
        expects_answer(&message.body)
            .then(|| create_reply(&message, self.epoch, PeerBody::Dismissed))
    }

    fn handle_peer_message(
        &mut self,
        now: HostTime,
        message: PeerMessage<'_>,
    ) -> Option<PeerMessage<'static>> {
        // A seeder addresses its candidate in the next epoch only if its claim has won.
        if self.role == Role::Candidate
            && message.epoch == self.epoch.get_next()
            && expects_answer(&message.body)
        {
            self.become_backup(now, message.epoch);
        }
        let peer = self.peer.as_mut()?;
        if expects_answer(&message.body) {
            peer.heard_at = now;
        }
        match message.body {
            PeerBody::Append(append) => self.handle_append(now, &append),
            PeerBody::Acknowledgement(acknowledgement) => {
                self.backup.as_mut()?.handle_acknowledgement(now, acknowledgement);
            }
            PeerBody::Spare(location) if self.role == Role::Backup => {
                self.spare.location = location
            }
            PeerBody::Spare(_) => {}
            PeerBody::ReplaceMe { target_host, is_stalled } => {
                let target_host = target_host.map(str::to_owned);
                peer.replacement_request =
                    Some(ReplacementRequest { received_at: now, target_host, is_stalled });
            }
            PeerBody::Dismissed if self.role == Role::Candidate => {
                self.completion = Some(Completion::Retired)
            }
            PeerBody::Sealed | PeerBody::Dismissed => {
                peer.sealed_at.get_or_insert(now);
                if message.body == PeerBody::Dismissed {
                    self.arbiter.request_read();
                }
                // A lease also stands for the leases of earlier primaries, until those have expired.
                let can_return_lease =
                    self.role == Role::Primary && self.granted_lease_expiry <= now;
                return can_return_lease
                    .then(|| create_reply(&message, self.epoch, PeerBody::LeaseReturned));
            }
            PeerBody::LeaseReturned => {
                if self.sealed_step.is_some() {
                    self.granted_lease_expiry = self.granted_lease_expiry.min(now);
                }
            }
            PeerBody::Gone => peer.is_gone = true,
            PeerBody::Report(report) => self.inherited_report = Some(*report),
        }
        None
    }

    pub(super) fn send_to_peer(&self, environment: &mut impl Environment, body: PeerBody<'_>) {
        if let Some(peer) = &self.peer {
            self.send_to_member(environment, &peer.member, body);
        }
    }

    pub(super) fn send_to_member(
        &self,
        environment: &mut impl Environment,
        receiver: &Member,
        body: PeerBody<'_>,
    ) {
        Channel { sender: self.identity.replica, epoch: self.epoch, receiver }
            .send_body(environment, body);
    }
}
