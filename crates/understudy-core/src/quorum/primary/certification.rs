//! When a copy counts as an independent execution. It agrees with its source whether or not that is damaged.

use understudy_protocol::ids::{ReplicaId, Step};
use understudy_protocol::replication::{ProgramState, ScanPosition};

use super::progress::{Condition, Progress};
use super::{Authority, Primary};
use crate::quorum::state::ReplicaState;

impl Progress {
    /// Returns whether its memory is evidence on that of the primary, now or when it answers again.
    pub(super) fn has_independent_memory(&self) -> bool {
        self.is_voter()
            && !self.comparison.is_outvoted()
            && self.comparison.waived_position.is_none()
    }

    /// Returns whether its memory digests can certify a copy of the primary.
    pub(super) fn is_witness(&self) -> bool {
        self.is_answering_voter() && self.has_independent_memory()
    }

    fn is_answering_voter(&self) -> bool {
        self.is_voter() && !self.comparison.is_outvoted() && self.condition == Condition::Responsive
    }

    /// Returns where the scan ends that compares this copy with a witness, unless that is done.
    fn find_comparison_end(&self) -> Option<ScanPosition> {
        match self.comparison.is_certified {
            true => self.comparison.waived_position,
            false => self.get_process()?.certification_position,
        }
    }

    /// Returns where the scan ends after which this stalled or leaving voter can reveal no earlier damage.
    fn find_replacement_scan_end(&self) -> Option<ScanPosition> {
        let position = self.comparison.verified_position.unwrap_or_default();
        let pass_end =
            ScanPosition { pass_count: position.pass_count.saturating_add(1), ..position };
        (self.condition == Condition::Stalled)
            .then_some(pass_end)
            .or(self.comparison.departure_position)
            .filter(|_| self.has_independent_memory())
    }

    /// Returns the released step whose memory digest certifies this copy, or else step 0. As a lazy
    /// follower, it would report that step up to three keepalives later.
    pub(super) fn find_certification_step(&self, state: &ReplicaState) -> Step {
        let find_step = || {
            let end = self.find_comparison_end().filter(|_| self.comparison.memory.is_open())?;
            let digests = &state.process.as_ref()?.history.memory_digests;
            digests.iter().find(|digest| digest.position >= end).map(|digest| digest.step)
        };
        find_step().filter(|step| *step <= state.released_step).unwrap_or(Step(0))
    }
}

impl Primary {
    /// Certifies each copy whose whole memory has matched that of a witness, or for which none answers.
    pub(super) fn certify_copies(&mut self, state: &ReplicaState) {
        if self.votes.is_output_disputed() || self.authority != Authority::Established {
            return;
        }
        for index in 0..self.followers.len() {
            let copy = &self.followers[index];
            let Some(end) = copy.find_comparison_end().filter(|_| {
                copy.comparison.memory.is_open()
                    && copy.comparison.output.get_equal_step().is_some()
            }) else {
                continue;
            };
            let has_matched = |it: &Progress| it.comparison.verified_position >= Some(end);
            let mut witnesses = self.followers.iter().filter(|it| it.is_witness()).peekable();
            // An earlier copy that lacks a witness too still reveals any damage since its own snapshot.
            let mut voters = self.followers.iter().filter(|it| it.is_answering_voter()).peekable();
            let is_unopposed = copy.comparison.is_certified
                || voters.peek().is_none()
                || (has_matched(copy) && voters.any(has_matched));
            // A learner that is leaving verifies nothing, so no step would be released for it to compare.
            let is_waived =
                (is_unopposed && witnesses.peek().is_none()) || self.lacks_any_verifier();
            // A program that has ended computes no memory digest, and reads its memory no more.
            let is_compared = (has_matched(copy) && witnesses.any(has_matched))
                || (is_unopposed && !self.followers.iter().any(Progress::has_independent_memory))
                || state.find_released_exit().is_some();
            if is_compared || is_waived {
                let comparison = &mut self.followers[index].comparison;
                comparison.is_certified = true;
                comparison.waived_position = (!is_compared).then_some(end);
            }
        }
    }

    /// Returns whether a copy has replaced two voters without a comparison, so that they could still
    /// outvote this primary.
    pub(super) fn can_absent_voters_prevail(&self) -> bool {
        self.followers.iter().any(|it| it.comparison.waived_position.is_some())
            && self.followers.iter().filter(|it| it.has_independent_memory()).count() >= 2
    }

    /// Makes the learner `replica`, which asks to leave, wait for a whole pass of memory digests if no two
    /// other witnesses could outvote this primary. A former member may have replaced it without such a pass.
    pub(super) fn start_departure_comparison(&mut self, state: &ReplicaState, replica: ReplicaId) {
        let others = self.followers.iter().filter(|it| it.get_id() != replica && it.is_witness());
        let is_needed = state.settings.member_count > 2 && others.count() == 1;
        let history = (state.process.as_ref().map(|process| &process.history))
            .filter(|history| is_needed && history.program_state == ProgramState::Running);
        if let Some(Progress { comparison, .. }) = self.find_follower_mut(replica) {
            let position = comparison.departure_position;
            comparison.departure_position = history.map(|it| position.unwrap_or(it.get_pass_end()));
        }
    }

    /// Returns whether `replica` has a ballot in an open vote, or can still certify a copy or reveal damage.
    pub(super) fn is_memory_needed(&self, replica: ReplicaId) -> bool {
        let awaits_witness = |it: &Progress| {
            it.find_comparison_end().is_some()
                && it.condition == Condition::Responsive
                && !it.comparison.is_outvoted()
        };
        let follower = self.find_follower(replica).filter(|it| it.has_independent_memory());
        follower.is_some_and(|follower| {
            self.votes.is_memory_disputed()
                || self.votes.is_output_disputed()
                || self.followers.iter().any(awaits_witness)
                || (follower.is_witness() && self.is_protected() && !self.is_expendable(follower))
        })
    }

    /// Returns whether no vote on the present memory can need the process of `follower`, which has stalled or leaves.
    pub(super) fn is_expendable(&self, follower: &Progress) -> bool {
        let end = follower.find_replacement_scan_end();
        end.is_none()
            || self
                .followers
                .iter()
                .any(|it| it.is_witness() && it.comparison.verified_position >= end)
    }

    /// Returns whether a copy waits for further memory digests.
    pub fn needs_memory_scan(&self, state: &ReplicaState) -> bool {
        let Some(process) = &state.process else { return false };
        let position = process.history.memory_digests.back().map(|it| it.position);
        !self.votes.is_memory_disputed()
            && self.followers.iter().any(|follower| {
                follower.find_comparison_end().max(follower.find_replacement_scan_end()) > position
                    && !follower.comparison.is_outvoted()
            })
    }
}
