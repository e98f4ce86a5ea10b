//! Answering the file requests of one match.

use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use understudy_protocol::codec::encode_value;
use understudy_protocol::files::{
    ContentReference, DirectoryEntry, FileKind, FileMetadata, FileRequest, FileResult,
};
use understudy_protocol::log::MAX_RECORD_BYTES;
use understudy_protocol::program::ProgramSpec;

use crate::ContentCache;
use crate::visibility::{Access, Visibility};

/// The largest encoded listing: about 150,000 entries. A larger one gives `EOVERFLOW`.
const MAX_LISTING_BYTES: usize = MAX_RECORD_BYTES / 4 * 3;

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
}

impl HostFiles {
    /// Determines what `program` may see. `hidden_paths`, the cache and the processes of the host are
    /// invisible even within a read path. Paths that do not exist on this host are ignored. It blocks on the file system.
    pub fn new(program: &ProgramSpec, cache: Arc<ContentCache>, hidden_paths: &[PathBuf]) -> Self {
        let hidden_paths = hidden_paths
            .iter()
            .map(PathBuf::as_path)
            .chain([cache.get_directory(), Path::new("/proc")]);
        Self { visibility: Visibility::new(program, hidden_paths), cache }
    }

    /// Answers an untrusted `request`. Content is in the cache on return, so this can take long.
    ///
    /// An error is a fault of this host, such as a full disk, which the match must not see.
    pub fn resolve_request(&self, request: &FileRequest) -> io::Result<FileResult> {
        let result = match request {
            FileRequest::Metadata(path) => {
                self.open_path(path).map(|(_, metadata)| FileResult::Metadata(metadata))
            }
            FileRequest::Listing(path) => self.list_directory(path).map(FileResult::Listing),
            FileRequest::Content(path) => self.import_content(path).map(FileResult::Content),
        };
        result.or_else(|error| match error.raw_os_error() {
            Some(errno) if PATH_ERRNOS.contains(&errno) => Ok(FileResult::Error(errno)),
            _ => Err(error),
        })
    }

    /// Opens a visible path with `O_PATH`. No symbolic link is followed, so the name that the policy
    /// checks is the real one, even if the directories change meanwhile.
    fn open_path(&self, path: &[u8]) -> io::Result<(File, FileMetadata)> {
        let path = convert_path(path);
        let access = self.visibility.get_access(path);
        if access == Access::Hidden || path.components().any(|part| part == Component::ParentDir) {
            return Err(Errno::NOENT.into());
        }
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let handle =
            rustix::fs::openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS)?;
        let handle = File::from(handle);
        let read_target = || Ok(rustix::fs::readlinkat(&handle, "", Vec::new())?.into_bytes());
        let metadata = convert_metadata(&handle.metadata()?, access, read_target)?;
        Ok((handle, metadata))
    }

    fn list_directory(&self, path: &[u8]) -> io::Result<Vec<DirectoryEntry>> {
        let (handle, metadata) = self.open_path(path)?;
        if metadata.kind != FileKind::Directory {
            return Err(Errno::NOTDIR.into());
        }
        let (mut entries, mut encoded_bytes) = (Vec::new(), 0);
        for entry in fs::read_dir(get_reopening_path(&handle))? {
            let entry = entry?;
            let access = self.visibility.get_access(&convert_path(path).join(entry.file_name()));
            let read_target = || Ok(entry.path().read_link()?.into_os_string().into_vec());
            let Ok(metadata) = entry.metadata() else { continue };
            let Ok(metadata) = convert_metadata(&metadata, access, read_target) else { continue };
            let entry = DirectoryEntry { name: entry.file_name().into_vec(), metadata };
            encoded_bytes += encode_value(&entry).len();
            if encoded_bytes > MAX_LISTING_BYTES {
                return Err(Errno::OVERFLOW.into());
            }
            entries.push(entry);
        }
        entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(entries)
    }

    fn import_content(&self, path: &[u8]) -> io::Result<ContentReference> {
        let (handle, metadata) = self.open_path(path)?;
        match metadata.kind {
            FileKind::Regular => {}
            FileKind::Directory => return Err(Errno::ISDIR.into()),
            FileKind::Symlink(_) => return Err(Errno::LOOP.into()),
        }
        let file = File::open(get_reopening_path(&handle))?;
        let (hash, size) = self.cache.import_file(&file, None).map_err(|error| {
            let (source, cache) =
                (convert_path(path).display(), self.cache.get_directory().display());
            io::Error::other(format!("cannot copy {source} to {cache}: {error}"))
        })?;
        Ok(ContentReference { hash, size, path: path.to_vec() })
    }
}

fn convert_path(path: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(path))
}

/// Returns a path that opens the very file of the `O_PATH` descriptor `handle`.
fn get_reopening_path(handle: &File) -> String {
    format!("/proc/self/fd/{}", handle.as_raw_fd())
}

/// Returns what the match learns about a file, or `ENOENT` if `access` does not cover it.
fn convert_metadata(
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
    Ok(FileMetadata { kind, permissions, size: metadata.len(), modified_seconds: metadata.mtime() })
}
