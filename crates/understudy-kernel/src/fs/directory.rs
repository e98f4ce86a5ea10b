//! Directory listings and the working directory.

pub(super) mod offsets;

use std::ops::Bound;

use serde_bytes::{ByteBuf, Bytes};
use understudy_protocol::log::MachineVersion;

use super::node::NodeId;
use super::resolve::LastComponent;
use crate::buffers::Buffers;
use crate::context::Context;
use crate::failure::*;
use crate::open_file::FileId;

/// The number of entries, `.` and `..`, that precede the stored ones.
const IMPLICIT_ENTRY_COUNT: u64 = 2;

/// Returns a `linux_dirent64`.
fn encode_entry(node: NodeId, next_offset: u64, file_type: u32, name: &[u8]) -> Vec<u8> {
    let length = (19 + name.len() + 1).next_multiple_of(8);
    let inode = u64::from(node) + 1;
    let mut record = [
        &inode.to_ne_bytes()[..],
        &next_offset.to_ne_bytes(),
        &(length as u16).to_ne_bytes(),
        &[(file_type >> 12) as u8],
        name,
    ]
    .concat();
    record.resize(length, 0);
    record
}

impl Context<'_> {
    /// Lists entries in name order. The position is the last name returned, so removing entries
    /// during a listing skips none. Entries that were created since its start are omitted.
    pub fn handle_getdents(&mut self, descriptor: i32, mut buffers: Buffers) -> SyscallResult {
        let id = self.kernel.get_file(descriptor)?;
        let node = self.kernel.files[id].node;
        self.kernel.file_system.load_listing(self.guest, node)?;
        self.refresh_process_directory(node, None);
        check_condition(self.kernel.file_system.nodes[node].link_count > 0, ENOENT)?;
        let has_stable_offsets = self.kernel.machine_version >= MachineVersion::Third;
        if has_stable_offsets && !self.prepare_listing(id)? {
            return Ok(0);
        }
        let file_system = &self.kernel.file_system;
        let directory = file_system.get_directory(node)?;
        let file = self.kernel.files[id].get_node_file();
        let implicit_entries = [(&b"."[..], node, 1), (b"..", directory.parent, 2)];
        let listing_end = file.listing_end;
        let stored_entries: &mut dyn Iterator<Item = _> = if has_stable_offsets {
            &mut directory.offsets.iterate_after(&file.buffer).filter_map(|(name, offset)| {
                let child = directory.entries.get(name).filter(|_| offset < listing_end)?;
                Some((name.as_slice(), *child, offset))
            })
        } else {
            let range = (Bound::Excluded(Bytes::new(&file.buffer)), Bound::Unbounded);
            &mut (directory.entries.range::<Bytes, _>(range))
                .zip(file.offset.max(IMPLICIT_ENTRY_COUNT) + 1..)
                .map(|((name, &child), offset)| (name.as_slice(), child, offset))
        };
        let mut byte_count = 0;
        for (name, child, offset) in
            implicit_entries.into_iter().skip(file.offset as usize).chain(stored_entries)
        {
            let record =
                encode_entry(child, offset, file_system.nodes[child].get_file_type(), name);
            if record.len() > buffers.get_length() {
                check_condition(byte_count > 0, EINVAL)?;
                break;
            }
            buffers.write_bytes(self.guest, &record)?;
            byte_count += record.len();
            file.offset = offset;
            if offset > IMPLICIT_ENTRY_COUNT {
                file.buffer = ByteBuf::from(name);
            }
        }
        Ok(byte_count)
    }

    /// Starts the listing of directory file `id` after an open or a rewind, and finds its position
    /// after a seek. Returns `false` if the offset is beyond all entries.
    fn prepare_listing(&mut self, id: FileId) -> SyscallResult<bool> {
        let node = self.kernel.files[id].node;
        let file_system = &mut self.kernel.file_system;
        let other_reference_count = file_system.nodes[node].reference_count
            - 1
            - u32::from(node == self.kernel.process.working_directory);
        let directory = file_system.get_directory_mut(node);
        let file = self.kernel.files[id].get_node_file();
        if file.offset == 0 && other_reference_count == 0 {
            directory.offsets.drop_idle_entries();
        }
        if file.offset == 0 || file.listing_end == 0 {
            directory.offsets.assign_offsets(&directory.entries);
            file.listing_end = directory.offsets.get_end();
        }
        if file.offset >= directory.offsets.get_end() {
            return Ok(false);
        }
        if file.offset > IMPLICIT_ENTRY_COUNT && file.buffer.is_empty() {
            file.buffer = directory.offsets.find_name(file.offset).ok_or(EINVAL)?.clone();
        }
        Ok(true)
    }

    /// Resets the listing position of directory file `id`, whose offset has changed.
    pub(super) fn seek_directory(&mut self, id: FileId) -> SyscallResult<()> {
        let directory = self.kernel.file_system.get_directory(self.kernel.files[id].node)?;
        let file = self.kernel.files[id].get_node_file();
        file.buffer.clear();
        if self.kernel.machine_version < MachineVersion::Third {
            let skipped_count = file.offset.saturating_sub(IMPLICIT_ENTRY_COUNT) as usize;
            let mut names = directory.entries.keys().take(skipped_count);
            file.buffer = names.next_back().cloned().unwrap_or_default();
        }
        Ok(())
    }

    pub fn handle_getcwd(&mut self, address: u64, capacity: u64) -> SyscallResult {
        let file_system = &self.kernel.file_system;
        let mut path = file_system.get_directory_path(self.kernel.process.working_directory)?;
        path.push(0);
        check_condition(path.len() as u64 <= capacity, ERANGE)?;
        self.write_value(address, path.as_slice()).map(|()| path.len())
    }

    pub fn change_directory(&mut self, path: &[u8]) -> SyscallResult {
        let node =
            self.resolve_path(libc::AT_FDCWD, path, LastComponent::Follow)?.node.ok_or(ENOENT)?;
        self.set_working_directory(node)
    }

    pub fn handle_fchdir(&mut self, descriptor: i32) -> SyscallResult {
        self.set_working_directory(self.kernel.files[self.kernel.get_path_file(descriptor)?].node)
    }

    fn set_working_directory(&mut self, node: NodeId) -> SyscallResult {
        let file_system = &mut self.kernel.file_system;
        file_system.get_directory(node)?;
        file_system.check_access(node, libc::X_OK)?;
        file_system.nodes[node].reference_count += 1;
        let previous = std::mem::replace(&mut self.kernel.process.working_directory, node);
        self.release_node(previous);
        Ok(0)
    }
}
