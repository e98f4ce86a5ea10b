//! Results on hosts of the previous release, during a rolling upgrade. Such a host is a source, and never gets a copy.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{Method, StatusCode};
use futures_util::{StreamExt, TryStreamExt};
use serde::Deserialize;
use understudy_operator::api::{
    ARTIFACT_LENGTH_HEADER, ErrorCode, LogsQuery, STORED_OFFSET_HEADER,
};
use understudy_operator::client::transport::parse_header;
use understudy_protocol::records::HostRecord;
use understudy_results::{
    Archive, ArchiveOrigin, Goal, Inventory, MatchCopy, Order, Stream, StreamInventory,
    list_holders,
};
use utoipa::{IntoParams, ToSchema};

use super::cluster::MatchHosts;
use super::files::forward_download;
use super::orders::{run_order, store_frames};
use super::reconciliation::Reconciliation;
use crate::api::error::{ApiResult, RequestError};
use crate::api::extract::{JsonBody, PathName, UrlQuery};
use crate::api::forward::SHORT_PROBE_TIMEOUT;
use crate::api::host_table::is_previous_release;
use crate::api::{ApiState, SharedState};
use crate::disk::FILE_TIMEOUT;

/// Ends the error with which such a host says that it lacks bytes of a running match.
const NO_MEMBER_REASON: &str = "has no member of the match";

/// What such a host has of a stream, from some offset on.
#[derive(Default)]
pub(super) struct Chunk {
    /// Empty if the offset is in a gap, or not below `length`.
    pub bytes: Bytes,
    length: u64,
    /// The end of that gap.
    stored_offset: u64,
    /// Whether the host has a member of the running match, or any data of the ended one.
    exists: bool,
}

pub(super) async fn read_chunk(
    hosts: &MatchHosts,
    host: &HostRecord,
    stream: Stream,
    offset: u64,
    wait: bool,
) -> ApiResult<Chunk> {
    let request = hosts.create_request(Method::GET, ["/logs", "/recording"][stream as usize])?;
    let request = request.set_query(&LogsQuery { offset, wait, id: hosts.create_query().id });
    let (head, bytes) = match hosts.state.forward_request(host, request, SHORT_PROBE_TIMEOUT).await
    {
        Err(error)
            if error.has_code(ErrorCode::NotFound)
                || error.0.message.ends_with(NO_MEMBER_REASON) =>
        {
            return Ok(Chunk::default());
        }
        result => result?.into_parts(),
    };
    let [length, stored_offset] = [ARTIFACT_LENGTH_HEADER, STORED_OFFSET_HEADER]
        .map(|name| parse_header(&head.headers, name).unwrap_or(0));
    Ok(Chunk { bytes, length, stored_offset, exists: true })
}

/// Describes the streams on `host`. It lists no gaps, so only a read finds them.
pub(super) async fn read_inventory(
    hosts: &MatchHosts,
    host: &HostRecord,
    order: &Order,
) -> ApiResult<Inventory> {
    if let Some((stream, offset)) = order.awaited_offset {
        read_chunk(hosts, host, stream, offset, true).await?;
    }
    let read_stream = async |stream| {
        let Chunk { length, exists, .. } = read_chunk(hosts, host, stream, u64::MAX, false).await?;
        // The length can be that of the end record, although the host has nothing.
        for offset in [length.saturating_sub(1), 0].into_iter().filter(|_| length > 0) {
            if !read_chunk(hosts, host, stream, offset, false).await?.bytes.is_empty() {
                let stored = std::iter::once(0..length).collect();
                let inventory =
                    StreamInventory { stored, length, saved_length: length, ..Default::default() };
                return Ok((inventory, exists));
            }
        }
        ApiResult::Ok((StreamInventory::default(), exists))
    };
    let (console, recording) =
        tokio::try_join!(read_stream(Stream::Console), read_stream(Stream::Recording))?;
    let has_member = console.1 && hosts.member_agents.contains(&host.identity.agent);
    Ok(Inventory {
        streams: [console.0, recording.0],
        has_member,
        is_previous_release: true,
        ..Inventory::default()
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(in crate::api) struct CopyQuery {
    /// If present, the request fails unless the match has this identifier.
    id: Option<String>,
    /// The host whose copy must be read.
    from_host: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(in crate::api) struct CopyRequest {
    /// The ends of the output and of the recording on `from_host`. Absent if it cannot read its disk.
    stored_lengths: Option<[u64; 2]>,
    /// If set, nothing is copied.
    #[serde(default)]
    is_report: bool,
}

/// Copy the results of an ended match to the host of this agent.
///
/// A draining host of the previous release sends this request. A host that drains too refuses it.
#[utoipa::path(
    post, path = "/v1/matches/{name}/copy", params(("name" = String, Path), CopyQuery),
    request_body = CopyRequest,
    responses((status = NO_CONTENT, description = "The host has synced its copy")),
)]
pub(in crate::api) async fn copy_results(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<CopyQuery>,
    JsonBody(CopyRequest { stored_lengths, is_report }): JsonBody<CopyRequest>,
) -> ApiResult<StatusCode> {
    if is_report {
        return Ok(StatusCode::NO_CONTENT);
    }
    let mut view = state.read_match(&name, query.id.as_deref()).await?;
    if view.get_record().end.is_none() {
        return Err(RequestError::new(ErrorCode::Conflict, format!("match {name} is not over")));
    }
    refuse_during_drain(&state)?;
    let hosts = MatchHosts::new(state.clone(), view.get_record().descriptor.id, &name);
    let copy = state.node.get_results().open_copy(hosts.match_id, &name);
    run_order(&hosts, &Order::default()).await;
    let from_host = query.from_host.as_ref();
    for source_name in from_host.into_iter().chain(list_holders(view.get_record())) {
        let is_required = Some(source_name) == from_host;
        let result = async {
            match hosts.find_remote_host(source_name).await?.filter(is_previous_release) {
                Some(source) => {
                    fetch_host_copy(&hosts, &copy, &source, is_required && stored_lengths.is_none())
                        .await
                }
                None => Ok(()),
            }
        };
        result.await.or_else(|error| if is_required { Err(error) } else { Ok(()) })?;
    }
    state.node.get_results().sync_streams(&copy, [true; 2]).await?;
    loop {
        let mut record = view.get_record().clone();
        let is_holder = list_holders(&record).any(|holder| *holder == state.host_name);
        let Some(end) = &mut record.end else { break };
        end.copy_hosts.extend((!is_holder).then(|| state.host_name.clone()));
        if let Some(from_host) =
            from_host.filter(|_| end.artifact_lengths.is_none() && stored_lengths.is_some())
        {
            end.drained_hosts.retain(|name| name != from_host && *name != state.host_name);
            end.drained_hosts.push(from_host.clone());
        }
        state.expiry.record_retention(&state.arbiter, &mut record).await?;
        if record == *view.get_record() || state.swap_ended_record(&mut view, &record).await? {
            break;
        }
    }
    // The sender counts this host as a whole copy, so it also takes what only upgraded hosts have.
    let outcome = Reconciliation::run_once(&state, view, Goal::Replicate).await;
    state.node.get_results().request_reconciliation(hosts.match_id);
    // A drain that has begun meanwhile may have listed the match before this host became a holder.
    outcome.and(refuse_during_drain(&state)).map(|()| StatusCode::NO_CONTENT)
}

/// Fails if this host drains, since it may be retired together with its copy.
fn refuse_during_drain(state: &ApiState) -> ApiResult<()> {
    match state.node.get_membership().get_local_record().is_draining {
        true => Err(RequestError::new(ErrorCode::Conflict, "the host is being drained")),
        false => Ok(()),
    }
}

/// Stores what `source` has and `copy` lacks. If `has_failed_disk` is set, only its process can have a part.
async fn fetch_host_copy(
    hosts: &MatchHosts,
    copy: &Arc<MatchCopy>,
    source: &HostRecord,
    has_failed_disk: bool,
) -> ApiResult<()> {
    let (state, mut saved_lengths) = (&hosts.state, [0; 2]);
    let results = state.node.get_results();
    for stream in Stream::ALL.into_iter().filter(|_| !has_failed_disk) {
        let mut offset = 0;
        while let Some(gap) = copy.find_gap(stream, offset..u64::MAX) {
            let Chunk { bytes, stored_offset, .. } =
                read_chunk(hosts, source, stream, gap.start, false).await?;
            offset = stored_offset.max(gap.start + bytes.len() as u64);
            if !bytes.is_empty() {
                saved_lengths[stream as usize] = offset;
                let write = move |copy: &MatchCopy, _: &dyn Fn()| {
                    copy.write_bytes(stream, gap.start, &bytes)
                };
                results.run_operation(copy, FILE_TIMEOUT, write).await?;
            } else if offset == gap.start {
                break;
            }
        }
    }
    results.store.record_order(
        copy,
        &Order { saved_lengths, ..Order::default() },
        &state.host_name,
    );
    let _guard = state.export_locks.lock_match(hosts.match_id).await;
    if copy.get_inventory().archives.iter().any(|archive| archive.origin == ArchiveOrigin::Copy) {
        return Ok(());
    }
    let frames = match forward_download(hosts, &source.identity.name).await {
        Err(error) if error.has_code(ErrorCode::NotFound) => return Ok(()),
        result => result?.into_data_stream().err_into().boxed(),
    };
    let describe_archive = |digest| {
        Ok(Archive {
            origin: ArchiveOrigin::Copy,
            stream_lengths: [0; 2],
            digest,
            is_imported: true,
        })
    };
    Ok(store_frames(state, copy, frames, describe_archive).await?)
}
