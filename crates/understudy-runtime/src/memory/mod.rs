//! The address space of the guest.
//!
//! The runtime picks every address, within a range that the host kernel does not use for the
//! runtime itself. [`AddressSpace`] is the table of regions, and it mirrors each change on the host.

mod access;
mod access_cache;
mod address_space;
pub mod aliases;
pub mod code_watch;
mod file_pages;
pub mod host;
mod region;
mod resident;
mod retained;
mod spaces;
mod store;

use std::ops::Range;
use std::os::fd::BorrowedFd;

pub use address_space::AddressSpace;
use memmap2::{Mmap, MmapOptions};
pub use region::{Backing, Inheritance, MATCH_SPACE_ID, Protection, Region, RegionKind, SpaceId};
pub use resident::use_replay_allowance;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

/// The size of a page.
pub const PAGE_BYTES: u64 = 4096;
/// The lowest guest address.
pub const GUEST_START: u64 = understudy_channel::control::GUEST_PAGES.start * PAGE_BYTES;
/// The load address of a position-independent executable.
pub const EXECUTABLE_BASE: u64 = 0x0555_5555_4000;
/// Mappings without a usable hint are placed downwards from this address.
pub const MAPPING_END: u64 = 0x1e00_0000_0000;
/// Holds the regions that are not at their guest addresses. No process can map it once there has been a second.
pub const PARKING_RANGE: Range<u64> = 0x1e01_0000_0000..0x1efe_0000_0000;
/// The end of the stack of the main thread.
pub const STACK_END: u64 = 0x1eff_ffff_f000;
/// The end of the range that the syscalls of the guest can map, unmap and protect.
pub const USER_END: u64 = 0x1f00_0000_0000;
/// The page with the code of the vDSO. Its data page follows.
pub const VDSO_START: u64 = USER_END;
/// The start of the range that holds the data of written files.
pub const STORE_START: u64 = 0x1f10_0000_0000;
/// The end of the guest range. Linux places a static-pie executable, its heap, its stack and its
/// mappings above 0x2aaa_aaaa_a000 in every layout, given a moderate `RLIMIT_STACK`.
pub const GUEST_END: u64 = understudy_channel::control::GUEST_PAGES.end * PAGE_BYTES;

/// The read-only file content that the log refers to.
pub trait ContentSource {
    /// Returns where the content with `hash` is. Ends the process if the host does not hold it.
    fn open_content(&mut self, hash: &ContentHash) -> ContentLocation<'_>;

    /// Returns the bytes of `content`, which stay mapped outside the guest range.
    fn map_content(&mut self, content: &ContentReference) -> &[u8];
}

/// The position of some content in a file of the cache.
pub struct ContentLocation<'a> {
    pub descriptor: BorrowedFd<'a>,
    /// A multiple of the page size. The rest of the last page of the content is zero.
    pub offset: u64,
}

impl ContentLocation<'_> {
    /// Maps the first `length` bytes of the content outside the guest range.
    pub fn map_bytes(&self, length: u64) -> Mmap {
        let mut options = MmapOptions::new();
        // SAFETY: Files in the content cache never change.
        let mapping =
            unsafe { options.offset(self.offset).len(length as usize).map(&self.descriptor) };
        mapping.unwrap_or_else(|error| panic!("cannot map cached content: {error}"))
    }
}

/// Returns the start of the page that contains `address`.
pub const fn align_down(address: u64) -> u64 {
    address & !(PAGE_BYTES - 1)
}

/// Rounds `value` up to a whole page. Values in the last page saturate to its start.
pub const fn align_up(value: u64) -> u64 {
    align_down(value.saturating_add(PAGE_BYTES - 1))
}
