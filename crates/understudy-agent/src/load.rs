//! Counts the replicas and spares of this host against its capacity, and holds their measured CPU.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use understudy_core::placement::{
    CpuCost, CpuMeter, CpuSample, Rank, ReplicaCpu, SecondSpareLimit, SecondSpareLoad,
};
use understudy_core::replica::Replica;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{CpuLoad, HostLoad};

use crate::membership::Membership;
use crate::memory_limits::{MemoryLimit, check_memory_limits};
use crate::metrics::Metrics;

/// The `oom_score_adj` that the runtime gives its process, and that of a second spare.
const MATCH_OOM_SCORE: &str = "500";
const SECOND_SPARE_OOM_SCORE: &str = "1000";

/// The [`Rank`] of the replica of a match process. A process that only holds pages is a spare.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Usage {
    Primary,
    Backup,
    Spare,
    /// The published load has only its count, and no other reservation waits for it.
    SecondSpare(MatchId),
}

/// What the process of a match uses on its host, and would probably use on another.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ProcessLoad {
    pub private_bytes: u64,
    /// Its CPU, once that is measured.
    pub millicores: Option<u32>,
    /// The length of its output and its recording.
    pub artifact_bytes: u64,
}

#[derive(Debug, Clone, Copy)]
struct SecondSpare {
    match_id: MatchId,
    memory_bytes: u64,
    process_id: Option<u32>,
    /// What it counts as until it is measured.
    estimated_cost: CpuCost,
    /// The memory that its copy fills. It counts in addition to the used memory until it is measured.
    estimated_bytes: u64,
}

pub(crate) struct LoadTracker {
    load: Mutex<HostLoad>,
    /// The number of times that a process has become a member. It changes under the lock of `load`.
    admission_count: AtomicU64,
    /// Whether all reservations are refused. It changes under the lock of `load`.
    is_closed: AtomicBool,
    cpu_meter: Mutex<CpuMeter>,
    /// By the `id` of the reservation. It is locked after `cpu_meter` and `load`.
    second_spares: Mutex<BTreeMap<u64, SecondSpare>>,
    reservation_count: AtomicU64,
    /// Notified whenever second spares may have become too many.
    pub load_increase: Notify,
    pub allows_second_spares: bool,
    /// Whether the state directory had too little free space for second spares at the latest measurement.
    pub lacks_disk_space: AtomicBool,
    replica_capacity: u32,
    memory_capacity_bytes: u64,
    membership: Membership,
    metrics: Arc<Metrics>,
}

/// The share of one match process in the load. Dropping it frees the share.
pub(crate) struct Reservation {
    tracker: Arc<LoadTracker>,
    id: u64,
    usage: Usage,
    /// Whether a primary or a backup would leave for the repair of another match, as a spare does.
    can_yield: bool,
    memory_bytes: u64,
    process_id: Option<u32>,
}

/// A transfer that this host is receiving. Dropping it ends that.
pub(crate) struct IncomingTransferGuard<'a>(&'a LoadTracker);

impl Drop for IncomingTransferGuard<'_> {
    fn drop(&mut self) {
        self.0.update_load(|load| load.incoming_transfer_count -= 1);
    }
}

/// Returns `None` for a usage that `load` omits.
fn find_count(load: &mut HostLoad, usage: Usage) -> Option<&mut u32> {
    match usage {
        Usage::Primary => Some(&mut load.primary_count),
        Usage::Backup => Some(&mut load.backup_count),
        Usage::Spare => Some(&mut load.spare_count),
        Usage::SecondSpare(_) => None,
    }
}

/// Returns whether the memory in use on this machine and in its cgroups, with `added_bytes`, is within `limit`.
fn has_available_memory(limit: SecondSpareLimit, added_bytes: u64) -> bool {
    check_memory_limits(|MemoryLimit { total_bytes, used_bytes }| {
        limit.allows_used_memory(used_bytes.saturating_add(added_bytes), total_bytes)
    })
}

impl LoadTracker {
    pub fn new(
        replica_capacity: u32,
        memory_capacity_bytes: u64,
        allows_second_spares: bool,
        cpu_meter: CpuMeter,
        membership: Membership,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            load: Mutex::default(),
            admission_count: AtomicU64::new(0),
            is_closed: AtomicBool::new(false),
            cpu_meter: Mutex::new(cpu_meter),
            second_spares: Mutex::default(),
            reservation_count: AtomicU64::new(0),
            load_increase: Notify::new(),
            allows_second_spares,
            lacks_disk_space: AtomicBool::new(false),
            replica_capacity,
            memory_capacity_bytes,
            membership,
            metrics,
        }
    }

    /// Returns `None` if the host has no room.
    pub fn reserve_process(
        self: &Arc<Self>,
        usage: Usage,
        memory_bytes: u64,
    ) -> Option<Reservation> {
        self.update_load(|load| {
            let has_capacity = !self.is_closed.load(Ordering::Relaxed)
                && (usage == Usage::Spare || self.has_replica_capacity(load))
                && load.memory_bytes.saturating_add(memory_bytes) <= self.memory_capacity_bytes;
            has_capacity.then(|| self.create_reservation(load, usage, memory_bytes))
        })
    }

    /// Reserves `memory_bytes` for a copy of `process` that replaces a local process of the same match. The
    /// reservation may exceed the capacity, if the machine has ample unused memory for the copy and all other excess.
    pub fn reserve_temporary_process(
        self: &Arc<Self>,
        memory_bytes: u64,
        process: ProcessLoad,
    ) -> Option<Reservation> {
        let (reservation, earlier_excess_bytes, total_bytes) = self.update_load(|load| {
            let excess_bytes = load.memory_bytes.saturating_sub(self.memory_capacity_bytes);
            let total_bytes = load.memory_bytes.checked_add(memory_bytes)?;
            (!self.is_closed.load(Ordering::Relaxed)).then(|| {
                let reservation = self.create_reservation(load, Usage::Spare, memory_bytes);
                (reservation, excess_bytes, total_bytes)
            })
        })?;
        let pending_bytes = self.sum_pending_bytes(process).saturating_add(earlier_excess_bytes);
        (total_bytes <= self.memory_capacity_bytes
            || has_available_memory(SecondSpareLimit::EVICTION, pending_bytes))
        .then_some(reservation)
    }

    /// Returns by how much a reservation of `memory_bytes` would exceed the capacity.
    pub fn get_missing_bytes(&self, memory_bytes: u64) -> u64 {
        let total_bytes = self.load.lock().memory_bytes.saturating_add(memory_bytes);
        total_bytes.saturating_sub(self.memory_capacity_bytes)
    }

    /// Returns `None` unless the host has ample room. `process` is that of the primary.
    pub fn reserve_second_spare(
        self: &Arc<Self>,
        match_id: MatchId,
        memory_bytes: u64,
        process: ProcessLoad,
    ) -> Option<Reservation> {
        if !has_available_memory(SecondSpareLimit::ADMISSION, self.sum_pending_bytes(process)) {
            return None;
        }
        let meter = self.cpu_meter.lock();
        let mut cpu = meter.compute_mean_cost();
        cpu.process_millicores = process.millicores.map_or(cpu.process_millicores, f64::from);
        self.update_load(|load| {
            let total = self.sum_second_spares(&meter, SecondSpareLoad { memory_bytes, cpu });
            let has_capacity = self.allows_second_spares
                && !self.is_closed.load(Ordering::Relaxed)
                && SecondSpareLimit::ADMISSION.allows_load(
                    self.memory_capacity_bytes,
                    *load,
                    total,
                );
            let usage = Usage::SecondSpare(match_id);
            let reservation =
                has_capacity.then(|| self.create_reservation(load, usage, memory_bytes))?;
            self.second_spares.lock().entry(reservation.id).and_modify(|it| {
                (it.estimated_cost, it.estimated_bytes) = (cpu, process.private_bytes)
            });
            Some(reservation)
        })
    }

    /// Returns the memory that a copy of `process` and the unmeasured second spares may still fill.
    fn sum_pending_bytes(&self, process: ProcessLoad) -> u64 {
        let meter = self.cpu_meter.lock();
        (self.second_spares.lock().values())
            .filter(|spare| spare.process_id.and_then(|id| meter.find_replica_cpu(id)).is_none())
            .map(|spare| spare.estimated_bytes)
            .fold(process.private_bytes, u64::saturating_add)
    }

    fn create_reservation(
        self: &Arc<Self>,
        load: &mut HostLoad,
        usage: Usage,
        memory_bytes: u64,
    ) -> Reservation {
        let id = self.reservation_count.fetch_add(1, Ordering::Relaxed);
        let tracker = self.clone();
        let reservation =
            Reservation { tracker, id, usage, can_yield: false, memory_bytes, process_id: None };
        reservation.add_share(load);
        self.load_increase.notify_one();
        reservation
    }

    fn sum_second_spares(&self, meter: &CpuMeter, mut total: SecondSpareLoad) -> SecondSpareLoad {
        for spare in self.second_spares.lock().values() {
            let measured = spare.process_id.and_then(|id| meter.find_replica_cpu(id));
            // The use of the busiest shard in the load includes the measured ones.
            let cost = measured
                .map_or(spare.estimated_cost, |it| CpuCost { shard_millicores: 0.0, ..it.cost });
            total.memory_bytes = total.memory_bytes.saturating_add(spare.memory_bytes);
            total.cpu = total.cpu + cost;
        }
        total
    }

    /// Returns the match of the newest second spare outside `skipped_ids`, if the host must end one.
    pub fn find_excess_second_spare(&self, skipped_ids: &[MatchId]) -> Option<MatchId> {
        let match_id = (self.second_spares.lock().values().map(|it| it.match_id))
            .rfind(|id| !skipped_ids.contains(id))?;
        let total = self.sum_second_spares(&self.cpu_meter.lock(), SecondSpareLoad::default());
        let load = *self.load.lock();
        let has_capacity = self.allows_second_spares
            && !self.lacks_disk_space.load(Ordering::Relaxed)
            && SecondSpareLimit::EVICTION.allows_load(self.memory_capacity_bytes, load, total)
            && has_available_memory(SecondSpareLimit::EVICTION, 0);
        (!has_capacity).then_some(match_id)
    }

    /// Returns a number that grows whenever a process becomes a primary or a backup.
    pub fn get_admission_count(&self) -> u64 {
        self.admission_count.load(Ordering::Relaxed)
    }

    /// Refuses all later reservations, if none exists and `expected_admission_count` is still current.
    pub fn try_close(&self, expected_admission_count: u64) -> bool {
        let load = self.load.lock();
        let is_unused = load.primary_count + load.backup_count + load.spare_count == 0
            && self.second_spares.lock().is_empty()
            && self.get_admission_count() == expected_admission_count;
        self.is_closed.fetch_or(is_unused, Ordering::Relaxed);
        is_unused
    }

    /// Counts a transfer to this host for as long as the result exists.
    pub fn count_incoming_transfer(&self) -> IncomingTransferGuard<'_> {
        self.update_load(|load| load.incoming_transfer_count += 1);
        IncomingTransferGuard(self)
    }

    /// Publishes and returns the CPU load after `sample`.
    pub fn record_cpu_sample(&self, sample: &CpuSample) -> CpuLoad {
        let mut meter = self.cpu_meter.lock();
        meter.record_sample(sample);
        let cpu = meter.compute_load();
        self.metrics.set_cpu(cpu, meter.list_shard_millicores());
        drop(meter);
        self.update_load(|load| load.cpu = cpu);
        self.load_increase.notify_one();
        cpu
    }

    /// Returns the cost of the replica with this process, once it is measured.
    pub fn find_replica_cpu(&self, process_id: u32) -> Option<ReplicaCpu> {
        self.cpu_meter.lock().find_replica_cpu(process_id)
    }

    /// Returns the index of the shard for a new primary.
    pub fn choose_shard(&self) -> usize {
        self.cpu_meter.lock().choose_shard()
    }

    fn has_replica_capacity(&self, load: &HostLoad) -> bool {
        load.primary_count + load.backup_count < self.replica_capacity
    }

    fn update_load<T>(&self, update: impl FnOnce(&mut HostLoad) -> T) -> T {
        let mut load = self.load.lock();
        let result = update(&mut load);
        load.second_spare_count = self.second_spares.lock().len() as u32;
        self.membership.set_load(*load);
        self.metrics.set_load(&load);
        result
    }
}

impl Reservation {
    pub fn is_second_spare(&self) -> bool {
        matches!(self.usage, Usage::SecondSpare(_))
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    fn get_spare_bytes(&self) -> u64 {
        if self.usage == Usage::Spare || self.can_yield { self.memory_bytes } else { 0 }
    }

    pub fn set_process_id(&mut self, process_id: u32) {
        self.process_id = Some(process_id);
        self.tracker
            .second_spares
            .lock()
            .entry(self.id)
            .and_modify(|it| it.process_id = self.process_id);
    }

    /// Makes the kernel kill second spares first, if memory runs out between two measurements.
    pub fn update_oom_score(&self) {
        let score = if self.is_second_spare() { SECOND_SPARE_OOM_SCORE } else { MATCH_OOM_SCORE };
        if let Some(process_id) = self.process_id {
            // A host that forbids this only loses the preference.
            let _ = std::fs::write(format!("/proc/{process_id}/oom_score_adj"), score);
        }
    }

    /// Counts the process as that of `replica`, even on a full host.
    pub fn follow_replica(&mut self, replica: &Replica) {
        let usage = match replica.get_rank() {
            Rank::Primary => Usage::Primary,
            Rank::Backup => Usage::Backup,
            Rank::Spare => Usage::Spare,
            Rank::SecondSpare => Usage::SecondSpare(replica.get_descriptor().id),
        };
        self.update_share(usage, replica.can_yield_to_repair());
    }

    pub fn set_usage(&mut self, usage: Usage) {
        self.update_share(usage, false);
    }

    fn update_share(&mut self, usage: Usage, can_yield: bool) {
        if (usage, can_yield) != (self.usage, self.can_yield) {
            self.tracker.clone().update_load(|load| self.move_share(load, usage, can_yield));
        }
    }

    /// Counts a spare as a backup. Returns false, and changes nothing, if the host is full.
    pub fn try_become_member(&mut self) -> bool {
        self.tracker.clone().update_load(|load| {
            let has_capacity = matches!(self.usage, Usage::Primary | Usage::Backup)
                || self.tracker.has_replica_capacity(load);
            if has_capacity {
                self.move_share(load, Usage::Backup, false);
            }
            has_capacity
        })
    }

    fn move_share(&mut self, load: &mut HostLoad, usage: Usage, can_yield: bool) {
        let was_second_spare = self.is_second_spare();
        self.remove_share(load);
        (self.usage, self.can_yield) = (usage, can_yield);
        self.add_share(load);
        if self.is_second_spare() != was_second_spare {
            self.update_oom_score();
            self.tracker.load_increase.notify_one();
        }
    }

    fn add_share(&self, load: &mut HostLoad) {
        let Self { ref tracker, id, usage, memory_bytes, process_id, .. } = *self;
        if let Usage::SecondSpare(match_id) = usage {
            let spare = SecondSpare {
                match_id,
                memory_bytes,
                process_id,
                estimated_cost: CpuCost::default(),
                estimated_bytes: 0,
            };
            tracker.second_spares.lock().insert(id, spare);
        } else if let Some(count) = find_count(load, usage) {
            *count += 1;
            load.memory_bytes += memory_bytes;
            load.spare_memory_bytes += self.get_spare_bytes();
            tracker.admission_count.fetch_add((usage != Usage::Spare).into(), Ordering::Relaxed);
        }
    }

    fn remove_share(&self, load: &mut HostLoad) {
        self.tracker.second_spares.lock().remove(&self.id);
        if let Some(count) = find_count(load, self.usage) {
            *count -= 1;
            load.memory_bytes -= self.memory_bytes;
            load.spare_memory_bytes -= self.get_spare_bytes();
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.tracker.update_load(|load| self.remove_share(load));
    }
}
