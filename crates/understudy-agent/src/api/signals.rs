//! The handler that signals a match, and the delivery of a signal through failovers.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use tokio::time::{sleep, timeout};
use understudy_core::replica::SignalCommand;
use understudy_operator::api::{ErrorCode, IDEMPOTENCY_KEY_HEADER, MatchQuery, SignalRequest};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::{ApiRequest, parse_header};
use understudy_protocol::ids::{MatchId, SignalId};
use understudy_protocol::records::Member;

use super::error::{ApiResult, RequestError};
use super::extract::{IsForwarded, JsonBody, PathName, UrlQuery};
use super::forward::SHORT_PROBE_TIMEOUT;
use super::host_table::AgentCondition;
use super::records::MatchView;
use super::{ApiState, POLL_INTERVAL, SharedState};
use crate::node::CommandError;

const SIGNAL_RANGE: RangeInclusive<u8> = 1..=64;
/// How long a signal waits for a match that is recovering.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(30);
/// A primary answers within a second, unless the thread that runs it hangs.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

/// In the response to a forwarded signal, the stop age in milliseconds: the time since the program
/// received the SIGTERM of a stop.
const STOP_AGE_HEADER: &str = "understudy-stop-age-milliseconds";

fn create_forwarded_response(stop_age: Duration) -> Response {
    (StatusCode::NO_CONTENT, [(STOP_AGE_HEADER, stop_age.as_millis().to_string())]).into_response()
}

/// Send a signal to the program, through the log.
#[utoipa::path(
    post, path = "/v1/matches/{name}/signal",
    params(
        ("name" = String, Path),
        MatchQuery,
        ("idempotency-key" = Option<String>, Header,
            description = "Requests with the same key and signal deliver it once"),
    ),
    request_body = SignalRequest,
    responses((status = NO_CONTENT, description = "A commit quorum has the signal")),
)]
pub(super) async fn signal_match(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<MatchQuery>,
    IsForwarded(is_forwarded): IsForwarded,
    headers: HeaderMap,
    JsonBody(request): JsonBody<SignalRequest>,
) -> ApiResult<Response> {
    let number = request.signal;
    if !SIGNAL_RANGE.contains(&number) {
        return Err(RequestError::reject_request(format!("signal is {number}; expected 1 to 64")));
    }
    if i32::from(number) == rustix::process::Signal::STOP.as_raw() {
        let message = format!("signal is {number} (SIGSTOP), but a match cannot be suspended");
        return Err(RequestError::reject_request(message));
    }
    if query.id.is_some() && request.id.is_some() && query.id != request.id {
        return Err(RequestError::reject_request("the query and the body have different ids"));
    }
    let key = headers.get(IDEMPOTENCY_KEY_HEADER);
    let expected_id = query.id.as_deref().or(request.id.as_deref());
    // The key of a forwarded request is the identifier that the first agent has derived.
    let forwarded_id = key.filter(|_| is_forwarded).and_then(|key| key.to_str().ok()?.parse().ok());
    let derive_id = || derive_signal_id(key.map(|key| key.as_bytes()), number);
    let command = SignalCommand { id: forwarded_id.map_or_else(derive_id, SignalId), number };
    // The first agent has read the record, and a primary plays on while its host cannot.
    let match_id = expected_id.and_then(|id| u64::from_str_radix(id, 16).ok());
    if let Some(match_id) = match_id.filter(|_| forwarded_id.is_some()) {
        match state.node.signal_match(MatchId(match_id), command).await {
            Err(CommandError::NotHosted) => {}
            result => return result.map(create_forwarded_response).map_err(convert_error),
        }
    }
    let view = state.read_match(&name, expected_id).await?;
    if is_forwarded {
        let result = accept_forwarded_signal(&state, &view, command).await;
        return result.map(create_forwarded_response);
    }
    state.report_isolation(deliver_signal(&state, view, command, SIGNAL_TIMEOUT).await).await?;
    Ok(StatusCode::NO_CONTENT.into_response())
}

/// Gives `command` to the replica on this host. The host of a follower passes it to the primary.
/// Returns the stop age.
async fn accept_forwarded_signal(
    state: &ApiState,
    view: &MatchView,
    command: SignalCommand,
) -> ApiResult<Duration> {
    let record = view.get_record();
    if record.list_followers().any(|member| member.host.name == state.host_name) {
        signal_member(state, view, &record.primary, command).await
    } else {
        signal_locally(state, view, command).await
    }
}

/// Returns an identifier that differs from those of a stop. Without a `key` it is random.
fn derive_signal_id(key: Option<&[u8]>, number: u8) -> SignalId {
    let hash_key = |key| {
        let mut bytes = [0; 8];
        blake3::Hasher::new().update(&[number]).update(key).finalize_xof().fill(&mut bytes);
        u64::from_le_bytes(bytes)
    };
    SignalId(key.map_or_else(|| fastrand::u64(..), hash_key) | 1 << 63)
}

async fn signal_locally(
    state: &ApiState,
    view: &MatchView,
    command: SignalCommand,
) -> ApiResult<Duration> {
    state.node.signal_match(view.get_record().descriptor.id, command).await.map_err(convert_error)
}

fn convert_error(error: CommandError) -> RequestError {
    match error {
        CommandError::TooManySignals => RequestError::new(ErrorCode::Conflict, error),
        _ => RequestError::new(ErrorCode::HostUnavailable, error),
    }
}

/// Gives `command` to the host of `member`. That of a follower passes it to the primary.
/// Returns the stop age.
async fn signal_member(
    state: &ApiState,
    view: &MatchView,
    Member { host, .. }: &Member,
    command: SignalCommand,
) -> ApiResult<Duration> {
    let create_error = || {
        RequestError::new(ErrorCode::HostUnavailable, format!("host {} does not answer", host.name))
    };
    // Missing heartbeats may be a fault of this host.
    if view.hosts.get_condition(host) > AgentCondition::Silent {
        return Err(create_error());
    }
    let descriptor = &view.get_record().descriptor;
    let request = ApiRequest::new(Method::POST, format_match_path(&descriptor.name, "/signal")?)
        .set_body(&SignalRequest { signal: command.number, id: Some(descriptor.id.to_string()) })
        .set_idempotency_key(command.id.0.to_string());
    let attempt = async {
        if host.name == state.host_name {
            return signal_locally(state, view, command).await;
        }
        let record = &view.hosts.0[&host.name].record.value;
        let response = state.forward_request(record, request, SHORT_PROBE_TIMEOUT).await?;
        Ok(Duration::from_millis(parse_header(response.headers(), STOP_AGE_HEADER).unwrap_or(0)))
    };
    timeout(ATTEMPT_TIMEOUT, attempt).await.map_err(|_| create_error())?
}

/// Repeats `command` to the primary and to its successors until it is committed. It fails with
/// `Conflict` if the match is over or lost, and with `Timeout` if it is frozen for `frozen_timeout`.
/// Returns the stop age.
pub(super) async fn deliver_signal(
    state: &ApiState,
    mut view: MatchView,
    command: SignalCommand,
    frozen_timeout: Duration,
) -> ApiResult<Duration> {
    let deadline = Instant::now() + frozen_timeout;
    loop {
        // Only an attempt after the deadline shows that the match is frozen, and not this agent.
        let is_last_attempt = Instant::now() >= deadline;
        let record = view.get_record();
        // The signal may have ended the match before its commit was reported.
        if record.end.as_ref().is_some_and(|end| end.latest_signal == Some(command.id)) {
            return Ok(Duration::ZERO);
        }
        view.require_running()?;
        // This agent may be cut off from a primary that plays.
        for member in record.list_members() {
            match signal_member(state, &view, member, command).await {
                // A host without the arbiter and without the primary cannot pass the signal on.
                Err(error)
                    if error.has_code(ErrorCode::HostUnavailable)
                        || error.has_code(ErrorCode::ArbiterUnavailable) => {}
                result => return result,
            }
        }
        if is_last_attempt {
            let message = format!(
                "match {} had no protected primary for {frozen_timeout:?}; it may receive the \
                 signal when it resumes",
                record.descriptor.name
            );
            return Err(RequestError::new(ErrorCode::Timeout, message));
        }
        sleep(POLL_INTERVAL).await;
        view = state.reread_match(&view).await?;
    }
}
