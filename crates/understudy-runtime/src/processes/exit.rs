//! The exit of a process, and the adoption of its children.

use understudy_kernel::ProcessId;
use understudy_kernel::identity::INIT_PROCESS_ID;
use understudy_protocol::program::ExitStatus;

use super::{ProcessState, StateChange};
use crate::clock::ClockKind;
use crate::executor::Executor;
use crate::memory::RegionKind;
use crate::signals::SignalRecord;
use crate::threads::{Wait, WaitKind};

impl Executor<'_> {
    /// Ends the selected process, and then selects the first. The exit of that one ends the match.
    pub fn exit_process(&mut self, change: StateChange) {
        let id = self.get_process_id();
        if id == self.task.first_process_id {
            return self.end_match(match change {
                StateChange::Exited(code) => ExitStatus::Exited(code),
                change => ExitStatus::Signaled(change.get_signal_fields().1),
            });
        }
        let main_thread = self.iterate_own_threads().next();
        self.task.process.zombie_name = main_thread.map_or([0; 16], |thread| thread.name);
        self.release_shared_futexes();
        self.remove_own_threads();
        self.call_kernel(|kernel, guest| kernel.close_process(guest));
        self.release_vfork_caller();
        if !self.is_space_shared() {
            self.clear_space();
            let space_id = self.get_space_id();
            self.task.space.remove_entry(space_id);
        }
        let process = &mut *self.task.process;
        (process.state, process.unreported_change) = (ProcessState::Zombie, Some(change));
        process.timers = Default::default();
        self.select_process(self.task.first_process_id);
        let orphan_ids = self.reparent_children(id);
        self.notify_parent(id);
        for orphan_id in orphan_ids {
            self.notify_orphan(orphan_id, id);
        }
    }

    /// Releases what the threads of the selected process hold in memory that another process can see.
    pub fn release_shared_futexes(&mut self) {
        let mut regions = self.memory.iterate_space(self.get_space_id());
        let has_shared_region =
            regions.any(|it| it.alias_offset.is_some() || it.kind == RegionKind::Shared);
        drop(regions);
        if (has_shared_region || self.is_space_shared()) && self.make_space_resident() {
            let ids = self.list_own_thread_ids();
            // A dying thread must not take a wake-up or a lock.
            ids.iter().for_each(|&id| self.task.futexes.remove_waiter(id));
            ids.into_iter().for_each(|id| self.release_thread_futexes(id));
        }
    }

    /// Removes the threads of the selected process from the scheduler and the futexes.
    pub fn remove_own_threads(&mut self) {
        for id in self.list_own_thread_ids() {
            self.task.futexes.remove_waiter(id);
            self.task.threads.remove_thread(id);
        }
    }

    /// Lets the thread continue that has created the selected process with `vfork`.
    pub fn release_vfork_caller(&mut self) {
        if let Some(caller) = self.task.process.vfork_caller.take() {
            self.task.threads.complete_wait(caller, self.task.process.get_selected_id().into());
        }
    }

    /// Gives the children of the zombie `id` to its nearest subreaper, or else to process 1, and returns their ids.
    fn reparent_children(&mut self, id: ProcessId) -> Vec<ProcessId> {
        let processes = &mut self.task.process;
        let get_parent_id = |id: &ProcessId| processes.get(*id).map(|process| process.parent_id);
        let mut ancestors = std::iter::successors(get_parent_id(&id), get_parent_id);
        let is_subreaper = |id: &ProcessId| processes.get(*id).is_some_and(|it| it.is_subreaper);
        let reaper_id = ancestors.find(is_subreaper).unwrap_or(INIT_PROCESS_ID);
        let children = processes.iterate_entries_mut().filter(|(_, child)| child.parent_id == id);
        children
            .map(|(child_id, child)| {
                (child.parent_id, child.exit_signal) = (reaper_id, libc::SIGCHLD);
                child_id
            })
            .collect()
    }

    /// Acts on the adoption of `id`, if it still exists.
    fn notify_orphan(&mut self, id: ProcessId, former_parent_id: ProcessId) {
        match self.task.process.get(id).map(|it| (it.state, it.parent_death_signal)) {
            Some((ProcessState::Zombie, _)) => self.notify_parent(id),
            Some((_, signal @ 1..)) => {
                let record = SignalRecord::new(signal, libc::SI_USER, former_parent_id.into(), 0);
                // A full signal queue loses the signal, which has no sender to receive an error.
                let _ = self.signal_process(id, record, None);
            }
            _ => {}
        }
    }

    /// Announces the unreported change of `id` to its parent. A zombie that nobody will wait for is removed.
    pub(super) fn notify_parent(&mut self, id: ProcessId) {
        let Some(child) = self.task.process.get(id) else { return };
        let Some(change) = child.unreported_change else { return };
        let (parent_id, has_exited) = (child.parent_id, child.state == ProcessState::Zombie);
        let signal = if has_exited { child.exit_signal } else { libc::SIGCHLD };
        let Some(parent) = self.task.process.get(parent_id) else {
            return if has_exited {
                self.remove_zombie(id)
            };
        };
        let action = parent.signals.get_action(libc::SIGCHLD);
        let is_ignored = signal == libc::SIGCHLD && action.handler == libc::SIG_IGN as u64;
        let record = self.describe_change(id, change, signal);
        if has_exited
            && signal == libc::SIGCHLD
            && (is_ignored || action.has_flag(libc::SA_NOCLDWAIT))
        {
            self.remove_zombie(id);
        }
        let threads = self.task.threads.iterate_process_threads(parent_id);
        let waiters =
            threads.filter(|it| matches!(it.wait, Some(Wait { kind: WaitKind::Child, .. })));
        for waiter in waiters.map(|thread| thread.id).collect::<Vec<_>>() {
            self.task.threads.wake_thread(waiter);
        }
        if signal != 0 && !is_ignored && (has_exited || !action.has_flag(libc::SA_NOCLDSTOP)) {
            // Only a real-time `exit_signal` can meet a full queue, and Linux loses it too.
            let _ = self.signal_process(parent_id, record, None);
        }
    }

    /// Returns the `siginfo_t` of `signal` for `change` of the process `id`.
    pub fn describe_change(
        &mut self,
        id: ProcessId,
        change: StateChange,
        signal: i32,
    ) -> SignalRecord {
        let (code, status) = change.get_signal_fields();
        let source = self.create_signal_from(id, signal, code).source;
        SignalRecord::new(signal, code, source, status.into())
    }

    /// Returns the CPU time of the process `id` and of the children that it has waited for.
    pub fn get_total_cpu_time(&self, id: ProcessId) -> u64 {
        let children = self.task.process.get(id).map_or(0, |it| it.children_cpu_nanoseconds);
        self.task.clock.get_value(ClockKind::ProcessCpu(id)).saturating_add(children)
    }

    pub fn remove_zombie(&mut self, id: ProcessId) {
        self.task.process.remove_entry(id);
        self.task.clock.remove_process(id);
        self.call_kernel(|kernel, guest| kernel.remove_process(guest, id));
    }
}
