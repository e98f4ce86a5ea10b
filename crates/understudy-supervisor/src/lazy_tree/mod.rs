//! Trees whose index is fixed in advance, and whose files a host loads when a match opens them.

mod delta;
mod scan;
mod status;
mod store;

use std::io;
use std::sync::Arc;

use understudy_protocol::files::index::{EntryBody, IndexEntry, TreeIndex};
use understudy_protocol::files::{ContentReference, LAZY_TREE_PATH};
use understudy_protocol::ids::ContentHash;

pub use self::scan::HashProgress;
pub(crate) use self::scan::TreeScanner;
pub(crate) use self::status::{CheckDepth, MAX_STATUS_THREAD_COUNT, TreeScan, UnchangedSubtrees};
pub(crate) use self::store::{ScanStore, prepare_directory};
use crate::{ContentCache, Progress};

/// The index of a lazy tree. Its root is `/`.
pub struct LazyTree {
    reference: ContentReference,
    index: Box<[u8]>,
}

impl std::fmt::Debug for LazyTree {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "LazyTree({})", self.reference.hash)
    }
}

impl LazyTree {
    /// Creates the tree with the encoded `index`.
    pub fn from_index(index: Vec<u8>) -> Self {
        let hash = ContentHash(blake3::hash(&index).into());
        let reference =
            ContentReference { hash, size: index.len() as u64, path: LAZY_TREE_PATH.to_vec() };
        Self { reference, index: index.into() }
    }

    /// Returns what the log holds of this tree.
    pub fn get_reference(&self) -> &ContentReference {
        &self.reference
    }

    /// Puts the index in `cache`, from which other hosts get it.
    pub fn store_index(
        self: &Arc<Self>,
        cache: &Arc<ContentCache>,
        progress: &Progress,
    ) -> io::Result<()> {
        cache.insert_version(&self.reference, &self.index, self.clone(), progress)
    }

    pub(crate) fn get_index(&self) -> TreeIndex<'_> {
        TreeIndex(&self.index)
    }

    /// Returns the files of this tree that `other` lacks at their paths, one for each hash.
    pub fn list_differences(&self, other: &Self) -> Vec<ContentReference> {
        let (index, other_index) = (self.get_index(), other.get_index());
        let root =
            index.find_entry(b"").map(|root| (Vec::new(), root, other_index.find_entry(b"")));
        let (mut directories, mut differences) = (Vec::from_iter(root), Vec::new());
        // The index comes from another host, and a malformed one could have a cycle.
        let mut unvisited_count = self.index.len();
        while let Some((directory_path, directory, other_directory)) = directories.pop() {
            for entry in index.iterate_children(&directory).take(unvisited_count) {
                unvisited_count -= 1;
                let other_entry =
                    other_directory.as_ref().and_then(|it| other_index.find_child(it, entry.name));
                let get_path = || [&directory_path, &b"/"[..], entry.name].concat();
                match get_hash(&entry) {
                    None => directories.push((get_path(), entry, other_entry)),
                    Some(hash) if other_entry.as_ref().and_then(get_hash) != Some(hash) => {
                        let (size, path) = (entry.metadata.size, get_path());
                        differences.push(ContentReference { hash, size, path })
                    }
                    Some(_) => {}
                }
            }
        }
        differences.sort_unstable();
        differences.dedup_by_key(|content| content.hash);
        differences
    }
}

fn get_hash(entry: &IndexEntry<'_>) -> Option<ContentHash> {
    match entry.body {
        EntryBody::Content { hash, .. } => Some(hash),
        _ => None,
    }
}

/// Runs `operation` in a pool of up to `max_thread_count` threads, which end with it.
fn run_in_pool<T: Send>(
    max_thread_count: usize,
    operation: impl FnOnce() -> T + Send,
) -> io::Result<T> {
    let thread_count = std::thread::available_parallelism()?.get().min(max_thread_count);
    let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
    let pool = builder.thread_name(|_| "tree-scan".into()).build().map_err(io::Error::other)?;
    Ok(pool.install(operation))
}
