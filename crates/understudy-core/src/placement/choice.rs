//! The choice of a host for a new primary or a new copy.

use std::collections::BTreeMap;

use twox_hash::XxHash3_64;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, Rack, Separation};
use understudy_protocol::time::HostTime;

use super::Placement;
use super::admission::admits_match;
use super::cell_choice::{CellKey, CellLoad};
use super::cpu::refuses_new_match;
use super::cpu_admission::{CpuShortage, find_cpu_shortage};
use super::crowding::Crowding;
use super::follower_sets::{FollowedMatch, FollowerSets, keeps_balance};
use super::host::Host;
use super::planner::Replacement;
use super::release::retain_preferred_release;
use super::repair_memory::{has_memory_after_rack_loss, omit_reclaimable_memory};
use super::sampling::{sample_by_capacity, sample_for_balance, sample_for_burst};
use super::second_spares::{SecondSpareLimit, SecondSpareLoad};
use crate::detector::PeerHealth;

/// The index of a member in the record of its match, which determines how its host accounts for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// The first member.
    Primary,
    /// The second member. It and the primary count against `replica_capacity`.
    Backup,
    /// The third member, or staged pages. It needs only memory, which a repair of another match may take.
    Spare,
    /// The fourth member. No capacity counts it, since it gives way before its host is full.
    SecondSpare,
}

impl Rank {
    /// Returns the rank of the member with `index`.
    pub fn from_index(index: usize) -> Self {
        [Self::Primary, Self::Backup, Self::Spare].get(index).copied().unwrap_or(Self::SecondSpare)
    }
}

/// What a host is chosen for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A new match. It is refused if it would use the room or the CPU that is reserved for the loss of a rack.
    /// A host of another cell is only a delegate, which calls [`Placement::choose_cell_primary`].
    Primary,
    /// The backup of a new match on this host. It is never on a cordoned host, and is in another
    /// rack whenever one has a live host that accepts links, and is neither cordoned nor excluded.
    FirstBackup,
    /// The successor of a backup that leaves, which uses a cordoned host if no other has room. The same
    /// rule on racks applies if only one member stays.
    MigratedBackup,
    /// The backup for a repair, which holds the output of its match until it has a host. Its last
    /// resorts are a cordoned host, then the rack of this host, then a draining host, then one that must end spares.
    Backup,
    /// A third member, or staged pages. Its last resort is a cordoned host that is not draining.
    Spare,
    /// A fourth member. It is in the cell of this host, and never on a cordoned one.
    SecondSpare,
    /// The successor of a copy that can also stay, so it uses no last resort.
    Replacement(Replacement),
}

impl Purpose {
    /// Returns the rank of the new copy.
    pub fn get_rank(self) -> Rank {
        match self {
            Self::Primary => Rank::Primary,
            Self::FirstBackup | Self::MigratedBackup | Self::Backup => Rank::Backup,
            Self::Spare => Rank::Spare,
            Self::SecondSpare => Rank::SecondSpare,
            Self::Replacement(replacement) => replacement.rank,
        }
    }

    /// Returns whether `host` may be chosen at all.
    pub(super) fn allows_host(self, host: &Host) -> bool {
        let has_ample_capacity = || {
            let (capacity, load) = (host.record.memory_capacity_bytes, host.get_expected_load());
            SecondSpareLimit::ADMISSION.allows_load(capacity, load, SecondSpareLoad::default())
        };
        !host.is_unusable()
            && (self.get_rank() != Rank::SecondSpare || has_ample_capacity())
            && match self {
                Self::Primary | Self::FirstBackup => !host.is_cordoned(),
                Self::MigratedBackup | Self::Spare => !host.is_draining(),
                Self::SecondSpare => !host.is_cordoned() && !host.is_draining(),
                Self::Replacement(_) => {
                    !host.is_cordoned()
                        && !host.is_draining()
                        && host.is_connected()
                        && host.lost_shard_mask == 0
                }
                Self::Backup => true,
            }
    }
}

/// The constraints on one choice.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PlacementRequest {
    /// What the host is chosen for.
    pub purpose: Purpose,
    /// The memory that the host must have free.
    pub memory_bytes: u64,
    /// The racks of the copies that stay. A new copy prefers a zone that is listed at most once, then
    /// the rack that is listed least often, then the zone that is.
    pub avoid_racks: Vec<Rack>,
    /// Agents that are never chosen, such as the other member or one that has just refused.
    pub exclude_agents: Vec<AgentId>,
    /// The match, if its primary is on this host. A further follower prefers the hosts that it can share with others.
    pub followed_match: Option<FollowedMatch>,
}

impl PlacementRequest {
    fn list_separations(&self, host: &Host) -> impl Iterator<Item = Separation> {
        self.avoid_racks.iter().map(|rack| rack.get_separation(&host.record.identity))
    }

    fn allows_crowding(&self, host: &Host) -> bool {
        let (crowding, member_count) =
            (Crowding::new(self.list_separations(host)), self.avoid_racks.len() + 1);
        !crowding.endangers_seal_quorum(member_count)
            && match self.purpose {
                Purpose::Replacement(replacement) => replacement.allows_crowding(crowding),
                _ => true,
            }
    }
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
        self.update_follower_sets();
        let (mut random, purpose) = (self.random.fork(), request.purpose);
        let candidates = self.list_replica_candidates(now, request);
        if purpose == Purpose::Backup && candidates.is_empty() {
            self.record_memory_shortage(now, request);
            return None;
        }
        let mut sample_host = |hosts: &[_]| match purpose.get_rank() {
            Rank::SecondSpare => sample_by_capacity(&mut random, hosts),
            _ if now >= self.repairs_end_at => sample_for_balance(&mut random, hosts, purpose),
            _ => sample_for_burst(&mut random, hosts, purpose),
        };
        let mut host = sample_host(&candidates)?;
        if matches!(purpose, Purpose::FirstBackup | Purpose::Spare | Purpose::SecondSpare)
            && let Some((sets, followed)) =
                self.follower_sets.as_ref().zip(request.followed_match.as_ref())
        {
            let set_hosts = sets.select_hosts(followed, &candidates);
            if set_hosts.iter().all(|it| it.get_agent() != host.get_agent()) {
                let set_host = sample_host(&set_hosts);
                host = set_host.filter(|it| keeps_balance(it, host, purpose)).unwrap_or(host);
            }
        }
        match purpose.get_rank() {
            Rank::SecondSpare => Some(host.record.identity.clone()),
            _ => self.record_choice(now, request, host.get_agent()),
        }
    }

    fn update_follower_sets(&mut self) {
        let local = self.get_local_host();
        let shard_count = local.get_reported_load().cpu.shard_count.max(1) as usize;
        if self.follower_sets.as_ref().is_none_or(|it| it.get_shard_count() != shard_count) {
            let partners = self.list_partners().collect();
            self.follower_sets =
                Some(FollowerSets::new(&local.record.identity, partners, shard_count));
        }
    }

    /// Chooses the primary of a match that an agent of another cell has admitted and sent to this one.
    pub fn choose_cell_primary(
        &mut self,
        now: HostTime,
        request: &PlacementRequest,
    ) -> Option<HostIdentity> {
        let mut random = self.random.fork();
        let hosts =
            self.list_running_hosts(self.list_partner_hosts().chain([self.get_local_host()]));
        let candidates = self.select_primary_hosts(now, request, &hosts);
        let host = sample_for_balance(&mut random, &candidates, request.purpose)?;
        self.record_choice(now, request, host.record.identity.agent)
    }

    /// Returns whether a new match on this host, which the operator has chosen, leaves the room that
    /// is reserved for the loss of a rack.
    pub fn admits_pinned_match(&self, memory_bytes: u64) -> bool {
        let hosts = self.list_running_hosts(self.list_compatible_hosts());
        let hosts: Vec<_> = hosts.into_iter().map(|(host, _)| host).collect();
        admits_match(&hosts, memory_bytes) && has_memory_after_rack_loss(&hosts, memory_bytes)
    }

    /// Returns whether a new match on this host would have both members in one rack, although another
    /// compatibility class spans several.
    pub fn is_class_confined_to_rack(&self) -> bool {
        !has_two_open_racks(&self.list_running_hosts(self.list_compatible_hosts()))
            && self.list_running_classes().any(|class| has_two_open_racks(&class))
    }

    /// Returns why this host lacks the CPU for a new match that the operator has placed on it.
    pub fn find_pinned_cpu_shortage(&self) -> Option<CpuShortage> {
        if refuses_new_match(self.get_local_host().get_reported_load().cpu) {
            return Some(CpuShortage::Saturation);
        }
        let hosts = self.list_running_hosts(self.list_compatible_hosts());
        find_cpu_shortage(&hosts.into_iter().map(|(host, _)| host).collect::<Vec<_>>())
    }

    /// Returns why a compatibility class lacks the CPU for a new match, after a choice of a primary has failed.
    pub fn find_cpu_shortage(&self) -> Option<CpuShortage> {
        self.list_running_classes().find_map(|class| {
            find_cpu_shortage(&class.into_iter().map(|(host, _)| host).collect::<Vec<_>>())
        })
    }

    fn choose_primary(
        &mut self,
        now: HostTime,
        request: &PlacementRequest,
    ) -> Option<HostIdentity> {
        let mut random = self.random.fork();
        let mut cell_chooser = std::mem::take(&mut self.cell_chooser);
        let mut hosts = self.list_admitting_hosts(request);
        retain_preferred_release(&mut hosts, self.get_local_host(), &request.exclude_agents);
        let mut candidates = self.select_primary_hosts(now, request, &hosts);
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

    /// Returns the running hosts of each compatibility class.
    fn list_running_classes(&self) -> impl Iterator<Item = Vec<(&Host, PeerHealth)>> {
        let mut classes: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for (host, health) in self.list_running_hosts(self.hosts.values()) {
            classes.entry(host.class_key).or_default().push((host, health));
        }
        classes.into_values()
    }

    /// Returns the hosts that may take a new match, of the classes that admit one.
    fn list_admitting_hosts(&self, request: &PlacementRequest) -> Vec<(&Host, PeerHealth)> {
        let memory_bytes = request.memory_bytes;
        let mut admitting_hosts = Vec::new();
        let mut classes: Vec<_> = self.list_running_classes().collect();
        // `avoid_racks` has the rack of a named backup host, which determines the class.
        if request.avoid_racks.is_empty() && classes.iter().any(|class| has_two_open_racks(class)) {
            classes.retain(|class| has_two_open_racks(class));
        }
        for mut class in classes {
            let running_hosts: Vec<_> = class.iter().map(|&(host, _)| host).collect();
            class.retain(|(host, _)| Purpose::Primary.allows_host(host));
            if has_capacity_for_pair(&class, memory_bytes)
                && admits_match(&running_hosts, memory_bytes)
                && has_memory_after_rack_loss(&running_hosts, memory_bytes)
                && find_cpu_shortage(&running_hosts).is_none()
            {
                admitting_hosts.extend(class);
            }
        }
        admitting_hosts
    }

    /// Searches the whole fleet only if no partner is ideal, so a repair costs the same at any size.
    fn list_replica_candidates(&self, now: HostTime, request: &PlacementRequest) -> Vec<&Host> {
        let partners = self.select_replica_hosts(now, request, self.list_partner_hosts());
        if request.purpose.get_rank() == Rank::SecondSpare
            || partners.first().is_some_and(|host| self.is_ideal_host(host, request))
        {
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
        let mut hosts = self.list_running_hosts(hosts);
        hosts.retain(|(host, _)| {
            let agent = host.record.identity.agent;
            agent != self.local_agent
                && !request.exclude_agents.contains(&agent)
                && purpose.allows_host(host)
                && request.allows_crowding(host)
        });
        let is_planned = matches!(purpose, Purpose::FirstBackup | Purpose::MigratedBackup);
        let is_separate = |(host, _): &(&Host, _)| {
            self.get_member_separation(host, request) > Separation::SameRack
        };
        if is_planned && hosts.iter().any(|it| is_separate(it) && !it.0.has_failing_link) {
            hosts.retain(is_separate);
        }
        hosts.retain(|(host, _)| {
            let load = omit_reclaimable_memory(host.get_reported_load(), request);
            host.has_capacity(load, purpose, memory_bytes)
        });
        // A suspicion ends within the failure timeout, so it does not justify a last resort.
        let hosts = select_best_tier(hosts, |(host, _)| self.list_last_resorts(host, request));
        let hosts = hosts.into_iter().filter(|&(_, health)| health == PeerHealth::Alive);
        let ignores_avoidance = self.is_avoidance_general(now);
        select_best_tier(hosts.map(|(host, _)| host), |host| {
            let is_avoided = host.is_avoided(now) && !ignores_avoidance;
            // CPU is only a preference, so its lack never leaves a match without a backup.
            (self.list_drawbacks(host, request), !host.is_partner, host.lacks_cpu(), is_avoided)
        })
    }

    fn is_ideal_host(&self, host: &Host, request: &PlacementRequest) -> bool {
        // With one zone, every host has the zone of the member.
        let shares_zone = self.zone_count < 2
            && self.get_member_separation(host, request) == Separation::SameZone;
        let (lacks_capacity, crowding, is_in_local_rack) = self.list_drawbacks(host, request);
        self.list_last_resorts(host, request)
            == [false, false, false, false, false, shares_zone, false]
            && !lacks_capacity
            && !is_in_local_rack
            && crowding.is_ideal(request.avoid_racks.len(), self.zone_count)
    }

    /// Returns the reasons to use `host` only if no other has room, most serious first.
    fn list_last_resorts(&self, host: &Host, request: &PlacementRequest) -> [bool; 7] {
        let must_evict =
            !host.has_capacity(host.get_reported_load(), request.purpose, request.memory_bytes);
        let separation = self.get_member_separation(host, request);
        [
            host.has_failing_link,
            must_evict,
            host.is_draining(),
            separation == Separation::SameRack,
            host.lacks_arbiter(),
            separation == Separation::SameZone,
            host.is_cordoned(),
        ]
    }

    /// Returns the separation of a backup on `host` from the only other member. Among more members,
    /// their crowding decides.
    fn get_member_separation(&self, host: &Host, request: &PlacementRequest) -> Separation {
        match (request.purpose, &request.avoid_racks[..]) {
            (Purpose::FirstBackup | Purpose::Backup, _) => {
                host.get_separation(self.get_local_host())
            }
            (Purpose::MigratedBackup, [rack]) => rack.get_separation(&host.record.identity),
            _ => Separation::Separate,
        }
    }

    /// Returns the lesser reasons to prefer even a host outside the cell, most serious first. A repair
    /// must not wait for abandoned choices to expire, so they never exclude a host.
    fn list_drawbacks(&self, host: &Host, request: &PlacementRequest) -> (bool, Crowding, bool) {
        (
            !host.has_capacity(host.get_expected_load(), request.purpose, request.memory_bytes),
            Crowding::new(request.list_separations(host)),
            host.rack_key == self.get_local_host().rack_key,
        )
    }

    /// Returns whether over a third of the partners are avoided, so that the others would be
    /// overloaded if they received every choice. That follows the start of this agent, its packet loss, or many pauses.
    pub(super) fn is_avoidance_general(&self, now: HostTime) -> bool {
        let partners = (self.list_partner_hosts())
            .filter(|host| host.report.is_none_or(|report| report.health != PeerHealth::Failed));
        let (avoided, others): (Vec<_>, Vec<_>) = partners.partition(|host| host.is_avoided(now));
        avoided.len() * 2 > others.len()
    }

    /// Returns those of `hosts` that have not failed, with their health.
    ///
    /// Liveness records outlast a failure by seconds. Until then, a host that is not watched is
    /// presumed to be as healthy as the healthiest watched host of its rack.
    pub(super) fn list_running_hosts<'a>(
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
            .filter(|&(_, health)| health != PeerHealth::Failed)
            .collect()
    }

    fn select_primary_hosts<'a>(
        &self,
        now: HostTime,
        request: &PlacementRequest,
        hosts: &[(&'a Host, PeerHealth)],
    ) -> Vec<&'a Host> {
        let candidates = hosts.iter().filter(|&&(host, health)| {
            health == PeerHealth::Alive
                && Purpose::Primary.allows_host(host)
                && !request.exclude_agents.contains(&host.record.identity.agent)
                && host.has_capacity(
                    host.get_expected_load(),
                    request.purpose,
                    request.memory_bytes,
                )
                && !refuses_new_match(host.get_reported_load().cpu)
        });
        let ignores_avoidance = self.is_avoidance_general(now);
        select_best_tier(candidates.map(|&(host, _)| host), |host| {
            let is_avoided = host.is_avoided(now) && !ignores_avoidance;
            let crowding = Crowding::new(request.list_separations(host));
            (!host.is_connected(), crowding, host.lacks_cpu(), is_avoided)
        })
    }
}

/// Returns whether those of `hosts` that may take new matches are in at least two racks.
fn has_two_open_racks(hosts: &[(&Host, PeerHealth)]) -> bool {
    let mut hosts = hosts.iter().filter(|(host, _)| Purpose::Primary.allows_host(host));
    hosts.next().is_some_and(|(first, _)| hosts.any(|(host, _)| host.rack_key != first.rack_key))
}

/// Returns whether two of `hosts` have room for a member, in different racks unless there is only one.
fn has_capacity_for_pair(hosts: &[(&Host, PeerHealth)], memory_bytes: u64) -> bool {
    let has_one_rack = hosts.windows(2).all(|pair| pair[0].0.rack_key == pair[1].0.rack_key);
    let mut hosts = (hosts.iter().map(|&(host, _)| host))
        .filter(|host| host.has_capacity(host.get_expected_load(), Purpose::Primary, memory_bytes));
    hosts
        .next()
        .is_some_and(|first| hosts.any(|host| has_one_rack || host.rack_key != first.rack_key))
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

/// Returns the items for which `get_tier` is smallest.
fn select_best_tier<Item: Copy, Tier: Ord + Copy>(
    items: impl IntoIterator<Item = Item>,
    get_tier: impl Fn(Item) -> Tier,
) -> Vec<Item> {
    let tiers: Vec<_> = items.into_iter().map(|item| (get_tier(item), item)).collect();
    let best_tier = tiers.iter().map(|&(tier, _)| tier).min();
    tiers.into_iter().filter(|&(tier, _)| Some(tier) == best_tier).map(|(_, item)| item).collect()
}
