//! The console output and the recording in a transfer. A slow or failing disk delays no transfer: what
//! is not copied is a gap, which the target later fills from any other copy.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use understudy_core::replica::ArtifactKind;
use understudy_protocol::ids::MatchId;

use super::messages::FILE_FRAME_BYTES;
use crate::disk::run_file_operation;
use crate::match_store::{MatchStore, Segments};

/// The time without progress after which a transfer does without the disk.
pub(super) const DISK_TIMEOUT: Duration = Duration::from_millis(100);

/// The most of one artifact for which players wait. The target fetches more once the match plays.
pub(super) const MAX_URGENT_BYTES: u64 = 256 << 10;

/// Returns the offset from which this host wants each artifact. It wants nothing if its disk fails.
pub(super) async fn read_artifact_lengths(store: &MatchStore, match_id: MatchId) -> [u64; 2] {
    let paths = ArtifactKind::ALL.map(|kind| store.get_artifact_path(match_id, kind));
    let read_length = |path: PathBuf| {
        Segments::list_segments(&path).map_or(u64::MAX, |segments| segments.find_missing_offset(0))
    };
    if store.is_stalled() {
        return [u64::MAX; 2];
    }
    let lengths = run_file_operation(DISK_TIMEOUT, move |_| io::Result::Ok(paths.map(read_length)));
    lengths.await.unwrap_or([u64::MAX; 2])
}

/// Returns the offset and the bytes of the first stored part of `range`, if the disk delivers one.
pub(super) async fn read_artifact_frame(
    store: &MatchStore,
    path: PathBuf,
    range: Range<u64>,
) -> Option<(u64, Vec<u8>)> {
    if range.is_empty() || store.is_stalled() {
        return None;
    }
    // A disk with a long queue may have the start of the range.
    let _ = tokio::time::timeout(DISK_TIMEOUT, store.wait_for_writes(DISK_TIMEOUT)).await;
    let read_frame = move |_: &_| {
        let segments = Segments::list_segments(&path)?;
        let offset = segments.find_stored_offset(range.start).unwrap_or(range.end);
        let end = range.end.min(offset + FILE_FRAME_BYTES as u64);
        segments.read_bytes(&path, offset..end).map(|bytes| (offset, bytes))
    };
    run_file_operation(DISK_TIMEOUT, read_frame).await.ok().filter(|(_, bytes)| !bytes.is_empty())
}
