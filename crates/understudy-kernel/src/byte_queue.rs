//! The buffered bytes of a pipe or socket.

use std::collections::VecDeque;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::{ByteBuf, Bytes};
use understudy_protocol::prefetch::PrefetchList;

use crate::buffers::Buffers;
use crate::failure::{ENOSPC, SyscallResult};
use crate::guest::Guest;

/// The capacity that an empty queue keeps, so that steady traffic allocates nothing and a burst is
/// not paid for afterwards.
const RETAINED_CAPACITY: usize = 64 << 10;

/// The removed bytes are freed once they exceed both this and the remaining bytes.
const MIN_COMPACTION_BYTES: usize = 4 << 10;

/// The bytes that [`ByteQueue::push_with_overflow`] keeps outside the store. A snapshot encodes those
/// while the match is paused, but sends the pages of the store ahead of the pause.
const MAX_INLINE_BYTES: usize = 8 << 10;
const CHUNK_BYTES: usize = 256 << 10;
/// A chunk is freed only as a whole, and thousands of connections can each have a partly read one.
const SMALL_CHUNK_BYTES: usize = 16 << 10;
const COPY_BYTES: usize = 16 << 10;

/// Bytes in store allocations of `chunk_bytes`.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Overflow {
    chunk_addresses: VecDeque<u64>,
    chunk_bytes: usize,
    /// The position of the first byte, from the start of the first chunk.
    start: usize,
    length: usize,
}

impl Overflow {
    /// Returns the address of byte `index`, and the length of its chunk from there.
    fn locate_byte(&self, index: usize) -> (u64, usize) {
        let (chunk, offset) =
            ((self.start + index) / self.chunk_bytes, (self.start + index) % self.chunk_bytes);
        (self.chunk_addresses[chunk] + offset as u64, self.chunk_bytes - offset)
    }
}

/// Its owner bounds its length. The bytes are contiguous, unlike those of a ring buffer, so a copy
/// that faults has the same effect whether or not the queue was restored from a snapshot.
#[derive(Debug, Default)]
pub(crate) struct ByteQueue {
    buffer: Vec<u8>,
    /// The number of removed bytes at the start of `buffer`.
    start: usize,
    /// The bytes that follow those of `buffer`.
    overflow: Overflow,
}

impl ByteQueue {
    /// Returns the bytes that are outside the store.
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    pub fn get_length(&self) -> usize {
        self.buffer.len() - self.start + self.overflow.length
    }

    pub fn get_inline_length(&self) -> usize {
        self.get_bytes().len()
    }

    /// Returns the total length of the store allocations.
    pub fn count_store_bytes(&self) -> usize {
        self.overflow.chunk_addresses.len() * self.overflow.chunk_bytes
    }

    /// Frees the capacity beyond `retained_bytes` once less than a quarter of it is used.
    pub fn trim_capacity(&mut self, retained_bytes: usize) {
        let length = self.get_inline_length();
        if self.buffer.capacity() > 4 * length + retained_bytes {
            self.buffer.drain(..std::mem::take(&mut self.start));
            self.buffer.shrink_to(retained_bytes);
        }
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Like [`Self::push_bytes`], but moves a backlog to the store. Such a queue allows neither
    /// `push_bytes` nor `take_prefix`, and needs [`Self::free_removed_chunks`] after each removal.
    pub fn push_with_overflow(&mut self, guest: &mut dyn Guest, bytes: &[u8]) -> SyscallResult<()> {
        self.push_in_chunks(guest, bytes, CHUNK_BYTES)
    }

    /// Like [`Self::push_with_overflow`], with [`SMALL_CHUNK_BYTES`].
    pub fn push_with_small_chunks(
        &mut self,
        guest: &mut dyn Guest,
        bytes: &[u8],
    ) -> SyscallResult<()> {
        self.push_in_chunks(guest, bytes, SMALL_CHUNK_BYTES)
    }

    fn push_in_chunks(
        &mut self,
        guest: &mut dyn Guest,
        mut bytes: &[u8],
        chunk_bytes: usize,
    ) -> SyscallResult<()> {
        if self.overflow.length == 0 && self.get_length() + bytes.len() <= MAX_INLINE_BYTES {
            self.push_bytes(bytes);
            return Ok(());
        }
        let overflow = &mut self.overflow;
        if overflow.chunk_addresses.is_empty() {
            overflow.chunk_bytes = chunk_bytes;
        }
        let end = overflow.start + overflow.length + bytes.len();
        while overflow.chunk_addresses.len() * overflow.chunk_bytes < end {
            let address = guest.allocate_store(overflow.chunk_bytes as u64).ok_or(ENOSPC)?;
            overflow.chunk_addresses.push_back(address);
        }
        while !bytes.is_empty() {
            let (address, capacity) = overflow.locate_byte(overflow.length);
            let (part, rest) = bytes.split_at(capacity.min(bytes.len()));
            guest.write_mapping(address, part);
            (overflow.length, bytes) = (overflow.length + part.len(), rest);
        }
        Ok(())
    }

    /// Frees the store allocations that hold only removed bytes.
    #[inline]
    pub fn free_removed_chunks(&mut self, guest: &mut dyn Guest) {
        let overflow = &mut self.overflow;
        while (overflow.start >= overflow.chunk_bytes || overflow.length == 0)
            && let Some(address) = overflow.chunk_addresses.pop_front()
        {
            guest.free_store(address, overflow.chunk_bytes as u64);
            overflow.start = overflow.start.saturating_sub(overflow.chunk_bytes);
        }
    }

    /// Drops the bytes that are in the store, before the queue is destroyed.
    pub fn free_overflow(&mut self, guest: &mut dyn Guest) {
        self.overflow.length = 0;
        self.free_removed_chunks(guest);
    }

    /// Copies the first `length` bytes to `buffers` without removing them.
    pub fn copy_prefix(
        &self,
        guest: &mut dyn Guest,
        buffers: &mut Buffers,
        length: usize,
    ) -> SyscallResult<()> {
        let inline_length = length.min(self.get_bytes().len());
        buffers.write_bytes(guest, &self.get_bytes()[..inline_length])?;
        let mut index = 0;
        while index < length - inline_length {
            let (address, available_length) = self.overflow.locate_byte(index);
            let part = &mut [0; COPY_BYTES]
                [..COPY_BYTES.min(available_length).min(length - inline_length - index)];
            guest.read_mapping(address, part);
            buffers.write_bytes(guest, part)?;
            index += part.len();
        }
        Ok(())
    }

    /// Returns the first `length` bytes without removing them.
    pub fn read_prefix(&self, guest: &mut dyn Guest, length: usize) -> Vec<u8> {
        let inline_length = length.min(self.get_bytes().len());
        let mut bytes = self.get_bytes()[..inline_length].to_vec();
        while bytes.len() < length {
            let start = bytes.len();
            let (address, available_length) = self.overflow.locate_byte(start - inline_length);
            bytes.resize(length.min(start + available_length), 0);
            guest.read_mapping(address, &mut bytes[start..]);
        }
        bytes
    }

    #[inline]
    pub fn remove_prefix(&mut self, length: usize) {
        let inline_length = length.min(self.get_bytes().len());
        self.overflow.start += length - inline_length;
        self.overflow.length -= length - inline_length;
        self.start += inline_length;
        if self.get_bytes().is_empty() {
            self.start = 0;
            self.buffer.clear();
            self.buffer.shrink_to(RETAINED_CAPACITY);
        } else if self.start > self.get_bytes().len().max(MIN_COMPACTION_BYTES) {
            self.buffer.drain(..std::mem::take(&mut self.start));
        }
    }

    pub fn take_prefix(&mut self, length: usize) -> Vec<u8> {
        let bytes = self.get_bytes()[..length].to_vec();
        self.remove_prefix(length);
        bytes
    }

    pub fn list_working_set(&self, list: &mut PrefetchList) {
        list.add_slice(&self.buffer);
    }
}

impl Serialize for ByteQueue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (Bytes::new(self.get_bytes()), &self.overflow).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ByteQueue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, overflow) = <(ByteBuf, Overflow)>::deserialize(deserializer)?;
        Ok(Self { buffer: bytes.into_vec(), start: 0, overflow })
    }
}
