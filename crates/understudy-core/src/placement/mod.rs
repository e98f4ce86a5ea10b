//! Placement without a master: the host list, the partner set, the choice of hosts and rebalancing.
//!
//! The driver passes on what it reads from the arbiter, and calls [`Placement::synchronize_detector`]
//! periodically and before each choice.

mod admission;
mod cell_choice;
pub mod cells;
mod choice;
mod connectivity;
mod cpu;
mod cpu_admission;
mod cpu_meter;
mod cpu_moves;
mod crowding;
mod follower_sets;
mod host;
mod imbalance;
pub mod planner;
mod rebalance;
mod rebalance_schedule;
mod refusal;
mod release;
mod repair_memory;
mod sampling;
mod second_spares;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use understudy_protocol::heartbeat::HostStatus;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, HostLiveness, HostLoad, HostRecord};
use understudy_protocol::time::HostTime;

use self::cell_choice::CellChooser;
pub use self::choice::{PlacementRequest, Purpose, Rank};
pub use self::cpu::{CpuCost, SATURATION_THRESHOLD, classify_cpu_pressure, is_saturated};
pub use self::cpu_admission::CpuShortage;
pub use self::cpu_meter::{
    CPU_SAMPLE_INTERVAL, CpuMeter, CpuSample, ProcessSample, ReplicaCpu, ShardSample,
};
pub use self::follower_sets::FollowedMatch;
use self::follower_sets::FollowerSets;
use self::host::Host;
use self::imbalance::ImbalanceTracker;
pub use self::rebalance::{MovableMember, RebalanceAdvice};
use self::rebalance_schedule::RebalanceSchedule;
pub use self::refusal::{RefusalReason, find_refusal_reason};
use self::repair_memory::MemoryShortage;
pub use self::repair_memory::choose_evicted_copies;
pub use self::second_spares::{SecondSpareLimit, SecondSpareLoad};
use crate::detector::{Detector, PeerHealth, PeerReport};

/// The interval at which an agent renews its liveness record, which bounds the age of its load.
pub const LIVENESS_RENEWAL_INTERVAL: Duration = Duration::from_secs(3);

/// A running agent restores a revoked liveness record within this time.
const EXPIRY_CONFIRMATION_DELAY: Duration = LIVENESS_RENEWAL_INTERVAL.saturating_mul(3);

/// How long a restarted host is chosen only when there is no other.
const RESTART_AVOIDANCE: Duration = Duration::from_secs(2);

/// The same for a host that runs but has no liveness record. It outlasts the interval between scans.
const ISOLATION_AVOIDANCE: Duration = Duration::from_secs(300);

/// How long after a failure its matches choose their new backups.
const REPAIR_DURATION: Duration = Duration::from_secs(3);

/// One host as this agent sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HostSummary {
    /// The registration, with the latest known cordon, drain and fault.
    pub record: HostRecord,
    /// The verdict of the detector. A host that is not watched has failed if its liveness record
    /// has expired.
    pub health: PeerHealth,
    /// The latest reported load.
    pub load: HostLoad,
    /// Whether the host is another member of the cell of this one.
    pub is_partner: bool,
}

/// The placement state of one agent.
#[derive(Debug)]
pub struct Placement {
    local_agent: AgentId,
    /// Every registered host, this one included.
    hosts: BTreeMap<AgentId, Host>,
    partners: Vec<AgentId>,
    are_partners_outdated: bool,
    /// Absent until a choice needs those of the present partners.
    follower_sets: Option<FollowerSets>,
    /// The number of zones that the hosts of this compatibility class declare.
    zone_count: usize,
    /// The time of the latest scan of the liveness records.
    scanned_at: HostTime,
    /// Whether that scan suggests a mass failure or an isolation that no earlier scan confirms.
    needs_confirmation_scan: bool,
    cell_chooser: CellChooser,
    /// The hosts that have a report, this one included.
    observed_agents: Vec<AgentId>,
    /// Until when a choice of a backup is presumed to be one of a burst of repairs.
    repairs_end_at: HostTime,
    memory_shortage: Option<MemoryShortage>,
    rebalance_schedule: RebalanceSchedule,
    imbalance: ImbalanceTracker,
    random: fastrand::Rng,
}

/// Returns whether so many hosts are dead that the live ones form new cells.
fn is_mass_failure(dead_count: usize, host_count: usize) -> bool {
    host_count > cells::MAX_CELL_HOST_COUNT && dead_count * 4 > host_count
}

impl Placement {
    /// Creates the state of the agent in `local_record`, which knows no other host yet.
    pub fn new(now: HostTime, local_record: Arc<HostRecord>, seed: u64) -> Self {
        let local_agent = local_record.identity.agent;
        Self {
            local_agent,
            hosts: BTreeMap::from([(local_agent, Host::new(local_record, HostTime::default()))]),
            partners: Vec::new(),
            are_partners_outdated: false,
            follower_sets: None,
            zone_count: 0,
            scanned_at: now,
            needs_confirmation_scan: false,
            cell_chooser: CellChooser::default(),
            observed_agents: Vec::new(),
            repairs_end_at: now,
            memory_shortage: None,
            rebalance_schedule: RebalanceSchedule::new(now),
            imbalance: ImbalanceTracker::default(),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Adds or replaces the hosts with the names in `records`, except this one.
    pub fn update_hosts(
        &mut self,
        now: HostTime,
        records: impl IntoIterator<Item = Arc<HostRecord>>,
    ) {
        let local_name = &self.get_local_host().record.identity.name.clone();
        let mut new_records = BTreeMap::new();
        for record in records.into_iter().filter(|record| record.identity.name != *local_name) {
            match self.hosts.get_mut(&record.identity.agent) {
                Some(host) => host.record = record,
                None => drop(new_records.insert(record.identity.name.clone(), record)),
            }
        }
        if new_records.is_empty() {
            return;
        }
        let mut restarted_names = BTreeSet::new();
        self.hosts.retain(|_, host| {
            let successor = new_records.get_key_value(&host.record.identity.name);
            restarted_names.extend(successor.map(|(name, _)| name));
            successor.is_none()
        });
        for (name, record) in &new_records {
            let avoided_until =
                if restarted_names.contains(name) { now + RESTART_AVOIDANCE } else { now };
            self.hosts.insert(record.identity.agent, Host::new(record.clone(), avoided_until));
        }
        self.are_partners_outdated = true;
    }

    /// Replaces the host list with `records`. This host, and hosts that answer heartbeats, stay.
    pub fn replace_hosts(&mut self, now: HostTime, records: Vec<Arc<HostRecord>>) {
        let names: BTreeSet<_> = records.iter().map(|record| &record.identity.name).collect();
        let previous_count = self.hosts.len();
        self.hosts.retain(|&agent, host| {
            agent == self.local_agent
                || host.is_heard()
                || names.contains(&host.record.identity.name)
        });
        self.are_partners_outdated |= self.hosts.len() != previous_count;
        self.update_hosts(now, records);
    }

    /// Stores all liveness records of the fleet. They give the state of hosts that are not watched.
    pub fn replace_liveness<'a>(
        &mut self,
        now: HostTime,
        records: impl IntoIterator<Item = &'a HostLiveness>,
    ) {
        let loads: BTreeMap<_, _> =
            records.into_iter().map(|record| (record.agent, record.load)).collect();
        let measured_at =
            HostTime(now.0.saturating_sub(LIVENESS_RENEWAL_INTERVAL.as_nanos() as u64));
        let is_new_period = self.cell_chooser.start_period(now);
        for (agent, host) in &mut self.hosts {
            let load = loads.get(agent);
            if is_new_period {
                host.scanned_primary_count = load.map_or(0, |load| load.primary_count);
            }
            // Such a host cannot reach the arbiter, so it can neither start a match nor claim an epoch.
            host.avoided_until = match load {
                None if host.is_heard() => now + ISOLATION_AVOIDANCE,
                _ => host.avoided_until.min(now + RESTART_AVOIDANCE),
            };
            let has_liveness = load.is_some() || host.is_heard() || *agent == self.local_agent;
            let was_dead = host.has_earlier_expiry(self.scanned_at);
            host.liveness_missing_since =
                (!has_liveness).then(|| host.liveness_missing_since.unwrap_or(now));
            self.are_partners_outdated |= host.has_earlier_expiry(now) != was_dead;
            if let Some(&load) = load.filter(|_| !host.is_heard()) {
                host.set_load(measured_at, load);
            }
        }
        self.scanned_at = now;
        let mut expired_hosts = self.hosts.values().filter(|host| !host.has_liveness());
        self.needs_confirmation_scan =
            is_mass_failure(expired_hosts.clone().count(), self.hosts.len())
                && expired_hosts.any(|host| !host.has_earlier_expiry(now));
        self.update_isolation(&loads);
    }

    /// Returns whether the driver should scan the liveness records ahead of its schedule, to confirm
    /// or refute a mass failure or an isolation. It returns true at most once for each scan.
    pub fn take_scan_request(&mut self, now: HostTime) -> bool {
        now - self.scanned_at > EXPIRY_CONFIRMATION_DELAY
            && std::mem::take(&mut self.needs_confirmation_scan)
    }

    /// Adds the hosts that have introduced themselves to `detector`, makes it watch the current
    /// partners, and copies its verdicts and loads.
    pub fn synchronize_detector(&mut self, now: HostTime, detector: &mut Detector) {
        for record in detector.take_introductions() {
            self.accept_introduction(now, record);
        }
        if self.update_partners() {
            detector.set_partners(now, self.list_partners());
        }
        detector.set_memory_request(self.get_memory_request(now));
        self.observe_hosts(now, detector.get_local_status(), detector.list_reports());
    }

    /// Recomputes the cells if the host list has changed, and returns whether it had.
    ///
    /// Dead hosts keep their positions, so a failure moves no survivor to another cell. Once more
    /// than a quarter of a fleet of several cells is dead, only live hosts count. A host is dead only
    /// after two scans, because etcd can revoke the liveness records of running agents.
    pub fn update_partners(&mut self) -> bool {
        if !std::mem::take(&mut self.are_partners_outdated) {
            return false;
        }
        let mut classes: BTreeMap<u64, Vec<&mut Host>> = BTreeMap::new();
        for host in self.hosts.values_mut() {
            host.cell_index = None;
            classes.entry(host.class_key).or_default().push(host);
        }
        for mut hosts in classes.into_values() {
            let is_dead = |host: &Host| host.has_earlier_expiry(self.scanned_at);
            if is_mass_failure(hosts.iter().filter(|host| is_dead(host)).count(), hosts.len()) {
                hosts.retain(|host| !is_dead(host));
            }
            let identities: Vec<_> = hosts.iter().map(|host| &host.record.identity).collect();
            for (cell_index, host) in cells::assign_cells(&identities).into_iter().zip(hosts) {
                host.cell_index = Some(cell_index);
            }
        }
        let zones = self.list_compatible_hosts().flat_map(|host| &host.record.identity.zone);
        self.zone_count = zones.collect::<BTreeSet<_>>().len();
        let local_cell = self.get_local_host().get_cell_key();
        self.partners.clear();
        self.follower_sets = None;
        for (&agent, host) in &mut self.hosts {
            host.is_partner = agent != self.local_agent && host.get_cell_key() == local_cell;
            self.partners.extend(host.is_partner.then_some(agent));
        }
        true
    }

    /// Replaces the status of this host and the reports on all watched hosts.
    pub fn observe_hosts(
        &mut self,
        now: HostTime,
        local_status: HostStatus,
        reports: impl IntoIterator<Item = (AgentId, PeerReport)>,
    ) {
        let mut previous_reports = BTreeMap::new();
        for agent in self.observed_agents.drain(..) {
            let Some(host) = self.hosts.get_mut(&agent) else { continue };
            (host.lost_shard_mask, host.is_avoided_for_shards) = (0, false);
            previous_reports.extend(host.report.take().map(|report| (agent, report)));
        }
        let local_report = PeerReport {
            health: PeerHealth::Alive,
            status: Some(local_status),
            is_unstable: false,
        };
        for (agent, report) in reports.into_iter().chain([(self.local_agent, local_report)]) {
            let Some(host) = self.hosts.get_mut(&agent) else { continue };
            self.observed_agents.push(agent);
            host.report = Some(report);
            let previous = previous_reports.get(&agent);
            if let Some(status) = report.status {
                host.set_load(now, status.load);
                if status.is_unreachable_for_players {
                    host.avoided_until = host.avoided_until.max(now + RESTART_AVOIDANCE);
                }
                if let Some(previous) = previous.and_then(|previous| previous.status)
                    && (host.is_partner || agent == self.local_agent)
                {
                    self.cell_chooser.record_arrivals(
                        status.load.primary_count.saturating_sub(previous.load.primary_count),
                    );
                }
            }
            let was_failed = previous.is_some_and(|previous| previous.health == PeerHealth::Failed);
            match (was_failed, report.health == PeerHealth::Failed) {
                (false, true) => {
                    self.repairs_end_at = now + REPAIR_DURATION;
                    host.record_failure(now);
                    self.rebalance_schedule.handle_failure(now, host);
                }
                (true, false) => self.rebalance_schedule.handle_recovery(agent),
                _ => {}
            }
        }
        let hosts = self.observed_agents.iter().filter_map(|agent| self.hosts.get(agent));
        let loads = hosts.filter(|host| host.is_heard()).map(|host| host.get_reported_load().cpu);
        let mean_cost = CpuCost::compute_mean(loads);
        for agent in &self.observed_agents {
            self.hosts.entry(*agent).and_modify(|host| host.update_cpu_estimates(now, mean_cost));
        }
        self.update_lost_shards();
    }

    /// Returns whether a scan missed the liveness record of `agent` so long ago that a running agent
    /// would have renewed it, and no scan has found it since.
    pub fn has_earlier_expiry(&self, now: HostTime, agent: AgentId) -> bool {
        self.hosts.get(&agent).is_some_and(|host| host.has_earlier_expiry(now))
    }

    /// Returns when a scan first missed the liveness record of `agent`, unless one has found it since.
    pub fn get_expiry_time(&self, agent: AgentId) -> Option<HostTime> {
        self.hosts.get(&agent)?.liveness_missing_since
    }

    /// Returns the index of the cell of this host, and the number of cells of its compatibility class.
    pub fn get_cell_position(&self) -> (usize, usize) {
        let last_index = self.list_compatible_hosts().filter_map(|host| host.cell_index).max();
        (self.get_local_host().cell_index.unwrap_or(0), last_index.unwrap_or(0) + 1)
    }

    /// Returns whether `agent` is this host or one of its partners.
    pub fn is_in_cell(&self, agent: AgentId) -> bool {
        agent == self.local_agent || self.partners.contains(&agent)
    }

    /// Returns the other hosts of the cell of this one.
    pub fn list_partners(&self) -> impl Iterator<Item = &HostIdentity> {
        self.list_partner_hosts().map(|host| &host.record.identity)
    }

    /// Returns all registered hosts, ordered by name.
    pub fn list_hosts(&self) -> Vec<HostSummary> {
        let summarize_host = |host: &Host| HostSummary {
            record: host.get_current_record(),
            health: match host.report {
                Some(report) => report.health,
                None if host.has_liveness() => PeerHealth::Alive,
                None => PeerHealth::Failed,
            },
            load: host.get_reported_load(),
            is_partner: host.is_partner,
        };
        let mut summaries: Vec<_> = self.hosts.values().map(summarize_host).collect();
        summaries.sort_by(|left, right| left.record.identity.name.cmp(&right.record.identity.name));
        summaries
    }

    /// Returns the registration of `agent`, with the latest known cordon, drain and fault.
    pub fn find_host(&self, agent: AgentId) -> Option<HostRecord> {
        self.hosts.get(&agent).map(Host::get_current_record)
    }

    /// Returns the same for the host `name`, if it is this one or its heartbeats arrive.
    pub fn find_heard_host(&self, name: &str) -> Option<HostRecord> {
        let mut hosts = self.observed_agents.iter().filter_map(|agent| self.hosts.get(agent));
        let host = hosts.find(|host| host.is_heard() && host.record.identity.name == name);
        host.map(Host::get_current_record)
    }

    /// Returns the number of registered hosts.
    pub fn get_host_count(&self) -> usize {
        self.hosts.len()
    }

    /// An introduction may be delayed, so it never displaces an agent that answers heartbeats.
    fn accept_introduction(&mut self, now: HostTime, record: HostRecord) {
        if let Some(host) = self.hosts.get_mut(&record.identity.agent) {
            self.are_partners_outdated |= host.liveness_missing_since.take().is_some();
        } else if !(self.hosts.values())
            .any(|host| host.is_heard() && host.record.identity.name == record.identity.name)
        {
            self.update_hosts(now, [Arc::new(record)]);
        }
    }

    fn get_local_host(&self) -> &Host {
        &self.hosts[&self.local_agent]
    }

    fn list_partner_hosts(&self) -> impl Iterator<Item = &Host> {
        self.partners.iter().filter_map(|agent| self.hosts.get(agent))
    }

    fn list_compatible_hosts(&self) -> impl Iterator<Item = &Host> {
        let class_key = self.get_local_host().class_key;
        self.hosts.values().filter(move |host| host.class_key == class_key)
    }
}
