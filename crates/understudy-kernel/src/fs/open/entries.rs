//! The directory entry of an open file, which follows renames and removals as a dentry does on Linux.
//! `/proc/self/fd` and `inotify` show it.

use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;

use crate::fs::node::NodeId;
use crate::fs::resolve::Location;
use crate::fs::tree::join_path;
use crate::kernel::Kernel;
use crate::open_file::{EntryState, FileId, NodeFile, Object, OpenFile};

impl Kernel {
    /// Returns the state of a file that opens `node` at `location`. For `O_TMPFILE`, `location` is
    /// the directory.
    pub(in crate::fs) fn create_node_file(&self, location: &Location, node: NodeId) -> NodeFile {
        let mut path = self.get_location_path(location);
        let (mut parent, mut entry_state) = (location.parent, EntryState::Linked);
        if self.machine_version < MachineVersion::Third {
            entry_state = EntryState::Untracked;
        } else if let Some(directory) = location.node.filter(|&directory| directory != node) {
            path = join_path(&path, format!("#{}", node + 1).as_bytes());
            (parent, entry_state) = (directory, EntryState::Removed);
        } else if let Some(id) = location.file {
            entry_state = EntryState::Untracked;
            if let Object::Node(file) = &self.files[id].object {
                (path, parent, entry_state) = (file.path.to_vec(), file.parent, file.entry_state);
            }
        } else if let Ok(directory) = self.file_system.get_directory(node) {
            // The last component may be `.` or `..`.
            parent = directory.parent;
            if parent == node {
                entry_state = EntryState::Untracked;
            }
        }
        NodeFile { path: ByteBuf::from(path), parent, entry_state, ..NodeFile::default() }
    }

    /// Returns the open files of the entry at `location`, and those of all entries below it.
    pub(in crate::fs) fn find_open_entries(&self, location: &Location) -> OpenEntries {
        let mut entries = OpenEntries::default();
        let nodes = &self.file_system.nodes;
        let is_relevant = |&id: &NodeId| nodes[id].reference_count > 0 || nodes[id].is_directory();
        let Some(node) = location.node.filter(is_relevant) else { return entries };
        for (id, open_file) in self.files.iterate_entries() {
            let Object::Node(file) = &open_file.object else { continue };
            if file.entry_state == EntryState::Linked
                && (file.parent, file.get_name()) == (location.parent, &location.name)
            {
                entries.direct_files.push(id);
            } else if file.entry_state != EntryState::Untracked
                && self.file_system.iterate_ancestors(file.parent).any(|other| other == node)
            {
                entries.nested_files.push(id);
            }
        }
        if !entries.direct_files.is_empty() || !entries.nested_files.is_empty() {
            entries.path_length = self.get_location_path(location).len();
        }
        entries
    }

    /// Updates `entries`, which have moved to the name of `location`.
    pub(in crate::fs) fn move_open_entries(&mut self, entries: &OpenEntries, location: &Location) {
        if entries.path_length == 0 {
            return;
        }
        let directory_path = self.file_system.get_directory_path(location.parent);
        let path = join_path(&directory_path.unwrap_or_default(), &location.name);
        for &id in &entries.direct_files {
            let file = self.files[id].get_node_file();
            (file.path, file.parent) = (ByteBuf::from(path.clone()), location.parent);
        }
        for &id in &entries.nested_files {
            let old_path = &mut self.files[id].get_node_file().path;
            let relative_path = old_path.get(entries.path_length..).unwrap_or_default();
            *old_path = ByteBuf::from([&path, relative_path].concat());
        }
    }

    /// Gives the open files of `directory`, which the kernel itself removes from `parent`, a parent that exists.
    pub(in crate::fs) fn reparent_open_entries(&mut self, directory: NodeId, parent: NodeId) {
        for id in 0..self.files.get_end() {
            if let Some(OpenFile { object: Object::Node(file), .. }) = self.files.get_mut(id)
                && file.parent == directory
            {
                file.parent = parent;
            }
        }
    }

    /// Updates `entries`, which have been removed from the directory `parent`.
    pub(in crate::fs) fn remove_open_entries(&mut self, entries: &OpenEntries, parent: NodeId) {
        for &id in &entries.direct_files {
            self.files[id].get_node_file().entry_state = EntryState::Removed;
        }
        for &id in &entries.nested_files {
            let file = self.files[id].get_node_file();
            (file.parent, file.entry_state) = (parent, EntryState::Orphaned);
        }
    }
}

/// The open files that a change of one directory entry affects.
#[derive(Debug, Default)]
pub(in crate::fs) struct OpenEntries {
    direct_files: Vec<FileId>,
    nested_files: Vec<FileId>,
    /// The length of the path of the entry, or 0 if there are no files.
    path_length: usize,
}
