//! When a member ends its match: after the delivery of the last updates, or for a stop in a freeze.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Step;
use understudy_protocol::peer::PeerBody;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::MatchOutcome;
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::{Action, Environment};
use super::{Replica, Role};

/// The limit on the delivery of the last updates to sessions that answer.
const FINAL_DELIVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// The delivery ends once no player has answered for this long. A gateway has its own timeout.
const FINAL_SILENCE_TIMEOUT: Duration = Duration::from_secs(6);

/// The backup records an exit this much later than the primary would, whose host may have lost the arbiter.
const BACKUP_CLAIM_DELAY: Duration = Duration::from_secs(5);

/// The least time in which players can answer a new primary, which does not know who was silent.
const MIN_DELIVERY_TIME: Duration = Duration::from_secs(1);

/// How often the primary tells the backup that a session answers.
const ANSWER_NOTICE_INTERVAL: Duration = Duration::from_millis(250);

/// A client cannot ask for a lost close packet once the end is recorded, so the last ones are repeated.
const CLOSE_REPEAT_COUNT: u32 = 3;
const CLOSE_REPEAT_INTERVAL: Duration = Duration::from_millis(50);

/// A member advances at least this often, so a longer gap is a pause of its host.
const MAX_MEASURED_INTERVAL: Duration = Duration::from_secs(1);

/// How a match ends that is aborted before its program has.
const ABORT_REASON: &str = "the match was stopped while it was frozen";

/// The times for which a match has been protected after the commit of its exit. Each member counts
/// them, and a snapshot carries them, so a failover neither restarts them nor uses them up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct DeliveryTimes {
    total: Duration,
    /// Since a session last answered the primary.
    silence: Duration,
}

impl DeliveryTimes {
    pub fn reset_silence(&mut self) {
        self.silence = Duration::ZERO;
    }
}

/// What one replica knows about the coming end of its match.
#[derive(Debug, Default)]
pub(super) struct Ending {
    measured_at: Option<HostTime>,
    measured_committed_step: Step,
    /// The time for which this member has been unable to commit.
    frozen_time: Duration,
    /// The least `frozen_time` at which a requested abort is recorded.
    abort_timeout: Option<Duration>,
    /// Once the files are exported, the least lengths that the artifacts have at their step.
    pub exported_lengths: Option<[u64; 2]>,
    /// The time for which this primary has delivered the last updates, once it has begun to.
    delivery_time: Option<Duration>,
    /// When the backup is next told that a session answers.
    next_answer_notice_at: HostTime,
    /// The time of the next repeat of the close packets, and the number of earlier ones.
    close_repeat: Option<(HostTime, u32)>,
    /// The bytes that the claim of an abort adds to the console output, with their offset.
    pub console_tail: Option<(u64, Vec<u8>)>,
    /// The last step whose output that claim includes.
    pub claimed_step: Step,
    /// Whether the recorded end is the claim of this replica.
    pub has_recorded_end: bool,
}

impl Replica {
    /// Makes this member record the end of the match, if it has been unable to commit for
    /// `frozen_timeout` or the exit is committed. Returns whether that is so. The request lapses if the
    /// match resumes before the claim.
    pub fn request_abort(&mut self, frozen_timeout: Duration) -> bool {
        let is_accepted = self.is_abort_due(frozen_timeout) || self.is_claiming_end();
        self.ending.abort_timeout = is_accepted.then_some(frozen_timeout);
        is_accepted
    }

    /// Returns whether this replica has recorded the end of its match.
    pub fn has_recorded_end(&self) -> bool {
        self.ending.has_recorded_end
    }

    /// Returns the least lengths that the artifacts have at the step of the exported files.
    pub fn get_exported_lengths(&self) -> [u64; 2] {
        self.ending.exported_lengths.unwrap_or_default()
    }

    fn is_abort_due(&self, frozen_timeout: Duration) -> bool {
        self.ending.frozen_time >= frozen_timeout || self.is_exit_committed()
    }

    pub(super) fn is_exit_committed(&self) -> bool {
        let metadata = &self.execution.metadata;
        metadata.status.exit_status.is_some() && metadata.committed_step >= metadata.status.step
    }

    fn is_claiming_end(&self) -> bool {
        self.arbiter.claim.as_ref().is_some_and(|claim| claim.end.is_some())
    }

    /// Returns whether a claim of this member may already have ended a match that could otherwise go
    /// on. It then commits, acknowledges and sends nothing, which would contradict that record.
    pub(super) fn is_sealed_by_abort(&self) -> bool {
        self.is_claiming_end() && !self.is_exit_committed()
    }

    /// Adds the time since the previous call to the times on which the end depends.
    fn measure_times(&mut self, now: HostTime) {
        let (is_protected, is_exit_committed) = (self.is_protected(), self.is_exit_committed());
        let (ending, metadata) = (&mut self.ending, &mut self.execution.metadata);
        let measured_at = ending.measured_at.replace(now).unwrap_or(now);
        let interval = (now - measured_at).min(MAX_MEASURED_INTERVAL);
        let committed_step = metadata.committed_step;
        let has_committed =
            std::mem::replace(&mut ending.measured_committed_step, committed_step) < committed_step;
        let is_waiting = !is_protected
            || self.execution.submitted_step > committed_step
            || self.sequencer.signals.has_undelivered_signal(&metadata.signals);
        ending.frozen_time = if is_waiting && !has_committed {
            ending.frozen_time + interval
        } else {
            Duration::ZERO
        };
        if is_protected && is_exit_committed && !has_committed {
            let times = &mut metadata.delivery_times;
            times.total = times.total.saturating_add(interval);
            times.silence = times.silence.saturating_add(interval);
            ending.delivery_time.iter_mut().for_each(|time| *time += interval);
        }
    }

    /// Saves the written files after an exit. After its commit, delivers the last updates and records the end.
    pub(super) fn advance_ending<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if self.role.get_peer().is_none() {
            return;
        }
        self.advance_abort(context);
        let Some(status) = self.execution.metadata.status.exit_status.clone() else { return };
        let lengths = self.execution.metadata.artifacts.get_executed_lengths();
        self.export_files_once(context.environment, lengths);
        if self.get_role() == Role::Spare || !self.is_exit_committed() {
            return;
        }
        if self.get_role() == Role::Backup {
            let times = &self.execution.metadata.delivery_times;
            let is_overdue = times.total >= FINAL_DELIVERY_TIMEOUT + BACKUP_CLAIM_DELAY
                || times.silence >= FINAL_SILENCE_TIMEOUT + BACKUP_CLAIM_DELAY;
            if is_overdue && context.is_due(self.epoch_started_at + BACKUP_CLAIM_DELAY) {
                self.claim_end(context, MatchOutcome::Ended(status));
            }
            return;
        }
        let delivery_time = *self.ending.delivery_time.get_or_insert_with(|| {
            self.sessions.keep_final_closes();
            self.sessions.end_match(&status);
            Duration::ZERO
        });
        if self.sessions.has_responsive_session() {
            self.execution.metadata.delivery_times.reset_silence();
            if self.ending.next_answer_notice_at <= context.now {
                self.ending.next_answer_notice_at = context.now + ANSWER_NOTICE_INTERVAL;
                self.send_to_peer(context.environment, PeerBody::SessionAnswered);
            }
        }
        let times = &self.execution.metadata.delivery_times;
        let is_expired = times.total >= FINAL_DELIVERY_TIMEOUT
            || (times.silence >= FINAL_SILENCE_TIMEOUT && delivery_time >= MIN_DELIVERY_TIME);
        // Without a backup the last updates could not be sent. If they have been, none is needed.
        let is_delivered = self.sessions.is_flushed() || (is_expired && !self.stage.is_repairing());
        if (is_delivered || self.ending.close_repeat.is_some()) && self.repeat_closes(context) {
            self.claim_end(context, MatchOutcome::Ended(status));
        }
    }

    /// Returns whether the repeats of the close packets are over.
    fn repeat_closes<E>(&mut self, context: &mut AdvanceContext<'_, E>) -> bool {
        let (repeat_at, count) = self.ending.close_repeat.get_or_insert((context.now, 0));
        if *count < CLOSE_REPEAT_COUNT && context.is_due(*repeat_at) {
            *count =
                if self.sessions.repeat_final_closes() { *count + 1 } else { CLOSE_REPEAT_COUNT };
            *repeat_at = context.now + CLOSE_REPEAT_INTERVAL;
            context.wake_at(*repeat_at);
        }
        // A repeat may wait for a lease, but not for a repair.
        *count == CLOSE_REPEAT_COUNT && (self.sessions.is_flushed() || context.is_due(*repeat_at))
    }

    pub(super) fn export_files_once(
        &mut self,
        environment: &mut impl Environment,
        lengths: [u64; 2],
    ) {
        if self.ending.exported_lengths.is_none() {
            self.ending.exported_lengths = Some(lengths);
            environment.perform_action(Action::ExportFiles);
        }
    }

    /// Records the end that `request_abort` has asked for. It needs no other member and no step.
    pub(super) fn advance_abort<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        self.measure_times(context.now);
        self.ending.abort_timeout = self.ending.abort_timeout.filter(|it| self.is_abort_due(*it));
        if self.ending.abort_timeout.is_none() || self.get_role() == Role::Spare {
            return;
        }
        let exit_status = self.execution.metadata.status.exit_status.clone();
        let status = (exit_status.filter(|_| self.are_executed_steps_final()))
            .unwrap_or_else(|| ExitStatus::Aborted(ABORT_REASON.into()));
        self.claim_end(context, MatchOutcome::Ended(status));
    }
}
