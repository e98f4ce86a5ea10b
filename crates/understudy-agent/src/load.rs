//! Counts the replicas and spares of this host against its capacity, and holds their measured CPU.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use understudy_core::placement::{CpuMeter, CpuSample, ReplicaCpu};
use understudy_protocol::records::{CpuLoad, HostLoad};

use crate::membership::Membership;
use crate::metrics::Metrics;

/// What a match process is used for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Usage {
    Primary,
    Backup,
    Spare,
}

pub(crate) struct LoadTracker {
    load: Mutex<HostLoad>,
    /// The number of times that a process has become a member. It changes under the lock of `load`.
    admission_count: AtomicU64,
    /// Whether all reservations are refused. It changes under the lock of `load`.
    is_closed: AtomicBool,
    cpu_meter: Mutex<CpuMeter>,
    replica_capacity: u32,
    memory_capacity_bytes: u64,
    membership: Membership,
    metrics: Arc<Metrics>,
}

/// The share of one match process in the load. Dropping it frees the share.
pub(crate) struct Reservation {
    tracker: Arc<LoadTracker>,
    usage: Usage,
    memory_bytes: u64,
}

/// A transfer that this host is receiving. Dropping it ends that.
pub(crate) struct IncomingTransferGuard<'a>(&'a LoadTracker);

impl Drop for IncomingTransferGuard<'_> {
    fn drop(&mut self) {
        self.0.update_load(|load| load.incoming_transfer_count -= 1);
    }
}

fn get_count(load: &mut HostLoad, usage: Usage) -> &mut u32 {
    match usage {
        Usage::Primary => &mut load.primary_count,
        Usage::Backup => &mut load.backup_count,
        Usage::Spare => &mut load.spare_count,
    }
}

impl LoadTracker {
    pub fn new(
        replica_capacity: u32,
        memory_capacity_bytes: u64,
        cpu_meter: CpuMeter,
        membership: Membership,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            load: Mutex::default(),
            admission_count: AtomicU64::new(0),
            is_closed: AtomicBool::new(false),
            cpu_meter: Mutex::new(cpu_meter),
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
        let has_room = self.update_load(|load| {
            let has_room = !self.is_closed.load(Ordering::Relaxed)
                && (usage == Usage::Spare || self.has_replica_room(load))
                && load.memory_bytes.saturating_add(memory_bytes) <= self.memory_capacity_bytes;
            if has_room {
                self.add_share(load, usage);
                load.memory_bytes += memory_bytes;
            }
            has_room
        });
        has_room.then(|| Reservation { tracker: self.clone(), usage, memory_bytes })
    }

    /// Returns a number that grows whenever a process becomes a primary or a backup.
    pub fn get_admission_count(&self) -> u64 {
        self.admission_count.load(Ordering::Relaxed)
    }

    /// Refuses all later reservations, if none exists and `expected_admission_count` is still current.
    pub fn try_close(&self, expected_admission_count: u64) -> bool {
        let load = self.load.lock();
        let is_unused = load.primary_count + load.backup_count + load.spare_count == 0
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

    fn add_share(&self, load: &mut HostLoad, usage: Usage) {
        *get_count(load, usage) += 1;
        self.admission_count.fetch_add((usage != Usage::Spare).into(), Ordering::Relaxed);
    }

    fn has_replica_room(&self, load: &HostLoad) -> bool {
        load.primary_count + load.backup_count < self.replica_capacity
    }

    fn update_load<T>(&self, update: impl FnOnce(&mut HostLoad) -> T) -> T {
        let mut load = self.load.lock();
        let result = update(&mut load);
        self.membership.set_load(*load);
        self.metrics.set_load(&load);
        result
    }
}

impl Reservation {
    /// A spare that a claim has named counts as a member even on a full host.
    pub fn set_usage(&mut self, usage: Usage) {
        if usage != self.usage {
            self.tracker.clone().update_load(|load| self.move_share(load, usage));
        }
    }

    /// Counts a spare as a backup. Returns false, and changes nothing, if the host is full.
    pub fn try_become_member(&mut self) -> bool {
        self.tracker.clone().update_load(|load| {
            let has_room = self.usage != Usage::Spare || self.tracker.has_replica_room(load);
            if has_room {
                self.move_share(load, Usage::Backup);
            }
            has_room
        })
    }

    fn move_share(&mut self, load: &mut HostLoad, usage: Usage) {
        *get_count(load, std::mem::replace(&mut self.usage, usage)) -= 1;
        self.tracker.add_share(load, usage);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.tracker.update_load(|load| {
            *get_count(load, self.usage) -= 1;
            load.memory_bytes -= self.memory_bytes;
        });
    }
}
