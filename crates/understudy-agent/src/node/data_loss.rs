//! Restores what this host knows after the arbiter has lost data.

use std::time::Duration;

use understudy_arbiter::{Arbiter, ArbiterError};
use understudy_protocol::records::MatchRecord;

use super::Node;

/// The time between the reads of the replicas of a host. All hosts must finish within
/// [`understudy_arbiter::RESTORATION_DURATION`].
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(2);

const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Node {
    /// Reacts to each data loss. It never returns.
    pub(super) async fn recover_from_data_losses(self) {
        let arbiter = self.host.arbiter.create_advisory_client();
        let mut losses = arbiter.subscribe_to_data_losses();
        let verify_replicas = || self.verify_records(|_| true, VERIFICATION_INTERVAL);
        let mut has_failed = false;
        while has_failed || losses.changed().await.is_ok() {
            losses.mark_unchanged();
            self.host.membership.renew_registration();
            // The reconciler restores the records of ended matches.
            let results = self.get_results();
            results
                .store
                .list_copies()
                .iter()
                .for_each(|copy| results.request_reconciliation(copy.get_id()));
            let ((), result) = tokio::join!(verify_replicas(), restore_shards(&arbiter));
            has_failed = result.is_err();
            match result {
                // A primary can store its status only once the pointer to its record exists.
                Ok(()) => verify_replicas().await,
                Err(error) => {
                    tracing::warn!(%error, "cannot restore the arbiter shards; retrying");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}

/// Makes shard 0 list the other shards, and point to their matches.
async fn restore_shards(arbiter: &Arbiter) -> Result<(), ArbiterError> {
    arbiter.restore_shard_table().await?;
    arbiter.assign_root_identity().await?;
    arbiter.restore_pointers(|record: &MatchRecord| record.descriptor.created_at).await
}
