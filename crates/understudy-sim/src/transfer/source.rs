//! The phases of a transfer on its source: takes the snapshot, and sends the chunks.

use understudy_core::replica::{
    ReplicaEvent, TRANSFER_PROGRESS_INTERVAL, TransferKind, TransferProgress,
};
use understudy_core::transfer::{IncomingTransfer, RepairChunk};

use super::{Phase, Transfer};
use crate::scenario::MEBIBYTE;
use crate::time::{MILLISECOND, SECOND, Time};
use crate::world::World;

const RESTORE_TIME: Time = MILLISECOND;

impl World {
    pub(super) fn send_chunk(&mut self, mut transfer: Box<Transfer>, request: IncomingTransfer) {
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
        let (id, is_incremental) = (task.request.id, task.request.is_incremental);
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

    pub(super) fn take_snapshot(&mut self, mut transfer: Box<Transfer>, request: IncomingTransfer) {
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
}
