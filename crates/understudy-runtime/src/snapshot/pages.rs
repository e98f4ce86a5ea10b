//! Access to guest pages by index, whatever their protection.

use std::ops::Range;

use crate::memory::{PAGE_BYTES, Protection, Region, host};

pub fn convert_to_addresses(pages: &Range<u64>) -> Range<u64> {
    pages.start * PAGE_BYTES..pages.end * PAGE_BYTES
}

pub fn get_region_pages(region: &Region) -> Range<u64> {
    region.start / PAGE_BYTES..region.end / PAGE_BYTES
}

/// Returns each of the ascending `regions` that overlaps `pages`, with the pages in common.
pub fn iterate_overlaps(
    regions: &[Region],
    pages: Range<u64>,
) -> impl Iterator<Item = (&Region, Range<u64>)> {
    let first_index = regions.partition_point(|region| get_region_pages(region).end <= pages.start);
    regions[first_index..].iter().map_while(move |region| {
        let region_pages = get_region_pages(region);
        let overlap = region_pages.start.max(pages.start)..region_pages.end.min(pages.end);
        (!overlap.is_empty()).then_some((region, overlap))
    })
}

/// Pages of one mapped region, accessible until this is dropped. No guest code runs meanwhile.
pub struct PageAccess {
    addresses: Range<u64>,
    is_writable: bool,
    original_protection: Option<Protection>,
}

impl PageAccess {
    pub fn open_readable(region: &Region, pages: &Range<u64>) -> Self {
        Self::open_pages(region, pages, false)
    }

    pub fn open_writable(region: &Region, pages: &Range<u64>) -> Self {
        Self::open_pages(region, pages, true)
    }

    fn open_pages(region: &Region, pages: &Range<u64>, is_writable: bool) -> Self {
        let addresses = convert_to_addresses(pages);
        assert!(region.start <= addresses.start && addresses.end <= region.end);
        let protection = region.protection;
        let is_accessible =
            if is_writable { protection.is_writable() } else { protection.is_readable() };
        if !is_accessible {
            host::protect_range(addresses.clone(), Protection::READ_WRITE);
        }
        Self { addresses, is_writable, original_protection: (!is_accessible).then_some(protection) }
    }

    pub fn get_bytes(&self) -> &[u8] {
        let length = (self.addresses.end - self.addresses.start) as usize;
        // SAFETY: `open_pages` made the range readable, and it holds no Rust value.
        unsafe { std::slice::from_raw_parts(self.addresses.start as *const u8, length) }
    }

    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        assert!(self.is_writable);
        let length = (self.addresses.end - self.addresses.start) as usize;
        // SAFETY: `open_pages` made the range writable, and it holds no Rust value. Callers keep
        // one writable access at a time.
        unsafe { std::slice::from_raw_parts_mut(self.addresses.start as *mut u8, length) }
    }
}

impl Drop for PageAccess {
    fn drop(&mut self) {
        if let Some(protection) = self.original_protection {
            host::protect_range(self.addresses.clone(), protection);
        }
    }
}
