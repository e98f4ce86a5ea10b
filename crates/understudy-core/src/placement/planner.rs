//! Which hosts the two to four members of a match should have, and the next move towards them.
//!
//! The functions are pure. The caller decides which hosts are eligible and when a copy has failed,
//! performs one move, and asks again. See journal/zones-and-copysets.md.

use std::cmp::Reverse;

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, MAX_MEMBER_COUNT};

use super::crowding::Crowding;

const MIN_MEMBER_COUNT: usize = 2;

/// What a copy is to its match.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopyRole {
    /// The member that appends to the log.
    Primary,
    /// Any other member.
    Follower,
    /// A copy that is not in the record, and may not enter it yet.
    Learner,
    /// A learner that holds the committed log, and whose state has been verified.
    CertifiedLearner,
}

/// Whether a copy can stay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopyCondition {
    /// It answers.
    Healthy,
    /// It does not answer, but may return.
    Silent,
    /// It answers, and should be replaced, as in a drain.
    Leaving,
    /// It is gone, evicted, or has been silent for too long.
    Failed,
}

/// One copy of a match.
#[derive(Debug, Clone, Copy)]
pub struct MatchCopy<'a> {
    /// Its host.
    pub host: &'a HostIdentity,
    /// Its role.
    pub role: CopyRole,
    /// Its condition.
    pub condition: CopyCondition,
}

/// One step towards the members that a match should have. Each agent identifies a host.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PlannedMove {
    /// Copy the match to this host.
    AddLearner(AgentId),
    /// End the learner on this host.
    RemoveLearner(AgentId),
    /// Change the record in one claim.
    ChangeMembers {
        /// The certified learner that becomes a follower.
        added: Option<AgentId>,
        /// The followers that leave.
        removed: Vec<AgentId>,
    },
    /// Let the follower on this host become the primary.
    HandOver(AgentId),
}

fn compute_crowding(host: &HostIdentity, members: &[&HostIdentity]) -> Crowding {
    let other_members = members.iter().filter(|member| member.agent != host.agent);
    Crowding::new(other_members.map(|member| member.get_separation(host)))
}

/// Returns the first of the least crowded of `hosts` beside `members`.
fn choose_next_host<'a>(
    hosts: impl Iterator<Item = &'a HostIdentity>,
    members: &[&HostIdentity],
) -> Option<&'a HostIdentity> {
    hosts
        .filter(|host| members.iter().all(|member| member.name != host.name))
        .min_by_key(|host| compute_crowding(host, members))
}

/// Returns up to `copy_count` hosts for a new match, `primary` first. No other choice among `hosts`
/// exceeds the limit of a zone less, or else shares fewer racks, or else fewer zones.
///
/// `hosts` are those that accept a copy, in the order of preference.
///
/// # Panics
/// If `copy_count` is not 2, 3 or 4.
pub fn choose_member_hosts<'a>(
    primary: &'a HostIdentity,
    hosts: &[&'a HostIdentity],
    copy_count: usize,
) -> Vec<&'a HostIdentity> {
    assert!((MIN_MEMBER_COUNT..=MAX_MEMBER_COUNT).contains(&copy_count));
    let mut members = vec![primary];
    while members.len() < copy_count
        && let Some(host) = choose_next_host(hosts.iter().copied(), &members)
    {
        members.push(host);
    }
    members
}

/// Returns the next move of a match that aims for `copy_count` members, or `None` if it has those or
/// must wait. A move never leaves fewer than two members, and a match has one learner at a time.
///
/// `hosts` are as in [`choose_member_hosts`].
///
/// # Panics
/// If `copy_count` is not 2, 3 or 4.
pub fn plan_next_move(
    copies: &[MatchCopy<'_>],
    hosts: &[&HostIdentity],
    copy_count: usize,
) -> Option<PlannedMove> {
    assert!((MIN_MEMBER_COUNT..=MAX_MEMBER_COUNT).contains(&copy_count));
    let members = MemberSet::new(copies, copy_count);
    let primary = copies.iter().find(|copy| copy.role == CopyRole::Primary)?;
    if primary.condition == CopyCondition::Leaving
        && let Some(successor) = members.list_followers(CopyCondition::Healthy).next()
    {
        return Some(PlannedMove::HandOver(successor.agent));
    }
    let learner = (copies.iter())
        .find(|copy| matches!(copy.role, CopyRole::Learner | CopyRole::CertifiedLearner));
    if let Some(&MatchCopy { host, role, condition }) = learner {
        if matches!(condition, CopyCondition::Leaving | CopyCondition::Failed)
            || !members.needs_host(host)
        {
            return Some(PlannedMove::RemoveLearner(host.agent));
        }
        if (role, condition) == (CopyRole::CertifiedLearner, CopyCondition::Healthy) {
            let removed = members.list_replaced_followers(host);
            return Some(PlannedMove::ChangeMembers { added: Some(host.agent), removed });
        }
    }
    let remove_followers = |followers: Vec<&HostIdentity>| {
        let removable_count = members.count_members().saturating_sub(MIN_MEMBER_COUNT);
        let removed: Vec<_> = followers.iter().take(removable_count).map(|it| it.agent).collect();
        (!removed.is_empty()).then_some(PlannedMove::ChangeMembers { added: None, removed })
    };
    // A failed follower may leave no commit quorum, so its removal does not wait for a copy.
    let removal = remove_followers(members.list_followers(CopyCondition::Failed).collect());
    if removal.is_some() || learner.is_some() {
        return removal;
    }
    let free_hosts =
        hosts.iter().copied().filter(|host| copies.iter().all(|copy| copy.host.name != host.name));
    if let Some(host) =
        choose_next_host(free_hosts.filter(|host| members.needs_host(host)), &members.staying_hosts)
    {
        return Some(PlannedMove::AddLearner(host.agent));
    }
    let surplus =
        members.list_surplus_followers().filter(|_| members.staying_hosts.len() > copy_count);
    remove_followers(
        members.list_followers(CopyCondition::Leaving).chain(surplus.take(1)).collect(),
    )
}

struct MemberSet<'a> {
    copies: &'a [MatchCopy<'a>],
    copy_count: usize,
    /// The members that are neither leaving nor failed.
    staying_hosts: Vec<&'a HostIdentity>,
}

impl<'a> MemberSet<'a> {
    fn new(copies: &'a [MatchCopy<'a>], copy_count: usize) -> Self {
        let staying_copies = copies.iter().filter(|copy| {
            matches!(copy.role, CopyRole::Primary | CopyRole::Follower)
                && matches!(copy.condition, CopyCondition::Healthy | CopyCondition::Silent)
        });
        Self { copies, copy_count, staying_hosts: staying_copies.map(|copy| copy.host).collect() }
    }

    fn count_members(&self) -> usize {
        1 + self.copies.iter().filter(|copy| copy.role == CopyRole::Follower).count()
    }

    fn list_followers(&self, condition: CopyCondition) -> impl Iterator<Item = &'a HostIdentity> {
        (self.copies.iter())
            .filter(move |copy| (copy.role, copy.condition) == (CopyRole::Follower, condition))
            .map(|copy| copy.host)
    }

    /// Lists the staying followers, the most crowded first, and among those the silent ones.
    fn list_surplus_followers(&self) -> impl Iterator<Item = &'a HostIdentity> {
        let mut followers: Vec<_> = (self.list_followers(CopyCondition::Silent))
            .chain(self.list_followers(CopyCondition::Healthy))
            .collect();
        followers.sort_by_key(|host| Reverse(compute_crowding(host, &self.staying_hosts)));
        followers.into_iter()
    }

    /// Returns the follower in whose stead a member on `host` would let a complete set survive more failures.
    fn find_replaced_host(&self, host: &HostIdentity) -> Option<&'a HostIdentity> {
        let is_complete = self.staying_hosts.len() == self.copy_count;
        self.list_surplus_followers().filter(|_| is_complete).find(|follower| {
            let mut other_hosts = self.staying_hosts.clone();
            other_hosts.retain(|other| other != follower);
            compute_crowding(host, &other_hosts)
                .is_safer_than(compute_crowding(follower, &other_hosts), self.copy_count)
        })
    }

    /// Returns whether a member on `host` would complete the set, or improve it.
    fn needs_host(&self, host: &HostIdentity) -> bool {
        self.staying_hosts.len() < self.copy_count || self.find_replaced_host(host).is_some()
    }

    /// Lists the followers that leave in the claim that adds one on `host`.
    fn list_replaced_followers(&self, host: &HostIdentity) -> Vec<AgentId> {
        let mut removed: Vec<_> = self
            .list_followers(CopyCondition::Failed)
            .chain(self.find_replaced_host(host))
            .collect();
        let excess_count =
            (self.count_members() + 1 - removed.len()).saturating_sub(self.copy_count);
        removed.extend(self.list_followers(CopyCondition::Leaving).take(excess_count));
        removed.into_iter().map(|host| host.agent).collect()
    }
}
