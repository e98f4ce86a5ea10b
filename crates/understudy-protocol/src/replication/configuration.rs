//! The part of a match record that the replicas exchange and change.

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, ReplicaId, Revision};
use crate::records::{
    MAX_MEMBER_COUNT, MatchDescriptor, MatchEnd, MatchRecord, Member, ReconfigurationCause,
};

/// What the arbiter holds of a [`Configuration`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecordState {
    /// The record of this generation is not known to be stored, so no claim can compare with it.
    Unstored,
    /// The record is stored, and the match runs.
    Running,
    /// The record has an end.
    Ended,
}

/// The counters of a match record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriftCounts {
    /// [`MatchRecord::drift_count`].
    pub drift_count: u32,
    /// [`MatchRecord::preemption_count`].
    pub preemption_count: u32,
    /// [`MatchRecord::undecided_count`].
    pub undecided_count: u32,
}

/// A match record without its descriptor and the details of its end. It fits in a datagram.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The epoch. It has exactly one primary, and its followers may change.
    pub epoch: Epoch,
    /// What the arbiter holds.
    pub state: RecordState,
    /// The revision of the record. While it is unstored, this is the first revision of the content of
    /// the arbiter in which it will be stored, or 0 for a new match.
    pub revision: Revision,
    /// The members, the primary first. Only the primary of a new match has no follower.
    pub members: Vec<Member>,
    /// Why the primary last changed, or a member was last removed.
    pub cause: ReconfigurationCause,
    /// The counters.
    pub counts: DriftCounts,
}

impl Configuration {
    /// Returns the configuration of `record`, which is stored at `revision`.
    pub fn from_record(record: &MatchRecord, revision: Revision) -> Self {
        Self {
            epoch: record.epoch,
            state: if record.end.is_some() { RecordState::Ended } else { RecordState::Running },
            revision,
            members: record.list_members().cloned().collect(),
            cause: record.cause,
            counts: DriftCounts {
                drift_count: record.drift_count,
                preemption_count: record.preemption_count,
                undecided_count: record.undecided_count,
            },
        }
    }

    /// Returns the record to store.
    ///
    /// # Panics
    /// If there are fewer than two members.
    pub fn create_record(&self, descriptor: MatchDescriptor, end: Option<MatchEnd>) -> MatchRecord {
        MatchRecord {
            descriptor,
            epoch: self.epoch,
            primary: self.members[0].clone(),
            backup: self.members[1].clone(),
            cause: self.cause,
            drift_count: self.counts.drift_count,
            preemption_count: self.counts.preemption_count,
            end,
            further_followers: self.members[2..].to_vec(),
            undecided_count: self.counts.undecided_count,
            is_unverified: false,
            offered_revision: Revision(0),
        }
    }

    /// Returns the unverified record that a replica stores while the arbiter lacks this configuration.
    ///
    /// # Panics
    /// If there are fewer than two members.
    pub fn create_offer(&self, descriptor: MatchDescriptor) -> MatchRecord {
        let record = self.create_record(descriptor, None);
        MatchRecord { is_unverified: true, offered_revision: self.revision, ..record }
    }

    /// Returns whether the members are distinct, and their number and the epoch are in range.
    pub fn is_valid(&self) -> bool {
        let members = &self.members;
        let min_member_count = if self.state == RecordState::Unstored { 1 } else { 2 };
        self.epoch <= Epoch::MAX
            && (min_member_count..=MAX_MEMBER_COUNT).contains(&members.len())
            && (1..members.len())
                .all(|index| members[..index].iter().all(|it| it.replica != members[index].replica))
    }

    /// Returns the primary of a valid configuration.
    pub fn get_primary(&self) -> &Member {
        &self.members[0]
    }

    /// Returns the index of `replica` in `members`.
    pub fn find_member_index(&self, replica: ReplicaId) -> Option<usize> {
        self.members.iter().position(|member| member.replica == replica)
    }

    /// Returns whether this configuration was written after `other`.
    pub fn is_later_than(&self, other: &Self) -> bool {
        (self.epoch, self.state, self.revision) > (other.epoch, other.state, other.revision)
    }
}
