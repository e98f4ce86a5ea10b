//! Polls the memory of match processes from outside, where no program can disable the check.

use std::collections::HashMap;
use std::io;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};

use crate::scheduling::read_cpu_time;

/// The runtime ends a program at its limit, with a reason that players see. A process is killed only
/// beyond this allowance and an eighth of the limit, which cover that check and the runtime itself.
const ALLOWANCE_BYTES: u64 = 512 << 20;

/// The assumed bound on how fast the only thread of a process can fill memory. A process is checked
/// again before it could reach its maximum at this rate.
const MAX_FILL_BYTES_PER_SECOND: f64 = (8_u64 << 30) as f64;

/// Checks that are due within this time also share a wake-up.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A process needs CPU time to fill memory, and its CPU clock costs a tenth of its status to read. The status
/// is read again once the process may have taken half of its free memory, or after this time.
const MAX_ESTIMATE_AGE: Duration = Duration::from_secs(10);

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
    reading: Option<Reading>,
}

/// The memory use of a process, with the time and its CPU time just before it was read.
#[derive(Clone, Copy)]
struct Reading {
    used_bytes: u64,
    cpu_time: Duration,
    read_at: Instant,
}

impl Reading {
    /// Returns an upper bound on the memory use at `cpu_time`, unless a new reading is due.
    fn estimate_bytes(&self, cpu_time: Duration, now: Instant, max_bytes: u64) -> Option<u64> {
        let seconds = cpu_time.checked_sub(self.cpu_time)?.as_secs_f64();
        let filled_bytes = (seconds * MAX_FILL_BYTES_PER_SECOND) as u64;
        let is_safe = filled_bytes < max_bytes.saturating_sub(self.used_bytes) / 2;
        (is_safe && now - self.read_at < MAX_ESTIMATE_AGE).then(|| self.used_bytes + filled_bytes)
    }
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
            limits.insert(
                process_id,
                Limit { max_bytes, next_check_at: Instant::now(), reading: None },
            );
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
        let (cpu_time, now) = (read_cpu_time(process_id.as_raw_pid()), Instant::now());
        let estimate = self
            .lock_limits()
            .get(&process_id)
            .and_then(|limit| limit.reading?.estimate_bytes(cpu_time?, now, limit.max_bytes));
        let used_bytes = estimate.unwrap_or_else(|| {
            read_private_bytes(process_id.as_raw_pid() as u32).unwrap_or(0) as u64
        });
        // The lock delays the reaping of the process until the signal is sent.
        let mut limits = self.lock_limits();
        let Some(Limit { max_bytes, next_check_at, reading }) = limits.get_mut(&process_id) else {
            return;
        };
        if let Some(free_bytes) = max_bytes.checked_sub(used_bytes) {
            if estimate.is_none() {
                *reading = cpu_time.map(|cpu_time| Reading { used_bytes, cpu_time, read_at: now });
            }
            *next_check_at = now + compute_check_interval(free_bytes);
            return;
        }
        if estimate.is_some() {
            // The limit was lowered meanwhile, which has made a check due.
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
    fn estimates_the_memory_only_while_the_cpu_time_keeps_it_far_from_the_maximum() {
        let (read_at, cpu_time) = (Instant::now(), Duration::from_secs(5));
        let reading = Reading { used_bytes: 1 << 30, cpu_time, read_at };
        let estimate = |milliseconds, age| {
            let cpu_time = cpu_time + Duration::from_millis(milliseconds);
            reading.estimate_bytes(cpu_time, read_at + age, 5 << 30)
        };
        assert_eq!(estimate(125, Duration::ZERO), Some(2 << 30));
        assert_eq!(estimate(250, Duration::ZERO), None);
        assert_eq!(estimate(0, MAX_ESTIMATE_AGE), None);
    }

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
