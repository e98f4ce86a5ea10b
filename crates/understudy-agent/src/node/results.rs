//! What the replicas on this host know of the output, the recording and the written files of their matches.

use std::fs::File;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::Semaphore;
use understudy_core::replica::Role;
use understudy_protocol::ids::{MatchId, ReplicaId};
use understudy_protocol::records::MatchRecord;
use understudy_supervisor::{PageBuffer, SnapshotPort};

use super::{COMMIT_POLL_INTERVAL, CommandError, Node};
use crate::clock::read_host_time;
use crate::disk::run_file_operation;
use crate::host::run_blocking;
use crate::load::Usage;
use crate::results::{LocalResults, export_copied_files, export_live_files};
use crate::shard::{SlotView, collect_from_replicas};

/// Longer than the repair of a match.
const EXPORT_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The size up to which a member exports its files itself, which takes about 1 ms for each MiB.
const PREFERRED_DIRECT_BYTES: u64 = 32 << 20;
/// The same size if its process cannot be copied. Its next step is then still far from a stall.
const MAX_DIRECT_BYTES: u64 = 128 << 20;

/// The bound on temporary copies of processes. Further exports wait.
static COPY_PERMITS: Semaphore = Semaphore::const_new(2);

/// The time without progress after which the copy of a process for an export fails.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);
const COPY_FAILURE: &str = "cannot copy the match process";

/// How much a primary or a backup has given to the store.
pub(crate) struct MemberStreams {
    pub id: MatchId,
    pub is_primary: bool,
    /// The committed length of each stream.
    pub lengths: [u64; 2],
}

impl Node {
    /// Returns the output, the recordings and the written files on this host.
    pub(crate) fn get_results(&self) -> &LocalResults {
        &self.host.results
    }

    pub(crate) async fn list_members(&self) -> Vec<MemberStreams> {
        let describe_member = |SlotView { replica, .. }: &SlotView<'_>| {
            (replica.get_role() != Role::Spare).then(|| MemberStreams {
                id: replica.get_descriptor().id,
                is_primary: replica.get_role() == Role::Primary,
                lengths: replica.get_prerequisites().artifact_lengths,
            })
        };
        let members = collect_from_replicas(&self.host.mailboxes, describe_member).await;
        members.into_iter().flatten().collect()
    }

    /// Returns whether this host has a primary or a backup of the match `id`.
    pub(crate) async fn has_member(&self, id: MatchId) -> bool {
        let search = self.host.get_mailbox(id).visit_replicas(Some(id), |slots| {
            slots.map(|slot| slot.replica.get_role()).any(|role| role != Role::Spare)
        });
        search.await
    }

    /// Returns the latest record that a replica of the match `id` on this host knows.
    pub(crate) async fn read_record(&self, id: MatchId) -> Option<MatchRecord> {
        let search = self.host.get_mailbox(id).visit_replicas(Some(id), |slots| {
            slots.filter_map(|slot| slot.replica.get_record().cloned()).max_by_key(|it| it.epoch)
        });
        search.await
    }

    /// Saves the files that a running match has written, and returns them once that state is committed.
    pub(crate) async fn export_files(&self, id: MatchId) -> Result<File, CommandError> {
        let mailbox = self.host.get_mailbox(id);
        let source = mailbox.visit_replicas(Some(id), |slots| {
            let slot = slots.max_by_key(|slot| slot.replica.get_executed_step())?;
            Some((slot.replica.get_id(), slot.get_snapshot_port()?))
        });
        let (replica, snapshots) = source.await.ok_or(CommandError::NotHosted)?;
        let result = self.export_replica(id, replica, snapshots).await;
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

    /// Exports in the way that delays the match least.
    async fn export_replica(
        &self,
        id: MatchId,
        replica: ReplicaId,
        snapshots: SnapshotPort,
    ) -> anyhow::Result<File> {
        let export_directly = |max_bytes| {
            export_live_files(self.host.results.store.open_copy(id), snapshots.clone(), max_bytes)
        };
        if let Some(file) = export_directly(PREFERRED_DIRECT_BYTES).await? {
            return Ok(file);
        }
        match self.export_from_copy(id, replica, snapshots.clone()).await {
            Ok(file) => Ok(file),
            Err(error) => export_directly(MAX_DIRECT_BYTES).await?.ok_or_else(|| {
                error.context(format!("they exceed the {MAX_DIRECT_BYTES} bytes that a match that plays exports itself"))
            }),
        }
    }

    /// Copies the process of `replica` to a temporary one, as for a new spare, and exports from there.
    /// The match waits only for the pages that it has changed last.
    async fn export_from_copy(
        &self,
        id: MatchId,
        replica: ReplicaId,
        source: SnapshotPort,
    ) -> anyhow::Result<File> {
        let (host, _permit) = (self.host.clone(), COPY_PERMITS.acquire().await);
        let describe_replica = async || {
            let description = self.host.get_mailbox(id).visit_replicas(Some(id), move |slots| {
                let replica = slots.map(|slot| slot.replica).find(|it| it.get_id() == replica)?;
                let request_bytes = replica.get_descriptor().memory_request_bytes;
                let limit_bytes = replica.get_program().memory_limit_bytes;
                Some((request_bytes, limit_bytes, replica.get_prerequisites().contents))
            });
            description.await.ok_or(CommandError::NotHosted)
        };
        let (request_bytes, limit_bytes, contents) = describe_replica().await?;
        let _reservation = (host.load.reserve_process(Usage::Spare, request_bytes))
            .context("the host has no memory left for a copy of the match")?;
        let runtime = host.launcher.get_runtimes().find_runtime(&source.get_runtime().get_hash());
        let runtime = runtime.context("the runtime of the match is missing")?;
        // Dropping it kills the process, which ends the operations below.
        let process = run_blocking(move || host.launcher.spawn_with_runtime(runtime)).await?;
        process.steps.set_memory_limit(limit_bytes);
        process.steps.grant_contents(&contents);
        let target = process.snapshots.clone();
        let mut snapshot = run_file_operation(COPY_TIMEOUT, move |progress| {
            let mut pass = source.begin_staging(&target.begin_load()?)?;
            while let Some(chunk) = pass.read_chunk()? {
                target.load_chunk(&chunk)?;
                progress.record_advance();
            }
            let mut buffer = PageBuffer::new(source, &target.begin_load()?, limit_bytes)?;
            buffer.copy_changed_pages(|| {
                progress.record_advance();
                true
            })?;
            buffer.copy_snapshot()
        })
        .await
        .context(COPY_FAILURE)?;
        process.steps.grant_contents(&describe_replica().await?.2);
        let target = process.snapshots.clone();
        let load = run_file_operation(COPY_TIMEOUT, move |progress| {
            while let Some(chunk) = snapshot.read_chunk() {
                target.load_chunk(&chunk)?;
                progress.record_advance();
            }
            target.finish_load()
        });
        load.await.context(COPY_FAILURE)?;
        export_copied_files(self.host.results.store.open_copy(id), process.snapshots.clone()).await
    }
}
