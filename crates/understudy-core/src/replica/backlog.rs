//! Orders the followers of one host that are far behind their primaries.
//!
//! A host that returns from a pause has hundreds of them. If all ran at once, each would finish as late as
//! the last, and so would one for which players wait. That one needs no permit.

use std::time::Duration;

use understudy_protocol::log::Record;

use super::Replica;
use super::advance_context::AdvanceContext;
use super::environment::Environment;
use super::permits::PermitKind;

/// A follower whose next record is this much older than the clock of its primary has a backlog. It exceeds
/// the longest interval between batches, with a deferral of the log.
const BACKLOG_AGE: Duration = Duration::from_millis(700);

/// The interval at which it asks for a permit.
const REPLAY_PERMIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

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
            if context.environment.update_permit(
                context.now,
                PermitKind::Replay,
                replica,
                is_needed,
            ) {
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
