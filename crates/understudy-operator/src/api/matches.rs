//! Matches and the commands on them.

use std::collections::BTreeMap;
use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_protocol::crash::{CoreFile, Crash};
use understudy_protocol::overload::{OverloadCause, OverloadReport};
use understudy_protocol::program::{ExitStatus, Port};
use understudy_protocol::records::ReconfigurationCause;
use utoipa::{IntoParams, ToSchema};

use super::{Counter, Phase, ValueList};

/// The condition of a match.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum MatchState {
    /// A match with destinations is protected, but does not listen on all its ports yet.
    Starting,
    /// The agents of a commit quorum run: of the primary and two followers, or of both members of two.
    Protected,
    /// Too few members are available. The match sends no output until a takeover or a repair completes.
    Recovering,
    /// The arbiter has lost data, and no primary has confirmed the record since. The match may play, but
    /// cannot fail over.
    Unverified,
    /// The program has ended.
    Ended,
    /// The primary is gone, and too few members remain for a takeover.
    Lost,
}

/// The summary of a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MatchInfo {
    /// The name of the match.
    pub name: String,
    /// The condition of the match.
    pub state: MatchState,
    /// The number of the configuration. Each change of the primary increases it.
    pub epoch: u64,
    /// The host of the primary, or null if that replica no longer runs.
    pub primary: Option<String>,
    /// The host of the first follower, or null if none runs.
    pub backup: Option<String>,
    /// The host of the second follower or of the staged pages, or null if there is none on a running host.
    pub spare: Option<String>,
    /// The hosts of all running members, the primary first. An agent of release 0.2.0 or earlier returns none.
    #[serde(default)]
    pub members: Vec<String>,
    /// The number of members that the match aims for. An agent of release 0.2.0 or earlier returns 0.
    #[serde(default)]
    pub copy_count: u8,
    /// The number of processes that were replaced because their output or memory differed.
    pub drift_count: u32,
    /// The number of processes that were replaced because a thread was preempted.
    pub preemption_count: u32,
    /// The number of drifts after which no two members agreed. Unless it is 0, the state and the results
    /// of the match may be those of a damaged replica.
    #[serde(default)]
    pub undecided_count: u32,
    /// The identifier of the match, which is never reused.
    pub id: String,
    /// The virtual ports, as objects with `transport` (`udp` or `tcp`) and `number`.
    #[schema(value_type = Vec<Object>)]
    pub ports: Vec<Port>,
    /// The labels of the match.
    pub labels: BTreeMap<String, String>,
    /// When the match was requested.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, format = DateTime)]
    pub created_at: SystemTime,
    /// When the end or the loss of the match was recorded. Once it is set, `state` is final.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended_at: Option<SystemTime>,
    /// How the program ended: `{"exited": CODE}`, `{"signaled": SIGNAL}` or `{"aborted": REASON}`.
    #[schema(value_type = Option<Object>)]
    pub exit_status: Option<ExitStatus>,
    /// Whether the end or the loss of the match is recorded, and a part of its results is not saved so far or is missing.
    #[serde(default)]
    pub has_unsaved_results: bool,
    /// Whether the final files come from one member, and no second has confirmed them.
    #[serde(default)]
    pub has_unverified_files: bool,
    /// The pool that has started the match.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    /// The use of a match that is from a pool, or whose program reports it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phase: Option<Phase>,
    /// When the match was allocated. It is absent if the arbiter may have lost the allocation.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub allocated_at: Option<SystemTime>,
    /// The annotations of its allocation and of its program.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub annotations: BTreeMap<String, String>,
}

/// Why a running match has fewer members than its `copy_count`.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ShortageCause {
    /// An agent of the previous release is up, and could not list a match with more than two members.
    PreviousRelease,
    /// Each other host is down, draining, unusable, full, or of another compatibility class.
    NoHost,
    /// A host is available. The copy is in progress, or waits for that host to have room for it.
    Pending,
}

impl ShortageCause {
    /// Returns the cause as a clause.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::PreviousRelease => "an agent of the previous release is up",
            Self::NoHost => "no further host can take a copy",
            Self::Pending => "a copy is in progress, or waits for a host with room",
        }
    }
}

/// One change of the members of a match. Each duration but the freeze is counted from the last
/// message of the lost member, or from the request if no member was lost. If the new primary was
/// replaced before it could report the change, the durations and `seeded_bytes` are 0.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Failover {
    /// The epoch after the change. The replacement of a follower keeps the epoch.
    pub epoch: u64,
    /// `start`, `primary_lost`, `backup_lost`, `drift`, `preemption` or `migration`.
    #[schema(value_type = String)]
    pub cause: ReconfigurationCause,
    /// The host of the member that failed or left, or null for a start or if it is unknown.
    pub replaced_host: Option<String>,
    /// The host of the new primary.
    pub primary: String,
    /// The host of the new backup.
    pub backup: String,
    /// When output resumed.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, format = DateTime)]
    pub completed_at: SystemTime,
    /// The time until the change was decided.
    pub detected_seconds: f64,
    /// The time until the new backup held the state.
    pub seeded_seconds: f64,
    /// The time until the arbiter had accepted the change.
    pub claimed_seconds: f64,
    /// The time until output resumed.
    pub resumed_seconds: f64,
    /// The time during which the match could release no output.
    pub freeze_seconds: f64,
    /// The snapshot bytes that were sent to the new backup.
    pub seeded_bytes: u64,
    /// The first step whose outputs differed, if the cause is drift.
    pub drift_step: Option<u64>,
}

/// A process that a signal with a core dump has ended.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CrashDetails {
    /// The number of the signal.
    pub signal: u8,
    /// The process, by its id within the match.
    pub process_id: u32,
    /// The thread that received the signal.
    pub thread_id: u32,
    /// The name of that thread.
    pub thread_name: String,
    /// The instruction pointer of that thread, in hexadecimal.
    pub instruction_address: String,
    /// The address that a faulting instruction has accessed, in hexadecimal.
    pub fault_address: Option<String>,
    /// Whether `understudy.core` among the files of the match is `complete`, `partial` or `absent`.
    #[schema(value_type = String)]
    pub core_file: CoreFile,
    /// All of this as a sentence.
    pub description: String,
}

impl From<&Crash> for CrashDetails {
    fn from(crash: &Crash) -> Self {
        let format_address = |address| format!("{address:#x}");
        Self {
            signal: crash.signal,
            process_id: crash.process_id,
            thread_id: crash.thread_id,
            thread_name: crash.thread_name.clone(),
            instruction_address: format_address(crash.instruction_address),
            fault_address: crash.fault_address.map(format_address),
            core_file: crash.core_file,
            description: crash.to_string(),
        }
    }
}

/// A few seconds in which a match did not keep up with real time.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overload {
    /// When the period ended.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, format = DateTime)]
    pub observed_at: SystemTime,
    /// `saturation`, `long_step` or `host_delay`.
    #[schema(value_type = String)]
    pub cause: OverloadCause,
    /// The CPU time of the program, as a share of one core.
    pub cpu_percent: u32,
    /// The share of real time by which the clocks of the program fell behind.
    pub clock_lag_percent: u32,
    /// The CPU time of the longest step.
    pub longest_step_seconds: f64,
    /// The thread that computed longest in that step, if the step was long.
    pub busiest_thread: Option<String>,
    /// All of this as a sentence.
    pub description: String,
}

impl From<&OverloadReport> for Overload {
    fn from(report: &OverloadReport) -> Self {
        Self {
            observed_at: report.observed_at.into(),
            cause: report.cause,
            cpu_percent: report.cpu_percent,
            clock_lag_percent: report.clock_lag_percent,
            longest_step_seconds: report.longest_step_microseconds as f64 / 1e6,
            busiest_thread: report.busiest_thread.clone(),
            description: report.to_string(),
        }
    }
}

/// Everything that the cluster knows about a match.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MatchDetails {
    /// The summary.
    #[serde(flatten)]
    pub summary: MatchInfo,
    /// Unless the match is protected: how it ended, or what has become of the hosts of its members.
    pub reason: Option<String>,
    /// Unless the match is protected: when its end was recorded, or the latest failure was noticed.
    #[serde(default, with = "humantime_serde")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub changed_at: Option<SystemTime>,
    /// Present while the match runs with fewer members than its `copy_count`.
    #[serde(default)]
    pub shortage_cause: Option<ShortageCause>,
    /// The memory that is reserved on each host of the match.
    pub memory_request_bytes: u64,
    /// Whether the match has a recording.
    pub is_recorded: bool,
    /// The first step of this epoch at which the memory of the members differed.
    pub memory_drift_step: Option<u64>,
    /// The unsupported syscalls and features that the program has used.
    pub unsupported_features: Vec<String>,
    /// The destinations to which the program may connect, each as `HOST:PORT`.
    #[serde(default)]
    pub destinations: Vec<String>,
    /// The destinations to which connections, datagrams or lookups have failed, each with the cause.
    #[serde(default)]
    pub connection_failures: Vec<String>,
    /// The undeclared ports on which the program has waited for traffic that players cannot send.
    #[serde(default)]
    #[schema(value_type = Vec<Object>)]
    pub unreachable_ports: Vec<Port>,
    /// The latest period in which the match did not keep up with real time.
    #[serde(default)]
    pub overload: Option<Overload>,
    /// The counters of the program.
    #[serde(default)]
    pub counters: BTreeMap<String, Counter>,
    /// The lists of the program.
    #[serde(default)]
    pub lists: BTreeMap<String, ValueList>,
    /// The latest crash of a process of an ended match.
    #[serde(default)]
    pub crash: Option<CrashDetails>,
    /// The latest changes of members, oldest first.
    pub history: Vec<Failover>,
}

/// The filter and the position of a listing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListMatchesQuery {
    /// Selects the matches in this state.
    pub state: Option<MatchState>,
    /// Selects the matches that have a member or staged pages on this host.
    pub host: Option<String>,
    /// Selects the matches that have all of these comma-separated `KEY=VALUE` labels.
    pub labels: Option<String>,
    /// Selects the matches that this pool has started.
    pub pool: Option<String>,
    /// Selects the matches in this phase.
    pub phase: Option<Phase>,
    /// Starts after this name: the `next_start_after` of the preceding page.
    pub start_after: Option<String>,
    /// The number of matches to examine, from 1 to 32,768. The default is 32,768, or all in a stream.
    pub limit: Option<usize>,
}

/// One page of a listing, sorted by name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MatchPage {
    /// The selected matches. A page can be empty without being the last.
    pub matches: Vec<MatchInfo>,
    /// The `start_after` of the next page, or null on the last page.
    pub next_start_after: Option<String>,
}

/// A request for connect tokens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct IssueTokensRequest {
    /// The number of tokens, from 1 to 10,000. Each is for another player.
    pub count: u32,
    /// The player of the first token; later tokens count up from it. The default is random.
    pub player_id: Option<u64>,
    /// The largest number of simultaneous sessions of each player.
    pub session_limit: u32,
    /// The time within which the player must join.
    pub lifetime_seconds: u32,
    /// The UDP ports that the tokens open. If both lists are empty, they open all ports of the match.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub udp_ports: Vec<u16>,
    /// The TCP ports that the tokens open.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tcp_ports: Vec<u16>,
}

impl Default for IssueTokensRequest {
    fn default() -> Self {
        Self {
            count: 1,
            player_id: None,
            session_limit: 1,
            lifetime_seconds: 3600,
            udp_ports: Vec::new(),
            tcp_ports: Vec::new(),
        }
    }
}

/// Connect tokens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    /// The tokens in text form.
    pub tokens: Vec<String>,
}

/// Keeps a delayed or repeated request from reaching a later match with the same name.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct MatchQuery {
    /// If present, the request fails unless the match has this identifier.
    pub id: Option<String>,
}

/// A request to end a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct StopRequest {
    /// The time between SIGTERM and SIGKILL. With 0, the program gets SIGKILL only.
    pub timeout_seconds: u32,
}

impl Default for StopRequest {
    fn default() -> Self {
        Self { timeout_seconds: 10 }
    }
}

/// A request to send a signal to the program of a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignalRequest {
    /// The signal number, from 1 to 64.
    pub signal: u8,
    /// If present, the request fails unless the match has this identifier.
    pub id: Option<String>,
}

/// A request to move a member of a match off its host.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrateRequest {
    /// The host that the member leaves. Without a member there, the request succeeds only if a recent
    /// migration has moved one away.
    pub from_host: String,
    /// The host that takes the position of that member. By default the cluster chooses.
    pub to_host: Option<String>,
}

/// The position of a request for the output or the recording of a match.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LogsQuery {
    /// The number of bytes to skip. Offsets are the same on every member.
    #[param(required = false)]
    pub offset: u64,
    /// Whether to wait about 1 s for output if there is none at `offset`.
    #[param(required = false)]
    pub wait: bool,
    /// If present, the request fails unless the match has this identifier.
    pub id: Option<String>,
}

/// Consecutive output of a match.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogChunk {
    /// At most 1 MiB, starting at the requested offset.
    pub bytes: Bytes,
    /// Whether the match is over and no output follows `bytes`.
    pub is_complete: bool,
    /// The length of the output so far, if the agent reports it.
    pub length: Option<u64>,
}
