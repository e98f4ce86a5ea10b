//! Two failure detectors that exchange mutated heartbeats.

use std::time::Duration;

use understudy_core::detector::{DEFAULT_FAILURE_TIMEOUT, Detector, PeerHealth};
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostRecord;
use understudy_protocol::time::HostTime;

use crate::cluster::create_host;
use crate::mutator::{Mutator, Target};

fn create_detector(index: u64) -> Detector {
    let identity = create_host(index);
    let record = HostRecord {
        api_address: identity.peer_address,
        identity,
        compatibility_class: String::new(),
        replica_capacity: 1,
        memory_capacity_bytes: 1,
        is_cordoned: false,
        is_draining: false,
        fault: None,
        retention_seconds: 0,
    };
    let mut detector = Detector::new(HostTime(0), record, DEFAULT_FAILURE_TIMEOUT);
    detector.watch_host(HostTime(0), &create_host(1 - index));
    detector
}

/// Returns whether the first detector regards the second as alive after 5 s.
fn exchange_heartbeats(mut mutator: Mutator) -> bool {
    let mut detectors = [0, 1].map(create_detector);
    for round in 0..1000 {
        let (now, sender) = (HostTime(0) + round * Duration::from_millis(5), round as usize % 2);
        let mut payloads = Vec::new();
        detectors[sender]
            .handle_timeout(now, |_, heartbeat| payloads.push(encode_value(&heartbeat)));
        assert!(detectors[sender].get_next_deadline() > now);
        for payload in payloads {
            if let Ok(heartbeat) = decode_value(&mutator.mutate_bytes(Target::PeerMessage, payload))
            {
                detectors[1 - sender].handle_heartbeat(now, AgentId(sender as u64), heartbeat);
            }
        }
    }
    detectors[0].get_health(AgentId(1)) == PeerHealth::Alive
}

#[test]
fn mutated_heartbeats_never_panic_or_spin_a_detector() {
    assert!(exchange_heartbeats(Mutator::new(Target::Nothing, 0)));
    let is_alive = |&seed: &u64| exchange_heartbeats(Mutator::new(Target::PeerMessage, seed));
    assert!((0..crate::SEED_COUNT).filter(is_alive).count() > 0);
}
