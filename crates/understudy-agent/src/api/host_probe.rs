//! A direct check of agents that have no liveness record and exchange no heartbeats with this one.
//!
//! A running agent loses that record if it cannot reach the arbiter, and an etcd leader that resumes from
//! a pause can revoke the records of a whole fleet. See journal/scale.md.

use std::time::Duration;

use axum::http::Method;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;
use understudy_core::detector::PeerHealth;
use understudy_operator::client::transport::ApiRequest;
use understudy_protocol::records::HostRecord;

use super::ApiState;
use super::host_table::{AgentCondition, HostEntry};

/// A listing takes up to this much longer in the first minutes after a host has failed in another cell.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// Few enough TLS handshakes for one core to complete within `PROBE_TIMEOUT`.
const PROBE_CONCURRENCY: usize = 64;

impl ApiState {
    /// Marks the `entries` with an expired liveness record as live if their agents answer.
    pub(super) async fn verify_expiries(&self, entries: &mut [HostEntry]) {
        self.probe_failures.remove_expired_failures();
        let verify_expiry = async |entry: &mut HostEntry| {
            if entry.condition == AgentCondition::Expired
                && self.probe_agent(&entry.record.value).await
            {
                entry.condition = AgentCondition::Live;
            }
        };
        let probes: Vec<_> = entries.iter_mut().map(verify_expiry).collect();
        stream::iter(probes).buffer_unordered(PROBE_CONCURRENCY).collect::<()>().await;
    }

    /// Returns whether the agent of `host` runs. It sends no request if a second source shows the failure.
    async fn probe_agent(&self, host: &HostRecord) -> bool {
        let (membership, agent) = (self.node.get_membership(), host.identity.agent);
        if membership.get_health(agent) == PeerHealth::Failed
            || membership.has_earlier_expiry(agent)
            || self.probe_failures.has_failed(agent)
        {
            return false;
        }
        let request = ApiRequest::new(Method::GET, format!("/healthz?agent_id={agent}"));
        let response = self.transport.send_request(host.api_address, &request);
        let is_running = matches!(timeout(PROBE_TIMEOUT, response).await, Ok(Ok(_)));
        if !is_running {
            self.probe_failures.record_failure(agent);
        }
        is_running
    }
}
