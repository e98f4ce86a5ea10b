//! Chooses when the primaries of a shard tick. Light ones whose backups share a shard form a group
//! with one phase, so they share wake-ups and datagrams on both hosts. Any other is a group by itself.
//! The phases are spread over the tick interval, so that no group waits for the updates of another.

use std::time::Duration;

use understudy_core::replica::TickPhase;

use super::peer_outbox::RemoteShard;

/// The CPU time of one tick of all members, up to which a group takes new ones. It is what the group
/// can add to the latency of its last member.
const MAX_GROUP_COST: Duration = Duration::from_millis(1);

/// About as many records or acknowledgements fit a datagram.
const MAX_MEMBER_COUNT: usize = 12;

/// The part that one primary has in its group.
#[derive(Debug)]
pub(super) struct GroupMembership {
    group_index: usize,
    cost: Duration,
}

#[derive(Debug, Default)]
struct Group {
    /// The shard of the backups, if the members are light.
    backup_shard: Option<RemoteShard>,
    member_count: usize,
    cost: Duration,
}

pub(super) struct TickGroups {
    /// An empty group is reused before one is added, so the replica capacity bounds the length.
    groups: Vec<Group>,
    /// Keeps the phases apart from those of other shards.
    phase_offset: u16,
}

impl Default for TickGroups {
    fn default() -> Self {
        Self { groups: Vec::new(), phase_offset: fastrand::u16(..) }
    }
}

impl TickGroups {
    /// Updates `membership` for a primary with the given shard of its backup and CPU time of a tick,
    /// or ends it. Returns the phase of the group.
    pub fn update_membership(
        &mut self,
        membership: &mut Option<GroupMembership>,
        request: Option<(RemoteShard, Duration)>,
    ) -> Option<TickPhase> {
        let previous_index = membership.take().map(|GroupMembership { group_index, cost }| {
            self.groups[group_index].member_count -= 1;
            self.groups[group_index].cost -= cost;
            group_index
        });
        let (shard, cost) = request?;
        let backup_shard = (cost <= MAX_GROUP_COST / 2).then_some(shard);
        let has_room = |group: &Group, max_cost: Duration| {
            backup_shard.is_some()
                && group.backup_shard == backup_shard
                && (1..MAX_MEMBER_COUNT).contains(&group.member_count)
                && group.cost + cost <= max_cost
        };
        // Costs are noisy, so a member stays in a group that would not take it now.
        let group_index = previous_index
            .filter(|&index| has_room(&self.groups[index], MAX_GROUP_COST * 3 / 2))
            .or_else(|| self.groups.iter().position(|group| has_room(group, MAX_GROUP_COST)))
            .or(previous_index.filter(|&index| self.groups[index].member_count == 0))
            .or_else(|| self.groups.iter().position(|group| group.member_count == 0))
            .unwrap_or_else(|| {
                self.groups.push(Group::default());
                self.groups.len() - 1
            });
        let group = &mut self.groups[group_index];
        group.backup_shard = backup_shard;
        group.member_count += 1;
        group.cost += cost;
        *membership = Some(GroupMembership { group_index, cost });
        // With the bits reversed, each further index halves one of the largest gaps.
        let position = (group_index as u16).reverse_bits().wrapping_add(self.phase_offset);
        Some(TickPhase { position, is_shared: backup_shard.is_some() })
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::ids::AgentId;

    use super::*;

    /// Updates a membership, and returns the index of its group.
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
        membership.as_ref().map(|membership| membership.group_index)
    }

    #[test]
    fn limits_a_group_by_cost_and_size_and_separates_heavy_matches() {
        let mut groups = TickGroups::default();
        let mut join_group = |agent, cost| update_member(&mut groups, &mut None, agent, cost);
        assert_eq!(
            [400, 400, 400, 200, 501, 501].map(|cost| join_group(1, cost)),
            [0, 0, 1, 0, 2, 3].map(Some)
        );
        let numbers = [10; MAX_MEMBER_COUNT + 1].map(|cost| join_group(2, cost));
        assert_eq!(numbers[MAX_MEMBER_COUNT - 1..], [Some(4), Some(5)]);
    }

    #[test]
    fn keeps_a_member_through_noise_and_reuses_empty_groups() {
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
        assert_eq!(update_member(&mut groups, &mut None, 2, 2_000), Some(0));
    }

    #[test]
    fn keeps_the_phases_of_heavy_matches_apart_and_constant() {
        let request = (RemoteShard { agent: AgentId(1), index: 0 }, Duration::from_millis(1));
        for match_count in 2..40 {
            let mut groups = TickGroups::default();
            let mut memberships: Vec<_> = (0..match_count).map(|_| None).collect();
            let mut list_positions = || -> Vec<_> {
                (memberships.iter_mut())
                    .map(|it| groups.update_membership(it, Some(request)).unwrap().position)
                    .collect()
            };
            let mut positions = list_positions();
            assert_eq!(list_positions(), positions);
            positions.sort_unstable();
            positions.push(positions[0]);
            let min_gap = positions.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])).min();
            assert!(min_gap >= Some(u16::MAX / (2 * match_count)), "match_count={match_count}");
        }
    }
}
