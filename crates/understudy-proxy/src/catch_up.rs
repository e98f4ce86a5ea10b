//! The rate at which a UDP client gets the updates that it has missed. Sent at once, they would overflow
//! its receive buffer.

use std::time::Duration;

use understudy_protocol::time::HostTime;

/// After this long without an update, the next ones may be a backlog.
const MIN_PAUSE: Duration = Duration::from_secs(1);

/// The period of the limit.
pub(crate) const PACING_INTERVAL: Duration = Duration::from_millis(10);

/// The limit of the first second. The default receive buffer of Linux holds 65 ms of it.
const INITIAL_INTERVAL_BYTES: usize = 32 << 10;

/// What a receive buffer charges for a datagram beyond its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 768;

/// The limit doubles each second, so that it overtakes any rate of updates, and ends after this time.
const MAX_PACING_TIME: Duration = Duration::from_secs(8);

/// Limits the updates of one client after a pause.
pub(crate) struct CatchUpPacer {
    last_update_at: HostTime,
    /// The time of the first update after the latest pause.
    resumed_at: Option<HostTime>,
    interval_start: HostTime,
    interval_bytes: usize,
}

impl CatchUpPacer {
    pub(crate) fn new(now: HostTime) -> Self {
        Self { last_update_at: now, resumed_at: None, interval_start: now, interval_bytes: 0 }
    }

    pub(crate) fn get_last_update_time(&self) -> HostTime {
        self.last_update_at
    }

    /// Returns whether another update may be sent. If not, one may be after `PACING_INTERVAL`.
    pub(crate) fn allows_update(&self, now: HostTime) -> bool {
        self.resumed_at.is_none_or(|resumed_at| {
            now - resumed_at >= MAX_PACING_TIME
                || now - self.interval_start >= PACING_INTERVAL
                || self.interval_bytes < INITIAL_INTERVAL_BYTES << (now - resumed_at).as_secs()
        })
    }

    pub(crate) fn record_update(&mut self, now: HostTime, byte_count: usize) {
        if now - std::mem::replace(&mut self.last_update_at, now) >= MIN_PAUSE {
            self.resumed_at = Some(now);
        }
        if now - self.interval_start >= PACING_INTERVAL {
            (self.interval_start, self.interval_bytes) = (now, 0);
        }
        self.interval_bytes += byte_count + DATAGRAM_OVERHEAD_BYTES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_the_updates_only_for_a_while_after_a_pause() {
        let mut pacer = CatchUpPacer::new(HostTime(0));
        let mut send_backlog = |milliseconds| {
            let now = HostTime(0) + Duration::from_millis(milliseconds);
            let send_update = || pacer.allows_update(now).then(|| pacer.record_update(now, 256));
            std::iter::from_fn(send_update).take(10_000).count()
        };
        assert_eq!([500, 2000, 2005, 2010, 3000].map(&mut send_backlog), [10_000, 32, 0, 32, 64]);
        assert_eq!((3500..=10_000).step_by(500).map(send_backlog).max(), Some(10_000));
    }
}
