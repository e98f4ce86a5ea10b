//! Runs a long `read` or `write` of a file in parts, between which other threads get the core.
//!
//! Linux is preemptible within such a call, but locks the offset of the open file, and for a write the inode. Calls that
//! need those locks therefore wait until the last part has run.

use serde::{Deserialize, Serialize};

use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::failure::*;
use crate::fs::device::Device;
use crate::fs::node::NodeKind;
use crate::guest::ThreadId;
use crate::kernel::Kernel;
use crate::open_file::FileId;

/// The bytes of a part, which takes up to 2 ms.
const PART_BYTES: usize = 1 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Direction {
    Read,
    Write,
}

/// The unfinished transfer on a regular file. While there is one, no other begins in parts.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TransferLock {
    pub owner: ThreadId,
    /// The syscall of `owner` holds a counted reference.
    file: FileId,
    direction: Direction,
}

/// Returns the indexes of the descriptor arguments of syscall `number` whose offset or size it uses.
fn list_locking_arguments(number: i64) -> &'static [usize] {
    use libc::*;
    #[allow(non_upper_case_globals)]
    match number {
        SYS_read | SYS_readv | SYS_preadv2 | SYS_lseek | SYS_ftruncate | SYS_fallocate => &[0],
        SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 => &[0],
        SYS_fsync | SYS_fdatasync => &[0],
        SYS_sendfile => &[0, 1],
        SYS_copy_file_range => &[0, 2],
        _ => &[],
    }
}

impl Kernel {
    /// Returns the other thread whose transfer must finish before `thread` begins the syscall `number`.
    #[inline]
    pub(crate) fn find_lock_owner(
        &self,
        thread: ThreadId,
        number: i64,
        arguments: [u64; 6],
    ) -> Option<ThreadId> {
        // A syscall that holds files has begun, and its descriptors may name other ones by now.
        let lock = (self.waits.transfer_lock)
            .filter(|lock| lock.owner != thread && self.count_held_files(thread) == 0)?;
        let is_locked = |id: FileId| match lock.direction {
            Direction::Read => id == lock.file,
            Direction::Write => self.files[id].node == self.files[lock.file].node,
        };
        let mut descriptors = list_locking_arguments(number).iter().map(|&it| arguments[it] as i32);
        descriptors.any(|it| self.get_file(it).is_ok_and(is_locked)).then_some(lock.owner)
    }
}

impl Context<'_> {
    /// Reads or writes `buffers`, at `offset` or else at the file offset, or only their next part.
    #[inline]
    pub fn transfer_buffers(
        &mut self,
        direction: Direction,
        descriptor: i32,
        buffers: Buffers,
        offset: Option<u64>,
    ) -> SyscallResult {
        if self.progress.is_split
            || buffers.get_length() > PART_BYTES && self.may_split(descriptor)?
        {
            return self.transfer_part(direction, descriptor, buffers, offset);
        }
        self.transfer_whole(direction, descriptor, buffers, offset)
    }

    #[inline]
    fn transfer_whole(
        &mut self,
        direction: Direction,
        descriptor: i32,
        buffers: Buffers,
        offset: Option<u64>,
    ) -> SyscallResult {
        match direction {
            Direction::Read => self.handle_read(descriptor, buffers, offset),
            Direction::Write => self.handle_write(descriptor, Source::Guest(buffers), offset),
        }
    }

    #[cold]
    fn may_split(&mut self, descriptor: i32) -> SyscallResult<bool> {
        let node = self.kernel.files[self.kernel.get_file(descriptor)?].node;
        let is_divisible = match self.kernel.file_system.nodes[node].kind {
            // A part that begins at the size limit would raise a signal, where the whole call is only short.
            NodeKind::Regular(_) => {
                self.kernel.waits.transfer_lock.is_none()
                    && self.kernel.process.file_size_limit == libc::RLIM_INFINITY
            }
            NodeKind::Device(Device::Zero | Device::Random | Device::Urandom) => true,
            _ => false,
        };
        Ok(is_divisible && self.guest.is_preemptible())
    }

    #[cold]
    fn transfer_part(
        &mut self,
        direction: Direction,
        descriptor: i32,
        mut buffers: Buffers,
        offset: Option<u64>,
    ) -> SyscallResult {
        let start = self.progress.transferred_count;
        buffers.skip_bytes(self.guest, start)?;
        let (part, offset) = (buffers.limit_length(PART_BYTES), offset.map(|it| it + start as u64));
        let count = self.transfer_whole(direction, descriptor, part, offset)?;
        if count < PART_BYTES || count == buffers.get_length() {
            return Ok(start + count);
        }
        (self.progress.transferred_count, self.progress.is_split) = (start + count, true);
        let file = self.kernel.get_file(descriptor)?;
        if let NodeKind::Regular(_) =
            self.kernel.file_system.nodes[self.kernel.files[file].node].kind
        {
            self.kernel.waits.transfer_lock =
                Some(TransferLock { owner: self.thread, file, direction });
        }
        Err(Failure::Blocked)
    }
}
