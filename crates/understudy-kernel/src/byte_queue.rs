//! The buffered bytes of a pipe or socket.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;
use understudy_protocol::prefetch::PrefetchList;

use crate::buffers::Buffers;
use crate::failure::SyscallResult;
use crate::guest::Guest;

/// The capacity that an empty queue keeps, so that steady traffic allocates nothing and a burst is
/// not paid for afterwards.
const RETAINED_CAPACITY: usize = 64 << 10;

/// The removed bytes are freed once they exceed both this and the remaining bytes.
const MIN_COMPACTION_BYTES: usize = 4 << 10;

/// Its owner bounds its length. The bytes are contiguous, unlike those of a ring buffer, so a copy
/// that faults has the same effect whether or not the queue was restored from a snapshot.
#[derive(Debug, Default)]
pub(crate) struct ByteQueue {
    buffer: Vec<u8>,
    /// The number of removed bytes at the start of `buffer`.
    start: usize,
}

impl ByteQueue {
    fn get_bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    pub fn get_length(&self) -> usize {
        self.buffer.len() - self.start
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Copies the first `length` bytes to `buffers` without removing them.
    pub fn copy_prefix(
        &self,
        guest: &mut dyn Guest,
        buffers: &mut Buffers,
        length: usize,
    ) -> SyscallResult<()> {
        buffers.write_bytes(guest, &self.get_bytes()[..length])
    }

    pub fn remove_prefix(&mut self, length: usize) {
        self.start += length;
        if self.get_length() == 0 {
            self.start = 0;
            self.buffer.clear();
            self.buffer.shrink_to(RETAINED_CAPACITY);
        } else if self.start > self.get_length().max(MIN_COMPACTION_BYTES) {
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
        serializer.serialize_bytes(self.get_bytes())
    }
}

impl<'de> Deserialize<'de> for ByteQueue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self { buffer: ByteBuf::deserialize(deserializer)?.into_vec(), start: 0 })
    }
}
