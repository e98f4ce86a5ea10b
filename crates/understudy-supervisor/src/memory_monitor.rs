//! Polls the memory of match processes from outside, where no program can disable the check.

use std::collections::HashMap;
use std::io;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};

/// The runtime ends a program at its limit, with a reason that players see. A process is killed only
/// beyond this allowance and an eighth of the limit, which cover that check and the runtime itself.
const ALLOWANCE_BYTES: u64 = 512 << 20;

/// The assumed bound on how fast the only thread of a process can fill memory. A process is checked
/// again before it could reach its maximum at this rate.
const MAX_FILL_BYTES_PER_SECOND: f64 = (8_u64 << 30) as f64;

/// Checks that are due within this time also share a wake-up.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the memory use at which a process with `limit_bytes` is killed.
pub(crate) fn compute_max_bytes(limit_bytes: u64) -> u64 {
    limit_bytes.saturating_add(ALLOWANCE_BYTES + limit_bytes / 8)
}

fn compute_check_interval(free_bytes: u64) -> Duration {
    Duration::from_secs_f64(free_bytes as f64 / MAX_FILL_BYTES_PER_SECOND)
        .clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL)
}

struct Limit {
    max_bytes: u64,
    next_check_at: Instant,
}

/// The limits of processes that are not reaped, so that no id can belong to another process.
#[derive(Default)]
pub(crate) struct MemoryMonitor {
    limits: Mutex<HashMap<Pid, Limit>>,
    limit_added: Condvar,
}

impl MemoryMonitor {
    /// Returns whether `max_bytes` differs from the previous limit of the process.
    pub fn set_limit(&self, process_id: Pid, max_bytes: u64) -> bool {
        let mut limits = self.lock_limits();
        let is_new = limits.get(&process_id).is_none_or(|limit| limit.max_bytes != max_bytes);
        if is_new {
            limits.insert(process_id, Limit { max_bytes, next_check_at: Instant::now() });
            self.limit_added.notify_one();
        }
        is_new
    }

    pub fn remove_limit(&self, process_id: Pid) {
        self.lock_limits().remove(&process_id);
    }

    pub fn run_checks(&self) -> ! {
        loop {
            for process_id in self.wait_for_due_processes() {
                self.check_process(process_id);
            }
        }
    }

    fn wait_for_due_processes(&self) -> Vec<Pid> {
        let limits = self.lock_limits();
        let next_check_at = limits.values().map(|limit| limit.next_check_at).min();
        let timeout = next_check_at.map_or(Duration::MAX, |time| time - Instant::now());
        let (limits, _) =
            self.limit_added.wait_timeout(limits, timeout).expect("lock is not poisoned");
        let horizon = Instant::now() + MIN_CHECK_INTERVAL;
        let due_limits = limits.iter().filter(|(_, limit)| limit.next_check_at < horizon);
        due_limits.map(|(process_id, _)| *process_id).collect()
    }

    fn check_process(&self, process_id: Pid) {
        let used_bytes = read_private_bytes(process_id.as_raw_pid() as u32).unwrap_or(0) as u64;
        // The lock delays the reaping of the process until the signal is sent.
        let mut limits = self.lock_limits();
        let Some(Limit { max_bytes, next_check_at }) = limits.get_mut(&process_id) else { return };
        if let Some(free_bytes) = max_bytes.checked_sub(used_bytes) {
            *next_check_at = Instant::now() + compute_check_interval(free_bytes);
            return;
        }
        let _ = rustix::process::kill_process(process_id, Signal::KILL);
        let max_bytes = *max_bytes;
        limits.remove(&process_id);
        drop(limits);
        tracing::error!(%process_id, used_bytes, max_bytes, "killed a match process beyond its memory limit");
    }

    fn lock_limits(&self) -> MutexGuard<'_, HashMap<Pid, Limit>> {
        self.limits.lock().expect("lock is not poisoned")
    }
}

/// Returns the anonymous memory of a process, resident or swapped, and its page tables.
pub fn read_private_bytes(process_id: u32) -> io::Result<usize> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status"))?;
    let kibibytes = status.lines().filter_map(|line| {
        let value =
            ["RssAnon:", "VmSwap:", "VmPTE:"].iter().find_map(|name| line.strip_prefix(name))?;
        value.trim_end_matches("kB").trim().parse::<usize>().ok()
    });
    Ok(kibibytes.sum::<usize>() << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedules_the_next_check_before_a_process_can_reach_its_maximum() {
        let (monitor, own_id) = (MemoryMonitor::default(), rustix::process::getpid());
        let free_bytes = 2 << 30;
        let used_bytes = read_private_bytes(std::process::id()).unwrap() as u64;
        monitor.set_limit(own_id, used_bytes + free_bytes);
        assert_eq!(monitor.wait_for_due_processes(), [own_id]);
        monitor.check_process(own_id);
        let interval = monitor.lock_limits()[&own_id].next_check_at - Instant::now();
        assert!(interval.as_secs_f64() * MAX_FILL_BYTES_PER_SECOND < 1.1 * free_bytes as f64);
    }
}
