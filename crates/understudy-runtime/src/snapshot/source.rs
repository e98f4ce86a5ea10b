//! Listing the pages that a manifest lacks. The agent copies them from the memory of this process.

use std::io;
use std::iter::Peekable;
use std::ops::{ControlFlow, Range};
use std::os::unix::net::UnixStream;

use understudy_channel::control::{
    ChunkHeader, MAX_CHUNK_PAGES, MAX_CHUNK_PAYLOAD_BYTES, Reply, StagingCursor, StagingPurpose,
    write_message,
};
use understudy_channel::manifest::{HeldPage, Manifest, push_page_index};

use super::description::{Description, SnapshotState, encode_description};
use super::list_regions;
use super::page_index::{ALL_PAGES, PageIndex, Tracking};
use super::pages::{PageAccess, iterate_overlaps};
use crate::memory::Region;
use crate::process::Process;

/// Keeps the header of a chunk below its limit, at 12 bytes a range.
const MAX_CHUNK_DISCARDED_RANGES: usize = 4096;

/// The work of one staging request, and the cost of a clean and of a hashed page in the same unit of
/// about 25 ns.
const STAGING_BUDGET: u32 = 4096;
const VISIT_COST: u32 = 1;
const HASH_COST: u32 = 16;

/// The changes that turn the pages of a manifest into the visited pages.
struct Delta<'a, I: Iterator<Item = HeldPage>> {
    manifest: &'a Manifest,
    held_pages: Peekable<I>,
    discarded: Vec<Range<u64>>,
    stored: Vec<Range<u64>>,
}

fn begin_delta(manifest: &Manifest) -> Delta<'_, impl Iterator<Item = HeldPage>> {
    let held_pages = manifest.iterate_pages(0).peekable();
    Delta { manifest, held_pages, discarded: Vec::new(), stored: Vec::new() }
}

impl<I: Iterator<Item = HeldPage>> Delta<'_, I> {
    /// Compares the next stored page. A page that `may_stay_stale` is sent only if the target does
    /// not hold it at all.
    #[inline]
    fn compare_page(&mut self, index: u64, hash: u64, may_stay_stale: bool) {
        self.discard_pages_before(index);
        let is_sent = self.held_pages.next_if(|held| held.index == index).is_none_or(|held| {
            !may_stay_stale && held.fingerprint != self.manifest.compute_fingerprint(hash)
        });
        if is_sent {
            push_page_index(&mut self.stored, index);
        }
    }

    #[inline]
    fn discard_pages_before(&mut self, end_page: u64) {
        while let Some(held) = self.held_pages.next_if(|held| held.index < end_page) {
            push_page_index(&mut self.discarded, held.index);
        }
    }

    /// Sends the changes, given that all pages before `end_page` were compared. It only lists the stored
    /// pages, unless it gets the `copied_regions` to read them from.
    fn send_chunks(
        mut self,
        stream: &UnixStream,
        end_page: u64,
        copied_regions: Option<&[Region]>,
    ) -> io::Result<()> {
        let send_batch = |pages: Vec<Range<u64>>| match copied_regions {
            Some(regions) => send_pages(stream, regions, &pages),
            None => write_message(stream, &Reply::ChangedPages(pages), &[]),
        };
        self.discard_pages_before(end_page);
        for ranges in self.discarded.chunks(MAX_CHUNK_DISCARDED_RANGES) {
            let header = ChunkHeader::Pages { discarded: ranges.to_vec(), stored: Vec::new() };
            write_message(stream, &Reply::Chunk(header), &[])?;
        }
        let (mut batch, mut batch_page_count) = (Vec::new(), 0);
        for mut pages in self.stored {
            while !pages.is_empty() {
                let end = pages.end.min(pages.start + MAX_CHUNK_PAGES - batch_page_count);
                batch.push(pages.start..end);
                batch_page_count += end - pages.start;
                pages.start = end;
                if batch_page_count == MAX_CHUNK_PAGES {
                    send_batch(std::mem::take(&mut batch))?;
                    batch_page_count = 0;
                }
            }
        }
        if batch.is_empty() { Ok(()) } else { send_batch(batch) }
    }
}

/// Writes one chunk straight from guest memory, with those of `pages` that are mapped.
pub fn send_pages(stream: &UnixStream, regions: &[Region], pages: &[Range<u64>]) -> io::Result<()> {
    let (accesses, stored): (Vec<_>, Vec<_>) = pages
        .iter()
        .flat_map(|pages| iterate_overlaps(regions, pages.clone()))
        .map(|(region, pages)| (PageAccess::open_readable(region, &pages), pages))
        .unzip();
    let payload: Vec<_> = accesses.iter().map(PageAccess::get_bytes).collect();
    write_message(
        stream,
        &Reply::Chunk(ChunkHeader::Pages { discarded: Vec::new(), stored }),
        &payload,
    )
}

fn send_description(stream: &UnixStream, description: &[u8]) -> io::Result<()> {
    let mut offset = 0;
    for piece in description.chunks(MAX_CHUNK_PAYLOAD_BYTES) {
        let is_last = offset + piece.len() == description.len();
        let header = ChunkHeader::Description { offset: offset as u64, is_last };
        write_message(stream, &Reply::Chunk(header), &[piece])?;
        offset += piece.len();
    }
    Ok(())
}

/// Sends the state of `process`, and lists or copies every page that differs from `manifest`.
pub fn send_snapshot(
    stream: &UnixStream,
    index: &mut PageIndex,
    process: &Process,
    digest_cursor: u64,
    manifest: &Manifest,
    copies_pages: bool,
) -> io::Result<()> {
    let regions = list_regions(process);
    let (mut delta, mut page_checksum) = (begin_delta(manifest), 0_u64);
    index.visit_pages(&regions, ALL_PAGES, Tracking::Unchanged, |page| {
        if let Some(hash) = page.hash {
            delta.compare_page(page.index, hash, false);
            page_checksum = page_checksum.wrapping_add(page.get_checksum_term());
        }
        ControlFlow::Continue(())
    })?;
    let state = SnapshotState { process, page_checksum, digest_cursor };
    send_description(stream, &encode_description(&Description::Snapshot(state)).0)?;
    delta.send_chunks(stream, ALL_PAGES.end, copies_pages.then_some(&regions))
}

/// Does a bounded part of a staging pass. `manifest` describes the pages from `cursor` to `end_page`.
pub fn send_staged_pages(
    stream: &UnixStream,
    index: &mut PageIndex,
    process: &Process,
    manifest: &Manifest,
    cursor: StagingCursor,
    end_page: u64,
    purpose: StagingPurpose,
) -> io::Result<StagingCursor> {
    let is_refresh = purpose == StagingPurpose::Refresh;
    let tracking = if is_refresh { Tracking::ProtectStable } else { Tracking::ProtectAll };
    let regions = list_regions(process);
    let (mut delta, mut cost) = (begin_delta(manifest), 0);
    let pages = cursor.next_page..end_page;
    let next_page = index.visit_pages(&regions, pages, tracking, |page| {
        cost += if page.was_read { HASH_COST } else { VISIT_COST };
        if let Some(hash) = page.hash {
            delta.compare_page(page.index, hash, is_refresh && page.is_hot);
        }
        if cost < STAGING_BUDGET { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    let mut layout_hash = cursor.layout_hash;
    // A snapshot brings its own layout.
    if is_refresh && (!delta.stored.is_empty() || layout_hash.is_none()) {
        let (layout, hash) = encode_description(&Description::Layout(&regions));
        if layout_hash.replace(hash) != Some(hash) {
            send_description(stream, &layout)?;
        }
    }
    delta.send_chunks(stream, next_page, None)?;
    Ok(StagingCursor { next_page, layout_hash })
}
