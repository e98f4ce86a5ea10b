//! The bytes of a regular file: cached host content, with written extents over it.
//!
//! Extents live in store allocations of the runtime, so a snapshot sends only their changed pages.
//! Their lengths double from 16 KiB to 4 MiB, which keeps both small files and the index small.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_protocol::files::ContentReference;

use crate::failure::*;
use crate::guest::Guest;

const MIN_EXTENT_BYTES: u64 = 16 << 10;
const MAX_EXTENT_BYTES: u64 = 4 << 20;
pub(super) const BLOCK_BYTES: usize = 4096;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) enum Base {
    /// The file has no host content.
    #[default]
    Empty,
    /// The host content has not been requested.
    Unknown,
    /// The request failed with this errno.
    Unreadable(i32),
    /// The first `visible_length` bytes of `content` show wherever there is no extent.
    Content { content: Box<ContentReference>, visible_length: u64 },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct FileData {
    pub size: u64,
    pub base: Base,
    /// The store address of each extent, by file offset. Bytes beyond `size` are zero.
    extents: BTreeMap<u64, u64>,
}

/// Returns the range of the extent that holds `offset`.
fn locate_extent(offset: u64) -> Range<u64> {
    let length = (1 << offset.max(1).ilog2()).clamp(MIN_EXTENT_BYTES, MAX_EXTENT_BYTES);
    let start = offset - offset % length;
    start..start + length
}

/// Splits `length` bytes at `offset` at extent boundaries. Yields the extent, the file offset and the
/// relative range of each part.
fn split_range(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (Range<u64>, u64, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let position = offset + start as u64;
        let extent = locate_extent(position);
        let part = start..length.min((extent.end - offset) as usize);
        start = part.end;
        (!part.is_empty()).then_some((extent, position, part))
    })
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
        Self { size, base: Base::Unknown, extents: BTreeMap::new() }
    }

    pub fn from_content(content: &ContentReference) -> Self {
        let base =
            Base::Content { content: Box::new(content.clone()), visible_length: content.size };
        Self { size: content.size, base, extents: BTreeMap::new() }
    }

    /// Returns the host content if the file equals it.
    pub fn get_unchanged_content(&self) -> Option<&ContentReference> {
        let Base::Content { content, visible_length } = &self.base else { return None };
        (self.extents.is_empty() && [self.size, *visible_length] == [content.size; 2])
            .then_some(content)
    }

    /// Returns the first offset from `offset` on that the base or an extent covers.
    pub fn find_data_offset(&self, offset: u64) -> Option<u64> {
        if matches!(self.base, Base::Content { visible_length, .. } if offset < visible_length) {
            return Some(offset);
        }
        self.extents
            .range(locate_extent(offset).start..)
            .next()
            .map(|(start, _)| offset.max(*start))
    }

    /// Fills `buffer` from the base at `offset`, and returns the count that is not zero padding.
    fn read_base(&self, guest: &mut dyn Guest, offset: u64, buffer: &mut [u8]) -> usize {
        let mut count = 0;
        if let Base::Content { content, visible_length } = &self.base
            && offset < *visible_length
        {
            count = buffer.len().min((visible_length - offset) as usize);
            guest.read_content(content, offset, &mut buffer[..count]);
        }
        buffer[count..].fill(0);
        count
    }

    /// Fills `buffer` from `offset`.
    pub fn read_bytes(&self, guest: &mut dyn Guest, offset: u64, buffer: &mut [u8]) {
        if self.extents.is_empty() {
            self.read_base(guest, offset, buffer);
            return;
        }
        for (extent, position, part) in split_range(offset, buffer.len()) {
            if let Some(address) = self.extents.get(&extent.start) {
                guest.read_mapping(address + position - extent.start, &mut buffer[part]);
            } else {
                self.read_base(guest, position, &mut buffer[part]);
            }
        }
    }

    /// Writes all of `bytes` at `offset`, or none of them.
    pub fn write_bytes(
        &mut self,
        guest: &mut dyn Guest,
        offset: u64,
        bytes: &[u8],
    ) -> SyscallResult<()> {
        for (extent, _, _) in split_range(offset, bytes.len()) {
            if !self.extents.contains_key(&extent.start) {
                self.allocate_extent(guest, extent)?;
            }
        }
        for (extent, position, part) in split_range(offset, bytes.len()) {
            guest
                .write_mapping(self.extents[&extent.start] + position - extent.start, &bytes[part]);
        }
        self.size = self.size.max(offset + bytes.len() as u64);
        Ok(())
    }

    fn allocate_extent(&mut self, guest: &mut dyn Guest, extent: Range<u64>) -> SyscallResult<()> {
        let address = guest.allocate_store(extent.end - extent.start).ok_or(ENOSPC)?;
        let mut block = [0; BLOCK_BYTES];
        for offset in extent.clone().step_by(BLOCK_BYTES) {
            if self.read_base(guest, offset, &mut block) == 0 {
                break;
            }
            guest.write_mapping(address + offset - extent.start, &block);
        }
        self.extents.insert(extent.start, address);
        Ok(())
    }

    pub fn set_size(&mut self, guest: &mut dyn Guest, size: u64) {
        for (start, address) in self.extents.split_off(&size) {
            guest.free_store(address, locate_extent(start).end - start);
        }
        let last_extent = locate_extent(size);
        if size < self.size
            && let Some(address) = self.extents.get(&last_extent.start)
        {
            clear_memory(
                guest,
                address + size - last_extent.start,
                self.size.min(last_extent.end) - size,
            );
        }
        if size == 0 {
            self.base = Base::Empty;
        } else if let Base::Content { visible_length, .. } = &mut self.base {
            *visible_length = size.min(*visible_length);
        }
        self.size = size;
    }
}
