//! When a follower claims. This is policy: any member may claim at any time without harm to safety.

use std::cmp::Reverse;
use std::time::Duration;

use smallvec::SmallVec;
use understudy_protocol::ids::ReplicaId;
use understudy_protocol::replication::{ClaimPriority, EntryPosition};
use understudy_protocol::time::HostTime;

use super::timers::{KEEPALIVE_INTERVAL, POLL_TIMEOUT, SILENCE_TIMEOUT, SLOW_TAKEOVER_TIME};
use crate::detector::OVERDUE_GRACE;

/// The latest answer of another follower.
#[derive(Debug, Clone, Copy)]
pub(super) struct Opinion {
    /// The index of that follower among the members.
    pub member_index: usize,
    pub replica: ReplicaId,
    /// Present if it suspects the primary.
    pub priority: Option<ClaimPriority>,
    pub log_end: EntryPosition,
    /// The time of the first update after its arrival. A busy driver makes that call much later.
    pub observed_at: Option<HostTime>,
}

/// The polls that the backup sends to a primary whose host is overdue.
#[derive(Debug, Clone, Copy)]
enum Probe {
    /// None is outstanding. The latest answer arrived at this time.
    Answered(HostTime),
    /// The first since the answer at `answered_at` has been outstanding since `sent_at`.
    Pending { answered_at: HostTime, sent_at: HostTime },
}

/// The opinions on a primary that the local follower suspects.
#[derive(Debug)]
pub(super) struct Suspicion {
    started_at: HostTime,
    opinions: SmallVec<[Opinion; 2]>,
    probe: Probe,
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
        Self { started_at: now, opinions: SmallVec::new(), probe: Probe::Answered(HostTime(0)) }
    }

    pub fn get_start_time(&self) -> HostTime {
        self.started_at
    }

    /// Lists the opinions that still count. Each outlasts the next two polls, which are rare in a long suspicion.
    fn list_valid_opinions(&self, now: HostTime) -> impl Iterator<Item = &Opinion> + Clone {
        let is_slow = now - self.started_at > SLOW_TAKEOVER_TIME;
        let validity = POLL_TIMEOUT + KEEPALIVE_INTERVAL * 2 * u32::from(is_slow);
        (self.opinions.iter()).filter(move |it| it.observed_at.is_none_or(|it| now - it < validity))
    }

    /// Returns whether another follower has just answered, whatever its opinion is.
    pub fn has_answer(&self, now: HostTime) -> bool {
        self.list_valid_opinions(now).next().is_some()
    }

    /// Lists the ends of the logs of the followers that suspect the primary too.
    pub fn list_logs(&self, now: HostTime) -> Vec<(ReplicaId, EntryPosition)> {
        let opinions = self.list_valid_opinions(now).filter(|it| it.priority.is_some());
        opinions.map(|opinion| (opinion.replica, opinion.log_end)).collect()
    }

    pub fn record_probe(&mut self, now: HostTime) {
        if let Probe::Answered(answered_at) = self.probe {
            self.probe = Probe::Pending { answered_at, sent_at: now };
        }
    }

    /// Notes an answer of the primary, or an append.
    pub fn record_answer(&mut self, now: HostTime) {
        self.probe = Probe::Answered(now);
    }

    /// Returns when the primary has ignored a probe for `OVERDUE_GRACE`, and has not answered for `timeout`.
    pub fn find_probe_deadline(&self, timeout: Duration) -> Option<HostTime> {
        let Probe::Pending { answered_at, sent_at } = self.probe else { return None };
        Some((sent_at + OVERDUE_GRACE).max(answered_at + timeout))
    }

    pub fn record_opinion(&mut self, opinion: Opinion) {
        self.opinions.retain(|earlier| earlier.member_index != opinion.member_index);
        self.opinions.push(opinion);
    }

    /// Starts the validity of the opinions that have arrived since the previous update.
    pub fn observe_opinions(&mut self, now: HostTime) {
        self.opinions.iter_mut().for_each(|opinion| _ = opinion.observed_at.get_or_insert(now));
    }

    /// Returns whether `candidate` claims now. It needs the agreement of a second follower, unless it
    /// can seal alone and none answers. It leaves each better follower `SILENCE_TIMEOUT` for a claim.
    pub fn should_claim(&self, now: HostTime, candidate: Candidate) -> bool {
        let opinions = self.list_valid_opinions(now);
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
                let now = HostTime(0) + *delay;
                for (member_index, &priority) in [1, 3].into_iter().zip(priorities) {
                    suspicion.record_opinion(Opinion {
                        member_index,
                        replica: ReplicaId(member_index as u64),
                        priority,
                        log_end: EntryPosition::default(),
                        observed_at: Some(now),
                    });
                }
                suspicion.should_claim(now, candidate)
            });
            assert_eq!(delay, expected_delay, "{priorities:?}");
        }
    }
}
