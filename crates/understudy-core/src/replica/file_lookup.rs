//! The file requests of a primary, and the faults that keep a host from providing a file.

use std::time::Duration;

use understudy_protocol::files::FileResult;
use understudy_protocol::ids::Step;
use understudy_protocol::log::{Event, RecordWriter};
use understudy_protocol::time::HostTime;

use super::Replica;
use super::advance_context::AdvanceContext;
use super::environment::{Action, Environment};
use super::execution::ReplicatedMetadata;

/// The progress timeout that a driver applies to a file operation or a fetch for which players wait.
pub const URGENT_FILE_TIMEOUT: Duration = Duration::from_millis(250);

const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
enum LookupState {
    #[default]
    Idle,
    Running,
    Resolved(FileResult),
    RetryAt(HostTime),
}

#[derive(Debug, Default)]
pub(super) struct FileLookup {
    state: LookupState,
    /// The step whose request `state` and `fault` belong to. Another primary may have answered it since.
    step: Step,
    /// Why this host cannot answer the request.
    pub fault: Option<String>,
    /// When the first request was answered. In a new match that includes capturing the declared paths.
    first_answered_at: Option<HostTime>,
}

impl FileLookup {
    /// Starts or repeats the lookup for the request in `metadata`, and returns whether it has a result.
    pub fn poll_result<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        metadata: &ReplicatedMetadata,
    ) -> bool {
        let is_due = match self.state {
            LookupState::Running => false,
            _ if self.step != metadata.status.step => true,
            LookupState::Idle => true,
            LookupState::RetryAt(retry_at) => context.is_due(retry_at),
            LookupState::Resolved(_) => return true,
        };
        if let Some(request) = metadata.status.file_request.as_ref().filter(|_| is_due) {
            self.state = LookupState::Running;
            if std::mem::replace(&mut self.step, metadata.status.step) != metadata.status.step {
                self.fault = None;
            }
            let (program, request) = (metadata.program.clone(), request.clone());
            context.environment.perform_action(Action::ResolveFile { program, request });
        }
        false
    }

    pub fn handle_result(&mut self, now: HostTime, result: Result<FileResult, String>) {
        self.fault = result.as_ref().err().cloned();
        self.first_answered_at.get_or_insert(now);
        self.state = result.map_or(LookupState::RetryAt(now + RETRY_DELAY), LookupState::Resolved);
    }

    /// Returns whether the next record has the first result of the capture, which precedes the program.
    pub fn has_finished_capture(&self) -> bool {
        matches!(self.state, LookupState::Resolved(FileResult::ResolvedPaths(_)))
    }

    /// Writes the result, if there is one. It must be the first event of its record.
    /// Returns whether the result refers to content, which the followers must fetch.
    pub fn write_result(
        &mut self,
        metadata: &mut ReplicatedMetadata,
        writer: &mut RecordWriter<'_>,
    ) -> bool {
        let mut has_content = false;
        if self.step == metadata.status.step
            && let LookupState::Resolved(result) = std::mem::take(&mut self.state)
        {
            if let Some(content) = result.get_content() {
                metadata.insert_content(content.clone());
                has_content = true;
            }
            writer.write_event(&Event::FileResult(result));
        }
        has_content
    }

    /// Returns since when the program of a match that began at `started_at` has been able to run, or
    /// `None` while its declared paths are captured. That has a progress deadline of its own.
    pub fn get_program_start(&self, started_at: HostTime) -> Option<HostTime> {
        let is_capturing = matches!(self.state, LookupState::Running);
        self.first_answered_at.or((!is_capturing).then_some(started_at))
    }
}

impl Replica {
    /// Returns whether the next step of this replica needs a file that its host has failed to provide.
    pub(super) fn has_file_fault(&self) -> bool {
        let files = &self.sequencer.files;
        match self.active_epoch {
            Some(_) => files.fault.is_some() && files.step == self.execution.submitted_step,
            None => self.replay.failed_fetch_count > 0,
        }
    }
}
