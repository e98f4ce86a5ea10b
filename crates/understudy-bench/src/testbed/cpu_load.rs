//! Background CPU load.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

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

impl Drop for CpuLoad {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
