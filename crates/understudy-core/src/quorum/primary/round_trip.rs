//! The round trip to one follower, and the lease that it needs.

use std::time::Duration;

use understudy_protocol::time::HostTime;

use crate::quorum::timers::{MAX_BURST_LEASE_DURATION, MAX_LEASE_DURATION, VERIFICATION_TIMEOUT};

/// A smoothed round-trip time and its mean deviation, as in RFC 6298.
#[derive(Debug, Default)]
pub(super) struct RoundTrip {
    pub mean: Duration,
    pub deviation: Duration,
    latest: Duration,
    /// When the latest sample arrived that exceeded its bound.
    outlier_at: HostTime,
}

impl RoundTrip {
    /// Returns the time after which an answer on this path is late. Ordinary jitter must not exceed it: each late
    /// answer costs further messages and a wake-up of a lazy process, and so adds to the jitter of busy hosts.
    pub fn get_verification_timeout(&self) -> Duration {
        self.mean + VERIFICATION_TIMEOUT.max(4 * self.deviation)
    }

    /// Returns a lease that outlasts its request, also if a queue has just formed on the path. An answer
    /// has been outstanding for `waiting_time`.
    pub fn get_lease_duration(&self, waiting_time: Duration) -> Duration {
        let burst_duration = (2 * self.latest).max(4 * waiting_time).min(MAX_BURST_LEASE_DURATION);
        (3 * self.mean).max(burst_duration).min(MAX_LEASE_DURATION)
    }

    /// Makes the leases outlast a round trip of `sample`, until the first one is measured.
    pub fn predict_sample(&mut self, sample: Duration) {
        self.latest = sample;
    }

    pub fn add_sample(&mut self, now: HostTime, sample: Duration) {
        self.latest = sample;
        // One pause must not inflate the estimate, but a slower link must still raise it. A pause makes the
        // answers to all queued requests late, and counts once.
        let max_sample = 4 * self.mean + Duration::from_millis(20);
        if sample > max_sample {
            if now - self.outlier_at < sample / 2 {
                return;
            }
            self.outlier_at = now;
        }
        let sample = sample.min(max_sample);
        if self.mean.is_zero() {
            self.mean = sample;
        }
        self.deviation = (3 * self.deviation + self.mean.abs_diff(sample)) / 4;
        self.mean = (7 * self.mean + sample) / 8;
    }
}

/// The time from a request to the update that uses its answer. Unlike the round trip, it includes the waits of
/// both drivers for a core, and a shorter lease releases nothing.
#[derive(Debug)]
pub(super) struct ResponseTime {
    /// Those of two consecutive exchanges. Their answers have not arrived together, so one pause lengthens only one.
    samples: [Duration; 2],
    sampled_at: HostTime,
    /// The request of the latest answer, whether or not that is a sample.
    answered_request_at: HostTime,
}

impl ResponseTime {
    pub fn new(now: HostTime) -> Self {
        Self { samples: [Duration::ZERO; 2], sampled_at: now, answered_request_at: HostTime(0) }
    }

    /// Counts the seal of this epoch, which took `duration`, as the exchange before the first one.
    pub fn record_seal(&mut self, duration: Duration) {
        self.samples[1] = duration;
    }

    /// Notes that the update at `now` has the answer to a request of `requested_at`.
    pub fn observe_answer(&mut self, now: HostTime, requested_at: HostTime) {
        if now <= requested_at || requested_at <= self.answered_request_at {
            return;
        }
        self.answered_request_at = requested_at;
        // On late hosts several requests are under way. No output leaves while the leases are too short, so this must
        // not wait for a request that follows the previous sample.
        if requested_at >= self.sampled_at || now - self.sampled_at >= (now - requested_at) / 4 {
            (self.samples, self.sampled_at) = ([self.samples[1], now - requested_at], now);
        }
    }

    pub fn get_lease_duration(&self) -> Duration {
        (2 * self.samples[0].min(self.samples[1])).min(MAX_LEASE_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_two_consecutive_late_answers_lengthen_the_lease() {
        // `HostTime(0)` means that no request has been answered.
        let convert_time = |milliseconds| HostTime(1) + Duration::from_millis(milliseconds);
        let mut response_time = ResponseTime::new(convert_time(0));
        // The times of a request and of its answer, and the resulting lease.
        for (requested_at, now, expected_milliseconds) in
            [(0, 1, 0), (10, 500, 2), (20, 501, 2), (510, 700, 380), (700, 702, 4)]
        {
            response_time.observe_answer(convert_time(now), convert_time(requested_at));
            assert_eq!(response_time.get_lease_duration().as_millis(), expected_milliseconds);
        }
    }

    #[test]
    fn late_answers_to_overlapping_requests_lengthen_the_lease_and_so_does_one_after_a_late_seal() {
        let convert_time = |milliseconds| HostTime(0) + Duration::from_millis(milliseconds);
        let [mut steady, mut sealed] = [(); 2].map(|()| ResponseTime::new(HostTime(0)));
        // An update without a further answer is no sample.
        for (requested_at, now, expected_milliseconds) in
            [(10, 410, 0), (10, 550, 0), (160, 560, 800)]
        {
            steady.observe_answer(convert_time(now), convert_time(requested_at));
            assert_eq!(steady.get_lease_duration().as_millis(), expected_milliseconds);
        }
        sealed.record_seal(Duration::from_millis(300));
        assert_eq!(sealed.get_lease_duration(), Duration::ZERO);
        sealed.observe_answer(convert_time(410), convert_time(10));
        assert_eq!(sealed.get_lease_duration().as_millis(), 600);
    }

    #[test]
    fn a_pause_hardly_raises_the_round_trip_and_a_slow_link_does() {
        let (interval, start) = (Duration::from_millis(20), HostTime(0) + Duration::from_secs(10));
        let [mut paused, mut slow] = [(); 2].map(|()| RoundTrip::default());
        paused.add_sample(start, Duration::from_millis(1));
        slow.add_sample(start, Duration::from_millis(1));
        for index in 0..100 {
            paused.add_sample(start, (100 - index) * interval);
            slow.add_sample(start + index * interval, Duration::from_millis(300));
        }
        assert!(paused.mean < Duration::from_millis(15), "{paused:?}");
        assert!(slow.mean > Duration::from_millis(290), "{slow:?}");
    }
}
