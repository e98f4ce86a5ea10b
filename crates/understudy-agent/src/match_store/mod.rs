//! The directory of each match on the disk of this host. No shard ever waits for the disk.

mod segments;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use understudy_core::replica::ArtifactKind;
use understudy_protocol::ids::MatchId;
use understudy_supervisor::{Progress, SnapshotPort};

pub(crate) use self::segments::Segments;
use self::segments::{create_private_directory, write_segment};
use crate::disk::{
    DiskTimeout, FILE_TIMEOUT, URGENT_FILE_TIMEOUT, run_file_operation, start_file_operation,
    wait_with_progress,
};
use crate::match_locks::MatchLocks;

/// The bound on queued writes: several seconds of 150 recorded matches. A shard drops a write beyond
/// it, which leaves a gap in this copy of the file until it is fetched from another; a transfer waits.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// The further bytes that each replica can queue, so that a flood of another match drops none of its writes.
const RESERVED_QUEUE_BYTES: usize = 256 << 10;

/// The share of the bound that a write uses besides its bytes.
const WRITE_OVERHEAD_BYTES: usize = 128;

/// The file that holds the name of a match once it is over.
const END_MARKER_NAME: &str = "ended";

/// The interval at which the disk is probed while a request waits for an export.
const EXPORT_PROBE_INTERVAL: Duration = Duration::from_secs(1);

struct Write {
    path: PathBuf,
    offset: u64,
    bytes: Vec<u8>,
    reply: Option<oneshot::Sender<io::Result<()>>>,
    _permit: OwnedSemaphorePermit,
}

enum Job {
    Write(Write),
    /// Its sender is dropped once all earlier jobs are done.
    Barrier {
        _done: oneshot::Sender<()>,
        _permit: OwnedSemaphorePermit,
    },
}

/// What the writer thread shares with the store.
#[derive(Default)]
struct WriterState {
    progress: Progress,
    /// Whether a wait for the writer has timed out since it last finished a job.
    is_stalled: AtomicBool,
    /// The files that have got a gap since the latest repair: at most three for each match.
    paths_with_gaps: Mutex<HashSet<PathBuf>>,
}

/// The files of a running match at one step. They are removed when this is dropped.
pub(crate) struct LiveExport(PathBuf);

impl AsRef<Path> for LiveExport {
    fn as_ref(&self) -> &Path {
        &self.0
    }
}

impl Drop for LiveExport {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.0);
        // What remains after a failure goes with the directory of the match.
        drop(start_file_operation(Arc::default(), |_| fs::remove_dir_all(path)));
    }
}

/// The part of the queue that belongs to one replica.
pub(crate) struct QueueReservation(Arc<Semaphore>);

impl Default for QueueReservation {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(RESERVED_QUEUE_BYTES)))
    }
}

pub(crate) struct MatchStore {
    root: PathBuf,
    /// Bounded by `queue_space` and the reservations.
    jobs: mpsc::UnboundedSender<Job>,
    queue_space: Arc<Semaphore>,
    writer: Arc<WriterState>,
    export_locks: MatchLocks,
}

/// Creates a directory beside `path`, so that it can be renamed to `path`.
pub(crate) fn create_temporary_directory(path: &Path) -> io::Result<TempDir> {
    let parent_directory = path.parent().unwrap_or(path);
    create_private_directory(parent_directory)?;
    TempDir::new_in(parent_directory)
}

/// Runs `export` on a thread that may block forever, and fails once it reports that its process hangs.
async fn run_export<T: Send + 'static>(
    export: impl FnOnce(&(dyn Fn() + Sync)) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let hang = Arc::new(Notify::new());
    let reporter = hang.clone();
    tokio::select! {
        biased;
        result = start_file_operation(Arc::default(), move |_| export(&|| reporter.notify_one())) => result,
        () = hang.notified() => anyhow::bail!("the match process hangs"),
    }
}

fn run_writer(mut jobs: mpsc::UnboundedReceiver<Job>, state: &WriterState) {
    let mut has_failed = false;
    while let Some(job) = jobs.blocking_recv() {
        let Job::Write(Write { path, offset, bytes, reply, _permit }) = job else {
            state.is_stalled.store(false, Ordering::Relaxed);
            continue;
        };
        let result = write_segment(&path, offset, &bytes);
        state.progress.record_advance();
        state.is_stalled.store(false, Ordering::Relaxed);
        if let (Err(error), false) = (&result, has_failed) {
            tracing::error!(path = %path.display(), offset, %error, "cannot write; this copy of the file has a gap");
        }
        has_failed = result.is_err();
        if !matches!(result, Ok(false)) {
            state.paths_with_gaps.lock().insert(path);
        }
        if let Some(reply) = reply {
            let _ = reply.send(result.map(drop));
        }
    }
}

impl MatchStore {
    pub fn open_store(root: PathBuf) -> io::Result<Self> {
        create_private_directory(&root)?;
        let (jobs, receiver) = mpsc::unbounded_channel();
        let writer = Arc::<WriterState>::default();
        let state = writer.clone();
        std::thread::Builder::new()
            .name("match-store".into())
            .spawn(move || run_writer(receiver, &state))?;
        Ok(Self {
            root,
            jobs,
            queue_space: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            writer,
            export_locks: MatchLocks::default(),
        })
    }

    pub fn get_directory(&self, match_id: MatchId) -> PathBuf {
        self.root.join(match_id.to_string())
    }

    pub fn get_artifact_path(&self, match_id: MatchId, kind: ArtifactKind) -> PathBuf {
        self.get_directory(match_id).join(match kind {
            ArtifactKind::Console => "console",
            ArtifactKind::Recording => "recording",
        })
    }

    /// Returns the directory of the final files. It exists only if they are whole.
    pub fn get_files_path(&self, match_id: MatchId) -> PathBuf {
        self.get_directory(match_id).join("files")
    }

    pub fn get_end_marker_path(&self, match_id: MatchId) -> PathBuf {
        self.get_directory(match_id).join(END_MARKER_NAME)
    }

    /// Returns the matches that have a directory.
    pub async fn list_matches(&self) -> anyhow::Result<Vec<MatchId>> {
        let root = self.root.clone();
        run_file_operation(FILE_TIMEOUT, move |_| {
            let names =
                fs::read_dir(root)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
            let ids = names.filter_map(|name| u64::from_str_radix(&name, 16).ok());
            io::Result::Ok(ids.map(MatchId).collect())
        })
        .await
    }

    /// Returns the ranges of the artifact at `path` that are on the disk.
    pub async fn list_segments(&self, path: PathBuf) -> anyhow::Result<Segments> {
        run_file_operation(FILE_TIMEOUT, move |_| Segments::list_segments(&path)).await
    }

    /// Returns whether the disk has been found hung, so that nothing urgent should wait for it.
    pub fn is_stalled(&self) -> bool {
        self.writer.is_stalled.load(Ordering::Relaxed)
    }

    /// Notes that the artifact at `path` lacks bytes that another host may have.
    pub fn report_gap(&self, path: PathBuf) {
        self.writer.paths_with_gaps.lock().insert(path);
    }

    pub fn take_paths_with_gaps(&self) -> HashSet<PathBuf> {
        std::mem::take(&mut self.writer.paths_with_gaps.lock())
    }

    /// Queues a write, or drops it if it fits neither `reservation` nor the shared part of the queue.
    pub fn try_write(
        &self,
        reservation: &QueueReservation,
        path: PathBuf,
        offset: u64,
        bytes: &[u8],
    ) {
        let share = (bytes.len() + WRITE_OVERHEAD_BYTES) as u32;
        let acquire_space = |space: &Arc<Semaphore>| space.clone().try_acquire_many_owned(share);
        match acquire_space(&reservation.0).or_else(|_| acquire_space(&self.queue_space)) {
            Ok(_permit) => {
                let bytes = bytes.to_vec();
                self.queue_job(Job::Write(Write { path, offset, bytes, reply: None, _permit }));
            }
            Err(_) => {
                if self.writer.paths_with_gaps.lock().insert(path.clone()) {
                    tracing::error!(path = %path.display(), offset, "the disk is too slow; this copy of the file has a gap");
                }
            }
        }
    }

    /// Queues a write once the queue has room, or drops it after `timeout`.
    pub async fn write_bytes(&self, path: PathBuf, offset: u64, bytes: Vec<u8>, timeout: Duration) {
        let timeout = if self.is_stalled() { Duration::ZERO } else { timeout };
        match tokio::time::timeout(timeout, self.acquire_space(bytes.len(), timeout)).await {
            Ok(Ok(_permit)) => {
                self.queue_job(Job::Write(Write { path, offset, bytes, reply: None, _permit }));
            }
            _ => self.report_gap(path),
        }
    }

    /// Returns once the bytes are written.
    pub async fn write_checked(
        &self,
        path: PathBuf,
        offset: u64,
        bytes: Vec<u8>,
    ) -> anyhow::Result<()> {
        let _permit = self.acquire_space(bytes.len(), FILE_TIMEOUT).await?;
        let (reply, result) = oneshot::channel();
        self.queue_job(Job::Write(Write { path, offset, bytes, reply: Some(reply), _permit }));
        Ok(self.wait_for_writer(result, FILE_TIMEOUT).await???)
    }

    async fn acquire_space(
        &self,
        byte_count: usize,
        timeout: Duration,
    ) -> anyhow::Result<OwnedSemaphorePermit> {
        let share = (byte_count + WRITE_OVERHEAD_BYTES).min(MAX_QUEUED_BYTES) as u32;
        if let Ok(permit) = self.queue_space.clone().try_acquire_many_owned(share) {
            return Ok(permit);
        }
        let permit = self.queue_space.clone().acquire_many_owned(share);
        Ok(self.wait_for_writer(permit, timeout).await??)
    }

    async fn wait_for_writer<T>(
        &self,
        result: impl Future<Output = T>,
        timeout: Duration,
    ) -> Result<T, DiskTimeout> {
        let result = wait_with_progress(result, &self.writer.progress, timeout).await;
        result.inspect_err(|_| self.writer.is_stalled.store(true, Ordering::Relaxed))
    }

    /// Returns once all writes queued so far have been attempted. It fails if the disk makes no
    /// progress for `timeout`.
    pub async fn wait_for_writes(&self, timeout: Duration) -> anyhow::Result<()> {
        let _permit = self.acquire_space(0, timeout).await?;
        let (_done, barrier) = oneshot::channel();
        self.queue_job(Job::Barrier { _done, _permit });
        Ok(self.wait_for_writer(barrier, timeout).await.map(drop)?)
    }

    /// Returns once a started export of the final files has ended. It fails if the disk is hung.
    pub async fn wait_for_export(&self, match_id: MatchId) -> anyhow::Result<()> {
        let lock_match = || self.export_locks.lock_match(match_id);
        while tokio::time::timeout(EXPORT_PROBE_INTERVAL, lock_match()).await.is_err() {
            self.create_export_directory(match_id).await?;
        }
        Ok(())
    }

    /// Returns once all writes, and the export of `match_id`, started so far have been attempted, or
    /// the disk is hung.
    pub async fn wait_for_disk(&self, match_id: MatchId) {
        if self.wait_for_writes(EXPORT_PROBE_INTERVAL).await.is_ok() {
            let _ = self.wait_for_export(match_id).await;
        }
    }

    fn queue_job(&self, job: Job) {
        // The writer ends only when `self.jobs` is dropped.
        let _ = self.jobs.send(job);
    }

    /// Saves the files of a match that is over as `files/`.
    pub async fn export_files(
        &self,
        match_id: MatchId,
        snapshots: SnapshotPort,
    ) -> anyhow::Result<()> {
        let directory = self.get_directory(match_id);
        let path = self.get_files_path(match_id);
        let _guard = self.export_locks.lock_match(match_id).await;
        run_export(move |report_hang| {
            create_private_directory(&directory)?;
            Ok(snapshots.export_files_with_timeout(&path, Duration::MAX, report_hang)?)
        })
        .await
    }

    /// Saves the files of a running match where they cannot pass for the final ones.
    pub async fn export_live_files(
        &self,
        match_id: MatchId,
        snapshots: SnapshotPort,
    ) -> anyhow::Result<LiveExport> {
        let export = self.create_export_directory(match_id).await?;
        run_export(move |report_hang| {
            snapshots.export_files_with_timeout(&export.0, URGENT_FILE_TIMEOUT, report_hang)?;
            Ok(export)
        })
        .await
    }

    async fn create_export_directory(&self, match_id: MatchId) -> anyhow::Result<LiveExport> {
        let path = self.get_files_path(match_id);
        run_file_operation(FILE_TIMEOUT, move |_| {
            create_temporary_directory(&path).map(|directory| LiveExport(directory.keep()))
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{Pid, Signal, kill_process};
    use tokio::time::timeout;
    use understudy_protocol::program::ProgramSpec;
    use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

    use super::*;

    #[tokio::test]
    async fn only_the_exports_of_a_hung_process_fail() {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let [stopped, healthy] = [(); 2].map(|()| {
            let program = ProgramSpec::new("/bin/sh", vec!["-c".into(), ": > /tmp/score".into()]);
            let mut runner = LocalRunner::new(program, RunnerOptions::default()).unwrap();
            runner.run_to_exit(Duration::from_secs(10)).unwrap();
            runner
        });
        let process_id = Pid::from_raw(stopped.get_process().steps.get_process_id() as i32);
        kill_process(process_id.unwrap(), Signal::STOP).unwrap();
        let get_port = |runner: &LocalRunner| runner.get_process().snapshots.clone();
        let exports = async {
            tokio::join!(
                store.export_files(MatchId(1), get_port(&stopped)),
                store.export_live_files(MatchId(1), get_port(&stopped)),
                store.wait_for_export(MatchId(1)),
                store.export_files(MatchId(2), get_port(&healthy)),
            )
        };
        let (final_result, live_result, wait_result, healthy_result) =
            timeout(Duration::from_secs(60), exports).await.unwrap();
        for result in [final_result, live_result.map(drop)] {
            assert_eq!(result.unwrap_err().to_string(), "the match process hangs");
        }
        wait_result.and(healthy_result).unwrap();
        assert!(!store.get_files_path(MatchId(1)).exists());
        assert!(store.get_files_path(MatchId(2)).join("tmp/score").exists());
    }

    #[tokio::test]
    async fn a_full_queue_drops_only_writes_beyond_a_reservation() {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let backlog = store.queue_space.acquire_many(MAX_QUEUED_BYTES as u32).await.unwrap();
        let [flood_path, line_path] = ["flood", "line"].map(|name| directory.path().join(name));
        let flood = vec![1; RESERVED_QUEUE_BYTES];
        store.try_write(&QueueReservation::default(), flood_path.clone(), 0, &flood);
        store.try_write(&QueueReservation::default(), line_path.clone(), 0, b"line");
        drop(backlog);
        store.wait_for_writes(Duration::MAX).await.unwrap();
        assert!(!flood_path.exists());
        assert_eq!(fs::read(line_path).unwrap(), b"line");
    }
}
