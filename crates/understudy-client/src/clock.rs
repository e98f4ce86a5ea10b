//! A monotonic clock for the drivers of [`crate::Connection`].

use std::time::Instant;

use understudy_protocol::time::HostTime;

/// Measures time from its start.
#[derive(Debug, Clone, Copy)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    /// Creates a clock that reads 0 now.
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    /// Returns the current time.
    pub fn read_time(&self) -> HostTime {
        HostTime(0) + self.origin.elapsed()
    }
}
