//! When a primary asks a follower to take over, and which one. It plays on until it is sealed.

use std::cmp::Reverse;
use std::time::Duration;

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::replication::TakeoverCause;
use understudy_protocol::time::HostTime;

use super::progress::{Condition, Progress};
use super::{Authority, Primary};
use crate::quorum::environment::Environment;
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{
    KEEPALIVE_INTERVAL, MIN_SLOW_EPOCH_DURATION, QUORUM_TIMEOUT, SILENCE_TIMEOUT,
};

/// Sums the delays that the primary alone has caused, and forgets a quarter of the elapsed time.
#[derive(Debug, Default)]
pub(super) struct SlownessMonitor {
    delay_sum: Duration,
    updated_at: HostTime,
    /// Since when the local process has been blocked.
    blocked_since: Option<HostTime>,
}

impl SlownessMonitor {
    /// Shorter delays are noise. A longer one counts as the maximum, so that one pause has no effect.
    const MIN_DELAY: Duration = Duration::from_millis(10);
    const MAX_DELAY: Duration = Duration::from_millis(100);
    const THRESHOLD: Duration = Duration::from_millis(200);

    fn get_delay_sum(&self, now: HostTime) -> Duration {
        self.delay_sum.saturating_sub((now - self.updated_at) / 4)
    }

    /// Adds a delay that ends at `now`. Time that an earlier delay covers does not count again.
    pub fn record_delay(&mut self, now: HostTime, delay: Duration) {
        if delay >= Self::MIN_DELAY {
            let delay = delay.min(Self::MAX_DELAY).min(now - self.updated_at);
            self.delay_sum = (self.get_delay_sum(now) + delay).min(2 * Self::THRESHOLD);
            self.updated_at = now;
        }
    }

    fn is_slow(&self, now: HostTime) -> bool {
        self.delay_sum >= Self::THRESHOLD && self.get_delay_sum(now) >= Self::THRESHOLD
    }
}

impl Primary {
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

    /// Notes the delay of a release for which messages to all of several followers were lost.
    pub(super) fn measure_commit_delay(&mut self, now: HostTime, appended_at: HostTime) {
        let members = self.list_members().filter(|member| member.condition != Condition::Gone);
        if members.clone().all(|member| member.lost_at + SILENCE_TIMEOUT >= now)
            && members.count() >= 2
        {
            self.slowness.record_delay(now, now - appended_at);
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
            Authority::Established if member.comparison.output.is_open() => {
                member.get_process().is_some()
            }
            _ => member.check_digest(binding) == Some(true),
        };
        self.list_members()
            .filter(|it| is_capable(it) && predicate(it) && it.blocked_since.is_none())
            .filter(|it| it.condition != Condition::Gone && it.is_answering())
            .max_by_key(|it| {
                let is_intact = it.comparison.is_certified && !it.comparison.is_outvoted();
                let is_backup = self.backup == Some(it.get_id());
                (
                    it.host.is_arbiter_answering,
                    is_intact,
                    it.departure.is_none(),
                    is_backup,
                    Reverse(it.round_trip.mean),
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
            member.answered_request_at >= since + QUORUM_TIMEOUT
                && (member.is_process_missing()
                    || member.check_digest(self.last_digest) == Some(false))
        })
    }

    pub(super) fn plan_hand_over(
        &mut self,
        now: HostTime,
        state: &ReplicaState,
        environment: &impl Environment,
    ) -> Option<(ReplicaId, TakeoverCause)> {
        let is_blocked =
            self.votes.needs_all_results() && environment.get_host_report().is_process_blocked;
        self.slowness.blocked_since =
            is_blocked.then(|| self.slowness.blocked_since.unwrap_or(now));
        self.frozen_since = (!self.has_commit_quorum()).then(|| self.frozen_since.unwrap_or(now));
        let has_lasted =
            |since: Option<HostTime>, duration| since.is_some_and(|it| now - it >= duration);
        let cause = if self.is_ending() {
            return None;
        } else if self.authority == Authority::Refuted {
            TakeoverCause::ProcessUnusable
        } else if has_lasted(self.slowness.blocked_since, SILENCE_TIMEOUT) {
            TakeoverCause::PrimaryStalled
        } else if self.votes.is_output_disputed() {
            return None;
        } else if has_lasted(self.frozen_since, QUORUM_TIMEOUT) {
            TakeoverCause::QuorumUnavailable
        } else if state.departure.is_some() && now - self.started_at >= 2 * KEEPALIVE_INTERVAL {
            // By now each follower that leaves too has said so.
            TakeoverCause::Departure
        } else if self.slowness.is_slow(now) && now - self.started_at >= MIN_SLOW_EPOCH_DURATION {
            TakeoverCause::PrimarySlow
        } else {
            return None;
        };
        let is_intact = |it: &Progress| {
            it.comparison.is_certified
                && it.comparison.output.is_open()
                && it.comparison.memory.is_open()
        };
        let successor = self.choose_successor(state, |member| match cause {
            TakeoverCause::ProcessUnusable if !member.comparison.is_certified => !self
                .list_members()
                .any(|it| it.is_witness() && it.check_digest(self.last_digest) != Some(false)),
            TakeoverCause::ProcessUnusable | TakeoverCause::PrimaryStalled => true,
            _ if !is_intact(member) || !member.host.is_arbiter_answering => false,
            TakeoverCause::Departure => member.departure.is_none(),
            TakeoverCause::PrimarySlow => !member.host.is_overloaded,
            _ => true,
        });
        successor.map(|successor| (successor, cause))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns after how many milliseconds of ticks at 30 Hz, with these delays, the primary is slow.
    fn measure_detection(get_delay: impl Fn(u64) -> u64) -> Option<u64> {
        let (mut monitor, mut elapsed) = (SlownessMonitor::default(), 0);
        (0..300).find_map(|tick| {
            elapsed += get_delay(tick).max(33);
            let now = HostTime(0) + Duration::from_millis(elapsed);
            monitor.record_delay(now, Duration::from_millis(get_delay(tick)));
            monitor.is_slow(now).then_some(elapsed)
        })
    }

    #[test]
    fn sustained_delays_are_slowness_and_noise_or_one_pause_is_not() {
        assert_eq!(measure_detection(|_| 100), Some(300));
        assert!(measure_detection(|_| 25).is_some_and(|elapsed| elapsed < 500));
        assert_eq!(measure_detection(|_| 9), None);
        assert_eq!(measure_detection(|tick| if tick % 30 == 0 { 2_000 } else { 0 }), None);
    }
}
