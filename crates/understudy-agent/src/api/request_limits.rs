//! The bounds of the whole agent on authenticated requests. Beyond one, a request gets a 503.

use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use understudy_operator::api::ErrorCode;

use super::error::{ApiResult, RequestError};

/// Two full HTTP/2 connections.
const MAX_REQUEST_COUNT: usize = 8192;
/// The bound on responses that their clients have not read.
const MAX_UNSENT_BYTES: usize = 256 << 20;
/// A smaller response is always sent, so that unread downloads block no command.
const MIN_COUNTED_BYTES: u64 = 16 << 10;

#[derive(Clone)]
pub(super) struct RequestLimits {
    requests: Arc<Semaphore>,
    unsent_bytes: Arc<Semaphore>,
}

impl Default for RequestLimits {
    fn default() -> Self {
        Self {
            requests: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
            unsent_bytes: Arc::new(Semaphore::new(MAX_UNSENT_BYTES)),
        }
    }
}

/// A body that counts against `MAX_UNSENT_BYTES` until the connection has written its last byte.
struct CountedBody {
    content: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for CountedBody {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

pub(super) async fn limit_request(
    State(limits): State<RequestLimits>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let refuse = |message| RequestError::new(ErrorCode::HostUnavailable, message);
    let _permit = (limits.requests.try_acquire())
        .map_err(|_| refuse(format!("the agent is serving {MAX_REQUEST_COUNT} requests")))?;
    let is_read = request.method() == Method::GET;
    let response = next.run(request).await;
    let length = response.body().size_hint().exact();
    let Some(length) = length.filter(|&length| is_read && length >= MIN_COUNTED_BYTES) else {
        return Ok(response);
    };
    let counted_bytes = length.min(MAX_UNSENT_BYTES as u64) as u32;
    let permit = limits.unsent_bytes.try_acquire_many_owned(counted_bytes).map_err(|_| {
        refuse(format!("clients have not read {} MiB of responses", MAX_UNSENT_BYTES >> 20))
    })?;
    let (head, body) = response.into_parts();
    let content = to_bytes(body, usize::MAX).await.map_err(anyhow::Error::from)?;
    let body = Bytes::from_owner(CountedBody { content, _permit: permit });
    Ok(Response::from_parts(head, Body::from(body)))
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use axum::routing::get;
    use axum::{Router, middleware};
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    #[tokio::test]
    async fn unread_responses_refuse_only_large_ones_until_they_are_read() {
        let large_body = Bytes::from(vec![0; MAX_UNSENT_BYTES / 2]);
        let router = Router::new()
            .route("/large", get(large_body))
            .route("/small", get("ok"))
            .layer(middleware::from_fn_with_state(RequestLimits::default(), limit_request));
        let service = TowerToHyperService::new(router);
        let send_request = async |path| {
            service.call(Request::get(path).body(Body::empty()).unwrap()).await.unwrap()
        };
        let unread_responses = [send_request("/large").await, send_request("/large").await];
        assert!(unread_responses.iter().all(|response| response.status() == StatusCode::OK));
        assert_eq!(send_request("/large").await.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(send_request("/small").await.status(), StatusCode::OK);
        drop(unread_responses);
        assert_eq!(send_request("/large").await.status(), StatusCode::OK);
    }
}
