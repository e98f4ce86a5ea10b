//! The content-addressed cache of the files that matches read.

mod deltas;
mod import;
mod memory;
mod space;
mod stored;
mod tree;

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use tempfile::NamedTempFile;
use understudy_protocol::files::ContentReference;
use understudy_protocol::files::store::ContentStore;
use understudy_protocol::ids::ContentHash;

pub(crate) use self::deltas::DeltaBase;
use self::deltas::StoredDelta;
pub(crate) use self::import::{
    FileStatus, FileVersion, Identity, MAX_PACKED_FILE_BYTES, SourceFile, copy_bytes,
    protect_mapped_pages,
};
use self::import::{ImportKey, ImportSlot};
pub use self::memory::ContentReader;
pub(crate) use self::memory::{LoadedContent, SealedContent};
use self::memory::{Loader, MemoryBudget, UnsealedContent};
pub use self::space::CacheLease;
use self::space::SpaceState;
pub use self::tree::TreePart;
use crate::Progress;

const TEMPORARY_PREFIX: &str = "partial-";

/// The entries in memory take at most this fraction of the memory of the host. The default of `memory_capacity`
/// leaves room for it.
const MEMORY_DIVISOR: u64 = 8;

/// The time for which an entry that no match uses stays in memory.
const MAX_IDLE_MEMORY_TIME: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct Entry {
    size: u64,
    last_used: Instant,
    /// Whether the file has failed a verification. The entry then counts as absent until it is replaced.
    is_damaged: bool,
    sealed: Option<Arc<SealedContent>>,
    loader: Arc<Loader>,
    delta: Option<Arc<StoredDelta>>,
}

impl Entry {
    fn new(size: u64) -> Self {
        let (last_used, loader) = (Instant::now(), Arc::default());
        Self { size, last_used, is_damaged: false, sealed: None, loader, delta: None }
    }

    fn get_disk_size(&self) -> u64 {
        self.delta.as_ref().map_or(self.size, |delta| delta.delta_bytes)
    }
}

#[derive(Debug, Default)]
struct Entries {
    by_hash: HashMap<ContentHash, Entry>,
    /// The parts of each complete tree, by the hash of its index.
    tree_parts: HashMap<ContentHash, HashSet<ContentHash>>,
    /// The sorted hashes of the files in each pack. All versions of a tree share them.
    pack_members: HashMap<ContentHash, Vec<ContentHash>>,
    /// The base of the next delta.
    delta_base: Option<Arc<dyn DeltaBase>>,
}

impl Entries {
    fn is_intact(&self, hash: &ContentHash) -> bool {
        self.by_hash.get(hash).is_some_and(|entry| !entry.is_damaged)
    }

    /// Removes and returns an entry that was last used `age` ago and before `lease_start`, and is neither `in_use`
    /// nor a part of a tree.
    fn take_unused(
        &mut self,
        in_use: &HashSet<ContentHash>,
        age: Duration,
        lease_start: Option<Instant>,
    ) -> Option<(ContentHash, Entry)> {
        let is_removable = |hash: &ContentHash, entry: &mut Entry| {
            entry.last_used.elapsed() >= age
                && lease_start.is_none_or(|start| entry.last_used < start)
                && !in_use.contains(hash)
                && !self.tree_parts.values().any(|parts| parts.contains(hash))
        };
        let (hash, entry) = self.by_hash.extract_if(is_removable).next()?;
        self.tree_parts.remove(&hash);
        self.pack_members.remove(&hash);
        Some((hash, entry))
    }

    /// Removes and returns the memory of the idle entries that are not `in_use`, alone or in a tree.
    fn take_idle_memory(&mut self, in_use: &HashSet<ContentHash>) -> Vec<Arc<SealedContent>> {
        let trees: Vec<_> = in_use.iter().filter_map(|hash| self.tree_parts.get(hash)).collect();
        let idle_entries = self.by_hash.iter_mut().filter(|(hash, entry)| {
            entry.last_used.elapsed() >= MAX_IDLE_MEMORY_TIME
                && !trees.iter().any(|parts| parts.contains(hash))
        });
        idle_entries.filter_map(|(_, entry)| entry.take_unshared_memory()).collect()
    }
}

/// Private copies of host files, named by hash. A copy is unaffected by changes to its original.
#[derive(Debug)]
pub struct ContentCache {
    directory: PathBuf,
    budget: Arc<MemoryBudget>,
    /// Never held during I/O, so that a hung disk blocks no lookup.
    entries: Mutex<Entries>,
    /// Held while a name in the directory and its item in `entries` change.
    directory_lock: Mutex<()>,
    imports: Mutex<HashMap<ImportKey, Arc<ImportSlot>>>,
    space: SpaceState,
    /// The images of the host.
    store: OnceLock<Arc<dyn ContentStore>>,
}

impl ContentCache {
    /// Creates an empty cache in `directory` for a host with `host_memory_bytes`. Entries are never
    /// synced to disk, so those of an earlier run are removed.
    pub fn open_directory(directory: impl AsRef<Path>, host_memory_bytes: u64) -> io::Result<Self> {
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
            budget: Arc::new(MemoryBudget::new(host_memory_bytes / MEMORY_DIVISOR)),
            entries: Mutex::default(),
            directory_lock: Mutex::default(),
            imports: Mutex::default(),
            space: SpaceState::default(),
            store: OnceLock::new(),
        })
    }

    /// Returns the canonical path of the cache.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns whether the cache holds `hash`, and counts that as a use. It does no I/O, and
    /// returns false for an entry that has failed a verification.
    pub fn contains_hash(&self, hash: &ContentHash) -> bool {
        self.lock_entries().by_hash.get_mut(hash).is_some_and(|entry| {
            entry.last_used = Instant::now();
            !entry.is_damaged
        })
    }

    pub(crate) fn find_size(&self, hash: &ContentHash) -> Option<u64> {
        self.lock_entries().by_hash.get(hash).map(|entry| entry.size)
    }

    /// Starts to insert content that arrives from elsewhere.
    pub fn begin_insert(
        self: &Arc<Self>,
        reference: &ContentReference,
    ) -> io::Result<ContentWriter> {
        let partial = self.create_partial_entry(reference.size)?;
        Ok(ContentWriter { cache: self.clone(), partial, expected: reference.clone() })
    }

    /// Inserts `bytes`, which are the content of `reference`, unless the cache holds them.
    pub fn insert_bytes(
        self: &Arc<Self>,
        reference: &ContentReference,
        bytes: &[u8],
        progress: &Progress,
    ) -> io::Result<()> {
        if self.preload_entry(&reference.hash, progress)? {
            return Ok(());
        }
        let mut writer = self.begin_insert(reference)?;
        copy_bytes(bytes, &mut writer, progress)?;
        writer.finish_insert()
    }

    /// Removes the entries that were last used more than `age` ago, unless they are in `in_use` or are
    /// parts of a tree that stays, or a lease covers them. The call counts as a use of `in_use`.
    pub fn remove_unused(&self, in_use: &HashSet<ContentHash>, age: Duration) -> io::Result<()> {
        in_use.iter().for_each(|hash| _ = self.contains_hash(hash));
        let idle_memory = self.lock_entries().take_idle_memory(in_use);
        drop(idle_memory);
        loop {
            let directory_guard = self.lock_directory();
            let lease_start = self.space.find_lease_start();
            let Some((hash, _entry)) = self.lock_entries().take_unused(in_use, age, lease_start)
            else {
                break;
            };
            // An open descriptor defers the slow release of the blocks until the lock is released.
            let _file = File::open(self.get_entry_path(&hash));
            let result = fs::remove_file(self.get_entry_path(&hash));
            drop(directory_guard);
            result?;
        }
        let cached: HashSet<ContentHash> = self.lock_entries().by_hash.keys().copied().collect();
        self.lock_imports().retain(|_, slot| {
            slot.result.try_lock().map_or(true, |result| {
                result.as_ref().is_some_and(|import| cached.contains(&import.identity.0))
            })
        });
        Ok(())
    }

    /// Starts an entry of about `expected_bytes`.
    fn create_partial_entry(&self, expected_bytes: u64) -> io::Result<PartialEntry> {
        Ok(PartialEntry {
            file: NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, &self.directory)?,
            is_linked: false,
            memory: self.budget.allocate_memory(expected_bytes)?,
            hasher: blake3::Hasher::new(),
        })
    }

    fn commit_entry(&self, partial: PartialEntry) -> io::Result<()> {
        let (hash, size) = partial.get_identity();
        let sealed = partial.memory.map(UnsealedContent::seal_content).transpose()?;
        self.persist_entry(
            hash,
            Entry { sealed, ..Entry::new(size) },
            partial.file,
            partial.is_linked,
        )
    }

    fn persist_entry(
        &self,
        hash: ContentHash,
        entry: Entry,
        file: NamedTempFile,
        is_linked: bool,
    ) -> io::Result<()> {
        let _guard = self.lock_directory();
        // An undamaged entry stays, so that all processes share its memory.
        if !self.contains_hash(&hash) {
            // A rename between two links to one file would leave both.
            if is_linked {
                let _ = fs::remove_file(self.get_entry_path(&hash));
            }
            file.persist(self.get_entry_path(&hash))?;
            self.lock_entries().by_hash.insert(hash, Entry { last_used: Instant::now(), ..entry });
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

/// A temporary file, its copy in memory if the budget allows one, and the hash of what was written to them.
#[derive(Debug)]
struct PartialEntry {
    file: NamedTempFile,
    /// Whether `file` is a hard link that has the bytes already, so that writes skip it.
    is_linked: bool,
    memory: Option<UnsealedContent>,
    hasher: blake3::Hasher,
}

impl PartialEntry {
    fn get_identity(&self) -> Identity {
        (ContentHash(self.hasher.finalize().into()), self.hasher.count())
    }
}

impl Write for PartialEntry {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = if self.is_linked { bytes.len() } else { self.file.write(bytes)? };
        if let Some(memory) = &mut self.memory {
            memory.write_all(&bytes[..byte_count])?;
        }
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
