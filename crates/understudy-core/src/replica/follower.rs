//! A leader's view of one follower: the log stream to it, the verification of its digests, and the
//! lease that it has granted.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Step};
use understudy_protocol::peer::{Acknowledgement, Append, LeaseTerm, RECENT_CHECK_COUNT};
use understudy_protocol::time::HostTime;

use super::environment::Environment;
use super::execution::Execution;
use super::log_stream::LogSender;
use super::messages::Channel;
use super::turn::Turn;
use understudy_protocol::peer::PeerBody;

/// The shortest lease. It is below the failure timeout, so that a successor rarely waits for it.
const MIN_LEASE_DURATION: Duration = Duration::from_millis(80);

/// The longest lease that a slow link leads to.
const MAX_LEASE_DURATION: Duration = Duration::from_secs(1);

/// The longest grant. Leases that are inherited through a chain of takeovers grow each time.
pub(super) const MAX_GRANT_DURATION: Duration = MAX_LEASE_DURATION.saturating_mul(2);

/// The longest time for which records wait for a reason to wake the follower: a little over a tick.
const MAX_FLUSH_DELAY: Duration = Duration::from_millis(40);

/// The longest silence towards a follower.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);

const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(2);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(32);

/// A smoothed duration and its mean deviation, as in RFC 6298.
#[derive(Debug, Default)]
struct DurationEstimate {
    mean: Duration,
    deviation: Duration,
}

impl DurationEstimate {
    fn add_sample(&mut self, sample: Duration) {
        // One pause must not inflate the estimate, but a slower link must still raise it.
        let sample = sample.min(4 * self.mean + Duration::from_millis(20));
        self.deviation = (3 * self.deviation + self.mean.abs_diff(sample)) / 4;
        self.mean = (7 * self.mean + sample) / 8;
    }
}

/// What a leader asks of a follower in one turn.
pub(super) struct LeaderState {
    pub submitted_step: Step,
    pub committed_step: Step,
    /// Whether packets for players wait for a lease.
    pub needs_lease: bool,
    /// The expiry of the leases that the leader itself must wait out. Its own lease covers them, so a
    /// follower that succeeds it waits them out too.
    pub inherited_lease_expiry: HostTime,
}

#[derive(Debug)]
pub(super) struct Follower {
    pub log: LogSender,
    /// When the oldest record that is not flushed was pushed.
    unflushed_since: Option<HostTime>,
    /// The last step that the follower has been asked to run.
    flushed_step: Step,
    should_flush: bool,
    acknowledgement: Option<Acknowledgement>,
    /// The step of the snapshot, then the latest step with equal digests.
    pub verified_step: Step,
    /// Whether the digests have been equal at least once.
    pub is_confirmed: bool,
    /// The first step whose digests differ.
    pub drift_step: Option<Step>,
    pub memory_drift_step: Option<Step>,
    pub lease_expiry: HostTime,
    /// When the follower last ran a step, fetched content or received part of a backlog.
    pub progressed_at: HostTime,
    /// The first and the latest answer that showed the follower running the latest records that it got.
    seen_running: (HostTime, HostTime),
    latest_request_at: HostTime,
    /// Since when an answer is overdue if none arrives within the probe timeout.
    probe_timer_started_at: HostTime,
    unanswered_probe_count: u32,
    /// The time until a request is answered, with and without the steps that it causes.
    response_time: DurationEstimate,
    round_trip_time: DurationEstimate,
}

impl Follower {
    /// Creates the view of a follower that starts from a snapshot at `step`.
    pub fn new(now: HostTime, step: Step) -> Self {
        Self {
            log: LogSender::default(),
            unflushed_since: None,
            flushed_step: step,
            should_flush: false,
            acknowledgement: None,
            verified_step: step,
            is_confirmed: false,
            drift_step: None,
            memory_drift_step: None,
            lease_expiry: HostTime(0),
            progressed_at: now,
            seen_running: (now, now),
            latest_request_at: HostTime(0),
            probe_timer_started_at: HostTime(0),
            unanswered_probe_count: 0,
            response_time: DurationEstimate::default(),
            round_trip_time: DurationEstimate::default(),
        }
    }

    pub fn push_record(&mut self, now: HostTime, record: &[u8]) {
        self.log.push_record(record);
        self.unflushed_since.get_or_insert(now);
    }

    /// Sends the pushed records in this turn.
    pub fn request_flush(&mut self) {
        self.should_flush = true;
    }

    pub fn get_buffered_byte_count(&self) -> usize {
        self.log.get_buffered_byte_count()
    }

    pub fn get_executed_step(&self) -> Option<Step> {
        self.acknowledgement.as_ref().map(|acknowledgement| acknowledgement.executed_step)
    }

    /// Returns a lower bound on the time that the latest records have taken on the follower. Time in
    /// which it was not heard, or lacked the records or their content, does not count.
    pub fn get_running_duration(&self) -> Duration {
        self.seen_running.1 - self.seen_running.0
    }

    pub fn is_fetching_content(&self) -> bool {
        self.acknowledgement
            .as_ref()
            .is_some_and(|acknowledgement| acknowledgement.is_fetching_content)
    }

    pub fn was_preempted(&self) -> bool {
        self.acknowledgement.as_ref().is_some_and(|acknowledgement| acknowledgement.was_preempted)
    }

    pub fn get_known_spare(&self) -> Option<(AgentId, bool)> {
        self.acknowledgement.as_ref()?.known_spare
    }

    fn get_answered_request_time(&self) -> HostTime {
        self.acknowledgement
            .as_ref()
            .map_or(HostTime(0), |acknowledgement| acknowledgement.lease.requested_at)
    }

    /// Returns the end of the latest lease, unless it was requested before `clock_resumed_at`.
    pub fn get_usable_lease_expiry(&self, clock_resumed_at: HostTime) -> HostTime {
        (self.acknowledgement.as_ref().map(|acknowledgement| acknowledgement.lease))
            .filter(|lease| lease.requested_at >= clock_resumed_at)
            .map_or(HostTime(0), |lease| self.lease_expiry.min(lease.requested_at + lease.duration))
    }

    pub fn handle_acknowledgement(&mut self, now: HostTime, acknowledgement: Acknowledgement) {
        let LeaseTerm { requested_at, duration } = acknowledgement.lease;
        let previous_request_time = self.get_answered_request_time();
        let previous_step = self.get_executed_step();
        if requested_at < previous_request_time
            || requested_at > self.latest_request_at
            || Some(acknowledgement.executed_step) < previous_step
            || acknowledgement.executed_step > self.flushed_step
        {
            return;
        }
        let has_run_steps = Some(acknowledgement.executed_step) > previous_step;
        if duration > Duration::ZERO && (has_run_steps || requested_at > previous_request_time) {
            self.lease_expiry =
                self.lease_expiry.max(requested_at + duration.min(MAX_GRANT_DURATION));
            self.response_time.add_sample(now - requested_at);
            self.round_trip_time
                .add_sample((now - requested_at).saturating_sub(acknowledgement.response_delay));
        }
        let was_window_limited = self.log.is_window_limited();
        let has_received_bytes = self.log.acknowledge_bytes(acknowledgement.received_offset);
        let has_fetched_content =
            self.is_fetching_content() && !acknowledgement.is_fetching_content;
        // A host also receives the log for a process that has stopped, so only a backlog counts.
        if has_run_steps || has_fetched_content || (has_received_bytes && was_window_limited) {
            self.progressed_at = now;
        }
        if has_received_bytes || has_run_steps {
            self.probe_timer_started_at = now;
            self.unanswered_probe_count = 0;
        } else if acknowledgement.executed_step >= self.flushed_step {
            self.unanswered_probe_count = 0;
        }
        if has_received_bytes || self.is_fetching_content() || self.log.has_unacknowledged_bytes() {
            self.seen_running = (now, now);
        } else if acknowledgement.executed_step < self.flushed_step {
            self.seen_running.1 = now;
        }
        if acknowledgement.has_gap {
            self.log.rewind_stream(now, self.round_trip_time.mean + self.round_trip_time.deviation);
        }
        self.acknowledgement = Some(acknowledgement);
    }

    /// Compares the latest digests of the follower with the local ones, once the same step has run here.
    pub fn verify_digests(&mut self, execution: &Execution) {
        let Some(acknowledgement) =
            self.acknowledgement.as_ref().filter(|_| self.drift_step.is_none())
        else {
            return;
        };
        let Some(local) = execution.find_step(acknowledgement.executed_step) else { return };
        if local.digest == acknowledgement.digest {
            self.verified_step = self.verified_step.max(local.step);
            self.is_confirmed = true;
        } else {
            let first_checked = (local.step.0 + 1).saturating_sub(RECENT_CHECK_COUNT as u64);
            let first_differing = (first_checked.max(self.verified_step.0 + 1)..local.step.0)
                .map(Step)
                .find(|step| {
                    let check = acknowledgement.recent_checks[step.0 as usize % RECENT_CHECK_COUNT];
                    execution.find_step(*step).is_some_and(|executed| executed.digest.0[0] != check)
                });
            self.drift_step = Some(first_differing.unwrap_or(local.step));
        }
        if let Some((step, remote_digest)) = acknowledgement.memory_digest
            && execution
                .memory_digests
                .iter()
                .any(|local| local.0 == step && local.1 != remote_digest)
        {
            self.memory_drift_step.get_or_insert(step);
        }
    }

    fn get_probe_deadline(&self) -> HostTime {
        let timeout =
            (self.response_time.mean + 4 * self.response_time.deviation).max(MIN_PROBE_TIMEOUT);
        let backed_off = (timeout * (1 << self.unanswered_probe_count.min(8)))
            .min(timeout.max(MAX_PROBE_TIMEOUT));
        self.probe_timer_started_at + backed_off
    }

    fn is_answer_outstanding(&self) -> bool {
        self.log.has_unacknowledged_bytes()
            || self.get_executed_step() < Some(self.flushed_step)
            || self.get_answered_request_time() < self.latest_request_at
    }

    /// Sends the log bytes, probes and lease requests that are due.
    pub fn send_appends<E: Environment>(
        &mut self,
        turn: &mut Turn<'_, E>,
        channel: Channel<'_>,
        leader: &LeaderState,
    ) {
        let now = turn.now;
        let was_outstanding = self.is_answer_outstanding();
        let should_flush = std::mem::take(&mut self.should_flush) || leader.needs_lease;
        if self
            .unflushed_since
            .is_some_and(|since| should_flush || turn.is_due(since + MAX_FLUSH_DELAY))
        {
            self.log.flush_records();
            self.flushed_step = leader.submitted_step;
            self.unflushed_since = None;
        }
        let is_probe = if was_outstanding {
            self.get_probe_deadline() <= now
        } else {
            leader.needs_lease || self.latest_request_at + KEEPALIVE_INTERVAL <= now
        };
        if is_probe && was_outstanding {
            self.unanswered_probe_count += 1;
            // A silent follower gets only empty probes. Its answer then reports the gap.
            if self.unanswered_probe_count <= 2 {
                self.log.rewind_stream(now, Duration::ZERO);
            }
        }

        let duration =
            (3 * self.round_trip_time.mean).clamp(MIN_LEASE_DURATION, MAX_LEASE_DURATION);
        let mut append = Append {
            offset: self.log.get_sent_offset(),
            fragment: &[],
            is_probe: is_probe || self.log.is_window_limited(),
            // A candidate that has drifted must not write its own artifacts as the committed ones.
            committed_step: leader.committed_step.min(self.verified_step),
            lease: LeaseTerm {
                requested_at: now,
                duration: duration.max(leader.inherited_lease_expiry - now),
            },
        };
        let mut has_sent = false;
        while let Some((offset, fragment)) = self.log.take_fragment() {
            channel.send_body(
                turn.environment,
                PeerBody::Append(Append { offset, fragment, ..append }),
            );
            has_sent = true;
        }
        if is_probe && !has_sent {
            append.offset = self.log.get_sent_offset();
            channel.send_body(turn.environment, PeerBody::Append(append));
        }
        if is_probe || has_sent {
            self.latest_request_at = now;
            if is_probe || !was_outstanding {
                self.probe_timer_started_at = now;
            }
        }
        turn.wake_at(if self.is_answer_outstanding() {
            self.get_probe_deadline()
        } else {
            self.latest_request_at + KEEPALIVE_INTERVAL
        });
    }
}
