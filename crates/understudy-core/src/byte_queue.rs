//! A buffer of bytes, or of records that follow their lengths.

use understudy_protocol::codec::encode_into;
use understudy_protocol::prefetch::prefetch_line;
use understudy_protocol::queue::trim_queue;

/// A drained buffer with more capacity than this returns the excess to the allocator.
const RETAINED_CAPACITY_BYTES: usize = 32 << 10;

pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();

/// A contiguous queue of bytes.
#[derive(Debug, Default)]
pub(crate) struct ByteQueue {
    bytes: Vec<u8>,
    start: usize,
}

impl ByteQueue {
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    /// Starts to load the end of the queue.
    pub fn prefetch_tail(&self) {
        let end = self.bytes.as_ptr_range().end;
        [-64, 0, 64].into_iter().for_each(|offset| prefetch_line(end.wrapping_offset(offset)));
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn discard_bytes(&mut self, byte_count: usize) {
        self.start += byte_count;
        if self.start * 2 >= self.bytes.len() {
            self.bytes.drain(..self.start);
            self.start = 0;
            self.bytes.shrink_to(RETAINED_CAPACITY_BYTES.max(2 * self.bytes.len()));
        }
    }

    /// Keeps only the first `byte_count` bytes.
    pub fn truncate_bytes(&mut self, byte_count: usize) {
        self.bytes.truncate(self.start + byte_count);
    }

    /// Appends the encoding of `value` after its length.
    pub fn push_value(&mut self, value: &impl serde::Serialize) {
        self.push_bytes(&[0; LENGTH_BYTES]);
        let start = self.bytes.len();
        encode_into(value, &mut self.bytes);
        let length = (self.bytes.len() - start) as u32;
        self.bytes[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
    }

    pub fn trim_capacity(&mut self) {
        // Both conversions keep the storage.
        let mut queue = std::mem::take(&mut self.bytes).into();
        trim_queue(&mut queue);
        self.bytes = queue.into();
    }

    /// Appends `record` after its length.
    pub fn push_record(&mut self, record: &[u8]) {
        self.push_bytes(&(record.len() as u32).to_le_bytes());
        self.push_bytes(record);
    }

    /// Returns the first record, if all of it is present.
    pub fn peek_record(&self) -> Option<&[u8]> {
        let (length, remainder) = self.get_bytes().split_first_chunk::<LENGTH_BYTES>()?;
        remainder.get(..u32::from_le_bytes(*length) as usize)
    }

    /// Removes the record that `peek_record` returns.
    pub fn discard_record(&mut self) {
        if let Some(record) = self.peek_record() {
            self.discard_bytes(LENGTH_BYTES + record.len());
        }
    }
}
