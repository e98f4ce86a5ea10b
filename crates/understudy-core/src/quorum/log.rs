//! The retained entries of the log, as a byte stream with an index.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use understudy_protocol::codec::decode_value;
use understudy_protocol::ids::{Epoch, Step};
use understudy_protocol::log::MAX_RECORD_BYTES;
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::queue::trim_queue;
use understudy_protocol::replication::{
    DigestEntry, Entry, EntryPosition, Fragment, MAX_FRAGMENT_BYTES,
};

use crate::byte_queue::{ByteQueue, LENGTH_BYTES};

/// The bound on the retained bytes of a follower, which drops further fragments. It exceeds what a
/// primary retains for followers, holds unreleased, and appends in one record.
const MAX_LOG_BYTES: usize = 8 * MAX_RECORD_BYTES;

/// The stream holds bytes that are not an entry, or an epoch that is out of order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the log has a malformed entry at offset {0}")]
pub struct MalformedEntry(pub u64);

/// The state of the log at the end of an entry.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Boundary {
    pub position: EntryPosition,
    /// The step of the last record up to here.
    pub step: Step,
}

/// A digest entry and its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct LoggedDigest {
    pub position: EntryPosition,
    pub entry: DigestEntry,
}

#[derive(Debug)]
pub(super) struct Log {
    /// The entries after the first boundary, and possibly the first bytes of one more.
    bytes: ByteQueue,
    /// The start, and then the end of each entry. No field of a boundary decreases.
    boundaries: VecDeque<Boundary>,
    /// The start of each received record whose file the local host is not known to have, in order.
    missing_files: VecDeque<Boundary>,
}

impl Log {
    pub fn new(start: Boundary) -> Self {
        let (boundaries, missing_files) = (VecDeque::from([start]), VecDeque::new());
        Self { bytes: ByteQueue::default(), boundaries, missing_files }
    }

    pub fn get_start(&self) -> Boundary {
        self.boundaries[0]
    }

    /// Returns the end of the last whole entry.
    pub fn get_end(&self) -> Boundary {
        self.boundaries[self.boundaries.len() - 1]
    }

    /// Returns the start of the first record that lacks its file. No later entry counts as stored.
    pub fn find_missing_file(&self) -> Option<Boundary> {
        self.missing_files.front().copied()
    }

    /// Returns the end of the last entry that counts as stored.
    pub fn get_stored_end(&self) -> Boundary {
        self.find_missing_file().unwrap_or(self.get_end())
    }

    /// Notes that the local host has the files of all records up to `step`.
    pub fn record_files(&mut self, step: Step) {
        while self.missing_files.pop_front_if(|start| start.step < step).is_some() {}
    }

    /// Returns the end of the received bytes.
    pub fn get_received_offset(&self) -> u64 {
        self.get_start().position.offset + self.bytes.get_bytes().len() as u64
    }

    /// Returns the retained bytes between two offsets.
    pub fn get_bytes(&self, start_offset: u64, end_offset: u64) -> &[u8] {
        let first_offset = self.get_start().position.offset;
        &self.bytes.get_bytes()
            [(start_offset - first_offset) as usize..(end_offset - first_offset) as usize]
    }

    /// Returns the first fragment of the retained bytes between two offsets.
    pub fn get_fragment(&self, offset: u64, end_offset: u64) -> Fragment<'_> {
        let end_offset = end_offset.clamp(offset, offset + MAX_FRAGMENT_BYTES as u64);
        Fragment { offset, bytes: self.get_bytes(offset, end_offset) }
    }

    /// Appends an entry of the local primary, and returns its end.
    pub fn append_entry(&mut self, entry: &Entry<'_>) -> Boundary {
        debug_assert_eq!(self.get_received_offset(), self.get_end().position.offset);
        self.bytes.push_value(entry);
        let boundary = compute_boundary(self.get_end(), entry, self.get_received_offset());
        self.boundaries.push_back(
            boundary
                .expect("a start entry raises the epoch, and a digest entry follows its record"),
        );
        self.get_end()
    }

    /// Appends the part of `fragment` that continues the stream. The caller has established that this
    /// log is a prefix of that of the sender, which has no entry after `max_epoch`.
    pub fn receive_fragment(
        &mut self,
        fragment: Fragment<'_>,
        max_epoch: Epoch,
    ) -> Result<(), MalformedEntry> {
        let known_count = self.get_received_offset().checked_sub(fragment.offset);
        match known_count.and_then(|count| fragment.bytes.get(count as usize..)) {
            Some(bytes) if self.bytes.get_bytes().len() < MAX_LOG_BYTES => {
                self.bytes.push_bytes(bytes)
            }
            _ => return Ok(()),
        }
        loop {
            let end = self.get_end();
            let remainder = self.get_bytes(end.position.offset, self.get_received_offset());
            let Some((length, remainder)) = remainder.split_first_chunk() else { return Ok(()) };
            let length = u32::from_le_bytes(*length) as usize;
            let Some(encoded) = remainder.get(..length) else { return Ok(()) };
            let offset = end.position.offset + (LENGTH_BYTES + length) as u64;
            let entry = decode_value(encoded).ok();
            let has_file = matches!(entry, Some(Entry::FileRecord(_)));
            match entry.and_then(|entry| compute_boundary(end, &entry, offset)) {
                Some(boundary) if boundary.position.epoch <= max_epoch => {
                    self.missing_files.extend(has_file.then_some(end));
                    self.boundaries.push_back(boundary)
                }
                _ => {
                    self.truncate_after(end.position.offset);
                    return Err(MalformedEntry(end.position.offset));
                }
            }
        }
    }

    /// Returns the number of boundaries up to `offset`. Most searches concern the last few entries.
    fn count_boundaries(&self, offset: u64) -> usize {
        self.count_matching(|boundary| boundary.position.offset <= offset)
    }

    fn count_matching(&self, is_in_prefix: impl Fn(&Boundary) -> bool) -> usize {
        match self.boundaries.iter().rev().take(4).position(&is_in_prefix) {
            Some(distance) => self.boundaries.len() - distance,
            None => self.boundaries.partition_point(is_in_prefix),
        }
    }

    /// Returns the last retained boundary whose epoch and offset do not exceed those of `position`.
    /// If `position` is at or after the common prefix of two logs, so is the result.
    pub fn find_floor(&self, position: EntryPosition) -> Option<EntryPosition> {
        let count = self.count_matching(|boundary| {
            boundary.position.epoch <= position.epoch && boundary.position.offset <= position.offset
        });
        Some(self.boundaries[count.checked_sub(1)?].position)
    }

    /// Returns the last retained boundary up to `offset`, or else the start.
    pub fn find_boundary(&self, offset: u64) -> Boundary {
        self.boundaries[self.count_boundaries(offset).saturating_sub(1)]
    }

    /// Returns the last retained boundary before the record after `step`, or else the start.
    pub fn find_step_end(&self, step: Step) -> Boundary {
        self.boundaries[self.count_matching(|boundary| boundary.step <= step).saturating_sub(1)]
    }

    fn get_entry(&self, index: usize) -> (Boundary, Entry<'_>) {
        let (start, end) = (self.boundaries[index - 1], self.boundaries[index]);
        let bytes =
            self.get_bytes(start.position.offset + LENGTH_BYTES as u64, end.position.offset);
        (end, decode_value(bytes).expect("each indexed entry has been decoded before"))
    }

    /// Returns the retained entries that end after `offset`, with their ends.
    pub fn iterate_entries(&self, offset: u64) -> impl Iterator<Item = (Boundary, Entry<'_>)> {
        (self.count_boundaries(offset).max(1)..self.boundaries.len()).map(|it| self.get_entry(it))
    }

    /// Returns the record of `step`, if it is retained.
    pub fn find_record(&self, step: Step) -> Option<&[u8]> {
        let index = self.count_matching(|boundary| boundary.step < step);
        match (1..self.boundaries.len()).contains(&index).then(|| self.get_entry(index))? {
            (_, Entry::Record(record) | Entry::FileRecord(record)) => Some(record),
            _ => unreachable!("only a record advances the step"),
        }
    }

    /// Returns the digest entry that ends at `offset`, if it is retained.
    pub fn find_digest(&self, offset: u64) -> Option<LoggedDigest> {
        match self.iterate_entries(offset.checked_sub(1)?).next()? {
            (Boundary { position, .. }, Entry::Digest(entry)) if position.offset == offset => {
                Some(LoggedDigest { position, entry })
            }
            _ => None,
        }
    }

    /// Returns the last retained digest entry that is not retracted and satisfies `predicate`.
    pub fn find_last_digest(
        &self,
        predicate: impl Fn(&LoggedDigest) -> bool,
    ) -> Option<LoggedDigest> {
        let mut count = self.boundaries.len();
        while count > 1 {
            count -= 1;
            match self.get_entry(count) {
                (
                    _,
                    Entry::Retraction { offset }
                    | Entry::Start { retraction_offset: Some(offset), .. },
                ) => count = count.min(self.count_boundaries(offset)),
                (Boundary { position, .. }, Entry::Digest(entry)) => {
                    let digest = LoggedDigest { position, entry };
                    if predicate(&digest) {
                        return Some(digest);
                    }
                }
                _ => {}
            }
        }
        None
    }

    /// Drops all bytes after the last boundary up to `offset`.
    pub fn truncate_after(&mut self, offset: u64) {
        self.boundaries.truncate(self.count_boundaries(offset).max(1));
        let byte_count = self.get_end().position.offset - self.get_start().position.offset;
        self.bytes.truncate_bytes(byte_count as usize);
        let last_step = self.get_end().step;
        self.missing_files.retain(|start| start.step < last_step);
    }

    /// Forgets the entries that end at `offset` or earlier.
    pub fn discard_up_to(&mut self, offset: u64) {
        let offset = offset.min(self.get_stored_end().position.offset);
        let start_offset = self.get_start().position.offset;
        while self.boundaries.get(1).is_some_and(|boundary| boundary.position.offset <= offset) {
            self.boundaries.pop_front();
        }
        self.bytes.discard_bytes((self.get_start().position.offset - start_offset) as usize);
    }

    pub fn prefetch_tail(&self) {
        self.bytes.prefetch_tail();
        let boundaries = self.boundaries.iter().rev().step_by(2).take(2);
        boundaries.chain(self.boundaries.front()).for_each(prefetch_value);
    }

    pub fn trim_capacity(&mut self) {
        self.bytes.trim_capacity();
        trim_queue(&mut self.boundaries);
    }
}

/// Returns the end of `entry`, which follows `previous` and ends at `offset`.
fn compute_boundary(previous: Boundary, entry: &Entry<'_>, offset: u64) -> Option<Boundary> {
    let Boundary { position: EntryPosition { epoch, .. }, step } = previous;
    let (epoch, step) = match *entry {
        Entry::Record(_) | Entry::FileRecord(_) => (epoch, step.get_next()),
        Entry::Start { epoch: next_epoch, .. } if next_epoch <= epoch => return None,
        Entry::Start { epoch: next_epoch, .. } => (next_epoch, step),
        Entry::Digest(digest) if digest.step > step => return None,
        Entry::Digest(_) | Entry::Retraction { .. } => (epoch, step),
    };
    Some(Boundary { position: EntryPosition { epoch, offset }, step })
}

#[cfg(test)]
mod tests {

    use super::*;

    fn get_all_bytes(log: &Log) -> &[u8] {
        log.get_bytes(0, log.get_received_offset())
    }

    /// Returns the logs of the primaries of successive epochs. Each continues a prefix of an earlier one.
    fn generate_logs(random: &mut fastrand::Rng) -> Vec<Log> {
        let mut logs = vec![Log::new(Boundary::default())];
        for epoch in 1..8 {
            let (source, mut log) =
                (&logs[random.usize(..logs.len())], Log::new(Boundary::default()));
            log.receive_fragment(
                Fragment { offset: 0, bytes: get_all_bytes(source) },
                Epoch(epoch),
            )
            .unwrap();
            log.truncate_after(random.u64(..=log.get_received_offset()));
            log.append_entry(&Entry::Start { epoch: Epoch(epoch), retraction_offset: None });
            for _ in 0..random.usize(..6) {
                log.append_entry(&Entry::Record(&[epoch as u8; 3][..random.usize(..3)]));
            }
            logs.push(log);
        }
        logs
    }

    #[test]
    fn alternating_floors_find_the_longest_common_prefix() {
        for seed in 0..200 {
            let logs = generate_logs(&mut fastrand::Rng::with_seed(seed));
            for (first, second) in
                logs.iter().flat_map(|it| logs.iter().map(move |other| (it, other)))
            {
                let mut position = first.get_end().position;
                loop {
                    let base = second.find_floor(position).unwrap();
                    position = first.find_floor(base).unwrap();
                    if position == base {
                        break;
                    }
                }
                let pairs = first.iterate_entries(0).zip(second.iterate_entries(0));
                let common = pairs.take_while(|(left, right)| left == right).last();
                assert_eq!(position, common.map(|(it, _)| it.0).unwrap_or_default().position);
            }
        }
    }

    #[test]
    fn finds_records_by_step_after_a_discard() {
        let mut log = Log::new(Boundary::default());
        let ends = [
            Entry::Start { epoch: Epoch(1), retraction_offset: None },
            Entry::Record(b"a"),
            Entry::Start { epoch: Epoch(2), retraction_offset: None },
            Entry::Record(b"b"),
        ]
        .map(|entry| log.append_entry(&entry));
        assert_eq!(log.find_step_end(Step(1)), ends[2]);
        log.discard_up_to(ends[1].position.offset + 1);
        assert_eq!([1, 2, 3].map(|it| log.find_record(Step(it))), [None, Some(&b"b"[..]), None]);
        assert_eq!(log.find_floor(ends[0].position), None);
    }

    #[test]
    fn a_received_record_counts_as_stored_only_with_its_file() {
        let mut source = Log::new(Boundary::default());
        let ends = [
            Entry::Start { epoch: Epoch(1), retraction_offset: None },
            Entry::FileRecord(b"a"),
            Entry::Record(b"b"),
            Entry::FileRecord(b"c"),
        ]
        .map(|entry| source.append_entry(&entry));
        let mut log = Log::new(Boundary::default());
        log.receive_fragment(Fragment { offset: 0, bytes: get_all_bytes(&source) }, Epoch(1))
            .unwrap();
        assert_eq!((source.get_stored_end(), log.get_stored_end()), (ends[3], ends[0]));
        log.record_files(Step(1));
        assert_eq!(log.get_stored_end(), ends[2]);
        log.truncate_after(ends[1].position.offset);
        assert_eq!(log.find_missing_file(), None);
    }

    #[test]
    fn rejects_malformed_entries_and_keeps_the_earlier_ones() {
        let mut source = Log::new(Boundary::default());
        let end = source.append_entry(&Entry::Start { epoch: Epoch(1), retraction_offset: None });
        for suffix in [&[1, 0, 0, 0, 9][..], get_all_bytes(&source)] {
            let (mut log, bytes) =
                (Log::new(Boundary::default()), [get_all_bytes(&source), suffix].concat());
            let result = log.receive_fragment(Fragment { offset: 0, bytes: &bytes }, Epoch(1));
            assert_eq!(result, Err(MalformedEntry(end.position.offset)));
            assert_eq!((log.get_end(), log.get_received_offset()), (end, end.position.offset));
        }
    }
}
