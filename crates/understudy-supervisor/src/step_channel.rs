//! The event-loop side of a match process.

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags};
use rustix::process::{WaitId, WaitIdOptions};
use understudy_channel::StepMode;
use understudy_channel::agent::{ChannelError, StepEnd};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;
use understudy_protocol::log::Record;
use understudy_protocol::time::GuestTime;

use crate::ProcessError;
use crate::Progress;
use crate::content_access::{ContentAccess, ContentImporter};
use crate::scheduling::{read_cpu_time, set_urgency};
use crate::services::{ChildHandle, Services};

/// The number of bytes of diagnostics that an error quotes.
const QUOTED_DIAGNOSTIC_BYTES: usize = 1000;

/// Sends records to a match process and receives its step outputs.
///
/// Only [`Self::run_record`] blocks. Dropping the channel kills the process.
pub struct StepChannel {
    end: StepEnd,
    child: Arc<ChildHandle>,
    content_access: Arc<ContentAccess>,
    services: &'static Services,
}

impl StepChannel {
    pub(crate) fn new(
        end: StepEnd,
        child: Arc<ChildHandle>,
        content_access: Arc<ContentAccess>,
        services: &'static Services,
    ) -> Self {
        Self { end, child, content_access, services }
    }

    /// See [`StepEnd::prefetch_state`].
    pub fn prefetch_state(&self) {
        self.end.prefetch_state();
    }

    /// See [`StepEnd::prefetch_rings`].
    pub fn prefetch_rings(&self) {
        self.end.prefetch_rings();
    }

    /// Queues an encoded record. A failure is reported by the next flush or poll.
    pub fn submit_record(&mut self, record: &[u8]) {
        if let Some(content) =
            Record::decode_bytes(record).ok().and_then(|record| record.find_content())
        {
            self.grant_contents(&[content]);
        }
        self.end.submit_record(record);
    }

    /// Lets the process open `contents`. It must precede the load of a snapshot that refers to them.
    pub fn grant_contents(&self, contents: &[ContentReference]) {
        self.content_access.grant_contents(contents);
    }

    /// Returns the cache entries that the process has opened, and whose verification would delay a step.
    pub fn list_large_entries(&self) -> Vec<ContentHash> {
        self.content_access.list_large_entries()
    }

    /// Returns an operation that verifies `entries`, which a restored process would open within a step. It blocks.
    pub fn prepare_preload(&self, entries: Vec<ContentHash>) -> impl FnOnce(&Progress) + use<> {
        let access = self.content_access.clone();
        move |progress| access.preload_entries(&entries, progress)
    }

    /// Returns whether the process waits for the agent to read, verify or import cached content.
    pub fn is_opening_content(&self) -> bool {
        self.content_access.is_opening_content()
    }

    /// Calls `importer` whenever the process asks for content that the cache lacks.
    pub(crate) fn set_content_importer(&self, importer: ContentImporter) {
        self.content_access.set_importer(importer);
    }

    /// Hands the queued records to the process, with one wake-up for all of them.
    pub fn flush_records(&mut self) -> Result<(), ProcessError> {
        self.end.flush_records().map_err(|error| self.describe_failure(error))
    }

    /// Returns a descriptor for edge-triggered epoll. It becomes ready when there is output, when
    /// the process can take more queued records, and when it dies. After an event, call
    /// [`Self::poll_output`] until it returns `false`.
    pub fn get_event_descriptor(&self) -> BorrowedFd<'_> {
        self.end.get_event_descriptor()
    }

    /// Replaces the content of `buffer` with the next encoded step output, and returns whether
    /// there was one. The bytes are untrusted.
    pub fn poll_output(&mut self, buffer: &mut Vec<u8>) -> Result<bool, ProcessError> {
        self.end.poll_output(buffer).map_err(|error| self.describe_failure(error))
    }

    /// See [`StepEnd::record_open_event`].
    pub fn record_open_event(&mut self) {
        self.end.record_open_event();
    }

    /// See [`StepEnd::set_step_mode`].
    pub fn set_step_mode(&mut self, mode: StepMode) {
        self.end.set_step_mode(mode);
    }

    /// See [`StepEnd::defer_outputs`].
    pub fn defer_outputs(&mut self, horizon: GuestTime, includes_effects: bool) {
        self.end.defer_outputs(horizon, includes_effects);
    }

    /// See [`StepEnd::take_deferred_output`].
    pub fn take_deferred_output(&mut self, buffer: &mut Vec<u8>) -> Result<bool, ProcessError> {
        self.end.take_deferred_output(buffer).map_err(|error| self.describe_failure(error))
    }

    /// Submits `record`, waits for the next step output and puts it in `output`.
    pub fn run_record(&mut self, record: &[u8], output: &mut Vec<u8>) -> Result<(), ProcessError> {
        self.submit_record(record);
        self.flush_records()?;
        while !self.poll_output(output)? {
            let descriptor = self.get_event_descriptor();
            // A failed wait only repeats the poll.
            let _ = rustix::event::poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], None);
        }
        Ok(())
    }

    /// Removes and returns the latest text that the runtime itself has printed.
    pub fn take_diagnostics(&mut self) -> String {
        self.end.take_diagnostics()
    }

    /// Makes the process subject to being killed if it uses far more than `limit_bytes`.
    pub fn set_memory_limit(&self, limit_bytes: u64) {
        self.services.limit_memory(self.child.get_id(), limit_bytes);
    }

    /// Sets whether the process runs before other match processes when it wakes. Its share of the CPU stays.
    pub fn set_urgency(&self, is_urgent: bool) {
        set_urgency(self.child.get_id(), is_urgent);
    }

    /// Returns the id of the process on this host.
    pub fn get_process_id(&self) -> u32 {
        self.child.get_raw_id()
    }

    /// Returns the CPU time of the process, unless it has been reaped.
    pub fn read_cpu_time(&self) -> Option<Duration> {
        read_cpu_time(self.get_process_id().cast_signed())
    }

    fn describe_failure(&mut self, error: ChannelError) -> ProcessError {
        if error != ChannelError::Closed {
            return ProcessError::Channel(error);
        }
        // The pipe closes just before the status is available, so the status may be missing.
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = rustix::process::waitid(WaitId::Pid(self.child.get_id()), options);
        let status = status.ok().flatten();
        let mut description =
            match status.map(|status| (status.terminating_signal(), status.exit_status())) {
                Some((Some(signal), _)) => format!("signal {signal}"),
                Some((_, Some(code))) => format!("exit code {code}"),
                _ => error.to_string(),
            };
        let diagnostics = self.take_diagnostics();
        let start = diagnostics
            .ceil_char_boundary(diagnostics.len().saturating_sub(QUOTED_DIAGNOSTIC_BYTES));
        if !diagnostics.is_empty() {
            description += &format!(", after printing {:?}", diagnostics[start..].trim());
        }
        ProcessError::Died(description)
    }
}

impl Drop for StepChannel {
    fn drop(&mut self) {
        self.services.kill_child(&self.child);
    }
}
