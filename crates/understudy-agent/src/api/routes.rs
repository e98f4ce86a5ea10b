//! The routes and their OpenAPI document.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::middleware;
use axum::response::Response;
use axum::routing::{MethodRouter, delete, get, post};
use axum::{Extension, Router};
use understudy_operator::api::{ApiError, ErrorCode};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{Modify, OpenApi};

use super::authorization::authorize_request;
use super::error::RequestError;
use super::extract::{EmptyQuery, UrlQuery};
use super::relays;
use super::request_limits::{RequestLimits, limit_request};
use super::{
    ApiState, SharedState, allocation, commands, events, expired_matches, hosts, images, listing,
    monitoring, overview, pools, results, scoped_tokens, signals, start, stop, tokens,
};

const MAX_BODY_BYTES: usize = 1 << 20;
const CONTENT_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
                              connect-src 'self'; frame-ancestors 'none'";

#[derive(OpenApi)]
#[openapi(
    info(title = "Understudy operator API", description = "Any agent serves any request."),
    paths(
        start::start_match,
        start::get_generation,
        listing::list_matches,
        listing::get_match,
        overview::get_overview,
        commands::remove_match,
        stop::stop_match,
        signals::signal_match,
        commands::migrate_match,
        tokens::issue_tokens,
        results::read_logs,
        results::download_files,
        results::download_recording,
        results::copy_results,
        pools::create_pool,
        pools::list_pools,
        pools::get_pool,
        pools::update_pool,
        pools::remove_pool,
        pools::get_pool_generation,
        allocation::allocate_match,
        events::read_events,
        scoped_tokens::create_token,
        scoped_tokens::list_tokens,
        scoped_tokens::revoke_token,
        images::pull_image,
        relays::create_route,
        relays::list_group_routes,
        relays::get_relay_key,
        relays::get_relay_table,
        relays::restore_route,
        hosts::list_hosts,
        hosts::remove_host,
        hosts::list_replicas,
        hosts::drain_host,
        hosts::cordon_host,
        hosts::uncordon_host,
        monitoring::check_health,
        monitoring::check_readiness,
        monitoring::get_metrics,
    ),
    components(schemas(ApiError)),
    security(("operator_token" = [])),
    modifiers(&CommonParts),
)]
struct ApiDocument;

/// Adds the security scheme, and the error response of every operation.
struct CommonParts;

impl Modify for CommonParts {
    fn modify(&self, document: &mut utoipa::openapi::OpenApi) {
        use utoipa::openapi::{Content, Ref, ResponseBuilder};

        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("operator_token", scheme);
        let error_response = ResponseBuilder::new()
            .description("The request failed")
            .content("application/json", Content::new(Some(Ref::from_schema_name("ApiError"))))
            .build();
        for item in document.paths.paths.values_mut() {
            for operation in [&mut item.get, &mut item.post, &mut item.delete].into_iter().flatten()
            {
                let responses = &mut operation.responses.responses;
                responses.insert("default".into(), error_response.clone().into());
            }
        }
    }
}

pub(super) fn create_router(state: Arc<ApiState>) -> Router {
    let document = serde_json::to_vec(&ApiDocument::openapi()).expect("all maps have string keys");
    let routes_without_query = Router::new()
        .route("/v1/hosts", get(hosts::list_hosts))
        .route("/v1/hosts/{name}", delete(hosts::remove_host))
        .route("/v1/hosts/{name}/replicas", get(hosts::list_replicas))
        .route("/v1/hosts/{name}/drain", post(hosts::drain_host))
        .route("/v1/hosts/{name}/cordon", post(hosts::cordon_host))
        .route("/v1/hosts/{name}/uncordon", post(hosts::uncordon_host))
        .route("/v1/images/pull", post(images::pull_image))
        .route("/v1/relay-groups/{name}/key", get(relays::get_relay_key))
        .route("/v1/relay-groups/{name}/routes", get(relays::list_group_routes))
        .route("/v1/relay-groups/{name}/table", post(relays::restore_route))
        .route("/v1/overview", get(overview::get_overview))
        .route("/v1/pools", get(pools::list_pools))
        .route("/v1/pools/{name}", get(pools::get_pool))
        .route("/v1/pools/{name}/generation", get(pools::get_pool_generation))
        .route("/v1/pools/{name}/allocations", post(allocation::allocate_match))
        .route("/v1/matches/{name}/refresh", post(allocation::refresh_lifecycle))
        .route("/v1/tokens", get(scoped_tokens::list_tokens).post(scoped_tokens::create_token))
        .route("/v1/token-table/refresh", post(scoped_tokens::refresh_tokens))
        .route_layer(middleware::from_extractor::<UrlQuery<EmptyQuery>>());
    Router::new()
        .route("/v1/matches", get(listing::list_matches).post(start::start_match))
        .route("/v1/matches/{name}", get(listing::get_match).delete(commands::remove_match))
        .route("/v1/matches/{name}/generation", get(start::get_generation))
        .route("/v1/matches/{name}/stop", post(stop::stop_match))
        .route("/v1/matches/{name}/signal", post(signals::signal_match))
        .route("/v1/matches/{name}/migrate", post(commands::migrate_match))
        .route("/v1/matches/{name}/tokens", post(tokens::issue_tokens))
        .route("/v1/matches/{name}/logs", get(results::read_logs))
        .route("/v1/matches/{name}/files", get(results::download_files))
        .route("/v1/matches/{name}/recording", get(results::download_recording))
        .route("/v1/matches/{name}/results", post(results::handle_order))
        .route("/v1/matches/{name}/results/{part}", get(results::read_part))
        .route("/v1/matches/{name}/expiry", get(expired_matches::read_expiry))
        .route("/v1/matches/{name}/file-digest", post(results::hash_files))
        .route("/v1/matches/{name}/copy", post(results::copy_results))
        .route("/v1/pools", post(pools::create_pool))
        .route("/v1/pools/{name}", post(pools::update_pool).delete(pools::remove_pool))
        .route("/v1/events", get(events::read_events))
        .route("/v1/tokens/{name}", delete(scoped_tokens::revoke_token))
        .route("/v1/matches/{name}/routes", post(relays::create_route))
        .route("/v1/relay-groups/{name}/table", get(relays::get_relay_table))
        .merge(routes_without_query)
        .layer(Extension(start::PauseMonitor::start_monitor(state.arbiter.clone())))
        .route_layer(middleware::from_fn_with_state(RequestLimits::default(), limit_request))
        .route_layer(middleware::from_fn_with_state(state.clone(), authorize_request))
        // The routes below reveal no name of a match or host, and change nothing.
        .route("/healthz", get(monitoring::check_health))
        .route("/readyz", get(monitoring::check_readiness))
        .route("/metrics", get(monitoring::get_metrics))
        .route("/openapi.json", serve_asset("application/json", document))
        .route("/", serve_asset("text/html; charset=utf-8", include_str!("status_page/index.html")))
        .route("/status.js", serve_asset("text/javascript", include_str!("status_page/status.js")))
        .route(
            "/sections.js",
            serve_asset("text/javascript", include_str!("status_page/sections.js")),
        )
        .route("/dom.js", serve_asset("text/javascript", include_str!("status_page/dom.js")))
        .route("/status.css", serve_asset("text/css", include_str!("status_page/status.css")))
        .fallback(async |uri: Uri| {
            RequestError::new(
                ErrorCode::NotFound,
                format!("no route has the path {:.256}", uri.path()),
            )
        })
        .method_not_allowed_fallback(async |method: Method| {
            let message = format!("this path has no method {:.32}", method.as_str());
            (StatusCode::METHOD_NOT_ALLOWED, RequestError::reject_request(message))
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::map_response_with_state(state.clone(), finish_response))
        .with_state(state)
}

/// All responses share `content`.
fn serve_asset(
    content_type: &'static str,
    content: impl Into<Bytes>,
) -> MethodRouter<Arc<ApiState>> {
    get(([(CONTENT_TYPE, content_type)], content.into()))
}

async fn finish_response(State(state): SharedState, mut response: Response) -> Response {
    state.metrics.record_api_response(response.status().as_u16());
    let headers = response.headers_mut();
    headers.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(CONTENT_POLICY));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}
