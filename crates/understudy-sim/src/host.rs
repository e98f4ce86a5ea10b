//! A host, and the part of its agent that drives the failure detector and placement.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use foldhash::HashSet;
use understudy_core::detector::{Detector, POLL_INTERVAL, PeerHealth};
use understudy_core::placement::{LIVENESS_RENEWAL_INTERVAL, Placement, Rank};
use understudy_core::replica::HostPermits;
use understudy_core::replica::ReplicaContext;
use understudy_core::transfer::ProcessPool;
use understudy_protocol::heartbeat::{Heartbeat, HeartbeatBody};
use understudy_protocol::ids::{AgentId, ContentHash};
use understudy_protocol::records::{HostIdentity, HostLiveness, HostLoad, HostRecord};
use understudy_protocol::time::HostTime;

use crate::arbiter::{ArbiterClient, Call};
use crate::busy_shard::BusyShard;
use crate::network::{Node, PEER_PORT, PLAYER_PORT, get_address_index, get_host_address};
use crate::queue::{Timer, TimerState};
use crate::time::{Clock, MICROSECOND, MILLISECOND, Time};
use crate::transfer::{PooledProcess, TransferScheduler};
use crate::world::{Work, World, trace_event};

/// The time over which the work that a pause has held back is spread.
pub(crate) const RESUMPTION_TIME: Time = 500 * MICROSECOND;

/// The interval at which the agent refreshes its load and its partners.
const REFRESH_INTERVAL: Time = 200 * MILLISECOND;

/// The intervals of the agent for reads of the host list.
const MIN_POLL_INTERVAL: Time = 500 * MILLISECOND;
const POLL_INTERVAL_PER_HOST: Time = 25 * MILLISECOND;
const POLLS_PER_LIVENESS_SCAN: u32 = 4;

/// With one core, the few matches of a scenario also wait for permits to replay.
const CORE_COUNT: usize = 1;

/// Room for twice the 300 replicas of a busy host.
const REPLICA_CAPACITY: u32 = 600;
const MEMORY_CAPACITY_BYTES: u64 = 256 << 30;

#[derive(Default)]
pub(crate) struct Disk {
    pub contents: HashSet<ContentHash>,
    /// The length of the console output of each match.
    pub console_lengths: BTreeMap<usize, u64>,
}

#[derive(Default)]
pub(crate) struct Host {
    /// Absent while the host is down.
    pub agent: Option<Box<Agent>>,
    pub disk: Disk,
    /// Until when the links to this host carry nothing, while its datagrams pass.
    pub transfers_stalled_until: Time,
    pub drops_messages_until: Time,
    pub drops_long_messages_until: Time,
    pub drops_long_inbound_messages_until: Time,
    /// The bytes per second of `Fault::LimitMessageRate`, and the time at which its queue is empty.
    pub message_limit: Option<(u64, Time)>,
    /// The percentage of its memory that matches outside the scenario reserve.
    pub reserved_percent: u64,
    pub refuses_second_spares: bool,
    pub refuses_second_processes: bool,
    pub sent_heartbeat_count: u64,
    pub arbiter_request_count: u64,
}

impl Host {
    /// Returns whether the host is up, and no fault has taken its room for any member.
    pub fn accepts_any_member(&self) -> bool {
        self.agent.as_ref().is_some_and(|agent| !agent.detector.get_local_record().is_cordoned)
            && self.reserved_percent == 0
            && !self.refuses_second_spares
    }
}

pub(crate) struct Agent {
    pub identity: HostIdentity,
    pub clock: Clock,
    pub paused_until: Time,
    pub isolated_until: Time,
    pub cordoned_until: Time,
    pub detector: Detector,
    pub permits: HostPermits,
    pub placement: Placement,
    detector_timer: Timer,
    /// The latest time that the detector has been given.
    detector_time: HostTime,
    /// Heartbeats that are on their way or unread, in the order of their arrival times.
    heartbeats: VecDeque<(Time, AgentId, Box<Heartbeat>)>,
    /// Whether the arbiter has answered with the host list.
    pub has_joined: bool,
    pub listed_revision: u64,
    /// Its first value is random, as if the hosts had started at different times.
    next_poll_at: Time,
    poll_count: u32,
    next_renewal_at: Time,
    pub is_load_stale: bool,
    /// The slots that have a replica.
    pub slots: Vec<usize>,
    pub pool: ProcessPool<PooledProcess>,
    pub transfers: TransferScheduler,
    pub arbiter: ArbiterClient,
    pub shard: BusyShard,
}

impl Agent {
    pub fn is_running(&self, now: Time) -> bool {
        self.has_joined && self.paused_until <= now
    }

    /// Gives the detector the heartbeats that have arrived, and returns the time on the local clock.
    ///
    /// The agent reads them every 5 ms. Passing each with its arrival time has nearly that effect,
    /// and needs no event for it.
    pub fn read_heartbeats(&mut self, now: Time) -> HostTime {
        while let Some((arrival, sender, heartbeat)) =
            self.heartbeats.pop_front_if(|(arrival, ..)| *arrival <= now)
        {
            let read_at = self.clock.get_host_time(arrival.max(self.paused_until).min(now));
            self.detector.handle_heartbeat(read_at.max(self.detector_time), sender, *heartbeat);
        }
        self.detector_time = self.clock.get_host_time(now);
        self.detector_time
    }

    /// Returns the time on the local clock.
    pub fn synchronize_placement(&mut self, now: Time) -> HostTime {
        let host_time = self.read_heartbeats(now);
        self.placement.synchronize_detector(host_time, &mut self.detector);
        host_time
    }

    pub fn is_draining(&self, agent: AgentId) -> bool {
        if agent == self.identity.agent {
            return self.detector.get_local_record().is_draining;
        }
        self.detector.list_reports().any(|(peer, report)| {
            peer == agent && report.status.is_some_and(|status| status.is_draining)
        })
    }

    fn get_liveness(&self) -> HostLiveness {
        HostLiveness { agent: self.identity.agent, load: self.detector.get_local_status().load }
    }
}

impl World {
    pub fn get_agent(&self, host: usize) -> &Agent {
        self.hosts[host].agent.as_ref().expect("only a host that is up does work")
    }

    pub fn get_agent_mut(&mut self, host: usize) -> &mut Agent {
        self.hosts[host].agent.as_mut().expect("only a host that is up does work")
    }

    pub fn create_context(&mut self, host: usize) -> ReplicaContext<'_> {
        let random_seed = self.random.u64(..);
        ReplicaContext {
            host: &self.get_agent(host).identity,
            cluster_key: &self.cluster_key,
            failure_timeout: self.scenario.cluster.failure_timeout,
            random_seed,
        }
    }

    /// Starts all agents, which know each other from the beginning.
    pub fn start_cluster(&mut self) {
        for host in 0..self.hosts.len() {
            self.start_agent(host);
            let agent = self.get_agent(host);
            let (record, liveness) =
                (Arc::new(agent.detector.get_local_record().clone()), agent.get_liveness());
            self.arbiter.register_host(host, record);
            self.arbiter.renew_liveness(0, host, liveness);
        }
        for host in 0..self.hosts.len() {
            let (revision, records) = self.arbiter.list_hosts(0);
            self.receive_host_list(host, revision, records);
        }
    }

    pub fn start_agent(&mut self, host: usize) {
        let cluster = &self.scenario.cluster;
        let rack_index = host % cluster.rack_count;
        let identity = HostIdentity {
            agent: AgentId(self.random.u64(..)),
            name: format!("host-{host}"),
            rack: format!("rack-{rack_index}"),
            zone: rack_index.checked_rem(cluster.zone_count).map(|index| format!("zone-{index}")),
            peer_address: get_host_address(host, PEER_PORT),
            player_address: get_host_address(host, PLAYER_PORT),
        };
        let record = HostRecord {
            identity: identity.clone(),
            api_address: identity.peer_address,
            compatibility_class: String::new(),
            replica_capacity: REPLICA_CAPACITY,
            memory_capacity_bytes: MEMORY_CAPACITY_BYTES,
            is_cordoned: false,
            is_draining: false,
            fault: None,
            retention_seconds: 0,
        };
        let clock = Clock::new(&mut self.random, self.scenario.cluster.max_clock_rate_error);
        let now = clock.get_host_time(self.now);
        self.hosts[host].agent = Some(Box::new(Agent {
            permits: HostPermits::new(CORE_COUNT),
            detector: Detector::new(now, record.clone(), self.scenario.cluster.failure_timeout),
            placement: Placement::new(now, Arc::new(record), identity.agent.0),
            identity,
            clock,
            paused_until: 0,
            isolated_until: 0,
            cordoned_until: 0,
            detector_timer: Timer::default(),
            detector_time: now,
            heartbeats: VecDeque::new(),
            has_joined: false,
            listed_revision: 0,
            next_poll_at: self.now
                + self.random.u64(..POLL_INTERVAL_PER_HOST * self.hosts.len() as u64),
            poll_count: self.random.u32(..POLLS_PER_LIVENESS_SCAN),
            next_renewal_at: self.now + self.random.u64(..get_renewal_interval()),
            is_load_stale: false,
            slots: Vec::new(),
            pool: ProcessPool::default(),
            transfers: TransferScheduler::default(),
            arbiter: ArbiterClient::new(self.arbiter.shards.len()),
            shard: BusyShard::default(),
        }));
        let first_poll_at = self.now + self.random.u64(..20 * MILLISECOND);
        self.wake_detector(host, first_poll_at);
        let first_refresh_at = self.now + self.random.u64(..MIN_POLL_INTERVAL);
        self.schedule_work(first_refresh_at, host, Work::RefreshMembership);
        for shard in 0..self.arbiter.shards.len() {
            let first_probe_at = self.now + self.random.u64(..REFRESH_INTERVAL);
            self.schedule_work(first_probe_at, host, Work::ProbeShard(shard));
        }
    }

    /// Registers the agent of `host`, and reads the host list.
    pub fn join_cluster(&mut self, host: usize) {
        let agent = self.get_agent(host);
        let record = Arc::new(agent.detector.get_local_record().clone());
        let calls = [
            Call::RenewLiveness(agent.get_liveness()),
            Call::RegisterHost(record),
            Call::ListHosts { changed_since: 0 },
            Call::ListLiveness,
        ];
        self.call_arbiter(host, calls);
    }

    pub fn receive_host_list(&mut self, host: usize, revision: u64, records: Vec<Arc<HostRecord>>) {
        let now = self.now;
        let agent = self.get_agent_mut(host);
        agent.has_joined = true;
        agent.listed_revision = revision;
        agent.placement.update_hosts(agent.clock.get_host_time(now), records);
        agent.synchronize_placement(now);
    }

    pub fn refresh_membership(&mut self, host: usize) {
        let now = self.now;
        let delay = self.random.u64(REFRESH_INTERVAL * 4 / 5..REFRESH_INTERVAL * 6 / 5);
        self.schedule_work(now + delay, host, Work::RefreshMembership);
        let agent = self.get_agent_mut(host);
        if !agent.has_joined {
            return self.join_cluster(host);
        }
        let host_time = agent.synchronize_placement(now);
        let arbiter = &agent.arbiter;
        agent.detector.sample_shards(host_time, |shard| {
            usize::from(shard) < arbiter.get_shard_count()
                && arbiter.is_answering(now, shard.into())
        });
        agent.pool.remove_expired(host_time, now < agent.cordoned_until);
        agent.is_load_stale = true;
        let mut calls = Vec::new();
        if agent.next_renewal_at <= now {
            agent.next_renewal_at = now + get_renewal_interval();
            calls.push(Call::RenewLiveness(agent.get_liveness()));
        }
        if agent.next_poll_at <= now {
            agent.next_poll_at = now
                + MIN_POLL_INTERVAL
                    .max(POLL_INTERVAL_PER_HOST * agent.placement.get_host_count() as u64);
            agent.poll_count += 1;
            calls.push(Call::ListHosts { changed_since: agent.listed_revision });
            let is_scan_due = agent.poll_count.is_multiple_of(POLLS_PER_LIVENESS_SCAN);
            calls.extend(is_scan_due.then_some(Call::ListLiveness));
        }
        // The agent sends these one after the other, so they share no request.
        for call in calls {
            self.call_arbiter(host, [call]);
        }
    }

    fn wake_detector(&mut self, host: usize, time: Time) {
        if let Some(time) = self.get_agent_mut(host).detector_timer.limit_deadline(time) {
            self.schedule_work(time, host, Work::PollDetector);
        }
    }

    pub fn poll_detector(&mut self, host: usize) {
        let now = self.now;
        if let TimerState::Pending(time) = self.get_agent_mut(host).detector_timer.poll_timer(now) {
            return time
                .into_iter()
                .for_each(|at| self.schedule_work(at, host, Work::PollDetector));
        }
        if std::mem::take(&mut self.get_agent_mut(host).is_load_stale) {
            let load = self.measure_load(host);
            self.get_agent_mut(host).detector.set_load(load);
        }
        let mut outgoing = std::mem::take(&mut self.heartbeat_buffer);
        let agent = self.get_agent_mut(host);
        let host_time = agent.read_heartbeats(now);
        agent.detector.handle_timeout(host_time, |address, heartbeat| {
            outgoing.push((get_address_index(address), Box::new(heartbeat)));
        });
        let (sender, health_changes) = (agent.identity.agent, agent.detector.take_health_changes());
        let has_overdue_change = !agent.detector.take_overdue_changes().is_empty();
        let next_poll_at = agent.clock.get_true_time(agent.detector.get_next_deadline());
        let pending_probes = agent.heartbeats.iter().filter(|(.., heartbeat)| is_probe(heartbeat));
        let next_poll_at = pending_probes.fold(next_poll_at, |earliest, (arrival, ..)| {
            earliest.min(arrival + POLL_INTERVAL.as_nanos() as u64 / 2)
        });
        self.wake_detector(host, next_poll_at);

        self.hosts[host].sent_heartbeat_count += outgoing.len() as u64;
        for (receiver, heartbeat) in outgoing.drain(..) {
            self.send_heartbeat(host, sender, receiver, heartbeat);
        }
        self.heartbeat_buffer = outgoing;
        if has_overdue_change || !health_changes.is_empty() {
            trace_event!(self, "host {host} judges {health_changes:?}");
            let failures =
                health_changes.iter().filter(|(_, health)| **health == PeerHealth::Failed);
            self.failure_verdicts.extend(failures.map(|(agent, _)| (now, *agent)));
            for slot in self.get_agent(host).slots.clone() {
                self.schedule_advance(slot);
            }
        }
    }

    fn send_heartbeat(
        &mut self,
        host: usize,
        sender: AgentId,
        receiver: usize,
        heartbeat: Box<Heartbeat>,
    ) {
        let (source, destination) = (Node::Host(host), Node::Host(receiver));
        if self.network.drops_heartbeats(self.now, source, destination) {
            return;
        }
        let sent_at = self.now + self.get_link_delay(host, receiver);
        let mut arrivals = self.network.route_packet(sent_at, source, destination);
        let Some(arrival) = arrivals.next() else { return };
        let duplicate = arrivals.next().map(|arrival| (arrival, heartbeat.clone()));
        self.queue_heartbeat(receiver, arrival, sender, heartbeat);
        if let Some((arrival, heartbeat)) = duplicate {
            self.queue_heartbeat(receiver, arrival, sender, heartbeat);
        }
    }

    fn queue_heartbeat(
        &mut self,
        host: usize,
        arrival: Time,
        sender: AgentId,
        heartbeat: Box<Heartbeat>,
    ) {
        let Some(agent) = &mut self.hosts[host].agent else { return };
        let needs_poll = is_probe(&heartbeat) && agent.paused_until <= arrival;
        let mut index = agent.heartbeats.len();
        agent.heartbeats.push_back((arrival, sender, heartbeat));
        while index > 0 && agent.heartbeats[index - 1].0 > arrival {
            agent.heartbeats.swap(index - 1, index);
            index -= 1;
        }
        if needs_poll {
            self.wake_detector(host, arrival + POLL_INTERVAL.as_nanos() as u64 / 2);
        }
    }

    fn measure_load(&mut self, host: usize) -> HostLoad {
        let memory_bytes = MEMORY_CAPACITY_BYTES / 100 * self.hosts[host].reserved_percent;
        let mut load = HostLoad { memory_bytes, ..HostLoad::default() };
        for (.., process) in self.get_agent_mut(host).pool.iterate_processes() {
            load.spare_count += 1;
            load.memory_bytes += process.memory_bytes;
        }
        for slot in self.get_agent(host).slots.iter().map(|slot| &self.slots[*slot]) {
            match slot.get_replica().get_rank() {
                Rank::Primary => load.primary_count += 1,
                Rank::Backup => load.backup_count += 1,
                Rank::Spare => load.spare_count += 1,
                Rank::SecondSpare => {
                    load.second_spare_count += 1;
                    continue;
                }
            }
            load.memory_bytes += self.matches[slot.match_index].plan.memory_bytes;
        }
        load
    }
}

fn is_probe(heartbeat: &Heartbeat) -> bool {
    matches!(&heartbeat.body, HeartbeatBody::Report(report) if report.is_probe)
}

fn get_renewal_interval() -> Time {
    LIVENESS_RENEWAL_INTERVAL.as_nanos() as u64
}
