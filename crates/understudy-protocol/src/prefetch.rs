//! Cache prefetching. A host has too many sessions for its caches, and without a hint their cache
//! lines are loaded one after another.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load all of `value` into the cache.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: the intrinsic needs SSE, which every x86-64 processor has, and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
}

/// Agents run only on x86-64, and a client has too few sessions to need the hint.
#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const u8) {}
