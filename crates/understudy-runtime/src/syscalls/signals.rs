//! Signal syscalls.

use understudy_kernel::identity::PROCESS_ID;
use understudy_kernel::{Errno, ThreadId};
use understudy_protocol::log::MachineVersion;
use understudy_protocol::program::ExitStatus;
use zerocopy::IntoBytes;

use super::{Action, Arguments, EINVAL, ESRCH, SUCCESS, SyscallResult};
use crate::clock::ClockKind;
use crate::executor::Executor;
use crate::signals::{MAX_SIGNAL, SignalAction, SignalRecord, UNBLOCKABLE_SIGNALS, get_signal_bit};
use crate::threads::{Wait, WaitKind};

const SIGNAL_SET_BYTES: u64 = 8;

pub(super) fn check_signal(signal: u64) -> Result<i32, Errno> {
    Some(signal as i32).filter(|signal| (1..=MAX_SIGNAL).contains(signal)).ok_or(EINVAL)
}

fn check_set_size(size: u64) -> Result<(), Errno> {
    if size == SIGNAL_SET_BYTES { Ok(()) } else { Err(EINVAL) }
}

/// Blocks until a signal handler has run.
pub(super) fn wait_for_handler() -> SyscallResult {
    Ok(Action::Block(Wait {
        kind: WaitKind::Sleep { remaining_address: 0, min_wall_time: 0 },
        deadline: None,
    }))
}

impl Executor<'_> {
    pub(super) fn handle_rt_sigaction(&mut self, arguments: Arguments) -> SyscallResult {
        let [signal, new_address, old_address, set_size, ..] = arguments;
        check_set_size(set_size)?;
        let signal = check_signal(signal)?;
        let old_action = self.task.signals.get_action(signal);
        if let Some(mut action) = self.memory.read_optional::<SignalAction>(new_address)? {
            if get_signal_bit(signal) & UNBLOCKABLE_SIGNALS != 0 {
                return Err(EINVAL);
            }
            action.mask &= !UNBLOCKABLE_SIGNALS;
            self.task.signals.set_action(signal, action);
            if action.ignores_signal(signal) {
                self.discard_signals(|record| record.number == signal);
            }
        }
        self.memory.write_optional(old_address, old_action).and(SUCCESS)
    }

    pub(super) fn handle_rt_sigprocmask(&mut self, arguments: Arguments) -> SyscallResult {
        let [operation, new_address, old_address, set_size, ..] = arguments;
        check_set_size(set_size)?;
        let signals = &mut self.task.threads.get_current_mut().signals;
        let old_mask = signals.mask;
        if let Some(set) = self.memory.read_optional::<u64>(new_address)? {
            signals.set_mask(match operation as i32 {
                libc::SIG_BLOCK => old_mask | set,
                libc::SIG_UNBLOCK => old_mask & !set,
                libc::SIG_SETMASK => set,
                _ => return Err(EINVAL),
            });
            self.forward_process_signals();
        }
        self.memory.write_optional(old_address, old_mask).and(SUCCESS)
    }

    pub(super) fn handle_rt_sigpending(&mut self, address: u64, set_size: u64) -> SyscallResult {
        let pending = self.get_pending_mask() & self.task.threads.get_current().signals.mask;
        let bytes = pending.as_bytes().get(..set_size as usize).ok_or(EINVAL)?;
        self.memory.write_bytes(address, bytes).and(SUCCESS)
    }

    /// Replaces the mask with the one at `address`, if not null, until the syscall returns.
    pub(super) fn apply_temporary_mask(
        &mut self,
        address: u64,
        set_size: u64,
    ) -> Result<(), Errno> {
        if let Some(mask) = self.memory.read_optional(address)? {
            check_set_size(set_size)?;
            self.task.threads.get_current_mut().signals.set_temporary_mask(mask);
            self.forward_process_signals();
        }
        Ok(())
    }

    pub(super) fn handle_rt_sigsuspend(&mut self, address: u64, set_size: u64) -> SyscallResult {
        if address == 0 {
            return Err(Errno(libc::EFAULT));
        }
        self.apply_temporary_mask(address, set_size)?;
        wait_for_handler()
    }

    pub(super) fn handle_rt_sigtimedwait(&mut self, arguments: Arguments) -> SyscallResult {
        let [set_address, information_address, timeout_address, set_size, ..] = arguments;
        check_set_size(set_size)?;
        let mask = self.memory.read_value::<u64>(set_address)? & !UNBLOCKABLE_SIGNALS;
        let deadline = self.read_deadline(timeout_address, ClockKind::Monotonic, false)?;
        if self.get_pending_mask() & mask != 0 {
            return self.accept_signal(mask, information_address).map(Action::Return);
        }
        Ok(Action::Block(Wait { kind: WaitKind::Signal { mask, information_address }, deadline }))
    }

    /// Dequeues a signal in `mask` and returns its number, or `EAGAIN`.
    pub(super) fn accept_signal(
        &mut self,
        mask: u64,
        information_address: u64,
    ) -> Result<u64, Errno> {
        let record = self.pop_signal(mask).ok_or(Errno(libc::EAGAIN))?;
        self.memory.write_optional(information_address, record.to_information())?;
        Ok(record.number as u64)
    }

    pub(super) fn handle_rt_sigreturn(&mut self) -> SyscallResult {
        self.return_from_signal();
        Ok(Action::Continue)
    }

    pub(super) fn handle_sigaltstack(
        &mut self,
        new_address: u64,
        old_address: u64,
    ) -> SyscallResult {
        let thread = self.task.threads.get_current_mut();
        let (stack, stack_pointer) =
            (&mut thread.signals.alternate_stack, thread.context.registers.rsp);
        let old_stack = stack.describe_stack(stack_pointer);
        if let Some(new_stack) = self.memory.read_optional(new_address)? {
            stack.replace_stack(new_stack, stack_pointer)?;
        }
        self.memory.write_optional(old_address, old_stack).and(SUCCESS)
    }

    pub(super) fn handle_kill(&mut self, process: u64, signal: u64) -> SyscallResult {
        // The match is the only member of its process group.
        if process as i32 != -(PROCESS_ID as i32) {
            self.check_own_id(process)?;
        }
        self.send_checked_signal(SignalRecord::from_process(signal as i32, libc::SI_USER), None)
    }

    pub(super) fn handle_tgkill(
        &mut self,
        process: u64,
        thread: u64,
        signal: u64,
    ) -> SyscallResult {
        let thread = self.check_receiver(process, Some(thread))?;
        self.send_checked_signal(SignalRecord::from_process(signal as i32, libc::SI_TKILL), thread)
    }

    pub(super) fn handle_sigqueue(
        &mut self,
        process: u64,
        thread: Option<u64>,
        signal: u64,
        information_address: u64,
    ) -> SyscallResult {
        let given: SignalRecord = self.memory.read_value(information_address)?;
        let thread = self.check_receiver(process, thread)?;
        let record = SignalRecord::new(signal as i32, given.code, given.source, given.value);
        self.send_checked_signal(record, thread)
    }

    fn check_receiver(
        &mut self,
        process: u64,
        thread: Option<u64>,
    ) -> Result<Option<ThreadId>, Errno> {
        if process as i32 <= 0 || thread.is_some_and(|id| id as i32 <= 0) {
            return Err(EINVAL);
        }
        if process as u32 != PROCESS_ID {
            return Err(ESRCH);
        }
        let find_id =
            |id| self.task.threads.find_thread(id as u32).map(|thread| thread.id).ok_or(ESRCH);
        thread.map(find_id).transpose()
    }

    /// Signal 0 only tests that the receiver exists.
    fn send_checked_signal(
        &mut self,
        record: SignalRecord,
        thread: Option<ThreadId>,
    ) -> SyscallResult {
        if record.number != 0 {
            check_signal(record.number as u64)?;
            // Linux stops every thread when such a signal is sent, not when its receiver runs.
            if self.task.machine_version >= MachineVersion::Third
                && self.is_signal_fatal(record.number, thread)
            {
                self.exit_process(ExitStatus::Signaled(record.number as u8));
                return Ok(Action::Continue);
            }
            self.send_signal(record, thread)?;
        }
        SUCCESS
    }
}
