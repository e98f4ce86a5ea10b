//! Checks that a host of an earlier release, which cannot take a copy, has the bytes of this one already.

use std::sync::Arc;

use axum::body::Bytes;
use understudy_core::replica::ArtifactKind;
use understudy_operator::api::ErrorCode;
use understudy_protocol::records::{HostRecord, MatchRecord};

use super::chunks::{ChunkRequest, MAX_CHUNK_BYTES, read_remote_chunk};
use crate::api::ApiState;
use crate::api::error::{ApiResult, RequestError};
use crate::disk::run_download_operation;

/// Fails unless `host` serves each byte of the output and the recording of `record` that this host has.
/// The bytes are compared, because release 0.1.0 serves zeros for a gap.
pub(super) async fn verify_host_copy(
    state: &ApiState,
    record: &MatchRecord,
    host: &HostRecord,
) -> ApiResult<()> {
    let (store, descriptor) = (state.node.get_store(), &record.descriptor);
    let view = state.read_match(&descriptor.name, Some(&descriptor.id.to_string())).await?;
    for kind in ArtifactKind::ALL {
        let path = store.get_artifact_path(descriptor.id, kind);
        let segments = Arc::new(store.list_segments(path.clone()).await?);
        // Release 0.1.0 serves a recording only whole, so one answer can cover many reads.
        let (mut offset, mut remote_offset, mut remote_bytes) = (0, 0, Bytes::new());
        while let Some(start) = segments.find_stored_offset(offset) {
            if start >= remote_offset + remote_bytes.len() as u64 {
                let request = ChunkRequest { kind, offset: start, should_wait: true };
                remote_bytes = read_remote_chunk(state, &view, host, request).await?.bytes;
                remote_offset = start;
            }
            let expected_bytes = &remote_bytes[(start - remote_offset) as usize..];
            let end = start + MAX_CHUNK_BYTES.min(expected_bytes.len() as u64);
            let (segments, path) = (segments.clone(), path.clone());
            let bytes = run_download_operation(move |_| segments.read_bytes(&path, start..end));
            let bytes = bytes.await?;
            if bytes.is_empty() || !expected_bytes.starts_with(&bytes) {
                let message = format!(
                    "it is of an earlier release, and its copy ({kind:?}) lacks bytes after offset {start}"
                );
                return Err(RequestError::new(ErrorCode::HostUnavailable, message));
            }
            offset = start + bytes.len() as u64;
        }
    }
    Ok(())
}
