//! Fingerprints of the system files of the first primary. A later primary gives a match only those of its
//! own system files that agree with them, and `ESTALE` for the others.

mod scanner;

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use understudy_protocol::files::{ContentReference, FileKind, FileMetadata};
use understudy_protocol::ids::ContentHash;

pub use self::scanner::SystemScanner;
#[cfg(test)]
pub(crate) use self::scanner::{SCAN_LIMITS, ScanLimits};
use crate::ContentCache;

const KEY_BYTES: usize = 6;
const FINGERPRINT_BYTES: usize = 3;
const ENTRY_BYTES: usize = KEY_BYTES + 2 * FINGERPRINT_BYTES;

/// The bytes that [`hash_prefix`] covers.
const PREFIX_BYTES: u64 = 64 << 10;

type Fingerprint = [u8; FINGERPRINT_BYTES];

/// The hash of the path, the fingerprint of the metadata and that of the content or of the listing. An index
/// is a sorted array of them. Two paths can share a key.
type Entry = [u8; ENTRY_BYTES];

fn hash_parts<const LENGTH: usize>(parts: &[&[u8]]) -> [u8; LENGTH] {
    let mut hasher = blake3::Hasher::new();
    parts.iter().for_each(|part| _ = hasher.update(part));
    hasher.finalize().as_bytes().as_chunks().0[0]
}

fn hash_path(path: &Path) -> [u8; KEY_BYTES] {
    hash_parts(&[path.as_os_str().as_bytes()])
}

/// Covers the metadata that is equal on hosts with equal packages.
fn hash_metadata(metadata: &FileMetadata) -> Fingerprint {
    match &metadata.kind {
        FileKind::Regular => hash_parts(&[b"regular", &metadata.size.to_le_bytes()]),
        FileKind::Directory => hash_parts(&[b"directory"]),
        FileKind::Symlink(target) => hash_parts(&[b"symlink", target]),
    }
}

fn hash_content(hash: &ContentHash) -> Fingerprint {
    hash_parts(&[b"content", &hash.0])
}

/// Stands for the content of a file of a package until that has been hashed.
fn hash_modification_time(metadata: &FileMetadata) -> Fingerprint {
    hash_parts(&[b"time", &metadata.modified_seconds.to_le_bytes()])
}

/// Stands for the content of a generated file, whose time differs between hosts, until that has been hashed.
fn hash_prefix(file: &File) -> io::Result<Fingerprint> {
    let mut bytes = Vec::new();
    file.take(PREFIX_BYTES).read_to_end(&mut bytes)?;
    Ok(hash_parts(&[b"prefix", &bytes]))
}

fn encode_entry(path: &Path, metadata: &FileMetadata, content: Fingerprint) -> Entry {
    [&hash_path(path)[..], &hash_metadata(metadata), &content].concat().as_chunks().0[0]
}

/// Returns the additional entry of a `directory` whose entries are not all in the index.
fn encode_omission(directory: &Path) -> Entry {
    [hash_path(directory), hash_parts(&[b"omitted"])].concat().as_chunks().0[0]
}

/// A hash of the names in a directory that does not depend on their order.
#[derive(Debug, Default)]
pub(crate) struct ListingHash(u64);

impl ListingHash {
    pub fn add_name(&mut self, name: &OsStr) {
        // CPython creates it on demand, so it differs between hosts with equal packages.
        if name != "__pycache__" {
            self.0 = self.0.wrapping_add(u64::from_le_bytes(hash_parts(&[name.as_bytes()])));
        }
    }

    fn get_fingerprint(&self) -> Fingerprint {
        self.0.to_le_bytes().as_chunks().0[0]
    }
}

/// The index of the first primary of a match.
pub(crate) struct SystemIndex(Vec<u8>);

impl SystemIndex {
    pub fn read_index(cache: &ContentCache, index: &ContentReference) -> io::Result<Self> {
        let mut bytes = Vec::new();
        // The errno of a fault of the cache must not pass for one of a path.
        (cache.open_content(&index.hash).and_then(|mut file| file.read_to_end(&mut bytes)))
            .map_err(|error| io::Error::other(format!("cannot read the system index: {error}")))?;
        Ok(Self(bytes))
    }

    fn iterate_entries(&self, path: &Path) -> impl Iterator<Item = &Entry> {
        let (entries, key) = (self.0.as_chunks::<ENTRY_BYTES>().0, hash_path(path));
        let start = entries.partition_point(|entry| entry[..KEY_BYTES] < key[..]);
        entries[start..].iter().take_while(move |entry| entry.starts_with(&key))
    }

    fn contains_entry(&self, path: &Path, metadata: &FileMetadata, content: Fingerprint) -> bool {
        let expected = encode_entry(path, metadata, content);
        self.iterate_entries(path).any(|entry| *entry == expected)
    }

    pub fn contains_path(&self, path: &Path) -> bool {
        self.iterate_entries(path).next().is_some()
    }

    pub fn omits_entries(&self, directory: &Path) -> bool {
        let omission = encode_omission(directory);
        self.iterate_entries(directory).any(|entry| *entry == omission)
    }

    pub fn has_equal_metadata(&self, path: &Path, metadata: &FileMetadata) -> bool {
        let expected = hash_metadata(metadata);
        self.iterate_entries(path).any(|entry| entry[KEY_BYTES..].starts_with(&expected))
    }

    pub fn has_equal_listing(
        &self,
        path: &Path,
        metadata: &FileMetadata,
        listing: &ListingHash,
    ) -> bool {
        !self.omits_entries(path) && self.contains_entry(path, metadata, listing.get_fingerprint())
    }

    /// Compares `content`, which is in `cache`, by whichever fingerprint the index holds for `path`.
    pub fn has_equal_content(
        &self,
        path: &Path,
        (content, metadata): &(ContentReference, FileMetadata),
        cache: &ContentCache,
    ) -> io::Result<bool> {
        let prefix = (cache.open_content(&content.hash).and_then(|file| hash_prefix(&file)))
            .map_err(|error| io::Error::other(format!("cannot read {}: {error}", content.hash)))?;
        Ok([hash_content(&content.hash), hash_modification_time(metadata), prefix]
            .into_iter()
            .any(|fingerprint| self.contains_entry(path, metadata, fingerprint)))
    }
}
