//! The measured CPU use of a host. A millicore is a thousandth of the time of one core.

use serde::{Deserialize, Serialize};

/// The millicores of one core, which is also all that one shard can use.
pub const MILLICORES_PER_CORE: u32 = 1_000;

/// What a host has used throughout the last few seconds. All is zero for an agent of an earlier release.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuLoad {
    /// What the shards and the match processes may use together.
    pub capacity_millicores: u32,
    /// The part of the capacity that other programs or the hypervisor take.
    pub unavailable_millicores: u32,
    /// The number of match processes that have run for long enough to be measured.
    pub measured_count: u32,
    /// The use of those processes.
    pub process_millicores: u32,
    /// The number of shards.
    pub shard_count: u32,
    /// The use of all shards.
    pub shard_millicores: u32,
    /// The use of the busiest shard. One that keeps dropping packets counts as a whole core.
    pub busiest_shard_millicores: u32,
    /// The same for the idlest shard.
    pub idlest_shard_millicores: u32,
}

impl CpuLoad {
    /// Returns whether the agent measures its CPU.
    pub fn is_known(&self) -> bool {
        self.capacity_millicores > 0
    }

    /// Returns the use of the shards and the match processes.
    pub fn get_used_millicores(&self) -> u32 {
        self.process_millicores.saturating_add(self.shard_millicores)
    }

    /// Returns the share of the capacity that is used or unavailable.
    pub fn get_host_utilization(&self) -> f64 {
        f64::from(self.get_used_millicores().saturating_add(self.unavailable_millicores))
            / f64::from(self.capacity_millicores.max(1))
    }
}

/// Converts `millicores` to cores, which for one shard is also its utilization.
pub fn convert_to_cores(millicores: u32) -> f64 {
    f64::from(millicores) / f64::from(MILLICORES_PER_CORE)
}
