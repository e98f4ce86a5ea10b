//! A table with an entry for each process, of which one is selected.

use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};
use understudy_protocol::prefetch::PrefetchList;

use crate::id_table::IdTable;

/// A map that dereferences to its selected entry, so that a syscall needs no lookup.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProcessTable<T> {
    entries: IdTable<u32, T>,
    selected_id: u32,
    selected_index: usize,
}

impl<T> ProcessTable<T> {
    /// Creates a table whose only entry is selected.
    pub fn new(id: u32, value: T) -> Self {
        let mut table = Self { entries: IdTable::default(), selected_id: id, selected_index: 0 };
        table.insert_entry(id, value);
        table
    }

    /// Returns the id of the selected entry.
    #[inline]
    pub fn get_selected_id(&self) -> u32 {
        self.selected_id
    }

    /// Selects the entry `id`. Without that entry, a dereference panics.
    pub fn select_entry(&mut self, id: u32) {
        self.selected_id = id;
        self.selected_index = self.entries.get_ids().binary_search(&id).unwrap_or(usize::MAX);
    }

    /// Adds the entry `id`, which must be absent.
    pub fn insert_entry(&mut self, id: u32, value: T) {
        self.entries.get_or_insert_with(id, || value);
        self.select_entry(self.selected_id);
    }

    /// Removes and returns the entry `id`.
    pub fn remove_entry(&mut self, id: u32) -> Option<T> {
        let value = self.entries.remove(id);
        self.select_entry(self.selected_id);
        value
    }

    /// Returns the entry `id`.
    pub fn get(&self, id: u32) -> Option<&T> {
        self.entries.get(id)
    }

    /// Returns the entry `id`.
    pub fn get_mut(&mut self, id: u32) -> Option<&mut T> {
        self.entries.get_mut(id)
    }

    /// Returns the ids in ascending order.
    pub fn get_ids(&self) -> &[u32] {
        self.entries.get_ids()
    }

    /// Returns the number of entries.
    pub fn get_count(&self) -> usize {
        self.get_ids().len()
    }

    /// Returns the entries in the order of their ids.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (u32, &T)> {
        self.get_ids().iter().copied().zip(self.entries.get_values())
    }

    /// Returns the entries in the order of their ids.
    pub fn iterate_entries_mut(&mut self) -> impl Iterator<Item = (u32, &mut T)> {
        self.entries.iterate_entries_mut()
    }

    /// Adds the ids and the selected entry to `list`.
    pub fn list_working_set(&self, list: &mut PrefetchList) {
        list.add_slice(self.get_ids());
        list.add_value(&**self);
    }
}

impl<T> Deref for ProcessTable<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.entries.get_values()[self.selected_index]
    }
}

impl<T> DerefMut for ProcessTable<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.entries.get_values_mut()[self.selected_index]
    }
}
