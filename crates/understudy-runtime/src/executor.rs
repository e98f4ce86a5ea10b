//! The step loop: applies the events of a record, then runs threads until all of them wait.

use understudy_kernel::{AGONES_THREAD_ID, Kernel, MAX_SYSCALL_OUTPUT_BYTES, Termination};
use understudy_protocol::codec::DecodeError;
use understudy_protocol::computation::SliceUpdate;
use understudy_protocol::files::FileRequest;
use understudy_protocol::log::{Event, MachineVersion, Record};
use understudy_protocol::output::{MAX_STEP_OUTPUT_BYTES, StepStatus};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::time::GuestTime;

use crate::busy_wait::SYSCALL_NANOSECONDS;
use crate::computation::profiler::Profiler;
use crate::memory::{AddressSpace, ContentSource};
use crate::process::{StepResult, Task};
use crate::signals::{MAX_SIGNAL, SignalRecord};
use crate::translator::Translator;

/// How far the clock may run ahead of the record's sample, beyond charged computation. Then the step ends
/// with a timer at the current time, which turns a busy-wait into a sleep and lets inputs in.
const MAX_LEAD_NANOSECONDS: u64 = 1_000_000;

/// A sleep of at most this length ends within the step, as far as the lead allows. A step costs more
/// than such a sleep lasts: a record, a round trip and four context switches.
const MAX_SKIPPED_SLEEP_NANOSECONDS: u64 = 250_000;

/// The outputs at which a step ends early. One more syscall, and the end of the step, still fit.
const MAX_OUTPUT_BYTES: usize = MAX_STEP_OUTPUT_BYTES - 2 * MAX_SYSCALL_OUTPUT_BYTES;

/// The process during one step.
pub struct Executor<'a> {
    /// `None` during a call of the kernel, which gets the executor as its `Guest`.
    kernel: Option<&'a mut Kernel>,
    pub task: &'a mut Task,
    pub memory: &'a mut AddressSpace,
    pub content: &'a mut dyn ContentSource,
    pub outputs: &'a mut Vec<u8>,
    pub profiler: &'a mut Profiler,
    pub translator: &'a mut Translator,
    /// The request that suspends the process until the next step.
    pub file_request: Option<FileRequest>,
    pub was_preempted: bool,
    /// The time slices that threads have used up in the step. The clocks lack most of their time.
    pub slice_count: u64,
    /// Whether one of them must be measured before its thread gets the next.
    pub needs_calibration: bool,
    /// Whether the step has an update for a player.
    pub has_update: bool,
    /// Whether it has counted as a tick.
    pub has_tick: bool,
    /// Whether the tick waits for none of the threads that have used up a slice in it.
    pub is_background: bool,
    /// The next timer when the current thread was selected.
    pub next_timer: Option<GuestTime>,
    /// What this host has measured of the slices in the step.
    pub slice_update: SliceUpdate,
}

/// Why no further thread runs in a step. The fields are those of [`StepStatus`].
enum RunEnd {
    Exited,
    Interrupted { next_timer: Option<GuestTime> },
    Blocked { next_timer: Option<GuestTime>, wakes_on_input: bool },
    BetweenSlices { next_timer: Option<GuestTime>, wakes_on_input: bool },
}

impl<'a> Executor<'a> {
    pub fn new(
        kernel: Option<&'a mut Kernel>,
        task: &'a mut Task,
        memory: &'a mut AddressSpace,
        content: &'a mut dyn ContentSource,
        outputs: &'a mut Vec<u8>,
        profiler: &'a mut Profiler,
        translator: &'a mut Translator,
    ) -> Self {
        Self {
            kernel,
            task,
            memory,
            content,
            outputs,
            profiler,
            translator,
            file_request: None,
            was_preempted: false,
            slice_count: 0,
            needs_calibration: false,
            has_update: false,
            has_tick: false,
            is_background: true,
            next_timer: None,
            slice_update: SliceUpdate::default(),
        }
    }

    pub fn get_kernel(&mut self) -> &mut Kernel {
        self.kernel.as_deref_mut().expect("the kernel does not call itself")
    }

    /// Returns whether an input or a timer descriptor could wake a blocked thread.
    pub fn has_external_wake_source(&self) -> bool {
        let kernel = self.kernel.as_deref().expect("the kernel does not call itself");
        kernel.wakes_on_input() || kernel.wakes_on_timer()
    }

    /// Calls the kernel with the executor as its guest.
    pub fn call_kernel<T>(&mut self, call: impl FnOnce(&mut Kernel, &mut Self) -> T) -> T {
        let kernel = self.kernel.take().expect("the kernel does not call itself");
        let result = call(kernel, self);
        self.kernel = Some(kernel);
        result
    }

    pub fn run_step(mut self, record: &Record<'_>) -> Result<StepResult, DecodeError> {
        let mut status = StepStatus { step: record.header.step, ..StepStatus::default() };
        let mut wants_memory_digest = false;
        if self.task.exit_status.is_none() {
            self.profiler.begin_step();
            self.translator.counts_slow_instructions = !self.has_legacy_slices();
            self.task.threads.running_origin = None;
            self.evaluate_sample(&record.header);
            if std::mem::take(&mut self.task.start_up.is_sample_requested)
                && self.task.machine_version == MachineVersion::First
            {
                // The thread has computed until this sample, and no cost update says so.
                let elapsed = record.header.time.0.saturating_sub(self.task.clock.get_time().0);
                self.task.clock.add_computation(None, elapsed);
            }
            self.task.start_up.is_active = false;
            self.task.clock.begin_step(&record.header);
            if std::mem::take(&mut self.task.is_waiting_for_real_time) {
                self.task.threads.adapt_busy_waits(record.header.is_late);
            }
            let now = self.task.clock.get_time();
            let wall_offset = self.task.clock.get_wall_offset();
            self.get_kernel().follow_wall_clock(wall_offset);
            self.get_kernel().advance_time(now);
            self.get_kernel().prefetch_players(record.get_event_byte_count());
            for event in record.iterate_events() {
                match event? {
                    Event::DigestMemory => wants_memory_digest = true,
                    Event::Recording => self.task.is_recorded = true,
                    Event::StartUp => self.task.start_up.is_active = true,
                    Event::CostUpdate(update) => self.apply_cost_update(&update),
                    Event::SliceUpdate(update) => self.apply_slice_update(update),
                    Event::Signal(signal) => self.receive_signal(signal.into()),
                    event => self.call_kernel(|kernel, guest| kernel.apply_event(guest, &event)),
                }
            }
            let input_bytes = self.get_kernel().get_peak_input_memory_bytes();
            self.memory.set_input_allowance(input_bytes);
            self.begin_computation();
            self.load_first_program();
            match self.run_threads() {
                RunEnd::Exited => {}
                RunEnd::Interrupted { next_timer } => {
                    (status.next_timer, status.was_interrupted) = (next_timer, true)
                }
                RunEnd::Blocked { next_timer, wakes_on_input } => {
                    (status.next_timer, status.wakes_on_input) = (next_timer, wakes_on_input)
                }
                RunEnd::BetweenSlices { next_timer, wakes_on_input } => {
                    (status.next_timer, status.wakes_on_input) = (next_timer, wakes_on_input);
                    (status.was_interrupted, status.has_unfinished_slices) = (true, true);
                }
            }
            self.close_guards();
            self.memory.free_retained_pages();
            self.call_kernel(|kernel, guest| kernel.finish_step(guest));
            status.measurement = self.finish_computation(record.header.is_late, &status);
            status.measurement.slice_update = self.finish_slices();
            status.measurement.slice_count = self.slice_count;
            status.measurement.is_background =
                self.slice_count > 0 && self.is_background && !self.has_update;
        }
        status.file_request = self.file_request;
        status.wants_clock_sample = self.task.start_up.is_sample_requested;
        status.was_preempted = self.was_preempted;
        status.exit_status = self.task.exit_status.clone();
        Ok(StepResult { status, wants_memory_digest })
    }

    fn receive_signal(&mut self, signal: i32) {
        if (1..=MAX_SIGNAL).contains(&signal) {
            self.select_process(self.task.first_process_id);
            let record =
                SignalRecord::new(signal, libc::SI_USER, self.task.process.parent_id.into(), 0);
            // A full signal queue loses the signal, as it does for `kill` on Linux.
            let _ = self.send_signal(record, None);
        }
    }

    fn run_threads(&mut self) -> RunEnd {
        let initial_output_bytes = self.outputs.len();
        loop {
            if self.task.exit_status.is_some() {
                return RunEnd::Exited;
            }
            if self.task.start_up.is_sample_requested {
                return RunEnd::Interrupted { next_timer: None };
            }
            let now = self.task.clock.get_time();
            // With a timer at the current time, the clocks stand still until the next step.
            if self.file_request.is_some()
                || self.was_preempted
                || self.task.computation.is_sample_requested()
                || self.outputs.len() - initial_output_bytes >= MAX_OUTPUT_BYTES
            {
                return RunEnd::Interrupted { next_timer: Some(now) };
            }
            let next_timer = self.wake_threads();
            if self.task.exit_status.is_some() {
                return RunEnd::Exited;
            }
            if self.task.threads.can_progress() {
                let is_too_far_ahead = self.is_too_far_ahead(now);
                if is_too_far_ahead && self.slice_count == 0 {
                    self.task.is_waiting_for_real_time = true;
                    self.task.computation.sample_deferred_computation();
                    return RunEnd::Interrupted { next_timer: Some(now) };
                }
                let previous_id = self.task.clock.get_running_thread();
                let resumes_slice = self.task.threads.select_thread(now, previous_id);
                if is_too_far_ahead || self.should_end_between_slices(resumes_slice, next_timer) {
                    let wakes_on_input = self.get_kernel().wakes_on_input();
                    return RunEnd::BetweenSlices { next_timer, wakes_on_input };
                }
                self.next_timer = next_timer;
                self.run_current_thread();
                continue;
            }
            if let Some(timer) = next_timer
                && timer.0.saturating_sub(now.0) <= MAX_SKIPPED_SLEEP_NANOSECONDS
                && !self.is_too_far_ahead(timer)
            {
                self.task.clock.advance_to(timer.max(GuestTime(now.0 + SYSCALL_NANOSECONDS)));
                continue;
            }
            let sweep_time = self.get_next_sweep_time();
            if sweep_time.is_some_and(|time| time <= now) {
                self.task.threads.record_progress();
                continue;
            }
            let wakes_on_input = self.get_kernel().wakes_on_input();
            if next_timer.is_some() || wakes_on_input || !self.task.threads.has_runnable_thread() {
                let next_timer = next_timer.into_iter().chain(sweep_time).min();
                return RunEnd::Blocked { next_timer, wakes_on_input };
            }
            if self.request_final_sweeps() {
                continue;
            }
            self.abort_process(
                "the program hung: a thread spins, and no other can ever run".into(),
            );
        }
    }

    /// Returns whether the clock must not reach `time` in this step.
    fn is_too_far_ahead(&self, time: GuestTime) -> bool {
        self.task.clock.get_lead(time)
            > MAX_LEAD_NANOSECONDS + self.task.computation.get_allowed_lead()
    }

    /// Fires the timers that are due and makes woken threads runnable. Returns the next timer.
    fn wake_threads(&mut self) -> Option<GuestTime> {
        let now = self.task.clock.get_time();
        let mut next_timer = self.get_next_timer();
        if next_timer.is_some_and(|timer| timer <= now) {
            self.get_kernel().advance_time(now);
            self.expire_timers();
            self.task.threads.wake_due_threads(now);
            next_timer = self.get_next_timer();
        }
        if std::mem::take(&mut self.task.has_new_blocked_signal) {
            self.get_kernel().notify_signal_pending();
        }
        while let Some(id) = self.get_kernel().pop_woken_thread() {
            if id == AGONES_THREAD_ID {
                return self.run_agones_server();
            }
            self.task.threads.wake_thread(id);
        }
        next_timer
    }

    /// Runs the woken SDK server, and continues [`Self::wake_threads`] unless that ends the match.
    #[cold]
    fn run_agones_server(&mut self) -> Option<GuestTime> {
        match self.call_kernel(|kernel, guest| kernel.run_agones_server(guest)) {
            Some(Termination::Signal(signal)) => self.receive_signal(signal.into()),
            Some(Termination::Abort(reason)) => self.abort_process(reason),
            None => {}
        }
        if self.task.exit_status.is_some() { None } else { self.wake_threads() }
    }

    fn get_next_timer(&mut self) -> Option<GuestTime> {
        let timers = [
            self.get_kernel().get_next_timer(),
            self.get_next_timer_expiry(),
            self.task.threads.get_next_wake_time(),
        ];
        timers.into_iter().flatten().min()
    }

    /// Ends all processes. Their memory stays, since it holds the written files.
    pub fn end_match(&mut self, status: ExitStatus) {
        self.call_kernel(|kernel, guest| kernel.close_all_descriptors(guest));
        self.task.exit_status = Some(status);
    }

    pub fn abort_process(&mut self, reason: String) {
        self.end_match(ExitStatus::Aborted(reason));
    }

    /// Reports the first use of an unsupported `feature`.
    pub fn report_unsupported(&mut self, feature: &str) {
        self.call_kernel(|kernel, guest| kernel.report_unsupported(guest, feature));
    }
}
