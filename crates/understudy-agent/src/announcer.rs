//! Appends the events of the matches on this host to the log, off the path of a failover.
//!
//! If the hosts of a match die first, the scan for lost matches does it, and so does the removal of the record.

use std::time::Duration;

use understudy_matchmaking::{Observation, StoreError};
use understudy_operator::api::POOL_LABEL;
use understudy_protocol::records::MatchDescriptor;

use crate::host::Host;

/// The time for which a member leaves the announcement of an end to the one that has recorded it.
const WITNESS_DELAY: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(2);

impl Host {
    /// Announces the end of the match of `descriptor` in the background, and lets its pool replace it.
    /// No match starts while the arbiter is down, so the replicas of this host bound the waiting tasks.
    pub(crate) fn announce_end(&self, descriptor: &MatchDescriptor, has_recorded_end: bool) {
        let (store, name) = (self.store.clone(), descriptor.name.clone());
        let is_pooled = descriptor.labels.contains_key(POOL_LABEL);
        self.runtime.spawn(async move {
            if !has_recorded_end {
                tokio::time::sleep(WITNESS_DELAY.mul_f64(1.0 + fastrand::f64())).await;
            }
            let announce = async || {
                store.announce_match(&name, Observation::default()).await?;
                if is_pooled {
                    store.remove_from_pool(&name).await
                } else {
                    Ok::<_, StoreError>(())
                }
            };
            while let Err(error) = announce().await {
                tracing::debug!(name, %error, "cannot announce the end of a match; retrying");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        });
    }
}
