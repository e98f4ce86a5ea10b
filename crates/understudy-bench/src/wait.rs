//! Waiting for a condition.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Calls `check_condition` until it succeeds. After `timeout`, returns its latest error.
pub async fn wait_until<T>(
    mut check_condition: impl AsyncFnMut() -> Result<T>,
    timeout: Duration,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match check_condition().await {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result.with_context(|| format!("timeout after {timeout:?}")),
        }
    }
}
