//! Chooses the number of branches in a time slice.
//!
//! A branch takes 1 ns in a tight loop, and 2 µs if it touches a new page. Page faults differ between replicas, so they
//! can only lower a later count, which the primary logs. Until it has measured the work of a thread, the slices of that
//! thread therefore follow a **ramp** of short ones. journal/bugs/SL7-slices-of-page-faults.md has the alternatives.

use serde::{Deserialize, Serialize};

/// The CPU time for which the primary calibrates the count of each thread.
pub const SLICE_NANOSECONDS: u64 = 2_000_000;
/// The bounds of that count, and its first value. A branch of ordinary code stands for 1 to 30 ns.
const MIN_BRANCH_COUNT: u32 = 1 << 14;
pub const MAX_BRANCH_COUNT: u32 = 1 << 19;
const INITIAL_BRANCH_COUNT: u32 = 1 << 18;
/// The lower bound for a background thread, whose slice also ends in time if each branch faults a page in.
const MIN_BACKGROUND_BRANCH_COUNT: u32 = 1 << 9;

/// The count of the first slice of a ramp, and the factor from each slice to the next.
const MIN_RAMP_COUNT: u32 = 1 << 11;
const RAMP_FACTOR: u32 = 4;
/// Each short run lowers the ramp by one part in this many, so that a ramp costs at most one step in 22 runs.
const RAMP_DECAY_DIVISOR: u32 = 16;

/// The CPU time that this host has measured for a slice, or for its part within one step.
#[derive(Debug, Clone, Copy)]
pub struct SliceMeasurement {
    pub branch_count: u64,
    pub nanoseconds: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SliceLength {
    /// The mean count of a slice.
    branch_count: u32,
    /// The bound on it while the tick does not wait for the thread.
    ramp_count: u32,
}

impl Default for SliceLength {
    fn default() -> Self {
        Self { branch_count: INITIAL_BRANCH_COUNT, ramp_count: MIN_RAMP_COUNT }
    }
}

impl SliceLength {
    pub fn get_branch_count(&self) -> u32 {
        self.branch_count
    }

    /// Returns the count of the next slice of the ramp, if that is shorter than `branch_count`.
    pub fn find_ramp_count(&self, branch_count: u32) -> Option<u32> {
        (self.ramp_count < branch_count).then_some(self.ramp_count)
    }

    pub fn restart_ramp(&mut self) {
        self.ramp_count = MIN_RAMP_COUNT;
    }

    pub fn record_used_slice(&mut self) {
        self.ramp_count = (self.ramp_count * RAMP_FACTOR).min(2 * MAX_BRANCH_COUNT);
    }

    /// Records that the thread blocks after `used_count` branches of a slice.
    pub fn record_block(&mut self, used_count: u64) {
        if used_count < u64::from(self.ramp_count / RAMP_FACTOR) {
            let count = self.ramp_count - self.ramp_count / RAMP_DECAY_DIVISOR;
            self.ramp_count = count.max(MIN_RAMP_COUNT);
        }
    }

    /// Applies the logged `branch_count`. Machine version 4, which `is_legacy`, has one lower bound for all threads.
    pub fn set_branch_count(&mut self, branch_count: u32, is_legacy: bool) {
        let min_count = if is_legacy { MIN_BRANCH_COUNT } else { MIN_BACKGROUND_BRANCH_COUNT };
        self.branch_count = branch_count.clamp(min_count, MAX_BRANCH_COUNT);
    }

    /// Returns the count that the primary should log after `measurement`, if any.
    pub fn calibrate_count(
        &self,
        measurement: SliceMeasurement,
        is_background: bool,
    ) -> Option<u32> {
        let SliceMeasurement { branch_count: used_count, nanoseconds } = measurement;
        // Fixed costs dominate a short part, unless the next slice of the ramp would be too long.
        if used_count < u64::from(self.branch_count / 8)
            && nanoseconds < SLICE_NANOSECONDS / u64::from(RAMP_FACTOR)
        {
            return None;
        }
        // One slow slice, which may have translated code, delays no tick that waits for the thread anyway.
        let (min_count, max_factor) = match is_background {
            true => (MIN_BACKGROUND_BRANCH_COUNT, RAMP_FACTOR),
            false => ((self.branch_count / 4).max(MIN_BRANCH_COUNT), 2),
        };
        let max_count = (max_factor * self.branch_count).clamp(min_count, MAX_BRANCH_COUNT);
        let count = (used_count * SLICE_NANOSECONDS / nanoseconds.max(1))
            .clamp(min_count.into(), max_count.into()) as u32;
        (count.abs_diff(self.branch_count) >= self.branch_count / 4).then_some(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the nanoseconds of the next `slice_count` slices, in which a branch takes `branch_nanoseconds`.
    fn run_slices(
        length: &mut SliceLength,
        slice_count: usize,
        branch_nanoseconds: u64,
        is_background: bool,
    ) -> Vec<u64> {
        let run_slice = |_| {
            let ramp_count = length.find_ramp_count(length.branch_count).filter(|_| is_background);
            let branch_count = ramp_count.unwrap_or(length.branch_count).into();
            let nanoseconds = branch_count * branch_nanoseconds;
            length.record_used_slice();
            let measurement = SliceMeasurement { branch_count, nanoseconds };
            if let Some(count) = length.calibrate_count(measurement, is_background) {
                length.set_branch_count(count, false);
            }
            nanoseconds
        };
        (0..slice_count).map(run_slice).collect()
    }

    fn assert_calibrated(times: &[u64]) {
        let is_close = |time: &u64| time.abs_diff(SLICE_NANOSECONDS) < SLICE_NANOSECONDS / 3;
        assert!(times.iter().all(|time| is_close(time) && *time == times[0]), "{times:?}");
    }

    #[test]
    fn the_count_converges_on_the_slice_length_and_then_stays() {
        for branch_nanoseconds in [5, 12, 30, 100] {
            let times = run_slices(&mut SliceLength::default(), 8, branch_nanoseconds, false);
            assert_calibrated(&times[3..]);
        }
    }

    #[test]
    fn no_slice_of_a_background_job_is_long_whatever_a_branch_costs() {
        for branch_nanoseconds in [5, 12, 30, 100, 300, 1_000, 3_000] {
            let times = run_slices(&mut SliceLength::default(), 12, branch_nanoseconds, true);
            assert!(times.iter().all(|&time| time < 7_000_000), "{times:?}");
            assert_calibrated(&times[6..]);
        }
    }

    #[test]
    fn one_slow_slice_calibrates_a_background_job_and_the_count_recovers() {
        let mut length = SliceLength::default();
        run_slices(&mut length, 10, 5, true);
        assert_calibrated(&run_slices(&mut length, 4, 2_000, true)[1..]);
        assert_calibrated(&run_slices(&mut length, 12, 5, true)[5..]);
    }

    #[test]
    fn short_runs_restart_the_ramp_and_steady_ones_keep_it() {
        let mut length = SliceLength::default();
        run_slices(&mut length, 10, 5, true);
        (0..200).for_each(|_| length.record_block(30_000));
        assert!((30_000..=120_000).contains(&length.ramp_count), "{length:?}");
        (0..200).for_each(|_| length.record_block(100));
        assert_eq!(length.ramp_count, MIN_RAMP_COUNT);
    }
}
