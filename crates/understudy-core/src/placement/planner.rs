//! Which member of a match should move, so that the members survive more failures of racks and zones.
//!
//! The functions are pure. [`Placement::choose_host`](super::Placement::choose_host) finds the host of
//! the successor, and the primary changes the members. See journal/zones-and-copysets.md.

use std::cmp::Reverse;

use understudy_protocol::records::HostIdentity;

use super::Rank;
use super::crowding::Crowding;

/// The condition on the host of the successor of a copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Replacement {
    pub(super) rank: Rank,
    /// The crowding of the replaced copy.
    crowding: Crowding,
    member_count: usize,
    requirement: Requirement,
}

/// How the crowding of a successor must compare with that of the replaced copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Requirement {
    Safer,
    NoMoreCrowded,
    NoMoreCrowdedInRack,
}

impl Replacement {
    /// Returns the condition that the successor of the copy on `host` is no more crowded by `other_hosts`.
    pub fn new(rank: Rank, host: &HostIdentity, other_hosts: &[&HostIdentity]) -> Self {
        let crowding = compute_crowding(host, other_hosts);
        Self {
            rank,
            crowding,
            member_count: other_hosts.len() + 1,
            requirement: Requirement::NoMoreCrowded,
        }
    }

    /// Returns the weaker condition that the successor shares its rack with no more copies.
    pub fn ignore_zones(self) -> Self {
        Self { requirement: Requirement::NoMoreCrowdedInRack, ..self }
    }

    /// Returns the condition that the successor is less crowded, or `None` if no host could be.
    pub fn require_improvement(self) -> Option<Self> {
        let replacement = Self { requirement: Requirement::Safer, ..self };
        replacement.allows_crowding(Crowding::default()).then_some(replacement)
    }

    /// Returns whether a successor on `host` meets the condition beside `other_hosts`.
    pub fn allows_host(self, host: &HostIdentity, other_hosts: &[&HostIdentity]) -> bool {
        self.allows_crowding(compute_crowding(host, other_hosts))
    }

    /// Returns whether the match is safer without the copy than with it, if that has no successor.
    pub fn should_remove_copy(self) -> bool {
        self.crowding.endangers_seal_quorum(self.member_count)
    }

    pub(super) fn allows_crowding(self, crowding: Crowding) -> bool {
        match self.requirement {
            Requirement::Safer => crowding.is_safer_than(self.crowding, self.member_count),
            Requirement::NoMoreCrowded => !self.crowding.is_safer_than(crowding, self.member_count),
            Requirement::NoMoreCrowdedInRack => {
                crowding.get_rack_copy_count() <= self.crowding.get_rack_copy_count()
            }
        }
    }
}

fn compute_crowding(host: &HostIdentity, other_hosts: &[&HostIdentity]) -> Crowding {
    Crowding::new(other_hosts.iter().map(|other| other.get_separation(host)))
}

/// Returns the first of the least crowded of `hosts` beside `members`. Placement chooses among all of those.
pub fn choose_next_host<'a>(
    hosts: &[&'a HostIdentity],
    members: &[&HostIdentity],
) -> Option<&'a HostIdentity> {
    let free_hosts = hosts.iter().copied().filter(|host| !members.contains(host));
    free_hosts.min_by_key(|host| compute_crowding(host, members))
}

/// Returns `hosts` without the one at `index`.
pub fn list_other_hosts<'a>(hosts: &[&'a HostIdentity], index: usize) -> Vec<&'a HostIdentity> {
    [&hosts[..index], &hosts[index + 1..]].concat()
}

/// Returns the index of each follower that a move could make safer, with the condition on its successor.
/// The most crowded comes first, and then the last in the record. `member_hosts` begins with the primary.
pub fn list_crowded_followers(member_hosts: &[&HostIdentity]) -> Vec<(usize, Replacement)> {
    let describe_follower = |index| {
        let other_hosts = list_other_hosts(member_hosts, index);
        let replacement =
            Replacement::new(Rank::from_index(index), member_hosts[index], &other_hosts);
        Some((index, replacement.require_improvement()?))
    };
    let mut followers: Vec<_> = (1..member_hosts.len()).filter_map(describe_follower).collect();
    followers.sort_by_key(|(index, replacement)| Reverse((replacement.crowding, *index)));
    followers
}
