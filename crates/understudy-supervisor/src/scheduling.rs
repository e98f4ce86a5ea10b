//! How the host schedules a match process, and how much CPU time the process takes.

use std::time::Duration;

use rustix::process::{Pid, getpriority_process, setpriority_process};

/// A match process is this much nicer than its agent, which gives it a third of the weight. Hundreds
/// of them can be runnable at once, and must not starve the heartbeats or the network stack.
const NICE_INCREMENT: i32 = 5;

/// The shortest time slice that Linux grants.
const MIN_SLICE_NANOSECONDS: u64 = 100_000;

/// Lowers the priority of a process, and keeps it from preempting the thread that wakes it, which may
/// have more processes to wake. A host that forbids this only loses the optimisation.
pub(crate) fn lower_priority(process_id: Pid) {
    set_urgency(process_id, false);
    let _ = getpriority_process(None)
        .and_then(|nice| setpriority_process(Some(process_id), nice + NICE_INCREMENT));
}

/// Gives this thread only CPU time that no other thread wants. A host that forbids this only loses the optimisation.
pub fn use_idle_priority() {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `parameters`.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &parameters) };
}

/// Sets whether this thread preempts others when it wakes, with no greater share of the CPU and no privilege. Linux 6.12
/// and later take `sched_runtime` of sched_setattr(2) as the time slice. Other hosts only lose the optimisation.
pub fn set_short_time_slices(is_enabled: bool) {
    // SAFETY: the call takes no pointer.
    if unsafe { libc::sched_getscheduler(0) } == libc::SCHED_OTHER {
        set_time_slice(None, libc::SCHED_OTHER, if is_enabled { MIN_SLICE_NANOSECONDS } else { 0 });
    }
}

/// Gives a process short time slices, as [`set_short_time_slices`] does, or the policy of [`lower_priority`] again.
pub(crate) fn set_urgency(process_id: Pid, is_urgent: bool) {
    match is_urgent {
        true => set_time_slice(Some(process_id), libc::SCHED_OTHER, MIN_SLICE_NANOSECONDS),
        false => set_time_slice(Some(process_id), libc::SCHED_BATCH, 0),
    }
}

/// Sets the `policy` of `thread_id` or of this thread, and keeps its nice value. A `slice_nanoseconds` of 0 is the default.
fn set_time_slice(thread_id: Option<Pid>, policy: libc::c_int, slice_nanoseconds: u64) {
    let Ok(nice) = getpriority_process(thread_id) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: slice_nanoseconds,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, which has its own size.
    unsafe {
        libc::syscall(libc::SYS_sched_setattr, Pid::as_raw(thread_id), &raw const attributes, 0)
    };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgency_changes_the_policy_of_a_process_and_keeps_its_nice_value() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let process_id = Pid::from_child(&child);
        lower_priority(process_id);
        let nice = getpriority_process(Some(process_id));
        let states = [true, false].map(|is_urgent| {
            set_urgency(process_id, is_urgent);
            // SAFETY: the call takes no pointer.
            let policy = unsafe { libc::sched_getscheduler(process_id.as_raw_pid()) };
            (policy, getpriority_process(Some(process_id)))
        });
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(states, [(libc::SCHED_OTHER, nice), (libc::SCHED_BATCH, nice)]);
    }
}
