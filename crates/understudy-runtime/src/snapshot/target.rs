//! The loading state: pages arrive at their final addresses, and nothing runs until all is verified.

use std::io::{self, Read, Take};
use std::ops::{ControlFlow, Range};
use std::os::unix::net::UnixStream;

use understudy_channel::control::{ChunkHeader, MAX_CHUNK_PAYLOAD_BYTES, read_payload};
use understudy_channel::manifest::{HeldPage, Manifest};

use super::description::{Description, SnapshotState, decode_description};
use super::huge_pages::HugePageAllocator;
use super::layout::{change_layout, validate_layout};
use super::list_regions;
use super::page_index::{ALL_PAGES, PageIndex, Tracking};
use super::pages::{PageAccess, convert_to_addresses, iterate_overlaps};
use crate::content::ContentFiles;
use crate::memory::{Backing, Region, aliases, host};
use crate::process::Process;

/// The largest description. It is mostly the state of the virtual kernel; a larger one is refused.
const MAX_DESCRIPTION_BYTES: usize = 1 << 30;

/// A process without running state.
pub struct Spare {
    /// The mappings that exist. Each alias is a private copy.
    regions: Vec<Region>,
    partial_description: Vec<u8>,
    /// The snapshot whose pages are arriving.
    snapshot: Option<SnapshotState<Box<Process>>>,
    huge_pages: HugePageAllocator,
}

impl Spare {
    /// Takes over the `regions` of a process that will not run again.
    pub fn new(mut regions: Vec<Region>) -> Self {
        aliases::separate_aliases(&mut regions);
        Self {
            regions,
            partial_description: Vec::new(),
            snapshot: None,
            huge_pages: HugePageAllocator::default(),
        }
    }

    /// Abandons any load in progress, and lists the pages as they are now.
    pub fn begin_load(&mut self, index: &mut PageIndex, salt: u64) -> io::Result<Manifest> {
        (self.partial_description, self.snapshot) = (Vec::new(), None);
        let mut manifest = Manifest::new(salt);
        index.visit_pages(&self.regions, ALL_PAGES, Tracking::ProtectStable, |page| {
            if let Some(hash) = page.hash {
                let fingerprint = manifest.compute_fingerprint(hash);
                manifest.push_page(HeldPage { index: page.index, fingerprint });
            }
            ControlFlow::Continue(())
        })?;
        Ok(manifest)
    }

    pub fn load_chunk(
        &mut self,
        index: &mut PageIndex,
        content: &mut ContentFiles,
        header: ChunkHeader,
        payload: &mut Take<&UnixStream>,
    ) -> io::Result<()> {
        match header {
            ChunkHeader::Description { offset, is_last } => {
                let length = self.partial_description.len();
                if offset != length as u64 || length > MAX_DESCRIPTION_BYTES {
                    let message =
                        format!("description continues at {offset}, after {length} bytes");
                    return Err(io::Error::other(message));
                }
                read_payload(payload, MAX_CHUNK_PAYLOAD_BYTES, &mut self.partial_description)?;
                if is_last { self.apply_description(index, content) } else { Ok(()) }
            }
            ChunkHeader::Pages { discarded, stored } => {
                for range in discarded {
                    for (_, pages) in iterate_overlaps(&self.regions, range) {
                        host::discard_range(convert_to_addresses(&pages));
                    }
                }
                stored.into_iter().try_for_each(|pages| self.store_pages(index, pages, payload))
            }
        }
    }

    /// Hashes the `pages` that the agent has just written, and prepares for those that it will write next.
    pub fn index_written_pages(
        &mut self,
        index: &mut PageIndex,
        pages: Range<u64>,
    ) -> io::Result<()> {
        let stored_run = self.index_pages(index, pages)?;
        self.huge_pages.allocate_after(&self.regions, stored_run)
    }

    /// Hashes the new and changed ones of `pages`, and returns the last run of such stored pages. Doing so
    /// while they are in the CPU cache takes that work off later requests.
    fn index_pages(&self, index: &mut PageIndex, pages: Range<u64>) -> io::Result<Range<u64>> {
        let mut run = 0..0;
        index.visit_pages(&self.regions, pages, Tracking::ProtectStable, |page| {
            if page.was_read && page.hash.is_some() {
                run = if run.end == page.index { run.start } else { page.index }..page.index + 1;
            }
            ControlFlow::Continue(())
        })?;
        Ok(run)
    }

    /// Returns the snapshot if the pages are exactly those that its source had.
    pub fn finish_load(
        &mut self,
        index: &mut PageIndex,
    ) -> io::Result<SnapshotState<Box<Process>>> {
        let snapshot =
            self.snapshot.take().ok_or_else(|| io::Error::other("no snapshot was loaded"))?;
        let mut checksum = 0_u64;
        index.visit_pages(&self.regions, ALL_PAGES, Tracking::ProtectStable, |page| {
            checksum = checksum.wrapping_add(page.get_checksum_term());
            ControlFlow::Continue(())
        })?;
        if checksum != snapshot.page_checksum {
            let expected = snapshot.page_checksum;
            let message = format!("the page checksum is {checksum:016x}, expected {expected:016x}");
            return Err(io::Error::other(message));
        }
        Ok(snapshot)
    }

    fn apply_description(
        &mut self,
        index: &mut PageIndex,
        content: &mut ContentFiles,
    ) -> io::Result<()> {
        self.snapshot = None;
        let (mut regions, snapshot) =
            match decode_description(&std::mem::take(&mut self.partial_description))? {
                Description::Layout(regions) => (regions, None),
                Description::Snapshot(snapshot) => {
                    (list_regions(&snapshot.process), Some(snapshot))
                }
            };
        validate_layout(&regions)?;
        for region in &mut regions {
            region.alias_offset = None;
            if let Backing::File { content: reference, .. } = &region.backing
                && let Err(error) = content.locate_content(&reference.hash)
            {
                // Staging may run ahead of the content. A later layout then replaces the backing.
                if snapshot.is_some() {
                    return Err(error);
                }
                region.backing = Backing::Anonymous;
            }
        }
        change_layout(index, &self.regions, &regions, content)?;
        (self.regions, self.snapshot) = (regions, snapshot);
        Ok(())
    }

    /// Reads `range` from `payload` straight into guest memory.
    fn store_pages(
        &self,
        index: &mut PageIndex,
        range: Range<u64>,
        payload: &mut Take<&UnixStream>,
    ) -> io::Result<()> {
        let (mut next_page, mut has_new_pages) = (range.start, false);
        for (region, pages) in iterate_overlaps(&self.regions, range.clone()) {
            let addresses = convert_to_addresses(&pages);
            if pages.start != next_page || addresses.end - addresses.start > payload.limit() {
                break;
            }
            let mut access = PageAccess::open_writable(region, &pages);
            let bytes = access.get_bytes_mut();
            if index.contains_page(pages.start) {
                index.get_tracker().unprotect_pages(&pages);
            } else {
                has_new_pages = true;
                host::populate_pages(bytes);
            }
            payload.read_exact(bytes)?;
            next_page = pages.end;
        }
        if next_page != range.end {
            return Err(io::Error::other(format!(
                "pages {range:x?} exceed the layout or the payload"
            )));
        }
        if has_new_pages { self.index_pages(index, range).map(drop) } else { Ok(()) }
    }
}
