//! The latest records of the log, indexed by step. Offsets and digests are the same on every replica
//! that has the same records, so a follower can change its leader.

use std::collections::VecDeque;
use std::ops::Range;

use understudy_protocol::ids::Step;
use understudy_protocol::peer::LogPosition;
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::queue::trim_queue;

use crate::byte_queue::ByteQueue;
use crate::digest::extend_log_digest;

/// Every record that the process has been given since the start position. `Replica::trim_log` bounds it.
#[derive(Debug)]
pub(super) struct RetainedLog {
    bytes: ByteQueue,
    /// The start position, and then the end of each record. It is never empty.
    positions: VecDeque<LogPosition>,
}

impl RetainedLog {
    pub fn new(start: LogPosition) -> Self {
        Self { bytes: ByteQueue::default(), positions: VecDeque::from([start]) }
    }

    pub fn get_start(&self) -> LogPosition {
        self.positions[0]
    }

    pub fn get_end(&self) -> LogPosition {
        self.positions[self.positions.len() - 1]
    }

    pub fn find_position(&self, step: Step) -> Option<LogPosition> {
        self.positions.get(step.0.checked_sub(self.get_start().step.0)? as usize).copied()
    }

    /// Returns whether the records up to `position` are a prefix of this log, and all later ones are retained.
    pub fn can_continue_from(&self, position: LogPosition) -> bool {
        self.find_position(position.step) == Some(position)
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.get_bytes().len()
    }

    /// Returns the bytes at the stream `offsets`, if they are retained.
    pub fn get_bytes(&self, offsets: Range<u64>) -> Option<&[u8]> {
        let start = offsets.start.checked_sub(self.get_start().offset)? as usize;
        self.bytes.get_bytes().get(start..start + (offsets.end - offsets.start) as usize)
    }

    pub fn push_record(&mut self, record: &[u8]) {
        let previous = self.get_end();
        self.bytes.push_record(record);
        self.positions.push_back(LogPosition {
            step: previous.step.get_next(),
            offset: self.get_start().offset + self.get_byte_count() as u64,
            digest: extend_log_digest(previous.digest, record),
        });
    }

    /// Forgets the oldest record, if there is one.
    pub fn discard_record(&mut self) {
        if self.positions.len() > 1 {
            self.bytes
                .discard_bytes((self.positions[1].offset - self.positions[0].offset) as usize);
            self.positions.pop_front();
        }
    }

    /// Starts to load the end of the log.
    pub fn prefetch_tail(&self) {
        self.bytes.prefetch_tail();
        self.positions.back().inspect(|position| prefetch_value(*position));
    }

    pub fn trim_capacity(&mut self) {
        self.bytes.trim_capacity();
        trim_queue(&mut self.positions);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_log(records: &[&[u8]]) -> RetainedLog {
        let mut log = RetainedLog::new(LogPosition::default());
        records.iter().for_each(|record| log.push_record(record));
        log
    }

    #[test]
    fn continues_only_from_a_retained_prefix() {
        let mut log = create_log(&[b"one", b"two", b"six"]);
        let prefix = create_log(&[b"one"]).get_end();
        assert!(log.can_continue_from(prefix));
        // Each fork has the step and the offset of a position in `log`.
        for fork in [[b"one".as_slice(), b"ten"], [b"ten", b"two"]] {
            assert!(!log.can_continue_from(create_log(&fork).get_end()));
        }
        assert!(!log.can_continue_from(create_log(&[b"one", b"two", b"six", b"ten"]).get_end()));
        log.discard_record();
        assert!(log.can_continue_from(prefix));
        assert_eq!(log.get_bytes(prefix.offset + 4..prefix.offset + 7), Some(b"two".as_slice()));
        log.discard_record();
        assert!(!log.can_continue_from(prefix));
        assert_eq!(log.get_bytes(prefix.offset..prefix.offset + 1), None);
    }
}
