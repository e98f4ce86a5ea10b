//! Drives one replica and its process, as a shard of the agent does.

use std::net::SocketAddr;

use understudy_core::quorum::Activity;
use understudy_core::replica::{
    Completion, Replica, ReplicaEvent, Role, WATCHED_HOST_COUNT, answer_for_missing_replica,
};
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::ids::{AgentId, Epoch};
use understudy_protocol::player::{PacketClass, classify_packet, decode_locate_request};
use understudy_protocol::replication::{ClaimPriority, Departure, Message};
use understudy_protocol::time::HostTime;

use crate::arbiter::Call;
use crate::checker::{Property, ReplicaHistory};
use crate::environment::{Effect, SlotEnvironment};
use crate::network::{Node, get_address_index};
use crate::process::Process;
use crate::program::Program;
use crate::queue::{Timer, TimerState};
use crate::scenario::{Defect, Stage};
use crate::time::{MICROSECOND, SECOND, Time};
use crate::transfer::Task;
use crate::world::{Event, Work, World, trace_event};

/// The bound on the lateness of a timer, and on the time for which inputs accumulate in a busy shard.
const MAX_SCHEDULING_DELAY: Time = 200 * MICROSECOND;

/// This many consecutive deadlines that are already due are a busy loop.
const MAX_OVERDUE_COUNT: u32 = 8;

/// The longest message that `Fault::DropLongMessages` lets pass.
const MAX_SHORT_MESSAGE_BYTES: usize = 600;

/// The bound on the queue of `Fault::LimitMessageRate`. Further long messages are dropped.
const MAX_QUEUE_DELAY: Time = 20_000 * MICROSECOND;

/// The delay of `Defect::SlowSpare`.
const DEFECT_DELAY: Time = 40_000 * MICROSECOND;

pub(crate) struct Slot {
    pub host: usize,
    pub match_index: usize,
    /// Absent once the replica has completed or its host has crashed.
    pub replica: Option<Box<Replica>>,
    /// It keeps its last state, for the checkers.
    pub process: Process,
    pub transfer: Option<Task>,
    /// The end and the destination of the latest request to migrate.
    pub migration: Option<(Time, Departure)>,
    pub history: ReplicaHistory,
    /// Present while the replica lacks a gateway.
    pub next_invitation_at: Option<Time>,
    /// The epoch of the route in those invitations.
    pub invitation_epoch: Option<Epoch>,
    /// Whether it advances in the next turn of a busy shard.
    pub is_scheduled: bool,
    watched_agents: [Option<AgentId>; WATCHED_HOST_COUNT],
    /// What the replica did after its latest advance.
    activity: (Epoch, Activity),
    timer: Timer,
    overdue_count: u32,
}

impl Slot {
    pub fn get_replica(&self) -> &Replica {
        self.replica.as_ref().expect("only a slot with a replica has effects")
    }

    pub fn has_process(&self) -> bool {
        self.replica.is_some() && !self.process.is_dead
    }

    /// Returns whether its process counts as an independent execution. A copy does once it is certified, and
    /// one that is ahead of the log does not.
    pub fn is_voter(&self) -> bool {
        self.has_process()
            && !self.is_ahead_of_log()
            && (self.get_replica().get_node().get_claim_priority())
                .is_none_or(|priority| priority >= ClaimPriority::Lazy)
    }

    fn is_ahead_of_log(&self) -> bool {
        self.get_replica().get_submitted_step() > self.get_replica().get_node().get_last_step()
    }

    pub fn is_stopped(&self, now: Time) -> bool {
        now < self.process.stopped_until
    }
}

impl World {
    pub fn add_slot(&mut self, host: usize, replica: Replica, program: Program) {
        let (slot, match_index) = (self.slots.len(), replica.get_descriptor().id.0 as usize);
        trace_event!(self, "slot {slot} on host {host} is replica {}", replica.get_id());
        self.slots_by_replica.insert(replica.get_id(), slot);
        self.slots.push(Slot {
            host,
            match_index,
            replica: Some(Box::new(replica)),
            process: Process::new(program),
            transfer: None,
            migration: None,
            history: ReplicaHistory::default(),
            next_invitation_at: None,
            invitation_epoch: None,
            is_scheduled: false,
            watched_agents: [None; WATCHED_HOST_COUNT],
            activity: (Epoch(0), Activity::Learning),
            timer: Timer::default(),
            overdue_count: 0,
        });
        self.matches[match_index].slots.push(slot);
        let agent = self.get_agent_mut(host);
        agent.slots.push(slot);
        agent.is_load_stale = true;
        self.schedule_advance(slot);
    }

    /// Calls `handle` with the replica in `slot` and the time on its host, and lets it advance.
    pub fn visit_replica<T>(
        &mut self,
        slot: usize,
        handle: impl FnOnce(&mut Replica, HostTime) -> T,
    ) -> Option<T> {
        let Slot { replica, host, .. } = &mut self.slots[slot];
        let replica = replica.as_mut()?;
        let result =
            handle(replica, self.hosts[*host].agent.as_ref()?.clock.get_host_time(self.now));
        self.schedule_advance(slot);
        Some(result)
    }

    pub fn deliver_event(&mut self, slot: usize, event: ReplicaEvent) {
        tracing::trace!("{:>11.6} slot {slot}: {event:?}", self.now as f64 / 1e9);
        self.visit_replica(slot, |replica, now| replica.handle_event(now, event));
    }

    /// Queues `event` for the replica in `slot`, if it exists.
    pub fn schedule_event(&mut self, time: Time, slot: usize, event: ReplicaEvent) {
        if self.slots[slot].replica.is_some() {
            self.schedule_work(time, self.slots[slot].host, Work::ReplicaEvent(slot, event.into()));
        }
    }

    /// Asks the replica in `slot` to end its match, if it is a member.
    pub fn request_abort(&mut self, slot: usize) {
        let state = &mut self.slots[slot];
        if state
            .replica
            .as_ref()
            .is_some_and(|it| it.get_epoch().0 > 0 && it.get_role() != Role::Learner)
        {
            state.history.is_abort_requested = true;
            self.matches[state.match_index].history.is_abort_requested = true;
            self.visit_replica(slot, |replica, _| {
                _ = replica.request_abort(std::time::Duration::ZERO)
            });
        }
    }

    pub fn update_migration(&mut self, slot: usize) {
        let migration = self.slots[slot].migration.clone().filter(|(end, _)| self.now < *end);
        let departure = migration.map(|(_, departure)| departure);
        self.deliver_event(slot, ReplicaEvent::SetDeparture(departure));
    }

    pub fn send_datagram(&mut self, source: usize, host: usize, mut bytes: Vec<u8>) {
        let is_long = bytes.len() > MAX_SHORT_MESSAGE_BYTES;
        let drops_until = (self.hosts[source].drops_long_messages_until)
            .max(self.hosts[host].drops_long_inbound_messages_until);
        if is_long && self.now < drops_until {
            return;
        }
        if let Some((rate, drained_at)) = &mut self.hosts[host].message_limit {
            if is_long && *drained_at > self.now + MAX_QUEUE_DELAY {
                return;
            }
            *drained_at = self.now.max(*drained_at) + bytes.len() as u64 * SECOND / *rate;
        }
        let is_delayed = self.has_defect(Defect::SlowSpare)
            && self.disturbances.ends_at.is_some()
            && self.find_spare_host(0) == Some(source);
        let delay = if is_delayed { DEFECT_DELAY } else { self.get_link_delay(source, host) };
        let sent_at = self.now + delay;
        let mut arrivals =
            self.network.route_packet(sent_at, Node::Host(source), Node::Host(host)).peekable();
        while let Some(arrival) = arrivals.next() {
            let bytes =
                if arrivals.peek().is_some() { bytes.clone() } else { std::mem::take(&mut bytes) };
            let work = Work::PeerDatagram { source, bytes };
            self.queue.push_event(arrival, Event::Host { host, agent: None, work });
        }
    }

    pub fn receive_datagram(&mut self, host: usize, source: usize, bytes: &[u8]) {
        if self.now < self.hosts[host].drops_messages_until {
            return;
        }
        let mut message: Message<'_> = decode_value(bytes).expect("datagrams stay intact");
        let slot = (self.slots_by_replica.get(&message.receiver).copied())
            .filter(|slot| self.slots[*slot].replica.is_some());
        tracing::trace!("{:>11.6} host {host}, slot {slot:?}: {message:?}", self.now as f64 / 1e9);
        let reply = match slot {
            Some(slot) => {
                if !self.tamper_with_message(slot, &mut message) {
                    return;
                }
                self.observe_message(slot, &message);
                self.deliver_message(slot, message)
            }
            None => answer_for_missing_replica(&message),
        };
        if let Some(reply) = reply {
            self.send_datagram(host, source, encode_value(&reply));
        }
    }

    /// Passes `message` to the replica in `slot`, which advances unless it can postpone that, as in a shard.
    fn deliver_message(&mut self, slot: usize, message: Message<'_>) -> Option<Message<'static>> {
        let Slot { replica, host, .. } = &mut self.slots[slot];
        let replica = replica.as_mut()?;
        let now = self.hosts[*host].agent.as_ref()?.clock.get_host_time(self.now);
        let is_log_traffic = message.body.is_log_traffic();
        let reply = replica.handle_message(now, message);
        if !(is_log_traffic && replica.can_postpone_advance(now)) {
            self.schedule_advance(slot);
        }
        reply
    }

    pub fn receive_player_packet(&mut self, host: usize, source: SocketAddr, bytes: Vec<u8>) {
        match classify_packet(&bytes) {
            Some((id, PacketClass::Session)) => {
                let wall_time = self.get_agent(host).clock.get_wall_time(self.now);
                let mut slots = self.matches[id.0 as usize].slots.clone();
                slots.retain(|slot| self.slots[*slot].host == host);
                for slot in slots {
                    self.visit_replica(slot, |replica, now| {
                        replica.handle_player_packet(now, wall_time, source, &mut bytes.clone())
                    });
                }
            }
            Some((_, PacketClass::Locate))
                if !self.get_agent(host).arbiter.has_pending_locate(source) =>
            {
                let request = decode_locate_request(&self.cluster_key, &bytes).map(Box::new);
                self.call_arbiter(host, request.map(|request| Call::Locate { request, source }));
            }
            _ => {}
        }
    }

    /// Advances the replica at once or, as a busy shard would, after further inputs.
    pub fn schedule_advance(&mut self, slot: usize) {
        if self.defer_advance(slot) {
            return;
        }
        let is_resuming = self.now
            < self.get_agent(self.slots[slot].host).paused_until + crate::host::RESUMPTION_TIME;
        if !is_resuming && self.random.u8(..8) != 0 {
            return self.advance_replica(slot);
        }
        let time = self.now + self.random.u64(..MAX_SCHEDULING_DELAY);
        if let Some(time) = self.slots[slot].timer.limit_deadline(time) {
            self.schedule_work(time, self.slots[slot].host, Work::ReplicaTimer(slot));
        }
    }

    pub fn handle_replica_timer(&mut self, slot: usize) {
        match self.slots[slot].timer.poll_timer(self.now) {
            TimerState::Expired if self.defer_advance(slot) => {}
            TimerState::Expired => self.advance_replica(slot),
            TimerState::Pending(Some(time)) => {
                self.schedule_work(time, self.slots[slot].host, Work::ReplicaTimer(slot))
            }
            TimerState::Pending(None) => {}
        }
    }

    pub fn advance_replica(&mut self, slot: usize) {
        let is_defect_due = self.now > SECOND;
        let has_false_verdict = is_defect_due && self.has_defect(Defect::FalseVerdict);
        let has_stopped_clock = is_defect_due && self.has_defect(Defect::StoppedClock);
        let state = &mut self.slots[slot];
        let (Some(replica), host) = (&mut state.replica, state.host) else { return };
        let agent = self.hosts[host].agent.as_mut().expect("a host with replicas is up");
        let now = agent.clock.get_host_time(self.now);
        let replica_time = if has_stopped_clock { agent.clock.get_host_time(SECOND) } else { now };
        let misjudged_agent =
            replica.list_members().first().filter(|_| has_false_verdict).map(|it| it.host.agent);
        let mut effects = std::mem::take(&mut self.effects);
        let environment = &mut SlotEnvironment {
            now: self.now,
            agent,
            effects: &mut effects,
            is_process_blocked: self.now < state.process.blocked_until,
            is_overloaded: state.process.starved_interval.contains(&self.now),
            process_bytes: self.matches[state.match_index].plan.memory_bytes,
            misjudged_agent,
            hides_rack: self.scenario.defect == Some(Defect::HiddenRack),
        };
        let rank = replica.get_rank();
        let deadline = replica.advance_state(replica_time, environment);

        let mut watched_agents = [None; WATCHED_HOST_COUNT];
        for (index, host) in replica.list_watched_hosts().enumerate() {
            watched_agents[index] = Some(host.agent);
        }
        if watched_agents != state.watched_agents {
            agent.read_heartbeats(self.now);
            for watched_host in replica.list_watched_hosts() {
                agent.detector.watch_host(now, watched_host);
            }
            let previous_agents = std::mem::replace(&mut state.watched_agents, watched_agents);
            previous_agents.into_iter().flatten().for_each(|old| agent.detector.unwatch_host(old));
        }
        let is_overdue = deadline.is_some_and(|deadline| deadline <= now);
        state.overdue_count = if is_overdue { state.overdue_count + 1 } else { 0 };
        let is_busy_loop = state.overdue_count > MAX_OVERDUE_COUNT;
        let completion = replica.get_completion().cloned();
        // The lateness depends only on the deadline, so that an unchanged one needs no new event.
        let wake_time = deadline.map(|deadline| {
            let due_at = agent.clock.get_true_time(deadline).max(self.now + 1);
            due_at.saturating_add(deadline.0 % MAX_SCHEDULING_DELAY)
        });
        if let Some(time) = state.timer.set_deadline(wake_time) {
            self.schedule_work(time, host, Work::ReplicaTimer(slot));
        }
        if is_busy_loop {
            let message = format!("slot {slot} keeps returning a past deadline, now {deadline:?}");
            self.report_violation(Property::NoBusyLoop, message);
        }

        if rank != self.slots[slot].get_replica().get_rank() {
            self.get_agent_mut(host).is_load_stale = true;
        }
        if !self.slots[slot].get_replica().has_process() && self.slots[slot].has_process() {
            // A copy replaces only a process that has lost its vote, or that is ahead of the log.
            if !self.is_transfer_target(slot) || self.slots[slot].is_ahead_of_log() {
                self.remove_witness(slot);
            }
            self.discard_process(slot);
        }
        self.observe_log(slot);
        self.observe_replica(slot);
        self.observe_activity(slot);
        self.start_gateway_search(slot);
        for effect in effects.drain(..) {
            self.apply_effect(slot, effect);
        }
        self.effects = effects;
        match completion {
            Some(Completion::Retired) if self.has_defect(Defect::RetainedReplica) => {}
            Some(completion) => self.release_replica(slot, &completion),
            None => {}
        }
    }

    fn is_transfer_target(&self, slot: usize) -> bool {
        let sources = self.matches[self.slots[slot].match_index].slots.iter();
        let mut tasks = sources.filter_map(|source| self.slots[*source].transfer.as_ref());
        tasks.any(|task| task.target.0 == self.slots[slot].host)
    }

    /// Notes the backup of the replica in `slot`, and the stage of its takeover.
    fn observe_activity(&mut self, slot: usize) {
        let state = &mut self.slots[slot];
        let replica = state.get_replica();
        if let Some(backup) = replica.get_backup() {
            self.matches[state.match_index].latest_backup =
                self.slots_by_replica.get(&backup.replica).copied();
        }
        let (epoch, activity) = (replica.get_epoch(), replica.get_activity());
        let (previous_epoch, previous) = std::mem::replace(&mut state.activity, (epoch, activity));
        if (previous_epoch, previous) == (epoch, activity) {
            return;
        }
        trace_event!(self, "slot {slot} is {activity:?} in epoch {epoch}");
        match activity {
            Activity::Suspecting(_) => self.reach_stage(slot, Stage::Suspected),
            Activity::Settled | Activity::Repairing | Activity::Unprotected
                if epoch > Epoch(1)
                    && (previous_epoch < epoch || previous == Activity::Sealing) =>
            {
                self.reach_stage(slot, Stage::Sealed)
            }
            _ => {}
        }
    }

    fn apply_effect(&mut self, slot: usize, effect: Effect) {
        let host = self.slots[slot].host;
        match effect {
            Effect::Packet(destination, bytes) => {
                let result = self.check_packet(slot, get_address_index(destination), &bytes);
                self.record_result(result);
                self.send_to_player(host, destination, bytes);
            }
            Effect::Message { host: destination, bytes } => {
                self.send_datagram(host, destination, bytes)
            }
            Effect::Record(record) => {
                self.observe_record(slot, &record);
                self.submit_record(slot, record);
            }
            Effect::Console { offset, bytes } => {
                let result = self.check_console(slot, offset, &bytes);
                self.record_result(result);
            }
            Effect::Action(action) => self.perform_action(slot, action),
        }
    }

    fn release_replica(&mut self, slot: usize, completion: &Completion) {
        trace_event!(self, "slot {slot} completes: {completion:?}");
        let result = self.check_completion(slot, completion);
        self.record_result(result);
        self.end_transfer(slot);
        if *completion == Completion::Retired {
            self.discard_process(slot);
        }
        let Slot { host, watched_agents, .. } = self.slots[slot];
        let agent = self.get_agent_mut(host);
        for watched_agent in watched_agents.into_iter().flatten() {
            agent.detector.unwatch_host(watched_agent);
        }
        agent.slots.retain(|other| *other != slot);
        agent.is_load_stale = true;
        self.remove_replica(slot);
    }

    pub fn remove_replica(&mut self, slot: usize) {
        let state = &mut self.slots[slot];
        state.replica = None;
        self.matches[state.match_index].slots.retain(|other| *other != slot);
    }
}
