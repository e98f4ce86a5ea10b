//! Learners, the snapshots that create or repair a follower, and their certification.

use smallvec::SmallVec;
use understudy_protocol::ids::{AgentId, ReplicaId};
use understudy_protocol::records::Member;
use understudy_protocol::replication::{Departure, EntryPosition};
use understudy_protocol::time::HostTime;

use super::drift::Divergence;
use super::membership::Tenure;
use super::progress::{Condition, Progress};
use super::{Authority, Primary};
use crate::detector::PeerHealth;
use crate::quorum::environment::{CopyRequest, Environment, LearnerRequest};
use crate::quorum::snapshot::Snapshot;
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{
    Backoff, KEEPALIVE_INTERVAL, MAX_BACKGROUND_REPAIR_DELAY, MAX_MEMORY_REPAIR_DELAY,
    MAX_URGENT_REPAIR_DELAY, MIN_BACKGROUND_REPAIR_DELAY, MIN_COPY_DELAY, MIN_MEMORY_REPAIR_DELAY,
    MIN_URGENT_REPAIR_DELAY, QUORUM_TIMEOUT, SILENCE_TIMEOUT, VOTE_TIMEOUT,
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
    /// The earliest time of the next search for a host, after one that has found none.
    next_search_at: HostTime,
    urgent_backoff: Backoff,
    background_backoff: Backoff,
    /// Whether the latest search found no host for a learner.
    pub lacks_host: bool,
    /// The latest learner that could not load a snapshot, or the latest member that its host has evicted.
    rejected_learner: Option<ReplicaId>,
    /// The hosts of the latest urgent copies since one was delivered, the latest last. The oldest is forgotten.
    attempted_agents: SmallVec<[AgentId; 4]>,
    /// Whether the latest urgent repair went to a learner.
    has_repaired_learner: bool,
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

    fn record_attempt(&mut self, agent: Option<AgentId>, is_urgent: bool) {
        self.attempted_agents.retain(|it| is_urgent && Some(*it) != agent);
        self.attempted_agents.extend(agent.filter(|_| is_urgent));
        if self.attempted_agents.len() > MAX_FOLLOWER_COUNT {
            self.attempted_agents.remove(0);
        }
    }

    /// Notes that a follower was outvoted.
    pub fn delay_repair(&mut self, now: HostTime, divergence: Divergence) {
        let (min_delay, max_delay) = match divergence {
            Divergence::Memory => (MIN_MEMORY_REPAIR_DELAY, MAX_MEMORY_REPAIR_DELAY),
            _ => (MIN_BACKGROUND_REPAIR_DELAY, MAX_BACKGROUND_REPAIR_DELAY),
        };
        self.background_backoff.record_event(now, min_delay, max_delay);
        if divergence == Divergence::Output {
            self.urgent_backoff.record_event(now, MIN_URGENT_REPAIR_DELAY, MAX_URGENT_REPAIR_DELAY);
        }
    }
}

impl Progress {
    pub(super) fn needs_snapshot(&self) -> bool {
        self.condition == Condition::Responsive
            && (self.is_process_unusable() || self.comparison.is_outvoted())
    }

    fn has_lost_process(&self, environment: &impl Environment) -> bool {
        self.condition == Condition::Responsive
            && self.is_process_missing()
            && !self.comparison.is_outvoted()
            && !self.has_failed_copy
            && self.departure.is_none()
            && environment.get_health(self.member.host.agent) != PeerHealth::Failed
    }

    /// Returns whether no host has had room for a second process for so long that only an overwrite can resume
    /// the match. A process that has merely stalled may resume it, and counts as failed only after `VOTE_TIMEOUT`.
    fn is_overwrite_due(&self, now: HostTime) -> bool {
        let timeout = if self.is_process_unusable() { QUORUM_TIMEOUT } else { VOTE_TIMEOUT };
        self.refused_since.is_some_and(|since| now - since >= timeout)
    }

    /// Returns the host that its request to leave names.
    pub(super) fn get_target_name(&self) -> Option<&str> {
        self.departure.as_ref()?.0.get_host_name()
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
            self.copies.attempted_agents.clear();
            self.insert_learner(now, &target);
        } else {
            (self.copies.current, self.copies.next_attempt_at) = (None, now + KEEPALIVE_INTERVAL);
            self.find_follower_mut(target.replica)
                .into_iter()
                .for_each(|it| it.has_failed_copy = true);
        }
    }

    /// Ends request `id`, for whose process the host of the target has no room.
    pub fn record_refusal(&mut self, now: HostTime, id: u64) {
        let request = self.get_copy_request().filter(|it| it.id == id && it.keeps_process);
        match request.map(|it| (it.target.replica, it.is_urgent)) {
            Some((replica, true)) => {
                if let Some(follower) = self.find_follower_mut(replica) {
                    follower.refused_since.get_or_insert(now);
                }
            }
            Some((_, false)) => self.copies.delay_repair(now, Divergence::Memory),
            None => {}
        }
        self.finish_copy(now, id, false);
    }

    pub fn cancel_copy(&mut self, id: u64) {
        self.copies.current.take_if(|copy| copy.request.id == id);
    }

    pub fn request_replacement(
        &mut self,
        now: HostTime,
        replica: ReplicaId,
        departure: &Departure,
    ) {
        let Some(follower) = self.find_follower_mut(replica) else { return };
        let (current, requested_at) =
            follower.departure.get_or_insert_with(|| (departure.clone(), now));
        if current == departure {
            *requested_at = now;
        }
        // As a member, it would exceed the capacity of its host again.
        if *departure == Departure::Eviction {
            self.copies.rejected_learner = Some(replica);
        }
    }

    pub fn are_members_stable(&self) -> bool {
        self.can_move_member() && !self.followers.iter().any(|it| self.is_learner(it))
    }

    pub fn can_move_member(&self) -> bool {
        self.copies.current.is_none()
            && self.change.is_none()
            && (self.followers.iter())
                .filter(|it| !(self.is_learner(it) && it.has_host_failed))
                .all(|it| !self.is_learner(it) && self.can_verify(it) && it.departure.is_none())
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
        let rival_copy = (self.copies.current.as_ref())
            .filter(|copy| !is_target && shares_host(&copy.request.target));
        let (has_rival, rival_stage) = (rival_copy.is_some(), rival_copy.map(|copy| copy.stage));
        if rival_stage.is_some_and(|stage| stage != Stage::Requested) {
            return self.find_follower(member.replica).is_some();
        }
        let is_needed = self.count_working_followers() + 1 < state.settings.member_count
            && self.copies.rejected_learner != Some(member.replica)
            && !shares_host(&state.identity)
            && !self
                .followers
                .iter()
                .any(|it| it.condition != Condition::Gone && shares_host(&it.member));
        // A new copy on its host waits for it to leave, and would take longer than its log.
        self.copies.current.take_if(|_| has_rival && is_needed);
        (is_target || is_needed || self.find_follower(member.replica).is_some())
            && self.insert_learner(now, member)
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
    /// That does not matter if the snapshot has the same result.
    pub(super) fn may_overwrite(&self, state: &ReplicaState, follower: &Progress) -> bool {
        let has_result = |position: EntryPosition| {
            let digest =
                state.log.find_digest(position.offset).filter(|it| it.position == position);
            position <= state.released.map(|it| it.position).unwrap_or_default()
                || (digest.zip(state.process.as_ref()))
                    .is_some_and(|(digest, process)| process.has_reproduced(&digest.entry))
        };
        // The adopted records may make a drifted process fail, although it has reproduced the binding entry.
        if follower.is_ahead_of_log() && !self.has_run_adopted_log(state) {
            return false;
        }
        // A copy discards the process as the log would, unless it is the last.
        if self.awaits_probe_step(state, follower)
            && !self.is_last_successor(state, follower.get_id())
        {
            return false;
        }
        let attested = follower.execution.map(|it| it.attestations.get_latest());
        follower.is_process_missing()
            || attested.is_some_and(|it| it.epoch == state.get_epoch() || has_result(it))
            || self.find_quorum_value(u64::MAX, Progress::get_matched_offset) >= self.start_offset
    }

    /// Returns whether the process of `replica` can continue from the output that players have seen, and that of
    /// no other responsive member can. The match is lost if this primary fails while it is overwritten.
    fn is_last_successor(&self, state: &ReplicaState, replica: ReplicaId) -> bool {
        let binding = self.find_binding_digest(state);
        let can_continue = |it: &Progress| {
            it.check_digest(binding)
                .unwrap_or_else(|| !it.is_process_unusable() && it.comparison.output.is_open())
        };
        // A process that is ahead of the log verifies nothing, but can still take over.
        let is_ahead =
            |it: &Progress| it.is_ahead_of_log() && it.check_succession(binding) != Some(false);
        self.list_members().any(|it| it.get_id() == replica && (can_continue(it) || is_ahead(it)))
            && !self.list_members().any(|it| {
                it.get_id() != replica && it.condition == Condition::Responsive && can_continue(it)
            })
    }

    /// Lists the followers that need no successor.
    fn list_staying_followers(
        &self,
        now: HostTime,
        state: &ReplicaState,
        is_urgent: bool,
    ) -> impl Iterator<Item = &Progress> {
        // A silent member probably returns, so it is replaced only once it has expired or players wait.
        (self.followers.iter())
            .filter(move |it| !is_urgent || !it.needs_snapshot() || self.may_overwrite(state, it))
            .filter(move |follower| match self.describe_candidate(now, follower).tenure {
                Some(Tenure::Staying) if !is_urgent => follower.condition != Condition::Stalled,
                None if follower.departure.is_some() => false,
                None if !is_urgent && follower.condition == Condition::Silent => {
                    now - follower.last_received_at < MIN_COPY_DELAY
                }
                None | Some(Tenure::Staying) => follower.condition == Condition::Responsive,
                Some(Tenure::Replaceable(_) | Tenure::Expired) => false,
            })
    }

    fn count_vacancies(&self, now: HostTime, state: &ReplicaState, is_urgent: bool) -> usize {
        // The record of a new match is created with its first follower.
        let member_count = if state.is_stored() { state.settings.member_count } else { 2 };
        member_count.saturating_sub(self.list_staying_followers(now, state, is_urgent).count() + 1)
    }

    /// Returns a member that waits for a copy on the host that it has named. An urgent copy goes there only
    /// if it would otherwise overwrite that member, since a program that always drifts gets no other copy.
    fn find_migrating_member(&self, state: &ReplicaState, is_urgent: bool) -> Option<&Progress> {
        let has_replica = |name: &str| {
            self.list_peers().chain([&state.identity]).any(|peer| peer.host.name == name)
        };
        self.list_members()
            .filter(|it| !is_urgent || it.needs_snapshot())
            .find(|it| it.get_target_name().is_some_and(|name| !has_replica(name)))
    }

    /// Returns a member that any learner may replace, and for which none exists yet. A drain comes first.
    fn find_member_without_successor(
        &self,
        now: HostTime,
        state: &ReplicaState,
    ) -> Option<&Progress> {
        let mut departing: SmallVec<[_; 4]> = (self.list_members())
            .filter(|it| self.describe_candidate(now, it).tenure == Some(Tenure::Replaceable(None)))
            .collect();
        departing.sort_by_key(|it| !matches!(it.departure, Some((Departure::Drain, _))));
        let learners = (self.list_staying_followers(now, state, false))
            .filter(|it| !self.quorum.current.contains(it.get_id()));
        departing.get(learners.count()).copied()
    }

    /// Returns whether `follower` is a learner that has drifted, and for which the record has a vacancy. If the
    /// program keeps drifting, only an urgent repair lets it verify, and so become a member.
    fn is_drifted_candidate(
        &self,
        now: HostTime,
        state: &ReplicaState,
        follower: &Progress,
    ) -> bool {
        let staying_members =
            self.list_members().filter(|it| match self.describe_candidate(now, it).tenure {
                Some(Tenure::Replaceable(Some(target))) => target != follower.get_id(),
                tenure => tenure == Some(Tenure::Staying),
            });
        self.is_learner(follower)
            && follower.comparison.is_output_outvoted()
            && follower.departure.is_none()
            && staying_members.count() + 1 < state.settings.member_count
    }

    fn needs_learner(&self, now: HostTime, state: &ReplicaState, is_urgent: bool) -> bool {
        self.count_vacancies(now, state, is_urgent) > 0
            || self.find_migrating_member(state, is_urgent).is_some()
    }

    /// Returns a learner on a named host, or else one for a vacancy.
    fn search_learner(
        &mut self,
        now: HostTime,
        state: &ReplicaState,
        environment: &mut impl Environment,
        is_urgent: bool,
    ) -> Option<Member> {
        let mut choose_learner = |replaced: Option<&Progress>| {
            let existing = self.followers.iter().filter(|it| it.condition != Condition::Gone);
            let staying = (self.list_staying_followers(now, state, is_urgent))
                .filter(|it| Some(it.get_id()) != replaced.map(Progress::get_id));
            let excluded: SmallVec<[_; 8]> =
                existing.map(|it| &it.member).chain([&state.identity]).collect();
            let staying: SmallVec<[_; 8]> =
                [&state.identity].into_iter().chain(staying.map(|it| &it.member)).collect();
            environment.choose_learner(&LearnerRequest {
                excluded: &excluded,
                staying: &staying,
                replaced: replaced.and_then(|it| Some((&it.member, &it.departure.as_ref()?.0))),
                member_index: (replaced
                    .and_then(|it| state.configuration.find_member_index(it.get_id())))
                .unwrap_or(staying.len()),
                is_urgent,
            })
        };
        let migrating = self.find_migrating_member(state, is_urgent);
        let vacancy_count = self.count_vacancies(now, state, is_urgent);
        let departing = self
            .find_member_without_successor(now, state)
            .filter(|_| !is_urgent && vacancy_count > 0);
        let learner = (migrating.and_then(|it| choose_learner(Some(it))))
            .or_else(|| choose_learner(Some(departing?)))
            .or_else(|| {
                (vacancy_count > departing.iter().count()).then(|| choose_learner(None))?
            });
        if let Some(member) =
            departing.map(Progress::get_id).and_then(|it| self.find_follower_mut(it))
        {
            member.lacks_successor_host = learner.is_none();
        }
        self.copies.lacks_host = learner.is_none();
        if learner.is_none() {
            self.copies.next_search_at =
                now + if is_urgent { KEEPALIVE_INTERVAL } else { SILENCE_TIMEOUT };
        }
        learner
    }

    fn drop_learners(&mut self, now: HostTime, state: &ReplicaState) {
        let working_members = (self.list_members())
            .filter(|it| self.can_verify(it) && it.departure.is_none() && !it.has_failed_copy);
        let is_full = working_members.count() + 1 >= state.settings.member_count
            && !self.can_absent_voters_prevail();
        // Two members have no majority, so a dispute between them does not wait for a silent former member.
        let is_disputed_pair = state.settings.member_count == 2
            && self.votes.is_output_disputed()
            && self.list_members().any(|it| it.condition == Condition::Responsive);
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
            let is_expired = follower.unresponsive_since.is_some()
                && (now - follower.last_received_at >= VOTE_TIMEOUT
                    || (follower.has_host_failed && state.absences.is_overdue(follower.get_id())));
            !(is_surplus
                || (is_disputed_pair && follower.condition == Condition::Silent)
                || is_expired
                || follower.condition == Condition::Gone
                || *rejected_learner == Some(follower.get_id()))
        });
    }

    /// Returns whether players wait for a copy, since not even a learner that stays can verify.
    pub(super) fn lacks_any_verifier(&self) -> bool {
        !self
            .followers
            .iter()
            .any(|it| self.can_verify(it) && (it.departure.is_none() || !self.is_learner(it)))
    }

    /// Returns whether several members answer, and the log reaches none. It would not reach a new copy
    /// either, so the hand-over gets time to succeed while they are still members.
    fn is_log_undeliverable(&self, now: HostTime) -> bool {
        self.list_members().count() >= 2
            && self.frozen_since.is_none_or(|since| now - since < 2 * QUORUM_TIMEOUT)
            && self.list_members().all(|it| {
                it.condition == Condition::Silent
                    && !it.has_host_failed
                    && now - it.last_received_at < 2 * KEEPALIVE_INTERVAL
            })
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
                // A follower that returns without its process has most pages, so its repair is shorter.
                || (stage == Stage::Requested
                    && !copy.request.is_in_place
                    && self.followers.iter().any(|it| it.has_lost_process(&*environment) && self.may_overwrite(state, it)))
                || (stage == Stage::Requested && self.authority == Authority::Refuted)
                || match (stage, follower) {
                    (Stage::Delivered(_, delivered_at), _) => {
                        now - delivered_at > 2 * SILENCE_TIMEOUT
                    }
                    (_, Some(follower)) => {
                        copy.request.is_in_place
                            && !follower.needs_snapshot()
                            && follower.condition != Condition::Stalled
                    }
                    (_, None) => {
                        // A large snapshot pauses this primary, and a silent learner then seems to be back.
                        let has_paused = stage != Stage::Requested
                            && self.delayed_at > HostTime(0)
                            && now - self.delayed_at < 2 * MIN_COPY_DELAY;
                        copy.request.is_in_place
                            || !(has_paused || self.needs_learner(now, state, is_urgent))
                    }
                };
            self.copies.current.take_if(|_| is_over);
        }
        // The first report of the new process makes it a verifier, which changes `is_urgent`.
        let is_urgent = self.lacks_any_verifier();
        if self.copies.current.is_none()
            && now >= self.copies.next_attempt_at
            && self.may_copy(state)
            && (is_urgent || !self.votes.is_memory_disputed())
        {
            self.start_copy(now, state, environment, is_urgent);
        }
        let keeps_process = (self.copies.current.as_ref())
            .and_then(|copy| self.find_follower(copy.request.target.replica))
            .is_some_and(|it| {
                self.is_last_successor(state, it.get_id()) && !it.is_overwrite_due(now)
            });
        if let Some(Copy { request, .. }) = &mut self.copies.current {
            (request.is_urgent, request.keeps_process) = (is_urgent, keeps_process);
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
        let targets: SmallVec<[_; 8]> = (self.followers.iter())
            .filter(|it| environment.get_health(it.member.host.agent) != PeerHealth::Failed)
            .filter(|it| self.may_overwrite(state, it))
            .collect();
        // A learner verifies only after a claim, so it takes turns with the members.
        let is_learner_turn = is_urgent
            && !self.copies.has_repaired_learner
            && environment.get_host_report().is_arbiter_answering;
        let repairable = (targets.iter().copied())
            .filter(|it| it.needs_snapshot() && (is_urgent || it.departure.is_none()))
            .filter(|it| {
                is_repair_due
                    || !it.comparison.is_outvoted()
                    || self.departure_scan.is_some_and(|scan| !scan.has_copied(it))
            })
            .min_by_key(|it| {
                let is_last = self.is_last_successor(state, it.get_id());
                let has_turn = is_learner_turn && self.is_drifted_candidate(now, state, it);
                (
                    it.has_failed_copy,
                    it.departure.is_some(),
                    !has_turn,
                    self.is_learner(it),
                    is_last,
                )
            });
        let describe_repair = |follower: &Progress| {
            (follower.member.clone(), Some(follower.execution.map(|it| it.snapshot_count)))
        };
        // A copy to a new host would at once give way to the repair of a lost process.
        let has_departure = is_urgent
            && !targets.iter().any(|it| it.has_lost_process(&*environment))
            && self.list_members().any(|it| it.departure.is_some() && it.needs_snapshot());
        let should_search = (has_departure || repairable.is_none_or(|it| it.has_failed_copy))
            && now >= self.copies.next_search_at
            && !self.is_log_undeliverable(now)
            && if is_urgent { is_repair_due } else { !self.may_get_offer(now) }
            && self.needs_learner(now, state, is_urgent);
        let mut target = repairable.map(describe_repair);
        // Without another host, a new process replaces one that hangs.
        let stalled = targets.into_iter().find(|it| {
            it.condition == Condition::Stalled
                && (is_urgent
                    || (self.is_learner(it) && it.departure.is_none() && self.is_expendable(it)))
        });
        let stalled = stalled.map(describe_repair);
        if should_search {
            let learner = self.search_learner(now, state, environment, is_urgent);
            // The targets take turns, so that one whose transfers stall does not hide the others.
            let targets = [learner.map(|it| (it, None)), target, stalled].into_iter().flatten();
            let agents = &self.copies.attempted_agents;
            target = targets
                .min_by_key(|(member, _)| agents.iter().position(|it| *it == member.host.agent));
        }
        self.copies.record_attempt(target.as_ref().map(|(member, _)| member.host.agent), is_urgent);
        if let Some((member, _)) = target.as_ref().filter(|_| is_urgent) {
            self.copies.has_repaired_learner = !self.quorum.is_possible_member(member.replica);
        }
        if let Some(follower) = target.as_ref().and_then(|it| self.find_follower_mut(it.0.replica))
        {
            follower.copy_requested_at.get_or_insert(now);
        }
        self.copies.current = target.map(|(target, snapshot_count)| Copy {
            request: CopyRequest {
                id: state.random.u64(..),
                target,
                is_in_place: snapshot_count.is_some(),
                keeps_process: false,
                is_urgent,
            },
            stage: Stage::Requested,
            snapshot_count: snapshot_count.flatten(),
        });
    }
}
