//! Everything that a run observed, in a form that is stored and merged across machines.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use understudy_operator::api::Failover;
use understudy_protocol::ids::Epoch;
use understudy_protocol::time::WallTime;

use crate::history::latency::Measurements;
use crate::history::timeline::Timeline;
use crate::history::violation::ViolationLog;

const RECORDING_FORMAT_VERSION: u32 = 1;

/// The observations of one match.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct MatchRecording {
    /// The name of the match.
    pub name: String,
    /// The timing at its players.
    pub timeline: Timeline,
    /// The violations that its players saw.
    pub violations: ViolationLog,
    /// The reconfigurations that its agents reported during the run.
    pub reconfigurations: Vec<Failover>,
    /// The number of times that its replicas drifted, in output or in memory.
    pub drift_count: u32,
}

/// A match that had a member on a failed host.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AffectedMatch {
    /// The name of the match.
    pub name: String,
    /// The epoch that the member belonged to.
    pub epoch: Epoch,
}

/// One failure, and the window in which stalls are attributed to it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// What happened.
    pub description: String,
    /// When the fault took effect.
    pub started_at: WallTime,
    /// The end of the window.
    pub ended_at: WallTime,
    /// The matches that lost a member.
    pub affected_matches: Vec<AffectedMatch>,
    /// Until when those members were certainly not running.
    pub stopped_until: Option<WallTime>,

    /// The host that lost some of its packets, if that was the fault.
    pub lossy_host: Option<String>,
    /// The time until every match was protected and staged again, if that was watched.
    /// [`Duration::MAX`] means that it did not happen.
    pub restaging_time: Option<Duration>,
}

/// The observations of a run.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Recording {
    /// When measurement began.
    pub started_at: WallTime,
    /// When measurement ended.
    pub ended_at: WallTime,
    /// The matches.
    pub matches: Vec<MatchRecording>,
    /// The latencies of all matches.
    pub measurements: Measurements,
    /// The faults, in order.
    pub faults: Vec<FaultRecord>,
    /// The intervals in which the conditions of P5 may not have held. Its limit counts from their end.
    pub blocked_intervals: Vec<(WallTime, WallTime)>,
    /// The intervals in which some match of the cluster was listed as not protected or not staged.
    pub unstaged_intervals: Vec<(WallTime, WallTime)>,
    /// Errors that cut the run short or left it incomplete.
    pub problems: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct RecordingFile<T> {
    version: u32,
    recording: T,
}

impl Recording {
    /// Adds the observations of other matches.
    pub fn merge_recording(&mut self, other: Self) -> Result<()> {
        let names: BTreeSet<&str> =
            self.matches.iter().map(|recorded| recorded.name.as_str()).collect();
        for recorded in &other.matches {
            ensure!(
                !names.contains(recorded.name.as_str()),
                "match {} is in two recordings",
                recorded.name
            );
        }
        self.started_at = if self.matches.is_empty() {
            other.started_at
        } else {
            self.started_at.min(other.started_at)
        };
        self.ended_at = self.ended_at.max(other.ended_at);
        self.matches.extend(other.matches);
        self.measurements.merge_measurements(&other.measurements);
        self.faults.extend(other.faults);
        self.unstaged_intervals.extend(other.unstaged_intervals);
        self.blocked_intervals.extend(other.blocked_intervals);
        self.problems.extend(other.problems);
        Ok(())
    }

    /// Writes the recording to `path` as JSON.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let bytes = serde_json::to_vec(&RecordingFile {
            version: RECORDING_FORMAT_VERSION,
            recording: self,
        })?;
        std::fs::write(path, bytes).with_context(|| format!("write {}", path.display()))
    }

    /// Reads a file that [`Recording::write_file`] wrote.
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_file = || {
            let bytes = std::fs::read(path)?;
            let file: RecordingFile<&serde_json::value::RawValue> = serde_json::from_slice(&bytes)?;
            ensure!(
                file.version == RECORDING_FORMAT_VERSION,
                "format version is {}; this release reads version {RECORDING_FORMAT_VERSION}",
                file.version
            );
            Ok(serde_json::from_str(file.recording.get())?)
        };
        parse_file().with_context(|| format!("read recording {}", path.display()))
    }
}
