//! One computation for all concurrent requests, so that their number does not multiply its load.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// The least time between the starts of two computations.
const MIN_INTERVAL: Duration = Duration::from_millis(20);

/// The start of the latest computation, and its value unless it was cancelled.
pub(super) struct SharedSample<T>(Mutex<Option<(Instant, Option<T>)>>);

impl<T> Default for SharedSample<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> SharedSample<T> {
    /// Returns the value of a computation that started after this call, so it is never stale.
    pub(super) async fn take_sample(&self, compute: impl AsyncFnOnce() -> T) -> T {
        let requested_at = Instant::now();
        let mut latest = self.0.lock().await;
        match &*latest {
            Some((started_at, Some(value))) if *started_at > requested_at => return value.clone(),
            Some((started_at, _)) => sleep_until(*started_at + MIN_INTERVAL).await,
            None => {}
        }
        let (_, value) = latest.insert((Instant::now(), None));
        value.insert(compute().await).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_requests_share_a_computation_and_a_later_one_does_not() {
        let (sample, computation_count) = (SharedSample::default(), Cell::new(0));
        let take_sample =
            || sample.take_sample(async || computation_count.replace(computation_count.get() + 1));
        let values = join_all((0..1000).map(|_| take_sample())).await;
        assert!(values[0] == 0 && values[1..].iter().all(|&value| value == 1));
        let requested_at = Instant::now();
        assert_eq!(take_sample().await, 2);
        assert_eq!(requested_at.elapsed(), MIN_INTERVAL);
    }
}
