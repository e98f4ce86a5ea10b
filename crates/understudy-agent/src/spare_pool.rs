//! The match processes of this host that hold pages and run nothing, at most one per match.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use parking_lot::Mutex;
use procfs::process::Process;
use understudy_core::replica::{
    FORMER_HOST_LIFETIME, MAX_REFRESH_INTERVAL, Replica, Role, SEEDING_IDLE_TIMEOUT,
};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{Epoch, MatchId};
use understudy_protocol::records::{MatchDescriptor, ReconfigurationCause};
use understudy_supervisor::{MatchProcess, SnapshotPort};

use crate::host::Host;
use crate::load::{Reservation, Usage};
use crate::transfer::{RuntimeSource, TransferKind};

/// A spare that no member has refreshed for this long is dropped. Its primary has chosen another.
const SPARE_LIFETIME: Duration = MAX_REFRESH_INTERVAL.saturating_mul(3);

/// The time in which a primary may adopt a retired member, and its pass may wait for a turn.
const RETIRED_LIFETIME: Duration = FORMER_HOST_LIFETIME.saturating_add(Duration::from_secs(5));

/// The lifetime of a member that has migrated, and of the target of an abandoned transfer.
const UNSTAGED_LIFETIME: Duration = Duration::from_secs(5);

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// The interval at which a process that has not answered a call is examined. Timeouts count these
/// examinations, so a pause of the whole host counts as one.
const PROCESS_POLL_INTERVAL: Duration = Duration::from_millis(40);

/// The number of consecutive examinations that must find a process stopped before it is dropped.
const MAX_STOPPED_POLL_COUNT: u32 = 2;

/// A match process with its share of the load.
pub(crate) struct HostedProcess {
    pub process: MatchProcess,
    pub reservation: Reservation,
    /// The time for which the pool keeps the process after a transfer or its insertion.
    lifetime: Duration,
}

impl HostedProcess {
    pub fn new(process: MatchProcess, reservation: Reservation) -> Self {
        Self { process, reservation, lifetime: UNSTAGED_LIFETIME }
    }

    fn compute_expiry(&self) -> Instant {
        Instant::now() + self.lifetime
    }
}

/// One transfer into a spare.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Writer {
    id: u64,
    kind: TransferKind,
}

struct Spare {
    hosted: HostedProcess,
    name: String,
    /// The latest epoch of a member that has written to the spare.
    epoch: Epoch,
    contents: Arc<Vec<ContentReference>>,
    writer: Option<Writer>,
    /// When the writer last completed an item.
    advanced_at: Instant,
    /// Held during each call on the process, so that a displaced writer cannot follow its successor.
    call_lock: Arc<Mutex<()>>,
    expires_at: Instant,
}

/// A spare as the operator sees it.
pub(crate) struct SpareSummary {
    pub match_id: MatchId,
    pub name: String,
    pub epoch: Epoch,
    pub process_id: u32,
}

#[derive(Default)]
pub(crate) struct SparePool {
    /// Bounded by the memory capacity of the host.
    spares: Mutex<HashMap<MatchId, Spare>>,
}

impl SparePool {
    /// Keeps the process of a retired replica for a short time, unless the match has a spare here.
    /// A dismissed candidate becomes again what it was before the seeding.
    pub fn insert_retired(&self, replica: &Replica, mut hosted: HostedProcess) {
        if replica.get_role() != Role::Candidate {
            hosted.lifetime = match replica.get_record().map(|record| record.cause) {
                Some(ReconfigurationCause::Migration) => UNSTAGED_LIFETIME,
                _ => RETIRED_LIFETIME,
            };
        }
        hosted.reservation.set_usage(Usage::Spare);
        self.insert_spare(replica.get_descriptor(), replica.get_epoch(), hosted);
    }

    pub fn has_spare(&self, match_id: MatchId) -> bool {
        self.spares.lock().contains_key(&match_id)
    }

    fn insert_spare(&self, descriptor: &MatchDescriptor, epoch: Epoch, hosted: HostedProcess) {
        self.spares.lock().entry(descriptor.id).or_insert_with(|| Spare {
            expires_at: hosted.compute_expiry(),
            hosted,
            name: descriptor.name.clone(),
            epoch,
            contents: Arc::default(),
            writer: None,
            advanced_at: Instant::now(),
            call_lock: Arc::default(),
        });
    }

    /// Drops the spare at the request of the primary of `epoch`, unless another member now relies on it.
    pub fn remove_spare(&self, match_id: MatchId, epoch: Epoch) {
        let mut spares = self.spares.lock();
        if spares
            .get(&match_id)
            .is_some_and(|spare| spare.epoch <= epoch && !spare.is_being_seeded())
        {
            spares.remove(&match_id);
        }
    }

    /// Drops all spares that are not being seeded.
    pub fn clear_spares(&self) {
        self.spares.lock().retain(|_, spare| spare.is_being_seeded());
    }

    pub fn list_spares(&self) -> Vec<SpareSummary> {
        let summarize = |(match_id, spare): (&MatchId, &Spare)| SpareSummary {
            match_id: *match_id,
            name: spare.name.clone(),
            epoch: spare.epoch,
            process_id: spare.hosted.process.steps.get_process_id(),
        };
        self.spares.lock().iter().map(summarize).collect()
    }

    pub fn list_contents(&self) -> Vec<(MatchId, Arc<Vec<ContentReference>>)> {
        self.spares
            .lock()
            .iter()
            .map(|(match_id, spare)| (*match_id, spare.contents.clone()))
            .collect()
    }
}

pub(crate) async fn run_spare_expiry(host: Arc<Host>) {
    loop {
        tokio::time::sleep(EXPIRY_INTERVAL).await;
        let now = Instant::now();
        host.spares
            .spares
            .lock()
            .retain(|_, spare| spare.writer.is_some() || now < spare.expires_at);
    }
}

impl Spare {
    fn is_being_seeded(&self) -> bool {
        self.writer.is_some_and(|writer| writer.kind == TransferKind::Seeding)
    }
}

/// The right of one transfer to write to a spare, until another transfer displaces it.
pub(crate) struct SpareWriter {
    host: Arc<Host>,
    match_id: MatchId,
    writer: Writer,
    process_id: u32,
}

impl SpareWriter {
    /// Takes over the spare of the match, or starts one. Returns `None` if the transfer must wait for
    /// a seeding of the same epoch: staging always does, and a seeding with `should_wait` does while the
    /// other advances. Any other writer is displaced, since it may be on a silent host.
    pub async fn acquire_spare(
        host: &Arc<Host>,
        descriptor: &MatchDescriptor,
        runtime: &RuntimeSource,
        epoch: Epoch,
        kind: TransferKind,
        should_wait: bool,
    ) -> anyhow::Result<Option<Self>> {
        // A draining host is the last resort of a repair.
        ensure!(kind == TransferKind::Seeding || !host.is_draining(), "the host is draining");
        if !host.spares.has_spare(descriptor.id) {
            let reservation = host
                .load
                .reserve_process(Usage::Spare, descriptor.memory_request_bytes)
                .context("the host has no memory left")?;
            let process = runtime.spawn_process(host).await?;
            host.spares.insert_spare(descriptor, epoch, HostedProcess::new(process, reservation));
        }
        let mut spares = host.spares.spares.lock();
        let spare = spares.get_mut(&descriptor.id).context("the spare was removed")?;
        ensure!(
            epoch >= spare.epoch,
            "epoch {epoch} is stale: the match has reached epoch {}",
            spare.epoch
        );
        let is_advancing = spare.advanced_at.elapsed() < SEEDING_IDLE_TIMEOUT;
        if epoch == spare.epoch
            && spare.is_being_seeded()
            && (kind == TransferKind::Staging || (should_wait && is_advancing))
        {
            return Ok(None);
        }
        let usage = if kind == TransferKind::Seeding { Usage::Backup } else { Usage::Spare };
        ensure!(
            spare.hosted.reservation.set_usage(usage),
            "the host has no room for another replica"
        );
        let writer = Writer { id: fastrand::u64(..), kind };
        spare.writer = Some(writer);
        spare.advanced_at = Instant::now();
        spare.epoch = epoch;
        let process_id = spare.hosted.process.steps.get_process_id();
        Ok(Some(Self { host: host.clone(), match_id: descriptor.id, writer, process_id }))
    }

    /// Limits the memory of the spare, since the process of the sender chooses its pages.
    pub fn set_memory_limit(&self, limit_bytes: u64) {
        if let Some(spare) = self.host.spares.spares.lock().get(&self.match_id) {
            spare.hosted.process.steps.set_memory_limit(limit_bytes);
        }
    }

    /// Lets the spare open `contents`, and protects them from removal for as long as it exists.
    pub fn retain_contents(&self, contents: Arc<Vec<ContentReference>>) {
        if let Some(spare) = self.host.spares.spares.lock().get_mut(&self.match_id) {
            spare.hosted.process.steps.grant_contents(&contents);
            spare.contents = contents;
        }
    }

    /// Records that the transfer advances, so that a competing seeding keeps waiting.
    pub fn record_progress(&self) {
        if let Some(spare) = self.host.spares.spares.lock().get_mut(&self.match_id)
            && spare.writer == Some(self.writer)
        {
            spare.advanced_at = Instant::now();
        }
    }

    /// Records that a staging pass has completed.
    pub fn mark_staged(&self) {
        if let Some(spare) = self.host.spares.spares.lock().get_mut(&self.match_id) {
            spare.hosted.lifetime = SPARE_LIFETIME;
        }
    }

    /// Applies `chunk` on this thread, while it is in the CPU cache. Returns false if that needs a
    /// blocking call.
    pub fn try_load_chunk(&self, chunk: &[u8]) -> bool {
        let find_process = || find_process(&self.host, self.match_id, self.writer);
        find_process().is_ok_and(|(snapshots, call_lock)| {
            let guard = call_lock.try_lock();
            guard.is_some() && find_process().is_ok() && snapshots.try_load_chunk(chunk)
        })
    }

    /// Starts a blocking call on the process at once, and returns the wait for its result. If the
    /// call fails, the spare is dropped, so that the next attempt starts with a sound one.
    pub fn start_call<T: Send + 'static, E: Into<anyhow::Error>>(
        &self,
        timeout: Duration,
        call: impl FnOnce(&SnapshotPort) -> Result<T, E> + Send + 'static,
    ) -> impl Future<Output = anyhow::Result<T>> {
        let (host, match_id, writer) = (self.host.clone(), self.match_id, self.writer);
        let task = tokio::task::spawn_blocking(move || {
            let (snapshots, call_lock) = find_process(&host, match_id, writer)?;
            let _guard = call_lock.lock();
            find_process(&host, match_id, writer)?;
            call(&snapshots).map_err(|error| {
                drop(take_spare(&host, match_id, writer));
                error.into()
            })
        });
        async move {
            tokio::select! {
                biased;
                result = task => result?,
                error = self.watch_process(timeout) => {
                    drop(self.take_process());
                    Err(error)
                }
            }
        }
    }

    /// Returns once the process is stopped, or has had `timeout` to answer.
    async fn watch_process(&self, timeout: Duration) -> anyhow::Error {
        let mut stopped_count = 0;
        for _ in 0..timeout.as_millis() / PROCESS_POLL_INTERVAL.as_millis() {
            tokio::time::sleep(PROCESS_POLL_INTERVAL).await;
            let stat = Process::new(self.process_id.cast_signed()).and_then(|it| it.stat());
            let is_stopped = stat.is_ok_and(|stat| matches!(stat.state, 'T' | 't'));
            stopped_count = if is_stopped { stopped_count + 1 } else { 0 };
            if stopped_count == MAX_STOPPED_POLL_COUNT {
                return anyhow!("the spare process is stopped");
            }
        }
        anyhow!("the spare process did not answer within {timeout:?}")
    }

    /// Removes the process from the pool, so that it can run.
    pub fn take_process(&self) -> anyhow::Result<HostedProcess> {
        take_spare(&self.host, self.match_id, self.writer)
    }
}

/// Returns the port and the call lock of the spare, unless `writer` was displaced.
fn find_process(
    host: &Host,
    match_id: MatchId,
    writer: Writer,
) -> anyhow::Result<(SnapshotPort, Arc<Mutex<()>>)> {
    let spares = host.spares.spares.lock();
    let spare = spares.get(&match_id).filter(|spare| spare.writer == Some(writer));
    let spare = spare.context("another transfer has taken the spare")?;
    Ok((spare.hosted.process.snapshots.clone(), spare.call_lock.clone()))
}

fn take_spare(host: &Host, match_id: MatchId, writer: Writer) -> anyhow::Result<HostedProcess> {
    match host.spares.spares.lock().entry(match_id) {
        std::collections::hash_map::Entry::Occupied(entry)
            if entry.get().writer == Some(writer) =>
        {
            Ok(entry.remove().hosted)
        }
        _ => bail!("another transfer has taken the spare"),
    }
}

impl Drop for SpareWriter {
    fn drop(&mut self) {
        if let Some(spare) = self.host.spares.spares.lock().get_mut(&self.match_id)
            && spare.writer == Some(self.writer)
        {
            spare.writer = None;
            spare.hosted.reservation.set_usage(Usage::Spare);
            spare.expires_at = spare.hosted.compute_expiry();
        }
    }
}
