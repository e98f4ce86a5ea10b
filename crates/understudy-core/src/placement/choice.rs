//! The choice of a host for a new primary, backup or spare.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, HostLoad};
use understudy_protocol::time::HostTime;

use super::Placement;
use super::host::{Host, count_replicas};
use crate::detector::PeerHealth;

/// What a host is chosen for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A new match, in the cell of this host unless that has more than its share. It is refused if it
    /// would use the room that is reserved for the loss of a rack.
    Primary,
    /// A backup of a replica on this host. It is in another rack whenever one has a live host that
    /// is neither cordoned nor excluded, and may use the reserve.
    Backup,
    /// A spare of a replica on this host.
    Spare,
}

/// The constraints on one choice.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PlacementRequest {
    /// What the host is chosen for.
    pub purpose: Purpose,
    /// The memory that the host must have free.
    pub memory_bytes: u64,
    /// Racks to use only if no host elsewhere has room, such as those of the members.
    pub avoid_racks: Vec<String>,
    /// Agents that are never chosen, such as the other member or one that has just refused.
    pub exclude_agents: Vec<AgentId>,
}

/// A choice takes the better of this many random candidates.
const SAMPLE_COUNT: usize = 2;

/// The random factor on compared utilizations. Many agents choose from the same outdated loads, and
/// without it they would all prefer a host that is ahead by one replica.
const UTILIZATION_JITTER: f64 = 0.2;

/// A cell keeps new matches while its primaries exceed the mean of the fleet by at most this fraction.
const CELL_TOLERANCE: f64 = 0.02;

/// The mean interval of the new matches that one agent may keep in its cell, and the length of a burst.
/// A faster agent would overload the cell before the liveness records show it.
const CELL_CHOICE_INTERVAL: Duration = Duration::from_millis(200);
const CELL_CHOICE_BURST_COUNT: u32 = 16;

impl Placement {
    /// Chooses a host with room, and counts the choice against it until its load reflects it.
    pub fn choose_host(
        &mut self,
        now: HostTime,
        request: &PlacementRequest,
    ) -> Option<HostIdentity> {
        let mut random = self.random.fork();
        let candidates = match request.purpose {
            Purpose::Primary => self.list_primary_candidates(now, request),
            Purpose::Backup | Purpose::Spare => self.list_replica_candidates(now, request),
        };
        let host = sample_host(&mut random, &candidates, request.purpose)?;
        let identity = host.record.identity.clone();
        if request.purpose == Purpose::Primary && self.prefers_cell(now) {
            self.cell_budget_full_at = self.cell_budget_full_at.max(now) + CELL_CHOICE_INTERVAL;
        }
        self.hosts.get_mut(&identity.agent)?.record_choice(
            now,
            request.purpose,
            request.memory_bytes,
        );
        Some(identity)
    }

    fn list_primary_candidates(&self, now: HostTime, request: &PlacementRequest) -> Vec<&Host> {
        let mut classes: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for (host, health) in self.list_available_hosts(self.hosts.values()) {
            classes.entry(host.class_key).or_default().push((host, health));
        }
        let candidates = classes
            .into_values()
            .filter(|hosts| admits_match(hosts, request.memory_bytes))
            .flatten()
            .filter(|&(host, health)| {
                health == PeerHealth::Alive
                    && !request.exclude_agents.contains(&host.record.identity.agent)
                    && host.has_room(
                        host.get_expected_load(),
                        request.purpose,
                        request.memory_bytes,
                    )
            });
        select_best_tier(candidates.map(|(host, _)| host), |host| {
            // Within the cell, heartbeats carry current loads and connections are few.
            let is_remote = self.prefers_cell(now) && !self.is_in_cell(host);
            let is_in_avoided_rack = request.avoid_racks.contains(&host.record.identity.rack);
            (is_in_avoided_rack, host.is_avoided(now), is_remote)
        })
    }

    fn prefers_cell(&self, now: HostTime) -> bool {
        !self.is_cell_overloaded
            && self.cell_budget_full_at - now < CELL_CHOICE_INTERVAL * CELL_CHOICE_BURST_COUNT
    }

    fn is_in_cell(&self, host: &Host) -> bool {
        host.is_partner || host.record.identity.agent == self.local_agent
    }

    /// Returns whether the cell has more than its share of the primaries in `loads`, which are all
    /// of about the same age.
    pub(super) fn detect_cell_overload(&self, loads: &BTreeMap<AgentId, HostLoad>) -> bool {
        let compute_utilization = |is_cell_only: bool| {
            let (mut primary_count, mut capacity) = (0.0, 0.0);
            for (agent, host) in &self.hosts {
                if let Some(load) = loads.get(agent)
                    && !host.is_cordoned()
                    && (!is_cell_only || self.is_in_cell(host))
                {
                    primary_count += f64::from(load.primary_count);
                    capacity += host.get_capacity();
                }
            }
            primary_count / capacity
        };
        compute_utilization(true) > compute_utilization(false) * (1.0 + CELL_TOLERANCE)
    }

    /// Searches the whole fleet only if no partner is ideal, so a repair costs the same at any size.
    fn list_replica_candidates(&self, now: HostTime, request: &PlacementRequest) -> Vec<&Host> {
        let partners = self.select_replica_hosts(now, request, self.list_partner_hosts());
        if partners.first().is_some_and(|host| self.list_drawbacks(host, request) == [false; _]) {
            return partners;
        }
        self.select_replica_hosts(now, request, self.list_compatible_hosts())
    }

    fn select_replica_hosts<'a>(
        &'a self,
        now: HostTime,
        request: &PlacementRequest,
        hosts: impl Iterator<Item = &'a Host>,
    ) -> Vec<&'a Host> {
        let PlacementRequest { purpose, memory_bytes, .. } = *request;
        let local_rack = self.get_local_host().rack_key;
        let mut hosts = self.list_available_hosts(hosts);
        hosts.retain(|(host, _)| {
            let agent = host.record.identity.agent;
            agent != self.local_agent && !request.exclude_agents.contains(&agent)
        });
        if purpose == Purpose::Backup && hosts.iter().any(|(host, _)| host.rack_key != local_rack) {
            hosts.retain(|(host, _)| host.rack_key != local_rack);
        }
        let candidates = hosts.into_iter().filter(|&(host, health)| {
            health == PeerHealth::Alive
                && host.has_room(host.get_reported_load(), purpose, memory_bytes)
        });
        select_best_tier(candidates.map(|(host, _)| host), |host| {
            (self.list_drawbacks(host, request), !host.is_partner, host.is_avoided(now))
        })
    }

    /// Returns the reasons to prefer even a host outside the cell, most serious first. A repair must
    /// not wait for abandoned choices to expire, so they never exclude a host.
    fn list_drawbacks(&self, host: &Host, request: &PlacementRequest) -> [bool; 3] {
        [
            !host.has_room(host.get_expected_load(), request.purpose, request.memory_bytes),
            request.avoid_racks.contains(&host.record.identity.rack),
            host.rack_key == self.get_local_host().rack_key,
        ]
    }

    /// Returns those of `hosts` that are neither cordoned nor failed, with their health.
    ///
    /// Liveness records outlast a failure by seconds. Until then, a host that is not watched is
    /// presumed to be as healthy as the healthiest watched host of its rack.
    fn list_available_hosts<'a>(
        &'a self,
        hosts: impl Iterator<Item = &'a Host>,
    ) -> Vec<(&'a Host, PeerHealth)> {
        let mut rack_health = BTreeMap::new();
        for host in self.observed_agents.iter().filter_map(|agent| self.hosts.get(agent)) {
            if let Some(report) = host.report.filter(|_| host.has_liveness) {
                let health = rack_health.entry(host.rack_key).or_insert(report.health);
                *health = report.health.min(*health);
            }
        }
        let get_health = |host: &Host| match host.report {
            Some(report) => report.health,
            None if !host.has_liveness => PeerHealth::Failed,
            None => rack_health.get(&host.rack_key).copied().unwrap_or(PeerHealth::Alive),
        };
        hosts
            .map(|host| (host, get_health(host)))
            .filter(|&(host, health)| health != PeerHealth::Failed && !host.is_cordoned())
            .collect()
    }
}

/// The size of a set of hosts.
#[derive(Debug, Clone, Copy, Default)]
struct Capacity {
    host_count: usize,
    replica_count: u64,
    memory_bytes: u128,
}

impl Capacity {
    fn add_host(&mut self, host: &Host) {
        self.host_count += 1;
        self.replica_count += u64::from(host.record.replica_capacity);
        self.memory_bytes += u128::from(host.record.memory_capacity_bytes);
    }
}

/// Returns whether `hosts` hold their matches and one more, also after the loss of any one rack, or
/// of any one host if there is only one rack. Nothing is reserved for a loss that leaves fewer than
/// two hosts, since no match can be repaired then.
fn admits_match(hosts: &[(&Host, PeerHealth)], memory_bytes: u64) -> bool {
    let has_one_rack = hosts.windows(2).all(|pair| pair[0].0.rack_key == pair[1].0.rack_key);
    let mut total = Capacity::default();
    let mut failure_domains: BTreeMap<u64, Capacity> = BTreeMap::new();
    let (mut primary_count, mut replica_count) = (1, 2);
    let mut used_bytes = u128::from(memory_bytes) * hosts.len().min(3) as u128;
    for (host, _) in hosts {
        let domain = if has_one_rack { host.record.identity.agent.0 } else { host.rack_key };
        failure_domains.entry(domain).or_default().add_host(host);
        total.add_host(host);
        let load = host.get_expected_load();
        primary_count += u64::from(load.primary_count);
        replica_count += count_replicas(load);
        used_bytes += u128::from(load.memory_bytes);
    }
    // A match that is starting or under repair is about to have a backup.
    let replica_count = replica_count.max(primary_count * 2);
    total.host_count >= 2
        && (failure_domains.into_values())
            .filter(|lost| total.host_count - lost.host_count >= 2)
            .chain([Capacity::default()])
            .all(|lost| {
                replica_count <= total.replica_count - lost.replica_count
                    && used_bytes <= total.memory_bytes - lost.memory_bytes
            })
}

/// Returns the hosts for which `get_tier` is smallest.
fn select_best_tier<'a, Tier: Ord + Copy>(
    hosts: impl Iterator<Item = &'a Host>,
    get_tier: impl Fn(&Host) -> Tier,
) -> Vec<&'a Host> {
    let tiers: Vec<_> = hosts.map(|host| (get_tier(host), host)).collect();
    let best_tier = tiers.iter().map(|&(tier, _)| tier).min();
    tiers.into_iter().filter(|&(tier, _)| Some(tier) == best_tier).map(|(_, host)| host).collect()
}

/// Draws from `hosts` in proportion to their free room, and returns the less utilized. For a backup
/// or a spare, fewer recent choices count first, which spreads a burst of transfers.
pub(super) fn sample_host<'a>(
    random: &mut fastrand::Rng,
    hosts: &[&'a Host],

    purpose: Purpose,
) -> Option<&'a Host> {
    let cumulative_weights: Vec<u64> = (hosts.iter())
        .scan(0, |total, host| {
            *total += host.get_weight();
            Some(*total)
        })
        .collect();
    let total_weight = *cumulative_weights.last()?;
    let samples = (0..SAMPLE_COUNT).map(|_| {
        let point = random.u64(..total_weight);
        let host = hosts[cumulative_weights.partition_point(|&weight| weight <= point)];
        let choice_count = if purpose == Purpose::Primary { 0 } else { host.get_choice_count() };
        let utilization = host.get_utilization(purpose) * (1.0 + UTILIZATION_JITTER * random.f64());
        (choice_count, utilization, host)
    });
    let best = samples.min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
    best.map(|(.., host)| host)
}
