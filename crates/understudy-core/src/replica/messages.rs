//! Passes peer messages to the node, and handles the notices that are not part of replication.

use understudy_protocol::replication::{Body, Message, Notice};
use understudy_protocol::time::HostTime;

use super::Replica;
use super::environment::{Completion, Environment};

/// Returns the answer of a host to a message for a replica that it does not have. A refusal gets none,
/// so that refusals cannot loop.
pub fn answer_for_missing_replica(message: &Message<'_>) -> Option<Message<'static>> {
    let Message { sender, receiver, epoch, .. } = *message;
    (!matches!(message.body, Body::ReplicaNotFound | Body::Dismissed { .. })).then_some(Message {
        sender: receiver,
        receiver: sender,
        epoch,
        body: Body::ReplicaNotFound,
    })
}

impl Replica {
    /// Handles a message for this replica. Returns an answer for the address that it came from.
    pub fn handle_message(
        &mut self,
        now: HostTime,
        message: Message<'_>,
    ) -> Option<Message<'static>> {
        if self.completion.is_some() {
            return answer_for_missing_replica(&message);
        }
        let Body::Notice(notice) = message.body else {
            return self.node.handle_message(now, &message).unwrap_or_else(|error| {
                tracing::warn!(name = self.descriptor.name, epoch = %message.epoch, sender = %message.sender, %error, "log fragment dropped");
                None
            });
        };
        let configuration = self.get_configuration();
        if (message.sender, message.epoch)
            == (configuration.get_primary().replica, configuration.epoch)
        {
            self.handle_notice(now, notice);
        }
        None
    }

    /// Returns whether the driver may omit the call of `advance_state` after messages for which
    /// `Body::is_log_traffic` is true. The previous deadline then stays.
    pub fn can_postpone_advance(&self, now: HostTime) -> bool {
        self.node.can_postpone_update(now)
    }

    fn handle_notice(&mut self, now: HostTime, notice: Notice) {
        match notice {
            Notice::Report(report) => self.reporter.inherited_report = Some(*report),
            Notice::SessionAnswered => self.execution.metadata.delivery_times.reset_silence(),
            Notice::PlayerReportDelay(delay) => self.player_reports.set_delay(delay),
            Notice::StagedPages(host) => self.transfers.handle_staged_pages(now, *host),
            Notice::StartFailed if self.is_starting() => {
                self.completion = Some(Completion::Retired)
            }
            Notice::StartFailed => {}
            Notice::Settled => self.reporter.has_successor_settled = true,
        }
    }

    /// Sends `notice` from this primary to all followers and learners.
    pub(super) fn send_notice(&self, environment: &mut impl Environment, notice: Notice) {
        let (sender, epoch) = (self.get_id(), self.get_configuration().epoch);
        let mut message = Message { sender, receiver: sender, epoch, body: Body::Notice(notice) };
        for peer in self.list_peers() {
            message.receiver = peer.replica;
            environment.send_message(&peer.host, &message);
        }
    }
}
