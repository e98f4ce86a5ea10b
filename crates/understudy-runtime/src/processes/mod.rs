//! The processes of the program, from machine version 5 on. Earlier versions have exactly one.
//!
//! They share one scheduler and one host address space. Each table has a selected entry, on which the syscall
//! handlers act: that of the current thread, or briefly that of the receiver of a signal.

mod creation;
mod exit;
mod job_control;
mod layout;
mod residency;

use serde::{Deserialize, Serialize};
use understudy_kernel::{ProcessId, ThreadId};
use understudy_protocol::log::MachineVersion;
use understudy_protocol::time::GuestTime;

pub use self::creation::CloneRequest;
pub use self::layout::Layout;
use crate::code::CodePatches;
use crate::executor::Executor;
use crate::loader::Image;
use crate::memory::SpaceId;
use crate::signals::ProcessSignals;
use crate::syscalls::Attributes;
use crate::threads::Thread;
use crate::timers::Timers;

/// The bound on processes, including zombies. Beyond it `fork` returns `EAGAIN`.
pub const MAX_PROCESS_COUNT: usize = 256;

/// The space of the first program.
pub const FIRST_SPACE_ID: SpaceId = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProcessState {
    Running,
    Stopped,
    /// It has no threads, memory or descriptors, and its parent has yet to wait for it.
    Zombie,
}

/// A change of the state of a child, as `wait4` and `SIGCHLD` report it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateChange {
    Exited(u8),
    Killed(u8),
    Stopped(u8),
    Continued,
}

impl StateChange {
    /// Returns `si_code` and `si_status`.
    pub fn get_signal_fields(self) -> (i32, u8) {
        match self {
            Self::Exited(code) => (libc::CLD_EXITED, code),
            Self::Killed(signal) => (libc::CLD_KILLED, signal),
            Self::Stopped(signal) => (libc::CLD_STOPPED, signal),
            Self::Continued => (libc::CLD_CONTINUED, libc::SIGCONT as u8),
        }
    }

    /// Returns the status word of `wait4`.
    pub fn encode_status(self) -> i32 {
        match self {
            Self::Exited(code) => libc::W_EXITCODE(code.into(), 0),
            Self::Killed(signal) => signal.into(),
            Self::Stopped(signal) => libc::W_STOPCODE(signal.into()),
            Self::Continued => 0xffff,
        }
    }
}

/// The state that the threads of one process share, apart from memory, descriptors and credentials.
#[derive(Debug, Serialize, Deserialize)]
pub struct GuestProcess {
    pub signals: ProcessSignals,
    pub timers: Timers,
    pub attributes: Attributes,
    /// The match need not contain that process.
    pub parent_id: ProcessId,
    pub group_id: ProcessId,
    pub session_id: ProcessId,
    /// Outdated for a zombie.
    pub space_id: SpaceId,
    pub state: ProcessState,
    /// The change that no `wait4` has returned yet.
    pub unreported_change: Option<StateChange>,
    /// The signal that its exit sends to its parent, or 0.
    pub exit_signal: i32,
    /// The signal that it gets when its parent exits, or 0.
    pub parent_death_signal: i32,
    /// Whether it adopts the orphans among its descendants.
    pub is_subreaper: bool,
    /// Whether it has called `execve`, after which its parent cannot change its group.
    pub has_executed: bool,
    /// The thread that waits in `vfork` until this process calls `execve` or exits.
    vfork_caller: Option<ThreadId>,
    /// The CPU time of the children that it has waited for.
    pub children_cpu_nanoseconds: u64,
    pub start_time: GuestTime,
    /// The name that its main thread had when the process exited.
    pub zombie_name: [u8; 16],
    /// The signal and the time of the latest crash of a descendant.
    pub descendant_crash: Option<(i32, GuestTime)>,
}

impl GuestProcess {
    /// Creates the leader `id` of a new session.
    pub fn new(id: ProcessId, parent_id: ProcessId, start_time: GuestTime) -> Self {
        Self {
            signals: ProcessSignals::default(),
            timers: Timers::default(),
            attributes: Attributes::default(),
            parent_id,
            group_id: id,
            session_id: id,
            space_id: FIRST_SPACE_ID,
            state: ProcessState::Running,
            unreported_change: None,
            exit_signal: libc::SIGCHLD,
            parent_death_signal: 0,
            is_subreaper: false,
            has_executed: false,
            vfork_caller: None,
            children_cpu_nanoseconds: 0,
            start_time,
            zombie_name: [0; 16],
            descendant_crash: None,
        }
    }
}

/// The state that describes the memory of a process. A child of `vfork` shares that of its parent.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Space {
    pub layout: Layout,
    pub image: Image,
    pub code: CodePatches,
}

impl Executor<'_> {
    pub fn supports_child_processes(&self) -> bool {
        self.task.machine_version >= MachineVersion::Fifth
    }

    /// Returns the id of the selected process.
    pub fn get_process_id(&self) -> ProcessId {
        self.task.process.get_selected_id()
    }

    /// Returns the threads of the selected process, in the order of their ids.
    pub fn iterate_own_threads(&self) -> impl Iterator<Item = &Thread> {
        self.task.threads.iterate_process_threads(self.get_process_id())
    }

    pub fn list_own_thread_ids(&self) -> Vec<ThreadId> {
        self.iterate_own_threads().map(|thread| thread.id).collect()
    }

    /// Returns the process that has the id `id`, or that has a thread with this id.
    pub fn find_process_id(&mut self, id: ThreadId) -> Option<ProcessId> {
        match self.task.process.get(id) {
            Some(_) => Some(id),
            None => self.task.threads.find_thread(id).map(|thread| thread.process_id),
        }
    }

    /// Makes the handlers act on the process `id`, which is no zombie. Its memory may be parked.
    pub fn select_process(&mut self, id: ProcessId) {
        let task = &mut *self.task;
        task.process.select_entry(id);
        task.space.select_entry(task.process.space_id);
        task.clock.switch_process(id);
        self.get_kernel().select_process(id);
    }

    /// Selects the process of the current thread and makes its memory resident. Returns false if that thread
    /// cannot run.
    #[inline]
    pub fn enter_current_process(&mut self) -> bool {
        !self.task.has_created_process || self.switch_to_current_process()
    }

    fn switch_to_current_process(&mut self) -> bool {
        let id = self.task.threads.get_current().process_id;
        if id != self.get_process_id() {
            self.select_process(id);
        }
        if self.task.process.state == ProcessState::Stopped {
            self.task.threads.take_preemption();
            self.task.threads.block_current(None);
            return false;
        }
        self.make_space_resident()
    }

    /// Returns whether the current thread has siblings, or a thread of another process may need a turn before the
    /// current one makes a syscall. A parent that waits for its child does not, nor does the reader of an empty pipe.
    #[inline]
    pub fn has_competing_thread(&self) -> bool {
        let threads = &self.task.threads;
        threads.get_thread_count() > 1
            && (self.iterate_own_threads().nth(1).is_some()
                || threads.iterate_runnable_threads().nth(1).is_some()
                || threads.get_next_wake_time().is_some()
                || self.has_external_wake_source())
    }
}
