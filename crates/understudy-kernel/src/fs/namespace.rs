//! Syscalls that add, remove and move directory entries.

use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;

use super::data::FileData;
use super::node::{NodeId, NodeKind};
use super::resolve::{LastComponent, Location, PathArgument, Target};
use crate::context::Context;
use crate::failure::*;

/// The number of nodes at which creating a file fails with `ENOSPC`. Nodes are part of the serialised
/// state, which the memory limit does not cover.
const MAX_NODE_COUNT: u32 = 1 << 18;

impl Context<'_> {
    /// Checks that the entries of directory `id` may be changed, and loads its listing.
    fn prepare_directory_change(&mut self, id: NodeId) -> SyscallResult<()> {
        let file_system = &mut self.kernel.file_system;
        check_condition(file_system.nodes[id].link_count > 0, ENOENT)?;
        file_system.check_access(id, libc::W_OK | libc::X_OK)?;
        file_system.load_listing(self.guest, id)
    }

    fn prepare_new_entry(&mut self, location: &Location, is_directory: bool) -> SyscallResult<()> {
        check_condition(location.node.is_none(), EEXIST)?;
        check_condition(is_directory || !location.has_trailing_slash, ENOENT)?;
        self.prepare_directory_change(location.parent)
    }

    /// Adds `node` at `location`, and reports it to watchers as inotify `event`.
    fn add_entry(&mut self, location: &Location, node: NodeId, event: u32) {
        let file_system = &mut self.kernel.file_system;
        file_system.link_node(location.parent, &location.name, node);
        file_system.nodes[node].is_written = true;
        self.record_entry_change(location, node, event);
    }

    fn record_entry_change(&mut self, location: &Location, node: NodeId, event: u32) {
        self.kernel.file_system.nodes[location.parent].mark_modified(self.guest.get_wall_time());
        self.kernel.report_entry_change(location.parent, &location.name, node, event);
    }

    /// Removes `node` from `location`. The entry keeps its offset in listings if `is_replaced`.
    fn remove_entry(&mut self, location: &Location, node: NodeId, is_replaced: bool) {
        let file_system = &mut self.kernel.file_system;
        file_system.unlink_node(location.parent, &location.name, node);
        file_system.nodes[node].mark_changed(self.guest.get_wall_time());
        if !is_replaced {
            file_system.get_directory_mut(location.parent).offsets.remove_entry(&location.name);
        }
    }

    /// Creates a node at `location`. The umask applies to `mode`, except for a symbolic link.
    pub fn create_entry(
        &mut self,
        location: &Location,
        kind: NodeKind,
        mode: u32,
    ) -> SyscallResult<NodeId> {
        self.prepare_new_entry(location, matches!(kind, NodeKind::Directory(_)))?;
        let file_system = &mut self.kernel.file_system;
        check_condition(file_system.nodes.find_free_index(0) < MAX_NODE_COUNT, ENOSPC)?;
        let umask =
            if matches!(kind, NodeKind::Symlink(_)) { 0 } else { self.kernel.process.umask };
        let permissions = mode as u16 & 0o7777 & !umask;
        let mut node = file_system.create_user_node(kind, permissions, self.guest.get_wall_time());
        file_system.inherit_group(&mut node, location.parent);
        let node = file_system.nodes.insert(node);
        self.add_entry(location, node, libc::IN_CREATE);
        Ok(node)
    }

    fn create_at_path(&mut self, path: PathArgument, kind: NodeKind, mode: u32) -> SyscallResult {
        let location = self.resolve_argument(path, LastComponent::Entry)?;
        self.create_entry(&location, kind, mode).map(|_| 0)
    }

    pub fn handle_mkdir(&mut self, path: PathArgument, mode: u32) -> SyscallResult {
        self.create_at_path(path, NodeKind::new_directory(None), mode & 0o1777)
    }

    pub fn handle_mknod(&mut self, path: PathArgument, mode: u32) -> SyscallResult {
        let kind = match mode & libc::S_IFMT {
            0 | libc::S_IFREG => NodeKind::Regular(FileData::default()),
            libc::S_IFIFO => NodeKind::Pipe(Box::default()),
            libc::S_IFSOCK => NodeKind::Socket(None),
            libc::S_IFCHR | libc::S_IFBLK | libc::S_IFDIR => return Err(EPERM),
            _ => return Err(EINVAL),
        };
        self.create_at_path(path, kind, mode)
    }

    pub fn handle_symlink(&mut self, target_address: u64, path: PathArgument) -> SyscallResult {
        let target = self.read_path(target_address)?;
        check_condition(!target.is_empty(), ENOENT)?;
        self.create_at_path(path, NodeKind::Symlink(ByteBuf::from(target)), 0o777)
    }

    pub fn handle_link(
        &mut self,
        existing_path: PathArgument,
        new_path: PathArgument,
        flags: i32,
    ) -> SyscallResult {
        check_condition(flags & !(libc::AT_SYMLINK_FOLLOW | libc::AT_EMPTY_PATH) == 0, EINVAL)?;
        let follow_flag =
            if flags & libc::AT_SYMLINK_FOLLOW == 0 { libc::AT_SYMLINK_NOFOLLOW } else { 0 };
        let (id, existing) =
            self.resolve_target(Target::Path(existing_path, flags | follow_flag))?;
        let location = self.resolve_argument(new_path, LastComponent::Entry)?;
        self.prepare_new_entry(&location, false)?;
        let file_system = &mut self.kernel.file_system;
        let node = &file_system.nodes[id];
        check_condition(file_system.acts_as_owner(id) && !node.is_directory(), EPERM)?;
        let is_stored = matches!(node.kind, NodeKind::Regular(_)) || existing.file.is_none();
        check_condition(is_stored, EXDEV)?;
        file_system.load_content(self.guest, existing.parent, &existing.name, id)?;
        file_system.nodes[id].mark_changed(self.guest.get_wall_time());
        self.kernel.report_link_count_change(id);
        self.add_entry(&location, id, libc::IN_CREATE);
        Ok(0)
    }

    /// Checks that `id` can be removed from `location` by an operation on a directory or on a file.
    fn prepare_removal(
        &mut self,
        location: &Location,
        id: NodeId,
        expects_directory: bool,
    ) -> SyscallResult<()> {
        self.prepare_directory_change(location.parent)?;
        let (file_system, nodes) = (&self.kernel.file_system, &self.kernel.file_system.nodes);
        // In a container, these are mount points.
        let is_mount_point = file_system.has_image && nodes[id].is_protected;
        check_condition(!is_mount_point, Failure::Errno(libc::EBUSY))?;
        let is_sticky = u32::from(nodes[location.parent].permissions) & libc::S_ISVTX != 0;
        check_condition(
            !is_sticky
                || file_system.acts_as_owner(id)
                || file_system.acts_as_owner(location.parent),
            EPERM,
        )?;
        check_condition(
            nodes[id].is_directory() == expects_directory,
            if expects_directory { ENOTDIR } else { EISDIR },
        )
    }

    fn check_no_children(&mut self, id: NodeId) -> SyscallResult<()> {
        let file_system = &mut self.kernel.file_system;
        if !file_system.nodes[id].is_directory() {
            return Ok(());
        }
        file_system.load_listing(self.guest, id)?;
        check_condition(file_system.get_directory(id)?.entries.is_empty(), ENOTEMPTY)
    }

    pub fn handle_unlink(&mut self, path: PathArgument, flags: i32) -> SyscallResult {
        check_condition(flags & !libc::AT_REMOVEDIR == 0, EINVAL)?;
        let removes_directory = flags != 0;
        let location = self.resolve_argument(path, LastComponent::Entry)?;
        match location.name.as_slice() {
            _ if location.has_ordinary_name() => {}
            _ if !removes_directory => return Err(EISDIR),
            b"." => return Err(EINVAL),
            b".." => return Err(ENOTEMPTY),
            _ => return Err(EBUSY),
        }
        let id = location.node.ok_or(ENOENT)?;
        if location.has_trailing_slash && !removes_directory {
            return self.kernel.file_system.get_directory(id).and(Err(EISDIR));
        }
        self.prepare_removal(&location, id, removes_directory)?;
        self.check_no_children(id)?;
        let open_entries = self.kernel.find_open_entries(&location);
        self.kernel.remove_open_entries(&open_entries, location.parent);
        self.remove_entry(&location, id, false);
        if !removes_directory {
            self.kernel.report_link_count_change(id);
        }
        let node = &self.kernel.file_system.nodes[id];
        let is_unused = node.link_count == 0 && node.reference_count == 0;
        // Linux reports `IN_DELETE_SELF` before `IN_DELETE`.
        if is_unused && self.kernel.machine_version >= MachineVersion::Third {
            self.kernel.remove_node_watches(id);
        }
        self.record_entry_change(&location, id, libc::IN_DELETE);
        self.free_unused_node(id);
        Ok(0)
    }

    pub fn handle_rename(
        &mut self,
        old_path: PathArgument,
        new_path: PathArgument,
        flags: u32,
    ) -> SyscallResult {
        check_condition(
            matches!(flags, 0 | libc::RENAME_NOREPLACE | libc::RENAME_EXCHANGE),
            EINVAL,
        )?;
        let is_exchange = flags == libc::RENAME_EXCHANGE;
        let old = self.resolve_argument(old_path, LastComponent::Entry)?;
        let new = self.resolve_argument(new_path, LastComponent::Entry)?;
        let id = self.check_rename(&old, &new, flags)?;
        if new.node == Some(id) {
            return Ok(0);
        }
        let is_directory =
            |context: &Self, id: NodeId| context.kernel.file_system.nodes[id].is_directory();
        self.prepare_removal(&old, id, is_directory(self, id))?;
        match new.node {
            None => self.prepare_directory_change(new.parent)?,
            Some(other) if is_exchange => {
                self.prepare_removal(&new, other, is_directory(self, other))?;
                self.kernel.file_system.load_content(self.guest, new.parent, &new.name, other)?;
            }
            Some(other) => {
                self.prepare_removal(&new, other, is_directory(self, id))?;
            }
        }
        for moved in new.node.filter(|_| is_exchange).into_iter().chain([id]) {
            // A directory that moves to another parent has its `..` entry rewritten.
            if old.parent != new.parent && is_directory(self, moved) {
                self.kernel.file_system.check_access(moved, libc::W_OK)?;
            }
        }
        if let Some(other) = new.node.filter(|_| !is_exchange) {
            self.check_no_children(other)?;
        }
        for moved in new.node.filter(|_| is_exchange).into_iter().chain([id]) {
            self.load_moved_directory(moved)?;
        }
        let file_system = &mut self.kernel.file_system;
        file_system.load_content(self.guest, old.parent, &old.name, id)?;
        self.move_entry(&old, &new, id, is_exchange);
        Ok(0)
    }

    /// Moves `id` from `old` to `new`, and the node of `new` to `old` if `is_exchange`.
    fn move_entry(&mut self, old: &Location, new: &Location, id: NodeId, is_exchange: bool) {
        let [old_entries, new_entries] = [old, new].map(|it| self.kernel.find_open_entries(it));
        if let Some(other) = new.node {
            self.remove_entry(new, other, true);
        }
        self.remove_entry(old, id, is_exchange);
        self.kernel.start_rename();
        self.record_entry_change(old, id, libc::IN_MOVED_FROM);
        self.add_entry(new, id, libc::IN_MOVED_TO);
        self.kernel.move_open_entries(&old_entries, new);
        if let Some(other) = new.node.filter(|_| !is_exchange) {
            self.kernel.remove_open_entries(&new_entries, new.parent);
            self.kernel.report_link_count_change(other);
        }
        self.kernel.report_move(id);
        let Some(other) = new.node else { return };
        if !is_exchange {
            return self.free_unused_node(other);
        }
        if self.kernel.machine_version >= MachineVersion::Third {
            self.kernel.start_rename();
            self.record_entry_change(new, other, libc::IN_MOVED_FROM);
        }
        self.add_entry(old, other, libc::IN_MOVED_TO);
        self.kernel.move_open_entries(&new_entries, old);
        self.kernel.report_move(other);
    }

    /// Checks the names and the ancestry of a rename, and returns the node that moves.
    fn check_rename(&self, old: &Location, new: &Location, flags: u32) -> SyscallResult<NodeId> {
        let file_system = &self.kernel.file_system;
        let is_exchange = flags == libc::RENAME_EXCHANGE;
        check_condition(old.has_ordinary_name(), EBUSY)?;
        check_condition(
            new.has_ordinary_name(),
            if flags == libc::RENAME_NOREPLACE { EEXIST } else { EBUSY },
        )?;
        let id = old.node.ok_or(ENOENT)?;
        check_condition(flags != libc::RENAME_NOREPLACE || new.node.is_none(), EEXIST)?;
        let node_named_by_new = if is_exchange { new.node.ok_or(ENOENT)? } else { id };
        check_condition(
            !new.has_trailing_slash || file_system.nodes[node_named_by_new].is_directory(),
            ENOTDIR,
        )?;
        check_condition(!old.has_trailing_slash || file_system.nodes[id].is_directory(), ENOTDIR)?;
        check_condition(
            file_system.iterate_ancestors(new.parent).all(|ancestor| ancestor != id),
            EINVAL,
        )?;
        let replaces_ancestor =
            file_system.iterate_ancestors(old.parent).any(|ancestor| Some(ancestor) == new.node);
        check_condition(!replaces_ancestor, if is_exchange { EINVAL } else { ENOTEMPTY })?;
        Ok(id)
    }

    pub fn handle_readlink(
        &mut self,
        path: PathArgument,
        address: u64,
        capacity: i32,
    ) -> SyscallResult {
        check_condition(capacity > 0, EINVAL)?;
        let (id, location) = self
            .resolve_target(Target::Path(path, libc::AT_SYMLINK_NOFOLLOW | libc::AT_EMPTY_PATH))?;
        let mut target = match &self.kernel.file_system.nodes[id].kind {
            NodeKind::Symlink(target) => target.to_vec(),
            &NodeKind::DescriptorLink(process, descriptor) => {
                self.kernel.get_location_path(&self.locate_link_target(process, descriptor)?)
            }
            _ if location.file.is_some() => return Err(ENOENT),
            _ => return Err(EINVAL),
        };
        target.truncate(capacity as usize);
        self.write_value(address, target.as_slice()).map(|()| target.len())
    }
}
