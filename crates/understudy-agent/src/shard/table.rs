//! The replicas of a shard, with their timers and the queue of those that must advance.

use std::collections::VecDeque;

use foldhash::HashMap;
use slab::Slab;
use smallvec::SmallVec;
use understudy_protocol::backlog::BacklogLimits;
use understudy_protocol::ids::{MatchId, ReplicaId};
use understudy_protocol::player::Route;
use understudy_protocol::replication::Message;
use understudy_protocol::time::HostTime;

use super::deadlines::Deadlines;
use super::former_routes::FormerRoutes;
use super::slot::{Scheduling, Slot};

/// Every collection of slots is bounded by the replica capacity of the host.
#[derive(Default)]
pub(super) struct ReplicaTable {
    slots: Slab<Slot>,
    indexes_by_replica: HashMap<ReplicaId, usize>,
    /// A match has several replicas here only while one replaces another.
    indexes_by_match: HashMap<MatchId, SmallVec<[usize; 2]>>,
    deadlines: Deadlines,
    /// Empty between calls; it keeps its allocation.
    due_slots: Vec<(HostTime, usize)>,
    /// The unacknowledged updates of each slot after its latest advance. Reading the slots would load them all.
    backlog_bytes: Vec<Option<u64>>,
    /// The member limit and the backlog limits that all replicas have, once the shard has set them.
    limits: Option<(usize, Option<BacklogLimits>)>,
    scheduled_indexes: VecDeque<usize>,
    former_routes: FormerRoutes,
}

fn schedule_slot<'a>(
    slot: &'a mut Slot,
    index: usize,
    scheduled_indexes: &mut VecDeque<usize>,
) -> &'a mut Slot {
    schedule_slot_as(Scheduling::Required, slot, index, scheduled_indexes)
}

fn schedule_slot_as<'a>(
    scheduling: Scheduling,
    slot: &'a mut Slot,
    index: usize,
    scheduled_indexes: &mut VecDeque<usize>,
) -> &'a mut Slot {
    if slot.scheduling == Scheduling::None {
        scheduled_indexes.push_back(index);
        slot.prefetch_replica();
    }
    slot.scheduling = slot.scheduling.max(scheduling);
    slot
}

impl ReplicaTable {
    /// Inserts and schedules `slot`, and returns its index.
    pub fn insert_slot(&mut self, slot: Slot) -> usize {
        let (replica_id, match_id) = (slot.replica.get_id(), slot.replica.get_descriptor().id);
        let index = self.slots.insert(slot);
        self.indexes_by_replica.insert(replica_id, index);
        self.indexes_by_match.entry(match_id).or_default().push(index);
        self.backlog_bytes.resize(self.backlog_bytes.len().max(index + 1), None);
        if let Some((member_limit, backlog_limits)) = self.limits {
            self.slots[index].replica.set_member_limit(member_limit);
            self.slots[index].replica.set_backlog_limits(backlog_limits);
        }
        self.schedule_index(index);
        index
    }

    /// Removes a slot that is not scheduled.
    pub fn remove_slot(&mut self, index: usize) -> Slot {
        self.set_deadline(index, None);
        self.backlog_bytes[index] = None;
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

    /// Returns the index and the slot of the receiver of `message`, which will advance if it needs to.
    pub fn schedule_receiver(&mut self, message: &Message<'_>) -> Option<(usize, &mut Slot)> {
        let index = *self.indexes_by_replica.get(&message.receiver)?;
        let scheduling = match message.body.is_log_traffic() {
            true => Scheduling::Tentative,
            false => Scheduling::Required,
        };
        let slot = self.slots.get_mut(index)?;
        Some((index, schedule_slot_as(scheduling, slot, index, &mut self.scheduled_indexes)))
    }

    /// Starts to load the replica at `index`.
    pub fn prefetch_slot(&self, index: usize) {
        self.slots.get(index).inspect(|slot| slot.prefetch_replica());
    }

    /// Returns the slot of the match without scheduling it, if there is exactly one.
    pub fn get_only_slot(&mut self, match_id: MatchId) -> Option<&mut Slot> {
        let [index] = self.indexes_by_match.get(&match_id)?[..] else { return None };
        self.slots.get_mut(index)
    }

    /// Calls `visit` with each slot of the match, and with whether it is the last. They will advance.
    pub fn schedule_match(&mut self, match_id: MatchId, mut visit: impl FnMut(&mut Slot, bool)) {
        let indexes = self.indexes_by_match.get(&match_id).map_or(&[][..], SmallVec::as_slice);
        for index in indexes {
            visit(
                schedule_slot(&mut self.slots[*index], *index, &mut self.scheduled_indexes),
                indexes.last() == Some(index),
            );
        }
    }

    /// Schedules the backups first, so that those of one failed host probe and claim together.
    pub fn schedule_all(&mut self) {
        for (index, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.replica.is_backup()) {
            schedule_slot(slot, index, &mut self.scheduled_indexes);
        }
        for (index, slot) in &mut self.slots {
            schedule_slot(slot, index, &mut self.scheduled_indexes);
        }
    }

    /// Schedules the slots whose deadline has passed. Returns whether there was one.
    pub fn schedule_due(&mut self, now: HostTime) -> bool {
        self.deadlines.list_due(now, &mut self.due_slots);
        let has_due_slot = !self.due_slots.is_empty();
        for (_, index) in self.due_slots.drain(..) {
            schedule_slot(&mut self.slots[index], index, &mut self.scheduled_indexes);
        }
        has_due_slot
    }

    /// Returns the slot that [`Self::take_scheduled`] returns next.
    pub fn peek_scheduled(&self) -> Option<&Slot> {
        Some(&self.slots[*self.scheduled_indexes.front()?])
    }

    pub fn take_scheduled(&mut self) -> Option<(usize, Scheduling)> {
        let index = self.scheduled_indexes.pop_front()?;
        Some((index, std::mem::take(&mut self.slots[index].scheduling)))
    }

    pub fn iterate_slots(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.slots.iter_mut().map(|(_, slot)| slot)
    }

    pub fn set_deadline(&mut self, index: usize, deadline: Option<HostTime>) {
        self.deadlines.set_deadline(index, deadline);
    }

    pub fn get_next_deadline(&self) -> Option<HostTime> {
        self.deadlines.find_earliest()
    }

    /// Notes the backlog of the slot at `index`, which has just advanced.
    pub fn record_backlog(&mut self, index: usize) {
        self.backlog_bytes[index] = Some(self.slots[index].replica.get_update_backlog_bytes());
    }

    pub fn list_backlogs(&self) -> impl Iterator<Item = u64> {
        self.backlog_bytes.iter().flatten().copied()
    }

    /// Gives all replicas the limits of the host, if those have changed.
    pub fn set_limits(&mut self, member_limit: usize, backlog_limits: Option<BacklogLimits>) {
        if self.limits.replace((member_limit, backlog_limits)) != self.limits {
            for slot in self.iterate_slots() {
                slot.replica.set_member_limit(member_limit);
                slot.replica.set_backlog_limits(backlog_limits);
            }
        }
    }
}
