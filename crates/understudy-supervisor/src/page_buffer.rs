//! A snapshot of a match that plays, collected in the memory of the agent before any of it is sent.
//!
//! Local copies are faster than a program writes, so repeated passes leave only the pages of the last
//! few steps. The process is suspended for those alone, whatever the link and the target do.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use understudy_channel::control::{
    ChunkHeader, ControlRequest, MAX_CHUNK_PAGES, PAGE_BYTES, StagingPurpose,
};
use understudy_channel::manifest::{HeldPage, Manifest, hash_page, push_page_index};
use understudy_protocol::ids::Step;

use crate::chunk::{RawChunk, decode_chunk};
use crate::{ChunkBuffer, Snapshot, SnapshotError, SnapshotPort, StagingPass};

/// A pass that copies at most this many pages is the last one.
const CONVERGED_PAGE_COUNT: usize = 128;

/// The bound on passes. They end earlier once one copies more than 7/8 of the pages of its predecessor.
const MAX_PASS_COUNT: usize = 12;

/// The bound on slots that are filled ahead of a snapshot. Most pages of a large pass have a slot already.
const MAX_RESERVED_SLOT_COUNT: usize = 4096;

/// 2 MiB. The allocator maps a block of this size separately, so dropping it frees it at once.
const BLOCK_PAGE_COUNT: usize = 512;

type Page = [u8; PAGE_BYTES];

/// The pages of a process that differ from the manifest of a target.
pub struct PageBuffer {
    port: SnapshotPort,
    target_manifest: Manifest,
    /// The encoded manifest of the target once it has loaded `pages`.
    merged_manifest: Vec<u8>,
    pages: PageStore,
}

/// A snapshot that no longer needs its process.
pub struct BufferedSnapshot {
    /// The description and the discarded pages, which precede all stored pages.
    leading_chunks: VecDeque<RawChunk>,
    pages: PageStore,
    step: Step,
}

/// Page contents by page index. A store of more than `max_slot_count` pages fails.
struct PageStore {
    entries: BTreeMap<u64, PageEntry>,
    blocks: Vec<Vec<u8>>,
    slot_count: usize,
    free_slots: Vec<usize>,
    max_slot_count: usize,
}

struct PageEntry {
    slot_index: usize,
    hash: u64,
}

/// Returns the bytes of the pages that `manifest` lists.
pub fn count_manifest_bytes(manifest: &[u8]) -> Result<u64, SnapshotError> {
    Ok((Manifest::decode_bytes(manifest)?.get_page_count() * PAGE_BYTES) as u64)
}

impl PageBuffer {
    /// Creates an empty buffer of at most `max_bytes` for the process of `port` and a target with `manifest`.
    pub fn new(port: SnapshotPort, manifest: &[u8], max_bytes: u64) -> Result<Self, SnapshotError> {
        let pages = PageStore {
            entries: BTreeMap::new(),
            blocks: Vec::new(),
            slot_count: 0,
            free_slots: Vec::new(),
            max_slot_count: (max_bytes / PAGE_BYTES as u64) as usize,
        };
        let target_manifest = Manifest::decode_bytes(manifest)?;
        Ok(Self { port, target_manifest, merged_manifest: manifest.to_vec(), pages })
    }

    /// Copies changed pages while the process runs, until few remain or further passes gain nothing.
    /// It calls `should_continue` before each chunk, and returns early if the result is false.
    pub fn copy_changed_pages(
        &mut self,
        mut should_continue: impl FnMut() -> bool,
    ) -> Result<(), SnapshotError> {
        let mut page_count = usize::MAX;
        for _ in 0..MAX_PASS_COUNT {
            let previous_count = std::mem::take(&mut page_count);
            let manifest = Manifest::decode_bytes(&self.merged_manifest)?;
            let mut pass = StagingPass::new(self.port.clone(), manifest, StagingPurpose::Snapshot);
            while should_continue()
                && let Some(chunk) = pass.read_raw_chunk()?
            {
                page_count += self.pages.apply_chunk(&chunk)?;
            }
            tracing::debug!(page_count, "buffered changed pages");
            // The snapshot is taken up to a tick later, and filling fresh memory would prolong it.
            let is_last = page_count <= CONVERGED_PAGE_COUNT || page_count > previous_count / 8 * 7;
            if is_last {
                self.pages.reserve_slots(2 * page_count);
            }
            self.merged_manifest = self.merge_manifests().encode_bytes();
            if is_last {
                break;
            }
        }
        Ok(())
    }

    /// Returns the memory that the buffer holds for pages.
    pub fn get_allocated_bytes(&self) -> usize {
        self.pages.slot_count * PAGE_BYTES
    }

    /// Completes the buffer at the current step boundary. The process must run no step until this
    /// returns. `report_listing` is called once it has listed its pages.
    pub fn take_snapshot(
        self,
        report_listing: impl FnOnce(),
    ) -> Result<BufferedSnapshot, SnapshotError> {
        let snapshot = self.port.take_snapshot(&self.merged_manifest)?;
        report_listing();
        self.apply_snapshot(snapshot)
    }

    /// Completes the buffer at the next step boundary of a process that nobody suspends. The process
    /// sends its remaining pages itself, which is slower.
    pub fn copy_snapshot(self) -> Result<BufferedSnapshot, SnapshotError> {
        let snapshot =
            self.port.request_snapshot(&ControlRequest::CopySnapshot, &self.merged_manifest)?;
        self.apply_snapshot(snapshot)
    }

    fn apply_snapshot(mut self, mut snapshot: Snapshot) -> Result<BufferedSnapshot, SnapshotError> {
        let mut leading_chunks = VecDeque::new();
        while let Some(chunk) = snapshot.read_raw_chunk()? {
            if self.pages.apply_chunk(&chunk)? == 0 {
                leading_chunks.push_back(chunk);
            }
        }
        Ok(BufferedSnapshot { leading_chunks, pages: self.pages, step: snapshot.get_step() })
    }

    fn merge_manifests(&self) -> Manifest {
        let mut merged = self.target_manifest.create_empty_copy();
        let mut held_pages = self.target_manifest.iterate_pages(0).peekable();
        for (&index, entry) in &self.pages.entries {
            while let Some(held) = held_pages.next_if(|held| held.index <= index) {
                if held.index < index {
                    merged.push_page(held);
                }
            }
            let fingerprint = merged.compute_fingerprint(entry.hash);
            merged.push_page(HeldPage { index, fingerprint });
        }
        held_pages.for_each(|held| merged.push_page(held));
        merged
    }
}

impl BufferedSnapshot {
    /// Returns the latest step that the state includes.
    pub fn get_step(&self) -> Step {
        self.step
    }

    /// Returns the next chunk, or `None` after the last one. Each page is in one chunk only.
    pub fn read_chunk(&mut self) -> Option<ChunkBuffer> {
        (self.leading_chunks.pop_front().or_else(|| self.pages.take_chunk()))
            .map(RawChunk::compress_chunk)
    }
}

impl PageStore {
    /// Removes the discarded pages of `chunk` and inserts its stored ones. Returns the number of those.
    fn apply_chunk(&mut self, chunk: &RawChunk) -> Result<usize, SnapshotError> {
        let (ChunkHeader::Pages { discarded, stored }, payload) = decode_chunk(chunk.get_bytes())?
        else {
            return Ok(0);
        };
        for pages in discarded.into_iter().filter(|pages| !pages.is_empty()) {
            let removed = self.entries.extract_if(pages, |_, _| true);
            self.free_slots.extend(removed.map(|(_, entry)| entry.slot_index));
        }
        let contents = payload.as_chunks().0;
        for (index, content) in stored.into_iter().flatten().zip(contents) {
            self.insert_page(index, content)?;
        }
        Ok(contents.len())
    }

    fn insert_page(&mut self, index: u64, content: &Page) -> Result<(), SnapshotError> {
        let slot_index = match self.entries.get(&index) {
            Some(entry) => entry.slot_index,
            None => (self.free_slots.pop().or_else(|| self.allocate_slot()))
                .ok_or(SnapshotError::BufferFull(self.max_slot_count))?,
        };
        *self.get_slot(slot_index) = *content;
        self.entries.insert(index, PageEntry { slot_index, hash: hash_page(content) });
        Ok(())
    }

    /// Returns the index of a new, resident slot, or `None` at the bound.
    fn allocate_slot(&mut self) -> Option<usize> {
        let slot_index = Some(self.slot_count).filter(|index| *index < self.max_slot_count)?;
        if slot_index.is_multiple_of(BLOCK_PAGE_COUNT) {
            self.blocks.push(Vec::with_capacity(BLOCK_PAGE_COUNT * PAGE_BYTES));
        }
        self.blocks[slot_index / BLOCK_PAGE_COUNT].extend_from_slice(&[0; PAGE_BYTES]);
        self.slot_count += 1;
        Some(slot_index)
    }

    fn reserve_slots(&mut self, slot_count: usize) {
        while self.free_slots.len() < slot_count.min(MAX_RESERVED_SLOT_COUNT)
            && let Some(slot_index) = self.allocate_slot()
        {
            self.free_slots.push(slot_index);
        }
    }

    fn get_slot(&mut self, slot_index: usize) -> &mut Page {
        let block = &mut self.blocks[slot_index / BLOCK_PAGE_COUNT];
        &mut block.as_chunks_mut().0[slot_index % BLOCK_PAGE_COUNT]
    }

    /// Removes the first pages, and returns them as one chunk.
    fn take_chunk(&mut self) -> Option<RawChunk> {
        let (mut stored, mut slot_indexes) = (Vec::<Range<u64>>::new(), Vec::new());
        for (index, entry) in
            std::iter::from_fn(|| self.entries.pop_first()).take(MAX_CHUNK_PAGES as usize)
        {
            push_page_index(&mut stored, index);
            slot_indexes.push(entry.slot_index);
        }
        if stored.is_empty() {
            return None;
        }
        let header = ChunkHeader::Pages { discarded: Vec::new(), stored };
        let Ok(chunk) = RawChunk::build_chunk::<std::convert::Infallible>(&header, |bytes| {
            bytes.reserve_exact(slot_indexes.len() * PAGE_BYTES);
            slot_indexes.iter().for_each(|&index| bytes.extend_from_slice(self.get_slot(index)));
            Ok(())
        });
        Some(chunk)
    }
}
