//! The regions that recent accesses have hit.
//!
//! One `recvmmsg` makes hundreds of accesses, nearly all to the stack, the heap and one or two buffers.

use std::cell::Cell;
use std::ops::Range;

use super::Region;

const ENTRY_COUNT: usize = 4;

#[derive(Debug, Clone, Copy, Default)]
struct Entry {
    start: u64,
    end: u64,
    is_writable: bool,
}

/// Readable regions, newest first. It must be cleared whenever a region shrinks or changes.
#[derive(Debug, Default)]
pub(super) struct AccessCache([Cell<Entry>; ENTRY_COUNT]);

impl AccessCache {
    /// Returns whether `range` is known to allow the access.
    #[inline]
    pub(super) fn allows_access(&self, range: &Range<u64>, is_write: bool) -> bool {
        self.0.iter().map(Cell::get).any(|entry| {
            entry.start <= range.start && range.end <= entry.end && (entry.is_writable || !is_write)
        })
    }

    /// Returns whether `address` is in a region of the cache.
    #[inline]
    pub(super) fn contains_address(&self, address: u64) -> bool {
        self.0.iter().map(Cell::get).any(|entry| (entry.start..entry.end).contains(&address))
    }

    /// Adds the readable `region` in place of the oldest entry.
    pub(super) fn add_region(&self, region: &Region) {
        let is_writable = region.protection.is_writable();
        let mut entry = Entry { start: region.start, end: region.end, is_writable };
        for cell in &self.0 {
            entry = cell.replace(entry);
        }
    }
}
