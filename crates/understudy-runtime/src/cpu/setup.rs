//! The host facilities that return control from guest code.

use std::arch::asm;
use std::fs::File;
use std::io;
use std::ops::BitOrAssign;
use std::os::unix::fs::FileExt;
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::cpuid::get_host_cpu;
use super::switch::{self, CALL_GATE, SWITCH_STATE, TICK_SIGNAL};
use crate::memory::{GUEST_START, PAGE_BYTES};

/// The CPU time between two ticks of the timer that detects spinning and hung threads.
pub const TICK_INTERVAL: Duration = Duration::from_millis(4);

/// Room for a fault handler and a nested tick handler, each with an XSAVE area of up to 11 KiB.
const SIGNAL_STACK_BYTES: usize = 64 << 10;

const PR_SET_SYSCALL_USER_DISPATCH: i32 = 59;
const PR_SYS_DISPATCH_ON: u64 = 1;
pub const ARCH_SET_CPUID: u64 = 0x1012;
const SA_RESTORER: i32 = 0x0400_0000;
pub const HWCAP2_FSGSBASE: u64 = 2;

static MEMORY_STATISTICS: OnceLock<File> = OnceLock::new();

/// Prepares the calling thread to run guest code. Panics with the cause if the host cannot.
pub fn install_traps() {
    // SAFETY: `getauxval` has no precondition.
    let capabilities = unsafe { libc::getauxval(libc::AT_HWCAP2) };
    assert!(capabilities & HWCAP2_FSGSBASE != 0, "the host does not enable FSGSBASE");
    let fs_base: u64;
    // SAFETY: The host enables RDFSBASE, which only reads a register.
    unsafe { asm!("rdfsbase {}", out(reg) fs_base) };
    SWITCH_STATE.runtime_fs_base.store(fs_base, Relaxed);
    SWITCH_STATE.components.store(get_host_cpu().components, Relaxed);
    MEMORY_STATISTICS.get_or_init(|| File::open("/proc/self/statm").expect("/proc is mounted"));

    super::work_clock::calibrate_counter();
    map_call_gate();
    install_signal_handlers();
    start_cpu_timer();

    let exempt_start = switch::understudy_return_from_signal as *const () as u64;
    let exempt_end = switch::understudy_return_from_signal_end as *const () as u64;
    // SAFETY: The selector is a static, and it allows syscalls until the guest runs.
    let result = unsafe {
        libc::prctl(
            PR_SET_SYSCALL_USER_DISPATCH,
            PR_SYS_DISPATCH_ON,
            exempt_start,
            exempt_end - exempt_start,
            SWITCH_STATE.selector.as_ptr(),
        )
    };
    expect_success(result == 0, "enable Syscall User Dispatch (Linux 5.11 or later)");
}

/// The instructions that the hardware traps. Each trap makes the host kernel write a control register
/// on every switch to and from this process, which is expensive in a virtual machine.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstructionTraps {
    pub cpuid: bool,
    pub rdtsc: bool,
}

impl InstructionTraps {
    pub const ALL: Self = Self { cpuid: true, rdtsc: true };
}

impl BitOrAssign for InstructionTraps {
    fn bitor_assign(&mut self, other: Self) {
        self.cpuid |= other.cpuid;
        self.rdtsc |= other.rdtsc;
    }
}

static TRAPS_RDTSC: AtomicBool = AtomicBool::new(false);

pub(super) fn is_counter_trapped() -> bool {
    TRAPS_RDTSC.load(Relaxed)
}

/// Turns the hardware traps on or off. The runtime itself executes no instruction that traps.
pub fn set_instruction_traps(traps: InstructionTraps) {
    static TRAPS_CPUID: AtomicBool = AtomicBool::new(false);
    if TRAPS_CPUID.load(Relaxed) != traps.cpuid {
        TRAPS_CPUID.store(traps.cpuid, Relaxed);
        // SAFETY: The call takes no pointer. It fails on a host without cpuid faulting, whose
        // compatibility class pairs it only with the same CPU model.
        unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, u64::from(!traps.cpuid)) };
    }
    if TRAPS_RDTSC.load(Relaxed) != traps.rdtsc {
        TRAPS_RDTSC.store(traps.rdtsc, Relaxed);
        let mode = if traps.rdtsc { libc::PR_TSC_SIGSEGV } else { libc::PR_TSC_ENABLE };
        // SAFETY: The call takes no pointer.
        expect_success(unsafe { libc::prctl(libc::PR_SET_TSC, mode) } == 0, "trap rdtsc");
    }
}

/// Returns the anonymous memory that the process has resident. It differs between replicas.
pub fn get_resident_bytes() -> u64 {
    let mut buffer = [0; 128];
    let file = MEMORY_STATISTICS.get().expect("install_traps has opened /proc/self/statm");
    let length = file.read_at(&mut buffer, 0).expect("/proc/self/statm is readable");
    let text = std::str::from_utf8(&buffer[..length]).unwrap_or_default();
    let mut page_counts = text.split(' ').skip(1).map(|field| field.parse::<u64>().unwrap_or(0));
    let (resident_count, file_count) = (page_counts.next(), page_counts.next());
    resident_count.unwrap_or(0).saturating_sub(file_count.unwrap_or(0)) * PAGE_BYTES
}

/// Returns the CPU time of the calling thread. It differs between replicas.
pub(super) fn get_cpu_nanoseconds() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: The pointer addresses a live local. The raw syscall avoids the vDSO, which may use `rdtsc`.
    let result =
        unsafe { libc::syscall(libc::SYS_clock_gettime, libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    expect_success(result == 0, "read the CPU clock");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32).as_nanos() as u64
}

/// Checks that the guest range is free, and maps the page of the call gate after it.
fn map_call_gate() {
    let guest_bytes = (CALL_GATE - GUEST_START) as usize;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
    let (guest, gate) = (GUEST_START as *mut libc::c_void, CALL_GATE as *mut libc::c_void);
    // movabs r11, understudy_call_gate; jmp r11
    let target = (switch::understudy_call_gate as *const () as u64).to_le_bytes();
    let code = [&[0x49, 0xbb][..], &target, &[0x41, 0xff, 0xe3]].concat();
    // SAFETY: `MAP_FIXED_NOREPLACE` replaces no mapping, and the other calls touch only the new one.
    unsafe {
        let length = guest_bytes + PAGE_BYTES as usize;
        let result = libc::mmap(guest, length, libc::PROT_NONE, flags, -1, 0);
        expect_success(result == guest, "reserve the guest range");
        expect_success(libc::munmap(guest, guest_bytes) == 0, "release the guest range");
        let result = libc::mprotect(gate, code.len(), libc::PROT_READ | libc::PROT_WRITE);
        expect_success(result == 0, "write the call gate");
        gate.cast::<u8>().copy_from_nonoverlapping(code.as_ptr(), code.len());
        let result = libc::mprotect(gate, code.len(), libc::PROT_READ | libc::PROT_EXEC);
        expect_success(result == 0, "protect the call gate");
    }
}

fn install_signal_handlers() {
    let stack = Box::leak(Box::<[u8]>::new_uninit_slice(SIGNAL_STACK_BYTES));
    let stack =
        libc::stack_t { ss_sp: stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: stack.len() };
    // SAFETY: The stack is leaked, so it outlives every handler.
    expect_success(unsafe { libc::sigaltstack(&stack, null_mut()) } == 0, "set the signal stack");

    let faults =
        [libc::SIGSYS, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP];
    for signal in faults {
        install_handler(signal, switch::understudy_handle_fault);
    }
    install_handler(TICK_SIGNAL, switch::understudy_handle_tick);
    // SAFETY: The pointer addresses an empty kernel signal set of 8 bytes.
    let result = unsafe {
        libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &0_u64, null::<u64>(), 8)
    };
    expect_success(result == 0, "unblock signals");
}

/// Uses the raw syscall, since the C library would substitute its own restorer.
fn install_handler(signal: i32, handler: unsafe extern "C" fn()) {
    let flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER | libc::SA_RESTART;
    let restorer = switch::understudy_return_from_signal as *const () as usize;
    let action = [handler as usize, (flags | SA_RESTORER) as usize, restorer, 0];
    // SAFETY: `action` has the layout of the kernel's `struct sigaction`, and the handlers are
    // written for these flags.
    let result = unsafe { libc::syscall(libc::SYS_rt_sigaction, signal, &action, null::<u8>(), 8) };
    expect_success(result == 0, "install a signal handler");
}

fn start_cpu_timer() {
    let interval = libc::timespec { tv_sec: 0, tv_nsec: TICK_INTERVAL.as_nanos() as i64 };
    let schedule = libc::itimerspec { it_interval: interval, it_value: interval };
    // SAFETY: Zeros are a valid `sigevent`, and every pointer addresses a live local.
    let is_started = unsafe {
        let mut event: libc::sigevent = std::mem::zeroed();
        event.sigev_notify = libc::SIGEV_THREAD_ID;
        event.sigev_signo = TICK_SIGNAL;
        event.sigev_notify_thread_id = libc::gettid();
        let mut timer = null_mut();
        libc::timer_create(libc::CLOCK_THREAD_CPUTIME_ID, &mut event, &mut timer) == 0
            && libc::timer_settime(timer, 0, &schedule, null_mut()) == 0
    };
    expect_success(is_started, "start the CPU timer");
}

fn expect_success(is_successful: bool, operation: &str) {
    assert!(is_successful, "cannot {operation}: {}", io::Error::last_os_error());
}
