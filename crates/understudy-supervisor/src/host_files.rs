//! Capturing the files of one match when it starts, on its first primary.

mod image;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use understudy_protocol::files::{
    ContentReference, Declaration, FileKind, FileMetadata, FileResult, PathSource,
};
use understudy_protocol::program::ProgramSpec;

use crate::host_paths::{
    get_path_errno, get_reopening_path, mark_unreadable_directory, open_handle,
};
use crate::lazy_tree::{ScanStore, TreeScanner, UnchangedSubtrees};
use crate::tree_capture::{MAX_TREE_ENTRY_COUNT, capture_tree};
use crate::visibility::{Access, CapturePlan, CaptureScope, Visibility, convert_metadata};
use crate::{ContentCache, LazyFiles, LazyTree, Progress, SystemTree};

/// The bound on what a read path such as `/` or `/usr` shows beside the system tree. Each member copies all of it.
const MAX_SYSTEM_ADDITION_BYTES: u64 = 4 << 30;

/// The bound on the indexes of a recorded match, about 180,000 entries. They count as held output until
/// the match is protected, and must leave room for the rest of its start.
const MAX_RECORDED_INDEX_BYTES: usize = 12 << 20;
const INDEX_PART_BYTES: usize = 1 << 20;

/// The host files that one match may read: its executable and interpreters with their
/// installations, its read paths, and the libraries and runtimes of the system.
#[derive(Debug)]
pub struct HostFiles {
    visibility: Visibility,
    plan: CapturePlan,
    /// The system tree, or the tree of the image.
    tree: Arc<LazyTree>,
    store: ScanStore,
    cache: Arc<ContentCache>,
}

impl HostFiles {
    /// Determines what `program` may see. The hidden paths of `system` and the cache are invisible even
    /// within a read path. Paths that do not exist on this host are ignored. It blocks on the file system.
    ///
    /// Here and below, an error of kind `InvalidInput` names a limit that the paths exceed.
    pub fn new(
        program: &ProgramSpec,
        system: Arc<SystemTree>,
        cache: Arc<ContentCache>,
        progress: &Progress,
    ) -> io::Result<Self> {
        let mut visibility = system.visibility.with_program(program);
        visibility.hide_path(cache.get_directory());
        if let Some(path) = visibility.find_private_interpreter() {
            let message = format!(
                "{} belongs to the interpreter of the program and is not world-readable; declare it \
                 with --read",
                path.display()
            );
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let mut additions = visibility.list_system_additions(&system.scan.details.private_paths);
        // These are copied whole, within the limits of any other declared directory.
        let directories = Vec::from_iter(visibility.list_declared_system_directories().cloned());
        additions.retain(|path| !directories.iter().any(|directory| path.starts_with(directory)));
        check_system_additions(&additions, &visibility, progress)?;
        additions.extend(directories);
        let (tree, store) = (system.get_tree().clone(), system.store.clone());
        Ok(Self {
            plan: visibility.plan_declared_paths(&additions),
            visibility,
            tree,
            store,
            cache,
        })
    }

    /// Hashes the declared paths in place, and returns them over the system tree. A run without other
    /// hosts thus sees the files of a match in a cluster, and copies only those that it opens.
    pub fn hash_declared_paths(&self) -> io::Result<LazyFiles> {
        let trees = self.plan.iter().filter(|it| *it.1 == CaptureScope::Whole && it.0.is_dir());
        let store = self.store.create_sibling("declared", trees.map(|(path, _)| path));
        let scanner = TreeScanner {
            visibility: &self.visibility,
            plan: &self.plan,
            store: &store,
            previous: None,
            unchanged: &UnchangedSubtrees::default(),
            max_entry_count: MAX_TREE_ENTRY_COUNT,
            progress: &Progress::default(),
        };
        let tree = scanner.scan_tree(&mut |_| {})?.tree;
        Ok(LazyFiles::new(self.tree.clone()).with_declared_tree(tree, store))
    }

    /// Returns the result that answers the very first request of the match.
    pub fn get_resolved_paths(&self) -> FileResult {
        FileResult::ResolvedPaths(Box::new(self.visibility.get_resolved_paths()))
    }

    /// Copies the declared paths and the index of the system tree into the cache, and returns the results
    /// that answer the next requests of the match.
    pub fn capture_declared_paths(
        &self,
        is_recorded: bool,
        progress: &Progress,
    ) -> io::Result<Vec<FileResult>> {
        let (mut results, mut recorded_bytes) = (Vec::new(), 0);
        let _lease = self.cache.create_lease();
        // A path precedes its ancestors.
        for (path, &scope) in self.plan.iter().rev() {
            let describe_error = |error: io::Error| {
                io::Error::new(error.kind(), format!("cannot capture {}: {error}", path.display()))
            };
            let (declaration, index) = match self.capture_path(path, scope, progress) {
                Ok(capture) => capture,
                Err(error) => {
                    get_path_errno(error).map_err(describe_error)?;
                    continue;
                }
            };
            if is_recorded {
                recorded_bytes += index.len();
                if recorded_bytes > MAX_RECORDED_INDEX_BYTES {
                    let message = format!(
                        "the list of declared files exceeds the {MAX_RECORDED_INDEX_BYTES} bytes that a recording allows"
                    );
                    return Err(describe_error(io::Error::new(
                        io::ErrorKind::InvalidInput,
                        message,
                    )));
                }
                let parts = index.chunks(INDEX_PART_BYTES);
                results.extend(parts.map(|part| FileResult::IndexPart(part.to_vec())));
            }
            results.push(FileResult::Declaration(Box::new(declaration)));
        }
        self.tree.store_index(&self.cache, progress)?;
        Ok(results)
    }

    /// Returns the declaration of `path`, with its index if it is a tree.
    fn capture_path(
        &self,
        path: &Path,
        scope: CaptureScope,
        progress: &Progress,
    ) -> io::Result<(Declaration, Vec<u8>)> {
        progress.record_advance();
        let encoded_path = path.as_os_str().as_bytes().to_vec();
        let (handle, mut metadata) = open_path(path, self.visibility.get_access(path))?;
        let mut index = Vec::new();
        let source = match (&metadata.kind, scope) {
            (FileKind::Regular, _) => match self.import_content(&handle, path, progress) {
                Ok(content) => {
                    metadata.size = content.size;
                    PathSource::File(content)
                }
                Err(error) => PathSource::Unreadable(get_path_errno(error)?),
            },
            (FileKind::Directory, CaptureScope::Whole) => {
                // The errno of a fault of the cache must not pass for one of the path.
                let capture =
                    capture_tree(path, metadata.clone(), &self.visibility, &self.cache, progress)
                        .map_err(|error| io::Error::new(error.kind(), error.to_string()))?;
                index = capture.1;
                PathSource::Tree(capture.0)
            }
            (FileKind::Directory, CaptureScope::System) => {
                PathSource::LazyTree(self.tree.get_reference().clone())
            }
            _ => PathSource::Declarations,
        };
        Ok((Declaration { path: encoded_path, metadata, source }, index))
    }

    fn import_content(
        &self,
        handle: &File,
        path: &Path,
        progress: &Progress,
    ) -> io::Result<ContentReference> {
        let file = File::open(get_reopening_path(handle))?;
        progress.record_advance();
        let (hash, size) = self.cache.import_file(&file, None, progress).map_err(|error| {
            let (source, cache) = (path.display(), self.cache.get_directory().display());
            io::Error::other(format!("cannot copy {source} to {cache}: {error}"))
        })?;
        Ok(ContentReference { hash, size, path: path.as_os_str().as_bytes().to_vec() })
    }
}

/// Measures the visible files below `additions`, and fails as soon as they exceed a limit.
fn check_system_additions(
    additions: &BTreeSet<PathBuf>,
    visibility: &Visibility,
    progress: &Progress,
) -> io::Result<()> {
    let (mut paths, mut entry_count, mut byte_count) = (Vec::from_iter(additions.clone()), 0, 0);
    while let Some(path) = paths.pop() {
        progress.record_advance();
        let is_visible = visibility.get_child_access(&path, Access::Full) == Access::Full;
        let Some(metadata) = path.symlink_metadata().ok().filter(|_| is_visible) else { continue };
        if metadata.is_dir() {
            let entries = fs::read_dir(&path).into_iter().flatten().flatten();
            paths.extend(entries.map(|entry| entry.path()).take(MAX_TREE_ENTRY_COUNT));
        }
        (entry_count, byte_count) = (entry_count + 1, byte_count + metadata.len());
        if entry_count + paths.len() > MAX_TREE_ENTRY_COUNT
            || byte_count > MAX_SYSTEM_ADDITION_BYTES
        {
            let message = format!(
                "a read path or working directory that contains system directories, such as / or /usr, \
                 may add {MAX_TREE_ENTRY_COUNT} entries and {} GiB to them, which is exceeded at {}; \
                 declare only the directories that the program needs",
                MAX_SYSTEM_ADDITION_BYTES >> 30,
                path.display()
            );
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
    }
    Ok(())
}

/// Opens `path` with `O_PATH`, or fails with `ENOENT` if `access` does not cover it.
fn open_path(path: &Path, access: Access) -> io::Result<(File, FileMetadata)> {
    let handle = open_handle(path)?;
    let read_target = || Ok(rustix::fs::readlinkat(&handle, "", Vec::new())?.into_bytes());
    let mut metadata = convert_metadata(&handle.metadata()?, access, read_target)?;
    if access == Access::Full {
        mark_unreadable_directory(path, &mut metadata);
    }
    Ok((handle, metadata))
}
