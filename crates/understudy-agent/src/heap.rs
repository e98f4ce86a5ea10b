//! Returns freed heap memory to the kernel.

use std::time::Duration;

use understudy_supervisor::ChunkBuffer;

const TRIM_INTERVAL: Duration = Duration::from_secs(2);

/// Snapshots pass through the heap in chunks, and glibc would keep their peak for ever. Reusing
/// that memory within one burst of transfers avoids page faults, so it is released periodically.
pub(crate) async fn run_heap_trimming() {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        let trim_heap = || {
            ChunkBuffer::free_idle_buffers();
            // SAFETY: `malloc_trim` has no precondition; it takes the locks of the allocator itself.
            unsafe { libc::malloc_trim(0) }
        };
        let _ = tokio::task::spawn_blocking(trim_heap).await;
    }
}
