//! The export of the files of a running match. Its archive has no name, so it cannot pass for a final one.

use std::fs::File;
use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use tokio::sync::{Notify, Semaphore};
use understudy_results::MatchCopy;
use understudy_supervisor::SnapshotPort;

use crate::disk::{run_download_operation, start_file_operation};

/// The bound on the archives that are in memory. Further exports wait.
static EXPORT_PERMITS: Semaphore = Semaphore::const_new(4);

const WRITE_PART_BYTES: usize = 1 << 20;

/// The interval at which the disk is probed while a process writes to it.
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Runs `export` on a thread that may block forever, and fails once that calls its argument.
async fn run_export<T: Send + 'static>(
    export: impl FnOnce(&(dyn Fn() + Sync)) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let hang = Arc::new(Notify::new());
    let reporter = hang.clone();
    tokio::select! {
        biased;
        result = start_file_operation(Arc::default(), move |_| export(&|| reporter.notify_one())) => result,
        () = hang.notified() => bail!("the match process hangs"),
    }
}

async fn create_temporary_file(copy: Arc<MatchCopy>) -> anyhow::Result<File> {
    run_download_operation(move |_| copy.create_temporary_file()).await
}

/// Returns an archive of the files of a running match, or `None` if they exceed `max_bytes`.
pub(crate) async fn export_live_files(
    copy: Arc<MatchCopy>,
    snapshots: SnapshotPort,
    max_bytes: u64,
) -> anyhow::Result<Option<File>> {
    export_through_memory(create_temporary_file(copy).await?, snapshots, max_bytes).await
}

/// Writes `file` only after the process of `snapshots` runs again, so a slow disk does not delay the match.
pub(super) async fn export_through_memory(
    mut file: File,
    snapshots: SnapshotPort,
    max_bytes: u64,
) -> anyhow::Result<Option<File>> {
    let _permit = EXPORT_PERMITS.acquire().await;
    let export = run_export(move |report_hang| {
        Ok(snapshots.export_small_archive(max_bytes, |_| report_hang())?)
    });
    let Some(bytes) = export.await? else { return Ok(None) };
    run_download_operation(move |progress| {
        for part in bytes.chunks(WRITE_PART_BYTES) {
            file.write_all(part)?;
            progress.record_advance();
        }
        io::Result::Ok(Some(file))
    })
    .await
}

/// Returns an archive of any size, from a process that runs no steps.
pub(crate) async fn export_copied_files(
    copy: Arc<MatchCopy>,
    snapshots: SnapshotPort,
) -> anyhow::Result<File> {
    let file = create_temporary_file(copy.clone()).await?;
    let mut export = pin!(run_export(move |report_hang| {
        snapshots.export_archive(&file, |_| report_hang())?;
        Ok(file)
    }));
    loop {
        match tokio::time::timeout(DISK_PROBE_INTERVAL, &mut export).await {
            Ok(result) => return result,
            Err(_) => drop(create_temporary_file(copy.clone()).await?),
        }
    }
}
