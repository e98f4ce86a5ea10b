//! Guest threads and their scheduler.
//!
//! Threads take turns on one host thread, in first-in, first-out order unless some use up their time slices.
//! Every switch happens at a point that all replicas reach, so a data race has the same outcome on each.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_kernel::identity::PROCESS_ID;
use understudy_kernel::{IdTable, ProcessId, ThreadId};
use understudy_protocol::prefetch::PrefetchList;
use understudy_protocol::time::GuestTime;
use zerocopy::IntoBytes;

use crate::busy_wait::BusyWait;
use crate::clock::Deadline;
use crate::computation::{LoopSites, ReadHistory};
use crate::cpu::Context;
use crate::lock_handoff::{Handoffs, WakeHistory};
use crate::signals::ThreadSignals;
use crate::slice_length::{MAX_BRANCH_COUNT, SLICE_NANOSECONDS};
use crate::slices::ThreadSlices;
use crate::spin::Cycle;
use crate::spin::legacy::TrialSchedule;
use crate::tick_threads::{Ticks, WakeOrigin};

/// The bound on live threads. Beyond it `clone` returns `EAGAIN`.
pub const MAX_THREAD_COUNT: usize = 4_096;

/// Thread ids wrap here, as with the largest `kernel.pid_max`.
const THREAD_ID_END: ThreadId = 1 << 22;

/// The syscalls after which a thread that does not block lets the others run.
const SLICE_SYSCALL_COUNT: u32 = 1_024;

/// The runs of other threads after which a thread that has used up its slice gets the next one.
const MAX_OVERTAKE_COUNT: u32 = 64;

/// Each slice that a thread uses up makes it busy for this much longer, up to [`MAX_BUSY_NANOSECONDS`] from now.
/// So one that has slept has priority over a long job for about 8 slices.
const BUSY_NANOSECONDS_PER_SLICE: u64 = 10_000_000;
const MAX_BUSY_NANOSECONDS: u64 = 64_000_000;
/// A tick thread keeps its priority over all others while it is busy for at most this time.
const MAX_TICK_BUSY_NANOSECONDS: u64 = 2 * BUSY_NANOSECONDS_PER_SLICE;

/// Among many busy threads, a **turn** lasts until the thread has run this many branches, so that the short slices of
/// cold code cost it no turns. It has at most one slice for each so many runnable threads.
const TURN_BRANCH_COUNT: u64 = MAX_BRANCH_COUNT as u64 * 3 / 4;
const THREAD_COUNT_PER_TURN_SLICE: usize = 8;

/// Why a runnable thread was switched out although it may hold a spinlock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Preemption {
    SliceEnd,
    /// It polls under a lock, and has had a short slice.
    Polling,
    /// A thread that it has woken runs first, or a woken tick thread does.
    Handoff,
}

/// What an unfinished syscall waits for. Until it finishes, `rax` still holds its number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitKind {
    /// A descriptor. The syscall is repeated after each wake-up.
    Descriptor,
    /// A file result or a clock sample. The syscall is repeated in the next step, and no signal
    /// interrupts it.
    NextRecord,
    /// The clock sample for `rdtsc` or `rdtscp`. The thread is not in a syscall.
    CounterSample,
    /// A futex wake-up.
    Futex,
    /// The ownership of a priority-inheritance futex.
    FutexLock,
    /// The deadline, or a signal handler. The time left goes to `remaining_address`, if not null.
    /// The sleep also lasts until the wall clock, which may be slewed, has reached `min_wall_time`.
    Sleep { remaining_address: u64, min_wall_time: u64 },
    /// One of the signals in `mask`, which goes to `information_address`, if not null.
    Signal { mask: u64, information_address: u64 },
    /// A change of the state of a child. The syscall is repeated after each wake-up.
    Child,
    /// The `execve` or the exit of the child of a `vfork`. No signal handler interrupts it.
    Vfork,
    /// The end of the pause after a preemption. The thread is not in a syscall.
    Preemption,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub kind: WaitKind,
    pub deadline: Option<Deadline>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Thread {
    pub id: ThreadId,
    pub process_id: ProcessId,
    pub context: Context,
    /// The unfinished wait. A woken thread keeps it until it runs and finds out why it woke.
    pub wait: Option<Wait>,
    pub signals: ThreadSignals,
    pub busy_wait: BusyWait,
    pub read_history: ReadHistory,
    pub loop_sites: LoopSites,
    /// The number of instructions in the memory spin at which the thread stopped.
    pub spin_length: Option<usize>,
    /// The latest memory spin, which the thread may have left.
    pub last_cycle: Option<Cycle>,
    pub trial_schedule: TrialSchedule,
    /// The preemptions since the last syscall.
    pub preemption_count: u32,
    pub slices: ThreadSlices,
    preemption: Option<Preemption>,
    pub clear_child_tid: u64,
    pub robust_list: u64,
    pub name: [u8; 16],
    /// It can be read back, and has no effect.
    pub nice_value: i32,
    pub wake_history: WakeHistory,
    is_runnable: bool,
    /// Whether it has not yielded since it was woken.
    is_woken: bool,
    /// The more slices it has recently used up, the later this is.
    busy_until: GuestTime,
    /// The branches and the slices of its unfinished turn.
    turn_counts: (u64, usize),
    /// The key of the thread in `Scheduler::wake_times`.
    wake_time: Option<GuestTime>,
}

impl Thread {
    pub fn is_woken(&self) -> bool {
        self.is_woken
    }

    /// Adds all but the AVX-512 registers, which the `cpuid` table hides.
    pub fn list_working_set(&self, list: &mut PrefetchList) {
        let start = std::ptr::from_ref(self).addr();
        let unused = self.context.extended_state.get_avx512_addresses();
        list.add_range(start, unused.start - start);
        list.add_range(unused.end, start + size_of::<Self>() - unused.end);
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Scheduler {
    threads: IdTable<ThreadId, Box<Thread>>,
    /// The runnable threads, each once. The first is the current thread.
    run_queue: VecDeque<ThreadId>,
    /// The blocked threads with a wake time, latest first.
    wake_times: Vec<(GuestTime, ThreadId)>,
    last_id: ThreadId,
    slice_syscall_count: u32,
    /// The threads that were found spinning since anything else happened.
    spinning_count: usize,
    has_found_spin: bool,
    pub handoffs: Handoffs,
    pub ticks: Ticks,
    /// The origin of the thread that has run last in this step, which the threads that it wakes inherit.
    pub running_origin: Option<WakeOrigin>,
    /// The threads with a [`Preemption`].
    preempted_count: usize,
    overtake_count: u32,
    /// What threads have used of the slices within which they have blocked, since the latest slice end.
    overtaking_nanoseconds: u64,
    /// The latest [`Thread::busy_until`].
    busy_until: GuestTime,
    /// A hash of the registers at the end of every slice, so that equal snapshots imply equal slices.
    slice_end_hash: u64,
}

impl Scheduler {
    /// Forgets the history of a program that has no thread left.
    pub fn reset_if_empty(&mut self) {
        if self.get_thread_count() == 0 {
            *self = Self { last_id: self.last_id.max(PROCESS_ID), ..Self::default() };
        }
    }

    /// Returns the next id that no thread has, and for which `is_reserved` is false.
    pub fn allocate_id(&mut self, is_reserved: impl Fn(ThreadId) -> bool) -> ThreadId {
        loop {
            self.last_id = ((self.last_id + 1) % THREAD_ID_END).max(PROCESS_ID + 1);
            if self.threads.get(self.last_id).is_none() && !is_reserved(self.last_id) {
                return self.last_id;
            }
        }
    }

    /// Adds a runnable thread after the others.
    pub fn insert_thread(
        &mut self,
        (process_id, id): (ProcessId, ThreadId),
        context: Context,
        signals: ThreadSignals,
        name: [u8; 16],
    ) -> &mut Thread {
        let is_first = self.get_thread_count() == 0;
        self.run_queue.push_back(id);
        self.threads.get_or_insert_with(id, || {
            Box::new(Thread {
                id,
                process_id,
                context,
                wait: None,
                signals,
                busy_wait: BusyWait::default(),
                read_history: ReadHistory::default(),
                loop_sites: LoopSites::default(),
                spin_length: None,
                last_cycle: None,
                trial_schedule: TrialSchedule::default(),
                preemption_count: 0,
                slices: ThreadSlices::new(is_first),
                preemption: None,
                clear_child_tid: 0,
                robust_list: 0,
                name,
                nice_value: 0,
                wake_history: WakeHistory::default(),
                is_runnable: true,
                is_woken: false,
                busy_until: GuestTime(0),
                turn_counts: (0, 0),
                wake_time: None,
            })
        })
    }

    /// Removes the thread `id`, whether it runs, is runnable or waits.
    pub fn remove_thread(&mut self, id: ThreadId) {
        let Some(thread) = self.threads.remove(id) else { return };
        if let Some(time) = thread.wake_time {
            self.wake_times.remove(self.find_wake_time_index((time, id)));
        }
        if let Some(index) = self.run_queue.iter().position(|&other| other == id) {
            self.run_queue.remove(index);
        }
        self.preempted_count -= usize::from(thread.preemption.is_some());
        self.record_progress();
    }

    pub fn get_thread_count(&self) -> usize {
        self.threads.get_ids().len()
    }

    pub fn iterate_threads(&self) -> impl Iterator<Item = &Thread> {
        self.threads.get_values().iter().map(Box::as_ref)
    }

    pub fn iterate_process_threads(&self, id: ProcessId) -> impl Iterator<Item = &Thread> {
        self.iterate_threads().filter(move |thread| thread.process_id == id)
    }

    pub fn iterate_threads_mut(&mut self) -> impl Iterator<Item = &mut Thread> {
        self.threads.get_values_mut().iter_mut().map(Box::as_mut)
    }

    pub fn iterate_runnable_threads(&self) -> impl Iterator<Item = &Thread> {
        self.run_queue.iter().filter_map(|&id| self.threads.get(id).map(Box::as_ref))
    }

    /// Returns whether any thread has ever spun on memory.
    pub fn has_found_spin(&self) -> bool {
        self.has_found_spin
    }

    pub fn find_thread(&mut self, id: ThreadId) -> Option<&mut Thread> {
        self.threads.get_mut(id).map(Box::as_mut)
    }

    pub fn get_current_id(&self) -> ThreadId {
        *self.run_queue.front().expect("a thread is running")
    }

    pub fn get_current(&self) -> &Thread {
        self.threads.get(self.get_current_id()).expect("the run queue holds live threads")
    }

    pub fn get_current_mut(&mut self) -> &mut Thread {
        self.find_thread(self.get_current_id()).expect("the run queue holds live threads")
    }

    /// Returns whether running the current thread could change anything.
    pub fn can_progress(&self) -> bool {
        self.spinning_count < self.run_queue.len()
    }

    /// Returns whether a thread is runnable, even if it only spins.
    pub fn has_runnable_thread(&self) -> bool {
        !self.run_queue.is_empty()
    }

    /// Adapts the busy-wait costs of the threads that the last step left runnable.
    pub fn adapt_busy_waits(&mut self, is_late: bool) {
        for &id in &self.run_queue {
            if let Some(thread) = self.threads.get_mut(id) {
                thread.busy_wait.adapt_scale(is_late);
            }
        }
    }

    /// Records a change that a spinning thread may be waiting for.
    pub fn record_progress(&mut self) {
        self.spinning_count = 0;
    }

    /// Switches away from the current thread, which spins on memory.
    pub fn yield_spinning(&mut self) {
        self.spinning_count += 1;
        self.has_found_spin = true;
        self.yield_current();
    }

    /// Moves the current thread behind the other runnable threads.
    pub fn yield_current(&mut self) {
        self.get_current_mut().is_woken = false;
        self.slice_syscall_count = 0;
        self.run_queue.rotate_left(1);
    }

    pub fn has_preempted_thread(&self) -> bool {
        self.preempted_count > 0
    }

    /// Returns whether a thread in the process of the current one is preempted.
    pub fn has_preempted_sibling(&self) -> bool {
        self.has_preempted_thread() && {
            let process_id = self.get_current().process_id;
            (self.iterate_runnable_threads())
                .any(|thread| thread.process_id == process_id && thread.preemption.is_some())
        }
    }

    /// Marks the current thread as switched out for `preemption`, until it runs again.
    pub fn mark_preempted(&mut self, preemption: Preemption) {
        let previous = self.get_current_mut().preemption.replace(preemption);
        self.preempted_count += usize::from(previous.is_none());
    }

    /// Switches away from the current thread, whose slice is over.
    pub fn preempt_current(&mut self, preemption: Preemption) {
        self.mark_preempted(preemption);
        let thread = self.get_current_mut();
        let registers = thread.context.registers;
        thread.slices.remaining_count = None;
        let keeps_core = preemption == Preemption::SliceEnd && thread.slices.trial.is_running();
        self.slice_end_hash =
            XxHash3_64::oneshot_with_seed(self.slice_end_hash, registers.as_bytes());
        (self.overtake_count, self.overtaking_nanoseconds) = (0, 0);
        self.record_progress();
        if !keeps_core {
            self.yield_current();
        }
    }

    /// Records that a thread blocks after `nanoseconds` of its slice. Woken threads together overtake a preempted one
    /// by about a slice.
    pub fn record_partial_slice(&mut self, nanoseconds: u64) {
        self.overtaking_nanoseconds = self.overtaking_nanoseconds.saturating_add(nanoseconds);
    }

    /// Removes the mark of the current thread, which is about to run.
    #[inline]
    pub fn take_preemption(&mut self) -> Option<Preemption> {
        let preemption =
            self.has_preempted_thread().then(|| self.get_current_mut().preemption.take());
        preemption.flatten().inspect(|_| self.preempted_count -= 1)
    }

    /// Records that the current thread has used up a slice of `branch_count` at `now`. Within a turn it becomes no
    /// busier, and so is selected again.
    pub fn record_used_slice(&mut self, now: GuestTime, branch_count: u64) {
        let (turn_branch_count, turn_slice_count) = self.get_current().turn_counts;
        let counts = (turn_branch_count + branch_count, turn_slice_count + 1);
        let continues_turn = counts.0 < TURN_BRANCH_COUNT
            && counts.1 < self.run_queue.len() / THREAD_COUNT_PER_TURN_SLICE
            && !self.iterate_runnable_threads().any(|thread| self.is_tick_thread(thread));
        let thread = self.get_current_mut();
        thread.turn_counts = if continues_turn { counts } else { (0, 0) };
        if continues_turn {
            return;
        }
        let nanoseconds = thread.busy_until.0.saturating_sub(now.0) + BUSY_NANOSECONDS_PER_SLICE;
        let busy_until = GuestTime(now.0.saturating_add(nanoseconds.min(MAX_BUSY_NANOSECONDS)));
        thread.busy_until = busy_until;
        self.busy_until = self.busy_until.max(busy_until);
    }

    /// Selects the thread that runs at `now`, after the thread `previous_id`. Returns whether that may run for a
    /// whole slice, for which an update should not wait.
    #[inline]
    pub fn select_thread(&mut self, now: GuestTime, previous_id: ThreadId) -> bool {
        if now >= self.busy_until {
            return self.overtake_used_slice();
        }
        let current = self.get_current();
        if current.preemption == Some(Preemption::SliceEnd) && current.slices.trial.is_running() {
            return true;
        }
        if self.prefer_tick_thread(now, previous_id) {
            return self.get_current().preemption == Some(Preemption::SliceEnd);
        }
        self.overtake_used_slice()
            || (self.get_current_id() != previous_id && !self.is_tick_thread(self.get_current()))
    }

    fn is_tick_thread(&self, thread: &Thread) -> bool {
        self.ticks.is_tick_thread(&thread.slices.tick_history)
    }

    /// Lets a tick thread that has been woken, or has used up only a few slices, run before the current thread, which
    /// may be within its slice. Returns whether the current thread is such a tick thread afterwards.
    fn prefer_tick_thread(&mut self, now: GuestTime, previous_id: ThreadId) -> bool {
        let is_preferred = |thread: &&Thread| {
            let has_priority = match thread.preemption {
                None => thread.is_woken,
                Some(Preemption::SliceEnd) => {
                    thread.busy_until.0.saturating_sub(now.0) <= MAX_TICK_BUSY_NANOSECONDS
                }
                Some(Preemption::Polling | Preemption::Handoff) => false,
            };
            has_priority && self.is_tick_thread(thread)
        };
        let current = self.get_current();
        if self.is_tick_thread(current) {
            return is_preferred(&current);
        }
        let awaits_record = (current.wait).is_some_and(|wait| {
            matches!(wait.kind, WaitKind::NextRecord | WaitKind::CounterSample)
        });
        if awaits_record || self.overtake_count >= MAX_OVERTAKE_COUNT {
            return false;
        }
        let Some(id) = self.iterate_runnable_threads().find(is_preferred).map(|it| it.id) else {
            return false;
        };
        if current.id == previous_id && current.preemption.is_none() {
            self.mark_preempted(Preemption::Handoff);
        }
        self.overtake_count += 1;
        self.move_to_front(id);
        true
    }

    /// Lets a thread that has been woken run before those that have used up a slice, and the least busy of those
    /// before the others. Returns whether the current thread is one of them.
    #[inline]
    fn overtake_used_slice(&mut self) -> bool {
        let has_used_slice = |thread: &Thread| thread.preemption == Some(Preemption::SliceEnd);
        if !self.has_preempted_thread() || !has_used_slice(self.get_current()) {
            return false;
        }
        // An exchange keeps the turns of the threads that have yielded.
        let candidates =
            self.iterate_runnable_threads().enumerate().filter(|it| has_used_slice(it.1));
        let index = candidates.min_by_key(|(_, thread)| thread.busy_until).map_or(0, |it| it.0);
        self.run_queue.swap(0, index);

        let woken_thread = self.iterate_runnable_threads().find(|thread| thread.is_woken);
        let woken_id = woken_thread.map(|thread| thread.id);
        if self.run_queue.len() > 1 {
            self.get_current_mut().slices.record_delaying_slice();
        }
        let woken_id = woken_id.filter(|_| {
            self.overtake_count < MAX_OVERTAKE_COUNT
                && self.overtaking_nanoseconds < SLICE_NANOSECONDS
        });
        if let Some(id) = woken_id {
            self.overtake_count += 1;
            self.move_to_front(id);
        }
        woken_id.is_none()
    }

    /// Makes the thread `id` the current thread, if it is runnable. The others keep their order.
    pub fn move_to_front(&mut self, id: ThreadId) {
        if let Some(index) = self.run_queue.iter().position(|&other| other == id) {
            self.run_queue.remove(index);
            self.run_queue.push_front(id);
        }
    }

    /// Counts a completed syscall against the slice of the current thread.
    pub fn consume_slice(&mut self) {
        self.slice_syscall_count += 1;
        if self.slice_syscall_count >= SLICE_SYSCALL_COUNT {
            self.yield_current();
        }
    }

    /// Makes the current thread finish a wait of `kind` when it next runs. It stays runnable.
    pub fn defer_current(&mut self, kind: WaitKind) {
        self.get_current_mut().wait = Some(Wait { kind, deadline: None });
    }

    /// Suspends the current thread until it is woken, at `wake_time` at the latest.
    pub fn block_current(&mut self, wake_time: Option<GuestTime>) {
        let thread = self.get_current_mut();
        (thread.is_runnable, thread.wake_time) = (false, wake_time);
        let id = thread.id;
        if let Some(time) = wake_time {
            self.wake_times.insert(self.find_wake_time_index((time, id)), (time, id));
        }
        self.run_queue.pop_front();
        self.slice_syscall_count = 0;
    }

    /// Makes the thread `id` runnable, if it exists.
    pub fn wake_thread(&mut self, id: ThreadId) {
        self.record_progress();
        let Some(thread) = self.threads.get_mut(id).filter(|thread| !thread.is_runnable) else {
            return;
        };
        (thread.is_runnable, thread.is_woken) = (true, true);
        let origin = &mut thread.slices.wake_origin;
        *origin = WakeOrigin::inherit_origin(*origin, self.running_origin);
        if let Some(time) = thread.wake_time.take() {
            self.wake_times.remove(self.find_wake_time_index((time, id)));
        }
        self.run_queue.push_back(id);
    }

    /// Finishes the syscall of the waiting thread `id` with `result`.
    pub fn complete_wait(&mut self, id: ThreadId, result: u64) {
        if let Some(thread) = self.find_thread(id) {
            thread.wait = None;
            thread.context.registers.rax = result;
            self.wake_thread(id);
        }
    }

    fn find_wake_time_index(&self, entry: (GuestTime, ThreadId)) -> usize {
        self.wake_times.partition_point(|other| *other > entry)
    }

    pub fn list_working_set(&self, list: &mut PrefetchList) {
        self.threads.list_working_set(list);
        list.add_slice(self.run_queue.as_slices().0);
        list.add_slice(&self.wake_times);
    }

    pub fn get_next_wake_time(&self) -> Option<GuestTime> {
        self.wake_times.last().map(|(time, _)| *time)
    }

    /// Wakes the threads whose wake time is at or before `now`.
    pub fn wake_due_threads(&mut self, now: GuestTime) {
        while let Some(&(time, id)) = self.wake_times.last()
            && time <= now
        {
            self.wake_thread(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tick_threads::TickHistory;

    const TICK: ThreadId = 1;
    const JOB: ThreadId = 2;
    const WORKERS: [ThreadId; 2] = [3, 4];
    /// Its slices have a sixteenth of the branches.
    const COLD_JOB: ThreadId = 5;

    /// A scheduler with a clock, on which a slice takes 2 ms.
    struct Fixture {
        scheduler: Scheduler,
        now: GuestTime,
        previous_id: ThreadId,
    }

    impl Fixture {
        /// Returns threads of which only [`JOB`] is runnable, and has computed for long.
        fn start_job() -> Self {
            let mut scheduler = Scheduler::default();
            for id in [TICK, WORKERS[0], WORKERS[1], JOB] {
                let (context, signals) = (Context::new(0, 0), ThreadSignals::default());
                let thread = scheduler.insert_thread((TICK, id), context, signals, [0; 16]);
                if id == TICK {
                    thread.slices.tick_history = TickHistory::FULL;
                }
                if id != JOB {
                    scheduler.block_current(None);
                }
            }
            let mut fixture = Self { scheduler, now: GuestTime(0), previous_id: JOB };
            assert_eq!(fixture.run_slices(20), [JOB; 20]);
            fixture
        }

        /// Starts a run. Returns its thread, and the result of [`Scheduler::select_thread`].
        fn start_run(&mut self) -> (ThreadId, bool) {
            let may_run_long = self.scheduler.select_thread(self.now, self.previous_id);
            self.scheduler.take_preemption();
            self.previous_id = self.scheduler.get_current_id();
            (self.previous_id, may_run_long)
        }

        /// Returns the threads of the next `slice_count` runs, each of which uses up its slice.
        fn run_slices(&mut self, slice_count: usize) -> Vec<ThreadId> {
            let run_slice = |_| {
                let (id, _) = self.start_run();
                self.now.0 += 2_000_000;
                let divisor = if id == COLD_JOB { 16 } else { 1 };
                self.scheduler.record_used_slice(self.now, u64::from(MAX_BRANCH_COUNT) / divisor);
                self.scheduler.preempt_current(Preemption::SliceEnd);
                id
            };
            (0..slice_count).map(run_slice).collect()
        }
    }

    #[test]
    fn a_woken_tick_thread_runs_before_workers_that_were_woken_earlier() {
        let mut fixture = Fixture::start_job();
        [WORKERS[0], WORKERS[1], TICK].into_iter().for_each(|id| fixture.scheduler.wake_thread(id));
        assert_eq!(fixture.start_run(), (TICK, false));
        fixture.scheduler.block_current(None);
        assert_eq!(fixture.start_run(), (WORKERS[0], true), "the update must not wait for it");
    }

    #[test]
    fn a_woken_tick_thread_preempts_a_job_at_a_syscall() {
        let mut fixture = Fixture::start_job();
        assert_eq!(fixture.start_run().0, JOB);
        fixture.scheduler.wake_thread(TICK);
        assert_eq!(fixture.start_run().0, TICK);
        assert!(fixture.scheduler.has_preempted_sibling(), "the job may hold a spinlock");
    }

    #[test]
    fn a_tick_thread_does_not_undo_its_handoff() {
        let mut fixture = Fixture::start_job();
        fixture.scheduler.wake_thread(TICK);
        assert_eq!(fixture.start_run().0, TICK);
        fixture.scheduler.wake_thread(WORKERS[0]);
        fixture.scheduler.mark_preempted(Preemption::Handoff);
        fixture.scheduler.move_to_front(WORKERS[0]);
        assert_eq!(fixture.start_run().0, WORKERS[0]);
    }

    #[test]
    fn threads_that_wake_each_other_overtake_a_preempted_one_by_a_slice() {
        let mut fixture = Fixture::start_job();
        fixture.scheduler.wake_thread(WORKERS[0]);
        for index in 0..4 {
            assert_eq!(fixture.start_run().0, WORKERS[index % 2]);
            fixture.scheduler.wake_thread(WORKERS[(index + 1) % 2]);
            fixture.scheduler.record_partial_slice(SLICE_NANOSECONDS / 4);
            fixture.scheduler.block_current(None);
        }
        assert_eq!(fixture.start_run().0, JOB);
    }

    #[test]
    fn short_slices_cost_no_turns_among_many_threads() {
        for (job_count, expected_slice_count) in [(8, 1), (200, 12)] {
            let mut fixture = Fixture::start_job();
            for id in COLD_JOB..COLD_JOB + job_count {
                let (context, signals) = (Context::new(0, 0), ThreadSignals::default());
                fixture.scheduler.insert_thread((TICK, id), context, signals, [0; 16]);
            }
            fixture.run_slices(2_000);
            let ids = fixture.run_slices(10 * (job_count as usize + expected_slice_count));
            let count_slices = |id| ids.iter().filter(|&&other| other == id).count();
            assert_eq!([JOB, COLD_JOB].map(count_slices), [10, 10 * expected_slice_count]);
        }
    }

    #[test]
    fn a_thread_that_has_slept_runs_a_few_slices_and_then_shares_the_core() {
        for id in [TICK, WORKERS[0]] {
            let mut fixture = Fixture::start_job();
            fixture.scheduler.wake_thread(id);
            let ids = fixture.run_slices(30);
            assert_eq!(ids[..6], [id; 6]);
            assert!(ids[10..].windows(2).all(|pair| pair[0] != pair[1]), "{ids:?}");
        }
    }
}
