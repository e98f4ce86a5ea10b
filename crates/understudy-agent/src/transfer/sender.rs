//! The sending end of seeding and staging.

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;
use understudy_core::replica::{ArtifactKind, Prerequisites, SeedingProgress, Verdict};
use understudy_network::link::{Link, Priority};
use understudy_protocol::ids::{Epoch, MatchId, Step};
use understudy_protocol::records::{HostIdentity, MatchDescriptor, ReconfigurationCause};
use understudy_supervisor::{ChunkBuffer, MAX_CHUNK_PAGES, Snapshot, SnapshotPort};

use super::artifacts::{MAX_URGENT_BYTES, read_artifact_frame};
use super::content::{ContentOffer, wait_for_contents};
use super::messages::{Inventory, Item, Reply, Request, TransferKind};
use super::pacer::StagingPacer;
use super::runtime::RuntimeSource;
use super::snapshot_reader::SnapshotReader;
use crate::host::{Host, run_blocking};
use crate::metrics::{Traffic, TrafficClass};

/// The longest wait for a reply to an offer of content. The target may first wait for the spare.
const OFFER_REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// The interval between reports that a snapshot advances.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// The replica whose pages are sent.
pub(crate) struct Source {
    pub host: Arc<Host>,
    pub descriptor: MatchDescriptor,
    pub epoch: Epoch,
    pub snapshots: SnapshotPort,
    pub process_id: u32,
    pub memory_limit_bytes: u64,
}

/// The content of `Action::SendSnapshot`.
pub(crate) struct SnapshotOrder {
    pub step: Step,
    pub state: Vec<u8>,
    pub prerequisites: Prerequisites,
    pub verdict: Option<Verdict>,
}

impl SnapshotOrder {
    /// Returns whether output flows during the seeding. In all other cases it is held, and a
    /// withdrawn suspicion cancels the seeding, so the process may as well wait for the link.
    fn is_match_playing(&self) -> bool {
        self.verdict.is_some_and(|verdict| verdict.cause == ReconfigurationCause::Migration)
    }
}

/// What a seeding waits for.
pub(crate) struct SeedingOrders {
    pub snapshot: oneshot::Receiver<SnapshotOrder>,
    /// The decision to replace the other member. Until then the process stays the spare of the
    /// match, which both members may need.
    pub decision: oneshot::Receiver<()>,
}

struct Transfer<'a> {
    source: &'a Source,
    kind: TransferKind,
    is_urgent: bool,
    link: Link,
    /// The number of contents and the lengths of the artifacts that the target is known to hold.
    content_count: usize,
    artifact_lengths: [u64; 2],
    byte_count: u64,
}

/// Creates a candidate on `target`, and returns the bytes of its snapshot.
pub(crate) async fn seed_candidate(
    source: &Source,
    target: &HostIdentity,
    prerequisites: &Prerequisites,
    should_precopy: bool,
    orders: SeedingOrders,
    report_progress: impl AsyncFn(SeedingProgress),
) -> anyhow::Result<u64> {
    // Starts and precopies can follow each other without a gap, and no player waits for them.
    let is_urgent = source.epoch > Epoch(0) && !should_precopy;
    let _seeding = is_urgent.then(|| source.host.scheduler.begin_seeding());
    let (mut transfer, mut manifest) =
        Transfer::open_transfer(source, target, TransferKind::Seeding, is_urgent, prerequisites)
            .await?;
    if should_precopy {
        transfer.send_staging_pass(manifest).await?;
        transfer.link.send_message(&Item::QueryManifest).await?;
        manifest = transfer.receive_manifest().await?;
        transfer.link.mark_packets(Priority::Seeding)?;
    }
    report_progress(SeedingProgress::TargetReady).await;

    // The sender of an order is dropped only together with this task.
    let Ok(order) = orders.snapshot.await else { return pending().await };
    let snapshots = source.snapshots.clone();
    let snapshot = run_blocking(move || snapshots.take_snapshot(&manifest)).await?;
    let step = snapshot.get_step();
    ensure!(step == order.step, "snapshot is of step {step}, expected {}", order.step);
    transfer.send_snapshot(snapshot, &order, &report_progress).await?;
    transfer.send_item(Item::EndSnapshot, &order.state).await?;
    // The claim may be won before the reply arrives, and its report needs the bytes.
    report_progress(SeedingProgress::SnapshotAdvanced { byte_count: transfer.byte_count }).await;
    let Ok(()) = orders.decision.await else { return pending().await };
    transfer.link.send_message(&Item::StartReplica).await?;
    transfer.finish_transfer().await
}

/// Copies changed pages to the spare on `target`, and returns their bytes.
pub(crate) async fn stage_spare(
    source: &Source,
    target: &HostIdentity,
    prerequisites: &Prerequisites,
    is_first_pass: bool,
    is_incremental: bool,
) -> anyhow::Result<u64> {
    let pass = async {
        source.host.scheduler.yield_to_seeding().await;
        let (mut transfer, manifest) =
            Transfer::open_transfer(source, target, TransferKind::Staging, false, prerequisites)
                .await?;
        transfer.send_staging_pass(manifest).await?;
        transfer.link.send_message(&Item::EndPass).await?;
        transfer.finish_transfer().await
    };
    let scheduler = &source.host.scheduler;
    if !is_first_pass {
        return scheduler.run_refresh(pass).await;
    }
    // The largest matches need a spare most, since a whole snapshot of them takes longest. Sizes are
    // rounded, or a stream of starts would starve a match that is a few pages smaller than the rest.
    let size_class = read_resident_page_count(source.process_id).unwrap_or(0).next_power_of_two();
    let priority = if is_incremental { u64::MAX } else { size_class };
    scheduler.run_staging(priority, pass).await
}

pub(crate) async fn drop_spare(
    host: &Host,
    target: &HostIdentity,
    match_id: MatchId,
    epoch: Epoch,
) -> anyhow::Result<()> {
    let mut link = host.links.open_link(target, Priority::Staging).await?;
    link.send_message(&Request::DropSpare { match_id, epoch }).await?;
    host.links.release_link(link);
    Ok(())
}

fn read_resident_page_count(process_id: u32) -> Option<u64> {
    std::fs::read_to_string(format!("/proc/{process_id}/statm"))
        .ok()?
        .split(' ')
        .nth(1)?
        .parse()
        .ok()
}

impl<'a> Transfer<'a> {
    /// Gives the target the prerequisites, and returns its manifest. It takes one round trip if the
    /// target holds them already.
    async fn open_transfer(
        source: &'a Source,
        target: &HostIdentity,
        kind: TransferKind,
        is_urgent: bool,
        prerequisites: &Prerequisites,
    ) -> anyhow::Result<(Self, Vec<u8>)> {
        let priority =
            if kind == TransferKind::Seeding { Priority::Seeding } else { Priority::Staging };
        let mut link = source.host.links.open_link(target, priority).await?;
        // Queues serve the marks in strict order, so a start or a precopy would starve all staging.
        if kind == TransferKind::Seeding && !is_urgent {
            link.mark_packets(Priority::Staging)?;
        }
        link.send_message(&Request::Transfer {
            descriptor: source.descriptor.clone(),
            epoch: source.epoch,
            kind,
            is_urgent,
            memory_limit_bytes: source.memory_limit_bytes,
            runtime: Box::new(RuntimeSource::new(&source.host, &source.snapshots)),
        })
        .await?;
        let mut transfer = Self {
            source,
            kind,
            is_urgent,
            link,
            content_count: 0,
            artifact_lengths: [0; 2],
            byte_count: 0,
        };
        transfer.query_inventory(prerequisites).await?;
        transfer.link.send_message(&Item::QueryManifest).await?;
        transfer.receive_inventory().await?;
        let manifest = transfer.receive_manifest().await?;
        transfer.send_artifacts(prerequisites).await?;
        Ok((transfer, manifest))
    }

    async fn receive_reply<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        self.link
            .receive_message::<Reply<T>>()
            .await?
            .map_err(|reason| anyhow!("the target refused: {reason}"))
    }

    async fn receive_manifest(&mut self) -> anyhow::Result<Vec<u8>> {
        self.receive_reply::<()>().await?;
        Ok(self.link.receive_frame().await?)
    }

    async fn query_inventory(&mut self, prerequisites: &Prerequisites) -> anyhow::Result<()> {
        self.content_count = prerequisites.contents.len();
        let offer = ContentOffer::new(&self.source.host, prerequisites.contents.clone());
        Ok(self.link.send_message(&Item::QueryInventory(offer)).await?)
    }

    async fn receive_inventory(&mut self) -> anyhow::Result<()> {
        wait_for_contents(&mut self.link, OFFER_REPLY_TIMEOUT).await?;
        self.artifact_lengths = self.receive_reply::<Inventory>().await?.artifact_lengths;
        Ok(())
    }

    /// Sends what the local disk has of the committed bytes that the target lacks.
    async fn send_artifacts(&mut self, prerequisites: &Prerequisites) -> anyhow::Result<()> {
        let store = &self.source.host.store;
        for (index, kind) in ArtifactKind::ALL.into_iter().enumerate() {
            let path = store.get_artifact_path(self.source.descriptor.id, kind);
            let mut range = self.artifact_lengths[index]..prerequisites.artifact_lengths[index];
            self.artifact_lengths[index] = range.start.max(range.end);
            if self.is_urgent && range.end.saturating_sub(range.start) > MAX_URGENT_BYTES {
                continue;
            }
            while let Some((offset, frame)) =
                read_artifact_frame(store, path.clone(), range.clone()).await
            {
                self.send_item(Item::Artifact { index, offset }, &frame).await?;
                range.start = offset + frame.len() as u64;
            }
        }
        Ok(())
    }

    /// Sends the prerequisites of `order` and the chunks of `snapshot`.
    async fn send_snapshot(
        &mut self,
        snapshot: Snapshot,
        order: &SnapshotOrder,
        report_progress: &impl AsyncFn(SeedingProgress),
    ) -> anyhow::Result<()> {
        let mut reader = SnapshotReader::new(snapshot, order.is_match_playing(), report_progress);
        reader.wait_for_link(self.send_new_prerequisites(&order.prerequisites)).await?;
        self.byte_count = 0;
        let mut reported_at = Instant::now();
        while let Some(chunk) = reader.read_chunk().await? {
            reader.wait_for_link(self.send_chunk(chunk)).await?;
            if reported_at.elapsed() >= PROGRESS_INTERVAL {
                reported_at = Instant::now();
                let byte_count = self.byte_count;
                report_progress(SeedingProgress::SnapshotAdvanced { byte_count }).await;
            }
            self.source.host.scheduler.yield_after_chunk(self.kind, self.is_urgent).await;
            reader.wait_for_link(async { Ok(self.link.wait_until_writable().await?) }).await?;
        }
        Ok(())
    }

    async fn send_new_prerequisites(
        &mut self,
        prerequisites: &Prerequisites,
    ) -> anyhow::Result<()> {
        if prerequisites.contents.len() > self.content_count {
            self.query_inventory(prerequisites).await?;
            self.receive_inventory().await?;
        }
        self.send_artifacts(prerequisites).await
    }

    async fn send_staging_pass(&mut self, manifest: Vec<u8>) -> anyhow::Result<()> {
        let mut pass = self.source.snapshots.begin_staging(&manifest)?;
        let page_count = read_resident_page_count(self.source.process_id).unwrap_or(0);
        let mut pacer = StagingPacer::new(page_count / MAX_CHUNK_PAGES);
        loop {
            // A handoff between threads costs more than a chunk, so only requests to the process get one.
            let mut chunk = pass.try_read_chunk();
            if chunk.is_none() {
                (chunk, pass) = pacer.run_paced(move || Ok((pass.read_chunk()?, pass))).await?;
            }
            let Some(chunk) = chunk else { return Ok(()) };
            pacer.count_chunk();
            self.send_chunk(chunk).await?;
            self.source.host.scheduler.yield_after_chunk(self.kind, self.is_urgent).await;
        }
    }

    /// Takes `chunk` by value, so that its memory serves the next chunk of any transfer.
    async fn send_chunk(&mut self, chunk: ChunkBuffer) -> anyhow::Result<()> {
        self.send_item(Item::Chunk, &chunk).await
    }

    async fn send_item(&mut self, item: Item, frame: &[u8]) -> anyhow::Result<()> {
        self.link.send_message_with_frame(&item, frame).await?;
        self.byte_count += frame.len() as u64;
        let traffic =
            Traffic { sent_packets: 1, sent_bytes: frame.len() as u64, ..Traffic::default() };
        self.source.host.metrics.add_traffic(self.kind.get_traffic_class(), &traffic);
        Ok(())
    }

    async fn finish_transfer(mut self) -> anyhow::Result<u64> {
        self.receive_reply::<()>().await?;
        if self.kind == TransferKind::Seeding && !self.is_urgent {
            self.link.mark_packets(Priority::Seeding)?;
        }
        self.source.host.links.release_link(self.link);
        Ok(self.byte_count)
    }
}

impl TransferKind {
    pub(super) fn get_traffic_class(self) -> TrafficClass {
        match self {
            Self::Seeding => TrafficClass::Seeding,
            Self::Staging => TrafficClass::Staging,
        }
    }
}
