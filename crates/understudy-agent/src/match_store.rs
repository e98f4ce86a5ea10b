//! The directory of each match on the disk of this host. No shard ever waits for the disk.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use understudy_core::replica::ArtifactKind;
use understudy_protocol::ids::MatchId;
use understudy_supervisor::SnapshotPort;

use crate::host::run_blocking;
use crate::match_locks::MatchLocks;

/// The bound on queued writes: several seconds of 150 recorded matches. A shard drops a write beyond
/// it, which leaves a hole in this member's copy of the file; a transfer waits.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// The further bytes that each replica can queue, so that a flood of another match drops none of its writes.
const RESERVED_QUEUE_BYTES: usize = 256 << 10;

/// The share of the bound that a write uses besides its bytes.
const WRITE_OVERHEAD_BYTES: usize = 128;

/// The file that holds the name of a match once it is over.
const END_MARKER_NAME: &str = "ended";

enum Job {
    Write { path: PathBuf, offset: u64, bytes: Vec<u8>, _permit: OwnedSemaphorePermit },
    Barrier(oneshot::Sender<()>),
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
    /// Bounded by `queue_space`, the reservations, and one barrier per waiting task.
    jobs: mpsc::UnboundedSender<Job>,
    queue_space: Arc<Semaphore>,
    export_locks: MatchLocks,
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn write_file(path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
    path.parent().map_or(Ok(()), create_private_directory)?;
    File::options().write(true).create(true).truncate(false).open(path)?.write_all_at(bytes, offset)
}

fn run_writer(mut jobs: mpsc::UnboundedReceiver<Job>) {
    let mut has_failed = false;
    while let Some(job) = jobs.blocking_recv() {
        match job {
            Job::Write { path, offset, bytes, .. } => {
                let result = write_file(&path, offset, &bytes);
                if let (Err(error), false) = (&result, has_failed) {
                    tracing::error!(path = %path.display(), offset, %error, "cannot write; this copy of the file has a hole");
                }
                has_failed = result.is_err();
            }
            Job::Barrier(done) => drop(done),
        }
    }
}

impl MatchStore {
    pub fn open_store(root: PathBuf) -> io::Result<Self> {
        create_private_directory(&root)?;
        let (jobs, receiver) = mpsc::unbounded_channel();
        std::thread::Builder::new().name("match-store".into()).spawn(|| run_writer(receiver))?;
        Ok(Self {
            root,
            jobs,
            queue_space: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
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

    pub fn get_files_path(&self, match_id: MatchId) -> PathBuf {
        self.get_directory(match_id).join("files")
    }

    pub fn get_end_marker_path(&self, match_id: MatchId) -> PathBuf {
        self.get_directory(match_id).join(END_MARKER_NAME)
    }

    /// Returns the matches that have a directory.
    pub fn list_matches(&self) -> io::Result<Vec<MatchId>> {
        let names = fs::read_dir(&self.root)?
            .filter_map(|entry| entry.ok()?.file_name().into_string().ok());
        Ok(names.filter_map(|name| u64::from_str_radix(&name, 16).ok()).map(MatchId).collect())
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
            Ok(permit) => {
                self.queue_job(Job::Write { path, offset, bytes: bytes.to_vec(), _permit: permit })
            }
            Err(_) => {
                tracing::error!(path = %path.display(), offset, "the disk is too slow; this copy of the file has a hole")
            }
        }
    }

    /// Queues a write, once the queue has room.
    pub async fn write_bytes(&self, path: PathBuf, offset: u64, bytes: Vec<u8>) {
        let share = (bytes.len() + WRITE_OVERHEAD_BYTES).min(MAX_QUEUED_BYTES);
        if let Ok(permit) = self.queue_space.clone().acquire_many_owned(share as u32).await {
            self.queue_job(Job::Write { path, offset, bytes, _permit: permit });
        }
    }

    /// Returns once all writes queued so far have been attempted.
    pub async fn wait_for_writes(&self) {
        let (done, barrier) = oneshot::channel();
        self.queue_job(Job::Barrier(done));
        let _ = barrier.await;
    }

    /// Returns once all writes, and the exports of `match_id`, started so far have been attempted.
    pub async fn wait_for_disk(&self, match_id: MatchId) {
        self.wait_for_writes().await;
        drop(self.export_locks.lock_match(match_id).await);
    }

    fn queue_job(&self, job: Job) {
        // The writer ends only when `self.jobs` is dropped.
        let _ = self.jobs.send(job);
    }

    /// Replaces `files/` with the files that the program has written, and returns its path.
    pub async fn export_files(
        &self,
        match_id: MatchId,
        snapshots: SnapshotPort,
    ) -> anyhow::Result<PathBuf> {
        let directory = self.get_directory(match_id);
        let path = self.get_files_path(match_id);
        let guard = self.export_locks.lock_match(match_id).await;
        run_blocking(move || {
            let _guard = guard;
            create_private_directory(&directory)?;
            snapshots.export_files(&path)?;
            anyhow::Ok(path)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustix::process::{Pid, Signal, kill_process};
    use tokio::time::timeout;
    use understudy_protocol::program::ProgramSpec;
    use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

    use super::*;

    #[tokio::test]
    async fn a_process_that_does_not_answer_delays_no_export_of_another_match() {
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
        let export_healthy = async {
            store.wait_for_disk(MatchId(2)).await;
            store.export_files(MatchId(2), healthy.get_process().snapshots.clone()).await
        };
        tokio::select! {
            biased;
            result = store.export_files(MatchId(1), stopped.get_process().snapshots.clone()) => {
                panic!("the stopped process answered with {result:?}")
            }
            result = timeout(Duration::from_secs(60), export_healthy) => {
                assert!(result.unwrap().unwrap().join("tmp/score").exists());
            }
        }
    }

    #[tokio::test]
    async fn a_full_queue_drops_only_writes_beyond_a_reservation() {
        let directory = tempfile::tempdir().unwrap();
        let store = MatchStore::open_store(directory.path().to_owned()).unwrap();
        let _backlog = store.queue_space.acquire_many(MAX_QUEUED_BYTES as u32).await.unwrap();
        let [flood_path, line_path] = ["flood", "line"].map(|name| directory.path().join(name));
        let flood = vec![1; RESERVED_QUEUE_BYTES];
        store.try_write(&QueueReservation::default(), flood_path.clone(), 0, &flood);
        store.try_write(&QueueReservation::default(), line_path.clone(), 0, b"line");
        store.wait_for_writes().await;
        assert!(!flood_path.exists());
        assert_eq!(fs::read(line_path).unwrap(), b"line");
    }
}
