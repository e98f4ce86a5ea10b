//! Cache prefetching. A host has too many sessions for its caches, and the fields of one would
//! otherwise be loaded one after another.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load all of `value` into the cache.
pub(super) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        // SAFETY: the intrinsic needs SSE, which every x86-64 processor has, and never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) };
    }
}
