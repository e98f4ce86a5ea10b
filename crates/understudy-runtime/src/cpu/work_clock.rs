//! The CPU time that steps take, mostly without a syscall.
//!
//! With cold caches, two reads of the CPU clock of the host cost a tenth of a light step. The process
//! rarely loses its core in a short interval, so the time stamp counter measures those.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use super::setup::{get_cpu_nanoseconds, is_counter_trapped};

/// A longer interval may include a pause of the host, and is limited by the CPU clock.
const MAX_SHORT_NANOSECONDS: u64 = 200_000;

/// The CPU time between two steps is unknown, and counts for a later interval in which the process loses its
/// core. The CPU clock is read after this many steps, which keeps that error near 0.1 ms.
const MAX_UNCHECKED_STEP_COUNT: u32 = 8;

const CALIBRATION_TIME: Duration = Duration::from_micros(50);

/// `None` if the calibration was disturbed.
static NANOSECONDS_PER_CYCLE: OnceLock<Option<f64>> = OnceLock::new();

fn read_counter() -> u64 {
    // SAFETY: `rdtsc` has no precondition. The callers do not run it while it traps.
    unsafe { std::arch::x86_64::_rdtsc() }
}

/// Measures the rate of the counter to 1%. Call it before the traps are installed.
pub fn calibrate_counter() {
    let read_clocks = || (read_counter(), Instant::now(), read_counter());
    let measure_rate = |_| {
        let (before_start, start, after_start) = read_clocks();
        while start.elapsed() < CALIBRATION_TIME {}
        let (before_end, end, after_end) = read_clocks();
        let (min_count, max_count) =
            (before_end.checked_sub(after_start)?, after_end.checked_sub(before_start)?);
        (min_count > 0 && max_count <= min_count + min_count / 100)
            .then(|| (end - start).as_nanos() as f64 / max_count as f64)
    };
    NANOSECONDS_PER_CYCLE.get_or_init(|| (0..4).find_map(measure_rate));
}

/// The clocks of the host, which a test replaces.
pub trait HostClocks {
    /// Returns the time stamp counter and its period in nanoseconds, unless it is unusable.
    fn read_counter(&self) -> Option<(u64, f64)>;
    fn read_cpu_nanoseconds(&self) -> u64;
}

#[derive(Debug, Default)]
pub struct RealClocks;

impl HostClocks for RealClocks {
    #[inline]
    fn read_counter(&self) -> Option<(u64, f64)> {
        let period = (*NANOSECONDS_PER_CYCLE.get()?).filter(|_| !is_counter_trapped())?;
        Some((read_counter(), period))
    }

    fn read_cpu_nanoseconds(&self) -> u64 {
        get_cpu_nanoseconds()
    }
}

/// A clock that advances with the CPU time within steps. It differs between replicas.
#[derive(Debug, Default)]
pub struct WorkClock<C = RealClocks> {
    host: C,
    nanoseconds: u64,
    /// The counter at the latest read.
    cycle_count: Option<u64>,
    /// The CPU clock of the host at the latest read, without the time between the unchecked steps.
    cpu_nanoseconds: u64,
    /// The steps that may still begin without a read of the CPU clock.
    unchecked_step_allowance: u32,
}

impl<C: HostClocks> WorkClock<C> {
    /// Records that the process has used CPU time that no interval covers.
    pub fn record_other_work(&mut self) {
        self.unchecked_step_allowance = 0;
    }

    /// Returns the time at the start of a step.
    pub fn begin_step(&mut self) -> u64 {
        if self.unchecked_step_allowance == 0 || self.host.read_counter().is_none() {
            self.read_cpu_clock();
        }
        self.unchecked_step_allowance -= 1;
        self.cycle_count = self.host.read_counter().map(|(count, _)| count);
        self.nanoseconds
    }

    /// Returns the time within a step.
    pub fn read_nanoseconds(&mut self) -> u64 {
        let counter = self.host.read_counter();
        let elapsed = counter.zip(self.cycle_count).map_or(u64::MAX, |((count, period), start)| {
            (count.wrapping_sub(start) as f64 * period) as u64
        });
        self.cycle_count = counter.map(|(count, _)| count);
        if elapsed <= MAX_SHORT_NANOSECONDS {
            self.cpu_nanoseconds += elapsed;
            self.nanoseconds += elapsed;
        } else {
            self.nanoseconds += elapsed.min(self.read_cpu_clock());
        }
        self.nanoseconds
    }

    /// Returns the CPU time that earlier intervals do not account for.
    fn read_cpu_clock(&mut self) -> u64 {
        self.unchecked_step_allowance = MAX_UNCHECKED_STEP_COUNT;
        let now = self.host.read_cpu_nanoseconds();
        now.saturating_sub(std::mem::replace(&mut self.cpu_nanoseconds, now))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Both times are in microseconds.
    #[derive(Default)]
    struct TestClocks {
        time: u64,
        cpu_time: u64,
        is_trapped: bool,
        syscall_count: Cell<u32>,
    }

    impl HostClocks for TestClocks {
        fn read_counter(&self) -> Option<(u64, f64)> {
            (!self.is_trapped).then_some((self.time, 1_000.0))
        }

        fn read_cpu_nanoseconds(&self) -> u64 {
            self.syscall_count.update(|count| count + 1);
            self.cpu_time * 1_000
        }
    }

    /// Returns the measurement of a step that follows a sleep and a wake-up of 10 µs.
    fn measure_step(clock: &mut WorkClock<TestClocks>, cpu_time: u64, pause: u64) -> u64 {
        clock.host.time += 33_000;
        clock.host.cpu_time += 10;
        let start = clock.begin_step();
        clock.host.time += cpu_time + pause;
        clock.host.cpu_time += cpu_time;
        (clock.read_nanoseconds() - start) / 1_000
    }

    #[test]
    fn measures_undisturbed_steps_exactly_and_light_ones_with_few_syscalls() {
        let mut clock = WorkClock::default();
        (0..80).for_each(|_| assert_eq!(measure_step(&mut clock, 30, 0), 30));
        assert_eq!(clock.host.syscall_count.get(), 80 / MAX_UNCHECKED_STEP_COUNT);
        assert_eq!(measure_step(&mut clock, 5_000, 0), 5_000);
    }

    #[test]
    fn excludes_a_pause_of_the_host_and_other_work() {
        for earlier_step_count in 0..20 {
            let mut clock = WorkClock::default();
            (0..earlier_step_count).for_each(|_| _ = measure_step(&mut clock, 30, 0));
            assert!((30..=110).contains(&measure_step(&mut clock, 30, 2_000_000)));
            clock.host.cpu_time += 50_000;
            clock.record_other_work();
            assert_eq!(measure_step(&mut clock, 30, 2_000_000), 30);
        }
    }

    #[test]
    fn uses_the_cpu_clock_while_the_counter_traps() {
        let mut clock: WorkClock<TestClocks> = WorkClock::default();
        measure_step(&mut clock, 30, 0);
        clock.host.is_trapped = true;
        (0..3).for_each(|_| assert_eq!(measure_step(&mut clock, 30, 100), 30));
    }
}
