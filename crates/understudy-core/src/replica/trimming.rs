//! Returns the queues of a replica to their usual size after a stall. See journal/memory-growth.md.

use std::time::Duration;

use understudy_protocol::time::HostTime;

use super::Replica;

/// After each trim, the queues of a replica grow to their usual size with a few allocations.
const TRIM_INTERVAL: Duration = Duration::from_secs(10);

impl Replica {
    /// Releases unused capacity once in each `TRIM_INTERVAL`. It requests no wake-up.
    pub(super) fn trim_queues(&mut self, now: HostTime) {
        if now < self.next_trim_at {
            return;
        }
        self.next_trim_at = now + TRIM_INTERVAL;
        self.execution.trim_queues();
        self.sessions.trim_queues();
        self.sequencer.free_buffer();
        self.log.trim_capacity();
        if let Some(replay) = self.role.get_replay_mut() {
            replay.receiver.queue.trim_capacity();
        }
    }
}
