//! The directory of each match on the disk of this host. No shard ever waits for the disk.

mod archive_files;
mod archives;
mod checksums;
mod recent_ends;
mod segments;
mod sync;
mod unsaved_files;
mod unwritten_bytes;

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::validate_name;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::MatchRecord;
use understudy_supervisor::Progress;

pub(crate) use self::archives::StoredFiles;
use self::recent_ends::RecentEnds;
pub(crate) use self::segments::Segments;
use self::segments::{create_private_directory, join_segments, write_segment};
use self::unsaved_files::UnsavedFiles;
use self::unwritten_bytes::UnwrittenBytes;
use crate::disk::{DiskTimeout, FILE_TIMEOUT, run_file_operation, wait_with_progress};

/// Identifies this run of the agent in file names. Only this run can trust what it has not synced.
static RUN_NAME: LazyLock<String> =
    LazyLock::new(|| format!("{:016x}-{}", fastrand::u64(..), *BOOT_ID));

/// Identifies the boot of the kernel, within which no write is lost. It is random if it cannot be read.
static BOOT_ID: LazyLock<String> = LazyLock::new(|| {
    let text = fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|it| !it.is_empty());
    let bytes = text.unwrap_or_else(|| fastrand::u64(..).to_le_bytes().into());
    blake3::hash(&bytes).to_hex()[..16].to_owned()
});

/// The bound on queued writes: several seconds of 150 recorded matches. A shard drops a write beyond
/// it, which leaves a gap in this copy of the file until it is fetched from another; a transfer waits.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// The further bytes that each replica can queue, so that a flood of another match drops none of its writes.
const RESERVED_QUEUE_BYTES: usize = 256 << 10;

/// The share of the bound that a write uses besides its bytes.
const WRITE_OVERHEAD_BYTES: usize = 128;

/// The file that holds the name of a match once it is over.
const END_MARKER_NAME: &str = "ended";

/// The file that holds the name of a match from the time when a replica is on this host.
const NAME_FILE_NAME: &str = "name";

const RECORDING_FILE_NAME: &str = "recording";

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
    /// Joins the segments of each path until `deadline`, and then drops its sender. Only an exit queues it.
    Join {
        paths: Vec<PathBuf>,
        deadline: Instant,
        _done: oneshot::Sender<()>,
    },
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
    /// Never locked during I/O.
    unwritten_bytes: Mutex<UnwrittenBytes>,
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
    /// The match of each running final export.
    exports: watch::Sender<Vec<MatchId>>,
    pub unsaved_files: UnsavedFiles,
    /// The final exports that have not failed in an attempt which began during an exit.
    exit_blockers: UnsavedFiles,
    /// Whether the exit of the agent waits for the final exports.
    is_exit_waiting: watch::Sender<bool>,
    /// The time and the reason of recent failures to read final files: at most one for each match.
    read_failures: Mutex<HashMap<MatchId, (Instant, String)>>,
    /// The ends that the repair task has not taken yet: one for each member on this host.
    ended_records: Mutex<Vec<MatchRecord>>,
    recent_ends: Mutex<RecentEnds>,
    end_notification: Notify,
    repair_request: Notify,
}

fn run_writer(mut jobs: mpsc::UnboundedReceiver<Job>, state: &WriterState) {
    let mut has_failed = false;
    while let Some(job) = jobs.blocking_recv() {
        if let Job::Join { paths, deadline, .. } = &job {
            for path in paths {
                if let Err(error) = join_segments(path, *deadline) {
                    tracing::info!(path = %path.display(), %error, "cannot join the segments of a copy");
                }
                state.progress.record_advance();
            }
        }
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
        if !has_failed {
            state.unwritten_bytes.lock().remove_range(&path, offset..offset + bytes.len() as u64);
        } else if reply.is_none() {
            // A write with a reply is from a repair, whose source still has the bytes.
            state.unwritten_bytes.lock().insert_part(&path, offset, bytes);
        }
        if !matches!(result, Ok(false)) {
            state.paths_with_gaps.lock().insert(path);
        }
        if let Some(reply) = reply {
            let _ = reply.send(result.map(drop));
        }
    }
}

/// Returns the name of the match in `directory`. A power loss can leave any bytes in its files.
pub(crate) fn read_match_name(directory: &Path) -> Option<String> {
    let paths = [END_MARKER_NAME, NAME_FILE_NAME].map(|name| directory.join(name));
    let mut names = paths.iter().filter_map(|path| fs::read_to_string(path).ok());
    names.find(|name| validate_name("match name", name).is_ok())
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
            exports: watch::Sender::default(),
            unsaved_files: UnsavedFiles::default(),
            exit_blockers: UnsavedFiles::default(),
            is_exit_waiting: watch::Sender::default(),
            read_failures: Mutex::default(),
            ended_records: Mutex::default(),
            recent_ends: Mutex::default(),
            end_notification: Notify::new(),
            repair_request: Notify::new(),
        })
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn get_directory(&self, match_id: MatchId) -> PathBuf {
        self.root.join(match_id.to_string())
    }

    pub fn get_artifact_path(&self, match_id: MatchId, kind: ArtifactKind) -> PathBuf {
        self.get_directory(match_id).join(match kind {
            ArtifactKind::Console => "console",
            ArtifactKind::Recording => RECORDING_FILE_NAME,
        })
    }

    pub fn get_end_marker_path(&self, match_id: MatchId) -> PathBuf {
        self.get_directory(match_id).join(END_MARKER_NAME)
    }

    /// Queues a write of the `name` of a match, by which a later run of the agent finds its record.
    pub async fn store_name(&self, match_id: MatchId, name: &str) {
        let path = self.get_directory(match_id).join(NAME_FILE_NAME);
        self.write_bytes(path, 0, name.into(), Duration::ZERO).await
    }

    /// Returns the name of a stored match, unless a power loss has destroyed it.
    pub async fn read_name(&self, match_id: MatchId) -> Option<String> {
        let directory = self.get_directory(match_id);
        let read_name = move |_: &_| io::Result::Ok(read_match_name(&directory));
        run_file_operation(FILE_TIMEOUT, read_name).await.ok()?
    }

    /// Returns the matches that have a directory.
    pub async fn list_matches(&self) -> anyhow::Result<Vec<MatchId>> {
        let root = self.root.clone();
        run_file_operation(FILE_TIMEOUT, move |_| {
            let names =
                fs::read_dir(root)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
            let parse_id = |name: String| {
                u64::from_str_radix(&name, 16).ok().map(MatchId).filter(|id| id.to_string() == name)
            };
            io::Result::Ok(names.filter_map(parse_id).collect())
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

    /// Returns the bytes of failed writes, which belong to the copies on this host too.
    pub fn lock_unwritten_bytes(&self) -> MutexGuard<'_, UnwrittenBytes> {
        self.writer.unwritten_bytes.lock()
    }

    /// Releases the bytes of all failed writes in the directory of `match_id`.
    pub fn discard_unwritten_bytes(&self, match_id: MatchId) {
        let (directory, mut buffer) = (self.get_directory(match_id), self.lock_unwritten_bytes());
        for path in buffer.list_paths().iter().filter(|path| path.starts_with(&directory)) {
            buffer.remove_range(path, 0..u64::MAX);
        }
    }

    /// Returns the matches that have bytes of failed writes in memory, each with its name if that is among them.
    pub fn list_unwritten_matches(&self) -> HashMap<MatchId, Option<String>> {
        let buffer = self.lock_unwritten_bytes();
        let describe_match = |path: PathBuf| {
            let id = u64::from_str_radix(path.parent()?.file_name()?.to_str()?, 16).ok()?;
            let name = buffer.read_bytes(&path.with_file_name(NAME_FILE_NAME), 0..u64::MAX);
            Some((MatchId(id), String::from_utf8(name).ok().filter(|name| !name.is_empty())))
        };
        buffer.list_paths().into_iter().filter_map(describe_match).collect()
    }

    /// Returns the number of output files and recordings that have bytes of failed writes in memory.
    pub fn count_unwritten_artifacts(&self) -> usize {
        let paths = self.lock_unwritten_bytes().list_paths().into_iter();
        paths.filter(|it| !it.ends_with(NAME_FILE_NAME) && !it.ends_with(END_MARKER_NAME)).count()
    }

    /// Notes that the artifact at `path` lacks bytes that another host may have.
    pub fn report_gap(&self, path: PathBuf) {
        self.writer.paths_with_gaps.lock().insert(path);
    }

    /// Makes the repair task check new replicas at once.
    pub fn request_repair(&self) {
        self.repair_request.notify_one();
    }

    pub async fn wait_for_repair_request(&self) {
        self.repair_request.notified().await;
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

    fn queue_job(&self, job: Job) {
        // The writer ends only when `self.jobs` is dropped.
        let _ = self.jobs.send(job);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
