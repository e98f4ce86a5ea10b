//! The results of the local match process, and their comparison with the digest entries of the log.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::queue::trim_queue;
use understudy_protocol::replication::{
    DigestEntry, Entry, ProcessReport, ProgramState, ScanPosition,
};

use super::log::{Log, LoggedDigest};

/// The number of memory digests that are kept for comparison. The oldest is dropped.
const MEMORY_DIGEST_COUNT: usize = 8;

/// What replication needs to know of a finished step.
#[derive(Debug, Clone, Copy, Default)]
pub struct StepResult {
    /// The running output digest.
    pub digest: OutputDigest,
    /// Whether players wait for the release of this step.
    pub has_output: bool,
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
}

impl Default for History {
    fn default() -> Self {
        Self {
            first_step: Step(0),
            digests: VecDeque::from([OutputDigest::default()]),
            memory_digests: VecDeque::new(),
            program_state: ProgramState::Running,
        }
    }
}

impl History {
    /// Returns the latest step, or `None` if the history is malformed.
    pub fn find_last_step(&self) -> Option<Step> {
        self.first_step.0.checked_add((self.digests.len() as u64).checked_sub(1)?).map(Step)
    }
}

#[derive(Debug, Default)]
pub(super) struct Process {
    pub history: History,
    /// The latest step that the process has been given.
    pub submitted_step: Step,
    pub preempted_step: Option<Step>,
    /// Present until a copy is certified: where the first whole scan of its memory ends.
    pub certification_position: Option<ScanPosition>,
    /// The end of the last entry that has been compared with `history`.
    checked_offset: u64,
    reproduced_offset: u64,
}

impl Process {
    /// Creates the uncertified copy of a process with `history`.
    pub fn from_history(history: History) -> Self {
        let position = history.memory_digests.back().map(|it| it.position).unwrap_or_default();
        let pass_count = position.pass_count.saturating_add(1);
        Self {
            submitted_step: history.find_last_step().expect("the snapshot has been validated"),
            history,
            certification_position: Some(ScanPosition { pass_count, ..position }),
            ..Self::default()
        }
    }

    pub fn get_executed_step(&self) -> Step {
        Step(self.history.first_step.0 + self.history.digests.len() as u64 - 1)
    }

    pub fn is_idle(&self) -> bool {
        self.submitted_step == self.get_executed_step()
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

    /// Records the `result` of the oldest running step.
    pub fn record_result(&mut self, result: &StepResult) {
        assert!(!self.is_idle(), "the process has reported a step that it was not given");
        self.history.digests.push_back(result.digest);
        self.history.program_state = result.program_state;
        let step = self.get_executed_step();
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

    pub fn trim_capacity(&mut self) {
        trim_queue(&mut self.history.digests);
    }

    pub fn create_report(&self) -> ProcessReport {
        ProcessReport {
            step: self.get_executed_step(),
            digest: self.get_latest_digest(),
            program_state: self.history.program_state,
            preempted_step: self.preempted_step,
            checked_offset: self.checked_offset,
            reproduced_offset: self.reproduced_offset,
            memory_digest: self.history.memory_digests.back().map(|it| (it.step, it.digest)),
            certification_position: self.certification_position,
        }
    }
}
