//! Carries out the actions of a replica, as tasks that report back through the mailbox.

use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;
use understudy_arbiter::CreationCondition;
use understudy_core::replica::{Action, ReplicaEvent, TransferProgress, TransferRequest};
use understudy_protocol::ids::{Epoch, MatchId, ReplicaId};
use understudy_protocol::records::{ReconfigurationCause, ReconfigurationReport};

use super::arbitration::KnownRecord;
use super::mailbox::Command;
use super::slot::{Slot, TransferTask};
use crate::host::Host;
use crate::match_files::MatchFiles;
use crate::metrics::DriftKind;
use crate::status_publisher::StatusPublisher;
use crate::transfer::{self, SnapshotOrder, Source};

/// The way back to one replica.
#[derive(Clone)]
struct ReturnPath {
    host: Arc<Host>,
    match_id: MatchId,
    replica: ReplicaId,
}

impl ReturnPath {
    async fn send_event(&self, event: ReplicaEvent) {
        self.host
            .get_mailbox(self.match_id)
            .send_command(Command::Event(self.replica, event))
            .await;
    }

    /// Runs `operation` as a task, and gives its result to the replica.
    fn spawn_operation(
        self,
        operation: impl Future<Output = ReplicaEvent> + Send + 'static,
    ) -> JoinHandle<()> {
        self.host.runtime.clone().spawn(async move { self.send_event(operation.await).await })
    }
}

impl Slot {
    pub(super) fn perform_action(&mut self, host: &Arc<Host>, action: Action) {
        let descriptor = self.replica.get_descriptor();
        let (match_id, name, epoch) =
            (descriptor.id, descriptor.name.clone(), self.replica.get_epoch());
        let host = host.clone();
        let return_path =
            ReturnPath { host: host.clone(), match_id, replica: self.replica.get_id() };
        match action {
            Action::ReadRecord => {
                let known = KnownRecord::from(&*self.replica);
                return_path.spawn_operation(async move { host.read_match_record(&known).await });
            }
            Action::RestoreRecord { shard_revision, record } => {
                let known = KnownRecord::from(&*self.replica);
                return_path.spawn_operation(async move {
                    host.restore_match_record(&known, shard_revision, &record).await
                });
            }
            Action::ProbeWrite { max_age } => {
                let (shard_index, revision) =
                    (descriptor.arbiter_shard, self.replica.get_known_revision());
                return_path.spawn_operation(async move {
                    host.probe_write(shard_index, revision, max_age).await
                });
            }
            Action::SwapRecord { expected, record } => {
                let start_reply = self.start_reply.as_mut().filter(|_| epoch == Epoch(0));
                let condition = start_reply.map(|reply| CreationCondition {
                    generation: reply.name_generation,
                    shard_revision: *reply.shard_revision.get_or_insert_with(|| {
                        host.arbiter.get_shard_revision(descriptor.arbiter_shard)
                    }),
                });
                let known = KnownRecord::from(&*self.replica);
                return_path.host.clone().claims.send_claim(async move {
                    let event = match condition {
                        Some(condition) => {
                            host.create_match_record(&known, condition, &record).await
                        }
                        None => host.swap_match_record(&known, expected, &record).await,
                    };
                    return_path.send_event(event).await
                });
            }
            Action::ResolveFile { program, request } => {
                let files = self.files.get_or_insert_with(|| MatchFiles::new(&self.replica).into());
                let files = files.clone();
                return_path.spawn_operation(async move {
                    files.resolve_request(host, program, request, epoch).await
                });
            }
            Action::FetchContent { source, content } => {
                let hash = content.hash;
                return_path.spawn_operation(async move {
                    let result = transfer::fetch_content(&host, &source, content).await;
                    if let Err(error) = &result {
                        tracing::warn!(
                            name,
                            source = source.name,
                            "cannot fetch content: {error:#}"
                        );
                    }
                    ReplicaEvent::ContentFetched {
                        hash,
                        source: source.agent,
                        is_present: result.is_ok(),
                    }
                });
            }
            Action::StartTransfer(request) => {
                self.transfer = self.start_transfer(return_path, *request)
            }
            Action::SendSnapshot { replica, step, state, prerequisites } => {
                let transfer =
                    self.transfer.as_mut().filter(|transfer| transfer.replica == replica);
                if let Some(order) = transfer.and_then(|transfer| transfer.order.take()) {
                    // A task that has ended has reported its failure.
                    let _ = order.send(SnapshotOrder { step, state, prerequisites });
                }
            }
            Action::CancelTransfer => self.transfer = None,
            Action::DropPages(target) => {
                // Pages whose host is not told expire.
                return_path.host.runtime.spawn(async move {
                    transfer::drop_pages(&host, &target, match_id, epoch).await
                });
            }
            Action::ExportFiles => {
                let Some(snapshots) = self.get_snapshot_port() else { return };
                let (copy, lengths) =
                    (host.results.open_copy(match_id, &name), self.replica.get_exported_lengths());
                let export =
                    host.results.export_files(copy, return_path.replica, lengths, snapshots);
                self.export = Some(AbortOnDropHandle::new(host.runtime.spawn(export)));
            }
            Action::ReportReconfiguration(report) => {
                tracing::info!(name, ?report, "output resumed");
                host.metrics.record_reconfiguration(&report);
                if report.cause == ReconfigurationCause::Drift && report.drift_step.is_some() {
                    tracing::error!(
                        name,
                        first_differing_step = report.drift_step,
                        "the outputs of the members differed"
                    );
                    host.metrics.record_drift(DriftKind::Output);
                }
                self.publish_status(&host, Some(report));
            }
            Action::SendPlayerReport(agent, report) => {
                host.membership.send_player_report(agent, report)
            }
            Action::PublishStatus => self.publish_status(&host, None),
        }
    }

    fn start_transfer(
        &self,
        return_path: ReturnPath,
        request: TransferRequest,
    ) -> Option<TransferTask> {
        let source = Arc::new(Source {
            host: return_path.host.clone(),
            descriptor: self.replica.get_descriptor().clone(),
            epoch: self.replica.get_epoch(),
            snapshots: self.get_snapshot_port()?,
            memory_limit_bytes: self.replica.get_program().memory_limit_bytes,
        });
        let (order, order_receiver) = oneshot::channel();
        let (replica, progress_path) = (request.replica, return_path.clone());
        let task = return_path.spawn_operation(async move {
            let report_progress = async move |progress| {
                progress_path.send_event(ReplicaEvent::Transfer(replica, progress)).await
            };
            let result = transfer::send_transfer(&source, &request, order_receiver, report_progress).await;
            let progress = match result.map_err(anyhow::Error::downcast) {
                Ok(byte_count) => TransferProgress::Delivered { byte_count },
                Err(Ok(refusal)) => TransferProgress::Refused(refusal),
                Err(Err(error)) => {
                    let (name, target) = (&source.descriptor.name, request.target.name);
                    tracing::warn!(name, target, kind = ?request.kind, "transfer failed: {error:#}");
                    TransferProgress::Failed
                }
            };
            ReplicaEvent::Transfer(replica, progress)
        });
        Some(TransferTask { replica, order: Some(order), _task: AbortOnDropHandle::new(task) })
    }

    fn publish_status(&mut self, host: &Arc<Host>, report: Option<ReconfigurationReport>) {
        let status = self.replica.get_status();
        let publisher = self.status_publisher.get_or_insert_with(|| {
            StatusPublisher::start_publisher(
                host,
                self.replica.get_descriptor().name.clone(),
                status.clone(),
            )
        });
        if status.memory_drift_step.is_some()
            && status.memory_drift_step != publisher.get_status().memory_drift_step
        {
            host.metrics.record_drift(DriftKind::Memory);
        }
        publisher.update_status(status, report);
    }
}
