//! Reading, writing, seeking and resizing of regular files.

use understudy_protocol::log::MachineVersion;

use super::node::{NodeId, NodeKind};
use super::resolve::{PathArgument, Target};
use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};

/// The largest file size. Only the written parts of a file use memory.
const MAX_FILE_BYTES: u64 = 1 << 40;

fn decode_size(size: i64) -> SyscallResult<u64> {
    let size = u64::try_from(size).map_err(|_| EINVAL)?;
    check_condition(size <= MAX_FILE_BYTES, EFBIG)?;
    Ok(size)
}

impl Kernel {
    pub(crate) fn is_seekable(&self, id: FileId) -> bool {
        let file = &self.files[id];
        matches!(file.object, Object::Node(_))
            && self.file_system.nodes[file.node].get_file_type() != libc::S_IFIFO
    }
}

impl Context<'_> {
    /// Runs `transfer` at `offset`, or else at the offset of file `id`, which it then advances.
    pub(super) fn transfer_at_offset(
        &mut self,
        id: FileId,
        offset: Option<u64>,
        transfer: impl FnOnce(&mut Self, u64) -> SyscallResult,
    ) -> SyscallResult {
        let start = offset.unwrap_or(self.kernel.files[id].get_node_file().offset);
        let count = transfer(self, start)?;
        if offset.is_none() {
            self.kernel.files[id].get_node_file().offset = start + count as u64;
        }
        Ok(count)
    }

    pub fn read_regular_file(
        &mut self,
        id: FileId,
        buffers: Buffers,
        offset: Option<u64>,
    ) -> SyscallResult {
        let node = self.kernel.files[id].node;
        self.transfer_at_offset(id, offset, |context, start| {
            let available_length =
                context.kernel.file_system.get_data(node).size.saturating_sub(start);
            let length = available_length.min(buffers.get_length() as u64) as usize;
            context.fill_buffers(buffers, length, |context, offset, chunk| {
                context.kernel.file_system.read_data(
                    context.guest,
                    node,
                    start + offset as u64,
                    chunk,
                );
            })
        })
    }

    /// Raises `SIGXFSZ` and gives `EFBIG` if a file would grow to `size`, beyond the limit of the process.
    fn check_size_limit(&mut self, size: u64) -> SyscallResult<()> {
        if size > self.kernel.process.file_size_limit {
            self.raise_signal(libc::SIGXFSZ);
            return Err(EFBIG);
        }
        Ok(())
    }

    /// Like [`Self::check_size_limit`], unless the file `node` has that size already.
    fn check_growth(&mut self, node: NodeId, size: u64) -> SyscallResult<()> {
        let is_growing = size > self.kernel.file_system.get_data(node).size;
        if is_growing { self.check_size_limit(size) } else { Ok(()) }
    }

    pub fn write_regular_file(
        &mut self,
        id: FileId,
        mut source: Source<'_>,
        mut offset: Option<u64>,
    ) -> SyscallResult {
        let length = source.get_length();
        if length == 0 {
            return Ok(0);
        }
        let file = &mut self.kernel.files[id];
        let node = file.node;
        if file.flags & libc::O_APPEND != 0 {
            *offset.as_mut().unwrap_or(&mut file.get_node_file().offset) =
                self.kernel.file_system.get_data(node).size;
        }
        let count = self.transfer_at_offset(id, offset, |context, mut position| {
            context.check_size_limit(position + 1)?;
            let length =
                (context.kernel.process.file_size_limit - position).min(length as u64) as usize;
            check_condition(position + length as u64 <= MAX_FILE_BYTES, EFBIG)?;
            context.drain_source(&mut source, length, |context, chunk| {
                context.kernel.file_system.write_data(context.guest, node, position, chunk)?;
                position += chunk.len() as u64;
                Ok(())
            })
        })?;
        self.kernel.report_file_change(id, libc::IN_MODIFY);
        Ok(count)
    }

    pub fn handle_lseek(&mut self, descriptor: i32, offset: i64, whence: i32) -> SyscallResult {
        let id = self.kernel.get_file(descriptor)?;
        check_condition((libc::SEEK_SET..=libc::SEEK_HOLE).contains(&whence), EINVAL)?;
        let node = self.kernel.files[id].node;
        match self.kernel.file_system.nodes[node].get_file_type() {
            libc::S_IFIFO | libc::S_IFSOCK => return Err(ESPIPE),
            libc::S_IFREG | libc::S_IFDIR => {}
            _ => return Ok(0),
        }
        let size = self.get_node_size(node) as i64;
        let file = self.kernel.files[id].get_node_file();
        let position = match whence {
            libc::SEEK_SET => Some(offset),
            libc::SEEK_CUR => (file.offset as i64).checked_add(offset),
            libc::SEEK_END => size.checked_add(offset),
            _ if !(0..size).contains(&offset) => return Err(ENXIO),
            libc::SEEK_DATA => Some(offset),
            _ => Some(size),
        };
        let position = position.and_then(|position| u64::try_from(position).ok()).ok_or(EINVAL)?;
        if std::mem::replace(&mut file.offset, position) != position
            && self.kernel.file_system.nodes[node].is_directory()
        {
            self.seek_directory(id)?;
        }
        Ok(position as usize)
    }

    pub(super) fn resize_open_file(&mut self, id: FileId, size: u64) {
        self.kernel.file_system.resize_data(self.guest, self.kernel.files[id].node, size);
        self.kernel.report_file_change(id, libc::IN_MODIFY);
    }

    pub fn handle_truncate(&mut self, path: PathArgument, size: i64) -> SyscallResult {
        let size = decode_size(size)?;
        let (id, location) = self.resolve_target(Target::Path(path, 0))?;
        let file_system = &mut self.kernel.file_system;
        match file_system.nodes[id].get_file_type() {
            libc::S_IFREG => file_system.check_access(id, libc::W_OK)?,
            libc::S_IFDIR => return Err(EISDIR),
            _ => return Err(EINVAL),
        }
        file_system.load_content(self.guest, location.parent, &location.name, id)?;
        self.check_growth(id, size)?;
        self.kernel.file_system.resize_data(self.guest, id, size);
        self.kernel.report_node_change(&location, id, libc::IN_MODIFY);
        Ok(0)
    }

    pub fn handle_ftruncate(&mut self, descriptor: i32, size: i64) -> SyscallResult {
        let size = decode_size(size)?;
        let id = self.kernel.get_file(descriptor)?;
        let file = &self.kernel.files[id];
        let is_regular =
            matches!(self.kernel.file_system.nodes[file.node].kind, NodeKind::Regular(_));
        check_condition(is_regular && file.is_writable(), EINVAL)?;
        self.check_growth(file.node, size)?;
        self.resize_open_file(id, size);
        Ok(0)
    }

    /// Extends the file. Memory is allocated only when it is written.
    pub fn handle_fallocate(
        &mut self,
        descriptor: i32,
        mode: i32,
        offset: i64,
        length: i64,
    ) -> SyscallResult {
        let id = self.kernel.get_file(descriptor)?;
        check_condition(offset >= 0 && length > 0, EINVAL)?;
        check_condition(mode & !libc::FALLOC_FL_KEEP_SIZE == 0, EOPNOTSUPP)?;
        let file = &self.kernel.files[id];
        check_condition(file.is_writable(), EBADF)?;
        let node = &self.kernel.file_system.nodes[file.node];
        check_condition(node.get_file_type() != libc::S_IFIFO, ESPIPE)?;
        let NodeKind::Regular(data) = &node.kind else { return Err(ENODEV) };
        let end = decode_size(offset.saturating_add(length))?;
        if mode == 0 && end > data.size {
            self.check_size_limit(end)?;
            self.resize_open_file(id, end);
        } else if self.kernel.machine_version >= MachineVersion::Third {
            self.kernel.report_file_change(id, libc::IN_MODIFY);
        }
        Ok(0)
    }

    /// Returns `failure` unless `descriptor` is a regular file or a directory.
    pub fn check_stored_file(&self, descriptor: i32, failure: Failure) -> SyscallResult {
        let node = &self.kernel.file_system.nodes
            [self.kernel.files[self.kernel.get_file(descriptor)?].node];
        check_condition(matches!(node.get_file_type(), libc::S_IFREG | libc::S_IFDIR), failure)
            .map(|()| 0)
    }
}
