//! The stored facts that prove the removal of a match or a host.
//!
//! A tombstone is written in one transaction with the delete, in the same shard. It rolls back with that
//! shard and it expires, so its absence proves nothing.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, SystemTime};

use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use understudy_protocol::ids::{MatchId, Revision};
use understudy_protocol::records::{
    HostIdentity, HostRecord, MatchDescriptor, MatchRecord, StoredRecord,
};
use understudy_protocol::time::{HostTime, WallTime};

use crate::client::{Arbiter, Versioned, decode_entry, format_checked_key};
use crate::error::ArbiterError;
use crate::listing::ListOptions;
use crate::request::{Outcome, Scan, Selection, Transaction, Write};
use crate::shards::{join_revision, split_revision};
use crate::store::{Call, Queue, create_write};

/// The least time for which the tombstone of a match is kept.
const MIN_TOMBSTONE_LIFETIME: Duration = Duration::from_hours(2);

const SAMPLE_INTERVAL: Duration = Duration::from_mins(5);

/// After this time, a record that a data loss has deleted counts as removed for callers that have no replica.
const MAX_UNPROVEN_DURATION: Duration = Duration::from_hours(24);

/// The bound on the tombstones that one sweep reads in a shard: four times those of 33 removals a second.
const MAX_SWEPT_COUNT: u32 = 4096;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct MatchTombstone {
    expires_at: WallTime,
}

impl StoredRecord for MatchTombstone {
    const KEY_PREFIX: &'static str = "removed/";
}

pub(crate) fn format_tombstone_key(id: MatchId) -> String {
    MatchTombstone::format_key(&format!("{:016x}", id.0))
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct HostTombstone {
    /// See [`HostRemoval::revision`]. That of the key itself changes with each data loss.
    #[serde(default)]
    revision: Revision,
}

/// What the tombstone of a host says.
#[derive(Debug, Clone, Copy)]
pub struct HostRemoval {
    /// The revision of shard 0 before the removal. Only a later registration of the host has a higher one.
    pub revision: Revision,
    /// Whether shard 0 has lost data since, perhaps with such a registration.
    pub predates_loss: bool,
}

/// Deletes the expired tombstones of matches, in 256 buckets.
///
/// The expiry is by the clock of another host, so a tombstone must also have existed for `MIN_TOMBSTONE_LIFETIME`
/// by the monotonic clock of this one.
pub struct TombstoneSweeper {
    arbiter: Arbiter,
    /// The revisions of all shards at intervals of [`SAMPLE_INTERVAL`]. At most the first is older than that lifetime.
    samples: VecDeque<(HostTime, Vec<Revision>)>,
}

impl TombstoneSweeper {
    /// Creates a sweeper that has no samples.
    pub fn new(arbiter: Arbiter) -> Self {
        Self { arbiter, samples: VecDeque::new() }
    }

    /// Notes the present revisions, if a sample is due.
    pub fn sample_revisions(&mut self, now: HostTime) {
        if self.samples.back().is_none_or(|(time, _)| now - *time >= SAMPLE_INTERVAL) {
            let shard_indexes = 0..self.arbiter.count_shards();
            let revisions =
                shard_indexes.map(|it| split_revision(self.arbiter.get_shard_revision(it)).1);
            self.samples.push_back((now, revisions.collect()));
        }
        while self.samples.get(1).is_some_and(|(time, _)| now - *time >= MIN_TOMBSTONE_LIFETIME) {
            self.samples.pop_front();
        }
    }

    /// Sweeps the matches whose identifiers begin with the byte `bucket`.
    pub async fn sweep_bucket(&self, bucket: u8, now: HostTime) -> Result<(), ArbiterError> {
        match self.samples.front().filter(|(time, _)| now - *time >= MIN_TOMBSTONE_LIFETIME) {
            Some((_, max_revisions)) => self.arbiter.sweep_tombstones(bucket, max_revisions).await,
            None => Ok(()),
        }
    }
}

impl StoredRecord for HostTombstone {
    const KEY_PREFIX: &'static str = "removed-hosts/";
}

fn read_wall_time() -> WallTime {
    SystemTime::now().into()
}

impl Arbiter {
    /// Removes the ended match of `stored`, unless its record has changed. Returns whether its name is absent.
    /// The tombstone outlasts `retention`, after which no host restores the record.
    pub async fn remove_match_record(
        &self,
        stored: &Versioned<MatchRecord>,
        retention: Duration,
    ) -> Result<bool, ArbiterError> {
        let descriptor = &stored.value.descriptor;
        self.log_removal::<MatchRecord>(&descriptor.name, stored.revision).await?;
        let absent_revision = join_revision(descriptor.arbiter_shard, Revision(0));
        // If a data loss has deleted the record, the tombstone prevents its restoration.
        let is_absent = self
            .write_tombstone(&descriptor.name, descriptor.id, stored.revision, retention)
            .await?
            || self
                .write_tombstone(&descriptor.name, descriptor.id, absent_revision, retention)
                .await?;
        if !is_absent || descriptor.arbiter_shard == 0 {
            return Ok(is_absent);
        }
        let key = MatchRecord::format_key(&descriptor.name);
        self.shards.release_pointer(Call::new(Queue::Background), &key).await
    }

    /// Stores the removal of the match of `descriptor` again, which a data loss may have undone.
    pub async fn repeat_removal(
        &self,
        descriptor: &MatchDescriptor,
        retention: Duration,
    ) -> Result<(), ArbiterError> {
        let MatchDescriptor { id, name, arbiter_shard, .. } = descriptor;
        let (call, key) = (Call::new(Queue::Background), MatchRecord::format_key(name));
        if !self.has_tombstone(*arbiter_shard, *id).await? {
            let store = self.shards.get_store(call, *arbiter_shard).await?;
            let put =
                Transaction::create_put(&format_tombstone_key(*id), encode_tombstone(retention));
            store.execute_transaction(call, put).await?;
        }
        while let Some(stored) =
            self.get_record_from_shard::<MatchRecord>(*arbiter_shard, name).await?
            && stored.value.descriptor.id == *id
        {
            self.shards
                .replace_key(Call::new(Queue::Background), &key, stored.revision, None)
                .await?;
        }
        Ok(())
    }

    /// Replaces the record `name` by the tombstone of the match `id`, and returns whether it had the revision
    /// `expected`.
    pub(crate) async fn write_tombstone(
        &self,
        name: &str,
        id: MatchId,
        expected: Revision,
        retention: Duration,
    ) -> Result<bool, ArbiterError> {
        let (key, (shard_index, expected)) =
            (MatchRecord::format_key(name), split_revision(expected));
        let call = self.start_call(Queue::Background).await;
        let store = self.shards.get_store(call, shard_index).await?;
        loop {
            let mut delete =
                create_write(&key, Some(expected), store.get_observed_revision(), None);
            let (key, value) = (format_tombstone_key(id), encode_tombstone(retention));
            delete.writes.push(Write::Put { key, value });
            match store.execute_transaction(call, delete).await? {
                // The delete of another key has written the fence.
                Outcome::Read(None) if expected == Revision(0) => {}
                outcome => return Ok(matches!(outcome, Outcome::Written(_))),
            }
        }
    }

    pub(crate) async fn has_tombstone(
        &self,
        shard_index: u8,
        id: MatchId,
    ) -> Result<bool, ArbiterError> {
        let call = self.start_call(Queue::Reads).await;
        let store = self.shards.get_store(call, shard_index).await?;
        Ok(store.read_key(call, &format_tombstone_key(id)).await?.is_some())
    }

    /// Returns whether a data loss may explain why a preceding read has found no record.
    pub fn may_lack_records(&self) -> bool {
        let is_recent = |time: WallTime| {
            Duration::from_nanos(read_wall_time().0.abs_diff(time.0)) <= MAX_UNPROVEN_DURATION
        };
        // The time is that of another host. A client that has seen the recovery measures the age itself.
        let is_recovery_recent = self
            .shards
            .list_contents()
            .any(|it| it.has_recovery() && it.get_age() <= MAX_UNPROVEN_DURATION);
        self.find_data_loss_time().is_some_and(is_recent)
            || is_recovery_recent
            || !self.has_complete_records()
    }

    /// Returns whether the match `id`, whose record a preceding read has not found, was removed. `false` means
    /// that this is unknown.
    pub async fn is_removal_proven(&self, id: MatchId) -> Result<bool, ArbiterError> {
        if !self.may_lack_records() {
            return Ok(true);
        }
        let reads = (0..self.count_shards()).map(|index| self.has_tombstone(index, id));
        let results = join_all(reads).await;
        match results.iter().any(|result| matches!(result, Ok(true))) {
            true => Ok(true),
            false => results.into_iter().try_fold(false, |_, result| result),
        }
    }

    /// Deletes the expired tombstones of `bucket`, in each shard up to its element of `max_revisions`.
    async fn sweep_tombstones(
        &self,
        bucket: u8,
        max_revisions: &[Revision],
    ) -> Result<(), ArbiterError> {
        let sweep_shard = async |shard_index: u8| {
            let store = self.shards.get_store(Call::new(Queue::Background), shard_index).await?;
            store.yield_to_claims().await;
            let start = MatchTombstone::format_key(&format!("{bucket:02x}"));
            let selection =
                Selection::Entries { limit: MAX_SWEPT_COUNT, changed_since: Revision(0) };
            let mut entries =
                store.scan_keys(Scan { end: format!("{start}g"), start, selection }).await?.entries;
            let now = read_wall_time();
            entries.retain(|it| {
                it.revision <= max_revisions[usize::from(shard_index)]
                    && decode_entry::<MatchTombstone>(it).is_ok_and(|it| it.value.expires_at < now)
            });
            for chunk in entries.chunks(256) {
                let deletes = chunk.iter().map(|entry| {
                    let writes = vec![Write::Delete { key: entry.key.clone() }];
                    let delete = Transaction { writes, ..Transaction::create_read(&entry.key) }
                        .require_revision(entry.key.clone(), entry.revision);
                    store.execute_transaction(Call::new(Queue::Background), delete)
                });
                try_join_all(deletes).await?;
            }
            Ok(())
        };
        join_all((0..max_revisions.len() as u8).map(sweep_shard)).await.into_iter().collect()
    }

    /// Removes the host `name` if its record has the revision `expected`, where 0 means absent. Returns whether
    /// it is removed.
    pub async fn remove_host_record(
        &self,
        name: &str,
        mut expected: Revision,
    ) -> Result<bool, ArbiterError> {
        let (key, root) = (format_checked_key::<HostRecord>(name)?, &self.shards.root);
        let call = self.start_call(Queue::Background).await;
        loop {
            let mut delete = create_write(&key, Some(expected), root.get_observed_revision(), None);
            let value = HostTombstone { revision: root.get_observed_revision() }.encode_record();
            delete.writes.push(Write::Put { key: HostTombstone::format_key(name), value });
            match root.execute_transaction(call, delete).await? {
                Outcome::Read(None) => expected = Revision(0),
                outcome => return Ok(matches!(outcome, Outcome::Written(_))),
            }
        }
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
        self.has_host_tombstone(&identity.name).await
    }

    /// Returns whether the host `name` was removed after the latest data loss of shard 0. After an earlier
    /// removal, it may have registered again among the lost writes.
    pub async fn has_host_tombstone(&self, name: &str) -> Result<bool, ArbiterError> {
        let key = HostTombstone::format_key(name);
        let tombstone = self.shards.root.read_key(Call::new(Queue::Reads), &key).await?;
        Ok(tombstone.is_some_and(|entry| !entry.predates_loss))
    }

    /// Returns the hosts that have a tombstone for which `is_selected` holds, and no record.
    pub async fn list_removed_hosts(
        &self,
        is_selected: impl Fn(&str, HostRemoval) -> bool,
    ) -> Result<BTreeSet<String>, ArbiterError> {
        let mut names = BTreeSet::new();
        for (name, Versioned { value, revision }) in
            self.list_records::<HostTombstone>(ListOptions::default()).await?.records
        {
            let predates_loss = self.predates_data_loss(revision);
            if is_selected(&name, HostRemoval { revision: value.revision, predates_loss }) {
                names.insert(name);
            }
        }
        if !names.is_empty() {
            let hosts = self.list_records::<HostRecord>(ListOptions::default()).await?.records;
            hosts.iter().for_each(|(name, _)| _ = names.remove(name));
        }
        Ok(names)
    }
}

fn encode_tombstone(retention: Duration) -> Vec<u8> {
    let lifetime = retention.saturating_mul(2).max(MIN_TOMBSTONE_LIFETIME);
    let nanoseconds = u64::try_from(lifetime.as_nanos()).unwrap_or(u64::MAX);
    MatchTombstone { expires_at: WallTime(read_wall_time().0.saturating_add(nanoseconds)) }
        .encode_record()
}

#[cfg(test)]
mod tests {
    use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};

    use super::*;

    #[tokio::test]
    async fn a_sweep_deletes_only_the_expired_tombstones_of_its_bucket() {
        let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
        let etcd = LocalEtcd::start_cluster(options).await.unwrap();
        let arbiter = Arbiter::connect_client(&etcd.get_config()).await.unwrap();
        let expired = MatchTombstone { expires_at: WallTime(1) }.encode_record();
        let tombstones = [
            (0x0aff << 48, expired.clone(), false),
            (0x0a00 << 48, encode_tombstone(Duration::ZERO), true),
            (0x0b00 << 48, expired, true),
        ];
        for (id, value, _) in &tombstones {
            let put = Transaction::create_put(&format_tombstone_key(MatchId(*id)), value.clone());
            arbiter.shards.root.execute_transaction(Call::new(Queue::Claims), put).await.unwrap();
        }
        let (mut sweeper, now) =
            (TombstoneSweeper::new(arbiter.clone()), HostTime(0) + MIN_TOMBSTONE_LIFETIME);
        sweeper.sample_revisions(HostTime(0));
        sweeper.sweep_bucket(0x0a, HostTime(now.0 - 1)).await.unwrap();
        assert!(arbiter.has_tombstone(0, MatchId(tombstones[0].0)).await.unwrap());

        // A host whose clock is behind writes one that has expired already.
        let late = (0x0a01 << 48, tombstones[0].1.clone(), true);
        let put = Transaction::create_put(&format_tombstone_key(MatchId(late.0)), late.1.clone());
        arbiter.shards.root.execute_transaction(Call::new(Queue::Claims), put).await.unwrap();
        sweeper.sample_revisions(now);
        sweeper.sweep_bucket(0x0a, now).await.unwrap();
        for (id, _, is_kept) in tombstones.into_iter().chain([late]) {
            assert_eq!(arbiter.has_tombstone(0, MatchId(id)).await.unwrap(), is_kept, "{id:x}");
        }
    }
}
