//! Detects entries that were damaged after their insertion. Such an entry counts as absent, so the
//! next import or download replaces it.
//!
//! A write through the file system changes the [`EntryStatus`], which each use compares. Other damage
//! shows only in the hash, which an entry in use gets again after [`MAX_VERIFICATION_AGE`].

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, StatxFlags};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use super::ContentCache;
use super::import::copy_bytes;
use crate::Progress;

/// The time for which new replicas share one read of an unchanged entry.
pub const MAX_VERIFICATION_AGE: Duration = Duration::from_secs(60);

/// The metadata that changes with the content of an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct EntryStatus {
    inode: u64,
    size: u64,
    link_count: u32,
    /// The modification time and the change time.
    times: [(i64, u32); 2],
}

impl EntryStatus {
    /// Reads only cached metadata, so it does not wait for a hung disk.
    fn read_status(file: &File) -> io::Result<Self> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let status = rustix::fs::statx(file, "", flags, StatxFlags::BASIC_STATS)?;
        Ok(Self {
            inode: status.stx_ino,
            size: status.stx_size,
            link_count: status.stx_nlink,
            times: [status.stx_mtime, status.stx_ctime].map(|time| (time.tv_sec, time.tv_nsec)),
        })
    }
}

/// The latest successful comparison of an entry with its hash. The insertion is the first.
#[derive(Debug)]
pub(super) struct Verification {
    /// The status before the comparison, and the time after it. Never held during I/O.
    result: Mutex<(EntryStatus, Instant)>,
    /// Makes concurrent verifications wait, so that they share one read of the entry.
    read_lock: Mutex<()>,
    progress: Arc<Progress>,
}

impl Verification {
    pub fn new(file: &File) -> io::Result<Self> {
        let result = Mutex::new((EntryStatus::read_status(file)?, Instant::now()));
        Ok(Self { result, read_lock: Mutex::default(), progress: Arc::default() })
    }

    /// Returns whether this verification is younger than `max_age`, and `file` is unchanged since.
    pub fn covers_file(&self, file: &File, max_age: Duration) -> bool {
        let (status, finished_at) = *self.lock_result();
        finished_at.elapsed() < max_age && EntryStatus::read_status(file).ok() == Some(status)
    }

    /// Fails unless `file` has `hash`. It reads the file unless it [covers](Self::covers_file) it.
    fn verify_file(&self, file: &File, hash: &ContentHash, max_age: Duration) -> io::Result<()> {
        if self.covers_file(file, max_age) {
            return Ok(());
        }
        let (status, mut hasher) = (EntryStatus::read_status(file)?, blake3::Hasher::new());
        copy_bytes(OffsetReader { file, offset: 0 }, &mut hasher, &self.progress)?;
        if ContentHash(hasher.finalize().into()) != *hash {
            return Err(io::Error::other(format!("its bytes have the hash {}", hasher.finalize())));
        }
        *self.lock_result() = (status, Instant::now());
        Ok(())
    }

    fn lock_result(&self) -> MutexGuard<'_, (EntryStatus, Instant)> {
        self.result.lock().expect("lock is not poisoned")
    }
}

/// Reads a file without its offset, which other descriptors share.
struct OffsetReader<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for OffsetReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|count| self.offset += *count as u64)
    }
}

impl ContentCache {
    /// Returns whether the cache holds `reference` undamaged, with all its parts if it is a tree. It
    /// reads each entry that has changed since its verification, or whose verification has `max_age`.
    pub fn verify_content(
        &self,
        reference: &ContentReference,
        max_age: Duration,
        progress: &Progress,
    ) -> io::Result<bool> {
        let parts = self.lock_entries().tree_parts.get(&reference.hash).cloned();
        for hash in parts.iter().flatten().chain([&reference.hash]) {
            self.verify_entry(hash, max_age, progress)?;
        }
        Ok(self.contains_content(reference))
    }

    /// Like [`Self::verify_content`], for one entry. An error says nothing about the entry.
    pub(crate) fn verify_entry(
        &self,
        hash: &ContentHash,
        max_age: Duration,
        progress: &Progress,
    ) -> io::Result<bool> {
        let Some((verification, open_file)) = self.find_verification(hash) else {
            return Ok(false);
        };
        progress.set_dependency(&verification.progress);
        let file = open_file.map_or_else(|| File::open(self.get_entry_path(hash)), Ok);
        if file.as_ref().is_ok_and(|file| verification.covers_file(file, max_age)) {
            return Ok(self.contains_hash(hash));
        }
        let _guard = verification.read_lock.lock().expect("lock is not poisoned");
        // During a read the entry can expire, be replaced, or be found damaged.
        let lock_if_current = || {
            Some(self.lock_entries()).filter(|entries| {
                entries.verifications.get(hash).is_some_and(|it| Arc::ptr_eq(it, &verification))
            })
        };
        if lock_if_current().is_none() {
            return Ok(self.contains_hash(hash));
        }
        match file.and_then(|file| verification.verify_file(&file, hash, max_age)) {
            Ok(()) => {
                // The descriptor of a file that was only unlinked still serves the running matches.
                let is_unlinked = verification.lock_result().0.link_count == 0;
                if is_unlinked && let Some(mut entries) = lock_if_current() {
                    entries.damaged_hashes.insert(*hash);
                }
            }
            Err(error) => {
                if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
                {
                    return Err(error);
                }
                tracing::warn!(%hash, %error, "an entry of the content cache is damaged");
                let _file = lock_if_current().and_then(|mut entries| {
                    entries.damaged_hashes.insert(*hash);
                    entries.verifications.remove(hash);
                    entries.open_files.remove(hash)
                });
            }
        }
        Ok(self.contains_hash(hash))
    }

    /// Returns the verification of the entry with `hash`, and its descriptor if it is kept open.
    pub(super) fn find_verification(
        &self,
        hash: &ContentHash,
    ) -> Option<(Arc<Verification>, Option<File>)> {
        let entries = self.lock_entries();
        let verification = entries.verifications.get(hash)?.clone();
        Some((verification, entries.open_files.get(hash).and_then(|file| file.try_clone().ok())))
    }

    /// Returns the bytes of the entry with `hash`. It fails if they do not have that hash.
    pub(crate) fn read_entry(&self, hash: &ContentHash) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.open_content(hash)?.read_to_end(&mut bytes)?;
        if ContentHash(blake3::hash(&bytes).into()) != *hash {
            self.verify_entry(hash, Duration::ZERO, &Progress::default())?;
            return Err(create_damage_error(hash));
        }
        Ok(bytes)
    }

    /// Starts to copy `source` into the damaged file of `hash`, for the processes that have it open.
    pub(super) fn start_overwrite(&self, hash: &ContentHash, source: &File) -> io::Result<()> {
        let mut options = File::options();
        options.write(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
        let mut file = options.open(self.get_entry_path(hash))?;
        // Another name may be that of a foreign file.
        if EntryStatus::read_status(&file)?.link_count > 1 {
            return Ok(());
        }
        let (source, hash) = (source.try_clone()?, *hash);
        let overwrite_file = move || {
            let reader = OffsetReader { file: &source, offset: 0 };
            if let Err(error) = copy_bytes(reader, &mut file, &Progress::default()) {
                tracing::warn!(%hash, %error, "cannot overwrite a damaged entry of the content cache");
            }
        };
        thread::Builder::new().name("cache-repair".into()).spawn(overwrite_file).map(drop)
    }
}

pub(super) fn create_damage_error(hash: &ContentHash) -> io::Error {
    let message = format!("entry {hash} of the content cache is damaged");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;

    use super::*;

    #[test]
    #[should_panic(expected = "YH7")]
    fn a_new_replica_finds_recent_damage_that_keeps_the_status() {
        let directory = tempfile::tempdir().unwrap();
        let cache = Arc::new(ContentCache::open_directory(directory.path()).unwrap());
        let hash = ContentHash(blake3::hash(b"gold=100").into());
        let reference = ContentReference { hash, size: 8, path: b"/rules".to_vec() };
        let mut writer = cache.begin_insert(&reference).unwrap();
        writer.write_all(b"gold=100").unwrap();
        writer.finish_insert().unwrap();
        fs::write(cache.get_entry_path(&hash), "gold=900").unwrap();
        let (verification, file) = cache.find_verification(&hash).unwrap();
        *verification.lock_result() =
            (EntryStatus::read_status(&file.unwrap()).unwrap(), Instant::now());
        let result = cache.verify_content(&reference, MAX_VERIFICATION_AGE, &Progress::default());
        assert!(!result.unwrap(), "YH7: the damaged entry counts as intact");
    }

    #[test]
    fn damage_that_keeps_the_status_is_found_after_the_maximum_age_and_by_a_whole_read() {
        let directory = tempfile::tempdir().unwrap();
        let cache = Arc::new(ContentCache::open_directory(directory.path()).unwrap());
        let hash = ContentHash(blake3::hash(b"gold=100").into());
        let insert_damaged_entry = || {
            let reference = ContentReference { hash, size: 8, path: Vec::new() };
            let mut writer = cache.begin_insert(&reference).unwrap();
            writer.write_all(b"gold=100").unwrap();
            writer.finish_insert().unwrap();
            fs::write(cache.get_entry_path(&hash), "gold=900").unwrap();
            let (verification, file) = cache.find_verification(&hash).unwrap();
            verification.lock_result().0 = EntryStatus::read_status(&file.unwrap()).unwrap();
            assert!(cache.verify_entry(&hash, Duration::MAX, &Progress::default()).unwrap());
        };
        insert_damaged_entry();
        assert!(!cache.verify_entry(&hash, Duration::ZERO, &Progress::default()).unwrap());
        assert!(cache.find_open_content(&hash).is_none());
        insert_damaged_entry();
        assert!(cache.read_entry(&hash).is_err() && !cache.contains_hash(&hash));
    }
}
