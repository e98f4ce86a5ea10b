//! Signals between processes, including those that stop and continue them.

use understudy_kernel::{Errno, ProcessId, ThreadId};
use understudy_protocol::log::MachineVersion;

use super::{ProcessState, StateChange};
use crate::executor::Executor;
use crate::signals::{SignalRecord, get_signal_bit};

const STOP_SIGNALS: [i32; 4] = [libc::SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU];

impl Executor<'_> {
    /// Creates a signal whose sender is the process `id`.
    pub fn create_signal_from(&mut self, id: ProcessId, number: i32, code: i32) -> SignalRecord {
        let user_id = self.get_kernel().find_credentials(id).map_or(0, |it| it.user_ids.real);
        SignalRecord::new(number, code, u64::from(user_id) << 32 | u64::from(id), 0)
    }

    /// Sends `record` to the process `id`, or to its `thread`. That may end any process, so the caller must check
    /// that its own still exists. If so, it stays selected.
    pub fn signal_process(
        &mut self,
        id: ProcessId,
        record: SignalRecord,
        thread: Option<ThreadId>,
    ) -> Result<(), Errno> {
        if !self.is_process_alive(id) {
            return Ok(());
        }
        let selected_id = self.get_process_id();
        self.select_process(id);
        let result = self.signal_selected_process(record, thread);
        if self.is_process_alive(selected_id) {
            self.select_process(selected_id);
        }
        result
    }

    pub fn is_process_alive(&self, id: ProcessId) -> bool {
        self.task.exit_status.is_none()
            && self.task.process.get(id).is_some_and(|it| it.state != ProcessState::Zombie)
    }

    fn signal_selected_process(
        &mut self,
        record: SignalRecord,
        thread: Option<ThreadId>,
    ) -> Result<(), Errno> {
        let signal = record.number;
        let is_stopped = self.task.process.state == ProcessState::Stopped;
        // Linux stops every thread when a fatal signal is sent, not when its receiver runs.
        if self.task.machine_version >= MachineVersion::Third
            && (signal == libc::SIGKILL || !is_stopped)
            && let Some(receiver) = self.find_fatal_receiver(signal, thread)
        {
            self.terminate_process(record, receiver);
            return Ok(());
        }
        if self.should_stop_process(signal) {
            self.discard_signals(|pending| pending.number == libc::SIGCONT);
            if !is_stopped {
                self.change_state(ProcessState::Stopped, StateChange::Stopped(signal as u8));
            }
            return Ok(());
        }
        self.send_signal(record, thread)?;
        if signal == libc::SIGCONT && is_stopped {
            self.discard_signals(|pending| STOP_SIGNALS.contains(&pending.number));
            // Each thread finds out by itself whether its wait is over.
            for id in self.list_own_thread_ids() {
                self.task.threads.wake_thread(id);
            }
            self.change_state(ProcessState::Running, StateChange::Continued);
        }
        Ok(())
    }

    /// Returns whether `signal` stops the selected process. Nothing outside the match could continue the first one.
    fn should_stop_process(&self, signal: i32) -> bool {
        if !STOP_SIGNALS.contains(&signal) || self.get_process_id() == self.task.first_process_id {
            return false;
        }
        let is_default =
            self.task.process.signals.get_action(signal).handler == libc::SIG_DFL as u64;
        let mut threads = self.iterate_own_threads();
        signal == libc::SIGSTOP
            || is_default
                && threads.any(|thread| thread.signals.mask & get_signal_bit(signal) == 0)
                && !self.is_group_orphaned(self.task.process.group_id)
    }

    /// Returns whether no member of the group has a parent in another group of the same session.
    fn is_group_orphaned(&self, group_id: ProcessId) -> bool {
        let processes = &self.task.process;
        let mut members = processes.iterate_entries().filter(|(_, it)| it.group_id == group_id);
        !members.any(|(_, member)| {
            processes.get(member.parent_id).is_some_and(|parent| {
                parent.group_id != group_id && parent.session_id == member.session_id
            })
        })
    }

    fn change_state(&mut self, state: ProcessState, change: StateChange) {
        (self.task.process.state, self.task.process.unreported_change) = (state, Some(change));
        self.notify_parent(self.get_process_id());
    }
}
