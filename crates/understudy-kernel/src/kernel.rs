//! The interface to the runtime.
#![allow(unused_variables)]

use serde::{Deserialize, Serialize};
use understudy_protocol::files::ContentReference;
use understudy_protocol::log::Event;
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::time::{GuestTime, WallTime};

use crate::{Errno, FileError, Guest, Interruption, Outcome, ThreadId};

/// A bound on the encoded outputs that one syscall emits.
pub const MAX_SYSCALL_OUTPUT_BYTES: usize = 2 << 20;

/// A regular file. The handle is valid until the next syscall.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FileHandle(pub(crate) u32);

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
}

/// The type of a [`WrittenEntry`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum WrittenKind {
    /// A directory.
    Directory,
    /// A regular file.
    Regular {
        /// The argument for [`Kernel::read_file`].
        handle: FileHandle,
        /// The length in bytes.
        size: u64,
    },
    /// A symbolic link with this target, which the program chose.
    Symlink(Vec<u8>),
}

/// A file that the program created or changed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WrittenEntry {
    /// The absolute path, without `.`, `..` or symbolic links.
    pub path: Vec<u8>,
    /// The permission bits of the mode.
    pub permissions: u16,
    /// The type of the file.
    pub kind: WrittenKind,
}

/// All descriptors, sockets and files of one match.
#[derive(Debug, Serialize, Deserialize)]
pub struct Kernel {}

const ENOSYS: FileError = FileError::Errno(Errno(libc::ENOSYS));

impl Kernel {
    /// Creates the kernel with descriptors 0 to 2 open and the home directory as working directory.
    pub fn new(program: &ProgramSpec, wall_time: WallTime) -> Self {
        Self {}
    }

    /// Changes the working directory, as `chdir` does.
    pub fn change_directory(
        &mut self,
        guest: &mut dyn Guest,
        path: &[u8],
    ) -> Result<(), FileError> {
        Err(ENOSYS)
    }

    /// Attempts a syscall of `thread`. Returns `None` if `number` is not a descriptor or file
    /// syscall. The signal masks of `pselect6`, `ppoll` and `epoll_pwait` are left to the caller.
    pub fn handle_syscall(
        &mut self,
        guest: &mut dyn Guest,
        thread: ThreadId,
        number: i64,
        arguments: [u64; 6],
    ) -> Option<Outcome> {
        None
    }

    /// Abandons the syscall that last returned [`Outcome::Blocked`] in `thread`.
    pub fn interrupt_syscall(&mut self, guest: &mut dyn Guest, thread: ThreadId) -> Interruption {
        Interruption::Restartable
    }

    /// Discards the state of a thread that has exited.
    pub fn remove_thread(&mut self, thread: ThreadId) {}

    /// Returns the next blocked thread that should repeat its syscall. Every call that changes the
    /// kernel may wake threads.
    pub fn pop_woken_thread(&mut self) -> Option<ThreadId> {
        None
    }

    /// Applies a player event or a file result, and ignores other events.
    pub fn apply_event(&mut self, guest: &mut dyn Guest, event: &Event<'_>) {}

    /// Expires the timer descriptors that are due at `now`.
    pub fn advance_time(&mut self, now: GuestTime) {}

    /// Returns the earliest expiry of a timer descriptor.
    pub fn get_next_timer(&self) -> Option<GuestTime> {
        None
    }

    /// Wakes the waiters of signal descriptors. Call it when a blocked signal becomes pending.
    pub fn notify_signal_pending(&mut self) {}

    /// Returns whether a player event could wake a blocked thread.
    pub fn wakes_on_input(&self) -> bool {
        false
    }

    /// Emits the `InputsConsumed` outputs of the step. Call it last in every step.
    pub fn finish_step(&mut self, guest: &mut dyn Guest) {}

    /// Sets the soft limit of `RLIMIT_NOFILE`.
    pub fn set_descriptor_limit(&mut self, limit: u64) {}

    /// Checks `mmap` of `descriptor` with `PROT_*` bits `protection`, and returns the file, or `None`
    /// for `/dev/zero`.
    pub fn prepare_mapping(
        &mut self,
        guest: &mut dyn Guest,
        descriptor: i32,
        protection: i32,
        is_shared: bool,
    ) -> Result<Option<MappableFile>, Errno> {
        Err(Errno(libc::ENOSYS))
    }

    /// Records a filled `MAP_SHARED` mapping of a file without cached content. The kernel then keeps
    /// it coherent with `read` and `write`.
    pub fn add_shared_mapping(
        &mut self,
        guest: &mut dyn Guest,
        file: FileHandle,
        address: u64,
        length: u64,
        offset: u64,
    ) {
    }

    /// Writes back and forgets the shared mappings in a range. Call it before the range is unmapped,
    /// replaced or moved.
    pub fn remove_shared_mappings(&mut self, guest: &mut dyn Guest, address: u64, length: u64) {}

    /// Resolves a program or interpreter and checks that it is executable. `directory` and `flags`
    /// are those of `execveat`.
    pub fn open_executable(
        &mut self,
        guest: &mut dyn Guest,
        directory: i32,
        path: &[u8],
        flags: i32,
    ) -> Result<MappableFile, FileError> {
        Err(ENOSYS)
    }

    /// Reads from `offset` of `file`, and returns the count, which is short only at the end.
    pub fn read_file(
        &self,
        guest: &mut dyn Guest,
        file: FileHandle,
        offset: u64,
        buffer: &mut [u8],
    ) -> usize {
        0
    }

    /// Closes the close-on-exec descriptors, forgets all threads and shared mappings, and points
    /// `/proc/self/exe` at `executable_path`. Call it before the old image is unmapped, and for the
    /// first image too.
    pub fn commit_exec(&mut self, guest: &mut dyn Guest, executable_path: &[u8]) {}

    /// Closes every descriptor, as process exit does, which ends the TCP connections of players.
    pub fn close_all_descriptors(&mut self, guest: &mut dyn Guest) {}

    /// Returns what the program created or changed, parents before children.
    pub fn list_written_files(&self) -> Vec<WrittenEntry> {
        Vec::new()
    }
}
