//! The written files of a match on this host, as a tar archive.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::body::{Body, Bytes};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use tokio_util::io::{ReaderStream, StreamReader, SyncIoBridge};
use understudy_operator::api::ErrorCode;
use understudy_supervisor::Progress;

use super::chunks::wait_for_completion;
use crate::api::ApiState;
use crate::api::error::{ApiResult, RequestError};
use crate::api::records::MatchView;
use crate::disk::{FILE_TIMEOUT, run_file_operation, start_file_operation, wait_with_progress};
use crate::match_store::create_temporary_directory;

const STREAM_BUFFER_BYTES: usize = 256 << 10;

/// Returns the current files of a running match, or the final ones of a match that is over.
pub(super) async fn open_local_archive(state: &ApiState, view: &MatchView) -> ApiResult<Body> {
    let (store, id) = (state.node.get_store(), view.get_record().descriptor.id);
    let create_error = |code, reason: &dyn std::fmt::Display| {
        RequestError::new(code, format!("host {}: {reason:#}", state.host_name))
    };
    let create_transient_error = |error| create_error(ErrorCode::HostUnavailable, &error);
    if view.require_running().is_ok() {
        let _guard = state.export_locks.lock_match(id).await;
        let export = state.node.export_files(id).await;
        return Ok(stream_archive(export.map_err(|error| create_transient_error(error.into()))?));
    }
    // A backup may still be saving the files when the primary has recorded the end.
    wait_for_completion(state, view).await;
    store.wait_for_export(id).await.map_err(create_transient_error)?;
    let path = store.get_files_path(id);
    if has_directory(path.clone()).await.map_err(create_transient_error)? {
        return Ok(stream_archive(path));
    }
    // A paused member may return.
    let is_over = view.get_record().end.is_some();
    let code = if is_over { ErrorCode::NotFound } else { ErrorCode::HostUnavailable };
    Err(create_error(code, &"it has not saved them"))
}

pub(super) async fn has_directory(path: PathBuf) -> anyhow::Result<bool> {
    run_file_operation(FILE_TIMEOUT, move |_| path.try_exists()).await
}

/// Needs no space on the disk. A failure aborts the body.
fn stream_archive(directory: impl AsRef<Path> + Send + 'static) -> Body {
    let (reader, writer) = tokio::io::duplex(STREAM_BUFFER_BYTES);
    let mut builder = tar::Builder::new(SyncIoBridge::new(writer));
    let task = start_file_operation(Arc::default(), move |_| {
        // The match chooses the targets of its links, which could be the keys of the agent.
        builder.follow_symlinks(false);
        builder.append_dir_all(".", &directory)?;
        builder.finish()
    });
    let result =
        stream::once(async { task.await.map(|()| Bytes::new()).map_err(io::Error::other) });
    let frames = ReaderStream::with_capacity(reader, STREAM_BUFFER_BYTES).chain(result).boxed();
    Body::from_stream(stream::try_unfold(frames, |mut frames| async {
        let frame = timeout(FILE_TIMEOUT, frames.try_next()).await??;
        io::Result::Ok(frame.map(|frame| (frame, frames)))
    }))
}

/// Creates `output_directory` from `archive`. It does not exist unless all of the archive has arrived.
pub(super) async fn unpack_archive(archive: Body, output_directory: PathBuf) -> anyhow::Result<()> {
    let progress = Arc::<Progress>::default();
    let observer = progress.clone();
    let frames = archive.into_data_stream().inspect(move |_| observer.record_advance());
    let mut reader = SyncIoBridge::new(StreamReader::new(frames.map_err(io::Error::other)));
    let task = start_file_operation(progress.clone(), move |_| {
        let directory = create_temporary_directory(&output_directory)?;
        tar::Archive::new(&mut reader).unpack(&directory)?;
        // The error of the sender follows the end marker of the archive.
        io::copy(&mut reader, &mut io::sink())?;
        std::fs::rename(&directory, output_directory)
    });
    // The sender has the same timeout, and the more useful error.
    wait_with_progress(task, &progress, 2 * FILE_TIMEOUT).await?
}
