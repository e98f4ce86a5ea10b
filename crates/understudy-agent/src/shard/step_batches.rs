//! Replicas whose steps started together advance together once all have run them, so one wake-up of the
//! shard and one datagram serve all. Those are the light primaries of a tick, and the followers that one
//! datagram has asked for results.

use std::time::Duration;

use smallvec::SmallVec;
use understudy_protocol::time::HostTime;

use super::slot::BatchRole;
use super::table::ReplicaTable;

/// A batch waits this long for each member, and for the queueing delay. The slower ones then advance separately.
const WAIT_PER_MEMBER: Duration = Duration::from_micros(125);

/// The first estimate of the queueing delay, and its bound.
const INITIAL_QUEUEING_DELAY: Duration = Duration::from_micros(500);
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(8);

/// Each complete batch shortens that estimate by one part in this many.
const DECAY_DIVISOR: u32 = 64;

/// The time that woken processes wait for a core. Without it, batches would end early exactly when the host is busy,
/// and each member would then take its own wake-ups and datagrams.
#[derive(Debug, Default)]
struct QueueingDelay(Duration);

impl QueueingDelay {
    fn get_timeout(&self, member_count: usize) -> Duration {
        self.0 + WAIT_PER_MEMBER * member_count as u32
    }

    /// Records that `running_count` of `member_count` members have not finished when their batch is complete or
    /// overdue. A slow minority does not show that cores are busy.
    fn record_batch(&mut self, running_count: usize, member_count: usize) {
        if running_count == 0 {
            self.0 -= self.0 / DECAY_DIVISOR;
        } else if 2 * running_count > member_count {
            self.0 = (2 * self.0).clamp(INITIAL_QUEUEING_DELAY, MAX_QUEUEING_DELAY);
        }
    }
}

struct StepBatch {
    indexes: SmallVec<[usize; 16]>,
    /// The members that had a step at the latest check.
    running_indexes: SmallVec<[usize; 16]>,
    started_at: HostTime,
    has_notification: bool,
}

impl StepBatch {
    fn get_deadline(&self, delay: &QueueingDelay) -> HostTime {
        self.started_at + delay.get_timeout(self.indexes.len())
    }
}

/// Each batch lasts a few milliseconds and a slot is in at most one, which bounds the list.
#[derive(Default)]
pub(super) struct StepBatches {
    batches: Vec<StepBatch>,
    queueing_delay: QueueingDelay,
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
        self.batches.push(StepBatch {
            indexes: indexes.into(),
            running_indexes: indexes.into(),
            started_at: now,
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
        let delay = &mut self.queueing_delay;
        self.batches.retain_mut(|batch| {
            let is_overdue = now >= batch.get_deadline(delay);
            if !std::mem::take(&mut batch.has_notification) && !is_overdue {
                return true;
            }
            batch.running_indexes.iter().for_each(|&index| table.prefetch_slot(index));
            batch.running_indexes.retain(|index| {
                table.get_slot(*index).is_some_and(|slot| {
                    slot.take_deferred_outputs(buffer);
                    slot.has_step()
                })
            });
            let running_count = batch.running_indexes.len();
            if running_count == 0 || is_overdue {
                delay.record_batch(running_count, batch.indexes.len());
            }
            if running_count > 0 && now < batch.get_deadline(delay) {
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
        self.batches.iter().map(|batch| batch.get_deadline(&self.queueing_delay)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_late_majorities_extend_the_timeout_and_complete_batches_restore_it() {
        let mut delay = QueueingDelay::default();
        // The running members of 8, the number of such batches, and the resulting timeout.
        for case @ (running_count, batch_count, expected_microseconds) in [
            (4, 100, 1_000),
            (5, 1, 1_500),
            (8, 1, 2_000),
            (1, 100, 2_000),
            (8, 100, 9_000),
            (0, 1_000, 1_000),
        ] {
            (0..batch_count).for_each(|_| delay.record_batch(running_count, 8));
            assert_eq!(delay.get_timeout(8).as_micros(), expected_microseconds, "{case:?}");
        }
    }
}
