//! Frames of any length over a byte ring. A frame is its length, its generation and its payload.
//!
//! Each end keeps its own position in private memory and validates the position of the peer.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;

use crate::shared_memory::Ring;

const HEADER_BYTES: usize = 8;

/// Evidence that the peer has corrupted a ring.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The positions are further apart than the capacity of the ring.
    #[error("ring positions are {used_bytes} bytes apart, but the capacity is {capacity}")]
    InvalidPosition {
        /// The distance between the positions.
        used_bytes: usize,
        /// The capacity of the ring.
        capacity: usize,
    },
    /// A frame header announces more than the limit.
    #[error("frame of {length} bytes exceeds the limit of {limit}")]
    FrameTooLarge {
        /// The announced length.
        length: usize,
        /// The limit.
        limit: usize,
    },
}

fn count_used_bytes(ring: Ring<'_>, written: u32, read: u32) -> Result<usize, FrameError> {
    let (used_bytes, capacity) = (written.wrapping_sub(read) as usize, ring.get_capacity());
    if used_bytes > capacity {
        return Err(FrameError::InvalidPosition { used_bytes, capacity });
    }
    Ok(used_bytes)
}

/// The writing end. Bytes that do not fit wait in a backlog, which the caller bounds.
#[derive(Default)]
pub(crate) struct FrameWriter {
    position: u32,
    published_position: u32,
    backlog: VecDeque<u8>,
}

impl FrameWriter {
    pub fn get_backlog_bytes(&self) -> usize {
        self.backlog.len()
    }

    /// Queues the concatenation of `parts`. The reader sees it after `flush_frames`.
    pub fn write_frame(
        &mut self,
        ring: Ring<'_>,
        generation: u32,
        parts: &[&[u8]],
    ) -> Result<(), FrameError> {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let header = (u64::from(generation) << 32 | length as u64).to_le_bytes();
        if ring.positions.read.load(SeqCst) == self.position {
            ring.positions.origin.store(self.position, SeqCst);
        }
        for part in [&header[..]].iter().chain(parts) {
            let copied_bytes = match self.backlog.is_empty() {
                true => copy_prefix(ring, &mut self.position, part)?,
                false => 0,
            };
            self.backlog.extend(&part[copied_bytes..]);
        }
        Ok(())
    }

    /// Publishes as much as fits, and returns whether the reader has new bytes.
    pub fn flush_frames(&mut self, ring: Ring<'_>) -> Result<bool, FrameError> {
        if !self.backlog.is_empty() {
            // The flag precedes the check for space, so a reader that frees space later sees it.
            ring.positions.has_backlog.store(1, SeqCst);
            for _ in 0..2 {
                let copied_bytes =
                    copy_prefix(ring, &mut self.position, self.backlog.as_slices().0)?;
                self.backlog.drain(..copied_bytes);
            }
            if self.backlog.is_empty() {
                self.backlog = VecDeque::new();
                ring.positions.has_backlog.store(0, SeqCst);
            }
        }
        let has_new_bytes = self.published_position != self.position;
        if has_new_bytes {
            self.published_position = self.position;
            ring.positions.written.store(self.position, SeqCst);
        }
        Ok(has_new_bytes)
    }
}

/// Copies the prefix of `bytes` that fits to `position`, and returns its length.
fn copy_prefix(ring: Ring<'_>, position: &mut u32, bytes: &[u8]) -> Result<usize, FrameError> {
    let used_bytes = count_used_bytes(ring, *position, ring.positions.read.load(SeqCst))?;
    let length = bytes.len().min(ring.get_capacity() - used_bytes);
    ring.write_bytes(*position, &bytes[..length]);
    *position = position.wrapping_add(length as u32);
    Ok(length)
}

/// A frame whose payload has not arrived completely.
struct PartialFrame {
    length: usize,
    generation: u32,
    payload: Vec<u8>,
}

/// The result of one attempt to read a frame.
pub(crate) struct ReadOutcome {
    /// The generation of the frame that is now in the buffer, if one was completed.
    pub generation: Option<u32>,
    /// Whether space was freed that the writer waits for.
    pub must_wake_writer: bool,
}

/// The reading end.
#[derive(Default)]
pub(crate) struct FrameReader {
    position: u32,
    partial: Option<PartialFrame>,
}

impl FrameReader {
    pub fn has_unread_bytes(&self, ring: Ring<'_>) -> bool {
        ring.positions.written.load(SeqCst) != self.position
    }

    /// Replaces the content of `buffer`, with the payload of the next frame if that is complete.
    pub fn read_frame(
        &mut self,
        ring: Ring<'_>,
        limit: usize,
        buffer: &mut Vec<u8>,
    ) -> Result<ReadOutcome, FrameError> {
        let start_position = self.position;
        let generation = self.consume_available_bytes(ring, limit, buffer)?;
        let has_freed_space = self.position != start_position;
        if has_freed_space {
            ring.positions.read.store(self.position, SeqCst);
        }
        let must_wake_writer = has_freed_space && ring.positions.has_backlog.load(SeqCst) != 0;
        Ok(ReadOutcome { generation, must_wake_writer })
    }

    fn consume_available_bytes(
        &mut self,
        ring: Ring<'_>,
        limit: usize,
        buffer: &mut Vec<u8>,
    ) -> Result<Option<u32>, FrameError> {
        let written = ring.positions.written.load(SeqCst);
        let mut available_bytes = count_used_bytes(ring, written, self.position)?;
        buffer.clear();
        let mut frame = match self.partial.take() {
            Some(frame) => frame,
            None if available_bytes < HEADER_BYTES => return Ok(None),
            None => {
                self.consume_bytes(ring, HEADER_BYTES, buffer);
                available_bytes -= HEADER_BYTES;
                let header = u64::from_le_bytes(buffer[..].try_into().expect("8 bytes were read"));
                let (length, generation) = (header as u32 as usize, (header >> 32) as u32);
                buffer.clear();
                if length > limit {
                    return Err(FrameError::FrameTooLarge { length, limit });
                }
                if length <= available_bytes {
                    self.consume_bytes(ring, length, buffer);
                    return Ok(Some(generation));
                }
                PartialFrame { length, generation, payload: Vec::with_capacity(length) }
            }
        };
        let missing_bytes = frame.length - frame.payload.len();
        self.consume_bytes(ring, missing_bytes.min(available_bytes), &mut frame.payload);
        if frame.payload.len() < frame.length {
            self.partial = Some(frame);
            return Ok(None);
        }
        *buffer = frame.payload;
        Ok(Some(frame.generation))
    }

    fn consume_bytes(&mut self, ring: Ring<'_>, length: usize, destination: &mut Vec<u8>) {
        ring.read_bytes(self.position, length, destination);
        self.position = self.position.wrapping_add(length as u32);
    }
}
