//! The switch between the runtime and guest code.
//!
//! The guest runs as a coroutine of the runtime. It comes back through the call gate or through a
//! host signal. A signal handler saves the guest's registers and jumps to the runtime's stack instead
//! of returning, which saves the `rt_sigreturn`. That is sound because the handlers block no signal
//! and the host kernel infers the use of the alternate stack from the stack pointer.

use std::arch::global_asm;
use std::mem::offset_of;
use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

use super::delay_loop::{execute_instruction, fetch_code};
use super::{Context, Registers};
use crate::loader::vsyscall;
use crate::memory::{AddressSpace, GUEST_END, code_watch};

/// The address of the call gate. Guest code enters it by a jump, with the registers of a `syscall`
/// instruction and the return address in `rcx`. It is the same in every process, so guest memory
/// holds no address of the runtime.
pub const CALL_GATE: u64 = GUEST_END;

/// The addresses of translated code, which reaches the call gate with a relative jump.
pub const CODE_CACHE: Range<u64> = CALL_GATE + (256 << 20)..CALL_GATE + (378 << 20);

/// The signal of the CPU timer.
pub(super) const TICK_SIGNAL: i32 = libc::SIGVTALRM;

const SELECTOR_ALLOW: u8 = 0;
const SELECTOR_BLOCK: u8 = 1;
const SYS_SECCOMP: i32 = 1;
const SYS_USER_DISPATCH: i32 = 2;
const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
const PUSHF_OPCODE: u8 = 0x9c;
const TRAP_FLAG: u64 = 0x100;

/// A synchronous signal of guest code, as the host kernel reported it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fault {
    pub signal: i32,
    pub code: i32,
    pub address: u64,
    pub trap_number: u64,
    pub error_code: u64,
}

impl Fault {
    /// The fault of a branch to an address that is not canonical.
    pub const GENERAL_PROTECTION: Self = Self {
        signal: libc::SIGSEGV,
        code: libc::SI_KERNEL,
        address: 0,
        trap_number: 13,
        error_code: 0,
    };
}

/// Returns whether `rip` can hold `address` on a host with 48-bit addresses.
pub fn is_canonical(address: u64) -> bool {
    ((address << 16) as i64 >> 16) as u64 == address
}

/// The reason why guest code stopped.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    /// A syscall through the call gate.
    GateCall,
    /// A `syscall` instruction; `rip` is the address after it.
    Syscall,
    /// A 32-bit syscall.
    LegacySyscall,
    /// A fault or a trap.
    Fault(Fault),
    /// The CPU timer ticked, at a point that differs between replicas.
    Tick,
}

/// The data that the assembly code shares with Rust. Only the main thread and its signal handlers
/// use it.
#[repr(C)]
pub(super) struct SwitchState {
    context: AtomicU64,
    exit: AtomicU64,
    runtime_stack: AtomicU64,
    resume_address: AtomicU64,
    tick_count: AtomicU64,
    pub(super) runtime_fs_base: AtomicU64,
    pub(super) components: AtomicU64,
    /// The selector of Syscall User Dispatch. It blocks exactly while the guest's registers are live.
    pub(super) selector: AtomicU8,
}

pub(super) static SWITCH_STATE: SwitchState = SwitchState {
    context: AtomicU64::new(0),
    exit: AtomicU64::new(0),
    runtime_stack: AtomicU64::new(0),
    resume_address: AtomicU64::new(0),
    tick_count: AtomicU64::new(0),
    runtime_fs_base: AtomicU64::new(0),
    components: AtomicU64::new(0),
    selector: AtomicU8::new(SELECTOR_ALLOW),
};

global_asm!(
    include_str!("switch.s"),
    state = sym SWITCH_STATE,
    save_signal_context = sym save_signal_context,
    report_runtime_fault = sym report_runtime_fault,
    context = const offset_of!(SwitchState, context),
    runtime_stack = const offset_of!(SwitchState, runtime_stack),
    resume_address = const offset_of!(SwitchState, resume_address),
    tick_count = const offset_of!(SwitchState, tick_count),
    runtime_fs_base = const offset_of!(SwitchState, runtime_fs_base),
    components = const offset_of!(SwitchState, components),
    selector = const offset_of!(SwitchState, selector),
    rdi = const offset_of!(Registers, rdi),
    rsp = const offset_of!(Registers, rsp),
    rip = const offset_of!(Registers, rip),
    rflags = const offset_of!(Registers, rflags),
    fs_base = const offset_of!(Context, fs_base),
    gs_base = const offset_of!(Context, gs_base),
    extended_state = const offset_of!(Context, extended_state),
    frame_rip = const offset_of!(libc::ucontext_t, uc_mcontext) + offset_of!(Registers, rip),
    frame_rflags = const offset_of!(libc::ucontext_t, uc_mcontext) + offset_of!(Registers, rflags),
    guest_end = const GUEST_END,
    code_cache_start = const CODE_CACHE.start,
    code_cache_bytes = const CODE_CACHE.end - CODE_CACHE.start,
    allow = const SELECTOR_ALLOW,
    block = const SELECTOR_BLOCK,
    fixed_flags = const super::context::FIXED_FLAGS,
    trap_flag = const TRAP_FLAG,
);

unsafe extern "C" {
    fn understudy_enter_guest(context: *mut Context, resume_address: u64, is_single_step: bool);
    pub(super) fn understudy_call_gate();
    pub(super) fn understudy_handle_fault();
    pub(super) fn understudy_handle_tick();
    pub(super) fn understudy_return_from_signal();
    pub(super) fn understudy_return_from_signal_end();
}

/// Returns the CPU time of the process in timer ticks. It differs between replicas.
pub fn get_tick_count() -> u64 {
    SWITCH_STATE.tick_count.load(Relaxed)
}

/// Runs `context` from `resume_address` until it stops or the CPU timer ticks. The guest changes
/// `memory`, so no borrow of it may be live.
pub fn run_guest(context: &mut Context, memory: &mut AddressSpace, resume_address: u64) -> Exit {
    enter_guest(context, memory, resume_address, false)
}

/// Like [`run_guest`], from `host_address` in [`CODE_CACHE`]. The thread may stop at any instruction there.
pub fn run_translation(
    context: &mut Context,
    memory: &mut AddressSpace,
    host_address: u64,
) -> Exit {
    switch_to_guest(context, memory, host_address, false)
}

/// Runs one instruction, with the same effect as [`run_guest`]. Returns `None` if the guest goes on.
pub fn step_guest(context: &mut Context, memory: &mut AddressSpace) -> Option<Exit> {
    if let Some(registers) = emulate_step(context.registers, memory) {
        context.registers = registers;
        return None;
    }
    let address = context.registers.rip;
    let pushes_flags = memory.read_value(address) == Ok(PUSHF_OPCODE);
    let exit = enter_guest(context, memory, address, true);
    if !matches!(exit, Exit::Fault(Fault { signal: libc::SIGTRAP, code: libc::TRAP_TRACE, .. })) {
        return Some(exit);
    }
    let registers = &mut context.registers;
    if pushes_flags && let Ok(flags) = memory.read_value::<u64>(registers.rsp) {
        memory
            .write_value(registers.rsp, flags & !TRAP_FLAG)
            .expect("the guest has just written it");
    }
    // The gate itself cannot be single-stepped, since it uses the context.
    (registers.rip == CALL_GATE).then(|| {
        (registers.rip, registers.r11) = (registers.rcx, registers.rflags);
        Exit::GateCall
    })
}

/// Returns `registers` after the next instruction, if that belongs to a delay loop and cannot fault.
fn emulate_step(registers: Registers, memory: &AddressSpace) -> Option<Registers> {
    let (code, region) = fetch_code(memory, registers.rip)?;
    let registers = execute_instruction(registers, code)?.registers;
    region.contains(&registers.rip).then_some(registers)
}

/// Runs native code, whose writes to translated code are no faults of the guest.
#[inline]
fn enter_guest(
    context: &mut Context,
    memory: &mut AddressSpace,
    mut resume_address: u64,
    is_single_step: bool,
) -> Exit {
    // The jump to such an address would fault in the runtime, with its registers.
    if !is_canonical(resume_address) {
        return Exit::Fault(Fault::GENERAL_PROTECTION);
    }
    loop {
        let exit = switch_to_guest(context, memory, resume_address, is_single_step);
        let Exit::Fault(fault) = exit else { return exit };
        if fault.signal != libc::SIGSEGV || !code_watch::resolve_fault(fault.address) {
            return exit;
        }
        resume_address = context.registers.rip;
    }
}

fn switch_to_guest(
    context: &mut Context,
    _memory: &mut AddressSpace,
    resume_address: u64,
    is_single_step: bool,
) -> Exit {
    let mut exit = Exit::GateCall;
    SWITCH_STATE.exit.store(&raw mut exit as u64, Relaxed);
    // SAFETY: `install_traps` has run, so every way out of the guest restores the callee-saved state
    // of the runtime and returns from this call. `ExtendedState` is valid for XRSTOR. The guest
    // knows no address of the runtime; one that guesses it can corrupt only its own process.
    unsafe { understudy_enter_guest(context, resume_address, is_single_step) };
    let registers = &mut context.registers;
    registers.normalize_flags();
    if matches!(exit, Exit::GateCall | Exit::Syscall) {
        (registers.rcx, registers.r11) = (registers.rip, registers.rflags);
    }
    exit
}

/// Copies the guest's state out of a signal frame, while the handler is still on the alternate stack.
unsafe extern "C" fn save_signal_context(
    signal: i32,
    information: &libc::siginfo_t,
    frame: &libc::ucontext_t,
) {
    // SAFETY: The guest was running, so `switch_to_guest` holds both pointees and is suspended.
    let (context, exit) = unsafe {
        (
            &mut *(SWITCH_STATE.context.load(Relaxed) as *mut Context),
            &mut *(SWITCH_STATE.exit.load(Relaxed) as *mut Exit),
        )
    };
    let frame_registers = &frame.uc_mcontext.gregs;
    // SAFETY: `Registers` has the layout of the first 18 elements of `gregs`, and `fpregs` belongs to
    // the frame of the running handler.
    unsafe {
        context.registers = frame_registers.as_ptr().cast::<Registers>().read();
        context.extended_state.copy_from_frame(frame.uc_mcontext.fpregs.cast());
    }
    // SAFETY: `siginfo_t` has 128 initialised bytes; `si_addr` is at offset 16 and `si_arch` at 28.
    let (address, architecture) = unsafe {
        (information.si_addr() as u64, (&raw const *information).cast::<u32>().add(7).read())
    };
    *exit = match (signal, information.si_code) {
        (TICK_SIGNAL, _) => Exit::Tick,
        (libc::SIGSYS, SYS_USER_DISPATCH) if architecture == AUDIT_ARCH_X86_64 => Exit::Syscall,
        (libc::SIGSYS, SYS_USER_DISPATCH) => Exit::LegacySyscall,
        // Linux has already emulated the return from the vsyscall page, which this undoes.
        (libc::SIGSYS, code @ SYS_SECCOMP) if vsyscall::contains_address(address) => {
            context.registers.rip = address;
            context.registers.rsp -= 8;
            Exit::Fault(Fault { signal, code, address, trap_number: 0, error_code: 0 })
        }
        // Another process sent the signal, or seccomp did: it is not part of the log.
        (libc::SIGSYS, _) | (_, ..=0) => report_runtime_fault(signal, information, frame),
        (_, code) => Exit::Fault(Fault {
            signal,
            code,
            address,
            trap_number: frame_registers[libc::REG_TRAPNO as usize] as u64,
            error_code: frame_registers[libc::REG_ERR as usize] as u64,
        }),
    };
}

/// Ends the process after a signal that is not a fault of guest code.
extern "C" fn report_runtime_fault(
    signal: i32,
    information: &libc::siginfo_t,
    frame: &libc::ucontext_t,
) -> ! {
    let rip = frame.uc_mcontext.gregs[libc::REG_RIP as usize];
    eprintln!("the runtime received signal {signal}: code={} rip={rip:#x}", information.si_code);
    // SAFETY: `_exit` has no precondition.
    unsafe { libc::_exit(128 + signal) }
}
