//! The table of players or threads.

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::prefetch::PrefetchList;

/// An id that is assigned in ascending order.
pub trait SequentialId: Copy + Ord {
    /// Returns the position of the id in that order.
    fn get_number(self) -> u32;
}

impl SequentialId for u32 {
    fn get_number(self) -> u32 {
        self
    }
}

impl SequentialId for PlayerIndex {
    fn get_number(self) -> u32 {
        self.0
    }
}

/// A map with its keys in one sorted array. Every packet and syscall needs a lookup and a step starts
/// with cold caches, so a search reads 4 cache lines for 64 ids, and no pointer.
#[derive(Debug, Serialize, Deserialize)]
pub struct IdTable<I, T> {
    ids: Vec<I>,
    values: Vec<T>,
}

impl<I, T> Default for IdTable<I, T> {
    fn default() -> Self {
        Self { ids: Vec::new(), values: Vec::new() }
    }
}

impl<I: SequentialId, T> IdTable<I, T> {
    /// Returns the index of `id`, or that of its successor as the error. The index is known without
    /// a search unless an earlier id has been removed.
    #[inline]
    fn find_index(&self, id: I) -> Result<usize, usize> {
        let first_id = *self.ids.first().ok_or(0_usize)?;
        let index = id.get_number().wrapping_sub(first_id.get_number()) as usize;
        if self.ids.get(index) == Some(&id) { Ok(index) } else { self.ids.binary_search(&id) }
    }

    /// Returns the value of `id`.
    pub fn get(&self, id: I) -> Option<&T> {
        self.values.get(self.find_index(id).ok()?)
    }

    /// Returns the value of `id`.
    pub fn get_mut(&mut self, id: I) -> Option<&mut T> {
        let index = self.find_index(id).ok()?;
        self.values.get_mut(index)
    }

    /// Returns the value of `id`, which `create_value` supplies if it is absent.
    pub fn get_or_insert_with(&mut self, id: I, create_value: impl FnOnce() -> T) -> &mut T {
        let index = self.find_index(id).unwrap_or_else(|index| {
            self.ids.insert(index, id);
            self.values.insert(index, create_value());
            index
        });
        &mut self.values[index]
    }

    /// Removes and returns the value of `id`.
    pub fn remove(&mut self, id: I) -> Option<T> {
        let index = self.find_index(id).ok()?;
        self.ids.remove(index);
        Some(self.values.remove(index))
    }

    /// Returns the ids in ascending order.
    pub fn get_ids(&self) -> &[I] {
        &self.ids
    }

    /// Returns the values in the order of their ids.
    pub fn get_values(&self) -> &[T] {
        &self.values
    }

    /// Returns the values in the order of their ids.
    pub fn get_values_mut(&mut self) -> &mut [T] {
        &mut self.values
    }

    /// Returns the entries in the order of their ids.
    pub fn iterate_entries_mut(&mut self) -> impl Iterator<Item = (I, &mut T)> {
        self.ids.iter().copied().zip(&mut self.values)
    }

    /// Adds the first ids and values to `list`.
    pub fn list_working_set(&self, list: &mut PrefetchList) {
        list.add_slice(&self.ids);
        list.add_slice(&self.values);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn agrees_with_a_tree_after_random_operations() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut table, mut expected) = (IdTable::default(), BTreeMap::new());
        for value in 0..10_000 {
            let id = random.u32(100..120);
            match random.u8(..3) {
                0 => assert_eq!(table.remove(id), expected.remove(&id)),
                1 => assert_eq!(table.get(id), expected.get(&id)),
                _ => assert_eq!(
                    table.get_or_insert_with(id, || value),
                    expected.entry(id).or_insert(value)
                ),
            }
            assert!(table.get_ids().iter().zip(table.get_values()).eq(&expected));
        }
    }
}
