//! Cache prefetching. A host has too many sessions for its caches, and without a hint their cache
//! lines are loaded one after another.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load all of `value` into the cache.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Starts to load `byte_count` bytes at `start`, which need not be valid.
#[inline]
pub fn prefetch_range(start: *const u8, byte_count: usize) {
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + byte_count).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

/// Starts to load the cache line at `address`, which need not be valid.
#[cfg(target_arch = "x86_64")]
#[inline]
pub fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: the intrinsic needs SSE, which every x86-64 processor has, and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
}

/// Agents run only on x86-64, and a client has too few sessions to need the hint.
#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch_line(_address: *const u8) {}

/// Addresses that are collected while their owners are cached, and prefetched together later. Unlike
/// a walk through the same structures, that waits for no pointer.
#[derive(Debug)]
pub struct PrefetchList {
    length: usize,
    addresses: [usize; Self::CAPACITY],
}

impl Default for PrefetchList {
    fn default() -> Self {
        Self { length: 0, addresses: [0; Self::CAPACITY] }
    }
}

impl PrefetchList {
    /// Further addresses are dropped.
    const CAPACITY: usize = 192;
    /// The prefix of a slice that [`Self::add_slice`] covers.
    const MAX_SLICE_BYTES: usize = 8 * CACHE_LINE_BYTES;

    /// Removes all addresses.
    pub fn clear(&mut self) {
        self.length = 0;
    }

    /// Adds the cache line of `address`, which need not stay mapped.
    pub fn add_address(&mut self, address: usize) {
        if let Some(entry) = self.addresses.get_mut(self.length) {
            *entry = address;
            self.length += 1;
        }
    }

    /// Adds the cache lines of `byte_count` bytes at `address`.
    pub fn add_range(&mut self, address: usize, byte_count: usize) {
        let first_line = address - address % CACHE_LINE_BYTES;
        for line in (first_line..address.saturating_add(byte_count)).step_by(CACHE_LINE_BYTES) {
            self.add_address(line);
        }
    }

    /// Adds all of `value`.
    pub fn add_value<T>(&mut self, value: &T) {
        self.add_range(std::ptr::from_ref(value).addr(), size_of::<T>());
    }

    /// Adds the start of `values`. An empty slice adds the line that its next element will use.
    pub fn add_slice<T>(&mut self, values: &[T]) {
        self.add_range(values.as_ptr().addr(), size_of_val(values).clamp(1, Self::MAX_SLICE_BYTES));
    }

    /// Starts to load all lines into the cache.
    #[inline]
    pub fn prefetch_lines(&self) {
        for &address in &self.addresses[..self.length] {
            prefetch_line(std::ptr::without_provenance(address));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_each_line_of_a_range_and_drops_the_excess() {
        let mut list = PrefetchList::default();
        list.add_range(127, 66);
        assert_eq!(list.addresses[..list.length], [64, 128, 192]);
        list.add_range(0, 1 << 20);
        assert_eq!(list.length, PrefetchList::CAPACITY);
        list.prefetch_lines();
    }
}
