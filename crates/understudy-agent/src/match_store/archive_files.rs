//! Archives on the disk that are either whole or absent, also after a power loss.
//!
//! Until it is synced, the archive `NAME` is the file `NAME.HASH.unsynced`. A run of the agent trusts such
//! a file only if it has written it, or has found that its content has that hash. The empty file `HASH.NAME.sum`
//! keeps the hash after the sync, so that later damage is found too.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use parking_lot::Mutex;
use tempfile::NamedTempFile;
use understudy_supervisor::Progress;

use super::segments::create_private_directory;

const UNSYNCED_EXTENSION: &str = "unsynced";
const CHECKSUM_EXTENSION: &str = "sum";
const VERIFIED_PART_BYTES: u64 = 1 << 20;

/// The unsynced archives that this run trusts: at most three for each match whose sync has not finished.
static TRUSTED_PATHS: LazyLock<Mutex<HashSet<PathBuf>>> = LazyLock::new(Mutex::default);

struct HashingWriter<'a> {
    file: &'a File,
    hasher: blake3::Hasher,
}

impl Write for HashingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = self.file.write(bytes)?;
        self.hasher.update(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

fn get_unsynced_path(path: &Path, hasher: &blake3::Hasher) -> PathBuf {
    path.with_added_extension(&*hasher.finalize().to_hex()).with_added_extension(UNSYNCED_EXTENSION)
}

fn get_checksum_path(directory: &Path, name: &str, hasher: &blake3::Hasher) -> PathBuf {
    directory.join(format!("{}.{name}.{CHECKSUM_EXTENSION}", hasher.finalize()))
}

/// Returns the path that `path` gets from a sync, if it is that of an unsynced archive.
fn find_synced_path(path: &Path) -> Option<PathBuf> {
    (path.extension()? == UNSYNCED_EXTENSION).then(|| path.with_extension("").with_extension(""))
}

/// An archive that has been written, and not synced.
pub(super) struct WrittenArchive {
    file: File,
    unsynced_path: PathBuf,
}

impl WrittenArchive {
    /// Syncs the content, or removes the archive. Linux reports a failed writeback to each descriptor that
    /// was open then, but to a later one only if no other has seen it.
    pub fn sync_content(self) -> io::Result<()> {
        self.file.sync_all().inspect_err(|_| {
            TRUSTED_PATHS.lock().remove(&self.unsynced_path);
            let synced_path = find_synced_path(&self.unsynced_path);
            for path in [self.unsynced_path].into_iter().chain(synced_path) {
                let _ = fs::remove_file(path);
            }
        })
    }
}

/// Creates the archive `name` in `directory` if `write_archive` succeeds. It is not synced yet.
pub(super) fn store_archive(
    directory: &Path,
    name: &str,
    write_archive: impl FnOnce(&mut (dyn Write + Send)) -> anyhow::Result<()>,
) -> anyhow::Result<WrittenArchive> {
    create_private_directory(directory)?;
    let file = NamedTempFile::new_in(directory)?;
    let mut writer = HashingWriter { file: file.as_file(), hasher: blake3::Hasher::new() };
    write_archive(&mut writer)?;
    let path = get_unsynced_path(&directory.join(name), &writer.hasher);
    File::create(get_checksum_path(directory, name, &writer.hasher))?;
    let file = file.persist(&path)?;
    TRUSTED_PATHS.lock().insert(path.clone());
    Ok(WrittenArchive { file, unsynced_path: path })
}

/// Gives the file `path`, which has just been synced, its final name if it is a trusted archive.
pub(super) fn finish_sync(path: &Path) -> io::Result<()> {
    let is_trusted = TRUSTED_PATHS.lock().contains(path);
    if let Some(synced_path) = find_synced_path(path).filter(|_| is_trusted) {
        fs::rename(path, synced_path)?;
        TRUSTED_PATHS.lock().remove(path);
    }
    Ok(())
}

fn open_optional_file(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn hash_file(mut file: &File, progress: &Progress) -> io::Result<blake3::Hasher> {
    let mut hasher = blake3::Hasher::new();
    while io::copy(&mut io::Read::take(file, VERIFIED_PART_BYTES), &mut hasher)? > 0 {
        progress.record_advance();
    }
    file.rewind()?;
    Ok(hasher)
}

/// Returns whether `file`, the unsynced form `unsynced_path` of the archive `path`, is whole.
fn verify_archive(
    file: &File,
    unsynced_path: &Path,
    path: &Path,
    progress: &Progress,
) -> io::Result<bool> {
    if TRUSTED_PATHS.lock().contains(unsynced_path) {
        return Ok(true);
    }
    let is_whole = get_unsynced_path(path, &hash_file(file, progress)?) == unsynced_path;
    if is_whole && unsynced_path.exists() {
        TRUSTED_PATHS.lock().insert(unsynced_path.to_owned());
    }
    Ok(is_whole)
}

/// Opens the archive `name` in `directory`, if that is whole.
pub(super) fn open_archive(
    directory: &Path,
    name: &str,
    progress: &Progress,
) -> io::Result<Option<File>> {
    let path = directory.join(name);
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    // In this order, a concurrent sync cannot hide the archive.
    let (checksum_suffix, mut has_checksum) = (format!(".{name}.{CHECKSUM_EXTENSION}"), false);
    for entry in entries {
        let unsynced_path = entry?.path();
        has_checksum |= unsynced_path.to_string_lossy().ends_with(&checksum_suffix);
        if find_synced_path(&unsynced_path).as_ref() == Some(&path)
            && let Some(file) = open_optional_file(&unsynced_path)?
            && verify_archive(&file, &unsynced_path, &path, progress)?
        {
            return Ok(Some(file));
        }
    }
    let Some(file) = open_optional_file(&path)? else { return Ok(None) };
    if has_checksum
        && !get_checksum_path(directory, name, &hash_file(&file, progress)?).try_exists()?
    {
        tracing::warn!(path = %path.display(), "the archive does not match its checksum");
        return Ok(None);
    }
    Ok(Some(file))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    const NAME: &str = "files.tar";

    /// Returns all files but the checksums.
    fn list_paths(directory: &Path) -> Vec<PathBuf> {
        let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_none_or(|it| it != CHECKSUM_EXTENSION)).collect()
    }

    fn read_archive(directory: &Path) -> Option<[u8; 5]> {
        let (file, mut bytes) =
            (open_archive(directory, NAME, &Progress::default()).unwrap()?, [0; 5]);
        file.read_exact_at(&mut bytes, 0).unwrap();
        Some(bytes)
    }

    #[test]
    fn a_later_run_trusts_an_unsynced_archive_only_if_it_has_its_hash() {
        for (content, expected) in [(*b"first", Some(*b"first")), ([0; 5], None)] {
            let directory = tempfile::tempdir().unwrap();
            store_archive(directory.path(), NAME, |output| Ok(output.write_all(b"first")?))
                .unwrap();
            let [path] = list_paths(directory.path()).try_into().unwrap();
            TRUSTED_PATHS.lock().remove(&path);
            fs::write(&path, content).unwrap();
            assert_eq!(read_archive(directory.path()), expected);
            finish_sync(&path).unwrap();
            assert_eq!(directory.path().join(NAME).exists(), expected.is_some());
            assert_eq!(read_archive(directory.path()), expected);
        }
    }

    #[test]
    fn a_synced_archive_that_is_damaged_counts_as_absent() {
        for damaged_content in [&b"fir\0\0"[..], b"fir"] {
            let directory = tempfile::tempdir().unwrap();
            store_archive(directory.path(), NAME, |output| Ok(output.write_all(b"first")?))
                .unwrap();
            list_paths(directory.path()).iter().for_each(|path| finish_sync(path).unwrap());
            assert_eq!(read_archive(directory.path()), Some(*b"first"));
            fs::write(directory.path().join(NAME), damaged_content).unwrap();
            assert_eq!(read_archive(directory.path()), None);
        }
    }

    #[test]
    fn a_failed_export_leaves_only_the_earlier_archive_and_a_later_one_replaces_it() {
        let directory = tempfile::tempdir().unwrap();
        let export_content = |content: &[u8], should_fail: bool| {
            let result = store_archive(directory.path(), NAME, |output| {
                output.write_all(content)?;
                anyhow::ensure!(!should_fail);
                Ok(())
            });
            assert_eq!(result.is_err(), should_fail);
            list_paths(directory.path()).iter().for_each(|path| finish_sync(path).unwrap());
            (read_archive(directory.path()), list_paths(directory.path()).len())
        };
        assert_eq!(export_content(b"wrong", true), (None, 0));
        assert_eq!(export_content(b"first", false), (Some(*b"first"), 1));
        assert_eq!(export_content(b"wrong", true), (Some(*b"first"), 1));
        assert_eq!(export_content(b"later", false), (Some(*b"later"), 1));
    }
}
