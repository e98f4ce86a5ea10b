//! The pages of the last unmapped copy of a file, in case the same step maps those bytes again.
//!
//! They are a cache of this host. They are in no region, and are freed by the end of the step.

use std::ops::Range;

use super::{AddressSpace, Backing, Protection, STORE_START, host};

/// Between the vDSO and the store.
const RETAINED_START: u64 = 0x1f01_0000_0000;

impl AddressSpace {
    /// Returns whether `range` is all read-only private memory, which can be retained or restored.
    pub fn is_retainable(&self, range: Range<u64>) -> bool {
        range.end - range.start <= STORE_START - RETAINED_START
            && self.is_covered(range, |region| {
                region.protection == Protection::READ
                    && region.backing == Backing::Anonymous
                    && region.alias_offset.is_none()
            })
    }

    /// Takes the pages of the retainable `range`, which must be unmapped next.
    pub fn retain_pages(&mut self, range: Range<u64>) {
        self.free_retained_pages();
        self.retained_bytes.set(range.end - range.start);
        host::move_range(range, RETAINED_START);
    }

    /// Moves the first retained pages to `range`, frees the rest, and returns whether it moved them.
    pub fn restore_retained_pages(&mut self, range: Range<u64>) -> bool {
        let length = range.end - range.start;
        let is_restorable = length > 0 && self.is_retainable(range.clone());
        let is_restored = is_restorable && length <= self.retained_bytes.get();
        if is_restored {
            host::move_range(RETAINED_START..RETAINED_START + length, range.start);
        }
        // The table must not depend on whether the pages were still there.
        if is_restorable {
            self.mark_written(range);
        }
        self.free_retained_pages();
        is_restored
    }

    /// Frees the retained pages, and returns whether there were any.
    #[inline]
    pub fn free_retained_pages(&self) -> bool {
        let length = self.retained_bytes.take();
        if length > 0 {
            host::unmap_range(RETAINED_START..RETAINED_START + length);
        }
        length > 0
    }
}
