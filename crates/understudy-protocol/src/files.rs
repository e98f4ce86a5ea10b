//! Requests of a match for host files, and their logged results.
//!
//! Request paths are absolute and contain no symbolic link, `.` or `..` before the last component:
//! the virtual kernel resolves paths itself, one component at a time.

use serde::{Deserialize, Serialize};

use crate::ids::ContentHash;

/// A question about the read-only files of the host.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileRequest {
    /// Asks for [`FileResult::Metadata`], without following a final symbolic link.
    Metadata(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Asks for [`FileResult::Listing`].
    Listing(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Asks for [`FileResult::Content`].
    Content(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// The answer to the [`FileRequest`] of the preceding step.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileResult {
    /// The request failed with this errno. A path that the match may not see gives `ENOENT`.
    Error(i32),
    /// The metadata of the path.
    Metadata(FileMetadata),
    /// The visible entries of the directory, sorted by name.
    Listing(Vec<DirectoryEntry>),
    /// The content of the regular file.
    Content(ContentReference),
}

/// The type of a host file. Devices, sockets and FIFOs of the host are invisible.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileKind {
    /// A regular file.
    Regular,
    /// A directory.
    Directory,
    /// A symbolic link with this target.
    Symlink(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// The host-independent part of `stat`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileMetadata {
    /// The type of the file.
    pub kind: FileKind,
    /// The permission bits of the mode.
    pub permissions: u16,
    /// The length in bytes.
    pub size: u64,
    /// The modification time in seconds since the Unix epoch.
    pub modified_seconds: i64,
}

/// One entry of a host directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    /// The name within the directory.
    #[serde(with = "serde_bytes")]
    pub name: Vec<u8>,
    /// The metadata of the entry.
    pub metadata: FileMetadata,
}

/// Immutable file content in the content-addressed cache of a host.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ContentReference {
    /// The key in the cache.
    pub hash: ContentHash,
    /// The length in bytes.
    pub size: u64,
    /// The path that the content was read from. Another host may find the same content there.
    #[serde(with = "serde_bytes")]
    pub path: Vec<u8>,
}
