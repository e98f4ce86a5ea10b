//! Appends records and digest entries, names their verifiers, and releases them.

use std::cmp::Reverse;
use std::time::Duration;

use understudy_protocol::ids::{ReplicaId, Step};
use understudy_protocol::replication::{DigestEntry, Entry, ProgramState};
use understudy_protocol::time::HostTime;

use super::progress::{Condition, Progress};
use super::{Authority, MAX_BACKLOG_BYTES, Primary};
use crate::quorum::log::LoggedDigest;
use crate::quorum::members::{JointQuorum, MemberSet};
use crate::quorum::process::StepResult;
use crate::quorum::release::find_binding_digest;
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{
    MAX_DIGEST_DELAY, Timer, VERIFICATION_TIMEOUT, compute_answer_deadline,
};

/// Returns the last digest entry that may have been released, by the reports of `followers`.
pub(super) fn find_binding_digest_with(
    state: &ReplicaState,
    followers: &[Progress],
) -> Option<LoggedDigest> {
    find_binding_digest(&state.log, |replica, epoch| match replica == state.get_id() {
        true => Some(state.attestations),
        // A follower can still confirm an entry of this epoch.
        false if epoch == state.get_epoch() => None,
        false => Some(followers.iter().find(|it| it.get_id() == replica)?.execution?.attestations),
    })
}

impl Primary {
    /// Returns the last digest entry that may have been released, by all that this primary knows.
    pub fn find_binding_digest(&self, state: &ReplicaState) -> Option<LoggedDigest> {
        find_binding_digest_with(state, &self.followers)
    }

    /// Compares the local process with the adopted digest entries, and retracts those that are void.
    pub(super) fn update_authority(&mut self, now: HostTime, state: &mut ReplicaState) {
        if self.authority == Authority::Established && state.process.is_some() {
            return;
        }
        let binding = self.retract_void_digests(state);
        // An uncertified copy and its source would confirm each other, so a certified member should lead.
        let has_witness = || {
            self.list_members().any(|it| {
                it.is_witness()
                    && it.check_digest(binding) != Some(false)
                    && (it.revision.is_none() || it.host.is_arbiter_answering)
            })
        };
        self.authority = match (&state.process, binding) {
            (None, _) => Authority::Refuted,
            (Some(process), _) if process.certification_position.is_some() && has_witness() => {
                Authority::Refuted
            }
            (Some(process), Some(digest)) if process.get_executed_step() < digest.entry.step => {
                Authority::Pending
            }
            (Some(process), Some(digest)) if !process.has_reproduced(&digest.entry) => {
                Authority::Refuted
            }
            (Some(_), _) => Authority::Established,
        };
        self.refuted_since =
            (self.authority == Authority::Refuted).then(|| self.refuted_since.unwrap_or(now));
        if let Some(process) =
            state.process.as_mut().filter(|_| self.authority == Authority::Established)
        {
            process.certification_position = None;
            self.adopted_step = binding.map_or(Step(0), |digest| digest.entry.step);
        }
    }

    /// Retracts the digest entries after the binding one, and returns that.
    pub(super) fn retract_void_digests(
        &mut self,
        state: &mut ReplicaState,
    ) -> Option<LoggedDigest> {
        let binding = self.find_binding_digest(state);
        if binding != self.last_digest {
            self.has_output = true;
            let offset = binding.map_or(0, |digest| digest.position.offset);
            self.start_offset =
                state.log.append_entry(&Entry::Retraction { offset }).position.offset;
            self.flushed_offset = self.start_offset;
            self.cancel_preparation();
            (self.last_digest, self.pending_digests) = (binding, Default::default());
            self.followers.iter_mut().for_each(|follower| follower.named_digest = None);
        }
        binding
    }

    /// Retracts the unreleased digest entries once results differ. A vote can last long, and an entry whose author
    /// and verifier die meanwhile would bind the intact members to a result that they may not have.
    pub(super) fn retract_disputed_digests(&mut self, state: &mut ReplicaState) {
        if self.votes.is_output_disputed()
            && self.pending_digests.get_oldest().is_some()
            && self.followers.iter().any(|it| it.comparison.output.is_differing())
        {
            self.retract_void_digests(state);
        }
    }

    /// Returns whether `follower` is an independent execution that agrees with this primary so far.
    pub(super) fn can_verify(&self, follower: &Progress) -> bool {
        follower.condition == Condition::Responsive
            && follower.comparison.is_certified
            && follower.comparison.output.is_open()
            && !follower.is_process_unusable()
            && !self.copies.is_overwriting(follower.get_id())
    }

    fn list_verifiers(&self) -> impl Iterator<Item = &Progress> {
        self.followers
            .iter()
            .filter(|it| self.quorum.is_eligible_verifier(it.get_id()) && self.can_verify(it))
    }

    /// Returns the verifier that will probably answer first, among those that satisfy `predicate`.
    fn find_best_verifier(&self, predicate: impl Fn(&Progress) -> bool) -> Option<ReplicaId> {
        let get_rank = |it: &&Progress| {
            (Reverse(it.get_process().map(|process| process.step)), it.round_trip.mean)
        };
        self.list_verifiers().filter(|it| predicate(it)).min_by_key(get_rank).map(Progress::get_id)
    }

    /// Returns the first follower in the record, if it is not the backup and would be as prompt as that.
    fn find_returning_backup(&self, state: &ReplicaState) -> Option<ReplicaId> {
        let replica = state.configuration.members.get(1)?.replica;
        let backup = self.find_follower(self.backup.filter(|backup| *backup != replica)?)?;
        let follower = self.list_verifiers().find(|it| it.get_id() == replica)?;
        let is_prompt = !follower.is_answer_outstanding()
            && follower.round_trip.mean < backup.round_trip.get_verification_timeout();
        is_prompt.then_some(replica)
    }

    pub fn get_backup_round_trip(&self) -> Option<Duration> {
        Some(self.find_follower(self.backup?)?.round_trip.mean)
    }

    pub fn set_backup_retention(&mut self, is_enabled: bool) {
        self.backup_retention.is_enabled = is_enabled;
    }

    pub(super) fn choose_backup(&mut self) {
        if !self.list_verifiers().any(|follower| Some(follower.get_id()) == self.backup) {
            self.backup = self.find_best_verifier(|_| true);
        }
    }

    pub fn is_log_full(state: &ReplicaState) -> bool {
        state.log.get_end().position.offset - state.get_released_offset() >= MAX_BACKLOG_BYTES
    }

    pub fn can_append_record(&self, state: &ReplicaState) -> bool {
        let last = state.log.get_end();
        self.authority == Authority::Established
            && state.process.as_ref().is_some_and(|process| {
                process.get_executed_step() == last.step
                    && process.preempted_step.is_none()
                    && process.history.program_state == ProgramState::Running
            })
            && !self.votes.is_output_disputed()
            && state.end_requested_at.is_none()
            && !self.is_ending()
            && !Self::is_log_full(state)
            && (self.resumed_at == HostTime(0) || self.is_confirmed_since(self.resumed_at))
    }

    pub fn append_record(&mut self, state: &mut ReplicaState, record: &[u8], is_urgent: bool) {
        assert!(self.can_append_record(state));
        let end = state.log.append_entry(&Entry::Record(record));
        if is_urgent {
            self.backup_boundary = end;
        }
    }

    /// All followers get the record at once, since a commit waits for their copies of the file.
    pub fn append_file_record(&mut self, state: &mut ReplicaState, record: &[u8]) {
        assert!(self.can_append_record(state));
        self.backup_boundary = state.log.append_entry(&Entry::FileRecord(record));
        (self.flushed_offset, self.deferred_follower) =
            (self.backup_boundary.position.offset, None);
    }

    pub fn record_step_result(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        result: &StepResult,
    ) {
        self.has_output |= result.has_output || result.program_state != ProgramState::Running;
        state.timers.start_timer(Timer::Digest, now + MAX_DIGEST_DELAY);
        self.measure_step_lag(now, state);
        if let Some(process) = &state.process {
            self.votes.record_step(now, process.get_executed_step());
            if state.timers.has_expired(Timer::LateStep, now) {
                self.long_step = self.long_step.max(process.get_executed_step());
            }
        }
    }

    fn is_confirmed(followers: &[Progress], digest: &LoggedDigest) -> bool {
        followers.iter().any(|follower| {
            follower.get_id() == digest.entry.verifier
                && follower.named_digest.is_some()
                && follower
                    .execution
                    .is_some_and(|it| it.attestations.get_latest() >= digest.position)
        })
    }

    /// Returns whether a follower has reproduced `digest` in each set of members that the record may name.
    fn is_verified(followers: &[Progress], quorum: JointQuorum, digest: &LoggedDigest) -> bool {
        let has_witness = |members: MemberSet| {
            members.contains(digest.entry.verifier)
                || (followers.iter().filter(|it| members.contains(it.get_id())))
                    .any(|follower| follower.check_digest(Some(*digest)) == Some(true))
        };
        Self::is_confirmed(followers, digest)
            && has_witness(quorum.current)
            && quorum.proposed.is_none_or(has_witness)
    }

    /// Releases the last digest entry that is committed and that its verifier has confirmed.
    pub(super) fn release_digests(&mut self, now: HostTime, state: &mut ReplicaState) {
        let Some(oldest) = self.pending_digests.get_oldest().copied() else { return };
        if self.is_ending() {
            return;
        }
        let committed_offset = self.find_quorum_value(u64::MAX, Progress::get_matched_offset);
        self.pending_digests.record_deliveries(now, |digest| {
            let verifier = self.followers.iter().find(|it| it.get_id() == digest.entry.verifier);
            verifier.map_or(0, Progress::get_matched_offset).min(committed_offset)
                >= digest.position.offset
        });
        let is_confirmed =
            |digest: &LoggedDigest| Self::is_verified(&self.followers, self.quorum, digest);
        let Some(digest) = self.pending_digests.release_digests(committed_offset, is_confirmed)
        else {
            return;
        };
        debug_assert!(digest.position.offset > self.start_offset);
        state.attest_digest(&digest);
        (state.released, state.released_step) = (Some(digest), digest.entry.step);
        let backup = self.backup.and_then(|backup| self.find_follower(backup));
        let is_late =
            backup.and_then(Progress::get_process).is_none_or(|it| it.step < digest.entry.step);
        if !self.backup_retention.record_release(now, is_late) {
            self.backup = Some(digest.entry.verifier);
            self.choose_backup();
        } else if self.backup_retention.is_return_due(now) {
            self.backup = self.find_returning_backup(state).or(self.backup);
        }
        self.measure_commit_delay(now, oldest.delivered_at.unwrap_or(now) - oldest.appended_at);
    }

    pub(super) fn has_run_adopted_log(&self, state: &ReplicaState) -> bool {
        state.process.as_ref().is_some_and(|process| {
            process.get_executed_step() >= state.log.find_boundary(self.start_offset).step
        })
    }

    /// Appends a digest entry for new steps, and a further one if a verifier is late.
    pub(super) fn append_digests(&mut self, now: HostTime, state: &mut ReplicaState) {
        // Followers compare digest entries in order, so their steps never decrease, retracted ones included.
        if self.authority != Authority::Established
            || !self.has_run_adopted_log(state)
            || self.votes.is_output_disputed()
            || self.is_ending()
        {
            return;
        }
        let is_due = self.has_output || state.timers.has_expired(Timer::Digest, now);
        if let Some(backup) = self.backup.filter(|_| is_due) {
            self.choose_deferred_follower(now, state);
            self.append_digest(now, state, backup);
        }
        // A further verifier may have been named for a step that has been released since.
        let released_step =
            (state.get_released_offset() > self.start_offset).then_some(state.released_step);
        let unverified = self.pending_digests.find_unverified(released_step, |it| {
            Self::is_verified(&self.followers, self.quorum, it)
        });
        let Some(step) = unverified.map(|pending| pending.digest.entry.step) else {
            return state.timers.stop_timer(Timer::Verification);
        };
        // Each follower that is named for this step or a later one gets the whole timeout.
        let is_named =
            |follower: &Progress| follower.named_digest.is_some_and(|it| it.entry.step >= step);
        let named_at = self.list_verifiers().filter(|it| is_named(it)).filter_map(|follower| {
            self.pending_digests.find_first_request(follower.get_id(), step)
        });
        let deadline = named_at.max().map_or(now, |it| self.compute_verification_deadline(it));
        state.timers.set_timer(Timer::Verification, deadline);
        if let Some(verifier) = self.find_best_verifier(|it| now >= deadline && !is_named(it)) {
            self.deferred_follower = None;
            self.append_digest(now, state, verifier);
            state.timers.set_timer(Timer::Verification, self.compute_verification_deadline(now));
        }
    }

    /// Returns when the answer to a digest entry of `appended_at` is late. That follows the best path, so the
    /// jitter of one follower does not postpone it.
    pub(super) fn compute_verification_deadline(&self, appended_at: HostTime) -> HostTime {
        let timeouts = self.list_verifiers().map(|it| it.round_trip.get_verification_timeout());
        compute_answer_deadline(appended_at, timeouts.min().unwrap_or(VERIFICATION_TIMEOUT))
    }

    /// Returns whether the oldest digest entry lacks a commit quorum, and is not late yet.
    pub fn is_awaiting_commit(&self, now: HostTime, state: &ReplicaState) -> bool {
        self.pending_digests.get_oldest().is_some_and(|oldest| {
            now < self.compute_verification_deadline(oldest.appended_at)
                && state.timers.is_running(Timer::Verification, now)
                && self.followers.iter().all(Progress::is_stream_complete)
                && self.find_quorum_value(u64::MAX, Progress::get_matched_offset)
                    < oldest.digest.position.offset
        })
    }

    fn append_digest(&mut self, now: HostTime, state: &mut ReplicaState, verifier: ReplicaId) {
        let process = state.process.as_ref().expect("an established primary has a process");
        debug_assert!(process.preempted_step.is_none());
        let (step, digest) = (process.get_executed_step(), process.get_latest_digest());
        let entry = DigestEntry { step, digest, author: state.get_id(), verifier };
        let position = state.log.append_entry(&Entry::Digest(entry)).position;
        let digest = LoggedDigest { position, entry };
        self.pending_digests.push_digest(now, digest);
        self.find_follower_mut(verifier).expect("a verifier is a follower").named_digest =
            Some(digest);
        (self.last_digest, self.flushed_offset, self.has_output) =
            (Some(digest), position.offset, false);
        state.timers.stop_timer(Timer::Digest);
    }

    /// Returns until when this primary may send to players. That needs a release in this epoch.
    pub fn find_lease_expiry(&self, now: HostTime, state: &ReplicaState) -> Option<HostTime> {
        let may_send = state.get_released_offset() > self.start_offset
            && self.has_waited_for_leases(now)
            && !self.is_ending();
        may_send.then(|| self.find_granted_expiry())
    }

    /// Returns until when a commit quorum has granted a lease.
    pub fn find_granted_expiry(&self) -> HostTime {
        self.find_quorum_value(HostTime(u64::MAX), |follower| follower.lease_expiry)
    }
}
