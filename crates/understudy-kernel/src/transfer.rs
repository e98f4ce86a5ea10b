//! `read`, `write` and their relatives, dispatched by the type of the file.

use understudy_protocol::log::MachineVersion;

use crate::buffers::{Buffers, Source};
use crate::context::{Context, SCRATCH_BYTES};
use crate::failure::*;
use crate::fs::node::{NodeId, NodeKind};
use crate::kernel::MAX_WRITE_BYTES;
use crate::open_file::{FileId, Object};

/// The largest payload of an update, and so the largest chunk that a write is split into.
pub(crate) const MAX_CHUNK_BYTES: usize = 65_507;

/// The most that Linux transfers in one call.
const MAX_TRANSFER_BYTES: u64 = 0x7fff_f000;

/// Converts the offset argument of `pread` or `pwrite`.
pub(crate) fn decode_offset(offset: u64) -> SyscallResult<Option<u64>> {
    check_condition(offset as i64 >= 0, EINVAL)?;
    Ok(Some(offset))
}

/// Converts the offset argument of `preadv2` or `pwritev2`, where -1 selects the file offset.
pub(crate) fn decode_optional_offset(offset: u64, flags: i32) -> SyscallResult<Option<u64>> {
    check_condition(
        flags & !(libc::RWF_HIPRI | libc::RWF_DSYNC | libc::RWF_SYNC) == 0,
        EOPNOTSUPP,
    )?;
    if offset == u64::MAX { Ok(None) } else { decode_offset(offset) }
}

impl Context<'_> {
    /// Passes the next `length` bytes of `source` to `consume` in chunks. Returns the count consumed,
    /// or the failure if that count is 0.
    pub fn drain_source(
        &mut self,
        source: &mut Source<'_>,
        length: usize,
        mut consume: impl FnMut(&mut Self, &[u8]) -> SyscallResult<()>,
    ) -> SyscallResult {
        self.use_scratch(MAX_CHUNK_BYTES.min(length), |context, scratch| {
            for offset in (0..length).step_by(MAX_CHUNK_BYTES) {
                let chunk = &mut scratch[..MAX_CHUNK_BYTES.min(length - offset)];
                if let Err(failure) =
                    source.read_bytes(context.guest, chunk).and_then(|()| consume(context, chunk))
                {
                    return context.stop_transfer(offset, failure);
                }
            }
            Ok(length)
        })
    }

    /// Fills the next `length` bytes of `buffers` with chunks that `produce` makes from their
    /// relative offsets. Returns the count filled, or the failure if that count is 0.
    pub fn fill_buffers(
        &mut self,
        mut buffers: Buffers,
        length: usize,
        mut produce: impl FnMut(&mut Self, usize, &mut [u8]),
    ) -> SyscallResult {
        self.use_scratch(SCRATCH_BYTES.min(length), |context, scratch| {
            for offset in (0..length).step_by(SCRATCH_BYTES) {
                let chunk = &mut scratch[..SCRATCH_BYTES.min(length - offset)];
                produce(context, offset, chunk);
                if let Err(failure) = buffers.write_bytes(context.guest, chunk) {
                    return context.stop_transfer(offset, failure);
                }
            }
            Ok(length)
        })
    }

    /// Reads at `offset`, or at the file offset if it is `None`.
    pub fn handle_read(
        &mut self,
        descriptor: i32,
        buffers: Buffers,
        offset: Option<u64>,
    ) -> SyscallResult {
        let id = self.kernel.get_file(descriptor)?;
        check_condition(offset.is_none() || self.kernel.is_seekable(id), ESPIPE)?;
        let file = &self.kernel.files[id];
        check_condition(file.is_readable(), EBADF)?;
        match file.object {
            Object::Socket(_) if buffers.get_length() == 0 => Ok(0),
            Object::Socket(_) => Ok(self.receive_message(id, buffers, 0)?.count),
            Object::EventCounter(_) => self.read_event_counter(id, buffers),
            Object::Timer(_) => self.read_timer(id, buffers),
            Object::Signals(mask) => self.read_signals(id, mask, buffers),
            Object::Inotify(_) => self.read_inotify(id, buffers),
            Object::Epoll(_) => Err(EINVAL),
            Object::Node(_) => match self.kernel.file_system.nodes[file.node].kind {
                NodeKind::Regular(_) => self.read_regular_file(id, buffers, offset),
                NodeKind::Generated(file) => self.read_generated_file(id, file, buffers, offset),
                NodeKind::ThreadName(thread) => self.read_thread_name(id, thread, buffers, offset),
                NodeKind::Pipe(_) => self.read_pipe(id, buffers),
                NodeKind::Device(device) => self.read_device(id, device, buffers),
                NodeKind::Directory(_) => Err(EISDIR),
                _ => Err(EINVAL),
            },
        }
    }

    /// Writes at `offset`, or at the file offset if it is `None`.
    pub fn handle_write(
        &mut self,
        descriptor: i32,
        source: Source<'_>,
        offset: Option<u64>,
    ) -> SyscallResult {
        let id = self.kernel.get_file(descriptor)?;
        check_condition(offset.is_none() || self.kernel.is_seekable(id), ESPIPE)?;
        let file = &self.kernel.files[id];
        check_condition(file.is_writable(), EBADF)?;
        match (&file.object, &self.kernel.file_system.nodes[file.node].kind) {
            (Object::Socket(_), _) => self.send_message(id, source, None, 0),
            (Object::EventCounter(_), _) => self.write_event_counter(id, source),
            (_, NodeKind::Regular(_)) => self.write_regular_file(id, source, offset),
            (_, &NodeKind::ThreadName(thread)) => self.write_thread_name(thread, source),
            (_, NodeKind::Pipe(_)) => self.write_pipe(id, source),
            (_, &NodeKind::Device(device)) => self.write_device(device, source),
            _ => Err(EINVAL),
        }
    }

    /// Like [`Self::copy_file_data`], but copies only the bytes that the input has before the call.
    /// Gives `EINVAL` unless both files are regular and the ranges within one file are disjoint.
    pub fn handle_copy_file_range(
        &mut self,
        input: (i32, u64),
        output: (i32, u64),
        mut length: u64,
    ) -> SyscallResult {
        if self.kernel.machine_version >= MachineVersion::Third {
            let (input_node, input_offset) = self.resolve_copy_position(input)?;
            let (output_node, output_offset) = self.resolve_copy_position(output)?;
            check_condition(!self.is_appending(output.0)?, EBADF)?;
            let input_size = self.kernel.file_system.get_data(input_node).size;
            length = length.min(input_size.saturating_sub(input_offset));
            let is_disjoint = input_offset.abs_diff(output_offset) >= length;
            check_condition(input_node != output_node || is_disjoint, EINVAL)?;
        }
        self.copy_file_data(input, output, length)
    }

    fn is_appending(&self, descriptor: i32) -> SyscallResult<bool> {
        Ok(self.kernel.files[self.kernel.get_file(descriptor)?].flags & libc::O_APPEND != 0)
    }

    /// Returns the regular file and the offset of one side of `copy_file_range`.
    fn resolve_copy_position(
        &mut self,
        (descriptor, offset_address): (i32, u64),
    ) -> SyscallResult<(NodeId, u64)> {
        let id = self.kernel.get_file(descriptor)?;
        let node = self.kernel.files[id].node;
        let is_regular = matches!(self.kernel.file_system.nodes[node].kind, NodeKind::Regular(_));
        check_condition(is_regular, EINVAL)?;
        let offset = self.read_offset(offset_address)?;
        Ok((node, offset.unwrap_or(self.kernel.files[id].get_node_file().offset)))
    }

    /// Handles `sendfile` and `copy_file_range`. Each side is a descriptor and the address of an
    /// offset, where a null pointer selects the file offset.
    pub fn copy_file_data(
        &mut self,
        input: (i32, u64),
        output: (i32, u64),
        length: u64,
    ) -> SyscallResult {
        let id = self.kernel.get_file(input.0)?;
        check_condition(self.kernel.files[id].is_readable(), EBADF)?;
        let node = self.kernel.files[id].node;
        check_condition(
            matches!(self.kernel.file_system.nodes[node].kind, NodeKind::Regular(_)),
            EINVAL,
        )?;
        if self.kernel.machine_version < MachineVersion::Third {
            return self.copy_chunk(id, input.1, output, length as usize).map(|(count, _)| count);
        }
        // A standard stream never blocks, so only this bounds the output of the call.
        let output_node = self.kernel.files[self.kernel.get_file(output.0)?].node;
        let output_kind = &self.kernel.file_system.nodes[output_node].kind;
        if matches!(output_kind, NodeKind::Regular(_)) && self.is_appending(output.0)? {
            let is_writable = self.kernel.files[self.kernel.get_file(output.0)?].is_writable();
            return Err(if is_writable { EINVAL } else { EBADF });
        }
        let is_pipe = matches!(output_kind, NodeKind::Pipe(_));
        let length = match output_kind {
            NodeKind::Device(_) | NodeKind::Pipe(_) => length.min(MAX_WRITE_BYTES as u64),
            _ => length.min(MAX_TRANSFER_BYTES),
        } as usize;
        let mut total_count = std::mem::take(&mut self.progress.transferred_count);
        loop {
            let (count, is_blocked) =
                match self.copy_chunk(id, input.1, output, length - total_count) {
                    Ok(outcome) => outcome,
                    Err(failure) => return self.stop_transfer(total_count, failure),
                };
            total_count += count;
            if is_blocked && is_pipe {
                // Linux waits for a pipe only before the first byte.
                self.kernel.end_wait(self.thread);
                return Ok(total_count);
            }
            if is_blocked {
                return self.stop_transfer(total_count, Failure::Blocked);
            }
            if count < MAX_WRITE_BYTES || total_count == length {
                return Ok(total_count);
            }
        }
    }

    /// Copies up to `length` bytes of file `id`, and at most `MAX_WRITE_BYTES`, and advances both offsets.
    /// Returns the count, and whether the write has blocked after it.
    fn copy_chunk(
        &mut self,
        id: FileId,
        input_address: u64,
        output: (i32, u64),
        length: usize,
    ) -> SyscallResult<(usize, bool)> {
        let node = self.kernel.files[id].node;
        let explicit_input_offset = self.read_offset(input_address)?;
        let output_offset = self.read_offset(output.1)?;
        let input_offset =
            explicit_input_offset.unwrap_or(self.kernel.files[id].get_node_file().offset);
        let mut data = vec![0; length.min(MAX_WRITE_BYTES)];
        let data_length =
            self.kernel.file_system.read_data(self.guest, node, input_offset, &mut data);
        let result =
            self.handle_write(output.0, Source::Bytes(&data[..data_length]), output_offset);
        let (count, is_blocked) = self.take_written_count(result)?;
        self.advance_offset(id, input_address, input_offset + count as u64)?;
        if let Some(offset) = output_offset {
            self.write_value(output.1, &(offset + count as u64))?;
        }
        Ok((count, is_blocked))
    }

    fn read_offset(&mut self, address: u64) -> SyscallResult<Option<u64>> {
        if address == 0 { Ok(None) } else { decode_offset(self.read_value(address)?) }
    }

    fn advance_offset(&mut self, id: FileId, address: u64, offset: u64) -> SyscallResult<()> {
        if address != 0 {
            return self.write_value(address, &offset);
        }
        self.kernel.files[id].get_node_file().offset = offset;
        Ok(())
    }
}
