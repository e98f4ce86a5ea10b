//! The measurement of CPU on one host, and its choice of shards.

use std::time::Duration;

use understudy_core::placement::{
    CPU_SAMPLE_INTERVAL, CpuMeter, CpuSample, ProcessSample, ShardSample, is_saturated,
};
use understudy_protocol::records::CpuLoad;
use understudy_protocol::time::HostTime;

/// A host of four cores and two shards, whose first shard has a primary with 9 players and a backup.
struct Host {
    meter: CpuMeter,
    sample: CpuSample,
}

/// The milliseconds of CPU and the dropped packets of one interval.
#[derive(Clone, Copy, Default)]
struct Interval {
    process_milliseconds: u64,
    shard_milliseconds: u64,
    idle_milliseconds: u64,
    dropped_count: u64,
}

const QUIET: Interval = Interval {
    process_milliseconds: 100,
    shard_milliseconds: 220,
    idle_milliseconds: 3_580,
    dropped_count: 0,
};

impl Host {
    fn new() -> Self {
        let (sampled_at, cpu_time) = (HostTime(0), Duration::ZERO);
        let create_shard =
            |processes| ShardSample { sampled_at, cpu_time, dropped_count: 0, processes };
        let processes = [(1, 9), (2, 0)].map(|(process_id, player_count)| ProcessSample {
            is_second_spare: false,
            process_id,
            cpu_time,
            player_count,
        });
        let sample = CpuSample {
            sampled_at,
            agent_or_idle_time: Some(cpu_time),
            idle_spare_count: 0,
            shards: vec![create_shard(processes.into()), create_shard(Vec::new())],
        };
        let mut meter = CpuMeter::new(4_000, 2);
        meter.record_sample(&sample);
        Self { meter, sample }
    }

    fn run_intervals(&mut self, count: usize, interval: Interval) -> CpuLoad {
        for _ in 0..count {
            let sample = &mut self.sample;
            sample.sampled_at = sample.sampled_at + CPU_SAMPLE_INTERVAL;
            sample.shards.iter_mut().for_each(|shard| shard.sampled_at = sample.sampled_at);
            *sample.agent_or_idle_time.as_mut().unwrap() +=
                Duration::from_millis(interval.shard_milliseconds + interval.idle_milliseconds);
            let shard = &mut sample.shards[0];
            shard.cpu_time += Duration::from_millis(interval.shard_milliseconds);
            shard.dropped_count += interval.dropped_count;
            for process in &mut shard.processes {
                process.cpu_time += Duration::from_millis(interval.process_milliseconds);
            }
            self.meter.record_sample(sample);
        }
        self.meter.compute_load()
    }
}

#[test]
fn measures_processes_after_three_intervals_and_forgets_ended_ones() {
    let mut host = Host::new();
    assert_eq!(host.run_intervals(2, QUIET).measured_count, 0);
    assert_eq!(host.meter.find_replica_cpu(1), None);
    let expected = CpuLoad {
        capacity_millicores: 4_000,
        unavailable_millicores: 0,
        measured_count: 2,
        process_millicores: 200,
        shard_count: 2,
        shard_millicores: 220,
        busiest_shard_millicores: 220,
        idlest_shard_millicores: 0,
    };
    assert_eq!(host.run_intervals(1, QUIET), expected);
    assert_eq!(host.meter.find_replica_cpu(1).unwrap().cost.shard_millicores, 200.0);

    host.sample.shards[0].processes.pop();
    assert_eq!(host.run_intervals(1, QUIET).process_millicores, 100);
}

#[test]
fn saturation_starts_after_three_intervals_and_ends_after_one() {
    let bursts = [
        Interval { shard_milliseconds: 900, ..QUIET },
        Interval { process_milliseconds: 1_700, ..QUIET },
        Interval { dropped_count: 1, ..QUIET },
        Interval { idle_milliseconds: 100, ..QUIET },
    ];
    for (index, burst) in bursts.into_iter().enumerate() {
        let mut host = Host::new();
        let states = [(3, QUIET), (2, burst), (1, burst), (1, QUIET)]
            .map(|(count, interval)| is_saturated(host.run_intervals(count, interval)));
        assert_eq!(states, [false, false, true, false], "burst {index}");
    }
}

#[test]
fn starts_go_to_the_idlest_shard_until_they_would_even_it_out() {
    let mut host = Host::new();
    let choose_shards = |host: &mut Host| [(); 4].map(|()| host.meter.choose_shard());
    host.sample.idle_spare_count = 6;
    host.run_intervals(4, QUIET);
    assert_eq!(choose_shards(&mut host), [1, 1, 1, 0]);

    host.sample.shards[0].processes.clear();
    host.run_intervals(4, Interval::default());
    assert_eq!(choose_shards(&mut host), [0, 1, 0, 1]);
}
