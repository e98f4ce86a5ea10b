//! Sending the files that the program wrote.

use std::io;
use std::ops::Range;
use std::os::unix::net::UnixStream;

use understudy_channel::control::{
    EntryKind, ExportEntry, MAX_EXPORT_BYTES, MAX_EXPORT_PATH_BYTES, MAX_SMALL_EXPORT_BYTES,
    PAGE_BYTES, Reply, write_message,
};
use understudy_kernel::{FileHandle, WrittenEntry, WrittenKind};
use understudy_protocol::codec::encode_value;

use crate::content::ContentFiles;
use crate::process::Process;

/// The unit in which a file is either data or a hole.
const PIECE_BYTES: u64 = 64 << 10;

/// The bytes of data that take as long to export as an entry, and more than its headers.
const ENTRY_COST_BYTES: u64 = 16 << 10;

/// Returns whether an export of `entries` reads and sends at most [`MAX_SMALL_EXPORT_BYTES`].
fn is_export_small(process: &Process, entries: &[WrittenEntry]) -> bool {
    let count_bytes = |entry: &WrittenEntry| {
        let mut byte_count = ENTRY_COST_BYTES + entry.path.len() as u64;
        if let WrittenKind::Regular { handle, size } = entry.kind {
            let mut end = 0;
            while byte_count <= MAX_SMALL_EXPORT_BYTES
                && let Some(piece) = find_piece(process, handle, size, end)
            {
                (byte_count, end) = (byte_count + (piece.end - piece.start), piece.end);
            }
        }
        byte_count
    };
    let add_entry = |total_bytes: u64, entry| {
        Some(total_bytes + count_bytes(entry)).filter(|bytes| *bytes <= MAX_SMALL_EXPORT_BYTES)
    };
    entries.iter().try_fold(0, add_entry).is_some()
}

/// Sends the directories, regular files and symbolic links, and returns the final reply.
pub fn send_written_files(
    stream: &UnixStream,
    process: &mut Process,
    content: &mut ContentFiles,
    must_be_small: bool,
) -> io::Result<Reply> {
    write_message(stream, &Reply::ExportStarted, &[])?;
    let mut entries = process.list_written_files();
    if must_be_small && !is_export_small(process, &entries) {
        return Ok(Reply::ExportTooLarge);
    }
    let is_separator = |byte: &u8| *byte == b'/';
    entries
        .sort_by(|left, right| left.path.split(is_separator).cmp(right.path.split(is_separator)));
    let mut buffer = vec![0; PIECE_BYTES as usize];
    let mut total_bytes = 0;
    for WrittenEntry { path, permissions, modified, kind } in entries {
        let reject_entry = |reason: String| {
            let path = String::from_utf8_lossy(&path[..path.len().min(256)]);
            Err(io::Error::other(format!("with {path:?}, {reason}")))
        };
        if path.len() > MAX_EXPORT_PATH_BYTES {
            return reject_entry(format!("a path exceeds {MAX_EXPORT_PATH_BYTES} bytes"));
        }
        let (kind, file) = match kind {
            WrittenKind::Directory => (EntryKind::Directory, None),
            WrittenKind::Symlink(target) => (EntryKind::Symlink(target), None),
            WrittenKind::Regular { handle, size } => {
                (EntryKind::Regular { size }, Some((handle, size)))
            }
        };
        let ranges = file.map_or_else(Vec::new, |(handle, size)| {
            list_data_ranges(process, content, handle, size)
        });
        total_bytes += ranges.iter().map(|range| range.end - range.start).sum::<u64>();
        if total_bytes > MAX_EXPORT_BYTES {
            return reject_entry(format!("the files exceed {MAX_EXPORT_BYTES} bytes"));
        }
        let entry = Reply::Entry(ExportEntry { path, permissions, modified, kind });
        write_message(stream, &entry, &[&encode_value(&ranges)])?;
        let Some((handle, _)) = file else { continue };
        for offset in ranges.into_iter().flat_map(|range| range.step_by(PIECE_BYTES as usize)) {
            let length = process.read_written_file(handle, offset, &mut buffer, content);
            write_message(stream, &Reply::FileData, &[&buffer[..length]])?;
        }
    }
    Ok(Reply::Done)
}

/// Returns the first piece of `file` from `offset` on that is not known to be a hole.
fn find_piece(process: &Process, file: FileHandle, size: u64, offset: u64) -> Option<Range<u64>> {
    let start = process.find_data_offset(file, offset)? / PIECE_BYTES * PIECE_BYTES;
    Some(start..size.min(start + PIECE_BYTES))
}

/// Returns the runs of pieces of `file` that have a byte other than zero.
fn list_data_ranges(
    process: &mut Process,
    content: &mut ContentFiles,
    file: FileHandle,
    size: u64,
) -> Vec<Range<u64>> {
    let (mut ranges, mut end) = (Vec::<Range<u64>>::new(), 0);
    let mut block = [0; PAGE_BYTES];
    while let Some(Range { start, end: piece_end }) = find_piece(process, file, size, end) {
        end = piece_end;
        let has_data = (start..end).step_by(PAGE_BYTES).any(|offset| {
            let length = process.read_written_file(file, offset, &mut block, content);
            block[..length] != [0; PAGE_BYTES][..length]
        });
        match ranges.last_mut() {
            _ if !has_data => {}
            Some(range) if range.end == start => range.end = end,
            _ => ranges.push(start..end),
        }
    }
    ranges
}
