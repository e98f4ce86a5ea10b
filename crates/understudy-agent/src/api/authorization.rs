//! Decides who has sent a request, and whether its token allows it.

use axum::extract::{MatchedPath, Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use understudy_operator::api::{ErrorCode, FORWARDED_HEADER, SCOPED_TOKEN_PREFIX, TokenScope};

use super::error::{ApiResult, RequestError};
use super::{ApiState, SharedState};

/// The sender of a request, which handlers get as an extension.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Caller {
    Operator,
    Scoped(TokenScope),
}

/// Returns whether `scope` allows a route. One that is not named here needs the operator token.
///
/// No scope reads the files or the recording of a match, which can hold its memory and its secrets.
fn is_allowed(scope: TokenScope, method: &Method, route: &str) -> bool {
    use TokenScope::{Matchmaker, ReadOnly, Relay};

    let scopes: &[_] = match (method.as_str(), route) {
        ("GET", "/v1/matches" | "/v1/matches/{name}") => &[ReadOnly, Matchmaker],
        ("GET", "/v1/pools" | "/v1/pools/{name}" | "/v1/events") => &[ReadOnly, Matchmaker],
        ("GET", "/v1/matches/{name}/logs" | "/v1/overview") => &[ReadOnly],
        ("GET", "/v1/hosts" | "/v1/hosts/{name}/replicas") => &[ReadOnly],
        ("POST", "/v1/pools/{name}/allocations" | "/v1/matches/{name}/stop") => &[Matchmaker],
        ("POST", "/v1/matches/{name}/tokens") => &[Matchmaker, Relay],
        ("POST", "/v1/matches/{name}/routes") => &[Matchmaker],
        ("GET", "/v1/relay-groups/{name}/routes") => &[ReadOnly, Matchmaker],
        ("GET", "/v1/relay-groups/{name}/key" | "/v1/relay-groups/{name}/table") => &[Relay],
        ("POST", "/v1/relay-groups/{name}/table") => &[Relay],
        _ => &[],
    };
    scopes.contains(&scope)
}

fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then_some(token.trim())
}

impl ApiState {
    fn is_operator_token(&self, token: &str) -> bool {
        blake3::hash(token.as_bytes()) == self.operator_token_hash
    }

    /// Returns whether `headers` have a token that was valid lately. It only decides the limits of a connection.
    pub(super) fn has_known_token(&self, headers: &HeaderMap) -> bool {
        find_bearer_token(headers).is_some_and(|token| {
            self.is_operator_token(token) || self.tokens.store.find_known_scope(token).is_some()
        })
    }

    async fn identify_caller(&self, headers: &HeaderMap) -> ApiResult<Caller> {
        let message = match find_bearer_token(headers) {
            Some(token) if self.is_operator_token(token) => return Ok(Caller::Operator),
            Some(token) if token.starts_with(SCOPED_TOKEN_PREFIX) => {
                // The cause names the addresses of the arbiter, and the caller is not authenticated yet.
                let hide_cause = |_| {
                    let message = "arbiter unavailable: the token cannot be checked";
                    RequestError::new(ErrorCode::ArbiterUnavailable, message)
                };
                match self.tokens.store.find_scope(token).await.map_err(hide_cause)? {
                    Some(scope) => return Ok(Caller::Scoped(scope)),
                    None => "the token is unknown, revoked or expired",
                }
            }
            _ => "the operator token is missing or wrong",
        };
        Err(RequestError::new(ErrorCode::Unauthorized, message))
    }
}

pub(super) async fn authorize_request(
    State(state): SharedState,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Response {
    let caller = match state.identify_caller(request.headers()).await {
        Ok(caller) => caller,
        Err(error) if error.has_code(ErrorCode::Unauthorized) => {
            return ([(WWW_AUTHENTICATE, "Bearer")], error).into_response();
        }
        Err(error) => return error.into_response(),
    };
    if let Caller::Scoped(scope) = caller {
        // A handler skips its checks for a request that another agent has made.
        let is_allowed = is_allowed(scope, request.method(), route.as_str())
            && !request.headers().contains_key(FORWARDED_HEADER);
        state.metrics.matchmaking.record_scoped_request(scope, is_allowed);
        if !is_allowed {
            let message = format!(
                "a {scope} token does not allow {:.32} {}",
                request.method().as_str(),
                route.as_str()
            );
            return RequestError::new(ErrorCode::Forbidden, message).into_response();
        }
    }
    request.extensions_mut().insert(caller);
    next.run(request).await
}
