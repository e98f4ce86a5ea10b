//! The clock that the agent passes to its state machines.

use rustix::time::{ClockId, clock_gettime};
use understudy_protocol::time::HostTime;

/// Returns `CLOCK_MONOTONIC`, which all threads of the agent share.
pub fn read_host_time() -> HostTime {
    let time = clock_gettime(ClockId::Monotonic);
    HostTime(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
