//! Advances the clocks by the time that the program computes.
//!
//! A replica cannot show its own measurements to the program. So a step is divided into segments, each
//! of which ends at a clock read, the start of a relative timeout or a thread switch, and a segment is
//! charged what the primary measured for its key in earlier steps. If no estimate can be trusted, the read
//! ends the step, and the next record brings the measured time.
//! journal/computation-clocks.md compares the alternatives.
//!
//! All state here is a function of the log. Only [`profiler`] holds measurements.

mod call_site;
mod intervals;
mod loops;
pub mod profiler;
mod python_frames;
mod sampling;
mod segment;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_kernel::ThreadId;
use understudy_protocol::computation::{CostUpdate, StepMeasurement, ThreadIdentity};
use understudy_protocol::log::{MachineVersion, RecordHeader};
use understudy_protocol::output::StepStatus;
use understudy_protocol::time::GuestTime;

use self::call_site::SiteFinder;
pub use self::call_site::{CallSite, LoopSites, MAX_LOOP_SITE_COUNT, SLOT_COUNT, SiteId};
use self::intervals::Interval;
use self::profiler::{Segment, StepEnd};
use self::sampling::{SampleCause, SamplePolicy};
pub use self::segment::ReadHistory;
use self::segment::SegmentKey;
use crate::busy_wait::ReadAllowances;
use crate::clock::ClockKind;
use crate::executor::Executor;

/// The bound on estimates. Beyond it all are dropped, and the primary reports those in use again.
const MAX_ESTIMATE_COUNT: usize = 512;

/// How long segments are charged after a heavy step or a read of a CPU clock.
const PREDICTION_NANOSECONDS: u64 = 10_000_000_000;

/// The bound on the estimates by which the clock is ahead of its sample. A read that would pass it
/// ends the step, which limits the error of a wrong estimate, and lets inputs in and updates out.
const MAX_PREDICTED_NANOSECONDS: u64 = 30_000_000;

/// The vDSO answers the reads of a loop whose rounds take at most this long.
const MAX_BATCHED_ESTIMATE_NANOSECONDS: u64 = 4_000;

/// The charged computation after which a thread that reads a clock lets the others run.
const SLICE_NANOSECONDS: u64 = 4_000_000;

/// Threads that wake each other without reading a clock get a sample once they have switched this often in a
/// step, and their estimates have reached the second value, or the third at the end of the step.
const MIN_SAMPLED_SWITCH_COUNT: u32 = 4;
const MAX_DEFERRED_NANOSECONDS: u64 = 2 * SLICE_NANOSECONDS;
const MAX_DISCARDED_NANOSECONDS: u64 = 100_000;

/// They may have no estimates yet, so this many switches in a step get a sample too, once in each interval.
const PROBE_SWITCH_COUNT: u32 = 32;
const SWITCH_PROBE_INTERVAL_NANOSECONDS: u64 = 10_000_000;

/// How the vDSO answers the next clock reads of a thread.
#[derive(Debug, Clone, Copy)]
pub struct ReadPlan {
    /// The computation that each read is charged.
    pub estimate_nanoseconds: u64,
    /// The reads after which it enters the runtime.
    pub max_read_count: u64,
}

/// A clock read that has ended the step.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct SampleRequest {
    cause: SampleCause,
    /// The estimates that the sample replaces.
    expected_nanoseconds: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Computation {
    /// False for the first machine version, on which computing takes no time.
    is_enabled: bool,
    /// From the third machine version, keys hold call sites, and relative timeouts end segments.
    uses_call_sites: bool,
    site_finder: SiteFinder,
    read_allowances: ReadAllowances,
    predicts_until: GuestTime,
    /// Whether the segments of this step are charged.
    is_predicting: bool,
    estimates: BTreeMap<SegmentKey, u32>,
    policy: SamplePolicy,
    request: Option<SampleRequest>,
    /// The estimates by which the monotonic clock has advanced in this step.
    charged_nanoseconds: u64,
    /// The part of them that preceded relative timeouts.
    timeout_nanoseconds: u64,
    /// The estimates of the thread switches since the last read, which only the CPU clocks show yet.
    deferred_nanoseconds: u64,
    interval: Interval,
    /// The part of the lead of the clock that stands for computation, and so does not end the step.
    lead_nanoseconds: u64,
    slice_nanoseconds: u64,
    /// Whether a thread has run in this step.
    has_run_thread: bool,
    /// The thread switches in this step, from the third machine version.
    switch_count: u32,
    next_switch_probe_time: GuestTime,
}

impl Computation {
    pub fn new(machine_version: MachineVersion) -> Self {
        Self {
            is_enabled: machine_version >= MachineVersion::Second,
            uses_call_sites: machine_version >= MachineVersion::Third,
            ..Self::default()
        }
    }

    /// Returns whether the start of a relative timeout ends a segment.
    pub fn charges_timeouts(&self) -> bool {
        self.is_predicting && self.uses_call_sites
    }

    /// Returns whether a clock read has ended the step.
    pub fn is_sample_requested(&self) -> bool {
        self.request.is_some()
    }

    /// Returns the part of the lead of the clock that does not end the step.
    pub fn get_allowed_lead(&self) -> u64 {
        self.lead_nanoseconds
    }

    /// Lets the clock lead by `nanoseconds` more, which stand for computation.
    pub fn allow_lead(&mut self, nanoseconds: u64) {
        self.lead_nanoseconds += nanoseconds;
    }

    /// Makes the whole lead count, for a thread that polls and so waits for the next record.
    pub fn clear_allowed_lead(&mut self) {
        self.lead_nanoseconds = 0;
    }

    /// Requests a sample for the computation between thread switches, which the end of the step would discard.
    pub fn sample_deferred_computation(&mut self) {
        if self.has_deferred_computation(MAX_DISCARDED_NANOSECONDS) {
            self.request_switch_sample();
        }
    }

    /// Counts a thread switch, and ends the step if the monotonic clock may lack much computation.
    fn record_switch(&mut self, now: GuestTime) {
        self.switch_count += 1;
        if self.has_deferred_computation(MAX_DEFERRED_NANOSECONDS)
            || self.switch_count >= PROBE_SWITCH_COUNT && now >= self.next_switch_probe_time
        {
            self.next_switch_probe_time =
                GuestTime(now.0.saturating_add(SWITCH_PROBE_INTERVAL_NANOSECONDS));
            self.request_switch_sample();
        }
    }

    fn has_deferred_computation(&self, min_nanoseconds: u64) -> bool {
        self.switch_count >= MIN_SAMPLED_SWITCH_COUNT
            && self.deferred_nanoseconds >= min_nanoseconds
    }

    fn request_switch_sample(&mut self) {
        let expected_nanoseconds = std::mem::take(&mut self.deferred_nanoseconds);
        self.request =
            Some(SampleRequest { cause: SampleCause::ThreadSwitches, expected_nanoseconds });
    }

    fn get_estimate(&self, key: SegmentKey) -> u64 {
        self.estimates.get(&key).map_or(0, |&nanoseconds| nanoseconds.into())
    }

    /// Returns whether a charge of `estimate` would pass [`MAX_PREDICTED_NANOSECONDS`].
    fn exceeds_max_lead(&self, estimate: u64) -> bool {
        self.lead_nanoseconds + self.deferred_nanoseconds + estimate > MAX_PREDICTED_NANOSECONDS
    }

    fn extend_prediction(&mut self, now: GuestTime) {
        self.predicts_until = GuestTime(now.0.saturating_add(PREDICTION_NANOSECONDS));
    }

    /// Records that the monotonic clock has advanced by estimates of `nanoseconds`.
    fn record_charge(&mut self, nanoseconds: u64) {
        self.charged_nanoseconds += nanoseconds;
        self.lead_nanoseconds += nanoseconds;
        self.slice_nanoseconds += nanoseconds;
    }
}

impl Executor<'_> {
    /// Evaluates the sample in `header`, if a read has requested it. The clock has yet to take it.
    pub fn evaluate_sample(&mut self, header: &RecordHeader) {
        let (computation, now) = (&mut self.task.computation, self.task.clock.get_time());
        if let Some(SampleRequest { cause, expected_nanoseconds }) = computation.request.take() {
            let error = header.time.0.saturating_sub(now.0).saturating_sub(expected_nanoseconds);
            let predicted = computation.charged_nanoseconds + expected_nanoseconds;
            if computation.policy.record_sample(cause, predicted, error)
                && matches!(cause, SampleCause::UnpredictedLoop(_))
            {
                computation.extend_prediction(header.time);
            }
        }
    }

    pub fn apply_cost_update(&mut self, update: &CostUpdate) {
        let task = &mut *self.task;
        if update.extends_prediction {
            task.computation.extend_prediction(task.clock.get_time());
        }
        let estimates = &mut task.computation.estimates;
        if estimates.len() >= MAX_ESTIMATE_COUNT {
            estimates.clear();
        }
        for &(key, nanoseconds) in &update.estimates {
            match nanoseconds {
                0 => estimates.remove(&key),
                _ => estimates.insert(key, nanoseconds),
            };
        }
        for &(id, nanoseconds) in &update.thread_times {
            let thread = task.threads.find_thread(id).map(|thread| (thread.id, thread.process_id));
            // The time of a child that has exited counts only for the match. No process has the id 0.
            let default_id = if task.has_created_process { 0 } else { task.first_process_id };
            task.clock.switch_process(thread.map_or(default_id, |(_, process_id)| process_id));
            task.clock.add_computation(thread.map(|(id, _)| id), nanoseconds);
        }
        task.clock.switch_process(task.process.get_selected_id());
    }

    /// Begins the first segment of a step whose events have been applied.
    pub fn begin_computation(&mut self) {
        let (computation, clock) = (&mut self.task.computation, &self.task.clock);
        let now = clock.get_time();
        computation.is_predicting = computation.is_enabled && now < computation.predicts_until;
        computation.policy.begin_step(now);
        computation.lead_nanoseconds = computation.lead_nanoseconds.min(clock.get_lead(now));
        computation.charged_nanoseconds = 0;
        computation.timeout_nanoseconds = 0;
        computation.deferred_nanoseconds = 0;
        computation.interval = Interval::default();
        computation.slice_nanoseconds = 0;
        computation.has_run_thread = false;
        computation.switch_count = 0;
        self.profiler.begin_segments(now, clock.get_value(ClockKind::Cpu));
    }

    /// Ends the segment of the thread that ran last, unless it is the current thread.
    pub fn switch_segment(&mut self) {
        let (previous, current) =
            (self.task.clock.get_running_thread(), self.task.threads.get_current_id());
        let has_run_thread = std::mem::replace(&mut self.task.computation.has_run_thread, true);
        if previous == current {
            return;
        }
        self.profiler.begin_slice(None);
        let history = self.task.threads.find_thread(previous).map(|thread| thread.read_history);
        if self.task.computation.is_predicting && has_run_thread {
            // Threads that have exited share one key, since their ids do not recur.
            let shares_key =
                history.is_none() && self.task.machine_version >= MachineVersion::Third;
            let key =
                history.unwrap_or_default().get_switch_key(if shares_key { 0 } else { previous });
            let estimate = self.task.computation.get_estimate(key);
            self.task.clock.add_computation(Some(previous), estimate);
            self.task.computation.deferred_nanoseconds += estimate;
            self.end_segment(previous, Some((key, 1)), estimate);
            self.defer_segment();
        } else if self.profiler.has_new_tick() {
            self.end_segment(previous, None, 0);
        }
        self.task.computation.slice_nanoseconds = 0;
        self.task.clock.switch_thread(current);
        if has_run_thread && self.task.machine_version >= MachineVersion::Third {
            self.task.computation.record_switch(self.task.clock.get_time());
        }
        if history.is_none() {
            let threads = &mut self.task.threads;
            self.task.clock.retain_threads(|id| threads.find_thread(id).is_some());
        }
    }

    /// Returns whether the current thread has computed for a whole slice, and if so begins the next.
    pub fn take_slice_end(&mut self) -> bool {
        let computation = &mut self.task.computation;
        if computation.slice_nanoseconds < SLICE_NANOSECONDS {
            return false;
        }
        computation.slice_nanoseconds = 0;
        // A background thread that keeps reading the clock must not hold the inputs and updates of the
        // others until it is done.
        if computation.policy.has_frequent_reads() && self.has_competing_thread() {
            self.task.computation.clear_allowed_lead();
        }
        true
    }

    pub fn plan_clock_reads(&self) -> ReadPlan {
        let (computation, thread) = (&self.task.computation, self.task.threads.get_current());
        let trapping_plan = ReadPlan { estimate_nanoseconds: 0, max_read_count: 0 };
        if self.traps_start_up_reads() || self.slice_count > 0 {
            return trapping_plan;
        }
        if !computation.is_enabled {
            return ReadPlan { estimate_nanoseconds: 0, max_read_count: u64::MAX };
        }
        let estimate = match computation.is_predicting {
            true => (thread.read_history.find_loop_key(thread.id))
                .map(|key| computation.get_estimate(key))
                .filter(|&estimate| estimate <= MAX_BATCHED_ESTIMATE_NANOSECONDS),
            false => Some(0),
        };
        let mut max_read_count = computation.policy.get_remaining_read_count();
        if computation.uses_call_sites && !computation.is_predicting {
            max_read_count = max_read_count.min(thread.read_history.get_unpredicted_read_limit());
        }
        estimate.map_or(trapping_plan, |estimate_nanoseconds| ReadPlan {
            estimate_nanoseconds,
            max_read_count,
        })
    }

    /// Records `read_count` reads of the vDSO, which have advanced the clock by estimates of `nanoseconds`.
    pub fn record_batched_reads(&mut self, read_count: u64, nanoseconds: u64) {
        let computation = &mut self.task.computation;
        if read_count > 0 && computation.uses_call_sites && !computation.is_predicting {
            self.task.threads.get_current_mut().read_history.count_unpredicted_reads(read_count);
        }
        computation.policy.record_reads(read_count);
        computation.record_charge(nanoseconds);
        self.profiler.record_batched_reads(read_count, nanoseconds);
    }

    /// Ends the segment at a clock read of the current thread. Returns false if the read must wait for
    /// the next record.
    pub fn charge_clock_read(&mut self, reads_cpu_time: bool) -> bool {
        let site = self.find_call_site();
        let (computation, clock) = (&mut self.task.computation, &mut self.task.clock);
        if !computation.is_enabled {
            return true;
        }
        if reads_cpu_time {
            computation.extend_prediction(clock.get_time());
        }
        let thread = self.task.threads.get_current_mut();
        let (id, is_loop) = (thread.id, thread.read_history.is_in_loop());
        let stack_pointer = thread.context.registers.rsp;
        let key = computation.is_predicting.then(|| match site {
            Some(site) => thread.read_history.record_read_at_site(id, stack_pointer, site.id),
            None => thread.read_history.record_read(id, stack_pointer),
        });
        let estimate = key.map_or(0, |key| computation.get_estimate(key));
        let is_long = estimate > MAX_BATCHED_ESTIMATE_NANOSECONDS;
        let is_new_loop = !is_loop
            && !is_long
            && thread.read_history.is_in_loop()
            && key.is_some_and(|key| computation.policy.record_loop(key));
        if is_new_loop || (is_long && !is_loop) {
            thread.read_history.postpone_loop();
        }
        let loop_cause = site.and_then(|site| self.track_loop(site, is_loop));
        if let Some(key) = key {
            self.end_interval(key);
        }

        let computation = &mut self.task.computation;
        let is_too_far_ahead = computation.exceeds_max_lead(estimate);
        let cause = (computation.policy.find_cause(reads_cpu_time, is_too_far_ahead))
            .or(is_new_loop.then_some(SampleCause::NewLoop))
            .or(loop_cause)
            .or((self.slice_count > 0).then_some(SampleCause::SliceEnd));
        computation.policy.record_reads(1);
        self.charge_or_request_sample(estimate, cause);
        if let Some(key) = key {
            let run_count = if is_loop { self.profiler.get_batched_read_count() + 1 } else { 1 };
            let charged = if cause.is_none() { estimate } else { 0 };
            self.end_segment(id, Some((key, run_count)), charged);
        }
        cause.is_none()
    }

    /// Ends the segment at a syscall of the current thread that starts a relative timeout. Returns false if
    /// the syscall must wait for the next record.
    pub fn charge_timeout_start(&mut self) -> bool {
        let Some(site) = self.find_call_site() else { return true };
        let (computation, thread) =
            (&mut self.task.computation, self.task.threads.get_current_mut());
        let (id, key) = (thread.id, thread.read_history.record_timeout(thread.id, site.id));
        let estimate = computation.get_estimate(key);
        self.end_interval(key);
        let cause = self
            .task
            .computation
            .exceeds_max_lead(estimate)
            .then_some(SampleCause::Lead)
            .or((self.slice_count > 0).then_some(SampleCause::SliceEnd));
        self.charge_or_request_sample(estimate, cause);
        let charged = if cause.is_none() { estimate } else { 0 };
        self.profiler.end_segment(Segment {
            thread: id,
            runs: Some((key, 1)),
            predicted_nanoseconds: charged,
            precedes_timeout: true,
            guest_cpu_nanoseconds: self.task.clock.get_value(ClockKind::Cpu),
        });
        // Workers whose waits end within the step must not hold the inputs and updates of other threads.
        self.task.computation.timeout_nanoseconds += charged;
        if self.task.computation.timeout_nanoseconds >= SLICE_NANOSECONDS {
            self.task.computation.clear_allowed_lead();
        }
        cause.is_none()
    }

    /// Advances the clocks by `estimate` and the deferred estimates, or with a `cause` ends the step.
    fn charge_or_request_sample(&mut self, estimate: u64, cause: Option<SampleCause>) {
        let (computation, clock) = (&mut self.task.computation, &mut self.task.clock);
        let deferred = std::mem::take(&mut computation.deferred_nanoseconds);
        let expected_nanoseconds = estimate + deferred;
        computation.request = cause.map(|cause| SampleRequest { cause, expected_nanoseconds });
        if cause.is_none() {
            clock.add_cost(estimate);
            clock.advance_to(GuestTime(clock.get_time().0.saturating_add(deferred)));
            computation.record_charge(expected_nanoseconds);
        }
    }

    /// Measures a segment of `thread`, whose end has been charged `estimate` nanoseconds. `runs` holds its
    /// key, and the number of runs for which it stands.
    fn end_segment(&mut self, thread: ThreadId, runs: Option<(SegmentKey, u64)>, estimate: u64) {
        self.profiler.end_segment(Segment {
            thread,
            runs,
            predicted_nanoseconds: estimate,
            precedes_timeout: false,
            guest_cpu_nanoseconds: self.task.clock.get_value(ClockKind::Cpu),
        });
    }

    /// Ends the last segment, and returns what the host has measured in the step.
    pub fn finish_computation(&mut self, is_late: bool, status: &StepStatus) -> StepMeasurement {
        self.end_segment(self.task.clock.get_running_thread(), None, 0);
        let (now, task) = (self.task.clock.get_time(), &mut *self.task);
        let is_sampled = task.computation.request.is_some()
            || task.start_up.is_sample_requested
            || status.has_unfinished_slices;
        if task.computation.uses_call_sites {
            task.computation.policy.tighten_read_limit(is_sampled);
        }
        let remaining_prediction = task.computation.predicts_until.0.saturating_sub(now.0);
        let mut measurement = self.profiler.finish_step(&StepEnd {
            time: now,
            estimates: &task.computation.estimates,
            is_sampled,
            late_timer: status.next_timer.filter(|_| is_late),
            needs_extension: remaining_prediction < PREDICTION_NANOSECONDS / 2,
        });
        measurement.busiest_thread = self.profiler.find_busiest_thread().map(|id| ThreadIdentity {
            id,
            is_main: id == task.first_process_id || task.process.get(id).is_some(),
            name: task.threads.find_thread(id).map(|thread| thread.name).unwrap_or_default(),
        });
        measurement
    }
}
