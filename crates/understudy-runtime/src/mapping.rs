//! Changes of the guest's mappings that also concern files and code patches.

use std::ops::Range;

use understudy_kernel::{Errno, MappableFile, ViewSource};
use understudy_protocol::files::ContentReference;
use understudy_protocol::log::MachineVersion;

use crate::cpu::InstructionTraps;
use crate::executor::Executor;
use crate::memory::{Backing, Protection, Region, RegionKind, align_up};

/// How much of a written file is copied into a mapping at a time.
const COPY_BYTES: u64 = 64 << 10;

impl Executor<'_> {
    /// Maps `region` over whatever its range holds.
    pub fn map_region(&mut self, region: Region) -> Result<(), Errno> {
        self.replace_range(region.clone())?;
        if region.protection.is_executable() {
            self.intercept_instructions(&region);
        }
        Ok(())
    }

    fn replace_range(&mut self, mut region: Region) -> Result<(), Errno> {
        self.claim_range(region.get_range())?;
        region.space_id = self.get_space_id();
        // A refused mapping must leave the patches and shared files of its range in place.
        self.memory.check_capacity(region.get_range(), region.get_committed_bytes())?;
        self.release_range(region.get_range());
        if self.has_file_views() {
            // A write-back may have used the capacity, and the old pages are gone.
            self.memory.map_region_unchecked(region, self.content);
            return Ok(());
        }
        self.memory.map_region(region, self.content)
    }

    /// Returns whether the mappings of the program follow their files, and the store is sparse.
    pub fn has_file_views(&self) -> bool {
        self.task.machine_version >= MachineVersion::Third
    }

    /// Maps the anonymous `region` as a view of `source`.
    pub fn map_view(&mut self, region: Region, source: ViewSource) -> Result<(), Errno> {
        let (range, is_writable) = (region.get_range(), region.protection.is_writable());
        self.replace_range(region)?;
        self.call_kernel(|kernel, guest| kernel.add_view(guest, range.clone(), source, is_writable))
            .inspect_err(|_| {
                self.remove_patches(&range);
                self.memory.unmap_range_unchecked(range);
            })
    }

    /// Prepares `range` for content that no scan has seen.
    pub fn release_code(&mut self, range: Range<u64>) {
        self.remove_patches(&range);
        // A write to a file also reaches the mappings of other processes.
        for region in self.memory.iterate_overlapping(range) {
            if region.protection.is_executable()
                && let Some(space) = self.task.space.get_mut(region.space_id)
            {
                space.code.traps = InstructionTraps::ALL;
            }
        }
    }

    /// Maps the bytes that `file` has now from `offset` as the anonymous `region`. Pages after the end
    /// of the file are zero.
    pub fn map_file(
        &mut self,
        mut region: Region,
        file: &MappableFile,
        offset: u64,
    ) -> Result<(), Errno> {
        if let Some(content) = &file.content {
            return self.map_content(region, content, offset);
        }
        if region.kind != RegionKind::Shared {
            region.kind = RegionKind::FileCopy;
        }
        let range = region.get_range();
        let length = range.end - range.start;
        let file_bytes = file.size.saturating_sub(offset).min(length);
        // Databases map far more than their file holds, so the rest must not count as writable.
        self.map_region(region.clone())?;
        let mut buffer = vec![0; file_bytes.min(COPY_BYTES) as usize];
        for position in (0..file_bytes).step_by(COPY_BYTES as usize) {
            let chunk = &mut buffer[..(file_bytes - position).min(COPY_BYTES) as usize];
            self.call_kernel(|kernel, guest| {
                kernel.read_file(guest, file.handle, offset + position, chunk)
            });
            self.memory.force_write(range.start + position, chunk);
        }
        if region.kind == RegionKind::Shared {
            self.call_kernel(|kernel, guest| {
                let is_writable = region.protection.0 & libc::PROT_WRITE != 0;
                kernel.add_shared_mapping(guest, file.handle, range.clone(), offset, is_writable)
            })
            .or_else(|errno| self.memory.unmap_range(range.clone()).and(Err(errno)))?;
        }
        Ok(())
    }

    /// Like [`Self::map_file`], for cached content.
    pub fn map_content(
        &mut self,
        region: Region,
        content: &ContentReference,
        offset: u64,
    ) -> Result<(), Errno> {
        let file_end = region.end.min(region.start + align_up(content.size.saturating_sub(offset)));
        if file_end < region.end {
            self.map_region(Region { start: file_end, ..region.clone() })?;
        }
        if file_end > region.start {
            let backing = Backing::File { content: content.clone(), offset };
            self.map_region(Region { end: file_end, backing, ..region })?;
        }
        Ok(())
    }

    /// Moves the mapped `range` to the free range at `destination`.
    pub fn move_range(&mut self, range: Range<u64>, destination: u64) -> Result<(), Errno> {
        self.release_code(range.clone());
        self.memory.move_range(range.clone(), destination)?;
        self.get_kernel().move_shared_mappings(range, destination);
        Ok(())
    }

    pub fn unmap_range(&mut self, range: Range<u64>) -> Result<(), Errno> {
        if !self.has_file_views() {
            self.release_range(range.clone());
            return self.memory.unmap_range(range);
        }
        self.claim_range(range.clone())?;
        self.memory.check_unmapping(range.clone())?;
        let is_retained = self.memory.is_retainable(range.clone())
            && self.get_kernel().retain_view(range.clone());
        self.release_range(range.clone());
        if is_retained {
            self.memory.retain_pages(range.clone());
        }
        self.memory.unmap_range_unchecked(range);
        Ok(())
    }

    /// Unmaps `range`, which splits no region, whether it is parked or not.
    pub fn remove_range(&mut self, range: Range<u64>) {
        self.release_range(range.clone());
        self.memory.unmap_range_unchecked(range);
    }

    pub fn protect_range(
        &mut self,
        range: Range<u64>,
        protection: Protection,
    ) -> Result<(), Errno> {
        if protection.is_executable() {
            self.task.space.code.traps = InstructionTraps::ALL;
        }
        self.remove_patches(&range);
        if !protection.is_writable() {
            return self.memory.protect_range(range, protection);
        }
        self.call_kernel(|kernel, guest| kernel.prepare_writable_views(guest, range.clone()))?;
        self.memory.protect_range(range.clone(), protection)?;
        self.call_kernel(|kernel, guest| kernel.mark_views_writable(guest, range));
        Ok(())
    }

    /// Detaches `range` from files and patches, before it is unmapped or replaced.
    fn release_range(&mut self, range: Range<u64>) {
        self.remove_patches(&range);
        let is_shared = |region: &Region| region.kind == RegionKind::Shared;
        if self.has_file_views() || self.memory.iterate_overlapping(range.clone()).any(is_shared) {
            self.call_kernel(|kernel, guest| {
                kernel.remove_shared_mappings(guest, range.start, range.end - range.start);
            });
        }
    }
}
