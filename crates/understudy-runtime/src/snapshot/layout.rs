//! Changing the mappings of a loading process while it keeps its pages.

pub(super) mod host_mappings;

use std::io;
use std::ops::{ControlFlow, Range};

use understudy_channel::manifest::push_page_index;
use understudy_protocol::ids::ContentHash;

use self::host_mappings::limit_host_mappings;
use super::page_index::{PageIndex, Tracking};
use super::pages::{PageAccess, convert_to_addresses, get_region_pages, iterate_overlaps};
use crate::content::ContentFiles;
use crate::memory::{Backing, ContentSource, GUEST_END, GUEST_START, PAGE_BYTES, Region, host};

/// Checks that `regions` are ascending runs of whole pages in the guest range.
pub fn validate_layout(regions: &[Region]) -> io::Result<()> {
    let mut previous_end = GUEST_START;
    for region in regions {
        let is_aligned = (region.start | region.end).is_multiple_of(PAGE_BYTES);
        if !is_aligned
            || region.start < previous_end
            || region.end <= region.start
            || region.end > GUEST_END
        {
            return Err(io::Error::other(format!("invalid region {:x?}", region.get_range())));
        }
        previous_end = region.end;
    }
    Ok(())
}

/// Turns the mappings of `old_regions` into those of `new_regions`.
///
/// Every stored page that stays mapped keeps its content, so a manifest holds for any layout.
pub fn change_layout(
    index: &mut PageIndex,
    old_regions: &[Region],
    new_regions: &[Region],
    content: &mut ContentFiles,
) -> io::Result<()> {
    let all_pages = old_regions.iter().chain(new_regions).map(get_region_pages);
    let mut boundaries: Vec<u64> = all_pages.flat_map(|pages| [pages.start, pages.end]).collect();
    boundaries.sort_unstable();
    boundaries.dedup();
    for pair in boundaries.windows(2) {
        let pages = pair[0]..pair[1];
        let addresses = convert_to_addresses(&pages);
        let find_region =
            |regions| iterate_overlaps(regions, pages.clone()).next().map(|(region, _)| region);
        match (find_region(old_regions), find_region(new_regions)) {
            (None, None) => {}
            (Some(_), None) => host::unmap_range(addresses),
            (None, Some(new)) => host::map_region(&new.clip_to_range(&addresses), content),
            (Some(old), Some(new)) if locate_backing(old) != locate_backing(new) => {
                replace_backing(index, old, &new.clip_to_range(&addresses), content)?;
            }
            (Some(old), Some(new)) if old.protection != new.protection => {
                host::protect_range(addresses, new.protection);
            }
            (Some(_), Some(_)) => {}
        }
        let boundary = pages.end * PAGE_BYTES;
        let changed = new_regions.iter().take_while(|region| region.end <= boundary);
        let unchanged = old_regions.iter().skip_while(|region| region.start < boundary);
        limit_host_mappings(changed.chain(unchanged), content);
    }
    Ok(())
}

/// Returns the content of a file mapping and the address at which that content would start.
fn locate_backing(region: &Region) -> Option<(ContentHash, u64)> {
    match &region.backing {
        Backing::Anonymous => None,
        Backing::File { content, offset } => {
            Some((content.hash, region.start.wrapping_sub(*offset)))
        }
    }
}

/// Maps `new` over a part of `old`, and copies the stored pages across.
fn replace_backing(
    index: &mut PageIndex,
    old: &Region,
    new: &Region,
    content: &mut ContentFiles,
) -> io::Result<()> {
    let mut stored = Vec::new();
    index.visit_pages(
        std::slice::from_ref(old),
        get_region_pages(new),
        Tracking::Unchanged,
        |page| {
            if page.hash.is_some() {
                push_page_index(&mut stored, page.index);
            }
            ControlFlow::Continue(())
        },
    )?;
    remap_region(old, new, &stored, content);
    Ok(())
}

/// Maps `new` over a part of `old`, and copies the pages of `stored` across.
fn remap_region(
    old: &Region,
    new: &Region,
    stored: &[Range<u64>],
    content: &mut dyn ContentSource,
) {
    let copy_pages = |pages| PageAccess::open_readable(old, pages).get_bytes().to_vec();
    let copies: Vec<Vec<u8>> = stored.iter().map(copy_pages).collect();
    host::map_region(new, content);
    for (pages, copy) in stored.iter().zip(copies) {
        PageAccess::open_writable(new, pages).get_bytes_mut().copy_from_slice(&copy);
    }
}
