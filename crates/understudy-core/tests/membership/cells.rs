//! The size, rack spread and stability of cells.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use understudy_core::placement::Placement;
use understudy_core::placement::cells::{MAX_CELL_HOST_COUNT, assign_cells};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLiveness, HostLoad, HostRecord};
use understudy_protocol::time::HostTime;

use crate::create_records;

fn map_cells(records: &[HostRecord]) -> BTreeMap<String, usize> {
    let identities: Vec<_> = records.iter().map(|record| &record.identity).collect();
    identities.iter().map(|host| host.name.clone()).zip(assign_cells(&identities)).collect()
}

fn count_moved_hosts(before: &[HostRecord], after: &[HostRecord]) -> usize {
    let (before, after) = (map_cells(before), map_cells(after));
    after.iter().filter(|(name, cell)| before.get(*name).is_some_and(|old| old != *cell)).count()
}

#[test]
fn bounds_cell_size_and_hosts_per_rack() {
    for host_count in (1..=130).chain([320, 400, 480, 481, 960, 1000]) {
        for rack_count in [1, 3, usize::div_ceil(host_count, 20), host_count] {
            let records = create_records(host_count, rack_count);
            let assignment = map_cells(&records);
            let mut cells: BTreeMap<usize, BTreeMap<&str, usize>> = BTreeMap::new();
            for record in &records {
                let racks = cells.entry(assignment[&record.identity.name]).or_default();
                *racks.entry(&record.identity.rack).or_default() += 1;
            }
            assert_eq!(cells.len() == 1, host_count <= MAX_CELL_HOST_COUNT);
            let rack_limit = host_count.div_ceil(rack_count).div_ceil(cells.len());
            let sizes: Vec<usize> = cells.values().map(|racks| racks.values().sum()).collect();
            let context = format!("{host_count} hosts in {rack_count} racks: {sizes:?}");
            let size_range = host_count.min(16)..=MAX_CELL_HOST_COUNT;
            assert!(sizes.iter().all(|size| size_range.contains(size)), "{context}");
            assert!(cells.values().flatten().all(|(_, &count)| count <= rack_limit), "{context}");
            if host_count >= 400 {
                println!("{context}");
            }
        }
    }
}

#[test]
fn assignment_does_not_depend_on_order() {
    let mut records = create_records(400, 20);
    let expected = map_cells(&records);
    fastrand::Rng::with_seed(1).shuffle(&mut records);
    assert_eq!(map_cells(&records), expected);
}

#[test]
fn removing_a_host_moves_few_others() {
    for host_count in [400, 1000] {
        let records = create_records(host_count, host_count / 20);
        let moved_counts: Vec<_> = (0..host_count)
            .step_by(7)
            .map(|index| [&records[..index], &records[index + 1..]].concat())
            .map(|remainder| count_moved_hosts(&records, &remainder))
            .collect();
        let mean = moved_counts.iter().sum::<usize>() as f64 / moved_counts.len() as f64;
        println!("{host_count} hosts: mean {mean:.2}, maximum {:?}", moved_counts.iter().max());
        assert!(mean < 2.0 && moved_counts.iter().all(|&count| count < 10), "{moved_counts:?}");
    }
}

#[test]
fn growth_past_a_cell_count_moves_a_minority() {
    let records = create_records(481, 24);
    let moved_count = count_moved_hosts(&records[..480], &records);
    println!("{moved_count} of 480 hosts moved");
    assert!(moved_count < 200, "{moved_count}");
}

/// The placement state of one of 400 hosts in 20 racks.
struct LivenessObserver {
    placement: Placement,
    now: HostTime,
}

impl LivenessObserver {
    fn new() -> Self {
        let records: Vec<_> = create_records(400, 20).into_iter().map(Arc::new).collect();
        let mut placement = Placement::new(HostTime(0), records[0].clone(), 1);
        placement.update_hosts(HostTime(0), records);
        Self { placement, now: HostTime(0) }
    }

    /// Scans the records of `live_rack_count` racks after `delay_seconds`, and returns the partners.
    fn scan_liveness(&mut self, delay_seconds: u64, live_rack_count: u64) -> Vec<u64> {
        self.now = self.now + Duration::from_secs(delay_seconds);
        let liveness: Vec<_> = ((0..400).filter(|agent| agent % 20 < live_rack_count))
            .map(|agent| HostLiveness { agent: AgentId(agent), load: HostLoad::default() })
            .collect();
        self.placement.replace_liveness(self.now, &liveness);
        self.placement.update_partners();
        self.placement.list_partners().map(|host| host.agent.0).collect()
    }

    /// Returns the seconds of the next minute in which placement requests a scan.
    fn list_scan_requests(&mut self) -> Vec<u64> {
        let is_requested = |second: &u64| {
            self.placement.take_scan_request(self.now + Duration::from_secs(*second))
        };
        (0..60).filter(is_requested).collect()
    }
}

#[test]
fn cell_survives_a_dead_rack_and_reforms_when_many_hosts_stay_dead() {
    let mut observer = LivenessObserver::new();
    let mut list_partners = |live_rack_count| {
        observer.scan_liveness(40, live_rack_count);
        observer.scan_liveness(10, live_rack_count)
    };
    let initial_partners = list_partners(20);
    assert_eq!(list_partners(19), initial_partners);
    let partners = list_partners(5);
    assert!(partners.len() >= 24 && partners.iter().all(|agent| agent % 20 < 5), "{partners:?}");
    assert_eq!(observer.list_scan_requests(), [0; 0]);
    assert_eq!(observer.scan_liveness(60, 20), initial_partners);
}

#[test]
fn cell_survives_a_brief_revocation_of_most_liveness_records() {
    let mut observer = LivenessObserver::new();
    let initial_partners = observer.scan_liveness(0, 19);
    assert_eq!(observer.list_scan_requests(), [0; 0]);
    assert_eq!(observer.scan_liveness(60, 5), initial_partners);
    assert_eq!(observer.scan_liveness(2, 5), initial_partners);
    assert_eq!(observer.list_scan_requests(), [10]);
    assert_eq!(observer.scan_liveness(60, 19), initial_partners);
    assert_eq!(observer.scan_liveness(40, 5), initial_partners);
}
