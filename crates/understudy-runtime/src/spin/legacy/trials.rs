//! Lets every thread observe every phase of a poller.
//!
//! A poller is a thread in a spin with several [`Phases`]. In a trial, the pollers step to other phases, the
//! current thread is single-stepped for a bounded length, and the pollers step back. That is a valid
//! interleaving whatever the phases mean. A poller that cannot step back, since it has found work, runs first.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_kernel::ThreadId;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::time::GuestTime;
use zerocopy::IntoBytes;

use super::handoff_probes::detect_wait_loop;
use super::locks::{Phases, read_bytes};
use crate::cpu::{Context, Exit};
use crate::executor::Executor;
use crate::loader::vdso;
use crate::memory::{AddressSpace, PAGE_BYTES};
use crate::spin::{Probe, extend_trace_hash, find_spin, step_cycle};
use crate::threads::Thread;

/// The steps of a trial. One trial in [`LONG_TRIAL_FACTOR`] is that many times as long.
const TRIAL_LENGTH: usize = 128;
const LONG_TRIAL_FACTOR: usize = 16;
/// A thread that does not spin has a trial in one of this many runs at most, so that most of its attempts
/// meet the default phases.
const RUNS_PER_TRIAL: usize = 8;
/// The least time between two trials or sweeps of one thread, for each thread of the process.
const TRIAL_INTERVAL_NANOSECONDS: u64 = 4_000_000;
const SWEEP_INTERVAL_NANOSECONDS: u64 = 100_000_000;
/// A trial single-steps the cycles of all pollers. Each multiple of this many steps in them prolongs both
/// intervals, and a sweep has only the trials that cover four times as many, unless it defers an abort.
const STEP_BUDGET: usize = 256;
/// The sweeps after a syscall that do not wait for their interval.
const MAX_EARLY_SWEEP_COUNT: u32 = 4;
/// The sweeps of a thread without a syscall, after which a process that only spins counts as hung.
const MAX_FINAL_SWEEP_COUNT: u32 = 32;

/// When a thread has its next trials. A sweep is a series of trials that takes the phases in turn.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TrialSchedule {
    run_count: u64,
    trial_count: u64,
    next_trial_time: GuestTime,
    next_sweep_time: GuestTime,
    /// The sweeps since the last syscall, and those of them that have deferred an abort.
    sweep_count: u32,
    final_sweep_count: u32,
    /// The pollers that the latest trial has left outside their cycles, and probably under a lock.
    interrupted_pollers: Vec<ThreadId>,
}

impl TrialSchedule {
    pub fn take_interrupted_pollers(&mut self) -> Vec<ThreadId> {
        std::mem::take(&mut self.interrupted_pollers)
    }

    pub fn record_syscall(&mut self) {
        (self.sweep_count, self.final_sweep_count) = (0, 0);
    }
}

/// Returns a pseudo-random number below `bound`, so that trials have no period in common with the program.
fn draw_number(seed: [u64; 2], bound: usize) -> usize {
    XxHash3_64::oneshot(seed.as_bytes()) as usize % bound
}

fn get_phases(thread: &Thread) -> Option<&Phases> {
    thread.spin_length.and(thread.last_cycle.as_ref()?.phases.as_deref())
}

impl Phases {
    fn matches_memory(&self, index: usize, memory: &AddressSpace) -> bool {
        let mut bytes = self.shared_addresses.iter().zip(&self.list[index].values);
        bytes.all(|(&address, &value)| memory.read_value(address) == Ok(value))
    }

    /// Keeps a default phase that a trial has chosen in the `previous` cycle of the thread.
    pub(in crate::spin) fn inherit_default(&mut self, previous: &Self) {
        if previous.default_index != 0 && previous.shared_addresses == self.shared_addresses {
            let values = &previous.list[previous.default_index].values;
            self.default_index = self.list.iter().position(|it| it.values == *values).unwrap_or(0);
        }
    }

    /// Steps `context` to the phase `index`. Returns false if it has left its cycle. It then stops where the
    /// shared bytes have `origin_values` or those of the default phase, if that is near.
    pub(in crate::spin) fn move_thread(
        &mut self,
        context: &mut Context,
        memory: &mut AddressSpace,
        index: usize,
        origin_values: &[u8],
    ) -> bool {
        let mut offset = self.list[std::mem::replace(&mut self.current_index, index)].offset;
        while offset != self.list[index].offset {
            offset = (offset + 1) % self.trace.len();
            if !step_poller(context, memory) || context.registers.rip != self.trace[offset].0 {
                for _ in 0..TRIAL_LENGTH {
                    if self.matches_memory(self.default_index, memory)
                        || read_bytes(memory, &self.shared_addresses) == origin_values
                        || !step_poller(context, memory)
                    {
                        break;
                    }
                }
                return false;
            }
        }
        true
    }
}

/// Takes one step of a thread outside of its turn. Returns false if that step must wait for its turn.
fn step_poller(context: &mut Context, memory: &mut AddressSpace) -> bool {
    let registers = context.registers;
    let has_stepped = !vdso::contains_address(registers.rip)
        && step_cycle(context, memory, MachineVersion::Third).is_none();
    context.extended_state.clear_last_instruction();
    if !has_stepped {
        context.registers = registers;
    }
    has_stepped
}

/// Returns whether the poller `thread` would still repeat its cycle. It and the memory are unchanged afterwards.
fn verify_poller(thread: &Thread, memory: &mut AddressSpace) -> bool {
    let (Some(cycle), Some(phases)) = (&thread.last_cycle, get_phases(thread)) else {
        return false;
    };
    // As long as its registers are those of the cycle, it writes only the pages of the cycle.
    let copy_page =
        |&page| Some((page, memory.get_bytes_mut(page, PAGE_BYTES as usize).ok()?.to_vec()));
    let Some(pages) = cycle.written_pages.iter().map(copy_page).collect::<Option<Vec<_>>>() else {
        return false;
    };
    let mut context = thread.context.clone();
    let trace = phases.trace.iter().cycle().skip(phases.list[phases.current_index].offset);
    let is_repeated = trace.take(cycle.length + 1).enumerate().all(|(index, &(_, hash))| {
        (index == 0 || step_poller(&mut context, memory))
            && extend_trace_hash(0, &context.registers) == hash
    });
    for (page, bytes) in pages {
        memory.write_bytes(page, &bytes).expect("the page was writable before the steps");
    }
    is_repeated
}

/// A poller during a trial.
struct MovedPoller {
    id: ThreadId,
    /// Its shared bytes before its move, and after it.
    origin_values: Vec<u8>,
    values: Vec<u8>,
    /// Whether the current thread has changed them.
    was_changed: bool,
    /// Whether it has given them the values of the default phase. It has then done what the poller does on
    /// its way there, which is to take a lock, since only an owner releases one.
    was_acquired: bool,
}

impl Executor<'_> {
    /// Returns the pollers other than the thread `id`.
    fn iterate_pollers(&self, id: ThreadId) -> impl Iterator<Item = (ThreadId, &Phases)> {
        let threads = self.task.threads.iterate_runnable_threads().filter(move |it| it.id != id);
        threads.filter_map(|thread| Some((thread.id, get_phases(thread)?)))
    }

    /// Returns the total length of the cycles of the pollers other than the current thread.
    fn count_poller_steps(&self) -> usize {
        let pollers = self.iterate_pollers(self.task.threads.get_current_id());
        pollers.map(|(_, phases)| phases.trace.len()).sum()
    }

    /// Returns the spinning threads that may wait for a phase of a poller.
    fn iterate_spinning_waiters(&self) -> impl Iterator<Item = &Thread> {
        (self.task.threads.iterate_runnable_threads()).filter(|thread| {
            thread.spin_length.is_some() && self.iterate_pollers(thread.id).next().is_some()
        })
    }

    pub fn get_next_sweep_time(&self) -> Option<GuestTime> {
        self.iterate_spinning_waiters().map(|thread| thread.trial_schedule.next_sweep_time).min()
    }

    /// Makes the sweeps of a process that only spins due. Returns false if it has none left.
    pub fn request_final_sweeps(&mut self) -> bool {
        let ids: Vec<_> = (self.iterate_spinning_waiters())
            .filter(|thread| thread.trial_schedule.final_sweep_count < MAX_FINAL_SWEEP_COUNT)
            .map(|thread| thread.id)
            .collect();
        for thread in self.task.threads.iterate_threads_mut().filter(|it| ids.contains(&it.id)) {
            thread.trial_schedule.final_sweep_count += 1;
            thread.trial_schedule.next_sweep_time = self.task.clock.get_time();
        }
        self.task.threads.record_progress();
        !ids.is_empty()
    }

    /// Begins a run of the current thread, which does not spin, with the trials that are due.
    pub fn run_due_trials(&mut self) -> Result<(), Exit> {
        let threads = &self.task.threads;
        if !threads.has_found_spin()
            || self.iterate_pollers(threads.get_current_id()).next().is_none()
        {
            return Ok(());
        }
        if threads.get_current().preemption_count > 0 {
            return self.run_sweep().map(drop);
        }
        let now = self.task.clock.get_time();
        let cost_factor = 1 + self.count_poller_steps() / STEP_BUDGET;
        let interval =
            TRIAL_INTERVAL_NANOSECONDS * (cost_factor * threads.get_thread_count()) as u64;
        let schedule = &mut self.task.threads.get_current_mut().trial_schedule;
        schedule.run_count += 1;
        if now < schedule.next_trial_time
            || draw_number([schedule.run_count, 0], RUNS_PER_TRIAL) != 0
        {
            return Ok(());
        }
        schedule.next_trial_time = GuestTime(now.0.saturating_add(interval));
        self.run_trial().map(drop)
    }

    /// Runs a sweep of the current thread, which has just repeated its cycle of `length` steps, if one is due.
    pub fn run_due_sweep(&mut self, length: usize) -> Probe {
        let (threads, now) = (&self.task.threads, self.task.clock.get_time());
        if self.iterate_pollers(threads.get_current_id()).next().is_none() {
            return Probe::Spinning(length);
        }
        let cost_factor = 1 + self.count_poller_steps() / STEP_BUDGET;
        let interval =
            SWEEP_INTERVAL_NANOSECONDS * (cost_factor * threads.get_thread_count()) as u64;
        let thread = self.task.threads.get_current_mut();
        let schedule = &mut thread.trial_schedule;
        // A poller probably gets its locks, and a sweep can cost another detection of its spin.
        let is_poller = thread.last_cycle.as_ref().is_some_and(|cycle| cycle.phases.is_some());
        let is_early =
            !is_poller && cost_factor == 1 && schedule.sweep_count < MAX_EARLY_SWEEP_COUNT;
        if now < schedule.next_sweep_time && !is_early {
            return Probe::Spinning(length);
        }
        let is_first = schedule.next_sweep_time == GuestTime::default();
        let jitter = draw_number([now.0, thread.id.into()], 2 * interval as usize) as u64;
        schedule.next_sweep_time = GuestTime(now.0.saturating_add(interval + jitter));
        if is_first && is_poller {
            return Probe::Spinning(length);
        }
        schedule.sweep_count = schedule.sweep_count.saturating_add(1);
        thread.spin_length = Some(length);
        let result = self.run_sweep();
        self.task.threads.record_progress();
        let Thread { context, last_cycle, spin_length, .. } = self.task.threads.get_current_mut();
        *spin_length = None;
        match result {
            Err(exit) => Probe::Exited(exit),
            Ok(false) => Probe::Spinning(length),
            // A thread that a trial has only delayed returns to its cycle, which saves the wait for a tick.
            Ok(true) => (0..TRIAL_LENGTH)
                .find_map(|_| step_cycle(context, self.memory, MachineVersion::Third))
                .map(Probe::Exited)
                .unwrap_or_else(|| {
                    find_spin(context, self.memory, length, last_cycle, MachineVersion::Third)
                }),
        }
    }

    /// Runs trials until the current thread leaves its loop, and returns whether it has.
    fn run_sweep(&mut self) -> Result<bool, Exit> {
        let pollers = self.iterate_pollers(self.task.threads.get_current_id());
        let phase_count = pollers.map(|(_, phases)| phases.list.len()).max().unwrap_or(1);
        let max_trial_count = match self.task.threads.get_current().trial_schedule.final_sweep_count
        {
            0 => (4 * STEP_BUDGET).div_ceil(self.count_poller_steps().max(1)),
            _ => usize::MAX,
        };
        for _ in 0..max_trial_count.min(2 * (phase_count - 1)) {
            if self.run_trial()? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the current thread, if it spun or was preempted, has left its loop.
    fn run_trial(&mut self) -> Result<bool, Exit> {
        self.enter_moved_instruction();
        let thread = self.task.threads.get_current_mut();
        thread.trial_schedule.trial_count += 1;
        let (trial_count, was_preempted) = (
            thread.trial_schedule.trial_count,
            thread.preemption_count > 0 && thread.spin_length.is_none(),
        );
        let is_spinning_waiter = thread.spin_length.is_some()
            && get_phases(thread).is_none_or(|phases| !phases.has_exclusive_lock);
        let mut pollers = self.move_pollers(trial_count);
        let is_long = draw_number([trial_count, 1], LONG_TRIAL_FACTOR) == 0;
        let length = TRIAL_LENGTH * if is_long { LONG_TRIAL_FACTOR } else { 1 };
        let mut has_deviated = true;
        let mut result = self.step_trial(&mut pollers, length, &mut has_deviated);
        if was_preempted && result.is_ok() {
            let context = &mut self.task.threads.get_current_mut().context;
            result =
                detect_wait_loop(context, self.memory, TRIAL_LENGTH).map(|is_waiting| !is_waiting);
        }
        let mut interrupted_pollers = Vec::new();
        for poller in pollers.iter().rev() {
            let has_ended_wait = was_preempted && poller.was_changed && result != Ok(false);
            self.move_poller(poller.id, &poller.origin_values, |phases, _| {
                let has_ended_spin =
                    is_spinning_waiter && poller.was_changed && has_deviated && phases.is_ambiguous;
                if poller.was_acquired || has_ended_wait || has_ended_spin {
                    phases.default_index = phases.current_index;
                }
                Some(phases.default_index)
            });
            if let Some(Thread { spin_length: None, last_cycle: Some(cycle), .. }) =
                self.task.threads.find_thread(poller.id)
                && let Some(phases) = &cycle.phases
                && !phases.matches_memory(phases.default_index, self.memory)
                && read_bytes(self.memory, &phases.shared_addresses) != poller.origin_values
            {
                interrupted_pollers.push(poller.id);
            }
        }
        self.task.threads.get_current_mut().trial_schedule.interrupted_pollers =
            interrupted_pollers;
        result
    }

    /// Moves the pollers for a trial. An odd `trial_count` takes the phases in turn, and an even one draws a
    /// combination.
    fn move_pollers(&mut self, trial_count: u64) -> Vec<MovedPoller> {
        let pollers = self.iterate_pollers(self.task.threads.get_current_id());
        let mut ids: Vec<_> = pollers.map(|(id, _)| id).collect();
        ids.retain(|&id| {
            self.task.threads.find_thread(id).is_some_and(|it| verify_poller(it, self.memory))
        });
        ids.sort_by_key(|&id| draw_number([id.into(), trial_count], usize::MAX));
        let move_poller = |id: ThreadId| {
            let phases = get_phases(self.task.threads.find_thread(id)?)?;
            let origin_values = read_bytes(self.memory, &phases.shared_addresses);
            let values = self.move_poller(id, &origin_values, |phases, memory| {
                let count = phases.list.len();
                let distance = match trial_count % 2 {
                    0 => draw_number([trial_count, id.into()], count),
                    _ => 1 + (trial_count / 2) as usize % (count - 1),
                };
                // Another poller has changed its bytes, and only a counter admits both.
                let would_wait =
                    !phases.is_ambiguous && !phases.matches_memory(phases.current_index, memory);
                (distance != 0 && !would_wait).then_some((phases.default_index + distance) % count)
            })?;
            Some(MovedPoller { id, origin_values, values, was_changed: false, was_acquired: false })
        };
        ids.into_iter().filter_map(move_poller).collect()
    }

    /// Moves the poller `id` to the phase that `select_phase` returns. Returns its shared bytes if it is there.
    fn move_poller(
        &mut self,
        id: ThreadId,
        origin_values: &[u8],
        select_phase: impl FnOnce(&mut Phases, &AddressSpace) -> Option<usize>,
    ) -> Option<Vec<u8>> {
        let thread = self.task.threads.find_thread(id)?;
        let phases = thread.last_cycle.as_mut()?.phases.as_mut()?;
        let index = select_phase(phases, self.memory)?;
        if phases.move_thread(&mut thread.context, self.memory, index, origin_values) {
            return Some(read_bytes(self.memory, &phases.shared_addresses));
        }
        thread.spin_length = None;
        self.task.threads.record_progress();
        None
    }

    /// Runs the current thread for `length` steps, beyond its cycle if it spins. Returns false if it repeats
    /// that cycle. Clears `has_deviated` if it repeats at least its instructions.
    fn step_trial(
        &mut self,
        pollers: &mut [MovedPoller],
        length: usize,
        has_deviated: &mut bool,
    ) -> Result<bool, Exit> {
        let thread = self.task.threads.get_current();
        let (start, cycle_length) = (thread.context.registers, thread.spin_length.unwrap_or(0));
        for step_count in 1..=cycle_length + length {
            let context = &mut self.task.threads.get_current_mut().context;
            if let Some(exit) = step_cycle(context, self.memory, MachineVersion::Third) {
                return Err(exit);
            }
            if step_count == cycle_length && context.registers.rip == start.rip {
                *has_deviated = false;
                if context.registers == start {
                    return Ok(false);
                }
            }
            for poller in pollers.iter_mut().filter(|poller| !poller.was_changed) {
                if let Some(phases) =
                    self.task.threads.find_thread(poller.id).and_then(|it| get_phases(it))
                    && read_bytes(self.memory, &phases.shared_addresses) != poller.values
                {
                    poller.was_changed = true;
                    poller.was_acquired = poller.values == phases.list[phases.current_index].values
                        && phases.matches_memory(phases.default_index, self.memory);
                }
            }
        }
        Ok(true)
    }
}
