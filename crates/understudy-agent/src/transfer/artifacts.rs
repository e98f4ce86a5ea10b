//! The console output and the recording in a transfer. A slow or failing disk delays no transfer: what
//! is not copied is a gap, which a member later fills from any other copy.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use understudy_results::{MatchCopy, Stream};

use super::messages::FILE_FRAME_BYTES;
use crate::results::LocalResults;

/// The time without progress after which a transfer does without the disk.
const DISK_TIMEOUT: Duration = Duration::from_millis(100);

/// The most of one artifact for which players wait. The target fetches more once the match plays.
pub(super) const MAX_URGENT_BYTES: u64 = 256 << 10;

/// Returns the offset from which `copy` needs each artifact.
pub(super) fn find_artifact_lengths(copy: &MatchCopy) -> [u64; 2] {
    Stream::ALL.map(|stream| copy.find_gap(stream, 0..u64::MAX).map_or(u64::MAX, |gap| gap.start))
}

/// Returns the offset and the bytes of the first stored part of `range`, if the disk delivers one.
pub(super) async fn read_artifact_frame(
    results: &LocalResults,
    copy: &Arc<MatchCopy>,
    stream: Stream,
    range: Range<u64>,
) -> Option<(u64, Vec<u8>)> {
    let first_gap = copy.find_gap(stream, range.clone()).filter(|gap| gap.start == range.start);
    let offset = first_gap.map_or(range.start, |gap| gap.end);
    let range = Some(offset..range.end.min(offset + FILE_FRAME_BYTES as u64))
        .filter(|it| !it.is_empty())?;
    let mut bytes = copy.read_buffer(stream, range.clone());
    if bytes.is_empty() {
        let read = results
            .run_operation(copy, DISK_TIMEOUT, move |copy, _| copy.read_bytes(stream, range));
        bytes = read.await.ok()?;
    }
    (!bytes.is_empty()).then_some((offset, bytes))
}
