//! How busy the CPU of a host is, and would be with more load.
//!
//! A host has two limits: its cores, and one core for each shard. A match process costs about the same
//! in each role if it replays the log, while the traffic of players costs only the shard of the primary.

use std::ops::{Add, Mul};

use understudy_protocol::heartbeat::HostStatus;
use understudy_protocol::records::{CpuLoad, MILLICORES_PER_CORE, convert_to_cores};
use understudy_protocol::replication::CpuPressure;

/// A host or a shard is saturated from this utilization. The rest is for transfers, heartbeats and bursts.
pub const SATURATION_THRESHOLD: f64 = 0.85;

/// From this utilization, threads often wait for a core.
const BUSY_THRESHOLD: f64 = 0.6;

/// A shard refuses new matches from this utilization. Its batches grow with its load, so it still keeps
/// up somewhat above `SATURATION_THRESHOLD`.
const FULL_SHARD_UTILIZATION: f64 = 0.95;

/// Utilizations are compared in steps of this size, so that counts of replicas decide between similar hosts.
const LEVEL_SIZE: f64 = 0.1;

/// All utilizations below this are one level, since their differences delay no match.
const MAX_LIGHT_UTILIZATION: f64 = 0.3;

/// The CPU that some load takes on one host, in millicores.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct CpuCost {
    /// The use of match processes.
    pub process_millicores: f64,
    /// The use of shards.
    pub shard_millicores: f64,
}

impl CpuCost {
    /// Returns the mean cost of a measured match process on hosts with `loads`.
    pub(super) fn compute_mean(loads: impl Iterator<Item = CpuLoad>) -> Self {
        let (total, count) = loads.fold((Self::default(), 0.0), |(total, count), load| {
            (total + Self::from(load), count + f64::from(load.measured_count))
        });
        if count > 0.0 { total * count.recip() } else { Self::default() }
    }

    pub(super) fn get_total(self) -> f64 {
        self.process_millicores + self.shard_millicores
    }
}

impl From<CpuLoad> for CpuCost {
    fn from(load: CpuLoad) -> Self {
        Self {
            process_millicores: load.process_millicores.into(),
            shard_millicores: load.shard_millicores.into(),
        }
    }
}

impl Add for CpuCost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            process_millicores: self.process_millicores + other.process_millicores,
            shard_millicores: self.shard_millicores + other.shard_millicores,
        }
    }
}

impl Mul<f64> for CpuCost {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self {
            process_millicores: self.process_millicores * factor,
            shard_millicores: self.shard_millicores * factor,
        }
    }
}

/// The utilizations of one host. All are zero if it does not measure its CPU.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct CpuUtilization {
    host: f64,
    mean_shard: f64,
    busiest_shard: f64,
}

impl CpuUtilization {
    /// Returns the utilizations at `load` plus two costs. `spread_cost` is divided among all shards, and
    /// `match_cost` may all go to the busiest.
    pub(super) fn new(load: CpuLoad, spread_cost: CpuCost, match_cost: CpuCost) -> Self {
        if !load.is_known() {
            return Self::default();
        }
        let (added_cost, core) = (spread_cost + match_cost, f64::from(MILLICORES_PER_CORE));
        let shard_capacity = f64::from(load.shard_count.max(1)) * core;
        Self {
            host: load.get_host_utilization()
                + added_cost.get_total() / f64::from(load.capacity_millicores),
            mean_shard: (CpuCost::from(load) + added_cost).shard_millicores / shard_capacity,
            busiest_shard: convert_to_cores(load.busiest_shard_millicores)
                + spread_cost.shard_millicores / shard_capacity
                + match_cost.shard_millicores / core,
        }
    }

    /// Returns the step of the utilization, by which hosts are ranked.
    pub(super) fn get_level(self) -> u32 {
        let utilization = self.host.max(self.mean_shard).min(1.0);
        ((utilization - MAX_LIGHT_UTILIZATION) / LEVEL_SIZE).ceil() as u32
    }

    /// Returns the utilization of the host or of its busiest shard, whichever is higher.
    pub(super) fn get_peak(self) -> f64 {
        self.host.max(self.busiest_shard)
    }

    pub(super) fn is_saturated(self) -> bool {
        self.get_peak() >= SATURATION_THRESHOLD
    }
}

/// Returns whether a host at `load`, or one of its shards, is saturated.
pub fn is_saturated(load: CpuLoad) -> bool {
    CpuUtilization::new(load, CpuCost::default(), CpuCost::default()).is_saturated()
}

/// Returns the pressure on the host that announces `status`.
pub fn classify_cpu_pressure(status: &HostStatus) -> CpuPressure {
    let utilization = CpuUtilization::new(status.load.cpu, CpuCost::default(), CpuCost::default());
    if status.is_slow || utilization.is_saturated() {
        CpuPressure::Overloaded
    } else if utilization.get_peak() >= BUSY_THRESHOLD {
        CpuPressure::Busy
    } else {
        CpuPressure::Low
    }
}

/// Returns whether the matches of a host at `load` leave no CPU for a new one, on any shard.
///
/// Unavailable CPU does not count. It makes a host the last choice, but agents that share a busy machine
/// would refuse every start.
pub(super) fn refuses_new_match(load: CpuLoad) -> bool {
    let own_load = CpuLoad { unavailable_millicores: 0, ..load };
    own_load.get_host_utilization() >= SATURATION_THRESHOLD
        || convert_to_cores(load.idlest_shard_millicores) >= FULL_SHARD_UTILIZATION
}
