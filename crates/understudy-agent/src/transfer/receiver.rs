//! The receiving end of all exchanges on a link.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use understudy_core::replica::{
    ArtifactKind, COMPETING_SEEDING_TIMEOUT, Replica, ReplicaEvent, Role,
};
use understudy_network::link::{Link, LinkListener};
use understudy_protocol::ids::{Epoch, MatchId};
use understudy_protocol::records::MatchDescriptor;
use understudy_supervisor::{ChunkBuffer, SnapshotPort};

use super::artifacts::{DISK_TIMEOUT, read_artifact_lengths};
use super::content::{accept_contents, send_content};
use super::messages::{Inventory, Item, Reply, Request, TransferKind};
use super::runtime::{RuntimeSource, send_runtime};
use crate::clock::read_host_time;
use crate::host::Host;
use crate::metrics::Traffic;
use crate::shard::Command;
use crate::spare_pool::SpareWriter;

/// The interval at which a transfer checks whether the spare is available.
const SPARE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The longest wait of a staging pass for that.
const SPARE_WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The longest waits of a transfer for a former member on this host to retire. A seeding holds the
/// output of its match meanwhile.
const STAGING_RETIREMENT_TIMEOUT: Duration = Duration::from_secs(2);
const SEEDING_RETIREMENT_TIMEOUT: Duration = Duration::from_millis(100);

/// The time after which a spare that does not answer is dropped. It is the limit for a call that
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
        let result = match request {
            Request::Transfer {
                descriptor,
                epoch,
                kind,
                is_urgent,
                memory_limit_bytes,
                runtime,
            } => {
                async {
                    let spare = acquire_spare(&host, &descriptor, &runtime, epoch, kind).await?;
                    spare.set_memory_limit(memory_limit_bytes);
                    receive_transfer(&host, &mut link, &descriptor, spare, kind, is_urgent).await
                }
                .await
            }
            Request::FetchRuntime(hash) => match send_runtime(&host, &mut link, hash).await {
                Ok(()) => Ok(()),
                Err(error) => return tracing::warn!(%hash, "cannot send a runtime: {error:#}"),
            },
            Request::FetchContent(content) => {
                match send_content(&host, &mut link, &content).await {
                    Ok(()) => Ok(()),
                    Err(error) => {
                        return tracing::warn!(hash = %content.hash, "cannot send content: {error:#}");
                    }
                }
            }
            Request::DropSpare { match_id, epoch } => {
                host.spares.remove_spare(match_id, epoch);
                Ok(())
            }
        };
        if let Err(error) = result {
            tracing::debug!(peer = %link.get_peer_agent(), "incoming transfer failed: {error:#}");
            let _ = link.send_message(&Reply::<()>::Err(format!("{error:#}"))).await;
            return;
        }
    }
}

/// Returns whether a transfer of `epoch` should wait for a replica on this host, instead of starting
/// an empty process. It fails if a replica shows that `epoch` is stale.
async fn should_wait_for_replica(
    host: &Host,
    match_id: MatchId,
    epoch: Epoch,
    may_wait_for_retirement: bool,
) -> anyhow::Result<bool> {
    let mailbox = host.get_mailbox(match_id);
    let (latest_epoch, has_new_candidate, former_member) = mailbox
        .visit_replicas(Some(match_id), move |slots| {
            let (mut latest_epoch, mut has_new_candidate, mut former_member) = (epoch, false, None);
            for replica in slots.map(|slot| &slot.replica) {
                latest_epoch = latest_epoch.max(replica.get_epoch());
                has_new_candidate |= replica.is_awaiting_claim(read_host_time(), epoch);
                if replica.get_role() != Role::Candidate && replica.get_epoch() < epoch {
                    former_member = Some(replica.get_id());
                }
            }
            (latest_epoch, has_new_candidate, former_member)
        })
        .await;
    ensure!(
        epoch == latest_epoch,
        "epoch {epoch} is stale: the match has reached epoch {latest_epoch}"
    );
    // After a pause or a partition, a transfer can arrive before a former member has read the record
    // that omits it.
    let Some(replica) = former_member.filter(|_| may_wait_for_retirement) else {
        return Ok(has_new_candidate);
    };
    mailbox.send_command(Command::Event(replica, ReplicaEvent::VerifyRecord)).await;
    Ok(true)
}

async fn acquire_spare(
    host: &Arc<Host>,
    descriptor: &MatchDescriptor,
    runtime: &RuntimeSource,
    epoch: Epoch,
    kind: TransferKind,
) -> anyhow::Result<SpareWriter> {
    let retirement_timeout = match kind {
        TransferKind::Seeding => SEEDING_RETIREMENT_TIMEOUT,
        TransferKind::Staging => STAGING_RETIREMENT_TIMEOUT,
    };
    let (match_id, started_at) = (descriptor.id, Instant::now());
    loop {
        let elapsed = started_at.elapsed();
        let should_wait = elapsed < COMPETING_SEEDING_TIMEOUT;
        if (host.spares.has_spare(match_id)
            || !should_wait_for_replica(host, match_id, epoch, elapsed < retirement_timeout)
                .await?)
            && let Some(spare) =
                SpareWriter::acquire_spare(host, descriptor, runtime, epoch, kind, should_wait)
                    .await?
        {
            return Ok(spare);
        }
        ensure!(elapsed < SPARE_WAIT_TIMEOUT, "another member is seeding the spare");
        tokio::time::sleep(SPARE_POLL_INTERVAL).await;
    }
}

async fn receive_transfer(
    host: &Arc<Host>,
    link: &mut Link,
    descriptor: &MatchDescriptor,
    spare: SpareWriter,
    kind: TransferKind,
    is_urgent: bool,
) -> anyhow::Result<()> {
    let _seeding = is_urgent.then(|| host.scheduler.begin_seeding());
    let receive_frame = async |link: &mut Link| {
        let mut frame = ChunkBuffer::default();
        link.receive_frame_into(&mut frame).await?;
        // Staging yields between chunks, so its frames may have arrived long before they are read.
        if kind == TransferKind::Seeding {
            host.membership.record_transfer_data(link.get_peer_agent());
        }
        let traffic = Traffic {
            received_packets: 1,
            received_bytes: frame.len() as u64,
            ..Traffic::default()
        };
        host.metrics.add_traffic(kind.get_traffic_class(), &traffic);
        anyhow::Ok(frame)
    };
    let mut replica_state = None;
    loop {
        spare.record_progress();
        let item = link.receive_message().await?;
        match item {
            Item::QueryInventory(offer) => {
                spare.retain_contents(offer.contents.clone());
                accept_contents(host, link, offer, is_urgent, || spare.record_progress()).await?;
                let artifact_lengths = read_artifact_lengths(&host.store, descriptor.id).await;
                link.send_message(&Reply::Ok(Inventory { artifact_lengths })).await?;
            }
            Item::Artifact { index, offset } => {
                let artifact = *ArtifactKind::ALL
                    .get(index)
                    .with_context(|| format!("unknown artifact {index}"))?;
                let bytes = receive_frame(link).await?;
                host.store
                    .write_bytes(
                        host.store.get_artifact_path(descriptor.id, artifact),
                        offset,
                        bytes.to_vec(),
                        DISK_TIMEOUT,
                    )
                    .await;
            }
            Item::QueryManifest => {
                let manifest = spare.start_call(PROCESS_TIMEOUT, SnapshotPort::begin_load).await?;
                link.send_message_with_frame(&Reply::Ok(()), &manifest).await?;
            }
            Item::Chunk => {
                load_chunk(&spare, receive_frame(link).await?).await?;
                host.scheduler.yield_after_chunk(kind, is_urgent).await;
            }
            Item::EndPass => {
                spare.start_call(PROCESS_TIMEOUT, SnapshotPort::finish_staging).await?;
                break spare.mark_staged();
            }
            Item::EndSnapshot => {
                let verification =
                    spare.start_call(LONG_PROCESS_TIMEOUT, SnapshotPort::finish_load);
                replica_state = Some((receive_frame(link).await?, verification.await?));
            }
            Item::StartReplica => {
                let (state, step) = replica_state.context("no snapshot was sent")?;
                let replica =
                    Replica::from_seed(read_host_time(), &host.create_replica_context(), &state)?;
                let seed_step = replica.get_executed_step();
                ensure!(
                    step == seed_step,
                    "the snapshot is of step {step}, and the seed of step {seed_step}"
                );
                ensure!(
                    replica.get_descriptor() == descriptor,
                    "the seed belongs to another match"
                );
                let command = Command::AddReplica {
                    replica: Box::new(replica),
                    hosted: Box::new(spare.take_process()?),
                    start_reply: None,
                };
                let mailbox = host.get_mailbox(descriptor.id);
                mailbox.send_command(command).await;
                // The reply makes the seeder send its log, and a shard that has not added the
                // replica yet would answer `Gone`.
                mailbox.visit_replicas(Some(descriptor.id), |_| ()).await;
                break;
            }
        }
    }
    Ok(link.send_message(&Reply::Ok(())).await?)
}

async fn load_chunk(spare: &SpareWriter, chunk: ChunkBuffer) -> anyhow::Result<()> {
    if spare.try_load_chunk(&chunk) {
        return Ok(());
    }
    spare.start_call(PROCESS_TIMEOUT, move |snapshots| snapshots.load_chunk(&chunk)).await
}
