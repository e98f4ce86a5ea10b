//! The settings of the allocator apply to a whole process, so this executable has one test.

use std::hint::black_box;
use std::sync::Barrier;

use understudy_agent::heap::{configure_allocator, trim_heap};

const THREAD_COUNT: usize = 32;
const BLOCK_BYTES: usize = 900 << 10;

fn read_anonymous_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    value.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

#[track_caller]
fn assert_trimmed(initial_bytes: usize) {
    trim_heap();
    let retained_bytes = read_anonymous_bytes().saturating_sub(initial_bytes);
    assert!(retained_bytes < 8 << 20, "{retained_bytes} bytes stay resident");
}

#[test]
fn a_burst_on_many_threads_leaves_little_resident_memory() {
    configure_allocator(1);
    let initial_bytes = read_anonymous_bytes();
    let barrier = Barrier::new(THREAD_COUNT);
    let use_blocks = || {
        // The first block would raise the default thresholds, and the second would stay resident.
        for _ in 0..2 {
            let block = black_box(vec![1u8; BLOCK_BYTES]);
            barrier.wait();
            drop(block);
            barrier.wait();
        }
    };
    std::thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| drop(scope.spawn(use_blocks))));
    assert_trimmed(initial_bytes);

    // Small chunks separate the blocks from the end of the arena, and are freed after them. The first
    // ones that are freed, from before the blocks, fill the cache of the thread.
    let free_small_chunks_last = || {
        let allocate_chunks = || black_box([(); 1_000].map(|()| Box::new(0u8)));
        let earlier_chunks = allocate_chunks();
        let blocks = black_box([(); THREAD_COUNT].map(|()| vec![1u8; BLOCK_BYTES]));
        let later_chunks = allocate_chunks();
        drop((blocks, earlier_chunks, later_chunks));
        assert_trimmed(initial_bytes);
    };
    std::thread::scope(|scope| drop(scope.spawn(free_small_chunks_last)));
}
