//! Reads the CPU counters of this host and the drop counters of its shards, and publishes the load.

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use procfs::{CurrentSI, KernelStats};
use rustix::time::{ClockId, clock_gettime};
use understudy_core::placement::{
    CPU_SAMPLE_INTERVAL, CpuSample, ProcessSample, Rank, ShardSample, is_saturated,
};
use understudy_core::replica::Role;
use understudy_network::socket_drops::DropCounter;
use understudy_supervisor::read_cpu_time;

use crate::clock::read_host_time;
use crate::disk::run_blocking;
use crate::host::Host;
use crate::mailbox::SlotView;
use crate::metrics::TrafficClass;

/// The drop counters of the sockets of one shard.
pub(crate) struct ShardDropCounters([(TrafficClass, DropCounter); 2]);

impl ShardDropCounters {
    pub fn new(player_socket: &UdpSocket, peer_socket: &UdpSocket) -> io::Result<Self> {
        Ok(Self([
            (TrafficClass::Player, DropCounter::new(player_socket)?),
            (TrafficClass::Replication, DropCounter::new(peer_socket)?),
        ]))
    }
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Returns the CPU time of this agent, plus the time in which its cores were idle or ran only processes
/// of low priority. The rest went to match processes, other programs, interrupts and the hypervisor.
fn read_agent_or_idle_time() -> Option<Duration> {
    let (cores, statistics) =
        (rustix::thread::sched_getaffinity(None).ok()?, KernelStats::current().ok()?);
    let times: Vec<_> = (statistics.cpu_time.iter().enumerate())
        .filter(|&(index, _)| cores.is_set(index))
        .map(|(_, time)| {
            time.idle_duration() + time.iowait_duration().unwrap_or_default() + time.nice_duration()
        })
        .collect();
    // The indexes are not those of the cores if a container renumbers them.
    (times.len() == cores.count() as usize)
        .then(|| times.into_iter().sum::<Duration>() + read_clock(ClockId::ProcessCPUTime))
}

/// Runs on a shard. The CPU times of the processes are read elsewhere, since each takes a system call.
fn sample_shard(slots: &mut dyn Iterator<Item = SlotView<'_>>) -> ShardSample {
    let describe_process = |slot: SlotView<'_>| {
        let is_primary = slot.replica.get_role() == Role::Primary;
        Some(ProcessSample {
            process_id: slot.get_process_id()?,
            cpu_time: Duration::ZERO,
            player_count: if is_primary { slot.replica.get_player_count() } else { 0 },
            is_second_spare: slot.replica.get_rank() == Rank::SecondSpare,
        })
    };
    ShardSample {
        sampled_at: read_host_time(),
        cpu_time: read_clock(ClockId::ThreadCPUTime),
        dropped_count: 0,
        processes: slots.filter_map(describe_process).collect(),
    }
}

fn complete_sample(host: &Host, mut shards: Vec<ShardSample>) -> CpuSample {
    for shard in &mut shards {
        shard.processes.retain_mut(|process| {
            let time = read_cpu_time(process.process_id.cast_signed());
            time.map(|time| process.cpu_time = time).is_some()
        });
    }
    // Agents on one machine take its cores from each other alike, so a move between them frees none.
    let agent_or_idle_time = (!host.identity.is_on_loopback()).then(read_agent_or_idle_time);
    CpuSample {
        sampled_at: read_host_time(),
        agent_or_idle_time: agent_or_idle_time.flatten(),
        idle_spare_count: host.spares.list_spares().iter().filter(|it| !it.is_second_spare).count()
            as u32,
        shards,
    }
}

/// Samples the host for as long as it runs. `drop_counters` has one entry for each shard.
pub(crate) async fn run_cpu_monitor(host: Arc<Host>, mut drop_counters: Vec<ShardDropCounters>) {
    let mut was_saturated = false;
    loop {
        let visits = host.mailboxes.iter().map(|it| it.visit_replicas(None, sample_shard));
        let mut shards = futures_util::future::join_all(visits).await;
        for (index, (shard, counters)) in shards.iter_mut().zip(&mut drop_counters).enumerate() {
            for (class, counter) in &mut counters.0 {
                // Every supported kernel has the counter.
                let count = counter.read_count().unwrap_or_default();
                host.metrics.set_dropped_packets(*class, index, count);
                shard.dropped_count += count;
            }
        }
        let sampled_host = host.clone();
        let sample = run_blocking(move || anyhow::Ok(complete_sample(&sampled_host, shards)));
        if let Ok(sample) = sample.await {
            let load = host.load.record_cpu_sample(&sample);
            match (was_saturated, is_saturated(load)) {
                (false, true) => {
                    tracing::warn!(?load, "this host or one of its shards is saturated")
                }
                (true, false) => tracing::info!("this host is no longer saturated"),
                _ => {}
            }
            was_saturated = is_saturated(load);
        }
        tokio::time::sleep(CPU_SAMPLE_INTERVAL).await;
    }
}
