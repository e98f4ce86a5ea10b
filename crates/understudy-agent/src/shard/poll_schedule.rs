//! Decides when a shard reads its player socket. A wake-up costs as much as tens of packets, so a
//! busy socket is polled as seldom as its matches allow, and only a quiet one wakes the shard.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use understudy_core::replica::MAX_INPUT_POLL_INTERVAL;
use understudy_protocol::time::HostTime;

/// One read may always take this many packets. Beyond that it may last as long as the replicas have
/// advanced since the previous read, up to `MAX_READ_DURATION`. The rest stays in the socket buffer, which drops on overflow.
///
/// A flood thus takes little time from ticks. A fixed count would starve the reads of a busy shard, whose
/// advances are long. Its players would answer the drops with retransmissions, which outlast a burst.
const MIN_READ_PACKET_COUNT: usize = 1_024;
const MAX_READ_DURATION: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy, Default)]
enum SocketState {
    /// The socket wakes the shard.
    #[default]
    Quiet,
    Busy,
    /// The latest read has left packets in the socket.
    Backlogged,
}

#[derive(Default)]
pub(super) struct PollSchedule {
    /// The number of replicas that need each interval below `MAX_INPUT_POLL_INTERVAL`; never zero.
    replica_counts: BTreeMap<Duration, usize>,
    state: SocketState,
    read_at: HostTime,
    received_at: HostTime,
    /// The time that the replicas have taken since the latest read.
    advance_duration: Duration,
    /// The end of the time without reads that follows a long one. A commit takes several advances, and
    /// would otherwise wait for a long read before each.
    resume_at: HostTime,
}

impl PollSchedule {
    /// Returns the time of the next read, or `None` if the socket must wake the shard.
    pub fn get_deadline(&self) -> Option<HostTime> {
        let deadline = match (self.state, self.get_interval()) {
            (SocketState::Quiet, _) => None,
            (SocketState::Backlogged, _) => Some(self.read_at),
            // No step waits for this read, so the reads before ticks can postpone it for ever.
            (SocketState::Busy, MAX_INPUT_POLL_INTERVAL) => {
                Some(self.read_at + MAX_INPUT_POLL_INTERVAL)
            }
            (SocketState::Busy, interval) => Some(self.read_at.get_next_multiple(interval)),
        };
        deadline.map(|deadline| deadline.max(self.resume_at))
    }

    /// Returns whether a polled socket must be read now. A timer of a replica brings the read forward.
    pub fn is_read_due(&self, now: HostTime, has_due_replica: bool) -> bool {
        let deadline = self.get_deadline();
        deadline
            .is_some_and(|deadline| now >= if has_due_replica { self.resume_at } else { deadline })
    }

    fn get_interval(&self) -> Duration {
        self.replica_counts.keys().next().copied().unwrap_or(MAX_INPUT_POLL_INTERVAL)
    }

    /// Changes the interval of one replica from `current`, which starts and ends as
    /// `MAX_INPUT_POLL_INTERVAL`, to `interval`.
    pub fn change_interval(&mut self, current: &mut Duration, interval: Duration) {
        let previous = std::mem::replace(current, interval);
        if previous == interval {
            return;
        }
        if interval < MAX_INPUT_POLL_INTERVAL {
            *self.replica_counts.entry(interval).or_default() += 1;
        }
        if let Some(count) = self.replica_counts.get_mut(&previous) {
            *count -= 1;
            self.replica_counts.retain(|_, count| *count > 0);
        }
    }

    /// Records how long the replicas took to advance.
    pub fn record_advance(&mut self, duration: Duration) {
        self.advance_duration = match self.state {
            SocketState::Quiet => duration,
            _ => self.advance_duration + duration,
        };
    }

    /// Returns whether a read that has taken `packet_count` packets in `duration` may take more.
    pub fn allows_batch(&self, packet_count: usize, duration: Duration) -> bool {
        packet_count < MIN_READ_PACKET_COUNT
            || duration < self.advance_duration.min(MAX_READ_DURATION)
    }

    pub fn record_read(&mut self, period: Range<HostTime>, packet_count: usize, is_drained: bool) {
        let (now, advance_duration) = (period.start, std::mem::take(&mut self.advance_duration));
        if packet_count >= MIN_READ_PACKET_COUNT {
            self.resume_at =
                period.end + advance_duration.min(period.end - now).min(MAX_READ_DURATION);
        }
        let is_busy = packet_count > 1 || now - self.received_at < self.get_interval();
        if packet_count > 0 {
            self.received_at = now;
        }
        self.read_at = now;
        self.state = match (is_busy, is_drained) {
            (false, _) => SocketState::Quiet,
            (true, true) => SocketState::Busy,
            (true, false) => SocketState::Backlogged,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_milliseconds(milliseconds: u64) -> HostTime {
        HostTime(milliseconds * 1_000_000)
    }

    fn during_millisecond(milliseconds: u64) -> Range<HostTime> {
        at_milliseconds(milliseconds)..at_milliseconds(milliseconds + 1)
    }

    #[test]
    fn a_long_read_takes_no_more_time_than_the_replicas() {
        let cases = [
            (0, 1_023, 90, true),
            (1, 1_024, 1, false),
            (9, 9_000, 8, true),
            (900, 1_024, 250, false),
        ];
        for (advance_milliseconds, packet_count, read_milliseconds, expected) in cases {
            let mut schedule = PollSchedule::default();
            schedule.record_advance(Duration::from_millis(advance_milliseconds));
            let duration = Duration::from_millis(read_milliseconds);
            assert_eq!(schedule.allows_batch(packet_count, duration), expected, "{duration:?}");
        }
    }

    #[test]
    fn a_long_read_postpones_the_next_only_on_a_busy_shard() {
        for (advance_milliseconds, packet_count, expected) in
            [(30, 5_000, 140), (1, 5_000, 121), (30, 1_000, 100)]
        {
            let mut schedule = PollSchedule::default();
            schedule.record_advance(Duration::from_millis(advance_milliseconds));
            schedule.record_read(at_milliseconds(100)..at_milliseconds(120), packet_count, false);
            assert_eq!(schedule.get_deadline(), Some(at_milliseconds(expected)));
            assert_eq!(schedule.is_read_due(at_milliseconds(125), true), expected <= 125);
        }
    }

    #[test]
    fn polls_a_busy_socket_at_the_shortest_interval_until_it_is_quiet() {
        let (mut schedule, mut interval) = (PollSchedule::default(), MAX_INPUT_POLL_INTERVAL);
        schedule.change_interval(&mut interval, Duration::from_millis(3));
        schedule.record_read(during_millisecond(99), 1, true);
        assert_eq!(schedule.get_deadline(), None);
        schedule.record_read(during_millisecond(100), 1, true);
        assert_eq!(schedule.get_deadline(), Some(at_milliseconds(102)));
        schedule.record_read(during_millisecond(102), 1_024, false);
        assert_eq!(schedule.get_deadline(), Some(at_milliseconds(103)));
        schedule.record_read(during_millisecond(105), 0, true);
        assert_eq!(schedule.get_deadline(), None);
    }

    #[test]
    fn keeps_an_interval_exactly_as_long_as_a_replica_needs_it() {
        let mut schedule = PollSchedule::default();
        let mut intervals = [MAX_INPUT_POLL_INTERVAL; 2];
        schedule.record_read(during_millisecond(1), 2, true);
        let changes = [(0, 2, 2), (1, 2, 2), (0, 5, 2), (1, 12, 5), (0, 12, 13)];
        for (replica_index, milliseconds, expected_deadline) in changes {
            let interval = Duration::from_millis(milliseconds);
            schedule.change_interval(&mut intervals[replica_index], interval);
            assert_eq!(schedule.get_deadline(), Some(at_milliseconds(expected_deadline)));
        }
    }
}
