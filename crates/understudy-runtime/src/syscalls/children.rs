//! Syscalls that wait for children, and those for process groups and sessions.

use understudy_kernel::{Errno, ProcessId};

use super::time::encode_usage;
use super::{Action, Arguments, EINVAL, EPERM, ESRCH, SUCCESS, SyscallResult};
use crate::executor::Executor;
use crate::processes::{GuestProcess, ProcessState, StateChange};
use crate::threads::{Wait, WaitKind};

const ECHILD: Errno = Errno(libc::ECHILD);
const CHILD_KIND_OPTIONS: i32 = libc::__WALL | libc::__WCLONE | libc::__WNOTHREAD;
const WAIT4_OPTIONS: i32 = libc::WNOHANG | libc::WUNTRACED | libc::WCONTINUED | CHILD_KIND_OPTIONS;
const EVENT_OPTIONS: i32 = libc::WEXITED | libc::WSTOPPED | libc::WCONTINUED;

const WAIT_FOR_CHILD: SyscallResult =
    Ok(Action::Block(Wait { kind: WaitKind::Child, deadline: None }));

/// The processes that a syscall names.
#[derive(Debug, Clone, Copy)]
pub(super) enum ProcessSelector {
    All,
    Process(ProcessId),
    Group(ProcessId),
}

impl ProcessSelector {
    pub(super) fn matches_process(self, id: ProcessId, process: &GuestProcess) -> bool {
        match self {
            Self::All => true,
            Self::Process(selected_id) => id == selected_id,
            Self::Group(group_id) => process.group_id == group_id,
        }
    }
}

fn get_event_option(change: StateChange) -> i32 {
    match change {
        StateChange::Exited(_) | StateChange::Killed(_) => libc::WEXITED,
        StateChange::Stopped(_) => libc::WSTOPPED,
        StateChange::Continued => libc::WCONTINUED,
    }
}

impl Executor<'_> {
    /// Decodes the `pid` argument of `wait4` and `kill`.
    pub(super) fn decode_selector(&self, id: u64) -> ProcessSelector {
        match id as i32 {
            -1 => ProcessSelector::All,
            0 => ProcessSelector::Group(self.task.process.group_id),
            id @ ..0 => ProcessSelector::Group(id.unsigned_abs()),
            id => ProcessSelector::Process(id as ProcessId),
        }
    }

    /// Returns a child with a change that `options` select, `None` if one may still have such a change, or `ECHILD`.
    fn find_changed_child(
        &self,
        selector: ProcessSelector,
        options: i32,
    ) -> Result<Option<(ProcessId, StateChange)>, Errno> {
        let is_selected = |&(id, child): &(ProcessId, &GuestProcess)| {
            let is_clone = child.exit_signal != libc::SIGCHLD;
            child.parent_id == self.get_process_id()
                && selector.matches_process(id, child)
                && (options & libc::__WALL != 0 || is_clone == (options & libc::__WCLONE != 0))
                && (options & libc::WEXITED != 0 || child.state != ProcessState::Zombie)
        };
        let mut children = self.task.process.iterate_entries().filter(is_selected).peekable();
        children.peek().ok_or(ECHILD)?;
        Ok(children.find_map(|(id, child)| {
            let change = child.unreported_change?;
            (options & get_event_option(change) != 0).then_some((id, change))
        }))
    }

    /// Marks the change of the child `id` as reported, which removes a zombie.
    fn consume_change(&mut self, id: ProcessId) {
        let cpu_nanoseconds = self.get_total_cpu_time(id);
        let child = self.task.process.get_mut(id).expect("the caller has found the child");
        child.unreported_change = None;
        if child.state == ProcessState::Zombie {
            let total = &mut self.task.process.children_cpu_nanoseconds;
            *total = total.saturating_add(cpu_nanoseconds);
            self.remove_zombie(id);
        }
    }

    pub(super) fn handle_wait4(&mut self, arguments: Arguments) -> SyscallResult {
        let [id, status_address, options, usage_address, ..] = arguments;
        let options = options as i32;
        if options & !WAIT4_OPTIONS != 0 {
            return Err(EINVAL);
        }
        let selector = self.decode_selector(id);
        let Some((id, change)) = self.find_changed_child(selector, options | libc::WEXITED)? else {
            return match options & libc::WNOHANG {
                0 => WAIT_FOR_CHILD,
                _ => Ok(Action::ReturnFromEmptyPoll(0)),
            };
        };
        let usage = encode_usage(self.get_total_cpu_time(id), 0);
        self.consume_change(id);
        self.memory.write_optional(status_address, change.encode_status())?;
        self.memory.write_optional(usage_address, usage).map(|()| Action::Return(id.into()))
    }

    pub(super) fn handle_waitid(&mut self, arguments: Arguments) -> SyscallResult {
        let [id_type, id, information_address, options, usage_address, _] = arguments;
        let options = options as i32;
        if options & !(WAIT4_OPTIONS | EVENT_OPTIONS | libc::WNOWAIT) != 0
            || options & EVENT_OPTIONS == 0
        {
            return Err(EINVAL);
        }
        let selector = match (id_type as u32, id as i32) {
            (libc::P_ALL, _) => ProcessSelector::All,
            (libc::P_PID, id @ 1..) => ProcessSelector::Process(id as ProcessId),
            (libc::P_PGID, 0) => ProcessSelector::Group(self.task.process.group_id),
            (libc::P_PGID, id @ 1..) => ProcessSelector::Group(id as ProcessId),
            _ => return Err(EINVAL),
        };
        let Some((id, change)) = self.find_changed_child(selector, options)? else {
            if options & libc::WNOHANG == 0 {
                return WAIT_FOR_CHILD;
            }
            self.memory.write_optional(information_address, [0_u32; 7])?;
            return Ok(Action::ReturnFromEmptyPoll(0));
        };
        let record = self.describe_change(id, change, libc::SIGCHLD);
        let usage = encode_usage(self.get_total_cpu_time(id), 0);
        if options & libc::WNOWAIT == 0 {
            self.consume_change(id);
        }
        self.memory.write_optional(usage_address, usage)?;
        self.memory.write_optional(information_address, record).and(SUCCESS)
    }

    /// Returns the id of the process that `id` names: the caller for 0, or else a process or one of its threads.
    pub(super) fn resolve_process_id(&mut self, id: u64) -> Result<ProcessId, Errno> {
        match id as u32 {
            0 => Ok(self.get_process_id()),
            id => self.find_process_id(id).ok_or(ESRCH),
        }
    }

    /// Like [`Self::resolve_process_id`], for the state of the process.
    pub(super) fn resolve_process(&mut self, id: u64) -> Result<&mut GuestProcess, Errno> {
        let id = self.resolve_process_id(id)?;
        self.task.process.get_mut(id).ok_or(ESRCH)
    }

    pub(super) fn handle_setpgid(&mut self, id: u64, group_id: u64) -> SyscallResult {
        if !self.supports_child_processes() {
            return self.resolve_process_id(id).and(SUCCESS);
        }
        let group_id = ProcessId::try_from(group_id as i32).map_err(|_| EINVAL)?;
        let (own_id, id) = (self.get_process_id(), self.resolve_process_id(id)?);
        let group_id = if group_id == 0 { id } else { group_id };
        let session_id = self.task.process.session_id;
        let has_group = (self.task.process.iterate_entries())
            .any(|(_, other)| (other.group_id, other.session_id) == (group_id, session_id));
        let is_first = id == self.task.first_process_id;
        let process = self.task.process.get_mut(id).ok_or(ESRCH)?;
        match () {
            () if id != own_id && process.parent_id != own_id => Err(ESRCH),
            () if process.session_id != session_id => Err(EPERM),
            () if id != own_id && process.has_executed => Err(Errno(libc::EACCES)),
            // The first process leads its session, but also stands for one that a shell has started.
            () if session_id == id && !(is_first && group_id == id) => Err(EPERM),
            () if group_id != id && !has_group => Err(EPERM),
            () => {
                process.group_id = group_id;
                SUCCESS
            }
        }
    }

    /// The first process already has what it asks for, so it succeeds although it leads a group.
    pub(super) fn handle_setsid(&mut self) -> SyscallResult {
        let id = self.get_process_id();
        if id != self.task.first_process_id
            && self.task.process.iterate_entries().any(|(_, other)| other.group_id == id)
        {
            return Err(EPERM);
        }
        (self.task.process.group_id, self.task.process.session_id) = (id, id);
        Ok(Action::Return(id.into()))
    }
}
