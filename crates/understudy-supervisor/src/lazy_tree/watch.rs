//! Keeps a scan confirmed without reading the status of each file again.
//!
//! A full comparison marks each inode before it reads its status. The result holds until the kernel reports a change
//! of one. All that has no mark is compared at each check, so the marks only save work.

use std::collections::HashSet;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use understudy_protocol::ids::ContentHash;

use super::notifications::NotificationGroup;
use super::status::{Marker, ScanDirectory};
use super::{CheckDepth, MAX_STATUS_THREAD_COUNT, TreeScan};
use crate::{ContentCache, Progress};

/// How long a full comparison holds. A store to a mapping and a write by `io_submit` have no event until
/// their file is closed.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_secs(330);

/// The full comparisons in a row that confirm a scan before it gets marks, which cost as much as three. A tree that
/// keeps changing thus gets none.
const MIN_COMPARISON_COUNT: u32 = 2;

#[derive(Debug)]
struct MarkedScan {
    scan: Weak<TreeScan>,
    /// The directories of which the inode or a file has no mark.
    unmarked_directories: Arc<[ScanDirectory]>,
    /// When a full comparison that has confirmed `scan` began, unless events have been discarded since.
    confirmed_at: Option<Instant>,
    cached_files: Arc<CachedFiles>,
}

/// The files of a scan whose content is in the cache. Each check compares them although they have marks, since no
/// load would expose a change without an event.
#[derive(Debug, Default)]
struct CachedFiles {
    /// The entries of the cache when `paths` were listed.
    hashes: HashSet<ContentHash>,
    paths: Vec<Vec<u8>>,
}

#[derive(Debug)]
pub(crate) struct TreeWatch {
    group: NotificationGroup,
    /// Never held during disk I/O.
    marked: Mutex<Option<MarkedScan>>,
    cache: Arc<ContentCache>,
    /// The full comparisons since the latest change.
    comparison_count: AtomicU32,
    is_marking: AtomicBool,
}

impl TreeWatch {
    pub fn create_watch(cache: Arc<ContentCache>) -> io::Result<Self> {
        Ok(Self {
            group: NotificationGroup::create_group()?,
            marked: Mutex::default(),
            cache,
            comparison_count: AtomicU32::new(0),
            is_marking: AtomicBool::new(false),
        })
    }

    fn lock_marked(&self) -> MutexGuard<'_, Option<MarkedScan>> {
        self.marked.lock().expect("lock is not poisoned")
    }

    /// Returns `previous`, unless the cache has got further entries since.
    fn list_cached_files(
        &self,
        scan: &Arc<TreeScan>,
        previous: Arc<CachedFiles>,
    ) -> Arc<CachedFiles> {
        let hashes = self.cache.list_hashes();
        if hashes.is_subset(&previous.hashes) {
            return previous;
        }
        let files = Arc::new(CachedFiles { paths: scan.tree.list_paths(&hashes), hashes });
        self.update_marks(scan, |marked| marked.cached_files = files.clone());
        files
    }

    /// Applies `update` to the marks of `scan`, if it has any.
    fn update_marks<T>(
        &self,
        scan: &Arc<TreeScan>,
        update: impl FnOnce(&mut MarkedScan) -> T,
    ) -> Option<T> {
        self.lock_marked().as_mut().filter(|it| it.scan.as_ptr() == Arc::as_ptr(scan)).map(update)
    }

    /// Records the result of a full comparison of `scan` that began at `started_at`, and that has discarded no event.
    pub fn record_comparison(&self, scan: &Arc<TreeScan>, started_at: Instant, is_current: bool) {
        self.update_marks(scan, |marked| {
            marked.confirmed_at =
                marked.confirmed_at.filter(|_| is_current).map(|it| it.max(started_at))
        });
    }

    /// Returns whether `scan` is current, or `None` if the marks cannot tell.
    pub fn check_unmarked_entries(
        &self,
        scan: &Arc<TreeScan>,
        depth: CheckDepth,
        thread_count: usize,
        progress: &Progress,
    ) -> Option<bool> {
        // `check_scan` ends the confirmation before it discards events, so the queue is read first.
        let is_queue_empty = self.group.is_queue_empty();
        let (directories, cached_files) = self.update_marks(scan, |marked| {
            let age = marked.confirmed_at?.elapsed();
            (is_queue_empty && age <= MAX_CONFIRMATION_AGE)
                .then(|| (marked.unmarked_directories.clone(), marked.cached_files.clone()))
        })??;
        let cached_files = match depth {
            CheckDepth::Files => self.list_cached_files(scan, cached_files),
            CheckDepth::Directories => Arc::default(),
        };
        Some(
            cached_files.paths.iter().all(|path| scan.is_file_current(path, progress))
                && scan.are_directories_current(&directories, depth, thread_count, progress),
        )
    }

    /// Like [`TreeScan::is_current`]. The caller has confirmed the mounts, and makes one such call at a time.
    pub fn check_scan(
        self: &Arc<Self>,
        scan: &Arc<TreeScan>,
        depth: CheckDepth,
        progress: &Progress,
    ) -> bool {
        let thread_count = MAX_STATUS_THREAD_COUNT;
        let is_current = match self.check_unmarked_entries(scan, depth, thread_count, progress) {
            Some(is_current) => is_current,
            None if depth == CheckDepth::Files => self.compare_all_entries(scan, progress),
            None => scan.is_current(depth, thread_count, progress),
        };
        if !is_current {
            self.comparison_count.store(0, Relaxed);
        }
        is_current
    }

    fn compare_all_entries(self: &Arc<Self>, scan: &Arc<TreeScan>, progress: &Progress) -> bool {
        let started_at = Instant::now();
        let discard_events = |marked: &mut MarkedScan| {
            marked.confirmed_at = None;
            self.group.discard_events();
        };
        let is_marked = self.update_marks(scan, discard_events).is_some();
        if !scan.is_current(CheckDepth::Files, MAX_STATUS_THREAD_COUNT, progress) {
            return false;
        }
        if is_marked {
            self.update_marks(scan, |marked| marked.confirmed_at = Some(started_at));
        } else if self.comparison_count.fetch_add(1, Relaxed) + 1 >= MIN_COMPARISON_COUNT {
            self.start_marking(scan.clone());
        }
        true
    }

    /// Marks the inodes of `scan` in the background. The kernel adds one mark at a time, so it takes one thread.
    fn start_marking(self: &Arc<Self>, scan: Arc<TreeScan>) {
        if self.is_marking.swap(true, Acquire) {
            return;
        }
        let watch = self.clone();
        let thread = std::thread::Builder::new().name("tree-marks".into()).spawn(move || {
            if watch.update_marks(&scan, |_| ()).is_none() {
                watch.replace_marks(&scan);
            }
            watch.is_marking.store(false, Release);
        });
        if thread.is_err() {
            self.is_marking.store(false, Release);
        }
    }

    fn replace_marks(&self, scan: &Arc<TreeScan>) {
        // No other thread discards events from here on.
        *self.lock_marked() = None;
        // A mark that remains only causes further comparisons.
        let _ = self.group.remove_marks();
        self.group.discard_events();
        let (confirmed_at, marker) = (Some(Instant::now()), Marker::new(&self.group));
        if scan.compare_tree(CheckDepth::Files, 1, Some(&marker), &Progress::default()) {
            let (scan, unmarked_directories) = (Arc::downgrade(scan), marker.finish_marking());
            *self.lock_marked() = Some(MarkedScan {
                scan,
                unmarked_directories,
                confirmed_at,
                cached_files: Arc::default(),
            });
        }
    }

    /// Returns whether a thread is adding marks.
    pub fn is_marking(&self) -> bool {
        self.is_marking.load(Acquire)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use understudy_testing::wait_until;

    use super::*;
    use crate::SystemFiles;

    #[test]
    fn a_check_without_events_compares_only_the_ancestors_of_the_system_paths() {
        let root = tempfile::TempDir::new_in(fs::canonicalize("/dev/shm").unwrap()).unwrap();
        let (system_path, progress) = (root.path().join("lib"), &Progress::default());
        let file_path = system_path.join("deep/file");
        fs::create_dir_all(file_path.parent().unwrap()).unwrap();
        fs::write(&file_path, "a").unwrap();
        // A scan trusts the version of a file only if that is older than 2 s.
        std::thread::sleep(Duration::from_millis(2_100));
        let files = SystemFiles::new(Vec::new(), None).with_system_paths(vec![system_path]);
        let scan = &files.capture_tree(Duration::ZERO, progress, &mut |_| {}).unwrap().scan;
        let cache = ContentCache::open_directory(root.path().join("cache"), 0).unwrap();
        // Other agents of this user may hold all fanotify groups.
        let (cache, mut watch) = (Arc::new(cache), None);
        let has_group = || watch.insert(TreeWatch::create_watch(cache.clone())).is_ok();
        wait_until(has_group, Duration::from_secs(300));
        let watch = Arc::new(watch.unwrap().unwrap());
        let check_quickly = || watch.check_unmarked_entries(scan, CheckDepth::Files, 1, progress);

        for _ in 0..MIN_COMPARISON_COUNT {
            assert_eq!(check_quickly(), None);
            assert!(watch.check_scan(scan, CheckDepth::Files, progress));
        }
        wait_until(|| !watch.is_marking(), Duration::from_secs(60));
        let directories = watch.update_marks(scan, |it| it.unmarked_directories.clone()).unwrap();
        let paths: HashSet<_> = directories.iter().map(|it| it.1.as_path()).collect();
        assert_eq!(paths, root.path().ancestors().collect());
        fs::read(&file_path).unwrap();
        fs::write(root.path().join("unrelated"), "").unwrap();
        assert_eq!(check_quickly(), Some(true));

        // An event without a change costs one full comparison.
        fs::File::options().write(true).open(&file_path).unwrap();
        assert_eq!(check_quickly(), None);
        assert!(watch.check_scan(scan, CheckDepth::Files, progress));
        assert_eq!(check_quickly(), Some(true));

        let expired_at = Instant::now().checked_sub(2 * MAX_CONFIRMATION_AGE);
        watch.update_marks(scan, |it| it.confirmed_at = expired_at);
        assert_eq!(check_quickly(), None);
    }
}
