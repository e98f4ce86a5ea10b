//! Console output and recording bytes, which are held until their step commits.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::recording::{RECORDING_QUOTA_BYTES, encode_entry};

use super::environment::{ArtifactKind, Environment};

/// The length of the console text in a start error.
const CONSOLE_TAIL_BYTES: usize = 2_000;

/// The uncommitted end of one artifact. The bound on held output applies to it.
#[derive(Debug, Default, Serialize, Deserialize)]
struct HeldArtifact {
    committed_length: u64,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// The number of `bytes` that each step has added.
    parts: VecDeque<(Step, usize)>,
}

/// The uncommitted ends of all artifacts.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct HeldArtifacts([HeldArtifact; 2]);

impl HeldArtifacts {
    /// Holds the bytes that `write` appends to its buffer until `step` commits.
    pub fn hold_bytes(&mut self, kind: ArtifactKind, step: Step, write: impl FnOnce(&mut Vec<u8>)) {
        let artifact = &mut self.0[kind as usize];
        let previous_length = artifact.bytes.len();
        write(&mut artifact.bytes);
        let length = artifact.bytes.len() - previous_length;
        match artifact.parts.back_mut() {
            Some((last_step, last_length)) if *last_step == step => *last_length += length,
            _ => artifact.parts.push_back((step, length)),
        }
    }

    /// Holds the recording entry of `step`, unless the recording has reached its quota. The last entry
    /// is whole, so the recording still replays.
    pub fn hold_recording_entry(&mut self, step: Step, record: &[u8], digest: OutputDigest) {
        let recording = &self.0[ArtifactKind::Recording as usize];
        if recording.committed_length + (recording.bytes.len() as u64) < RECORDING_QUOTA_BYTES {
            self.hold_bytes(ArtifactKind::Recording, step, |buffer| {
                encode_entry(record, digest, buffer)
            });
        }
    }

    /// Returns whether the parts cover the bytes, and no committed length exceeds `max_length`.
    pub fn is_consistent(&self, max_length: u64) -> bool {
        self.0.iter().all(|artifact| {
            let mut lengths = artifact.parts.iter().map(|(_, length)| *length);
            lengths.try_fold(0, usize::checked_add) == Some(artifact.bytes.len())
                && artifact.committed_length <= max_length
        })
    }

    /// Writes the bytes of all steps up to `committed_step`.
    pub fn release_bytes(&mut self, committed_step: Step, environment: &mut impl Environment) {
        for (kind, artifact) in ArtifactKind::ALL.into_iter().zip(&mut self.0) {
            let mut byte_count = 0;
            while let Some((_, length)) =
                artifact.parts.pop_front_if(|(step, _)| *step <= committed_step)
            {
                byte_count += length;
            }
            if byte_count > 0 {
                environment.write_artifact(
                    kind,
                    artifact.committed_length,
                    &artifact.bytes[..byte_count],
                );
                artifact.committed_length += byte_count as u64;
                artifact.bytes = artifact.bytes.split_off(byte_count);
            }
        }
    }

    pub fn get_committed_lengths(&self) -> [u64; 2] {
        self.0.each_ref().map(|artifact| artifact.committed_length)
    }

    /// Returns the lengths that the artifacts have once all held bytes are released.
    pub fn get_executed_lengths(&self) -> [u64; 2] {
        self.0.each_ref().map(|artifact| artifact.committed_length + artifact.bytes.len() as u64)
    }

    pub fn get_held_byte_count(&self) -> usize {
        self.0.iter().map(|artifact| artifact.bytes.len()).sum()
    }

    pub fn get_console_tail(&self) -> String {
        let bytes = &self.0[ArtifactKind::Console as usize].bytes;
        String::from_utf8_lossy(&bytes[bytes.len().saturating_sub(CONSOLE_TAIL_BYTES)..])
            .into_owned()
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::codec::{decode_value, encode_value};
    use understudy_protocol::recording::{RecordingReader, encode_header, ends_at_quota};

    use super::*;

    #[test]
    fn a_recording_ends_with_the_whole_entry_that_reaches_the_quota() {
        const ENTRY_BYTES: u64 = 124;
        for (free_bytes, expected_count) in [(0, 0), (1, 1), (ENTRY_BYTES, 1), (ENTRY_BYTES + 1, 2)]
        {
            let mut artifacts = HeldArtifacts::default();
            artifacts.0[ArtifactKind::Recording as usize].committed_length =
                RECORDING_QUOTA_BYTES - free_bytes;
            for step in 1..=4 {
                artifacts.hold_recording_entry(
                    Step(step.into()),
                    &[step; 100],
                    OutputDigest::default(),
                );
                // A seeded member continues from the same state.
                artifacts = decode_value(&encode_value(&artifacts)).unwrap();
            }
            let recording = &artifacts.0[ArtifactKind::Recording as usize];
            assert!(ends_at_quota(recording.committed_length + recording.bytes.len() as u64));
            let mut file = Vec::new();
            encode_header(&mut file);
            file.extend(&recording.bytes);
            let mut reader = RecordingReader::new(&file[..]).unwrap();
            for step in 1..=expected_count {
                assert_eq!(reader.read_entry().unwrap().unwrap().record, [step; 100]);
            }
            assert_eq!(reader.read_entry().unwrap(), None);
        }
    }
}
