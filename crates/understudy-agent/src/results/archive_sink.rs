//! Passes an archive to the thread that stores it, so that a hung disk holds up neither its source nor a task.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Bytes;
use tokio::sync::mpsc;
use understudy_results::{Archive, MatchCopy};

use super::{LocalResults, Operation};
use crate::disk::{FILE_TIMEOUT, wait_with_progress};

/// The bound on the parts that wait for the disk. Beyond it the source waits.
const MAX_QUEUED_PART_COUNT: usize = 4;

/// The longest wait for the sync of an archive, which reports no progress.
const SYNC_TIMEOUT: Duration = Duration::from_secs(60);

enum Part {
    Bytes(Bytes),
    End(Archive),
}

/// Dropping it leaves no archive.
pub(crate) struct ArchiveSink {
    parts: mpsc::Sender<Part>,
    operation: Operation<()>,
    is_syncing: Arc<AtomicBool>,
}

impl ArchiveSink {
    pub async fn open_sink(results: &LocalResults, copy: &Arc<MatchCopy>) -> anyhow::Result<Self> {
        let (parts, mut queue) = mpsc::channel(MAX_QUEUED_PART_COUNT);
        let is_syncing = Arc::<AtomicBool>::default();
        let sync_flag = is_syncing.clone();
        let operation =
            results.start_operation(copy, FILE_TIMEOUT, move |copy, report_progress| {
                let mut writer = copy.create_archive()?;
                loop {
                    let part = queue.blocking_recv().ok_or(io::ErrorKind::UnexpectedEof)?;
                    report_progress();
                    match part {
                        Part::Bytes(bytes) => writer.write_all(&bytes)?,
                        Part::End(archive) => {
                            return writer
                                .commit_archive(archive, || sync_flag.store(true, Relaxed));
                        }
                    }
                }
            });
        Ok(Self { parts, operation: operation.await?, is_syncing })
    }

    async fn send_part(&mut self, part: Part) -> anyhow::Result<()> {
        match wait_with_progress(self.parts.send(part), &self.operation.progress, FILE_TIMEOUT)
            .await
        {
            Ok(Ok(())) => Ok(()),
            // The thread has failed, and has the cause.
            Ok(Err(_)) => self.wait_for_thread().await,
            Err(_) => Err(self.operation.abandon_operation()),
        }
    }

    async fn wait_for_thread(&mut self) -> anyhow::Result<()> {
        let mut result = self.operation.wait_for_result(FILE_TIMEOUT).await;
        if result.is_none() && self.is_syncing.load(Relaxed) {
            result = self.operation.wait_for_result(SYNC_TIMEOUT).await;
        }
        result.unwrap_or_else(|| Err(self.operation.abandon_operation()))
    }

    pub async fn write_bytes(&mut self, bytes: Bytes) -> anyhow::Result<()> {
        self.send_part(Part::Bytes(bytes)).await
    }

    /// Returns once the disk has synced the bytes as `archive`, whose digest the caller has computed.
    pub async fn commit_archive(mut self, archive: Archive) -> anyhow::Result<()> {
        self.send_part(Part::End(archive)).await?;
        self.wait_for_thread().await
    }
}
