//! How a standby learns from players that they and the primary cannot reach each other.
//!
//! A client pings a silent primary, so the silence that it reports is never that of a quiet game.

use std::ops::RangeInclusive;
use std::time::Duration;

use understudy_protocol::player::message::decode_client_data;
use understudy_protocol::player::packet::{PacketHeader, SessionKey};
use understudy_protocol::player::{MAX_COUNTED_SILENCE, MAX_SESSION_COUNT, SessionId};
use understudy_protocol::time::HostTime;
use understudy_protocol::token::TokenClaims;

/// The silences that count as a report. A player that stays deaf stops counting, so that it cannot
/// cause one takeover after another. A client that hears only the agent of the backup reports at most the limit.
const REPORTED_SILENCE: RangeInclusive<Duration> = Duration::from_secs(1)..=MAX_COUNTED_SILENCE;

/// A longer silence counts again for `RETRY_DURATION` from this length, and from each double of it. The
/// takeovers then reach a host that the players can hear, if there is one.
const FIRST_RETRY_SILENCE: Duration = Duration::from_secs(60);
const RETRY_DURATION: Duration = Duration::from_secs(12);

/// How long players must keep reporting to this standby. With the shortest reported silence, it is
/// beyond the 1.5 s for which a primary may hold output while it replaces a silent backup.
const REPORTING_DURATION: Duration = Duration::from_millis(750);

/// The same for the only player of a match, whose own link may be the cause. By then it has sent
/// 40 pings, so that even heavy loss does not explain the silence.
const SINGLE_PLAYER_REPORTING_DURATION: Duration = Duration::from_secs(7);

/// That player needs only this long if none of its reports is lost, which rules out heavy loss too.
const LOSSLESS_REPORTING_DURATION: Duration = Duration::from_millis(1_300);

/// A longer gap between reports shows a loss, since a client pings every 200 ms.
const MAX_LOSSLESS_GAP: Duration = Duration::from_millis(300);

/// A probe counts as a report, whatever its silence, once the primary has logged this many idle checks
/// of its player. Clients of release 0.2.0 do not report that their own packets are lost.
const REPORTED_IDLE_CHECK_COUNT: u8 = 4;

/// The lifetime of such a report. It exceeds the longest interval between probes, and is below the 3 s
/// of those checks, so the reports of one series describe one silence.
const IDLE_REPORT_LIFETIME: Duration = Duration::from_millis(2_500);

/// How long a player must keep sending unanswered joins to a match without players.
const UNANSWERED_JOIN_DURATION: RangeInclusive<Duration> =
    Duration::from_millis(1_500)..=*REPORTED_SILENCE.end();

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

/// A standby follows one ended session at a time, and changes to another that sends a query after this time.
const ENDED_SESSION_INTERVAL: Duration = Duration::from_millis(2_500);

fn is_retry_due(silence: Duration) -> bool {
    let (seconds, first_seconds) = (silence.as_secs(), FIRST_RETRY_SILENCE.as_secs());
    (seconds / first_seconds).is_power_of_two()
        && seconds % first_seconds < RETRY_DURATION.as_secs()
}

/// An unbroken series of joins that no primary has answered.
#[derive(Debug, Clone, Copy)]
struct JoinSeries {
    first_at: HostTime,
    last_at: HostTime,
}

/// An unbroken series of reports of one player.
#[derive(Debug, Clone, Copy)]
pub(super) struct UnreachableReport {
    first_at: HostTime,
    /// The first report after the latest that was lost.
    lossless_since: HostTime,
    last_at: HostTime,
    expires_at: HostTime,
}

impl UnreachableReport {
    /// Returns the series after a packet that reports `silence`, of a player with `idle_check_count`.
    pub(super) fn extend_series(
        previous: Option<Self>,
        now: HostTime,
        silence: Duration,
        idle_check_count: u8,
    ) -> Option<Self> {
        let previous = previous.filter(|report| now < report.expires_at);
        let first_at = previous.map_or(now, |report| report.first_at);
        let lossless_since = (previous.filter(|report| now - report.last_at < MAX_LOSSLESS_GAP))
            .map_or(now, |report| report.lossless_since);
        let is_idle =
            idle_check_count >= REPORTED_IDLE_CHECK_COUNT && silence <= *REPORTED_SILENCE.end();
        // Both kinds of reports arrive at intervals of a second or more.
        let is_infrequent = is_idle || is_retry_due(silence);
        let expires_at = now + if is_infrequent { IDLE_REPORT_LIFETIME } else { REPORT_LIFETIME };
        (is_infrequent || REPORTED_SILENCE.contains(&silence)).then_some(Self {
            first_at,
            lossless_since,
            last_at: now,
            expires_at,
        })
    }

    fn is_conclusive(&self, player_count: usize) -> bool {
        match player_count {
            1 => {
                self.last_at - self.first_at >= SINGLE_PLAYER_REPORTING_DURATION
                    || self.last_at - self.lossless_since >= LOSSLESS_REPORTING_DURATION
            }
            _ => self.last_at - self.first_at >= REPORTING_DURATION,
        }
    }
}

/// A session that has ended, and whose client has not received the close packet.
#[derive(Debug)]
struct EndedSessionReport {
    key: SessionKey,
    highest_packet_number: u64,
    queried_at: HostTime,
    report: Option<UnreachableReport>,
}

/// The sessions that count as one player.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Voter {
    PlayerId(u64),
    /// One of a token without a session limit, with which a relay or a proxy serves many players.
    Session(usize),
}

/// The latest count of the reports.
#[derive(Debug, Default)]
pub(super) struct ReachabilityMonitor {
    next_evaluation_at: HostTime,
    uncounted_report_count: usize,
    /// The storage of a count, with an entry for each session.
    votes: Vec<(Voter, Option<UnreachableReport>)>,
    unreachable_until: HostTime,
    /// The unanswered joins of gateways since the match last had one.
    gateway_joins: Option<JoinSeries>,
    /// The unanswered joins of one player since the match last had one, and its latest packet number.
    player_joins: Option<(SessionId, u64, JoinSeries)>,
    /// A former player of a match that has none.
    ended_session: Option<Box<EndedSessionReport>>,
}

impl ReachabilityMonitor {
    /// Records a join of a gateway that has no answer of the primary.
    pub(super) fn record_gateway_join(&mut self, now: HostTime) {
        let previous =
            self.gateway_joins.filter(|joins| now - joins.last_at < MAX_GATEWAY_JOIN_GAP);
        let first_at = previous.map_or(now, |joins| joins.first_at);
        self.gateway_joins = Some(JoinSeries { first_at, last_at: now });
    }

    pub(super) fn clear_gateway_joins(&mut self) {
        self.gateway_joins = None;
    }

    /// Records an unanswered join to a match without players.
    pub(super) fn record_player_join(
        &mut self,
        now: HostTime,
        session_id: SessionId,
        packet_number: u64,
    ) {
        let first_at = match self.player_joins {
            Some((previous_id, previous_number, joins))
                if now - joins.last_at < REPORT_LIFETIME =>
            {
                if previous_id != session_id || packet_number <= previous_number {
                    return;
                }
                joins.first_at
            }
            _ => now,
        };
        self.player_joins =
            Some((session_id, packet_number, JoinSeries { first_at, last_at: now }));
    }

    pub(super) fn clear_player_joins(&mut self) {
        self.player_joins = None;
        self.ended_session = None;
    }

    /// Records a query of the ended session with `key` to a match without players.
    pub(super) fn record_query(&mut self, now: HostTime, key: SessionKey, packet_number: u64) {
        let keeps_session = self.ended_session.as_ref().is_some_and(|session| {
            session.key.get_session_id() == key.get_session_id()
                || now - session.queried_at < ENDED_SESSION_INTERVAL
                || session.report.is_some_and(|report| now < report.expires_at)
        });
        if !keeps_session {
            self.ended_session = Some(Box::new(EndedSessionReport {
                key,
                highest_packet_number: packet_number,
                queried_at: now,
                report: None,
            }));
        }
    }

    /// Counts a data packet of that session like one of the only player, if its client hears only the backup or a
    /// retry is due.
    pub(super) fn handle_ended_session_packet(
        &mut self,
        now: HostTime,
        header: &PacketHeader,
        header_length: usize,
        packet: &mut [u8],
    ) -> Option<()> {
        let session = self.ended_session.as_mut().filter(|session| {
            session.key.get_session_id() == header.session_id
                && session.highest_packet_number < header.packet_number
        })?;
        let (status, _) =
            decode_client_data(session.key.open_packet(header, header_length, packet)?)?;
        session.highest_packet_number = header.packet_number;
        session.report = UnreachableReport::extend_series(session.report, now, status.silence, 0)
            .filter(|_| status.silence == MAX_COUNTED_SILENCE || is_retry_due(status.silence));
        Some(())
    }

    /// Counts the `reports` of `session_count` sessions, unless that was just done. A player reports if most of its
    /// sessions do.
    pub(super) fn evaluate_reports<'a>(
        &mut self,
        now: HostTime,
        reports: impl Iterator<Item = (&'a TokenClaims, Option<UnreachableReport>)>,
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
        self.votes.clear();
        self.votes.extend(reports.enumerate().map(|(index, (claims, report))| {
            let is_shared = claims.session_limit as usize >= MAX_SESSION_COUNT;
            (
                if is_shared { Voter::Session(index) } else { Voter::PlayerId(claims.player_id) },
                report,
            )
        }));
        self.votes.sort_unstable_by_key(|(voter, _)| *voter);
        let players = self.votes.chunk_by(|first, second| first.0 == second.0);
        let (player_count, mut report_count, mut last_at) =
            (players.clone().count(), 0, HostTime(0));
        for sessions in players {
            let reports = (sessions.iter().filter_map(|(_, report)| *report))
                .filter(|report| now < report.expires_at && report.is_conclusive(player_count));
            if 2 * reports.clone().count() > sessions.len() {
                report_count += 1;
                last_at = reports.map(|report| report.last_at).fold(last_at, HostTime::max);
            }
        }
        let has_majority = 2 * report_count > player_count;
        // The packet that ends one series also causes a count, which must not extend the others.
        self.unreachable_until = if has_majority { last_at + REPORT_LIFETIME } else { now };
    }

    pub(super) fn is_primary_unreachable(&self, now: HostTime, since: HostTime) -> bool {
        now.max(since + REPORT_LIFETIME) < self.unreachable_until
            || (self.ended_session.as_ref().and_then(|session| session.report))
                .is_some_and(|report| now < report.expires_at && report.is_conclusive(1))
            || self.player_joins.is_some_and(|(.., JoinSeries { first_at, last_at })| {
                UNANSWERED_JOIN_DURATION.contains(&(last_at - first_at))
                    && now - last_at < REPORT_LIFETIME
            })
            || self.gateway_joins.is_some_and(|JoinSeries { first_at, last_at }| {
                last_at - first_at >= GATEWAY_JOIN_DURATION && now - last_at < REPORT_LIFETIME
            })
    }
}
