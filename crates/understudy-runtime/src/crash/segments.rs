//! Which memory of a process enters its core file. The choice depends only on the content of pages, and
//! not on which of them are resident, so it is equal on all replicas.

use std::ops::Range;

use super::elf::{MAX_SEGMENT_COUNT, SEGMENT_HEADER_BYTES};
use crate::memory::{AddressSpace, Backing, PAGE_BYTES, Protection, Region, RegionKind, SpaceId};

/// The unit in which memory is kept or omitted.
const MAX_SEGMENT_DATA_BYTES: u64 = 256 << 10;

/// A shorter run of zeros is stored, since it would cost a segment.
const MIN_GAP_BYTES: u64 = 4 * PAGE_BYTES;

/// The part of a stack, from the stack pointer on, that comes before all other memory.
const INNER_STACK_BYTES: u64 = 64 << 10;

/// A range of memory whose first `data_bytes` are stored. The rest is zero.
pub struct Segment {
    pub addresses: Range<u64>,
    pub data_bytes: u64,
    pub protection: Protection,
    region_bytes: u64,
}

fn add_segments(memory: &AddressSpace, region: &Region, segments: &mut Vec<Segment>) {
    let create_segment = |start| Segment {
        addresses: start..region.end,
        data_bytes: 0,
        protection: region.protection,
        region_bytes: region.end - region.start,
    };
    let mut segment = create_segment(region.start);
    let add_page = |address: u64| {
        let offset = address - segment.addresses.start;
        if offset - segment.data_bytes >= MIN_GAP_BYTES || offset >= MAX_SEGMENT_DATA_BYTES {
            segment.addresses.end = address;
            segments.push(std::mem::replace(&mut segment, create_segment(address)));
        }
        segment.data_bytes = address + PAGE_BYTES - segment.addresses.start;
    };
    // A debugger would take the omitted zeros of a file mapping from the file.
    if region.backing == Backing::Anonymous && region.kind != RegionKind::Vdso {
        memory.visit_nonzero_pages(region, add_page);
    } else {
        region.get_range().step_by(PAGE_BYTES as usize).for_each(add_page);
    }
    segments.push(segment);
}

/// Returns all memory of the resident space `id` that a debugger cannot read from the mapped files.
pub fn list_segments(memory: &AddressSpace, id: SpaceId) -> Vec<Segment> {
    let mut segments = Vec::new();
    for region in memory.iterate_regions() {
        // The file has the code without the patches of the runtime.
        let is_file_code =
            region.backing != Backing::Anonymous && region.protection == Protection::READ_EXECUTE;
        let has_own_content =
            region.was_writable && !is_file_code && region.deferred_protection.is_none();
        if region.kind == RegionKind::Vdso || (region.space_id == id && has_own_content) {
            add_segments(memory, region, &mut segments);
        }
    }
    segments
}

/// Keeps the `segments` that fit in `max_bytes` with their headers, and returns whether all do. The stacks
/// come first, in the order of `stack_pointers`. Small regions follow, which have the list of libraries.
pub fn select_segments(
    segments: &mut Vec<Segment>,
    stack_pointers: &[u64],
    max_bytes: u64,
) -> bool {
    let segment_count = segments.len();
    segments.sort_by_cached_key(|Segment { addresses, region_bytes, .. }| {
        let is_stack = |&pointer: &u64| {
            pointer < addresses.end && addresses.start < pointer.saturating_add(INNER_STACK_BYTES)
        };
        (stack_pointers.iter().position(is_stack).unwrap_or(usize::MAX), *region_bytes)
    });
    let mut total_bytes = 0;
    segments.retain(|segment| {
        total_bytes += SEGMENT_HEADER_BYTES + segment.data_bytes;
        total_bytes <= max_bytes
    });
    segments.truncate(MAX_SEGMENT_COUNT);
    segments.sort_unstable_by_key(|segment| segment.addresses.start);
    segments.len() == segment_count
}
