//! The life cycle of a syscall: attempt, wait, interruption and completion.

use understudy_kernel::{Errno, Interruption};

use super::Action;
use super::time::encode_timespec;
use crate::busy_wait::{BusyWait, PollKey, SYSCALL_NANOSECONDS};
use crate::clock::{ClockKind, Deadline};
use crate::executor::Executor;
use crate::signals::SignalAction;
use crate::threads::{Wait, WaitKind};

const SYSCALL_INSTRUCTION_BYTES: u64 = 2;

fn encode_errno(Errno(errno): Errno) -> u64 {
    -i64::from(errno) as u64
}

fn is_clock_read(number: u32) -> bool {
    matches!(number.into(), libc::SYS_clock_gettime | libc::SYS_gettimeofday | libc::SYS_time)
}

impl Executor<'_> {
    /// Begins the syscall in the registers of the current thread.
    pub fn handle_syscall(&mut self) {
        let thread = self.task.threads.get_current_mut();
        let number = thread.context.registers.rax as u32;
        let reads_cpu_time = match number.into() {
            libc::SYS_clock_gettime => ClockKind::from_id(thread.context.registers.rdi, thread.id)
                .is_ok_and(ClockKind::counts_cpu_time),
            number => matches!(number, libc::SYS_getrusage | libc::SYS_times),
        };
        if !is_clock_read(number) && !reads_cpu_time {
            thread.wake_history.record_syscall(number);
            let arguments = thread.context.registers.get_syscall_arguments();
            let needs_sample = self.task.computation.charges_timeouts()
                && self.has_relative_timeout(number, arguments)
                && !self.charge_timeout_start();
            self.task.threads.get_current_mut().read_history.record_syscall(number);
            if needs_sample {
                return self.task.threads.defer_current(WaitKind::NextRecord);
            }
        } else if (is_clock_read(number) && self.request_clock_sample())
            || !self.charge_clock_read(reads_cpu_time)
        {
            return self.task.threads.defer_current(WaitKind::NextRecord);
        }
        self.attempt_syscall();
    }

    fn attempt_syscall(&mut self) {
        let registers = &self.task.threads.get_current().context.registers;
        let (number, arguments) = (registers.rax as u32, registers.get_syscall_arguments());
        let is_clock_read = is_clock_read(number);
        if !is_clock_read {
            self.task.clock.add_cost(SYSCALL_NANOSECONDS);
        }
        let action = self.dispatch_syscall(number, arguments);
        if let Some(reason) = self.memory.take_limit_violation() {
            return self.abort_process(reason);
        }
        self.memory.limit_host_mappings(self.content);
        match action.unwrap_or_else(|errno| Action::Return(encode_errno(errno))) {
            Action::Return(result) => {
                self.finish_syscall(result);
                if !is_clock_read {
                    self.charge_syscall(number, arguments, result);
                }
                let has_slice_ended = self.take_slice_end();
                let threads = &mut self.task.threads;
                if has_slice_ended
                    || (is_clock_read && threads.get_current().busy_wait.is_waiting_for_clock())
                {
                    self.yield_thread();
                } else {
                    threads.consume_slice();
                }
            }
            Action::ReturnFromEmptyPoll(result) => {
                self.finish_syscall(result);
                self.record_empty_poll((number.into(), arguments[0]));
            }
            Action::Block(wait) => self.begin_wait(wait),
            Action::RequestFile(request) => {
                self.file_request = Some(request);
                self.task.threads.defer_current(WaitKind::NextRecord);
            }
            Action::Continue => {}
        }
    }

    fn finish_syscall(&mut self, result: u64) {
        let thread = self.task.threads.get_current_mut();
        thread.context.registers.rax = result;
        if thread.signals.restore_mask() {
            self.forward_process_signals();
        }
    }

    /// Charges a round of a polling loop of the current thread, and lets the other threads run.
    fn record_empty_poll(&mut self, key: PollKey) {
        let busy_wait = &mut self.task.threads.get_current_mut().busy_wait;
        match busy_wait.record_empty_poll(key) {
            Some(cost) => {
                if busy_wait.is_polling() {
                    self.task.computation.clear_allowed_lead();
                }
                self.task.clock.add_cost(cost);
                self.yield_thread();
            }
            None => self.task.threads.consume_slice(),
        }
    }

    /// Blocks the current thread, unless a signal interrupts it at once.
    pub fn begin_wait(&mut self, wait: Wait) {
        if wait.kind != WaitKind::Vfork
            && let Some(action) = self.find_interrupting_action()
        {
            return self.interrupt_wait(wait, &action);
        }
        if self.task.threads.has_preempted_thread() && !self.has_legacy_slices() {
            let nanoseconds = self.task.threads.get_current().slices.get_used_nanoseconds();
            self.task.threads.record_partial_slice(nanoseconds);
        }
        let tick_count = self.task.threads.ticks.count;
        let thread = self.task.threads.get_current_mut();
        (thread.wait, thread.slices.block_tick_count) = (Some(wait), tick_count);
        thread.busy_wait = BusyWait::default();
        thread.read_history.record_wait();
        thread.slices.record_block(self.task.clock.get_time());
        let wake_time = wait.deadline.and_then(|deadline| self.task.clock.get_expiry(deadline));
        self.task.threads.block_current(wake_time);
    }

    /// Continues the wait of the current thread after a wake-up, which may be spurious.
    pub fn resume_wait(&mut self, wait: Wait) {
        let has_expired =
            wait.deadline.is_some_and(|deadline| self.task.clock.get_remaining(deadline) == 0);
        match wait.kind {
            WaitKind::Descriptor | WaitKind::NextRecord | WaitKind::Child => self.attempt_syscall(),
            WaitKind::CounterSample => self.finish_counter_read(),
            WaitKind::Signal { mask, information_address }
                if self.get_pending_mask() & mask != 0 || has_expired =>
            {
                let result = self.accept_signal(mask, information_address);
                self.finish_syscall(result.unwrap_or_else(encode_errno));
            }
            WaitKind::Futex | WaitKind::FutexLock if has_expired => {
                self.task.futexes.remove_waiter(self.task.threads.get_current_id());
                self.finish_syscall(encode_errno(Errno(libc::ETIMEDOUT)));
            }
            WaitKind::Sleep { min_wall_time, .. } if has_expired => {
                let deadline = Deadline { clock: ClockKind::Wall, nanoseconds: min_wall_time };
                match self.task.clock.get_remaining(deadline) {
                    0 => self.finish_syscall(0),
                    _ => self.begin_wait(Wait { deadline: Some(deadline), ..wait }),
                }
            }
            WaitKind::Preemption if has_expired => {}
            _ => self.begin_wait(wait),
        }
    }

    /// Ends `wait` for a signal with `action`. A temporary mask stays until the frame has saved the
    /// original one.
    fn interrupt_wait(&mut self, wait: Wait, action: &SignalAction) {
        const INTERRUPTED: i64 = -(libc::EINTR as i64);
        let id = self.task.threads.get_current_id();
        self.task.futexes.remove_waiter(id);
        let interruption = match wait.kind {
            WaitKind::Preemption | WaitKind::CounterSample => return,
            WaitKind::Vfork => unreachable!("begin_wait lets no signal interrupt a vfork"),
            WaitKind::Child => Interruption::Restartable,
            WaitKind::FutexLock | WaitKind::NextRecord => return self.restart_syscall(),
            WaitKind::Descriptor => {
                self.call_kernel(|kernel, guest| kernel.interrupt_syscall(guest, id))
            }
            WaitKind::Futex if wait.deadline.is_none() => Interruption::Restartable,
            WaitKind::Futex | WaitKind::Signal { .. } => Interruption::Done(INTERRUPTED),
            WaitKind::Sleep { remaining_address, .. } => {
                let remaining = wait.deadline.map_or(0, |time| self.task.clock.get_remaining(time));
                match self.memory.write_optional(remaining_address, encode_timespec(remaining)) {
                    Ok(()) => Interruption::Done(INTERRUPTED),
                    Err(errno) => Interruption::Done(encode_errno(errno) as i64),
                }
            }
        };
        let result = match interruption {
            Interruption::Restartable if action.has_flag(libc::SA_RESTART) => {
                return self.restart_syscall();
            }
            Interruption::Restartable => INTERRUPTED,
            Interruption::Done(result) => result,
        };
        self.task.threads.get_current_mut().context.registers.rax = result as u64;
    }

    fn restart_syscall(&mut self) {
        let registers = &mut self.task.threads.get_current_mut().context.registers;
        registers.rip = registers.rip.wrapping_sub(SYSCALL_INSTRUCTION_BYTES);
    }
}
