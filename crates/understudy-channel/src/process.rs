//! The end of the channel inside the match process.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use understudy_protocol::log::MAX_RECORD_BYTES;
use understudy_protocol::prefetch::PrefetchList;
use understudy_protocol::time::GuestTime;

use crate::agent::ProcessDescriptors;
use crate::content::ContentClient;
use crate::descriptors::receive_message;
use crate::frames::{FrameReader, FrameWriter};
use crate::shared_memory::SharedMemory;
use crate::step_mode::StepMode;

/// The capacity that the record buffer keeps after a large record.
const RETAINED_BUFFER_BYTES: usize = 64 << 10;

/// The largest number of step outputs that share one notification.
const MAX_UNANNOUNCED_OUTPUT_COUNT: u32 = 16;

/// The memory of the channel from [`ProcessChannel::connect_agent`].
static AGENT_MEMORY: OnceLock<Arc<SharedMemory>> = OnceLock::new();

/// Returns whether the agent of this process has called [`crate::agent::AbortHandle::abort_program`].
pub fn is_abort_requested() -> bool {
    AGENT_MEMORY.get().is_some_and(|memory| memory.is_abort_requested.load(SeqCst) != 0)
}

/// What the agent asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Request {
    /// Run the record in the buffer, and answer with one [`ProcessChannel::send_output`].
    Record,
    /// Serve one request from [`ProcessChannel::get_control_stream`].
    Control,
}

/// How soon the agent must learn of a step output.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Urgency {
    /// Whether the step has done more than consume inputs. If not, the agent is not woken while
    /// further records are ready to run.
    pub has_effects: bool,
    /// Whether the next step will probably take too long for a batch to wait for it.
    pub is_long: bool,
    /// The agent is not woken if it has promised to read the output by this time anyway.
    pub deadline: GuestTime,
}

/// The process end. It reads no clock, so it works while `rdtsc` traps.
pub struct ProcessChannel {
    memory: Arc<SharedMemory>,
    control: UnixStream,
    notification: OwnedFd,
    records: FrameReader,
    /// Its backlog holds at most one step output: no record is read until it is empty.
    outputs: FrameWriter,
    unannounced_output_count: u32,
    record_generation: u32,
    control_request_count: u32,
    prefetch_list: PrefetchList,
}

impl ProcessChannel {
    /// Connects to the agent through the standard input and error of this process.
    pub fn connect_agent() -> io::Result<(Self, ContentClient)> {
        let (channel, content) = Self::from_descriptors(ProcessDescriptors {
            control: rustix::stdio::stdin().try_clone_to_owned()?,
            notification: rustix::stdio::stderr().try_clone_to_owned()?,
        })?;
        AGENT_MEMORY.get_or_init(|| channel.memory.clone());
        Ok((channel, content))
    }

    /// Connects to the agent end that created `descriptors`.
    pub fn from_descriptors(descriptors: ProcessDescriptors) -> io::Result<(Self, ContentClient)> {
        let (_, [memory, content]) = receive_message(descriptors.control.as_fd())?;
        let channel = Self {
            memory: Arc::new(SharedMemory::map_file(memory.as_fd())?),
            control: descriptors.control.into(),
            notification: descriptors.notification,
            records: FrameReader::default(),
            outputs: FrameWriter::default(),
            unannounced_output_count: 0,
            record_generation: 0,
            control_request_count: 0,
            prefetch_list: PrefetchList::default(),
        };
        Ok((channel, ContentClient(Rc::new(content))))
    }

    /// Sleeps until the agent asks for something. For [`Request::Record`], the encoded record
    /// replaces the content of `record`. An error means that the process must exit.
    pub fn receive_request(&mut self, record: &mut Vec<u8>) -> io::Result<Request> {
        record.clear();
        record.shrink_to(RETAINED_BUFFER_BYTES);
        loop {
            if let Some(request) = self.poll_request(record)? {
                return Ok(request);
            }
            // Work that is published after this store finds the flag set and wakes the futex.
            self.memory.is_process_sleeping.store(1, SeqCst);
            if let Some(request) = self.poll_request(record)? {
                self.memory.is_process_sleeping.store(0, SeqCst);
                return Ok(request);
            }
            self.memory.wait_for_wake_up();
            self.memory.get_record_ring().prefetch_start();
            self.memory.get_output_ring().prefetch_start();
            self.prefetch_list.prefetch_lines();
        }
    }

    /// Sends the concatenation of `parts` as the output of the latest record. It never blocks: what
    /// exceeds the ring is sent during the next [`Self::receive_request`].
    pub fn send_output(&mut self, parts: &[&[u8]], urgency: Urgency) -> io::Result<()> {
        let ring = self.memory.get_output_ring();
        self.outputs.write_frame(ring, self.record_generation, parts).map_err(io::Error::other)?;
        self.outputs.flush_frames(ring).map_err(io::Error::other)?;
        // The agent clears the horizon before it reads the ring, so one end sees the store of the other.
        if (1..=urgency.deadline.0).contains(&self.memory.deferral_horizon.load(SeqCst))
            && (!urgency.has_effects || self.memory.defers_effects.load(SeqCst) != 0)
        {
            return Ok(());
        }
        self.unannounced_output_count += 1;
        let is_urgent =
            urgency.has_effects && (urgency.is_long || !self.get_step_mode().is_batched);
        if is_urgent || self.unannounced_output_count == MAX_UNANNOUNCED_OUTPUT_COUNT {
            self.notify_agent()?;
        }
        Ok(())
    }

    /// Returns whether the agent has sent a record after the latest one that was received.
    pub fn has_next_record(&self) -> bool {
        self.records.has_unread_bytes(self.memory.get_record_ring())
    }

    /// Returns the mode that the agent has set.
    pub fn get_step_mode(&self) -> StepMode {
        StepMode::from_bits(self.memory.step_mode.load(SeqCst))
    }

    /// Returns the addresses that are prefetched whenever the process wakes.
    pub fn get_prefetch_list(&mut self) -> &mut PrefetchList {
        &mut self.prefetch_list
    }

    /// Returns the socket that carries control requests and their replies.
    pub fn get_control_stream(&self) -> &UnixStream {
        &self.control
    }

    pub(crate) fn poll_request(&mut self, record: &mut Vec<u8>) -> io::Result<Option<Request>> {
        if self.outputs.flush_frames(self.memory.get_output_ring()).map_err(io::Error::other)? {
            self.notify_agent()?;
        }
        let request = self.read_request(record)?;
        if request != Some(Request::Record) && self.unannounced_output_count > 0 {
            self.notify_agent()?;
        }
        Ok(request)
    }

    fn read_request(&mut self, record: &mut Vec<u8>) -> io::Result<Option<Request>> {
        if self.memory.control_request_count.load(SeqCst) != self.control_request_count {
            self.control_request_count = self.control_request_count.wrapping_add(1);
            return Ok(Some(Request::Control));
        }
        while self.outputs.get_backlog_bytes() == 0 {
            let outcome = self
                .records
                .read_frame(self.memory.get_record_ring(), MAX_RECORD_BYTES, record)
                .map_err(io::Error::other)?;
            if outcome.must_wake_writer {
                self.notify_agent()?;
            }
            let Some(generation) = outcome.generation else { break };
            if generation == self.memory.generation.load(SeqCst) {
                self.record_generation = generation;
                return Ok(Some(Request::Record));
            }
        }
        Ok(None)
    }

    fn notify_agent(&mut self) -> io::Result<()> {
        self.unannounced_output_count = 0;
        if self.memory.is_agent_waiting.swap(0, SeqCst) != 0 {
            rustix::io::retry_on_intr(|| rustix::io::write(&self.notification, &[0]))?;
        }
        Ok(())
    }
}
