//! The generation and delivery of signals.

use understudy_kernel::{Errno, ThreadId};

use super::{SignalAction, SignalRecord, frame, get_signal_bit};
use crate::cpu::Fault;
use crate::executor::Executor;
use crate::threads::{Thread, Wait, WaitKind};
use crate::timers::TimerId;

/// Returns the signals for which `thread` should wake.
fn get_accepted_signals(thread: &Thread) -> u64 {
    match thread.wait {
        Some(Wait { kind: WaitKind::Signal { mask, .. }, .. }) => mask | !thread.signals.mask,
        _ => !thread.signals.mask,
    }
}

impl Executor<'_> {
    /// Makes `record` pending for `thread`, or for the selected process, and wakes a thread that accepts it.
    pub fn send_signal(
        &mut self,
        record: SignalRecord,
        thread: Option<ThreadId>,
    ) -> Result<(), Errno> {
        let bit = get_signal_bit(record.number);
        let (process_id, task) = (self.get_process_id(), &mut *self.task);
        if let Some(id) = thread {
            task.threads.find_thread(id).ok_or(Errno(libc::ESRCH))?;
        }
        let receivers = || {
            task.threads
                .iterate_process_threads(process_id)
                .filter(|other| thread.is_none_or(|id| id == other.id))
        };
        let is_ignored =
            task.process.signals.get_action(record.number).ignores_signal(record.number);
        if is_ignored && receivers().next().is_none_or(|first| first.signals.mask & bit == 0) {
            return Ok(());
        }
        let receiver = receivers().find(|thread| get_accepted_signals(thread) & bit != 0);
        let receiver = receiver.map(|thread| thread.id);
        match thread.and_then(|id| task.threads.find_thread(id)) {
            Some(thread) => thread.signals.pending.push_signal(record)?,
            None => task.process.signals.pending.push_signal(record)?,
        }
        match receiver {
            Some(id) => task.threads.wake_thread(id),
            None => task.has_new_blocked_signal = true,
        }
        Ok(())
    }

    /// Returns the receiver of `signal`, sent to `thread` or else to the process, if it terminates that one.
    pub fn find_fatal_receiver(&self, signal: i32, thread: Option<ThreadId>) -> Option<ThreadId> {
        let action = self.task.process.signals.get_action(signal);
        let bit = get_signal_bit(signal);
        let receiver = self.iterate_own_threads().find(|other| {
            thread.is_none_or(|id| id == other.id) && get_accepted_signals(other) & bit != 0
        });
        // A receiver that blocks the signal waits for it in `sigtimedwait`.
        let is_fatal = !action.has_handler() && !action.ignores_signal(signal);
        receiver.filter(|it| is_fatal && it.signals.mask & bit == 0).map(|it| it.id)
    }

    /// Wakes other threads for the signals of the process that the current thread will not take.
    pub fn forward_process_signals(&mut self) {
        let mut pending = self.task.process.signals.pending.get_mask();
        while pending != 0 {
            let Some((id, accepted)) = self
                .iterate_own_threads()
                .map(|thread| (thread.id, get_accepted_signals(thread)))
                .find(|(_, accepted)| accepted & pending != 0)
            else {
                return;
            };
            self.task.threads.wake_thread(id);
            pending &= !accepted;
        }
    }

    /// Returns the signals that are pending for the process or the current thread.
    pub fn get_pending_mask(&self) -> u64 {
        let thread = self.task.threads.get_current();
        thread.signals.pending.get_mask() | self.task.process.signals.pending.get_mask()
    }

    /// Returns the pending signals that the current thread must act on. As on Linux, a signal of the
    /// process belongs to the first thread that accepts it, so the main thread gets it if it can.
    fn get_deliverable_mask(&self) -> u64 {
        let thread = self.task.threads.get_current();
        let mut shared = self.task.process.signals.pending.get_mask();
        if shared != 0 {
            let earlier = self.iterate_own_threads().take_while(|other| other.id != thread.id);
            shared &= !earlier.fold(0, |mask, other| mask | get_accepted_signals(other));
        }
        (shared | thread.signals.pending.get_mask()) & !thread.signals.mask
    }

    /// Removes the first signal in `mask` that is pending for the process or the current thread.
    pub fn pop_signal(&mut self, mask: u64) -> Option<SignalRecord> {
        let thread = self.task.threads.get_current_mut();
        let record = thread.signals.pending.pop_signal(mask);
        let record = record.or_else(|| self.task.process.signals.pending.pop_signal(mask))?;
        if let Some((id, overrun_count)) = record.get_timer()
            && let Some(timer) = self.task.process.timers.table.get_mut(&TimerId::Posix(id))
        {
            timer.overrun_count = overrun_count;
        }
        Some(record)
    }

    /// Discards the pending signals that satisfy `predicate` from every queue of the selected process.
    pub fn discard_signals(&mut self, predicate: impl Fn(&SignalRecord) -> bool) {
        self.task.process.signals.pending.discard_signals(&predicate);
        let id = self.get_process_id();
        for thread in self.task.threads.iterate_threads_mut().filter(|it| it.process_id == id) {
            thread.signals.pending.discard_signals(&predicate);
        }
    }

    /// Returns the action of a pending signal that must interrupt the current thread.
    pub fn find_interrupting_action(&mut self) -> Option<SignalAction> {
        loop {
            let unblocked = self.get_deliverable_mask();
            if unblocked == 0 {
                return None;
            }
            let signal = unblocked.trailing_zeros() as i32 + 1;
            let action = self.task.process.signals.get_action(signal);
            if !action.ignores_signal(signal) {
                return Some(action);
            }
            self.pop_signal(get_signal_bit(signal));
        }
    }

    /// Acts on every signal that is pending and unblocked for the current thread. Returns false if one ends its process.
    pub fn deliver_signals(&mut self) -> bool {
        let id = self.get_process_id();
        loop {
            let mask = self.get_deliverable_mask();
            match (mask != 0).then(|| self.pop_signal(mask)).flatten() {
                Some(record) => {
                    self.deliver_signal(record, None);
                    if !self.is_process_alive(id) {
                        return false;
                    }
                }
                None if self.task.threads.get_current_mut().signals.restore_mask() => {}
                None => return true,
            }
        }
    }

    /// Delivers the signal of a fault of the current thread. It cannot be blocked or ignored.
    pub fn deliver_fault(&mut self, fault: Fault) {
        let record = SignalRecord::new(fault.signal, fault.code, fault.address, 0);
        let thread = self.task.threads.get_current();
        let is_blocked = thread.signals.mask & get_signal_bit(fault.signal) != 0;
        if is_blocked || !self.task.process.signals.get_action(fault.signal).has_handler() {
            return self.terminate_process(record, thread.id);
        }
        self.deliver_signal(record, Some(&fault));
    }

    /// Returns the current thread from a signal handler.
    pub fn return_from_signal(&mut self) {
        if frame::pop_frame(self.task.threads.get_current_mut(), self.memory).is_err() {
            self.report_bad_frame();
        }
        self.forward_process_signals();
    }

    fn deliver_signal(&mut self, record: SignalRecord, fault: Option<&Fault>) {
        let action = self.task.process.signals.get_action(record.number);
        if action.ignores_signal(record.number) {
            return;
        }
        let thread_id = self.task.threads.get_current().id;
        if !action.has_handler() {
            return self.terminate_process(record, thread_id);
        }
        if action.has_flag(libc::SA_RESETHAND) {
            let handler = libc::SIG_DFL as u64;
            self.task.process.signals.set_action(record.number, SignalAction { handler, ..action });
        }
        let thread = self.task.threads.get_current_mut();
        thread.spin_length = None;
        match frame::push_frame(thread, self.memory, record, &action, fault) {
            Ok(()) => {
                let is_deferred = !action.has_flag(libc::SA_NODEFER);
                let own_bit = if is_deferred { get_signal_bit(record.number) } else { 0 };
                thread.signals.set_mask(thread.signals.mask | action.mask | own_bit);
                self.forward_process_signals();
            }
            Err(_) if record.number == libc::SIGSEGV => self.terminate_process(record, thread_id),
            Err(_) => self.report_bad_frame(),
        }
    }

    fn report_bad_frame(&mut self) {
        let (signal, code) = (libc::SIGSEGV, libc::SI_KERNEL);
        self.deliver_fault(Fault { signal, code, address: 0, trap_number: 0, error_code: 0 });
    }
}
