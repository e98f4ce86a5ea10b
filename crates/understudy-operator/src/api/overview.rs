//! The summary of a cluster that the status page shows.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Event, Failover, HostInfo, MatchState, PoolInfo, TokenInfo};

/// A failover and the match that it happened to.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecentFailover {
    /// The name of the match.
    pub name: String,
    /// The failover.
    #[serde(flatten)]
    pub failover: Failover,
}

/// A match that is not protected, or lacks a member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecentMatch {
    /// The name of the match.
    pub name: String,
    /// When its end was recorded, or the latest failure was noticed. It is null for a failure in another
    /// cell until the agent next reads the liveness records.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub changed_at: Option<SystemTime>,
    /// How it ended, or what has become of the hosts of its members.
    pub reason: String,
    /// The hosts of the members that its record names, the primary first.
    #[serde(default)]
    pub members: Vec<String>,
}

/// A host whose members were replaced after a failure, according to the latest reports of each match,
/// and to all reports of the matches in `recent_failovers`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailedHost {
    /// The name of the host.
    pub name: String,
    /// When the latest of these failovers completed.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, format = DateTime)]
    pub latest_failover_at: SystemTime,
    /// The number of matches that had one.
    pub match_count: u64,
    /// The longest of their freezes.
    pub max_freeze_seconds: f64,
}

/// The summary of a cluster. Each list but `hosts` starts with its latest entry.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The host of the agent that answered.
    pub served_by: String,
    /// The time since the agent computed the summary.
    pub age_seconds: f64,
    /// All hosts, sorted by name.
    pub hosts: Vec<HostInfo>,
    /// The number of matches in each state that has any.
    pub match_counts: BTreeMap<MatchState, u64>,
    /// Up to 50 matches in each state but `protected`.
    pub recent_matches: BTreeMap<MatchState, Vec<RecentMatch>>,
    /// The number of protected matches that have fewer members than their `copy_count`.
    #[serde(default)]
    pub underreplicated_count: u64,
    /// The first 50 of those matches by name.
    #[serde(default)]
    pub underreplicated_matches: Vec<RecentMatch>,
    /// Up to 50 failovers, and up to 50 migrations.
    pub recent_failovers: Vec<RecentFailover>,
    /// Up to 50 hosts.
    pub failed_hosts: Vec<FailedHost>,
    /// All pools without their templates, sorted by name.
    #[serde(default)]
    pub pools: Vec<PoolInfo>,
    /// Up to 50 events.
    #[serde(default)]
    pub recent_events: Vec<Event>,
    /// The scoped tokens that have not expired, sorted by name.
    #[serde(default)]
    pub tokens: Vec<TokenInfo>,
}
