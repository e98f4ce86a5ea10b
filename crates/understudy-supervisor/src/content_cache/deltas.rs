//! Entries whose file holds only their difference from a base in memory. Each change of a system file gives a new
//! index of about 10 MB, which differs from the previous one in a few kilobytes.

use std::fmt::Debug;
use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::Arc;

use rustix::fs::MemfdFlags;
use tempfile::NamedTempFile;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use super::{ContentCache, Entry, TEMPORARY_PREFIX};
use crate::Progress;

/// Content of which a similar version can be stored as a delta.
pub(crate) trait DeltaBase: Debug + Send + Sync {
    /// Returns the content that `delta` makes of this base, if that is the `expected` content.
    fn restore_content(&self, delta: &[u8], expected: &ContentReference) -> Option<Box<[u8]>>;

    /// Returns a delta from which [`Self::restore_content`] gives `content`, unless it would be large.
    fn compute_delta(&self, content: &[u8], reference: &ContentReference) -> Option<Vec<u8>>;
}

/// What the file of an entry holds instead of its content.
#[derive(Debug)]
pub(super) struct StoredDelta {
    base: Arc<dyn DeltaBase>,
    content: ContentReference,
    delta_hash: blake3::Hash,
    pub delta_bytes: u64,
}

impl ContentCache {
    /// Like [`Self::insert_bytes`], but it stores only a delta if `bytes` resemble the latest base. Otherwise
    /// `next_base`, which has those bytes, replaces that.
    pub(crate) fn insert_version(
        self: &Arc<Self>,
        reference: &ContentReference,
        bytes: &[u8],
        next_base: Arc<dyn DeltaBase>,
        progress: &Progress,
    ) -> io::Result<()> {
        if self.preload_entry(&reference.hash, progress)? {
            return Ok(());
        }
        let base = self.lock_entries().delta_base.clone();
        let delta = base.as_ref().and_then(|base| base.compute_delta(bytes, reference));
        let Some((base, delta)) = base.zip(delta).filter(|(_, it)| it.len() < bytes.len() / 2)
        else {
            self.insert_bytes(reference, bytes, progress)?;
            let _previous_base = self.lock_entries().delta_base.replace(next_base);
            return Ok(());
        };
        let mut file = NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, &self.directory)?;
        file.write_all(&delta)?;
        progress.record_advance();
        let delta = Some(Arc::new(StoredDelta {
            base,
            content: reference.clone(),
            delta_hash: blake3::hash(&delta),
            delta_bytes: delta.len() as u64,
        }));
        self.persist_entry(
            reference.hash,
            Entry { delta, ..Entry::new(reference.size) },
            file,
            false,
        )
    }

    pub(super) fn find_delta(&self, hash: &ContentHash) -> Option<Arc<StoredDelta>> {
        self.lock_entries().by_hash.get(hash)?.delta.clone()
    }

    /// Returns the bytes of `delta`. It fails if its file is damaged.
    pub(super) fn read_delta(&self, delta: &StoredDelta) -> io::Result<Vec<u8>> {
        let bytes = fs::read(self.get_entry_path(&delta.content.hash))?;
        match blake3::hash(&bytes) {
            hash if hash == delta.delta_hash => Ok(bytes),
            hash => Err(io::Error::other(format!("its delta has the hash {hash}"))),
        }
    }

    /// Returns a memory file with the verified content of `delta`.
    pub(super) fn open_delta(&self, delta: &StoredDelta) -> io::Result<File> {
        let content = (delta.base.restore_content(&self.read_delta(delta)?, &delta.content))
            .ok_or_else(|| io::Error::other("its delta gives other content"))?;
        let mut file =
            File::from(rustix::fs::memfd_create("understudy-index", MemfdFlags::CLOEXEC)?);
        file.write_all(&content).map(|()| file)
    }
}
