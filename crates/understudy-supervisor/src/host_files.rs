//! Answering the file requests of one match.

mod comparison;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use understudy_protocol::codec::encode_value;
use understudy_protocol::files::{
    ContentReference, Declaration, DirectoryEntry, FileKind, FileMetadata, FileRequest, FileResult,
    HardLinks, InodeMetadata, PathSource,
};
use understudy_protocol::log::MAX_RECORD_BYTES;
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::time::WallTime;

use self::comparison::{Comparison, SystemBaseline};
use crate::tree_capture::capture_tree;
use crate::visibility::{Access, CaptureScope, Visibility};
use crate::{ContentCache, Progress};

/// The bound on the encoded entries of one result. A larger listing has several parts.
const MAX_LISTING_BYTES: usize = MAX_RECORD_BYTES / 4 * 3;

/// The bound on the system files that one primary copies into the cache. Opening more gives `EDQUOT`.
const MAX_SYSTEM_FILE_BYTES: u64 = 16 << 30;

/// The bound on the indexes of a recorded match, about 180,000 entries. They count as held output until
/// the match is protected, and must leave room for the rest of its start.
const MAX_RECORDED_INDEX_BYTES: usize = 12 << 20;
const INDEX_PART_BYTES: usize = 1 << 20;

/// The errors that follow from the requested path, and not from the state of the host.
const PATH_ERRNOS: [i32; 9] = [
    libc::ENOENT,
    libc::EACCES,
    libc::EPERM,
    libc::ENOTDIR,
    libc::EISDIR,
    libc::ELOOP,
    libc::ENAMETOOLONG,
    libc::EINVAL,
    libc::EOVERFLOW,
];

/// The host files that one match may read: its executable and interpreters with their
/// installations, its read paths, and the libraries and runtimes of the system.
#[derive(Debug)]
pub struct HostFiles {
    visibility: Visibility,
    cache: Arc<ContentCache>,
    system_file_bytes: AtomicU64,
    baseline: Option<SystemBaseline>,
}

impl HostFiles {
    /// Determines what `program` may see. `hidden_paths`, the cache and the processes of the host are
    /// invisible even within a read path. Paths that do not exist on this host are ignored. It blocks on the file system.
    pub fn new(program: &ProgramSpec, cache: Arc<ContentCache>, hidden_paths: &[PathBuf]) -> Self {
        let hidden_paths = hidden_paths
            .iter()
            .map(PathBuf::as_path)
            .chain([cache.get_directory(), Path::new("/proc")]);
        Self {
            visibility: Visibility::new(program, hidden_paths),
            cache,
            system_file_bytes: AtomicU64::new(0),
            baseline: None,
        }
    }

    /// Returns the directories that the system index of this match covers beside the system files.
    pub fn list_indexed_trees(&self) -> Vec<PathBuf> {
        self.visibility.list_indexed_trees()
    }

    /// Restricts the answers to those that agree with `contents`, which the match got from earlier primaries
    /// and which are in the cache. Each difference is logged with `match_name`.
    pub fn set_baseline(
        &mut self,
        program: &ProgramSpec,
        contents: &[ContentReference],
        match_name: String,
        started_at: WallTime,
    ) {
        self.baseline = SystemBaseline::new(program, contents, match_name, started_at);
    }

    /// Returns the result that answers the very first request of the match.
    pub fn get_resolved_paths(&self) -> FileResult {
        FileResult::ResolvedPaths(Box::new(self.visibility.get_resolved_paths()))
    }

    /// Copies the declared paths into the cache, and returns the results that answer the next requests
    /// of the match. An error of kind `InvalidInput` names a limit that the paths exceed.
    pub fn capture_declared_paths(
        &self,
        is_recorded: bool,
        progress: &Progress,
    ) -> io::Result<Vec<FileResult>> {
        if let Some(path) = self.visibility.find_private_interpreter() {
            let message = format!(
                "{} belongs to the interpreter of the program and is not world-readable; declare it \
                 with --read",
                path.display()
            );
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let (mut results, mut recorded_bytes) = (Vec::new(), 0);
        for (path, scope) in self.visibility.list_captured_paths() {
            let describe_error = |error: io::Error| {
                io::Error::new(error.kind(), format!("cannot capture {}: {error}", path.display()))
            };
            let (declaration, index) = match self.capture_path(path, scope, progress) {
                Ok(capture) => capture,
                Err(error) => {
                    get_path_errno(error).map_err(describe_error)?;
                    continue;
                }
            };
            if is_recorded {
                recorded_bytes += index.len();
                if recorded_bytes > MAX_RECORDED_INDEX_BYTES {
                    let message = format!(
                        "the list of declared files exceeds the {MAX_RECORDED_INDEX_BYTES} bytes that a recording allows"
                    );
                    return Err(describe_error(io::Error::new(
                        io::ErrorKind::InvalidInput,
                        message,
                    )));
                }
                let parts = index.chunks(INDEX_PART_BYTES);
                results.extend(parts.map(|part| FileResult::IndexPart(part.to_vec())));
            }
            results.push(FileResult::Declaration(Box::new(declaration)));
        }
        Ok(results)
    }

    /// Returns the declaration of `path`, with its index if it is a tree.
    fn capture_path(
        &self,
        path: &Path,
        scope: CaptureScope,
        progress: &Progress,
    ) -> io::Result<(Declaration, Vec<u8>)> {
        progress.record_advance();
        let encoded_path = path.as_os_str().as_bytes().to_vec();
        let (_, mut metadata) = self.open_path(&encoded_path)?;
        let mut index = Vec::new();
        let source = match (&metadata.kind, scope) {
            (FileKind::Regular, _) => match self.import_content(&encoded_path, progress) {
                Ok((content, opened_metadata)) => {
                    metadata = opened_metadata;
                    PathSource::File(content)
                }
                Err(error) => PathSource::Unreadable(get_path_errno(error)?),
            },
            (FileKind::Directory, CaptureScope::Whole) => {
                // The errno of a fault of the cache must not pass for one of the path.
                let capture =
                    capture_tree(path, metadata.clone(), &self.visibility, &self.cache, progress)
                        .map_err(|error| io::Error::new(error.kind(), error.to_string()))?;
                index = capture.1;
                PathSource::Tree(capture.0)
            }
            (FileKind::Directory, CaptureScope::Partial) => PathSource::Host,
            _ => PathSource::Declarations,
        };
        Ok((Declaration { path: encoded_path, metadata, source }, index))
    }

    /// Answers an untrusted `request`. Content is in the cache on return, so this can take long.
    ///
    /// An error is a fault of this host, such as a full disk, which the match must not see.
    pub fn resolve_request(&self, request: &FileRequest) -> io::Result<FileResult> {
        self.resolve_with_progress(request, &Progress::default())
    }

    /// Like [`Self::resolve_request`].
    pub fn resolve_with_progress(
        &self,
        request: &FileRequest,
        progress: &Progress,
    ) -> io::Result<FileResult> {
        self.visibility.resolve_hidden_paths();
        let comparison =
            self.baseline.as_ref().map(|baseline| Comparison::new(self, baseline)).transpose()?;
        if let Some(comparison) = &comparison
            && let Some(refusal) = comparison.check_request(request, progress)?
        {
            return Ok(refusal);
        }
        let list_after =
            |path, name| self.list_directory(path, name, comparison.as_ref(), progress);
        let result = match request {
            FileRequest::Metadata(path) => {
                self.open_path(path).map(|(_, metadata)| FileResult::Metadata(metadata))
            }
            FileRequest::Listing(path) => list_after(path, b""),
            FileRequest::ListingAfter(path, name) => list_after(path, name),
            FileRequest::Content(path) => self.import_within_quota(path, progress),
        };
        let result = result.or_else(|error| get_path_errno(error).map(FileResult::Error))?;
        match comparison {
            Some(comparison) => comparison.check_result(request, result),
            None => Ok(result),
        }
    }

    /// Opens a visible path.
    fn open_path(&self, path: &[u8]) -> io::Result<(File, FileMetadata)> {
        let path = convert_path(path);
        let access = self.visibility.get_access(path);
        if access == Access::Hidden || path.components().any(|part| part == Component::ParentDir) {
            return Err(Errno::NOENT.into());
        }
        let handle = open_handle(path)?;
        let read_target = || Ok(rustix::fs::readlinkat(&handle, "", Vec::new())?.into_bytes());
        let mut metadata = convert_metadata(&handle.metadata()?, access, read_target)?;
        if access == Access::Full {
            mark_unreadable_directory(path, &mut metadata);
        }
        Ok((handle, metadata))
    }

    /// Returns as many of the entries that follow `previous_name` as one result holds.
    fn list_directory(
        &self,
        path: &[u8],
        previous_name: &[u8],
        comparison: Option<&Comparison<'_>>,
        progress: &Progress,
    ) -> io::Result<FileResult> {
        let (handle, metadata) = self.open_path(path)?;
        if metadata.kind != FileKind::Directory {
            return Err(Errno::NOTDIR.into());
        }
        let (mut entries, mut encoded_bytes) = (BTreeMap::new(), 0);
        let mut first_omitted_name: Option<Vec<u8>> = None;
        let list_stale_entries = |it| Comparison::list_stale_entries(it, convert_path(path));
        let Some(mut missing_entries) =
            comparison.map_or(Some(BTreeMap::new()), list_stale_entries)
        else {
            return Ok(FileResult::Error(libc::ESTALE));
        };
        let mut add_entry = |name: Vec<u8>, read_metadata: &dyn Fn() -> Option<FileMetadata>| {
            if name.as_slice() <= previous_name
                || first_omitted_name.as_ref().is_some_and(|omitted| name >= *omitted)
            {
                return true;
            }
            let Some(metadata) = read_metadata() else { return false };
            let entry = DirectoryEntry { name: name.clone(), metadata };
            encoded_bytes += encode_value(&entry).len();
            entries.insert(name, entry);
            while encoded_bytes > MAX_LISTING_BYTES
                && let Some((name, entry)) = entries.pop_last()
            {
                encoded_bytes -= encode_value(&entry).len();
                first_omitted_name = Some(name);
            }
            true
        };
        read_directory(&handle, progress, |entry, metadata| {
            let name = entry.file_name();
            let read_metadata = || {
                let entry_path = convert_path(path).join(&name);
                let access = self.visibility.get_access(&entry_path);
                let read_target = || Ok(entry.path().read_link()?.into_os_string().into_vec());
                let mut metadata = convert_metadata(&metadata, access, read_target).ok()?;
                if access == Access::Full {
                    mark_unreadable_directory(&entry.path(), &mut metadata);
                }
                comparison
                    .is_none_or(|it| it.check_metadata(&entry_path, &mut metadata))
                    .then_some(metadata)
            };
            // A name that is not visible here counts as missing.
            if add_entry(name.as_bytes().to_vec(), &read_metadata) {
                missing_entries.remove(name.as_bytes());
            }
            Ok(())
        })?;
        for (name, metadata) in missing_entries {
            let entry_path = convert_path(path).join(convert_path(name));
            comparison.inspect(|comparison| comparison.report_difference(&entry_path, "ESTALE"));
            add_entry(name.to_vec(), &|| Some(metadata.clone()));
        }
        let entries = entries.into_values().collect();
        Ok(match first_omitted_name {
            Some(_) => FileResult::ListingPart(entries),
            None => FileResult::Listing(entries),
        })
    }

    fn import_within_quota(&self, path: &[u8], progress: &Progress) -> io::Result<FileResult> {
        let is_declared =
            convert_path(path).ancestors().any(|tree| self.visibility.is_captured_tree(tree));
        let size = if is_declared { 0 } else { self.open_path(path)?.1.size };
        // The requests of a match are sequential.
        if size
            > MAX_SYSTEM_FILE_BYTES.saturating_sub(self.system_file_bytes.load(Ordering::Relaxed))
        {
            return Ok(FileResult::Error(libc::EDQUOT));
        }
        let file = self.import_content(path, progress)?;
        self.system_file_bytes.fetch_add(size, Ordering::Relaxed);
        Ok(FileResult::OpenedFile(Box::new(file)))
    }

    fn import_content(
        &self,
        path: &[u8],
        progress: &Progress,
    ) -> io::Result<(ContentReference, FileMetadata)> {
        let (handle, metadata) = self.open_path(path)?;
        match metadata.kind {
            FileKind::Regular => {}
            FileKind::Directory => return Err(Errno::ISDIR.into()),
            FileKind::Symlink(_) => return Err(Errno::LOOP.into()),
        }
        let file = File::open(get_reopening_path(&handle))?;
        progress.record_advance();
        let (hash, size) = self.cache.import_file(&file, None, progress).map_err(|error| {
            let (source, cache) =
                (convert_path(path).display(), self.cache.get_directory().display());
            io::Error::other(format!("cannot copy {source} to {cache}: {error}"))
        })?;
        Ok((
            ContentReference { hash, size, path: path.to_vec() },
            FileMetadata { size, ..metadata },
        ))
    }
}

/// Returns the errno of `error` if it follows from a path, and otherwise `error`.
pub(crate) fn get_path_errno(error: io::Error) -> io::Result<i32> {
    error.raw_os_error().filter(|errno| PATH_ERRNOS.contains(errno)).ok_or(error)
}

/// Opens `path` with `O_PATH`. No symbolic link is followed, so the name that the policy has checked
/// is the real one, even if the directories change meanwhile.
pub(crate) fn open_handle(path: &Path) -> io::Result<File> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS)?.into())
}

/// Calls `visit_entry` for each entry of the directory `handle` whose metadata its path gives access to.
pub(crate) fn read_directory(
    handle: &File,
    progress: &Progress,
    mut visit_entry: impl FnMut(fs::DirEntry, Metadata) -> io::Result<()>,
) -> io::Result<()> {
    for entry in fs::read_dir(get_reopening_path(handle))? {
        progress.record_advance();
        let entry = entry?;
        match entry.metadata() {
            Ok(metadata) => visit_entry(entry, metadata)?,
            Err(error) => drop(get_path_errno(error)?),
        }
    }
    Ok(())
}

/// Removes all permissions from a declared directory at `path` that the agent cannot list and search. The
/// program then gets `EACCES` for it, and does not take it for an empty one.
pub(crate) fn mark_unreadable_directory(path: &Path, metadata: &mut FileMetadata) {
    let access = rustix::fs::Access::READ_OK | rustix::fs::Access::EXEC_OK;
    if metadata.kind == FileKind::Directory
        && rustix::fs::accessat(CWD, path, access, AtFlags::EACCESS) == Err(Errno::ACCESS)
    {
        metadata.permissions = 0;
    }
}

pub(crate) fn convert_path(path: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(path))
}

/// Returns a path that opens the very file of the `O_PATH` descriptor `handle`.
fn get_reopening_path(handle: &File) -> String {
    format!("/proc/self/fd/{}", handle.as_raw_fd())
}

/// Returns what the match learns about a file, or `ENOENT` if `access` does not cover it.
pub(crate) fn convert_metadata(
    metadata: &Metadata,
    access: Access,
    read_target: impl FnOnce() -> io::Result<Vec<u8>>,
) -> io::Result<FileMetadata> {
    let is_visible = match access {
        Access::Hidden => false,
        Access::Traversal => !metadata.is_file(),
        Access::IfWorldReadable => metadata.mode() & libc::S_IROTH != 0,
        Access::Full => true,
    };
    let kind = match metadata.mode() & libc::S_IFMT {
        libc::S_IFREG if is_visible => FileKind::Regular,
        libc::S_IFDIR if is_visible => FileKind::Directory,
        libc::S_IFLNK if is_visible => FileKind::Symlink(read_target()?),
        _ => return Err(Errno::NOENT.into()),
    };
    let permissions = (metadata.mode() & 0o777) as u16;
    Ok(FileMetadata {
        kind,
        permissions,
        size: metadata.len(),
        modified_seconds: metadata.mtime(),
        modified_nanoseconds: metadata.mtime_nsec() as u32,
        inode: convert_inode_metadata(metadata),
    })
}

fn convert_inode_metadata(metadata: &Metadata) -> InodeMetadata {
    let change_delay_nanoseconds = (metadata.ctime().saturating_sub(metadata.mtime()))
        .saturating_mul(1_000_000_000)
        .saturating_add(metadata.ctime_nsec() - metadata.mtime_nsec());
    let hard_links = (metadata.is_file() && metadata.nlink() > 1).then(|| {
        // The change time tells apart the files that have had this inode number, on any host.
        let version = (metadata.dev(), metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        let hash = blake3::hash(&encode_value(&version));
        HardLinks {
            id: u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]),
            count: metadata.nlink() as u32,
        }
    });
    InodeMetadata { change_delay_nanoseconds, hard_links, is_stale: false }
}
