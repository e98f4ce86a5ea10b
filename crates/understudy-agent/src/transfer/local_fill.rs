//! Fills the second process of a copy in place from the first, so that only the pages that differ cross the network.

use std::time::Duration;

use understudy_core::transfer::IncomingTransfer;
use understudy_supervisor::{ChunkBuffer, SnapshotPort, StagingPass};

use super::buffering::needs_staging_pass;
use crate::disk::run_blocking;
use crate::host::Host;
use crate::process_watch::read_process_state;

/// The time after which the first process counts as stalled. The sender then supplies the remaining pages.
const READ_TIMEOUT: Duration = Duration::from_millis(300);

/// Returns a pass over the process that `transfer` keeps, if that runs and has many pages that `manifest` lacks.
pub(super) async fn begin_local_pass(
    host: &Host,
    transfer: IncomingTransfer,
    manifest: &[u8],
) -> Option<StagingPass> {
    let replica = transfer.replaced.filter(|_| transfer.keeps_process)?;
    let port = host.get_mailbox(transfer.match_id).visit_replicas(Some(transfer.match_id), {
        move |mut slots| (&mut slots).find(|it| it.replica.get_id() == replica)?.get_snapshot_port()
    });
    let port: SnapshotPort = port.await?;
    let is_running = matches!(read_process_state(port.get_process_id()), Some('R' | 'S'));
    (is_running && needs_staging_pass(&port, manifest).ok()?)
        .then(|| port.begin_staging(manifest).ok())?
}

/// Gives each chunk of `pass` to `load_chunk`. The pages are only a basis for the snapshot, which is verified,
/// so a failure of the first process merely ends the pass.
pub(super) async fn copy_local_pages<F: Future<Output = anyhow::Result<()>>>(
    pass: StagingPass,
    load_chunk: impl Fn(ChunkBuffer) -> F,
) -> anyhow::Result<()> {
    let mut next = read_chunk(pass).await;
    while let Some((chunk, pass)) = next {
        let result;
        (next, result) = tokio::join!(biased; read_chunk(pass), load_chunk(chunk));
        result?;
    }
    Ok(())
}

async fn read_chunk(mut pass: StagingPass) -> Option<(ChunkBuffer, StagingPass)> {
    let read = run_blocking(move || pass.read_chunk().map(|chunk| Some((chunk?, pass))));
    tokio::time::timeout(READ_TIMEOUT, read).await.ok()?.ok()?
}
