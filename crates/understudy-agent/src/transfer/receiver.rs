//! The receiving end of all exchanges on a link.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use understudy_core::replica::{Replica, TRANSFER_PROGRESS_INTERVAL, TransferKind};
use understudy_core::transfer::{IncomingTransfer, Refusal, check_replicas};
use understudy_network::link::{Link, LinkListener};
use understudy_protocol::ids::Epoch;
use understudy_protocol::records::MatchDescriptor;
use understudy_results::Stream;
use understudy_supervisor::{ChunkBuffer, SnapshotPort};

use super::artifacts::{MAX_URGENT_BYTES, find_artifact_lengths};
use super::content::{accept_contents, answer_query, send_content};
use super::idle_threads::run_at_idle_priority;
use super::messages::{
    FILE_FRAME_BYTES, Inventory, Item, Reply, Request, RuntimeSource, get_traffic_class,
};
use super::runtime::send_runtime;
use crate::clock::read_host_time;
use crate::eviction::{require_second_spare_space, reserve_for_repair};
use crate::host::{Host, run_blocking};
use crate::load::{ProcessLoad, Usage};
use crate::metrics::Traffic;
use crate::shard::Command;
use crate::spare_pool::{HostedProcess, SpareWriter};

/// The time after which a process that does not answer is dropped. It is the limit for a call that
/// handles one chunk; a hung process would otherwise block the repair forever.
const PROCESS_TIMEOUT: Duration = Duration::from_millis(1_500);

/// The limit for a call whose work is proportional to the size of the match.
const LONG_PROCESS_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn accept_links(host: Arc<Host>, mut listener: LinkListener) {
    loop {
        tokio::spawn(serve_link(host.clone(), listener.accept_link().await));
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
                let Some(idle_link) = receiver.serve_transfer(&runtime, memory_limit_bytes).await
                else {
                    return;
                };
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
            Request::FindContents(contents) => {
                if let Err(error) = answer_query(&host, &mut link, contents).await {
                    return tracing::debug!("cannot answer a query for content: {error:#}");
                }
            }
            Request::DropPages { match_id, epoch } => host.spares.drop_pages(match_id, epoch),
        }
    }
}

/// Runs `operation`, and sends empty frames meanwhile, so that the sender sees no stall.
pub(super) async fn run_with_keepalives<T>(
    link: &mut Link,
    operation: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut operation = pin!(operation);
    loop {
        match tokio::time::timeout(TRANSFER_PROGRESS_INTERVAL, &mut operation).await {
            Ok(result) => return result,
            Err(_) => link.send_frame(&[]).await?,
        }
    }
}

/// Returns the process that `transfer` writes to: the one in the pool, that of the spare which it
/// replaces, or a new one. The error may be a [`Refusal`].
async fn acquire_process(
    host: &Arc<Host>,
    transfer: IncomingTransfer,
    descriptor: &MatchDescriptor,
    runtime: &RuntimeSource,
    memory_limit_bytes: u64,
    process_load: ProcessLoad,
) -> anyhow::Result<SpareWriter> {
    let (match_id, is_draining) = (transfer.match_id, host.is_draining());
    ensure!(match_id == descriptor.id, "the transfer and its descriptor name different matches");
    // A replica that does not know its shard could not take over.
    (host.arbiter.discover_shard(descriptor.arbiter_shard).await)
        .context("the host cannot find the arbiter shard of the match")?;
    let check_slots = host.get_mailbox(match_id).visit_replicas(Some(match_id), move |slots| {
        let mut slots: Vec<_> = slots.collect();
        check_replicas(
            read_host_time(),
            &transfer,
            is_draining,
            slots.iter_mut().map(|slot| &mut *slot.replica),
        )?;
        let has_member = slots.iter().any(|slot| slot.replica.get_peer().is_some());
        // Like a member, the candidate of a silent leader leaves only after the claim of this repair.
        let has_candidate = transfer.kind == TransferKind::Foreground
            && matches!(&slots[..], [slot] if slot.replica.is_candidate());
        let retired = slots.into_iter().find(|slot| slot.replica.get_completion().is_some());
        Ok::<_, Refusal>((
            has_member || has_candidate,
            retired.map(|mut slot| {
                (transfer.should_discard_process(slot.replica), slot.watch_removal())
            }),
        ))
    });
    let (is_successor, removal) = check_slots.await?;
    if let Some((should_discard, removal)) = removal {
        let _ = removal.await;
        if should_discard {
            host.spares.evict_process(match_id, |_| true);
        }
    }
    if transfer.kind == TransferKind::SecondSpare {
        require_second_spare_space(host, process_load.artifact_bytes).await?;
    }
    let is_reused = host.spares.has_process(match_id);
    if !is_reused {
        let memory_bytes = descriptor.memory_request_bytes;
        let reservation = match transfer.kind {
            TransferKind::SecondSpare => Some(
                (host.load.reserve_second_spare(match_id, memory_bytes, process_load))
                    .ok_or(Refusal::NoRoom)?,
            ),
            TransferKind::Foreground => reserve_for_repair(host, memory_bytes).await,
            _ => host.load.reserve_process(Usage::Spare, memory_bytes),
        };
        let reservation = reservation
            .or_else(|| {
                is_successor.then(|| host.load.reserve_successor(memory_bytes, process_load))?
            })
            .context("the host has no memory left")?;
        let hosted = HostedProcess::new(runtime.spawn_process(host).await?, reservation);
        host.spares.insert_process(descriptor, transfer.epoch, hosted);
    }
    let mut writer = host.spares.acquire_process(transfer, memory_limit_bytes)?;
    // A new process that lacks CPU shows that the whole host does, and a further one would too.
    writer.requires_cpu_share = is_reused && transfer.kind == TransferKind::Foreground;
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
        // The start of a match waits for its first spare.
        let can_wait = self.transfer.kind == TransferKind::SecondSpare
            || (self.transfer.kind.is_queued() && self.transfer.epoch > Epoch(1));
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
                        || spare.record_progress(),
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
                    let call = spare.start_call(LONG_PROCESS_TIMEOUT, SnapshotPort::begin_load);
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
        let host = self.host.clone();
        let decoding = run_blocking(move || {
            Replica::from_snapshot(read_host_time(), &host.create_replica_context(), &state)
                .map(Box::new)
        });
        let (step, mut replica) =
            run_with_keepalives(&mut self.link, async { tokio::try_join!(verification, decoding) })
                .await?;
        let state_step = replica.get_executed_step();
        ensure!(
            step == state_step,
            "the pages are of step {step}, and the state of step {state_step}"
        );
        ensure!(*replica.get_descriptor() == self.descriptor, "the state belongs to another match");
        if self.transfer.kind == TransferKind::SecondSpare {
            replica.mark_as_second_spare();
        }
        let lengths = replica.get_prerequisites().artifact_lengths;
        let hosted = Box::new(spare.take_process()?);
        let mailbox = self.host.get_mailbox(self.descriptor.id);
        mailbox.send_command(Command::AddReplica { replica, hosted, start_reply: None }).await;
        // The reply makes the sender send its log, and a shard that has not added the replica yet
        // would answer `Gone`.
        mailbox.visit_replicas(Some(self.descriptor.id), |_| ()).await;
        if self.transfer.kind == TransferKind::Foreground
            && lengths.iter().any(|length| *length > MAX_URGENT_BYTES)
        {
            self.host.results.request_reconciliation(self.descriptor.id);
        }
        Ok(())
    }
}

async fn load_chunk(spare: &SpareWriter, chunk: ChunkBuffer) -> anyhow::Result<()> {
    if spare.try_load_chunk(&chunk) {
        return Ok(());
    }
    spare.start_call(PROCESS_TIMEOUT, move |snapshots| snapshots.load_chunk(&chunk)).await
}
