//! The state of a match, derived from its record, its status and the condition of its hosts.

use std::time::SystemTime;

use understudy_operator::api::{Failover, MatchDetails, MatchInfo, MatchState, RecentMatch};
use understudy_protocol::records::{
    MatchOutcome, MatchRecord, MatchStatus, Member, ReconfigurationReport,
};

use super::host_table::{AgentCondition, HostTable};

/// Returns the conditions of the agents of the members, the better one first.
pub(super) fn rank_members(record: &MatchRecord, hosts: &HostTable) -> [AgentCondition; 2] {
    let mut conditions = [&record.primary, &record.backup].map(|it| hosts.get_condition(&it.host));
    conditions.sort();
    conditions
}

pub(super) fn derive_state(record: &MatchRecord, hosts: &HostTable) -> MatchState {
    match (record.end.as_ref().map(|end| &end.outcome), rank_members(record, hosts)) {
        (Some(MatchOutcome::Ended(_)), _) => MatchState::Ended,
        (Some(MatchOutcome::Lost), _) => MatchState::Lost,
        (None, _) if record.is_unverified => MatchState::Unverified,
        (None, [_, AgentCondition::Live]) => MatchState::Protected,
        (None, [AgentCondition::Live | AgentCondition::Silent, _]) => MatchState::Recovering,
        (None, _) => MatchState::Lost,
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
    let get_host_name = |member: &Member| {
        let may_exist = hosts.get_condition(&member.host) <= AgentCondition::Silent;
        (is_running && may_exist).then(|| member.host.name.clone())
    };
    // A primary abandons a spare on a draining host, but its status says so only later.
    let spare_hosts = (status.into_iter())
        .filter(|status| is_running && status.epoch == record.epoch)
        .flat_map(|status| [&status.spare_host, &status.second_spare_host])
        .map_while(|name| name.clone().filter(|name| hosts.can_hold_spare(name)));
    let [primary, backup] = [&record.primary, &record.backup].map(get_host_name);
    let further_hosts: Vec<_> =
        record.further_followers.iter().filter_map(get_host_name).chain(spare_hosts).collect();
    MatchInfo {
        name: record.descriptor.name.clone(),
        state,
        epoch: record.epoch.0,
        spare: further_hosts.first().cloned(),
        members: primary.iter().chain(&backup).cloned().chain(further_hosts).collect(),
        primary,
        backup,
        drift_count: record.drift_count,
        preemption_count: record.preemption_count,
        id: record.descriptor.id.to_string(),
        ports: record.descriptor.ports.clone(),
        labels: record.descriptor.labels.clone(),
        created_at: SystemTime::from(record.descriptor.created_at),
        ended_at: record.end.as_ref().map(|end| SystemTime::from(end.ended_at)),
        exit_status: record.end.as_ref().and_then(|end| match &end.outcome {
            MatchOutcome::Ended(status) => Some(status.clone()),
            MatchOutcome::Lost => None,
        }),
    }
}

/// Returns whether the match has ended, and its results have no manifest. The previous release writes none.
fn has_unsaved_results(record: &MatchRecord, hosts: &HostTable) -> bool {
    let mut member_hosts = record.list_members().filter_map(|it| hosts.0.get(&it.host.name));
    record
        .end
        .as_ref()
        .is_some_and(|end| end.outcome != MatchOutcome::Lost && end.manifest.is_none())
        && !member_hosts.any(|host| super::results::is_previous_release(&host.record.value))
}

pub(super) fn describe_match(
    record: &MatchRecord,
    status: Option<&MatchStatus>,
    hosts: &HostTable,
    change: Option<RecentMatch>,
) -> MatchDetails {
    let current_status = status.filter(|status| status.epoch == record.epoch);
    MatchDetails {
        summary: summarize_match(record, status, hosts),
        changed_at: change.as_ref().and_then(|change| change.changed_at),
        reason: change.map(|change| match has_unsaved_results(record, hosts) {
            true => format!("{}; the results are not saved yet", change.reason),
            false => change.reason,
        }),
        memory_request_bytes: record.descriptor.memory_request_bytes,
        is_recorded: record.descriptor.is_recorded,
        memory_drift_step: current_status.and_then(|status| status.memory_drift_step),
        unsupported_features: status.map(|it| it.unsupported_features.clone()).unwrap_or_default(),
        destinations: record.descriptor.destinations.iter().map(ToString::to_string).collect(),
        unreachable_ports: status.map(|it| it.unreachable_ports.clone()).unwrap_or_default(),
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
