//! Drives one node, as a replica does: the sequencer, the process, the transfers and the end.

use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::quorum::{
    ArbiterOperation, ArbiterReply, ArbiterRequest, Completion, Environment, LearnerRequest, Node,
};
use understudy_protocol::codec::{decode_prefix, encode_value};
use understudy_protocol::ids::{AgentId, ReplicaId};
use understudy_protocol::records::Member;
use understudy_protocol::replication::{
    ClockSample, CpuPressure, HostReport, Message, ProgramState,
};

use crate::checker::Violation;
use crate::cluster::{Cluster, Event};
use crate::network::{MICROSECOND, MILLISECOND, SECOND, SUSPICION_TIMEOUT, get_host_index};
use crate::program::{Operation, Process, Record};

pub const TICK_INTERVAL: u64 = 33 * MILLISECOND;

/// The match pauses once this many steps are unreleased.
const MAX_HELD_STEP_COUNT: u64 = 24;

pub struct Replica {
    pub host: usize,
    pub node: Node,
    pub process: Option<Process>,
    /// The digests of the process, if that has failed.
    pub failed_digests: Vec<u64>,
    /// The time of its only valid `Event::Wake`.
    pub wake_time: u64,
    advanced_at: u64,
    checked_step: u64,
    next_tick_time: u64,
    next_input_time: u64,
    next_digest_time: u64,
    /// The identifier of the transfer in progress, and when its target is ready for the snapshot.
    transfer: Option<(u64, u64)>,
}

impl Replica {
    pub fn new(host: usize, node: Node, process: Process) -> Self {
        Self {
            host,
            node,
            process: Some(process),
            failed_digests: Vec::new(),
            wake_time: u64::MAX,
            advanced_at: 0,
            checked_step: 0,
            next_tick_time: 0,
            next_input_time: 0,
            next_digest_time: 0,
            transfer: None,
        }
    }

    pub fn get_id(&self) -> ReplicaId {
        self.node.get_identity().replica
    }
}

/// The environment of a replica that has been taken out of its cluster.
struct HostEnvironment<'a> {
    cluster: &'a mut Cluster,
    host: usize,
    replica: ReplicaId,
    process: &'a Option<Process>,
    failed_digests: &'a [u64],
}

impl Environment for HostEnvironment<'_> {
    fn get_health(&self, agent: AgentId) -> PeerHealth {
        self.cluster.network.get_health(self.cluster.now, self.host, agent)
    }

    fn is_overdue(&self, agent: AgentId) -> bool {
        self.cluster.network.is_overdue(self.cluster.now, self.host, agent)
    }

    fn has_lossy_link(&self) -> bool {
        false
    }

    fn acquire_hand_over_permit(&mut self) -> bool {
        true
    }

    fn get_host_report(&self) -> HostReport {
        let now = self.cluster.now;
        HostReport {
            is_arbiter_answering: self.cluster.is_arbiter_reachable(self.host),
            cpu_pressure: match self.cluster.network.hosts[self.host].starvation.0.contains(now) {
                true => CpuPressure::Overloaded,
                false => self.cluster.cpu_pressure,
            },
            is_process_blocked: self
                .process
                .as_ref()
                .is_some_and(|it| it.is_running && now < it.blocked_until),
            backlog_limits: None,
        }
    }

    /// A host has no other match, so only the requests of its replica are answered.
    fn measure_arbiter_silence(&self) -> Duration {
        Duration::MAX
    }

    fn get_clock_sample(&self) -> ClockSample {
        ClockSample::default()
    }

    fn estimate_copy_time(&self) -> Duration {
        Duration::from_millis(200)
    }

    fn choose_learner(&mut self, request: &LearnerRequest<'_>) -> Option<Member> {
        let (excluded, host_name) = (request.excluded, request.get_host_name());
        let network = &self.cluster.network;
        let candidates = (0..network.hosts.len()).filter(|host| !network.hosts[*host].is_cordoned);
        let candidates: Vec<_> = (candidates.map(|host| network.get_identity(host)))
            .filter(|host| self.get_health(host.agent) == PeerHealth::Alive)
            .filter(|host| excluded.iter().all(|member| member.host.name != host.name))
            .filter(|host| host_name.is_none_or(|name| name == host.name))
            .collect();
        let host = self.cluster.random.choice(candidates)?;
        // The last digit shows the host in a trace.
        let replica = ReplicaId(
            self.cluster.now / MICROSECOND * 100
                + 10 * self.host as u64
                + get_host_index(host.agent) as u64,
        );
        Some(Member { replica, host })
    }

    fn send_message(&mut self, receiver: &Member, message: &Message<'_>) {
        self.cluster.send_datagram(
            self.host,
            get_host_index(receiver.host.agent),
            encode_value(message),
        );
    }

    fn send_arbiter_request(&mut self, request: ArbiterRequest) {
        let cluster = &mut *self.cluster;
        let digests = match &request.operation {
            ArbiterOperation::Swap(claim) | ArbiterOperation::Restore(claim)
                if claim.end.is_some() =>
            {
                self.process.as_ref().map_or(self.failed_digests, |it| &it.program.digests).to_vec()
            }
            _ => Vec::new(),
        };
        // A request can take effect after its timeout.
        let is_late = cluster.random.u32(..100) < cluster.parameters.delay_percentage;
        let delay = cluster.random.u64(2..if is_late { 600 } else { 10 }) * MILLISECOND;
        if is_late {
            let event = Event::ArbiterReply(self.replica, ArbiterReply::Unavailable);
            cluster.schedule_event(cluster.now + SECOND / 5, self.host, event);
        }
        let event = Event::ArbiterRequest((!is_late).then_some(self.replica), request, digests);
        cluster.schedule_event(cluster.now + delay, self.host, event);
    }
}

impl Cluster {
    pub fn advance_replica(&mut self, id: ReplicaId) {
        let Some(index) = self.find_index(id) else { return };
        let mut replica = self.replicas.remove(index);
        let (host, now) = (replica.host, self.network.read_clock(replica.host, self.now));
        replica.process.take_if(|_| !replica.node.has_process());
        // The failure detector of the host reports its pauses.
        let pause = self.network.hosts[host].pause;
        if pause.end - pause.start >= SUSPICION_TIMEOUT
            && (replica.advanced_at + 1..=self.now).contains(&pause.end)
        {
            replica.node.record_pause(now);
        }
        replica.advanced_at = self.now;
        let environment = &mut HostEnvironment {
            cluster: self,
            host,
            replica: id,
            process: &replica.process,
            failed_digests: &replica.failed_digests,
        };
        replica.node.update_state(now, environment);
        replica.process.take_if(|_| !replica.node.has_process());
        self.release_output(&mut replica);
        let transfer_time = self.advance_transfer(&mut replica);
        let step_time = if transfer_time <= self.now {
            u64::MAX
        } else {
            self.append_record(&mut replica).min(transfer_time)
        };
        self.submit_records(&mut replica);
        let step_deadline =
            (step_time < u64::MAX).then(|| self.network.read_clock(host, step_time + 1));
        let environment = &mut HostEnvironment {
            cluster: self,
            host,
            replica: id,
            process: &replica.process,
            failed_digests: &replica.failed_digests,
        };
        let deadline = replica.node.send_messages(now, step_deadline, environment);
        if let Some(completion) = replica.node.get_completion() {
            let record = self.arbiter.get_configuration();
            let is_member = record.is_some_and(|it| it.find_member_index(id).is_some());
            self.checker
                .require(completion != Completion::Retired || !is_member, Violation::RetiredMember);
            return self.trace_event(|| format!("{} completes: {completion:?}", id.0));
        }
        assert!(deadline > Some(now), "a node has no deadline in the future: {:#?}", replica.node);
        let wake_time = deadline.map_or(u64::MAX, |it| self.network.find_true_time(host, it));
        if wake_time < replica.wake_time || replica.wake_time <= self.now {
            replica.wake_time = wake_time;
            self.schedule_event(wake_time, host, Event::Wake(id));
        }
        self.replicas.insert(index, replica);
    }

    fn release_output(&mut self, replica: &mut Replica) {
        let (now, step) = (
            self.network.read_clock(replica.host, self.now),
            replica.node.get_released_step().get_step().0,
        );
        if let Some(Process { program, .. }) = &replica.process {
            if step > replica.checked_step {
                self.checker.check_release(replica.host, program, step);
                replica.checked_step = step;
            }
            let has_ended = program.state != ProgramState::Running && step >= program.step;
            if has_ended && self.checker.sent_step >= step {
                replica.node.set_end_request(now, true);
            }
        }
        if replica.node.get_send_lease(now).is_some() {
            self.checker.record_send(self.now, step);
        } else if step > self.checker.sent_step {
            replica.node.request_lease(now);
        }
    }

    /// Appends a record if one is due, and returns the time of the next.
    fn append_record(&mut self, replica: &mut Replica) -> u64 {
        let step = replica.node.get_last_step().0 + 1;
        if step > 3 {
            replica.node.request_first_follower();
        }
        let held_count = step - replica.node.get_released_step().get_step().0;
        let is_probe = replica.node.needs_probe_step();
        if !replica.node.can_append_record() || (held_count > MAX_HELD_STEP_COUNT && !is_probe) {
            return u64::MAX;
        }
        let operation = if self.now >= replica.next_tick_time || is_probe {
            replica.next_tick_time = self.now + TICK_INTERVAL;
            let tick =
                if self.random.u32(..60) == 0 { Operation::FullTick } else { Operation::Tick };
            self.next_operation.take().unwrap_or(tick)
        } else if self.now >= replica.next_digest_time || replica.node.needs_memory_scan() {
            replica.next_digest_time = self.now + SECOND / 2;
            Operation::DigestMemory
        } else if self.now >= replica.next_input_time {
            replica.next_input_time = self.now + self.random.u64(..2 * TICK_INTERVAL);
            Operation::Input
        } else {
            return replica.next_tick_time.min(replica.next_input_time);
        };
        let mut bytes = encode_value(&Record { step, nonce: self.random.u64(..), operation });
        bytes.resize(
            bytes.len()
                + (self.random.usize(..=self.parameters.max_record_bytes) >> self.random.u32(..8)),
            0,
        );
        replica.node.append_record(&bytes, operation != Operation::Input);
        u64::MAX
    }

    fn submit_records(&mut self, replica: &mut Replica) {
        let (id, Some(process)) = (replica.get_id(), &mut replica.process) else { return };
        while let Some(bytes) = replica.node.peek_record() {
            let step = process.program.step + process.queue.len() as u64 + 1;
            let Some((record, _)) =
                decode_prefix::<Record>(bytes).ok().filter(|it| it.0.step == step)
            else {
                assert!(
                    self.parameters.corruption_percentage > 0,
                    "the record of step {step} is wrong"
                );
                return replica.node.discard_process();
            };
            process.queue.push_back(record);
            replica.node.record_submission();
        }
        if !process.is_running && !process.queue.is_empty() {
            process.is_running = true;
            let (starvation, delay) = self.network.hosts[replica.host].starvation;
            let duration = self.parameters.step_duration * self.random.u64(8..=12) / 10
                + delay * u64::from(starvation.contains(self.now));
            let time = self.now.max(process.blocked_until) + duration;
            self.schedule_event(time, replica.host, Event::StepEnd(id, process.id));
        }
    }

    pub fn finish_step(&mut self, id: ReplicaId, process_id: u64) {
        let Some(index) = self.find_index(id) else { return };
        let replica = &mut self.replicas[index];
        let Some(process) = replica.process.as_mut().filter(|it| it.id == process_id) else {
            return;
        };
        process.is_running = false;
        let result =
            process.program.run_step(process.queue.pop_front().unwrap(), self.random.u64(..));
        self.checker.record_state(replica.host, &process.program);
        replica.node.handle_step_result(self.network.read_clock(replica.host, self.now), &result);
    }

    /// Follows the copy request of the node. Returns from when the process must be idle for a snapshot.
    fn advance_transfer(&mut self, replica: &mut Replica) -> u64 {
        let Some(request) = replica.node.get_copy_request().cloned() else { return u64::MAX };
        if replica.transfer.is_none_or(|(id, _)| id != request.id) {
            self.trace_event(|| format!("{} requests {request:?}", replica.get_id().0));
            let delay = self.random.u64(5..if request.is_urgent { 20 } else { 300 }) * MILLISECOND;
            replica.transfer = Some((request.id, self.now + delay));
            let target = get_host_index(request.target.host.agent);
            if request.is_in_place
                && !request.keeps_process
                && self.network.is_reachable(self.now, replica.host, target)
            {
                let epoch = replica.node.get_configuration().epoch;
                let event = Event::TransferStart(request.target.replica, epoch);
                self.schedule_event(self.now + MILLISECOND, target, event);
            }
        }
        let ready_time = replica.transfer.unwrap().1;
        if let Some(snapshot) =
            (ready_time <= self.now).then(|| replica.node.create_snapshot(request.id)).flatten()
        {
            let event = Event::SnapshotArrival {
                source: (replica.host, replica.get_id()),
                id: request.id,
                is_in_place: request.is_in_place,
                target: request.target.clone(),
                state: encode_value(&snapshot),
                program: Box::new(replica.process.as_ref().unwrap().program.clone()),
            };
            let time =
                self.now + self.parameters.min_copy_duration + self.random.u64(1..20) * MILLISECOND;
            self.schedule_event(time, get_host_index(request.target.host.agent), event);
            replica.transfer = Some((request.id, u64::MAX));
            return u64::MAX;
        }
        ready_time
    }
}
