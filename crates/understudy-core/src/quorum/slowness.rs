//! Whether a primary is slow enough to gain from a hand-over, and a follower too slow to take it. See journal/slow-hand-overs.md.

use std::time::Duration;

use understudy_protocol::replication::CpuPressure;
use understudy_protocol::time::HostTime;

use super::timers::SILENCE_TIMEOUT;

/// No primary tolerates a longer delay, which is 40 ms by default and so more than a tick.
const MAX_TOLERANCE_PERCENT: u32 = 400;

/// Sums delays, and forgets a quarter of the elapsed time.
#[derive(Debug)]
pub(super) struct DelaySum {
    threshold: Duration,
    /// Shorter delays are noise.
    min_delay: Duration,
    /// A longer delay counts as this, which is below `threshold`, so that one pause has no effect.
    max_delay: Duration,
    sum: Duration,
    updated_at: HostTime,
}

impl DelaySum {
    fn new(threshold: Duration) -> Self {
        Self {
            threshold,
            min_delay: threshold / 20,
            max_delay: threshold / 2,
            sum: Duration::ZERO,
            updated_at: HostTime(0),
        }
    }

    /// Returns the sum from whose threshold on a host counts as slow.
    pub fn for_host(failure_timeout: Duration) -> Self {
        Self { threshold: 3 * failure_timeout, ..Self::new(4 * failure_timeout) }
    }

    fn get_sum(&self, now: HostTime) -> Duration {
        self.sum.saturating_sub((now - self.updated_at) / 4)
    }

    /// Adds a delay that ends at `now`. Time that an earlier delay covers does not count again.
    pub fn record_delay(&mut self, now: HostTime, delay: Duration, tolerance_percent: u32) {
        if delay >= self.min_delay && delay * 100 >= self.min_delay * tolerance_percent {
            let delay = delay.min(self.max_delay).min(now - self.updated_at);
            self.sum = (self.get_sum(now) + delay).min(2 * self.threshold);
            self.updated_at = now;
        }
    }

    pub fn has_reached_threshold(&self, now: HostTime) -> bool {
        now - self.updated_at < SILENCE_TIMEOUT && self.get_sum(now) >= self.threshold
    }
}

/// Measures the delays that the primary alone has caused.
#[derive(Debug)]
pub(super) struct SlownessMonitor {
    /// All that are longer than noise. They make the host announce its slowness, shortly before any hand-over.
    delays: DelaySum,
    /// Those that this primary does not tolerate.
    excess_delays: DelaySum,
    /// Those that are long even for a busy host.
    long_delays: DelaySum,
    /// The shortest delay that this primary does not tolerate, in percent of the noise. It is random, so the share
    /// of the primaries that leave a host grows with its delays, and their departure can relieve the others.
    tolerance_percent: u32,
    /// When `delays` last rose to its threshold.
    slow_since: HostTime,
}

impl SlownessMonitor {
    /// An operator who accepts longer stalls of a host accepts longer delays too, so the limits follow
    /// `failure_timeout`. `random_share` is uniform between 0 and 1.
    pub fn new(failure_timeout: Duration, random_share: f32) -> Self {
        Self {
            delays: DelaySum::for_host(failure_timeout),
            excess_delays: DelaySum::new(4 * failure_timeout),
            long_delays: DelaySum::new(16 * failure_timeout),
            tolerance_percent: 100 + (random_share * (MAX_TOLERANCE_PERCENT - 100) as f32) as u32,
            slow_since: HostTime(0),
        }
    }

    pub fn record_delay(&mut self, now: HostTime, delay: Duration) {
        self.add_delay(now, delay, self.tolerance_percent);
    }

    /// Records a delay by lost packets, which the departure of other primaries would not end.
    pub fn record_loss_delay(&mut self, now: HostTime, delay: Duration) {
        self.add_delay(now, delay, 100);
    }

    fn add_delay(&mut self, now: HostTime, delay: Duration, tolerance_percent: u32) {
        // The sum decays between two delays, so its value after the previous one decides.
        if self.delays.sum < self.delays.threshold
            || now - self.delays.updated_at >= SILENCE_TIMEOUT
        {
            self.slow_since = now;
        }
        self.delays.record_delay(now, delay, 100);
        self.excess_delays.record_delay(now, delay, tolerance_percent);
        self.long_delays.record_delay(now, delay, 50 + tolerance_percent / 2);
    }

    /// Returns since when this primary has been slow, if it is. Hosts often become slow together, so an earlier
    /// report does not show that a follower would be faster.
    pub fn get_start_time(&self) -> HostTime {
        self.slow_since
    }

    pub fn is_slow(&self, now: HostTime) -> bool {
        self.delays.has_reached_threshold(now)
    }

    /// Returns whether the match would run better on a host with `pressure`.
    pub fn is_slow_for(&self, now: HostTime, pressure: CpuPressure) -> bool {
        match pressure {
            CpuPressure::Low => self.excess_delays.has_reached_threshold(now),
            CpuPressure::Busy => self.long_delays.has_reached_threshold(now),
            CpuPressure::Overloaded => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::detector::DEFAULT_FAILURE_TIMEOUT;

    /// Returns after how many milliseconds of ticks at 30 Hz, with these delays, the primary is slow.
    fn measure_detection(get_delay: impl Fn(u64) -> u64) -> Option<u64> {
        measure_detection_with(DEFAULT_FAILURE_TIMEOUT, CpuPressure::Low, get_delay)
    }

    fn measure_detection_with(
        failure_timeout: Duration,
        pressure: CpuPressure,
        get_delay: impl Fn(u64) -> u64,
    ) -> Option<u64> {
        measure_hand_over(SlownessMonitor::new(failure_timeout, 0.0), pressure, get_delay)
    }

    fn measure_hand_over(
        mut monitor: SlownessMonitor,
        pressure: CpuPressure,
        get_delay: impl Fn(u64) -> u64,
    ) -> Option<u64> {
        let mut elapsed = 0;
        (0..300).find_map(|tick| {
            elapsed += get_delay(tick).max(33);
            let now = HostTime(0) + Duration::from_millis(elapsed);
            monitor.record_delay(now, Duration::from_millis(get_delay(tick)));
            monitor.is_slow_for(now, pressure).then_some(elapsed)
        })
    }

    #[test]
    fn sustained_delays_are_slowness_and_noise_or_one_pause_is_not() {
        assert_eq!(measure_detection(|_| 100), Some(300));
        assert!(measure_detection(|_| 25).is_some_and(|elapsed| elapsed < 500));
        assert_eq!(measure_detection(|_| 9), None);
        assert_eq!(measure_detection(|tick| if tick % 30 == 0 { 2_000 } else { 0 }), None);
    }

    #[test]
    fn the_share_of_the_primaries_that_leave_grows_with_the_delays() {
        for (pressure, delay, expected_count, max_elapsed) in [
            (CpuPressure::Low, 20, 4, 600),
            (CpuPressure::Low, 40, 11, 300),
            (CpuPressure::Low, 100, 11, 300),
            (CpuPressure::Busy, 60, 4, 1_100),
            (CpuPressure::Busy, 100, 11, 1_100),
        ] {
            let times = (0..=10).filter_map(|index| {
                let monitor = SlownessMonitor::new(DEFAULT_FAILURE_TIMEOUT, index as f32 / 10.0);
                measure_hand_over(monitor, pressure, |_| delay)
            });
            let count = times.filter(|elapsed| *elapsed <= max_elapsed).count();
            assert_eq!(count, expected_count, "{pressure:?} with delays of {delay} ms");
        }
    }

    #[test]
    fn a_longer_failure_timeout_tolerates_proportionally_longer_delays() {
        let (timeout, pressure) = (10 * DEFAULT_FAILURE_TIMEOUT, CpuPressure::Low);
        assert_eq!(measure_detection_with(timeout, pressure, |_| 99), None);
        assert_eq!(measure_detection_with(timeout, pressure, |_| 1_000), Some(3_000));
    }

    #[test]
    fn only_delays_of_more_than_a_tick_justify_a_hand_over_to_a_busy_host() {
        let timeout = DEFAULT_FAILURE_TIMEOUT;
        assert_eq!(measure_detection_with(timeout, CpuPressure::Busy, |_| 39), None);
        assert_eq!(measure_detection_with(timeout, CpuPressure::Busy, |_| 100), Some(1_100));
        assert_eq!(measure_detection_with(timeout, CpuPressure::Overloaded, |_| 100), None);
    }
}
