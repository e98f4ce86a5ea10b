//! Bounds the memory of a replica: the unacknowledged updates by the limits of its hosts, and the queues by
//! their usual size after a stall. See journal/memory-growth.md.

use std::time::Duration;

use understudy_protocol::backlog::BacklogLimits;
use understudy_protocol::time::HostTime;

use super::Replica;

/// After each trim, the queues of a replica grow to their usual size with a few allocations.
const TRIM_INTERVAL: Duration = Duration::from_secs(10);

impl Replica {
    /// Returns the total length of the unacknowledged updates that this replica holds.
    pub fn get_update_backlog_bytes(&self) -> u64 {
        self.sessions.get_backlog_bytes()
    }

    /// Sets the result of `BacklogBudget::compute_limits` for the local host.
    pub fn set_backlog_limits(&mut self, limits: Option<BacklogLimits>) {
        self.sessions.set_host_limits(limits);
    }

    /// Makes the sessions of a primary keep to the limits of its own host and of the other members.
    pub(super) fn apply_backlog_limits(&mut self, now: HostTime) {
        let limits = (self.sessions.get_host_limits().into_iter())
            .fold(self.node.get_backlog_limits(), BacklogLimits::intersect_limits);
        let limits = Some(limits).filter(|limits| *limits != BacklogLimits::UNLIMITED);
        self.sessions.set_backlog_limits(now, limits);
    }

    /// Releases unused capacity once in each `TRIM_INTERVAL`. It requests no wake-up.
    pub(super) fn trim_queues(&mut self, now: HostTime) {
        if now < self.next_trim_at {
            return;
        }
        self.next_trim_at = now + TRIM_INTERVAL;
        self.execution.trim_queues();
        self.sessions.trim_queues();
        self.sequencer.free_buffer();
        self.node.trim_capacity();
    }
}
