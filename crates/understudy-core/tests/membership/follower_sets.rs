//! The followers that the matches of one shard share, and what that costs in balance.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_core::placement::Purpose;

use crate::fleet::Fleet;
use crate::{create_records, declare_zones};

const HOST_COUNT: usize = 34;
const MATCHES_PER_HOST: usize = 150;

/// Starts the matches of one cell, and returns the shard and the four hosts of each.
fn start_matches(fleet: &mut Fleet, shard_count: usize) -> Vec<(usize, [usize; 4])> {
    fleet.idle_cpu.iter_mut().for_each(|cpu| cpu.shard_count = shard_count as u32);
    let start_match = |index| {
        if index % HOST_COUNT == 0 {
            fleet.exchange_heartbeats(Duration::from_secs(1));
        }
        let shard_index = fleet.get_next_match_id().get_shard_index(shard_count);
        assert!(fleet.start_match(index % HOST_COUNT));
        let placed = fleet.matches.pop().unwrap();
        let hosts = [placed.primary, placed.backup, placed.spare.unwrap()];
        let fourth_host = fleet.choose_host(hosts[0], Purpose::SecondSpare, &hosts).unwrap();
        fleet.matches.push(placed);
        (shard_index, [hosts[0], hosts[1], hosts[2], fourth_host])
    };
    (0..HOST_COUNT * MATCHES_PER_HOST).map(start_match).collect()
}

fn count_occurrences<Key: Ord>(keys: impl Iterator<Item = Key>) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts.into_values().collect()
}

#[test]
fn most_matches_of_a_shard_share_all_followers_and_the_hosts_stay_balanced() {
    for case @ (rack_count, zone_count, shard_count) in
        [(20, 3, 2), (20, 3, 8), (6, 0, 4), (34, 0, 1)]
    {
        let records = declare_zones(create_records(HOST_COUNT, rack_count), rack_count, zone_count);
        let mut fleet = Fleet::new(records, 1);
        let matches = start_matches(&mut fleet, shard_count);
        let set_sizes = count_occurrences(matches.iter().map(|&(shard_index, mut hosts)| {
            hosts[1..].sort_unstable();
            (shard_index, hosts)
        }));
        let shared_count: usize = set_sizes.iter().filter(|size| **size >= 4).sum();
        let backup_counts = count_occurrences(matches.iter().map(|(_, it)| (it[0], it[1])));
        let pairs = matches.iter().flat_map(|(_, it)| it[1..].iter().map(|host| (it[0], host)));
        let follower_counts = count_occurrences(pairs);
        let member_counts = count_occurrences(matches.iter().flat_map(|(_, it)| it));
        // Independent choices share none. They give a pair up to 15 backups and 32 followers, and a host 674 members.
        assert!(shared_count * 100 >= matches.len() * 85, "{case:?}: {shared_count} shared");
        for (counts, max_count) in
            [(backup_counts, 24), (follower_counts, 48), (member_counts, 700)]
        {
            assert!(counts.iter().all(|count| *count <= max_count), "{case:?}: {counts:?}");
        }
    }
}

#[test]
fn an_empty_host_gets_the_followers_of_other_sets() {
    let mut fleet = Fleet::new(create_records(HOST_COUNT, HOST_COUNT), 1);
    start_matches(&mut fleet, 2);
    fleet.matches.retain(|it| ![it.primary, it.backup].contains(&1) && it.spare != Some(1));
    fleet.exchange_heartbeats(Duration::from_secs(5));
    let previous_count = fleet.matches.len();
    assert!((0..1_000).all(|index| fleet.start_match(index % HOST_COUNT)));
    let spare_count =
        fleet.matches[previous_count..].iter().filter(|it| it.spare == Some(1)).count();
    assert!(spare_count >= 2 * 1_000 / HOST_COUNT, "spare_count is {spare_count}");
}
