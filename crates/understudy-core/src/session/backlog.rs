//! The bound on the updates that a match holds for all its players together.

use std::cmp::Reverse;

use understudy_protocol::player::CloseReason;

use super::PlayerSessions;

/// Every replica holds the backlog, and every snapshot copies it on the thread of a shard. The virtual kernel
/// keeps TCP players with default send buffers below this.
pub(super) const MAX_MATCH_BACKLOG_BYTES: u64 = 128 << 20;

/// What remains once the bound is exceeded. The margin keeps the search rare.
const REDUCED_BACKLOG_BYTES: u64 = MAX_MATCH_BACKLOG_BYTES / 8 * 7;

impl PlayerSessions {
    /// Disconnects the players that are furthest behind, if the backlog of the match exceeds its bound.
    /// The gateway has a window of its own.
    pub(super) fn enforce_backlog_limit(&mut self) {
        if self.replicated.get_backlog_bytes() <= MAX_MATCH_BACKLOG_BYTES {
            return;
        }
        let mut backlogs: Vec<_> = (self.links.iterate_mut())
            .filter(|(_, link)| link.leave_reason.is_none() && !link.identity.is_gateway())
            .filter_map(|(player, link)| {
                let end_offset = self.replicated.get_player(player)?.updates.get_end_offset();
                Some((end_offset.saturating_sub(link.updates.get_received_offset()), player))
            })
            .collect();
        let mut total_bytes: u64 = backlogs.iter().map(|&(byte_count, _)| byte_count).sum();
        backlogs.sort_unstable_by_key(|&backlog| Reverse(backlog));
        for (byte_count, player) in backlogs {
            if total_bytes <= REDUCED_BACKLOG_BYTES {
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
