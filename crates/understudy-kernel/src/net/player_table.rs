//! The table of present players.

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::PlayerIndex;

/// A map with its keys in one sorted array. Every packet needs a lookup and a step starts with cold
/// caches, so a search reads 4 cache lines for 64 players, and no pointer.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PlayerTable<T> {
    players: Vec<PlayerIndex>,
    values: Vec<T>,
}

impl<T> Default for PlayerTable<T> {
    fn default() -> Self {
        Self { players: Vec::new(), values: Vec::new() }
    }
}

impl<T> PlayerTable<T> {
    /// Players join in ascending order, so the position is known unless an earlier one has left.
    fn find_position(&self, player: PlayerIndex) -> Option<usize> {
        let position = player.0.wrapping_sub(self.players.first()?.0) as usize;
        if self.players.get(position) == Some(&player) {
            return Some(position);
        }
        self.players.binary_search(&player).ok()
    }

    pub fn get(&self, player: PlayerIndex) -> Option<&T> {
        self.values.get(self.find_position(player)?)
    }

    pub fn get_mut(&mut self, player: PlayerIndex) -> Option<&mut T> {
        let position = self.find_position(player)?;
        self.values.get_mut(position)
    }

    /// Adds `player`, which must be absent.
    pub fn insert(&mut self, player: PlayerIndex, value: T) {
        let index = self.players.partition_point(|&other| other < player);
        self.players.insert(index, player);
        self.values.insert(index, value);
    }

    pub fn remove(&mut self, player: PlayerIndex) -> Option<T> {
        let index = self.find_position(player)?;
        self.players.remove(index);
        Some(self.values.remove(index))
    }
}
