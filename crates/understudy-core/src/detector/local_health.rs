//! Evidence that a silence is the fault of this host, which delays its verdicts so that the healthy
//! side of each pair claims first.

use std::time::Duration;

use understudy_protocol::records::{HostIdentity, Rack, Separation};
use understudy_protocol::time::HostTime;

use super::POLL_INTERVAL;
use super::intervals::Intervals;
use super::peer::Peer;

/// The extension of the timeout after a pause.
const SHORT_EXTENSION: Duration = Duration::from_millis(100);

/// The extension while most paths are silent or lossy. It covers a takeover by the other side, and
/// leaves 2 s of the recovery promise when the peers have really failed.
const LONG_EXTENSION: Duration = Duration::from_millis(800);

/// How long the short extension lasts after a pause.
const PAUSE_EXTENSION_DURATION: Duration = Duration::from_millis(300);

/// A clock that stands still while this host misses its deadlines. Silence is measured on it, so a
/// local stall is never attributed to a peer.
#[derive(Debug)]
pub(super) struct ActiveClock {
    observed_at: HostTime,
    active_time: HostTime,
}

impl ActiveClock {
    pub(super) fn new(now: HostTime) -> Self {
        Self { observed_at: now, active_time: now }
    }

    /// Advances to `now`, and returns the part of the step that was a stall.
    pub(super) fn advance_time(&mut self, now: HostTime, deadline: HostTime) -> Duration {
        let stalled_at = self.observed_at.max(deadline + POLL_INTERVAL);
        self.active_time.0 += now.min(stalled_at).0.saturating_sub(self.observed_at.0);
        self.observed_at = self.observed_at.max(now);
        now - stalled_at
    }

    pub(super) fn get_time(&self) -> HostTime {
        self.active_time
    }
}

/// The times, on the active clock, until which each extension applies.
#[derive(Debug, Default)]
pub(super) struct LocalHealth {
    short_until: HostTime,
    long_until: HostTime,
    /// The end of the latest stall of this host.
    stalled_at: HostTime,
    /// Since when most paths have been lossy.
    lossy_since: Option<HostTime>,
}

impl LocalHealth {
    pub(super) fn record_stall(
        &mut self,
        active_now: HostTime,
        stall: Duration,
        base_timeout: Duration,
    ) {
        if !stall.is_zero() {
            self.stalled_at = active_now;
        }
        if stall >= base_timeout {
            self.short_until = active_now + PAUSE_EXTENSION_DURATION;
        }
    }

    /// Returns for how long most paths have been lossy.
    pub(super) fn get_loss_duration(&self, active_now: HostTime) -> Duration {
        active_now - self.lossy_since.unwrap_or(active_now)
    }

    /// Returns the time from which a silence can make a peer overdue. A peer on the same machine or
    /// hypervisor may have shared a stall, and needs time to recover from it.
    pub(super) fn get_observation_start(&self) -> HostTime {
        self.stalled_at.max(self.short_until).max(self.long_until)
    }

    /// Returns the time to add to the timeout of every peer. Failed peers are no evidence, so an
    /// earlier failure does not slow the detection of the next.
    pub(super) fn update_extension<'a>(
        &mut self,
        active_now: HostTime,
        base_timeout: Duration,
        local_host: &HostIdentity,
        peers: impl Iterator<Item = &'a Peer>,
    ) -> Duration {
        let (mut peer_count, mut silent_count, mut lossy_count) = (0, 0, 0);
        let (mut silent_rack, min_silence) = (None, base_timeout * 3 / 5);
        let mut has_independent_silences = false;
        for peer in peers.filter(|peer| peer.is_evaluated()) {
            peer_count += 1;
            lossy_count += usize::from(peer.is_lossy());
            // A noisy peer has a longer timeout, so neither condition holds below `min_silence`.
            if peer.get_silence(active_now) >= min_silence
                && (peer.is_suspicious(active_now, base_timeout)
                    || peer.reports_silence(base_timeout))
            {
                silent_count += 1;
                // This host would not survive the loss of its own rack, so that is no common cause.
                has_independent_silences |= silent_rack.is_some_and(|rack: &Rack| {
                    !rack.is_same_rack(peer.get_rack())
                        || rack.get_separation(local_host) == Separation::SameRack
                });
                silent_rack = Some(peer.get_rack());
            }
        }
        // Two of three peers may well have failed together, and the third shows that this host is connected.
        let is_isolated = silent_count * 2 > peer_count && silent_count >= peer_count.min(3);
        let is_lossy = lossy_count >= 2 && lossy_count * 2 > peer_count;
        self.lossy_since = is_lossy.then(|| self.lossy_since.unwrap_or(active_now));
        if (has_independent_silences && is_isolated) || is_lossy {
            // An extension outlasts its evidence, since peers return a few probes apart after an outage.
            self.long_until = active_now + Intervals::from_timeout(base_timeout).probed_silence;
        }
        if active_now < self.long_until {
            LONG_EXTENSION
        } else if active_now < self.short_until {
            SHORT_EXTENSION
        } else {
            Duration::ZERO
        }
    }
}
