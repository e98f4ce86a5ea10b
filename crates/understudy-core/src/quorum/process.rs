//! The results of the local match process, and their comparison with the digest entries of the log.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::queue::trim_queue;
use understudy_protocol::replication::{
    DigestEntry, Entry, ProcessReport, ProgramState, ScanPosition,
};

use super::log::{Log, LoggedDigest};

/// The number of memory digests that are kept for comparison. The oldest is dropped.
const MEMORY_DIGEST_COUNT: usize = 8;

/// The number of steps with output that are remembered: the held ticks, and some released ones.
const OUTPUT_STEP_COUNT: usize = 16;

/// What replication needs to know of a finished step.
#[derive(Debug, Clone, Copy, Default)]
pub struct StepResult {
    /// The running output digest.
    pub digest: OutputDigest,
    /// Whether players wait for the release of this step.
    pub has_output: bool,
    /// Whether the process has written no output, so that another one announces this step only with a later one.
    /// A join is output for players all the same.
    pub is_silent: bool,
    /// Whether a thread was preempted at a point that no other process can reproduce.
    pub was_preempted: bool,
    /// The state of the program after the step.
    pub program_state: ProgramState,
    /// If the step has hashed memory: the chained hash of all memory digests, and the end of the slice.
    pub memory_digest: Option<(u64, ScanPosition)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MemoryDigest {
    pub step: Step,
    pub digest: u64,
    pub position: ScanPosition,
}

/// The results that a snapshot carries with the process.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct History {
    /// The step of the first of `digests`.
    first_step: Step,
    /// The running digests of consecutive steps up to the latest. It is never empty.
    digests: VecDeque<OutputDigest>,
    pub memory_digests: VecDeque<MemoryDigest>,
    pub program_state: ProgramState,
    /// The latest step in which this state has won a vote on a preemption. No successor repeats that vote.
    pub won_preemption_step: Step,
}

impl Default for History {
    fn default() -> Self {
        Self {
            first_step: Step(0),
            digests: VecDeque::from([OutputDigest::default()]),
            memory_digests: VecDeque::new(),
            program_state: ProgramState::Running,
            won_preemption_step: Step(0),
        }
    }
}

impl History {
    pub fn get_scan_position(&self) -> ScanPosition {
        self.memory_digests.back().map(|digest| digest.position).unwrap_or_default()
    }

    /// Returns where a whole pass over the memory ends if it begins now.
    pub fn get_pass_end(&self) -> ScanPosition {
        let position = self.get_scan_position();
        ScanPosition { pass_count: position.pass_count.saturating_add(1), ..position }
    }

    /// Returns the latest step, or `None` if the history is malformed.
    pub fn find_last_step(&self) -> Option<Step> {
        self.first_step.0.checked_add((self.digests.len() as u64).checked_sub(1)?).map(Step)
    }
}

/// A record that a process has been given, and that a takeover has dropped from the log.
#[derive(Debug)]
pub(super) struct DroppedRecord {
    pub bytes: Vec<u8>,
    pub has_file: bool,
}

#[derive(Debug, Default)]
pub(super) struct Process {
    pub history: History,
    /// The latest step that the process has been given.
    pub submitted_step: Step,
    /// The records of the steps after the end of the log, up to `submitted_step`. The bound on the log applies.
    pub dropped_records: VecDeque<DroppedRecord>,
    pub preempted_step: Option<Step>,
    /// Whether it was blocked or in a late step when a primary last checked that, and has finished no step since.
    pub is_stalled: bool,
    /// Present until a copy is certified: where the first whole scan of its memory ends.
    pub certification_position: Option<ScanPosition>,
    /// The latest steps that had output. A process reports such a step at once, and others possibly later.
    output_steps: VecDeque<Step>,
    /// The end of the last entry that has been compared with `history`.
    checked_offset: u64,
    reproduced_offset: u64,
}

impl Process {
    /// Creates the uncertified copy of a process with `history`.
    pub fn from_history(history: History) -> Self {
        Self {
            submitted_step: history.find_last_step().expect("the snapshot has been validated"),
            certification_position: Some(history.get_pass_end()),
            history,
            ..Self::default()
        }
    }

    pub fn get_executed_step(&self) -> Step {
        Step(self.history.first_step.0 + self.history.digests.len() as u64 - 1)
    }

    pub fn is_idle(&self) -> bool {
        self.submitted_step == self.get_executed_step()
    }

    pub fn is_ahead_of_log(&self) -> bool {
        !self.dropped_records.is_empty()
    }

    /// Keeps the records after `offset` that it has been given, which `log` is about to drop.
    pub fn keep_dropped_records(&mut self, log: &Log, offset: u64) {
        let entries = log.iterate_entries(offset);
        let entries = entries.take_while(|(end, _)| end.step <= self.submitted_step);
        let records = entries.filter_map(|(_, entry)| match entry {
            Entry::Record(bytes) => Some(DroppedRecord { bytes: bytes.into(), has_file: false }),
            Entry::FileRecord(bytes) => Some(DroppedRecord { bytes: bytes.into(), has_file: true }),
            _ => None,
        });
        self.dropped_records = records.chain(self.dropped_records.drain(..)).collect();
    }

    /// Forgets the dropped records that `log` has again. Returns false if it has another record for one of their steps.
    pub fn match_dropped_records(&mut self, log: &Log) -> bool {
        while let Some(dropped) = self.dropped_records.front() {
            let step = Step(self.submitted_step.0 + 1 - self.dropped_records.len() as u64);
            match log.find_record(step) {
                Some(record) if record == dropped.bytes => self.dropped_records.pop_front(),
                record => return record.is_none(),
            };
        }
        true
    }

    pub fn get_latest_digest(&self) -> OutputDigest {
        self.history.digests[self.history.digests.len() - 1]
    }

    pub fn find_digest(&self, step: Step) -> Option<OutputDigest> {
        let index = step.0.checked_sub(self.history.first_step.0)?;
        self.history.digests.get(index as usize).copied()
    }

    pub fn has_reproduced(&self, entry: &DigestEntry) -> bool {
        self.find_digest(entry.step) == Some(entry.digest)
    }

    /// Returns whether a step in `steps` is known to have had output.
    pub fn has_output_in(&self, steps: RangeInclusive<Step>) -> bool {
        self.output_steps.iter().any(|step| steps.contains(step))
    }

    /// Records the `result` of the oldest running step.
    pub fn record_result(&mut self, result: &StepResult) {
        assert!(!self.is_idle(), "the process has reported a step that it was not given");
        self.history.digests.push_back(result.digest);
        (self.history.program_state, self.is_stalled) = (result.program_state, false);
        let step = self.get_executed_step();
        if result.has_output && !result.is_silent {
            if self.output_steps.len() >= OUTPUT_STEP_COUNT {
                self.output_steps.pop_front();
            }
            self.output_steps.push_back(step);
        }
        if result.was_preempted {
            self.preempted_step.get_or_insert(step);
        }
        if let Some((digest, position)) = result.memory_digest {
            let memory_digests = &mut self.history.memory_digests;
            if memory_digests.len() >= MEMORY_DIGEST_COUNT {
                memory_digests.pop_front();
            }
            memory_digests.push_back(MemoryDigest { step, digest, position });
        }
    }

    /// Compares the further digest entries whose steps have run, and passes the equal ones to `visit`.
    pub fn check_entries(&mut self, log: &Log, mut visit: impl FnMut(LoggedDigest)) {
        let executed_step = self.get_executed_step();
        for (end, entry) in log.iterate_entries(self.checked_offset) {
            match entry {
                Entry::Digest(entry) if entry.step > executed_step => return,
                Entry::Digest(entry) if self.has_reproduced(&entry) => {
                    self.reproduced_offset = end.position.offset;
                    visit(LoggedDigest { position: end.position, entry });
                }
                _ => {}
            }
            self.checked_offset = end.position.offset;
        }
    }

    /// Forgets the comparisons, since the entries at those offsets may be replaced.
    pub fn reset_checks(&mut self) {
        (self.checked_offset, self.reproduced_offset) = (0, 0);
    }

    /// Forgets the digests before `step`.
    pub fn discard_history(&mut self, step: Step) {
        while self.history.first_step < step && self.history.digests.len() > 1 {
            self.history.digests.pop_front();
            self.history.first_step = self.history.first_step.get_next();
        }
    }

    pub fn prefetch_history(&self) {
        self.history.digests.back().into_iter().for_each(prefetch_value);
        self.history.memory_digests.back().into_iter().for_each(prefetch_value);
        self.output_steps.back().into_iter().for_each(prefetch_value);
    }

    pub fn trim_capacity(&mut self) {
        trim_queue(&mut self.history.digests);
    }

    pub fn create_report(&self) -> ProcessReport {
        ProcessReport {
            step: self.get_executed_step(),
            running_step_count: (self.submitted_step.0 - self.get_executed_step().0)
                .try_into()
                .unwrap_or(u32::MAX),
            digest: self.get_latest_digest(),
            program_state: self.history.program_state,
            preempted_step: self.preempted_step,
            checked_offset: self.checked_offset,
            reproduced_offset: self.reproduced_offset,
            memory_digest: self.history.memory_digests.back().map(|it| (it.step, it.digest)),
            certification_position: self.certification_position,
            is_ahead_of_log: self.is_ahead_of_log(),
        }
    }
}
