//! Fingerprints of the system files of the first primary. A later primary gives a match only those of its
//! own system files that agree with them, and `ESTALE` for the others.

mod scanner;
mod walk;

use std::collections::VecDeque;
use std::ffi::OsStr;
use std::fs::{File, FileType};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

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

/// The indexes that stay in memory, since every request of a later primary needs one.
const MAX_LOADED_INDEX_COUNT: usize = 4;

type Fingerprint = [u8; FINGERPRINT_BYTES];

/// The hash of the path, the fingerprint of the metadata and that of the content. Two paths can share a key.
///
/// An index is the number of entries, the sorted entries and the [`Listing`] of each directory.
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

fn hash_listing_path(directory: &Path) -> [u8; KEY_BYTES] {
    hash_parts(&[b"listing", directory.as_os_str().as_bytes()])
}

/// The key of a directory, and for each of its entries a type, the name and a NUL. Another NUL ends them.
type Listing = ([u8; KEY_BYTES], Vec<u8>);

fn encode_listed_name(name: &OsStr, file_type: FileType) -> Vec<u8> {
    let tag = if file_type.is_dir() {
        b'd'
    } else if file_type.is_symlink() {
        b'l'
    } else {
        b'f'
    };
    [&[tag], name.as_bytes(), &[0]].concat()
}

/// Equal `entries` and `listings` in any order give equal bytes. Each listing gets an entry with its offset.
fn encode_index(mut entries: Vec<Entry>, mut listings: Vec<Listing>) -> Vec<u8> {
    listings.sort_unstable();
    let mut offset = 0_u64;
    for (key, names) in &listings {
        entries.push([&key[..], &offset.to_le_bytes()].concat().as_chunks().0[0]);
        offset += names.len() as u64 + 1;
    }
    entries.sort_unstable();
    let mut bytes = [&(entries.len() as u32).to_le_bytes(), entries.as_flattened()].concat();
    bytes.reserve_exact(offset as usize);
    bytes.extend(listings.into_iter().flat_map(|(_, names)| names.into_iter().chain([0])));
    bytes
}

/// The index of the first primary of a match.
pub(crate) struct SystemIndex {
    entries: Vec<Entry>,
    listings: Vec<u8>,
}

impl SystemIndex {
    /// Returns `index` from memory or from `cache`. It evicts the least recently used one.
    pub fn load_index(cache: &ContentCache, index: &ContentReference) -> io::Result<Arc<Self>> {
        static LOADED_INDEXES: Mutex<VecDeque<(ContentHash, Arc<SystemIndex>)>> =
            Mutex::new(VecDeque::new());
        let lock_indexes = || LOADED_INDEXES.lock().expect("lock is not poisoned");
        let loaded =
            lock_indexes().iter().find(|entry| entry.0 == index.hash).map(|entry| entry.1.clone());
        let loaded = match loaded {
            Some(loaded) => loaded,
            // The errno of a fault of the cache must not pass for one of a path.
            None => Arc::new(Self::read_index(cache, index).map_err(|error| {
                io::Error::other(format!("cannot read the system index: {error}"))
            })?),
        };
        let mut indexes = lock_indexes();
        indexes.retain(|entry| entry.0 != index.hash);
        indexes.truncate(MAX_LOADED_INDEX_COUNT - 1);
        indexes.push_front((index.hash, loaded.clone()));
        Ok(loaded)
    }

    fn read_index(cache: &ContentCache, index: &ContentReference) -> io::Result<Self> {
        let bytes = cache.read_entry(&index.hash)?;
        let (entries, listings) = (bytes.split_first_chunk())
            .and_then(|(count, rest)| {
                rest.split_at_checked(u32::from_le_bytes(*count) as usize * ENTRY_BYTES)
            })
            .ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(Self { entries: entries.as_chunks().0.to_vec(), listings: listings.to_vec() })
    }

    /// Returns the names that `directory` had on the first primary, and their kinds without link targets.
    pub fn iterate_listing(&self, directory: &Path) -> impl Iterator<Item = (&[u8], FileKind)> {
        let bytes = self.iterate_by_key(hash_listing_path(directory)).next().and_then(|entry| {
            let mut offset = [0; 8];
            offset[..ENTRY_BYTES - KEY_BYTES].copy_from_slice(&entry[KEY_BYTES..]);
            self.listings.get(u64::from_le_bytes(offset) as usize..)
        });
        bytes.unwrap_or_default().split(|&byte| byte == 0).map_while(|record| match record {
            [] => None,
            [b'd', name @ ..] => Some((name, FileKind::Directory)),
            [b'l', name @ ..] => Some((name, FileKind::Symlink(Vec::new()))),
            [_, name @ ..] => Some((name, FileKind::Regular)),
        })
    }

    fn iterate_entries(&self, path: &Path) -> impl Iterator<Item = &Entry> {
        self.iterate_by_key(hash_path(path))
    }

    fn iterate_by_key(&self, key: [u8; KEY_BYTES]) -> impl Iterator<Item = &Entry> {
        let entries = &self.entries;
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

    pub fn contains_listing(&self, directory: &Path) -> bool {
        self.iterate_by_key(hash_listing_path(directory)).next().is_some()
    }

    pub fn omits_entries(&self, directory: &Path) -> bool {
        let omission = encode_omission(directory);
        self.iterate_entries(directory).any(|entry| *entry == omission)
    }

    pub fn has_equal_metadata(&self, path: &Path, metadata: &FileMetadata) -> bool {
        let expected = hash_metadata(metadata);
        self.iterate_entries(path).any(|entry| entry[KEY_BYTES..].starts_with(&expected))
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
