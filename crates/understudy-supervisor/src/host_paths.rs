//! Opens and lists paths of the host without following symbolic links.

use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use understudy_protocol::codec::encode_value;
use understudy_protocol::files::{FileKind, FileMetadata, HardLinks, InodeMetadata};

use crate::Progress;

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

/// Returns the errno of `error` if it follows from a path, and otherwise `error`.
pub(crate) fn get_path_errno(error: io::Error) -> io::Result<i32> {
    error.raw_os_error().filter(|errno| PATH_ERRNOS.contains(errno)).ok_or(error)
}

pub(crate) fn convert_path(path: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(path))
}

/// Returns a path that opens the very file of the `O_PATH` descriptor `handle`.
pub(crate) fn get_reopening_path(handle: &File) -> String {
    format!("/proc/self/fd/{}", handle.as_raw_fd())
}

/// Opens `path` with `O_PATH`. No symbolic link is followed, so the name that the policy has checked
/// is the real one, even if the directories change meanwhile.
pub(crate) fn open_handle(path: &Path) -> io::Result<File> {
    open_path(path, OFlags::PATH | OFlags::NOFOLLOW)
}

/// Like [`open_handle`], for reading. Another type of file may have replaced the regular one, and gives `ENOENT`.
pub(crate) fn open_regular_file(path: &Path) -> io::Result<File> {
    let file = open_path(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY)?;
    if file.metadata()?.is_file() { Ok(file) } else { Err(Errno::NOENT.into()) }
}

/// Opens an absolute `path` of any length.
fn open_path(path: &Path, flags: OFlags) -> io::Result<File> {
    let is_short = |path: &&Path| path.as_os_str().len() < libc::PATH_MAX as usize;
    let (mut directory, mut rest) = (None::<File>, path);
    loop {
        let prefix = rest.ancestors().find(is_short).ok_or(Errno::NAMETOOLONG)?;
        rest = rest.strip_prefix(prefix).expect("an ancestor is a prefix");
        let is_last = rest.as_os_str().is_empty();
        let flags = OFlags::CLOEXEC | if is_last { flags } else { OFlags::PATH };
        let parent = directory.as_ref().map_or(CWD, File::as_fd);
        let file =
            rustix::fs::openat2(parent, prefix, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS)?;
        if is_last {
            return Ok(file.into());
        }
        directory = Some(file.into());
    }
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

/// Returns [`InodeMetadata::change_delay_nanoseconds`]. Each time is in seconds and nanoseconds.
pub(crate) fn compute_change_delay(changed: (i64, i64), modified: (i64, i64)) -> i64 {
    (changed.0.saturating_sub(modified.0))
        .saturating_mul(1_000_000_000)
        .saturating_add(changed.1 - modified.1)
}

pub(crate) fn convert_inode_metadata(metadata: &Metadata) -> InodeMetadata {
    let change_delay_nanoseconds = compute_change_delay(
        (metadata.ctime(), metadata.ctime_nsec()),
        (metadata.mtime(), metadata.mtime_nsec()),
    );
    let hard_links = (metadata.is_file() && metadata.nlink() > 1).then(|| {
        // The change time tells apart the files that have had this inode number, on any host.
        let version = (metadata.dev(), metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        let hash = blake3::hash(&encode_value(&version));
        HardLinks {
            id: u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]),
            count: metadata.nlink() as u32,
        }
    });
    InodeMetadata { change_delay_nanoseconds, hard_links, ..InodeMetadata::default() }
}
