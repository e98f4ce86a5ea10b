//! The view that a primary has of one follower: its log stream, its lease and its condition.

use std::time::Duration;

use understudy_protocol::ids::{ReplicaId, Revision, Step};
use understudy_protocol::records::Member;
use understudy_protocol::replication::{
    AnswerMode, Append, Departure, EntryPosition, ExecutionReport, Fragment, HostReport,
    LeaseRequest, LogProgress, MAX_FRAGMENT_BYTES, ProcessReport, Report,
};
use understudy_protocol::time::HostTime;

use super::comparison::Comparison;
use super::round_trip::{ResponseTime, RoundTrip};
use crate::detector::PeerHealth;
use crate::quorum::log::{Log, LoggedDigest};
use crate::quorum::receiver::WINDOW_BYTES;
use crate::quorum::timers::{
    FAILURE_CONFIRMATION_TIMEOUT, KEEPALIVE_INTERVAL, MAX_CATCH_UP_TIME, MAX_LEASE_DURATION,
    MAX_RETRY_DELAY, SILENCE_TIMEOUT, compute_answer_deadline, compute_retry_delay,
};

/// The bytes that a timeout sends again. The answer shows whether more are missing.
const PROBE_BYTES: u64 = 4 * MAX_FRAGMENT_BYTES as u64;

/// The state of the log stream to a follower.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stream {
    /// The common prefix is unknown. It ends at this local entry or earlier, if the follower has answered.
    Probing(Option<EntryPosition>),
    /// The follower has the log up to `acknowledged_offset`.
    Replicating,
    /// It lacks entries that are discarded.
    NeedsSnapshot,
}

/// Whether a follower does its work.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Condition {
    Responsive,
    /// It stores the log, but its process does not run it, or too slowly.
    Stalled,
    /// Its host has failed, or it does not answer or receive.
    Silent,
    /// It does not exist.
    Gone,
}

/// What the primary needs from a follower at present.
#[derive(Debug, Clone, Copy)]
pub(super) struct Demand {
    /// The bytes to send.
    pub flushed_offset: u64,
    /// The bytes that must be acknowledged.
    pub required_offset: u64,
    /// The last step to run at once.
    pub execution_limit: Step,
    /// The step whose result must be reported.
    pub required_step: Step,
    /// A request of this time or a later one must be answered.
    pub required_time: HostTime,
}

#[derive(Debug)]
pub(super) struct Progress {
    pub member: Member,
    pub stream: Stream,
    pub acknowledged_offset: u64,
    pub sent_offset: u64,
    /// Whether it still has a conflicting suffix. It then holds no entry of this epoch.
    is_staged: bool,
    missing_file_offset: Option<u64>,
    /// The latest values of [`Demand`] that an append has asked an answer for.
    required_offset: u64,
    required_step: Step,

    created_at: HostTime,
    report_sequence: u64,
    /// The revision of its configuration, once it has reported in this epoch.
    pub revision: Option<Revision>,
    pub is_closed: bool,
    pub has_later_epoch: bool,
    pub execution: Option<ExecutionReport>,
    pub host: HostReport,
    pub comparison: Comparison,
    /// The latest digest entry that names it as the verifier of its present process.
    pub named_digest: Option<LoggedDigest>,
    /// Its request to leave, and when that last arrived.
    pub departure: Option<(Departure, HostTime)>,
    /// Whether no host was found for its successor, since it has asked to leave.
    pub lacks_successor_host: bool,
    pub has_failed_copy: bool,
    /// Since when its host has refused copies in place for lack of memory, while players wait for one.
    pub refused_since: Option<HostTime>,
    /// The earliest request for a snapshot that it has not reported yet.
    pub copy_requested_at: Option<HostTime>,
    /// A time before the latest snapshot that it has loaded in this epoch.
    pub copied_at: Option<HostTime>,

    pub lease_expiry: HostTime,
    pub round_trip: RoundTrip,
    pub response_time: ResponseTime,
    /// The time of the latest append that asked for an answer, and of the latest that got one.
    pub requested_at: Option<HostTime>,
    pub answered_request_at: HostTime,
    /// The start of the timeout after which a request is repeated.
    retry_timer_started_at: HostTime,
    retry_count: u32,
    rewound_at: HostTime,
    /// When a repeated request was last unanswered. A gap may only show reordering.
    pub lost_at: HostTime,

    pub condition: Condition,
    pub has_host_failed: bool,
    /// When the failure detector last did not call its host alive.
    pub suspected_at: HostTime,
    /// Since when `condition` has not been `Responsive`.
    pub unresponsive_since: Option<HostTime>,
    pub last_received_at: HostTime,
    /// Since when an answer or further bytes have been outstanding.
    waiting_since: Option<HostTime>,
    /// Whether a local delay has restarted its timeouts since its latest report.
    has_restarted_timeouts: bool,
    /// When its process last ran a step, or had none to run.
    pub stepped_at: HostTime,
    /// The step that its process should reach.
    expected_step: Step,
    pub blocked_since: Option<HostTime>,
    /// Since when released steps that the primary waits for have been outstanding, and its step at that time.
    catch_up_start: Option<(HostTime, Step)>,
    /// A step that a snapshot would give it sooner than the log, until it has that.
    distant_step: Option<Step>,
}

impl Progress {
    pub fn new(now: HostTime, member: Member) -> Self {
        Self {
            member,
            stream: Stream::Probing(None),
            acknowledged_offset: 0,
            sent_offset: 0,
            is_staged: false,
            missing_file_offset: None,
            required_offset: 0,
            required_step: Step(0),
            created_at: now,
            report_sequence: 0,
            revision: None,
            is_closed: false,
            has_later_epoch: false,
            execution: None,
            host: HostReport::default(),
            comparison: Comparison::default(),
            named_digest: None,
            departure: None,
            lacks_successor_host: false,
            has_failed_copy: false,
            refused_since: None,
            copy_requested_at: None,
            copied_at: None,
            lease_expiry: HostTime(0),
            round_trip: RoundTrip::default(),
            response_time: ResponseTime::new(now),
            requested_at: None,
            answered_request_at: HostTime(0),
            retry_timer_started_at: now,
            retry_count: 0,
            rewound_at: HostTime(0),
            lost_at: HostTime(0),
            condition: Condition::Responsive,
            has_host_failed: false,
            suspected_at: HostTime(0),
            unresponsive_since: None,
            last_received_at: now,
            waiting_since: None,
            has_restarted_timeouts: false,
            stepped_at: now,
            expected_step: Step(0),
            blocked_since: None,
            catch_up_start: None,
            distant_step: None,
        }
    }

    pub fn get_id(&self) -> ReplicaId {
        self.member.replica
    }

    /// Returns its process, unless that is ahead of its log. Such a process is of use only to a successor.
    pub fn get_process(&self) -> Option<&ProcessReport> {
        self.execution.as_ref()?.process.as_ref().filter(|process| !process.is_ahead_of_log)
    }

    pub fn is_ahead_of_log(&self) -> bool {
        self.execution.and_then(|it| it.process).is_some_and(|process| process.is_ahead_of_log)
    }

    /// Returns whether its log is a prefix of the local one.
    pub fn is_log_matched(&self) -> bool {
        self.stream == Stream::Replicating && !self.is_staged
    }

    /// Returns its process, if all records that it has run are in the local log.
    pub fn get_matched_process(&self) -> Option<&ProcessReport> {
        self.get_process().filter(|_| self.is_log_matched())
    }

    /// Returns the length of the prefix of the local log that it is known to have received.
    fn get_received_offset(&self) -> u64 {
        if self.stream == Stream::Replicating { self.acknowledged_offset } else { 0 }
    }

    /// Returns the length of the prefix of the local log that it is known to hold, with all files.
    pub fn get_matched_offset(&self) -> u64 {
        self.get_received_offset().min(self.missing_file_offset.unwrap_or(u64::MAX))
    }

    pub fn lacks_file(&self) -> bool {
        self.missing_file_offset.is_some()
    }

    /// Returns whether it can count for a commit.
    pub fn can_store_log(&self) -> bool {
        (self.condition == Condition::Responsive
            || (self.condition == Condition::Stalled && !self.lacks_file()))
            && self.stream != Stream::NeedsSnapshot
    }

    /// Returns whether its latest report is recent, even if it shows no progress.
    pub fn is_answering(&self) -> bool {
        self.requested_at
            .is_none_or(|requested_at| requested_at - self.last_received_at < SILENCE_TIMEOUT)
    }

    /// Returns whether it needs a snapshot before it can verify again.
    pub fn is_process_unusable(&self) -> bool {
        self.is_process_missing() || self.comparison.is_output_outvoted()
    }

    /// Returns whether it has no process that can run the local log.
    pub fn is_process_missing(&self) -> bool {
        self.stream == Stream::NeedsSnapshot
            || (self.execution.is_some() && self.get_process().is_none())
    }

    /// Notes that its last entry that may be in `log` is at `position`.
    pub fn probe_position(&mut self, log: &Log, position: EntryPosition) {
        let base = log.find_floor(position);
        let stream = base.map_or(Stream::NeedsSnapshot, |_| Stream::Probing(base));
        if std::mem::replace(&mut self.stream, stream) != stream {
            self.acknowledged_offset = base.unwrap_or_default().offset;
            (self.sent_offset, self.requested_at) = (self.acknowledged_offset, None);
        }
    }

    pub fn record_execution(&mut self, now: HostTime, execution: ExecutionReport) {
        if self.execution.is_some_and(|it| it.snapshot_count != execution.snapshot_count) {
            (self.comparison, self.named_digest) = (Comparison::default(), None);
            (self.has_failed_copy, self.refused_since) = (false, None);
            self.copied_at = Some(self.copy_requested_at.take().unwrap_or_default());
        }
        if self.get_process().map(|it| it.step) != execution.process.map(|it| it.step) {
            self.stepped_at = now;
        }
        if let Some(process) = execution.process {
            self.comparison.is_certified |= process.certification_position.is_none();
        }
        self.execution = Some(execution);
    }

    /// Handles a report. A lease that was requested before `resumed_at` is void.
    pub fn handle_report(
        &mut self,
        now: HostTime,
        report: &Report,
        log: &Log,
        resumed_at: HostTime,
    ) {
        let requested_at = report.lease.requested_at;
        if report.sequence <= self.report_sequence
            || !(self.created_at..=now).contains(&requested_at)
        {
            return;
        }
        (self.report_sequence, self.last_received_at) = (report.sequence, now);
        self.has_restarted_timeouts = false;
        (self.revision, self.is_closed, self.host) =
            (Some(report.revision), report.is_closed, report.host);
        self.blocked_since =
            report.host.is_process_blocked.then(|| self.blocked_since.unwrap_or(now));
        if requested_at >= resumed_at {
            let expiry = requested_at + report.lease.get_duration().min(MAX_LEASE_DURATION);
            self.lease_expiry = self.lease_expiry.max(expiry);
        }
        (self.answered_request_at, self.missing_file_offset) =
            (requested_at, report.missing_file_offset);
        let delay = Duration::from_micros(report.delay_microseconds.into());
        self.round_trip.add_sample(now, (now - requested_at).saturating_sub(delay));
        self.record_execution(now, report.execution);
        let previous_offset = self.acknowledged_offset;
        match report.log {
            LogProgress::Unmatched(position) => self.probe_position(log, position),
            LogProgress::Matched { received_offset, has_gap, is_staged } => {
                self.is_staged = is_staged;
                self.acknowledged_offset = received_offset.min(log.get_received_offset());
                self.sent_offset = self.sent_offset.max(self.acknowledged_offset);
                self.stream = Stream::Replicating;
                self.check_retention(log);
                if has_gap
                    && now - self.rewound_at >= self.round_trip.mean + self.round_trip.deviation
                {
                    (self.sent_offset, self.rewound_at) = (self.acknowledged_offset, now);
                }
            }
        }
        if !self.lacks_bytes() || self.acknowledged_offset != previous_offset {
            let is_answered = !self.lacks_bytes() && Some(requested_at) >= self.requested_at;
            (self.waiting_since, self.retry_timer_started_at) =
                ((!is_answered).then_some(now), now);
            if !self.lacks_result() {
                self.retry_count = 0;
            }
        }
    }

    /// Ends the stream if `log` has discarded entries that the follower lacks.
    pub fn check_retention(&mut self, log: &Log) {
        if self.stream != Stream::Probing(None)
            && self.acknowledged_offset < log.get_start().position.offset
        {
            self.stream = Stream::NeedsSnapshot;
        }
    }

    /// Returns whether all bytes that it must acknowledge have been sent, and none is known to be lost.
    pub fn is_stream_complete(&self) -> bool {
        self.stream == Stream::Replicating && self.sent_offset >= self.required_offset
    }

    fn lacks_bytes(&self) -> bool {
        self.stream != Stream::NeedsSnapshot && self.get_received_offset() < self.required_offset
    }

    fn lacks_result(&self) -> bool {
        !self.is_process_unusable()
            && self.get_process().is_some_and(|it| it.step < self.required_step)
    }

    /// Restarts its timeouts, since its answer may be unread. Only the first delay after a report does.
    /// A report does not end a stall, so those timeouts are only extended by `delay`, or they might never expire.
    pub fn record_delay(&mut self, now: HostTime, delay: Duration) {
        if std::mem::replace(&mut self.has_restarted_timeouts, true) {
            return;
        }
        // The pause does not explain a silence that began before it.
        if self.condition != Condition::Silent {
            self.waiting_since = self.waiting_since.map(|_| now);
        }
        self.catch_up_start = None;
        let postpone_time = |time: HostTime| (time + delay).min(now);
        self.blocked_since = self.blocked_since.map(postpone_time);
        (self.last_received_at, self.stepped_at) = (now, postpone_time(self.stepped_at));
    }

    /// Estimates when its process reaches `awaited_step`, which is released. A snapshot takes `get_copy_time`.
    /// `late_step` has taken the primary long too, so it says nothing about the other steps.
    pub fn measure_catch_up(
        &mut self,
        now: HostTime,
        awaited_step: Step,
        late_step: Step,
        get_copy_time: impl FnOnce() -> Duration,
    ) {
        let awaited_step = self.distant_step.unwrap_or(awaited_step);
        let process = self.get_process().filter(|_| !self.is_process_unusable());
        let Some(step) = process.map(|it| it.step).filter(|step| *step < awaited_step) else {
            (self.catch_up_start, self.distant_step) = (None, None);
            return;
        };
        let has_passed_late_step = (self.catch_up_start)
            .is_some_and(|(_, first_step)| first_step < late_step && late_step <= step);
        if self.condition == Condition::Silent || has_passed_late_step {
            self.catch_up_start = None;
        }
        let (started_at, first_step) = *self.catch_up_start.get_or_insert((now, step));
        if now - started_at >= SILENCE_TIMEOUT && step > first_step && self.distant_step.is_none() {
            let ratio = (awaited_step.0 - step.0) as f64 / (step.0 - first_step.0) as f64;
            let remaining_seconds = (now - started_at).as_secs_f64() * ratio;
            let is_distant = remaining_seconds > MAX_CATCH_UP_TIME.as_secs_f64()
                && remaining_seconds > get_copy_time().as_secs_f64();
            self.distant_step = is_distant.then_some(awaited_step);
        }
    }

    /// Updates `condition`. Its process should reach `expected_step`, which has run locally.
    pub fn update_condition(
        &mut self,
        now: HostTime,
        health: PeerHealth,
        expected_step: Step,
        stall_timeout: Duration,
        silence_timeout: Duration,
    ) {
        // A stall ends the demand that has revealed it, and only progress ends the stall.
        self.expected_step = match self.condition {
            Condition::Stalled => self.expected_step.max(expected_step),
            _ => expected_step,
        };
        if self.is_process_unusable()
            || self.get_process().is_none_or(|it| it.step >= self.expected_step)
        {
            self.stepped_at = now;
        }
        self.response_time.observe_answer(now, self.answered_request_at);
        if health != PeerHealth::Alive {
            self.suspected_at = now;
        }
        let is_overdue = |since: HostTime| now - since > silence_timeout + self.round_trip.mean;
        // A follower that answers promptly refutes the failure detector.
        let is_late =
            |since: HostTime| now - since > FAILURE_CONFIRMATION_TIMEOUT + self.round_trip.mean;
        self.has_host_failed = health == PeerHealth::Failed
            && (self.execution.is_none() || self.waiting_since.is_some_and(is_late));
        self.condition = if self.condition == Condition::Gone {
            Condition::Gone
        } else if self.has_host_failed || self.waiting_since.is_some_and(is_overdue) {
            Condition::Silent
        } else if self.distant_step.is_some()
            || self.blocked_since.is_some_and(is_overdue)
            || now - self.stepped_at > stall_timeout
        {
            Condition::Stalled
        } else {
            Condition::Responsive
        };
        self.unresponsive_since = (self.condition != Condition::Responsive)
            .then(|| self.unresponsive_since.unwrap_or(now));
        if self.refused_since.is_some()
            && self.condition == Condition::Responsive
            && !self.is_process_unusable()
        {
            // Its process has resumed, so players no longer wait for the copy.
            (self.has_failed_copy, self.refused_since) = (false, None);
        }
    }

    /// Returns whether it has not been asked for an answer lately, so that its failure could not be confirmed.
    pub fn is_idle(&self, now: HostTime) -> bool {
        self.waiting_since.is_none()
            && self.requested_at.is_some_and(|it| now - it >= MAX_RETRY_DELAY)
    }

    /// Returns since when it has owed an answer, if it is silent after an answer in this epoch.
    pub fn find_silence_start(&self) -> Option<HostTime> {
        self.waiting_since
            .filter(|_| self.condition == Condition::Silent && self.execution.is_some())
    }

    pub fn is_answer_outstanding(&self) -> bool {
        self.waiting_since.is_some() || self.lacks_result()
    }

    /// Returns when the next request is due if nothing else causes one.
    pub fn get_request_deadline(&self) -> HostTime {
        let Some(requested_at) = self.requested_at else { return HostTime(0) };
        let response_time = self.round_trip.mean + 4 * self.round_trip.deviation;
        match self.condition {
            _ if !self.is_answer_outstanding() => requested_at + KEEPALIVE_INTERVAL,
            Condition::Silent => self.retry_timer_started_at + KEEPALIVE_INTERVAL,
            _ => compute_answer_deadline(
                self.retry_timer_started_at,
                compute_retry_delay(response_time, self.retry_count),
            ),
        }
    }

    /// Sends what `demand` and the timeouts call for. `append` has the fields that do not depend on the stream.
    pub fn send_appends<'a>(
        &mut self,
        now: HostTime,
        log: &'a Log,
        demand: Demand,
        mut append: Append<'a>,
        mut send_append: impl FnMut(&Member, Append<'a>),
    ) {
        let is_timeout = now >= self.get_request_deadline();
        // Datagrams to an address that does not resolve stay charged to the socket for seconds.
        if self.has_host_failed && !is_timeout {
            return;
        }
        let is_streaming = !matches!(self.stream, Stream::Probing(None) | Stream::NeedsSnapshot);
        let window_end = demand.flushed_offset.min(self.acknowledged_offset + WINDOW_BYTES);
        let window_end = if self.has_host_failed { self.sent_offset } else { window_end };
        let has_bytes = is_streaming && self.sent_offset < window_end;
        let answer = if is_timeout
            || self.requested_at < Some(demand.required_time)
            || (has_bytes && window_end < demand.flushed_offset)
        {
            AnswerMode::Immediately
        } else if demand.required_offset > self.required_offset
            || demand.required_step > self.required_step
            || (has_bytes && self.sent_offset < self.required_offset)
        {
            match self.condition {
                Condition::Responsive => AnswerMode::AfterExecution,
                _ => AnswerMode::Immediately,
            }
        } else if has_bytes {
            AnswerMode::Never
        } else {
            return;
        };
        let waiting_time = now - self.waiting_since.unwrap_or(now);
        let lease_duration = (append.lease.get_duration())
            .max(self.round_trip.get_lease_duration(waiting_time))
            .max(self.response_time.get_lease_duration());
        append.lease = LeaseRequest {
            requested_at: now,
            duration_microseconds: lease_duration.as_micros() as u32,
        };
        append.execution_limit = demand.execution_limit;
        append.base = if let Stream::Probing(base) = self.stream { base } else { None };
        let mut send_fragment =
            |fragment, answer| send_append(&self.member, Append { fragment, answer, ..append });
        if is_timeout && self.is_answer_outstanding() {
            if self.retry_count > 0 && self.last_received_at < self.retry_timer_started_at {
                self.lost_at = now;
            }
            self.retry_count = self.retry_count.saturating_add(1);
            let end_offset = self.sent_offset.min(self.acknowledged_offset + PROBE_BYTES);
            if is_streaming && self.condition != Condition::Silent {
                for offset in (self.acknowledged_offset..end_offset).step_by(MAX_FRAGMENT_BYTES) {
                    send_fragment(log.get_fragment(offset, end_offset), AnswerMode::Never);
                }
            }
        }
        if !is_streaming {
            send_fragment(Fragment { offset: 0, bytes: &[] }, answer);
        }
        let mut is_last = !is_streaming;
        while !is_last {
            let fragment = log.get_fragment(self.sent_offset, window_end);
            self.sent_offset += fragment.bytes.len() as u64;
            is_last = self.sent_offset >= window_end;
            send_fragment(fragment, if is_last { answer } else { AnswerMode::Never });
        }
        if answer != AnswerMode::Never {
            if is_timeout || !self.is_answer_outstanding() {
                self.retry_timer_started_at = now;
            }
            self.required_offset = demand.required_offset;
            self.required_step = demand.required_step;
            self.requested_at = Some(now);
            self.waiting_since.get_or_insert(now);
        }
    }
}
