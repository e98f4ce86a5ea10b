//! Requests from this agent to the API of another host.

use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::response::Response;
use hyper::body::Incoming;
use understudy_operator::ClientError;
use understudy_operator::api::ErrorCode;
use understudy_operator::client::transport::{ApiRequest, read_body};
use understudy_protocol::records::HostRecord;

use super::ApiState;
use super::error::{ApiResult, RequestError};

/// How long a host may leave a health probe unanswered if another host can serve the request.
pub(super) const SHORT_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it may if no other can. This outlasts the pauses that are routine.
pub(super) const LONG_PROBE_TIMEOUT: Duration = Duration::from_secs(5);

impl ApiState {
    /// Sends `request` to `host`, and returns its whole response.
    pub(super) async fn forward_request(
        &self,
        host: &HostRecord,
        request: ApiRequest,
        probe_timeout: Duration,
    ) -> ApiResult<Response<Bytes>> {
        self.exchange_messages(host, request, probe_timeout, read_body).await
    }

    /// Sends `request` to `host`, and returns a response that streams the body.
    pub(super) async fn forward_download(
        &self,
        host: &HostRecord,
        request: ApiRequest,
    ) -> ApiResult<Response> {
        let wrap_body = |response: Response<_>| std::future::ready(Ok(response.map(Body::new)));
        self.exchange_messages(host, request, SHORT_PROBE_TIMEOUT, wrap_body).await
    }

    async fn exchange_messages<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        host: &HostRecord,
        request: ApiRequest,
        probe_timeout: Duration,
        receive: impl FnOnce(Response<Incoming>) -> F,
    ) -> ApiResult<T> {
        let (address, request) = (host.api_address, request.mark_forwarded());
        let exchange =
            async { receive(self.transport.send_request(address, &request).await?).await };
        let reason = tokio::select! {
            result = exchange => match result {
                Err(ClientError::Unreachable(reason)) => reason,
                // The token of the caller is not the one that was refused.
                Err(ClientError::Api(error)) if error.code == ErrorCode::Unauthorized => {
                    format!("{address}: its operator.token differs from that of host {}", self.host_name)
                }
                result => return Ok(result?),
            },
            () = self.transport.wait_until_unresponsive(address, probe_timeout) => {
                format!("{address}: no answer within {probe_timeout:?}")
            }
        };
        let message = format!("host {} is unreachable ({reason})", host.identity.name);
        Err(RequestError::new(ErrorCode::HostUnavailable, message))
    }
}
