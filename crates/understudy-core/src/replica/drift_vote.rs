//! Decides which member has drifted, before one is replaced by a copy of the other.
//!
//! The primary gives its spare the records that the backup has run. Both members hold them, so either
//! can still use that spare. If it reproduces the result of the backup, the fault is the primary's,
//! which then asks to be replaced. No differing output has left, so either outcome keeps one history.
//!
//! A spare that was copied from a damaged primary agrees with it. So any spare can confirm the backup, but
//! one confirms the primary only if no unanswered spare is an older copy; see [`voters`]. A member that a
//! failover has just replaced counts as such a spare; see [`former_members`].
//!
//! A timeout makes the state of the primary permanent, so it runs only while it could end a freeze.
//! A primary that may be in an endless loop does not win by it; see [`overruns`]. Nor does one
//! whose backup fails after it has won; see [`winners`].

mod former_members;
mod long_steps;
mod older_spares;
mod overruns;
mod voters;
mod winners;

use std::task::Poll;
use std::time::Duration;

use understudy_protocol::ids::{AgentId, OutputDigest, Step};
use understudy_protocol::peer::Acknowledgement;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::HostTime;

pub(super) use self::former_members::FormerMember;
pub(super) use self::long_steps::PrimaryLag;
pub(super) use self::older_spares::SpareDispute;
pub(super) use self::overruns::OverrunDetector;
pub(super) use self::voters::MemberComparison;
use super::Replica;
use super::advance_context::AdvanceContext;
use super::arbitration::ArbiterAccess;
use super::environment::Environment;
use super::follower::FollowerProgress;
use super::rack_preference::{RackPreference, Readiness};
use super::role::{Role, RoleState};
use super::spare::Spare;
use super::timeouts::{
    CRASH_TAKEOVER_TIMEOUT, DRIFT_TAKEOVER_TIMEOUT, DRIFT_VOTE_TIMEOUT, FIRST_DRIFT_VOTE_TIMEOUT,
    MAX_DRIFT_BACKOFF,
};

/// The interval at which a [`VoteTimer`] reads the record. Each answer counts for at most twice this.
const READ_INTERVAL: Duration = Duration::from_millis(100);

/// The result of the backup that differs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Difference {
    /// Its output digest after this step.
    Output(Step, OutputDigest),
    /// Its memory digest after this step.
    Memory(Step, u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Pending,
    /// The primary asks to be replaced, from the end of its backoff and with this timeout.
    PrimaryDrifted(Duration),
    BackupDrifted,
}

#[derive(Debug)]
pub(super) struct DriftVote {
    difference: Difference,
    verdict: Verdict,
    /// Present while `verdict` holds output.
    timer: Option<VoteTimer>,
    /// Whether it began soon after a repair for drift. The program is then probably not deterministic.
    is_repeated: bool,
    /// Whether only a former member, and no spare, could still confirm the backup.
    is_awaiting_former_member: bool,
    /// Whether a spare has had another result than the backup.
    is_backup_contradicted: bool,
    /// Whether a spare has had the result of this primary.
    is_primary_confirmed: bool,
    /// Whether such a spare cannot have copied damage of this primary.
    is_contradiction_independent: bool,
    /// Whether the wait for the spares has ended, and none has confirmed the backup.
    is_unconfirmed: bool,
    /// Whether the backup has won, and has not taken over within `DRIFT_TAKEOVER_TIMEOUT`.
    is_takeover_overdue: bool,
    /// Whether a migration has changed `verdict`. That happens once.
    has_offered_hand_over: bool,
    /// The choice among the spares that have the result of the backup.
    preference: RackPreference,
}

/// Measures only time in which the arbiter answers, since no member can be replaced without it.
#[derive(Debug)]
struct VoteTimer {
    elapsed: Duration,
    updated_at: HostTime,
    /// The largest backlog of the spare so far.
    backlog: Duration,
    /// The value of `elapsed` when the backup last waited for the arbiter. Its timeout counts from there.
    restart_offset: Duration,
}

impl VoteTimer {
    /// Returns the time that has counted so far.
    fn measure_time<E>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        arbiter: &mut ArbiterAccess,
    ) -> Duration {
        if let Some(confirmed_at) = arbiter.confirmed_at.filter(|time| *time > self.updated_at) {
            self.elapsed += (confirmed_at - self.updated_at).min(2 * READ_INTERVAL);
            self.updated_at = confirmed_at;
        }
        if context.is_due(self.updated_at + READ_INTERVAL) {
            arbiter.require_read_within(context, READ_INTERVAL);
        }
        self.elapsed
    }
}

impl Difference {
    /// Returns whether `spare` has the result of `backup`, once it has reached the same step.
    fn compare_results(
        &mut self,
        backup: &Acknowledgement,
        spare: &Acknowledgement,
    ) -> Option<bool> {
        // A preempted step may have had no output yet, and so an equal digest.
        if spare.was_preempted {
            return Some(false);
        }
        // Memory digests are chained, so a later one replaces one that the spare has passed.
        if let (Self::Memory(step, _), Some(latest)) = (*self, backup.memory_digest)
            && spare.memory_digest.is_some_and(|(spare_step, _)| spare_step > step)
        {
            *self = Self::Memory(latest.0, latest.1);
        }
        // A former member may have passed the step. Until it reports its digest there, the backup may follow it.
        if let Self::Output(step, digest) = *self
            && spare.executed_step > step
        {
            if let Some((_, spare_digest)) = spare.disputed_digest.filter(|it| it.0 == step) {
                return Some(spare_digest == digest);
            }
            if backup.executed_step < spare.executed_step {
                return None;
            }
            *self = Self::Output(backup.executed_step, backup.digest);
        }
        match *self {
            Self::Output(step, digest) => (spare.executed_step >= step)
                .then(|| (spare.executed_step, spare.digest) == (step, digest)),
            Self::Memory(step, digest) => {
                (spare.executed_step >= step).then(|| spare.memory_digest == Some((step, digest)))
            }
        }
    }
}

/// The answers of the spares to a pending vote.
#[derive(Debug, Clone, Copy)]
enum Tally {
    /// The spare on the host of this agent has the result of the backup.
    BackupConfirmed(AgentId),
    /// A spare that has not reached the difference could still confirm the backup.
    Incomplete,
    /// Only a former member that has not returned could still confirm the backup.
    AwaitingFormerMember,
    BackupNotConfirmed,
}

impl Replica {
    fn get_drift_vote(&self) -> Option<&DriftVote> {
        let RoleState::Primary(state) = &self.role else { return None };
        state.drift_vote.as_deref()
    }

    /// A decision to replace the backup overrides the vote until it is withdrawn.
    pub(super) fn get_drift_verdict(&self) -> Option<Verdict> {
        self.get_drift_vote().map(|vote| match self.stage.get_decision_time() {
            Some(_) => Verdict::BackupDrifted,
            None => vote.verdict,
        })
    }

    /// Unlike [`Self::get_drift_verdict`], it ignores a decision to replace the backup, which may be withdrawn.
    pub(super) fn has_backup_lost_vote(&self) -> bool {
        self.get_drift_vote().is_some_and(|vote| vote.verdict == Verdict::BackupDrifted)
    }

    /// Returns whether this primary has won a vote in which no spare had its result.
    pub(super) fn has_won_tied_vote(&self) -> bool {
        self.has_backup_lost_vote()
            && self.get_drift_vote().is_some_and(|vote| !vote.is_primary_confirmed)
    }

    /// Returns the drift backoff for the successor of this primary. After a migration it starts anew, since
    /// players would otherwise not hear that successor for long enough to report it.
    pub(super) fn get_successor_backoff(&self) -> Duration {
        let is_migrating = self.get_drift_vote().is_some_and(|vote| vote.has_offered_hand_over);
        if is_migrating { Duration::ZERO } else { self.drift_backoff }
    }

    /// Returns whether a spare that differs from this primary may be right, and so must be kept.
    pub(super) fn is_state_disputed(&self) -> bool {
        self.get_drift_verdict().is_some_and(|verdict| verdict != Verdict::BackupDrifted)
    }

    /// Returns whether a vote needs the spare. A new one would be a copy of this primary, and agree with it.
    pub(super) fn is_spare_voting(&self) -> bool {
        self.is_state_disputed() && self.list_voters().next().is_some()
    }

    /// Returns the step up to which a spare runs uncommitted records for a vote.
    pub(super) fn get_disputed_step(&self) -> Option<Step> {
        match self.get_drift_vote().filter(|_| self.is_state_disputed())?.difference {
            Difference::Output(step, _) => Some(step),
            Difference::Memory(..) => None,
        }
    }

    /// Compares each spare that can vote with the backup at the difference of `vote`.
    fn count_votes(&self, backup: &Acknowledgement, vote: &mut DriftVote) -> Tally {
        let difference = &mut vote.difference;
        let (mut primary_step, mut has_third_result) = (Step(u64::MAX), false);
        // The least independence steps of the unanswered spares that are responsive, and of the others.
        let (mut responsive_step, mut silent_step) = (Step(u64::MAX), Step(u64::MAX));
        for spare in self.list_voters() {
            let (progress, step) = (spare.get_progress(), self.get_independence_step(spare));
            let answer = progress.and_then(FollowerProgress::get_acknowledgement);
            if answer.is_some_and(|it| it.was_preempted) && !self.is_long_step_disputed() {
                continue;
            }
            match answer.and_then(|answer| difference.compare_results(backup, answer)) {
                Some(true) => return Tally::BackupConfirmed(spare.host.agent),
                Some(false) if progress.is_some_and(FollowerProgress::has_drifted) => {
                    has_third_result = true
                }
                Some(false) => primary_step = primary_step.min(step),
                // It is ahead of the backup, which may hang, and has the result of this primary.
                None if matches!(*difference, Difference::Output(disputed_step, _)
                    if progress.is_some_and(|it| it.has_confirmed(disputed_step))) =>
                {
                    primary_step = primary_step.min(step)
                }
                None if spare.is_responsive() => responsive_step = responsive_step.min(step),
                None => silent_step = silent_step.min(step),
            }
        }
        vote.is_backup_contradicted |= has_third_result || primary_step < Step(u64::MAX);
        vote.is_primary_confirmed |= primary_step < Step(u64::MAX);
        vote.is_contradiction_independent |=
            has_third_result || primary_step <= self.get_last_intact_step();
        // Three different results show a program that is not deterministic, which a silent spare cannot decide.
        if responsive_step < primary_step || (silent_step < primary_step && !has_third_result) {
            Tally::Incomplete
        } else if !has_third_result
            && self.find_former_member_step().is_some_and(|step| step < primary_step)
        {
            Tally::AwaitingFormerMember
        } else {
            Tally::BackupNotConfirmed
        }
    }

    /// Returns the host of the next backup, among the spares that have the result of `backup` in `vote`.
    fn choose_confirming_spare<E: Environment>(
        &self,
        context: &mut AdvanceContext<'_, E>,
        backup: &Acknowledgement,
        vote: &mut DriftVote,
    ) -> Poll<Option<AgentId>> {
        let Some(survivor) = self.get_peer() else { return Poll::Ready(None) };
        let spares = self.list_voters().filter_map(|spare| {
            let answer = spare.get_progress().and_then(FollowerProgress::get_acknowledgement);
            match answer.and_then(|answer| vote.difference.compare_results(backup, answer)) {
                Some(is_equal) => is_equal.then_some((spare, Readiness::Ready)),
                None => Some((spare, Readiness::Pending)),
            }
        });
        (vote.preference.choose_spare(context, &survivor.host, spares))
            .map(|spare| spare.map(|spare| spare.host.agent))
    }

    /// Returns the verdict that the pending `vote` has reached.
    fn decide_vote<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        vote: &mut DriftVote,
    ) -> Verdict {
        for progress in self.spares.spares.iter_mut().filter_map(Spare::get_progress_mut) {
            progress.request_flush();
            progress.verify_digests(&self.execution, &self.log);
        }
        self.compare_with_predecessor();
        let backup = self.role.get_backup_progress().and_then(|it| it.get_acknowledgement());
        let Some(backup) = backup else { return Verdict::Pending };
        let Poll::Ready(next_agent) = self.choose_confirming_spare(context, backup, vote) else {
            // The backup is confirmed, so no timeout may decide against it.
            vote.timer = None;
            return Verdict::Pending;
        };
        let tally =
            next_agent.map_or_else(|| self.count_votes(backup, vote), Tally::BackupConfirmed);
        let status = &self.execution.metadata.status;
        // A fault of one host is likelier to crash a program than to save it, so that needs no spare.
        let has_crashed =
            matches!(status.exit_status, Some(ExitStatus::Signaled(_))) && !backup.has_exited;
        let verdict = match tally {
            _ if has_crashed && backup.executed_step >= status.step => {
                Verdict::PrimaryDrifted(CRASH_TAKEOVER_TIMEOUT)
            }
            Tally::BackupConfirmed(_) if has_crashed => {
                Verdict::PrimaryDrifted(CRASH_TAKEOVER_TIMEOUT)
            }
            _ if has_crashed => Verdict::Pending,
            Tally::BackupConfirmed(_) => Verdict::PrimaryDrifted(DRIFT_TAKEOVER_TIMEOUT),
            _ if self.role.get_backup_progress().is_some_and(|it| it.is_vote_winner) => {
                vote.is_unconfirmed = true;
                Verdict::PrimaryDrifted(DRIFT_TAKEOVER_TIMEOUT)
            }
            Tally::Incomplete | Tally::AwaitingFormerMember if !vote.is_unconfirmed => {
                Verdict::Pending
            }
            _ => {
                vote.is_unconfirmed = true;
                self.decide_unconfirmed_vote(context, vote)
            }
        };
        vote.is_awaiting_former_member = matches!(tally, Tally::AwaitingFormerMember);
        if let Tally::BackupConfirmed(agent) = tally {
            // Any other spare may have the damage of this primary.
            self.designate_next_backup(context, agent);
        }
        verdict
    }

    /// Opens a vote when the backup differs, and decides it.
    pub(super) fn advance_drift_vote<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        self.confirm_new_copies(context.now);
        self.compare_members(context.now);
        self.update_former_members(context.now);
        self.detect_overrun(context.now);
        let is_preemption_disputed = self.is_preemption_disputed();
        let RoleState::Primary(state) = &mut self.role else { return };
        let Some(backup) = state.progress.get_acknowledgement() else { return };
        let has_output_drift = state.progress.drift_step.is_some() || is_preemption_disputed;
        let difference = match state.progress.memory_drift_step.and(backup.memory_digest) {
            _ if has_output_drift => Difference::Output(backup.executed_step, backup.digest),
            Some((step, digest)) => Difference::Memory(step, digest),
            None => return,
        };
        let is_repeated = context.now < state.drift_repeats_until;
        let mut vote = (state.drift_vote.take())
            .filter(|vote| !has_output_drift || matches!(vote.difference, Difference::Output(..)))
            .unwrap_or_else(|| {
                Box::new(DriftVote {
                    difference,
                    verdict: Verdict::Pending,
                    timer: None,
                    is_repeated,
                    is_awaiting_former_member: false,
                    is_backup_contradicted: false,
                    is_primary_confirmed: false,
                    is_contradiction_independent: false,
                    is_unconfirmed: false,
                    is_takeover_overdue: false,
                    has_offered_hand_over: false,
                    preference: RackPreference::default(),
                })
            });
        // After a preemption the replicas differ without a fault.
        if (self.preempted_step.is_some() || backup.was_preempted) && !is_preemption_disputed {
            vote.verdict = Verdict::BackupDrifted;
        } else if backup.was_preempted && vote.verdict == Verdict::Pending {
            (vote.verdict, vote.timer) = (Verdict::PrimaryDrifted(DRIFT_TAKEOVER_TIMEOUT), None);
        }
        if vote.verdict == Verdict::Pending {
            vote.verdict = self.decide_vote(context, &mut vote);
            vote.timer.take_if(|_| vote.verdict != Verdict::Pending);
        }
        self.offer_hand_over(context, &mut vote);
        if self.has_vote_expired(context, &mut vote) {
            vote.is_unconfirmed = true;
            vote.verdict = match vote.verdict {
                Verdict::Pending => self.decide_unconfirmed_vote(context, &vote),
                _ => Verdict::BackupDrifted,
            };
            vote.timer.take_if(|_| vote.verdict != Verdict::Pending);
        }
        self.update_vote_winners(context.environment, &vote);
        if let RoleState::Primary(state) = &mut self.role {
            state.drift_vote = Some(vote);
        }
    }

    /// Lets a backup that has not won `vote` take over, while this primary cannot leave otherwise.
    fn offer_hand_over<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        vote: &mut DriftVote,
    ) {
        if vote.has_offered_hand_over {
            if self.migration_request.is_none() {
                vote.verdict = Verdict::BackupDrifted;
            }
        } else if vote.verdict == Verdict::BackupDrifted
            && let Some(agent) = self.find_hand_over_target()
            && context.is_due(self.epoch_started_at + self.drift_backoff)
        {
            let timeout = DRIFT_TAKEOVER_TIMEOUT + 2 * self.estimate_snapshot_time();
            (vote.verdict, vote.timer) = (Verdict::PrimaryDrifted(timeout), None);
            vote.has_offered_hand_over = true;
            self.designate_next_backup(context, agent);
        }
    }

    /// Returns the host for the next backup, if this primary must leave, and its backup is a fresh copy whose
    /// output differs like that of its predecessor on another host. The cause is then the program or this host.
    fn find_hand_over_target(&self) -> Option<AgentId> {
        let RoleState::Primary(state) = &self.role else { return None };
        let plan =
            self.migration_plan.as_ref().filter(|it| it.get_leaving_role() == Role::Primary)?;
        let agent = plan.target.as_ref()?.agent;
        // The backup learns of that host as the location of the spare.
        let has_spare = (self.spares.spares.iter().map(|spare| &spare.host))
            .chain(self.provisioning.transfer.as_ref().map(|transfer| &transfer.target.host))
            .any(|host| host.agent == agent);
        (has_spare
            && state.progress.drift_step.is_some()
            && state.has_previous_host_drifted
            && state.backup_snapshot_step > Some(plan.start_step)
            && self.drift_backoff >= MAX_DRIFT_BACKOFF
            && self.stage.is_stable()
            && self.preempted_step.is_none()
            && !state.progress.was_preempted())
        .then_some(agent)
    }

    /// Runs the timer of a `vote` that holds output, and returns whether it has expired.
    fn has_vote_expired<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        vote: &mut DriftVote,
    ) -> bool {
        let RoleState::Primary(state) = &self.role else { return false };
        let Some(backup_step) = state.progress.get_executed_step() else { return false };
        let (timeout, starts_at) = match vote.verdict {
            Verdict::Pending if vote.is_awaiting_former_member && !vote.is_repeated => {
                (self.get_former_member_timeout(context.environment), context.now)
            }
            // In the mode `Pages`, a spare replays only for a migration.
            Verdict::Pending
                if vote.is_repeated
                    || self.list_voters().next().is_none()
                    || self.execution.metadata.spare_mode == SpareMode::Pages =>
            {
                (DRIFT_VOTE_TIMEOUT, context.now)
            }
            Verdict::Pending => (FIRST_DRIFT_VOTE_TIMEOUT, context.now),
            Verdict::PrimaryDrifted(mut timeout) => {
                // The backup then finishes a computation, copies its state, or lacks only a path to its spare or the arbiter.
                if !vote.is_repeated
                    && let Some(backup) =
                        state.progress.get_acknowledgement().filter(|it| !it.is_blocked)
                    && (backup.was_interrupted
                        || backup.was_preempted
                        || (vote.is_unconfirmed
                            && !vote.has_offered_hand_over
                            && backup_step >= self.execution.get_executed_step())
                        || self.list_voters().any(Spare::is_responsive))
                {
                    timeout = timeout.max(FIRST_DRIFT_VOTE_TIMEOUT);
                }
                (timeout, context.now.max(self.epoch_started_at + self.drift_backoff))
            }
            Verdict::BackupDrifted => return false,
        };
        if state.progress.drift_step.is_none()
            && state.backup.sealed_at.is_none()
            && !self.is_preemption_disputed()
        {
            return false;
        }
        let last_step = match (vote.verdict, vote.difference) {
            (Verdict::Pending, Difference::Output(step, _)) => step,
            _ => backup_step,
        };
        let voter_step = (self.list_voters().filter(|spare| !spare.has_host_failed()))
            .filter_map(|spare| spare.get_progress()?.get_executed_step())
            .min();
        let timer = vote.timer.get_or_insert(VoteTimer {
            elapsed: Duration::ZERO,
            updated_at: starts_at,
            restart_offset: Duration::ZERO,
            // The differing step may be long only on the intact replicas.
            backlog: state.progress.get_running_duration(),
        });
        if let Some(step) = voter_step {
            let backlog = (self.execution.sum_work_after(step))
                .saturating_sub(self.execution.sum_work_after(last_step));
            timer.backlog = timer.backlog.max(backlog);
        }
        // A spare needs that long at half speed. One on a failed host does not work on its backlog.
        let is_backlog_running = voter_step.is_some() || vote.verdict != Verdict::Pending;
        let allowance = if is_backlog_running { 2 * timer.backlog } else { Duration::ZERO };
        let elapsed = timer.measure_time(context, &mut self.arbiter).saturating_sub(allowance);
        vote.is_takeover_overdue =
            vote.verdict != Verdict::Pending && elapsed >= DRIFT_TAKEOVER_TIMEOUT;
        // The answers to this primary do not show that the winner reaches the arbiter. After a preemption
        // or a repeated drift, this primary is probably intact, and may continue.
        if vote.verdict != Verdict::Pending
            && !vote.is_repeated
            && !vote.has_offered_hand_over
            && self.preempted_step.is_none()
            && state.backup.sealed_at.is_none()
            && state
                .progress
                .get_acknowledgement()
                .is_some_and(|it| it.is_awaiting_arbiter && !it.is_blocked)
        {
            timer.restart_offset = elapsed;
        }
        let elapsed = elapsed.saturating_sub(timer.restart_offset);
        elapsed >= timeout
            && (elapsed >= FIRST_DRIFT_VOTE_TIMEOUT || !self.can_winner_replace_backup())
    }
}
