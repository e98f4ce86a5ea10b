//! Pages that are mapped at several addresses.
//!
//! They live in one memory file of the process. A region with an `alias_offset` maps that file, and
//! a range of it that no region maps is free and zero. A snapshot holds each alias as a private copy.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Mutex, MutexGuard, OnceLock};

use memmap2::{MmapMut, UncheckedAdvice};
use rustix::fs::{MemfdFlags, SealFlags};
use understudy_kernel::Errno;

use super::{AddressSpace, Backing, PAGE_BYTES, Protection, Region, host};

/// The size is sealed, because a poll of the memory of the process does not see these pages.
const SHARED_MEMORY_BYTES: u64 = 256 << 20;

struct SharedMemory {
    file: OwnedFd,
    /// All of `file`, outside the guest range.
    bytes: MmapMut,
}

static SHARED_MEMORY: OnceLock<Mutex<SharedMemory>> = OnceLock::new();

/// Creates the memory file. Call it before the sandbox is installed.
pub fn create_shared_memory() -> io::Result<()> {
    let file = rustix::fs::memfd_create("aliases", MemfdFlags::ALLOW_SEALING)?;
    rustix::fs::ftruncate(&file, SHARED_MEMORY_BYTES)?;
    rustix::fs::fcntl_add_seals(&file, SealFlags::GROW | SealFlags::SHRINK | SealFlags::SEAL)?;
    // SAFETY: Only the guest also writes the file, and it does not run while `bytes` is borrowed.
    let bytes = unsafe { MmapMut::map_mut(&file)? };
    SHARED_MEMORY.get_or_init(|| Mutex::new(SharedMemory { file, bytes }));
    Ok(())
}

fn lock_shared_memory() -> MutexGuard<'static, SharedMemory> {
    let memory = SHARED_MEMORY.get().expect("create_shared_memory has run");
    memory.lock().expect("lock is not poisoned")
}

/// Zeroes `offsets` of the memory file, and frees their pages.
pub(super) fn clear_shared_memory(offsets: Range<u64>) {
    let (start, length) = (offsets.start as usize, (offsets.end - offsets.start) as usize);
    // SAFETY: The lock excludes every borrow of `bytes`.
    unsafe {
        lock_shared_memory().bytes.unchecked_advise_range(UncheckedAdvice::Remove, start, length)
    }
    .unwrap_or_else(|error| panic!("cannot free shared memory {offsets:x?}: {error}"));
}

/// Copies the pages of `source` that are not zero to `target`, which is zero or has the same bytes.
fn copy_nonzero_pages(source: &[u8], target: &mut [u8]) {
    const ZERO_PAGE: [u8; PAGE_BYTES as usize] = [0; _];
    for (source, target) in source.as_chunks().0.iter().zip(target.as_chunks_mut().0) {
        if *source != ZERO_PAGE {
            *target = *source;
        }
    }
}

/// Moves the private pages of `region` to `offset` of the memory file.
fn share_pages(region: &Region, offset: u64) {
    let (mut memory, length) = (lock_shared_memory(), (region.end - region.start) as usize);
    if region.deferred_protection.is_none() {
        host::protect_range(region.get_range(), Protection::READ);
        // SAFETY: The range was just made readable, and it is not yet an alias of `bytes`.
        let pages = unsafe { std::slice::from_raw_parts(region.start as *const u8, length) };
        copy_nonzero_pages(pages, &mut memory.bytes[offset as usize..][..length]);
    }
    host::map_shared(region.get_range(), region.protection, memory.file.as_fd(), offset);
}

impl AddressSpace {
    /// Makes the mapped pages at `target` the same memory as those of `source`, or returns `ENOMEM`.
    pub fn alias_pages(&mut self, source: Range<u64>, target: u64) -> Result<(), Errno> {
        let regions = self.iterate_overlapping(source.clone());
        for part in regions.map(|region| region.clip_to_range(&source)).collect::<Vec<_>>() {
            let (start, length) = (target + (part.start - source.start), part.end - part.start);
            let offset = match part.alias_offset {
                Some(offset) => offset,
                None => self.move_to_shared_memory(part.get_range())?,
            };
            self.check_capacity(start..start + length, length)?;
            let previous_offsets = self.list_shared_offsets(start..start + length);
            self.update_regions(start..start + length, |region| {
                let (offset, memory) = (offset + (region.start - start), lock_shared_memory());
                (region.backing, region.alias_offset) = (Backing::Anonymous, Some(offset));
                host::map_shared(
                    region.get_range(),
                    region.protection,
                    memory.file.as_fd(),
                    offset,
                );
            });
            self.free_unused_shared_memory(previous_offsets);
        }
        Ok(())
    }

    /// Moves `range`, which is within one region, to the memory file, and returns its offset there.
    fn move_to_shared_memory(&mut self, range: Range<u64>) -> Result<u64, Errno> {
        let length = range.end - range.start;
        self.check_capacity(range.clone(), length)?;
        let mut gaps = self.list_unused_shared_offsets().into_iter();
        let offset =
            gaps.find(|gap| gap.end - gap.start >= length).ok_or(Errno(libc::ENOMEM))?.start;
        self.update_regions(range, |region| {
            share_pages(region, offset);
            (region.backing, region.alias_offset) = (Backing::Anonymous, Some(offset));
        });
        Ok(offset)
    }

    /// Returns the offset in the memory file of the byte at `address`, if that has aliases.
    pub fn find_alias_offset(&self, address: u64) -> Option<u64> {
        let region = self.find_region(address)?;
        Some(region.alias_offset? + (address - region.start))
    }

    /// Returns the ranges of the memory file that `range` maps.
    pub(super) fn list_shared_offsets(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let regions = self.iterate_overlapping(range.clone());
        regions
            .filter(|region| region.alias_offset.is_some())
            .map(|region| region.clip_to_range(&range))
            .filter_map(|part| {
                part.alias_offset.map(|offset| offset..offset + (part.end - part.start))
            })
            .collect()
    }

    fn list_unused_shared_offsets(&self) -> Vec<Range<u64>> {
        let mut used = self.list_shared_offsets(0..u64::MAX);
        used.sort_unstable_by_key(|offsets| offsets.start);
        used.push(SHARED_MEMORY_BYTES..SHARED_MEMORY_BYTES);
        let mut end = 0;
        let gaps = used.into_iter().map(|offsets| {
            let gap = end..offsets.start;
            end = end.max(offsets.end);
            gap
        });
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    /// Frees the parts of `candidates` that no region maps.
    pub(super) fn free_unused_shared_memory(&self, candidates: Vec<Range<u64>>) {
        if candidates.is_empty() {
            return;
        }
        for gap in self.list_unused_shared_offsets() {
            if candidates.iter().any(|offsets| offsets.start < gap.end && gap.start < offsets.end) {
                clear_shared_memory(gap);
            }
        }
    }

    /// Turns the private copies that a snapshot has loaded into aliases.
    pub fn join_aliases(&self) {
        for region in self.iterate_regions() {
            region.alias_offset.inspect(|&offset| share_pages(region, offset));
        }
    }
}

/// Turns the aliases among all `regions` into private copies, before the process loads a snapshot.
pub fn separate_aliases(regions: &mut [Region]) {
    let mut has_aliases = false;
    for region in regions {
        let Some(offset) = region.alias_offset.take() else { continue };
        host::map_anonymous(region.get_range(), Protection::READ_WRITE);
        let length = (region.end - region.start) as usize;
        // SAFETY: The range was just mapped writable and private, and it holds no Rust value.
        let pages = unsafe { std::slice::from_raw_parts_mut(region.start as *mut u8, length) };
        copy_nonzero_pages(&lock_shared_memory().bytes[offset as usize..][..length], pages);
        host::protect_range(region.get_range(), region.protection);
        has_aliases = true;
    }
    if has_aliases {
        clear_shared_memory(0..SHARED_MEMORY_BYTES);
    }
}
