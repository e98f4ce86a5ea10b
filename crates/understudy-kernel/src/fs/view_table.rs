//! The table of views: which bytes of which file each mapped range shows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::node::NodeId;

/// A page-aligned range of guest memory that maps a regular file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct View {
    pub node: NodeId,
    pub address: u64,
    pub length: u64,
    pub offset: u64,
    pub is_shared: bool,
    /// Whether `mprotect` may make it writable.
    pub allows_writing: bool,
    /// Whether the program may have stored to it.
    pub was_writable: bool,
}

impl View {
    pub fn get_addresses(&self) -> Range<u64> {
        self.address..self.address + self.length
    }

    pub fn get_offsets(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }

    /// Returns whether its pages may hold changes of the file that the store lacks.
    pub fn is_writer(&self) -> bool {
        self.is_shared && self.was_writable
    }

    /// Returns the part that shows `offsets` of the file, if any.
    pub fn restrict_offsets(self, offsets: Range<u64>) -> Option<Self> {
        let offset = self.offset.max(offsets.start);
        let length = self.get_offsets().end.min(offsets.end).saturating_sub(offset);
        (length > 0).then(|| Self {
            address: self.address + (offset - self.offset),
            length,
            offset,
            ..self
        })
    }

    /// Returns the part within `addresses`, if any.
    pub fn restrict_addresses(self, addresses: Range<u64>) -> Option<Self> {
        let [start, end] = [addresses.start, addresses.end]
            .map(|address| self.offset + address.saturating_sub(self.address).min(self.length));
        self.restrict_offsets(start..end)
    }

    fn is_continued_by(self, next: Self) -> bool {
        let (address, offset) = (self.get_addresses().end, self.get_offsets().end);
        next == Self { address, offset, length: next.length, ..self }
    }
}

/// Disjoint views.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ViewTable {
    views: BTreeMap<u64, View>,
    addresses_by_node: BTreeSet<(NodeId, u64)>,
    /// The unmapped view whose pages the runtime may have retained, until any file changes or its
    /// node is freed.
    pub retained_view: Option<View>,
}

impl ViewTable {
    pub fn get_count(&self) -> usize {
        self.views.len()
    }

    /// Returns the parts of the views of `node` that show `offsets`.
    pub fn iterate_by_offset(
        &self,
        node: NodeId,
        offsets: Range<u64>,
    ) -> impl Iterator<Item = View> {
        let keys = self.addresses_by_node.range((node, 0)..=(node, u64::MAX));
        keys.filter_map(move |(_, address)| self.views[address].restrict_offsets(offsets.clone()))
    }

    /// Returns the parts of the views that are within `addresses`, in ascending order.
    pub fn list_by_address(&self, addresses: Range<u64>) -> Vec<View> {
        let previous = self.views.range(..addresses.start).next_back();
        let views = previous.into_iter().chain(self.views.range(addresses.clone()));
        views.filter_map(|(_, view)| view.restrict_addresses(addresses.clone())).collect()
    }

    /// Adds `view` at free addresses, merged with its neighbours where possible.
    pub fn insert_view(&mut self, mut view: View) {
        if let Some(&next) = self.views.get(&view.get_addresses().end)
            && view.is_continued_by(next)
        {
            self.remove_part(next);
            view.length += next.length;
        }
        match self.views.range_mut(..view.address).next_back() {
            Some((_, previous)) if previous.is_continued_by(view) => previous.length += view.length,
            _ => {
                self.views.insert(view.address, view);
                self.addresses_by_node.insert((view.node, view.address));
            }
        }
    }

    /// Removes `part`, which lies within one view.
    pub fn remove_part(&mut self, part: View) {
        let (_, &view) = self.views.range(..=part.address).next_back().expect("the view exists");
        self.views.remove(&view.address);
        self.addresses_by_node.remove(&(view.node, view.address));
        for addresses in [0..part.address, part.get_addresses().end..u64::MAX] {
            if let Some(rest) = view.restrict_addresses(addresses) {
                self.insert_view(rest);
            }
        }
    }
}
