//! The copy of a stream on one host: files `KIND.ID` to which chunks are appended, in any order of offsets.
//!
//! Only the run of the agent that has created a file appends to it, and only until a sync of it fails. Linux
//! marks the pages of a failed writeback as clean, so a second sync would succeed without storing them.
//! A chunk without payload records that a commit quorum has synced the stream up to its offset.

mod plain;
mod replace;
mod scan;

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rangemap::RangeMap;
use understudy_protocol::records::ResultDigest;

use self::plain::PlainParts;
use super::buffer::Buffer;
use super::chunk::{
    Chunk, ChunkKey, MAX_PAYLOAD_BYTES, create_damage_error, is_resource_shortage, read_span,
};
use super::directory::{Directory, list_file_names, parse_identifier};
use super::{DigestWriter, MAX_READ_BYTES};
use crate::{ByteRanges, Stream, StreamInventory};

/// Consecutive chunks share an entry of the index up to this length, and are read together.
const MAX_RUN_BYTES: u64 = 256 << 10;

/// A stream that nobody asks for is synced once it has this many unsynced bytes, or has had some for
/// this long. A host with 600 replicas then makes 20 syncs a second for their output.
const MAX_UNSYNCED_BYTES: usize = 512 << 10;
const MAX_UNSYNCED_TIME: Duration = Duration::from_secs(30);

/// The buffered bytes from which a stream is written without delay.
const MIN_FLOOD_BYTES: usize = 2 * MAX_UNSYNCED_BYTES;

/// Chunks that follow each other both in a file and in the stream. Empty ones may be among them.
#[derive(Clone, PartialEq, Eq)]
struct Run {
    file_id: u64,
    positions: Range<u64>,
    offsets: Range<u64>,
}

/// Returns the run that ends with `chunk`, which is at `position`. It extends `previous` if possible.
fn extend_run(previous: Option<Run>, file_id: u64, position: u64, chunk: &Chunk<'_>) -> Run {
    let (end_position, offsets) = (position + chunk.get_encoded_length() as u64, chunk.get_range());
    match previous {
        Some(run)
            if run.positions.end == position
                && (offsets.is_empty() || run.offsets.end == offsets.start)
                && end_position - run.positions.start <= MAX_RUN_BYTES =>
        {
            let end = run.offsets.end + chunk.payload.len() as u64;
            Run {
                file_id,
                positions: run.positions.start..end_position,
                offsets: run.offsets.start..end,
            }
        }
        _ => Run { file_id, positions: position..end_position, offsets },
    }
}

struct State {
    buffer: Buffer,
    index: RangeMap<u64, Run>,
    /// A subset of `index`.
    synced: ByteRanges,
    plain: PlainParts,
    /// The bytes that another host is known to have synced.
    remote: ByteRanges,
    length: u64,
    saved_length: u64,
    /// The `saved_length` that a file has.
    written_saved_length: u64,
    unsynced_since: Option<Instant>,
    digest: Option<ResultDigest>,
    /// Whether `index` may differ from the files.
    needs_scan: bool,
    is_scanning: bool,
}

impl State {
    fn forget_range(&mut self, range: Range<u64>) {
        self.index.remove(range.clone());
        self.synced.remove(range);
        self.digest = None;
    }

    fn find_unwritten_range(&self) -> Option<Range<u64>> {
        self.buffer.get_ranges().iter().find_map(|range| self.index.gaps(range).next())
    }

    fn list_stored_ranges(&self) -> ByteRanges {
        let written_ranges = self.index.iter().map(|(range, _)| range);
        written_ranges
            .chain(self.buffer.get_ranges().iter())
            .chain(self.plain.ranges.iter())
            .cloned()
            .collect()
    }
}

/// The file to which this run appends.
struct ActiveFile {
    id: u64,
    /// It stays open from a write to the next sync, which then reports every failed writeback.
    file: Option<Arc<File>>,
    length: u64,
    synced_length: u64,
    unsynced: ByteRanges,
    last_run: Option<Run>,
}

pub(super) struct StreamCopy {
    stream: Stream,
    directory: Arc<Directory>,
    /// Never locked during I/O.
    state: Mutex<State>,
    /// Locked before `state`, during writes.
    active_file: Mutex<Option<ActiveFile>>,
    /// Locked before `active_file`, during syncs and scans.
    sync_lock: Mutex<()>,
}

impl StreamCopy {
    pub fn new(
        stream: Stream,
        directory: Arc<Directory>,
        total_bytes: Arc<AtomicUsize>,
        needs_scan: bool,
    ) -> Self {
        let state = State {
            buffer: Buffer::new(total_bytes),
            index: RangeMap::new(),
            synced: ByteRanges::new(),
            plain: PlainParts::default(),
            remote: ByteRanges::new(),
            length: 0,
            saved_length: 0,
            written_saved_length: 0,
            unsynced_since: None,
            digest: None,
            needs_scan,
            is_scanning: false,
        };
        let (active_file, sync_lock) = Default::default();
        Self { stream, directory, state: Mutex::new(state), active_file, sync_lock }
    }

    fn get_path(&self, file_id: u64) -> PathBuf {
        self.directory.path.join(format!("{}.{file_id:016x}", self.stream.get_file_name()))
    }

    fn get_key(&self, file_id: u64) -> ChunkKey {
        ChunkKey::new(self.directory.match_id, self.stream.get_file_name(), file_id)
    }

    fn list_file_ids(&self) -> io::Result<Vec<u64>> {
        let parse_name = |name: &String| {
            parse_identifier(name.strip_prefix(self.stream.get_file_name())?.strip_prefix('.')?)
        };
        Ok(list_file_names(&self.directory.path)?.iter().filter_map(parse_name).collect())
    }

    /// Buffers `bytes`. Returns false if they exceed the bound on buffers.
    pub fn append_bytes(&self, offset: u64, bytes: &[u8]) -> bool {
        let (range, mut state) = (offset..offset + bytes.len() as u64, self.state.lock());
        state.length = state.length.max(range.end);
        if state.synced.gaps(&range).next().is_none() {
            return true;
        }
        let has_capacity = state.buffer.has_capacity(bytes.len());
        if has_capacity {
            state.buffer.insert_bytes(offset, bytes);
        }
        has_capacity
    }

    /// Writes the buffered bytes that no file has.
    pub fn write_buffer(&self, report_progress: &dyn Fn()) -> io::Result<()> {
        let mut active_file = self.active_file.lock();
        // A flood must not keep the caller from other streams.
        let end = self.state.lock().length;
        loop {
            let state = self.state.lock();
            let Some(range) = state.find_unwritten_range().filter(|it| it.start < end) else {
                break;
            };
            let bytes = state.buffer.get_bytes(range.clone()).to_vec();
            drop(state);
            self.write_chunk(&mut active_file, &Chunk { offset: range.start, payload: &bytes })?;
            report_progress();
        }
        let state = self.state.lock();
        let (offset, is_written) =
            (state.saved_length, state.saved_length <= state.written_saved_length);
        drop(state);
        if !is_written {
            self.write_chunk(&mut active_file, &Chunk { offset, payload: &[] })?;
            self.state.lock().written_saved_length = offset;
        }
        Ok(())
    }

    /// Writes those of `bytes` that no file has, without buffering them. Their source still has them.
    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (range, mut active_file) =
            (offset..offset + bytes.len() as u64, self.active_file.lock());
        while let Some(gap) = { self.state.lock().index.gaps(&range).next() } {
            let length = ((gap.end - gap.start) as usize).min(MAX_PAYLOAD_BYTES);
            let payload = &bytes[(gap.start - offset) as usize..][..length];
            self.write_chunk(&mut active_file, &Chunk { offset: gap.start, payload })?;
        }
        Ok(())
    }

    fn write_chunk(&self, slot: &mut Option<ActiveFile>, chunk: &Chunk<'_>) -> io::Result<()> {
        let file = self.open_active_file(slot)?;
        let active = slot.as_mut().expect("the file is open");
        let bytes = self.get_key(active.id).encode_chunk(chunk.offset, chunk.payload);
        // The next write replaces what a failed one leaves.
        file.write_all_at(&bytes, active.length)?;
        let run = extend_run(active.last_run.take(), active.id, active.length, chunk);
        active.length = run.positions.end;
        let range = chunk.get_range();
        let mut state = self.state.lock();
        // Only a sync closes the file, so an empty chunk needs one too.
        state.unsynced_since.get_or_insert_with(Instant::now);
        if !range.is_empty() {
            active.unsynced.insert(range.clone());
            state.index.insert(run.offsets.clone(), run.clone());
            state.length = state.length.max(range.end);
            if state.buffer.is_under_pressure() {
                active.unsynced.iter().for_each(|range| state.buffer.remove_range(range.clone()));
            }
        }
        active.last_run = Some(run);
        Ok(())
    }

    fn open_active_file(&self, slot: &mut Option<ActiveFile>) -> io::Result<Arc<File>> {
        if let Some(active) = slot {
            let open_file = || File::options().write(true).open(self.get_path(active.id));
            let result = active.file.clone().map_or_else(|| open_file().map(Arc::new), Ok);
            match result.and_then(|file| require_length(&file, active.length).map(|()| file)) {
                Ok(file) => return Ok(active.file.insert(file).clone()),
                Err(error) if is_resource_shortage(&error) => return Err(error),
                Err(error) => self.abandon_file(slot, &error),
            }
        }
        self.directory.create_directory()?;
        let id = fastrand::u64(..);
        let file = Arc::new(File::create_new(self.get_path(id))?);
        *slot = Some(ActiveFile {
            id,
            file: Some(file.clone()),
            length: 0,
            synced_length: 0,
            unsynced: ByteRanges::new(),
            last_run: None,
        });
        Ok(file)
    }

    /// Discards the unsynced end of the active file. The buffer supplies those bytes to the next file.
    fn abandon_file(&self, slot: &mut Option<ActiveFile>, error: &io::Error) {
        let Some(active) = slot.take() else { return };
        let path = self.get_path(active.id);
        tracing::error!(path = %path.display(), %error, "the unsynced chunks of the file are discarded");
        let mut state = self.state.lock();
        active.unsynced.into_iter().for_each(|range| state.forget_range(range));
        (state.written_saved_length, state.needs_scan) = (0, true);
        drop(state);
        // If this fails, a scan still reads the chunks from the disk and not from the page cache.
        let _ = match (active.synced_length, active.file) {
            (0, _) => fs::remove_file(path),
            (length, Some(file)) => file.set_len(length),
            (_, None) => Ok(()),
        };
    }

    /// Returns once the disk has synced all bytes that the stream had at the call.
    pub fn sync_stream(&self, report_progress: &dyn Fn()) -> io::Result<()> {
        let _guard = self.sync_lock.lock();
        // A full disk can still sync what it has taken.
        let write_result = self.write_buffer(report_progress);
        self.sync_active_file().and(write_result)
    }

    fn sync_active_file(&self) -> io::Result<()> {
        let slot = self.active_file.lock();
        let Some(active) = slot.as_ref() else { return Ok(()) };
        let Some(file) = active.file.clone() else { return Ok(()) };
        let (id, length, ranges) = (active.id, active.length, active.unsynced.clone());
        let is_new = active.synced_length == 0;
        drop(slot);
        let result = (file.sync_data())
            .and_then(|()| if is_new { self.directory.sync_entries() } else { Ok(()) })
            .and_then(|()| require_length(&file, length));
        let mut slot = self.active_file.lock();
        let Some(active) = slot.as_mut().filter(|active| active.id == id) else {
            return Err(io::Error::other("the file was discarded during its sync"));
        };
        if let Err(error) = &result {
            self.abandon_file(&mut slot, error);
            return result;
        }
        active.synced_length = length;
        active.file.take_if(|_| active.length == length);
        let mut state = self.state.lock();
        for range in ranges {
            active.unsynced.remove(range.clone());
            // A read may have found a part of the range damaged.
            if state.index.gaps(&range).next().is_none() {
                state.buffer.remove_range(range.clone());
                state.synced.insert(range);
            }
        }
        state.unsynced_since = active.file.is_some().then(Instant::now);
        Ok(())
    }

    pub fn is_sync_due(&self) -> bool {
        let state = self.state.lock();
        state.buffer.get_byte_count() >= MAX_UNSYNCED_BYTES
            || state.unsynced_since.is_some_and(|time| time.elapsed() >= MAX_UNSYNCED_TIME)
    }

    /// Returns whether the stream buffers so much that it cannot wait for its turn.
    pub fn is_flooded(&self) -> bool {
        let state = self.state.lock();
        state.buffer.get_byte_count() >= MIN_FLOOD_BYTES && state.find_unwritten_range().is_some()
    }

    pub fn has_unwritten_bytes(&self) -> bool {
        self.state.lock().find_unwritten_range().is_some()
    }

    /// Returns the buffered bytes at the start of `range`.
    pub fn read_buffer(&self, range: Range<u64>) -> Vec<u8> {
        self.state.lock().buffer.get_bytes(range).to_vec()
    }

    /// Returns the bytes from the start of `range` up to the first gap, and at most [`MAX_READ_BYTES`].
    pub fn read_bytes(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (mut bytes, end) =
            (Vec::new(), range.end.min(range.start.saturating_add(MAX_READ_BYTES)));
        while let offset = range.start + bytes.len() as u64
            && offset < end
        {
            let state = self.state.lock();
            if let part @ [_, ..] = state.buffer.get_bytes(offset..end) {
                bytes.extend_from_slice(part);
                continue;
            }
            let Some((range, run)) = state.index.get_key_value(&offset) else {
                drop(state);
                match &self.read_plain_file(offset..end)?[..] {
                    [] => break,
                    part => bytes.extend_from_slice(part),
                }
                continue;
            };
            let (range, run) = (offset..range.end.min(end), run.clone());
            drop(state);
            if let Err(error) = self.read_run(&run, range.clone(), &mut bytes) {
                if is_resource_shortage(&error) {
                    return Err(error);
                }
                tracing::error!(path = %self.get_path(run.file_id).display(), %error, "cannot read a chunk");
                let mut state = self.state.lock();
                state.forget_range(range);
                state.needs_scan = true;
                return Err(error);
            }
        }
        Ok(bytes)
    }

    fn read_run(&self, run: &Run, mut range: Range<u64>, output: &mut Vec<u8>) -> io::Result<()> {
        let span = read_span(&File::open(self.get_path(run.file_id))?, run.positions.clone())?;
        let (key, mut rest) = (self.get_key(run.file_id), &span[..]);
        while !range.is_empty() {
            let chunk = (key.decode_chunk(rest))
                .ok_or_else(|| create_damage_error(self.stream.get_description(), range.start))?;
            rest = &rest[chunk.get_encoded_length()..];
            if chunk.get_range().contains(&range.start) {
                let end = range.end.min(chunk.get_range().end);
                let indexes = (range.start - chunk.offset) as usize..(end - chunk.offset) as usize;
                output.extend_from_slice(&chunk.payload[indexes]);
                range.start = end;
            }
        }
        Ok(())
    }

    /// Hashes the first `length` bytes for the inventory, if they are stored. Unless `should_reread` is
    /// set, an earlier result stands.
    pub fn update_digest(
        &self,
        length: u64,
        should_reread: bool,
        report_progress: &dyn Fn(),
    ) -> io::Result<()> {
        let state = self.state.lock();
        let is_known = state.digest.as_ref().is_some_and(|digest| digest.length == length);
        if (is_known && !should_reread)
            || state.list_stored_ranges().gaps(&(0..length)).next().is_some()
        {
            return Ok(());
        }
        drop(state);
        let (mut writer, mut offset) = (DigestWriter::default(), 0);
        while offset < length {
            let bytes = self.read_bytes(offset..length)?;
            if bytes.is_empty() {
                return Ok(());
            }
            writer.write_all(&bytes)?;
            offset += bytes.len() as u64;
            report_progress();
        }
        self.state.lock().digest = Some(writer.finish_digest());
        Ok(())
    }

    /// Returns the least length of the stream, and its saved length.
    pub fn get_lengths(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.length, state.saved_length)
    }

    pub fn find_gap(&self, range: Range<u64>) -> Option<Range<u64>> {
        let state = self.state.lock();
        state.index.gaps(&range).find_map(|gap| {
            state
                .buffer
                .get_ranges()
                .gaps(&gap)
                .find_map(|gap| state.plain.ranges.gaps(&gap).next())
        })
    }

    pub fn discard_buffer(&self) {
        self.state.lock().buffer.remove_range(0..u64::MAX);
    }

    pub fn get_inventory(&self) -> StreamInventory {
        let state = self.state.lock();
        StreamInventory {
            stored: state.list_stored_ranges(),
            synced: &state.synced | &state.plain.ranges,
            length: state.length,
            saved_length: state.saved_length,
            digest: state.digest.clone(),
        }
    }

    /// Notes that a commit quorum has synced the bytes below `length`, which frees those that the disk does not take.
    pub fn record_saved_length(&self, length: u64, has_write_fault: bool) {
        let mut state = self.state.lock();
        state.saved_length = state.saved_length.max(length);
        state.length = state.length.max(length);
        if has_write_fault || state.buffer.is_under_pressure() {
            let ranges: Vec<_> = state.remote.overlapping(&(0..length)).cloned().collect();
            ranges
                .into_iter()
                .for_each(|it| state.buffer.remove_range(it.start..it.end.min(length)));
            state.digest = None;
        }
    }

    pub fn record_remote_copy(&self, ranges: &ByteRanges) {
        self.state.lock().remote.extend(ranges.iter().cloned());
    }

    /// Returns whether the host has bytes that no disk is known to have synced.
    pub fn has_volatile_bytes(&self) -> bool {
        let state = self.state.lock();
        let durable_ranges = &state.synced | &state.remote;
        state.buffer.get_ranges().iter().any(|range| durable_ranges.gaps(range).next().is_some())
    }

    /// Deletes all bytes.
    pub fn discard_stream(&self) -> io::Result<()> {
        let (_guard, mut slot) = (self.sync_lock.lock(), self.active_file.lock());
        let file_ids = self.list_file_ids();
        self.delete_files(&mut slot, file_ids.as_deref().unwrap_or_default())
            .and(file_ids.map(drop))
    }

    /// Forgets all bytes, and deletes the files `file_ids`. The caller holds `sync_lock`.
    fn delete_files(&self, slot: &mut Option<ActiveFile>, file_ids: &[u64]) -> io::Result<()> {
        *slot = None;
        let mut state = self.state.lock();
        state.buffer.remove_range(0..u64::MAX);
        state.forget_range(0..u64::MAX);
        state.plain.ranges.clear();
        (state.written_saved_length, state.unsynced_since) = (0, None);
        drop(state);
        file_ids.iter().try_for_each(|id| fs::remove_file(self.get_path(*id)))
    }
}

/// Fails if `file` has been removed, or is shorter than `length`.
fn require_length(file: &File, length: u64) -> io::Result<()> {
    let metadata = file.metadata()?;
    match metadata.nlink() > 0 && metadata.len() >= length {
        true => Ok(()),
        false => Err(io::Error::other("the file has been removed or truncated")),
    }
}
