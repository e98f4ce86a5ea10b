//! The progress of a blocking file operation, which another thread observes to detect a hung disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// The source of all sequence numbers, so that those of different counters differ.
static NEXT_SEQUENCE_NUMBER: AtomicU64 = AtomicU64::new(1);

/// A number that changes whenever an operation advances.
#[derive(Debug, Default)]
pub struct Progress(Mutex<Arc<AtomicU64>>);

impl Progress {
    /// Records that the operation has advanced.
    pub fn record_advance(&self) {
        self.lock_counter().store(NEXT_SEQUENCE_NUMBER.fetch_add(1, Relaxed), Relaxed);
    }

    /// Returns a number that is unchanged only if the operation has not advanced.
    pub fn get_sequence_number(&self) -> u64 {
        self.lock_counter().load(Relaxed)
    }

    fn lock_counter(&self) -> MutexGuard<'_, Arc<AtomicU64>> {
        self.0.lock().expect("lock is not poisoned")
    }
}
