//! The evidence that a store answers with a quorum.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::Instant;

/// The time for which an answer shows that a store is available, while the client has a [`ShardUsage`] of it.
pub const ANSWER_VALIDITY: Duration = Duration::from_millis(500);

/// The further validity without a [`ShardUsage`]. Every client probes every shard, and in a large fleet most have no
/// match in it. The longest interval of probes stays below the 2 s that count as an outage.
const EXTENSION_PER_HOST: Duration = Duration::from_micros(2_500);
const MAX_EXTENSION: Duration = Duration::from_secs(1);

/// A client that has had no answer for longer than any election may have missed a backup, a claim that has
/// replaced its replicas, and a rollback to that backup. Its own guard would then hold.
const MIN_ABSENCE_DURATION: Duration = Duration::from_secs(5);

/// The time after such an absence within which the clients that have lost a write replace the content.
const DETECTION_DURATION: Duration = Duration::from_secs(1);

/// The time of the latest linearizable answer.
pub(crate) struct Availability {
    created_at: Instant,
    /// The microseconds from `created_at` to `MIN_ABSENCE_DURATION` after the latest answer, or 0.
    absence_start_microseconds: AtomicU64,
    /// The microseconds from `created_at` to the expiry of the latest answer.
    expiry_microseconds: AtomicU64,
    /// The microseconds from `created_at` to `DETECTION_DURATION` after the end of the latest absence.
    detection_end_microseconds: AtomicU64,
    extension_microseconds: AtomicU64,
    usage_count: AtomicUsize,
}

/// Declares, for as long as it exists, that a replica may have to claim in a shard.
pub struct ShardUsage(Option<Arc<Availability>>);

impl ShardUsage {
    pub(crate) fn new(availability: Option<Arc<Availability>>) -> Self {
        availability.iter().for_each(|it| _ = it.usage_count.fetch_add(1, Ordering::Relaxed));
        Self(availability)
    }
}

impl Drop for ShardUsage {
    fn drop(&mut self) {
        self.0.iter().for_each(|it| _ = it.usage_count.fetch_sub(1, Ordering::Relaxed));
    }
}

impl Availability {
    pub(crate) fn new() -> Self {
        Self {
            created_at: Instant::now(),
            absence_start_microseconds: AtomicU64::new(0),
            expiry_microseconds: AtomicU64::new(0),
            detection_end_microseconds: AtomicU64::new(0),
            extension_microseconds: AtomicU64::new(0),
            usage_count: AtomicUsize::new(0),
        }
    }

    pub(crate) fn set_host_count(&self, host_count: usize) {
        let extension = MAX_EXTENSION.min(EXTENSION_PER_HOST * host_count as u32);
        self.extension_microseconds.store(extension.as_micros() as u64, Ordering::Relaxed);
    }

    pub(crate) fn record_answer(&self) {
        let get_end =
            |duration: Duration| (self.created_at.elapsed() + duration).as_micros() as u64;
        if self.is_absent() {
            self.detection_end_microseconds.store(get_end(DETECTION_DURATION), Ordering::Relaxed);
        }
        self.absence_start_microseconds.fetch_max(get_end(MIN_ABSENCE_DURATION), Ordering::Release);
        let extension = match self.usage_count.load(Ordering::Relaxed) {
            0 => self.extension_microseconds.load(Ordering::Relaxed),
            _ => 0,
        };
        self.expiry_microseconds.store(get_end(ANSWER_VALIDITY) + extension, Ordering::Relaxed);
    }

    /// Returns whether the latest answer is older than `MIN_ABSENCE_DURATION`.
    pub(crate) fn is_absent(&self) -> bool {
        let start = Duration::from_micros(self.absence_start_microseconds.load(Ordering::Acquire));
        !start.is_zero() && self.created_at.elapsed() > start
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

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_answer_is_valid_for_longer_only_without_a_usage_and_an_absence_begins_as_early() {
        let availability = Arc::new(Availability::new());
        availability.set_host_count(400);
        let usage = ShardUsage::new(Some(availability.clone()));
        availability.record_answer();
        assert_eq!(availability.get_remaining_validity(), ANSWER_VALIDITY);
        drop(usage);
        availability.record_answer();
        assert_eq!(availability.get_remaining_validity(), ANSWER_VALIDITY + MAX_EXTENSION);
        sleep(MIN_ABSENCE_DURATION).await;
        assert!(!availability.is_absent());
        sleep(Duration::from_millis(1)).await;
        availability.record_answer();
        assert_eq!(availability.get_claim_delay(), DETECTION_DURATION);
    }
}
