//! A model of the links, the processes and the tasks that carry out transfers and fetch content. The
//! decisions are those of `understudy_core::transfer`.
//!
//! A transfer is one value that moves between its two hosts, and does one phase at each stop.

mod source;
mod target;

use understudy_core::replica::{
    Prerequisites, ReplicaEvent, TRANSFER_PROGRESS_INTERVAL, TransferProgress, TransferRequest,
    URGENT_FILE_TIMEOUT,
};
use understudy_core::transfer::{
    IncomingTransfer, RepairSchedule, TransferId, TransferPriority, TransferQueue,
};
use understudy_protocol::ids::{AgentId, ContentHash};
use understudy_protocol::records::HostIdentity;

use crate::network::{Node, get_address_index};
use crate::program::Program;
use crate::scenario::{Defect, SpareDamage};
use crate::time::{MILLISECOND, SECOND, Time};
use crate::world::{Event, Work, World, trace_event};

/// The time without progress after which a link fails.
const LINK_TIMEOUT: Time = 20 * SECOND;

/// The first retransmission timeout of TCP. It doubles with each loss, up to the bound of Linux before
/// 6.15, on which links cannot lower it.
const MIN_RETRANSMISSION_TIMEOUT: Time = 200 * MILLISECOND;
const MAX_RETRANSMISSION_TIMEOUT: Time = 120 * SECOND;

const SNAPSHOT_TIME: Time = 2 * MILLISECOND;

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
    pub sending_until: Time,
    pub receiving_until: Time,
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
        let TransferRequest { transfer: request, target, prerequisites } = request;
        let priority = TransferPriority::from_transfer(&request, memory_bytes);
        let (host, IncomingTransfer { id, kind, .. }) = (self.slots[slot].host, request);
        let mut transfer = self.create_transfer(slot, Purpose::Pages(request), &target);
        transfer.prerequisites = Some(prerequisites);
        let reported_at = (!kind.is_queued()).then_some(self.now);
        let task = Task {
            request,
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
        for index in 0..self.hosts[source].agent.as_ref().map_or(0, |agent| agent.slots.len()) {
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

    fn deliver_progress(&mut self, slot: usize, id: TransferId, progress: TransferProgress) {
        self.deliver_event(slot, ReplicaEvent::Transfer(id, progress));
    }

    fn report_transfer(&mut self, slot: usize, id: TransferId, progress: TransferProgress) {
        trace_event!(self, "slot {slot}: the transfer ends with {progress:?}");
        self.end_transfer(slot);
        self.deliver_progress(slot, id, progress);
    }
}
