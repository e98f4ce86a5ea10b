//! Injects the faults of a scenario, and records when they are active.

use std::sync::Arc;

use understudy_core::replica::{ReplicaEvent, Role, SignalCommand};
use understudy_protocol::replication::Departure;

use crate::arbiter::Call;
use crate::checker::ImpairedPaths;
use crate::network::{Node, Rule, Selector};
use crate::program::Computation;
use crate::program::TERMINATION_SIGNAL;
use crate::scenario::{
    Defect, Direction, Fault, Impairment, PlannedFault, Remote, SpareDamage, Stage, Stall, Trigger,
};
use crate::time::{SECOND, Time};
use crate::world::{Event, Work, World, trace_event};

/// The time after `not_before` for which a fault waits for its stage.
const TRIGGER_LIFETIME: Time = 3 * SECOND;

/// The time for which `SpareDamage::Stopped` and `SpareDamage::Spinning` delay a process that replays the log.
const STOPPED_SPARE_TIME: Time = 5 * SECOND;

/// The end of a fault.
pub(crate) enum Recovery {
    Restart(usize),
    Uncordon(usize),
    /// The end of the time for which a starved host runs.
    RepeatStall {
        host: usize,
        stall: Stall,
        ends_at: Time,
    },
    /// The gateway with this player index.
    ResumeGateway(usize),
}

#[derive(Debug, Default)]
pub(crate) struct Disturbances {
    /// The faults that wait for a stage.
    armed_faults: Vec<usize>,
    /// The faults that are queued.
    queued_count: usize,
    pub injected_count: usize,
    /// The time at which all faults so far are over.
    pub ends_at: Option<Time>,
    /// All impairments so far, except those that cut a host off entirely.
    pub impaired_paths: Vec<ImpairedPaths>,
    /// The sum of the times for which paths to or from players and gateways are impaired.
    pub player_impairment_time: Time,
}

impl Disturbances {
    /// Returns the time at which the last fault ends, unless further ones are queued.
    pub fn get_end(&self) -> Option<Time> {
        (self.queued_count == 0).then_some(self.ends_at.unwrap_or(0))
    }

    pub fn disarm_faults(&mut self) {
        self.armed_faults.clear();
    }
}

impl World {
    pub fn schedule_faults(&mut self) {
        for index in 0..self.scenario.faults.len() {
            match self.scenario.faults[index].trigger {
                Trigger::At(time) => self.queue_fault(time, index),
                Trigger::Stage { .. } => self.disturbances.armed_faults.push(index),
            }
        }
    }

    fn queue_fault(&mut self, time: Time, index: usize) {
        self.disturbances.queued_count += 1;
        self.queue.push_event(time, Event::Fault(index));
    }

    /// Notes that the replica in `slot` has reached `reached_stage`, and queues the faults aimed at it.
    pub fn reach_stage(&mut self, slot: usize, reached_stage: Stage) {
        trace_event!(self, "slot {slot}: {reached_stage:?}");
        let match_index = self.slots[slot].match_index;
        self.matches[match_index].latest_seeder = Some(slot);
        for index in std::mem::take(&mut self.disturbances.armed_faults) {
            let planned = self.scenario.faults[index];
            match planned.trigger {
                Trigger::Stage { stage, not_before, delay }
                    if (stage, planned.match_index) == (reached_stage, match_index)
                        && (not_before..not_before + TRIGGER_LIFETIME).contains(&self.now) =>
                {
                    self.queue_fault(self.now + delay, index)
                }
                _ => self.disturbances.armed_faults.push(index),
            }
        }
    }

    /// Notes a fault that starts now and ends at `ends_at`.
    pub fn note_disturbance(&mut self, ends_at: Time) {
        self.disturbances.ends_at = self.disturbances.ends_at.max(Some(ends_at));
    }

    pub fn inject_fault(&mut self, index: usize) {
        self.disturbances.queued_count -= 1;
        let PlannedFault { match_index, target, fault, duration, .. } = self.scenario.faults[index];
        let Some((host, slot)) = self.resolve_target(match_index, target) else { return };
        trace_event!(self, "FAULT {fault:?} on host {host}, slot {slot:?}, for {duration} ns");
        let (now, ends_at) = (self.now, self.now + duration);
        let mut is_lasting = true;
        self.observe_follower_fault(fault, host);
        match fault {
            Fault::Crash
            | Fault::Restart { .. }
            | Fault::Pause
            | Fault::StarveHost(_)
            | Fault::OverloadShard(_)
            | Fault::StallTransfers
            | Fault::DropMessages
            | Fault::Cordon
            | Fault::Network(..) => self.excuse_matches_on_host(host),
            Fault::GlobalNetwork(_)
            | Fault::ArbiterOutage
            | Fault::DelayArbiter(_)
            | Fault::ArbiterWriteOutage
            | Fault::ArbiterDataLoss { .. } => {
                (0..self.matches.len()).for_each(|index| self.excuse_match(index))
            }
            Fault::CrashDomain(_)
            | Fault::Terminate
            | Fault::Join
            | Fault::Leave
            | Fault::StopReading
            | Fault::StartMatch => {}
            _ => self.excuse_match(match_index),
        }
        if let (
            Fault::Drift
            | Fault::FatalDrift
            | Fault::CrashProgram
            | Fault::DamageMemory
            | Fault::DamageSlowTick { .. },
            Some(slot),
        ) = (fault, slot)
        {
            self.observe_damage(slot);
        }
        match (fault, slot) {
            (Fault::Crash, _) => is_lasting = self.stop_host(host, ends_at),
            (Fault::CrashDomain(domain), _) => is_lasting = self.stop_domain(host, domain, ends_at),
            (Fault::Restart { keeps_disk }, _) => self.restart_host(host, keeps_disk, ends_at),
            (Fault::StarveHost(stall), _) => self.stall_host(host, stall, ends_at),
            (Fault::OverloadShard(load), _) => {
                self.get_agent_mut(host).shard.set_load(load, ends_at)
            }
            (Fault::DelayArbiter(delay), _) => self.arbiter.request_delay = (delay, ends_at),
            (Fault::Pause, _) => self.pause_host(host, ends_at),
            (Fault::KillProcess, Some(slot)) => {
                self.kill_process(slot);
                is_lasting = false;
            }
            (Fault::StopProcess, Some(slot)) => {
                let process = &mut self.slots[slot].process;
                process.stopped_until = process.stopped_until.max(ends_at);
                process.blocked_until = process.blocked_until.max(ends_at);
            }
            (Fault::GrowMemory(size_bytes), _) => {
                let plan = &mut self.matches[match_index].plan;
                (plan.memory_bytes, plan.changing_bytes) = (size_bytes, size_bytes);
            }
            (Fault::StarveProcess, Some(slot)) => {
                let process = &mut self.slots[slot].process;
                process.stopped_until = process.stopped_until.max(ends_at);
                process.starved_interval = self.now..ends_at;
            }
            (Fault::SpinProcess, Some(slot)) => {
                let process = &mut self.slots[slot].process;
                process.stopped_until = process.stopped_until.max(ends_at);
            }
            (Fault::Network(remote, direction, impairment), _) => {
                self.impair_host(match_index, host, (remote, direction, impairment), ends_at)
            }
            (Fault::GlobalNetwork(impairment), _) => {
                self.add_rule(Selector::All, Selector::All, impairment, ends_at)
            }
            (Fault::ArbiterOutage, _) => self.add_rule(
                Selector::All,
                Selector::One(Node::Arbiter),
                Impairment::PARTITION,
                ends_at,
            ),
            (Fault::ArbiterDataLoss { claim_count }, _) => {
                self.lose_arbiter_data(claim_count.into(), ends_at)
            }
            (Fault::ArbiterWriteOutage, _) => {
                self.arbiter.read_only_until = self.arbiter.read_only_until.max(ends_at);
            }
            (Fault::Drift | Fault::FatalDrift, Some(slot)) => {
                let state = &mut self.slots[slot];
                state.process.program.perturb_state(self.random.u64(..));
                if fault == Fault::FatalDrift {
                    state.process.last_usable_epoch = Some(state.get_replica().get_epoch());
                }
                is_lasting = false;
            }
            (Fault::CrashProgram, Some(slot)) => {
                self.observe_crash(slot);
                let program = &mut self.slots[slot].process.program;
                program.perturb_state(self.random.u64(..));
                program.is_crashing = true;
                is_lasting = false;
            }
            (Fault::DamageMemory, Some(slot)) => {
                let backup = self.matches[match_index].latest_backup;
                let (hash, spreads) = (self.random.u64(1..), self.has_defect(Defect::SpreadDamage));
                for slot in backup.filter(|_| spreads).into_iter().chain([slot]) {
                    self.slots[slot].process.program.damage_hash = hash;
                }
                self.matches[match_index].history.damaged_at = now;
                is_lasting = false;
            }
            (Fault::DamageSlowTick { is_fatal }, Some(slot)) => {
                let program = &mut self.slots[slot].process.program;
                (program.skips_slow_tick, program.crashes_in_slow_tick) = (true, is_fatal);
                is_lasting = false;
            }
            (Fault::ProlongTick { step_count, step_duration, is_preempted }, Some(slot)) => {
                // A lazy follower lags, and must begin at the same tick as the others.
                let slots = self.matches[match_index].slots.iter();
                let preceding_tick =
                    slots.map(|it| self.slots[*it].process.program.tick).fold(0, u32::max);
                self.slots[slot].process.program.computation =
                    Computation { preceding_tick, step_count, step_duration, is_preempted };
                is_lasting = false;
            }
            (Fault::PersistentDrift, _) => {
                let drifts_until = &mut self.matches[match_index].drifts_until;
                *drifts_until = ends_at.max(*drifts_until);
            }
            (Fault::DamageSpare(damage), _) => {
                self.damage_spare(match_index, host, damage);
                is_lasting = false;
            }
            (Fault::StallTransfers, _) => {
                let stalled_until = &mut self.hosts[host].transfers_stalled_until;
                *stalled_until = ends_at.max(*stalled_until);
            }
            (Fault::DropMessages, _) => {
                let drops_until = &mut self.hosts[host].drops_messages_until;
                *drops_until = ends_at.max(*drops_until);
            }
            (Fault::DropLongMessages, _) => self.hosts[host].drops_long_messages_until = ends_at,
            (Fault::DropLongInboundMessages, _) => {
                self.hosts[host].drops_long_inbound_messages_until = ends_at
            }
            (Fault::LimitMessageRate(rate), _) => {
                self.hosts[host].message_limit = Some((rate, now))
            }
            (Fault::Migrate { destination }, Some(slot)) => {
                let name = destination.map(|host| format!("host-{host}"));
                self.request_migration(slot, Departure::Migration(name), ends_at);
            }
            (Fault::Rebalance { destination }, Some(slot)) => {
                let departure = Departure::Relocation(format!("host-{destination}"));
                self.request_migration(slot, departure, ends_at);
            }
            (Fault::Cordon, _) => {
                let agent = self.get_agent_mut(host);
                agent.cordoned_until = agent.cordoned_until.max(ends_at);
                self.update_cordon(host);
                self.queue.push_event(ends_at, Event::Recovery(Recovery::Uncordon(host)));
            }
            (Fault::CordonWithoutDrain, _) => {
                self.get_agent_mut(host).detector.set_cordoned(true);
                self.publish_host_record(host);
            }
            (Fault::ReserveMemory(percent), _) => self.hosts[host].reserved_percent = percent,
            (Fault::RefuseSecondSpares, _) => self.hosts[host].refuses_second_spares = true,
            (Fault::RefuseSecondProcesses, _) => self.hosts[host].refuses_second_processes = true,
            (Fault::Terminate, Some(slot)) => {
                let command =
                    SignalCommand { number: TERMINATION_SIGNAL, ..SignalCommand::TERMINATE };
                return self.schedule_event(now, slot, ReplicaEvent::Signal(command));
            }
            (Fault::Abort, Some(slot)) => {
                self.schedule_work(now, host, Work::RequestAbort(slot));
                is_lasting = false;
            }
            (Fault::CrashGateway, _) => {
                self.silence_gateways(match_index, None);
                is_lasting = false;
            }
            (Fault::PauseGateway, _) => self.silence_gateways(match_index, Some(ends_at)),
            (Fault::Join, _) => return self.add_player(match_index),
            (Fault::Leave, _) => {
                let player = self.choose_player(match_index);
                return player.into_iter().for_each(|player| self.close_player(player));
            }
            (Fault::StopReading, _) => {
                let player = self.choose_player(match_index);
                return player
                    .into_iter()
                    .for_each(|player| self.players[player].has_stopped_reading = true);
            }
            (Fault::StartMatch, _) => {
                let next_index = (self.matches.iter())
                    .position(|state| state.plan.start_at.is_none() && state.descriptor.is_none());
                return next_index.into_iter().for_each(|index| self.start_match(index, host));
            }
            (_, None) => return,
        }
        self.disturbances.injected_count += 1;
        self.note_disturbance(if is_lasting { ends_at } else { now });
    }

    fn request_migration(&mut self, slot: usize, departure: Departure, ends_at: Time) {
        let (now, host) = (self.now, self.slots[slot].host);
        self.slots[slot].migration = Some((ends_at, departure));
        self.slots[slot].history.first_migration_at.get_or_insert(now);
        self.schedule_work(now, host, Work::UpdateMigration(slot));
        self.schedule_work(ends_at, host, Work::UpdateMigration(slot));
    }

    pub fn kill_process(&mut self, slot: usize) {
        if std::mem::replace(&mut self.slots[slot].process.is_dead, true) {
            return;
        }
        self.remove_witness(slot);
        let generation = self.slots[slot].process.generation;
        self.schedule_work(self.now, self.slots[slot].host, Work::ReportExit { slot, generation });
    }

    fn damage_spare(&mut self, match_index: usize, host: usize, damage: SpareDamage) {
        let mut processes = self.get_agent_mut(host).pool.iterate_processes();
        if let Some((.., process)) = processes.find(|(id, ..)| id.0 == match_index as u64) {
            match damage {
                SpareDamage::Stale => process.copied_bytes = 0,
                SpareDamage::HalfStaged => process.copied_bytes /= 2,
                _ => process.damage = Some(damage),
            }
        }
        drop(processes);
        for slot in self.matches[match_index].slots.clone() {
            let state = &mut self.slots[slot];
            if state.host != host || state.get_replica().get_role() == Role::Primary {
                continue;
            }
            match damage {
                SpareDamage::Dead => self.kill_process(slot),
                SpareDamage::Stopped | SpareDamage::Spinning => {
                    state.process.stopped_until = self.now + STOPPED_SPARE_TIME;
                    if damage == SpareDamage::Stopped {
                        state.process.blocked_until = state.process.stopped_until;
                    }
                    self.note_disturbance(self.now + STOPPED_SPARE_TIME);
                }
                _ => {
                    self.observe_damage(slot);
                    self.slots[slot].process.program.perturb_state(self.random.u64(..));
                }
            }
        }
    }

    fn impair_host(
        &mut self,
        match_index: usize,
        host: usize,
        (remote, direction, impairment): (Remote, Direction, Impairment),
        ends_at: Time,
    ) {
        let remote_nodes = match remote {
            Remote::All => Selector::All,
            Remote::Hosts => Selector::Hosts,
            Remote::Players => Selector::One(Node::Players),
            Remote::Arbiter => Selector::One(Node::Arbiter),
            Remote::Host(target) => match self.resolve_target(match_index, target) {
                Some((other, _)) => Selector::One(Node::Host(other)),
                None => return,
            },
        };
        let local_node = Selector::One(Node::Host(host));
        let impairment_count = self.disturbances.impaired_paths.len();
        if direction != Direction::Inbound {
            self.add_rule(local_node, remote_nodes, impairment, ends_at);
        }
        if direction != Direction::Outbound {
            self.add_rule(remote_nodes, local_node, impairment, ends_at);
        }
        // A host that is cut off entirely is as good as dead, so P5 holds for the other members.
        if (remote, direction, impairment) == (Remote::All, Direction::Both, Impairment::PARTITION)
        {
            self.disturbances.impaired_paths.truncate(impairment_count);
            let agent = self.get_agent_mut(host);
            agent.isolated_until = agent.isolated_until.max(ends_at);
        }
    }

    fn add_rule(
        &mut self,
        source: Selector,
        destination: Selector,
        impairment: Impairment,
        ends_at: Time,
    ) {
        self.network.rules.push(Rule { source, destination, impairment, ends_at });
        let max_delay =
            impairment.delay + impairment.jitter + impairment.stall.map_or(0, |it| it.duration);
        let drained_at = ends_at + max_delay;
        if source.contains_node(Node::Players) || destination.contains_node(Node::Players) {
            self.disturbances.player_impairment_time += drained_at - self.now;
        }
        let is_host_link = |selector| matches!(selector, Selector::One(Node::Host(_)));
        let is_lossy_link = (is_host_link(source) || is_host_link(destination))
            && impairment == Impairment { loss: impairment.loss.min(0.3), ..Impairment::default() };
        self.disturbances.impaired_paths.push(ImpairedPaths {
            source,
            destination,
            drained_at,
            is_lossy_link,
        });
        self.note_disturbance(drained_at);
    }

    fn update_cordon(&mut self, host: usize) {
        let Some(agent) = &mut self.hosts[host].agent else { return };
        match self.now < agent.cordoned_until {
            true => agent.detector.start_drain(),
            false => agent.detector.set_cordoned(false),
        }
        self.publish_host_record(host);
    }

    fn publish_host_record(&mut self, host: usize) {
        let record = Arc::new(self.get_agent(host).detector.get_local_record().clone());
        self.call_arbiter(host, [Call::RegisterHost(record)]);
    }

    pub fn apply_recovery(&mut self, recovery: Recovery) {
        match recovery {
            Recovery::Restart(host) => {
                trace_event!(self, "host {host} restarts");
                self.start_agent(host);
                self.join_cluster(host);
            }
            Recovery::RepeatStall { host, stall, ends_at } => self.stall_host(host, stall, ends_at),
            Recovery::Uncordon(host) => self.update_cordon(host),
            Recovery::ResumeGateway(player) => self.drive_player(player),
        }
    }
}
