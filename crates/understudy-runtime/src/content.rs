//! Descriptors of the file content that the log refers to.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use memmap2::Mmap;
use understudy_channel::content::{ContentClient, StoredContent};
use understudy_protocol::files::{ContentReference, pack};
use understudy_protocol::ids::ContentHash;

use crate::memory::{ContentLocation, ContentSource};

/// Stays well below the usual limit of 1,024 descriptors. Beyond it all files are closed.
const MAX_OPEN_FILE_COUNT: usize = 512;

struct OpenPack {
    file: File,
    table: Mmap,
}

/// The content that this process has obtained from the cache of its host.
pub struct ContentFiles {
    client: ContentClient,
    files: BTreeMap<ContentHash, File>,
    /// The most recently used is last.
    packs: Vec<OpenPack>,
    /// One for each declared tree that the program has looked into.
    indexes: BTreeMap<ContentHash, Mmap>,
}

impl ContentFiles {
    pub fn new(client: ContentClient) -> Self {
        Self { client, files: BTreeMap::new(), packs: Vec::new(), indexes: BTreeMap::new() }
    }

    /// Returns where the content with `hash` is, or an error if the host does not hold it.
    pub fn locate_content(&mut self, hash: &ContentHash) -> io::Result<ContentLocation<'_>> {
        let mut pack_offset = None;
        if !self.files.contains_key(hash) {
            pack_offset = self.select_pack(hash);
            if pack_offset.is_none() {
                self.request_content(hash).map_err(|error| {
                    io::Error::other(format!("cannot open cached content {hash}: {error}"))
                })?;
                pack_offset = self.select_pack(hash);
            }
        }
        let (file, offset) = match (pack_offset.zip(self.packs.last()), self.files.get(hash)) {
            (Some((offset, pack)), _) => (&pack.file, offset),
            (None, Some(file)) => (file, 0),
            (None, None) => return Err(io::Error::other(format!("a pack lacks content {hash}"))),
        };
        Ok(ContentLocation { descriptor: file.as_fd(), offset })
    }

    /// Makes the open pack that holds `hash` the last one, and returns the offset in it.
    fn select_pack(&mut self, hash: &ContentHash) -> Option<u64> {
        let (index, offset) = self.packs.iter().enumerate().rev().find_map(|(index, pack)| {
            Some((index, pack::find_member_offset(&pack.table, hash)?))
        })?;
        self.packs[index..].rotate_left(1);
        Some(offset)
    }

    fn request_content(&mut self, hash: &ContentHash) -> io::Result<()> {
        if self.files.len() + self.packs.len() == MAX_OPEN_FILE_COUNT {
            self.files.clear();
            self.packs.clear();
        }
        match self.client.open_content(hash)? {
            StoredContent::File(file) => drop(self.files.insert(*hash, file)),
            StoredContent::Pack(file) => {
                let mut header = [0; pack::HEADER_BYTES];
                file.read_exact_at(&mut header, 0)?;
                let location = ContentLocation { descriptor: file.as_fd(), offset: 0 };
                let table = location.map_bytes(pack::get_table_length(header) as u64);
                self.packs.push(OpenPack { file, table });
            }
        }
        Ok(())
    }
}

impl ContentSource for ContentFiles {
    fn open_content(&mut self, hash: &ContentHash) -> ContentLocation<'_> {
        self.locate_content(hash).unwrap_or_else(|error| panic!("{error}"))
    }

    fn map_content(&mut self, content: &ContentReference) -> &[u8] {
        if !self.indexes.contains_key(&content.hash) {
            let mapping = self.open_content(&content.hash).map_bytes(content.size);
            self.indexes.insert(content.hash, mapping);
        }
        &self.indexes[&content.hash]
    }
}
