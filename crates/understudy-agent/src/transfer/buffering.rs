//! Takes the snapshot for a new spare on blocking threads, into the memory of this agent. No call here
//! waits for the link or the target, so neither can delay a tick.

use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use understudy_core::replica::TransferProgress;
use understudy_protocol::program::compute_max_input_memory_bytes;
use understudy_supervisor::{
    BufferedSnapshot, PageBuffer, SnapshotError, SnapshotPort, count_manifest_bytes,
};

use super::source::Source;
use crate::disk::run_blocking;
use crate::transfer_state::scheduler::yield_core;

/// A process has about this much private memory of the runtime, which no snapshot includes.
const RUNTIME_BYTES: u64 = 2 << 20;

/// Returns whether the target with `manifest` lacks a quarter of the memory of `source`. A staging pass
/// then keeps those pages out of the buffer. Otherwise it would only send the changed pages twice.
pub(super) fn needs_staging_pass(source: &SnapshotPort, manifest: &[u8]) -> anyhow::Result<bool> {
    let size_bytes = source.read_private_bytes().saturating_sub(RUNTIME_BYTES);
    Ok(count_manifest_bytes(manifest)? < size_bytes / 4 * 3)
}

/// Returns a buffer with nearly all pages of `source` that differ from `manifest`. The match plays on.
pub(super) async fn fill_buffer(source: &Source, manifest: Vec<u8>) -> anyhow::Result<PageBuffer> {
    let (snapshots, limit_bytes) = (source.snapshots.clone(), source.memory_limit_bytes);
    let max_bytes = limit_bytes.saturating_add(compute_max_input_memory_bytes(limit_bytes));
    let cancellation = CancellationToken::new();
    let _guard = cancellation.clone().drop_guard();
    run_blocking(move || {
        let mut buffer = PageBuffer::new(snapshots, &manifest, max_bytes)?;
        buffer.copy_changed_pages(|| {
            yield_core();
            !cancellation.is_cancelled()
        })?;
        Ok::<_, SnapshotError>(buffer)
    })
    .await
}

/// Copies the remaining pages of the suspended process to `buffer`, and lets that process run again.
pub(super) async fn take_snapshot(
    buffer: PageBuffer,
    report_progress: &impl AsyncFn(TransferProgress),
) -> anyhow::Result<BufferedSnapshot> {
    let (listing_sender, listing) = oneshot::channel();
    let copy = run_blocking(move || buffer.take_snapshot(|| _ = listing_sender.send(())));
    let report_listing = async {
        if listing.await.is_ok() {
            report_progress(TransferProgress::SnapshotListed).await;
        }
    };
    let snapshot = tokio::join!(copy, report_listing).0?;
    report_progress(TransferProgress::SnapshotRead).await;
    Ok(snapshot)
}
