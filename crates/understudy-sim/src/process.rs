//! The match process of a replica: its queue of records, and the time that each takes.

use std::collections::VecDeque;
use std::ops::Range;

use understudy_protocol::ids::Epoch;
use understudy_protocol::output::StepOutput;

use crate::program::{Program, StepContext};
use crate::scenario::SpareDamage;
use crate::slot::Slot;
use crate::time::{MILLISECOND, Time};
use crate::transfer::PooledProcess;
use crate::world::{Work, World, trace_event};

/// The runtime announces an interrupted step at once only if it has taken this long.
const LONG_STEP_TIME: Time = 50 * MILLISECOND;

#[derive(Default)]
pub(crate) struct Process {
    pub program: Program,
    /// The number of processes that its replica has had before.
    pub generation: u32,
    /// The records that have been submitted and have not run. The replica bounds them.
    records: VecDeque<Vec<u8>>,
    /// The outputs that the replica has not been told of. The submitted records bound them.
    unannounced_outputs: Vec<Vec<u8>>,
    pub stopped_until: Time,
    /// The part of that time in which its host sees it blocked. In the rest it spins.
    pub blocked_until: Time,
    /// The latest interval in which the process is runnable and gets no CPU.
    pub starved_interval: Range<Time>,
    /// Whether it was killed or discarded.
    pub is_dead: bool,
    /// The epoch of a `Fault::FatalDrift`.
    pub last_usable_epoch: Option<Epoch>,
}

impl Process {
    pub fn new(program: Program) -> Self {
        Self { program, ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.records.is_empty()
    }
}

impl World {
    /// Gives the replica in `slot` the process of a snapshot that it has loaded.
    pub fn replace_process(&mut self, slot: usize, program: Program) {
        let process = &mut self.slots[slot].process;
        *process = Process { generation: process.generation + 1, ..Process::new(program) };
    }

    /// Takes the process from the replica in `slot`, and keeps its pages for a later copy.
    pub fn discard_process(&mut self, slot: usize) {
        let Slot { host, match_index, process, replica, .. } = &mut self.slots[slot];
        if std::mem::replace(&mut process.is_dead, true) {
            return;
        }
        let replica = replica.as_ref().expect("only a replica discards its process");
        let (match_id, epoch) = (replica.get_descriptor().id, replica.get_epoch());
        let damage = (self.now < process.stopped_until).then_some(SpareDamage::Stopped);
        let memory_bytes = self.matches[*match_index].plan.memory_bytes;
        let agent = self.hosts[*host].agent.as_mut().expect("a host with replicas is up");
        if epoch.0 > 0 && agent.cordoned_until <= self.now {
            let process = PooledProcess { memory_bytes, copied_bytes: memory_bytes, damage };
            let now = agent.clock.get_host_time(self.now);
            agent.pool.insert_process(now, match_id, epoch, process);
        }
        trace_event!(self, "slot {slot} gives up its process");
    }

    pub fn submit_record(&mut self, slot: usize, record: Vec<u8>) {
        let records = &mut self.slots[slot].process.records;
        records.push_back(record);
        if records.len() == 1 {
            self.start_step(slot);
        }
    }

    fn start_step(&mut self, slot: usize) {
        let Slot { process, match_index, host, .. } = &self.slots[slot];
        let state = &mut self.matches[*match_index];
        let slow_duration = process.program.get_slow_duration(&process.records[0], &state.plan);
        let duration = slow_duration.unwrap_or(state.plan.step_duration);
        let finished_at = self.now + self.random.u64(duration * 4 / 5..=duration * 6 / 5);
        if slow_duration.is_some() {
            let history = &mut state.history;
            history.slow_until = history.slow_until.max(finished_at);
            history.lag_tolerated_until =
                history.lag_tolerated_until.max(2 * finished_at - self.now);
        }
        let work = Work::FinishStep { slot, generation: process.generation };
        self.schedule_work(finished_at, *host, work);
    }

    pub fn finish_step(&mut self, slot: usize, generation: u32) {
        let Slot { process, replica: Some(replica), host, match_index, .. } = &mut self.slots[slot]
        else {
            return;
        };
        let (host, state) = (*host, &self.matches[*match_index]);
        if process.is_dead || process.generation != generation {
            return;
        }
        if self.now < process.stopped_until {
            let continued_at = process.stopped_until;
            return self.schedule_work(continued_at, host, Work::FinishStep { slot, generation });
        }
        if process.last_usable_epoch.is_some_and(|epoch| epoch < replica.get_epoch()) {
            return self.kill_process(slot);
        }
        let record = process.records.pop_front().expect("a step is queued only with its record");
        let context = StepContext {
            plan: &state.plan,
            noise: u64::from(generation) << 32 | slot as u64,
            is_drifting: self.now < state.drifts_until,
            defect: self.scenario.defect,
            has_content: &|hash| self.hosts[host].disk.contents.contains(&hash),
        };
        let is_long =
            process.program.get_slow_duration(&record, &state.plan) >= Some(LONG_STEP_TIME);
        let mut output = std::mem::take(&mut self.output_buffer);
        let result = process.program.run_step(&record, &context, &mut output);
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
                    if replica.has_process() {
                        replica.handle_step_output(now, output);
                    }
                }
            });
        }
        self.record_result(result);
        self.output_buffer = output;
    }
}
