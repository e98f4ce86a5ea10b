//! Reassembly of a stream, and the timing of its acknowledgements.

use std::ops::Range;

use super::{
    ACKNOWLEDGEMENT_DELAY, Frame, InvalidFrame, STREAM_WINDOW_BYTES, StreamBuffer,
    WINDOW_UPDATE_BYTES,
};
use crate::player::message::{MAX_ACKNOWLEDGED_RANGES, StreamData};
use crate::player::packet::PacketBuilder;
use crate::time::HostTime;

/// A receiver acknowledges at once after this many bytes, so that a bulk sender never waits for
/// the acknowledgement delay. It is a quarter of the smallest congestion window.
const IMMEDIATE_ACKNOWLEDGEMENT_BYTES: u64 = 8 << 10;

const PREFETCHED_BYTES: usize = 128;

/// The receiving end of a stream.
#[derive(Debug, Clone, Default)]
pub struct StreamReceiver {
    /// At most `STREAM_WINDOW_BYTES` from `read_offset`; later data is dropped as if lost.
    buffer: StreamBuffer,
    read_offset: u64,
    received_offset: u64,
    /// Disjoint, sorted ranges beyond `received_offset`. Data that needs more than
    /// `MAX_ACKNOWLEDGED_RANGES` of them is dropped as if lost.
    ranges: Vec<Range<u64>>,
    consumed_offset: u64,
    reported_received_offset: u64,
    reported_consumed_offset: u64,
    acknowledgement_deadline: Option<HostTime>,
}

impl StreamReceiver {
    /// Creates a receiver whose next frame starts at `offset`.
    pub fn new(offset: u64) -> Self {
        Self {
            buffer: StreamBuffer::new(offset),
            read_offset: offset,
            received_offset: offset,
            reported_received_offset: offset,
            ..Self::default()
        }
    }

    /// Returns the offset of the next frame.
    pub fn get_read_offset(&self) -> u64 {
        self.read_offset
    }

    /// Returns the length of the prefix that has arrived.
    pub fn get_received_offset(&self) -> u64 {
        self.received_offset
    }

    /// Returns whether bytes beyond that prefix have arrived.
    pub fn has_gap(&self) -> bool {
        !self.ranges.is_empty()
    }

    /// Returns the time by which an acknowledgement must be sent.
    pub fn get_acknowledgement_deadline(&self) -> Option<HostTime> {
        self.acknowledgement_deadline
    }

    /// Asks for an acknowledgement at `deadline` or earlier.
    pub fn schedule_acknowledgement(&mut self, deadline: HostTime) {
        let earliest = self.acknowledgement_deadline.map_or(deadline, |other| other.min(deadline));
        self.acknowledgement_deadline = Some(earliest);
    }

    /// Starts to load the memory of the next few frames.
    pub fn prefetch_frames(&self) {
        self.buffer.prefetch_head(PREFETCHED_BYTES);
    }

    /// Starts to load the storage of the next `byte_count` bytes, if all earlier ones are read.
    pub fn prefetch_storage(&self, byte_count: usize) {
        self.buffer.prefetch_storage(byte_count);
    }

    /// Cancels the scheduled acknowledgement.
    pub fn cancel_acknowledgement(&mut self) {
        self.acknowledgement_deadline = None;
    }

    /// Stores the stream bytes of a packet, and schedules the acknowledgement that it needs.
    pub fn receive_data(&mut self, now: HostTime, data: &StreamData<'_>) {
        if data.flags.is_ping {
            self.schedule_acknowledgement(now);
        }
        if data.bytes.is_empty() {
            return;
        }
        let is_in_order = data.offset == self.received_offset && self.ranges.is_empty();
        let start = data.offset.max(self.received_offset);
        let end = data.offset + data.bytes.len() as u64;
        if start < end
            && end <= self.read_offset + STREAM_WINDOW_BYTES
            && self.add_range(start..end)
        {
            self.buffer.discard_before(self.read_offset);
            self.buffer.write_bytes(start, &data.bytes[(start - data.offset) as usize..]);
        }
        let unreported_bytes = self.received_offset - self.reported_received_offset;
        let can_wait = is_in_order && unreported_bytes < IMMEDIATE_ACKNOWLEDGEMENT_BYTES;
        self.schedule_acknowledgement(if can_wait { now + ACKNOWLEDGEMENT_DELAY } else { now });
    }

    /// Records `range` as received. Returns false if that needs too many ranges.
    fn add_range(&mut self, mut range: Range<u64>) -> bool {
        let first_index = self.ranges.partition_point(|other| other.end < range.start);
        let end_index = self.ranges.partition_point(|other| other.start <= range.end);
        for other in self.ranges.drain(first_index..end_index) {
            range = range.start.min(other.start)..range.end.max(other.end);
        }
        if range.start == self.received_offset {
            self.received_offset = range.end;
        } else if self.ranges.len() < MAX_ACKNOWLEDGED_RANGES {
            self.ranges.insert(first_index, range);
        } else {
            return false;
        }
        true
    }

    /// Returns the next frame, if all of it has arrived.
    pub fn peek_frame(&self) -> Result<Option<Frame<'_>>, InvalidFrame> {
        self.buffer.decode_frame(self.read_offset..self.received_offset)
    }

    /// Returns whether the last unread bytes are those of [`Frame::End`]. A payload can end with them too.
    pub fn may_have_end(&self) -> bool {
        let start = self.received_offset.saturating_sub(Frame::End.get_encoded_length());
        start >= self.read_offset
            && self.buffer.decode_frame(start..self.received_offset) == Ok(Some(Frame::End))
    }

    /// Removes and returns the next frame, if all of it has arrived.
    pub fn take_frame(&mut self) -> Result<Option<Frame<'_>>, InvalidFrame> {
        let frame = self.buffer.decode_frame(self.read_offset..self.received_offset)?;
        self.read_offset += frame.map_or(0, |frame| frame.get_encoded_length());
        Ok(frame)
    }

    /// Reports `offset`, which is at most the read offset, as consumed from now on. Schedules an
    /// acknowledgement if the sender may be waiting for its window.
    pub fn set_consumed_offset(&mut self, now: HostTime, offset: u64) {
        self.consumed_offset = offset;
        if offset - self.reported_consumed_offset >= WINDOW_UPDATE_BYTES {
            self.schedule_acknowledgement(now);
        }
    }

    /// Writes the current acknowledgement without cancelling the one that is scheduled.
    /// `packet_number` is the highest that has arrived from the sender.
    pub fn write_position(&self, builder: &mut PacketBuilder<'_>, packet_number: u64) {
        let Self { received_offset, consumed_offset, ranges, .. } = self;
        builder.write_acknowledgement(*received_offset, *consumed_offset, packet_number, ranges);
    }

    /// Writes the current acknowledgement into a packet for the sender of the stream.
    pub fn write_acknowledgement(&mut self, builder: &mut PacketBuilder<'_>, packet_number: u64) {
        self.write_position(builder, packet_number);
        self.reported_received_offset = self.received_offset;
        self.reported_consumed_offset = self.consumed_offset;
        self.cancel_acknowledgement();
    }
}
