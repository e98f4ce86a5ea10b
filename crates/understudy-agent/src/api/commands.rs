//! The handlers that signal, stop, migrate and remove a match.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::{Method, StatusCode};
use tokio::time::{sleep, timeout};
use understudy_operator::api::{
    ErrorCode, MatchInfo, MatchState, MigrateRequest, SignalRequest, StopRequest, validate_name,
};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::{ApiRequest, decode_body};
use understudy_protocol::records::MatchRecord;

use super::error::{ApiResult, RequestError};
use super::extract::{IsForwarded, JsonBody, PathName};
use super::forward::{LONG_PROBE_TIMEOUT, SHORT_PROBE_TIMEOUT};
use super::host_table::{AgentCondition, require_same_class};
use super::records::MatchView;
use super::{ApiState, POLL_INTERVAL, SharedState};
use crate::node::CommandError;

const SIGNAL_RANGE: RangeInclusive<u8> = 1..=64;
const SIGKILL: u8 = 9;
const SIGTERM: u8 = 15;
const MAX_STOP_TIMEOUT_SECONDS: u32 = 3600;
/// How long a command waits for a match that is recovering.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);

/// Send a signal to the program, through the log.
#[utoipa::path(
    post, path = "/v1/matches/{name}/signal", params(("name" = String, Path)),
    request_body = SignalRequest,
    responses((status = NO_CONTENT, description = "Both members have the signal")),
)]
pub(super) async fn signal_match(
    State(state): SharedState,
    PathName(name): PathName,
    IsForwarded(is_forwarded): IsForwarded,
    JsonBody(request): JsonBody<SignalRequest>,
) -> ApiResult<StatusCode> {
    let signal = request.signal;
    if !SIGNAL_RANGE.contains(&signal) {
        return Err(RequestError::reject_request(format!("signal is {signal}; expected 1 to 64")));
    }
    let view = state.read_match(&name, request.id.as_deref()).await?;
    if is_forwarded {
        signal_locally(&state, &view, signal).await?;
    } else {
        deliver_signal(&state, view, signal).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

async fn signal_locally(state: &ApiState, view: &MatchView, signal: u8) -> ApiResult<()> {
    let result = state.node.signal_match(view.get_record().descriptor.id, signal).await;
    result.map_err(|error| RequestError::new(ErrorCode::HostUnavailable, error))
}

/// Sends `signal` to the primary, and to its successor if it fails.
async fn deliver_signal(state: &ApiState, mut view: MatchView, signal: u8) -> ApiResult<()> {
    let descriptor = view.get_record().descriptor.clone();
    let (name, id) = (&descriptor.name, descriptor.id.to_string());
    let request = ApiRequest::new(Method::POST, format_match_path(name, "/signal")?)
        .set_body(&SignalRequest { signal, id: Some(id.clone()) });
    let deliver = async {
        loop {
            view.require_running()?;
            let primary = &view.get_record().primary.host;
            if view.hosts.get_condition(primary) == AgentCondition::Live {
                let result = if primary.name == state.host_name {
                    signal_locally(state, &view, signal).await
                } else {
                    let host = &view.hosts.0[&primary.name].record.value;
                    state
                        .forward_request(host, request.clone(), SHORT_PROBE_TIMEOUT)
                        .await
                        .map(drop)
                };
                if !result.as_ref().is_err_and(|it| it.has_code(ErrorCode::HostUnavailable)) {
                    return result;
                }
            }
            sleep(POLL_INTERVAL).await;
            view = state.read_match(name, Some(&id)).await?;
        }
    };
    timeout(COMMAND_TIMEOUT, deliver).await.unwrap_or_else(|_| {
        let message = format!("match {name} had no protected primary for {COMMAND_TIMEOUT:?}");
        Err(RequestError::new(ErrorCode::Timeout, message))
    })
}

/// Stop a match.
///
/// Sends SIGTERM, and SIGKILL after the timeout. Returns once the match is over.
#[utoipa::path(
    post, path = "/v1/matches/{name}/stop", params(("name" = String, Path)),
    request_body = StopRequest,
    responses((status = OK, description = "The match is over", body = MatchInfo)),
)]
pub(super) async fn stop_match(
    State(state): SharedState,
    PathName(name): PathName,
    JsonBody(StopRequest { timeout_seconds }): JsonBody<StopRequest>,
) -> ApiResult<Json<MatchInfo>> {
    if timeout_seconds > MAX_STOP_TIMEOUT_SECONDS {
        return Err(RequestError::reject_request(format!(
            "timeout_seconds is {timeout_seconds}; the maximum is {MAX_STOP_TIMEOUT_SECONDS}"
        )));
    }
    let grace_period = Duration::from_secs(timeout_seconds.into());
    // The task sends SIGKILL even if the client disconnects.
    tokio::spawn(terminate_program(state, name, grace_period)).await?.map(Json)
}

async fn terminate_program(
    state: Arc<ApiState>,
    name: String,
    grace_period: Duration,
) -> ApiResult<MatchInfo> {
    let mut view = state.read_match(&name, None).await?;
    let id = view.get_record().descriptor.id.to_string();
    let phases = [(SIGTERM, grace_period), (SIGKILL, COMMAND_TIMEOUT)];
    for (signal, phase_timeout) in phases.into_iter().filter(|(_, timeout)| !timeout.is_zero()) {
        match deliver_signal(&state, view, signal).await {
            // A conflict means that the match is over already.
            Err(error) if !error.has_code(ErrorCode::Conflict) => return Err(error),
            _ => {}
        }
        let signaled_at = Instant::now();
        loop {
            sleep((signaled_at.elapsed() / 2).clamp(POLL_INTERVAL / 2, POLL_INTERVAL * 10)).await;
            view = state.read_match(&name, Some(&id)).await?;
            if view.require_running().is_err() {
                return Ok(view.summarize_match());
            }
            if signaled_at.elapsed() >= phase_timeout {
                break;
            }
        }
    }
    let message = format!("match {name} has not ended {COMMAND_TIMEOUT:?} after SIGKILL");
    Err(RequestError::new(ErrorCode::Timeout, message))
}

/// Move a member of a match off its host.
///
/// A primary hands over to its backup, and the new replica becomes the backup.
#[utoipa::path(
    post, path = "/v1/matches/{name}/migrate", params(("name" = String, Path)),
    request_body = MigrateRequest,
    responses((status = OK, description = "The member has left", body = MatchInfo)),
)]
pub(super) async fn migrate_match(
    State(state): SharedState,
    PathName(name): PathName,
    IsForwarded(is_forwarded): IsForwarded,
    JsonBody(request): JsonBody<MigrateRequest>,
) -> ApiResult<Json<MatchInfo>> {
    let MigrateRequest { from_host, to_host } = &request;
    for host in [from_host].into_iter().chain(to_host) {
        validate_name("host name", host).map_err(RequestError::reject_request)?;
    }
    let view = state.read_match(&name, None).await?;
    view.require_running()?;
    let source = state.read_host(from_host).await?;
    let record = view.get_record();
    if !has_member_on(record, from_host) {
        return report_migration(&view, &request);
    }
    if let Some(host) = to_host {
        if has_member_on(record, host) {
            let message = format!("host {host} already holds a member of match {name}");
            return Err(RequestError::new(ErrorCode::Conflict, message));
        }
        require_same_class(&source.record.value, &state.read_schedulable_host(host).await?)?;
    }
    if !is_forwarded && *from_host != state.host_name {
        let path = format_match_path(&name, "/migrate")?;
        let request = ApiRequest::new(Method::POST, path).set_body(&request);
        let response = state.forward_request(&source.record.value, request, LONG_PROBE_TIMEOUT);
        return Ok(Json(decode_body(response.await?.body())?));
    }
    let result = state.node.migrate_replica(record.descriptor.id, to_host.clone()).await;
    result.map_err(|error| {
        let code = match error {
            CommandError::MigrationTimeout => ErrorCode::Timeout,
            _ => ErrorCode::Conflict,
        };
        RequestError::new(code, format!("cannot move match {name} off host {from_host}: {error}"))
    })?;
    report_migration(&state.read_match(&name, None).await?, &request)
}

fn has_member_on(record: &MatchRecord, host: &str) -> bool {
    [&record.primary, &record.backup].iter().any(|member| member.host.name == host)
}

/// Answers `request` once its member has left. A failover may have replaced that member on another host.
fn report_migration(view: &MatchView, request: &MigrateRequest) -> ApiResult<Json<MatchInfo>> {
    let record = view.get_record();
    match &request.to_host {
        Some(to_host) if !has_member_on(record, to_host) => {
            let (name, from_host) = (&record.descriptor.name, &request.from_host);
            let message = format!(
                "match {name} has no member on host {from_host} to move to {to_host}: its members \
                 are on {} and {}",
                record.primary.host.name, record.backup.host.name
            );
            Err(RequestError::new(ErrorCode::Conflict, message))
        }
        _ => Ok(Json(view.summarize_match())),
    }
}

/// Remove an ended or lost match, which frees its name.
#[utoipa::path(
    delete, path = "/v1/matches/{name}", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "The match is removed")),
)]
pub(super) async fn remove_match(
    State(state): SharedState,
    PathName(name): PathName,
) -> ApiResult<StatusCode> {
    let view = state.read_match(&name, None).await?;
    let message = match view.get_state() {
        MatchState::Protected | MatchState::Recovering => {
            format!("match {name} is running; `understudy match stop {name}` ends it")
        }
        _ if state.delete_match(&view.stored.record).await? => return Ok(StatusCode::NO_CONTENT),
        _ => format!("match {name} changed during its removal"),
    };
    Err(RequestError::new(ErrorCode::Conflict, message))
}
