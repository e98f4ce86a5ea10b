//! Seeded simulations of the failure detector and of placement.

mod admission;
mod balance;
mod cells;
mod connectivity;
mod cpu;
mod cpu_meter;
mod detection;
mod fleet;
mod follower_sets;
mod four_members;
mod known_issues;
mod large_matches;
mod network;
mod overdue;
mod placement;
mod planner;
mod storm;
mod workload;
mod zones;

use std::net::SocketAddr;

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, HostRecord};

const REPLICA_CAPACITY: u32 = 400;

/// Returns `host_count` hosts, of which host `i` has agent id `i` and is in rack `i % rack_count`.
fn create_records(host_count: usize, rack_count: usize) -> Vec<HostRecord> {
    let create_record = |index: usize| {
        let address = SocketAddr::from(([192, 0, 2, 1], index as u16));
        HostRecord {
            identity: HostIdentity {
                agent: AgentId(index as u64),
                name: format!("host-{index}"),
                rack: format!("rack-{}", index % rack_count),
                zone: None,
                peer_address: address,
                player_address: address,
            },
            api_address: address,
            compatibility_class: "default".into(),
            replica_capacity: REPLICA_CAPACITY,
            memory_capacity_bytes: 1 << 40,
            is_cordoned: false,
            is_draining: false,
            fault: None,
            retention_seconds: 0,
        }
    };
    (0..host_count).map(create_record).collect()
}

/// Puts rack `i` of the result of `create_records` in zone `i % zone_count`, unless `zone_count` is 0.
fn declare_zones(
    mut records: Vec<HostRecord>,
    rack_count: usize,
    zone_count: usize,
) -> Vec<HostRecord> {
    for (index, record) in records.iter_mut().enumerate() {
        let zone_index = (index % rack_count).checked_rem(zone_count);
        record.identity.zone = zone_index.map(|index| format!("zone-{index}"));
    }
    records
}
