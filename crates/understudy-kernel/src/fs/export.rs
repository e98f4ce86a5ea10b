//! The listing of written files.

use understudy_protocol::files::ContentReference;
use understudy_protocol::files::index::TreeIndex;
use understudy_protocol::log::MachineVersion;

use super::data::{Base, FileData};
use super::mapping::FileHandle;
use super::node::{NodeId, NodeKind};
use super::resolve::Location;
use super::tree::{ROOT_NODE, join_path};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;

/// Supplies the indexes of declared trees.
pub trait IndexSource {
    /// Returns the index that `content` identifies.
    fn map_index(&mut self, content: &ContentReference) -> TreeIndex<'_>;
}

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
    /// A regular file or a directory that the program has not opened or listed. Such a directory also has
    /// those entries of the index whose paths are not among the written ones.
    Declared {
        /// The index of a declared tree.
        index: Box<ContentReference>,
        /// The path of the entry in that index.
        relative_path: Vec<u8>,
    },
}

/// A file that the program created, changed or moved, by itself or with a directory.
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
    /// Returns what the program created, changed or moved, parents before children. Unchanged ancestors
    /// are omitted, and so are host files that the program cannot read.
    pub fn list_written_files(&self, indexes: &mut dyn IndexSource) -> Vec<WrittenEntry> {
        let file_system = &self.file_system;
        let is_written = |id| file_system.nodes[id].is_written || file_system.is_mapped(id);
        let link_paths = file_system.host.list_link_paths(indexes, is_written);
        let find_declared = |host_path: &[u8]| {
            let (index, relative_path) = file_system.host.declared_paths.find_tree(host_path)?;
            let (index, relative_path) = (Box::new(index.clone()), relative_path.to_vec());
            Some(WrittenKind::Declared { index, relative_path })
        };
        let mut entries = Vec::new();
        // The path and the node, its name and the host path of its parent, and whether that has moved.
        let mut stack = vec![(Vec::new(), ROOT_NODE, &[][..], None, false)];
        while let Some((path, id, name, parent_host_path, has_parent_moved)) = stack.pop() {
            let node = &file_system.nodes[id];
            let is_exported = is_written(id) || has_parent_moved;
            let kind = match &node.kind {
                NodeKind::Directory(directory) => {
                    let host_path = directory.host_path.as_ref().map(|path| path.as_slice());
                    let has_moved = id != ROOT_NODE && host_path.is_some_and(|it| it != path);
                    stack.extend(directory.entries.iter().rev().map(|(name, &child)| {
                        (join_path(&path, name), child, name.as_slice(), host_path, has_moved)
                    }));
                    // A write also changes the hard links that the program has never looked up.
                    if let Some(host_path) = host_path.filter(|_| !directory.is_complete) {
                        let prefix = join_path(host_path, b"");
                        for (link_path, &child) in link_paths.range(prefix.clone()..) {
                            let Some(rest) = link_path.strip_prefix(&prefix[..]) else { break };
                            let name = rest.split(|&byte| byte == b'/').next().unwrap_or(rest);
                            if !directory.entries.contains_key(serde_bytes::Bytes::new(name)) {
                                stack.push((
                                    join_path(&path, rest),
                                    child,
                                    rest,
                                    Some(host_path),
                                    false,
                                ));
                            }
                        }
                    }
                    let unlisted_path = host_path.filter(|_| has_moved && !directory.is_complete);
                    Some(unlisted_path.and_then(find_declared).unwrap_or(WrittenKind::Directory))
                }
                _ if !is_exported => None,
                NodeKind::Regular(FileData { base: Base::Unknown, .. }) => {
                    parent_host_path.and_then(|parent| find_declared(&join_path(parent, name)))
                }
                NodeKind::Regular(FileData { base: Base::Unreadable(_), .. }) => None,
                NodeKind::Regular(data) => {
                    Some(WrittenKind::Regular { handle: FileHandle(id), size: data.size })
                }
                NodeKind::Symlink(target) => Some(WrittenKind::Symlink(target.to_vec())),
                _ => None,
            };
            if let Some(kind) = kind.filter(|_| is_exported && id != ROOT_NODE) {
                let (permissions, modified) = (node.permissions, node.modified);
                entries.push(WrittenEntry { path, permissions, modified, kind });
            }
        }
        self.list_core_file(&mut entries);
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

impl Context<'_> {
    /// Asks the host for the content of `id`, the entry `name` of `parent`, since an export cannot.
    fn load_exported_file(&mut self, parent: NodeId, name: &[u8], id: NodeId) -> SyscallResult<()> {
        match self.kernel.file_system.load_content(self.guest, parent, name, id) {
            Err(Failure::Errno(_)) => Ok(()),
            result => result,
        }
    }

    /// Makes `id`, whose permissions or times are about to change, part of an export.
    pub(super) fn prepare_attribute_change(
        &mut self,
        location: &Location,
        id: NodeId,
    ) -> SyscallResult<()> {
        if self.kernel.machine_version >= MachineVersion::Third && location.has_ordinary_name() {
            self.load_exported_file(location.parent, &location.name, id)?;
        }
        self.kernel.file_system.nodes[id].is_written = true;
        Ok(())
    }

    /// Asks the host for all that an export needs of `id` after it has moved. A declared tree needs
    /// nothing, since an export reads its index.
    pub(super) fn load_moved_directory(&mut self, id: NodeId) -> SyscallResult<()> {
        let mut directories = vec![id];
        while self.kernel.machine_version >= MachineVersion::Third
            && let Some(id) = directories.pop()
        {
            let file_system = &mut self.kernel.file_system;
            let host_path = file_system.get_directory(id).ok().and_then(|it| it.host_path.as_ref());
            if host_path
                .is_none_or(|path| file_system.host.declared_paths.find_tree(path).is_some())
            {
                continue;
            }
            file_system.load_listing(self.guest, id)?;
            let mut unknown_files = Vec::new();
            for (name, &child) in &file_system.get_directory(id)?.entries {
                match file_system.nodes[child].kind {
                    NodeKind::Directory(_) => directories.push(child),
                    NodeKind::Regular(FileData { base: Base::Unknown, .. }) => {
                        unknown_files.push((name.clone(), child))
                    }
                    _ => {}
                }
            }
            for (name, child) in unknown_files {
                self.load_exported_file(id, &name, child)?;
            }
        }
        Ok(())
    }
}
