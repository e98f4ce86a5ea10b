//! The keys that tell the segments of a program apart.
//!
//! An interpreter reads the clock at one address for all its callers. So a key combines the stack pointers
//! of the latest reads with the syscalls before the two ends of the segment and the index of the read.
//! From the third machine version it also holds the call site.

use serde::{Deserialize, Serialize};
use understudy_kernel::ThreadId;

use super::call_site::SiteId;

pub type SegmentKey = u32;

/// Consecutive reads at one stack pointer have keys of their own up to this index.
const MAX_REPEAT_COUNT: u8 = 8;

/// After this many reads without a syscall or a long segment, a thread is in a loop, and all its reads share one key.
const LOOP_READ_COUNT: u8 = 32;

/// The reads after which the call sites belong to the loop that may follow.
const NEAR_LOOP_READ_COUNT: u8 = 16;

/// After this many loops without a syscall, the call sites are taken to be those of one large loop.
const MAX_LOOP_EXIT_COUNT: u8 = 8;

/// 2^64 divided by the golden ratio.
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

pub fn hash_values(values: &[u64]) -> SegmentKey {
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
    /// The loops that a read at another call site has ended since the last syscall.
    loop_exit_count: u8,
    last_site: Option<SiteId>,
    /// A bit for each syscall number, modulo 64, since the last read or relative timeout.
    syscall_mask: u64,
}

impl ReadHistory {
    /// Records a syscall that reads no clock.
    pub fn record_syscall(&mut self, number: u32) {
        if !is_incidental(number) {
            self.last_syscall = number;
            self.syscall_mask |= 1 << (number % u64::BITS);
            self.record_wait();
        }
    }

    pub fn record_wait(&mut self) {
        (self.has_read_since_syscall, self.read_count) = (false, 0);
        self.loop_exit_count = 0;
    }

    /// Makes the next reads keep keys of their own, since they may be far apart.
    pub fn postpone_loop(&mut self) {
        self.read_count = 0;
    }

    pub fn is_in_loop(&self) -> bool {
        self.read_count == LOOP_READ_COUNT
    }

    pub fn is_near_loop(&self) -> bool {
        self.read_count >= NEAR_LOOP_READ_COUNT
    }

    /// Returns whether a read at another call site would end a loop.
    pub fn watches_sites(&self) -> bool {
        self.loop_exit_count < MAX_LOOP_EXIT_COUNT
    }

    pub fn is_in_watched_loop(&self) -> bool {
        self.is_in_loop() && self.watches_sites()
    }

    pub fn enter_loop(&mut self) {
        self.read_count = LOOP_READ_COUNT;
    }

    pub fn exit_loop(&mut self) {
        (self.has_read_since_syscall, self.read_count) = (false, 0);
        self.loop_exit_count += 1;
    }

    /// Returns the reads without a key after which the runtime must see the call site.
    pub fn get_unpredicted_read_limit(&self) -> u64 {
        match self.is_in_loop() {
            true => u64::MAX,
            false => NEAR_LOOP_READ_COUNT.saturating_sub(self.read_count).into(),
        }
    }

    /// Records `read_count` reads that get no key.
    pub fn count_unpredicted_reads(&mut self, read_count: u64) {
        if !self.is_in_loop() {
            self.read_count += read_count.min(self.get_unpredicted_read_limit()) as u8;
        }
    }

    /// Records the start of a relative timeout, and returns the key of the segment that it ends.
    pub fn record_timeout(&mut self, thread: ThreadId, site: SiteId) -> SegmentKey {
        let last_site = self.last_site.take().unwrap_or(0);
        let syscall_mask = std::mem::take(&mut self.syscall_mask);
        hash_values(&[thread.into(), site.into(), last_site.into(), syscall_mask])
    }

    /// Returns the key of the next read, if it does not depend on the stack pointer.
    pub fn find_loop_key(&self, thread: ThreadId) -> Option<SegmentKey> {
        self.is_in_loop().then(|| {
            let key = hash_values(&[thread.into(), self.last_syscall.into()]);
            self.last_site.map_or(key, |site| hash_values(&[key.into(), site.into()]))
        })
    }

    /// Returns the key of the segment that ends when another thread runs.
    pub fn get_switch_key(&self, thread: ThreadId) -> SegmentKey {
        hash_values(&[thread.into(), self.last_syscall.into(), self.stack_pointers[0]])
    }

    /// Like [`Self::record_read`], with a key that also depends on `site`.
    pub fn record_read_at_site(
        &mut self,
        thread: ThreadId,
        stack_pointer: u64,
        site: SiteId,
    ) -> SegmentKey {
        let is_loop = self.is_in_loop();
        let key = self.record_read(thread, stack_pointer);
        if is_loop {
            return key;
        }
        let is_repeated = self.last_site.replace(site) == Some(site);
        hash_values(&[key.into(), site.into(), is_repeated.into()])
    }

    /// Records a read, and returns the key of the segment that it ends.
    pub fn record_read(&mut self, thread: ThreadId, stack_pointer: u64) -> SegmentKey {
        self.syscall_mask = 0;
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
