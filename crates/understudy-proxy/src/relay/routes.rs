//! Keeps the forwardings of a relay equal to the routes of its group, and restores the routes that the arbiter loses.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use understudy_client::ConnectToken;
use understudy_operator::ApiClient;
use understudy_operator::api::{RelayRoute, RelayTable};

use crate::{ForwardingGuard, Proxy, SharedToken};

/// The time between two reads of the changed routes.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The time between two reads of all routes, which renew the tokens and show the deleted routes.
const FULL_READ_INTERVAL: Duration = Duration::from_secs(30);

/// The time between two attempts to restore a route, and the longest time for which attempts delay a read.
const RESTORATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_RESTORATION_COUNT: usize = 32;

/// A route that cannot be restored is kept for this long, and beyond that while it has clients.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(120);

/// The state of a route whose record has disappeared without a release.
struct MissingRecord {
    detected_at: Instant,
    next_attempt_at: Instant,
}

struct Route {
    token: SharedToken,
    public_port: Option<u16>,
    client_limit: u32,
    missing_record: Option<MissingRecord>,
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
        follower.apply_table(Instant::now(), table, true);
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
                Ok(table) => {
                    // An agent of an earlier release does not set the field.
                    let is_complete = is_complete || table.is_complete;
                    self.apply_table(Instant::now(), table, is_complete);
                    let restoration = self.restore_routes(client, group);
                    _ = tokio::time::timeout(RESTORATION_INTERVAL, restoration).await;
                }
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

    /// Asks the API to store the routes without a record. The next table shows the result.
    async fn restore_routes(&mut self, client: &ApiClient, group: &str) {
        let now = Instant::now();
        let requests = self.routes.iter_mut().filter_map(|(id, route)| {
            let missing = route.missing_record.as_mut().filter(|it| it.next_attempt_at <= now)?;
            // It is set when the request starts, so the routes behind a slow one get their turn.
            missing.next_attempt_at = Instant::now() + 2 * RESTORATION_INTERVAL;
            let (public_port, client_limit) = (route.public_port, route.client_limit);
            let token = Some(ConnectToken::clone(&route.token.get_token()));
            Some(RelayRoute { id: id.clone(), public_port, client_limit, token })
        });
        let restore_route = async |route: RelayRoute| {
            if let Err(error) = client.restore_route(group, &route).await {
                tracing::debug!(route.id, %error, "cannot restore a route; retrying");
            }
        };
        stream::iter(requests)
            .for_each_concurrent(MAX_CONCURRENT_RESTORATION_COUNT, restore_route)
            .await;
    }

    /// Marks the routes whose records `table` proves to be lost: it is complete, or gives their ports to others.
    fn detect_missing_records(&mut self, now: Instant, table: &RelayTable, is_complete: bool) {
        let ids: HashSet<_> = table.routes.iter().map(|route| &route.id).collect();
        let unreleased_routes = table.routes.iter().filter(|route| route.token.is_some());
        let ports: HashSet<_> = unreleased_routes.filter_map(|route| route.public_port).collect();
        self.routes.retain(|id, route| {
            if ids.contains(id) {
                route.missing_record = None;
            } else if is_complete || route.public_port.is_some_and(|port| ports.contains(&port)) {
                route.missing_record.get_or_insert_with(|| {
                    tracing::warn!(id, "the arbiter lacks the record of a route; restoring it");
                    MissingRecord { detected_at: now, next_attempt_at: now }
                });
            }
            route.missing_record.as_ref().is_none_or(|missing| {
                now - missing.detected_at < RESTORATION_TIMEOUT || route.token.count_sessions() > 0
            })
        });
    }

    fn apply_table(&mut self, now: Instant, table: RelayTable, is_complete: bool) {
        self.revision = table.revision;
        self.proxy.agents.update_addresses(now, &table.agents);
        self.detect_missing_records(now, &table, is_complete);
        for RelayRoute { id, public_port, client_limit, token } in table.routes {
            match (token, self.routes.get(&id)) {
                (None, _) => drop(self.routes.remove(&id)),
                (Some(token), Some(route)) if route.public_port == public_port => {
                    route.token.replace_token(token);
                    route.token.set_client_limit(route.client_limit as usize);
                }
                (Some(token), _) => {
                    let token = SharedToken::with_client_limit(token, client_limit as usize)
                        .with_fleet(self.proxy.agents.clone());
                    let route = Route {
                        token,
                        public_port,
                        client_limit,
                        missing_record: None,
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
        let mut recorded_ports = HashSet::new();
        if self.routes.values().any(|route| route.missing_record.is_some()) {
            let routes = self.routes.values().filter(|route| route.missing_record.is_none());
            recorded_ports.extend(routes.filter_map(|route| route.public_port));
        }
        let mut unserved_count = 0;
        for route in self.routes.values_mut() {
            if route.missing_record.is_some() {
                // A new client at this port may be a player of the other match.
                let is_displaced = route.public_port.is_some_and(|it| recorded_ports.contains(&it));
                route.token.set_client_limit(if is_displaced {
                    0
                } else {
                    route.client_limit as usize
                });
                if is_displaced && route.token.count_sessions() == 0 {
                    route.forwardings.clear();
                    continue;
                }
            }
            if !route.forwardings.is_empty() {
                continue;
            }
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

    use understudy_testing::wait_until;

    use super::*;
    use crate::tokens::tests::{UDP_PORT, create_token};
    use crate::{ProxyOptions, RelayGroup};

    fn create_table(routes: &[(&str, u16, bool)]) -> RelayTable {
        let routes = routes.iter().map(|&(id, public_port, has_token)| {
            let token =
                has_token.then(|| ConnectToken { ports: vec![UDP_PORT], ..create_token(1, 1, 9) });
            RelayRoute { id: id.into(), public_port: Some(public_port), client_limit: 9, token }
        });
        RelayTable { revision: 1, agents: Vec::new(), routes: routes.collect(), is_complete: false }
    }

    fn start_proxy() -> Proxy {
        let options = ProxyOptions {
            max_thread_count: NonZeroUsize::MIN,
            udp_idle_timeout: Duration::MAX,
            relay_group: RelayGroup::None,
            amplification_allowance: None,
            agent_wildcard_address: Some((Ipv4Addr::UNSPECIFIED, 0).into()),
            shared_port: None,
        };
        Proxy::start_workers(Vec::new(), &options).unwrap()
    }

    #[test]
    fn a_route_waits_for_its_port_and_outlives_its_restoration_only_while_it_has_clients() {
        let (proxy, occupant) = (start_proxy(), UdpSocket::bind("127.36.0.1:0").unwrap());
        let address = occupant.local_addr().unwrap();
        let create_route_table = |has_token| create_table(&[("a", address.port(), has_token)]);
        let mut follower = RouteFollower::new(&proxy, address.ip(), create_route_table(true));
        assert_eq!(proxy.metrics.unserved_routes.get(), 1);
        drop(occupant);
        let now = Instant::now();
        follower.apply_table(now, create_table(&[]), true);
        assert_eq!((proxy.metrics.routes.get(), proxy.metrics.unserved_routes.get()), (1, 0));

        let now = now + RESTORATION_TIMEOUT;
        let permit = follower.routes["a"].token.reserve_session(UDP_PORT);
        follower.apply_table(now, create_table(&[]), true);
        assert!(follower.routes.len() == 1 && UdpSocket::bind(address).is_err());
        drop(permit);
        follower.apply_table(now, create_table(&[]), true);
        wait_until(|| UdpSocket::bind(address).is_ok(), Duration::from_secs(60));

        follower.apply_table(now, create_route_table(true), false);
        let _permit = follower.routes["a"].token.reserve_session(UDP_PORT);
        follower.apply_table(now, create_route_table(false), false);
        assert!(follower.routes.is_empty());
    }

    #[test]
    fn a_route_without_a_record_admits_no_client_while_another_match_has_its_port() {
        let (proxy, now) = (start_proxy(), Instant::now());
        let address = UdpSocket::bind("127.36.0.2:0").unwrap().local_addr().unwrap();
        let create_route_table = |id, has_token| create_table(&[(id, address.port(), has_token)]);
        let mut follower = RouteFollower::new(&proxy, address.ip(), create_route_table("a", true));
        let token = follower.routes["a"].token.clone();
        let permit = token.reserve_session(UDP_PORT);
        for has_token in [true, false, true] {
            follower.apply_table(now, create_route_table("b", has_token), false);
            assert_eq!(token.is_at_client_limit(UDP_PORT), has_token);
            assert!(!follower.routes["a"].forwardings.is_empty(), "its client is cut off");
        }

        drop(permit);
        let is_served = || {
            follower.apply_table(now, create_table(&[]), false);
            !follower.routes["b"].forwardings.is_empty()
        };
        wait_until(is_served, Duration::from_secs(60));
    }
}
