//! The sessions whose end is logged. They are replicated, so any primary can repeat a close packet.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use understudy_protocol::player::message::Close;
use understudy_protocol::player::packet::SessionIdentity;

use super::PlayerSessions;
use super::link::Link;

/// The oldest session is evicted beyond this count. Each takes 80 bytes of memory, and about 35 bytes of a seed.
const MAX_ENDED_SESSION_COUNT: usize = 1024;

/// The oldest digest is dropped beyond this count, which invalidates the join cookies from before the end
/// of its session. It is 4 s of the highest measured rate of ends.
const MAX_DIGEST_COUNT: usize = 32_768;

/// A collision costs a join one more challenge. A proxy puts the tag of a client at the start of the salt.
fn compute_digest(identity: &SessionIdentity) -> u32 {
    u128::from_be_bytes(identity.salt) as u32
}

/// The latest ended sessions.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct EndedSessions {
    /// Oldest first. Only an authentic join or query of an absent session searches it.
    sessions: VecDeque<(SessionIdentity, Close)>,
    evicted_count: u32,
    /// Those of the latest evicted sessions, oldest first. No seed needs them, since a cookie names its epoch.
    #[serde(skip)]
    evicted_digests: VecDeque<u32>,
}

impl EndedSessions {
    pub(super) fn add_session(&mut self, identity: SessionIdentity, close: Close) {
        if self.sessions.len() >= MAX_ENDED_SESSION_COUNT
            && let Some((evicted, _)) = self.sessions.pop_front()
        {
            if self.evicted_digests.len() == MAX_DIGEST_COUNT {
                self.evicted_digests.pop_front();
            }
            self.evicted_digests.push_back(compute_digest(&evicted));
            self.evicted_count = self.evicted_count.saturating_add(1);
        }
        self.sessions.push_back((identity, close));
    }

    pub(super) fn find_close(&self, identity: &SessionIdentity) -> Option<&Close> {
        self.sessions.iter().rfind(|(candidate, _)| candidate == identity).map(|(_, close)| close)
    }

    /// Returns whether `identity` may be among the evicted sessions that ended after the first `ended_count`.
    pub(super) fn may_have_evicted(&self, identity: &SessionIdentity, ended_count: u64) -> bool {
        let later_count = self.get_evicted_count().saturating_sub(ended_count) as usize;
        self.evicted_digests.len().checked_sub(later_count).is_none_or(|start_index| {
            self.evicted_digests.range(start_index..).any(|&it| it == compute_digest(identity))
        })
    }

    pub(super) fn get_evicted_count(&self) -> u64 {
        self.evicted_count.into()
    }

    /// Returns the number of sessions that have ended, including the evicted ones.
    pub(super) fn get_total_count(&self) -> u64 {
        self.get_evicted_count() + self.sessions.len() as u64
    }
}

impl PlayerSessions {
    /// Returns whether a player has sent a packet since its latest check, or a gateway has a session.
    pub fn has_responsive_session(&self) -> bool {
        let is_responsive = |link: &Link| link.idle_check_count == 0 || link.identity.is_gateway();
        self.primary.is_some() && self.links.get_values().iter().any(is_responsive)
    }

    /// Keeps all later close packets for [`Self::repeat_final_closes`].
    pub fn keep_final_closes(&mut self) {
        self.admission.final_closes.get_or_insert_default();
    }

    /// Queues the kept close packets once more. Returns whether there is one.
    pub fn repeat_final_closes(&mut self) -> bool {
        let closes = self.admission.final_closes.replace(Vec::new()).unwrap_or_default();
        let has_closes = !closes.is_empty();
        for (destination, identity, close) in closes {
            self.admission.queue_close(destination, identity, close);
        }
        has_closes
    }
}
