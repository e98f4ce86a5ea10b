//! The choice of a host for a new primary, backup or spare.

use std::collections::BTreeMap;

use twox_hash::XxHash3_64;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::HostTime;

use super::Placement;
use super::cell_choice::{CellKey, CellLoad};
use super::host::{Host, count_replicas};
use super::sampling::{sample_for_balance, sample_for_burst};
use crate::detector::PeerHealth;

/// What a host is chosen for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A new match. It is refused if it would use the room that is reserved for the loss of a rack.
    /// A host of another cell is only a delegate, which calls [`Placement::choose_cell_primary`].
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

impl Placement {
    /// Chooses a host with room, and counts the choice against it until its load reflects it.
    pub fn choose_host(
        &mut self,
        now: HostTime,
        request: &PlacementRequest,
    ) -> Option<HostIdentity> {
        if request.purpose == Purpose::Primary {
            return self.choose_primary(now, request);
        }
        let mut random = self.random.fork();
        let candidates = self.list_replica_candidates(now, request);
        let host = if request.purpose == Purpose::Backup && now >= self.repairs_end_at {
            sample_for_balance(&mut random, &candidates, request.purpose)
        } else {
            sample_for_burst(&mut random, &candidates, request.purpose)
        };
        self.record_choice(now, request, host?.record.identity.agent)
    }

    /// Chooses the primary of a match that an agent of another cell has admitted and sent to this one.
    pub fn choose_cell_primary(
        &mut self,
        now: HostTime,
        request: &PlacementRequest,
    ) -> Option<HostIdentity> {
        let mut random = self.random.fork();
        let hosts =
            self.list_available_hosts(self.list_partner_hosts().chain([self.get_local_host()]));
        let candidates = select_primary_hosts(now, request, &hosts);
        let host = sample_for_balance(&mut random, &candidates, request.purpose)?;
        self.record_choice(now, request, host.record.identity.agent)
    }

    fn choose_primary(
        &mut self,
        now: HostTime,
        request: &PlacementRequest,
    ) -> Option<HostIdentity> {
        let mut random = self.random.fork();
        let mut cell_chooser = std::mem::take(&mut self.cell_chooser);
        let hosts = self.list_admitting_hosts(request.memory_bytes);
        let mut candidates = select_primary_hosts(now, request, &hosts);
        let cells = sum_cell_loads(&hosts, &candidates);
        let local_cell = self.get_local_host().get_cell_key();
        let cell = cell_chooser.choose_cell(&mut random, &cells, local_cell);
        candidates.retain(|host| Some(host.get_cell_key()) == cell);
        // An agent always uses the same delegate, so it has one connection to each other cell.
        let delegate = (candidates.iter().filter(|_| cell != Some(local_cell)))
            .map(|host| &host.record.identity)
            .min_by_key(|host| {
                XxHash3_64::oneshot_with_seed(self.local_agent.0, host.name.as_bytes())
            })
            .cloned();
        // In another cell this host only represents the match in admission, until the next scan.
        let agent = sample_for_balance(&mut random, &candidates, request.purpose)
            .map(|host| host.record.identity.agent);
        self.cell_chooser = cell_chooser;
        delegate.or(self.record_choice(now, request, agent?))
    }

    fn record_choice(
        &mut self,
        now: HostTime,
        request: &PlacementRequest,
        agent: AgentId,
    ) -> Option<HostIdentity> {
        let host = self.hosts.get_mut(&agent)?;
        host.record_choice(now, request.purpose, request.memory_bytes);
        Some(host.record.identity.clone())
    }

    /// Returns the available hosts of the classes that admit one more match.
    fn list_admitting_hosts(&self, memory_bytes: u64) -> Vec<(&Host, PeerHealth)> {
        let mut classes: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for (host, health) in self.list_available_hosts(self.hosts.values()) {
            classes.entry(host.class_key).or_default().push((host, health));
        }
        classes.into_values().filter(|hosts| admits_match(hosts, memory_bytes)).flatten().collect()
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
            if let Some(report) = host.report.filter(|_| host.has_liveness()) {
                let health = rack_health.entry(host.rack_key).or_insert(report.health);
                *health = report.health.min(*health);
            }
        }
        let get_health = |host: &Host| match host.report {
            Some(report) => report.health,
            None if !host.has_liveness() => PeerHealth::Failed,
            None => rack_health.get(&host.rack_key).copied().unwrap_or(PeerHealth::Alive),
        };
        hosts
            .map(|host| (host, get_health(host)))
            .filter(|&(host, health)| health != PeerHealth::Failed && !host.is_cordoned())
            .collect()
    }
}

fn select_primary_hosts<'a>(
    now: HostTime,
    request: &PlacementRequest,
    hosts: &[(&'a Host, PeerHealth)],
) -> Vec<&'a Host> {
    let candidates = hosts.iter().filter(|&&(host, health)| {
        health == PeerHealth::Alive
            && !request.exclude_agents.contains(&host.record.identity.agent)
            && host.has_room(host.get_expected_load(), request.purpose, request.memory_bytes)
    });
    // The local host is never avoided. After its own start or packet loss it would avoid all its
    // partners, and take every new match.
    let partners = candidates.clone().filter(|(host, _)| host.is_partner);
    let avoided_count = partners.clone().filter(|(host, _)| host.is_avoided(now)).count();
    let ignores_avoidance = avoided_count * 2 > partners.count();
    select_best_tier(candidates.map(|&(host, _)| host), |host| {
        let is_avoided = host.is_avoided(now) && !ignores_avoidance;
        (request.avoid_racks.contains(&host.record.identity.rack), is_avoided)
    })
}

/// Returns the totals of `hosts` for each cell that contains one of `candidates`.
fn sum_cell_loads(
    hosts: &[(&Host, PeerHealth)],
    candidates: &[&Host],
) -> BTreeMap<CellKey, CellLoad> {
    let mut cells = BTreeMap::new();
    cells.extend(candidates.iter().map(|host| (host.get_cell_key(), CellLoad::default())));
    for (host, _) in hosts {
        cells.entry(host.get_cell_key()).and_modify(|cell| cell.add_host(host));
    }
    cells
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
