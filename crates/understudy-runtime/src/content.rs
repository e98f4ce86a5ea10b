//! Descriptors of the file content that the log refers to.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use understudy_channel::content::ContentClient;
use understudy_protocol::ids::ContentHash;

use crate::memory::ContentSource;

/// Stays well below the usual limit of 1,024 descriptors. Beyond it all files are closed.
const MAX_OPEN_FILE_COUNT: usize = 256;

/// The content that this process has obtained from the cache of its host.
pub struct ContentFiles {
    client: ContentClient,
    files: BTreeMap<ContentHash, File>,
}

impl ContentFiles {
    pub fn new(client: ContentClient) -> Self {
        Self { client, files: BTreeMap::new() }
    }

    /// Returns the content with `hash`, or an error if the host does not hold it.
    pub fn get_file(&mut self, hash: &ContentHash) -> io::Result<&File> {
        if !self.files.contains_key(hash) {
            if self.files.len() == MAX_OPEN_FILE_COUNT {
                self.files.clear();
            }
            let file = self.client.open_content(hash).map_err(|error| {
                io::Error::other(format!("cannot open cached content {hash}: {error}"))
            })?;
            self.files.insert(*hash, file);
        }
        Ok(&self.files[hash])
    }
}

impl ContentSource for ContentFiles {
    fn open_content(&mut self, hash: &ContentHash) -> BorrowedFd<'_> {
        self.get_file(hash).unwrap_or_else(|error| panic!("{error}")).as_fd()
    }
}
