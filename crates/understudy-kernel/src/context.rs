//! The environment of one syscall attempt, and typed access to guest memory.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::failure::*;
use crate::guest::{Guest, ThreadId};
use crate::kernel::Kernel;
use crate::wait::Progress;

/// The size of the reusable copy buffer. It holds the largest datagram.
pub(crate) const SCRATCH_BYTES: usize = 64 << 10;

const MAX_PATH_BYTES: usize = libc::PATH_MAX as usize;

pub(crate) struct Context<'a> {
    pub kernel: &'a mut Kernel,
    pub guest: &'a mut dyn Guest,
    pub thread: ThreadId,
    pub progress: Progress,
    /// Whether a poll with a zero timeout found no ready descriptor.
    pub is_empty_poll: bool,
    /// The descriptor to close once the syscall, which blocks, holds its file.
    pub closing_descriptor: Option<i32>,
}

impl<'a> Context<'a> {
    /// Creates a context for an operation that cannot block.
    pub fn new(kernel: &'a mut Kernel, guest: &'a mut dyn Guest) -> Self {
        Self {
            kernel,
            guest,
            thread: 0,
            progress: Progress::default(),
            is_empty_poll: false,
            closing_descriptor: None,
        }
    }

    /// A copy of a constant size needs no call, and a later load of a field does not stall on it.
    #[inline(always)]
    pub fn read_value<T: FromBytes + IntoBytes>(&mut self, address: u64) -> SyscallResult<T> {
        T::read_from_bytes(self.guest.get_memory(address, size_of::<T>())?).map_err(|_| EFAULT)
    }

    #[inline(always)]
    pub fn write_value<T>(&mut self, address: u64, value: &T) -> SyscallResult<()>
    where
        T: IntoBytes + Immutable + ?Sized,
    {
        let bytes = value.as_bytes();
        self.guest.get_memory_mut(address, bytes.len())?.copy_from_slice(bytes);
        Ok(())
    }

    /// Reads a NUL-terminated string that is shorter than `PATH_MAX`.
    pub fn read_path(&mut self, mut address: u64) -> SyscallResult<Vec<u8>> {
        let mut path = Vec::new();
        let mut buffer = [0; 256];
        while path.len() < MAX_PATH_BYTES {
            // An aligned chunk does not cross into a page that the string does not reach.
            let chunk = &mut buffer[(address % 256) as usize..];
            self.guest.read_memory(address, chunk)?;
            let length = chunk.iter().position(|&byte| byte == 0);
            path.extend_from_slice(&chunk[..length.unwrap_or(chunk.len())]);
            if length.is_some() && path.len() < MAX_PATH_BYTES {
                return Ok(path);
            }
            address = address.wrapping_add(chunk.len() as u64);
        }
        Err(ENAMETOOLONG)
    }

    /// Calls `operation` with a buffer of at least `length` unspecified bytes.
    pub fn use_scratch<T>(
        &mut self,
        length: usize,
        operation: impl FnOnce(&mut Self, &mut [u8]) -> T,
    ) -> T {
        let mut scratch = std::mem::take(&mut self.kernel.scratch);
        scratch.resize(scratch.len().max(length), 0);
        let result = operation(self, &mut scratch);
        self.kernel.scratch = scratch;
        result
    }

    pub fn report_unsupported(&mut self, feature: &str) {
        self.kernel.report_unsupported(self.guest, feature);
    }

    /// Reports `feature` as unsupported and fails with `failure`.
    pub fn reject_feature<T>(&mut self, feature: &str, failure: Failure) -> SyscallResult<T> {
        self.report_unsupported(feature);
        Err(failure)
    }
}
