//! Confinement of the match process.
//!
//! The guest shares its address space with the runtime and can jump to any `syscall` instruction in
//! it. The seccomp filter therefore ignores the instruction pointer, and allows only syscalls that
//! act on this process or on the descriptors that it already holds.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule, TargetArch,
};

use crate::snapshot::TRACKER_IOCTLS;

const ARCH_SET_CPUID: u64 = 0x1012;

/// The syscalls that are allowed with any arguments. Both sockets are connected Unix sockets, for
/// which Linux ignores or refuses a destination address.
const UNRESTRICTED_SYSCALLS: &[i64] = &[
    libc::SYS_brk,
    libc::SYS_close,
    libc::SYS_exit_group,
    libc::SYS_mmap,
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
];

/// Makes this process die with its agent, and names it for `ps`.
///
/// If the agent has died already, no signal comes; the write to its pipe fails instead.
pub fn bind_to_agent() -> io::Result<()> {
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    rustix::io::write(io::stderr(), &[0])?;
    Ok(rustix::thread::set_name(c"understudy-match")?)
}

/// Makes every syscall that the runtime does not need fail with `EPERM`, irrevocably.
pub fn confine_process() -> Result<(), Box<dyn Error>> {
    let private_wake = (libc::FUTEX_WAKE | libc::FUTEX_PRIVATE_FLAG) as u64;
    let advice = [libc::MADV_DONTNEED as u64, libc::MADV_POPULATE_WRITE as u64];
    let restricted_syscalls: [(i64, u8, &[u64]); 5] = [
        (libc::SYS_arch_prctl, 0, &[ARCH_SET_CPUID]),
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
    let refusal = SeccompAction::Errno(libc::EPERM as u32);
    let filter = SeccompFilter::new(rules, refusal, SeccompAction::Allow, TargetArch::x86_64)?;
    Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
}
