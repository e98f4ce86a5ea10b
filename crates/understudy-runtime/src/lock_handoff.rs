//! Lets a thread get a lock whose owner is switched out only while it holds it, from machine version 3.
//!
//! A waker may hold a spinlock that the woken thread needs, so it yields only after evidence of starvation.

use serde::{Deserialize, Serialize};
use understudy_kernel::ThreadId;
use understudy_protocol::log::MachineVersion;

use crate::executor::Executor;

/// The futex of a condition variable does not show that a lock was taken back. So of this many wake-ups of a
/// thread, with no update of the program and no other syscall of that thread, those with the following
/// indexes are speculative handoffs. Such a lock needs several in a row.
const SPECULATION_PERIOD: u8 = 64;
const SPECULATION_INDEXES: std::ops::Range<u8> = 32..36;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WakeHistory {
    /// The value argument of the latest futex syscall of the thread.
    pub expected_value: u32,
    /// The futex whose value its waker moved back towards that before it was switched out.
    retaken_address: Option<u64>,
    /// The wake-ups since its latest other syscall, and since `update_count` changed, modulo 256.
    pub wake_count: u8,
    update_count: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Handoffs {
    /// The updates that the program has produced.
    pub update_count: u64,
    /// The thread that was woken last, its futex, and the distance of that from the expected value.
    last_wake: Option<(ThreadId, u64, u32)>,
    /// A waker that has not run since its speculative handoff.
    speculating_thread: Option<ThreadId>,
    has_speculation_failed: bool,
}

impl Executor<'_> {
    /// Records that the current thread has woken the thread `id` from the futex at `address`.
    pub fn record_futex_wake(&mut self, id: ThreadId, address: u64) {
        if self.task.machine_version < MachineVersion::Third {
            return;
        }
        let threads = &mut self.task.threads;
        let update_count = threads.handoffs.update_count;
        let Some(history) = threads.find_thread(id).map(|it| &mut it.wake_history) else { return };
        if std::mem::replace(&mut history.update_count, update_count) != update_count {
            history.wake_count = 0;
        }
        history.wake_count = history.wake_count.wrapping_add(1);
        let may_starve = SPECULATION_INDEXES.contains(&(history.wake_count % SPECULATION_PERIOD));
        let was_retaken = history.retaken_address.take() == Some(address);
        let value = self.memory.read_value::<u32>(address).ok();
        threads.handoffs.last_wake =
            value.map(|value| (id, address, value.abs_diff(history.expected_value)));
        if was_retaken {
            threads.end_slice();
        } else if may_starve && !threads.handoffs.has_speculation_failed {
            threads.handoffs.speculating_thread = Some(self.task.clock.get_running_thread());
            threads.end_slice();
        }
    }

    /// Evaluates the latest wake-up before the current thread runs, if another thread ran last.
    pub fn evaluate_last_wake(&mut self) {
        let threads = &mut self.task.threads;
        let current_id = threads.get_current_id();
        threads.handoffs.speculating_thread.take_if(|id| *id == current_id);
        if current_id != self.task.clock.get_running_thread()
            && let Some((id, address, distance)) = threads.handoffs.last_wake.take()
            && let Some(thread) = threads.find_thread(id)
            && let Ok(value) = self.memory.read_value::<u32>(address)
            && value.abs_diff(thread.wake_history.expected_value) < distance
        {
            thread.wake_history.retaken_address = Some(address);
        }
    }

    /// Records that the current thread may wait for a lock without a futex. A spin that has stopped at a guess
    /// then stops at the opposite one, and a speculative handoff that has led here is the last.
    pub fn record_lock_contention(&mut self) {
        let threads = &mut self.task.threads;
        threads.handoffs.has_speculation_failed |= threads.handoffs.speculating_thread.is_some();
        for thread in threads.iterate_threads_mut() {
            if let Some(cycle) = thread.last_cycle.as_mut().filter(|it| it.lock_usage.is_ambiguous)
                && thread.spin_length.take().is_some()
            {
                cycle.lock_usage.is_free_at_highest ^= true;
            }
        }
    }
}
