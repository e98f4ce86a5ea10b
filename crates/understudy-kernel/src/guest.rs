//! The services that the kernel needs from the runtime.

use std::ops::Range;

use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::output::Output;
use understudy_protocol::time::{GuestTime, WallTime};

use crate::outcome::Errno;

/// The id of a guest thread, as `gettid` returns it.
pub type ThreadId = u32;

/// The id of a guest process, which is also that of its first thread.
pub type ProcessId = u32;

/// A dequeued signal, as `signalfd` reports it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SignalInformation {
    /// `si_signo`.
    pub number: u32,
    /// `si_code`.
    pub code: i32,
    /// `si_pid`.
    pub sender_process_id: u32,
    /// `si_uid`.
    pub sender_user_id: u32,
    /// `si_value`, or `si_status`.
    pub value: u64,
}

/// The state of a process that `/proc` shows. It must be a function of the log alone.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ProcessStatistics {
    /// The name of the main thread, padded with NUL bytes.
    pub name: [u8; 16],
    /// `R`, `S`, `T` or `Z`, for running, sleeping, stopped or zombie.
    pub state: char,
    /// The parent.
    pub parent_id: ProcessId,
    /// The process group.
    pub group_id: ProcessId,
    /// The session.
    pub session_id: ProcessId,
    /// The time of its creation.
    pub start_time: GuestTime,
    /// The live threads, in ascending order.
    pub thread_ids: Vec<ThreadId>,
    /// The total length of all mappings.
    pub virtual_bytes: u64,
    /// The value to report as the resident set size.
    pub resident_bytes: u64,
    /// The value of `CLOCK_PROCESS_CPUTIME_ID`.
    pub cpu_nanoseconds: u64,
    /// The CPU time of the children that it has waited for.
    pub children_cpu_nanoseconds: u64,
    /// The initial stack pointer of the main thread.
    pub stack_start: u64,
}

/// A file in `/proc` whose content only the runtime knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProcessFile {
    /// `maps`.
    Maps,
    /// `smaps`.
    DetailedMaps,
    /// `limits`.
    Limits,
    /// `cmdline`: the arguments, each followed by a NUL byte.
    CommandLine,
    /// `environ`: the variables, each followed by a NUL byte.
    Environment,
    /// `auxv`.
    AuxiliaryVector,
    /// `/proc/cpuinfo`.
    Processor,
}

/// Whether a reservation may exceed the memory limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Overcommit {
    /// It fails at the limit.
    Refuse,
    /// It cannot fail.
    Allow,
}

/// The guest process and its surroundings. Every answer must be a function of the log alone.
pub trait Guest {
    /// Returns the `length` bytes at `address`, or `EFAULT`. A `length` of 0 always succeeds.
    fn get_memory(&mut self, address: u64, length: usize) -> Result<&[u8], Errno>;

    /// Like [`Self::get_memory`], for writable bytes.
    fn get_memory_mut(&mut self, address: u64, length: usize) -> Result<&mut [u8], Errno>;

    /// Fills `buffer` from `address`, or returns `EFAULT`.
    fn read_memory(&mut self, address: u64, buffer: &mut [u8]) -> Result<(), Errno> {
        self.get_memory(address, buffer.len()).map(|bytes| buffer.copy_from_slice(bytes))
    }

    /// Copies `bytes` to `address`, or returns `EFAULT`.
    fn write_memory(&mut self, address: u64, bytes: &[u8]) -> Result<(), Errno> {
        self.get_memory_mut(address, bytes.len()).map(|target| target.copy_from_slice(bytes))
    }

    /// Emits the `length` bytes at `address` as an [`Output::Update`] for `player`, or returns `EFAULT`.
    fn emit_update(
        &mut self,
        player: PlayerIndex,
        address: u64,
        length: usize,
    ) -> Result<(), Errno>;

    /// Fills `buffer` from a store allocation or a file mapping, whatever its protection.
    fn read_mapping(&mut self, address: u64, buffer: &mut [u8]);

    /// Copies `bytes` into a store allocation or a file mapping, whatever its protection.
    fn write_mapping(&mut self, address: u64, bytes: &[u8]);

    /// Replaces the pages of a file mapping with zeros, or with cached content from an offset on.
    /// They keep their protection.
    fn reset_mapping(&mut self, addresses: Range<u64>, content: Option<(&ContentReference, u64)>);

    /// Drops the pages of a file mapping that are beyond the end of the file. An access to them
    /// raises `SIGBUS`, or gives `EFAULT` in a syscall.
    fn truncate_mapping(&mut self, addresses: Range<u64>);

    /// Makes pages accessible as zeros after [`Guest::truncate_mapping`].
    fn extend_mapping(&mut self, addresses: Range<u64>);

    /// Returns the pages of a file mapping that may differ from its cached content if it `has_content`, and
    /// otherwise from zeros. The result may differ between replicas, so it can only save a comparison.
    fn list_touched_pages(&mut self, addresses: Range<u64>, has_content: bool) -> Vec<Range<u64>>;

    /// Makes the mapped pages at `target` the same memory as those of `source`, or returns `ENOMEM`.
    fn alias_mapping(&mut self, source: Range<u64>, target: u64) -> Result<(), Errno>;

    /// Moves the first of the pages that [`Kernel::retain_view`](crate::Kernel::retain_view) has
    /// retained to `addresses`, and frees the rest. The result may differ between replicas: after
    /// `false`, the kernel must write the same bytes itself.
    fn restore_retained_pages(&mut self, addresses: Range<u64>) -> bool;

    /// Counts `byte_count` against the memory limit, or returns `ENOMEM`.
    fn reserve_memory(&mut self, byte_count: u64, overcommit: Overcommit) -> Result<(), Errno>;

    /// Undoes [`Guest::reserve_memory`] for `byte_count`.
    fn release_memory(&mut self, byte_count: u64);

    /// Maps `length` zero bytes for a written file or a socket queue, and returns their address.
    ///
    /// `length` is a multiple of 4,096 and at most 4 MiB. The memory is part of the snapshot, like
    /// an anonymous mapping, and outlives `execve`. Before machine version 3 it counts against the
    /// memory limit. Returns `None` at that limit, or if the store has no addresses left.
    fn allocate_store(&mut self, length: u64) -> Option<u64>;

    /// Frees one whole allocation of [`Guest::allocate_store`].
    fn free_store(&mut self, address: u64, length: u64);

    /// Fills `buffer` from `offset` of cached host content. The range is within `content.size`.
    fn read_content(&mut self, content: &ContentReference, offset: u64, buffer: &mut [u8]);

    /// Returns all bytes of cached host content.
    fn map_content(&mut self, content: &ContentReference) -> &[u8];

    /// Returns the value of `CLOCK_MONOTONIC`, without advancing it.
    fn get_time(&self) -> GuestTime;

    /// Returns the value of `CLOCK_REALTIME`, without advancing it.
    fn get_wall_time(&self) -> WallTime;

    /// Fills `buffer` from the seeded random generator.
    fn fill_random(&mut self, buffer: &mut [u8]);

    /// Appends `output` to the step output.
    fn emit_output(&mut self, output: &Output<'_>);

    /// Makes `signal` pending for the calling thread, whose real user is `user_id`.
    fn raise_signal(&mut self, signal: i32, user_id: u32);

    /// Returns the signals pending for the process or the calling thread. Bit 0 is signal 1.
    fn get_pending_signals(&self) -> u64;

    /// Removes the first pending signal in `mask`.
    fn dequeue_signal(&mut self, mask: u64) -> Option<SignalInformation>;

    /// Returns the memory that counts against the limit of the match.
    fn get_committed_bytes(&self) -> u64;

    /// Returns the CPU time of all processes in nanoseconds.
    fn get_cpu_time(&self) -> u64;

    /// Returns the figures for `/proc/<id>`, or `None` if that process is gone.
    fn get_process_statistics(&self, id: ProcessId) -> Option<ProcessStatistics>;

    /// Returns the value of the CPU clock of `thread` in nanoseconds.
    fn get_thread_cpu_time(&self, thread: ThreadId) -> u64;

    /// Returns the name of `thread`, padded with NUL bytes, or `None` if it has exited.
    fn find_thread_name(&mut self, thread: ThreadId) -> Option<&mut [u8; 16]>;

    /// Returns the current content of `file` for the process `id`.
    fn read_process_file(&mut self, id: ProcessId, file: ProcessFile) -> Vec<u8>;
}
