//! The order of the transfers that no player waits for.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::time::HostTime;

use super::kind::TransferKind;
use super::{IncomingTransfer, TransferId};

/// The number of whole copies that a host sends at once, and also that of incremental ones, which thus
/// never wait for a whole copy. More would only share the same link, and delay the largest matches.
const MAX_RUNNING_COUNT: usize = 3;

/// A whole copy for a second spare starts only while fewer transfers than this run, and none waits.
const MAX_SECOND_SPARE_COUNT: usize = 2;

/// Twice as many may run while most whole copies take this long. Such copies also wait for cores and
/// round trips, and leave the link partly idle.
const SLOW_COPY_DURATION: Duration = Duration::from_secs(1);

/// The rank of a queued transfer. A larger one starts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferPriority(u32);

impl TransferPriority {
    const SECOND_SPARE: Self = Self(0);

    /// Returns the rank of `transfer`, for a match of `size_bytes`.
    pub fn from_transfer(transfer: &IncomingTransfer, size_bytes: u64) -> Self {
        match transfer.kind {
            TransferKind::SecondSpare if !transfer.is_incremental => Self::SECOND_SPARE,
            _ => Self::new(transfer.is_incremental, size_bytes),
        }
    }

    /// An incremental transfer is quick, so it comes first. Then the largest matches need a spare most,
    /// since a whole snapshot of them takes longest. Sizes are rounded, or a stream of starts would
    /// starve a match that is a few pages smaller than the rest.
    pub fn new(is_incremental: bool, size_bytes: u64) -> Self {
        Self(if is_incremental { u32::MAX } else { size_bytes.checked_ilog2().unwrap_or(0) + 1 })
    }

    fn is_incremental(self) -> bool {
        self.0 == u32::MAX
    }
}

/// The queued transfers of one host, each with a value `T` that its driver needs to start it. A replica
/// has one transfer at most, which bounds the queue.
#[derive(Debug)]
pub struct TransferQueue<T> {
    /// Each with the time of its start.
    running: Vec<(TransferId, TransferPriority, HostTime)>,
    /// The lead of slow whole copies over fast ones. It must exceed what a pause of each end can add.
    slow_copy_count: usize,
    waiting: BTreeMap<(TransferPriority, Reverse<u64>), (TransferId, T)>,
    arrival_count: u64,
}

impl<T> Default for TransferQueue<T> {
    fn default() -> Self {
        Self { running: Vec::new(), waiting: BTreeMap::new(), slow_copy_count: 0, arrival_count: 0 }
    }
}

impl<T> TransferQueue<T> {
    /// Adds a waiting transfer.
    pub fn push_transfer(&mut self, id: TransferId, priority: TransferPriority, value: T) {
        self.arrival_count += 1;
        self.waiting.insert((priority, Reverse(self.arrival_count)), (id, value));
    }

    /// Removes a transfer that waits or runs.
    pub fn remove_transfer(&mut self, now: HostTime, id: TransferId) {
        for (_, priority, started_at) in self.running.extract_if(.., |it| it.0 == id) {
            if now - started_at >= SLOW_COPY_DURATION {
                self.slow_copy_count = (self.slow_copy_count + 1).min(4 * MAX_RUNNING_COUNT);
            } else if !priority.is_incremental() {
                self.slow_copy_count = self.slow_copy_count.saturating_sub(1);
            }
        }
        self.waiting.retain(|_, (waiting_id, _)| *waiting_id != id);
    }

    /// Returns the share of the queued transfers that run, which is 1 if none waits.
    pub fn compute_running_share(&self) -> f64 {
        let running_count = self.running.len().max(1);
        running_count as f64 / (running_count + self.waiting.len()) as f64
    }

    /// Returns the value of a transfer that starts now. The driver calls it after each change.
    pub fn poll_start(&mut self, now: HostTime) -> Option<T> {
        let incremental_count = self.running.iter().filter(|it| it.1.is_incremental()).count();
        let are_copies_slow = self.slow_copy_count > 2 * MAX_RUNNING_COUNT;
        let max_count = if are_copies_slow { 2 * MAX_RUNNING_COUNT } else { MAX_RUNNING_COUNT };
        let other_count =
            self.running.iter().filter(|it| it.1 != TransferPriority::SECOND_SPARE).count();
        let can_start_whole_copy = |priority| match priority {
            TransferPriority::SECOND_SPARE => self.running.len() < MAX_SECOND_SPARE_COUNT,
            // One whole copy always runs, or a series of incremental ones would starve them all.
            _ => other_count < max_count || other_count == incremental_count,
        };
        let first_incremental_key = (TransferPriority::new(true, 0), Reverse(u64::MAX));
        let incremental = self.waiting.range(first_incremental_key..).next_back();
        let whole_copy = self.waiting.range(..first_incremental_key).next_back();
        let (&key, _) = (incremental.filter(|_| incremental_count < max_count))
            .or(whole_copy.filter(|(key, _)| can_start_whole_copy(key.0)))?;
        let (id, value) = self.waiting.remove(&key)?;
        self.running.push((id, key.0, now));
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_incremental_transfers_then_large_ones_then_early_ones() {
        let mut queue = TransferQueue::default();
        let transfers = [(false, 5), (false, 7), (false, 64), (true, 1), (false, 6)];
        for (index, (is_incremental, size_bytes)) in transfers.into_iter().enumerate() {
            let priority = TransferPriority::new(is_incremental, size_bytes);
            queue.push_transfer(TransferId(index as u64), priority, index);
        }
        assert_eq!(
            std::iter::from_fn(|| queue.poll_start(HostTime(0))).collect::<Vec<_>>(),
            [3, 2, 0]
        );
        queue.remove_transfer(HostTime(0), TransferId(1));
        assert_eq!(queue.poll_start(HostTime(0)), None);
        queue.remove_transfer(HostTime(0), TransferId(2));
        assert_eq!(queue.poll_start(HostTime(0)), Some(4));
        for index in 5..8 {
            queue.push_transfer(TransferId(index as u64), TransferPriority::new(true, 1), index);
        }
        assert_eq!(
            std::iter::from_fn(|| queue.poll_start(HostTime(0))).collect::<Vec<_>>(),
            [5, 6]
        );
    }

    #[test]
    fn starts_twice_as_many_transfers_while_copies_stay_slow() {
        let (mut queue, mut now) = (TransferQueue::default(), HostTime(0));
        for id in (0..50).map(TransferId) {
            queue.push_transfer(id, TransferPriority::new(false, 1), id);
        }
        let counts = [1_000, 1_000, 1_000, 1_000, 100, 100].map(|milliseconds| {
            let ids: Vec<_> = std::iter::from_fn(|| queue.poll_start(now)).collect();
            now = now + Duration::from_millis(milliseconds);
            ids.iter().for_each(|id| queue.remove_transfer(now, *id));
            ids.len()
        });
        assert_eq!(counts, [3, 3, 3, 6, 6, 3]);
    }

    #[test]
    fn copies_for_second_spares_keep_no_other_copy_waiting() {
        let mut queue = TransferQueue::default();
        let cases = [
            (TransferPriority::SECOND_SPARE, 0..4, 0..2),
            (TransferPriority::new(false, 0), 4..8, 4..7),
        ];
        for (priority, indexes, expected) in cases {
            indexes.for_each(|index| queue.push_transfer(TransferId(index), priority, index));
            assert!(std::iter::from_fn(|| queue.poll_start(HostTime(0))).eq(expected));
        }
    }

    #[test]
    fn running_share_falls_with_the_number_of_waiting_transfers() {
        let mut queue = TransferQueue::default();
        assert_eq!(queue.compute_running_share(), 1.0);
        let shares = [0, 1, 2, 3].map(|index| {
            queue.push_transfer(TransferId(index), TransferPriority::SECOND_SPARE, index);
            queue.poll_start(HostTime(0));
            queue.compute_running_share()
        });
        assert_eq!(shares, [1.0, 1.0, 2.0 / 3.0, 0.5]);
    }

    #[test]
    fn incremental_transfers_do_not_starve_a_whole_copy() {
        let mut queue = TransferQueue::default();
        for index in 0..6 {
            queue.push_transfer(TransferId(index), TransferPriority::new(index < 4, 1), index);
        }
        let indexes: Vec<_> = std::iter::from_fn(|| queue.poll_start(HostTime(0))).collect();
        assert_eq!(indexes, [0, 1, 2, 4]);
    }
}
