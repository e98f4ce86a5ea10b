//! The readiness and the metrics of a relay, over HTTP, and its drain.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use tokio::net::TcpListener;
use understudy_network::http::{OPENMETRICS_CONTENT_TYPE, serve_router};

use crate::Proxy;
use crate::metrics::Metrics;

/// A drain lasts at least this long, since clients arrive until the load balancer has seen it.
const MIN_DRAIN_DURATION: Duration = Duration::from_secs(5);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The HTTP server of a relay. It runs until its runtime ends.
#[derive(Debug)]
pub struct Monitor {
    is_draining: Arc<AtomicBool>,
    metrics: Metrics,
}

impl Monitor {
    /// Serves `/healthz`, `/readyz` and `/metrics` of `proxy` on `listener`.
    pub fn start_server(listener: TcpListener, proxy: &Proxy) -> Self {
        let monitor = Self { is_draining: Arc::default(), metrics: proxy.metrics.clone() };
        let (is_draining, metrics) = (monitor.is_draining.clone(), monitor.metrics.clone());
        let check_readiness = move || {
            std::future::ready(match is_draining.load(Ordering::Relaxed) {
                true => (StatusCode::SERVICE_UNAVAILABLE, "draining\n"),
                false => (StatusCode::OK, "ok\n"),
            })
        };
        let get_metrics = move || {
            std::future::ready(([(CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], metrics.encode_text()))
        };
        let router = Router::new()
            .route("/healthz", get("ok\n"))
            .route("/readyz", get(check_readiness))
            .route("/metrics", get(get_metrics));
        tokio::spawn(serve_router(listener, router));
        monitor
    }

    /// Makes `/readyz` fail, and returns once no client is left. Clients are served as before meanwhile.
    pub async fn drain_clients(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
        tokio::time::sleep(MIN_DRAIN_DURATION).await;
        while self.metrics.sessions.get() > 0 {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
    }
}
