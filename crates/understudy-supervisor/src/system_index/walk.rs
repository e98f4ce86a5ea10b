//! One pass over the system files, and the check whether its result is still current.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsStr;
use std::fs::Metadata;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use understudy_protocol::files::{FileKind, FileMetadata};
use understudy_protocol::ids::ContentHash;

use super::scanner::ScanLimits;
use super::{
    ENTRY_BYTES, Entry, FINGERPRINT_BYTES, Fingerprint, Listing, encode_entry, encode_index,
    encode_listed_name, encode_omission, hash_content, hash_listing_path, hash_modification_time,
    hash_parts, hash_prefix,
};
use crate::Progress;
use crate::content_cache::{FileVersion, SourceFile};
use crate::host_files::{convert_metadata, open_handle, read_directory};
use crate::visibility::{Access, Visibility};

/// A background scan sleeps this many times as long as it has hashed.
const REFRESH_SLEEP_FACTOR: u32 = 9;

/// The threads that compare a scan with the files of the host.
const VERIFICATION_THREAD_COUNT: usize = 4;

/// The bytes that are hashed between two advances of the progress.
const HASH_CHUNK_BYTES: u64 = 1 << 20;

/// The fingerprints of whole contents, sorted by the hash of their file version.
pub(super) type ContentFingerprints = Vec<([u8; 8], Fingerprint)>;

#[derive(Debug, Default)]
pub(super) struct Scan {
    pub index: Vec<u8>,
    /// The roots and the omitted directories.
    watched_paths: Vec<(Box<Path>, Option<FileVersion>)>,
    /// The listed directories, each with the sum of [`hash_entry_version`] for its entries.
    listed_directories: Vec<(Box<Path>, u64)>,
    /// Whether a file could change again without a new version.
    has_unsettled_file: bool,
}

impl Scan {
    /// Returns whether no file has changed since this scan. It reads the metadata of all of them.
    pub fn is_current(&self, progress: &Progress) -> bool {
        let is_unchanged = |(directory, expected_sum): &(Box<Path>, u64)| {
            let mut sum = 0_u64;
            let result = open_handle(directory).and_then(|handle| {
                read_directory(&handle, progress, |entry, metadata| {
                    sum = sum.wrapping_add(hash_entry_version(&entry.file_name(), &metadata));
                    Ok(())
                })
            });
            result.is_ok() && sum == *expected_sum
        };
        let verify_part = |index| {
            let directories = self.listed_directories.iter().skip(index);
            directories.step_by(VERIFICATION_THREAD_COUNT).all(is_unchanged)
        };
        !self.has_unsettled_file
            && self.watched_paths.iter().all(|(path, version)| {
                progress.record_advance();
                read_version(path) == *version
            })
            && thread::scope(|scope| {
                let threads: [_; VERIFICATION_THREAD_COUNT] = std::array::from_fn(|index| {
                    thread::Builder::new().spawn_scoped(scope, move || verify_part(index))
                });
                threads.into_iter().all(|it| it.is_ok_and(|it| matches!(it.join(), Ok(true))))
            })
    }
}

fn hash_entry_version(name: &OsStr, metadata: &Metadata) -> u64 {
    let mut hasher = DefaultHasher::new();
    // The entries of a directory have their own sum.
    let version = (!metadata.is_dir()).then(|| FileVersion::new(metadata));
    (name, metadata.mode(), version).hash(&mut hasher);
    hasher.finish()
}

fn hash_version(version: FileVersion) -> [u8; 8] {
    hash_parts(&[version.encode_bytes().as_flattened()])
}

fn read_version(path: &Path) -> Option<FileVersion> {
    path.symlink_metadata().ok().as_ref().map(FileVersion::new)
}

/// Decrements `remaining_count` unless it is 0, and returns whether it did.
fn take_unit(remaining_count: &mut usize) -> bool {
    remaining_count.checked_sub(1).map(|count| *remaining_count = count).is_some()
}

pub(super) struct Walk<'a> {
    visibility: &'a Visibility,
    known_contents: &'a [Arc<ContentFingerprints>],
    /// Whether this pass hashes all contents, with pauses.
    is_background: bool,
    progress: &'a Progress,
    scan: Scan,
    entries: Vec<Entry>,
    listings: Vec<Listing>,
    contents: ContentFingerprints,
    /// The directories of the system trees that have yet to be listed.
    directories: VecDeque<(PathBuf, FileMetadata, Access)>,
    /// Those that only a read path shows. They get what the others leave of the limits.
    declared_directories: VecDeque<(PathBuf, FileMetadata, Access)>,
    /// The most recently changed files, by their change time and their index in `entries`.
    recent_files: BTreeMap<(Reverse<i64>, usize), SourceFile>,
    remaining: ScanLimits,
    /// The first directory of a system tree that was omitted, and the reason.
    omission: Option<(PathBuf, io::Error)>,
}

impl<'a> Walk<'a> {
    pub fn new(
        visibility: &'a Visibility,
        known_contents: &'a [Arc<ContentFingerprints>],
        limits: ScanLimits,
        is_background: bool,
        progress: &'a Progress,
    ) -> Self {
        Self {
            visibility,
            known_contents,
            is_background,
            progress,
            scan: Scan::default(),
            entries: Vec::new(),
            listings: Vec::new(),
            contents: Vec::new(),
            directories: VecDeque::new(),
            declared_directories: VecDeque::new(),
            recent_files: BTreeMap::new(),
            remaining: limits,
            omission: None,
        }
    }

    pub fn scan_files(mut self) -> io::Result<(Scan, ContentFingerprints)> {
        for path in self.visibility.iterate_system_roots() {
            self.scan.watched_paths.push((path.into(), read_version(path)));
            if let Ok(metadata) = path.symlink_metadata() {
                self.add_path(path, &metadata, self.visibility.get_access(path));
            }
        }
        while let Some((path, metadata, access)) =
            self.directories.pop_front().or_else(|| self.declared_directories.pop_front())
        {
            self.add_directory(&path, &metadata, access).map_err(|error| {
                io::Error::other(format!("cannot list {}: {error}", path.display()))
            })?;
        }
        if !self.is_background {
            self.hash_recent_files();
        }
        let Self { mut scan, entries, listings, mut contents, omission, .. } = self;
        if let Some((path, error)) = omission {
            tracing::warn!(?path, %error, "the system index omits a directory, which gives ESTALE after a failover");
        }
        scan.index = encode_index(entries, listings);
        contents.sort_unstable();
        contents.shrink_to_fit();
        Ok((scan, contents))
    }

    /// Returns whether `path` is visible.
    fn add_path(&mut self, path: &Path, host_metadata: &Metadata, access: Access) -> bool {
        let read_target = || Ok(path.read_link()?.into_os_string().into_vec());
        let Ok(metadata) = convert_metadata(host_metadata, access, read_target) else {
            return false;
        };
        let content = match metadata.kind {
            FileKind::Directory if access != Access::Traversal => {
                if !take_unit(&mut self.remaining.directory_count) {
                    self.omit_directory(path, &metadata, io::Error::other("too many directories"));
                } else if self.visibility.is_in_system_tree(path) {
                    self.directories.push_back((path.into(), metadata, access));
                } else {
                    self.declared_directories.push_back((path.into(), metadata, access));
                }
                return true;
            }
            FileKind::Regular => (self.read_fingerprint(path, host_metadata))
                .unwrap_or_else(|| hash_modification_time(&metadata)),
            _ => Fingerprint::default(),
        };
        self.entries.push(encode_entry(path, &metadata, content));
        true
    }

    /// Like [`Self::add_path`] for an entry of a directory with `parent_access`.
    fn add_child(&mut self, path: &Path, host_metadata: &Metadata, parent_access: Access) -> bool {
        let visibility = self.visibility;
        let access = if visibility.is_declared_tree(path) { Access::Full } else { parent_access };
        self.add_path(path, host_metadata, access)
    }

    fn add_directory(
        &mut self,
        directory: &Path,
        metadata: &FileMetadata,
        access: Access,
    ) -> io::Result<()> {
        let (mut names, mut version_sum) = (Vec::new(), 0_u64);
        let mut remaining_count = self.remaining.entry_count_per_directory;
        let can_contain_roots = !self.visibility.is_in_system_tree(directory);
        let result = open_handle(directory).and_then(|handle| {
            read_directory(&handle, self.progress, |entry, host_metadata| {
                if !take_unit(&mut remaining_count) || !take_unit(&mut self.remaining.entry_count) {
                    return Err(io::Error::other("too many entries"));
                }
                let name = entry.file_name();
                self.remaining.name_bytes = (self.remaining.name_bytes.checked_sub(name.len()))
                    .ok_or_else(|| io::Error::other("the names are too long"))?;
                version_sum = version_sum.wrapping_add(hash_entry_version(&name, &host_metadata));
                let path = directory.join(&name);
                let is_root = can_contain_roots && self.visibility.is_system_path(&path);
                if !self.visibility.is_hidden_tree(&path)
                    && (is_root || self.add_child(&path, &host_metadata, access))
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
                self.scan.listed_directories.push((directory.into(), version_sum));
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
        self.scan.watched_paths.push((directory.into(), read_version(directory)));
        if self.visibility.is_in_system_tree(directory) {
            self.omission.get_or_insert_with(|| (directory.into(), reason));
        }
    }

    /// Returns the fingerprint of the bytes of the regular file that becomes the next of `entries`, unless
    /// its time has to stand for them.
    fn read_fingerprint(&mut self, path: &Path, host_metadata: &Metadata) -> Option<Fingerprint> {
        let file = SourceFile { path: path.into(), version: FileVersion::new(host_metadata) };
        self.scan.has_unsettled_file |= !file.version.is_settled();
        // The times in a package are whole seconds.
        let is_generated =
            host_metadata.mtime_nsec() != 0 && take_unit(&mut self.remaining.generated_file_count);
        let fingerprint = match self.find_known_content(file.version) {
            Some(known) => Some(self.contents.push_mut(known).1),
            None if self.is_background => self.hash_file(&file),
            None if is_generated => file.open_file().and_then(|file| hash_prefix(&file)).ok(),
            None => None,
        };
        self.recent_files.insert((Reverse(host_metadata.ctime()), self.entries.len()), file);
        if self.recent_files.len() > self.remaining.hashed_file_count {
            self.recent_files.pop_last();
        }
        fingerprint
    }

    fn find_known_content(&self, version: FileVersion) -> Option<([u8; 8], Fingerprint)> {
        let key = hash_version(version);
        self.known_contents.iter().find_map(|contents| {
            Some(contents[contents.binary_search_by_key(&key, |known| known.0).ok()?])
        })
    }

    /// Known files count against the limits too, so that another scan of the same files gives the same index.
    fn hash_recent_files(&mut self) {
        for ((_, entry_index), file) in std::mem::take(&mut self.recent_files) {
            let Some(remaining_bytes) = self.remaining.hashed_bytes.checked_sub(file.version.size)
            else {
                continue;
            };
            self.remaining.hashed_bytes = remaining_bytes;
            if self.find_known_content(file.version).is_none()
                && let Some(fingerprint) = self.hash_file(&file)
            {
                self.entries[entry_index][ENTRY_BYTES - FINGERPRINT_BYTES..]
                    .copy_from_slice(&fingerprint);
            }
        }
    }

    fn hash_file(&mut self, source: &SourceFile) -> Option<Fingerprint> {
        let (started_at, is_settled) = (Instant::now(), source.version.is_settled());
        let (file, mut hasher) = (source.open_file().ok()?, blake3::Hasher::new());
        for _ in 0..source.version.size.div_ceil(HASH_CHUNK_BYTES) {
            self.progress.record_advance();
            hasher.update_reader((&file).take(HASH_CHUNK_BYTES)).ok()?;
        }
        if self.is_background {
            thread::sleep(started_at.elapsed() * REFRESH_SLEEP_FACTOR);
        }
        let fingerprint = hash_content(&ContentHash(hasher.finalize().into()));
        self.contents.extend(is_settled.then(|| (hash_version(source.version), fingerprint)));
        Some(fingerprint)
    }
}
