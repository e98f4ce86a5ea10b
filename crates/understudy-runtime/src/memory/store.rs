//! The addresses of the data of written files.
//!
//! The store is one region that only grows, so its use has no effect on the size of the region table.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{AddressSpace, GUEST_END, Protection, Region, RegionKind, STORE_START, host};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Store {
    mapped_bytes: u64,
    /// The addresses of the freed allocations, by length. The kernel uses only a few lengths.
    free_lists: BTreeMap<u64, Vec<u64>>,
}

impl AddressSpace {
    /// Returns the address of `length` zero bytes, or `None` if the store has no addresses left.
    pub fn allocate_store(&mut self, length: u64) -> Option<u64> {
        if let Some(address) = self.store.free_lists.get_mut(&length).and_then(Vec::pop) {
            return Some(address);
        }
        let start = STORE_START + self.store.mapped_bytes;
        let range = Some(start..start + length).filter(|range| range.end <= GUEST_END)?;
        self.store.mapped_bytes += length;
        host::map_anonymous(range.clone(), Protection::READ_WRITE);
        self.insert_region(Region::new(range, Protection::READ_WRITE, RegionKind::SparseStore));
        Some(start)
    }

    /// Frees the pages of one whole allocation.
    pub fn free_store(&mut self, address: u64, length: u64) {
        host::discard_range(address..address + length);
        self.store.free_lists.entry(length).or_default().push(address);
    }
}
