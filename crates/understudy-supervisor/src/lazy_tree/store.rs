//! The latest scan of some directories, kept between runs and shared by the processes of one user.
//!
//! It only saves work: each file is compared with its recorded status before its hash is reused, and is
//! verified when a host loads it. The file holds a checksum, the encoded [`ScanDetails`] and the index.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tempfile::NamedTempFile;
use understudy_protocol::codec::{decode_prefix, encode_value};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use super::status::ScanDetails;
use super::{LazyTree, TreeScan};

/// Builds with another layout of the file, or other visibility rules, use another name.
const FILE_EXTENSION: &str = "scan-2";

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A holder of the lock that reports nothing for this time is paused, and its work is repeated.
const LOCK_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// The exclusive right to hash the files of a store.
pub(super) struct StoreLock(File);

impl StoreLock {
    /// Tells waiting processes that this one still runs.
    pub fn report_activity(&self) {
        let _ = self.0.set_modified(SystemTime::now());
    }
}

/// The stored scan of one set of directories. Without a usable directory it stores nothing.
#[derive(Debug, Clone)]
pub(crate) struct ScanStore {
    path: Option<PathBuf>,
}

/// Creates `directory`, and returns whether only this user can write to it. Another user could store wrong hashes.
pub(crate) fn prepare_directory(directory: &Path) -> bool {
    let _ = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    let is_private = |metadata: fs::Metadata| {
        metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o022 == 0
    };
    directory.metadata().is_ok_and(is_private)
        && rustix::fs::access(directory, rustix::fs::Access::WRITE_OK).is_ok()
}

fn compute_checksum(details: &[u8], tree: &LazyTree) -> blake3::Hash {
    blake3::Hasher::new().update(details).update(&tree.reference.hash.0).finalize()
}

impl ScanStore {
    /// Returns the store in `directory` for the system directories.
    pub fn new(directory: Option<&Path>) -> Self {
        Self { path: directory.map(|it| it.join("system").with_extension(FILE_EXTENSION)) }
    }

    /// Returns the store for other `directories`. Its name starts with `prefix`.
    pub fn create_sibling<'a>(
        &self,
        prefix: &str,
        directories: impl Iterator<Item = &'a PathBuf>,
    ) -> Self {
        let mut hasher = blake3::Hasher::new();
        for path in directories {
            hasher.update(path.as_os_str().as_bytes()).update(&[0]);
        }
        let name = format!("{prefix}-{:.16}.{FILE_EXTENSION}", hasher.finalize().to_hex());
        Self { path: self.path.as_ref().map(|path| path.with_file_name(name)) }
    }

    /// Returns the stored scan, unless its file is missing or damaged.
    pub fn load_scan(&self) -> Option<TreeScan> {
        let bytes = fs::read(self.path.as_ref()?).ok()?;
        let (checksum, body) = bytes.split_first_chunk::<{ size_of::<ContentHash>() }>()?;
        let (details, index): (ScanDetails, _) = decode_prefix(body).ok()?;
        let tree = Arc::new(LazyTree::from_index(index.to_vec()));
        (compute_checksum(&body[..body.len() - index.len()], &tree) == *checksum)
            .then_some(TreeScan { tree, details })
    }

    /// Replaces the stored scan. A failure only makes a later scan slower.
    pub fn save_scan(&self, scan: &TreeScan) {
        let Some(path) = &self.path else { return };
        let write_file = || {
            let mut file = NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            let details = encode_value(&scan.details);
            file.write_all(compute_checksum(&details, &scan.tree).as_bytes())?;
            file.write_all(&details)?;
            file.write_all(&scan.tree.index)?;
            io::Result::Ok(file.persist(path)?)
        };
        if let Err(error) = write_file() {
            tracing::warn!(?path, %error, "cannot store file hashes");
        }
    }

    /// Makes the next scan hash the file at the path of `content`, whose bytes lack that hash.
    pub fn distrust_file(&self, content: &ContentReference) {
        if let Some(scan) = self.load_scan().and_then(|scan| scan.distrust_file(content)) {
            self.save_scan(&scan);
        }
    }

    /// Waits while another process hashes the files of this store, and calls `report_wait` meanwhile.
    pub(super) fn acquire_lock(&self, mut report_wait: impl FnMut()) -> Option<StoreLock> {
        let path = self.path.as_ref()?.with_extension("lock");
        let file = File::options().create(true).append(true).open(path).ok()?;
        let (mut modified_at, mut active_at) = (None, Instant::now());
        while active_at.elapsed() < LOCK_SILENCE_TIMEOUT {
            match file.try_lock() {
                Ok(()) => return Some(StoreLock(file)),
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_POLL_INTERVAL),
                Err(TryLockError::Error(_)) => break,
            }
            let time = file.metadata().and_then(|metadata| metadata.modified()).ok();
            if std::mem::replace(&mut modified_at, time) != time {
                active_at = Instant::now();
                report_wait();
            }
        }
        None
    }
}
