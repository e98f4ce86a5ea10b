//! True time, which no host can read, and the clocks of hosts.

use understudy_protocol::time::{HostTime, WallTime};

/// Nanoseconds of true time, as a duration or since the start of the simulation.
pub type Time = u64;

/// One microsecond.
pub const MICROSECOND: Time = 1_000;
/// One millisecond.
pub const MILLISECOND: Time = 1_000_000;
/// One second.
pub const SECOND: Time = 1_000_000_000;

const WALL_TIME_AT_START: u64 = 1_800_000_000 * SECOND;

/// The clocks of one run of an agent.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock {
    offset: u64,
    rate: f64,
    wall_offset: u64,
}

impl Clock {
    /// Creates clocks with random offsets, whose rate differs from 1 by up to `max_rate_error`.
    pub fn new(random: &mut fastrand::Rng, max_rate_error: f64) -> Self {
        Self {
            offset: random.u64(SECOND..1_000_000 * SECOND),
            rate: 1.0 + max_rate_error * [-1.0, 1.0, 2.0 * random.f64() - 1.0][random.usize(..3)],
            wall_offset: WALL_TIME_AT_START + random.u64(..60 * SECOND),
        }
    }

    pub fn get_host_time(&self, now: Time) -> HostTime {
        HostTime(self.offset + (now as f64 * self.rate) as u64)
    }

    pub fn get_wall_time(&self, now: Time) -> WallTime {
        WallTime(self.wall_offset + now)
    }

    /// Returns a true time at which the clock has reached `time`, at most 3 ns after the earliest.
    pub fn get_true_time(&self, time: HostTime) -> Time {
        ((time.0.saturating_sub(self.offset) as f64 / self.rate) as u64).saturating_add(3)
    }
}

/// Returns a duration from the exponential distribution with `mean`.
pub(crate) fn sample_exponential(random: &mut fastrand::Rng, mean: Time) -> Time {
    (-(1.0 - random.f64()).ln() * mean as f64) as Time
}
