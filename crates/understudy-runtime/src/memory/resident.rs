//! The bound on resident memory, which covers the sparse regions that commit nothing.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use understudy_kernel::Errno;

use super::AddressSpace;
use crate::{cpu, translator};

/// The resident memory that the runtime itself may add to the limit of the match.
const RUNTIME_MEMORY_ALLOWANCE_BYTES: u64 = 64 << 20;
/// The allowance of a replay. It includes what the recorded run can have filled between two checks, and is
/// below the 512 MiB at which the supervisor kills the process.
const REPLAY_ALLOWANCE_BYTES: u64 = 384 << 20;
/// The bytes that syscalls copy between two checks.
const CHECK_INTERVAL_BYTES: usize = 32 << 20;

static ALLOWANCE_BYTES: AtomicU64 = AtomicU64::new(RUNTIME_MEMORY_ALLOWANCE_BYTES);

/// Lets this process run every step that a recorded run has completed.
pub fn use_replay_allowance() {
    ALLOWANCE_BYTES.store(REPLAY_ALLOWANCE_BYTES, Relaxed);
}

#[derive(Debug, Default)]
pub(super) struct ResidentCheck {
    unchecked_bytes: usize,
    input_allowance_bytes: u64,
    pub violation: Option<String>,
}

impl AddressSpace {
    /// Exempts `byte_count` of resident memory, which unread inputs use, from the limit.
    pub fn set_input_allowance(&mut self, byte_count: u64) {
        self.resident_check.input_allowance_bytes = byte_count;
    }

    /// Returns why the match must end, if it has too much resident memory.
    pub fn check_resident_memory(&self) -> Result<(), String> {
        let limit_bytes = self.get_limit_bytes();
        let allowance_bytes = ALLOWANCE_BYTES.load(Relaxed)
            + self.resident_check.input_allowance_bytes
            + translator::get_memory_bound();
        let is_exceeded =
            || cpu::get_resident_bytes() > limit_bytes.saturating_add(allowance_bytes);
        if is_exceeded() && (!self.free_retained_pages() || is_exceeded()) {
            return Err(format!("the program exceeded its memory limit of {limit_bytes} bytes"));
        }
        Ok(())
    }

    /// Counts a copy of `length` bytes by a syscall. Beyond the memory limit it returns `EFAULT`,
    /// which ends the syscall; see [`Self::take_limit_violation`].
    #[inline(always)]
    pub fn record_copy(&mut self, length: usize) -> Result<(), Errno> {
        self.resident_check.unchecked_bytes += length;
        if self.resident_check.unchecked_bytes >= CHECK_INTERVAL_BYTES {
            self.check_copied_bytes();
        }
        if self.resident_check.violation.is_some() { Err(Errno(libc::EFAULT)) } else { Ok(()) }
    }

    #[cold]
    #[inline(never)]
    fn check_copied_bytes(&mut self) {
        self.resident_check.violation = self.check_resident_memory().err();
        self.resident_check.unchecked_bytes = 0;
    }
}
