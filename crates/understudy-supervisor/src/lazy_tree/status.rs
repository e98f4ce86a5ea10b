//! A scan, and whether the files of this host have changed since.
//!
//! A change of the names in a directory changes its times, so no directory is read. A change that this
//! misses is found when the file is loaded.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use rayon::prelude::*;
use rustix::fs::{AtFlags, Stat};
use rustix::path::Arg;
use serde::{Deserialize, Serialize};
use understudy_protocol::files::index::IndexEntry;
use understudy_protocol::files::{ContentReference, FileKind};

use super::notifications::{NotificationGroup, is_reporting_mount};
use super::{LazyTree, run_in_pool};
use crate::Progress;
use crate::host_paths::{compute_change_delay, convert_path, open_handle};
use crate::mounts::MountTable;
use crate::visibility::{CapturePlan, is_in_plan};

/// More threads would only contend in the kernel, and take cores from matches.
pub(crate) const MAX_STATUS_THREAD_COUNT: usize = 8;

/// Fewer directories are compared on the thread of the caller.
const MIN_POOLED_DIRECTORY_COUNT: usize = 128;

/// The inode number of an entry whose status proves nothing: it had just changed, or could not be read.
pub(super) const UNTRUSTED_INODE: u64 = 0;

/// The inode number of a directory whose entries the scope names. Its own status is not in the tree.
pub(super) const UNCOMPARED_INODE: u64 = u64::MAX;

/// The entries that a comparison covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckDepth {
    /// That shows each change by a package manager, which renames files, at a fifth of the cost.
    Directories,
    Files,
}

/// What a comparison with the files of this host needs beside the index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ScanDetails {
    /// Identifies the paths that the scan has covered.
    pub scope: [u8; 32],
    pub mounts: MountTable,
    /// The inode number of each entry.
    pub inodes: Vec<u64>,
    /// The entries that are omitted because some users may not read them.
    pub private_paths: Vec<Vec<u8>>,
}

/// A tree of the files of this host.
#[derive(Debug, Clone)]
pub(crate) struct TreeScan {
    pub tree: Arc<LazyTree>,
    pub details: ScanDetails,
}

/// The index and the path of a directory of a scan.
pub(super) type ScanDirectory = (u32, PathBuf);

/// Marks the inodes that a comparison visits.
pub(super) struct Marker<'a> {
    group: &'a NotificationGroup,
    is_quota_exhausted: AtomicBool,
    unmarked_directories: Mutex<Vec<ScanDirectory>>,
}

impl<'a> Marker<'a> {
    pub fn new(group: &'a NotificationGroup) -> Self {
        Self { group, is_quota_exhausted: false.into(), unmarked_directories: Mutex::default() }
    }

    /// Returns the directories of which the inode or a file has no mark.
    pub fn finish_marking(self) -> Arc<[ScanDirectory]> {
        let directories = self.unmarked_directories.into_inner().expect("lock is not poisoned");
        if self.is_quota_exhausted.into_inner() {
            tracing::info!(
                directory_count = directories.len(),
                "the system files exceed fs.fanotify.max_user_marks, so each start compares the rest"
            );
        }
        directories.into()
    }

    /// Returns whether the directory `handle` and all its `files` now have marks.
    fn mark_entries(&self, handle: &File, files: &[(u32, IndexEntry<'_>)]) -> bool {
        let mark_file = |(_, entry): &(u32, IndexEntry<'_>)| {
            entry.name.into_with_c_str(|name| Ok(self.group.mark_file(handle, name)))?
        };
        let mark_all = || {
            self.group.mark_directory(handle)?;
            files.iter().try_for_each(mark_file)
        };
        let record_error = |error: &io::Error| {
            self.is_quota_exhausted.fetch_or(error.raw_os_error() == Some(libc::ENOSPC), Relaxed);
        };
        !self.is_quota_exhausted.load(Relaxed)
            && is_reporting_mount(handle)
            && mark_all().inspect_err(record_error).is_ok()
    }
}

/// Returns the mounts on which the files of `plan` are.
pub(super) fn read_mounts(plan: &CapturePlan) -> io::Result<MountTable> {
    MountTable::read_table(|path| is_in_plan(plan, path))
}

impl TreeScan {
    /// Returns this scan of `plan` with the present ids of its mounts, unless one of them has been replaced.
    pub fn confirm_mounts(self: &Arc<Self>, plan: &CapturePlan) -> Option<Arc<Self>> {
        let mounts = read_mounts(plan).ok()?;
        if mounts == self.details.mounts {
            return Some(self.clone());
        }
        mounts.has_same_mounts(&self.details.mounts).then(|| {
            let details = ScanDetails { mounts, ..self.details.clone() };
            Arc::new(Self { tree: self.tree.clone(), details })
        })
    }

    /// Returns whether a new scan of the same paths and mounts would give the same tree, as far as `depth` shows that.
    pub fn is_current(&self, depth: CheckDepth, thread_count: usize, progress: &Progress) -> bool {
        self.compare_tree(depth, thread_count, None, progress)
    }

    /// Like [`Self::is_current`]. `marker` marks each inode before its status is read.
    pub(super) fn compare_tree(
        &self,
        depth: CheckDepth,
        thread_count: usize,
        marker: Option<&Marker<'_>>,
        progress: &Progress,
    ) -> bool {
        let is_root_current = || self.is_subtree_current(&(0, "/".into()), depth, marker, progress);
        self.are_omissions_current() && run_in_pool(thread_count, is_root_current).unwrap_or(false)
    }

    /// Like [`Self::is_current`], if only `directories` and the files directly in them can have changed.
    pub(super) fn are_directories_current(
        &self,
        directories: &[ScanDirectory],
        depth: CheckDepth,
        thread_count: usize,
        progress: &Progress,
    ) -> bool {
        let is_current = |it| self.compare_directory(it, depth, None, progress).is_some();
        self.are_omissions_current()
            && match directories.len() {
                ..MIN_POOLED_DIRECTORY_COUNT => directories.iter().all(is_current),
                _ => run_in_pool(thread_count, || directories.par_iter().all(is_current))
                    .unwrap_or(false),
            }
    }

    /// Returns whether the file at `path` is unchanged, or is not in the tree.
    pub(super) fn is_file_current(&self, path: &[u8], progress: &Progress) -> bool {
        progress.record_advance();
        let tree_index = self.tree.get_index();
        let entry =
            tree_index.find_entry_index(path).and_then(|it| Some((it, tree_index.get_entry(it)?)));
        entry.is_none_or(|(index, entry)| {
            entry.metadata.kind == FileKind::Directory
                || rustix::fs::lstat(path).is_ok_and(|it| self.has_status(index, &entry, &it))
        })
    }

    fn are_omissions_current(&self) -> bool {
        self.details.private_paths.iter().all(|path| {
            convert_path(path).symlink_metadata().is_ok_and(|it| it.mode() & libc::S_IROTH == 0)
        })
    }

    /// Returns the index of the entry at the path of `content`, if that has its hash.
    pub fn find_file(&self, content: &ContentReference) -> Option<u32> {
        let index = self.tree.get_index().find_entry_index(&content.path)?;
        let hash = super::get_hash(&self.tree.get_index().get_entry(index)?);
        (hash == Some(content.hash)).then_some(index)
    }

    /// Returns this scan without the trust in the hash of `content`, or `None` if it does not list that.
    pub fn distrust_file(&self, content: &ContentReference) -> Option<Self> {
        let index = self.find_file(content)?;
        (self.get_inode(index) != UNTRUSTED_INODE).then(|| {
            let mut scan = self.clone();
            scan.details.inodes[index as usize] = UNTRUSTED_INODE;
            scan
        })
    }

    pub(super) fn get_inode(&self, index: u32) -> u64 {
        self.details.inodes.get(index as usize).copied().unwrap_or(UNTRUSTED_INODE)
    }

    fn has_status(
        &self,
        index: u32,
        IndexEntry { metadata, .. }: &IndexEntry<'_>,
        status: &Stat,
    ) -> bool {
        let modified = (status.st_mtime, status.st_mtime_nsec as i64);
        let changed = (status.st_ctime, status.st_ctime_nsec as i64);
        (self.get_inode(index), metadata.size) == (status.st_ino, status.st_size as u64)
            && status.st_ino != UNTRUSTED_INODE
            && (metadata.modified_seconds, metadata.modified_nanoseconds.into()) == modified
            && metadata.inode.change_delay_nanoseconds == compute_change_delay(changed, modified)
    }

    /// Returns whether `directory` and all below it are unchanged.
    fn is_subtree_current(
        &self,
        directory: &ScanDirectory,
        depth: CheckDepth,
        marker: Option<&Marker<'_>>,
        progress: &Progress,
    ) -> bool {
        self.compare_directory(directory, depth, marker, progress).is_some_and(|subdirectories| {
            subdirectories.par_iter().all(|it| self.is_subtree_current(it, depth, marker, progress))
        })
    }

    /// Returns the subdirectories of a directory, unless it or a file directly in it has changed.
    fn compare_directory(
        &self,
        &(index, ref path): &ScanDirectory,
        depth: CheckDepth,
        marker: Option<&Marker<'_>>,
        progress: &Progress,
    ) -> Option<Vec<ScanDirectory>> {
        let tree_index = self.tree.get_index();
        let (directory, handle) = (tree_index.get_entry(index)?, open_handle(path).ok()?);
        // No time shows that a file of such a directory has been replaced.
        let is_uncompared = self.get_inode(index) == UNCOMPARED_INODE;
        let (mut subdirectories, mut files) = (Vec::new(), Vec::new());
        for (index, entry) in
            directory.get_child_range().zip(tree_index.iterate_children(&directory))
        {
            let is_directory = entry.metadata.kind == FileKind::Directory;
            if is_directory {
                subdirectories.push((index, path.join(convert_path(entry.name))));
            }
            let is_compared = match is_uncompared {
                // Nor does a mark on a subdirectory report that this one has been replaced.
                true => self.get_inode(index) != UNCOMPARED_INODE,
                false => !is_directory && depth == CheckDepth::Files,
            };
            files.extend(is_compared.then_some((index, entry)));
        }
        // The other entries of an uncompared directory, such as `/etc`, change often.
        let mut is_marked =
            !is_uncompared && marker.is_some_and(|marker| marker.mark_entries(&handle, &files));
        let directory_status = rustix::fs::fstat(&handle).ok()?;
        for (index, entry) in &files {
            let status = rustix::fs::statat(&handle, entry.name, AtFlags::SYMLINK_NOFOLLOW).ok()?;
            self.has_status(*index, entry, &status).then_some(())?;
            // A file can be the mount point of another file system.
            is_marked &= status.st_dev == directory_status.st_dev;
        }
        progress.record_advance();
        if let Some(marker) = marker.filter(|_| !is_marked) {
            let directories = &marker.unmarked_directories;
            directories.lock().expect("lock is not poisoned").push((index, path.clone()));
        }
        (is_uncompared || self.has_status(index, &directory, &directory_status))
            .then_some(subdirectories)
    }
}
