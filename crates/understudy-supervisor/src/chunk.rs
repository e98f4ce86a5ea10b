//! The form of a snapshot chunk between hosts: version, header, compression flag and payload.

use std::borrow::Cow;

use lz4_flex::block;
use understudy_channel::control::{
    ChunkHeader, MAX_CHUNK_PAYLOAD_BYTES, MAX_HEADER_BYTES, PAGE_BYTES,
};
use understudy_channel::manifest::SNAPSHOT_FORMAT_VERSION;
use understudy_protocol::codec::{decode_prefix, encode_into};

use crate::{ChunkBuffer, SnapshotError};

const UNCOMPRESSED: u8 = 0;
const LZ4_BLOCK: u8 = 1;
/// One page in this many is compressed to predict whether the chunk is worth compressing.
const SAMPLE_STRIDE_PAGES: usize = 16;

/// An encoded chunk whose payload is not compressed yet.
pub(crate) struct RawChunk {
    bytes: ChunkBuffer,
    payload_offset: usize,
}

impl RawChunk {
    /// Encodes `header`, and lets `append_payload` complete the chunk.
    pub(crate) fn build_chunk<E>(
        header: &ChunkHeader,
        append_payload: impl FnOnce(&mut Vec<u8>) -> Result<(), E>,
    ) -> Result<Self, E> {
        let mut bytes = ChunkBuffer::default();
        bytes.push(SNAPSHOT_FORMAT_VERSION);
        encode_into(header, &mut bytes);
        bytes.push(UNCOMPRESSED);
        let payload_offset = bytes.len();
        append_payload(&mut bytes)?;
        Ok(Self { bytes, payload_offset })
    }

    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the chunk to send, compressed if that saves a fifth of the payload.
    pub(crate) fn compress_chunk(mut self) -> ChunkBuffer {
        let payload = &self.bytes[self.payload_offset..];
        let (mut sampled_bytes, mut compressed_bytes) = (0, 0);
        for page in payload.chunks(PAGE_BYTES).step_by(SAMPLE_STRIDE_PAGES) {
            sampled_bytes += page.len();
            compressed_bytes += block::compress(page).len();
        }
        if !is_worth_compressing(sampled_bytes, compressed_bytes) {
            return self.bytes;
        }
        let compressed = block::compress_prepend_size(payload);
        if !is_worth_compressing(payload.len(), compressed.len()) {
            return self.bytes;
        }
        self.bytes.truncate(self.payload_offset - 1);
        self.bytes.push(LZ4_BLOCK);
        self.bytes.extend_from_slice(&compressed);
        self.bytes
    }
}

fn is_worth_compressing(original_bytes: usize, compressed_bytes: usize) -> bool {
    compressed_bytes * 5 < original_bytes * 4
}

/// Returns the header and the uncompressed payload of `chunk`.
pub(crate) fn decode_chunk(chunk: &[u8]) -> Result<(ChunkHeader, Cow<'_, [u8]>), SnapshotError> {
    let decode = || -> Result<_, Box<dyn std::error::Error>> {
        let (version, body): (u8, _) = decode_prefix(chunk)?;
        if version != SNAPSHOT_FORMAT_VERSION {
            Err(format!("format version is {version}, expected {SNAPSHOT_FORMAT_VERSION}"))?;
        }
        let ((header, compression), payload): ((ChunkHeader, u8), _) = decode_prefix(body)?;
        // The request that carries the header to the process adds one byte to it.
        if body.len() - payload.len() > MAX_HEADER_BYTES {
            Err(format!("header exceeds {MAX_HEADER_BYTES} bytes"))?;
        }
        let length = match compression {
            UNCOMPRESSED => payload.len(),
            LZ4_BLOCK => block::uncompressed_size(payload)?.0,
            _ => Err(format!("unknown compression {compression}"))?,
        };
        if length > MAX_CHUNK_PAYLOAD_BYTES {
            Err(format!("payload of {length} bytes exceeds {MAX_CHUNK_PAYLOAD_BYTES}"))?;
        }
        match compression {
            LZ4_BLOCK => Ok((header, block::decompress_size_prepended(payload)?.into())),
            _ => Ok((header, payload.into())),
        }
    };
    decode().map_err(|error| SnapshotError::InvalidChunk(error.to_string()))
}
