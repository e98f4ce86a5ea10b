//! A copy of an append-only file that may lack some ranges, because its disk was full or too slow.
//!
//! The copy consists of segments without gaps: the file `NAME` starts at offset 0, and `N.NAME` at
//! offset `N`. Their names and lengths therefore say which bytes are stored, also after a restart, and
//! a failed write needs no further write to record it. Segments may overlap. After a restart, a
//! length counts only once the [checksums](super::checksums) of the segment have confirmed it.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use tempfile::NamedTempFile;

use super::RUN_NAME;
use super::checksums::{
    OpenSegment, parse_checksum_name, recover_segment, remove_empty_segment,
    remove_segment_checksums, verify_own_segment,
};

/// The bound on the segments of one file. A write after a further gap fails. One that continues a segment
/// of an earlier run succeeds, so that a repair can fill each gap.
const MAX_SEGMENT_COUNT: usize = 256;

const JOIN_PART_BYTES: u64 = 1 << 20;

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
        Ok(Self::recover_segments(path)?.0)
    }

    /// Also returns whether all segments of earlier runs are recovered, without which none can be added.
    fn recover_segments(path: &Path) -> io::Result<(Self, bool)> {
        let (directory, name) = split_path(path)?;
        let parse_start = |segment_name: &str| match segment_name.strip_suffix(name)? {
            "" => Some(0),
            prefix => prefix.strip_suffix('.')?.parse::<u64>().ok(),
        };
        let entries = match fs::read_dir(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok((Self::default(), true));
            }
            result => result?,
        };
        let file_names =
            entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
        let file_names = || file_names.iter().filter_map(|file_name| file_name.to_str());
        let mut valid_lengths = HashMap::new();
        for (segment_name, run_name) in file_names().filter_map(parse_checksum_name) {
            if run_name != *RUN_NAME
                && parse_start(segment_name).is_some()
                && let Some(length) = recover_segment(&directory.join(segment_name), run_name)?
            {
                valid_lengths.insert(segment_name, length);
            }
        }
        let mut ranges = Vec::new();
        for (start, file_name) in file_names().filter_map(|name| Some((parse_start(name)?, name))) {
            let length = match valid_lengths.get(file_name) {
                Some(length) => *length,
                None => fs::metadata(directory.join(file_name))?.len(),
            };
            ranges.push(start..start.saturating_add(length));
        }
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| range.start);
        Ok((Self(ranges), valid_lengths.is_empty()))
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

/// Appends what the segment at `start` lacks of `bytes`, which belong at `offset`. Returns `None` if it
/// does not reach `offset`, or is not from this run of the agent.
fn extend_segment(path: &Path, start: u64, offset: u64, bytes: &[u8]) -> Option<io::Result<()>> {
    let segment = OpenSegment::open_files(&get_segment_path(path, start).ok()?, false).ok()?;
    let stored_count = segment.length.checked_sub(offset.checked_sub(start)?)?;
    Some(segment.append_bytes(bytes.get(stored_count as usize..).unwrap_or_default()))
}

/// Stores `bytes` at `offset`. Returns whether that has started a segment after a gap.
pub(super) fn write_segment(path: &Path, offset: u64, bytes: &[u8]) -> io::Result<bool> {
    if let Some(result) = extend_segment(path, 0, offset, bytes) {
        return result.map(|()| false);
    }
    create_private_directory(split_path(path)?.0)?;
    let (segments, is_recovered) = Segments::recover_segments(path)?;
    if !is_recovered {
        return Err(io::Error::other("a segment of an earlier run cannot be repaired"));
    }
    let start = segments.find_missing_offset(offset);
    let Some(bytes) = bytes.get((start - offset) as usize..).filter(|bytes| !bytes.is_empty())
    else {
        return Ok(false);
    };
    let mut adjacent_ranges = segments.0.iter().filter(|range| range.end == start).peekable();
    let follows_gap = start > 0 && adjacent_ranges.peek().is_none();
    if let Some(result) =
        adjacent_ranges.find_map(|range| extend_segment(path, range.start, start, bytes))
    {
        return result.map(|()| false);
    }
    if follows_gap && segments.0.len() >= MAX_SEGMENT_COUNT {
        return Err(io::Error::other(format!("the copy has {MAX_SEGMENT_COUNT} gaps already")));
    }
    let segment_path = get_segment_path(path, start)?;
    let result = OpenSegment::open_files(&segment_path, true)
        .and_then(|segment| segment.append_bytes(bytes));
    // A full disk would otherwise get an empty file for each write.
    result.inspect_err(|_| remove_empty_segment(&segment_path))?;
    Ok(segments.find_missing_offset(0) < start)
}

/// Replaces the segments of a copy without gaps by the file `path`, which is all that release 0.1.0 reads.
/// It gives up at `deadline`. A crash at any point leaves a whole copy. Only the writer thread may call it.
pub(super) fn join_segments(path: &Path, deadline: Instant) -> io::Result<()> {
    let (directory, name) = split_path(path)?;
    // Most copies have one segment, and a recovery would read all of it.
    let is_later_segment =
        |entry: fs::DirEntry| entry.path().extension().is_some_and(|it| it == name);
    if Instant::now() >= deadline || !fs::read_dir(directory)?.flatten().any(is_later_segment) {
        return Ok(());
    }
    let (segments, is_recovered) = Segments::recover_segments(path)?;
    let end = segments.get_end();
    if !is_recovered || segments.0.len() < 2 || segments.find_missing_offset(0) < end {
        return Ok(());
    }
    let mut file = NamedTempFile::new_in(directory)?;
    let mut offset = 0;
    while offset < end {
        if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let bytes = segments.read_bytes(path, offset..offset + JOIN_PART_BYTES)?;
        file.write_all(&bytes)?;
        offset += bytes.len() as u64;
    }
    // The joined file has no checksums, so a later run could not detect damage in it.
    for range in &segments.0 {
        verify_own_segment(&get_segment_path(path, range.start)?)?;
    }
    file.as_file().sync_all()?;
    // A later run would cut the joined file to the length in the checksums of the first segment.
    File::open(path)?.sync_all()?;
    remove_segment_checksums(path)?;
    File::open(directory)?.sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()?;
    segments.0.iter().filter(|range| range.start > 0).try_for_each(|range| {
        let segment_path = get_segment_path(path, range.start)?;
        fs::remove_file(&segment_path).and_then(|()| remove_segment_checksums(&segment_path))
    })
}

/// Creates `path` and its missing ancestors, accessible to the owner only.
pub(super) fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

#[cfg(test)]
pub(super) mod tests {
    use std::os::unix::fs::PermissionsExt;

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

    /// Makes the files in `directory` those of an earlier run of the agent.
    pub fn simulate_restart(directory: &Path) {
        for entry in fs::read_dir(directory).unwrap().collect::<Vec<_>>() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            fs::rename(directory.join(&name), directory.join(name.replace(&*RUN_NAME, "earlier")))
                .unwrap();
        }
    }

    pub fn read_prefix(path: &Path) -> Vec<u8> {
        let (segments, mut bytes) = (Segments::list_segments(path).unwrap(), Vec::new());
        while (bytes.len() as u64) < segments.find_missing_offset(0) {
            bytes.extend(segments.read_bytes(path, bytes.len() as u64..u64::MAX).unwrap());
        }
        bytes
    }

    #[test]
    fn a_later_run_trusts_only_the_bytes_that_match_their_checksums() {
        const CONTENT: &[u8] = b"one\0two\0six\0";
        // The name and the content of a file after a power loss, and the length that stays valid.
        let cases: [(&str, &[u8], usize); 6] = [
            ("console", CONTENT, 12),
            ("console", b"one\0two\0\0\0\0\0", 8),
            ("console", b"one\0\0\0\0\0six\0", 4),
            ("console", b"one\0tw", 4),
            ("console.earlier.sums", &[0; 48], 0),
            ("console.earlier.sums", &[], 0),
        ];
        for (name, content, expected_length) in cases {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("console");
            for offset in [0, 4, 8] {
                write_segment(&path, offset as u64, &CONTENT[offset..offset + 4]).unwrap();
            }
            simulate_restart(directory.path());
            fs::write(directory.path().join(name), content).unwrap();
            assert_eq!(read_prefix(&path), CONTENT[..expected_length], "{name} {content:?}");
            assert_eq!(write_segment(&path, 12, b"end").unwrap(), expected_length < 12);
            write_segment(&path, 0, CONTENT).unwrap();
            simulate_restart(directory.path());
            assert_eq!(read_prefix(&path), [CONTENT, b"end"].concat(), "{name} {content:?}");
        }
    }

    #[test]
    fn a_later_run_fills_the_gaps_of_a_copy_with_the_maximum_segment_count() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("console");
        let end = 2 * MAX_SEGMENT_COUNT as u64;
        for offset in (1..end).step_by(2) {
            write_segment(&path, offset, b"x").unwrap();
        }
        simulate_restart(directory.path());
        write_segment(&path, end + 1, b"x").unwrap_err();
        for offset in [0, 2, end, end + 1] {
            write_segment(&path, offset, b"x").unwrap();
        }
        assert_eq!(read_prefix(&path), b"xxxx");
    }

    #[test]
    fn serves_the_valid_prefix_from_a_disk_that_cannot_be_written() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("console");
        write_segment(&path, 0, b"one").and(write_segment(&path, 3, b"two")).unwrap();
        simulate_restart(directory.path());
        fs::write(&path, b"one\0\0\0").unwrap();
        let set_mode =
            |path: &Path, mode| fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
        set_mode(&path, 0o400);
        set_mode(directory.path(), 0o500);
        // Capabilities belong to a thread.
        let mut capabilities = rustix::thread::capabilities(None).unwrap();
        capabilities.effective -= rustix::thread::CapabilitySet::DAC_OVERRIDE;
        rustix::thread::set_capabilities(None, capabilities).unwrap();
        let prefixes = [read_prefix(&path), read_prefix(&path)];
        set_mode(directory.path(), 0o700);
        assert_eq!(prefixes, [b"one"; 2]);
    }
}
