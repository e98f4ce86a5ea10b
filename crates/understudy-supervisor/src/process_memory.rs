//! Copies pages between this process and a match process, without waking it.
//!
//! A copy fails if a page lacks the permission, or if the host forbids `process_vm_readv`. The
//! caller then asks the process, through its control socket.

use std::ops::Range;

use understudy_channel::control::{GUEST_PAGES, PAGE_BYTES, count_pages};

use crate::services::ChildHandle;

type CopySyscall = unsafe extern "C" fn(
    libc::pid_t,
    *const libc::iovec,
    libc::c_ulong,
    *const libc::iovec,
    libc::c_ulong,
    libc::c_ulong,
) -> libc::ssize_t;

/// Appends `pages` of `child` to `buffer`. Returns false, and appends nothing, if any cannot be read.
pub(crate) fn read_pages(child: &ChildHandle, pages: &[Range<u64>], buffer: &mut Vec<u8>) -> bool {
    let length = count_pages(pages) as usize * PAGE_BYTES;
    buffer.reserve_exact(length);
    let local =
        libc::iovec { iov_base: buffer.spare_capacity_mut().as_mut_ptr().cast(), iov_len: length };
    // SAFETY: `local` is spare capacity of `buffer`, and a complete copy initialises all of it.
    unsafe {
        let is_complete = copy_pages(libc::process_vm_readv, child, local, pages);
        if is_complete {
            buffer.set_len(buffer.len() + length);
        }
        is_complete
    }
}

/// Writes `bytes` to `pages` of `child`. If it returns false, it may have written a part of them.
pub(crate) fn write_pages(child: &ChildHandle, pages: &[Range<u64>], bytes: &[u8]) -> bool {
    let local = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
    // SAFETY: the syscall only reads `local`, which is `bytes`.
    unsafe { copy_pages(libc::process_vm_writev, child, local, pages) }
}

/// Returns whether `pages` lie in the guest range, are as long as `local`, and were all copied.
///
/// # Safety
///
/// `local` must be valid for the access that `syscall` makes to it.
unsafe fn copy_pages(
    syscall: CopySyscall,
    child: &ChildHandle,
    local: libc::iovec,
    pages: &[Range<u64>],
) -> bool {
    let is_in_guest_range = |range: &Range<u64>| {
        GUEST_PAGES.start <= range.start && range.start < range.end && range.end <= GUEST_PAGES.end
    };
    if !pages.iter().all(is_in_guest_range)
        || count_pages(pages).checked_mul(PAGE_BYTES as u64) != Some(local.iov_len as u64)
    {
        return false;
    }
    let convert_range = |range: &Range<u64>| libc::iovec {
        iov_base: std::ptr::without_provenance_mut(range.start as usize * PAGE_BYTES),
        iov_len: (range.end - range.start) as usize * PAGE_BYTES,
    };
    let remote: Vec<_> = pages.iter().map(convert_range).collect();
    let process_id = child.get_id().as_raw_pid();
    // SAFETY: the caller vouches for `local`. `remote` names memory of the child, whose id no other
    // process can have while `child` lives.
    let result = unsafe { syscall(process_id, &local, 1, remote.as_ptr(), remote.len() as _, 0) };
    result == local.iov_len as isize
}
