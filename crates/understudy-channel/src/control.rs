//! The messages on the control socket.
//!
//! A message is the lengths of its header and payload, the encoded header, and the raw payload.
//! The process answers each request with any number of data replies and then one final reply.

use std::io::{self, IoSlice, Read, Take, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use understudy_protocol::codec::{decode_value, encode_into};
use understudy_protocol::ids::Step;

/// The size of a page. Pages are identified by their index: the address divided by this.
pub const PAGE_BYTES: usize = 4096;
/// The pages that can belong to the program. The runtime lies above them.
pub const GUEST_PAGES: Range<u64> = 0x10..0x2_0000_0000;
/// The largest number of pages in a [`Reply::ChangedPages`]. Their copies stay in the CPU cache.
pub const MAX_CHUNK_PAGES: u64 = 32;
/// The largest payload of a [`Reply::Chunk`] or [`Reply::FileData`].
pub const MAX_CHUNK_PAYLOAD_BYTES: usize = 512 << 10;
/// The largest total length of the files of one export, without their holes. A larger export is refused.
pub const MAX_EXPORT_BYTES: u64 = 16 << 30;
/// The bound on the written pages of a [`ControlRequest::CopySnapshot`]. They take about 100 ms.
pub const MAX_COPIED_PAGE_COUNT: u64 = 16 << 10;
/// The longest path of an export. With the target of a symbolic link, it fits a header.
pub const MAX_EXPORT_PATH_BYTES: usize = 120 << 10;
/// The largest payload of a [`Reply::Entry`]. It holds [`MAX_EXPORT_BYTES`] in ranges of 64 KiB.
pub const MAX_ENTRY_PAYLOAD_BYTES: usize = 4 << 20;
/// The largest encoded header.
pub const MAX_HEADER_BYTES: usize = 128 << 10;

/// Describes the payload of one part of a staging pass or snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkHeader {
    /// A piece of the encoded memory layout and, in a snapshot, the state of the virtual kernel.
    Description {
        /// The position of the payload in the description.
        offset: u64,
        /// Whether the payload completes the description.
        is_last: bool,
    },
    /// Changes to the pages that the target holds.
    Pages {
        /// The pages that revert to zeros or to the content of their file.
        discarded: Vec<Range<u64>>,
        /// The pages in the payload.
        stored: Vec<Range<u64>>,
    },
}

/// The progress of a staging pass. The process keeps none itself.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagingCursor {
    /// The first page that has not been compared.
    pub next_page: u64,
    /// A hash of the layout that the pass sent last.
    pub layout_hash: Option<u64>,
}

/// What follows a staging pass. It decides the treatment of pages that change often.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum StagingPurpose {
    /// No snapshot is imminent. Such pages are sent only if the target lacks them, and stay writable.
    Refresh,
    /// A snapshot is imminent. They are sent and write-protected, so that it need not read them again.
    Snapshot,
}

/// A message to the process.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Enters the loading state. The final reply is [`Reply::Manifest`].
    BeginLoad {
        /// A random value for the fingerprints of the manifest.
        salt: u64,
    },
    /// Applies the payload. The final reply is [`Reply::Done`].
    LoadChunk(ChunkHeader),
    /// Hashes and write-protects pages that the agent has written to the memory of the loading
    /// process. The final reply is [`Reply::Done`].
    IndexPages(Range<u64>),
    /// Verifies the loaded state and leaves the loading state. The final reply is [`Reply::Step`].
    FinishLoad,
    /// Compares a bounded number of pages with the manifest in the payload, and sends chunks. The
    /// final reply is [`Reply::Staged`].
    StagePages {
        /// Where to continue.
        cursor: StagingCursor,
        /// The end of the pages that the manifest describes.
        end_page: u64,
        /// What follows the pass.
        purpose: StagingPurpose,
    },
    /// Sends all that differs from the manifest in the payload. The final reply is [`Reply::Step`].
    TakeSnapshot,
    /// Like [`Self::TakeSnapshot`], but sends the pages themselves, so that steps can follow at once.
    /// It fails if more than [`MAX_COPIED_PAGE_COUNT`] pages are written.
    CopySnapshot,
    /// Sends one chunk with those of these pages that are mapped, whatever their protection. The
    /// final reply is [`Reply::Done`].
    ReadPages(Vec<Range<u64>>),
    /// Sends the files that the program wrote. The final reply is [`Reply::Done`].
    ExportFiles,
    /// Like [`Self::ExportFiles`], but the final reply is [`Reply::ExportTooLarge`] beyond a size.
    ExportSmallFiles {
        /// The bound on the data and the paths, with a constant for each entry.
        max_bytes: u64,
    },
    /// Counts the pages that a snapshot would have to hash. The final reply is [`Reply::PageCount`].
    CountWrittenPages,
}

/// A file, directory or symbolic link that the program created or changed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportEntry {
    /// The absolute path in the match.
    #[serde(with = "serde_bytes")]
    pub path: Vec<u8>,
    /// The permission bits of the mode.
    pub permissions: u16,
    /// The seconds and nanoseconds of the modification time, as in `timespec`.
    pub modified: [i64; 2],
    /// The type of the file.
    pub kind: EntryKind,
}

/// The type of an [`ExportEntry`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// A directory.
    Directory,
    /// A regular file.
    Regular {
        /// The length in bytes, with the holes.
        size: u64,
    },
    /// A symbolic link with this target.
    Symlink(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// A message from the process.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// Data: one chunk.
    Chunk(ChunkHeader),
    /// Data: the pages of one chunk, which the agent copies from the memory of the process.
    ChangedPages(Vec<Range<u64>>),
    /// Data: the process has begun an export.
    ExportStarted,
    /// Data: the next entry of an export, in the order of the components of the paths. The payload is an
    /// encoded `Vec<Range<u64>>`: the parts of a regular file that are not holes.
    Entry(ExportEntry),
    /// Data: the payload holds the next bytes of those parts.
    FileData,
    /// Final: the files exceed the requested size, and none was sent.
    ExportTooLarge,
    /// Final: the payload is the manifest.
    Manifest,
    /// Final: where the pass continues.
    Staged(StagingCursor),
    /// Final: the latest step that the state includes.
    Step(Step),
    /// Final: the request succeeded.
    Done,
    /// Final: the request failed for this reason, and the process accepts further requests.
    Failed(String),
    /// Final: a number of pages.
    PageCount(u64),
}

/// Returns the total length of `ranges`, or `u64::MAX` if that overflows.
pub fn count_pages(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end.saturating_sub(range.start)).fold(0, u64::saturating_add)
}

/// Writes one message whose payload is the concatenation of `payload`.
pub fn write_message(
    mut stream: &UnixStream,
    header: &impl Serialize,
    payload: &[&[u8]],
) -> io::Result<()> {
    let mut prefix = vec![0; 8];
    encode_into(header, &mut prefix);
    let header_length = prefix.len() as u64 - 8;
    let payload_length = u32::try_from(payload.iter().map(|part| part.len()).sum::<usize>())
        .map_err(|_| io::Error::other("control payload exceeds 4 GiB"))?;
    prefix[..8].copy_from_slice(&(u64::from(payload_length) << 32 | header_length).to_le_bytes());

    let mut slices = vec![IoSlice::new(&prefix)];
    slices.extend(payload.iter().map(|part| IoSlice::new(part)));
    let mut remainder = &mut slices[..];
    while !remainder.is_empty() {
        match stream.write_vectored(remainder) {
            Ok(byte_count) => IoSlice::advance_slices(&mut remainder, byte_count),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Reads the header of one message. The caller must read the payload to its end.
pub fn read_message<T: DeserializeOwned>(
    mut stream: &UnixStream,
) -> io::Result<(T, Take<&UnixStream>)> {
    let mut lengths = [0; 8];
    stream.read_exact(&mut lengths)?;
    let lengths = u64::from_le_bytes(lengths);
    let (header_length, payload_length) = (lengths as u32 as usize, lengths >> 32);
    if header_length > MAX_HEADER_BYTES {
        let message = format!("header of {header_length} bytes exceeds {MAX_HEADER_BYTES}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut header = vec![0; header_length];
    stream.read_exact(&mut header)?;
    let header =
        decode_value(&header).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    Ok((header, stream.take(payload_length)))
}

/// Appends the rest of `payload` to `buffer`, unless it is longer than `limit`.
pub fn read_payload(
    payload: &mut Take<&UnixStream>,
    limit: usize,
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    let mut missing_bytes = payload.limit() as usize;
    if missing_bytes > limit {
        let message = format!("payload of {missing_bytes} bytes exceeds {limit}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    buffer.reserve_exact(missing_bytes);
    while missing_bytes > 0 {
        // Unlike `read_to_end`, this asks for the whole payload in each syscall.
        let space = &mut buffer.spare_capacity_mut()[..missing_bytes];
        let byte_count = rustix::io::retry_on_intr(|| {
            rustix::io::read(payload.get_ref(), &mut *space).map(|(bytes, _)| bytes.len())
        })?;
        if byte_count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // SAFETY: `read` has initialised `byte_count` bytes of the spare capacity.
        unsafe { buffer.set_len(buffer.len() + byte_count) };
        missing_bytes -= byte_count;
        payload.set_limit(missing_bytes as u64);
    }
    Ok(())
}
