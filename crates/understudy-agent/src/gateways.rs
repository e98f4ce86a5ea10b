//! Finds a gateway for each primary that has destinations, and invites it to join the match.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use understudy_arbiter::{ArbiterError, ListOptions};
use understudy_core::replica::Replica;
use understudy_network::link::Priority;
use understudy_protocol::gateway::{
    GATEWAY_PORT, GatewayRecord, Invitation, InvitationReply, create_gateway_claims,
};
use understudy_protocol::ids::AgentId;
use understudy_protocol::player::Route;
use understudy_protocol::records::{HostIdentity, MatchDescriptor};
use understudy_protocol::token::{ConnectToken, issue_token};

use crate::host::Host;
use crate::token_agents::choose_token_agents;

/// The age up to which the list of gateways is used. A host reads it only while it needs a gateway.
const MAX_LIST_AGE: Duration = Duration::from_secs(1);
const MAX_EMPTY_LIST_AGE: Duration = Duration::from_millis(200);

/// The time in which a gateway must join, before another is invited.
const INVITATION_TIMEOUT: Duration = Duration::from_millis(1_500);

/// For this long after a failed invitation or a timeout, all matches of the host prefer other gateways.
/// A dead one stays registered for less.
const AVOIDANCE_TIME: Duration = Duration::from_secs(15);

/// The bounds of the delay between invitations. It doubles each time.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What this host knows of the gateways.
#[derive(Default)]
pub(crate) struct GatewayDirectory {
    /// The lock is held during a read, so that all matches share it.
    list: tokio::sync::Mutex<GatewayList>,
    /// Entries older than `AVOIDANCE_TIME` are removed on each choice.
    failure_times: Mutex<HashMap<AgentId, Instant>>,
}

impl GatewayDirectory {
    fn record_failure(&self, gateway: AgentId) {
        self.failure_times.lock().insert(gateway, Instant::now());
    }
}

#[derive(Default)]
struct GatewayList {
    gateways: Vec<HostIdentity>,
    read_at: Option<Instant>,
}

/// Returns the identity under which a link reaches the gateway `name`.
fn create_identity(name: String, record: &GatewayRecord) -> HostIdentity {
    let GatewayRecord { agent, address } = *record;
    HostIdentity {
        agent,
        name,
        rack: String::new(),
        peer_address: address,
        player_address: address,
    }
}

impl Host {
    /// Returns the registered gateways. While the arbiter is unavailable, those last read are returned.
    pub async fn list_gateways(&self) -> Result<Vec<HostIdentity>, ArbiterError> {
        let mut list = self.gateways.list.lock().await;
        let max_age = if list.gateways.is_empty() { MAX_EMPTY_LIST_AGE } else { MAX_LIST_AGE };
        if list.read_at.is_none_or(|read_at| read_at.elapsed() >= max_age) {
            let arbiter = self.arbiter.create_advisory_client();
            let result = arbiter.list_records::<GatewayRecord>(ListOptions::default()).await;
            list.read_at = Some(Instant::now());
            match result {
                Ok(listing) => {
                    let records = listing.records.into_iter();
                    list.gateways = records
                        .map(|(name, record)| create_identity(name, &record.value))
                        .collect();
                }
                Err(error) if list.gateways.is_empty() => return Err(error),
                Err(error) => tracing::debug!(%error, "reading the gateways failed"),
            }
        }
        Ok(list.gateways.clone())
    }

    /// Returns a random gateway among those that have not failed lately, or else the one that failed first.
    async fn choose_gateway(&self) -> Result<HostIdentity> {
        let mut gateways = self.list_gateways().await?;
        fastrand::shuffle(&mut gateways);
        let mut failure_times = self.gateways.failure_times.lock();
        failure_times.retain(|_, failed_at| failed_at.elapsed() < AVOIDANCE_TIME);
        let gateway = gateways.into_iter().min_by_key(|it| failure_times.get(&it.agent).copied());
        gateway.ok_or_else(|| anyhow!("no gateway is registered"))
    }

    async fn invite_gateway(&self, descriptor: &MatchDescriptor, route: Route) -> Result<()> {
        let gateway = self.choose_gateway().await?;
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

/// Invites one gateway after another, for as long as a primary lacks one.
#[derive(Default)]
pub(crate) struct GatewaySearch(Option<AbortOnDropHandle<()>>);

impl GatewaySearch {
    /// Starts or stops the search, as the new state of `replica` requires.
    pub fn follow_replica(&mut self, host: &Arc<Host>, replica: &Replica) {
        let Some(route) = replica.find_gateway_route() else { return self.0 = None };
        self.0.get_or_insert_with(|| {
            if let Some(gateway) = replica.get_unresponsive_gateway() {
                host.gateways.record_failure(gateway);
            }
            let search = invite_gateways(host.clone(), replica.get_descriptor().clone(), route);
            AbortOnDropHandle::new(host.runtime.spawn(search))
        });
    }
}

async fn invite_gateways(host: Arc<Host>, descriptor: MatchDescriptor, route: Route) {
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
