//! The handlers that return the output, the written files and the recording of a match, and what connects
//! the reconciler of `understudy-results` to the API.

mod cluster;
mod drain;
mod files;
mod limits;
mod live_files;
mod orders;
mod previous_release;
mod reconciliation;
mod schedule;
mod scrub;
mod streams;

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use understudy_operator::api::{
    ARTIFACT_LENGTH_HEADER, ErrorCode, LOG_COMPLETE_HEADER, LogsQuery, MatchQuery,
    STORED_OFFSET_HEADER,
};
use understudy_results::Stream;

use self::limits::DownloadPermit;
pub(super) use self::live_files::hash_files;
pub(super) use self::orders::{handle_order, parse_match_id, read_part};
pub(super) use self::previous_release::{__path_copy_results, copy_results};
pub use self::schedule::run_reconciler;
use self::streams::StreamReader;
use super::error::{ApiResult, RequestError};
use super::extract::{IsForwarded, PathName, UrlQuery};
use super::records::MatchView;
use super::{ApiState, SharedState};

/// Returns the response for `body`, which is at `offset` of a stream with `length` readable bytes, if that is known.
fn create_stream_response(offset: u64, length: Option<u64>, body: impl IntoResponse) -> Response {
    let (offset, length) =
        ([(STORED_OFFSET_HEADER, offset)], length.map(|it| [(ARTIFACT_LENGTH_HEADER, it)]));
    ([(CONTENT_TYPE, "application/octet-stream")], offset, length, body).into_response()
}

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
    UrlQuery(LogsQuery { offset, wait, id }): UrlQuery<LogsQuery>,
) -> ApiResult<Response> {
    let view = state.read_match(&name, id.as_deref()).await?;
    let mut reader = StreamReader::open_reader(&state, view, Stream::Console, offset, wait).await?;
    let bytes = reader.read_bytes(offset).await?;
    let is_complete = reader.is_at_end(offset + bytes.len() as u64);
    let response = create_stream_response(offset, reader.find_length(), bytes);
    Ok(([(LOG_COMPLETE_HEADER, is_complete.to_string())], response).into_response())
}

/// Returns the last `byte_count` bytes of the console output of the ended match of `view`.
pub(super) async fn read_console_tail(
    state: Arc<ApiState>,
    view: MatchView,
    byte_count: u64,
) -> ApiResult<String> {
    let lengths = view.get_record().end.as_ref().and_then(|end| end.artifact_lengths);
    let offset = lengths.unwrap_or_default()[Stream::Console as usize].saturating_sub(byte_count);
    let mut reader =
        StreamReader::open_reader(&state, view, Stream::Console, offset, false).await?;
    Ok(String::from_utf8_lossy(&reader.read_bytes(offset).await?).into_owned())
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
    UrlQuery(query): UrlQuery<MatchQuery>,
) -> ApiResult<Response> {
    let view = state.read_match(&name, query.id.as_deref()).await?;
    let id = view.get_record().descriptor.id;
    let permit = DownloadPermit::acquire_permit(&state.host_name, id, is_forwarded).await?;
    let archive = permit.stream_body(files::open_archive(&state, view, is_forwarded).await?);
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
    let descriptor = &view.get_record().descriptor;
    if !descriptor.is_recorded {
        let message = format!("match {name} was started without --record");
        return Err(RequestError::new(ErrorCode::NotFound, message));
    }
    let permit =
        DownloadPermit::acquire_permit(&state.host_name, descriptor.id, is_forwarded).await?;
    let mut reader =
        StreamReader::open_reader(&state, view, Stream::Recording, offset, wait).await?;
    let (bytes, length) = (reader.read_bytes(offset).await?, reader.find_length());
    // An agent of the previous release asks for one part at a time.
    if is_forwarded {
        return Ok(create_stream_response(offset, length, bytes));
    }
    let start = (reader, offset + bytes.len() as u64, length);
    // A failure leaves the body shorter than announced. A request for the rest gets the reason.
    let rest = stream::try_unfold(start, |(mut reader, offset, length)| async move {
        if length.is_some_and(|length| offset >= length) {
            return Ok(None);
        }
        let mut bytes =
            reader.read_bytes(offset).await.map_err(|error| io::Error::other(error.0))?;
        let length = length.or(reader.find_length());
        bytes.truncate(length.map_or(usize::MAX, |length| length.saturating_sub(offset) as usize));
        let next_offset = offset + bytes.len() as u64;
        io::Result::Ok((next_offset > offset).then_some((bytes, (reader, next_offset, length))))
    });
    let body = permit.stream_body(Body::from_stream(stream::iter([Ok(bytes)]).chain(rest)));
    let content_length = length.map(|length| [(CONTENT_LENGTH, length.saturating_sub(offset))]);
    Ok((content_length, create_stream_response(offset, length, body)).into_response())
}
