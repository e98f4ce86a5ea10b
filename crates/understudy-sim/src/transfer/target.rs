//! The phases of a transfer on its target: gets a process, loads the pages, and creates the replica.

use understudy_core::replica::{
    Replica, ReplicaEvent, SnapshotState, TRANSFER_PROGRESS_INTERVAL, TransferKind,
    TransferProgress, check_replicas,
};
use understudy_core::transfer::{IncomingTransfer, Refusal};

use super::{Phase, PooledProcess, Snapshot, Transfer};
use crate::checker::Property;
use crate::scenario::{Defect, SpareDamage, Stage};
use crate::time::{MILLISECOND, SECOND, Time};
use crate::world::World;

/// The time for which a transfer waits until an earlier replica has left its target.
const RETIREMENT_TIMEOUT: Time = 400 * MILLISECOND;
const RETIREMENT_POLL_INTERVAL: Time = 20 * MILLISECOND;

const PROCESS_START_TIME: Time = 5 * MILLISECOND;
const LOCAL_BYTES_PER_SECOND: u64 = 1 << 30;
const STOPPED_PROCESS_DETECTION_TIME: Time = 80 * MILLISECOND;

impl World {
    pub(super) fn open_transfer(&mut self, transfer: Box<Transfer>, request: IncomingTransfer) {
        let (now, host) = (self.now, transfer.target.0);
        let mut slots = self.matches[transfer.match_index].slots.clone();
        slots.retain(|slot| self.slots[*slot].host == host);
        let mut replicas: Vec<_> =
            slots.iter().map(|slot| self.slots[*slot].replica.take()).collect();
        let is_draining = now < self.get_agent(host).cordoned_until;
        let should_discard = replicas.iter().flatten().any(|it| request.should_discard_process(it));
        let result = check_replicas(
            self.get_agent(host).clock.get_host_time(now),
            &request,
            is_draining,
            replicas.iter_mut().flatten().map(Box::as_mut),
        );
        for (slot, replica) in slots.into_iter().zip(replicas) {
            self.slots[slot].replica = replica;
            self.advance_replica(slot);
        }
        if result == Err(Refusal::Retiring) && now - transfer.phase_started_at < RETIREMENT_TIMEOUT
        {
            self.report_path_progress(transfer.source.0, transfer.target);
            return self.schedule_phase(transfer, Phase::Open, RETIREMENT_POLL_INTERVAL);
        }
        if should_discard && result.is_ok() {
            self.get_agent_mut(host).pool.evict_process(request.match_id, |_| true);
        }
        let memory_bytes = self.matches[transfer.match_index].plan.memory_bytes;
        let lacks_capacity = (self.hosts[host].refuses_second_spares
            && request.kind == TransferKind::SecondSpare)
            || (self.hosts[host].refuses_second_processes && request.keeps_process);
        let result = if lacks_capacity { Err(Refusal::NoCapacity) } else { result };
        // The second process of a replica gets the pages of the first, unless that hangs.
        let kept_slot = request.replaced.filter(|_| request.keeps_process && result.is_ok());
        let kept_slot = kept_slot.map(|id| &self.slots[self.slots_by_replica[&id]]);
        let has_local_pages = kept_slot.is_some_and(|it| it.has_process() && !it.is_stopped(now));
        let copied_bytes = if has_local_pages { memory_bytes } else { 0 };
        let agent = self.get_agent_mut(host);
        let (host_time, is_new) =
            (agent.clock.get_host_time(now), !agent.pool.has_process(request.match_id));
        if result.is_ok() && is_new {
            let process = PooledProcess { memory_bytes, copied_bytes, damage: None };
            agent.pool.insert_process(host_time, request.match_id, request.epoch, process);
        }
        agent.is_load_stale = true;
        match result.and_then(|()| agent.pool.acquire_process(host_time, &request).map(drop)) {
            Ok(()) => {
                let fill_time = copied_bytes * SECOND / LOCAL_BYTES_PER_SECOND;
                let delay = if is_new { PROCESS_START_TIME + fill_time } else { 0 };
                // The keepalives of the target show progress meanwhile.
                let interval = TRANSFER_PROGRESS_INTERVAL.as_nanos() as Time;
                for time in (now + interval..now + delay).step_by(interval as usize) {
                    let event = ReplicaEvent::Transfer(request.id, TransferProgress::Advanced);
                    self.schedule_event(time, transfer.slot, event);
                }
                self.schedule_phase(transfer, Phase::BuildManifest, delay);
            }
            Err(refusal) => {
                self.send_phase(transfer, Phase::Report(TransferProgress::Refused(refusal)), 0)
            }
        }
    }

    /// Runs a phase that needs the process on the target.
    pub(super) fn call_process(&mut self, mut transfer: Box<Transfer>, request: IncomingTransfer) {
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
                match self.load_snapshot(&mut transfer, &request, is_corrupt) {
                    true => self.send_phase(transfer, delivery, 0),
                    false => self.fail_transfer(transfer, 0),
                }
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

    /// Creates or repairs the target of `transfer`, and returns whether it has accepted the snapshot.
    fn load_snapshot(
        &mut self,
        transfer: &mut Transfer,
        request: &IncomingTransfer,
        is_corrupt: bool,
    ) -> bool {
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
        let page_step = program.step;
        let state_step = if let Some(id) = request.replaced {
            let slot = self.slots_by_replica[&id];
            let Some(replica) = &mut self.slots[slot].replica else { return false };
            let is_reusable = replica.has_process() && !replica.is_running_step();
            let decoded = SnapshotState::decode_bytes(&state);
            if decoded.and_then(|state| replica.load_snapshot(now, state)).is_err() {
                return false;
            }
            let step = replica.get_executed_step();
            if is_reusable {
                self.discard_process(slot);
            }
            self.replace_process(slot, program);
            step
        } else {
            let mut replica = Replica::from_snapshot(now, &self.create_context(host), &state)
                .expect("the core accepts its own snapshots");
            replica.record_incoming_transfer(now, request);
            let step = replica.get_executed_step();
            self.add_slot(host, replica, program);
            step
        };
        if state_step != page_step {
            let message =
                format!("the pages are of step {page_step}, and the state of step {state_step}");
            self.report_violation(Property::OrderedLog, message);
        }
        self.reach_stage(transfer.slot, Stage::CandidateCreated);
        true
    }
}
