//! The channel to one etcd member.

use std::error::Error;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper_util::rt::TokioIo;
use socket2::{Domain, Socket, TcpKeepalive, Type};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tonic::body::Body;
use tonic::client::Grpc;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity, Uri};
use tonic::{Request, Status};
use tonic_prost::ProstCodec;
use tower::ServiceExt;
use understudy_protocol::sink::BASE_SEGMENT_BYTES;

use super::messages::{Method, StatusRequest};
use super::stream::MonitoredStream;
use crate::TlsFiles;
use crate::error::ArbiterError;

/// The limit on the TCP handshake. The TLS handshake has none: an overloaded member completes it late,
/// and a new one would only add to its load.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection is replaced once the kernel of the member has acknowledged nothing for this long. After
/// a partition, the old one would stay silent until TCP's retransmission backoff ends.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// The largest response: a scan page whose records average 32 KiB.
const MAX_RESPONSE_BYTES: usize = 256 * 1024 * 1024;

/// The metrics of a member have about 150 KiB.
const MAX_METRICS_BYTES: usize = 4 * 1024 * 1024;

/// One member of an etcd cluster. It connects at its first request.
pub struct Member {
    pub(super) url: String,
    channel: Channel,
    /// Whether the current connection is known to lead to the expected cluster.
    pub(super) is_verified: Arc<AtomicBool>,
    last_failure: Mutex<Option<String>>,
    request_count: AtomicU64,
}

/// Validates the configuration and returns one unconnected member per URL.
pub async fn create_members(
    urls: &[String],
    tls: Option<&TlsFiles>,
) -> Result<Vec<Member>, ArbiterError> {
    if urls.is_empty() {
        return Err(ArbiterError::InvalidConfig("endpoints is empty".into()));
    }
    let tls_config = match tls {
        Some(files) => Some(
            ClientTlsConfig::new()
                .ca_certificate(Certificate::from_pem(read_pem(&files.ca_path).await?))
                .identity(Identity::from_pem(
                    read_pem(&files.certificate_path).await?,
                    read_pem(&files.key_path).await?,
                )),
        ),
        None => None,
    };
    let create_member = |url: &String| {
        let endpoint = create_endpoint(url, tls_config.clone()).map_err(|cause| {
            ArbiterError::InvalidConfig(format!("etcd endpoint {url:?}: {cause}"))
        })?;
        let is_verified = Arc::new(AtomicBool::new(false));
        let connector = tower::service_fn({
            let is_verified = is_verified.clone();
            move |uri| connect_member(uri, is_verified.swap(false, Ordering::Relaxed))
        });
        Ok(Member {
            url: url.clone(),
            channel: endpoint.connect_with_connector_lazy(connector),
            is_verified,
            last_failure: Mutex::default(),
            request_count: AtomicU64::new(0),
        })
    };
    urls.iter().map(create_member).collect()
}

/// A byte order mark selects the encoding, as for the other files of an agent.
async fn read_pem(path: &Path) -> Result<String, ArbiterError> {
    let bytes = tokio::fs::read(path).await.map_err(|error| {
        ArbiterError::InvalidConfig(format!("cannot read TLS file {}: {error}", path.display()))
    })?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

/// Connects to the first address of the member at `uri` that answers. It fails if the lost connection
/// `was_verified`, since the waiting request may be a write, and the address may have a new owner.
async fn connect_member(uri: Uri, was_verified: bool) -> io::Result<TokioIo<MonitoredStream>> {
    if was_verified {
        return Err(io::Error::other("the connection was closed"));
    }
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let port = uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
    let mut last_error = io::Error::other(format!("host {host:?} has no address"));
    for address in lookup_host((host, port)).await? {
        match connect_socket(address).await {
            Ok(stream) => return Ok(TokioIo::new(stream.into())),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(ACKNOWLEDGEMENT_TIMEOUT).with_interval(KEEPALIVE_INTERVAL),
    )?;
    // The SYN announces it, so neither end depends on path MTU discovery.
    socket.set_tcp_mss(BASE_SEGMENT_BYTES)?;
    let connection = TcpSocket::from_std_stream(socket.into()).connect(address);
    tokio::time::timeout(CONNECT_TIMEOUT, connection).await?
}

fn create_endpoint(url: &str, tls_config: Option<ClientTlsConfig>) -> Result<Endpoint, String> {
    let endpoint =
        Endpoint::from_shared(url.to_owned()).map_err(|error| describe_root_cause(&error))?;
    match (endpoint.uri().scheme_str(), tls_config) {
        (Some("http"), None) => Ok(endpoint),
        (Some("https"), Some(tls_config)) => endpoint
            .tls_config(tls_config)
            .map_err(|error| format!("invalid TLS files: {}", describe_root_cause(&error))),
        (_, Some(_)) => Err("expected an https:// URL, since tls is set".into()),
        (_, None) => Err("expected an http:// URL, since tls is not set".into()),
    }
}

impl Member {
    /// Sends `request` once. There is no timeout; dropping the future cancels the request.
    pub(super) async fn send_request<M: Method>(&self, request: M) -> Result<M::Response, Status> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let mut client =
            Grpc::new(self.channel.clone()).max_decoding_message_size(MAX_RESPONSE_BYTES);
        let result = async {
            client.ready().await.map_err(|error| Status::from_error(error.into()))?;
            let path = M::PATH.parse().expect("method paths are valid");
            client.unary(Request::new(request), path, ProstCodec::default()).await
        }
        .await;
        *self.last_failure.lock().unwrap() = result.as_ref().err().map(describe_status);
        Ok(result?.into_inner())
    }

    /// Returns the Prometheus metrics that the member serves on its client URL, if it does.
    pub(super) async fn read_metrics(&self) -> Option<String> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let request = hyper::Request::get("/metrics").body(Body::empty()).ok()?;
        let body = self.channel.clone().oneshot(request).await.ok()?.into_body();
        let bytes = Limited::new(body, MAX_METRICS_BYTES).collect().await.ok()?.to_bytes();
        String::from_utf8(bytes.into()).ok()
    }

    /// Records why a response of the member is of no use.
    pub(super) fn record_failure(&self, cause: &str) {
        *self.last_failure.lock().unwrap() = Some(cause.into());
    }

    /// Returns the term of the member if it is the leader.
    pub async fn probe_leader_term(&self) -> Result<Option<u64>, Status> {
        Ok(self.send_request(StatusRequest {}).await?.get_leader_term())
    }

    pub(super) fn get_request_count(&self) -> u64 {
        self.request_count.load(Ordering::Relaxed)
    }

    pub(super) fn describe_last_failure(&self) -> String {
        let last_failure = self.last_failure.lock().unwrap();
        format!("{}: {}", self.url, last_failure.as_deref().unwrap_or("no response"))
    }

    pub(super) fn describe_failure(&self, status: &Status) -> String {
        format!("{}: {}", self.url, describe_status(status))
    }
}

fn describe_status(status: &Status) -> String {
    status.source().map_or_else(|| status.message().to_owned(), describe_root_cause)
}

fn describe_root_cause(mut error: &dyn Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
