//! The seals that a spare has seen in its epoch, which decide whose records it may run.
//!
//! A spare cannot undo a step. While both members may name it, it therefore takes only records that
//! both hold. If only one may, it also runs the further records of that one during its claim, so that
//! their output is verified when the claim is decided. It then serves the other member no more.

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::peer::FollowerRole;
use understudy_protocol::time::HostTime;

/// The members whose claim on the next epoch may name a spare.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Claimants {
    #[default]
    None,
    One(ReplicaId),
    /// One member, which has also sent records that the other may lack.
    Exclusive(ReplicaId),
    Both,
}

#[derive(Debug, Default)]
pub(super) struct Candidacy {
    claimants: Claimants,
    /// Since when a claim may name the spare. It then never discards itself.
    pub since: Option<HostTime>,
}

impl Candidacy {
    /// Returns whether the spare may handle an append in which `leader` gives it `role`, and if so
    /// records that role.
    pub fn admit_append(&mut self, now: HostTime, leader: ReplicaId, role: FollowerRole) -> bool {
        self.claimants = match (self.claimants, role) {
            (Claimants::Exclusive(claimant), _) => return claimant == leader,
            (Claimants::One(claimant), FollowerRole::Nominee) if claimant == leader => {
                Claimants::Exclusive(leader)
            }
            (_, FollowerRole::Nominee | FollowerRole::Backup) => return false,
            (_, FollowerRole::Spare) => return true,
            (Claimants::None, FollowerRole::Candidate) => Claimants::One(leader),
            (Claimants::One(claimant), _) if claimant == leader => return true,
            (Claimants::One(_) | Claimants::Both, FollowerRole::Candidate) => Claimants::Both,
        };
        self.since.get_or_insert(now);
        true
    }

    /// Returns whether `leader` may name the spare in its claim.
    pub fn is_open_to(&self, leader: ReplicaId) -> bool {
        match self.claimants {
            Claimants::None => false,
            Claimants::One(claimant) | Claimants::Exclusive(claimant) => claimant == leader,
            Claimants::Both => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use FollowerRole::{Candidate, Nominee, Spare};

    use super::*;

    const LEADERS: [ReplicaId; 2] = [ReplicaId(1), ReplicaId(2)];

    /// Returns which of the `appends` are admitted, and which leaders may then name the spare.
    fn admit_appends<const N: usize>(
        appends: [(usize, FollowerRole); N],
    ) -> ([bool; N], [bool; 2]) {
        let mut candidacy = Candidacy::default();
        let results =
            appends.map(|(index, role)| candidacy.admit_append(HostTime(0), LEADERS[index], role));
        (results, LEADERS.map(|leader| candidacy.is_open_to(leader)))
    }

    #[test]
    fn only_a_leader_whose_seal_has_arrived_may_name_the_spare() {
        assert_eq!(admit_appends([(0, Spare), (1, Nominee)]), ([true, false], [false, false]));
        assert_eq!(admit_appends([(0, Candidate), (1, Spare)]), ([true, true], [true, false]));
    }

    #[test]
    fn the_first_nomination_excludes_the_other_leader() {
        let appends = [(0, Candidate), (0, Nominee), (1, Spare), (1, Candidate), (0, Candidate)];
        assert_eq!(admit_appends(appends), ([true, true, false, false, true], [true, false]));
    }

    #[test]
    fn a_candidate_of_both_leaders_takes_no_records_of_a_nomination() {
        let appends = [(0, Candidate), (1, Candidate), (0, Nominee), (1, Nominee)];
        assert_eq!(admit_appends(appends), ([true, true, false, false], [true, true]));
    }
}
