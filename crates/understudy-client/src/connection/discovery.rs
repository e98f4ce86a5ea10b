//! Which hosts a connection contacts besides the primary, and when.
//!
//! In normal play, occasional probes keep NAT paths to the backup and the spare open, and tell the
//! backup the client's address and position. So a new primary sends first, without a handshake.
//! Only after a long silence does the client search for the match.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::player::Route;
use understudy_protocol::time::HostTime;

use super::path_comparison::{COMPARISON_SILENCE, PathComparison};

/// The time between attempts to join, and between pings of a silent primary.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The same after `SLOW_RETRY_SILENCE`.
const SLOW_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const SLOW_RETRY_SILENCE: Duration = Duration::from_secs(15);

/// The silence after which the primary is pinged. It is the keep-alive interval of a quiet game.
const PING_SILENCE: Duration = Duration::from_millis(500);

/// A primary is streaming after this many consecutive packets with gaps below `FAST_RETRY_INTERVAL`.
/// Its silence is then unexpected, so the client pings all known hosts early and often. That finds
/// a successor which lacks the client's current address.
const STREAMING_PACKET_COUNT: u32 = 4;
const FAST_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A packet of the primary that arrives this long after one of the client should acknowledge that.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(300);

/// The age of such an unacknowledged packet at which both members are pinged.
const UNACKNOWLEDGED_PING_DELAY: Duration = Duration::from_millis(600);

/// The silence after which the spare is pinged too.
const SPARE_PING_SILENCE: Duration = Duration::from_millis(300);

/// The silence after which the client asks whether its session has ended, once a second.
const QUERY_SILENCE: Duration = Duration::from_secs(1);

/// The silence after which the client asks other agents. A single failure needs no locate request,
/// and they load the arbiter, so they start late and back off.
const LOCATE_SILENCE: Duration = Duration::from_millis(1_500);
const MAX_LOCATE_INTERVAL: Duration = Duration::from_secs(2);

/// The agents that a connected client asks at once. It has lost its match only if several hosts have
/// failed, so several of the agents that it knows are likely to be dead.
const LOCATE_FANOUT: usize = 2;

/// When updates pause for this long, the backup is told the exact position. It is longer than the
/// tick of a 20 Hz game, and shorter than the detection of a failure.
const POSITION_PROBE_DELAY: Duration = Duration::from_millis(60);

/// The interval between probes of a backup starts at this, in case the first is lost, and grows.
const MIN_BACKUP_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BACKUP_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Well below the 30 s after which common NATs drop a UDP mapping.
const SPARE_PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// The oldest learned address is forgotten beyond this many. Those of the token are kept.
const MAX_LEARNED_AGENT_COUNT: usize = 8;

/// The silence after which a join that has no route is also sent to the fallback agents.
const SEARCH_SILENCE: Duration = Duration::from_millis(400);

/// A search covers them in this many rounds, unless that needs more than `MAX_SEARCH_FANOUT` joins in each.
const SEARCH_ROUND_COUNT: usize = 8;
const MAX_SEARCH_FANOUT: usize = 64;

/// A packet that carries no input.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Request {
    Join,
    Query,
    Locate,
    /// A data packet with the position of the client.
    Probe,
    /// A probe that a primary answers at once.
    Ping,
}

/// The first packet to the primary since the latest that was tracked and acknowledged.
#[derive(Debug, Clone, Copy)]
struct UnacknowledgedPacket {
    number: u64,
    sent_at: HostTime,
    /// Set once a packet of the primary has failed to acknowledge it.
    next_ping_at: Option<HostTime>,
}

/// The known hosts of a match, and the timers for requests to them.
#[derive(Debug)]
pub(super) struct Discovery {
    pub(super) route: Option<Route>,
    pub(super) primary: Option<SocketAddr>,
    agents: Vec<SocketAddr>,
    token_agent_count: usize,
    next_agent_index: usize,
    /// All hosts of the cluster if a relay knows them, and the index of the next one to try.
    pub(super) fallback_agents: Option<(Arc<[SocketAddr]>, usize)>,
    /// Whether an agent has answered that the arbiter is unavailable, so that no reply may correct the route.
    pub(super) has_seen_arbiter_outage: bool,
    /// Filled only when it is empty, so it holds the requests of one round at most.
    requests: VecDeque<(Request, SocketAddr)>,
    /// The arrival of the latest packet from a primary, or the start of the connection.
    last_received_at: HostTime,
    unacknowledged: Option<UnacknowledgedPacket>,
    next_retry_at: HostTime,
    retry_count: u32,
    /// The number of consecutive short gaps between packets from the primary.
    short_gap_count: u32,
    next_query_at: HostTime,
    next_locate_at: HostTime,
    position_probe_at: Option<HostTime>,
    next_backup_probe_at: HostTime,
    backup_probe_interval: Duration,
    next_spare_probe_at: HostTime,
    /// Present while the path to the primary has been silent for `COMPARISON_SILENCE`.
    path_comparison: Option<Box<PathComparison>>,
}

impl Discovery {
    /// `agents` must not be empty.
    pub(super) fn new(now: HostTime, agents: &[SocketAddr], route: Option<Route>) -> Self {
        let mut discovery = Self {
            route: None,
            primary: None,
            agents: agents.to_vec(),
            token_agent_count: agents.len(),
            next_agent_index: 0,
            fallback_agents: None,
            has_seen_arbiter_outage: false,
            requests: VecDeque::new(),
            last_received_at: now,
            unacknowledged: None,
            next_retry_at: now,
            retry_count: 0,
            short_gap_count: 0,
            next_query_at: now,
            next_locate_at: now,
            position_probe_at: None,
            next_backup_probe_at: now,
            backup_probe_interval: MIN_BACKUP_PROBE_INTERVAL,
            next_spare_probe_at: now,
            path_comparison: None,
        };
        if let Some(route) = route {
            discovery.set_route(now, route);
            discovery.next_locate_at = now + RETRY_INTERVAL;
        }
        discovery
    }

    pub(super) fn get_route_epoch(&self) -> Epoch {
        self.route.map_or(Epoch(0), |route| route.epoch)
    }

    pub(super) fn get_silence(&self, now: HostTime) -> Duration {
        now - self.last_received_at
    }

    /// Returns the time for which either direction of the path to the primary has carried nothing.
    fn get_path_silence(&self, now: HostTime) -> Duration {
        let unacknowledged_age = self.unacknowledged.map(|packet| now - packet.sent_at);
        self.get_silence(now).max(unacknowledged_age.unwrap_or_default())
    }

    /// Returns the silence for the status in a data packet.
    pub(super) fn get_reported_silence(&self, now: HostTime) -> Duration {
        let silence = self.get_path_silence(now);
        self.path_comparison.as_ref().map_or(silence, |it| it.limit_silence(now, silence))
    }

    /// Notes that the agent at `source` has answered a locate request with a route.
    pub(super) fn record_locate_reply(&mut self, now: HostTime, source: SocketAddr) {
        let (Some(comparison), Some(route)) = (&mut self.path_comparison, self.route) else {
            return;
        };
        if source == route.primary {
            comparison.record_primary_reply(now);
        } else if source == route.backup {
            comparison.record_backup_reply(now);
        }
    }

    /// Notes that the data packet `number` has left for the primary.
    pub(super) fn record_transmission(&mut self, now: HostTime, number: u64) {
        self.unacknowledged.get_or_insert(UnacknowledgedPacket {
            number,
            sent_at: now,
            next_ping_at: None,
        });
    }

    /// Notes that the primary has received, or has no use for, the packets up to `number`.
    pub(super) fn record_acknowledgement(&mut self, now: HostTime, number: u64) {
        self.unacknowledged.take_if(|packet| packet.number <= number);
        if let Some(packet) = &mut self.unacknowledged
            && now - packet.sent_at >= ACKNOWLEDGEMENT_TIMEOUT
        {
            packet.next_ping_at.get_or_insert(packet.sent_at + UNACKNOWLEDGED_PING_DELAY);
        }
    }

    pub(super) fn set_route(&mut self, now: HostTime, route: Route) {
        let previous_route = self.route.replace(route);
        self.primary = Some(route.primary);
        if previous_route
            .is_none_or(|previous| (previous.epoch, previous.backup) != (route.epoch, route.backup))
        {
            self.restart_backup_probes(now);
            self.path_comparison = None;
        }
        if previous_route.is_none_or(|previous| previous.spare != route.spare) {
            self.next_spare_probe_at = now;
        }
        for address in [route.primary, route.backup].into_iter().chain(route.spare) {
            if !self.agents.contains(&address) {
                self.agents.push(address);
            }
            if self.agents.len() > self.token_agent_count + MAX_LEARNED_AGENT_COUNT {
                self.agents.remove(self.token_agent_count);
            }
        }
    }

    pub(super) fn restart_backup_probes(&mut self, now: HostTime) {
        self.next_backup_probe_at = now;
        self.backup_probe_interval = MIN_BACKUP_PROBE_INTERVAL;
    }

    /// Starts the next round of joins or pings at once.
    pub(super) fn retry_now(&mut self, now: HostTime) {
        self.next_retry_at = now;
        self.retry_count = 0;
    }

    fn is_streaming(&self) -> bool {
        self.short_gap_count >= STREAMING_PACKET_COUNT
    }

    /// Notes a packet from the primary.
    pub(super) fn reset_silence(&mut self, now: HostTime) {
        let is_short_gap = self.get_silence(now) < FAST_RETRY_INTERVAL;
        self.short_gap_count =
            if is_short_gap { self.short_gap_count.saturating_add(1) } else { 0 };
        self.last_received_at = now;
        self.next_retry_at =
            now + if self.is_streaming() { FAST_RETRY_INTERVAL } else { PING_SILENCE };
        self.retry_count = 0;
        self.next_query_at = now + QUERY_SILENCE;
        self.next_locate_at = now + LOCATE_SILENCE;
    }

    /// Notes that the position in the update stream has advanced.
    pub(super) fn delay_position_probe(&mut self, now: HostTime) {
        self.position_probe_at = Some(now + POSITION_PROBE_DELAY);
    }

    pub(super) fn get_next_deadline(&self, is_connected: bool) -> HostTime {
        if !is_connected || self.route.is_none() {
            return self.next_retry_at;
        }
        let probe_deadline = self.next_backup_probe_at.min(self.next_spare_probe_at);
        self.position_probe_at
            .into_iter()
            .chain(self.unacknowledged.and_then(|packet| packet.next_ping_at))
            .chain(self.path_comparison.as_ref().and_then(|comparison| comparison.next_ping_at))
            .fold(probe_deadline.min(self.next_retry_at), HostTime::min)
    }

    /// Returns the next request that is due.
    pub(super) fn poll_request(
        &mut self,
        now: HostTime,
        is_connected: bool,
    ) -> Option<(Request, SocketAddr)> {
        if self.requests.is_empty() && self.get_next_deadline(is_connected) <= now {
            if self.next_retry_at <= now {
                self.queue_retry(now, is_connected);
            }
            if let Some(route) = self.route.filter(|_| is_connected) {
                self.queue_probes(now, &route);
                self.compare_paths(now, &route);
            }
        }
        self.requests.pop_front()
    }

    fn queue_retry(&mut self, now: HostTime, is_connected: bool) {
        let silence = self.get_silence(now);
        let interval = if self.is_streaming() && silence < QUERY_SILENCE {
            FAST_RETRY_INTERVAL
        } else if silence < SLOW_RETRY_SILENCE {
            RETRY_INTERVAL
        } else {
            SLOW_RETRY_INTERVAL
        };
        self.next_retry_at = now + interval;

        let request = if is_connected { Request::Ping } else { Request::Join };
        self.requests.extend(self.primary.map(|primary| (request, primary)));
        if let Some(route) = self.route.filter(|_| self.retry_count > 0 || self.is_streaming()) {
            // The spare can become the primary only through a second failure.
            let spare = route.spare.filter(|_| silence >= SPARE_PING_SILENCE || !is_connected);
            let successors = std::iter::once(route.backup).chain(spare);
            self.requests.extend(successors.map(|address| (request, address)));
        }
        self.retry_count += 1;
        // Without the arbiter, only the hosts of a match know it, and the token may list none of them.
        if let Some((agents, index)) = &mut self.fallback_agents
            && !is_connected
            && silence >= SEARCH_SILENCE
            && (self.primary.is_none() || self.has_seen_arbiter_outage)
        {
            for _ in 0..agents.len().div_ceil(SEARCH_ROUND_COUNT).min(MAX_SEARCH_FANOUT) {
                *index = (*index + 1) % agents.len();
                self.requests.push_back((Request::Join, agents[*index]));
            }
        }

        if is_connected && self.next_query_at <= now {
            self.next_query_at = now + QUERY_SILENCE;
            let members = self.primary.into_iter().chain(self.route.map(|route| route.backup));
            self.requests.extend(members.map(|address| (Request::Query, address)));
        }
        if self.next_locate_at <= now {
            self.next_locate_at = now + (silence / 8).min(MAX_LOCATE_INTERVAL);
            for _ in 0..if is_connected { LOCATE_FANOUT } else { 1 } {
                let agent = self.agents[self.next_agent_index % self.agents.len()];
                self.next_agent_index += 1;
                if self.primary.is_none() {
                    self.requests.push_back((Request::Join, agent));
                }
                self.requests.push_back((Request::Locate, agent));
            }
            // Without the arbiter, only the primary itself can correct a stale route.
            if !is_connected && silence >= LOCATE_SILENCE {
                for &agent in &self.agents {
                    if !self.requests.contains(&(Request::Join, agent)) {
                        self.requests.push_back((Request::Join, agent));
                    }
                }
            }
        }
    }

    fn compare_paths(&mut self, now: HostTime, route: &Route) {
        if self.get_path_silence(now) < COMPARISON_SILENCE {
            self.path_comparison = None;
            return;
        }
        let comparison = self.path_comparison.get_or_insert_default();
        let mut queue_request = |request| {
            if !self.requests.contains(&request) {
                self.requests.push_back(request);
            }
        };
        if comparison.poll_locate_timer(now) {
            queue_request((Request::Locate, route.primary));
            queue_request((Request::Locate, route.backup));
        }
        if comparison.next_ping_at.is_some_and(|deadline| deadline <= now) {
            comparison.next_ping_at =
                comparison.is_only_backup_reachable(now).then_some(now + RETRY_INTERVAL);
            queue_request((Request::Ping, route.backup));
        }
    }

    fn queue_probes(&mut self, now: HostTime, route: &Route) {
        if let Some(packet) = &mut self.unacknowledged
            && packet.next_ping_at.is_some_and(|deadline| deadline <= now)
        {
            // The pings of `queue_retry` continue the series if the primary falls silent too.
            let is_heard = now - self.last_received_at < PING_SILENCE + RETRY_INTERVAL;
            packet.next_ping_at = is_heard.then_some(now + RETRY_INTERVAL);
            self.requests
                .extend([route.primary, route.backup].map(|address| (Request::Ping, address)));
        }
        let is_position_due = self.position_probe_at.take_if(|deadline| *deadline <= now).is_some();
        if is_position_due || self.next_backup_probe_at <= now {
            self.next_backup_probe_at = now + self.backup_probe_interval;
            self.backup_probe_interval =
                (4 * self.backup_probe_interval).min(MAX_BACKUP_PROBE_INTERVAL);
            self.requests.push_back((Request::Probe, route.backup));
        }
        if self.next_spare_probe_at <= now {
            self.next_spare_probe_at = now + SPARE_PROBE_INTERVAL;
            self.requests.extend(route.spare.map(|spare| (Request::Probe, spare)));
        }
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::player::MAX_COUNTED_SILENCE;

    use super::*;

    #[test]
    fn a_long_silence_counts_only_while_the_backup_alone_answers_locate_requests() {
        let [primary, backup, other] =
            [1, 2, 3].map(|port| SocketAddr::from(([10, 0, 0, 1], port)));
        let route = Route { epoch: Epoch(1), primary, backup, spare: None };
        // The agents answer from 100 s to 110 s. The counted pings are those from 105 s on.
        for (answering_agents, expected_ping_counts) in [
            (vec![], 0..1),
            (vec![other], 0..1),
            (vec![primary, backup], 0..1),
            (vec![backup], 25..51),
        ] {
            let mut discovery = Discovery::new(HostTime(0), &[other], Some(route));
            let mut ping_count = 0;
            for milliseconds in (0..200_000).step_by(100) {
                let now = HostTime(0) + Duration::from_millis(milliseconds);
                while let Some((request, address)) = discovery.poll_request(now, true) {
                    if request == Request::Locate
                        && (100_000..110_000).contains(&milliseconds)
                        && answering_agents.contains(&address)
                    {
                        discovery.record_locate_reply(now, address);
                    }
                    ping_count += u32::from(
                        (request, address) == (Request::Ping, backup)
                            && milliseconds >= 105_000
                            && discovery.get_reported_silence(now) <= MAX_COUNTED_SILENCE,
                    );
                }
            }
            assert!(
                expected_ping_counts.contains(&ping_count),
                "{answering_agents:?}: {ping_count}"
            );
        }
    }

    #[test]
    fn a_join_without_a_route_reaches_every_fallback_agent_within_two_seconds() {
        let agents: Arc<[_]> =
            (1..=400).map(|port| SocketAddr::from(([10, 0, 0, 1], port))).collect();
        let stale_route =
            Route { epoch: Epoch(1), primary: agents[0], backup: agents[1], spare: None };
        for (route, has_outage, expected_count) in
            [(None, false, 400), (Some(stale_route), true, 400), (Some(stale_route), false, 2)]
        {
            let mut discovery = Discovery::new(HostTime(0), &agents[..1], route);
            discovery.fallback_agents = Some((agents.clone(), 123));
            discovery.has_seen_arbiter_outage = has_outage;
            let mut addresses = std::collections::BTreeSet::new();
            for now in (0..10).map(|round| HostTime(0) + round * RETRY_INTERVAL) {
                let requests = std::iter::from_fn(|| discovery.poll_request(now, false));
                addresses.extend(requests.filter(|it| it.0 == Request::Join).map(|it| it.1));
            }
            assert_eq!(addresses.len(), expected_count, "{route:?}, {has_outage}");
        }
    }

    #[test]
    fn pings_the_spare_only_once_a_second_failure_is_possible() {
        let [primary, backup, spare] =
            [1, 2, 3].map(|port| SocketAddr::from(([10, 0, 0, 1], port)));
        let route = Route { epoch: Epoch(1), primary, backup, spare: Some(spare) };
        let mut discovery = Discovery::new(HostTime(0), &[primary], Some(route));
        (0..STREAMING_PACKET_COUNT).for_each(|_| discovery.reset_silence(HostTime(0)));
        let pinged_addresses = [1, 2, 3].map(|round| {
            let now = HostTime(0) + round * FAST_RETRY_INTERVAL;
            std::iter::from_fn(|| discovery.poll_request(now, true))
                .filter_map(|(request, address)| (request == Request::Ping).then_some(address))
                .collect::<Vec<_>>()
        });
        let expected = [vec![primary, backup], vec![primary, backup], vec![primary, backup, spare]];
        assert_eq!(pinged_addresses, expected);
    }
}
