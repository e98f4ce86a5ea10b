//! Sets of members, and their quorums.

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::records::{MAX_MEMBER_COUNT, Member};

/// Returns the size of a commit quorum of `member_count` members. Three copies survive any two failures.
pub fn get_commit_size(member_count: usize) -> usize {
    member_count.min(3)
}

/// Returns the size of a seal quorum, which is the least that intersects every commit quorum.
pub fn get_seal_size(member_count: usize) -> usize {
    member_count - get_commit_size(member_count) + 1
}

/// The identifiers of one to four members, the primary included.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct MemberSet {
    replicas: [ReplicaId; MAX_MEMBER_COUNT],
    count: usize,
}

impl FromIterator<ReplicaId> for MemberSet {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(replicas: I) -> Self {
        let mut set = Self { replicas: [ReplicaId(0); MAX_MEMBER_COUNT], count: 0 };
        for replica in replicas {
            debug_assert!(!set.contains(replica));
            set.replicas[set.count] = replica;
            set.count += 1;
        }
        set
    }
}

impl MemberSet {
    pub fn from_members(members: &[Member]) -> Self {
        members.iter().map(|member| member.replica).collect()
    }

    pub fn get_replicas(&self) -> &[ReplicaId] {
        &self.replicas[..self.count]
    }

    pub fn contains(&self, replica: ReplicaId) -> bool {
        self.get_replicas().contains(&replica)
    }

    /// Returns whether both sets have the same members, in any order.
    pub fn has_same_members(&self, other: &Self) -> bool {
        self.count == other.count && self.get_replicas().iter().all(|it| other.contains(*it))
    }

    pub fn get_commit_size(&self) -> usize {
        get_commit_size(self.count)
    }

    pub fn get_seal_size(&self) -> usize {
        get_seal_size(self.count)
    }

    /// Returns the greatest value that a commit quorum has reached. For the offsets 9, 7, 4 and 2 of
    /// four members it is 4.
    pub fn find_quorum_value<T: Ord + Copy + Default>(
        &self,
        get_value: impl Fn(ReplicaId) -> T,
    ) -> T {
        let mut values = [T::default(); MAX_MEMBER_COUNT];
        let values = &mut values[..self.count];
        for (value, replica) in values.iter_mut().zip(self.get_replicas()) {
            *value = get_value(*replica);
        }
        values.sort_unstable();
        values[self.count - self.get_commit_size()]
    }
}

/// The member sets that the record may name. There are two while the outcome of a change is unknown.
#[derive(Debug, Clone, Copy)]
pub(super) struct JointQuorum {
    pub current: MemberSet,
    pub proposed: Option<MemberSet>,
}

impl JointQuorum {
    /// Returns the greatest value that a commit quorum of each set has reached.
    pub fn find_quorum_value<T: Ord + Copy + Default>(
        &self,
        get_value: impl Fn(ReplicaId) -> T,
    ) -> T {
        let value = self.current.find_quorum_value(&get_value);
        self.proposed.map_or(value, |proposed| value.min(proposed.find_quorum_value(&get_value)))
    }

    /// Returns whether `replica` is a member whatever the outcome.
    fn is_certain_member(&self, replica: ReplicaId) -> bool {
        self.current.contains(replica) && self.proposed.is_none_or(|set| set.contains(replica))
    }

    /// Returns whether the change replaces the only follower, so that no follower is a member in both outcomes.
    pub fn is_replacing_only_follower(&self) -> bool {
        self.current.count == 2 && self.proposed.is_some_and(|set| set.count == 2)
    }

    /// Returns whether a new digest entry may name `replica`. If the primary is damaged and fails, its
    /// verifier must be a member to deny the entry. Two members need not survive both faults.
    pub fn is_eligible_verifier(&self, replica: ReplicaId) -> bool {
        self.is_certain_member(replica)
            || (self.is_replacing_only_follower() && self.current.contains(replica))
    }

    /// Returns whether `replica` is a member in either outcome.
    pub fn is_possible_member(&self, replica: ReplicaId) -> bool {
        self.current.contains(replica) || self.proposed.is_some_and(|set| set.contains(replica))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_set(mask: u32) -> MemberSet {
        (0..6).filter(|index| mask & 1 << index != 0).map(ReplicaId).collect()
    }

    fn list_member_masks() -> impl Iterator<Item = u32> {
        (0..64u32).filter(|mask| (2..=4).contains(&mask.count_ones()))
    }

    #[test]
    fn every_seal_quorum_intersects_every_joint_commit_quorum() {
        for (current, proposed) in
            list_member_masks().flat_map(|it| list_member_masks().map(move |other| (it, other)))
        {
            let quorum =
                JointQuorum { current: create_set(current), proposed: Some(create_set(proposed)) };
            for holders in (0..64).filter(|it| quorum.find_quorum_value(|id| it & 1 << id.0 != 0)) {
                for stored in [current, proposed] {
                    let other_count = (stored & !holders).count_ones() as usize;
                    assert!(other_count < create_set(stored).get_seal_size());
                }
            }
        }
    }

    #[test]
    fn survivors_of_two_failures_can_seal_three_or_four_members() {
        let sizes = [0b11, 0b111, 0b1111].map(create_set);
        assert_eq!(
            sizes.map(|set| (set.get_commit_size(), set.get_seal_size())),
            [(2, 1), (3, 1), (3, 2)]
        );
    }

    #[test]
    fn quorum_value_ignores_one_slow_member_only_of_four() {
        let get_offset = |replica: ReplicaId| [9, 2, 7, 4][replica.0 as usize];
        let offsets = [0b101, 0b111, 0b1111].map(|it| create_set(it).find_quorum_value(get_offset));
        assert_eq!(offsets, [7, 2, 4]);
    }
}
