//! The life of a gateway process: its registration, its listeners, and a drained exit.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use understudy_arbiter::Arbiter;
use understudy_network::http::{OPENMETRICS_CONTENT_TYPE, serve_router};
use understudy_network::link::{Link, LinkError, LinkListener, TlsIdentity};
use understudy_operator::credentials::LinkCredentials;
use understudy_operator::daemon::{TerminationSignals, notify_readiness, raise_descriptor_limit};
use understudy_operator::gateway::GatewayConfig;
use understudy_protocol::gateway::GatewayRecord;
use understudy_protocol::ids::AgentId;
use understudy_protocol::token::generate_random_bytes;

use crate::resources::Resources;
use crate::session::{Phase, join_match};

/// The registration survives two missed renewals.
const REGISTRATION_TIME_TO_LIVE: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
const REGISTRATION_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The time in which sessions leave their matches once the drain is over.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs a gateway until SIGTERM or SIGINT, then drains it.
pub fn run_gateway(config: &GatewayConfig) -> Result<()> {
    raise_descriptor_limit().context("cannot raise the descriptor limit")?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(config.limits.get_thread_count())
        .thread_name("gateway-worker")
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_until_drained(config));
    // A thread may still wait for the resolver.
    runtime.shutdown_background();
    result
}

async fn serve_until_drained(config: &GatewayConfig) -> Result<()> {
    let directory = &config.credentials_directory;
    let credentials = LinkCredentials::load_files(directory)?;
    let tls = TlsIdentity::from_pem(
        &credentials.ca_certificate,
        &credentials.certificate,
        &credentials.private_key,
    )
    .with_context(|| format!("invalid credentials in {}", directory.display()))?;
    let mut arbiter = Arbiter::connect_client(&config.arbiter).await?;
    let listener = TcpListener::bind(config.address)
        .with_context(|| format!("cannot listen on address {}", config.address))?;
    let metrics_listener = tokio::net::TcpListener::bind(config.metrics_address)
        .await
        .with_context(|| format!("cannot listen on metrics_address {}", config.metrics_address))?;
    let record = GatewayRecord {
        agent: AgentId(u64::from_le_bytes(generate_random_bytes())),
        address: config.get_advertised_address(listener.local_addr()?),
    };
    let mut signals = TerminationSignals::install_handlers()?;

    let resources = Resources::new(&config.limits);
    let (phase, phase_receiver) = watch::channel(Phase::Serving);
    let listener = LinkListener::new(listener, &tls, record.agent)?;
    tokio::spawn(accept_links(listener, resources.clone(), phase_receiver));
    let registration = async {
        renew_registration(&mut arbiter, config, &record).await;
        let version = env!("CARGO_PKG_VERSION");
        tracing::info!(gateway = config.name, address = %record.address, version, "gateway is ready");
        if let Err(error) = notify_readiness() {
            tracing::warn!(%error, "cannot report readiness to NOTIFY_SOCKET");
        }
        let (renewed_at, renewal_receiver) = watch::channel(Instant::now());
        let _metrics_server = AbortOnDropHandle::new(tokio::spawn(serve_metrics(
            metrics_listener,
            resources.clone(),
            renewal_receiver,
        )));
        loop {
            sleep(RENEWAL_INTERVAL).await;
            renew_registration(&mut arbiter, config, &record).await;
            renewed_at.send_replace(Instant::now());
        }
    };
    tokio::select! {
        () = signals.receive_signal() => {}
        () = registration => {}
    }

    let drain_timeout = config.limits.drain_timeout;
    tracing::info!(?drain_timeout, "draining before exit; a second signal ends the drain");
    phase.send_replace(Phase::Draining);
    if let Err(error) = arbiter.delete_record::<GatewayRecord>(&config.name, None).await {
        tracing::warn!(%error, "the registration remains until it expires");
    }
    tokio::select! {
        _ = timeout(drain_timeout, resources.wait_for_tasks()) => {}
        () = signals.receive_signal() => {}
    }
    phase.send_replace(Phase::Stopping);
    // What remains then is reset by the exit.
    let _ = timeout(STOP_TIMEOUT, resources.wait_for_tasks()).await;
    tracing::info!("gateway is drained");
    Ok(())
}

/// Returns once the arbiter holds `record`. Sessions do not depend on it.
async fn renew_registration(arbiter: &mut Arbiter, config: &GatewayConfig, record: &GatewayRecord) {
    let mut delay = REGISTRATION_RETRY_DELAY;
    while let Err(error) =
        arbiter.put_expiring_record(&config.name, record, REGISTRATION_TIME_TO_LIVE).await
    {
        tracing::warn!(%error, "registering the gateway failed; retrying");
        sleep(delay).await;
        // A client keeps to one etcd cluster, and a restore can give that a new identity. A gateway holds
        // no epoch, so it can follow.
        if delay == RENEWAL_INTERVAL
            && let Ok(client) = Arbiter::connect_client(&config.arbiter).await
        {
            *arbiter = client;
        }
        delay = RENEWAL_INTERVAL.min(2 * delay);
    }
}

/// Serves `/metrics` and `/readyz`, from the first registration until the drain.
async fn serve_metrics(
    listener: tokio::net::TcpListener,
    resources: Arc<Resources>,
    renewed_at: watch::Receiver<Instant>,
) {
    let get_metrics =
        async move || ([(CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], resources.encode_metrics());
    let check_readiness = async move || {
        if renewed_at.borrow().elapsed() < REGISTRATION_TIME_TO_LIVE {
            (StatusCode::OK, "ok\n")
        } else {
            (StatusCode::SERVICE_UNAVAILABLE, "the gateway cannot renew its registration\n")
        }
    };
    let router =
        Router::new().route("/metrics", get(get_metrics)).route("/readyz", get(check_readiness));
    serve_router(listener, router).await;
}

/// Only a holder of a certificate of the cluster completes the handshake of a link.
async fn accept_links(
    mut listener: LinkListener,
    resources: Arc<Resources>,
    phase: watch::Receiver<Phase>,
) {
    loop {
        let mut link = listener.accept_link().await;
        let (resources, phase) = (resources.clone(), phase.clone());
        tokio::spawn(async move {
            let Err(error) = answer_invitations(&mut link, &resources, &phase).await;
            tracing::debug!(agent = %link.get_peer_agent(), %error, "a link ended");
        });
    }
}

async fn answer_invitations(
    link: &mut Link,
    resources: &Arc<Resources>,
    phase: &watch::Receiver<Phase>,
) -> Result<std::convert::Infallible, LinkError> {
    loop {
        let reply = join_match(link.receive_message().await?, resources, phase.clone()).await;
        link.send_message(&reply).await?;
    }
}
