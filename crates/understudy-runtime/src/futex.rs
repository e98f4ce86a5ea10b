//! Futexes: wait queues, priority inheritance and robust lists.
//!
//! A match is one process, so the address alone identifies a futex. All threads have one priority,
//! so a priority-inheritance futex is a lock that is handed over in first-in, first-out order.

use serde::{Deserialize, Serialize};
use understudy_kernel::{Errno, ThreadId};

use crate::executor::Executor;

pub const ANY_BITS: u32 = u32::MAX;

const WAITERS_BIT: u32 = 0x8000_0000;
const OWNER_DIED_BIT: u32 = 0x4000_0000;
const OWNER_MASK: u32 = 0x3fff_ffff;
/// The bound on a robust list, which may be circular.
const MAX_ROBUST_ENTRY_COUNT: usize = 2_048;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Waiter {
    address: u64,
    bits: u32,
    thread: ThreadId,
}

/// The waiting threads in arrival order. A thread waits on one futex at most.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Futexes(Vec<Waiter>);

impl Futexes {
    pub fn add_waiter(&mut self, address: u64, bits: u32, thread: ThreadId) {
        self.0.push(Waiter { address, bits, thread });
    }

    pub fn remove_waiter(&mut self, thread: ThreadId) {
        self.0.retain(|waiter| waiter.thread != thread);
    }

    /// Moves up to `max_count` waiters from `source` to `target`, and returns their number.
    pub fn requeue_waiters(&mut self, source: u64, target: u64, max_count: u64) -> u64 {
        let waiters = self.0.iter_mut().filter(|waiter| waiter.address == source);
        waiters.take(max_count as usize).fold(0, |count, waiter| {
            waiter.address = target;
            count + 1
        })
    }

    fn find_waiter(&self, address: u64, bits: u32) -> Option<usize> {
        self.0.iter().position(|waiter| waiter.address == address && waiter.bits & bits != 0)
    }

    fn pop_waiter(&mut self, address: u64, bits: u32) -> Option<ThreadId> {
        Some(self.0.remove(self.find_waiter(address, bits)?).thread)
    }
}

impl Executor<'_> {
    /// Wakes up to `max_count` waiters that share a bit with `bits`, and returns their number.
    pub fn wake_futex(&mut self, address: u64, bits: u32, max_count: u64) -> u64 {
        let mut count = 0;
        while count < max_count
            && let Some(thread) = self.task.futexes.pop_waiter(address, bits)
        {
            self.task.threads.complete_wait(thread, 0);
            count += 1;
        }
        count
    }

    /// Takes the lock at `address` for the current thread if it is free, and returns whether it did.
    /// Otherwise marks the lock as contended.
    pub fn try_lock_futex(&mut self, address: u64) -> Result<bool, Errno> {
        let id = self.task.threads.get_current_id();
        let value: u32 = self.memory.read_value(address)?;
        match value & OWNER_MASK {
            0 => self.memory.write_value(address, value | id).map(|()| true),
            owner if owner == id => Err(Errno(libc::EDEADLK)),
            owner if self.task.threads.find_thread(owner).is_none() => Err(Errno(libc::ESRCH)),
            _ => self.memory.write_value(address, value | WAITERS_BIT).map(|()| false),
        }
    }

    /// Releases the lock at `address`, which the current thread must own.
    pub fn unlock_futex(&mut self, address: u64) -> Result<(), Errno> {
        if self.memory.read_value::<u32>(address)? & OWNER_MASK
            != self.task.threads.get_current_id()
        {
            return Err(Errno(libc::EPERM));
        }
        self.hand_over_futex(address, 0)
    }

    /// Gives the lock at `address` to its first waiter if it has no owner, after a requeue.
    pub fn grant_requeued_futex(&mut self, address: u64) -> Result<(), Errno> {
        let value: u32 = self.memory.read_value(address)?;
        match value & OWNER_MASK {
            0 => self.hand_over_futex(address, value & OWNER_DIED_BIT),
            _ => self.memory.write_value(address, value | WAITERS_BIT),
        }
    }

    fn hand_over_futex(&mut self, address: u64, flags: u32) -> Result<(), Errno> {
        self.memory.write_value(address, flags)?;
        let Some(owner) = self.task.futexes.pop_waiter(address, ANY_BITS) else { return Ok(()) };
        self.task.threads.complete_wait(owner, 0);
        self.memory.write_value(address, owner | WAITERS_BIT | flags)
    }

    /// Releases the robust mutexes of the current thread, which is exiting.
    pub fn release_robust_futexes(&mut self) -> Result<(), Errno> {
        let head = self.task.threads.get_current().robust_list;
        let Some([mut entry, offset, pending_entry]) =
            self.memory.read_optional::<[u64; 3]>(head)?
        else {
            return Ok(());
        };
        for _ in 0..MAX_ROBUST_ENTRY_COUNT {
            if entry & !1 == head {
                break;
            }
            let next_entry = self.memory.read_value(entry & !1)?;
            if entry != pending_entry {
                self.release_robust_futex(entry, offset)?;
            }
            entry = next_entry;
        }
        if pending_entry != 0 { self.release_robust_futex(pending_entry, offset) } else { Ok(()) }
    }

    /// Bit 0 of `entry` marks a priority-inheritance futex.
    fn release_robust_futex(&mut self, entry: u64, offset: u64) -> Result<(), Errno> {
        let address = (entry & !1).wrapping_add(offset);
        let value: u32 = self.memory.read_value(address)?;
        if value & OWNER_MASK != self.task.threads.get_current_id() {
            return Ok(());
        }
        if entry & 1 != 0 {
            return self.hand_over_futex(address, OWNER_DIED_BIT);
        }
        self.memory.write_value(address, (value & WAITERS_BIT) | OWNER_DIED_BIT)?;
        self.wake_futex(address, ANY_BITS, 1);
        Ok(())
    }
}
