//! The event loop of a cluster that runs one match.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use understudy_core::quorum::{
    Activity, ArbiterReply, ArbiterRequest, End, Node, Settings, Snapshot,
};
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::records::Member;
use understudy_protocol::replication::{Body, Configuration, CpuPressure, Message, ProgramState};

use crate::arbiter::Arbiter;
use crate::checker::{Checker, Violation};
use crate::driver::Replica;
use crate::faults::Defect;
use crate::network::{MICROSECOND, MILLISECOND, Network, SECOND, get_host_index};
use crate::program::{Operation, Process, Program};

/// The payload of a datagram between agents, less the tag of the host.
const MAX_MESSAGE_BYTES: usize = 1_180;

#[derive(Debug, Clone)]
pub struct Parameters {
    pub host_count: usize,
    pub member_count: usize,
    /// The one-way delay of a datagram. Up to a quarter is added.
    pub latency: u64,
    /// Hosts forward their datagrams only at intervals of this length, at a random time in each.
    pub jitter: u64,
    /// The percentages of all datagrams that are lost, duplicated, and delayed by up to 100 ms.
    pub loss_percentage: u32,
    pub duplication_percentage: u32,
    pub delay_percentage: u32,
    /// The percentage of datagrams in which one byte changes. No promise holds then.
    pub corruption_percentage: u32,
    pub step_duration: u64,
    /// The least time that a snapshot takes to arrive.
    pub min_copy_duration: u64,
    pub max_record_bytes: usize,
    /// The largest difference between the rates of two clocks, in millionths.
    pub clock_skew: u64,
    /// Whether the hosts that a random search crashes stay down.
    pub has_permanent_crashes: bool,
    pub defect: Option<Defect>,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            host_count: 7,
            member_count: 4,
            latency: 200 * MICROSECOND,
            jitter: 0,
            loss_percentage: 0,
            duplication_percentage: 0,
            delay_percentage: 0,
            corruption_percentage: 0,
            step_duration: 100 * MICROSECOND,
            min_copy_duration: 0,
            max_record_bytes: 300,
            clock_skew: 9_000,
            has_permanent_crashes: false,
            defect: None,
        }
    }
}

pub enum Event {
    /// From the host with this index.
    Datagram(usize, Vec<u8>),
    Wake(ReplicaId),
    WakeAll,
    /// Of the process with this identifier.
    StepEnd(ReplicaId, u64),
    /// From a replica that still waits, if any. It has the digests of the sender if it records an end.
    ArbiterRequest(Option<ReplicaId>, ArbiterRequest, Vec<u64>),
    ArbiterReply(ReplicaId, ArbiterReply),
    /// A copy in place begins to overwrite the process of this replica. It has the epoch of the sender.
    TransferStart(ReplicaId, Epoch),
    SnapshotArrival {
        source: (usize, ReplicaId),
        id: u64,
        target: Member,
        is_in_place: bool,
        state: Vec<u8>,
        program: Box<Program>,
    },
    CopyResult(ReplicaId, u64, bool),
}

pub struct Cluster {
    pub parameters: Parameters,
    pub now: u64,
    pub random: fastrand::Rng,
    pub network: Network,
    pub arbiter: Arbiter,
    pub checker: Checker,
    pub replicas: Vec<Replica>,
    /// The operation of the next tick, if a test has chosen one.
    pub next_operation: Option<Operation>,
    /// The failures beyond crashes that the match has had: damage and preemptions.
    pub drift_count: usize,
    pub has_damage: bool,
    /// Whether a fault has asked for an exit or a stop.
    pub is_end_requested: bool,
    /// The end of the last fault that has one.
    pub faults_end_at: u64,
    pub datagram_count: u64,
    pub snapshot_count: usize,
    /// The pressure on each host that is not starved.
    pub cpu_pressure: CpuPressure,
    /// Whether to print the events. `QUORUM_TRACE` is the time in milliseconds from which to do so.
    trace_start: u64,
    queue: BinaryHeap<Reverse<(u64, u64)>>,
    /// The events in `queue`, each with its host.
    events: HashMap<u64, (usize, Event), foldhash::fast::FixedState>,
    event_count: u64,
}

impl Cluster {
    pub fn new(seed: u64, parameters: Parameters) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let skew = parameters.clock_skew;
        let network =
            Network::new(parameters.host_count, || 1_000_000 + skew * u64::from(random.bool()));
        let trace_start = std::env::var("QUORUM_TRACE")
            .map_or(u64::MAX, |it| it.parse::<u64>().unwrap() * MILLISECOND);
        let mut cluster = Self {
            parameters,
            now: 0,
            random,
            network,
            arbiter: Arbiter::default(),
            checker: Checker::default(),
            replicas: Vec::new(),
            next_operation: None,
            drift_count: 0,
            has_damage: false,
            is_end_requested: false,
            faults_end_at: 0,
            datagram_count: 0,
            snapshot_count: 0,
            cpu_pressure: CpuPressure::Low,
            trace_start,
            queue: BinaryHeap::new(),
            events: HashMap::default(),
            event_count: 0,
        };
        let identity = Member { replica: ReplicaId(0), host: cluster.network.get_identity(0) };
        let node = Node::start_match(
            cluster.network.read_clock(0, 0),
            identity,
            cluster.create_settings(),
        );
        cluster.replicas.push(Replica::new(0, node, Process::new(0, Program::default())));
        cluster.schedule_event(0, 0, Event::WakeAll);
        cluster
    }

    fn create_settings(&mut self) -> Settings {
        let lease_duration = std::time::Duration::from_millis(40);
        Settings {
            member_count: self.parameters.member_count,
            lease_duration,
            failure_timeout: understudy_core::detector::DEFAULT_FAILURE_TIMEOUT,
            random_seed: self.random.u64(..),
        }
    }

    pub fn trace_event(&self, describe: impl FnOnce() -> String) {
        if self.now >= self.trace_start {
            println!("{:10.3} {}", self.now as f64 / MILLISECOND as f64, describe());
        }
    }

    pub fn schedule_event(&mut self, time: u64, host: usize, event: Event) {
        self.event_count += 1;
        self.queue.push(Reverse((time.max(self.now), self.event_count)));
        self.events.insert(self.event_count, (host, event));
    }

    /// Makes every replica look at the failure detector at `time`.
    pub fn wake_hosts(&mut self, time: u64) {
        (0..self.parameters.host_count)
            .for_each(|host| self.schedule_event(time, host, Event::WakeAll));
    }

    pub fn send_datagram(&mut self, sender: usize, receiver: usize, bytes: Vec<u8>) {
        assert!(bytes.len() <= MAX_MESSAGE_BYTES, "a message has {} bytes", bytes.len());
        self.datagram_count += 1;
        let Parameters {
            latency, loss_percentage, duplication_percentage, delay_percentage, ..
        } = self.parameters;
        for _ in 0..1 + u32::from(self.random.u32(..100) < duplication_percentage) {
            if self.random.u32(..100) < loss_percentage
                || self.network.is_lost(self.now, sender, receiver, &mut self.random)
            {
                continue;
            }
            // Datagrams that are sent together keep their order, unless they are delayed.
            let mut delay = latency + self.now.wrapping_mul(1 + receiver as u64) % (latency / 4);
            if let Some(index) = self.now.checked_div(self.parameters.jitter) {
                let jitter = self.parameters.jitter;
                let offset = fastrand::Rng::with_seed(index * 100 + sender as u64).u64(..jitter);
                delay += (index + 1) * jitter + offset - self.now;
            }
            if self.random.u32(..100) < delay_percentage {
                delay += self.random.u64(..100 * MILLISECOND) >> self.random.u32(..8);
            }
            self.schedule_event(self.now + delay, receiver, Event::Datagram(sender, bytes.clone()));
        }
    }

    pub fn find_index(&self, replica: ReplicaId) -> Option<usize> {
        self.replicas.iter().position(|it| it.get_id() == replica)
    }

    /// Returns the replica that leads the latest epoch.
    pub fn find_primary(&self) -> Option<&Replica> {
        let is_primary =
            |it: &&Replica| it.node.get_configuration().get_primary().replica == it.get_id();
        self.replicas.iter().filter(is_primary).max_by_key(|it| it.node.get_configuration().epoch)
    }

    pub fn get_end(&self) -> Option<End> {
        self.arbiter.record.as_ref()?.end
    }

    /// Returns whether the match plays with all copies that have a host, and nothing else is left of it.
    pub fn is_settled(&self) -> bool {
        let member_count = self.parameters.member_count.min(self.network.count_remaining_hosts());
        let is_primary_settled = |node: &Node| match member_count < self.parameters.member_count {
            true => {
                node.get_activity() == Activity::Repairing
                    && node.are_members_stable()
                    && node.get_configuration().members.len() == member_count
            }
            false => node.get_activity() == Activity::Settled,
        };
        self.replicas.len() == member_count
            && self
                .checker
                .send_times
                .last()
                .is_some_and(|time| self.now - time < 100 * MILLISECOND)
            && self.find_primary().is_some_and(|primary| {
                is_primary_settled(&primary.node)
                    && self.arbiter.get_configuration() == Some(primary.node.get_configuration())
            })
    }

    /// Runs for `duration`, or until a violation.
    pub fn run_for(&mut self, duration: u64) {
        let end = self.now + duration;
        while self.checker.violation.is_none() && self.queue.peek().is_some_and(|it| it.0.0 <= end)
        {
            let Reverse((time, id)) = self.queue.pop().unwrap();
            let (host, event) = self.events.remove(&id).unwrap();
            self.now = time;
            self.handle_event(host, event);
            self.checker.check_senders(self.replicas.iter().filter_map(|replica| {
                let now = self.network.read_clock(replica.host, time);
                let epoch = replica.node.get_send_lease(now)?.authorize_send(now)?;
                Some((epoch, replica.get_id(), replica.node.get_released_step().get_step().0))
            }));
        }
        if self.checker.violation.is_none() {
            self.now = end;
        }
    }

    /// Runs until `condition` holds, and returns whether it does within `timeout`.
    pub fn run_until(&mut self, timeout: u64, condition: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.now + timeout;
        while !condition(self) && self.now < deadline && self.checker.violation.is_none() {
            self.run_for(10 * MILLISECOND);
        }
        condition(self)
    }

    fn handle_event(&mut self, host: usize, event: Event) {
        let pause = self.network.hosts[host].pause;
        if pause.contains(self.now) && !matches!(event, Event::ArbiterRequest(..)) {
            return self.schedule_event(pause.end, host, event);
        }
        let now = self.network.read_clock(host, self.now);
        let replica = match event {
            Event::Datagram(sender, bytes) => return self.receive_datagram(sender, host, &bytes),
            Event::WakeAll => {
                let replicas: Vec<_> = self
                    .replicas
                    .iter()
                    .filter(|it| it.host == host)
                    .map(Replica::get_id)
                    .collect();
                return replicas.into_iter().for_each(|replica| self.advance_replica(replica));
            }
            Event::Wake(replica) => {
                if self
                    .find_index(replica)
                    .is_none_or(|index| self.replicas[index].wake_time > self.now)
                {
                    return;
                }
                replica
            }
            Event::StepEnd(replica, process) => {
                self.finish_step(replica, process);
                replica
            }
            Event::ArbiterRequest(replica, request, digests) => {
                return self.execute_request(host, replica, request, &digests);
            }
            Event::ArbiterReply(replica, reply) => {
                let reply =
                    if self.is_arbiter_reachable(host) { reply } else { ArbiterReply::Unavailable };
                self.trace_event(|| format!("{} gets {}", replica.0, describe_reply(&reply)));
                let Some(index) = self.find_index(replica) else { return };
                self.replicas[index].node.handle_arbiter_reply(now, reply);
                replica
            }
            Event::TransferStart(replica, epoch) => {
                let Some(index) = self.find_index(replica) else { return };
                let node = &mut self.replicas[index].node;
                if node.get_configuration().epoch == epoch {
                    node.discard_process();
                }
                replica
            }
            Event::SnapshotArrival { source, id, target, is_in_place, state, program } => {
                let is_reachable = self.network.is_reachable(self.now, source.0, host)
                    && target.host.agent == self.network.get_agent(host);
                let snapshot = decode_value(&state).unwrap();
                let is_loaded =
                    is_reachable && self.load_snapshot(&target, is_in_place, snapshot, *program);
                let is_delivered = is_loaded && self.network.is_reachable(self.now, host, source.0);
                let delay = if is_reachable { self.parameters.latency } else { 350 * MILLISECOND };
                self.schedule_event(
                    self.now + delay,
                    source.0,
                    Event::CopyResult(source.1, id, is_delivered),
                );
                target.replica
            }
            Event::CopyResult(replica, id, is_delivered) => {
                let Some(index) = self.find_index(replica) else { return };
                self.replicas[index].node.finish_copy(now, id, is_delivered);
                replica
            }
        };
        self.advance_replica(replica);
    }

    fn receive_datagram(&mut self, sender: usize, host: usize, bytes: &[u8]) {
        if self.network.hosts[host].down.contains(self.now) {
            return;
        }
        let mut message: Message<'_> = decode_value(bytes).unwrap();
        let is_corrupt = self.parameters.corruption_percentage > 0
            && self.random.u32(..100) < self.parameters.corruption_percentage;
        let mut corrupt_bytes = if is_corrupt { bytes.to_vec() } else { Vec::new() };
        if is_corrupt {
            corrupt_bytes[self.random.usize(..bytes.len().min(100))] ^= self.random.u8(1..128);
            let has_known_hosts = |message: &Message<'_>| match &message.body {
                Body::Configuration { configuration, .. } => {
                    configuration.members.iter().all(|it| self.is_known_host(it))
                }
                Body::Offer { member, .. } => self.is_known_host(member),
                _ => true,
            };
            let Some(corrupt) = decode_value(&corrupt_bytes).ok().filter(has_known_hosts) else {
                return;
            };
            message = Message { receiver: message.receiver, ..corrupt };
        }
        if self.parameters.defect.is_some_and(|defect| !defect.alter_message(&mut message)) {
            return;
        }
        self.trace_event(|| describe_message(&message));
        let Message { sender: receiver, receiver: replica, epoch, .. } = message;
        let answer = match self.find_index(replica) {
            Some(index) => {
                let now = self.network.read_clock(host, self.now);
                let result = self.replicas[index].node.handle_message(now, &message);
                assert!(result.is_ok() || self.parameters.corruption_percentage > 0, "{result:?}");
                result.ok().flatten()
            }
            None => (message.body != Body::ReplicaNotFound).then_some(Message {
                sender: replica,
                receiver,
                epoch,
                body: Body::ReplicaNotFound,
            }),
        };
        if let Some(answer) = answer {
            self.send_datagram(host, sender, encode_value(&answer));
        }
        self.advance_replica(replica);
    }

    fn is_known_host(&self, member: &Member) -> bool {
        get_host_index(member.host.agent) < self.parameters.host_count
    }

    fn load_snapshot(
        &mut self,
        target: &Member,
        is_in_place: bool,
        snapshot: Snapshot,
        program: Program,
    ) -> bool {
        let host = get_host_index(target.host.agent);
        let process = Process::new(self.random.u64(..), program);
        let result = match self.find_index(target.replica) {
            Some(index) => self.replicas[index].node.load_snapshot(snapshot).map(|()| index),
            None if is_in_place => return false,
            None => {
                let now = self.network.read_clock(host, self.now);
                let result =
                    Node::from_snapshot(now, target.clone(), self.create_settings(), snapshot);
                assert!(result.is_ok() || self.parameters.corruption_percentage > 0, "{result:?}");
                let Ok(node) = result else { return false };
                self.replicas.push(Replica::new(host, node, Process::new(0, Program::default())));
                Ok(self.replicas.len() - 1)
            }
        };
        self.trace_event(|| {
            format!(
                "{} on host {host} loads step {}: {result:?}",
                target.replica.0, process.program.step
            )
        });
        let Ok(index) = result else { return false };
        self.checker.record_state(host, &process.program);
        self.replicas[index].process = Some(process);
        self.snapshot_count += 1;
        true
    }

    pub fn is_arbiter_reachable(&self, host: usize) -> bool {
        self.now >= self.arbiter.down_until
            && !self.network.hosts[host].arbiter_cut.contains(self.now)
    }

    fn execute_request(
        &mut self,
        host: usize,
        replica: Option<ReplicaId>,
        request: ArbiterRequest,
        digests: &[u64],
    ) {
        let mut reply = ArbiterReply::Unavailable;
        if self.is_arbiter_reachable(host) {
            let is_stored;
            (reply, is_stored) = self.arbiter.execute_request(
                request,
                self.parameters.defect == Some(Defect::ArbiterIgnoresRevision),
            );
            self.trace_event(|| {
                format!(
                    "arbiter answers host {host} (stored: {is_stored}) {}",
                    describe_reply(&reply)
                )
            });
            if let Some(end) = self.get_end().filter(|_| is_stored) {
                self.checker.check_end(end, digests);
                let is_justified = end != End::Loss || !self.must_survive();
                self.checker.require(is_justified, Violation::AvoidableLoss);
            }
        }
        let Some(replica) = replica else { return };
        if self.random.u32(..100) < self.parameters.loss_percentage {
            reply = ArbiterReply::Unavailable;
        }
        let delay = if reply == ArbiterReply::Unavailable {
            SECOND / 5
        } else {
            self.random.u64(1..5) * MILLISECOND
        };
        self.schedule_event(self.now + delay, host, Event::ArbiterReply(replica, reply));
    }

    /// Returns whether the members in the record have had no more failures than P6 allows. A process
    /// that is discarded or has drifted counts as one, unless a seal quorum is left with a process that can continue.
    pub fn must_survive(&self) -> bool {
        let members = &self.arbiter.get_configuration().unwrap().members;
        let has_failed = |member: &&Member| {
            let process = self
                .find_index(member.replica)
                .and_then(|index| self.replicas[index].process.as_ref());
            process.is_none_or(|process| process.program.state == ProgramState::Crashed)
        };
        let survivors =
            members.iter().filter_map(|it| Some(&self.replicas[self.find_index(it.replica)?]));
        let crash_count = members.len() - survivors.clone().count();
        let mut processes = survivors.flat_map(|replica| &replica.process);
        // Nobody can deny a digest entry whose author and verifier have both crashed.
        let max_crash_count = if self.drift_count > 0 { 1 } else { members.len().min(3) - 1 };
        members.iter().filter(has_failed).count() + self.drift_count < members.len().min(3)
            || (crash_count <= max_crash_count
                && processes.any(|process| self.checker.can_continue(&process.program)))
    }
}

fn describe_configuration(it: &Configuration) -> String {
    let members: Vec<_> = it.members.iter().map(|member| member.replica.0).collect();
    format!(
        "epoch {} {:?} revision {} {members:?} {:?} {:?}",
        it.epoch, it.state, it.revision, it.cause, it.counts
    )
}

fn describe_reply(reply: &ArbiterReply) -> String {
    match reply {
        ArbiterReply::Found(configuration) => describe_configuration(configuration),
        reply => format!("{reply:?}"),
    }
}

fn describe_message(message: &Message<'_>) -> String {
    let body = match &message.body {
        Body::Configuration { configuration, .. } => describe_configuration(configuration),
        Body::Append(it) => {
            let (offset, end) =
                (it.fragment.offset, it.fragment.offset + it.fragment.bytes.len() as u64);
            format!(
                "Append {offset}..{end} {:?} limit {} {:?} {:?}",
                it.base, it.execution_limit, it.standing, it.answer
            )
        }
        Body::Acknowledgement(it) => {
            let process = it
                .execution
                .process
                .map(|it| (it.step.0, it.digest.0[0], it.preempted_step, it.reproduced_offset));
            format!(
                "Ack {:?} {process:?} attested {}",
                it.log,
                it.execution.attestations.get_latest().offset
            )
        }
        Body::Preview(it) | Body::Suffix { fragment: it, .. } => {
            format!("Bytes {}+{}", it.offset, it.bytes.len())
        }
        body => format!("{body:?}"),
    };
    format!("{} -> {} in {}: {body}", message.sender.0, message.receiver.0, message.epoch)
}
