//! Signal syscalls.

use understudy_kernel::identity::INIT_PROCESS_ID;
use understudy_kernel::{Errno, ProcessId, ThreadId};
use zerocopy::IntoBytes;

use super::children::ProcessSelector;
use super::{Action, Arguments, EINVAL, EPERM, ESRCH, SUCCESS, SyscallResult};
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
        let old_action = self.task.process.signals.get_action(signal);
        if let Some(mut action) = self.memory.read_optional::<SignalAction>(new_address)? {
            if get_signal_bit(signal) & UNBLOCKABLE_SIGNALS != 0 {
                return Err(EINVAL);
            }
            action.mask &= !UNBLOCKABLE_SIGNALS;
            self.task.process.signals.set_action(signal, action);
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
        let own_id = self.get_process_id();
        let mut receivers: Vec<_> = match self.decode_selector(process) {
            ProcessSelector::Process(id) => self.find_process_id(id).into_iter().collect(),
            selector => (self.task.process.iterate_entries())
                .filter(|&(id, process)| selector.matches_process(id, process))
                .map(|(id, _)| id)
                .filter(|id| process as i32 != -1 || ![own_id, INIT_PROCESS_ID].contains(id))
                .collect(),
        };
        // The signal may end the sender, and with the first process all others.
        receivers.sort_by_key(|&id| id == own_id);
        let record = self.create_signal_from(own_id, signal as i32, libc::SI_USER);
        self.send_checked_signal(record, &receivers, None)
    }

    /// Handles `tgkill`, or `tkill` if there is no `process`.
    pub(super) fn handle_tgkill(
        &mut self,
        process: Option<u64>,
        thread: u64,
        signal: u64,
    ) -> SyscallResult {
        let (id, thread) = self.find_receiver(process, Some(thread))?;
        let record = self.create_signal_from(self.get_process_id(), signal as i32, libc::SI_TKILL);
        self.send_checked_signal(record, &[id], thread)
    }

    pub(super) fn handle_sigqueue(
        &mut self,
        process: u64,
        thread: Option<u64>,
        signal: u64,
        information_address: u64,
    ) -> SyscallResult {
        let given: SignalRecord = self.memory.read_value(information_address)?;
        let (id, thread) = self.find_receiver(Some(process), thread)?;
        if id != self.get_process_id() && (given.code >= 0 || given.code == libc::SI_TKILL) {
            return Err(EPERM);
        }
        let record = SignalRecord::new(signal as i32, given.code, given.source, given.value);
        self.send_checked_signal(record, &[id], thread)
    }

    /// Checks that `process` and `thread` exist, and that the one contains the other.
    fn find_receiver(
        &mut self,
        process: Option<u64>,
        thread: Option<u64>,
    ) -> Result<(ProcessId, Option<ThreadId>), Errno> {
        if process.into_iter().chain(thread).any(|id| id as i32 <= 0) {
            return Err(EINVAL);
        }
        let [process, thread] = [process, thread].map(|id| id.map(|id| id as u32));
        let id = match thread {
            Some(id) => self.task.threads.find_thread(id).map(|thread| thread.process_id),
            None => process.filter(|id| self.task.process.get(*id).is_some()),
        };
        Ok((id.filter(|id| process.is_none_or(|process| process == *id)).ok_or(ESRCH)?, thread))
    }

    /// Succeeds if any of `receivers` gets the signal. Signal 0 only tests that it could.
    fn send_checked_signal(
        &mut self,
        record: SignalRecord,
        receivers: &[ProcessId],
        thread: Option<ThreadId>,
    ) -> SyscallResult {
        if record.number != 0 && !receivers.is_empty() {
            check_signal(record.number as u64)?;
        }
        let (own_id, session_id) = (self.get_process_id(), self.task.process.session_id);
        let (sender, mut result) = (self.get_credentials().clone(), Err(ESRCH));
        for &id in receivers {
            let is_continuation = record.number == libc::SIGCONT
                && self.task.process.get(id).is_some_and(|it| it.session_id == session_id);
            let receiver = self.get_kernel().find_credentials(id);
            let outcome = match receiver.is_none_or(|it| sender.may_signal(it)) || is_continuation {
                false => Err(EPERM),
                true if record.number == 0 => Ok(()),
                true => self.signal_process(id, record, thread),
            };
            result = result.or(outcome);
        }
        if self.is_process_alive(own_id) { result.and(SUCCESS) } else { Ok(Action::Continue) }
    }
}
