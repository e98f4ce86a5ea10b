//! Moves the ticks of a match to a phase that its host chooses, so that light matches share wake-ups
//! and datagrams, and the others do not wait for each other. No tick is delayed: the clock of the match
//! runs slightly fast or slow until the phase is reached.

use std::time::Duration;

use understudy_protocol::time::HostTime;

/// The range of tick intervals that are aligned: 200 Hz to 5 Hz.
const INTERVAL_NANOSECONDS: std::ops::RangeInclusive<u64> = 5_000_000..=200_000_000;

/// An interval may differ from its nominal value by one part in this many. It bounds the lasting
/// error of the clock rate.
const INTERVAL_TOLERANCE_DIVISOR: u64 = 2_000;

/// The number of consecutive equal intervals after which a program counts as periodic.
const MIN_STEADY_TICK_COUNT: u32 = 8;

/// One tick moves by at most one part in this many of the interval. The wall clock slews faster, and
/// so stays exact.
const MAX_SHIFT_DIVISOR: i64 = 100;

/// When a match ticks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TickPhase {
    /// The position of a tick within its interval, in 1/65,536.
    pub position: u16,
    /// Whether the match is light enough to tick together with others.
    pub is_shared: bool,
}

/// Returns the whole frequency or the whole number of milliseconds that `interval` stands for, as
/// nanoseconds.
fn find_nominal_interval(interval: Duration) -> Option<u64> {
    let measured = u64::try_from(interval.as_nanos()).ok().filter(|measured| *measured > 0)?;
    let frequency = (1_000_000_000 + measured / 2) / measured;
    [1_000_000_000 / frequency.max(1), measured.saturating_add(500_000) / 1_000_000 * 1_000_000]
        .into_iter()
        .filter(|nominal| INTERVAL_NANOSECONDS.contains(nominal))
        .find(|nominal| nominal.abs_diff(measured) <= nominal / INTERVAL_TOLERANCE_DIVISOR)
}

#[derive(Debug, Default)]
pub(super) struct TickAligner {
    pub phase: Option<TickPhase>,
    nominal_interval: Option<u64>,
    steady_tick_count: u32,
}

impl TickAligner {
    /// Returns the interval between timers, if it is constant.
    pub fn get_interval(&self) -> Option<Duration> {
        let is_steady = self.steady_tick_count >= MIN_STEADY_TICK_COUNT;
        self.nominal_interval.filter(|_| is_steady).map(Duration::from_nanos)
    }

    /// Records that a timer has fired and the next is `interval` later, at `due_at`. Returns the
    /// nanoseconds by which to postpone that timer; a negative number brings it forward.
    pub fn record_tick(&mut self, interval: Duration, due_at: HostTime) -> i64 {
        let nominal_interval = find_nominal_interval(interval);
        let is_equal =
            std::mem::replace(&mut self.nominal_interval, nominal_interval) == nominal_interval;
        self.steady_tick_count =
            if is_equal { self.steady_tick_count.saturating_add(1) } else { 1 };
        let (Some(interval), Some(phase)) = (self.get_interval(), self.phase) else { return 0 };
        let interval = interval.as_nanos() as i64;
        let offset =
            ((interval * i64::from(phase.position)) >> 16) - (due_at.0 % interval as u64) as i64;
        let shortest_offset = (offset + interval / 2).rem_euclid(interval) - interval / 2;
        shortest_offset.clamp(-interval / MAX_SHIFT_DIVISOR, interval / MAX_SHIFT_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the shift of each of 100 ticks and the due time of the last.
    fn run_ticks(intervals: &[u64], first_due: u64, phase: Option<TickPhase>) -> (Vec<i64>, u64) {
        let mut aligner = TickAligner { phase, ..TickAligner::default() };
        let mut due = first_due;
        let run_tick = |interval: &u64| {
            due += interval;
            let shift = aligner.record_tick(Duration::from_nanos(*interval), HostTime(due));
            due = due.strict_add_signed(shift);
            shift
        };
        (intervals.iter().cycle().take(100).map(run_tick).collect(), due)
    }

    #[test]
    fn reaches_the_phase_from_any_start_in_shifts_of_one_percent() {
        let phase = Some(TickPhase { position: 1 << 14, is_shared: true });
        for (intervals, nominal) in
            [([33_330_333, 33_336_333], 33_333_333), ([33_000_000, 33_002_000], 33_000_000)]
        {
            for first_due in (0..40).map(|index| (1 << 50) + index * 1_000_003) {
                let (shifts, due) = run_ticks(&intervals, first_due, phase);
                assert_eq!(due % nominal, nominal / 4, "first_due={first_due}");
                assert!(shifts.iter().all(|shift| shift.unsigned_abs() <= nominal / 100));
                assert!(shifts.iter().sum::<i64>().unsigned_abs() <= nominal * 51 / 100);
            }
        }
    }

    #[test]
    fn shifts_nothing_without_a_phase_or_a_constant_nominal_interval() {
        let phase = Some(TickPhase { position: 0, is_shared: true });
        let cases: [(&[u64], _); 6] = [
            (&[33_333_333], None),
            (&[33_000_000, 33_000_000, 34_000_000], phase),
            (&[33_200_000], phase),
            (&[1_000_000], phase),
            (&[3_000_000_000], phase),
            (&[0], phase),
        ];
        for (intervals, phase) in cases {
            assert_eq!(run_ticks(intervals, 12_345_678, phase).0, [0; 100], "{intervals:?}");
        }
    }
}
