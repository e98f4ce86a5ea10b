//! The planner of member sets, against an exhaustive search.

use std::collections::BTreeMap;

use understudy_core::placement::Purpose;
use understudy_core::placement::planner::list_crowded_followers;
use understudy_protocol::records::HostIdentity;

use crate::fleet::Fleet;
use crate::{create_records, declare_zones};

/// Returns 2 to 9 hosts in racks and zones of uneven sizes.
fn generate_fleet(random: &mut fastrand::Rng) -> Fleet {
    let rack_count = random.usize(1..=8);
    let mut records = declare_zones(create_records(24, rack_count), rack_count, random.usize(..=4));
    random.shuffle(&mut records);
    records.truncate(random.usize(2..=9));
    records.iter_mut().zip(0..).for_each(|(record, index)| record.identity.agent.0 = index);
    Fleet::new(records, random.u64(..))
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

fn list_hosts<'a>(fleet: &'a Fleet, members: &[usize]) -> Vec<&'a HostIdentity> {
    members.iter().map(|&host| &fleet.records[host].identity).collect()
}

/// Returns whether one zone has three of four `members`.
fn can_lose_seal_quorum(members: &[&HostIdentity]) -> bool {
    let get_zone = |host: &HostIdentity| host.zone.clone().unwrap_or_else(|| host.rack.clone());
    let count_members = |host| members.iter().filter(|it| get_zone(it) == get_zone(host)).count();
    members.len() == 4 && members.iter().any(|host| count_members(host) == 3)
}

/// Makes the next move of the primary on the first of `members`, and returns whether there was one.
fn make_move(fleet: &mut Fleet, members: &mut Vec<usize>, member_count: usize) -> bool {
    if members.len() < member_count {
        let purpose =
            [Purpose::FirstBackup, Purpose::Spare, Purpose::SecondSpare][members.len() - 1];
        if let Some(host) = fleet.choose_host(members[0], purpose, members) {
            members.push(host);
            return true;
        }
    }
    let followers = list_crowded_followers(&list_hosts(fleet, members));
    for &(index, replacement) in &followers {
        let staying = [&members[..index], &members[index + 1..]].concat();
        let purpose = Purpose::Replacement(replacement);
        if let Some(host) = fleet.choose_other_host(members[0], purpose, &staying, members) {
            members[index] = host;
            return true;
        }
    }
    let surplus = followers.iter().find(|(_, replacement)| replacement.should_remove_copy());
    surplus.map(|&(index, _)| members.remove(index)).is_some()
}

#[test]
fn moves_from_any_set_end_at_the_least_risk() {
    for seed in 0..20_000 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (mut fleet, member_count) = (generate_fleet(random), random.usize(2..=4));
        let all_hosts = Vec::from_iter(0..fleet.records.len());
        let initial_count = random.usize(1..=member_count.min(all_hosts.len()));
        let mut members = all_hosts[..initial_count].to_vec();
        let is_stable = (0..8).any(|_| !make_move(&mut fleet, &mut members, member_count));
        assert!(is_stable, "seed {seed}: {members:?}");

        let (members, all_hosts) = (list_hosts(&fleet, &members), list_hosts(&fleet, &all_hosts));
        let least_risk = find_least_risk(&all_hosts, member_count.min(all_hosts.len()));
        assert!(!can_lose_seal_quorum(&members), "seed {seed}");
        if members.len() < member_count.min(all_hosts.len()) {
            assert_eq!((members.len(), least_risk.0), (3, 1), "seed {seed}");
        } else {
            assert_eq!(measure_risk(&members), least_risk, "seed {seed}");
        }
    }
}

#[test]
fn two_of_four_members_may_share_a_zone_but_not_both_of_two() {
    let fleet = Fleet::new(declare_zones(create_records(9, 9), 9, 3), 1);
    let list_indexes = |members: &[usize]| -> Vec<_> {
        list_crowded_followers(&list_hosts(&fleet, members)).iter().map(|it| it.0).collect()
    };
    assert!(list_indexes(&[0, 1, 3, 4]).is_empty());
    assert_eq!(list_indexes(&[0, 3, 1, 6]), [3, 1]);
    assert_eq!(list_indexes(&[0, 3]), [1]);
    assert_eq!(list_indexes(&[0, 1, 3]), [2]);
}
