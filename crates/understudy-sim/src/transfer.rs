//! A model of the tasks of an agent that seed, stage and fetch content over reliable links.
//!
//! A transfer is one value that moves between its two hosts, and does one phase at each stop.

use std::collections::BTreeMap;

use understudy_core::replica::{
    COMPETING_SEEDING_TIMEOUT, Prerequisites, Replica, ReplicaEvent, Role, SEEDING_IDLE_TIMEOUT,
    SeedingProgress,
};
use understudy_protocol::ids::{AgentId, ContentHash, Epoch, ReplicaId};
use understudy_protocol::records::HostIdentity;

use crate::checker::Property;
use crate::network::{Node, get_address_index};
use crate::program::Program;
use crate::scenario::{Defect, MEBIBYTE, SpareDamage, Stage};
use crate::spare::Writer;
use crate::time::{MILLISECOND, SECOND, Time};
use crate::world::{Event, Work, World, trace_event};

/// The time without progress after which a link fails.
pub(crate) const LINK_TIMEOUT: Time = 20 * SECOND;

/// The first retransmission timeout of TCP. It doubles with each loss, up to the bound that links set.
const MIN_RETRANSMISSION_TIMEOUT: Time = 200 * MILLISECOND;
const MAX_RETRANSMISSION_TIMEOUT: Time = SECOND;

/// The limits of the agent.
const PROCESS_TIMEOUT: Time = 1_500 * MILLISECOND;
const SPARE_WAIT_TIMEOUT: Time = 5 * SECOND;
const STAGING_RETIREMENT_TIMEOUT: Time = 2 * SECOND;
const SEEDING_RETIREMENT_TIMEOUT: Time = 100 * MILLISECOND;
const MAX_YIELD_TIME: Time = 300 * MILLISECOND;
const STAGING_CONCURRENCY: usize = 3;

/// The interval at which a waiting transfer checks its condition.
const POLL_INTERVAL: Time = 20 * MILLISECOND;

const PROCESS_START_TIME: Time = 5 * MILLISECOND;
const SNAPSHOT_TIME: Time = 2 * MILLISECOND;
const RESTORE_TIME: Time = MILLISECOND;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Seeding { candidate: ReplicaId, should_precopy: bool },
    Staging { is_first_pass: bool, is_incremental: bool },
    Fetching(ContentHash),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// At the target: takes over the spare.
    Open,
    /// At the target: reports what the spare lacks.
    BuildManifest,
    /// At the source: sends the next chunk, or ends the pass.
    SendChunk,
    /// At the target.
    LoadChunk(u64),
    /// At the source: copies the idle process.
    TakeSnapshot,
    /// At the target: ends the pass, or starts the candidate.
    Finish,
    /// At the source: tells the replica.
    Report { is_successful: bool },
}

struct Snapshot {
    /// Present once it is taken.
    program: Option<Program>,
    state: Vec<u8>,
}

pub(crate) struct Transfer {
    id: u64,
    slot: usize,
    match_index: usize,
    epoch: Epoch,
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
        matches!(self.phase, Phase::SendChunk | Phase::TakeSnapshot | Phase::Report { .. })
    }

    fn is_seeding(&self) -> bool {
        matches!(self.purpose, Purpose::Seeding { .. })
    }
}

/// A transfer that its replica has not cancelled.
pub(crate) struct Task {
    id: u64,
    target: (usize, AgentId),
    /// A seeding that waits for `Action::SendSnapshot`.
    waiting: Option<Box<Transfer>>,
}

/// The order of the transfers of one host, and the queues of its link.
#[derive(Default)]
pub(crate) struct TransferScheduler {
    seeding_count: usize,
    running_stagings: Vec<u64>,
    /// Incremental first passes, whole ones, refreshes; then by arrival. There is one entry per primary.
    waiting_stagings: BTreeMap<(bool, bool, Time, u64), Box<Transfer>>,
    sending_until: Time,
    receiving_until: Time,
}

impl World {
    pub fn start_transfer(
        &mut self,
        slot: usize,
        purpose: Purpose,
        target: &HostIdentity,
        prerequisites: Option<Prerequisites>,
    ) {
        let (host, now) = (self.slots[slot].host, self.now);
        let (id, target) =
            (self.random.u64(..), (get_address_index(target.peer_address), target.agent));
        let transfer = Box::new(Transfer {
            id,
            slot,
            match_index: self.slots[slot].match_index,
            epoch: self.slots[slot].get_replica().get_epoch(),
            purpose,
            source: (host, self.get_agent(host).identity.agent),
            target,
            prerequisites,
            snapshot: None,
            phase: Phase::Open,
            phase_started_at: now,
            remaining_bytes: 0,
            sent_bytes: 0,
        });
        let task = Some(Task { id, target, waiting: None });
        match purpose {
            Purpose::Seeding { .. } => {
                self.end_seeding(slot);
                self.slots[slot].seeding = task;
                self.get_agent_mut(host).transfers.seeding_count += 1;
                self.send_phase(transfer, Phase::Open, 0);
            }
            Purpose::Staging { is_first_pass, is_incremental } => {
                self.end_staging(slot);
                self.slots[slot].staging = task;
                let waiting = &mut self.get_agent_mut(host).transfers.waiting_stagings;
                waiting.insert((!is_first_pass, !is_incremental, now, id), transfer);
                self.start_waiting_stagings(host);
            }
            Purpose::Fetching(_) => self.send_phase(transfer, Phase::Open, 0),
        }
    }

    pub fn order_snapshot(&mut self, slot: usize, state: Vec<u8>, prerequisites: Prerequisites) {
        let seeding = self.slots[slot].seeding.as_mut();
        let Some(mut transfer) = seeding.and_then(|task| task.waiting.take()) else { return };
        transfer.prerequisites = Some(prerequisites);
        transfer.snapshot = Some(Snapshot { program: None, state });
        self.schedule_phase(transfer, Phase::TakeSnapshot, SNAPSHOT_TIME);
    }

    pub fn end_seeding(&mut self, slot: usize) {
        if let Some(task) = self.slots[slot].seeding.take() {
            self.get_agent_mut(self.slots[slot].host).transfers.seeding_count -= 1;
            self.close_link(slot, task.id, task.target);
        }
    }

    pub fn end_staging(&mut self, slot: usize) {
        if let Some(task) = self.slots[slot].staging.take() {
            let host = self.slots[slot].host;
            let scheduler = &mut self.get_agent_mut(host).transfers;
            scheduler.running_stagings.retain(|id| *id != task.id);
            scheduler.waiting_stagings.retain(|(.., id), _| *id != task.id);
            self.close_link(slot, task.id, task.target);
            self.start_waiting_stagings(host);
        }
    }

    fn start_waiting_stagings(&mut self, host: usize) {
        while let scheduler = &mut self.get_agent_mut(host).transfers
            && scheduler.running_stagings.len() < STAGING_CONCURRENCY
            && let Some((_, transfer)) = scheduler.waiting_stagings.pop_first()
        {
            scheduler.running_stagings.push(transfer.id);
            self.send_phase(transfer, Phase::Open, 0);
        }
    }

    fn close_link(&mut self, slot: usize, transfer_id: u64, target: (usize, AgentId)) {
        let work = Work::CloseLink { match_index: self.slots[slot].match_index, transfer_id };
        self.send_work(self.slots[slot].host, target, work);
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
        self.send_phase(transfer, Phase::Report { is_successful: false }, delay);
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
        let [forward, backward] = [(ends[0], ends[1]), (ends[1], ends[0])]
            .map(|(from, to)| self.network.route_packet(self.now, from, to).next());
        let elapsed = self.now - transfer.phase_started_at;
        match (forward, backward, target_agent) {
            (Some(arrival), Some(_), Some(agent)) if agent == transfer.target.1 => {
                // Chunks follow each other within the window, so only their bandwidth counts.
                let phase = transfer.phase;
                let delay = if let Phase::LoadChunk(_) = phase { 0 } else { arrival - self.now };
                self.schedule_phase(transfer, phase, delay);
            }
            (Some(_), Some(arrival), Some(_)) => {
                self.schedule_phase(
                    transfer,
                    Phase::Report { is_successful: false },
                    arrival - self.now,
                );
            }
            _ if elapsed >= LINK_TIMEOUT => {
                self.schedule_phase(transfer, Phase::Report { is_successful: false }, 0)
            }
            _ => {
                let delay = (elapsed + MIN_RETRANSMISSION_TIMEOUT).min(MAX_RETRANSMISSION_TIMEOUT);
                self.queue.push_event(self.now + delay, Event::LinkAttempt(transfer));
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
        let slot = &self.slots[transfer.slot];
        let is_cancelled = match transfer.purpose {
            Purpose::Seeding { .. } => slot.seeding.as_ref().map(|task| task.id),
            Purpose::Staging { .. } => slot.staging.as_ref().map(|task| task.id),
            Purpose::Fetching(_) => Some(transfer.id),
        } != Some(transfer.id);
        if is_cancelled && transfer.is_at_source() {
            return self.close_link(transfer.slot, transfer.id, transfer.target);
        }
        match transfer.phase {
            Phase::Open => self.open_transfer(transfer),
            Phase::SendChunk => self.send_chunk(transfer),
            Phase::TakeSnapshot => self.take_snapshot(transfer),
            Phase::Report { is_successful } => self.report_transfer(&transfer, is_successful),
            Phase::BuildManifest | Phase::LoadChunk(_) | Phase::Finish => self.call_spare(transfer),
        }
    }

    fn open_transfer(&mut self, transfer: Box<Transfer>) {
        let (now, host) = (self.now, transfer.target.0);
        if let Purpose::Fetching(hash) = transfer.purpose {
            let is_successful = self.hosts[host].disk.contents.contains(&hash);
            let delay = self.random.u64(..20 * MILLISECOND);
            return self.send_phase(transfer, Phase::Report { is_successful }, delay);
        }
        let timeout = if transfer.is_seeding() {
            SEEDING_RETIREMENT_TIMEOUT
        } else {
            STAGING_RETIREMENT_TIMEOUT
        };
        let (elapsed, epoch) = (now - transfer.phase_started_at, transfer.epoch);
        if !self.get_agent(host).spares.has_spare(transfer.match_index) {
            if self.find_target_slot(&transfer, |it| it.get_epoch() > epoch).is_some() {
                return self.fail_transfer(transfer, 0);
            }
            let is_former_member =
                |it: &Replica| it.get_role() != Role::Candidate && it.get_epoch() < epoch;
            if elapsed < timeout
                && let Some(slot) = self.find_target_slot(&transfer, is_former_member)
            {
                self.schedule_event(now, slot, ReplicaEvent::VerifyRecord);
                return self.schedule_phase(transfer, Phase::Open, POLL_INTERVAL);
            }
            let host_time = self.get_agent(host).clock.get_host_time(now);
            if self
                .find_target_slot(&transfer, |it| it.is_awaiting_claim(host_time, epoch))
                .is_some()
            {
                return self.schedule_phase(transfer, Phase::Open, POLL_INTERVAL);
            }
        }
        let memory_bytes = self.matches[transfer.match_index].plan.memory_bytes;
        let agent = self.get_agent_mut(host);
        if now < agent.cordoned_until && !transfer.is_seeding() {
            return self.fail_transfer(transfer, 0);
        }
        let delay =
            if agent.spares.has_spare(transfer.match_index) { 0 } else { PROCESS_START_TIME };
        let spare =
            agent.spares.insert_spare(now, transfer.match_index, transfer.epoch, memory_bytes, 0);
        let may_displace = transfer.is_seeding()
            && (elapsed >= COMPETING_SEEDING_TIMEOUT.as_nanos() as Time
                || now - spare.advanced_at >= SEEDING_IDLE_TIMEOUT.as_nanos() as Time);
        let must_wait = epoch == spare.epoch && spare.is_seeded() && !may_displace;
        if epoch < spare.epoch || (must_wait && elapsed >= SPARE_WAIT_TIMEOUT) {
            return self.fail_transfer(transfer, 0);
        }
        if must_wait {
            return self.schedule_phase(transfer, Phase::Open, POLL_INTERVAL);
        }
        spare.advanced_at = now;
        let writer = Writer { transfer_id: transfer.id, is_seeding: transfer.is_seeding() };
        agent.spares.set_writer(transfer.match_index, transfer.epoch, writer);
        agent.is_load_stale = true;
        self.schedule_phase(transfer, Phase::BuildManifest, delay);
    }

    /// Returns the slot of a replica on the target of `transfer` that satisfies `predicate`.
    fn find_target_slot(
        &self,
        transfer: &Transfer,
        predicate: impl Fn(&Replica) -> bool,
    ) -> Option<usize> {
        self.matches[transfer.match_index].slots.iter().copied().find(|slot| {
            self.slots[*slot].host == transfer.target.0
                && predicate(self.slots[*slot].get_replica())
        })
    }

    /// Runs a phase that needs the process of the spare.
    fn call_spare(&mut self, mut transfer: Box<Transfer>) {
        let (now, match_index) = (self.now, transfer.match_index);
        let plan = self.matches[match_index].plan;
        let spares = &mut self.get_agent_mut(transfer.target.0).spares;
        let Some(spare) = spares.find_written_spare(now, match_index, transfer.id) else {
            return self.fail_transfer(transfer, 0);
        };
        let is_restoring = transfer.phase == Phase::Finish && transfer.is_seeding();
        let failure_delay = match spare.damage {
            Some(SpareDamage::Dead) => Some(0),
            Some(SpareDamage::Unloadable) if is_restoring => Some(0),
            Some(SpareDamage::Stopped) => Some(PROCESS_TIMEOUT),
            _ => None,
        };
        if let Some(delay) = failure_delay {
            spares.take_spare(match_index);
            return self.fail_transfer(transfer, delay);
        }
        match transfer.phase {
            Phase::LoadChunk(byte_count) => {
                spare.staged_bytes = plan.memory_bytes.min(spare.staged_bytes + byte_count);
                if transfer.is_seeding() {
                    let agent = self.get_agent_mut(transfer.target.0);
                    let host_time = agent.read_heartbeats(now);
                    agent.detector.handle_transfer_data(host_time, transfer.source.1);
                }
                self.schedule_phase(transfer, Phase::SendChunk, 0);
            }
            Phase::BuildManifest => {
                transfer.remaining_bytes = plan.memory_bytes - spare.staged_bytes
                    + spare.staged_bytes.min(plan.changing_bytes);
                self.copy_prerequisites(&transfer);
                self.send_phase(transfer, Phase::SendChunk, 0);
            }
            _ if is_restoring => {
                let is_corrupt = spare.damage == Some(SpareDamage::Corrupt);
                spares.take_spare(match_index);
                self.start_candidate(&mut transfer, is_corrupt);
                self.send_phase(transfer, Phase::Report { is_successful: true }, 0);
            }
            _ => {
                spares.release_writer(now, match_index, transfer.id);
                if !self.has_defect(Defect::StuckStaging) {
                    self.send_phase(transfer, Phase::Report { is_successful: true }, 0);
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

    fn start_candidate(&mut self, transfer: &mut Transfer, is_corrupt: bool) {
        self.copy_prerequisites(transfer);
        let Some(Snapshot { program: Some(mut program), state }) = transfer.snapshot.take() else {
            unreachable!("a seeding finishes only after its snapshot");
        };
        if is_corrupt {
            program.perturb_state(self.random.u64(..));
            self.note_disturbance(self.now);
        }
        let host = transfer.target.0;
        let now = self.get_agent(host).clock.get_host_time(self.now);
        let replica = Replica::from_seed(now, &self.create_context(host), &state)
            .expect("the core accepts its own seeds");
        if replica.get_executed_step() != program.step {
            let message = format!(
                "the snapshot is of step {}, and the seed of step {}",
                program.step,
                replica.get_executed_step()
            );
            return self.report_violation(Property::OrderedLog, message);
        }
        self.add_slot(host, replica, program);
        self.reach_stage(transfer.slot, Stage::CandidateCreated);
    }

    fn send_chunk(&mut self, mut transfer: Box<Transfer>) {
        let (now, slot) = (self.now, transfer.slot);
        if let Purpose::Seeding { candidate, should_precopy } = transfer.purpose
            && transfer.snapshot.is_none()
            && (!should_precopy || transfer.remaining_bytes == 0)
        {
            let changing_bytes = self.matches[transfer.match_index].plan.changing_bytes;
            transfer.remaining_bytes = transfer.remaining_bytes.max(changing_bytes);
            transfer.sent_bytes = 0;
            self.slots[slot].seeding.as_mut().expect("it is not cancelled").waiting =
                Some(transfer);
            return self.deliver_event(
                slot,
                ReplicaEvent::Seeding(candidate, SeedingProgress::TargetReady),
            );
        }
        if transfer.remaining_bytes == 0 {
            let delay = if transfer.is_seeding() { RESTORE_TIME } else { 0 };
            return self.send_phase(transfer, Phase::Finish, delay);
        }
        let (source, target) = (transfer.source.0, transfer.target.0);
        let mut is_seeding = |host: usize| {
            let agent = self.hosts[host].agent.as_mut();
            agent.is_some_and(|agent| agent.transfers.seeding_count > 0 || agent.spares.is_seeded())
        };
        if !transfer.is_seeding()
            && now - transfer.phase_started_at < MAX_YIELD_TIME
            && (is_seeding(source) || is_seeding(target))
        {
            return self.schedule_phase(transfer, Phase::SendChunk, POLL_INTERVAL);
        }

        // A chunk occupies the links of both hosts. Transfers take turns, which shares them equally.
        let rate = self.scenario.cluster.link_bytes_per_second;
        let byte_count = transfer.remaining_bytes.min(MEBIBYTE.max(rate / 1_000));
        let duration = (u128::from(byte_count) * u128::from(SECOND) / u128::from(rate)) as Time;
        transfer.remaining_bytes -= byte_count;
        transfer.sent_bytes += byte_count;
        self.transferred_bytes += byte_count;
        let sending_until = &mut self.get_agent_mut(source).transfers.sending_until;
        *sending_until = now.max(*sending_until) + duration;
        let mut arrival = *sending_until;
        if let Some(agent) = &mut self.hosts[target].agent {
            agent.transfers.receiving_until = now.max(agent.transfers.receiving_until) + duration;
            arrival = arrival.max(agent.transfers.receiving_until);
        }
        self.send_phase(transfer, Phase::LoadChunk(byte_count), arrival - now);
    }

    fn take_snapshot(&mut self, mut transfer: Box<Transfer>) {
        let (slot, Purpose::Seeding { candidate, .. }) = (transfer.slot, transfer.purpose) else {
            unreachable!("only a seeding takes a snapshot");
        };
        let process = &self.slots[slot].process;
        if process.is_dead {
            return self.report_transfer(&transfer, false);
        }
        if self.now < process.stopped_until {
            let delay = process.stopped_until - self.now;
            return self.schedule_phase(transfer, Phase::TakeSnapshot, delay);
        }
        transfer.snapshot.as_mut().expect("it has been ordered").program =
            Some(process.program.clone());
        self.schedule_phase(transfer, Phase::SendChunk, 0);
        self.deliver_event(slot, ReplicaEvent::Seeding(candidate, SeedingProgress::SnapshotTaken));
    }

    fn report_transfer(&mut self, transfer: &Transfer, is_successful: bool) {
        let (slot, byte_count) = (transfer.slot, transfer.sent_bytes);
        trace_event!(self, "slot {slot}: {:?} has succeeded: {is_successful}", transfer.purpose);
        let event = match transfer.purpose {
            Purpose::Seeding { candidate, .. } => {
                self.end_seeding(slot);
                let delivered = is_successful.then_some(SeedingProgress::Delivered { byte_count });
                ReplicaEvent::Seeding(candidate, delivered.unwrap_or(SeedingProgress::Failed))
            }
            Purpose::Staging { .. } => {
                self.end_staging(slot);
                let byte_count = is_successful.then_some(byte_count);
                ReplicaEvent::SpareStaged { agent: transfer.target.1, byte_count }
            }
            Purpose::Fetching(hash) => {
                if is_successful && !self.has_defect(Defect::MissingContent) {
                    self.hosts[transfer.source.0].disk.contents.insert(hash);
                }
                ReplicaEvent::ContentFetched { is_present: is_successful }
            }
        };
        self.deliver_event(slot, event);
    }
}
