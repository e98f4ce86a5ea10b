//! HTTP/2 requests to one agent, and detection of an agent that accepts them but never answers.

use std::error::Error;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{ACCEPT, ACCEPT_ENCODING, AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{HeaderMap, Method, Request, Response};
use hyper_rustls::{FixedServerNameResolver, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::ClientError;
use crate::api::{
    ApiError, ErrorCode, FORWARDED_HEADER, FORWARDED_SEARCH_VALUE, IDEMPOTENCY_KEY_HEADER,
    PAGE_ENCODING, PAGE_STREAM_MEDIA_TYPE,
};
use crate::credentials::{SERVER_NAME, create_crypto_provider};

/// The time without a response after which the health of the agent is probed.
const FIRST_PROBE_DELAY: Duration = Duration::from_millis(100);
/// The time between later probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The time after which a connection attempt, or a connection that answers no ping, is dropped.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// The bound on the bytes of one response that are received and not read.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// All requests to an agent share a connection. The 256 downloads that an agent may relay to stalled clients
/// fill only a part of its window.
const CONNECTION_WINDOW_BYTES: u32 = 1024 * STREAM_WINDOW_BYTES;

/// A request that can be sent any number of times.
#[derive(Debug, Clone)]
pub struct ApiRequest {
    method: Method,
    path_and_query: String,
    body: Bytes,
    idempotency_key: Option<String>,
    is_forwarded: bool,
    accepts_page_stream: bool,
}

impl ApiRequest {
    /// Creates a request without a body. Names in `path` must have been validated.
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self {
            method,
            path_and_query: path.into(),
            body: Bytes::new(),
            idempotency_key: None,
            is_forwarded: false,
            accepts_page_stream: false,
        }
    }

    /// Appends the fields of `query` to the URL.
    #[must_use]
    pub fn set_query(mut self, query: &impl Serialize) -> Self {
        self.path_and_query.push('?');
        self.path_and_query += &serde_urlencoded::to_string(query).expect("queries are flat");
        self
    }

    /// Sets a JSON body.
    #[must_use]
    pub fn set_body(self, body: &impl Serialize) -> Self {
        Self { body: serde_json::to_vec(body).expect("all maps have string keys").into(), ..self }
    }

    /// Sets the key by which the cluster recognizes a retry.
    #[must_use]
    pub fn set_idempotency_key(self, key: String) -> Self {
        Self { idempotency_key: Some(key), ..self }
    }

    /// Tells the receiving agent to serve the request on its own host.
    #[must_use]
    pub fn mark_forwarded(self) -> Self {
        Self { is_forwarded: true, ..self }
    }

    /// Allows the agent to respond with a compressed stream of pages.
    #[must_use]
    pub(super) fn accept_page_stream(self) -> Self {
        Self { accepts_page_stream: true, ..self }
    }
}

/// A pool of authenticated connections to the agents of one cluster.
#[derive(Clone)]
pub struct Transport {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    authorization: HeaderValue,
}

impl Transport {
    /// Creates a pool that trusts only the PEM certificates in `ca_certificate` and presents `token`.
    pub fn new(ca_certificate: &str, token: &str) -> Result<Self, ClientError> {
        let tls_config = create_tls_config(ca_certificate).map_err(|error| {
            ClientError::InvalidInput(format!("ca_certificate is not a PEM certificate: {error}"))
        })?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| ClientError::InvalidInput("token has a control character".into()))?;
        authorization.set_sensitive(true);

        let mut tcp_connector = HttpConnector::new();
        tcp_connector.enforce_http(false);
        tcp_connector.set_nodelay(true);
        tcp_connector.set_connect_timeout(Some(CONNECTION_TIMEOUT));
        let server_name = ServerName::try_from(SERVER_NAME).expect("the constant is a DNS name");
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls_config)
            .https_only()
            .with_server_name_resolver(FixedServerNameResolver::new(server_name))
            .enable_http2()
            .wrap_connector(tcp_connector);
        let client = Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(Duration::from_secs(30))
            .http2_only(true)
            .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
            .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .http2_keep_alive_interval(Duration::from_secs(1))
            .http2_keep_alive_timeout(CONNECTION_TIMEOUT)
            .build(connector);
        Ok(Self { client, authorization })
    }

    /// Sends `request` to the agent at `address`. A status other than success is an error.
    /// There is no timeout: combine this with [`Self::wait_until_unresponsive`].
    pub async fn send_request(
        &self,
        address: SocketAddr,
        request: &ApiRequest,
    ) -> Result<Response<Incoming>, ClientError> {
        let mut builder = Request::builder()
            .method(&request.method)
            .uri(format!("https://{address}{}", request.path_and_query))
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, "application/json");
        if let Some(key) = &request.idempotency_key {
            builder = builder.header(IDEMPOTENCY_KEY_HEADER, key);
        }
        if request.is_forwarded {
            builder = builder.header(FORWARDED_HEADER, FORWARDED_SEARCH_VALUE);
        }
        if request.accepts_page_stream {
            builder = builder.header(ACCEPT, PAGE_STREAM_MEDIA_TYPE);
            builder = builder.header(ACCEPT_ENCODING, PAGE_ENCODING);
        }
        let http_request = builder
            .body(Full::new(request.body.clone()))
            .map_err(|error| ClientError::InvalidInput(error.to_string()))?;
        let response = self.client.request(http_request).await.map_err(|error| {
            ClientError::Unreachable(format!("{address}: {}", describe_root_cause(&error)))
        })?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = read_body(response).await?.into_body();
        let error: ApiError = serde_json::from_slice(&body).unwrap_or_else(|_| {
            ErrorCode::Internal.create_error(format!("{address} answered with status {status}"))
        });
        Err(error.into())
    }

    /// Returns once the agent at `address` leaves a health probe unanswered for `probe_timeout`.
    /// This distinguishes a stopped agent from a request that takes long.
    pub async fn wait_until_unresponsive(&self, address: SocketAddr, probe_timeout: Duration) {
        let probe = ApiRequest::new(Method::GET, "/healthz");
        sleep(FIRST_PROBE_DELAY).await;
        while timeout(probe_timeout, self.send_request(address, &probe)).await.is_ok() {
            sleep(PROBE_INTERVAL).await;
        }
    }
}

/// Receives the whole body of `response`.
pub async fn read_body(response: Response<Incoming>) -> Result<Response<Bytes>, ClientError> {
    let (head, body) = response.into_parts();
    let collected = body.collect().await.map_err(convert_body_error)?;
    Ok(Response::from_parts(head, collected.to_bytes()))
}

/// Parses a JSON response body.
pub fn decode_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|error| {
        ErrorCode::Internal.create_error(format!("malformed response: {error}")).into()
    })
}

/// Returns the number in the header `name`.
pub fn parse_header(headers: &HeaderMap, name: &str) -> Option<u64> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

pub(super) fn convert_body_error(error: hyper::Error) -> ClientError {
    ClientError::Unreachable(format!("incomplete response: {}", describe_root_cause(&error)))
}

fn describe_root_cause(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), describe_root_cause)
}

fn create_tls_config(ca_certificate: &str) -> Result<rustls::ClientConfig, Box<dyn Error>> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(ca_certificate.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() {
        return Err(rustls::pki_types::pem::Error::NoItemsFound.into());
    }
    Ok(rustls::ClientConfig::builder_with_provider(create_crypto_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth())
}
