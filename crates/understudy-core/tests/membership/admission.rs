//! Every admitted match is repaired after the loss of a rack, and the last resorts of a repair.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use understudy_core::placement::Purpose;
use understudy_protocol::records::HostRecord;

use crate::create_records;
use crate::fleet::{Fleet, MATCH_MEMORY_BYTES};

const SEED_COUNT: u64 = 1500;

/// Starts matches through random hosts until one is refused.
fn create_full_fleet(records: Vec<HostRecord>, seed: u64) -> Fleet {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut fleet = Fleet::new(records, seed);
    while fleet.start_match(random.usize(..fleet.records.len())) {
        fleet.exchange_heartbeats(Duration::from_secs(1));
    }
    fleet
}

/// Returns 3 to 12 hosts in up to 6 racks, with equal or uneven rack sizes and capacities.
fn generate_records(random: &mut fastrand::Rng, is_memory_scarce: bool) -> Vec<HostRecord> {
    let rack_count = random.usize(1..=6);
    let mut records = create_records(random.usize(3..=12), rack_count);
    let (has_uneven_racks, has_uneven_capacities) = (random.bool(), random.bool());
    let mut capacity = random.u32(2..=24);
    for record in &mut records {
        if has_uneven_racks {
            record.identity.rack = format!("rack-{}", random.usize(..rack_count));
        }
        if has_uneven_capacities {
            capacity = random.u32(2..=24);
        }
        match is_memory_scarce {
            true => {
                record.memory_capacity_bytes = u64::from(capacity * 2 + 1) * MATCH_MEMORY_BYTES / 2
            }
            false => record.replica_capacity = capacity,
        }
    }
    records
}

/// Returns the rack of `host`, or only `host` if the fleet has one rack.
fn list_failure_domain(fleet: &Fleet, host: usize) -> Vec<usize> {
    let hosts = 0..fleet.records.len();
    let rack: Vec<_> =
        hosts.filter(|&other| fleet.get_rack(other) == fleet.get_rack(host)).collect();
    if rack.len() == fleet.records.len() { vec![host] } else { rack }
}

#[test]
fn repairs_every_admitted_match_after_the_loss_of_a_rack() {
    let mut repair_count = 0;
    for seed in 0..SEED_COUNT {
        let mut random = fastrand::Rng::with_seed(seed);
        let is_memory_scarce = seed % 4 == 0;
        let mut fleet = create_full_fleet(generate_records(&mut random, is_memory_scarce), seed);
        let lost_hosts = list_failure_domain(&fleet, random.usize(..fleet.records.len()));
        let survivors: Vec<_> =
            (0..fleet.records.len()).filter(|it| !lost_hosts.contains(it)).collect();
        if survivors.len() < 2 {
            continue;
        }
        println!("seed {seed}: {} matches, hosts {lost_hosts:?} fail", fleet.matches.len());
        if random.bool() {
            fleet.matches.iter_mut().for_each(|placed| placed.spare = None);
        }
        let has_cordons = random.bool();
        for &host in survivors.iter().filter(|_| has_cordons && random.bool()) {
            Arc::make_mut(&mut fleet.records[host]).is_cordoned = true;
        }
        random.shuffle(&mut fleet.matches);

        // This panics if a repair finds no host.
        repair_count += fleet.fail_hosts(&lost_hosts).iter().sum::<u32>();

        let racks: BTreeSet<_> = survivors.iter().map(|&host| fleet.get_rack(host)).collect();
        for placed in fleet.matches.iter().filter(|_| racks.len() > 1 && !is_memory_scarce) {
            assert_ne!(
                fleet.get_rack(placed.primary),
                fleet.get_rack(placed.backup),
                "seed {seed}"
            );
        }
    }
    assert!(u64::from(repair_count) > SEED_COUNT * 5, "only {repair_count} repairs");
}

#[test]
fn admits_nearly_all_that_fits_after_the_loss_of_a_rack() {
    // The hosts, the racks, and the matches that an ideal repair fits on hosts of capacity 20.
    let cases = [
        (2, 2, 20),
        (3, 3, 20),
        (4, 4, 30),
        (4, 1, 30),
        (8, 3, 40),
        (8, 4, 60),
        (8, 2, 40),
        (40, 20, 380),
    ];
    for (host_count, rack_count, ideal_count) in cases {
        let mut records = create_records(host_count, rack_count);
        records.iter_mut().for_each(|record| record.replica_capacity = 20);
        let match_count = create_full_fleet(records, 1).matches.len();
        println!("{host_count} hosts in {rack_count} racks admit {match_count} of {ideal_count}");
        assert!((ideal_count * 4 / 5..=ideal_count).contains(&match_count), "{match_count}");
    }
}

#[test]
fn reports_low_capacity_before_it_refuses_a_match() {
    for (host_count, rack_count) in [(2, 2), (3, 3), (4, 4), (8, 3), (40, 20)] {
        for is_memory_scarce in [false, true] {
            let mut records = create_records(host_count, rack_count);
            records.iter_mut().for_each(|record| match is_memory_scarce {
                true => record.memory_capacity_bytes = 60 * MATCH_MEMORY_BYTES,
                false => record.replica_capacity = 40,
            });
            let (mut fleet, mut unreported_count) = (Fleet::new(records, 1), 0);
            while fleet.start_match(fleet.matches.len() % host_count) {
                fleet.exchange_heartbeats(Duration::from_secs(1));
                unreported_count += usize::from(!fleet.placements[0].is_capacity_low());
            }
            let percent = 100 * unreported_count / fleet.matches.len();
            assert!((75..90).contains(&percent), "{percent}% on {host_count} hosts");
        }
    }
}

/// Returns the hosts that host 0 chooses one after another, as each refuses.
fn list_fallbacks(fleet: &mut Fleet, purpose: Purpose) -> Vec<usize> {
    fleet.exchange_heartbeats(Duration::from_secs(1));
    let mut refusing_hosts = Vec::new();
    while let Some(host) = fleet.choose_other_host(0, purpose, &[0], &refusing_hosts) {
        refusing_hosts.push(host);
    }
    refusing_hosts
}

#[test]
fn only_a_repair_uses_every_last_resort() {
    // The even hosts share the rack of host 0.
    let mut records = create_records(8, 2);
    records[3..7].iter_mut().for_each(|record| record.is_cordoned = true);
    records[5..7].iter_mut().for_each(|record| record.is_draining = true);
    records[7].fault = Some("the disk is full".into());
    let mut fleet = Fleet::new(records, 1);
    assert_eq!(list_fallbacks(&mut fleet, Purpose::Backup), [1, 3, 2, 4, 5, 6]);
    assert_eq!(list_fallbacks(&mut fleet, Purpose::MigratedBackup), [1, 3, 2, 4]);
    assert_eq!(list_fallbacks(&mut fleet, Purpose::Spare), [1, 2, 3, 4]);
    assert_eq!(list_fallbacks(&mut fleet, Purpose::FirstBackup), [1, 2]);
    assert_eq!(list_fallbacks(&mut fleet, Purpose::Primary), [1, 2]);
}

#[test]
fn only_a_repair_shares_a_rack_because_the_others_are_full() {
    let mut records = create_records(3, 2);
    records[1].replica_capacity = 0;
    let mut fleet = Fleet::new(records, 1);
    assert_eq!(list_fallbacks(&mut fleet, Purpose::Backup), [2]);
    for purpose in [Purpose::Primary, Purpose::FirstBackup, Purpose::MigratedBackup] {
        assert_eq!(list_fallbacks(&mut fleet, purpose), [0; 0], "{purpose:?}");
    }
}

#[test]
fn reserves_room_for_the_matches_of_a_draining_host() {
    let mut records = create_records(5, 5);
    records.iter_mut().for_each(|record| record.replica_capacity = 20);
    let mut fleet = create_full_fleet(records, 1);
    fleet.matches.truncate(32);
    let record = Arc::make_mut(&mut fleet.records[4]);
    (record.is_cordoned, record.is_draining) = (true, true);
    fleet.exchange_heartbeats(Duration::from_secs(1));
    assert!(!fleet.start_match(0));
}

#[test]
fn no_replacement_goes_to_a_cordoned_or_unusable_host() {
    let mut records = create_records(5, 5);
    (records[2].is_cordoned, records[3].fault) = (true, Some("the disk is full".into()));
    let mut fleet = Fleet::new(records, 1);
    fleet.exchange_heartbeats(Duration::from_secs(5));
    let purpose = fleet.create_replacement(&[0, 1], 1);
    assert_eq!(fleet.choose_other_host(0, purpose, &[0], &[1]), Some(4));
    assert_eq!(fleet.choose_other_host(0, purpose, &[0], &[1, 4]), None);
}
