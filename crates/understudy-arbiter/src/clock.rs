//! The clock by which an agent measures leases and ages.

use understudy_protocol::time::HostTime;

/// Returns `CLOCK_BOOTTIME`. It also runs while the machine is suspended, so leases expire then. A
/// hypervisor can stop it; see `PauseDetector` in the agent.
#[inline]
pub fn read_host_time() -> HostTime {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes only to `time`. It goes through libc so that a preloaded library can stop the clock.
    unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut time) };
    HostTime(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
