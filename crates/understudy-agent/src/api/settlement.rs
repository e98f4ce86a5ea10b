//! Records the loss of a match as soon as it is final, so that its players and backends learn of it,
//! and counts the losses that are not final yet.

use std::sync::Arc;
use std::time::Duration;

use understudy_arbiter::ListOptions;
use understudy_core::detector::PeerHealth;
use understudy_operator::api::MatchState;
use understudy_protocol::records::MatchRecord;

use super::ApiState;
use super::error::ApiResult;
use super::match_scan::MatchScan;
use super::summary::derive_state;

/// How often one agent of each compatibility class scans the matches while a host is down.
const LOSS_SCAN_INTERVAL: Duration = Duration::from_secs(30);

/// The delay after a failed scan doubles between these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

impl ApiState {
    /// Notes that an agent has been replaced or removed, which may be the second one of a match.
    pub fn request_settlement(&self) {
        self.settlement_request.notify_one();
    }

    /// Returns whether a host is down, and this agent has the lowest id among the running ones of its class.
    fn should_count_losses(&self) -> bool {
        let membership = self.node.get_membership();
        let (local, hosts) = (membership.get_local_record(), membership.list_hosts());
        let (failed_hosts, running_hosts): (Vec<_>, Vec<_>) =
            hosts.iter().partition(|host| host.health == PeerHealth::Failed);
        !failed_hosts.is_empty()
            && running_hosts.iter().all(|host| {
                host.record.compatibility_class != local.compatibility_class
                    || host.record.identity.agent >= local.identity.agent
            })
    }
}

/// A scan settles the matches that it reads. It returns the number of lost ones without a recorded end.
async fn scan_matches(state: &Arc<ApiState>) -> ApiResult<usize> {
    let mut scan = MatchScan::start_scan(state.clone(), ListOptions::default()).await?;
    let mut loss_count = 0;
    while let Some(batch) = scan.read_batch().await? {
        let records = batch.matches.iter().map(|stored| &stored.record.value);
        loss_count += records
            .filter(|it| it.end.is_none() && derive_state(it, &batch.hosts) == MatchState::Lost)
            .count();
    }
    Ok(loss_count)
}

async fn count_unrecorded_losses(state: &Arc<ApiState>) {
    loop {
        tokio::time::sleep(LOSS_SCAN_INTERVAL).await;
        match if state.should_count_losses() { scan_matches(state).await } else { Ok(0) } {
            Ok(match_count) => state.metrics.set_unrecorded_losses(match_count),
            Err(error) => tracing::warn!(error = %error.0, "cannot count the lost matches"),
        }
    }
}

/// Finds the matches that a restore of shard 0 has hidden. No running agent may have noticed it.
pub async fn restore_match_pointers(state: Arc<ApiState>) {
    let arbiter = state.arbiter.create_advisory_client();
    let restore_pointers = async || {
        arbiter.assign_root_identity().await?;
        arbiter.restore_pointers(|it: &MatchRecord| it.descriptor.created_at).await
    };
    while let Err(error) = restore_pointers().await {
        tracing::warn!(%error, "cannot search for matches that shard 0 lacks; retrying");
        tokio::time::sleep(MAX_RETRY_DELAY).await;
    }
}

/// Serves the calls of [`ApiState::request_settlement`], and counts losses. It never returns.
pub async fn run_settlement(state: Arc<ApiState>) {
    tokio::join!(serve_requests(&state), count_unrecorded_losses(&state));
}

async fn serve_requests(state: &Arc<ApiState>) {
    loop {
        state.settlement_request.notified().await;
        let mut delay = MIN_RETRY_DELAY;
        while let Err(error) = scan_matches(state).await {
            tracing::warn!(error = %error.0, "cannot search for lost matches; retrying");
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }
}
