//! The file formats of a recording.
//!
//! Version 1 is the recording as JSON. Version 2, for a compacted recording, is gzip around the same
//! JSON, with the finite stalls moved into arrays of small integers.

use std::io::{BufWriter, Read, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};
use understudy_protocol::time::WallTime;

use super::Recording;
use crate::history::timeline::Stall;

const PLAIN_VERSION: u32 = 1;
const COMPACT_VERSION: u32 = 2;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// The start of a packed stall is rounded down to this unit.
const START_UNIT_NANOSECONDS: u64 = 1_000_000;
/// Its length is rounded up to this unit, so that rounding hides no violation.
const LENGTH_UNIT_NANOSECONDS: u64 = 100_000;

/// The time since the start of the preceding stall, or since 1970, and the length.
type PackedStall = (u64, u64);

#[derive(Serialize, Deserialize)]
struct RecordingFile<T> {
    version: u32,
    recording: T,
    /// The finite stalls of each match.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    packed_stalls: Vec<Vec<PackedStall>>,
}

/// Removes the finite stalls from `stalls`, and returns them in packed form.
fn pack_stalls(stalls: &mut Vec<Stall>) -> Vec<PackedStall> {
    stalls.sort_by_key(|stall| stall.started_at);
    let mut packed_stalls = Vec::new();
    let mut previous_start = 0;
    stalls.retain(|stall| {
        let Some(ended_at) = stall.ended_at else { return true };
        let start = stall.started_at.0 / START_UNIT_NANOSECONDS;
        let length = (ended_at - stall.started_at).as_nanos() as u64;
        packed_stalls.push((start - previous_start, length.div_ceil(LENGTH_UNIT_NANOSECONDS)));
        previous_start = start;
        false
    });
    packed_stalls
}

fn unpack_stalls(packed_stalls: Vec<PackedStall>) -> impl Iterator<Item = Stall> {
    let convert_units = |count: u64, unit| Duration::from_nanos(count.saturating_mul(unit));
    packed_stalls.into_iter().scan(WallTime(0), move |started_at, (delay, length)| {
        *started_at = *started_at + convert_units(delay, START_UNIT_NANOSECONDS);
        let ended_at = *started_at + convert_units(length, LENGTH_UNIT_NANOSECONDS);
        Some(Stall { started_at: *started_at, ended_at: Some(ended_at) })
    })
}

impl Recording {
    /// Returns the name that suits the format of this recording.
    pub fn get_file_name(&self) -> &'static str {
        if self.gap_bucket.is_some() { "recording.json.gz" } else { "recording.json" }
    }

    /// Writes the recording to `path`. An earlier file stays intact until the new one is complete.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let write_bytes = || {
            let bytes = self.encode_bytes()?;
            // A device or a symbolic link must not be replaced.
            if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
                return Ok(std::fs::write(path, bytes)?);
            }
            let temporary_path = path.with_added_extension("partial");
            std::fs::write(&temporary_path, bytes)?;
            anyhow::Ok(std::fs::rename(temporary_path, path)?)
        };
        write_bytes().with_context(|| format!("write {}", path.display()))
    }

    fn encode_bytes(&self) -> Result<Vec<u8>> {
        if self.gap_bucket.is_none() {
            let file = RecordingFile {
                version: PLAIN_VERSION,
                recording: self,
                packed_stalls: Vec::new(),
            };
            return Ok(serde_json::to_vec(&file)?);
        }
        let mut recording = self.clone();
        let matches = recording.matches.iter_mut();
        let packed_stalls = matches.map(|it| pack_stalls(&mut it.timeline.stalls)).collect();
        let file = RecordingFile { version: COMPACT_VERSION, recording, packed_stalls };
        let mut writer = BufWriter::new(GzEncoder::new(Vec::new(), Compression::default()));
        serde_json::to_writer(&mut writer, &file)?;
        writer.flush()?;
        Ok(writer.into_parts().0.finish()?)
    }

    /// Reads a file that [`Recording::write_file`] wrote.
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_file = || {
            let mut bytes = std::fs::read(path)?;
            if bytes.starts_with(&GZIP_MAGIC) {
                GzDecoder::new(std::mem::take(&mut bytes).as_slice()).read_to_end(&mut bytes)?;
            }
            let file: RecordingFile<&serde_json::value::RawValue> = serde_json::from_slice(&bytes)?;
            ensure!(
                (PLAIN_VERSION..=COMPACT_VERSION).contains(&file.version),
                "format version is {}; this release reads versions up to {COMPACT_VERSION}",
                file.version
            );
            let mut recording: Self = serde_json::from_str(file.recording.get())?;
            for (recorded, packed_stalls) in recording.matches.iter_mut().zip(file.packed_stalls) {
                recorded.timeline.stalls.splice(..0, unpack_stalls(packed_stalls));
            }
            Ok(recording)
        };
        parse_file().with_context(|| format!("read recording {}", path.display()))
    }
}
