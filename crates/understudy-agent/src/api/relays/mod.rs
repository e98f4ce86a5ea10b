//! The handlers of routes and of what relays read.

mod store;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use understudy_operator::api::{
    CreateRouteRequest, CreatedRoute, ErrorCode, MatchQuery, RelayGroupKey, RelayRoute, RelayTable,
    RelayTableQuery, RouteInfo,
};
use understudy_protocol::ids::Revision;
use understudy_protocol::player::MAX_SESSION_COUNT;
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::records::MatchDescriptor;
use understudy_protocol::relay::{RELAY_TOKEN_LIFETIME, RelayKey};
use understudy_protocol::token::{ConnectToken, TokenClaims};

use self::store::{RouteRecord, RouteSweeper, list_routes};
use super::error::{ApiResult, RequestError};
use super::extract::{JsonBody, PathName, UrlQuery};
use super::{ApiState, SharedState};
use crate::clock::read_wall_time;
use crate::token_agents::choose_token_agents;

/// The least time between two sweeps. It is longer if they would take more than a tenth of the time.
const SWEEP_INTERVAL: Duration = Duration::from_secs(3);

impl RouteRecord {
    fn describe_route(&self) -> RouteInfo {
        RouteInfo {
            match_name: self.match_name.clone(),
            match_id: self.match_id.to_string(),
            ports: self.ports.iter().map(Port::to_string).collect(),
            public_port: self.public_port,
            client_limit: self.client_limit,
        }
    }
}

/// Returns the route that `request` asks for, without its public port.
fn build_route(
    descriptor: &MatchDescriptor,
    request: &CreateRouteRequest,
) -> ApiResult<RouteRecord> {
    let transports = match request.routing_token_count {
        0 => &[Transport::Udp, Transport::Tcp][..],
        _ => &[Transport::Udp],
    };
    let find_index = |&transport| {
        descriptor.ports.iter().position(|port| {
            port.transport == transport && request.port.is_none_or(|number| number == port.number)
        })
    };
    let indexes: Vec<_> = transports.iter().filter_map(find_index).collect();
    if indexes.is_empty() {
        let ports = Vec::from_iter(descriptor.ports.iter().map(Port::to_string)).join(", ");
        let kind = if request.routing_token_count == 0 { "port" } else { "UDP port" };
        return Err(RequestError::reject_request(format!(
            "match {} does not have the requested {kind}; it has {ports}",
            descriptor.name
        )));
    }
    Ok(RouteRecord {
        match_id: descriptor.id,
        match_name: descriptor.name.clone(),
        ports: indexes.iter().map(|&index| descriptor.ports[index]).collect(),
        port_mask: indexes.iter().fold(0, |mask, index| mask | 1 << index),
        public_port: None,
        client_limit: request.client_limit,
        is_released: false,
    })
}

/// Make the relays of a group serve a match until it ends. A repeated request returns the same route.
#[utoipa::path(
    post, path = "/v1/matches/{name}/routes", params(("name" = String, Path), MatchQuery),
    request_body = CreateRouteRequest,
    responses((status = OK, description = "The route", body = CreatedRoute)),
)]
pub(super) async fn create_route(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<MatchQuery>,
    JsonBody(request): JsonBody<CreateRouteRequest>,
) -> ApiResult<Json<CreatedRoute>> {
    request.validate_values().map_err(RequestError::reject_request)?;
    let view = state.read_match(&name, query.id.as_deref()).await?;
    view.require_running()?;
    let route = build_route(&view.get_record().descriptor, &request)?;

    let CreateRouteRequest { relay_group, min_public_port, max_public_port, .. } = &request;
    let public_ports =
        (request.routing_token_count == 0).then_some(*min_public_port..=*max_public_port);
    let arbiter = state.arbiter.create_advisory_client();
    let route = store::create_route(&arbiter, relay_group, route, public_ports).await?.ok_or_else(|| {
        let message = format!(
            "relay group {relay_group} has no free port from {min_public_port} to {max_public_port}"
        );
        RequestError::new(ErrorCode::NoCapacity, message)
    })?;
    let key = RelayKey::from_cluster_key(&state.cluster_key, relay_group);
    let routing_tokens = (0..request.routing_token_count)
        .map(|_| key.issue_routing_token(route.match_id, route.ports[0].number).to_string());
    Ok(Json(CreatedRoute {
        routing_tokens: routing_tokens.collect(),
        route: route.describe_route(),
    }))
}

/// List the routes of a relay group.
#[utoipa::path(
    get, path = "/v1/relay-groups/{name}/routes", params(("name" = String, Path)),
    responses((status = OK, description = "The routes", body = Vec<RouteInfo>)),
)]
pub(super) async fn list_group_routes(
    State(state): SharedState,
    PathName(group): PathName,
) -> ApiResult<Json<Vec<RouteInfo>>> {
    let list = list_routes(&state.arbiter.create_advisory_client(), &group, None).await?;
    let routes = list.records.iter().map(|(_, stored)| &stored.value).filter(|it| !it.is_released);
    Ok(Json(routes.map(RouteRecord::describe_route).collect()))
}

/// Get the secret of a relay group. Every name is a group.
#[utoipa::path(
    get, path = "/v1/relay-groups/{name}/key", params(("name" = String, Path)),
    responses((status = OK, description = "The secret", body = RelayGroupKey)),
)]
pub(super) async fn get_relay_key(
    State(state): SharedState,
    PathName(group): PathName,
) -> Json<RelayGroupKey> {
    Json(RelayGroupKey { key: RelayKey::from_cluster_key(&state.cluster_key, &group) })
}

/// Get the routes of a relay group with their connect tokens, as its relays do.
#[utoipa::path(
    get, path = "/v1/relay-groups/{name}/table", params(("name" = String, Path), RelayTableQuery),
    responses((status = OK, description = "The routes", body = RelayTable)),
)]
pub(super) async fn get_relay_table(
    State(state): SharedState,
    PathName(group): PathName,
    UrlQuery(query): UrlQuery<RelayTableQuery>,
) -> ApiResult<Json<RelayTable>> {
    let arbiter = state.arbiter.create_advisory_client();
    let mut changed_since = query.changed_since.map(Revision);
    let mut list = list_routes(&arbiter, &group, changed_since).await?;
    // No change shows a lost record. That read may have been the first to meet the loss.
    if changed_since.take_if(|revision| arbiter.predates_data_loss(*revision)).is_some() {
        list = list_routes(&arbiter, &group, None).await?;
    }
    let hosts = state.node.get_membership().list_hosts();
    let mut agents = Vec::from_iter(hosts.iter().map(|it| it.record.identity.player_address));
    agents.push(state.node.get_membership().get_local_record().identity.player_address);
    agents.sort_unstable();
    agents.dedup();
    let token_agents = choose_token_agents(&[], hosts);
    let claims = TokenClaims {
        player_id: RelayKey::from_cluster_key(&state.cluster_key, &group).compute_player_id(),
        expires_at: read_wall_time() + RELAY_TOKEN_LIFETIME,
        session_limit: MAX_SESSION_COUNT as u32,
    };
    let routes = list.records.into_iter().map(|(id, stored)| {
        let RouteRecord { match_id, match_name, ports, public_port, client_limit, .. } =
            stored.value;
        let claims = claims.limit_ports(stored.value.port_mask);
        let token = (!stored.value.is_released).then(|| {
            let keys = state.cluster_key.derive_match_keys(match_id);
            let (secret, agents) =
                (keys.derive_token_secret(&match_name, &claims), token_agents.clone());
            ConnectToken { match_id, match_name, ports, agents, claims, secret }
        });
        RelayRoute { id, public_port, client_limit, token }
    });
    let (revision, is_complete) = (list.revision.0, changed_since.is_none());
    Ok(Json(RelayTable { revision, agents, routes: routes.collect(), is_complete }))
}

/// Store a route of an earlier table again, as relays do after the arbiter has lost it.
#[utoipa::path(
    post, path = "/v1/relay-groups/{name}/table", params(("name" = String, Path)),
    request_body = RelayRoute,
    responses((status = OK, description = "The stored route", body = RouteInfo)),
)]
pub(super) async fn restore_route(
    State(state): SharedState,
    PathName(group): PathName,
    JsonBody(request): JsonBody<RelayRoute>,
) -> ApiResult<Json<RouteInfo>> {
    let token = request.validate_values().map_err(RequestError::reject_request)?;
    let route = RouteRecord {
        match_id: token.match_id,
        match_name: token.match_name.clone(),
        ports: token.ports.clone(),
        port_mask: token.claims.get_port_mask(),
        public_port: request.public_port,
        client_limit: request.client_limit,
        is_released: false,
    };
    let stored =
        store::restore_route(&state.arbiter.create_advisory_client(), &group, route).await?;
    stored.map(|route| Json(route.describe_route())).ok_or_else(|| {
        let message = format!("another match has the public port of match {}", token.match_name);
        RequestError::new(ErrorCode::Conflict, message)
    })
}

/// Frees the routes of ended matches while this agent leads its compatibility class. It never returns.
pub async fn run_route_sweeper(state: Arc<ApiState>) {
    let (arbiter, mut sweeper) = (state.arbiter.create_advisory_client(), RouteSweeper::default());
    let mut sweep_duration = Duration::ZERO;
    loop {
        tokio::time::sleep(SWEEP_INTERVAL.max(9 * sweep_duration)).await;
        let started_at = Instant::now();
        sweep_duration = Duration::ZERO;
        if state.is_first_agent_of_class() {
            match sweeper.sweep_routes(&arbiter, Instant::now).await {
                Ok(()) => sweep_duration = started_at.elapsed(),
                Err(error) => tracing::debug!(%error, "cannot free the routes of ended matches"),
            }
        }
    }
}
