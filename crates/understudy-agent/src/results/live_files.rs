//! The export of the files of a running match. Its archive has no name, so it cannot pass for a final one.

use std::fs::File;
use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use futures_util::future::OptionFuture;
use tokio::sync::{Notify, Semaphore};
use understudy_protocol::records::ResultDigest;
use understudy_results::{DigestWriter, MatchCopy};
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

/// Hashes the bytes that it passes to a file, or that it discards.
#[derive(Default)]
struct HashingWriter(Option<File>, DigestWriter);

impl Write for HashingWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.iter_mut().try_for_each(|file| file.write_all(bytes))?;
        self.1.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The destination of an archive. An export that fails leaves it empty.
pub(crate) struct ArchiveOutput {
    /// The copy in whose directory the archive is stored. Without one it is only hashed.
    copy: Option<Arc<MatchCopy>>,
    writer: Option<HashingWriter>,
}

impl ArchiveOutput {
    pub fn new(copy: Option<Arc<MatchCopy>>) -> Self {
        Self { copy, writer: None }
    }

    #[cfg(test)]
    pub(super) fn from_file(file: File) -> Self {
        Self { copy: None, writer: Some(HashingWriter(Some(file), DigestWriter::default())) }
    }

    async fn create_writer(&self) -> anyhow::Result<HashingWriter> {
        let file = OptionFuture::from(self.copy.clone().map(create_temporary_file)).await;
        Ok(HashingWriter(file.transpose()?, DigestWriter::default()))
    }

    pub fn finish_output(self) -> (ResultDigest, Option<File>) {
        let HashingWriter(file, hasher) = self.writer.unwrap_or_default();
        (hasher.finish_digest(), file)
    }
}

/// Exports the files of a running match, unless they exceed `max_bytes`. It keeps the guard that `hold` yields
/// until the process has sent them, and returns the other value. It writes `output` only after that, so a slow
/// disk does not delay the match.
pub(crate) async fn export_through_memory<T, G>(
    output: &mut ArchiveOutput,
    snapshots: &SnapshotPort,
    max_bytes: u64,
    hold: impl Future<Output = anyhow::Result<(T, G)>>,
) -> anyhow::Result<Option<T>> {
    let mut writer = match output.writer.take() {
        Some(writer) => writer,
        None => output.create_writer().await?,
    };
    let (_permit, snapshots) = (EXPORT_PERMITS.acquire().await, snapshots.clone());
    let (value, guard) = hold.await?;
    let export = run_export(move |report_hang| {
        Ok(snapshots.export_small_archive(max_bytes, |_| report_hang())?)
    });
    let Some(bytes) = export.await? else { return Ok(None) };
    drop(guard);
    let write = run_download_operation(move |progress| {
        for part in bytes.chunks(WRITE_PART_BYTES) {
            writer.write_all(part)?;
            progress.record_advance();
        }
        io::Result::Ok(writer)
    });
    output.writer = Some(write.await?);
    Ok(Some(value))
}

/// Exports files of any size, from a process that runs no steps.
pub(crate) async fn export_copied_files(
    output: &mut ArchiveOutput,
    snapshots: SnapshotPort,
) -> anyhow::Result<()> {
    let mut writer = output.create_writer().await?;
    let mut export = pin!(run_export(move |report_hang| {
        snapshots.export_archive(&mut writer, |_| report_hang())?;
        Ok(writer)
    }));
    loop {
        match tokio::time::timeout(DISK_PROBE_INTERVAL, &mut export).await {
            Ok(result) => return result.map(|writer| output.writer = Some(writer)),
            Err(_) => drop(output.create_writer().await?),
        }
    }
}
