//! Loss recovery, flow control and congestion control for a stream. The bytes are stored elsewhere.
//!
//! An acknowledgement names the highest packet number that has arrived. A range that was sent in an
//! earlier packet and is not acknowledged is lost, so any later packet reveals a loss within one
//! round trip, also the loss of a retransmission. A timeout resends one packet only.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::{ACKNOWLEDGEMENT_DELAY, STREAM_WINDOW_BYTES, WINDOW_EXTENSION_BYTES};
use crate::player::message::Acknowledgement;
use crate::prefetch::{prefetch_range, prefetch_value};
use crate::queue::trim_queue;
use crate::time::HostTime;

/// The smallest congestion window. A game's traffic fits it at any common round-trip time, so
/// random loss does not delay updates.
const MIN_CONGESTION_WINDOW_BYTES: u64 = 32 << 10;

/// The first congestion window. It holds the updates of a second of held output.
const INITIAL_CONGESTION_WINDOW_BYTES: u64 = 64 << 10;

/// The growth of the congestion window in each round trip after a loss.
const CONGESTION_WINDOW_INCREMENT_BYTES: u64 = 1400;

/// The retransmission timeout before the first round-trip sample.
const INITIAL_TIMEOUT: Duration = Duration::from_millis(250);

const MAX_TIMEOUT: Duration = Duration::from_secs(1);

/// The allowance for the timer granularity and the scheduling delay of the receiver.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(15);

/// New data waits while this many packets are unacknowledged.
const MAX_SEGMENT_COUNT: usize = 1024;

/// A range that was sent in one packet and is not acknowledged.
#[derive(Debug, Clone)]
struct Segment {
    range: Range<u64>,
    packet_number: u64,
    sent_at: HostTime,
    is_retransmission: bool,
    is_lost: bool,
}

impl Segment {
    fn get_length(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// The range of a stream that the next packet carries.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transmission {
    /// The offsets.
    pub range: Range<u64>,
    /// Whether the range was sent before. Such a packet asks for an immediate acknowledgement.
    pub is_retransmission: bool,
}

/// The smoothed round-trip time and its mean deviation, as in RFC 6298.
#[derive(Debug, Clone, Copy)]
struct RoundTripEstimate {
    mean: Duration,
    deviation: Duration,
}

/// The sending end of a stream.
#[derive(Debug, Clone)]
pub struct StreamSender {
    received_offset: u64,
    consumed_offset: u64,
    /// The end of the latest extension of the window.
    extended_offset: u64,
    next_offset: u64,
    /// Sorted by offset.
    segments: VecDeque<Segment>,
    lost_segment_count: usize,
    /// The total length of the segments that are not lost.
    bytes_in_flight: u64,
    congestion_window: u64,
    /// The last packet sent before the latest reduction of the window; `None` in slow start.
    recovery_packet_number: Option<u64>,
    last_packet_number: u64,
    round_trip: Option<RoundTripEstimate>,
    /// `None` while nothing is in flight, and from a timeout until its probe is sent.
    timer_started_at: Option<HostTime>,
    timeout_count: u32,
}

impl StreamSender {
    /// Creates a sender for a receiver that has these offsets.
    pub fn new(received_offset: u64, consumed_offset: u64) -> Self {
        Self {
            received_offset,
            consumed_offset,
            extended_offset: 0,
            next_offset: received_offset,
            segments: VecDeque::new(),
            lost_segment_count: 0,
            bytes_in_flight: 0,
            congestion_window: INITIAL_CONGESTION_WINDOW_BYTES,
            recovery_packet_number: None,
            last_packet_number: 0,
            round_trip: None,
            timer_started_at: None,
            timeout_count: 0,
        }
    }

    /// Forgets what was received but not consumed, for a new receiver that has taken over.
    pub fn restart_at_consumed_offset(&mut self) {
        *self = Self {
            round_trip: self.round_trip,
            ..Self::new(self.consumed_offset, self.consumed_offset)
        };
    }

    /// Returns the length of the prefix that the receiver has.
    pub fn get_received_offset(&self) -> u64 {
        self.received_offset
    }

    /// Returns the length of the prefix that the receiver has consumed.
    pub fn get_consumed_offset(&self) -> u64 {
        self.consumed_offset
    }

    /// Returns the offset of the first byte that has not been sent.
    pub fn get_next_offset(&self) -> u64 {
        self.next_offset
    }

    /// Returns whether the next transmission is a retransmission.
    pub fn has_lost_bytes(&self) -> bool {
        self.lost_segment_count > 0
    }

    /// Starts to load the memory that the next acknowledgement reads.
    pub fn prefetch_segments(&self) {
        self.segments.iter().take(2).for_each(prefetch_value);
    }

    /// Starts to load the storage of the next segment, if few are in flight.
    pub fn prefetch_storage(&self) {
        prefetch_range(self.segments.as_slices().0.as_ptr().cast(), size_of::<[Segment; 4]>());
    }

    /// Releases the capacity that a burst of unacknowledged packets has left.
    pub fn trim_segments(&mut self) {
        trim_queue(&mut self.segments);
    }

    /// Returns the time to wait for an answer after `timeout_count` consecutive timeouts.
    pub fn get_timeout(&self, timeout_count: u32) -> Duration {
        let timeout = self.round_trip.map_or(INITIAL_TIMEOUT, |estimate| {
            estimate.mean + (4 * estimate.deviation).max(TIMEOUT_MARGIN) + ACKNOWLEDGEMENT_DELAY
        });
        (timeout * (1 << timeout_count.min(4))).min(MAX_TIMEOUT)
    }

    /// Returns the time at which [`Self::handle_timeout`] has work.
    pub fn get_retransmission_deadline(&self) -> Option<HostTime> {
        self.timer_started_at.map(|started_at| started_at + self.get_timeout(self.timeout_count))
    }

    /// Schedules a probe if the retransmission deadline has passed.
    pub fn handle_timeout(&mut self, now: HostTime) {
        if self.get_retransmission_deadline().is_some_and(|deadline| deadline <= now) {
            self.timer_started_at = None;
            self.timeout_count = self.timeout_count.saturating_add(1);
            self.mark_lost(0);
        }
    }

    fn mark_lost(&mut self, index: usize) {
        let segment = &mut self.segments[index];
        if !std::mem::replace(&mut segment.is_lost, true) {
            self.lost_segment_count += 1;
            self.bytes_in_flight -= segment.get_length();
        }
    }

    /// Applies the newest acknowledgement of a stream that has `stream_length` bytes. It may cover
    /// bytes that an earlier primary sent. Returns the round-trip time that it has measured.
    pub fn handle_acknowledgement(
        &mut self,
        now: HostTime,
        acknowledgement: &Acknowledgement<'_>,
        stream_length: u64,
    ) -> Option<Duration> {
        self.received_offset =
            self.received_offset.max(acknowledgement.received_offset.min(stream_length));
        self.consumed_offset =
            self.consumed_offset.max(acknowledgement.consumed_offset.min(stream_length));
        self.next_offset = self.next_offset.max(self.received_offset);

        let was_window_limited = 2 * self.bytes_in_flight >= self.congestion_window;
        let mut ranges = std::iter::once(0..self.received_offset)
            .chain(acknowledgement.iterate_ranges())
            .peekable();
        let mut delivered_bytes = 0;
        let mut sample = None;
        let mut index = 0;
        while let Some(segment) = self.segments.get_mut(index) {
            while ranges.next_if(|range| range.end < segment.range.end).is_some() {}
            if ranges.peek().is_some_and(|range| range.start <= segment.range.start) {
                if !segment.is_retransmission {
                    sample = Some(now - segment.sent_at);
                }
                delivered_bytes += segment.get_length();
                self.remove_segment(index);
                continue;
            }
            // The owner may discard received bytes, so no segment may keep referring to them.
            let received_length = self.received_offset.saturating_sub(segment.range.start);
            segment.range.start += received_length;
            self.bytes_in_flight -= if segment.is_lost { 0 } else { received_length };
            if segment.packet_number <= acknowledgement.packet_number {
                let packet_number = segment.packet_number;
                self.mark_lost(index);
                self.reduce_window(packet_number);
            } else if !segment.is_retransmission && ranges.peek().is_none() {
                // All later segments were sent after this one.
                break;
            }
            index += 1;
        }

        if let Some(sample) = sample {
            self.add_round_trip_sample(sample);
        }
        if delivered_bytes > 0 {
            self.timeout_count = 0;
            self.timer_started_at = (!self.segments.is_empty()).then_some(now);
            if was_window_limited {
                self.grow_window(delivered_bytes);
            }
        }
        sample
    }

    fn remove_segment(&mut self, index: usize) {
        self.mark_lost(index);
        self.lost_segment_count -= 1;
        self.segments.remove(index);
    }

    fn reduce_window(&mut self, lost_packet_number: u64) {
        if self.recovery_packet_number.is_none_or(|number| lost_packet_number > number) {
            self.recovery_packet_number = Some(self.last_packet_number);
            self.congestion_window = (self.congestion_window / 2).max(MIN_CONGESTION_WINDOW_BYTES);
        }
    }

    fn grow_window(&mut self, delivered_bytes: u64) {
        let increment = match self.recovery_packet_number {
            None => delivered_bytes,
            Some(_) => CONGESTION_WINDOW_INCREMENT_BYTES * delivered_bytes / self.congestion_window,
        };
        self.congestion_window = (self.congestion_window + increment).min(STREAM_WINDOW_BYTES);
    }

    fn add_round_trip_sample(&mut self, sample: Duration) {
        let sample = sample.min(MAX_TIMEOUT);
        self.round_trip = Some(match self.round_trip {
            None => RoundTripEstimate { mean: sample, deviation: sample / 4 },
            Some(RoundTripEstimate { mean, deviation }) => RoundTripEstimate {
                mean: (7 * mean + sample) / 8,
                deviation: (3 * deviation + mean.abs_diff(sample)) / 4,
            },
        });
    }

    /// Applies an extension of the window that came with the latest acknowledgement.
    pub fn extend_window(&mut self) {
        self.extended_offset = self.received_offset + WINDOW_EXTENSION_BYTES;
    }

    fn get_new_range(&self, sendable_length: u64) -> Range<u64> {
        let window_end = self.extended_offset.max(self.consumed_offset + STREAM_WINDOW_BYTES);
        self.next_offset..sendable_length.min(window_end)
    }

    /// Returns whether a part of the first `sendable_length` bytes can be sent now.
    pub fn can_transmit(&self, sendable_length: u64) -> bool {
        let has_window = self.bytes_in_flight < self.congestion_window;
        if self.has_lost_bytes() {
            return has_window || self.timer_started_at.is_none();
        }
        has_window
            && self.segments.len() < MAX_SEGMENT_COUNT
            && !self.get_new_range(sendable_length).is_empty()
    }

    /// Chooses at most `capacity` of the first `sendable_length` bytes for the packet
    /// `packet_number`, lost bytes first.
    pub fn take_transmission(
        &mut self,
        now: HostTime,
        packet_number: u64,
        sendable_length: u64,
        capacity: usize,
    ) -> Option<Transmission> {
        if !self.can_transmit(sendable_length) {
            return None;
        }
        let is_retransmission = self.has_lost_bytes();
        let (index, range) = if is_retransmission {
            self.take_lost_range(capacity as u64)
        } else {
            let end =
                self.get_new_range(sendable_length).end.min(self.next_offset + capacity as u64);
            (self.segments.len(), std::mem::replace(&mut self.next_offset, end)..end)
        };
        let segment = Segment {
            range: range.clone(),
            packet_number,
            sent_at: now,
            is_retransmission,
            is_lost: false,
        };
        self.bytes_in_flight += segment.get_length();
        self.segments.insert(index, segment);
        self.last_packet_number = packet_number;
        self.timer_started_at.get_or_insert(now);
        Some(Transmission { range, is_retransmission })
    }

    /// Removes the first run of adjacent lost bytes, up to `capacity`, and returns its index.
    fn take_lost_range(&mut self, capacity: u64) -> (usize, Range<u64>) {
        let index = (self.segments.iter().position(|segment| segment.is_lost))
            .expect("lost_segment_count is positive");
        let start = self.segments[index].range.start;
        let mut end = start;
        while let Some(segment) = self.segments.get_mut(index)
            && segment.is_lost
            && segment.range.start == end
        {
            end = segment.range.end.min(start + capacity);
            if end < segment.range.end {
                segment.range.start = end;
                break;
            }
            self.remove_segment(index);
        }
        (index, start..end)
    }
}
