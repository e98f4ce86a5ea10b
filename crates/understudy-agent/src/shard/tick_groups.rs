//! Groups the light primaries of a shard by the shard of their backups. The members of a group tick
//! at the same phase, so they share wake-ups and datagrams on both hosts.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use understudy_core::replica::TickPhase;

use super::peer_outbox::RemoteShard;

/// The CPU time of one tick of all members, up to which a group takes new ones. It is what the group
/// can add to the latency of its last member.
const MAX_GROUP_COST: Duration = Duration::from_millis(1);

/// About as many records or acknowledgements fit a datagram.
const MAX_MEMBER_COUNT: usize = 12;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct GroupKey {
    shard: RemoteShard,
    number: usize,
}

/// The part that one primary has in its group.
#[derive(Debug)]
pub(super) struct GroupMembership {
    key: GroupKey,
    cost: Duration,
}

#[derive(Debug, Clone, Copy, Default)]
struct GroupLoad {
    member_count: usize,
    cost: Duration,
}

/// It holds no empty group, so the number of replicas bounds it.
#[derive(Default)]
pub(super) struct TickGroups {
    loads: HashMap<GroupKey, GroupLoad>,
}

impl TickGroups {
    /// Updates `membership` for a primary with the given shard of its backup and CPU time of a tick,
    /// or ends it. Returns the phase of the group.
    pub fn update_membership(
        &mut self,
        membership: &mut Option<GroupMembership>,
        request: Option<(RemoteShard, Duration)>,
    ) -> Option<TickPhase> {
        let previous_key = membership.take().map(|previous| self.leave_group(&previous));
        let (shard, cost) = request.filter(|(_, cost)| *cost <= MAX_GROUP_COST / 2)?;
        let has_room = |key: &GroupKey, max_cost: Duration| {
            let load = self.loads.get(key).copied().unwrap_or_default();
            load.member_count < MAX_MEMBER_COUNT && load.cost + cost <= max_cost
        };
        // Costs are noisy, so a member stays in a group that would not take it now.
        let key = previous_key
            .filter(|key| key.shard == shard && has_room(key, MAX_GROUP_COST * 3 / 2))
            .or_else(|| {
                (0..)
                    .map(|number| GroupKey { shard, number })
                    .find(|key| has_room(key, MAX_GROUP_COST))
            })?;
        let load = self.loads.entry(key).or_default();
        load.member_count += 1;
        load.cost += cost;
        *membership = Some(GroupMembership { key, cost });
        Some(TickPhase(self.loads.hasher().hash_one(key) as u16))
    }

    fn leave_group(&mut self, membership: &GroupMembership) -> GroupKey {
        let load = self.loads.get_mut(&membership.key).expect("a group with a member exists");
        load.member_count -= 1;
        load.cost -= membership.cost;
        if load.member_count == 0 {
            self.loads.remove(&membership.key);
        }
        membership.key
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::ids::AgentId;

    use super::*;

    /// Updates a membership, and returns the number of its group.
    fn update_member(
        groups: &mut TickGroups,
        membership: &mut Option<GroupMembership>,
        agent: u64,
        cost_microseconds: u64,
    ) -> Option<usize> {
        let shard = RemoteShard { agent: AgentId(agent), index: 0 };
        groups.update_membership(
            membership,
            Some((shard, Duration::from_micros(cost_microseconds))),
        )?;
        membership.as_ref().map(|membership| membership.key.number)
    }

    #[test]
    fn limits_a_group_by_cost_and_size_and_omits_heavy_matches() {
        let mut groups = TickGroups::default();
        let mut join_group = |agent, cost| update_member(&mut groups, &mut None, agent, cost);
        assert_eq!(
            [400, 400, 400, 200, 501].map(|cost| join_group(1, cost)),
            [Some(0), Some(0), Some(1), Some(0), None]
        );
        let numbers = [10; MAX_MEMBER_COUNT + 1].map(|cost| join_group(2, cost));
        assert_eq!(numbers[MAX_MEMBER_COUNT - 1..], [Some(0), Some(1)]);
    }

    #[test]
    fn keeps_a_member_through_noise_and_forgets_empty_groups() {
        let (mut groups, mut memberships) = (TickGroups::default(), [const { None }; 4]);
        for (cost, expected) in [(250, [0; 4]), (350, [0; 4]), (450, [0, 1, 0, 0])] {
            let numbers = memberships
                .each_mut()
                .map(|membership| update_member(&mut groups, membership, 1, cost));
            assert_eq!(numbers, expected.map(Some), "cost={cost}");
        }
        for membership in &mut memberships {
            assert_eq!(groups.update_membership(membership, None), None);
        }
        assert!(groups.loads.is_empty());
    }
}
