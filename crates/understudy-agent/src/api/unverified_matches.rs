//! Reclaims the matches of pools whose allocation a data loss of the arbiter has left unknown.
//!
//! Such a match is never allocated, and may have players. Only the absence of players shows that it is unused.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use understudy_operator::api::POOL_LABEL;
use understudy_protocol::ids::MatchId;

use super::ApiState;
use super::error::ApiResult;
use super::stop::{POOL_GRACE_PERIOD, end_match};
use crate::node::ReplicaRole;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Stops each such match whose primary has been on this host without a player for `idle_timeout`. It never returns.
pub(super) async fn stop_idle_matches(state: &Arc<ApiState>, idle_timeout: Duration) {
    let mut idle_since = HashMap::<MatchId, Instant>::new();
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        if state.arbiter.find_data_loss_time().is_none() {
            continue;
        }
        let mut replicas = state.node.list_replicas().await;
        replicas.retain(|it| it.role == ReplicaRole::Primary && it.player_count == 0);
        let previous = std::mem::take(&mut idle_since);
        for replica in replicas {
            let mut since = previous.get(&replica.id).copied().unwrap_or_else(Instant::now);
            if since.elapsed() >= idle_timeout {
                since = Instant::now();
                tokio::spawn(stop_if_unverified(state.clone(), replica.name, replica.id));
            }
            idle_since.insert(replica.id, since);
        }
    }
}

/// After a failure, it is repeated when the match has been idle for as long again.
async fn stop_if_unverified(state: Arc<ApiState>, name: String, id: MatchId) -> ApiResult<()> {
    let view = state.read_match(&name, Some(&id.to_string())).await?;
    if view.get_record().descriptor.labels.contains_key(POOL_LABEL)
        && !state.get_store().read_lifecycle(&name, id).await?.value.is_verified_pool_match()
    {
        tracing::warn!(name, "stopping an idle match whose allocation the arbiter may have lost");
        end_match(state, view, POOL_GRACE_PERIOD).await?;
    }
    Ok(())
}
