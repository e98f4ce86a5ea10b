//! The replacement of a session by one that another relay has opened for the same client.
//!
//! The join of the successor and the end of its predecessor are in one record, so every replica has at most one
//! session for a source after each step.

use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::player::CloseReason;
use understudy_protocol::player::source::SourceId;

use super::PlayerSessions;

impl PlayerSessions {
    /// Returns the session of `player_id` that has `source_id` and is not leaving.
    fn find_predecessor(&self, player_id: u64, source_id: SourceId) -> Option<PlayerIndex> {
        let sources = self.primary.as_ref()?.source_ids.iter();
        sources.filter(|(_, id)| **id == source_id).map(|(&player, _)| player).find(|&player| {
            self.links.get(player).is_some_and(|link| {
                link.identity.claims.player_id == player_id && link.leave_reason.is_none()
            })
        })
    }

    /// Returns whether a join with `source_id` frees a session. One whose own join is not committed does not count,
    /// so that a series of replacements during a freeze stays within the limits.
    pub(super) fn replaces_session(&self, player_id: u64, source_id: Option<SourceId>) -> bool {
        let predecessor = source_id.and_then(|id| self.find_predecessor(player_id, id));
        predecessor.and_then(|player| self.links.get(player)).is_some_and(|link| link.is_accepted)
    }

    /// Gives `source_id` to the new session `player`, and ends the session of `player_id` that has it.
    pub(super) fn assign_source(
        &mut self,
        player: PlayerIndex,
        player_id: u64,
        source_id: SourceId,
    ) {
        if let Some(predecessor) = self.find_predecessor(player_id, source_id)
            && let Some(link) = self.links.get_mut(predecessor)
        {
            link.request_leave(CloseReason::Replaced);
            self.advance_link(predecessor);
        }
        if let Some(primary) = &mut self.primary {
            primary.source_ids.insert(player, source_id);
        }
    }
}
