//! Background CPU load.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::process::Command;

use super::child::ChildProcess;

/// The mean length of one cycle of spinning and sleeping.
const MEAN_PERIOD: Duration = Duration::from_millis(10);

/// Threads at normal priority that spin for a share of the time, until this value is dropped.
pub struct CpuLoad {
    duty_percent: Arc<AtomicU32>,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl CpuLoad {
    /// Starts `thread_count` threads that each spin for `duty_percent` of the time.
    pub fn start_threads(thread_count: usize, duty_percent: u32) -> Self {
        let duty_percent = Arc::new(AtomicU32::new(duty_percent));
        let is_stopping = Arc::new(AtomicBool::new(false));
        let spawn_thread = |_| {
            let (duty_percent, is_stopping) = (duty_percent.clone(), is_stopping.clone());
            thread::spawn(move || {
                while !is_stopping.load(Ordering::Relaxed) {
                    let period = MEAN_PERIOD.mul_f64(0.5 + fastrand::f64());
                    let busy_time = period * duty_percent.load(Ordering::Relaxed) / 100;
                    let started_at = Instant::now();
                    while started_at.elapsed() < busy_time {}
                    thread::sleep(period.saturating_sub(busy_time));
                }
            })
        };
        let threads = (0..thread_count).map(spawn_thread).collect();
        Self { duty_percent, is_stopping, threads }
    }

    /// Moves the duty so that the use of the machine approaches `target_percent`.
    pub fn adjust_duty(&self, measured_percent: f64, target_percent: f64) {
        let duty = f64::from(self.duty_percent.load(Ordering::Relaxed));
        let duty = (duty + (target_percent - measured_percent) / 2.0).clamp(0.0, 100.0);
        self.duty_percent.store(duty.round() as u32, Ordering::Relaxed);
    }
}

/// Moves all threads of `process_ids` to the last core of this process, and returns that core.
pub(super) fn confine_processes(process_ids: impl Iterator<Item = i32>) -> Result<CpuSet> {
    let (own_cores, mut core) = (sched_getaffinity(None)?, CpuSet::new());
    core.set((0..CpuSet::MAX_CPU).rfind(|it| own_cores.is_set(*it)).context("no core is usable")?);
    // A process or a thread may have exited since it was listed.
    let processes = process_ids.filter_map(|id| procfs::process::Process::new(id).ok());
    let tasks = processes.filter_map(|process| process.tasks().ok()).flatten().flatten();
    for thread_id in tasks.filter_map(|task| Pid::from_raw(task.tid)) {
        match sched_setaffinity(Some(thread_id), &core) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(error) => return Err(error).context("set the affinity of a host"),
        }
    }
    Ok(core)
}

/// Starts a process that spins on `core`. It gets its own session, since a kernel with autogroups
/// divides a core among sessions first, and any number of threads would take only half from an agent.
pub fn start_busy_loop(core: CpuSet) -> Result<ChildProcess> {
    let mut command = Command::new("sh");
    let prepare_process = move || {
        rustix::process::setsid()?;
        Ok(sched_setaffinity(None, &core)?)
    };
    // SAFETY: the closure makes two syscalls and allocates nothing.
    unsafe { command.pre_exec(prepare_process) };
    ChildProcess::spawn_child(command.args(["-c", "while :; do :; done"]))
}

impl Drop for CpuLoad {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
