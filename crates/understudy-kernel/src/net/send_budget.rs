//! The unacknowledged bytes of all TCP players. Every agent of the match holds them, so beyond a budget the
//! send buffers shrink, as those of Linux do under memory pressure.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::PlayerIndex;

/// With `REDUCED_SEND_CAPACITY` for each session, this stays below the backlog at which an agent disconnects players.
const SEND_BUDGET_BYTES: u64 = 32 << 20;

/// An agent logs the acknowledgement of this many bytes at once.
pub(super) const REDUCED_SEND_CAPACITY: usize = 16 << 10;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Backlog {
    sent_byte_count: u64,
    acknowledged_byte_count: u64,
    /// Only an acknowledgement of this player clears it, so that no other event makes its socket writable.
    is_reduced: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct SendBudget {
    /// The players to which the program has written, until their leave, which may follow the close.
    backlogs: BTreeMap<PlayerIndex, Backlog>,
    total_bytes: u64,
    /// Whether the budget counts as exceeded whatever `total_bytes` is.
    pub has_memory_pressure: bool,
}

impl SendBudget {
    fn is_exceeded(&self) -> bool {
        self.has_memory_pressure || self.total_bytes > SEND_BUDGET_BYTES
    }

    pub fn is_reduced(&self, player: PlayerIndex) -> bool {
        self.backlogs.get(&player).is_some_and(|backlog| backlog.is_reduced)
    }

    /// Reduces the send buffer of `player` if the budget is exceeded.
    pub fn prepare_write(&mut self, player: PlayerIndex) {
        self.backlogs.entry(player).or_default().is_reduced |= self.is_exceeded();
    }

    pub fn count_sent_bytes(&mut self, player: PlayerIndex, byte_count: usize) {
        if let Some(backlog) = self.backlogs.get_mut(&player) {
            backlog.sent_byte_count += byte_count as u64;
            self.total_bytes += byte_count as u64;
        }
    }

    /// Records that `player` has received the first `byte_count` bytes of its updates.
    pub fn acknowledge_bytes(&mut self, player: PlayerIndex, byte_count: u64) {
        let Some(backlog) = self.backlogs.get_mut(&player) else { return };
        let byte_count = byte_count.clamp(backlog.acknowledged_byte_count, backlog.sent_byte_count);
        self.total_bytes -= byte_count - backlog.acknowledged_byte_count;
        backlog.acknowledged_byte_count = byte_count;
        let is_exceeded = self.is_exceeded();
        self.backlogs.entry(player).and_modify(|backlog| backlog.is_reduced &= is_exceeded);
    }

    pub fn remove_player(&mut self, player: PlayerIndex) {
        self.acknowledge_bytes(player, u64::MAX);
        self.backlogs.remove(&player);
    }
}
