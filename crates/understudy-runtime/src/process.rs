//! The whole state of a match process, and its interface to the step channel.

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};
use understudy_kernel::identity::{INIT_PROCESS_ID, get_first_process_id};
use understudy_kernel::{
    FileHandle, IndexSource, Kernel, ProcessId, ProcessTable, Time, WrittenEntry,
};
use understudy_protocol::codec::DecodeError;
use understudy_protocol::ids::Step;
use understudy_protocol::log::{Event, MachineVersion, Record};
use understudy_protocol::output::StepStatus;
use understudy_protocol::prefetch::PrefetchList;
use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_protocol::time::GuestTime;

use crate::clock::Clock;
use crate::code::ScanCache;
use crate::computation::Computation;
use crate::computation::profiler::Profiler;
use crate::cpu::cpuid::{HostCpu, get_host_cpu};
use crate::executor::Executor;
use crate::futex::Futexes;
use crate::memory::{AddressSpace, ContentSource};
use crate::processes::{FIRST_SPACE_ID, GuestProcess, Space};
use crate::start_up::StartUp;
use crate::threads::Scheduler;
use crate::translator::Translator;

/// The reason why a record cannot run or a state cannot resume.
#[derive(Debug, thiserror::Error)]
pub enum ProcessError {
    #[error("the record is malformed: {0}")]
    Malformed(#[from] DecodeError),
    #[error("expected the record of step {expected}, got step {actual}")]
    UnexpectedStep { expected: Step, actual: Step },
    #[error("the first record does not start a program")]
    MissingStart,
    #[error("the match started on CPU {expected:?}, but this host has {actual:?}")]
    IncompatibleCpu { expected: Box<HostCpu>, actual: Box<HostCpu> },
}

/// What a step reports, besides its outputs.
#[derive(Debug)]
pub struct StepResult {
    pub status: StepStatus,
    /// Whether the record asks for `status.memory_digest`, which the caller fills.
    pub wants_memory_digest: bool,
}

/// The state of the started program that is neither memory nor descriptors.
#[derive(Debug, Serialize, Deserialize)]
pub struct Task {
    /// The program, until it is loaded. Loading takes a step for each file request.
    pub unloaded_program: Option<Box<ProgramSpec>>,
    pub machine_version: MachineVersion,
    /// Whether the log must replay, so that the CPU timer may preempt no thread.
    pub is_recorded: bool,
    /// The processes and their memory. Each table dereferences to the entry of the selected process.
    pub process: ProcessTable<GuestProcess>,
    pub space: ProcessTable<Space>,
    /// The process that gets the stop signal, and whose exit ends the match.
    pub first_process_id: ProcessId,
    pub has_created_process: bool,
    /// The time until which no thread yields to a process whose memory is parked.
    pub residency_end: GuestTime,
    #[serde(skip)]
    pub scan_cache: ScanCache,
    pub threads: Scheduler,
    pub futexes: Futexes,
    /// Whether the kernel has yet to learn of a signal that only a signal descriptor can take.
    pub has_new_blocked_signal: bool,
    pub clock: Clock,
    pub computation: Computation,
    /// Whether the last step ended because the clock had run ahead of its sample.
    pub is_waiting_for_real_time: bool,
    pub start_up: StartUp,
    pub random: ChaCha20Rng,
    pub hang_timeout_seconds: u32,
    pub exit_status: Option<ExitStatus>,
    host_cpu: HostCpu,
}

/// Everything that a snapshot holds besides the pages of the regions.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Process {
    step: Step,
    pub memory: AddressSpace,
    /// `None` before step 1.
    program: Option<Box<(Kernel, Task)>>,
    /// The measurements of this host, which a snapshot omits.
    #[serde(skip)]
    profiler: Profiler,
    #[serde(skip)]
    translator: Translator,
}

impl Process {
    /// Creates a process that expects step 1.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the last step that ran.
    pub fn get_step(&self) -> Step {
        self.step
    }

    /// Sets whether the next steps report their CPU time.
    pub fn set_profiling(&mut self, is_enabled: bool) {
        self.profiler.is_suspended = !is_enabled;
    }

    /// Keeps work that the runtime does between two steps out of their measurements.
    pub fn record_other_work(&mut self) {
        self.profiler.clock.record_other_work();
    }

    /// Runs `record` until every thread waits, and appends the encoded outputs to `outputs`.
    pub fn run_step(
        &mut self,
        record: &Record<'_>,
        content: &mut dyn ContentSource,
        outputs: &mut Vec<u8>,
    ) -> Result<StepResult, ProcessError> {
        let (expected, actual) = (self.step.get_next(), record.header.step);
        if actual != expected {
            return Err(ProcessError::UnexpectedStep { expected, actual });
        }
        if self.program.is_none() {
            self.start_program(record)?;
        }
        self.step = actual;
        let (kernel, task) = self.program.as_deref_mut().ok_or(ProcessError::MissingStart)?;
        Ok(Executor::new(
            Some(kernel),
            task,
            &mut self.memory,
            content,
            outputs,
            &mut self.profiler,
            &mut self.translator,
        )
        .run_step(record)?)
    }

    /// Adds the memory that the next step will probably touch to `list`.
    pub fn list_working_set(&self, list: &mut PrefetchList) {
        if let Some((kernel, task)) = self.program.as_deref() {
            list.add_value(self);
            task.list_working_set(list);
            kernel.list_working_set(list);
        }
    }

    fn start_program(&mut self, record: &Record<'_>) -> Result<(), ProcessError> {
        let Some(Event::Start { program, seed }) = record.iterate_events().next().transpose()?
        else {
            return Err(ProcessError::MissingStart);
        };
        let machine_version = record.get_machine_version();
        self.memory = AddressSpace::new(program.memory_limit_bytes, machine_version);
        let mut kernel = Kernel::new(&program, machine_version, record.header.wall_time);
        let now = Time { monotonic: record.header.time, wall: record.header.wall_time };
        kernel.start_agones_server(&program, now);
        let id = get_first_process_id(&program);
        let parent_id = if id == INIT_PROCESS_ID { 0 } else { INIT_PROCESS_ID };
        let task = Task {
            machine_version,
            is_recorded: false,
            process: ProcessTable::new(id, GuestProcess::new(id, parent_id, record.header.time)),
            space: ProcessTable::new(FIRST_SPACE_ID, Space::default()),
            first_process_id: id,
            has_created_process: false,
            residency_end: GuestTime(0),
            scan_cache: ScanCache::default(),
            threads: Scheduler::default(),
            futexes: Futexes::default(),
            has_new_blocked_signal: false,
            clock: Clock::new(id),
            computation: Computation::new(machine_version),
            is_waiting_for_real_time: false,
            start_up: StartUp::default(),
            random: ChaCha20Rng::from_seed(seed),
            hang_timeout_seconds: program.hang_timeout_seconds,
            exit_status: None,
            host_cpu: get_host_cpu().clone(),
            unloaded_program: Some(program),
        };
        self.program = Some(Box::new((kernel, task)));
        Ok(())
    }

    /// Prepares a deserialised process whose pages are in place, if this host can continue it.
    pub fn resume_after_restore(&mut self) -> Result<(), ProcessError> {
        match self.program.as_deref() {
            Some((_, task)) if task.host_cpu != *get_host_cpu() => {
                Err(ProcessError::IncompatibleCpu {
                    expected: Box::new(task.host_cpu.clone()),
                    actual: Box::new(get_host_cpu().clone()),
                })
            }
            _ => {
                self.memory.join_aliases();
                Ok(())
            }
        }
    }

    /// Returns the files that the program created or changed, parents before children.
    pub fn list_written_files(&self, indexes: &mut dyn IndexSource) -> Vec<WrittenEntry> {
        self.program
            .as_deref()
            .map(|(kernel, _)| kernel.list_written_files(indexes))
            .unwrap_or_default()
    }

    /// Returns the first offset of a written file from `offset` on that is not known to be in a hole.
    pub fn find_data_offset(&self, file: FileHandle, offset: u64) -> Option<u64> {
        self.program.as_deref()?.0.find_data_offset(file, offset)
    }

    /// Reads from `offset` of a written file, and returns the count, which is short only at the end.
    pub fn read_written_file(
        &mut self,
        file: FileHandle,
        offset: u64,
        buffer: &mut [u8],
        content: &mut dyn ContentSource,
    ) -> usize {
        let Some((kernel, task)) = self.program.as_deref_mut() else { return 0 };
        let mut outputs = Vec::new();
        let mut guest = Executor::new(
            None,
            task,
            &mut self.memory,
            content,
            &mut outputs,
            &mut self.profiler,
            &mut self.translator,
        );
        kernel.read_file(&mut guest, file, offset, buffer)
    }
}
