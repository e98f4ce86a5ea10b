//! The state of a match, derived from its record, its status and the condition of its hosts.

use std::collections::BTreeMap;
use std::time::SystemTime;

use understudy_core::placement::HostSummary;
use understudy_core::quorum::{get_commit_size, get_seal_size};
use understudy_matchmaking::Lifecycle;
use understudy_operator::api::{
    Failover, MatchDetails, MatchInfo, MatchState, POOL_LABEL, Phase, RecentMatch, ShortageCause,
};
use understudy_protocol::compatibility::{is_previous_release, predates_quorum};
use understudy_protocol::records::{
    MatchEnd, MatchOutcome, MatchRecord, MatchStatus, Member, ReconfigurationReport,
};

use super::host_table::{AgentCondition, HostTable};
use crate::member_limit::find_shortage_cause;

/// Returns the best condition among the agents of the members.
pub(super) fn find_best_condition(record: &MatchRecord, hosts: &HostTable) -> AgentCondition {
    let conditions = record.list_members().map(|member| hosts.get_condition(&member.host));
    conditions.min().expect("a match has a primary")
}

/// Returns the number of members whose agents are in `worst_condition` or a better one.
pub(super) fn count_members(
    record: &MatchRecord,
    hosts: &HostTable,
    worst_condition: AgentCondition,
) -> usize {
    record.list_members().filter(|it| hosts.get_condition(&it.host) <= worst_condition).count()
}

/// Returns whether the members in `worst_condition` or a better one can continue the match: the primary
/// can add followers, and a seal quorum can take over.
pub(super) fn can_continue(
    record: &MatchRecord,
    hosts: &HostTable,
    worst_condition: AgentCondition,
) -> bool {
    hosts.get_condition(&record.primary.host) <= worst_condition
        || count_members(record, hosts, worst_condition)
            >= get_seal_size(record.list_members().count())
}

/// Returns whether the match is lost, and an agent may have died with output that no disk has. Any member can have had
/// the last bytes, since a new primary has yet to run the steps of its predecessor.
pub(super) fn may_have_lost_output(record: &MatchRecord, hosts: &HostTable) -> bool {
    match &record.end {
        Some(MatchEnd { manifest: Some(_), may_be_truncated, .. }) => *may_be_truncated,
        Some(MatchEnd { outcome: MatchOutcome::Lost, .. }) => {
            count_members(record, hosts, AgentCondition::Live) < record.list_members().count()
        }
        _ => false,
    }
}

fn has_unsaved_results(record: &MatchRecord, hosts: &HostTable) -> bool {
    let Some(end) = &record.end else { return false };
    let has_no_bytes = end.manifest.as_ref().is_some_and(|manifest| manifest.lengths == [0; 2]);
    // That release writes no manifest.
    (end.has_unsaved_results() || (has_no_bytes && may_have_lost_output(record, hosts)))
        && !has_member_of_class(record, hosts, is_previous_release)
}

fn has_commit_quorum(record: &MatchRecord, hosts: &HostTable) -> bool {
    hosts.get_condition(&record.primary.host) == AgentCondition::Live
        && count_members(record, hosts, AgentCondition::Live)
            >= get_commit_size(record.list_members().count())
}

pub(super) fn derive_state(record: &MatchRecord, hosts: &HostTable) -> MatchState {
    match record.end.as_ref().map(|end| &end.outcome) {
        Some(MatchOutcome::Ended(_)) => MatchState::Ended,
        Some(MatchOutcome::Lost) => MatchState::Lost,
        None if record.is_unverified => MatchState::Unverified,
        None if has_commit_quorum(record, hosts) => MatchState::Protected,
        None if can_continue(record, hosts, AgentCondition::Silent) => MatchState::Recovering,
        None => MatchState::Lost,
    }
}

/// Returns whether the program has listened on all its ports. Only a match with destinations has a
/// record before that.
pub(super) fn has_listened(record: &MatchRecord, status: Option<&MatchStatus>) -> bool {
    record.descriptor.destinations.is_empty()
        || record.end.as_ref().is_some_and(|end| end.has_listened)
        || status.is_some_and(|status| status.has_listened)
}

/// Like [`derive_state`], but tells a match that is still starting from other protected ones.
pub(super) fn summarize_state(
    record: &MatchRecord,
    status: Option<&MatchStatus>,
    hosts: &HostTable,
) -> MatchState {
    match derive_state(record, hosts) {
        MatchState::Protected if !has_listened(record, status) => MatchState::Starting,
        state => state,
    }
}

/// `status` must belong to the match of `record`, but may be from an earlier epoch.
pub(super) fn summarize_match(
    record: &MatchRecord,
    status: Option<&MatchStatus>,
    hosts: &HostTable,
) -> MatchInfo {
    let state = summarize_state(record, status, hosts);
    let is_running = !matches!(state, MatchState::Ended | MatchState::Lost);
    // A silent follower may only be paused, but a match that plays without it does not count on it.
    let worst_condition = match state {
        MatchState::Starting | MatchState::Protected => AgentCondition::Live,
        _ => AgentCondition::Silent,
    };
    let get_host_name = |member: &Member| {
        let may_exist = hosts.get_condition(&member.host) <= worst_condition;
        (is_running && may_exist).then(|| member.host.name.clone())
    };
    let primary = get_host_name(&record.primary);
    let mut members: Vec<_> = record.list_members().filter_map(get_host_name).collect();
    let mut followers = members.iter().skip(usize::from(primary.is_some())).cloned();
    let (backup, second_follower) = (followers.next(), followers.next());
    // A primary abandons a spare on a draining host, but its status says so only later.
    let mut spare_hosts = (status.into_iter())
        .filter(|status| is_running && status.epoch == record.epoch)
        .flat_map(MatchStatus::list_spare_hosts)
        .filter(|name| hosts.can_hold_spare(name))
        .filter(|name| record.list_members().all(|member| member.host.name != **name))
        .cloned()
        .peekable();
    let spare = second_follower.or_else(|| spare_hosts.peek().cloned());
    // The spares of such a release run the log, although its record does not name them.
    if has_member_of_class(record, hosts, predates_quorum) {
        members.extend(spare_hosts);
    }
    let mut labels = record.descriptor.labels.clone();
    let pool = labels.remove(POOL_LABEL);
    MatchInfo {
        name: record.descriptor.name.clone(),
        state,
        epoch: record.epoch.0,
        primary,
        backup,
        spare,
        members,
        copy_count: record.descriptor.get_copy_count() as u8,
        drift_count: record.drift_count,
        preemption_count: record.preemption_count,
        undecided_count: record.undecided_count,
        id: record.descriptor.id.to_string(),
        ports: record.descriptor.ports.clone(),
        labels,
        pool,
        phase: None,
        allocated_at: None,
        annotations: BTreeMap::new(),
        created_at: SystemTime::from(record.descriptor.created_at),
        ended_at: record.end.as_ref().map(|end| SystemTime::from(end.ended_at)),
        exit_status: record.end.as_ref().and_then(|end| match &end.outcome {
            MatchOutcome::Ended(status) => Some(status.clone()),
            MatchOutcome::Lost => None,
        }),
        has_unsaved_results: has_unsaved_results(record, hosts),
        has_unverified_files: (record.end.as_ref().and_then(|end| end.manifest.as_ref()))
            .is_some_and(|manifest| manifest.has_unverified_files),
    }
}

/// Adds the `lifecycle` of the match to `summary`. It is the default if none is stored.
pub(super) fn apply_lifecycle(summary: &mut MatchInfo, lifecycle: &Lifecycle) {
    let has_phase = summary.pool.is_some() || *lifecycle != Lifecycle::default();
    summary.phase = has_phase.then_some(match lifecycle.phase {
        phase if summary.ended_at.is_some() || phase == Phase::Shutdown => Phase::Shutdown,
        // The arbiter may have lost its allocation.
        _ if summary.pool.is_some() && !lifecycle.is_verified_pool_match() => Phase::Allocated,
        phase => phase,
    });
    summary.allocated_at = lifecycle.allocated_at.map(SystemTime::from);
    summary.labels.extend(lifecycle.labels.clone());
    summary.annotations.clone_from(&lifecycle.annotations);
}

fn has_member_of_class(
    record: &MatchRecord,
    hosts: &HostTable,
    predicate: fn(&str) -> bool,
) -> bool {
    let mut member_hosts = record.list_members().filter_map(|it| hosts.0.get(&it.host.name));
    member_hosts.any(|host| predicate(&host.record.value.compatibility_class))
}

/// Returns why the running match of `summary` has fewer members than it aims for, if it has.
pub(super) fn explain_shortage(
    summary: &MatchInfo,
    hosts: &HostTable,
    fleet: &[HostSummary],
) -> Option<ShortageCause> {
    let member_host = &hosts.0.get(summary.members.first()?)?.record.value;
    (summary.members.len() < summary.copy_count.into())
        .then(|| find_shortage_cause(member_host, &summary.members, fleet))
}

pub(super) fn describe_match(
    record: &MatchRecord,
    status: Option<&MatchStatus>,
    hosts: &HostTable,
    fleet: &[HostSummary],
    change: Option<RecentMatch>,
    lifecycle: Lifecycle,
) -> MatchDetails {
    let current_status = status.filter(|status| status.epoch == record.epoch);
    let mut summary = summarize_match(record, status, hosts);
    apply_lifecycle(&mut summary, &lifecycle);
    MatchDetails {
        counters: lifecycle.counters,
        lists: lifecycle.lists,
        shortage_cause: explain_shortage(&summary, hosts, fleet),
        summary,
        changed_at: change.as_ref().and_then(|change| change.changed_at),
        reason: change.map(|change| change.reason),
        memory_request_bytes: record.descriptor.memory_request_bytes,
        is_recorded: record.descriptor.is_recorded,
        memory_drift_step: current_status.and_then(|status| status.memory_drift_step),
        unsupported_features: status.map(|it| it.unsupported_features.clone()).unwrap_or_default(),
        destinations: record.descriptor.destinations.iter().map(ToString::to_string).collect(),
        unreachable_ports: status.map(|it| it.unreachable_ports.clone()).unwrap_or_default(),
        crash: record.end.as_ref().and_then(|end| end.crash.as_deref()).map(Into::into),
        overload: status.and_then(|it| it.overload.as_ref()).map(Into::into),
        connection_failures: status.map(|it| it.connection_failures.clone()).unwrap_or_default(),
        history: status.iter().flat_map(|it| &it.history).map(describe_failover).collect(),
    }
}

pub(super) fn describe_failover(report: &ReconfigurationReport) -> Failover {
    let convert_duration = |microseconds: u64| microseconds as f64 / 1e6;
    Failover {
        epoch: report.epoch.0,
        cause: report.cause,
        replaced_host: report.replaced_host.clone(),
        primary: report.primary_host.clone(),
        backup: report.backup_host.clone(),
        completed_at: SystemTime::from(report.completed_at),
        detected_seconds: convert_duration(report.detected_microseconds),
        seeded_seconds: convert_duration(report.seeded_microseconds),
        claimed_seconds: convert_duration(report.claimed_microseconds),
        resumed_seconds: convert_duration(report.resumed_microseconds),
        freeze_seconds: convert_duration(report.freeze_microseconds),
        seeded_bytes: report.seeded_bytes,
        drift_step: report.drift_step,
    }
}
