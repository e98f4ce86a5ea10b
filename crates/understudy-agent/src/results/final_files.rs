//! The export of the files of a program or match that is over.
//!
//! An export has no timeout. If the disk refuses the archive, the process stays, and repeats the export for
//! each host that is ordered to store it, including this one.

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use axum::body::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use understudy_protocol::ids::{MatchId, ReplicaId};
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::records::ResultDigest;
use understudy_results::{
    Archive, ArchiveOrigin, DigestWriter, Export, MAX_READ_BYTES, MatchCopy, Order,
};
use understudy_supervisor::{ExportDelay, SnapshotPort};

use super::{ArchiveSink, LocalResults};
use crate::disk::FILE_TIMEOUT;

/// The time for which an export waits for a running step, which may be writing a file. The program is then
/// aborted, whatever its own hang timeout.
pub(super) const FINAL_STEP_TIMEOUT: Duration =
    Duration::from_secs(ProgramSpec::DEFAULT_HANG_TIMEOUT_SECONDS as u64);

/// The bound on the frames between a process and its reader. Beyond it the process waits.
const MAX_QUEUED_FRAME_COUNT: usize = 4;

/// The bound on the processes that export at once. A further export waits for its turn.
const MAX_EXPORT_THREAD_COUNT: usize = 1024;

/// Only its blocking pool is used. That of file operations refuses work at its bound, which would lose the files.
static EXPORT_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .max_blocking_threads(MAX_EXPORT_THREAD_COUNT)
        .thread_name("agent-export")
        .build()
        .expect("a runtime without drivers acquires no resource")
});

/// The parts of an archive. An error ends them.
pub(crate) type Frames = BoxStream<'static, anyhow::Result<Bytes>>;

type Key = (MatchId, ReplicaId);

struct Entry {
    export: Export,
    snapshots: SnapshotPort,
    /// A process serves one reader at a time.
    reader_permit: Arc<Semaphore>,
    /// Whether the disk of another host has synced the final files.
    has_remote_copy: bool,
}

/// The exports that no disk of this host has finished. They are bounded by the match processes.
#[derive(Clone, Default)]
pub(crate) struct FinalExports {
    entries: watch::Sender<HashMap<Key, Entry>>,
    /// Why the latest export of a stored match has failed.
    errors: Arc<Mutex<HashMap<MatchId, String>>>,
    is_exit_waiting: watch::Sender<bool>,
}

/// Removes its entry when it is dropped.
struct Registration(FinalExports, Key);

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.entries.send_modify(|entries| drop(entries.remove(&self.1)));
    }
}

struct FrameSender(mpsc::Sender<Bytes>);

impl Write for FrameSender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(MAX_READ_BYTES as usize)];
        self.0.blocking_send(Bytes::copy_from_slice(bytes)).or(Err(io::ErrorKind::BrokenPipe))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the archive of the process of `snapshots`. A thread holds `permit` until the process has sent it.
fn stream_process(
    snapshots: SnapshotPort,
    permit: Option<OwnedSemaphorePermit>,
    report_delay: impl Fn(ExportDelay) + Send + 'static,
) -> Frames {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
    let export = EXPORT_THREADS.spawn_blocking(move || {
        let _permit = permit;
        snapshots.export_archive(FrameSender(sender), report_delay)
    });
    let export = async { anyhow::Ok(export.await??) };
    let frames = stream::poll_fn(move |context| receiver.poll_recv(context));
    frames.map(Ok).chain(stream::once(export).map_ok(|()| Bytes::new())).boxed()
}

impl FinalExports {
    /// Applies `change` to the export `key`, and wakes the waiters if it returns true.
    fn update_export(&self, key: Key, change: impl FnOnce(&mut Export) -> bool) {
        self.entries
            .send_if_modified(|it| it.get_mut(&key).is_some_and(|it| change(&mut it.export)));
    }

    fn set_stalled(&self, key: Key, is_stalled: bool) {
        self.update_export(key, |it| {
            std::mem::replace(&mut it.is_stalled, is_stalled) != is_stalled
        });
    }

    pub fn list_exports(&self, match_id: MatchId) -> Vec<Export> {
        let entries = self.entries.borrow();
        entries
            .iter()
            .filter(|(key, _)| key.0 == match_id)
            .map(|(_, it)| it.export.clone())
            .collect()
    }

    pub fn count_exports(&self) -> usize {
        self.entries.borrow().len()
    }

    pub fn find_error(&self, match_id: MatchId) -> Option<String> {
        self.errors.lock().get(&match_id).cloned()
    }

    /// Returns whether a process has files of `match_id` that no disk is known to have.
    pub fn has_volatile_files(&self, match_id: MatchId) -> bool {
        self.entries.borrow().iter().any(|(key, entry)| key.0 == match_id && !entry.has_remote_copy)
    }

    /// Returns once each export of `match_id` has ended, has been refused by the disk, or has stalled.
    pub async fn wait_for_exports(&self, match_id: MatchId) {
        let is_running = |(key, Entry { export, .. }): (&Key, &Entry)| {
            key.0 == match_id && export.digest.is_none() && !export.is_stalled
        };
        drop(self.entries.subscribe().wait_for(|entries| !entries.iter().any(is_running)).await);
    }

    /// Ends the exports of `match_id`, and with them their processes.
    pub fn discard_exports(&self, match_id: MatchId) {
        self.entries.send_modify(|entries| entries.retain(|key, _| key.0 != match_id));
        self.errors.lock().remove(&match_id);
    }

    /// Notes which disks have the final files, once `order` has been carried out on `copy`.
    pub fn record_order(&self, copy: &MatchCopy, order: &Order) {
        let Some(Archive { digest, .. }) = &order.archive else { return };
        let is_needless = order.is_archive_saved || copy.has_archive(digest);
        let has_remote_copy =
            order.sources.iter().any(|(_, it)| it.archives.iter().any(|it| it.digest == *digest));
        self.entries.send_if_modified(|entries| {
            let entry_count = entries.len();
            entries.retain(|key, entry| {
                entry.has_remote_copy |= key.0 == copy.get_id() && has_remote_copy;
                key.0 != copy.get_id() || !is_needless
            });
            entries.len() != entry_count
        });
    }

    /// Returns the archive with `digest` from the process that has it.
    pub async fn repeat_export(
        &self,
        match_id: MatchId,
        digest: &ResultDigest,
    ) -> anyhow::Result<Frames> {
        let source = (self.entries.borrow().iter())
            .find(|(key, entry)| key.0 == match_id && entry.export.digest.as_ref() == Some(digest))
            .map(|(key, entry)| (*key, entry.snapshots.clone(), entry.reader_permit.clone()));
        let (key, snapshots, permits) = source.context("no match process has the files")?;
        let permit = tokio::time::timeout(FILE_TIMEOUT, permits.acquire_owned()).await;
        let permit = permit.context("the match process is busy")??;
        let exports = self.clone();
        // Only the death of the process fails an export that has a reader.
        let frames = stream_process(snapshots, Some(permit), |_| ());
        Ok(frames.inspect_err(move |error| exports.record_failure(key, error)).boxed())
    }

    fn record_failure(&self, key: Key, error: &anyhow::Error) {
        tracing::error!(match_id = %key.0, "cannot save the written files: {error:#}");
        self.errors.lock().insert(key.0, format!("{error:#}"));
        self.entries.send_modify(|entries| drop(entries.remove(&key)));
    }

    /// While `is_waiting` is set, exports wait for no long step.
    pub fn set_exit_waiting(&self, is_waiting: bool) {
        self.is_exit_waiting.send_replace(is_waiting);
    }

    pub async fn wait_for_exit(&self) {
        drop(self.is_exit_waiting.subscribe().wait_for(|is_waiting| *is_waiting).await);
    }
}

impl LocalResults {
    /// Saves the files of `replica`. The export is listed from this call on. The future ends once the
    /// process is no longer needed, and dropping it ends the export.
    pub fn export_files(
        self: &Arc<Self>,
        copy: Arc<MatchCopy>,
        replica: ReplicaId,
        stream_lengths: [u64; 2],
        snapshots: SnapshotPort,
    ) -> impl Future<Output = ()> + use<> {
        let (results, key) = (self.clone(), (copy.get_id(), replica));
        let entry = Entry {
            export: Export { replica, stream_lengths, digest: None, is_stalled: false },
            snapshots: snapshots.clone(),
            reader_permit: Arc::new(Semaphore::new(1)),
            has_remote_copy: false,
        };
        self.exports.entries.send_modify(|entries| drop(entries.insert(key, entry)));
        let registration = Registration(self.exports.clone(), key);
        async move {
            let (_registration, mut entries) = (registration, results.exports.entries.subscribe());
            let export = async {
                match results.store_export(&copy, key, stream_lengths, snapshots).await {
                    Ok(None) => {}
                    Ok(Some(digest)) => {
                        results
                            .exports
                            .update_export(key, |it| it.digest.replace(digest).is_none());
                        std::future::pending().await
                    }
                    Err(error) => results.exports.record_failure(key, &error),
                }
            };
            tokio::select! {
                () = export => {}
                _ = async { entries.wait_for(|it| !it.contains_key(&key)).await.is_ok() } => {}
            }
        }
    }

    /// Returns the digest of the archive if the disk has refused it. It fails only if the process does.
    async fn store_export(
        &self,
        copy: &Arc<MatchCopy>,
        key: Key,
        stream_lengths: [u64; 2],
        snapshots: SnapshotPort,
    ) -> anyhow::Result<Option<ResultDigest>> {
        let (exports, port, started_at) = (self.exports.clone(), snapshots.clone(), Instant::now());
        let mut frames = stream_process(snapshots, None, move |delay| {
            exports.set_stalled(key, delay == ExportDelay::Hang);
            let is_overdue =
                *exports.is_exit_waiting.borrow() || started_at.elapsed() >= FINAL_STEP_TIMEOUT;
            if delay == ExportDelay::LongStep && is_overdue {
                port.abort_program();
            }
        });
        let (mut sink, mut hasher) =
            (ArchiveSink::open_sink(self, copy).await, DigestWriter::default());
        while let Some(frame) = frames.try_next().await? {
            self.exports.set_stalled(key, false);
            hasher.write_all(&frame)?;
            if let Ok(open_sink) = &mut sink
                && let Err(error) = open_sink.write_bytes(frame).await
            {
                sink = Err(error);
            }
        }
        let (origin, digest) = (ArchiveOrigin::Replica(key.1), hasher.finish_digest());
        let archive =
            Archive { origin, stream_lengths, digest: digest.clone(), is_imported: false };
        let Err(error) = async { sink?.commit_archive(archive).await }.await else {
            return Ok(None);
        };
        tracing::warn!(match_id = %key.0, "the written files stay in the match process: {error:#}");
        Ok(Some(digest))
    }
}
