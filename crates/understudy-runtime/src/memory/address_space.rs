//! The table of regions and the operations that change it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_kernel::{Errno, Overcommit};
use understudy_protocol::log::MachineVersion;

use super::access_cache::AccessCache;
use super::resident::ResidentCheck;
use super::store::Store;
use super::{Backing, ContentSource, Protection, Region, SpaceId, host};

/// The bound on the table. It leaves half of the default `vm.max_map_count` unused, so that the
/// guest gets `ENOMEM` from the runtime, at the same call on every host.
const MAX_REGION_COUNT: usize = 32_768;
/// Resizing a mapped file splits regions and cannot fail. Beyond this count it ends the match.
const MAX_SPLIT_REGION_COUNT: usize = MAX_REGION_COUNT / 2 * 3;

/// The regions of all processes, by host address. Every region is mapped on the host with its protection.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AddressSpace {
    /// Disjoint regions by start address.
    regions: BTreeMap<u64, Region>,
    committed_bytes: u64,
    limit_bytes: u64,
    /// Whether a forced write splits a region, as it does before machine version 3.
    splits_written_regions: bool,
    pub(super) store: Store,
    /// The spaces that may have parked regions.
    pub(super) parked_space_ids: BTreeSet<SpaceId>,
    #[serde(skip)]
    pub(super) access_cache: AccessCache,
    /// The same for executable regions.
    #[serde(skip)]
    pub(super) code_cache: AccessCache,
    #[serde(skip)]
    pub(super) resident_check: ResidentCheck,
    #[serde(skip)]
    pub(super) retained_bytes: Cell<u64>,
}

impl AddressSpace {
    /// Creates an empty address space in which at most `limit_bytes` can be committed.
    pub fn new(limit_bytes: u64, machine_version: MachineVersion) -> Self {
        let splits_written_regions = machine_version < MachineVersion::Third;
        Self { limit_bytes, splits_written_regions, ..Self::default() }
    }

    /// Returns the memory limit.
    pub fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// Returns the memory that regions and reservations count against the limit.
    pub fn get_committed_bytes(&self) -> u64 {
        self.committed_bytes
    }

    /// Counts `byte_count` against the limit, or returns `ENOMEM`.
    pub fn reserve_memory(&mut self, byte_count: u64, overcommit: Overcommit) -> Result<(), Errno> {
        let free_bytes = self.limit_bytes.saturating_sub(self.committed_bytes);
        if overcommit == Overcommit::Refuse && byte_count > free_bytes {
            return Err(Errno(libc::ENOMEM));
        }
        self.committed_bytes += byte_count;
        Ok(())
    }

    pub fn release_memory(&mut self, byte_count: u64) {
        self.committed_bytes -= byte_count;
    }

    /// Returns why the match must end, if the last syscall has exceeded a limit and could not fail.
    #[inline]
    pub fn take_limit_violation(&mut self) -> Option<String> {
        if self.regions.len() > MAX_SPLIT_REGION_COUNT {
            return Some(format!("the program has over {MAX_SPLIT_REGION_COUNT} memory regions"));
        }
        self.resident_check.violation.take()
    }

    /// Returns the regions in ascending order.
    pub fn iterate_regions(&self) -> impl Iterator<Item = &Region> {
        self.regions.values()
    }

    /// Returns the regions that overlap `range`, in ascending order.
    pub fn iterate_overlapping(&self, range: Range<u64>) -> impl Iterator<Item = &Region> {
        let first = self.find_region(range.start).map_or(range.start, |region| region.start);
        self.regions.range(first..range.end.max(first)).map(|(_, region)| region)
    }

    /// Returns the region that contains `address`.
    pub fn find_region(&self, address: u64) -> Option<&Region> {
        let (_, region) = self.regions.range(..=address).next_back()?;
        (address < region.end).then_some(region)
    }

    /// Returns whether no page of `range` is mapped.
    pub fn is_free(&self, range: Range<u64>) -> bool {
        self.iterate_overlapping(range).next().is_none()
    }

    /// Returns whether regions that satisfy `predicate` cover all of `range`.
    pub fn is_covered(&self, range: Range<u64>, predicate: impl Fn(&Region) -> bool) -> bool {
        let mut address = range.start;
        while address < range.end {
            match self.find_region(address) {
                Some(region) if predicate(region) => address = region.end,
                _ => return false,
            }
        }
        true
    }

    /// Returns the highest free range of `length` bytes within `bounds`.
    pub fn find_free_range(&self, length: u64, bounds: Range<u64>) -> Result<Range<u64>, Errno> {
        let mut end = bounds.end;
        for (_, region) in self.regions.range(..bounds.end).rev() {
            if end.saturating_sub(region.end) >= length {
                break;
            }
            end = region.start;
        }
        let start = end.checked_sub(length).filter(|start| *start >= bounds.start);
        start.map(|start| start..end).ok_or(Errno(libc::ENOMEM))
    }

    /// Maps `region` over whatever its range holds.
    pub fn map_region(
        &mut self,
        region: Region,
        content: &mut dyn ContentSource,
    ) -> Result<(), Errno> {
        self.check_capacity(region.get_range(), region.get_committed_bytes())?;
        self.map_region_unchecked(region, content);
        Ok(())
    }

    /// Like [`Self::map_region`], after [`Self::check_capacity`].
    pub fn map_region_unchecked(&mut self, region: Region, content: &mut dyn ContentSource) {
        host::map_region(&region, content);
        self.remove_regions(region.get_range());
        self.insert_region(region);
    }

    /// Checks that the table has room for the regions that remain around `range`.
    pub fn check_unmapping(&self, range: Range<u64>) -> Result<(), Errno> {
        let splits_region = self
            .find_region(range.start)
            .is_some_and(|region| region.start < range.start && range.end < region.end);
        if splits_region { self.check_capacity(range, 0) } else { Ok(()) }
    }

    /// Unmaps `range`, which may contain holes.
    pub fn unmap_range(&mut self, range: Range<u64>) -> Result<(), Errno> {
        self.check_unmapping(range.clone())?;
        self.unmap_range_unchecked(range);
        Ok(())
    }

    /// Like [`Self::unmap_range`], after [`Self::check_unmapping`].
    pub fn unmap_range_unchecked(&mut self, range: Range<u64>) {
        host::unmap_range(range.clone());
        self.remove_regions(range);
    }

    /// Sets the protection of `range`, or returns `ENOMEM` if it has a hole or exceeds the limit.
    pub fn protect_range(
        &mut self,
        range: Range<u64>,
        protection: Protection,
    ) -> Result<(), Errno> {
        if !self.is_covered(range.clone(), |_| true) {
            return Err(Errno(libc::ENOMEM));
        }
        let committed_bytes = self.iterate_overlapping(range.clone()).map(|region| {
            let part = region.start.max(range.start)..region.end.min(range.end);
            let alias_offset = region.alias_offset;
            Region { alias_offset, ..Region::new(part, protection, region.kind) }
                .get_committed_bytes()
        });
        self.check_capacity(range.clone(), committed_bytes.sum())?;
        self.update_regions(range, |region| {
            region.set_guest_protection(protection);
            host::protect_range(region.get_range(), region.protection);
        });
        Ok(())
    }

    /// Resets the pages of `range` that satisfy `predicate` to their backing.
    pub fn discard_range(
        &mut self,
        range: Range<u64>,
        content: &mut dyn ContentSource,
        predicate: impl Fn(&Region) -> bool,
    ) {
        self.update_regions(range, |region| {
            if region.was_writable && predicate(region) {
                match region.backing {
                    Backing::Anonymous => host::discard_range(region.get_range()),
                    // A restored region may be anonymous on the host, so map the file again.
                    Backing::File { .. } => host::map_region(region, content),
                }
                region.was_writable = region.get_guest_protection().is_writable();
            }
        });
    }

    /// Moves the mapped `range` to the free range at `destination`.
    pub fn move_range(&mut self, range: Range<u64>, destination: u64) -> Result<(), Errno> {
        self.check_capacity(range.clone(), 0)?;
        self.update_regions(range.clone(), |region| {
            let target = destination + (region.start - range.start);
            host::move_range(region.get_range(), target);
            (region.start, region.end) = (target, target + (region.end - region.start));
        });
        Ok(())
    }

    /// Records that the pages of `range` may differ from their backing.
    pub(super) fn mark_written(&mut self, mut range: Range<u64>) {
        if self.is_covered(range.clone(), |region| region.was_writable) {
            return;
        }
        if !self.splits_written_regions {
            range.start = self.find_region(range.start).map_or(range.start, |region| region.start);
            range.end = self.find_region(range.end - 1).map_or(range.end, |region| region.end);
        }
        self.update_regions(range, |region| region.was_writable = true);
    }

    /// Checks that the limits allow replacing `range` with regions that commit `committed_bytes`.
    pub fn check_capacity(&self, range: Range<u64>, committed_bytes: u64) -> Result<(), Errno> {
        let released_bytes: u64 = self
            .iterate_overlapping(range.clone())
            .filter(|region| region.get_committed_bytes() > 0)
            .map(|region| region.end.min(range.end) - region.start.max(range.start))
            .sum();
        let total_bytes = self.committed_bytes - released_bytes + committed_bytes;
        if total_bytes > self.limit_bytes.max(self.committed_bytes)
            || self.regions.len() >= MAX_REGION_COUNT
        {
            return Err(Errno(libc::ENOMEM));
        }
        Ok(())
    }

    /// Applies `update` to each part of a region within `range`, in ascending order.
    pub(super) fn update_regions(
        &mut self,
        mut range: Range<u64>,
        mut update: impl FnMut(&mut Region),
    ) {
        while let Some(mut region) = self.take_first_region(range.clone()) {
            range.start = region.end;
            update(&mut region);
            self.insert_region(region);
        }
    }

    fn remove_regions(&mut self, range: Range<u64>) {
        let shared_offsets = self.list_shared_offsets(range.clone());
        while self.take_first_region(range.clone()).is_some() {}
        self.free_unused_shared_memory(shared_offsets);
    }

    /// Removes the first part of a region within `range` from the table.
    fn take_first_region(&mut self, range: Range<u64>) -> Option<Region> {
        if range.is_empty() {
            return None;
        }
        let start = self.iterate_overlapping(range.clone()).next()?.start;
        let mut region = self.regions.remove(&start)?;
        (self.access_cache, self.code_cache) = Default::default();
        if region.start < range.start {
            let tail = region.split_off(range.start);
            self.regions.insert(start, std::mem::replace(&mut region, tail));
        }
        if region.end > range.end {
            self.regions.insert(range.end, region.split_off(range.end));
        }
        self.committed_bytes -= region.get_committed_bytes();
        Some(region)
    }

    /// Adds `region` in a free range of the table, merged with its neighbours where possible.
    pub(super) fn insert_region(&mut self, mut region: Region) {
        self.committed_bytes += region.get_committed_bytes();
        if self.regions.get(&region.end).is_some_and(|next| region.is_continued_by(next))
            && let Some(next) = self.regions.remove(&region.end)
        {
            region.end = next.end;
        }
        match self.regions.range_mut(..region.start).next_back() {
            Some((_, previous)) if previous.is_continued_by(&region) => previous.end = region.end,
            _ => drop(self.regions.insert(region.start, region)),
        }
    }
}

#[cfg(test)]
mod tests {

    use understudy_protocol::files::ContentReference;
    use understudy_protocol::ids::ContentHash;

    use super::*;
    use crate::memory::ContentLocation;
    use crate::memory::{PAGE_BYTES, RegionKind};

    const BASE: u64 = 0x1000_0000_0000;
    const PAGE_COUNT: usize = 32;
    const LIMIT_PAGE_COUNT: usize = 20;

    struct NoContent;

    impl ContentSource for NoContent {
        fn open_content(&mut self, hash: &ContentHash) -> ContentLocation<'_> {
            panic!("the test maps no file, but content {hash} was opened")
        }

        fn map_content(&mut self, content: &ContentReference) -> &[u8] {
            panic!("the test maps no file, but {content:?} was mapped")
        }
    }

    fn get_address(page: usize) -> u64 {
        BASE + page as u64 * PAGE_BYTES
    }

    /// Compares the table, the limit and the host's pages with a model that has one entry a page.
    #[test]
    fn random_operations_agree_with_a_page_model() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut memory =
            AddressSpace::new(LIMIT_PAGE_COUNT as u64 * PAGE_BYTES, MachineVersion::CURRENT);
        let mut model: [Option<(Protection, u8)>; PAGE_COUNT] = [None; PAGE_COUNT];
        for _ in 0..20_000 {
            let start = random.usize(..PAGE_COUNT);
            let pages = start..PAGE_COUNT.min(start + random.usize(1..8));
            let range = get_address(pages.start)..get_address(pages.end);
            let protection = [
                Protection::NONE,
                Protection::READ,
                Protection::READ_WRITE,
                Protection::READ_WRITE,
            ][random.usize(..4)];
            let (mut expected, mut has_hole) = (model, false);
            let result = match random.u8(..5) {
                0 => {
                    expected[pages].fill(Some((protection, 0)));
                    memory.map_region(
                        Region::new(range, protection, RegionKind::Private),
                        &mut NoContent,
                    )
                }
                1 => {
                    expected[pages].fill(None);
                    memory.unmap_range(range)
                }
                2 => {
                    has_hole = model[pages.clone()].contains(&None);
                    expected[pages].iter_mut().flatten().for_each(|page| page.0 = protection);
                    memory.protect_range(range, protection)
                }
                3 => {
                    expected[pages].iter_mut().flatten().for_each(|page| page.1 = 0);
                    memory.discard_range(range, &mut NoContent, |_| true);
                    Ok(())
                }
                _ => {
                    if let Some((_, byte)) = &mut expected[start] {
                        *byte = random.u8(..);
                        memory.force_write(range.start, &[*byte]);
                    }
                    Ok(())
                }
            };
            let writable_count =
                expected.iter().flatten().filter(|page| page.0.is_writable()).count();
            assert_eq!(result.is_ok(), !has_hole && writable_count <= LIMIT_PAGE_COUNT);
            if result.is_ok() {
                model = expected;
            }
            for (index, page) in model.iter().enumerate() {
                let address = get_address(index);
                let readable_byte = page.filter(|page| page.0.is_readable()).map(|page| page.1);
                assert_eq!(memory.read_value(address).ok(), readable_byte);
                let is_writable = page.is_some_and(|page| page.0.is_writable());
                assert_eq!(memory.get_bytes_mut(address, 1).is_ok(), is_writable);
            }
        }
    }
}
