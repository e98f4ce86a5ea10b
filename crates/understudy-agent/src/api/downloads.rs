//! The handlers that return the output, the written files and the recording of a match.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::State;
use axum::http::Method;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use tokio::io::AsyncReadExt;
use tokio::task::spawn_blocking;
use tokio_util::io::ReaderStream;
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::{ErrorCode, LOG_COMPLETE_HEADER, LogsQuery};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::ApiRequest;
use understudy_protocol::records::MatchRecord;

use super::error::{ApiResult, RequestError};
use super::extract::{IsForwarded, PathName, UrlQuery};
use super::forward::SHORT_PROBE_TIMEOUT;
use super::host_table::{AgentCondition, HostEntry};
use super::records::MatchView;
use super::{ApiState, POLL_INTERVAL, SharedState};
use crate::node::{ReplicaRole, ReplicaSummary};

const MAX_LOG_CHUNK_BYTES: u64 = 1 << 20;
/// How long a log request waits for output. The client then asks again, which also lets it notice
/// the end of the match and a move to another host.
const LOG_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
const STREAM_BUFFER_BYTES: usize = 256 << 10;

/// What a client asks for.
#[derive(Clone, Copy)]
enum Artifact<'a> {
    Logs(&'a LogsQuery),
    Files,
    Recording,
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
    IsForwarded(is_forwarded): IsForwarded,
    UrlQuery(query): UrlQuery<LogsQuery>,
) -> ApiResult<Response> {
    let view = state.read_match(&name, query.id.as_deref()).await?;
    serve_artifact(&state, &view, Artifact::Logs(&query), is_forwarded).await
}

/// Download the files that a match has written.
#[utoipa::path(
    get, path = "/v1/matches/{name}/files", params(("name" = String, Path)),
    responses((status = OK, description = "A tar archive", content_type = "application/x-tar")),
)]
pub(super) async fn download_files(
    State(state): SharedState,
    PathName(name): PathName,
    IsForwarded(is_forwarded): IsForwarded,
) -> ApiResult<Response> {
    let view = state.read_match(&name, None).await?;
    serve_artifact(&state, &view, Artifact::Files, is_forwarded).await
}

/// Download the recording of a match.
#[utoipa::path(
    get, path = "/v1/matches/{name}/recording", params(("name" = String, Path)),
    responses((
        status = OK, description = "The input of `understudy replay`",
        content_type = "application/octet-stream",
    )),
)]
pub(super) async fn download_recording(
    State(state): SharedState,
    PathName(name): PathName,
    IsForwarded(is_forwarded): IsForwarded,
) -> ApiResult<Response> {
    let view = state.read_match(&name, None).await?;
    if !view.get_record().descriptor.is_recorded {
        let message = format!("match {name} was started without --record");
        return Err(RequestError::new(ErrorCode::NotFound, message));
    }
    serve_artifact(&state, &view, Artifact::Recording, is_forwarded).await
}

/// Asks the host of the primary, then that of the backup. The files of a match outlive a restart
/// of the agent, so hosts are chosen by name.
async fn serve_artifact(
    state: &ApiState,
    view: &MatchView,
    artifact: Artifact<'_>,
    is_forwarded: bool,
) -> ApiResult<Response> {
    if is_forwarded {
        return read_local_artifact(state, view, artifact).await;
    }
    let record = view.get_record();
    let name = &record.descriptor.name;
    let mut hosts: Vec<&HostEntry> = [&record.primary, &record.backup]
        .into_iter()
        .filter_map(|member| view.hosts.0.get(&member.host.name))
        .filter(|host| host.condition <= AgentCondition::Silent)
        .collect();
    // A restarted host has the output only up to its failure.
    let is_member = |host: &HostEntry| {
        [&record.primary.host, &record.backup.host].contains(&&host.record.value.identity)
    };
    hosts.sort_by_key(|host| (host.condition, !is_member(host)));

    let mut last_error = RequestError::new(
        ErrorCode::HostUnavailable,
        format!(
            "the data of match {name} is on hosts {} and {}, which are down",
            record.primary.host.name, record.backup.host.name
        ),
    );
    for host in hosts.iter().map(|host| &host.record.value) {
        let create_request =
            |suffix| format_match_path(name, suffix).map(|path| ApiRequest::new(Method::GET, path));
        let result = match artifact {
            _ if host.identity.name == state.host_name => {
                read_local_artifact(state, view, artifact).await
            }
            Artifact::Logs(query) => {
                let request = create_request("/logs")?.set_query(query);
                let response = state.forward_request(host, request, SHORT_PROBE_TIMEOUT).await;
                response.map(|response| response.map(Body::from))
            }
            Artifact::Files => state.forward_download(host, create_request("/files")?).await,
            Artifact::Recording => {
                state.forward_download(host, create_request("/recording")?).await
            }
        };
        match result {
            Ok(response) => return Ok(response),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

async fn read_local_artifact(
    state: &ApiState,
    view: &MatchView,
    artifact: Artifact<'_>,
) -> ApiResult<Response> {
    let descriptor = &view.get_record().descriptor;
    let store = state.node.get_store();
    let get_path = |kind| store.get_artifact_path(descriptor.id, kind);
    let is_running = view.require_running().is_ok();
    let (description, result) = match artifact {
        Artifact::Logs(_) if !is_running && !store.get_directory(descriptor.id).exists() => {
            ("output", Err(io::ErrorKind::NotFound.into()))
        }
        Artifact::Logs(query) => {
            let is_complete = is_output_complete(state, view).await;
            if is_complete {
                // A backup that has completed may still have its last output in the queue.
                store.wait_for_writes().await;
            }
            ("output", read_console(get_path(ArtifactKind::Console), query, is_complete).await)
        }
        Artifact::Recording => {
            let file = tokio::fs::File::open(get_path(ArtifactKind::Recording)).await;
            ("recording", async { stream_file(file?, "application/octet-stream").await }.await)
        }
        Artifact::Files if is_running => {
            let _guard = state.export_locks.lock_match(descriptor.id).await;
            let result = state.node.export_files(descriptor.id).await;
            let path = result.map_err(|it| RequestError::new(ErrorCode::HostUnavailable, it))?;
            ("files", stream_directory(path).await)
        }
        Artifact::Files => {
            // A backup may still be saving the files when the primary has recorded the end.
            store.wait_for_disk(descriptor.id).await;
            ("files", stream_directory(store.get_files_path(descriptor.id)).await)
        }
    };
    result.map_err(|error| {
        let code = match error.kind() {
            // The match may have moved since its record was read, or a paused member may return.
            io::ErrorKind::NotFound if view.get_record().end.is_none() => {
                ErrorCode::HostUnavailable
            }
            io::ErrorKind::NotFound => ErrorCode::NotFound,
            _ => ErrorCode::Internal,
        };
        let (name, host) = (&descriptor.name, &state.host_name);
        let message =
            format!("cannot read the {description} of match {name} on host {host}: {error}");
        RequestError::new(code, message)
    })
}

/// The primary writes all output before it records the end, but the backup may write it later.
async fn is_output_complete(state: &ApiState, view: &MatchView) -> bool {
    let MatchRecord { descriptor, primary, end, .. } = view.get_record();
    let is_executing =
        |it: &ReplicaSummary| it.id == descriptor.id && it.role == ReplicaRole::Backup;
    end.is_some()
        && (primary.host.name == state.host_name
            || !state.node.list_replicas().await.iter().any(is_executing))
}

async fn read_console(path: PathBuf, query: &LogsQuery, is_over: bool) -> io::Result<Response> {
    let started_at = Instant::now();
    let offset = query.offset;
    loop {
        let path = path.clone();
        let bytes = spawn_blocking(move || read_range(&path, offset)).await??;
        if !bytes.is_empty() || is_over || !query.wait || started_at.elapsed() > LOG_WAIT_TIMEOUT {
            let is_complete = is_over && (bytes.len() as u64) < MAX_LOG_CHUNK_BYTES;
            return Ok(([(LOG_COMPLETE_HEADER, is_complete.to_string())], bytes).into_response());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The file is absent until the match has written something.
fn read_range(path: &Path, offset: u64) -> io::Result<Vec<u8>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut bytes = Vec::new();
    if offset < file.metadata()?.len() {
        file.seek(SeekFrom::Start(offset))?;
        file.take(MAX_LOG_CHUNK_BYTES).read_to_end(&mut bytes)?;
    }
    Ok(bytes)
}

/// Archives `directory` into an unlinked file beside it, so that a failure is reported before the
/// response starts and a slow client does not see a later export.
async fn stream_directory(directory: PathBuf) -> io::Result<Response> {
    let create_archive = move || {
        let mut builder = tar::Builder::new(tempfile::tempfile_in(directory.join(".."))?);
        // The match chooses the targets of its links, which could be the keys of the agent.
        builder.follow_symlinks(false);
        builder.append_dir_all(".", &directory)?;
        let mut file = builder.into_inner()?;
        file.rewind()?;
        io::Result::Ok(file)
    };
    stream_file(spawn_blocking(create_archive).await??.into(), "application/x-tar").await
}

/// Streams the bytes that `file` has now.
async fn stream_file(file: tokio::fs::File, content_type: &str) -> io::Result<Response> {
    let length = file.metadata().await?.len();
    let stream = ReaderStream::with_capacity(file.take(length), STREAM_BUFFER_BYTES);
    let headers = [(CONTENT_TYPE, content_type.to_owned()), (CONTENT_LENGTH, length.to_string())];
    Ok((headers, Body::from_stream(stream)).into_response())
}
