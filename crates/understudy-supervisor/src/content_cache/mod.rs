//! The content-addressed cache of the files that matches read.

mod import;
mod tree;
mod verification;

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use rustix::process::{Resource, getrlimit};
use tempfile::NamedTempFile;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

pub(crate) use self::import::{FileVersion, Identity, MAX_PACKED_FILE_BYTES, SourceFile};
use self::import::{ImportKey, ImportSlot, TIMESTAMP_GRANULARITY};
pub use self::tree::TreePart;
pub use self::verification::MAX_VERIFICATION_AGE;
use self::verification::{Verification, create_damage_error};
use crate::Progress;

const TEMPORARY_PREFIX: &str = "partial-";

/// The bound on entries that are kept open. They also take at most a quarter of the descriptor limit.
/// Further entries are opened on each request.
const MAX_OPEN_ENTRY_COUNT: u64 = 4096;

#[derive(Debug, Default)]
struct Entries {
    last_used: HashMap<ContentHash, Instant>,
    /// Read-only descriptors, so that a process gets its content without a wait for the disk.
    open_files: HashMap<ContentHash, File>,
    /// The parts of each complete tree, by the hash of its index.
    tree_parts: HashMap<ContentHash, HashSet<ContentHash>>,
    /// The sorted hashes of the files in each pack. All versions of a tree share them.
    pack_members: HashMap<ContentHash, Vec<ContentHash>>,
    verifications: HashMap<ContentHash, Arc<Verification>>,
    /// The entries that have failed a verification, until they are replaced or expire.
    damaged_hashes: HashSet<ContentHash>,
}

impl Entries {
    /// Removes and returns an entry that `is_unused` and is no part of a tree.
    fn take_unused(
        &mut self,
        is_unused: impl Fn(&ContentHash, Instant) -> bool,
    ) -> Option<ContentHash> {
        let is_removable = |hash: &ContentHash, last_used: &mut Instant| {
            is_unused(hash, *last_used)
                && !self.tree_parts.values().any(|parts| parts.contains(hash))
        };
        let (hash, _) = self.last_used.extract_if(is_removable).next()?;
        self.tree_parts.remove(&hash);
        self.pack_members.remove(&hash);
        self.verifications.remove(&hash);
        self.damaged_hashes.remove(&hash);
        Some(hash)
    }
}

/// Private copies of host files, named by hash. A copy is unaffected by changes to its original.
#[derive(Debug)]
pub struct ContentCache {
    directory: PathBuf,
    /// The mount table from before the first import.
    pub(crate) initial_mount_table: Vec<u8>,
    /// Never held during I/O, so that a hung disk blocks no lookup.
    entries: Mutex<Entries>,
    /// Held while a name in the directory and its item in `entries` change.
    directory_lock: Mutex<()>,
    imports: Mutex<HashMap<ImportKey, Arc<ImportSlot>>>,
}

impl ContentCache {
    /// Creates an empty cache in `directory`. Entries are never synced to disk, so those of an
    /// earlier run are removed.
    pub fn open_directory(directory: impl AsRef<Path>) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let directory = fs::canonicalize(directory)?;
        for entry in fs::read_dir(&directory)? {
            let name = entry?.file_name();
            if name.as_bytes().starts_with(TEMPORARY_PREFIX.as_bytes())
                || blake3::Hash::from_hex(name.as_bytes()).is_ok()
            {
                fs::remove_file(directory.join(name))?;
            }
        }
        Ok(Self {
            directory,
            initial_mount_table: read_mount_table(),
            entries: Mutex::default(),
            directory_lock: Mutex::default(),
            imports: Mutex::default(),
        })
    }

    /// Returns the canonical path of the cache.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns whether the cache holds `hash`, and counts that as a use. It does no I/O, and
    /// returns false for an entry that has failed a verification.
    pub fn contains_hash(&self, hash: &ContentHash) -> bool {
        let mut entries = self.lock_entries();
        entries.last_used.get_mut(hash).map(|last_used| *last_used = Instant::now()).is_some()
            && !entries.damaged_hashes.contains(hash)
    }

    /// Opens the content with `hash` for reading, unless it has failed a verification.
    pub fn open_content(&self, hash: &ContentHash) -> io::Result<File> {
        if self.lock_entries().damaged_hashes.contains(hash) {
            return Err(create_damage_error(hash));
        }
        File::open(self.get_entry_path(hash))
    }

    /// Returns the content with `hash` if it is kept open, and unchanged since its verification. It does no
    /// I/O. The file offset is shared, so the caller reads at explicit offsets.
    pub fn find_open_content(&self, hash: &ContentHash) -> Option<File> {
        let (verification, file) = self.find_verification(hash)?;
        file.filter(|file| verification.covers_file(file, Duration::MAX))
    }

    /// Like [`Self::find_open_content`], but it hashes a changed entry, and opens one that is not kept open.
    pub fn open_verified_content(
        &self,
        hash: &ContentHash,
        progress: &Progress,
    ) -> io::Result<File> {
        self.verify_entry(hash, Duration::MAX, progress)?;
        self.find_open_content(hash).map_or_else(|| self.open_content(hash), Ok)
    }

    /// Fails unless the disk has room for `required_bytes`, so that a copy does not fill it in vain.
    pub fn check_free_space(&self, required_bytes: u64) -> io::Result<()> {
        let status = rustix::fs::statvfs(&self.directory)?;
        let free_bytes = status.f_bavail.saturating_mul(status.f_frsize);
        if required_bytes > free_bytes {
            let directory = self.directory.display();
            let message =
                format!("{required_bytes} bytes are needed, and {directory} has {free_bytes} free");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    /// Starts to insert content that arrives from elsewhere.
    pub fn begin_insert(
        self: &Arc<Self>,
        reference: &ContentReference,
    ) -> io::Result<ContentWriter> {
        let partial = PartialEntry::create_file(&self.directory)?;
        Ok(ContentWriter { cache: self.clone(), partial, expected: reference.clone() })
    }

    /// Removes the entries that were last used more than `age` ago, unless they are in `in_use` or are
    /// parts of a tree that stays. The call counts as a use of `in_use`.
    pub fn remove_unused(&self, in_use: &HashSet<ContentHash>, age: Duration) -> io::Result<()> {
        in_use.iter().for_each(|hash| _ = self.contains_hash(hash));
        let is_unused = |hash: &ContentHash, last_used: Instant| {
            !in_use.contains(hash) && last_used.elapsed() >= age
        };
        // An open descriptor defers the slow release of the blocks until the lock is released.
        loop {
            let directory_guard = self.lock_directory();
            let Some(hash) = self.lock_entries().take_unused(is_unused) else { break };
            let file = self.lock_entries().open_files.remove(&hash);
            let _file = file.or_else(|| self.open_content(&hash).ok());
            let result = fs::remove_file(self.get_entry_path(&hash));
            drop(directory_guard);
            result?;
        }
        let cached: HashSet<ContentHash> = self.lock_entries().last_used.keys().copied().collect();
        self.lock_imports().retain(|_, slot| {
            slot.result.try_lock().map_or(true, |result| {
                result.as_ref().is_some_and(|import| cached.contains(&import.identity.0))
            })
        });
        Ok(())
    }

    fn commit_entry(&self, partial: PartialEntry) -> io::Result<()> {
        let (hash, _) = partial.get_identity();
        let _guard = self.lock_directory();
        // An undamaged entry stays, so that all processes share its page cache.
        if !self.contains_hash(&hash) {
            let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
            let open_count = self.lock_entries().open_files.len() as u64;
            let has_room = open_count < MAX_OPEN_ENTRY_COUNT.min(descriptor_limit / 4);
            // A later write then changes the time, however coarse it is.
            partial.file.as_file().set_modified(SystemTime::now() - 2 * TIMESTAMP_GRANULARITY)?;
            let file = File::open(partial.file.path())?;
            let is_damaged = self.lock_entries().damaged_hashes.contains(&hash);
            if is_damaged && let Err(error) = self.start_overwrite(&hash, &file) {
                tracing::debug!(%hash, %error, "cannot open a damaged entry of the content cache");
            }
            partial.file.persist(self.get_entry_path(&hash))?;
            let verification = Arc::new(Verification::new(&file)?);
            let _unlinked_file = self.lock_entries().open_files.remove(&hash);
            let mut entries = self.lock_entries();
            entries.last_used.insert(hash, Instant::now());
            entries.verifications.insert(hash, verification);
            entries.damaged_hashes.remove(&hash);
            entries.open_files.extend(has_room.then_some((hash, file)));
        }
        Ok(())
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().expect("lock is not poisoned")
    }

    fn lock_directory(&self) -> MutexGuard<'_, ()> {
        self.directory_lock.lock().expect("lock is not poisoned")
    }

    fn lock_imports(&self) -> MutexGuard<'_, HashMap<ImportKey, Arc<ImportSlot>>> {
        self.imports.lock().expect("lock is not poisoned")
    }

    fn get_entry_path(&self, hash: &ContentHash) -> PathBuf {
        self.directory.join(hash.to_string())
    }
}

/// Returns the `mountinfo` of this thread, or nothing if it cannot be read.
pub(crate) fn read_mount_table() -> Vec<u8> {
    fs::read("/proc/thread-self/mountinfo").unwrap_or_default()
}

/// A temporary file and the hash of what was written to it.
#[derive(Debug)]
struct PartialEntry {
    file: NamedTempFile,
    hasher: blake3::Hasher,
}

impl PartialEntry {
    fn create_file(directory: &Path) -> io::Result<Self> {
        let file = NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, directory)?;
        Ok(Self { file, hasher: blake3::Hasher::new() })
    }

    fn get_identity(&self) -> Identity {
        (ContentHash(self.hasher.finalize().into()), self.hasher.count())
    }
}

impl Write for PartialEntry {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = self.file.write(bytes)?;
        self.hasher.update(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Receives the bytes of one entry. Dropping it without [`Self::finish_insert`] discards them.
#[derive(Debug)]
pub struct ContentWriter {
    cache: Arc<ContentCache>,
    partial: PartialEntry,
    expected: ContentReference,
}

impl ContentWriter {
    /// Adds the entry to the cache, if the written bytes have the expected hash.
    pub fn finish_insert(self) -> io::Result<()> {
        let (hash, size) = self.partial.get_identity();
        if (hash, size) != (self.expected.hash, self.expected.size) {
            let ContentReference { hash: expected_hash, size: expected_size, .. } = self.expected;
            let message = format!(
                "received {size} bytes with hash {hash}, expected {expected_size} bytes with hash {expected_hash}"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.cache.commit_entry(self.partial)
    }
}

impl Write for ContentWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.partial.hasher.count() + bytes.len() as u64 > self.expected.size {
            let message = format!("content exceeds its announced {} bytes", self.expected.size);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.partial.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.partial.flush()
    }
}
