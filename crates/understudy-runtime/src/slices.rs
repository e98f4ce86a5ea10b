//! Time slices that every replica reproduces, from machine version 4.
//!
//! A translated thread is preempted after a count of branches. All state here is a function of the log: the
//! primary logs what it has measured as a [`SliceUpdate`]. journal/time-slices.md gives the reasons for the rules.

use rand_chacha::rand_core::Rng;
use serde::{Deserialize, Serialize};
use understudy_protocol::computation::SliceUpdate;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::time::GuestTime;

use crate::clock::{ClockKind, NANOSECONDS_PER_SECOND};
use crate::executor::Executor;
use crate::native_trials::NativeTrial;
use crate::run::Stop;
use crate::slice_length::{SLICE_NANOSECONDS, SliceLength};
use crate::spin::{PollingStates, ProbeBackoff};
use crate::threads::Preemption;
use crate::tick_threads::{TickHistory, WakeOrigin};

/// The virtual cost of a slice, which is less than its real one. The next record brings the rest.
const SLICE_COST_NANOSECONDS: u64 = 250_000;
/// The bound on a part of the slice of a thread that has polled under a lock.
const MAX_POLLING_BRANCH_COUNT: u32 = 1_024;

/// The branches that stand for a syscall, without the bytes that it copies or unmaps.
const SYSCALL_BRANCH_COUNT: u64 = 64;
/// Those bytes count as one branch. They may fault pages in, or be random, at 2 ns each.
const SYSCALL_BYTES_PER_BRANCH: u64 = 8;
/// The bound on the counted bytes of a freed range. A larger one may be mostly untouched, as the stack of a thread is.
const MAX_FREED_BYTES: u64 = 512 << 10;
/// A mapping of this size restarts the ramps of all threads, since any of them may fill it. A stack has 8 MiB.
const LARGE_MAPPING_BYTES: u64 = 16 << 20;
/// A slice that would pass the next timer is shortened, but not below this time.
const MIN_SLICE_NANOSECONDS: u64 = SLICE_NANOSECONDS / 4;

/// The slices of a step in which no thread waits for an input or for a near timer.
const MAX_STEP_SLICE_COUNT: u64 = 8;
/// A timer is near unless that many times the slices of the step fit before it, which allows for a slow backup.
const TIMER_DISTANCE_FACTOR: u64 = 4;

/// A tick thread runs natively once it has blocked this often, and over this time, without using up a slice.
const MIN_SHORT_RUN_COUNT: u32 = 128;
const MIN_SHORT_PERIOD_NANOSECONDS: u64 = 10 * NANOSECONDS_PER_SECOND;
/// Each time that a native thread is translated again, that period grows fourfold, up to this many times.
const MAX_BACKOFF_COUNT: u32 = 4;

/// The CPU time of a native run after which its thread is translated again, unless its usual ticks take half as long.
const LONG_RUN_NANOSECONDS: u64 = 50_000_000;

/// Translated code takes up to this many times its native CPU time, and only the latter counts as a hang.
const MAX_TRANSLATION_SLOWDOWN: u64 = 3;

/// A thread that has blocked within this many of the latest ticks is no idle spinner.
const RECENT_TICK_COUNT: u64 = 64;

/// What follows from the end of a slice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum SliceKind {
    /// The tick waits for it, or the machine has version 4.
    Foreground,
    /// A later slice of a background run.
    Background,
    /// The first slice of a background run, whose count may be for other work. It ends the step.
    First,
    /// A short slice of a background run. It ends the step, and does not make its thread busy.
    Ramp,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ThreadSlices {
    /// Whether its runs have been short for long enough to be native.
    has_short_runs: bool,
    pub tick_history: TickHistory,
    pub wake_origin: Option<WakeOrigin>,
    pub trial: NativeTrial,
    /// The consecutive short runs, and the end of the first.
    short_run_count: u32,
    first_short_run_time: GuestTime,
    backoff_count: u32,
    length: SliceLength,
    kind: SliceKind,
    /// The rest of the current part of the slice, if one has begun, and the count of its later parts.
    pub remaining_count: Option<u64>,
    deferred_count: u32,
    /// The count of the whole slice.
    granted_count: u32,
    /// Whether the end of the slice has been probed for a spin. A probe that meets a syscall lets the thread run on.
    has_probed: bool,
    /// The count by which a syscall has exceeded the slice. A probe would then probably run on through the next one.
    excess_count: u64,
    pub probe_backoff: ProbeBackoff,
    pub polling_states: PollingStates,
    /// The slices since the last syscall or spin.
    pub slice_count: u64,
    /// The CPU time of the thread from which the hang timeout runs, and the ticks of the match until then.
    hang_start: (u64, u64),
    /// The ticks of the match when the thread last blocked.
    pub block_tick_count: u64,
}

impl ThreadSlices {
    pub fn new(has_short_runs: bool) -> Self {
        Self {
            has_short_runs,
            tick_history: TickHistory::default(),
            wake_origin: None,
            trial: NativeTrial::default(),
            short_run_count: 0,
            first_short_run_time: GuestTime(0),
            backoff_count: 0,
            length: SliceLength::default(),
            kind: SliceKind::Foreground,
            remaining_count: None,
            deferred_count: 0,
            granted_count: 0,
            has_probed: false,
            excess_count: 0,
            probe_backoff: ProbeBackoff::default(),
            polling_states: PollingStates::default(),
            slice_count: 0,
            hang_start: (0, 0),
            block_tick_count: 0,
        }
    }

    /// Translates the thread from its next run on, until its runs have been short again.
    pub fn restart_translation(&mut self) {
        (self.has_short_runs, self.short_run_count) = (false, 0);
    }

    /// Records that the thread has spun, or has run natively for long.
    pub fn record_long_run(&mut self) {
        self.backoff_count =
            (self.backoff_count + u32::from(self.has_short_runs)).min(MAX_BACKOFF_COUNT);
        self.trial.restart_observation();
        self.restart_translation();
    }

    /// Records that a slice of the thread has kept others waiting.
    pub fn record_delaying_slice(&mut self) {
        if !self.has_short_runs {
            self.restart_translation();
        } else if !self.trial.is_usual_tick() {
            self.record_long_run();
        }
    }

    /// Records that the thread takes part in a tick at `now`, which `is_sample` for its trial or not. If it `runs_jobs`
    /// too, each long native run defers the trial, however late the translated ticks are.
    pub fn record_tick(&mut self, now: GuestTime, is_sample: bool, runs_jobs: bool) {
        if self.has_short_runs || !is_sample {
            self.trial.skip_tick();
        } else {
            let exponent = 2 * self.backoff_count;
            let exponents = [exponent, if runs_jobs { exponent } else { 0 }];
            self.has_short_runs = self.trial.record_tick(now, exponents);
        }
    }

    /// Returns the part of its slice that the thread has used, in nominal nanoseconds.
    pub fn get_used_nanoseconds(&self) -> u64 {
        self.get_used_count() * SLICE_NANOSECONDS / u64::from(self.length.get_branch_count())
    }

    /// Returns the branches of its slice that the thread has used.
    fn get_used_count(&self) -> u64 {
        let Some(count) = self.remaining_count else { return 0 };
        u64::from(self.granted_count).saturating_sub(count + u64::from(self.deferred_count))
    }

    /// Returns the virtual cost of the slice.
    fn get_cost_nanoseconds(&self) -> u64 {
        match self.kind {
            SliceKind::Ramp => SLICE_COST_NANOSECONDS.min(self.granted_count.into()),
            _ => SLICE_COST_NANOSECONDS,
        }
    }

    /// Shortens the rest of the slice to that of a ramp.
    fn shorten_to_ramp(&mut self) {
        let used_count = self.get_used_count() as u32;
        if self.kind != SliceKind::Foreground
            && self.remaining_count.is_some()
            && let Some(count) = self.length.find_ramp_count(self.granted_count - used_count)
        {
            (self.remaining_count, self.deferred_count) = (Some(count.into()), 0);
            (self.kind, self.granted_count) = (SliceKind::Ramp, used_count + count);
        }
    }

    /// Translates the thread for the longest period, after a preemption that no other replica reproduces.
    pub fn record_timer_preemption(&mut self) {
        self.backoff_count = MAX_BACKOFF_COUNT;
        self.trial.record_timer_preemption();
        self.restart_translation();
    }

    /// Records that the thread blocks at `now`.
    pub fn record_block(&mut self, now: GuestTime) {
        self.length.record_block(self.get_used_count());
        (self.remaining_count, self.polling_states) = Default::default();
        if self.has_short_runs || self.trial.is_running() {
            return;
        }
        if self.short_run_count == 0 {
            self.first_short_run_time = now;
        }
        self.short_run_count = self.short_run_count.saturating_add(1);
        let min_period = MIN_SHORT_PERIOD_NANOSECONDS << (2 * self.backoff_count);
        self.has_short_runs = self.short_run_count >= MIN_SHORT_RUN_COUNT
            && now.0 - self.first_short_run_time.0 >= min_period;
    }
}

/// Returns the bytes that the syscall `number` with `result` has copied or freed.
fn count_bytes(number: u32, arguments: [u64; 6], result: u64) -> u64 {
    use syscalls::Sysno::{self, *};
    match Sysno::new(number as usize).filter(|_| result as i64 >= 0) {
        Some(
            read | readv | pread64 | preadv | preadv2 | recvfrom | recvmsg | write | writev
            | pwrite64 | pwritev | pwritev2 | sendto | sendmsg | sendfile | copy_file_range
            | splice | getdents64 | getrandom,
        ) => result,
        // These also stand for the page faults that have filled the range.
        Some(munmap | madvise) => arguments[1].min(MAX_FREED_BYTES),
        _ => 0,
    }
}

/// Returns the bytes in which the syscall `number` with `result` may have left pages that are not resident.
fn count_new_bytes(number: u32, arguments: [u64; 6], result: u64) -> u64 {
    match number.into() {
        _ if (result as i64) < 0 => 0,
        libc::SYS_mmap | libc::SYS_mprotect if arguments[2] != 0 => arguments[1],
        libc::SYS_madvise if arguments[2] as i32 == libc::MADV_DONTNEED => arguments[1],
        libc::SYS_mremap => arguments[2].saturating_sub(arguments[1]),
        _ => 0,
    }
}

impl Executor<'_> {
    pub fn has_time_slices(&self) -> bool {
        self.task.machine_version >= MachineVersion::Fourth
    }

    /// Returns whether the slices follow machine version 4, which has no priorities, and counts only branches.
    pub fn has_legacy_slices(&self) -> bool {
        self.task.machine_version < MachineVersion::Fifth
    }

    /// Begins a run of the current thread, and returns whether that is translated.
    #[inline]
    pub fn begin_run(&mut self) -> bool {
        let preemption = self.task.threads.take_preemption();
        if !self.has_time_slices() || self.is_thread_alone() {
            return false;
        }
        // Any thread of a process may spin on a lock that a preempted one holds.
        if !self.task.threads.has_preempted_sibling() && self.may_run_natively() {
            return false;
        }
        let threads = &self.task.threads;
        let slices = &threads.get_current().slices;
        if threads.ticks.is_tick_thread(&slices.tick_history) {
            self.translator.record_use();
        }
        if slices.remaining_count.is_none() {
            self.begin_slice(preemption);
        } else if slices.kind != SliceKind::Foreground && !self.profiler.is_measuring_slice() {
            self.profiler.begin_slice(Some(slices.get_used_count()));
        }
        true
    }

    /// Returns whether the current thread needs no slices, although other threads or timers exist.
    #[inline]
    fn may_run_natively(&self) -> bool {
        let threads = &self.task.threads;
        let slices = &threads.get_current().slices;
        if self.has_legacy_slices() {
            return slices.has_short_runs;
        }
        let runs_only_ticks = || {
            threads.ticks.is_tick_thread(&slices.tick_history)
                && (slices.trial.has_succeeded() || !self.runs_jobs_on_tick_threads())
        };
        slices.has_short_runs
            && !self.task.is_recorded
            && (!self.has_competing_thread() || runs_only_ticks())
    }

    /// Returns whether the selected process has a scheduler that preempts its tasks with `SIGURG`, as that of Go. It runs
    /// any of them on the thread of the tick.
    pub fn runs_jobs_on_tick_threads(&self) -> bool {
        self.task.process.signals.get_action(libc::SIGURG).has_handler()
    }

    /// Counts the syscall `number`, which has returned `result`, against the slice of the current thread. The count
    /// follows from what the guest sees, since the copies within the runtime may differ between hosts.
    #[inline]
    pub fn charge_syscall(&mut self, number: u32, arguments: [u64; 6], result: u64) {
        if self.has_legacy_slices() {
            return;
        }
        if count_new_bytes(number, arguments, result) >= LARGE_MAPPING_BYTES {
            self.restart_ramps();
        }
        let slices = &mut self.task.threads.get_current_mut().slices;
        let Some(remaining_count) = &mut slices.remaining_count else { return };
        let count = SYSCALL_BRANCH_COUNT
            + count_bytes(number, arguments, result) / SYSCALL_BYTES_PER_BRANCH;
        let excess = count.saturating_sub(*remaining_count);
        *remaining_count -= count - excess;
        slices.excess_count += excess.saturating_sub(slices.deferred_count.into());
        slices.deferred_count = u64::from(slices.deferred_count).saturating_sub(excess) as u32;
    }

    #[cold]
    fn restart_ramps(&mut self) {
        for thread in self.task.threads.iterate_threads_mut() {
            thread.slices.length.restart_ramp();
            thread.slices.shorten_to_ramp();
        }
        // The earlier branches of the current slice say nothing about the new pages.
        self.profiler.begin_slice(None);
    }

    /// Gives the current thread a new slice. Its jitter keeps slices from always ending under one lock.
    fn begin_slice(&mut self, preemption: Option<Preemption>) {
        let next_timer = self.next_timer.filter(|_| !self.has_legacy_slices());
        let is_background = !self.has_legacy_slices() && self.may_delay_tick();
        let (thread, random) = (self.task.threads.get_current_mut(), self.task.random.next_u32());
        let branch_count = thread.slices.length.get_branch_count();
        let mut count = branch_count - branch_count / 8 + random % (branch_count / 4);
        let is_continued = preemption == Some(Preemption::SliceEnd);
        if let Some(timer) = next_timer.filter(|_| is_continued) {
            let distance = timer.0.saturating_sub(self.task.clock.get_time().0);
            let nanoseconds = distance.clamp(MIN_SLICE_NANOSECONDS, SLICE_NANOSECONDS);
            count = (u64::from(count) * nanoseconds / SLICE_NANOSECONDS) as u32;
        }
        let slices = &mut thread.slices;
        (slices.kind, count) = match slices.length.find_ramp_count(count) {
            _ if !is_background => (SliceKind::Foreground, count),
            Some(ramp_count) => (SliceKind::Ramp, ramp_count - random % (ramp_count / 8)),
            None if is_continued => (SliceKind::Background, count),
            None => (SliceKind::First, count),
        };
        (slices.granted_count, slices.deferred_count) = (count, count);
        (slices.has_probed, slices.excess_count) = (false, 0);
        self.continue_slice();
        self.profiler.begin_slice((is_continued || is_background).then_some(0));
    }

    /// Handles a count of 0. Returns `None` if the current thread runs on, since only a part of its slice has ended.
    pub fn handle_exhausted_count(&mut self) -> Option<Stop> {
        let is_legacy = self.has_legacy_slices();
        let thread = self.task.threads.get_current_mut();
        let has_slice_ended = thread.slices.deferred_count == 0;
        if std::mem::replace(&mut thread.slices.has_probed, has_slice_ended) && !is_legacy {
            return Some(Stop::SliceEnd);
        }
        self.slice_count += u64::from(has_slice_ended);
        if thread.slices.polling_states.contains_state(&thread.context.registers) {
            return Some(Stop::Polling);
        }
        if thread.slices.excess_count > 0 {
            return Some(Stop::SliceEnd);
        }
        if has_slice_ended {
            return Some(self.probe_slice_end());
        }
        self.continue_slice();
        None
    }

    /// Gives the current thread the next part of its slice. One that has polled gets short parts of random length,
    /// after each of which it may be found polling again.
    fn continue_slice(&mut self) {
        let slices = &mut self.task.threads.get_current_mut().slices;
        let count = match slices.polling_states.is_empty() {
            true => slices.deferred_count,
            false => (self.task.random.next_u32() % MAX_POLLING_BRANCH_COUNT + 1)
                .min(slices.deferred_count),
        };
        slices.deferred_count -= count;
        slices.remaining_count = Some(count.into());
    }

    /// Switches away from the current thread, which has used up its slice.
    pub fn end_slice(&mut self) {
        let cost = self.task.threads.get_current().slices.get_cost_nanoseconds();
        self.task.clock.add_cost(cost);
        self.task.computation.allow_lead(cost);
        self.translator.record_use();
        let is_legacy = self.has_legacy_slices();
        let is_background = !is_legacy && self.is_background_thread();
        self.is_background &= is_background;
        let threads = &mut self.task.threads;
        let is_tick_thread = match is_legacy {
            true => threads.ticks.last_sender == Some(threads.get_current_id()),
            false => threads.ticks.is_tick_thread(&threads.get_current().slices.tick_history),
        };
        let is_lone_tick = is_tick_thread && threads.iterate_runnable_threads().nth(1).is_none();
        let thread = threads.get_current_mut();
        let (slices, id) = (&mut thread.slices, thread.id);
        slices.trial.record_slice();
        if !is_lone_tick || slices.has_short_runs {
            slices.record_delaying_slice();
        }
        let (kind, used_count) =
            (slices.kind, u64::from(slices.granted_count) + slices.excess_count);
        self.slice_update.branch_count = (self.profiler.end_slice(used_count))
            .and_then(|it| slices.length.calibrate_count(it, kind != SliceKind::Foreground))
            .map(|count| (id, count))
            .or(self.slice_update.branch_count);
        slices.length.record_used_slice();
        self.needs_calibration |= matches!(kind, SliceKind::First | SliceKind::Ramp);

        if is_background || self.has_hang_restarted() {
            let cpu_nanoseconds = self.task.clock.get_value(ClockKind::ThreadCpu(id));
            let threads = &mut self.task.threads;
            threads.get_current_mut().slices.hang_start = (cpu_nanoseconds, threads.ticks.count);
        }
        self.task.threads.get_current_mut().slices.slice_count += 1;
        if let Err(reason) = self.check_hang_timeout(self.count_hang_seconds(0)) {
            return self.abort_process(reason);
        }
        if !is_legacy && kind != SliceKind::Ramp {
            self.task.threads.record_used_slice(self.task.clock.get_time(), used_count);
        }
        self.task.threads.preempt_current(Preemption::SliceEnd);
    }

    /// Returns whether the slice of the current thread starts the hang timeout. A job that leaves the tick running is
    /// no hang, however long it takes.
    fn has_hang_restarted(&self) -> bool {
        let slices = &self.task.threads.get_current().slices;
        slices.slice_count == 0 || slices.hang_start.1 != self.task.threads.ticks.count
    }

    /// Returns the CPU time that counts towards the hang timeout of the current thread, after `extra_nanoseconds`.
    fn count_hang_seconds(&self, extra_nanoseconds: u64) -> u64 {
        let thread = self.task.threads.get_current();
        let cpu_nanoseconds = self.task.clock.get_value(ClockKind::ThreadCpu(thread.id));
        let nanoseconds = cpu_nanoseconds + extra_nanoseconds - thread.slices.hang_start.0;
        self.discount_translation(nanoseconds) / NANOSECONDS_PER_SECOND
    }

    /// Returns the least native time for which the `time` of translated code can stand.
    pub fn discount_translation(&self, time: u64) -> u64 {
        if self.has_legacy_slices() { time } else { time / MAX_TRANSLATION_SLOWDOWN }
    }

    /// Returns whether the current thread waits for its work by blocking, so that a spin of it is not idle.
    fn has_blocked_in_recent_ticks(&self) -> bool {
        let tick_count = self.task.threads.get_current().slices.block_tick_count;
        tick_count > 0 && self.task.threads.ticks.count - tick_count < RECENT_TICK_COUNT
    }

    /// Returns whether [`Self::end_slice`] would end the match as hung, although a timer or an input can wake a thread.
    pub fn is_hang_due_while_idle(&mut self) -> bool {
        !self.has_legacy_slices()
            && !self.has_hang_restarted()
            && self.check_hang_timeout(self.count_hang_seconds(SLICE_COST_NANOSECONDS)).is_err()
            && !self.is_background_thread()
            && !self.has_blocked_in_recent_ticks()
            && (self.next_timer.is_some() || self.has_external_wake_source())
    }

    /// Switches away from the current thread, which polls under a lock. The cost turns most of that into a sleep.
    pub fn end_polling_slice(&mut self) {
        let slices = &mut self.task.threads.get_current_mut().slices;
        slices.record_long_run();
        slices.slice_count = 0;
        self.task.clock.add_cost(SLICE_COST_NANOSECONDS);
        self.task.threads.preempt_current(Preemption::Polling);
    }

    /// Returns whether the step ends before the current thread runs, which `resumes_slice` or not.
    pub fn should_end_between_slices(
        &mut self,
        resumes_slice: bool,
        next_timer: Option<GuestTime>,
    ) -> bool {
        // An update does not wait for a slice.
        if self.has_update && resumes_slice {
            return true;
        }
        if self.slice_count == 0 {
            return false;
        }
        let now = self.task.clock.get_time();
        let min_distance = TIMER_DISTANCE_FACTOR * SLICE_NANOSECONDS * (self.slice_count + 1);
        self.slice_count >= MAX_STEP_SLICE_COUNT
            || self.needs_calibration
            || next_timer.is_some_and(|timer| timer.0.saturating_sub(now.0) < min_distance)
            || self.get_kernel().wakes_on_input()
    }

    /// Returns what the primary should log about the slices of this step, whose last segment has ended.
    pub fn finish_slices(&mut self) -> SliceUpdate {
        self.translator.finish_step();
        let (id, nanoseconds) = self.profiler.get_longest_run();
        if nanoseconds >= LONG_RUN_NANOSECONDS && self.has_time_slices() && !self.is_thread_alone()
        {
            let thread = self.task.threads.find_thread(id);
            let is_unusual = |slices: &ThreadSlices| {
                slices.has_short_runs && nanoseconds >= 2 * slices.trial.get_allowed_nanoseconds()
            };
            self.slice_update.long_running_thread =
                thread.is_some_and(|thread| is_unusual(&thread.slices)).then_some(id);
        }
        self.slice_update
    }

    pub fn apply_slice_update(&mut self, update: SliceUpdate) {
        let is_legacy = self.has_legacy_slices();
        let threads = &mut self.task.threads;
        if let Some((id, count)) = update.branch_count
            && let Some(thread) = threads.find_thread(id)
        {
            thread.slices.length.set_branch_count(count, is_legacy);
        }
        if let Some(thread) = update.long_running_thread.and_then(|id| threads.find_thread(id)) {
            thread.slices.record_long_run();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Blocks 30 times a second from `start_second` on, and returns the seconds until the thread is native.
    fn count_translated_seconds(slices: &mut ThreadSlices, start_second: u64) -> u64 {
        let has_short_runs_after = |&tick: &u64| {
            slices
                .record_block(GuestTime((30 * start_second + tick) * NANOSECONDS_PER_SECOND / 30));
            slices.has_short_runs
        };
        (0..).find(has_short_runs_after).unwrap() / 30
    }

    #[test]
    fn each_long_native_run_prolongs_the_translation() {
        let mut slices = ThreadSlices::new(false);
        for (index, expected_seconds) in [10, 40, 160, 640, 2_560, 2_560].into_iter().enumerate() {
            assert_eq!(
                count_translated_seconds(&mut slices, index as u64 * 3_000),
                expected_seconds
            );
            slices.record_long_run();
            slices.record_long_run();
        }
    }
}
