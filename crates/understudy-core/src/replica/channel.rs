//! The addressing of messages from one replica to another.

use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::peer::{PeerBody, PeerMessage};
use understudy_protocol::records::{HostIdentity, Member};

use super::environment::Environment;

/// A replica as the sender of messages.
#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub replica: ReplicaId,
    pub epoch: Epoch,
}

impl Sender {
    pub fn open_channel(self, receiver: ReplicaId, host: &HostIdentity) -> Channel<'_> {
        Channel { sender: self, receiver, host }
    }

    pub fn send_body(
        self,
        environment: &mut impl Environment,
        member: &Member,
        body: PeerBody<'_>,
    ) {
        self.open_channel(member.replica, &member.host).send_body(environment, body);
    }
}

#[derive(Clone, Copy)]
pub(super) struct Channel<'a> {
    sender: Sender,
    receiver: ReplicaId,
    host: &'a HostIdentity,
}

impl Channel<'_> {
    pub fn send_body(self, environment: &mut impl Environment, body: PeerBody<'_>) {
        let Sender { replica: sender, epoch } = self.sender;
        environment
            .send_message(self.host, &PeerMessage { sender, receiver: self.receiver, epoch, body });
    }
}
