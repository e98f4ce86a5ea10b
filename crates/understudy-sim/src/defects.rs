//! The deliberate defects that alter messages between replicas.

use understudy_protocol::codec::encode_value;
use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::records::MatchRecord;
use understudy_protocol::replication::{Body, EntryPosition, LogProgress, Message};

use crate::scenario::Defect;
use crate::world::World;

/// The factor between the lease that a primary believes in and the one that its follower has granted.
const LEASE_FACTOR: u32 = 8;

/// The bound on the reports that a learner has sent before a claim names it.
const MAX_REPORT_COUNT: u64 = 100;

impl World {
    /// Applies the defect of the scenario to a `message` for the replica in `slot`. Returns whether it arrives.
    pub fn tamper_with_message(&self, slot: usize, message: &mut Message<'_>) -> bool {
        let Some(defect) = self.scenario.defect else { return true };
        let is_disturbed = self.disturbances.ends_at.is_some();
        let is_spare = |slot: usize| {
            is_disturbed
                && self.find_spare_host(self.slots[slot].match_index) == Some(self.slots[slot].host)
        };
        match (defect, &mut message.body) {
            (Defect::ExtendedLease, Body::Acknowledgement(report)) => {
                report.lease.duration_microseconds *= LEASE_FACTOR
            }
            (Defect::ForgedAcknowledgement, Body::Acknowledgement(report)) if is_disturbed => {
                let position = EntryPosition { epoch: message.epoch, offset: u64::MAX };
                report.execution.attestations.record_position(position);
                if let Some(process) = &mut report.execution.process {
                    (process.step, process.digest) = (Step(0), OutputDigest::default());
                    (process.memory_digest, process.checked_offset) = (None, 0);
                }
            }
            (Defect::ForgedStorage, Body::Append(append)) if is_spare(slot) => {
                append.fragment.bytes = &[]
            }
            (Defect::ForgedStorage, Body::Acknowledgement(report))
                if is_spare(self.slots_by_replica[&message.sender]) =>
            {
                let received_offset = u64::MAX;
                report.log =
                    LogProgress::Matched { received_offset, has_gap: false, is_staged: false };
            }
            (Defect::DroppedSeal, Body::Sealed(_)) => return false,
            (Defect::HiddenProcess, Body::Sealed(reply)) => reply.execution.process = None,
            (Defect::HiddenProcess, Body::Acknowledgement(report)) if is_disturbed => {
                report.execution.process = None
            }
            _ => {}
        }
        true
    }

    /// Tells each learner that `record` names that the primary does not need it.
    pub fn forge_dismissal(&mut self, record: &MatchRecord) {
        let source = self.slots[self.slots_by_replica[&record.primary.replica]].host;
        for follower in record.list_followers() {
            let host = self.slots[self.slots_by_replica[&follower.replica]].host;
            for sequence in 0..MAX_REPORT_COUNT {
                let message = Message {
                    sender: record.primary.replica,
                    receiver: follower.replica,
                    epoch: record.epoch,
                    body: Body::Dismissed { sequence },
                };
                self.send_datagram(source, host, encode_value(&message));
            }
        }
    }
}
