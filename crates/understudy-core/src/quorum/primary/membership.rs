//! Chooses the members that the record should name. It is a function of the conditions of the followers.

use smallvec::SmallVec;
use understudy_protocol::ids::ReplicaId;

use crate::quorum::members::MemberSet;

/// What a follower can do for the match, from least to most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Capability {
    /// Nothing, at present.
    Nothing,
    /// It stores the log, and its process has stalled.
    Storage,
    /// It stores the log, and verifies once it has a certified copy.
    Repairable,
    /// It stores the log and verifies.
    Verification,
}

/// Whether a member should stay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Tenure {
    Staying,
    /// It leaves once a learner replaces it: this one, or else any.
    Replaceable(Option<ReplicaId>),
    /// It leaves without a replacement.
    Expired,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Candidate {
    pub replica: ReplicaId,
    pub capability: Capability,
    /// Absent for a learner.
    pub tenure: Option<Tenure>,
}

/// Returns the members, if they include a verifier. `member_count` is the number to aim for.
pub(super) fn plan_members(
    primary: ReplicaId,
    candidates: &[Candidate],
    member_count: usize,
) -> Option<MemberSet> {
    let mut followers: SmallVec<[Candidate; 4]> = candidates
        .iter()
        .filter(|it| it.tenure.is_some_and(|it| it != Tenure::Expired))
        .copied()
        .collect();
    for learner in candidates
        .iter()
        .filter(|it| it.tenure.is_none() && it.capability == Capability::Verification)
    {
        let leaving_index = followers.iter().position(|it| {
            matches!(it.tenure, Some(Tenure::Replaceable(target)) if target.is_none_or(|it| it == learner.replica))
        });
        let has_verifier = followers.iter().any(|it| it.capability == Capability::Verification);
        let failed_index = (0..followers.len())
            .filter(|index| followers[*index].capability <= Capability::Storage || !has_verifier)
            .min_by_key(|index| followers[*index].capability);
        match (leaving_index, failed_index) {
            (Some(index), _) => followers[index] = *learner,
            _ if followers.len() + 1 < member_count => followers.push(*learner),
            (None, Some(index)) => followers[index] = *learner,
            (None, None) => {}
        }
    }
    let collect_members = |followers: &[Candidate]| -> MemberSet {
        [primary].into_iter().chain(followers.iter().map(|follower| follower.replica)).collect()
    };
    let storing_count = followers.iter().filter(|it| it.capability >= Capability::Storage).count();
    if 1 + storing_count < collect_members(&followers).get_commit_size() {
        followers.retain(|follower| follower.capability >= Capability::Storage);
    }
    followers
        .iter()
        .any(|it| it.capability == Capability::Verification)
        .then(|| collect_members(&followers))
}

/// Returns `candidates` after making each expired verifier wait for a replacement. Without any verifier there is
/// no plan, so the dead members would stay too.
pub(super) fn retain_verifiers(candidates: &mut [Candidate]) -> &[Candidate] {
    for candidate in candidates.iter_mut().filter(|it| it.capability == Capability::Verification) {
        if candidate.tenure == Some(Tenure::Expired) {
            candidate.tenure = Some(Tenure::Replaceable(None));
        }
    }
    candidates
}

#[cfg(test)]
mod tests {
    use super::Capability::*;
    use super::*;

    const STAYING: Option<Tenure> = Some(Tenure::Staying);
    const EXPIRED: Option<Tenure> = Some(Tenure::Expired);
    const LEAVING: Option<Tenure> = Some(Tenure::Replaceable(None));

    /// Returns the followers in the plan. They are numbered from 1.
    fn plan_followers(
        followers: &[(Capability, Option<Tenure>)],
        member_count: usize,
    ) -> Option<Vec<u64>> {
        let candidates: Vec<_> = (1..)
            .zip(followers)
            .map(|(id, &(capability, tenure))| Candidate {
                replica: ReplicaId(id),
                capability,
                tenure,
            })
            .collect();
        let members = plan_members(ReplicaId(0), &candidates, member_count)?;
        Some(members.get_replicas()[1..].iter().map(|replica| replica.0).collect())
    }

    #[test]
    fn removes_a_silent_member_only_if_it_has_expired_or_no_quorum_remains() {
        let (healthy, silent) = ((Verification, STAYING), (Nothing, STAYING));
        assert_eq!(plan_followers(&[silent, healthy, healthy], 4), Some(vec![1, 2, 3]));
        assert_eq!(plan_followers(&[(Nothing, EXPIRED), healthy, healthy], 4), Some(vec![2, 3]));
        assert_eq!(plan_followers(&[silent, healthy, silent], 4), Some(vec![2]));
        assert_eq!(plan_followers(&[silent, healthy], 4), Some(vec![2]));
        assert_eq!(plan_followers(&[silent, (Verification, EXPIRED), healthy], 4), Some(vec![3]));
    }

    #[test]
    fn never_plans_members_without_a_verifier() {
        assert_eq!(plan_followers(&[(Nothing, STAYING), (Repairable, STAYING)], 4), None);
        assert_eq!(plan_followers(&[(Verification, EXPIRED), (Repairable, None)], 2), None);
    }

    #[test]
    fn a_certified_learner_replaces_a_leaving_or_failed_member_or_fills_a_vacancy() {
        let (healthy, learner) = ((Verification, STAYING), (Verification, None));
        assert_eq!(plan_followers(&[healthy, learner, (Repairable, None)], 4), Some(vec![1, 2]));
        assert_eq!(plan_followers(&[healthy, learner], 2), Some(vec![1]));
        assert_eq!(
            plan_followers(&[(Verification, LEAVING), healthy, learner], 4),
            Some(vec![3, 2])
        );
        assert_eq!(plan_followers(&[(Storage, STAYING), learner], 2), Some(vec![2]));
        assert_eq!(plan_followers(&[(Nothing, STAYING), learner], 4), Some(vec![2]));
        assert_eq!(plan_followers(&[(Repairable, STAYING), learner], 2), Some(vec![2]));
        let moving = (Verification, Some(Tenure::Replaceable(Some(ReplicaId(3)))));
        assert_eq!(plan_followers(&[moving, learner, learner], 2), Some(vec![3]));
    }
}
