//! Compares the records on the disk of this host with the arbiter, and restores those that it has lost.

use std::sync::Arc;

use understudy_arbiter::{RecordEvidence, Versioned};
use understudy_protocol::records::MatchRecord;
use understudy_results::MatchCopy;

use super::ApiState;
use super::error::ApiResult;
use crate::disk::FILE_TIMEOUT;
use crate::results::SavedRecord;

impl ApiState {
    /// Returns the record in `copy`. It first writes the end that a former member has left, and a removal that
    /// this agent was told of, which needs no arbiter.
    pub(crate) async fn load_saved_record(&self, copy: &Arc<MatchCopy>) -> Option<SavedRecord> {
        let (results, match_id) = (self.node.get_results(), copy.get_id());
        let unwritten = results.unwritten_ends.lock().get(&match_id).cloned();
        let is_removed = self.expiry.is_removed(match_id);
        let add_removal = move |saved: SavedRecord| SavedRecord {
            is_removed: saved.is_removed || is_removed,
            ..saved
        };
        let fallback = unwritten.clone().map(add_removal);
        let load = results.run_operation(copy, FILE_TIMEOUT, move |copy, _| {
            let stored = copy.read_record()?.and_then(|bytes| SavedRecord::decode_file(&bytes));
            let saved = stored.clone().or(unwritten).map(add_removal);
            if let Some(changed) = saved.as_ref().filter(|_| saved != stored) {
                copy.write_record(&changed.encode_file())?;
            }
            Ok(saved)
        });
        // The reconciler repairs a copy that cannot be read or written.
        let Ok(saved) = load.await else { return fallback };
        // A member may have completed during the operation.
        if let Some(saved) = &saved {
            results.unwritten_ends.lock().remove(&match_id);
            if saved.is_removed {
                self.expiry.record_removal(match_id);
            }
        }
        saved
    }

    /// Writes the ended record `stored` to `copy`.
    pub(super) async fn save_record(
        &self,
        copy: &Arc<MatchCopy>,
        Versioned { value, revision }: Versioned<MatchRecord>,
    ) -> anyhow::Result<()> {
        let is_removed = self.expiry.is_removed(copy.get_id());
        let bytes = SavedRecord { is_removed, ..SavedRecord::new(value, revision) }.encode_file();
        let results = self.node.get_results();
        results.run_operation(copy, FILE_TIMEOUT, move |copy, _| copy.write_record(&bytes)).await
    }

    /// Stores `saved`, which is the record in `copy`, if the arbiter has lost it, and marks the copy if its match
    /// is known to be removed. Returns whether the arbiter has exactly this record.
    ///
    /// After a restart of all agents, nothing else shows such a loss.
    pub(super) async fn restore_saved_record(
        &self,
        copy: &Arc<MatchCopy>,
        SavedRecord { record, revision, is_removed }: &SavedRecord,
    ) -> ApiResult<bool> {
        let (arbiter, descriptor) = (self.arbiter.create_advisory_client(), &record.descriptor);
        let shard_index = descriptor.arbiter_shard;
        let stored =
            arbiter.get_record_from_shard::<MatchRecord>(shard_index, &descriptor.name).await?;
        let is_stored = stored.as_ref().is_some_and(|it| it.value.descriptor.id == descriptor.id);
        if *is_removed {
            if is_stored {
                arbiter.repeat_removal(descriptor, self.expiry.get_retention(record, [])).await?;
            }
            return Ok(false);
        }
        let is_removed = match (&stored, revision) {
            (Some(stored), _) if !record.supersedes_record(&stored.value) => {
                if is_stored {
                    return Ok(stored.value == *record);
                }
                // Only a removal frees the name of an ended match.
                stored.value.descriptor.created_at > descriptor.created_at
            }
            // Its tombstone may have expired too.
            _ if !is_stored && self.expiry.is_older_than_retention(record) => return Ok(false),
            (_, Some(revision)) => {
                arbiter.evaluate_match_record(descriptor, *revision, stored.clone()).await?
                    == RecordEvidence::Removed
            }
            (_, None) => !is_stored && arbiter.is_unversioned_end_removed(descriptor).await?,
        };
        if is_removed {
            self.expiry.record_removal(descriptor.id);
            self.load_saved_record(copy).await;
            return Ok(false);
        }
        let shard_revision = arbiter.get_shard_revision(shard_index);
        let stored = arbiter.supersede_match_record(shard_revision, stored, record).await?;
        Ok(stored.is_some_and(|stored| stored.value == *record))
    }
}
