//! The longest recent silence of a path that ended by itself. Timeouts adapt to it.

use std::time::Duration;

use understudy_protocol::time::HostTime;

/// The recorded noise shrinks by one millisecond per second.
const DECAY_DIVISOR: u64 = 1000;

/// Each poll evaluates it several times for each peer, and arithmetic on a `Duration` needs divisions.
#[derive(Debug, Default)]
pub(super) struct Noise {
    silence_nanoseconds: u64,
    ended_at: HostTime,
}

impl Noise {
    /// Records a `silence` that has just ended. One that the largest timeout would not have covered was a
    /// pause, not noise.
    #[inline]
    pub(super) fn record_silence(
        &mut self,
        now: HostTime,
        silence: Duration,
        base_timeout: Duration,
    ) {
        let silence_nanoseconds = silence.as_nanos() as u64;
        if silence_nanoseconds > self.get_nanoseconds(now) && silence < base_timeout * 2 {
            *self = Self { silence_nanoseconds, ended_at: now };
        }
    }

    /// Returns twice the noise, between `min_timeout` and twice `base_timeout`.
    #[inline]
    pub(super) fn get_timeout(
        &self,
        now: HostTime,
        min_timeout: Duration,
        base_timeout: Duration,
    ) -> Duration {
        match 2 * self.get_nanoseconds(now) {
            timeout if timeout <= min_timeout.as_nanos() as u64 => min_timeout,
            timeout => Duration::from_nanos(timeout).min(base_timeout * 2),
        }
    }

    #[inline]
    fn get_nanoseconds(&self, now: HostTime) -> u64 {
        let decay = now.0.saturating_sub(self.ended_at.0) / DECAY_DIVISOR;
        self.silence_nanoseconds.saturating_sub(decay)
    }
}
