//! The archives of one copy. A damaged archive no longer counts as a copy, but stays a source of its intact chunks.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use understudy_protocol::records::ResultDigest;

use super::MAX_READ_BYTES;
use super::archive::ArchiveFile;
use super::chunk::{MAX_PAYLOAD_BYTES, drop_cached_pages, is_resource_shortage};
use super::directory::{Directory, list_file_names};
use crate::{Archive, ByteRanges, DamagedArchive};

const CHUNK_BYTES: u64 = MAX_PAYLOAD_BYTES as u64;

pub(super) struct ArchiveSet {
    directory: Arc<Directory>,
    /// Never locked during I/O.
    files: Mutex<Vec<ArchiveFile>>,
}

impl ArchiveSet {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self { directory, files: Mutex::default() }
    }

    pub fn add_file(&self, file: ArchiveFile) {
        let mut files = self.files.lock();
        if files.iter().all(|other| other.id != file.id) {
            files.push(file);
        }
    }

    /// Adds the archives that the directory lists.
    pub fn load_files(&self) -> io::Result<()> {
        let names = list_file_names(&self.directory.path)?;
        let files = names.iter().filter_map(|name| ArchiveFile::parse_name(name));
        files.for_each(|file| self.add_file(file));
        Ok(())
    }

    /// Forgets the archives that the disk no longer lists, and returns whether there were any.
    pub fn forget_absent_files(&self) -> bool {
        let mut absent_files = self.files.lock().clone();
        absent_files.retain(|file| !file.is_present(&self.directory));
        self.files.lock().retain(|file| absent_files.iter().all(|absent| absent.id != file.id));
        !absent_files.is_empty()
    }

    /// Returns the intact archives, and the damaged ones.
    pub fn list_archives(&self) -> (Vec<Archive>, Vec<DamagedArchive>) {
        let (mut intact, mut damaged) = (Vec::new(), Vec::new());
        for file in self.files.lock().iter() {
            let archive = file.archive.clone();
            if file.is_intact() {
                intact.push(archive);
            } else {
                let readable = file.damaged_ranges.gaps(&(0..archive.digest.length)).collect();
                damaged.push(DamagedArchive { archive, readable });
            }
        }
        (intact, damaged)
    }

    pub fn has_intact_archive(&self, digest: &ResultDigest) -> bool {
        self.files.lock().iter().any(|file| file.archive.digest == *digest && file.is_intact())
    }

    /// Returns verified bytes from `offset` up to the first chunk that no file can supply, and at most
    /// [`MAX_READ_BYTES`]. It calls `report_damage` for a chunk that was not known to be damaged.
    pub fn read_bytes(
        &self,
        digest: &ResultDigest,
        offset: u64,
        report_damage: &dyn Fn(),
    ) -> io::Result<Vec<u8>> {
        let mut files = self.files.lock().clone();
        files.retain(|file| file.archive.digest == *digest);
        files.sort_by_key(|file| !file.is_intact());
        let (start, mut bytes) = (offset - offset % CHUNK_BYTES, Vec::new());
        let end = digest.length.min(start.saturating_add(MAX_READ_BYTES));
        for chunk_offset in (start..end).step_by(MAX_PAYLOAD_BYTES).filter(|_| offset < end) {
            let mut result = Err(io::Error::new(io::ErrorKind::NotFound, "it has no such archive"));
            for file in &files {
                result = result.or_else(|_| self.read_chunk(file, chunk_offset, report_damage));
            }
            match result {
                Ok(chunk) => bytes.extend(&chunk[offset.saturating_sub(chunk_offset) as usize..]),
                Err(error) if bytes.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        Ok(bytes)
    }

    /// Reads the chunk of `file` at `offset`, and records whether it is damaged.
    fn read_chunk(
        &self,
        file: &ArchiveFile,
        offset: u64,
        report_damage: &dyn Fn(),
    ) -> io::Result<Vec<u8>> {
        let result = file.read_chunk(&self.directory, offset);
        if result.as_ref().is_err_and(is_resource_shortage) {
            return result;
        }
        let range = offset..file.archive.digest.length.min(offset + CHUNK_BYTES);
        let mut files = self.files.lock();
        let Some(listed_file) = files.iter_mut().find(|it| it.id == file.id) else { return result };
        let Err(error) = &result else {
            listed_file.damaged_ranges.remove(range);
            return result;
        };
        let (was_intact, is_new) =
            (listed_file.is_intact(), !listed_file.damaged_ranges.contains(&offset));
        listed_file.damaged_ranges.insert(range);
        // The mark is permanent, and an I/O error may be transient.
        let needs_mark = error.kind() == io::ErrorKind::InvalidData && !listed_file.is_marked;
        listed_file.is_marked |= needs_mark;
        drop(files);
        if was_intact {
            let path = file.get_path(&self.directory);
            tracing::error!(path = %path.display(), %error, "cannot read an archive");
        }
        if needs_mark {
            file.mark_as_damaged(&self.directory);
        }
        if is_new && !file.is_marked {
            report_damage();
        }
        result
    }

    /// Reads all chunks from the disk, and calls `report_progress` with the length of each.
    pub fn verify_files(
        &self,
        report_damage: &dyn Fn(),
        report_progress: &dyn Fn(u64),
    ) -> io::Result<()> {
        let files = self.files.lock().clone();
        files.iter().try_for_each(|file| {
            if let Ok(descriptor) = file.open_file(&self.directory) {
                drop_cached_pages(&descriptor)?;
            }
            let mut ranges = ByteRanges::new();
            ranges.extend(Some(0..file.archive.digest.length).filter(|range| !range.is_empty()));
            self.verify_ranges(file, &ranges, report_damage, report_progress)
        })
    }

    /// Repeats the reads that have failed with an I/O error, unless the archive has been replaced.
    pub fn retry_failed_reads(&self, report_progress: &dyn Fn(u64)) -> io::Result<()> {
        let mut files = self.files.lock().clone();
        files.retain(|file| !file.is_marked && !self.has_intact_archive(&file.archive.digest));
        (files.iter())
            .try_for_each(|it| self.verify_ranges(it, &it.damaged_ranges, &|| (), report_progress))
    }

    fn verify_ranges(
        &self,
        file: &ArchiveFile,
        ranges: &ByteRanges,
        report_damage: &dyn Fn(),
        report_progress: &dyn Fn(u64),
    ) -> io::Result<()> {
        for offset in ranges.iter().flat_map(|range| range.clone().step_by(MAX_PAYLOAD_BYTES)) {
            match self.read_chunk(file, offset, report_damage) {
                Err(error) if is_resource_shortage(&error) => return Err(error),
                result => report_progress(result.map_or(0, |chunk| chunk.len() as u64)),
            }
        }
        Ok(())
    }
}
