//! The cached content that one match process may open.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::io::Errno;
use understudy_channel::content::StoredContent;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use crate::content_cache::{LoadedContent, SealedContent};
use crate::{ContentCache, Progress};

/// The verification of an entry of this size takes about 10 ms, which is a noticeable part of a tick.
const LARGE_ENTRY_BYTES: u64 = 16 << 20;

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
    references: HashMap<ContentHash, ContentReference>,
    trees: Vec<ContentHash>,
    importer: Option<ContentImporter>,
    /// The entries that the process has opened. They stay in memory, and count there, while it may map them.
    opened: HashMap<ContentHash, Arc<SealedContent>>,
    /// The large entries that the process has opened, or that were loaded for it.
    large_entries: HashSet<ContentHash>,
    /// The entries that were loaded ahead of the first request of the process.
    preloaded: HashMap<ContentHash, LoadedContent>,
}

/// The view that one process has of a cache.
pub(crate) struct ContentAccess {
    cache: Arc<ContentCache>,
    policy: ContentPolicy,
    grants: Mutex<Grants>,
    /// Each running call of `open_content` holds a clone.
    open_calls: Arc<()>,
}

impl ContentAccess {
    pub fn new(cache: Arc<ContentCache>, policy: ContentPolicy) -> Self {
        Self { cache, policy, grants: Mutex::default(), open_calls: Arc::default() }
    }

    pub fn grant_contents(&self, contents: &[ContentReference]) {
        let mut grants = self.lock_grants();
        for content in contents {
            if grants.references.contains_key(&content.hash) {
                continue;
            }
            grants.references.insert(content.hash, content.clone());
            if content.is_tree() {
                grants.trees.push(content.hash);
            }
        }
    }

    pub fn list_large_entries(&self) -> Vec<ContentHash> {
        self.lock_grants().large_entries.iter().copied().collect()
    }

    /// Verifies the granted ones of `entries` now, so that the process waits for none of them. One that
    /// fails is tried again at its request.
    pub fn preload_entries(&self, entries: &[ContentHash], progress: &Progress) {
        for entry in entries.iter().flat_map(|hash| self.find_entry(hash)) {
            let is_loaded = self.lock_grants().large_entries.contains(&entry);
            if !is_loaded && let Ok(content) = self.cache.load_entry(&entry, progress) {
                let mut grants = self.lock_grants();
                grants.large_entries.insert(entry);
                grants.preloaded.insert(entry, content);
            }
        }
    }

    pub fn is_opening_content(&self) -> bool {
        Arc::strong_count(&self.open_calls) > 1
    }

    pub fn set_importer(&self, importer: ContentImporter) {
        self.lock_grants().importer = Some(importer);
    }

    /// Opens the content with `hash`, or returns `None` if that may have to wait for the disk.
    pub fn try_open_content(&self, hash: &ContentHash) -> Option<io::Result<StoredContent>> {
        match self.find_entry(hash) {
            Ok(entry) => {
                let preloaded = self.lock_grants().preloaded.remove(&entry);
                let content = preloaded.or_else(|| {
                    self.cache.find_sealed_content(&entry).map(LoadedContent::Sealed)
                })?;
                Some(self.share_content(hash, entry, content))
            }
            Err(error) => Some(Err(error)),
        }
    }

    /// Opens the content with `hash`. A refusal does not depend on whether the cache holds it.
    pub fn open_content(&self, hash: &ContentHash) -> io::Result<StoredContent> {
        let _call = self.open_calls.clone();
        let entry = self.find_entry(hash)?;
        let (importer, progress) = (self.lock_grants().importer.clone(), Progress::default());
        let content = self.cache.load_entry(&entry, &progress).or_else(|_| {
            match importer {
                Some(import_content) => import_content(&entry),
                None => self.import_entry(&entry, &progress),
            }
            self.cache.load_entry(&entry, &progress)
        })?;
        self.share_content(hash, entry, content)
    }

    /// Returns the reply to a request for `hash`, which is `entry` or a member of it.
    fn share_content(
        &self,
        hash: &ContentHash,
        entry: ContentHash,
        content: LoadedContent,
    ) -> io::Result<StoredContent> {
        let file = match content {
            LoadedContent::Sealed(sealed) => {
                let file = sealed.clone_descriptor()?;
                self.lock_grants().opened.insert(entry, sealed);
                file
            }
            LoadedContent::OnDisk(file) => file,
        };
        if self.cache.find_size(&entry).is_some_and(|size| size >= LARGE_ENTRY_BYTES) {
            self.lock_grants().large_entries.insert(entry);
        }
        Ok(if *hash == entry { StoredContent::File(file) } else { StoredContent::Pack(file) })
    }

    /// Replaces the damaged `entry` if the files of this host have its content.
    fn import_entry(&self, entry: &ContentHash, progress: &Progress) {
        let references: Vec<_> = self.lock_grants().references.values().cloned().collect();
        for reference in references {
            if reference.is_tree() {
                let parts = self.cache.list_tree_parts(&reference).unwrap_or_default();
                for part in parts.iter().filter(|part| part.content.hash == *entry) {
                    self.cache.import_part(part, progress);
                }
            } else if reference.hash == *entry {
                let _ = self.cache.import_original(&reference, progress);
            }
        }
    }

    /// Returns the cache entry that holds the content with `hash`.
    fn find_entry(&self, hash: &ContentHash) -> io::Result<ContentHash> {
        let find_part =
            |trees: &[ContentHash]| trees.iter().find_map(|tree| self.cache.find_part(tree, hash));
        if self.policy == ContentPolicy::Shared {
            return Ok(find_part(&self.cache.list_trees()).unwrap_or(*hash));
        }
        let grants = self.lock_grants();
        let entry = find_part(&grants.trees).or(grants.references.get(hash).map(|it| it.hash));
        Ok(entry.ok_or(Errno::ACCESS)?)
    }

    fn lock_grants(&self) -> MutexGuard<'_, Grants> {
        self.grants.lock().expect("lock is not poisoned")
    }
}

#[cfg(test)]
mod tests;
