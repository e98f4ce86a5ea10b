//! Lets a thread get a lock whose owner is switched out only while it holds it, from machine version 3.
//!
//! In a handoff, a woken thread that appears to starve runs before its waker, which stays ahead of all other
//! threads. The waker may hold a spinlock, so it counts as preempted, and the woken thread runs translated.

use serde::{Deserialize, Serialize};
use understudy_kernel::ThreadId;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::time::GuestTime;

use crate::executor::Executor;
use crate::spin::legacy::HandoffProbes;
use crate::threads::Preemption;

/// A futex need not show that its lock was taken back. So a thread also appears to starve if it only waits again
/// after this many wake-ups, over this time at least. Each handoff without an effect doubles the count.
const MIN_IDLE_WAKE_COUNT: u64 = 16;
const MIN_IDLE_NANOSECONDS: u64 = 100_000_000;
const MAX_BACKOFF_EXPONENT: u32 = 8;
/// The count that suffices while such handoffs have an effect.
const STARVED_WAKE_COUNT: u64 = 2;
/// The bound on the mean interval of those wake-ups on machine version 3, where a needless handoff is costly.
const MAX_WAKE_INTERVAL_NANOSECONDS: u64 = 2_500_000;
/// The wake-ups that such a handoff covers: that of a condition variable, and that of its mutex.
const HANDOFF_WAKE_COUNT: u32 = 2;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WakeHistory {
    /// The value argument of the latest futex syscall of the thread.
    pub expected_value: u32,
    /// The futex whose value its waker moved back towards that before it was switched out.
    retaken_address: Option<u64>,
    /// The stack pointer of the wait that the thread repeats.
    wait_site: u64,
    /// The wake-ups from that wait since the thread last made progress, and the time of the first.
    idle_wake_count: u64,
    first_wake_time: GuestTime,
    /// The wake-ups that a handoff still covers, until its effect is known.
    remaining_handoff_count: Option<u32>,
    was_starved: bool,
    backoff_exponent: u32,
}

impl WakeHistory {
    /// Records the syscall `number`, which reads no clock. All but those of locks count as progress.
    pub fn record_syscall(&mut self, number: u32) {
        if !matches!(number.into(), libc::SYS_futex | libc::SYS_sched_yield) {
            (self.idle_wake_count, self.backoff_exponent) = (0, 0);
            self.was_starved |= self.remaining_handoff_count.take().is_some();
        }
    }

    /// Records that the thread blocks on a futex with `stack_pointer`.
    pub fn record_wait(&mut self, stack_pointer: u64) {
        match (self.remaining_handoff_count, stack_pointer == self.wait_site) {
            (Some(_), true) => {
                (self.remaining_handoff_count, self.was_starved) = (None, false);
                self.backoff_exponent = (self.backoff_exponent + 1).min(MAX_BACKOFF_EXPONENT);
            }
            (None, false) => (self.wait_site, self.idle_wake_count) = (stack_pointer, 0),
            _ => {}
        }
    }

    /// Counts a wake-up at `now`, and returns whether the thread needs a handoff for its lack of progress.
    fn count_wake(
        &mut self,
        now: GuestTime,
        next_attempt_time: &mut GuestTime,
        version: MachineVersion,
    ) -> bool {
        if let Some(count) = self.remaining_handoff_count {
            self.remaining_handoff_count = Some(count.saturating_sub(1));
            return count > 0;
        }
        let elapsed = now.0.saturating_sub(self.first_wake_time.0);
        let max_elapsed =
            self.idle_wake_count.max(MIN_IDLE_WAKE_COUNT) * MAX_WAKE_INTERVAL_NANOSECONDS;
        if self.idle_wake_count == 0 || (version == MachineVersion::Third && elapsed > max_elapsed)
        {
            (self.idle_wake_count, self.first_wake_time) = (1, now);
            return false;
        }
        self.idle_wake_count += 1;
        let is_starved = match self.was_starved {
            true => self.idle_wake_count >= STARVED_WAKE_COUNT,
            false => {
                self.idle_wake_count >= MIN_IDLE_WAKE_COUNT << self.backoff_exponent
                    && elapsed >= MIN_IDLE_NANOSECONDS
                    && now >= *next_attempt_time
            }
        };
        if is_starved && !self.was_starved {
            *next_attempt_time = GuestTime(now.0.saturating_add(MIN_IDLE_NANOSECONDS));
        }
        if is_starved {
            (self.idle_wake_count, self.remaining_handoff_count) =
                (0, Some(HANDOFF_WAKE_COUNT - 1));
        }
        is_starved
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Wake {
    waker: ThreadId,
    thread: ThreadId,
    address: u64,
    /// The distance of the futex from the expected value.
    distance: u32,
    is_handoff: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Handoffs {
    /// The wake-ups of threads that have not run since: at most one for each thread.
    wakes: Vec<Wake>,
    /// The earliest time of a handoff to any thread that only appears to starve, which bounds their cost.
    next_attempt_time: GuestTime,
    /// The threads at the front of the run queue that run before their waker, the current one last, with their
    /// remaining probes on machine version 3.
    pub recipients: Vec<(ThreadId, u32)>,
    pub probes: HandoffProbes,
}

impl Executor<'_> {
    /// Records that the current thread has woken the thread `id` from the futex at `address`.
    pub fn record_futex_wake(&mut self, id: ThreadId, address: u64) {
        if self.task.machine_version < MachineVersion::Third {
            return;
        }
        let threads = &mut self.task.threads;
        let mut next_attempt_time = threads.handoffs.next_attempt_time;
        let Some(history) = threads.find_thread(id).map(|it| &mut it.wake_history) else { return };
        let was_retaken = history.retaken_address.take() == Some(address);
        let is_handoff = history.count_wake(
            self.task.clock.get_time(),
            &mut next_attempt_time,
            self.task.machine_version,
        ) || was_retaken;
        if let Ok(value) = self.memory.read_value::<u32>(address) {
            let distance = value.abs_diff(history.expected_value);
            let waker = threads.get_current_id();
            threads.handoffs.wakes.push(Wake { waker, thread: id, address, distance, is_handoff });
        }
        threads.handoffs.next_attempt_time = next_attempt_time;
    }

    /// Begins the handoffs of the last syscall, and evaluates the wake-ups once their waker is switched out.
    pub fn apply_handoffs(&mut self) {
        let threads = &mut self.task.threads;
        let current_id = threads.get_current_id();
        while threads.handoffs.recipients.pop_if(|(id, _)| *id != current_id).is_some() {}
        while let Some(index) = threads.handoffs.wakes.iter().rposition(|wake| wake.is_handoff) {
            let id = threads.handoffs.wakes.remove(index).thread;
            if self.task.machine_version >= MachineVersion::Fourth {
                threads.mark_preempted(Preemption::Handoff);
            }
            threads.move_to_front(id);
            threads.handoffs.recipients.push((id, HandoffProbes::PROBE_COUNT));
        }
        if !threads.handoffs.recipients.is_empty()
            || threads.handoffs.wakes.first().is_some_and(|wake| wake.waker == current_id)
        {
            return;
        }
        while let Some(wake) = threads.handoffs.wakes.pop() {
            if let Some(thread) = threads.find_thread(wake.thread)
                && let Ok(value) = self.memory.read_value::<u32>(wake.address)
                && value.abs_diff(thread.wake_history.expected_value) < wake.distance
            {
                thread.wake_history.retaken_address = Some(wake.address);
            }
        }
    }
}
