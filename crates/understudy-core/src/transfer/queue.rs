//! The order of the transfers that no player waits for, and how they yield to those that players do.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::time::HostTime;

/// The number of whole copies that a host sends at once, and also that of incremental ones, which thus
/// never wait for a whole copy. A copy also waits for cores and round trips, so fewer leave the link idle.
/// More would only share it, and delay the largest matches.
const MAX_RUNNING_COUNT: usize = 6;

/// Queued transfers pause for this long after each chunk of a repair.
const YIELD_TIME: Duration = Duration::from_millis(20);

/// The longest pause of one chunk, so that a series of repairs cannot starve it.
const MAX_YIELD_TIME: Duration = Duration::from_millis(300);

/// The rank of a queued transfer. A larger one starts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferPriority(u32);

impl TransferPriority {
    /// An incremental transfer is quick, so it comes first. Then the largest matches need a spare most,
    /// since a whole snapshot of them takes longest. Sizes are rounded, or a stream of starts would
    /// starve a match that is a few pages smaller than the rest.
    pub fn new(is_incremental: bool, size_bytes: u64) -> Self {
        Self(if is_incremental { u32::MAX } else { size_bytes.checked_ilog2().unwrap_or(0) })
    }

    fn is_incremental(self) -> bool {
        self.0 == u32::MAX
    }
}

/// The queued transfers of one host, each with a value `T` that its driver needs to start it. A replica
/// has one transfer at most, which bounds the queue.
#[derive(Debug)]
pub struct TransferQueue<T> {
    running: Vec<(ReplicaId, TransferPriority)>,
    waiting: BTreeMap<(TransferPriority, Reverse<u64>), (ReplicaId, T)>,
    arrival_count: u64,
    /// When a repair last sent or received a chunk.
    repair_advanced_at: Option<HostTime>,
}

impl<T> Default for TransferQueue<T> {
    fn default() -> Self {
        Self {
            running: Vec::new(),
            waiting: BTreeMap::new(),
            arrival_count: 0,
            repair_advanced_at: None,
        }
    }
}

impl<T> TransferQueue<T> {
    /// Adds a waiting transfer.
    pub fn push_transfer(&mut self, id: ReplicaId, priority: TransferPriority, value: T) {
        self.arrival_count += 1;
        self.waiting.insert((priority, Reverse(self.arrival_count)), (id, value));
    }

    /// Removes a transfer that waits or runs.
    pub fn remove_transfer(&mut self, id: ReplicaId) {
        self.running.retain(|(running_id, _)| *running_id != id);
        self.waiting.retain(|_, (waiting_id, _)| *waiting_id != id);
    }

    /// Returns the value of a transfer that starts now. The driver calls it after each change.
    pub fn poll_start(&mut self) -> Option<T> {
        let incremental_count = self.running.iter().filter(|it| it.1.is_incremental()).count();
        let entry = self.waiting.last_entry()?;
        let priority = entry.key().0;
        let competing_count =
            if priority.is_incremental() { incremental_count } else { self.running.len() };
        let (id, value) = (competing_count < MAX_RUNNING_COUNT).then(|| entry.remove())?;
        self.running.push((id, priority));
        Some(value)
    }

    /// Records that a repair has sent or received a chunk.
    pub fn record_repair_progress(&mut self, now: HostTime) {
        self.repair_advanced_at = Some(now);
    }

    /// Returns the time for which a chunk that has been ready since `ready_at` waits before it asks again.
    pub fn get_yield_time(&self, now: HostTime, ready_at: HostTime) -> Option<Duration> {
        let resume_at = (self.repair_advanced_at? + YIELD_TIME).min(ready_at + MAX_YIELD_TIME);
        (now < resume_at).then(|| resume_at - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_incremental_transfers_then_large_ones_then_early_ones() {
        let mut queue = TransferQueue::default();
        for index in 3..MAX_RUNNING_COUNT {
            queue.push_transfer(
                ReplicaId(100 + index as u64),
                TransferPriority::new(false, 1),
                index,
            );
            assert_eq!(queue.poll_start(), Some(index));
        }
        let transfers = [(false, 5), (false, 7), (false, 64), (true, 1), (false, 6)];
        for (index, (is_incremental, size_bytes)) in transfers.into_iter().enumerate() {
            let priority = TransferPriority::new(is_incremental, size_bytes);
            queue.push_transfer(ReplicaId(index as u64), priority, index);
        }
        assert_eq!(std::iter::from_fn(|| queue.poll_start()).collect::<Vec<_>>(), [3, 2, 0]);
        queue.remove_transfer(ReplicaId(1));
        assert_eq!(queue.poll_start(), None);
        queue.remove_transfer(ReplicaId(2));
        assert_eq!(queue.poll_start(), Some(4));
        for index in 5..11 {
            queue.push_transfer(ReplicaId(index as u64), TransferPriority::new(true, 1), index);
        }
        assert_eq!(std::iter::from_fn(|| queue.poll_start()).collect::<Vec<_>>(), [5, 6, 7, 8, 9]);
    }

    #[test]
    fn yields_only_to_a_repair_that_advances_and_only_for_a_bounded_time() {
        let (mut queue, start) = (TransferQueue::<()>::default(), HostTime(0));
        assert_eq!(queue.get_yield_time(start, start), None);
        queue.record_repair_progress(start);
        assert_eq!(queue.get_yield_time(start, start), Some(YIELD_TIME));
        assert_eq!(queue.get_yield_time(start + YIELD_TIME, start), None);
        queue.record_repair_progress(start + MAX_YIELD_TIME);
        assert_eq!(queue.get_yield_time(start + MAX_YIELD_TIME, start), None);
    }
}
