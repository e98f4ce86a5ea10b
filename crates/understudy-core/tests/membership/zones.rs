//! The choice of hosts in a fleet that declares zones.

use std::collections::BTreeSet;

use understudy_core::placement::Purpose;

use crate::fleet::Fleet;
use crate::{create_records, declare_zones};

/// Returns the hosts of the four copies of a match whose primary is on `primary`.
fn choose_copies(fleet: &mut Fleet, primary: usize) -> Vec<usize> {
    let mut copies = vec![primary];
    for purpose in [Purpose::FirstBackup, Purpose::Spare, Purpose::SecondSpare] {
        copies.push(fleet.choose_host(primary, purpose, &copies).unwrap());
    }
    copies
}

#[test]
fn copies_use_four_racks_and_as_many_zones_as_possible_within_the_cell() {
    for (host_count, rack_count, zone_count) in
        [(9, 9, 3), (8, 4, 2), (12, 6, 1), (10, 5, 4), (120, 6, 3), (120, 6, 1), (120, 6, 2)]
    {
        let records = declare_zones(create_records(host_count, rack_count), rack_count, zone_count);
        let mut fleet = Fleet::new(records, 1);
        for primary in 0..host_count {
            let copies = choose_copies(&mut fleet, primary);
            let racks: BTreeSet<_> = copies.iter().map(|host| host % rack_count).collect();
            let zones: Vec<_> = copies.iter().map(|host| host % rack_count % zone_count).collect();
            assert_eq!(racks.len(), 4, "{copies:?}");
            for count in 2..=4 {
                let distinct_count = zones[..count].iter().collect::<BTreeSet<_>>().len();
                assert_eq!(distinct_count, count.min(zone_count), "{copies:?}");
            }
            let largest_count =
                zones.iter().map(|zone| zones.iter().filter(|it| *it == zone).count());
            assert_eq!(largest_count.max(), Some(4usize.div_ceil(zone_count)), "{copies:?}");
            assert!(copies[1..].iter().all(|host| fleet.is_partner(primary, *host)), "{copies:?}");
        }
    }
}

#[test]
fn racks_of_one_name_in_different_zones_are_separate() {
    let mut records = declare_zones(create_records(6, 3), 3, 3);
    records.iter_mut().for_each(|record| record.identity.rack = "rack".into());
    let mut fleet = Fleet::new(records, 1);
    for primary in 0..6 {
        let zones: BTreeSet<_> =
            choose_copies(&mut fleet, primary)[..3].iter().map(|it| it % 3).collect();
        assert_eq!(zones.len(), 3);
    }
}

#[test]
fn fourth_copy_shares_a_rack_rather_than_be_the_third_in_a_zone() {
    let mut records = create_records(5, 5);
    for (record, (zone, rack)) in
        records.iter_mut().zip([("a", "1"), ("a", "2"), ("a", "3"), ("b", "4"), ("b", "4")])
    {
        (record.identity.zone, record.identity.rack) = (Some(zone.into()), rack.into());
    }
    let mut fleet = Fleet::new(records, 1);
    for primary in 0..5 {
        let copies = choose_copies(&mut fleet, primary);
        assert!(copies.contains(&3) && copies.contains(&4), "{copies:?}");
    }
}
