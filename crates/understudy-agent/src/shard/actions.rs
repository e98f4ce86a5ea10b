//! Carries out the actions of a replica, as tasks that report back through the mailbox.

use std::sync::Arc;

use tokio_util::task::AbortOnDropHandle;
use understudy_arbiter::CreationCondition;
use understudy_core::replica::{Action, ReplicaEvent};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{ReconfigurationCause, ReconfigurationReport};

use super::arbitration::KnownRecord;
use super::slot::Slot;
use crate::host::Host;
use crate::match_files::MatchFiles;
use crate::metrics::DriftKind;
use crate::return_path::ReturnPath;
use crate::sdk_mirror::SdkMirror;
use crate::status_publisher::StatusPublisher;
use crate::transfer::{self, SnapshotOrder};

impl Slot {
    pub(super) fn perform_action(&mut self, host: &Arc<Host>, action: Action) {
        let descriptor = self.replica.get_descriptor();
        let (match_id, name, epoch) =
            (descriptor.id, descriptor.name.clone(), self.replica.get_epoch());
        let host = host.clone();
        let return_path = ReturnPath::new(&host, &self.replica);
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
            Action::SwapRecord { expected, record, is_urgent } => {
                let start_reply = self.start_reply.as_mut().filter(|_| expected == Revision(0));
                let condition = start_reply.map(|reply| CreationCondition {
                    generation: reply.name_generation,
                    shard_revision: *reply.shard_revision.get_or_insert_with(|| {
                        host.arbiter.get_shard_revision(descriptor.arbiter_shard)
                    }),
                });
                let known = KnownRecord::from(&*self.replica);
                let claim_host = host.clone();
                let final_report =
                    record.end.as_ref().and(self.replica.get_committed_sdk_report()).cloned();
                let claim = async move {
                    match condition {
                        Some(condition) => {
                            claim_host.create_match_record(&known, condition, &record).await
                        }
                        None => {
                            claim_host
                                .swap_match_record(
                                    &known,
                                    expected,
                                    &record,
                                    final_report,
                                    is_urgent,
                                )
                                .await
                        }
                    }
                };
                match is_urgent {
                    true => host
                        .claims
                        .send_claim(async move { return_path.send_event(claim.await).await }),
                    false => drop(return_path.spawn_operation(claim)),
                }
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
            Action::StartTransfer(request) => self.start_transfer(return_path, *request),
            Action::SendSnapshot { id, step, state, prerequisites } => {
                self.order_snapshot(id, SnapshotOrder { step, state, prerequisites })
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
                tracing::info!(name, ?report, "the match was reconfigured");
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
            Action::ReportTakeover(cause) => {
                tracing::info!(name, %epoch, trigger = <&str>::from(cause), "took over");
                host.metrics.record_takeover(cause);
            }
            Action::ReportSlowness => host.membership.record_slow_primary(),
            Action::ReportUndecidedVote => {
                tracing::error!(name, "a drift vote had no majority; the state may be damaged");
                host.metrics.record_undecided_vote();
            }
            Action::SendPlayerReport(agent, report) => {
                host.membership.send_player_report(agent, report)
            }
            Action::PublishStatus => {
                // A new task reads the lifecycle, which the arbiter may have lost with the status.
                self.sdk_mirror = SdkMirror::default();
                self.publish_status(&host, None)
            }
        }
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
