//! `stat`, `statx` and `statfs`.

use understudy_protocol::log::MachineVersion;
use zerocopy::{FromZeros, Immutable, IntoBytes};

use super::data::BLOCK_BYTES;
use super::node::{NodeId, NodeKind, Timestamp};
use super::resolve::Target;
use super::tree::SOCKET_NODE;
use crate::context::Context;
use crate::failure::*;
use crate::open_file::FileId;

/// The minor number of the one device that holds all files. Its major number is 0.
const DEVICE_MINOR: u32 = 1;

/// The major number of `/dev/null` and its relatives.
const MEMORY_DEVICE_MAJOR: u32 = 1;

#[derive(FromZeros, IntoBytes, Immutable)]
#[repr(C)]
struct Status {
    device: u64,
    inode: u64,
    link_count: u64,
    mode: u32,
    user_id: u32,
    group_id: u32,
    padding: u32,
    represented_device: u64,
    size: u64,
    block_size: u64,
    block_count: u64,
    accessed: Timestamp,
    modified: Timestamp,
    changed: Timestamp,
    reserved: [u64; 3],
}

#[derive(FromZeros, IntoBytes, Immutable)]
#[repr(C)]
struct ExtendedStatus {
    mask: u32,
    block_size: u32,
    attributes: u64,
    link_count: u32,
    user_id: u32,
    group_id: u32,
    mode: u32,
    inode: u64,
    size: u64,
    block_count: u64,
    attributes_mask: u64,
    accessed: Timestamp,
    created: Timestamp,
    changed: Timestamp,
    modified: Timestamp,
    represented_device: [u32; 2],
    device: [u32; 2],
    reserved: [u64; 14],
}

#[derive(FromZeros, IntoBytes, Immutable)]
#[repr(C)]
struct FileSystemStatus {
    magic: i64,
    block_size: u64,
    block_count: u64,
    free_block_count: u64,
    available_block_count: u64,
    node_count: u64,
    free_node_count: u64,
    id: u64,
    max_name_length: u64,
    fragment_size: u64,
    reserved: [u64; 5],
}

/// Returns the inode number of socket `id`, which is above those of all nodes.
pub(crate) fn get_socket_inode(id: FileId) -> u64 {
    (1 << 31) + u64::from(id)
}

impl Context<'_> {
    pub(super) fn get_node_size(&mut self, id: NodeId) -> u64 {
        match &self.kernel.file_system.nodes[id].kind {
            NodeKind::Regular(data) => data.size,
            NodeKind::Symlink(target) => target.len() as u64,
            NodeKind::Directory(_) => BLOCK_BYTES as u64,
            NodeKind::DescriptorLink(..) => 64,
            &NodeKind::Generated(file) => self.get_generated_size(file),
            _ => 0,
        }
    }

    fn get_status(&mut self, target: Target) -> SyscallResult<Status> {
        let (id, location) = self.resolve_target(target)?;
        let size = self.get_node_size(id);
        let node = &self.kernel.file_system.nodes[id];
        let (user_id, group_id) = (node.owner.user_id, node.owner.group_id);
        let device_minor =
            if let NodeKind::Device(device) = node.kind { device.get_minor_number() } else { None };
        let is_pipe = node.get_file_type() == libc::S_IFIFO;
        let has_change_time = self.kernel.machine_version >= MachineVersion::Third;
        Ok(Status {
            device: libc::makedev(0, DEVICE_MINOR),
            inode: location
                .file
                .filter(|_| id == SOCKET_NODE)
                .map_or(u64::from(id) + 1, get_socket_inode),
            link_count: node.link_count.max(is_pipe.into()).into(),
            mode: node.get_file_type() | u32::from(node.permissions),
            user_id,
            group_id,
            represented_device: device_minor
                .map_or(0, |minor| libc::makedev(MEMORY_DEVICE_MAJOR, minor)),
            size,
            block_size: BLOCK_BYTES as u64,
            block_count: size.div_ceil(BLOCK_BYTES as u64) * (BLOCK_BYTES as u64 / 512),
            accessed: node.accessed.unwrap_or(node.modified),
            modified: node.modified,
            changed: node.changed.filter(|_| has_change_time).unwrap_or(node.modified),
            ..Status::new_zeroed()
        })
    }

    pub fn handle_stat(&mut self, target: Target, address: u64) -> SyscallResult {
        let status = self.get_status(target)?;
        self.write_value(address, &status).map(|()| 0)
    }

    pub fn handle_statx(&mut self, target: Target, address: u64) -> SyscallResult {
        let status = self.get_status(target)?;
        let split_device = |device| [libc::major(device), libc::minor(device)];
        let extended = ExtendedStatus {
            mask: libc::STATX_BASIC_STATS,
            block_size: status.block_size as u32,
            link_count: status.link_count as u32,
            user_id: status.user_id,
            group_id: status.group_id,
            mode: status.mode,
            inode: status.inode,
            size: status.size,
            block_count: status.block_count,
            accessed: status.accessed,
            changed: status.changed,
            modified: status.modified,
            represented_device: split_device(status.represented_device),
            device: split_device(status.device),
            ..ExtendedStatus::new_zeroed()
        };
        self.write_value(address, &extended).map(|()| 0)
    }

    /// Describes an empty `tmpfs` of the size of the memory limit.
    pub fn handle_statfs(&mut self, target: Target, address: u64) -> SyscallResult {
        self.resolve_target(target)?;
        let block_size = BLOCK_BYTES as u64;
        let block_count = self.kernel.memory_bytes / block_size;
        // Written files share the memory limit with the mappings of the program.
        let used_bytes = match self.kernel.machine_version >= MachineVersion::Third {
            true => self.guest.get_committed_bytes(),
            false => 0,
        };
        let free_block_count = block_count.saturating_sub(used_bytes.div_ceil(block_size));
        let status = FileSystemStatus {
            magic: libc::TMPFS_MAGIC,
            block_size,
            block_count,
            free_block_count,
            available_block_count: free_block_count,
            node_count: block_count,
            free_node_count: block_count,
            max_name_length: 255,
            fragment_size: block_size,
            ..FileSystemStatus::new_zeroed()
        };
        self.write_value(address, &status).map(|()| 0)
    }
}
