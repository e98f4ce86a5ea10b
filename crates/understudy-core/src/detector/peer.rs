//! The state of the path to one agent. Parameters named `active_now` are on the active clock.

use std::net::SocketAddr;
use std::time::Duration;

use understudy_protocol::heartbeat::{HeartbeatReport, HostStatus};
use understudy_protocol::records::{HostIdentity, HostRecord, Rack};
use understudy_protocol::time::HostTime;

use super::intervals::{Intervals, OVERDUE_GRACE, compute_takeover_timeout};
use super::noise::Noise;
use super::overdue::OverduePolicy;
use super::{PeerHealth, PeerReport};

/// The interval between probes to a failed peer. Packets to an address that does not resolve stay
/// charged to the socket's send buffer for seconds, so they must be few.
const FAILED_PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// A failed peer gets regular heartbeats up to this silence. In a one-way partition, they tell it
/// that it is not heard.
const RECENT_FAILURE_SILENCE: Duration = Duration::from_millis(500);

/// The silence after which a watcher gets no more heartbeats and is forgotten.
const WATCHER_EXPIRY: Duration = Duration::from_secs(1);

/// The loss rate averages over about this many reports.
const LOSS_WINDOW_REPORT_COUNT: u16 = 32;

/// One gap counts as this many lost reports at most, so that an outage does not look like loss.
const MAX_GAP_REPORT_COUNT: u64 = 4;

/// A path is below this rate once it has lost none of about the latest 110 reports.
const LOSSLESS_RATE: u16 = 64;

/// A path is lossy above 20%. Probes make a false failure negligible below that.
const LOSSY_RATE: u16 = u16::MAX / 5;

/// Placement avoids a recovered peer for a time that doubles with each failure, between these limits.
const MIN_AVOIDANCE: Duration = Duration::from_secs(2);
const MAX_AVOIDANCE: Duration = Duration::from_secs(32);

#[derive(Debug)]
pub(super) struct Peer {
    address: SocketAddr,
    intervals: Intervals,
    rack: Rack,
    watch_count: usize,
    /// Whether one of the watches is that of a partner.
    pub is_partner: bool,
    health: PeerHealth,
    is_overdue: bool,
    is_replaced: bool,
    /// The latest report and its arrival time on the host clock.
    latest_report: Option<(HostTime, HeartbeatReport)>,
    /// When the latest report or transfer data arrived.
    last_received_at: HostTime,
    /// When the current watch began. Earlier silence does not count.
    watched_at: HostTime,
    /// The latest time at which the peer is known to have heard this host.
    acknowledged_at: HostTime,
    /// The longest silence since the peer was last on time.
    episode_silence: Duration,
    /// The noise of both directions, and that of the direction from the peer.
    noise: Noise,
    inbound_noise: Noise,
    loss_rate: u16,
    avoidance: Duration,
    recovered_at: HostTime,
    next_sequence: u64,
    last_sent_at: Option<HostTime>,
    is_reply_due: bool,
}

impl Peer {
    pub(super) fn new(active_now: HostTime, address: SocketAddr, intervals: Intervals) -> Self {
        Self {
            address,
            intervals,
            rack: Rack::default(),
            watch_count: 0,
            is_partner: false,
            health: PeerHealth::Alive,
            is_overdue: false,
            is_replaced: false,
            latest_report: None,
            last_received_at: active_now,
            watched_at: active_now,
            acknowledged_at: active_now,
            episode_silence: Duration::ZERO,
            noise: Noise::default(),
            inbound_noise: Noise::default(),
            loss_rate: 0,
            avoidance: Duration::ZERO,
            recovered_at: active_now,
            next_sequence: 0,
            last_sent_at: None,
            is_reply_due: false,
        }
    }

    pub(super) fn add_watch(&mut self, active_now: HostTime, host: &HostIdentity) {
        if !self.is_watched() {
            self.rack = host.get_rack();
            self.watched_at = active_now;
            self.acknowledged_at = active_now;
        }
        self.watch_count += 1;
    }

    pub(super) fn remove_watch(&mut self) {
        self.watch_count = self.watch_count.saturating_sub(1);
        if !self.is_watched() {
            (self.health, self.is_overdue) = (PeerHealth::Alive, false);
        }
    }

    pub(super) fn mark_replaced(&mut self) {
        self.is_replaced = true;
    }

    pub(super) fn handle_report(
        &mut self,
        now: HostTime,
        active_now: HostTime,
        base_timeout: Duration,
        report: HeartbeatReport,
    ) {
        if let Some(previous) = self.get_latest_report() {
            if (report.sent_at, report.sequence) <= (previous.sent_at, previous.sequence) {
                return;
            }
            self.record_loss(report.sequence.saturating_sub(previous.sequence).saturating_sub(1));
            self.episode_silence = self.episode_silence.max(self.get_silence(active_now));
            let mut silence = self.get_inbound_silence(active_now);
            if !self.shares_match() {
                // It would have been this much shorter with the heartbeats that a verdict relies on.
                silence = silence
                    .saturating_sub(self.intervals.heartbeat - self.intervals.member_heartbeat);
            }
            self.inbound_noise.record_silence(active_now, silence, base_timeout);
        }
        self.last_received_at = active_now;
        if let Some(silence) = report.silence {
            let silence = u64::try_from(silence.as_nanos()).unwrap_or(u64::MAX);
            let acknowledged_at = HostTime(active_now.0.saturating_sub(silence));
            self.acknowledged_at = self.acknowledged_at.max(acknowledged_at);
        }
        self.is_reply_due |= report.is_probe;
        self.latest_report = Some((now, report));

        if self.get_silence(active_now) < self.intervals.probed_silence {
            let silence = std::mem::take(&mut self.episode_silence);
            self.noise.record_silence(active_now, silence, base_timeout);
        }
    }

    pub(super) fn handle_transfer_data(&mut self, active_now: HostTime) {
        // The kernel of a stopped agent may still retransmit its data, so only a report ends a failure.
        if self.health != PeerHealth::Failed {
            self.last_received_at = active_now;
            self.acknowledged_at = active_now;
        }
    }

    fn record_loss(&mut self, lost_report_count: u64) {
        for _ in 0..lost_report_count.min(MAX_GAP_REPORT_COUNT) {
            self.loss_rate += (u16::MAX - self.loss_rate) / LOSS_WINDOW_REPORT_COUNT;
        }
        self.loss_rate -= self.loss_rate / LOSS_WINDOW_REPORT_COUNT;
    }

    /// Returns whether the peer has become overdue, or has ceased to be.
    pub(super) fn update_overdue(
        &mut self,
        active_now: HostTime,
        base_timeout: Duration,
        policy: OverduePolicy,
    ) -> bool {
        let is_overdue = self.watch_count > usize::from(self.is_partner)
            && active_now >= self.find_overdue_time(active_now, base_timeout, policy);
        std::mem::replace(&mut self.is_overdue, is_overdue) != is_overdue
    }

    /// Returns when the peer is overdue unless it is heard. An overdue peer stays so until then.
    pub(super) fn find_overdue_time(
        &self,
        active_now: HostTime,
        base_timeout: Duration,
        policy: OverduePolicy,
    ) -> HostTime {
        let observed_since = if self.is_overdue { HostTime(0) } else { policy.observed_since };
        let timeout = self.get_takeover_timeout(active_now, base_timeout).max(policy.min_timeout);
        self.last_received_at.max(self.watched_at).max(observed_since)
            + timeout.saturating_sub(OVERDUE_GRACE)
    }

    pub(super) fn get_takeover_timeout(
        &self,
        active_now: HostTime,
        base_timeout: Duration,
    ) -> Duration {
        self.inbound_noise.get_timeout(
            active_now,
            compute_takeover_timeout(base_timeout),
            base_timeout,
        )
    }

    /// Returns the new verdict if it differs from the previous one.
    pub(super) fn update_health(
        &mut self,
        active_now: HostTime,
        base_timeout: Duration,
        extension: Duration,
    ) -> Option<PeerHealth> {
        let silence = self.get_silence(active_now);
        let health = if !self.is_watched() {
            return None;
        } else if self.is_replaced {
            PeerHealth::Failed
        } else if silence < self.intervals.probed_silence {
            PeerHealth::Alive
        } else if silence >= self.get_timeout(active_now, base_timeout) + extension {
            PeerHealth::Failed
        } else if self.is_suspicious(active_now, base_timeout) {
            self.health.max(PeerHealth::Suspected)
        } else {
            self.health
        };
        let previous_health = std::mem::replace(&mut self.health, health);
        if (previous_health, health) == (PeerHealth::Failed, PeerHealth::Alive) {
            let is_flapping = active_now - self.recovered_at < MAX_AVOIDANCE;
            let avoidance = if is_flapping { self.avoidance * 2 } else { Duration::ZERO };
            self.avoidance = avoidance.clamp(MIN_AVOIDANCE, MAX_AVOIDANCE);
            self.recovered_at = active_now;
        }
        (health != previous_health).then_some(health)
    }

    /// Returns the report to send now, if one is due. It has no introduction.
    pub(super) fn poll_report(
        &mut self,
        now: HostTime,
        active_now: HostTime,
        base_timeout: Duration,
        is_round_due: bool,
        status: HostStatus,
    ) -> Option<HeartbeatReport> {
        let has_elapsed = |interval| self.last_sent_at.is_none_or(|time| now - time >= interval);
        let is_probe = self.is_watched()
            && (self.latest_report.is_none()
                || self.get_silence(active_now)
                    >= self.get_probed_silence(active_now, base_timeout));
        let is_due = if self.health == PeerHealth::Failed {
            let is_recent = self.get_silence(active_now) < RECENT_FAILURE_SILENCE;
            (is_round_due && is_recent) || has_elapsed(FAILED_PROBE_INTERVAL)
        } else {
            (is_round_due && (self.is_watched() || self.is_watcher()))
                || (is_probe && has_elapsed(self.intervals.probe))
        };
        if self.is_replaced || !(std::mem::take(&mut self.is_reply_due) || is_due) {
            return None;
        }
        // A probe is answered, so an answer that is a probe too would start an endless exchange.
        let is_probe = is_probe && is_due;
        if is_due {
            self.last_sent_at = Some(now);
        }
        self.next_sequence += 1;
        Some(HeartbeatReport {
            sent_at: now,
            sequence: self.next_sequence - 1,
            silence: self.latest_report.as_ref().map(|_| active_now - self.last_received_at),
            loss_rate: self.loss_rate,
            is_watching: self.is_watched(),
            is_probe,
            status,
            introduction: None,
        })
    }

    /// Returns the silence from which the peer is probed. A probe replaces a lost report, but it queues behind a
    /// delayed one. So on a path that only delays them, probes begin at a share of the timeout that the delays have raised.
    fn get_probed_silence(&self, active_now: HostTime, base_timeout: Duration) -> Duration {
        let min_silence = self.intervals.probed_silence;
        match self.get_loss_rate() < LOSSLESS_RATE {
            true => min_silence.max(self.get_takeover_timeout(active_now, base_timeout) * 3 / 10),
            false => min_silence,
        }
    }

    /// Returns the time until a probe or a verdict may be due.
    pub(super) fn get_probe_delay(
        &self,
        active_now: HostTime,
        base_timeout: Duration,
    ) -> Option<Duration> {
        self.is_evaluated().then(|| {
            let probe_delay = self
                .get_probed_silence(active_now, base_timeout)
                .saturating_sub(self.get_silence(active_now))
                .max(self.intervals.probe);
            let failure_at = self.last_received_at + self.get_timeout(active_now, base_timeout);
            if active_now < failure_at {
                probe_delay.min(failure_at - active_now)
            } else {
                probe_delay
            }
        })
    }

    /// Returns the longer of the silences of the two directions.
    #[inline]
    pub(super) fn get_silence(&self, active_now: HostTime) -> Duration {
        let inbound = active_now.0.saturating_sub(self.last_received_at.max(self.watched_at).0);
        Duration::from_nanos(
            inbound.max(self.last_received_at.0.saturating_sub(self.acknowledged_at.0)),
        )
    }

    fn get_inbound_silence(&self, active_now: HostTime) -> Duration {
        active_now - self.last_received_at.max(self.watched_at)
    }

    pub(super) fn get_timeout(&self, active_now: HostTime, base_timeout: Duration) -> Duration {
        self.noise.get_timeout(active_now, base_timeout, base_timeout)
    }

    pub(super) fn is_suspicious(&self, active_now: HostTime, base_timeout: Duration) -> bool {
        self.get_silence(active_now) >= self.get_timeout(active_now, base_timeout) * 3 / 5
    }

    /// Returns whether the peer reports that it has not heard this host. Noise does not raise this
    /// threshold: a new delay on all paths first makes this host record noise, and then draws such reports.
    pub(super) fn reports_silence(&self, base_timeout: Duration) -> bool {
        self.last_received_at - self.acknowledged_at >= base_timeout * 3 / 5
    }

    /// Returns the higher loss rate of the two directions.
    fn get_loss_rate(&self) -> u16 {
        self.loss_rate.max(self.get_latest_report().map_or(0, |report| report.loss_rate))
    }

    pub(super) fn is_lossy(&self) -> bool {
        self.get_loss_rate() > LOSSY_RATE
    }

    pub(super) fn is_watched(&self) -> bool {
        self.watch_count > 0
    }

    /// Returns whether the peer is alive, and watched for more than being a partner.
    pub(super) fn shares_match(&self) -> bool {
        self.watch_count > usize::from(self.is_partner) && self.health != PeerHealth::Failed
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// Returns whether the peer is watched and has not failed.
    pub(super) fn is_evaluated(&self) -> bool {
        self.is_watched() && self.health != PeerHealth::Failed
    }

    fn is_watcher(&self) -> bool {
        self.get_latest_report().is_some_and(|report| report.is_watching)
    }

    pub(super) fn is_obsolete(&self, active_now: HostTime) -> bool {
        !self.is_watched() && active_now - self.last_received_at > WATCHER_EXPIRY
    }

    pub(super) fn needs_introduction(&self) -> bool {
        self.is_watched() && !self.is_watcher()
    }

    pub(super) fn take_introduction(&mut self) -> Option<HostRecord> {
        let record = self.latest_report.as_mut()?.1.introduction.take()?;
        (!self.is_replaced).then_some(*record)
    }

    pub(super) fn build_report(&self, active_now: HostTime) -> PeerReport {
        PeerReport {
            health: self.health,
            status: self.get_latest_report().map(|report| report.status),
            is_unstable: self.is_lossy() || active_now - self.recovered_at < self.avoidance,
        }
    }

    fn get_latest_report(&self) -> Option<&HeartbeatReport> {
        self.latest_report.as_ref().map(|(_, report)| report)
    }

    pub(super) fn get_last_received_at(&self) -> Option<HostTime> {
        self.latest_report.as_ref().map(|(arrived_at, _)| *arrived_at)
    }

    pub(super) fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub(super) fn get_rack(&self) -> &Rack {
        &self.rack
    }

    pub(super) fn get_health(&self) -> PeerHealth {
        self.health
    }
}
