//! The results on this host: the store, with timeouts for a disk that hangs, and the files that are still in
//! match processes. No shard ever waits for the disk.

mod archive_sink;
mod final_files;
mod live_files;
mod saved_record;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::validate_name;
use understudy_protocol::ids::MatchId;
use understudy_results::{MatchCopy, Store, Stream};
use understudy_supervisor::Progress;

pub(crate) use self::archive_sink::ArchiveSink;
pub(crate) use self::final_files::{FinalExports, Frames};
pub(crate) use self::live_files::{ArchiveOutput, export_copied_files, export_through_memory};
pub(crate) use self::saved_record::SavedRecord;
use crate::disk::{FILE_TIMEOUT, run_file_operation, start_file_operation, wait_with_progress};

/// The bound on the threads that write results. A further operation waits, and fails after its timeout.
const MAX_OPERATION_COUNT: usize = 128;

/// The error of an operation that the disk has not finished in time. It may still succeed.
#[derive(Debug, thiserror::Error)]
#[error("the disk is hung or too slow")]
pub(crate) struct DiskBusy;

pub(crate) fn convert_kind(kind: ArtifactKind) -> Stream {
    match kind {
        ArtifactKind::Console => Stream::Console,
        ArtifactKind::Recording => Stream::Recording,
    }
}

pub(crate) struct LocalResults {
    pub store: Store,
    pub exports: FinalExports,
    operation_permits: Arc<Semaphore>,
    /// For each match, the number of operations that have timed out and still run.
    stalled_counts: Arc<Mutex<HashMap<MatchId, usize>>>,
    /// The matches that the reconciler is asked to visit at once.
    requested_ids: Mutex<HashSet<MatchId>>,
    request_notification: Notify,
    /// The matches whose results the reconciler has not found whole since the latest request.
    pub unsettled_ids: Mutex<HashSet<MatchId>>,
    /// The end records of former members, until their copies have them. The arbiter may lose them at any time.
    pub unwritten_ends: Mutex<HashMap<MatchId, SavedRecord>>,
    /// When each host has last failed to take a copy. It has at most one entry for each host.
    pub copy_failure_times: Mutex<HashMap<String, Instant>>,
}

impl LocalResults {
    pub fn open_results(state_directory: &Path) -> io::Result<Self> {
        let results = Self {
            store: Store::open_store(state_directory)?,
            exports: FinalExports::default(),
            operation_permits: Arc::new(Semaphore::new(MAX_OPERATION_COUNT)),
            stalled_counts: Arc::default(),
            requested_ids: Mutex::default(),
            request_notification: Notify::new(),
            unsettled_ids: Mutex::default(),
            unwritten_ends: Mutex::default(),
            copy_failure_times: Mutex::default(),
        };
        for copy in results.store.list_copies() {
            results.request_reconciliation(copy.get_id());
        }
        Ok(results)
    }

    /// Returns the copy of the match `match_id`, which is called `name`.
    pub fn open_copy(&self, match_id: MatchId, name: &str) -> Arc<MatchCopy> {
        let copy = self.store.open_copy(match_id);
        copy.set_name(name);
        copy
    }

    /// Returns the name of the match of `copy`, unless a power loss has destroyed it.
    pub async fn find_name(&self, copy: &Arc<MatchCopy>) -> anyhow::Result<Option<String>> {
        if copy.get_name().is_none() {
            let copy = copy.clone();
            let read_name = move |_: &_| {
                let names = copy.read_stored_names()?;
                let name = names.iter().find(|name| validate_name("match name", name).is_ok());
                name.inspect(|name| copy.set_name(name));
                io::Result::Ok(())
            };
            run_file_operation(FILE_TIMEOUT, read_name).await?;
        }
        Ok(copy.get_name().map(str::to_owned))
    }

    pub fn request_reconciliation(&self, match_id: MatchId) {
        self.unsettled_ids.lock().insert(match_id);
        self.requested_ids.lock().insert(match_id);
        self.request_notification.notify_one();
    }

    pub async fn wait_for_request(&self) {
        self.request_notification.notified().await;
    }

    pub fn take_requested_ids(&self) -> HashSet<MatchId> {
        std::mem::take(&mut self.requested_ids.lock())
    }

    /// Starts `operation` on a thread that may block forever, unless an earlier one on `copy` is stalled.
    async fn start_operation<T: Send + 'static>(
        &self,
        copy: &Arc<MatchCopy>,
        timeout: Duration,
        operation: impl FnOnce(&MatchCopy, &dyn Fn()) -> io::Result<T> + Send + 'static,
    ) -> anyhow::Result<Operation<T>> {
        anyhow::ensure!(!self.stalled_counts.lock().contains_key(&copy.get_id()), DiskBusy);
        let (progress, copy) = (Arc::<Progress>::default(), copy.clone());
        let acquisition = self.operation_permits.clone().acquire_owned();
        let permit =
            wait_with_progress(acquisition, &progress, timeout).await.or(Err(DiskBusy))??;
        let match_id = copy.get_id();
        let result = start_file_operation(progress.clone(), move |progress| {
            let _permit = permit;
            operation(&copy, &|| progress.record_advance())
        });
        let (result, stalled_counts) = (Some(result.boxed()), self.stalled_counts.clone());
        Ok(Operation { result, progress, match_id, stalled_counts })
    }

    /// Runs `operation`, and fails with [`DiskBusy`] once it has not advanced for `timeout`.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        copy: &Arc<MatchCopy>,
        timeout: Duration,
        operation: impl FnOnce(&MatchCopy, &dyn Fn()) -> io::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let mut operation = self.start_operation(copy, timeout, operation).await?;
        operation
            .wait_for_result(timeout)
            .await
            .unwrap_or_else(|| Err(operation.abandon_operation()))
    }

    /// Syncs those streams of `copy` that have unsynced bytes.
    pub async fn sync_streams(
        &self,
        copy: &Arc<MatchCopy>,
        streams: [bool; 2],
    ) -> anyhow::Result<()> {
        let inventory = copy.get_inventory();
        let syncs = (Stream::ALL.into_iter().zip(&inventory.streams))
            .filter(|(stream, it)| streams[*stream as usize] && it.stored != it.synced)
            .map(|(stream, _)| {
                self.run_operation(copy, FILE_TIMEOUT, move |copy, it| copy.sync_stream(stream, it))
            });
        join_all(syncs).await.into_iter().collect()
    }

    /// Returns once the disk has synced or refused the output and the running export of `match_id`, or the
    /// process of that export has stopped answering.
    pub async fn wait_for_disk(&self, match_id: MatchId) {
        let copy = self.store.open_copy(match_id);
        let _ = tokio::join!(
            self.sync_streams(&copy, [true; 2]),
            self.exports.wait_for_exports(match_id)
        );
    }
}

/// A started operation on the disk.
struct Operation<T> {
    /// Absent once it has been returned.
    result: Option<futures_util::future::BoxFuture<'static, anyhow::Result<T>>>,
    progress: Arc<Progress>,
    match_id: MatchId,
    stalled_counts: Arc<Mutex<HashMap<MatchId, usize>>>,
}

impl<T: Send + 'static> Operation<T> {
    /// Returns `None` once the operation has not advanced for `timeout`.
    async fn wait_for_result(&mut self, timeout: Duration) -> Option<anyhow::Result<T>> {
        let result = wait_with_progress(pin!(self.result.as_mut()?), &self.progress, timeout).await;
        result.ok().inspect(|_| self.result = None)
    }

    /// Makes further operations on the match fail until this one ends, which bounds the blocked threads.
    fn abandon_operation(&mut self) -> anyhow::Error {
        if let Some(result) = self.result.take() {
            let (match_id, counts) = (self.match_id, self.stalled_counts.clone());
            *counts.lock().entry(match_id).or_default() += 1;
            tokio::spawn(async move {
                let _ = result.await;
                let mut counts = counts.lock();
                counts.entry(match_id).and_modify(|count| *count -= 1);
                counts.retain(|_, count| *count > 0);
            });
        }
        DiskBusy.into()
    }
}
