//! The room of a host for second spares. Their memory and CPU are in no published load, so they do not
//! affect admission. Each host instead ends them before it runs short.

use understudy_protocol::records::{CpuLoad, HostLoad};

use super::cpu::{CpuCost, CpuUtilization, SATURATION_THRESHOLD};

/// While second spares use at most this share of the CPU of a host, the use of other programs does not
/// count against them. Ending them would free almost nothing.
const NEGLIGIBLE_CPU_SHARE: f64 = 0.02;

const MAX_COUNTED_DISK_BYTES: u64 = 10 << 30;

/// What the second spares of one host use.
#[derive(Debug, Clone, Copy, Default)]
pub struct SecondSpareLoad {
    /// Their reserved memory.
    pub memory_bytes: u64,
    /// Their CPU.
    pub cpu: CpuCost,
}

/// The highest shares of the memory and the CPU of a host that all its processes may use.
#[derive(Debug, Clone, Copy)]
pub struct SecondSpareLimit {
    /// Of `memory_capacity`, by reservations.
    memory_share: f64,
    /// Of the memory of the machine or of a cgroup, by actual use. Many matches reserve none.
    used_memory_share: f64,
    cpu_utilization: f64,
    /// The share of a disk that stays free, counting at most `MAX_COUNTED_DISK_BYTES` of its size.
    free_disk_share: f64,
}

impl SecondSpareLimit {
    /// Up to this limit, a host accepts a further second spare.
    pub const ADMISSION: Self = Self {
        memory_share: 0.8,
        used_memory_share: 0.7,
        cpu_utilization: 0.6,
        free_disk_share: 0.2,
    };
    /// Beyond this limit, it ends second spares.
    pub const EVICTION: Self = Self {
        memory_share: 0.9,
        used_memory_share: 0.8,
        cpu_utilization: 0.75,
        free_disk_share: 0.1,
    };

    /// Returns whether a host with the published `load` and `second_spares` is within the limit.
    pub fn allows_load(
        self,
        memory_capacity_bytes: u64,
        load: HostLoad,
        second_spares: SecondSpareLoad,
    ) -> bool {
        let memory_bytes = load.memory_bytes.saturating_add(second_spares.memory_bytes);
        let negligible_millicores = NEGLIGIBLE_CPU_SHARE * f64::from(load.cpu.capacity_millicores);
        let cpu_load = match second_spares.cpu.get_total() <= negligible_millicores {
            true => CpuLoad { unavailable_millicores: 0, ..load.cpu },
            false => load.cpu,
        };
        let cpu = CpuUtilization::new(cpu_load, second_spares.cpu, CpuCost::default());
        memory_bytes as f64 <= self.memory_share * memory_capacity_bytes as f64
            && cpu.get_peak() <= self.cpu_utilization
    }

    /// Returns whether a machine that uses `used_bytes` of its `total_bytes` of memory is within the limit.
    pub fn allows_used_memory(self, used_bytes: u64, total_bytes: u64) -> bool {
        used_bytes as f64 <= self.used_memory_share * total_bytes as f64
    }

    /// Returns whether a disk with `free_bytes` of its `total_bytes` is within the limit.
    pub fn allows_free_space(self, free_bytes: u64, total_bytes: u64) -> bool {
        free_bytes as f64 >= self.free_disk_share * total_bytes.min(MAX_COUNTED_DISK_BYTES) as f64
    }
}

const _: () = assert!(SecondSpareLimit::EVICTION.cpu_utilization < SATURATION_THRESHOLD);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_and_keeps_second_spares_only_while_the_host_has_room() {
        // Reserved memory of 100, then millicores of 10,000: matches, other programs, second spares.
        let cases = [
            (80, 5_000, 0, 900, [true, true]),
            (81, 0, 0, 0, [false, true]),
            (91, 0, 0, 0, [false, false]),
            (0, 5_000, 0, 1_100, [false, true]),
            (0, 7_500, 0, 100, [false, false]),
            (0, 1_000, 9_000, 200, [true, true]),
            (0, 1_000, 9_000, 201, [false, false]),
        ];
        for case @ (memory_bytes, process_millicores, unavailable_millicores, added, expected) in
            cases
        {
            let cpu = CpuLoad {
                capacity_millicores: 10_000,
                process_millicores,
                unavailable_millicores,
                ..CpuLoad::default()
            };
            let second_spares = SecondSpareLoad {
                memory_bytes,
                cpu: CpuCost { process_millicores: added.into(), shard_millicores: 0.0 },
            };
            let load = HostLoad { cpu, ..HostLoad::default() };
            let actual = [SecondSpareLimit::ADMISSION, SecondSpareLimit::EVICTION]
                .map(|limit| limit.allows_load(100, load, second_spares));
            assert_eq!(actual, expected, "{case:?}");
        }
    }
}
