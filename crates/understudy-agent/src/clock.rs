//! The clocks that the agent passes to its state machines.

use std::time::SystemTime;

use rustix::time::{ClockId, clock_gettime};
use understudy_protocol::time::{HostTime, WallTime};

/// Returns `CLOCK_BOOTTIME`. It also runs while the machine is suspended, so leases expire then.
pub fn read_host_time() -> HostTime {
    let time = clock_gettime(ClockId::Boottime);
    HostTime(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// Returns `CLOCK_REALTIME`.
pub fn read_wall_time() -> WallTime {
    SystemTime::now().into()
}
