//! The cached content that one match process may open.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex};

use understudy_protocol::ids::ContentHash;

use crate::ContentCache;

/// Which entries of a cache its processes may open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ContentPolicy {
    /// All entries. It suits a cache that serves one program.
    Shared,
    /// Those that the records of a process name, and those of [`crate::StepChannel::grant_contents`].
    Isolated,
}

/// The view that one process has of a cache.
pub(crate) struct ContentAccess {
    cache: Arc<ContentCache>,
    policy: ContentPolicy,
    /// One entry for each file version that the match has read.
    granted_hashes: Mutex<HashSet<ContentHash>>,
}

impl ContentAccess {
    pub fn new(cache: Arc<ContentCache>, policy: ContentPolicy) -> Self {
        Self { cache, policy, granted_hashes: Mutex::default() }
    }

    pub fn grant_hashes(&self, hashes: impl IntoIterator<Item = ContentHash>) {
        self.granted_hashes.lock().expect("lock is not poisoned").extend(hashes);
    }

    /// Opens the content with `hash`. A refusal does not depend on whether the cache holds it.
    pub fn open_content(&self, hash: &ContentHash) -> io::Result<File> {
        if self.policy == ContentPolicy::Isolated
            && !self.granted_hashes.lock().expect("lock is not poisoned").contains(hash)
        {
            return Err(rustix::io::Errno::ACCESS.into());
        }
        self.cache.open_content(hash)
    }
}
