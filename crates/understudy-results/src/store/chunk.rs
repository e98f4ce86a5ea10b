//! The unit of storage: a header with an offset, a length and a hash, and then that many bytes.
//!
//! The hash is keyed by the match, the kind of the file and a random number in its name. So neither a
//! block of another file nor the output of a program can pass for a chunk.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;
use understudy_protocol::ids::MatchId;

/// It ends with the version of the format.
const MAGIC: [u8; 4] = *b"\xf5RC1";
const HASH_BYTES: usize = 16;
pub(super) const HEADER_BYTES: usize = MAGIC.len() + 4 + 8 + HASH_BYTES;
pub(super) const MAX_PAYLOAD_BYTES: usize = 256 << 10;

/// The hash key of the chunks of one file.
#[derive(Clone, Copy)]
pub(super) struct ChunkKey([u8; 32]);

pub(super) struct Chunk<'a> {
    pub offset: u64,
    pub payload: &'a [u8],
}

impl Chunk<'_> {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.payload.len() as u64
    }

    pub fn get_encoded_length(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }
}

impl ChunkKey {
    pub fn new(match_id: MatchId, kind: &str, file_id: u64) -> Self {
        Self(blake3::hash(format!("{match_id}/{kind}/{file_id:016x}").as_bytes()).into())
    }

    fn compute_hash(&self, offset: u64, payload: &[u8]) -> [u8; HASH_BYTES] {
        // The payload comes first, since BLAKE3 is fastest on aligned input.
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(payload).update(&offset.to_le_bytes()).finalize().as_bytes().as_chunks().0[0]
    }

    pub fn encode_chunk(&self, offset: u64, payload: &[u8]) -> Vec<u8> {
        assert!(payload.len() <= MAX_PAYLOAD_BYTES);
        let (length, hash) = (payload.len() as u32, self.compute_hash(offset, payload));
        [&MAGIC[..], &length.to_le_bytes(), &offset.to_le_bytes(), &hash, payload].concat()
    }

    /// Returns the chunk at the start of `bytes`, if it is whole and matches its hash.
    pub fn decode_chunk<'a>(&self, bytes: &'a [u8]) -> Option<Chunk<'a>> {
        let (length, bytes) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
        let (offset, bytes) = bytes.split_first_chunk()?;
        let (hash, bytes) = bytes.split_first_chunk()?;
        let (length, offset) = (u32::from_le_bytes(*length) as usize, u64::from_le_bytes(*offset));
        let payload = bytes.get(..length).filter(|_| length <= MAX_PAYLOAD_BYTES)?;
        (self.compute_hash(offset, payload) == *hash).then_some(Chunk { offset, payload })
    }

    /// Calls `visit_chunk` with each valid chunk of `file` and its position. It skips damaged parts.
    pub fn scan_file(
        &self,
        file: &File,
        mut visit_chunk: impl FnMut(u64, Chunk<'_>),
        report_progress: &dyn Fn(),
    ) -> io::Result<()> {
        const STEP_BYTES: usize = 4 << 20;
        let (file_length, mut position) = (file.metadata()?.len(), 0);
        while position < file_length {
            let window_bytes = (STEP_BYTES + HEADER_BYTES + MAX_PAYLOAD_BYTES) as u64;
            let window = read_span(file, position..file_length.min(position + window_bytes))?;
            let mut index = 0;
            while index < STEP_BYTES.min(window.len()) {
                let chunk = self.decode_chunk(&window[index..]);
                let length = chunk.as_ref().map_or(1, Chunk::get_encoded_length);
                chunk.into_iter().for_each(|chunk| visit_chunk(position + index as u64, chunk));
                index += length;
            }
            position += index.max(STEP_BYTES) as u64;
            report_progress();
        }
        Ok(())
    }
}

/// Returns the bytes of `file` in `span`, or fewer at its end.
pub(super) fn read_span(file: &File, span: Range<u64>) -> io::Result<Vec<u8>> {
    let (mut bytes, mut length) = (vec![0; (span.end - span.start) as usize], 0);
    while length < bytes.len() {
        match file.read_at(&mut bytes[length..], span.start + length as u64)? {
            0 => break,
            byte_count => length += byte_count,
        }
    }
    bytes.truncate(length);
    Ok(bytes)
}

/// Makes the next reads of the synced parts of `file` come from the disk.
pub(super) fn drop_cached_pages(file: &File) -> io::Result<()> {
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

/// Returns whether `error` is a lack of descriptors or of memory, which says nothing about the stored bytes.
pub(super) fn is_resource_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

pub(super) fn create_damage_error(kind: &str, offset: u64) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("the {kind} chunk at offset {offset} does not match its hash"),
    )
}
