//! The replicas of a shard, with their timers and the queue of those that must advance.

use std::time::Duration;

use foldhash::HashMap;
use slab::Slab;
use smallvec::SmallVec;
use understudy_protocol::backlog::BacklogLimits;
use understudy_protocol::ids::{MatchId, ReplicaId};
use understudy_protocol::player::Route;
use understudy_protocol::replication::{Body, Message};
use understudy_protocol::time::HostTime;

use super::deadlines::Deadlines;
use super::former_routes::FormerRoutes;
use super::run_queue::{RunQueue, Scheduling};
use super::slot::Slot;
use super::tick_groups::GroupMembership;
use crate::mailbox::AgentFilter;

/// Slots that are due within one such interval advance in the order of their tick groups.
const DEADLINE_RESOLUTION: Duration = Duration::from_micros(250);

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
    run_queue: RunQueue,
    /// The number of slots for which `is_urgent` is true.
    urgent_count: usize,
    former_routes: FormerRoutes,
}

fn schedule_slot<'a>(slot: &'a mut Slot, index: usize, run_queue: &mut RunQueue) -> &'a mut Slot {
    schedule_slot_as(Scheduling::Required, slot, index, run_queue)
}

fn schedule_slot_as<'a>(
    scheduling: Scheduling,
    slot: &'a mut Slot,
    index: usize,
    run_queue: &mut RunQueue,
) -> &'a mut Slot {
    if slot.scheduling == Scheduling::None {
        slot.prefetch_replica();
    }
    let scheduling = if slot.is_urgent { Scheduling::Urgent } else { scheduling };
    run_queue.raise_scheduling(index, &mut slot.scheduling, scheduling);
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
        self.set_urgency(index, false);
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
        Some(schedule_slot(self.slots.get_mut(index)?, index, &mut self.run_queue))
    }

    /// Returns the index and the slot of `replica`, which will advance.
    pub fn schedule_replica(&mut self, replica: ReplicaId) -> Option<(usize, &mut Slot)> {
        let index = *self.indexes_by_replica.get(&replica)?;
        Some((index, self.schedule_index(index)?))
    }

    /// Returns the index and the slot of the receiver of `message`, which will advance if it needs to.
    pub fn schedule_receiver(&mut self, message: &Message<'_>) -> Option<(usize, &mut Slot)> {
        let index = *self.indexes_by_replica.get(&message.receiver)?;
        let scheduling = match message.body {
            Body::Seal | Body::HandOver(_) => Scheduling::Urgent,
            _ if message.body.is_log_traffic() => Scheduling::Tentative,
            _ => Scheduling::Required,
        };
        let slot = self.slots.get_mut(index)?;
        Some((index, schedule_slot_as(scheduling, slot, index, &mut self.run_queue)))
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
                schedule_slot(&mut self.slots[*index], *index, &mut self.run_queue),
                indexes.last() == Some(index),
            );
        }
    }

    /// Schedules the slots that watch one of `agents`. The followers of a primary there are urgent, and the backups
    /// go first, so that those of one failed host probe and claim together.
    pub fn schedule_watchers(&mut self, agents: AgentFilter) {
        let watchers = self.slots.iter().filter(|(_, slot)| slot.may_watch(agents));
        let mut indexes: Vec<_> = watchers.map(|(index, _)| index).collect();
        indexes.sort_by_key(|index| !self.slots[*index].replica.is_backup());
        for index in indexes {
            let slot = &mut self.slots[index];
            let primary = slot.replica.get_configuration().get_primary();
            let scheduling = match agents.may_contain(primary.host.agent) {
                true => Scheduling::Urgent,
                false => Scheduling::Required,
            };
            schedule_slot_as(scheduling, slot, index, &mut self.run_queue);
        }
    }

    /// Sets whether the slot at `index` and its process precede the others from now on.
    pub fn set_urgency(&mut self, index: usize, is_urgent: bool) {
        let slot = &mut self.slots[index];
        if std::mem::replace(&mut slot.is_urgent, is_urgent) != is_urgent {
            self.urgent_count =
                if is_urgent { self.urgent_count + 1 } else { self.urgent_count - 1 };
            slot.hosted.iter().for_each(|hosted| hosted.process.steps.set_urgency(is_urgent));
        }
    }

    pub fn has_urgent_slot(&self) -> bool {
        self.urgent_count > 0
    }

    /// Schedules the slots whose deadline has passed. Returns whether there was one.
    pub fn schedule_due(&mut self, now: HostTime) -> bool {
        self.deadlines.list_due(now, &mut self.due_slots);
        let has_due_slot = !self.due_slots.is_empty();
        // The deadlines of one phase differ only by noise, and a flush between two members of a group splits its datagrams.
        self.due_slots.sort_by_key(|&(deadline, index)| {
            let group = self.slots[index].tick_group.as_ref();
            (
                deadline.get_next_multiple(DEADLINE_RESOLUTION),
                group.map(GroupMembership::get_group_index),
            )
        });
        for (_, index) in self.due_slots.drain(..) {
            schedule_slot(&mut self.slots[index], index, &mut self.run_queue);
        }
        has_due_slot
    }

    /// Returns the slot that [`Self::take_scheduled`] returns next.
    pub fn peek_scheduled(&self) -> Option<&Slot> {
        Some(&self.slots[self.run_queue.peek_index()?])
    }

    pub fn take_scheduled(&mut self) -> Option<(usize, Scheduling)> {
        let index = self.run_queue.pop_index()?;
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
