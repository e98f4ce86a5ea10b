//! Distinct load addresses for the programs that run at the same time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::MAX_PROCESS_COUNT;
use crate::executor::Executor;
use crate::memory::{EXECUTABLE_BASE, MAPPING_END, PAGE_BYTES, STACK_END};

/// The addresses of the layouts after the first, which lie between its heap and its mappings.
const FIRST_ZONE_START: u64 = 0x0600_0000_0000;
const ZONE_BYTES: u64 = 64 << 30;
/// The distance of the executable and the mappings from the ends of a zone. It has room for the largest stack, and
/// for the stubs of patched syscall sites.
const MARGIN_BYTES: u64 = 4 << 30;

/// Where a program is loaded. The default is that of a match with one process. A layout only avoids overlaps:
/// a process may map any address, and what another one has there is parked.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout(u16);

impl Layout {
    fn get_zone(self) -> Option<Range<u64>> {
        let start = FIRST_ZONE_START + u64::from(self.0.checked_sub(1)?) * ZONE_BYTES;
        Some(start..start + ZONE_BYTES)
    }

    /// Returns the load address of a position-independent executable.
    pub fn get_executable_base(self) -> u64 {
        self.get_zone().map_or(EXECUTABLE_BASE, |zone| zone.start + MARGIN_BYTES)
    }

    /// Returns the start of the `brk` heap of an executable that ends at `executable_end`.
    pub fn get_heap_start(self, executable_end: u64) -> u64 {
        self.get_zone().map_or(executable_end, |_| executable_end.max(self.get_executable_base()))
    }

    /// Returns the address from which mappings without a usable hint are placed downwards.
    pub fn get_mapping_end(self) -> u64 {
        self.get_zone().map_or(MAPPING_END, |zone| zone.end - MARGIN_BYTES)
    }

    /// Returns the end of the stack of the main thread.
    pub fn get_stack_end(self) -> u64 {
        self.get_zone().map_or(STACK_END, |zone| zone.end - PAGE_BYTES)
    }
}

impl Executor<'_> {
    /// Returns the first layout that no other space has, preferring one that no large mapping has covered.
    pub(super) fn choose_layout(&self) -> Layout {
        let spaces = &self.task.space;
        let is_unused = |layout: &Layout| {
            let mut others =
                spaces.iterate_entries().filter(|(id, _)| *id != spaces.get_selected_id());
            others.all(|(_, space)| space.layout != *layout)
        };
        let is_free = |layout: &Layout| {
            let base = layout.get_executable_base();
            layout.get_zone().is_none_or(|zone| {
                self.memory.is_free(base..base + MARGIN_BYTES)
                    && self.memory.is_free(layout.get_mapping_end()..zone.end)
            })
        };
        let mut unused = (0..MAX_PROCESS_COUNT as u16).map(Layout).filter(is_unused);
        unused.clone().find(is_free).or_else(|| unused.next()).unwrap_or_default()
    }
}
