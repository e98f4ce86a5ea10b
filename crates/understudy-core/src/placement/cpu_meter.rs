//! Turns the CPU counters of a host into its load, the cost of each match process, and the choice of a shard.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use understudy_protocol::records::{CpuLoad, MILLICORES_PER_CORE};
use understudy_protocol::time::HostTime;

use super::cpu::CpuCost;

/// The interval at which the driver reads the counters.
pub const CPU_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// A rate is the lowest of this many intervals. A start or a failover thus does not count as load, and
/// the end of a burst shows after one interval.
const INTERVAL_COUNT: usize = 3;

/// The processes of a match for each primary. The primary causes nearly all their use of shards.
const PROCESSES_PER_PRIMARY: f64 = 3.0;

/// The counters of one match process.
#[derive(Debug, Clone, Copy)]
pub struct ProcessSample {
    /// The process, which stays the same through changes of roles.
    pub process_id: u32,
    /// Its CPU time so far.
    pub cpu_time: Duration,
    /// The number of players to which it sends, which is zero unless it is a primary.
    pub player_count: usize,
    /// Whether it is a second spare, which the load omits.
    pub is_second_spare: bool,
}

/// The counters of one shard.
#[derive(Debug, Clone)]
pub struct ShardSample {
    /// When they were read.
    pub sampled_at: HostTime,
    /// The CPU time of its thread so far.
    pub cpu_time: Duration,
    /// The packets that its sockets have dropped so far.
    pub dropped_count: u64,
    /// The processes of its replicas.
    pub processes: Vec<ProcessSample>,
}

/// The counters of a host.
#[derive(Debug, Clone)]
pub struct CpuSample {
    /// When they were read.
    pub sampled_at: HostTime,
    /// The CPU time so far that the agent has used, or that was idle on its cores. It is absent if unknown.
    pub agent_or_idle_time: Option<Duration>,
    /// The number of spares that hold only pages, and use no CPU.
    pub idle_spare_count: u32,
    /// The shards, by index.
    pub shards: Vec<ShardSample>,
}

/// What one replica costs on this host.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct ReplicaCpu {
    /// The use of its process, and its part of the use of its shard.
    pub cost: CpuCost,
    /// The use of its whole shard.
    pub whole_shard_millicores: u32,
}

/// The latest rates of a counter, per second.
#[derive(Debug, Default)]
struct RateHistory {
    latest: Option<(HostTime, f64)>,
    rates: VecDeque<f64>,
}

impl RateHistory {
    fn record_value(&mut self, now: HostTime, value: f64) {
        if let Some((time, previous_value)) = self.latest.replace((now, value))
            && time < now
        {
            self.rates.truncate(INTERVAL_COUNT - 1);
            self.rates.push_front((value - previous_value).max(0.0) / (now - time).as_secs_f64());
        }
    }

    fn record_cpu_time(&mut self, now: HostTime, cpu_time: Duration) {
        self.record_value(now, cpu_time.as_secs_f64() * f64::from(MILLICORES_PER_CORE));
    }

    /// Returns the lowest or the highest rate, by `select`, once there are `INTERVAL_COUNT`.
    fn find_rate(&self, select: fn(f64, f64) -> f64) -> Option<f64> {
        self.rates.iter().copied().reduce(select).filter(|_| self.rates.len() == INTERVAL_COUNT)
    }
}

#[derive(Debug, Default)]
struct ShardState {
    cpu: RateHistory,
    drops: RateHistory,
    /// The primaries that have started too recently to show in `cpu`, by interval, newest first.
    start_counts: [u32; INTERVAL_COUNT + 1],
    /// The sum of the weights of its processes.
    total_weight: f64,
}

impl ShardState {
    fn get_used_millicores(&self) -> f64 {
        self.cpu.find_rate(f64::min).unwrap_or(0.0)
    }

    /// A shard that keeps dropping packets is saturated, even if it gets only part of a core.
    fn get_load_millicores(&self) -> u32 {
        match self.drops.find_rate(f64::min) {
            Some(rate) if rate > 0.0 => MILLICORES_PER_CORE,
            _ => self.get_used_millicores().round() as u32,
        }
    }
}

#[derive(Debug)]
struct ProcessState {
    cpu: RateHistory,
    shard_index: usize,
    /// Its part of the work of its shard, which mostly consists of the packets of players.
    weight: f64,
    is_second_spare: bool,
}

/// The CPU use of this host.
#[derive(Debug)]
pub struct CpuMeter {
    capacity_millicores: u32,
    agent_or_idle: RateHistory,
    idle_spare_count: u32,
    shards: Vec<ShardState>,
    processes: BTreeMap<u32, ProcessState>,
}

impl CpuMeter {
    /// Creates the meter of an idle host.
    pub fn new(capacity_millicores: u32, shard_count: usize) -> Self {
        Self {
            capacity_millicores,
            agent_or_idle: RateHistory::default(),
            idle_spare_count: 0,
            shards: (0..shard_count).map(|_| ShardState::default()).collect(),
            processes: BTreeMap::new(),
        }
    }

    /// Adds one interval, and forgets the processes that `sample` lacks.
    pub fn record_sample(&mut self, sample: &CpuSample) {
        match sample.agent_or_idle_time {
            Some(time) => self.agent_or_idle.record_cpu_time(sample.sampled_at, time),
            None => self.agent_or_idle = RateHistory::default(),
        }
        self.idle_spare_count = sample.idle_spare_count;
        let mut previous_processes = std::mem::take(&mut self.processes);
        for (shard_index, (shard, sample)) in self.shards.iter_mut().zip(&sample.shards).enumerate()
        {
            shard.cpu.record_cpu_time(sample.sampled_at, sample.cpu_time);
            shard.drops.record_value(sample.sampled_at, sample.dropped_count as f64);
            shard.start_counts.rotate_right(1);
            (shard.start_counts[0], shard.total_weight) = (0, 0.0);
            for process in &sample.processes {
                let previous = previous_processes.remove(&process.process_id);
                let mut cpu = previous.map(|state| state.cpu).unwrap_or_default();
                cpu.record_cpu_time(sample.sampled_at, process.cpu_time);
                let weight = 1.0 + process.player_count as f64;
                shard.total_weight += weight;
                self.processes.insert(
                    process.process_id,
                    ProcessState {
                        cpu,
                        shard_index,
                        weight,
                        is_second_spare: process.is_second_spare,
                    },
                );
            }
        }
    }

    /// Returns the load that other hosts should see. It omits second spares, except from the use of each shard.
    pub fn compute_load(&self) -> CpuLoad {
        let rates = self
            .processes
            .values()
            .filter(|it| !it.is_second_spare)
            .filter_map(|it| it.cpu.find_rate(f64::min));
        let available_millicores = self.agent_or_idle.find_rate(f64::max).map(|rate| {
            let processes = self.processes.values();
            rate + processes.filter_map(|it| it.cpu.rates.front()).sum::<f64>()
        });
        let mut shard_millicores: f64 =
            self.shards.iter().map(ShardState::get_used_millicores).sum();
        for process in self.processes.values().filter(|it| it.is_second_spare) {
            let shard = &self.shards[process.shard_index];
            shard_millicores -= shard.get_used_millicores() * process.weight / shard.total_weight;
        }
        CpuLoad {
            capacity_millicores: self.capacity_millicores,
            unavailable_millicores: available_millicores
                .map_or(0, |it| self.capacity_millicores.saturating_sub(it.round() as u32)),
            measured_count: rates.clone().count() as u32 + self.idle_spare_count,
            process_millicores: rates.sum::<f64>().round() as u32,
            shard_count: self.shards.len() as u32,
            shard_millicores: shard_millicores.round() as u32,
            busiest_shard_millicores: self.list_shard_millicores().max().unwrap_or(0),
            idlest_shard_millicores: self.list_shard_millicores().min().unwrap_or(0),
        }
    }

    /// Returns the use of each shard. One that keeps dropping packets counts as a whole core.
    pub fn list_shard_millicores(&self) -> impl Iterator<Item = u32> {
        self.shards.iter().map(ShardState::get_load_millicores)
    }

    /// Returns the mean cost of the measured processes in the load.
    pub fn compute_mean_cost(&self) -> CpuCost {
        CpuCost::compute_mean([self.compute_load()].into_iter())
    }

    /// Returns the cost of the replica with this process, once it is measured.
    pub fn find_replica_cpu(&self, process_id: u32) -> Option<ReplicaCpu> {
        let process = self.processes.get(&process_id)?;
        let shard = &self.shards[process.shard_index];
        let whole_shard_millicores = shard.get_load_millicores();
        let cost = CpuCost {
            process_millicores: process.cpu.find_rate(f64::min)?,
            shard_millicores: f64::from(whole_shard_millicores) * process.weight
                / shard.total_weight,
        };
        Some(ReplicaCpu { cost, whole_shard_millicores })
    }

    /// Returns the index of the idlest shard, and counts a new primary of the mean size against it.
    pub fn choose_shard(&mut self) -> usize {
        let mean_cost = self.compute_mean_cost();
        let start_millicores = (mean_cost.shard_millicores * PROCESSES_PER_PRIMARY).max(1.0);
        let predict_millicores = |shard: &ShardState| {
            let start_count: u32 = shard.start_counts.iter().sum();
            // The weights spread matches that are too idle for their CPU to tell.
            let millicores = f64::from(shard.get_load_millicores()).max(shard.total_weight);
            millicores + f64::from(start_count) * start_millicores
        };
        let shards = self.shards.iter_mut().enumerate();
        let idlest = shards.min_by(|left, right| {
            predict_millicores(left.1).total_cmp(&predict_millicores(right.1))
        });
        idlest.map_or(0, |(index, shard)| {
            shard.start_counts[0] += 1;
            index
        })
    }
}
