//! Frames, and the storage for a range of a stream.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::{ByteBuf, Bytes};

use crate::player::MAX_MESSAGE_BYTES;
use crate::player::wire::{Reader, Writer};

/// The longest frame prefix: the varint of `MAX_MESSAGE_BYTES + 1`.
const MAX_PREFIX_BYTES: usize = 3;

/// A buffer keeps this much capacity however little it holds.
const RETAINED_CAPACITY_BYTES: usize = 16 << 10;

/// One element of a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Frame<'a> {
    /// A datagram or a segment of a TCP stream, of at most `MAX_MESSAGE_BYTES`.
    Message(&'a [u8]),
    /// The end of a TCP stream.
    End,
}

impl Frame<'_> {
    fn get_prefix_value(&self) -> u64 {
        match self {
            Self::Message(payload) => payload.len() as u64 + 1,
            Self::End => 0,
        }
    }

    /// Returns the number of stream bytes that the frame occupies.
    pub fn get_encoded_length(&self) -> u64 {
        let value = self.get_prefix_value();
        u64::from(value.max(1).ilog2() / 7 + 1) + value.saturating_sub(1)
    }
}

/// The stream has a frame prefix that is too large or is not in its shortest form.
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

    /// Appends `frame`.
    pub fn push_frame(&mut self, frame: Frame<'_>) {
        let mut prefix = [0; MAX_PREFIX_BYTES];
        let mut writer = Writer::new(&mut prefix);
        writer.write_varint(frame.get_prefix_value());
        self.bytes.extend_from_slice(writer.get_written());
        if let Frame::Message(payload) = frame {
            self.bytes.extend_from_slice(payload);
        }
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
        let invalid_frame = InvalidFrame { offset: range.start };
        let bytes = self.get_bytes(range);
        let mut reader = Reader::new(bytes);
        let frame = match reader.read_varint() {
            None if bytes.len() < MAX_PREFIX_BYTES => return Ok(None),
            Some(0) => Frame::End,
            Some(value) if value - 1 <= MAX_MESSAGE_BYTES as u64 => {
                let Some(payload) = reader.read_bytes(value as usize - 1) else { return Ok(None) };
                Frame::Message(payload)
            }
            _ => return Err(invalid_frame),
        };
        // Replicas compute offsets from payload lengths, so a frame has only one encoding.
        let encoded_length = (bytes.len() - reader.get_remainder().len()) as u64;
        if encoded_length == frame.get_encoded_length() {
            Ok(Some(frame))
        } else {
            Err(invalid_frame)
        }
    }

    /// Discards the bytes before `offset`, which must be within the range.
    pub fn discard_before(&mut self, offset: u64) {
        self.start_index = self.get_index(offset);
        self.start_offset = offset;
        // Compaction moves fewer bytes than were discarded since the last one.
        if self.start_index >= self.bytes.len() - self.start_index {
            let useful_capacity = RETAINED_CAPACITY_BYTES.max(2 * self.bytes.len());
            self.bytes.drain(..self.start_index);
            self.start_index = 0;
            if self.bytes.capacity() > 4 * useful_capacity {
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
