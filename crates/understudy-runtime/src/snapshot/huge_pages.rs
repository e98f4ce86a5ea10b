//! Allocates huge pages ahead of a load, which halves the cost of writing to fresh memory.
//!
//! A load arrives in ascending order. After a long run of stored pages, the next pages of the region are
//! probably stored too. Those that stay zero are freed like all other pages of zeros.

use std::io;
use std::ops::Range;

use super::pages::iterate_overlaps;
use super::tracker::list_private_pages;
use crate::cpu::WorkClock;
use crate::memory::host::{self, HUGE_PAGE_BYTES};
use crate::memory::{Backing, PAGE_BYTES, Region};

/// The run of stored pages after which further ones are expected. An agent writes 4 MiB between two
/// requests to index them.
const MIN_RUN_PAGE_COUNT: u64 = 512;
const LOOKAHEAD_BYTES: u64 = 4 << 20;

/// A slower allocation has compacted memory, and costs more than small pages.
const MAX_ALLOCATION_NANOSECONDS: u64 = 2_000_000;

#[derive(Default)]
pub struct HugePageAllocator {
    was_slow: bool,
}

impl HugePageAllocator {
    /// Prepares for the pages that follow `stored_run`, which has just been written.
    pub fn allocate_after(&mut self, regions: &[Region], stored_run: Range<u64>) -> io::Result<()> {
        let last_page = stored_run.end.saturating_sub(1)..stored_run.end;
        let Some((region, _)) = iterate_overlaps(regions, last_page).next() else { return Ok(()) };
        if stored_run.end - stored_run.start < MIN_RUN_PAGE_COUNT
            || region.backing != Backing::Anonymous
            || !region.protection.is_writable()
        {
            return Ok(());
        }
        let (start, mut clock) = (stored_run.end * PAGE_BYTES, <WorkClock>::default());
        let blocks = (start.next_multiple_of(HUGE_PAGE_BYTES)..start + LOOKAHEAD_BYTES)
            .step_by(HUGE_PAGE_BYTES as usize)
            .map(|address| address..address + HUGE_PAGE_BYTES);
        for block in blocks.take_while(|block| block.end <= region.end) {
            if !self.was_slow && list_private_pages(&block, false)?.is_empty() {
                let start_nanoseconds = clock.begin_step();
                host::populate_huge_page(block);
                self.was_slow =
                    clock.read_nanoseconds() - start_nanoseconds > MAX_ALLOCATION_NANOSECONDS;
            }
        }
        Ok(())
    }
}
