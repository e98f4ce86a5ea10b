//! Compares the results of the followers with the local ones, and holds votes when they differ.

use std::time::Duration;

use smallvec::SmallVec;
use understudy_protocol::ids::{OutputDigest, ReplicaId, Step};
use understudy_protocol::replication::{CpuPressure, ProcessReport, ProgramState, TakeoverCause};
use understudy_protocol::time::HostTime;

use super::comparison::Agreement;
use super::progress::{Condition, Progress};
use super::{Authority, Primary};
use crate::quorum::environment::Environment;
use crate::quorum::log::LoggedDigest;
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{
    COMPUTATION_TIMEOUT, LATE_STEP_TIMEOUT, QUORUM_TIMEOUT, Timer, VOTE_TIMEOUT,
};
use crate::quorum::vote::{Ballot, VoteResult, decide_vote, is_plain_preemption};

/// A program is taken to be nondeterministic after this many undecided votes. Its replicas would all differ,
/// so no later vote waits for a silent one.
const NONDETERMINISM_VOTE_COUNT: u32 = 3;

/// The ballots of the primary and of each of its followers, in that order.
type Ballots<T> = SmallVec<[Ballot<T>; 8]>;

/// Why the process of a follower is replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Divergence {
    Output,
    Memory,
    Preemption,
}

impl Divergence {
    fn from_output(was_preempted: bool) -> Self {
        if was_preempted { Self::Preemption } else { Self::Output }
    }
}

/// Where the results of followers have differed from those of a primary, in its epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DriftSteps {
    /// The step at which the latest difference in output was noticed.
    pub output: Option<Step>,
    /// The first step whose memory digests differed.
    pub memory: Option<Step>,
}

/// A vote on the last step of the log, which every follower runs at once.
#[derive(Debug, Clone, Copy)]
struct OutputVote {
    started_at: HostTime,
    /// Whether results differ. Otherwise the step is only late on the primary.
    is_dispute: bool,
    /// Since when a follower has had a result while the primary has had none.
    overtaken_at: Option<HostTime>,
    /// Since when followers have had a majority.
    outvoted_at: Option<HostTime>,
}

#[derive(Debug, Default)]
pub(super) struct Votes {
    output: Option<OutputVote>,
    /// When the vote on the memory digests began. The match plays on during it.
    memory_started_at: Option<HostTime>,
    /// The last step that this primary has won without a majority.
    decided_step: Step,
    /// The latest step that was late here, and the time that it took.
    late_step: (Step, Duration),
    /// A learner that has won a vote with no member that answers, and must become one to take over.
    pub winning_learner: Option<ReplicaId>,
}

impl Votes {
    pub fn needs_all_results(&self) -> bool {
        self.output.is_some()
    }

    pub fn is_output_disputed(&self) -> bool {
        self.output.is_some_and(|vote| vote.is_dispute)
    }

    /// Returns since when the running step has been late, unless its result is disputed.
    pub fn get_late_time(&self) -> Option<HostTime> {
        self.output.filter(|vote| !vote.is_dispute).map(|vote| vote.started_at)
    }

    pub fn get_overtaken_time(&self) -> Option<HostTime> {
        self.output?.overtaken_at
    }

    /// Notes that the local process has finished `step`.
    pub fn record_step(&mut self, now: HostTime, step: Step) {
        if let Some(vote) = self.output.filter(|vote| !vote.is_dispute) {
            self.late_step = (step, now - vote.started_at);
        }
    }

    pub fn get_late_step(&self) -> Step {
        self.late_step.0
    }

    pub fn is_memory_disputed(&self) -> bool {
        self.memory_started_at.is_some()
    }
}

fn create_ballot(process: &ProcessReport, step: Step) -> Ballot<OutputDigest> {
    match process.program_state {
        _ if process.preempted_step.is_some() => Ballot::Preempted,
        _ if process.step < step => Ballot::Pending,
        ProgramState::Crashed => Ballot::Crashed(process.digest),
        ProgramState::Running | ProgramState::Exited => Ballot::Finished(process.digest),
    }
}

impl Progress {
    /// Returns whether it is an independent execution, or may be one since it has not answered.
    pub(super) fn is_voter(&self) -> bool {
        self.condition != Condition::Gone
            && !self.is_process_unusable()
            && (self.comparison.is_certified || self.execution.is_none())
    }

    /// Returns its ballot in a vote that began at `started_at`.
    fn cast_ballot<T: Copy>(
        &self,
        now: HostTime,
        started_at: HostTime,
        create_ballot: impl Fn(&ProcessReport) -> Ballot<T>,
    ) -> Ballot<T> {
        let ballot = self.get_matched_process().map_or(Ballot::Pending, create_ballot);
        let is_absent = now - self.blocked_since.unwrap_or(self.last_received_at) >= VOTE_TIMEOUT
            || (!ballot.has_result() && now - started_at >= COMPUTATION_TIMEOUT);
        if is_absent || !self.is_voter() { Ballot::Absent } else { ballot }
    }

    /// Returns whether its process has reproduced `digest`, or `None` if it has yet to try.
    pub(super) fn check_digest(&self, digest: Option<LoggedDigest>) -> Option<bool> {
        self.check_succession(digest).filter(|_| !self.is_ahead_of_log())
    }

    /// Like [`Self::check_digest`], but also for a process that is ahead of the log.
    pub(super) fn check_succession(&self, digest: Option<LoggedDigest>) -> Option<bool> {
        let process =
            self.execution.as_ref()?.process.as_ref().filter(|_| self.is_log_matched())?;
        let Some(LoggedDigest { position, .. }) = digest else { return Some(true) };
        (process.checked_offset >= position.offset)
            .then_some(process.reproduced_offset >= position.offset)
    }
}

impl Primary {
    /// Starts the timer of a step, which opens a vote on it when it expires.
    pub(super) fn watch_step(&mut self, now: HostTime, state: &mut ReplicaState) {
        if state.process.as_ref().is_some_and(|process| !process.is_idle()) {
            state.timers.start_timer(Timer::LateStep, now + LATE_STEP_TIMEOUT);
        }
    }

    /// Returns whether the results of the followers could prevail over a result of this primary.
    fn can_lose_vote(&self, state: &ReplicaState) -> bool {
        // Two members have no majority, so neither waits for a learner to make one.
        let may_count = |follower: &&Progress| {
            state.settings.member_count > 2 || follower.condition != Condition::Silent
        };
        self.followers.iter().filter(may_count).filter(|follower| follower.is_voter()).count() >= 2
            || (state.process.as_ref())
                .is_none_or(|process| process.history.program_state == ProgramState::Crashed)
    }

    /// Returns whether `follower` may have reached the step of a vote, whatever its report says. A process announces
    /// steps without output only with a later one.
    pub(super) fn may_run_disputed_step(&self, state: &ReplicaState, follower: &Progress) -> bool {
        self.votes.needs_all_results()
            && follower.get_process().zip(state.process.as_ref()).is_some_and(|(process, local)| {
                process.step < state.released_step
                    && !local.has_output_in(process.step.get_next()..=state.released_step)
            })
    }

    /// Returns how long `follower` may run no step that it should. If it cannot decide a vote, a copy
    /// replaces it soon. That copy is a further voter, which must not end the replacement.
    pub(super) fn get_stall_timeout(&self, state: &ReplicaState, follower: &Progress) -> Duration {
        let (late_step, duration) = self.votes.late_step;
        let released_step = state.released_step.max(self.adopted_step);
        let is_before_release = |step: Step| {
            (state.process.as_ref()).is_some_and(|local| {
                step < released_step && local.has_output_in(step.get_next()..=released_step)
            })
        };
        // A learner that has never met a witness is no better evidence than the copy that replaces it.
        let is_evidence = self.quorum.current.contains(follower.get_id())
            || follower.comparison.waived_position.is_none();
        match follower.get_process() {
            // No vote concerns a step that is released, or that an earlier primary may have released.
            Some(process)
                if !is_before_release(process.step)
                    && follower.condition != Condition::Stalled
                    && is_evidence
                    && self.can_lose_vote(state) =>
            {
                VOTE_TIMEOUT
            }
            Some(process) if process.step < late_step => {
                (QUORUM_TIMEOUT + duration / 4).min(VOTE_TIMEOUT)
            }
            _ => QUORUM_TIMEOUT,
        }
    }

    /// Returns the hand-over that a vote calls for.
    pub(super) fn update_votes(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &impl Environment,
    ) -> Option<(ReplicaId, TakeoverCause)> {
        self.votes.winning_learner = None;
        let Some(process) = state.process.as_ref().filter(|_| self.authority != Authority::Refuted)
        else {
            self.votes = Votes::default();
            return None;
        };
        if process.get_executed_step() == state.log.get_end().step {
            state.timers.stop_timer(Timer::LateStep);
        }
        for follower in &mut self.followers {
            if let Some(report) = follower.get_matched_process().copied() {
                follower.comparison.compare_report(&report, process);
            }
            if let Agreement::Differing(step) = follower.comparison.output {
                self.drift_steps.output = Some(step);
            }
            if let Agreement::Differing(step) = follower.comparison.memory {
                self.drift_steps.memory.get_or_insert(step);
            }
        }
        self.votes.decided_step = self.votes.decided_step.max(process.history.won_preemption_step);
        let is_preempted = process.preempted_step.is_some();
        let is_dispute = self.outvote_minority(now, state) || is_preempted;
        if !is_dispute && !state.timers.has_expired(Timer::LateStep, now) {
            self.votes.output = None;
            return self.update_memory_vote(now, state);
        }
        let vote = self.votes.output.unwrap_or(OutputVote {
            started_at: now,
            is_dispute,
            overtaken_at: None,
            outvoted_at: None,
        });
        self.votes.output = Some(OutputVote { is_dispute, ..vote });
        self.update_output_vote(now, state, environment)
    }

    /// Outvotes each follower that differs where a second execution agrees with this primary, or that is
    /// no independent execution. Returns whether the output of any other differs.
    fn outvote_minority(&mut self, now: HostTime, state: &ReplicaState) -> bool {
        let is_suspect = |it: &Progress| {
            !it.comparison.is_certified
                || it.comparison.output.is_differing()
                || it.comparison.memory.is_differing()
        };
        if !self.followers.iter().any(is_suspect) {
            return false;
        }
        let voters = || self.followers.iter().filter(|it| it.is_voter()).map(|it| it.comparison);
        let output_step = (voters().filter_map(|it| it.output.get_equal_step()))
            .fold(state.released_step.max(self.votes.decided_step), Step::max);
        let memory_step = (voters().filter(|it| it.waived_position.is_none()))
            .filter_map(|it| it.memory.get_equal_step())
            .max();
        let binding = (self.authority == Authority::Established)
            .then(|| self.find_binding_digest(state))
            .flatten();
        let mut is_disputed = false;
        for index in 0..self.followers.len() {
            let follower = &mut self.followers[index];
            let Some(step) = follower.get_matched_process().map(|process| process.step) else {
                continue;
            };
            let is_copy = !follower.comparison.is_certified;
            match (follower.comparison.output, follower.comparison.memory) {
                (Agreement::Outvoted, _) => {}
                // Its snapshot precedes a step that no other process reproduces.
                _ if is_copy && step < self.votes.decided_step => {
                    follower.comparison.output = Agreement::Outvoted
                }
                (Agreement::Differing(step), _) => {
                    if is_copy
                        || step <= output_step
                        || follower.check_digest(binding) == Some(false)
                    {
                        let (replica, report) =
                            (follower.get_id(), follower.get_process().copied());
                        follower.comparison.output = Agreement::Outvoted;
                        let was_preempted = report.is_some_and(|it| it.preempted_step.is_some());
                        // A binding digest entry prevails even against two equal results.
                        let has_equal = !is_copy
                            && step > output_step
                            && self.followers.iter().any(|other| {
                                other.get_id() != replica
                                    && other.is_voter()
                                    && other.get_process().map(|it| it.digest)
                                        == report.map(|it| it.digest)
                            });
                        self.counts.undecided_count =
                            self.counts.undecided_count.saturating_add(has_equal.into());
                        self.count_drift(now, Divergence::from_output(was_preempted));
                    } else {
                        is_disputed |= follower.is_voter();
                    }
                }
                (_, Agreement::Differing(step)) if is_copy || Some(step) <= memory_step => {
                    follower.comparison.memory = Agreement::Outvoted;
                    self.count_drift(now, Divergence::Memory);
                }
                _ => {}
            }
        }
        is_disputed
    }

    fn count_drift(&mut self, now: HostTime, divergence: Divergence) {
        let count = if divergence == Divergence::Preemption {
            &mut self.counts.preemption_count
        } else {
            &mut self.counts.drift_count
        };
        *count = count.saturating_add(1);
        self.copies.delay_repair(now, divergence);
    }

    fn update_output_vote(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &impl Environment,
    ) -> Option<(ReplicaId, TakeoverCause)> {
        // A lack of CPU explains a late result, and with one follower that result would decide nothing.
        let is_starved = !self.can_lose_vote(state)
            && environment.get_host_report().cpu_pressure == CpuPressure::Overloaded;
        let (step, vote) = (state.log.get_end().step, self.votes.output.as_mut()?);
        let own_ballot = create_ballot(&state.process.as_ref()?.create_report(), step);
        let mut ballots = Ballots::from_elem(own_ballot, 1);
        ballots.extend(
            self.followers
                .iter()
                .map(|it| it.cast_ballot(now, vote.started_at, |it| create_ballot(it, step))),
        );
        let is_majority_unlikely =
            vote.is_dispute && self.counts.undecided_count >= NONDETERMINISM_VOTE_COUNT;
        let is_majority_unlikely = is_majority_unlikely || is_plain_preemption(&ballots);
        for (ballot, follower) in ballots[1..].iter_mut().zip(&self.followers) {
            let is_silent = follower.execution.is_none()
                || follower.unresponsive_since.is_some_and(|since| now - since >= VOTE_TIMEOUT);
            let is_skipped = is_majority_unlikely
                && follower.condition == Condition::Silent
                && !ballot.has_result();
            if is_skipped || (is_silent && state.absences.is_overdue(follower.get_id())) {
                *ballot = Ballot::Absent;
            }
        }
        let is_overtaken = !own_ballot.has_result() && ballots.iter().any(|it| it.has_result());
        vote.overtaken_at = is_overtaken.then(|| vote.overtaken_at.unwrap_or(now));
        let lag = vote.overtaken_at.map_or(Duration::ZERO, |overtaken_at| now - overtaken_at);
        // Hosts differ in speed, so a long step may end much later on one of them.
        let tolerance = state.settings.get_silence_timeout()
            + (vote.overtaken_at.unwrap_or(now) - vote.started_at) / 2;
        if lag >= if is_starved { tolerance } else { VOTE_TIMEOUT } {
            ballots[0] = Ballot::Absent;
        }
        let result = match self.decide_vote(now, state, &ballots)? {
            VoteResult::Undecided(0) if self.has_skipped_computation() => {
                let index = ballots[1..].iter().position(|it| matches!(it, Ballot::Finished(_)));
                VoteResult::Undecided(index.map_or(0, |index| index + 1))
            }
            result => result,
        };
        if result.get_winner_index() > 0 {
            let cause =
                if is_overtaken { TakeoverCause::PrimaryStalled } else { TakeoverCause::Drift };
            if !is_overtaken {
                // Its digest entries would bind a successor if this primary crashed now.
                self.retract_void_digests(state);
            }
            // The first result may be that of a damaged follower, which has skipped the computation.
            let lag = match (result, &mut self.votes.output) {
                (VoteResult::Majority(_), Some(vote)) => now - *vote.outvoted_at.get_or_insert(now),
                _ => lag,
            };
            let successor = self.find_winning_member(state, &ballots, result.get_winner_index());
            return successor.filter(|_| !is_overtaken || lag >= tolerance).map(|it| (it, cause));
        }
        if matches!(result, VoteResult::Majority(_)) || self.authority != Authority::Established {
            return None;
        }
        // The state of this primary is the reference from now on.
        let process = state.process.as_mut()?;
        let was_preempted = process.preempted_step.take().is_some();
        if was_preempted {
            process.history.won_preemption_step = process.get_executed_step();
        }
        for (follower, ballot) in self.followers.iter_mut().zip(&ballots[1..]) {
            if was_preempted || ballot.has_result() || follower.comparison.output.is_differing() {
                follower.comparison.output = Agreement::Outvoted;
            }
        }
        self.count_drift(now, Divergence::from_output(was_preempted));
        self.count_undecided(result);
        let decided_step = state.process.as_ref()?.get_executed_step();
        (self.votes.output, self.votes.decided_step) = (None, decided_step);
        None
    }

    /// Returns whether a follower was preempted in a step that was not even late here. If a further follower has another
    /// result too, one damaged replica can only be this one.
    fn has_skipped_computation(&self) -> bool {
        (self.followers.iter().filter(|it| it.is_voter())).any(|it| {
            it.get_matched_process().and_then(|it| it.preempted_step) > Some(self.long_step)
        })
    }

    fn decide_vote<T: Copy + Eq>(
        &self,
        now: HostTime,
        state: &ReplicaState,
        ballots: &[Ballot<T>],
    ) -> Option<VoteResult> {
        let may_get_offer =
            self.may_get_offer(now) && self.followers.len() + 1 < state.settings.member_count;
        decide_vote(ballots)
            .filter(|result| !(may_get_offer && matches!(result, VoteResult::Undecided(_))))
    }

    fn count_undecided(&mut self, result: VoteResult) {
        let increment = u32::from(matches!(result, VoteResult::Undecided(_)));
        self.counts.undecided_count = self.counts.undecided_count.saturating_add(increment);
    }

    /// Returns a member that has the result of `ballots[winner_index]`, and can take over.
    fn find_winning_member<T: Copy + Eq>(
        &mut self,
        state: &ReplicaState,
        ballots: &[Ballot<T>],
        winner_index: usize,
    ) -> Option<ReplicaId> {
        let winners = (self.followers.iter().zip(&ballots[1..]))
            .filter(|(_, ballot)| **ballot == ballots[winner_index])
            .map(|(follower, _)| follower);
        let successor = self.choose_successor(state, |member| {
            winners.clone().any(|it| it.get_id() == member.get_id())
        });
        let mut available = winners.clone().filter(|it| it.condition == Condition::Responsive);
        if !available.clone().any(|it| self.quorum.current.contains(it.get_id())) {
            self.votes.winning_learner =
                available.find(|it| it.can_store_log()).map(Progress::get_id);
        }
        successor
    }

    fn update_memory_vote(
        &mut self,
        now: HostTime,
        state: &ReplicaState,
    ) -> Option<(ReplicaId, TakeoverCause)> {
        let is_disputed =
            self.followers.iter().any(|it| it.is_voter() && it.comparison.memory.is_differing());
        self.votes.memory_started_at =
            is_disputed.then(|| self.votes.memory_started_at.unwrap_or(now));
        let started_at = self.votes.memory_started_at?;
        let own = state.process.as_ref()?.history.memory_digests.back()?;
        let mut ballots = Ballots::from_elem(Ballot::Finished(own.digest), 1);
        ballots.extend(self.followers.iter().map(|follower| {
            follower.cast_ballot(now, started_at, |process| match process.memory_digest {
                _ if follower.comparison.is_outvoted() => Ballot::Absent,
                Some((step, digest)) if step == own.step => {
                    // A copy that was never compared with a witness can contradict this primary, but not support it.
                    let is_dependent = follower.comparison.waived_position.is_some()
                        && follower.comparison.memory.is_open();
                    if is_dependent { Ballot::Absent } else { Ballot::Finished(digest) }
                }
                _ => Ballot::Pending,
            })
        }));
        let result = self.decide_vote(now, state, &ballots)?;
        if result.get_winner_index() > 0 {
            let successor = self.find_winning_member(state, &ballots, result.get_winner_index());
            return successor.map(|successor| (successor, TakeoverCause::Drift));
        }
        for follower in self.followers.iter_mut().filter(|it| it.comparison.memory.is_differing()) {
            follower.comparison.memory = Agreement::Outvoted;
        }
        self.count_drift(now, Divergence::Memory);
        self.count_undecided(result);
        self.votes.memory_started_at = None;
        None
    }
}
