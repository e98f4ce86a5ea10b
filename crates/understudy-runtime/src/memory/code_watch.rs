//! Reports changes of the pages from which the translator has read code.
//!
//! A watched page that the guest may write is read-only on the host. A write by the guest or the runtime, and every
//! host syscall on the page, ends its watch first. Neither the guest nor the region table can tell.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use super::{PAGE_BYTES, Protection, align_down, host};

struct CodeWatch {
    /// The watched pages. Those that are write-protected have their protection in the region table.
    pages: BTreeMap<u64, Option<Protection>>,
    /// The runs of adjacent write-protected pages. Each splits a host mapping at both ends.
    protected_run_count: usize,
    /// The pages whose watch has ended. The translator takes them before it watches any other.
    changed_pages: Vec<u64>,
}

static WATCH: Mutex<CodeWatch> = Mutex::new(CodeWatch {
    pages: BTreeMap::new(),
    protected_run_count: 0,
    changed_pages: Vec::new(),
});

/// Whether `protected_run_count` is nonzero. Every write of the runtime to guest memory reads it.
static HAS_PROTECTED_PAGES: AtomicBool = AtomicBool::new(false);

fn lock_watch() -> MutexGuard<'static, CodeWatch> {
    WATCH.lock().expect("lock is not poisoned")
}

impl CodeWatch {
    fn is_protected(&self, page: u64) -> bool {
        self.pages.get(&page).is_some_and(Option::is_some)
    }

    fn count_protected_neighbours(&self, page: u64) -> usize {
        let neighbours = [page.wrapping_sub(PAGE_BYTES), page + PAGE_BYTES];
        neighbours.into_iter().filter(|&page| self.is_protected(page)).count()
    }

    fn set_run_count(&mut self, run_count: usize) {
        self.protected_run_count = run_count;
        HAS_PROTECTED_PAGES.store(run_count > 0, Relaxed);
    }

    fn release_range(&mut self, range: Range<u64>) {
        let range = align_down(range.start)..range.end;
        while let Some((&page, &protection)) = self.pages.range(range.clone()).next() {
            self.pages.remove(&page);
            self.changed_pages.push(page);
            if let Some(protection) = protection {
                let neighbour_count = self.count_protected_neighbours(page);
                self.set_run_count(self.protected_run_count + neighbour_count - 1);
                host::protect_watched_page(page, protection);
            }
        }
    }
}

/// Watches the mapped `page`, whose region has `protection`. Unless it `reports_writes`, the guest may write it.
pub fn watch_page(page: u64, protection: Protection, reports_writes: bool) {
    let mut watch = lock_watch();
    let entry = watch.pages.entry(page).or_default();
    if reports_writes && protection.is_writable() && entry.replace(protection).is_none() {
        let run_count = watch.protected_run_count + 1 - watch.count_protected_neighbours(page);
        watch.set_run_count(run_count);
        host::protect_watched_page(page, Protection::READ_EXECUTE);
    }
}

/// Ends the watch of the pages that `range` touches.
pub fn release_range(range: Range<u64>) {
    lock_watch().release_range(range);
}

/// Makes `range` writable on the host, given that it is in the region table.
#[inline]
pub fn prepare_write(range: Range<u64>) {
    if HAS_PROTECTED_PAGES.load(Relaxed) {
        release_range(range);
    }
}

/// Ends the watch that has caused a fault at `address`. Returns false if no watch protects that page.
pub fn resolve_fault(address: u64) -> bool {
    let mut watch = lock_watch();
    let is_protected = watch.is_protected(align_down(address));
    if is_protected {
        watch.release_range(address..address + 1);
    }
    is_protected
}

/// Returns a page whose watch has ended since it was last watched.
pub fn pop_changed_page() -> Option<u64> {
    lock_watch().changed_pages.pop()
}

/// Returns a bound on the host mappings that the watch adds.
pub fn count_added_mappings() -> usize {
    2 * lock_watch().protected_run_count
}

/// Returns the result of [`count_added_mappings`] if `page` were write-protected too, or 0 if that adds no mapping.
pub fn count_mappings_with_page(page: u64) -> usize {
    let watch = lock_watch();
    let is_new_run = !watch.is_protected(page) && watch.count_protected_neighbours(page) == 0;
    if is_new_run { 2 * (watch.protected_run_count + 1) } else { 0 }
}

/// Ends every watch, and reports no page.
pub fn release_all_pages() {
    let mut watch = lock_watch();
    watch.release_range(0..u64::MAX);
    watch.changed_pages = Vec::new();
}
