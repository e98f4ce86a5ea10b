//! When a member ends its match: after the delivery of the last updates, or for a stop in a freeze.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Step;
use understudy_protocol::replication::Notice;
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::{Action, Environment};
use super::{Replica, Role};

/// The limit on the delivery of the last updates to sessions that answer.
const FINAL_DELIVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// The delivery ends once no player has answered for this long. A gateway has its own timeout.
const FINAL_SILENCE_TIMEOUT: Duration = Duration::from_secs(6);

/// A follower records an exit this much later than the primary would, whose host may have lost the arbiter.
const FOLLOWER_CLAIM_DELAY: Duration = Duration::from_secs(5);

/// The least time in which players can answer a new primary, which does not know who was silent.
const MIN_DELIVERY_TIME: Duration = Duration::from_secs(1);

/// How often the primary tells the followers that a session answers.
const ANSWER_NOTICE_INTERVAL: Duration = Duration::from_millis(250);

/// A client cannot ask for a lost close packet once the end is recorded, so the last ones are repeated.
const CLOSE_REPEAT_COUNT: u32 = 3;
const CLOSE_REPEAT_INTERVAL: Duration = Duration::from_millis(50);

/// A member advances at least this often, so a longer gap is a pause of its host.
const MAX_MEASURED_INTERVAL: Duration = Duration::from_secs(1);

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
    pub frozen_time: Duration,
    /// The least `frozen_time` at which a requested abort is recorded.
    abort_timeout: Option<Duration>,
    /// Once the files are exported, the least lengths that the artifacts have at their step.
    pub exported_lengths: Option<[u64; 2]>,
    /// The time for which this primary has delivered the last updates, once it has begun to.
    delivery_time: Option<Duration>,
    /// When it has begun to.
    delivery_started_at: HostTime,
    /// When the followers are next told that a session answers.
    next_answer_notice_at: HostTime,
    /// The time of the next repeat of the close packets, and the number of earlier ones.
    close_repeat: Option<(HostTime, u32)>,
    /// When this member began to run the steps of a stop that names another replica.
    pub confirmation_started_at: Option<HostTime>,
    /// Whether the recorded end is the claim of this replica.
    pub has_recorded_end: bool,
    /// Whether the node has been asked to record the end.
    is_requested: bool,
    /// Whether the completed node has sent its last messages.
    pub has_informed_members: bool,
    /// Whether the completed replica has ended its transfers.
    pub has_released_resources: bool,
}

impl Ending {
    /// Notes that this replica is no longer the primary.
    pub fn stop_delivery(&mut self) {
        (self.delivery_time, self.close_repeat) = (None, None);
    }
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
        self.ending.frozen_time >= frozen_timeout || self.node.is_exit_released()
    }

    /// Adds the time since the previous call to the times on which the end depends.
    fn measure_times(&mut self, now: HostTime) {
        let (is_protected, is_exit_committed) = (self.is_protected(), self.node.is_exit_released());
        let (ending, metadata) = (&mut self.ending, &mut self.execution.metadata);
        let measured_at = ending.measured_at.replace(now).unwrap_or(now);
        let interval = (now - measured_at).min(MAX_MEASURED_INTERVAL);
        let committed_step = metadata.committed_step;
        let has_committed =
            std::mem::replace(&mut ending.measured_committed_step, committed_step) < committed_step;
        let is_waiting = !is_protected
            || self.node.get_last_step() > committed_step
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

    /// Asks the node for the end of the match once that is due, or withdraws the request. Returns whether
    /// the request has changed.
    pub(super) fn advance_ending<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> bool {
        if self.is_starting() {
            return false;
        }
        self.measure_times(context.now);
        self.ending.abort_timeout = self.ending.abort_timeout.filter(|it| self.is_abort_due(*it));
        let is_requested = self.get_role() != Role::Learner
            && (self.advance_exit(context) || self.ending.abort_timeout.is_some());
        self.node.set_end_request(context.now, is_requested);
        std::mem::replace(&mut self.ending.is_requested, is_requested) != is_requested
    }

    /// After the commit of an exit, saves the written files and delivers the last updates. Returns whether
    /// the end can be recorded.
    fn advance_exit<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) -> bool {
        let status = &self.execution.metadata.status;
        let Some(status) =
            status.exit_status.as_ref().filter(|_| self.node.is_exit_released()).cloned()
        else {
            return false;
        };
        let lengths = self.execution.metadata.artifacts.get_executed_lengths();
        if self.has_process() {
            self.export_files_once(context.environment, lengths);
        }
        if self.active_epoch.is_none() {
            let times = &self.execution.metadata.delivery_times;
            let is_overdue = times.total >= FINAL_DELIVERY_TIMEOUT + FOLLOWER_CLAIM_DELAY
                || times.silence >= FINAL_SILENCE_TIMEOUT + FOLLOWER_CLAIM_DELAY;
            return is_overdue && context.is_due(self.epoch_started_at + FOLLOWER_CLAIM_DELAY);
        }
        let delivery_time = *self.ending.delivery_time.get_or_insert_with(|| {
            self.ending.delivery_started_at = context.now;
            self.sessions.keep_final_closes();
            self.sessions.end_match(&status);
            Duration::ZERO
        });
        if self.sessions.has_responsive_session() {
            self.execution.metadata.delivery_times.reset_silence();
            if self.ending.next_answer_notice_at <= context.now {
                self.ending.next_answer_notice_at = context.now + ANSWER_NOTICE_INTERVAL;
                self.send_notice(context.environment, Notice::SessionAnswered);
            }
        }
        let times = &self.execution.metadata.delivery_times;
        let is_expired = times.total >= FINAL_DELIVERY_TIMEOUT
            || (times.silence >= FINAL_SILENCE_TIMEOUT && delivery_time >= MIN_DELIVERY_TIME);
        // Without a quorum the last updates could not be sent. If they have been, none is needed.
        let is_delivered = self.sessions.is_flushed() || (is_expired && self.is_protected());
        // A follower exports its files once it knows of the release, and takes no news after the end.
        let is_confirmed = self.node.is_confirmed_since(self.ending.delivery_started_at);
        if !is_confirmed {
            self.node.request_answers(context.now);
        }
        let is_announced = (is_confirmed && self.node.have_followers_caught_up())
            || delivery_time >= MIN_DELIVERY_TIME
            || !self.is_protected();
        (is_delivered || self.ending.close_repeat.is_some())
            && self.repeat_closes(context)
            && is_announced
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
}
