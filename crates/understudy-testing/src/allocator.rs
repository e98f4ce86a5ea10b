//! Counts the heap use of each thread, so that concurrent tests do not affect each other.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static ALLOCATION_COUNT: Cell<u64> = const { Cell::new(0) };
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// The system allocator with counters. A test executable installs it with `#[global_allocator]`.
pub struct CountingAllocator;

impl CountingAllocator {
    /// Returns the number of allocations and reallocations by the current thread.
    pub fn get_allocation_count(&self) -> u64 {
        ALLOCATION_COUNT.get()
    }

    /// Returns the bytes that the current thread has allocated, less those that it has freed.
    pub fn get_live_bytes(&self) -> isize {
        LIVE_BYTES.get()
    }
}

// SAFETY: Both methods forward to the system allocator, and the counters do not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size().cast_signed());
        // SAFETY: The caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size().cast_signed());
        // SAFETY: `pointer` came from `alloc` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}
