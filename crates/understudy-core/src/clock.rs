//! The rule that maps host time to the clock samples in the log.

use std::time::Duration;

use understudy_protocol::ids::Step;
use understudy_protocol::log::RecordHeader;
use understudy_protocol::time::{GuestTime, HostTime, WallTime};

/// The largest lateness of a timer that later steps make up. Beyond it the clocks have stood still.
const MAX_RECOVERED_LATENESS: Duration = Duration::from_millis(50);

/// The lateness of a timer that waking up explains.
const MAX_WAKE_UP_LATENCY: Duration = Duration::from_millis(1);

/// The wall clock corrects its error by one part in this many of the elapsed guest time.
const WALL_SLEW_DIVISOR: u64 = 50;

/// The lag through computation beyond which the wall clock jumps, as it would have run on during that computation.
const MAX_COMPUTATION_LAG_NANOSECONDS: u64 = 1_000_000_000;

/// The wall clock keeps a lead of up to this. Following the noise of its samples back would make a relative
/// timeout end early on that clock.
const WALL_LEAD_TOLERANCE: Duration = Duration::from_micros(20);

/// The monotonic clock at step 1. Programs subtract intervals from it, so it is not zero.
pub(crate) const INITIAL_TIME: GuestTime = GuestTime(3_600_000_000_000);

/// Returns the wall time of the host at the recent time `now`. A preemption between the reads of the two clocks
/// repeats them.
pub fn sample_wall_time(
    now: HostTime,
    read_host_time: impl Fn() -> HostTime,
    read_wall_time: impl Fn() -> WallTime,
) -> WallTime {
    const MAX_ATTEMPT_COUNT: u32 = 4;
    let mut attempt_count = 0;
    loop {
        let (start, wall_time, end) = (read_host_time(), read_wall_time(), read_host_time());
        attempt_count += 1;
        if end - start <= WALL_LEAD_TOLERANCE / 2 || attempt_count == MAX_ATTEMPT_COUNT {
            return WallTime(wall_time.0.saturating_sub(end.0.saturating_sub(now.0)));
        }
    }
}

/// The clocks of one match.
#[derive(Debug, Clone)]
pub struct MatchClock {
    latest: RecordHeader,
    /// The host time to which `anchor_time` corresponds.
    anchor: HostTime,
    /// It is `latest.time` or later. A match can have been idle for longer than the host has run.
    anchor_time: GuestTime,
    /// The host time from which the clocks stand still.
    stops_at: HostTime,
    /// The computation of the program that can explain the lateness of the next record.
    recent_computation: Duration,
    /// The part of the lag of the wall clock that such computation has caused. It can recur at any rate, so
    /// the wall clock makes it up at up to twice its speed.
    computation_lag_nanoseconds: u64,
}

impl MatchClock {
    /// Creates the clocks of a match that has no record yet.
    pub fn new(now: HostTime, wall_time: WallTime) -> Self {
        Self::resume_from_header(
            now,
            RecordHeader { step: Step(0), time: INITIAL_TIME, wall_time, is_late: false },
        )
    }

    /// Creates clocks that continue from the record `latest`, which another replica appended.
    pub fn resume_from_header(now: HostTime, latest: RecordHeader) -> Self {
        Self {
            latest,
            anchor: now,
            anchor_time: latest.time,
            stops_at: HostTime(u64::MAX),
            recent_computation: Duration::ZERO,
            computation_lag_nanoseconds: 0,
        }
    }

    /// Returns the monotonic time at `now`, which never passes `next_timer`.
    pub fn get_time(&self, now: HostTime, next_timer: Option<GuestTime>) -> GuestTime {
        let unlimited_time = self.anchor_time + (now.min(self.stops_at) - self.anchor);
        next_timer.map_or(unlimited_time, |timer| timer.clamp(self.latest.time, unlimited_time))
    }

    /// Sets the clocks forward, if necessary, so that they had reached `time` at `reached_at`.
    pub fn advance_to_time(&mut self, reached_at: HostTime, time: GuestTime) {
        if time >= self.latest.time && self.get_due_time(time) > reached_at {
            (self.anchor, self.anchor_time) = (reached_at, time);
        }
    }

    /// Returns the host time from which the clocks stand still.
    pub fn get_stop_time(&self) -> HostTime {
        self.stops_at
    }

    /// Lets the clocks run from `now` until `stops_at`. They do not make up the time since an earlier stop.
    pub fn set_stop_time(&mut self, now: HostTime, stops_at: HostTime) {
        self.anchor = self.anchor + (now - self.stops_at.max(self.anchor));
        self.stops_at = stops_at.max(now);
    }

    /// Returns the host time at which `timer` is due, unless the clocks stop before.
    pub fn find_due_time(&self, timer: GuestTime) -> Option<HostTime> {
        Some(self.get_due_time(timer)).filter(|&due_at| due_at <= self.stops_at)
    }

    /// Returns the host time at which `timer` is due if the clocks do not stop.
    pub fn get_due_time(&self, timer: GuestTime) -> HostTime {
        let overdue_nanoseconds = self.anchor_time.0.saturating_sub(timer.max(self.latest.time).0);
        HostTime(self.anchor.0.saturating_sub(overdue_nanoseconds)) + (timer - self.anchor_time)
    }

    /// Makes all later timers due `nanoseconds` later, or earlier for a negative number.
    pub fn shift_timers(&mut self, nanoseconds: i64) {
        self.anchor.0 = self.anchor.0.saturating_add_signed(nanoseconds);
    }

    /// Sets the wall clock forward to `wall_time` at `now` without slewing, for a program that has not run yet.
    pub fn advance_wall_time(&mut self, now: HostTime, wall_time: WallTime) {
        (self.anchor, self.anchor_time) = (now, self.latest.time);
        self.latest.wall_time = self.latest.wall_time.max(wall_time);
    }

    /// Records that the step of the latest header has used `cpu_nanoseconds`.
    pub fn record_computation(&mut self, cpu_nanoseconds: u64) {
        self.recent_computation += Duration::from_nanos(cpu_nanoseconds);
    }

    /// Returns the lag of the wall clock that computation has caused.
    pub fn get_computation_lag_milliseconds(&self) -> u16 {
        self.computation_lag_nanoseconds.div_ceil(1_000_000).try_into().unwrap_or(u16::MAX)
    }

    /// Adopts that lag from the primary, so that a takeover continues to make it up.
    pub fn set_computation_lag_milliseconds(&mut self, milliseconds: u16) {
        self.computation_lag_nanoseconds = u64::from(milliseconds) * 1_000_000;
    }

    /// Returns the header of the next record. Its time never passes `next_timer`.
    pub fn sample_header(
        &mut self,
        now: HostTime,
        wall_time: WallTime,
        next_timer: Option<GuestTime>,
    ) -> RecordHeader {
        self.set_stop_time(now, self.stops_at);
        let time = self.get_time(now, next_timer);
        let elapsed = time - self.latest.time;
        let lateness = self.get_time(now, None) - time;
        self.anchor = if lateness > MAX_RECOVERED_LATENESS { now } else { self.get_due_time(time) };
        self.anchor_time = time;

        let unslewed = (self.latest.wall_time + elapsed).0;
        let max_slew = (time.0 - self.latest.time.0) / WALL_SLEW_DIVISOR;
        let actual = wall_time.0.saturating_sub(now.0.saturating_sub(self.anchor.0));
        let lag = self.computation_lag_nanoseconds;
        let recovered = (lag.min(time.0 - self.latest.time.0))
            .max(lag.saturating_sub(MAX_COMPUTATION_LAG_NANOSECONDS));
        let is_ahead = WallTime(unslewed) - WallTime(actual) > WALL_LEAD_TOLERANCE;
        let earliest = if is_ahead { unslewed - max_slew } else { unslewed };
        let wall_time =
            WallTime(actual.clamp(earliest, unslewed.saturating_add(max_slew + recovered)));
        self.recent_computation = self.recent_computation.min(lateness);
        let dropped = match lateness > MAX_RECOVERED_LATENESS {
            true => std::mem::take(&mut self.recent_computation).as_nanos() as u64,
            false => 0,
        };
        self.computation_lag_nanoseconds = (self.computation_lag_nanoseconds - recovered)
            .saturating_add(dropped)
            .min(actual.saturating_sub(wall_time.0));

        let is_late = lateness > MAX_WAKE_UP_LATENCY;
        self.latest = RecordHeader { step: self.latest.step.get_next(), time, wall_time, is_late };
        self.latest
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const TICK: Duration = Duration::from_millis(30);
    const WALL_START: WallTime = WallTime(1_700_000_000_000_000_000);

    fn sample_at(clock: &mut MatchClock, elapsed: Duration, timer: GuestTime) -> RecordHeader {
        clock.sample_header(HostTime(0) + elapsed, WALL_START + elapsed, Some(timer))
    }

    #[test]
    fn makes_up_small_lateness() {
        let mut clock = MatchClock::new(HostTime(0), WALL_START);
        let header = sample_at(&mut clock, TICK + Duration::from_millis(10), INITIAL_TIME + TICK);
        assert_eq!(header.time, INITIAL_TIME + TICK);
        assert_eq!(header.wall_time, WALL_START + TICK);
        assert!(header.is_late);
        assert_eq!(clock.get_due_time(header.time + TICK), HostTime(0) + 2 * TICK);
    }

    #[test]
    fn stands_still_during_a_freeze_and_slews_wall_time_afterwards() {
        let mut clock = MatchClock::new(HostTime(0), WALL_START);
        let mut elapsed = Duration::from_secs(1);
        let mut header = sample_at(&mut clock, elapsed, INITIAL_TIME + TICK);
        assert_eq!(header.time, INITIAL_TIME + TICK);
        assert_eq!(clock.get_due_time(header.time + TICK), HostTime(0) + elapsed + TICK);
        for _ in 0..2_000 {
            elapsed += TICK;
            let next = sample_at(&mut clock, elapsed, header.time + TICK);
            assert!(next.wall_time - header.wall_time <= TICK + TICK / 50);
            header = next;
        }
        assert_eq!(header.wall_time, WALL_START + elapsed);
    }

    #[test]
    fn periodic_slow_ticks_leave_no_lag_in_the_wall_clock() {
        let mut clock = MatchClock::new(HostTime(0), WALL_START);
        let (mut elapsed, mut timer) = (Duration::ZERO, INITIAL_TIME);
        for tick_index in 0..600 {
            let cpu_time = Duration::from_millis(if tick_index % 60 == 0 { 180 } else { 0 });
            clock.record_computation(cpu_time.as_nanos() as u64);
            (elapsed, timer) = (elapsed + cpu_time + TICK, timer + TICK);
            let header = sample_at(&mut clock, elapsed, timer);
            if tick_index % 60 > 6 {
                assert_eq!(header.wall_time, WALL_START + elapsed);
            }
        }
    }

    #[test]
    fn a_timeout_does_not_end_early_on_the_wall_clock_after_delayed_clock_reads() {
        let (mut clock, host_time) = (MatchClock::new(HostTime(0), WALL_START), Cell::new(0));
        for index in 1..100 {
            let (previous, now) = (clock.latest, HostTime(0) + index * TICK);
            let [queue_nanoseconds, read_nanoseconds] =
                [[0, 0], [300_000, 40], [30_000, 5_000], [0, 400_000]][index as usize % 4];
            host_time.set(now.0 + queue_nanoseconds);
            let read_delay = Cell::new(read_nanoseconds);
            let read_wall_time =
                || WallTime(WALL_START.0 + host_time.replace(host_time.get() + read_delay.take()));
            let wall_time = sample_wall_time(now, || HostTime(host_time.get()), read_wall_time);
            let header = clock.sample_header(now, wall_time, Some(previous.time + TICK));
            assert_eq!(header.wall_time - previous.wall_time, TICK, "index = {index}");
        }
    }

    #[test]
    fn adopts_an_idle_time_that_exceeds_the_uptime_of_the_host() {
        let (idle_time, now) = (Duration::from_secs(1_000), HostTime(5));
        let mut clock = MatchClock::new(now, WALL_START);
        clock.advance_to_time(now, INITIAL_TIME + idle_time);
        clock.advance_to_time(now, INITIAL_TIME + TICK);
        assert_eq!(clock.get_due_time(INITIAL_TIME + idle_time + TICK), now + TICK);
        let header = clock.sample_header(now, WALL_START + idle_time, None);
        assert_eq!(header.time, INITIAL_TIME + idle_time);
        assert_eq!(header.wall_time, WALL_START + idle_time);
    }

    #[test]
    fn omits_the_time_after_a_stop_although_no_timer_is_due() {
        let (start, freeze) = (HostTime(0), Duration::from_secs(5));
        let timer = INITIAL_TIME + Duration::from_secs(1);
        let mut clock = MatchClock::new(start, WALL_START);
        clock.set_stop_time(start, start + TICK);
        assert_eq!(clock.find_due_time(timer), None);
        assert_eq!(sample_at(&mut clock, freeze, timer).time, INITIAL_TIME + TICK);
        clock.set_stop_time(start + 2 * freeze, start + 3 * freeze);
        assert_eq!(clock.find_due_time(INITIAL_TIME + 2 * TICK), Some(start + 2 * freeze + TICK));
        let header = sample_at(&mut clock, 2 * freeze + TICK, timer);
        assert_eq!(header.time, INITIAL_TIME + 2 * TICK);
        assert!(header.wall_time - WALL_START <= 2 * TICK + 2 * TICK / 50);
    }

    #[test]
    fn never_decreases_for_an_overdue_timer_or_an_earlier_wall_clock() {
        let mut clock = MatchClock::new(HostTime(0), WALL_START);
        let header = clock.sample_header(HostTime(5), WallTime(0), Some(GuestTime(0)));
        assert_eq!((header.time, header.wall_time), (INITIAL_TIME, WALL_START));
    }

    #[test]
    fn slow_ticks_that_take_most_of_the_time_leave_a_bounded_lag_in_the_wall_clock() {
        let mut clock = MatchClock::new(HostTime(0), WALL_START);
        let (mut elapsed, mut timer) = (Duration::ZERO, INITIAL_TIME);
        for tick_index in 0..600 {
            let cpu_time = Duration::from_millis(if tick_index % 10 == 0 { 600 } else { 0 });
            clock.record_computation(cpu_time.as_nanos() as u64);
            (elapsed, timer) = (elapsed + cpu_time + TICK, timer + TICK);
            let lag = WALL_START + elapsed - sample_at(&mut clock, elapsed, timer).wall_time;
            assert!(lag < Duration::from_secs(2), "the wall clock lags by {lag:?}");
        }
    }
}
