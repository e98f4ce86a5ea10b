//! Enforces memory limits from outside the match processes, where no program can disable the check.

use std::collections::HashMap;
use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use rustix::process::{Pid, Signal};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The runtime ends a program at its limit, with a reason that players see. A process is killed only
/// beyond this allowance and an eighth of the limit, which cover that check and the runtime itself.
const ALLOWANCE_BYTES: u64 = 512 << 20;

/// The limits of processes that are not reaped, so that no id can belong to another process.
#[derive(Default)]
pub(crate) struct MemoryMonitor {
    limits: Mutex<HashMap<Pid, u64>>,
}

impl MemoryMonitor {
    pub fn set_limit(&self, process_id: Pid, limit_bytes: u64) {
        self.lock_limits().insert(process_id, limit_bytes);
    }

    pub fn remove_limit(&self, process_id: Pid) {
        self.lock_limits().remove(&process_id);
    }

    pub fn run_checks(&self) -> ! {
        loop {
            std::thread::sleep(CHECK_INTERVAL);
            let process_ids: Vec<Pid> = self.lock_limits().keys().copied().collect();
            process_ids.into_iter().for_each(|process_id| self.check_process(process_id));
        }
    }

    fn check_process(&self, process_id: Pid) {
        let Ok(used_bytes) = read_private_bytes(process_id.as_raw_pid() as u32) else { return };
        // The lock delays the reaping of the process until the signal is sent.
        let limits = self.lock_limits();
        if let Some(&limit_bytes) = limits.get(&process_id)
            && (used_bytes as u64).saturating_sub(limit_bytes) > ALLOWANCE_BYTES + limit_bytes / 8
        {
            let _ = rustix::process::kill_process(process_id, Signal::KILL);
            drop(limits);
            tracing::error!(%process_id, used_bytes, limit_bytes, "killed a match process beyond its memory limit");
        }
    }

    fn lock_limits(&self) -> MutexGuard<'_, HashMap<Pid, u64>> {
        self.limits.lock().expect("lock is not poisoned")
    }
}

/// Returns the anonymous memory of a process, resident or swapped, and its page tables.
pub(crate) fn read_private_bytes(process_id: u32) -> io::Result<usize> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status"))?;
    let kibibytes = status.lines().filter_map(|line| {
        let value =
            ["RssAnon:", "VmSwap:", "VmPTE:"].iter().find_map(|name| line.strip_prefix(name))?;
        value.trim_end_matches("kB").trim().parse::<usize>().ok()
    });
    Ok(kibibytes.sum::<usize>() << 10)
}
