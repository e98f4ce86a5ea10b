//! Syscalls that create, replace and end threads and processes.

use understudy_kernel::{Errno, FileError};

use super::{Action, Arguments, EINVAL, ENOSYS, EPERM, ESRCH, SUCCESS, SyscallResult};
use crate::executor::Executor;
use crate::loader::{Command, MAX_COMMAND_BYTES};
use crate::memory::GUEST_END;
use crate::processes::{CloneRequest, StateChange};
use crate::signals::ThreadSignals;
use crate::threads::{MAX_THREAD_COUNT, Wait, WaitKind};

const ARCH_SET_GS: u32 = 0x1001;
const ARCH_SET_FS: u32 = 0x1002;
const ARCH_GET_FS: u32 = 0x1003;
const ARCH_GET_GS: u32 = 0x1004;
const ROBUST_LIST_HEAD_BYTES: u64 = 24;
/// The flags of a thread that shares everything with its creator.
const THREAD_FLAGS: i32 =
    libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND | libc::CLONE_THREAD;

/// A segment base that is not canonical would fault in the runtime.
fn check_segment_base(base: u64) -> Result<u64, Errno> {
    if base < GUEST_END { Ok(base) } else { Err(EPERM) }
}

impl Executor<'_> {
    pub(super) fn handle_clone(&mut self, arguments: Arguments) -> SyscallResult {
        let [flags, stack_pointer, parent_id_address, child_id_address, fs_base, _] = arguments;
        let exit_signal = flags & libc::CSIGNAL as u64;
        self.clone_task(CloneRequest {
            flags: (flags - exit_signal) & u64::from(u32::MAX),
            exit_signal,
            stack_pointer,
            parent_id_address,
            child_id_address,
            fs_base,
        })
    }

    pub(super) fn handle_clone3(&mut self, address: u64, size: u64) -> SyscallResult {
        if size < size_of::<[u64; 8]>() as u64 {
            return Err(EINVAL);
        }
        let [
            flags,
            _,
            child_id_address,
            parent_id_address,
            exit_signal,
            stack,
            stack_size,
            fs_base,
        ] = self.memory.read_value::<[u64; 8]>(address)?;
        self.clone_task(CloneRequest {
            flags,
            exit_signal,
            stack_pointer: stack.wrapping_add(stack_size),
            parent_id_address,
            child_id_address,
            fs_base,
        })
    }

    /// Handles `fork`, and `vfork` with its `flags`.
    pub(super) fn handle_fork(&mut self, flags: i32) -> SyscallResult {
        let (flags, exit_signal) = (flags as u64, libc::SIGCHLD as u64);
        self.clone_task(CloneRequest { flags, exit_signal, ..CloneRequest::default() })
    }

    /// Creates a thread, or a process with one thread.
    fn clone_task(&mut self, request: CloneRequest) -> SyscallResult {
        let is_thread = request.has_flags(THREAD_FLAGS);
        if !is_thread && !self.supports_child_processes() {
            self.report_unsupported("fork (child processes)");
            return Err(ENOSYS);
        }
        if self.task.threads.get_thread_count() >= MAX_THREAD_COUNT {
            return Err(Errno(libc::EAGAIN));
        }
        let parent = self.task.threads.get_current();
        let (mut context, name, nice_value) =
            (parent.context.clone(), parent.name, parent.nice_value);
        context.registers.rax = 0;
        if request.stack_pointer != 0 {
            context.registers.rsp = request.stack_pointer;
        }
        if request.has_flags(libc::CLONE_SETTLS) {
            context.fs_base = check_segment_base(request.fs_base)?;
        }
        let mut signals = ThreadSignals { mask: parent.signals.mask, ..ThreadSignals::default() };
        if !is_thread
            && (request.has_flags(libc::CLONE_VFORK) || !request.has_flags(libc::CLONE_VM))
        {
            signals.alternate_stack = parent.signals.alternate_stack;
        }
        let processes = &self.task.process;
        let id = self.task.threads.allocate_id(|id| {
            (processes.iterate_entries())
                .any(|(other, process)| [other, process.group_id, process.session_id].contains(&id))
        });
        // Linux ignores a bad address for either id too.
        if request.has_flags(libc::CLONE_PARENT_SETTID) {
            let _ = self.memory.write_value(request.parent_id_address, id);
        }
        if !is_thread {
            self.create_process(id, &request)?;
        }
        if request.has_flags(libc::CLONE_CHILD_SETTID) {
            let _ = self.memory.write_value(request.child_id_address, id);
        }
        if self.iterate_own_threads().nth(1).is_none() {
            self.task.threads.get_current_mut().slices.restart_translation();
        }
        let process_id = if is_thread { self.get_process_id() } else { id };
        let child = self.task.threads.insert_thread((process_id, id), context, signals, name);
        child.nice_value = nice_value;
        if request.has_flags(libc::CLONE_CHILD_CLEARTID) {
            child.clear_child_tid = request.child_id_address;
        }
        if is_thread {
            return Ok(Action::Return(id.into()));
        }
        if request.has_flags(libc::CLONE_VFORK) {
            return Ok(Action::Block(Wait { kind: WaitKind::Vfork, deadline: None }));
        }
        // The memory of the child is resident, so it runs first. A parent that forks in a loop may never block.
        self.task.threads.get_current_mut().context.registers.rax = id.into();
        self.task.threads.yield_current();
        self.task.threads.move_to_front(id);
        Ok(Action::Continue)
    }

    pub(super) fn handle_execveat(&mut self, arguments: Arguments) -> SyscallResult {
        let [directory, path, argument_array, variable_array, flags, _] = arguments;
        let mut command = Command {
            directory: directory as i32,
            path: self.memory.read_string(path, libc::PATH_MAX as usize)?.to_vec(),
            flags: flags as i32,
            arguments: self.read_string_array(argument_array)?,
            environment: self.read_string_array(variable_array)?,
        };
        if command.arguments.is_empty() {
            command.arguments.push(Vec::new());
        }
        match self.execute_command(command, &mut String::new()) {
            Ok(()) => Ok(Action::Continue),
            Err(FileError::NeedsFile(request)) => Ok(Action::RequestFile(request)),
            Err(FileError::Errno(errno)) => Err(errno),
        }
    }

    fn read_string_array(&self, mut address: u64) -> Result<Vec<Vec<u8>>, Errno> {
        let (mut strings, mut remaining_bytes) = (Vec::new(), MAX_COMMAND_BYTES);
        while let Some(pointer @ 1..) = self.memory.read_optional::<u64>(address)? {
            let string = self.memory.read_string(pointer, remaining_bytes)?;
            let size = string.len() + 1 + size_of::<u64>();
            remaining_bytes = remaining_bytes.checked_sub(size).ok_or(Errno(libc::E2BIG))?;
            strings.push(string.to_vec());
            address += size_of::<u64>() as u64;
        }
        Ok(strings)
    }

    pub(super) fn handle_exit_thread(&mut self, code: u64) -> SyscallResult {
        if self.iterate_own_threads().nth(1).is_none() {
            return self.handle_exit_group(code);
        }
        let id = self.task.threads.get_current_id();
        self.release_thread_futexes(id);
        self.get_kernel().remove_thread(id);
        self.task.threads.remove_thread(id);
        self.forward_process_signals();
        Ok(Action::Continue)
    }

    pub(super) fn handle_exit_group(&mut self, code: u64) -> SyscallResult {
        self.exit_process(StateChange::Exited(code as u8));
        Ok(Action::Continue)
    }

    pub(super) fn handle_set_tid_address(&mut self, address: u64) -> SyscallResult {
        let thread = self.task.threads.get_current_mut();
        thread.clear_child_tid = address;
        Ok(Action::Return(thread.id.into()))
    }

    pub(super) fn handle_set_robust_list(&mut self, head: u64, size: u64) -> SyscallResult {
        if size != ROBUST_LIST_HEAD_BYTES {
            return Err(EINVAL);
        }
        self.task.threads.get_current_mut().robust_list = head;
        SUCCESS
    }

    pub(super) fn handle_get_robust_list(
        &mut self,
        id: u64,
        head_address: u64,
        size_address: u64,
    ) -> SyscallResult {
        let id = if id as u32 == 0 { self.task.threads.get_current_id() } else { id as u32 };
        let head = self.task.threads.find_thread(id).ok_or(ESRCH)?.robust_list;
        self.memory.write_value(size_address, ROBUST_LIST_HEAD_BYTES)?;
        self.memory.write_value(head_address, head).and(SUCCESS)
    }

    pub(super) fn handle_arch_prctl(&mut self, operation: u64, address: u64) -> SyscallResult {
        let context = &mut self.task.threads.get_current_mut().context;
        match operation as u32 {
            ARCH_SET_FS => context.fs_base = check_segment_base(address)?,
            ARCH_SET_GS => context.gs_base = check_segment_base(address)?,
            ARCH_GET_FS => self.memory.write_value(address, context.fs_base)?,
            ARCH_GET_GS => self.memory.write_value(address, context.gs_base)?,
            _ => return Err(EINVAL),
        }
        SUCCESS
    }

    pub(super) fn handle_sched_yield(&mut self) -> SyscallResult {
        let thread = self.task.threads.get_current_mut();
        thread.context.registers.rax = 0;
        let cost = thread.busy_wait.record_empty_poll((libc::SYS_sched_yield as u64, 0));
        self.task.clock.add_cost(cost.unwrap_or(0));
        self.yield_thread();
        Ok(Action::Continue)
    }
}
