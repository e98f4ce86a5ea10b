//! The wall clock, which kernel receive timestamps use too.

use std::time::{SystemTime, UNIX_EPOCH};

use understudy_protocol::time::WallTime;

/// Returns the current wall-clock time.
pub fn read_wall_time() -> WallTime {
    WallTime(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
