//! The files of a store: large files of images, packs of small ones, and indexes. Each is named by its hash.
//!
//! They are not synced. Whoever reads one verifies it, and a damaged one is fetched again.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tempfile::NamedTempFile;
use understudy_protocol::files::pack::read_member_offset;
use understudy_protocol::files::store::StoredLocation;
use understudy_protocol::ids::ContentHash;

/// No blob takes the last tenth of a disk, or its last GiB if that is less. Results and the cache need it.
const MAX_RESERVED_BYTES: u64 = 1 << 30;

/// The hash and length of a blob.
pub type BlobIdentity = (ContentHash, u64);

#[derive(Debug, Default)]
struct Blob {
    /// The length of the file, unless that is absent or damaged.
    size: Option<u64>,
    lease_count: usize,
}

#[derive(Debug)]
pub(super) struct BlobDirectory {
    directory: PathBuf,
    /// Never held during I/O.
    blobs: Mutex<HashMap<ContentHash, Blob>>,
    /// Held while a name in the directory and its item in `blobs` change.
    directory_lock: Mutex<()>,
}

impl BlobDirectory {
    /// Takes over the blobs in `directory`, and removes all else.
    pub fn open_directory(directory: PathBuf) -> io::Result<Self> {
        let mut blobs = HashMap::new();
        for entry in super::list_entries(&directory)? {
            let entry = entry?;
            match blake3::Hash::from_hex(entry.file_name().as_encoded_bytes()) {
                Ok(hash) => {
                    let blob = Blob { size: Some(entry.metadata()?.len()), lease_count: 0 };
                    blobs.insert(ContentHash(hash.into()), blob);
                }
                Err(_) => fs::remove_file(entry.path())?,
            }
        }
        Ok(Self { directory, blobs: blobs.into(), directory_lock: Mutex::default() })
    }

    fn get_path(&self, hash: &ContentHash) -> PathBuf {
        self.directory.join(hash.to_string())
    }

    /// Returns the length of the blob with `hash`, unless it is absent or damaged.
    pub fn find_size(&self, hash: &ContentHash) -> Option<u64> {
        self.blobs.lock().get(hash)?.size
    }

    pub fn mark_damaged(&self, hash: &ContentHash) {
        if self.blobs.lock().get_mut(hash).and_then(|blob| blob.size.take()).is_some() {
            tracing::warn!(%hash, "a file of the image store is damaged");
        }
    }

    /// Marks the blob with `hash` as damaged if its file has caused `error`, and returns `error`.
    fn record_error(&self, hash: &ContentHash, error: io::Error) -> io::Error {
        use rustix::io::Errno;
        let errno = Errno::from_io_error(&error);
        if !matches!(errno, Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM)) {
            self.mark_damaged(hash);
        }
        error
    }

    /// Returns where the content with `hash` is: in `pack`, or else in a blob by itself.
    pub fn find_location(
        &self,
        hash: &ContentHash,
        pack: Option<&ContentHash>,
    ) -> Option<StoredLocation> {
        let blob = *pack.unwrap_or(hash);
        let path = self.find_size(&blob).map(|_| self.get_path(&blob))?;
        let offset = match pack {
            Some(_) => (File::open(&path).and_then(|file| read_member_offset(&file, hash)))
                .map_err(|error| self.record_error(&blob, error))
                .ok()?,
            None => 0,
        };
        Some(StoredLocation { blob, path, offset })
    }

    /// Opens `content`, which is in `pack` or else a blob by itself.
    pub fn open_content(
        self: &Arc<Self>,
        content: &BlobIdentity,
        pack: Option<&ContentHash>,
    ) -> io::Result<BlobReader> {
        let StoredLocation { blob, path, offset } =
            self.find_location(&content.0, pack).ok_or_else(|| {
                let message = format!("file {} of the image store is absent or damaged", content.0);
                io::Error::new(io::ErrorKind::NotFound, message)
            })?;
        let mut file = File::open(path).map_err(|error| self.record_error(&blob, error))?;
        file.seek(SeekFrom::Start(offset))?;
        Ok(BlobReader {
            blobs: self.clone(),
            blob,
            expected: *content,
            file,
            hasher: Default::default(),
        })
    }

    /// Removes the blobs without a lease.
    pub fn remove_unleased(&self) {
        let is_unleased =
            |(hash, blob): (&ContentHash, &Blob)| (blob.lease_count == 0).then_some(*hash);
        let hashes: Vec<_> = self.blobs.lock().iter().filter_map(is_unleased).collect();
        for hash in hashes {
            let _guard = self.directory_lock.lock();
            let mut blobs = self.blobs.lock();
            if blobs.get(&hash).is_some_and(|blob| blob.lease_count == 0) {
                blobs.remove(&hash);
                drop(blobs);
                // A file that stays is found again when the store is opened.
                let _ = fs::remove_file(self.get_path(&hash));
            }
        }
    }

    fn check_free_space(&self, required_bytes: u64) -> io::Result<()> {
        let status = rustix::fs::statvfs(&self.directory)?;
        let [free_bytes, total_bytes] =
            [status.f_bavail, status.f_blocks].map(|count| count.saturating_mul(status.f_frsize));
        let reserved_bytes = MAX_RESERVED_BYTES.min(total_bytes / 10);
        if required_bytes > free_bytes.saturating_sub(reserved_bytes) {
            let message = format!(
                "{} has {free_bytes} bytes free, which is too little for {required_bytes} more and a \
                 reserve of {reserved_bytes}",
                self.directory.display()
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }
}

/// Keeps blobs from being removed.
#[derive(Debug)]
pub struct BlobLease {
    blobs: Arc<BlobDirectory>,
    hashes: Mutex<HashSet<ContentHash>>,
}

impl BlobLease {
    pub(super) fn new(blobs: Arc<BlobDirectory>) -> Self {
        Self { blobs, hashes: Mutex::default() }
    }

    /// Extends the lease to `blob`, and returns whether the store holds it. It does no I/O.
    pub fn add_blob(&self, (hash, size): &BlobIdentity) -> bool {
        let mut blobs = self.blobs.blobs.lock();
        let blob = blobs.entry(*hash).or_default();
        blob.lease_count += usize::from(self.hashes.lock().insert(*hash));
        blob.size == Some(*size)
    }

    /// Fails unless the disk has room for `required_bytes`.
    pub fn check_free_space(&self, required_bytes: u64) -> io::Result<()> {
        self.blobs.check_free_space(required_bytes)
    }

    /// Starts a blob of `size` bytes.
    pub fn create_blob(&self, size: u64) -> io::Result<BlobWriter<'_>> {
        self.check_free_space(size)?;
        super::create_directory(&self.blobs.directory)?;
        let file = NamedTempFile::with_prefix_in("partial-", &self.blobs.directory)?;
        Ok(BlobWriter { lease: self, file, hasher: blake3::Hasher::new() })
    }

    pub(crate) fn insert_blob(&self, bytes: &[u8]) -> io::Result<BlobIdentity> {
        let mut writer = self.create_blob(bytes.len() as u64)?;
        writer.write_all(bytes)?;
        writer.finish_blob(None)
    }

    /// Returns the verified bytes of `content`, which is in `pack` or else a blob by itself.
    pub(crate) fn read_content(
        &self,
        content: &BlobIdentity,
        pack: Option<&ContentHash>,
    ) -> io::Result<Vec<u8>> {
        let mut reader = self.blobs.open_content(content, pack)?;
        let mut bytes = vec![0; content.1 as usize];
        reader.read_exact(&mut bytes).map(|()| bytes)
    }
}

impl Drop for BlobLease {
    fn drop(&mut self) {
        let mut blobs = self.blobs.blobs.lock();
        for hash in self.hashes.get_mut().iter() {
            blobs.get_mut(hash).expect("a leased blob is never removed").lease_count -= 1;
        }
    }
}

/// Receives the bytes of one blob. Dropping it without [`Self::finish_blob`] discards them.
#[derive(Debug)]
pub struct BlobWriter<'a> {
    lease: &'a BlobLease,
    file: NamedTempFile,
    hasher: blake3::Hasher,
}

impl BlobWriter<'_> {
    /// Adds the blob to the store and to the lease, unless it differs from `expected`.
    pub fn finish_blob(self, expected: Option<&BlobIdentity>) -> io::Result<BlobIdentity> {
        let identity @ (hash, size) =
            (ContentHash(self.hasher.finalize().into()), self.hasher.count());
        if let Some((expected_hash, _)) = expected.filter(|expected| **expected != identity) {
            let message =
                format!("received {size} bytes with hash {hash}, expected {expected_hash}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.file.as_file().set_len(size)?;
        let blobs = &self.lease.blobs;
        let _guard = blobs.directory_lock.lock();
        if !self.lease.add_blob(&identity) {
            self.file.persist(blobs.get_path(&hash))?;
            blobs.blobs.lock().entry(hash).or_default().size = Some(size);
        }
        Ok(identity)
    }
}

impl Write for BlobWriter<'_> {
    /// Bytes that are all zero become a hole.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if bytes.iter().all(|&byte| byte == 0) {
            self.file.seek(SeekFrom::Current(bytes.len() as i64))?;
        } else {
            self.file.write_all(bytes)?;
        }
        self.hasher.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Reads stored content. The read that reaches its end fails if the bytes lack its hash, and its blob then
/// counts as absent.
#[derive(Debug)]
pub struct BlobReader {
    blobs: Arc<BlobDirectory>,
    blob: ContentHash,
    expected: BlobIdentity,
    file: File,
    hasher: blake3::Hasher,
}

impl BlobReader {
    fn read_verified(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (hash, size) = self.expected;
        let byte_count = (size - self.hasher.count()).min(buffer.len() as u64) as usize;
        self.file.read_exact(&mut buffer[..byte_count])?;
        self.hasher.update(&buffer[..byte_count]);
        if self.hasher.count() == size && self.hasher.finalize() != hash.0 {
            return Err(io::Error::other(format!("file {hash} of the image store is damaged")));
        }
        Ok(byte_count)
    }
}

impl Read for BlobReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_verified(buffer).map_err(|error| self.blobs.record_error(&self.blob, error))
    }
}
