//! The routes, their authentication and their OpenAPI document.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::{
    AUTHORIZATION, CONTENT_SECURITY_POLICY, CONTENT_TYPE, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, delete, get, post};
use axum::{Extension, Router};
use understudy_operator::api::{ApiError, ErrorCode};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{Modify, OpenApi};

use super::error::RequestError;
use super::extract::{EmptyQuery, UrlQuery};
use super::request_limits::{RequestLimits, limit_request};
use super::{
    ApiState, SharedState, commands, hosts, listing, monitoring, overview, results, signals, start,
    stop, tokens,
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
        .route("/v1/overview", get(overview::get_overview))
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
        .route("/v1/matches/{name}/copy", post(results::copy_results))
        .merge(routes_without_query)
        .layer(Extension(start::PauseMonitor::start_monitor(state.arbiter.clone())))
        .route_layer(middleware::from_fn_with_state(RequestLimits::default(), limit_request))
        .route_layer(middleware::from_fn_with_state(state.clone(), require_operator_token))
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

impl ApiState {
    pub(super) fn has_operator_token(&self, headers: &HeaderMap) -> bool {
        let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        credentials.and_then(|text| text.split_once(' ')).is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("Bearer")
                && blake3::hash(token.trim().as_bytes()) == self.operator_token_hash
        })
    }
}

async fn require_operator_token(
    State(state): SharedState,
    request: Request,
    next: Next,
) -> Response {
    if state.has_operator_token(request.headers()) {
        return next.run(request).await;
    }
    let error =
        RequestError::new(ErrorCode::Unauthorized, "the operator token is missing or wrong");
    ([(WWW_AUTHENTICATE, "Bearer")], error).into_response()
}

async fn finish_response(State(state): SharedState, mut response: Response) -> Response {
    state.metrics.record_api_response(response.status().as_u16());
    let headers = response.headers_mut();
    headers.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(CONTENT_POLICY));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}
