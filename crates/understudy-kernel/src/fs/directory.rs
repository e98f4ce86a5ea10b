//! Directory listings and the working directory.

use std::ops::Bound;

use serde_bytes::{ByteBuf, Bytes};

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
    /// during a listing skips none.
    pub fn handle_getdents(&mut self, descriptor: i32, mut buffers: Buffers) -> SyscallResult {
        let id = self.kernel.get_file(descriptor)?;
        let node = self.kernel.files[id].node;
        self.kernel.file_system.load_listing(self.guest, node)?;
        self.refresh_process_directory(node, None);
        let file_system = &self.kernel.file_system;
        check_condition(file_system.nodes[node].link_count > 0, ENOENT)?;
        let directory = file_system.get_directory(node)?;
        let file = self.kernel.files[id].get_node_file();
        let implicit_entries =
            [(&b"."[..], node), (b"..", directory.parent)].into_iter().skip(file.offset as usize);
        let stored_entries = directory
            .entries
            .range::<Bytes, _>((Bound::Excluded(Bytes::new(&file.buffer)), Bound::Unbounded));
        let mut byte_count = 0;
        for (name, child) in
            implicit_entries.chain(stored_entries.map(|(name, &child)| (name.as_slice(), child)))
        {
            let record = encode_entry(
                child,
                file.offset + 1,
                file_system.nodes[child].get_file_type(),
                name,
            );
            if record.len() > buffers.get_length() {
                check_condition(byte_count > 0, EINVAL)?;
                break;
            }
            buffers.write_bytes(self.guest, &record)?;
            byte_count += record.len();
            file.offset += 1;
            if file.offset > IMPLICIT_ENTRY_COUNT {
                file.buffer = ByteBuf::from(name);
            }
        }
        Ok(byte_count)
    }

    /// Derives the listing position of directory file `id` from its offset.
    pub(super) fn seek_directory(&mut self, id: FileId) -> SyscallResult<()> {
        let directory = self.kernel.file_system.get_directory(self.kernel.files[id].node)?;
        let file = self.kernel.files[id].get_node_file();
        let skipped_count = file.offset.saturating_sub(IMPLICIT_ENTRY_COUNT) as usize;
        file.buffer =
            directory.entries.keys().take(skipped_count).next_back().cloned().unwrap_or_default();
        Ok(())
    }

    pub fn handle_getcwd(&mut self, address: u64, capacity: u64) -> SyscallResult {
        let file_system = &self.kernel.file_system;
        let mut path = file_system.get_directory_path(file_system.working_directory)?;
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
        file_system.nodes[node].check_access(libc::X_OK)?;
        file_system.nodes[node].reference_count += 1;
        let previous = std::mem::replace(&mut file_system.working_directory, node);
        self.release_node(previous);
        Ok(0)
    }
}
