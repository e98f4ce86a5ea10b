//! The evidence that a store answers with a quorum, which a replica needs before it seals its log.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

/// The time for which an answer shows that the store is available.
pub const ANSWER_VALIDITY: Duration = Duration::from_millis(500);

/// The time of the latest linearizable answer.
pub(crate) struct Availability {
    created_at: Instant,
    /// The microseconds from `created_at` to the expiry of the latest answer.
    expiry_microseconds: AtomicU64,
}

impl Availability {
    pub(crate) fn new() -> Self {
        Self { created_at: Instant::now(), expiry_microseconds: AtomicU64::new(0) }
    }

    pub(crate) fn record_answer(&self) {
        let expiry = self.created_at.elapsed() + ANSWER_VALIDITY;
        self.expiry_microseconds.fetch_max(expiry.as_micros() as u64, Ordering::Relaxed);
    }

    /// Returns the time until the latest answer expires, which is zero if it has.
    pub(crate) fn get_remaining_validity(&self) -> Duration {
        let expiry = Duration::from_micros(self.expiry_microseconds.load(Ordering::Relaxed));
        expiry.saturating_sub(self.created_at.elapsed())
    }
}
