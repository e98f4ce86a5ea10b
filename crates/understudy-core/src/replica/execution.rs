//! The progress of the local match process, and all state that derives from its steps. Primaries and
//! followers run this same code on the same records.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::codec::DecodeError;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::log::{Record, RecordHeader};
use understudy_protocol::output::{MAX_UNREACHABLE_PORT_COUNT, Output, StepOutput, StepStatus};
use understudy_protocol::peer::RECENT_CHECK_COUNT;
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec};
use understudy_protocol::queue::trim_queue;
use understudy_protocol::recording;
use understudy_protocol::recording::compute_recorded_digest;
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::HostTime;

use super::artifacts::HeldArtifacts;
use super::console_quota::ConsoleQuota;
use super::ending::DeliveryTimes;
use super::environment::{ArtifactKind, Environment, Prerequisites};
use super::memory_comparison::MemoryScan;
use super::outbound_metadata::OutboundMetadata;
use super::signals::{SignalCommand, SignalHistory};
use super::timeouts::{BLOCKED_STEP_TIMEOUT, MAX_BLOCKED_ALLOWANCE};
use crate::byte_queue::ByteQueue;
use crate::digest::extend_digest;
use crate::session::{PlayerSessions, SessionError};

/// The bound on the list of unsupported features. Further ones, and longer names, are not listed.
const MAX_UNSUPPORTED_FEATURE_COUNT: usize = 32;
const MAX_FEATURE_NAME_BYTES: usize = 128;

/// The length to which the reason for an abort is cut, since it becomes part of the arbiter's record.
const MAX_ABORT_REASON_BYTES: usize = 8 << 10;

/// No real step or artifact length reaches this, and sums of smaller values cannot overflow.
const MAX_COUNTER: u64 = 1 << 55;

/// The number of memory digests kept for comparison. The oldest is dropped.
const MEMORY_DIGEST_COUNT: usize = 4;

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
    pub recent_checks: [u8; RECENT_CHECK_COUNT],
    pub memory_scan: MemoryScan,
    pub committed_step: Step,
    /// Sorted by hash.
    contents: Arc<Vec<ContentReference>>,
    /// The declared ports on which the program does not listen yet.
    pub unopened_ports: Vec<Port>,
    pub unsupported_features: BTreeSet<String>,
    pub unreachable_ports: Vec<Port>,
    pub outbound: OutboundMetadata,
    pub artifacts: HeldArtifacts,
    pub console_quota: ConsoleQuota,
    pub delivery_times: DeliveryTimes,
    pub signals: SignalHistory,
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
            recent_checks: [0; RECENT_CHECK_COUNT],
            memory_scan: MemoryScan::default(),
            committed_step: Step(0),
            contents: Arc::default(),
            unsupported_features: BTreeSet::new(),
            unreachable_ports: Vec::new(),
            outbound: OutboundMetadata::default(),
            artifacts,
            console_quota: ConsoleQuota::default(),
            delivery_times: DeliveryTimes::default(),
            signals: SignalHistory::default(),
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
            self.unopened_ports.is_empty(),
        )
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

/// A step that has run locally, kept until every follower has verified it.
#[derive(Debug, Clone, Copy)]
pub(super) struct ExecutedStep {
    pub step: Step,
    pub digest: OutputDigest,
    pub finished_at: HostTime,
    /// The time that the process took for all local steps up to this one.
    cumulative_work: Duration,
    /// The update bytes of all local steps up to this one.
    pub cumulative_update_bytes: u64,
}

/// What a step means for replication.
pub(super) struct StepSummary {
    pub has_player_output: bool,
    /// Whether a fact has changed that `Replica::get_status` reports.
    pub has_changed_status: bool,
    pub has_just_exited: bool,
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
    /// The part of the running step in which the process or its host was stopped, up to `observed_at`.
    blocked_duration: Duration,
    observed_at: HostTime,
    /// Whether the process was blocked in the running step at `observed_at`.
    pub is_blocked: bool,
    /// The CPU time of the process at the first and the latest observation in the running step.
    cpu_time_samples: Option<(Duration, Duration)>,
    /// Consecutive steps up to the latest executed one; never empty. It starts where the retained log does.
    history: VecDeque<ExecutedStep>,
    /// The latest values of the running memory digest, with their steps.
    pub memory_digests: VecDeque<(Step, u64)>,
}

impl Execution {
    pub fn new(now: HostTime, metadata: ReplicatedMetadata, is_recorded: bool) -> Self {
        let step = metadata.status.step;
        let latest = ExecutedStep {
            step,
            digest: metadata.digest,
            finished_at: now,
            cumulative_work: Duration::ZERO,
            cumulative_update_bytes: 0,
        };
        Self {
            metadata,
            is_recorded,
            running_records: ByteQueue::default(),
            submitted_step: step,
            started_at: now,
            stop_signaled_at: None,
            blocked_duration: Duration::ZERO,
            observed_at: now,
            is_blocked: false,
            cpu_time_samples: None,
            history: VecDeque::from([latest]),
            memory_digests: VecDeque::new(),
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
        let summary = StepSummary {
            has_player_output: effects.has_player_output,
            has_changed_status: metadata.summarize_status() != previous_status,
            has_just_exited: output.status.exit_status.is_some()
                && metadata.status.exit_status.is_none(),
        };
        if summary.has_just_exited {
            metadata.artifacts.hold_bytes(ArtifactKind::Console, step, |buffer| {
                metadata.console_quota.write_tail(step, buffer)
            });
        }
        if let Some(memory_digest) = output.status.memory_digest {
            if self.memory_digests.len() == MEMORY_DIGEST_COUNT {
                self.memory_digests.pop_front();
            }
            let cursor = output.status.memory_digest_cursor;
            let running_digest = metadata.memory_scan.add_slice(memory_digest, cursor);
            self.memory_digests.push_back((step, running_digest));
        }
        metadata.signals.apply_record(&record);
        if metadata.signals.get_latest_id() == Some(SignalCommand::TERMINATE.id) {
            self.stop_signaled_at.get_or_insert(now);
        }
        metadata.header = record.header;
        metadata.status = output.status;
        metadata.digest = digest;
        metadata.recent_checks[step.0 as usize % RECENT_CHECK_COUNT] = digest.0[0];
        self.is_blocked = false;
        self.cpu_time_samples = None;
        let excess =
            std::mem::take(&mut self.blocked_duration).saturating_sub(MAX_BLOCKED_ALLOWANCE);
        self.history.push_back(ExecutedStep {
            step,
            digest,
            finished_at: now,
            cumulative_work: self.get_cumulative_work()
                + (now - self.started_at).saturating_sub(excess),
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

    /// Measures for how long the process is blocked in a long step. The host has run since `running_since`.
    pub fn observe_process(
        &mut self,
        now: HostTime,
        running_since: HostTime,
        environment: &impl Environment,
    ) {
        let since = self.observed_at.max(self.started_at);
        if !self.is_idle() && now - since >= BLOCKED_STEP_TIMEOUT {
            self.is_blocked = environment.is_process_blocked();
            if let Some(cpu_time) = environment.read_process_cpu_time() {
                self.cpu_time_samples.get_or_insert((cpu_time, cpu_time)).1 = cpu_time;
            }
            let blocked_until = if self.is_blocked { now } else { running_since };
            self.blocked_duration += blocked_until - since;
            self.observed_at = now;
        }
    }

    /// Returns the CPU time between the first and the latest observation in the running step.
    pub fn get_step_cpu_milliseconds(&self) -> u16 {
        let (first, latest) = self.cpu_time_samples.unwrap_or_default();
        u16::try_from(latest.saturating_sub(first).as_millis()).unwrap_or(u16::MAX)
    }

    fn get_cumulative_work(&self) -> Duration {
        self.history.back().map_or(Duration::ZERO, |latest| latest.cumulative_work)
    }

    /// Returns the time that the retained steps after `step` have taken here.
    pub fn sum_work_after(&self, step: Step) -> Duration {
        let first = self.find_step(step.max(self.history[0].step));
        first.map_or(Duration::ZERO, |first| self.get_cumulative_work() - first.cumulative_work)
    }

    /// Returns the first step after `step` that had updates or finished after `horizon`. If there is none
    /// yet, it is the step after the latest.
    pub fn find_next_report(&self, step: Step, horizon: HostTime) -> Step {
        let update_bytes = self.find_step(step).unwrap_or(&self.history[0]).cumulative_update_bytes;
        let index = (self.history).partition_point(|it| {
            it.cumulative_update_bytes <= update_bytes && it.finished_at <= horizon
        });
        Step(self.history[0].step.0 + index as u64)
    }

    pub fn find_step(&self, step: Step) -> Option<&ExecutedStep> {
        self.history.get(step.0.checked_sub(self.history.front()?.step.0)? as usize)
    }

    /// Returns the oldest step that has run locally and is not committed.
    pub fn find_oldest_held_step(&self) -> Option<&ExecutedStep> {
        self.find_step(self.metadata.committed_step.get_next())
    }

    /// Returns when the local process began the oldest step that is not committed.
    pub fn find_uncommitted_start(&self) -> Option<HostTime> {
        let Some(held) = self.find_oldest_held_step() else {
            return (!self.is_idle()).then_some(self.started_at);
        };
        let work =
            self.sum_work_after(self.metadata.committed_step) - self.sum_work_after(held.step);
        Some(HostTime(held.finished_at.0.saturating_sub(work.as_nanos() as u64)))
    }

    /// Returns the memory that uncommitted steps take. A step without output counts too.
    pub fn get_held_byte_count(&self) -> u64 {
        let committed = self.find_step(self.metadata.committed_step).unwrap_or(&self.history[0]);
        let step_count = self.get_executed_step().0 - committed.step.0;
        self.get_cumulative_update_bytes() - committed.cumulative_update_bytes
            + step_count * size_of::<ExecutedStep>() as u64
            + self.metadata.artifacts.get_held_byte_count() as u64
    }

    pub fn trim_queues(&mut self) {
        self.running_records.trim_capacity();
        trim_queue(&mut self.history);
    }

    /// Forgets the steps before `step`.
    pub fn trim_history(&mut self, step: Step) {
        let step = step.min(self.get_executed_step());
        while self.history.pop_front_if(|executed| executed.step < step).is_some() {}
    }
}
