//! How a standby learns from players that the primary cannot reach them.
//!
//! A client pings a silent primary, so the silence that it reports is never that of a quiet game.

use std::ops::RangeInclusive;
use std::time::Duration;

use understudy_protocol::time::HostTime;

/// The silences that count as a report. A player that stays deaf stops counting, so that it cannot
/// cause one takeover after another.
const REPORTED_SILENCE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(15);

/// How long players must keep reporting to this standby. With the shortest reported silence, it is
/// beyond the 1.5 s for which a primary may hold output while it replaces a silent backup.
const REPORTING_DURATION: Duration = Duration::from_millis(750);

/// The same for the only player of a match, whose own link may be the cause. By then it has sent
/// 40 pings, so that even heavy loss does not explain the silence.
const SINGLE_PLAYER_REPORTING_DURATION: Duration = Duration::from_secs(7);

/// A report expires unless it is repeated within this time.
const REPORT_LIFETIME: Duration = Duration::from_millis(750);

/// The reports of all players are counted again after this time, or once it costs at most
/// `MAX_SESSIONS_PER_REPORT` for each new report. Players that have lost the same primary report at
/// the same moment, so the interval alone would leave all but the first to their next ping.
const EVALUATION_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SESSIONS_PER_REPORT: usize = 8;

/// How long gateways must keep sending joins that no primary has answered. If the fault is theirs, takeovers
/// repeat at this interval.
const GATEWAY_JOIN_DURATION: Duration = Duration::from_secs(15);

/// The longest gap in such a series. It outlasts the invitations of a few dead gateways.
const MAX_GATEWAY_JOIN_GAP: Duration = Duration::from_secs(6);

/// An unbroken series of reports of one player.
#[derive(Debug, Clone, Copy)]
pub(super) struct UnreachableReport {
    first_at: HostTime,
    last_at: HostTime,
}

impl UnreachableReport {
    /// Returns the series after a packet that reports `silence`.
    pub(super) fn extend_series(
        previous: Option<Self>,
        now: HostTime,
        silence: Duration,
    ) -> Option<Self> {
        let previous = previous.filter(|report| now - report.last_at < REPORT_LIFETIME);
        let first_at = previous.map_or(now, |report| report.first_at);
        REPORTED_SILENCE.contains(&silence).then_some(Self { first_at, last_at: now })
    }
}

/// The latest count of the reports.
#[derive(Debug, Default)]
pub(super) struct ReachabilityMonitor {
    next_evaluation_at: HostTime,
    uncounted_report_count: usize,
    unreachable_until: HostTime,
    /// The unanswered joins of gateways since the match last had one.
    gateway_joins: Option<UnreachableReport>,
}

impl ReachabilityMonitor {
    /// Records a join of a gateway that has no answer of the primary.
    pub(super) fn record_gateway_join(&mut self, now: HostTime) {
        let previous =
            self.gateway_joins.filter(|joins| now - joins.last_at < MAX_GATEWAY_JOIN_GAP);
        let first_at = previous.map_or(now, |joins| joins.first_at);
        self.gateway_joins = Some(UnreachableReport { first_at, last_at: now });
    }

    pub(super) fn clear_gateway_joins(&mut self) {
        self.gateway_joins = None;
    }

    /// Counts the `reports` of `session_count` players, unless that was just done.
    pub(super) fn evaluate_reports(
        &mut self,
        now: HostTime,
        reports: impl Iterator<Item = Option<UnreachableReport>>,
        session_count: usize,
    ) {
        self.uncounted_report_count += 1;
        if now < self.next_evaluation_at
            && self.uncounted_report_count * MAX_SESSIONS_PER_REPORT < session_count
        {
            return;
        }
        self.next_evaluation_at = now + EVALUATION_INTERVAL;
        self.uncounted_report_count = 0;
        let duration =
            if session_count == 1 { SINGLE_PLAYER_REPORTING_DURATION } else { REPORTING_DURATION };
        let (report_count, last_at) = (reports.flatten())
            .filter(|report| now - report.last_at < REPORT_LIFETIME)
            .filter(|report| report.last_at - report.first_at >= duration)
            .fold((0, HostTime(0)), |(count, last_at), report| {
                (count + 1, last_at.max(report.last_at))
            });
        let has_majority = 2 * report_count > session_count;
        // The packet that ends one series also causes a count, which must not extend the others.
        self.unreachable_until = if has_majority { last_at + REPORT_LIFETIME } else { now };
    }

    pub(super) fn is_primary_unreachable(&self, now: HostTime) -> bool {
        now < self.unreachable_until
            || self.gateway_joins.is_some_and(|UnreachableReport { first_at, last_at }| {
                last_at - first_at >= GATEWAY_JOIN_DURATION && now - last_at < REPORT_LIFETIME
            })
    }
}
