//! What placement knows of one host.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use twox_hash::XxHash3_64;
use understudy_protocol::heartbeat::HostStatus;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLoad, HostRecord, Separation};
use understudy_protocol::time::HostTime;

use super::cell_choice::CellKey;
use super::cpu::{CpuCost, CpuUtilization, is_saturated};
use super::refusal::find_exceeded_capacity;
use super::{EXPIRY_CONFIRMATION_DELAY, Purpose, Rank};
use crate::detector::{PeerHealth, PeerReport};

/// A choice that the load of its host does not reflect after this time was abandoned.
const CHOICE_LIFETIME: Duration = Duration::from_secs(1);

/// The number of unreflected choices per host, above any replica capacity in use. On overflow the
/// oldest is dropped.
const MAX_CHOICE_COUNT: usize = 4096;

/// The time until the measurements of a host show the CPU that a move has added.
const MOVED_COST_LIFETIME: Duration = Duration::from_secs(5);

/// How long a host still counts as saturated for the choice of hosts. It looks idle once its matches have
/// left, also if the cause remains, as with a shard that waits for a core.
const SATURATION_LIFETIME: Duration = Duration::from_secs(60);

/// How long a failure counts as recent.
const FAILURE_LIFETIME: Duration = Duration::from_secs(180);

/// The number of recent failures per host. On overflow the oldest is dropped.
const MAX_FAILURE_COUNT: usize = 64;

/// How far the random choice of second spares can take a host with few processes beyond its share of them.
const SECOND_SPARE_NOISE_COUNT: u64 = 4;

#[derive(Debug)]
struct Choice {
    chosen_at: HostTime,
    purpose: Purpose,
    memory_bytes: u64,
}

#[derive(Debug)]
pub(super) struct Host {
    pub(super) record: Arc<HostRecord>,
    /// Hashes of the rack with its zone and of the compatibility class, which group a fleet faster than the names.
    pub(super) rack_key: u64,
    pub(super) class_key: u64,
    /// The cell within the class. A dead host may have none.
    pub(super) cell_index: Option<usize>,
    pub(super) is_partner: bool,
    /// The primaries in a liveness record. They have about the same age for all hosts.
    pub(super) scanned_primary_count: u32,
    /// The first of the latest scans that found no liveness record, unless it has announced itself since.
    pub(super) liveness_missing_since: Option<HostTime>,
    /// The first of the latest scans that found no liveness record, although its heartbeats arrived.
    pub(super) isolation_suspected_at: Option<HostTime>,
    /// Whether it runs but cannot reach the arbiter, so that it can neither start a match nor claim an epoch.
    pub(super) is_isolated: bool,
    /// The shards of the arbiter that answer other hosts, but not this one according to its heartbeats.
    pub(super) lost_shard_mask: u16,
    /// Whether `lost_shard_mask` makes it a last resort.
    pub(super) is_avoided_for_shards: bool,
    /// Whether its heartbeats arrive but links to it fail, so that it can receive no transfer from this host.
    /// For this host, whether all its links fail.
    pub(super) has_failing_link: bool,
    /// The verdict of the detector, if the host is watched.
    pub(super) report: Option<PeerReport>,
    /// The end of the avoidance that follows a restart.
    pub(super) avoided_until: HostTime,
    /// The times of its latest failures, oldest first.
    failure_times: VecDeque<HostTime>,
    reported_load: HostLoad,
    /// The reported load plus `choices`.
    expected_load: HostLoad,
    /// The choices of this agent that the reported load does not reflect yet, oldest first.
    choices: VecDeque<Choice>,
    /// What a process that is not measured yet is presumed to cost.
    mean_cost: CpuCost,
    /// When it last reported saturation, if that is within `SATURATION_LIFETIME`.
    saturated_at: Option<HostTime>,
    /// The CPU that moves of this agent have added within `MOVED_COST_LIFETIME`. The interval between moves bounds it.
    moved_costs: Vec<(HostTime, CpuCost)>,
}

impl Purpose {
    fn select_count(self, load: &mut HostLoad) -> &mut u32 {
        match self.get_rank() {
            Rank::Primary => &mut load.primary_count,
            Rank::Backup => &mut load.backup_count,
            Rank::Spare | Rank::SecondSpare => &mut load.spare_count,
        }
    }
}

impl Choice {
    fn add_to_load(&self, load: &mut HostLoad) {
        let count = self.purpose.select_count(load);
        *count = count.saturating_add(1);
        load.memory_bytes = load.memory_bytes.saturating_add(self.memory_bytes);
    }
}

pub(super) fn count_replicas(load: HostLoad) -> u64 {
    u64::from(load.primary_count) + u64::from(load.backup_count)
}

pub(super) fn count_processes(load: HostLoad) -> u64 {
    count_replicas(load) + u64::from(load.spare_count)
}

/// Returns the processes that are balanced among the hosts. Second spares are a third as many as the others, and give
/// way, so they count only beyond a half. Those are former primaries, and new copies must not refill their host.
pub(super) fn count_balanced_processes(load: HostLoad) -> u64 {
    let count = count_processes(load);
    count + u64::from(load.second_spare_count).saturating_sub(count / 2 + SECOND_SPARE_NOISE_COUNT)
}

impl Host {
    pub(super) fn new(record: Arc<HostRecord>, avoided_until: HostTime) -> Self {
        let zone_key =
            (record.identity.zone.as_ref()).map_or(0, |it| XxHash3_64::oneshot(it.as_bytes()));
        Self {
            rack_key: XxHash3_64::oneshot_with_seed(zone_key, record.identity.rack.as_bytes()),
            class_key: XxHash3_64::oneshot(record.compatibility_class.as_bytes()),
            record,
            cell_index: None,
            is_partner: false,
            scanned_primary_count: 0,
            liveness_missing_since: None,
            isolation_suspected_at: None,
            is_isolated: false,
            lost_shard_mask: 0,
            is_avoided_for_shards: false,
            has_failing_link: false,
            report: None,
            avoided_until,
            failure_times: VecDeque::new(),
            reported_load: HostLoad::default(),
            expected_load: HostLoad::default(),
            choices: VecDeque::new(),
            mean_cost: CpuCost::default(),
            saturated_at: None,
            moved_costs: Vec::new(),
        }
    }

    /// Stores a load that was measured at `measured_at` or later. Each replica that it adds
    /// accounts for one choice.
    pub(super) fn set_load(&mut self, measured_at: HostTime, load: HostLoad) {
        let mut accounted_load = std::mem::replace(&mut self.reported_load, load);
        self.expected_load = load;
        self.choices.retain(|choice| {
            let accounted_count = choice.purpose.select_count(&mut accounted_load);
            if *accounted_count < *choice.purpose.select_count(&mut { load }) {
                *accounted_count += 1;
                return false;
            }
            measured_at - choice.chosen_at < CHOICE_LIFETIME
        });
        for choice in &self.choices {
            choice.add_to_load(&mut self.expected_load);
        }
    }

    pub(super) fn record_choice(&mut self, now: HostTime, purpose: Purpose, memory_bytes: u64) {
        if self.choices.len() == MAX_CHOICE_COUNT {
            self.choices.pop_front();
        }
        let choice = Choice { chosen_at: now, purpose, memory_bytes };
        choice.add_to_load(&mut self.expected_load);
        self.choices.push_back(choice);
    }

    pub(super) fn update_cpu_estimates(&mut self, now: HostTime, mean_cost: CpuCost) {
        self.mean_cost = mean_cost;
        self.saturated_at = (is_saturated(self.reported_load.cpu).then_some(now))
            .or(self.saturated_at.filter(|&time| now - time < SATURATION_LIFETIME));
        self.moved_costs.retain(|&(moved_at, _)| now - moved_at < MOVED_COST_LIFETIME);
    }

    pub(super) fn record_moved_cost(&mut self, now: HostTime, cost: CpuCost) {
        self.moved_costs.push((now, cost));
    }

    /// Returns the utilization that is expected once the latest choices and moves are measured.
    pub(super) fn get_cpu_utilization(&self) -> CpuUtilization {
        self.predict_cpu_utilization(CpuCost::default())
    }

    /// Returns whether the host is saturated, is about to be, or has recently been.
    pub(super) fn lacks_cpu(&self) -> bool {
        self.saturated_at.is_some() || self.get_cpu_utilization().is_saturated()
    }

    /// Returns the expected utilization with `match_cost` for one more replica.
    pub(super) fn predict_cpu_utilization(&self, match_cost: CpuCost) -> CpuUtilization {
        let load = self.expected_load;
        let unmeasured_count = count_processes(load).saturating_sub(load.cpu.measured_count.into());
        let moved_cost = self.moved_costs.iter().fold(match_cost, |total, &(_, cost)| total + cost);
        CpuUtilization::new(load.cpu, self.mean_cost * unmeasured_count as f64, moved_cost)
    }

    pub(super) fn record_failure(&mut self, now: HostTime) {
        if self.failure_times.len() == MAX_FAILURE_COUNT {
            self.failure_times.pop_front();
        }
        self.failure_times.push_back(now);
    }

    /// Returns the number of failures within `FAILURE_LIFETIME`.
    pub(super) fn count_failures(&self, now: HostTime) -> usize {
        self.failure_times.iter().filter(|&&time| now - time < FAILURE_LIFETIME).count()
    }

    pub(super) fn get_choice_count(&self) -> usize {
        self.choices.len()
    }

    pub(super) fn get_reported_load(&self) -> HostLoad {
        self.reported_load
    }

    pub(super) fn get_expected_load(&self) -> HostLoad {
        self.expected_load
    }

    /// Returns the registration, with the latest known cordon, drain and fault. The text of a fault
    /// is empty while only heartbeats have reported it.
    pub(super) fn get_current_record(&self) -> HostRecord {
        let record = HostRecord::clone(&self.record);
        let HostStatus { is_cordoned, is_draining, is_unusable, .. } = self.get_status();
        let fault = is_unusable.then(|| record.fault.unwrap_or_default());
        HostRecord { is_cordoned, is_draining, fault, ..record }
    }

    pub(super) fn get_cell_key(&self) -> CellKey {
        (self.class_key, self.cell_index)
    }

    pub(super) fn get_agent(&self) -> AgentId {
        self.record.identity.agent
    }

    pub(super) fn get_separation(&self, other: &Self) -> Separation {
        self.record.identity.get_separation(&other.record.identity)
    }

    pub(super) fn has_liveness(&self) -> bool {
        self.liveness_missing_since.is_none()
    }

    /// Returns whether the liveness record was first missed over `EXPIRY_CONFIRMATION_DELAY` before `time`.
    pub(super) fn has_earlier_expiry(&self, time: HostTime) -> bool {
        self.liveness_missing_since.is_some_and(|since| time - since > EXPIRY_CONFIRMATION_DELAY)
    }

    /// Returns whether heartbeats currently prove that the host runs.
    pub(super) fn is_heard(&self) -> bool {
        self.report
            .is_some_and(|report| report.health == PeerHealth::Alive && report.status.is_some())
    }

    fn get_status(&self) -> HostStatus {
        let status = self.report.and_then(|report| report.status);
        status.unwrap_or_else(|| HostStatus::new(&self.record, self.reported_load))
    }

    pub(super) fn is_cordoned(&self) -> bool {
        self.get_status().is_cordoned
    }

    pub(super) fn is_draining(&self) -> bool {
        self.get_status().is_draining
    }

    pub(super) fn is_unusable(&self) -> bool {
        self.get_status().is_unusable
    }

    /// Returns whether the host is a last resort, since it cannot reach some shard of the arbiter.
    pub(super) fn lacks_arbiter(&self) -> bool {
        self.is_isolated || self.is_avoided_for_shards
    }

    /// Returns whether the host reaches the arbiter and accepts links, as far as this agent knows.
    pub(super) fn is_connected(&self) -> bool {
        !self.lacks_arbiter() && !self.has_failing_link
    }

    /// Returns whether the host should be chosen only when there is no other.
    pub(super) fn is_avoided(&self, now: HostTime) -> bool {
        now < self.avoided_until
            || self.report.is_some_and(|report| report.is_unstable || report.status.is_none())
    }

    /// Returns whether one more replica or spare fits beside `load`. A spare needs only memory.
    pub(super) fn has_capacity(&self, load: HostLoad, purpose: Purpose, memory_bytes: u64) -> bool {
        find_exceeded_capacity(&self.record, load, purpose, memory_bytes).is_none()
    }

    pub(super) fn get_capacity(&self) -> f64 {
        self.record.replica_capacity.max(1).into()
    }

    /// Returns the expected use of the scarcer of memory and the capacity for `purpose`. A third
    /// of the processes of a balanced host are primaries, and two thirds are replicas. A spare goes
    /// by all processes, since failures rotate the roles and every role costs about the same CPU.
    pub(super) fn get_utilization(&self, purpose: Purpose) -> f64 {
        let load = self.expected_load;
        let count = match purpose.get_rank() {
            Rank::Primary => f64::from(load.primary_count) * 2.0,
            Rank::Backup => count_replicas(load) as f64,
            Rank::Spare | Rank::SecondSpare => count_balanced_processes(load) as f64 / 1.5,
        };
        let memory_share =
            load.memory_bytes as f64 / self.record.memory_capacity_bytes.max(1) as f64;
        (count / self.get_capacity()).max(memory_share)
    }

    /// Returns the expected number of free replica slots, and at least 1.
    pub(super) fn get_weight(&self) -> u64 {
        let capacity = u64::from(self.record.replica_capacity);
        capacity.saturating_sub(count_replicas(self.expected_load)).max(1)
    }
}
