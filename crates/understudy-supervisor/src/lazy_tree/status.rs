//! A scan, and whether the files of this host have changed since.
//!
//! A change of the names in a directory changes its times, so no directory is read. A change that this
//! misses is found when the file is loaded.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use rustix::fs::{AtFlags, Stat};
use serde::{Deserialize, Serialize};
use understudy_protocol::files::index::IndexEntry;
use understudy_protocol::files::{ContentReference, FileKind};

use super::{LazyTree, run_in_pool};
use crate::Progress;
use crate::host_paths::{compute_change_delay, convert_path, open_handle};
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
        let is_private = |path: &Vec<u8>| {
            convert_path(path).symlink_metadata().is_ok_and(|it| it.mode() & libc::S_IROTH == 0)
        };
        let is_root_current = || self.is_directory_current(0, "/".as_ref(), depth, progress);
        self.details.private_paths.iter().all(is_private)
            && run_in_pool(thread_count, is_root_current).unwrap_or(false)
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

    /// Returns whether the directory at `path` is entry `index`, and all below it is unchanged too.
    fn is_directory_current(
        &self,
        index: u32,
        path: &Path,
        depth: CheckDepth,
        progress: &Progress,
    ) -> bool {
        let (tree_index, mut subdirectories) = (self.tree.get_index(), Vec::new());
        let (Some(directory), Ok(handle)) = (tree_index.get_entry(index), open_handle(path)) else {
            return false;
        };
        // No time shows that a file of such a directory has been replaced.
        let is_uncompared = self.get_inode(index) == UNCOMPARED_INODE;
        for (index, entry) in
            directory.get_child_range().zip(tree_index.iterate_children(&directory))
        {
            if entry.metadata.kind == FileKind::Directory {
                subdirectories.push((index, path.join(convert_path(entry.name))));
            } else if depth == CheckDepth::Files || is_uncompared {
                let status = rustix::fs::statat(&handle, entry.name, AtFlags::SYMLINK_NOFOLLOW);
                if !status.is_ok_and(|status| self.has_status(index, &entry, &status)) {
                    return false;
                }
            }
        }
        progress.record_advance();
        (is_uncompared
            || rustix::fs::fstat(handle)
                .is_ok_and(|status| self.has_status(index, &directory, &status)))
            && (subdirectories.par_iter())
                .all(|(index, path)| self.is_directory_current(*index, path, depth, progress))
    }
}
