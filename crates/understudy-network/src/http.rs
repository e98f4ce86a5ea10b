//! A plain HTTP server for readiness checks and metrics.

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

use crate::accept::EvictingListener;

/// The media type of metrics.
pub const OPENMETRICS_CONTENT_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The oldest connection is closed beyond this count.
const MAX_CONNECTION_COUNT: usize = 64;

/// Serves `router` on `listener`. It never returns.
pub async fn serve_router(listener: TcpListener, router: Router) {
    let mut listener = EvictingListener::new(listener, MAX_CONNECTION_COUNT);
    loop {
        let (stream, _, slot) = listener.accept_connection().await;
        let connection = http1::Builder::new()
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            tokio::select! {
                _ = connection => {}
                () = slot.wait_for_eviction() => {}
            }
        });
    }
}
