//! The members that may name a spare in a claim, which decide whether it may leave and what it may run.
//!
//! A member pins the spare when it first suspects the other, so that its claim needs no round trip after
//! the seal. It releases the spare if it does not name it after all. Both messages carry a time of that
//! member, so a delayed release cannot end a later pin.
//!
//! A spare cannot undo a step. While both members may name it, it therefore takes only records that
//! both hold. If only one may, it also runs the further records of that one during its claim, so that
//! their output is verified when the claim is decided. It then serves the other member no more.

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::peer::FollowerRole;
use understudy_protocol::time::HostTime;

use super::Replica;
use super::role::RoleState;

/// An epoch has two members. The pin of a further leader is refused.
const MAX_PIN_COUNT: usize = 2;

#[derive(Debug)]
struct Pin {
    leader: ReplicaId,
    /// The time of the latest request, on the clock of `leader`.
    requested_at: HostTime,
    /// When the first request arrived.
    since: HostTime,
}

#[derive(Debug, Default)]
pub(super) struct Candidacy {
    pins: Vec<Pin>,
    /// Whether the leader of the only pin has sent records that the other member may lack.
    is_exclusive: bool,
}

impl Candidacy {
    /// Returns whether the spare may handle an append in which `leader` gives it `role`, and if so
    /// records that role. `requested_at` is the time of the latest append of `leader`.
    pub fn admit_append(
        &mut self,
        now: HostTime,
        leader: ReplicaId,
        role: FollowerRole,
        requested_at: HostTime,
    ) -> bool {
        let is_pinned = self.is_pinned_by(leader);
        if self.is_exclusive {
            return is_pinned;
        }
        match role {
            FollowerRole::Spare | FollowerRole::SecondSpare => {
                self.release_pin(leader, requested_at)
            }
            FollowerRole::Candidate if is_pinned => {
                for pin in self.pins.iter_mut().filter(|pin| pin.leader == leader) {
                    pin.requested_at = pin.requested_at.max(requested_at);
                }
            }
            FollowerRole::Candidate if self.pins.len() < MAX_PIN_COUNT => {
                self.pins.push(Pin { leader, requested_at, since: now })
            }
            FollowerRole::Nominee if is_pinned && self.pins.len() == 1 => self.is_exclusive = true,
            FollowerRole::Candidate | FollowerRole::Nominee | FollowerRole::Backup => return false,
        }
        true
    }

    /// Ends the pin of `leader`, unless it has renewed that at `released_at` or later on its clock.
    pub fn release_pin(&mut self, leader: ReplicaId, released_at: HostTime) {
        if !self.is_exclusive {
            self.pins.retain(|pin| pin.leader != leader || pin.requested_at >= released_at);
        }
    }

    /// Returns whether `leader` may name the spare in its claim.
    pub fn is_pinned_by(&self, leader: ReplicaId) -> bool {
        self.pins.iter().any(|pin| pin.leader == leader)
    }

    /// Returns since when a claim may name the spare. Meanwhile it never discards itself.
    pub fn get_start_time(&self) -> Option<HostTime> {
        self.pins.first().map(|pin| pin.since)
    }
}

impl Replica {
    /// Returns whether this spare has taken the uncommitted records of one member, and so serves no other.
    pub fn is_exclusive_candidate(&self) -> bool {
        matches!(&self.role, RoleState::Spare(state) if state.candidacy.is_exclusive)
    }
}

#[cfg(test)]
mod tests {
    use FollowerRole::{Candidate, Nominee, Spare};

    use super::*;

    const LEADERS: [ReplicaId; 2] = [ReplicaId(1), ReplicaId(2)];

    /// Each append has the index of its leader, its role and its time. Returns which are admitted, and
    /// which leaders may then name the spare.
    fn admit_appends<const N: usize>(
        appends: [(usize, FollowerRole, u64); N],
    ) -> ([bool; N], [bool; 2]) {
        let mut candidacy = Candidacy::default();
        let results = appends.map(|(index, role, time)| {
            candidacy.admit_append(HostTime(0), LEADERS[index], role, HostTime(time))
        });
        (results, LEADERS.map(|leader| candidacy.is_pinned_by(leader)))
    }

    #[test]
    fn only_a_leader_whose_pin_has_arrived_may_name_the_spare() {
        assert_eq!(admit_appends([(0, Spare, 1), (1, Nominee, 1)]), ([true, false], [false; 2]));
        assert_eq!(admit_appends([(0, Candidate, 1), (1, Spare, 2)]), ([true; 2], [true, false]));
    }

    #[test]
    fn only_a_release_after_the_latest_request_ends_a_pin() {
        for (time, expected) in [(2, true), (3, true), (4, false)] {
            let appends = [(0, Candidate, 3), (0, Candidate, 1), (0, Spare, time)];
            assert_eq!(admit_appends(appends).1, [expected, false], "release at {time}");
        }
    }

    #[test]
    fn the_first_nomination_excludes_the_other_leader() {
        let appends = [(0, Candidate, 1), (0, Nominee, 2), (1, Spare, 3), (1, Candidate, 4)];
        assert_eq!(admit_appends(appends), ([true, true, false, false], [true, false]));
    }

    #[test]
    fn a_candidate_of_both_leaders_takes_no_records_of_a_nomination() {
        let appends = [(0, Candidate, 1), (1, Candidate, 1), (0, Nominee, 2), (1, Nominee, 2)];
        assert_eq!(admit_appends(appends), ([true, true, false, false], [true, true]));
    }
}
