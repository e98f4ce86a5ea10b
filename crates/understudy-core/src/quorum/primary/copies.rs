//! Learners, the snapshots that create or repair a follower, and their certification.

use smallvec::SmallVec;
use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::records::Member;
use understudy_protocol::replication::Departure;
use understudy_protocol::time::HostTime;

use super::drift::Divergence;
use super::membership::Tenure;
use super::progress::{Condition, Progress};
use super::{Authority, Primary};
use crate::detector::PeerHealth;
use crate::quorum::environment::{CopyRequest, Environment};
use crate::quorum::snapshot::Snapshot;
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{
    Backoff, KEEPALIVE_INTERVAL, MAX_BACKGROUND_REPAIR_DELAY, MAX_MEMORY_REPAIR_DELAY,
    MAX_URGENT_REPAIR_DELAY, MIN_BACKGROUND_REPAIR_DELAY, MIN_URGENT_REPAIR_DELAY, SILENCE_TIMEOUT,
    VOTE_TIMEOUT,
};

/// The bound on members and learners besides the primary. The oldest silent learner gives way.
const MAX_FOLLOWER_COUNT: usize = 7;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The driver may copy pages while the match plays.
    Requested,
    /// The snapshot is taken. The log is retained after this offset.
    Sending(u64),
    /// The target has loaded the snapshot at this time, and its report is awaited.
    Delivered(u64, HostTime),
}

#[derive(Debug)]
struct Copy {
    request: CopyRequest,
    stage: Stage,
    /// The `snapshot_count` of the target before the copy.
    snapshot_count: Option<u32>,
}

#[derive(Debug, Default)]
pub(super) struct Copies {
    current: Option<Copy>,
    next_attempt_at: HostTime,
    urgent_backoff: Backoff,
    background_backoff: Backoff,
    /// Whether the latest search found no host for a learner.
    pub lacks_host: bool,
    /// The latest learner that could not load a snapshot.
    rejected_learner: Option<ReplicaId>,
    /// Whether the driver has asked for the first follower of a new match.
    is_start_requested: bool,
}

impl Copies {
    pub fn get_snapshot_offset(&self) -> Option<u64> {
        match self.current.as_ref()?.stage {
            Stage::Requested => None,
            Stage::Sending(offset) | Stage::Delivered(offset, _) => Some(offset),
        }
    }

    /// Returns whether a snapshot for `replica` is under way. It must confirm no later step.
    pub fn is_overwriting(&self, replica: ReplicaId) -> bool {
        (self.current.as_ref())
            .is_some_and(|it| it.request.target.replica == replica && it.stage != Stage::Requested)
    }

    /// Notes that a follower was outvoted.
    pub fn delay_repair(&mut self, now: HostTime, divergence: Divergence) {
        let max_delay = if divergence == Divergence::Memory {
            MAX_MEMORY_REPAIR_DELAY
        } else {
            MAX_BACKGROUND_REPAIR_DELAY
        };
        self.background_backoff.record_event(now, MIN_BACKGROUND_REPAIR_DELAY, max_delay);
        if divergence == Divergence::Output {
            self.urgent_backoff.record_event(now, MIN_URGENT_REPAIR_DELAY, MAX_URGENT_REPAIR_DELAY);
        }
    }
}

impl Progress {
    fn needs_snapshot(&self) -> bool {
        self.condition == Condition::Responsive
            && (self.is_process_unusable() || self.comparison.is_outvoted())
    }

    /// Returns whether its memory digests can certify a copy of the primary.
    pub(super) fn is_witness(&self) -> bool {
        self.is_voter() && self.condition == Condition::Responsive && !self.comparison.is_outvoted()
    }
}

impl Primary {
    pub fn request_first_follower(&mut self) {
        self.copies.is_start_requested = true;
    }

    pub fn get_copy_request(&self) -> Option<&CopyRequest> {
        let copy = self.copies.current.as_ref()?;
        (!matches!(copy.stage, Stage::Delivered(..))).then_some(&copy.request)
    }

    pub fn create_snapshot(&mut self, state: &ReplicaState, id: u64) -> Option<Snapshot> {
        let process =
            state.process.as_ref().filter(|it| it.is_idle() && it.preempted_step.is_none())?;
        if !self.may_copy(state) {
            return None;
        }
        let copy = self
            .copies
            .current
            .as_mut()
            .filter(|it| it.request.id == id && it.stage == Stage::Requested)?;
        let snapshot = Snapshot::new(state, process);
        copy.stage = Stage::Sending(snapshot.get_start_offset());
        Some(snapshot)
    }

    pub fn finish_copy(&mut self, now: HostTime, id: u64, is_delivered: bool) {
        let Some(copy) = self.copies.current.as_mut().filter(|copy| copy.request.id == id) else {
            return;
        };
        let target = copy.request.target.clone();
        if let (Stage::Sending(offset), true) = (copy.stage, is_delivered) {
            copy.stage = Stage::Delivered(offset, now);
            self.insert_learner(now, &target);
        } else {
            (self.copies.current, self.copies.next_attempt_at) = (None, now + KEEPALIVE_INTERVAL);
            self.find_follower_mut(target.replica)
                .into_iter()
                .for_each(|it| it.has_failed_copy = true);
        }
    }

    fn is_learner(&self, follower: &Progress) -> bool {
        !self.quorum.is_possible_member(follower.get_id())
    }

    fn insert_learner(&mut self, now: HostTime, member: &Member) -> bool {
        if self.find_follower(member.replica).is_some() {
            return true;
        }
        let silent_index = self
            .followers
            .iter()
            .position(|it| self.is_learner(it) && it.condition != Condition::Responsive);
        if let Some(index) = silent_index.filter(|_| self.followers.len() >= MAX_FOLLOWER_COUNT) {
            self.followers.remove(index);
        }
        let has_capacity = self.followers.len() < MAX_FOLLOWER_COUNT;
        self.followers.extend(has_capacity.then(|| Progress::new(now, member.clone())));
        has_capacity
    }

    /// Returns the number of followers that work and stay.
    fn count_working_followers(&self) -> usize {
        self.followers
            .iter()
            .filter(|it| it.condition == Condition::Responsive && it.departure.is_none())
            .count()
    }

    /// Handles the offer of a replica that is no member, and returns whether it is a follower now.
    pub(super) fn accept_learner(
        &mut self,
        now: HostTime,
        state: &ReplicaState,
        member: &Member,
    ) -> bool {
        let is_target = self.copies.current.as_ref().is_some_and(|it| it.request.target == *member);
        let shares_host = |other: &Member| other.host.name == member.host.name;
        if !is_target
            && self.copies.current.as_ref().is_some_and(|it| shares_host(&it.request.target))
        {
            return self.find_follower(member.replica).is_some();
        }
        let is_needed = self.count_working_followers() + 1 < state.settings.member_count
            && self.copies.rejected_learner != Some(member.replica)
            && !shares_host(&state.identity)
            && !self
                .followers
                .iter()
                .any(|it| it.condition != Condition::Gone && shares_host(&it.member));
        (is_target || is_needed || self.find_follower(member.replica).is_some())
            && self.insert_learner(now, member)
    }

    /// Certifies each copy whose whole memory has matched that of a witness, or for which none is left.
    pub(super) fn certify_copies(&mut self, state: &ReplicaState) {
        if self.votes.is_output_disputed() || self.authority != Authority::Established {
            return;
        }
        // A program that has ended computes no memory digest, and reads its memory no more.
        let has_ended = state.find_released_exit().is_some();
        for index in 0..self.followers.len() {
            let copy = &self.followers[index];
            if copy.comparison.is_certified
                || !copy.comparison.memory.is_open()
                || copy.comparison.output.get_equal_step().is_none()
            {
                continue;
            }
            let end = copy.get_process().and_then(|process| process.certification_position);
            let has_matched = |follower: &Progress| follower.comparison.verified_position >= end;
            let mut witnesses = self.followers.iter().filter(|it| it.is_witness()).peekable();
            self.followers[index].comparison.is_certified = has_ended
                || witnesses.peek().is_none()
                || (has_matched(copy) && witnesses.any(has_matched));
        }
    }

    /// Returns whether a copy waits for further memory digests.
    pub fn needs_memory_scan(&self, state: &ReplicaState) -> bool {
        let position = state
            .process
            .as_ref()
            .and_then(|it| it.history.memory_digests.back())
            .map(|it| it.position);
        !self.votes.is_memory_disputed()
            && self.followers.iter().any(|follower| {
                !follower.comparison.is_certified
                    && !follower.comparison.is_outvoted()
                    && follower.get_process().is_some_and(|it| it.certification_position > position)
            })
    }

    /// The record shows an undecided vote before its winner overwrites the other results.
    fn may_copy(&self, state: &ReplicaState) -> bool {
        self.authority == Authority::Established
            && !self.votes.is_output_disputed()
            && (self.counts.undecided_count == state.configuration.counts.undecided_count
                || !state.is_stored())
            && (self.copies.is_start_requested || state.configuration.members.len() > 1)
            && !self.is_ending()
    }

    /// Returns whether a snapshot may replace the process of `follower`. Until the start entry is
    /// committed, a later primary can adopt an entry that only the process of its verifier has reproduced.
    fn may_overwrite(&self, state: &ReplicaState, follower: &Progress) -> bool {
        let attested_epoch = follower.execution.map(|it| it.attestations.get_latest().epoch);
        follower.is_process_missing()
            || attested_epoch.is_some_and(|epoch| epoch == Epoch(0) || epoch == state.get_epoch())
            || self.find_quorum_value(u64::MAX, Progress::get_matched_offset) >= self.start_offset
    }

    /// Returns whether a new learner is needed, and on which host if that is prescribed.
    fn find_vacancy(
        &self,
        now: HostTime,
        state: &ReplicaState,
        is_urgent: bool,
    ) -> Option<Option<&str>> {
        let named_host = self.list_members().find_map(|member| match &member.departure {
            Some((Departure::Migration(Some(name)), _)) => Some(name.as_str()),
            _ => None,
        });
        if named_host.is_some_and(|name| !self.list_peers().any(|peer| peer.host.name == name))
            && !is_urgent
        {
            return Some(named_host);
        }
        // A silent member probably returns, so it is replaced only once it has expired or players wait.
        let staying_count = (self.followers.iter())
            .filter(|it| !is_urgent || !it.needs_snapshot() || self.may_overwrite(state, it))
            .filter(|follower| match self.describe_candidate(now, follower).tenure {
                Some(Tenure::Staying) if !is_urgent => true,
                None if follower.departure.is_some() => false,
                None | Some(Tenure::Staying) => follower.condition == Condition::Responsive,
                Some(Tenure::Replaceable(_) | Tenure::Expired) => false,
            })
            .count();
        // The record of a new match is created with its first follower.
        let member_count = if state.is_stored() { state.settings.member_count } else { 2 };
        (staying_count + 1 < member_count).then_some(None)
    }

    fn drop_learners(&mut self, now: HostTime, state: &ReplicaState) {
        let working_members =
            self.list_members().filter(|it| self.can_verify(it) && it.departure.is_none());
        let is_full = working_members.count() + 1 >= state.settings.member_count;
        let (quorum, rejected_learner) = (self.quorum, &mut self.copies.rejected_learner);
        self.followers.retain(|follower| {
            if quorum.is_possible_member(follower.get_id()) {
                return true;
            }
            if follower.has_failed_copy
                || follower.unresponsive_since.is_some_and(|since| now - since >= VOTE_TIMEOUT)
                    && follower.condition == Condition::Stalled
            {
                *rejected_learner = Some(follower.get_id());
            }
            // A removed member gets the configuration first, and a silent one may return for a vote.
            let is_informed = follower.revision == Some(state.configuration.revision);
            let is_surplus =
                is_full && (is_informed || follower.condition != Condition::Responsive);
            let is_expired =
                follower.unresponsive_since.is_some() && now - follower.heard_at >= VOTE_TIMEOUT;
            !(is_surplus
                || is_expired
                || follower.condition == Condition::Gone
                || *rejected_learner == Some(follower.get_id()))
        });
    }

    /// Returns whether players wait for a copy, since not even a learner that stays can verify.
    fn lacks_any_verifier(&self) -> bool {
        !self
            .followers
            .iter()
            .any(|it| self.can_verify(it) && (it.departure.is_none() || !self.is_learner(it)))
    }

    /// Ends the copy that is complete or futile, and requests the next.
    pub(super) fn update_copies(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
    ) {
        if self.copies.current.is_none() && self.is_settled(state) {
            self.copies.lacks_host = false;
            return;
        }
        self.drop_learners(now, state);
        let is_urgent = self.lacks_any_verifier();
        if let Some(copy) = &self.copies.current {
            let (target, stage) = (&copy.request.target, copy.stage);
            let follower = self.find_follower(target.replica);
            let is_over = follower.and_then(|it| it.execution).map(|it| it.snapshot_count)
                > copy.snapshot_count
                || environment.get_health(target.host.agent) == PeerHealth::Failed
                || match (stage, follower) {
                    (Stage::Delivered(_, delivered_at), _) => {
                        now - delivered_at > 2 * SILENCE_TIMEOUT
                    }
                    (_, Some(follower)) => copy.request.is_in_place && !follower.needs_snapshot(),
                    (_, None) => {
                        copy.request.is_in_place
                            || self.find_vacancy(now, state, is_urgent).is_none()
                    }
                };
            self.copies.current.take_if(|_| is_over);
        }
        // The first report of the new process makes it a verifier, which changes `is_urgent`.
        let is_urgent = self.lacks_any_verifier();
        if let Some(copy) = &mut self.copies.current {
            copy.request.is_urgent = is_urgent;
        } else if now >= self.copies.next_attempt_at
            && self.may_copy(state)
            && (is_urgent || !self.votes.is_memory_disputed())
        {
            self.start_copy(now, state, environment, is_urgent);
        }
    }

    fn start_copy(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
        is_urgent: bool,
    ) {
        // The first answer of a follower on a live host may make the copy unnecessary.
        if self
            .followers
            .iter()
            .any(|it| it.execution.is_none() && it.condition == Condition::Responsive)
        {
            return;
        }
        let backoff =
            if is_urgent { &self.copies.urgent_backoff } else { &self.copies.background_backoff };
        let is_repair_due = now >= backoff.ends_at;
        let repairable = (self.followers.iter())
            .filter(|it| self.may_overwrite(state, it))
            .filter(|it| it.needs_snapshot() && (is_urgent || it.departure.is_none()))
            .filter(|it| is_repair_due || !it.comparison.is_outvoted())
            .min_by_key(|it| (it.has_failed_copy, self.is_learner(it), it.departure.is_some()));
        let mut new_learner = None;
        if repairable.is_none_or(|follower| follower.has_failed_copy)
            && (is_repair_due || !is_urgent)
            && let Some(host_name) = self.find_vacancy(now, state, is_urgent)
        {
            let existing = self.followers.iter().filter(|it| it.condition != Condition::Gone);
            let excluded: SmallVec<[_; 8]> =
                existing.map(|it| &it.member).chain([&state.identity]).collect();
            new_learner = Some(environment.choose_learner(&excluded, host_name));
        }
        let lacks_host = new_learner.as_ref().map(Option::is_none);
        let target = match (new_learner.flatten(), repairable) {
            (Some(member), _) => Some((member, None)),
            (None, follower) => follower
                .map(|it| (it.member.clone(), Some(it.execution.map(|it| it.snapshot_count)))),
        };
        self.copies.lacks_host = lacks_host.unwrap_or(self.copies.lacks_host);
        if lacks_host == Some(true) {
            self.copies.next_attempt_at =
                now + if is_urgent { KEEPALIVE_INTERVAL } else { SILENCE_TIMEOUT };
        }
        self.copies.current = target.map(|(target, snapshot_count)| Copy {
            request: CopyRequest {
                id: state.random.u64(..),
                target,
                is_in_place: snapshot_count.is_some(),
                is_urgent,
            },
            stage: Stage::Requested,
            snapshot_count: snapshot_count.flatten(),
        });
    }
}
