//! The regions of several processes in the one table: their owners, parking and copies.

use std::ops::Range;

use understudy_kernel::Errno;

use super::{
    AddressSpace, Backing, ContentSource, Inheritance, PAGE_BYTES, Region, RegionKind, SpaceId,
    host,
};
use crate::snapshot::{PageAccess, get_region_pages, list_private_pages};

/// Returns the offsets in `region` of the pages that may differ from its backing. They differ between replicas,
/// but only in anonymous pages of zeros.
fn list_private_offsets(region: &Region) -> Vec<Range<usize>> {
    if !region.was_writable || region.alias_offset.is_some() {
        return Vec::new();
    }
    let parts = list_private_pages(&region.get_range(), region.backing != Backing::Anonymous)
        .unwrap_or_else(|error| panic!("cannot scan region {:x?}: {error}", region.get_range()));
    let get_offset = |address: u64| (address - region.start) as usize;
    parts.into_iter().map(|part| get_offset(part.start)..get_offset(part.end)).collect()
}

impl AddressSpace {
    /// Returns the regions of the space `id`, in the order of their host addresses.
    pub fn iterate_space(&self, id: SpaceId) -> impl Iterator<Item = &Region> {
        self.iterate_regions().filter(move |region| region.space_id == id)
    }

    #[inline]
    pub fn has_parked_regions(&self, id: SpaceId) -> bool {
        self.parked_space_ids.contains(&id)
    }

    /// Records that the space `id` has no parked region any more.
    pub fn mark_resident(&mut self, id: SpaceId) {
        self.parked_space_ids.remove(&id);
    }

    /// Moves the whole regions in `range` to the free range at `destination`. They keep their guest addresses.
    pub fn relocate_range(&mut self, range: Range<u64>, destination: u64) {
        let (distance, mut space_id) = (destination.wrapping_sub(range.start), None);
        self.update_regions(range, |region| {
            host::move_range(region.get_range(), region.start.wrapping_add(distance));
            region.shift_on_host(distance);
            space_id = Some(region.space_id);
        });
        self.parked_space_ids.extend(space_id);
    }

    /// Gives the regions in `range` to the space `id`.
    pub fn assign_range(&mut self, range: Range<u64>, id: SpaceId) {
        self.update_regions(range, |region| region.space_id = id);
    }

    /// Sets what a child gets of the anonymous regions in `range`. Those of files may hold patches, and are copied.
    pub fn set_inheritance(
        &mut self,
        range: Range<u64>,
        inheritance: Inheritance,
    ) -> Result<(), Errno> {
        let is_private = |region: &Region| {
            region.backing == Backing::Anonymous
                && !matches!(region.kind, RegionKind::Shared | RegionKind::FileCopy)
        };
        if inheritance == Inheritance::Wipe
            && !self.iterate_overlapping(range.clone()).all(is_private)
        {
            return Err(Errno(libc::EINVAL));
        }
        self.check_unmapping(range.clone())?;
        self.update_regions(range, |region| {
            if region.backing == Backing::Anonymous && region.kind != RegionKind::Stub {
                region.inheritance = inheritance;
            }
        });
        Ok(())
    }

    /// Parks a copy of the resident `region` in the free range at `destination`. The copy of an alias has zeros.
    pub fn copy_region(
        &mut self,
        region: &Region,
        destination: u64,
        content: &mut dyn ContentSource,
    ) -> Result<(), Errno> {
        let mut copy = Region { alias_offset: None, ..region.clone() };
        copy.shift_on_host(destination.wrapping_sub(region.start));
        self.map_region(copy.clone(), content)?;
        self.parked_space_ids.insert(region.space_id);
        let parts = list_private_offsets(region);
        if !parts.is_empty() {
            let source = PageAccess::open_readable(region, &get_region_pages(region));
            let mut target = PageAccess::open_writable(&copy, &get_region_pages(&copy));
            for part in parts {
                let bytes = &mut target.get_bytes_mut()[part.clone()];
                host::populate_pages(bytes);
                bytes.copy_from_slice(&source.get_bytes()[part]);
            }
        }
        Ok(())
    }

    /// Returns whether `regions` have more than `max_bytes` of private anonymous pages that are not zero. Unlike their
    /// resident size, that is equal on all replicas.
    pub fn exceeds_size(&self, regions: &[Region], max_bytes: u64) -> bool {
        let anonymous = regions.iter().filter(|region| region.backing == Backing::Anonymous);
        let parts: Vec<_> =
            anonymous.map(|region| (region, list_private_offsets(region))).collect();
        let resident_bytes: usize = parts.iter().flat_map(|(_, parts)| parts).map(Range::len).sum();
        let mut byte_count = 0;
        resident_bytes as u64 > max_bytes
            && parts.into_iter().any(|(region, parts)| {
                let access = PageAccess::open_readable(region, &get_region_pages(region));
                let mut pages = (parts.into_iter()).flat_map(|part| {
                    access.get_bytes()[part].as_chunks::<{ PAGE_BYTES as usize }>().0
                });
                pages.any(|page| {
                    byte_count += if *page == [0; _] { 0 } else { PAGE_BYTES };
                    byte_count > max_bytes
                })
            })
    }

    /// Calls `visit` with the address of each page of the anonymous `region` that is not zero, in ascending order.
    pub fn visit_nonzero_pages(&self, region: &Region, mut visit: impl FnMut(u64)) {
        let parts = match region.alias_offset {
            Some(_) => Vec::from_iter(Some(0..(region.end - region.start) as usize)),
            None => list_private_offsets(region),
        };
        let access = PageAccess::open_readable(region, &get_region_pages(region));
        for offset in parts.into_iter().flat_map(|part| part.step_by(PAGE_BYTES as usize)) {
            if access.get_bytes()[offset..][..PAGE_BYTES as usize] != [0; PAGE_BYTES as usize] {
                visit(region.start + offset as u64);
            }
        }
    }

    /// Returns the readable bytes at `addresses` of the space `id`, which may be parked, or nothing.
    pub fn read_space(&self, id: SpaceId, addresses: Range<u64>) -> Vec<u8> {
        let mut regions = self.iterate_space(id);
        let region = regions.find(|region| region.get_guest_range().contains(&addresses.start));
        let address = addresses.start.wrapping_add(region.map_or(0, |it| it.parking_offset));
        let bytes = self.get_bytes(address, (addresses.end - addresses.start) as usize);
        region.and(bytes.ok()).unwrap_or_default().to_vec()
    }
}
