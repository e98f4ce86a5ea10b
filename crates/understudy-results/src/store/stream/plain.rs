//! The parts of a stream that are served from files of an earlier release. They count as synced.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::StreamCopy;
use crate::ByteRanges;
use crate::store::chunk::is_resource_shortage;
use crate::store::plain_file::PlainFile;

#[derive(Default)]
pub(super) struct PlainParts {
    /// Each with the offset of its first byte.
    pub files: Vec<(u64, Arc<PlainFile>)>,
    /// The bytes of those files that no read has found damaged.
    pub ranges: ByteRanges,
}

impl StreamCopy {
    /// Serves `file` as the bytes from `start` on.
    pub fn add_plain_file(&self, start: u64, file: PlainFile) {
        let (range, mut state) = (start..start + file.digest.length, self.state.lock());
        // A second index would accept damage that the first detects.
        if !range.is_empty() && state.plain.files.iter().all(|(_, it)| it.path != file.path) {
            state.plain.ranges.insert(range);
            state.plain.files.push((start, Arc::new(file)));
        }
    }

    /// Returns bytes from the start of `range` on, or none if no plain file has them.
    pub(super) fn read_plain_file(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let state = self.state.lock();
        let mut files =
            state.plain.files.iter().filter(|_| state.plain.ranges.contains(&range.start));
        let part =
            files.find(|(start, it)| (*start..start + it.digest.length).contains(&range.start));
        let Some((start, file)) = part.cloned() else { return Ok(Vec::new()) };
        drop(state);
        let position = range.start - start;
        let mut bytes = file.read_block(position).inspect_err(|error| {
            if !is_resource_shortage(error) {
                tracing::error!(path = %file.path.display(), %error, "cannot read a chunk");
                let mut state = self.state.lock();
                state.plain.ranges.remove(range.start..start + file.find_block_end(position));
                state.digest = None;
            }
        })?;
        bytes.truncate((range.end - range.start) as usize);
        Ok(bytes)
    }
}
