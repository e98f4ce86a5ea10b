//! The receiving end of all exchanges on a link.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use tokio::sync::oneshot;
use understudy_core::replica::{Replica, SnapshotState, TransferKind, check_replicas};
use understudy_core::transfer::{IncomingTransfer, Refusal, estimate_copy_time};
use understudy_network::link::{Link, LinkListener};
use understudy_protocol::records::MatchDescriptor;
use understudy_results::Stream;
use understudy_supervisor::{ChunkBuffer, SnapshotPort};

use super::artifacts::{MAX_URGENT_BYTES, find_artifact_lengths};
use super::content::{accept_contents, answer_query, send_content, send_index_delta};
use super::idle_threads::{is_small_copy, run_at_idle_priority};
use super::images::serve_image;
use super::local_fill::{begin_local_pass, copy_local_pages};
use super::messages::{
    FILE_FRAME_BYTES, Inventory, Item, Reply, Request, RuntimeSource, get_traffic_class,
    run_with_keepalives,
};
use super::runtime::send_runtime;
use crate::clock::read_host_time;
use crate::disk::run_blocking;
use crate::eviction::{require_second_spare_space, reserve_for_repair};
use crate::host::Host;
use crate::load::{ProcessLoad, Reservation, Usage};
use crate::mailbox::{Command, LoadedSnapshot, SlotView};
use crate::metrics::Traffic;
use crate::spare_pool::{HostedProcess, SpareWriter};

/// The time after which a process that does not answer is dropped. It is the limit for a call that
/// handles one chunk; a hung process would otherwise block the repair forever.
const PROCESS_TIMEOUT: Duration = Duration::from_millis(1_500);

/// The limit for a call whose work is proportional to the size of the match.
const LONG_PROCESS_TIMEOUT: Duration = Duration::from_secs(10);

/// The least time for which players wait until a discarded process has finished its step, and has answered.
const MIN_STEP_TIMEOUT: Duration = Duration::from_millis(200);

/// The time for which a transfer waits until an earlier replica of its match has left this host.
const RETIREMENT_TIMEOUT: Duration = Duration::from_millis(400);

pub(crate) async fn accept_links(host: Arc<Host>, mut listener: LinkListener) {
    loop {
        tokio::spawn(serve_link(host.clone(), listener.accept_link().await));
        host.membership.record_accepted_link();
    }
}

async fn serve_link(host: Arc<Host>, mut link: Link) {
    while let Ok(request) = link.receive_message().await {
        match request {
            Request::Transfer {
                transfer,
                descriptor,
                memory_limit_bytes,
                process_load,
                runtime,
            } => {
                let _guard = host.load.count_incoming_transfer();
                let receiver =
                    Receiver { host: host.clone(), link, transfer, descriptor, process_load };
                let idle_link = receiver.serve_transfer(&runtime, memory_limit_bytes).await;
                // The capacity is exceeded only while the transfer lasts.
                if transfer.keeps_process && host.load.get_missing_bytes(0) > 0 {
                    host.spares.evict_process(transfer.match_id, |_| true);
                }
                let Some(idle_link) = idle_link else { return };
                link = idle_link;
            }
            Request::FetchRuntime(hash) => {
                if let Err(error) = send_runtime(&host, &mut link, hash).await {
                    return tracing::warn!(%hash, "cannot send a runtime: {error:#}");
                }
            }
            Request::FetchContent(content) => {
                if let Err(error) = send_content(&host, &mut link, &content).await {
                    return tracing::warn!(hash = %content.hash, "cannot send content: {error:#}");
                }
            }
            Request::FetchIndexDelta { index, block_hashes } => {
                if let Err(error) = send_index_delta(&host, &mut link, index, block_hashes).await {
                    return tracing::debug!("cannot send the delta of an index: {error:#}");
                }
            }
            Request::FetchImage(key) => {
                if let Err(error) = serve_image(&host, &mut link, key).await {
                    return tracing::debug!("cannot send an image: {error:#}");
                }
            }
            Request::FindContents(contents) => {
                if let Err(error) = answer_query(&host, &mut link, contents).await {
                    return tracing::debug!("cannot answer a query for content: {error:#}");
                }
            }
            Request::DropPages { match_id, epoch } => host.spares.drop_pages(match_id, epoch),
        }
    }
}

/// Returns once the replicas of the match on this host have put their processes in the pool: the one that
/// `transfer` repairs, and any that it displaces.
async fn release_replicas(host: &Host, transfer: IncomingTransfer) -> Result<(), Refusal> {
    let (match_id, mailbox) = (transfer.match_id, host.get_mailbox(transfer.match_id));
    let check_slots = || {
        let is_draining = host.is_draining();
        mailbox.visit_replicas(Some(match_id), move |slots| {
            let mut slots: Vec<_> = slots.collect();
            let should_discard = slots.iter().any(|it| transfer.should_discard_process(it.replica));
            let replicas = slots.iter_mut().map(|slot| &mut *slot.replica);
            let result = check_replicas(read_host_time(), &transfer, is_draining, replicas);
            let removals: Vec<_> = slots.iter_mut().map(|slot| slot.watch_removal()).collect();
            (result.map(|()| should_discard), removals)
        })
    };
    let (mut result, removals) = check_slots().await;
    if removals.is_empty() {
        return result.map(drop);
    }
    if result == Err(Refusal::Retiring) {
        let _ = tokio::time::timeout(RETIREMENT_TIMEOUT, join_all(removals)).await;
        (result, _) = check_slots().await;
    }
    let should_discard = result?;
    // The shard advances the replicas only after its queued commands.
    let is_pending = |mut slots: &mut dyn Iterator<Item = SlotView<'_>>| {
        (&mut slots).any(|slot| {
            slot.replica.get_completion().is_some()
                || (slot.get_process_id().is_some() && !slot.replica.has_process())
        })
    };
    while mailbox.visit_replicas(Some(match_id), is_pending).await {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    if should_discard {
        host.spares.evict_process(match_id, |_| true);
    }
    Ok(())
}

/// Reserves `memory_bytes` for the process that replaces the one which `transfer` keeps.
async fn reserve_second_process(
    host: &Host,
    transfer: &IncomingTransfer,
    memory_bytes: u64,
    process_load: ProcessLoad,
) -> Option<Reservation> {
    match host.load.reserve_temporary_process(memory_bytes, process_load) {
        None if transfer.kind == TransferKind::Foreground => {
            reserve_for_repair(host, memory_bytes).await
        }
        reservation => reservation,
    }
}

/// Returns the process that `transfer` writes to: the one in the pool, that of the replica which it
/// repairs or displaces, or a new one. The error may be a [`Refusal`].
async fn acquire_process(
    host: &Arc<Host>,
    transfer: IncomingTransfer,
    descriptor: &MatchDescriptor,
    runtime: &RuntimeSource,
    memory_limit_bytes: u64,
    process_load: ProcessLoad,
) -> anyhow::Result<SpareWriter> {
    let match_id = transfer.match_id;
    ensure!(match_id == descriptor.id, "the transfer and its descriptor name different matches");
    // A replica that does not know its shard could not take over.
    (host.arbiter.discover_shard(descriptor.arbiter_shard).await)
        .context("the host cannot find the arbiter shard of the match")?;
    let memory_bytes = descriptor.memory_request_bytes;
    release_replicas(host, transfer).await?;
    if transfer.kind == TransferKind::SecondSpare {
        require_second_spare_space(host, process_load.artifact_bytes).await?;
    }
    let is_reused = host.spares.has_process(match_id);
    if !is_reused {
        let reservation = match transfer.kind {
            _ if transfer.keeps_process => Some(
                (reserve_second_process(host, &transfer, memory_bytes, process_load).await)
                    .ok_or(Refusal::NoCapacity)?,
            ),
            TransferKind::SecondSpare => Some(
                (host.load.reserve_second_spare(match_id, memory_bytes, process_load))
                    .ok_or(Refusal::NoCapacity)?,
            ),
            TransferKind::Foreground => reserve_for_repair(host, memory_bytes).await,
            _ => host.load.reserve_process(Usage::Spare, memory_bytes),
        };
        let reservation = reservation.context("the host has no memory left")?;
        let hosted = HostedProcess::new(runtime.spawn_process(host).await?, reservation);
        host.spares.insert_process(descriptor, transfer.epoch, hosted, false);
    }
    let mut writer = host.spares.acquire_process(transfer, memory_limit_bytes)?;
    // A new process that lacks CPU shows that the whole host does, and a further one would too.
    writer.requires_cpu_share = is_reused && transfer.kind == TransferKind::Foreground;
    if transfer.kind == TransferKind::Foreground {
        // The pages of a process in a step save at most the time of a whole copy.
        writer.step_timeout = MIN_STEP_TIMEOUT + estimate_copy_time(process_load.private_bytes);
    }
    Ok(writer)
}

struct Receiver {
    host: Arc<Host>,
    link: Link,
    transfer: IncomingTransfer,
    descriptor: MatchDescriptor,
    process_load: ProcessLoad,
}

impl Receiver {
    /// Returns the link if it can carry another exchange.
    async fn serve_transfer(
        mut self,
        runtime: &RuntimeSource,
        memory_limit_bytes: u64,
    ) -> Option<Link> {
        let acquisition = acquire_process(
            &self.host,
            self.transfer,
            &self.descriptor,
            runtime,
            memory_limit_bytes,
            self.process_load,
        );
        let spare = match run_with_keepalives(&mut self.link, acquisition)
            .await
            .map_err(anyhow::Error::downcast)
        {
            Ok(spare) => spare,
            Err(Ok(refusal)) => {
                let (name, peer) = (&self.descriptor.name, self.link.get_peer_agent());
                tracing::debug!(name, %peer, "incoming transfer refused: {refusal}");
                self.link.send_message(&Reply::Ok(Err::<(), Refusal>(refusal))).await.ok()?;
                return Some(self.link);
            }
            Err(Err(error)) => return self.finish_exchange(Err(error)).await,
        };
        let can_wait = self.transfer.kind.is_queued()
            && !self.transfer.is_for_new_match
            && !is_small_copy(self.transfer.kind, self.process_load.private_bytes);
        let work = async move {
            let result = self.receive_items(spare).await;
            Ok(self.finish_exchange(result).await)
        };
        if can_wait { run_at_idle_priority(work).await } else { work.await }.ok()?
    }

    async fn finish_exchange(mut self, result: anyhow::Result<()>) -> Option<Link> {
        let reply: Reply<()> = result.map_err(|error| format!("{error:#}"));
        if let Err(reason) = &reply {
            let (name, peer) = (&self.descriptor.name, self.link.get_peer_agent());
            tracing::debug!(name, %peer, "incoming transfer failed: {reason}");
        }
        self.link.send_message(&reply).await.ok()?;
        reply.ok().map(|()| self.link)
    }

    async fn receive_items(&mut self, mut spare: SpareWriter) -> anyhow::Result<()> {
        let (host, kind, match_id) = (&self.host.clone(), self.transfer.kind, self.descriptor.id);
        self.link.send_message(&Reply::Ok(Ok::<(), Refusal>(()))).await?;
        let _repair = host.scheduler.create_repair_guard(self.transfer.id);
        loop {
            spare.record_progress();
            match self.link.receive_message().await? {
                Item::QueryInventory(offer) => {
                    spare.retain_contents(offer.contents.clone());
                    let result = accept_contents(
                        host,
                        &mut self.link,
                        offer,
                        kind,
                        self.descriptor.created_at,
                        &spare,
                    )
                    .await;
                    if result.as_ref().is_err_and(|error| error.is::<Refusal>()) {
                        drop(spare.take_process());
                    }
                    result?;
                    let artifact_lengths = find_artifact_lengths(
                        &host.results.open_copy(match_id, &self.descriptor.name),
                    );
                    self.link.send_message(&Reply::Ok(Inventory { artifact_lengths })).await?;
                }
                Item::Artifact { index, offset } => {
                    let stream = *Stream::ALL
                        .get(index)
                        .with_context(|| format!("unknown artifact {index}"))?;
                    let bytes = self.receive_frame().await?;
                    ensure!(
                        offset.checked_add(bytes.len() as u64).is_some(),
                        "the offset {offset} overflows"
                    );
                    host.results.store.append_bytes(match_id, stream, offset, &bytes);
                }
                Item::QueryManifest => {
                    let call = begin_load(host, self.transfer, &spare);
                    let manifest = run_with_keepalives(&mut self.link, call).await?;
                    if kind == TransferKind::SecondSpare {
                        spare.update_oom_score();
                    }
                    self.link.send_message(&Reply::Ok(manifest.len())).await?;
                    for frame in manifest.chunks(FILE_FRAME_BYTES) {
                        self.link.send_frame(frame).await?;
                    }
                }
                Item::Chunk => {
                    load_chunk(&spare, self.receive_frame().await?).await?;
                    if kind == TransferKind::Foreground {
                        host.scheduler.record_received_chunk(self.transfer.id);
                    }
                    let pause = async {
                        host.scheduler.yield_after_chunk(kind).await;
                        Ok(())
                    };
                    run_with_keepalives(&mut self.link, pause).await?;
                }
                Item::EndPass => {
                    spare.start_call(PROCESS_TIMEOUT, SnapshotPort::finish_staging).await?;
                    spare.is_pass_complete = true;
                    break;
                }
                Item::EndSnapshot { state_bytes } => {
                    break self.start_replica(&spare, state_bytes).await?;
                }
            }
        }
        Ok(())
    }

    async fn receive_frame(&mut self) -> anyhow::Result<ChunkBuffer> {
        let mut frame = ChunkBuffer::default();
        self.link.receive_frame_into(&mut frame).await?;
        // A queued transfer yields between chunks, so its frames may have arrived long before they are read.
        if !self.transfer.kind.is_queued() {
            self.host.membership.record_transfer_data(self.link.get_peer_agent());
        }
        let traffic = Traffic {
            received_packets: 1,
            received_bytes: frame.len() as u64,
            ..Traffic::default()
        };
        self.host.metrics.add_traffic(get_traffic_class(self.transfer.kind), &traffic);
        Ok(frame)
    }

    /// Verifies the loaded snapshot, and runs it with the `state_bytes` that follow on the link.
    async fn start_replica(
        &mut self,
        spare: &SpareWriter,
        state_bytes: usize,
    ) -> anyhow::Result<()> {
        let verification = spare.start_call(LONG_PROCESS_TIMEOUT, SnapshotPort::finish_load);
        let mut state = Vec::new();
        while state.len() < state_bytes {
            state.extend_from_slice(&self.receive_frame().await?);
            spare.record_progress();
        }
        let (host, transfer) = (self.host.clone(), self.transfer);
        let mailbox = self.host.get_mailbox(transfer.match_id);
        if let Some(replica) = transfer.replaced {
            let decoding = run_blocking(move || SnapshotState::decode_bytes(&state));
            let loading = async { tokio::try_join!(verification, decoding) };
            let (step, state) = run_with_keepalives(&mut self.link, loading).await?;
            let snapshot = LoadedSnapshot { replica, hosted: spare.take_process()?, step, state };
            let (reply, result) = oneshot::channel();
            mailbox.send_command(Command::LoadSnapshot(Box::new(snapshot), reply)).await;
            result.await??;
        } else {
            let decoding = run_blocking(move || {
                Replica::from_snapshot(read_host_time(), &host.create_replica_context(), &state)
                    .map(Box::new)
            });
            let loading = async { tokio::try_join!(verification, decoding) };
            let (step, mut replica) = run_with_keepalives(&mut self.link, loading).await?;
            let state_step = replica.get_executed_step();
            ensure!(
                step == state_step,
                "the pages are of step {step}, and the state of step {state_step}"
            );
            ensure!(
                *replica.get_descriptor() == self.descriptor,
                "the state belongs to another match"
            );
            replica.record_incoming_transfer(read_host_time(), &transfer);
            let hosted = Box::new(spare.take_process()?);
            mailbox.send_command(Command::AddReplica { replica, hosted, start_reply: None }).await;
        }
        // The reply makes the sender send its log, and a shard that has not added the replica yet
        // would answer `ReplicaNotFound`.
        let lengths = mailbox.visit_replicas(Some(transfer.match_id), |slots| {
            slots.flat_map(|slot| slot.replica.get_prerequisites().artifact_lengths).collect()
        });
        let lengths: Vec<u64> = lengths.await;
        if self.transfer.kind == TransferKind::Foreground
            && lengths.iter().any(|length| *length > MAX_URGENT_BYTES)
        {
            self.host.results.request_reconciliation(self.descriptor.id);
        }
        Ok(())
    }
}

/// Returns the manifest of `spare`, once that has the pages which this host can supply itself.
async fn begin_load(
    host: &Host,
    transfer: IncomingTransfer,
    spare: &SpareWriter,
) -> anyhow::Result<Vec<u8>> {
    let query_manifest = || spare.start_call(LONG_PROCESS_TIMEOUT, SnapshotPort::begin_load);
    let manifest = query_manifest().await?;
    let Some(pass) = begin_local_pass(host, transfer, &manifest).await else { return Ok(manifest) };
    copy_local_pages(pass, |chunk| load_chunk(spare, chunk)).await?;
    query_manifest().await
}

async fn load_chunk(spare: &SpareWriter, chunk: ChunkBuffer) -> anyhow::Result<()> {
    if spare.try_load_chunk(&chunk) {
        return Ok(());
    }
    spare.start_call(PROCESS_TIMEOUT, move |snapshots| snapshots.load_chunk(&chunk)).await
}
