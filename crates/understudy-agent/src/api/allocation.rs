//! The handler that allocates a match from a pool.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode};
use understudy_matchmaking::{AllocatedMatch, StoreError};
use understudy_operator::api::{
    AllocateRequest, Allocation, ApiError, ErrorCode, IDEMPOTENCY_KEY_HEADER, MatchState,
};
use understudy_operator::client::format_match_path;
use understudy_operator::client::transport::ApiRequest;

use super::error::{ApiResult, RequestError};
use super::extract::{EmptyBody, JsonBody, PathName};
use super::forward::SHORT_PROBE_TIMEOUT;
use super::records::MatchView;
use super::summary::apply_lifecycle;
use super::tokens::{compute_port_mask, create_tokens, validate_token_request};
use super::{ApiState, SharedState};

/// Allocate a ready match.
///
/// No match goes to two keys, and a request with an earlier key gets the same match again, from any agent.
#[utoipa::path(
    post, path = "/v1/pools/{name}/allocations",
    params(
        ("name" = String, Path),
        ("idempotency-key" = String, Header, description = "Requests with the same key get the same match"),
    ),
    request_body = AllocateRequest,
    responses((status = OK, description = "The match is allocated", body = Allocation)),
)]
pub(super) async fn allocate_match(
    State(state): SharedState,
    PathName(pool): PathName,
    headers: HeaderMap,
    JsonBody(request): JsonBody<AllocateRequest>,
) -> ApiResult<Json<Allocation>> {
    let key = headers.get(IDEMPOTENCY_KEY_HEADER).ok_or_else(|| {
        RequestError::reject_request("an allocation needs the header Idempotency-Key")
    })?;
    let started_at = Instant::now();
    let result = run_allocation(&state, &pool, key.to_str().unwrap_or_default(), &request).await;
    let outcome = match &result {
        Ok((_, true)) => "allocated",
        Ok((_, false)) => "repeated",
        Err(error) if error.has_code(ErrorCode::PoolEmpty) => "pool_empty",
        Err(_) => "failed",
    };
    state.metrics.matchmaking.record_allocation(outcome, started_at.elapsed());
    Ok(Json(result?.0))
}

/// Returns the allocation, and whether this request is known to have made it.
async fn run_allocation(
    state: &Arc<ApiState>,
    pool: &str,
    key: &str,
    request: &AllocateRequest,
) -> ApiResult<(Allocation, bool)> {
    request.tokens.iter().try_for_each(validate_token_request)?;
    let inspect_match = |name: String| async move {
        let view = state.find_match(&name).await.map_err(ApiError::from)?;
        let Some(view) = view else { return Ok(None) };
        if view.get_state() != MatchState::Protected {
            // `pool_empty` is final, but to an agent in a partition no match seems protected.
            let refusal =
                RequestError::new(ErrorCode::NoCapacity, format!("match {name} seems unprotected"));
            return match state.report_isolation::<()>(Err(refusal)).await {
                Err(error) if error.has_code(ErrorCode::HostUnavailable) => {
                    Err(ApiError::from(error).into())
                }
                _ => Ok(None),
            };
        }
        let descriptor = &view.get_record().descriptor;
        // A request that gets no tokens must take no match.
        if let Some(tokens) = &request.tokens {
            compute_port_mask(descriptor, tokens).map_err(ApiError::from)?;
        }
        Ok::<_, StoreError>(Some((descriptor.id, view)))
    };
    let store = state.get_store();
    let AllocatedMatch { name, id, lifecycle, details } =
        store.allocate_match(pool, key, request, inspect_match).await?;
    let is_new = details.is_some();
    let view = match details {
        Some(view) => view,
        None => state.read_match(&name, Some(&id.to_string())).await?,
    };
    let mut summary = view.summarize_match();
    apply_lifecycle(&mut summary, &lifecycle);
    let tokens = match request.tokens.as_ref().filter(|_| view.require_running().is_ok()) {
        Some(tokens) => create_tokens(state, view.get_record(), tokens)?,
        None => Vec::new(),
    };
    // Only a program that reports its state can ask for its allocation.
    if lifecycle.sdk_version > 0 {
        tokio::spawn(notify_primary(state.clone(), view));
    }
    Ok((Allocation { summary, tokens }, is_new))
}

/// Makes the host of the primary read the lifecycle at once. If that fails, it does so within 2 s.
async fn notify_primary(state: Arc<ApiState>, view: MatchView) -> ApiResult<()> {
    let record = view.get_record();
    let (name, host_name) = (&record.descriptor.name, &record.primary.host.name);
    if let Some(host) = view.hosts.0.get(host_name).filter(|_| *host_name != state.host_name) {
        let request = ApiRequest::new(Method::POST, format_match_path(name, "/refresh")?);
        state.forward_request(&host.record.value, request, SHORT_PROBE_TIMEOUT).await?;
    }
    Ok(())
}

/// Serves [`notify_primary`]. It is for agents only.
pub(super) async fn refresh_lifecycle(
    State(state): SharedState,
    PathName(name): PathName,
    _: EmptyBody,
) -> StatusCode {
    state.get_store().notify_change(&name);
    StatusCode::NO_CONTENT
}
