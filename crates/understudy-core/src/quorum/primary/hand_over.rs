//! When a primary asks a follower to take over, and which one. It plays on until it is sealed.

use std::cmp::Reverse;
use std::time::Duration;

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::replication::{
    CpuPressure, Departure, ProgramState, ScanPosition, TakeoverCause,
};
use understudy_protocol::time::HostTime;

use super::progress::{Condition, Progress, Stream};
use super::{Authority, Primary};
use crate::quorum::environment::Environment;
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{
    KEEPALIVE_INTERVAL, MIN_SLOW_EPOCH_DURATION, QUORUM_TIMEOUT, SILENCE_TIMEOUT,
};

/// The comparison of the whole memory that precedes a planned hand-over.
#[derive(Debug, Clone, Copy)]
pub(super) struct DepartureScan {
    started_at: HostTime,
    end: ScanPosition,
    /// Whether the process had yet to run adopted records at the start. A follower may have run their memory
    /// digests long before, so the scan starts again.
    is_premature: bool,
}

impl DepartureScan {
    /// Returns whether `follower` has been copied since the start. The memory of a nondeterministic
    /// program never matches, so a copy is the best that it can have.
    pub fn has_copied(self, follower: &Progress) -> bool {
        follower.copied_at >= Some(self.started_at)
    }

    fn has_verified(self, follower: &Progress) -> bool {
        self.has_copied(follower)
            || (follower.comparison.memory.is_open()
                && follower.comparison.verified_position >= Some(self.end))
    }
}

impl Primary {
    /// Returns whether a planned hand-over waits for further memory digests.
    pub fn needs_departure_scan(&self, state: &ReplicaState) -> bool {
        (self.departure_scan.zip(state.process.as_ref()))
            .is_some_and(|(scan, process)| process.history.get_scan_position() < scan.end)
    }

    /// A program that has ended reads its memory no more, and an eviction cannot wait.
    fn update_departure_scan(&mut self, now: HostTime, state: &ReplicaState) {
        let is_planned = state.departure.as_ref().is_some_and(|it| *it != Departure::Eviction);
        let history = (state.process.as_ref().map(|process| &process.history))
            .filter(|history| is_planned && history.program_state == ProgramState::Running);
        self.departure_scan = history.map(|history| {
            self.departure_scan.filter(|scan| !scan.is_premature).unwrap_or(DepartureScan {
                started_at: now,
                end: history.get_pass_end(),
                is_premature: !self.has_run_adopted_log(state),
            })
        });
    }

    pub fn are_all_members_silent(&self) -> bool {
        self.list_members().all(|member| member.condition == Condition::Silent)
    }

    pub fn is_slow(&self, now: HostTime) -> bool {
        self.slowness.is_slow(now)
    }

    /// Notes that the driver has run this primary `delay` after its deadline.
    pub fn record_late_call(&mut self, now: HostTime, delay: Duration) {
        self.slowness.record_delay(now, delay);
    }

    /// Notes how long ago a follower reported the step that has just ended here.
    pub(super) fn measure_step_lag(&mut self, now: HostTime, state: &ReplicaState) {
        if let Some(overtaken_at) = self.votes.get_overtaken_time()
            && state.process.as_ref().is_some_and(|process| process.is_idle())
        {
            self.slowness.record_delay(now, now - overtaken_at);
        }
    }

    /// Notes the `delay` in the delivery of a digest entry for which messages to all of several followers were lost.
    pub(super) fn measure_commit_delay(&mut self, now: HostTime, delay: Duration) {
        let members = self.list_members().filter(|member| member.condition != Condition::Gone);
        if members.clone().all(|member| member.lost_at + SILENCE_TIMEOUT >= now)
            && members.count() >= 2
        {
            self.slowness.record_loss_delay(now, delay);
        }
    }

    /// Returns the best member that satisfies `predicate`, and has reproduced every binding digest entry.
    pub(super) fn choose_successor(
        &self,
        state: &ReplicaState,
        predicate: impl Fn(&Progress) -> bool,
    ) -> Option<ReplicaId> {
        // A follower that agrees with this primary will reproduce whatever it has released.
        let binding = self.find_binding_digest(state);
        let is_capable = |member: &Progress| match self.authority {
            // No record of this primary has replaced those of the member.
            _ if member.is_ahead_of_log()
                && (!self.has_run_adopted_log(state) || self.blocked_since.is_some()) =>
            {
                member.check_succession(binding) == Some(true)
            }
            Authority::Established if member.comparison.output.is_open() => {
                member.get_process().is_some()
            }
            _ => member.check_succession(binding) == Some(true),
        };
        // The operator expects the follower that listings show as the backup, which is the first one.
        let is_migrating = state.departure.as_ref().is_some_and(Departure::is_migration);
        // A member that cannot fetch a file from this host continues without that record, which is not released.
        let has_failed = self.authority == Authority::Refuted
            || self.blocked_since.is_some()
            || (self.frozen_since.is_some() && self.votes.get_late_time().is_some());
        self.list_members()
            .filter(|it| it.blocked_since.is_none() || (has_failed && it.lacks_file()))
            .filter(|it| is_capable(it) && predicate(it))
            .filter(|it| it.condition != Condition::Gone && it.is_answering())
            .max_by_key(|it| {
                let is_intact = it.comparison.is_certified && !it.comparison.is_outvoted();
                let is_backup = self.backup == Some(it.get_id()) && !is_migrating;
                (
                    it.blocked_since.is_none(),
                    it.host.is_arbiter_answering,
                    is_intact,
                    it.departure.is_none(),
                    is_backup,
                    // Players know the first followers.
                    Reverse(state.configuration.find_member_index(it.get_id())),
                )
            })
            .map(Progress::get_id)
    }

    /// Returns whether no replica can reproduce the binding digest entry, and none can void it.
    pub(super) fn is_unrecoverable(&self) -> bool {
        // A snapshot that is under way can still give a member a process.
        let Some(since) =
            self.refuted_since.filter(|_| self.copies.get_snapshot_offset().is_none())
        else {
            return false;
        };
        self.list_members().filter(|member| member.condition != Condition::Gone).all(|member| {
            // A host that has just returned may still load a snapshot that was sent before.
            member.answered_request_at >= since.max(member.suspected_at) + QUORUM_TIMEOUT
                && ((member.is_process_missing() && !member.is_ahead_of_log())
                    || member.stream == Stream::NeedsSnapshot
                    || member.check_succession(self.last_digest) == Some(false))
        })
    }

    /// Returns a member that can record a released exit of which this primary does not know.
    pub(super) fn find_member_with_exit(&self, state: &ReplicaState) -> Option<ReplicaId> {
        (self.list_members().filter(|_| state.find_released_exit().is_none()))
            .filter(|member| member.condition != Condition::Gone)
            .find(|member| member.execution.is_some_and(|it| it.has_released_exit))
            .map(Progress::get_id)
    }

    /// Returns whether `member` is the primary that has handed over to this one after a vote, while a
    /// further member may have the winning result.
    fn has_lost_vote(&self, state: &ReplicaState, member: &Progress) -> bool {
        state.configuration.cause == ReconfigurationCause::Drift
            && state.configuration.members.last() == Some(&member.member)
            && member.copied_at.is_none()
            && state.get_released_offset() < self.start_offset
            && self.list_members().any(|other| {
                other.get_id() != member.get_id()
                    && other.is_witness()
                    && other.check_digest(self.last_digest) != Some(false)
            })
    }

    /// Returns whether a lack of CPU delays a step that no follower can run, and so none can overtake.
    fn is_starved_alone(&self, now: HostTime, environment: &impl Environment) -> bool {
        self.votes.get_late_time().is_some_and(|late_at| now - late_at >= QUORUM_TIMEOUT)
            && environment.get_host_report().cpu_pressure == CpuPressure::Overloaded
            && self.followers.iter().all(|it| it.get_matched_process().is_none())
            && self.list_members().any(|it| it.host.cpu_pressure != CpuPressure::Overloaded)
    }

    pub(super) fn plan_hand_over(
        &mut self,
        now: HostTime,
        state: &ReplicaState,
        environment: &impl Environment,
    ) -> Option<(ReplicaId, TakeoverCause)> {
        self.update_departure_scan(now, state);
        let is_blocked = environment.get_host_report().is_process_blocked
            || self.is_starved_alone(now, environment);
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(now));
        // With the arbiter and one follower it can change the members, and a successor could do no more.
        let is_frozen = !self.has_commit_quorum()
            && (self.is_claiming()
                || !self.list_members().any(Progress::can_store_log)
                || !environment.get_host_report().is_arbiter_answering);
        // No copy follows an undecided vote until the record counts it.
        let awaits_arbiter = self.counts.undecided_count
            != state.configuration.counts.undecided_count
            && !self.has_verifier()
            && !environment.get_host_report().is_arbiter_answering;
        // A member from which the log is withheld takes over by itself if the probe step lasts.
        let is_frozen = (is_frozen || awaits_arbiter)
            && !self.list_members().any(|it| self.endangers_process(state, it));
        self.frozen_since = is_frozen.then(|| self.frozen_since.unwrap_or(now));
        // No vote can overturn the binding entry, so one member that has reproduced it suffices.
        let is_overtaken = self.authority == Authority::Pending
            && self.list_members().any(|it| {
                it.comparison.is_certified
                    && it.condition == Condition::Responsive
                    && it.host.is_arbiter_answering
                    && it.check_succession(self.last_digest) == Some(true)
            });
        self.overtaken_since = is_overtaken.then(|| self.overtaken_since.unwrap_or(now));
        let has_lasted =
            |since: Option<HostTime>, duration| since.is_some_and(|it| now - it >= duration);
        let cause = if self.is_ending() {
            return None;
        } else if self.authority == Authority::Refuted {
            TakeoverCause::ProcessUnusable
        } else if has_lasted(self.overtaken_since, QUORUM_TIMEOUT)
            || has_lasted(self.blocked_since, state.settings.get_silence_timeout())
        {
            TakeoverCause::PrimaryStalled
        } else if self.votes.is_output_disputed() {
            return None;
        } else if has_lasted(self.frozen_since, QUORUM_TIMEOUT) {
            TakeoverCause::QuorumUnavailable
        } else if state.departure.is_some() && now - self.started_at >= 2 * KEEPALIVE_INTERVAL {
            // By now each follower that leaves too has said so.
            TakeoverCause::Departure
        } else if environment.has_lossy_link()
            || (self.slowness.is_slow(now) && now - self.started_at >= MIN_SLOW_EPOCH_DURATION)
        {
            TakeoverCause::PrimarySlow
        } else {
            return None;
        };
        let is_intact = |it: &Progress| {
            it.comparison.is_certified
                && it.comparison.output.is_open()
                && it.comparison.memory.is_open()
        };
        let scan = self.departure_scan.filter(|_| cause == TakeoverCause::Departure);
        // Its successor could not tell that a copy which agrees with this primary is no independent result.
        if scan.is_some() && self.votes.is_memory_disputed() {
            return None;
        }
        // The first follower is the expected successor, even if another has compared its memory sooner.
        let first_follower =
            state.configuration.members.get(1).and_then(|it| self.find_follower(it.replica));
        if scan.zip(first_follower).is_some_and(|(scan, follower)| {
            self.can_verify(follower) && is_intact(follower) && !scan.has_verified(follower)
        }) {
            return None;
        }
        let has_equal_memory = |it: &Progress| match scan {
            Some(scan) if scan.has_copied(it) => self.can_verify(it),
            Some(scan) => is_intact(it) && scan.has_verified(it),
            None => is_intact(it),
        };
        let is_suitable = |member: &Progress| match cause {
            _ if self.has_lost_vote(state, member) => false,
            TakeoverCause::QuorumUnavailable if awaits_arbiter => member.host.is_arbiter_answering,
            TakeoverCause::ProcessUnusable if !member.comparison.is_certified => !self
                .list_members()
                .any(|it| it.is_witness() && it.check_digest(self.last_digest) != Some(false)),
            TakeoverCause::ProcessUnusable | TakeoverCause::PrimaryStalled => true,
            // A copy that has not heard of its certification would hand the match back.
            _ if member.get_process().is_some_and(|it| it.certification_position.is_some()) => {
                false
            }
            _ if !has_equal_memory(member) || !member.host.is_arbiter_answering => false,
            // Without the arbiter, this primary could not replace a follower that leaves.
            TakeoverCause::Departure => {
                let is_staying = |it: &Progress| it.departure.is_none() && self.can_verify(it);
                member.departure.is_none()
                    || !(environment.get_host_report().is_arbiter_answering
                        || self.list_members().any(is_staying))
            }
            // Retransmissions hide the loss from commits, but not from players.
            TakeoverCause::PrimarySlow if environment.has_lossy_link() => {
                member.host.cpu_pressure != CpuPressure::Overloaded
            }
            TakeoverCause::PrimarySlow => {
                member.answered_request_at >= self.slowness.get_start_time()
                    && self.slowness.is_slow_for(now, member.host.cpu_pressure)
            }
            _ => true,
        };
        // The host that a migration names is to have the next backup.
        let target_name = state.departure.as_ref().and_then(Departure::get_host_name);
        let next_member = (state.configuration.members[1..].iter())
            .filter(|it| cause == TakeoverCause::Departure && Some(&*it.host.name) != target_name)
            .find_map(|next| {
                self.choose_successor(state, |it| it.member == *next && is_suitable(it))
            });
        // A primary that receives no message knows only whose host is alive. The heartbeats of a host that has
        // just returned can overtake the answers of its member.
        let find_silent_member = || {
            let mut members = self.list_members().filter(|it| it.condition == Condition::Silent);
            let is_alive = |it: &Progress| now - it.suspected_at >= 2 * KEEPALIVE_INTERVAL;
            let member = members.find(|it| is_suitable(it) && is_alive(it));
            member.filter(|_| cause == TakeoverCause::QuorumUnavailable).map(Progress::get_id)
        };
        let has_failed =
            matches!(cause, TakeoverCause::ProcessUnusable | TakeoverCause::PrimaryStalled);
        let successor = next_member
            .or_else(|| self.choose_successor(state, is_suitable))
            .or_else(find_silent_member)
            .or_else(|| {
                (self.list_members().filter(|_| has_failed))
                    .find(|it| self.endangers_process(state, it))
                    .map(Progress::get_id)
            })
            .or_else(|| self.find_member_with_exit(state).filter(|_| self.is_unrecoverable()));
        successor.map(|successor| (successor, cause))
    }
}
