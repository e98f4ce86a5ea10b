//! The bytes of a stream that the disk has not synced yet.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::chunk::MAX_PAYLOAD_BYTES;
use crate::ByteRanges;

/// The bound on the buffers of a host: several seconds of 150 recorded matches. Bytes beyond it are
/// dropped, which leaves a gap in this copy until it is fetched from another.
pub(super) const MAX_BUFFERED_BYTES: usize = 64 << 20;

/// What each stream can buffer regardless of that bound, so that a flood of another match drops nothing.
const RESERVED_BYTES: usize = 256 << 10;

pub(super) struct Buffer {
    /// By offset. They do not overlap.
    parts: BTreeMap<u64, Vec<u8>>,
    ranges: ByteRanges,
    byte_count: usize,
    /// The sum of `byte_count` over the host.
    total_byte_count: Arc<AtomicUsize>,
}

impl Buffer {
    pub fn new(total_byte_count: Arc<AtomicUsize>) -> Self {
        Self { parts: BTreeMap::new(), ranges: ByteRanges::new(), byte_count: 0, total_byte_count }
    }

    pub fn get_ranges(&self) -> &ByteRanges {
        &self.ranges
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether bytes that are written, but not synced, should make room for unwritten ones.
    pub fn is_under_pressure(&self) -> bool {
        self.byte_count > RESERVED_BYTES / 2
            && self.total_byte_count.load(Relaxed) > MAX_BUFFERED_BYTES / 2
    }

    pub fn has_capacity(&self, byte_count: usize) -> bool {
        self.byte_count + byte_count <= RESERVED_BYTES
            || self.total_byte_count.load(Relaxed) + byte_count <= MAX_BUFFERED_BYTES
    }

    /// Adds those of `bytes`, which belong at `offset`, that it lacks.
    pub fn insert_bytes(&mut self, offset: u64, bytes: &[u8]) {
        let range = offset..offset + bytes.len() as u64;
        let mut next_offset = offset;
        while let Some(gap) = { self.ranges.gaps(&(next_offset..range.end)).next() } {
            next_offset = gap.end.min(gap.start + MAX_PAYLOAD_BYTES as u64);
            let bytes = &bytes[(gap.start - offset) as usize..(next_offset - offset) as usize];
            match self.parts.range_mut(..gap.start).next_back() {
                Some((start, part))
                    if start + part.len() as u64 == gap.start
                        && part.len() + bytes.len() <= MAX_PAYLOAD_BYTES =>
                {
                    part.extend_from_slice(bytes)
                }
                _ => drop(self.parts.insert(gap.start, bytes.to_vec())),
            }
            self.ranges.insert(gap.start..next_offset);
            self.byte_count += bytes.len();
            self.total_byte_count.fetch_add(bytes.len(), Relaxed);
        }
    }

    /// Returns bytes from the start of `range` on: at most `MAX_PAYLOAD_BYTES`, and none in a gap.
    pub fn get_bytes(&self, range: Range<u64>) -> &[u8] {
        let Some((start, part)) = self.parts.range(..=range.start).next_back() else { return &[] };
        let end = (part.len() as u64).min(range.end.saturating_sub(*start));
        part.get((range.start - start) as usize..end as usize).unwrap_or_default()
    }

    pub fn remove_range(&mut self, range: Range<u64>) {
        while !range.is_empty()
            && let Some((&start, part)) = self.parts.range(..range.end).next_back()
            && start + part.len() as u64 > range.start
        {
            let part = self.parts.remove(&start).expect("the key was just found");
            let [first_index, end_index] = [range.start, range.end]
                .map(|offset| offset.saturating_sub(start).min(part.len() as u64) as usize);
            for (start, rest) in [(start, &part[..first_index]), (range.end, &part[end_index..])] {
                if !rest.is_empty() {
                    self.parts.insert(start, rest.to_vec());
                }
            }
            self.ranges.remove(range.clone());
            self.byte_count -= end_index - first_index;
            self.total_byte_count.fetch_sub(end_index - first_index, Relaxed);
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.total_byte_count.fetch_sub(self.byte_count, Relaxed);
    }
}
