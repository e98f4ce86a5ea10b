//! The buffered bytes of a pipe or socket.

use std::collections::VecDeque;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

use crate::buffers::Buffers;
use crate::failure::SyscallResult;
use crate::guest::Guest;

/// The capacity that an empty queue keeps, so that steady traffic allocates nothing and a burst is
/// not paid for afterwards.
const RETAINED_CAPACITY: usize = 64 << 10;

/// A ring buffer. Its owner bounds its length.
#[derive(Debug, Default)]
pub(crate) struct ByteQueue(VecDeque<u8>);

impl ByteQueue {
    pub fn get_length(&self) -> usize {
        self.0.len()
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.0.extend(bytes);
    }

    /// Returns the first `length` bytes in two parts.
    fn get_prefix(&self, length: usize) -> [&[u8]; 2] {
        let (front, back) = self.0.as_slices();
        let front_length = length.min(front.len());
        [&front[..front_length], &back[..length - front_length]]
    }

    /// Copies the first `length` bytes to `buffers` without removing them.
    pub fn copy_prefix(
        &self,
        guest: &mut dyn Guest,
        buffers: &mut Buffers,
        length: usize,
    ) -> SyscallResult<()> {
        self.get_prefix(length).into_iter().try_for_each(|part| buffers.write_bytes(guest, part))
    }

    pub fn remove_prefix(&mut self, length: usize) {
        self.0.drain(..length);
        if self.0.is_empty() {
            self.0.shrink_to(RETAINED_CAPACITY);
        }
    }

    pub fn take_prefix(&mut self, length: usize) -> Vec<u8> {
        let bytes = self.get_prefix(length).concat();
        self.remove_prefix(length);
        bytes
    }
}

impl Serialize for ByteQueue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.get_prefix(self.0.len()).concat())
    }
}

impl<'de> Deserialize<'de> for ByteQueue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(ByteBuf::deserialize(deserializer)?.into_vec().into()))
    }
}
