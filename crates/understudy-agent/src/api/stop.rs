//! The handler that stops a match: by signals if it plays, and by recording its end if it is frozen.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::Method;
use axum::{Extension, Json};
use futures_util::future::{join_all, try_join_all};
use tokio::time::sleep;
use understudy_core::replica::SignalCommand;
use understudy_operator::api::{ErrorCode, MatchInfo, MatchQuery, POOL_LABEL, StopRequest};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::ApiRequest;
use understudy_protocol::records::Member;

use super::authorization::Caller;
use super::error::{ApiResult, RequestError};
use super::extract::{IsForwarded, JsonBody, PathName, UrlQuery};
use super::forward::SHORT_PROBE_TIMEOUT;
use super::host_table::AgentCondition;
use super::records::MatchView;
use super::signals::deliver_signal;
use super::{ApiState, POLL_INTERVAL, SharedState};
use crate::node::CommandError;

/// The time between SIGTERM and SIGKILL for a match that a pool no longer needs.
pub(super) const POOL_GRACE_PERIOD: Duration = Duration::from_secs(10);

const MAX_STOP_TIMEOUT_SECONDS: u32 = 3600;
/// The least time for which a match must be frozen before it is aborted. It outlasts a routine pause
/// and a failover. A killed program has the same time to deliver its last updates.
const FROZEN_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than the lifetime of the liveness record of a host.
const ABORT_TIMEOUT: Duration = Duration::from_secs(30);
const ABORT_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Stop a match.
///
/// Sends SIGTERM, and SIGKILL after the timeout. The program receives each once, however often the
/// request is repeated. A frozen match is ended without a signal. Returns once the end is recorded,
/// and the results are saved unless that takes over 5 s more; see `has_unsaved_results`.
#[utoipa::path(
    post, path = "/v1/matches/{name}/stop", params(("name" = String, Path), MatchQuery),
    request_body = StopRequest,
    responses((status = OK, description = "The match is over", body = MatchInfo)),
)]
pub(super) async fn stop_match(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    PathName(name): PathName,
    IsForwarded(is_forwarded): IsForwarded,
    UrlQuery(query): UrlQuery<MatchQuery>,
    JsonBody(StopRequest { timeout_seconds }): JsonBody<StopRequest>,
) -> ApiResult<Json<MatchInfo>> {
    if timeout_seconds > MAX_STOP_TIMEOUT_SECONDS {
        return Err(RequestError::reject_request(format!(
            "timeout_seconds is {timeout_seconds}; the maximum is {MAX_STOP_TIMEOUT_SECONDS}"
        )));
    }
    let mut view = state.read_match(&name, query.id.as_deref()).await?;
    let is_pool_match = view.get_record().descriptor.labels.contains_key(POOL_LABEL);
    if caller != Caller::Operator && !is_pool_match {
        let message =
            format!("a matchmaker token stops only the matches of pools, and {name} is none");
        return Err(RequestError::new(ErrorCode::Forbidden, message));
    }
    let grace_period = Duration::from_secs(timeout_seconds.into());
    if is_forwarded {
        abort_locally(&state, &view, grace_period.max(FROZEN_TIMEOUT)).await?;
    } else {
        if is_pool_match && view.get_record().end.is_none() {
            state
                .get_store()
                .withdraw_match(
                    &name,
                    view.get_record().descriptor.id,
                    grace_period + FROZEN_TIMEOUT,
                )
                .await?;
        }
        // The task ends the match even if the client disconnects.
        let result = tokio::spawn(end_match(state.clone(), view, grace_period)).await?;
        view = state.report_isolation(result).await?;
        view = state.wait_for_manifest(view).await;
    }
    Ok(Json(view.summarize_match()))
}

pub(super) async fn end_match(
    state: Arc<ApiState>,
    mut view: MatchView,
    grace_period: Duration,
) -> ApiResult<MatchView> {
    let phases = [(SignalCommand::TERMINATE, grace_period), (SignalCommand::KILL, FROZEN_TIMEOUT)];
    for (command, exit_timeout) in phases.into_iter().filter(|(_, timeout)| !timeout.is_zero()) {
        let frozen_timeout = exit_timeout.max(FROZEN_TIMEOUT);
        let requested_at = Instant::now();
        let stop_age = try_deliver_signal(&state, &view, command, frozen_timeout).await?;
        // An earlier request has sent SIGTERM, and its agent may have died before the SIGKILL was due.
        let elapsed_grace_period = (stop_age.filter(|_| command == SignalCommand::TERMINATE))
            .map_or(Duration::ZERO, |age| age.saturating_sub(requested_at.elapsed()));
        if stop_age.is_none() {
            view = state.reread_match(&view).await?;
            view = abort_match(&state, view, Some(command), frozen_timeout).await?;
        }
        let deadline = Instant::now() + exit_timeout.saturating_sub(elapsed_grace_period);
        while view.get_record().end.is_none() && Instant::now() < deadline {
            view = wait_for_end(&state, view, deadline - Instant::now()).await?;
            // A match that is only listed as lost can resume, and then keeps its time to exit.
            if view.require_running().is_err() {
                view = abort_match(&state, view, Some(command), frozen_timeout).await?;
            }
        }
        if view.get_record().end.is_some() {
            break;
        }
    }
    abort_match(&state, view, None, FROZEN_TIMEOUT).await
}

/// Returns the time since the SIGTERM of a stop, or `None` unless `command` is committed within `timeout`.
async fn try_deliver_signal(
    state: &ApiState,
    view: &MatchView,
    command: SignalCommand,
    timeout: Duration,
) -> ApiResult<Option<Duration>> {
    match deliver_signal(state, view.clone(), command, timeout).await {
        Err(error) if matches!(error.0.code, ErrorCode::Conflict | ErrorCode::Timeout) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the match once it has ended or is lost, or as it is after `timeout`.
async fn wait_for_end(
    state: &ApiState,
    mut view: MatchView,
    timeout: Duration,
) -> ApiResult<MatchView> {
    let started_at = Instant::now();
    while view.require_running().is_ok() && started_at.elapsed() < timeout {
        sleep((started_at.elapsed() / 2).clamp(POLL_INTERVAL / 2, POLL_INTERVAL * 10)).await;
        view = state.reread_match(&view).await?;
    }
    Ok(view)
}

/// Returns the match once its end is recorded, or it has received `pending_signal` after all.
///
/// Only a member knows whether the match is frozen, since this agent may be cut off from it. A match
/// does not read its record while it plays, so a member must also record the end. This agent does so only
/// if each member is gone or on an absent host. Such a host reads the records of its matches when it returns.
async fn abort_match(
    state: &ApiState,
    mut view: MatchView,
    pending_signal: Option<SignalCommand>,
    frozen_timeout: Duration,
) -> ApiResult<MatchView> {
    let deadline = Instant::now() + ABORT_TIMEOUT;
    while view.get_record().end.is_none() {
        let cause = match abort_members(state, &view, frozen_timeout).await {
            Ok(_) if view.get_record().is_unverified => {
                "the arbiter has lost data; run `understudy cluster accept-records`".into()
            }
            Ok(true) => "its members have not reached the arbiter".into(),
            Ok(false) if confirm_loss(state, &view).await? => {
                state.record_loss(&view.stored.record, &view.hosts).await?;
                view = state.reread_match(&view).await?;
                // A host may have returned, and read the record, just before it changed.
                if view.get_record().end.is_some() {
                    let _ = abort_members(state, &view, frozen_timeout).await;
                }
                continue;
            }
            Ok(false) if state.arbiter.may_lack_records() => {
                "the arbiter has lost data, and its hosts have not registered since; \
                 `understudy host remove` declares one dead"
                    .into()
            }
            Ok(false) => "its hosts run, but cannot reach the arbiter".into(),
            Err(RequestError(error)) => {
                if let Some(command) = pending_signal
                    && try_deliver_signal(state, &view, command, Duration::ZERO).await?.is_some()
                {
                    break;
                }
                error.message
            }
        };
        view = wait_for_end(state, view, ABORT_RETRY_INTERVAL).await?;
        if view.require_running().is_err() && view.get_record().end.is_none() {
            sleep(ABORT_RETRY_INTERVAL).await;
            view = state.reread_match(&view).await?;
        }
        if view.get_record().end.is_none() && Instant::now() >= deadline {
            let name = &view.get_record().descriptor.name;
            let message = format!("match {name} is not stopped, and may play on: {cause}");
            return Err(RequestError::new(ErrorCode::Timeout, message));
        }
    }
    Ok(view)
}

/// Returns whether each member whose liveness record has expired has been absent for 10 s, and still is,
/// and each one without a host record is known to be gone.
async fn confirm_loss(state: &ApiState, view: &MatchView) -> ApiResult<bool> {
    let record = view.get_record();
    let confirm_absence = async |Member { host, .. }: &Member| {
        match view.hosts.get_condition(host) {
            AgentCondition::Expired => {}
            AgentCondition::Replaced => return Ok(state.arbiter.is_agent_replaced(host).await?),
            AgentCondition::Live | AgentCondition::Silent => return Ok(true),
        }
        let is_absent = state.confirm_absence(&view.hosts.0[&host.name].record.value).await;
        let current_hosts = state.read_match_hosts(record, None).await?;
        ApiResult::Ok(is_absent && current_hosts.get_condition(host) >= AgentCondition::Expired)
    };
    let checks = Vec::from_iter(record.list_members().map(confirm_absence));
    Ok(!try_join_all(checks).await?.contains(&false))
}

/// Asks the members to record the end. Returns whether one has accepted, and fails if none has but
/// one may be running.
async fn abort_members(
    state: &ApiState,
    view: &MatchView,
    frozen_timeout: Duration,
) -> ApiResult<bool> {
    let members = view.get_record().list_members();
    let requests = Vec::from_iter(members.map(|it| abort_member(state, view, it, frozen_timeout)));
    let results = join_all(requests).await;
    match results.iter().any(|result| matches!(result, Ok(true))) {
        true => Ok(true),
        false => results.into_iter().try_fold(false, |_, result| result),
    }
}

/// Returns whether `member` exists and has accepted the request.
async fn abort_member(
    state: &ApiState,
    view: &MatchView,
    member: &Member,
    frozen_timeout: Duration,
) -> ApiResult<bool> {
    if view.hosts.get_condition(&member.host) >= AgentCondition::Expired {
        return Ok(false);
    }
    let result = if member.host.name == state.host_name {
        abort_locally(state, view, frozen_timeout).await
    } else {
        let name = &view.get_record().descriptor.name;
        let request = ApiRequest::new(Method::POST, format_match_path(name, "/stop")?)
            .set_query(&view.create_query())
            .set_body(&StopRequest { timeout_seconds: frozen_timeout.as_secs() as u32 });
        let host = &view.hosts.0[&member.host.name].record.value;
        state.forward_request(host, request, SHORT_PROBE_TIMEOUT).await.map(drop)
    };
    match result {
        Err(error) if error.has_code(ErrorCode::Conflict) => Ok(false),
        result => result.map(|()| true),
    }
}

async fn abort_locally(
    state: &ApiState,
    view: &MatchView,
    frozen_timeout: Duration,
) -> ApiResult<()> {
    // A member reads an end that is recorded already, whether or not it plays.
    let frozen_timeout =
        if view.get_record().end.is_some() { Duration::ZERO } else { frozen_timeout };
    let result = state.node.abort_match(view.get_record().descriptor.id, frozen_timeout).await;
    result.map_err(|error| match error {
        // `Conflict` tells the caller that the member is gone.
        CommandError::NotHosted => RequestError::new(ErrorCode::Conflict, error),
        _ => RequestError::new(ErrorCode::Timeout, error),
    })
}
