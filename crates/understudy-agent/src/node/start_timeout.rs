//! Bounds the wait of a request for a start that its replica can no longer abandon.

use std::time::Duration;

use understudy_protocol::ids::{Epoch, MatchId};

use super::{Node, StartError};

/// The timeouts count these intervals, so a pause of this host uses up only one of them.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// How long a request waits for the outcome of the first claim.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);

/// How long it waits for a repair after that claim has won.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);

impl Node {
    /// Returns once the starting match `id` has waited too long for its first claim, or for a repair.
    pub(super) async fn wait_for_start_timeout(&self, id: MatchId) -> StartError {
        let mut blocked_time = Duration::ZERO;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let blocked_epoch = self.host.get_mailbox(id).visit_replicas(Some(id), |slots| {
                let replica = slots.next()?.replica;
                let is_blocked = match replica.get_epoch() {
                    Epoch(0) => replica.has_pending_claim(),
                    _ => !replica.is_protected(),
                };
                is_blocked.then(|| replica.get_epoch())
            });
            blocked_time += POLL_INTERVAL;
            match blocked_epoch.await {
                None => blocked_time = Duration::ZERO,
                Some(Epoch(0)) if blocked_time >= CLAIM_TIMEOUT => {
                    return StartError::ClaimUnanswered;
                }
                Some(_) if blocked_time >= REPAIR_TIMEOUT => return StartError::Recovering,
                Some(_) => {}
            }
        }
    }
}
