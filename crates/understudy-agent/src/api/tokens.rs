//! The handler that issues connect tokens.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use understudy_operator::api::{IssueTokensRequest, MatchQuery, TokenList};
use understudy_protocol::program::Port;
use understudy_protocol::records::{MatchDescriptor, MatchRecord};
use understudy_protocol::token::{TokenClaims, generate_random_bytes, issue_token};

use super::error::{ApiResult, RequestError};
use super::extract::{JsonBody, PathName, UrlQuery};
use super::{ApiState, SharedState};
use crate::clock::read_wall_time;
use crate::token_agents::choose_token_agents;

const MAX_TOKEN_COUNT: u32 = 10_000;

/// Issue connect tokens.
#[utoipa::path(
    post, path = "/v1/matches/{name}/tokens", params(("name" = String, Path), MatchQuery),
    request_body = IssueTokensRequest,
    responses((status = OK, description = "The tokens", body = TokenList)),
)]
pub(super) async fn issue_tokens(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<MatchQuery>,
    JsonBody(request): JsonBody<IssueTokensRequest>,
) -> ApiResult<Json<TokenList>> {
    validate_token_request(&request)?;
    let view = state.read_match(&name, query.id.as_deref()).await?;
    view.require_running()?;
    Ok(Json(TokenList { tokens: create_tokens(&state, view.get_record(), &request)? }))
}

pub(super) fn validate_token_request(request: &IssueTokensRequest) -> ApiResult<()> {
    let IssueTokensRequest { count, session_limit, lifetime_seconds, .. } = *request;
    if !(1..=MAX_TOKEN_COUNT).contains(&count) {
        let message = format!("count is {count}; expected 1 to {MAX_TOKEN_COUNT}");
        return Err(RequestError::reject_request(message));
    }
    if session_limit == 0 || lifetime_seconds == 0 {
        let message = "session_limit and lifetime_seconds must be at least 1";
        return Err(RequestError::reject_request(message));
    }
    Ok(())
}

pub(super) fn create_tokens(
    state: &ApiState,
    record: &MatchRecord,
    request: &IssueTokensRequest,
) -> ApiResult<Vec<String>> {
    let IssueTokensRequest { count, player_id, session_limit, lifetime_seconds, .. } = *request;
    let port_mask = compute_port_mask(&record.descriptor, request)?;
    let members = Vec::from_iter(record.list_members().map(|member| member.host.player_address));
    let agents = choose_token_agents(&members, state.node.get_membership().list_hosts());
    let first_player_id = player_id.unwrap_or_else(|| u64::from_le_bytes(generate_random_bytes()));
    let expires_at = read_wall_time() + Duration::from_secs(lifetime_seconds.into());
    let create_token = |index: u32| {
        let player_id = first_player_id.wrapping_add(index.into());
        let claims = TokenClaims { player_id, expires_at, session_limit };
        let claims = port_mask.map_or(claims, |port_mask| claims.limit_ports(port_mask));
        issue_token(&state.cluster_key, &record.descriptor, claims, agents.clone()).to_string()
    };
    Ok((0..count).map(create_token).collect())
}

/// Returns one bit for the index of each port that `request` names, or `None` if it names none.
pub(super) fn compute_port_mask(
    descriptor: &MatchDescriptor,
    request: &IssueTokensRequest,
) -> ApiResult<Option<u16>> {
    let mut port_mask = None;
    for port in Port::list_ports(&request.udp_ports, &request.tcp_ports) {
        let index = descriptor.ports.iter().position(|other| *other == port).ok_or_else(|| {
            RequestError::reject_request(format!("match {} has no port {port}", descriptor.name))
        })?;
        *port_mask.get_or_insert(0) |= 1 << index;
    }
    Ok(port_mask)
}
