//! Completes the copies on this host from those of other hosts, while a match runs and after its end.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tokio::sync::Semaphore;
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::ErrorCode;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::MatchRecord;

use super::archives::store_archive;
use super::chunks::{ChunkRequest, read_remote_chunk};
use super::sources::{Sources, is_holder, list_holders};
use crate::api::ApiState;
use crate::api::error::{ApiResult, RequestError};
use crate::api::records::MatchView;
use crate::disk::FILE_TIMEOUT;
use crate::match_history::MAX_HISTORY_LENGTH;
use crate::match_store::StoredFiles;
use crate::node::ReplicaArtifacts;

pub(super) const REPAIR_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between two attempts doubles up to this.
pub(super) const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// The same bound if the match has ended and the local disk fails.
const MAX_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(300);
/// The number of running matches, and of ended ones, whose copies are repaired at once.
const REPAIR_CONCURRENCY: usize = 4;

static ENDED_MATCH_PERMITS: Semaphore = Semaphore::const_new(REPAIR_CONCURRENCY);

/// Fetches the bytes that the copy on this host lacks. It skips what no host has.
async fn fill_gaps(
    state: &ApiState,
    view: &MatchView,
    mut sources: Sources,
    kind: ArtifactKind,
) -> ApiResult<()> {
    let (store, record) = (state.node.get_store(), view.get_record());
    let path = store.get_artifact_path(record.descriptor.id, kind);
    let segments = store.list_segments(path.clone()).await?;
    let (mut offset, mut end) = (segments.find_missing_offset(0), u64::MAX);
    while offset < end {
        let request = ChunkRequest { kind, offset, should_wait: false };
        let next_offset = match sources.search_bytes(request).await {
            Ok(chunk) if chunk.bytes.is_empty() => break,
            Ok(chunk) => {
                // The replica on this host writes what a running match produces from now on.
                if record.end.is_none() {
                    end = end.min(chunk.length);
                }
                let next_offset = offset + chunk.bytes.len() as u64;
                store.write_checked(path.clone(), offset, chunk.bytes.into()).await?;
                next_offset
            }
            Err((_, Some(gap_end))) => gap_end,
            Err((error, None)) => return Err(error),
        };
        offset = segments.find_missing_offset(next_offset);
    }
    Ok(())
}

/// Fetches what the host `source_name` has below `lengths` and this host lacks. Unlike a search, it does
/// not depend on the status of the match, which names only the latest former members.
pub(super) async fn fetch_host_copy(
    state: &ApiState,
    view: &MatchView,
    source_name: &str,
    lengths: [u64; 2],
) -> ApiResult<()> {
    let (store, source) =
        (state.node.get_store(), state.read_host(source_name).await?.record.value);
    store.wait_for_writes(FILE_TIMEOUT).await?;
    for (kind, length) in ArtifactKind::ALL.into_iter().zip(lengths) {
        let path = store.get_artifact_path(view.get_record().descriptor.id, kind);
        let segments = store.list_segments(path.clone()).await?;
        let mut offset = segments.find_missing_offset(0);
        while offset < length {
            let request = ChunkRequest { kind, offset, should_wait: false };
            let chunk = read_remote_chunk(state, view, &source, request).await?;
            let next_offset = chunk.stored_offset.max(offset + chunk.bytes.len() as u64);
            if !chunk.bytes.is_empty() {
                store.write_checked(path.clone(), offset, chunk.bytes.into()).await?;
            } else if next_offset == offset {
                break;
            }
            offset = segments.find_missing_offset(next_offset);
        }
    }
    Ok(())
}

pub(super) async fn has_files(
    state: &ApiState,
    record: &MatchRecord,
    is_holder: bool,
) -> ApiResult<bool> {
    let files = state.node.get_store().find_files(record, is_holder).await?;
    Ok(matches!(files, StoredFiles::Archive(_) | StoredFiles::Directory(_)))
}

async fn fetch_files(state: &ApiState, view: &MatchView, sources: Sources) -> ApiResult<()> {
    let (store, record) = (state.node.get_store(), view.get_record());
    if has_files(state, record, is_holder(view, &state.host_name)).await? {
        return Ok(());
    }
    match sources.retain_hosts(|name| *name != state.host_name).open_archive().await {
        // Files that only a process holds are no copy on which another host could rely.
        Err(error)
            if error.has_code(ErrorCode::NotFound)
                && !store.unsaved_files.contains_match(record.descriptor.id) =>
        {
            Ok(())
        }
        archive => Ok(store_archive(store, record.descriptor.id, archive?).await?),
    }
}

/// Fetches and syncs all results of the ended match of `view` that this host lacks and another one has.
/// If `required_host` is present, it succeeds without the parts that only other, unavailable hosts may have.
pub(super) async fn fetch_results(
    state: &Arc<ApiState>,
    view: &MatchView,
    required_host: Option<&String>,
) -> ApiResult<()> {
    let (store, descriptor) = (state.node.get_store(), &view.get_record().descriptor);
    let _guard = state.export_locks.lock_match(descriptor.id).await;
    store.wait_for_writes(FILE_TIMEOUT).await?;
    let list_sources =
        || Sources::new(state.clone(), view.clone()).require_host(required_host.cloned());
    // A part that is unavailable does not keep the others from being copied.
    let mut result = fill_gaps(state, view, list_sources(), ArtifactKind::Console).await;
    if descriptor.is_recorded {
        result = result.and(fill_gaps(state, view, list_sources(), ArtifactKind::Recording).await);
    }
    result = result.and(fetch_files(state, view, list_sources()).await);
    store.sync_results(descriptor.id).await?;
    result
}

/// Returns whether the disk of this member has all results of the end in `record`. It asks no other host.
async fn has_all_results(state: &ApiState, record: &MatchRecord) -> ApiResult<bool> {
    let store = state.node.get_store();
    let Some(lengths) = record.end.as_ref().and_then(|end| end.artifact_lengths) else {
        return Ok(false);
    };
    store.wait_for_writes(FILE_TIMEOUT).await?;
    for (kind, length) in ArtifactKind::ALL.into_iter().zip(lengths) {
        let path = store.get_artifact_path(record.descriptor.id, kind);
        if store.list_segments(path).await?.find_missing_offset(0) < length {
            return Ok(false);
        }
    }
    has_files(state, record, true).await
}

/// Repeats [`fetch_results`] until it succeeds, or this host is not expected to have the results. For a
/// match that still names an earlier run of this agent as a member, it waits for the end.
pub(super) async fn repair_ended_match(state: &Arc<ApiState>, id: MatchId, name: &str) {
    let attempt_repair = async || {
        let _permit = ENDED_MATCH_PERMITS.acquire().await;
        let view = match state.read_match(name, Some(&id.to_string())).await {
            Err(error) if error.has_code(ErrorCode::NotFound) => return Ok(()),
            result => result?,
        };
        let record = view.get_record();
        // A member of this run reports the end itself.
        let is_member = record.end.is_none()
            && view.require_running().is_ok()
            && is_holder(&view, &state.host_name);
        let is_listed = list_holders(record).any(|holder| *holder == state.host_name);
        // No search finds the copy of a host that has left the history while it was down.
        if !is_listed && record.epoch.0 > MAX_HISTORY_LENGTH as u64 {
            let hosts = match record.end {
                None => view.hosts.clone(),
                Some(_) => state.read_all_hosts().await?,
            };
            let result = state.hand_over_match(record, &hosts, 1).await;
            return result.map_err(|error| RequestError::new(ErrorCode::HostUnavailable, error));
        }
        if is_member || !is_listed {
            return Ok(());
        }
        if record.end.is_none() {
            return Err(RequestError::new(
                ErrorCode::Conflict,
                format!("match {name} is not over"),
            ));
        }
        fetch_results(state, &view, None).await?;
        ApiResult::Ok(state.node.get_store().mark_complete(id).await?)
    };
    let mut interval = REPAIR_INTERVAL;
    while let Err(error) = attempt_repair().await {
        tracing::debug!(name, error = %error.0, "cannot complete the results");
        tokio::time::sleep(interval).await;
        interval = (2 * interval).min(MAX_DISK_RETRY_INTERVAL);
        // Each attempt would fill a disk again that has no room for the files.
        if !error.has_code(ErrorCode::Internal) {
            interval = interval.min(MAX_RETRY_INTERVAL);
        }
    }
}

/// Syncs and completes the copy of a member whose match has ended.
async fn complete_results(state: Arc<ApiState>, record: MatchRecord) {
    let (store, descriptor) = (state.node.get_store(), &record.descriptor);
    let result = match has_all_results(&state, &record).await {
        Ok(true) => store.mark_complete(descriptor.id).await.map(|()| true),
        // The repair may have to wait for the arbiter.
        _ => store.sync_results(descriptor.id).await.map(|()| false),
    };
    if let Err(error) = &result {
        tracing::error!(name = descriptor.name, "cannot sync the results: {error:#}");
    }
    let repair = async {
        if !result.unwrap_or(false) {
            repair_ended_match(&state, descriptor.id, &descriptor.name).await;
        }
    };
    tokio::join!(
        repair,
        state.duplicate_aborted_results(&record),
        state.duplicate_unsaved_results(&record)
    );
}

/// Resumes the repairs that an earlier run of the agent has left unfinished.
async fn resume_repairs(state: Arc<ApiState>) -> anyhow::Result<()> {
    let store = state.node.get_store();
    for id in store.list_incomplete_matches().await? {
        if let Some(name) = store.read_name(id).await {
            let state = state.clone();
            tokio::spawn(async move { repair_ended_match(&state, id, &name).await });
        }
    }
    Ok(())
}

/// Returns whether the copy is complete afterwards.
async fn repair_artifact(
    state: &Arc<ApiState>,
    replica: &ReplicaArtifacts,
    kind: ArtifactKind,
) -> ApiResult<bool> {
    let store = state.node.get_store();
    store.wait_for_writes(FILE_TIMEOUT).await?;
    let path = store.get_artifact_path(replica.id, kind);
    let is_complete = async || {
        let segments = store.list_segments(path.clone()).await?;
        ApiResult::Ok(segments.find_missing_offset(0) >= replica.lengths[kind as usize])
    };
    if is_complete().await? {
        return Ok(true);
    }
    let view = state.read_match(&replica.name, Some(&replica.id.to_string())).await?;
    fill_gaps(state, &view, Sources::new(state.clone(), view.clone()), kind).await?;
    is_complete().await
}

/// The copies with a gap that no available host could fill. A former member may return with the bytes.
/// Each has the time of its next repair, and the interval before that.
#[derive(Default)]
struct RetrySchedule(HashMap<PathBuf, (Instant, Duration)>);

impl RetrySchedule {
    fn list_due_paths(&self) -> impl Iterator<Item = PathBuf> {
        let now = Instant::now();
        self.0.iter().filter(move |(_, (due_at, _))| *due_at <= now).map(|(path, _)| path.clone())
    }

    fn record_result(&mut self, path: PathBuf, is_complete: bool) {
        let interval = self.0.remove(&path).map_or(REPAIR_INTERVAL, |(_, interval)| interval * 2);
        if !is_complete {
            let interval = interval.min(MAX_RETRY_INTERVAL);
            self.0.insert(path, (Instant::now() + interval, interval));
        }
    }
}

/// Fills the gaps in the copies of the replicas on this host. It checks a copy after a write has
/// failed, once for each replica and epoch, since a transfer may have omitted bytes, and until it is complete.
async fn repair_running_matches(state: Arc<ApiState>) {
    let store = state.node.get_store();
    let (mut checked_epochs, mut retries) = (HashSet::new(), RetrySchedule::default());
    loop {
        let _ = tokio::time::timeout(REPAIR_INTERVAL, store.wait_for_repair_request()).await;
        if store.is_stalled() && store.wait_for_writes(FILE_TIMEOUT).await.is_err() {
            continue;
        }
        let mut paths = store.take_paths_with_gaps();
        let replicas = state.node.list_replica_artifacts().await;
        if !retries.0.is_empty() {
            let directories: HashSet<_> =
                replicas.iter().map(|replica| store.get_directory(replica.id)).collect();
            retries.0.retain(|path, _| path.parent().is_some_and(|it| directories.contains(it)));
            paths.extend(retries.list_due_paths());
        }
        let mut repairs = Vec::new();
        for replica in &replicas {
            let is_checked = checked_epochs.contains(&(replica.replica, replica.epoch));
            if !is_checked {
                store.store_name(replica.id, &replica.name).await;
            }
            for kind in ArtifactKind::ALL.into_iter().filter(|_| !is_checked || !paths.is_empty()) {
                let (path, state) = (store.get_artifact_path(replica.id, kind), &state);
                if !is_checked || paths.contains(&path) {
                    repairs
                        .push(async move { (path, repair_artifact(state, replica, kind).await) });
                }
            }
        }
        let results = stream::iter(repairs).buffer_unordered(REPAIR_CONCURRENCY);
        for (path, result) in results.collect::<Vec<_>>().await {
            match result {
                Ok(is_complete) => retries.record_result(path, is_complete),
                Err(error) => {
                    tracing::debug!(path = %path.display(), error = %error.0, "cannot fill a gap");
                    store.report_gap(path);
                }
            }
        }
        checked_epochs = replicas.iter().map(|replica| (replica.replica, replica.epoch)).collect();
    }
}

/// Keeps the copies on this host complete. It never returns. Its tasks are bounded by the stored matches.
pub async fn run_repairs(state: Arc<ApiState>) {
    tokio::spawn(repair_running_matches(state.clone()));
    if let Err(error) = resume_repairs(state.clone()).await {
        tracing::warn!("cannot list the stored results: {error:#}");
    }
    loop {
        for record in state.node.get_store().take_ended_records().await {
            tokio::spawn(complete_results(state.clone(), record));
        }
    }
}
