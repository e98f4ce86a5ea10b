//! Tells an unreachable primary from a client that receives nothing, during a long silence.
//!
//! A backup ignores a silence beyond [`MAX_COUNTED_SILENCE`], since it cannot know whether a takeover
//! would help: without a lease it sends no session packet. Its agent answers locate requests, so the client
//! sends one to each member, and limits the silence that it reports while only the backup answers.

use std::time::Duration;

use understudy_protocol::player::MAX_COUNTED_SILENCE;
use understudy_protocol::time::HostTime;

/// The comparison starts at this silence, so that it has a result before [`MAX_COUNTED_SILENCE`].
pub(super) const COMPARISON_SILENCE: Duration = Duration::from_secs(10);

const LOCATE_INTERVAL: Duration = Duration::from_secs(2);

/// The first reply after an outage may only have preceded that of the primary.
const MIN_BACKUP_REPLY_COUNT: u32 = 2;

/// It outlasts one lost reply.
const BACKUP_REPLY_LIFETIME: Duration = Duration::from_secs(5);

/// It outlasts so many lost replies that packet loss does not explain their absence.
const PRIMARY_REPLY_LIFETIME: Duration = Duration::from_secs(30);

/// The locate replies of the members during one silence in one epoch.
#[derive(Debug, Default)]
pub(super) struct PathComparison {
    next_locate_at: HostTime,
    backup_reply_count: u32,
    backup_reachable_until: HostTime,
    primary_reachable_until: HostTime,
    /// The time of the next ping to the backup, while only that member answers.
    pub(super) next_ping_at: Option<HostTime>,
}

impl PathComparison {
    /// Returns whether the locate requests to both members are due, and schedules the next ones.
    pub(super) fn poll_locate_timer(&mut self, now: HostTime) -> bool {
        let is_due = self.next_locate_at <= now;
        if is_due {
            self.next_locate_at = now + LOCATE_INTERVAL;
        }
        is_due
    }

    pub(super) fn record_primary_reply(&mut self, now: HostTime) {
        self.primary_reachable_until = now + PRIMARY_REPLY_LIFETIME;
    }

    pub(super) fn record_backup_reply(&mut self, now: HostTime) {
        self.backup_reply_count = match now < self.backup_reachable_until {
            true => self.backup_reply_count.saturating_add(1),
            false => 1,
        };
        self.backup_reachable_until = now + BACKUP_REPLY_LIFETIME;
        if self.is_only_backup_reachable(now) {
            self.next_ping_at.get_or_insert(now);
        }
    }

    pub(super) fn is_only_backup_reachable(&self, now: HostTime) -> bool {
        self.backup_reply_count >= MIN_BACKUP_REPLY_COUNT
            && (self.primary_reachable_until..self.backup_reachable_until).contains(&now)
    }

    /// Returns the value that the client reports for `silence`.
    pub(super) fn limit_silence(&self, now: HostTime, silence: Duration) -> Duration {
        if self.is_only_backup_reachable(now) { silence.min(MAX_COUNTED_SILENCE) } else { silence }
    }
}
