//! The handlers of pools, and the operations that their keepers need.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use understudy_matchmaking::{Fleet, run_keepers, run_sweeper};
use understudy_operator::api::{
    ApiError, CreatePoolRequest, MatchInfo, NameGeneration, PoolFailure, PoolInfo, PoolQuery,
    StartMatchRequest, TokenScope, UpdatePoolRequest,
};
use understudy_protocol::compatibility::predates_quorum;
use understudy_protocol::ids::AgentId;

use super::authorization::Caller;
use super::commands::remove_ended_match;
use super::error::{ApiResult, RequestError};
use super::extract::{EmptyBody, JsonBody, PathName, UrlQuery};
use super::images::pin_image;
use super::scoped_tokens::follow_token_table;
use super::start::start_pool_match;
use super::stop::{POOL_GRACE_PERIOD, end_match};
use super::unverified_matches::stop_idle_matches;
use super::{ApiState, POLL_INTERVAL, SharedState};

/// How long a removal waits for the unallocated matches to stop.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);

/// Keeps the pools, and deletes expired keys, where that is the duty of this agent. It never returns.
pub async fn run_matchmaking(state: Arc<ApiState>, retention: Duration) {
    let (store, fleet) = (state.get_store(), Arc::new(AgentFleet(state.clone())));
    tokio::join!(
        run_keepers(store.clone(), fleet.clone()),
        run_sweeper(store.clone(), fleet),
        stop_idle_matches(&state, retention),
        follow_token_table(&state),
    );
}

struct AgentFleet(Arc<ApiState>);

impl Fleet for AgentFleet {
    fn get_own_agent(&self) -> AgentId {
        self.0.node.get_host().identity.agent
    }

    fn list_running_agents(&self) -> Vec<AgentId> {
        (self.0.node.get_membership().list_operational_hosts().into_iter())
            .filter(|host| !predates_quorum(&host.record.compatibility_class))
            .map(|host| host.record.identity.agent)
            .collect()
    }

    async fn find_match(&self, name: &str) -> Result<Option<MatchInfo>, ApiError> {
        Ok(self.0.find_match(name).await?.map(|view| view.summarize_match()))
    }

    async fn start_match(
        &self,
        request: StartMatchRequest,
        generation: u64,
    ) -> Result<MatchInfo, ApiError> {
        Ok(start_pool_match(&self.0, request, generation).await?)
    }

    async fn stop_match(&self, summary: &MatchInfo, should_remove: bool) -> Result<(), ApiError> {
        let mut view = self.0.read_match(&summary.name, Some(&summary.id)).await?;
        if view.get_record().end.is_none() {
            view = end_match(self.0.clone(), view, POOL_GRACE_PERIOD).await?;
        }
        if should_remove {
            remove_ended_match(self.0.clone(), view).await?;
        }
        Ok(())
    }

    fn report_pool(&self, name: &str, pool: Option<&PoolInfo>) {
        self.0.metrics.matchmaking.set_pool(name, pool);
    }
}

/// Validates `request`, and resolves the tag of its image, so that all matches run the same build.
async fn prepare_change(
    state: &ApiState,
    name: &str,
    mut request: UpdatePoolRequest,
) -> ApiResult<UpdatePoolRequest> {
    request.validate_values(name).map_err(RequestError::reject_request)?;
    if let Some(template) = &mut request.template {
        pin_image(state, template).await?;
    }
    Ok(request)
}

/// Create a pool.
///
/// Its matches start in the background. An equal request succeeds again.
#[utoipa::path(
    post, path = "/v1/pools", params(PoolQuery), request_body = CreatePoolRequest,
    responses((status = OK, description = "The pool exists", body = PoolInfo)),
)]
pub(super) async fn create_pool(
    State(state): SharedState,
    UrlQuery(query): UrlQuery<PoolQuery>,
    JsonBody(CreatePoolRequest { name, warm_count, template }): JsonBody<CreatePoolRequest>,
) -> ApiResult<Json<PoolInfo>> {
    let change = UpdatePoolRequest { warm_count: Some(warm_count), template: Some(template) };
    let template = prepare_change(&state, &name, change).await?.template.unwrap_or_default();
    let request = CreatePoolRequest { name: name.clone(), warm_count, template };
    state.get_store().create_pool(request, query.generation).await?;
    Ok(Json(state.get_store().get_pool(&name).await?))
}

/// Change the size or the template of a pool.
///
/// Only matches that are not allocated are replaced, each once its replacement is ready and the template has had ready
/// matches for a minute without an early exit.
#[utoipa::path(
    post, path = "/v1/pools/{name}", params(("name" = String, Path), PoolQuery),
    request_body = UpdatePoolRequest,
    responses((status = OK, description = "The pool is changed", body = PoolInfo)),
)]
pub(super) async fn update_pool(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<PoolQuery>,
    JsonBody(request): JsonBody<UpdatePoolRequest>,
) -> ApiResult<Json<PoolInfo>> {
    let request = prepare_change(&state, &name, request).await?;
    state.get_store().update_pool(&name, request, query.generation).await?;
    Ok(Json(state.get_store().get_pool(&name).await?))
}

/// Remove a pool.
///
/// Waits up to 30 s until its unallocated matches have stopped. Allocated ones play on.
#[utoipa::path(
    delete, path = "/v1/pools/{name}", params(("name" = String, Path), PoolQuery),
    responses((status = NO_CONTENT, description = "The pool is removed")),
)]
pub(super) async fn remove_pool(
    State(state): SharedState,
    PathName(name): PathName,
    UrlQuery(query): UrlQuery<PoolQuery>,
    _: EmptyBody,
) -> ApiResult<StatusCode> {
    let (store, started_at) = (state.get_store(), Instant::now());
    store.remove_pool(&name, query.generation).await?;
    while started_at.elapsed() < REMOVAL_TIMEOUT
        && store.count_unallocated_matches(&name).await.is_ok_and(|count| count > 0)
    {
        tokio::time::sleep(POLL_INTERVAL.max(started_at.elapsed() / 8)).await;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Get the generation of the name of a pool.
///
/// Pass it to all attempts of one change. The pool need not exist.
#[utoipa::path(
    get, path = "/v1/pools/{name}/generation", params(("name" = String, Path)),
    responses((status = OK, description = "The generation", body = NameGeneration)),
)]
pub(super) async fn get_pool_generation(
    State(state): SharedState,
    PathName(name): PathName,
) -> ApiResult<Json<NameGeneration>> {
    Ok(Json(NameGeneration { generation: state.get_store().get_pool_generation(&name).await? }))
}

/// Describe a pool.
#[utoipa::path(
    get, path = "/v1/pools/{name}", params(("name" = String, Path)),
    responses((status = OK, description = "The pool", body = PoolInfo)),
)]
pub(super) async fn get_pool(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
    PathName(name): PathName,
) -> ApiResult<Json<PoolInfo>> {
    Ok(Json(redact_pool(state.get_store().get_pool(&name).await?, caller)))
}

/// List pools.
#[utoipa::path(
    get, path = "/v1/pools",
    responses((status = OK, description = "All pools, sorted by name", body = Vec<PoolInfo>)),
)]
pub(super) async fn list_pools(
    State(state): SharedState,
    Extension(caller): Extension<Caller>,
) -> ApiResult<Json<Vec<PoolInfo>>> {
    let pools = state.get_store().list_pools().await?;
    Ok(Json(pools.into_iter().map(|pool| redact_pool(pool, caller)).collect()))
}

/// The arguments and the environment of a template can hold secrets. So can the output of a program, which
/// follows the first line of a failure.
fn redact_pool(mut pool: PoolInfo, caller: Caller) -> PoolInfo {
    if let Some(PoolFailure { reason, .. }) = &mut pool.failure
        && caller == Caller::Scoped(TokenScope::Matchmaker)
        && let Some(line_length) = reason.find('\n')
    {
        reason.replace_range(line_length.., " (omitted)");
    }
    PoolInfo { template: pool.template.filter(|_| caller == Caller::Operator), ..pool }
}
