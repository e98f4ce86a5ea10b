//! A member or learner that receives the log, runs it, grants leases, and watches the primary.

use std::time::Duration;

use understudy_protocol::ids::{ReplicaId, Step};
use understudy_protocol::records::Member;
use understudy_protocol::replication::{
    AnswerMode, Append, Body, ClaimPriority, ClockSample, CpuPressure, Departure, EntryPosition,
    HostReport, LeaseRequest, LogProgress, Report, TakeoverCause,
};
use understudy_protocol::time::HostTime;

use super::environment::{Completion, Environment};
use super::log::{LoggedDigest, MalformedEntry};
use super::receiver::{LogReceiver, WINDOW_BYTES};
use super::slowness::DelaySum;
use super::state::ReplicaState;
use super::suspicion::{Candidate, Opinion, Suspicion};
use super::timers::{
    BATCH_INTERVAL, KEEPALIVE_INTERVAL, LATE_CLAIM_TIMEOUT, LEARNER_TIMEOUT, MAX_RETRY_DELAY,
    MIN_RETRY_DELAY, MIN_TAKEOVER_TIME, QUORUM_TIMEOUT, RIVALRY_DELAY, SLOW_TAKEOVER_TIME, Timer,
    adapt_batch_interval,
};
use crate::detector::{PeerHealth, compute_takeover_timeout};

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

/// The wait of a member that was deposed in its probe step. Its successor is silent during a probe step too.
#[derive(Debug, Clone, Copy)]
pub(super) enum ProbeWait {
    /// The local process still runs `step`, so a takeover would resume nothing.
    Running { step: Step, started_at: HostTime },
    /// It has finished that step, and the successor has until `ends_at` for its own.
    Finished { ends_at: HostTime },
}

#[derive(Debug)]
pub(super) struct Follower {
    pub receiver: LogReceiver,
    /// The learners and the absent members that this replica had as the primary, which it offers to its successor.
    pub former_learners: Vec<Member>,
    /// When the record last changed, if the primary is the member that this one had just replaced for its silence.
    pub rival_seen_at: Option<HostTime>,
    pub probe_wait: Option<ProbeWait>,
    started_at: HostTime,
    latest_append: Option<LatestAppend>,
    /// When the primary was last heard, or this follower began to listen.
    last_received_at: HostTime,
    /// Whether a local delay has moved that time since the primary was last heard.
    has_restarted_silence: bool,
    /// Whether `Timer::Silence` has expired once since then.
    has_extended_silence: bool,
    /// Whether the host of the primary has not counted as failed at some time in this epoch.
    has_seen_live_host: bool,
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
    /// Whether it polls the primary too.
    is_probing: bool,
    /// Whether it may claim soon. Otherwise it sends one poll, which gives the backup its opinion.
    needs_opinions: bool,
    /// Whether another lazy follower will verify for the backup, so that a suspicion starts no batch.
    is_catch_up_deferred: bool,
    /// Whether only the poll keeps it from claiming.
    pub has_verdict: bool,
    /// A reason to claim without a poll, and when it was last given.
    takeover_request: Option<(TakeoverCause, HostTime)>,
    /// The first and the latest of successive requests of a slow primary for which the host has had no permit.
    refusal_times: Option<(HostTime, HostTime)>,
    /// Whether no update has followed that request.
    is_request_new: bool,
    /// When the oldest append arrived whose update the driver may not postpone, if that is still due.
    unhandled_since: Option<HostTime>,
    /// The times from such appends to their updates. They show a slow host that has no primary.
    delays: DelaySum,
    next_poll_at: HostTime,
    next_notice_at: HostTime,
}

impl Follower {
    pub fn new(now: HostTime, state: &mut ReplicaState) -> Self {
        state.timers.set_timer(Timer::Silence, now + state.settings.get_silence_timeout());
        Self {
            receiver: LogReceiver::Unmatched(state.log.get_end().position),
            former_learners: Vec::new(),
            rival_seen_at: None,
            probe_wait: None,
            started_at: now,
            latest_append: None,
            last_received_at: now,
            has_restarted_silence: false,
            has_extended_silence: false,
            has_seen_live_host: false,
            priority: ClaimPriority::Lazy,
            execution_limit: Step(0),
            batch: Batch { target: None, started_at: now, interval: BATCH_INTERVAL },
            retained_offset: 0,
            snapshot_end_offset: 0,
            is_answer_due: false,
            awaited_step: None,
            pending_fetch: None,
            suspicion: None,
            is_probing: false,
            needs_opinions: false,
            is_catch_up_deferred: false,
            has_verdict: false,
            takeover_request: None,
            refusal_times: None,
            is_request_new: false,
            unhandled_since: None,
            delays: DelaySum::for_host(state.settings.failure_timeout),
            next_poll_at: now,
            next_notice_at: now,
        }
    }

    /// Returns the follower of the next epoch. One that was outvoted must not claim before the others.
    pub fn enter_epoch(&self, now: HostTime, state: &mut ReplicaState) -> Self {
        let priority = self.priority.clamp(ClaimPriority::Unverified, ClaimPriority::Lazy);
        Self { priority, former_learners: self.former_learners.clone(), ..Self::new(now, state) }
    }

    pub fn record_snapshot(&mut self, state: &ReplicaState) {
        self.receiver = LogReceiver::create_matched(None);
        self.snapshot_end_offset = state.log.get_received_offset();
        (self.priority, self.batch.target, self.is_answer_due) =
            (ClaimPriority::Unverified, None, true);
    }

    pub fn record_file(&mut self) {
        self.is_answer_due = true;
    }

    /// Notes a message of the primary, or the end of a pause of the clock.
    pub fn reset_silence(&mut self, now: HostTime, state: &mut ReplicaState) {
        self.last_received_at = now;
        (self.has_restarted_silence, self.has_extended_silence) = (false, false);
        state.timers.set_timer(Timer::Silence, now + state.settings.get_silence_timeout());
    }

    /// Restarts the silence after the first local delay in it, in which no message could be read.
    pub fn record_delay(&mut self, now: HostTime, state: &mut ReplicaState) {
        if !self.has_restarted_silence {
            self.reset_silence(now, state);
            self.has_restarted_silence = true;
        }
    }

    /// Starts any suspicion anew. The members have not answered the polls of this replica as a learner.
    pub fn reset_suspicion(&mut self) {
        self.suspicion = None;
    }

    pub fn request_takeover(&mut self, now: HostTime, cause: TakeoverCause) {
        (self.takeover_request, self.is_request_new) = (Some((cause, now)), true);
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

    pub fn is_execution_awaited(&self) -> bool {
        self.awaited_step.is_some()
            || self.suspicion.is_some()
            || self.priority == ClaimPriority::Backup
    }

    /// Returns whether it owes an acknowledgement once its process has finished a step, and none before.
    pub fn is_awaiting_step(&self, state: &ReplicaState) -> bool {
        self.awaited_step.is_some_and(|step| self.is_running(state, step)) && !self.is_answer_due
    }

    /// Returns whether it is the backup, and nothing needs the results of its process before the next append.
    pub fn is_running_ahead(&self) -> bool {
        self.priority == ClaimPriority::Backup
            && self.awaited_step.is_none()
            && self.suspicion.is_none()
    }

    pub fn get_primary_clock(&self) -> Option<(HostTime, ClockSample)> {
        self.latest_append.map(|append| (append.received_at, append.clock))
    }

    pub fn get_suspicion_time(&self) -> Option<HostTime> {
        self.suspicion.as_ref().map(Suspicion::get_start_time)
    }

    /// Lists the ends of the logs of the other followers by their polls, if this is the backup. It is then the
    /// verifier of the latest digest entries too, so that no other seal reply would void one.
    pub fn list_polled_logs(
        &self,
        now: HostTime,
        state: &ReplicaState,
    ) -> Vec<(ReplicaId, EntryPosition)> {
        let suspicion =
            self.suspicion.as_ref().filter(|_| self.get_priority(state) == ClaimPriority::Backup);
        suspicion.map(|suspicion| suspicion.list_logs(now)).unwrap_or_default()
    }

    /// Returns when the takeover began in which this member takes part, if there is one.
    pub fn find_takeover_start(&self, now: HostTime, state: &ReplicaState) -> Option<HostTime> {
        let is_new_epoch = now - self.started_at < SLOW_TAKEOVER_TIME
            && state.released.is_some_and(|it| it.position.epoch < state.get_epoch());
        (is_new_epoch.then_some(self.started_at))
            .or(self.get_suspicion_time())
            .or(self.takeover_request.map(|(_, requested_at)| requested_at))
            .filter(|_| state.is_member())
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
            // It shows that the primary runs, but not that its log arrives.
            (Some(0), Body::Poll { .. }) => {
                self.suspicion.iter_mut().for_each(|suspicion| suspicion.record_answer(now));
            }
            (Some(0), _) => self.reset_silence(now, state),
            (Some(member_index), &Body::Poll { priority, log_end, is_answer }) => {
                if let Some(suspicion) = &mut self.suspicion {
                    suspicion.record_opinion(Opinion {
                        member_index,
                        replica: sender,
                        priority,
                        log_end,
                        observed_at: None,
                    });
                }
                return Ok((!is_answer).then(|| self.create_poll(state, true)));
            }
            _ => return Ok(None),
        }
        match *body {
            Body::Append(append) => self.handle_append(now, state, &append)?,
            Body::Preview(fragment) if self.receiver.is_matched() => {
                state.receive_fragment(fragment, state.get_epoch())?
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
        self.suspicion.iter_mut().for_each(|suspicion| suspicion.record_answer(now));
        if append.is_closing {
            state.close_epoch();
        }
        let was_matched = self.receiver.is_matched();
        let log_end = state.log.get_end().position;
        if let Some(base) = append.base.filter(|base| !append.is_base_presumed || *base == log_end)
        {
            self.receiver.match_base(state, base);
        }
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
        if self.is_answer_due || append.execution_limit > self.execution_limit {
            self.unhandled_since.get_or_insert(now);
        }
        self.execution_limit = self.execution_limit.max(append.execution_limit);
        self.retained_offset = self.retained_offset.max(append.retained_offset);
        let stored_offset = state.log.get_stored_end().position.offset;
        if (state.get_released_offset() + 1..=stored_offset).contains(&append.released_offset) {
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
        if let Some(received_at) = self.unhandled_since.take() {
            self.delays.record_delay(now, now - received_at, 100);
        }
        self.suspicion.iter_mut().for_each(|suspicion| suspicion.observe_opinions(now));
        self.update_probe_wait(now, state);
        let verdict = (self.watch_primary(now, state, environment))
            .filter(|cause| *cause != TakeoverCause::PrimarySilent || self.probe_wait.is_none());
        self.has_verdict = verdict.is_some();
        self.confirm_digests(state);
        self.advance_batch(now, state);
        state.discard_log(self.retained_offset);
        if state.is_member() {
            self.send_claim(now, state, environment, verdict);
            return None;
        }
        // A claim of the primary may have made this learner a member.
        let timeout = match state.departure {
            Some(Departure::Eviction) => LATE_CLAIM_TIMEOUT,
            _ => LEARNER_TIMEOUT,
        };
        (state.arbiter.confirmed_at > Some(self.last_received_at + timeout))
            .then_some(Completion::Retired)
    }

    /// Gives the successor the time that the local probe step has taken, and half more, since hosts differ in speed.
    fn update_probe_wait(&mut self, now: HostTime, state: &ReplicaState) {
        let Some(wait) = self.probe_wait else { return };
        self.probe_wait = state.process.as_ref().and_then(|process| match wait {
            ProbeWait::Running { step, started_at }
                if process.is_idle() || process.get_executed_step() >= step =>
            {
                let timeout = state.settings.get_silence_timeout() + (now - started_at) * 3 / 2;
                // A stop of the local process may have made the step seem arbitrarily long.
                let ends_at = (self.started_at + timeout).min(now + RIVALRY_DELAY);
                Some(ProbeWait::Finished { ends_at })
            }
            ProbeWait::Finished { ends_at } if now >= ends_at => None,
            _ => Some(wait),
        });
    }

    /// Returns the silence that the delays of the primary explain. Its lease follows its response time, and no successor
    /// could send before that ends. The bound is that of the failure detector.
    fn get_response_timeout(&self, state: &ReplicaState) -> Duration {
        let lease_duration =
            self.latest_append.map_or(Duration::ZERO, |it| it.lease.get_duration());
        lease_duration.saturating_sub(MIN_TAKEOVER_TIME).min(2 * state.settings.failure_timeout)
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
        self.has_seen_live_host |= health != PeerHealth::Failed;
        // A primary that is heard refutes the failure detector. That lags after a partition, when the primary
        // also sends only keepalives.
        let keepalive_delay =
            if self.has_seen_live_host { Duration::ZERO } else { KEEPALIVE_INTERVAL };
        let response_timeout = self.get_response_timeout(state);
        let min_silence = state.settings.lease_duration.max(response_timeout) + keepalive_delay;
        // The thread of the heartbeats can stall alone, so the backup also asks the primary. No other follower
        // acts this early: the backup has the longest log, and all players know its address.
        let is_overdue = state.has_spare_member() && environment.is_overdue(primary.host.agent);
        self.is_probing = is_overdue && self.get_priority(state) == ClaimPriority::Backup;
        let timeout =
            compute_takeover_timeout(state.settings.failure_timeout).max(response_timeout);
        let suspicion = self.suspicion.as_ref().filter(|_| self.is_probing);
        let earliest_deadline = self.last_received_at + response_timeout;
        match suspicion
            .and_then(|it| it.find_probe_deadline(timeout))
            .map(|it| it.max(earliest_deadline))
        {
            Some(deadline) => state.timers.set_timer(Timer::Probe, deadline),
            None => state.timers.stop_timer(Timer::Probe),
        }
        // A busy driver may have read its socket long before this call, so it reads once more before a verdict.
        if state.timers.has_expired(Timer::Silence, now)
            && !std::mem::replace(&mut self.has_extended_silence, true)
        {
            state.timers.set_timer(Timer::Silence, now + MIN_RETRY_DELAY);
        }
        let verdict = if state.gone_members.contains(&primary.replica) {
            Some(TakeoverCause::PrimaryGone)
        } else if (health == PeerHealth::Failed && now - self.last_received_at >= min_silence)
            || state.timers.has_expired(Timer::Probe, now)
        {
            Some(TakeoverCause::HostFailed)
        } else {
            state.timers.has_expired(Timer::Silence, now).then_some(TakeoverCause::PrimarySilent)
        };
        self.needs_opinions = self.is_probing || verdict.is_some() || health != PeerHealth::Alive;
        self.is_catch_up_deferred = is_overdue
            && !self.is_probing
            && verdict.is_none()
            && state.configuration.members[1..].split_last().is_some_and(|(last, others)| {
                last.replica == state.get_id()
                    && !others.iter().any(|it| environment.is_overdue(it.host.agent))
            });
        if !self.needs_opinions && !is_overdue {
            self.suspicion = None;
        } else if self.suspicion.is_none() {
            (self.suspicion, self.next_poll_at) = (Some(Suspicion::new(now)), now);
        }
        // The record may have changed without a message. An earlier read would delay the claim.
        if self.get_suspicion_time().is_some_and(|it| now - it > SLOW_TAKEOVER_TIME) {
            state.arbiter.poll_record();
        }
        verdict
    }

    fn confirm_digests(&mut self, state: &mut ReplicaState) {
        let (epoch, replica, mut confirmed) = (state.get_epoch(), state.get_id(), None);
        let Some(process) = &mut state.process else { return };
        // The next record discards a process that is ahead of the log, so no release may rely on it.
        let can_verify = process.preempted_step.is_none() && !process.is_ahead_of_log();
        process.check_entries(&state.log, |digest| {
            if can_verify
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
            batch.interval = adapt_batch_interval(batch.interval, now - batch.started_at);
            // A process that hangs is noticed in its next batch, and only one of four members can be spared that long.
            if state.get_members().get_seal_size() == 1 {
                batch.interval = batch.interval.min(BATCH_INTERVAL);
            }
        }
        let is_due = batch.target.is_none()
            && (now - batch.started_at >= batch.interval || state.is_execution_requested);
        let is_catching_up = self.suspicion.is_some() && !self.is_catch_up_deferred;
        if let Some(released) = state.released.filter(|it| it.entry.step > self.execution_limit)
            && (is_due || is_catching_up)
        {
            (batch.target, batch.started_at) = (Some(released), now);
            self.execution_limit = released.entry.step;
        }
        // The news of the last release dies with the primary. A successor adopts the longest log of the
        // members that answer, so these steps are rarely dropped.
        if is_catching_up
            && state.is_member()
            && let Some(digest) = state.log.find_last_digest(|_| true)
        {
            self.execution_limit = self.execution_limit.max(digest.entry.step);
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
        // A late driver calls long after it has read the request, so even a lapsed one counts once. Only a slow
        // primary gains nothing by such a successor.
        let lapsed_cause = self
            .takeover_request
            .take_if(|(_, requested_at)| now - *requested_at > KEEPALIVE_INTERVAL)
            .map(|(cause, _)| cause)
            .filter(|cause| *cause != TakeoverCause::PrimarySlow && self.is_request_new);
        self.is_request_new = false;
        self.admit_hand_over(now, state, environment);
        // All members get the request for a stop, and the primary needs no takeover for it.
        let is_stop_due = state.end_requested_at.is_some_and(|requested_at| {
            let member_index = state.configuration.find_member_index(state.get_id()).unwrap_or(0);
            // A claimant that cannot seal would hide from a forced stop which member has the released steps.
            let can_seal = state.get_members().get_seal_size() == 1
                || self.suspicion.as_ref().is_none_or(|suspicion| suspicion.has_answer(now));
            can_seal
                && now - requested_at.max(self.started_at) >= QUORUM_TIMEOUT * member_index as u32
        });
        let is_delayed = self.rival_seen_at.is_some_and(|seen_at| now - seen_at < RIVALRY_DELAY)
            && self.latest_append.is_none()
            && now - self.started_at < RIVALRY_DELAY + environment.estimate_copy_time();
        if is_delayed && verdict.is_some() {
            state.arbiter.poll_record();
        }
        let verdict = verdict.filter(|it| *it == TakeoverCause::PrimaryGone || !is_delayed);
        let cause = (self.takeover_request.map(|(cause, _)| cause))
            .or(lapsed_cause)
            .or(is_stop_due.then_some(TakeoverCause::Stop))
            .or_else(|| verdict.filter(|_| self.has_won_poll(now, state, environment)));
        if let Some(cause) = cause {
            state.try_send_claim(now, environment, |state| state.create_takeover_claim(cause));
        }
    }

    /// Drops the request of a slow primary if this follower is late or the host has no permit. All slow primaries choose
    /// by the same reports, so hundreds can ask one host before it has reported their load. They play on.
    fn admit_hand_over(
        &mut self,
        now: HostTime,
        state: &ReplicaState,
        environment: &mut impl Environment,
    ) {
        self.refusal_times.take_if(|(_, latest_at)| now - *latest_at > KEEPALIVE_INTERVAL);
        if matches!(self.takeover_request, Some((TakeoverCause::PrimarySlow, _)))
            && state.can_send_write(now)
            && (self.delays.has_reached_threshold(now) || !environment.acquire_hand_over_permit())
        {
            let first_at = self.refusal_times.map_or(now, |(first_at, _)| first_at);
            (self.takeover_request, self.refusal_times) = (None, Some((first_at, now)));
        }
    }

    /// A host that is late or keeps refusing counts as overloaded, so that the primary asks another follower.
    fn create_host_report(&self, now: HostTime, environment: &impl Environment) -> HostReport {
        let mut report = environment.get_host_report();
        let keeps_refusing = (self.refusal_times)
            .is_some_and(|(first_at, latest_at)| latest_at - first_at > KEEPALIVE_INTERVAL);
        if keeps_refusing || self.delays.has_reached_threshold(now) {
            report.cpu_pressure = CpuPressure::Overloaded;
        }
        report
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
            log_end: state.log.get_end().position,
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
        if let Some(started_at) = self.get_suspicion_time()
            && (self.needs_opinions || self.next_poll_at == started_at)
        {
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
        if let Some(suspicion) = self.suspicion.as_mut().filter(|_| self.is_probing) {
            suspicion.record_probe(now);
        }
        // The host of the primary answers if that replica is gone.
        let members = &state.configuration.members[usize::from(!is_slow && !self.is_probing)..];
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
                absence: Duration::ZERO,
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
        for member in std::mem::take(&mut self.former_learners) {
            let absence = state.absences.find_duration(member.replica).unwrap_or_default();
            let offer = Body::Offer { member: Box::new(member), sequence: 0, absence };
            state.send_body(environment, state.configuration.get_primary(), offer);
        }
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
            missing_file_offset: state.log.find_missing_file().map(|it| it.position.offset),
            execution: state.create_execution_report(),
            host: self.create_host_report(now, environment),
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
