//! The index of a tree: the names, metadata and content hashes of all its entries.
//!
//! It is searched in place, so that all matches of a host share one copy. Its parts are the number of
//! entries, the offset of each entry and of the pack list, the encoded entries and the encoded pack
//! list. The number and the offsets are 32-bit little-endian. Entry 0 is the root, and the children of
//! a directory are consecutive and sorted by name.

use std::cmp::Ordering;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{ContentReference, FileMetadata};
use crate::codec::{decode_prefix, decode_value, encode_into};
use crate::ids::ContentHash;

const INTEGER_BYTES: usize = size_of::<u32>();

/// One file, directory or symbolic link.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexEntry<'a> {
    /// The name within the parent directory. It is the first field, which a search decodes alone.
    #[serde(with = "serde_bytes")]
    pub name: &'a [u8],
    /// The metadata. The size of a file is that of its content.
    pub metadata: FileMetadata,
    /// What the entry holds.
    pub body: EntryBody,
}

impl IndexEntry<'_> {
    /// Returns the indices of the entries of this directory.
    pub fn get_child_range(&self) -> Range<u32> {
        match &self.body {
            EntryBody::Children(range) => range.clone(),
            _ => 0..0,
        }
    }
}

/// What an [`IndexEntry`] holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryBody {
    /// The entries with these indices. A symbolic link and an unreadable directory have none.
    Children(Range<u32>),
    /// The content of a regular file.
    Content {
        /// The hash of the file.
        hash: ContentHash,
        /// The index in the pack list, unless the file is cached by itself.
        pack_index: Option<u32>,
    },
    /// Reading the regular file, or the directory of a lazy tree, failed with this errno.
    Unreadable(i32),
}

/// The hash and length of a [pack](super::pack).
pub type PackIdentity = (ContentHash, u64);

/// Returns the index of `entries` and `packs`, whose encodings total less than 4 GiB.
pub fn encode_index<'a>(
    entries: impl ExactSizeIterator<Item = IndexEntry<'a>>,
    packs: &[PackIdentity],
) -> Vec<u8> {
    let entry_count = entries.len();
    let mut bytes = vec![0; (entry_count + 2) * INTEGER_BYTES];
    let write_integer = |bytes: &mut Vec<u8>, position: usize, value: Option<usize>| {
        let value = u32::try_from(value.unwrap_or(bytes.len())).expect("an index is below 4 GiB");
        bytes.as_chunks_mut().0[position] = value.to_le_bytes();
    };
    write_integer(&mut bytes, 0, Some(entry_count));
    for (index, entry) in entries.enumerate() {
        write_integer(&mut bytes, index + 1, None);
        encode_into(&entry, &mut bytes);
    }
    write_integer(&mut bytes, entry_count + 1, None);
    encode_into(packs, &mut bytes);
    bytes
}

/// An encoded index. A malformed part reads as absent.
#[derive(Debug, Clone, Copy)]
pub struct TreeIndex<'a>(pub &'a [u8]);

impl<'a> TreeIndex<'a> {
    /// Returns the entry at `relative_path`, which is empty for the root.
    pub fn find_entry(self, relative_path: &[u8]) -> Option<IndexEntry<'a>> {
        self.get_entry(self.find_entry_index(relative_path)?)
    }

    /// Returns the index of the entry at `relative_path`.
    pub fn find_entry_index(self, relative_path: &[u8]) -> Option<u32> {
        let mut names = relative_path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
        names.try_fold(0, |parent, name| self.find_child_index(&self.get_entry(parent)?, name))
    }

    /// Returns the entries of the directory `parent`.
    pub fn iterate_children(
        self,
        parent: &IndexEntry<'_>,
    ) -> impl Iterator<Item = IndexEntry<'a>> + use<'a> {
        parent.get_child_range().map_while(move |index| self.get_entry(index))
    }

    /// Returns all entries, up to the first malformed one.
    pub fn iterate_entries(self) -> impl Iterator<Item = IndexEntry<'a>> {
        (0..self.read_integer(0).unwrap_or(0)).map_while(move |index| self.get_entry(index))
    }

    /// Returns the packs, or `None` if the index is malformed.
    pub fn list_packs(self) -> Option<Vec<PackIdentity>> {
        decode_value(self.get_encoding(self.read_integer(0)?)?).ok()
    }

    /// Returns the readable files, or `None` if the index is malformed. `root_path` ends with a slash.
    pub fn list_files(self, root_path: &[u8]) -> Option<Vec<IndexedFile>> {
        let mut files = Vec::new();
        // The range of the children of each directory, with its path.
        let mut directories = vec![(self.get_entry(0)?.get_child_range(), root_path.to_vec())];
        let mut unvisited_count = self.0.len().min(self.read_integer(0)? as usize);
        while let Some((children, directory_path)) = directories.pop() {
            for index in children {
                unvisited_count = unvisited_count.checked_sub(1)?;
                let entry = self.get_entry(index)?;
                let path = [&directory_path, entry.name].concat();
                match entry.body {
                    EntryBody::Children(range) => {
                        directories.push((range, [&path[..], b"/"].concat()))
                    }
                    EntryBody::Content { hash, pack_index } => {
                        let content = ContentReference { hash, size: entry.metadata.size, path };
                        files.push(IndexedFile { content, pack_index });
                    }
                    EntryBody::Unreadable(_) => {}
                }
            }
        }
        Some(files)
    }

    /// Returns the entry `name` of the directory `parent`.
    pub fn find_child(self, parent: &IndexEntry<'_>, name: &[u8]) -> Option<IndexEntry<'a>> {
        self.get_entry(self.find_child_index(parent, name)?)
    }

    /// Returns the index of the entry `name` of the directory `parent`.
    pub fn find_child_index(self, parent: &IndexEntry<'_>, name: &[u8]) -> Option<u32> {
        let mut range = parent.get_child_range();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            let (middle_name, _): (&[u8], _) = decode_prefix(self.get_encoding(middle)?).ok()?;
            // Most names differ within a few bytes, for which a call of `memcmp` costs more than the loop.
            match middle_name.iter().cmp(name) {
                Ordering::Less => range.start = middle + 1,
                Ordering::Equal => return Some(middle),
                Ordering::Greater => range.end = middle,
            }
        }
        None
    }

    /// Returns the entry with `index`.
    pub fn get_entry(self, index: u32) -> Option<IndexEntry<'a>> {
        Some(decode_prefix(self.get_encoding(index)?).ok()?.0)
    }

    /// Returns the bytes from the start of entry `index`.
    fn get_encoding(self, index: u32) -> Option<&'a [u8]> {
        self.0.get(self.read_integer(index as usize + 1)? as usize..)
    }

    fn read_integer(self, position: usize) -> Option<u32> {
        self.0.as_chunks().0.get(position).copied().map(u32::from_le_bytes)
    }
}

/// A readable file of a tree.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct IndexedFile {
    /// The content, with the absolute path of the file.
    pub content: ContentReference,
    /// The index in the pack list, unless the file is cached by itself.
    pub pack_index: Option<u32>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::FileKind;

    fn create_entry(name: &'static str, body: EntryBody) -> IndexEntry<'static> {
        let metadata = FileMetadata {
            kind: FileKind::Regular,
            permissions: 0,
            size: 7,
            modified_seconds: 0,
            modified_nanoseconds: 0,
            inode: Default::default(),
        };
        IndexEntry { name: name.as_bytes(), metadata, body }
    }

    fn encode_example() -> Vec<u8> {
        let content = EntryBody::Content { hash: ContentHash([1; 32]), pack_index: Some(0) };
        let entries = [
            create_entry("", EntryBody::Children(1..4)),
            create_entry("a", content.clone()),
            create_entry("maps", EntryBody::Children(4..5)),
            create_entry("secret", EntryBody::Unreadable(13)),
            create_entry("b", content),
        ];
        encode_index(entries.into_iter(), &[(ContentHash([2; 32]), 9)])
    }

    #[test]
    fn finds_exactly_the_encoded_entries() {
        let bytes = encode_example();
        let index = TreeIndex(&bytes);
        for (path, expected_name) in [("", ""), ("/a", "a"), ("maps/b", "b"), ("secret", "secret")]
        {
            assert_eq!(index.find_entry(path.as_bytes()).unwrap().name, expected_name.as_bytes());
        }
        for path in ["b", "map", "mapss", "z", "a/b", "maps/a", "maps/b/c"] {
            assert_eq!(index.find_entry(path.as_bytes()), None, "{path}");
        }
        let files = index.list_files(b"/srv/").unwrap().into_iter();
        let paths: Vec<_> = files.map(|file| file.content.path).collect();
        assert_eq!(paths, [&b"/srv/a"[..], b"/srv/maps/b"]);
        assert_eq!(index.list_packs().unwrap(), [(ContentHash([2; 32]), 9)]);
    }

    #[test]
    fn a_corrupt_index_causes_no_panic_and_no_endless_loop() {
        let original = encode_example();
        let mut random = fastrand::Rng::with_seed(1);
        let mut rejected_count = 0;
        for _ in 0..5000 {
            let mut bytes = original.clone();
            bytes[random.usize(..original.len())] = random.u8(..8) << random.u8(..6);
            let index = TreeIndex(&bytes);
            index.find_entry(b"maps/b");
            rejected_count += u32::from(index.list_files(b"/").and(index.list_packs()).is_none());
        }
        assert!(rejected_count > 500, "rejected_count={rejected_count}");
    }
}
