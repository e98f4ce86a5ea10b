//! The keys that tell the segments of a program apart.
//!
//! An interpreter reads the clock at one address for all its callers. So a key combines the stack pointers
//! of the latest reads with the syscalls before the two ends of the segment and the index of the read.

use serde::{Deserialize, Serialize};
use understudy_kernel::ThreadId;

pub type SegmentKey = u32;

/// Consecutive reads at one stack pointer have keys of their own up to this index.
const MAX_REPEAT_COUNT: u8 = 8;

/// After this many reads without a syscall or a long segment, a thread is in a loop, and all its reads share one key.
const LOOP_READ_COUNT: u8 = 32;

/// 2^64 divided by the golden ratio.
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

fn hash_values(values: &[u64]) -> SegmentKey {
    let mix = |hash: u64, value: &u64| (hash.rotate_left(29) ^ value).wrapping_mul(HASH_MULTIPLIER);
    (values.iter().fold(values.len() as u64, mix) >> 32) as SegmentKey
}

/// Returns whether allocators and locks make the syscall `number` at arbitrary points of a computation.
fn is_incidental(number: u32) -> bool {
    use libc::*;
    const NUMBERS: [i64; 8] = [
        SYS_brk,
        SYS_futex,
        SYS_madvise,
        SYS_mmap,
        SYS_mprotect,
        SYS_mremap,
        SYS_munmap,
        SYS_rt_sigprocmask,
    ];
    NUMBERS.contains(&number.into())
}

/// What a thread has done around its last clock read.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ReadHistory {
    /// The stack pointers of the latest reads without repetitions, latest first.
    stack_pointers: [u64; 3],
    syscall_before_read: u32,
    last_syscall: u32,
    repeat_count: u8,
    has_read_since_syscall: bool,
    /// The reads since the last syscall or long segment, up to [`LOOP_READ_COUNT`].
    read_count: u8,
}

impl ReadHistory {
    /// Records a syscall that reads no clock.
    pub fn record_syscall(&mut self, number: u32) {
        if !is_incidental(number) {
            self.last_syscall = number;
            self.record_wait();
        }
    }

    pub fn record_wait(&mut self) {
        (self.has_read_since_syscall, self.read_count) = (false, 0);
    }

    /// Makes the next reads keep keys of their own, since they may be far apart.
    pub fn postpone_loop(&mut self) {
        self.read_count = 0;
    }

    pub fn is_in_loop(&self) -> bool {
        self.read_count == LOOP_READ_COUNT
    }

    /// Returns the key of the next read, if it does not depend on the stack pointer.
    pub fn find_loop_key(&self, thread: ThreadId) -> Option<SegmentKey> {
        self.is_in_loop().then(|| hash_values(&[thread.into(), self.last_syscall.into()]))
    }

    /// Returns the key of the segment that ends when another thread runs.
    pub fn get_switch_key(&self, thread: ThreadId) -> SegmentKey {
        hash_values(&[thread.into(), self.last_syscall.into(), self.stack_pointers[0]])
    }

    /// Records a read, and returns the key of the segment that it ends.
    pub fn record_read(&mut self, thread: ThreadId, stack_pointer: u64) -> SegmentKey {
        if let Some(key) = self.find_loop_key(thread) {
            return key;
        }
        let has_read = std::mem::replace(&mut self.has_read_since_syscall, true);
        let [latest, earlier, _] = self.stack_pointers;
        if has_read && stack_pointer == latest {
            self.repeat_count = (self.repeat_count + 1).min(MAX_REPEAT_COUNT);
        } else {
            self.repeat_count = 0;
            self.stack_pointers =
                if has_read { [stack_pointer, latest, earlier] } else { [stack_pointer, 0, 0] };
        }
        let key = hash_values(&[
            thread.into(),
            latest,
            hash_values(&self.stack_pointers).into(),
            std::mem::replace(&mut self.syscall_before_read, self.last_syscall).into(),
            self.last_syscall.into(),
            self.repeat_count.into(),
        ]);
        self.read_count += 1;
        key
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns the keys of the reads before and after the work of a tick, and of the read after its update.
    fn run_tick(history: &mut ReadHistory, input_count: usize, allocates: bool) -> [SegmentKey; 3] {
        for _ in 0..input_count {
            history.record_syscall(libc::SYS_recvfrom as u32);
            history.record_read(100, 0x1000);
        }
        history.record_syscall(libc::SYS_recvfrom as u32);
        let start_key = history.record_read(100, 0x1000);
        if allocates {
            history.record_syscall(libc::SYS_mmap as u32);
        }
        let end_key = history.record_read(100, 0x1000);
        history.record_syscall(libc::SYS_sendto as u32);
        [start_key, end_key, history.record_read(100, 0x1000)]
    }

    #[test]
    fn keys_of_a_tick_differ_and_ignore_its_input_count_and_allocations() {
        let mut history = ReadHistory::default();
        let keys = run_tick(&mut history, 1, false);
        assert_eq!(BTreeSet::from(keys).len(), 3);
        assert_eq!(run_tick(&mut history, 50, true), keys);
    }

    #[test]
    fn a_loop_has_a_bounded_number_of_keys() {
        let mut history = ReadHistory::default();
        let keys: BTreeSet<_> = (0..1_000).map(|index| history.record_read(100, index)).collect();
        assert_eq!(keys.len(), usize::from(LOOP_READ_COUNT) + 1);
    }
}
