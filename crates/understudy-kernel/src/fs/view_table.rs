//! The table of views: which bytes of which file each mapped range shows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::node::NodeId;
use super::view_times::BlockHashes;
use crate::open_file::FileId;

/// The node, class, offset and address of a view. The class is the binary logarithm of the length,
/// plus `FIRST_WRITER_CLASS` for a writer. It bounds how far before a range an overlapping view starts.
type IndexKey = (NodeId, u32, u64, u64);
const FIRST_WRITER_CLASS: u32 = u64::BITS;

/// A page-aligned range of guest memory that maps a regular file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct View {
    pub node: NodeId,
    /// The description that was passed to `mmap`.
    pub open_file: FileId,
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

    fn get_index_key(&self) -> IndexKey {
        let first_class = if self.is_writer() { FIRST_WRITER_CLASS } else { 0 };
        (self.node, first_class + self.length.ilog2(), self.offset, self.address)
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
    offset_index: BTreeSet<IndexKey>,
    addresses_by_open_file: BTreeSet<(FileId, u64)>,
    /// The unmapped view whose pages the runtime may have retained, until any file changes or its
    /// node is freed.
    pub retained_view: Option<View>,
    pub block_hashes: BlockHashes,
    /// The addresses of the private pages that have differed from their file, and so no longer follow it.
    pub detached_pages: BTreeSet<u64>,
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
        self.iterate_candidates(node, 0, offsets.clone())
            .filter_map(move |view| view.restrict_offsets(offsets.clone()))
    }

    /// Like [`Self::iterate_by_offset`], for the writers only.
    pub fn iterate_writers(&self, node: NodeId, offsets: Range<u64>) -> impl Iterator<Item = View> {
        self.iterate_candidates(node, FIRST_WRITER_CLASS, offsets.clone())
            .filter_map(move |view| view.restrict_offsets(offsets.clone()))
    }

    /// Returns the views of `node`, from `first_class` on, that may overlap `offsets`.
    fn iterate_candidates(
        &self,
        node: NodeId,
        first_class: u32,
        offsets: Range<u64>,
    ) -> impl Iterator<Item = View> {
        let find_class = move |min_class| {
            let &(other, class, ..) = self.offset_index.range((node, min_class, 0, 0)..).next()?;
            (other == node).then_some(class)
        };
        let first_class = find_class(first_class).filter(|_| !offsets.is_empty());
        std::iter::successors(first_class, move |class| find_class(class + 1))
            .flat_map(move |class| {
                let max_length = u64::MAX >> (u64::BITS - 1 - class % FIRST_WRITER_CLASS);
                let start = offsets.start.saturating_sub(max_length);
                self.offset_index.range((node, class, start, 0)..(node, class, offsets.end, 0))
            })
            .map(|(.., address)| self.views[address])
    }

    /// Removes and returns the detached pages within `addresses`.
    pub fn take_detached_pages(&mut self, addresses: Range<u64>) -> Vec<u64> {
        self.detached_pages.extract_if(addresses, |_| true).collect()
    }

    /// Returns whether any view was created through `open_file`.
    pub fn uses_open_file(&self, open_file: FileId) -> bool {
        self.addresses_by_open_file.range((open_file, 0)..=(open_file, u64::MAX)).next().is_some()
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
        if let Some((_, &previous)) = self.views.range(..view.address).next_back()
            && previous.is_continued_by(view)
        {
            self.remove_part(previous);
            view = View { length: previous.length + view.length, ..previous };
        }
        self.views.insert(view.address, view);
        self.offset_index.insert(view.get_index_key());
        self.addresses_by_open_file.insert((view.open_file, view.address));
    }

    /// Removes `part`, which lies within one view.
    pub fn remove_part(&mut self, part: View) {
        let (_, &view) = self.views.range(..=part.address).next_back().expect("the view exists");
        self.views.remove(&view.address);
        self.offset_index.remove(&view.get_index_key());
        self.addresses_by_open_file.remove(&(view.open_file, view.address));
        for addresses in [0..part.address, part.get_addresses().end..u64::MAX] {
            if let Some(rest) = view.restrict_addresses(addresses) {
                self.insert_view(rest);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lookup_visits_only_the_views_near_its_offsets() {
        let mut table = ViewTable::default();
        for index in 0..2_000 {
            let page_count = if index == 0 { 2_000 } else { 1 + index % 7 };
            table.insert_view(View {
                node: 1,
                open_file: 0,
                address: index << 32,
                length: page_count << 12,
                offset: index << 12,
                is_shared: true,
                allows_writing: true,
                was_writable: index % 2 == 0,
            });
        }
        for offsets in (0..2_010).map(|page| page << 12..(page << 12) + 1) {
            let overlaps =
                table.views.values().filter_map(|view| view.restrict_offsets(offsets.clone()));
            let expected: Vec<_> = overlaps.collect();
            let mut actual: Vec<_> = table.iterate_by_offset(1, offsets.clone()).collect();
            actual.sort_by_key(|view| view.address);
            assert_eq!(actual, expected);
            let writer_count = expected.into_iter().filter(View::is_writer).count();
            assert_eq!(table.iterate_writers(1, offsets.clone()).count(), writer_count);
            assert!(table.iterate_candidates(1, 0, offsets).count() < 16);
        }
    }
}
