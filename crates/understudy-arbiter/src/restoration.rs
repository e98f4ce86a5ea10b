//! What a missing match record proves, and the writes that bring one back after a data loss.

use std::time::Duration;

use tokio::sync::watch;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{MatchDescriptor, MatchRecord, StoredRecord};
use understudy_protocol::time::WallTime;

use crate::client::{Arbiter, Versioned, format_checked_key};
use crate::error::ArbiterError;
use crate::shards::{Creation, join_revision, split_revision};
use crate::store::{Call, Queue, format_fence_key};

/// What the arbiter shows to a host that knows a match whose record was once stored.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RecordEvidence {
    /// The record, which has an end or is verified.
    Found(Box<Versioned<MatchRecord>>),
    /// The match was removed.
    Removed,
    /// The shard has lost the record, and perhaps its removal. Its present content begins at this revision.
    Lost(Revision),
}

impl Arbiter {
    /// Returns a receiver that is notified whenever this client finds that a shard has lost data.
    pub fn subscribe_to_data_losses(&self) -> watch::Receiver<()> {
        self.shards.content_changes.subscribe()
    }

    /// Returns when the latest data loss of any shard that has answered this client was detected.
    pub fn find_data_loss_time(&self) -> Option<WallTime> {
        self.shards.list_contents().filter_map(|content| content.get_loss_time()).max()
    }

    /// Returns for how long this client has known of the latest data loss of any shard that has answered it.
    pub fn measure_data_loss_age(&self) -> Option<Duration> {
        let contents = self.shards.list_contents().filter(|it| it.get_loss_time().is_some());
        contents.map(|content| content.get_age()).min()
    }

    /// Returns whether the shard of `revision` is not known to have lost data since it reported it.
    pub fn is_current_revision(&self, revision: Revision) -> bool {
        let (shard_index, revision) = split_revision(revision);
        self.shards.find_content(shard_index).is_none_or(|it| it.contains_revision(revision))
    }

    /// Returns whether the record with `revision` was written before the latest data loss of its shard.
    pub fn predates_data_loss(&self, revision: Revision) -> bool {
        let (shard_index, revision) = split_revision(revision);
        let content = self.shards.find_content(shard_index);
        content.is_some_and(|it| it.get_loss_time().is_some() && revision <= it.get_loss_revision())
    }

    /// Returns the highest revision of a shard that this client has seen.
    pub fn get_shard_revision(&self, shard_index: u8) -> Revision {
        let content = self.shards.find_content(shard_index);
        join_revision(shard_index, content.map_or(Revision(0), |it| it.get_observed_revision()))
    }

    /// Returns what `stored` proves to a host that knows the match of `descriptor`. It is the result of a request
    /// that was sent when the host knew `known_revision`, which is that of its record, or of
    /// [`RecordEvidence::Lost`].
    ///
    /// If the shard lacks a write of its present content, that content is replaced. So any replica or holder of
    /// results detects a rollback, even if the agent that made the write has died since.
    pub async fn evaluate_match_record(
        &self,
        descriptor: &MatchDescriptor,
        known_revision: Revision,
        mut stored: Option<Versioned<MatchRecord>>,
    ) -> Result<RecordEvidence, ArbiterError> {
        let shard_index = descriptor.arbiter_shard;
        let store = self.shards.get_store(Call::new(Queue::Reads), shard_index).await?;
        let get_loss_revision =
            || store.find_content().map_or(Revision(0), |content| content.get_loss_revision());
        let local_revision = split_revision(known_revision).1;
        for is_confirmed in [false, true] {
            match stored.filter(|stored| stored.value.descriptor.id == descriptor.id) {
                Some(stored)
                    if stored.value.end.is_some()
                        || (stored.value.is_active() && stored.revision >= known_revision) =>
                {
                    return Ok(RecordEvidence::Found(Box::new(stored)));
                }
                None if self.is_match_removed(descriptor, known_revision).await? => {
                    return Ok(RecordEvidence::Removed);
                }
                _ if local_revision <= get_loss_revision() => break,
                _ if is_confirmed => {
                    store.report_lost_write(local_revision).await?;
                    break;
                }
                // A read of etcd can be stale, and the result of a write cannot.
                _ => {
                    stored = self.read_through_log(shard_index, &descriptor.name).await?;
                }
            }
        }
        Ok(RecordEvidence::Lost(join_revision(shard_index, get_loss_revision())))
    }

    /// Returns whether the match of `descriptor`, whose record a preceding read has not found, is known to be
    /// removed. `known_revision` is the latest revision of that record that the caller has seen, or that of
    /// [`RecordEvidence::Lost`].
    ///
    /// Across a data loss only its tombstone shows that. Within one content, the delete of a record that the
    /// caller has seen in it does too, since the tombstone may have expired, and earlier releases write none.
    pub async fn is_match_removed(
        &self,
        descriptor: &MatchDescriptor,
        known_revision: Revision,
    ) -> Result<bool, ArbiterError> {
        if self.has_tombstone(descriptor.arbiter_shard, descriptor.id).await? {
            return Ok(true);
        }
        let revision = split_revision(known_revision).1;
        let is_seen_in_content = || {
            (self.shards.find_content(descriptor.arbiter_shard)).is_some_and(|it| {
                it.contains_revision(revision) && revision != it.get_loss_revision()
            })
        };
        Ok(is_seen_in_content()
            && self.has_delete_since(descriptor, known_revision).await?
            && is_seen_in_content())
    }

    /// Like [`Self::is_match_removed`] for an end that release 0.2.0 has saved on a disk, without a revision.
    /// Its removals have no tombstones, so any removal of the name since the latest data loss counts.
    pub async fn is_unversioned_end_removed(
        &self,
        descriptor: &MatchDescriptor,
    ) -> Result<bool, ArbiterError> {
        let shard_index = descriptor.arbiter_shard;
        let get_first_revision = || {
            let content = self.shards.find_content(shard_index);
            join_revision(shard_index, content.map_or(Revision(0), |it| it.get_loss_revision()))
        };
        Ok(self.has_tombstone(shard_index, descriptor.id).await?
            || self.has_delete_since(descriptor, get_first_revision()).await?)
    }

    /// Returns whether a record with the name of `descriptor` was deleted from its shard after `revision`.
    async fn has_delete_since(
        &self,
        descriptor: &MatchDescriptor,
        revision: Revision,
    ) -> Result<bool, ArbiterError> {
        let (call, key) =
            (Call::new(Queue::Reads), format_checked_key::<MatchRecord>(&descriptor.name)?);
        let store = self.shards.get_store(call, descriptor.arbiter_shard).await?;
        let fence = store.read_key(call, &format_fence_key(&key)).await?;
        Ok(fence.is_some_and(|fence| fence.revision > split_revision(revision).1)
            && self.may_have_logged_removal(&key, revision).await?)
    }

    /// Stores `record` if its name has no record, or one that it [supersedes](MatchRecord::supersedes_record).
    /// Returns what is stored afterwards.
    ///
    /// Nothing is stored if the shard has lost data after `shard_revision`, so the evidence for `record` must
    /// be from after that revision. Nor is it if the match was removed; see [`Self::is_match_removed`].
    pub async fn restore_match_record(
        &self,
        shard_revision: Revision,
        known_revision: Revision,
        record: &MatchRecord,
    ) -> Result<Option<Versioned<MatchRecord>>, ArbiterError> {
        let MatchDescriptor { id, name, arbiter_shard, .. } = &record.descriptor;
        let stored = self.get_record_from_shard::<MatchRecord>(*arbiter_shard, name).await?;
        if stored.as_ref().is_none_or(|stored| stored.value.descriptor.id != *id)
            && self.is_match_removed(&record.descriptor, known_revision).await?
        {
            return Ok(stored);
        }
        self.supersede_match_record(shard_revision, stored, record).await
    }

    /// Like [`Self::restore_match_record`] for a caller that has read `stored`, and found no proof of a removal.
    pub async fn supersede_match_record(
        &self,
        shard_revision: Revision,
        mut stored: Option<Versioned<MatchRecord>>,
        record: &MatchRecord,
    ) -> Result<Option<Versioned<MatchRecord>>, ArbiterError> {
        let MatchDescriptor { id, name, .. } = &record.descriptor;
        // Each write has a condition on a revision from before this check.
        while self.is_current_revision(shard_revision) {
            match &stored {
                None => {
                    let creation = Creation::Restoration { id: *id, shard_revision };
                    stored = self.write_record(name, Revision(0), creation, record).await?;
                    if stored.is_none() {
                        break;
                    }
                }
                Some(Versioned { value, revision }) if !record.supersedes_record(value) => {
                    if value.descriptor.id != *id
                        || !value.is_unverified
                        || !self.predates_data_loss(*revision)
                    {
                        break;
                    }
                    // The new revision shows that the match still has a replica, or results.
                    stored = self.compare_and_swap(name, *revision, value).await?;
                }
                Some(other) if other.value.descriptor.id != *id => {
                    self.delete_superseded_record(name, other, &record.descriptor).await?;
                    stored = self.get_record(name).await?;
                }
                Some(other) => stored = self.compare_and_swap(name, other.revision, record).await?,
            }
        }
        Ok(stored)
    }

    /// Deletes the given record of `name`, unless it has changed, for the match `successor` of that name. An ended
    /// match that is known to be earlier was removed before that one started. Any other may return once the name is
    /// free.
    pub(crate) async fn delete_superseded_record(
        &self,
        name: &str,
        Versioned { value, revision }: &Versioned<MatchRecord>,
        successor: &MatchDescriptor,
    ) -> Result<(), ArbiterError> {
        if value.end.is_some() && successor.is_started_after(&value.descriptor) {
            return self
                .write_tombstone(name, value.descriptor.id, *revision, Duration::ZERO)
                .await
                .map(drop);
        }
        let (call, key) = (Call::new(Queue::Background), MatchRecord::format_key(name));
        self.shards.replace_key(call, &key, *revision, None).await.map(drop)
    }
}
