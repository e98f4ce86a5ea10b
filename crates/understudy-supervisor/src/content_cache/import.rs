//! Copying host files into the cache. Each version of a file is copied once.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use understudy_protocol::files::ContentReference;
use understudy_protocol::files::pack::{MEMBER_ALIGNMENT_BYTES, encode_pack};
use understudy_protocol::ids::ContentHash;

use super::{ContentCache, PartialEntry, TreePart};
use crate::Progress;
use crate::host_paths::{convert_path, get_path_errno, open_regular_file};
use crate::mounts::MountId;

/// Smaller files of a tree go into packs. Reading a larger one costs far more than opening it.
pub(crate) const MAX_PACKED_FILE_BYTES: u64 = 4 << 20;

const COPY_BUFFER_BYTES: usize = 256 << 10;
const WRITE_BACK_BYTES: usize = 4 << 20;

/// A file that changed more recently than this can change again without a new timestamp, so its
/// hash is not remembered.
const TIMESTAMP_GRANULARITY: Duration = Duration::from_secs(2);

/// The hash and length of some content.
pub(crate) type Identity = (ContentHash, u64);

/// Identifies one version of a host file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct FileVersion {
    mount: MountId,
    status: FileStatus,
}

impl FileVersion {
    pub fn new(mount: MountId, metadata: &Metadata) -> Self {
        Self { mount, status: FileStatus::new(metadata) }
    }

    fn read_version(file: &File) -> io::Result<Self> {
        Ok(Self::new(MountId::read_id(file, "")?, &file.metadata()?))
    }
}

/// Identifies one version of a file within its mount.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct FileStatus {
    device: u64,
    inode: u64,
    size: u64,
    changed_at: Duration,
}

impl FileStatus {
    pub fn new(metadata: &Metadata) -> Self {
        let changed_at =
            Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        Self { device: metadata.dev(), inode: metadata.ino(), size: metadata.size(), changed_at }
    }

    /// Returns whether a change of the file would now give it another version.
    pub fn is_settled(&self) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        now.abs_diff(self.changed_at) > TIMESTAMP_GRANULARITY
    }
}

/// A regular file whose path is free of symbolic links.
#[derive(Debug)]
pub(crate) struct SourceFile {
    pub path: PathBuf,
    pub version: FileVersion,
}

impl SourceFile {
    /// Returns the bytes that the file takes in a pack.
    pub fn get_padded_size(&self) -> u64 {
        self.version.status.size.max(1).next_multiple_of(MEMBER_ALIGNMENT_BYTES as u64)
    }
}

/// The cache entry that some file versions have become.
#[derive(Debug)]
pub(crate) struct Import {
    pub identity: Identity,
    /// For a pack, the content of each source file, or the errno with which opening it failed.
    pub members: Vec<Result<Identity, i32>>,
}

/// The file versions that go into one cache entry.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) enum ImportKey {
    File(FileVersion),
    Pack(Vec<FileVersion>),
    /// The content with this hash in the image store.
    Stored(ContentHash),
}

impl ImportKey {
    fn from_sources(sources: &[SourceFile]) -> Self {
        Self::Pack(sources.iter().map(|source| source.version).collect())
    }
}

#[derive(Debug, Default)]
pub(super) struct ImportSlot {
    /// The lock makes concurrent imports wait for the first.
    pub result: Mutex<Option<Arc<Import>>>,
    progress: Arc<Progress>,
}

/// Returns the version of the file at the path of `reference`, if it is regular and has its size.
fn find_version(reference: &ContentReference) -> Option<FileVersion> {
    let mut options = File::options();
    let handle = options.read(true).custom_flags(libc::O_PATH).open(convert_path(&reference.path));
    let (metadata, handle) = handle.and_then(|it| Ok((it.metadata()?, it))).ok()?;
    let mount = MountId::read_id(handle, "").ok()?;
    (metadata.is_file() && metadata.len() == reference.size)
        .then(|| FileVersion::new(mount, &metadata))
}

/// Makes each later write to `file` through a shared mapping change its ctime, and returns whether that is
/// possible. Linux updates the ctime only at the first write to a clean page, so this starts the write-back
/// of dirty ones. Unlike `fdatasync`, that costs nothing for a clean file.
pub(crate) fn protect_mapped_pages(file: &File, size: u64, progress: &Progress) -> bool {
    const RAMFS_MAGIC: i64 = 0x8584_58f6;
    match rustix::fs::fstatfs(file).map(|status| status.f_type) {
        // These have no write-back.
        Ok(libc::TMPFS_MAGIC | libc::HUGETLBFS_MAGIC | RAMFS_MAGIC) | Err(_) => false,
        // `sync_file_range` does not reach the underlying file.
        Ok(libc::OVERLAYFS_SUPER_MAGIC) => file.sync_data().is_ok(),
        Ok(_) => (0..size as i64).step_by(WRITE_BACK_BYTES).all(|offset| {
            progress.record_advance();
            let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
            // SAFETY: The call takes only an open descriptor and integers.
            unsafe {
                libc::sync_file_range(file.as_raw_fd(), offset, WRITE_BACK_BYTES as i64, flags) == 0
            }
        }),
    }
}

pub(crate) fn copy_bytes(
    mut source: impl Read,
    target: &mut impl Write,
    progress: &Progress,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(COPY_BUFFER_BYTES);
    loop {
        buffer.clear();
        let byte_count = (&mut source).take(COPY_BUFFER_BYTES as u64).read_to_end(&mut buffer)?;
        progress.record_advance();
        target.write_all(&buffer)?;
        progress.record_advance();
        if byte_count < COPY_BUFFER_BYTES {
            return Ok(());
        }
    }
}

impl ContentCache {
    /// Returns whether the cache holds `reference`, after importing it from the image store, or from its
    /// path if this host has the same content there. Other content is not imported: the path may name a hidden file.
    /// An error is a fault of this host, such as a full disk.
    pub fn import_original(
        &self,
        reference: &ContentReference,
        progress: &Progress,
    ) -> io::Result<bool> {
        if self.preload_entry(&reference.hash, progress)?
            || self.import_stored(reference, progress)?
        {
            return Ok(true);
        }
        if find_version(reference).is_none() {
            return Ok(false);
        }
        let mut options = File::options();
        options.read(true).custom_flags(libc::O_NONBLOCK);
        match options.open(convert_path(&reference.path)) {
            Ok(file) => {
                Ok(self.import_file(&file, Some(reference.hash), progress)?.0 == reference.hash)
            }
            Err(error) => get_path_errno(error).map(|_| false),
        }
    }

    /// Like [`Self::import_original`], with `false` for an error. A pack is built from the paths of its members.
    pub fn import_part(&self, part: &TreePart, progress: &Progress) -> bool {
        if part.members.is_empty() {
            return self.import_original(&part.content, progress).unwrap_or(false);
        }
        let import_pack = || {
            let find_source = |member: &ContentReference| {
                progress.record_advance();
                Some(SourceFile {
                    path: convert_path(&member.path).into(),
                    version: find_version(member)?,
                })
            };
            let sources: Vec<_> = part.members.iter().map(find_source).collect::<Option<_>>()?;
            Some(self.import_pack(&sources, Some(part.content.hash), progress).ok()?.identity.0)
        };
        self.contains_hash(&part.content.hash) || import_pack() == Some(part.content.hash)
    }

    /// Copies a regular file into the cache, unless this version is there already or lacks the
    /// `expected_hash`.
    pub(crate) fn import_file(
        &self,
        file: &File,
        expected_hash: Option<ContentHash>,
        progress: &Progress,
    ) -> io::Result<Identity> {
        let version = FileVersion::read_version(file)?;
        let size = version.status.size;
        let import = self.import_once(
            ImportKey::File(version),
            size,
            expected_hash,
            progress,
            |entry, progress| {
                self.check_free_space(size)?;
                let is_settled =
                    version.status.is_settled() && protect_mapped_pages(file, size, progress);
                copy_bytes(file.take(size), entry, progress)?;
                Ok((Vec::new(), is_settled && FileVersion::read_version(file)? == version))
            },
        );
        Ok(import?.identity)
    }

    /// Like [`Self::import_file`], for the pack of those `sources` that can be opened.
    pub(crate) fn import_pack(
        &self,
        sources: &[SourceFile],
        expected_hash: Option<ContentHash>,
        progress: &Progress,
    ) -> io::Result<Arc<Import>> {
        self.import_once(
            ImportKey::from_sources(sources),
            sources.iter().map(SourceFile::get_padded_size).sum(),
            expected_hash,
            progress,
            |entry, progress| {
                let mut is_repeatable =
                    sources.iter().all(|source| source.version.status.is_settled());
                let (mut contents, mut members) = (BTreeMap::new(), Vec::new());
                for source in sources {
                    progress.record_advance();
                    let file = match open_regular_file(&source.path) {
                        Ok(file) => file,
                        Err(error) => {
                            let errno = get_path_errno(error)?;
                            is_repeatable &= errno == libc::EACCES;
                            members.push(Err(errno));
                            continue;
                        }
                    };
                    is_repeatable = is_repeatable
                        && protect_mapped_pages(&file, source.version.status.size, progress);
                    let mut bytes = Vec::with_capacity(source.version.status.size as usize + 1);
                    (&file).take(2 * MAX_PACKED_FILE_BYTES).read_to_end(&mut bytes)?;
                    if bytes.len() as u64 == 2 * MAX_PACKED_FILE_BYTES {
                        let path = source.path.display();
                        return Err(io::Error::other(format!("{path} grew while it was copied")));
                    }
                    is_repeatable &= FileVersion::read_version(&file)? == source.version;
                    let hash = ContentHash(blake3::hash(&bytes).into());
                    members.push(Ok((hash, bytes.len() as u64)));
                    contents.insert(hash, bytes);
                }
                copy_bytes(&encode_pack(&contents)[..], entry, progress)?;
                Ok((members, is_repeatable))
            },
        )
    }

    /// Returns whether importing `sources`, as a pack or as one file, would copy nothing.
    pub(crate) fn is_imported(&self, sources: &[SourceFile], is_pack: bool) -> bool {
        let key = match sources {
            [source] if !is_pack => ImportKey::File(source.version),
            _ => ImportKey::from_sources(sources),
        };
        let Some(slot) = self.lock_imports().get(&key).cloned() else { return false };
        // A locked slot is being imported.
        slot.result.try_lock().map_or(true, |result| {
            result.as_ref().is_some_and(|import| self.contains_hash(&import.identity.0))
        })
    }

    /// Creates the entry for `key` with `write_entry`, which returns the members and whether the same
    /// key will always give the same entry.
    pub(super) fn import_once(
        &self,
        key: ImportKey,
        expected_bytes: u64,
        expected_hash: Option<ContentHash>,
        progress: &Progress,
        write_entry: impl FnOnce(
            &mut PartialEntry,
            &Progress,
        ) -> io::Result<(Vec<Result<Identity, i32>>, bool)>,
    ) -> io::Result<Arc<Import>> {
        let is_expected = |hash| expected_hash.is_none_or(|expected| expected == hash);
        let slot = self.lock_imports().entry(key).or_default().clone();
        progress.set_dependency(&slot.progress);
        let mut result = slot.result.lock().expect("lock is not poisoned");
        if let Some(import) = &*result
            && (!is_expected(import.identity.0)
                || self.preload_entry(&import.identity.0, &slot.progress)?)
        {
            return Ok(import.clone());
        }
        let mut entry = self.create_partial_entry(expected_bytes)?;
        slot.progress.record_advance();
        let (members, is_repeatable) = write_entry(&mut entry, &slot.progress)?;
        let import = Arc::new(Import { identity: entry.get_identity(), members });
        if is_expected(import.identity.0)
            && !self.preload_entry(&import.identity.0, &slot.progress)?
        {
            self.commit_entry(entry)?;
        }
        *result = is_repeatable.then(|| import.clone());
        Ok(import)
    }
}
