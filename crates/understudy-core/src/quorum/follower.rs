//! A member or learner that receives the log, runs it, grants leases, and watches the primary.

use std::time::Duration;

use understudy_protocol::ids::{ReplicaId, Step};
use understudy_protocol::replication::{
    AnswerMode, Append, Body, ClaimPriority, ClockSample, EntryPosition, LeaseRequest, LogProgress,
    Report, TakeoverCause,
};
use understudy_protocol::time::HostTime;

use super::environment::{Completion, Environment};
use super::log::{LoggedDigest, MalformedEntry};
use super::receiver::{LogReceiver, WINDOW_BYTES};
use super::state::ReplicaState;
use super::suspicion::{Candidate, Opinion, Suspicion};
use super::timers::{
    KEEPALIVE_INTERVAL, LEARNER_TIMEOUT, MAX_BATCH_DURATION, MAX_BATCH_INTERVAL, MAX_RETRY_DELAY,
    MIN_RETRY_DELAY, QUORUM_TIMEOUT, SILENCE_TIMEOUT, SLOW_TAKEOVER_TIME, Timer,
};
use crate::detector::PeerHealth;

/// The released steps that a lazy follower runs together.
#[derive(Debug)]
struct Batch {
    /// The entry that the process has yet to reproduce.
    target: Option<LoggedDigest>,
    started_at: HostTime,
    interval: Duration,
}

/// The latest append, by the time of its lease request.
#[derive(Debug, Clone, Copy)]
struct LatestAppend {
    lease: LeaseRequest,
    clock: ClockSample,
    received_at: HostTime,
}

#[derive(Debug)]
pub(super) struct Follower {
    pub receiver: LogReceiver,
    started_at: HostTime,
    latest_append: Option<LatestAppend>,
    /// When the primary was last heard, or this follower began to listen.
    heard_at: HostTime,
    priority: ClaimPriority,
    /// The last step that the process may be given.
    execution_limit: Step,
    batch: Batch,
    retained_offset: u64,
    /// Digest entries up to here were meant for an earlier process.
    snapshot_end_offset: u64,
    is_answer_due: bool,
    /// The step after which an acknowledgement is due.
    awaited_step: Option<Step>,
    /// The latest request of a claimant, with its `position` and `received_offset`.
    pending_fetch: Option<(EntryPosition, u64)>,
    suspicion: Option<Suspicion>,
    /// A reason to claim without a poll, and when it was last given.
    takeover_request: Option<(TakeoverCause, HostTime)>,
    next_poll_at: HostTime,
    next_notice_at: HostTime,
}

impl Follower {
    pub fn new(now: HostTime, state: &mut ReplicaState) -> Self {
        state.timers.set_timer(Timer::Silence, now + SILENCE_TIMEOUT);
        Self {
            receiver: LogReceiver::Unmatched(state.log.get_end().position),
            started_at: now,
            latest_append: None,
            heard_at: now,
            priority: ClaimPriority::Lazy,
            execution_limit: Step(0),
            batch: Batch { target: None, started_at: now, interval: MAX_BATCH_INTERVAL },
            retained_offset: 0,
            snapshot_end_offset: 0,
            is_answer_due: false,
            awaited_step: None,
            pending_fetch: None,
            suspicion: None,
            takeover_request: None,
            next_poll_at: now,
            next_notice_at: now,
        }
    }

    /// Returns the follower of the next epoch. One that was outvoted must not claim before the others.
    pub fn enter_epoch(&self, now: HostTime, state: &mut ReplicaState) -> Self {
        let priority = self.priority.clamp(ClaimPriority::Unverified, ClaimPriority::Lazy);
        Self { priority, ..Self::new(now, state) }
    }

    pub fn record_snapshot(&mut self, state: &ReplicaState) {
        self.receiver = LogReceiver::create_matched(None);
        self.snapshot_end_offset = state.log.get_received_offset();
        (self.priority, self.batch.target, self.is_answer_due) =
            (ClaimPriority::Unverified, None, true);
    }

    /// Notes a message of the primary, or the end of a local pause in which none could arrive.
    pub fn reset_silence(&mut self, now: HostTime, state: &mut ReplicaState) {
        self.heard_at = now;
        state.timers.set_timer(Timer::Silence, now + SILENCE_TIMEOUT);
    }

    pub fn request_takeover(&mut self, now: HostTime, cause: TakeoverCause) {
        self.takeover_request = Some((cause, now));
    }

    pub fn get_priority(&self, state: &ReplicaState) -> ClaimPriority {
        match &state.process {
            None => ClaimPriority::WithoutProcess,
            Some(process) if process.certification_position.is_some() => {
                self.priority.min(ClaimPriority::Unverified)
            }
            Some(_) => self.priority,
        }
    }

    pub fn get_execution_limit(&self) -> Step {
        if self.priority == ClaimPriority::Outvoted { Step(0) } else { self.execution_limit }
    }

    /// Returns whether the process has yet to finish `step`, and will.
    fn is_running(&self, state: &ReplicaState, step: Step) -> bool {
        self.priority != ClaimPriority::Outvoted
            && state.process.as_ref().is_some_and(|it| it.get_executed_step() < step)
    }

    pub fn get_primary_clock(&self) -> Option<(HostTime, ClockSample)> {
        self.latest_append.map(|append| (append.received_at, append.clock))
    }

    pub fn get_suspicion_time(&self) -> Option<HostTime> {
        self.suspicion.as_ref().map(Suspicion::get_start_time)
    }

    /// Handles a message of the current epoch from `sender`, and returns the answer.
    pub fn handle_body(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        sender: ReplicaId,
        body: &Body<'_>,
    ) -> Result<Option<Body<'static>>, MalformedEntry> {
        match (state.configuration.find_member_index(sender), body) {
            (None, _) => return Ok(Some(state.describe_configuration(false))),
            (Some(0), _) => self.reset_silence(now, state),
            (Some(member_index), &Body::Poll { priority, is_answer }) => {
                if let Some(suspicion) = &mut self.suspicion {
                    suspicion.record_opinion(Opinion { member_index, priority, received_at: now });
                }
                return Ok((!is_answer).then(|| self.create_poll(state, true)));
            }
            _ => return Ok(None),
        }
        match *body {
            Body::Append(append) => self.handle_append(now, state, &append)?,
            Body::Preview(fragment) if self.receiver.is_matched() => {
                state.log.receive_fragment(fragment, state.configuration.epoch)?
            }
            Body::Seal => {
                return Ok(Some(Body::Sealed(Box::new(state.create_seal_reply(now)))));
            }
            Body::Fetch { position, received_offset } => {
                self.pending_fetch = Some((position, received_offset))
            }
            Body::HandOver(cause) => self.request_takeover(now, cause),
            _ => {}
        }
        Ok(None)
    }

    fn handle_append(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        append: &Append<'_>,
    ) -> Result<(), MalformedEntry> {
        if self.latest_append.is_none_or(|it| it.lease.requested_at <= append.lease.requested_at) {
            let lease = state.grants.grant_lease(now, state.get_epoch(), append.lease);
            self.latest_append =
                Some(LatestAppend { lease, clock: append.clock, received_at: now });
            if append.standing.snapshot_count == state.snapshot_count {
                self.priority = append.standing.priority;
                if let Some(process) =
                    state.process.as_mut().filter(|_| append.standing.is_certified)
                {
                    process.certification_position = None;
                }
            }
        }
        if append.is_closing {
            state.close_epoch();
        }
        let was_matched = self.receiver.is_matched();
        append.base.into_iter().for_each(|base| self.receiver.match_base(state, base));
        self.receiver.receive_fragment(state, append.fragment, state.get_epoch())?;
        let is_contiguous = matches!(
            self.receiver.get_progress(state),
            LogProgress::Matched { has_gap: false, .. }
        );
        self.is_answer_due |=
            append.answer == AnswerMode::Immediately || !was_matched || !is_contiguous;
        if !self.receiver.is_matched() {
            return Ok(());
        }
        if append.answer != AnswerMode::Never {
            match self.is_running(state, append.execution_limit) {
                true => self.awaited_step = self.awaited_step.max(Some(append.execution_limit)),
                false => self.is_answer_due = true,
            }
        }
        self.execution_limit = self.execution_limit.max(append.execution_limit);
        self.retained_offset = self.retained_offset.max(append.retained_offset);
        if append.released_offset > state.get_released_offset() {
            state.released = state.log.find_digest(append.released_offset).or(state.released);
        }
        Ok(())
    }

    pub fn update_state(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
    ) -> Option<Completion> {
        let verdict = self.watch_primary(now, state, environment);
        self.confirm_digests(state);
        self.advance_batch(now, state);
        state.discard_log(self.retained_offset);
        if state.is_member() {
            self.send_claim(now, state, environment, verdict);
            return None;
        }
        // A claim of the primary may have made this learner a member.
        let is_omitted = state.arbiter.confirmed_at > Some(self.heard_at + LEARNER_TIMEOUT);
        let is_expired = now - self.heard_at > LEARNER_TIMEOUT && is_omitted;
        (is_expired || (state.departure.is_some() && verdict.is_some()))
            .then_some(Completion::Retired)
    }

    /// Starts or ends the suspicion. Returns why the primary counts as failed, if it does.
    fn watch_primary(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &impl Environment,
    ) -> Option<TakeoverCause> {
        let primary = state.configuration.get_primary();
        let health = environment.get_health(primary.host.agent);
        let verdict = if state.gone_members.contains(&primary.replica) {
            Some(TakeoverCause::PrimaryGone)
        } else if health == PeerHealth::Failed {
            Some(TakeoverCause::HostFailed)
        } else {
            state.timers.has_expired(Timer::Silence, now).then_some(TakeoverCause::PrimarySilent)
        };
        if verdict.is_none() && health == PeerHealth::Alive {
            self.suspicion = None;
        } else if self.suspicion.is_none() {
            (self.suspicion, self.next_poll_at) = (Some(Suspicion::new(now)), now);
        }
        // The record may have changed without a message. An earlier read would delay the claim.
        if self.get_suspicion_time().is_some_and(|it| now - it > SLOW_TAKEOVER_TIME) {
            state.arbiter.is_read_requested = true;
        }
        verdict
    }

    fn confirm_digests(&mut self, state: &mut ReplicaState) {
        let (epoch, replica, mut confirmed) = (state.get_epoch(), state.get_id(), None);
        let Some(process) = &mut state.process else { return };
        let is_reproducible = process.preempted_step.is_none();
        process.check_entries(&state.log, |digest| {
            if is_reproducible
                && (digest.position.epoch, digest.entry.verifier) == (epoch, replica)
                && digest.position.offset > self.snapshot_end_offset
            {
                confirmed = Some(digest);
            }
        });
        if let Some(digest) = confirmed {
            state.attest_digest(&digest);
            self.is_answer_due = true;
        }
    }

    /// Advances `released_step`, and lets the process run the next released steps if that is due.
    fn advance_batch(&mut self, now: HostTime, state: &mut ReplicaState) {
        let (Some(process), batch) = (&state.process, &mut self.batch) else { return };
        for digest in [batch.target, state.released].iter().flatten() {
            if process.has_reproduced(&digest.entry) {
                state.released_step = state.released_step.max(digest.entry.step);
            }
        }
        if batch.target.take_if(|it| it.entry.step <= process.get_executed_step()).is_some() {
            batch.interval = match now - batch.started_at > MAX_BATCH_DURATION {
                true => batch.interval / 2,
                false => (batch.interval + MAX_BATCH_INTERVAL / 16).min(MAX_BATCH_INTERVAL),
            };
        }
        let is_due = batch.target.is_none() && now - batch.started_at >= batch.interval;
        if let Some(released) = state.released.filter(|it| it.entry.step > self.execution_limit)
            && (is_due || self.suspicion.is_some())
        {
            (batch.target, batch.started_at) = (Some(released), now);
            self.execution_limit = released.entry.step;
        }
    }

    fn send_claim(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
        verdict: Option<TakeoverCause>,
    ) {
        if let Some(end) = state.find_unsealed_end(now) {
            return state.try_send_claim(now, environment, |state| state.create_end_claim(end));
        }
        self.takeover_request.take_if(|(_, requested_at)| now - *requested_at > KEEPALIVE_INTERVAL);
        // All members get the request for a stop, and the primary needs no takeover for it.
        let is_stop_due = state.end_requested_at.is_some_and(|requested_at| {
            let member_index = state.configuration.find_member_index(state.get_id()).unwrap_or(0);
            now - requested_at.max(self.started_at) >= QUORUM_TIMEOUT * member_index as u32
        });
        let cause = (self.takeover_request.map(|(cause, _)| cause))
            .or(is_stop_due.then_some(TakeoverCause::Stop))
            .or_else(|| verdict.filter(|_| self.has_won_poll(now, state, environment)));
        if let Some(cause) = cause {
            state.try_send_claim(now, environment, |state| state.create_takeover_claim(cause));
        }
    }

    fn has_won_poll(
        &self,
        now: HostTime,
        state: &ReplicaState,
        environment: &impl Environment,
    ) -> bool {
        let candidate = Candidate {
            member_index: state.configuration.find_member_index(state.get_id()).unwrap_or(0),
            priority: self.get_priority(state),
            can_seal_alone: state.get_members().get_seal_size() == 1,
            has_live_peer: state.configuration.members[1..].iter().any(|member| {
                member.replica != state.get_id()
                    && environment.get_health(member.host.agent) != PeerHealth::Failed
            }),
        };
        self.suspicion.as_ref().is_some_and(|suspicion| suspicion.should_claim(now, candidate))
    }

    fn create_poll(&self, state: &ReplicaState, is_answer: bool) -> Body<'static> {
        Body::Poll {
            priority: self.suspicion.as_ref().map(|_| self.get_priority(state)),
            is_answer,
        }
    }

    pub fn send_messages(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
    ) {
        self.send_acknowledgement(now, state, environment);
        self.send_suffix(state, environment);
        let mut deadline = None;
        if let Some(started_at) = self.get_suspicion_time() {
            if now >= self.next_poll_at {
                self.send_polls(now, state, environment, now - started_at);
            }
            deadline = Some(self.next_poll_at);
        }
        let needs_offer = !state.is_member()
            && (self.latest_append.is_none() || state.timers.has_expired(Timer::Silence, now));
        if needs_offer || state.departure.is_some() || state.end_requested_at.is_some() {
            if now >= self.next_notice_at {
                self.next_notice_at = now + KEEPALIVE_INTERVAL;
                self.send_notice(state, environment, needs_offer);
            }
            deadline = Some(deadline.unwrap_or(self.next_notice_at).min(self.next_notice_at));
        }
        state.timers.set_timer(Timer::Transmission, deadline.unwrap_or(now));
    }

    /// Polls the other followers, after a suspicion of `duration`.
    fn send_polls(
        &mut self,
        now: HostTime,
        state: &ReplicaState,
        environment: &mut impl Environment,
        duration: Duration,
    ) {
        let is_slow = duration > SLOW_TAKEOVER_TIME;
        let max_delay = if is_slow { KEEPALIVE_INTERVAL } else { MAX_RETRY_DELAY / 2 };
        self.next_poll_at = now + duration.clamp(MIN_RETRY_DELAY, max_delay);
        // The host of the primary answers if that replica is gone.
        let members = &state.configuration.members[usize::from(!is_slow)..];
        for member in members.iter().filter(|member| member.replica != state.get_id()) {
            state.send_body(environment, member, self.create_poll(state, false));
        }
    }

    fn send_notice(
        &self,
        state: &ReplicaState,
        environment: &mut impl Environment,
        needs_offer: bool,
    ) {
        let body = match &state.departure {
            Some(departure) => Body::Depart(Box::new(departure.clone())),
            None if needs_offer => Body::Offer {
                member: Box::new(state.identity.clone()),
                sequence: state.report_count,
            },
            None => return,
        };
        state.send_body(environment, state.configuration.get_primary(), body);
    }

    fn send_acknowledgement(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
    ) {
        if self.awaited_step.is_some_and(|step| !self.is_running(state, step)) {
            (self.awaited_step, self.is_answer_due) = (None, true);
        }
        let Some(append) = self.latest_append.filter(|_| self.is_answer_due) else { return };
        self.is_answer_due = false;
        state.report_count += 1;
        let report = Report {
            sequence: state.report_count,
            lease: append.lease,
            delay_microseconds: (now - append.received_at)
                .as_micros()
                .try_into()
                .unwrap_or(u32::MAX),
            revision: state.configuration.revision,
            is_closed: state.is_closed(),
            log: self.receiver.get_progress(state),
            execution: state.create_execution_report(),
            host: environment.get_host_report(),
        };
        state.send_body(
            environment,
            state.configuration.get_primary(),
            Body::Acknowledgement(report),
        );
    }

    /// Answers the latest `Fetch` with up to one window.
    fn send_suffix(&mut self, state: &ReplicaState, environment: &mut impl Environment) {
        let Some((position, received_offset)) = self.pending_fetch.take() else { return };
        let (base, claimant) = (state.log.find_floor(position), state.configuration.get_primary());
        let end_offset = state.log.get_end().position.offset;
        let mut offset = match base {
            Some(base) if base == position => received_offset.clamp(base.offset, end_offset),
            _ => base.map_or(end_offset, |base| base.offset),
        };
        let end_offset = end_offset.min(offset + WINDOW_BYTES);
        loop {
            let fragment = state.log.get_fragment(offset, end_offset);
            offset += fragment.bytes.len() as u64;
            let is_last = offset == end_offset;
            state.send_body(environment, claimant, Body::Suffix { base, fragment, is_last });
            if is_last {
                return;
            }
        }
    }
}
