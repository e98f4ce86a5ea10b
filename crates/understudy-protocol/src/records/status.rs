//! The advisory status of a match, with the reports of its reconfigurations.

use serde::{Deserialize, Serialize};

use super::positional::Positional;
use super::{
    Envelope, MatchRecord, RECORD_FORMAT_VERSION, ReconfigurationCause, StoredRecord,
    encode_envelope,
};
use crate::ids::{Epoch, MatchId};
use crate::overload::OverloadReport;
use crate::program::Port;
use crate::time::WallTime;

/// One completed reconfiguration. Durations are microseconds since the last message from the lost
/// member, or since the request if no member was lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReconfigurationReport {
    /// The epoch that was claimed.
    pub epoch: Epoch,
    /// Why the members changed.
    pub cause: ReconfigurationCause,
    /// The host of the new primary.
    pub primary_host: String,
    /// The host of the new backup.
    pub backup_host: String,
    /// When output resumed.
    pub completed_at: WallTime,
    /// The time until the reconfiguration was decided.
    pub detected_microseconds: u64,
    /// The time until the first commit of the new members.
    pub seeded_microseconds: u64,
    /// The time until the claim was known to have won.
    pub claimed_microseconds: u64,
    /// The time until output resumed.
    pub resumed_microseconds: u64,
    /// The time during which the primary could release no output.
    pub freeze_microseconds: u64,
    /// The snapshot bytes that were sent to the new backup.
    pub seeded_bytes: u64,
    /// The first step whose outputs differed, if the cause is drift.
    pub drift_step: Option<u64>,
    /// The host of the member that failed or left.
    #[serde(default)]
    pub replaced_host: Option<String>,
}

impl ReconfigurationReport {
    /// Creates a report without measurements, for an epoch whose primary has left none.
    pub fn from_record(record: &MatchRecord, completed_at: WallTime) -> Self {
        Self {
            epoch: record.epoch,
            cause: record.cause,
            primary_host: record.primary.host.name.clone(),
            backup_host: record.backup.host.name.clone(),
            completed_at,
            detected_microseconds: 0,
            seeded_microseconds: 0,
            claimed_microseconds: 0,
            resumed_microseconds: 0,
            freeze_microseconds: 0,
            seeded_bytes: 0,
            drift_step: None,
            replaced_host: None,
        }
    }

    /// Returns whether the primary of the epoch made this report.
    pub fn has_measurements(&self) -> bool {
        self.resumed_microseconds > 0
    }
}

/// Advisory facts about a match, which its primary overwrites. No takeover depends on them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchStatus {
    /// The match. The status is obsolete if this or `epoch` differs from the [`MatchRecord`].
    pub id: MatchId,
    /// The epoch of the writer.
    pub epoch: Epoch,
    /// The host of the staged pages, or of the spare of a match of the previous release.
    pub spare_host: Option<String>,
    /// The first step at which the memory digests of the members differed in this epoch.
    pub memory_drift_step: Option<u64>,
    /// The unsupported syscalls and features that the program has used.
    pub unsupported_features: Vec<String>,
    /// The latest reconfigurations, oldest first.
    pub history: Vec<ReconfigurationReport>,
    /// Whether a match with destinations has listened on all its ports. Any other match has a record
    /// only once it has.
    #[serde(default)]
    pub has_listened: bool,
    /// The destinations to which traffic has failed, each with the cause.
    #[serde(default)]
    pub connection_failures: Vec<String>,
    /// The undeclared ports on which the program has waited for traffic from outside.
    #[serde(default)]
    pub unreachable_ports: Vec<Port>,
    /// The latest period in which the match did not keep up with real time.
    #[serde(default)]
    pub overload: Option<OverloadReport>,
    /// The host of the second spare of a match of the previous release.
    #[serde(default)]
    pub second_spare_host: Option<String>,
}

impl MatchStatus {
    /// Returns the hosts of the current spares.
    pub fn list_spare_hosts(&self) -> impl Iterator<Item = &String> {
        self.spare_host.iter().chain(&self.second_spare_host)
    }
}

impl StoredRecord for MatchStatus {
    const KEY_PREFIX: &'static str = "status/";

    fn encode_record(&self) -> Vec<u8> {
        encode_envelope(Envelope { version: RECORD_FORMAT_VERSION, value: Positional(self) })
    }
}
