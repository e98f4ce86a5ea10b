//! The bound on the console output of a match. It depends only on the output, so every member keeps
//! the same bytes at the same offsets.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Step;

/// The first bytes of the output, which are stored as they are produced.
const HEAD_BYTES: u64 = 64 << 20;

/// The last bytes of a longer output, which are stored when the program ends.
const TAIL_BYTES: usize = 64 << 10;

/// Selects the console output that is stored.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ConsoleQuota {
    produced_byte_count: u64,
    /// The latest output after the head. The oldest bytes are dropped beyond `TAIL_BYTES`.
    tail: VecDeque<u8>,
    /// Each uncommitted step with output, and `produced_byte_count` before it.
    step_offsets: VecDeque<(Step, u64)>,
}

impl ConsoleQuota {
    /// Notes that the next bytes belong to `step`, and forgets the steps up to `committed_step`.
    pub fn start_step(&mut self, step: Step, committed_step: Step) {
        while self.step_offsets.pop_front_if(|(step, _)| *step <= committed_step).is_some() {}
        if self.step_offsets.back().is_none_or(|(last_step, _)| *last_step != step) {
            self.step_offsets.push_back((step, self.produced_byte_count));
        }
    }

    /// Appends the part of `bytes` that is within the quota to `buffer`, and a marker at the quota.
    pub fn admit_bytes(&mut self, bytes: &[u8], buffer: &mut Vec<u8>) {
        let free_bytes = HEAD_BYTES.saturating_sub(self.produced_byte_count) as usize;
        self.produced_byte_count = self.produced_byte_count.saturating_add(bytes.len() as u64);
        let (head, excess) = bytes.split_at(bytes.len().min(free_bytes));
        buffer.extend_from_slice(head);
        if self.tail.is_empty() && !excess.is_empty() {
            let marker = format!(
                "\n[understudy: the output has reached its quota of {HEAD_BYTES} bytes; \
                 its last {TAIL_BYTES} bytes follow when the program ends]\n"
            );
            buffer.extend_from_slice(marker.as_bytes());
        }
        let excess = &excess[excess.len().saturating_sub(TAIL_BYTES)..];
        self.tail.drain(..(self.tail.len() + excess.len()).saturating_sub(TAIL_BYTES));
        self.tail.extend(excess);
    }

    /// Appends the number of omitted bytes and the tail to `buffer`, if the output up to `last_step`
    /// has exceeded the quota. The output of later steps shortens the tail.
    pub fn write_tail(&self, last_step: Step, buffer: &mut Vec<u8>) {
        let later_step = self.step_offsets.iter().find(|(step, _)| *step > last_step);
        let byte_count = later_step.map_or(self.produced_byte_count, |(_, offset)| *offset);
        if byte_count > HEAD_BYTES {
            let later_byte_count = self.produced_byte_count.saturating_sub(byte_count);
            let length = self.tail.len().saturating_sub(later_byte_count as usize);
            let omitted_byte_count = byte_count.saturating_sub(HEAD_BYTES + length as u64);
            buffer.extend(format!("[understudy: {omitted_byte_count} bytes omitted]\n").bytes());
            buffer.extend(self.tail.range(..length));
        }
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::codec::{decode_value, encode_value};

    use super::*;

    #[test]
    fn stores_the_head_and_the_tail_however_the_output_is_split_and_seeded() {
        let (mut random, head_bytes) = (fastrand::Rng::with_seed(1), HEAD_BYTES as usize);
        let mut output = vec![0; head_bytes + 5 * TAIL_BYTES];
        random.fill(&mut output);
        for excess_bytes in [0, 1, TAIL_BYTES, 5 * TAIL_BYTES] {
            let output = &output[..head_bytes + excess_bytes];
            let (mut quota, mut stored, mut remainder) = (ConsoleQuota::default(), vec![], output);
            while !remainder.is_empty() {
                let length = random.usize(..2 * TAIL_BYTES).min(remainder.len());
                quota.admit_bytes(remainder.split_off(..length).unwrap(), &mut stored);
                quota = decode_value(&encode_value(&quota)).unwrap();
            }
            quota.write_tail(Step(0), &mut stored);

            let tail = &output[output.len() - excess_bytes.min(TAIL_BYTES)..];
            assert!(stored.starts_with(&output[..head_bytes]) && stored.ends_with(tail));
            let markers = str::from_utf8(&stored[head_bytes..stored.len() - tail.len()]).unwrap();
            if excess_bytes == 0 {
                assert_eq!(markers, "");
            } else {
                assert_eq!(markers.matches("has reached its quota").count(), 1);
                let expected = format!(": {} bytes omitted]\n", excess_bytes - tail.len());
                assert!(markers.ends_with(&expected), "{markers}");
            }
        }
    }

    #[test]
    fn the_tail_of_an_earlier_step_has_no_later_output() {
        let mut quota = ConsoleQuota::default();
        let outputs = [&vec![0; HEAD_BYTES as usize][..], b"second", b"third"];
        for (step, bytes) in (1..).zip(outputs) {
            quota.start_step(Step(step), Step(0));
            quota.admit_bytes(bytes, &mut Vec::new());
        }
        let marker = "[understudy: 0 bytes omitted]\n";
        let expected = [String::new(), format!("{marker}second"), format!("{marker}secondthird")];
        for (step, expected_tail) in (1..).zip(expected) {
            let mut tail = Vec::new();
            quota.write_tail(Step(step), &mut tail);
            assert_eq!(tail, expected_tail.as_bytes());
        }
    }
}
