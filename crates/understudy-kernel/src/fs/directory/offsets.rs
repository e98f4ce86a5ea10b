//! The offsets of directory entries, which `telldir` returns.
//!
//! A listing is in name order, so a position is a name, and an offset stands for the name that precedes
//! it. Offsets are assigned in ascending order when a listing starts, and are never reused.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::IMPLICIT_ENTRY_COUNT;
use crate::fs::node::NodeId;

/// The number of removed entries whose offsets stay valid. The oldest is dropped on overflow.
const MAX_REMOVED_COUNT: usize = 1 << 18;
/// The same when a listing starts and no other open file of the directory can hold an offset.
const MAX_IDLE_REMOVED_COUNT: usize = 1024;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct EntryOffsets {
    offsets: BTreeMap<ByteBuf, u64>,
    removed_entries: VecDeque<(ByteBuf, u64)>,
    assigned_count: u64,
}

impl EntryOffsets {
    /// Returns the lowest offset that has not been assigned.
    pub(super) fn get_end(&self) -> u64 {
        IMPLICIT_ENTRY_COUNT + 1 + self.assigned_count
    }

    /// Gives an offset to each of `entries` that has none.
    pub(super) fn assign_offsets(&mut self, entries: &BTreeMap<ByteBuf, NodeId>) {
        // Entries of `/proc` disappear without a call of `remove_entry`.
        let removed_entries = self.offsets.extract_if(.., |name, _| !entries.contains_key(name));
        self.removed_entries.extend(removed_entries);
        self.limit_removed_entries(MAX_REMOVED_COUNT);
        for name in entries.keys() {
            if !self.offsets.contains_key(name) {
                self.offsets.insert(name.clone(), self.get_end());
                self.assigned_count += 1;
            }
        }
    }

    /// Makes a later entry of this `name` a new one.
    pub fn remove_entry(&mut self, name: &[u8]) {
        self.removed_entries.extend(self.offsets.remove_entry(Bytes::new(name)));
        self.limit_removed_entries(MAX_REMOVED_COUNT);
    }

    pub(super) fn drop_idle_entries(&mut self) {
        self.limit_removed_entries(MAX_IDLE_REMOVED_COUNT);
    }

    fn limit_removed_entries(&mut self, count: usize) {
        self.removed_entries.drain(..self.removed_entries.len().saturating_sub(count));
    }

    pub(super) fn find_name(&self, offset: u64) -> Option<&ByteBuf> {
        let removed_entries = self.removed_entries.iter().map(|(name, offset)| (name, offset));
        let mut entries = removed_entries.rev().chain(&self.offsets);
        entries.find(|(_, other)| **other == offset).map(|(name, _)| name)
    }

    /// Returns the names that follow `name`, with their offsets.
    pub(super) fn iterate_after<'a>(
        &'a self,
        name: &[u8],
    ) -> impl Iterator<Item = (&'a ByteBuf, u64)> + use<'a> {
        let range = (Bound::Excluded(Bytes::new(name)), Bound::Unbounded);
        self.offsets.range::<Bytes, _>(range).map(|(name, &offset)| (name, offset))
    }
}
