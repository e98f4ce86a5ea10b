//! A table that assigns the lowest free index.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

/// A table whose size follows its highest occupied index, not its history.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Slab<T> {
    slots: Vec<Option<T>>,
    free_indexes: BTreeSet<u32>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), free_indexes: BTreeSet::new() }
    }
}

impl<T> Slab<T> {
    /// Returns one more than the highest occupied index.
    pub fn get_end(&self) -> u32 {
        self.slots.len() as u32
    }

    /// Returns the lowest free index that is at least `minimum`.
    pub fn find_free_index(&self, minimum: u32) -> u32 {
        self.free_indexes.range(minimum..).next().copied().unwrap_or(self.get_end().max(minimum))
    }

    pub fn insert(&mut self, value: T) -> u32 {
        let index = self.find_free_index(0);
        self.replace(index, value);
        index
    }

    /// Stores `value` at `index`, and returns the previous value.
    pub fn replace(&mut self, index: u32, value: T) -> Option<T> {
        if index >= self.get_end() {
            self.free_indexes.extend(self.get_end()..index);
            self.slots.resize_with(index as usize + 1, || None);
        }
        self.free_indexes.remove(&index);
        self.slots[index as usize].replace(value)
    }

    pub fn remove(&mut self, index: u32) -> Option<T> {
        let value = self.slots.get_mut(index as usize)?.take()?;
        self.free_indexes.insert(index);
        while self.slots.pop_if(|slot| slot.is_none()).is_some() {
            self.free_indexes.pop_last();
        }
        Some(value)
    }

    pub fn get(&self, index: u32) -> Option<&T> {
        self.slots.get(index as usize)?.as_ref()
    }

    pub fn get_mut(&mut self, index: u32) -> Option<&mut T> {
        self.slots.get_mut(index as usize)?.as_mut()
    }

    pub fn get_slots(&self) -> &[Option<T>] {
        &self.slots
    }

    pub fn iterate_entries(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..).zip(&self.slots).filter_map(|(index, slot)| Some((index, slot.as_ref()?)))
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        self.get(index).expect("a stored index refers to an occupied slot")
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        self.get_mut(index).expect("a stored index refers to an occupied slot")
    }
}
