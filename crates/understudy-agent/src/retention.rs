//! Removes ended matches, unused file content and abandoned spares once their time has passed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::Instant;
use understudy_arbiter::{ArbiterError, ListOptions};
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::MatchRecord;
use understudy_results::MatchCopy;

use crate::api::ApiState;
use crate::disk::{DiskTimeout, FILE_TIMEOUT, run_file_operation, start_file_operation};
use crate::expiry::is_data_loss_recent;
use crate::host::Host;
use crate::mailbox::{SlotView, collect_from_replicas};
use crate::match_removal::{delete_match, delete_status};

const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(60);

/// The interval while the disk is nearly full.
const SHORTAGE_SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Content stays at least this long, which covers the time between its import and its log record.
const MIN_CONTENT_AGE: Duration = Duration::from_secs(600);

const REMOVAL_CONCURRENCY: usize = 8;

pub(crate) async fn run_retention(host: Arc<Host>, api: Arc<ApiState>, retention: Duration) {
    let mut sweeper =
        Sweeper { host, api, retention, unresolved_ids: None, idle_since: HashMap::new() };
    loop {
        let due_at = Instant::now() + (retention / 4).clamp(MIN_SWEEP_INTERVAL, MAX_SWEEP_INTERVAL);
        loop {
            tokio::time::sleep_until(due_at.min(Instant::now() + SHORTAGE_SWEEP_INTERVAL)).await;
            if Instant::now() >= due_at || sweeper.lacks_disk_space() {
                break;
            }
        }
        if let Err(error) = sweeper.remove_expired_state().await {
            tracing::warn!("cannot remove expired state: {error:#}");
        }
    }
}

struct Sweeper {
    host: Arc<Host>,
    api: Arc<ApiState>,
    retention: Duration,
    /// The matches that were stored at the first sweep, until a listing has given their names. A directory
    /// lacks its name after a failed write, or if release 0.2.0 stored it.
    unresolved_ids: Option<HashSet<MatchId>>,
    /// When a sweep first found each copy that has no directory and no replica.
    idle_since: HashMap<MatchId, Instant>,
}

/// A copy of results without a replica.
struct IdleCopy {
    copy: Arc<MatchCopy>,
    /// Whether nothing in it has changed for the retention time, or its match is removed and the disk is
    /// nearly full. If not, only a redundant copy is removed.
    is_expired: bool,
}

impl Sweeper {
    async fn remove_expired_state(&mut self) -> anyhow::Result<()> {
        let (host, results) = (self.host.clone(), self.host.results.clone());
        run_file_operation(FILE_TIMEOUT, move |_| results.store.open_stored_copies()).await?;
        let mut copies = host.results.store.list_copies();
        self.unresolved_ids.get_or_insert_with(|| copies.iter().map(|it| it.get_id()).collect());
        let mut hosted = host.spares.list_contents();
        let describe_slot = |SlotView { replica, .. }: &SlotView<'_>| {
            (replica.get_descriptor().id, replica.get_prerequisites().contents)
        };
        hosted.extend(collect_from_replicas(&host.mailboxes, describe_slot).await);
        let contents: HashSet<_> = hosted
            .iter()
            .flat_map(|(_, contents)| contents.iter().map(|content| content.hash))
            .collect();
        let (cache, min_age) = (host.content_cache.clone(), self.retention.max(MIN_CONTENT_AGE));
        start_file_operation(Arc::default(), move |_| cache.remove_unused(&contents, min_age))
            .await?;

        let hosted_ids: HashSet<MatchId> = hosted.iter().map(|(match_id, _)| *match_id).collect();
        copies.retain(|copy| !hosted_ids.contains(&copy.get_id()));
        self.idle_since.retain(|id, _| {
            !hosted_ids.contains(id) && host.results.store.find_copy(*id).is_some()
        });
        let (mut idle_copies, mut errors) = (Vec::new(), Vec::new());
        for copy in copies {
            let match_id = copy.get_id();
            match self.inspect_copy(copy).await {
                Ok(copy) => idle_copies.extend(copy),
                Err(error) if error.is::<DiskTimeout>() => return Err(error),
                Err(error) => errors.push(error.context(format!("match {match_id}"))),
            }
        }
        if idle_copies.iter().any(|it| self.is_unresolved(&it.copy)) {
            errors.extend(self.resolve_names().await.err().map(Into::into));
        }
        idle_copies.retain(|it| !self.is_unresolved(&it.copy));
        // One failure, such as that of an arbiter shard, keeps no other copy.
        let removals: Vec<_> = idle_copies.iter().map(|it| self.remove_if_expired(it)).collect();
        let results = stream::iter(removals).buffer_unordered(REMOVAL_CONCURRENCY);
        errors.extend(results.collect::<Vec<_>>().await.into_iter().filter_map(Result::err));

        errors.into_iter().next().map_or(Ok(()), Err)
    }

    async fn inspect_copy(&mut self, copy: Arc<MatchCopy>) -> anyhow::Result<Option<IdleCopy>> {
        let (match_id, stored_copy) = (copy.get_id(), copy.clone());
        self.host.results.find_name(&copy).await?;
        let age = run_file_operation(FILE_TIMEOUT, move |_| stored_copy.measure_age()).await?;
        let age = age.unwrap_or_else(|| {
            self.idle_since.entry(match_id).or_insert_with(Instant::now).elapsed()
        });
        let is_expired = age >= self.retention
            || (self.lacks_disk_space() && self.api.expiry.is_removed(match_id));
        let is_idle =
            is_expired || (self.lacks_disk_space() && !self.api.expiry.has_observed_end(match_id));
        Ok(is_idle.then_some(IdleCopy { copy, is_expired }))
    }

    fn lacks_disk_space(&self) -> bool {
        self.host.load.lacks_disk_space.load(Ordering::Relaxed)
    }

    fn is_unresolved(&self, copy: &MatchCopy) -> bool {
        copy.get_name().is_none()
            && self.unresolved_ids.as_ref().is_some_and(|ids| ids.contains(&copy.get_id()))
    }

    /// Finds the names of the matches that an earlier run of the agent has stored.
    async fn resolve_names(&mut self) -> Result<(), ArbiterError> {
        let match_ids = self.unresolved_ids.get_or_insert_default();
        let arbiter = self.host.arbiter.create_advisory_client();
        let mut pages = arbiter.start_listing::<MatchRecord>(ListOptions::default());
        while let Some(page) = pages.receive_page().await? {
            for (name, record) in page.records {
                let copy = self.host.results.store.find_copy(record.value.descriptor.id);
                copy.inspect(|copy| copy.set_name(&name));
            }
        }
        match_ids.clear();
        Ok(())
    }

    async fn remove_if_expired(
        &self,
        IdleCopy { copy, is_expired }: &IdleCopy,
    ) -> anyhow::Result<()> {
        let (arbiter, match_id) = (&self.host.arbiter, copy.get_id());
        let mut is_record_deleted = false;
        if let Some(name) = copy.get_name() {
            let record = arbiter.get_record::<MatchRecord>(name).await?;
            match record.filter(|record| record.value.descriptor.id == match_id) {
                Some(record) if self.is_retained(&record.value).await? => return Ok(()),
                Some(record) if record.value.end.is_none() => {
                    if !self.api.copy_to_members(match_id, name).await {
                        tracing::info!(name, "a copy stays until all members have its bytes");
                        return Ok(());
                    }
                }
                _ if !is_expired => return Ok(()),
                Some(record) => {
                    let retention = self.api.expiry.get_retention(&record.value, []);
                    is_record_deleted =
                        delete_match(arbiter, &self.host.store, &record, retention).await?;
                }
                None if self.may_have_lost_record(match_id).await? => return Ok(()),
                None => {
                    delete_status(arbiter, match_id, name).await?;
                    is_record_deleted = arbiter.is_removal_proven(match_id).await.unwrap_or(false);
                }
            }
        } else if !is_expired {
            return Ok(());
        }
        let results = self.host.results.clone();
        results.exports.discard_exports(match_id);
        let remove_copy = move |_: &_| {
            let result = results.store.remove_copy(match_id);
            if is_record_deleted
                && let Err(error) = results.store.get_expiry_log().append_match(match_id)
            {
                tracing::warn!(%match_id, %error, "cannot log the expiry of a match");
            }
            result
        };
        start_file_operation(Arc::default(), remove_copy).await?;
        self.api.expiry.forget_end(match_id);
        tracing::info!(%match_id, "removed the results of a match");
        Ok(())
    }

    /// Returns whether the copy on this host, which has no replica, stays even if other hosts have its bytes.
    async fn is_retained(&self, record: &MatchRecord) -> Result<bool, ArbiterError> {
        if record.end.is_some() {
            return Ok(!self.api.expiry.has_expired(&self.host.arbiter, record).await?);
        }
        // A match that still names this host may be lost.
        let own_name = &self.host.identity.name;
        Ok(record.is_unverified
            || record.list_members().any(|member| member.host.name == *own_name))
    }

    /// Returns whether a data loss of the arbiter within the retention time may explain a missing record.
    async fn may_have_lost_record(&self, match_id: MatchId) -> Result<bool, ArbiterError> {
        let arbiter = &self.host.arbiter;
        Ok((is_data_loss_recent(arbiter, self.retention) == Some(true)
            || !arbiter.has_complete_records())
            && !self.api.expiry.is_removed(match_id)
            && !arbiter.is_removal_proven(match_id).await?)
    }
}
