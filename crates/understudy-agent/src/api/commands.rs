//! The handlers that migrate and remove a match.

use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use axum::Json;
use axum::extract::State;
use axum::http::{Method, StatusCode};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use understudy_core::placement::planner::{Replacement, list_other_hosts};
use understudy_core::placement::{HostSummary, Rank};
use understudy_operator::api::{ErrorCode, MatchInfo, MatchQuery, MigrateRequest, validate_name};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::{ApiRequest, decode_body};
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::records::{
    HostRecord, MatchRecord, ReconfigurationCause, ReconfigurationReport,
};
use understudy_results::list_holders;

use super::error::{ApiResult, RequestError};
use super::extract::{EmptyBody, IsForwarded, JsonBody, PathName, UrlQuery};
use super::forward::LONG_PROBE_TIMEOUT;
use super::host_table::require_same_class;
use super::records::MatchView;
use super::{ApiState, PAUSE_TIMEOUT, POLL_INTERVAL, SharedState};
use crate::member_limit::has_free_host;
use crate::node::CommandError;

/// The longest wait of a removal for a host with the results. All of them may be down.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// The index of the backup among the members of a record.
const BACKUP_INDEX: usize = 1;

/// The time after an exchange of roles in which a request for the same member can be a retry.
const MAX_RETRY_AGE: Duration = Duration::from_secs(60);

/// Move a member of a match off its host.
///
/// A primary hands over to its backup, and `to_host` gets the backup. The host that is left keeps a
/// further follower if no other host can take one.
#[utoipa::path(
    post, path = "/v1/matches/{name}/migrate", params(("name" = String, Path), MatchQuery),
    request_body = MigrateRequest,
    responses((status = OK, description = "A migration has moved the member", body = MatchInfo)),
)]
pub(super) async fn migrate_match(
    State(state): SharedState,
    PathName(name): PathName,
    IsForwarded(is_forwarded): IsForwarded,
    UrlQuery(query): UrlQuery<MatchQuery>,
    JsonBody(request): JsonBody<MigrateRequest>,
) -> ApiResult<Json<MatchInfo>> {
    let MigrateRequest { from_host, to_host } = &request;
    for host in [from_host].into_iter().chain(to_host) {
        validate_name("host name", host).map_err(RequestError::reject_request)?;
    }
    let view = state.read_match(&name, query.id.as_deref()).await?;
    view.require_running()?;
    let source = state.read_host(from_host).await?;
    let record = view.get_record();
    let source_index = find_member_index(record, from_host);
    if source_index.is_none_or(|index| index > BACKUP_INDEX) {
        // The request may be a retry of one that has moved the member.
        let history = read_history(&state, view.clone(), from_host).await?;
        let result = report_migration(&view, &request, find_departure_cause(&history, from_host));
        let is_latest_move = history.last().is_some_and(|report| {
            report.cause == ReconfigurationCause::Migration
                && report.replaced_host.as_ref() == Some(from_host)
                && match to_host {
                    Some(host) => *host == record.backup.host.name,
                    // A new request could not move the member any further.
                    None => {
                        let names =
                            Vec::from_iter(record.list_members().map(|it| it.host.name.clone()));
                        let hosts = state.node.get_membership().list_hosts();
                        let age =
                            SystemTime::from(report.completed_at).elapsed().unwrap_or_default();
                        age < MAX_RETRY_AGE && !has_free_host(&source.record.value, &names, &hosts)
                    }
                }
        });
        if source_index.is_none() || (is_latest_move && result.is_ok()) {
            return result;
        }
    }
    // The member has moved once the record has no index up to this one for its host.
    let last_index =
        source_index.filter(|index| *index <= BACKUP_INDEX).map_or(usize::MAX, |_| BACKUP_INDEX);
    let has_member = |record: &MatchRecord, host| {
        find_member_index(record, host).is_some_and(|index| index <= last_index)
    };
    if let Some(host) = to_host {
        if has_member(record, host) {
            let message = format!("host {host} already holds a member of match {name}");
            return Err(RequestError::new(ErrorCode::Conflict, message));
        }
        let target = state.read_schedulable_host(host).await?;
        require_same_class(&source.record.value, &target)?;
        let shard = record.descriptor.arbiter_shard;
        let lost_mask = state.node.get_membership().get_lost_shard_mask(target.identity.agent);
        if lost_mask.checked_shr(shard.into()).is_some_and(|mask| mask & 1 != 0) {
            let message = format!(
                "host {host} cannot reach arbiter shard {shard}, so a member of match {name} could not take over there"
            );
            return Err(RequestError::new(ErrorCode::Conflict, message));
        }
        let (request_bytes, capacity_bytes) =
            (record.descriptor.memory_request_bytes, target.memory_capacity_bytes);
        if request_bytes > capacity_bytes {
            let message = format!(
                "match {name} reserves {request_bytes} bytes, but host {host} has a memory_capacity of {capacity_bytes}"
            );
            return Err(RequestError::new(ErrorCode::Conflict, message));
        }
    }
    if !is_forwarded && *from_host != state.host_name {
        let path = format_match_path(&name, "/migrate")?;
        let request =
            ApiRequest::new(Method::POST, path).set_query(&view.create_query()).set_body(&request);
        let response = state.forward_request(&source.record.value, request, LONG_PROBE_TIMEOUT);
        return Ok(Json(decode_body(response.await?.body())?));
    }
    let result = state.node.migrate_replica(record.descriptor.id, to_host.clone()).await;
    let mut later_view = state.reread_match(&view).await?;
    // A target that had a later member has only exchanged roles with this one.
    if result.is_ok()
        && to_host.as_ref().is_some_and(|host| find_member_index(record, host).is_some())
    {
        let hosts = state.node.get_membership().list_hosts();
        let agents = list_successor_agents(&source.record.value, later_view.get_record(), &hosts);
        if !agents.is_empty() {
            // If none of them takes the copy, the exchange remains the result.
            let _ = state.node.migrate_while_available(record.descriptor.id, agents).await;
            later_view = state.reread_match(&view).await?;
        }
    }
    later_view.require_running()?;
    let later_record = later_view.get_record();
    // A duplicate of the request may have moved the member, and a failure also removes a replica.
    if !has_member(later_record, from_host) {
        let cause = match later_record.cause {
            ReconfigurationCause::Migration => None,
            _ => find_departure_cause(
                &read_history(&state, later_view.clone(), from_host).await?,
                from_host,
            ),
        };
        // The member has left during the request, also if its report is missing.
        let cause = cause.or(Some(ReconfigurationCause::Migration));
        return report_migration(&later_view, &request, cause);
    }
    let find_replica = |record: &MatchRecord| {
        record.list_members().find(|member| member.host.name == *from_host).map(|it| it.replica)
    };
    let (code, reason) = match result {
        _ if find_replica(later_record) != find_replica(record) => {
            (ErrorCode::Conflict, "its member was replaced, but the host has one again".into())
        }
        Ok(()) => (ErrorCode::Conflict, "its member has failed, and is not replaced yet".into()),
        Err(error @ CommandError::MigrationTimeout) => (ErrorCode::Timeout, error.to_string()),
        Err(error) => (ErrorCode::Conflict, error.to_string()),
    };
    Err(RequestError::new(code, format!("cannot move match {name} off host {from_host}: {reason}")))
}

/// Returns the agents of the free `hosts` that may replace the member of `record` on `source`. Placement
/// refuses a host that would separate the members less well.
fn list_successor_agents(
    source: &HostRecord,
    record: &MatchRecord,
    hosts: &[HostSummary],
) -> Vec<AgentId> {
    let Some(index) = find_member_index(record, &source.identity.name) else { return Vec::new() };
    let member_hosts = Vec::from_iter(record.list_members().map(|member| &member.host));
    let names = Vec::from_iter(member_hosts.iter().map(|host| host.name.clone()));
    let other_hosts = list_other_hosts(&member_hosts, index);
    let replacement = Replacement::new(Rank::from_index(index), member_hosts[index], &other_hosts);
    let is_successor = |host: &&HostSummary| {
        has_free_host(source, &names, std::slice::from_ref(host))
            && replacement.allows_host(&host.record.identity, &other_hosts)
    };
    hosts.iter().filter(is_successor).map(|host| host.record.identity.agent).collect()
}

fn find_member_index(record: &MatchRecord, host: &str) -> Option<usize> {
    record.list_members().position(|member| member.host.name == host)
}

/// Returns the reports of the match of `view`, once they include its epoch. After a migration it waits
/// for the report of that, and for one on `host` if that has no member.
async fn read_history(
    state: &ApiState,
    mut view: MatchView,
    host: &str,
) -> ApiResult<Vec<ReconfigurationReport>> {
    let (record, started_at) = (view.get_record().clone(), Instant::now());
    let is_migration = record.cause == ReconfigurationCause::Migration;
    let may_have_left = is_migration && find_member_index(&record, host).is_none();
    let is_latest = |report: &ReconfigurationReport| {
        let is_same_change =
            report.cause == record.cause && report.backup_host == record.backup.host.name;
        report.epoch > record.epoch
            || (report.epoch == record.epoch && (is_same_change || !is_migration))
    };
    loop {
        let history = view.stored.status.take().map(|status| status.history).unwrap_or_default();
        let is_current = history.last().is_some_and(is_latest)
            && (!may_have_left || find_departure_cause(&history, host).is_some());
        // The status follows the record by up to 2 s.
        if is_current || started_at.elapsed() > PAUSE_TIMEOUT {
            return Ok(history);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        view = state.reread_match(&view).await?;
    }
}

/// Returns why the latest member on `host` was replaced, if `history` reports it.
fn find_departure_cause(
    history: &[ReconfigurationReport],
    host: &str,
) -> Option<ReconfigurationCause> {
    history.iter().rfind(|it| it.replaced_host.as_deref() == Some(host)).map(|it| it.cause)
}

/// Answers `request` for a match that has no member on its `from_host`. The latest one left for `cause`.
fn report_migration(
    view: &MatchView,
    MigrateRequest { from_host, to_host }: &MigrateRequest,
    cause: Option<ReconfigurationCause>,
) -> ApiResult<Json<MatchInfo>> {
    let record = view.get_record();
    let problem = match (cause, to_host) {
        (Some(ReconfigurationCause::PrimaryLost | ReconfigurationCause::BackupLost), _) => {
            ", since a failover has replaced it".into()
        }
        (_, Some(to_host)) if find_member_index(record, to_host).is_none() => {
            format!(" to move to {to_host}")
        }
        (None, _) => String::new(),
        (Some(_), _) => return Ok(Json(view.summarize_match())),
    };
    let member_hosts = Vec::from_iter(record.list_members().map(|it| it.host.name.as_str()));
    let message = format!(
        "match {} has no member on host {from_host}{problem}: its members are on {}",
        record.descriptor.name,
        member_hosts.join(", ")
    );
    Err(RequestError::new(ErrorCode::Conflict, message))
}

/// Remove a match whose end or loss is recorded, which frees its name.
#[utoipa::path(
    delete, path = "/v1/matches/{name}", params(("name" = String, Path), MatchQuery),
    responses((status = NO_CONTENT, description = "The match is removed")),
)]
pub(super) async fn remove_match(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<MatchQuery>,
    IsForwarded(is_forwarded): IsForwarded,
    _: EmptyBody,
) -> ApiResult<StatusCode> {
    // The first agent has deleted the record.
    if is_forwarded && let Some(Ok(id)) = query.id.as_ref().map(|id| u64::from_str_radix(id, 16)) {
        state.expiry.record_removal(MatchId(id));
        // This writes the mark, which the first agent takes to outlast a restart.
        if let Some(copy) = state.node.get_results().store.find_copy(MatchId(id)) {
            state.load_saved_record(&copy).await;
        }
        state.node.get_results().request_reconciliation(MatchId(id));
        return Ok(StatusCode::NO_CONTENT);
    }
    let view = state.read_match(&name, query.id.as_deref()).await?;
    remove_ended_match(state, view).await.map(|()| StatusCode::NO_CONTENT)
}

/// Removes the match of `view`. It fails unless the end of that is recorded.
pub(super) async fn remove_ended_match(state: Arc<ApiState>, mut view: MatchView) -> ApiResult<()> {
    while view.get_record().end.is_some() {
        if state.delete_match(&view.stored.record).await? {
            announce_removal(&state, &view).await;
            return Ok(());
        }
        view = state.reread_match(&view).await?;
    }
    let name = &view.get_record().descriptor.name;
    let problem = match view.require_running() {
        Ok(()) => "is running",
        Err(_) => "is listed as lost, but its hosts may only be paused or cut off",
    };
    let message = format!("match {name} {problem}; `understudy match stop {name}` ends it");
    Err(RequestError::new(ErrorCode::Conflict, message))
}

/// Tells the hosts with the results of the removed match of `view`, which may then free them early. It returns once one
/// knows, since that host repeats the removal if the arbiter loses it. One that misses this keeps the results for the
/// retention time.
async fn announce_removal(state: &Arc<ApiState>, view: &MatchView) {
    let mut requests = FuturesUnordered::new();
    for name in list_holders(view.get_record()) {
        let (state, view, name) = (state.clone(), view.clone(), name.clone());
        requests.push(tokio::spawn(async move {
            // The arbiter may have failed since the delete.
            let host = match view.hosts.0.get(&name).cloned().or(state.find_heard_host(&name)) {
                Some(host) => host,
                None => state.read_host(&name).await?,
            };
            let path = format_match_path(&view.get_record().descriptor.name, "")?;
            let request = ApiRequest::new(Method::DELETE, path).set_query(&view.create_query());
            state.forward_request(&host.record.value, request, LONG_PROBE_TIMEOUT).await.map(drop)
        }));
    }
    let has_answer = requests.by_ref().any(|result| ready(matches!(result, Ok(Ok(())))));
    _ = tokio::time::timeout(ANNOUNCEMENT_TIMEOUT, has_answer).await;
}
