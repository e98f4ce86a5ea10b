//! The rate at which a UDP client gets the updates that it has missed. Sent at once, they would overflow
//! its receive buffer. The paced updates wait in the proxy: left unread in the session, they would make the
//! match disconnect the player as too slow.

use std::collections::VecDeque;
use std::time::Duration;

use understudy_protocol::output::MAX_STEP_OUTPUT_BYTES;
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

/// The bounds of the queued updates of one client and of one listener: the largest backlogs of a player and
/// of a match. Beyond either, the oldest updates are sent without pacing.
const MAX_CLIENT_QUEUE_BYTES: usize = MAX_STEP_OUTPUT_BYTES;
const MAX_LISTENER_QUEUE_BYTES: usize = 128 << 20;

/// The memory of a queued update beyond its payload.
const QUEUE_ENTRY_OVERHEAD_BYTES: usize = 48;

/// Limits the updates of one client after a pause.
pub(crate) struct CatchUpPacer {
    last_update_at: HostTime,
    /// The time of the first update after the latest pause.
    resumed_at: Option<HostTime>,
    interval_start: HostTime,
    interval_bytes: usize,
    queue: VecDeque<Box<[u8]>>,
    queued_bytes: usize,
}

impl CatchUpPacer {
    pub(crate) fn new(now: HostTime) -> Self {
        Self {
            last_update_at: now,
            resumed_at: None,
            interval_start: now,
            interval_bytes: 0,
            queue: VecDeque::new(),
            queued_bytes: 0,
        }
    }

    pub(crate) fn get_last_update_time(&self) -> HostTime {
        self.last_update_at
    }

    /// Sends `payload`, or queues it. `listener_bytes` is the sum of the queues of the listener.
    pub(crate) fn push_update(
        &mut self,
        now: HostTime,
        payload: &[u8],
        listener_bytes: &mut usize,
        mut send_update: impl FnMut(&[u8]),
    ) {
        if self.queue.is_empty() && self.allows_update(now) {
            self.record_update(now, payload.len());
            return send_update(payload);
        }
        self.queue.push_back(payload.into());
        self.queued_bytes += payload.len() + QUEUE_ENTRY_OVERHEAD_BYTES;
        *listener_bytes += payload.len() + QUEUE_ENTRY_OVERHEAD_BYTES;
        self.flush_queue(now, listener_bytes, send_update);
    }

    /// Sends the queued updates that are due. Returns whether none is left; if one is, call it again after
    /// `PACING_INTERVAL`.
    pub(crate) fn flush_queue(
        &mut self,
        now: HostTime,
        listener_bytes: &mut usize,
        mut send_update: impl FnMut(&[u8]),
    ) -> bool {
        while self.allows_update(now)
            || self.queued_bytes > MAX_CLIENT_QUEUE_BYTES
            || *listener_bytes > MAX_LISTENER_QUEUE_BYTES
        {
            let Some(payload) = self.queue.pop_front() else {
                self.queue.shrink_to_fit();
                break;
            };
            self.queued_bytes -= payload.len() + QUEUE_ENTRY_OVERHEAD_BYTES;
            *listener_bytes -= payload.len() + QUEUE_ENTRY_OVERHEAD_BYTES;
            self.record_update(now, payload.len());
            send_update(&payload);
        }
        self.queue.is_empty()
    }

    /// Returns whether another update may be sent. If not, one may be after `PACING_INTERVAL`.
    fn allows_update(&self, now: HostTime) -> bool {
        self.resumed_at.is_none_or(|resumed_at| {
            now - resumed_at >= MAX_PACING_TIME
                || now - self.interval_start >= PACING_INTERVAL
                || self.interval_bytes < INITIAL_INTERVAL_BYTES << (now - resumed_at).as_secs()
        })
    }

    fn record_update(&mut self, now: HostTime, byte_count: usize) {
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

    #[test]
    fn takes_every_update_of_a_fast_program_and_sends_them_in_order() {
        let (mut pacer, mut listener_bytes) = (CatchUpPacer::new(HostTime(0)), 0);
        let (mut pushed_count, mut sent_count) = (0u32, 0u32);
        // 20 MB/s after a pause.
        for milliseconds in 2_000..7_000 {
            let now = HostTime(0) + Duration::from_millis(milliseconds);
            for _ in 0..20 {
                let payload = pushed_count.to_le_bytes().repeat(250);
                pushed_count += 1;
                pacer.push_update(now, &payload, &mut listener_bytes, |payload| {
                    assert_eq!(payload[..4], sent_count.to_le_bytes());
                    sent_count += 1;
                });
                assert!(listener_bytes <= MAX_CLIENT_QUEUE_BYTES);
            }
            assert!(milliseconds >= 2_010 || sent_count <= 20);
        }
        assert!(pushed_count - sent_count < 200, "{sent_count} of {pushed_count}");
    }

    #[test]
    fn sends_without_pacing_while_the_queues_of_the_listener_are_full() {
        let (mut pacer, mut listener_bytes) =
            (CatchUpPacer::new(HostTime(0)), MAX_LISTENER_QUEUE_BYTES);
        let mut sent_count = 0;
        for _ in 0..1_000 {
            let now = HostTime(0) + MIN_PAUSE;
            pacer.push_update(now, &[0; 256], &mut listener_bytes, |_| sent_count += 1);
        }
        assert_eq!((sent_count, listener_bytes), (1_000, MAX_LISTENER_QUEUE_BYTES));
    }
}
