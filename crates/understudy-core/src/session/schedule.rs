//! Which links have a packet to send, and when the others need attention.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::time::HostTime;

use super::link::Link;

/// Timers are rounded up to a multiple of this, so that the players of all matches share wake-ups.
const TIMER_GRANULARITY_NANOSECONDS: u64 = 10_000_000;

/// Returns the wake-up time for `deadline`.
pub(super) fn round_deadline(deadline: HostTime) -> HostTime {
    HostTime(deadline.0.next_multiple_of(TIMER_GRANULARITY_NANOSECONDS))
}

/// The transmit queue and the timers of the links.
#[derive(Debug, Default)]
pub(super) struct Schedule {
    /// Holds each link at most once.
    pub(super) ready_players: VecDeque<PlayerIndex>,
    /// A timer is never postponed: it fires and is set again. An entry that differs from the timer
    /// of its link is obsolete, and leaves within the check interval.
    timers: BinaryHeap<Reverse<(HostTime, PlayerIndex)>>,
}

impl Schedule {
    /// Queues `link` for transmission, or else sets its timer. The timers of a queued link are
    /// suspended until a lease lets it send.
    pub(super) fn update_link(&mut self, now: HostTime, player: PlayerIndex, link: &mut Link) {
        if link.queues.is_ready || link.leave_reason.is_some() {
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
    pub(super) fn set_timer(&mut self, player: PlayerIndex, link: &mut Link) {
        let deadline = round_deadline(link.get_next_deadline());
        if link.queues.timer.is_none_or(|timer| deadline < timer) {
            link.queues.timer = Some(deadline);
            self.timers.push(Reverse((deadline, player)));
        }
    }

    pub(super) fn get_next_deadline(&self) -> Option<HostTime> {
        self.timers.peek().map(|Reverse((deadline, _))| *deadline)
    }

    pub(super) fn pop_expired_timer(&mut self, now: HostTime) -> Option<(HostTime, PlayerIndex)> {
        self.get_next_deadline().filter(|&deadline| deadline <= now)?;
        self.timers.pop().map(|Reverse(timer)| timer)
    }
}
