//! Reads a range of matches in batches, and joins each batch with its statuses and hosts. The caller
//! works on one batch while the arbiter sends the next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use futures_util::{StreamExt, stream};
use understudy_arbiter::{Arbiter, ListOptions, RecordPages, Versioned};
use understudy_matchmaking::Lifecycle;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{MatchRecord, MatchStatus, StoredRecord};

use super::ApiState;
use super::error::ApiResult;
use super::host_table::{AgentCondition, HostTable};
use super::records::StoredMatch;
use super::summary::count_members;

/// The limit on the writes that one listing makes at a time. They share a queue with claims.
pub(super) const MAX_CONCURRENT_WRITE_COUNT: usize = 64;

/// The length of a further listing of statuses. One is needed if the range has more statuses than
/// records, which differ by the few matches that start or are removed between the two reads.
const EXTRA_STATUS_COUNT: usize = 512;

/// Consecutive matches in the order of their names, and all hosts.
pub(super) struct MatchBatch {
    pub(super) matches: Vec<StoredMatch>,
    pub(super) hosts: Arc<HostTable>,
    /// The last name that the batch covers, if another match follows it.
    pub(super) next_start_after: Option<String>,
}

/// A read of the matches in a range of names.
pub(super) struct MatchScan {
    state: Arc<ApiState>,
    started_at: Instant,
    records: RecordPages<MatchRecord>,
    statuses: JoinCursor<MatchStatus>,
    lifecycles: Option<JoinCursor<Lifecycle>>,
    hosts: Arc<HostTable>,
    /// The revision up to which `hosts` reflects every write.
    hosts_revision: Revision,
}

impl MatchScan {
    pub(super) async fn start_scan(state: Arc<ApiState>, options: ListOptions) -> ApiResult<Self> {
        let started_at = state.arbiter.start_complete_read().await?;
        let records = state.arbiter.start_listing(options.clone());
        let statuses = JoinCursor::new(&state.arbiter, options);
        // The batches arrive in the background, also while failed hosts are probed.
        let Versioned { value: hosts, revision: hosts_revision } =
            state.read_versioned_hosts().await?;
        let hosts = Arc::new(hosts);
        Ok(Self { state, started_at, records, statuses, lifecycles: None, hosts, hosts_revision })
    }

    /// Like [`Self::start_scan`], and also reads the lifecycles.
    pub(super) async fn start_listing(
        state: Arc<ApiState>,
        options: ListOptions,
    ) -> ApiResult<Self> {
        state.arbiter.start_complete_read().await?;
        let lifecycles = Some(JoinCursor::new(&state.arbiter, options.clone()));
        Ok(Self { lifecycles, ..Self::start_scan(state, options).await? })
    }

    /// Returns the hosts of the latest batch.
    pub(super) fn into_hosts(self) -> HostTable {
        Arc::unwrap_or_clone(self.hosts)
    }

    /// Returns the next batch, or `None` at the end of the range.
    pub(super) async fn read_batch(&mut self) -> ApiResult<Option<MatchBatch>> {
        let Some(page) = self.records.receive_page().await? else { return Ok(None) };
        self.state.arbiter.require_complete_records(self.started_at)?;
        let next_start_after = page.last_name.filter(|_| page.has_more);
        let mut matches = Vec::with_capacity(page.records.len());
        let mut are_hosts_outdated = false;
        for (name, record) in page.records {
            let status = self.statuses.take_record(&name).await?;
            let status_revision = status.as_ref().map(|it| it.revision).unwrap_or_default();
            let is_newer = record.revision.max(status_revision) > self.hosts_revision;
            let mut stored = StoredMatch::new(record, status);
            if let Some(lifecycles) = &mut self.lifecycles {
                let lifecycle = lifecycles.take_record(&name).await?.map(|it| Box::new(it.value));
                let id = stored.record.value.descriptor.id;
                stored.lifecycle = lifecycle.filter(|lifecycle| lifecycle.belongs_to_match(id));
            }
            // A table that is older than a record cannot show that one of its hosts has failed.
            are_hosts_outdated |= is_newer && !self.is_healthy(&stored, &self.hosts);
            matches.push(stored);
        }
        if are_hosts_outdated {
            let hosts = self.state.read_versioned_hosts().await?;
            (self.hosts, self.hosts_revision) = (Arc::new(hosts.value), hosts.revision);
        }
        self.settle_orphans(&mut matches, &self.hosts).await?;
        Ok(Some(MatchBatch { matches, hosts: self.hosts.clone(), next_start_after }))
    }

    /// Returns whether no failure in `hosts` affects the summary or the record of the match.
    fn is_healthy(&self, stored: &StoredMatch, hosts: &HostTable) -> bool {
        let record = &stored.record.value;
        if record.end.is_some() {
            return !self.state.needs_settlement(&stored.record, hosts);
        }
        let mut spare_hosts = stored.status.iter().flat_map(MatchStatus::list_spare_hosts);
        count_members(record, hosts, AgentCondition::Live) == record.list_members().count()
            && spare_hosts.all(|name| hosts.can_hold_spare(name))
    }

    async fn settle_orphans(
        &self,
        matches: &mut Vec<StoredMatch>,
        hosts: &HostTable,
    ) -> ApiResult<()> {
        let state = &self.state;
        let orphans: Vec<_> =
            matches.extract_if(.., |it| state.needs_settlement(&it.record, hosts)).collect();
        if orphans.is_empty() {
            return Ok(());
        }
        let settlements = stream::iter(orphans).map(|it| state.settle_orphan(it, hosts));
        let results: Vec<_> =
            settlements.buffer_unordered(MAX_CONCURRENT_WRITE_COUNT).collect().await;
        for result in results {
            matches.extend(result?);
        }
        matches.sort_by_cached_key(|stored| stored.record.value.descriptor.name.clone());
        Ok(())
    }
}

/// The other side of a merge join with the match records.
struct JoinCursor<T> {
    arbiter: Arbiter,
    pages: RecordPages<T>,
    /// The remainder of the current page.
    records: VecDeque<(String, Versioned<T>)>,
    last_name: Option<String>,
    has_more: bool,
}

impl<T: StoredRecord + Send + 'static> JoinCursor<T> {
    fn new(arbiter: &Arbiter, options: ListOptions) -> Self {
        Self {
            arbiter: arbiter.clone(),
            last_name: options.start_after.clone(),
            pages: arbiter.start_listing(options),
            records: VecDeque::new(),
            has_more: true,
        }
    }

    /// Returns the record of `name`, which must sort after the names of all earlier calls.
    async fn take_record(&mut self, name: &str) -> ApiResult<Option<Versioned<T>>> {
        loop {
            while self.records.pop_front_if(|(other, _)| other.as_str() < name).is_some() {}
            if !self.records.is_empty() || !self.has_more {
                let entry = self.records.pop_front_if(|(other, _)| other == name);
                return Ok(entry.map(|(_, record)| record));
            }
            if let Some(page) = self.pages.receive_page().await? {
                self.records = page.records.into();
                (self.last_name, self.has_more) = (page.last_name, page.has_more);
            } else {
                self.pages = self.arbiter.start_listing(ListOptions {
                    start_after: self.last_name.clone(),
                    limit: Some(EXTRA_STATUS_COUNT),
                    ..ListOptions::default()
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
    use understudy_protocol::ids::{Epoch, MatchId};

    use super::*;

    #[tokio::test]
    async fn finds_each_status_despite_missing_and_surplus_statuses() {
        let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
        let etcd = LocalEtcd::start_cluster(options).await.unwrap();
        let arbiter = Arbiter::connect_client(&etcd.get_config()).await.unwrap();
        let end_index = 4 * EXTRA_STATUS_COUNT as u64;
        let has_status = |index: &u64| *index < end_index && !index.is_multiple_of(3);
        join_all((0..end_index).filter(has_status).map(async |index| {
            let status = MatchStatus {
                id: MatchId(index),
                epoch: Epoch(1),
                spare_host: None,
                memory_drift_step: None,
                unsupported_features: Vec::new(),
                history: Vec::new(),
                has_listened: false,
                connection_failures: Vec::new(),
                unreachable_ports: Vec::new(),
                overload: None,
                second_spare_host: None,
            };
            arbiter.put_record(&format!("{index:04}"), &status).await.unwrap();
        }))
        .await;
        for stride in [1, 7, 1000] {
            let options = ListOptions { limit: Some(10), ..ListOptions::default() };
            let mut cursor = JoinCursor::<MatchStatus>::new(&arbiter, options);
            for index in (0..end_index + 20).step_by(stride) {
                let status = cursor.take_record(&format!("{index:04}")).await.unwrap();
                assert_eq!(status.map(|it| it.value.id.0), Some(index).filter(has_status));
            }
        }
    }
}
