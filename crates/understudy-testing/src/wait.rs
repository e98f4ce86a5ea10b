//! Waits for a condition.

use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Calls `condition` until it holds, for at most `timeout`.
#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool, timeout: Duration) {
    let started_at = Instant::now();
    while !condition() {
        assert_within_timeout(started_at, timeout);
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Like [`wait_until`], and lets other tasks run between the calls.
pub async fn wait_until_async<F: Future<Output = bool>>(
    mut condition: impl FnMut() -> F,
    timeout: Duration,
) {
    let started_at = Instant::now();
    while !condition().await {
        assert_within_timeout(started_at, timeout);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[track_caller]
fn assert_within_timeout(started_at: Instant, timeout: Duration) {
    assert!(started_at.elapsed() < timeout, "the condition did not hold within {timeout:?}");
}
