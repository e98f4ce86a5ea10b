//! Addresses, and the fate of a packet.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use crate::scenario::{Cluster, Impairment};
use crate::time::Time;

const HOST_NETWORK: u32 = 10 << 24;
const PLAYER_NETWORK: u32 = 100 << 24;
const INDEX_MASK: u32 = (1 << 24) - 1;

pub(crate) const PEER_PORT: u16 = 7_000;
pub(crate) const PLAYER_PORT: u16 = 7_001;

pub(crate) fn get_host_address(host: usize, port: u16) -> SocketAddr {
    (Ipv4Addr::from_bits(HOST_NETWORK | host as u32), port).into()
}

pub(crate) fn get_player_address(player: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(PLAYER_NETWORK | player as u32), PLAYER_PORT).into()
}

/// Returns the index of the host or the player that has `address`.
pub(crate) fn get_address_index(address: SocketAddr) -> usize {
    match address.ip() {
        IpAddr::V4(address) => (address.to_bits() & INDEX_MASK) as usize,
        IpAddr::V6(address) => unreachable!("no simulated node has the address {address}"),
    }
}

/// One end of a path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Node {
    Host(usize),
    Players,
    Arbiter,
}

/// A set of nodes.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Selector {
    All,
    Hosts,
    One(Node),
}

impl Selector {
    pub fn contains_node(self, node: Node) -> bool {
        match self {
            Self::All => true,
            Self::Hosts => matches!(node, Node::Host(_)),
            Self::One(selected) => selected == node,
        }
    }
}

/// An impairment of the paths from `source` to `destination`.
#[derive(Debug)]
pub(crate) struct Rule {
    pub source: Selector,
    pub destination: Selector,
    pub impairment: Impairment,
    pub ends_at: Time,
}

impl Rule {
    fn covers_path(&self, now: Time, source: Node, destination: Node) -> bool {
        now < self.ends_at
            && self.source.contains_node(source)
            && self.destination.contains_node(destination)
    }
}

pub(crate) struct Network {
    latency: Time,
    player_latency: Time,
    random: fastrand::Rng,
    pub rules: Vec<Rule>,
}

impl Network {
    pub fn new(cluster: &Cluster, random: fastrand::Rng) -> Self {
        Self {
            latency: cluster.latency,
            player_latency: cluster.player_latency,
            random,
            rules: Vec::new(),
        }
    }

    pub fn drops_heartbeats(&self, now: Time, source: Node, destination: Node) -> bool {
        let mut rules = self.rules.iter().filter(|rule| rule.impairment.drops_heartbeats);
        rules.any(|rule| rule.covers_path(now, source, destination))
    }

    /// Returns whether the path between two nodes loses every packet in either direction.
    pub fn is_partitioned(&self, now: Time, first: Node, second: Node) -> bool {
        let mut rules = self.rules.iter().filter(|rule| rule.impairment.loss >= 1.0);
        rules.any(|it| it.covers_path(now, first, second) || it.covers_path(now, second, first))
    }

    /// Returns the arrival times of the copies of a packet that leaves at `now`.
    pub fn route_packet(
        &mut self,
        now: Time,
        source: Node,
        destination: Node,
    ) -> impl Iterator<Item = Time> + use<> {
        let random = &mut self.random;
        let is_player_path = source == Node::Players || destination == Node::Players;
        let latency = if is_player_path { self.player_latency } else { self.latency };
        let arrival = now + latency / 2 + random.u64(..=latency);
        let mut copies = [Some(arrival), None];
        for Rule { impairment, .. } in
            self.rules.iter().filter(|rule| rule.covers_path(now, source, destination))
        {
            if random.f64() < impairment.loss {
                copies = [None, None];
                break;
            }
            let stall_delay =
                impairment.stall.map_or(0, |it| it.duration.saturating_sub(now % it.interval));
            let delay = impairment.delay + stall_delay;
            // Delays do not add up, so each rule bounds the time for which it has an effect.
            let copy_count = 1 + usize::from(random.f64() < impairment.duplication);
            for copy in &mut copies[..copy_count] {
                *copy = (*copy).max(Some(arrival + delay + random.u64(..=impairment.jitter)));
            }
        }
        copies.into_iter().flatten()
    }
}
