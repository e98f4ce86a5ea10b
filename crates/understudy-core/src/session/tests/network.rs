//! A seeded network with loss, duplication and reordering, and a symmetric NAT per player.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use understudy_protocol::player::MAX_PACKET_BYTES;
use understudy_protocol::time::HostTime;

const NAT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy)]
pub struct Conditions {
    pub one_way_delay: Duration,
    pub jitter_milliseconds: u64,
    pub loss_probability: f64,
    pub duplication_probability: f64,
}

impl Conditions {
    pub const PERFECT: Self = Self {
        one_way_delay: Duration::from_millis(5),
        jitter_milliseconds: 0,
        loss_probability: 0.0,
        duplication_probability: 0.0,
    };
    pub const HOSTILE: Self = Self {
        one_way_delay: Duration::from_millis(20),
        jitter_milliseconds: 40,
        loss_probability: 0.15,
        duplication_probability: 0.1,
    };
}

#[derive(Debug, Clone)]
pub struct Packet {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
}

#[derive(Debug)]
pub struct Network {
    pub conditions: Conditions,
    /// Longer packets are dropped without an error.
    pub max_packet_bytes: usize,
    /// Every packet that was sent, with its time, including lost ones.
    pub capture: Vec<(HostTime, Packet)>,
    random: fastrand::Rng,
    in_flight: BTreeMap<(HostTime, u64), Packet>,
    sequence_number: u64,
}

impl Network {
    pub fn new(seed: u64, conditions: Conditions) -> Self {
        let random = fastrand::Rng::with_seed(seed);
        Self {
            conditions,
            max_packet_bytes: MAX_PACKET_BYTES,
            capture: Vec::new(),
            random,
            in_flight: BTreeMap::new(),
            sequence_number: 0,
        }
    }

    pub fn send_packet(&mut self, now: HostTime, packet: Packet) {
        assert!(packet.bytes.len() <= MAX_PACKET_BYTES);
        let copy_count = 1 + u32::from(self.random.f64() < self.conditions.duplication_probability);
        for _ in 0..copy_count {
            if self.random.f64() >= self.conditions.loss_probability
                && packet.bytes.len() <= self.max_packet_bytes
            {
                let jitter = self.random.u64(..=self.conditions.jitter_milliseconds);
                let arrival = now + self.conditions.one_way_delay + Duration::from_millis(jitter);
                self.sequence_number += 1;
                self.in_flight.insert((arrival, self.sequence_number), packet.clone());
            }
        }
        self.capture.push((now, packet));
    }

    pub fn receive_packet(&mut self, now: HostTime) -> Option<Packet> {
        self.in_flight
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
            .map(|entry| entry.remove())
    }
}

/// Gives each destination its own port, and admits only recent answers to that port.
#[derive(Debug)]
pub struct Nat {
    pub ip: IpAddr,
    next_port: u16,
    mappings: HashMap<SocketAddr, (u16, HostTime)>,
}

impl Nat {
    pub fn new(ip: IpAddr) -> Self {
        Self { ip, next_port: 1000, mappings: HashMap::new() }
    }

    pub fn clear_mappings(&mut self) {
        self.mappings.clear();
    }

    pub fn map_source(&mut self, now: HostTime, destination: SocketAddr) -> SocketAddr {
        let (port, used_at) = self.mappings.entry(destination).or_insert_with(|| {
            self.next_port += 1;
            (self.next_port, now)
        });
        *used_at = now;
        SocketAddr::new(self.ip, *port)
    }

    pub fn admits_packet(&self, now: HostTime, packet: &Packet) -> bool {
        packet.destination.ip() == self.ip
            && self.mappings.get(&packet.source).is_some_and(|&(port, used_at)| {
                packet.destination.port() == port && now - used_at < NAT_TIMEOUT
            })
    }
}
