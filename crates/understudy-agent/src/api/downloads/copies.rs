//! Keeps two whole copies of the results of a match: fills gaps, and replaces a draining host.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{Method, StatusCode};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use understudy_arbiter::ListOptions;
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::ErrorCode;
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::ApiRequest;
use understudy_protocol::records::{HostRecord, MatchRecord};
use utoipa::IntoParams;

use super::archives::{has_directory, unpack_archive};
use super::chunks::{ChunkRequest, wait_for_completion};
use super::sources::{Sources, list_holders};
use crate::api::error::{ApiResult, RequestError};
use crate::api::extract::{PathName, UrlQuery};
use crate::api::forward::LONG_PROBE_TIMEOUT;
use crate::api::host_table::{AgentCondition, HostTable};
use crate::api::match_scan::MatchScan;
use crate::api::records::MatchView;
use crate::api::{ApiState, SharedState};
use crate::disk::FILE_TIMEOUT;
use crate::node::ReplicaArtifacts;

const REPAIR_INTERVAL: Duration = Duration::from_secs(1);
/// The number of other hosts that have the results of a match after a drain.
const COPY_COUNT: usize = 2;
/// The number of hosts that are asked to take one match's results before the drain fails.
const MAX_TARGET_COUNT: usize = 5;
/// The number of matches whose results leave a draining host at once.
const COPY_CONCURRENCY: usize = 4;

#[derive(Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(in crate::api) struct CopyQuery {
    /// If present, the request fails unless the match has this identifier.
    id: Option<String>,
    /// If present, the request succeeds without the parts that only other, unavailable hosts may have.
    from_host: Option<String>,
}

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

async fn repair_copy(
    state: &Arc<ApiState>,
    replica: &ReplicaArtifacts,
    kind: ArtifactKind,
) -> ApiResult<()> {
    let store = state.node.get_store();
    store.wait_for_writes(FILE_TIMEOUT).await?;
    let path = store.get_artifact_path(replica.id, kind);
    if store.list_segments(path).await?.find_missing_offset(0) >= replica.lengths[kind as usize] {
        return Ok(());
    }
    let view = state.read_match(&replica.name, Some(&replica.id.to_string())).await?;
    fill_gaps(state, &view, Sources::new(state.clone(), view.clone()), kind).await
}

/// Fills the gaps in the copies of the replicas on this host. It checks a copy after a write has
/// failed, and once in each epoch, since a transfer may have omitted bytes. It never returns.
pub async fn run_repairs(state: Arc<ApiState>) {
    let store = state.node.get_store();
    let mut checked_epochs = HashSet::new();
    loop {
        tokio::time::sleep(REPAIR_INTERVAL).await;
        if store.is_stalled() && store.wait_for_writes(FILE_TIMEOUT).await.is_err() {
            continue;
        }
        let paths = store.take_paths_with_gaps();
        let replicas = state.node.list_replica_artifacts().await;
        for replica in &replicas {
            let is_checked = checked_epochs.contains(&(replica.id, replica.epoch));
            for kind in ArtifactKind::ALL.into_iter().filter(|_| !is_checked || !paths.is_empty()) {
                let path = store.get_artifact_path(replica.id, kind);
                if (!is_checked || paths.contains(&path))
                    && let Err(error) = repair_copy(&state, replica, kind).await
                {
                    tracing::debug!(path = %path.display(), error = %error.0, "cannot fill a gap");
                    store.report_gap(path);
                }
            }
        }
        checked_epochs = replicas.iter().map(|replica| (replica.id, replica.epoch)).collect();
    }
}

/// Copy the results of an ended match to the host of this agent.
///
/// A draining host sends this request to the hosts that replace it.
#[utoipa::path(
    post, path = "/v1/matches/{name}/copy", params(("name" = String, Path), CopyQuery),
    responses((status = NO_CONTENT, description = "The host has all that any host has")),
)]
pub(in crate::api) async fn copy_results(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<CopyQuery>,
) -> ApiResult<StatusCode> {
    let mut view = state.read_match(&name, query.id.as_deref()).await?;
    let (store, descriptor) = (state.node.get_store(), view.get_record().descriptor.clone());
    if view.get_record().end.is_none() {
        return Err(RequestError::new(ErrorCode::Conflict, format!("match {name} is not over")));
    }
    wait_for_completion(&state, &view).await;
    let _guard = state.export_locks.lock_match(descriptor.id).await;
    let list_sources =
        || Sources::new(state.clone(), view.clone()).require_host(query.from_host.clone());
    fill_gaps(&state, &view, list_sources(), ArtifactKind::Console).await?;
    if descriptor.is_recorded {
        fill_gaps(&state, &view, list_sources(), ArtifactKind::Recording).await?;
    }
    store.wait_for_export(descriptor.id).await?;
    let files_path = store.get_files_path(descriptor.id);
    if !has_directory(files_path.clone()).await? {
        match list_sources().open_archive().await {
            Ok(archive) => unpack_archive(archive, files_path).await?,
            Err(error) if error.has_code(ErrorCode::NotFound) => {}
            Err(error) => return Err(error),
        }
    }
    while !list_holders(view.get_record()).any(|holder| *holder == state.host_name) {
        let marker_path = store.get_end_marker_path(descriptor.id);
        store.write_checked(marker_path, 0, name.clone().into_bytes()).await?;
        let mut record = view.get_record().clone();
        record.end.iter_mut().for_each(|end| end.copy_hosts.push(state.host_name.clone()));
        state.arbiter.compare_and_swap(&name, view.stored.record.revision, &record).await?;
        view = state.reread_match(&view).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Returns the hosts to ask, in order: holders, then open hosts in racks without one.
fn choose_targets<'a>(
    record: &MatchRecord,
    hosts: &'a HostTable,
    own_name: &str,
) -> Vec<&'a HostRecord> {
    let mut targets: Vec<_> = (hosts.0.values())
        .filter(|host| host.condition == AgentCondition::Live)
        .map(|host| &host.record.value)
        .filter(|host| host.identity.name != own_name && !host.is_draining)
        .collect();
    let is_holder = |host: &HostRecord| list_holders(record).any(|it| *it == host.identity.name);
    let holder_racks: Vec<_> =
        targets.iter().filter(|host| is_holder(host)).map(|host| &host.identity.rack).collect();
    fastrand::shuffle(&mut targets);
    targets.sort_by_key(|host| {
        (
            !is_holder(host),
            host.fault.is_some(),
            host.is_cordoned,
            holder_racks.contains(&&host.identity.rack),
        )
    });
    targets.truncate(MAX_TARGET_COUNT);
    targets
}

impl ApiState {
    /// Copies the results of the ended matches on this host to other hosts. It fails if those of some
    /// match have reached none.
    pub async fn hand_over_results(self: &Arc<Self>) -> Result<(), String> {
        let hand_over = async {
            let mut errors = Vec::new();
            let mut scan = MatchScan::start_scan(self.clone(), ListOptions::default()).await?;
            while let Some(batch) = scan.read_batch().await? {
                let hand_overs: Vec<_> = (batch.matches.iter().map(|stored| &stored.record.value))
                    .filter(|record| record.end.is_some())
                    .filter(|record| list_holders(record).any(|holder| *holder == self.host_name))
                    .map(|record| self.hand_over_match(record, &batch.hosts))
                    .collect();
                let results: Vec<_> =
                    stream::iter(hand_overs).buffer_unordered(COPY_CONCURRENCY).collect().await;
                errors.extend(results.into_iter().filter_map(Result::err));
            }
            ApiResult::Ok(errors)
        };
        let errors = hand_over.await.map_err(|error| {
            format!("cannot find the ended matches of host {}: {}", self.host_name, error.0)
        })?;
        errors.first().map_or(Ok(()), |first| {
            Err(format!(
                "host {} has no replica left, but the results of {} ended matches could not be \
                 copied from it; {first}",
                self.host_name,
                errors.len()
            ))
        })
    }

    async fn hand_over_match(&self, record: &MatchRecord, hosts: &HostTable) -> Result<(), String> {
        let name = &record.descriptor.name;
        let path = format_match_path(name, "/copy").map_err(|error| error.to_string())?;
        let query = CopyQuery {
            id: Some(record.descriptor.id.to_string()),
            from_host: Some(self.host_name.clone()),
        };
        let request = ApiRequest::new(Method::POST, path).set_query(&query);
        let (mut copy_count, mut reason) = (0, "no other host is up".to_owned());
        for target in choose_targets(record, hosts, &self.host_name) {
            match self.forward_request(target, request.clone(), LONG_PROBE_TIMEOUT).await {
                Ok(_) => copy_count += 1,
                Err(error) => reason = format!("host {}: {}", target.identity.name, error.0),
            }
            if copy_count == COPY_COUNT {
                break;
            }
        }
        let is_removed = async || {
            let result = self.read_match(name, query.id.as_deref()).await;
            result.is_err_and(|error| error.has_code(ErrorCode::NotFound))
        };
        if copy_count > 0 || is_removed().await {
            Ok(())
        } else {
            Err(format!("match {name}: {reason}"))
        }
    }
}
