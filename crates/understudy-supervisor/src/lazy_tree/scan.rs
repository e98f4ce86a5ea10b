//! Builds the index of a lazy tree from the files of this host, without copying them.

use std::collections::HashSet;
use std::fs::Metadata;
use std::io::{self, Read};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use rayon::prelude::*;
use understudy_protocol::files::index::{EntryBody, IndexEntry, encode_index};
use understudy_protocol::files::{FileKind, FileMetadata};
use understudy_protocol::ids::ContentHash;

use super::status::{
    MAX_STATUS_THREAD_COUNT, ScanDetails, UNCOMPARED_INODE, UNTRUSTED_INODE, read_mounts,
};
use super::store::StoreLock;
use super::{LazyTree, ScanStore, TreeScan, UnchangedSubtrees, run_in_pool};
use crate::Progress;
use crate::content_cache::{FileStatus, protect_mapped_pages};
use crate::host_paths::{
    convert_path, get_path_errno, mark_unreadable_directory, open_handle, open_regular_file,
    read_directory,
};
use crate::mounts::MountTable;
use crate::visibility::{Access, CapturePlan, CaptureScope, Visibility, convert_metadata};

/// Hashing waits for the disk as much as for the CPU.
const MAX_HASH_THREAD_COUNT: usize = 32;

/// The bytes that are hashed between two advances of the progress.
const HASH_CHUNK_BYTES: u64 = 1 << 20;

/// Less work than this is repeated, instead of being shared through the store. A file counts with at least a page.
const MIN_STORED_WORK_BYTES: u64 = 8 << 20;
const MIN_FILE_WORK_BYTES: u64 = 4096;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// How far a scan has hashed the files that had no stored hash.
#[derive(Debug, Clone, Copy)]
pub struct HashProgress {
    /// The bytes that this process has hashed.
    pub hashed_bytes: u64,
    /// The bytes of all those files.
    pub total_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// The node was read from the host, with this status.
    Host(FileStatus),
    /// It is a copy of an entry of the previous scan, and has the range of its children in that.
    PreviousScan,
}

struct Node {
    /// Only the name, for a descendant of a copy.
    path: PathBuf,
    origin: Origin,
    metadata: FileMetadata,
    /// A file has `Children` until its hash is known.
    body: EntryBody,
    children: Vec<Node>,
    private_paths: Vec<PathBuf>,
    inode: u64,
}

impl Node {
    fn copy_entry(previous: &TreeScan, index: u32, entry: IndexEntry<'_>, path: PathBuf) -> Self {
        Self {
            path,
            origin: Origin::PreviousScan,
            metadata: entry.metadata,
            body: entry.body,
            children: Vec::new(),
            private_paths: Vec::new(),
            inode: previous.get_inode(index),
        }
    }

    /// Returns the children, and takes those of a copy from `previous`.
    fn take_children(&mut self, previous: Option<&TreeScan>) -> Vec<Self> {
        let (Origin::PreviousScan, EntryBody::Children(range), Some(previous)) =
            (self.origin, &self.body, previous)
        else {
            return std::mem::take(&mut self.children);
        };
        let copy_child = |index| {
            let entry = previous.tree.get_index().get_entry(index)?;
            let name = convert_path(entry.name).into();
            Some(Self::copy_entry(previous, index, entry, name))
        };
        range.clone().map_while(copy_child).collect()
    }

    fn get_name(&self) -> &[u8] {
        self.path.file_name().unwrap_or_default().as_bytes()
    }

    fn needs_hash(&self) -> bool {
        self.metadata.kind == FileKind::Regular && matches!(self.body, EntryBody::Children(_))
    }
}

/// Returns the errno that the tree records for `error`, unless that is a passing shortage of this process.
fn convert_error(error: io::Error) -> io::Result<i32> {
    get_path_errno(error).or_else(|error| match error.raw_os_error() {
        None | Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM) => Err(error),
        // One damaged file must not make this host refuse every match.
        Some(_) => Ok(libc::EIO),
    })
}

pub(crate) struct TreeScanner<'a> {
    pub visibility: &'a Visibility,
    pub plan: &'a CapturePlan,
    pub store: &'a ScanStore,
    /// An earlier scan, whose hashes take precedence over the stored ones.
    pub previous: Option<&'a TreeScan>,
    /// The subtrees of `previous` whose files have just been compared. They are not read again.
    pub unchanged: &'a UnchangedSubtrees,
    /// More entries give an error of kind `InvalidInput`.
    pub max_entry_count: usize,
    pub progress: &'a Progress,
}

impl TreeScanner<'_> {
    /// Returns the tree of `plan`. It calls `report_progress` periodically while it hashes many files.
    pub fn scan_tree(&self, report_progress: &mut dyn FnMut(HashProgress)) -> io::Result<TreeScan> {
        // A mount that replaces one of these during the scan makes the next check fail.
        let mounts = read_mounts(self.plan)?;
        let (root, entry_count) = (Path::new("/"), AtomicUsize::new(0));
        let root = run_in_pool(MAX_STATUS_THREAD_COUNT, || {
            let access = self.visibility.get_access(root);
            self.scan_path(root.into(), &root.metadata()?, access, false, &entry_count)
        });
        // In this order the children of each directory are consecutive.
        let mut nodes = Vec::with_capacity(entry_count.into_inner() + 1);
        nodes.push(root??.ok_or_else(|| io::Error::other("the root directory is hidden"))?);
        let mut index = 0;
        while index < nodes.len() {
            let (children, start) = (nodes[index].take_children(self.previous), nodes.len() as u32);
            if let EntryBody::Children(range) = &mut nodes[index].body {
                *range = start..start + children.len() as u32;
            }
            nodes.extend(children);
            index += 1;
        }
        self.check_entry_count(nodes.len().saturating_sub(self.plan.len()), "/".as_ref())?;
        let (lock, is_large) = self.reuse_hashes(&mut nodes, &mounts, report_progress);
        self.hash_files(&mut nodes, lock.as_ref(), report_progress)?;

        let entries = nodes.iter().map(|node| IndexEntry {
            name: node.get_name(),
            metadata: node.metadata.clone(),
            body: node.body.clone(),
        });
        let is_copied_root =
            |node: &&Node| node.origin == Origin::PreviousScan && node.path.has_root();
        let copied_roots: HashSet<_> =
            nodes.iter().filter(is_copied_root).map(|it| &*it.path).collect();
        let copied_private_paths = (self.previous.iter().flat_map(|it| &it.details.private_paths))
            .map(|path| convert_path(path))
            .filter(|path| path.ancestors().any(|it| copied_roots.contains(it)));
        let private_paths = (nodes.iter().flat_map(|node| &node.private_paths))
            .map(PathBuf::as_path)
            .chain(copied_private_paths);
        let scan = TreeScan {
            tree: Arc::new(LazyTree::from_index(encode_index(entries, &[]))),
            details: ScanDetails {
                scope: self.visibility.hash_scope(self.plan),
                mounts,
                inodes: nodes.iter().map(|node| node.inode).collect(),
                private_paths: private_paths.map(|it| it.as_os_str().as_bytes().to_vec()).collect(),
            },
        };
        // A scan with an untrusted entry is never current, so it would only save the hashing.
        let read_count = nodes.iter().filter(|node| node.origin != Origin::PreviousScan).count();
        // The stored scan saves the walk of its unchanged subtrees too.
        let saves_walk = read_count as u64 * MIN_FILE_WORK_BYTES >= MIN_STORED_WORK_BYTES
            && read_count > nodes.len() / 2
            && !scan.details.inodes.contains(&UNTRUSTED_INODE);
        if is_large || saves_walk {
            self.store.save_scan(&scan);
        }
        Ok(scan)
    }

    /// Returns the node of `path` with its descendants, or `None` if it is invisible.
    fn scan_path(
        &self,
        path: PathBuf,
        host_metadata: &Metadata,
        access: Access,
        is_parent_whole: bool,
        entry_count: &AtomicUsize,
    ) -> io::Result<Option<Node>> {
        if host_metadata.is_dir()
            && let Some(node) = self.copy_unchanged_directory(&path)
        {
            return Ok(Some(node));
        }
        let read_target = || Ok(path.read_link()?.into_os_string().into_vec());
        let Ok(mut metadata) = convert_metadata(host_metadata, access, read_target) else {
            return Ok(None);
        };
        if access == Access::Full {
            mark_unreadable_directory(&path, &mut metadata);
        }
        let status = FileStatus::new(host_metadata);
        let mut node = Node {
            inode: if status.is_settled() { host_metadata.ino() } else { UNTRUSTED_INODE },
            path,
            origin: Origin::Host(status),
            metadata,
            body: EntryBody::Children(0..0),
            children: Vec::new(),
            private_paths: Vec::new(),
        };
        if !host_metadata.is_dir() {
            return Ok(Some(node));
        }
        let directory = &node.path;
        let is_whole = is_parent_whole || self.plan.get(directory) == Some(&CaptureScope::Whole);
        // The times of `/etc` follow files outside the tree, and must not create new versions of it.
        if !is_whole && self.visibility.is_system_path(directory) {
            let metadata = &mut node.metadata;
            (metadata.modified_seconds, metadata.modified_nanoseconds) = (0, 0);
            (metadata.size, metadata.inode, node.inode) = (0, Default::default(), UNCOMPARED_INODE);
        }
        let entries = self.list_entries(directory, is_whole, entry_count).or_else(|error| {
            // As in a declared tree, a directory that the agent may not read has no entries.
            if convert_error(error)? == libc::EIO {
                (node.body, node.inode) = (EntryBody::Unreadable(libc::EIO), UNTRUSTED_INODE);
            }
            io::Result::Ok(Vec::new())
        })?;
        let scan_child = |(path, host_metadata): &(PathBuf, Metadata)| {
            let access = self.visibility.get_child_access(path, access);
            self.scan_path(path.clone(), host_metadata, access, is_whole, entry_count)
        };
        let children: Vec<_> = entries.par_iter().map(scan_child).collect::<io::Result<_>>()?;
        for (child, (path, host_metadata)) in children.into_iter().zip(entries) {
            let is_private = || {
                (host_metadata.is_file() || host_metadata.is_dir())
                    && self.visibility.get_access(&path) == Access::IfWorldReadable
            };
            match child {
                Some(child) => node.children.push(child),
                None if is_private() => node.private_paths.push(path),
                None => {}
            }
        }
        Ok(Some(node))
    }

    /// Returns the node of the directory at `path`, if that is the root of an unchanged subtree.
    fn copy_unchanged_directory(&self, path: &Path) -> Option<Node> {
        let previous = self.previous?;
        let tree_index = previous.tree.get_index();
        let index = tree_index.find_entry_index(path.as_os_str().as_bytes())?;
        let entry = tree_index.get_entry(index).filter(|_| self.unchanged.contains_root(index))?;
        Some(Node::copy_entry(previous, index, entry, path.into()))
    }

    fn check_entry_count(&self, entry_count: usize, directory: &Path) -> io::Result<()> {
        if entry_count <= self.max_entry_count {
            return Ok(());
        }
        let (limit, path) = (self.max_entry_count, directory.display());
        let message = format!("the tree has more than {limit} entries, at {path}");
        Err(io::Error::new(io::ErrorKind::InvalidInput, message))
    }

    /// Returns the entries of `directory` sorted by name: all if `is_whole`, and otherwise those of the plan.
    fn list_entries(
        &self,
        directory: &Path,
        is_whole: bool,
        entry_count: &AtomicUsize,
    ) -> io::Result<Vec<(PathBuf, Metadata)>> {
        let mut entries = Vec::new();
        if is_whole {
            read_directory(&open_handle(directory)?, self.progress, |entry, metadata| {
                self.check_entry_count(entry_count.fetch_add(1, Relaxed) + 1, directory)?;
                entries.push((directory.join(entry.file_name()), metadata));
                Ok(())
            })?;
        } else {
            let paths = self.plan.keys().filter(|path| path.parent() == Some(directory));
            entries.extend(paths.filter_map(|it| Some((it.clone(), it.symlink_metadata().ok()?))));
        }
        entries.sort_unstable_by(|left, right| left.0.as_os_str().cmp(right.0.as_os_str()));
        Ok(entries)
    }

    /// Gives the unchanged files their known hashes. Returns whether much work is left, and then the lock of the store.
    fn reuse_hashes(
        &self,
        nodes: &mut [Node],
        mounts: &MountTable,
        report_progress: &mut dyn FnMut(HashProgress),
    ) -> (Option<StoreLock>, bool) {
        let work_bytes = copy_hashes(self.previous, mounts, nodes);
        if work_bytes < MIN_STORED_WORK_BYTES {
            return (None, false);
        }
        let lock = self.store.acquire_lock(|| {
            self.progress.record_advance();
            report_progress(HashProgress { hashed_bytes: 0, total_bytes: work_bytes });
        });
        let is_large =
            copy_hashes(self.store.load_scan().as_ref(), mounts, nodes) >= MIN_STORED_WORK_BYTES;
        (lock.filter(|_| is_large), is_large)
    }

    fn hash_files(
        &self,
        nodes: &mut [Node],
        lock: Option<&StoreLock>,
        report_progress: &mut dyn FnMut(HashProgress),
    ) -> io::Result<()> {
        let mut files: Vec<_> = nodes.iter_mut().filter(|node| node.needs_hash()).collect();
        // One thread hashes a file, so a large one must not come last.
        files.sort_by_key(|node| std::cmp::Reverse(node.metadata.size / HASH_CHUNK_BYTES));
        let total_bytes = files.iter().map(|node| node.metadata.size).sum();
        let hashed_bytes = &AtomicU64::new(0);
        thread::scope(|scope| {
            let (sender, receiver) = mpsc::channel();
            thread::Builder::new().spawn_scoped(scope, move || {
                sender.send(run_in_pool(MAX_HASH_THREAD_COUNT.min(files.len() + 1), || {
                    let files = files.into_iter().par_bridge();
                    files.try_for_each(|node| self.hash_file(node, hashed_bytes))
                }))
            })?;
            loop {
                match receiver.recv_timeout(REPORT_INTERVAL) {
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                    result => return result.map_err(io::Error::other)??,
                }
                lock.inspect(|lock| lock.report_activity());
                report_progress(HashProgress {
                    hashed_bytes: hashed_bytes.load(Relaxed),
                    total_bytes,
                });
            }
        })
    }

    fn hash_file(&self, node: &mut Node, hashed_bytes: &AtomicU64) -> io::Result<()> {
        let read_file = || {
            let (file, mut hasher) = (open_regular_file(&node.path)?, blake3::Hasher::new());
            // Otherwise a store to a page that is still dirty would leave the status as it is.
            protect_mapped_pages(&file, node.metadata.size, self.progress);
            while hasher.count() < node.metadata.size {
                let (offset, size) = (hasher.count(), node.metadata.size);
                hasher.update_reader((&file).take(HASH_CHUNK_BYTES.min(size - offset)))?;
                self.progress.record_advance();
                if hasher.count() == offset {
                    break;
                }
                hashed_bytes.fetch_add(hasher.count() - offset, Relaxed);
            }
            io::Result::Ok((hasher, FileStatus::new(&file.metadata()?)))
        };
        node.body = match read_file() {
            Ok((hasher, status)) => {
                if Origin::Host(status) != node.origin {
                    node.inode = UNTRUSTED_INODE;
                }
                node.metadata.size = hasher.count();
                EntryBody::Content { hash: ContentHash(hasher.finalize().into()), pack_index: None }
            }
            Err(error) => EntryBody::Unreadable(convert_error(error)?),
        };
        if node.body == EntryBody::Unreadable(libc::EIO) {
            node.inode = UNTRUSTED_INODE;
        }
        Ok(())
    }
}

/// Gives each file that is unchanged since `previous` its hash from there. Returns the work that is left
/// and that a store could save, in bytes.
fn copy_hashes(previous: Option<&TreeScan>, mounts: &MountTable, nodes: &mut [Node]) -> u64 {
    let has_same_mounts = previous.is_some_and(|it| mounts.has_same_mounts(&it.details.mounts));
    // The index of each node, with that of the same path in `previous`.
    let mut pending = Vec::from_iter(previous.map(|previous| (0, 0, previous)));
    while let Some((index, old_index, previous)) = pending.pop() {
        let (old_tree, node) = (previous.tree.get_index(), &mut nodes[index as usize]);
        let old_entry =
            old_tree.get_entry(old_index).filter(|_| node.origin != Origin::PreviousScan);
        let Some(old_entry) = old_entry else { continue };
        if let (EntryBody::Content { .. }, true) = (&old_entry.body, node.needs_hash()) {
            let is_trusted = node.inode != UNTRUSTED_INODE
                && node.inode == previous.get_inode(old_index)
                && (has_same_mounts || mounts.has_same_mount(&previous.details.mounts, &node.path));
            if is_trusted && node.metadata == old_entry.metadata {
                node.body = old_entry.body;
            }
        } else if let EntryBody::Children(children) = node.body.clone() {
            pending.extend(children.filter_map(|child| {
                let name = nodes[child as usize].get_name();
                Some((child, old_tree.find_child_index(&old_entry, name)?, previous))
            }));
        }
    }
    let files = nodes.iter().filter(|node| node.needs_hash() && node.inode != UNTRUSTED_INODE);
    files.map(|node| node.metadata.size.max(MIN_FILE_WORK_BYTES)).sum()
}
