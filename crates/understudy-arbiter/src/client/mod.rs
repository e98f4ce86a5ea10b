//! The typed client.
//!
//! A backend may execute a request twice, and the duplicate may arrive arbitrarily late. So every
//! write has a condition that is false forever once the key has been written again:
//!
//! - A write that expects a nonzero revision needs nothing more, since revisions never repeat.
//! - Any other write requires that the key was neither put nor deleted after the latest revision
//!   that this client has seen. A deleted key has no revision, so each delete also puts a fence
//!   key, and the write compares the revision of that. If the condition fails only because the
//!   client's revision was stale, the write is repeated with the revision of the response.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Semaphore;
use twox_hash::XxHash3_64;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use crate::availability::Availability;
use crate::backend::Backend;
use crate::batcher::{Batcher, CallOptions};
use crate::config::ArbiterConfig;
use crate::error::ArbiterError;
use crate::request::{Batch, Condition, Entry, Outcome, Scan, ScanResult, Transaction, Write};

/// The time after which a call, or one page of a listing, fails as unavailable.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The largest encoded record.
pub const MAX_RECORD_BYTES: usize = 256 * 1024;

/// The longest record name.
pub const MAX_NAME_BYTES: usize = 512;

/// The number of fence keys. It is part of the stored format.
const FENCE_COUNT: u64 = 4096;

/// Further scans wait for a slot until their timeout.
const MAX_SCANS_IN_FLIGHT: usize = 2;

/// The longest wait of a call that yields to claims.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(1);

/// A probe is sent when the latest answer is valid for this long, so a faster probe leaves no gap.
const PROBE_LEAD_TIME: Duration = Duration::from_millis(200);
/// The largest random delay before a probe, which keeps the probes of a fleet apart.
const MAX_PROBE_JITTER_MILLISECONDS: u64 = 30;

/// A record and the revision at which it was last written.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Versioned<T> {
    /// The record.
    pub value: T,
    /// The revision to expect in a compare-and-swap that replaces the record.
    pub revision: Revision,
}

/// A client of the arbiter. Clones share connections and queues.
///
/// Concurrent calls are batched. Reads and compare-and-swaps never wait behind puts, deletes or
/// listings. A call that fails with [`ArbiterError::Unavailable`] may be repeated.
#[derive(Clone)]
pub struct Arbiter {
    shared: Arc<Shared>,
    is_advisory: bool,
}

struct Shared {
    backend: Arc<Backend>,
    urgent: Batcher,
    advisory: Batcher,
    background: Batcher,
    scan_slots: Semaphore,
    availability: Availability,
    /// The highest revision of the store in any response.
    observed_revision: AtomicU64,
}

impl Arbiter {
    /// Validates `config` and returns a client, whose tasks run on the current tokio runtime.
    /// It succeeds while the arbiter is down; the first call reports that.
    pub async fn connect_client(config: &ArbiterConfig) -> Result<Self, ArbiterError> {
        let backend = Arc::new(Backend::connect_backend(config).await?);
        let shared = Shared {
            urgent: Batcher::start_batcher(backend.clone()),
            advisory: Batcher::start_batcher(backend.clone()),
            background: Batcher::start_batcher(backend.clone()),
            backend,
            scan_slots: Semaphore::new(MAX_SCANS_IN_FLIGHT),
            availability: Availability::new(),
            observed_revision: AtomicU64::new(0),
        };
        Ok(Self { shared: Arc::new(shared), is_advisory: false })
    }

    /// Returns a clone for calls that no frozen match waits for. Its reads and compare-and-swaps have a
    /// queue of their own. Each of its calls first waits, for up to 1 s, until the queue of claims is idle.
    pub fn create_advisory_client(&self) -> Self {
        Self { shared: self.shared.clone(), is_advisory: true }
    }

    /// Returns the queue for reads and compare-and-swaps.
    fn get_record_batcher(&self) -> &Batcher {
        if self.is_advisory { &self.shared.advisory } else { &self.shared.urgent }
    }

    /// Returns the number of requests that this client has sent to etcd, with resends and probes.
    pub fn count_etcd_requests(&self) -> u64 {
        self.shared.backend.count_etcd_requests()
    }

    /// Returns whether the arbiter has answered with a quorum within [`crate::ANSWER_VALIDITY`].
    /// It takes no lock. [`Self::run_probes`] keeps it current while there are no other calls.
    pub fn is_answering(&self) -> bool {
        !self.shared.availability.get_remaining_validity().is_zero()
    }

    /// Sends a linearizable read whenever the latest answer is about to expire. It never returns.
    /// The reads bypass the queues, so that no claim waits for one.
    pub async fn run_probes(self) {
        let Shared { availability, backend, urgent, .. } = &*self.shared;
        let read = Transaction { key: "probe".into(), conditions: Vec::new(), writes: Vec::new() };
        let batch = Batch { transactions: vec![read], time_to_live: None };
        loop {
            let jitter = Duration::from_millis(fastrand::u64(1..=MAX_PROBE_JITTER_MILLISECONDS));
            let delay = availability.get_remaining_validity().saturating_sub(PROBE_LEAD_TIME);
            tokio::time::sleep(delay + jitter).await;
            // The answer to a claim in flight serves as well.
            urgent.wait_until_idle().await;
            if availability.get_remaining_validity() > PROBE_LEAD_TIME {
                continue;
            }
            match tokio::time::timeout(CALL_TIMEOUT, backend.execute_batch(batch.clone())).await {
                Ok(Ok(_)) => availability.record_answer(),
                Ok(Err(_)) => tokio::time::sleep(CALL_TIMEOUT).await,
                Err(_) => {}
            }
        }
    }

    /// Returns the record of `name`. The read is linearizable.
    pub async fn get_record<T: StoredRecord>(
        &self,
        name: &str,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        self.get_record_with_delay(name, Duration::ZERO).await
    }

    /// Like [`Self::get_record`], but waits up to `max_delay` for other calls to share its request.
    pub async fn get_record_with_delay<T: StoredRecord>(
        &self,
        name: &str,
        max_delay: Duration,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        let options = CallOptions { max_delay, ..CallOptions::default() };
        let key = format_checked_key::<T>(name)?;
        let transaction = Transaction { key, conditions: Vec::new(), writes: Vec::new() };
        let read = self.execute_transaction(self.get_record_batcher(), transaction, options);
        match self.run_with_timeout(read).await? {
            Outcome::Read(entry) => entry.as_ref().map(decode_entry).transpose(),
            Outcome::Written(_) => Err(ArbiterError::Rejected(format!(
                "a read was answered as a write ({})",
                self.shared.backend.describe_endpoints()
            ))),
        }
    }

    /// Stores `record` if the revision of `name` is `expected`, where 0 means absent.
    ///
    /// Returns the record that is stored afterwards, whoever wrote it. The caller recognises a win
    /// by the content, which also covers an earlier call whose outcome was unknown.
    pub async fn compare_and_swap<T: StoredRecord>(
        &self,
        name: &str,
        expected: Revision,
        record: &T,
    ) -> Result<Option<Versioned<T>>, ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        let value = encode_checked_record(&key, record)?;
        let write =
            self.write_key(self.get_record_batcher(), &key, Some(expected), Some(value), None);
        self.run_with_timeout(write).await?.as_ref().map(decode_entry).transpose()
    }

    /// Stores `record`, whatever the revision of `name`.
    pub async fn put_record<T: StoredRecord>(
        &self,
        name: &str,
        record: &T,
    ) -> Result<(), ArbiterError> {
        self.put_with_lifetime(name, record, None).await
    }

    /// Stores `record` for at least `time_to_live`. It is removed once this client has stored no
    /// expiring record for that long. etcd rounds the time up to seconds, and to its minimum.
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

    /// Deletes the record of `name`, if `expected` is `None` or its revision.
    /// Returns whether the record is absent afterwards, whoever deleted it.
    pub async fn delete_record<T: StoredRecord>(
        &self,
        name: &str,
        expected: Option<Revision>,
    ) -> Result<bool, ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        let write = self.write_key(&self.shared.background, &key, expected, None, None);
        Ok(self.run_with_timeout(write).await?.is_none())
    }

    async fn put_with_lifetime<T: StoredRecord>(
        &self,
        name: &str,
        record: &T,
        time_to_live: Option<Duration>,
    ) -> Result<(), ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        let value = encode_checked_record(&key, record)?;
        let write = self.write_key(&self.shared.background, &key, None, Some(value), time_to_live);
        self.run_with_timeout(write).await.map(drop)
    }

    /// Puts `value`, or deletes `key` if it is `None`. Returns the entry that is stored afterwards.
    async fn write_key(
        &self,
        batcher: &Batcher,
        key: &str,
        expected: Option<Revision>,
        value: Option<Vec<u8>>,
        time_to_live: Option<Duration>,
    ) -> Result<Option<Entry>, ArbiterError> {
        let options = CallOptions { time_to_live, ..CallOptions::default() };
        loop {
            let observed = Revision(self.shared.observed_revision.load(Ordering::Acquire));
            let transaction = create_write_transaction(key, expected, observed, value.clone());
            match self.execute_transaction(batcher, transaction, options).await? {
                Outcome::Written(revision) => {
                    return Ok(value.map(|value| Entry { key: key.to_owned(), value, revision }));
                }
                Outcome::Read(entry) => {
                    let stored = entry.as_ref().map_or(Revision(0), |entry| entry.revision);
                    if expected.is_some_and(|expected| expected != stored) {
                        return Ok(entry);
                    }
                }
            }
        }
    }

    async fn execute_transaction(
        &self,
        batcher: &Batcher,
        transaction: Transaction,
        options: CallOptions,
    ) -> Result<Outcome, ArbiterError> {
        let (outcome, revision) = batcher.execute_transaction(transaction, options).await?;
        self.shared.observed_revision.fetch_max(revision.0, Ordering::AcqRel);
        self.shared.availability.record_answer();
        Ok(outcome)
    }

    pub(crate) async fn scan_keys(&self, scan: Scan) -> Result<ScanResult, ArbiterError> {
        self.run_with_timeout(async {
            let _slot = self.shared.scan_slots.acquire().await;
            let result = self.shared.backend.scan_keys(scan).await;
            result.map_err(|rejection| ArbiterError::Rejected(rejection.0))
        })
        .await
    }

    async fn run_with_timeout<R>(
        &self,
        call: impl Future<Output = Result<R, ArbiterError>>,
    ) -> Result<R, ArbiterError> {
        if self.is_advisory {
            _ = tokio::time::timeout(MAX_YIELD_DURATION, self.shared.urgent.wait_until_idle())
                .await;
        }
        tokio::time::timeout(CALL_TIMEOUT, call).await.unwrap_or_else(|_| {
            Err(ArbiterError::Unavailable(format!(
                "no result within {CALL_TIMEOUT:?} ({})",
                self.shared.backend.describe_endpoints()
            )))
        })
    }
}

impl std::fmt::Debug for Arbiter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Arbiter").finish_non_exhaustive()
    }
}

/// Returns a write that cannot be applied after any later write to `key`. `observed` is a revision
/// that the store has reached.
fn create_write_transaction(
    key: &str,
    expected: Option<Revision>,
    observed: Revision,
    value: Option<Vec<u8>>,
) -> Transaction {
    let key = key.to_owned();
    let fence_key = format!("fences/{:03x}", XxHash3_64::oneshot(key.as_bytes()) % FENCE_COUNT);
    let mut conditions = vec![match expected {
        Some(revision) => Condition::Equal { key: key.clone(), revision },
        None => Condition::AtMost { key: key.clone(), revision: observed },
    }];
    if matches!(expected, None | Some(Revision(0))) {
        conditions.push(Condition::AtMost { key: fence_key.clone(), revision: observed });
    }
    let writes = match value {
        Some(value) => vec![Write::Put { key: key.clone(), value }],
        None => vec![
            Write::Delete { key: key.clone() },
            Write::Put { key: fence_key, value: Vec::new() },
        ],
    };
    Transaction { key, conditions, writes }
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

fn encode_checked_record<T: StoredRecord>(key: &str, record: &T) -> Result<Vec<u8>, ArbiterError> {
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
    let value = T::decode_record(&entry.value)
        .map_err(|cause| ArbiterError::InvalidRecord { key: entry.key.clone(), cause })?;
    Ok(Versioned { value, revision: entry.revision })
}

#[cfg(test)]
mod duplicate_tests;
