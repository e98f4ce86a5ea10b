//! A scan, and whether the files of this host have changed since.
//!
//! A change of the names in a directory changes its times, so no directory is read. A change that this
//! misses is found when the file is loaded.

use std::collections::HashSet;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, Stat};
use serde::{Deserialize, Serialize};
use understudy_protocol::files::index::IndexEntry;
use understudy_protocol::files::{ContentReference, FileKind};

use super::{LazyTree, run_in_pool};
use crate::Progress;
use crate::host_paths::{compute_change_delay, convert_path};
use crate::mounts::MountTable;
use crate::visibility::{CapturePlan, is_in_plan};

/// More threads would only contend in the kernel, and take cores from matches.
pub(crate) const MAX_STATUS_THREAD_COUNT: usize = 8;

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

/// The largest subtrees of a scan in which a comparison has found no change, by the indexes of their roots.
#[derive(Debug, Default)]
pub(crate) struct UnchangedSubtrees(HashSet<u32>);

impl UnchangedSubtrees {
    pub fn is_whole_tree(&self) -> bool {
        self.contains_root(0)
    }

    pub(super) fn contains_root(&self, index: u32) -> bool {
        self.0.contains(&index)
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

    /// Returns the subtrees that a new scan of the same paths and mounts would repeat, as far as `depth` shows that.
    pub fn compare_tree(
        &self,
        depth: CheckDepth,
        thread_count: usize,
        progress: &Progress,
    ) -> UnchangedSubtrees {
        let is_private = |path: &Vec<u8>| {
            convert_path(path).symlink_metadata().is_ok_and(|it| it.mode() & libc::S_IROTH == 0)
        };
        if !self.details.private_paths.iter().all(is_private) {
            return UnchangedSubtrees::default();
        }
        let compare_root = || self.compare_subtree(0, CWD, b"/", depth, progress);
        let roots = run_in_pool(thread_count, compare_root).unwrap_or_default();
        UnchangedSubtrees(roots.into_iter().collect())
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

    /// Compares the directory `name` of `parent` with entry `index`, and returns the roots of the largest
    /// unchanged subtrees in it.
    fn compare_subtree(
        &self,
        index: u32,
        parent: BorrowedFd<'_>,
        name: &[u8],
        depth: CheckDepth,
        progress: &Progress,
    ) -> Vec<u32> {
        let (tree_index, mut subdirectories) = (self.tree.get_index(), Vec::new());
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let handle = rustix::fs::openat(parent, name, flags, Mode::empty());
        let (Some(directory), Ok(handle)) = (tree_index.get_entry(index), handle) else {
            return Vec::new();
        };
        // No time shows that a file of such a directory has been replaced.
        let is_uncompared = self.get_inode(index) == UNCOMPARED_INODE;
        let mut is_unchanged = is_uncompared
            || rustix::fs::fstat(&handle).is_ok_and(|it| self.has_status(index, &directory, &it));
        for (index, entry) in
            directory.get_child_range().zip(tree_index.iterate_children(&directory))
        {
            if entry.metadata.kind == FileKind::Directory {
                subdirectories.push((index, entry.name));
            } else if is_unchanged && (depth == CheckDepth::Files || is_uncompared) {
                let status = rustix::fs::statat(&handle, entry.name, AtFlags::SYMLINK_NOFOLLOW);
                is_unchanged = status.is_ok_and(|status| self.has_status(index, &entry, &status));
            }
        }
        progress.record_advance();
        let compare_child = |&(index, name): &(u32, &[u8])| {
            self.compare_subtree(index, handle.as_fd(), name, depth, progress)
        };
        let roots = subdirectories.par_iter().map(compare_child).collect::<Vec<_>>().concat();
        match is_unchanged && roots.iter().eq(subdirectories.iter().map(|(index, _)| index)) {
            true => vec![index],
            false => roots,
        }
    }
}
