//! The agents that the connect token of a player or a gateway lists.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use understudy_core::detector::PeerHealth;
use understudy_core::placement::HostSummary;

/// The number of agents that a token lists. A client can find the match while any of them runs.
const TOKEN_AGENT_COUNT: usize = 8;

/// Returns `replica_addresses`, then other `hosts`: running ones first, and of as many racks as possible.
pub(crate) fn choose_token_agents(
    replica_addresses: &[SocketAddr],
    hosts: Vec<HostSummary>,
) -> Vec<SocketAddr> {
    let (replica_hosts, mut other_hosts): (Vec<_>, Vec<_>) = (hosts.into_iter())
        .partition(|host| replica_addresses.contains(&host.record.identity.player_address));
    fastrand::shuffle(&mut other_hosts);
    let mut racks: BTreeSet<_> =
        replica_hosts.iter().map(|host| host.record.identity.get_rack()).collect();
    other_hosts.sort_by_cached_key(|host| {
        host.health == PeerHealth::Failed || !racks.insert(host.record.identity.get_rack())
    });
    let other_addresses = other_hosts.iter().map(|host| host.record.identity.player_address);
    replica_addresses.iter().copied().chain(other_addresses).take(TOKEN_AGENT_COUNT).collect()
}
