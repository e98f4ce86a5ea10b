//! The takeovers that this host has lost because players could not reach it, and the resulting penalty.
//!
//! Players are untrusted, so the penalty needs several matches, expires, and is only a preference.

use std::time::Duration;

use understudy_protocol::heartbeat::PlayerReport;
use understudy_protocol::time::HostTime;

/// The number of different reports within `REPORT_LIFETIME` that start a penalty.
const MIN_REPORT_COUNT: usize = 3;
const REPORT_LIFETIME: Duration = Duration::from_secs(180);

/// The bounds of a penalty. It doubles if the previous one has ended within `MAX_PENALTY`.
const MIN_PENALTY: Duration = Duration::from_secs(60);
const MAX_PENALTY: Duration = Duration::from_secs(16 * 60);

#[derive(Debug, Default)]
pub(super) struct PlayerReports {
    /// Fewer than `MIN_REPORT_COUNT`, each with its arrival time.
    reports: Vec<(HostTime, PlayerReport)>,
    penalty: Duration,
    penalized_until: HostTime,
}

impl PlayerReports {
    pub(super) fn record_report(&mut self, now: HostTime, report: PlayerReport) {
        self.reports.retain(|&(time, other)| now - time < REPORT_LIFETIME && other != report);
        if self.is_penalized(now) {
            return;
        }
        self.reports.push((now, report));
        if self.reports.len() >= MIN_REPORT_COUNT {
            self.reports.clear();
            let factor = if now - self.penalized_until < MAX_PENALTY { 2 } else { 0 };
            self.penalty = (factor * self.penalty).clamp(MIN_PENALTY, MAX_PENALTY);
            self.penalized_until = now + self.penalty;
            tracing::warn!(duration = ?self.penalty, "players cannot reach this host, so placement avoids it");
        }
    }

    pub(super) fn is_penalized(&self, now: HostTime) -> bool {
        now < self.penalized_until
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::ids::MatchId;

    use super::*;

    fn report_matches(reports: &mut PlayerReports, now: HostTime, match_ids: &[u64]) {
        for &id in match_ids {
            reports
                .record_report(now, PlayerReport { match_id: MatchId(id), migration_epoch: None });
        }
    }

    #[test]
    fn penalty_needs_several_matches_and_doubles_up_to_its_bound() {
        let (mut reports, mut now) = (PlayerReports::default(), HostTime(0));
        for expected_minutes in [1, 2, 4, 8, 16, 16] {
            report_matches(&mut reports, now, &[1, 2, 1, 2]);
            assert!(!reports.is_penalized(now));
            report_matches(&mut reports, now, &[3, 4, 5, 6]);
            assert_eq!(reports.penalized_until - now, expected_minutes * MIN_PENALTY);
            now = reports.penalized_until;
        }
        report_matches(&mut reports, now + MAX_PENALTY, &[1, 2, 3]);
        assert_eq!(reports.penalized_until - now, MAX_PENALTY + MIN_PENALTY);
    }
}
