//! The choice of hosts, admission and rebalancing.

use std::collections::BTreeSet;
use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::placement::Purpose;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLiveness, HostLoad};

use crate::create_records;
use crate::fleet::{Fleet, MATCH_MEMORY_BYTES, Match};

pub fn list_choices(fleet: &mut Fleet, purpose: Purpose, members: &[usize]) -> Vec<usize> {
    fleet.exchange_heartbeats(Duration::from_secs(5));
    let choices: BTreeSet<_> =
        (0..100).filter_map(|_| fleet.choose_host(0, purpose, members)).collect();
    choices.into_iter().collect()
}

fn assert_members_are_partners_in_distinct_racks(fleet: &Fleet) {
    fleet.assert_distinct_racks();
    for &Match { primary, backup, spare, .. } in &fleet.matches {
        let spare = spare.unwrap();
        for (host, other) in [(primary, backup), (backup, spare), (spare, primary)] {
            assert!(fleet.is_partner(host, other), "hosts {host} and {other}");
            assert_eq!(fleet.health[host], PeerHealth::Alive);
        }
    }
}

fn check_fleet(host_count: usize, rack_count: usize, entry_count: usize) {
    let label = format!("{host_count} hosts, {entry_count} entry hosts");
    let mut fleet = Fleet::new(create_records(host_count, rack_count), 1);
    // Four hosts admit 133 matches each, and larger fleets over 150.
    fleet.start_matches(if host_count == 4 { 133 } else { 150 }, entry_count);
    fleet.assert_balanced(&label);
    assert!(fleet.measure_imbalance(|load| load.spare_count) <= 0.1);
    assert_members_are_partners_in_distinct_racks(&fleet);

    let rack: Vec<_> = (1..host_count).step_by(rack_count).collect();
    let seeded_counts = fleet.fail_hosts(&rack);
    let partner_count = fleet.placements[1].list_partners().count();
    let largest_count = *seeded_counts.iter().max().unwrap() as usize;
    println!("{label}: at most {largest_count} new backups on one host after a rack loss");
    assert!(largest_count <= 4 * 300 * 2 / partner_count, "{label}: {largest_count}");
    assert_members_are_partners_in_distinct_racks(&fleet);
}

#[test]
fn balances_and_repairs_4_hosts() {
    check_fleet(4, 4, 1);
    check_fleet(4, 4, 4);
}

#[test]
fn balances_and_repairs_25_hosts() {
    check_fleet(25, 20, 1);
    check_fleet(25, 20, 25);
}

#[test]
fn balances_and_repairs_400_hosts_with_one_entry_host() {
    check_fleet(400, 20, 1);
}

#[test]
fn balances_and_repairs_400_hosts_with_all_as_entry_hosts() {
    check_fleet(400, 20, 400);
}

#[test]
fn balances_and_repairs_400_hosts_with_some_as_entry_hosts() {
    check_fleet(400, 20, 30);
    check_fleet(400, 20, 100);
}

#[test]
fn keeps_most_starts_in_the_cell_of_their_entry_host() {
    let mut fleet = Fleet::new(create_records(100, 20), 1);
    fleet.start_matches(50, 100);
    let is_local = |(placed, entry_host): (&Match, usize)| {
        placed.primary == entry_host || fleet.is_partner(entry_host, placed.primary)
    };
    let local_count = fleet.matches.iter().zip((0..100).cycle()).filter(|&it| is_local(it)).count();
    assert!(local_count * 10 >= fleet.matches.len() * 9, "{local_count}");
}

#[test]
fn balances_and_repairs_1000_hosts() {
    check_fleet(1000, 50, 10);
}

#[test]
fn scatters_a_burst_of_repairs_without_spares() {
    for seed in 0..10 {
        let mut fleet = Fleet::new(create_records(25, 25), seed);
        fleet.start_matches(150, 1);
        fleet.matches.iter_mut().for_each(|placed| placed.spare = None);
        let seeded_counts = fleet.fail_hosts(&[0]);
        println!("largest burst {:?}", seeded_counts.iter().max());
        assert!(seeded_counts.iter().all(|&count| count <= 25), "seed {seed}: {seeded_counts:?}");
    }
}

#[test]
fn counts_its_own_choices_until_they_expire() {
    let mut fleet = Fleet::new(create_records(3, 3), 1);
    let accepted_count =
        (0..1000).filter_map(|_| fleet.choose_host(0, Purpose::Primary, &[])).count();
    assert_eq!(accepted_count, 400);
    fleet.exchange_heartbeats(Duration::from_secs(1));
    assert!(fleet.choose_host(0, Purpose::Primary, &[]).is_some());
}

#[test]
fn refuses_a_match_without_a_second_host_or_memory() {
    assert!(!Fleet::new(create_records(1, 1), 1).start_match(0));
    let mut records = create_records(4, 4);
    records.iter_mut().for_each(|record| record.memory_capacity_bytes = MATCH_MEMORY_BYTES - 1);
    let mut fleet = Fleet::new(records, 1);
    assert!(!fleet.start_match(0));
    assert_eq!(fleet.choose_host(0, Purpose::Spare, &[]), None);
}

#[test]
fn backup_uses_its_own_rack_only_when_no_other_is_alive() {
    let mut fleet = Fleet::new(create_records(4, 2), 1);
    assert_eq!(list_choices(&mut fleet, Purpose::Backup, &[0]), [1, 3]);
    fleet.health[1] = PeerHealth::Failed;
    fleet.health[3] = PeerHealth::Suspected;
    assert!(list_choices(&mut fleet, Purpose::Backup, &[0]).is_empty());
    fleet.health[3] = PeerHealth::Failed;
    assert_eq!(list_choices(&mut fleet, Purpose::Backup, &[0]), [2]);
}

#[test]
fn presumes_unwatched_hosts_of_a_failed_rack_dead() {
    let mut fleet = Fleet::new(create_records(200, 2), 1);
    (1..200).step_by(2).for_each(|host| fleet.health[host] = PeerHealth::Failed);
    for purpose in [Purpose::Primary, Purpose::Backup] {
        let choices = list_choices(&mut fleet, purpose, &[]);
        assert!(!choices.is_empty() && choices.iter().all(|host| host % 2 == 0), "{choices:?}");
    }
}

#[test]
fn host_that_receives_many_transfers_gets_few_further_ones() {
    for purpose in [Purpose::FirstBackup, Purpose::Backup, Purpose::Spare] {
        let mut fleet = Fleet::new(create_records(11, 11), 1);
        let [idle_count, busy_count] = [3, 8].map(|transfer_count| {
            fleet.incoming_transfer_count = transfer_count;
            fleet.exchange_heartbeats(Duration::from_secs(5));
            (0..200).filter(|_| fleet.choose_host(0, purpose, &[]) == Some(1)).count()
        });
        assert!(idle_count >= 15 && busy_count <= 5, "{purpose:?}: {idle_count}, {busy_count}");
    }
}

#[test]
fn spare_prefers_a_third_rack_and_accepts_any_third_host() {
    let mut fleet = Fleet::new(create_records(4, 3), 1);
    assert_eq!(list_choices(&mut fleet, Purpose::Spare, &[0, 1]), [2]);
    fleet.health[2] = PeerHealth::Failed;
    assert_eq!(list_choices(&mut fleet, Purpose::Spare, &[0, 1]), [3]);
}

#[test]
fn skips_cordoned_incompatible_and_unstable_hosts() {
    let mut records = create_records(5, 5);
    records[1].is_cordoned = true;
    records[2].compatibility_class = "other".into();
    let mut fleet = Fleet::new(records, 1);
    fleet.unstable_hosts.push(3);
    assert_eq!(list_choices(&mut fleet, Purpose::Primary, &[]), [0, 4]);
    assert_eq!(list_choices(&mut fleet, Purpose::Backup, &[0]), [4]);
    assert_eq!(list_choices(&mut fleet, Purpose::FirstBackup, &[0, 4]), [3]);
}

#[test]
fn prefers_its_own_release_unless_another_has_more_racks() {
    let create_fleet = |rack_count, own_indexes: &[usize]| {
        let mut records = create_records(8, rack_count);
        for (index, record) in records.iter_mut().enumerate() {
            let version = if own_indexes.contains(&index) { 2 } else { 1 };
            record.compatibility_class = format!("peer{version}-cpu-a");
        }
        Fleet::new(records, 1)
    };
    let mut fleet = create_fleet(8, &[0, 1, 2]);
    assert_eq!(list_choices(&mut fleet, Purpose::Primary, &[]), [0, 1, 2]);
    assert_eq!(list_choices(&mut fleet, Purpose::Primary, &[0, 1, 2]), [3, 4, 5, 6, 7]);
    let mut fleet = create_fleet(4, &[0, 4]);
    assert_eq!(list_choices(&mut fleet, Purpose::Primary, &[]), [1, 2, 3, 5, 6, 7]);
}

#[test]
fn avoids_a_running_host_while_it_has_no_liveness_record() {
    let mut fleet = Fleet::new(create_records(5, 5), 1);
    for (live_count, expected) in [(4, &[1, 2, 3][..]), (5, &[1, 2, 3, 4])] {
        let create_liveness =
            |agent| HostLiveness { agent: AgentId(agent), load: HostLoad::default() };
        let liveness = Vec::from_iter((0..live_count).map(create_liveness));
        fleet.placements[0].replace_liveness(fleet.now, &liveness);
        for purpose in [Purpose::Primary, Purpose::Backup] {
            assert_eq!(list_choices(&mut fleet, purpose, &[0]), expected);
        }
    }
}

#[test]
fn spreads_primaries_when_most_partners_are_unstable() {
    let mut fleet = Fleet::new(create_records(5, 5), 1);
    fleet.unstable_hosts.extend(1..5);
    assert_eq!(list_choices(&mut fleet, Purpose::Primary, &[]), [0, 1, 2, 3, 4]);
}

#[test]
fn leaves_the_cell_only_when_it_has_no_room() {
    let mut records = create_records(100, 20);
    let fleet = Fleet::new(records.clone(), 1);
    for partner in fleet.placements[0].list_partners() {
        records[partner.agent.0 as usize].replica_capacity = 0;
    }
    let mut fleet = Fleet::new(records, 1);
    let choices = list_choices(&mut fleet, Purpose::Backup, &[0]);
    assert!(!choices.is_empty());
    assert!(choices.iter().all(|&host| !fleet.is_partner(0, host) && host % 20 != 0));
}

#[test]
fn second_spare_goes_to_the_rack_with_the_fewest_replicas_of_its_match() {
    let mut fleet = Fleet::new(create_records(6, 2), 1);
    assert_eq!(list_choices(&mut fleet, Purpose::Spare, &[0, 1]), [3, 5]);
    assert_eq!(list_choices(&mut fleet, Purpose::SecondSpare, &[0, 1, 3]), [2, 4]);
    assert_eq!(list_choices(&mut fleet, Purpose::SecondSpare, &[0, 1, 2]), [3, 5]);
    // The loss of a rack with three of four members would leave no seal quorum.
    assert_eq!(fleet.choose_other_host(0, Purpose::SecondSpare, &[0, 1, 3], &[2, 4]), None);

    let mut fleet = Fleet::new(create_records(6, 3), 1);
    assert_eq!(list_choices(&mut fleet, Purpose::SecondSpare, &[0, 1, 2]), [4, 5]);
}

#[test]
fn a_class_in_one_rack_gets_no_match_while_another_class_spans_racks() {
    // Hosts 0 and 3 are the upgraded rack, and the others are full.
    for (cordoned_hosts, expected) in [(&[][..], &[][..]), (&[1, 4], &[0, 3])] {
        let mut records = create_records(6, 3);
        for host in [1, 2, 4, 5] {
            records[host].compatibility_class = "other".into();
            records[host].replica_capacity = 0;
            records[host].is_cordoned = cordoned_hosts.contains(&host);
        }
        let mut fleet = Fleet::new(records, 1);
        assert_eq!(list_choices(&mut fleet, Purpose::Primary, &[]), expected);
        assert_eq!(fleet.placements[0].is_class_confined_to_rack(), expected.is_empty());
        assert!(!fleet.placements[1].is_class_confined_to_rack());
    }
}

#[test]
fn a_named_backup_host_in_a_class_of_one_rack_gets_a_primary() {
    let (mut records, other_hosts) = (create_records(6, 3), [1, 2, 4, 5]);
    for host in other_hosts {
        records[host].compatibility_class = "other".into();
    }
    let mut fleet = Fleet::new(records, 1);
    fleet.exchange_heartbeats(Duration::from_secs(5));
    for entry_host in 0..6 {
        let primary = fleet.choose_other_host(entry_host, Purpose::Primary, &[3], &other_hosts);
        assert_eq!(primary, Some(0), "entry host {entry_host}");
    }
}
