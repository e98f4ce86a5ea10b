//! Keeps the index of the system files of this host current.

use std::collections::VecDeque;
use std::fs::Metadata;
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use understudy_protocol::files::{ContentReference, FileKind, FileMetadata, SYSTEM_INDEX_PATH};
use understudy_protocol::ids::ContentHash;

use super::{
    Entry, Fingerprint, Listing, encode_entry, encode_index, encode_listed_name, encode_omission,
    hash_content, hash_listing_path, hash_modification_time, hash_parts, hash_prefix,
};
use crate::content_cache::{FileVersion, SourceFile};
use crate::host_files::{convert_metadata, open_handle, read_directory};
use crate::visibility::{Access, Visibility};
use crate::{ContentCache, Progress};

/// The pause before each background scan.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);

/// A background scan sleeps this many times as long as it has hashed.
const REFRESH_SLEEP_FACTOR: u32 = 9;

/// The bounds on the time and memory of one scan. It lists shallow directories first. A directory that
/// exceeds a bound is omitted, and a later primary gives `ESTALE` for everything in it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ScanLimits {
    pub entry_count: usize,
    pub entry_count_per_directory: usize,
    pub directory_count: usize,
    pub name_bytes: usize,
    /// Further generated files are treated as those of a package.
    pub generated_file_count: usize,
}

pub(crate) const SCAN_LIMITS: ScanLimits = ScanLimits {
    entry_count: 1_000_000,
    entry_count_per_directory: 250_000,
    directory_count: 150_000,
    name_bytes: 32 << 20,
    generated_file_count: 100_000,
};

/// The fingerprints of whole contents, sorted by the hash of their file version.
type ContentFingerprints = Vec<([u8; 8], Fingerprint)>;

#[derive(Debug, Default)]
struct Scan {
    index: Vec<u8>,
    contents: Arc<ContentFingerprints>,
    /// The directories, which a package manager changes whenever it replaces a file, and the files that
    /// are not from a package. Another file that is overwritten is noticed by the next background scan.
    watched_paths: Vec<(Box<Path>, Option<FileVersion>)>,
    /// When the latest comparison with the files of the host began.
    verified_at: Option<Instant>,
    /// The first directory that was omitted, and the reason.
    omission: Option<(PathBuf, io::Error)>,
}

fn read_version(path: &Path) -> Option<FileVersion> {
    path.symlink_metadata().ok().as_ref().map(FileVersion::new)
}

/// Decrements `remaining_count` unless it is 0, and returns whether it did.
fn take_unit(remaining_count: &mut usize) -> bool {
    remaining_count.checked_sub(1).map(|count| *remaining_count = count).is_some()
}

/// The source of the system index for the matches that start on this host.
#[derive(Debug)]
pub struct SystemScanner {
    /// The system paths, or `None` for those of this host.
    system_paths: Option<Vec<PathBuf>>,
    hidden_paths: Vec<PathBuf>,
    limits: ScanLimits,
    /// The lock makes concurrent starts wait for one scan, which advances `progress`.
    scan: Mutex<Scan>,
    progress: Arc<Progress>,
}

impl SystemScanner {
    /// Creates a scanner that omits `hidden_paths`. It does no I/O.
    pub fn new(hidden_paths: Vec<PathBuf>) -> Self {
        Self {
            system_paths: None,
            hidden_paths,
            limits: SCAN_LIMITS,
            scan: Mutex::default(),
            progress: Arc::default(),
        }
    }

    /// Like [`Self::new`] for a host whose only system directories are `system_paths`.
    #[cfg(test)]
    pub(crate) fn with_system_paths(system_paths: Vec<PathBuf>, limits: ScanLimits) -> Self {
        Self { system_paths: Some(system_paths), limits, ..Self::new(Vec::new()) }
    }

    /// Starts a thread that hashes the contents of the system files, until the scanner is dropped.
    pub fn start_refreshing(self: &Arc<Self>) -> io::Result<()> {
        let scanner = Arc::downgrade(self);
        let refresh_periodically = move || {
            loop {
                thread::sleep(REFRESH_INTERVAL);
                let Some(scanner) = scanner.upgrade() else { return };
                if let Err(error) = scanner.refresh_index() {
                    tracing::warn!(%error, "cannot hash the system files");
                }
            }
        };
        thread::Builder::new().name("system-index".into()).spawn(refresh_periodically).map(drop)
    }

    /// Puts the index of the current system files into `cache`.
    pub fn capture_index(
        &self,
        cache: &Arc<ContentCache>,
        progress: &Progress,
    ) -> io::Result<ContentReference> {
        let requested_at = Instant::now();
        progress.set_dependency(&self.progress);
        let mut scan = self.lock_scan();
        if scan.verified_at < Some(requested_at) {
            let started_at = Instant::now();
            let is_unchanged = |(path, version): &(Box<Path>, _)| {
                self.progress.record_advance();
                read_version(path) == *version
            };
            if scan.verified_at.is_none() || !scan.watched_paths.iter().all(is_unchanged) {
                *scan = self.scan_files(&scan.contents, false, &self.progress)?;
            }
            scan.verified_at = Some(started_at);
        }
        let bytes = &scan.index;
        let index = ContentReference {
            hash: ContentHash(blake3::hash(bytes).into()),
            size: bytes.len() as u64,
            path: SYSTEM_INDEX_PATH.into(),
        };
        if !cache.contains_content(&index) {
            let mut writer = cache.begin_insert(&index)?;
            writer.write_all(bytes)?;
            writer.finish_insert()?;
        }
        Ok(index)
    }

    pub(crate) fn refresh_index(&self) -> io::Result<()> {
        let known_contents = self.lock_scan().contents.clone();
        let scan = self.scan_files(&known_contents, true, &Progress::default())?;
        *self.lock_scan() = scan;
        Ok(())
    }

    fn scan_files(
        &self,
        known_contents: &ContentFingerprints,
        should_hash_contents: bool,
        progress: &Progress,
    ) -> io::Result<Scan> {
        let hidden_paths = self.hidden_paths.iter().map(PathBuf::as_path);
        let visibility = Visibility::for_system(self.system_paths.as_deref(), hidden_paths);
        let mut walk = Walk {
            visibility: &visibility,
            known_contents,
            should_hash_contents,
            progress,
            scan: Scan { verified_at: Some(Instant::now()), ..Scan::default() },
            entries: Vec::new(),
            listings: Vec::new(),
            contents: Vec::new(),
            directories: VecDeque::new(),
            remaining: self.limits,
        };
        for path in visibility.iterate_system_roots() {
            walk.scan.watched_paths.push((path.into(), read_version(path)));
            if let Ok(metadata) = path.symlink_metadata() {
                walk.add_path(path, &metadata, visibility.get_access(path));
            }
        }
        while let Some((path, metadata)) = walk.directories.pop_front() {
            walk.add_directory(&path, &metadata).map_err(|error| {
                io::Error::other(format!("cannot list {}: {error}", path.display()))
            })?;
        }
        let Walk { mut scan, entries, listings, mut contents, .. } = walk;
        if let Some((path, error)) = scan.omission.take() {
            tracing::warn!(?path, %error, "the system index omits a directory, which gives ESTALE after a failover");
        }
        scan.index = encode_index(entries, listings);
        contents.sort_unstable();
        contents.shrink_to_fit();
        Ok(Scan { contents: Arc::new(contents), ..scan })
    }

    fn lock_scan(&self) -> MutexGuard<'_, Scan> {
        self.scan.lock().expect("lock is not poisoned")
    }
}

/// One pass over the system files.
struct Walk<'a> {
    visibility: &'a Visibility,
    known_contents: &'a ContentFingerprints,
    should_hash_contents: bool,
    progress: &'a Progress,
    scan: Scan,
    entries: Vec<Entry>,
    listings: Vec<Listing>,
    contents: ContentFingerprints,
    /// The directories that have yet to be listed.
    directories: VecDeque<(PathBuf, FileMetadata)>,
    remaining: ScanLimits,
}

impl Walk<'_> {
    /// Returns whether `path` is visible.
    fn add_path(&mut self, path: &Path, host_metadata: &Metadata, access: Access) -> bool {
        let read_target = || Ok(path.read_link()?.into_os_string().into_vec());
        let Ok(metadata) = convert_metadata(host_metadata, access, read_target) else {
            return false;
        };
        let version = FileVersion::new(host_metadata);
        let content = match metadata.kind {
            FileKind::Directory if access == Access::IfWorldReadable => {
                if take_unit(&mut self.remaining.directory_count) {
                    self.scan.watched_paths.push((path.into(), Some(version)));
                    self.directories.push_back((path.into(), metadata));
                } else {
                    self.omit_directory(path, &metadata, io::Error::other("too many directories"));
                }
                return true;
            }
            FileKind::Regular => {
                // The times in a package are whole seconds.
                let is_generated = host_metadata.mtime_nsec() != 0
                    && take_unit(&mut self.remaining.generated_file_count);
                if is_generated {
                    self.scan.watched_paths.push((path.into(), Some(version)));
                }
                (self.read_fingerprint(path, version, is_generated))
                    .unwrap_or_else(|| hash_modification_time(&metadata))
            }
            _ => Fingerprint::default(),
        };
        self.entries.push(encode_entry(path, &metadata, content));
        true
    }

    fn add_directory(&mut self, directory: &Path, metadata: &FileMetadata) -> io::Result<()> {
        let mut names = Vec::new();
        let mut remaining_count = self.remaining.entry_count_per_directory;
        let result = open_handle(directory).and_then(|handle| {
            read_directory(&handle, self.progress, |entry, host_metadata| {
                if !take_unit(&mut remaining_count) || !take_unit(&mut self.remaining.entry_count) {
                    return Err(io::Error::other("too many entries"));
                }
                let name = entry.file_name();
                self.remaining.name_bytes = (self.remaining.name_bytes.checked_sub(name.len()))
                    .ok_or_else(|| io::Error::other("the names are too long"))?;
                let path = directory.join(&name);
                if !self.visibility.is_hidden_tree(&path)
                    && self.add_path(&path, &host_metadata, Access::IfWorldReadable)
                    // CPython creates it on demand, so it differs between hosts with equal packages.
                    && name != "__pycache__"
                {
                    names.push(encode_listed_name(&name, host_metadata.file_type()));
                }
                Ok(())
            })
        });
        match result {
            Ok(()) => {
                names.sort_unstable();
                self.listings.push((hash_listing_path(directory), names.concat()));
                self.entries.push(encode_entry(directory, metadata, Fingerprint::default()));
            }
            Err(error)
                if matches!(
                    error.raw_os_error(),
                    Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)
                ) =>
            {
                return Err(error);
            }
            // One damaged directory must not make this host refuse every match.
            Err(error) => self.omit_directory(directory, metadata, error),
        }
        Ok(())
    }

    fn omit_directory(&mut self, directory: &Path, metadata: &FileMetadata, reason: io::Error) {
        self.entries.push(encode_entry(directory, metadata, Fingerprint::default()));
        self.entries.push(encode_omission(directory));
        self.scan.omission.get_or_insert_with(|| (directory.into(), reason));
    }

    /// Returns the fingerprint of the bytes of a regular file, unless this pass goes by its time.
    fn read_fingerprint(
        &mut self,
        path: &Path,
        version: FileVersion,
        is_generated: bool,
    ) -> Option<Fingerprint> {
        let key = hash_parts(&[version.encode_bytes().as_flattened()]);
        let open_file = || SourceFile { path: path.into(), version }.open_file().ok();
        let fingerprint = match self.known_contents.binary_search_by_key(&key, |known| known.0) {
            Ok(index) => self.known_contents[index].1,
            Err(_) if self.should_hash_contents && version.is_settled() => {
                let started_at = Instant::now();
                let hash = blake3::Hasher::new().update_reader(open_file()?).ok()?.finalize();
                thread::sleep(started_at.elapsed() * REFRESH_SLEEP_FACTOR);
                hash_content(&ContentHash(hash.into()))
            }
            Err(_) if is_generated => return hash_prefix(&open_file()?).ok(),
            Err(_) => return None,
        };
        self.contents.push((key, fingerprint));
        Some(fingerprint)
    }
}
