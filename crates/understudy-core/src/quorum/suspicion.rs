//! When a follower claims. This is policy: any member may claim at any time without harm to safety.

use std::cmp::Reverse;

use smallvec::SmallVec;
use understudy_protocol::replication::ClaimPriority;
use understudy_protocol::time::HostTime;

use super::timers::{POLL_TIMEOUT, SILENCE_TIMEOUT};

/// The latest answer of another follower.
#[derive(Debug, Clone, Copy)]
pub(super) struct Opinion {
    /// The index of that follower among the members.
    pub member_index: usize,
    /// Present if it suspects the primary.
    pub priority: Option<ClaimPriority>,
    pub received_at: HostTime,
}

/// The opinions on a primary that the local follower suspects.
#[derive(Debug)]
pub(super) struct Suspicion {
    started_at: HostTime,
    opinions: SmallVec<[Opinion; 2]>,
}

/// The local follower, which has declared its primary failed.
#[derive(Debug, Clone, Copy)]
pub(super) struct Candidate {
    pub member_index: usize,
    pub priority: ClaimPriority,
    /// Whether it is a seal quorum by itself.
    pub can_seal_alone: bool,
    /// Whether another follower is on a host that has not failed.
    pub has_live_peer: bool,
}

impl Suspicion {
    pub fn new(now: HostTime) -> Self {
        Self { started_at: now, opinions: SmallVec::new() }
    }

    pub fn get_start_time(&self) -> HostTime {
        self.started_at
    }

    pub fn record_opinion(&mut self, opinion: Opinion) {
        self.opinions.retain(|earlier| earlier.member_index != opinion.member_index);
        self.opinions.push(opinion);
    }

    /// Returns whether `candidate` claims now. It needs the agreement of a second follower, unless it
    /// can seal alone and none answers. It leaves each better follower `SILENCE_TIMEOUT` for a claim.
    pub fn should_claim(&self, now: HostTime, candidate: Candidate) -> bool {
        let opinions = self.opinions.iter().filter(|it| now - it.received_at < POLL_TIMEOUT);
        let duration = now - self.started_at;
        if opinions.clone().all(|opinion| opinion.priority.is_none()) {
            return candidate.can_seal_alone
                && opinions.count() == 0
                && (!candidate.has_live_peer || duration >= POLL_TIMEOUT);
        }
        let rank = (Some(candidate.priority), Reverse(candidate.member_index));
        let better_count =
            opinions.filter(|it| (it.priority, Reverse(it.member_index)) > rank).count();
        duration >= SILENCE_TIMEOUT * better_count as u32
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ClaimPriority::{Backup, Lazy, Outvoted};

    use super::*;

    #[test]
    fn claims_with_agreement_and_in_the_order_of_priority() {
        // The candidate is the lazy member 2. Its peers are the members 1 and 3.
        for (priorities, can_seal_alone, expected_delay) in [
            (&[][..], true, Some(POLL_TIMEOUT)),
            (&[], false, None),
            (&[None], true, None),
            (&[None, Some(Lazy)], false, Some(Duration::ZERO)),
            (&[Some(Outvoted)], false, Some(Duration::ZERO)),
            (&[Some(Lazy)], false, Some(SILENCE_TIMEOUT)),
            (&[Some(Lazy), Some(Backup)], false, Some(2 * SILENCE_TIMEOUT)),
        ] {
            let candidate =
                Candidate { member_index: 2, priority: Lazy, can_seal_alone, has_live_peer: true };
            let mut suspicion = Suspicion::new(HostTime(0));
            let delay = (0..1_000).map(Duration::from_millis).find(|delay| {
                let received_at = HostTime(0) + *delay;
                for (member_index, &priority) in [1, 3].into_iter().zip(priorities) {
                    suspicion.record_opinion(Opinion { member_index, priority, received_at });
                }
                suspicion.should_claim(received_at, candidate)
            });
            assert_eq!(delay, expected_delay, "{priorities:?}");
        }
    }
}
