//! Placement beside hosts that send heartbeats, but lack the arbiter or accept no link.

use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::placement::Purpose;
use understudy_protocol::heartbeat::ShardAccess;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLiveness, HostLoad};

use crate::create_records;
use crate::fleet::Fleet;
use crate::placement::list_choices;
use crate::workload::Workload;

/// Lets host 0 scan the liveness records 10 s later, and find those of `live_hosts`.
fn scan_liveness(fleet: &mut Fleet, live_hosts: &[u64]) {
    fleet.exchange_heartbeats(Duration::from_secs(10));
    let create_record = |&agent| HostLiveness { agent: AgentId(agent), load: HostLoad::default() };
    let records: Vec<_> = live_hosts.iter().map(create_record).collect();
    fleet.placements[0].replace_liveness(fleet.now, &records);
}

#[test]
fn no_replacement_goes_to_an_isolated_host() {
    let mut fleet = Fleet::new(create_records(5, 5), 1);
    for (live_hosts, expected) in [(&[0, 1, 2, 3][..], &[][..]), (&[0, 1, 2, 3, 4], &[4])] {
        scan_liveness(&mut fleet, live_hosts);
        let purpose = fleet.create_replacement(&[0, 1, 2, 3], 3);
        assert_eq!(list_choices(&mut fleet, purpose, &[0, 1, 2]), [&[3], expected].concat());
    }
}

#[test]
fn a_spare_shares_a_rack_instead_of_using_an_isolated_host() {
    let mut fleet = Fleet::new(create_records(5, 3), 1);
    scan_liveness(&mut fleet, &[0, 1, 3, 4]);
    assert_eq!(list_choices(&mut fleet, Purpose::Spare, &[0, 1]), [4]);
}

#[test]
fn the_isolation_of_most_hosts_needs_a_second_scan() {
    let mut fleet = Fleet::new(create_records(5, 5), 1);
    for (expected_hosts, expected_count) in [(&[1, 2, 3, 4][..], 0), (&[1], 3)] {
        scan_liveness(&mut fleet, &[0, 1]);
        assert_eq!(list_choices(&mut fleet, Purpose::Backup, &[0]), expected_hosts);
        assert_eq!(fleet.placements[0].list_isolated_agents().count(), expected_count);
    }
    assert_eq!(list_choices(&mut fleet, Purpose::Primary, &[]), [0, 1]);
    assert_eq!(list_choices(&mut fleet, Purpose::Backup, &[0, 1]), [2, 3, 4]);
}

#[test]
fn no_host_is_isolated_while_the_local_liveness_record_is_missing() {
    let mut fleet = Fleet::new(create_records(5, 5), 1);
    scan_liveness(&mut fleet, &[1]);
    scan_liveness(&mut fleet, &[1]);
    assert_eq!(fleet.placements[0].list_isolated_agents().count(), 0);
}

#[test]
fn a_host_is_isolated_from_an_added_shard_only_if_that_answers_another_host() {
    let mut fleet = Fleet::new(create_records(5, 5), 1);
    // The hosts without shard 1, those that count as isolated from it, and those that get primaries.
    for (partitioned_hosts, isolated_hosts, expected_primaries) in [
        (0..1, 0..1, 1..5),
        (3..5, 3..5, 0..3),
        (1..5, 1..5, 0..5),
        (0..5, 0..0, 0..5),
        (0..0, 0..0, 0..5),
    ] {
        fleet.shard_accesses.fill(ShardAccess { lost_mask: !0b11, stable_mask: 0b11 });
        fleet.shard_accesses[partitioned_hosts].fill(ShardAccess { lost_mask: !1, stable_mask: 1 });
        scan_liveness(&mut fleet, &[0, 1, 2, 3, 4]);
        assert_eq!(
            Vec::from_iter(fleet.placements[0].list_isolated_agents()),
            Vec::from_iter(isolated_hosts.map(|host| (AgentId(host), 0b10)))
        );
        assert_eq!(
            list_choices(&mut fleet, Purpose::Primary, &[]),
            Vec::from_iter(expected_primaries)
        );
    }
}

#[test]
fn hosts_with_failing_links_are_the_last_resort_unless_all_links_fail() {
    let mut fleet = Fleet::new(create_records(5, 5), 1);
    fleet.exchange_heartbeats(Duration::from_secs(5));
    for (failing_hosts, expected_primaries, expected_followers) in [
        (2..5, &[0, 1][..], &[1][..]),
        (1..5, &[1, 2, 3, 4], &[1, 2, 3, 4]),
        (0..0, &[0, 1, 2, 3, 4], &[1, 2, 3, 4]),
    ] {
        fleet.placements[0].set_failing_links(&Vec::from_iter(failing_hosts.map(AgentId)));
        assert_eq!(list_choices(&mut fleet, Purpose::Primary, &[]), expected_primaries);
        for purpose in [Purpose::FirstBackup, Purpose::Backup, Purpose::Spare] {
            assert_eq!(list_choices(&mut fleet, purpose, &[0]), expected_followers);
        }
    }
}

#[test]
fn a_planned_backup_shares_a_rack_if_no_other_rack_accepts_a_link() {
    let mut fleet = Fleet::new(create_records(5, 2), 1);
    fleet.exchange_heartbeats(Duration::from_secs(5));
    for (failing_hosts, expected) in [(vec![1], &[3][..]), (vec![1, 3], &[2, 4])] {
        fleet.placements[0]
            .set_failing_links(&Vec::from_iter(failing_hosts.into_iter().map(AgentId)));
        for purpose in [Purpose::FirstBackup, Purpose::MigratedBackup] {
            assert_eq!(list_choices(&mut fleet, purpose, &[0]), expected);
        }
    }
}

#[test]
fn the_rebalancer_moves_nothing_to_a_host_with_failing_links() {
    let mut workload = Workload::new(5, 5, 5, 1);
    workload.start_matches(100, 100);
    workload.fleet.fail_hosts(&[4]);
    workload.fleet.health[4] = PeerHealth::Alive;
    for failing_agents in [&[AgentId(4)][..], &[]] {
        for placement in &mut workload.fleet.placements[..4] {
            placement.set_failing_links(failing_agents);
        }
        workload.run_rebalancer(120);
        let load = workload.fleet.compute_loads()[4];
        assert_eq!(load.primary_count + load.backup_count > 0, failing_agents.is_empty());
    }
}

#[test]
fn the_rebalancer_moves_nothing_to_a_host_without_a_shard_that_most_hosts_have_lost() {
    let mut workload = Workload::new(5, 5, 5, 1);
    workload.start_matches(100, 100);
    workload.fleet.fail_hosts(&[4]);
    workload.fleet.health[4] = PeerHealth::Alive;
    for partitioned_hosts in [2..5, 0..0] {
        let accesses = &mut workload.fleet.shard_accesses;
        accesses.fill(ShardAccess { lost_mask: !0b11, stable_mask: 0b11 });
        accesses[partitioned_hosts.clone()].fill(ShardAccess { lost_mask: !1, stable_mask: 1 });
        workload.fleet.exchange_heartbeats(Duration::from_secs(1));
        workload.run_rebalancer(120);
        let load = workload.fleet.compute_loads()[4];
        assert_eq!(load.primary_count + load.backup_count > 0, partitioned_hosts.is_empty());
    }
}
