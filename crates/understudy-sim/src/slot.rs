//! Drives one replica and its process, as a shard of the agent does.

use std::collections::VecDeque;
use std::net::SocketAddr;

use understudy_core::digest::{extend_digest, extend_log_digest};
use understudy_core::replica::{
    Completion, Replica, ReplicaEvent, WATCHED_HOST_COUNT, answer_for_missing_replica,
};
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::ids::{AgentId, Epoch, OutputDigest, Step};
use understudy_protocol::output::StepOutput;
use understudy_protocol::peer::{PeerBody, PeerMessage};
use understudy_protocol::player::{PacketClass, classify_packet, decode_locate_request};
use understudy_protocol::time::HostTime;

use crate::arbiter::Call;
use crate::checker::{Property, ReplicaHistory};
use crate::environment::{Effect, SlotEnvironment};
use crate::network::{Node, get_address_index};
use crate::program::{Program, StepContext};
use crate::queue::{Timer, TimerState};
use crate::scenario::{Defect, SpareDamage, Stage};
use crate::time::{MICROSECOND, SECOND, Time};
use crate::transfer::{PooledProcess, Task};
use crate::world::{Event, Work, World, trace_event};

/// The bound on the lateness of a timer, and on the time for which inputs accumulate in a busy shard.
const MAX_SCHEDULING_DELAY: Time = 200 * MICROSECOND;

/// The runtime announces an interrupted step at once only if it has taken this long.
const LONG_STEP_TIME: Time = 50_000 * MICROSECOND;

/// This many consecutive deadlines that are already due are a busy loop.
const MAX_OVERDUE_COUNT: u32 = 8;

/// The longest message that `Fault::DropLongMessages` lets pass.
const MAX_SHORT_MESSAGE_BYTES: usize = 600;

/// The bound on the queue of `Fault::LimitMessageRate`. Further long messages are dropped.
const MAX_QUEUE_DELAY: Time = 20_000 * MICROSECOND;

#[derive(Clone)]
pub(crate) struct Process {
    pub program: Program,
    /// The records that have been submitted and have not run. The replica bounds them.
    records: VecDeque<Vec<u8>>,
    /// The outputs that the replica has not been told of. The submitted records bound them.
    unannounced_outputs: Vec<Vec<u8>>,
    /// The running digests of the outputs and of the records, which only a defect needs.
    pub digest: OutputDigest,
    pub log_digest: u64,
    pub stopped_until: Time,
    /// The part of that time in which its host sees it blocked. In the rest it spins.
    pub blocked_until: Time,
    /// The latest interval in which the process is runnable and gets no CPU.
    pub starved_interval: std::ops::Range<Time>,
    pub is_dead: bool,
}

impl Process {
    /// Returns the step of the latest record that has been submitted.
    pub fn get_submitted_step(&self) -> Step {
        Step(self.program.step.0 + self.records.len() as u64)
    }
}

pub(crate) struct Slot {
    pub host: usize,
    pub match_index: usize,
    /// Absent once the replica has completed or its host has crashed.
    pub replica: Option<Box<Replica>>,
    /// It keeps its last state, for the checkers.
    pub process: Process,
    pub transfer: Option<Task>,
    /// The end and the destination of the latest request to migrate.
    pub migration: Option<(Time, Option<String>)>,
    pub history: ReplicaHistory,
    /// Present while the replica lacks a gateway.
    pub next_invitation_at: Option<Time>,
    /// The epoch of the route in those invitations.
    pub invitation_epoch: Option<Epoch>,
    watched_agents: [Option<AgentId>; WATCHED_HOST_COUNT],
    timer: Timer,
    overdue_count: u32,
}

impl Slot {
    pub fn get_replica(&self) -> &Replica {
        self.replica.as_ref().expect("only a slot with a replica has effects")
    }
}

impl World {
    pub fn add_slot(&mut self, host: usize, replica: Replica, program: Program) {
        let process = Process {
            program,
            records: VecDeque::new(),
            unannounced_outputs: Vec::new(),
            digest: OutputDigest::default(),
            log_digest: 0,
            stopped_until: 0,
            blocked_until: 0,
            starved_interval: 0..0,
            is_dead: false,
        };
        self.insert_slot(host, Box::new(replica), process);
        self.schedule_advance(self.slots.len() - 1);
    }

    fn insert_slot(&mut self, host: usize, mut replica: Box<Replica>, process: Process) {
        let (slot, match_index) = (self.slots.len(), replica.get_descriptor().id.0 as usize);
        trace_event!(self, "slot {slot} on host {host} is replica {}", replica.get_id());
        // `Auto` stands for all defaults, and the other modes for hosts with `second_spares = false`.
        replica.set_second_spare_enabled(self.matches[match_index].plan.spare_mode.is_auto());
        self.slots_by_replica.insert(replica.get_id(), slot);
        self.slots.push(Slot {
            host,
            match_index,
            replica: Some(replica),
            process,
            transfer: None,
            migration: None,
            history: ReplicaHistory::default(),
            next_invitation_at: None,
            invitation_epoch: None,
            watched_agents: [None; WATCHED_HOST_COUNT],
            timer: Timer::default(),
            overdue_count: 0,
        });
        self.matches[match_index].slots.push(slot);
        let agent = self.get_agent_mut(host);
        agent.slots.push(slot);
        agent.is_load_stale = true;
    }

    /// Calls `handle` with the replica in `slot` and the time on its host, and lets it advance.
    fn visit_replica<T>(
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

    /// Asks the replica in `slot` to end its match, if it is or may become a member.
    pub fn request_abort(&mut self, slot: usize) {
        let state = &mut self.slots[slot];
        if state.replica.as_ref().is_some_and(|it| it.get_peer().is_some() || it.is_candidate()) {
            state.history.is_abort_requested = true;
            self.matches[state.match_index].history.is_abort_requested = true;
            self.visit_replica(slot, |replica, _| {
                _ = replica.request_abort(std::time::Duration::ZERO)
            });
        }
    }

    pub fn update_migration(&mut self, slot: usize) {
        let event = match &self.slots[slot].migration {
            Some((ends_at, name)) if self.now < *ends_at => {
                ReplicaEvent::RequestMigration(name.clone())
            }
            _ => ReplicaEvent::CancelMigration,
        };
        self.deliver_event(slot, event);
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
        let mut arrivals =
            self.network.route_packet(self.now, Node::Host(source), Node::Host(host)).peekable();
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
        let mut message: PeerMessage<'_> = decode_value(bytes).expect("datagrams stay intact");
        let slot = (self.slots_by_replica.get(&message.receiver).copied())
            .filter(|slot| self.slots[*slot].replica.is_some());
        tracing::trace!("{:>11.6} host {host}, slot {slot:?}: {message:?}", self.now as f64 / 1e9);
        let reply = match slot {
            Some(slot) => {
                if self.scenario.defect.is_some() {
                    self.tamper_with_message(slot, &mut message);
                }
                self.observe_message(slot, &message);
                self.visit_replica(slot, |replica, now| replica.handle_message(now, message))
                    .flatten()
            }
            None => answer_for_missing_replica(&message),
        };
        if let Some(reply) = reply {
            if let (Some(slot), PeerBody::LeaseReturned) = (slot, &reply.body) {
                self.slots[slot].history.surrendered_epoch = Some(reply.epoch);
            }
            self.send_datagram(host, source, encode_value(&reply));
        }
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

    pub fn finish_step(&mut self, slot: usize) {
        let Slot { process, replica: Some(_), host, match_index, .. } = &mut self.slots[slot]
        else {
            return;
        };
        let (host, state) = (*host, &self.matches[*match_index]);
        if process.is_dead {
            return;
        }
        if self.now < process.stopped_until {
            let continued_at = process.stopped_until;
            return self.schedule_work(continued_at, host, Work::FinishStep(slot));
        }
        let record = process.records.pop_front().expect("a step is queued only with its record");
        let context = StepContext {
            plan: &state.plan,
            noise: slot as u64,
            is_drifting: self.now < state.drifts_until,
            defect: self.scenario.defect,
            has_content: &|hash| self.hosts[host].disk.contents.contains(&hash),
        };
        let is_long =
            process.program.get_slow_duration(&record, &state.plan) >= Some(LONG_STEP_TIME);
        let mut output = std::mem::take(&mut self.output_buffer);
        let result = process.program.run_step(&record, &context, &mut output);
        if context.defect.is_some()
            && let Ok(output) = StepOutput::decode_bytes(&output)
        {
            process.digest = extend_digest(process.digest, &output);
            process.log_digest = extend_log_digest(process.log_digest, &record);
        }
        if !process.records.is_empty() {
            self.start_step(slot);
        }
        // As a real process does, it announces a step without outputs only with a later one.
        let process = &mut self.slots[slot].process;
        let is_silent = StepOutput::decode_bytes(&output).is_ok_and(|it| {
            it.encoded_outputs.is_empty() && !(it.status.was_interrupted && is_long)
        });
        if is_silent && !process.records.is_empty() {
            process.unannounced_outputs.push(output.clone());
        } else if result.is_ok() {
            let earlier_outputs = std::mem::take(&mut process.unannounced_outputs);
            self.visit_replica(slot, |replica, now| {
                for output in earlier_outputs.iter().chain([&output]) {
                    replica.handle_step_output(now, output);
                }
            });
        }
        self.record_result(result);
        self.output_buffer = output;
    }

    fn start_step(&mut self, slot: usize) {
        let Slot { process, match_index, .. } = &self.slots[slot];
        let plan = &self.matches[*match_index].plan;
        let slow_duration = process.program.get_slow_duration(&process.records[0], plan);
        let duration = slow_duration.unwrap_or(plan.step_duration);
        let finished_at = self.now + self.random.u64(duration * 4 / 5..=duration * 6 / 5);
        if slow_duration.is_some() {
            let history = &mut self.matches[self.slots[slot].match_index].history;
            history.slow_until = history.slow_until.max(finished_at);
            history.lag_tolerated_until =
                history.lag_tolerated_until.max(2 * finished_at - self.now);
        }
        self.schedule_work(finished_at, self.slots[slot].host, Work::FinishStep(slot));
    }

    /// Advances the replica at once or, as a busy shard would, after further inputs.
    pub fn schedule_advance(&mut self, slot: usize) {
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
            replica.get_peer().filter(|_| has_false_verdict).map(|peer| peer.host.agent);
        let mut effects = std::mem::take(&mut self.effects);
        let environment = &mut SlotEnvironment {
            now: self.now,
            agent,
            effects: &mut effects,
            is_process_blocked: self.now < state.process.blocked_until,
            process_cpu_time: {
                let starved = &state.process.starved_interval;
                std::time::Duration::from_nanos(
                    self.now.min(starved.start) + self.now.saturating_sub(starved.end),
                )
            },
            process_bytes: self.matches[state.match_index].plan.memory_bytes,
            misjudged_agent,
        };
        let role = replica.get_role();
        let deadline = replica.advance_state(replica_time, environment);

        let watched_hosts = replica.list_watched_hosts();
        let watched_agents = watched_hosts.map(|host| host.map(|host| host.agent));
        if watched_agents != state.watched_agents {
            agent.read_heartbeats(self.now);
            for watched_host in watched_hosts.into_iter().flatten() {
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

        if role != self.slots[slot].get_replica().get_role() {
            self.get_agent_mut(host).is_load_stale = true;
        }
        self.observe_replica(slot);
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

    fn apply_effect(&mut self, slot: usize, effect: Effect) {
        let host = self.slots[slot].host;
        match effect {
            Effect::Packet(destination, bytes) => {
                let result = self.check_packet(slot, get_address_index(destination), &bytes);
                self.record_result(result);
                self.send_to_player(host, destination, bytes);
            }
            Effect::Message { host: destination, bytes, stage } => {
                let state = &mut self.slots[slot];
                let epoch = Some(state.get_replica().get_epoch());
                match stage {
                    Some(Stage::Sealed)
                        if std::mem::replace(&mut state.history.surrendered_epoch, epoch)
                            == epoch => {}
                    Some(stage) => {
                        if stage == Stage::SeedingStarted {
                            self.matches[state.match_index].latest_candidate_host =
                                Some(destination);
                        }
                        self.reach_stage(slot, stage);
                    }
                    None => {}
                }
                self.send_datagram(host, destination, bytes);
            }
            Effect::Record(record) => {
                self.observe_record(slot, &record);
                let records = &mut self.slots[slot].process.records;
                records.push_back(record);
                if records.len() == 1 {
                    self.start_step(slot);
                }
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
        let Slot { host, match_index, watched_agents, .. } = self.slots[slot];
        let (now, epoch) = (self.now, self.slots[slot].get_replica().get_epoch());
        let is_reusable =
            *completion == Completion::Retired && epoch.0 > 0 && !self.slots[slot].process.is_dead;
        let memory_bytes = self.matches[match_index].plan.memory_bytes;
        let agent = self.get_agent_mut(host);
        watched_agents
            .into_iter()
            .flatten()
            .for_each(|watched| agent.detector.unwatch_host(watched));
        agent.slots.retain(|other| *other != slot);
        agent.is_load_stale = true;
        let (is_draining, host_time) = (now < agent.cordoned_until, agent.clock.get_host_time(now));
        let replica = self.slots[slot].replica.take().expect("the replica has just completed");
        self.remove_replica(slot);
        if !is_reusable || (is_draining && !replica.should_return_as_voter()) {
            return;
        }
        let process = &self.slots[slot].process;
        if replica.can_become_spare() {
            // The slot keeps the last state of its member, for the checkers.
            let (process, records) = (process.clone(), process.records.len());
            let spare = replica.into_spare(host_time, &self.create_context(host));
            let slot = self.slots.len();
            self.insert_slot(host, spare.expect("it can become a spare"), process);
            if records > 0 {
                self.start_step(slot);
            }
            self.schedule_advance(slot);
        } else {
            let damage = (now < process.stopped_until).then_some(SpareDamage::Stopped);
            let process = PooledProcess { memory_bytes, copied_bytes: memory_bytes, damage };
            let match_id = replica.get_descriptor().id;
            self.get_agent_mut(host).pool.insert_process(host_time, match_id, epoch, process);
        }
    }

    pub fn remove_replica(&mut self, slot: usize) {
        let state = &mut self.slots[slot];
        state.replica = None;
        self.matches[state.match_index].slots.retain(|other| *other != slot);
    }
}
