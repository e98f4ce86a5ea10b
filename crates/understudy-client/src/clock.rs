//! The monotonic clock of the drivers of [`crate::Connection`].

use std::time::Instant;

use understudy_protocol::time::HostTime;

/// Measures time from its creation.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub(crate) fn new() -> Self {
        Self { origin: Instant::now() }
    }

    pub(crate) fn read_time(&self) -> HostTime {
        HostTime(0) + self.origin.elapsed()
    }
}
