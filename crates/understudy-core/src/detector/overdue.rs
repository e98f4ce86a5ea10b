//! The conditions under which any peer of this host can be overdue.

use std::time::Duration;

use smallvec::SmallVec;
use understudy_protocol::time::HostTime;

use super::intervals::compute_takeover_timeout;
use super::peer::Peer;

/// The interval at which the timeouts of all peers are compared.
const SURVEY_INTERVAL: Duration = Duration::from_millis(100);

/// Times are on the active clock.
#[derive(Debug, Clone, Copy)]
pub(super) struct OverduePolicy {
    /// Earlier silence does not count.
    pub observed_since: HostTime,
    /// The median takeover timeout of the peers. Where most hosts stall, a quiet one is about to.
    pub min_timeout: Duration,
    next_survey_at: HostTime,
}

impl OverduePolicy {
    pub(super) fn new(base_timeout: Duration) -> Self {
        let min_timeout = compute_takeover_timeout(base_timeout);
        Self { observed_since: HostTime(0), min_timeout, next_survey_at: HostTime(0) }
    }

    pub(super) fn survey_peers<'a>(
        &mut self,
        active_now: HostTime,
        base_timeout: Duration,
        peers: impl Iterator<Item = &'a Peer>,
    ) {
        if active_now < self.next_survey_at {
            return;
        }
        self.next_survey_at = active_now + SURVEY_INTERVAL;
        let peers = peers.filter(|peer| peer.is_evaluated());
        let mut timeouts: SmallVec<[Duration; 64]> =
            peers.map(|peer| peer.get_takeover_timeout(active_now, base_timeout)).collect();
        timeouts.sort_unstable();
        let median = timeouts.get(timeouts.len().saturating_sub(1) / 2).copied();
        self.min_timeout = median.unwrap_or(compute_takeover_timeout(base_timeout));
    }

    /// Returns whether a takeover can precede a failure by enough to pay for further heartbeats.
    pub(super) fn is_takeover_early(&self, base_timeout: Duration) -> bool {
        self.min_timeout < base_timeout * 4 / 5
    }
}
