//! Changes of the pages of a file mapping, which follow the file and cannot fail.

use std::ops::Range;

use understudy_protocol::files::ContentReference;

use super::{AddressSpace, Backing, ContentSource, Protection, aliases, host};

impl AddressSpace {
    /// Replaces the pages of `range` with zeros, or with `content` from an offset on.
    pub fn reset_pages(
        &mut self,
        range: Range<u64>,
        content: Option<(&ContentReference, u64)>,
        source: &mut dyn ContentSource,
    ) {
        let shared_offsets = self.list_shared_offsets(range.clone());
        self.update_regions(range.clone(), |region| {
            region.backing =
                content.map_or(Backing::Anonymous, |(content, offset)| Backing::File {
                    content: content.clone(),
                    offset: offset + (region.start - range.start),
                });
            region.alias_offset = None;
            host::map_region(region, source);
        });
        self.free_unused_shared_memory(shared_offsets);
    }

    /// Drops the pages of `range`, and makes them inaccessible. Aliases stay aliases.
    pub fn truncate_pages(&mut self, range: Range<u64>) {
        self.list_shared_offsets(range.clone()).into_iter().for_each(aliases::clear_shared_memory);
        self.update_regions(range, |region| {
            region.deferred_protection = Some(region.get_guest_protection());
            (region.protection, region.backing) = (Protection::NONE, Backing::Anonymous);
            match region.alias_offset {
                Some(_) => host::protect_range(region.get_range(), Protection::NONE),
                None => host::map_anonymous(region.get_range(), Protection::NONE),
            }
        });
    }

    /// Gives the truncated pages of `range` the protection that the guest has asked for.
    pub fn extend_pages(&mut self, range: Range<u64>) {
        self.update_regions(range, |region| {
            region.protection = region.deferred_protection.take().unwrap_or(region.protection);
            host::protect_range(region.get_range(), region.protection);
        });
    }
}
