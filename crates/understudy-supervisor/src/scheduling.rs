//! How the host schedules a match process, and how much CPU time the process takes.

use std::time::Duration;

use rustix::process::{Pid, getpriority_process, setpriority_process};

/// A match process is this much nicer than its agent, which gives it a third of the weight. Hundreds
/// of them can be runnable at once, and must not starve the heartbeats or the network stack.
const NICE_INCREMENT: i32 = 5;

/// Lowers the priority of a process, and keeps it from preempting the thread that wakes it, which may
/// have more processes to wake. A host that forbids this only loses the optimisation.
pub(crate) fn lower_priority(process_id: Pid) {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `parameters`.
    unsafe { libc::sched_setscheduler(process_id.as_raw_pid(), libc::SCHED_BATCH, &parameters) };
    let _ = getpriority_process(None)
        .and_then(|nice| setpriority_process(Some(process_id), nice + NICE_INCREMENT));
}

/// Gives this thread only CPU time that no other thread wants. A host that forbids this only loses the optimisation.
pub fn use_idle_priority() {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `parameters`.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &parameters) };
}

/// Lets this thread preempt others when it wakes, with no greater share of the CPU and no privilege. Linux 6.12
/// and later take `sched_runtime` of sched_setattr(2) as the time slice. Other hosts only lose the optimisation.
pub fn request_short_time_slices() {
    const MIN_SLICE_NANOSECONDS: u64 = 100_000;
    let Ok(nice) = getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: MIN_SLICE_NANOSECONDS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: both calls concern this thread, and the second only reads `attributes`, which has its own size.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// Gives all later children of this thread the same addresses, so that they share the state of the
/// branch predictors. The addresses of a program are fixed anyway, and it can read the whole runtime.
/// A host that forbids this only loses the optimisation.
pub(crate) fn disable_address_randomisation() {
    const QUERY: libc::c_ulong = 0xffff_ffff;
    // SAFETY: the calls take no pointer, and the flag affects only programs that are executed later.
    unsafe {
        if let Ok(flags) = libc::c_ulong::try_from(libc::personality(QUERY)) {
            libc::personality(flags | libc::ADDR_NO_RANDOMIZE as libc::c_ulong);
        }
    }
}

/// Returns the CPU time of all threads of a process, or `None` if it has exited. Unlike the times
/// in `/proc/PID/stat`, it is exact for a process that uses a fraction of a clock tick.
pub fn read_cpu_time(process_id: i32) -> Option<Duration> {
    let mut clock_id = 0;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: both calls write only to the local variable that they are given.
    let is_read = unsafe {
        libc::clock_getcpuclockid(process_id, &mut clock_id) == 0
            && libc::clock_gettime(clock_id, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}
