//! Balance during and after a storm of pauses, and after the loss of a rack.

use std::sync::Arc;

use understudy_core::detector::PeerHealth;
use understudy_protocol::records::HostLoad;

use crate::workload::{MoveDurations, Workload};

const MATCHES_PER_HOST: usize = 150;

/// Longer than the avoidance of a host that keeps failing.
const AVOIDANCE_SECONDS: usize = 32;

fn create_loaded_workload(host_count: usize, rack_count: usize, seed: u64) -> Workload {
    let mut workload = Workload::with_racks(host_count, rack_count, host_count, host_count, seed);
    workload.start_matches(host_count * MATCHES_PER_HOST, 100);
    workload.run_rebalancer(60);
    (workload.role_change_count, workload.copy_count) = (0, 0);
    workload
}

fn count_processes(load: HostLoad) -> u32 {
    load.primary_count + load.backup_count + load.spare_count
}

/// Pauses a random host for 2 s in every 3 s, 200 times. A host is avoided for `AVOIDANCE_SECONDS`
/// after a pause. Returns the most primaries and the most processes of one host at any pause.
fn run_storm(workload: &mut Workload, retained_fraction: f64, seed: u64) -> (u32, u32) {
    let mut random = fastrand::Rng::with_seed(seed);
    let (mut primary_count, mut process_count) = (0, 0);
    for _ in 0..200 {
        for load in workload.fleet.compute_loads() {
            primary_count = load.primary_count.max(primary_count);
            process_count = count_processes(load).max(process_count);
        }
        let host = random.usize(..workload.fleet.records.len());
        workload.pause_host(host, retained_fraction);
        let unstable_hosts = &mut workload.fleet.unstable_hosts;
        unstable_hosts.insert(0, host);
        unstable_hosts.truncate(AVOIDANCE_SECONDS / 3);
        workload.run_rebalancer(1);
    }
    (primary_count, process_count)
}

fn end_storm(workload: &mut Workload, second_count: usize) {
    workload.run_rebalancer(AVOIDANCE_SECONDS);
    workload.fleet.unstable_hosts.clear();
    workload.run_rebalancer(second_count);
}

#[test]
fn changes_of_roles_alone_balance_a_storm_of_pauses() {
    for (host_count, rack_count) in [(8, 8), (8, 4), (12, 3), (3, 3)] {
        let mut workload = create_loaded_workload(host_count, rack_count, 1);
        let (primary_count, process_count) = run_storm(&mut workload, 1.0, 1);
        end_storm(&mut workload, 30);
        let Workload { role_change_count, copy_count, .. } = workload;
        workload.fleet.assert_balanced(&format!(
            "{host_count} hosts in {rack_count} racks: at most {primary_count} primaries and \
             {process_count} processes, {role_change_count} role changes, {copy_count} copies"
        ));
        assert!(copy_count <= 5, "{copy_count}");
        assert!(process_count as usize * 10 <= MATCHES_PER_HOST * 33, "{process_count}");
    }
}

#[test]
fn a_storm_that_replaces_the_spares_of_paused_hosts_concentrates_no_load() {
    for retained_fraction in [0.0, 0.5] {
        let mut workload = create_loaded_workload(8, 8, 1);
        let (primary_count, process_count) = run_storm(&mut workload, retained_fraction, 1);
        end_storm(&mut workload, 150);
        let Workload { role_change_count, copy_count, .. } = workload;
        workload.fleet.assert_balanced(&format!(
            "{retained_fraction} retained: at most {primary_count} primaries and {process_count} \
             processes, {role_change_count} role changes, {copy_count} copies"
        ));
        assert!(process_count as usize <= MATCHES_PER_HOST * 3 * 2, "{process_count}");
    }
}

/// The durations are those of 40 real hosts whose links and cores were busy.
#[test]
fn slow_moves_keep_up_with_a_pause_every_2_seconds() {
    for retained_fraction in [1.0, 0.5] {
        let mut workload = create_loaded_workload(40, 20, 1);
        workload.move_durations =
            MoveDurations { role_change_milliseconds: 60..=250, copy_milliseconds: 1_000..=5_000 };
        let mut random = fastrand::Rng::with_seed(1);
        let (mut max_primary_count, mut low_host_count, mut failover_count) = (0, 0, 0);
        const PAUSE_COUNT: usize = 100;
        for _ in 0..PAUSE_COUNT {
            let (host, loads) = (random.usize(..40), workload.fleet.compute_loads());
            for primary_count in loads.iter().map(|load| load.primary_count as usize) {
                max_primary_count = primary_count.max(max_primary_count);
                low_host_count += usize::from(primary_count < MATCHES_PER_HOST / 2);
            }
            failover_count += loads[host].primary_count + loads[host].backup_count;
            workload.pause_host(host, retained_fraction);
            // The host that has just returned is avoided for 2 s.
            workload.fleet.unstable_hosts = vec![host];
        }
        let (low_host_count, move_count) = (low_host_count / PAUSE_COUNT, workload.count_moves());
        println!(
            "{retained_fraction} retained: at most {max_primary_count} primaries, {low_host_count} \
             hosts below half of the mean, {move_count} moves for {failover_count} failovers"
        );
        assert!(max_primary_count * 2 <= MATCHES_PER_HOST * 3, "{max_primary_count}");
        assert!(move_count * 3 <= failover_count as usize * 2, "{move_count}");
    }
}

#[test]
fn refills_a_host_that_paused_once_but_not_one_that_keeps_pausing() {
    let mut workload = create_loaded_workload(12, 12, 1);
    let count_primaries =
        |workload: &Workload| workload.fleet.compute_loads()[0].primary_count as usize;
    for (pause_count, is_refilled) in (1..).zip([true, true, false, false, false]) {
        workload.pause_host(0, 1.0);
        workload.run_rebalancer(40);
        let expected_counts = if is_refilled { 135..=165 } else { 0..=0 };
        let count = count_primaries(&workload);
        assert!(expected_counts.contains(&count), "{count} primaries after {pause_count} pauses");
    }
    workload.run_rebalancer(180);
    workload.fleet.assert_balanced("220 s after the last pause");
}

#[test]
fn survivors_of_a_rack_even_out_without_copies() {
    for (host_count, rack_count) in [(40, 20), (40, 5), (12, 4)] {
        let mut workload = create_loaded_workload(host_count, rack_count, 1);
        let rack: Vec<_> = (0..host_count).step_by(rack_count).collect();
        workload.fleet.fail_hosts(&rack);
        let label = format!("{host_count} hosts in {rack_count} racks");
        let process_imbalance = workload.fleet.measure_imbalance(count_processes);
        let primary_imbalance = workload.fleet.measure_imbalance(|load| load.primary_count);
        workload.run_rebalancer(25);
        let Workload { role_change_count, copy_count, .. } = workload;
        workload.fleet.assert_balanced(&format!(
            "{label}: processes {process_imbalance:.3} and primaries {primary_imbalance:.3} after \
             the loss, {role_change_count} role changes, {copy_count} copies"
        ));
        assert_eq!(copy_count, 0);

        rack.into_iter().for_each(|host| workload.fleet.health[host] = PeerHealth::Alive);
        workload.run_rebalancer(240);
        let Workload { role_change_count, copy_count, .. } = workload;
        workload.fleet.assert_balanced(&format!(
            "{label}: returned empty, {role_change_count} role changes, {copy_count} copies"
        ));
        workload.fleet.assert_distinct_racks();
    }
}

#[test]
fn refills_an_empty_host_while_others_keep_pausing() {
    let mut workload = create_loaded_workload(12, 12, 1);
    workload.fleet.fail_hosts(&[0]);
    workload.fleet.health[0] = PeerHealth::Alive;
    for index in 0..100 {
        workload.pause_host(1 + index % 11, 1.0);
    }
    assert!(workload.fleet.measure_imbalance(count_processes) <= 0.1);
}

#[test]
fn balances_a_paused_host_in_two_racks() {
    let mut workload = Workload::with_racks(8, 2, 8, 8, 1);
    workload.start_matches(800, 100);
    workload.pause_host(0, 1.0);
    workload.run_rebalancer(180);
    workload.fleet.assert_balanced(&format!("two racks, {} copies", workload.copy_count));
}

#[test]
fn moves_nothing_to_a_cordoned_or_unusable_host() {
    let mut workload = create_loaded_workload(6, 6, 1);
    Arc::make_mut(&mut workload.fleet.records[0]).is_cordoned = true;
    Arc::make_mut(&mut workload.fleet.records[1]).fault = Some("the disk is full".into());
    workload.pause_host(1, 1.0);
    workload.pause_host(0, 1.0);
    let count_roles = |workload: &Workload| {
        let loads = workload.fleet.compute_loads();
        [0, 1].map(|host| loads[host].primary_count + loads[host].backup_count)
    };
    let previous_counts = count_roles(&workload);
    workload.run_rebalancer(120);
    let counts = count_roles(&workload);
    assert!(counts[0] == 0 && counts[1] <= previous_counts[1], "{counts:?}");
}
