//! The progress of a blocking file operation, which another thread observes to detect a hung disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// The source of all sequence numbers, so that a later advance has a higher one.
static NEXT_SEQUENCE_NUMBER: AtomicU64 = AtomicU64::new(1);

/// A number that rises whenever an operation advances.
#[derive(Debug, Default)]
pub struct Progress {
    sequence_number: AtomicU64,
    dependency: Mutex<Option<Arc<Progress>>>,
}

impl Progress {
    /// Records that the operation has advanced.
    pub fn record_advance(&self) {
        self.sequence_number.store(NEXT_SEQUENCE_NUMBER.fetch_add(1, Relaxed), Relaxed);
    }

    /// Records an advance to a step that another operation may carry out, and counts the advances of
    /// that one from now on. It must not depend on this one.
    pub fn set_dependency(&self, dependency: &Arc<Progress>) {
        self.record_advance();
        *self.lock_dependency() = Some(dependency.clone());
    }

    /// Returns a number that is unchanged only if the operation has not advanced.
    pub fn get_sequence_number(&self) -> u64 {
        let dependency = self.lock_dependency().clone();
        let inherited = dependency.map_or(0, |dependency| dependency.get_sequence_number());
        inherited.max(self.sequence_number.load(Relaxed))
    }

    fn lock_dependency(&self) -> MutexGuard<'_, Option<Arc<Progress>>> {
        self.dependency.lock().expect("lock is not poisoned")
    }
}
