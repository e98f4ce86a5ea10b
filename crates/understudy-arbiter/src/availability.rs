//! The evidence that a store answers with a quorum.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

/// The time for which an answer shows that the store is available.
pub const ANSWER_VALIDITY: Duration = Duration::from_millis(500);

/// A client that has had no answer for longer than any election may have missed a backup, a claim that has
/// replaced its replicas, and a rollback to that backup. Its own guard would then hold.
const MIN_ABSENCE_DURATION: Duration = Duration::from_secs(5);

/// The time after such an absence within which the clients that have lost a write replace the content.
const DETECTION_DURATION: Duration = Duration::from_secs(1);

/// The time of the latest linearizable answer.
pub(crate) struct Availability {
    created_at: Instant,
    /// The microseconds from `created_at` to the expiry of the latest answer.
    expiry_microseconds: AtomicU64,
    /// The microseconds from `created_at` to `DETECTION_DURATION` after the end of the latest absence.
    detection_end_microseconds: AtomicU64,
}

impl Availability {
    pub(crate) fn new() -> Self {
        Self {
            created_at: Instant::now(),
            expiry_microseconds: AtomicU64::new(0),
            detection_end_microseconds: AtomicU64::new(0),
        }
    }

    pub(crate) fn record_answer(&self) {
        let get_end =
            |duration: Duration| (self.created_at.elapsed() + duration).as_micros() as u64;
        if self.is_absent() {
            self.detection_end_microseconds.store(get_end(DETECTION_DURATION), Ordering::Relaxed);
        }
        self.expiry_microseconds.fetch_max(get_end(ANSWER_VALIDITY), Ordering::Release);
    }

    /// Returns whether the latest answer is older than `MIN_ABSENCE_DURATION`.
    pub(crate) fn is_absent(&self) -> bool {
        let expiry = Duration::from_micros(self.expiry_microseconds.load(Ordering::Acquire));
        !expiry.is_zero()
            && self.created_at.elapsed() + ANSWER_VALIDITY > expiry + MIN_ABSENCE_DURATION
    }

    /// Returns the time for which claims must still wait after an absence.
    pub(crate) fn get_claim_delay(&self) -> Duration {
        let end = Duration::from_micros(self.detection_end_microseconds.load(Ordering::Relaxed));
        end.saturating_sub(self.created_at.elapsed())
    }

    /// Returns the time until the latest answer expires, which is zero if it has.
    pub(crate) fn get_remaining_validity(&self) -> Duration {
        let expiry = Duration::from_micros(self.expiry_microseconds.load(Ordering::Relaxed));
        expiry.saturating_sub(self.created_at.elapsed())
    }
}
