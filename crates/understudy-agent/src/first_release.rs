//! Stops an agent of release 0.1.0 without the loss of its matches.
//!
//! After SIGTERM such an agent exits within `drain_timeout`, even if its matches cannot move. The unit of
//! this release is installed before that signal is sent, and runs this first.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use anyhow::{Result, bail};
use axum::http::Method;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use understudy_operator::AgentConfig;
use understudy_operator::client::format_host_path;
use understudy_operator::client::transport::{ApiRequest, Transport};
use understudy_operator::credentials::HostCredentials;

/// Outlasts the pauses of a host that are routine.
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The number of attempts between two warnings.
const WARNING_ATTEMPT_COUNT: u64 = 30;

/// Returns once the agent that runs with `config` is of a later release than 0.1.0, holds no replica and
/// accepts none, or has exited. It fails if the release of that agent cannot be determined.
pub async fn prepare_stop(config: &AgentConfig) -> Result<()> {
    let mut address = config.get_advertised_address(config.api_address);
    // Behind a NAT, a host may be unable to reach its own advertised address.
    if config.api_address.ip().is_unspecified() {
        address.set_ip(match address.ip() {
            IpAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
        });
    }
    let has_exited = async || {
        let result = TcpStream::connect(address).await;
        result.is_err_and(|error| error.kind() == std::io::ErrorKind::ConnectionRefused)
    };
    let credentials = HostCredentials::load_files(&config.credentials_directory)?;
    let transport = Transport::new(&credentials.ca_certificate, &credentials.operator_token)?;
    match timeout(PROBE_TIMEOUT, transport.is_first_release(address)).await {
        Ok(Ok(true)) => {}
        Ok(Ok(false)) => return Ok(()),
        Ok(Err(_)) if has_exited().await => return Ok(()),
        Ok(Err(error)) => bail!("cannot determine the release of the running agent: {error}"),
        Err(_) => bail!("the agent at {address} has not answered within {PROBE_TIMEOUT:?}"),
    }
    // A forwarded request drains no other host. The next agent of this host is not cordoned.
    let request =
        ApiRequest::new(Method::POST, format_host_path(&config.name, "/drain")?).mark_forwarded();
    tracing::info!("draining the agent of release 0.1.0 before it is stopped");
    for attempt_index in 0.. {
        let Err(error) = transport.send_request(address, &request).await else { break };
        if has_exited().await {
            break;
        }
        if attempt_index % WARNING_ATTEMPT_COUNT == 0 {
            tracing::warn!(%error, "waiting until the matches of this host can move or have ended");
        }
        sleep(RETRY_INTERVAL).await;
    }
    Ok(())
}
