//! Asks Linux which private pages exist, and which were written since they were write-protected.
//!
//! Protection uses the asynchronous mode of userfaultfd: the first write takes a minor fault that
//! the kernel resolves by itself. A new or moved mapping reports all its pages as written, so the
//! rest of the runtime need not announce its changes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::OnceLock;

use linux_raw_sys::general::{
    PAGE_IS_FILE, PAGE_IS_PFNZERO, PAGE_IS_PRESENT, PAGE_IS_SWAPPED, PAGE_IS_WPALLOWED,
    PAGE_IS_WRITTEN, UFFD_API, UFFD_FEATURE_WP_ASYNC, UFFD_FEATURE_WP_UNPOPULATED,
    UFFD_USER_MODE_ONLY, UFFDIO_REGISTER_MODE_WP, page_region, pm_scan_arg, uffdio_api,
    uffdio_range, uffdio_register, uffdio_writeprotect,
};
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_REGISTER, UFFDIO_WRITEPROTECT};

use super::Replica;
use super::pages::convert_to_addresses;
use crate::memory::PAGE_BYTES;

const PAGEMAP_SCAN: u32 = libc::_IOWR::<pm_scan_arg>(b'f' as u32, 16) as u32;
const UFFDIO_WRITEPROTECT_MODE_WP: u64 = 1;
/// The `ioctl` requests that a tracker makes after its creation.
pub const TRACKER_IOCTLS: [u64; 3] =
    [PAGEMAP_SCAN as u64, UFFDIO_REGISTER as u64, UFFDIO_WRITEPROTECT as u64];

/// The limits of one scan, which keep it near 10 microseconds.
const MAX_SCAN_PAGES: u64 = 2048;
const MAX_SCAN_RUNS: usize = 256;

/// Adjacent private pages with equal attributes.
#[derive(Debug, Clone)]
pub struct PageRun {
    pub pages: Range<u64>,
    pub is_registered: bool,
    has_protection_bit: bool,
}

impl PageRun {
    /// Creates a run that counts as written.
    pub fn new_untracked(pages: Range<u64>) -> Self {
        Self { pages, is_registered: false, has_protection_bit: false }
    }

    /// Returns whether the pages have not been written since [`WriteTracker::protect_pages`].
    pub fn is_clean(&self) -> bool {
        self.is_registered && self.has_protection_bit
    }
}

/// The descriptors through which pages are scanned and protected.
pub struct WriteTracker {
    pagemap: File,
    /// Absent where the host forbids userfaultfd, as many containers do. No page is clean then.
    userfault: Option<OwnedFd>,
}

static TRACKER: OnceLock<WriteTracker> = OnceLock::new();

impl Replica {
    /// Registers the anonymous mapping at `addresses`, which has no pages yet, with the tracker.
    pub fn register_new_mapping(addresses: &Range<u64>) -> io::Result<()> {
        let pages = addresses.start / PAGE_BYTES..addresses.end / PAGE_BYTES;
        TRACKER.get().map_or(Ok(()), |tracker| tracker.register_range(&pages))
    }
}

/// Returns the parts of `addresses` that have pages of their own. The others show their backing, which
/// `is_file` or zeros.
pub fn list_private_pages(addresses: &Range<u64>, is_file: bool) -> io::Result<Vec<Range<u64>>> {
    let tracker = TRACKER.get().ok_or(io::ErrorKind::Unsupported)?;
    let (mut pages, mut parts) =
        (addresses.start / PAGE_BYTES..addresses.end / PAGE_BYTES, Vec::new());
    while !pages.is_empty() {
        let runs = tracker.scan_pages(&mut pages, is_file)?;
        parts.extend(runs.iter().map(|run| convert_to_addresses(&run.pages)));
    }
    Ok(parts)
}

impl WriteTracker {
    /// Returns the tracker of this process. The first call must precede the sandbox.
    pub fn get_or_create() -> io::Result<&'static Self> {
        match TRACKER.get() {
            Some(tracker) => Ok(tracker),
            None => Self::new().map(|tracker| TRACKER.get_or_init(|| tracker)),
        }
    }

    fn new() -> io::Result<Self> {
        let tracker =
            Self { pagemap: File::open("/proc/self/pagemap")?, userfault: open_userfault().ok() };
        tracker.scan_pages(&mut (0..1), false).map_err(|error| {
            io::Error::other(format!("PAGEMAP_SCAN needs Linux 6.7 or later: {error}"))
        })?;
        Ok(tracker)
    }

    /// Returns the first runs of private pages in `pages`, and removes what it has covered from it.
    pub fn scan_pages(&self, pages: &mut Range<u64>, is_file: bool) -> io::Result<Vec<PageRun>> {
        // Asking for PAGE_IS_FILE makes the kernel read the descriptor of every page.
        let excluded = u64::from(PAGE_IS_PFNZERO | if is_file { PAGE_IS_FILE } else { 0 });
        let mut results = [page_region { start: 0, end: 0, categories: 0 }; MAX_SCAN_RUNS];
        let addresses = convert_to_addresses(pages);
        let mut argument = pm_scan_arg {
            size: size_of::<pm_scan_arg>() as u64,
            flags: 0,
            start: addresses.start,
            end: addresses.end,
            walk_end: 0,
            vec: results.as_mut_ptr() as u64,
            vec_len: results.len() as u64,
            max_pages: MAX_SCAN_PAGES,
            category_inverted: excluded,
            category_mask: excluded,
            category_anyof_mask: u64::from(PAGE_IS_PRESENT | PAGE_IS_SWAPPED),
            return_mask: u64::from(PAGE_IS_WPALLOWED | PAGE_IS_WRITTEN),
        };
        // SAFETY: the request takes a `pm_scan_arg`, and writes at most `vec_len` results.
        let run_count = unsafe { call_ioctl(self.pagemap.as_fd(), PAGEMAP_SCAN, &mut argument)? };
        let runs: Vec<_> = results[..run_count]
            .iter()
            .map(|result| PageRun {
                pages: result.start / PAGE_BYTES..result.end / PAGE_BYTES,
                is_registered: result.categories & u64::from(PAGE_IS_WPALLOWED) != 0,
                has_protection_bit: result.categories & u64::from(PAGE_IS_WRITTEN) == 0,
            })
            .collect();
        pages.start = match runs.last() {
            Some(run) if argument.walk_end < addresses.end => run.pages.end,
            _ => pages.end,
        };
        Ok(runs)
    }

    /// Allows [`Self::protect_pages`] within the anonymous `pages`.
    pub fn register_pages(&self, pages: Range<u64>) -> io::Result<()> {
        if self.userfault.is_none() {
            return Ok(());
        }
        // Before Linux 6.13, `mremap` unregisters pages but leaves their protection bit set.
        let (mut stale_runs, mut remainder) = (Vec::new(), pages.clone());
        while !remainder.is_empty() {
            let runs = self.scan_pages(&mut remainder, false)?;
            stale_runs.extend(
                runs.into_iter().filter(|run| !run.is_registered && run.has_protection_bit),
            );
        }
        self.register_range(&pages)?;
        stale_runs.iter().try_for_each(|run| self.set_protection(&run.pages, 0))
    }

    fn register_range(&self, pages: &Range<u64>) -> io::Result<()> {
        let Some(userfault) = &self.userfault else { return Ok(()) };
        let mode = u64::from(UFFDIO_REGISTER_MODE_WP);
        let mut argument = uffdio_register { range: convert_range(pages), mode, ioctls: 0 };
        // SAFETY: the request takes a `uffdio_register`, and changes no memory content.
        unsafe { call_ioctl(userfault.as_fd(), UFFDIO_REGISTER, &mut argument).map(drop) }
    }

    /// Marks registered `pages` as clean.
    pub fn protect_pages(&self, pages: &Range<u64>) -> io::Result<()> {
        self.set_protection(pages, UFFDIO_WRITEPROTECT_MODE_WP)
    }

    /// Marks `pages` as written, which saves a fault on each of them.
    pub fn unprotect_pages(&self, pages: &Range<u64>) {
        // It fails for pages that are not registered, and those take no fault anyway.
        let _ = self.set_protection(pages, 0);
    }

    fn set_protection(&self, pages: &Range<u64>, mode: u64) -> io::Result<()> {
        let Some(userfault) = &self.userfault else { return Ok(()) };
        let mut argument = uffdio_writeprotect { range: convert_range(pages), mode };
        // SAFETY: the request takes a `uffdio_writeprotect`, and changes no memory content.
        unsafe { call_ioctl(userfault.as_fd(), UFFDIO_WRITEPROTECT, &mut argument).map(drop) }
    }
}

/// `UFFD_USER_MODE_ONLY` needs no privilege. The asynchronous mode still sees writes by the kernel.
fn open_userfault() -> io::Result<OwnedFd> {
    let flags = libc::O_CLOEXEC | UFFD_USER_MODE_ONLY as i32;
    // SAFETY: the syscall takes no pointer.
    let descriptor = unsafe { libc::syscall(libc::SYS_userfaultfd, flags) };
    if descriptor < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the syscall has returned a new descriptor.
    let userfault = unsafe { OwnedFd::from_raw_fd(descriptor as i32) };
    let features = u64::from(UFFD_FEATURE_WP_ASYNC | UFFD_FEATURE_WP_UNPOPULATED);
    let mut argument = uffdio_api { api: u64::from(UFFD_API), features, ioctls: 0 };
    // SAFETY: the request takes a `uffdio_api`.
    unsafe { call_ioctl(userfault.as_fd(), UFFDIO_API, &mut argument)? };
    Ok(userfault)
}

fn convert_range(pages: &Range<u64>) -> uffdio_range {
    let addresses = convert_to_addresses(pages);
    uffdio_range { start: addresses.start, len: addresses.end - addresses.start }
}

/// # Safety
///
/// `request` must take a pointer to `T`, and the pointers within `argument` must be valid for it.
unsafe fn call_ioctl<T>(file: BorrowedFd<'_>, request: u32, argument: &mut T) -> io::Result<usize> {
    // SAFETY: the caller guarantees that `request` takes a `T`, and that its pointers are valid.
    let result =
        unsafe { libc::ioctl(file.as_raw_fd(), request.into(), std::ptr::from_mut(argument)) };
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
