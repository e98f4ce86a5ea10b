//! The limits on the memory of this agent and its match processes: that of the machine, and those of cgroups.

use std::fs;
use std::path::Path;

use procfs::{Current, Meminfo};

const CGROUP_MOUNT_POINT: &str = "/sys/fs/cgroup";

/// One limit, and the part of it that the kernel cannot reclaim.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct MemoryLimit {
    pub total_bytes: u64,
    pub used_bytes: u64,
}

/// The file names of one version of the memory controller.
struct ControllerFiles {
    directory: &'static str,
    limits: &'static [&'static str],
    usage: &'static str,
    /// The keys of the page cache in `memory.stat`.
    cache_keys: [&'static str; 2],
}

const VERSION_1_FILES: ControllerFiles = ControllerFiles {
    directory: "memory",
    limits: &["memory.limit_in_bytes"],
    usage: "memory.usage_in_bytes",
    cache_keys: ["total_active_file", "total_inactive_file"],
};

const VERSION_2_FILES: ControllerFiles = ControllerFiles {
    directory: "",
    limits: &["memory.max", "memory.high"],
    usage: "memory.current",
    cache_keys: ["active_file", "inactive_file"],
};

impl ControllerFiles {
    /// Returns the limit of the cgroup in `directory`, if it has one below `machine_bytes`.
    fn read_limit(&self, directory: &Path, machine_bytes: u64) -> Option<MemoryLimit> {
        let read_text = |name: &str| fs::read_to_string(directory.join(name)).ok();
        let read_number = |name: &&str| read_text(name)?.trim().parse::<u64>().ok();
        let total_bytes =
            self.limits.iter().filter_map(read_number).min().filter(|it| *it < machine_bytes)?;
        let cache_bytes: u64 = (read_text("memory.stat")?.lines())
            .filter_map(|line| line.split_once(' '))
            .filter(|(key, _)| self.cache_keys.contains(key))
            .filter_map(|(_, value)| value.parse::<u64>().ok())
            .sum();
        Some(MemoryLimit {
            total_bytes,
            used_bytes: read_number(&self.usage)?.saturating_sub(cache_bytes),
        })
    }
}

/// Returns the limits of the cgroups in `memberships`, the text of `/proc/self/cgroup`, and of their ancestors.
fn read_cgroup_limits(
    mount_point: &Path,
    memberships: &str,
    machine_bytes: u64,
) -> Vec<MemoryLimit> {
    let mut limits = Vec::new();
    for (controllers, path) in
        memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"))
    {
        let files = match controllers {
            "" => VERSION_2_FILES,
            _ if controllers.split(',').any(|name| name == "memory") => VERSION_1_FILES,
            _ => continue,
        };
        let root = mount_point.join(files.directory);
        let ancestors = Path::new(path).ancestors();
        limits.extend(ancestors.filter_map(|it| files.read_limit(&root.join(it), machine_bytes)));
    }
    limits
}

/// Returns whether all limits on this process satisfy `has_capacity`.
pub(crate) fn check_memory_limits(has_capacity: impl Fn(MemoryLimit) -> bool) -> bool {
    let Ok(memory) = Meminfo::current() else { return false };
    let total_bytes = memory.mem_total;
    let used_bytes = total_bytes.saturating_sub(memory.mem_available.unwrap_or(memory.mem_free));
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = read_cgroup_limits(Path::new(CGROUP_MOUNT_POINT), &memberships, total_bytes);
    limits.into_iter().chain([MemoryLimit { total_bytes, used_bytes }]).all(has_capacity)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_limits_of_all_ancestors_in_both_versions_without_the_page_cache() {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("slice/unit/memory.max", "max\n"),
            ("slice/memory.max", "900\n"),
            ("slice/memory.high", "800\n"),
            ("slice/memory.current", "700\n"),
            ("slice/memory.stat", "file 500\nactive_file 100\ninactive_file 200\n"),
            // A container has its own cgroup at the mount point.
            ("memory/memory.limit_in_bytes", "600\n"),
            ("memory/memory.usage_in_bytes", "500\n"),
            ("memory/memory.stat", "inactive_file 1\ntotal_inactive_file 50\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let memberships = "4:memory:/docker/a\n3:cpu:/slice\n0::/slice/unit/agent\n";
        let expected = [(600, 450), (800, 400)]
            .map(|(total_bytes, used_bytes)| MemoryLimit { total_bytes, used_bytes });
        assert_eq!(read_cgroup_limits(root.path(), memberships, 1_000), expected);
        assert_eq!(read_cgroup_limits(root.path(), memberships, 700), expected[..1]);
    }
}
