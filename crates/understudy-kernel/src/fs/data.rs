//! The bytes of a regular file: cached host content, with written extents over it.
//!
//! Extents live in store allocations of the runtime, so a snapshot sends only their changed pages.
//! Their lengths double from 16 KiB to 4 MiB, which keeps both small files and the index small. Only
//! their written blocks use memory.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_protocol::files::ContentReference;

use crate::failure::*;
use crate::guest::Guest;

const MIN_EXTENT_BYTES: u64 = 16 << 10;
const MAX_EXTENT_BYTES: u64 = 4 << 20;
/// The length of an extent that does not continue stored data. It bounds the addresses and the page
/// tables that scattered writes use.
const MAX_SCATTERED_EXTENT_BYTES: u64 = 256 << 10;
pub(super) const BLOCK_BYTES: usize = 4096;
pub(super) const BLOCK_LENGTH: u64 = BLOCK_BYTES as u64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) enum Base {
    /// The file has no host content.
    #[default]
    Empty,
    /// The host content has not been requested.
    Unknown,
    /// The request failed with this errno.
    Unreadable(i32),
    /// The first `visible_length` bytes of `content` show wherever no block is stored.
    Content { content: Box<ContentReference>, visible_length: u64 },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct FileData {
    pub size: u64,
    pub base: Base,
    /// By file offset. Bytes beyond `size` are zero.
    extents: BTreeMap<u64, Extent>,
    /// Whether an extent is stored and charged as a whole, as it is before machine version 3.
    has_whole_extents: bool,
}

#[derive(Debug, Serialize, Deserialize)]
struct Extent {
    address: u64,
    block_count: u16,
    /// The blocks that are stored and count against the memory limit: ascending, with gaps between.
    stored_runs: Vec<Range<u16>>,
}

impl Extent {
    fn get_length(&self) -> u64 {
        u64::from(self.block_count) * BLOCK_LENGTH
    }

    /// Marks `block` as stored, and returns whether it was not.
    fn insert_block(&mut self, block: u16) -> bool {
        let runs = &mut self.stored_runs;
        let index = runs.partition_point(|run| run.end < block);
        match runs.get_mut(index) {
            Some(run) if run.contains(&block) => return false,
            Some(run) if run.end == block => run.end += 1,
            Some(run) if run.start == block + 1 => run.start = block,
            _ => runs.insert(index, block..block + 1),
        }
        if runs.get(index + 1).is_some_and(|next| next.start == runs[index].end) {
            runs[index].end = runs.remove(index + 1).end;
        }
        true
    }
}

/// Returns the range of the extent of at most `max_length` that would hold `offset`.
fn locate_extent(offset: u64, max_length: u64) -> Range<u64> {
    let length = (1 << offset.max(1).ilog2()).clamp(MIN_EXTENT_BYTES, max_length);
    let start = offset - offset % length;
    start..start + length
}

/// Returns the offsets of the whole blocks that `offsets` touches.
pub(super) fn align_to_blocks(offsets: Range<u64>) -> Range<u64> {
    offsets.start - offsets.start % BLOCK_LENGTH..offsets.end.next_multiple_of(BLOCK_LENGTH)
}

/// Zeroes `length` bytes at `address`. Blocks that are already zero are not written, so they do not
/// become resident.
pub(super) fn clear_memory(guest: &mut dyn Guest, address: u64, length: u64) {
    let mut buffer = [0; BLOCK_BYTES];
    for offset in (0..length).step_by(BLOCK_BYTES) {
        let block = &mut buffer[..(length - offset).min(BLOCK_BYTES as u64) as usize];
        guest.read_mapping(address + offset, block);
        if block.iter().any(|&byte| byte != 0) {
            block.fill(0);
            guest.write_mapping(address + offset, block);
        }
    }
}

impl FileData {
    pub fn new_unknown(size: u64) -> Self {
        Self { size, base: Base::Unknown, ..Self::default() }
    }

    pub fn from_content(content: &ContentReference) -> Self {
        let base =
            Base::Content { content: Box::new(content.clone()), visible_length: content.size };
        Self { size: content.size, base, ..Self::default() }
    }

    /// Returns the host content if the file equals it.
    pub fn get_unchanged_content(&self) -> Option<&ContentReference> {
        let Base::Content { content, visible_length } = &self.base else { return None };
        (self.extents.is_empty() && [self.size, *visible_length] == [content.size; 2])
            .then_some(content)
    }

    /// Returns the first offset from `offset` on that the base or a stored block covers.
    pub fn find_data_offset(&self, offset: u64) -> Option<u64> {
        if matches!(self.base, Base::Content { visible_length, .. } if offset < visible_length) {
            return Some(offset);
        }
        self.iterate_stored_runs(offset..u64::MAX).next().map(|(run, _)| run.start)
    }

    /// Fills `buffer` from the base at `offset`.
    fn read_base(&self, guest: &mut dyn Guest, offset: u64, buffer: &mut [u8]) {
        let mut count = 0;
        if let Base::Content { content, visible_length } = &self.base
            && offset < *visible_length
            && !buffer.is_empty()
        {
            count = buffer.len().min((visible_length - offset) as usize);
            guest.read_content(content, offset, &mut buffer[..count]);
        }
        buffer[count..].fill(0);
    }

    /// Returns the extents that overlap `offsets`, each with its own offset.
    fn iterate_extents(&self, offsets: Range<u64>) -> impl Iterator<Item = (u64, &Extent)> {
        let previous = self.extents.range(..offsets.start).next_back();
        let following = self.extents.range(offsets.start..offsets.end.max(offsets.start));
        (previous.into_iter().chain(following).map(|(&start, extent)| (start, extent)))
            .filter(move |(start, extent)| offsets.start < start + extent.get_length())
    }

    /// Returns the offsets and the store address of each run of stored bytes within `offsets`.
    pub(super) fn iterate_stored_runs(
        &self,
        offsets: Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, u64)> {
        self.iterate_extents(offsets.clone()).flat_map(move |(start, extent)| {
            let get_offset = move |block: u16| start + u64::from(block) * BLOCK_LENGTH;
            let runs = &extent.stored_runs;
            runs[runs.partition_point(|run| get_offset(run.end) <= offsets.start)..]
                .iter()
                .map(move |run| {
                    get_offset(run.start).max(offsets.start)..get_offset(run.end).min(offsets.end)
                })
                .take_while(|run| !run.is_empty())
                .map(move |run| (run.clone(), extent.address + (run.start - start)))
        })
    }

    pub(super) fn count_stored_bytes(&self, offsets: Range<u64>) -> u64 {
        self.iterate_stored_runs(offsets).map(|(run, _)| run.end - run.start).sum()
    }

    /// Fills `buffer` from `offset`.
    pub fn read_bytes(&self, guest: &mut dyn Guest, offset: u64, buffer: &mut [u8]) {
        let mut count = 0;
        for (run, address) in self.iterate_stored_runs(offset..offset + buffer.len() as u64) {
            let part = (run.start - offset) as usize..(run.end - offset) as usize;
            self.read_base(guest, offset + count as u64, &mut buffer[count..part.start]);
            count = part.end;
            guest.read_mapping(address, &mut buffer[part]);
        }
        self.read_base(guest, offset + count as u64, &mut buffer[count..]);
    }

    /// Writes `bytes` at `offset`, whose blocks must be stored.
    pub(super) fn write_bytes(&mut self, guest: &mut dyn Guest, offset: u64, bytes: &[u8]) {
        let end = offset + bytes.len() as u64;
        for (run, address) in self.iterate_stored_runs(offset..end) {
            let part = (run.start - offset) as usize..(run.end - offset) as usize;
            guest.write_mapping(address, &bytes[part]);
        }
        self.size = self.size.max(end);
    }

    /// Allocates the extents of `offsets`. A new one stores no block, unless extents are whole.
    pub(super) fn allocate_extents(
        &mut self,
        guest: &mut dyn Guest,
        offsets: Range<u64>,
        has_whole_extents: bool,
    ) -> SyscallResult<()> {
        self.has_whole_extents = has_whole_extents;
        let mut offset = offsets.start;
        while offset < offsets.end {
            if let Some((start, extent)) = self.iterate_extents(offset..offset + 1).next() {
                offset = start + extent.get_length();
                continue;
            }
            let mut range = locate_extent(offset, MAX_EXTENT_BYTES);
            let is_sequential = offset == range.start
                && (offset > offsets.start
                    || self.count_stored_bytes(offset.saturating_sub(1)..offset) > 0)
                && self.iterate_extents(range.clone()).next().is_none();
            if !has_whole_extents && !is_sequential {
                range = locate_extent(offset, MAX_SCATTERED_EXTENT_BYTES);
            }
            let address = guest.allocate_store(range.end - range.start).ok_or(ENOSPC)?;
            let block_count = ((range.end - range.start) / BLOCK_LENGTH) as u16;
            let stored_runs = Vec::from_iter(has_whole_extents.then_some(0..block_count));
            self.extents.insert(range.start, Extent { address, block_count, stored_runs });
            offset = range.end;
            if has_whole_extents {
                self.copy_base(guest, range, address);
            }
        }
        Ok(())
    }

    /// Makes the allocated `blocks` stored, with the bytes that they have. The caller has reserved
    /// the memory of the new ones.
    pub(super) fn store_blocks(&mut self, guest: &mut dyn Guest, blocks: Range<u64>) {
        for offset in blocks.step_by(BLOCK_BYTES) {
            let entry = self.extents.range_mut(..=offset).next_back();
            let (&start, extent) = entry.expect("the caller has allocated the extent");
            if extent.insert_block(((offset - start) / BLOCK_LENGTH) as u16) {
                let address = extent.address + (offset - start);
                self.copy_base(guest, offset..offset + BLOCK_LENGTH, address);
            }
        }
    }

    fn copy_base(&self, guest: &mut dyn Guest, blocks: Range<u64>, address: u64) {
        let Base::Content { visible_length, .. } = self.base else { return };
        let mut block = [0; BLOCK_BYTES];
        for offset in (blocks.start..blocks.end.min(visible_length)).step_by(BLOCK_BYTES) {
            self.read_base(guest, offset, &mut block);
            guest.write_mapping(address + (offset - blocks.start), &block);
        }
    }

    pub fn set_size(&mut self, guest: &mut dyn Guest, size: u64) {
        for extent in self.extents.split_off(&size).into_values() {
            guest.free_store(extent.address, extent.get_length());
            if !self.has_whole_extents {
                let block_count: usize = extent.stored_runs.iter().map(Range::len).sum();
                guest.release_memory(block_count as u64 * BLOCK_LENGTH);
            }
        }
        for (run, address) in self.iterate_stored_runs(size..self.size) {
            clear_memory(guest, address, run.end - run.start);
        }
        if size == 0 {
            self.base = Base::Empty;
        } else if let Base::Content { visible_length, .. } = &mut self.base {
            *visible_length = size.min(*visible_length);
        }
        self.size = size;
    }
}
