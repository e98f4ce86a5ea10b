//! The progress of the local match process, and all state that derives from its steps. Primaries and
//! followers run this same code on the same records.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::codec::{DecodeError, decode_value};
use understudy_protocol::crash::{Crash, MAX_CRASH_BYTES};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::log::{Record, RecordHeader};
use understudy_protocol::output::{MAX_UNREACHABLE_PORT_COUNT, Output, StepOutput, StepStatus};
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec};
use understudy_protocol::queue::trim_queue;
use understudy_protocol::recording;
use understudy_protocol::recording::compute_recorded_digest;
use understudy_protocol::replication::ProgramState;
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::agones::SdkReports;
use super::artifacts::HeldArtifacts;
use super::console_quota::ConsoleQuota;
use super::ending::DeliveryTimes;
use super::environment::{ArtifactKind, Environment, Prerequisites};
use super::memory_scan::MemoryScan;
use super::outbound_metadata::OutboundMetadata;
use super::signals::{SignalCommand, SignalHistory};
use crate::byte_queue::ByteQueue;
use crate::digest::extend_digest;
use crate::quorum::StepResult;
use crate::session::{PlayerSessions, SessionError};

/// The bound on the list of unsupported features. Further ones, and longer names, are not listed.
const MAX_UNSUPPORTED_FEATURE_COUNT: usize = 32;
const MAX_FEATURE_NAME_BYTES: usize = 128;

/// The length to which the reason for an abort is cut, since it becomes part of the arbiter's record.
const MAX_ABORT_REASON_BYTES: usize = 8 << 10;

/// No real step or artifact length reaches this, and sums of smaller values cannot overflow.
const MAX_COUNTER: u64 = 1 << 55;

/// The interval at which the host is asked whether the process is blocked in its running step.
pub(super) const BLOCKED_STEP_TIMEOUT: Duration = Duration::from_millis(50);

/// The reason why a record or a step output is unusable.
#[derive(Debug, thiserror::Error)]
pub(super) enum ExecutionError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Session(#[from] SessionError),
    #[error("expected step {expected}, got step {actual}")]
    UnexpectedStep { expected: Step, actual: Step },
    #[error("the process reported a step that it was not given")]
    UnsolicitedOutput,
}

/// The metadata after the latest executed step that a snapshot carries.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ReplicatedMetadata {
    pub program: Arc<ProgramSpec>,
    pub spare_mode: SpareMode,
    pub header: RecordHeader,
    pub status: StepStatus,
    pub digest: OutputDigest,
    memory_scan: MemoryScan,
    pub committed_step: Step,
    /// Sorted by hash.
    contents: Arc<Vec<ContentReference>>,
    /// The declared ports on which the program does not listen yet.
    pub unopened_ports: Vec<Port>,
    pub unsupported_features: BTreeSet<String>,
    pub unreachable_ports: Vec<Port>,
    /// The latest crash of a process.
    pub crash: Option<Box<Crash>>,
    pub outbound: OutboundMetadata,
    pub artifacts: HeldArtifacts,
    pub console_quota: ConsoleQuota,
    pub delivery_times: DeliveryTimes,
    pub signals: SignalHistory,
    pub sdk_reports: SdkReports,
}

impl ReplicatedMetadata {
    pub fn new(program: ProgramSpec, spare_mode: SpareMode, is_recorded: bool) -> Self {
        let mut artifacts = HeldArtifacts::default();
        if is_recorded {
            artifacts.hold_bytes(ArtifactKind::Recording, Step(0), recording::encode_header);
        }
        Self {
            unopened_ports: program.ports.clone(),
            program: Arc::new(program),
            spare_mode,
            header: RecordHeader::default(),
            status: StepStatus::default(),
            digest: OutputDigest::default(),
            memory_scan: MemoryScan::default(),
            committed_step: Step(0),
            contents: Arc::default(),
            unsupported_features: BTreeSet::new(),
            unreachable_ports: Vec::new(),
            crash: None,
            outbound: OutboundMetadata::default(),
            artifacts,
            console_quota: ConsoleQuota::default(),
            delivery_times: DeliveryTimes::default(),
            signals: SignalHistory::default(),
            sdk_reports: SdkReports::default(),
        }
    }

    /// Returns whether a sequence of steps could have led to these metadata.
    pub fn is_consistent(&self) -> bool {
        let has_long_reason = matches!(&self.status.exit_status,
            Some(ExitStatus::Aborted(reason)) if reason.len() > MAX_ABORT_REASON_BYTES);
        self.header.step == self.status.step
            && (self.committed_step..Step(MAX_COUNTER)).contains(&self.status.step)
            && self.artifacts.is_consistent(MAX_COUNTER)
            && !has_long_reason
    }

    /// Returns a value that changes with each fact that `Replica::get_status` reports.
    fn summarize_status(&self) -> (usize, usize, usize, bool) {
        let failure_count = self.outbound.failures.len();
        (
            self.unsupported_features.len(),
            self.unreachable_ports.len(),
            failure_count,
            self.is_ready(),
        )
    }

    /// Returns whether the program has reported its readiness through the Agones SDK, or if it uses none,
    /// has listened on all its ports.
    pub fn is_ready(&self) -> bool {
        match self.program.agones {
            Some(_) => self.sdk_reports.get_latest_report().is_some_and(|it| it.has_been_ready),
            None => self.unopened_ports.is_empty(),
        }
    }

    pub fn get_prerequisites(&self) -> Prerequisites {
        Prerequisites {
            contents: self.contents.clone(),
            artifact_lengths: self.artifacts.get_committed_lengths(),
        }
    }

    pub fn has_content(&self, content: &ContentReference) -> bool {
        self.contents.binary_search_by_key(&content.hash, |known| known.hash).is_ok()
    }

    /// Keeps each path of equal content, since a later primary compares its own file at each.
    pub fn insert_content(&mut self, content: ContentReference) {
        if let Err(index) = self.contents.binary_search(&content) {
            Arc::make_mut(&mut self.contents).insert(index, content);
        }
    }
}

/// A step that has run locally.
#[derive(Debug, Clone, Copy)]
pub(super) struct ExecutedStep {
    step: Step,
    pub finished_at: HostTime,
    /// The update bytes of all local steps up to this one.
    cumulative_update_bytes: u64,
}

/// What a step means for the replica.
pub(super) struct StepSummary {
    pub result: StepResult,
    pub has_player_output: bool,
    /// Whether a fact has changed that `Replica::get_status` reports.
    pub has_changed_status: bool,
}

/// Any signal may stem from damaged memory, as may a hang or an exceeded limit. Equal results still win a vote.
fn classify_exit(status: Option<&ExitStatus>) -> ProgramState {
    match status {
        None => ProgramState::Running,
        Some(ExitStatus::Exited(_)) => ProgramState::Exited,
        Some(ExitStatus::Signaled(_) | ExitStatus::Aborted(_)) => ProgramState::Crashed,
    }
}

#[derive(Debug)]
pub(super) struct Execution {
    pub metadata: ReplicatedMetadata,
    is_recorded: bool,
    /// The records that the process has been given and has not finished.
    running_records: ByteQueue,
    pub submitted_step: Step,
    /// When the process could start the oldest running record, or else finished the latest.
    pub started_at: HostTime,
    /// When this replica first finished a step whose latest signal was the SIGTERM of a stop.
    pub stop_signaled_at: Option<HostTime>,
    observed_at: HostTime,
    /// Whether the process was blocked in the running step at `observed_at`.
    pub is_blocked: bool,
    /// Consecutive steps from the committed one, or else the snapshot, up to the latest; never empty.
    history: VecDeque<ExecutedStep>,
}

impl Execution {
    pub fn new(now: HostTime, metadata: ReplicatedMetadata, is_recorded: bool) -> Self {
        let step = metadata.status.step;
        let latest = ExecutedStep { step, finished_at: now, cumulative_update_bytes: 0 };
        Self {
            metadata,
            is_recorded,
            running_records: ByteQueue::default(),
            submitted_step: step,
            started_at: now,
            stop_signaled_at: None,
            observed_at: now,
            is_blocked: false,
            history: VecDeque::from([latest]),
        }
    }

    pub fn prefetch_buffers(&self) {
        self.running_records.prefetch_tail();
        self.history.iter().rev().take(2).for_each(prefetch_value);
    }

    pub fn get_executed_step(&self) -> Step {
        self.metadata.status.step
    }

    pub fn is_idle(&self) -> bool {
        self.submitted_step == self.get_executed_step()
    }

    pub fn get_running_byte_count(&self) -> usize {
        self.running_records.get_bytes().len()
    }

    /// Gives the process the record that follows `submitted_step`.
    pub fn submit_record(
        &mut self,
        now: HostTime,
        record: &[u8],
        environment: &mut impl Environment,
    ) {
        if self.is_idle() {
            self.started_at = now;
        }
        self.submitted_step = self.submitted_step.get_next();
        self.running_records.push_record(record);
        environment.submit_record(record);
    }

    /// Applies the output of the oldest running record.
    pub fn apply_output(
        &mut self,
        now: HostTime,
        encoded_output: &[u8],
        sessions: &mut PlayerSessions,
    ) -> Result<StepSummary, ExecutionError> {
        let encoded_record =
            self.running_records.peek_record().ok_or(ExecutionError::UnsolicitedOutput)?;
        let record = Record::decode_bytes(encoded_record)?;
        let mut output = StepOutput::decode_bytes(encoded_output)?;
        let step = record.header.step;
        if output.status.step != step {
            return Err(ExecutionError::UnexpectedStep {
                expected: step,
                actual: output.status.step,
            });
        }

        let metadata = &mut self.metadata;
        let previous_status = metadata.summarize_status();
        let mut has_sdk_report = false;
        for item in output.iterate_outputs() {
            match item? {
                Output::Console { bytes, .. } => {
                    metadata.console_quota.start_step(step, metadata.committed_step);
                    metadata.artifacts.hold_bytes(ArtifactKind::Console, step, |buffer| {
                        metadata.console_quota.admit_bytes(bytes, buffer)
                    });
                }
                Output::Listening(port) => {
                    metadata.unopened_ports.retain(|unopened| *unopened != port)
                }
                Output::Unreachable(port)
                    if metadata.unreachable_ports.len() < MAX_UNREACHABLE_PORT_COUNT =>
                {
                    metadata.unreachable_ports.push(port)
                }
                Output::SdkReport(report) => {
                    metadata.sdk_reports.hold_report(step, decode_value(report)?);
                    has_sdk_report = true;
                }
                Output::Crashed(crash) if crash.len() <= MAX_CRASH_BYTES => {
                    metadata.crash = Some(decode_value(crash)?)
                }
                Output::GatewayNeeded => metadata.outbound.has_needed_gateway = true,
                Output::ConnectionFailed { destination, cause } => {
                    metadata.outbound.add_failure(destination, cause)
                }
                Output::Unsupported(name)
                    if metadata.unsupported_features.len() < MAX_UNSUPPORTED_FEATURE_COUNT
                        && name.len() <= MAX_FEATURE_NAME_BYTES =>
                {
                    metadata.unsupported_features.insert(name.to_owned());
                }
                _ => {}
            }
        }
        let effects = sessions.apply_step(&record, &output)?;
        let digest = extend_digest(metadata.digest, &output);
        if self.is_recorded {
            let digest = compute_recorded_digest(digest, &output.status);
            metadata.artifacts.hold_recording_entry(step, encoded_record, digest);
        }
        if let Some(ExitStatus::Aborted(reason)) = &mut output.status.exit_status {
            reason.truncate(reason.floor_char_boundary(MAX_ABORT_REASON_BYTES));
        }
        let status = &output.status;
        let result = StepResult {
            digest,
            // The next slice waits for the commit of an earlier one.
            has_output: effects.has_player_output || status.has_unfinished_slices || has_sdk_report,
            is_silent: output.encoded_outputs.is_empty() && !status.has_unfinished_slices,
            was_preempted: status.was_preempted,
            program_state: classify_exit(status.exit_status.as_ref()),
            memory_digest: (status.memory_digest)
                .map(|slice| metadata.memory_scan.add_slice(slice, status.memory_digest_cursor)),
        };
        let summary = StepSummary {
            result,
            has_player_output: effects.has_player_output,
            has_changed_status: metadata.summarize_status() != previous_status,
        };
        if status.exit_status.is_some() && metadata.status.exit_status.is_none() {
            metadata.artifacts.hold_bytes(ArtifactKind::Console, step, |buffer| {
                metadata.console_quota.write_tail(step, buffer)
            });
        }
        metadata.signals.apply_record(&record);
        if metadata.signals.get_latest_id() == Some(SignalCommand::TERMINATE.id) {
            self.stop_signaled_at.get_or_insert(now);
        }
        metadata.header = record.header;
        metadata.status = output.status;
        metadata.digest = digest;
        self.is_blocked = false;
        self.history.push_back(ExecutedStep {
            step,
            finished_at: now,
            cumulative_update_bytes: self.get_cumulative_update_bytes()
                + effects.update_bytes as u64,
        });
        self.started_at = now;
        self.running_records.discard_record();
        Ok(summary)
    }

    pub fn get_cumulative_update_bytes(&self) -> u64 {
        self.history.back().map_or(0, |latest| latest.cumulative_update_bytes)
    }

    /// Finds out whether the process is blocked in a long step.
    pub fn observe_process<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let now = context.now;
        // Most steps end before a timer is worth setting.
        if self.is_idle() || now - self.started_at < BLOCKED_STEP_TIMEOUT / 4 {
            return;
        }
        if context.is_due(self.observed_at.max(self.started_at) + BLOCKED_STEP_TIMEOUT) {
            (self.is_blocked, self.observed_at) = (context.environment.is_process_blocked(), now);
        }
    }

    /// Writes the artifacts of the executed steps up to `step`, and forgets the earlier steps.
    pub fn commit_step(&mut self, step: Step, environment: &mut impl Environment) {
        debug_assert!(step <= self.get_executed_step());
        self.metadata.committed_step = step;
        self.metadata.sdk_reports.commit_reports(step);
        self.metadata.artifacts.release_bytes(step, environment);
        while self.history.pop_front_if(|executed| executed.step < step).is_some() {}
    }

    /// Returns the oldest step that has run locally and is not committed.
    pub fn find_oldest_held_step(&self) -> Option<&ExecutedStep> {
        self.history.iter().find(|executed| executed.step > self.metadata.committed_step)
    }

    /// Returns the memory that uncommitted steps take. A step without output counts too.
    pub fn get_held_byte_count(&self) -> u64 {
        self.get_cumulative_update_bytes() - self.history[0].cumulative_update_bytes
            + ((self.history.len() - 1) * size_of::<ExecutedStep>()) as u64
            + self.metadata.artifacts.get_held_byte_count() as u64
    }

    pub fn trim_queues(&mut self) {
        self.running_records.trim_capacity();
        trim_queue(&mut self.history);
    }
}
