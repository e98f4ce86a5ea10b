//! The file format of a recording: the log of a match from step 1, with its running output digests.
//!
//! A recording is a magic number and a version, followed by one entry per step. An entry is the
//! length of the record, a checksum, the digest after the step, and the record. Integers are
//! 32-bit little-endian. If the runtime aborted the program, a marker replaces half of the last digest.
//! Another marker does so in a step that preempted a thread.

use std::io::{self, Read};

use twox_hash::XxHash3_64;

use crate::ids::OutputDigest;
use crate::log::MAX_RECORD_BYTES;
use crate::output::StepStatus;
use crate::program::ExitStatus;

const ABORT_MARKER: &[u8; 8] = b"ABORTED\0";
const PREEMPTION_MARKER: &[u8; 8] = b"PREEMPT\0";
const MAGIC: &[u8; 8] = b"UNDRSTDY";
/// The format version that this release writes and reads.
pub const RECORDING_FORMAT_VERSION: u32 = 1;
const DIGEST_BYTES: usize = size_of::<OutputDigest>();
const MAX_ENTRY_BYTES: usize = 8 + DIGEST_BYTES + MAX_RECORD_BYTES;

/// The argument of a runtime process that replays a recording.
pub const REPLAY_ARGUMENT: &str = "--replay";

/// The argument of a runtime process for tests, which translates every thread and flushes its code cache at random.
pub const STRESS_ARGUMENT: &str = "--stress-translator";

/// A match appends no entry to a recording of this length. It is a constant, so that every member
/// ends the recording at the same step.
pub const RECORDING_QUOTA_BYTES: u64 = 512 << 20;

/// Returns whether a recording of `length` bytes ends because of the quota. Earlier releases had no
/// quota, so one of their recordings can be longer.
pub fn ends_at_quota(length: u64) -> bool {
    (RECORDING_QUOTA_BYTES..RECORDING_QUOTA_BYTES + MAX_ENTRY_BYTES as u64).contains(&length)
}

/// The reason why a recording could not be read. Entries are numbered from 1, like steps.
#[derive(Debug, thiserror::Error)]
pub enum RecordingError {
    /// The file does not start with the magic number.
    #[error("the file is not an Understudy recording")]
    ForeignFile,
    /// Another release wrote the file.
    #[error(
        "the recording has format version {0}; this release reads version {RECORDING_FORMAT_VERSION}"
    )]
    UnsupportedVersion(u32),
    /// The file ends inside this entry.
    #[error("the recording is truncated in entry {0}")]
    Truncated(u64),
    /// The length or checksum of this entry is wrong.
    #[error("the recording is corrupt in entry {0}")]
    Corrupt(u64),
    /// The file could not be read.
    #[error("cannot read the recording: {0}")]
    Io(#[from] io::Error),
}

/// Appends the start of a recording to `buffer`.
pub fn encode_header(buffer: &mut Vec<u8>) {
    buffer.extend_from_slice(MAGIC);
    buffer.extend_from_slice(&RECORDING_FORMAT_VERSION.to_le_bytes());
}

/// Returns what a recording holds for the running `digest` after a step with `status`. An abort or a
/// preemption is marked, since a CPU timer may have caused it, at a point that is not in the log.
pub fn compute_recorded_digest(mut digest: OutputDigest, status: &StepStatus) -> OutputDigest {
    if matches!(status.exit_status, Some(ExitStatus::Aborted(_))) {
        digest.0[..ABORT_MARKER.len()].copy_from_slice(ABORT_MARKER);
    } else if status.was_preempted {
        digest.0[..PREEMPTION_MARKER.len()].copy_from_slice(PREEMPTION_MARKER);
    }
    digest
}

/// Returns whether the runtime aborted the program in the step with `recorded_digest`.
pub fn has_abort_marker(recorded_digest: OutputDigest) -> bool {
    recorded_digest.0.starts_with(ABORT_MARKER)
}

/// Returns whether the runtime preempted a thread in the step with `recorded_digest`.
pub fn has_preemption_marker(recorded_digest: OutputDigest) -> bool {
    recorded_digest.0.starts_with(PREEMPTION_MARKER)
}

/// Returns whether `digest` equals the part of `recorded_digest` that no marker has replaced.
pub fn matches_recorded_digest(digest: OutputDigest, recorded_digest: OutputDigest) -> bool {
    digest == recorded_digest
        || has_preemption_marker(recorded_digest)
            && digest.0.ends_with(&recorded_digest.0[PREEMPTION_MARKER.len()..])
}

/// Appends the encoded `record`, and the running `digest` after its step, to `buffer`.
pub fn encode_entry(record: &[u8], digest: OutputDigest, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&(record.len() as u32).to_le_bytes());
    buffer.extend_from_slice(&[0; 4]);
    buffer.extend_from_slice(&digest.0);
    buffer.extend_from_slice(record);
    let checksum = compute_checksum(&buffer[start + 8..]);
    buffer[start + 4..start + 8].copy_from_slice(&checksum.to_le_bytes());
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    XxHash3_64::oneshot(bytes) as u32
}

/// One step of a recording.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RecordingEntry<'a> {
    /// The encoded record.
    pub record: &'a [u8],
    /// The running digest after the step.
    pub digest: OutputDigest,
}

/// Reads the entries of a recording in order.
#[derive(Debug)]
pub struct RecordingReader<R> {
    source: R,
    buffer: Vec<u8>,
    entry_count: u64,
}

impl<R: Read> RecordingReader<R> {
    /// Reads and checks the header.
    pub fn new(source: R) -> Result<Self, RecordingError> {
        let mut reader = Self { source, buffer: Vec::new(), entry_count: 0 };
        let header = reader.read_bytes(MAGIC.len() + 4)?;
        let version = header.strip_prefix(MAGIC).and_then(|version| version.try_into().ok());
        match version.map(u32::from_le_bytes) {
            None => Err(RecordingError::ForeignFile),
            Some(RECORDING_FORMAT_VERSION) => Ok(reader),
            Some(version) => Err(RecordingError::UnsupportedVersion(version)),
        }
    }

    /// Returns the next entry, or `None` at the end of the recording.
    pub fn read_entry(&mut self) -> Result<Option<RecordingEntry<'_>>, RecordingError> {
        self.entry_count += 1;
        let number = self.entry_count;
        let (length, checksum) = match self.read_bytes(8)?.as_chunks() {
            ([], []) => return Ok(None),
            (&[length, checksum], _) => (u32::from_le_bytes(length), u32::from_le_bytes(checksum)),
            _ => return Err(RecordingError::Truncated(number)),
        };
        if length as usize > MAX_RECORD_BYTES {
            return Err(RecordingError::Corrupt(number));
        }
        let body = self.read_bytes(DIGEST_BYTES + length as usize)?;
        match body.split_first_chunk() {
            Some((digest, record)) if record.len() == length as usize => {
                if compute_checksum(body) != checksum {
                    return Err(RecordingError::Corrupt(number));
                }
                Ok(Some(RecordingEntry { record, digest: OutputDigest(*digest) }))
            }
            _ => Err(RecordingError::Truncated(number)),
        }
    }

    /// Returns the next `length` bytes, or fewer at the end of the source.
    fn read_bytes(&mut self, length: usize) -> io::Result<&[u8]> {
        self.buffer.clear();
        self.source.by_ref().take(length as u64).read_to_end(&mut self.buffer)?;
        Ok(&self.buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Entries = Vec<(Vec<u8>, OutputDigest)>;

    fn generate_recording(random: &mut fastrand::Rng) -> (Entries, Vec<u8>) {
        let mut bytes = Vec::new();
        encode_header(&mut bytes);
        let mut entries = Entries::new();
        for _ in 0..random.usize(1..8) {
            let mut record = vec![0; random.usize(..100)];
            random.fill(&mut record);
            let digest = OutputDigest(random.u128(..).to_le_bytes());
            encode_entry(&record, digest, &mut bytes);
            entries.push((record, digest));
        }
        (entries, bytes)
    }

    fn read_entries(bytes: &[u8]) -> Result<Entries, RecordingError> {
        let mut reader = RecordingReader::new(bytes)?;
        let mut entries = Entries::new();
        while let Some(entry) = reader.read_entry()? {
            entries.push((entry.record.to_vec(), entry.digest));
        }
        Ok(entries)
    }

    #[test]
    fn rejects_every_changed_byte() {
        for seed in 0..5_000 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (entries, mut bytes) = generate_recording(&mut random);
            assert_eq!(read_entries(&bytes).unwrap(), entries, "seed {seed}");
            let index = random.usize(..bytes.len());
            bytes[index] ^= random.u8(1..);
            assert!(read_entries(&bytes).is_err(), "seed {seed}");
        }
    }

    #[test]
    fn reports_truncation_inside_an_entry() {
        let (entries, bytes) = generate_recording(&mut fastrand::Rng::with_seed(1));
        let mut complete_count = 0;
        for length in 12..bytes.len() {
            match read_entries(&bytes[..length]) {
                Ok(prefix) => {
                    assert_eq!(prefix, entries[..complete_count]);
                    complete_count += 1;
                }
                Err(RecordingError::Truncated(number)) => assert_eq!(number, complete_count as u64),
                Err(error) => panic!("length {length}: {error}"),
            }
        }
        assert_eq!(complete_count, entries.len());
    }

    #[test]
    fn rejects_foreign_files_and_other_versions() {
        assert!(matches!(read_entries(b""), Err(RecordingError::ForeignFile)));
        assert!(matches!(read_entries(b"#!/bin/sh\nexit 0\n"), Err(RecordingError::ForeignFile)));
        let result = read_entries(b"UNDRSTDY\x02\0\0\0");
        assert!(matches!(result, Err(RecordingError::UnsupportedVersion(2))));
    }
}
