//! What a missing match record proves, and the writes that bring one back after a data loss.

use std::time::{Duration, SystemTime};

use tokio::sync::watch;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{
    HostIdentity, HostRecord, MatchDescriptor, MatchRecord, StoredRecord,
};
use understudy_protocol::time::WallTime;

use crate::client::{Arbiter, Versioned, format_checked_key};
use crate::error::ArbiterError;
use crate::request::Transaction;
use crate::shards::{CreationCondition, join_revision, split_revision};
use crate::store::{Call, Queue, format_fence_key};

/// The time after a data loss within which the agents that reach the arbiter restore their records.
pub const RESTORATION_DURATION: Duration = Duration::from_secs(10);

/// After this time, a record that a data loss has deleted counts as removed for callers that have no replica.
const MAX_UNPROVEN_DURATION: Duration = Duration::from_hours(24);

const NO_MEMBER_REASON: &str =
    "the arbiter has lost data, and no member has reported the match since";

/// What the arbiter shows to a replica of a match whose record was once stored.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RecordEvidence {
    /// The record, which has an end or is verified.
    Found(Box<Versioned<MatchRecord>>),
    /// The match was removed.
    Removed,
    /// The shard has lost the record. Its present content begins at this revision.
    Lost(Revision),
}

/// Returns the key that shows since when a match from before a data loss has had a verified record again.
fn format_marker_key(descriptor: &MatchDescriptor) -> String {
    format!("restored/{}", descriptor.id)
}

/// A clock that is behind `time` extends no wait by more than its length.
fn measure_distance(time: WallTime) -> Duration {
    Duration::from_nanos(WallTime::from(SystemTime::now()).0.abs_diff(time.0))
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

    /// Fails as unavailable for [`RESTORATION_DURATION`] after a data loss, when a name without a record may
    /// belong to a running match. Call it after the read that it qualifies.
    pub fn require_complete_records(&self) -> Result<(), ArbiterError> {
        match self.find_data_loss_time().map(measure_distance) {
            Some(age) if age < RESTORATION_DURATION => Err(ArbiterError::Unavailable(format!(
                "it lost data {} s ago, and the agents are restoring their records",
                age.as_secs()
            ))),
            _ => Ok(()),
        }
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

    /// Returns whether the host of `identity` was removed or has a later agent, so that this one never
    /// returns. A record that a data loss has deleted or brought back does not show that.
    pub async fn is_agent_replaced(&self, identity: &HostIdentity) -> Result<bool, ArbiterError> {
        if let Some(Versioned { value, revision }) =
            self.get_record::<HostRecord>(&identity.name).await?
        {
            return Ok(value.identity.agent != identity.agent && !self.predates_data_loss(revision));
        }
        if self.shards.find_content(0).is_some_and(|content| content.get_loss_time().is_none()) {
            return Ok(true);
        }
        let fence_key = format_fence_key(&format_checked_key::<HostRecord>(&identity.name)?);
        let fence = self.shards.root.read_key(Call::new(Queue::Reads), &fence_key).await?;
        Ok(fence.is_some_and(|fence| !fence.predates_loss)
            && self.require_complete_records().is_ok())
    }

    /// Returns the highest revision of a shard that this client has seen.
    pub fn get_shard_revision(&self, shard_index: u8) -> Revision {
        let content = self.shards.find_content(shard_index);
        join_revision(shard_index, content.map_or(Revision(0), |it| it.get_observed_revision()))
    }

    /// Returns what `stored` proves to a replica of the match of `descriptor`. It is the result of a request
    /// that was sent when the replica knew `known_revision`, which is that of its record, or of
    /// [`RecordEvidence::Lost`].
    ///
    /// If the shard lacks a write of its present content, that content is replaced. So any replica detects
    /// a rollback, even if the host that made the write has died since.
    pub async fn evaluate_match_record(
        &self,
        descriptor: &MatchDescriptor,
        known_revision: Revision,
        stored: Option<Versioned<MatchRecord>>,
    ) -> Result<RecordEvidence, ArbiterError> {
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
            _ => {}
        }
        let shard_index = descriptor.arbiter_shard;
        let store = self.shards.get_store(Call::new(Queue::Reads), shard_index).await?;
        let get_loss_revision =
            || store.find_content().map_or(Revision(0), |content| content.get_loss_revision());
        let known_revision = split_revision(known_revision).1;
        if known_revision > get_loss_revision() {
            store.report_lost_write(known_revision).await?;
        }
        Ok(RecordEvidence::Lost(join_revision(shard_index, get_loss_revision())))
    }

    /// Returns whether a record of `name` that a preceding read has not found was removed, and not lost.
    pub async fn is_removal_proven<T: StoredRecord>(
        &self,
        name: &str,
    ) -> Result<bool, ArbiterError> {
        if self.find_data_loss_time().is_none_or(|it| measure_distance(it) > MAX_UNPROVEN_DURATION)
        {
            return Ok(true);
        }
        let revisions = self.list_removed_revisions::<T>(name).await?;
        Ok(revisions.into_iter().any(|revision| self.is_current_revision(revision)))
    }

    /// Returns whether the match of `descriptor`, whose record a preceding read has not found, was removed.
    /// `known_revision` is the latest revision of that record that the caller has seen, or that of
    /// [`RecordEvidence::Lost`], or 0.
    ///
    /// The proof is a delete after that revision in the same content, so it does not rely on the detection of
    /// a data loss.
    pub async fn is_match_removed(
        &self,
        descriptor: &MatchDescriptor,
        known_revision: Revision,
    ) -> Result<bool, ArbiterError> {
        let (name, call) = (&descriptor.name, Call::new(Queue::Reads));
        let store = self.shards.get_store(call, descriptor.arbiter_shard).await?;
        let (marker_key, fence_key) = (
            format_marker_key(descriptor),
            format_fence_key(&format_checked_key::<MatchRecord>(name)?),
        );
        let (marker, fence) =
            tokio::try_join!(store.read_key(call, &marker_key), store.read_key(call, &fence_key))?;
        let (Some(content), Some(fence)) = (store.find_content(), fence) else { return Ok(false) };
        let stored_since = match (split_revision(known_revision).1, marker) {
            (Revision(0), _) => content.get_loss_revision(),
            (revision, _)
                if content.contains_revision(revision)
                    && revision > content.get_loss_revision() =>
            {
                revision
            }
            (_, Some(marker)) if marker.revision > content.get_loss_revision() => marker.revision,
            _ => return Ok(false),
        };
        // Keys share fences, and a listing that finds no record behind a pointer writes one too.
        Ok(fence.revision > stored_since && self.has_removal_since::<MatchRecord>(name, 0).await?)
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
        // A removal that `is_match_removed` misses follows this read, and fails the creation.
        let generation = self.get_generation::<MatchRecord>(name).await?;
        let mut stored = self.get_record_from_shard::<MatchRecord>(*arbiter_shard, name).await?;
        if stored.as_ref().is_none_or(|stored| stored.value.descriptor.id != *id)
            && self.is_match_removed(&record.descriptor, known_revision).await?
        {
            return Ok(stored);
        }
        // Each write has a condition on a revision from before this check.
        while self.is_current_revision(shard_revision) {
            match &stored {
                None => {
                    let condition = CreationCondition { generation, shard_revision };
                    stored = self.write_record(name, Revision(0), Some(condition), record).await?;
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
                    // The new revision shows that the match still has a replica.
                    stored = self.compare_and_swap(name, *revision, value).await?;
                }
                Some(other) if split_revision(other.revision).0 != *arbiter_shard => {
                    self.delete_record::<MatchRecord>(name, Some(other.revision)).await?;
                    stored = self.get_record(name).await?;
                }
                Some(other) => stored = self.compare_and_swap(name, other.revision, record).await?,
            }
        }
        self.write_marker(stored.as_ref().filter(|stored| stored.value.descriptor.id == *id))
            .await?;
        Ok(stored)
    }

    /// Lets the unverified record `stored` continue in a new generation if a replica has offered it since the
    /// data loss, and otherwise records that the match is lost. Returns what is stored afterwards.
    pub async fn accept_unverified_record(
        &self,
        mut stored: Versioned<MatchRecord>,
    ) -> Result<Option<MatchRecord>, ArbiterError> {
        while stored.value.is_unverified {
            let record = &stored.value;
            let decision = match self.predates_data_loss(stored.revision) {
                true => record.create_loss(NO_MEMBER_REASON.into(), SystemTime::now().into()),
                false => record.create_acceptance().ok_or_else(|| {
                    ArbiterError::InvalidRequest(format!(
                        "match {} is at epoch {}, which no generation follows",
                        record.descriptor.name, record.epoch
                    ))
                })?,
            };
            self.require_complete_records()?;
            let name = &decision.descriptor.name;
            let current = self.compare_and_swap(name, stored.revision, &decision).await?;
            self.write_marker(current.as_ref().filter(|current| current.value == decision)).await?;
            match current {
                Some(current) => stored = current,
                None => return Ok(None),
            }
        }
        Ok(Some(stored.value))
    }

    /// Lets a replica that has missed the restoration of `stored` recognise its later removal.
    async fn write_marker(
        &self,
        stored: Option<&Versioned<MatchRecord>>,
    ) -> Result<(), ArbiterError> {
        let Some(Versioned { value, revision }) = stored.filter(|it| !it.value.is_unverified)
        else {
            return Ok(());
        };
        let (call, (shard_index, revision)) =
            (Call::new(Queue::Background), split_revision(*revision));
        let marker = Transaction::create_put(&format_marker_key(&value.descriptor), Vec::new());
        let transaction =
            marker.require_revision(MatchRecord::format_key(&value.descriptor.name), revision);
        let store = self.shards.get_store(call, shard_index).await?;
        store.execute_transaction(call, transaction).await.map(drop)
    }
}
