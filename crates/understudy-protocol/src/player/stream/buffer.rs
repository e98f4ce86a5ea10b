//! Frames, and the storage for a range of a stream.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::{ByteBuf, Bytes};

use crate::player::MAX_MESSAGE_BYTES;
use crate::prefetch::{prefetch_range, prefetch_value};

/// The length of the big-endian payload length that starts a frame. Since it is fixed, a replica
/// computes an offset from the number and the total length of messages, without reading them.
pub const FRAME_PREFIX_BYTES: u64 = 2;

/// The prefix of [`Frame::End`].
const END_PREFIX: u16 = u16::MAX;

/// Every capacity is a power of two of at least this, so that freed storage fits another buffer.
const MIN_CAPACITY_BYTES: usize = 128;

/// After this many compactions, the capacity falls to what they needed. It is a few seconds of a
/// game's traffic, so a stall leaves no trace, and uneven traffic rarely allocates.
const REVIEW_COMPACTION_COUNT: u8 = 64;

/// A capacity above this falls at the first compaction that needs a quarter of it at most, because
/// the traffic may stop before the next review.
const MAX_IDLE_CAPACITY_BYTES: usize = 8 << 10;

fn compute_capacity(length: usize) -> usize {
    length.max(MIN_CAPACITY_BYTES).next_power_of_two()
}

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
    /// The compactions since the last review of the capacity.
    compaction_count: u8,
    /// The binary logarithm of the largest capacity that they needed.
    needed_capacity_exponent: u8,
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

    /// The same, also for the storage that is not in use, where the next bytes of a short range go.
    pub fn prefetch_storage(&self, byte_count: usize) {
        prefetch_range(self.bytes.as_ptr(), byte_count.min(self.bytes.capacity()));
    }

    fn reserve_length(&mut self, length: usize) {
        if length > self.bytes.capacity() {
            self.bytes.reserve_exact(compute_capacity(length) - self.bytes.len());
        }
    }

    /// Appends `frame`.
    pub fn push_frame(&mut self, frame: Frame<'_>) {
        let prefix =
            if frame == Frame::End { END_PREFIX } else { frame.get_payload().len() as u16 };
        self.reserve_length(self.bytes.len() + frame.get_encoded_length() as usize);
        self.bytes.extend_from_slice(&prefix.to_be_bytes());
        self.bytes.extend_from_slice(frame.get_payload());
    }

    /// Stores `bytes` at `offset`, which is not before the start. A gap is filled with zeros.
    pub(super) fn write_bytes(&mut self, offset: u64, bytes: &[u8]) {
        let index = self.get_index(offset);
        self.reserve_length(index + bytes.len());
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
            let needed_capacity = compute_capacity(self.bytes.len());
            self.bytes.drain(..self.start_index);
            self.start_index = 0;
            self.review_capacity(needed_capacity);
        }
    }

    /// Releases unused capacity after a compaction that found `needed_capacity` in use.
    fn review_capacity(&mut self, needed_capacity: usize) {
        self.needed_capacity_exponent =
            self.needed_capacity_exponent.max(needed_capacity.ilog2() as u8);
        self.compaction_count += 1;
        let capacity = if self.bytes.capacity() > MAX_IDLE_CAPACITY_BYTES.max(2 * needed_capacity) {
            needed_capacity
        } else if self.compaction_count == REVIEW_COMPACTION_COUNT {
            1 << self.needed_capacity_exponent
        } else {
            return;
        };
        (self.compaction_count, self.needed_capacity_exponent) = (0, 0);
        if capacity < self.bytes.capacity() {
            // `shrink_to` would leave a small block at the start of each large one, and the
            // allocator could not release the pages between such blocks.
            let mut bytes = Vec::with_capacity(capacity);
            bytes.extend_from_slice(&self.bytes);
            self.bytes = bytes;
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
        Ok(Self { bytes: bytes.into_vec(), ..Self::new(start_offset) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Appends `update_count` updates, and discards all but the last, as an acknowledgement does.
    fn acknowledge_updates(buffer: &mut StreamBuffer, update_count: u8) {
        (1..=update_count).for_each(|index| buffer.push_frame(Frame::Message(&[index; 400])));
        let last_range = buffer.get_end_offset() - 402..buffer.get_end_offset();
        buffer.discard_before(last_range.start);
        assert_eq!(buffer.decode_frame(last_range), Ok(Some(Frame::Message(&[update_count; 400]))));
    }

    #[test]
    fn capacity_returns_to_its_level_after_a_stall_of_any_length() {
        for stalled_update_count in 4..100 {
            let mut buffer = StreamBuffer::default();
            let settle_capacity = |buffer: &mut StreamBuffer| {
                (0..2 * REVIEW_COMPACTION_COUNT).for_each(|_| acknowledge_updates(buffer, 3));
                buffer.bytes.capacity()
            };
            let expected_capacity = settle_capacity(&mut buffer);
            acknowledge_updates(&mut buffer, stalled_update_count);
            assert_eq!(settle_capacity(&mut buffer), expected_capacity, "{stalled_update_count}");
        }
    }

    #[test]
    fn uneven_traffic_keeps_its_capacity() {
        let mut buffer = StreamBuffer::default();
        acknowledge_updates(&mut buffer, 15);
        let expected_capacity = buffer.bytes.capacity();
        for index in 0..1000 {
            acknowledge_updates(&mut buffer, 1 + (index % 15) as u8);
            assert_eq!(buffer.bytes.capacity(), expected_capacity);
        }
    }
}
