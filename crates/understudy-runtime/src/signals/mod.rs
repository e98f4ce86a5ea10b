//! Guest signals. They are plain data, and are delivered only where a thread has stopped anyway.

mod delivery;
mod frame;

use serde::{Deserialize, Serialize};
use understudy_kernel::Errno;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use frame::{AlternateStack, get_min_signal_stack_bytes};

/// The highest signal number.
pub const MAX_SIGNAL: i32 = 64;
/// The signals that cannot be blocked, caught or ignored.
pub const UNBLOCKABLE_SIGNALS: u64 = get_signal_bit(libc::SIGKILL) | get_signal_bit(libc::SIGSTOP);
/// The bound on each queue. Beyond it a real-time signal is refused with `EAGAIN`.
pub const MAX_QUEUED_SIGNAL_COUNT: usize = 4_096;

const FIRST_REALTIME_SIGNAL: i32 = 32;

/// Returns the bit of `signal` in a signal set.
pub const fn get_signal_bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// The first 32 bytes of `siginfo_t`. The rest is zero for every signal that a match can get.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct SignalRecord {
    pub number: i32,
    error_number: i32,
    pub code: i32,
    padding: i32,
    /// `si_pid` and `si_uid`, or `si_timerid` and `si_overrun`, or `si_addr`.
    pub source: u64,
    /// `si_value`, or `si_status`.
    pub value: u64,
}

impl SignalRecord {
    pub fn new(number: i32, code: i32, source: u64, value: u64) -> Self {
        Self { number, error_number: 0, code, padding: 0, source, value }
    }

    /// Returns the id and the overrun count, if this is the signal of a POSIX timer.
    pub fn get_timer(&self) -> Option<(u32, u32)> {
        (self.code == libc::SI_TIMER).then_some((self.source as u32, (self.source >> 32) as u32))
    }

    /// Raises the overrun count, if this is the signal of a POSIX timer.
    pub fn add_overruns(mut self, count: u64) -> Self {
        if let Some((id, overrun_count)) = self.get_timer() {
            let total = count.saturating_add(overrun_count.into()).min(i32::MAX as u64);
            self.source = total << 32 | u64::from(id);
        }
        self
    }

    /// Returns the whole `siginfo_t`.
    pub fn to_information(self) -> [u64; 16] {
        let mut information = [0; 16];
        information[..4].as_mut_bytes().copy_from_slice(self.as_bytes());
        information
    }
}

/// The kernel's `struct sigaction`.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct SignalAction {
    pub handler: u64,
    pub flags: u64,
    pub restorer: u64,
    pub mask: u64,
}

impl SignalAction {
    pub fn has_flag(&self, flag: i32) -> bool {
        self.flags & u64::from(flag as u32) != 0
    }

    pub fn has_handler(&self) -> bool {
        self.handler > libc::SIG_IGN as u64
    }

    /// Returns whether `signal` has no effect. A signal that stops a process does so when it is sent.
    pub fn ignores_signal(&self, signal: i32) -> bool {
        use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
        match self.handler as usize {
            libc::SIG_IGN => true,
            libc::SIG_DFL => matches!(
                signal,
                SIGCHLD | SIGCONT | SIGURG | SIGWINCH | SIGSTOP | SIGTSTP | SIGTTIN | SIGTTOU
            ),
            _ => false,
        }
    }
}

/// Pending signals in the order of their generation.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SignalQueue(Vec<SignalRecord>);

impl SignalQueue {
    pub fn get_mask(&self) -> u64 {
        self.0.iter().fold(0, |mask, record| mask | get_signal_bit(record.number))
    }

    /// Adds `record`, or merges it with a pending one of its timer or of its standard signal.
    fn push_signal(&mut self, record: SignalRecord) -> Result<(), Errno> {
        let timer = record.get_timer();
        let duplicate = self.0.iter_mut().find(|pending| match timer {
            Some((id, _)) => pending.get_timer().is_some_and(|(pending_id, _)| pending_id == id),
            None => pending.number == record.number && record.number < FIRST_REALTIME_SIGNAL,
        });
        if let Some(pending) = duplicate {
            *pending = pending.add_overruns(timer.map_or(0, |(_, count)| u64::from(count) + 1));
        } else if record.number < FIRST_REALTIME_SIGNAL || self.0.len() < MAX_QUEUED_SIGNAL_COUNT {
            self.0.push(record);
        } else {
            return Err(Errno(libc::EAGAIN));
        }
        Ok(())
    }

    /// Removes the oldest record with the lowest number in `mask`. As on Linux, the signals of faults
    /// come first.
    fn pop_signal(&mut self, mask: u64) -> Option<SignalRecord> {
        use libc::{SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
        let is_fault =
            |number| [SIGILL, SIGTRAP, SIGBUS, SIGFPE, SIGSEGV, SIGSYS].contains(&number);
        let numbers = self.0.iter().map(|record| record.number);
        let number = numbers
            .filter(|&number| mask & get_signal_bit(number) != 0)
            .min_by_key(|&number| (!is_fault(number), number))?;
        let index = self.0.iter().position(|record| record.number == number)?;
        Some(self.0.remove(index))
    }

    pub fn discard_signals(&mut self, predicate: impl Fn(&SignalRecord) -> bool) {
        self.0.retain(|record| !predicate(record));
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ThreadSignals {
    /// The blocked signals.
    pub mask: u64,
    /// The mask to restore after a syscall that has replaced it for its duration.
    pub saved_mask: Option<u64>,
    pub pending: SignalQueue,
    pub alternate_stack: AlternateStack,
}

impl ThreadSignals {
    pub fn set_mask(&mut self, mask: u64) {
        self.mask = mask & !UNBLOCKABLE_SIGNALS;
    }

    /// Replaces the mask until the current syscall returns.
    pub fn set_temporary_mask(&mut self, mask: u64) {
        self.saved_mask.get_or_insert(self.mask);
        self.set_mask(mask);
    }

    /// Undoes [`Self::set_temporary_mask`], and returns whether there was one.
    pub fn restore_mask(&mut self) -> bool {
        self.saved_mask.take().inspect(|mask| self.mask = *mask).is_some()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ProcessSignals {
    /// The action of each signal, from signal 1.
    actions: Vec<SignalAction>,
    pub pending: SignalQueue,
}

impl Default for ProcessSignals {
    fn default() -> Self {
        let actions = vec![SignalAction::default(); MAX_SIGNAL as usize];
        Self { actions, pending: SignalQueue::default() }
    }
}

impl ProcessSignals {
    /// Returns the state of a child, which has no pending signal.
    pub fn copy_actions(&self) -> Self {
        Self { actions: self.actions.clone(), pending: SignalQueue::default() }
    }

    pub fn get_action(&self, signal: i32) -> SignalAction {
        self.actions[signal as usize - 1]
    }

    pub fn set_action(&mut self, signal: i32, action: SignalAction) {
        self.actions[signal as usize - 1] = action;
    }

    /// Removes the handlers, as `execve` does. Ignored signals stay ignored.
    pub fn reset_handlers(&mut self) {
        for action in &mut self.actions {
            let handler = if action.has_handler() { libc::SIG_DFL as u64 } else { action.handler };
            *action = SignalAction { handler, ..SignalAction::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_standard_signals_and_queues_realtime_signals_in_order() {
        let mut queue = SignalQueue::default();
        for (number, value) in [(40, 1), (10, 2), (40, 3), (10, 4), (35, 5)] {
            queue.push_signal(SignalRecord::new(number, libc::SI_QUEUE, 0, value)).unwrap();
        }
        let records = std::iter::from_fn(|| queue.pop_signal(u64::MAX));
        assert_eq!(records.map(|record| record.value).collect::<Vec<_>>(), [2, 5, 1, 3]);
    }

    #[test]
    fn counts_expiries_of_a_pending_timer_as_overruns() {
        let mut queue = SignalQueue::default();
        let record = SignalRecord::new(40, libc::SI_TIMER, 7, 0);
        queue.push_signal(record).unwrap();
        queue.push_signal(record.add_overruns(2)).unwrap();
        assert_eq!(queue.pop_signal(u64::MAX).unwrap().get_timer(), Some((7, 3)));
        assert_eq!(queue.get_mask(), 0);
    }
}
