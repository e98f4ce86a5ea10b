//! Shares the budget of the host for unacknowledged updates among the replicas of all shards.

use parking_lot::Mutex;
use understudy_core::session::BacklogBudget;

use super::table::ReplicaTable;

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

    /// Records the backlogs in the `table` of a shard, and gives its replicas the limits of the host.
    pub(super) fn update_limits(&self, shard_index: usize, table: &mut ReplicaTable) {
        let mut backlogs_by_shard = self.backlogs_by_shard.lock();
        let backlogs = &mut backlogs_by_shard[shard_index];
        backlogs.clear();
        backlogs.extend(table.iterate_slots().map(|slot| slot.replica.get_update_backlog_bytes()));
        let limits = self.budget.compute_limits(backlogs_by_shard.iter().flatten().copied());
        drop(backlogs_by_shard);
        table.iterate_slots().for_each(|slot| slot.replica.set_backlog_limits(limits));
    }
}
