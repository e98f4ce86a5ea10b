//! Extractors whose rejections are API errors.

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use understudy_operator::api::{FORWARDED_HEADER, validate_name};

use super::error::{ApiResult, RequestError};

/// The validated name of the match or host in the URL path.
pub(super) struct PathName(pub(super) String);

impl<S: Send + Sync> FromRequestParts<S> for PathName {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = Path::<String>::from_request_parts(parts, state).await;
        let Path(name) = path.map_err(RequestError::reject_request)?;
        validate_name("name", &name).map_err(RequestError::reject_request)?;
        Ok(Self(name))
    }
}

/// The query string of the URL.
pub(super) struct UrlQuery<T>(pub(super) T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for UrlQuery<T> {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let Query(query) = Query::try_from_uri(&parts.uri).map_err(RequestError::reject_request)?;
        Ok(Self(query))
    }
}

/// The query or the body of a route that has no parameters there.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EmptyQuery {}

/// Rejects a body with any field.
pub(super) type EmptyBody = JsonBody<EmptyQuery>;

/// A JSON body, whatever its declared content type. An empty body is an empty object.
pub(super) struct JsonBody<T>(pub(super) T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = RequestError;

    async fn from_request(request: Request, state: &S) -> ApiResult<Self> {
        let body =
            Bytes::from_request(request, state).await.map_err(RequestError::reject_request)?;
        serde_json::from_slice(if body.is_empty() { b"{}" } else { &body })
            .map(Self)
            .map_err(|error| RequestError::reject_request(format!("invalid JSON body: {error}")))
    }
}

/// Whether another agent has chosen this host for the request, which is then not forwarded again.
pub(super) struct IsForwarded(pub(super) bool);

impl<S: Send + Sync> FromRequestParts<S> for IsForwarded {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Ok(Self(parts.headers.contains_key(FORWARDED_HEADER)))
    }
}
