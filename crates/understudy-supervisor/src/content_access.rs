//! The cached content that one match process may open.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustix::io::Errno;
use understudy_channel::content::StoredContent;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use crate::{ContentCache, Progress};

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
                self.cache.find_open_content(&entry).map(|file| Ok(wrap_file(hash, &entry, file)))
            }
            Err(error) => Some(Err(error)),
        }
    }

    /// Opens the content with `hash`. A refusal does not depend on whether the cache holds it.
    pub fn open_content(&self, hash: &ContentHash) -> io::Result<StoredContent> {
        let _call = self.open_calls.clone();
        let entry = self.find_entry(hash)?;
        let (importer, progress) = (self.lock_grants().importer.clone(), Progress::default());
        if !self.cache.verify_entry(&entry, Duration::MAX, &progress)?
            && self.cache.find_open_content(&entry).is_none()
        {
            match importer {
                Some(import_content) => import_content(&entry),
                None => self.import_entry(&entry, &progress),
            }
        }
        Ok(wrap_file(hash, &entry, self.cache.open_verified_content(&entry, &progress)?))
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
                self.cache.import_from_path(&reference);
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

fn wrap_file(hash: &ContentHash, entry: &ContentHash, file: std::fs::File) -> StoredContent {
    if hash == entry { StoredContent::File(file) } else { StoredContent::Pack(file) }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::ffi::OsStrExt;
    use std::os::unix::fs::FileExt;

    use understudy_testing::wait_until;

    use super::*;

    #[test]
    fn a_process_never_opens_an_entry_that_has_changed_since_its_verification() {
        const CONTENT: &[u8; 8] = b"gold=100";
        let directory = tempfile::tempdir().unwrap();
        let cache = Arc::new(ContentCache::open_directory(directory.path().join("cache")).unwrap());
        let (source_path, hash) =
            (directory.path().join("map"), ContentHash(blake3::hash(CONTENT).into()));
        fs::write(&source_path, CONTENT).unwrap();
        let reference =
            ContentReference { hash, size: 8, path: source_path.as_os_str().as_bytes().to_vec() };
        assert!(cache.import_from_path(&reference));
        let entry_path = cache.get_directory().join(hash.to_string());
        let access = ContentAccess::new(cache, ContentPolicy::Isolated);
        access.grant_contents(&[reference]);
        let open_content =
            || access.try_open_content(&hash).unwrap_or_else(|| access.open_content(&hash));
        let read_content = |content: &StoredContent| {
            let (StoredContent::File(file) | StoredContent::Pack(file)) = content;
            let mut bytes = [0; 8];
            file.read_exact_at(&mut bytes, 0).unwrap();
            bytes
        };

        let earlier_content = open_content().unwrap();
        fs::write(&entry_path, "gold=900").unwrap();
        assert_eq!(read_content(&open_content().unwrap()), *CONTENT);
        wait_until(|| read_content(&earlier_content) == *CONTENT, Duration::from_secs(60));

        // A change of the metadata alone is no damage.
        fs::remove_file(&source_path).unwrap();
        let link_path = directory.path().join("link");
        fs::hard_link(&entry_path, &link_path).unwrap();
        assert_eq!(read_content(&open_content().unwrap()), *CONTENT);
        fs::remove_file(&entry_path).unwrap();
        assert_eq!(read_content(&open_content().unwrap()), *CONTENT);

        fs::write(&link_path, "gold=900").unwrap();
        assert!(open_content().is_err());
    }
}
