//! The HTTPS listener.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::ApiState;
use super::routes::create_router;

/// One connection from each agent of the largest fleet, and as many from operators. Further
/// connections are closed at once, so that their clients try another agent.
const MAX_CONNECTION_COUNT: usize = 2048;
/// Further requests on one HTTP/2 connection wait in the client.
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
/// The limit on a TLS handshake and on the headers of an HTTP/1 request.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves the API on `listener`. It never returns.
pub async fn serve_api(
    listener: TcpListener,
    tls: Arc<rustls::ServerConfig>,
    state: Arc<ApiState>,
) {
    // The limit binds both ends of each connection, so no client depends on path MTU discovery.
    socket2::SockRef::from(&listener)
        .set_tcp_mss(understudy_protocol::sink::BASE_SEGMENT_BYTES)
        .expect("a TCP socket accepts this segment size");
    let router = create_router(state);
    let acceptor = TlsAcceptor::from(tls);
    let slots = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    loop {
        let (stream, source) = match listener.accept().await {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(%error, "accepting an API connection failed");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let Ok(slot) = slots.clone().try_acquire_owned() else { continue };
        let connection = serve_connection(stream, acceptor.clone(), router.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%source, %error, "API connection failed");
            }
            drop(slot);
        });
    }
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    router: Router,
) -> Result<(), axum::BoxError> {
    stream.set_nodelay(true)?;
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    // Choosing by ALPN puts a client that sends nothing under one of the timeouts.
    let builder = Builder::new(TokioExecutor::new());
    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
    let mut builder = if is_http2 { builder.http2_only() } else { builder.http1_only() };
    builder.http1().timer(TokioTimer::new()).header_read_timeout(HANDSHAKE_TIMEOUT);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await
}
