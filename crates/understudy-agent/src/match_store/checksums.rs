//! The checksums of a segment, by which a later run of the agent finds the bytes that a power loss has
//! left intact. The length of a file does not show that: Linux can store it before the data.
//!
//! A segment `NAME` that the run `RUN` has created has the file `NAME.RUN.sums`, with one entry for each
//! append. Only that run appends to the segment. A later one cuts it after the last append that matches
//! its entry, syncs it and removes the checksums. A segment without checksums is valid and never changes.
//!
//! Earlier releases append without checksums, so a clean exit removes those of each incomplete copy,
//! unless it finds that the segment fails them.
//! After a crash they remain. Text beyond them is then kept if the host has not rebooted since.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use parking_lot::Mutex;
use understudy_supervisor::Progress;

use super::{BOOT_ID, RECORDING_FILE_NAME, RUN_NAME};

const EXTENSION: &str = "sums";

/// An entry is the length of the segment after an append, and a hash of the appended bytes.
type Entry = [[u8; 8]; 2];

fn create_entry(start: u64, mut bytes: impl Read) -> io::Result<Entry> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&start.to_le_bytes());
    let end = start + io::copy(&mut bytes, &mut hasher)?;
    Ok([end.to_le_bytes(), hasher.finalize().as_bytes().as_chunks().0[0]])
}

/// Returns the name of the segment and of the run, if `file_name` is that of a checksum file.
pub(super) fn parse_checksum_name(file_name: &str) -> Option<(&str, &str)> {
    file_name.strip_suffix(EXTENSION)?.strip_suffix('.')?.rsplit_once('.')
}

fn get_checksum_path(segment_path: &Path, run_name: &str) -> PathBuf {
    segment_path.with_added_extension(run_name).with_added_extension(EXTENSION)
}

/// A segment that this run of the agent has created. Only the writer thread opens one.
pub(super) struct OpenSegment {
    data: File,
    checksums: File,
    pub length: u64,
}

impl OpenSegment {
    /// Fails with `NotFound` unless `path` is a segment of this run, or `should_create` is set.
    pub fn open_files(path: &Path, should_create: bool) -> io::Result<Self> {
        let open_file = |path: &Path| {
            File::options().write(true).create(should_create).truncate(false).open(path)
        };
        // A journal keeps the order of these, so no new segment lacks its checksums after a power loss.
        let checksums = open_file(&get_checksum_path(path, &RUN_NAME))?;
        let data = open_file(path)?;
        Ok(Self { length: data.metadata()?.len(), data, checksums })
    }

    /// Appends all of `bytes` with their checksum, or nothing.
    pub fn append_bytes(self, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let (entry, entry_offset) =
            (create_entry(self.length, bytes)?, self.checksums.metadata()?.len());
        // Readers trust the length of the data, so it comes last and never shrinks below a whole append.
        let result = (self.checksums.write_all_at(entry.as_flattened(), entry_offset))
            .and_then(|()| self.data.write_all_at(bytes, self.length));
        if result.is_err() {
            self.data.set_len(self.length).and(self.checksums.set_len(entry_offset))?;
        }
        result
    }
}

/// Removes the segment of this run at `path` if it is empty.
pub(super) fn remove_empty_segment(path: &Path) {
    if fs::metadata(path).map_or(true, |metadata| metadata.len() == 0) {
        let _ = fs::remove_file(path);
        let _ = fs::remove_file(get_checksum_path(path, &RUN_NAME));
    }
}

/// Removes the checksums that this run has written for the segment at `path`, if there are any.
pub(super) fn remove_segment_checksums(path: &Path) -> io::Result<()> {
    match fs::remove_file(get_checksum_path(path, &RUN_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// A reader that fails with `TimedOut` from `deadline` on.
struct DeadlineReader {
    file: File,
    deadline: Instant,
}

impl Read for DeadlineReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if Instant::now() >= self.deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.file.read(buffer)
    }
}

/// Returns whether the segment of this run at `path` fails its checksums or a read before `deadline`.
fn is_segment_damaged(path: &Path, deadline: Instant) -> bool {
    let has_mismatch = || {
        let (file, checksums) =
            (File::open(path)?, File::open(get_checksum_path(path, &RUN_NAME))?);
        // The length is read first, so that a later append of a repair does not count as damage.
        let stored_length = file.metadata()?.len();
        let data = DeadlineReader { file, deadline };
        io::Result::Ok(find_valid_length(data, checksums, false)? < stored_length)
    };
    Instant::now() < deadline
        && has_mismatch().unwrap_or_else(|error| {
            !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::TimedOut)
        })
}

/// Removes the checksums that this run has written in `directory`, whose segments must be synced.
/// It keeps those of each segment that it finds damaged before `deadline`, and verifies nothing after it.
/// It skips the segments of the recording unless `includes_recording` is set.
pub(super) fn remove_own_checksums(
    directory: &Path,
    includes_recording: bool,
    deadline: Instant,
    progress: &Progress,
) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if let Some((segment_name, run_name)) = name.to_str().and_then(parse_checksum_name)
            && run_name == *RUN_NAME
            && (includes_recording || !segment_name.ends_with(RECORDING_FILE_NAME))
        {
            let path = directory.join(segment_name);
            if is_segment_damaged(&path, deadline) {
                tracing::warn!(path = %path.display(), "the segment fails its verification and keeps its checksums");
            } else {
                fs::remove_file(directory.join(name))?;
            }
            progress.record_advance();
        }
    }
    Ok(())
}

/// Returns the length of the prefix of `data` that `checksums` confirm. If `is_same_boot` and all of
/// them match, that includes the rest unless it has a zero byte, which a detached disk can leave.
fn find_valid_length(data: impl Read, checksums: File, is_same_boot: bool) -> io::Result<u64> {
    let (mut data, mut checksums) = (BufReader::new(data), BufReader::new(checksums));
    let (mut length, mut entry) = (0, Entry::default());
    loop {
        match checksums.read_exact(entry.as_flattened_mut()) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
            result => result?,
        }
        let end = u64::from_le_bytes(entry[0]);
        if create_entry(length, data.by_ref().take(end.saturating_sub(length)))? != entry {
            return Ok(length);
        }
        length = end;
    }
    let mut end = length;
    loop {
        let bytes = data.fill_buf()?;
        if !is_same_boot || bytes.contains(&0) {
            return Ok(length);
        }
        let byte_count @ 1.. = bytes.len() else { return Ok(end) };
        data.consume(byte_count);
        end += byte_count as u64;
    }
}

/// Fails if this run has checksums for the segment at `path`, and they do not confirm all of its bytes.
pub(super) fn verify_own_segment(path: &Path) -> io::Result<()> {
    let checksums = match File::open(get_checksum_path(path, &RUN_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let data = File::open(path)?;
    if find_valid_length(&data, checksums, false)? < data.metadata()?.len() {
        return Err(io::Error::other(format!("{} fails its checksums", path.display())));
    }
    Ok(())
}

/// Makes the segment at `path`, which the earlier run `run_name` has written, valid without its checksums.
/// If the disk does not allow that, it returns the length of the valid prefix.
pub(super) fn recover_segment(path: &Path, run_name: &str) -> io::Result<Option<u64>> {
    /// The valid lengths of such segments, by checksum file, so that each is read only once.
    static VALID_LENGTHS: Mutex<BTreeMap<PathBuf, u64>> = Mutex::new(BTreeMap::new());

    let checksum_path = get_checksum_path(path, run_name);
    let checksums = match File::open(&checksum_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    // Another thread may recover the segment too, and the writer may then reuse the name of an empty one.
    checksums.lock()?;
    if !checksum_path.try_exists()? {
        return Ok(None);
    }
    if !path.try_exists()? {
        return fs::remove_file(checksum_path).map(|()| None).or(Ok(Some(0)));
    }
    let data = File::open(path)?;
    let known_length = VALID_LENGTHS.lock().remove(&checksum_path);
    let length = known_length.map_or_else(
        || find_valid_length(&data, checksums.try_clone()?, run_name.ends_with(&*BOOT_ID)),
        Ok,
    )?;
    let stored_length = data.metadata()?.len();
    let remove_checksums = || {
        if length < stored_length {
            File::options().write(true).open(path)?.set_len(length)?;
            tracing::warn!(path = %path.display(), length, stored_length, "the end of the file fails its checksums and is discarded");
        }
        data.sync_all()?;
        fs::remove_file(&checksum_path)
    };
    if remove_checksums().is_ok() {
        return Ok(None);
    }
    VALID_LENGTHS.lock().insert(checksum_path, length);
    Ok(Some(length))
}
