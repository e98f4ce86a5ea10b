//! The replicas of a shard, with their timers and the queue of those that must advance.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use slab::Slab;
use understudy_protocol::ids::{MatchId, ReplicaId};
use understudy_protocol::player::Route;
use understudy_protocol::time::HostTime;

use super::former_routes::FormerRoutes;
use super::slot::Slot;

/// Every collection of slots is bounded by the replica capacity of the host.
#[derive(Default)]
pub(super) struct ReplicaTable {
    slots: Slab<Slot>,
    indexes_by_replica: HashMap<ReplicaId, usize>,
    /// A match has several replicas here only while one replaces another.
    indexes_by_match: HashMap<MatchId, Vec<usize>>,
    timers: BTreeSet<(HostTime, usize)>,
    scheduled_indexes: VecDeque<usize>,
    former_routes: FormerRoutes,
}

fn schedule_slot<'a>(
    slot: &'a mut Slot,
    index: usize,
    scheduled_indexes: &mut VecDeque<usize>,
) -> &'a mut Slot {
    if !std::mem::replace(&mut slot.is_scheduled, true) {
        scheduled_indexes.push_back(index);
        slot.prefetch_replica();
    }
    slot
}

impl ReplicaTable {
    /// Inserts and schedules `slot`, and returns its index.
    pub fn insert_slot(&mut self, slot: Slot) -> usize {
        let (replica_id, match_id) = (slot.replica.get_id(), slot.replica.get_descriptor().id);
        let index = self.slots.insert(slot);
        self.indexes_by_replica.insert(replica_id, index);
        self.indexes_by_match.entry(match_id).or_default().push(index);
        self.schedule_index(index);
        index
    }

    /// Removes a slot that is not scheduled.
    pub fn remove_slot(&mut self, index: usize) -> Slot {
        self.set_deadline(index, None);
        let slot = self.slots.remove(index);
        let match_id = slot.replica.get_descriptor().id;
        self.indexes_by_replica.remove(&slot.replica.get_id());
        let siblings = self.indexes_by_match.entry(match_id).or_default();
        siblings.retain(|sibling| *sibling != index);
        if siblings.is_empty() {
            self.indexes_by_match.remove(&match_id);
        }
        if let Some(route) = slot.replica.find_known_route() {
            self.former_routes.add_route(match_id, route);
        }
        slot
    }

    /// Returns the latest route that a present or a removed replica of the match knows.
    pub fn find_known_route(&self, match_id: MatchId) -> Option<Route> {
        let indexes = self.indexes_by_match.get(&match_id).into_iter().flatten();
        let routes = indexes.filter_map(|&index| self.slots[index].replica.find_known_route());
        self.former_routes.get_route(match_id).into_iter().chain(routes).max_by_key(|it| it.epoch)
    }

    pub fn get_slot(&mut self, index: usize) -> Option<&mut Slot> {
        self.slots.get_mut(index)
    }

    /// Returns the slot of `replica` without scheduling it.
    pub fn find_slot(&mut self, replica: ReplicaId) -> Option<&mut Slot> {
        self.slots.get_mut(*self.indexes_by_replica.get(&replica)?)
    }

    /// Returns the slot at `index`, which will advance.
    pub fn schedule_index(&mut self, index: usize) -> Option<&mut Slot> {
        Some(schedule_slot(self.slots.get_mut(index)?, index, &mut self.scheduled_indexes))
    }

    /// Returns the index and the slot of `replica`, which will advance.
    pub fn schedule_replica(&mut self, replica: ReplicaId) -> Option<(usize, &mut Slot)> {
        let index = *self.indexes_by_replica.get(&replica)?;
        Some((index, self.schedule_index(index)?))
    }

    /// Returns the slot of the match without scheduling it, if there is exactly one.
    pub fn get_only_slot(&mut self, match_id: MatchId) -> Option<&mut Slot> {
        let [index] = self.indexes_by_match.get(&match_id)?[..] else { return None };
        self.slots.get_mut(index)
    }

    /// Calls `visit` with each slot of the match, and with whether it is the last. They will advance.
    pub fn schedule_match(&mut self, match_id: MatchId, mut visit: impl FnMut(&mut Slot, bool)) {
        let indexes = self.indexes_by_match.get(&match_id).map_or(&[][..], Vec::as_slice);
        for index in indexes {
            visit(
                schedule_slot(&mut self.slots[*index], *index, &mut self.scheduled_indexes),
                indexes.last() == Some(index),
            );
        }
    }

    pub fn schedule_all(&mut self) {
        for (index, slot) in &mut self.slots {
            schedule_slot(slot, index, &mut self.scheduled_indexes);
        }
    }

    /// Schedules the slots whose deadline has passed. Returns whether there was one.
    pub fn schedule_due(&mut self, now: HostTime) -> bool {
        let mut has_due_slot = false;
        for (_, index) in self.timers.range(..=(now, usize::MAX)) {
            schedule_slot(&mut self.slots[*index], *index, &mut self.scheduled_indexes);
            has_due_slot = true;
        }
        has_due_slot
    }

    /// Returns the slot that [`Self::take_scheduled`] returns next.
    pub fn peek_scheduled(&self) -> Option<&Slot> {
        Some(&self.slots[*self.scheduled_indexes.front()?])
    }

    pub fn take_scheduled(&mut self) -> Option<usize> {
        self.scheduled_indexes.pop_front().inspect(|&index| self.slots[index].is_scheduled = false)
    }

    pub fn iterate_slots(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.slots.iter_mut().map(|(_, slot)| slot)
    }

    pub fn set_deadline(&mut self, index: usize, deadline: Option<HostTime>) {
        let previous = std::mem::replace(&mut self.slots[index].deadline, deadline);
        if previous != deadline {
            if let Some(previous) = previous {
                self.timers.remove(&(previous, index));
            }
            self.timers.extend(deadline.map(|deadline| (deadline, index)));
        }
    }

    pub fn get_next_deadline(&self) -> Option<HostTime> {
        self.timers.first().map(|(deadline, _)| *deadline)
    }
}
