//! Loading entries for processes. Every load hashes the bytes, and copies them into a sealed memory file
//! that all processes of the host share, so no later damage to the disk can reach a process.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use rustix::fs::{MemfdFlags, SealFlags};
use rustix::process::{Resource, getrlimit};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use super::import::copy_bytes;
use super::{ContentCache, Entry};
use crate::Progress;

const PAGE_BYTES: u64 = 4096;

/// What is left for memory files, of the bytes and of a quarter of the descriptor limit.
#[derive(Debug)]
pub(super) struct MemoryBudget {
    max_bytes: u64,
    remaining: Mutex<Allowance>,
}

#[derive(Debug)]
struct Allowance {
    byte_count: u64,
    file_count: u64,
}

impl MemoryBudget {
    pub fn new(max_bytes: u64) -> Self {
        let file_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4;
        Self { max_bytes, remaining: Mutex::new(Allowance { byte_count: max_bytes, file_count }) }
    }

    /// Returns an empty memory file for `size` bytes, or `None` if that would exceed the budget.
    pub fn allocate_memory(self: &Arc<Self>, size: u64) -> io::Result<Option<UnsealedContent>> {
        let byte_count = size.div_ceil(PAGE_BYTES).saturating_mul(PAGE_BYTES);
        let mut remaining = self.lock_remaining();
        if remaining.byte_count < byte_count || remaining.file_count == 0 {
            return Ok(None);
        }
        remaining.byte_count -= byte_count;
        remaining.file_count -= 1;
        drop(remaining);
        let reservation = Reservation { budget: self.clone(), byte_count };
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = rustix::fs::memfd_create("understudy-content", flags)?.into();
        Ok(Some(UnsealedContent { file, reservation }))
    }

    fn lock_remaining(&self) -> MutexGuard<'_, Allowance> {
        self.remaining.lock().expect("lock is not poisoned")
    }
}

#[derive(Debug)]
struct Reservation {
    budget: Arc<MemoryBudget>,
    byte_count: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut remaining = self.budget.lock_remaining();
        remaining.byte_count += self.byte_count;
        remaining.file_count += 1;
    }
}

/// A memory file that is being filled.
#[derive(Debug)]
pub(super) struct UnsealedContent {
    file: File,
    reservation: Reservation,
}

impl UnsealedContent {
    /// The caller has verified the hash of the written bytes.
    pub fn seal_content(self) -> io::Result<Arc<SealedContent>> {
        let seals = SealFlags::SEAL | SealFlags::SHRINK | SealFlags::GROW | SealFlags::WRITE;
        rustix::fs::fcntl_add_seals(&self.file, seals)?;
        // Linux before 6.7 refuses even a read-only shared mapping through a writable descriptor.
        let file = File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd()))?;
        Ok(Arc::new(SealedContent { file, _reservation: self.reservation }))
    }
}

impl Write for UnsealedContent {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Verified content that nothing can change.
#[derive(Debug)]
pub(crate) struct SealedContent {
    file: File,
    _reservation: Reservation,
}

impl SealedContent {
    /// The file offset is shared, so the caller reads at explicit offsets.
    pub fn clone_descriptor(&self) -> io::Result<File> {
        self.file.try_clone()
    }
}

/// An entry that has been verified for a process.
pub(crate) enum LoadedContent {
    Sealed(Arc<SealedContent>),
    /// The budget has no room for the entry, so its file was hashed during this load.
    OnDisk(File),
}

/// Makes concurrent loads of an entry share one read.
#[derive(Debug, Default)]
pub(super) struct Loader {
    /// When the latest successful read ended.
    verified_at: Mutex<Option<Instant>>,
    progress: Arc<Progress>,
}

impl Entry {
    /// Removes and returns the memory file, unless a process has it.
    pub(super) fn take_unshared_memory(&mut self) -> Option<Arc<SealedContent>> {
        self.sealed.take_if(|sealed| Arc::strong_count(sealed) == 1)
    }
}

/// Reads an entry. The read that reaches its end fails if the bytes lack its hash, and the entry then
/// counts as absent.
#[derive(Debug)]
pub struct ContentReader<Cache> {
    cache: Cache,
    hash: ContentHash,
    size: u64,
    /// Identifies this version of the entry, which a replacement does not share.
    loader: Arc<Loader>,
    file: File,
    offset: u64,
    /// Absent for a memory file, whose bytes have been verified.
    hasher: Option<blake3::Hasher>,
}

impl<Cache: AsRef<ContentCache>> ContentReader<Cache> {
    /// Opens the entry with `hash`. It reads from memory if the entry is there.
    pub fn open_entry(cache: Cache, hash: &ContentHash) -> io::Result<Self> {
        let (size, loader) = cache.as_ref().find_loader(hash)?;
        let (file, hasher) = match cache.as_ref().find_sealed_content(hash) {
            Some(sealed) => (sealed.clone_descriptor()?, None),
            None => {
                let cache = cache.as_ref();
                let (result, hasher) = match cache.find_delta(hash) {
                    Some(delta) => (cache.open_delta(&delta), None),
                    None => (File::open(cache.get_entry_path(hash)), Some(blake3::Hasher::new())),
                };
                (result.map_err(|error| cache.record_error(hash, &loader, error))?, hasher)
            }
        };
        Ok(Self { cache, hash: *hash, size, loader, file, offset: 0, hasher })
    }

    fn read_verified(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = (self.size - self.offset).min(buffer.len() as u64) as usize;
        self.file.read_exact_at(&mut buffer[..byte_count], self.offset)?;
        self.offset += byte_count as u64;
        if let Some(hasher) = &mut self.hasher {
            hasher.update(&buffer[..byte_count]);
            if self.offset == self.size && ContentHash(hasher.finalize().into()) != self.hash {
                return Err(io::Error::other(format!(
                    "its bytes have the hash {}",
                    hasher.finalize()
                )));
            }
        }
        Ok(byte_count)
    }
}

impl<Cache: AsRef<ContentCache>> Read for ContentReader<Cache> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (self.read_verified(buffer))
            .map_err(|error| self.cache.as_ref().record_error(&self.hash, &self.loader, error))
    }
}

impl AsRef<Self> for ContentCache {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl ContentCache {
    /// Returns whether the cache holds `reference`, with all its parts if it is a tree. It first loads
    /// those entries for which memory is free, and a damaged one then counts as absent.
    pub fn preload_content(
        &self,
        reference: &ContentReference,
        progress: &Progress,
    ) -> io::Result<bool> {
        let parts = self.lock_entries().tree_parts.get(&reference.hash).cloned();
        for hash in [&reference.hash].into_iter().chain(parts.iter().flatten()) {
            self.preload_entry(hash, progress)?;
        }
        Ok(self.contains_content(reference))
    }

    /// Like [`Self::preload_content`], for one entry. An error says nothing about the entry.
    pub(super) fn preload_entry(
        &self,
        hash: &ContentHash,
        progress: &Progress,
    ) -> io::Result<bool> {
        let Ok((size, loader)) = self.find_loader(hash) else { return Ok(false) };
        progress.set_dependency(&loader.progress);
        let _guard = loader.verified_at.lock().expect("lock is not poisoned");
        // No process opens such an entry, so it takes no memory.
        if let Some(delta) = self.find_delta(hash) {
            if let Err(error) =
                self.read_delta(&delta).map_err(|it| self.record_error(hash, &loader, it))
                && self.contains_hash(hash)
            {
                return Err(error);
            }
        } else if self.find_sealed_content(hash).is_none()
            && let Some(memory) = self.budget.allocate_memory(size)?
            && let Err(error) = self.fill_memory(hash, &loader, memory)
            && self.contains_hash(hash)
        {
            return Err(error);
        }
        Ok(self.contains_hash(hash))
    }

    /// Leaves the entry with `hash` only on the disk, unless a process has it.
    pub fn release_memory(&self, hash: &ContentHash) {
        let sealed =
            self.lock_entries().by_hash.get_mut(hash).and_then(Entry::take_unshared_memory);
        drop(sealed);
    }

    /// Returns the entry with `hash` if it is in memory. It does no I/O.
    pub(crate) fn find_sealed_content(&self, hash: &ContentHash) -> Option<Arc<SealedContent>> {
        let mut entries = self.lock_entries();
        let entry = entries.by_hash.get_mut(hash)?;
        entry.last_used = Instant::now();
        entry.sealed.clone()
    }

    /// Returns the entry with `hash` for a process. Entries that no process has opened make room for it.
    pub(crate) fn load_entry(
        &self,
        hash: &ContentHash,
        progress: &Progress,
    ) -> io::Result<LoadedContent> {
        let (requested_at, (size, loader)) = (Instant::now(), self.find_loader(hash)?);
        progress.set_dependency(&loader.progress);
        let mut verified_at = loader.verified_at.lock().expect("lock is not poisoned");
        loop {
            if let Some(sealed) = self.find_sealed_content(hash) {
                return Ok(LoadedContent::Sealed(sealed));
            }
            if let Some(memory) = self.budget.allocate_memory(size)? {
                return self.fill_memory(hash, &loader, memory).map(LoadedContent::Sealed);
            }
            if size > self.budget.max_bytes || self.evict_memory().is_none() {
                break;
            }
        }
        let mut reader = ContentReader::open_entry(self, hash)?;
        if verified_at.is_none_or(|verified_at| verified_at < requested_at) {
            copy_bytes(&mut reader, &mut io::sink(), &loader.progress)?;
            *verified_at = Some(Instant::now());
        }
        Ok(LoadedContent::OnDisk(reader.file))
    }

    /// Returns the bytes of the entry with `hash`. It fails if they do not have that hash.
    pub fn read_entry(&self, hash: &ContentHash) -> io::Result<Vec<u8>> {
        let mut reader = ContentReader::open_entry(self, hash)?;
        let mut bytes = vec![0; reader.size as usize];
        reader.read_exact(&mut bytes).map(|()| bytes)
    }

    fn fill_memory(
        &self,
        hash: &ContentHash,
        loader: &Loader,
        mut memory: UnsealedContent,
    ) -> io::Result<Arc<SealedContent>> {
        copy_bytes(ContentReader::open_entry(self, hash)?, &mut memory, &loader.progress)?;
        let sealed = memory.seal_content()?;
        Ok(match self.lock_entries().by_hash.get_mut(hash) {
            Some(entry) => entry.sealed.get_or_insert_with(|| sealed.clone()).clone(),
            None => sealed,
        })
    }

    /// Removes and returns the least recently used memory file that no process has.
    fn evict_memory(&self) -> Option<Arc<SealedContent>> {
        let mut entries = self.lock_entries();
        let is_unshared =
            |entry: &&mut Entry| entry.sealed.as_ref().is_some_and(|it| Arc::strong_count(it) == 1);
        let entry = entries.by_hash.values_mut().filter(is_unshared).min_by_key(|it| it.last_used);
        entry?.take_unshared_memory()
    }

    /// Returns the size and the loader of the entry with `hash`, unless it is absent or damaged.
    fn find_loader(&self, hash: &ContentHash) -> io::Result<(u64, Arc<Loader>)> {
        let entries = self.lock_entries();
        let entry = entries.by_hash.get(hash).filter(|entry| !entry.is_damaged);
        entry.map(|entry| (entry.size, entry.loader.clone())).ok_or_else(|| {
            let message = format!("entry {hash} of the content cache is absent or damaged");
            io::Error::new(io::ErrorKind::NotFound, message)
        })
    }

    /// Marks the entry as damaged if its file has caused `error`, and returns `error`.
    fn record_error(
        &self,
        hash: &ContentHash,
        loader: &Arc<Loader>,
        error: io::Error,
    ) -> io::Error {
        if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) {
            return error;
        }
        tracing::warn!(%hash, %error, "an entry of the content cache is damaged");
        if let Some(entry) = self.lock_entries().by_hash.get_mut(hash) {
            entry.is_damaged |= Arc::ptr_eq(&entry.loader, loader);
        }
        error
    }
}
