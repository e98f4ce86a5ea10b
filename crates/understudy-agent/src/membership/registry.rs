//! The records of hosts in the arbiter. Detection and repair never wait for anything here.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_arbiter::{Arbiter, ArbiterError, ListOptions, Versioned};
use understudy_core::placement::LIVENESS_RENEWAL_INTERVAL;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{HostLiveness, HostRecord};

use super::shared::Shared;
use crate::clock::read_host_time;

/// A liveness record survives two missed renewals.
const LIVENESS_TIME_TO_LIVE: Duration = Duration::from_secs(10);

/// Long enough for etcd to serve a whole fleet that starts at once.
const JOIN_TIMEOUT: Duration = Duration::from_secs(60);
/// The bounds of the delay between attempts to join. It doubles each time.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);

/// The interval between reads of changed host records is this per host, with `MIN_POLL_INTERVAL` as
/// its floor. The fleet as a whole then makes 40 such requests a second at any size.
const POLL_INTERVAL_PER_HOST: Duration = Duration::from_millis(25);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

const POLLS_PER_LIVENESS_SCAN: u32 = 4;

/// Only a complete listing reveals deleted host records.
const POLLS_PER_COMPLETE_LISTING: u32 = 16;

/// A host that places many matches also reads the loads after choosing one primary per this many hosts.
const HOSTS_PER_PRIMARY_CHOICE: usize = 4;

/// Returns `interval` within 20%, so that hosts that start together do not stay in phase.
fn add_jitter(interval: Duration) -> Duration {
    interval.mul_f64(0.8 + 0.4 * fastrand::f64())
}

/// Repeats `call` while the arbiter is unavailable, for up to `JOIN_TIMEOUT`.
pub(crate) async fn retry_join_call<T, F: Future<Output = Result<T, ArbiterError>>>(
    call: impl Fn() -> F,
) -> Result<T, ArbiterError> {
    let mut backoff = JoinBackoff::new();
    loop {
        match call().await {
            Ok(value) => return Ok(value),
            Err(error) => backoff.needs_retry(Err(error)).await?,
        };
    }
}

/// The retries of the calls of a join.
struct JoinBackoff {
    deadline: Instant,
    delay: Duration,
}

impl JoinBackoff {
    fn new() -> Self {
        Self { deadline: Instant::now() + JOIN_TIMEOUT, delay: MIN_RETRY_DELAY }
    }

    /// Returns whether the call that gave `result` must be repeated, after a delay if so.
    async fn needs_retry(
        &mut self,
        result: Result<(), ArbiterError>,
    ) -> Result<bool, ArbiterError> {
        match result {
            Err(error @ ArbiterError::Unavailable(_)) if Instant::now() < self.deadline => {
                tracing::warn!(%error, "registering the host failed; retrying");
                sleep(add_jitter(self.delay)).await;
                self.delay = MAX_RETRY_DELAY.min(self.delay * 2);
                Ok(true)
            }
            result => result.map(|()| false),
        }
    }
}

async fn put_liveness(shared: &Shared, arbiter: &Arbiter) -> Result<(), ArbiterError> {
    let (name, liveness) = {
        let detector = shared.lock_detector();
        let identity = &detector.get_local_record().identity;
        let load = detector.get_local_status().load;
        (identity.name.clone(), HostLiveness { agent: identity.agent, load })
    };
    arbiter.put_expiring_record(&name, &liveness, LIVENESS_TIME_TO_LIVE).await
}

async fn put_host_record(shared: &Shared, arbiter: &Arbiter) -> Result<(), ArbiterError> {
    let record = shared.lock_detector().get_local_record().clone();
    arbiter.put_record(&record.identity.name, &record).await
}

pub(super) async fn register_host(shared: &Shared, arbiter: &Arbiter) -> Result<(), ArbiterError> {
    put_liveness(shared, arbiter).await?;
    put_host_record(shared, arbiter).await?;
    // The record may have changed during the write.
    if shared.is_displaced.swap(false, Ordering::Relaxed) {
        shared.record_changed.notify_one();
    }
    Ok(())
}

/// Writes the host record, unless the stored one belongs to another agent.
async fn update_host_record(shared: &Shared, arbiter: &Arbiter) -> Result<(), ArbiterError> {
    let identity = shared.lock_detector().get_local_record().identity.clone();
    match read_host_record(arbiter, &identity.name).await? {
        Some(stored) if stored.identity.agent != identity.agent => {
            check_local_record(shared, Some(&stored));
            Ok(())
        }
        _ => put_host_record(shared, arbiter).await,
    }
}

/// Ignores a record from before a data loss, which may be that of an earlier agent of the host.
async fn read_host_record(
    arbiter: &Arbiter,
    name: &str,
) -> Result<Option<HostRecord>, ArbiterError> {
    let stored = arbiter.get_record::<HostRecord>(name).await?;
    Ok(stored
        .filter(|stored| !arbiter.predates_data_loss(stored.revision))
        .map(|stored| stored.value))
}

pub(super) async fn renew_liveness(shared: Arc<Shared>, arbiter: Arbiter) {
    let mut renewed_at = read_host_time();
    let mut started_at = renewed_at;
    loop {
        // A renewal that waits for claims and then times out must not delay the next one.
        let elapsed = read_host_time() - started_at;
        sleep(add_jitter(LIVENESS_RENEWAL_INTERVAL).saturating_sub(elapsed)).await;
        started_at = read_host_time();
        if shared.is_displaced.load(Ordering::Relaxed) {
            continue;
        }
        let renewal = async {
            put_liveness(&shared, &arbiter).await?;
            // An operator can remove a host only while it has no liveness record.
            if read_host_time() - renewed_at >= LIVENESS_TIME_TO_LIVE {
                let name = shared.lock_detector().get_local_record().identity.name.clone();
                check_local_record(&shared, read_host_record(&arbiter, &name).await?.as_ref());
                // The same holds for stopping its matches without it.
                shared.registration_lost.notify_one();
            }
            Ok::<_, ArbiterError>(())
        };
        match renewal.await {
            Ok(()) => renewed_at = started_at,
            Err(error) => tracing::warn!(%error, "renewing the liveness record failed"),
        }
    }
}

/// Compares the `stored` record of the name of this host with this agent, and restores a missing one.
fn check_local_record(shared: &Shared, stored: Option<&HostRecord>) {
    let identity = shared.lock_detector().get_local_record().identity.clone();
    match stored {
        Some(record) if record.identity.agent == identity.agent => return,
        Some(record) => {
            shared.is_displaced.store(true, Ordering::Relaxed);
            tracing::error!(
                name = identity.name,
                peer_address = %record.identity.peer_address,
                "another agent has registered the name of this host; host names must be unique"
            );
        }
        None => {
            tracing::warn!(name = identity.name, "this host has no record; registering it again");
            shared.record_changed.notify_one();
        }
    }
    shared.registration_lost.notify_one();
}

pub(super) async fn publish_record_changes(shared: Arc<Shared>, arbiter: Arbiter) {
    loop {
        shared.record_changed.notified().await;
        while let Err(error) = update_host_record(&shared, &arbiter).await {
            tracing::warn!(%error, "writing the host record failed");
            sleep(add_jitter(LIVENESS_RENEWAL_INTERVAL)).await;
        }
    }
}

/// Copies host and liveness records into the placement state.
pub(super) struct HostListFollower {
    shared: Arc<Shared>,
    arbiter: Arbiter,
    listed_revision: Option<Revision>,
    has_joined: bool,
}

impl HostListFollower {
    pub(super) fn new(shared: Arc<Shared>, arbiter: Arbiter) -> Self {
        Self { shared, arbiter, listed_revision: None, has_joined: false }
    }

    /// Registers this host and reads the others. Of two hosts that join at once, at least one reads
    /// the other, and introduces itself by heartbeat.
    pub(super) async fn join_cluster(&mut self) -> Result<(), ArbiterError> {
        let mut backoff = JoinBackoff::new();
        while backoff.needs_retry(register_host(&self.shared, &self.arbiter).await).await? {}
        while backoff.needs_retry(self.read_host_records().await).await? {}
        while backoff.needs_retry(self.read_liveness_records().await).await? {}
        self.has_joined = true;
        Ok(())
    }

    pub(super) async fn follow_host_list(mut self) {
        let mut poll_count = 0u32;
        let mut polled_at = Instant::now();
        loop {
            sleep(add_jitter(MIN_POLL_INTERVAL)).await;
            // Each listing would return all hosts, and be discarded.
            if self.should_keep_hosts() {
                continue;
            }
            let host_count = self.shared.lock_placement().get_host_count();
            let choice_count = self.shared.primary_choice_count.load(Ordering::Relaxed);
            let mut is_scan_due = choice_count * HOSTS_PER_PRIMARY_CHOICE >= host_count;
            is_scan_due |= self.shared.lock_placement().take_scan_request(read_host_time());
            if polled_at.elapsed() >= POLL_INTERVAL_PER_HOST * host_count as u32 {
                polled_at = Instant::now();
                poll_count = poll_count.wrapping_add(1);
                is_scan_due |= poll_count.is_multiple_of(POLLS_PER_LIVENESS_SCAN);
                if poll_count.is_multiple_of(POLLS_PER_COMPLETE_LISTING) {
                    self.listed_revision = None;
                }
                if let Err(error) = self.read_host_records().await {
                    tracing::debug!(%error, "reading host records failed");
                }
            }
            if is_scan_due && let Err(error) = self.read_liveness_records().await {
                tracing::debug!(%error, "reading liveness records failed");
            }
        }
    }

    /// Reads the records written after `listed_revision`, or all of them if that is `None`.
    async fn read_host_records(&mut self) -> Result<(), ArbiterError> {
        let options = ListOptions { changed_since: self.listed_revision, ..ListOptions::default() };
        let list = self.arbiter.list_records::<HostRecord>(options).await?;
        if self.should_keep_hosts() {
            return Ok(());
        }
        let mut records = Vec::new();
        {
            let mut revisions = self.shared.record_revisions.lock();
            if self.listed_revision.is_none() {
                revisions.clear();
            }
            for (_, Versioned { value, revision }) in list.records {
                if !self.arbiter.predates_data_loss(revision) {
                    revisions.insert(value.identity.agent, revision);
                    records.push(Arc::new(value));
                }
            }
        }
        if self.listed_revision.replace(list.revision).is_some() {
            self.shared.lock_placement().update_hosts(read_host_time(), records);
        } else {
            let name = self.shared.lock_detector().get_local_record().identity.name.clone();
            let stored = records.iter().find(|record| record.identity.name == name);
            check_local_record(&self.shared, stored.map(Arc::as_ref));
            self.shared.lock_placement().replace_hosts(read_host_time(), records);
        }
        let host_count = self.shared.lock_placement().get_host_count();
        self.arbiter.set_host_count(host_count);
        Ok(())
    }

    async fn read_liveness_records(&self) -> Result<(), ArbiterError> {
        self.shared.primary_choice_count.store(0, Ordering::Relaxed);
        let list = self.arbiter.list_records::<HostLiveness>(ListOptions::default()).await?;
        if !self.should_keep_hosts() {
            let records = list.records.iter().map(|(_, record)| &record.value);
            self.shared.lock_placement().replace_liveness(read_host_time(), records);
        }
        Ok(())
    }

    /// Returns whether the hosts that this agent knows are more complete than the records after a data loss.
    fn should_keep_hosts(&self) -> bool {
        self.has_joined && self.arbiter.require_fleet_records().is_err()
    }
}
