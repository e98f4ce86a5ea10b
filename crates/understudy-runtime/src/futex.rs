//! Futexes: wait queues, priority inheritance and robust lists.
//!
//! The space and the address identify a futex. The exception is a process-shared futex in shared
//! memory, which its position there identifies. All threads have one priority,
//! so a priority-inheritance futex is a lock that is handed over in first-in, first-out order.

use serde::{Deserialize, Serialize};
use understudy_kernel::{Errno, FileHandle, ThreadId};

use crate::executor::Executor;
use crate::memory::SpaceId;

pub const ANY_BITS: u32 = u32::MAX;

const WAITERS_BIT: u32 = 0x8000_0000;
const OWNER_DIED_BIT: u32 = 0x4000_0000;
const OWNER_MASK: u32 = 0x3fff_ffff;
/// The bound on a robust list, which may be circular.
const MAX_ROBUST_ENTRY_COUNT: usize = 2_048;

/// The identity of a futex.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FutexKey {
    space_id: SpaceId,
    address: u64,
    /// The position of a process-shared futex in memory that other addresses may show.
    shared_position: Option<SharedPosition>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum SharedPosition {
    /// An offset in the file of a shared view.
    File(FileHandle, u64),
    /// An offset in the memory of aliases, for an anonymous mapping that a child has inherited.
    Alias(u64),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Waiter {
    key: FutexKey,
    bits: u32,
    thread: ThreadId,
}

impl Waiter {
    fn matches_key(&self, key: FutexKey) -> bool {
        match self.key.shared_position {
            None => (self.key.space_id, self.key.address) == (key.space_id, key.address),
            position => position == key.shared_position,
        }
    }
}

/// The waiting threads in arrival order. A thread waits on one futex at most.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Futexes(Vec<Waiter>);

impl Futexes {
    pub fn add_waiter(&mut self, key: FutexKey, bits: u32, thread: ThreadId) {
        self.0.push(Waiter { key, bits, thread });
    }

    pub fn remove_waiter(&mut self, thread: ThreadId) {
        self.0.retain(|waiter| waiter.thread != thread);
    }

    /// Moves up to `max_count` waiters from `source` to `target`, and returns their number.
    pub fn requeue_waiters(&mut self, source: FutexKey, target: FutexKey, max_count: u64) -> u64 {
        let waiters = self.0.iter_mut().filter(|waiter| waiter.matches_key(source));
        waiters.take(max_count as usize).fold(0, |count, waiter| {
            waiter.key = target;
            count + 1
        })
    }

    fn find_waiter(&self, key: FutexKey, bits: u32) -> Option<usize> {
        self.0.iter().position(|waiter| waiter.matches_key(key) && waiter.bits & bits != 0)
    }

    fn pop_waiter(&mut self, key: FutexKey, bits: u32) -> Option<ThreadId> {
        Some(self.0.remove(self.find_waiter(key, bits)?).thread)
    }
}

impl Executor<'_> {
    /// Returns the key of the futex at `address`. `is_shared` is false for `FUTEX_PRIVATE_FLAG`.
    pub fn get_futex_key(&mut self, address: u64, is_shared: bool) -> FutexKey {
        let addresses = address..address.saturating_add(1);
        let view = is_shared.then(|| self.get_kernel().find_view(addresses)).flatten();
        let shared_position = match view {
            Some(view) => view.is_shared.then_some(SharedPosition::File(view.file, view.offset)),
            None if is_shared && self.task.has_created_process => {
                self.memory.find_alias_offset(address).map(SharedPosition::Alias)
            }
            None => None,
        };
        FutexKey { space_id: self.get_space_id(), address, shared_position }
    }

    /// Lets a new child wake the threads that already wait in memory that it has inherited. Its own is resident.
    pub fn share_futex_waiters(&mut self, parent_space_id: SpaceId) {
        for Waiter { key, .. } in &mut self.task.futexes.0 {
            if key.space_id == parent_space_id && key.shared_position.is_none() {
                key.shared_position =
                    self.memory.find_alias_offset(key.address).map(SharedPosition::Alias);
            }
        }
    }

    /// Returns the key for waking `address`, with a view lookup only if a waiter needs it.
    fn get_wake_key(&mut self, address: u64) -> FutexKey {
        let is_shared =
            self.task.futexes.0.iter().any(|waiter| waiter.key.shared_position.is_some());
        self.get_futex_key(address, is_shared)
    }

    /// Wakes up to `max_count` waiters that share a bit with `bits`, and returns their number.
    pub fn wake_futex(&mut self, address: u64, bits: u32, max_count: u64) -> u64 {
        let key = self.get_wake_key(address);
        let mut count = 0;
        while count < max_count
            && let Some(thread) = self.task.futexes.pop_waiter(key, bits)
        {
            self.task.threads.complete_wait(thread, 0);
            self.record_futex_wake(thread, address);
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
        let key = self.get_wake_key(address);
        let Some(owner) = self.task.futexes.pop_waiter(key, ANY_BITS) else { return Ok(()) };
        self.task.threads.complete_wait(owner, 0);
        self.memory.write_value(address, owner | WAITERS_BIT | flags)
    }

    /// Releases the robust mutexes of the thread `id`, which is exiting, and wakes the thread that joins it.
    pub fn release_thread_futexes(&mut self, id: ThreadId) {
        let Some(thread) = self.task.threads.find_thread(id) else { return };
        let (head, address) = (thread.robust_list, thread.clear_child_tid);
        // A bad address ends the walk of the robust list, and skips the clearing, as on Linux.
        let _ = self.release_robust_futexes(id, head);
        if self.memory.write_value(address, 0_u32).is_ok() {
            self.wake_futex(address, ANY_BITS, 1);
        }
    }

    fn release_robust_futexes(&mut self, id: ThreadId, head: u64) -> Result<(), Errno> {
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
                self.release_robust_futex(id, entry, offset)?;
            }
            entry = next_entry;
        }
        if pending_entry != 0 {
            self.release_robust_futex(id, pending_entry, offset)
        } else {
            Ok(())
        }
    }

    /// Bit 0 of `entry` marks a priority-inheritance futex.
    fn release_robust_futex(&mut self, id: ThreadId, entry: u64, offset: u64) -> Result<(), Errno> {
        let address = (entry & !1).wrapping_add(offset);
        let value: u32 = self.memory.read_value(address)?;
        if value & OWNER_MASK != id {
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
