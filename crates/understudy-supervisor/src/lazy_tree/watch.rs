//! Keeps a scan confirmed without reading the status of each file again.
//!
//! A full comparison marks each inode before it reads its status. The result holds until the kernel reports a change
//! of one. All that has no mark is compared at each check, so the marks only save work.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use understudy_protocol::files::ContentReference;

use super::notifications::NotificationGroup;
use super::status::{Marker, ScanDirectory};
use super::{CheckDepth, MAX_STATUS_THREAD_COUNT, TreeScan};
use crate::Progress;

/// How long a full comparison holds. A store to a mapping that stays open has no event.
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
}

#[derive(Debug)]
pub(crate) struct TreeWatch {
    group: NotificationGroup,
    /// Never held during disk I/O.
    marked: Mutex<Option<MarkedScan>>,
    /// The paths of the files that matches have used, which each check compares although they have marks. The cache
    /// holds their old content, so no load would expose a change without an event. The tree bounds their number.
    used_paths: Mutex<BTreeSet<Vec<u8>>>,
    /// The full comparisons since the latest change.
    comparison_count: AtomicU32,
    is_marking: AtomicBool,
}

impl TreeWatch {
    pub fn create_watch() -> io::Result<Self> {
        Ok(Self {
            group: NotificationGroup::create_group()?,
            marked: Mutex::default(),
            used_paths: Mutex::default(),
            comparison_count: AtomicU32::new(0),
            is_marking: AtomicBool::new(false),
        })
    }

    fn lock_marked(&self) -> MutexGuard<'_, Option<MarkedScan>> {
        self.marked.lock().expect("lock is not poisoned")
    }

    fn lock_used_paths(&self) -> MutexGuard<'_, BTreeSet<Vec<u8>>> {
        self.used_paths.lock().expect("lock is not poisoned")
    }

    /// Makes each later check of the files compare the one at the path of `content`.
    pub fn record_use(&self, content: &ContentReference) {
        self.lock_used_paths().insert(content.path.clone());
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
        let directories = self.update_marks(scan, |marked| {
            let age = marked.confirmed_at?.elapsed();
            (is_queue_empty && age <= MAX_CONFIRMATION_AGE)
                .then(|| marked.unmarked_directories.clone())
        })??;
        let used_paths = match depth {
            CheckDepth::Files => self.lock_used_paths().clone(),
            CheckDepth::Directories => BTreeSet::new(),
        };
        Some(
            used_paths.iter().all(|path| scan.is_file_current(path, progress))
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
            *self.lock_marked() = Some(MarkedScan { scan, unmarked_directories, confirmed_at });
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
        let watch = Arc::new(TreeWatch::create_watch().unwrap());
        let check_quickly = || watch.check_unmarked_entries(scan, CheckDepth::Files, 1, progress);

        for _ in 0..MIN_COMPARISON_COUNT {
            assert_eq!(check_quickly(), None);
            assert!(watch.check_scan(scan, CheckDepth::Files, progress));
        }
        wait_until(|| !watch.is_marking(), Duration::from_secs(60));
        let directories = watch.update_marks(scan, |it| it.unmarked_directories.clone()).unwrap();
        let paths: BTreeSet<_> = directories.iter().map(|it| it.1.as_path()).collect();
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
