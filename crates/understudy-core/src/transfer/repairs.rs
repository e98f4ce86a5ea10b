//! The order of the transfers that players wait for, and how all other transfers yield to them.
//!
//! Copies that share a link equally all end as late as the last, and a pause ends before any of them. So
//! each prepares its target at once, but they send their pages one after another.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::time::HostTime;

use super::TransferId;

/// A repair that has not asked to send for this long delays no later one. Its target or process is slow.
const IDLE_TIMEOUT: Duration = Duration::from_millis(50);

/// Nor does one that has sent for this long, since a match process can prolong a copy without bound.
const MAX_SENDING_TIME: Duration = Duration::from_secs(3);

/// A waiting repair sends one chunk in this interval, so that its link does not time out.
const MAX_WAIT_TIME: Duration = Duration::from_secs(5);

/// An incremental repair sends this much without a wait. Its time is mostly round trips.
const MAX_UNORDERED_BYTES: u64 = 4 << 20;

/// One more repair may send for each `BYTES_PER_SENDER` that the host has sent in `RATE_INTERVAL`. That is
/// 50 MiB/s, and a single connection reaches more but does not fill a fast link.
const BYTES_PER_SENDER: u64 = 1 << 20;
const RATE_INTERVAL: Duration = Duration::from_millis(20);

/// The interval at which a transfer that waits asks again.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Queued transfers no longer yield to a repair that has not advanced for this long. It exceeds two
/// retransmission timeouts of TCP, which those transfers may have caused.
const YIELD_TIME: Duration = Duration::from_millis(700);

/// The longest pause of one chunk of a queued transfer, so that a series of repairs cannot starve it.
const MAX_YIELD_TIME: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct OutgoingRepair {
    id: TransferId,
    /// The binary logarithm of the size of the match, or 0 if the target has most pages.
    size_class: u32,
    sent_bytes: u64,
    sending_time: Duration,
    requested_at: HostTime,
    waiting_since: Option<HostTime>,
}

/// The foreground transfers of one host that have begun to move pages. Its open links bound them.
#[derive(Debug, Default)]
pub struct RepairSchedule {
    /// Ordered by `size_class`, and then by age.
    outgoing: Vec<OutgoingRepair>,
    /// Each with the arrival of its latest chunk.
    incoming: BTreeMap<TransferId, HostTime>,
    interval_started_at: HostTime,
    interval_bytes: u64,
    /// The number of repairs that may send beside the first.
    extra_sender_count: usize,
}

/// A chunk that a foreground transfer is about to send.
#[derive(Debug, Clone, Copy)]
pub struct RepairChunk {
    /// The `id` of the transfer.
    pub id: TransferId,
    /// The `is_incremental` of the transfer.
    pub is_incremental: bool,
    /// The memory of the match.
    pub match_bytes: u64,
    /// The memory in the chunk, before compression.
    pub chunk_bytes: u64,
}

impl RepairSchedule {
    /// Returns the time after which the sender of `chunk` asks again, or `None` if it sends now.
    pub fn request_send(&mut self, now: HostTime, chunk: RepairChunk) -> Option<Duration> {
        self.update_rate(now);
        let index = self.find_or_insert_repair(now, chunk);
        let mut senders = self.outgoing[..index].iter().filter(|repair| {
            now - repair.requested_at < IDLE_TIMEOUT && repair.sending_time < MAX_SENDING_TIME
        });
        let is_link_busy = senders.nth(self.extra_sender_count).is_some();
        let repair = &mut self.outgoing[index];
        if repair.waiting_since.is_none() {
            repair.sending_time += (now - repair.requested_at).min(IDLE_TIMEOUT);
        }
        repair.requested_at = now;
        let is_ordered = !chunk.is_incremental || repair.sent_bytes >= MAX_UNORDERED_BYTES;
        if is_link_busy
            && is_ordered
            && now - *repair.waiting_since.get_or_insert(now) < MAX_WAIT_TIME
        {
            return Some(POLL_INTERVAL);
        }
        repair.waiting_since = None;
        repair.sent_bytes += chunk.chunk_bytes;
        self.interval_bytes += chunk.chunk_bytes;
        None
    }

    fn find_or_insert_repair(&mut self, now: HostTime, chunk: RepairChunk) -> usize {
        if let Some(index) = self.outgoing.iter().position(|repair| repair.id == chunk.id) {
            return index;
        }
        let size_class = if chunk.is_incremental { 0 } else { chunk.match_bytes.max(2).ilog2() };
        let index = self.outgoing.partition_point(|repair| repair.size_class <= size_class);
        let repair = OutgoingRepair {
            id: chunk.id,
            size_class,
            sent_bytes: 0,
            sending_time: Duration::ZERO,
            requested_at: now,
            waiting_since: None,
        };
        self.outgoing.insert(index, repair);
        index
    }

    fn update_rate(&mut self, now: HostTime) {
        let interval_count = (now - self.interval_started_at).div_duration_f64(RATE_INTERVAL);
        if interval_count >= 1.0 {
            let byte_count = std::mem::take(&mut self.interval_bytes) as f64 / interval_count;
            self.extra_sender_count = (byte_count as u64 / BYTES_PER_SENDER) as usize;
            self.interval_started_at = now;
        }
    }

    /// Records that a chunk of the foreground transfer `id` has arrived.
    pub fn record_received_chunk(&mut self, now: HostTime, id: TransferId) {
        self.incoming.retain(|_, received_at| now - *received_at < YIELD_TIME);
        self.incoming.insert(id, now);
    }

    /// Removes a transfer that moves no further pages, in either direction.
    pub fn remove_repair(&mut self, id: TransferId) {
        self.outgoing.retain(|repair| repair.id != id);
        self.incoming.remove(&id);
    }

    /// Returns the time after which a queued transfer, whose chunk has been ready since `ready_at`,
    /// asks again, or `None` if it continues now.
    pub fn get_yield_time(&self, now: HostTime, ready_at: HostTime) -> Option<Duration> {
        let times = self.outgoing.iter().map(|it| &it.requested_at).chain(self.incoming.values());
        let resume_at = (*times.max()? + YIELD_TIME).min(ready_at + MAX_YIELD_TIME);
        (now < resume_at).then(|| (resume_at - now).min(POLL_INTERVAL))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_chunk(id: u64, match_mebibytes: u64) -> RepairChunk {
        let match_bytes = match_mebibytes << 20;
        RepairChunk {
            id: TransferId(id),
            is_incremental: false,
            match_bytes,
            chunk_bytes: 128 << 10,
        }
    }

    fn can_send(schedule: &mut RepairSchedule, elapsed: Duration, chunk: RepairChunk) -> bool {
        schedule.request_send(HostTime(0) + elapsed, chunk).is_none()
    }

    #[test]
    fn sends_incremental_repairs_then_small_ones_then_early_ones() {
        let schedule = &mut RepairSchedule::default();
        let chunks = [create_chunk(0, 512), create_chunk(1, 33), create_chunk(2, 32)];
        assert_eq!(chunks.map(|it| can_send(schedule, Duration::ZERO, it)), [true, true, false]);
        assert_eq!(chunks.map(|it| can_send(schedule, Duration::ZERO, it)), [false, true, false]);
        schedule.remove_repair(TransferId(1));
        assert!(can_send(schedule, Duration::ZERO, chunks[2]));
        for id in [3, 4] {
            let chunk = RepairChunk { is_incremental: true, ..create_chunk(id, 512) };
            assert!(can_send(schedule, Duration::ZERO, chunk));
        }
        assert!(!can_send(schedule, Duration::ZERO, chunks[2]));
        assert!(can_send(schedule, IDLE_TIMEOUT, chunks[2]));
    }

    #[test]
    fn an_endless_repair_delays_the_next_only_for_the_maximum_sending_time() {
        let schedule = &mut RepairSchedule::default();
        let wait_time = (0..).map(|index| index * POLL_INTERVAL).find(|elapsed| {
            assert!(can_send(schedule, *elapsed, create_chunk(0, 32)));
            can_send(schedule, *elapsed, create_chunk(1, 32))
        });
        assert_eq!(wait_time, Some(MAX_SENDING_TIME));
    }

    #[test]
    fn a_fast_link_gets_several_senders() {
        let schedule = &mut RepairSchedule::default();
        let chunk = RepairChunk { chunk_bytes: 2 * BYTES_PER_SENDER, ..create_chunk(0, 32) };
        assert!(can_send(schedule, Duration::ZERO, chunk));
        let results =
            [0, 1, 2, 3].map(|id| can_send(schedule, RATE_INTERVAL, create_chunk(id, 32)));
        assert_eq!(results, [true, true, true, false]);
    }

    #[test]
    fn yields_only_to_a_repair_that_advances_and_only_for_a_bounded_time() {
        let record_functions: [fn(&mut RepairSchedule, HostTime); 2] = [
            |schedule, now| schedule.record_received_chunk(now, TransferId(1)),
            |schedule, now| assert_eq!(schedule.request_send(now, create_chunk(1, 32)), None),
        ];
        let nanosecond = Duration::from_nanos(1);
        for record_progress in record_functions {
            let (mut schedule, start) = (RepairSchedule::default(), HostTime(0));
            let get_yield_time = |schedule: &RepairSchedule, elapsed| {
                schedule.get_yield_time(start + elapsed, start)
            };
            assert_eq!(get_yield_time(&schedule, Duration::ZERO), None);
            record_progress(&mut schedule, start);
            assert_eq!(get_yield_time(&schedule, Duration::ZERO), Some(POLL_INTERVAL));
            assert_eq!(get_yield_time(&schedule, YIELD_TIME - nanosecond), Some(nanosecond));
            assert_eq!(get_yield_time(&schedule, YIELD_TIME), None);
            record_progress(&mut schedule, start + YIELD_TIME);
            assert_eq!(get_yield_time(&schedule, MAX_YIELD_TIME - nanosecond), Some(nanosecond));
            record_progress(&mut schedule, start + MAX_YIELD_TIME);
            assert_eq!(get_yield_time(&schedule, MAX_YIELD_TIME), None);
            schedule.remove_repair(TransferId(1));
            let now = start + MAX_YIELD_TIME;
            assert_eq!(schedule.get_yield_time(now, now), None);
        }
    }
}
