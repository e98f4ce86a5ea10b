//! Archives of final files. Each is one file of full chunks, which gets its name only after a successful sync.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use tempfile::NamedTempFile;
use understudy_protocol::ids::ReplicaId;
use understudy_protocol::records::ResultDigest;

use super::MatchCopy;
use super::chunk::{ChunkKey, HEADER_BYTES, MAX_PAYLOAD_BYTES, create_damage_error, read_span};
use super::directory::{Directory, parse_identifier};
use super::plain_file::PlainFile;
use crate::{Archive, ArchiveOrigin, ByteRanges};

const KIND: &str = "files";
/// Ends the name of an archive in which a chunk has not matched its hash.
const DAMAGE_EXTENSION: &str = "damaged";
const ENCODED_CHUNK_BYTES: u64 = (HEADER_BYTES + MAX_PAYLOAD_BYTES) as u64;

/// Computes the [`ResultDigest`] of the bytes that are written to it.
#[derive(Default)]
pub struct DigestWriter(blake3::Hasher);

impl DigestWriter {
    /// Returns the digest of the bytes so far.
    pub fn finish_digest(&self) -> ResultDigest {
        ResultDigest { length: self.0.count(), hash: self.0.finalize().to_hex()[..32].into() }
    }
}

impl Write for DigestWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// An archive on the disk. Its name is `files.ID.ORIGIN.IS_IMPORTED.CONSOLE_LENGTH.RECORDING_LENGTH.LENGTH.HASH`.
#[derive(Clone)]
pub(super) struct ArchiveFile {
    pub id: u64,
    pub archive: Archive,
    /// Whether its name has [`DAMAGE_EXTENSION`], or is about to get it.
    pub is_marked: bool,
    /// The chunks whose latest read has failed.
    pub damaged_ranges: ByteRanges,
    /// Present if the archive is a file of an earlier release, which is never renamed.
    plain_file: Option<Arc<PlainFile>>,
}

impl ArchiveFile {
    fn new(id: u64, archive: Archive) -> Self {
        Self { id, archive, is_marked: false, damaged_ranges: ByteRanges::new(), plain_file: None }
    }

    pub fn from_plain_file(archive: Archive, file: PlainFile) -> Self {
        Self { plain_file: Some(Arc::new(file)), ..Self::new(fastrand::u64(..), archive) }
    }

    pub fn is_intact(&self) -> bool {
        !self.is_marked && self.damaged_ranges.is_empty()
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let mut parts: Vec<_> = name.split('.').collect();
        let is_marked = parts.pop_if(|part| *part == DAMAGE_EXTENSION).is_some();
        let [KIND, id, origin, is_imported, console_length, recording_length, length, hash] =
            parts[..]
        else {
            return None;
        };
        let archive = Archive {
            origin: match origin {
                "copy" => ArchiveOrigin::Copy,
                "directory" => ArchiveOrigin::Directory,
                replica => ArchiveOrigin::Replica(ReplicaId(parse_identifier(replica)?)),
            },
            stream_lengths: [console_length.parse().ok()?, recording_length.parse().ok()?],
            digest: ResultDigest { length: length.parse().ok()?, hash: hash.into() },
            is_imported: is_imported == "1",
        };
        Some(Self { is_marked, ..Self::new(parse_identifier(id)?, archive) })
    }

    pub fn get_path(&self, directory: &Directory) -> PathBuf {
        if let Some(file) = &self.plain_file {
            return file.path.clone();
        }
        let Archive {
            origin,
            stream_lengths: [console_length, recording_length],
            digest,
            is_imported,
        } = &self.archive;
        let origin = match origin {
            ArchiveOrigin::Copy => "copy".into(),
            ArchiveOrigin::Directory => "directory".into(),
            ArchiveOrigin::Replica(replica) => replica.to_string(),
        };
        let (id, is_imported, ResultDigest { length, hash }) =
            (self.id, u8::from(*is_imported), digest);
        directory.path.join(format!(
            "{KIND}.{id:016x}.{origin}.{is_imported}.{console_length}.{recording_length}.{length}.{hash}"
        ))
    }

    fn get_marked_path(&self, directory: &Directory) -> PathBuf {
        self.get_path(directory).with_added_extension(DAMAGE_EXTENSION)
    }

    /// Keeps a later run of the agent from counting the archive. If this fails, that run finds the damage again.
    pub fn mark_as_damaged(&self, directory: &Directory) {
        if self.plain_file.is_none() {
            let _ = fs::rename(self.get_path(directory), self.get_marked_path(directory));
        }
    }

    pub fn is_present(&self, directory: &Directory) -> bool {
        self.get_path(directory).exists() || self.get_marked_path(directory).exists()
    }

    /// Opens the file under either name, since another thread may be renaming it.
    pub fn open_file(&self, directory: &Directory) -> io::Result<File> {
        File::open(self.get_path(directory)).or_else(|error| match error.kind() {
            io::ErrorKind::NotFound => File::open(self.get_marked_path(directory)),
            _ => Err(error),
        })
    }

    /// Returns the verified payload of the chunk that begins at `offset`.
    pub fn read_chunk(&self, directory: &Directory, offset: u64) -> io::Result<Vec<u8>> {
        if let Some(file) = &self.plain_file {
            return file.read_block(offset);
        }
        let end = self.archive.digest.length.min(offset + MAX_PAYLOAD_BYTES as u64);
        let position = offset / MAX_PAYLOAD_BYTES as u64 * ENCODED_CHUNK_BYTES;
        let positions = position..position + HEADER_BYTES as u64 + (end - offset);
        let span = read_span(&self.open_file(directory)?, positions)?;
        let chunk = ChunkKey::new(directory.match_id, KIND, self.id).decode_chunk(&span);
        let chunk = chunk.filter(|chunk| chunk.get_range() == (offset..end));
        Ok(chunk.ok_or_else(|| create_damage_error("archive", offset))?.payload.to_vec())
    }
}

/// Stores an archive. Dropping it leaves no file.
pub struct ArchiveWriter<'a> {
    copy: &'a MatchCopy,
    id: u64,
    key: ChunkKey,
    file: NamedTempFile,
    offset: u64,
    payload: Vec<u8>,
}

impl<'a> ArchiveWriter<'a> {
    pub(super) fn new(copy: &'a MatchCopy, directory: &Arc<Directory>) -> io::Result<Self> {
        directory.create_directory()?;
        let (id, file) = (fastrand::u64(..), NamedTempFile::new_in(&directory.path)?);
        let key = ChunkKey::new(directory.match_id, KIND, id);
        Ok(Self { copy, id, key, file, offset: 0, payload: Vec::new() })
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        self.file.as_file().write_all(&self.key.encode_chunk(self.offset, &self.payload))?;
        self.offset += self.payload.len() as u64;
        self.payload.clear();
        Ok(())
    }

    /// Syncs the written bytes, and adds them to the inventory as `archive`. The caller has computed its digest.
    /// It calls `report_sync` once only the sync remains.
    pub fn commit_archive(
        mut self,
        archive: Archive,
        report_sync: impl FnOnce(),
    ) -> io::Result<()> {
        if !self.payload.is_empty() {
            self.write_chunk()?;
        }
        assert_eq!(self.offset, archive.digest.length);
        report_sync();
        self.file.as_file().sync_data()?;
        let (archive_file, directory) = (ArchiveFile::new(self.id, archive), &self.copy.directory);
        let path = archive_file.get_path(directory);
        self.file.persist(&path)?;
        directory.sync_entries().inspect_err(|_| drop(fs::remove_file(&path)))?;
        self.copy.archives.add_file(archive_file);
        Ok(())
    }
}

impl Write for ArchiveWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = bytes.len().min(MAX_PAYLOAD_BYTES - self.payload.len());
        self.payload.extend_from_slice(&bytes[..byte_count]);
        if self.payload.len() == MAX_PAYLOAD_BYTES {
            self.write_chunk()?;
        }
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
