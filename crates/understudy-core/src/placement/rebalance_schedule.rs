//! The times at which this host may make a rebalancing move.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::ids::AgentId;
use understudy_protocol::time::HostTime;

use super::RebalanceAdvice;
use super::host::{Host, count_replicas};

/// The time that an agent has to learn the loads after its start, and that new spares have the
/// links to themselves after the death of a host.
const SETTLING_TIME: Duration = Duration::from_secs(30);

/// A failed host counts as dead after this time. Until then it is presumed to be paused, and to
/// return with its copies.
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(5);

/// The time after a failure in which its claims have the arbiter to themselves.
const CLAIM_BURST_DURATION: Duration = Duration::from_millis(500);

/// The interval between searches for a move while none is found.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The shortest intervals between two moves of one host, and between two of its copies.
const MIN_MOVE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_COPY_INTERVAL: Duration = Duration::from_secs(1);

/// The first is at least this for each host of the fleet, which bounds the claims of all
/// rebalancers to 1,000 a second.
const MIN_INTERVAL_PER_HOST: Duration = Duration::from_millis(1);

/// Each is at least this multiple of the duration of the latest move of its kind, up to the maximum
/// for that kind. A large match, a slow link or a busy arbiter thus lowers the rate.
const MOVE_DURATION_FACTOR: u32 = 4;
const MAX_ROLE_CHANGE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_COPY_INTERVAL: Duration = Duration::from_secs(20);

/// The changes of roles that one host may have in progress, beside one copy. An urgent one waits only
/// for this limit and for the shortest interval.
const MAX_ROLE_CHANGE_COUNT: usize = 4;

/// The copies that a saturated or severely overfull host may have in progress. The primaries on other hosts send them.
const MAX_RELIEF_COPY_COUNT: usize = 3;

#[derive(Debug)]
pub(super) struct RebalanceSchedule {
    /// No move of any kind starts before this time.
    earliest_move_at: HostTime,
    /// The time of the next search, after one that found no move.
    next_poll_at: HostTime,
    next_role_change_at: HostTime,
    next_copy_at: HostTime,
    next_relief_at: HostTime,
    latest_role_change_at: HostTime,
    role_change_count: usize,
    copy_count: usize,
    latest_failure_at: Option<HostTime>,
    /// The watched hosts that have failed lately and have not answered since.
    failed_at: BTreeMap<AgentId, HostTime>,
}

impl RebalanceSchedule {
    pub(super) fn new(now: HostTime) -> Self {
        Self {
            earliest_move_at: now + SETTLING_TIME,
            next_poll_at: now,
            next_role_change_at: now,
            next_copy_at: now,
            next_relief_at: now,
            latest_role_change_at: now,
            role_change_count: 0,
            copy_count: 0,
            latest_failure_at: None,
            failed_at: BTreeMap::new(),
        }
    }

    /// A host without replicas causes no repair, so one that keeps failing delays nothing.
    pub(super) fn handle_failure(&mut self, now: HostTime, host: &Host) {
        self.failed_at.retain(|_, failed_at| now - *failed_at < SETTLING_TIME);
        if count_replicas(host.get_reported_load()) > 0 {
            self.failed_at.insert(host.record.identity.agent, now);
            self.latest_failure_at = Some(now);
            self.earliest_move_at = self.earliest_move_at.max(now + CLAIM_BURST_DURATION);
        }
    }

    pub(super) fn handle_recovery(&mut self, agent: AgentId) {
        self.failed_at.remove(&agent);
    }

    pub(super) fn get_next_turn(&self) -> HostTime {
        self.earliest_move_at.max(self.next_poll_at)
    }

    pub(super) fn allows_role_change(&self, now: HostTime, is_urgent: bool) -> bool {
        self.role_change_count < MAX_ROLE_CHANGE_COUNT
            && (is_urgent || now >= self.next_role_change_at)
    }

    /// Returns whether a copy is due, and no matches of a dead host may still be copying to new spares.
    pub(super) fn allows_copy(&self, now: HostTime, is_urgent: bool) -> bool {
        let is_restoring =
            |&time: &HostTime| (MAX_PAUSE_DURATION..SETTLING_TIME).contains(&(now - time));
        self.copy_count < if is_urgent { MAX_RELIEF_COPY_COUNT } else { 1 }
            && (is_urgent || now >= self.next_copy_at)
            && !self.failed_at.values().any(is_restoring)
    }

    pub(super) fn allows_relief(&self, now: HostTime) -> bool {
        now >= self.next_relief_at
    }

    pub(super) fn delay_relief(&mut self, until: HostTime) {
        self.next_relief_at = until;
    }

    pub(super) fn has_recent_failure(&self, now: HostTime) -> bool {
        self.latest_failure_at.is_some_and(|time| now - time < SETTLING_TIME)
    }

    pub(super) fn skip_turn(&mut self, now: HostTime) {
        let due_times = [self.next_role_change_at, self.next_copy_at, self.next_relief_at];
        self.next_poll_at =
            due_times.into_iter().filter(|&time| now < time).fold(now + POLL_INTERVAL, Ord::min);
    }

    pub(super) fn start_move(&mut self, advice: &RebalanceAdvice, host_count: usize) {
        let now = advice.advised_at;
        self.earliest_move_at =
            now + MIN_MOVE_INTERVAL.max(MIN_INTERVAL_PER_HOST * host_count as u32);
        if advice.is_role_change {
            self.role_change_count += 1;
            self.latest_role_change_at = now;
            self.next_role_change_at = now + MAX_ROLE_CHANGE_INTERVAL;
        } else {
            self.copy_count += 1;
        }
    }

    pub(super) fn complete_move(&mut self, now: HostTime, advice: &RebalanceAdvice) {
        let started_at = advice.advised_at;
        let interval = (now - started_at) * MOVE_DURATION_FACTOR;
        let due_at = if advice.is_role_change {
            self.role_change_count = self.role_change_count.saturating_sub(1);
            if started_at == self.latest_role_change_at {
                self.next_role_change_at = started_at + interval.min(MAX_ROLE_CHANGE_INTERVAL);
            }
            self.next_role_change_at
        } else {
            self.copy_count = self.copy_count.saturating_sub(1);
            self.next_copy_at = started_at + interval.clamp(MIN_COPY_INTERVAL, MAX_COPY_INTERVAL);
            self.next_copy_at
        };
        self.next_poll_at = self.next_poll_at.min(due_at);
    }
}
