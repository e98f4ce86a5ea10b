//! The state of a simulation, and its event loop.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::rc::Rc;

use foldhash::HashMap;
use understudy_core::replica::{Replica, ReplicaEvent, StartRequest};
use understudy_core::transfer::IncomingTransfer;
use understudy_protocol::heartbeat::Heartbeat;
use understudy_protocol::ids::{AgentId, Epoch, MatchId, ReplicaId};
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::records::MatchDescriptor;
use understudy_protocol::replication::TakeoverCause;
use understudy_protocol::spare::SpareMode;
use understudy_protocol::token::ClusterKey;

use crate::arbiter::{Answer, Arbiter, Batch, QueueId};
use crate::capacity::Capacity;
use crate::checker::{MatchHistory, Property, Violation};
use crate::environment::Effect;
use crate::faults::{Disturbances, Recovery};
use crate::host::Host;
use crate::network::Network;
use crate::player::Player;
use crate::program::{DESTINATION, PORT, Program};
use crate::queue::EventQueue;
use crate::runner::{PageBytes, StoredRecord};
use crate::scenario::{Copies, Defect, MatchPlan, Scenario};
use crate::slot::Slot;
use crate::time::Time;
use crate::transfer::Transfer;

pub(crate) enum Event {
    /// Work of a host. It waits while the host is paused, and is dropped unless the host runs the
    /// agent that it names, or any agent if it names none.
    Host {
        host: usize,
        agent: Option<AgentId>,
        work: Work,
    },
    /// A message of a transfer tries to cross its link.
    LinkAttempt(Box<Transfer>),
    ArbiterRequest {
        batch: Rc<Batch>,
        sent_at: Time,
    },
    PacketForPlayer {
        player: usize,
        source: SocketAddr,
        bytes: Vec<u8>,
    },
    PlayerTimer(usize),
    StartMatch {
        match_index: usize,
        host: usize,
    },
    /// The fault with this index in the scenario.
    Fault(usize),
    Recovery(Recovery),
}

pub(crate) enum Work {
    PollDetector,
    RefreshMembership,
    PeerDatagram {
        source: usize,
        bytes: Vec<u8>,
    },
    PlayerPacket {
        source: SocketAddr,
        bytes: Vec<u8>,
    },
    ReplicaTimer(usize),
    ReplicaEvent(usize, Box<ReplicaEvent>),
    /// Tells the replica in this slot whether it should migrate.
    UpdateMigration(usize),
    RequestAbort(usize),
    InviteGateway(usize),
    /// The process in this slot has run its oldest record.
    FinishStep {
        slot: usize,
        generation: u32,
    },
    /// The host notices that the process in this slot has died.
    ReportExit {
        slot: usize,
        generation: u32,
    },
    ArbiterReply {
        queue: QueueId,
        sent_at: Time,
        batch_id: u64,
        answers: Vec<Answer>,
    },
    ArbiterTimeout {
        queue: QueueId,
        batch_id: u64,
    },
    FlushArbiterQueue(QueueId),
    ProbeShard(usize),
    /// The status of the replica in this slot is due.
    PublishStatus(usize),
    Transfer(Box<Transfer>),
    CloseLink(IncomingTransfer),
    DropPages(MatchId, Epoch),
    /// Work that has waited for the CPU.
    Queued(Box<Work>),
    /// A busy shard reads its inputs.
    StartTurn,
    /// It reaches this slot in its turn.
    AdvanceReplica(usize),
}

pub(crate) struct Match {
    pub plan: MatchPlan,
    /// Present once the start has been requested.
    pub descriptor: Option<MatchDescriptor>,
    /// The slots that have a replica.
    pub slots: Vec<usize>,
    pub players: Vec<usize>,
    pub history: MatchHistory,
    pub latest_seeder: Option<usize>,
    /// The slot that a primary has last chosen as its backup.
    pub latest_backup: Option<usize>,
    pub latest_candidate_host: Option<usize>,
    pub latest_spare_host: Option<usize>,
    pub drifts_until: Time,
}

pub(crate) struct World {
    pub scenario: Scenario,
    pub now: Time,
    pub random: fastrand::Rng,
    pub queue: EventQueue<Event>,
    pub network: Network,
    pub capacity: Capacity,
    pub cluster_key: ClusterKey,
    pub arbiter: Arbiter,
    pub hosts: Vec<Host>,
    /// The index of a match is its identifier.
    pub matches: Vec<Match>,
    /// Every replica that has existed.
    pub slots: Vec<Slot>,
    pub slots_by_replica: HashMap<ReplicaId, usize>,
    pub players: Vec<Player>,
    pub disturbances: Disturbances,
    pub violation: Option<Violation>,
    pub event_count: u64,
    pub page_bytes: PageBytes,
    pub stored_records: Vec<StoredRecord>,
    /// The trigger of each takeover whose winner has learned of it.
    pub takeover_causes: Vec<TakeoverCause>,
    pub longest_reported_freeze: Time,
    pub report_count: usize,
    /// The match index and the epoch of each entry that a primary has published in a history.
    pub history_entries: BTreeSet<(usize, u64)>,
    /// Each time that a detector has judged an agent as failed.
    pub failure_verdicts: Vec<(Time, AgentId)>,
    /// A hash of the times of all events.
    pub trace_digest: u64,
    pub effects: Vec<Effect>,
    pub output_buffer: Vec<u8>,
    pub heartbeat_buffer: Vec<(usize, Box<Heartbeat>)>,
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        let mut random = fastrand::Rng::with_seed(scenario.seed);
        let create_match = |plan: &MatchPlan| Match {
            plan: *plan,
            descriptor: None,
            slots: Vec::new(),
            players: Vec::new(),
            history: MatchHistory::default(),
            latest_seeder: None,
            latest_backup: None,
            latest_candidate_host: None,
            latest_spare_host: None,
            drifts_until: 0,
        };
        let mut world = Self {
            now: 0,
            queue: EventQueue::new(),
            network: Network::new(&scenario.cluster, random.fork()),
            capacity: Capacity::default(),
            cluster_key: ClusterKey::from_bytes([7; 32]),
            arbiter: Arbiter::new(&scenario),
            hosts: (0..scenario.cluster.host_count).map(|_| Host::default()).collect(),
            matches: scenario.matches.iter().map(create_match).collect(),
            slots: Vec::new(),
            slots_by_replica: HashMap::default(),
            players: Vec::new(),
            disturbances: Disturbances::default(),
            violation: None,
            event_count: 0,
            page_bytes: PageBytes::default(),
            stored_records: Vec::new(),
            takeover_causes: Vec::new(),
            longest_reported_freeze: 0,
            report_count: 0,
            history_entries: BTreeSet::new(),
            failure_verdicts: Vec::new(),
            trace_digest: 0,
            effects: Vec::new(),
            output_buffer: Vec::new(),
            heartbeat_buffer: Vec::new(),
            random,
            scenario,
        };
        world.start_cluster();
        for (match_index, plan) in world.scenario.matches.iter().enumerate() {
            if let Some(start_at) = plan.start_at {
                let host = match_index % world.hosts.len();
                world.queue.push_event(start_at, Event::StartMatch { match_index, host });
            }
        }
        world.schedule_faults();
        world
    }

    /// Handles all events up to `limit`, or up to the first violation.
    pub fn run_until(&mut self, limit: Time) -> Result<(), Violation> {
        while self.violation.is_none()
            && let Some((time, event)) = self.queue.pop_event(limit)
        {
            self.now = self.now.max(time);
            self.event_count += 1;
            self.trace_digest = (self.trace_digest ^ time).wrapping_mul(0x0100_0000_01b3);
            self.handle_event(event);
        }
        self.violation.clone().map_or(Ok(()), Err)?;
        self.now = self.now.max(limit);
        Ok(())
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Host { host, agent, work } => self.dispatch_work(host, agent, work),
            Event::LinkAttempt(transfer) => self.attempt_link(transfer),
            Event::ArbiterRequest { batch, sent_at } => self.execute_batch(&batch, sent_at),
            Event::PacketForPlayer { player, source, mut bytes } => {
                self.deliver_to_player(player, source, &mut bytes)
            }
            Event::PlayerTimer(player) => self.handle_player_timer(player),
            Event::StartMatch { match_index, host } => self.start_match(match_index, host),
            Event::Fault(index) => self.inject_fault(index),
            Event::Recovery(recovery) => self.apply_recovery(recovery),
        }
    }

    fn dispatch_work(&mut self, host: usize, expected_agent: Option<AgentId>, work: Work) {
        let Some(agent) = (self.hosts[host].agent.as_ref())
            .filter(|agent| expected_agent.is_none_or(|expected| expected == agent.identity.agent))
        else {
            if let Work::Transfer(transfer) = work {
                self.orphan_transfer(transfer);
            }
            return;
        };
        if self.now < agent.paused_until {
            // The threads of an agent continue in any order.
            let resumed_at = agent.paused_until + self.random.u64(..crate::host::RESUMPTION_TIME);
            return self.schedule_work(resumed_at, host, work);
        }
        if let Some(work) =
            self.acquire_cpu(host, work).and_then(|work| self.defer_input(host, work))
        {
            self.perform_work(host, work);
        }
    }

    pub fn perform_work(&mut self, host: usize, work: Work) {
        match work {
            Work::Queued(work) => self.perform_work(host, *work),
            Work::StartTurn => self.start_turn(host),
            Work::AdvanceReplica(slot) => self.advance_replica(slot),
            Work::PollDetector => self.poll_detector(host),
            Work::RefreshMembership => self.refresh_membership(host),
            Work::PeerDatagram { source, bytes } => self.receive_datagram(host, source, &bytes),
            Work::PlayerPacket { source, bytes } => self.receive_player_packet(host, source, bytes),
            Work::ReplicaTimer(slot) => self.handle_replica_timer(slot),
            Work::ReplicaEvent(slot, event) => self.deliver_event(slot, *event),
            Work::UpdateMigration(slot) => self.update_migration(slot),
            Work::RequestAbort(slot) => self.request_abort(slot),
            Work::InviteGateway(slot) => self.invite_gateway(slot),
            Work::FinishStep { slot, generation } => self.finish_step(slot, generation),
            Work::ReportExit { slot, generation } => {
                if self.slots[slot].process.generation == generation {
                    self.deliver_event(slot, ReplicaEvent::ProcessFailed("killed".into()));
                }
            }
            Work::ArbiterReply { queue, batch_id, sent_at, answers } => {
                self.finish_batch(host, queue, batch_id, Some((sent_at, answers)))
            }
            Work::ArbiterTimeout { queue, batch_id } => self.resend_batch(host, queue, batch_id),
            Work::FlushArbiterQueue(queue) => self.flush_queue(host, queue),
            Work::ProbeShard(shard) => self.probe_shard(host, shard),
            Work::PublishStatus(slot) => self.publish_status(host, slot),
            Work::Transfer(transfer) => self.advance_transfer(transfer),
            Work::CloseLink(transfer) => {
                let now = self.get_agent(host).clock.get_host_time(self.now);
                self.get_agent_mut(host).pool.release_process(now, &transfer, false);
                self.get_agent_mut(host).transfers.repairs.remove_repair(transfer.id);
            }
            Work::DropPages(match_id, epoch) => {
                self.get_agent_mut(host).pool.drop_pages(match_id, epoch);
            }
        }
    }

    /// Queues `work` for the agent that now runs on `host`.
    pub fn schedule_work(&mut self, time: Time, host: usize, work: Work) {
        let agent = Some(self.get_agent(host).identity.agent);
        self.queue.push_event(time, Event::Host { host, agent, work });
    }

    pub fn count_reconfigurations(&self) -> u64 {
        self.matches.iter().map(|state| state.history.reconfiguration_count).sum()
    }

    pub fn has_defect(&self, defect: Defect) -> bool {
        self.scenario.defect == Some(defect)
    }

    pub fn report_violation(&mut self, property: Property, message: String) {
        self.record_result(Err(property.create_violation(message)));
    }

    pub fn record_result(&mut self, result: Result<(), Violation>) {
        if let (Err(violation), None) = (result, &self.violation) {
            for (index, slot) in self.slots.iter().enumerate() {
                let node = slot.replica.as_ref().map(|replica| replica.get_node());
                tracing::trace!("the node in slot {index} is {node:?}");
            }
            self.violation = Some(Violation { time: self.now, ..violation });
        }
    }

    /// Starts a match on `host`, unless no agent runs there.
    pub fn start_match(&mut self, match_index: usize, host: usize) {
        let Some(agent) =
            self.hosts[host].agent.as_ref().filter(|agent| agent.is_running(self.now))
        else {
            return;
        };
        let (now, wall_time) =
            (agent.clock.get_host_time(self.now), agent.clock.get_wall_time(self.now));
        let has_gateway = self.matches[match_index].plan.has_gateway;
        let descriptor = MatchDescriptor {
            id: MatchId(match_index as u64),
            name: format!("match-{match_index}"),
            ports: vec![PORT],
            labels: BTreeMap::new(),
            request_hash: String::new(),
            memory_request_bytes: self.matches[match_index].plan.memory_bytes,
            copy_count: Some(self.matches[match_index].plan.copies.get_member_count() as u8),
            start_revision: Default::default(),
            is_recorded: false,
            is_pinned: false,
            created_at: wall_time,
            arbiter_shard: self.choose_arbiter_shard(host),
            destinations: Vec::from_iter(
                has_gateway.then(|| DESTINATION.parse().expect("it has a host and a port")),
            ),
        };
        self.matches[match_index].descriptor = Some(descriptor.clone());
        let program = ProgramSpec { ports: vec![PORT], ..ProgramSpec::new("/game", Vec::new()) };
        let copies = self.matches[match_index].plan.copies;
        let request = StartRequest {
            descriptor,
            program,
            seed: [0; 32],
            backup_host: None,
            spare_mode: if copies == Copies::Pages { SpareMode::Pages } else { SpareMode::Auto },
        };
        let replica = Replica::start_match(now, wall_time, &self.create_context(host), request);
        self.matches[match_index].latest_seeder = Some(self.slots.len());
        self.add_slot(host, replica, Program::default());
    }
}

/// Logs a line of the trace of a run, after the true time.
macro_rules! trace_event {
    ($world:expr, $($argument:tt)*) => {
        tracing::debug!("{:>11.6} {}", $world.now as f64 / 1e9, format_args!($($argument)*))
    };
}
pub(crate) use trace_event;
