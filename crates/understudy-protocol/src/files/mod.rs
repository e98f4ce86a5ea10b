//! Requests of a match for host files, and their logged results.
//!
//! Request paths are absolute and contain no symbolic link, `.` or `..` before the last component:
//! the virtual kernel resolves paths itself, one component at a time.

pub mod index;
pub mod pack;
pub mod resolve;
pub mod store;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::ids::ContentHash;

/// A question about the read-only files of the host.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileRequest {
    /// Asks for [`FileResult::Metadata`], without following a final symbolic link.
    Metadata(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Asks for [`FileResult::Listing`] or [`FileResult::ListingPart`].
    Listing(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Asks for [`FileResult::OpenedFile`].
    Content(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Like [`Self::Listing`], for the entries that follow the name in the second field.
    ListingAfter(#[serde(with = "serde_bytes")] Vec<u8>, ByteBuf),
}

impl FileRequest {
    /// Returns the path that the request is about.
    pub fn get_path(&self) -> &[u8] {
        let (Self::Metadata(path)
        | Self::Listing(path)
        | Self::Content(path)
        | Self::ListingAfter(path, _)) = self;
        path
    }
}

/// The answer to the [`FileRequest`] of the preceding step. Recordings store the index of the variant,
/// so new variants go last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileResult {
    /// The request failed with this errno. A path that the match may not see gives `ENOENT`.
    Error(i32),
    /// The metadata of the path.
    Metadata(FileMetadata),
    /// The visible entries of the directory, sorted by name.
    Listing(Vec<DirectoryEntry>),
    /// The content of a regular file, which keeps its known metadata. Another size gives `ESTALE`.
    Content(ContentReference),
    /// One of the declarations that precede all answers. The process repeats its request. The
    /// declaration of `/` is the last, and from then on the process answers what they cover by itself.
    Declaration(Box<Declaration>),
    /// The next bytes of the index that the next declaration names, so that a recording holds it. The
    /// process ignores them, and repeats its request.
    IndexPart(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Precedes the declarations. The process repeats its request.
    ResolvedPaths(Box<ResolvedPaths>),
    /// The first entries of a listing that exceeds one record. The process asks for the others.
    ListingPart(Vec<DirectoryEntry>),
    /// The content of the regular file, with its metadata. In recordings of machine version 3, an earlier
    /// result may describe another version.
    OpenedFile(Box<(ContentReference, FileMetadata)>),
    /// Only in recordings of machine version 3. The process ignores it, and repeats its request.
    SystemIndex(ContentReference),
}

/// The path in the reference of a [`PathSource::LazyTree`]. The path of all other content is absolute or empty.
pub const LAZY_TREE_PATH: &[u8] = b"lazy tree";

/// Like [`LAZY_TREE_PATH`], for the tree of a container image.
pub const IMAGE_TREE_PATH: &[u8] = b"image tree";

impl FileResult {
    /// Returns the content that a host must hold before it runs a record with this result.
    pub fn get_content(&self) -> Option<&ContentReference> {
        match self {
            Self::Content(content) => Some(content),
            Self::OpenedFile(file) => Some(&file.0),
            Self::Declaration(declaration) => match &declaration.source {
                PathSource::File(content)
                | PathSource::Tree(content)
                | PathSource::LazyTree(content) => Some(content),
                _ => None,
            },
            _ => None,
        }
    }
}

/// The directories of the virtual kernel in which declared paths can appear.
pub const VIRTUAL_DIRECTORIES: [&str; 7] =
    ["/dev/shm", "/etc", "/home", "/home/match", "/tmp", "/var", "/var/tmp"];

/// Where the paths of the program lead on the first primary, through symbolic links and `..`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResolvedPaths {
    /// The read paths and the working directory, in the form of a request. The user of the match owns them.
    pub owned_paths: Vec<ByteBuf>,
    /// Those of the [`VIRTUAL_DIRECTORIES`] that lead to a declared path, each with its canonical path.
    pub merged_directories: Vec<(String, ByteBuf)>,
}

/// A declared path, or a directory or symbolic link on the way to one, as it was at the start.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// The path, in the form of a request.
    #[serde(with = "serde_bytes")]
    pub path: Vec<u8>,
    /// The metadata of the path.
    pub metadata: FileMetadata,
    /// Where its content or its entries come from.
    pub source: PathSource,
}

/// Where the content or the entries of a [`Declaration`] come from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PathSource {
    /// A symbolic link, or a directory whose only entries are other declarations.
    Declarations,
    /// Only in recordings of machine versions up to 3: a directory whose further entries came from the
    /// file system of each primary.
    Host,
    /// A regular file with this content.
    File(ContentReference),
    /// A regular file that could not be opened, with the errno.
    Unreadable(i32),
    /// A directory with this [`index`].
    Tree(ContentReference),
    /// A directory whose further entries are those at its path in this [`index`], whose root is `/`. The
    /// process requests them, so that the log holds only what the program uses and a host loads only that.
    LazyTree(ContentReference),
}

/// The type of a host file. Devices and sockets of the host are invisible.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileKind {
    /// A regular file.
    Regular,
    /// A directory.
    Directory,
    /// A symbolic link with this target.
    Symlink(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A FIFO among the declared paths. It is empty, and no process of the host has it open.
    Fifo,
}

/// The host-independent part of `stat`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedMetadata", into = "EncodedMetadata")]
pub struct FileMetadata {
    /// The type of the file.
    pub kind: FileKind,
    /// The permission bits of the mode.
    pub permissions: u16,
    /// The length in bytes.
    pub size: u64,
    /// The modification time in seconds since the Unix epoch.
    pub modified_seconds: i64,
    /// The fraction of the modification time. It is 0 in recordings of the first two machine versions.
    pub modified_nanoseconds: u32,
    /// The default in recordings of the first two machine versions.
    pub inode: InodeMetadata,
}

/// The metadata that a copy of a file does not share with it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeMetadata {
    /// The change time minus the modification time.
    pub change_delay_nanoseconds: i64,
    /// Present for a regular file with more than one name.
    pub hard_links: Option<HardLinks>,
    /// Whether the metadata is unknown. Looking the file up gives `ESTALE`.
    pub is_stale: bool,
    /// Present for the files of an image. `EncodedKind` stores it.
    #[serde(skip)]
    pub owner: Option<Owner>,
}

/// The owner of a file. The default is root.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The user id.
    pub user_id: u32,
    /// The group id.
    pub group_id: u32,
}

/// What the names of one regular file have in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardLinks {
    /// Identifies the version of the file.
    pub id: u64,
    /// The number of its names on the host, visible or not.
    pub count: u32,
}

/// The encoding of [`FileKind`], with further variants that add [`InodeMetadata`].
#[derive(Serialize, Deserialize)]
enum EncodedKind {
    Regular,
    Directory,
    Symlink(#[serde(with = "serde_bytes")] Vec<u8>),
    WithInode(FileKind, InodeMetadata),
    WithOwner(FileKind, InodeMetadata, Owner),
    Fifo,
}

/// The encoding of [`FileMetadata`]. Recordings fix its fields, but integers have a variable length, so
/// the upper bits of one can hold a further value.
#[derive(Serialize, Deserialize)]
struct EncodedMetadata {
    kind: EncodedKind,
    /// `permissions` in the low 16 bits, and `modified_nanoseconds` above them.
    permissions_and_nanoseconds: u64,
    size: u64,
    modified_seconds: i64,
}

impl From<FileMetadata> for EncodedMetadata {
    fn from(metadata: FileMetadata) -> Self {
        let FileMetadata { kind, permissions, size, modified_seconds, modified_nanoseconds, inode } =
            metadata;
        let kind = match kind {
            _ if let Some(owner) = inode.owner => EncodedKind::WithOwner(kind, inode, owner),
            _ if inode != InodeMetadata::default() => EncodedKind::WithInode(kind, inode),
            FileKind::Regular => EncodedKind::Regular,
            FileKind::Directory => EncodedKind::Directory,
            FileKind::Symlink(target) => EncodedKind::Symlink(target),
            FileKind::Fifo => EncodedKind::Fifo,
        };
        let permissions_and_nanoseconds =
            u64::from(modified_nanoseconds) << u16::BITS | u64::from(permissions);
        Self { kind, permissions_and_nanoseconds, size, modified_seconds }
    }
}

impl From<EncodedMetadata> for FileMetadata {
    fn from(metadata: EncodedMetadata) -> Self {
        let EncodedMetadata { kind, permissions_and_nanoseconds, size, modified_seconds } =
            metadata;
        let permissions = permissions_and_nanoseconds as u16;
        let modified_nanoseconds = (permissions_and_nanoseconds >> u16::BITS) as u32;
        let (kind, inode) = match kind {
            EncodedKind::Regular => (FileKind::Regular, InodeMetadata::default()),
            EncodedKind::Directory => (FileKind::Directory, InodeMetadata::default()),
            EncodedKind::Symlink(target) => (FileKind::Symlink(target), InodeMetadata::default()),
            EncodedKind::Fifo => (FileKind::Fifo, InodeMetadata::default()),
            EncodedKind::WithInode(kind, inode) => (kind, inode),
            EncodedKind::WithOwner(kind, inode, owner) => {
                (kind, InodeMetadata { owner: Some(owner), ..inode })
            }
        };
        Self { kind, permissions, size, modified_seconds, modified_nanoseconds, inode }
    }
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

impl ContentReference {
    /// Returns whether this is the [`index`] of a [`PathSource::LazyTree`].
    pub fn is_lazy_tree(&self) -> bool {
        self.path == LAZY_TREE_PATH || self.is_image_tree()
    }

    /// Returns whether this is the lazy tree of a container image.
    pub fn is_image_tree(&self) -> bool {
        self.path == IMAGE_TREE_PATH
    }

    /// Returns whether this is the [`index`] of the directory at `path`, which then ends with a slash.
    /// It stands for the content of all files in that tree too.
    pub fn is_tree(&self) -> bool {
        self.path.ends_with(b"/")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode_value, encode_value};

    #[test]
    fn metadata_keeps_its_nanoseconds_and_decodes_from_released_recordings() {
        let released_encoding = encode_value(&(FileKind::Regular, 0o644_u16, 7_u64, -5_i64));
        let mut expected = FileMetadata {
            kind: FileKind::Regular,
            permissions: 0o644,
            size: 7,
            modified_seconds: -5,
            modified_nanoseconds: 0,
            inode: InodeMetadata::default(),
        };
        assert_eq!(decode_value(&released_encoding), Ok(expected.clone()));
        expected.modified_nanoseconds = 999_999_999;
        expected.inode.change_delay_nanoseconds = -3;
        assert_eq!(decode_value(&encode_value(&expected)), Ok(expected.clone()));
        expected.inode.owner = Some(Owner { user_id: 7, group_id: 8 });
        assert_eq!(decode_value(&encode_value(&expected)), Ok(expected));
    }
}
