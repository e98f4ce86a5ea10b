//! The wall clock, which kernel receive timestamps use too.

use std::time::{SystemTime, UNIX_EPOCH};

use understudy_protocol::time::WallTime;

/// A time that is never reached.
pub const NEVER: WallTime = WallTime(u64::MAX);

/// Returns the current wall-clock time.
pub fn read_wall_time() -> WallTime {
    convert_system_time(SystemTime::now())
}

/// Returns `time` as a [`WallTime`].
pub fn convert_system_time(time: SystemTime) -> WallTime {
    WallTime(0) + time.duration_since(UNIX_EPOCH).unwrap_or_default()
}
