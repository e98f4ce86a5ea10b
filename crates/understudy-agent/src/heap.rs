//! Returns freed heap memory to the kernel.

use std::time::Duration;

use understudy_supervisor::ChunkBuffer;

const TRIM_INTERVAL: Duration = Duration::from_secs(2);

/// A larger allocation gets a mapping of its own. Chunks stay below it, so that a burst of transfers
/// reuses resident pages.
const MAPPING_THRESHOLD_BYTES: libc::c_int = 1 << 20;

/// The free end of an arena is released beyond this size.
const TRIM_THRESHOLD_BYTES: libc::c_int = 2 * MAPPING_THRESHOLD_BYTES;

/// Bounds the free memory at the ends of the arenas of glibc, which `malloc_trim` does not release.
/// By default each blocking thread of a burst adds an arena, up to eight for a core, and the
/// thresholds rise with the largest block that was ever freed. See journal/memory-growth.md.
///
/// It must precede the start of the threads.
pub fn configure_allocator(shard_count: usize) {
    let arena_count = (2 * shard_count + 2) as libc::c_int;
    // SAFETY: `mallopt` has no precondition, and the values are within the ranges of mallopt(3).
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, arena_count);
        libc::mallopt(libc::M_MMAP_THRESHOLD, MAPPING_THRESHOLD_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES);
    }
}

/// Releases the free pages of the heap.
pub fn trim_heap() {
    ChunkBuffer::free_idle_buffers();
    // SAFETY: `malloc_trim` has no precondition; it takes the locks of the allocator itself.
    unsafe { libc::malloc_trim(0) };
}

/// Snapshots pass through the heap in chunks, and glibc would keep their peak for ever. Reusing
/// that memory within one burst of transfers avoids page faults, so it is released periodically.
pub(crate) async fn run_heap_trimming() {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        let _ = tokio::task::spawn_blocking(trim_heap).await;
    }
}
