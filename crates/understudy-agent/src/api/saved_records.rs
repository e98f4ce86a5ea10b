//! Compares the records on the disk of this host with the arbiter, and restores those that it has lost.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::{StreamExt, stream};
use understudy_arbiter::{RecordEvidence, Versioned};
use understudy_matchmaking::Lifecycle;
use understudy_protocol::ids::{MatchId, Revision};
use understudy_protocol::records::{MatchRecord, Member};
use understudy_results::MatchCopy;

use super::ApiState;
use super::error::ApiResult;
use crate::disk::FILE_TIMEOUT;
use crate::expiry::is_data_loss_recent;
use crate::results::SavedRecord;
use crate::sdk_mirror::{extract_report, restore_final_report};

/// The interval at which the changed records of members are saved. Each takes three syncs.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_SAVE_COUNT: usize = 8;

/// The age of its newest file up to which a match whose agents are all gone is offered.
const MAX_OFFERED_AGE: Duration = Duration::from_hours(24);

/// Keeps the latest record of each member on the disk, so that a match that dies together with the arbiter is
/// listed, and its replaced members do not continue it. It never returns.
pub(super) async fn save_running_records(state: &ApiState) {
    let results = state.node.get_results();
    let mut saved_revisions = Arc::<HashMap<MatchId, Revision>>::default();
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let (members, unchanged_ids) =
            state.node.list_changed_member_records(saved_revisions.clone()).await;
        let saves = Vec::from_iter(members.into_iter().map(|member| async move {
            let revision = member.revision.filter(|_| member.record.end.is_none())?;
            let copy =
                results.open_copy(member.record.descriptor.id, &member.record.descriptor.name);
            let offer =
                MatchRecord { is_unverified: true, offered_revision: revision, ..member.record };
            let bytes = SavedRecord::new(offer, revision).encode_file();
            let write = results.run_operation(&copy, FILE_TIMEOUT, move |copy, _| {
                copy.write_running_record(&bytes)
            });
            // The next round repeats a failed write, and the reconciler reports the disk.
            write.await.ok().map(|()| (copy.get_id(), revision))
        }));
        let saved: Vec<_> =
            stream::iter(saves).buffer_unordered(MAX_CONCURRENT_SAVE_COUNT).collect().await;
        let revisions = Arc::make_mut(&mut saved_revisions);
        revisions.retain(|id, _| unchanged_ids.contains(id));
        revisions.extend(saved.into_iter().flatten());
    }
}

impl ApiState {
    /// Returns the end in `copy`, or else the unverified record of a member that this host no longer has. It
    /// first writes the end that a former member has left, and a removal that this agent was told of, which needs
    /// no arbiter.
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
        let Some(saved) = saved else { return self.load_running_record(copy).await };
        results.unwritten_ends.lock().remove(&match_id);
        if saved.is_removed {
            self.expiry.record_removal(match_id);
        }
        Some(saved)
    }

    async fn load_running_record(&self, copy: &Arc<MatchCopy>) -> Option<SavedRecord> {
        if self.node.inspect_member(copy.get_id()).await.0 {
            return None;
        }
        let load = self
            .node
            .get_results()
            .run_operation(copy, FILE_TIMEOUT, |copy, _| copy.read_running_record());
        let saved = SavedRecord::decode_file(&load.await.ok()??)?;
        Some(SavedRecord { is_removed: self.expiry.is_removed(copy.get_id()), ..saved })
    }

    /// Returns whether the match of `record`, which is in `copy` and not in the arbiter, may have expired together
    /// with its tombstone.
    async fn may_have_expired(&self, copy: &Arc<MatchCopy>, record: &MatchRecord) -> bool {
        let retention = self.expiry.get_retention(record, []);
        if record.end.is_some() {
            return self.expiry.is_older_than_retention(record)
                && (self.expiry.is_past_retention(record, [])
                    || self.is_copy_older_than(copy, retention).await);
        }
        if self.arbiter.has_complete_records()
            && is_data_loss_recent(&self.arbiter, retention) == Some(false)
        {
            return true;
        }
        let is_running = |Member { host, .. }: &Member| {
            self.find_heard_host(&host.name)
                .is_some_and(|it| it.record.value.identity.agent == host.agent)
        };
        // A running agent may have left the match. A lost match is kept until its loss is recorded.
        let max_age =
            if record.list_members().any(is_running) { retention } else { MAX_OFFERED_AGE };
        self.is_copy_older_than(copy, max_age).await
    }

    /// Returns whether no file of `copy` has changed for `max_age`, by the clock of this host.
    async fn is_copy_older_than(&self, copy: &Arc<MatchCopy>, max_age: Duration) -> bool {
        let age =
            self.node.get_results().run_operation(copy, FILE_TIMEOUT, |copy, _| copy.measure_age());
        age.await.is_ok_and(|age| age.is_none_or(|age| age >= max_age))
    }

    /// Writes the ended record `stored` to `copy`, with the final attributes of its match. It first restores those
    /// of `previous`, which is what `copy` has.
    pub(super) async fn save_record(
        &self,
        copy: &Arc<MatchCopy>,
        Versioned { value, revision }: Versioned<MatchRecord>,
        previous: Option<&SavedRecord>,
    ) -> anyhow::Result<()> {
        let (store, descriptor) = (self.get_store(), &value.descriptor);
        let lifecycle = match previous.filter(|it| it.record.end.is_some()) {
            Some(SavedRecord { final_report: None, .. }) => Lifecycle::default(),
            Some(SavedRecord { final_report: Some(report), .. }) => {
                let restored = restore_final_report(store, descriptor, report).await?;
                restored.context("the arbiter has not taken the final attributes")?
            }
            None => store.read_lifecycle(&descriptor.name, descriptor.id).await?.value,
        };
        let final_report = extract_report(lifecycle).map(Box::new);
        let is_removed = self.expiry.is_removed(copy.get_id());
        let bytes = SavedRecord { is_removed, final_report, ..SavedRecord::new(value, revision) }
            .encode_file();
        let results = self.node.get_results();
        results.run_operation(copy, FILE_TIMEOUT, move |copy, _| copy.write_record(&bytes)).await
    }

    /// Stores `saved`, which is the record in `copy`, if the arbiter has lost it, and marks the copy if its match
    /// is known to be removed. Returns the record that the arbiter has for this match, if it has read or written one.
    ///
    /// After a restart of all agents, nothing else shows such a loss.
    pub(super) async fn restore_saved_record(
        &self,
        copy: &Arc<MatchCopy>,
        SavedRecord { record, revision, is_removed, .. }: &SavedRecord,
    ) -> ApiResult<Option<Versioned<MatchRecord>>> {
        let (arbiter, descriptor) = (self.arbiter.create_advisory_client(), &record.descriptor);
        let shard_index = descriptor.arbiter_shard;
        let stored =
            arbiter.get_record_from_shard::<MatchRecord>(shard_index, &descriptor.name).await?;
        let is_stored = stored.as_ref().is_some_and(|it| it.value.descriptor.id == descriptor.id);
        if *is_removed {
            // After a restart, this record may be the only evidence of a rollback, which repeats revisions until it is
            // detected.
            if let Some(revision) = revision
                && !self.expiry.has_observed_end(descriptor.id)
                && !self.may_have_expired(copy, record).await
            {
                arbiter.evaluate_match_record(descriptor, *revision, stored).await?;
            }
            if is_stored {
                arbiter.repeat_removal(descriptor, self.expiry.get_retention(record, [])).await?;
            }
            return Ok(None);
        }
        let is_removed = match (&stored, revision) {
            (Some(stored), _) if !record.supersedes_record(&stored.value) => {
                if is_stored {
                    return Ok(Some(stored.clone()));
                }
                // Only a removal frees the name of an ended match.
                record.end.is_some() && stored.value.descriptor.is_started_after(descriptor)
            }
            _ if !is_stored && self.may_have_expired(copy, record).await => return Ok(None),
            (_, Some(revision)) => {
                arbiter.evaluate_match_record(descriptor, *revision, stored.clone()).await?
                    == RecordEvidence::Removed
            }
            (_, None) => !is_stored && arbiter.is_unversioned_end_removed(descriptor).await?,
        };
        if is_removed {
            self.expiry.record_removal(descriptor.id);
            self.load_saved_record(copy).await;
            return Ok(None);
        }
        let shard_revision = arbiter.get_shard_revision(shard_index);
        let stored = arbiter.supersede_match_record(shard_revision, stored, record).await?;
        Ok(stored.filter(|stored| stored.value.descriptor.id == descriptor.id))
    }
}
