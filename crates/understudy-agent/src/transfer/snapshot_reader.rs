//! Reads a snapshot as fast as its link takes it, and decides how long the process waits for that.

use std::pin::pin;

use futures_util::FutureExt;
use understudy_core::replica::TransferProgress;
use understudy_supervisor::{ChunkBuffer, Snapshot, SnapshotError};

use crate::host::run_blocking;

/// The process runs no step until this has reported [`TransferProgress::SnapshotRead`].
pub(super) struct SnapshotReader<'a, F> {
    /// Absent only during a blocking call, and after one has failed.
    snapshot: Option<Snapshot>,
    should_buffer_pages: bool,
    /// Present until the report.
    report_progress: Option<&'a F>,
}

impl<'a, F: AsyncFn(TransferProgress)> SnapshotReader<'a, F> {
    /// Unless `should_buffer_pages` is set, the process waits for the link.
    pub fn new(snapshot: Snapshot, should_buffer_pages: bool, report_progress: &'a F) -> Self {
        Self {
            snapshot: Some(snapshot),
            should_buffer_pages,
            report_progress: Some(report_progress),
        }
    }

    /// Returns the next chunk, or `None` after the last one.
    pub async fn read_chunk(&mut self) -> anyhow::Result<Option<ChunkBuffer>> {
        let chunk = match self.get_snapshot().try_read_chunk() {
            None if !self.get_snapshot().is_finished() => {
                self.run_call(Snapshot::read_chunk).await?
            }
            chunk => chunk,
        };
        self.release_process().await;
        Ok(chunk)
    }

    /// Runs `operation`. If that has to wait, the remaining pages may be copied aside meanwhile. While
    /// the link keeps up, no fresh memory is filled, which would take as long as sending.
    pub async fn wait_for_link(
        &mut self,
        operation: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let mut operation = pin!(operation);
        if let Some(result) = operation.as_mut().now_or_never() {
            return result;
        }
        let copy_pages = async {
            if self.should_buffer_pages && self.get_snapshot().get_uncopied_bytes() > 0 {
                self.run_call(Snapshot::copy_pages).await?;
            }
            self.release_process().await;
            Ok(())
        };
        tokio::try_join!(operation, copy_pages).map(drop)
    }

    /// Returns whether a match that plays is suspended until more pages have been read.
    pub fn is_delaying_play(&self) -> bool {
        self.should_buffer_pages && self.report_progress.is_some()
    }

    async fn release_process(&mut self) {
        if self.get_snapshot().get_uncopied_bytes() == 0
            && let Some(report_progress) = self.report_progress.take()
        {
            report_progress(TransferProgress::SnapshotRead).await;
        }
    }

    fn get_snapshot(&mut self) -> &mut Snapshot {
        self.snapshot.as_mut().expect("a failed call ends the transfer")
    }

    async fn run_call<T: Send + 'static>(
        &mut self,
        call: fn(&mut Snapshot) -> Result<T, SnapshotError>,
    ) -> anyhow::Result<T> {
        let mut snapshot = self.snapshot.take().expect("a failed call ends the transfer");
        let (value, snapshot) =
            run_blocking(move || call(&mut snapshot).map(|value| (value, snapshot))).await?;
        self.snapshot = Some(snapshot);
        Ok(value)
    }
}
