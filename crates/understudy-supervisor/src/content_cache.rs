//! The content-addressed cache of the files that matches read.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use tempfile::NamedTempFile;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

const TEMPORARY_PREFIX: &str = "partial-";
const COPY_BUFFER_BYTES: usize = 256 << 10;
/// A file that changed more recently than this can change again without a new timestamp, so its
/// hash is not remembered.
const TIMESTAMP_GRANULARITY: Duration = Duration::from_secs(2);

/// Identifies one version of a host file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct FileVersion {
    device: u64,
    inode: u64,
    size: u64,
    changed_at: Duration,
}

impl FileVersion {
    fn new(metadata: &Metadata) -> Self {
        let changed_at =
            Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        Self { device: metadata.dev(), inode: metadata.ino(), size: metadata.size(), changed_at }
    }

    fn is_settled(&self) -> bool {
        SystemTime::UNIX_EPOCH + self.changed_at + TIMESTAMP_GRANULARITY < SystemTime::now()
    }
}

/// The hash and length of a file version. Its lock makes concurrent imports wait for the first.
type ImportSlot = Arc<Mutex<Option<(ContentHash, u64)>>>;

/// Private copies of host files, named by hash. A copy is unaffected by changes to its original.
#[derive(Debug)]
pub struct ContentCache {
    directory: PathBuf,
    last_used: Mutex<HashMap<ContentHash, Instant>>,
    imports: Mutex<HashMap<FileVersion, ImportSlot>>,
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
        Ok(Self { directory, last_used: Mutex::default(), imports: Mutex::default() })
    }

    /// Returns the canonical path of the cache.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns whether the cache holds `hash`, and counts that as a use. It does no I/O.
    pub fn contains_hash(&self, hash: &ContentHash) -> bool {
        self.lock_entries().get_mut(hash).map(|last_used| *last_used = Instant::now()).is_some()
    }

    /// Opens the content with `hash` for reading.
    pub fn open_content(&self, hash: &ContentHash) -> io::Result<File> {
        File::open(self.get_entry_path(hash))
    }

    /// Returns whether the cache holds `reference`, after importing it from its path if this host
    /// has the same content there. Other content is not imported: the path may name a hidden file.
    pub fn import_from_path(&self, reference: &ContentReference) -> bool {
        let import_path = || {
            let path = OsStr::from_bytes(&reference.path);
            let metadata = fs::metadata(path)?;
            if !metadata.is_file() || metadata.len() != reference.size {
                return Ok(false);
            }
            let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
            io::Result::Ok(self.import_file(&file, Some(reference.hash))?.0 == reference.hash)
        };
        self.contains_hash(&reference.hash) || import_path().unwrap_or(false)
    }

    /// Starts to insert content that arrives from elsewhere.
    pub fn begin_insert(
        self: &Arc<Self>,
        reference: &ContentReference,
    ) -> io::Result<ContentWriter> {
        let partial = PartialEntry::create_file(&self.directory)?;
        Ok(ContentWriter { cache: self.clone(), partial, expected: reference.clone() })
    }

    /// Removes the entries that are not in `in_use` and were last used more than `age` ago.
    pub fn remove_unused(&self, in_use: &HashSet<ContentHash>, age: Duration) -> io::Result<()> {
        let is_unused = |hash: &ContentHash, last_used: &mut Instant| {
            !in_use.contains(hash) && last_used.elapsed() >= age
        };
        // An open descriptor defers the slow release of the blocks until the lock is released.
        loop {
            let mut entries = self.lock_entries();
            let Some((hash, _)) = entries.extract_if(is_unused).next() else { break };
            let _file = self.open_content(&hash);
            let result = fs::remove_file(self.get_entry_path(&hash));
            drop(entries);
            result?;
        }
        let cached: HashSet<ContentHash> = self.lock_entries().keys().copied().collect();
        self.imports.lock().expect("lock is not poisoned").retain(|_, slot| {
            slot.try_lock()
                .map_or(true, |slot| slot.is_some_and(|(hash, _)| cached.contains(&hash)))
        });
        Ok(())
    }

    /// Copies a regular file into the cache, unless this version is there already or lacks the
    /// `expected_hash`, and returns its hash and length.
    pub(crate) fn import_file(
        &self,
        file: &File,
        expected_hash: Option<ContentHash>,
    ) -> io::Result<(ContentHash, u64)> {
        let is_expected =
            |hash: &ContentHash| expected_hash.is_none_or(|expected| expected == *hash);
        let version = FileVersion::new(&file.metadata()?);
        let is_settled = version.is_settled();
        let slot =
            self.imports.lock().expect("lock is not poisoned").entry(version).or_default().clone();
        let mut slot = slot.lock().expect("lock is not poisoned");
        if let Some(content) =
            slot.filter(|(hash, _)| !is_expected(hash) || self.contains_hash(hash))
        {
            return Ok(content);
        }
        let mut partial = PartialEntry::create_file(&self.directory)?;
        let mut source = BufReader::with_capacity(COPY_BUFFER_BYTES, file.take(version.size));
        io::copy(&mut source, &mut partial)?;
        let content = partial.get_identity();
        if is_expected(&content.0) {
            self.commit_entry(partial)?;
        }
        *slot = is_settled.then_some(content);
        Ok(content)
    }

    fn commit_entry(&self, partial: PartialEntry) -> io::Result<()> {
        let (hash, _) = partial.get_identity();
        let mut entries = self.lock_entries();
        // An existing entry stays, so that all processes share its page cache.
        if !entries.contains_key(&hash) {
            partial.file.persist(self.get_entry_path(&hash))?;
        }
        entries.insert(hash, Instant::now());
        Ok(())
    }

    fn lock_entries(&self) -> MutexGuard<'_, HashMap<ContentHash, Instant>> {
        self.last_used.lock().expect("lock is not poisoned")
    }

    fn get_entry_path(&self, hash: &ContentHash) -> PathBuf {
        self.directory.join(hash.to_string())
    }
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

    fn get_identity(&self) -> (ContentHash, u64) {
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
