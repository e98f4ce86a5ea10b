//! Chooses when the primaries of a shard tick. Light ones whose backups share a shard form a group, so they
//! share wake-ups and datagrams on both hosts. Small groups share a phase, and any other primary has its own.
//! The phases are spread over the tick interval, so that none waits for the updates of another.

use std::time::Duration;

use understudy_core::replica::TickPhase;

use super::peer_outbox::RemoteShard;

/// The CPU time of one tick of all members, up to which a group, or a phase on a fast network, takes new ones. It is what they
/// can add to the latency of the last member.
const MAX_GROUP_COST: Duration = Duration::from_millis(1);

/// Costs are noisy, so a member stays up to this cost.
const MAX_RETAINED_COST: Duration = Duration::from_micros(1_500);

/// A phase may cost half of the round trip that each commit needs anyway, up to this. Groups with different
/// backups then share the datagrams to their other followers, where the network is the scarce resource.
const MAX_PHASE_COST: Duration = Duration::from_millis(6);

/// The round trip averages over about this many samples, so that one stall moves no phase.
const ROUND_TRIP_SAMPLE_COUNT: u32 = 256;

/// About as many records or acknowledgements fit a datagram.
const MAX_MEMBER_COUNT: usize = 12;

/// A member stays for this many updates after its backup has changed. A busy host changes backups often, and a
/// match shares nothing during the 50 ticks in which it moves to another phase.
const MAX_MISMATCH_COUNT: u8 = 4;

/// The part that one primary has in its group.
#[derive(Debug)]
pub(super) struct GroupMembership {
    group_index: usize,
    cost: Duration,
    is_shared: bool,
    /// The consecutive updates in which its backup was not on the shard of the group.
    mismatch_count: u8,
}

impl GroupMembership {
    pub fn get_group_index(&self) -> usize {
        self.group_index
    }

    /// Returns whether the primary is light enough to tick together with others.
    pub fn is_shared(&self) -> bool {
        self.is_shared
    }
}

#[derive(Debug, Default)]
struct Group {
    /// The shard of the backups, if the members are light.
    backup_shard: Option<RemoteShard>,
    member_count: usize,
    cost: Duration,
    phase_index: usize,
}

pub(super) struct TickGroups {
    /// An empty group is reused before one is added, so the replica capacity bounds the length.
    groups: Vec<Group>,
    /// Keeps the phases apart from those of other shards.
    phase_offset: u16,
    /// The mean round trip from the light primaries to their backups.
    round_trip: Duration,
}

impl Default for TickGroups {
    fn default() -> Self {
        Self { groups: Vec::new(), phase_offset: fastrand::u16(..), round_trip: Duration::ZERO }
    }
}

impl TickGroups {
    /// Records the round trip from one light primary to its backup.
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        let sample = round_trip.min(4 * MAX_PHASE_COST);
        self.round_trip =
            (self.round_trip * (ROUND_TRIP_SAMPLE_COUNT - 1) + sample) / ROUND_TRIP_SAMPLE_COUNT;
    }

    /// Returns how many times the cost of a group the ticks of one phase may take.
    pub fn get_phase_scale(&self) -> f32 {
        (self.round_trip / 2).clamp(MAX_GROUP_COST, MAX_PHASE_COST).div_duration_f32(MAX_GROUP_COST)
    }

    /// Updates `membership` for a primary with the given shard of its backup and CPU time of a tick,
    /// or ends it. Returns the phase of the group.
    pub fn update_membership(
        &mut self,
        membership: &mut Option<GroupMembership>,
        request: Option<(RemoteShard, Duration)>,
    ) -> Option<TickPhase> {
        let previous = membership.take().inspect(|previous| {
            self.groups[previous.group_index].member_count -= 1;
            self.groups[previous.group_index].cost -= previous.cost;
        });
        let (shard, cost) = request?;
        let is_shared = cost <= MAX_GROUP_COST / 2;
        let (mut backup_shard, mut mismatch_count) = (is_shared.then_some(shard), 0);
        if let Some(previous) = previous.as_ref().filter(|it| it.is_shared && is_shared)
            && self.groups[previous.group_index].backup_shard != backup_shard
            && previous.mismatch_count < MAX_MISMATCH_COUNT
        {
            backup_shard = self.groups[previous.group_index].backup_shard;
            mismatch_count = previous.mismatch_count + 1;
        }
        let previous_index = previous.map(|previous| previous.group_index);
        let group_index = self.choose_group(previous_index, backup_shard, cost);
        let group = &mut self.groups[group_index];
        group.backup_shard = backup_shard;
        group.member_count += 1;
        group.cost += cost;
        *membership = Some(GroupMembership { group_index, cost, is_shared, mismatch_count });
        let phase_index = self.choose_phase(group_index);
        self.groups[group_index].phase_index = phase_index;
        // With the bits reversed, each further index halves one of the largest gaps.
        let position = (phase_index as u16).reverse_bits().wrapping_add(self.phase_offset);
        Some(TickPhase { position, is_shared })
    }

    fn choose_group(
        &mut self,
        previous_index: Option<usize>,
        backup_shard: Option<RemoteShard>,
        cost: Duration,
    ) -> usize {
        let has_capacity = |group: &Group, max_cost: Duration| {
            backup_shard.is_some()
                && group.backup_shard == backup_shard
                && (1..MAX_MEMBER_COUNT).contains(&group.member_count)
                && group.cost + cost <= max_cost
        };
        previous_index
            .filter(|&index| has_capacity(&self.groups[index], MAX_RETAINED_COST))
            .or_else(|| self.groups.iter().position(|group| has_capacity(group, MAX_GROUP_COST)))
            .or(previous_index.filter(|&index| self.groups[index].member_count == 0))
            .or_else(|| self.groups.iter().position(|group| group.member_count == 0))
            .unwrap_or_else(|| {
                self.groups.push(Group::default());
                self.groups.len() - 1
            })
    }

    /// Returns the first phase that the group at `group_index` can share, or else its present one, or a free one.
    fn choose_phase(&self, group_index: usize) -> usize {
        // The cost of the other groups in each phase. Nothing can join a heavy one.
        let mut costs = vec![None; self.groups.len()];
        let get_cost = |group: &Group| group.backup_shard.map_or(Duration::MAX, |_| group.cost);
        for (index, other) in self.groups.iter().enumerate() {
            if index != group_index && other.member_count > 0 {
                let cost = costs[other.phase_index].get_or_insert(Duration::ZERO);
                *cost = cost.saturating_add(get_cost(other));
            }
        }
        let group = &self.groups[group_index];
        let scale = self.get_phase_scale();
        let can_share = |index: usize, max_cost: Duration| {
            let max_cost = max_cost.mul_f32(scale);
            costs[index].is_some_and(|cost| cost.saturating_add(get_cost(group)) <= max_cost)
        };
        let present_index = group.phase_index;
        (0..costs.len())
            .find(|&index| {
                can_share(
                    index,
                    if index == present_index { MAX_RETAINED_COST } else { MAX_GROUP_COST },
                )
            })
            .or(costs[present_index].is_none().then_some(present_index))
            .or_else(|| costs.iter().position(Option::is_none))
            .expect("there are as many phases as groups")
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

    /// Updates each of `memberships` for the backup on its agent, and returns their phases.
    fn list_phases(
        groups: &mut TickGroups,
        memberships: &mut [Option<GroupMembership>],
        get_agent: impl Fn(u64) -> u64,
    ) -> Vec<u16> {
        let update_phase = |(index, membership)| {
            let shard = RemoteShard { agent: AgentId(get_agent(index)), index: 0 };
            let request = Some((shard, Duration::from_micros(100)));
            groups.update_membership(membership, request).unwrap().position
        };
        (0..).zip(memberships).map(update_phase).collect()
    }

    #[test]
    fn small_groups_share_a_phase_within_the_cost_limit_and_are_never_split() {
        for (member_count, agent_count, expected_phase_count) in
            [(9, 3, 1), (18, 6, 2), (150, 30, 15)]
        {
            let mut groups = TickGroups::default();
            let mut memberships: Vec<_> = (0..member_count).map(|_| None).collect();
            let mut update_phases =
                || list_phases(&mut groups, &mut memberships, |it| it % agent_count);
            (0..3).for_each(|_| drop(update_phases()));
            let phases = update_phases();
            assert_eq!(update_phases(), phases);
            assert_eq!(
                phases[agent_count as usize..],
                phases[..phases.len() - agent_count as usize]
            );
            let mut counts = std::collections::BTreeMap::<_, usize>::new();
            phases.iter().for_each(|phase| *counts.entry(phase).or_default() += 1);
            assert!(counts.len() <= expected_phase_count, "{counts:?}");
            assert!(counts.values().all(|count| *count <= 15), "{counts:?}");
        }
    }

    #[test]
    fn phases_merge_while_round_trips_are_long_and_separate_afterwards() {
        let mut groups = TickGroups::default();
        let mut memberships: Vec<_> = (0..75).map(|_| None).collect();
        // The round trip, its number of samples, and the range of the largest number of members in a phase.
        for case @ (milliseconds, sample_count, expected_counts) in [
            (1, 1_000, (6, 15)),
            (100, 10, (6, 15)),
            (8, 2_000, (36, 40)),
            (100, 1_000, (57, 60)),
            (1, 2_000, (6, 15)),
        ] {
            let round_trip = Duration::from_millis(milliseconds);
            (0..sample_count).for_each(|_| groups.record_round_trip(round_trip));
            let mut update_phases = || list_phases(&mut groups, &mut memberships, |it| it % 25);
            (0..3).for_each(|_| drop(update_phases()));
            let phases = update_phases();
            assert_eq!(update_phases(), phases, "{case:?}");
            let count_members = |phase| phases.iter().filter(|it| *it == phase).count();
            let count = phases.iter().map(count_members).max().unwrap();
            assert!((expected_counts.0..=expected_counts.1).contains(&count), "{case:?}: {count}");
        }
    }

    #[test]
    fn follows_a_new_backup_only_once_it_has_lasted() {
        let (mut groups, mut memberships) = (TickGroups::default(), [const { None }; 3]);
        for (membership, agent) in memberships.iter_mut().zip([1, 1, 2]) {
            update_member(&mut groups, membership, agent, 100);
        }
        let indexes = [2, 2, 1, 2, 2, 2, 2, 2]
            .map(|agent| update_member(&mut groups, &mut memberships[0], agent, 100).unwrap());
        assert_eq!(indexes, [0, 0, 0, 0, 0, 0, 0, 1]);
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
