//! Placement, admission and rebalancing among matches whose CPU differs a hundredfold.

use std::sync::Arc;
use std::time::Duration;

use understudy_core::placement::{CpuShortage, SATURATION_THRESHOLD, is_saturated};
use understudy_protocol::records::{CpuLoad, convert_to_cores};

use crate::create_records;
use crate::fleet::{Fleet, MatchCpu};
use crate::workload::Workload;

const HOST_CPU: CpuLoad = CpuLoad {
    capacity_millicores: 8_000,
    unavailable_millicores: 0,
    measured_count: 0,
    process_millicores: 0,
    shard_count: 2,
    shard_millicores: 0,
    busiest_shard_millicores: 0,
    idlest_shard_millicores: 0,
};

/// The millicores of each process of a match, and of the shard of its primary.
type MatchSize = (u32, u32);
const LIGHT: MatchSize = (4, 2);
const HEAVY: MatchSize = (400, 30);
/// A match that computes little and has many players.
const CROWDED: MatchSize = (7, 28);

const MEASUREMENT_DELAY: Duration = Duration::from_secs(4);

fn create_workload(host_count: usize, rack_count: usize, seed: u64) -> Workload {
    let mut workload = Workload::with_racks(host_count, rack_count, host_count, host_count, seed);
    workload.fleet.idle_cpu.fill(HOST_CPU);
    workload.run_rebalancer(30);
    workload
}

fn set_size(cpu: &mut MatchCpu, size: MatchSize) {
    (cpu.process_millicores, cpu.shard_millicores) = size;
}

/// Starts a match, and waits like an agent while earlier ones are unmeasured. Returns the refusal, if any.
fn start_match(fleet: &mut Fleet, size: MatchSize) -> Option<CpuShortage> {
    while !fleet.start_match(0) {
        match fleet.placements[0].find_cpu_shortage().expect("slots and memory are plentiful") {
            CpuShortage::Unmeasured => fleet.exchange_heartbeats(Duration::from_secs(1)),
            shortage => return Some(shortage),
        }
    }
    let cpu = &mut fleet.matches.last_mut().unwrap().cpu;
    set_size(cpu, size);
    cpu.measured_at = fleet.now + MEASUREMENT_DELAY;
    None
}

/// Starts matches at `interval` until one is refused, and returns the refusal.
fn fill_fleet(
    fleet: &mut Fleet,
    interval: Duration,
    mut choose_size: impl FnMut() -> MatchSize,
) -> CpuShortage {
    loop {
        if let Some(shortage) = start_match(fleet, choose_size()) {
            return shortage;
        }
        fleet.exchange_heartbeats(interval);
    }
}

/// Draws a size of which one in ten is heavy.
fn draw_size(random: &mut fastrand::Rng) -> MatchSize {
    if random.u32(..10) == 0 { HEAVY } else { LIGHT }
}

fn list_utilizations(fleet: &Fleet) -> Vec<f64> {
    let get_peak = |cpu: CpuLoad| {
        cpu.get_host_utilization().max(convert_to_cores(cpu.busiest_shard_millicores))
    };
    fleet.compute_loads().into_iter().map(|load| get_peak(load.cpu)).collect()
}

fn find_peak_utilization(fleet: &Fleet) -> f64 {
    list_utilizations(fleet).into_iter().fold(0.0, f64::max)
}

/// Rebalances for `second_count` seconds. No host may be saturated then, and no move may follow.
#[track_caller]
fn assert_relieved(workload: &mut Workload, second_count: usize, label: &str) {
    workload.run_rebalancer(second_count);
    let utilizations = list_utilizations(&workload.fleet);
    assert!(
        utilizations.iter().all(|&it| it < SATURATION_THRESHOLD),
        "{label}: {utilizations:.2?}"
    );
    workload.run_rebalancer(240);
    let move_count = workload.count_moves();
    workload.run_rebalancer(60);
    println!("{label}: {move_count} moves, {utilizations:.2?}");
    assert_eq!(workload.count_moves(), move_count, "{label}");
    assert!(find_peak_utilization(&workload.fleet) < SATURATION_THRESHOLD, "{label}");
}

#[test]
fn places_uneven_matches_by_their_cpu() {
    for seed in 1..=5 {
        let [by_count, by_cpu] = [CpuLoad::default(), HOST_CPU].map(|idle_cpu| {
            let mut fleet = Fleet::new(create_records(12, 6), seed);
            let mut random = fastrand::Rng::with_seed(seed);
            fleet.idle_cpu.fill(idle_cpu);
            for _ in 0..400 {
                fleet.exchange_heartbeats(Duration::from_millis(500));
                assert_eq!(start_match(&mut fleet, draw_size(&mut random)), None);
            }
            fleet.idle_cpu.fill(HOST_CPU);
            fleet.exchange_heartbeats(MEASUREMENT_DELAY);
            let mean = list_utilizations(&fleet).iter().sum::<f64>() / 12.0;
            find_peak_utilization(&fleet) - mean
        });
        println!("seed {seed}: above the mean by {by_count:.2} by count, {by_cpu:.2} by CPU");
        assert!(by_cpu < 0.15, "seed {seed}: {by_cpu}");
    }
}

#[test]
fn a_full_fleet_has_the_cpu_for_the_loss_of_a_rack() {
    for (seed, (host_count, rack_count)) in (1..).zip([(4, 4), (8, 4), (12, 3), (20, 10)]) {
        let mut workload = create_workload(host_count, rack_count, seed);
        let mut random = fastrand::Rng::with_seed(seed);
        let fleet = &mut workload.fleet;
        let shortage = fill_fleet(fleet, Duration::from_millis(500), || draw_size(&mut random));
        assert!(matches!(shortage, CpuShortage::Reserve { consumer: "matches", .. }), "{shortage}");

        fleet.fail_hosts(&(0..host_count).step_by(rack_count).collect::<Vec<_>>());
        let survivor_count = host_count - host_count / rack_count;
        let mean = list_utilizations(fleet).iter().sum::<f64>() / survivor_count as f64;
        workload.run_rebalancer(120);
        let peak = find_peak_utilization(&workload.fleet);
        println!("{host_count} hosts in {rack_count} racks: mean {mean:.2}, peak {peak:.2}");
        assert!((0.8..0.92).contains(&mean) && peak < 1.0, "{host_count} hosts: {mean} {peak}");
    }
}

#[test]
fn a_burst_of_starts_waits_for_measurements_and_is_refused_only_by_them() {
    for (size, expected_counts) in [(HEAVY, 14..=17), (LIGHT, 200..=200)] {
        let mut fleet = create_workload(4, 4, 1).fleet;
        assert_eq!(start_match(&mut fleet, HEAVY), None);
        fleet.exchange_heartbeats(MEASUREMENT_DELAY);
        let count = (0..200).take_while(|_| start_match(&mut fleet, size).is_none()).count();
        assert!(expected_counts.contains(&count), "{count} of size {size:?}");
    }
}

#[test]
fn reserves_shards_except_among_hosts_on_one_machine() {
    let fill_fleet_at = |ip: [u8; 4]| {
        let mut records = create_records(4, 4);
        records.iter_mut().for_each(|record| record.identity.peer_address.set_ip(ip.into()));
        let mut fleet = Fleet::new(records, 1);
        fleet.idle_cpu.fill(HOST_CPU);
        (fill_fleet(&mut fleet, MEASUREMENT_DELAY, || CROWDED), fleet.matches.len())
    };
    // 85% of six shards, and then 95% of the shards of three of the four hosts.
    let result = fill_fleet_at([192, 0, 2, 1]);
    assert!(matches!(result, (CpuShortage::Reserve { consumer: "shards", .. }, 182)), "{result:?}");
    let result = fill_fleet_at([127, 0, 0, 1]);
    assert!(matches!(result, (CpuShortage::Saturation, 255..=272)), "{result:?}");
}

#[test]
fn saturated_hosts_refuse_starts_and_take_every_repair() {
    let mut workload = create_workload(6, 3, 1);
    workload.start_matches(120, 10);
    let fleet = &mut workload.fleet;
    fleet.matches.iter_mut().for_each(|placed| set_size(&mut placed.cpu, HEAVY));
    fleet.exchange_heartbeats(Duration::ZERO);
    assert_eq!(start_match(fleet, LIGHT), Some(CpuShortage::Saturation));
    assert_eq!(fleet.placements[1].find_pinned_cpu_shortage(), Some(CpuShortage::Saturation));
    workload.run_rebalancer(60);
    assert_eq!(workload.count_moves(), 0);

    // The repair panics if it finds no host.
    workload.fleet.matches.iter_mut().for_each(|placed| placed.spare = None);
    workload.fleet.fail_hosts(&[0, 3]);
}

#[test]
fn moves_processes_off_a_host_whose_matches_become_heavy() {
    for (seed, host_count) in (1..).zip([6, 8, 12, 24]) {
        let mut workload = create_workload(host_count, host_count, seed);
        workload.move_durations.copy_milliseconds = 2_000..=8_000;
        workload.start_matches(host_count * 30, 10);
        workload.fleet.matches.iter_mut().for_each(|placed| set_size(&mut placed.cpu, LIGHT));
        let matches = workload.fleet.matches.iter_mut().filter(|placed| placed.primary == 0);
        matches.take(22).for_each(|placed| set_size(&mut placed.cpu, HEAVY));
        assert!(find_peak_utilization(&workload.fleet) > 1.2);
        assert_relieved(&mut workload, 60, &format!("{host_count} hosts"));
        workload.fleet.assert_distinct_racks();
    }
}

#[test]
fn relieves_saturated_shards_by_changes_of_roles() {
    let mut workload = create_workload(6, 6, 1);
    workload.start_matches(600, 100);
    for placed in &mut workload.fleet.matches {
        set_size(&mut placed.cpu, if placed.primary == 0 { CROWDED } else { LIGHT });
    }
    assert!(find_peak_utilization(&workload.fleet) > 1.3);
    assert_relieved(&mut workload, 15, "saturated shards");
}

#[test]
fn stolen_cpu_moves_matches_away_and_refuses_no_start() {
    let mut workload = create_workload(8, 8, 1);
    workload.start_matches(400, 100);
    workload.fleet.matches.iter_mut().for_each(|placed| set_size(&mut placed.cpu, (20, 10)));
    workload.fleet.idle_cpu[0].unavailable_millicores = 4_500;
    assert!(is_saturated(workload.fleet.compute_loads()[0].cpu));
    assert_relieved(&mut workload, 30, "stolen CPU");

    let fleet = &mut workload.fleet;
    fleet.idle_cpu.iter_mut().for_each(|cpu| cpu.unavailable_millicores = 7_000);
    fleet.exchange_heartbeats(Duration::ZERO);
    assert_eq!(start_match(fleet, LIGHT), None);
}

#[test]
fn a_relieved_host_admits_matches_at_once_and_is_refilled_after_a_minute() {
    let mut workload = create_workload(6, 6, 1);
    workload.start_matches(120, 10);
    workload.fleet.matches.iter_mut().for_each(|placed| set_size(&mut placed.cpu, CROWDED));
    let count_primaries = |workload: &Workload| workload.fleet.compute_loads()[0].primary_count;
    workload.fleet.idle_cpu[0].shard_millicores = 2_000;
    workload.run_rebalancer(20);
    assert_eq!(count_primaries(&workload), 0);
    assert_eq!(
        workload.fleet.placements[0].find_pinned_cpu_shortage(),
        Some(CpuShortage::Saturation)
    );

    workload.fleet.idle_cpu[0].shard_millicores = 0;
    workload.fleet.exchange_heartbeats(Duration::ZERO);
    assert_eq!(workload.fleet.placements[0].find_pinned_cpu_shortage(), None);
    workload.run_rebalancer(55);
    assert_eq!(count_primaries(&workload), 0);
    workload.run_rebalancer(60);
    workload.fleet.assert_balanced("after the burst");
}

#[test]
fn refills_a_paused_host_in_a_busy_fleet() {
    let mut workload = create_workload(12, 12, 1);
    workload.start_matches(1_200, 100);
    workload.fleet.matches.iter_mut().for_each(|placed| set_size(&mut placed.cpu, (15, 14)));
    workload.pause_host(0, 1.0);
    workload.run_rebalancer(90);
    workload.fleet.assert_balanced("at 74% of the CPU");
}

#[test]
fn the_matches_of_a_draining_host_count_against_the_others() {
    let mut fleet = create_workload(6, 6, 1).fleet;
    fill_fleet(&mut fleet, MEASUREMENT_DELAY, || HEAVY);
    fleet.matches.truncate(fleet.matches.len() - 2);
    Arc::make_mut(&mut fleet.records[5]).is_draining = true;
    fleet.exchange_heartbeats(Duration::ZERO);
    assert!(matches!(start_match(&mut fleet, LIGHT), Some(CpuShortage::Reserve { .. })));
}
