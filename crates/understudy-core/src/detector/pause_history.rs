//! Remembers how long the peers that came back were away.

use std::time::Duration;

use understudy_protocol::time::HostTime;

/// A longer absence is not worth waiting for, and is not recorded.
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(4);

/// The time for which a pause makes further ones likely.
const PAUSE_RETENTION: Duration = Duration::from_secs(120);

/// The whole snapshots that a second failure may cost a host because it has waited for a paused one.
const MAX_SNAPSHOT_COUNT: usize = 4;

/// Returns whether a host with `member_count` primaries and backups may leave the matches of a paused
/// partner without a spare. Three in `partner_count` matches then have none, and a second failure hits one
/// in `partner_count` of those. In a small and full cell, that is a burst of snapshots.
pub(super) fn can_afford_waiting(member_count: usize, partner_count: usize) -> bool {
    3 * member_count <= MAX_SNAPSHOT_COUNT * partner_count * partner_count
}

/// The longest recent pause of any peer, and its end.
#[derive(Debug, Default)]
pub(super) struct PauseHistory {
    duration: Duration,
    ended_at: HostTime,
}

impl PauseHistory {
    pub(super) fn record_pause(&mut self, now: HostTime, duration: Duration) {
        // A slightly shorter pause replaces the record, which would otherwise expire among equal ones.
        if duration <= MAX_PAUSE_DURATION && add_margin(duration) >= self.get_duration(now) {
            *self = Self { duration, ended_at: now };
        }
    }

    /// Returns the silence within which a failed peer will probably be back.
    pub(super) fn get_expected_pause(&self, now: HostTime) -> Duration {
        add_margin(self.get_duration(now))
    }

    fn get_duration(&self, now: HostTime) -> Duration {
        if now - self.ended_at < PAUSE_RETENTION { self.duration } else { Duration::ZERO }
    }
}

fn add_margin(duration: Duration) -> Duration {
    duration * 5 / 4
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_unless_the_cell_is_small_and_full() {
        let cases =
            [(300, 9, false), (300, 23, true), (100, 15, true), (10, 7, true), (10, 2, false)];
        for (member_count, partner_count, expected) in cases {
            assert_eq!(can_afford_waiting(member_count, partner_count), expected);
        }
    }

    #[test]
    fn expects_the_longest_recent_pause_that_is_worth_waiting_for() {
        let mut history = PauseHistory::default();
        let cases = [(0, 100, 125), (1, 2_000, 2_500), (2, 100, 2_500), (3, 9_000, 2_500)];
        let later_cases = [(100, 1_800, 2_250), (200, 100, 2_250), (230, 100, 125)];
        for (seconds, pause_milliseconds, expected) in cases.into_iter().chain(later_cases) {
            let now = HostTime(0) + Duration::from_secs(seconds);
            history.record_pause(now, Duration::from_millis(pause_milliseconds));
            assert_eq!(history.get_expected_pause(now).as_millis(), expected, "at {seconds} s");
        }
    }
}
