//! The typed client.

use std::sync::Arc;
use std::time::Duration;

use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use crate::ArbiterConfig;
use crate::error::ArbiterError;
use crate::guard::{ClientIdentity, format_fleet_key};
use crate::request::{Entry, Outcome, Transaction};
use crate::shards::{
    Creation, CreationCondition, Shards, decode_pointer, join_revision, split_revision,
};
use crate::store::{Call, Queue};

/// The largest encoded record.
pub const MAX_RECORD_BYTES: usize = 256 * 1024;

/// The longest record name.
pub const MAX_NAME_BYTES: usize = 512;

/// A record and the revision at which it was last written.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Versioned<T> {
    /// The record.
    pub value: T,
    /// The revision to expect in a compare-and-swap that replaces the record. It also identifies the
    /// shard, and the revisions of a later shard exceed all those of an earlier one.
    pub revision: Revision,
}

/// A client of the arbiter. Clones share connections and queues.
///
/// Concurrent calls are batched. Compare-and-swaps never wait behind reads, puts, deletes or
/// listings. A call that fails with [`ArbiterError::Unavailable`] may be repeated.
#[derive(Clone)]
pub struct Arbiter {
    pub(crate) shards: Arc<Shards>,
    pub(crate) is_advisory: bool,
}

impl Arbiter {
    /// Validates `config` and returns a client, whose tasks run on the current tokio runtime.
    /// It succeeds while the arbiter is down; the first call reports that.
    pub async fn connect_client(config: &ArbiterConfig) -> Result<Self, ArbiterError> {
        Self::connect_with_identity(config, None).await
    }

    /// Like [`Self::connect_client`]. A client without an `identity` follows a data loss that an agent has
    /// detected, but may not detect one itself.
    pub async fn connect_with_identity(
        config: &ArbiterConfig,
        identity: Option<ClientIdentity>,
    ) -> Result<Self, ArbiterError> {
        let shards = Arc::new(Shards::connect_root(config, identity).await?);
        Ok(Self { shards, is_advisory: false })
    }

    /// Returns a clone for calls that no frozen match waits for. Its reads and compare-and-swaps have a
    /// queue of their own. Each of its calls first waits, for up to 1 s, until the queue of claims is idle.
    pub fn create_advisory_client(&self) -> Self {
        Self { shards: self.shards.clone(), is_advisory: true }
    }

    /// Returns the number of requests that this client has sent to etcd, with resends and probes.
    pub fn count_etcd_requests(&self) -> u64 {
        self.shards.count_etcd_requests()
    }

    /// Returns whether a client with `fleet_id` has used shard 0, as far as its present data shows.
    pub async fn has_fleet_id(&self, fleet_id: u128) -> Result<bool, ArbiterError> {
        let key = format_fleet_key(fleet_id);
        Ok(self.shards.root.read_key(Call::new(Queue::Reads), &key).await?.is_some())
    }

    /// Returns the record of `name`, from whichever shard holds it. The read is linearizable.
    pub async fn get_record<T: StoredRecord>(
        &self,
        name: &str,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        self.get_record_from_shard(0, name).await
    }

    /// Like [`Self::get_record`] for a record whose `shard_index` is known. It needs no other shard.
    pub async fn get_record_from_shard<T: StoredRecord>(
        &self,
        shard_index: u8,
        name: &str,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        let call = self.start_call(Queue::Reads).await;
        self.shards.read_key(call, shard_index, &key).await?.as_ref().map(decode_entry).transpose()
    }

    /// Returns the shard that holds the record of `name`, or in which it is being created. It needs only the root.
    pub async fn find_shard_index<T: StoredRecord>(
        &self,
        name: &str,
    ) -> Result<Option<u8>, ArbiterError> {
        let (key, call) = (format_checked_key::<T>(name)?, self.start_call(Queue::Reads).await);
        let entry = self.shards.root.read_key(call, &key).await?;
        Ok(entry.map(|entry| decode_pointer(&entry).unwrap_or(0)))
    }

    /// Returns the record of `name` if the shard has it, by a read that cannot be stale.
    pub(crate) async fn read_through_log<T: StoredRecord>(
        &self,
        shard_index: u8,
        name: &str,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        let (call, key) = (Call::new(Queue::Background), format_checked_key::<T>(name)?);
        let store = self.shards.get_store(call, shard_index).await?;
        match store.execute_transaction(call, Transaction::create_logged_read(&key)).await? {
            Outcome::Read(Some(entry)) if decode_pointer(&entry).is_none() => {
                let revision = join_revision(shard_index, entry.revision);
                decode_entry(&Entry { revision, ..entry }).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Stores `record` if the revision of `name` is `expected`, where 0 means absent from all shards.
    /// A new record goes to its [`StoredRecord::get_shard_index`], and stays there.
    ///
    /// Returns the record that is stored afterwards, whoever wrote it. The caller recognises a win
    /// by the content, which also covers an earlier call whose outcome was unknown.
    pub async fn compare_and_swap<T: StoredRecord + Clone>(
        &self,
        name: &str,
        expected: Revision,
        record: &T,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        if !self.is_advisory {
            self.wait_for_loss_detection(expected).await?;
        }
        self.write_record(name, expected, Creation::Unconditional, record).await
    }

    /// Like [`Self::compare_and_swap`] for a claim that no player waits for. It delays no other claim.
    pub async fn swap_in_background<T: StoredRecord + Clone>(
        &self,
        name: &str,
        expected: Revision,
        record: &T,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        self.wait_for_loss_detection(expected).await?;
        self.create_advisory_client()
            .write_record(name, expected, Creation::Unconditional, record)
            .await
    }

    async fn wait_for_loss_detection(&self, revision: Revision) -> Result<(), ArbiterError> {
        let (call, shard_index) = (Call::new(Queue::Reads), split_revision(revision).0);
        self.shards.get_store(call, shard_index).await?.wait_for_loss_detection().await
    }

    /// Like [`Self::compare_and_swap`] for an absent `name`, but stores nothing unless `condition` holds. Only
    /// then can the result be `None`. It fails while a running match may lack its record; see
    /// [`Self::require_complete_records`].
    pub async fn create_record<T: StoredRecord + Clone>(
        &self,
        name: &str,
        condition: CreationCondition,
        record: &T,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        self.start_complete_read().await?;
        self.write_record(name, Revision(0), Creation::Start(condition), record).await
    }

    pub(crate) async fn write_record<T: StoredRecord + Clone>(
        &self,
        name: &str,
        expected: Revision,
        purpose: Creation,
        record: &T,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        let value = encode_checked_record(&key, record)?;
        // `start_call` yields only to the claims at shard 0.
        if self.is_advisory && split_revision(expected).0 != 0 {
            let store =
                self.shards.get_store(Call::new(Queue::Advisory), split_revision(expected).0);
            store.await?.yield_to_claims().await;
        }
        let call = self.start_call(Queue::Claims).await;
        let outcome = match expected {
            Revision(0) => {
                self.shards
                    .create_key(call, record.get_shard_index(), &key, &value, purpose)
                    .await?
            }
            _ => self.shards.replace_key(call, &key, expected, Some(&value)).await?,
        };
        match outcome {
            Outcome::Written(revision) => Ok(Some(Versioned { value: record.clone(), revision })),
            Outcome::Read(entry) => entry.as_ref().map(decode_entry).transpose(),
        }
    }

    /// Stores `record` in shard 0, whatever the revision of `name`. Do not use it for a name that
    /// [`Self::compare_and_swap`] may have stored in another shard.
    pub async fn put_record<T: StoredRecord>(
        &self,
        name: &str,
        record: &T,
    ) -> Result<(), ArbiterError> {
        self.put_with_lifetime(name, record, None).await
    }

    /// Stores `record` for at least `time_to_live`. It is removed once this client has stored no
    /// expiring record for that long. etcd rounds the time up to seconds, and to its minimum.
    /// Other clients may find it absent after their own `time_to_live`, so all must use the same.
    pub async fn put_expiring_record<T: StoredRecord>(
        &self,
        name: &str,
        record: &T,
        time_to_live: Duration,
    ) -> Result<(), ArbiterError> {
        if time_to_live.is_zero() || time_to_live.as_secs() > u64::from(u32::MAX) {
            return Err(ArbiterError::InvalidRequest(format!(
                "time_to_live is {time_to_live:?}; expected more than 0 and at most {} s",
                u32::MAX
            )));
        }
        self.put_with_lifetime(name, record, Some(time_to_live)).await
    }

    /// Deletes the record of `name`, if `expected` is its revision, or is `None` for a record that
    /// was put. Returns whether the record is absent afterwards, whoever deleted it.
    pub async fn delete_record<T: StoredRecord>(
        &self,
        name: &str,
        expected: Option<Revision>,
    ) -> Result<bool, ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        let call = self.start_call(Queue::Background).await;
        let outcome = match expected {
            Some(expected) => self.shards.replace_key(call, &key, expected, None).await?,
            None => self.shards.root.write_key(call, &key, None, None).await?,
        };
        if matches!(outcome, Outcome::Read(Some(_))) {
            return Ok(false);
        }
        if expected.is_some_and(|expected| split_revision(expected).0 != 0) {
            return self.shards.release_pointer(call, &key).await;
        }
        Ok(true)
    }

    async fn put_with_lifetime<T: StoredRecord>(
        &self,
        name: &str,
        record: &T,
        time_to_live: Option<Duration>,
    ) -> Result<(), ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        let value = encode_checked_record(&key, record)?;
        let call = Call { time_to_live, ..self.start_call(Queue::Background).await };
        self.shards.root.write_key(call, &key, None, Some(&value)).await.map(drop)
    }

    /// Waits for the claims in progress, if this is an advisory client. Advisory records are in shard 0.
    pub(crate) async fn yield_to_claims(&self) {
        if self.is_advisory {
            self.shards.root.yield_to_claims().await;
        }
    }

    /// Returns a call in `queue`, or in the queue that an advisory client uses instead.
    pub(crate) async fn start_call(&self, queue: Queue) -> Call {
        self.yield_to_claims().await;
        match queue {
            Queue::Claims | Queue::Reads | Queue::Transactions if self.is_advisory => {
                Call::new(Queue::Advisory)
            }
            _ => Call::new(queue),
        }
    }
}

impl std::fmt::Debug for Arbiter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Arbiter").finish_non_exhaustive()
    }
}

pub(crate) fn format_checked_key<T: StoredRecord>(name: &str) -> Result<String, ArbiterError> {
    if name.len() > MAX_NAME_BYTES {
        return Err(ArbiterError::InvalidRequest(format!(
            "name has {} bytes; the limit is {MAX_NAME_BYTES}",
            name.len()
        )));
    }
    Ok(T::format_key(name))
}

pub(crate) fn encode_checked_record<T: StoredRecord>(
    key: &str,
    record: &T,
) -> Result<Vec<u8>, ArbiterError> {
    let value = record.encode_record();
    if value.len() > MAX_RECORD_BYTES {
        return Err(ArbiterError::InvalidRequest(format!(
            "record {key:?} has {} bytes; the limit is {MAX_RECORD_BYTES}",
            value.len()
        )));
    }
    Ok(value)
}

pub(crate) fn decode_entry<T: StoredRecord>(entry: &Entry) -> Result<Versioned<T>, ArbiterError> {
    let mut value = T::decode_record(&entry.value)
        .map_err(|cause| ArbiterError::InvalidRecord { key: entry.key.clone(), cause })?;
    if entry.predates_loss {
        value.mark_unverified();
    }
    Ok(Versioned { value, revision: entry.revision })
}
