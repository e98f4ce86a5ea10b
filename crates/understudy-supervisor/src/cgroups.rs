//! One cgroup for each match process, in which Linux enforces its memory limit.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::process::Pid;

const MOUNT_POINT: &str = "/sys/fs/cgroup";

/// The attribute with which systemd marks the cgroup of a unit with `Delegate=`.
const DELEGATION_ATTRIBUTE: &str = "user.delegate";

/// The child that holds this process, since a cgroup with controlled children may hold none.
const OWN_CHILD_NAME: &str = "agent";

/// A cgroup of version 2 whose children this process manages.
pub(crate) struct DelegatedCgroup {
    directory: PathBuf,
}

impl DelegatedCgroup {
    /// Takes over the cgroup of this process, or returns why it belongs to something else.
    pub fn claim_own_cgroup() -> io::Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let path = memberships.lines().find_map(|line| line.strip_prefix("0::/"));
        let path = path.ok_or_else(|| io::Error::other("this host has no cgroup v2 hierarchy"))?;
        let directory = Path::new(MOUNT_POINT).join(path);
        let mut value = [0];
        if rustix::fs::getxattr(&directory, DELEGATION_ATTRIBUTE, &mut value).is_err()
            || value != *b"1"
        {
            return Err(io::Error::other(format!("cgroup /{path} is not delegated")));
        }
        Self::claim_directory(directory, std::process::id())
    }

    fn claim_directory(directory: PathBuf, own_id: u32) -> io::Result<Self> {
        let read_file = |name| fs::read_to_string(directory.join(name));
        if read_file("cgroup.procs")?.trim() != own_id.to_string() {
            return Err(io::Error::other(format!("{directory:?} holds other processes")));
        }
        if !read_file("cgroup.controllers")?.split_whitespace().any(|name| name == "memory") {
            return Err(io::Error::other(format!("{directory:?} lacks the memory controller")));
        }
        let own_directory = directory.join(OWN_CHILD_NAME);
        fs::create_dir_all(&own_directory)?;
        fs::write(own_directory.join("cgroup.procs"), own_id.to_string())?;
        fs::write(directory.join("cgroup.subtree_control"), "+memory")?;
        Ok(Self { directory })
    }

    /// Makes Linux kill the unreaped process `process_id` when what it allocates from now on exceeds
    /// `max_bytes`. Moving a process waits for an RCU grace period.
    pub fn limit_process(&self, process_id: Pid, max_bytes: u64) -> io::Result<()> {
        let directory = self.get_process_directory(process_id);
        fs::create_dir_all(&directory)?;
        fs::write(directory.join("memory.max"), max_bytes.to_string())?;
        // The file is absent if the kernel does not account for swap.
        let _ = fs::write(directory.join("memory.swap.max"), "0");
        fs::write(directory.join("cgroup.procs"), process_id.to_string())
    }

    /// Removes the cgroup of the reaped process `process_id`, if it had one.
    pub fn remove_process(&self, process_id: Pid) {
        let _ = fs::remove_dir(self.get_process_directory(process_id));
    }

    fn get_process_directory(&self, process_id: Pid) -> PathBuf {
        self.directory.join(format!("match-{process_id}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_only_an_unshared_cgroup_with_the_memory_controller() {
        let root = tempfile::tempdir().unwrap();
        let read_file = |name| fs::read_to_string(root.path().join(name)).unwrap();
        let claim_cgroup = |processes, controllers| {
            fs::write(root.path().join("cgroup.procs"), processes).unwrap();
            fs::write(root.path().join("cgroup.controllers"), controllers).unwrap();
            DelegatedCgroup::claim_directory(root.path().to_owned(), 7)
        };
        assert!(claim_cgroup("7\n8\n", "memory\n").is_err());
        assert!(claim_cgroup("7\n", "cpu pids\n").is_err());
        assert!(!root.path().join(OWN_CHILD_NAME).exists());

        let cgroup = claim_cgroup("7\n", "cpu memory\n").unwrap();
        cgroup.limit_process(Pid::from_raw(9).unwrap(), 4096).unwrap();
        let names = [
            "agent/cgroup.procs",
            "cgroup.subtree_control",
            "match-9/memory.max",
            "match-9/cgroup.procs",
        ];
        assert_eq!(names.map(read_file), ["7", "+memory", "4096", "9"]);
    }
}
