//! What the replicas on this host know of the output, the recording and the written files of their matches.

use std::fs::File;
use std::time::Duration;

use understudy_protocol::ids::{Epoch, MatchId, ReplicaId};
use understudy_protocol::records::MatchRecord;

use super::{COMMIT_POLL_INTERVAL, CommandError, Node};
use crate::clock::read_host_time;
use crate::match_store::MatchStore;
use crate::shard::{SlotView, collect_from_replicas};

/// Longer than the repair of a match.
const EXPORT_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// How much a replica has given to the store.
pub(crate) struct ReplicaArtifacts {
    pub id: MatchId,
    pub replica: ReplicaId,
    pub name: String,
    pub epoch: Epoch,
    /// The committed length of each artifact.
    pub lengths: [u64; 2],
}

impl Node {
    /// Returns the store with the output, the recording and the written files of each match.
    pub(crate) fn get_store(&self) -> &MatchStore {
        &self.host.store
    }

    pub(crate) async fn list_replica_artifacts(&self) -> Vec<ReplicaArtifacts> {
        collect_from_replicas(&self.host.mailboxes, |SlotView { replica, .. }: &SlotView<'_>| {
            ReplicaArtifacts {
                id: replica.get_descriptor().id,
                replica: replica.get_id(),
                name: replica.get_descriptor().name.clone(),
                epoch: replica.get_epoch(),
                lengths: replica.get_prerequisites().artifact_lengths,
            }
        })
        .await
    }

    /// Returns the committed length of each artifact, if this host has a member that `record` names.
    pub(crate) async fn read_artifact_lengths(&self, record: &MatchRecord) -> Option<[u64; 2]> {
        let (id, members) = (record.descriptor.id, [record.primary.replica, record.backup.replica]);
        let lengths = self.host.get_mailbox(id).visit_replicas(Some(id), move |slots| {
            let mut replicas = slots.map(|slot| slot.replica);
            let member = replicas.find(|replica| members.contains(&replica.get_id()))?;
            Some(member.get_prerequisites().artifact_lengths)
        });
        lengths.await
    }

    /// Saves the files that a running match has written, and returns them once that state is committed.
    pub(crate) async fn export_files(&self, id: MatchId) -> Result<File, CommandError> {
        let mailbox = self.host.get_mailbox(id);
        let source = mailbox.visit_replicas(Some(id), |slots| {
            let slot = slots.max_by_key(|slot| slot.replica.get_executed_step())?;
            Some((slot.replica.get_id(), slot.get_snapshot_port()?))
        });
        let (replica, snapshots) = source.await.ok_or(CommandError::NotHosted)?;
        let result = self.host.store.export_live_files(id, snapshots).await;
        let export = result.map_err(|error| CommandError::ExportFailed(format!("{error:#}")))?;
        let mut exported_step = None;
        let deadline = read_host_time() + EXPORT_COMMIT_TIMEOUT;
        while read_host_time() < deadline {
            let steps = mailbox.visit_replicas(Some(id), move |slots| {
                let replica =
                    slots.map(|slot| slot.replica).find(|other| other.get_id() == replica)?;
                Some((replica.get_submitted_step(), replica.get_committed_step()))
            });
            let (submitted_step, committed_step) = steps.await.ok_or(CommandError::NotHosted)?;
            if committed_step >= *exported_step.get_or_insert(submitted_step) {
                return Ok(export);
            }
            tokio::time::sleep(COMMIT_POLL_INTERVAL).await;
        }
        Err(CommandError::ExportFailed("the match has no backup that could confirm them".into()))
    }
}
