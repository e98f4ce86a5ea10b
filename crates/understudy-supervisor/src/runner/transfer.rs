//! State transfer between two processes on this host.

use crate::{ChunkBuffer, SnapshotError, SnapshotPort};

/// Runs one staging pass from `source` to `target`, and returns the bytes of its chunks.
pub fn stage_pages(source: &SnapshotPort, target: &SnapshotPort) -> Result<usize, SnapshotError> {
    let mut pass = source.begin_staging(&target.begin_load()?)?;
    let byte_count = load_chunks(target, || pass.read_chunk())?;
    target.finish_staging()?;
    Ok(byte_count)
}

/// Makes `target` a live copy of `source`, and returns the bytes of the chunks that this took.
pub fn transfer_snapshot(
    source: &SnapshotPort,
    target: &SnapshotPort,
) -> Result<usize, SnapshotError> {
    let mut snapshot = source.take_snapshot(&target.begin_load()?)?;
    let byte_count = load_chunks(target, || snapshot.read_chunk())?;
    target.finish_load()?;
    Ok(byte_count)
}

fn load_chunks(
    target: &SnapshotPort,
    mut read_chunk: impl FnMut() -> Result<Option<ChunkBuffer>, SnapshotError>,
) -> Result<usize, SnapshotError> {
    let mut byte_count = 0;
    while let Some(chunk) = read_chunk()? {
        target.load_chunk(&chunk)?;
        byte_count += chunk.len();
    }
    Ok(byte_count)
}
