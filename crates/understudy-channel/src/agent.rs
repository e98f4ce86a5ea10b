//! The end of the channel inside the agent.

use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use rustix::fs::OFlags;
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use rustix::pipe::PipeFlags;
use understudy_protocol::log::MAX_RECORD_BYTES;
use understudy_protocol::output::MAX_STEP_OUTPUT_BYTES;
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::time::GuestTime;

use crate::content::ContentServer;
use crate::control::{ControlRequest, MAX_CHUNK_PAYLOAD_BYTES, write_message};
use crate::descriptors::send_descriptors;
use crate::frames::{FrameError, FrameReader, FrameWriter};
use crate::shared_memory::SharedMemory;
use crate::step_mode::StepMode;

/// The limit on records that the process has not read: half an hour of 2,000 inputs/s. Beyond it
/// the channel fails.
const MAX_BACKLOG_BYTES: usize = 128 << 20;
/// The limit on diagnostic text that has not been taken. The oldest bytes are dropped.
const MAX_DIAGNOSTIC_BYTES: usize = 128 << 10;
/// Lets a whole chunk be written with one wake-up of the reader. Memory is used only while it is full.
const CONTROL_BUFFER_BYTES: usize = 2 * MAX_CHUNK_PAYLOAD_BYTES;
/// With the largest header, such a payload fits into the 416 KiB that the default `wmem_max` grants.
const MAX_UNANNOUNCED_BYTES: usize = 64 << 10;
const PIPE_READ_BYTES: usize = 4096;
/// Enough reads to empty a pipe of the default capacity and to see its end. Whatever remains was
/// written later, and so raises another readiness event.
const MAX_PIPE_READ_COUNT: usize = 18;
/// The pipe is read after this many requests for a notification, each of which adds at most one byte
/// to it. A pipe holds at least 4,096.
pub(crate) const MAX_UNREAD_NOTIFICATION_COUNT: u32 = 1024;
/// The pages of both rings that this many records have not used are freed, because a stall fills
/// pages that ordinary steps never need.
pub(crate) const RELEASE_RECORD_COUNT: u64 = 512;

/// The reason why a channel is unusable.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ChannelError {
    /// The process has exited.
    #[error("the channel is closed")]
    Closed,
    /// The process has corrupted shared memory.
    #[error("corrupt shared memory: {0}")]
    Corrupt(#[from] FrameError),
    /// The process has sent more outputs than it was given records.
    #[error("a step output answers no record")]
    UnexpectedOutput,
    /// A record exceeds [`MAX_RECORD_BYTES`].
    #[error("record of {0} bytes exceeds the limit of {MAX_RECORD_BYTES}")]
    RecordTooLarge(usize),
    /// The process does not read its records.
    #[error("more than {MAX_BACKLOG_BYTES} bytes of records are unread")]
    BacklogFull,
}

/// The descriptors that a new process inherits.
#[derive(Debug)]
pub struct ProcessDescriptors {
    /// Its standard input.
    pub control: OwnedFd,
    /// Its standard output and error. Zero bytes are notifications, and the rest is diagnostic text.
    pub notification: OwnedFd,
}

/// The parts of the agent end, which may be used from different threads.
pub struct AgentEnd {
    /// Records and step outputs.
    pub steps: StepEnd,
    /// Snapshot requests.
    pub control: ControlEnd,
    /// File content.
    pub content: ContentServer,
}

struct SharedState {
    memory: SharedMemory,
    /// The trusted copy of the generation in `memory`.
    generation: AtomicU32,
}

/// Creates a channel for one process.
pub fn create_channel() -> io::Result<(AgentEnd, ProcessDescriptors)> {
    let (memory, memory_file) = SharedMemory::create_mapping()?;
    let (stream, process_stream) = UnixStream::pair()?;
    for socket in [&stream, &process_stream] {
        rustix::net::sockopt::set_socket_send_buffer_size(socket, CONTROL_BUFFER_BYTES)?;
    }
    let (content, process_content) = rustix::net::socketpair(
        AddressFamily::UNIX,
        SocketType::SEQPACKET,
        SocketFlags::CLOEXEC,
        None,
    )?;
    let (notification, process_notification) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC)?;
    rustix::fs::fcntl_setfl(&notification, OFlags::NONBLOCK)?;
    send_descriptors(stream.as_fd(), 0, &[memory_file.as_fd(), process_content.as_fd()])?;

    let shared = Arc::new(SharedState { memory, generation: AtomicU32::new(0) });
    let steps = StepEnd {
        shared: shared.clone(),
        notification,
        records: FrameWriter::default(),
        outputs: FrameReader::default(),
        unanswered_count: 0,
        has_unflushed_records: false,
        record_count_since_release: 0,
        unread_notification_count: 0,
        is_known_open: false,
        diagnostics: VecDeque::new(),
        failure: None,
    };
    let control = ControlEnd { shared, stream };
    Ok((
        AgentEnd { steps, control, content: ContentServer(content) },
        ProcessDescriptors { control: process_stream.into(), notification: process_notification },
    ))
}

/// Sends records and receives step outputs. No method blocks, and every error is permanent.
pub struct StepEnd {
    shared: Arc<SharedState>,
    notification: OwnedFd,
    records: FrameWriter,
    outputs: FrameReader,
    /// An upper bound on the outputs to come, so that the process cannot keep a poll loop busy.
    unanswered_count: u64,
    has_unflushed_records: bool,
    record_count_since_release: u64,
    /// An upper bound on the notifications in the pipe.
    unread_notification_count: u32,
    /// Whether the next poll that finds no output need not read the pipe.
    is_known_open: bool,
    diagnostics: VecDeque<u8>,
    failure: Option<ChannelError>,
}

impl StepEnd {
    /// Starts to load what [`Self::prefetch_rings`] reads.
    pub fn prefetch_state(&self) {
        prefetch_value(&*self.shared);
    }

    /// Starts to load the shared memory that the next step uses.
    pub fn prefetch_rings(&self) {
        prefetch_value(&self.shared.memory.deferral_horizon);
        self.shared.memory.get_record_ring().prefetch_start();
        self.shared.memory.get_output_ring().prefetch_start();
    }

    /// Queues `record`. A failure is reported by the next flush or poll.
    pub fn submit_record(&mut self, record: &[u8]) {
        let _ = self.latch_failure(|this| {
            if record.len() > MAX_RECORD_BYTES {
                return Err(ChannelError::RecordTooLarge(record.len()));
            }
            if this.records.get_backlog_bytes() > MAX_BACKLOG_BYTES {
                return Err(ChannelError::BacklogFull);
            }
            this.release_idle_rings();
            this.record_count_since_release += 1;
            this.unanswered_count += 1;
            this.has_unflushed_records = true;
            let generation = this.shared.generation.load(SeqCst);
            let ring = this.shared.memory.get_record_ring();
            Ok(this.records.write_frame(ring, generation, &[record])?)
        });
    }

    /// Publishes the queued records with at most one syscall. What exceeds the ring follows
    /// during later calls of [`Self::poll_output`].
    pub fn flush_records(&mut self) -> Result<(), ChannelError> {
        self.latch_failure(|this| match std::mem::take(&mut this.has_unflushed_records) {
            true => this.publish_records(),
            false => Ok(()),
        })
    }

    /// Lets the process omit the notification of an output that can wait until `horizon`. By then
    /// the caller calls [`Self::take_deferred_output`] until it returns `false`.
    pub fn defer_outputs(&mut self, horizon: GuestTime, includes_effects: bool) {
        self.shared.memory.defers_effects.store(includes_effects.into(), SeqCst);
        self.shared.memory.deferral_horizon.store(horizon.0, SeqCst);
    }

    /// Ends a deferral. Otherwise like [`Self::poll_output`], but it leaves the event descriptor
    /// unread, and so cannot replace that call after an event.
    pub fn take_deferred_output(&mut self, buffer: &mut Vec<u8>) -> Result<bool, ChannelError> {
        self.shared.memory.deferral_horizon.store(0, SeqCst);
        self.latch_failure(|this| this.read_output(buffer))
    }

    /// Returns a descriptor for edge-triggered epoll. After an event, call [`Self::poll_output`]
    /// until it returns `false`.
    pub fn get_event_descriptor(&self) -> BorrowedFd<'_> {
        self.notification.as_fd()
    }

    /// Records an edge-triggered event without `EPOLLHUP`. The calls of [`Self::poll_output`] for that
    /// event then usually make no syscall, and diagnostics may stay unread until the process dies.
    pub fn record_open_event(&mut self) {
        self.is_known_open = self.unread_notification_count < MAX_UNREAD_NOTIFICATION_COUNT;
    }

    /// Sets the mode of the steps that have not started yet.
    pub fn set_step_mode(&mut self, mode: StepMode) {
        // A record is published after this store, so its step sees the mode.
        self.shared.memory.step_mode.store(mode.encode_bits(), Relaxed);
    }

    /// Replaces the content of `buffer` with the next step output, and returns whether there was one.
    pub fn poll_output(&mut self, buffer: &mut Vec<u8>) -> Result<bool, ChannelError> {
        self.latch_failure(|this| {
            if this.read_output(buffer)? {
                return Ok(true);
            }
            let is_closed = !std::mem::take(&mut this.is_known_open) && this.drain_notifications();
            this.publish_records()?;
            match this.read_output(buffer)? {
                false if is_closed => Err(ChannelError::Closed),
                has_output => Ok(has_output),
            }
        })
    }

    /// Removes and returns what the runtime has written to its standard output and error.
    pub fn take_diagnostics(&mut self) -> String {
        String::from_utf8_lossy(std::mem::take(&mut self.diagnostics).make_contiguous())
            .into_owned()
    }

    fn latch_failure<T>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T, ChannelError>,
    ) -> Result<T, ChannelError> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        operation(self).inspect_err(|error| self.failure = Some(error.clone()))
    }

    /// Without an unanswered record, both rings are empty and the process has nothing to write.
    fn release_idle_rings(&mut self) {
        if self.record_count_since_release >= RELEASE_RECORD_COUNT && self.unanswered_count == 0 {
            self.record_count_since_release = 0;
            self.shared.memory.get_record_ring().release_pages();
            self.shared.memory.get_output_ring().release_pages();
        }
    }

    fn publish_records(&mut self) -> Result<(), ChannelError> {
        let memory = &self.shared.memory;
        memory.is_agent_waiting.store(1, SeqCst);
        self.unread_notification_count = self.unread_notification_count.saturating_add(1);
        if self.records.flush_frames(memory.get_record_ring())? {
            memory.wake_process();
        }
        Ok(())
    }

    fn read_output(&mut self, buffer: &mut Vec<u8>) -> Result<bool, ChannelError> {
        let memory = &self.shared.memory;
        loop {
            let outcome =
                self.outputs.read_frame(memory.get_output_ring(), MAX_STEP_OUTPUT_BYTES, buffer)?;
            if outcome.must_wake_writer {
                memory.wake_process();
            }
            let Some(generation) = outcome.generation else { return Ok(false) };
            self.unanswered_count =
                self.unanswered_count.checked_sub(1).ok_or(ChannelError::UnexpectedOutput)?;
            if generation == self.shared.generation.load(SeqCst) {
                return Ok(true);
            }
        }
    }

    /// Empties the pipe, and returns whether the process has closed it.
    fn drain_notifications(&mut self) -> bool {
        self.unread_notification_count = 0;
        let mut space = [MaybeUninit::uninit(); PIPE_READ_BYTES];
        for _ in 0..MAX_PIPE_READ_COUNT {
            match rustix::io::read(&self.notification, &mut space) {
                Err(Errno::AGAIN) => break,
                Ok(([], _)) | Err(_) => return true,
                Ok((bytes, _)) => {
                    self.diagnostics.extend(bytes.iter().filter(|&&byte| byte != 0));
                    let excess = self.diagnostics.len().saturating_sub(MAX_DIAGNOSTIC_BYTES);
                    self.diagnostics.drain(..excess);
                }
            }
        }
        false
    }
}

/// Aborts the program while a call of the [`ControlEnd`] waits for its step.
#[derive(Clone)]
pub struct AbortHandle(Arc<SharedState>);

impl AbortHandle {
    /// Ends the program as the hang timeout does, at a point that no other replica reproduces. The
    /// request is permanent, so the process can then only export its files.
    pub fn abort_program(&self) {
        self.0.memory.is_abort_requested.store(1, SeqCst);
    }
}

/// Sends control requests, which the process serves between steps.
pub struct ControlEnd {
    shared: Arc<SharedState>,
    stream: UnixStream,
}

impl ControlEnd {
    /// Sends `request` and `payload`.
    ///
    /// The process runs no step from the announcement until it has read the request. A request that
    /// fits into the socket is therefore written first, so that no tick waits for a preempted caller.
    pub fn send_request(&mut self, request: &ControlRequest, payload: &[u8]) -> io::Result<()> {
        if payload.len() > MAX_UNANNOUNCED_BYTES {
            self.announce_request();
            return write_message(&self.stream, request, &[payload]);
        }
        let result = write_message(&self.stream, request, &[payload]);
        self.announce_request();
        result
    }

    /// Returns a handle for another thread.
    pub fn create_abort_handle(&self) -> AbortHandle {
        AbortHandle(self.shared.clone())
    }

    /// Returns the stream that carries requests and replies.
    pub fn get_stream(&self) -> &UnixStream {
        &self.stream
    }

    /// Makes the process read one request.
    pub(crate) fn announce_request(&mut self) {
        self.shared.memory.control_request_count.fetch_add(1, SeqCst);
        self.shared.memory.wake_process();
    }

    /// Discards the records that have not started, and the outputs of all records submitted so far.
    pub fn discard_steps(&mut self) {
        let generation = self.shared.generation.fetch_add(1, SeqCst).wrapping_add(1);
        self.shared.memory.generation.store(generation, SeqCst);
    }
}
