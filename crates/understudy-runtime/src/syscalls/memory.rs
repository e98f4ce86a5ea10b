//! Syscalls that change the address space.

use std::ops::Range;

use understudy_kernel::{Errno, ViewSource};

use super::{Action, Arguments, EINVAL, ENOMEM, EPERM, SUCCESS, SyscallResult};
use crate::executor::Executor;
use crate::memory::{
    Backing, GUEST_START, Inheritance, MAPPING_END, PAGE_BYTES, Protection, Region, RegionKind,
    USER_END, align_down, align_up,
};

const ACCESS_BITS: i32 = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
/// The addresses of `MAP_32BIT`.
const LOW_MAPPING_BOUNDS: Range<u64> = 1 << 30..2 << 30;
const MADV_DONTNEED_LOCKED: i32 = 24;
/// The last advice value that is a mere hint, `MADV_POPULATE_WRITE`.
const MAX_HINT_ADVICE: i32 = 23;

/// Returns the pages of a range argument, or `errno` if they end above the guest's range.
fn get_page_range(address: u64, length: u64, errno: Errno) -> Result<Range<u64>, Errno> {
    if !address.is_multiple_of(PAGE_BYTES) {
        return Err(EINVAL);
    }
    let end = address.checked_add(align_up(length)).filter(|end| *end <= USER_END);
    Ok(address..end.ok_or(errno)?)
}

/// Returns whether `MADV_DONTNEED` resets `region`. A read-only file may be code with patches.
fn is_discardable(region: &Region) -> bool {
    let is_code = !region.protection.is_writable() && region.backing != Backing::Anonymous;
    !is_code && !matches!(region.kind, RegionKind::Shared | RegionKind::FileCopy | RegionKind::Stub)
}

/// One thread runs at a time, so every barrier has already happened.
pub(super) fn handle_membarrier(command: u64) -> SyscallResult {
    const SUPPORTED_COMMANDS: u64 = 0x7f;
    match command as u32 as u64 {
        0 => Ok(Action::Return(SUPPORTED_COMMANDS)),
        command if command.is_power_of_two() && command & SUPPORTED_COMMANDS != 0 => SUCCESS,
        _ => Err(EINVAL),
    }
}

impl Executor<'_> {
    pub(super) fn handle_brk(&mut self, address: u64) -> SyscallResult {
        let heap = self.task.space.image.heap.clone();
        let (old_end, new_end) = (align_up(heap.end), align_up(address));
        let is_moved = if !(heap.start..MAPPING_END).contains(&address) {
            false
        } else if new_end > old_end {
            let region = Region::new(old_end..new_end, Protection::READ_WRITE, RegionKind::Heap);
            self.claim_range(old_end..new_end).is_ok()
                && self.memory.is_free(old_end..new_end)
                && self.map_region(region).is_ok()
        } else {
            new_end == old_end || self.unmap_range(new_end..old_end).is_ok()
        };
        if is_moved {
            self.task.space.image.heap.end = address;
        }
        Ok(Action::Return(self.task.space.image.heap.end))
    }

    pub(super) fn handle_mmap(&mut self, arguments: Arguments) -> SyscallResult {
        let [address, length, protection, flags, descriptor, offset] = arguments;
        let (protection, flags) = (Protection(protection as i32 & ACCESS_BITS), flags as i32);
        let kind = match flags & libc::MAP_TYPE {
            libc::MAP_SHARED | libc::MAP_SHARED_VALIDATE => RegionKind::Shared,
            libc::MAP_PRIVATE if flags & (libc::MAP_NORESERVE | libc::MAP_STACK) != 0 => {
                RegionKind::Sparse
            }
            libc::MAP_PRIVATE => RegionKind::Private,
            _ => return Err(EINVAL),
        };
        if length == 0 || !offset.is_multiple_of(PAGE_BYTES) {
            return Err(EINVAL);
        }
        if flags & libc::MAP_HUGETLB != 0 {
            return Err(ENOMEM);
        }
        let file = match flags & libc::MAP_ANONYMOUS {
            0 if offset.saturating_add(length) > i64::MAX as u64 => {
                return Err(Errno(libc::EOVERFLOW));
            }
            0 => {
                let is_shared = kind == RegionKind::Shared;
                self.get_kernel().prepare_mapping(descriptor as i32, protection.0, is_shared)?
            }
            _ => None,
        };
        let mut region = Region::new(self.place_mapping(address, length, flags)?, protection, kind);
        let start = region.start;
        match file {
            Some(file) if self.has_file_views() => {
                let (is_shared, allows_writing) = (kind == RegionKind::Shared, file.allows_writing);
                if !is_shared && file.content.is_none() {
                    region.kind = RegionKind::FileCopy;
                }
                let open_file = self
                    .get_kernel()
                    .find_open_file(descriptor as i32)
                    .ok_or(Errno(libc::EBADF))?;
                let source =
                    ViewSource { file: file.handle, open_file, offset, is_shared, allows_writing };
                self.map_view(region, source)?;
            }
            Some(file) => self.map_file(region, &file, offset)?,
            None => self.map_region(region)?,
        }
        Ok(Action::Return(start))
    }

    fn place_mapping(
        &mut self,
        address: u64,
        length: u64,
        flags: i32,
    ) -> Result<Range<u64>, Errno> {
        if flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) != 0 {
            let range = get_page_range(address, length, ENOMEM)?;
            if range.start < GUEST_START {
                return Err(EPERM);
            }
            self.claim_range(range.clone())?;
            if flags & libc::MAP_FIXED_NOREPLACE != 0 && !self.memory.is_free(range.clone()) {
                return Err(Errno(libc::EEXIST));
            }
            return Ok(range);
        }
        let (bounds, max_hint_end) = match flags & libc::MAP_32BIT {
            0 => (GUEST_START..self.task.space.layout.get_mapping_end(), MAPPING_END),
            _ => (LOW_MAPPING_BOUNDS, LOW_MAPPING_BOUNDS.end),
        };
        match get_page_range(align_down(address), length, ENOMEM) {
            Ok(range)
                if range.start >= GUEST_START
                    && range.end <= max_hint_end
                    && self.memory.is_free(range.clone()) =>
            {
                Ok(range)
            }
            _ => self.memory.find_free_range(align_up(length), bounds),
        }
    }

    pub(super) fn handle_munmap(&mut self, address: u64, length: u64) -> SyscallResult {
        let range = get_page_range(address, length, EINVAL)?;
        if range.is_empty() {
            return Err(EINVAL);
        }
        if range.end > GUEST_START {
            self.unmap_range(range.start.max(GUEST_START)..range.end)?;
        }
        SUCCESS
    }

    pub(super) fn handle_mprotect(
        &mut self,
        address: u64,
        length: u64,
        bits: u64,
    ) -> SyscallResult {
        let (mut range, bits) = (self.check_mapped_range(address, length)?, bits as i32);
        if bits & !(ACCESS_BITS | libc::PROT_GROWSDOWN) != 0 {
            return Err(EINVAL);
        }
        if bits & libc::PROT_GROWSDOWN != 0 {
            let region = self.memory.find_region(address);
            range.start =
                region.filter(|region| region.kind == RegionKind::Stack).ok_or(EINVAL)?.start;
        }
        if !range.is_empty() {
            self.protect_range(range, Protection(bits & ACCESS_BITS))?;
        }
        SUCCESS
    }

    pub(super) fn handle_mremap(&mut self, arguments: Arguments) -> SyscallResult {
        let [address, old_length, new_length, flags, new_address, _] = arguments;
        let (mut source, flags) = (get_page_range(address, old_length, EINVAL)?, flags as i32);
        let new_length = align_up(new_length);
        let is_fixed = flags == libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        if !(is_fixed || flags & !libc::MREMAP_MAYMOVE == 0) || source.is_empty() || new_length == 0
        {
            return Err(EINVAL);
        }
        self.claim_range(source.clone())?;
        let kept_end = source.end.min(address.saturating_add(new_length));
        let last_region = self.memory.find_region(kept_end - 1).cloned();
        let is_mapped = self.memory.is_covered(address..kept_end, |_| true);
        let last_region = last_region.filter(|_| is_mapped).ok_or(Errno(libc::EFAULT))?;

        let target = match get_page_range(address, new_length, ENOMEM) {
            _ if is_fixed => self.place_mapping(new_address, new_length, libc::MAP_FIXED)?,
            Ok(range) if range.end <= source.end || self.memory.is_free(source.end..range.end) => {
                range
            }
            _ if flags != 0 => self.place_mapping(0, new_length, 0)?,
            _ => return Err(ENOMEM),
        };
        if is_fixed && target.start < source.end && source.start < target.end {
            return Err(EINVAL);
        }
        let is_moved = target.start != source.start;
        let extension = target.start + (kept_end - address)..target.end;

        if is_fixed {
            self.unmap_range(target.clone())?;
        }
        if !extension.is_empty() {
            self.map_extension(extension, &last_region, kept_end)?;
        }
        if kept_end < source.end {
            self.unmap_range(kept_end..source.end)?;
            source.end = kept_end;
        }
        if is_moved {
            self.move_range(source, target.start)?;
        }
        Ok(Action::Return(target.start))
    }

    /// Maps at `range` what follows the address `end` of `last_region`.
    fn map_extension(
        &mut self,
        range: Range<u64>,
        last_region: &Region,
        end: u64,
    ) -> Result<(), Errno> {
        let region = Region::new(range, last_region.get_guest_protection(), last_region.kind);
        if let Some(source) = self.get_kernel().find_view(end - PAGE_BYTES..end) {
            return self
                .map_view(region, ViewSource { offset: source.offset + PAGE_BYTES, ..source });
        }
        match &last_region.backing {
            Backing::Anonymous => match self.get_kernel().find_shared_mapping(end - 1) {
                Some((file, offset)) => self.map_file(region, &file, offset + 1),
                None => self.map_region(region),
            },
            Backing::File { content, offset } => {
                self.map_content(region, content, offset + (end - last_region.start))
            }
        }
    }

    pub(super) fn handle_madvise(
        &mut self,
        address: u64,
        length: u64,
        advice: i32,
    ) -> SyscallResult {
        let range = get_page_range(address, length, ENOMEM)?;
        self.claim_range(range.clone())?;
        match advice {
            libc::MADV_FREE if self.get_kernel().find_view(range.clone()).is_some() => {
                return Err(EINVAL);
            }
            // `MADV_FREE` may zero the pages at any time, so it does so at once on every replica.
            libc::MADV_DONTNEED | libc::MADV_FREE | MADV_DONTNEED_LOCKED => {
                let views = self.get_kernel().list_view_addresses(range.clone());
                let mut start = range.start;
                for view in views.into_iter().chain(std::iter::once(range.end..range.end)) {
                    self.memory.discard_range(start..view.start, self.content, is_discardable);
                    start = view.end;
                }
                self.call_kernel(|kernel, guest| kernel.revert_private_views(guest, range));
            }
            libc::MADV_POPULATE_READ | libc::MADV_POPULATE_WRITE if self.has_file_views() => {
                self.check_population(range, advice == libc::MADV_POPULATE_WRITE)?
            }
            libc::MADV_DONTFORK if self.supports_child_processes() => {
                self.memory.set_inheritance(range, Inheritance::Omit)?
            }
            libc::MADV_WIPEONFORK if self.supports_child_processes() => {
                self.memory.set_inheritance(range, Inheritance::Wipe)?
            }
            libc::MADV_DOFORK | libc::MADV_KEEPONFORK if self.supports_child_processes() => {
                self.memory.set_inheritance(range, Inheritance::Copy)?
            }
            libc::MADV_REMOVE => return Err(Errno(libc::EOPNOTSUPP)),
            libc::MADV_NORMAL..=libc::MADV_WILLNEED | libc::MADV_DONTFORK..=MAX_HINT_ADVICE => {}
            _ => return Err(EINVAL),
        }
        self.check_mapped_range(address, length).and(SUCCESS)
    }

    /// Fails as Linux does at the first page of `range` that a read or write could not fault in.
    fn check_population(&self, mut range: Range<u64>, is_write: bool) -> Result<(), Errno> {
        let required_bit = if is_write { libc::PROT_WRITE } else { libc::PROT_READ };
        while !range.is_empty() {
            let region = self.memory.find_region(range.start).ok_or(ENOMEM)?;
            if region.get_guest_protection().0 & required_bit == 0 {
                return Err(EINVAL);
            }
            if region.deferred_protection.is_some() {
                return Err(Errno(libc::EFAULT));
            }
            range.start = region.end;
        }
        Ok(())
    }

    /// Reports every mapped page as resident.
    pub(super) fn handle_mincore(
        &mut self,
        address: u64,
        length: u64,
        output: u64,
    ) -> SyscallResult {
        let range = self.check_mapped_range(address, length)?;
        let page_count = (range.end - range.start) / PAGE_BYTES;
        self.memory.get_bytes_mut(output, page_count as usize)?.fill(1);
        SUCCESS
    }

    pub(super) fn handle_msync(&mut self, address: u64, length: u64) -> SyscallResult {
        let range = self.check_mapped_range(address, length)?;
        self.call_kernel(|kernel, guest| kernel.sync_views(guest, range));
        SUCCESS
    }

    pub(super) fn handle_mlock(&mut self, address: u64, length: u64) -> SyscallResult {
        let length = length.saturating_add(address % PAGE_BYTES);
        self.check_mapped_range(align_down(address), length).and(SUCCESS)
    }

    pub(super) fn check_mapped_range(
        &self,
        address: u64,
        length: u64,
    ) -> Result<Range<u64>, Errno> {
        let range = get_page_range(address, length, ENOMEM)?;
        let is_own = |region: &Region| region.space_id == self.get_space_id();
        self.memory.is_covered(range.clone(), is_own).then_some(range).ok_or(ENOMEM)
    }
}
