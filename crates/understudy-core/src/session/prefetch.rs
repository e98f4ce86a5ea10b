//! Cache prefetching. A host has too many sessions for its caches, and the fields of one would
//! otherwise be loaded one after another.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

use understudy_protocol::ids::PlayerIndex;

use super::link::Link;
use super::table::PlayerTable;

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load all of `value` into the cache.
pub(super) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        // SAFETY: the intrinsic needs SSE, which every x86-64 processor has, and never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) };
    }
}

/// Starts to load the link of `player`, whose turn in a queue is near.
pub(super) fn prefetch_link(links: &PlayerTable<Link>, player: Option<&PlayerIndex>) {
    if let Some(link) = player.and_then(|&player| links.get(player)) {
        prefetch_value(link);
    }
}
