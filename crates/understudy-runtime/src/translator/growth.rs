//! Decides whether a full code cache is flushed or grows.
//!
//! Hot code runs in a cycle, so with any eviction the part that does not fit is translated again in every round, which
//! takes a hundred times as long as running it. A cache that fills up again soon after a flush therefore borrows memory
//! that the program may use and does not.

/// A bound on the memory of one unit of capacity, with its tables in the heap.
pub const UNIT_MEMORY_BYTES: u64 = 96 << 20;
/// With these units, a process stays below the margin above its memory limit at which the supervisor kills it.
pub const MAX_UNIT_COUNT: u64 = 4;

/// Code is hot if it fills the cache again within this many ticks of the CPU timer, which are about a minute.
const REFILL_TICK_COUNT: u64 = 1 << 14;

/// A cache without room for another block.
#[derive(Debug, Clone, Copy)]
pub struct FullCache {
    pub unit_count: u64,
    /// Otherwise a flush frees the room of code that the program has replaced.
    pub has_mostly_live_blocks: bool,
    /// The part of the memory limit that is not resident.
    pub free_bytes: u64,
}

#[derive(Debug, Default)]
pub struct GrowthPolicy {
    /// The tick at which a cache was last full.
    full_tick: Option<u64>,
}

impl GrowthPolicy {
    /// Records that `cache` is full at `tick`, and returns whether it gets another unit.
    pub fn record_full_cache(&mut self, tick: u64, cache: FullCache) -> bool {
        self.full_tick.replace(tick).is_some_and(|previous| tick - previous < REFILL_TICK_COUNT)
            && cache.has_mostly_live_blocks
            && cache.unit_count < MAX_UNIT_COUNT
            && cache.free_bytes >= UNIT_MEMORY_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOT_CACHE: FullCache =
        FullCache { unit_count: 1, has_mostly_live_blocks: true, free_bytes: 1 << 30 };

    /// Returns the flushes in 20 rounds through code of `code_unit_count`, where a unit fills in `fill_tick_count`.
    fn count_flushes(code_unit_count: u64, fill_tick_count: u64, mut cache: FullCache) -> u64 {
        let mut policy = GrowthPolicy::default();
        let mut flush_count = 0;
        for index in 0..20 {
            if cache.unit_count >= code_unit_count {
                break;
            }
            match policy.record_full_cache(index * fill_tick_count, cache) {
                true => cache.unit_count += 1,
                false => (cache.unit_count, flush_count) = (1, flush_count + 1),
            }
        }
        flush_count
    }

    #[test]
    fn hot_code_beyond_the_first_capacity_is_translated_only_twice() {
        assert_eq!(count_flushes(MAX_UNIT_COUNT, 500, HOT_CACHE), 1);
    }

    #[test]
    fn a_cache_does_not_grow_for_cold_or_replaced_code_or_without_free_memory() {
        assert_eq!(count_flushes(2, REFILL_TICK_COUNT, HOT_CACHE), 20);
        let has_mostly_live_blocks = false;
        assert_eq!(count_flushes(2, 500, FullCache { has_mostly_live_blocks, ..HOT_CACHE }), 20);
        assert_eq!(count_flushes(2, 500, FullCache { free_bytes: 1 << 20, ..HOT_CACHE }), 20);
    }
}
