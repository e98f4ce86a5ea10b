//! A leader's view of one follower: the log stream to it, the verification of its digests, and the
//! lease that it has granted.

use std::time::Duration;

use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::peer::{
    Acknowledgement, Append, AppendUrgency, FollowerRole, LeaseTerm, LogPosition, PeerBody,
    RECENT_CHECK_COUNT,
};
use understudy_protocol::time::{GuestTime, HostTime};

use super::advance_context::AdvanceContext;
use super::channel::Channel;
use super::drift_vote::MemberComparison;
use super::environment::Environment;
use super::execution::Execution;
use super::log_stream::LogSender;
use super::retained_log::RetainedLog;
use super::timeouts::{
    BACKLOG_AGE, COMPUTATION_VALIDITY, CONTENT_TIMEOUT, KEEPALIVE_INTERVAL, MAX_BATCH_DURATION,
    MAX_BLOCKED_ALLOWANCE, MAX_BURST_LEASE_DURATION, MAX_FLUSH_DELAY, MAX_GRANT_DURATION,
    MAX_LEASE_DURATION, MAX_PROBE_TIMEOUT, MIN_PROBE_TIMEOUT, SPARE_LAG, STALL_TIMEOUT,
};

/// The time after which a catch-up has shown the rate of its path.
const DELIVERY_MEASUREMENT_TIME: Duration = Duration::from_millis(250);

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

/// When records go to a follower.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pacing {
    /// When a step has output. Commit waits for this follower.
    OnOutput,
    /// In batches. Nothing waits for this follower.
    Batched,
    /// At once. A reconfiguration waits for this follower.
    Immediate,
}

/// What a leader asks of a follower in one call.
pub(super) struct LeaderState<'a> {
    pub log: &'a RetainedLog,
    /// The last step that the follower may be given.
    pub last_step: Step,
    pub committed_step: Step,
    pub disputed_step: Option<Step>,
    pub role: FollowerRole,
    pub pacing: Pacing,
    /// Whether the leader waits for an answer even if the follower has all records.
    pub needs_answer: bool,
    /// The shortest lease to ask for.
    pub min_lease_duration: Duration,
    pub match_time: GuestTime,
    pub computation_lag_milliseconds: u16,
}

#[derive(Debug)]
pub(super) struct FollowerProgress {
    sender: LogSender,
    /// Since when a record has been eligible for the follower without being flushed.
    unflushed_since: Option<HostTime>,
    /// The last step that the follower has been asked to run.
    flushed_step: Step,
    /// The time for which records accumulate under [`Pacing::Batched`].
    batch_interval: Duration,
    has_backlog: bool,
    should_flush: bool,
    should_probe: bool,
    acknowledgement: Option<Acknowledgement>,
    /// The step at which the follower started, then the latest step with equal digests.
    pub verified_step: Step,
    /// Whether the digests have been equal at least once.
    is_confirmed: bool,
    /// Whether it has confirmed the backup in a drift vote. It is then valid up to `verified_step` despite a later difference.
    pub is_vote_winner: bool,
    /// The number of backups that had won that vote before it.
    pub preceding_winner_count: u8,
    /// The differing output digest of the previous backup, which was replaced before a spare had answered.
    pub predecessor_digest: Option<(Step, OutputDigest)>,
    /// The step of its first report of a preemption, and for how long after the local process it has computed.
    pub preemption_lag: Option<(Step, Duration)>,
    /// The first step whose digests differ.
    pub drift_step: Option<Step>,
    pub memory_drift_step: Option<Step>,
    /// The latest step up to which all memory digests were equal.
    pub memory_verified_step: Option<Step>,
    /// It advances only while the follower is the backup.
    pub member_comparison: MemberComparison,
    pub lease_expiry: HostTime,
    /// When the follower last had nothing to do, ran a step, fetched content or received part of a backlog.
    progressed_at: HostTime,
    /// When the follower last reported a further step.
    pub stepped_at: HostTime,
    /// The first and the latest answer that showed the follower running the latest records that it got.
    seen_running: (HostTime, HostTime),
    /// Since when all answers have shown the follower blocked before the same step.
    blocked_since: Option<HostTime>,
    /// The latest answer that showed its process running a record.
    pub computing_at: HostTime,
    /// The time of the latest request that was answered. Answers to earlier ones are ignored.
    answered_request_at: HostTime,
    /// When the latest answer arrived.
    answered_at: HostTime,
    latest_request_at: Option<HostTime>,
    /// Since when an answer is overdue if none arrives within the probe timeout.
    probe_timer_started_at: HostTime,
    unanswered_probe_count: u32,
    /// The time until a request is answered, with and without the steps that it causes.
    response_time: DurationEstimate,
    round_trip_time: DurationEstimate,
    /// The longest recent round trip. It decays with each sample.
    peak_round_trip_time: Duration,
    /// The log bytes that were sent, with retransmissions.
    pub sent_byte_count: u64,
    /// When the latest catch-up began, and the offset that was acknowledged then.
    catch_up_start: (HostTime, u64),
}

impl FollowerProgress {
    /// Creates the view of a follower that has the records up to `position`.
    pub fn new(now: HostTime, position: LogPosition) -> Self {
        Self {
            sender: LogSender::new(position.offset),
            unflushed_since: None,
            flushed_step: position.step,
            batch_interval: SPARE_LAG,
            has_backlog: false,
            should_flush: true,
            should_probe: true,
            acknowledgement: None,
            verified_step: position.step,
            is_confirmed: false,
            is_vote_winner: false,
            preceding_winner_count: 0,
            predecessor_digest: None,
            preemption_lag: None,
            drift_step: None,
            memory_drift_step: None,
            memory_verified_step: None,
            member_comparison: MemberComparison::default(),
            lease_expiry: HostTime(0),
            progressed_at: now,
            stepped_at: now,
            seen_running: (now, now),
            blocked_since: None,
            computing_at: HostTime(0),
            answered_request_at: now,
            answered_at: now,
            latest_request_at: None,
            probe_timer_started_at: now,
            unanswered_probe_count: 0,
            response_time: DurationEstimate::default(),
            round_trip_time: DurationEstimate::default(),
            peak_round_trip_time: Duration::ZERO,
            sent_byte_count: 0,
            catch_up_start: (now, position.offset),
        }
    }

    /// Sends the eligible records in this call.
    pub fn request_flush(&mut self) {
        self.should_flush = true;
    }

    /// Sends the eligible records in this call, and asks for an answer at once.
    pub fn request_answer(&mut self) {
        (self.should_flush, self.should_probe) = (true, true);
    }

    /// Sends the unacknowledged records again in this call.
    pub fn request_retransmission(&mut self, now: HostTime) {
        self.sender.rewind_stream(now, Duration::ZERO);
    }

    /// Returns the bytes of `log` that the follower has not acknowledged.
    pub fn count_missing_bytes(&self, log: &RetainedLog) -> u64 {
        log.get_end().offset - self.sender.get_acknowledged_offset()
    }

    pub fn get_sent_offset(&self) -> u64 {
        self.sender.get_sent_offset()
    }

    pub fn get_acknowledgement(&self) -> Option<&Acknowledgement> {
        self.acknowledgement.as_ref()
    }

    pub fn get_executed_step(&self) -> Option<Step> {
        self.acknowledgement.as_ref().map(|acknowledgement| acknowledgement.executed_step)
    }

    /// Returns whether the follower has reproduced the local digest at `step` or later.
    pub fn has_confirmed(&self, step: Step) -> bool {
        self.is_confirmed
            && (self.drift_step.is_none() || self.is_vote_winner)
            && self.verified_step >= step
    }

    /// Notes that this spare has the output digest of the backup at a step after `verified_step`, up to which
    /// that backup is verified. Digests are chained, so the spare has the local one at `verified_step`.
    pub fn inherit_verification(&mut self, verified_step: Step) {
        // The spare may have started at a later step, at which it differs.
        self.verified_step = verified_step;
        self.is_confirmed = true;
    }

    /// Returns whether its output or its memory is known to differ.
    pub fn has_drifted(&self) -> bool {
        self.drift_step.or(self.memory_drift_step).is_some()
    }

    /// Returns whether the follower has answered a request that was sent at `time` or later.
    pub fn has_answered_since(&self, time: HostTime) -> bool {
        self.acknowledgement.is_some() && self.answered_request_at >= time
    }

    /// Returns a lower bound on the time that the latest records have taken on the follower. Time in
    /// which it was not heard, or lacked the records or their content, does not count.
    pub fn get_running_duration(&self) -> Duration {
        self.seen_running.1 - self.seen_running.0
    }

    /// Returns the last step that the follower has been given, if its process computes.
    pub fn find_unfinished_step(&self, now: HostTime) -> Option<Step> {
        (now < self.computing_at + COMPUTATION_VALIDITY).then_some(self.flushed_step)
    }

    /// Returns the last step that the follower has been sent, if it answers and lacks a part of the log.
    pub fn find_undelivered_step(&self, now: HostTime) -> Option<Step> {
        let has_gap = self.acknowledgement.as_ref().is_some_and(|it| it.has_gap);
        (has_gap && now < self.answered_at + STALL_TIMEOUT).then_some(self.flushed_step)
    }

    /// Restarts the measurement of the log stream.
    pub fn start_catch_up(&mut self, now: HostTime) {
        self.sent_byte_count = 0;
        self.catch_up_start = (now, self.sender.get_acknowledged_offset());
    }

    /// Returns the time until the follower has `log`, at the rate of this catch-up. It is zero until that is known.
    pub fn estimate_delivery_time(&self, now: HostTime, log: &RetainedLog) -> Duration {
        let (started_at, start_offset) = self.catch_up_start;
        if !self.sender.is_window_limited()
            || self.answered_at - started_at < DELIVERY_MEASUREMENT_TIME
        {
            return Duration::ZERO;
        }
        let delivered_bytes = (self.sender.get_acknowledged_offset() - start_offset).max(1);
        (now - started_at).mul_f64(self.count_missing_bytes(log) as f64 / delivered_bytes as f64)
    }

    /// Notes whether the follower is far behind the local `execution`.
    pub fn update_backlog(&mut self, now: HostTime, execution: &Execution) {
        self.has_backlog = (execution.find_step(self.verified_step.get_next()))
            .is_some_and(|step| now - step.finished_at > BACKLOG_AGE);
    }

    fn is_fetching_content(&self) -> bool {
        self.acknowledgement
            .as_ref()
            .is_some_and(|acknowledgement| acknowledgement.is_fetching_content)
    }

    pub fn was_preempted(&self) -> bool {
        self.acknowledgement.as_ref().is_some_and(|acknowledgement| acknowledgement.was_preempted)
    }

    /// Returns the end of the latest lease, unless it was requested before `clock_resumed_at`.
    pub fn get_usable_lease_expiry(&self, clock_resumed_at: HostTime) -> HostTime {
        (self.acknowledgement.as_ref().map(|acknowledgement| acknowledgement.lease))
            .filter(|lease| lease.requested_at >= clock_resumed_at)
            .map_or(HostTime(0), |lease| self.lease_expiry.min(lease.requested_at + lease.duration))
    }

    /// Returns the time at which the follower has stalled, unless it makes progress. Time before
    /// `observing_since` does not count.
    pub fn get_stall_deadline(
        &self,
        execution: &Execution,
        observing_since: HostTime,
    ) -> Option<HostTime> {
        if !self.is_answer_outstanding() {
            return None;
        }
        let timeout = if self.is_fetching_content() { CONTENT_TIMEOUT } else { STALL_TIMEOUT };
        let since = self.progressed_at.max(observing_since);
        let reported_step = self.get_executed_step().unwrap_or(self.verified_step);
        let next_step = reported_step.get_next();
        match execution.find_step(next_step) {
            _ if next_step > self.flushed_step => Some(since + timeout),
            Some(local) => {
                // A process reports a step without updates only with one of the steps after it.
                let horizon = since.max(local.finished_at) + STALL_TIMEOUT;
                let last_step =
                    execution.find_next_report(reported_step, horizon).min(self.flushed_step);
                let work =
                    execution.sum_work_after(reported_step) - execution.sum_work_after(last_step);
                let start = since.max(execution.find_step(last_step)?.finished_at);
                // The local time of a step says nothing about a process that does not run it.
                let allowance = self.blocked_since.map_or(work, |blocked_since| {
                    work.min((blocked_since - start) + MAX_BLOCKED_ALLOWANCE)
                });
                Some(start + timeout + allowance)
            }
            // The limit for a step is known only once that step has finished here.
            None => (next_step <= execution.get_executed_step()).then(|| since + timeout),
        }
    }

    /// Returns the time at which the follower has ignored requests for too long. One that runs a long step
    /// or fetches content still answers, but a spare that serves only the other member does not.
    pub fn get_silence_deadline(&self, observing_since: HostTime) -> Option<HostTime> {
        let since = self.answered_at.max(self.progressed_at).max(observing_since);
        self.is_answer_outstanding().then(|| since + STALL_TIMEOUT)
    }

    pub fn handle_acknowledgement(
        &mut self,
        now: HostTime,
        acknowledgement: Acknowledgement,
        log: &RetainedLog,
    ) {
        let LeaseTerm { requested_at, duration } = acknowledgement.lease;
        let previous_step = self.get_executed_step();
        if requested_at < self.answered_request_at
            || Some(requested_at) > self.latest_request_at
            || Some(acknowledgement.executed_step) < previous_step
            || acknowledgement.executed_step > log.get_end().step
        {
            return;
        }
        let has_run_steps = Some(acknowledgement.executed_step) > previous_step;
        if duration > Duration::ZERO && (has_run_steps || requested_at > self.answered_request_at) {
            self.lease_expiry =
                self.lease_expiry.max(requested_at + duration.min(MAX_GRANT_DURATION));
            self.response_time.add_sample(now - requested_at);
            let sample = (now - requested_at).saturating_sub(acknowledgement.response_delay);
            self.round_trip_time.add_sample(sample);
            self.peak_round_trip_time = sample.max(self.peak_round_trip_time * 7 / 8);
        }
        // A pause of the follower says nothing about the rate of the path.
        if now - self.answered_at >= STALL_TIMEOUT {
            self.catch_up_start = (now, self.sender.get_acknowledged_offset());
        }
        (self.answered_request_at, self.answered_at) = (requested_at, now);
        let was_window_limited = self.sender.is_window_limited();
        let has_received_bytes =
            self.sender.acknowledge_bytes(acknowledgement.received_offset, log);
        let has_fetched_content =
            self.is_fetching_content() && !acknowledgement.is_fetching_content;
        let has_run_all = acknowledgement.executed_step >= self.flushed_step;
        // A host also receives the log for a process that has stopped, so only a backlog counts.
        if has_run_steps
            || has_run_all
            || has_fetched_content
            || acknowledgement.is_queued
            || (has_received_bytes && was_window_limited)
        {
            self.progressed_at = now;
        }
        if has_run_steps {
            self.stepped_at = now;
            self.adapt_batch_interval(acknowledgement.response_delay);
        }
        if has_received_bytes || has_run_steps {
            self.probe_timer_started_at = now;
        }
        if has_received_bytes || has_run_steps || has_run_all {
            self.unanswered_probe_count = 0;
        }
        if has_received_bytes
            || self.is_fetching_content()
            || self.sender.has_unacknowledged_bytes()
        {
            self.seen_running = (now, now);
        } else if !has_run_all {
            self.seen_running.1 = now;
            if !acknowledgement.is_blocked && !acknowledgement.is_fetching_content {
                self.computing_at = now;
            }
        }
        let blocked_since = self.blocked_since.filter(|_| !has_run_steps).unwrap_or(now);
        self.blocked_since = acknowledgement.is_blocked.then_some(blocked_since);
        if acknowledgement.has_gap {
            let round_trip_time = self.round_trip_time.mean + self.round_trip_time.deviation;
            self.sender.rewind_stream(now, round_trip_time);
        }
        self.acknowledgement = Some(acknowledgement);
    }

    /// Shortens the batches of a match that computes a lot, since a failover first waits for one.
    fn adapt_batch_interval(&mut self, batch_duration: Duration) {
        self.batch_interval = match batch_duration > MAX_BATCH_DURATION {
            true => self.batch_interval / 2,
            false => (self.batch_interval + SPARE_LAG / 16).min(SPARE_LAG),
        };
    }

    /// Compares the latest digests of the follower with the local ones, once the same step has run here.
    pub fn verify_digests(&mut self, execution: &Execution, log: &RetainedLog) {
        let Some(acknowledgement) = self.acknowledgement.as_ref().filter(|acknowledgement| {
            self.drift_step.is_none() && acknowledgement.executed_step >= self.verified_step
        }) else {
            return;
        };
        let Some(local) = execution.find_step(acknowledgement.executed_step) else { return };
        if acknowledgement.was_preempted {
            self.preemption_lag.get_or_insert((local.step, self.computing_at - local.finished_at));
        }
        let log_digest = log.find_position(local.step).map(|position| position.digest);
        if local.digest == acknowledgement.digest && log_digest == Some(acknowledgement.log_digest)
        {
            self.verified_step = local.step;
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
            && let Some(local) = execution.memory_digests.iter().find(|local| local.0 == step)
        {
            let is_equal = local.1 == remote_digest;
            self.memory_verified_step = is_equal.then_some(step);
            self.memory_drift_step = self.memory_drift_step.or((!is_equal).then_some(step));
        }
    }

    fn get_probe_deadline(&self, pacing: Pacing) -> HostTime {
        if pacing == Pacing::Batched {
            return self.probe_timer_started_at + SPARE_LAG;
        }
        let timeout =
            (self.response_time.mean + 4 * self.response_time.deviation).max(MIN_PROBE_TIMEOUT);
        let backed_off = (timeout * (1 << self.unanswered_probe_count.min(8)))
            .min(timeout.max(MAX_PROBE_TIMEOUT));
        self.probe_timer_started_at + backed_off
    }

    fn is_answer_outstanding(&self) -> bool {
        self.latest_request_at.is_some_and(|requested_at| {
            self.sender.has_unacknowledged_bytes()
                || self.get_executed_step() < Some(self.flushed_step)
                || self.answered_request_at < requested_at
        })
    }

    /// Makes the records up to `leader.last_step` eligible for sending, if that is due.
    fn flush_records<E>(&mut self, context: &mut AdvanceContext<'_, E>, leader: &LeaderState<'_>) {
        let should_flush = std::mem::take(&mut self.should_flush) || leader.needs_answer;
        if leader.last_step <= self.flushed_step {
            return;
        }
        let since = *self.unflushed_since.get_or_insert(context.now);
        let is_due = should_flush
            || match leader.pacing {
                Pacing::OnOutput => context.is_due(since + MAX_FLUSH_DELAY),
                // A batch leaves when the leader advances anyway, if that is near its time.
                Pacing::Batched => {
                    context.now - since >= self.batch_interval * 3 / 5
                        || context.is_due(since + self.batch_interval)
                }
                Pacing::Immediate => true,
            };
        if let Some(position) = leader.log.find_position(leader.last_step).filter(|_| is_due) {
            self.sender.flush_bytes(position.offset);
            self.flushed_step = position.step;
            self.unflushed_since = None;
        }
    }

    /// Returns a lease that is still valid when its grant arrives. The mean round trip follows a queue
    /// that builds up too slowly, and each grant that arrives late holds the output for another one.
    fn choose_lease_duration(&self, now: HostTime, is_answer_outstanding: bool) -> Duration {
        let waiting_time = if is_answer_outstanding {
            now - self.answered_at.max(self.progressed_at)
        } else {
            Duration::ZERO
        };
        let burst_duration =
            (2 * self.peak_round_trip_time.max(waiting_time)).min(MAX_BURST_LEASE_DURATION);
        (3 * self.round_trip_time.mean).max(burst_duration).min(MAX_LEASE_DURATION)
    }

    /// Sends the log bytes, probes and lease requests that are due.
    pub fn send_appends<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        channel: Channel<'_>,
        leader: &LeaderState<'_>,
    ) {
        let now = context.now;
        let was_outstanding = self.is_answer_outstanding();
        self.flush_records(context, leader);
        let is_probe_due = if was_outstanding {
            self.get_probe_deadline(leader.pacing) <= now
        } else {
            self.progressed_at = now;
            leader.needs_answer
                || self.latest_request_at.is_none_or(|time| time + KEEPALIVE_INTERVAL <= now)
        };
        let is_probe = std::mem::take(&mut self.should_probe) || is_probe_due;
        if is_probe_due && was_outstanding {
            self.unanswered_probe_count += 1;
            // A silent follower gets only empty probes. Its answer then reports the gap.
            if self.unanswered_probe_count <= 2 {
                self.sender.rewind_stream(now, Duration::ZERO);
            }
        }

        let duration = self.choose_lease_duration(now, was_outstanding);
        let mut append = Append {
            offset: self.sender.get_sent_offset(),
            fragment: &[],
            is_probe: is_probe || self.sender.is_window_limited(),
            urgency: match leader.pacing {
                Pacing::Batched if self.has_backlog => AppendUrgency::Backlog,
                Pacing::Batched | Pacing::OnOutput => AppendUrgency::Normal,
                Pacing::Immediate => AppendUrgency::Reconfiguration,
            },
            // A follower that has drifted must not write its own artifacts as the committed ones.
            committed_step: match self.is_confirmed {
                true => leader.committed_step.min(self.verified_step),
                false => Step(0),
            },
            retained_step: leader.log.get_start().step,
            disputed_step: leader.disputed_step,
            role: leader.role,
            lease: LeaseTerm {
                requested_at: now,
                duration: duration.max(leader.min_lease_duration),
            },
            match_time: leader.match_time,
            computation_lag_milliseconds: leader.computation_lag_milliseconds,
        };
        let mut has_sent = false;
        while let Some((offset, fragment)) = self.sender.take_fragment(leader.log) {
            let body = PeerBody::Append(Append { offset, fragment, ..append });
            channel.send_body(context.environment, body);
            self.sent_byte_count += fragment.len() as u64;
            has_sent = true;
        }
        if is_probe && !has_sent {
            append.offset = self.sender.get_sent_offset();
            channel.send_body(context.environment, PeerBody::Append(append));
        }
        if is_probe || has_sent {
            self.latest_request_at = Some(now);
            if is_probe || !was_outstanding {
                self.probe_timer_started_at = now;
            }
        }
        context.wake_at(match self.is_answer_outstanding() {
            true => self.get_probe_deadline(leader.pacing),
            false => self.latest_request_at.unwrap_or(now) + KEEPALIVE_INTERVAL,
        });
    }
}
