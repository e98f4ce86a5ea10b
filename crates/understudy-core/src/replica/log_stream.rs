//! The reliable byte stream that carries records from a leader to a follower, with go-back-N
//! retransmission.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::log::MAX_RECORD_BYTES;
use understudy_protocol::peer::MAX_LOG_FRAGMENT_BYTES;
use understudy_protocol::time::HostTime;

use super::retained_log::RetainedLog;
use crate::byte_queue::ByteQueue;

/// The bound on the log that a follower lacks or has not run: several minutes of a match with 2,000 inputs/s, and more than the
/// largest record. A leader abandons a spare that lacks more, and pauses for a backup long before;
/// a follower drops further fragments.
pub(super) const MAX_BUFFERED_BYTES: usize = 4 * MAX_RECORD_BYTES;

/// The bound on unacknowledged bytes in flight, well below the receive buffer of a socket.
const WINDOW_BYTES: u64 = 96 << 10;

/// The bound on fragments that a follower keeps beyond a gap: a few windows. Further ones are dropped.
const MAX_EARLY_FRAGMENT_COUNT: usize = 256;

/// The sending end, whose bytes are in the [`RetainedLog`]. Offsets satisfy
/// `acknowledged <= sent <= flushed`.
#[derive(Debug)]
pub(super) struct LogSender {
    acknowledged_offset: u64,
    sent_offset: u64,
    flushed_offset: u64,
    rewound_at: Option<HostTime>,
}

impl LogSender {
    /// Creates the sender for a follower that has the bytes before `offset`.
    pub fn new(offset: u64) -> Self {
        Self {
            acknowledged_offset: offset,
            sent_offset: offset,
            flushed_offset: offset,
            rewound_at: None,
        }
    }

    /// Makes the bytes before `offset` eligible for sending.
    pub fn flush_bytes(&mut self, offset: u64) {
        self.flushed_offset = self.flushed_offset.max(offset);
    }

    pub fn get_acknowledged_offset(&self) -> u64 {
        self.acknowledged_offset
    }

    pub fn get_sent_offset(&self) -> u64 {
        self.sent_offset
    }

    pub fn has_unacknowledged_bytes(&self) -> bool {
        self.acknowledged_offset < self.flushed_offset
    }

    /// Returns whether flushed bytes wait for room in the window.
    pub fn is_window_limited(&self) -> bool {
        self.flushed_offset > self.acknowledged_offset + WINDOW_BYTES
    }

    /// Returns the next fragment to send, with its offset.
    pub fn take_fragment<'a>(&mut self, log: &'a RetainedLog) -> Option<(u64, &'a [u8])> {
        let offset = self.sent_offset;
        let end = (self.flushed_offset.min(self.acknowledged_offset + WINDOW_BYTES))
            .min(offset + MAX_LOG_FRAGMENT_BYTES as u64);
        let fragment = log.get_bytes(offset..end.max(offset)).filter(|bytes| !bytes.is_empty())?;
        self.sent_offset = end;
        Some((offset, fragment))
    }

    /// Notes that the follower has the bytes before `received_offset`, which the other member may have
    /// sent. Returns whether that is progress.
    pub fn acknowledge_bytes(&mut self, received_offset: u64, log: &RetainedLog) -> bool {
        let is_progress =
            self.acknowledged_offset < received_offset && received_offset <= log.get_end().offset;
        if is_progress {
            self.acknowledged_offset = received_offset;
            self.sent_offset = self.sent_offset.max(received_offset);
            self.flush_bytes(received_offset);
        }
        is_progress
    }

    /// Sends the unacknowledged bytes again, unless that was done less than `interval` ago.
    pub fn rewind_stream(&mut self, now: HostTime, interval: Duration) {
        if self.rewound_at.is_none_or(|rewound_at| now - rewound_at >= interval) {
            self.rewound_at = Some(now);
            self.sent_offset = self.acknowledged_offset;
        }
    }
}

/// The receiving end.
#[derive(Debug, Default)]
pub(super) struct LogReceiver {
    /// The received bytes that the process has not been given.
    pub queue: ByteQueue,
    pub received_offset: u64,
    /// The largest offset that the leader is known to have sent.
    announced_offset: u64,
    /// The fragments beyond a gap, by offset. Without them, a path that reorders needs a round trip
    /// and a whole window for every few fragments.
    early_fragments: BTreeMap<u64, Vec<u8>>,
}

impl LogReceiver {
    /// Creates the receiver of a follower that has the bytes before `offset`.
    pub fn new(offset: u64) -> Self {
        Self { received_offset: offset, ..Self::default() }
    }

    pub fn receive_fragment(&mut self, offset: u64, fragment: &[u8]) {
        self.announced_offset =
            self.announced_offset.max(offset.saturating_add(fragment.len() as u64));
        if offset > self.received_offset {
            if !fragment.is_empty() && self.early_fragments.len() < MAX_EARLY_FRAGMENT_COUNT {
                self.early_fragments.insert(offset, fragment.to_vec());
            }
            return;
        }
        self.append_fragment(offset, fragment);
        while let Some(entry) =
            self.early_fragments.first_entry().filter(|entry| *entry.key() <= self.received_offset)
        {
            let (offset, fragment) = entry.remove_entry();
            self.append_fragment(offset, &fragment);
        }
    }

    fn append_fragment(&mut self, offset: u64, fragment: &[u8]) {
        let new_bytes =
            self.received_offset.checked_sub(offset).and_then(|skip| fragment.get(skip as usize..));
        if let Some(new_bytes) = new_bytes
            && self.queue.get_bytes().len() < MAX_BUFFERED_BYTES
        {
            self.queue.push_bytes(new_bytes);
            self.received_offset += new_bytes.len() as u64;
        }
    }

    pub fn has_gap(&self) -> bool {
        self.announced_offset > self.received_offset
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::peer::LogPosition;

    use super::*;

    #[test]
    fn delivers_every_record_once_despite_loss_duplication_and_reordering() {
        for seed in 0..50 {
            let mut random = fastrand::Rng::with_seed(seed);
            let records: Vec<Vec<u8>> = (0..40)
                .map(|_| (0..random.usize(..9_000)).map(|_| random.u8(..)).collect())
                .collect();
            let start = LogPosition { offset: seed << 20, ..LogPosition::default() };
            let (mut sender, mut receiver) =
                (LogSender::new(start.offset), LogReceiver::new(start.offset));
            let mut log = RetainedLog::new(start);
            records.iter().for_each(|record| log.push_record(record));
            sender.flush_bytes(log.get_end().offset);
            let (mut network, mut delivered) = (Vec::new(), Vec::new());
            for round in 0.. {
                assert!(round < 10_000, "no progress with seed {seed}");
                while let Some((offset, fragment)) = sender.take_fragment(&log) {
                    network.extend(std::iter::repeat_n(
                        (offset, fragment.to_vec()),
                        random.usize(..3),
                    ));
                }
                random.shuffle(&mut network);
                for (offset, fragment) in network.drain(network.len() / 4..) {
                    receiver.receive_fragment(offset, &fragment);
                }
                while let Some(record) = receiver.queue.peek_record() {
                    delivered.push(record.to_vec());
                    receiver.queue.discard_record();
                }
                sender.acknowledge_bytes(receiver.received_offset, &log);
                sender.rewind_stream(HostTime(round), Duration::ZERO);
                if !sender.has_unacknowledged_bytes() {
                    break;
                }
            }
            assert_eq!(delivered, records, "seed {seed}");
        }
    }

    #[test]
    fn ignores_an_acknowledgement_of_bytes_beyond_the_log() {
        let (mut sender, mut log) = (LogSender::new(0), RetainedLog::new(LogPosition::default()));
        log.push_record(b"record");
        assert!(!sender.acknowledge_bytes(log.get_end().offset + 1, &log));
        assert_eq!(sender.take_fragment(&log), None);
    }
}
