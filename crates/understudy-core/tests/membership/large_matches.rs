//! The memory for the repair of a match that is far larger than the mean.

use std::sync::Arc;
use std::time::Duration;

use understudy_core::detector::{PeerHealth, PeerReport};
use understudy_core::placement::{
    Placement, PlacementRequest, Purpose, Rank, choose_evicted_copies,
};
use understudy_protocol::heartbeat::HostStatus;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{HostLoad, HostRecord};
use understudy_protocol::time::HostTime;

use crate::create_records;
use crate::fleet::{Fleet, MATCH_MEMORY_BYTES};

/// Returns the placement of host 0. Each host has 100 bytes of memory, and one of `counts`: its
/// primaries, backups and spares, of 1 byte each.
pub fn create_placement(rack_count: usize, counts: &[[u32; 3]]) -> Placement {
    create_placement_from_records(create_records(counts.len(), rack_count), counts)
}

fn create_placement_from_records(mut records: Vec<HostRecord>, counts: &[[u32; 3]]) -> Placement {
    records.iter_mut().for_each(|record| record.memory_capacity_bytes = 100);
    let records: Vec<_> = records.into_iter().map(Arc::new).collect();
    let get_status = |host: usize| {
        let [primary_count, backup_count, spare_count] = counts[host];
        let load = HostLoad {
            primary_count,
            backup_count,
            spare_count,
            memory_bytes: (primary_count + backup_count + spare_count).into(),
            spare_memory_bytes: spare_count.into(),
            ..HostLoad::default()
        };
        HostStatus::new(&records[host], load)
    };
    let mut placement = Placement::new(HostTime(0), records[0].clone(), 1);
    placement.update_hosts(HostTime(0), records.iter().cloned());
    placement.update_partners();
    let reports = (1..counts.len()).map(|host| {
        let status = Some(get_status(host));
        (
            records[host].identity.agent,
            PeerReport { health: PeerHealth::Alive, status, is_unstable: false },
        )
    });
    placement.observe_hosts(HostTime(0), get_status(0), reports);
    placement
}

pub fn choose_host(placement: &mut Placement, purpose: Purpose, memory_bytes: u64) -> Option<u64> {
    let request = PlacementRequest {
        purpose,
        memory_bytes,
        avoid_racks: vec![],
        exclude_agents: vec![],
        followed_match: None,
    };
    placement.choose_host(HostTime(0), &request).map(|host| host.agent.0)
}

#[test]
fn admits_a_match_only_if_two_hosts_have_its_memory_after_the_loss_of_any_rack() {
    // The racks, the hosts of 12 that have 90 bytes free, and whether such a match is admitted.
    for case @ (rack_count, free_count, expected) in
        [(12, 2, false), (12, 3, true), (1, 2, false), (1, 3, true), (2, 3, false), (2, 4, true)]
    {
        let mut counts = [[4; 3]; 12];
        counts[..free_count].fill([0; 3]);
        let mut placement = create_placement(rack_count, &counts);
        assert_eq!(placement.admits_pinned_match(90), expected, "{case:?}");
        let primary = choose_host(&mut placement, Purpose::Primary, 90);
        assert_eq!(primary.is_some(), expected, "{case:?}");
    }
}

#[test]
fn only_a_repair_takes_the_memory_of_spares_and_only_as_its_last_resort() {
    // Host 2 is in the rack of host 0.
    let counts = [[0; 3], [10, 10, 40], [25, 25, 0], [30, 30, 30]];
    let cases = [
        (Purpose::Backup, 50, Some(2)),
        (Purpose::Backup, 80, Some(1)),
        (Purpose::Backup, 81, None),
        (Purpose::MigratedBackup, 80, None),
        (Purpose::FirstBackup, 80, None),
        (Purpose::Spare, 80, None),
    ];
    for case @ (purpose, memory_bytes, expected) in cases {
        let actual = choose_host(&mut create_placement(2, &counts), purpose, memory_bytes);
        assert_eq!(actual, expected, "{case:?}");
    }
}

#[test]
fn evicts_the_smallest_spares_that_suffice() {
    let spares: Vec<_> = [0, 1, 2, 3, 50].map(|bytes| (MatchId(bytes), Rank::Spare, bytes)).into();
    let cases: [(_, &[u64]); 6] =
        [(0, &[]), (3, &[2, 1]), (6, &[3, 2, 1]), (7, &[50]), (56, &[50, 3, 2, 1]), (57, &[])];
    for (missing_bytes, expected) in cases {
        let actual = choose_evicted_copies(spares.clone(), missing_bytes);
        assert!(actual.iter().map(|id| &id.0).eq(expected), "{missing_bytes}: {actual:?}");
    }
}

#[test]
fn evicts_backups_only_if_spares_do_not_suffice_and_primaries_last() {
    let copies = [(1, Rank::Primary), (2, Rank::Backup), (3, Rank::Spare)];
    let copies: Vec<_> = copies.map(|(id, rank)| (MatchId(id), rank, 10)).into();
    for (missing_bytes, expected) in [(10, &[3][..]), (11, &[2, 3]), (21, &[1, 2, 3])] {
        let actual = choose_evicted_copies(copies.clone(), missing_bytes);
        assert!(actual.iter().map(|id| &id.0).eq(expected), "{missing_bytes}: {actual:?}");
    }
}

/// Returns 6 hosts with the memory of 40 matches each, and about 10 members on each.
fn create_busy_fleet() -> Fleet {
    let mut records = create_records(6, 6);
    records.iter_mut().for_each(|record| record.memory_capacity_bytes = 40 * MATCH_MEMORY_BYTES);
    let mut fleet = Fleet::new(records, 1);
    fleet.reports_spare_memory = true;
    fleet.start_matches(5, 6);
    (0..1_200).for_each(|_| _ = run_rebalancers(&mut fleet));
    fleet
}

/// Lets 100 ms pass, and returns the number of moves.
fn run_rebalancers(fleet: &mut Fleet) -> usize {
    fleet.exchange_heartbeats(Duration::from_millis(100));
    let mut move_count = 0;
    for host in 0..fleet.records.len() {
        let Some((match_index, advice)) = fleet.advise_move(host, &[]) else { continue };
        fleet.move_member(match_index, host, advice.target.agent.0 as usize);
        fleet.placements[host].complete_move(fleet.now, &advice);
        move_count += 1;
    }
    move_count
}

/// Lets host 0 search for the memory of `match_count` matches, for up to `second_count` seconds. Returns
/// the chosen host and the number of moves.
fn search_repair_host(
    fleet: &mut Fleet,
    match_count: u64,
    second_count: u64,
) -> (Option<u64>, usize) {
    let request = PlacementRequest {
        purpose: Purpose::Backup,
        memory_bytes: match_count * MATCH_MEMORY_BYTES,
        avoid_racks: vec![],
        exclude_agents: vec![],
        followed_match: None,
    };
    let mut move_count = 0;
    let host = (0..10 * second_count).find_map(|_| {
        move_count += run_rebalancers(fleet);
        fleet.placements[0].choose_host(fleet.now, &request)
    });
    (host.map(|it| it.agent.0), move_count)
}

#[test]
fn members_of_other_matches_leave_a_host_for_a_repair_that_finds_no_memory() {
    let mut fleet = create_busy_fleet();
    let (host, move_count) = search_repair_host(&mut fleet, 38, 3);
    assert!(host.is_some() && move_count <= 10, "{host:?} after {move_count} moves");
    fleet.assert_distinct_racks();
    fleet.exchange_heartbeats(Duration::from_secs(1));
    assert_eq!(fleet.placements[0].get_memory_request(fleet.now), None);
}

#[test]
fn a_repair_requests_memory_from_another_host_if_the_first_cannot_move_its_members() {
    let mut fleet = create_busy_fleet();
    for placed in fleet.matches.iter_mut().filter(|it| it.primary != 5 && it.backup != 5) {
        placed.spare = None;
    }
    assert_eq!(search_repair_host(&mut fleet, 40, 120).0, Some(5));
}

#[test]
fn no_member_moves_for_a_repair_that_exceeds_every_capacity() {
    assert_eq!(search_repair_host(&mut create_busy_fleet(), 41, 10), (None, 0));
}

#[test]
fn no_member_moves_for_a_host_without_the_arbiter() {
    let mut fleet = create_busy_fleet();
    (fleet.shard_accesses[0].lost_mask, fleet.shard_accesses[1].stable_mask) = (1, 1);
    assert_eq!(search_repair_host(&mut fleet, 38, 3), (None, 0));
}

/// Returns the host that is asked for memory after a repair of 90 bytes has searched for 1 s.
fn find_asked_host(mut placement: Placement) -> Option<u64> {
    let request = PlacementRequest {
        purpose: Purpose::Backup,
        memory_bytes: 90,
        avoid_racks: vec![],
        exclude_agents: vec![],
        followed_match: None,
    };
    let mut now = HostTime(0);
    for _ in 0..10 {
        now = now + Duration::from_millis(100);
        assert_eq!(placement.choose_host(now, &request), None);
    }
    placement.get_memory_request(now).map(|request| request.agent.0)
}

#[test]
fn a_host_with_memory_but_no_slot_does_not_suppress_the_request() {
    let mut records = create_records(3, 3);
    records[1].replica_capacity = 2;
    let placement = create_placement_from_records(records, &[[0; 3], [1, 1, 0], [10, 10, 0]]);
    assert_eq!(find_asked_host(placement), Some(2));
}

#[test]
fn a_repair_requests_memory_in_another_rack_first() {
    // Host 2 is in the rack of host 0.
    let placement = create_placement(2, &[[0; 3], [8, 8, 0], [6, 6, 0], [7, 7, 0]]);
    assert_eq!(find_asked_host(placement), Some(3));
}
