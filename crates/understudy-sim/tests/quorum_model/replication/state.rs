//! The replicas of one match, the primary of each epoch, the arbiter, and what players have received.

use super::log::Log;
use crate::replica_set::{MAX_REPLICA_COUNT, ReplicaSet, Symmetric};

/// Four epochs, and one for a recovery.
pub const MAX_EPOCH_COUNT: usize = 5;

/// A new generation adds this to the number of an epoch.
pub const GENERATION_STRIDE: u8 = 16;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    /// The primary has stopped for good.
    #[default]
    Ended,
    /// The arbiter has stored the claim, and the claimant does not know that yet.
    Stored,
    Sealing,
    Active,
}

/// The state of the primary of one epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Epoch {
    /// The number that the protocol uses. The model compares indexes, which ascend in the order of
    /// issue, and checks that the numbers do too.
    pub number: u8,
    pub phase: Phase,
    pub primary: ReplicaSet,
    pub members: ReplicaSet,
    /// The members of a claim whose outcome the primary does not know, or the empty set.
    pub proposed_members: ReplicaSet,
    pub is_proposal_stored: bool,
    pub sealed_members: ReplicaSet,
    /// The replicas whose leases have not expired.
    pub grantors: ReplicaSet,
    pub has_returned_leases: bool,
    pub committed_length: u8,
    /// While sealing, the best log among the answers. After the end, what may still be delivered.
    pub log: Log,
    /// The final steps of the stop claim that the primary has sent.
    pub final_steps: Option<Log>,
    /// Whether the primary has asked its followers to close the generation.
    pub is_closing: bool,
    pub closed_replicas: ReplicaSet,
}

impl Epoch {
    /// Returns whether an active primary has yet to wait out the grants of `sealed_members` (rule 39).
    pub fn is_waiting_for_leases(&self) -> bool {
        !self.sealed_members.is_empty()
    }

    pub fn get_generation(&self) -> u8 {
        self.number / GENERATION_STRIDE
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub accepted_epoch: u8,
    pub log: Log,
    /// By epoch, the length that its primary knows this replica to hold.
    pub acknowledged_lengths: [u8; MAX_EPOCH_COUNT],
    /// Whether it has closed the generation for the primary of `accepted_epoch`.
    pub is_closed: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub epoch: u8,
    pub members: ReplicaSet,
    pub has_end: bool,
    /// Whether the record is absent, or stamped with an earlier identity of the arbiter.
    pub is_stale: bool,
}

impl Record {
    pub fn accepts_claims(&self) -> bool {
        !self.has_end && !self.is_stale
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub replicas: [Replica; MAX_REPLICA_COUNT],
    pub epochs: [Epoch; MAX_EPOCH_COUNT],
    pub last_epoch: u8,
    pub record: Record,
    /// The members of a claim in flight whose revision is current, or the empty set.
    pub claimed_members: ReplicaSet,
    /// The members of an earlier revision, which only a mutation restores.
    pub earlier_members: ReplicaSet,
    /// Whether the first write of the generation of `last_epoch` is in flight, with the current identity.
    pub is_rewrite_in_flight: bool,
    pub entry_count: u8,
    pub change_count: u8,
    pub data_loss_count: u8,
    /// The log that ends with the exit of the program.
    pub exit_log: Option<Log>,
    /// The longest log whose output players have received.
    pub released: Log,
    /// The final steps of the first end that the arbiter has stored, even if it has lost them since.
    pub final_steps: Option<Log>,
    pub has_forked: bool,
    pub has_changed_end: bool,
}

impl State {
    pub fn get_accepted_epoch(&self, replica: usize) -> usize {
        self.replicas[replica].accepted_epoch.into()
    }

    pub fn get_record_epoch(&self) -> usize {
        self.record.epoch.into()
    }

    pub fn list_epochs(&self) -> impl Iterator<Item = (usize, &Epoch)> {
        self.epochs[..=self.last_epoch.into()].iter().enumerate()
    }

    /// Returns the replicas that the primary of `epoch` knows to hold its first `length` entries.
    pub fn get_holders(&self, epoch: usize, length: u8) -> ReplicaSet {
        let replicas = ReplicaSet::from_count(MAX_REPLICA_COUNT);
        self.epochs[epoch].primary
            | replicas
                .filter_replicas(|index| self.replicas[index].acknowledged_lengths[epoch] >= length)
    }

    /// Adds the epoch with the next index, and returns that index.
    pub fn issue_epoch(&mut self, epoch: Epoch) -> usize {
        self.last_epoch += 1;
        self.epochs[usize::from(self.last_epoch)] = epoch;
        self.last_epoch.into()
    }

    /// Stops the primary of `epoch`. Only its messages remain.
    pub fn end_epoch(&mut self, epoch: usize) {
        let Epoch { number, phase, log, is_closing, has_returned_leases, .. } = self.epochs[epoch];
        let log = if phase == Phase::Active { log } else { Log::EMPTY };
        self.epochs[epoch] =
            Epoch { number, log, is_closing, has_returned_leases, ..Epoch::default() };
        self.replicas.iter_mut().for_each(|replica| replica.acknowledged_lengths[epoch] = 0);
    }
}

impl Symmetric for State {
    type Replica = Replica;

    fn get_replicas(&mut self) -> &mut [Replica; MAX_REPLICA_COUNT] {
        &mut self.replicas
    }

    fn visit_sets(&mut self, mut visit: impl FnMut(&mut ReplicaSet)) {
        visit(&mut self.record.members);
        visit(&mut self.claimed_members);
        visit(&mut self.earlier_members);
        for epoch in &mut self.epochs[..=self.last_epoch.into()] {
            visit(&mut epoch.primary);
            visit(&mut epoch.members);
            visit(&mut epoch.proposed_members);
            visit(&mut epoch.sealed_members);
            visit(&mut epoch.grantors);
            visit(&mut epoch.closed_replicas);
        }
    }
}
