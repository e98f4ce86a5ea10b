//! The bounds on the updates that a match holds for all its players, and that a host holds for all its matches.
//!
//! A host derives limits from the backlogs of its replicas, and followers report them to their primary. Only the
//! primary acts on them, through logged events, so all replicas keep the same state.

use std::cmp::Reverse;
use std::time::Duration;

use understudy_protocol::backlog::BacklogLimits;
use understudy_protocol::player::CloseReason;
use understudy_protocol::time::HostTime;

use super::PlayerSessions;

/// Every replica holds the backlog, and every snapshot copies it on the thread of a shard. The virtual kernel
/// keeps TCP players with default send buffers below this.
pub(super) const MAX_MATCH_BACKLOG_BYTES: u64 = 128 << 20;

/// The soft budget of a host is this fraction of its `memory_capacity`, within the following bounds. The hard
/// budget is twice that, so players that keep up have room beside the stalled ones.
const MEMORY_CAPACITY_DIVISOR: u64 = 32;
const MIN_SOFT_BUDGET_BYTES: u64 = MAX_MATCH_BACKLOG_BYTES;
const MAX_SOFT_BUDGET_BYTES: u64 = 512 << 20;

/// The shortest time between two searches for stalled players.
const SEARCH_INTERVAL: Duration = Duration::from_millis(100);

/// The memory of a host for the backlogs of all its replicas.
#[derive(Debug, Clone, Copy)]
pub struct BacklogBudget {
    soft_bytes: u64,
}

impl BacklogBudget {
    /// Returns the budget of a host with `memory_capacity_bytes`.
    pub fn new(memory_capacity_bytes: u64) -> Self {
        let soft_bytes = memory_capacity_bytes / MEMORY_CAPACITY_DIVISOR;
        Self { soft_bytes: soft_bytes.clamp(MIN_SOFT_BUDGET_BYTES, MAX_SOFT_BUDGET_BYTES) }
    }

    /// Returns the limits for each replica of a host whose replicas have `backlogs`, in bytes, or `None` if
    /// those fit the soft budget. The limits reduce only the largest backlogs.
    pub fn compute_limits(
        self,
        backlogs: impl Iterator<Item = u64> + Clone,
    ) -> Option<BacklogLimits> {
        if backlogs.clone().sum::<u64>() <= self.soft_bytes {
            return None;
        }
        let mut backlogs = Vec::from_iter(backlogs);
        backlogs.sort_unstable();
        Some(BacklogLimits {
            soft_bytes: compute_fair_share(&backlogs, self.soft_bytes),
            hard_bytes: compute_fair_share(&backlogs, 2 * self.soft_bytes),
        })
    }
}

/// Returns the max-min fair share of `budget_bytes`: the largest limit under which `sorted_backlogs` fit.
fn compute_fair_share(sorted_backlogs: &[u64], mut budget_bytes: u64) -> u64 {
    for (index, &byte_count) in sorted_backlogs.iter().enumerate() {
        let share_bytes = budget_bytes / (sorted_backlogs.len() - index) as u64;
        if byte_count > share_bytes {
            return share_bytes;
        }
        budget_bytes -= byte_count;
    }
    MAX_MATCH_BACKLOG_BYTES
}

impl PlayerSessions {
    /// Returns the total length of the updates whose acknowledgement is not logged.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.replicated.get_backlog_bytes()
    }

    /// Returns the limits of the local host.
    pub fn get_host_limits(&self) -> Option<BacklogLimits> {
        self.host_limits
    }

    /// Stores the limits of the local host.
    pub fn set_host_limits(&mut self, limits: Option<BacklogLimits>) {
        self.host_limits = limits;
    }

    /// Sets the strictest limits of the hosts of the match, which a primary enforces.
    pub fn set_backlog_limits(&mut self, now: HostTime, limits: Option<BacklogLimits>) {
        self.backlog_limits = limits;
        if limits.is_some() {
            self.now = now;
            self.enforce_backlog_limits();
        }
    }

    fn exceeds_soft_limit(&self) -> bool {
        self.backlog_limits.is_some_and(|limits| self.get_backlog_bytes() > limits.soft_bytes)
    }

    /// Returns the content of the `Event::MemoryPressure` that is due.
    pub(super) fn get_pressure_change(&self) -> Option<bool> {
        Some(self.exceeds_soft_limit()).filter(|&has_pressure| {
            has_pressure != self.replicated.has_memory_pressure && self.primary.is_some()
        })
    }

    /// Disconnects stalled players above the soft limit, and any player above the hard limit. Those that are
    /// furthest behind go first. The gateway has a window of its own.
    pub(super) fn enforce_backlog_limits(&mut self) {
        let limits = self.backlog_limits.unwrap_or(BacklogLimits::UNLIMITED);
        let hard_bytes = limits.hard_bytes.min(MAX_MATCH_BACKLOG_BYTES);
        let is_due = self.get_backlog_bytes() > hard_bytes
            || (self.exceeds_soft_limit() && self.next_backlog_search_at <= self.now);
        // No leave is logged after the exit, so none would free memory.
        if !is_due || self.primary.is_none() || self.exit_status.is_some() {
            return;
        }
        self.next_backlog_search_at = self.now + SEARCH_INTERVAL;
        let mut backlogs: Vec<_> = (self.links.iterate_mut())
            .filter(|(_, link)| link.leave_reason.is_none() && !link.identity.is_gateway())
            .filter_map(|(player, link)| {
                let end_offset = self.replicated.get_player(player)?.updates.get_end_offset();
                let byte_count = end_offset.saturating_sub(link.updates.get_received_offset());
                Some((link.is_delivery_stalled(), byte_count, player))
            })
            .collect();
        let mut total_bytes: u64 = backlogs.iter().map(|&(_, byte_count, _)| byte_count).sum();
        backlogs.sort_unstable_by_key(|&backlog| Reverse(backlog));
        // The margin keeps the search rare.
        let reduced_bytes = hard_bytes / 8 * 7;
        let target_bytes =
            if self.get_backlog_bytes() > hard_bytes { reduced_bytes } else { u64::MAX };
        for (is_stalled, byte_count, player) in backlogs {
            if total_bytes <= target_bytes
                && (!is_stalled || total_bytes <= limits.soft_bytes / 8 * 7)
            {
                break;
            }
            total_bytes -= byte_count;
            if let Some(link) = self.links.get_mut(player) {
                link.request_leave(CloseReason::TooSlow);
            }
            self.advance_link(player);
        }
    }
}
