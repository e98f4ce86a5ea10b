//! A copy of an append-only file that may lack some ranges, because its disk was full or too slow.
//!
//! The copy consists of segments without gaps: the file `NAME` starts at offset 0, and `N.NAME` at
//! offset `N`. Their names and lengths therefore say which bytes are stored, also after a restart, and
//! a failed write needs no further write to record it. Segments may overlap.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

/// The bound on the segments of one file. A write that would need another one fails.
const MAX_SEGMENT_COUNT: usize = 256;

fn split_path(path: &Path) -> io::Result<(&Path, &str)> {
    let parts = path.parent().zip(path.file_name().and_then(|name| name.to_str()));
    parts.ok_or_else(|| io::ErrorKind::InvalidFilename.into())
}

fn get_segment_path(path: &Path, start: u64) -> io::Result<PathBuf> {
    let (directory, name) = split_path(path)?;
    Ok(if start == 0 { path.to_owned() } else { directory.join(format!("{start}.{name}")) })
}

/// The ranges of the segments of one file, sorted by their starts. None is empty.
#[derive(Debug, Default)]
pub(crate) struct Segments(Vec<Range<u64>>);

impl Segments {
    pub fn list_segments(path: &Path) -> io::Result<Self> {
        let (directory, name) = split_path(path)?;
        let parse_start = |segment_name: &str| match segment_name.strip_suffix(name)? {
            "" => Some(0),
            prefix => prefix.strip_suffix('.')?.parse::<u64>().ok(),
        };
        let entries = match fs::read_dir(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            result => result?,
        };
        let mut ranges = Vec::new();
        for entry in entries {
            let entry = entry?;
            if let Some(start) = entry.file_name().to_str().and_then(parse_start) {
                ranges.push(start..start.saturating_add(entry.metadata()?.len()));
            }
        }
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| range.start);
        Ok(Self(ranges))
    }

    /// Returns the offset after the last stored byte.
    pub fn get_end(&self) -> u64 {
        self.0.iter().map(|range| range.end).max().unwrap_or(0)
    }

    /// Returns the first offset from `offset` on whose byte is not stored.
    pub fn find_missing_offset(&self, offset: u64) -> u64 {
        let skip_range = |offset, range: &Range<u64>| match range.contains(&offset) {
            true => range.end,
            false => offset,
        };
        self.0.iter().fold(offset, skip_range)
    }

    /// Returns the first offset from `offset` on whose byte is stored.
    pub fn find_stored_offset(&self, offset: u64) -> Option<u64> {
        self.0.iter().find(|range| range.end > offset).map(|range| range.start.max(offset))
    }

    /// Returns stored bytes from the start of `range` on, up to the end of one segment.
    pub fn read_bytes(&self, path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
        let Some(segment) = self.0.iter().find(|segment| segment.contains(&range.start)) else {
            return Ok(Vec::new());
        };
        let mut bytes = vec![0; segment.end.min(range.end).saturating_sub(range.start) as usize];
        File::open(get_segment_path(path, segment.start)?)?
            .read_exact_at(&mut bytes, range.start - segment.start)?;
        Ok(bytes)
    }
}

/// Stores `bytes` at `offset`. Returns whether that has started a segment after a gap.
pub(super) fn write_segment(path: &Path, offset: u64, bytes: &[u8]) -> io::Result<bool> {
    if let Ok(file) = File::options().write(true).open(path)
        && file.metadata()?.len() >= offset
    {
        return file.write_all_at(bytes, offset).map(|()| false);
    }
    create_private_directory(split_path(path)?.0)?;
    let Segments(ranges) = Segments::list_segments(path)?;
    let adjacent = ranges.iter().find(|range| (range.start..=range.end).contains(&offset));
    if adjacent.is_none() && ranges.len() >= MAX_SEGMENT_COUNT {
        return Err(io::Error::other(format!("the copy has {MAX_SEGMENT_COUNT} gaps already")));
    }
    let start = adjacent.map_or(offset, |range| range.start);
    let segment_path = get_segment_path(path, start)?;
    let file = File::options().write(true).create(true).truncate(false).open(&segment_path)?;
    let result = file.write_all_at(bytes, offset - start);
    if result.is_err() && file.metadata()?.len() == 0 {
        // A full disk would otherwise get an empty file for each write.
        fs::remove_file(segment_path)?;
    }
    result.map(|()| adjacent.is_none() && start > 0)
}

/// Creates `path` and its missing ancestors, accessible to the owner only.
pub(super) fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_exactly_the_written_bytes_after_writes_in_any_order() {
        let content: Vec<u8> = (1..=200).collect();
        for seed in 0..50 {
            let mut random = fastrand::Rng::with_seed(seed);
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("match/console");
            let mut is_written = [false; 200];
            for _ in 0..random.usize(..20) {
                let start = random.usize(..content.len());
                let range = start..content.len().min(start + random.usize(1..40));
                write_segment(&path, start as u64, &content[range.clone()]).unwrap();
                is_written[range].fill(true);
            }
            let segments = Segments::list_segments(&path).unwrap();
            for offset in 0..content.len() {
                let find_offset = |expected| {
                    (offset..content.len())
                        .find(|it| is_written[*it] == expected)
                        .map(|it| it as u64)
                };
                let missing_offset = find_offset(false).unwrap_or(content.len() as u64);
                assert_eq!(segments.find_missing_offset(offset as u64), missing_offset);
                assert_eq!(segments.find_stored_offset(offset as u64), find_offset(true));
                let bytes = segments.read_bytes(&path, offset as u64..u64::MAX).unwrap();
                assert_eq!(bytes.is_empty(), !is_written[offset], "seed {seed}");
                assert!(content[offset..missing_offset as usize].starts_with(&bytes));
            }
        }
    }
}
