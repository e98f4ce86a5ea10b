//! Lets a thread get a lock whose owner is switched out only while it holds it, from machine version 3.
//!
//! A waker may hold a spinlock that the woken thread needs, so it yields only after evidence of starvation.

use serde::{Deserialize, Serialize};
use understudy_kernel::ThreadId;
use understudy_protocol::log::MachineVersion;

use crate::executor::Executor;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WakeHistory {
    /// The value argument of the latest futex syscall of the thread.
    pub expected_value: u32,
    /// The futex whose value its waker moved back towards that before it was switched out.
    retaken_address: Option<u64>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Handoffs {
    /// The thread that was woken last, its futex, and the distance of that from the expected value.
    last_wake: Option<(ThreadId, u64, u32)>,
}

impl Executor<'_> {
    /// Records that the current thread has woken the thread `id` from the futex at `address`.
    pub fn record_futex_wake(&mut self, id: ThreadId, address: u64) {
        if self.task.machine_version < MachineVersion::Third {
            return;
        }
        let threads = &mut self.task.threads;
        let Some(history) = threads.find_thread(id).map(|it| &mut it.wake_history) else { return };
        let was_retaken = history.retaken_address.take() == Some(address);
        let value = self.memory.read_value::<u32>(address).ok();
        threads.handoffs.last_wake =
            value.map(|value| (id, address, value.abs_diff(history.expected_value)));
        if was_retaken {
            threads.end_slice();
        }
    }

    /// Evaluates the latest wake-up before the current thread runs, if another thread ran last.
    pub fn evaluate_last_wake(&mut self) {
        let threads = &mut self.task.threads;
        let current_id = threads.get_current_id();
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
    /// then stops at the opposite one.
    pub fn record_lock_contention(&mut self) {
        let threads = &mut self.task.threads;
        for thread in threads.iterate_threads_mut() {
            if let Some(cycle) = thread.last_cycle.as_mut().filter(|it| it.lock_usage.is_ambiguous)
                && thread.spin_length.take().is_some()
            {
                cycle.lock_usage.is_free_at_highest ^= true;
            }
        }
    }
}
