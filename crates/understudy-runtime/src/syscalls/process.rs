//! Syscalls that create, replace and end threads and programs.

use understudy_kernel::{Errno, FileError};
use understudy_protocol::program::ExitStatus;

use super::{Action, Arguments, EINVAL, ENOSYS, EPERM, ESRCH, SUCCESS, SyscallResult};
use crate::executor::Executor;
use crate::futex::ANY_BITS;
use crate::loader::{Command, MAX_COMMAND_BYTES};
use crate::memory::GUEST_END;
use crate::signals::ThreadSignals;
use crate::threads::MAX_THREAD_COUNT;

const ARCH_SET_GS: u32 = 0x1001;
const ARCH_SET_FS: u32 = 0x1002;
const ARCH_GET_FS: u32 = 0x1003;
const ARCH_GET_GS: u32 = 0x1004;
const ROBUST_LIST_HEAD_BYTES: u64 = 24;
/// The flags of a thread that shares everything with its creator.
const THREAD_FLAGS: i32 =
    libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND | libc::CLONE_THREAD;

/// The arguments that `clone` and `clone3` have in common.
struct CloneRequest {
    flags: i32,
    stack_pointer: u64,
    parent_id_address: u64,
    child_id_address: u64,
    fs_base: u64,
}

/// A segment base that is not canonical would fault in the runtime.
fn check_segment_base(base: u64) -> Result<u64, Errno> {
    if base < GUEST_END { Ok(base) } else { Err(EPERM) }
}

impl Executor<'_> {
    pub(super) fn handle_clone(&mut self, arguments: Arguments) -> SyscallResult {
        let [flags, stack_pointer, parent_id_address, child_id_address, fs_base, _] = arguments;
        let flags = flags as i32;
        self.clone_thread(CloneRequest {
            flags,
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
        let [flags, _, child_id_address, parent_id_address, _, stack, stack_size, fs_base] =
            self.memory.read_value::<[u64; 8]>(address)?;
        let (flags, stack_pointer) = (flags as i32, stack.wrapping_add(stack_size));
        self.clone_thread(CloneRequest {
            flags,
            stack_pointer,
            parent_id_address,
            child_id_address,
            fs_base,
        })
    }

    fn clone_thread(&mut self, request: CloneRequest) -> SyscallResult {
        let has_flag = |flag: i32| request.flags & flag == flag;
        if !has_flag(THREAD_FLAGS) {
            return self.refuse_child_process();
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
        if has_flag(libc::CLONE_SETTLS) {
            context.fs_base = check_segment_base(request.fs_base)?;
        }
        let signals = ThreadSignals { mask: parent.signals.mask, ..ThreadSignals::default() };
        let child = self.task.threads.create_thread(context, signals, name);
        child.nice_value = nice_value;
        if has_flag(libc::CLONE_CHILD_CLEARTID) {
            child.clear_child_tid = request.child_id_address;
        }
        for (flag, address) in [
            (libc::CLONE_PARENT_SETTID, request.parent_id_address),
            (libc::CLONE_CHILD_SETTID, request.child_id_address),
        ] {
            if has_flag(flag) {
                // Linux ignores a bad address here too.
                let _ = self.memory.write_value(address, child.id);
            }
        }
        Ok(Action::Return(child.id.into()))
    }

    pub(super) fn refuse_child_process(&mut self) -> SyscallResult {
        self.report_unsupported("fork (child processes)");
        Err(ENOSYS)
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
        if self.task.threads.get_thread_count() == 1 {
            return self.handle_exit_group(code);
        }
        // A bad address ends the walk of the robust list, and skips the clearing, as on Linux.
        let _ = self.release_robust_futexes();
        let thread = self.task.threads.get_current();
        let (id, address) = (thread.id, thread.clear_child_tid);
        if self.memory.write_value(address, 0_u32).is_ok() {
            self.wake_futex(address, ANY_BITS, 1);
        }
        self.get_kernel().remove_thread(id);
        self.task.threads.remove_current();
        self.forward_process_signals();
        Ok(Action::Continue)
    }

    pub(super) fn handle_exit_group(&mut self, code: u64) -> SyscallResult {
        self.exit_process(ExitStatus::Exited(code as u8));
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
        self.task.threads.yield_current();
        Ok(Action::Continue)
    }
}
