//! The handlers that return the output, the written files and the recording of a match.

mod archives;
mod chunks;
mod copies;
mod exit;
mod limits;
mod permissions;
mod repairs;
mod sources;
mod verification;

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::{
    ErrorCode, FORWARDED_HEADER, FORWARDED_SEARCH_VALUE, LOG_COMPLETE_HEADER, LogsQuery, MatchQuery,
};

use self::chunks::{Chunk, ChunkRequest, read_local_chunk};
pub(super) use self::copies::{__path_copy_results, copy_results};
use self::limits::DownloadPermit;
pub use self::repairs::run_repairs;
use self::sources::Sources;
pub(crate) use self::sources::list_holders;
use super::error::{ApiResult, RequestError};
use super::extract::{IsForwarded, PathName, UrlQuery};
use super::records::MatchView;
use super::{ApiState, SharedState};

/// Read the standard output and standard error of a match.
#[utoipa::path(
    get, path = "/v1/matches/{name}/logs", params(("name" = String, Path), LogsQuery),
    responses((
        status = OK, description = "At most 1 MiB from the offset on",
        content_type = "application/octet-stream",
        headers(("understudy-log-complete" = bool, description = "Whether no output follows")),
    )),
)]
pub(super) async fn read_logs(
    State(state): SharedState,
    PathName(name): PathName,
    headers: HeaderMap,
    UrlQuery(LogsQuery { offset, wait, id }): UrlQuery<LogsQuery>,
) -> ApiResult<Response> {
    // An agent of an earlier release may pass the empty answer for a gap on as the end of the output.
    let is_forwarded = headers.get(FORWARDED_HEADER).is_some_and(|it| it == FORWARDED_SEARCH_VALUE);
    let view = state.read_match(&name, id.as_deref()).await?;
    let request = ChunkRequest { kind: ArtifactKind::Console, offset, should_wait: wait };
    let is_over = view.get_record().end.is_some();
    let (chunk, length) = if is_forwarded {
        (read_local_chunk(&state, &view, request).await?, None)
    } else {
        let mut sources = Sources::new(state, view);
        (sources.read_bytes(request).await?, sources.get_final_length(request.kind))
    };
    let end_offset = offset + chunk.bytes.len() as u64;
    // Without a final length, only the next request shows whether another copy is longer.
    let is_last = length.map_or(offset >= chunk.length, |length| end_offset >= length);
    Ok(([(LOG_COMPLETE_HEADER, (is_over && is_last).to_string())], chunk).into_response())
}

/// Returns the last `byte_count` bytes of the console output of the ended match of `view`.
pub(super) async fn read_console_tail(
    state: Arc<ApiState>,
    view: MatchView,
    byte_count: u64,
) -> ApiResult<String> {
    let (kind, mut sources) = (ArtifactKind::Console, Sources::new(state, view));
    let offset = sources.get_final_length(kind).unwrap_or(0).saturating_sub(byte_count);
    let chunk = sources.read_bytes(ChunkRequest { kind, offset, should_wait: false }).await?;
    Ok(String::from_utf8_lossy(&chunk.bytes).into_owned())
}

/// Download the files that a match has written.
#[utoipa::path(
    get, path = "/v1/matches/{name}/files", params(("name" = String, Path), MatchQuery),
    responses((status = OK, description = "A tar archive", content_type = "application/x-tar")),
)]
pub(super) async fn download_files(
    State(state): SharedState,
    PathName(name): PathName,
    IsForwarded(is_forwarded): IsForwarded,
    headers: HeaderMap,
    UrlQuery(query): UrlQuery<MatchQuery>,
) -> ApiResult<Response> {
    let view = state.read_match(&name, query.id.as_deref()).await?;
    let permit = DownloadPermit::acquire_permit(
        &state.host_name,
        view.get_record().descriptor.id,
        is_forwarded,
    )
    .await?;
    let open_archive = async |view: &MatchView| match is_forwarded {
        true => archives::open_local_archive(&state, view).await,
        false => Sources::new(state.clone(), view.clone()).open_archive().await,
    };
    let mut result = open_archive(&view).await;
    if result.is_err() && view.get_record().end.is_none() {
        // The match may have ended during the export.
        let view = state.reread_match(&view).await?;
        if view.get_record().end.is_some() {
            result = open_archive(&view).await;
        }
    }
    if headers.get(FORWARDED_HEADER).is_some_and(|it| it != FORWARDED_SEARCH_VALUE) {
        result = result.map(permissions::add_owner_permissions);
    }
    let archive = permit.stream_body(result?);
    Ok(([(CONTENT_TYPE, "application/x-tar")], archive).into_response())
}

/// Download the recording of a match.
#[utoipa::path(
    get, path = "/v1/matches/{name}/recording", params(("name" = String, Path), LogsQuery),
    responses((
        status = OK, description = "The input of `understudy replay`, from the offset on",
        content_type = "application/octet-stream",
    )),
)]
pub(super) async fn download_recording(
    State(state): SharedState,
    PathName(name): PathName,
    IsForwarded(is_forwarded): IsForwarded,
    UrlQuery(LogsQuery { offset, wait, id }): UrlQuery<LogsQuery>,
) -> ApiResult<Response> {
    let view = state.read_match(&name, id.as_deref()).await?;
    if !view.get_record().descriptor.is_recorded {
        let message = format!("match {name} was started without --record");
        return Err(RequestError::new(ErrorCode::NotFound, message));
    }
    let request = ChunkRequest { kind: ArtifactKind::Recording, offset, should_wait: wait };
    // An agent of release 0.1.0 sends no `id`, and passes the answer on as the whole recording.
    if is_forwarded && id.is_some() {
        return Ok(read_local_chunk(&state, &view, request).await?.into_response());
    }
    let permit = DownloadPermit::acquire_permit(
        &state.host_name,
        view.get_record().descriptor.id,
        is_forwarded,
    )
    .await?;
    let mut sources = Sources::new(state, view);
    let Chunk { bytes, length, .. } = sources.read_bytes(request).await?;
    let length = length.max(sources.find_longest_length(request.kind).await?);
    let start = (sources, offset + bytes.len() as u64);
    // A failure leaves the body shorter than announced. A request for the rest gets the reason.
    let rest = stream::try_unfold(start, move |(mut sources, offset)| async move {
        if offset >= length {
            return Ok(None);
        }
        let result =
            sources.read_bytes(ChunkRequest { offset, should_wait: true, ..request }).await;
        let mut bytes = result.map_err(|error| io::Error::other(error.0))?.bytes;
        bytes.truncate((length - offset) as usize);
        let next_offset = offset + bytes.len() as u64;
        io::Result::Ok((next_offset > offset).then_some((bytes, (sources, next_offset))))
    });
    let body = permit.stream_body(Body::from_stream(stream::iter([Ok(bytes)]).chain(rest)));
    let content_length = [(CONTENT_LENGTH, length.saturating_sub(offset))];
    Ok((content_length, Chunk::new(body, length, offset)).into_response())
}
