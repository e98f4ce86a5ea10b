//! Frames, and the storage for a range of a stream.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::{ByteBuf, Bytes};

use crate::player::MAX_MESSAGE_BYTES;
use crate::prefetch::prefetch_value;

/// The length of the big-endian payload length that starts a frame. Since it is fixed, a replica
/// computes an offset from the number and the total length of messages, without reading them.
pub const FRAME_PREFIX_BYTES: u64 = 2;

/// The prefix of [`Frame::End`].
const END_PREFIX: u16 = u16::MAX;

/// A buffer keeps this much capacity however little it holds.
const RETAINED_CAPACITY_BYTES: usize = 4 << 10;

/// One element of a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Frame<'a> {
    /// A datagram or a segment of a TCP stream, of at most `MAX_MESSAGE_BYTES`.
    Message(&'a [u8]),
    /// The end of a TCP stream.
    End,
}

impl<'a> Frame<'a> {
    /// Returns the bytes that follow the prefix.
    pub fn get_payload(&self) -> &'a [u8] {
        match self {
            Self::Message(payload) => payload,
            Self::End => &[],
        }
    }

    /// Returns the number of stream bytes that the frame occupies.
    pub fn get_encoded_length(&self) -> u64 {
        FRAME_PREFIX_BYTES + self.get_payload().len() as u64
    }
}

/// The stream has a frame whose length exceeds `MAX_MESSAGE_BYTES`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the stream has an invalid frame prefix at offset {offset}")]
pub struct InvalidFrame {
    /// The stream offset of the frame.
    pub offset: u64,
}

/// A contiguous range of a stream. Its owner bounds the length.
#[derive(Debug, Clone, Default)]
pub struct StreamBuffer {
    bytes: Vec<u8>,
    /// The index in `bytes` of `start_offset`.
    start_index: usize,
    start_offset: u64,
}

impl StreamBuffer {
    /// Creates an empty range at `start_offset`.
    pub fn new(start_offset: u64) -> Self {
        Self { start_offset, ..Self::default() }
    }

    /// Returns the offset of the first byte held.
    pub fn get_start_offset(&self) -> u64 {
        self.start_offset
    }

    /// Returns the offset after the last byte held.
    pub fn get_end_offset(&self) -> u64 {
        self.start_offset + (self.bytes.len() - self.start_index) as u64
    }

    fn get_index(&self, offset: u64) -> usize {
        self.start_index + (offset - self.start_offset) as usize
    }

    /// Returns the bytes of `range`, which must be held.
    pub fn get_bytes(&self, range: Range<u64>) -> &[u8] {
        &self.bytes[self.get_index(range.start)..self.get_index(range.end)]
    }

    /// Starts to load the memory that the next `byte_count` appended bytes will occupy.
    pub fn prefetch_tail(&mut self, byte_count: usize) {
        let tail = self.bytes.spare_capacity_mut();
        prefetch_value(&tail[..byte_count.min(tail.len())]);
    }

    /// Starts to load the first `byte_count` bytes of the storage, where a short range is held.
    pub fn prefetch_head(&self, byte_count: usize) {
        prefetch_value(&self.bytes[..byte_count.min(self.bytes.len())]);
    }

    /// Appends `frame`.
    pub fn push_frame(&mut self, frame: Frame<'_>) {
        let prefix =
            if frame == Frame::End { END_PREFIX } else { frame.get_payload().len() as u16 };
        self.bytes.extend_from_slice(&prefix.to_be_bytes());
        self.bytes.extend_from_slice(frame.get_payload());
    }

    /// Stores `bytes` at `offset`, which is not before the start. A gap is filled with zeros.
    pub(super) fn write_bytes(&mut self, offset: u64, bytes: &[u8]) {
        let index = self.get_index(offset);
        if index >= self.bytes.len() {
            self.bytes.resize(index, 0);
            self.bytes.extend_from_slice(bytes);
        } else {
            self.bytes.resize(self.bytes.len().max(index + bytes.len()), 0);
            self.bytes[index..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    /// Returns the frame at the start of `range`, or `None` if `range` holds only part of it.
    pub fn decode_frame(&self, range: Range<u64>) -> Result<Option<Frame<'_>>, InvalidFrame> {
        let offset = range.start;
        let Some((prefix, remainder)) = self.get_bytes(range).split_first_chunk() else {
            return Ok(None);
        };
        match u16::from_be_bytes(*prefix) {
            END_PREFIX => Ok(Some(Frame::End)),
            length if usize::from(length) > MAX_MESSAGE_BYTES => Err(InvalidFrame { offset }),
            length => Ok(remainder.get(..length.into()).map(Frame::Message)),
        }
    }

    /// Discards the bytes before `offset`, which must be within the range.
    pub fn discard_before(&mut self, offset: u64) {
        self.start_index = self.get_index(offset);
        self.start_offset = offset;
        // Compaction moves fewer bytes than were discarded since the last one.
        if self.start_index >= self.bytes.len() - self.start_index {
            let useful_capacity = RETAINED_CAPACITY_BYTES.max(self.bytes.len());
            self.bytes.drain(..self.start_index);
            self.start_index = 0;
            if self.bytes.capacity() > 2 * useful_capacity {
                self.bytes.shrink_to(useful_capacity);
            }
        }
    }
}

impl Serialize for StreamBuffer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.start_offset, Bytes::new(&self.bytes[self.start_index..])).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for StreamBuffer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (start_offset, bytes) = <(u64, ByteBuf)>::deserialize(deserializer)?;
        Ok(Self { bytes: bytes.into_vec(), start_index: 0, start_offset })
    }
}
