//! A map from players to values that are stored contiguously.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer};
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::prefetch::prefetch_value;

/// A map whose lookup reads one index entry while no player has left, and searches a compact index
/// otherwise. Caches are cold on a full host, so each avoided pointer saves a memory access.
#[derive(Debug)]
pub(super) struct PlayerTable<T> {
    /// Each player and its position in `values`, sorted by player.
    index: Vec<(PlayerIndex, u32)>,
    /// The first player of `index`.
    first_player: PlayerIndex,
    values: Vec<T>,
    /// The player of each value.
    players: Vec<PlayerIndex>,
}

impl<T> Default for PlayerTable<T> {
    fn default() -> Self {
        Self {
            index: Vec::new(),
            first_player: PlayerIndex(0),
            values: Vec::new(),
            players: Vec::new(),
        }
    }
}

impl<T> PlayerTable<T> {
    /// Returns the position of `player` in `index`, or the position at which it belongs.
    fn search_index(&self, player: PlayerIndex) -> Result<usize, usize> {
        let position = player.0.wrapping_sub(self.first_player.0) as usize;
        match self.index.get(position) {
            Some(entry) if entry.0 == player => Ok(position),
            _ => self.index.binary_search_by_key(&player, |entry| entry.0),
        }
    }

    fn find_slot(&self, player: PlayerIndex) -> Option<usize> {
        Some(self.index[self.search_index(player).ok()?].1 as usize)
    }

    pub(super) fn get(&self, player: PlayerIndex) -> Option<&T> {
        self.find_slot(player).map(|slot| &self.values[slot])
    }

    pub(super) fn get_mut(&mut self, player: PlayerIndex) -> Option<&mut T> {
        self.find_slot(player).map(|slot| &mut self.values[slot])
    }

    pub(super) fn insert(&mut self, player: PlayerIndex, value: T) {
        match self.search_index(player) {
            Ok(position) => self.values[self.index[position].1 as usize] = value,
            Err(position) => {
                self.index.insert(position, (player, self.values.len() as u32));
                self.first_player = self.index[0].0;
                self.values.push(value);
                self.players.push(player);
            }
        }
    }

    pub(super) fn remove(&mut self, player: PlayerIndex) -> Option<T> {
        let (_, slot) = self.index.remove(self.search_index(player).ok()?);
        self.first_player = self.index.first().map_or(player, |entry| entry.0);
        self.players.swap_remove(slot as usize);
        if let Some(&moved_player) = self.players.get(slot as usize) {
            let position = self.search_index(moved_player).expect("every value has an index entry");
            self.index[position].1 = slot;
        }
        let value = self.values.swap_remove(slot as usize);
        if self.values.capacity() > 4 * self.values.len() {
            self.values.shrink_to(2 * self.values.len());
        }
        Some(value)
    }

    /// Starts to load the whole table.
    pub(super) fn prefetch_entries(&self) {
        prefetch_value(&self.index[..]);
        prefetch_value(&self.values[..]);
    }

    /// Returns the values, in an order that depends on the history of the table.
    pub(super) fn get_values(&self) -> &[T] {
        &self.values
    }

    /// Returns the players, in the order of [`Self::get_values`].
    pub(super) fn get_players(&self) -> &[PlayerIndex] {
        &self.players
    }

    /// Returns the entries in the order of [`Self::get_values`].
    pub(super) fn iterate_mut(&mut self) -> impl Iterator<Item = (PlayerIndex, &mut T)> {
        self.players.iter().copied().zip(&mut self.values)
    }

    /// Returns the entries from `first_player` on, sorted by player.
    pub(super) fn iterate_from(
        &self,
        first_player: PlayerIndex,
    ) -> impl Iterator<Item = (PlayerIndex, &T)> {
        let (Ok(position) | Err(position)) = self.search_index(first_player);
        self.index[position..].iter().map(|&(player, slot)| (player, &self.values[slot as usize]))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for PlayerTable<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut table = Self::default();
        for (player, value) in BTreeMap::deserialize(deserializer)? {
            table.insert(player, value);
        }
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn behaves_like_a_sorted_map() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut table, mut expected) = (PlayerTable::default(), BTreeMap::new());
        for value in 0..20_000 {
            let player = PlayerIndex(random.u32(..40));
            if random.usize(..1000) < value % 1000 {
                assert_eq!(table.remove(player), expected.remove(&player));
            } else {
                table.insert(player, value);
                expected.insert(player, value);
            }
            let player = PlayerIndex(random.u32(..40));
            assert_eq!(table.get(player), expected.get(&player));
            assert!(
                table
                    .iterate_from(player)
                    .eq(expected.range(player..).map(|(&key, value)| (key, value)))
            );
            assert!(table.iterate_mut().all(|(player, value)| expected[&player] == *value));
        }
    }
}
