//! Runs the current thread up to its next syscall, fault, spin or preemption.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand_chacha::rand_core::Rng;
use understudy_kernel::ThreadId;
use understudy_protocol::log::MachineVersion;

use crate::clock::ClockKind;
use crate::code::{TrappedInstruction, XsaveError};
use crate::cpu::cpuid::get_host_cpu;
use crate::cpu::{self, Exit, Fault, Registers, TICK_INTERVAL};
use crate::executor::Executor;
use crate::loader::{vdso, vsyscall};
use crate::memory::{AddressSpace, Protection};
use crate::spin::{self, Probe};
use crate::threads::{Thread, Wait, WaitKind};
use crate::translator::Translator;

const TICKS_PER_SECOND: u64 = 1_000_000_000 / TICK_INTERVAL.as_nanos() as u64;

/// The instructions that a probe may single-step for each tick that the thread has run. A thread is
/// probed whenever its ticks have doubled, which at about 3 µs a step costs it 5% at most.
const PROBE_LENGTH_PER_TICK: u64 = 32;
/// The same near a `pause` instruction, since a spin with backoff has a long cycle.
const PAUSE_PROBE_LENGTH_PER_TICK: u64 = 512;
/// The least length of the last probe before a preemption or an abort, which costs far more.
pub const LAST_PROBE_LENGTH: u64 = 16_384;
/// The virtual cost of a spin, so that threads that only spin for each other let time pass.
const SPIN_NANOSECONDS: u64 = 50_000;
/// The virtual cost of `rdtsc` or another emulated instruction, which is about the real cost of its trap.
const TRAP_NANOSECONDS: u64 = 4_000;
/// The bound on a random further cost of `rdtsc`. Generators that take their seed from the jitter of
/// the counter refuse a regular one.
const COUNTER_JITTER_NANOSECONDS: u32 = 1_024;
/// The emulated instructions after which other threads and timers get a turn.
const MAX_EMULATION_COUNT: u64 = 64;
/// How long a preempted thread pauses, so that threads that sleep get to run.
const PREEMPTION_PAUSE_NANOSECONDS: u64 = 100_000_000;
/// The ticks between two checks of resident memory.
const MEMORY_CHECK_TICK_COUNT: u64 = 8;

const GENERAL_PROTECTION_TRAP: u64 = Fault::GENERAL_PROTECTION.trap_number;
const PAGE_FAULT_TRAP: u64 = 14;
/// The write, user and instruction-fetch bits. The others depend on which pages are resident.
const PAGE_FAULT_ERROR_BITS: u64 = 0b1_0110;
const USER_WRITE_ERROR_BITS: u64 = 0b0_0110;
const WRITE_ERROR_BIT: u64 = 0b0_0010;
const FETCH_ERROR_BIT: u64 = 0b1_0000;
const SEGV_MAPERR: i32 = 1;
const SEGV_ACCERR: i32 = 2;

/// Why the current thread no longer runs.
pub enum Stop {
    Exited(Exit),
    Spinning(usize),
    /// It appears to wait for the thread that has handed it the CPU.
    EndingHandoff,
    /// These pollers must release the locks that they took in its trial.
    AwaitingPollers(Vec<ThreadId>),
    /// It has run `MAX_EMULATION_COUNT` emulated instructions.
    Emulating,
    SliceEnd,
    /// It polls under a lock.
    Polling,
    /// The CPU timer has stopped it, at a point that no other replica reaches.
    Preempted,
    Aborted(String),
}

/// The CPU time of one run of a thread, in timer ticks.
struct RunTime {
    first_tick: Option<u64>,
    next_probe_tick_count: u64,
}

impl Executor<'_> {
    pub fn run_current_thread(&mut self) {
        self.apply_handoffs();
        self.switch_segment();
        if self.task.computation.is_sample_requested() || !self.enter_current_process() {
            return;
        }
        self.update_wake_origin();
        if let Some(wait) = self.task.threads.get_current_mut().wait.take() {
            self.task.threads.take_preemption();
            self.task.threads.record_progress();
            return self.resume_wait(wait);
        }
        if !self.deliver_signals() {
            return;
        }

        let read_cost = self.task.threads.get_current().busy_wait.get_read_cost();
        let plan = self.plan_clock_reads();
        let read_cost = read_cost + plan.estimate_nanoseconds;
        let clock_page = vdso::publish_clock(&self.task.clock, read_cost, plan.max_read_count);
        if self.task.machine_version >= MachineVersion::Third {
            vdso::publish_sites(self.get_watched_sites());
        }
        let stop = self.run_until_stop();
        let (read_count, read_nanoseconds) = clock_page.count_reads();
        if self.task.machine_version >= MachineVersion::Third {
            clock_page.revert_unanswered_read();
        }
        let computed_nanoseconds = (read_count * plan.estimate_nanoseconds).min(read_nanoseconds);
        self.record_batched_reads(read_count, computed_nanoseconds);
        let thread = self.task.threads.get_current_mut();
        thread.busy_wait.record_reads(read_count, read_nanoseconds - computed_nanoseconds);
        self.task.clock.add_cost(read_nanoseconds);
        match self.task.machine_version {
            MachineVersion::First | MachineVersion::Second => {
                thread.context.registers.rflags &= !Registers::ALIGNMENT_CHECK_FLAG;
            }
            _ => thread.context.extended_state.clear_last_instruction(),
        }

        match stop {
            Stop::Exited(exit) => {
                (thread.preemption_count, thread.slices.slice_count) = (0, 0);
                thread.trial_schedule.record_syscall();
                self.task.threads.record_progress();
                self.handle_exit(exit);
            }
            Stop::Spinning(length) => {
                thread.spin_length = Some(length);
                // A slice finds the next spin sooner than the CPU timer does.
                thread.slices.record_long_run();
                (thread.slices.remaining_count, thread.slices.slice_count) = (None, 0);
                self.task.clock.add_cost(SPIN_NANOSECONDS);
                self.task.threads.handoffs.record_spin();
                self.task.threads.yield_spinning();
            }
            Stop::EndingHandoff => self.task.threads.yield_current(),
            Stop::AwaitingPollers(ids) => {
                self.task.threads.record_progress();
                ids.into_iter().for_each(|id| self.task.threads.move_to_front(id));
            }
            Stop::Emulating => {
                self.task.clock.add_cost(MAX_EMULATION_COUNT * TRAP_NANOSECONDS);
                self.task.threads.record_progress();
                self.yield_thread();
            }
            Stop::SliceEnd => self.end_slice(),
            Stop::Polling => self.end_polling_slice(),
            Stop::Preempted => {
                thread.slices.record_timer_preemption();
                thread.preemption_count += 1;
                self.was_preempted = true;
                self.task.threads.handoffs.record_preemption();
                self.task.threads.record_progress();
                let clock = &self.task.clock;
                let deadline =
                    clock.create_deadline(ClockKind::Monotonic, PREEMPTION_PAUSE_NANOSECONDS);
                self.begin_wait(Wait { kind: WaitKind::Preemption, deadline: Some(deadline) });
            }
            Stop::Aborted(reason) => self.abort_process(reason),
        }
    }

    /// Runs the current thread through the spin of `length` steps at which it has stopped. Returns `None` if it
    /// has left that.
    fn repeat_spin(&mut self, length: usize) -> Option<Stop> {
        let (threads, version) = (&mut self.task.threads, self.task.machine_version);
        let Thread { context, last_cycle, .. } = threads.get_current_mut();
        let probe = match last_cycle {
            Some(cycle) if version >= MachineVersion::Third => {
                spin::repeat_cycle(context, self.memory, cycle, version)
            }
            _ => Some(spin::find_register_cycle(context, self.memory, length, version)),
        };
        let may_have_written = probe.is_none();
        let mut probe = probe
            .unwrap_or_else(|| spin::find_spin(context, self.memory, length, last_cycle, version));
        if may_have_written {
            threads.record_progress();
        }
        if version == MachineVersion::Third && probe == Probe::Spinning(length) {
            probe = self.run_due_sweep(length);
        }
        match probe {
            Probe::Spinning(new_length) if new_length == length => Some(self.classify_spin(length)),
            Probe::Exited(exit) => Some(Stop::Exited(exit)),
            Probe::Spinning(_) | Probe::Working => {
                self.task.threads.record_progress();
                None
            }
        }
    }

    /// Returns the stop for the cycle of `length` steps in which the current thread was just found.
    fn classify_spin(&mut self, length: usize) -> Stop {
        let Thread { last_cycle, slices, .. } = self.task.threads.get_current_mut();
        match last_cycle.as_mut().is_some_and(|cycle| slices.polling_states.record_cycle(cycle)) {
            true => Stop::Polling,
            false => Stop::Spinning(length),
        }
    }

    /// Timer ticks differ between replicas, so they change no state unless the thread is stopped.
    fn run_until_stop(&mut self) -> Stop {
        cpu::set_instruction_traps(self.task.space.code.get_required_traps());
        let is_translated = self.begin_run();
        let spin_length = self.task.threads.get_current_mut().spin_length.take();
        if let Some(stop) = spin_length.and_then(|length| self.repeat_spin(length)) {
            return stop;
        }
        if self.task.machine_version == MachineVersion::Third
            && let Some(stop) = self.run_trials_and_probes(spin_length.is_some())
        {
            return stop;
        }

        let mut moved_address = self.find_moved_address();
        let mut run_time = RunTime { first_tick: None, next_probe_tick_count: 1 };
        let mut emulation_count = 0;
        loop {
            if let Err(reason) = check_resident_memory(self.memory, self.translator) {
                return Stop::Aborted(reason);
            }
            let Thread { context, slices, .. } = self.task.threads.get_current_mut();
            let address = moved_address.take().unwrap_or(context.registers.rip);
            let exit = match slices.remaining_count.as_mut().filter(|_| is_translated) {
                Some(count) => self.translator.run_slice(context, self.memory, address, count),
                None => Some(self.translator.run_unsliced(context, self.memory, address)),
            };
            let stop = match exit {
                None => self.handle_exhausted_count(),
                Some(Exit::Tick) => self.handle_tick(&mut run_time, is_translated),
                Some(exit) => Some(Stop::Exited(exit)),
            };
            match stop {
                None => {}
                Some(Stop::Exited(Exit::Fault(fault))) if self.emulate_vsyscall(&fault) => {}
                Some(Stop::Exited(Exit::Fault(fault))) if self.emulate_within_run(&fault) => {
                    emulation_count += 1;
                    if emulation_count == MAX_EMULATION_COUNT && !self.is_thread_alone() {
                        return Stop::Emulating;
                    }
                    moved_address = self.find_moved_address();
                }
                Some(stop) => return stop,
            }
        }
    }

    /// Returns where the instruction of the current thread is, if a patch has moved it.
    fn find_moved_address(&self) -> Option<u64> {
        self.task
            .space
            .code
            .find_moved_instruction(self.task.threads.get_current().context.registers.rip)
    }

    /// Prepares the current thread for single steps, if a patch has moved its instruction.
    pub fn enter_moved_instruction(&mut self) {
        if let Some(address) = self.find_moved_address() {
            self.task.threads.get_current_mut().context.registers.rip = address;
        }
    }

    /// Returns whether no other thread and no timer can need a turn.
    pub fn is_thread_alone(&self) -> bool {
        let (clock, timeout) = (&self.task.clock, self.task.hang_timeout_seconds.into());
        let mut processes = self.task.process.iterate_entries();
        !self.has_competing_thread()
            && !processes.any(|(_, it)| it.timers.has_armed_timer(clock, timeout))
    }

    /// Returns why the match must end, if a thread has run for `seconds` of CPU time without a syscall.
    pub fn check_hang_timeout(&self, seconds: u64) -> Result<(), String> {
        match self.task.hang_timeout_seconds {
            timeout if seconds < timeout.into() => Ok(()),
            timeout => {
                Err(format!("the program hung: a thread used {timeout} s of CPU without a syscall"))
            }
        }
    }

    /// Returns `None` if the current thread runs on.
    fn handle_tick(&mut self, run_time: &mut RunTime, is_translated: bool) -> Option<Stop> {
        if understudy_channel::process::is_abort_requested() {
            return Some(Stop::Aborted("the match ended during this step".into()));
        }
        // The time before the first tick may have been spent elsewhere.
        let tick_count =
            cpu::get_tick_count() - *run_time.first_tick.get_or_insert(cpu::get_tick_count());
        let preempted_seconds = u64::from(self.task.threads.get_current().preemption_count);
        let hang_tick_count =
            if is_translated { self.discount_translation(tick_count) } else { tick_count };
        if let Err(reason) =
            self.check_hang_timeout(hang_tick_count / TICKS_PER_SECOND + preempted_seconds)
        {
            return Some(Stop::Aborted(reason));
        }
        if is_translated || self.is_thread_alone() {
            return None;
        }
        if tick_count >= TICKS_PER_SECOND {
            return Some(Stop::Preempted);
        }
        if tick_count < run_time.next_probe_tick_count {
            return None;
        }
        run_time.next_probe_tick_count = 2 * tick_count;
        let thread = self.task.threads.get_current();
        self.probe_spin(match self.task.machine_version >= MachineVersion::Third {
            true => select_probe_length(thread, self.memory, tick_count),
            false => tick_count * PROBE_LENGTH_PER_TICK,
        })
    }

    /// Single-steps the current thread to find a spin of at most `max_length` instructions.
    pub fn probe_spin(&mut self, max_length: u64) -> Option<Stop> {
        let Thread { context, last_cycle, .. } = self.task.threads.get_current_mut();
        let version = self.task.machine_version;
        match spin::find_spin(context, self.memory, max_length as usize, last_cycle, version) {
            Probe::Spinning(length) => {
                self.task.threads.record_progress();
                Some(self.classify_spin(length))
            }
            Probe::Exited(exit) => Some(Stop::Exited(exit)),
            Probe::Working => None,
        }
    }

    /// Steps the current thread out of the vDSO, so that it can be switched out.
    pub fn leave_clock_read(&mut self) -> Option<Exit> {
        let (context, mut exit) = (&mut self.task.threads.get_current_mut().context, None);
        while exit.is_none() && vdso::contains_address(context.registers.rip) {
            exit = cpu::step_guest(context, self.memory);
        }
        exit
    }

    /// Handles `fault` if it only stands for an instruction that reads no clock, and returns whether it
    /// has. The run then goes on, so that a loop of such instructions meets the hang timeout.
    fn emulate_within_run(&mut self, fault: &Fault) -> bool {
        if self.task.machine_version < MachineVersion::Third {
            return false;
        }
        if fault.trap_number != GENERAL_PROTECTION_TRAP {
            return fault.signal == libc::SIGILL && self.find_moved_address().is_some();
        }
        let rip = self.task.threads.get_current().context.registers.rip;
        match self.find_trapped_instruction(rip) {
            Some(TrappedInstruction::Cpuid) => {
                self.emulate_instruction(TrappedInstruction::Cpuid);
                true
            }
            Some(_) => false,
            None => self.emulate_xgetbv() || self.emulate_xsave().is_ok(),
        }
    }

    fn handle_exit(&mut self, exit: Exit) {
        match exit {
            Exit::GateCall => self.handle_syscall(),
            Exit::Syscall => {
                self.record_syscall_trap();
                self.handle_syscall();
            }
            Exit::LegacySyscall => {
                self.report_unsupported("32-bit syscalls");
                self.task.threads.get_current_mut().context.registers.rax = -libc::ENOSYS as u64;
            }
            Exit::Fault(fault) => self.handle_fault(fault),
            Exit::Tick => unreachable!("run_until_stop resumes the thread after a tick"),
        }
    }

    fn handle_fault(&mut self, mut fault: Fault) {
        if self.emulate_vsyscall(&fault) {
            return;
        }
        let rip = self.task.threads.get_current().context.registers.rip;
        if vsyscall::contains_address(rip) && self.task.machine_version >= MachineVersion::Fourth {
            // What the host reports beside the functions of that page depends on its boot options and its last trap.
            return self.deliver_fault(Fault::GENERAL_PROTECTION);
        }
        if fault.trap_number == GENERAL_PROTECTION_TRAP {
            if self.emulate_xgetbv() {
                return;
            }
            if let Some(instruction) = self.find_trapped_instruction(rip) {
                return self.emulate_instruction(instruction);
            }
            match self.emulate_xsave() {
                Ok(()) => return,
                Err(XsaveError::NotEmulated) => {}
                Err(XsaveError::Unwritable { address }) => {
                    let (trap_number, error_code) = (PAGE_FAULT_TRAP, USER_WRITE_ERROR_BITS);
                    fault = Fault { address, trap_number, error_code, ..fault };
                }
            }
        }
        let is_fetch =
            fault.trap_number == PAGE_FAULT_TRAP && fault.error_code & FETCH_ERROR_BIT != 0;
        if is_fetch && self.open_guard(fault.address) {
            return;
        }
        // A branch into a patched syscall site continues at the moved instruction.
        if fault.signal != libc::SIGILL
            || self.task.space.code.find_moved_instruction(rip).is_none()
        {
            self.deliver_fault(self.normalize_fault(fault));
        }
    }

    fn emulate_instruction(&mut self, instruction: TrappedInstruction) {
        let registers = &mut self.task.threads.get_current_mut().context.registers;
        registers.rip += instruction.get_encoding().len() as u64;
        if instruction == TrappedInstruction::Cpuid {
            let values = get_host_cpu().emulate_cpuid(
                self.task.machine_version,
                registers.rax as u32,
                registers.rcx as u32,
            );
            [registers.rax, registers.rbx, registers.rcx, registers.rdx] = values.map(u64::from);
            return;
        }
        if instruction == TrappedInstruction::Rdtscp {
            registers.rcx = 0;
        }
        match self.charge_clock_read(false) {
            true => self.finish_counter_read(),
            false => self.task.threads.defer_current(WaitKind::CounterSample),
        }
    }

    /// Returns the time stamp counter, which runs at 1 GHz, to the current thread.
    pub fn finish_counter_read(&mut self) {
        self.task.clock.add_cost(TRAP_NANOSECONDS);
        if self.task.machine_version >= MachineVersion::Third {
            let jitter = self.task.random.next_u32() % COUNTER_JITTER_NANOSECONDS;
            self.task.clock.add_cost(jitter.into());
        }
        let counter = self.task.clock.get_value(ClockKind::Monotonic);
        let registers = &mut self.task.threads.get_current_mut().context.registers;
        (registers.rax, registers.rdx) = (counter & 0xffff_ffff, counter >> 32);
        match self.take_slice_end() {
            true => self.yield_thread(),
            false => self.task.threads.consume_slice(),
        }
    }

    /// Replaces the details of `fault` that depend on the host.
    fn normalize_fault(&self, fault: Fault) -> Fault {
        if fault.trap_number != PAGE_FAULT_TRAP {
            return fault;
        }
        assert_eq!(fault.signal, libc::SIGSEGV, "the host failed to provide a page: {fault:x?}");
        // Linux checks the protection of a page before it finds that the file does not reach it.
        let allows_access = |protection: Protection| match fault.error_code & WRITE_ERROR_BIT {
            0 => protection.is_readable(),
            _ => protection.is_writable(),
        };
        let (signal, code) = match self.memory.find_region(fault.address) {
            None => (libc::SIGSEGV, SEGV_MAPERR),
            Some(region) if region.deferred_protection.is_some_and(allows_access) => {
                (libc::SIGBUS, libc::BUS_ADRERR)
            }
            Some(_) => (libc::SIGSEGV, SEGV_ACCERR),
        };
        Fault { signal, code, error_code: fault.error_code & PAGE_FAULT_ERROR_BITS, ..fault }
    }
}

/// Returns the longest cycle to look for in a `thread` that has run for `tick_count` ticks.
fn select_probe_length(thread: &Thread, memory: &AddressSpace, tick_count: u64) -> u64 {
    let length_per_tick = match spin::is_near_pause(&thread.context, memory) {
        true => PAUSE_PROBE_LENGTH_PER_TICK,
        false => PROBE_LENGTH_PER_TICK,
    };
    let known_length = (thread.last_cycle.as_ref())
        .filter(|cycle| cycle.instruction_addresses.contains(&thread.context.registers.rip))
        .map_or(0, |cycle| cycle.length as u64);
    let min_length = if 2 * tick_count >= TICKS_PER_SECOND { LAST_PROBE_LENGTH } else { 0 };
    (tick_count * length_per_tick).max(known_length).max(min_length)
}

/// Bounds the memory of sparse regions, which the address space does not count.
fn check_resident_memory(memory: &AddressSpace, translator: &mut Translator) -> Result<(), String> {
    static NEXT_CHECK_TICK: AtomicU64 = AtomicU64::new(MEMORY_CHECK_TICK_COUNT);
    let tick = cpu::get_tick_count();
    if tick >= NEXT_CHECK_TICK.load(Relaxed) {
        NEXT_CHECK_TICK.store(tick + MEMORY_CHECK_TICK_COUNT, Relaxed);
        translator.release_borrowed_memory(memory);
        memory.check_resident_memory()?;
    }
    Ok(())
}
