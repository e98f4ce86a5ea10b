//! A shard that lacks CPU, while the other threads of its agent run.
//!
//! It works in turns, as the event loop of the agent does: it reads all inputs, waits for a core, and then advances
//! each replica that has an input or a deadline. A turn is therefore longer the more replicas are active.

use understudy_core::replica::Role;
use understudy_protocol::replication::CpuPressure;

use crate::scenario::ShardLoad;
use crate::time::{SECOND, Time, sample_exponential};
use crate::world::{Work, World};

/// The cost of an advance of a primary, as a multiple of that of a follower.
const PRIMARY_COST_FACTOR: Time = 3;

/// The period over which the utilization is measured.
const MEASUREMENT_PERIOD: Time = SECOND;

#[derive(Default)]
pub(crate) struct BusyShard {
    load: ShardLoad,
    ends_at: Time,
    /// Whether a `Work::StartTurn` is queued.
    is_running: bool,
    inputs: Vec<Work>,
    /// The slots that advance in the next turn.
    scheduled_slots: Vec<usize>,
    /// The start of the current period, and the CPU time since.
    measurement: (Time, Time),
    utilization_percent: u64,
}

impl BusyShard {
    pub fn set_load(&mut self, load: ShardLoad, ends_at: Time) {
        (self.load, self.ends_at) = (load, ends_at);
    }

    fn is_active(&self, now: Time) -> bool {
        self.is_running || now < self.ends_at
    }

    /// Returns what `classify_cpu_pressure` would for the utilization of this shard.
    pub fn get_cpu_pressure(&self, now: Time) -> CpuPressure {
        match self.utilization_percent {
            85.. if now < self.ends_at => CpuPressure::Overloaded,
            60.. if now < self.ends_at => CpuPressure::Busy,
            _ => CpuPressure::Low,
        }
    }

    fn record_cpu_time(&mut self, now: Time, cpu_time: Time) {
        let (started_at, total) = self.measurement;
        if now - started_at >= MEASUREMENT_PERIOD {
            self.utilization_percent = 100 * total / (now - started_at);
            self.measurement = (now, 0);
        }
        self.measurement.1 += cpu_time;
    }
}

impl World {
    /// Returns `work`, unless it waits for the next turn of a busy shard on `host`.
    pub fn defer_input(&mut self, host: usize, work: Work) -> Option<Work> {
        let is_input = matches!(
            work,
            Work::PeerDatagram { .. } | Work::PlayerPacket { .. } | Work::ReplicaTimer(_)
        );
        if !is_input || !self.wake_busy_shard(host) {
            return Some(work);
        }
        self.get_agent_mut(host).shard.inputs.push(work);
        None
    }

    /// Makes `slot` advance in the next turn of its shard, if that is busy. Returns whether it is.
    pub fn defer_advance(&mut self, slot: usize) -> bool {
        let host = self.slots[slot].host;
        let is_busy = self.wake_busy_shard(host);
        if is_busy && !std::mem::replace(&mut self.slots[slot].is_scheduled, true) {
            self.get_agent_mut(host).shard.scheduled_slots.push(slot);
        }
        is_busy
    }

    /// Returns whether the shard of `host` is busy. It then has a next turn.
    fn wake_busy_shard(&mut self, host: usize) -> bool {
        let now = self.now;
        let shard = &mut self.get_agent_mut(host).shard;
        let is_active = shard.is_active(now);
        if is_active && !std::mem::replace(&mut shard.is_running, true) {
            self.schedule_work(now, host, Work::StartTurn);
        }
        is_active
    }

    pub fn start_turn(&mut self, host: usize) {
        for work in std::mem::take(&mut self.get_agent_mut(host).shard.inputs) {
            self.perform_work(host, work);
        }
        let now = self.now;
        let shard = &mut self.get_agent_mut(host).shard;
        let (slots, load) = (std::mem::take(&mut shard.scheduled_slots), shard.load);
        let load = if now < shard.ends_at { load } else { ShardLoad::default() };
        shard.is_running = !slots.is_empty();
        if slots.is_empty() {
            return;
        }
        let started_at = now + load.min_wait + sample_exponential(&mut self.random, load.mean_wait);
        let mut time = started_at;
        for slot in slots {
            self.slots[slot].is_scheduled = false;
            self.schedule_work(time, host, Work::AdvanceReplica(slot));
            let role = self.slots[slot].replica.as_ref().map(|replica| replica.get_role());
            let factor = if role == Some(Role::Primary) { PRIMARY_COST_FACTOR } else { 1 };
            time += factor * load.advance_duration + 1;
        }
        self.get_agent_mut(host).shard.record_cpu_time(now, time - started_at);
        self.schedule_work(time, host, Work::StartTurn);
    }
}
