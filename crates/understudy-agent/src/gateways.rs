//! Finds a gateway for each match that has destinations, and invites it to join the match.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use understudy_core::replica::Replica;
use understudy_network::link::Priority;
use understudy_protocol::gateway::{
    GATEWAY_PORT, Invitation, InvitationReply, create_gateway_claims,
};
use understudy_protocol::ids::Epoch;
use understudy_protocol::player::Route;
use understudy_protocol::records::MatchDescriptor;
use understudy_protocol::token::{ConnectToken, issue_token};

use crate::gateway_directory::RefreshTask;
use crate::host::Host;
use crate::token_agents::choose_token_agents;

/// The time in which a gateway must join, before another is invited.
const INVITATION_TIMEOUT: Duration = Duration::from_millis(1_500);

/// The bounds of the delay between invitations. It doubles each time.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Host {
    async fn invite_gateway(&self, descriptor: &MatchDescriptor, route: Route) -> Result<()> {
        let gateway = self.gateways.choose_gateway(&self.arbiter).await?;
        // The hosts of the route may all fail before the gateway learns another route.
        let replicas: Vec<_> =
            [route.primary, route.backup].into_iter().chain(route.spare).collect();
        let agents = choose_token_agents(&replicas, self.membership.list_hosts());
        let claims = create_gateway_claims(gateway.agent);
        let token = issue_token(&self.cluster_key, descriptor, claims, agents);
        let invitation = Invitation {
            token: ConnectToken { ports: vec![GATEWAY_PORT], ..token },
            route,
            destinations: descriptor.destinations.clone(),
        };
        let exchange = async {
            let mut link = self.links.open_link(&gateway, Priority::Seeding).await?;
            link.send_message(&invitation).await?;
            let reply: InvitationReply = link.receive_message().await?;
            self.links.release_link(link);
            reply.map_err(|reason| anyhow!(reason))
        };
        let result = (timeout(INVITATION_TIMEOUT, exchange).await)
            .unwrap_or_else(|_| Err(anyhow!("no answer within {INVITATION_TIMEOUT:?}")));
        result.map_err(|error| {
            self.gateways.record_failure(gateway.agent);
            error.context(format!("gateway {}", gateway.name))
        })
    }
}

/// Invites one gateway after another, for as long as the match of a member lacks one.
#[derive(Default)]
pub(crate) struct GatewaySearch {
    /// The task, and the epoch of the route that it sends.
    invitation_task: Option<(Epoch, AbortOnDropHandle<()>)>,
    refresh_task: Option<RefreshTask>,
}

impl GatewaySearch {
    /// Starts or stops the search, as the new state of `replica` requires.
    pub fn follow_replica(&mut self, host: &Arc<Host>, replica: &Replica) {
        if !replica.get_descriptor().destinations.is_empty() {
            self.refresh_task.get_or_insert_with(|| {
                host.gateways.share_refresh_task(&host.arbiter, &host.runtime)
            });
        }
        let Some(route) = replica.find_gateway_route() else { return self.invitation_task = None };
        self.invitation_task.take_if(|(epoch, _)| *epoch != route.epoch);
        self.invitation_task.get_or_insert_with(|| {
            if let Some(gateway) = replica.get_unresponsive_gateway() {
                host.gateways.record_failure(gateway);
            }
            let (descriptor, delay) = (replica.get_descriptor(), replica.get_invitation_delay());
            let search = invite_gateways(host.clone(), descriptor.clone(), route, delay);
            (route.epoch, AbortOnDropHandle::new(host.runtime.spawn(search)))
        });
    }
}

async fn invite_gateways(
    host: Arc<Host>,
    descriptor: MatchDescriptor,
    route: Route,
    initial_delay: Duration,
) {
    sleep(initial_delay).await;
    let mut delay = MIN_RETRY_DELAY;
    loop {
        // Only the first failures are logged, since a fleet without gateways repeats them every second.
        if let Err(error) = host.invite_gateway(&descriptor, route).await
            && delay < MAX_RETRY_DELAY
        {
            tracing::warn!(name = descriptor.name, "no gateway has joined: {error:#}");
        }
        sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}
