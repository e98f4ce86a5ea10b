//! Extracts a tar archive of written files. It addresses entries by directory descriptor, so a path can
//! have any length, and it follows no symbolic link.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{AtFlags, Mode, OFlags, Timespec, Timestamps, UTIME_OMIT};
use rustix::io::Errno;
use tar::{Archive, Entry, EntryType};

use super::writer::{NANOSECONDS_PER_SECOND, TIME_KEY, split_path};

/// The first components of the directories that every match can write to. An earlier download may have
/// files there even if the archive has none.
const WRITABLE_NAMES: [&[u8]; 4] = [b"dev", b"home", b"tmp", b"var"];

const DIRECTORY_FLAGS: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// An open directory within the output directory. It holds one descriptor at any depth.
struct DirectoryCursor {
    descriptor: OwnedFd,
    names: Vec<Vec<u8>>,
}

impl DirectoryCursor {
    /// Moves to the parent of the entry with the components `names`, and returns the last of them. It
    /// creates missing directories.
    fn open_parent<'a>(&mut self, names: &'a [Vec<u8>]) -> io::Result<&'a [u8]> {
        let (name, parent_names) = names.split_last().ok_or(Errno::INVAL)?;
        let common_count =
            self.names.iter().zip(parent_names).take_while(|(left, right)| left == right).count();
        while self.names.len() > common_count {
            self.open_directory(b"..")?;
            self.names.pop();
        }
        for name in &parent_names[common_count..] {
            self.create_directory(name)?;
            self.open_directory(name)?;
            self.names.push(name.clone());
        }
        Ok(name)
    }

    fn open_directory(&mut self, name: &[u8]) -> io::Result<()> {
        let flags = DIRECTORY_FLAGS | OFlags::NOFOLLOW;
        self.descriptor = rustix::fs::openat(&self.descriptor, name, flags, Mode::empty())?;
        Ok(())
    }

    /// Fails if `name` exists and is no directory.
    fn create_directory(&self, name: &[u8]) -> io::Result<()> {
        match rustix::fs::mkdirat(&self.descriptor, name, Mode::from(0o777)) {
            Err(Errno::EXIST) => {
                let flags = DIRECTORY_FLAGS | OFlags::NOFOLLOW;
                Ok(rustix::fs::openat(&self.descriptor, name, flags, Mode::empty()).map(drop)?)
            }
            result => Ok(result?),
        }
    }

    fn set_time(&self, name: &[u8], last_modification: Timespec) -> io::Result<()> {
        let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
        let times = Timestamps { last_access, last_modification };
        Ok(rustix::fs::utimensat(&self.descriptor, name, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }
}

fn describe_error(path: &[u8], error: io::Error) -> io::Error {
    // An error of the `tar` library has its cause only as its source.
    let cause = std::error::Error::source(&error).map_or(error.to_string(), ToString::to_string);
    io::Error::new(error.kind(), format!("{}: {cause}", String::from_utf8_lossy(path)))
}

/// Returns the components of the relative `path`, which are none for the root.
fn parse_path(path: &[u8]) -> io::Result<Vec<Vec<u8>>> {
    let names = split_path(path).filter(|name| !matches!(*name, b"" | b"."));
    if names.clone().any(|name| name == b"..") {
        return Err(describe_error(path, io::Error::other("the path has a `..` component")));
    }
    Ok(names.map(<[u8]>::to_vec).collect())
}

/// Parses a decimal number of seconds with nine fractional digits.
fn parse_time(text: &str) -> Option<Timespec> {
    let (seconds, fraction) = text.split_once('.').filter(|(_, fraction)| fraction.len() == 9)?;
    let time: i128 = [seconds, fraction].concat().parse().ok()?;
    Some(Timespec {
        tv_sec: time.div_euclid(NANOSECONDS_PER_SECOND).try_into().ok()?,
        tv_nsec: time.rem_euclid(NANOSECONDS_PER_SECOND) as i64,
    })
}

fn read_time(entry: &mut Entry<'_, impl Read>) -> io::Result<Timespec> {
    let extensions = entry.pax_extensions()?.into_iter().flatten().flatten();
    let mut times = extensions.filter(|extension| extension.key() == Ok(TIME_KEY));
    match times.find_map(|extension| parse_time(extension.value().ok()?)) {
        Some(time) => Ok(time),
        None => Ok(Timespec { tv_sec: entry.header().mtime()? as i64, tv_nsec: 0 }),
    }
}

/// Fails if files of an earlier download in `output_directory` could pass for those of `archive`.
fn reject_earlier_download(archive: &File, output_directory: &Path) -> io::Result<()> {
    let mut names = BTreeSet::from(WRITABLE_NAMES.map(<[u8]>::to_vec));
    for entry in Archive::new(archive).entries_with_seek()? {
        names.extend(parse_path(&entry?.path_bytes())?.into_iter().next());
    }
    let mut paths = names.iter().map(|name| output_directory.join(OsStr::from_bytes(name)));
    paths.find(|path| path.symlink_metadata().is_ok()).map_or(Ok(()), |path| {
        let message = format!(
            "{} exists already, and its files would mix with those of the match",
            path.display()
        );
        Err(io::Error::new(io::ErrorKind::AlreadyExists, message))
    })
}

/// Extracts the tar archive in `archive` into `output_directory`, with the permissions and modification
/// times of its entries. It creates `output_directory` if necessary, and writes nothing if that holds an
/// earlier download.
pub fn unpack_archive(mut archive: &File, output_directory: &Path) -> io::Result<()> {
    archive.rewind()?;
    reject_earlier_download(archive, output_directory)?;
    archive.rewind()?;
    fs::create_dir_all(output_directory)?;
    let descriptor = rustix::fs::open(output_directory, DIRECTORY_FLAGS, Mode::empty())?;
    let mut cursor = DirectoryCursor { descriptor, names: Vec::new() };
    let mut archive = Archive::new(BufReader::new(archive));
    archive.set_overwrite(false);
    archive.set_preserve_mtime(false);
    let mut directories = Vec::new();
    for entry in archive.entries()? {
        let mut entry = entry?;
        let path = entry.path_bytes().into_owned();
        let names = parse_path(&path)?;
        let mut unpack_entry = || {
            let (name, time) = (cursor.open_parent(&names)?, read_time(&mut entry)?);
            match entry.header().entry_type() {
                EntryType::Directory => {
                    let permissions = Mode::from(entry.header().mode()? & 0o777);
                    directories.push((path.clone(), permissions, time));
                    cursor.create_directory(name)
                }
                EntryType::Regular | EntryType::GNUSparse | EntryType::Symlink => {
                    let parent = format!("/proc/self/fd/{}", cursor.descriptor.as_raw_fd());
                    entry.unpack(Path::new(&parent).join(OsStr::from_bytes(name)))?;
                    cursor.set_time(name, time)
                }
                entry_type => Err(io::Error::other(format!("unexpected type {entry_type:?}"))),
            }
        };
        if !names.is_empty() {
            unpack_entry().map_err(|error| describe_error(&path, error))?;
        }
    }
    // Children come first, since the permissions of a directory can forbid access to them.
    for (path, permissions, time) in directories.into_iter().rev() {
        let names = parse_path(&path)?;
        let result = cursor.open_parent(&names).and_then(|name| {
            rustix::fs::chmodat(&cursor.descriptor, name, permissions, AtFlags::empty())?;
            cursor.set_time(name, time)
        });
        result.map_err(|error| describe_error(&path, error))?;
    }
    Ok(())
}
