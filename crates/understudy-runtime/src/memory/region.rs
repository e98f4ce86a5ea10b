//! One run of guest pages with equal attributes.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_protocol::files::ContentReference;

/// A set of `PROT_*` bits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection(pub i32);

impl Protection {
    /// No access.
    pub const NONE: Self = Self(libc::PROT_NONE);
    /// Constant data.
    pub const READ: Self = Self(libc::PROT_READ);
    /// Data.
    pub const READ_WRITE: Self = Self(libc::PROT_READ | libc::PROT_WRITE);
    /// Code.
    pub const READ_EXECUTE: Self = Self(libc::PROT_READ | libc::PROT_EXEC);

    /// Returns whether the pages can be read. On x86-64 every other access implies it.
    pub fn is_readable(self) -> bool {
        self != Self::NONE
    }

    /// Returns whether the pages can be written.
    pub fn is_writable(self) -> bool {
        self.0 & libc::PROT_WRITE != 0
    }

    /// Returns whether the pages can be executed.
    pub fn is_executable(self) -> bool {
        self.0 & libc::PROT_EXEC != 0
    }
}

/// The initial content of a region.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Backing {
    /// Zeros.
    Anonymous,
    /// A private mapping of cached content. Every page starts before the end of the content.
    File {
        /// The content.
        content: ContentReference,
        /// The offset in the content of the first page.
        offset: u64,
    },
}

/// The use of a region.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegionKind {
    /// A private mapping.
    Private,
    /// A mapping with `MAP_NORESERVE` or `MAP_STACK`. Only its resident pages count as memory.
    Sparse,
    /// A mapping with `MAP_SHARED`. `MADV_DONTNEED` keeps its content.
    Shared,
    /// A private mapping of a written file. Only the kernel can restore its content.
    FileCopy,
    /// The `brk` heap.
    Heap,
    /// The stack of the main thread.
    Stack,
    /// A page of the vDSO.
    Vdso,
    /// Data of written files, before machine version 3.
    Store,
    /// Data of written files. The kernel reserves memory for the pages that it writes.
    SparseStore,
    /// The stubs of patched syscall sites.
    Stub,
}

/// The id of the memory of a process.
pub type SpaceId = u32;

/// The owner of the vDSO and the store, which belong to no process.
pub const MATCH_SPACE_ID: SpaceId = 0;

/// What the child of a `fork` gets of a region.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inheritance {
    /// The same content.
    Copy,
    /// Nothing, after `MADV_DONTFORK`.
    Omit,
    /// Zeros, after `MADV_WIPEONFORK`.
    Wipe,
}

/// A page-aligned, non-empty range of the guest's address space.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    /// The first address.
    pub start: u64,
    /// The address after the last.
    pub end: u64,
    /// The current protection on the host.
    pub protection: Protection,
    /// The initial content.
    pub backing: Backing,
    /// Whether the pages may differ from `backing`.
    pub was_writable: bool,
    /// The use of the region.
    pub kind: RegionKind,
    /// For pages beyond the end of a mapped file, which are inaccessible: the protection that the
    /// guest has asked for.
    pub deferred_protection: Option<Protection>,
    /// For anonymous pages that have aliases: the offset of the first one in the shared memory.
    pub alias_offset: Option<u64>,
    /// The owner.
    pub space_id: SpaceId,
    /// `start` minus the address that the owner uses, modulo 2^64. It is 0 unless the region is parked.
    pub parking_offset: u64,
    /// What a child gets.
    pub inheritance: Inheritance,
}

impl Region {
    /// Creates a region of zero pages.
    pub fn new(range: Range<u64>, protection: Protection, kind: RegionKind) -> Self {
        Self {
            start: range.start,
            end: range.end,
            protection,
            backing: Backing::Anonymous,
            was_writable: protection.is_writable(),
            kind,
            deferred_protection: None,
            alias_offset: None,
            space_id: MATCH_SPACE_ID,
            parking_offset: 0,
            inheritance: Inheritance::Copy,
        }
    }

    /// Returns the protection that the guest has asked for.
    pub fn get_guest_protection(&self) -> Protection {
        self.deferred_protection.unwrap_or(self.protection)
    }

    pub(super) fn set_guest_protection(&mut self, protection: Protection) {
        *self.deferred_protection.as_mut().unwrap_or(&mut self.protection) = protection;
        self.was_writable |= protection.is_writable();
    }

    /// Returns the part of the region within `range`, which must overlap it.
    pub fn clip_to_range(&self, range: &Range<u64>) -> Self {
        let mut part = self.clone().split_off(self.start.max(range.start));
        part.end = self.end.min(range.end);
        part
    }

    /// Returns the addresses of the region.
    pub fn get_range(&self) -> Range<u64> {
        self.start..self.end
    }

    /// Returns the addresses of the region while it is resident.
    pub fn get_guest_range(&self) -> Range<u64> {
        self.start.wrapping_sub(self.parking_offset)..self.end.wrapping_sub(self.parking_offset)
    }

    /// Adds `distance`, modulo 2^64, to the host addresses, and keeps the guest addresses.
    pub(super) fn shift_on_host(&mut self, distance: u64) {
        for value in [&mut self.start, &mut self.end, &mut self.parking_offset] {
            *value = value.wrapping_add(distance);
        }
    }

    /// Returns the length that counts against the memory limit.
    pub fn get_committed_bytes(&self) -> u64 {
        let is_sparse =
            matches!(self.kind, RegionKind::Sparse | RegionKind::Stack | RegionKind::SparseStore);
        // While a snapshot is loaded, each alias is a copy.
        let is_committed =
            self.get_guest_protection().is_writable() && !is_sparse || self.alias_offset.is_some();
        if is_committed { self.end - self.start } else { 0 }
    }

    /// Shortens the region to end at `address`, and returns the rest.
    pub fn split_off(&mut self, address: u64) -> Self {
        let mut tail = self.clone();
        tail.start = address;
        if let Backing::File { offset, .. } = &mut tail.backing {
            *offset += address - self.start;
        }
        tail.alias_offset = self.alias_offset.map(|offset| offset + (address - self.start));
        self.end = address;
        tail
    }

    /// Returns whether `next` continues this region with the same attributes.
    pub(super) fn is_continued_by(&self, next: &Self) -> bool {
        let is_backing_continued = match (&self.backing, &next.backing) {
            (Backing::Anonymous, Backing::Anonymous) => true,
            (
                Backing::File { content, offset },
                Backing::File { content: next_content, offset: next_offset },
            ) => content == next_content && offset + (self.end - self.start) == *next_offset,
            _ => false,
        };
        is_backing_continued
            && self.end == next.start
            && (self.space_id, self.parking_offset, self.inheritance)
                == (next.space_id, next.parking_offset, next.inheritance)
            && self.deferred_protection == next.deferred_protection
            && self.alias_offset.map(|offset| offset + (self.end - self.start)) == next.alias_offset
            && (self.protection, self.was_writable, self.kind)
                == (next.protection, next.was_writable, next.kind)
    }
}
