//! Exports the written files of a running match from its replica on this host, at a step that other members can
//! export too.

use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use understudy_core::replica::Replica;
use understudy_protocol::ids::{MatchId, ReplicaId, Step};
use understudy_protocol::records::ResultDigest;
use understudy_protocol::time::GuestTime;
use understudy_supervisor::{BufferedSnapshot, PageBuffer, SnapshotPort};

use super::{COMMIT_POLL_INTERVAL, CommandError, Node};
use crate::clock::read_host_time;
use crate::disk::{run_blocking, run_file_operation};
use crate::host::Host;
use crate::load::Usage;
use crate::results::{ArchiveOutput, export_copied_files, export_through_memory};

/// Longer than the repair of a match.
const EXPORT_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The size up to which a member exports its files itself, which takes about 1 ms for each MiB.
const PREFERRED_DIRECT_BYTES: u64 = 32 << 20;
/// The same size if its process cannot be copied. Its next step is then still far from a stall.
const MAX_DIRECT_BYTES: u64 = 128 << 20;

/// The bound on temporary copies of processes. Further exports wait.
static COPY_PERMITS: Semaphore = Semaphore::const_new(2);

/// The time without progress after which the copy of a process for an export fails.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);
const COPY_FAILURE: &str = "cannot copy the match process";

/// A held process waits for its export for up to this long, so it is short.
const HOLD_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long after its time a hold waits for a record. An idle program gets none.
const HOLD_RECORD_TIMEOUT: Duration = Duration::from_millis(700);
/// How long a hold then waits for the running step.
const HOLD_STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// Selects the state whose files are exported.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ExportRequest {
    /// The argument of [`Replica::add_hold`]. Without it, the export is of the present step.
    pub hold_time: Option<GuestTime>,
    /// Whether the files are known to exceed [`PREFERRED_DIRECT_BYTES`].
    pub is_large: bool,
}

/// Describes the files of one member after a committed step.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ExportReport {
    pub digest: ResultDigest,
    /// The step, if the request had a `hold_time`.
    pub step: Option<Step>,
    /// As in [`ExportRequest`].
    pub is_large: bool,
}

/// The replica whose files are exported.
#[derive(Clone)]
struct Source {
    host: Arc<Host>,
    match_id: MatchId,
    replica: ReplicaId,
    snapshots: SnapshotPort,
}

/// Dropping it lets the process run again.
struct HoldGuard(Source, GuestTime);

impl Drop for HoldGuard {
    fn drop(&mut self) {
        let (source, time) = (self.0.clone(), self.1);
        let removal = async move { source.visit_replica(move |it| it.remove_hold(time)).await };
        self.0.host.runtime.spawn(removal);
    }
}

impl Node {
    async fn find_source(&self, match_id: MatchId) -> anyhow::Result<Source> {
        let source = self.host.get_mailbox(match_id).visit_replicas(Some(match_id), |slots| {
            let slot = slots.max_by_key(|slot| slot.replica.get_executed_step())?;
            let is_certified = slot.replica.has_certified_process();
            Some((slot.replica.get_id(), slot.get_snapshot_port()?, is_certified))
        });
        let (replica, snapshots, is_certified) = source.await.ok_or(CommandError::NotHosted)?;
        ensure!(is_certified, "its process is a copy that is not certified yet");
        Ok(Source { host: self.host.clone(), match_id, replica, snapshots })
    }

    /// Returns the clock of the running match `id`.
    pub(crate) async fn read_match_time(&self, id: MatchId) -> anyhow::Result<GuestTime> {
        self.find_source(id).await?.visit_replica(|it| it.get_match_time(read_host_time())).await
    }

    /// Exports the files that a running match has written, and returns once that state is committed. Unless
    /// `should_store` is set, it only hashes them.
    pub(crate) async fn export_files(
        &self,
        id: MatchId,
        request: ExportRequest,
        should_store: bool,
    ) -> anyhow::Result<(ExportReport, Option<File>)> {
        let source = self.find_source(id).await?;
        let copy = should_store.then(|| self.host.results.store.open_copy(id));
        let mut output = ArchiveOutput::new(copy);
        let (step, is_large) = source.export_replica(request, &mut output).await?;
        source.wait_for_commit(step).await?;
        let (digest, file) = output.finish_output();
        Ok((ExportReport { digest, step, is_large }, file))
    }
}

impl Source {
    async fn visit_replica<T: Send + 'static>(
        &self,
        visit: impl FnOnce(&mut Replica) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (mailbox, replica) = (self.host.get_mailbox(self.match_id), self.replica);
        let result = mailbox.visit_replicas(Some(self.match_id), move |slots| {
            slots.map(|slot| slot.replica).find(|it| it.get_id() == replica).map(visit)
        });
        Ok(result.await.ok_or(CommandError::NotHosted)?)
    }

    /// Returns once `step` is committed, or without one the latest submitted step.
    async fn wait_for_commit(&self, mut step: Option<Step>) -> anyhow::Result<()> {
        let deadline = read_host_time() + EXPORT_COMMIT_TIMEOUT;
        while read_host_time() < deadline {
            let steps = self.visit_replica(|it| (it.get_submitted_step(), it.get_committed_step()));
            let (submitted_step, committed_step) = steps.await?;
            if committed_step >= *step.get_or_insert(submitted_step) {
                return Ok(());
            }
            sleep(COMMIT_POLL_INTERVAL).await;
        }
        bail!("the match has no commit quorum that could confirm them")
    }

    async fn measure_time_until(&self, time: GuestTime) -> anyhow::Result<Duration> {
        self.visit_replica(move |it| time - it.get_match_time(read_host_time())).await
    }

    /// Suspends the process as [`Replica::add_hold`] does if there is a `time`, and returns its step.
    async fn hold_process(
        &self,
        time: Option<GuestTime>,
    ) -> anyhow::Result<(Option<Step>, Option<HoldGuard>)> {
        let Some(time) = time else { return Ok((None, None)) };
        let delay = self.measure_time_until(time).await?;
        let forced_at = Instant::now() + delay + HOLD_RECORD_TIMEOUT;
        // The guard precedes the hold, since this future may be dropped during the visit.
        let guard = HoldGuard(self.clone(), time);
        self.visit_replica(move |it| it.add_hold(time)).await?;
        while Instant::now() < forced_at + HOLD_STEP_TIMEOUT {
            sleep(HOLD_POLL_INTERVAL).await;
            let is_forced = Instant::now() >= forced_at;
            let step = self.visit_replica(move |replica| {
                if is_forced {
                    replica.force_hold(time);
                }
                replica.find_held_step(time)
            });
            if let Some(step) = step.await? {
                return Ok((Some(step), Some(guard)));
            }
        }
        bail!("the match process hangs")
    }

    /// Exports in the way that delays the match least. Returns the `step` and `is_large` of the report.
    async fn export_replica(
        &self,
        ExportRequest { hold_time, is_large }: ExportRequest,
        output: &mut ArchiveOutput,
    ) -> anyhow::Result<(Option<Step>, bool)> {
        let hold_process = || self.hold_process(hold_time);
        if !is_large
            && let Some(step) = export_through_memory(
                output,
                &self.snapshots,
                PREFERRED_DIRECT_BYTES,
                hold_process(),
            )
            .await?
        {
            return Ok((step, false));
        }
        let error = match self.export_from_copy(hold_time, output).await {
            Ok(step) => return Ok((step, true)),
            Err(error) => error,
        };
        let export =
            export_through_memory(output, &self.snapshots, MAX_DIRECT_BYTES, hold_process());
        let step = export.await?.ok_or_else(|| {
            error.context(format!(
                "they exceed the {MAX_DIRECT_BYTES} bytes that a match that plays exports itself"
            ))
        })?;
        Ok((step, true))
    }

    /// Copies the process to a temporary one, as for a new member, and exports from there. The match waits
    /// only for the pages that it has changed last.
    async fn export_from_copy(
        &self,
        hold_time: Option<GuestTime>,
        output: &mut ArchiveOutput,
    ) -> anyhow::Result<Option<Step>> {
        let (host, _permit) = (self.host.clone(), COPY_PERMITS.acquire().await);
        let limits = self.visit_replica(|it| {
            (it.get_descriptor().memory_request_bytes, it.get_program().memory_limit_bytes)
        });
        let (request_bytes, limit_bytes) = limits.await?;
        let read_contents = || self.visit_replica(|it| it.get_prerequisites().contents);
        let _reservation = (host.load.reserve_process(Usage::Spare, request_bytes))
            .context("the host has no memory left for a copy of the match")?;
        let runtime_hash = self.snapshots.get_runtime().get_hash();
        let runtime = host.launcher.get_runtimes().find_runtime(&runtime_hash);
        let runtime = runtime.context("the runtime of the match is missing")?;
        // Dropping it kills the process, which ends the operations below.
        let process = run_blocking(move || host.launcher.spawn_with_runtime(runtime)).await?;
        process.steps.set_memory_limit(limit_bytes);
        process.steps.grant_contents(&read_contents().await?);
        let (source, target) = (self.snapshots.clone(), process.snapshots.clone());
        let buffer = run_file_operation(COPY_TIMEOUT, move |progress| {
            let mut pass = source.begin_staging(&target.begin_load()?)?;
            while let Some(chunk) = pass.read_chunk()? {
                target.load_chunk(&chunk)?;
                progress.record_advance();
            }
            PageBuffer::new(source, &target.begin_load()?, limit_bytes)
        });
        let snapshot = async { self.take_snapshot(buffer.await?, hold_time).await };
        let mut snapshot = snapshot.await.context(COPY_FAILURE)?;
        let step = hold_time.map(|_| snapshot.get_step());
        process.steps.grant_contents(&read_contents().await?);
        let target = process.snapshots.clone();
        let load = run_file_operation(COPY_TIMEOUT, move |progress| {
            while let Some(chunk) = snapshot.read_chunk() {
                target.load_chunk(&chunk)?;
                progress.record_advance();
            }
            target.finish_load()
        });
        load.await.context(COPY_FAILURE)?;
        export_copied_files(output, process.snapshots.clone()).await?;
        Ok(step)
    }

    /// Keeps `buffer` up to date until shortly before `hold_time`, and completes it at that time.
    async fn take_snapshot(
        &self,
        mut buffer: PageBuffer,
        hold_time: Option<GuestTime>,
    ) -> anyhow::Result<BufferedSnapshot> {
        let delay = self.measure_time_until(hold_time.unwrap_or_default()).await?;
        let due_at = Instant::now() + delay;
        loop {
            let started_at = Instant::now();
            let passes = run_file_operation(COPY_TIMEOUT, move |progress| {
                let result = buffer.copy_changed_pages(|| {
                    progress.record_advance();
                    true
                });
                result.map(|()| buffer)
            });
            buffer = passes.await?;
            let remaining_time = due_at.saturating_duration_since(Instant::now());
            if remaining_time < 4 * started_at.elapsed().max(COMMIT_POLL_INTERVAL) {
                break;
            }
            sleep(remaining_time / 2).await;
        }
        let _hold = self.hold_process(hold_time).await?;
        run_file_operation(COPY_TIMEOUT, move |_| buffer.copy_snapshot()).await
    }
}
