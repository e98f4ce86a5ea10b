//! A deterministic program, and the process that runs it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_core::quorum::StepResult;
use understudy_protocol::ids::OutputDigest;
use understudy_protocol::replication::{ProgramState, ScanPosition};

pub const SLICE_COUNT: usize = 4;

/// What a step does besides changing slice 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Input,
    Tick,
    /// A tick whose output depends on all slices.
    FullTick,
    DigestMemory,
    /// Each process is preempted at another point.
    Preempt,
    Exit,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Record {
    pub step: u64,
    pub nonce: u64,
    pub operation: Operation,
}

fn combine_hashes(first: u64, second: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(first, &second.to_le_bytes())
}

/// The state that a snapshot copies.
#[derive(Debug, Clone, Default)]
pub struct Program {
    pub step: u64,
    pub slices: [u64; SLICE_COUNT],
    /// The running output digests after the steps 1 to `step`.
    pub digests: Vec<u64>,
    /// Whether a fault has changed a slice. The program does not read this.
    pub is_damaged: [bool; SLICE_COUNT],
    /// The first step whose output depends on a damaged slice.
    pub damaged_step: Option<u64>,
    /// The step and the value of each damage and preemption. No other process reproduces those from the log.
    pub perturbations: Vec<(u64, u64)>,
    /// Whether damage to slice 0 makes the next step crash.
    pub crashes_on_damage: bool,
    pub state: ProgramState,
    memory_digest: u64,
    scanned_count: u64,
}

impl Program {
    pub fn get_digest(&self, step: u64) -> u64 {
        step.checked_sub(1).map_or(0, |index| self.digests[index as usize])
    }

    pub fn list_perturbations(&self, last_step: u64) -> impl Iterator<Item = (u64, u64)> {
        self.perturbations.iter().copied().filter(move |(step, _)| *step <= last_step)
    }

    /// `noise` differs between processes, and only a preemption reads it.
    pub fn run_step(&mut self, record: Record, noise: u64) -> StepResult {
        self.step += 1;

        let mut result = StepResult::default();
        if self.state == ProgramState::Running {
            self.apply_operation(record, noise, &mut result);
        }
        if self.is_damaged[0] {
            self.damaged_step.get_or_insert(self.step);
        }
        let digest = combine_hashes(
            self.get_digest(self.step - 1),
            self.slices[0] ^ (self.state as u64) << 62,
        );
        self.digests.push(digest);
        let digest = OutputDigest(u128::from(digest).to_le_bytes());
        StepResult { digest, program_state: self.state, ..result }
    }

    fn apply_operation(&mut self, record: Record, noise: u64, result: &mut StepResult) {
        self.slices[0] = combine_hashes(self.slices[0], record.nonce);
        match record.operation {
            _ if self.is_damaged[0] && self.crashes_on_damage => self.state = ProgramState::Crashed,
            Operation::Input => {}
            Operation::Tick => result.has_output = true,
            Operation::FullTick => {
                self.slices[0] = self.slices.into_iter().fold(0, combine_hashes);
                self.is_damaged[0] = self.is_damaged.contains(&true);
                result.has_output = true;
            }
            Operation::DigestMemory => {
                let slice = self.slices[self.scanned_count as usize % SLICE_COUNT];
                self.memory_digest = combine_hashes(self.memory_digest, slice);
                self.scanned_count += 1;
                let (pass_count, cursor) = (
                    self.scanned_count / SLICE_COUNT as u64,
                    self.scanned_count % SLICE_COUNT as u64,
                );
                result.memory_digest =
                    Some((self.memory_digest, ScanPosition { pass_count, cursor }));
            }
            Operation::Preempt => {
                self.slices[0] = combine_hashes(self.slices[0], noise);
                self.perturbations.push((self.step, noise));
                result.was_preempted = true;
            }
            Operation::Exit => self.state = ProgramState::Exited,
        }
    }
}

#[derive(Debug)]
pub struct Process {
    /// It distinguishes the processes of one replica.
    pub id: u64,
    pub program: Program,
    pub queue: VecDeque<Record>,
    /// Whether the end of the first record in `queue` is scheduled.
    pub is_running: bool,
    pub blocked_until: u64,
}

impl Process {
    pub fn new(id: u64, program: Program) -> Self {
        Self { id, program, queue: VecDeque::new(), is_running: false, blocked_until: 0 }
    }
}
