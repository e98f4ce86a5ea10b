//! The time before a request is resent.
//!
//! These resends cover a lost request or an unreachable leader, and add load when etcd is only slow.
//! The latency of the attempt that was answered separates the cases: it is long under overload.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Longer than the timeout of a call, so that a call to an overloaded member is sent once.
const MAX_DELAY: Duration = Duration::from_secs(3);

/// How long a latency sample applies, so that a past overload does not slow a later failover.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);

pub(super) struct HedgeDelay {
    minimum: Duration,
    /// The time and the latency of the latest response.
    sample: Mutex<Option<(Instant, Duration)>>,
}

impl HedgeDelay {
    pub(super) fn new(minimum: Duration) -> Self {
        Self { minimum, sample: Mutex::default() }
    }

    pub(super) fn record_response(&self, sent_at: Instant, now: Instant) {
        *self.sample.lock().unwrap() = Some((now, now - sent_at));
    }

    /// Returns the wait before the next resend of a request that was resent `hedge_count` times.
    pub(super) fn get_delay(&self, now: Instant, hedge_count: u32) -> Duration {
        let latency = match *self.sample.lock().unwrap() {
            Some((received_at, latency)) if now - received_at < SAMPLE_LIFETIME => latency,
            _ => Duration::ZERO,
        };
        let backoff_factor = 2_u32.saturating_pow(hedge_count);
        self.minimum.max(latency * 3).saturating_mul(backoff_factor).min(MAX_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMUM: Duration = Duration::from_millis(100);

    #[test]
    fn backs_off_after_each_resend() {
        let delay = HedgeDelay::new(MINIMUM);
        let delays = [0, 1, 2, 100].map(|count| delay.get_delay(Instant::now(), count));
        assert_eq!(delays, [MINIMUM, MINIMUM * 2, MINIMUM * 4, MAX_DELAY]);
    }

    #[test]
    fn follows_latency_until_sample_expires() {
        let delay = HedgeDelay::new(MINIMUM);
        let sent_at = Instant::now();
        let received_at = sent_at + MINIMUM * 2;
        delay.record_response(sent_at, received_at);
        assert_eq!(delay.get_delay(received_at, 0), MINIMUM * 6);
        assert_eq!(delay.get_delay(received_at + SAMPLE_LIFETIME, 0), MINIMUM);
    }
}
