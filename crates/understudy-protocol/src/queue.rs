//! Releases the capacity that a burst has left in a queue.

use std::collections::VecDeque;

/// Storage of at most this size is kept.
const RETAINED_CAPACITY_BYTES: usize = 256;

/// Moves `queue` to storage of its length if it is less than half full. The queue then grows again,
/// so this is for periodic calls, not for each packet.
///
/// `shrink_to` would leave a small block at the start of each large one, and the allocator could not
/// release the pages of such blocks.
pub fn trim_queue<T>(queue: &mut VecDeque<T>) {
    if queue.capacity() > (2 * queue.len()).max(RETAINED_CAPACITY_BYTES / size_of::<T>()) {
        let mut trimmed_queue = VecDeque::new();
        trimmed_queue.append(queue);
        *queue = trimmed_queue;
    }
}
