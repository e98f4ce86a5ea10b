//! The wall clock, which kernel receive timestamps use too.

use std::time::SystemTime;

use understudy_protocol::time::WallTime;

/// A time that is never reached.
pub const NEVER: WallTime = WallTime(u64::MAX);

/// Returns the current wall-clock time.
pub fn read_wall_time() -> WallTime {
    SystemTime::now().into()
}

/// Returns at `time`, or at once if that has passed.
pub async fn sleep_until_time(time: WallTime) {
    tokio::time::sleep(time - read_wall_time()).await;
}
