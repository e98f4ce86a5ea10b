//! The part of a shard in transfers: the task that sends one, and the exchange of the process of a replica.

use std::sync::Arc;

use anyhow::{Context, ensure};
use rustix::event::epoll;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;
use understudy_core::replica::{ReplicaEvent, TransferProgress, TransferRequest};
use understudy_core::transfer::TransferId;
use understudy_protocol::ids::AgentId;

use super::Shard;
use super::slot::Slot;
use crate::clock::read_host_time;
use crate::mailbox::LoadedSnapshot;
use crate::return_path::ReturnPath;
use crate::spare_pool::HostedProcess;
use crate::transfer::{self, ContentRefusal, SnapshotOrder, Source};

pub(super) struct TransferTask {
    id: TransferId,
    order: Option<oneshot::Sender<SnapshotOrder>>,
    _task: AbortOnDropHandle<()>,
}

/// The hosts that have refused the content of a match that starts.
#[derive(Default)]
pub(super) struct ContentRefusals {
    /// At most `MAX_REFUSAL_COUNT`.
    agents: Vec<AgentId>,
    pub latest_reason: Option<String>,
}

impl ContentRefusals {
    const MAX_REFUSAL_COUNT: usize = 16;

    /// Returns whether the start is in vain. A host is asked again only if there is no other.
    fn record_refusal(&mut self, agent: AgentId, reason: String) -> bool {
        self.latest_reason = Some(reason);
        let is_final = self.agents.contains(&agent) || self.agents.len() == Self::MAX_REFUSAL_COUNT;
        self.agents.extend((!is_final).then_some(agent));
        is_final
    }
}

impl Slot {
    pub(super) fn start_transfer(&mut self, return_path: ReturnPath, request: TransferRequest) {
        // A replica without a process cancels its transfer.
        let Some(snapshots) = self.get_snapshot_port() else { return };
        let source = Arc::new(Source {
            host: return_path.host.clone(),
            descriptor: self.replica.get_descriptor().clone(),
            snapshots,
            large_entries: self
                .hosted
                .iter()
                .flat_map(|it| it.process.steps.list_large_entries())
                .collect(),
            memory_limit_bytes: self.replica.get_program().memory_limit_bytes,
        });
        let (order, order_receiver) = oneshot::channel();
        let (id, progress_path) = (request.transfer.id, return_path.clone());
        let (refusals, refusal_path) = (self.content_refusals.clone(), return_path.clone());
        let task = return_path.spawn_operation(async move {
            let report_progress = async move |progress| {
                progress_path.send_event(ReplicaEvent::Transfer(id, progress)).await
            };
            let result = transfer::send_transfer(&source, &request, order_receiver, report_progress).await;
            let progress = match result.map_err(anyhow::Error::downcast) {
                Ok(byte_count) => TransferProgress::Delivered { byte_count },
                Err(Ok(refusal)) => TransferProgress::Refused(refusal),
                Err(Err(error)) => {
                    let (name, target) = (&source.descriptor.name, request.target.name);
                    tracing::warn!(name, target, kind = ?request.transfer.kind, "transfer failed: {error:#}");
                    if error.is::<ContentRefusal>() {
                        let reason = format!("no other host accepted the backup; on {target}, {error:#}");
                        if refusals.lock().record_refusal(request.target.agent, reason.clone()) {
                            refusal_path.send_event(ReplicaEvent::StartRefused(reason)).await;
                        }
                    }
                    TransferProgress::Failed
                }
            };
            ReplicaEvent::Transfer(id, progress)
        });
        self.transfer =
            Some(TransferTask { id, order: Some(order), _task: AbortOnDropHandle::new(task) });
    }

    pub(super) fn order_snapshot(&mut self, id: TransferId, order: SnapshotOrder) {
        let transfer = self.transfer.as_mut().filter(|transfer| transfer.id == id);
        if let Some(sender) = transfer.and_then(|transfer| transfer.order.take()) {
            // A task that has ended has reported its failure.
            let _ = sender.send(order);
        }
    }
}

impl Shard {
    /// Takes the process out of the slot at `index`, if it has one.
    fn detach_process(&mut self, index: usize) -> Option<HostedProcess> {
        let slot = self.table.get_slot(index)?;
        // The next slot of the process would not end a deferral.
        slot.take_deferred_outputs(&mut self.output_buffer);
        self.table.set_urgency(index, false);
        let hosted = self.table.get_slot(index)?.hosted.take()?;
        // It fails only if the descriptor was never added.
        let _ = epoll::delete(&self.epoll, hosted.process.steps.get_event_descriptor());
        Some(hosted)
    }

    /// Ends the process that the replica at `index` has given up. If it has not failed, its pages stay in
    /// the pool for the snapshot that follows.
    pub(super) fn release_process(&mut self, index: usize) {
        let hosted = self.detach_process(index);
        if let Some((hosted, slot)) = hosted.zip(self.table.get_slot(index))
            && !slot.replica.has_process_failed()
        {
            let replica = &slot.replica;
            let (descriptor, epoch) = (replica.get_descriptor(), replica.get_epoch());
            self.host.spares.insert_process(descriptor, epoch, hosted, replica.is_running_step());
        }
    }

    pub(super) fn load_snapshot(&mut self, snapshot: LoadedSnapshot) -> anyhow::Result<()> {
        let LoadedSnapshot { replica, hosted, step, state } = snapshot;
        let (index, _) = self.table.schedule_replica(replica).context("the replica has retired")?;
        let slot = self.table.get_slot(index).context("the replica has retired")?;
        slot.take_deferred_outputs(&mut self.output_buffer);
        let is_reusable = slot.replica.has_process() && !slot.replica.is_running_step();
        slot.replica.load_snapshot(read_host_time(), state)?;
        // The pages of a process that the replica has kept shorten its next copy.
        match is_reusable {
            true => self.release_process(index),
            false => drop(self.detach_process(index)),
        }
        let slot = self.table.get_slot(index).context("the replica has retired")?;
        let state_step = slot.replica.get_executed_step();
        let message = format!("the pages are of step {step}, and the state of step {state_step}");
        if step != state_step {
            slot.replica
                .handle_event(read_host_time(), ReplicaEvent::ProcessFailed(message.clone()));
        }
        ensure!(step == state_step, message);
        slot.hosted = Some(hosted);
        self.watch_process(index);
        Ok(())
    }
}
