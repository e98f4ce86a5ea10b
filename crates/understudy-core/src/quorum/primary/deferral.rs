//! Sends the log to one of two lazy followers in batches. A commit quorum of four members needs only the
//! other, so this saves a message and its acknowledgement on most ticks. It is only policy.

use std::time::Duration;

use understudy_protocol::replication::ProgramState;
use understudy_protocol::time::HostTime;

use super::progress::Progress;
use super::{Authority, Primary};
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{KEEPALIVE_INTERVAL, MAX_DIGEST_DELAY, QUORUM_TIMEOUT, Timer};

/// The bound on the bytes that the deferred follower lacks. A takeover sends them while players wait.
const MAX_DEFERRED_BYTES: u64 = 16 << 10;

/// A follower counts as farther than another if its round trip is longer by more than this, and than their jitter explains.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_micros(500);

impl Progress {
    /// Returns the time from which a digest entry ends its deferral. All matches of a host use the same multiples.
    fn get_batch_time(&self) -> HostTime {
        self.requested_at.map_or(HostTime(0), |time| time.get_next_multiple(KEEPALIVE_INTERVAL))
    }
}

impl Primary {
    /// Returns whether nothing but commits concerns the followers, and one of them is not needed for those.
    fn can_defer_follower(&self, state: &ReplicaState) -> bool {
        self.quorum.current.get_seal_size() > 1
            && self.authority == Authority::Established
            && state.get_released_offset() > self.start_offset
            && state.departure.is_none()
            && state.end_requested_at.is_none()
            && (state.process.as_ref())
                .is_some_and(|process| process.history.program_state == ProgramState::Running)
            && !self.votes.needs_all_results()
            && self.is_confirmed_since(self.required_time)
            && self.is_settled(state)
    }

    /// Returns the lazy follower that is less reliable, or farther, or else later in the record. Players know the
    /// address of the earlier one, which is also the first to take over for a stop.
    fn find_least_needed_follower(&self, now: HostTime, state: &ReplicaState) -> Option<&Progress> {
        let mut lazy_followers = (state.configuration.members[1..].iter())
            .filter(|member| Some(member.replica) != self.backup)
            .filter_map(|member| self.find_follower(member.replica));
        let (earlier, later) = (lazy_followers.next()?, lazy_followers.next()?);
        let get_rank = |it: &Progress, tolerance| {
            let has_loss = now - it.lost_at < QUORUM_TIMEOUT;
            (it.is_answer_outstanding(), has_loss, it.round_trip.mean + tolerance)
        };
        let jitter = earlier.round_trip.deviation.min(later.round_trip.deviation);
        let tolerance = ROUND_TRIP_TOLERANCE.max(2 * jitter);
        let is_worse = get_rank(earlier, Duration::ZERO) > get_rank(later, tolerance);
        Some(if is_worse { earlier } else { later })
    }

    /// Chooses the follower that does not get the next digest entry at once.
    pub(super) fn choose_deferred_follower(&mut self, now: HostTime, state: &ReplicaState) {
        // While a commit waits for the other lazy follower, that one would rank as unreliable.
        let follower = match self.pending_digests.get_oldest() {
            Some(_) => self.deferred_follower.and_then(|replica| self.find_follower(replica)),
            None => self.find_least_needed_follower(now, state),
        };
        self.deferred_follower =
            follower.filter(|it| now < it.get_batch_time()).map(Progress::get_id);
    }

    /// Ends the deferral if its follower is needed, or if no digest entry has come to end it.
    pub(super) fn update_deferral(&mut self, now: HostTime, state: &mut ReplicaState) {
        let follower = self.deferred_follower.and_then(|replica| self.find_follower(replica));
        let deadline = follower
            .filter(|it| {
                Some(it.get_id()) != self.backup
                    && self.flushed_offset.saturating_sub(it.sent_offset) <= MAX_DEFERRED_BYTES
                    && self.can_defer_follower(state)
            })
            .map(|follower| match self.pending_digests.get_oldest() {
                Some(oldest) => self.compute_verification_deadline(oldest.appended_at),
                None => follower.get_batch_time() + MAX_DIGEST_DELAY,
            });
        match deadline.filter(|deadline| now < *deadline) {
            Some(deadline) => state.timers.set_timer(Timer::Deferral, deadline),
            None => {
                self.deferred_follower = None;
                state.timers.stop_timer(Timer::Deferral);
            }
        }
    }

    /// Returns whether `follower` gets no append now. One that owes an answer gets all, and their repeats.
    pub(super) fn is_deferred(&self, follower: &Progress) -> bool {
        self.deferred_follower == Some(follower.get_id()) && !follower.is_answer_outstanding()
    }
}
