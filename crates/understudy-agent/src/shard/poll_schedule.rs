//! Decides when a shard reads its player socket. A wake-up costs as much as tens of packets, so a
//! busy socket is polled as seldom as its matches allow, and only a quiet one wakes the shard.

use std::time::Duration;

use understudy_core::replica::MAX_INPUT_POLL_INTERVAL;
use understudy_protocol::time::HostTime;

pub(super) struct PollSchedule {
    /// The shortest interval that a replica has asked for, in the current and the preceding period.
    limits: [Duration; 2],
    received_at: HostTime,
    deadline: Option<HostTime>,
}

impl Default for PollSchedule {
    fn default() -> Self {
        Self { limits: [MAX_INPUT_POLL_INTERVAL; 2], received_at: HostTime(0), deadline: None }
    }
}

impl PollSchedule {
    /// Returns the time of the next read, or `None` if the socket must wake the shard.
    pub fn get_deadline(&self) -> Option<HostTime> {
        self.deadline
    }

    pub fn limit_interval(&mut self, interval: Duration) {
        self.limits[0] = self.limits[0].min(interval);
    }

    /// Starts a new period. It is longer than the time between two advances of a primary.
    pub fn expire_limits(&mut self) {
        self.limits = [MAX_INPUT_POLL_INTERVAL, self.limits[0]];
    }

    pub fn record_read(&mut self, now: HostTime, packet_count: usize, is_drained: bool) {
        let interval = self.limits[0].min(self.limits[1]);
        let is_busy = packet_count > 1 || now - self.received_at < interval;
        if packet_count > 0 {
            self.received_at = now;
        }
        self.deadline = is_busy.then(|| match interval {
            _ if !is_drained => now,
            // No step waits for this read, so the reads before ticks can postpone it for ever.
            MAX_INPUT_POLL_INTERVAL => now + interval,
            _ => now.get_next_multiple(interval),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_milliseconds(milliseconds: u64) -> HostTime {
        HostTime(milliseconds * 1_000_000)
    }

    #[test]
    fn polls_a_busy_socket_at_the_shortest_interval_until_it_is_quiet() {
        let mut schedule = PollSchedule::default();
        schedule.limit_interval(Duration::from_millis(3));
        schedule.record_read(at_milliseconds(99), 1, true);
        assert_eq!(schedule.get_deadline(), None);
        schedule.record_read(at_milliseconds(100), 1, true);
        assert_eq!(schedule.get_deadline(), Some(at_milliseconds(102)));
        schedule.record_read(at_milliseconds(102), 1_024, false);
        assert_eq!(schedule.get_deadline(), Some(at_milliseconds(102)));
        schedule.record_read(at_milliseconds(105), 0, true);
        assert_eq!(schedule.get_deadline(), None);
    }

    #[test]
    fn forgets_a_limit_after_two_periods() {
        let mut schedule = PollSchedule::default();
        schedule.limit_interval(Duration::from_millis(1));
        for expected_deadline in [1, 12] {
            schedule.expire_limits();
            schedule.record_read(HostTime(0), 2, true);
            assert_eq!(schedule.get_deadline(), Some(at_milliseconds(expected_deadline)));
        }
    }
}
