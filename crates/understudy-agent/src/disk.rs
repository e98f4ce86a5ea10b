//! Access to disks that may hang: operations with a progress deadline, and the health of the state
//! directory.

use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::anyhow;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
pub use understudy_core::replica::URGENT_FILE_TIMEOUT;
use understudy_supervisor::Progress;

/// The progress timeout of all other file operations.
pub const FILE_TIMEOUT: Duration = Duration::from_secs(5);

/// A timeout counts these intervals, so a pause of the agent uses up only one of them.
pub const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// The bound on unfinished operations, each of which holds a thread. Further ones fail at once.
const MAX_OPERATION_COUNT: usize = 1024;

/// The part of that bound which API clients can take. Further operations wait for [`FILE_TIMEOUT`].
const MAX_DOWNLOAD_OPERATION_COUNT: usize = 128;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_FILE_NAME: &str = "disk-probe";
const PROBE_BYTES: usize = 4096;

/// Only its blocking pool is used. A hung disk would exhaust that of the agent, which snapshots need.
static FILE_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .max_blocking_threads(MAX_OPERATION_COUNT)
        .thread_name("agent-file")
        .build()
        .expect("a runtime without drivers acquires no resource")
});

static OPERATION_PERMITS: Semaphore = Semaphore::const_new(MAX_OPERATION_COUNT);

static DOWNLOAD_PERMITS: Semaphore = Semaphore::const_new(MAX_DOWNLOAD_OPERATION_COUNT);

/// The error of an operation that has not advanced for this long. The operation continues.
#[derive(Debug, thiserror::Error)]
#[error("the disk made no progress for {0:?}")]
pub struct DiskTimeout(Duration);

/// Starts `operation` on a thread that may block forever. Dropping the future does not cancel it.
pub fn start_file_operation<T: Send + 'static, E: Into<anyhow::Error>>(
    progress: Arc<Progress>,
    operation: impl FnOnce(&Progress) -> Result<T, E> + Send + 'static,
) -> impl Future<Output = anyhow::Result<T>> + Send + 'static {
    let task = OPERATION_PERMITS.try_acquire().map(|permit| {
        FILE_THREADS.spawn_blocking(move || {
            let _permit = permit;
            operation(&progress).map_err(Into::into)
        })
    });
    async move {
        task.map_err(|_| anyhow!("{MAX_OPERATION_COUNT} file operations wait for a disk"))?.await?
    }
}

/// Waits for `result` until `progress` has not advanced for `timeout`.
pub async fn wait_with_progress<T>(
    result: impl Future<Output = T>,
    progress: &Progress,
    timeout: Duration,
) -> Result<T, DiskTimeout> {
    let mut result = pin!(result);
    let (mut sequence_number, mut idle_time) = (progress.get_sequence_number(), Duration::ZERO);
    while idle_time < timeout {
        if let Ok(value) = tokio::time::timeout(PROGRESS_POLL_INTERVAL, &mut result).await {
            return Ok(value);
        }
        let previous = std::mem::replace(&mut sequence_number, progress.get_sequence_number());
        idle_time += PROGRESS_POLL_INTERVAL;
        if previous != sequence_number {
            idle_time = Duration::ZERO;
        }
    }
    Err(DiskTimeout(timeout))
}

/// Runs `operation` on a thread that may block forever, and fails once it has not advanced for
/// `timeout`. An operation that can take longer calls [`Progress::record_advance`].
pub async fn run_file_operation<T: Send + 'static, E: Into<anyhow::Error> + 'static>(
    timeout: Duration,
    operation: impl FnOnce(&Progress) -> Result<T, E> + Send + 'static,
) -> anyhow::Result<T> {
    let progress = Arc::<Progress>::default();
    wait_with_progress(start_file_operation(progress.clone(), operation), &progress, timeout)
        .await?
}

/// Runs an `operation` of which API clients can cause any number, so that they leave threads for
/// all others.
pub async fn run_download_operation<T: Send + 'static, E: Into<anyhow::Error> + 'static>(
    operation: impl FnOnce(&Progress) -> Result<T, E> + Send + 'static,
) -> anyhow::Result<T> {
    let permit = wait_with_progress(DOWNLOAD_PERMITS.acquire(), &Progress::default(), FILE_TIMEOUT)
        .await??;
    run_file_operation(FILE_TIMEOUT, move |progress| {
        let _permit = permit;
        operation(progress)
    })
    .await
}

/// Probes `directory` forever. After each probe, `report_fault` gets the reason why the directory cannot
/// store files, if there is one: its disk is hung, full or read-only.
pub async fn monitor_directory(directory: PathBuf, report_fault: impl Fn(Option<String>)) {
    let report_result = |result: anyhow::Result<()>| {
        let describe_error = |error| format!("cannot write to {}: {error:#}", directory.display());
        report_fault(result.err().map(describe_error));
    };
    loop {
        let (path, progress) = (directory.join(PROBE_FILE_NAME), Arc::<Progress>::default());
        let mut probe = pin!(start_file_operation(progress.clone(), move |_| write_probe(&path)));
        match wait_with_progress(&mut probe, &progress, FILE_TIMEOUT).await {
            Ok(result) => report_result(result),
            Err(timeout) => {
                report_result(Err(timeout.into()));
                // Only the next probe shows whether the disk is fast again.
                let _ = probe.await;
            }
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

/// Does what the agent does with its files. No match waits for a sync, so slow syncs are no fault.
fn write_probe(path: &Path) -> io::Result<()> {
    std::fs::write(path, [0; PROBE_BYTES])?;
    std::fs::remove_file(path)
}

/// Returns whether a lack of space explains the `error` of a few small writes in `directory`.
pub(crate) fn is_disk_full(directory: &Path, error: &anyhow::Error) -> bool {
    const MIN_FREE_COUNT: u64 = 64;
    let mut kinds = error.chain().filter_map(|it| it.downcast_ref()).map(io::Error::kind);
    kinds.any(|kind| matches!(kind, io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
        || rustix::fs::statvfs(directory).is_ok_and(|disk| {
            disk.f_bavail < MIN_FREE_COUNT || disk.f_files > 0 && disk.f_favail < MIN_FREE_COUNT
        })
}

/// Runs `operation` on a thread that may block.
pub(crate) async fn run_blocking<T: Send + 'static, E: Into<anyhow::Error> + Send + 'static>(
    operation: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(operation).await?.map_err(Into::into)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::mpsc;

    use futures_util::StreamExt;
    use futures_util::stream::FuturesUnordered;
    use rustix::fs::{CWD, FileType, Mode, mknodat};
    use tokio::sync::watch;

    use super::*;

    #[tokio::test]
    async fn an_operation_times_out_only_without_progress() {
        let (_sender, receiver) = mpsc::channel::<()>();
        let result = run_file_operation(URGENT_FILE_TIMEOUT, move |_| receiver.recv()).await;
        assert!(result.unwrap_err().is::<DiskTimeout>());

        let progress = Progress::default();
        let advance_slowly = async {
            for _ in 0..30 {
                tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
                progress.record_advance();
            }
        };
        wait_with_progress(advance_slowly, &progress, URGENT_FILE_TIMEOUT).await.unwrap();
    }

    #[tokio::test]
    async fn downloads_leave_threads_for_other_operations() {
        let (sender, receiver) = watch::channel(());
        let start_download = |_| {
            let (mut receiver, runtime) = (receiver.clone(), tokio::runtime::Handle::current());
            run_download_operation(move |_| runtime.block_on(receiver.changed()))
        };
        let mut downloads =
            FuturesUnordered::from_iter((0..MAX_OPERATION_COUNT).map(start_download));
        while DOWNLOAD_PERMITS.available_permits() > 0 {
            let _ = tokio::time::timeout(PROGRESS_POLL_INTERVAL, downloads.next()).await;
        }
        run_file_operation(FILE_TIMEOUT, |_| io::Result::Ok(())).await.unwrap();
        drop((downloads, sender));
    }

    #[tokio::test(start_paused = true)]
    async fn the_monitor_reports_a_hung_or_failing_directory_and_its_recovery() {
        let directory = tempfile::tempdir().unwrap();
        let probe_path = directory.path().join(PROBE_FILE_NAME);
        // Opening a FIFO blocks until it has a reader.
        mknodat(CWD, &probe_path, FileType::Fifo, Mode::RWXU, 0).unwrap();
        let (sender, mut fault) = watch::channel(None);
        let report_fault = move |reason| drop(sender.send_replace(reason));
        tokio::spawn(monitor_directory(directory.path().to_owned(), report_fault));
        let reason = fault.wait_for(Option::is_some).await.unwrap().clone().unwrap();
        assert!(reason.contains("no progress"), "{reason}");
        fs::read(&probe_path).unwrap();
        tokio::time::resume();
        fault.wait_for(Option::is_none).await.unwrap();

        fs::rename(directory.path(), directory.path().with_extension("moved")).unwrap();
        let is_missing =
            |fault: &Option<String>| fault.iter().any(|it| it.contains("No such file"));
        fault.wait_for(is_missing).await.unwrap();
        fs::rename(directory.path().with_extension("moved"), directory.path()).unwrap();
    }
}
