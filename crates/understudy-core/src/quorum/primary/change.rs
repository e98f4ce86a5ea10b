//! The writes of a primary to the record: members, counters, the end, and a new generation.

use smallvec::SmallVec;
use understudy_protocol::ids::{ReplicaId, Revision, Step};
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::replication::{Configuration, Departure, RecordState};
use understudy_protocol::time::HostTime;

use super::membership::{Candidate, Capability, Tenure, plan_members, retain_verifiers};
use super::progress::{Condition, Progress};
use super::{Authority, Primary};
use crate::quorum::environment::{ArbiterOperation, Claim, End, Environment};
use crate::quorum::log::LoggedDigest;
use crate::quorum::members::MemberSet;
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{
    KEEPALIVE_INTERVAL, MAX_RETRY_DELAY, RENEWAL_INTERVAL, RIVALRY_DELAY, SILENCE_TIMEOUT,
    SLOW_TAKEOVER_TIME,
};

/// The one change in progress. `quorum.proposed` has its members, if they differ.
#[derive(Debug)]
pub(super) enum Change {
    /// Nothing has been sent. A commit quorum of the proposed members must hold `required_offset`, and
    /// one of them must reproduce `digest`.
    Preparing { started_at: HostTime, required_offset: u64, digest: Option<LoggedDigest> },
    /// The claim may be stored. Only a later record ends this state.
    Claiming(Box<Claim>),
}

impl Primary {
    fn get_claimed_end(&self) -> Option<End> {
        if let Some(Change::Claiming(claim)) = &self.change { claim.end } else { None }
    }

    pub fn is_claiming(&self) -> bool {
        matches!(self.change, Some(Change::Claiming(_)))
    }

    /// Returns whether the record may have an end. Nothing is released or sent from then on.
    pub fn is_ending(&self) -> bool {
        self.get_claimed_end().is_some()
    }

    /// Returns the step that `replica` must run for the change in progress.
    pub(super) fn get_step_for_change(&self, replica: ReplicaId) -> Step {
        match (&self.change, self.quorum.proposed) {
            (_, Some(members))
                if members.contains(replica) && self.quorum.is_replacing_only_follower() =>
            {
                self.last_digest.map_or(Step(0), |digest| digest.entry.step)
            }
            (Some(Change::Preparing { digest: Some(digest), .. }), Some(members))
                if members.contains(replica) =>
            {
                digest.entry.step
            }
            _ => Step(0),
        }
    }

    /// Gives up the change in progress, unless its claim may have been sent.
    pub(super) fn cancel_preparation(&mut self) {
        if matches!(self.change, Some(Change::Preparing { .. })) {
            (self.change, self.quorum.proposed) = (None, None);
        }
    }

    /// Ends the change in progress, since a later configuration of this epoch is stored.
    pub fn record_configuration(&mut self, now: HostTime, state: &ReplicaState) {
        for member in &state.configuration.members[1..] {
            if self.find_follower(member.replica).is_none() {
                self.followers.push(Progress::new(now, member.clone()));
            }
        }
        (self.change, self.quorum.current, self.quorum.proposed) =
            (None, state.get_members(), None);
        (self.required_time, self.stored_at) = (now, now);
    }

    pub(super) fn has_commit_quorum(&self) -> bool {
        self.find_quorum_value(true, Progress::can_store_log)
    }

    pub(super) fn has_verifier(&self) -> bool {
        self.list_members().any(|member| self.can_verify(member))
    }

    /// Returns whether output can be released with the present members.
    pub fn is_protected(&self) -> bool {
        self.authority == Authority::Established
            && self.has_commit_quorum()
            && self.has_verifier()
            && !self.votes.is_output_disputed()
    }

    /// Returns whether the match has all its copies, and nothing is left to repair. A former member that
    /// is silent may still be kept for a vote.
    pub fn has_all_copies(&self, state: &ReplicaState) -> bool {
        self.change.is_none()
            && self.counts == state.configuration.counts
            && state.configuration.members.len() >= state.settings.member_count
            && self.followers.iter().all(|follower| {
                match self.quorum.current.contains(follower.get_id()) {
                    true => {
                        self.can_verify(follower)
                            && follower.comparison.memory.is_open()
                            && follower.departure.is_none()
                    }
                    false => follower.condition == Condition::Silent,
                }
            })
    }

    /// Returns whether the match has all its copies, and no learner.
    pub(super) fn is_settled(&self, state: &ReplicaState) -> bool {
        self.followers.len() + 1 == state.configuration.members.len() && self.has_all_copies(state)
    }

    pub(super) fn describe_candidate(&self, now: HostTime, follower: &Progress) -> Candidate {
        let is_member = self.quorum.current.contains(follower.get_id());
        // A copy can reach a restarted host before that has reported its earlier member as gone.
        let shares_host = |member: &Progress| {
            member.condition != Condition::Gone
                && member.member.host.name == follower.member.host.name
        };
        let is_eligible = is_member
            || (follower.comparison.output.get_equal_step().is_some()
                && follower.departure.is_none()
                && !self.list_members().any(shares_host));
        let capability = match follower.condition {
            _ if !follower.can_store_log() => Capability::Nothing,
            Condition::Stalled => Capability::Storage,
            _ if self.can_verify(follower) && is_eligible => Capability::Verification,
            _ => Capability::Repairable,
        };
        let is_expired = follower.condition == Condition::Gone
            || follower.has_failed_copy
            || follower.unresponsive_since.is_some_and(|since| now - since >= self.removal_delay);
        let tenure = match follower.departure.as_ref().map(|(departure, _)| departure) {
            _ if is_expired => Tenure::Expired,
            None => Tenure::Staying,
            Some(Departure::Eviction) => Tenure::Expired,
            // One without a usable process is not repaired, and such repairs can delay every search.
            Some(Departure::Drain)
                if follower.lacks_successor_host || follower.is_process_unusable() =>
            {
                Tenure::Expired
            }
            Some(Departure::Drain | Departure::Migration(None)) => Tenure::Replaceable(None),
            Some(Departure::Migration(Some(name)) | Departure::Relocation(name)) => {
                let target = (self.followers.iter())
                    .filter(|it| !self.quorum.current.contains(it.get_id()))
                    .find(|it| it.member.host.name == *name);
                target.map_or(Tenure::Staying, |target| Tenure::Replaceable(Some(target.get_id())))
            }
        };
        Candidate { replica: follower.get_id(), capability, tenure: is_member.then_some(tenure) }
    }

    /// Returns the members that the record should name, if a change to them may be made now.
    fn plan_change(&self, now: HostTime, state: &ReplicaState) -> Option<MemberSet> {
        // A seal quorum of other members need not know the leases of earlier primaries.
        if !self.has_waited_for_leases(now) || self.authority != Authority::Established {
            return None;
        }
        if self.votes.is_output_disputed() || self.votes.winning_learner.is_some() {
            return Some([state.get_id(), self.votes.winning_learner?].into_iter().collect());
        }
        let mut candidates: SmallVec<[_; 8]> =
            self.followers.iter().map(|it| self.describe_candidate(now, it)).collect();
        candidates.sort_by_key(|it| state.configuration.find_member_index(it.replica));
        let (replica, member_count) = (state.get_id(), state.settings.member_count);
        plan_members(replica, &candidates, member_count)
            .or_else(|| plan_members(replica, retain_verifiers(&mut candidates), member_count))
            .or_else(|| self.plan_members_for_overwrite(state))
            .filter(|members| !members.has_same_members(&self.quorum.current))
            .or_else(|| self.plan_exchange(state))
    }

    /// Returns the members that store the log, if no host is free and no copy may overwrite a follower before
    /// the start entry is committed. They include no verifier, but can commit that entry.
    fn plan_members_for_overwrite(&self, state: &ReplicaState) -> Option<MemberSet> {
        let followers = || self.list_members().filter(|it| it.can_store_log());
        let is_blocked = self.copies.lacks_host
            && self.lacks_any_verifier()
            && self.get_copy_request().is_none()
            && !self.has_commit_quorum()
            && followers().any(|it| it.needs_snapshot() && !self.may_overwrite(state, it));
        is_blocked.then(|| {
            [state.get_id()].into_iter().chain(followers().map(Progress::get_id)).collect()
        })
    }

    /// Returns the present members in a new order, if one has named the host of a later one.
    fn plan_exchange(&self, state: &ReplicaState) -> Option<MemberSet> {
        let find_index = |it: &Progress| state.configuration.find_member_index(it.get_id());
        let (index, target_index) = self.list_members().find_map(|member| {
            let name = member.get_target_name()?;
            let target = self.list_members().find(|it| it.member.host.name == name)?;
            let (index, target_index) = (find_index(member)?, find_index(target)?);
            (index < target_index
                && target.condition == Condition::Responsive
                && target.departure.is_none())
            .then_some((index, target_index))
        })?;
        let mut replicas = SmallVec::<[_; 4]>::from_slice(self.quorum.current.get_replicas());
        replicas.swap(index, target_index);
        Some(replicas.into_iter().collect())
    }

    /// Returns the end that this primary records now.
    fn find_end(&self, now: HostTime, state: &ReplicaState) -> Option<End> {
        if self.is_unrecoverable() {
            let loss = self.find_member_with_exit(state).is_none().then_some(End::Loss);
            return (state.find_released_exit().map(End::Exit))
                .or(loss)
                .or_else(|| state.find_requested_end(now));
        }
        let process = state.process.as_ref().filter(|it| {
            it.get_executed_step() == state.log.get_end().step
                && self.authority == Authority::Established
        });
        let is_stop_due = state.end_requested_at.is_some() && self.has_waited_for_leases(now);
        match (state.find_requested_end(now), process.filter(|_| is_stop_due)) {
            (None | Some(End::ForcedStop), Some(process)) => {
                Some(End::Stop(process.get_executed_step()))
            }
            (end, _) => end,
        }
    }

    pub(super) fn update_change(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
    ) {
        if state.is_record_lost() {
            // A primary of a later generation may restore the record.
            state.arbiter.is_read_requested = true;
            self.cancel_preparation();
            if self.has_waited_for_leases(now) && !state.is_closed() {
                state.close_epoch();
                self.required_time = now;
            }
            return;
        }
        state.arbiter.is_read_requested |= self.may_have_missed_takeover(now, state);
        if !self.is_claiming() {
            self.prepare_claim(now, state, environment);
        }
        if let Some(Change::Claiming(claim)) = &self.change
            && state.can_send_write(now)
        {
            let is_restoration = !state.is_stored() && state.configuration.revision != Revision(0);
            let create_operation =
                if is_restoration { ArbiterOperation::Restore } else { ArbiterOperation::Swap };
            let is_urgent = !self.is_protected() || self.backup.is_none();
            state.send_request(environment, create_operation(claim.clone()), is_urgent);
        }
    }

    /// Returns whether only the record can tell this primary of a later epoch, and is due to be read.
    fn may_have_missed_takeover(&self, now: HostTime, state: &ReplicaState) -> bool {
        let is_absent = |member: &Progress| {
            member.unresponsive_since.is_some_and(|since| now - since > SLOW_TAKEOVER_TIME)
        };
        // A member may have failed between its claim and its seal. New players then follow the record to it.
        let is_record_stale = || {
            state.can_send_request(now)
                && state.arbiter.confirmed_at.is_none_or(|it| now - it > 2 * SLOW_TAKEOVER_TIME)
        };
        // A successor may have replaced all replicas that this primary knows.
        state.is_stored()
            && (self.list_members().all(is_absent)
                || (self
                    .list_members()
                    .any(|it| it.condition == Condition::Silent && is_absent(it))
                    && is_record_stale()))
    }

    /// Returns whether the member that this primary has deposed in turn waits for its copy, and needs a write to
    /// the record as evidence that it is alive.
    fn is_renewal_due(
        &self,
        now: HostTime,
        state: &ReplicaState,
        environment: &impl Environment,
    ) -> bool {
        let has_learner = self.followers.len() > self.list_members().count();
        state.rival_epoch.is_some_and(|epoch| epoch.get_next() == state.get_epoch())
            && state.is_stored()
            && state.configuration.cause == ReconfigurationCause::PrimaryLost
            && now - self.stored_at >= RENEWAL_INTERVAL
            && self.are_all_members_silent()
            && self.blocked_since.is_none()
            && (self.get_copy_request().is_some() || has_learner)
            && now - self.started_at < RIVALRY_DELAY + environment.estimate_copy_time()
    }

    /// Returns whether `members` are fewer because a member has gone silent, and the arbiter has not answered since.
    /// An outage may then have begun first, and the claim would stay pending after the member has returned.
    fn lacks_arbiter_answer(
        &self,
        now: HostTime,
        state: &ReplicaState,
        environment: &impl Environment,
        members: MemberSet,
    ) -> bool {
        let is_unanswered = |since: HostTime| {
            state.arbiter.confirmed_at < Some(since)
                && environment.measure_arbiter_silence() > now - since
        };
        members.get_replicas().len() < self.quorum.current.get_replicas().len()
            && (self.list_members().filter(|it| !members.contains(it.get_id())))
                .filter_map(Progress::find_silence_start)
                .any(is_unanswered)
    }

    fn prepare_claim(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &impl Environment,
    ) {
        if let Some(end) = self.find_end(now, state).filter(|_| state.is_stored()) {
            let mut claim = state.create_end_claim(end);
            claim.configuration.counts = self.counts;
            (self.change, self.quorum.proposed) = (Some(Change::Claiming(Box::new(claim))), None);
            return;
        }
        if self.is_settled(state) {
            return;
        }
        // A claim without an answer would make the match depend on two sets for the whole outage.
        let is_protected = self.is_protected();
        let is_answering = environment.get_host_report().is_arbiter_answering
            || state.arbiter.confirmed_at.is_some_and(|it| now - it < KEEPALIVE_INTERVAL)
            || !state.is_stored();
        let may_change = !is_protected || (now >= self.next_change_at && is_answering);
        let members = self.plan_change(now, state).filter(|_| may_change);
        if members != self.quorum.proposed {
            let required_offset = self.start_offset.max(state.get_released_offset());
            self.change = members.map(|_| Change::Preparing {
                started_at: now,
                required_offset,
                digest: self.last_digest,
            });
            self.quorum.proposed = members;
        }
        match (&self.change, members) {
            (Some(Change::Preparing { started_at, required_offset, digest }), Some(members)) => {
                let followers = || self.followers.iter().filter(|it| members.contains(it.get_id()));
                let held_offset = members.find_quorum_value(|replica| {
                    self.get_member_value(replica, u64::MAX, Progress::get_matched_offset)
                });
                let round_trip = followers().map(|it| it.round_trip.mean).max().unwrap_or_default();
                // A new order changes no quorum.
                if members.has_same_members(&self.quorum.current)
                    || (held_offset >= *required_offset
                        && followers().any(|it| it.check_digest(*digest) == Some(true)))
                {
                    // The members may return before the arbiter, and a preparation can still be cancelled then.
                    if !is_answering || self.lacks_arbiter_answer(now, state, environment, members)
                    {
                        state.arbiter.poll_record();
                    } else if state.can_send_write(now) {
                        self.start_claim(state, members);
                    }
                } else if is_protected && now - *started_at > MAX_RETRY_DELAY + 4 * round_trip {
                    // The proposed members delay every commit meanwhile.
                    self.cancel_preparation();
                    self.next_change_at = now + SILENCE_TIMEOUT;
                }
            }
            _ if self.counts != state.configuration.counts && state.is_stored() => {
                self.start_claim(state, self.quorum.current)
            }
            _ if is_answering && self.is_renewal_due(now, state, environment) => {
                self.start_claim(state, self.quorum.current)
            }
            _ => {}
        }
    }

    fn start_claim(&mut self, state: &ReplicaState, members: MemberSet) {
        let removed = self.list_members().find(|member| !members.contains(member.get_id()));
        let is_exchange =
            members != self.quorum.current && members.has_same_members(&self.quorum.current);
        let cause =
            if is_exchange { ReconfigurationCause::Migration } else { state.configuration.cause };
        let cause = removed.map_or(cause, |removed| match removed.departure {
            Some(_) => ReconfigurationCause::Migration,
            None if removed.comparison.is_outvoted() => ReconfigurationCause::Drift,
            None => ReconfigurationCause::BackupLost,
        });
        let members = (members.get_replicas().iter())
            .map(|replica| {
                self.find_follower(*replica).map_or(&state.identity, |it| &it.member).clone()
            })
            .collect();
        let configuration = Configuration {
            state: RecordState::Running,
            members,
            cause,
            counts: self.counts,
            ..state.configuration.clone()
        };
        self.change = Some(Change::Claiming(Box::new(Claim { configuration, end: None })));
    }

    /// Notes that `replica` knows a later epoch. Returns whether a commit quorum can still close this one.
    pub fn record_rejection(&mut self, replica: ReplicaId) -> bool {
        self.find_follower_mut(replica).into_iter().for_each(|it| it.has_later_epoch = true);
        self.find_quorum_value(true, |follower| {
            !follower.has_later_epoch && follower.condition != Condition::Gone
        })
    }

    /// Returns the primary of the next generation, once a commit quorum has closed this epoch.
    pub fn advance_generation(&self, now: HostTime, state: &mut ReplicaState) -> Option<Self> {
        if !state.is_record_lost()
            || !state.is_closed()
            || !self.find_quorum_value(true, |it| it.is_closed)
        {
            return None;
        }
        let configuration = &mut state.configuration;
        configuration.epoch = configuration.epoch.advance_generation()?;
        (configuration.state, configuration.revision) =
            (RecordState::Unstored, state.arbiter.lost_in_content);
        let mut primary =
            Self { counts: self.counts, ..Self::new(now, state, self.lease_wait_end, &[]) };
        match self.get_claimed_end() {
            Some(end) => {
                primary.change = Some(Change::Claiming(Box::new(state.create_end_claim(end))))
            }
            None => primary.start_claim(state, state.get_members()),
        }
        Some(primary)
    }
}
