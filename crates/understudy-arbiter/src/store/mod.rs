//! Reads and writes of keys in one store: an etcd cluster or the built-in server.
//!
//! A backend may execute a request twice, and the duplicate may arrive arbitrarily late. So every
//! write has a condition that is false forever once the key has been written again:
//!
//! - A write that expects a nonzero revision needs nothing more, since revisions never repeat;
//!   see [`crate::content`].
//! - Any other write requires that the key was neither put nor deleted after the latest revision
//!   that this client has seen. A deleted key has no revision, so each delete also puts a fence
//!   key, and the write compares the revision of that. If the condition fails only because the
//!   client's revision was stale, the write is repeated with the revision of the response.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use twox_hash::XxHash3_64;
use understudy_protocol::ids::Revision;

use crate::ArbiterConfig;
use crate::availability::{ANSWER_VALIDITY, Availability};
use crate::backend::Backend;
use crate::batcher::{Batcher, Pace};
use crate::content::{Content, ContentTracker, GuardedBackend};
use crate::error::ArbiterError;
use crate::request::{
    Batch, CALL_TIMEOUT, Condition, Entry, Outcome, PROBE_KEY, Scan, ScanResult, Transaction, Write,
};

/// The number of fence keys. It is part of the stored format.
const FENCE_COUNT: u64 = 4096;

/// Further scans wait for a slot until their timeout.
const MAX_SCANS_IN_FLIGHT: usize = 2;

/// The hosts for which one etcd cluster suffices. With up to this many, a late claim gains from a request of
/// its own. With more, the number of requests after the loss of a rack decides the latency of all claims.
pub const MAX_HOSTS_PER_SHARD: usize = 100;

/// The interval between the advisory batches of a client. A store thus gets at most 1,000 a second from up to
/// 400 clients, however many matches are repaired, and has time left for takeovers.
const ADVISORY_INTERVAL_PER_CLIENT: Duration = Duration::from_millis(1);
const MAX_ADVISORY_INTERVAL: Duration = Duration::from_millis(400);

/// The longest wait of a call that yields to claims.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(1);

/// A probe is sent when the latest answer is valid for this long, so a faster probe leaves no gap.
const PROBE_LEAD_TIME: Duration = Duration::from_millis(200);
/// The largest random delay before a probe, which keeps the probes of a fleet apart.
const MAX_PROBE_JITTER_MILLISECONDS: u64 = 30;

/// The interval between writes of the witness. A store gets 40 a second from up to 400 clients.
const WITNESS_INTERVAL_PER_CLIENT: Duration = Duration::from_millis(25);
const MIN_WITNESS_INTERVAL: Duration = Duration::from_secs(1);
const MAX_WITNESS_INTERVAL: Duration = Duration::from_secs(10);

/// The queue of a call. Calls in different queues never wait for each other's requests.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Queue {
    /// Compare-and-swaps, for which a frozen match may wait.
    Claims,
    /// Reads.
    Reads,
    /// The reads and compare-and-swaps of an advisory client.
    Advisory,
    /// Puts and deletes.
    Background,
    /// The transactions that a request waits for.
    Transactions,
}

/// The settings that the requests of one call share.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Call {
    pub queue: Queue,
    pub deadline: Instant,
    /// The lifetime of the values that the call puts.
    pub time_to_live: Option<Duration>,
}

/// A client of one store.
pub(crate) struct Store {
    backend: Arc<GuardedBackend>,
    /// Indexed by [`Queue`].
    batchers: [Batcher; 5],
    scan_slots: Semaphore,
    availability: Arc<Availability>,
    client_count: AtomicUsize,
}

impl Call {
    /// Returns a call that times out after [`CALL_TIMEOUT`].
    pub(crate) fn new(queue: Queue) -> Self {
        Self { queue, deadline: Instant::now() + CALL_TIMEOUT, time_to_live: None }
    }
}

impl Store {
    /// Returns a client that records its answers in `availability`, and the content in `tracker`.
    pub(crate) async fn connect_store(
        config: &ArbiterConfig,
        availability: Arc<Availability>,
        tracker: Arc<ContentTracker>,
    ) -> Result<Self, ArbiterError> {
        let backend = Backend::connect_backend(config, tracker.get_identity()).await?;
        let backend = Arc::new(GuardedBackend::new(backend, tracker));
        let batchers = std::array::from_fn(|_| Batcher::start_batcher(backend.clone()));
        batchers[Queue::Transactions as usize]
            .set_pace(Pace { is_urgent: true, ..Pace::default() });
        Ok(Self {
            batchers,
            backend,
            scan_slots: Semaphore::new(MAX_SCANS_IN_FLIGHT),
            availability,
            client_count: AtomicUsize::new(0),
        })
    }

    pub(crate) fn has_space_alarm(&self) -> bool {
        self.backend.has_space_alarm()
    }

    pub(crate) fn count_etcd_requests(&self) -> u64 {
        self.backend.count_etcd_requests()
    }

    /// Sets the number of clients that send claims to this store, and of those that send advisory calls.
    pub(crate) fn set_client_counts(&self, client_count: usize, advisory_client_count: usize) {
        self.client_count.store(client_count, Ordering::Relaxed);
        let is_urgent = client_count <= MAX_HOSTS_PER_SHARD;
        self.batchers[Queue::Claims as usize].set_pace(Pace { is_urgent, ..Pace::default() });
        let min_interval = (ADVISORY_INTERVAL_PER_CLIENT * advisory_client_count as u32)
            .min(MAX_ADVISORY_INTERVAL);
        self.batchers[Queue::Advisory as usize].set_pace(Pace { min_interval, ..Pace::default() });
    }

    /// Returns a revision that the store has reached.
    pub(crate) fn get_observed_revision(&self) -> Revision {
        self.find_content().map_or(Revision(0), |content| content.get_observed_revision())
    }

    pub(crate) fn find_content(&self) -> Option<Arc<Content>> {
        self.backend.tracker.get_content()
    }

    /// Returns once this client has no claim in progress, or after `MAX_YIELD_DURATION`.
    pub(crate) async fn yield_to_claims(&self) {
        let claims = &self.batchers[Queue::Claims as usize];
        _ = timeout(MAX_YIELD_DURATION, claims.wait_until_idle()).await;
    }

    /// Keeps the availability and the witness current. It never returns.
    pub(crate) async fn run_probes(self: Arc<Self>) {
        tokio::join!(self.run_read_probes(), self.renew_witness());
    }

    /// Writes the witness periodically, so that this client also detects the loss of the writes of others.
    async fn renew_witness(&self) {
        while self.backend.tracker.has_witness() {
            let interval = (WITNESS_INTERVAL_PER_CLIENT
                * self.client_count.load(Ordering::Relaxed) as u32)
                .clamp(MIN_WITNESS_INTERVAL, MAX_WITNESS_INTERVAL);
            sleep(interval.mul_f64(0.8 + 0.4 * fastrand::f64())).await;
            self.yield_to_claims().await;
            let write = Transaction::create_put(PROBE_KEY, Vec::new());
            // The calls that need the store report its failure.
            _ = self.execute_transaction(Call::new(Queue::Background), write).await;
        }
    }

    /// Sends a linearizable read whenever the latest answer is about to expire.
    async fn run_read_probes(&self) {
        let batch =
            Batch { transactions: vec![Transaction::create_read(PROBE_KEY)], time_to_live: None };
        loop {
            let jitter = Duration::from_millis(fastrand::u64(1..=MAX_PROBE_JITTER_MILLISECONDS));
            let validity = self.availability.get_remaining_validity();
            // A later answer can have a shorter validity.
            sleep(validity.min(ANSWER_VALIDITY).saturating_sub(PROBE_LEAD_TIME) + jitter).await;
            // The answer to a claim in flight serves as well.
            self.yield_to_claims().await;
            if self.availability.get_remaining_validity() > PROBE_LEAD_TIME {
                continue;
            }
            match timeout(CALL_TIMEOUT, self.backend.execute_guarded_batch(&batch)).await {
                Ok(Ok(_)) => self.availability.record_answer(),
                Ok(Err(_)) => sleep(CALL_TIMEOUT).await,
                Err(_) => {}
            }
        }
    }

    /// After a long absence of this agent, gives the others time to detect a rollback that it cannot.
    pub(crate) async fn wait_for_loss_detection(&self) -> Result<(), ArbiterError> {
        if !self.backend.tracker.has_witness() {
            return Ok(());
        }
        if self.availability.is_absent() {
            self.read_key(Call::new(Queue::Reads), PROBE_KEY).await?;
        }
        let delay = self.availability.get_claim_delay();
        if !delay.is_zero() {
            sleep(delay).await;
        }
        Ok(())
    }

    /// Replaces the content that has issued `revision`, since the store lacks that write.
    pub(crate) async fn report_lost_write(&self, revision: Revision) -> Result<(), ArbiterError> {
        let Some(content) = self.find_content().filter(|it| it.contains_revision(revision)) else {
            return Ok(());
        };
        self.run_until_deadline(Instant::now() + CALL_TIMEOUT, async {
            let result = self.backend.replace_content(Some(&content)).await;
            result.map_err(|rejection| ArbiterError::Rejected(rejection.0))
        })
        .await
    }

    /// Returns the entry of `key`. The read is linearizable.
    pub(crate) async fn read_key(
        &self,
        call: Call,
        key: &str,
    ) -> Result<Option<Entry>, ArbiterError> {
        match self.execute_transaction(call, Transaction::create_read(key)).await? {
            Outcome::Read(entry) => Ok(entry),
            Outcome::Written(_) => Err(ArbiterError::Rejected(format!(
                "a read was answered as a write ({})",
                self.backend.describe_endpoints()
            ))),
        }
    }

    /// Puts `value`, or deletes `key` if it is `None`, unless the revision of `key` differs from
    /// `expected`.
    pub(crate) async fn write_key(
        &self,
        call: Call,
        key: &str,
        expected: Option<Revision>,
        value: Option<&[u8]>,
    ) -> Result<Outcome, ArbiterError> {
        loop {
            let transaction = create_write(key, expected, self.get_observed_revision(), value);
            let outcome = self.execute_transaction(call, transaction).await?;
            let Outcome::Read(entry) = &outcome else { return Ok(outcome) };
            let stored = entry.as_ref().map_or(Revision(0), |entry| entry.revision);
            if expected.is_some_and(|expected| expected != stored) {
                return Ok(outcome);
            }
        }
    }

    pub(crate) async fn execute_transaction(
        &self,
        call: Call,
        transaction: Transaction,
    ) -> Result<Outcome, ArbiterError> {
        let batcher = &self.batchers[call.queue as usize];
        let execution = batcher.execute_transaction(transaction, call.time_to_live);
        let outcome = self.run_until_deadline(call.deadline, execution).await?;
        self.availability.record_answer();
        Ok(outcome)
    }

    pub(crate) async fn scan_keys(&self, scan: Scan) -> Result<ScanResult, ArbiterError> {
        self.run_until_deadline(Instant::now() + CALL_TIMEOUT, async {
            let _slot = self.scan_slots.acquire().await;
            let result = self.backend.scan_guarded_keys(&scan).await;
            result.map_err(|rejection| ArbiterError::Rejected(rejection.0))
        })
        .await
    }

    async fn run_until_deadline<R>(
        &self,
        deadline: Instant,
        request: impl Future<Output = Result<R, ArbiterError>>,
    ) -> Result<R, ArbiterError> {
        timeout_at(deadline, request).await.unwrap_or_else(|_| {
            Err(ArbiterError::Unavailable(format!(
                "no result within {CALL_TIMEOUT:?} ({})",
                self.backend.describe_endpoints()
            )))
        })
    }
}

/// Returns the key that each delete of `key` writes.
pub(crate) fn format_fence_key(key: &str) -> String {
    format!("fences/{:03x}", XxHash3_64::oneshot(key.as_bytes()) % FENCE_COUNT)
}

/// Returns a write that cannot be applied after any later write to `key`. `observed` is a revision
/// that the store has reached.
pub(crate) fn create_write(
    key: &str,
    expected: Option<Revision>,
    observed: Revision,
    value: Option<&[u8]>,
) -> Transaction {
    let key = key.to_owned();
    let mut conditions = vec![match expected {
        Some(revision) => Condition::Equal { key: key.clone(), revision },
        None => Condition::AtMost { key: key.clone(), revision: observed },
    }];
    if matches!(expected, None | Some(Revision(0))) {
        conditions.push(Condition::AtMost { key: format_fence_key(&key), revision: observed });
    }
    let writes = match value {
        Some(value) => vec![Write::Put { key: key.clone(), value: value.to_vec() }],
        None => vec![
            Write::Delete { key: key.clone() },
            Write::Put { key: format_fence_key(&key), value: Vec::new() },
        ],
    };
    Transaction { key, conditions, writes }
}

#[cfg(test)]
mod duplicate_tests;
