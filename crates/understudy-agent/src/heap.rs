//! Returns freed heap memory to the kernel.

use std::env;
use std::ffi::{CString, OsStr};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use understudy_supervisor::ChunkBuffer;

const TRIM_INTERVAL: Duration = Duration::from_secs(2);

/// A larger allocation gets a mapping of its own. Chunks stay below it, so that a burst of transfers
/// reuses resident pages.
const MAPPING_THRESHOLD_BYTES: libc::c_int = 1 << 20;

/// The free end of an arena is released beyond this size.
const TRIM_THRESHOLD_BYTES: libc::c_int = 2 * MAPPING_THRESHOLD_BYTES;

/// By default glibc caches up to 240 KiB of freed blocks for each thread, which `malloc_trim` cannot
/// release. This limit leaves 26 KiB, and still covers the tree nodes of the timers of a shard.
const THREAD_CACHE_TUNABLE: &str = "glibc.malloc.tcache_max=320";

const TUNABLES_VARIABLE: &str = "GLIBC_TUNABLES";

/// Marks the second execution, and holds the process name, which `execve` replaces with "exe".
const PROCESS_NAME_VARIABLE: &str = "UNDERSTUDY_INTERNAL_PROCESS_NAME";

/// Limits the cache of each thread. glibc reads that setting only from the initial environment, so
/// the first call replaces the process image, and the call in the new image returns.
///
/// It must precede all side effects of the process.
pub fn reexecute_with_tunables() -> io::Result<()> {
    if let Some(process_name) = env::var_os(PROCESS_NAME_VARIABLE) {
        return Ok(rustix::thread::set_name(&CString::new(process_name.as_bytes())?)?);
    }
    // A later setting overrides an earlier one, so those of the operator go last.
    let tunables = match env::var(TUNABLES_VARIABLE) {
        Ok(inherited) => format!("{THREAD_CACHE_TUNABLE}:{inherited}"),
        Err(_) => THREAD_CACHE_TUNABLE.to_owned(),
    };
    let mut arguments = env::args_os();
    Err(Command::new("/proc/self/exe")
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .env(TUNABLES_VARIABLE, tunables)
        .env(PROCESS_NAME_VARIABLE, OsStr::from_bytes(rustix::thread::name()?.as_bytes()))
        .exec())
}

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
        // `malloc_trim` merges the chunks in fast bins and their free neighbours into the end of an
        // arena without applying the threshold.
        libc::mallopt(libc::M_MXFAST, 0);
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
