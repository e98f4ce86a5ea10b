//! Detects entries that the disk has damaged since their insertion. Such an entry counts as absent,
//! so the next import or download replaces it.

use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use super::ContentCache;
use super::import::copy_bytes;
use crate::Progress;

/// The latest successful comparison of an entry with its hash. The insertion is the first.
#[derive(Debug)]
pub(super) struct Verification {
    /// The lock makes concurrent verifications wait, so that they share one read of the entry.
    started_at: Mutex<Instant>,
    progress: Arc<Progress>,
}

impl Verification {
    pub fn new(started_at: Instant) -> Self {
        Self { started_at: Mutex::new(started_at), progress: Arc::default() }
    }
}

impl ContentCache {
    /// Returns whether the cache holds `reference` undamaged, with all its parts if it is a tree. It
    /// reads each entry whose latest verification started before `min_start_time`.
    pub fn verify_content(
        &self,
        reference: &ContentReference,
        min_start_time: Instant,
        progress: &Progress,
    ) -> io::Result<bool> {
        let parts = self.lock_entries().tree_parts.get(&reference.hash).cloned();
        for hash in parts.iter().flatten().chain([&reference.hash]) {
            self.verify_entry(hash, min_start_time, progress)?;
        }
        Ok(self.contains_content(reference))
    }

    /// Like [`Self::verify_content`], for one entry. An error says nothing about the entry.
    pub(super) fn verify_entry(
        &self,
        hash: &ContentHash,
        min_start_time: Instant,
        progress: &Progress,
    ) -> io::Result<bool> {
        let Some(verification) = self.lock_entries().verifications.get(hash).cloned() else {
            return Ok(false);
        };
        progress.set_dependency(&verification.progress);
        let mut started_at = verification.started_at.lock().expect("lock is not poisoned");
        if *started_at >= min_start_time || !self.contains_hash(hash) {
            return Ok(self.contains_hash(hash));
        }
        let (now, mut hasher) = (Instant::now(), blake3::Hasher::new());
        let result = File::open(self.get_entry_path(hash))
            .and_then(|file| copy_bytes(file, &mut hasher, &verification.progress));
        let error = match result {
            Ok(()) if ContentHash(hasher.finalize().into()) == *hash => {
                *started_at = now;
                return Ok(self.contains_hash(hash));
            }
            Ok(()) => io::Error::other(format!("its bytes have the hash {}", hasher.finalize())),
            Err(error) => error,
        };
        if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) {
            return Err(error);
        }
        tracing::warn!(%hash, %error, "an entry of the content cache is damaged");
        let mut entries = self.lock_entries();
        // The entry may have expired during the read.
        if entries.verifications.get(hash).is_some_and(|it| Arc::ptr_eq(it, &verification)) {
            entries.damaged_hashes.insert(*hash);
            // The descriptor of a file that was only unlinked still serves the running matches.
            if error.kind() != io::ErrorKind::NotFound {
                let _file = entries.open_files.remove(hash);
                drop(entries);
            }
        }
        Ok(false)
    }
}
