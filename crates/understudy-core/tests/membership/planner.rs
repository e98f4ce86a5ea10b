//! The planner of member sets, against an exhaustive search.

use std::collections::BTreeMap;

use understudy_core::placement::planner::CopyCondition::{Failed, Healthy, Leaving, Silent};
use understudy_core::placement::planner::CopyRole::{CertifiedLearner, Follower, Learner, Primary};
use understudy_core::placement::planner::{
    CopyCondition, CopyRole, MatchCopy, PlannedMove, choose_member_hosts, plan_next_move,
};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;

use crate::{create_records, declare_zones};

fn create_hosts(host_count: usize, rack_count: usize, zone_count: usize) -> Vec<HostIdentity> {
    let records = declare_zones(create_records(host_count, rack_count), rack_count, zone_count);
    records.into_iter().map(|record| record.identity).collect()
}

/// Returns 2 to 9 hosts in racks and zones of uneven sizes.
fn generate_hosts(random: &mut fastrand::Rng) -> Vec<HostIdentity> {
    let mut hosts = create_hosts(24, random.usize(1..=8), random.usize(..=4));
    random.shuffle(&mut hosts);
    hosts.truncate(random.usize(2..=9));
    hosts
}

/// Returns the members beyond the limit of their zone, and the pairs of members in one rack.
fn measure_risk(members: &[&HostIdentity]) -> (usize, usize) {
    let (mut zones, mut racks) = (BTreeMap::new(), BTreeMap::new());
    for host in members {
        *zones.entry(host.zone.as_ref().unwrap_or(&host.rack)).or_insert(0usize) += 1;
        *racks.entry(&host.rack).or_insert(0usize) += 1;
    }
    let zone_limit = if members.len() == 2 { 1 } else { 2 };
    (
        zones.values().map(|count| count.saturating_sub(zone_limit)).sum(),
        racks.values().map(|count| count * (count - 1) / 2).sum(),
    )
}

fn find_least_risk(hosts: &[&HostIdentity], member_count: usize) -> (usize, usize) {
    let masks = (0u32..1 << hosts.len()).filter(|mask| mask.count_ones() as usize == member_count);
    let risks = masks.map(|mask| {
        let members = hosts.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        measure_risk(&members.map(|(_, host)| *host).collect::<Vec<_>>())
    });
    risks.min().unwrap()
}

#[test]
fn initial_set_has_the_least_risk_of_all_sets() {
    for seed in 0..3_000 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (hosts, copy_count) = (generate_hosts(random), random.usize(2..=4));
        let hosts: Vec<_> = hosts.iter().collect();
        let members = choose_member_hosts(hosts[0], &hosts, copy_count);
        assert_eq!((members[0], members.len()), (hosts[0], copy_count.min(hosts.len())));
        assert_eq!(measure_risk(&members), find_least_risk(&hosts, members.len()), "seed {seed}");
    }
}

#[test]
fn initial_set_uses_every_zone_and_the_preferred_hosts() {
    let hosts = create_hosts(18, 9, 3);
    let preferred_hosts = [3, 6, 9, 4, 1, 7, 8, 5].map(|index| &hosts[index]);
    let members = choose_member_hosts(&hosts[0], &preferred_hosts, 4);
    assert_eq!(members.iter().map(|host| host.agent.0).collect::<Vec<_>>(), [0, 4, 8, 3]);
}

fn apply_move<'a>(copies: &mut Vec<MatchCopy<'a>>, hosts: &[&'a HostIdentity], step: PlannedMove) {
    let mut set_role = |agent, role| {
        copies.iter_mut().find(|copy| copy.host.agent == agent).unwrap().role = role;
    };
    match step {
        PlannedMove::AddLearner(agent) => {
            assert!(copies.iter().all(|copy| copy.host.agent != agent));
            let host = hosts.iter().find(|host| host.agent == agent).unwrap();
            copies.push(MatchCopy { host, role: Learner, condition: Healthy });
        }
        PlannedMove::RemoveLearner(agent) => copies.retain(|copy| copy.host.agent != agent),
        PlannedMove::ChangeMembers { added, removed } => {
            added.into_iter().for_each(|agent| set_role(agent, Follower));
            copies.retain(|copy| copy.role != Follower || !removed.contains(&copy.host.agent));
        }
        PlannedMove::HandOver(agent) => {
            set_role(agent, Primary);
            let former = copies.iter_mut().find(|it| it.role == Primary && it.host.agent != agent);
            former.unwrap().role = Follower;
        }
    }
}

#[test]
fn moves_from_any_set_end_at_the_least_risk() {
    for seed in 0..20_000 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (all_hosts, copy_count) = (generate_hosts(random), random.usize(2..=4));
        let mut copies: Vec<_> = (all_hosts.iter().take(random.usize(2..=4)))
            .map(|host| MatchCopy { host, role: Follower, condition: Healthy })
            .collect();
        for copy in &mut copies {
            copy.condition = [Healthy, Healthy, Healthy, Leaving, Failed][random.usize(..5)];
        }
        copies[0].role = Primary;
        copies[0].condition = if copies[0].condition == Healthy { Healthy } else { Leaving };
        let hosts: Vec<_> = (all_hosts.iter())
            .filter(|host| copies.iter().all(|it| it.host != *host || it.condition == Healthy))
            .collect();
        for move_count in 0.. {
            assert!(move_count < 20, "seed {seed}: {copies:?}");
            let step = plan_next_move(&copies, &hosts, copy_count);
            match (step, copies.iter_mut().find(|copy| copy.role == Learner)) {
                (Some(step), _) => apply_move(&mut copies, &hosts, step),
                (None, Some(learner)) => learner.role = CertifiedLearner,
                (None, None) => break,
            }
            let member_count =
                copies.iter().filter(|it| matches!(it.role, Primary | Follower)).count();
            assert!((2..=4).contains(&member_count), "seed {seed}: {copies:?}");
            assert!(copies.len() <= member_count + 1, "seed {seed}: {copies:?}");
        }
        let members: Vec<_> = copies.iter().map(|copy| copy.host).collect();
        assert_eq!(members.len(), copy_count.min(hosts.len()).max(2), "seed {seed}");
        if hosts.len() >= 2 {
            assert!(copies.iter().all(|copy| copy.condition == Healthy), "seed {seed}: {copies:?}");
            assert_eq!(
                measure_risk(&members),
                find_least_risk(&hosts, members.len()),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn plans_the_expected_move_in_each_situation() {
    let hosts = create_hosts(9, 9, 3);
    let eligible_hosts: Vec<_> = hosts.iter().collect();
    let plan_move = |copies: &[(usize, CopyRole, CopyCondition)]| {
        let copies = copies.iter().map(|&(index, role, condition)| MatchCopy {
            host: &hosts[index],
            role,
            condition,
        });
        plan_next_move(&copies.collect::<Vec<_>>(), &eligible_hosts, 4)
    };
    let change_members = |added: Option<u64>, removed: &[u64]| {
        let removed = removed.iter().copied().map(AgentId).collect();
        Some(PlannedMove::ChangeMembers { added: added.map(AgentId), removed })
    };
    let [primary, first, second] =
        [(0, Primary, Healthy), (1, Follower, Healthy), (2, Follower, Healthy)];
    let add_learner = |index| Some(PlannedMove::AddLearner(AgentId(index)));
    for (copies, expected) in [
        (vec![primary, first, second, (3, Follower, Silent)], None),
        // Two members in each of two zones survive the loss of either.
        (vec![primary, first, (3, Follower, Healthy), (4, Follower, Healthy)], None),
        (vec![primary, first, (3, Follower, Healthy), (6, Follower, Healthy)], add_learner(2)),
        (vec![primary, first, second, (3, Follower, Leaving)], add_learner(4)),
        (vec![primary, first, second, (3, Follower, Leaving), (4, Learner, Healthy)], None),
        (
            vec![primary, first, second, (3, Follower, Leaving), (4, CertifiedLearner, Healthy)],
            change_members(Some(4), &[3]),
        ),
        (
            vec![primary, first, second, (3, Follower, Healthy), (4, Learner, Healthy)],
            Some(PlannedMove::RemoveLearner(AgentId(4))),
        ),
        (
            vec![primary, first, (2, Follower, Failed), (3, Follower, Failed)],
            change_members(None, &[2, 3]),
        ),
        (vec![primary, (1, Follower, Failed)], add_learner(2)),
        (
            vec![(0, Primary, Leaving), (1, Follower, Silent), second],
            Some(PlannedMove::HandOver(AgentId(2))),
        ),
    ] {
        assert_eq!(plan_move(&copies), expected, "{copies:?}");
    }
}
