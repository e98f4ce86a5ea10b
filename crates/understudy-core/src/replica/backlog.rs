//! Orders the followers of one host that are far behind their primaries.
//!
//! A host that returns from a pause has hundreds of them. If all ran at once, each would finish as late as
//! the last, and so would one for which players wait. That one needs no permit.

use std::time::Duration;

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::log::Record;
use understudy_protocol::time::HostTime;

use super::Replica;
use super::advance_context::AdvanceContext;
use super::environment::Environment;

/// A follower whose next record is this much older than the clock of its primary has a backlog. It exceeds
/// the longest interval between batches, with a deferral of the log.
const BACKLOG_AGE: Duration = Duration::from_millis(700);

/// The interval at which it asks for a permit, and the time after which the next follower may start too.
const REPLAY_PERMIT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_REPLAY_PERMIT_TIME: Duration = Duration::from_millis(200);

/// The followers of one host that replay a backlog. `permit_count` bounds them, and the others ask again.
#[derive(Debug)]
pub struct ReplayPermits {
    permit_count: usize,
    /// Each with the expiry of its permit, since its process can hang and its replica can be removed.
    holders: Vec<(ReplicaId, HostTime)>,
}

impl ReplayPermits {
    /// Creates the permits of a host with `core_count` cores.
    pub fn new(core_count: usize) -> Self {
        Self { permit_count: core_count.max(1), holders: Vec::new() }
    }

    /// Releases the permit of `replica`. If `is_needed`, tries to give it one, and returns the result.
    pub fn update_permit(&mut self, now: HostTime, replica: ReplicaId, is_needed: bool) -> bool {
        self.holders.retain(|(holder, expires_at)| *holder != replica && now < *expires_at);
        let is_granted = is_needed && self.holders.len() < self.permit_count;
        self.holders.extend(is_granted.then_some((replica, now + MAX_REPLAY_PERMIT_TIME)));
        is_granted
    }
}

/// What a follower does about records that can wait.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Backlog {
    #[default]
    None,
    Queued,
    Running,
}

impl Replica {
    /// Returns whether the process gets no records for now, because it lacks a permit.
    pub(super) fn wait_for_replay_permit<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> bool {
        let is_needed = self.has_backlog();
        let (replica, replay) = (self.get_id(), &mut self.replay);
        if is_needed != (replay.backlog == Backlog::Running) {
            if context.environment.update_replay_permit(context.now, replica, is_needed) {
                replay.backlog = Backlog::Running;
            } else if is_needed {
                replay.backlog = Backlog::Queued;
                context.wake_at(context.now + REPLAY_PERMIT_POLL_INTERVAL);
            }
        }
        if !is_needed {
            replay.backlog = Backlog::None;
        }
        replay.backlog == Backlog::Queued
    }

    /// Returns whether the process has old records to run, for whose results nobody waits.
    fn has_backlog(&self) -> bool {
        let Some((_, clock)) = self.node.get_primary_clock() else { return false };
        if self.node.is_execution_awaited() {
            return false;
        }
        match self.node.peek_record().map(Record::decode_bytes) {
            Some(Ok(record)) => clock.match_time - record.header.time > BACKLOG_AGE,
            _ => self.replay.backlog == Backlog::Running && self.is_running_step(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grants_a_permit_once_another_is_released_or_has_expired() {
        let (mut permits, start) = (ReplayPermits::new(2), HostTime(0));
        let grants = [1, 2, 3].map(|id| permits.update_permit(start, ReplicaId(id), true));
        assert_eq!(grants, [true, true, false]);
        assert!(!permits.update_permit(start, ReplicaId(1), false));
        assert!(permits.update_permit(start, ReplicaId(3), true));
        assert!(!permits.update_permit(start + MAX_REPLAY_PERMIT_TIME / 2, ReplicaId(4), true));
        assert!(permits.update_permit(start + MAX_REPLAY_PERMIT_TIME, ReplicaId(4), true));
    }
}
