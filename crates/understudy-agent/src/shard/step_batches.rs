//! Replicas whose steps started together advance together once all have run them, so one wake-up of the
//! shard and one datagram serve all. Those are the light primaries of a tick, and the followers that one
//! datagram has asked for results.

use std::time::Duration;

use smallvec::SmallVec;
use understudy_protocol::time::HostTime;

use super::slot::BatchRole;
use super::table::ReplicaTable;

/// A batch waits at most this long for each member. The slower ones then advance separately.
const WAIT_PER_MEMBER: Duration = Duration::from_micros(125);

struct StepBatch {
    indexes: SmallVec<[usize; 16]>,
    deadline: HostTime,
    has_notification: bool,
}

/// Each batch lasts a few milliseconds and a slot is in at most one, which bounds the list.
#[derive(Default)]
pub(super) struct StepBatches {
    batches: Vec<StepBatch>,
}

impl StepBatches {
    /// Starts a batch of the slots at `indexes`, if there are several and one has a step to finish. Their
    /// processes are woken in this order.
    pub fn start_batch(&mut self, now: HostTime, indexes: &[usize], table: &mut ReplicaTable) {
        if indexes.len() < 2 {
            return;
        }
        // The process that is woken last usually finishes last.
        let Some(&last_index) =
            indexes.iter().rfind(|&&index| table.get_slot(index).is_some_and(|it| it.has_step()))
        else {
            return;
        };
        for &index in indexes {
            if let Some(slot) = table.get_slot(index) {
                slot.batch_role =
                    if index == last_index { BatchRole::Waiting } else { BatchRole::Silent };
            }
        }
        let deadline = now + WAIT_PER_MEMBER * indexes.len() as u32;
        self.batches.push(StepBatch { indexes: indexes.into(), deadline, has_notification: false });
    }

    /// Records that the process at `index` has output. Returns whether its slot is in a batch.
    pub fn record_notification(&mut self, index: usize) -> bool {
        let batch = self.batches.iter_mut().find(|batch| batch.indexes.contains(&index));
        batch.map(|batch| batch.has_notification = true).is_some()
    }

    /// Schedules the members of the batches that are complete or overdue.
    pub fn finish_batches(
        &mut self,
        now: HostTime,
        table: &mut ReplicaTable,
        buffer: &mut Vec<u8>,
    ) {
        self.batches.retain_mut(|batch| {
            let mut is_complete = std::mem::take(&mut batch.has_notification);
            if is_complete {
                batch.indexes.iter().for_each(|&index| table.prefetch_slot(index));
                for &index in &batch.indexes {
                    let Some(slot) = table.get_slot(index) else { continue };
                    slot.take_deferred_outputs(buffer);
                    is_complete &= !slot.has_step();
                }
            }
            if !is_complete && now < batch.deadline {
                return true;
            }
            for &index in &batch.indexes {
                if let Some(slot) = table.schedule_index(index) {
                    slot.batch_role = BatchRole::None;
                }
            }
            false
        });
    }

    pub fn get_deadline(&self) -> Option<HostTime> {
        self.batches.iter().map(|batch| batch.deadline).min()
    }
}
