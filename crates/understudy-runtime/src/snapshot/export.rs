//! Sending the files that the program wrote.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;

use understudy_channel::control::{
    EntryKind, ExportEntry, MAX_EXPORT_BYTES, MAX_EXPORT_PATH_BYTES, PAGE_BYTES, Reply,
    write_message,
};
use understudy_kernel::{FileHandle, IndexSource, WrittenEntry, WrittenKind};
use understudy_protocol::codec::encode_value;
use understudy_protocol::files::index::{EntryBody, IndexEntry, TreeIndex};
use understudy_protocol::files::{ContentReference, FileKind};
use understudy_protocol::ids::ContentHash;

use crate::content::ContentFiles;
use crate::memory::ContentSource;
use crate::process::Process;

/// The unit in which a file is either data or a hole.
const PIECE_BYTES: u64 = 64 << 10;

/// The bytes of data that take as long to export as an entry, and more than its headers.
const ENTRY_COST_BYTES: u64 = 16 << 10;

/// Where the bytes of a regular file are.
#[derive(Clone, Copy)]
enum Source {
    Written(FileHandle),
    Declared(ContentHash),
}

#[derive(Clone, Copy)]
struct RegularFile {
    source: Source,
    size: u64,
}

type Entry = (ExportEntry, Option<RegularFile>);

impl IndexSource for ContentFiles {
    fn map_index(&mut self, content: &ContentReference) -> TreeIndex<'_> {
        TreeIndex(self.map_content(content))
    }
}

impl RegularFile {
    /// Returns the first piece from `offset` on that is not known to be a hole.
    fn find_piece(self, process: &Process, offset: u64) -> Option<Range<u64>> {
        let offset = match self.source {
            Source::Written(handle) => process.find_data_offset(handle, offset)?,
            Source::Declared(_) => Some(offset).filter(|offset| *offset < self.size)?,
        };
        let start = offset - offset % PIECE_BYTES;
        Some(start..self.size.min(start + PIECE_BYTES))
    }

    /// Returns the bytes from `offset` on, which fill `buffer` except at the end of the file.
    fn read_bytes<'a>(
        self,
        process: &mut Process,
        content: &mut ContentFiles,
        offset: u64,
        buffer: &'a mut [u8],
    ) -> io::Result<&'a [u8]> {
        let length = (self.size - offset).min(buffer.len() as u64) as usize;
        let buffer = &mut buffer[..length];
        match self.source {
            Source::Written(handle) => {
                process.read_written_file(handle, offset, buffer, content);
            }
            Source::Declared(hash) => {
                let location = content.locate_content(&hash)?;
                // SAFETY: The descriptor is open while it is borrowed, and `ManuallyDrop` does not close it.
                let file = ManuallyDrop::new(unsafe {
                    File::from_raw_fd(location.descriptor.as_raw_fd())
                });
                file.read_exact_at(buffer, location.offset + offset)?
            }
        }
        Ok(buffer)
    }

    /// Returns the runs of pieces that have a byte other than zero.
    fn list_data_ranges(
        self,
        process: &mut Process,
        content: &mut ContentFiles,
    ) -> io::Result<Vec<Range<u64>>> {
        let (mut ranges, mut end) = (Vec::<Range<u64>>::new(), 0);
        let mut block = [0; PAGE_BYTES];
        while let Some(piece) = self.find_piece(process, end) {
            end = piece.end;
            for offset in piece.clone().step_by(PAGE_BYTES) {
                let bytes = self.read_bytes(process, content, offset, &mut block)?;
                if *bytes != [0; PAGE_BYTES][..bytes.len()] {
                    match ranges.last_mut() {
                        Some(range) if range.end == piece.start => range.end = end,
                        _ => ranges.push(piece),
                    }
                    break;
                }
            }
        }
        Ok(ranges)
    }
}

/// Returns the entry at `path` for an entry of an index, unless that is an unreadable file or a FIFO.
fn convert_declared_entry(
    path: Vec<u8>,
    IndexEntry { metadata, body, .. }: &IndexEntry<'_>,
) -> Option<Entry> {
    let (kind, file) = match (&metadata.kind, body) {
        (FileKind::Directory, _) => (EntryKind::Directory, None),
        (FileKind::Symlink(target), _) => (EntryKind::Symlink(target.clone()), None),
        (FileKind::Regular, EntryBody::Content { hash, .. }) => {
            let size = metadata.size;
            (
                EntryKind::Regular { size },
                Some(RegularFile { source: Source::Declared(*hash), size }),
            )
        }
        (FileKind::Regular | FileKind::Fifo, _) => return None,
    };
    let modified = [metadata.modified_seconds, metadata.modified_nanoseconds.into()];
    Some((ExportEntry { path, permissions: metadata.permissions, modified, kind }, file))
}

/// Returns the entries of an export in any order, or `None` if they are more than `max_count`.
fn list_entries(
    process: &Process,
    content: &mut ContentFiles,
    max_count: usize,
) -> Option<Vec<Entry>> {
    let written_entries =
        Some(process.list_written_files(content)).filter(|it| it.len() <= max_count)?;
    let written_paths: BTreeSet<&[u8]> = written_entries.iter().map(|it| &it.path[..]).collect();
    let mut entries = Vec::new();
    for WrittenEntry { path, permissions, modified, kind } in &written_entries {
        let (kind, file) = match kind {
            WrittenKind::Directory => (EntryKind::Directory, None),
            WrittenKind::Symlink(target) => (EntryKind::Symlink(target.clone()), None),
            &WrittenKind::Regular { handle, size } => (
                EntryKind::Regular { size },
                Some(RegularFile { source: Source::Written(handle), size }),
            ),
            WrittenKind::Declared { index, relative_path } => {
                let index = content.map_index(index);
                let Some(root) = index.find_entry(relative_path) else { continue };
                let Some((entry, file)) = convert_declared_entry(Vec::new(), &root) else {
                    continue;
                };
                let mut parents = vec![(path.clone(), root)];
                while let Some((parent_path, parent)) = parents.pop() {
                    for child in index.iterate_children(&parent) {
                        let path = [&parent_path, &b"/"[..], child.name].concat();
                        if !written_paths.contains(&path[..]) {
                            entries.extend(convert_declared_entry(path.clone(), &child));
                            parents.push((path, child));
                            (entries.len() <= max_count).then_some(())?;
                        }
                    }
                }
                (entry.kind, file)
            }
        };
        let (path, permissions, modified) = (path.clone(), *permissions, *modified);
        entries.push((ExportEntry { path, permissions, modified, kind }, file));
    }
    Some(entries)
}

/// Returns whether an export of `entries` reads and sends at most `max_bytes`.
fn is_export_small(process: &Process, entries: &[Entry], max_bytes: u64) -> bool {
    let add_entry = |total_bytes: u64, (entry, file): &Entry| {
        let (mut total_bytes, mut end) =
            (total_bytes + ENTRY_COST_BYTES + entry.path.len() as u64, 0);
        while total_bytes <= max_bytes {
            let Some(piece) = file.and_then(|file| file.find_piece(process, end)) else {
                return Some(total_bytes);
            };
            (total_bytes, end) = (total_bytes + (piece.end - piece.start), piece.end);
        }
        None
    };
    entries.iter().try_fold(0, add_entry).is_some()
}

/// Sends the directories, regular files and symbolic links, and returns the final reply.
pub fn send_written_files(
    stream: &UnixStream,
    process: &mut Process,
    content: &mut ContentFiles,
    max_bytes: Option<u64>,
) -> io::Result<Reply> {
    write_message(stream, &Reply::ExportStarted, &[])?;
    let max_count = max_bytes.map_or(usize::MAX, |bytes| (bytes / ENTRY_COST_BYTES) as usize);
    let is_small =
        |entries: &Vec<_>| max_bytes.is_none_or(|max| is_export_small(process, entries, max));
    let Some(mut entries) = list_entries(process, content, max_count).filter(is_small) else {
        return Ok(Reply::ExportTooLarge);
    };
    let is_separator = |byte: &u8| *byte == b'/';
    entries.sort_by(|(left, _), (right, _)| {
        left.path.split(is_separator).cmp(right.path.split(is_separator))
    });
    let mut buffer = vec![0; PIECE_BYTES as usize];
    let mut total_bytes = 0;
    for (entry, file) in entries {
        let reject_entry = |reason: String| {
            let path = String::from_utf8_lossy(&entry.path[..entry.path.len().min(256)]);
            Err(io::Error::other(format!("with {path:?}, {reason}")))
        };
        if entry.path.len() > MAX_EXPORT_PATH_BYTES {
            return reject_entry(format!("a path exceeds {MAX_EXPORT_PATH_BYTES} bytes"));
        }
        let ranges = file.map_or(Ok(Vec::new()), |file| file.list_data_ranges(process, content))?;
        total_bytes += ranges.iter().map(|range| range.end - range.start).sum::<u64>();
        if total_bytes > MAX_EXPORT_BYTES {
            return reject_entry(format!("the files exceed {MAX_EXPORT_BYTES} bytes"));
        }
        write_message(stream, &Reply::Entry(entry), &[&encode_value(&ranges)])?;
        let Some(file) = file else { continue };
        for offset in ranges.into_iter().flat_map(|range| range.step_by(PIECE_BYTES as usize)) {
            let bytes = file.read_bytes(process, content, offset, &mut buffer)?;
            write_message(stream, &Reply::FileData, &[bytes])?;
        }
    }
    Ok(Reply::Done)
}
