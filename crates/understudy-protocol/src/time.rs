//! Time values. State machines receive time as a parameter and never read a clock.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

macro_rules! define_time {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl Add<Duration> for $name {
            type Output = Self;

            /// Saturates at `u64::MAX` nanoseconds.
            #[inline]
            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
            }
        }

        impl Sub for $name {
            type Output = Duration;

            /// Saturates at zero.
            #[inline]
            fn sub(self, earlier: Self) -> Duration {
                Duration::from_nanos(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

define_time! {
    /// Nanoseconds on the monotonic clock of one host. Values of different hosts are not comparable.
    HostTime
}

impl HostTime {
    /// Returns the first multiple of `interval` after this time. `interval` is not zero.
    #[must_use]
    pub fn get_next_multiple(self, interval: Duration) -> Self {
        Self(self.0 - self.0 % interval.as_nanos() as u64) + interval
    }
}

define_time! {
    /// Nanoseconds on the monotonic clock of a match, which stands still during a freeze.
    GuestTime
}

define_time! {
    /// Nanoseconds since the Unix epoch.
    WallTime
}

impl From<SystemTime> for WallTime {
    /// A `time` before the Unix epoch becomes 0.
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(UNIX_EPOCH).unwrap_or_default()
    }
}

impl From<WallTime> for SystemTime {
    fn from(time: WallTime) -> Self {
        UNIX_EPOCH + Duration::from_nanos(time.0)
    }
}
