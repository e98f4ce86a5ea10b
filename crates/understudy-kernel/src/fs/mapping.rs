//! File support for `mmap` and `execve`.
//!
//! From machine version 3 on, mappings are [views](super::views). Before that version, a shared
//! mapping is a private copy in guest memory. Every write to the file is repeated in it, so a byte
//! that differs from the stored one is a change by the program: reads merge such bytes in, and
//! unmapping stores them. One mapping sees the changes of another only once they are stored.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_protocol::files::ContentReference;

use super::data::{BLOCK_BYTES, clear_memory};
use super::device::Device;
use super::node::{NodeId, NodeKind};
use super::resolve::LastComponent;
use super::tree::FileSystem;
use crate::context::Context;
use crate::failure::*;
use crate::guest::{Guest, Overcommit};
use crate::kernel::Kernel;
use crate::open_file::NodeFile;
use crate::outcome::{Errno, FileError};

/// A regular file. The handle is valid until the next syscall, and while the file is mapped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileHandle(pub(super) NodeId);

/// A regular file to map or execute.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MappableFile {
    /// The argument for [`Kernel::read_file`] and [`Kernel::add_shared_mapping`].
    pub handle: FileHandle,
    /// The absolute path without symbolic links.
    pub path: Vec<u8>,
    /// The length in bytes.
    pub size: u64,
    /// The cached host content, which can be mapped directly. If it is `None`, map anonymous
    /// memory and fill it with [`Kernel::read_file`].
    pub content: Option<ContentReference>,
    /// Whether a mapping of it may be writable.
    pub allows_writing: bool,
    /// The node and the directory entry of an executable.
    pub(crate) entry: Option<(NodeId, Box<NodeFile>)>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct SharedMapping {
    node: NodeId,
    address: u64,
    length: u64,
    offset: u64,
    is_writable: bool,
}

impl SharedMapping {
    fn overlaps_mapping(&self, other: &Self) -> bool {
        self.node == other.node
            && self.offset < other.offset.saturating_add(other.length)
            && other.offset < self.offset.saturating_add(self.length)
    }

    /// Returns the part of the mapping within `addresses`, if any.
    fn restrict_addresses(self, addresses: Range<u64>) -> Option<Self> {
        let address = self.address.max(addresses.start);
        let end = (self.address + self.length).min(addresses.end);
        (address < end).then(|| Self {
            address,
            length: end - address,
            offset: self.offset + (address - self.address),
            ..self
        })
    }
}

impl FileSystem {
    /// Returns the address and relative range of each mapped part of `length` bytes at `offset`.
    fn find_mapped_parts(
        &self,
        node: NodeId,
        offset: u64,
        length: usize,
    ) -> impl Iterator<Item = (u64, Range<usize>)> {
        self.shared_mappings.iter().filter(move |mapping| mapping.node == node).filter_map(
            move |mapping| {
                let start = offset.max(mapping.offset);
                let end = offset
                    .saturating_add(length as u64)
                    .min(mapping.offset.saturating_add(mapping.length));
                (start < end).then(|| {
                    (
                        mapping.address + (start - mapping.offset),
                        (start - offset) as usize..(end - offset) as usize,
                    )
                })
            },
        )
    }

    /// Reads from `offset` of regular file `node`, and returns the count.
    pub fn read_data(
        &self,
        guest: &mut dyn Guest,
        node: NodeId,
        offset: u64,
        buffer: &mut [u8],
    ) -> usize {
        let data = self.get_data(node);
        let count = data.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        if count > 0 {
            data.read_bytes(guest, offset, &mut buffer[..count]);
        }
        for writer in self.iterate_writers(node, offset..offset + count as u64) {
            let part = &mut buffer[(writer.offset - offset) as usize..][..writer.length as usize];
            guest.read_mapping(writer.address, part);
        }
        for (address, part) in self.find_mapped_parts(node, offset, count) {
            let (mut mapped, mut stored) = ([0; BLOCK_BYTES], [0; BLOCK_BYTES]);
            for (start, block) in
                (0..).step_by(BLOCK_BYTES).zip(buffer[part.clone()].chunks_mut(BLOCK_BYTES))
            {
                guest.read_mapping(address + start, &mut mapped[..block.len()]);
                data.read_bytes(
                    guest,
                    offset + part.start as u64 + start,
                    &mut stored[..block.len()],
                );
                for ((byte, &mapped), &stored) in block.iter_mut().zip(&mapped).zip(&stored) {
                    *byte = if mapped == stored { *byte } else { mapped };
                }
            }
        }
        count
    }

    pub(super) fn write_data(
        &mut self,
        guest: &mut dyn Guest,
        node: NodeId,
        offset: u64,
        bytes: &[u8],
    ) -> SyscallResult<()> {
        if self.has_whole_extents {
            let data = self.get_data_mut(node);
            data.allocate_extents(guest, offset..offset + bytes.len() as u64, true)?;
            data.write_bytes(guest, offset, bytes);
        } else {
            self.store_data(guest, node, offset, bytes, Overcommit::Refuse)?;
        }
        self.nodes[node].mark_modified(guest.get_wall_time());
        for (address, part) in self.find_mapped_parts(node, offset, bytes.len()) {
            guest.write_mapping(address, &bytes[part]);
        }
        Ok(())
    }

    pub(super) fn resize_data(&mut self, guest: &mut dyn Guest, node: NodeId, size: u64) {
        let removed_length = self.get_data(node).size.saturating_sub(size);
        for (address, part) in self.find_mapped_parts(node, size, removed_length as usize) {
            clear_memory(guest, address, part.len() as u64);
        }
        self.resize_with_views(guest, node, size);
        self.nodes[node].mark_modified(guest.get_wall_time());
    }

    /// Stores the blocks in the range of `mapping` that any mapping has changed.
    fn write_back_mapping(
        &mut self,
        guest: &mut dyn Guest,
        mapping: SharedMapping,
    ) -> SyscallResult<()> {
        let length =
            self.get_data(mapping.node).size.saturating_sub(mapping.offset).min(mapping.length);
        let (mut merged, mut stored) = ([0; BLOCK_BYTES], [0; BLOCK_BYTES]);
        for offset in (mapping.offset..mapping.offset + length).step_by(BLOCK_BYTES) {
            let count = self.read_data(guest, mapping.node, offset, &mut merged);
            self.get_data(mapping.node).read_bytes(guest, offset, &mut stored[..count]);
            if merged[..count] != stored[..count] {
                self.write_data(guest, mapping.node, offset, &merged[..count])?;
            }
        }
        Ok(())
    }

    /// Returns whether regular file `node` has a mapping that may hold changes of it.
    pub(super) fn is_mapped(&self, node: NodeId) -> bool {
        self.find_mapped_offset(node, 0).is_some()
    }

    /// Returns the first offset of `node` from `offset` on that a mapping may have changed.
    pub(super) fn find_mapped_offset(&self, node: NodeId, offset: u64) -> Option<u64> {
        let parts = self.find_mapped_parts(node, offset, usize::MAX);
        let writers = self.iterate_writers(node, offset..u64::MAX).map(|writer| writer.offset);
        parts.map(|(_, part)| offset + part.start as u64).chain(writers).min()
    }

    fn record_mapping(&mut self, mapping: SharedMapping) {
        self.nodes[mapping.node].reference_count += 1;
        self.shared_mappings.push(mapping);
    }

    fn describe_file(&self, node: NodeId, path: Vec<u8>) -> MappableFile {
        let data = self.get_data(node);
        let content = data.get_unchanged_content().filter(|_| !self.is_mapped(node)).cloned();
        MappableFile {
            handle: FileHandle(node),
            path,
            size: data.size,
            content,
            allows_writing: true,
            entry: None,
        }
    }
}

impl Kernel {
    /// Checks `mmap` of `descriptor` with `PROT_*` bits `protection`, and returns the file, or `None`
    /// for `/dev/zero`.
    pub fn prepare_mapping(
        &mut self,
        descriptor: i32,
        protection: i32,
        is_shared: bool,
    ) -> Result<Option<MappableFile>, Errno> {
        let id = self.get_file(descriptor).map_err(|_| Errno(libc::EBADF))?;
        let file = &mut self.files[id];
        let can_write_through = is_shared && file.is_writable();
        if !file.is_readable()
            || is_shared && protection & libc::PROT_WRITE != 0 && !can_write_through
        {
            return Err(Errno(libc::EACCES));
        }
        match self.file_system.nodes[file.node].kind {
            NodeKind::Regular(_) => {
                let path = file.get_node_file().path.to_vec();
                let mut mappable = self.file_system.describe_file(file.node, path);
                mappable.content.take_if(|_| can_write_through);
                mappable.allows_writing = can_write_through || !is_shared;
                Ok(Some(mappable))
            }
            NodeKind::Device(Device::Zero) => Ok(None),
            _ => Err(Errno(libc::ENODEV)),
        }
    }

    /// Records a filled `MAP_SHARED` mapping of a file without cached content. The kernel then keeps
    /// it coherent with `read` and `write`.
    ///
    /// Fails with `ENODEV` for a writable second view of a file without a name: such views exist
    /// only to alias memory, which copies cannot do.
    pub fn add_shared_mapping(
        &mut self,
        guest: &mut dyn Guest,
        file: FileHandle,
        addresses: Range<u64>,
        offset: u64,
        is_writable: bool,
    ) -> Result<(), Errno> {
        let length = addresses.end - addresses.start;
        let mapping =
            SharedMapping { node: file.0, address: addresses.start, length, offset, is_writable };
        let others = self
            .file_system
            .shared_mappings
            .iter()
            .filter(|other| other.overlaps_mapping(&mapping));
        if let Some(is_other_writable) = others.map(|other| other.is_writable).max() {
            let mut context = Context::new(self, guest);
            if is_writable || is_other_writable {
                context.report_unsupported(
                    "writable shared mapping of a part of a file that is mapped twice",
                );
                if context.kernel.file_system.nodes[file.0].link_count == 0 {
                    return Err(Errno(libc::ENODEV));
                }
            }
            // The new mapping was filled with the changes of the others, which are not its own.
            context.write_back_mapping(mapping);
        }
        self.file_system.record_mapping(mapping);
        Ok(())
    }

    /// Writes back and forgets the shared mappings and views in a range. Call it before the range is
    /// unmapped or replaced.
    pub fn remove_shared_mappings(&mut self, guest: &mut dyn Guest, address: u64, length: u64) {
        let end = address.saturating_add(length);
        let mut context = Context::new(self, guest);
        context.remove_views(address..end);
        loop {
            let file_system = &mut context.kernel.file_system;
            let mut mappings = file_system.shared_mappings.iter().enumerate();
            let Some((index, removed)) = mappings.find_map(|(index, mapping)| {
                Some((index, mapping.restrict_addresses(address..end)?))
            }) else {
                return;
            };
            let node = &file_system.nodes[removed.node];
            if node.link_count > 0
                || node.reference_count > 1
                || removed.length < file_system.shared_mappings[index].length
            {
                context.write_back_mapping(removed);
            }
            let file_system = &mut context.kernel.file_system;
            let mapping = file_system.shared_mappings.remove(index);
            for part in [0..address, end..u64::MAX]
                .into_iter()
                .filter_map(|range| mapping.restrict_addresses(range))
            {
                file_system.record_mapping(part);
            }
            context.release_node(mapping.node);
        }
    }

    /// Returns the file and the offset in it that a shared mapping shows at `address`.
    pub fn find_shared_mapping(&self, address: u64) -> Option<(MappableFile, u64)> {
        let mut mappings = self.file_system.shared_mappings.iter();
        let part = mappings.find_map(|mapping| mapping.restrict_addresses(address..address + 1))?;
        Some((self.file_system.describe_file(part.node, Vec::new()), part.offset))
    }

    /// Records that the pages of `addresses` have moved to `destination`.
    pub fn move_shared_mappings(&mut self, addresses: Range<u64>, destination: u64) {
        self.move_views(addresses.clone(), destination);
        let file_system = &mut self.file_system;
        for mapping in std::mem::take(&mut file_system.shared_mappings) {
            let moved_part = mapping.restrict_addresses(addresses.clone()).map(|part| {
                SharedMapping { address: destination + (part.address - addresses.start), ..part }
            });
            let other_parts = [0..addresses.start, addresses.end..u64::MAX]
                .map(|range| mapping.restrict_addresses(range));
            for part in other_parts.into_iter().chain([moved_part]).flatten() {
                file_system.record_mapping(part);
            }
            file_system.nodes[mapping.node].reference_count -= 1;
        }
    }

    /// Resolves a program or interpreter and checks that it is executable. `directory` and `flags`
    /// are those of `execveat`.
    pub fn open_executable(
        &mut self,
        guest: &mut dyn Guest,
        directory: i32,
        path: &[u8],
        flags: i32,
    ) -> Result<MappableFile, FileError> {
        let result = Context::new(self, guest).open_executable(directory, path, flags);
        result.map_err(|failure| self.convert_failure(failure))
    }

    /// Reads from `offset` of `file`, and returns the count, which is short only at the end.
    pub fn read_file(
        &self,
        guest: &mut dyn Guest,
        file: FileHandle,
        offset: u64,
        buffer: &mut [u8],
    ) -> usize {
        self.file_system.read_data(guest, file.0, offset, buffer)
    }
}

impl Context<'_> {
    fn write_back_mapping(&mut self, mapping: SharedMapping) {
        if self.kernel.file_system.write_back_mapping(self.guest, mapping).is_err() {
            self.report_unsupported("write-back of a shared mapping beyond the memory limit");
        }
    }

    fn open_executable(
        &mut self,
        directory: i32,
        path: &[u8],
        flags: i32,
    ) -> SyscallResult<MappableFile> {
        let location = if path.is_empty() && flags & libc::AT_EMPTY_PATH != 0 {
            self.locate_descriptor(directory)?
        } else {
            self.resolve_path(directory, path, LastComponent::from_flags(flags))?
        };
        let id = location.node.ok_or(ENOENT)?;
        let file_system = &mut self.kernel.file_system;
        match file_system.nodes[id].kind {
            NodeKind::Regular(_) => file_system.check_access(id, libc::X_OK)?,
            NodeKind::Symlink(_) => return Err(ELOOP),
            _ => return Err(EACCES),
        }
        file_system.load_content(self.guest, location.parent, &location.name, id)?;
        let entry = Some((id, Box::new(self.kernel.create_node_file(&location, id))));
        let path = self.kernel.get_location_path(&location);
        Ok(MappableFile { entry, ..self.kernel.file_system.describe_file(id, path) })
    }
}
