//! Whether a backup keeps its role after another follower has verified a step sooner. It is only policy.

use std::time::Duration;

use understudy_protocol::time::HostTime;

/// The time after a retained backup has lost its role, before the first follower in the record may have it again.
const RETURN_DELAY: Duration = Duration::from_secs(10);

/// A retained backup loses its role once it has been late for this many of the latest 32 releases.
const MAX_LATE_RELEASE_COUNT: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct BackupRetention {
    /// Whether the match shares datagrams with others that have the same backup. On busy hosts every follower is
    /// late now and then, and each change of the role would separate the match from those others.
    pub is_enabled: bool,
    /// One bit for each of the latest releases: whether the backup was late.
    late_releases: u32,
    next_return_at: HostTime,
}

impl BackupRetention {
    /// Records a release for which the backup `is_late` or not. Returns whether it keeps its role.
    pub fn record_release(&mut self, now: HostTime, is_late: bool) -> bool {
        self.late_releases = self.late_releases << 1 | u32::from(is_late);
        let keeps_role = !is_late
            || (self.is_enabled && self.late_releases.count_ones() < MAX_LATE_RELEASE_COUNT);
        if !keeps_role {
            self.late_releases = 0;
            if self.is_enabled {
                self.next_return_at = now + RETURN_DELAY;
            }
        }
        keeps_role
    }

    /// Returns whether the role should return to the first follower in the record. The matches that share their
    /// followers have the same one, and placement has spread those evenly.
    pub fn is_return_due(&self, now: HostTime) -> bool {
        self.is_enabled && now >= self.next_return_at
    }
}
