//! Followers whose records arrived in one datagram advance together once all have run them, so one
//! wake-up of the shard and one datagram serve all their acknowledgements.

use std::time::Duration;

use understudy_protocol::time::HostTime;

use super::slot::BatchRole;
use super::table::ReplicaTable;

/// A batch waits at most this long for each member. The slower ones then acknowledge separately.
const WAIT_PER_MEMBER: Duration = Duration::from_micros(250);

struct StepBatch {
    indexes: Vec<usize>,
    deadline: HostTime,
    has_notification: bool,
}

/// Each batch lasts a few milliseconds and a slot is in at most one, which bounds the list.
#[derive(Default)]
pub(super) struct StepBatches {
    batches: Vec<StepBatch>,
}

impl StepBatches {
    /// Starts a batch of the slots at `indexes`, if there are several. They are scheduled in this order.
    pub fn start_batch(&mut self, now: HostTime, indexes: &[usize], table: &mut ReplicaTable) {
        let [_, .., last_index] = *indexes else { return };
        for &index in indexes {
            if let Some(slot) = table.get_slot(index) {
                // The process that is woken last usually finishes last.
                slot.batch_role =
                    if index == last_index { BatchRole::Waiting } else { BatchRole::Silent };
            }
        }
        let deadline = now + WAIT_PER_MEMBER * indexes.len() as u32;
        self.batches.push(StepBatch {
            indexes: indexes.to_vec(),
            deadline,
            has_notification: false,
        });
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
                for &index in &batch.indexes {
                    let Some(slot) = table.get_slot(index) else { continue };
                    slot.take_deferred_outputs(buffer);
                    is_complete &=
                        slot.replica.get_executed_step() == slot.replica.get_submitted_step();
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
