//! Everything that a run observed, in a form that is stored and merged across machines.

mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use understudy_operator::api::Failover;
use understudy_protocol::ids::Epoch;
use understudy_protocol::time::WallTime;

use crate::history::latency::Measurements;
use crate::history::timeline::Timeline;
use crate::history::violation::ViolationLog;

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
    /// The number of times that its replicas drifted, in output or in memory, without a fault as the cause.
    pub drift_count: u32,
    /// The number of processes that were replaced for drift after a fault had corrupted them.
    #[serde(default)]
    pub injected_drift_count: u32,
    /// The members in the epoch that precedes `reconfigurations`.
    #[serde(default)]
    pub initial_members: Option<Members>,
}

/// The hosts of the primary and of the backup in one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The epoch.
    pub epoch: Epoch,
    /// The names of the hosts.
    pub hosts: [String; 2],
}

impl From<&Failover> for Members {
    fn from(report: &Failover) -> Self {
        Self { epoch: Epoch(report.epoch), hosts: [report.primary.clone(), report.backup.clone()] }
    }
}

impl MatchRecording {
    /// Returns the hosts of the members of `epoch`, if an agent has reported them.
    pub fn find_member_hosts(&self, epoch: Epoch) -> Option<[String; 2]> {
        let reported = self.reconfigurations.iter().map(Members::from);
        let mut all_members = self.initial_members.iter().cloned().chain(reported);
        all_members.find(|members| members.epoch == epoch).map(|members| members.hosts)
    }
}

/// The purpose of a call of the operator API.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    /// The start of a match that bots play, with its tokens.
    Start,
    /// The start of a short-lived match.
    ChurnStart,
    /// The stop of a short-lived match.
    ChurnStop,
    /// Its removal.
    ChurnRemoval,
}

/// One call of the operator API, with its retries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// Its purpose.
    pub kind: OperationKind,
    /// When it began.
    pub started_at: WallTime,
    /// Its duration, or `None` if the run ended first.
    pub latency_microseconds: Option<u64>,
    /// Whether it succeeded.
    pub is_successful: bool,
}

/// The spares of the primaries of one host at one time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagingSample {
    /// When the agent answered.
    pub sampled_at: WallTime,
    /// The number of primaries with a staged spare.
    pub staged_count: u32,
    /// The number of primaries of started matches without one.
    pub unstaged_count: u32,
    /// The number of those that lack a member for which there is a host. Release 0.2.0 does not report it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub underreplicated_count: Option<u32>,
}

/// The observations of one host.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRecording {
    /// The rack of the host.
    pub rack: String,
    /// The samples in order. There are none for the time in which the agent did not answer.
    pub samples: Vec<StagingSample>,
}

/// A match that had a member on a failed host.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AffectedMatch {
    /// The name of the match.
    pub name: String,
    /// The epoch that the member belonged to.
    pub epoch: Epoch,
    /// What the match lost, if the benchmark has injected the fault.
    #[serde(default)]
    pub loss: Option<MemberLoss>,
}

/// The members of one match that a fault has hit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberLoss {
    /// The number of members that the match listed before the fault.
    pub member_count: usize,
    /// The number of those that it hit.
    pub lost_count: usize,
    /// Whether the primary is among them.
    pub has_lost_primary: bool,
}

impl MemberLoss {
    /// Returns whether this is a loss of two members that P6 covers.
    pub fn is_covered_double_failure(self) -> bool {
        self.lost_count == 2 && self.member_count > 2
    }
}

/// The kinds of failure whose freezes are pooled and compared with a target separately.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// A host dies.
    Host,
    /// A rack dies.
    Rack,
    /// The etcd leader dies together with a host or a rack.
    EtcdLeader,
    /// A host pauses and returns.
    Pause,
    /// A host dies soon after another.
    SecondDeath,
    /// A host is drained.
    Drain,
    /// A match process, the disk or the transfers of a live host hang.
    Hang,
    /// Two hosts die at once.
    TwoHosts,
    /// Two racks die at once.
    TwoRacks,
    /// A zone dies.
    Zone,
    /// A host without primaries dies, pauses or is slow.
    Follower,
    /// The host of a primary, or of its successor, loses packets or lacks CPU.
    SlowHost,
    /// The memory of a member is overwritten.
    Damage,
}

impl FailureKind {
    /// Returns the name in reports.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Host => "host",
            Self::Rack => "rack",
            Self::EtcdLeader => "etcd leader",
            Self::Pause => "pause",
            Self::SecondDeath => "second death",
            Self::Drain => "drain",
            Self::Hang => "hang",
            Self::TwoHosts => "two hosts",
            Self::TwoRacks => "two racks",
            Self::Zone => "zone",
            Self::Follower => "follower",
            Self::SlowHost => "slow host",
            Self::Damage => "damage",
        }
    }
}

/// One failure, and the window in which stalls are attributed to it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// What happened.
    pub description: String,
    /// The kind, if it has a target or a row of its own.
    #[serde(default)]
    pub kind: Option<FailureKind>,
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
    /// The time until every match had all its copies again, if that was watched. For a pause
    /// it counts from the return of the host.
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
    /// The declared pauses of hosts, whose freezes are reported apart from those of `faults`.
    #[serde(default)]
    pub pauses: Vec<FaultRecord>,
    /// The timed calls of the operator API.
    #[serde(default)]
    pub operations: Vec<Operation>,
    /// The hosts that were sampled, by name.
    #[serde(default)]
    pub hosts: BTreeMap<String, HostRecording>,
    /// The bucket with which the stalls were compacted, if they were.
    #[serde(default)]
    pub gap_bucket: Option<Duration>,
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
        self.started_at = if self.started_at == WallTime(0) {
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
        self.pauses.extend(other.pauses);
        self.operations.extend(other.operations);
        for (name, other_host) in other.hosts {
            // Consecutive loads sample the same hosts.
            let host = self.hosts.entry(name).or_default();
            host.rack = other_host.rack;
            host.samples.extend(other_host.samples);
            host.samples.sort_by_key(|sample| sample.sampled_at);
        }
        self.gap_bucket = self.gap_bucket.max(other.gap_bucket);
        Ok(())
    }

    /// Returns the length of the recorded part of the window of `fault`.
    pub fn get_window_length(&self, fault: &FaultRecord) -> Duration {
        fault.ended_at.min(self.ended_at) - fault.started_at
    }

    /// Returns the length of the window of each fault and pause.
    pub fn list_window_lengths(&self) -> impl Iterator<Item = Duration> {
        self.faults.iter().chain(&self.pauses).map(|fault| self.get_window_length(fault))
    }

    /// Bounds the size of each match. See [`Timeline::compact_stalls`].
    pub fn compact_recording(&mut self, gap_bucket: Duration) {
        self.matches.iter_mut().for_each(|recorded| recorded.timeline.compact_stalls(gap_bucket));
        self.measurements.reduce_precision();
        self.gap_bucket = Some(gap_bucket);
    }
}
