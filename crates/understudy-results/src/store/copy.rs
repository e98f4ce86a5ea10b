//! All that one host has of the results of one match.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::NamedTempFile;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{MatchRecord, ResultDigest, StoredRecord};

use super::archive::ArchiveWriter;
use super::archive_set::ArchiveSet;
use super::chunk::is_resource_shortage;
use super::directory::{Directory, NAME_FILE_NAME, is_absence, list_file_names, remove_directory};
use super::import::import_directory;
use super::stream::StreamCopy;
use crate::{Inventory, Order, Stream};

const RECORD_FILE_NAME: &str = "record";
const RUNNING_RECORD_FILE_NAME: &str = "running-record";

/// The copy of the results of a match on this host. Methods that return [`io::Result`] wait for the disk,
/// and call `report_progress` as they advance. No other method does.
pub struct MatchCopy {
    pub(super) directory: Arc<Directory>,
    /// The directory of the match in earlier releases.
    legacy_path: PathBuf,
    pub(super) streams: [StreamCopy; 2],
    pub(super) archives: ArchiveSet,
    /// Locked while the archives are listed and the legacy directory is imported.
    load_lock: Mutex<()>,
    is_loaded: AtomicBool,
    /// Whether the copy is in the queue of the writer thread.
    pub(super) is_queued: AtomicBool,
    /// Whether it is in that of the threads for floods.
    pub(super) is_flood_queued: AtomicBool,
    has_write_fault: AtomicBool,
    /// Whether the archives must be read back: after a restart, and after a read has found damage.
    needs_archive_check: AtomicBool,
    needs_repair: AtomicBool,
    is_removed: AtomicBool,
    has_ended: AtomicBool,
}

impl MatchCopy {
    /// `is_stored` says whether the disk may have files of the match already.
    pub(super) fn new(
        directory: Directory,
        legacy_path: PathBuf,
        total_bytes: &Arc<AtomicUsize>,
        is_stored: bool,
    ) -> Self {
        let directory = Arc::new(directory);
        Self {
            streams: Stream::ALL
                .map(|it| StreamCopy::new(it, directory.clone(), total_bytes.clone(), is_stored)),
            archives: ArchiveSet::new(directory.clone()),
            directory,
            legacy_path,
            load_lock: Mutex::default(),
            is_loaded: AtomicBool::new(!is_stored),
            is_queued: AtomicBool::default(),
            is_flood_queued: AtomicBool::default(),
            has_write_fault: AtomicBool::default(),
            needs_archive_check: AtomicBool::new(is_stored),
            needs_repair: AtomicBool::default(),
            is_removed: AtomicBool::default(),
            has_ended: AtomicBool::default(),
        }
    }

    /// Returns the match.
    pub fn get_id(&self) -> MatchId {
        self.directory.match_id
    }

    /// Returns the name of the match, if it has been set.
    pub fn get_name(&self) -> Option<&str> {
        self.directory.match_name.get().map(String::as_str)
    }

    /// Sets the name of the match, which is stored with its next file.
    pub fn set_name(&self, name: &str) {
        self.directory.match_name.get_or_init(|| name.into());
    }

    /// Returns the texts that the disk has for the name. Only that of the end record has a hash, and a
    /// power loss can leave any bytes in the others.
    pub fn read_stored_names(&self) -> io::Result<Vec<String>> {
        let bytes = self.read_record().ok().flatten();
        if let Some(record) = bytes.and_then(|bytes| MatchRecord::decode_record(&bytes).ok()) {
            return Ok(vec![record.descriptor.name]);
        }
        let paths = [
            self.directory.path.join(NAME_FILE_NAME),
            self.legacy_path.join("ended"),
            self.legacy_path.join(NAME_FILE_NAME),
        ];
        Ok(paths.iter().filter_map(|path| fs::read_to_string(path).ok()).collect())
    }

    /// Stores the encoded record of the ended match, from which an arbiter that has lost it is restored.
    pub fn write_record(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_hashed_file(RECORD_FILE_NAME, bytes)
    }

    /// Returns the bytes of the latest [`Self::write_record`], if they are intact.
    pub fn read_record(&self) -> io::Result<Option<Vec<u8>>> {
        self.read_hashed_file(RECORD_FILE_NAME)
    }

    /// Stores the latest encoded record without an end that a member on this host has known.
    pub fn write_running_record(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_hashed_file(RUNNING_RECORD_FILE_NAME, bytes)
    }

    /// Returns the bytes of the latest [`Self::write_running_record`], if they are intact.
    pub fn read_running_record(&self) -> io::Result<Option<Vec<u8>>> {
        self.read_hashed_file(RUNNING_RECORD_FILE_NAME)
    }

    fn write_hashed_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if self.read_hashed_file(name).is_ok_and(|stored| stored.as_deref() == Some(bytes)) {
            return Ok(());
        }
        self.directory.create_directory()?;
        let mut file = NamedTempFile::new_in(&self.directory.path)?;
        file.write_all(&[blake3::hash(bytes).as_bytes(), bytes].concat())?;
        file.as_file().sync_data()?;
        file.persist(self.directory.path.join(name))?;
        self.directory.sync_entries()
    }

    fn read_hashed_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let content = match fs::read(self.directory.path.join(name)) {
            Err(error) if is_absence(&error) => return Ok(None),
            result => result?,
        };
        let parts = content.split_first_chunk::<32>();
        Ok(parts
            .filter(|(hash, bytes)| blake3::hash(bytes) == **hash)
            .map(|(_, bytes)| bytes.into()))
    }

    /// Notes that the match has ended, and returns whether this is the first such call.
    pub fn record_end(&self) -> bool {
        !self.has_ended.swap(true, Relaxed)
    }

    /// Returns whether a write, a sync or a read has failed since the previous call.
    pub fn take_repair_request(&self) -> bool {
        self.needs_repair.swap(false, Relaxed)
    }

    /// Returns whether no earlier request is outstanding.
    pub(super) fn request_repair(&self) -> bool {
        !self.needs_repair.swap(true, Relaxed)
    }

    fn record_write_result(&self, result: io::Result<()>) -> io::Result<()> {
        let had_fault = self.has_write_fault.swap(result.is_err(), Relaxed);
        if let Some(error) = result.as_ref().err().filter(|_| !had_fault) {
            let path = self.directory.path.display();
            tracing::error!(%path, %error, "cannot store results; they stay in memory until other disks have them");
        }
        if had_fault != result.is_err() {
            self.request_repair();
        }
        result
    }

    /// Returns whether a stream needs a writer of its own. A disk that refuses writes would only keep that busy.
    pub(super) fn is_flooded(&self) -> bool {
        self.streams.iter().any(StreamCopy::is_flooded) && !self.has_write_fault.load(Relaxed)
    }

    pub(super) fn write_buffers(&self) {
        // Without a write, the result would say nothing about the disk.
        let had_bytes = self.streams.iter().any(StreamCopy::has_unwritten_bytes);
        if !self.is_removed.load(Relaxed) {
            let [first, second] = self.streams.each_ref().map(|it| it.write_buffer(&|| ()));
            if had_bytes {
                let _ = self.record_write_result(first.and(second));
            }
        }
    }

    /// Repeats failed writes, and syncs the streams that have waited for long enough.
    pub(super) fn maintain_streams(&self) {
        if self.has_write_fault.load(Relaxed) {
            self.write_buffers();
        }
        for stream in Stream::ALL {
            if !self.is_removed.load(Relaxed) && self.streams[stream as usize].is_sync_due() {
                let _ = self.sync_stream(stream, &|| ());
            }
        }
    }

    /// Brings the inventory up to date with the disk. The first call imports what an earlier release has stored.
    pub fn load_inventory(&self, report_progress: &dyn Fn()) -> io::Result<()> {
        let [first, second] = self.streams.each_ref().map(|stream| {
            if !stream.check_files() {
                self.request_repair();
            }
            stream.scan_files(report_progress)
        });
        let _guard = self.load_lock.lock();
        if self.archives.forget_absent_files() {
            self.is_loaded.store(false, Relaxed);
            self.request_repair();
        }
        if !self.is_loaded.load(Relaxed) {
            self.archives.load_files()?;
            import_directory(self, &self.legacy_path, report_progress)?;
            self.is_loaded.store(true, Relaxed);
        }
        first.and(second)
    }

    /// Returns the part of the inventory that the store knows.
    pub fn get_inventory(&self) -> Inventory {
        let (archives, damaged_archives) = self.archives.list_archives();
        Inventory {
            streams: self.streams.each_ref().map(StreamCopy::get_inventory),
            archives,
            damaged_archives,
            is_partial: !self.is_loaded.load(Relaxed)
                || self.streams.iter().any(StreamCopy::needs_scan),
            ..Inventory::default()
        }
    }

    /// Notes what `order` says about the copies of other hosts than `own_name`.
    pub(super) fn record_order(&self, order: &Order, own_name: &str) {
        for (index, stream) in self.streams.iter().enumerate() {
            for (_, source) in order.sources.iter().filter(|(name, _)| name != own_name) {
                stream.record_remote_copy(&source.streams[index].synced);
            }
            stream.record_saved_length(
                order.saved_lengths[index],
                self.has_write_fault.load(Relaxed),
            );
        }
    }

    /// Returns the least length of `stream`, which includes bytes that this host lacks.
    pub fn get_length(&self, stream: Stream) -> u64 {
        self.streams[stream as usize].get_lengths().0
    }

    /// Returns the offset up to which a commit quorum is known to have synced `stream`.
    pub fn get_saved_length(&self, stream: Stream) -> u64 {
        self.streams[stream as usize].get_lengths().1
    }

    /// Returns the first bytes in `range` that are not stored.
    pub fn find_gap(&self, stream: Stream, range: Range<u64>) -> Option<Range<u64>> {
        self.streams[stream as usize].find_gap(range)
    }

    /// Frees the bytes in memory, which nobody needs any more.
    pub fn discard_buffers(&self) {
        self.streams.iter().for_each(StreamCopy::discard_buffer);
    }

    /// Returns whether an exit of the agent would lose bytes of a stream.
    pub fn has_volatile_bytes(&self) -> bool {
        self.streams.iter().any(StreamCopy::has_volatile_bytes)
    }

    /// Writes bytes that another host has supplied. They count once they are synced.
    pub fn write_bytes(&self, stream: Stream, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.streams[stream as usize].write_bytes(offset, bytes)
    }

    /// Syncs all bytes that `stream` has now.
    pub fn sync_stream(&self, stream: Stream, report_progress: &dyn Fn()) -> io::Result<()> {
        match self.streams[stream as usize].sync_stream(report_progress) {
            Ok(()) => Ok(()),
            result => self.record_write_result(result),
        }
    }

    /// Returns the bytes at the start of `range` that are in memory.
    pub fn read_buffer(&self, stream: Stream, range: Range<u64>) -> Vec<u8> {
        self.streams[stream as usize].read_buffer(range)
    }

    /// Returns verified bytes from the start of `range` up to the first gap, and at most
    /// [`MAX_READ_BYTES`](super::MAX_READ_BYTES). A damaged chunk is an error, and then a gap.
    pub fn read_bytes(&self, stream: Stream, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.streams[stream as usize].read_bytes(range).inspect_err(|error| {
            if !is_resource_shortage(error) {
                self.record_damage();
            }
        })
    }

    /// Computes the digests that `order` asks for, and verifies the archives if it asks for that or a read has failed.
    pub fn verify_parts(&self, order: &Order, report_progress: &dyn Fn()) -> io::Result<()> {
        let mut result = Ok(());
        for (stream, length) in self.streams.iter().zip(order.digest_lengths.into_iter().flatten())
        {
            result = result.and(stream.update_digest(length, order.should_verify, report_progress));
        }
        let report_progress = &|_| report_progress();
        if !self.needs_archive_check.swap(false, Relaxed) && !order.should_verify {
            return result.and(self.archives.retry_failed_reads(report_progress));
        }
        let report_damage = &|| {
            self.streams.iter().for_each(StreamCopy::request_scan);
            self.request_repair();
        };
        let archive_result = self.archives.verify_files(report_damage, report_progress);
        self.needs_archive_check.fetch_or(archive_result.is_err(), Relaxed);
        result.and(archive_result)
    }

    /// Reads all synced bytes from the disk, and requests a repair if any are damaged or missing. It calls
    /// `report_progress` with the length of each read.
    pub fn scrub_copy(&self, report_progress: &dyn Fn(u64)) -> io::Result<()> {
        self.load_inventory(&|| report_progress(0)).inspect_err(|_| self.record_damage())?;
        for (stream, inventory) in Stream::ALL.into_iter().zip(self.get_inventory().streams) {
            self.streams[stream as usize].drop_cached_files();
            for mut range in inventory.synced {
                while let byte_count @ 1.. = self.read_bytes(stream, range.clone())?.len() as u64 {
                    range.start += byte_count;
                    report_progress(byte_count);
                }
            }
        }
        if self.read_record()?.is_none() && self.directory.path.join(RECORD_FILE_NAME).exists() {
            self.request_repair();
        }
        self.archives.verify_files(&|| self.record_damage(), report_progress)
    }

    /// A disk that has damaged one chunk may have damaged others, so the repair reads them all.
    fn record_damage(&self) {
        self.streams.iter().for_each(StreamCopy::request_scan);
        self.needs_archive_check.store(true, Relaxed);
        self.request_repair();
    }

    /// Deletes the bytes of `stream`.
    pub fn discard_stream(&self, stream: Stream) -> io::Result<()> {
        self.streams[stream as usize].discard_stream()
    }

    /// Replaces the bytes of `stream` with the content of `source`, unless that differs from `expected`.
    pub fn replace_stream(
        &self,
        stream: Stream,
        source: &File,
        expected: &ResultDigest,
        report_progress: &dyn Fn(),
    ) -> io::Result<()> {
        self.streams[stream as usize].replace_stream(source, expected, report_progress)
    }

    /// Fails unless the disk has `byte_count` free bytes. A copy that cannot fit would otherwise fill it.
    pub fn require_space(&self, byte_count: u64) -> io::Result<()> {
        match self.directory.measure_space() {
            Some((free_bytes, _)) if free_bytes < byte_count => Err(io::Error::new(
                io::ErrorKind::StorageFull,
                format!(
                    "No space left on device: {byte_count} bytes are needed, and {free_bytes} are free"
                ),
            )),
            _ => Ok(()),
        }
    }

    /// Starts an archive.
    pub fn create_archive(&self) -> io::Result<ArchiveWriter<'_>> {
        ArchiveWriter::new(self, &self.directory)
    }

    /// Returns whether the disk has synced the archive with `digest`, and no read has found it damaged.
    pub fn has_archive(&self, digest: &ResultDigest) -> bool {
        self.archives.has_intact_archive(digest)
    }

    /// Returns verified bytes of the archive with `digest` from `offset` up to the first damaged chunk, and at
    /// most [`MAX_READ_BYTES`](super::MAX_READ_BYTES). It fails if the chunk at `offset` is damaged.
    pub fn read_archive(&self, digest: &ResultDigest, offset: u64) -> io::Result<Vec<u8>> {
        self.archives.read_bytes(digest, offset, &|| self.record_damage())
    }

    /// Returns a file without a name on the disk of the copy.
    pub fn create_temporary_file(&self) -> io::Result<File> {
        self.directory.create_directory().and_then(|()| tempfile::tempfile_in(&self.directory.path))
    }

    /// Returns the time since the latest change of a file, or `None` if the disk has no directory for the copy.
    pub fn measure_age(&self) -> io::Result<Option<Duration>> {
        let mut modified_at = None;
        for directory in [&self.directory.path, &self.legacy_path] {
            let names = list_file_names(directory)?;
            for path in names.iter().map(|name| directory.join(name)).chain([directory.clone()]) {
                match fs::symlink_metadata(path) {
                    Err(error) if is_absence(&error) => {}
                    result => modified_at = modified_at.max(Some(result?.modified()?)),
                }
            }
        }
        Ok(modified_at.map(|time| time.elapsed().unwrap_or_default()))
    }

    pub(super) fn remove_files(&self) -> io::Result<()> {
        self.is_removed.store(true, Relaxed);
        // This waits for a running write, which could create the directory again.
        self.streams.iter().for_each(|stream| drop(stream.discard_stream()));
        remove_directory(&self.legacy_path).and(remove_directory(&self.directory.path))
    }
}
