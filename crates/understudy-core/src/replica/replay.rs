//! The follower side: receives the log, runs it, and acknowledges the result.

use std::time::Duration;

use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{AgentId, ContentHash, Step};
use understudy_protocol::log::Record;
use understudy_protocol::peer::{
    Acknowledgement, Append, AppendUrgency, LeaseTerm, LogPosition, PeerBody,
};
use understudy_protocol::records::Member;
use understudy_protocol::time::{GuestTime, HostTime};

use super::Replica;
use super::advance_context::AdvanceContext;
use super::backlog::Backlog;
use super::environment::{Action, Environment};
use super::execution::ExecutionError;
use super::log_stream::LogReceiver;
use super::role::{RoleState, Upstream};
use super::timeouts::{
    BLOCKED_STEP_TIMEOUT, CLOCK_PAUSE_TIMEOUT, CLOCK_SILENCE_TIMEOUT, MAX_GRANT_DURATION,
};
use crate::clock::MatchClock;

/// The clocks of a backup stop this long after it has begun to suspect its primary, which by default is within
/// 100 ms of a crash. The next tick of 16 Hz or more is then overdue.
const CLOCK_REPAIR_TIMEOUT: Duration = Duration::from_millis(65);

/// A grant lasts longer than its lease by one part in this many, which covers unequal clock rates.
const CLOCK_RATE_MARGIN_DIVISOR: u32 = 100;

/// The bound on records that the process has been given and has not run. Further ones wait in the
/// log receiver.
const MAX_RUNNING_BYTES: usize = 256 << 10;

const CONTENT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
enum ContentFetch {
    #[default]
    Idle,
    /// From the host with this agent.
    Running(ContentReference, AgentId),
    RetryAt(HostTime),
}

/// The progress of a follower through the log, whichever leader sends it.
#[derive(Debug, Default)]
pub(super) struct Replay {
    pub receiver: LogReceiver,
    /// The latest step that a leader has reported as committed.
    pub committed_step: Step,
    /// The step after which a leader keeps records for spares.
    pub retained_step: Step,
    /// Whether the latest append was for a backlog.
    pub can_wait: bool,
    pub backlog: Backlog,
    /// The arrival and the `match_time` of the latest append.
    leader_time: Option<(HostTime, GuestTime)>,
    computation_lag_milliseconds: u16,
    /// Since when this backup has been preparing a takeover.
    repair_started_at: Option<HostTime>,
    content_fetch: ContentFetch,
    /// The agent from which the latest fetch has failed.
    failed_source: Option<AgentId>,
    /// Whether a step was preempted here. A slower host may preempt a step that the leader did not.
    pub was_preempted: bool,
}

impl Replay {
    pub fn new(position: LogPosition) -> Self {
        Self { receiver: LogReceiver::new(position.offset), ..Self::default() }
    }

    /// Drops the received bytes after `position`.
    pub fn restart_from(self, position: LogPosition) -> Self {
        Self { receiver: LogReceiver::new(position.offset), ..self }
    }

    /// Handles an `append` of the leader behind `upstream`, and returns the end of the grant to it.
    pub fn handle_append(
        &mut self,
        now: HostTime,
        upstream: &mut Upstream,
        append: &Append<'_>,
    ) -> HostTime {
        let duration = append.lease.duration.min(MAX_GRANT_DURATION);
        if append.lease.requested_at > upstream.lease.0.requested_at {
            upstream.lease = (LeaseTerm { duration, ..append.lease }, now);
        }
        self.committed_step = self.committed_step.max(append.committed_step);
        self.retained_step = self.retained_step.max(append.retained_step);
        self.leader_time = Some((now, append.match_time));
        self.computation_lag_milliseconds = append.computation_lag_milliseconds;
        self.can_wait = append.urgency == AppendUrgency::Backlog;
        upstream.is_reconfiguring = append.urgency == AppendUrgency::Reconfiguration;
        self.receiver.receive_fragment(append.offset, append.fragment);
        upstream.disputed_step = append.disputed_step;
        upstream.heard_at = now;
        upstream.is_awaiting_steps = true;
        upstream.is_answer_due |= append.is_probe || self.receiver.has_gap();
        now + duration + duration / CLOCK_RATE_MARGIN_DIVISOR
    }
}

impl Replica {
    pub(super) fn handle_content_fetched(
        &mut self,
        now: HostTime,
        hash: ContentHash,
        source: AgentId,
        is_present: bool,
    ) {
        let Some(replay) = self.role.get_replay_mut() else { return };
        let ContentFetch::Running(content, latest_source) = &replay.content_fetch else { return };
        // A fetch from an earlier leader may end at any time, and counts only if it supplies `content`.
        if content.hash != hash || (!is_present && source != *latest_source) {
            return;
        }
        replay.failed_source = (!is_present).then_some(source);
        replay.content_fetch = if is_present {
            self.execution.metadata.insert_content(content.clone());
            ContentFetch::Idle
        } else {
            ContentFetch::RetryAt(now + CONTENT_RETRY_DELAY)
        };
        self.record_content_fetch(is_present);
    }

    /// Gives the process every complete record whose file content this host holds.
    pub(super) fn replay_records<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Result<(), ExecutionError> {
        if self.stage.is_sealed()
            || self.is_suspended_for_snapshot()
            || self.wait_for_replay_permit(context)
        {
            return Ok(());
        }
        while self.execution.get_running_byte_count() < MAX_RUNNING_BYTES
            && let Some(replay) = self.role.get_replay_mut()
            && let Some(encoded_record) = replay.receiver.queue.peek_record()
        {
            let record = Record::decode_bytes(encoded_record)?;
            let (expected, actual) = (self.execution.submitted_step.get_next(), record.header.step);
            if actual != expected {
                return Err(ExecutionError::UnexpectedStep { expected, actual });
            }
            if let Some(content) = record.find_content() {
                if !self.execution.metadata.has_content(&content) {
                    self.fetch_content(context, content);
                    break;
                }
                self.execution.metadata.insert_content(content);
            }
            self.clock = MatchClock::resume_from_header(context.now, record.header);
            self.execution.submit_record(context.now, encoded_record, context.environment);
            self.log.push_record(encoded_record);
            replay.receiver.queue.discard_record();
        }
        // The latest record or the snapshot may have arrived long after its clock sample.
        if let Some(replay) = self.role.get_replay_mut()
            && let Some((reached_at, time)) = replay.leader_time
        {
            replay.repair_started_at =
                self.stage.is_repairing().then(|| replay.repair_started_at.unwrap_or(context.now));
            // A later append shows that the primary is alive.
            let repair_stop = (replay.repair_started_at.filter(|&it| it > reached_at))
                .map_or(HostTime(u64::MAX), |started_at| started_at + CLOCK_REPAIR_TIMEOUT);
            self.clock
                .set_stop_time(reached_at, repair_stop.min(reached_at + CLOCK_SILENCE_TIMEOUT));
            self.clock.set_computation_lag_milliseconds(replay.computation_lag_milliseconds);
            self.clock.advance_to_time(reached_at, time);
            // The clocks of the leader may stand still.
            self.clock.rewind_to_time(reached_at, time + CLOCK_PAUSE_TIMEOUT);
        }
        Ok(())
    }

    fn fetch_content<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        content: ContentReference,
    ) {
        let source = self.role.find_leader().map(|leader| leader.host.clone());
        let (Some(source), Some(replay)) = (source, self.role.get_replay_mut()) else { return };
        let should_fetch = match replay.content_fetch {
            ContentFetch::Idle => true,
            // The earlier leader may be dead.
            ContentFetch::Running(_, agent) => agent != source.agent,
            ContentFetch::RetryAt(retry_at) => context.is_due(retry_at),
        };
        if should_fetch {
            replay.content_fetch = ContentFetch::Running(content.clone(), source.agent);
            context.environment.perform_action(Action::FetchContent { source, content });
        }
    }

    /// Answers probes and gaps. A backup also acknowledges each step, and a spare each finished batch.
    pub(super) fn send_acknowledgements<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        let (sender, has_file_fault) = (self.get_sender(), self.has_file_fault());
        let (execution, log) = (&self.execution, &self.log);
        let executed_step = execution.get_executed_step();
        let is_step_overdue = !execution.is_idle()
            && context.now - execution.started_at.max(self.observing_since) >= BLOCKED_STEP_TIMEOUT;
        let claimant_count = match &self.role {
            RoleState::Spare(state) => (state.leaders.iter().filter_map(|it| it.upstream.as_ref()))
                .filter(|upstream| upstream.is_reconfiguring)
                .count(),
            _ => 0,
        };
        let is_awaiting_arbiter = self.stage.get_decision_time().is_some()
            && (self.arbiter.write_probe.is_unconfirmed()
                || !self.is_arbiter_usable(context.environment));
        let backlog_limits = self.sessions.get_host_limits();
        let mut acknowledge =
            |replay: &Replay, upstream: &mut Upstream, member: &Member, is_candidate, version| {
                (upstream.is_answer_due, upstream.acknowledged_step) = (false, executed_step);
                let acknowledgement = Acknowledgement {
                    received_offset: replay.receiver.received_offset,
                    has_gap: replay.receiver.has_gap(),
                    executed_step,
                    digest: execution.metadata.digest,
                    log_digest: log
                        .find_position(executed_step)
                        .map_or(0, |position| position.digest),
                    recent_checks: execution.metadata.recent_checks,
                    disputed_digest: (upstream.disputed_step.filter(|step| *step < executed_step))
                        .and_then(|step| Some((step, execution.find_step(step)?.digest))),
                    memory_digest: execution.memory_digests.back().copied(),
                    lease: upstream.lease.0,
                    response_delay: context.now - upstream.lease.1,
                    // Repeated attempts are no progress.
                    is_fetching_content: !has_file_fault
                        && matches!(replay.content_fetch, ContentFetch::Running(..)),
                    is_queued: replay.backlog == Backlog::Queued,
                    is_blocked: (has_file_fault && replay.failed_source == Some(member.host.agent))
                        || (is_step_overdue && context.environment.is_process_blocked()),
                    step_cpu_milliseconds: execution.get_step_cpu_milliseconds(),
                    has_competing_leader: claimant_count > usize::from(upstream.is_reconfiguring),
                    is_awaiting_arbiter,
                    was_preempted: replay.was_preempted,
                    was_interrupted: execution.metadata.status.was_interrupted,
                    has_exited: execution.metadata.status.exit_status.is_some(),
                    is_candidate,
                    configuration_version: version,
                    backlog_limits,
                };
                sender.send_body(
                    context.environment,
                    member,
                    PeerBody::Acknowledgement(acknowledgement),
                );
            };
        match &mut self.role {
            RoleState::Backup(state) if !self.stage.is_sealed() => {
                let (upstream, version) = (&mut state.upstream, state.configuration_version);
                if upstream.is_answer_due || upstream.acknowledged_step != executed_step {
                    acknowledge(&state.replay, upstream, &state.primary.member, true, version);
                }
            }
            RoleState::Spare(state) => {
                let has_run_all =
                    execution.is_idle() && state.replay.receiver.queue.get_bytes().is_empty();
                for leader in &mut state.leaders {
                    let Some(upstream) = &mut leader.upstream else { continue };
                    if upstream.is_answer_due || (upstream.is_awaiting_steps && has_run_all) {
                        upstream.is_awaiting_steps &= !has_run_all;
                        let is_candidate = state.candidacy.is_pinned_by(leader.member.replica);
                        acknowledge(&state.replay, upstream, &leader.member, is_candidate, 0);
                    }
                }
            }
            _ => {}
        }
    }
}
