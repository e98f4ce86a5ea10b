//! The clocks that the agent passes to its state machines.

use std::time::{Duration, SystemTime};

pub use understudy_arbiter::read_host_time;
use understudy_core::clock::sample_wall_time;
use understudy_protocol::time::{HostTime, WallTime};

/// The least time over which the rate of the time stamp counter is measured.
const CALIBRATION_INTERVAL: Duration = Duration::from_millis(100);
/// The same for the three measurements at the start.
const FIRST_CALIBRATION_INTERVAL: Duration = Duration::from_millis(1);

/// The counter may lead the host clock by this much between two samples, plus one part in
/// `RATE_TOLERANCE_DIVISOR` for the slewing of NTP and the error of the calibration.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(1);
const RATE_TOLERANCE_DIVISOR: u32 = 100;

/// Returns `CLOCK_REALTIME`.
pub fn read_wall_time() -> WallTime {
    SystemTime::now().into()
}

/// Returns the value that `CLOCK_REALTIME` had at the recent time `now`.
pub(crate) fn read_wall_time_at(now: HostTime) -> WallTime {
    sample_wall_time(now, read_host_time, read_wall_time)
}

/// A reading of the host clock, and of the time stamp counter just after it.
#[derive(Debug, Clone, Copy)]
struct ClockSample {
    time: HostTime,
    cycle_count: u64,
}

impl ClockSample {
    fn read_counter(time: HostTime) -> Self {
        // SAFETY: every x86-64 processor has the instruction, and it accesses no memory.
        Self { time, cycle_count: unsafe { std::arch::x86_64::_rdtsc() } }
    }

    /// The counters of two cores can differ, so a later sample may have a lower count.
    fn count_cycles_since(self, earlier: Self) -> f64 {
        self.cycle_count.saturating_sub(earlier.cycle_count) as f64
    }

    /// Returns the cycles per second.
    fn compute_rate_since(self, earlier: Self) -> f64 {
        self.count_cycles_since(earlier) / (self.time - earlier.time).as_secs_f64()
    }
}

/// Notices pauses of a virtual machine that stop the host clock but not the time stamp counter, as
/// those of QEMU do for a guest on `kvm-clock`. A false detection costs one renewal of each lease, so
/// it needs no stable counter. See `journal/hypervisor-pauses.md`.
#[derive(Debug)]
pub(crate) struct PauseDetector {
    previous_sample: ClockSample,
    calibration_start: ClockSample,
    /// The cycles per second in the last three intervals. Their median ignores one with a pause.
    rates: [f64; 3],
    median_rate: f64,
    resumed_at: HostTime,
}

fn compute_median(mut rates: [f64; 3]) -> f64 {
    rates.sort_by(f64::total_cmp);
    rates[1]
}

impl PauseDetector {
    /// Blocks for a first calibration, since a primary can have a lease before `CALIBRATION_INTERVAL` has passed.
    pub(crate) fn start() -> Self {
        let read_sample = || ClockSample::read_counter(read_host_time());
        let rates = [(); 3].map(|()| {
            let earlier = read_sample();
            std::thread::sleep(FIRST_CALIBRATION_INTERVAL);
            read_sample().compute_rate_since(earlier)
        });
        Self::new(read_sample(), rates)
    }

    fn new(sample: ClockSample, rates: [f64; 3]) -> Self {
        Self {
            previous_sample: sample,
            calibration_start: sample,
            rates,
            median_rate: compute_median(rates),
            resumed_at: HostTime(0),
        }
    }

    /// Returns the `now` of the latest call that followed a pause, or 0. `now` has just been read.
    pub(crate) fn find_latest_pause(&mut self, now: HostTime) -> HostTime {
        self.add_sample(ClockSample::read_counter(now))
    }

    fn add_sample(&mut self, sample: ClockSample) -> HostTime {
        let previous_sample = std::mem::replace(&mut self.previous_sample, sample);
        let elapsed = sample.time - previous_sample.time;
        let limit = elapsed + elapsed / RATE_TOLERANCE_DIVISOR + PAUSE_THRESHOLD;
        if sample.count_cycles_since(previous_sample) > limit.as_secs_f64() * self.median_rate {
            self.resumed_at = sample.time;
        }
        if sample.time - self.calibration_start.time >= CALIBRATION_INTERVAL {
            let [_, older_rate, newer_rate] = self.rates;
            self.rates =
                [older_rate, newer_rate, sample.compute_rate_since(self.calibration_start)];
            self.median_rate = compute_median(self.rates);
            self.calibration_start = sample;
        }
        self.resumed_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CYCLES_PER_MILLISECOND: i64 = 3_000_000;

    /// Advances the clock and the counter by each pair of milliseconds, after a second in which they
    /// agree. Returns the indexes of the pairs that count as pauses.
    fn list_pauses(steps: &[(u64, i64)]) -> Vec<usize> {
        let mut sample = ClockSample { time: HostTime(1), cycle_count: 1 << 40 };
        let mut detector = PauseDetector::new(sample, [1e3 * CYCLES_PER_MILLISECOND as f64; 3]);
        let mut is_pause = |(clock_milliseconds, counter_milliseconds): (u64, i64)| {
            sample.time = sample.time + Duration::from_millis(clock_milliseconds);
            sample.cycle_count =
                sample.cycle_count.strict_add_signed(counter_milliseconds * CYCLES_PER_MILLISECOND);
            detector.add_sample(sample) == sample.time
        };
        assert!((0..100).all(|_| !is_pause((10, 10))));
        (0..steps.len()).filter(|&index| is_pause(steps[index])).collect()
    }

    #[test]
    fn detects_only_time_that_the_host_clock_has_not_counted() {
        let steps = [(2_000, 2_000), (1_000, 1_001), (100, 2_100), (30, 32), (30, 30), (1, 500)];
        assert_eq!(list_pauses(&steps), [2, 3, 5]);
    }

    #[test]
    fn reset_of_the_counter_causes_no_lasting_detections() {
        let steps = [(100, -60_000), (100, 100), (100, 100), (100, 100), (100, 200)];
        assert_eq!(list_pauses(&steps), [4]);
    }

    #[test]
    fn detects_a_stopped_clock_with_the_real_counter() {
        let mut detector = PauseDetector::start();
        let stopped_at = read_host_time();
        detector.find_latest_pause(stopped_at);
        std::thread::sleep(10 * PAUSE_THRESHOLD);
        assert_eq!(detector.find_latest_pause(stopped_at), stopped_at);
    }
}
