//! Sets of replicas, the quorums of rule 2, and the renaming of replicas for symmetry reduction.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

/// Five replicas, and one on a new host for a recovery.
pub const MAX_REPLICA_COUNT: usize = 6;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ReplicaSet(u8);

impl ReplicaSet {
    pub const EMPTY: Self = Self(0);

    pub fn from_replica(replica: usize) -> Self {
        Self(1 << replica)
    }

    /// Returns the set of the replicas below `count`.
    pub fn from_count(count: usize) -> Self {
        Self((1 << count) - 1)
    }

    pub fn get_count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains_replica(self, replica: usize) -> bool {
        self.0 >> replica & 1 == 1
    }

    pub fn contains_set(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    pub fn insert_replica(&mut self, replica: usize) {
        self.0 |= 1 << replica;
    }

    pub fn remove_replica(&mut self, replica: usize) {
        self.0 &= !(1 << replica);
    }

    pub fn get_first(self) -> usize {
        assert!(!self.is_empty(), "the set has no first replica");
        self.0.trailing_zeros() as usize
    }

    pub fn list_replicas(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let replica = (!self.is_empty()).then(|| self.get_first())?;
            self.remove_replica(replica);
            Some(replica)
        })
    }

    pub fn list_subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).map(Self).filter(move |&subset| self.contains_set(subset))
    }

    pub fn filter_replicas(self, is_selected: impl Fn(usize) -> bool) -> Self {
        Self(self.list_replicas().map(|replica| u8::from(is_selected(replica)) << replica).sum())
    }

    /// Returns whether a record may name this set as its members (rule 1).
    pub fn is_valid_member_set(self, primary: usize) -> bool {
        self.contains_replica(primary) && (2..=4).contains(&self.get_count())
    }

    pub fn get_commit_quorum_size(self) -> usize {
        self.get_count().min(3)
    }

    /// Returns true if `members` is empty, so that an absent proposal imposes nothing.
    pub fn is_commit_quorum(self, members: Self) -> bool {
        (self & members).get_count() >= members.get_commit_quorum_size()
    }

    /// A seal quorum is a set that intersects each commit quorum.
    pub fn is_seal_quorum(self, members: Self) -> bool {
        !(members - self).is_commit_quorum(members)
    }

    /// Returns the number of simultaneous failures that these members must survive (P6).
    pub fn get_tolerated_failure_count(self) -> usize {
        if self.get_count() >= 3 { 2 } else { 1 }
    }
}

impl BitAnd for ReplicaSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for ReplicaSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for ReplicaSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for ReplicaSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.list_replicas()).finish()
    }
}

/// A state that names replicas only by their index in `get_replicas` and in the sets of `visit_sets`.
pub trait Symmetric {
    type Replica: Copy + Ord;

    fn get_replicas(&mut self) -> &mut [Self::Replica; MAX_REPLICA_COUNT];

    /// Calls `visit` with each set of the state, 64 at most, in an order that names do not affect.
    fn visit_sets(&mut self, visit: impl FnMut(&mut ReplicaSet));

    /// Sorts the first `replica_count` replicas by their state and the sets that contain them.
    fn sort_replicas(&mut self, replica_count: usize) {
        let mut memberships = [0_u64; MAX_REPLICA_COUNT];
        self.visit_sets(|set| {
            for (replica, bits) in memberships.iter_mut().enumerate() {
                *bits = *bits << 1 | u64::from(set.contains_replica(replica));
            }
        });
        let replicas = *self.get_replicas();
        let mut order: [usize; MAX_REPLICA_COUNT] = std::array::from_fn(|index| index);
        order[..replica_count]
            .sort_unstable_by_key(|&index| (memberships[index], &replicas[index]));
        if order.is_sorted() {
            return;
        }
        *self.get_replicas() = order.map(|index| replicas[index]);
        self.visit_sets(|set| {
            let bits = order.iter().enumerate().map(|(new, &old)| (set.0 >> old & 1) << new);
            *set = ReplicaSet(bits.fold(0, BitOr::bitor));
        });
    }
}
