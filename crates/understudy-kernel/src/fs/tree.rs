//! The node table and its directory structure.

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use understudy_protocol::program::User;

use super::data::FileData;
use super::host::HostCache;
use super::mapping::SharedMapping;
use super::node::{Directory, Node, NodeId, NodeKind};
use super::view_table::ViewTable;
use crate::context::Context;
use crate::failure::*;
use crate::guest::ProcessId;
use crate::slab::Slab;

// The nodes that `FileSystem::new` creates first, in this order.
pub(crate) const ROOT_NODE: NodeId = 0;
pub(crate) const SOCKET_NODE: NodeId = 1;
pub(crate) const ANONYMOUS_NODE: NodeId = 2;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct FileSystem {
    pub nodes: Slab<Node>,
    /// The ids with which the calling process accesses and creates files.
    pub user: User,
    /// Whether the root directory is that of a container image.
    pub(super) has_image: bool,
    pub(super) host: HostCache,
    pub(super) shared_mappings: Vec<SharedMapping>,
    pub(super) views: ViewTable,
    /// Whether files are stored and charged in whole extents, as they are before machine version 3.
    pub(super) has_whole_extents: bool,
    /// `/proc`.
    pub(super) proc_directory: NodeId,
    /// The process whose directory gets the system files of `/proc/self` on demand.
    pub(super) first_process_id: ProcessId,
    /// The directories that lack entries until the system files are added.
    pub(super) incomplete_directories: Vec<NodeId>,
    /// The number of renames, which pairs their inotify events.
    pub(super) rename_count: u32,
    /// The core file, once a process has crashed.
    pub(super) core_node: Option<NodeId>,
}

pub(super) fn join_path(directory: &[u8], name: &[u8]) -> Vec<u8> {
    [directory.strip_suffix(b"/").unwrap_or(directory), b"/", name].concat()
}

impl FileSystem {
    pub(super) fn get_directory(&self, id: NodeId) -> SyscallResult<&Directory> {
        match &self.nodes[id].kind {
            NodeKind::Directory(directory) => Ok(directory),
            _ => Err(ENOTDIR),
        }
    }

    /// Returns the state of a node that is known to be a directory.
    pub(super) fn get_directory_mut(&mut self, id: NodeId) -> &mut Directory {
        match &mut self.nodes[id].kind {
            NodeKind::Directory(directory) => directory,
            _ => unreachable!("the caller has checked that the node is a directory"),
        }
    }

    /// Returns the data of a node that is known to be a regular file.
    pub fn get_data(&self, id: NodeId) -> &FileData {
        match &self.nodes[id].kind {
            NodeKind::Regular(data) => data,
            _ => unreachable!("the caller has checked that the node is a regular file"),
        }
    }

    pub(super) fn get_data_mut(&mut self, id: NodeId) -> &mut FileData {
        match &mut self.nodes[id].kind {
            NodeKind::Regular(data) => data,
            _ => unreachable!("the caller has checked that the node is a regular file"),
        }
    }

    /// Returns the entry `name` of `parent`, without asking the host. `parent` may be any index.
    pub(super) fn find_cached_entry(&self, parent: NodeId, name: &[u8]) -> Option<NodeId> {
        match &self.nodes.get(parent)?.kind {
            NodeKind::Directory(directory) => directory.entries.get(Bytes::new(name)).copied(),
            _ => None,
        }
    }

    /// Adds the entry `name`, which must be absent, to `parent`.
    pub(super) fn link_node(&mut self, parent: NodeId, name: &[u8], id: NodeId) {
        self.get_directory_mut(parent).entries.insert(ByteBuf::from(name), id);
        let node = &mut self.nodes[id];
        node.link_count += 1;
        if let NodeKind::Directory(directory) = &mut node.kind {
            directory.parent = parent;
        }
    }

    pub(super) fn add_node(&mut self, parent: NodeId, name: &[u8], node: Node) -> NodeId {
        let id = self.nodes.insert(node);
        self.link_node(parent, name, id);
        id
    }

    /// Removes the entry `name`, which refers to `id`, from `parent`. The node stays allocated.
    pub(super) fn unlink_node(&mut self, parent: NodeId, name: &[u8], id: NodeId) {
        self.get_directory_mut(parent).entries.remove(Bytes::new(name));
        let node = &mut self.nodes[id];
        node.link_count -= 1;
        if let NodeKind::Directory(directory) = &mut node.kind {
            directory.parent = id;
        }
    }

    /// Returns `id` and the directories above it, up to the root or a removed directory.
    pub(super) fn iterate_ancestors(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        std::iter::successors(Some(id), |&id| {
            Some(self.get_directory(id).ok()?.parent).filter(|&parent| parent != id)
        })
    }

    /// Returns the absolute path of directory `id`, or `ENOENT` if it has been removed.
    pub(super) fn get_directory_path(&self, mut id: NodeId) -> SyscallResult<Vec<u8>> {
        let mut names = Vec::new();
        while id != ROOT_NODE {
            let parent = self.get_directory(id)?.parent;
            let mut entries = self.get_directory(parent)?.entries.iter();
            names.push(entries.find(|&(_, &child)| child == id).ok_or(ENOENT)?.0);
            id = parent;
        }
        Ok(names.iter().rev().fold(b"/".to_vec(), |path, name| join_path(&path, name)))
    }
}

impl Context<'_> {
    pub fn release_node(&mut self, id: NodeId) {
        self.kernel.file_system.nodes[id].reference_count -= 1;
        self.free_unused_node(id);
    }

    /// Frees node `id` and its data if it has neither a name nor a reference.
    pub(super) fn free_unused_node(&mut self, id: NodeId) {
        let node = &mut self.kernel.file_system.nodes[id];
        if node.link_count > 0 || node.reference_count > 0 {
            return;
        }
        if let NodeKind::Regular(data) = &mut node.kind {
            data.set_size(self.guest, 0);
        }
        // The next node reuses `id`.
        self.kernel.file_system.views.retained_view.take_if(|view| view.node == id);
        self.kernel.remove_node_watches(id);
        self.kernel.file_system.nodes.remove(id);
    }
}
