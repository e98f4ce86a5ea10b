//! Confinement of the match process.
//!
//! The guest shares its address space with the runtime and can jump to any `syscall` instruction in
//! it. The seccomp filter therefore ignores the instruction pointer, and allows only syscalls that
//! act on this process or on the descriptors that it already holds.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;

use rustix::thread::{CapabilitySet, CapabilitySets};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule, TargetArch,
};
use understudy_channel::SYS_FUTEX_WAIT;

use crate::cpu::ARCH_SET_CPUID;
use crate::snapshot::TRACKER_IOCTLS;

/// The syscalls that are allowed with any arguments. Both sockets are connected Unix sockets, for
/// which Linux ignores or refuses a destination address.
const UNRESTRICTED_SYSCALLS: &[i64] = &[
    libc::SYS_brk,
    libc::SYS_close,
    libc::SYS_exit_group,
    libc::SYS_mprotect,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_pread64,
    libc::SYS_read,
    libc::SYS_recvfrom,
    libc::SYS_recvmsg,
    libc::SYS_restart_syscall,
    libc::SYS_rt_sigreturn,
    libc::SYS_sendto,
    libc::SYS_write,
    libc::SYS_writev,
    SYS_FUTEX_WAIT,
];

/// The syscalls that Linux makes for a call into the vsyscall page. They raise `SIGSYS`, so that the
/// runtime can answer them.
const VSYSCALLS: [i64; 3] = [libc::SYS_gettimeofday, libc::SYS_time, libc::SYS_getcpu];

/// Makes the kernel kill match processes before their agent when the host runs out of memory.
const OOM_SCORE_ADJUSTMENT: &str = "500";

/// Gives up the capabilities and the stray descriptors that this process inherited.
pub fn drop_privileges() -> io::Result<()> {
    // SAFETY: no value owns a descriptor beyond the standard streams yet.
    if unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // A host that forbids this only loses the preference.
    let _ = std::fs::write("/proc/self/oom_score_adj", OOM_SCORE_ADJUSTMENT);
    let none = CapabilitySet::empty();
    let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
    Ok(rustix::thread::set_capabilities(None, sets)?)
}

/// Makes this process live exactly as long as its agent, and names it for `ps`.
///
/// If the agent has died already, no signal comes; the write to its pipe fails instead.
pub fn bind_to_agent() -> io::Result<()> {
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    rustix::io::write(io::stderr(), &[0])?;
    // Sent to the process group, these make the agent drain, which needs its matches alive.
    for signal in [libc::SIGINT, libc::SIGTERM] {
        // SAFETY: ignoring a signal runs no code.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
    Ok(rustix::thread::set_name(c"understudy-match")?)
}

/// Makes every syscall that the runtime does not need fail with `EPERM`, irrevocably.
pub fn confine_process() -> Result<(), Box<dyn Error>> {
    let private_wake = (libc::FUTEX_WAKE | libc::FUTEX_PRIVATE_FLAG) as u64;
    let advice = [
        libc::MADV_DONTNEED,
        libc::MADV_HUGEPAGE,
        libc::MADV_NOHUGEPAGE,
        libc::MADV_POPULATE_WRITE,
        libc::MADV_REMOVE,
    ]
    .map(|advice| advice as u64);
    let restricted_syscalls: [(i64, u8, &[u64]); 6] = [
        (libc::SYS_arch_prctl, 0, &[ARCH_SET_CPUID]),
        (libc::SYS_clock_gettime, 0, &[libc::CLOCK_THREAD_CPUTIME_ID as u64]),
        (libc::SYS_futex, 1, &[libc::FUTEX_WAIT as u64, private_wake]),
        (libc::SYS_ioctl, 1, &TRACKER_IOCTLS),
        (libc::SYS_madvise, 2, &advice),
        (libc::SYS_prctl, 0, &[libc::PR_SET_TSC as u64]),
    ];
    let mut rules: BTreeMap<_, _> =
        UNRESTRICTED_SYSCALLS.iter().map(|&number| (number, Vec::new())).collect();
    for (number, argument_index, values) in restricted_syscalls {
        let create_rule = |&value: &u64| {
            let length = SeccompCmpArgLen::Dword;
            SeccompRule::new(vec![SeccompCondition::new(
                argument_index,
                length,
                SeccompCmpOp::Eq,
                value,
            )?])
        };
        rules.insert(number, values.iter().map(create_rule).collect::<Result<_, _>>()?);
    }
    // Shared anonymous pages can leave the resident set, by which the memory of the process is limited.
    let mapping_rules = [libc::MAP_SHARED, libc::MAP_ANONYMOUS].map(|flag| {
        let lacks_flag = SeccompCmpOp::MaskedEq(flag as u64);
        SeccompRule::new(vec![SeccompCondition::new(3, SeccompCmpArgLen::Dword, lacks_flag, 0)?])
    });
    rules.insert(libc::SYS_mmap, mapping_rules.into_iter().collect::<Result<_, _>>()?);
    // A trap of one filter takes precedence over an error of another.
    let vsyscall_rules = VSYSCALLS.into_iter().map(|number| (number, Vec::new())).collect();
    apply_filter(vsyscall_rules, SeccompAction::Trap, SeccompAction::Allow)?;
    apply_filter(rules, SeccompAction::Allow, SeccompAction::Errno(libc::EPERM as u32))
}

fn apply_filter(
    rules: BTreeMap<i64, Vec<SeccompRule>>,
    match_action: SeccompAction,
    mismatch_action: SeccompAction,
) -> Result<(), Box<dyn Error>> {
    let filter = SeccompFilter::new(rules, mismatch_action, match_action, TargetArch::x86_64)?;
    Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_syscalls_that_reach_outside_the_process() {
        let own_id = i64::from(std::process::id());
        let own_executable = c"/proc/self/exe".as_ptr() as i64;
        // Each call is harmless if it is allowed: it names this process, or has invalid arguments.
        let calls = [
            (libc::SYS_open, [own_executable, 0, 0]),
            (libc::SYS_openat, [libc::AT_FDCWD.into(), own_executable, 0]),
            (libc::SYS_socket, [libc::AF_UNIX.into(), libc::SOCK_DGRAM.into(), 0]),
            (libc::SYS_connect, [-1, 0, 0]),
            (libc::SYS_kill, [own_id, 0, 0]),
            (libc::SYS_tgkill, [own_id, own_id, 0]),
            (libc::SYS_ptrace, [libc::PTRACE_PEEKDATA.into(), own_id, 0]),
            (libc::SYS_process_vm_readv, [own_id, 0, 0]),
            (libc::SYS_execve, [0, 0, 0]),
            (libc::SYS_clone3, [0, 0, 0]),
            (libc::SYS_io_uring_setup, [0, 0, 0]),
            (libc::SYS_ioctl, [-1, libc::FIONREAD as i64, 0]),
            (libc::SYS_prctl, [libc::PR_SET_PDEATHSIG.into(), 0, 0]),
        ];
        let (mut reader, mut writer) = io::pipe().unwrap();
        // SAFETY: the child uses only the allocator, which the C library keeps usable, and syscalls.
        let child_id = unsafe { libc::fork() };
        if child_id == 0 {
            let is_confined = confine_process().is_ok();
            let refusals = calls.map(|(number, [first, second, third])| {
                // SAFETY: the only pointer that the kernel follows is a valid string.
                let result = unsafe { libc::syscall(number, first, second, third, 0, 0, 0) };
                let errno = io::Error::last_os_error().raw_os_error();
                u8::from(is_confined && result == -1 && errno == Some(libc::EPERM))
            });
            // SAFETY: `_exit` has no precondition.
            unsafe { libc::_exit(io::Write::write_all(&mut writer, &refusals).is_err().into()) };
        }
        drop(writer);
        let mut refusals = Vec::new();
        io::Read::read_to_end(&mut reader, &mut refusals).unwrap();
        let child = rustix::process::Pid::from_raw(child_id);
        rustix::process::waitpid(child, rustix::process::WaitOptions::empty()).unwrap();
        assert_eq!(refusals, calls.map(|_| 1));
    }
}
