//! Committed output and recording bytes that the disk has not taken.
//!
//! A backup learns of a commit after its primary, so one that is replaced never writes the latest bytes.
//! Downloads and repairs read them from here, and a repair on this host thereby repeats the write.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// The bound on all files together. On overflow the file with the most bytes loses its oldest ones.
const MAX_TOTAL_BYTES: usize = 64 << 20;

/// The share of the bound that a part uses besides its bytes.
const PART_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
struct FileParts {
    /// By offset. Those of two replicas on one host can overlap.
    parts: BTreeMap<u64, Vec<u8>>,
    byte_count: usize,
}

#[derive(Default)]
pub(crate) struct UnwrittenBytes {
    files: HashMap<PathBuf, FileParts>,
    byte_count: usize,
}

impl UnwrittenBytes {
    pub(super) fn insert_part(&mut self, path: &Path, offset: u64, bytes: Vec<u8>) {
        // No part contains another, so their ends have the order of their offsets.
        let range = offset..offset + bytes.len() as u64;
        if self.read_bytes(path, range.clone()).len() == bytes.len() {
            return;
        }
        self.remove_range(path, range);
        let file = self.files.entry(path.to_owned()).or_default();
        file.byte_count += bytes.len() + PART_OVERHEAD_BYTES;
        self.byte_count += bytes.len() + PART_OVERHEAD_BYTES;
        file.parts.insert(offset, bytes);
        while self.byte_count > MAX_TOTAL_BYTES
            && let Some((path, file)) = self.files.iter().max_by_key(|(_, file)| file.byte_count)
            // Dropping an eighth makes this search rare.
            && let Some((offset, bytes)) = file.parts.iter().nth(file.parts.len() / 8)
        {
            self.remove_range(&path.clone(), 0..offset + bytes.len() as u64);
        }
    }

    /// Removes the parts that are wholly within `range`.
    pub(super) fn remove_range(&mut self, path: &Path, range: Range<u64>) {
        let Some(file) = self.files.get_mut(path) else { return };
        let is_covered =
            |offset: &u64, bytes: &mut Vec<u8>| offset + bytes.len() as u64 <= range.end;
        for (_, bytes) in file.parts.extract_if(range.clone(), is_covered) {
            file.byte_count -= bytes.len() + PART_OVERHEAD_BYTES;
            self.byte_count -= bytes.len() + PART_OVERHEAD_BYTES;
        }
        if file.parts.is_empty() {
            self.files.remove(path);
        }
    }

    pub(super) fn list_paths(&self) -> Vec<PathBuf> {
        self.files.keys().cloned().collect()
    }

    /// Returns the parts that end after `offset`, with their offsets.
    fn list_parts(&self, path: &Path, offset: u64) -> impl Iterator<Item = (u64, &[u8])> {
        let parts = self.files.get(path).into_iter().flat_map(move |file| {
            let start = file.parts.range(..=offset).next_back().map_or(offset, |(start, _)| *start);
            file.parts.range(start..).map(|(start, bytes)| (*start, &bytes[..]))
        });
        parts.filter(move |(start, bytes)| start + bytes.len() as u64 > offset)
    }

    /// Returns the bytes from the start of `range` up to its end or the first gap.
    pub fn read_bytes(&self, path: &Path, range: Range<u64>) -> Vec<u8> {
        let mut result = Vec::new();
        for (start, bytes) in self.list_parts(path, range.start) {
            let offset = range.start + result.len() as u64;
            if start > offset || offset >= range.end {
                break;
            }
            let length = (bytes.len() as u64).min(range.end - start);
            result.extend(&bytes[(offset - start) as usize..length as usize]);
        }
        result
    }

    /// Returns the first offset from `offset` on whose byte is here.
    pub fn find_stored_offset(&self, path: &Path, offset: u64) -> Option<u64> {
        self.list_parts(path, offset).next().map(|(start, _)| start.max(offset))
    }

    /// Returns the offset after the last byte, or 0.
    pub fn get_end(&self, path: &Path) -> u64 {
        let part = self.files.get(path).and_then(|file| file.parts.last_key_value());
        part.map_or(0, |(offset, bytes)| offset + bytes.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_exactly_the_inserted_bytes_of_overlapping_parts() {
        let (content, path) = (Vec::from_iter(1..=200), Path::new("console"));
        for seed in 0..200 {
            let (mut random, mut buffer) =
                (fastrand::Rng::with_seed(seed), UnwrittenBytes::default());
            let mut is_inserted = [false; 200];
            for _ in 0..random.usize(..30) {
                let start = random.usize(..200);
                let range = start..200.min(start + random.usize(1..40));
                buffer.insert_part(path, start as u64, content[range.clone()].into());
                is_inserted[range].fill(true);
            }
            for offset in 0..200 {
                let find_offset = |expected| (offset..200).find(|it| is_inserted[*it] == expected);
                let end = find_offset(false).unwrap_or(200).min(offset + 50);
                let start = offset as u64;
                assert_eq!(buffer.read_bytes(path, start..start + 50), content[offset..end]);
                assert_eq!(
                    buffer.find_stored_offset(path, start),
                    find_offset(true).map(|it| it as u64)
                );
            }
            buffer.remove_range(path, 0..buffer.get_end(path));
            assert_eq!((buffer.byte_count, buffer.files.len()), (0, 0));
        }
    }

    #[test]
    fn an_overflow_drops_the_oldest_bytes_of_the_largest_file() {
        let mut buffer = UnwrittenBytes::default();
        let [small_path, large_path] = ["small", "large"].map(Path::new);
        buffer.insert_part(small_path, 0, b"line".into());
        (0..100).for_each(|index| buffer.insert_part(large_path, index << 20, vec![1; 1 << 20]));
        assert!(buffer.byte_count <= MAX_TOTAL_BYTES);
        assert_eq!(buffer.read_bytes(small_path, 0..4), b"line");
        assert_eq!(buffer.read_bytes(large_path, 50 << 20..u64::MAX).len(), 50 << 20);
    }
}
