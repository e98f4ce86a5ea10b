//! Decides when a UDP listener is read.
//!
//! A wake-up and a send cost as much as ten inputs in a batch. While the program of a match sleeps
//! until its tick, the inputs therefore wait in the socket buffer of the listener. Shortly before they
//! must leave, each is forwarded on arrival again, so waiting makes none miss the tick. See
//! `journal/proxy-bundles.md`.

use std::time::Duration;

use understudy_client::TimingSample;
use understudy_protocol::ids::Epoch;
use understudy_protocol::time::HostTime;

/// Measurements count for one to two of these periods.
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(500);

/// A listener with fewer datagrams in a period is always read at once. It is 10 in a tick of 30 Hz.
const MIN_DATAGRAM_COUNT: usize = 150;

/// An input keeps at least one part in this many of its spare time, for delays on its path.
const RESERVE_DIVISOR: u32 = 5;

/// It also keeps this much, for the lateness of the timer.
const MIN_RESERVE: Duration = Duration::from_micros(1_500);

/// A shorter wait saves too little.
const MIN_WAIT: Duration = Duration::from_millis(1);

/// A wait ends before a burst at this rate fills the socket buffer. It is 100,000 datagrams a second,
/// for each of which the kernel charges about 2 KiB.
const BURST_BYTES_PER_MILLISECOND: usize = 200 << 10;

#[derive(Debug, Clone, Copy, Default)]
struct Measurements {
    datagram_count: usize,
    min_round_trip_time: Option<Duration>,
    /// The least value of the arrival time of a packet minus its send time, relative to `clock_offset`.
    min_transit_microseconds: Option<i32>,
}

fn find_minimum<T: Ord>(values: [Option<T>; 2]) -> Option<T> {
    values.into_iter().flatten().min()
}

/// The timing of the inputs of one listener.
#[derive(Debug)]
pub(crate) struct InputSchedule {
    max_wait: Duration,
    epoch: Epoch,
    /// The arrival time minus the send time of the first packet of `epoch`, in wrapping microseconds.
    clock_offset: Option<u32>,
    current: Measurements,
    previous: Measurements,
    period_started_at: HostTime,
    /// The latest time at which an input can leave, and still be read in the next tick.
    send_deadline: HostTime,
}

impl InputSchedule {
    /// Creates the schedule of a socket whose receive buffer has `buffer_bytes`.
    pub(crate) fn new(buffer_bytes: usize) -> Self {
        Self {
            max_wait: Duration::from_millis((buffer_bytes / BURST_BYTES_PER_MILLISECOND) as u64),
            epoch: Epoch(0),
            clock_offset: None,
            current: Measurements::default(),
            previous: Measurements::default(),
            period_started_at: HostTime(0),
            send_deadline: HostTime(0),
        }
    }

    fn advance_period(&mut self, now: HostTime) {
        let elapsed = now - self.period_started_at;
        if elapsed >= MEASUREMENT_PERIOD {
            let ended = std::mem::take(&mut self.current);
            self.previous =
                if elapsed < 2 * MEASUREMENT_PERIOD { ended } else { Measurements::default() };
            self.period_started_at = now;
        }
    }

    pub(crate) fn record_datagrams(&mut self, now: HostTime, datagram_count: usize) {
        self.advance_period(now);
        self.current.datagram_count += datagram_count;
    }

    /// Handles the timing of a packet that is read at `now`.
    pub(crate) fn record_sample(&mut self, now: HostTime, sample: TimingSample) {
        self.advance_period(now);
        if std::mem::replace(&mut self.epoch, sample.epoch) != sample.epoch {
            // Another primary has another clock and another path.
            self.clock_offset = None;
            for measurements in [&mut self.current, &mut self.previous] {
                let datagram_count = measurements.datagram_count;
                *measurements = Measurements { datagram_count, ..Measurements::default() };
            }
        }
        self.current.min_round_trip_time =
            find_minimum([self.current.min_round_trip_time, sample.round_trip_time]);
        self.send_deadline = self.compute_send_deadline(now, sample).unwrap_or(now);
    }

    fn compute_send_deadline(&mut self, now: HostTime, sample: TimingSample) -> Option<HostTime> {
        let Self { current, previous, .. } = self;
        let deadline = sample.input_deadline?;
        let offset = ((now.0 / 1_000) as u32).wrapping_sub(deadline.sent_at_microseconds);
        let transit = offset.wrapping_sub(*self.clock_offset.get_or_insert(offset)).cast_signed();
        current.min_transit_microseconds =
            find_minimum([current.min_transit_microseconds, Some(transit)]);
        let min_transit =
            find_minimum([current.min_transit_microseconds, previous.min_transit_microseconds])?;
        // A packet that was delayed, on its path or in this host, must not postpone the deadline.
        let delay = Duration::from_micros(transit.abs_diff(min_transit).into());
        let round_trip_time =
            find_minimum([current.min_round_trip_time, previous.min_round_trip_time])?;
        let remaining = Duration::from_micros(deadline.remaining_microseconds.into());
        Some(now + remaining.checked_sub(delay + round_trip_time)?)
    }

    /// Returns the time until which the listener may stay unread, or `None` if it must be read at once.
    pub(crate) fn plan_next_read(&self, now: HostTime) -> Option<HostTime> {
        let spare_time = self.send_deadline - now;
        let reserve = MIN_RESERVE.max(spare_time / RESERVE_DIVISOR);
        let wait = spare_time.saturating_sub(reserve).min(self.max_wait);
        (wait >= MIN_WAIT && self.previous.datagram_count >= MIN_DATAGRAM_COUNT).then(|| now + wait)
    }
}

#[cfg(test)]
mod tests {
    use understudy_client::InputDeadline;

    use super::*;

    const TICK_INTERVAL: Duration = Duration::from_millis(30);
    const ONE_WAY_DELAY: Duration = Duration::from_millis(1);
    const TICK_COUNT: u32 = 50;

    /// A primary whose ticks are at the multiples of `TICK_INTERVAL` on the clock of the proxy.
    struct Primary {
        epoch: Epoch,
        clock_offset: Duration,
        input_delay: Duration,
    }

    /// Its 32-bit clock wraps around in the last ticks before `TICK_COUNT`.
    const PRIMARY: Primary = Primary {
        epoch: Epoch(1),
        clock_offset: Duration::from_micros((1 << 32) - 1_400_000),
        input_delay: ONE_WAY_DELAY,
    };

    fn get_tick_time(tick: u32) -> HostTime {
        HostTime(0) + tick * TICK_INTERVAL
    }

    impl Primary {
        /// Delivers the update of `tick`, and returns the time of its arrival.
        fn deliver_update(
            &self,
            schedule: &mut InputSchedule,
            tick: u32,
            delay: Duration,
        ) -> HostTime {
            let sent_at = get_tick_time(tick) + self.clock_offset;
            let sample = TimingSample {
                epoch: self.epoch,
                input_deadline: Some(InputDeadline::new(sent_at, sent_at + TICK_INTERVAL)),
                round_trip_time: Some(self.input_delay + delay),
            };
            let now = get_tick_time(tick) + delay;
            schedule.record_sample(now, sample);
            now
        }
    }

    /// Returns a schedule just after the update of tick `TICK_COUNT`, and the time.
    fn create_schedule(
        buffer_bytes: usize,
        datagrams_per_tick: usize,
    ) -> (InputSchedule, HostTime) {
        let (mut schedule, mut now) = (InputSchedule::new(buffer_bytes), HostTime(0));
        for tick in 0..=TICK_COUNT {
            now = PRIMARY.deliver_update(&mut schedule, tick, ONE_WAY_DELAY);
            schedule.record_datagrams(now, datagrams_per_tick);
        }
        (schedule, now)
    }

    /// Returns the microseconds from each planned read after `now` until `tick`.
    fn list_reads(schedule: &InputSchedule, now: HostTime, tick: u32) -> Vec<u128> {
        std::iter::successors(Some(now), |&now| schedule.plan_next_read(now))
            .skip(1)
            .map(|read_at| (get_tick_time(tick) - read_at).as_micros())
            .collect()
    }

    #[test]
    fn reads_twice_and_then_at_once_in_time_for_the_tick() {
        let (schedule, now) = create_schedule(8 << 20, 60);
        assert_eq!(list_reads(&schedule, now, TICK_COUNT + 1), [6_600, 2_500]);
    }

    #[test]
    fn keeps_the_deadline_when_an_update_is_late() {
        for (delay_milliseconds, expected) in [(9, &[5_000, 2_500][..]), (28, &[]), (200, &[])] {
            let (mut schedule, _) = create_schedule(8 << 20, 60);
            let delay = Duration::from_millis(delay_milliseconds);
            let now = PRIMARY.deliver_update(&mut schedule, TICK_COUNT + 1, delay);
            assert_eq!(list_reads(&schedule, now, TICK_COUNT + 2), expected, "delay={delay:?}");
        }
    }

    #[test]
    fn follows_a_longer_path_within_two_periods() {
        let (mut schedule, mut now) = create_schedule(8 << 20, 60);
        // Only the way to the primary is longer, by 8 ms.
        let primary = Primary { input_delay: Duration::from_millis(9), ..PRIMARY };
        for tick in TICK_COUNT + 1..=TICK_COUNT + 35 {
            now = primary.deliver_update(&mut schedule, tick, ONE_WAY_DELAY);
            schedule.record_datagrams(now, 60);
        }
        assert_eq!(list_reads(&schedule, now, TICK_COUNT + 36), [13_000, 10_500]);
    }

    #[test]
    fn follows_the_clock_of_a_new_primary_at_once() {
        for clock_offset in [Duration::ZERO, Duration::from_secs(1_000), Duration::from_secs(3_000)]
        {
            let (mut schedule, _) = create_schedule(8 << 20, 60);
            let successor = Primary { epoch: Epoch(2), clock_offset, ..PRIMARY };
            let now = successor.deliver_update(&mut schedule, TICK_COUNT + 3, ONE_WAY_DELAY);
            assert_eq!(list_reads(&schedule, now, TICK_COUNT + 4), [6_600, 2_500]);
        }
    }

    #[test]
    fn reads_at_once_without_a_deadline_or_with_few_inputs() {
        let (mut schedule, now) = create_schedule(8 << 20, 60);
        let sample = TimingSample { epoch: Epoch(1), input_deadline: None, round_trip_time: None };
        schedule.record_sample(now, sample);
        assert_eq!(schedule.plan_next_read(now), None);

        let (schedule, now) = create_schedule(8 << 20, 4);
        assert_eq!(schedule.plan_next_read(now), None);
    }

    #[test]
    fn waits_less_with_a_small_socket_buffer() {
        let (schedule, now) = create_schedule(416 << 10, 60);
        assert_eq!(schedule.plan_next_read(now), Some(now + Duration::from_millis(2)));
    }
}
