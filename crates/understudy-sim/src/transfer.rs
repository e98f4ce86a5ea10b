//! A model of the links, the processes and the tasks that carry out transfers and fetch content. The
//! decisions are those of `understudy_core::transfer`.
//!
//! A transfer is one value that moves between its two hosts, and does one phase at each stop.

use understudy_core::replica::{
    Prerequisites, Replica, ReplicaEvent, TRANSFER_PROGRESS_INTERVAL, TransferKind,
    TransferProgress, TransferRequest, URGENT_FILE_TIMEOUT,
};
use understudy_core::transfer::{
    IncomingTransfer, Refusal, RepairChunk, RepairSchedule, TransferPriority, TransferQueue,
    check_replicas,
};
use understudy_protocol::ids::{AgentId, ContentHash, MatchId, ReplicaId};
use understudy_protocol::records::HostIdentity;

use crate::checker::Property;
use crate::network::{Node, get_address_index};
use crate::program::Program;
use crate::scenario::{Defect, MEBIBYTE, SpareDamage, Stage};
use crate::time::{MILLISECOND, SECOND, Time};
use crate::world::{Event, Work, World, trace_event};

/// The time without progress after which a link fails.
const LINK_TIMEOUT: Time = 20 * SECOND;

/// The first retransmission timeout of TCP. It doubles with each loss, up to the bound of Linux before
/// 6.15, on which links cannot lower it.
const MIN_RETRANSMISSION_TIMEOUT: Time = 200 * MILLISECOND;
const MAX_RETRANSMISSION_TIMEOUT: Time = 120 * SECOND;

const PROCESS_START_TIME: Time = 5 * MILLISECOND;
const STOPPED_PROCESS_DETECTION_TIME: Time = 80 * MILLISECOND;
const SNAPSHOT_TIME: Time = 2 * MILLISECOND;
const RESTORE_TIME: Time = MILLISECOND;

/// A process that holds pages and runs nothing.
#[derive(Debug)]
pub(crate) struct PooledProcess {
    pub memory_bytes: u64,
    /// The memory that has been copied at least once.
    pub copied_bytes: u64,
    pub damage: Option<SpareDamage>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Pages(IncomingTransfer),
    Content(ContentHash),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// At the target: gets a process.
    Open,
    /// At the target: reports what the process lacks.
    BuildManifest,
    /// At the source: sends the next chunk, or ends the pass.
    SendChunk,
    /// At the target.
    LoadChunk(u64),
    /// At the source: lists the pages of the idle process.
    TakeSnapshot,
    /// At the target: ends the pass, or starts the replica.
    Finish,
    /// At the source: tells the replica.
    Report(TransferProgress),
}

struct Snapshot {
    /// Present once it is taken.
    program: Option<Program>,
    state: Vec<u8>,
}

pub(crate) struct Transfer {
    slot: usize,
    match_index: usize,
    purpose: Purpose,
    /// The host and the agent at each end.
    source: (usize, AgentId),
    target: (usize, AgentId),
    prerequisites: Option<Prerequisites>,
    snapshot: Option<Snapshot>,
    phase: Phase,
    phase_started_at: Time,
    remaining_bytes: u64,
    sent_bytes: u64,
}

impl Transfer {
    fn is_at_source(&self) -> bool {
        matches!(self.phase, Phase::SendChunk | Phase::TakeSnapshot | Phase::Report(_))
    }
}

/// A transfer of pages that its replica has not cancelled.
pub(crate) struct Task {
    request: IncomingTransfer,
    is_incremental: bool,
    /// The next periodic report.
    progress: TransferProgress,
    pub target: (usize, AgentId),
    /// The transfer, while it waits for `Action::SendSnapshot`.
    waiting: Option<Box<Transfer>>,
    /// Absent while the transfer is queued.
    reported_at: Option<Time>,
}

/// The order of the transfers of one host, and the queues of its link.
#[derive(Default)]
pub(crate) struct TransferScheduler {
    queue: TransferQueue<Box<Transfer>>,
    pub repairs: RepairSchedule,
    sending_until: Time,
    receiving_until: Time,
}

impl World {
    fn create_transfer(
        &self,
        slot: usize,
        purpose: Purpose,
        target: &HostIdentity,
    ) -> Box<Transfer> {
        let host = self.slots[slot].host;
        Box::new(Transfer {
            slot,
            match_index: self.slots[slot].match_index,
            purpose,
            source: (host, self.get_agent(host).identity.agent),
            target: (get_address_index(target.peer_address), target.agent),
            prerequisites: None,
            snapshot: None,
            phase: Phase::Open,
            phase_started_at: self.now,
            remaining_bytes: 0,
            sent_bytes: 0,
        })
    }

    pub fn fetch_content(&mut self, slot: usize, hash: ContentHash, source: &HostIdentity) {
        self.send_phase(self.create_transfer(slot, Purpose::Content(hash), source), Phase::Open, 0);
    }

    pub fn start_transfer(&mut self, slot: usize, request: TransferRequest) {
        let memory_bytes = self.matches[self.slots[slot].match_index].plan.memory_bytes;
        let priority = TransferPriority::from_request(&request, memory_bytes);
        let TransferRequest { replica: id, target, kind, replaced, is_incremental, prerequisites } =
            request;
        let (host, match_index) = (self.slots[slot].host, self.slots[slot].match_index);
        let (match_id, epoch) =
            (MatchId(match_index as u64), self.slots[slot].get_replica().get_epoch());
        let request = IncomingTransfer { match_id, epoch, id, kind, replaced, is_incremental };
        let mut transfer = self.create_transfer(slot, Purpose::Pages(request), &target);
        transfer.prerequisites = Some(prerequisites);
        let reported_at = (!kind.is_queued()).then_some(self.now);
        let task = Task {
            request,
            is_incremental,
            progress: TransferProgress::Advanced,
            target: transfer.target,
            waiting: None,
            reported_at,
        };
        assert!(self.slots[slot].transfer.replace(task).is_none(), "a replica runs two transfers");
        if kind.is_queued() {
            self.get_agent_mut(host).transfers.queue.push_transfer(id, priority, transfer);
            self.start_queued_transfers(host);
        } else {
            self.send_phase(transfer, Phase::Open, 0);
        }
    }

    pub fn order_snapshot(&mut self, slot: usize, state: Vec<u8>, prerequisites: Prerequisites) {
        let task = self.slots[slot].transfer.as_mut();
        let Some(mut transfer) = task.and_then(|task| task.waiting.take()) else { return };
        transfer.prerequisites = Some(prerequisites);
        transfer.snapshot = Some(Snapshot { program: None, state });
        self.schedule_phase(transfer, Phase::TakeSnapshot, SNAPSHOT_TIME);
    }

    pub fn end_transfer(&mut self, slot: usize) {
        if let Some(task) = self.slots[slot].transfer.take() {
            let host = self.slots[slot].host;
            let now = self.get_agent(host).clock.get_host_time(self.now);
            self.get_agent_mut(host).transfers.queue.remove_transfer(now, task.request.id);
            self.get_agent_mut(host).transfers.repairs.remove_repair(task.request.id);
            self.send_work(host, task.target, Work::CloseLink(task.request));
            self.start_queued_transfers(host);
        }
    }

    fn start_queued_transfers(&mut self, host: usize) {
        let now = self.get_agent(host).clock.get_host_time(self.now);
        while let Some(transfer) = self.get_agent_mut(host).transfers.queue.poll_start(now) {
            if let Some(task) = &mut self.slots[transfer.slot].transfer {
                task.reported_at = Some(self.now);
                let event = ReplicaEvent::Transfer(task.request.id, TransferProgress::Advanced);
                self.schedule_event(self.now, transfer.slot, event);
            }
            self.send_phase(transfer, Phase::Open, 0);
        }
    }

    /// Tells each transfer from `source` to `target` that its path moves data.
    fn report_path_progress(&mut self, source: usize, target: (usize, AgentId)) {
        let interval = TRANSFER_PROGRESS_INTERVAL.as_nanos() as Time;
        for index in 0..self.get_agent(source).slots.len() {
            let slot = self.get_agent(source).slots[index];
            if let Some(task) = &mut self.slots[slot].transfer
                && task.target == target
                && task.reported_at.is_some_and(|time| time + interval <= self.now)
            {
                task.reported_at = Some(self.now);
                let progress = std::mem::replace(&mut task.progress, TransferProgress::Advanced);
                let event = ReplicaEvent::Transfer(task.request.id, progress);
                self.schedule_event(self.now, slot, event);
            }
        }
    }

    /// Sends a message that is lost if the path fails at this moment.
    pub fn send_work(&mut self, source: usize, (host, agent): (usize, AgentId), work: Work) {
        let mut arrivals =
            self.network.route_packet(self.now, Node::Host(source), Node::Host(host));
        if let Some(arrival) = arrivals.next() {
            self.queue.push_event(arrival, Event::Host { host, agent: Some(agent), work });
        }
    }

    /// Continues with `phase` at the other end of the link, after `delay` and the network.
    fn send_phase(&mut self, mut transfer: Box<Transfer>, phase: Phase, delay: Time) {
        (transfer.phase, transfer.phase_started_at) = (phase, self.now + delay);
        self.queue.push_event(self.now + delay, Event::LinkAttempt(transfer));
    }

    /// Continues with `phase` after `delay`, with no message.
    fn schedule_phase(&mut self, mut transfer: Box<Transfer>, phase: Phase, delay: Time) {
        if transfer.phase != phase {
            (transfer.phase, transfer.phase_started_at) = (phase, self.now + delay);
        }
        let (host, agent) = if transfer.is_at_source() { transfer.source } else { transfer.target };
        let work = Work::Transfer(transfer);
        self.queue.push_event(self.now + delay, Event::Host { host, agent: Some(agent), work });
    }

    fn fail_transfer(&mut self, transfer: Box<Transfer>, delay: Time) {
        self.send_phase(transfer, Phase::Report(TransferProgress::Failed), delay);
    }

    pub fn attempt_link(&mut self, transfer: Box<Transfer>) {
        let find_agent = |(host, _): (usize, AgentId)| {
            self.hosts[host].agent.as_ref().map(|agent| agent.identity.agent)
        };
        if find_agent(transfer.source) != Some(transfer.source.1) {
            return;
        }
        let target_agent = find_agent(transfer.target);
        let ends = [transfer.source.0, transfer.target.0].map(Node::Host);
        let is_stalled = self.now < self.hosts[transfer.target.0].transfers_stalled_until;
        let [forward, backward] = [(ends[0], ends[1]), (ends[1], ends[0])].map(|(from, to)| {
            self.network.route_packet(self.now, from, to).next().filter(|_| !is_stalled)
        });
        let (elapsed, failure) =
            (self.now - transfer.phase_started_at, Phase::Report(TransferProgress::Failed));
        let timeout = match transfer.purpose {
            Purpose::Content(_) => URGENT_FILE_TIMEOUT.as_nanos() as Time,
            Purpose::Pages(_) => LINK_TIMEOUT,
        };
        match (forward, backward, target_agent) {
            (Some(arrival), Some(_), Some(agent)) if agent == transfer.target.1 => {
                // Chunks follow each other within the window, so only their bandwidth counts.
                let phase = transfer.phase;
                let delay = if let Phase::LoadChunk(_) = phase { 0 } else { arrival - self.now };
                self.schedule_phase(transfer, phase, delay);
            }
            (Some(_), Some(arrival), Some(_)) => {
                self.schedule_phase(transfer, failure, arrival - self.now);
            }
            _ if elapsed >= timeout => self.schedule_phase(transfer, failure, 0),
            _ => {
                let delay = (elapsed + MIN_RETRANSMISSION_TIMEOUT).min(MAX_RETRANSMISSION_TIMEOUT);
                let retry_at = self.now + delay.min(timeout - elapsed);
                self.queue.push_event(retry_at, Event::LinkAttempt(transfer));
            }
        }
    }

    /// Handles a transfer whose next phase was to run on an agent that no longer exists.
    pub fn orphan_transfer(&mut self, transfer: Box<Transfer>) {
        if !transfer.is_at_source() {
            self.fail_transfer(transfer, 0);
        }
    }

    pub fn advance_transfer(&mut self, transfer: Box<Transfer>) {
        let request = match transfer.purpose {
            Purpose::Pages(request) => request,
            Purpose::Content(hash) => return self.advance_fetch(transfer, hash),
        };
        if transfer.is_at_source() {
            let task = self.slots[transfer.slot].transfer.as_ref();
            if task.is_none_or(|task| task.request.id != request.id) {
                return self.send_work(
                    transfer.source.0,
                    transfer.target,
                    Work::CloseLink(request),
                );
            }
        }
        match transfer.phase {
            Phase::Open => self.open_transfer(transfer, request),
            Phase::SendChunk => self.send_chunk(transfer, request),
            Phase::TakeSnapshot => self.take_snapshot(transfer, request),
            Phase::Report(progress) => self.report_transfer(transfer.slot, request.id, progress),
            Phase::BuildManifest | Phase::LoadChunk(_) | Phase::Finish => {
                self.call_process(transfer, request)
            }
        }
    }

    fn advance_fetch(&mut self, transfer: Box<Transfer>, hash: ContentHash) {
        let Phase::Report(progress) = transfer.phase else {
            let delay = self.random.u64(..20 * MILLISECOND);
            return match self.hosts[transfer.target.0].disk.contents.contains(&hash) {
                true => self.send_phase(transfer, Phase::Report(TransferProgress::Advanced), delay),
                false => self.fail_transfer(transfer, delay),
            };
        };
        let is_present = progress != TransferProgress::Failed;
        if is_present && !self.has_defect(Defect::MissingContent) {
            self.hosts[transfer.source.0].disk.contents.insert(hash);
        }
        let event = ReplicaEvent::ContentFetched { hash, source: transfer.target.1, is_present };
        self.deliver_event(transfer.slot, event);
    }

    fn open_transfer(&mut self, transfer: Box<Transfer>, request: IncomingTransfer) {
        let (now, host) = (self.now, transfer.target.0);
        let mut slots = self.matches[transfer.match_index].slots.clone();
        slots.retain(|slot| self.slots[*slot].host == host);
        let mut replicas: Vec<_> =
            slots.iter().map(|slot| self.slots[*slot].replica.take()).collect();
        let is_draining = now < self.get_agent(host).cordoned_until;
        let result = check_replicas(
            self.get_agent(host).clock.get_host_time(now),
            &request,
            is_draining,
            replicas.iter_mut().flatten().map(Box::as_mut),
        );
        let should_discard = replicas.iter().flatten().any(|it| request.should_discard_process(it));
        for (slot, replica) in slots.into_iter().zip(replicas) {
            self.slots[slot].replica = replica;
            self.advance_replica(slot);
        }
        if should_discard {
            self.get_agent_mut(host).pool.evict_process(request.match_id, |_| true);
        }
        let memory_bytes = self.matches[transfer.match_index].plan.memory_bytes;
        let has_no_room =
            self.hosts[host].refuses_second_spares && request.kind == TransferKind::SecondSpare;
        let result = if has_no_room { Err(Refusal::NoRoom) } else { result };
        let agent = self.get_agent_mut(host);
        let (host_time, is_new) =
            (agent.clock.get_host_time(now), !agent.pool.has_process(request.match_id));
        if result.is_ok() && is_new {
            let process = PooledProcess { memory_bytes, copied_bytes: 0, damage: None };
            agent.pool.insert_process(host_time, request.match_id, request.epoch, process);
        }
        agent.is_load_stale = true;
        match result.and_then(|()| agent.pool.acquire_process(host_time, &request).map(drop)) {
            Ok(()) => {
                let delay = if is_new { PROCESS_START_TIME } else { 0 };
                self.schedule_phase(transfer, Phase::BuildManifest, delay);
            }
            Err(refusal) => {
                let result = self.check_refusal(&request, refusal);
                self.record_result(result);
                self.send_phase(transfer, Phase::Report(TransferProgress::Refused(refusal)), 0)
            }
        }
    }

    /// Runs a phase that needs the process on the target.
    fn call_process(&mut self, mut transfer: Box<Transfer>, request: IncomingTransfer) {
        let (now, plan) = (self.now, self.matches[transfer.match_index].plan);
        let agent = self.get_agent_mut(transfer.target.0);
        let host_time = agent.clock.get_host_time(now);
        let Some(process) = agent.pool.use_process(host_time, &request) else {
            return self.fail_transfer(transfer, 0);
        };
        let is_restoring = transfer.phase == Phase::Finish && transfer.snapshot.is_some();
        let failure_delay = match process.damage {
            Some(SpareDamage::Dead) => Some(0),
            Some(SpareDamage::Unloadable) if is_restoring => Some(0),
            Some(SpareDamage::Stopped | SpareDamage::Spinning) => {
                Some(STOPPED_PROCESS_DETECTION_TIME)
            }
            _ => None,
        };
        if let Some(delay) = failure_delay {
            agent.pool.take_process(&request);
            return self.fail_transfer(transfer, delay);
        }
        let delivery =
            Phase::Report(TransferProgress::Delivered { byte_count: transfer.sent_bytes });
        match transfer.phase {
            Phase::LoadChunk(byte_count) => {
                process.copied_bytes = plan.memory_bytes.min(process.copied_bytes + byte_count);
                if request.kind == TransferKind::Foreground {
                    agent.transfers.repairs.record_received_chunk(host_time, request.id);
                }
                if !request.kind.is_queued() {
                    let host_time = agent.read_heartbeats(now);
                    agent.detector.handle_transfer_data(host_time, transfer.source.1);
                }
                self.schedule_phase(transfer, Phase::SendChunk, 0);
            }
            Phase::BuildManifest => {
                transfer.remaining_bytes = plan.memory_bytes - process.copied_bytes
                    + process.copied_bytes.min(plan.changing_bytes);
                // A new spare that holds all pages gets the changed ones only with its snapshot.
                if matches!(request.kind, TransferKind::Background | TransferKind::SecondSpare)
                    && process.copied_bytes == plan.memory_bytes
                {
                    transfer.remaining_bytes = 0;
                }
                self.copy_prerequisites(&transfer);
                self.send_phase(transfer, Phase::SendChunk, 0);
            }
            _ if is_restoring => {
                let is_corrupt = process.damage == Some(SpareDamage::Corrupt);
                agent.pool.take_process(&request);
                if request.kind.is_queued() && self.has_defect(Defect::StuckStaging) {
                    return;
                }
                self.start_replica(&mut transfer, is_corrupt);
                self.send_phase(transfer, delivery, 0);
            }
            _ => {
                agent.pool.release_process(host_time, &request, true);
                if !self.has_defect(Defect::StuckStaging) {
                    self.send_phase(transfer, delivery, 0);
                }
            }
        }
    }

    fn copy_prerequisites(&mut self, transfer: &Transfer) {
        let Some(prerequisites) = &transfer.prerequisites else { return };
        let disk = &mut self.hosts[transfer.target.0].disk;
        disk.contents.extend(prerequisites.contents.iter().map(|content| content.hash));
        let length = disk.console_lengths.entry(transfer.match_index).or_default();
        *length = prerequisites.artifact_lengths[0].max(*length);
    }

    fn start_replica(&mut self, transfer: &mut Transfer, is_corrupt: bool) {
        self.copy_prerequisites(transfer);
        let Some(Snapshot { program: Some(mut program), state }) = transfer.snapshot.take() else {
            unreachable!("a transfer creates a replica only after its snapshot");
        };
        if is_corrupt {
            program.perturb_state(self.random.u64(..));
            self.note_disturbance(self.now);
            self.excuse_match(transfer.match_index);
        }
        let host = transfer.target.0;
        let now = self.get_agent(host).clock.get_host_time(self.now);
        let replica = Replica::from_snapshot(now, &self.create_context(host), &state)
            .expect("the core accepts its own snapshots");
        if replica.get_executed_step() != program.step {
            let message = format!(
                "the pages are of step {}, and the state of step {}",
                program.step,
                replica.get_executed_step()
            );
            return self.report_violation(Property::OrderedLog, message);
        }
        self.add_slot(host, replica, program);
        self.reach_stage(transfer.slot, Stage::CandidateCreated);
    }

    fn send_chunk(&mut self, mut transfer: Box<Transfer>, request: IncomingTransfer) {
        let (now, slot, source) = (self.now, transfer.slot, transfer.source.0);
        self.report_path_progress(source, transfer.target);
        let is_precopying = request.kind.is_queued() && transfer.remaining_bytes > 0;
        if request.kind != TransferKind::Staging && transfer.snapshot.is_none() && !is_precopying {
            let changing_bytes = self.matches[transfer.match_index].plan.changing_bytes;
            transfer.remaining_bytes = transfer.remaining_bytes.max(changing_bytes);
            transfer.sent_bytes = 0;
            self.slots[slot].transfer.as_mut().expect("it is not cancelled").waiting =
                Some(transfer);
            return self.deliver_progress(slot, request.id, TransferProgress::TargetReady);
        }
        if transfer.remaining_bytes == 0 {
            self.get_agent_mut(source).transfers.repairs.remove_repair(request.id);
            let has_snapshot = transfer.snapshot.is_some();
            self.send_phase(transfer, Phase::Finish, if has_snapshot { RESTORE_TIME } else { 0 });
            return self.deliver_progress(slot, request.id, TransferProgress::SnapshotRead);
        }
        for host in [source, transfer.target.0] {
            let Some(agent) = &mut self.hosts[host].agent else { continue };
            let [host_time, ready_at] =
                [now, transfer.phase_started_at].map(|time| agent.clock.get_host_time(time));
            if request.kind.is_queued()
                && let Some(delay) = agent.transfers.repairs.get_yield_time(host_time, ready_at)
            {
                let delay = delay.as_nanos() as Time + MILLISECOND;
                return self.schedule_phase(transfer, Phase::SendChunk, delay);
            }
        }

        // A chunk occupies the links of both hosts. Transfers take turns, which shares them equally.
        let rate = self.scenario.cluster.link_bytes_per_second;
        let byte_count = transfer.remaining_bytes.min((MEBIBYTE / 2).max(rate / 1_000));
        let match_bytes = self.matches[transfer.match_index].plan.memory_bytes;
        if request.kind == TransferKind::Foreground
            && let Some(delay) = self.get_repair_delay(slot, match_bytes, byte_count)
        {
            return self.schedule_phase(transfer, Phase::SendChunk, delay);
        }
        if (transfer.sent_bytes..transfer.sent_bytes + byte_count).contains(&(match_bytes / 2))
            && let Some(task) = &mut self.slots[slot].transfer
        {
            task.progress = TransferProgress::HalfSent;
        }
        let duration = (u128::from(byte_count) * u128::from(SECOND) / u128::from(rate)) as Time;
        transfer.remaining_bytes -= byte_count;
        transfer.sent_bytes += byte_count;
        self.page_bytes.total += byte_count;
        if self.disturbances.ends_at.is_some() {
            self.page_bytes.since_first_fault += byte_count;
        }
        let record = self.arbiter.get_record(transfer.match_index);
        if request.kind == TransferKind::Foreground
            && record.is_some_and(|it| it.epoch == request.epoch)
        {
            self.page_bytes.foreground += byte_count;
        }
        let sending_until = &mut self.get_agent_mut(source).transfers.sending_until;
        *sending_until = now.max(*sending_until) + duration;
        let mut arrival = *sending_until;
        if let Some(agent) = &mut self.hosts[transfer.target.0].agent {
            agent.transfers.receiving_until = now.max(agent.transfers.receiving_until) + duration;
            arrival = arrival.max(agent.transfers.receiving_until);
        }
        self.send_phase(transfer, Phase::LoadChunk(byte_count), arrival - now);
    }

    /// Returns the time for which the repair in `slot` waits for earlier ones. It does not stall meanwhile.
    fn get_repair_delay(
        &mut self,
        slot: usize,
        match_bytes: u64,
        chunk_bytes: u64,
    ) -> Option<Time> {
        let (now, task) = (self.now, self.slots[slot].transfer.as_ref()?);
        let (id, is_incremental) = (task.request.id, task.is_incremental);
        let agent = self.get_agent_mut(self.slots[slot].host);
        let chunk = RepairChunk { id, is_incremental, match_bytes, chunk_bytes };
        let delay = agent.transfers.repairs.request_send(agent.clock.get_host_time(now), chunk)?;
        let reported_at = self.slots[slot].transfer.as_mut()?.reported_at.as_mut()?;
        if *reported_at + TRANSFER_PROGRESS_INTERVAL.as_nanos() as Time <= now {
            *reported_at = now;
            self.schedule_event(now, slot, ReplicaEvent::Transfer(id, TransferProgress::Advanced));
        }
        Some(delay.as_nanos() as Time)
    }

    fn take_snapshot(&mut self, mut transfer: Box<Transfer>, request: IncomingTransfer) {
        let (slot, process) = (transfer.slot, &self.slots[transfer.slot].process);
        if process.is_dead {
            return self.report_transfer(slot, request.id, TransferProgress::Failed);
        }
        if self.now < process.stopped_until {
            let delay = process.stopped_until - self.now;
            return self.schedule_phase(transfer, Phase::TakeSnapshot, delay);
        }
        transfer.snapshot.as_mut().expect("it has been ordered").program =
            Some(process.program.clone());
        self.schedule_phase(transfer, Phase::SendChunk, 0);
        // While the match plays, the pages are copied aside. Otherwise the process waits for the link.
        let progress = match request.kind.is_queued() {
            true => TransferProgress::SnapshotRead,
            false => TransferProgress::SnapshotListed,
        };
        self.deliver_progress(slot, request.id, progress);
    }

    fn deliver_progress(&mut self, slot: usize, id: ReplicaId, progress: TransferProgress) {
        self.deliver_event(slot, ReplicaEvent::Transfer(id, progress));
    }

    fn report_transfer(&mut self, slot: usize, id: ReplicaId, progress: TransferProgress) {
        trace_event!(self, "slot {slot}: the transfer ends with {progress:?}");
        self.end_transfer(slot);
        self.deliver_progress(slot, id, progress);
    }
}
