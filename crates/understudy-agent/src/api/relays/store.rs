//! The routes in the arbiter.
//!
//! A route is stored under `tables/GROUP/`, which relays list. One with a public port is stored under
//! `ports/GROUP/PORT` first, which keeps that port from other matches. The sweeper treats both alike, so a
//! request that fails between the two writes leaks nothing.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use understudy_arbiter::{Arbiter, ArbiterError, ListOptions, RecordList, Versioned};
use understudy_protocol::ids::{MatchId, Revision};
use understudy_protocol::program::Port;
use understudy_protocol::records::{MatchRecord, StoredRecord};

/// How long a port stays unused after its match. It is the maximum segment lifetime of RFC 9293.
const PORT_QUARANTINE: Duration = Duration::from_secs(120);

/// For this long after a recovery, a port without a record may have a route that a relay has yet to restore. One with a
/// scoped token is refused until the recovery can end.
const RESTORATION_DURATION: Duration = Duration::from_secs(10);

/// A search for a free port ends after this many. It fails once in 30,000 while 1% of the range is free.
const MAX_PROBE_COUNT: u64 = 1024;

/// A prime above every port count, so that the probes visit each port once and do not follow a run of used ones.
const PROBE_STRIDE: u64 = 2_654_435_761;

const CONCURRENT_SWEEP_COUNT: usize = 64;

/// The way from the relays of a group to some ports of a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RouteRecord {
    pub(super) match_id: MatchId,
    pub(super) match_name: String,
    /// At most one of each transport, and at least one.
    pub(super) ports: Vec<Port>,
    /// The bits of `ports` in the claims of a token.
    pub(super) port_mask: u16,
    /// Absent if clients use routing tokens.
    pub(super) public_port: Option<u16>,
    pub(super) client_limit: u32,
    /// Whether the match is over.
    pub(super) is_released: bool,
}

impl RouteRecord {
    fn format_table_name(&self, group: &str, has_public_port: bool) -> String {
        let kind = if has_public_port { "port" } else { "token" };
        format!("tables/{group}/{}/{}/{kind}", self.match_id, self.port_mask)
    }

    fn has_same_destination(&self, other: &Self) -> bool {
        (self.match_id, self.port_mask) == (other.match_id, other.port_mask)
    }
}

fn format_port_name(group: &str, port: u16) -> String {
    format!("ports/{group}/{port}")
}

impl StoredRecord for RouteRecord {
    const KEY_PREFIX: &'static str = "routes/";
}

/// Returns the routes of `group`, or only those that were written after `changed_since`.
pub(super) async fn list_routes(
    arbiter: &Arbiter,
    group: &str,
    changed_since: Option<Revision>,
) -> Result<RecordList<RouteRecord>, ArbiterError> {
    let parent = Some(format!("tables/{group}"));
    arbiter.list_records(ListOptions { parent, changed_since, ..ListOptions::default() }).await
}

/// Stores `route`, with a free port of `public_ports` if that is given, unless `group` has it already. Returns the
/// stored route, or `None` if no port is free.
pub(super) async fn create_route(
    arbiter: &Arbiter,
    group: &str,
    mut route: RouteRecord,
    public_ports: Option<RangeInclusive<u16>>,
) -> Result<Option<RouteRecord>, ArbiterError> {
    let name = route.format_table_name(group, public_ports.is_some());
    if let Some(stored) = arbiter.get_record(&name).await? {
        return Ok(Some(stored.value));
    }
    if let Some(public_ports) = public_ports {
        let Some(reserved) = reserve_port(arbiter, group, route, public_ports).await? else {
            return Ok(None);
        };
        route = reserved;
    }
    Ok(arbiter.compare_and_swap(&name, Revision(0), &route).await?.map(|stored| stored.value))
}

/// The order of the probes depends only on the match, so a repeated request finds its own reservation.
async fn reserve_port(
    arbiter: &Arbiter,
    group: &str,
    mut route: RouteRecord,
    public_ports: RangeInclusive<u16>,
) -> Result<Option<RouteRecord>, ArbiterError> {
    let port_count = public_ports.len() as u64;
    for probe_index in 0..port_count.min(MAX_PROBE_COUNT) {
        let offset = (route.match_id.0 % port_count + probe_index * PROBE_STRIDE) % port_count;
        let port = public_ports.start() + offset as u16;
        route.public_port = Some(port);
        let (name, read_at) = (format_port_name(group, port), Instant::now());
        let stored = match arbiter.get_record::<RouteRecord>(&name).await? {
            None => {
                arbiter.require_complete_records(read_at - RESTORATION_DURATION)?;
                arbiter.compare_and_swap(&name, Revision(0), &route).await?
            }
            stored => stored,
        };
        if stored.is_some_and(|it| it.value.has_same_destination(&route)) {
            return Ok(Some(route));
        }
    }
    Ok(None)
}

/// Stores `route`, which a relay serves, unless `group` has it. It is stored as released if its match is over.
/// Returns the stored route, or `None` if a match that may run has its public port.
pub(super) async fn restore_route(
    arbiter: &Arbiter,
    group: &str,
    mut route: RouteRecord,
) -> Result<Option<RouteRecord>, ArbiterError> {
    let name = route.format_table_name(group, route.public_port.is_some());
    if let Some(stored) = arbiter.get_record(&name).await? {
        return Ok(Some(stored.value));
    }
    route.is_released = is_match_over(arbiter, &route).await?;
    if let Some(port) = route.public_port {
        let name = format_port_name(group, port);
        let stored = match arbiter.get_record::<RouteRecord>(&name).await? {
            None => arbiter.compare_and_swap(&name, Revision(0), &route).await?,
            // A backup can have an earlier match of the port.
            Some(Versioned { value: other, revision })
                if !route.is_released
                    && (other.is_released || is_match_over(arbiter, &other).await?) =>
            {
                arbiter.compare_and_swap(&name, revision, &route).await?
            }
            stored => stored,
        };
        if !route.is_released && stored.is_none_or(|it| !it.value.has_same_destination(&route)) {
            return Ok(None);
        }
    }
    Ok(arbiter.compare_and_swap(&name, Revision(0), &route).await?.map(|stored| stored.value))
}

/// Releases the routes of matches that are over, and deletes them after `PORT_QUARANTINE`. Any number may run.
#[derive(Default)]
pub(super) struct RouteSweeper {
    /// When this sweeper first saw each released record, so that no clock of another host matters.
    release_times: HashMap<(String, Revision), Instant>,
}

impl RouteSweeper {
    pub(super) async fn sweep_routes(
        &mut self,
        arbiter: &Arbiter,
        read_time: impl Fn() -> Instant,
    ) -> Result<(), ArbiterError> {
        let records = arbiter.list_records::<RouteRecord>(ListOptions::default()).await?.records;
        let now = read_time();
        let released_records = records.iter().filter(|(_, stored)| stored.value.is_released);
        self.release_times = released_records
            .map(|(name, stored)| (name.clone(), stored.revision))
            .map(|key| (key.clone(), self.release_times.get(&key).copied().unwrap_or(now)))
            .collect();
        let sweeps = records.into_iter().map(|(name, stored)| {
            let released_at = self.release_times.get(&(name.clone(), stored.revision));
            let is_expired = released_at.is_some_and(|&time| now - time >= PORT_QUARANTINE);
            sweep_record(arbiter, name, stored, is_expired)
        });
        // The failure of one shard must not keep the ports of the matches in the others.
        let results = stream::iter(Vec::from_iter(sweeps)).buffer_unordered(CONCURRENT_SWEEP_COUNT);
        results.fold(Ok(()), |earlier, result| std::future::ready(earlier.and(result))).await
    }
}

async fn sweep_record(
    arbiter: &Arbiter,
    name: String,
    Versioned { value: route, revision }: Versioned<RouteRecord>,
    is_expired: bool,
) -> Result<(), ArbiterError> {
    if is_expired {
        arbiter.delete_record::<RouteRecord>(&name, Some(revision)).await?;
    } else if !route.is_released && is_match_over(arbiter, &route).await? {
        arbiter
            .compare_and_swap(&name, revision, &RouteRecord { is_released: true, ..route })
            .await?;
    }
    Ok(())
}

async fn is_match_over(arbiter: &Arbiter, route: &RouteRecord) -> Result<bool, ArbiterError> {
    match arbiter.get_record::<MatchRecord>(&route.match_name).await? {
        Some(stored) if stored.value.descriptor.id == route.match_id => {
            Ok(stored.value.end.is_some())
        }
        _ => arbiter.is_removal_proven(route.match_id).await,
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};

    use super::*;

    async fn route_match(arbiter: &Arbiter, group: &str, match_id: u64) -> Option<u16> {
        let route = RouteRecord {
            match_id: MatchId(match_id),
            match_name: format!("match-{match_id}"),
            ports: Port::list_ports(&[1], &[]),
            port_mask: 1,
            public_port: None,
            client_limit: 1,
            is_released: false,
        };
        create_route(arbiter, group, route, Some(100..=109)).await.unwrap()?.public_port
    }

    #[tokio::test]
    async fn lists_and_repeats_the_routes_of_release_0_3_0() {
        let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
        let etcd = LocalEtcd::start_cluster(options).await.unwrap();
        let fixture =
            include_str!("../../../../understudy-protocol/tests/release_0_3_0/records.txt");
        for line in fixture.lines().filter(|line| line.starts_with("understudy/routes/")) {
            let (key, value) = line.split_once(' ').unwrap();
            etcd.put_key(key, value).unwrap();
        }
        let arbiter = Arbiter::connect_client(&etcd.get_config()).await.unwrap();
        let routes = list_routes(&arbiter, "eu", None).await.unwrap().records;
        let [(_, port_route), (_, token_route)] = &routes[..] else {
            panic!("expected two routes")
        };
        assert_eq!(
            (&token_route.value.match_name[..], token_route.value.public_port),
            ("duel", None)
        );
        let stored = &port_route.value;
        assert_eq!(route_match(&arbiter, "eu", stored.match_id.0).await, stored.public_port);
        let port_range = stored.public_port.map(|port| port..=port);
        let other = RouteRecord { match_id: MatchId(1), ..stored.clone() };
        assert_eq!(create_route(&arbiter, "eu", other, port_range).await.unwrap(), None);
    }

    #[tokio::test]
    async fn a_port_has_one_match_and_is_free_only_after_its_quarantine() {
        let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
        let etcd = LocalEtcd::start_cluster(options).await.unwrap();
        let arbiter = Arbiter::connect_client(&etcd.get_config()).await.unwrap();
        // Each request is sent twice, and all begin their search at one port.
        let requests = (0..20).map(|index| route_match(&arbiter, "eu", index / 2 * 10));
        let mut ports: Vec<_> = join_all(requests).await.into_iter().flatten().collect();
        ports.dedup();
        ports.sort_unstable();
        assert_eq!(ports, Vec::from_iter(100..=109));
        assert_eq!(route_match(&arbiter, "eu", 1).await, None);
        assert_eq!(route_match(&arbiter, "eu-2", 1).await, Some(101));
        let list = list_routes(&arbiter, "eu", None).await.unwrap();
        assert_eq!(list.records.len(), 10);

        // None of the matches has a record.
        let (mut sweeper, start) = (RouteSweeper::default(), Instant::now());
        for delay in [Duration::ZERO, Duration::ZERO, PORT_QUARANTINE - Duration::from_millis(1)] {
            sweeper.sweep_routes(&arbiter, || start + delay).await.unwrap();
            let changes = list_routes(&arbiter, "eu", Some(list.revision)).await.unwrap().records;
            assert!(changes.len() == 10 && changes.iter().all(|(_, it)| it.value.is_released));
            assert_eq!(route_match(&arbiter, "eu", 1).await, None);
        }
        sweeper.sweep_routes(&arbiter, || start + PORT_QUARANTINE).await.unwrap();
        assert_eq!(arbiter.count_records::<RouteRecord>().await.unwrap(), 0);
        assert_eq!(route_match(&arbiter, "eu", 1).await, Some(101));
    }

    #[tokio::test]
    async fn a_stale_relay_restores_a_release_and_takes_no_port() {
        let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
        let etcd = LocalEtcd::start_cluster(options).await.unwrap();
        let arbiter = Arbiter::connect_client(&etcd.get_config()).await.unwrap();
        let public_port = route_match(&arbiter, "eu", 1).await;
        let holder = list_routes(&arbiter, "eu", None).await.unwrap().records.remove(0).1.value;
        // No match has a record, and the arbiter has lost no data.
        let stale = RouteRecord { match_id: MatchId(2), ..holder.clone() };
        assert!(restore_route(&arbiter, "eu", stale).await.unwrap().unwrap().is_released);
        let name = format_port_name("eu", public_port.unwrap());
        assert_eq!(arbiter.get_record::<RouteRecord>(&name).await.unwrap().unwrap().value, holder);
    }
}
