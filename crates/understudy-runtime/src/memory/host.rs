//! The host syscalls that change the guest range.
//!
//! A failure here depends on the host, so the guest must not see it: the process panics, and the
//! agent replaces the replica.

use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::{
    Backing, ContentSource, GUEST_END, GUEST_START, PAGE_BYTES, Protection, Region, align_down,
    code_watch,
};
use crate::snapshot::Replica;

/// `MAP_NORESERVE` keeps the overcommit heuristic of the host from refusing a mapping.
const MAPPING_FLAGS: i32 = libc::MAP_PRIVATE | libc::MAP_FIXED | libc::MAP_NORESERVE;

pub const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// The calls that may have split host mappings since they were last counted.
static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Returns whether the calls since the last `true` may have added `count` host mappings.
#[inline]
pub fn may_have_added_mappings(count: usize) -> bool {
    // A call splits at most the mappings at both ends of each of its ranges.
    let is_reached = 2 * CALL_COUNT.load(Relaxed) >= count;
    if is_reached {
        CALL_COUNT.store(0, Relaxed);
    }
    is_reached
}

/// Replaces the pages of `region` with its backing.
pub fn map_region(region: &Region, content: &mut dyn ContentSource) {
    match &region.backing {
        Backing::Anonymous => map_anonymous(region.get_range(), region.protection),
        Backing::File { content: reference, offset } => {
            let location = content.open_content(&reference.hash);
            let (descriptor, offset) = (location.descriptor.as_raw_fd(), location.offset + offset);
            map_range(region.get_range(), region.protection, MAPPING_FLAGS, descriptor, offset);
        }
    }
}

/// Replaces the pages of `range` with zeros.
pub fn map_anonymous(range: Range<u64>, protection: Protection) {
    map_range(range.clone(), protection, MAPPING_FLAGS | libc::MAP_ANONYMOUS, -1, 0);
    // Linux merges it with registered neighbours only if it is registered before its first write.
    expect_success(Replica::register_new_mapping(&range).is_ok(), "registration", &range);
}

/// Replaces the pages of `range` with those at `offset` of the memory file `file`.
pub fn map_shared(range: Range<u64>, protection: Protection, file: BorrowedFd<'_>, offset: u64) {
    map_range(range, protection, libc::MAP_SHARED | libc::MAP_FIXED, file.as_raw_fd(), offset);
}

fn map_range(range: Range<u64>, protection: Protection, flags: i32, descriptor: i32, offset: u64) {
    code_watch::release_range(range.clone());
    let (address, length) = check_range(&range);
    let protection = get_host_protection(protection);
    // SAFETY: `check_range` confines the call to the guest range, which holds no Rust value.
    let result =
        unsafe { libc::mmap(address, length, protection, flags, descriptor, offset as i64) };
    expect_success(result == address, "mmap", &range);
}

/// Unmaps `range`, which may contain holes.
pub fn unmap_range(range: Range<u64>) {
    code_watch::release_range(range.clone());
    let (address, length) = check_range(&range);
    // SAFETY: `check_range` confines the call to the guest range, which holds no Rust value.
    expect_success(unsafe { libc::munmap(address, length) } == 0, "munmap", &range);
}

/// Sets the protection of the mapped `range`.
pub fn protect_range(range: Range<u64>, protection: Protection) {
    code_watch::release_range(range.clone());
    set_protection(range, protection);
}

/// Sets the protection of `page` without ending its watch.
pub(super) fn protect_watched_page(page: u64, protection: Protection) {
    set_protection(page..page + PAGE_BYTES, protection);
}

fn set_protection(range: Range<u64>, protection: Protection) {
    let (address, length) = check_range(&range);
    // SAFETY: `check_range` confines the call to the guest range, which holds no Rust value.
    let result = unsafe { libc::mprotect(address, length, get_host_protection(protection)) };
    expect_success(result == 0, "mprotect", &range);
}

/// Zeroes the anonymous pages of `range` and frees their memory.
pub fn discard_range(range: Range<u64>) {
    code_watch::release_range(range.clone());
    let (address, length) = check_range(&range);
    // SAFETY: `check_range` confines the call to the guest range, which holds no Rust value.
    let result = unsafe { libc::madvise(address, length, libc::MADV_DONTNEED) };
    expect_success(result == 0, "madvise", &range);
}

/// Takes the page faults of `bytes` ahead of a write, in one call.
pub fn populate_pages(bytes: &mut [u8]) {
    // SAFETY: The advice changes no content. If it fails, the write takes the faults.
    unsafe { libc::madvise(bytes.as_mut_ptr().cast(), bytes.len(), libc::MADV_POPULATE_WRITE) };
}

/// Gives the writable, anonymous and untouched `range` of [`HUGE_PAGE_BYTES`] one huge page, if the host has one.
/// Later faults get small pages, so that the resident memory follows what the program touches.
pub fn populate_huge_page(range: Range<u64>) {
    code_watch::release_range(range.clone());
    let (address, length) = check_range(&range);
    // SAFETY: `check_range` confines the calls to the guest range, and no advice changes its content.
    unsafe {
        if libc::madvise(address, length, libc::MADV_HUGEPAGE) == 0 {
            libc::madvise(address, PAGE_BYTES as usize, libc::MADV_POPULATE_WRITE);
            libc::madvise(address, length, libc::MADV_NOHUGEPAGE);
        }
    }
}

/// Moves the pages of the mapped `range` to `destination`, which does not overlap it.
pub fn move_range(range: Range<u64>, destination: u64) {
    let (source, length) = check_range(&range);
    let (target, _) = check_range(&(destination..destination + length as u64));
    code_watch::release_range(range.clone());
    code_watch::release_range(destination..destination + length as u64);
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
    // SAFETY: `check_range` confines both ranges to the guest range, which holds no Rust value.
    if unsafe { libc::mremap(source, length, length, flags, target) } == target {
        return;
    }
    // `mremap` refuses a range that spans several host mappings, whose bounds are not known here.
    // Since Linux 6.17 it may have moved the first of them before it fails.
    let spans_mappings = io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT);
    expect_success(spans_mappings && length as u64 > PAGE_BYTES, "mremap", &range);
    let start = find_mapped_suffix(range.clone());
    let middle = start + align_down((range.end - start) / 2);
    for part in [start..middle, middle..range.end].into_iter().filter(|part| !part.is_empty()) {
        move_range(part.clone(), destination + (part.start - range.start));
    }
}

/// Returns the first mapped address of `range`, in which all unmapped pages precede the mapped ones.
fn find_mapped_suffix(mut range: Range<u64>) -> u64 {
    while !range.is_empty() {
        let page = range.start + align_down((range.end - range.start) / 2);
        let (address, length) = check_range(&(page..page + PAGE_BYTES));
        // SAFETY: Resizing a page to its own length changes nothing, and fails if it is unmapped.
        if unsafe { libc::mremap(address, length, length, 0) } == address {
            range.end = page;
        } else {
            range.start = page + PAGE_BYTES;
        }
    }
    range.start
}

/// Adds `PROT_READ`, since hosts with protection keys would make `PROT_EXEC` alone unreadable.
fn get_host_protection(protection: Protection) -> i32 {
    if protection.is_readable() { protection.0 | libc::PROT_READ } else { libc::PROT_NONE }
}

fn check_range(range: &Range<u64>) -> (*mut c_void, usize) {
    assert!(
        GUEST_START <= range.start && range.start < range.end && range.end <= GUEST_END,
        "range {range:x?} is outside the guest range"
    );
    CALL_COUNT.store(CALL_COUNT.load(Relaxed) + 1, Relaxed);
    (range.start as *mut c_void, (range.end - range.start) as usize)
}

fn expect_success(is_successful: bool, operation: &str, range: &Range<u64>) {
    assert!(is_successful, "{operation} of {range:x?} failed: {}", io::Error::last_os_error());
}
