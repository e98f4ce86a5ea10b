//! A file of an earlier release that is served in place, since the disk has no room for its import.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;

use understudy_protocol::records::ResultDigest;

use super::DigestWriter;
use super::chunk::{MAX_PAYLOAD_BYTES, create_damage_error, drop_cached_pages, read_span};

const BLOCK_BYTES: u64 = MAX_PAYLOAD_BYTES as u64;

/// The file has no chunks, so the hashes that verify each read are kept in memory.
pub(super) struct PlainFile {
    pub path: PathBuf,
    pub digest: ResultDigest,
    block_hashes: Vec<blake3::Hash>,
}

impl PlainFile {
    /// Syncs the file at `path`, and hashes at most its first `length` bytes.
    pub fn index_file(path: PathBuf, length: u64, report_progress: &dyn Fn()) -> io::Result<Self> {
        let (file, mut hasher, mut block_hashes) =
            (File::open(&path)?, DigestWriter::default(), Vec::new());
        file.sync_data().and_then(|()| drop_cached_pages(&file))?;
        let length = length.min(file.metadata()?.len());
        for position in (0..length).step_by(MAX_PAYLOAD_BYTES) {
            let block = read_span(&file, position..length.min(position + BLOCK_BYTES))?;
            hasher.write_all(&block)?;
            block_hashes.push(blake3::hash(&block));
            report_progress();
        }
        Ok(Self { path, digest: hasher.finish_digest(), block_hashes })
    }

    /// Returns the end of the block that contains `position`.
    pub fn find_block_end(&self, position: u64) -> u64 {
        self.digest.length.min((position / BLOCK_BYTES + 1) * BLOCK_BYTES)
    }

    /// Returns the verified bytes from `position`, which is below the length, to the end of its block.
    pub fn read_block(&self, position: u64) -> io::Result<Vec<u8>> {
        let start = position - position % BLOCK_BYTES;
        let mut block = read_span(&File::open(&self.path)?, start..self.find_block_end(position))?;
        if blake3::hash(&block) != self.block_hashes[(position / BLOCK_BYTES) as usize] {
            return Err(create_damage_error("file", start));
        }
        block.drain(..(position - start) as usize);
        Ok(block)
    }
}
