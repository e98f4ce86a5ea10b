//! The deliberate defects that alter messages between replicas.

use understudy_protocol::codec::encode_value;
use understudy_protocol::ids::Epoch;
use understudy_protocol::peer::{PeerBody, PeerMessage};
use understudy_protocol::records::MatchRecord;

use crate::network::get_address_index;
use crate::scenario::Defect;
use crate::world::World;

/// The factor between the lease that a primary believes in and the one that its backup has granted.
const LEASE_FACTOR: u32 = 8;

impl World {
    /// Applies the defect of the scenario to a `message` for the replica in `slot`.
    pub fn tamper_with_message(&self, slot: usize, message: &mut PeerMessage<'_>) {
        let PeerBody::Acknowledgement(acknowledgement) = &mut message.body else { return };
        match self.scenario.defect {
            Some(Defect::ExtendedLease) => acknowledgement.lease.duration *= LEASE_FACTOR,
            Some(Defect::ForgedAcknowledgement) => {
                let process = &self.slots[slot].process;
                (acknowledgement.executed_step, acknowledgement.digest) =
                    (process.program.step, process.digest);
                acknowledgement.log_digest = process.log_digest;
            }
            _ => {}
        }
    }

    /// Tells the candidate in `record` that its leader has abandoned it.
    pub fn forge_dismissal(&mut self, record: &MatchRecord) {
        let message = PeerMessage {
            sender: record.primary.replica,
            receiver: record.backup.replica,
            epoch: Epoch(record.epoch.0 - 1),
            body: PeerBody::Dismissed,
        };
        let [source, destination] = [&record.primary, &record.backup]
            .map(|member| get_address_index(member.host.peer_address));
        self.send_datagram(source, destination, encode_value(&message));
    }
}
