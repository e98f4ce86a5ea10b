//! Bounds how often the inputs of clients wake a busy worker, as interrupt moderation does for a network card.
//!
//! Updates always wake it at once. See `journal/relay-cpu.md`.

use std::net::UdpSocket;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use understudy_protocol::time::HostTime;

/// The least time between two polls of a busy worker.
const POLL_INTERVAL: Duration = Duration::from_micros(400);

const MEASUREMENT_PERIOD: Duration = Duration::from_millis(100);

/// A worker is busy after a period with this many datagrams of clients. The interval limits a client that waits
/// for each answer to a quarter of them.
const BUSY_DATAGRAM_COUNT: usize = 1_000;

/// When one worker may next poll all its sockets.
#[derive(Debug, Default)]
pub(crate) struct PollSchedule {
    period_started_at: HostTime,
    datagram_count: usize,
    is_busy: bool,
    polled_at: HostTime,
}

impl PollSchedule {
    pub(crate) fn record_datagrams(&mut self, datagram_count: usize) {
        self.datagram_count += datagram_count;
    }

    pub(crate) fn record_poll(&mut self, now: HostTime) {
        self.polled_at = now;
        let elapsed = now - self.period_started_at;
        if elapsed >= MEASUREMENT_PERIOD {
            self.is_busy = std::mem::take(&mut self.datagram_count) >= BUSY_DATAGRAM_COUNT
                && elapsed < 2 * MEASUREMENT_PERIOD;
            self.period_started_at = now;
        }
    }

    /// Returns `None` if the worker polls at once.
    pub(crate) fn get_next_poll(&self) -> Option<HostTime> {
        self.is_busy.then(|| self.polled_at + POLL_INTERVAL)
    }
}

/// Returns whether `socket` has become readable within `timeout`, which `epoll_wait` would round to milliseconds.
/// The result is false for a timeout of zero, and after an error.
pub(crate) fn wait_until_readable(socket: &UdpSocket, timeout: Duration) -> bool {
    let descriptors = &mut [PollFd::new(socket, PollFlags::IN)];
    !timeout.is_zero() && poll(descriptors, Timespec::try_from(timeout).ok().as_ref()) == Ok(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_worker_with_many_datagrams_delays_its_polls() {
        let (mut schedule, mut now) = (PollSchedule::default(), HostTime(0));
        for (period_count, datagram_count, is_busy) in
            [(1, 999, false), (1, 1_000, true), (1, 0, false), (1, 5_000, true), (9, 5_000, false)]
        {
            now = now + period_count * MEASUREMENT_PERIOD;
            schedule.record_datagrams(datagram_count);
            schedule.record_poll(now);
            assert_eq!(schedule.get_next_poll().is_some(), is_busy, "{now:?}");
        }
    }
}
