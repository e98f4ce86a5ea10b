//! The written files of a match on this host, as a tar archive.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::io::DuplexStream;
use tokio::time::timeout;
use tokio_util::io::{ReaderStream, StreamReader, SyncIoBridge};
use understudy_operator::api::{ErrorCode, MatchState};
use understudy_protocol::ids::MatchId;
use understudy_supervisor::Progress;

use super::chunks::wait_for_completion;
use super::sources::is_holder;
use crate::api::ApiState;
use crate::api::error::{ApiResult, RequestError};
use crate::api::records::MatchView;
use crate::disk::{FILE_TIMEOUT, run_download_operation, start_file_operation, wait_with_progress};
use crate::match_store::{MatchStore, StoredFiles};

const FRAME_BYTES: usize = 256 << 10;

/// The parts of an archive. An error aborts the body.
type Frames = BoxStream<'static, anyhow::Result<Bytes>>;

/// Returns the current files of a running match, or the final ones of a match that is over.
pub(super) async fn open_local_archive(state: &ApiState, view: &MatchView) -> ApiResult<Body> {
    let (store, record) = (state.node.get_store(), view.get_record());
    let id = record.descriptor.id;
    let create_error = |code, reason: &dyn std::fmt::Display| {
        RequestError::new(code, format!("host {}: {reason:#}", state.host_name))
    };
    let create_transient_error = |error| create_error(ErrorCode::HostUnavailable, &error);
    if view.require_running().is_ok() {
        let _guard = state.export_locks.lock_match(id).await;
        let export = state.node.export_files(id).await;
        let frames = stream_file(export.map_err(|error| create_transient_error(error.into()))?);
        return start_body(frames).await.map_err(create_transient_error);
    }
    if let Some(reason) = store.find_read_failure(id) {
        return Err(create_error(ErrorCode::HostUnavailable, &reason));
    }
    // A backup may still be saving the files when the primary has recorded the end.
    wait_for_completion(state, view).await;
    let files = store.find_files(record, is_holder(view, &state.host_name)).await;
    let frames = match files.map_err(create_transient_error)? {
        StoredFiles::Archive(file) => stream_file(file),
        StoredFiles::Directory(path) => stream_directory(path),
        StoredFiles::Process(snapshots) => {
            // The process ends once a disk has the files, so its errors must not hide that copy.
            let frames = stream_output(move |writer| Ok(snapshots.export_archive(writer, |_| {})?));
            return start_body(frames).await.map_err(create_transient_error);
        }
        StoredFiles::Missing(reason) => {
            // A paused member may return.
            let is_over = record.end.is_some();
            let code = if is_over { ErrorCode::NotFound } else { ErrorCode::HostUnavailable };
            let is_lost = view.get_state() == MatchState::Lost;
            let reason = reason.or(is_lost.then(|| "the match is lost".into()));
            let suffix = reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
            return Err(create_error(code, &format!("it has not saved them{suffix}")));
        }
    };
    let node = state.node.clone();
    let frames = frames.inspect_err(move |error| {
        node.get_store().report_read_failure(id, format!("cannot read its copy: {error:#}"))
    });
    start_body(frames.boxed()).await.map_err(create_transient_error)
}

/// Reads the first frame, so that an unreadable copy gives an error response and another host is asked.
async fn start_body(mut frames: Frames) -> anyhow::Result<Body> {
    let first_frame = frames.try_next().await?;
    Ok(Body::from_stream(stream::iter(first_frame.map(Ok)).chain(frames)))
}

/// Holds no thread between two frames.
fn stream_file(file: File) -> Frames {
    let read_frame = |(file, offset): (File, u64)| {
        run_download_operation(move |_| {
            let mut bytes = vec![0; FRAME_BYTES];
            let length = file.read_at(&mut bytes, offset)?;
            bytes.truncate(length);
            io::Result::Ok((length > 0).then(|| (bytes.into(), (file, offset + length as u64))))
        })
    };
    stream::try_unfold((file, 0), read_frame).boxed()
}

fn stream_directory(directory: PathBuf) -> Frames {
    stream_output(move |writer| {
        // Dropping a builder writes to `writer`, which panics on an asynchronous thread.
        let mut builder = tar::Builder::new(writer);
        // The match chooses the targets of its links, which could be the keys of the agent.
        builder.follow_symlinks(false);
        builder.append_dir_all(".", &directory)?;
        Ok(builder.finish()?)
    })
}

/// Holds a thread for `write_archive` until the result is dropped.
fn stream_output(
    write_archive: impl FnOnce(SyncIoBridge<DuplexStream>) -> anyhow::Result<()> + Send + 'static,
) -> Frames {
    let (reader, writer) = tokio::io::duplex(FRAME_BYTES);
    let writer = SyncIoBridge::new(writer);
    let task = start_file_operation(Arc::default(), move |_| write_archive(writer));
    let result = stream::once(task).map_ok(|()| Bytes::new());
    let frames = ReaderStream::with_capacity(reader, FRAME_BYTES).err_into().chain(result).boxed();
    let read_frame = |mut frames: Frames| async {
        let frame = timeout(FILE_TIMEOUT, frames.try_next()).await??;
        Ok(frame.map(|frame| (frame, frames)))
    };
    stream::try_unfold(frames, read_frame).boxed()
}

/// Stores `archive`, which is from another host, as the final files of `match_id`.
pub(super) async fn store_archive(
    store: &MatchStore,
    match_id: MatchId,
    archive: Body,
) -> anyhow::Result<()> {
    let progress = Arc::<Progress>::default();
    let observer = progress.clone();
    let frames = archive.into_data_stream().inspect(move |_| observer.record_advance());
    let reader = SyncIoBridge::new(StreamReader::new(frames.map_err(io::Error::other)));
    let store_copy = store.prepare_copy(match_id, reader);
    let task = start_file_operation(progress.clone(), move |_| store_copy());
    // The sender has the same timeout, and the more useful error.
    wait_with_progress(task, &progress, 2 * FILE_TIMEOUT).await?
}
