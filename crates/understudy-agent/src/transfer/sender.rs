//! The sending end of a transfer.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;
use understudy_core::replica::{
    Prerequisites, TRANSFER_PROGRESS_INTERVAL, TransferKind, TransferProgress, TransferRequest,
};
use understudy_core::transfer::{Refusal, RepairChunk, TransferPriority};
use understudy_network::link::{Link, Priority};
use understudy_protocol::codec::decode_value;
use understudy_protocol::ids::{Epoch, MatchId, Step};
use understudy_protocol::records::HostIdentity;
use understudy_results::Stream;
use understudy_supervisor::{ChunkBuffer, MAX_CHUNK_PAGES, PageBuffer};

use super::artifacts::{MAX_URGENT_BYTES, read_artifact_frame};
use super::buffering::{fill_buffer, needs_staging_pass, take_snapshot};
use super::content::wait_for_contents;
use super::idle_threads::{has_idle_priority, is_small_copy, run_at_idle_priority};
use super::messages::{
    ContentOffer, FILE_FRAME_BYTES, Inventory, Item, Reply, Request, RuntimeSource,
    get_traffic_class,
};
use super::pacer::StagingPacer;
use super::source::Source;
use crate::disk::run_blocking;
use crate::host::Host;
use crate::load::ProcessLoad;
use crate::metrics::Traffic;

/// The longest wait for a reply to an offer of content.
const OFFER_REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// The content of `Action::SendSnapshot`.
pub(crate) struct SnapshotOrder {
    pub step: Step,
    pub state: Vec<u8>,
    pub prerequisites: Prerequisites,
}

struct Transfer {
    source: Arc<Source>,
    kind: TransferKind,
    link: Link,
    /// The number of contents and the lengths of the artifacts that the target is known to hold.
    content_count: usize,
    artifact_lengths: [u64; 2],
    byte_count: u64,
    /// Describes each chunk to the scheduler. All count as full.
    repair_chunk: RepairChunk,
    /// The memory in the chunks so far, before compression.
    page_bytes: Arc<AtomicU64>,
}

/// Carries out `request`, and returns the bytes of its snapshot or pass. The error may be a [`Refusal`].
pub(crate) async fn send_transfer(
    source: &Arc<Source>,
    request: &TransferRequest,
    order: oneshot::Receiver<SnapshotOrder>,
    report_progress: impl AsyncFn(TransferProgress),
) -> anyhow::Result<u64> {
    let match_bytes = source.snapshots.read_private_bytes();
    let transfer = async {
        report_progress(TransferProgress::Advanced).await;
        // Queues serve the marks in strict order, and no player waits for a start.
        let is_urgent = request.transfer.kind == TransferKind::Foreground;
        let priority = if is_urgent { Priority::Seeding } else { Priority::Staging };
        let link = source.host.links.open_link(&request.target, priority).await?;
        let mut monitor = link.create_monitor()?;
        let transfer = Transfer {
            source: source.clone(),
            kind: request.transfer.kind,
            link,
            content_count: 0,
            artifact_lengths: [0; 2],
            byte_count: 0,
            repair_chunk: RepairChunk {
                id: request.transfer.id,
                is_incremental: request.transfer.is_incremental,
                match_bytes,
                chunk_bytes: MAX_CHUNK_PAGES * 4096,
            },
            page_bytes: Arc::default(),
        };
        // The replica ends a transfer that stalls.
        let report_progress = &report_progress;
        let (page_bytes, mut was_half_sent) = (transfer.page_bytes.clone(), false);
        let report_path = move |is_advancing| {
            let is_half_sent = page_bytes.load(Ordering::Relaxed) > match_bytes / 2;
            let progress = match std::mem::replace(&mut was_half_sent, is_half_sent) {
                false if is_half_sent => Some(TransferProgress::HalfSent),
                _ if is_advancing => Some(TransferProgress::Advanced),
                _ => None,
            };
            async move {
                if let Some(progress) = progress {
                    report_progress(progress).await;
                }
                Ok(())
            }
        };
        let transfer = transfer.run_transfer(request, order, report_progress);
        let (scheduler, agent) = (&source.host.scheduler, request.target.agent);
        scheduler.watch_path(agent, Some(&mut monitor), transfer, report_path).await?
    };
    if !request.transfer.kind.is_queued() {
        return transfer.await;
    }
    let priority = TransferPriority::from_transfer(&request.transfer, match_bytes);
    source.host.scheduler.run_queued(request.transfer.id, priority, transfer).await
}

/// Runs local `work`, during which the link is idle, and reports that the transfer advances.
async fn report_while<T>(
    work: impl Future<Output = T>,
    report_progress: &impl AsyncFn(TransferProgress),
) -> T {
    let mut work = pin!(work);
    loop {
        match tokio::time::timeout(TRANSFER_PROGRESS_INTERVAL, &mut work).await {
            Ok(value) => return value,
            Err(_) => report_progress(TransferProgress::Advanced).await,
        }
    }
}

/// Asks the replica to suspend its process, and returns the `order` that it then sends.
async fn request_order(
    order: oneshot::Receiver<SnapshotOrder>,
    report_progress: &impl AsyncFn(TransferProgress),
) -> SnapshotOrder {
    report_progress(TransferProgress::TargetReady).await;
    // The sender of an order is dropped only together with this task.
    let Ok(order) = order.await else { return pending().await };
    order
}

pub(crate) async fn drop_pages(
    host: &Host,
    target: &HostIdentity,
    match_id: MatchId,
    epoch: Epoch,
) -> anyhow::Result<()> {
    let mut link = host.links.open_link(target, Priority::Staging).await?;
    link.send_message(&Request::DropPages { match_id, epoch }).await?;
    host.links.release_link(link);
    Ok(())
}

impl Transfer {
    async fn run_transfer(
        mut self,
        request: &TransferRequest,
        order: oneshot::Receiver<SnapshotOrder>,
        report_progress: &impl AsyncFn(TransferProgress),
    ) -> anyhow::Result<u64> {
        if let Err(refusal) = self.request_admission(request).await? {
            self.source.host.links.release_link(self.link);
            return Err(refusal.into());
        }
        // This takes one round trip if the target holds the prerequisites already.
        self.query_inventory(&request.prerequisites).await?;
        self.link.send_message(&Item::QueryManifest).await?;
        self.receive_inventory().await?;
        let mut manifest = self.receive_manifest().await?;
        self.send_artifacts(&request.prerequisites).await?;
        let is_background =
            matches!(self.kind, TransferKind::Background | TransferKind::SecondSpare);
        let is_small = is_small_copy(self.kind, self.repair_chunk.match_bytes);
        if self.kind == TransferKind::Staging
            || (is_background
                && !is_small
                && needs_staging_pass(&self.source.snapshots, &manifest)?)
        {
            let is_new_match = request.transfer.is_for_new_match;
            let pass = async move { self.send_staging_pass(&manifest).await.map(|()| self) };
            self = if is_new_match { pass.await? } else { run_at_idle_priority(pass).await? };
            tracing::debug!(
                name = self.source.descriptor.name,
                self.byte_count,
                "staging pass sent"
            );
            if !is_background {
                self.link.send_message(&Item::EndPass).await?;
                return self.finish_transfer().await;
            }
            self.link.send_message(&Item::QueryManifest).await?;
            manifest = self.receive_manifest().await?;
        }
        let order = if is_background {
            let buffer = report_while(fill_buffer(&self.source, manifest), report_progress).await?;
            let order = request_order(order, report_progress).await;
            self.send_buffered_snapshot(buffer, &order, report_progress).await?;
            order
        } else {
            let order = request_order(order, report_progress).await;
            self.stream_snapshot(manifest, &order, report_progress).await?;
            order
        };
        self.link.send_message(&Item::EndSnapshot { state_bytes: order.state.len() }).await?;
        for frame in order.state.chunks(FILE_FRAME_BYTES) {
            self.link.send_frame(frame).await?;
            self.count_frame(frame);
        }
        report_progress(TransferProgress::SnapshotSent { byte_count: self.byte_count }).await;
        self.finish_transfer().await
    }

    async fn request_admission(
        &mut self,
        request: &TransferRequest,
    ) -> anyhow::Result<Result<(), Refusal>> {
        let Source { host, descriptor, snapshots, memory_limit_bytes, .. } = &*self.source;
        self.link
            .send_message(&Request::Transfer {
                transfer: request.transfer,
                descriptor: descriptor.clone(),
                memory_limit_bytes: *memory_limit_bytes,
                process_load: ProcessLoad {
                    private_bytes: snapshots.read_private_bytes(),
                    millicores: (host.load.find_replica_cpu(snapshots.get_process_id()))
                        .map(|cpu| cpu.cost.process_millicores as u32),
                    artifact_bytes: request.prerequisites.artifact_lengths.iter().sum(),
                },
                runtime: Box::new(RuntimeSource::new(host, snapshots)),
            })
            .await?;
        self.receive_reply().await
    }

    /// Skips the empty frames by which the target shows that it works on the reply.
    async fn receive_reply<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        loop {
            let frame = self.link.receive_frame().await?;
            if !frame.is_empty() {
                let reply: Reply<T> = decode_value(&frame)?;
                return reply.map_err(|reason| anyhow!("the target failed: {reason}"));
            }
        }
    }

    async fn receive_manifest(&mut self) -> anyhow::Result<Vec<u8>> {
        let byte_count = self.receive_reply::<usize>().await?;
        let mut manifest = Vec::new();
        while manifest.len() < byte_count {
            manifest.extend(self.link.receive_frame().await?);
        }
        Ok(manifest)
    }

    async fn query_inventory(&mut self, prerequisites: &Prerequisites) -> anyhow::Result<()> {
        self.content_count = prerequisites.contents.len();
        let offer = ContentOffer::new(&self.source, prerequisites.contents.clone());
        Ok(self.link.send_message(&Item::QueryInventory(offer)).await?)
    }

    async fn receive_inventory(&mut self) -> anyhow::Result<()> {
        wait_for_contents(&mut self.link, OFFER_REPLY_TIMEOUT).await?;
        self.artifact_lengths = self.receive_reply::<Inventory>().await?.artifact_lengths;
        Ok(())
    }

    /// Sends what the local disk has of the committed bytes that the target lacks.
    async fn send_artifacts(&mut self, prerequisites: &Prerequisites) -> anyhow::Result<()> {
        let source = self.source.clone();
        let results = &source.host.results;
        let copy = results.store.open_copy(source.descriptor.id);
        for (index, stream) in Stream::ALL.into_iter().enumerate() {
            let mut range = self.artifact_lengths[index]..prerequisites.artifact_lengths[index];
            self.artifact_lengths[index] = range.start.max(range.end);
            if self.kind == TransferKind::Foreground
                && range.end.saturating_sub(range.start) > MAX_URGENT_BYTES
            {
                continue;
            }
            while let Some((offset, frame)) =
                read_artifact_frame(results, &copy, stream, range.clone()).await
            {
                self.send_item(Item::Artifact { index, offset }, &frame).await?;
                range.start = offset + frame.len() as u64;
            }
        }
        Ok(())
    }

    /// Sends the snapshot of a match that plays. Its process runs again before the link is used.
    async fn send_buffered_snapshot(
        &mut self,
        buffer: PageBuffer,
        order: &SnapshotOrder,
        report_progress: &impl AsyncFn(TransferProgress),
    ) -> anyhow::Result<()> {
        let mut snapshot = take_snapshot(buffer, report_progress).await?;
        self.begin_snapshot(snapshot.get_step(), order).await?;
        while let Some(chunk) = snapshot.read_chunk() {
            self.send_snapshot_chunk(chunk).await?;
        }
        // Freeing takes about 0.1 ms for each MiB, and the claims of other matches share this thread.
        tokio::task::spawn_blocking(|| drop(snapshot));
        Ok(())
    }

    /// Sends the snapshot of a match whose output is held. Each chunk is read once the link takes it,
    /// since filling a buffer would take as long as sending.
    async fn stream_snapshot(
        &mut self,
        manifest: Vec<u8>,
        order: &SnapshotOrder,
        report_progress: &impl AsyncFn(TransferProgress),
    ) -> anyhow::Result<()> {
        let snapshots = self.source.snapshots.clone();
        let mut snapshot = run_blocking(move || snapshots.take_snapshot(&manifest)).await?;
        report_progress(TransferProgress::SnapshotListed).await;
        self.begin_snapshot(snapshot.get_step(), order).await?;
        let host = self.source.host.clone();
        let _repair = host.scheduler.create_repair_guard(self.repair_chunk.id);
        while !snapshot.is_finished() {
            if self.kind == TransferKind::Foreground {
                let wait = host.scheduler.wait_for_earlier_repairs(self.repair_chunk);
                report_while(wait, report_progress).await;
            }
            let mut chunk = snapshot.try_read_chunk();
            if chunk.is_none() {
                (chunk, snapshot) =
                    run_blocking(move || snapshot.read_chunk().map(|chunk| (chunk, snapshot)))
                        .await?;
            }
            if snapshot.is_finished() {
                report_progress(TransferProgress::SnapshotRead).await;
            }
            if let Some(chunk) = chunk {
                self.send_snapshot_chunk(chunk).await?;
            }
        }
        Ok(())
    }

    async fn send_snapshot_chunk(&mut self, chunk: ChunkBuffer) -> anyhow::Result<()> {
        self.send_chunk(chunk).await?;
        self.source.host.scheduler.yield_after_chunk(self.kind).await;
        Ok(self.link.wait_until_writable().await?)
    }

    /// Checks that the snapshot of `step` is the one that `order` asks for, and sends its new prerequisites.
    async fn begin_snapshot(&mut self, step: Step, order: &SnapshotOrder) -> anyhow::Result<()> {
        ensure!(step == order.step, "snapshot is of step {step}, expected {}", order.step);
        if order.prerequisites.contents.len() > self.content_count {
            self.query_inventory(&order.prerequisites).await?;
            self.receive_inventory().await?;
        }
        self.send_artifacts(&order.prerequisites).await?;
        self.byte_count = 0;
        Ok(())
    }

    async fn send_staging_pass(&mut self, manifest: &[u8]) -> anyhow::Result<()> {
        let mut pass = self.source.snapshots.begin_staging(manifest)?;
        let mut pacer = StagingPacer::from_size(self.source.snapshots.read_private_bytes());
        loop {
            // A handoff between threads costs more than a chunk, so only requests to the process get one.
            let mut chunk = pass.try_read_chunk();
            if chunk.is_none() {
                // At idle priority, handoffs are slow even on a half-idle host. With this factor, the
                // pauses of a whole queue grow only with the logarithm of its length.
                if has_idle_priority() {
                    pacer.scale_pause(self.source.host.scheduler.compute_running_share());
                }
                (chunk, pass) = pacer.run_paced(move || Ok((pass.read_chunk()?, pass))).await?;
            }
            let Some(chunk) = chunk else { return Ok(()) };
            pacer.count_chunk();
            self.send_chunk(chunk).await?;
            self.source.host.scheduler.yield_after_chunk(self.kind).await;
        }
    }

    /// Takes `chunk` by value, so that its memory serves the next chunk of any transfer.
    async fn send_chunk(&mut self, chunk: ChunkBuffer) -> anyhow::Result<()> {
        self.send_item(Item::Chunk, &chunk).await?;
        self.page_bytes.fetch_add(self.repair_chunk.chunk_bytes, Ordering::Relaxed);
        Ok(())
    }

    async fn send_item(&mut self, item: Item, frame: &[u8]) -> anyhow::Result<()> {
        self.link.send_message_with_frame(&item, frame).await?;
        self.count_frame(frame);
        Ok(())
    }

    fn count_frame(&mut self, frame: &[u8]) {
        self.byte_count += frame.len() as u64;
        let traffic =
            Traffic { sent_packets: 1, sent_bytes: frame.len() as u64, ..Traffic::default() };
        self.source.host.metrics.add_traffic(get_traffic_class(self.kind), &traffic);
    }

    async fn finish_transfer(mut self) -> anyhow::Result<u64> {
        self.receive_reply::<()>().await?;
        self.source.host.links.release_link(self.link);
        Ok(self.byte_count)
    }
}
