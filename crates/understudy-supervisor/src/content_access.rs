//! The cached content that one match process may open.

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::io::Errno;
use understudy_channel::content::StoredContent;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use crate::ContentCache;

/// Which entries of a cache its processes may open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ContentPolicy {
    /// All entries. It suits a cache that serves one program.
    Shared,
    /// Those that the records of a process name, and those of [`crate::StepChannel::grant_contents`],
    /// with the files of the trees among them.
    Isolated,
}

/// Puts the content with a hash in the cache if it can, when a process asks for it in vain.
pub(crate) type ContentImporter = Arc<dyn Fn(&ContentHash) + Send + Sync>;

#[derive(Default)]
struct Grants {
    /// One entry for each declaration, and for each other file version that the match has read.
    hashes: HashSet<ContentHash>,
    trees: Vec<ContentHash>,
    importer: Option<ContentImporter>,
}

/// The view that one process has of a cache.
pub(crate) struct ContentAccess {
    cache: Arc<ContentCache>,
    policy: ContentPolicy,
    grants: Mutex<Grants>,
}

impl ContentAccess {
    pub fn new(cache: Arc<ContentCache>, policy: ContentPolicy) -> Self {
        Self { cache, policy, grants: Mutex::default() }
    }

    pub fn grant_contents(&self, contents: &[ContentReference]) {
        let mut grants = self.lock_grants();
        for content in contents {
            if grants.hashes.insert(content.hash) && content.is_tree() {
                grants.trees.push(content.hash);
            }
        }
    }

    pub fn set_importer(&self, importer: ContentImporter) {
        self.lock_grants().importer = Some(importer);
    }

    /// Opens the content with `hash`, or returns `None` if that may have to wait for the disk.
    pub fn try_open_content(&self, hash: &ContentHash) -> Option<io::Result<StoredContent>> {
        match self.find_entry(hash) {
            Ok(entry) => {
                self.cache.find_open_content(&entry).map(|file| Ok(wrap_file(hash, &entry, file)))
            }
            Err(error) => Some(Err(error)),
        }
    }

    /// Opens the content with `hash`. A refusal does not depend on whether the cache holds it.
    pub fn open_content(&self, hash: &ContentHash) -> io::Result<StoredContent> {
        let entry = self.find_entry(hash)?;
        let importer = self.lock_grants().importer.clone();
        if let Some(import_content) = importer.filter(|_| !self.cache.contains_hash(&entry)) {
            import_content(&entry);
        }
        Ok(wrap_file(hash, &entry, self.cache.open_content(&entry)?))
    }

    /// Returns the cache entry that holds the content with `hash`.
    fn find_entry(&self, hash: &ContentHash) -> io::Result<ContentHash> {
        let find_part =
            |trees: &[ContentHash]| trees.iter().find_map(|tree| self.cache.find_part(tree, hash));
        if self.policy == ContentPolicy::Shared {
            return Ok(find_part(&self.cache.list_trees()).unwrap_or(*hash));
        }
        let grants = self.lock_grants();
        let entry = find_part(&grants.trees).or(grants.hashes.get(hash).copied());
        Ok(entry.ok_or(Errno::ACCESS)?)
    }

    fn lock_grants(&self) -> MutexGuard<'_, Grants> {
        self.grants.lock().expect("lock is not poisoned")
    }
}

fn wrap_file(hash: &ContentHash, entry: &ContentHash, file: std::fs::File) -> StoredContent {
    if hash == entry { StoredContent::File(file) } else { StoredContent::Pack(file) }
}
