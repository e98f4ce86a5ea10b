//! Keeps an agent from registering the name of another one that runs.
//!
//! A registration tells the fleet that the earlier agent of that name never returns, so a match whose
//! two agents have both been replaced is recorded as lost.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;
use understudy_arbiter::Arbiter;
use understudy_operator::client::transport::Transport;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLiveness, HostRecord};

use super::probe::{ABSENCE_TIMEOUT, CONFIRMATION_TIMEOUT, confirm_absence, probe_agent};
use super::registry::retry_join_call;
use super::{Membership, MembershipError};
use crate::clock::read_host_time;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The name of this host in the arbiter.
pub(crate) struct HostName {
    name: String,
    arbiter: Arbiter,
    transport: Transport,
}

impl HostName {
    pub fn new(name: String, arbiter: &Arbiter, transport: Transport) -> Self {
        Self { name, arbiter: arbiter.create_advisory_client(), transport }
    }

    /// Fails if a running agent has the name, and otherwise returns whether an earlier one had it.
    /// `api_address` is that of this agent, and must be free on this machine.
    pub async fn wait_until_unused(&self, api_address: SocketAddr) -> Result<bool> {
        let Some(host) = self.read_host_record().await? else { return Ok(false) };
        let is_unused = if host.api_address == api_address {
            // A paused agent would still have its address bound.
            !probe_agent(&self.transport, &host, CONFIRMATION_TIMEOUT).await
        } else {
            tracing::info!(address = %host.api_address, "checking the earlier agent of this name");
            self.is_agent_gone(&host).await?
        };
        ensure!(
            is_unused,
            "the agent at {} runs under the name {:?}; host names must be unique",
            host.api_address,
            self.name
        );
        Ok(true)
    }

    /// Registers this agent again whenever another one that has taken its name is gone. It never returns.
    pub async fn restore_registration(self, membership: Membership) {
        let agent = membership.get_local_record().identity.agent;
        loop {
            sleep(POLL_INTERVAL).await;
            if membership.is_displaced()
                && let Err(error) = self.try_register(&membership, agent).await
            {
                tracing::warn!(%error, "checking the other agent of this name failed");
            }
        }
    }

    async fn try_register(
        &self,
        membership: &Membership,
        agent: AgentId,
    ) -> Result<(), MembershipError> {
        let stored = self.read_host_record().await?;
        if let Some(other) = stored.as_ref().filter(|host| host.identity.agent != agent)
            && !(self.is_agent_gone(other).await? && self.read_host_record().await? == stored)
        {
            return Ok(());
        }
        tracing::warn!(name = self.name, "the other agent is gone; registering this host again");
        membership.register_host(&self.arbiter).await
    }

    async fn read_host_record(&self) -> Result<Option<HostRecord>, MembershipError> {
        let stored = retry_join_call(|| self.arbiter.get_record::<HostRecord>(&self.name)).await?;
        Ok(stored.map(|stored| stored.value))
    }

    /// Returns whether the agent of `host` neither answers nor renews its liveness record.
    async fn is_agent_gone(&self, host: &HostRecord) -> Result<bool, MembershipError> {
        let started_at = read_host_time();
        while confirm_absence(&self.transport, host, started_at).await {
            let read_liveness = || self.arbiter.get_record::<HostLiveness>(&self.name);
            let liveness = retry_join_call(read_liveness).await?;
            if liveness.is_none_or(|liveness| liveness.value.agent != host.identity.agent) {
                return Ok(true);
            } else if read_host_time() - started_at >= 2 * ABSENCE_TIMEOUT {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(false)
    }
}
