//! The rates of heartbeats and probes. They follow the failure timeout, so that every timeout covers
//! as many attempts, and a longer one costs fewer packets.

use std::time::Duration;

/// Shorter timeouts have the intervals of this one, which bounds the rate of packets.
const MIN_SCALED_TIMEOUT: Duration = Duration::from_millis(40);

/// Longer timeouts have the intervals of this one, because heartbeats also carry load and cordons.
const MAX_SCALED_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
pub(super) struct Intervals {
    /// Between heartbeats to each peer.
    pub heartbeat: Duration,
    /// The silence after which a peer is probed. A peer with a longer timeout is probed regularly.
    pub overdue_silence: Duration,
    /// Between probes to an overdue peer.
    pub probe: Duration,
}

impl Intervals {
    pub(super) fn from_timeout(failure_timeout: Duration) -> Self {
        let timeout = failure_timeout.clamp(MIN_SCALED_TIMEOUT, MAX_SCALED_TIMEOUT);
        Self { heartbeat: timeout / 5, overdue_silence: timeout * 3 / 10, probe: timeout / 20 }
    }
}
