//! Pipes and FIFOs.

use serde::{Deserialize, Serialize};
use understudy_protocol::log::MachineVersion;

use crate::buffers::{Buffers, Source};
use crate::byte_queue::ByteQueue;
use crate::context::Context;
use crate::failure::*;
use crate::fs::node::NodeKind;
use crate::guest::Guest;
use crate::kernel::Kernel;
use crate::open_file::{FileId, NodeFile, Object, OpenFile};
use crate::readiness::{ERROR, HANGUP, READABLE, STATE_CHANGE, WRITABLE, select_events};

const DEFAULT_CAPACITY: usize = 64 << 10;
pub(crate) const MAX_CAPACITY: usize = 1 << 20;

/// The entry of `Progress::bound_files` that holds the file of a blocked `open`. The other entry holds
/// the directory of `openat`.
const OPENED_FILE_INDEX: usize = 1;

/// Before [`MachineVersion::Third`], opening a FIFO never blocks. Instead, blocking I/O waits for the
/// other end to be opened.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Pipe {
    /// Holds at most `capacity` bytes. A writer blocks when it is full.
    bytes: ByteQueue,
    capacity: usize,
    ends: Vec<FileId>,
    /// The ends for which no opposite end has been open so far.
    unpaired_ends: Vec<FileId>,
    /// Whether `pipe` created it. Opening it through `/proc/self/fd` never waits.
    pub is_anonymous: bool,
    pub reader_count: u32,
    writer_count: u32,
    has_had_reader: bool,
    has_had_writer: bool,
}

impl Default for Pipe {
    fn default() -> Self {
        Self {
            bytes: ByteQueue::default(),
            capacity: DEFAULT_CAPACITY,
            ends: Vec::new(),
            unpaired_ends: Vec::new(),
            is_anonymous: false,
            reader_count: 0,
            writer_count: 0,
            has_had_reader: false,
            has_had_writer: false,
        }
    }
}

impl Pipe {
    pub fn count_readable_bytes(&self) -> usize {
        self.bytes.get_length()
    }

    fn count_free_bytes(&self) -> usize {
        self.capacity - self.bytes.get_length()
    }

    fn is_writable(&self) -> bool {
        self.count_free_bytes() >= libc::PIPE_BUF
    }

    fn is_broken(&self) -> bool {
        self.has_had_reader && self.reader_count == 0
    }

    fn is_ended(&self) -> bool {
        self.has_had_writer && self.writer_count == 0
    }

    pub fn get_readiness(&self, id: FileId, end: &OpenFile) -> u32 {
        let read_events = select_events(self.count_readable_bytes() > 0, READABLE)
            | select_events(self.is_ended() && !self.unpaired_ends.contains(&id), HANGUP);
        let write_events =
            select_events(self.is_writable(), WRITABLE) | select_events(self.is_broken(), ERROR);
        select_events(end.is_readable(), read_events)
            | select_events(end.is_writable(), write_events)
    }
}

impl Kernel {
    fn get_pipe(&mut self, id: FileId) -> &mut Pipe {
        match &mut self.file_system.nodes[self.files[id].node].kind {
            NodeKind::Pipe(pipe) => pipe,
            _ => unreachable!("the caller has checked that the file is a pipe"),
        }
    }

    /// Notifies the ends of the pipe of file `id` that `events` concern.
    fn notify_pipe_ends(&mut self, id: FileId, events: u32) {
        for index in 0..self.get_pipe(id).ends.len() {
            let end = self.get_pipe(id).ends[index];
            let file = &self.files[end];
            if events
                & (select_events(file.is_readable(), READABLE)
                    | select_events(file.is_writable(), WRITABLE))
                != 0
            {
                self.notify_watchers(end, events);
            }
        }
    }

    pub(crate) fn attach_pipe_end(&mut self, id: FileId) {
        let (is_reader, is_writer) = (self.files[id].is_readable(), self.files[id].is_writable());
        let tracks_pairing = self.machine_version >= MachineVersion::Third;
        let pipe = self.get_pipe(id);
        pipe.ends.push(id);
        pipe.reader_count += u32::from(is_reader);
        pipe.writer_count += u32::from(is_writer);
        pipe.has_had_reader |= is_reader;
        pipe.has_had_writer |= is_writer;
        if !tracks_pairing {
            return;
        }
        // I/O never waits for an end that is not open.
        (pipe.has_had_reader, pipe.has_had_writer) = (true, true);
        if pipe.reader_count > 0 && pipe.writer_count > 0 {
            for end in std::mem::take(&mut pipe.unpaired_ends) {
                self.wake_waiters(end, STATE_CHANGE);
            }
        } else if !pipe.is_anonymous {
            pipe.unpaired_ends.push(id);
        }
    }

    pub(crate) fn detach_pipe_end(&mut self, guest: &mut dyn Guest, id: FileId) {
        let (is_reader, is_writer) = (self.files[id].is_readable(), self.files[id].is_writable());
        let pipe = self.get_pipe(id);
        pipe.ends.retain(|&end| end != id);
        pipe.unpaired_ends.retain(|&end| end != id);
        pipe.reader_count -= u32::from(is_reader);
        pipe.writer_count -= u32::from(is_writer);
        if pipe.ends.is_empty() && pipe.has_had_reader {
            pipe.bytes.free_overflow(guest);
            *pipe = Pipe { is_anonymous: pipe.is_anonymous, ..Pipe::default() };
        } else if pipe.reader_count == 0 || pipe.writer_count == 0 {
            self.notify_pipe_ends(id, STATE_CHANGE);
        }
    }
}

impl Context<'_> {
    pub fn handle_pipe(&mut self, address: u64, flags: i32) -> SyscallResult {
        if flags & libc::O_DIRECT != 0 {
            return self.reject_feature("packet-mode pipe (O_DIRECT)", EINVAL);
        }
        check_condition(flags & !(libc::O_CLOEXEC | libc::O_NONBLOCK) == 0, EINVAL)?;
        let descriptors = self.reserve_descriptor_pair(address)?;
        let is_anonymous = self.kernel.machine_version >= MachineVersion::Third;
        let kind = NodeKind::Pipe(Box::new(Pipe { is_anonymous, ..Pipe::default() }));
        let node =
            self.kernel.file_system.create_user_node(kind, 0o600, self.guest.get_wall_time());
        let node = self.kernel.file_system.nodes.insert(node);
        for (descriptor, access_mode) in
            descriptors.into_iter().zip([libc::O_RDONLY, libc::O_WRONLY])
        {
            let object = Object::Node(NodeFile::new_unlinked(format!("pipe:[{}]", node + 1)));
            let file =
                self.kernel.create_file(object, node, access_mode | flags & libc::O_NONBLOCK);
            self.kernel.install_descriptor(descriptor, file, flags);
        }
        Ok(0)
    }

    /// Blocks the `open` that has created file `id` while it is a blocking end of a FIFO that lacks the
    /// opposite end. The reference of the caller then passes to the blocked syscall.
    pub fn wait_for_opposite_end(&mut self, id: FileId) -> SyscallResult<()> {
        let file = &mut self.kernel.files[id];
        match &self.kernel.file_system.nodes[file.node].kind {
            NodeKind::Pipe(pipe) if !file.is_nonblocking() && pipe.unpaired_ends.contains(&id) => {
                // `hold_files` counts it again. No descriptor has this number.
                file.reference_count -= 1;
                self.progress.bound_files[OPENED_FILE_INDEX] = Some((i32::MIN, id));
                Err(self.block_on_file(id, 0))
            }
            _ => Ok(()),
        }
    }

    /// Returns a new reference to the file that an earlier attempt of this `open` has created.
    pub fn take_opened_file(&mut self) -> Option<FileId> {
        let (_, id) = self.progress.bound_files[OPENED_FILE_INDEX].take()?;
        self.kernel.files[id].reference_count += 1;
        Some(id)
    }

    /// Sets the capacity to at least `requested_capacity`, if given, and returns the capacity.
    pub fn resize_pipe(&mut self, id: FileId, requested_capacity: Option<usize>) -> SyscallResult {
        let node = &mut self.kernel.file_system.nodes[self.kernel.files[id].node];
        let NodeKind::Pipe(pipe) = &mut node.kind else { return Err(EBADF) };
        let Some(requested_capacity) = requested_capacity else { return Ok(pipe.capacity) };
        let capacity = requested_capacity.max(libc::PIPE_BUF).next_power_of_two();
        check_condition(capacity <= MAX_CAPACITY, EPERM)?;
        check_condition(capacity >= pipe.count_readable_bytes(), EBUSY)?;
        pipe.capacity = capacity;
        self.kernel.notify_pipe_ends(id, WRITABLE);
        Ok(capacity)
    }

    pub fn read_pipe(&mut self, id: FileId, mut buffers: Buffers) -> SyscallResult {
        let is_nonblocking = self.kernel.files[id].is_nonblocking();
        let pipe = self.kernel.get_pipe(id);
        let count = buffers.get_length().min(pipe.count_readable_bytes());
        if count == 0 {
            let is_complete = buffers.get_length() == 0
                || pipe.is_ended()
                || is_nonblocking && pipe.writer_count == 0;
            return if is_complete { Ok(0) } else { Err(self.block_on_file(id, READABLE)) };
        }
        let was_writable = pipe.is_writable();
        pipe.bytes.copy_prefix(self.guest, &mut buffers, count)?;
        pipe.bytes.remove_prefix(count);
        pipe.bytes.free_removed_chunks(self.guest);
        if !was_writable && pipe.is_writable() {
            self.kernel.notify_pipe_ends(id, WRITABLE);
        }
        Ok(count)
    }

    pub fn write_pipe(&mut self, id: FileId, mut source: Source<'_>) -> SyscallResult {
        let total_length = source.get_length();
        if total_length == 0 {
            return Ok(0);
        }
        let mut written_count = self.progress.transferred_count;
        source.skip_bytes(self.guest, written_count)?;
        let pipe = self.kernel.get_pipe(id);
        if pipe.is_broken() {
            self.raise_signal(libc::SIGPIPE);
            return self.stop_transfer(written_count, EPIPE);
        }
        let count = source.get_length().min(pipe.count_free_bytes());
        let must_be_atomic = total_length <= libc::PIPE_BUF;
        if count > 0 && (count == total_length || !must_be_atomic) {
            let copied_count = self.drain_source(&mut source, count, |context, chunk| {
                // Before machine version 3, the program can observe the use of the store.
                let uses_store = context.kernel.machine_version >= MachineVersion::Third;
                let queue = &mut context.kernel.get_pipe(id).bytes;
                match uses_store {
                    true => queue.push_with_overflow(context.guest, chunk)?,
                    false => queue.push_bytes(chunk),
                }
                Ok(())
            })?;
            written_count += copied_count;
            self.kernel.notify_pipe_ends(id, READABLE);
            if copied_count < count {
                return Ok(written_count);
            }
        }
        if written_count == total_length {
            return Ok(written_count);
        }
        let failure = self.block_on_file(id, WRITABLE);
        self.stop_transfer(written_count, failure)
    }
}
