//! Direct requests that show whether an agent runs, whatever the arbiter and the heartbeats say.

use std::time::Duration;

use axum::http::Method;
use tokio::time::{sleep, timeout};
use understudy_operator::client::transport::{ApiRequest, Transport};
use understudy_protocol::records::HostRecord;
use understudy_protocol::time::HostTime;

use crate::clock::read_host_time;

/// The time for which an agent must be absent before its matches or its name are given up.
pub(super) const ABSENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// The timeout of a probe on which such a decision depends. Pauses of 2 s are routine.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(250);

/// Returns whether the agent that has written `host` answers within `probe_timeout`.
pub(crate) async fn probe_agent(
    transport: &Transport,
    host: &HostRecord,
    probe_timeout: Duration,
) -> bool {
    let agent = host.identity.agent;
    let request = ApiRequest::new(Method::GET, format!("/healthz?agent_id={agent}"));
    let response = transport.send_request(host.api_address, &request);
    matches!(timeout(probe_timeout, response).await, Ok(Ok(_)))
}

/// Probes the agent of `host` at least once, and until `ABSENCE_TIMEOUT` after `absent_since`.
/// Returns whether it has never answered.
pub(crate) async fn confirm_absence(
    transport: &Transport,
    host: &HostRecord,
    absent_since: HostTime,
) -> bool {
    while !probe_agent(transport, host, CONFIRMATION_TIMEOUT).await {
        if read_host_time() - absent_since >= ABSENCE_TIMEOUT {
            return true;
        }
        sleep(CONFIRMATION_INTERVAL).await;
    }
    false
}
