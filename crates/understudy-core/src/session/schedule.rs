//! Which links have a packet to send, and when the others need attention.

use std::collections::VecDeque;

use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::time::HostTime;

use super::link::Link;
use super::table::PlayerTable;

/// Timers are rounded up to a multiple of this, so that the players of all matches share wake-ups.
const TIMER_GRANULARITY_NANOSECONDS: u64 = 10_000_000;

const STOPPED_TIMER: HostTime = HostTime(u64::MAX);

/// Returns the wake-up time for `deadline`.
pub(super) fn round_deadline(deadline: HostTime) -> HostTime {
    HostTime(deadline.0.next_multiple_of(TIMER_GRANULARITY_NANOSECONDS))
}

/// The transmit queue and the timers of the links.
#[derive(Debug, Default)]
pub(super) struct Schedule {
    /// Holds each link at most once.
    pub(super) ready_players: VecDeque<PlayerIndex>,
    /// The deadline of each link that has had one. Nearly every packet postpones a deadline, so
    /// they are kept unsorted, apart from the links, and are scanned at most once per granule.
    deadlines: PlayerTable<HostTime>,
    /// At or before the earliest deadline.
    next_scan_at: Option<HostTime>,
}

impl Schedule {
    pub(super) fn prefetch_timers(&self) {
        self.deadlines.prefetch_entries();
    }

    /// Queues `link` for transmission, or else sets its timer. The timers of a queued link are
    /// suspended until a lease lets it send.
    pub(super) fn update_link(&mut self, now: HostTime, player: PlayerIndex, link: &mut Link) {
        if link.queues.is_ready || link.is_silent() {
            return;
        }
        if link.has_packet(now) {
            link.queues.is_ready = true;
            self.ready_players.push_back(player);
        } else {
            self.set_timer(player, link);
        }
    }

    /// Sets the timer of `link`, which has no packet to send.
    pub(super) fn set_timer(&mut self, player: PlayerIndex, link: &Link) {
        let deadline = round_deadline(link.get_next_deadline());
        self.deadlines.insert(player, deadline);
        self.next_scan_at = Some(self.next_scan_at.map_or(deadline, |other| other.min(deadline)));
    }

    /// Postpones the next scan to the earliest deadline. A tick postpones all deadlines, and the
    /// scan would otherwise wake the driver once a tick to find nothing.
    pub(super) fn postpone_scan(&mut self) {
        let earliest_deadline = self.deadlines.get_values().iter().copied().min();
        self.next_scan_at = earliest_deadline.filter(|&deadline| deadline != STOPPED_TIMER);
    }

    /// Returns whether at least a quarter of the links have a packet to send.
    pub(super) fn is_broadcast_ready(&self) -> bool {
        4 * self.ready_players.len() >= self.deadlines.get_values().len()
    }

    pub(super) fn remove_timer(&mut self, player: PlayerIndex) {
        self.deadlines.remove(player);
    }

    pub(super) fn get_next_deadline(&self) -> Option<HostTime> {
        self.next_scan_at
    }

    /// Stops the timers that have expired, and appends their players to `expired_players`.
    pub(super) fn take_expired_timers(
        &mut self,
        now: HostTime,
        expired_players: &mut Vec<PlayerIndex>,
    ) {
        if self.next_scan_at.is_none_or(|next_scan_at| now < next_scan_at) {
            return;
        }
        for (player, deadline) in self.deadlines.iterate_mut() {
            if *deadline <= now {
                *deadline = STOPPED_TIMER;
                expired_players.push(player);
            }
        }
        self.postpone_scan();
    }
}
