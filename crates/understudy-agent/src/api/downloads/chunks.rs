//! What one host has of the output or the recording of a match, from some offset on.

use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, Method};
use axum::response::{IntoResponse, Response};
use tokio::time::sleep;
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::{
    ARTIFACT_LENGTH_HEADER, ErrorCode, LogsQuery, STORED_OFFSET_HEADER,
};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::{ApiRequest, parse_header, require_offset_support};
use understudy_protocol::records::HostRecord;

use crate::api::error::{ApiResult, RequestError};
use crate::api::forward::SHORT_PROBE_TIMEOUT;
use crate::api::records::MatchView;
use crate::api::{ApiState, POLL_INTERVAL};
use crate::disk::run_download_operation;
use crate::match_store::Segments;

pub(super) const MAX_CHUNK_BYTES: u64 = 1 << 20;
/// How long a log request waits for output. The client then asks again, which also lets it notice
/// the end of the match and a move to another host.
const LOG_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a request waits for a disk that has not taken the requested bytes yet.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a request waits for a member to learn of the end of its match.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(2);

/// Ends the error of a host that answers, but lacks the requested bytes of a running match.
pub(super) const NO_MEMBER_REASON: &str = "has no member of the match";

#[derive(Clone, Copy)]
pub(super) struct ChunkRequest {
    pub kind: ArtifactKind,
    pub offset: u64,
    /// Whether to wait for a running match to produce the byte at `offset`.
    pub should_wait: bool,
}

/// The answer to a [`ChunkRequest`].
pub(super) struct Chunk<B = Bytes> {
    /// Empty if the requested offset is in a gap, or not below `length`.
    pub bytes: B,
    /// The length of the artifact, as far as it is known.
    pub length: u64,
    /// Whether `length` is only the end of `bytes`, because an agent of release 0.1.0 reports no length.
    pub is_length_unknown: bool,
    /// The first offset from the requested one on that is stored or not below `length`.
    pub stored_offset: u64,
}

impl<B> Chunk<B> {
    pub fn new(bytes: B, length: u64, stored_offset: u64) -> Self {
        Self { bytes, length, is_length_unknown: false, stored_offset }
    }
}

impl<B: IntoResponse> IntoResponse for Chunk<B> {
    fn into_response(self) -> Response {
        // A client stops at the length that it is given.
        let length = (!self.is_length_unknown).then_some([(ARTIFACT_LENGTH_HEADER, self.length)]);
        let stored_offset = [(STORED_OFFSET_HEADER, self.stored_offset)];
        ([(CONTENT_TYPE, "application/octet-stream")], length, stored_offset, self.bytes)
            .into_response()
    }
}

/// Returns once a member on this host has queued its last output and started to save its files.
pub(super) async fn wait_for_completion(state: &ApiState, view: &MatchView) {
    let (record, started_at) = (view.get_record(), Instant::now());
    while record.end.is_some()
        && started_at.elapsed() < COMPLETION_TIMEOUT
        && state.node.read_artifact_lengths(record).await.is_some()
    {
        sleep(POLL_INTERVAL / 5).await;
    }
}

/// Returns the length that the record or a member on this host knows.
async fn find_length(state: &ApiState, view: &MatchView, request: ChunkRequest) -> Option<u64> {
    let (record, index) = (view.get_record(), request.kind as usize);
    if let Some(end) = &record.end {
        wait_for_completion(state, view).await;
        return Some(end.artifact_lengths?[index]);
    }
    let started_at = Instant::now();
    loop {
        let length = state.node.read_artifact_lengths(record).await?[index];
        if length > request.offset
            || !request.should_wait
            || started_at.elapsed() > LOG_WAIT_TIMEOUT
        {
            return Some(length);
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub(super) async fn read_local_chunk(
    state: &ApiState,
    view: &MatchView,
    request: ChunkRequest,
) -> ApiResult<Chunk> {
    let (store, id, offset) =
        (state.node.get_store(), view.get_record().descriptor.id, request.offset);
    let create_error = |code, reason: String| {
        RequestError::new(code, format!("host {} {reason}", state.host_name))
    };
    let known_length = find_length(state, view, request).await;
    if let Some(length) = known_length.filter(|length| offset >= *length) {
        return Ok(Chunk::new(Bytes::new(), length, offset));
    }
    let read_chunk = async || {
        let (path, directory) =
            (store.get_artifact_path(id, request.kind), store.get_directory(id));
        let end = known_length.unwrap_or(u64::MAX).min(offset.saturating_add(MAX_CHUNK_BYTES));
        // Memory is read first, because a repair moves bytes from there to the disk.
        let (unwritten_bytes, unwritten_offset, unwritten_end) = {
            let buffer = store.lock_unwritten_bytes();
            (
                buffer.read_bytes(&path, offset..end),
                buffer.find_stored_offset(&path, offset),
                buffer.get_end(&path),
            )
        };
        if let Some(length) = known_length.filter(|_| !unwritten_bytes.is_empty()) {
            return Ok(Some(Chunk::new(unwritten_bytes.into(), length, offset)));
        }
        let read = run_download_operation(move |_| {
            let segments = Segments::list_segments(&path)?;
            let length = known_length.unwrap_or(segments.get_end().max(unwritten_end));
            let bytes = match unwritten_bytes.is_empty() {
                true => segments.read_bytes(&path, offset..end)?.into(),
                false => unwritten_bytes.into(),
            };
            let stored_offsets =
                segments.find_stored_offset(offset).into_iter().chain(unwritten_offset);
            let stored_offset = stored_offsets.min().unwrap_or(length).max(offset);
            let has_copy = known_length.is_some() || unwritten_end > 0 || directory.try_exists()?;
            std::io::Result::Ok(has_copy.then_some(Chunk::new(bytes, length, stored_offset)))
        });
        read.await.map_err(|error| {
            create_error(ErrorCode::HostUnavailable, format!("cannot read its copy: {error:#}"))
        })
    };
    let mut chunk = read_chunk().await?;
    if chunk.as_ref().is_none_or(|chunk: &Chunk| chunk.bytes.is_empty()) {
        store.wait_for_writes(WRITE_TIMEOUT).await.map_err(|error| {
            create_error(ErrorCode::HostUnavailable, format!("cannot write its copy: {error}"))
        })?;
        chunk = read_chunk().await?;
    }
    let is_running = view.require_running().is_ok();
    match chunk {
        Some(chunk) if !is_running || known_length.is_some() || offset < chunk.length => Ok(chunk),
        // The match may have moved since its record was read, or a paused member may return.
        _ if view.get_record().end.is_none() => {
            Err(create_error(ErrorCode::HostUnavailable, NO_MEMBER_REASON.into()))
        }
        _ => Err(create_error(ErrorCode::NotFound, "has no copy".into())),
    }
}

pub(super) async fn read_remote_chunk(
    state: &ApiState,
    view: &MatchView,
    host: &HostRecord,
    ChunkRequest { kind, offset, should_wait }: ChunkRequest,
) -> ApiResult<Chunk> {
    let (name, id) = (&view.get_record().descriptor.name, view.create_query().id);
    let suffix = match kind {
        ArtifactKind::Console => "/logs",
        ArtifactKind::Recording => "/recording",
    };
    let query = LogsQuery { offset, wait: should_wait, id };
    let request = ApiRequest::new(Method::GET, format_match_path(name, suffix)?).set_query(&query);
    let (head, bytes) =
        state.forward_request(host, request, SHORT_PROBE_TIMEOUT).await?.into_parts();
    if kind == ArtifactKind::Recording {
        require_offset_support(&head.headers, offset)?;
    }
    Ok(parse_chunk(&head.headers, offset, bytes))
}

fn parse_chunk(headers: &HeaderMap, offset: u64, bytes: Bytes) -> Chunk {
    let length = parse_header(headers, ARTIFACT_LENGTH_HEADER);
    Chunk {
        length: length.unwrap_or(offset + bytes.len() as u64),
        is_length_unknown: length.is_none(),
        stored_offset: parse_header(headers, STORED_OFFSET_HEADER).unwrap_or(offset),
        bytes,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_a_length_only_if_the_source_has_reported_one() {
        let relay_length = |headers: &HeaderMap| {
            let response = parse_chunk(headers, 0, "output".into()).into_response();
            parse_header(response.headers(), ARTIFACT_LENGTH_HEADER)
        };
        assert_eq!(relay_length(&HeaderMap::new()), None);
        assert_eq!(relay_length(Chunk::new((), 9, 0).into_response().headers()), Some(9));
    }
}
