//! The hashes of all stored pages: those that differ from their backing.
//!
//! A page is stored if it is a nonzero anonymous page or a private copy of a file page. The
//! invariant is that the entry of a clean page is exact, so a visit hashes only written pages.

use std::collections::BTreeMap;
use std::io;
use std::ops::{ControlFlow, Range};

use understudy_channel::control::PAGE_BYTES;
use understudy_channel::manifest::{hash_page, push_page_index};
use understudy_protocol::prefetch::prefetch_value;

use super::layout::host_mappings::open_maps_file;
use super::pages::{PageAccess, convert_to_addresses, get_region_pages, iterate_overlaps};
use super::tracker::{PageRun, WriteTracker};
use crate::memory::{Backing, Region, aliases, host};

/// Every page index.
pub const ALL_PAGES: Range<u64> = 0..u64::MAX;

const BLOCK_PAGES: u64 = 64;
/// An entry is a hash, or 0 for a page that is not stored. Its low bits count the consecutive visits
/// that found the page changed.
const CHANGE_COUNT_MASK: u64 = 3;
/// The count at which a page is hot. A region of activity that moves on changes a page at two visits.
const HOT_CHANGE_COUNT: u64 = 3;

/// The entry of a resident page of zeros that has been protected. It is freed if its next visit finds it clean.
const PROTECTED_ZERO_ENTRY: u64 = 1;
/// The pages of zeros that one visit protects for the first time. A digest does not count such pages,
/// so without a bound the next step could take a fault on every one.
const MAX_NEW_ZERO_PAGE_COUNT: usize = 2048;
/// A page of zeros that was written after its protection is protected again in one of this many rounds.
const ZERO_PAGE_RETRY_INTERVAL: u64 = 61;

/// One resident private page.
#[derive(Debug, Clone, Copy)]
pub struct PageState {
    pub index: u64,
    /// `None` for an anonymous page of zeros.
    pub hash: Option<u64>,
    /// Whether this visit read the page.
    pub was_read: bool,
    /// Whether the page has changed at each of its latest visits, and so will probably change again.
    pub is_hot: bool,
}

impl PageState {
    /// Returns a value whose wrapping sum over pages identifies their addresses and content.
    pub fn get_checksum_term(&self) -> u64 {
        self.hash.map_or(0, |hash| {
            let product =
                u128::from(hash) * u128::from(self.index.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1);
            product as u64 ^ (product >> 64) as u64
        })
    }
}

/// What a visit does to the pages that it reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Tracking {
    /// Protects the pages that are new or unchanged. Pages in active use thus take no faults.
    ProtectStable,
    /// Protects all of them, so that the next visit reads only the pages that are written until then.
    ProtectAll,
    /// Protects nothing, which keeps syscalls and faults out of a failover.
    Unchanged,
}

/// It takes 8 bytes for each resident page.
pub struct PageIndex {
    tracker: &'static WriteTracker,
    blocks: BTreeMap<u64, Box<[u64; BLOCK_PAGES as usize]>>,
    zero_page_hash: u64,
    /// How many visits have reached the last page.
    round_count: u64,
    /// The pages of zeros that this visit may still protect for the first time.
    zero_page_budget: usize,
}

impl PageIndex {
    /// Call it before the sandbox, since it opens the files through which pages are managed, and before
    /// `cpuid` traps, since the first hash detects the CPU features.
    pub fn new() -> io::Result<Self> {
        aliases::create_shared_memory()?;
        open_maps_file()?;
        let zero_page_hash = hash_page(std::hint::black_box(&[0; PAGE_BYTES]));
        Ok(Self {
            tracker: WriteTracker::get_or_create()?,
            blocks: BTreeMap::new(),
            zero_page_hash,
            round_count: 0,
            zero_page_budget: 0,
        })
    }

    pub fn get_tracker(&self) -> &WriteTracker {
        self.tracker
    }

    /// Returns the first runs of `pages` that may be stored, and removes what it has covered from it.
    fn scan_region(&self, region: &Region, pages: &mut Range<u64>) -> io::Result<Vec<PageRun>> {
        if region.alias_offset.is_none() {
            return self.tracker.scan_pages(pages, region.backing != Backing::Anonymous);
        }
        // A write through an alias leaves no trace in the page table of this region.
        let pages = std::mem::replace(pages, pages.end..pages.end);
        Ok(Vec::from_iter(
            region.deferred_protection.is_none().then(|| PageRun::new_untracked(pages)),
        ))
    }

    /// Returns whether `page` was stored at its latest visit.
    pub fn contains_page(&self, page: u64) -> bool {
        let block = self.blocks.get(&(page / BLOCK_PAGES));
        block.is_some_and(|entries| entries[(page % BLOCK_PAGES) as usize] > CHANGE_COUNT_MASK)
    }

    /// Returns the number of resident private pages that a visit would read. It reads none itself.
    pub fn count_written_pages(&self, regions: &[Region]) -> io::Result<u64> {
        let mut page_count = 0;
        for (region, mut remainder) in iterate_overlaps(regions, ALL_PAGES) {
            while !remainder.is_empty() {
                let runs = self.scan_region(region, &mut remainder)?;
                let written_runs = runs.iter().filter(|run| !run.is_clean());
                page_count += written_runs.map(|run| run.pages.end - run.pages.start).sum::<u64>();
            }
        }
        Ok(page_count)
    }

    /// Passes each resident private page within `pages` to `visitor`, in ascending order, until it
    /// breaks. Returns the end of the range that was visited.
    pub fn visit_pages(
        &mut self,
        regions: &[Region],
        pages: Range<u64>,
        tracking: Tracking,
        mut visitor: impl FnMut(PageState) -> ControlFlow<()>,
    ) -> io::Result<u64> {
        let mut next_page = pages.start;
        self.zero_page_budget =
            if tracking == Tracking::ProtectStable { MAX_NEW_ZERO_PAGE_COUNT } else { 0 };
        for (region, mut remainder) in iterate_overlaps(regions, pages.clone()) {
            let is_file = region.backing != Backing::Anonymous || region.alias_offset.is_some();
            let mut is_region_registered = false;
            while !remainder.is_empty() {
                for run in self.scan_region(region, &mut remainder)? {
                    self.remove_entries(next_page..run.pages.start);
                    let mut stable_pages = Vec::new();
                    let flow = self.visit_run(region, &run, &mut stable_pages, &mut visitor);
                    if tracking == Tracking::ProtectStable && run.is_clean() && !is_file {
                        self.free_zero_pages(
                            run.pages.start..flow.break_value().unwrap_or(run.pages.end),
                        );
                    }
                    if tracking == Tracking::ProtectAll && !run.is_clean() {
                        let end_page = flow.break_value().unwrap_or(run.pages.end);
                        stable_pages.clear();
                        stable_pages.push(run.pages.start..end_page);
                    }
                    // File mappings have few private pages, and registering them would turn off
                    // the read-ahead of their page faults.
                    if tracking != Tracking::Unchanged && !is_file && !stable_pages.is_empty() {
                        if !run.is_registered && !is_region_registered {
                            self.tracker.register_pages(get_region_pages(region))?;
                            is_region_registered = true;
                        }
                        stable_pages
                            .iter()
                            .try_for_each(|pages| self.tracker.protect_pages(pages))?;
                    }
                    if let ControlFlow::Break(end_page) = flow {
                        return Ok(end_page);
                    }
                    next_page = run.pages.end;
                }
            }
        }
        self.remove_entries(next_page..pages.end);
        self.round_count += u64::from(pages.end == ALL_PAGES.end);
        Ok(pages.end)
    }

    #[inline]
    fn visit_run(
        &mut self,
        region: &Region,
        run: &PageRun,
        stable_pages: &mut Vec<Range<u64>>,
        visitor: &mut impl FnMut(PageState) -> ControlFlow<()>,
    ) -> ControlFlow<u64> {
        let access = (!run.is_clean()).then(|| PageAccess::open_readable(region, &run.pages));
        let contents = access.as_ref().map(|access| access.get_bytes().as_chunks().0);
        let omitted_hash =
            if region.backing == Backing::Anonymous { self.zero_page_hash } else { 0 };
        for block in run.pages.start / BLOCK_PAGES..run.pages.end.div_ceil(BLOCK_PAGES) {
            let entries = self.blocks.entry(block).or_insert_with(|| Box::new([0; _]));
            for index in clip_to_block(&run.pages, block) {
                let entry = &mut entries[(index % BLOCK_PAGES) as usize];
                let previous_hash = *entry & !CHANGE_COUNT_MASK;
                let (mut hash, mut was_protected) = (previous_hash, *entry == PROTECTED_ZERO_ENTRY);
                if let Some(contents) = contents {
                    let offset = (index - run.pages.start) as usize;
                    // The prefetcher of the CPU stops at the end of each page.
                    contents.get(offset + 1).inspect(|page| prefetch_value(*page));
                    hash = hash_page(&contents[offset]);
                    hash = if hash == omitted_hash { 0 } else { hash };
                    let is_stable = if hash != 0 {
                        hash == previous_hash || previous_hash == 0
                    } else if was_protected {
                        (block + self.round_count).is_multiple_of(ZERO_PAGE_RETRY_INTERVAL)
                    } else {
                        was_protected = previous_hash == 0 && self.zero_page_budget > 0;
                        self.zero_page_budget -= usize::from(was_protected);
                        was_protected
                    };
                    if is_stable {
                        push_page_index(stable_pages, index);
                    }
                }
                let change_count = match previous_hash {
                    _ if hash == previous_hash || hash == 0 => 0,
                    0 => HOT_CHANGE_COUNT - 1,
                    _ => HOT_CHANGE_COUNT.min((*entry & CHANGE_COUNT_MASK) + 1),
                };
                *entry = if hash == 0 && was_protected {
                    PROTECTED_ZERO_ENTRY
                } else {
                    hash | change_count
                };
                let is_hot = change_count == HOT_CHANGE_COUNT;
                let hash = (hash != 0).then_some(hash);
                visitor(PageState { index, hash, was_read: contents.is_some(), is_hot })
                    .map_break(|()| index + 1)?;
            }
        }
        ControlFlow::Continue(())
    }

    /// Frees the pages of zeros among the clean anonymous `pages`. A program that clears a large heap at its
    /// start would otherwise keep it resident in every replica.
    fn free_zero_pages(&mut self, pages: Range<u64>) {
        let mut zero_pages = Vec::new();
        let blocks = pages.start / BLOCK_PAGES..pages.end.div_ceil(BLOCK_PAGES);
        for (&block, entries) in self.blocks.range(blocks) {
            let is_zero =
                |index: &u64| entries[(index % BLOCK_PAGES) as usize] == PROTECTED_ZERO_ENTRY;
            (clip_to_block(&pages, block).filter(is_zero))
                .for_each(|index| push_page_index(&mut zero_pages, index));
        }
        for pages in zero_pages {
            host::discard_range(convert_to_addresses(&pages));
            self.remove_entries(pages);
        }
    }

    fn remove_entries(&mut self, pages: Range<u64>) {
        if pages.is_empty() {
            return;
        }
        let blocks = pages.start / BLOCK_PAGES..=(pages.end - 1) / BLOCK_PAGES;
        let emptied_blocks = self.blocks.extract_if(blocks, |&block, entries| {
            clip_to_block(&pages, block)
                .for_each(|index| entries[(index % BLOCK_PAGES) as usize] = 0);
            entries.iter().all(|&entry| entry == 0)
        });
        emptied_blocks.for_each(drop);
    }
}

fn clip_to_block(pages: &Range<u64>, block: u64) -> Range<u64> {
    pages.start.max(block * BLOCK_PAGES)..pages.end.min((block + 1) * BLOCK_PAGES)
}
