//! Keeps a delayed creation from restoring a name that was removed meanwhile.
//!
//! A fence protects only one request to a store, and cannot tell its keys apart. A creation that
//! takes long, or passes through several processes, instead carries the generation of its name from
//! before it began. Each removal is logged before its delete, and a creation checks that log.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use crate::client::{Arbiter, Versioned, decode_entry, format_checked_key};
use crate::error::ArbiterError;
use crate::shards::split_revision;
use crate::store::{Call, Queue, Store};

/// The number of logs over which keys are spread. It is part of the stored format.
const LOG_COUNT: u64 = 4096;

/// The bound on the removals in one log: half an hour of 60,000 removals an hour. The oldest is
/// dropped, and a creation from before it is then refused.
const MAX_REMOVAL_COUNT: usize = 8;

/// Release `fea19856` logs the revisions of the store without a base. Each base exceeds this.
const MAX_BASELESS_REVISION: Revision = Revision(1 << 44);

/// The latest removals of the keys that share a log.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct RemovalLog {
    /// The number of removals that were ever logged.
    generation: u64,
    /// The hash of the key and the revision of the record, oldest first.
    removals: VecDeque<(u64, Revision)>,
}

impl StoredRecord for RemovalLog {
    const KEY_PREFIX: &'static str = "removals/";
}

impl RemovalLog {
    fn push_removal(&mut self, removal: (u64, Revision)) {
        self.generation = self.generation.saturating_add(1);
        self.removals.push_back(removal);
        self.removals.drain(..self.removals.len().saturating_sub(MAX_REMOVAL_COUNT));
    }

    /// Returns whether the key with `key_hash` may have been removed after `generation`.
    fn has_removal_since(&self, key_hash: u64, generation: u64) -> bool {
        let later_count = self.generation.saturating_sub(generation) as usize;
        later_count > self.removals.len()
            || self.removals.iter().rev().take(later_count).any(|(hash, _)| *hash == key_hash)
    }
}

/// Returns the hash of `key` and the name of its log.
fn locate_key(key: &str) -> (u64, String) {
    let key_hash = XxHash3_64::oneshot(key.as_bytes());
    (key_hash, format!("{:03x}", key_hash % LOG_COUNT))
}

/// Returns whether `key` may have been removed after `generation`, according to the `root` store.
pub(crate) async fn has_removal_since(
    root: &Store,
    call: Call,
    key: &str,
    generation: u64,
) -> Result<bool, ArbiterError> {
    let (key_hash, log_name) = locate_key(key);
    let entry = root.read_key(call, &RemovalLog::format_key(&log_name)).await?;
    let log = entry.as_ref().map(decode_entry::<RemovalLog>).transpose()?;
    Ok(log.is_some_and(|log| log.value.has_removal_since(key_hash, generation)))
}

impl Arbiter {
    /// Returns a number that each later [`Self::remove_record`] of `name` exceeds.
    pub async fn get_generation<T: StoredRecord>(&self, name: &str) -> Result<u64, ArbiterError> {
        let (_, log_name) = locate_key(&format_checked_key::<T>(name)?);
        Ok(self.get_record::<RemovalLog>(&log_name).await?.map_or(0, |log| log.value.generation))
    }

    /// Returns whether `name` may have been removed after [`Self::get_generation`] returned `generation`.
    pub async fn has_removal_since<T: StoredRecord>(
        &self,
        name: &str,
        generation: u64,
    ) -> Result<bool, ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        has_removal_since(&self.shards.root, Call::new(Queue::Reads), &key, generation).await
    }

    /// Returns whether the log has the removal of `key` at `revision` or a later one of that shard, or may
    /// have dropped it.
    pub(crate) async fn may_have_logged_removal(
        &self,
        key: &str,
        revision: Revision,
    ) -> Result<bool, ArbiterError> {
        let (key_hash, log_name) = locate_key(key);
        let log =
            self.get_record::<RemovalLog>(&log_name).await?.map(|it| it.value).unwrap_or_default();
        let (shard_index, revision) = split_revision(revision);
        let content = self.shards.find_content(shard_index);
        let is_later = |&(hash, removed): &(u64, Revision)| {
            let (removed_index, mut removed) = split_revision(removed);
            if let Some(content) = content.as_ref().filter(|_| removed < MAX_BASELESS_REVISION) {
                removed = content.add_base(removed);
            }
            hash == key_hash && removed_index == shard_index && removed >= revision
        };
        Ok(log.generation > log.removals.len() as u64 || log.removals.iter().any(is_later))
    }

    /// Returns the highest revision of shard 0 that this client has seen.
    pub fn get_observed_revision(&self) -> Revision {
        self.shards.root.get_observed_revision()
    }

    /// Returns whether `name` may have been removed after shard 0 had `revision`.
    pub async fn has_removal_after_revision<T: StoredRecord>(
        &self,
        name: &str,
        revision: Revision,
    ) -> Result<bool, ArbiterError> {
        let (key_hash, log_name) = locate_key(&format_checked_key::<T>(name)?);
        let log = self.get_record::<RemovalLog>(&log_name).await?;
        Ok(log
            .is_some_and(|log| log.revision > revision && log.value.has_removal_since(key_hash, 0)))
    }

    /// Returns whether `name` has no record. If so, no [`Self::create_record`] with an earlier generation creates one.
    pub async fn prevent_creation<T: StoredRecord>(
        &self,
        name: &str,
    ) -> Result<bool, ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        // A creator may have written its pointer, and not yet its record.
        Ok(self.remove_record::<T>(name, Revision(0)).await?
            && self.shards.release_pointer(Call::new(Queue::Background), &key).await?)
    }

    /// Like [`Self::delete_record`], and makes [`Self::create_record`] refuse all earlier generations
    /// of `name`. It writes no tombstone; see [`Self::remove_match_record`].
    pub async fn remove_record<T: StoredRecord>(
        &self,
        name: &str,
        expected: Revision,
    ) -> Result<bool, ArbiterError> {
        self.log_removal::<T>(name, expected).await?;
        self.delete_record::<T>(name, Some(expected)).await
    }

    /// Logs that the record of `name` with the revision `expected` is about to be deleted.
    pub(crate) async fn log_removal<T: StoredRecord>(
        &self,
        name: &str,
        expected: Revision,
    ) -> Result<(), ArbiterError> {
        let (key_hash, log_name) = locate_key(&format_checked_key::<T>(name)?);
        let advisory_client = self.create_advisory_client();
        let mut stored = advisory_client.get_record::<RemovalLog>(&log_name).await?;
        loop {
            let (mut log, log_revision) = match stored {
                Some(Versioned { value, revision }) => (value, revision),
                None => (RemovalLog::default(), Revision(0)),
            };
            if log.removals.contains(&(key_hash, expected)) {
                return Ok(());
            }
            log.push_removal((key_hash, expected));
            stored = advisory_client.compare_and_swap(&log_name, log_revision, &log).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
    use understudy_protocol::records::MatchRecord;

    use super::*;

    #[tokio::test]
    async fn recognises_a_removal_that_is_logged_without_the_base() {
        let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
        let etcd = LocalEtcd::start_cluster(options).await.unwrap();
        let arbiter = Arbiter::connect_client(&etcd.get_config()).await.unwrap();
        arbiter.log_removal::<MatchRecord>("duel", Revision(7)).await.unwrap();
        let content = arbiter.shards.find_content(0).unwrap();
        for (known, expected) in [(7, true), (8, false)] {
            let known = content.add_base(Revision(known));
            assert_eq!(
                arbiter.may_have_logged_removal("matches/duel", known).await.unwrap(),
                expected
            );
        }
    }

    #[test]
    fn ignores_removals_of_other_keys_until_the_log_overflows() {
        let mut log = RemovalLog::default();
        log.push_removal((1, Revision(1)));
        assert!(log.has_removal_since(1, 0));
        for _ in 0..MAX_REMOVAL_COUNT {
            log.push_removal((2, Revision(2)));
            assert!(log.has_removal_since(1, 0) && !log.has_removal_since(1, 1));
        }
        log.push_removal((2, Revision(2)));
        assert!(log.has_removal_since(1, 1) && !log.has_removal_since(2, u64::MAX));
    }
}
