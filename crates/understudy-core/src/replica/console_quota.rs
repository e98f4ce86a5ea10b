//! The bound on the console output of a match. It depends only on the output, so every member keeps
//! the same bytes at the same offsets.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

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
}

impl ConsoleQuota {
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

    /// Appends the number of omitted bytes and the tail to `buffer`, if the quota was exceeded.
    pub fn flush_tail(&mut self, buffer: &mut Vec<u8>) {
        if !self.tail.is_empty() {
            let stored_byte_count = HEAD_BYTES + self.tail.len() as u64;
            let omitted_byte_count = self.produced_byte_count.saturating_sub(stored_byte_count);
            buffer.extend(format!("[understudy: {omitted_byte_count} bytes omitted]\n").bytes());
            buffer.extend(std::mem::take(&mut self.tail));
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
            quota.flush_tail(&mut stored);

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
}
