//! What a client may conclude from a read while a shard recovers.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use understudy_protocol::ids::Revision;

use super::MIN_RECOVERY_DURATION;
use crate::client::Arbiter;
use crate::content::{COMPLETION_KEY, Content};
use crate::error::ArbiterError;
use crate::shards::{Shards, split_revision};
use crate::store::{Call, Queue};

impl Shards {
    /// Fails unless each shard that has answered this client was complete at `read_at`.
    pub(crate) fn require_complete_records(&self, read_at: Instant) -> Result<(), ArbiterError> {
        let is_incomplete = |content: &Content| !content.was_complete_at(read_at);
        for shard_index in 0..self.count_shards() {
            if let Some(content) = self.find_content(shard_index).filter(|it| is_incomplete(it)) {
                return Err(create_error(shard_index, &content));
            }
        }
        Ok(())
    }

    /// Reads the marker of a shard that is not known to be complete. Returns whether it is complete.
    pub(super) async fn read_completion(&self, shard_index: u8) -> Result<bool, ArbiterError> {
        let call = Call::new(Queue::Reads);
        let store = self.get_store(call, shard_index).await?;
        if !store.find_content().is_some_and(|content| content.is_complete())
            && let Some(marker) = store.read_key(call, COMPLETION_KEY).await?
            && let Some(content) = store.find_content()
        {
            content.record_completion(&marker, Some(Instant::now()));
        }
        Ok(store.find_content().is_some_and(|content| content.is_complete()))
    }
}

fn create_error(shard_index: u8, content: &Content) -> ArbiterError {
    let cause = content.describe_pending_work();
    let cause = cause.as_deref().unwrap_or("the agents are restoring their records");
    ArbiterError::Unavailable(format!("shard {shard_index} has lost data, and {cause}"))
}

impl Arbiter {
    /// Fails as unavailable while a shard recovers from a data loss, when a name without a record may belong to
    /// a match. Otherwise it returns the argument of [`Self::require_complete_records`] for the reads after it.
    pub async fn start_complete_read(&self) -> Result<Instant, ArbiterError> {
        let is_recovering =
            |index: &u8| self.shards.find_content(*index).is_some_and(|it| !it.is_complete());
        let indexes = (0..self.count_shards()).filter(is_recovering);
        // A shard that does not answer stays incomplete.
        join_all(indexes.map(|index| self.shards.read_completion(index))).await;
        let now = Instant::now();
        self.require_complete_records(now).map(|()| now)
    }

    /// Fails as unavailable unless the reads that began after `read_at` have found every match. Call it after
    /// them, since they may be the first to meet a data loss.
    pub fn require_complete_records(&self, read_at: Instant) -> Result<(), ArbiterError> {
        self.shards.require_complete_records(read_at)
    }

    /// Returns whether this client knows of no shard that is recovering.
    pub fn has_complete_records(&self) -> bool {
        self.shards.list_contents().all(|content| content.is_complete())
    }

    /// Returns whether the shard of `revision` was complete at `read_at`. A record that was read from it
    /// afterwards is the latest of its name.
    pub fn was_shard_complete(&self, revision: Revision, read_at: Instant) -> bool {
        let content = self.shards.find_content(split_revision(revision).0);
        content.is_none_or(|content| content.was_complete_at(read_at))
    }

    /// Returns the number of hosts that have not reported in the completed recovery of the shard of `revision`.
    pub(crate) fn count_unreported_hosts(&self, revision: Revision) -> Option<usize> {
        self.shards.find_content(split_revision(revision).0)?.count_unreported_hosts()
    }

    /// Fails as unavailable for [`MIN_RECOVERY_DURATION`] after this client has learned of a data loss of
    /// shard 0, unless that is complete. The running processes write hosts, gateways, pools and tokens again
    /// within that time, so those never wait for an absent host.
    pub fn require_fleet_records(&self) -> Result<(), ArbiterError> {
        match self.shards.find_content(0) {
            Some(content) if !content.is_complete() && !get_remaining_wait(&content).is_zero() => {
                Err(create_error(0, &content))
            }
            _ => Ok(()),
        }
    }
}

pub(super) fn get_remaining_wait(content: &Content) -> Duration {
    MIN_RECOVERY_DURATION.saturating_sub(content.get_age())
}
