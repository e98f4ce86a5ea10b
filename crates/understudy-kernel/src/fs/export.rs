//! The listing of written files.

use super::mapping::FileHandle;
use super::node::NodeKind;
use super::tree::{ROOT_NODE, join_path};
use crate::kernel::Kernel;

/// The type of a [`WrittenEntry`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum WrittenKind {
    /// A directory.
    Directory,
    /// A regular file.
    Regular {
        /// The argument for [`Kernel::read_file`].
        handle: FileHandle,
        /// The length in bytes.
        size: u64,
    },
    /// A symbolic link with this target, which the program chose.
    Symlink(Vec<u8>),
}

/// A file that the program created or changed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WrittenEntry {
    /// The absolute path, without `.`, `..` or symbolic links.
    pub path: Vec<u8>,
    /// The permission bits of the mode.
    pub permissions: u16,
    /// The seconds and nanoseconds of the modification time, as in `timespec`.
    pub modified: [i64; 2],
    /// The type of the file.
    pub kind: WrittenKind,
}

impl Kernel {
    /// Returns what the program created or changed, parents before children. Unchanged ancestors
    /// are omitted.
    pub fn list_written_files(&self) -> Vec<WrittenEntry> {
        let mut entries = Vec::new();
        let mut stack = vec![(Vec::new(), ROOT_NODE)];
        while let Some((path, id)) = stack.pop() {
            let node = &self.file_system.nodes[id];
            let kind = match &node.kind {
                NodeKind::Directory(directory) => {
                    stack.extend(
                        directory
                            .entries
                            .iter()
                            .rev()
                            .map(|(name, &child)| (join_path(&path, name), child)),
                    );
                    WrittenKind::Directory
                }
                NodeKind::Regular(data) => {
                    WrittenKind::Regular { handle: FileHandle(id), size: data.size }
                }
                NodeKind::Symlink(target) => WrittenKind::Symlink(target.to_vec()),
                _ => continue,
            };
            if node.is_written || self.file_system.is_mapped(id) {
                let (permissions, modified) = (node.permissions, node.modified);
                entries.push(WrittenEntry { path, permissions, modified, kind });
            }
        }
        entries
    }

    /// Returns the first offset of `file` from `offset` on whose byte may be other than zero. Like
    /// `SEEK_DATA`, it need not skip every hole, and its cost does not depend on the length of one.
    pub fn find_data_offset(&self, file: FileHandle, offset: u64) -> Option<u64> {
        let data = self.file_system.get_data(file.0);
        let offsets =
            [data.find_data_offset(offset), self.file_system.find_mapped_offset(file.0, offset)];
        offsets.into_iter().flatten().min().filter(|offset| *offset < data.size)
    }
}
