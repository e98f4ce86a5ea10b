//! Records the loss of a match as soon as it is final, so that its players and backends learn of it.

use std::sync::Arc;
use std::time::Duration;

use understudy_arbiter::ListOptions;

use super::ApiState;
use super::error::ApiResult;
use super::match_scan::MatchScan;

/// The delay after a failed scan doubles between these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

impl ApiState {
    /// Notes that an agent has been replaced or removed, which may be the second one of a match.
    pub fn request_settlement(&self) {
        self.settlement_request.notify_one();
    }
}

/// A scan settles the matches that it reads.
async fn scan_matches(state: &Arc<ApiState>) -> ApiResult<()> {
    let mut scan = MatchScan::start_scan(state.clone(), ListOptions::default()).await?;
    while scan.read_batch().await?.is_some() {}
    Ok(())
}

/// Serves the calls of [`ApiState::request_settlement`]. It never returns.
pub async fn run_settlement(state: Arc<ApiState>) {
    loop {
        state.settlement_request.notified().await;
        let mut delay = MIN_RETRY_DELAY;
        while let Err(error) = scan_matches(&state).await {
            tracing::warn!(error = %error.0, "cannot search for lost matches; retrying");
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }
}
