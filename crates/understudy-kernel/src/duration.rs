//! `timespec` and `timeval` in guest memory.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::failure::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TimeFormat {
    Timespec,
    Timeval,
}

impl TimeFormat {
    pub fn encode_duration(self, duration: Duration) -> [i64; 2] {
        let fraction = match self {
            Self::Timespec => duration.subsec_nanos(),
            Self::Timeval => duration.subsec_micros(),
        };
        [duration.as_secs() as i64, fraction.into()]
    }

    pub fn decode_duration(self, [seconds, fraction]: [i64; 2]) -> SyscallResult<Duration> {
        check_condition(seconds >= 0 && fraction >= 0, EINVAL)?;
        let fraction = match self {
            Self::Timespec if fraction >= 1_000_000_000 => return Err(EINVAL),
            Self::Timespec => Duration::from_nanos(fraction as u64),
            Self::Timeval => Duration::from_micros(fraction as u64),
        };
        Ok(Duration::from_secs(seconds as u64).saturating_add(fraction))
    }
}

/// Converts the timeout of `poll` or `epoll_wait`, where a negative value means none.
pub(crate) fn decode_millisecond_timeout(milliseconds: i32) -> Option<Duration> {
    u64::try_from(milliseconds).ok().map(Duration::from_millis)
}

impl Context<'_> {
    /// Reads the timeout at `address`, where a null pointer means none.
    pub fn read_timeout(
        &mut self,
        address: u64,
        format: TimeFormat,
    ) -> SyscallResult<Option<Duration>> {
        if address == 0 {
            return Ok(None);
        }
        format.decode_duration(self.read_value(address)?).map(Some)
    }
}
