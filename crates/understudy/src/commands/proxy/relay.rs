//! The options and the life of a proxy that is hosted as a relay.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::TcpListener;
use understudy_operator::ApiClient;
use understudy_operator::api::RelayTable;
use understudy_operator::daemon::{TerminationSignals, notify_readiness};
use understudy_proxy::relay::{Monitor, RouteFollower, WebSocketServer, load_tls_config};
use understudy_proxy::{Proxy, ProxyOptions, RelayGroup};

use crate::output::print_line;

#[derive(clap::Args)]
pub struct RelayArguments {
    /// Serve the routes of the group on this IP address, as `match route` creates them
    #[arg(long, env = "UNDERSTUDY_SERVE_ROUTES", value_name = "IP", requires = "relay_group", conflicts_with_all = ["token", "token_file"])]
    serve_routes: Option<IpAddr>,

    /// The UDP port of that address for clients with routing tokens
    #[arg(long, env = "UNDERSTUDY_SHARED_PORT", value_name = "PORT", requires = "serve_routes")]
    shared_port: Option<u16>,

    /// The TCP port of that address for the WebSockets of browsers
    #[arg(long, env = "UNDERSTUDY_WEBSOCKET_PORT", value_name = "PORT", requires = "serve_routes")]
    websocket_port: Option<u16>,

    /// The certificate chain for those, in PEM. Without it, a load balancer must terminate TLS
    #[arg(long, env = "UNDERSTUDY_TLS_CERTIFICATE", value_name = "FILE", requires_all = ["tls_key", "websocket_port"])]
    tls_certificate: Option<PathBuf>,

    /// The key of that certificate, in PEM
    #[arg(long, env = "UNDERSTUDY_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,

    /// Serve /healthz, /readyz and /metrics over HTTP at this address
    #[arg(long, env = "UNDERSTUDY_MONITORING_ADDRESS", value_name = "ADDRESS")]
    monitoring_address: Option<SocketAddr>,

    /// With --monitoring-address: how long the clients are served after SIGTERM, while /readyz fails
    #[arg(long, env = "UNDERSTUDY_DRAIN_TIMEOUT", value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    drain_timeout: Duration,
}

/// The first routes of a relay, and where it reads the later ones.
pub struct Routing {
    api_client: ApiClient,
    group: String,
    listen_ip: IpAddr,
    table: RelayTable,
}

async fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

impl RelayArguments {
    /// Reads the routes of `group` if they are to be served, and sets the `options` that they need.
    pub async fn prepare_routing(
        &self,
        group: Option<(ApiClient, String)>,
        options: &mut ProxyOptions,
    ) -> Result<Option<Routing>> {
        let (Some((api_client, group)), Some(listen_ip), RelayGroup::Keyed(key)) =
            (group, self.serve_routes, &options.relay_group)
        else {
            return Ok(None);
        };
        let table = (api_client.get_relay_table(&group, None).await)
            .with_context(|| format!("cannot get the routes of relay group {group:?}"))?;
        options.shared_port = self.shared_port.map(|port| ((listen_ip, port).into(), key.clone()));
        options.agent_wildcard_address = Some(match table.agents.first() {
            Some(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, 0).into(),
            _ => (Ipv4Addr::UNSPECIFIED, 0).into(),
        });
        Ok(Some(Routing { api_client, group, listen_ip, table }))
    }

    /// Reports that `proxy` is ready, and returns after a signal and the drain.
    pub async fn serve_until_exit(
        &self,
        proxy: &Proxy,
        options: &ProxyOptions,
        routing: Option<Routing>,
        signals: TerminationSignals,
    ) -> Result<()> {
        let routing = routing.map(|Routing { api_client, group, listen_ip, table }| {
            (api_client, group, RouteFollower::new(proxy, listen_ip, table))
        });
        let _websocket_server = self.start_websocket_server(proxy, options).await?;
        let monitor = match self.monitoring_address {
            Some(address) => Some(Monitor::start_server(bind_listener(address).await?, proxy)),
            None => None,
        };
        print_line("ready")?;
        if let Err(error) = notify_readiness() {
            tracing::warn!(%error, "cannot report readiness to NOTIFY_SOCKET");
        }
        let follow_routes = async {
            match routing {
                Some((api_client, group, mut follower)) => {
                    follower.follow_routes(&api_client, &group).await
                }
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            () = follow_routes => {}
            () = self.wait_for_exit(signals, monitor) => {}
        }
        Ok(())
    }

    async fn start_websocket_server(
        &self,
        proxy: &Proxy,
        options: &ProxyOptions,
    ) -> Result<Option<WebSocketServer>> {
        let (Some(address), Some(wildcard_address)) =
            (self.serve_routes.zip(self.websocket_port), options.agent_wildcard_address)
        else {
            return Ok(None);
        };
        let tls_paths = self.tls_certificate.as_ref().zip(self.tls_key.as_ref());
        let tls_config =
            tls_paths.map(|(certificate, key)| load_tls_config(certificate, key)).transpose()?;
        let listener = bind_listener(address.into()).await?.into_std()?;
        let thread_count = options.max_thread_count;
        Ok(Some(WebSocketServer::start_server(
            listener,
            tls_config,
            proxy,
            wildcard_address,
            thread_count,
        )?))
    }

    /// Only a relay with a `monitor` drains, since no load balancer would notice otherwise.
    async fn wait_for_exit(&self, mut signals: TerminationSignals, monitor: Option<Monitor>) {
        signals.receive_signal().await;
        let Some(monitor) = monitor else { return };
        tracing::info!(drain_timeout = ?self.drain_timeout, "draining before exit; a second signal ends the drain");
        tokio::select! {
            _ = tokio::time::timeout(self.drain_timeout, monitor.drain_clients()) => {}
            () = signals.receive_signal() => {}
        }
    }
}
