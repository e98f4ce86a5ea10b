//! Failure detection per pair of hosts.
//!
//! The driver passes every queued heartbeat to [`Detector::handle_heartbeat`] before it calls
//! [`Detector::handle_timeout`], and then consumes [`Detector::take_health_changes`]. `now` must not
//! decrease between calls. A verdict only starts a reconfiguration; no promise but the recovery
//! time depends on it being right.

mod intervals;
mod local_health;
mod noise;
mod overdue;
mod peer;
mod player_reports;
mod shard_monitor;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use understudy_protocol::heartbeat::{
    Heartbeat, HeartbeatBody, HeartbeatReport, HostStatus, MemoryRequest, PlayerReport,
};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, HostLoad, HostRecord};
use understudy_protocol::time::HostTime;

use self::intervals::Intervals;
pub use self::intervals::{OVERDUE_GRACE, compute_takeover_timeout};
use self::local_health::{ActiveClock, LocalHealth};
use self::overdue::OverduePolicy;
use self::peer::Peer;
use self::player_reports::PlayerReports;
use self::shard_monitor::ShardMonitor;

/// The failure timeout of a quiet pair of hosts, unless configured otherwise.
pub const DEFAULT_FAILURE_TIMEOUT: Duration = Duration::from_millis(50);

/// The driver must read its socket this often. It is the shortest interval between probes.
pub const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The number of peers above which further watchers get no answer, about four times the largest
/// fleet. Hosts that this one watches are always tracked.
const MAX_PEER_COUNT: usize = 4096;

/// A host announces that it is slow once most of its paths have been lossy for this long.
const LOSS_ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(30);

/// Its primaries hand over after this time. If the whole network is lossy, the other hosts have announced that by then.
const LOSSY_LINK_DELAY: Duration = Duration::from_millis(200);

/// The verdict on one agent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PeerHealth {
    /// Heartbeats pass in both directions.
    Alive,
    /// One direction has been silent for 60% of the failure timeout.
    Suspected,
    /// One direction has been silent for the failure timeout, or another agent has the address. In
    /// the first case the agent becomes alive again when heartbeats resume.
    Failed,
}

/// What the detector knows of a watched agent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PeerReport {
    /// The verdict.
    pub health: PeerHealth,
    /// The content of the latest heartbeat, if any has arrived.
    pub status: Option<HostStatus>,
    /// Whether the agent has recently recovered from a failure or loses many packets.
    pub is_unstable: bool,
}

/// The failure detector of one agent.
#[derive(Debug)]
pub struct Detector {
    local_record: HostRecord,
    local_load: HostLoad,
    memory_request: Option<MemoryRequest>,
    base_timeout: Duration,
    intervals: Intervals,
    clock: ActiveClock,
    local_health: LocalHealth,
    overdue_policy: OverduePolicy,
    player_reports: PlayerReports,
    slow_until: HostTime,
    shard_monitor: ShardMonitor,
    /// The reports for the next call of `handle_timeout`: one for each takeover since the previous call.
    unsent_player_reports: Vec<(AgentId, PlayerReport)>,
    peers: BTreeMap<AgentId, Peer>,
    partners: BTreeSet<AgentId>,
    /// The latest call of `handle_timeout`, and the latest one that ended a pause.
    polled_at: HostTime,
    resumed_at: HostTime,
    /// The next heartbeats to all peers, and those to the peers that share a match.
    next_round_at: HostTime,
    next_member_round_at: HostTime,
    next_deadline: HostTime,
    /// The watchers of an earlier agent at this address. One entry per watcher, up to
    /// `MAX_PEER_COUNT`; a watcher that is dropped on overflow asks again.
    replacement_notices: BTreeMap<AgentId, (SocketAddr, AgentId)>,
    /// The latest verdict per agent that the driver has not taken.
    health_changes: BTreeMap<AgentId, PeerHealth>,
    /// The agents that have become overdue or have ceased to be, and that the driver has not taken.
    overdue_changes: BTreeSet<AgentId>,
}

impl Detector {
    /// Creates the detector of the agent in `local_record`. Noise raises the timeout of a pair from
    /// `base_timeout` up to twice that.
    pub fn new(now: HostTime, local_record: HostRecord, base_timeout: Duration) -> Self {
        Self {
            local_record,
            local_load: HostLoad::default(),
            memory_request: None,
            base_timeout,
            intervals: Intervals::from_timeout(base_timeout),
            clock: ActiveClock::new(now),
            local_health: LocalHealth::default(),
            overdue_policy: OverduePolicy::new(base_timeout),
            player_reports: PlayerReports::default(),
            slow_until: HostTime(0),
            shard_monitor: ShardMonitor::default(),
            unsent_player_reports: Vec::new(),
            peers: BTreeMap::new(),
            partners: BTreeSet::new(),
            polled_at: now,
            resumed_at: now,
            next_round_at: now,
            next_member_round_at: now,
            next_deadline: now,
            replacement_notices: BTreeMap::new(),
            health_changes: BTreeMap::new(),
            overdue_changes: BTreeSet::new(),
        }
    }

    /// Sets the load that heartbeats announce.
    pub fn set_load(&mut self, load: HostLoad) {
        self.local_load = load;
    }

    /// Returns the load that heartbeats announce.
    pub fn get_local_load(&self) -> HostLoad {
        self.local_load
    }

    /// Sets the request that heartbeats announce.
    pub fn set_memory_request(&mut self, request: Option<MemoryRequest>) {
        self.memory_request = request;
    }

    /// Records which shards of the arbiter answer, for heartbeats to announce. The driver calls it several times a second.
    pub fn sample_shards(&mut self, now: HostTime, is_answering: impl Fn(u8) -> bool) {
        self.shard_monitor.record_sample(now, is_answering);
    }

    /// Sets the cordon state that heartbeats announce. An uncordon also ends a drain.
    pub fn set_cordoned(&mut self, is_cordoned: bool) {
        self.local_record.is_cordoned = is_cordoned;
        self.local_record.is_draining &= is_cordoned;
    }

    /// Announces a cordon and a drain, until the next uncordon.
    pub fn start_drain(&mut self) {
        self.local_record.is_cordoned = true;
        self.local_record.is_draining = true;
    }

    /// Sets the reason why this host cannot run matches.
    pub fn set_fault(&mut self, fault: Option<String>) {
        self.local_record.fault = fault;
    }

    /// Returns the registration of this host, with its current cordon state.
    pub fn get_local_record(&self) -> &HostRecord {
        &self.local_record
    }

    /// Returns the status that heartbeats announce.
    pub fn get_local_status(&self) -> HostStatus {
        HostStatus {
            is_unreachable_for_players: self.player_reports.is_penalized(self.polled_at),
            is_slow: self.polled_at < self.slow_until,
            shard_access: self.shard_monitor.get_access(),
            memory_request: self.memory_request,
            ..HostStatus::new(&self.local_record, self.local_load)
        }
    }

    /// Notes that a primary on this host is slow. For some time the host then gets no match from another slow
    /// primary or from the rebalancer, since that match would be slow here too.
    pub fn record_slow_primary(&mut self, now: HostTime) {
        const SLOW_HOST_DURATION: Duration = Duration::from_secs(10);
        self.slow_until = now + SLOW_HOST_DURATION;
    }

    /// Tells `agent` that players could not reach its primary. If the datagram is lost, the next takeover counts.
    pub fn send_player_report(&mut self, agent: AgentId, report: PlayerReport) {
        self.unsent_player_reports.push((agent, report));
    }

    /// Monitors `host` until as many calls of [`Self::unwatch_host`] have followed.
    pub fn watch_host(&mut self, now: HostTime, host: &HostIdentity) {
        if host.agent == self.local_record.identity.agent {
            return;
        }
        let active_now = self.advance_clock(now);
        let peer = self
            .peers
            .entry(host.agent)
            .or_insert_with(|| Peer::new(active_now, host.peer_address, self.intervals));
        peer.add_watch(active_now, host);
        if host.peer_address == self.local_record.identity.peer_address {
            peer.mark_replaced();
        }
    }

    /// Ends one watch of `agent`.
    pub fn unwatch_host(&mut self, agent: AgentId) {
        if let Some(peer) = self.peers.get_mut(&agent) {
            peer.remove_watch();
        }
    }

    /// Holds one watch of each of `partners`, and ends those of the previous call.
    pub fn set_partners<'a>(
        &mut self,
        now: HostTime,
        partners: impl IntoIterator<Item = &'a HostIdentity>,
    ) {
        let previous_partners = std::mem::take(&mut self.partners);
        for host in partners {
            if self.partners.insert(host.agent) {
                self.watch_host(now, host);
            }
        }
        for agent in previous_partners {
            self.unwatch_host(agent);
        }
        for (agent, peer) in &mut self.peers {
            peer.is_partner = self.partners.contains(agent);
        }
    }

    /// Records an authenticated heartbeat of `sender`. `now` may be the time of its arrival, up to
    /// [`POLL_INTERVAL`] ago.
    pub fn handle_heartbeat(&mut self, now: HostTime, sender: AgentId, heartbeat: Heartbeat) {
        let active_now = self.advance_clock(now);
        let is_for_local_agent = heartbeat.receiver == self.local_record.identity.agent;
        let needs_response = match heartbeat.body {
            HeartbeatBody::Report(report) if is_for_local_agent => {
                if self.peers.len() >= MAX_PEER_COUNT && !self.peers.contains_key(&sender) {
                    return;
                }
                let is_probe = report.is_probe;
                let peer = self.peers.entry(sender).or_insert_with(|| {
                    Peer::new(active_now, heartbeat.reply_address, self.intervals)
                });
                peer.handle_report(now, active_now, self.base_timeout, report);
                is_probe
            }
            HeartbeatBody::Report(_) if self.replacement_notices.len() < MAX_PEER_COUNT => {
                let notice = (heartbeat.reply_address, heartbeat.receiver);
                self.replacement_notices.insert(sender, notice);
                true
            }
            HeartbeatBody::Replaced(agent) if is_for_local_agent => {
                // An agent at another address has only received a misrouted or replayed heartbeat.
                let peer = self.peers.get_mut(&agent);
                peer.filter(|peer| peer.get_address() == heartbeat.reply_address)
                    .map(Peer::mark_replaced)
                    .is_some()
            }
            HeartbeatBody::PlayerReport(report) if is_for_local_agent => {
                self.player_reports.record_report(now, report);
                false
            }
            _ => false,
        };
        if needs_response {
            self.next_deadline = self.next_deadline.min(now);
        }
    }

    /// Records that data of `sender` has just arrived on a TCP connection, which needs both
    /// directions of the path. Heartbeats can wait behind such data, or be dropped from the queue that
    /// it fills. The next heartbeat to `sender` reports no silence, and so acknowledges the data.
    pub fn handle_transfer_data(&mut self, now: HostTime, sender: AgentId) {
        let active_now = self.advance_clock(now);
        if let Some(peer) = self.peers.get_mut(&sender) {
            peer.handle_transfer_data(active_now);
        }
    }

    /// Evaluates all peers, and passes each due heartbeat and its destination to `send_heartbeat`.
    /// It may be called at any time, and must be called at [`Self::get_next_deadline`].
    pub fn handle_timeout(
        &mut self,
        now: HostTime,
        mut send_heartbeat: impl FnMut(SocketAddr, Heartbeat),
    ) {
        let active_now = self.advance_clock(now);
        if self.has_paused_since(now, now) {
            self.resumed_at = now;
        }
        self.polled_at = now;
        self.peers.retain(|_, peer| !peer.is_obsolete(active_now));
        self.evaluate_peers(active_now);
        if self.local_health.get_loss_duration(active_now) >= LOSS_ANNOUNCEMENT_DELAY {
            self.record_slow_primary(now);
        }

        let is_round_due = now >= self.next_round_at;
        if is_round_due {
            let scheduled_at = self.next_round_at + self.intervals.heartbeat;
            self.next_round_at =
                if scheduled_at > now { scheduled_at } else { now + self.intervals.heartbeat };
        }
        let is_member_round_due = now >= self.next_member_round_at;
        if is_round_due || is_member_round_due {
            let halfway =
                HostTime(self.next_round_at.0 - self.intervals.member_heartbeat.as_nanos() as u64);
            self.next_member_round_at = if halfway > now { halfway } else { self.next_round_at };
        }
        self.next_deadline = self.next_round_at;
        let is_takeover_early = self.overdue_policy.is_takeover_early(self.base_timeout);
        let status = self.get_local_status();
        let reply_address = self.local_record.identity.peer_address;
        for (&receiver, peer) in &mut self.peers {
            let shares_match = peer.shares_match();
            let is_round_due =
                is_round_due || (is_member_round_due && shares_match && is_takeover_early);
            if let Some(report) =
                peer.poll_report(now, active_now, self.base_timeout, is_round_due, status)
            {
                let introduction =
                    peer.needs_introduction().then(|| Box::new(self.local_record.clone()));
                let body = HeartbeatBody::Report(HeartbeatReport { introduction, ..report });
                send_heartbeat(peer.get_address(), Heartbeat { receiver, reply_address, body });
            }
            if let Some(delay) = peer.get_probe_delay(active_now, self.base_timeout) {
                self.next_deadline = self.next_deadline.min(now + delay);
            }
            if shares_match {
                if is_takeover_early {
                    self.next_deadline = self.next_deadline.min(self.next_member_round_at);
                }
                let overdue_at =
                    peer.find_overdue_time(active_now, self.base_timeout, self.overdue_policy);
                if overdue_at > active_now {
                    self.next_deadline = self.next_deadline.min(now + (overdue_at - active_now));
                }
            }
        }
        for (receiver, report) in self.unsent_player_reports.drain(..) {
            if let Some(peer) = self.peers.get(&receiver) {
                let body = HeartbeatBody::PlayerReport(report);
                send_heartbeat(peer.get_address(), Heartbeat { receiver, reply_address, body });
            }
        }
        while let Some((receiver, (address, agent))) = self.replacement_notices.pop_first() {
            let body = HeartbeatBody::Replaced(agent);
            send_heartbeat(address, Heartbeat { receiver, reply_address, body });
        }
    }

    /// Returns the time of the next call of [`Self::handle_timeout`]. A driver that is later than
    /// this counts as paused, and the delay is not held against any peer.
    pub fn get_next_deadline(&self) -> HostTime {
        self.next_deadline
    }

    /// Returns the agents whose verdict has changed since the previous call.
    pub fn take_health_changes(&mut self) -> BTreeMap<AgentId, PeerHealth> {
        std::mem::take(&mut self.health_changes)
    }

    /// Returns the agents for which [`Self::is_overdue`] has changed since the previous call.
    pub fn take_overdue_changes(&mut self) -> BTreeSet<AgentId> {
        std::mem::take(&mut self.overdue_changes)
    }

    /// Returns the registrations that other hosts have sent since the previous call.
    pub fn take_introductions(&mut self) -> Vec<HostRecord> {
        self.peers.values_mut().filter_map(Peer::take_introduction).collect()
    }

    /// Returns the verdict on `agent`. An agent that is not watched counts as alive.
    pub fn get_health(&self, agent: AgentId) -> PeerHealth {
        self.peers.get(&agent).map_or(PeerHealth::Alive, Peer::get_health)
    }

    /// Returns whether the heartbeats of `agent`, which shares a match, have been missing for longer than the noise of
    /// their path explains. That precedes its failure, and is too weak to act on without further evidence.
    pub fn is_overdue(&self, agent: AgentId) -> bool {
        self.peers.get(&agent).is_some_and(Peer::is_overdue)
    }

    /// Returns whether the paths to most peers keep losing packets. Players then lose theirs too, so the primaries
    /// of this host count as slow.
    pub fn has_lossy_link(&self) -> bool {
        self.local_health.get_loss_duration(self.clock.get_time()) >= LOSSY_LINK_DELAY
    }

    /// Returns whether this host has sent no heartbeats for long enough to lose a primary, at any time after `since`.
    pub fn has_paused_since(&self, now: HostTime, since: HostTime) -> bool {
        let timeout = compute_takeover_timeout(self.base_timeout).min(self.base_timeout * 3 / 5);
        self.resumed_at > since || now - self.polled_at >= timeout
    }

    /// Returns the arrival time of the latest heartbeat of `agent`.
    pub fn get_last_received_at(&self, agent: AgentId) -> Option<HostTime> {
        self.peers.get(&agent)?.get_last_received_at()
    }

    /// Returns the current failure timeout for `agent`, without the extension for poor local health.
    pub fn get_failure_timeout(&self, agent: AgentId) -> Duration {
        self.peers.get(&agent).map_or(self.base_timeout, |peer| {
            peer.get_timeout(self.clock.get_time(), self.base_timeout)
        })
    }

    /// Returns a report on each watched agent.
    pub fn list_reports(&self) -> impl Iterator<Item = (AgentId, PeerReport)> {
        let watched_peers = self.peers.iter().filter(|(_, peer)| peer.is_watched());
        watched_peers.map(|(&agent, peer)| (agent, peer.build_report(self.clock.get_time())))
    }

    fn advance_clock(&mut self, now: HostTime) -> HostTime {
        let stall = self.clock.advance_time(now, self.next_deadline);
        let active_now = self.clock.get_time();
        self.local_health.record_stall(active_now, stall, self.base_timeout);
        active_now
    }

    fn evaluate_peers(&mut self, active_now: HostTime) {
        let extension = self.local_health.update_extension(
            active_now,
            self.base_timeout,
            &self.local_record.identity,
            self.peers.values(),
        );
        self.overdue_policy.observed_since = self.local_health.get_observation_start();
        self.overdue_policy.survey_peers(active_now, self.base_timeout, self.peers.values());
        for (&agent, peer) in &mut self.peers {
            if peer.update_overdue(active_now, self.base_timeout, self.overdue_policy) {
                self.overdue_changes.insert(agent);
            }
            if let Some(health) = peer.update_health(active_now, self.base_timeout, extension) {
                self.health_changes.insert(agent, health);
            }
        }
    }
}
