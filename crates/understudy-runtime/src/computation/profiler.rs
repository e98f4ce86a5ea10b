//! Measures the CPU time of steps and segments on this host.
//!
//! Nothing here is part of a snapshot or reaches the program. It leaves the process in the status of a
//! step, and the primary may log it. CPU time excludes a pause of the host, so a freeze stays invisible.

use std::collections::BTreeMap;

use understudy_kernel::ThreadId;
use understudy_protocol::computation::{CostUpdate, MAX_COST_ENTRY_COUNT, StepMeasurement};
use understudy_protocol::time::GuestTime;

use super::MAX_ESTIMATE_COUNT;
use super::segment::SegmentKey;
use crate::cpu::{WorkClock, get_tick_count};
use crate::slice_length::SliceMeasurement;

/// The CPU time beyond the fixed costs from which a step is heavy. Lighter programs are not profiled.
pub const HEAVY_STEP_NANOSECONDS: u64 = 1_000_000;

/// The same for a late step that has computed beyond its next timer.
const HEAVY_LATE_STEP_NANOSECONDS: u64 = 250_000;

/// The CPU time from which a step names its busiest thread.
const LONG_STEP_NANOSECONDS: u64 = 10_000_000;

/// An estimate is replaced once it is wrong by this much in a step, and by this fraction of its value.
const MIN_ERROR_NANOSECONDS: u64 = 100_000;
const ERROR_DIVISOR: u64 = 8;

/// The CPU time that the CPU clocks lack before it is reported.
const MAX_UNREPORTED_NANOSECONDS: i64 = 10_000_000;

/// The runs of a segment in a sampled step whose mean replaces all earlier measurements.
const MIN_RELIABLE_RUN_COUNT: u64 = 4;

/// A segment that has just ended.
pub struct Segment {
    pub thread: ThreadId,
    /// The key, and the number of runs for which the segment stands.
    pub runs: Option<(SegmentKey, u64)>,
    /// The estimate that the end of the segment was charged.
    pub predicted_nanoseconds: u64,
    /// Whether the start of a relative timeout has ended it.
    pub precedes_timeout: bool,
    /// The CPU clock of the guest process.
    pub guest_cpu_nanoseconds: u64,
}

/// The state of the guest at the end of a step.
pub struct StepEnd<'a> {
    pub time: GuestTime,
    pub estimates: &'a BTreeMap<SegmentKey, u32>,
    /// Whether a clock read waits for the next record.
    pub is_sampled: bool,
    /// The next timer, if the record of the step was late.
    pub late_timer: Option<GuestTime>,
    /// Whether prediction is off or ends soon.
    pub needs_extension: bool,
}

#[derive(Debug, Default)]
struct SegmentStatistics {
    /// The sums of the current step.
    nanoseconds: u64,
    run_count: u64,
    /// The means of the two preceding steps with this segment, latest first.
    earlier_means: Option<[u64; 2]>,
}

impl SegmentStatistics {
    /// Ends the step, and returns the estimate that should replace `estimate`, if any.
    fn update_estimate(&mut self, estimate: u64, is_sampled: bool) -> Option<u64> {
        let run_count = std::mem::take(&mut self.run_count);
        let mean = std::mem::take(&mut self.nanoseconds) / run_count;
        let [latest, earlier] = match is_sampled && run_count >= MIN_RELIABLE_RUN_COUNT {
            true => [mean; 2],
            false => self.earlier_means.unwrap_or([estimate; 2]),
        };
        self.earlier_means = Some([mean, latest]);
        // The median ignores one slow step, such as a save, which would make the next step jump ahead.
        let median = mean.clamp(latest.min(earlier), latest.max(earlier));
        let error = median.abs_diff(estimate);
        (error * run_count >= MIN_ERROR_NANOSECONDS && error >= estimate / ERROR_DIVISOR)
            .then_some(median)
    }
}

#[derive(Debug, Default)]
pub struct Profiler {
    /// Whether steps report an empty measurement. It changes only between steps.
    pub is_suspended: bool,
    pub clock: WorkClock,
    /// The reads that the vDSO has answered in the current segment, and their estimates.
    batched_read_count: u64,
    batched_nanoseconds: u64,
    /// The value of `clock` at the start of the step and of the segment.
    step_start_nanoseconds: u64,
    segment_start_nanoseconds: u64,
    segment_start_tick_count: u64,
    /// The guest's monotonic clock at the start of the step, and its CPU clock at that of the segment.
    guest_start_time: GuestTime,
    guest_cpu_nanoseconds: u64,
    /// The CPU time of the step beyond the fixed costs.
    computed_nanoseconds: u64,
    /// The part of it in the latest segment, and in the segments that the current interval has deferred.
    segment_nanoseconds: u64,
    interval_nanoseconds: u64,
    /// The part of it that preceded relative timeouts, beyond the estimates.
    timeout_excess_nanoseconds: u64,
    /// The latest and the longest run of one thread in the step, each with its CPU time.
    current_run: (ThreadId, u64),
    longest_run: (ThreadId, u64),
    /// At most [`MAX_ESTIMATE_COUNT`] entries. A full table takes no key, and is cleared after the step.
    statistics: BTreeMap<SegmentKey, SegmentStatistics>,
    step_keys: Vec<SegmentKey>,
    /// The CPU time that the clock of each thread lacks. It is reported before the table passes
    /// [`MAX_COST_ENTRY_COUNT`] entries by more than the threads of one step.
    unreported_times: BTreeMap<ThreadId, i64>,
    has_due_thread_time: bool,
    /// The used branches of the slice and the CPU clock, at the start of its measurement.
    slice_start: Option<(u64, u64)>,
}

impl Profiler {
    pub fn begin_step(&mut self) {
        if self.is_suspended {
            self.clock.record_other_work();
        }
        self.step_start_nanoseconds = if self.is_suspended { 0 } else { self.clock.begin_step() };
        self.segment_start_nanoseconds = self.step_start_nanoseconds;
        self.segment_start_tick_count = get_tick_count();
        (self.computed_nanoseconds, self.timeout_excess_nanoseconds) = (0, 0);
        (self.current_run, self.longest_run) = Default::default();
        (self.slice_start, self.segment_nanoseconds, self.interval_nanoseconds) = (None, 0, 0);
    }

    /// Takes the guest's clocks after the events of the record.
    pub fn begin_segments(&mut self, time: GuestTime, guest_cpu_nanoseconds: u64) {
        (self.guest_start_time, self.guest_cpu_nanoseconds) = (time, guest_cpu_nanoseconds);
    }

    /// Begins to measure a slice after `used_count` of its branches, or ends the measurement without a result.
    pub fn begin_slice(&mut self, used_count: Option<u64>) {
        let used_count = used_count.filter(|_| !self.is_suspended);
        self.slice_start = used_count.map(|count| (count, self.clock.read_nanoseconds()));
    }

    pub fn is_measuring_slice(&self) -> bool {
        self.slice_start.is_some()
    }

    /// Ends the measurement, if one has begun, of a slice that has had `used_count` branches.
    pub fn end_slice(&mut self, used_count: u64) -> Option<SliceMeasurement> {
        self.slice_start.take().map(|(start_count, start_nanoseconds)| SliceMeasurement {
            branch_count: used_count.saturating_sub(start_count),
            nanoseconds: self.clock.read_nanoseconds() - start_nanoseconds,
        })
    }

    /// Returns the longest run of one thread in the step, with its CPU time.
    pub fn get_longest_run(&self) -> (ThreadId, u64) {
        self.longest_run
    }

    /// Returns whether the CPU timer has fired in this segment, which makes it worth a measurement.
    pub fn has_new_tick(&self) -> bool {
        get_tick_count() != self.segment_start_tick_count
    }

    pub fn record_batched_reads(&mut self, read_count: u64, nanoseconds: u64) {
        self.batched_read_count += read_count;
        self.batched_nanoseconds += nanoseconds;
    }

    pub fn get_batched_read_count(&self) -> u64 {
        self.batched_read_count
    }

    pub fn end_segment(&mut self, segment: Segment) {
        if self.is_suspended {
            (self.batched_read_count, self.batched_nanoseconds) = (0, 0);
            return;
        }
        let now = self.clock.read_nanoseconds();
        let measured = now - std::mem::replace(&mut self.segment_start_nanoseconds, now);
        self.segment_start_tick_count = get_tick_count();
        let charged = segment.guest_cpu_nanoseconds - self.guest_cpu_nanoseconds;
        self.guest_cpu_nanoseconds = segment.guest_cpu_nanoseconds;
        self.batched_read_count = 0;
        let predicted =
            segment.predicted_nanoseconds + std::mem::take(&mut self.batched_nanoseconds);
        let computed = (measured + predicted).saturating_sub(charged);
        self.computed_nanoseconds += computed;
        self.segment_nanoseconds = computed;
        if segment.precedes_timeout {
            self.timeout_excess_nanoseconds += computed.saturating_sub(predicted);
        }

        let unreported = self.unreported_times.entry(segment.thread).or_default();
        *unreported = (*unreported + measured as i64).saturating_sub_unsigned(charged);
        *unreported = (*unreported).max(-MAX_UNREPORTED_NANOSECONDS);
        self.has_due_thread_time |= *unreported >= MAX_UNREPORTED_NANOSECONDS;

        if self.current_run.0 != segment.thread {
            self.current_run = (segment.thread, 0);
        }
        self.current_run.1 += measured;
        if self.current_run.1 > self.longest_run.1 {
            self.longest_run = self.current_run;
        }

        if let Some((key, run_count)) = segment.runs {
            self.record_runs(key, run_count, computed);
        }
    }

    /// Adds the segment that has just ended to the current interval.
    pub fn defer_segment(&mut self) {
        self.interval_nanoseconds += self.segment_nanoseconds;
    }

    /// Records the deferred segments as one run of `key`.
    pub fn end_interval(&mut self, key: SegmentKey) {
        if !self.is_suspended {
            let nanoseconds = std::mem::take(&mut self.interval_nanoseconds);
            self.record_runs(key, 1, nanoseconds);
        }
    }

    fn record_runs(&mut self, key: SegmentKey, run_count: u64, nanoseconds: u64) {
        if self.statistics.len() < MAX_ESTIMATE_COUNT {
            let statistics = self.statistics.entry(key).or_default();
            if statistics.run_count == 0 {
                self.step_keys.push(key);
            }
            statistics.nanoseconds += nanoseconds;
            statistics.run_count += run_count;
        }
    }

    /// Returns the thread that ran longest without a switch, if the step was long.
    pub fn find_busiest_thread(&self) -> Option<ThreadId> {
        (self.get_step_nanoseconds() >= LONG_STEP_NANOSECONDS).then_some(self.longest_run.0)
    }

    fn get_step_nanoseconds(&self) -> u64 {
        self.segment_start_nanoseconds - self.step_start_nanoseconds
    }

    /// Returns the measurement of a step whose last segment has ended, without its busiest thread.
    pub fn finish_step(&mut self, end: &StepEnd<'_>) -> StepMeasurement {
        if self.is_suspended {
            return StepMeasurement::default();
        }
        let cpu_nanoseconds = self.get_step_nanoseconds();
        let uncharged = cpu_nanoseconds.saturating_sub(end.time.0 - self.guest_start_time.0);
        // The lateness that this step adds, if the match is late already.
        let overrun = (end.late_timer)
            .map_or(0, |timer| uncharged.saturating_sub(timer.0.saturating_sub(end.time.0)));
        let is_heavy = self.computed_nanoseconds
            >= if overrun > 0 { HEAVY_LATE_STEP_NANOSECONDS } else { HEAVY_STEP_NANOSECONDS };
        let update = CostUpdate {
            extends_prediction: is_heavy && end.needs_extension,
            estimates: self.take_estimates(end),
            thread_times: self.take_thread_times(end.is_sampled),
        };
        StepMeasurement {
            cpu_nanoseconds,
            uncharged_nanoseconds: match end.is_sampled {
                true => uncharged,
                false => overrun.min(self.timeout_excess_nanoseconds),
            },
            cost_update: (update != CostUpdate::default()).then(|| Box::new(update)),
            ..StepMeasurement::default()
        }
    }

    fn take_estimates(&mut self, end: &StepEnd<'_>) -> Vec<(SegmentKey, u32)> {
        let mut changes = Vec::new();
        for key in self.step_keys.drain(..) {
            let estimate = end.estimates.get(&key).map_or(0, |&nanoseconds| nanoseconds.into());
            if let Some(statistics) = self.statistics.get_mut(&key)
                && let Some(estimate) = statistics.update_estimate(estimate, end.is_sampled)
                && changes.len() < MAX_COST_ENTRY_COUNT
            {
                changes.push((key, u32::try_from(estimate).unwrap_or(u32::MAX)));
            }
        }
        if self.statistics.len() >= MAX_ESTIMATE_COUNT {
            self.statistics.clear();
        }
        changes
    }

    fn take_thread_times(&mut self, is_sampled: bool) -> Vec<(ThreadId, u64)> {
        let is_full = self.unreported_times.len() >= MAX_COST_ENTRY_COUNT;
        if !(std::mem::take(&mut self.has_due_thread_time) || is_sampled || is_full) {
            return Vec::new();
        }
        // A negative time offsets later ones, unless the table needs its entry.
        (self.unreported_times.extract_if(.., |_, nanoseconds| *nanoseconds > 0 || is_full))
            .filter_map(|(thread, nanoseconds)| Some((thread, u64::try_from(nanoseconds).ok()?)))
            .take(MAX_COST_ENTRY_COUNT)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimate after each of the steps, in which a segment ran once for `milliseconds`.
    fn list_estimates(milliseconds: &[u64]) -> Vec<u64> {
        let (mut statistics, mut estimate) = (SegmentStatistics::default(), 0);
        let run_step = |duration: &u64| {
            (statistics.nanoseconds, statistics.run_count) = (duration * 1_000_000, 1);
            estimate = statistics.update_estimate(estimate, false).unwrap_or(estimate);
            estimate / 1_000_000
        };
        milliseconds.iter().map(run_step).collect()
    }

    #[test]
    fn follows_a_lasting_change_and_ignores_one_slow_step() {
        assert_eq!(list_estimates(&[5, 5, 200, 5, 5, 12, 12, 1, 1]), [0, 5, 5, 5, 5, 5, 12, 12, 1]);
    }
}
