//! Decides which clock reads end the step to get a measured time. A sample costs a step, so a program
//! gets fewer once they have shown nothing that the estimates had missed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use understudy_protocol::time::GuestTime;

use super::call_site::SiteId;
use super::profiler::HEAVY_STEP_NANOSECONDS;
use super::segment::SegmentKey;

/// A step with at most this many reads of the monotonic and wall clocks needs no sample.
const MIN_READ_LIMIT: u64 = 16;
const READ_LIMIT_GROWTH_FACTOR: u64 = 4;

/// The period in which the read limit falls to twice the most reads of a step.
const DECAY_NANOSECONDS: u64 = 10_000_000_000;

/// The needless samples for CPU clocks after which those clocks rely on estimates.
const MAX_NEEDLESS_CPU_SAMPLE_COUNT: u32 = 32;

/// The bound on remembered loops. Further ones get no sample of their own.
const MAX_LOOP_COUNT: usize = 128;

/// A sample that corrects the clock by less than this was needless.
const MIN_CORRECTION_NANOSECONDS: u64 = 250_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SampleCause {
    /// The step has read the clock more often than earlier steps, so it may be waiting for it.
    ReadCount,
    /// A loop of reads runs for the first time, so the estimates know nothing of its rounds.
    NewLoop,
    /// A loop of reads runs while nothing is predicted, at a site that is not known to be cheap.
    UnpredictedLoop(SiteId),
    /// The estimates of the step have reached their bound.
    Lead,
    /// The program reads a CPU clock, often around work that it does only once.
    CpuClock,
    /// Threads wake each other, and may compute without reading a clock.
    ThreadSwitches,
    /// A thread has used up a time slice in the step.
    SliceEnd,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SamplePolicy {
    read_count: u64,
    read_limit: u64,
    peak_read_count: u64,
    next_decay_time: GuestTime,
    needless_cpu_sample_count: u32,
    known_loops: BTreeSet<SegmentKey>,
    /// The sites of the loops whose sample was needless. At most [`MAX_LOOP_COUNT`].
    cheap_sites: BTreeSet<SiteId>,
    /// The reads of the consecutive steps that samples have ended, and whether one of those was heavy.
    burst_read_count: u64,
    is_burst_heavy: bool,
    /// The most reads of a light burst in the current and the previous decay period.
    burst_peaks: [u64; 2],
}

impl Default for SamplePolicy {
    fn default() -> Self {
        Self {
            read_count: 0,
            read_limit: MIN_READ_LIMIT,
            peak_read_count: 0,
            next_decay_time: GuestTime(0),
            needless_cpu_sample_count: 0,
            known_loops: BTreeSet::new(),
            cheap_sites: BTreeSet::new(),
            burst_read_count: 0,
            is_burst_heavy: false,
            burst_peaks: [0; 2],
        }
    }
}

impl SamplePolicy {
    pub fn begin_step(&mut self, now: GuestTime) {
        self.peak_read_count = self.peak_read_count.max(std::mem::take(&mut self.read_count));
        if now >= self.next_decay_time {
            let peak_read_count = std::mem::take(&mut self.peak_read_count);
            self.read_limit = (2 * peak_read_count).clamp(MIN_READ_LIMIT, self.read_limit);
            self.next_decay_time = GuestTime(now.0.saturating_add(DECAY_NANOSECONDS));
            self.burst_peaks = [0, self.burst_peaks[0]];
            if self.cheap_sites.len() >= MAX_LOOP_COUNT {
                self.cheap_sites.clear();
            }
        }
    }

    /// Ends a step. Unless it `is_sampled`, the read limit falls to just above the recent peak, since a
    /// loop with a time budget and no estimate runs one round for each read that is left.
    pub fn tighten_read_limit(&mut self, is_sampled: bool) {
        self.burst_read_count += self.read_count;
        if is_sampled {
            return;
        }
        let read_count = std::mem::take(&mut self.burst_read_count);
        if !std::mem::take(&mut self.is_burst_heavy) {
            self.burst_peaks[0] = self.burst_peaks[0].max(read_count);
        }
        let peak_read_count = self.burst_peaks[0].max(self.burst_peaks[1]);
        self.read_limit = self.read_limit.min(peak_read_count + MIN_READ_LIMIT);
    }

    /// Returns whether an unpredicted loop at `site` needs no sample.
    pub fn is_cheap_site(&self, site: SiteId) -> bool {
        self.cheap_sites.len() >= MAX_LOOP_COUNT || self.cheap_sites.contains(&site)
    }

    /// Returns whether this step has read the clocks more often than one that never needs a sample.
    pub fn has_frequent_reads(&self) -> bool {
        self.read_count > MIN_READ_LIMIT
    }

    pub fn get_remaining_read_count(&self) -> u64 {
        self.read_limit.saturating_sub(self.read_count)
    }

    pub fn record_reads(&mut self, read_count: u64) {
        self.read_count += read_count;
    }

    /// Records that the read with `key` has begun a loop. Returns whether that loop is new.
    pub fn record_loop(&mut self, key: SegmentKey) -> bool {
        self.known_loops.len() < MAX_LOOP_COUNT && self.known_loops.insert(key)
    }

    /// Returns why the next read needs a sample, if it does.
    pub fn find_cause(&self, reads_cpu_time: bool, is_too_far_ahead: bool) -> Option<SampleCause> {
        if is_too_far_ahead {
            Some(SampleCause::Lead)
        } else if self.get_remaining_read_count() == 0 {
            Some(SampleCause::ReadCount)
        } else {
            (reads_cpu_time && self.needless_cpu_sample_count < MAX_NEEDLESS_CPU_SAMPLE_COUNT)
                .then_some(SampleCause::CpuClock)
        }
    }

    /// Records a sample that exceeded the `predicted` nanoseconds of its step by `error` nanoseconds.
    /// Returns whether it was needed.
    pub fn record_sample(&mut self, cause: SampleCause, predicted: u64, error: u64) -> bool {
        let was_needed = error > predicted.max(MIN_CORRECTION_NANOSECONDS);
        self.is_burst_heavy |= was_needed && error >= HEAVY_STEP_NANOSECONDS;
        match (cause, was_needed) {
            (SampleCause::ReadCount, true) => {
                self.read_limit = (self.read_limit / 2).max(MIN_READ_LIMIT);
            }
            (SampleCause::ReadCount, false) => self.read_limit *= READ_LIMIT_GROWTH_FACTOR,
            // The read that began the measurement was needed too.
            (SampleCause::CpuClock, true) => {
                self.needless_cpu_sample_count = self.needless_cpu_sample_count.saturating_sub(1);
            }
            (SampleCause::CpuClock, false) => self.needless_cpu_sample_count += 1,
            (SampleCause::UnpredictedLoop(_), true) => self.read_limit = MIN_READ_LIMIT,
            (SampleCause::UnpredictedLoop(site), false) => {
                self.cheap_sites.insert(site);
            }
            (
                SampleCause::NewLoop
                | SampleCause::Lead
                | SampleCause::ThreadSwitches
                | SampleCause::SliceEnd,
                _,
            ) => {}
        }
        was_needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a tick at `second` with `read_count` reads that follow no computation, and counts its samples.
    fn count_samples(policy: &mut SamplePolicy, second: u64, read_count: u64, is_cpu: bool) -> u64 {
        let now = GuestTime(second * 1_000_000_000);
        policy.begin_step(now);
        let mut sample_count = 0;
        for _ in 0..read_count {
            let cause = policy.find_cause(is_cpu, false);
            policy.record_reads(1);
            if let Some(cause) = cause {
                policy.record_sample(cause, 0, 0);
                policy.begin_step(now);
                sample_count += 1;
            }
        }
        sample_count
    }

    #[test]
    fn steady_reads_stop_causing_samples() {
        for (read_count, is_cpu, expected_count) in
            [(16, false, 0), (1_000, false, 3), (2, true, 32)]
        {
            let mut policy = SamplePolicy::default();
            let counts =
                (0..100).map(|second| count_samples(&mut policy, second, read_count, is_cpu));
            assert_eq!(counts.sum::<u64>(), expected_count, "{read_count} reads");
        }
    }

    #[test]
    fn the_limit_returns_to_its_minimum_after_a_burst() {
        let mut policy = SamplePolicy::default();
        count_samples(&mut policy, 0, 100_000, false);
        (1..=20).for_each(|second| assert_eq!(count_samples(&mut policy, second, 2, false), 0));
        assert_eq!(count_samples(&mut policy, 21, MIN_READ_LIMIT + 1, false), 1);
    }
}
