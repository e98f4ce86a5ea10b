//! Keeps the forwardings of a relay equal to the routes of its group.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use understudy_operator::ApiClient;
use understudy_operator::api::{RelayRoute, RelayTable};

use crate::{ForwardingGuard, Proxy, SharedToken};

/// The time between two reads of the changed routes.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The time between two reads of all routes, which renew the tokens and show the deleted routes.
const FULL_READ_INTERVAL: Duration = Duration::from_secs(30);

struct Route {
    token: SharedToken,
    public_port: Option<u16>,
    /// Empty until all ports are bound.
    forwardings: Vec<ForwardingGuard>,
    has_reported_failure: bool,
}

/// The routes of one relay.
pub struct RouteFollower<'a> {
    proxy: &'a Proxy,
    listen_ip: IpAddr,
    routes: HashMap<String, Route>,
    revision: u64,
}

impl<'a> RouteFollower<'a> {
    /// Serves the routes of `table`, which is complete, with their public ports on `listen_ip`.
    pub fn new(proxy: &'a Proxy, listen_ip: IpAddr, table: RelayTable) -> Self {
        let mut follower = Self { proxy, listen_ip, routes: HashMap::new(), revision: 0 };
        follower.apply_table(table, true);
        follower
    }

    /// Follows the routes of `group`. While the API is unavailable, the known ones stay. It never returns.
    pub async fn follow_routes(&mut self, client: &ApiClient, group: &str) {
        let (mut full_read_at, mut has_failed) = (Instant::now(), false);
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let is_complete = has_failed || full_read_at.elapsed() >= FULL_READ_INTERVAL;
            let result =
                client.get_relay_table(group, (!is_complete).then_some(self.revision)).await;
            let had_failed = std::mem::replace(&mut has_failed, result.is_err());
            match result {
                Ok(table) => self.apply_table(table, is_complete),
                Err(error) => {
                    self.proxy.metrics.table_read_failures.inc();
                    if !had_failed {
                        tracing::warn!(%error, "cannot read the routes; keeping the known ones");
                    }
                }
            }
            if is_complete {
                full_read_at = Instant::now();
            }
        }
    }

    fn apply_table(&mut self, table: RelayTable, is_complete: bool) {
        self.revision = table.revision;
        self.proxy.agents.update_addresses(Instant::now(), &table.agents);
        if is_complete {
            // The arbiter may have lost the record of a route whose match plays on.
            let ids: HashSet<_> = table.routes.iter().map(|route| &route.id).collect();
            self.routes.retain(|id, route| ids.contains(id) || route.token.count_sessions() > 0);
        }
        for RelayRoute { id, public_port, client_limit, token } in table.routes {
            match (token, self.routes.get(&id)) {
                (None, _) => drop(self.routes.remove(&id)),
                (Some(token), Some(route)) if route.public_port == public_port => {
                    route.token.replace_token(token);
                }
                (Some(token), _) => {
                    let token = SharedToken::with_client_limit(token, client_limit as usize)
                        .with_fleet(self.proxy.agents.clone());
                    let route = Route {
                        token,
                        public_port,
                        forwardings: Vec::new(),
                        has_reported_failure: false,
                    };
                    self.routes.insert(id, route);
                }
            }
        }
        self.bind_routes();
    }

    /// A port can be held by another program, or by the last sessions of its previous match.
    fn bind_routes(&mut self) {
        let mut unserved_count = 0;
        for route in self.routes.values_mut().filter(|route| route.forwardings.is_empty()) {
            let address = route.public_port.map(|port| SocketAddr::new(self.listen_ip, port));
            let token = route.token.get_token();
            let add_forwarding = |&port| self.proxy.add_forwarding(&route.token, port, address);
            match token.ports.iter().map(add_forwarding).collect() {
                Ok(forwardings) => {
                    tracing::info!(match_name = token.match_name, ?address, "serving a route");
                    route.forwardings = forwardings;
                }
                Err(error) => {
                    unserved_count += 1;
                    if !std::mem::replace(&mut route.has_reported_failure, true) {
                        let error: &dyn std::error::Error = &error;
                        tracing::warn!(
                            match_name = token.match_name,
                            error,
                            "cannot serve a route; retrying"
                        );
                    }
                }
            }
        }
        self.proxy.metrics.routes.set(self.routes.len() as i64);
        self.proxy.metrics.unserved_routes.set(unserved_count);
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, UdpSocket};
    use std::num::NonZeroUsize;

    use understudy_client::ConnectToken;
    use understudy_testing::wait_until;

    use super::*;
    use crate::tokens::tests::{UDP_PORT, create_token};
    use crate::{ProxyOptions, RelayGroup};

    fn create_table(public_port: u16, has_token: bool) -> RelayTable {
        let token =
            has_token.then(|| ConnectToken { ports: vec![UDP_PORT], ..create_token(1, 1, 9) });
        let route =
            RelayRoute { id: "a".into(), public_port: Some(public_port), client_limit: 9, token };
        RelayTable { revision: 1, agents: Vec::new(), routes: vec![route] }
    }

    #[test]
    fn a_route_waits_for_its_port_and_outlives_its_record_only_while_it_has_clients() {
        let options = ProxyOptions {
            max_thread_count: NonZeroUsize::MIN,
            udp_idle_timeout: Duration::MAX,
            relay_group: RelayGroup::None,
            amplification_allowance: None,
            agent_wildcard_address: Some((Ipv4Addr::UNSPECIFIED, 0).into()),
            shared_port: None,
        };
        let proxy = Proxy::start_workers(Vec::new(), &options).unwrap();
        let occupant = UdpSocket::bind("127.36.0.1:0").unwrap();
        let address = occupant.local_addr().unwrap();
        let create_empty_table = || RelayTable { routes: Vec::new(), ..create_table(0, false) };
        let mut follower =
            RouteFollower::new(&proxy, address.ip(), create_table(address.port(), true));
        assert_eq!(proxy.metrics.unserved_routes.get(), 1);
        drop(occupant);
        follower.apply_table(create_empty_table(), false);
        assert_eq!((proxy.metrics.routes.get(), proxy.metrics.unserved_routes.get()), (1, 0));

        let permit = follower.routes["a"].token.reserve_session(UDP_PORT);
        follower.apply_table(create_empty_table(), true);
        assert!(follower.routes.len() == 1 && UdpSocket::bind(address).is_err());
        drop(permit);
        follower.apply_table(create_empty_table(), true);
        wait_until(|| UdpSocket::bind(address).is_ok(), Duration::from_secs(60));

        follower.apply_table(create_table(address.port(), true), false);
        let _permit = follower.routes["a"].token.reserve_session(UDP_PORT);
        follower.apply_table(create_table(address.port(), false), false);
        assert!(follower.routes.is_empty());
    }
}
