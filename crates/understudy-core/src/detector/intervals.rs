//! The rates of heartbeats and probes. They follow the failure timeout, so that every timeout covers
//! as many attempts, and a longer one costs fewer packets.

use std::time::Duration;

/// Shorter timeouts have the intervals of this one, which bounds the rate of packets.
const MIN_SCALED_TIMEOUT: Duration = Duration::from_millis(40);

/// Longer timeouts have the intervals of this one, because heartbeats also carry load and cordons.
const MAX_SCALED_TIMEOUT: Duration = Duration::from_millis(500);

/// A primary can be replaced this much before its host fails, and after `MIN_TAKEOVER_TIMEOUT` at the earliest.
const TAKEOVER_LEAD: Duration = Duration::from_millis(30);
const MIN_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(20);

/// The last part of the takeover timeout, in which the host is overdue and its primaries can still answer.
pub const OVERDUE_GRACE: Duration = Duration::from_millis(8);

/// Returns the least silence of a host after which its primaries are replaced.
pub fn compute_takeover_timeout(failure_timeout: Duration) -> Duration {
    failure_timeout.saturating_sub(TAKEOVER_LEAD).max(MIN_TAKEOVER_TIMEOUT).min(failure_timeout)
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Intervals {
    /// Between heartbeats to each peer.
    pub heartbeat: Duration,
    /// Between heartbeats to a peer that shares a match: `heartbeat` or half of it.
    pub member_heartbeat: Duration,
    /// The silence after which a peer is probed. A peer with a longer timeout is probed regularly.
    pub probed_silence: Duration,
    /// Between probes.
    pub probe: Duration,
}

impl Intervals {
    pub(super) fn from_timeout(failure_timeout: Duration) -> Self {
        let timeout = failure_timeout.clamp(MIN_SCALED_TIMEOUT, MAX_SCALED_TIMEOUT);
        let heartbeat = timeout / 5;
        // The loss of two heartbeats must not cause a takeover.
        let is_too_rare = compute_takeover_timeout(timeout) <= 3 * heartbeat;
        Self {
            heartbeat,
            member_heartbeat: if is_too_rare { heartbeat / 2 } else { heartbeat },
            probed_silence: timeout * 3 / 10,
            probe: timeout / 20,
        }
    }
}
