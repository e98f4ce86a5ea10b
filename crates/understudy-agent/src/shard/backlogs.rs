//! Shares the budget of the host for unacknowledged updates among the replicas of all shards.

use parking_lot::Mutex;
use understudy_core::session::BacklogBudget;
use understudy_protocol::backlog::BacklogLimits;

pub(crate) struct BacklogTracker {
    budget: BacklogBudget,
    /// The latest backlog of each replica, in bytes, by the index of its shard.
    backlogs_by_shard: Mutex<Vec<Vec<u64>>>,
}

impl BacklogTracker {
    pub fn new(memory_capacity_bytes: u64, shard_count: usize) -> Self {
        Self {
            budget: BacklogBudget::new(memory_capacity_bytes),
            backlogs_by_shard: Mutex::new(vec![Vec::new(); shard_count]),
        }
    }

    /// Records the `backlogs` of the replicas of a shard, and returns the limits of the host.
    pub(super) fn update_limits(
        &self,
        shard_index: usize,
        backlogs: impl Iterator<Item = u64>,
    ) -> Option<BacklogLimits> {
        let mut backlogs_by_shard = self.backlogs_by_shard.lock();
        backlogs_by_shard[shard_index].clear();
        backlogs_by_shard[shard_index].extend(backlogs);
        self.budget.compute_limits(backlogs_by_shard.iter().flatten().copied())
    }
}
