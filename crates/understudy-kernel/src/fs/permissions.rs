//! What the user of the calling process may do with a node.

use understudy_protocol::files::Owner;
use understudy_protocol::time::WallTime;

use super::node::{Node, NodeId, NodeKind, convert_wall_time};
use super::tree::FileSystem;
use crate::failure::*;

impl FileSystem {
    pub(super) fn is_superuser(&self) -> bool {
        self.user.user_id == 0
    }

    pub(super) fn is_group_member(&self, group_id: u32) -> bool {
        self.user.group_id == group_id || self.user.supplementary_group_ids.contains(&group_id)
    }

    /// Returns whether the user owns node `id`, or has the privileges of its owner.
    pub(super) fn acts_as_owner(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        !node.is_protected && (self.is_superuser() || node.owner.user_id == self.user.user_id)
    }

    /// Checks the `R_OK`, `W_OK` and `X_OK` bits of `mode` for node `id`.
    pub fn check_access(&self, id: NodeId, mode: i32) -> SyscallResult<()> {
        let node = &self.nodes[id];
        let permissions = i32::from(node.permissions);
        let execution = i32::from(node.is_directory() || permissions & 0o111 != 0);
        let granted = match self.acts_as_owner(id) {
            true if self.is_superuser() => libc::R_OK | libc::W_OK | execution,
            true => permissions >> 6,
            // The host decides which of its files are visible, so those are always readable.
            false if node.is_protected => libc::R_OK | permissions & libc::W_OK | execution,
            false if self.is_group_member(node.owner.group_id) => permissions >> 3,
            false => permissions,
        };
        check_condition(mode & !granted == 0, EACCES)
    }

    /// Creates a node of the user that is in no directory.
    pub fn create_user_node(&self, kind: NodeKind, permissions: u16, now: WallTime) -> Node {
        let node = Node::new(kind, permissions, convert_wall_time(now));
        Node { is_written: true, ..node.with_owner(self.user.get_owner()) }
    }

    /// Gives the new `node` the group of `parent`, if that has the set-group-ID bit.
    pub(super) fn inherit_group(&self, node: &mut Node, parent: NodeId) {
        let (parent, set_group_bit) = (&self.nodes[parent], libc::S_ISGID as u16);
        if self.has_image && parent.permissions & set_group_bit != 0 {
            node.owner.group_id = parent.owner.group_id;
            node.permissions |= if node.is_directory() { set_group_bit } else { 0 };
        }
    }

    /// Gives node `id`, whose owner the user is or stands for, to `owner`.
    pub(super) fn change_owner(&mut self, id: NodeId, owner: Owner) -> SyscallResult<()> {
        let current = self.nodes[id].owner;
        let keeps_access = owner.user_id == current.user_id
            && (owner.group_id == current.group_id || self.is_group_member(owner.group_id));
        check_condition(self.is_superuser() || keeps_access, EPERM)?;
        let node = &mut self.nodes[id];
        node.owner = owner;
        if self.has_image && !node.is_directory() {
            let is_group_executable = u32::from(node.permissions) & libc::S_IXGRP != 0;
            let cleared_bits = libc::S_ISUID | if is_group_executable { libc::S_ISGID } else { 0 };
            node.permissions &= !(cleared_bits as u16);
        }
        Ok(())
    }
}
