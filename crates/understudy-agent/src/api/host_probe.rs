//! A direct check of agents that have no liveness record and exchange no heartbeats with this one.
//!
//! A running agent loses that record if it cannot reach the arbiter, and an etcd leader that resumes from
//! a pause can revoke the records of a whole fleet. See journal/scale.md.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use understudy_core::detector::PeerHealth;
use understudy_operator::api::{ErrorCode, PARTITION_NOTICE};
use understudy_protocol::records::HostRecord;

use super::ApiState;
use super::error::{ApiResult, RequestError};
use super::host_table::{AgentCondition, HostEntry};
use crate::clock::read_host_time;
use crate::membership::probe::{confirm_absence, probe_agent};

/// A listing takes up to this much longer while a host of another cell is down.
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

    /// Turns a timeout or a lack of capacity into `HostUnavailable` if this agent does not hear several
    /// hosts that have liveness records. A client then tries another agent.
    pub(super) async fn report_isolation<T>(&self, result: ApiResult<T>) -> ApiResult<T> {
        let error = match result {
            Err(error) if matches!(error.0.code, ErrorCode::Timeout | ErrorCode::NoCapacity) => {
                error
            }
            result => return result,
        };
        let membership = self.node.get_membership();
        let (failed_hosts, other_hosts): (Vec<_>, Vec<_>) =
            membership.list_hosts().into_iter().partition(|host| host.health == PeerHealth::Failed);
        let heard_count = (other_hosts.iter().map(|host| &host.record.identity))
            .filter(|it| {
                it.name == self.host_name || membership.get_last_received_at(it.agent).is_some()
            })
            .count();
        // Any two hosts may be those of the members. More capacity is likely only in a larger partition.
        let min_count = if error.has_code(ErrorCode::Timeout) { 2 } else { heard_count.max(2) };
        if failed_hosts.len() >= min_count
            && let Ok(hosts) = self.read_all_hosts().await
            && hosts.0.values().filter(|host| host.condition == AgentCondition::Silent).count()
                >= min_count
        {
            let message =
                format!("host {} {PARTITION_NOTICE}: {}", self.host_name, error.0.message);
            return Err(RequestError::new(ErrorCode::HostUnavailable, message));
        }
        Err(error)
    }

    /// Returns whether the agent of `host` runs. It sends no request if the heartbeats have failed too.
    async fn probe_agent(&self, host: &HostRecord) -> bool {
        let (membership, agent) = (self.node.get_membership(), host.identity.agent);
        if membership.get_health(agent) == PeerHealth::Failed
            || self.probe_failures.has_failed(agent)
        {
            return false;
        }
        let is_running = probe_agent(&self.transport, host, PROBE_TIMEOUT).await;
        if !is_running {
            self.probe_failures.record_failure(agent);
        }
        is_running
    }

    /// Returns whether the agent of `host` has been absent for 10 s and does not answer now. It waits
    /// for the part of that time which the heartbeats do not cover. An expired liveness record proves
    /// neither, so this precedes each action that gives up such an agent.
    pub(super) async fn confirm_absence(&self, host: &HostRecord) -> bool {
        let get_last_received_at =
            || self.node.get_membership().get_last_received_at(host.identity.agent);
        let last_received_at = get_last_received_at();
        confirm_absence(&self.transport, host, last_received_at.unwrap_or_else(read_host_time))
            .await
            && get_last_received_at() <= last_received_at
    }
}
