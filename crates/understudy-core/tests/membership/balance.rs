//! Balance under the timing of real agents, and rebalancing amid pauses and churn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::placement::{PlacementRequest, Purpose};

use crate::fleet::Match;
use crate::workload::Workload;

/// Returns a fleet in which every host has taken requests, after the settling time of its start.
fn create_loaded_workload(host_count: usize, matches_per_host: usize) -> Workload {
    let mut workload = Workload::new(host_count, host_count, host_count, 1);
    workload.start_matches(host_count * matches_per_host, host_count * 3 / 2);
    workload.run_rebalancer(60);
    workload
}

/// Restarts `host` within 2 s, which costs it all its replicas and spares.
fn restart_host(workload: &mut Workload, host: usize) {
    workload.fleet.fail_hosts(&[host]);
    workload.fleet.health[host] = PeerHealth::Alive;
}

#[track_caller]
fn assert_refilled(workload: &Workload, host: usize, matches_per_host: usize) {
    let load = workload.fleet.compute_loads()[host];
    for (count, mean) in [
        (load.primary_count, matches_per_host),
        (load.primary_count + load.backup_count, matches_per_host * 2),
    ] {
        assert!((count as usize).abs_diff(mean) * 10 <= mean, "host {host}: {load:?}");
    }
}

/// Asserts the balance for four seeds, and returns the starts of each outside the cell of their entry host.
fn start_matches_in_phase(uses_follower_sets: bool) -> [usize; 4] {
    [1, 2, 3, 4].map(|seed| {
        let mut workload = Workload::new(400, 400, 110, seed);
        workload.fleet.uses_follower_sets = uses_follower_sets;
        workload.start_matches(60_000, 650);
        let remote_count = workload.remote_start_count;
        workload.fleet.assert_balanced(&format!("seed {seed}, {remote_count} remote starts"));
        remote_count
    })
}

#[test]
fn balances_cells_whose_agents_scan_in_phase() {
    let remote_counts = start_matches_in_phase(false);
    assert!(remote_counts.iter().all(|count| *count <= 9000), "{remote_counts:?}");
}

mod known_issues {
    #[test]
    #[should_panic(expected = "CS1: too many remote starts")]
    fn balances_cells_with_follower_sets_whose_agents_scan_in_phase() {
        let counts @ [first, second, uneven, fourth] = super::start_matches_in_phase(true);
        assert!(first.max(second).max(fourth) <= 9000 && uneven <= 13_000, "{counts:?}");
        assert!(uneven <= 9000, "CS1: too many remote starts: {counts:?}");
    }
}

#[test]
fn balances_cells_with_unequal_numbers_of_entry_hosts() {
    for entry_count in [200, 300, 360] {
        let mut workload = Workload::new(400, entry_count, entry_count, 1);
        workload.start_matches(60_000, 650);
        workload.fleet.assert_balanced(&format!("{entry_count} of 400 entry hosts"));
    }
}

#[test]
fn balances_900_hosts_with_12_matches_each_and_ignores_churn() {
    for (entry_count, share_count) in [(900, 97), (100, 100)] {
        let mut workload = Workload::new(900, entry_count, share_count, 1);
        workload.start_matches(10_800, 650);
        workload.run_rebalancer(60);
        workload.fleet.assert_balanced(&format!("{entry_count} of 900 entry hosts"));
        workload.run_churn(30, 50);
        assert!(workload.count_moves() <= 50, "{} moves", workload.count_moves());
    }
}

#[test]
fn uses_one_delegate_in_each_other_cell() {
    let mut fleet = Workload::new(400, 1, 1, 1).fleet;
    let request = PlacementRequest {
        purpose: Purpose::Primary,
        memory_bytes: 0,
        avoid_racks: Vec::new(),
        exclude_agents: Vec::new(),
        followed_match: None,
    };
    let placement = &mut fleet.placements[0];
    let mut agents: BTreeSet<_> =
        (0..2000).map(|_| placement.choose_host(fleet.now, &request).unwrap().agent).collect();
    agents.retain(|&agent| !placement.is_in_cell(agent));
    assert_eq!(agents.len(), 11);
}

#[test]
fn refills_restarted_hosts_while_others_keep_restarting() {
    for (matches_per_host, restart_interval_seconds) in [(12, 25), (150, 40)] {
        let mut workload = create_loaded_workload(40, matches_per_host);
        for host in 0..12 {
            restart_host(&mut workload, host);
            workload.run_rebalancer(restart_interval_seconds - 2);
            let loads = workload.fleet.compute_loads();
            for (host, load) in loads.iter().enumerate().take(host.saturating_sub(2)) {
                let primary_count = load.primary_count as usize;
                assert!(primary_count * 10 >= matches_per_host * 9, "host {host}: {load:?}");
            }
        }
        workload.run_rebalancer(90);
        // The survivor of a pair seeds all their common matches at once.
        let mut pair_counts = BTreeMap::new();
        for &Match { primary, backup, .. } in &workload.fleet.matches {
            *pair_counts.entry((primary.min(backup), primary.max(backup))).or_insert(0) += 1;
        }
        let largest_count = pair_counts.into_values().max().unwrap();
        println!("at most {largest_count} matches on one pair of hosts");
        assert!(largest_count <= 30, "{largest_count} matches on one pair of hosts");
        workload
            .fleet
            .assert_balanced(&format!("{} moves after 12 restarts", workload.count_moves()));
    }
}

#[test]
fn empty_host_that_keeps_failing_does_not_delay_rebalancing() {
    let mut workload = create_loaded_workload(40, 50);
    workload.fleet.unstable_hosts.push(1);
    restart_host(&mut workload, 0);
    for _ in 0..40 {
        restart_host(&mut workload, 1);
        workload.run_rebalancer(3);
    }
    assert_refilled(&workload, 0, 50);
}

#[test]
fn dead_host_delays_copies_for_30_seconds() {
    let mut workload = create_loaded_workload(40, 50);
    restart_host(&mut workload, 0);
    workload.fleet.exchange_heartbeats(Duration::ZERO);
    workload.fleet.fail_hosts(&[1]);
    workload.copy_count = 0;
    workload.run_rebalancer(27);
    assert_eq!(workload.copy_count, 0);
    workload.run_rebalancer(120);
    assert_refilled(&workload, 0, 50);
}

#[test]
fn stays_balanced_under_churn_and_refills_a_rack() {
    let mut workload = create_loaded_workload(100, 80);
    for second in 0..60 {
        workload.replace_matches(50);
        workload.fleet.assert_balanced(&format!("second {second} of churn"));
    }
    let rack: Vec<_> = (0..100).step_by(20).collect();
    workload.fleet.fail_hosts(&rack);
    rack.into_iter().for_each(|host| workload.fleet.health[host] = PeerHealth::Alive);
    workload.run_rebalancer(120);
    workload.fleet.assert_balanced("after the return of a rack");
}

#[test]
fn refills_a_restarted_host_and_then_stops() {
    for host_count in [4, 25] {
        let mut workload = Workload::with_racks(host_count, host_count, 1, 1, 1);
        workload.start_matches(host_count * 100, 10);
        workload.run_rebalancer(60);
        assert_eq!(workload.count_moves(), 0);
        restart_host(&mut workload, 0);
        workload.run_rebalancer(300);
        let Workload { role_change_count, copy_count, .. } = workload;
        let label =
            format!("{host_count} hosts, {role_change_count} role changes, {copy_count} copies");
        workload.fleet.assert_balanced(&label);
        assert!(copy_count <= 330 && role_change_count <= 500, "{label}");
        workload.run_rebalancer(60);
        assert_eq!(workload.count_moves(), role_change_count + copy_count);
    }
}

#[test]
fn host_that_players_report_gets_no_primaries_until_its_penalty_ends() {
    let mut workload = create_loaded_workload(8, 50);
    workload.fleet.reported_hosts = vec![1];
    restart_host(&mut workload, 1);
    workload.run_rebalancer(60);
    workload.start_matches(24, 12);
    assert_eq!(workload.fleet.compute_loads()[1].primary_count, 0);

    workload.fleet.reported_hosts.clear();
    workload.run_rebalancer(120);
    assert!(workload.fleet.compute_loads()[1].primary_count > 0);
}

#[test]
fn slow_host_is_refilled_only_once_it_has_recovered() {
    let mut workload = create_loaded_workload(8, 50);
    workload.fleet.slow_hosts = vec![1];
    restart_host(&mut workload, 1);
    workload.run_rebalancer(60);
    assert_eq!(workload.fleet.compute_loads()[1].primary_count, 0);

    workload.fleet.slow_hosts.clear();
    workload.run_rebalancer(120);
    assert!(workload.fleet.compute_loads()[1].primary_count > 0);
}

#[test]
fn player_reports_on_all_hosts_block_no_start_and_no_repair() {
    let mut fleet = create_loaded_workload(8, 50).fleet;
    fleet.reported_hosts = (0..8).collect();
    fleet.exchange_heartbeats(Duration::from_secs(1));
    assert!(fleet.start_match(0));
    fleet.fail_hosts(&[1]);
    assert!(fleet.matches.iter().all(|placed| placed.primary != 1 && placed.backup != 1));
}
